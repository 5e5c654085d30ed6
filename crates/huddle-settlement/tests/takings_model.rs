//! Compares the batches of a registered stall with a model that follows each operation, and reads no statement.
//!
//! The model's rules of ownership:
//! - The founder's payments, less their refunds, use its top-ups first. The rest of its balance is the takings.
//! - The *advance* is the fall of the takings since the last paying batch, apart from the refunds of that batch's sales.
//! - Members together bear exactly the advance, and each bears only value that has reached it from the founder.
//! - What the files cannot attribute is reserved, and a later batch with the list of transfers pays the rest of it.

use std::collections::BTreeMap;

use huddle_ledger::sale_testing::{TestSource, create_stall_genesis, derive_operator_key, issue_operator_ticket};
use huddle_ledger::testing::{FOUNDER, TestGroup, derive_key};
use huddle_ledger::{VerifiedSaleReceipt, VerifiedStatement};
use huddle_settlement::{PayeeKind, PayoutJournal, PayoutOptions, ReserveLimits, Settlement, Terms, settle};
use huddle_types::{AccountId, Amount, DirectVerifier, GroupId, Operation, Position, SaleRefund, SaleResult, TopUp};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// The founder, a host, and two other members.
const ACCOUNT_COUNT: usize = 4;
const HOST: usize = 1;
const TICKET_VALUE: Amount = 1_000_000;

#[derive(Debug, Clone, Copy)]
enum Step {
    TopUp {
        payee: usize,
        amount: Amount,
    },
    Pay {
        payer: usize,
        payee: usize,
        amount: Amount,
    },
    Sell {
        amount: Amount,
    },
    /// A purchase with a ticket through the account of the last member.
    Draw {
        amount: Amount,
    },
    /// `index` counts the applied payments and sales.
    Refund {
        index: usize,
        amount: Amount,
        is_by_host: bool,
    },
    Batch,
    /// A sale, and a batch that has it only from its receipt.
    BatchWithReceipt {
        amount: Amount,
    },
}

struct Payment {
    position: Position,
    /// `None` for a sale request.
    payer: Option<usize>,
    payee: usize,
    is_from_ticket: bool,
    unrefunded: Amount,
    /// Whether it precedes the last paying batch.
    is_settled: bool,
}

#[derive(Default)]
struct Model {
    rate_percent: i128,
    balances: [i128; ACCOUNT_COUNT],
    founder_top_ups: i128,
    refunded_takings: i128,
    payments: Vec<Payment>,
    /// The takings at the last paying batch. The next two fields count from there.
    paid_takings: i128,
    refunded_paid_takings: i128,
    /// By payer and payee.
    flows: [[i128; ACCOUNT_COUNT]; ACCOUNT_COUNT],
}

impl Model {
    fn deduct_commission(&self, takings: i128) -> i128 {
        takings - takings * self.rate_percent / 100
    }

    fn compute_takings(&self) -> i128 {
        let payments = self.payments.iter().filter(|payment| payment.payer == Some(0));
        let spent: i128 = payments.map(|payment| i128::from(payment.unrefunded)).sum();
        self.balances[0] - (self.founder_top_ups - spent).max(0)
    }

    fn add_payment(&mut self, payment: Payment) {
        let amount = i128::from(payment.unrefunded);
        self.balances[payment.payee] += amount;
        if let Some(payer) = payment.payer {
            self.balances[payer] -= if payment.is_from_ticket { 0 } else { amount };
            self.flows[payer][payment.payee] += amount;
        }
        self.payments.push(payment);
    }

    fn add_refund(&mut self, index: usize, amount: Amount) {
        let payment = &mut self.payments[index];
        payment.unrefunded -= amount;
        let amount = i128::from(amount);
        self.balances[payment.payee] -= amount;
        self.refunded_takings += if payment.payee == 0 { amount } else { 0 };
        if let Some(payer) = payment.payer.filter(|_| !payment.is_from_ticket) {
            self.balances[payer] += amount;
        }
        if payment.is_settled && payment.payee == 0 {
            self.refunded_paid_takings += amount;
        } else if let Some(payer) = payment.payer {
            self.flows[payment.payee][payer] += amount;
        }
    }

    fn add_batch(&mut self) {
        let takings = self.compute_takings();
        if self.deduct_commission(takings) > self.deduct_commission(self.paid_takings) {
            (self.paid_takings, self.refunded_paid_takings, self.flows) = (takings, 0, Default::default());
            self.payments.iter_mut().for_each(|payment| payment.is_settled = true);
        }
    }

    fn compute_net_flow(&self, payer: usize, payee: usize) -> i128 {
        (self.flows[payer][payee] - self.flows[payee][payer]).max(0)
    }
}

struct Scenario {
    stall: TestGroup,
    model: Model,
    journal: PayoutJournal,
    /// False for statements as release 0.5.0 writes them.
    has_transfer_list: bool,
    /// Whether to record the next batch as release 0.5.0 does.
    is_old_batch: bool,
    paid_totals: BTreeMap<huddle_types::PublicKey, i128>,
    ticket_index: u64,
    ticket_offset: Amount,
    /// The files of each batch.
    batch_files: Vec<Vec<VerifiedStatement>>,
    /// The stall in which the founder and account 2 have each other's keys.
    swapped_group: Option<GroupId>,
    /// The option of the next batch.
    reserve_limits: ReserveLimits,
}

fn to_account(index: usize) -> AccountId {
    AccountId(index as u32)
}

/// Exchanges the keys of the accounts 0 and 2 of `group`, because a [`TestGroup`] derives each key from the account's id.
fn swap_founder(settlement: &mut Settlement, group: GroupId) {
    let accounts = &mut settlement.groups.iter_mut().find(|each| each.group == group).unwrap().accounts;
    (accounts[0].key, accounts[2].key) = (accounts[2].key, accounts[0].key);
    let payouts = &mut settlement.currencies[0].payouts;
    *payouts = vec![payouts[0].clone(); ACCOUNT_COUNT];
    for (index, payout) in payouts.iter_mut().enumerate() {
        payout.key = derive_key(to_account(index)).get_public_key();
        let accounts = settlement.groups.iter().flat_map(|each| &each.accounts).filter(|each| each.key == payout.key);
        payout.amount = accounts.map(|account| i128::from(account.owed_by_issuer)).sum();
    }
}

impl Scenario {
    fn new(rate_percent: i128, has_transfer_list: bool) -> Self {
        Self::open_stall(0, rate_percent, has_transfer_list)
    }

    /// Stalls with different values of `index` have the same members and different tickets.
    fn open_stall(index: u64, rate_percent: i128, has_transfer_list: bool) -> Self {
        let mut genesis = create_stall_genesis(0, index.into());
        genesis.extension.vendor = None;
        let mut stall = TestGroup::new(genesis);
        (1..ACCOUNT_COUNT).for_each(|_| _ = stall.join_by_invite());
        stall.submit_operation(FOUNDER, Operation::AppointHost(to_account(HOST))).unwrap();
        let (model, journal) = (Model { rate_percent, ..Model::default() }, PayoutJournal::default());
        Self {
            stall,
            model,
            journal,
            has_transfer_list,
            is_old_batch: false,
            paid_totals: BTreeMap::new(),
            ticket_index: 2 * index,
            ticket_offset: 0,
            batch_files: Vec::new(),
            swapped_group: None,
            reserve_limits: ReserveLimits::new(),
        }
    }

    fn get_paid_total(&self, index: usize) -> i128 {
        self.paid_totals.get(&derive_key(to_account(index)).get_public_key()).copied().unwrap_or(0)
    }

    fn get_reserved_total(&self, index: usize) -> i128 {
        let key = derive_key(to_account(index)).get_public_key();
        let lines = self.journal.batches().last().into_iter().flat_map(|batch| &batch.lines);
        lines.filter(|line| line.payee.key == key).map(|line| line.sum_reserved()).sum()
    }

    /// Returns the part of each member's balance that no batch has paid.
    fn list_unpaid_amounts(&self) -> [i128; ACCOUNT_COUNT] {
        std::array::from_fn(
            |index| if index == 0 { 0 } else { self.model.balances[index] - self.get_paid_total(index) },
        )
    }

    fn export_statement(&mut self) -> VerifiedStatement {
        let mut statement = self.stall.export_sales_statement(..);
        if !self.has_transfer_list {
            statement = statement.with_founder_transfers(Vec::new());
        }
        statement.verify(&DirectVerifier).unwrap()
    }

    fn run_batch(&mut self, is_final: bool) {
        let statement = self.export_statement();
        self.pay_files(vec![statement], is_final);
    }

    fn pay_files(&mut self, files: Vec<VerifiedStatement>, is_final: bool) {
        let registered_groups = files.iter().map(|file| *file.group()).collect();
        let terms =
            Terms { issuer: Some(derive_operator_key().get_public_key()), registered_groups, ..Terms::default() };
        self.batch_files.push(files.clone());
        let mut settlement = settle(files, &terms);
        self.swapped_group.into_iter().for_each(|group| swap_founder(&mut settlement, group));
        let commission_rate = self.model.rate_percent.to_string().parse().ok();
        let reserve_limits = std::mem::take(&mut self.reserve_limits);
        let options = PayoutOptions { is_final, commission_rate, reserve_limits, ..PayoutOptions::default() };
        let Some(mut batch) = self.journal.plan_batch(&settlement, &terms, &options).unwrap() else { return };
        for line in batch.lines.iter().filter(|line| line.payee.kind != PayeeKind::Ticket) {
            *self.paid_totals.entry(line.payee.key).or_default() += line.compute_payment();
        }
        if std::mem::take(&mut self.is_old_batch) {
            (batch.lines[0].payee.group, batch.registered_groups, batch.transfer_totals) = Default::default();
        }
        self.journal.append_batch(batch).unwrap();
        assert_eq!(
            self.journal.plan_batch(&settlement, &terms, &options),
            Ok(None),
            "{:?}",
            self.journal.batches().last()
        );
    }

    fn submit_refund(&mut self, index: usize, amount: Amount, is_by_host: bool) -> bool {
        let (&Payment { position, payer, payee, .. }, stall) = (&self.model.payments[index], &mut self.stall);
        let refunder = to_account(if is_by_host && payee == 0 { HOST } else { payee });
        let operation = if payer.is_none() {
            Operation::SaleRefund(SaleRefund { position, amount, memo: Default::default() })
        } else {
            stall.certify_checkpoint();
            let proof = stall.build_proof(position, stall.ledger.get_checkpointed_length());
            let original = (position, &stall.log[position as usize], proof);
            let result = stall.ledger.prepare_refund(refunder, original, Some(amount), Default::default(), []);
            let Ok(operation) = result else { return false };
            operation
        };
        stall.submit_operation(refunder, operation).is_ok()
    }

    /// Runs `step` in the ledger, and in the model unless the ledger rejects it.
    fn run_step(&mut self, step: Step) {
        let (position, start) = (self.stall.log.len() as u64, self.ticket_offset);
        let build_sale = |position, payer, unrefunded| Payment {
            position,
            payer,
            payee: 0,
            is_from_ticket: true,
            unrefunded,
            is_settled: false,
        };
        match step {
            Step::TopUp { payee, amount } => {
                let (group, key) = (*self.stall.ledger.group(), derive_key(to_account(payee)).get_public_key());
                let top_up = TopUp::issue(group, key, amount, position, &derive_operator_key());
                self.stall.submit_operation(to_account(payee), Operation::Deposit(Box::new(top_up.deposit))).unwrap();
                self.model.balances[payee] += i128::from(amount);
                self.model.founder_top_ups += if payee == 0 { amount.into() } else { 0 };
            }
            Step::Pay { payer, payee, amount } => {
                let transfer = Operation::new_transfer(to_account(payee), amount);
                if self.stall.submit_operation(to_account(payer), transfer).is_ok() {
                    let payment = build_sale(position, Some(payer), amount);
                    self.model.add_payment(Payment { payee, is_from_ticket: false, ..payment });
                }
            }
            Step::Sell { amount } => {
                let (position, _) =
                    self.stall.sell(&TestSource::issue_ticket(self.ticket_index, TICKET_VALUE), start..start + amount);
                self.ticket_offset += amount;
                self.model.add_payment(build_sale(position, None, amount));
            }
            Step::Draw { amount } => {
                let (payer, bearer) = (ACCOUNT_COUNT - 1, issue_operator_ticket(self.ticket_index + 1, TICKET_VALUE));
                self.stall.pay_from_ticket(to_account(payer), &bearer, start..start + amount, amount).unwrap();
                self.ticket_offset += amount;
                self.model.add_payment(build_sale(position, Some(payer), amount));
            }
            Step::Refund { index, amount, is_by_host } => {
                let amount = amount.min(self.model.payments[index].unrefunded);
                if amount > 0 && self.submit_refund(index, amount, is_by_host) {
                    self.model.add_refund(index, amount);
                }
            }
            Step::Batch => {
                self.run_batch(false);
                self.model.add_batch();
            }
            Step::BatchWithReceipt { amount } => {
                let (statement, source) =
                    (self.export_statement(), TestSource::issue_ticket(self.ticket_index, TICKET_VALUE));
                let (position, request) = self.stall.sell(&source, start..start + amount);
                self.ticket_offset += amount;
                self.model.add_payment(build_sale(position, None, amount));
                let receipt = self.stall.sign_sale_receipt(&request, SaleResult::Applied { position, refunded: 0 });
                let receipt = VerifiedSaleReceipt::verify(receipt, &DirectVerifier).unwrap().into_statement();
                self.pay_files(vec![statement, receipt], false);
                self.model.add_batch();
            }
        }
    }

    /// Pays the final batch, compares all payments with the model, and returns what each account has borne.
    fn check_final_batch(&mut self, context: &str) -> [i128; ACCOUNT_COUNT] {
        self.stall.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
        self.run_batch(true);
        let model = &self.model;
        let takings = model.compute_takings();
        let entitlement = model.deduct_commission(takings) + model.balances[0] - takings;
        let paid = model.deduct_commission(model.paid_takings);
        let advance = (model.paid_takings - model.refunded_paid_takings - takings).max(0);
        let expected_total =
            (paid - model.deduct_commission(model.paid_takings - advance)).min((paid - entitlement).max(0));
        let unpaid = self.list_unpaid_amounts();
        let borne: [i128; ACCOUNT_COUNT] = std::array::from_fn(|index| unpaid[index] - self.get_reserved_total(index));
        let borne_total: i128 = borne.iter().sum();
        if self.has_transfer_list {
            assert_eq!(self.get_paid_total(0), paid.max(entitlement), "the founder's payments; {context}");
            assert_eq!(borne_total, expected_total, "members bear {borne:?}; {context}");
            assert_eq!(unpaid, borne, "value is reserved although the files list the transfers; {context}");
        } else if model.founder_top_ups == 0 {
            assert_eq!(self.get_paid_total(0), paid.max(entitlement), "the founder's payments; {context}");
            assert!(borne_total <= expected_total, "members bear {borne:?} of {expected_total}; {context}");
        }
        for payee in 1..ACCOUNT_COUNT {
            // With the list, value passes only through a member that has nothing left to bear it.
            let is_source = |&payer: &usize| payer == 0 || !self.has_transfer_list || self.get_paid_total(payer) == 0;
            let limit = (0..ACCOUNT_COUNT).filter(is_source).map(|payer| model.compute_net_flow(payer, payee)).sum();
            assert!((0..=limit).contains(&borne[payee]), "account {payee} bears {borne:?}, above {limit}; {context}");
        }
        if !self.has_transfer_list {
            // With top-ups of the founder, the batches may have paid other sales than the model's, and so any refund may be of those.
            let refunded = if model.founder_top_ups > 0 { model.refunded_takings } else { 0 };
            let founder_excess = self.get_paid_total(0) - entitlement - refunded;
            let assert_no_second_payment = |unpaid: [i128; ACCOUNT_COUNT]| {
                let unpaid_total: i128 = unpaid.iter().sum();
                assert!(
                    unpaid_total >= expected_total.min(founder_excess),
                    "{unpaid:?} of {expected_total}; {context}"
                );
            };
            assert_no_second_payment(unpaid);
            self.has_transfer_list = true;
            self.run_batch(true);
            let unpaid = self.list_unpaid_amounts();
            assert_no_second_payment(unpaid);
            assert!(
                self.model.founder_top_ups > 0 || unpaid.iter().sum::<i128>() <= expected_total,
                "the reserve is not paid: {unpaid:?} of {expected_total}; {context}"
            );
            assert!((0..ACCOUNT_COUNT).all(|index| self.get_reserved_total(index) == 0), "{context}");
        }
        borne
    }
}

fn generate_step(rng: &mut StdRng, payment_count: usize) -> Step {
    // Equal amounts let different logs have the same totals.
    let amount = if rng.random_bool(0.7) { 400 * rng.random_range(1..3) } else { rng.random_range(1..1500) };
    let [payer, payee] = [(); 2].map(|()| rng.random_range(1..ACCOUNT_COUNT));
    match rng.random_range(0..40) {
        0 => Step::TopUp { payee: 0, amount },
        1..=3 => Step::TopUp { payee, amount },
        4..=5 => Step::Sell { amount },
        6 => Step::Draw { amount },
        7..=10 => Step::Pay { payer, payee: 0, amount },
        11..=20 => Step::Pay { payer: 0, payee, amount },
        21..=28 => Step::Pay { payer, payee, amount },
        29..=31 => Step::Batch,
        _ => Step::Refund { index: rng.random_range(0..payment_count), amount, is_by_host: rng.random_bool(0.3) },
    }
}

/// A batch pays 20.00 that account 1 has paid from a top-up of 40.00, and a ticket's 8.00. Those are payments 0 and 1.
const FIRST_DAY: [Step; 4] = [
    Step::TopUp { payee: 1, amount: 4000 },
    Step::Pay { payer: 1, payee: 0, amount: 2000 },
    Step::Sell { amount: 800 },
    Step::Batch,
];

/// Checks 200 seeds, or `TAKINGS_SEED_COUNT`, and returns the share in which a member bears anything.
fn check_random_scenarios(has_transfer_list: bool) -> f64 {
    let seed_count = std::env::var("TAKINGS_SEED_COUNT").map_or(200, |text| text.parse().unwrap());
    let check_seed = |&seed: &u32| {
        let mut rng = StdRng::seed_from_u64(seed.into());
        let mut scenario = Scenario::new([0, 0, 10, 33][rng.random_range(0..4)], has_transfer_list);
        scenario.is_old_batch = seed % 4 == 0;
        let mut steps = FIRST_DAY.to_vec();
        steps.iter().for_each(|&step| scenario.run_step(step));
        for _ in 0..rng.random_range(1..30) {
            steps.push(generate_step(&mut rng, scenario.model.payments.len()));
            scenario.run_step(steps[steps.len() - 1]);
        }
        scenario.check_final_batch(&format!("seed {seed}: {steps:?}")) != [0; ACCOUNT_COUNT]
    };
    (0..seed_count).filter(check_seed).count() as f64 / f64::from(seed_count)
}

#[test]
fn members_bear_exactly_the_paid_takings_that_they_hold() {
    assert!(check_random_scenarios(true) > 0.3);
}

#[test]
fn estimate_without_the_transfer_list_withholds_no_other_value() {
    assert!(check_random_scenarios(false) > 0.2);
}

/// Bug 3720. The operator finds in the log what the list of transfers would show, and a file with that list arrives afterwards.
#[test]
fn reserve_that_the_operator_has_decided_is_paid_once() {
    let seed_count = std::env::var("TAKINGS_SEED_COUNT").map_or(200, |text| text.parse().unwrap());
    let check_seed = |&seed: &u64| {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut scenario = Scenario::new([0, 0, 10, 33][rng.random_range(0..4)], false);
        scenario.is_old_batch = seed % 4 == 0;
        FIRST_DAY.into_iter().for_each(|step| scenario.run_step(step));
        for _ in 0..rng.random_range(1..30) {
            scenario.run_step(generate_step(&mut rng, scenario.model.payments.len()));
        }
        scenario.stall.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
        scenario.run_batch(true);
        let list_totals = |scenario: &Scenario| std::array::from_fn(|index| scenario.get_paid_total(index));
        let paid_totals: [i128; ACCOUNT_COUNT] = list_totals(&scenario);
        let reserves: [i128; ACCOUNT_COUNT] = std::array::from_fn(|index| scenario.get_reserved_total(index));

        let saved_state = (scenario.journal.clone(), scenario.paid_totals.clone());
        scenario.has_transfer_list = true;
        scenario.run_batch(true);
        let expected_totals = list_totals(&scenario);
        (scenario.journal, scenario.paid_totals, scenario.has_transfer_list) = (saved_state.0, saved_state.1, false);

        let limits = (0..ACCOUNT_COUNT).map(|index| {
            let limit = reserves[index] - (expected_totals[index] - paid_totals[index]);
            (derive_key(to_account(index)).get_public_key(), limit.max(0))
        });
        scenario.reserve_limits = [(*scenario.stall.ledger.group(), limits.collect())].into();
        // A limit does not lower what a member bears for certain, which the list can move to another recipient.
        let released_totals =
            std::array::from_fn(|index| expected_totals[index].min(paid_totals[index] + reserves[index]));
        for (has_transfer_list, expected) in
            [(false, released_totals), (false, released_totals), (true, expected_totals)]
        {
            scenario.has_transfer_list = has_transfer_list;
            scenario.run_batch(true);
            assert_eq!(list_totals(&scenario), expected, "seed {seed}, with the list: {has_transfer_list}");
        }
        released_totals != paid_totals
    };
    assert!((0..seed_count).filter(check_seed).count() as u64 > seed_count / 10);
}

/// Runs the first day and random steps at stall `index`, with a receipt for each later batch, and checks its final batch.
fn run_with_receipts(rng: &mut StdRng, index: u64, context: &str) -> Scenario {
    let (mut scenario, mut steps) = (Scenario::open_stall(index, 0, true), FIRST_DAY.to_vec());
    steps.iter().for_each(|&step| scenario.run_step(step));
    for _ in 0..rng.random_range(1..30) {
        steps.push(match generate_step(rng, scenario.model.payments.len()) {
            Step::Batch => Step::BatchWithReceipt { amount: rng.random_range(1..3000) },
            step => step,
        });
        scenario.run_step(steps[steps.len() - 1]);
    }
    scenario.check_final_batch(&format!("{context}: {steps:?}"));
    scenario
}

/// Bugs 3330, 3331 and 3522.
#[test]
fn stalls_with_the_same_members_are_paid_no_more_than_they_took_in_and_refunded() {
    let seed_count = std::env::var("TAKINGS_SEED_COUNT").map_or(200, |text| text.parse().unwrap());
    for (seed, is_swapped) in (0..seed_count).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let stalls = [0, 1].map(|index| run_with_receipts(&mut rng, index, &format!("seed {seed}")));
        let (mut joint, batch_count) =
            (Scenario::new(0, true), stalls.iter().map(|stall| stall.batch_files.len()).max().unwrap());
        joint.swapped_group = is_swapped.then(|| *stalls[1].stall.ledger.group());
        for number in 1..=batch_count {
            let list_files = |stall: &Scenario| {
                let end = stall.batch_files.len() - usize::from(number < batch_count);
                stall.batch_files[number.min(end) - 1].clone()
            };
            joint.pay_files(stalls.iter().flat_map(list_files).collect(), number == batch_count);
        }
        let compute_limit = |stall: &Scenario| stall.model.balances.iter().sum::<i128>() + stall.model.refunded_takings;
        assert!(joint.paid_totals.values().sum::<i128>() <= stalls.iter().map(compute_limit).sum(), "seed {seed}");
        let lines = &joint.journal.batches().last().unwrap().lines;
        for index in (1..ACCOUNT_COUNT).filter(|&index| index != 2 || joint.swapped_group.is_none()) {
            let key = derive_key(to_account(index)).get_public_key();
            let named: i128 =
                lines.iter().filter(|line| line.payee.key == key).flat_map(|line| line.borne.values()).sum();
            let balance: i128 = stalls.iter().map(|stall| stall.model.balances[index]).sum();
            assert_eq!(joint.get_paid_total(index) + named, balance, "seed {seed}, account {index}");
        }
    }
}

/// Bugs 3620 and 3621. Every batch must also stay the same when it is repeated.
#[test]
fn late_lists_of_transfers_do_not_change_what_two_stalls_are_paid() {
    let seed_count = std::env::var("TAKINGS_SEED_COUNT").map_or(200, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        let mut rng = StdRng::seed_from_u64(seed);
        let rate_percent = [0, 0, 10][rng.random_range(0..3)];
        let stalls = [0, 1].map(|index| {
            let mut stall = Scenario::open_stall(index, rate_percent, false);
            FIRST_DAY.into_iter().for_each(|step| stall.run_step(step));
            for _ in 0..rng.random_range(1..12) {
                match generate_step(&mut rng, stall.model.payments.len()) {
                    Step::Refund { .. } if seed % 2 == 0 => {}
                    step => stall.run_step(step),
                }
            }
            stall.check_final_batch(&format!("seed {seed}"));
            stall
        });
        for (is_swapped, has_totals) in [(false, true), (false, false), (true, true), (true, false)] {
            // The last two files of each stall are of its closed log, and only the last has the list.
            let sum_payments = |schedule: &[[bool; 2]]| {
                let mut joint = Scenario { is_old_batch: !has_totals, ..Scenario::new(rate_percent, true) };
                joint.swapped_group = is_swapped.then(|| *stalls[1].stall.ledger.group());
                joint.pay_files(stalls.iter().flat_map(|stall| stall.batch_files[0].clone()).collect(), false);
                for has_lists in schedule {
                    let list_files = |(stall, &has_list): (&Scenario, &bool)| {
                        stall.batch_files[stall.batch_files.len() - 2 + usize::from(has_list)].clone()
                    };
                    joint.pay_files(stalls.iter().zip(has_lists).flat_map(list_files).collect(), true);
                }
                let lines = &joint.journal.batches().last().unwrap().lines;
                let overpayment: i128 = lines.iter().map(|line| line.compute_overpayment()).sum();
                let refunded: i128 = stalls.iter().map(|stall| stall.model.refunded_takings).sum();
                assert!(overpayment <= refunded, "seed {seed}, {schedule:?}: {lines:?}");
                joint.paid_totals.values().sum::<i128>()
            };
            let expected = sum_payments(&[[true; 2]]);
            for has_lists in [[false, true], [true, false]] {
                let context = format!("seed {seed}, is_swapped {is_swapped}, has_totals {has_totals}, {has_lists:?}");
                for total in [sum_payments(&[has_lists, [true; 2]]), sum_payments(&[[false; 2], has_lists, [true; 2]])]
                {
                    // Two founders can each cover a refund with a balance, so there it matters which recipient bears an advance.
                    assert!(total == expected || is_swapped && seed % 2 == 1, "{total} of {expected}; {context}");
                }
            }
        }
    }
}

/// Bug 3331.
#[test]
fn member_bears_an_advance_only_from_its_balance_at_that_stall() {
    for forwarding_index in 0..2 {
        let mut stalls = [0, 1].map(|index| Scenario::open_stall(index, 0, true));
        for (index, stall) in stalls.iter_mut().enumerate() {
            let payments = [(0, 2), (2, 3)].map(|(payer, payee)| Step::Pay { payer, payee, amount: 2000 });
            let steps = FIRST_DAY.iter().chain(&payments[..1 + usize::from(index == forwarding_index)]);
            steps.for_each(|&step| stall.run_step(step));
            stall.check_final_batch("");
        }
        let mut joint = Scenario::new(0, true);
        for index in 0..2 {
            joint.pay_files(stalls.iter().flat_map(|stall| stall.batch_files[index].clone()).collect(), index == 1);
        }
        assert_eq!([0, 1, 2, 3].map(|index| joint.get_paid_total(index)), [5600, 4000, 0, 0]);
    }
}

/// Bug 3522. The first founder pays the second, who pays its own takings to account 3.
#[test]
fn founder_that_bears_an_advance_does_not_cover_its_own_with_that_balance() {
    for (has_transfer_list, has_totals) in [(true, true), (false, true), (false, false)] {
        let mut stalls = [0, 1].map(|index| Scenario::open_stall(index, 0, has_transfer_list));
        for (stall, payee) in stalls.iter_mut().zip([2, 3]) {
            FIRST_DAY
                .into_iter()
                .chain([Step::Pay { payer: 0, payee, amount: 2000 }])
                .for_each(|step| stall.run_step(step));
            stall.check_final_batch("");
        }
        let mut joint = Scenario { swapped_group: Some(*stalls[1].stall.ledger.group()), ..Scenario::new(0, true) };
        for index in 0..2 {
            joint.is_old_batch = !has_totals && index == 0;
            joint.pay_files(stalls.iter().flat_map(|stall| stall.batch_files[index].clone()).collect(), index == 1);
        }
        assert_eq!([0, 1, 2, 3].map(|index| joint.get_paid_total(index)), [2800, 4000, 2800, 0]);
    }
}

/// Bug 3824. The first founder pays account 3. The second is paid by a member of that stall, and pays its takings to account 1.
#[test]
fn limit_of_a_founder_releases_the_reserve_of_its_payee() {
    let mut stalls = [0, 1].map(|index| Scenario::open_stall(index, 0, index == 1));
    let first_steps = [Step::Pay { payer: 1, payee: 2, amount: 2000 }, Step::Pay { payer: 0, payee: 3, amount: 2000 }];
    for (stall, steps) in stalls.iter_mut().zip([&first_steps[..], &[Step::Pay { payer: 0, payee: 1, amount: 2000 }]]) {
        FIRST_DAY.iter().chain(steps).for_each(|&step| stall.run_step(step));
        stall.check_final_batch("");
    }
    let [first_id, second_id] = stalls.each_ref().map(|stall| *stall.stall.ledger.group());
    let mut joint = Scenario { swapped_group: Some(second_id), ..Scenario::new(0, true) };
    let list_files = |index: usize| Vec::from_iter(stalls.iter().flat_map(|stall| stall.batch_files[index].clone()));
    joint.pay_files(list_files(0), false);
    joint.pay_files(list_files(1), true);
    assert_eq!(joint.get_paid_total(1), 2000);
    let lines = &joint.journal.batches().last().unwrap().lines;
    let causes = Vec::from_iter(lines.iter().flat_map(|line| line.unreserved.keys().map(|&id| (id, line.payee.key))));
    let key = derive_key(to_account(2)).get_public_key();
    assert_eq!(causes, [(first_id, key)]);
    joint.reserve_limits = [(first_id, [(key, 0)].into())].into();
    joint.pay_files(list_files(1), true);
    assert_eq!([0, 1, 2, 3].map(|index| joint.get_paid_total(index)), [2800, 4000, 2800, 0]);
}

/// Bug 3523.
#[test]
fn advance_is_found_whichever_stall_the_payment_of_release_0_5_offsets() {
    for old_index in 0..2 {
        let [mut old, mut new] = [old_index, 1 - old_index].map(|index| Scenario::open_stall(index, 0, true));
        for stall in [&mut old, &mut new] {
            FIRST_DAY.into_iter().for_each(|step| stall.run_step(step));
        }
        new.run_step(Step::Pay { payer: 0, payee: 2, amount: 2000 });
        _ = [&mut old, &mut new].map(|stall| stall.check_final_batch(""));
        let mut joint = Scenario { is_old_batch: true, ..Scenario::new(0, true) };
        joint.pay_files(old.batch_files[0].clone(), false);
        for index in 0..2 {
            joint.pay_files(
                [&old, &new].iter().flat_map(|stall| stall.batch_files[index].clone()).collect(),
                index == 1,
            );
        }
        assert_eq!([0, 2].map(|index| joint.get_paid_total(index)), [5600, 0], "old_index {old_index}");
    }
}

/// Bug 3521.
#[test]
fn member_bears_what_the_founder_was_paid_although_the_commission_has_risen() {
    let mut scenario = Scenario::new(0, true);
    FIRST_DAY
        .into_iter()
        .chain([Step::Pay { payer: 0, payee: 2, amount: 2000 }])
        .for_each(|step| scenario.run_step(step));
    scenario.model.rate_percent = 10;
    scenario.stall.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    scenario.run_batch(true);
    assert_eq!(scenario.get_paid_total(2), 0);
}

fn run_second_day(steps: &[Step], has_transfer_list: bool) -> [i128; ACCOUNT_COUNT] {
    let mut scenario = Scenario::new(0, has_transfer_list);
    FIRST_DAY.iter().chain(steps).for_each(|&step| scenario.run_step(step));
    scenario.check_final_batch(&format!("{steps:?}"))
}

/// Bug 3200.
#[test]
fn member_does_not_bear_the_refund_of_a_paid_sale() {
    let payment = Step::Pay { payer: 0, payee: 1, amount: 800 };
    for steps in [
        [payment, Step::Refund { index: 2, amount: 800, is_by_host: false }],
        [payment, Step::Pay { payer: 1, payee: 0, amount: 800 }],
        [Step::TopUp { payee: 0, amount: 800 }, payment],
        [Step::Sell { amount: 800 }, payment],
    ] {
        let steps = [&steps[..], &[Step::Refund { index: 1, amount: 800, is_by_host: false }]].concat();
        for has_transfer_list in [true, false] {
            assert_eq!(run_second_day(&steps, has_transfer_list), [0; ACCOUNT_COUNT], "{steps:?}");
        }
    }
}

#[test]
fn takings_that_release_0_5_has_paid_are_paid_once_although_the_founder_spends_all() {
    let mut scenario = Scenario { is_old_batch: true, ..Scenario::new(0, true) };
    let steps =
        [Step::Refund { index: 1, amount: 800, is_by_host: false }, Step::Pay { payer: 0, payee: 2, amount: 2000 }];
    FIRST_DAY.into_iter().chain(steps).for_each(|step| scenario.run_step(step));
    assert_eq!(scenario.check_final_batch(""), [0, 0, 2000, 0]);
}

/// The rest of bug 2741.
#[test]
fn forwarded_takings_are_paid_once_although_other_members_pay_each_other() {
    let steps = [(0, 2), (2, 3), (1, 2), (2, 1), (1, 3)].map(|(payer, payee)| Step::Pay { payer, payee, amount: 800 });
    assert_eq!(run_second_day(&steps, true), [0, 0, 0, 800]);
}

/// Bug 3201.
#[test]
fn top_up_that_a_refund_returns_to_the_founder_bears_no_commission() {
    let mut scenario = Scenario::new(10, true);
    for step in [
        Step::TopUp { payee: 0, amount: 5000 },
        Step::Sell { amount: 1000 },
        Step::Pay { payer: 0, payee: 2, amount: 3000 },
        Step::Refund { index: 1, amount: 3000, is_by_host: false },
    ] {
        scenario.run_step(step);
    }
    scenario.check_final_batch("");
    assert_eq!(scenario.get_paid_total(0), 5900);
}

/// Bugs 2644 and 2650, with the statements of release 0.5.0.
#[test]
fn estimate_is_exact_if_only_the_founder_pays_after_the_batch() {
    assert_eq!(run_second_day(&[Step::Pay { payer: 0, payee: 2, amount: 800 }], false), [0, 0, 800, 0]);
    for (amount, expected) in [(1, 8499), (4000, 4500)] {
        let mut scenario = Scenario::new(10, false);
        scenario.run_step(Step::TopUp { payee: 0, amount: 4000 });
        scenario.run_step(Step::Pay { payer: 0, payee: 2, amount });
        scenario.run_step(Step::Sell { amount: 5000 });
        scenario.check_final_batch("");
        assert_eq!(scenario.get_paid_total(0), expected);
    }
}

#[test]
fn partial_list_gives_the_estimate() {
    let mut scenario = Scenario::new(0, true);
    let steps = [Step::Pay { payer: 0, payee: 2, amount: 800 }, Step::Pay { payer: 0, payee: 3, amount: 400 }];
    FIRST_DAY.into_iter().chain(steps).for_each(|step| scenario.run_step(step));
    scenario.stall.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    let (issuer, group) = (Some(derive_operator_key().get_public_key()), *scenario.stall.ledger.group());
    let terms = Terms { issuer, registered_groups: [group].into(), ..Terms::default() };
    let statement = scenario.stall.export_sales_statement(..);
    for omitted_index in 0..3 {
        let mut transfers = scenario.stall.list_founder_transfers();
        transfers.remove(omitted_index);
        let partial = statement.clone().with_founder_transfers(transfers).verify(&DirectVerifier).unwrap();
        let options = PayoutOptions { is_final: true, ..PayoutOptions::default() };
        let batch = scenario.journal.plan_batch(&settle(vec![partial], &terms), &terms, &options).unwrap().unwrap();
        let members = batch.lines.iter().filter(|line| line.payee.kind == PayeeKind::Member);
        assert_eq!(members.map(|line| line.paid_before).sum::<i128>(), 1200, "omitted_index {omitted_index}");
    }
}
