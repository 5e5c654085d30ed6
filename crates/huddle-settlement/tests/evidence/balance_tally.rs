//! Random subsets of the files of a stall or a kitty against a tally of its top-ups, payments and refunds.

use std::collections::BTreeSet;

use huddle_types::Hash;

use super::tally::Random;
use super::*;

/// The founder and the members that pay and are paid.
const ACCOUNT_COUNT: usize = 9;

#[derive(Clone, Copy, Default)]
struct Totals {
    deposited: i128,
    balance: i128,
}

struct File {
    statement: VerifiedStatement,
    totals: [Totals; ACCOUNT_COUNT],
    archived: BTreeSet<usize>,
    is_receipt: bool,
}

impl File {
    fn has_account(&self, index: usize) -> bool {
        !self.is_receipt || !self.archived.contains(&index)
    }
}

struct Simulation {
    random: Random,
    group: TestGroup,
    is_kitty: bool,
    totals: [Totals; ACCOUNT_COUNT],
    refundable_sales: Vec<(Position, usize, Amount)>,
    files: Vec<File>,
}

impl Simulation {
    fn new(seed: u64, is_kitty: bool) -> Self {
        let kitty = TestGroup::new(Genesis { credit_limit: 10_000, ..create_genesis(0) });
        let mut group = if is_kitty { kitty } else { open_stall(0) };
        // No customer sweep becomes due, so an account is archived at most once.
        group.block_interval_ms = 1;
        for index in 1..ACCOUNT_COUNT as u64 {
            if is_kitty {
                group.join_by_invite();
            } else {
                group.join_by_ticket(&issue_ticket(index, 1)).unwrap();
            }
        }
        let random = Random(Hash::compute("seed", &seed));
        Self { random, group, is_kitty, totals: Default::default(), refundable_sales: Vec::new(), files: Vec::new() }
    }

    fn deposit_amount(&mut self, index: usize, amount: Amount) {
        let (account, group) = (AccountId(index as u32), &mut self.group);
        if self.is_kitty {
            group.deposit_amount(account, amount).unwrap();
        } else {
            let (key, series) = (group.get_account(account).key, group.log.len() as u64);
            let top_up = TopUp::issue(*group.ledger.group(), key, amount, series, &derive_operator_key());
            group.submit_operation(account, Operation::Deposit(Box::new(top_up.deposit))).unwrap();
        }
        self.totals[index].deposited += i128::from(amount);
        self.totals[index].balance += i128::from(amount);
    }

    fn record_transfer(&mut self, payer: usize, payee: usize, amount: Amount) {
        self.totals[payer].balance -= i128::from(amount);
        self.totals[payee].balance += i128::from(amount);
    }

    /// Runs one top-up, payment or refund, and exports a file.
    fn run_step(&mut self) {
        let [payer, other] = [(); 2].map(|()| 1 + self.random.pick_below(ACCOUNT_COUNT as u64 - 1) as usize);
        let (choice, amount) = (self.random.pick_below(8), 1 + self.random.pick_below(50));
        let payee = if choice < 5 || other == payer { 0 } else { other };
        let [payer_id, payee_id] = [payer, payee].map(|index| AccountId(index as u32));
        [payer_id, payee_id].into_iter().for_each(|id| revive_account(&mut self.group, id));
        if let Some((position, customer, amount)) = self.refundable_sales.pop_if(|_| choice == 0) {
            refund_sale(&mut self.group, position);
            self.record_transfer(0, customer, amount);
        } else if choice == 1 || !self.is_kitty && self.totals[payer].balance < amount.into() {
            self.deposit_amount(payer, 2 * amount);
        } else {
            self.refundable_sales.extend((payee == 0).then_some((self.group.log.len() as Position, payer, amount)));
            self.group.submit_operation(payer_id, Operation::new_transfer(payee_id, amount)).unwrap();
            self.record_transfer(payer, payee, amount);
        }
        let file_kind = self.random.pick_below(12);
        let statement = match file_kind {
            // A copy of the founder's device closes the group, and so contradicts every later file.
            0 => close_group(&mut self.group.clone(), FOUNDER),
            1..=2 => export_statement(&mut self.group, FOUNDER),
            _ => export_receipt(&mut self.group, payer_id),
        };
        let archived =
            (0..ACCOUNT_COUNT).filter(|&index| self.group.ledger.is_archived(AccountId(index as u32))).collect();
        self.files.push(File { statement, totals: self.totals, archived, is_receipt: file_kind > 2 });
    }
}

/// Checks the payouts for the `files` of a stall, which are in the order of their export.
fn check_stall(files: &[&File], settlement: &Settlement, has_conflict: bool, is_complete: bool) {
    let latest = files[files.len() - 1];
    let shown_totals =
        (0..ACCOUNT_COUNT).filter_map(|index| Some(files.iter().rfind(|file| file.has_account(index))?.totals[index]));
    let spent_total: i128 = shown_totals.map(|each| (each.deposited - each.balance).max(0)).sum();
    for (index, Totals { deposited, balance }) in latest.totals.into_iter().enumerate() {
        let is_current =
            latest.has_account(index) || files.iter().any(|file| !file.is_receipt && file.archived.contains(&index));
        let expected = match index {
            _ if !is_current => 0..=0,
            _ if has_conflict => 0..=balance,
            _ if is_complete => balance..=balance,
            0 => balance.min(spent_total)..=balance.min(spent_total),
            _ => balance.min(deposited)..=balance,
        };
        let key = derive_key(AccountId(index as u32)).get_public_key();
        let payout =
            settlement.groups[0].accounts.iter().find(|each| each.key == key).map_or(0, |each| each.owed_by_issuer);
        assert!(expected.contains(&payout.into()), "account {index}: payout {payout}, expected {expected:?}");
    }
}

/// Checks that the payments of a kitty clear the balances in `latest` exactly, or that there are none.
fn check_kitty(latest: &File, settlement: &Settlement, is_proven: bool) {
    let mut expected = latest.totals.map(|each| each.balance);
    expected[0] -= latest.totals.iter().map(|each| each.deposited).sum::<i128>();
    let mut received = [0; ACCOUNT_COUNT];
    for payment in settlement.groups.iter().flat_map(|group| &group.payments) {
        received[payment.payer.0 as usize] -= i128::from(payment.amount);
        received[payment.payee.0 as usize] += i128::from(payment.amount);
    }
    assert_eq!(received, if is_proven { expected } else { [0; ACCOUNT_COUNT] });
}

/// Returns whether, after each closed copy but the last of `files`, every member of that copy has exported one of them.
fn are_copies_disowned(files: &[&File]) -> bool {
    (1..files.len()).filter(|&index| files[index - 1].statement.is_closed()).all(|index| {
        let exporters = BTreeSet::from_iter(files[index..].iter().filter_map(|file| file.statement.get_exporter()));
        files[index - 1].statement.list_accounts()[1..].iter().all(|account| exporters.contains(&account.key))
    })
}

fn check_random_subsets(is_kitty: bool) {
    let mut seen_cases = BTreeSet::new();
    for seed in 0..12 {
        println!("seed {seed}");
        let mut simulation = Simulation::new(seed, is_kitty);
        (0..40).for_each(|_| simulation.run_step());
        archive_dormant_accounts(&mut simulation.group);
        (0..8).for_each(|_| simulation.run_step());
        let Simulation { mut random, files, .. } = simulation;
        for _ in 0..60 {
            let divisor = 1 + random.pick_below(16);
            let subset = Vec::from_iter(files.iter().filter(|_| random.pick_below(divisor) == 0));
            let Some((latest, earlier)) = subset.split_last() else { continue };
            let has_conflict = earlier.iter().any(|file| file.statement.is_closed());
            let has_archive = |file: &File| file.statement.list_key_fingerprints().len() > ACCOUNT_COUNT;
            let is_complete = !has_archive(latest) || subset.iter().any(|file| has_archive(file) && !file.is_receipt);
            let statements = Vec::from_iter(subset.iter().map(|file| file.statement.clone()));
            let settlement = if is_kitty { settle(statements, &Terms::default()) } else { settle_checked(&statements) };
            assert_eq!(settlement.withheld_groups.is_empty(), is_complete && !has_conflict);
            if is_kitty {
                check_kitty(latest, &settlement, is_complete && are_copies_disowned(&subset));
            } else {
                check_stall(&subset, &settlement, has_conflict, is_complete);
            }
            seen_cases.insert((has_conflict, is_complete));
        }
    }
    assert_eq!(seen_cases.len(), 4);
}

#[test]
fn any_subset_of_a_stalls_files_pays_only_proven_balances() {
    check_random_subsets(false);
}

#[test]
fn any_subset_of_a_kittys_files_lists_the_true_debts_or_none() {
    check_random_subsets(true);
}
