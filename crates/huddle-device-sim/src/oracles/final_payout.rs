//! Truthful decisions always lead to a final batch, and the batches then account for all the cash that the operator took in:
//! `cash + overdraft + overpaid == paid + commission + reserved + disputed`.
//!
//! The operator pays one nightly batch, and then collects with a challenge. One staff device may be gone by then, and so may the
//! files of the nightly batch. One ticket and one vendor may be in no list.

use std::collections::BTreeSet;

use huddle_ledger::{Proof, VerifiedStatement, verify_proof_file};
use huddle_settlement::{
    IncompleteReason, IssuerSettlement, PayoutError, PayoutJournal, PayoutLine, PayoutOptions, Settlement, SourceId,
    Terms, WithholdingReason, settle,
};
use huddle_types::{Challenge, GroupId, PublicKey};
use rand::RngExt;

use super::settlement::build_terms;
use crate::world::{UserId, World};

const ORACLE: &str = "final_payout";

/// Returns the statements that the present device of `user` signs for `challenge`.
fn collect_answers(world: &mut World, user: UserId, challenge: Challenge) -> Vec<VerifiedStatement> {
    let (device, mut answers) = (world.users[user].device, Vec::new());
    for (group, _) in world.list_statuses(device) {
        let id = world.groups[group].id;
        let view = world.query_node(device, |node| node.export_statement(&node.get_group(id)?, Some(challenge)));
        if let Some(Ok(view)) = view
            && let Ok(Proof::Statement(statement)) = verify_proof_file(view.file.as_bytes(), None, &*world.verifier)
        {
            answers.push(*statement);
        }
    }
    answers
}

/// Adds the decisions that `settlement` and `error` ask for, unless `answers` show that such a stall is closed, or that
/// such a device has answered.
fn add_decisions(terms: &mut Terms, answers: &[VerifiedStatement], (settlement, error): (&Settlement, &PayoutError)) {
    let (mut groups, mut devices) = (Vec::<GroupId>::new(), Vec::<PublicKey>::new());
    if let PayoutError::ShorterLog { group, .. } | PayoutError::MissingReceipt(group) = error {
        groups.push(*group);
    }
    for reason in settlement.list_incomplete_reasons() {
        match reason {
            IncompleteReason::WithheldGroup(withheld) if withheld.reason == WithholdingReason::NoStatement => {
                groups.push(withheld.group);
            }
            IncompleteReason::MissingVendor(vendor) => _ = terms.lost_vendors.insert(vendor.key),
            IncompleteReason::Stale(source) => {
                if let SourceId::Stall(group) = source.id
                    && !answers.iter().any(|answer| *answer.group() == group && answer.is_closed())
                {
                    groups.push(group);
                }
                groups.extend(&source.unanswered_stalls);
                devices.extend(source.unanswered_devices.keys());
            }
            _ => {}
        }
    }
    let answering_keys = BTreeSet::from_iter(answers.iter().filter_map(VerifiedStatement::get_exporter));
    terms.lost_devices.extend(devices.into_iter().filter(|key| !answering_keys.contains(key)));
    terms.lost_groups.extend(groups);
}

fn count_decisions(terms: &Terms) -> usize {
    terms.lost_groups.len() + terms.lost_devices.len() + terms.lost_vendors.len()
}

fn append_batch(
    journal: &mut PayoutJournal,
    settlement: &Settlement,
    terms: &Terms,
    is_final: bool,
) -> Result<(), PayoutError> {
    let options = PayoutOptions { is_final, commission_rate: "2.5".parse().ok(), ..PayoutOptions::default() };
    journal.plan_batch(settlement, terms, &options)?.map_or(Ok(()), |batch| journal.append_batch(batch))
}

/// Pays a nightly batch from some of `earlier_files`, and then the final batch.
pub fn check_final_batch(world: &mut World, mut earlier_files: Vec<VerifiedStatement>) {
    let (mut terms, mut journal) = (build_terms(world), PayoutJournal::default());
    let unlisted_ticket = terms.issued_tickets.pop_if(|_| world.rng.random_bool(0.3));
    if terms.vendors.len() > 1 && world.rng.random_bool(0.3) {
        terms.vendors.pop();
    }
    earlier_files.retain(|_| world.rng.random_bool(0.5));
    if let Err(error) = append_batch(&mut journal, &settle(earlier_files.clone(), &terms), &terms, false) {
        return world.report_violation(ORACLE, format_args!("the nightly batch is refused: {error}"));
    }
    if world.rng.random_bool(0.3) {
        earlier_files.clear();
    }
    let mut staff = Vec::from_iter((0..world.users.len()).filter(|&user| world.users[user].vendor.is_some()));
    if world.rng.random_bool(0.5) {
        staff.swap_remove(world.rng.random_range(0..staff.len()));
    }
    let challenge = Challenge::from_random_bytes(world.rng.random());
    (terms.challenge, terms.paid_groups) = (Some(challenge), journal.list_groups());
    let answers = Vec::from_iter(staff.into_iter().flat_map(|user| collect_answers(world, user, challenge)));
    let files = [&earlier_files[..], &answers].concat();
    let settlement = loop {
        let (settlement, decision_count) = (settle(files.clone(), &terms), count_decisions(&terms));
        let Err(error) = append_batch(&mut journal, &settlement, &terms, true) else { break settlement };
        add_decisions(&mut terms, &answers, (&settlement, &error));
        if count_decisions(&terms) == decision_count {
            let reasons = Vec::from_iter(settlement.list_incomplete_reasons().iter().map(ToString::to_string));
            return world.report_violation(ORACLE, format_args!("no decision clears: {error}; {reasons:?}"));
        }
    };
    world.count(if count_decisions(&terms) > 0 {
        "checked.final_payout.decided"
    } else {
        "checked.final_payout.proven"
    });
    let mut tickets = settlement.currencies.iter().flat_map(|book| &book.tickets);
    terms.issued_tickets.extend(unlisted_ticket.filter(|unlisted| tickets.any(|each| each.key == unlisted.key)));
    check_cash(world, &journal, &settlement, &terms);
}

fn check_cash(world: &mut World, journal: &PayoutJournal, settlement: &Settlement, terms: &Terms) {
    let top_up_values = terms.issued_top_ups.iter().map(|top_up| top_up.deposit.signed_total.total);
    let cash: i128 = terms.issued_tickets.iter().map(|ticket| ticket.value).chain(top_up_values).map(i128::from).sum();
    let paid: i128 = journal.batches().iter().flat_map(|batch| &batch.lines).map(PayoutLine::compute_payment).sum();
    let lines = &journal.batches().last().expect("the final batch is appended").lines;
    let commission: i128 = lines.iter().map(|line| line.commission).sum();
    let overpaid: i128 = lines.iter().map(PayoutLine::compute_overpayment).sum();
    let totals = settlement.currencies.first().map(|book| book.totals).unwrap_or_default();
    let reserved_top_ups: i128 = settlement.currencies.iter().map(IssuerSettlement::sum_reserved_top_ups).sum();
    let (overdraft, reserved) = (totals.tickets.overdraft, totals.tickets.reserved + reserved_top_ups);
    if reserved > 0 {
        world.count("checked.final_payout.reserved");
    }
    if cash + overdraft + overpaid != paid + commission + reserved + totals.disputed {
        let message = format!(
            "cash {cash}, overdraft {overdraft} and overpaid {overpaid} differ from paid {paid}, commission {commission}, \
             reserved {reserved} and disputed {}",
            totals.disputed
        );
        world.report_violation(ORACLE, message);
    }
}
