//! However the files arrive, repeated payouts give each vendor its final settlement, and never more than it has sold.
//!
//! A batch can precede the file with a refund or with another draw on a cloned ticket. The journal reports that excess.

use huddle_ledger::VerifiedStatement;
use huddle_settlement::{PayoutBatch, PayoutJournal, PayoutLine, PayoutOptions, Settlement, settle};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::settlement::{build_terms, sum_payouts};
use super::tickets::sum_sales;
use crate::world::{GroupIndex, VendorId, World};

const ORACLE: &str = "payouts";
const INTERIM_BATCH_COUNT: usize = 3;

/// Pays growing subsets of `files`, and then all of them.
pub fn check_batches(world: &mut World, mut files: Vec<VerifiedStatement>) {
    files.shuffle(&mut world.rng);
    let mut file_counts = [(); INTERIM_BATCH_COUNT].map(|()| world.rng.random_range(0..=files.len()));
    file_counts.sort_unstable();
    let (terms, options) = (build_terms(world), PayoutOptions::default());
    let (mut journal, mut settlement) = (PayoutJournal::default(), Settlement::default());
    for file_count in file_counts.into_iter().chain([files.len()]) {
        settlement = settle(files[..file_count].to_vec(), &terms);
        let result = (journal.plan_batch(&settlement, &terms, &options))
            .and_then(|batch| batch.map_or(Ok(()), |batch| journal.append_batch(batch)));
        if let Err(error) = result {
            return world.report_violation(ORACLE, format_args!("the batch of {file_count} files is refused: {error}"));
        }
    }
    if journal.plan_batch(&settlement, &terms, &options) != Ok(None) {
        world.report_violation(ORACLE, "the same files do not leave the journal unchanged");
    }
    (0..world.vendors.len()).for_each(|vendor| check_vendor(world, &journal, &settlement, vendor));
}

fn check_vendor(world: &mut World, journal: &PayoutJournal, settlement: &Settlement, vendor: VendorId) {
    let key = world.vendors[vendor].get_key();
    let find_line = |batch: &PayoutBatch| batch.lines.iter().find(|line| line.payee.key == key).cloned();
    let lines = Vec::from_iter(journal.batches().iter().filter_map(find_line));
    let paid: i128 = lines.iter().map(PayoutLine::compute_payment).sum();
    let (excess, owed) = (lines.last().map_or(0, PayoutLine::compute_overpayment), sum_payouts(settlement, key));
    if lines.iter().filter(|line| line.compute_payment() > 0).count() > 1 {
        world.count("checked.payouts.several_batches");
    }
    if excess > 0 {
        world.count("checked.payouts.overpayment");
    }
    if paid - excess != owed || excess > compute_max_excess(world, vendor) {
        let message = format!("vendor{vendor} is owed {owed}, and is paid {paid} with a reported excess of {excess}");
        world.report_violation(ORACLE, message);
    }
}

/// Returns the value by which a later file can lower the takings of `vendor`.
fn compute_max_excess(world: &World, vendor: VendorId) -> i128 {
    let is_own = |group: GroupIndex| world.groups[group].vendor == Some(vendor);
    let refunds = world
        .history
        .iter_applied_transfers()
        .filter(|(group, entry)| is_own(*group) && entry.refunded_position.is_some());
    refunds.filter_map(|(_, entry)| entry.amount).map(i128::from).sum::<i128>()
        + sum_sales(world, |group, customer| is_own(group) && world.has_cloned_ticket(customer))
}
