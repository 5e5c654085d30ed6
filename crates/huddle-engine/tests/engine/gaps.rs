//! Reads across gaps of the log, and the durability of what fills them.

use std::time::Duration;

use huddle_engine::{
    Engine, EntryPage, Error, ErrorClass, GroupSettings, NewGroup, Notification, PageQuery, Phase, Request,
};
use huddle_ledger::verify_proof_file;
use huddle_store::MemoryDisk;
use huddle_types::DirectVerifier;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::network::{Network, derive_key};

const STEP: Duration = Duration::from_millis(10);
const SLEEPER: usize = 4;

type Reader = fn(&Engine, PageQuery) -> huddle_engine::Result<EntryPage>;

/// Follows `next_cursor`, and returns the positions up to an empty page or an error.
fn list_positions(engine: &Engine, read: Reader, is_descending: bool) -> (Vec<u64>, Option<Error>) {
    let (mut positions, mut cursor) = (Vec::new(), if is_descending { u64::MAX } else { 0 });
    loop {
        match read(engine, PageQuery { cursor, limit: PageQuery::MAX_LIMIT, is_descending }) {
            Ok(page) if !page.entries.is_empty() => {
                positions.extend(page.entries.iter().map(|entry| entry.position));
                cursor = page.next_cursor;
            }
            result => return (positions, result.err()),
        }
    }
}

impl Network {
    /// Orders `count` transfers one after another, so that a returning member skips them with a checkpoint.
    pub fn complete_transfers(&mut self, payer: usize, payee: usize, count: usize) {
        (0..count).for_each(|_| self.complete_transfer(payer, &self.now.0.to_string(), payee, 1));
    }

    /// Drops the engine of the last device with its uncommitted writes, and opens its disk again.
    pub fn reopen_last_device(&mut self) {
        let disk = self.devices.pop().unwrap().disk;
        self.add_device(disk, Engine::open);
    }

    fn start_sleep(&mut self) {
        self.devices[SLEEPER].engine.sleep(self.now).unwrap();
        self.wait_for_phase(SLEEPER, Phase::Asleep);
    }

    fn get_sleeper(&self) -> &Engine {
        &self.devices[SLEEPER].engine
    }
}

/// Returns a group whose last member has just woken, and has missed 200 transfers to `payee`.
fn create_returning_member(payee: usize, is_dissolved: bool) -> Network {
    let mut network = Network::form_group(SLEEPER + 1);
    network.run_for(Duration::from_secs(10));
    network.start_sleep();
    network.complete_transfers(1, payee, 200);
    if is_dissolved {
        network.devices[0].engine.submit(network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap();
        network.wait_for_phase(0, Phase::Dissolved);
    }
    network.devices[SLEEPER].engine.wake(network.now).unwrap();
    network
}

#[test]
fn backfill_of_a_dissolved_group_is_durable_when_it_is_shown() {
    let mut network = create_returning_member(2, true);
    network.wait_until(SLEEPER, |engine| engine.find_log_gap().is_some());
    let expected = list_positions(&network.devices[0].engine, Engine::read_log, false).0;
    network.wait_until(SLEEPER, |engine| list_positions(engine, Engine::read_log, false).0 == expected);
    network.reopen_last_device();
    assert_eq!(list_positions(network.get_sleeper(), Engine::read_log, false).0, expected);
}

#[test]
fn log_survives_restores_of_both_members_one_after_the_other() {
    let mut network = Network::form_group(2);
    network.run_for(Duration::from_secs(10));
    let backups = Vec::from_iter(network.devices.iter().map(|device| device.disk.store.create_copy()));
    network.complete_transfers(0, 1, 200);
    // An export requests a checkpoint, which a restored store then installs.
    network.devices[0].engine.export_statement(network.now).unwrap();
    network.run_for(Duration::from_secs(30));
    let expected = list_positions(&network.devices[0].engine, Engine::read_log, false).0;
    for (index, store) in backups.into_iter().enumerate() {
        let later_devices = network.devices.split_off(index + 1);
        network.devices[index].disk.store = store;
        network.reopen_last_device();
        network.devices.extend(later_devices);
        [index, 1 - index].into_iter().for_each(|each| network.wait_for_phase(each, Phase::Voting));
        let positions = list_positions(&network.devices[index].engine, Engine::read_log, false).0;
        assert!(positions.starts_with(&expected), "device {index} shows as voting with {} entries", positions.len());
    }
    network.complete_transfers(0, 1, 1);
}

#[test]
fn descending_history_fails_at_a_gap() {
    let mut network = create_returning_member(SLEEPER, true);
    network.wait_until(SLEEPER, |engine| engine.find_history_gap().is_some());
    let (positions, error) = list_positions(network.get_sleeper(), Engine::read_history, true);
    assert!(matches!(error, Some(Error::LogUnavailable { .. })), "the history ends after {positions:?}");
}

#[test]
fn backfill_in_an_idle_group_notifies_subscribers() {
    let mut network = create_returning_member(2, true);
    network.wait_until(SLEEPER, |engine| engine.find_log_gap().is_some());
    // The network discards notifications, so this loop takes them before each of its steps.
    network.devices[SLEEPER].engine.delegate_commits();
    for _ in 0..6000 {
        network.run_for(STEP);
        let engine = &mut network.devices[SLEEPER].engine;
        engine.handle_commit(network.now);
        if engine.find_log_gap().is_none() {
            return assert_eq!(engine.poll_notification(), Some(Notification::StatusChanged));
        }
    }
    panic!("the gap was not filled in 60 s");
}

#[test]
fn reads_skip_nothing_and_survive_restarts_at_random_moments_of_catch_ups() {
    for seed in 0..6 {
        let (mut network, mut rng) = (Network::form_group(SLEEPER + 1), ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..3 {
            network.start_sleep();
            (0..200).for_each(|_| network.complete_transfers(1, rng.random_range(2..=SLEEPER), 1));
            network.devices[SLEEPER].engine.wake(network.now).unwrap();
            for _ in 0..rng.random_range(2..30) {
                network.run_for(STEP * rng.random_range(1..60));
                assert_complete_reads(&network);
                if rng.random_ratio(1, 8) {
                    let shown = list_positions(network.get_sleeper(), Engine::read_log, false).0;
                    network.reopen_last_device();
                    let restored = list_positions(network.get_sleeper(), Engine::read_log, false).0;
                    assert!(restored.starts_with(&shown), "seed {seed}");
                }
            }
        }
    }
}

/// Asserts that each read of the sleeper gives all entries below its head, or a prefix of them and an error.
fn assert_complete_reads(network: &Network) {
    let (engine, query) =
        (network.get_sleeper(), PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false });
    let (length, reference) = (engine.get_log_head().length, network.devices[0].engine.read_log(query).unwrap());
    for (read, is_own_scope) in [(Engine::read_log as Reader, false), (Engine::read_history, true)] {
        for is_descending in [false, true] {
            let entries = reference.entries.iter().filter(|entry| {
                let mut parties = entry.account.iter().chain(&entry.counterparty);
                entry.position < length && (!is_own_scope || parties.any(|party| party.id == SLEEPER as u32))
            });
            let mut expected = Vec::from_iter(entries.map(|entry| entry.position));
            if is_descending {
                expected.reverse();
            }
            let (mut positions, error) = list_positions(engine, read, is_descending);
            positions.retain(|&position| position < reference.next_cursor);
            assert!(expected.starts_with(&positions), "{positions:?} is no prefix of {expected:?}");
            assert!(error.is_some() || positions == expected, "{positions:?} ends before {expected:?}");
        }
    }
}

#[test]
fn shown_payments_keep_their_receipts_at_every_moment_of_repeated_catch_ups() {
    for seed in 0..6 {
        let (mut network, mut rng) = (Network::form_group(SLEEPER + 1), ChaCha8Rng::seed_from_u64(seed));
        network.complete_transfers(SLEEPER, 1, 1);
        for _ in 0..4 {
            network.start_sleep();
            network.complete_transfers(1, SLEEPER, 1);
            network.complete_transfers(1, 2, 200);
            network.devices[SLEEPER].engine.wake(network.now).unwrap();
            network.submit_transfer(SLEEPER, &network.now.0.to_string(), 1, 1);
            for _ in 0..rng.random_range(1..20) {
                network.run_for(STEP * rng.random_range(1..20));
                let engine = &mut network.devices[SLEEPER].engine;
                for (cursor, is_descending) in [(0, false), (u64::MAX, true)] {
                    let page = engine.read_history(PageQuery { cursor, limit: PageQuery::MAX_LIMIT, is_descending });
                    for entry in page.into_iter().flat_map(|page| page.entries).filter(|entry| entry.amount.is_some()) {
                        let file = engine.export_receipt(network.now, entry.position).unwrap();
                        verify_proof_file(file.as_bytes(), None, &DirectVerifier).unwrap();
                    }
                }
            }
        }
    }
}

#[test]
fn discarded_entries_are_missing_until_a_rejoin_fetches_them() {
    let mut network = Network::form_group(2);
    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
    let leaver = network.add_member();
    network.complete_transfers(0, 1, 200);
    network.devices[leaver].engine.leave(network.now).unwrap();
    network.wait_for_phase(leaver, Phase::Left);

    let engine = &mut network.devices[leaver].engine;
    engine.discard_foreign_entries().unwrap();
    let status = engine.get_status(network.now);
    assert!(status.missing_entry_count >= 128, "missing_entry_count is {}", status.missing_entry_count);
    assert_eq!(list_positions(engine, Engine::read_log, false).1.unwrap().get_class(), ErrorClass::Conflict);
    assert!(list_positions(engine, Engine::read_history, true).1.is_none());
    // Bug 3542.
    let position = engine.find_log_gap().unwrap() + 70;
    assert_eq!(engine.get_payment_request(position).unwrap_err().get_class(), ErrorClass::Conflict);
    assert_eq!(engine.get_log_head_at(position).unwrap_err().get_class(), ErrorClass::Conflict);
    assert_eq!(engine.export_receipt(network.now, position).unwrap_err().get_class(), ErrorClass::Conflict);

    let admission = huddle_types::Admission::from_invite(&status.group_id, &status.key, &invite.secret.unwrap());
    engine.rejoin(network.now, "", admission).unwrap();
    let deadline = network.now + Duration::from_secs(60);
    while !matches!(network.devices[leaver].engine.get_phase(), Phase::Resuming | Phase::Voting) {
        assert!(network.now < deadline, "the rejoin took over 60 s");
        network.run_for(Duration::from_millis(1));
    }
    // An idle group may never commit again, so the change of phase itself must resume backfill.
    let error = network.devices[leaver].engine.create_gap_error(0);
    assert!(matches!(error, huddle_engine::Error::LogUnavailable { .. }), "{error}");
    network.wait_for_phase(leaver, Phase::Voting);
    network.wait_until(leaver, |engine| engine.find_log_gap().is_none());
    network.reopen_last_device();
    let engine = &network.devices[leaver].engine;
    assert_eq!(list_positions(engine, Engine::read_log, false).0, Vec::from_iter(0..engine.get_log_head().length));
}

/// Returns a dissolved group whose sleeper has just fetched its own entries, and the position of its payment from an
/// account that has been archived since.
fn create_member_without_archived_accounts() -> (Network, u64) {
    let mut network = Network::form_group(SLEEPER + 1);
    network.start_sleep();
    let payer = network.add_member();
    network.complete_transfer(payer, "payment", SLEEPER, 70);
    let position = network.devices[payer].engine.get_submission(&"payment".parse().unwrap()).unwrap().position;
    network.complete_transfer(1, "payment", 2, 30);
    network.devices[payer].engine.leave(network.now).unwrap();
    while network.devices[0].engine.list_members().iter().any(|member| member.id as usize == payer) {
        let visitor = network.add_member();
        network.devices[visitor].engine.leave(network.now).unwrap();
    }
    network.devices[0].engine.submit(network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap();
    network.wait_for_phase(0, Phase::Dissolved);
    network.devices[SLEEPER].engine.wake(network.now).unwrap();
    network
        .wait_until(SLEEPER, |engine| engine.get_balance().final_balance == 70 && engine.find_history_gap().is_none());
    (network, position.unwrap())
}

#[test]
fn missing_archived_accounts_withhold_who_pays_whom_but_no_receipt() {
    let (mut network, position) = create_member_without_archived_accounts();
    let engine = &mut network.devices[SLEEPER].engine;
    verify_proof_file(engine.export_receipt(network.now, position).unwrap().as_bytes(), None, &DirectVerifier).unwrap();
    let view = engine.export_statement(network.now).unwrap();
    assert!(view.missing_account_count > 0);
    assert_eq!(view.payments, []);

    // After a discard there is no backfill, so only the export's own requests fetch the accounts.
    engine.discard_foreign_entries().unwrap();
    network.run_for(Duration::from_secs(30));
    let [expected, view] = [0, SLEEPER].map(|index| {
        for _ in 0..2 {
            network.devices[index].engine.export_statement(network.now).unwrap();
            network.run_for(Duration::from_secs(30));
        }
        network.devices[index].engine.export_statement(network.now).unwrap()
    });
    assert_eq!((view.payments.len(), view.payments), (2, expected.payments));
}

#[test]
fn till_lists_every_sale_and_refund_after_a_discard() {
    let mut network = Network::default();
    network.add_device(MemoryDisk::new(), |config, store, now| {
        let issuer = Some(derive_key(100).get_public_key());
        let group = NewGroup::new(&config, GroupSettings { issuer, credit_limit: 1000, ..Default::default() })?;
        Engine::create(config, store, group, now)
    });
    let (staff, payer) = (network.add_member(), network.add_member());
    let appointment = Request::AppointHost { account: derive_key(staff).get_public_key() };
    network.devices[0].engine.submit(network.now, "appointment".parse().unwrap(), appointment).unwrap();
    network.complete_transfers(payer, 0, 1);
    let position = list_positions(&network.devices[payer].engine, Engine::read_sales, false).0[0];
    network.complete_transfers(payer, staff, 100);
    let refund = Request::Refund { position, amount: None, reference: String::new() };
    network.devices[staff].engine.submit(network.now, "refund".parse().unwrap(), refund).unwrap();
    network.complete_transfers(payer, staff, 200);
    network.devices[0].engine.submit(network.now, "end".parse().unwrap(), Request::Dissolve {}).unwrap();
    network.wait_for_phase(0, Phase::Dissolved);

    let till = &mut network.devices[0].engine;
    let expected = list_positions(till, Engine::read_sales, true).0;
    till.discard_foreign_entries().unwrap();
    assert!(list_positions(till, Engine::read_log, true).1.is_some(), "nothing was discarded");
    let (positions, error) = list_positions(till, Engine::read_sales, true);
    assert_eq!((positions.len(), error.is_none(), positions), (2, true, expected));
}

/// Restores a backup that lacks only the turn with a payment, and restarts it `restart_count` more times out of range.
fn check_backup_that_lacks_one_turn(restart_count: usize) {
    let mut network = Network::form_group(4);
    network.complete_transfer(3, "kept", 0, 5);
    network.run_for(Duration::from_secs(30));
    let backup = network.devices[3].disk.store.create_copy();
    let counter = network.devices[3].disk.counter.clone();
    let idle_counter = counter.to_bytes();
    network.submit_transfer(3, "lost", 0, 60);
    while counter.to_bytes() == idle_counter {
        network.run_for(Duration::from_millis(1));
    }
    network.replace_device(3, crate::network::Disk { store: backup, counter: counter.create_copy() });
    assert_eq!(network.devices[3].engine.get_metrics().counters["engine_redone_commits"], 1);
    for _ in 0..restart_count {
        network.run_with_filter(Duration::from_secs(2), |source, destination| source != 3 && destination != 3);
        network.replace_device(3, network.devices[3].disk.create_copy());
    }
    let query = huddle_engine::PageQuery { cursor: u64::MAX, limit: 1, is_descending: true };
    let page = network.devices[3].engine.read_submitted_entries(query);
    assert!(matches!(page, Err(huddle_engine::Error::LogUnavailable { .. })));
    network.wait_until(3, |engine| engine.read_submitted_entries(query).is_ok());
    assert_eq!(network.devices[3].engine.read_submitted_entries(query).unwrap().entries[0].amount, Some(60));
}

#[test]
fn backup_that_lacks_one_turn_hides_its_submitted_entries_until_that_turn_is_ordered() {
    check_backup_that_lacks_one_turn(0);
}

#[test]
fn backup_that_lacks_one_turn_hides_its_submitted_entries_across_restarts() {
    check_backup_that_lacks_one_turn(2);
}
