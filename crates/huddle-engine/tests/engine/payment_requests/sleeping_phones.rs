//! Pending entries in a kitty whose phones are seldom awake together.

use std::time::Duration;

use huddle_engine::{DebtsView, Engine, Participant, Phase, Request, SubmissionState, WaitReason};
use huddle_store::{Direction, Store, Table};

use crate::network::{Network, derive_key};

const MEMBER_COUNT: usize = 6;
/// How long one set of phones is awake.
const STEP: Duration = Duration::from_secs(5);
/// Each expense is split equally among all members.
const SHARE: i64 = 100;

#[derive(Clone, Copy, Debug)]
enum Absence {
    OutOfRange,
    Pause,
    Kill,
    Sleep,
}

fn read_debts(engine: &Engine) -> DebtsView {
    DebtsView::sum_groups(&[engine.build_debt_report(&[]).unwrap()], None)
}

fn list_nets(debts: &DebtsView) -> Vec<i64> {
    let find_net = |index| {
        let key = Some(derive_key(index).get_public_key());
        debts.positions.iter().find(|position| position.party.key == key).unwrap().net
    };
    (0..MEMBER_COUNT).map(find_net).collect()
}

/// Returns the net positions after one expense by each of `authors`.
fn compute_expected_nets(authors: &[usize]) -> Vec<i64> {
    let count_expenses = |index| authors.iter().filter(|&&author| author == index).count() as i64;
    (0..MEMBER_COUNT)
        .map(|index| SHARE * (MEMBER_COUNT as i64 * count_expenses(index) - authors.len() as i64))
        .collect()
}

impl Network {
    fn submit_expense(&mut self, author: usize, id: &str) {
        let build_participant = |index| Participant { account: derive_key(index).get_public_key(), weight: 1 };
        let (total, participants) =
            (SHARE as u64 * MEMBER_COUNT as u64, (0..MEMBER_COUNT).map(build_participant).collect());
        let request = Request::Split { total, participants, reference: id.to_owned() };
        self.devices[author].engine.submit(self.now, id.parse().unwrap(), request).unwrap();
    }

    fn run_with_awake_devices(&mut self, awake: &[usize], duration: Duration) {
        self.run_with_filter(duration, |source, target| awake.contains(&source) && awake.contains(&target));
    }

    fn start_absence(&mut self, index: usize, absence: Absence) {
        if let Absence::Sleep = absence {
            self.devices[index].engine.sleep(self.now).unwrap();
        }
    }

    fn end_absence(&mut self, index: usize, absence: Absence) {
        match absence {
            Absence::OutOfRange => {}
            Absence::Pause => self.devices[index].engine.handle_suspend(self.now),
            Absence::Kill => _ = self.replace_device(index, self.devices[index].disk.create_copy()),
            Absence::Sleep => self.devices[index].engine.wake(self.now).unwrap(),
        }
    }

    fn sum_counter(&self, name: &str) -> u64 {
        let read = |engine: &Engine| engine.get_metrics().counters.get(&format!("engine_{name}")).copied().unwrap_or(0);
        self.devices.iter().map(|device| read(&device.engine)).sum()
    }
}

fn form_idle_kitty() -> Network {
    let mut network = Network::form_group(MEMBER_COUNT);
    network.run_for(Duration::from_secs(10));
    network
}

#[test]
fn every_phone_sees_every_expense_although_only_two_are_ever_awake() {
    for absence in [Absence::OutOfRange, Absence::Pause, Absence::Kill, Absence::Sleep] {
        let (mut network, mut authors) = (form_idle_kitty(), Vec::new());
        (1..MEMBER_COUNT).for_each(|index| network.start_absence(index, absence));
        network.run_with_awake_devices(&[0], Duration::from_secs(30));
        for step in 0..3 * MEMBER_COUNT {
            let (previous, next) = (step % MEMBER_COUNT, (step + 1) % MEMBER_COUNT);
            network.end_absence(next, absence);
            if step < 2 * MEMBER_COUNT {
                network.submit_expense(next, &format!("expense-{step}"));
                authors.push(next);
            }
            network.run_with_awake_devices(&[previous, next], STEP);
            for engine in [previous, next].map(|index| &network.devices[index].engine) {
                let (debts, balance) = (read_debts(engine), engine.get_balance());
                assert_eq!(list_nets(&debts), compute_expected_nets(&authors), "{absence:?}, step {step}");
                assert_eq!((balance.final_balance, balance.spendable), (0, 1_000_000));
                let is_all_final = engine.list_payment_requests().unwrap().len() == authors.len();
                assert!(debts.is_provisional || is_all_final, "{absence:?}, step {step}");
            }
            network.start_absence(previous, absence);
        }
        (1..MEMBER_COUNT).for_each(|index| network.end_absence(index, absence));
        network.run_for(Duration::from_secs(60));
        for device in &mut network.devices {
            let debts = read_debts(&device.engine);
            assert_eq!((debts.is_provisional, list_nets(&debts)), (false, compute_expected_nets(&authors)));
            assert_eq!(device.engine.export_statement(network.now).unwrap().debts, Some(debts));
        }
    }
}

/// Bug 3680. The only neighbor is idle, so it takes no turns and holds no runs.
#[test]
fn restarted_voter_gets_the_final_expenses_of_its_only_neighbor_at_once() {
    for neighbor in 0..MEMBER_COUNT - 1 {
        let (mut network, absent) = (form_idle_kitty(), MEMBER_COUNT - 1);
        let authors = Vec::from_iter(0..absent);
        for &author in &authors {
            network.submit_expense(author, "dinner");
            network.run_with_awake_devices(&authors, STEP);
        }
        network.end_absence(absent, Absence::Kill);
        network.run_with_awake_devices(&[neighbor, absent], Duration::from_secs(1));
        let nets = list_nets(&read_debts(&network.devices[absent].engine));
        assert_eq!(nets, compute_expected_nets(&authors), "neighbor: {neighbor}");
    }
}

/// Bug 3560. Release 0.5.0 stores a run without its known entries.
#[test]
fn upgraded_holder_lists_the_expense_that_a_dissolution_has_overtaken() {
    let (mut network, author, holder) = (Network::form_group(7), 5, 6);
    network.submit_expense(author, "taxi");
    network.run_with_awake_devices(&[author, holder], 2 * STEP);
    let disk = network.devices[holder].disk.create_copy();
    let mut store = Store::open_memory(&disk.store).unwrap();
    let table = Table::<[u8; 10], ()>::new("engine.known_entries");
    let rows = store.read_rows(&table, .., Direction::Ascending, usize::MAX).unwrap();
    assert_eq!(rows.len(), 1);
    store.delete_row(&table, &rows[0].0);
    store.commit().unwrap();
    drop(store);
    network.replace_device(holder, disk);

    network.devices[0].engine.submit(network.now, "close".parse().unwrap(), Request::Dissolve {}).unwrap();
    network.run_with_awake_devices(&[0, 1, 2, 3, 4], 6 * STEP);
    network.run_with_awake_devices(&[0, 1, 2, 3, 4, holder], 6 * STEP);
    let report = network.devices[holder].engine.build_durable_debt_report(network.now, &[]).unwrap();
    let omitted = DebtsView::sum_groups(&[report], None).omitted_entries;
    let omitted =
        Vec::from_iter(omitted.iter().map(|each| (each.reference.as_str(), each.expected_rejection.as_deref())));
    assert_eq!(omitted, [("taxi", Some("dissolved"))]);
}

#[test]
fn holder_has_the_entry_of_an_absent_suspended_member_ordered() {
    let (mut network, author, holder) = (form_idle_kitty(), 5, 0);
    network.devices[author].engine.sleep(network.now).unwrap();
    network.wait_for_phase(author, Phase::Asleep);
    network.devices[author].engine.wake(network.now).unwrap();
    network.submit_expense(author, "taxi");
    network.run_with_awake_devices(&[author, holder], 2 * STEP);
    network.end_absence(holder, Absence::Kill);
    network.run_with_awake_devices(&[0, 1, 2, 3], 2 * STEP);
    let debts = read_debts(&network.devices[1].engine);
    assert_eq!((debts.is_provisional, list_nets(&debts)), (false, compute_expected_nets(&[author])));

    // The run began with the author's `Resume`, which must not cost the others their quorum.
    let id = network.submit_transfer(1, "later", 2, 1);
    network.run_with_awake_devices(&[0, 1, 2, 3], 2 * STEP);
    assert_eq!(network.devices[1].engine.get_submission(&id).unwrap().state, SubmissionState::Applied);
    network.wait_until(author, |engine| engine.list_pending_submissions().is_empty());
    assert_eq!(read_debts(&network.devices[author].engine).expenses.len(), 1);
}

#[test]
fn pending_payment_is_not_spendable_by_its_payee() {
    let mut network = form_idle_kitty();
    network.submit_transfer(0, "loan", 1, 700);
    network.run_with_awake_devices(&[0, 1], STEP);
    let payee = &mut network.devices[1].engine;
    assert_eq!((read_debts(payee).is_provisional, list_nets(&read_debts(payee))[1]), (true, 700));
    assert_eq!((payee.get_balance().final_balance, payee.get_balance().spendable), (0, 1_000_000));
    assert!(payee.export_statement(network.now).unwrap().debts.unwrap().payments.is_empty());
}

/// Bug 1181. The second refund exceeds what the first leaves.
#[test]
fn pending_refund_of_a_payment_without_a_checkpoint_counts_once() {
    let mut network = form_idle_kitty();
    let payment_id = network.submit_transfer(0, "loan", 1, 700);
    network.run_for(STEP);
    let position = network.devices[0].engine.get_submission(&payment_id).unwrap().position.unwrap();
    for (id, amount) in [("first", 300), ("second", 500)] {
        let request = Request::Refund { position, amount: Some(amount), reference: String::new() };
        network.devices[1].engine.submit(network.now, id.parse().unwrap(), request).unwrap();
    }
    network.run_with_awake_devices(&[0, 1], STEP);
    let engine = &network.devices[1].engine;
    let waiting_for = engine.get_submission(&"first".parse().unwrap()).unwrap().waiting_for;
    assert_eq!(waiting_for, Some(WaitReason::RefundedPayment));
    assert_eq!((read_debts(engine).is_provisional, list_nets(&read_debts(engine))[1]), (true, 400));

    network.run_for(Duration::from_secs(60));
    let debts = read_debts(&network.devices[1].engine);
    assert_eq!((debts.is_provisional, list_nets(&debts)[1]), (false, 400));
}

#[test]
fn neighbor_without_a_vote_keeps_64_entries_of_an_account() {
    // A voter would also put the entries into its events.
    let (mut network, author, holder) = (form_idle_kitty(), 5, 4);
    for index in [author, holder] {
        network.devices[index].engine.sleep(network.now).unwrap();
        network.wait_for_phase(index, Phase::Asleep);
    }
    [author, holder].into_iter().for_each(|index| network.end_absence(index, Absence::Sleep));
    (0..70).for_each(|index| network.submit_expense(author, &index.to_string()));
    network.run_with_awake_devices(&[author, holder], 6 * STEP);
    let counts = [author, holder].map(|index| read_debts(&network.devices[index].engine).provisional_entries.len());
    // One of the 64 is the author's `Resume`, if it was signed first.
    assert!(matches!(counts, [70, 63 | 64]), "{counts:?}");
}

#[test]
fn group_with_a_quorum_exchanges_nothing() {
    let mut network = form_idle_kitty();
    for step in 0..40 {
        network.submit_expense(step % 5, &step.to_string());
        network.run_with_awake_devices(&[0, 1, 2, 3, 4], Duration::from_millis(100 * step as u64));
    }
    assert_eq!(read_debts(&network.devices[0].engine).expenses.len(), 40);
    assert_eq!((network.sum_counter("sent_pending_messages"), network.sum_counter("submitted_pending_runs")), (0, 0));
    network.submit_expense(0, "stuck");
    network.run_with_awake_devices(&[0, 1], Duration::from_secs(60));
    // The two take turns to send one summary every 2 s, or both send it.
    assert!((1..=62).contains(&network.sum_counter("sent_pending_messages")));
}

/// Bug 1142.
#[test]
fn expense_that_is_repeated_on_a_wiped_store_counts_once_before_its_result_is_known() {
    for member_count in [2, 3, 4] {
        let mut network = Network::form_group(member_count);
        let participants = vec![Participant { account: derive_key(1).get_public_key(), weight: 1 }];
        let request = Request::Split { total: 100, participants, reference: String::new() };
        let invite = network.devices[0].engine.create_invite(network.now).unwrap();
        network.devices[0].engine.submit(network.now, "taxi".parse().unwrap(), request.clone()).unwrap();
        network.run_for(STEP);
        network.wipe_store(0, &invite);
        // A request that only a current node can refuse keeps the later ones from their results.
        let blocker = Request::PayRequest { position: 1000 };
        network.devices[0].engine.submit(network.now, "blocker".parse().unwrap(), blocker).unwrap();
        network.devices[0].engine.submit(network.now, "taxi".parse().unwrap(), request).unwrap();
        let mut max_count = 0;
        for _ in 0..1000 {
            network.run_with_awake_devices(&[0, 1], Duration::from_millis(10));
            max_count = max_count.max(read_debts(&network.devices[0].engine).expenses.len());
        }
        assert_eq!(max_count, 1, "member_count: {member_count}");
    }
}

/// The remainder of bug 3680. The start time is the seed, and a change to the protocol redraws it.
#[test]
#[should_panic(expected = "bug 3680")]
fn restarted_voter_shows_every_expense_of_its_only_neighbor_within_one_step() {
    let (mut network, mut authors) = (Network::form_group_at(MEMBER_COUNT, Duration::from_millis(1510)), Vec::new());
    network.run_for(Duration::from_secs(10));
    network.run_with_awake_devices(&[0], Duration::from_secs(30));
    for step in 0..MEMBER_COUNT {
        let (neighbor, restarted) = (step, (step + 1) % MEMBER_COUNT);
        network.end_absence(restarted, Absence::Kill);
        network.submit_expense(restarted, &format!("expense-{step}"));
        authors.push(restarted);
        network.run_with_awake_devices(&[neighbor, restarted], STEP);
        let [neighbor_nets, restarted_nets] =
            [neighbor, restarted].map(|index| list_nets(&read_debts(&network.devices[index].engine)));
        let expected_nets = compute_expected_nets(&authors);
        assert_eq!(restarted_nets, expected_nets, "bug 3680: an expense is missing after {STEP:?} in step {step}");
        assert_eq!(neighbor_nets, expected_nets, "step {step}");
    }
}
