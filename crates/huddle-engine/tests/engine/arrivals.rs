//! A member that joins or wakes has its first payment ordered while it syncs.

use std::time::Duration;

use huddle_engine::{Engine, EntryKind, PageQuery, Phase, SubmissionState};
use huddle_types::{Admission, Invite};

use crate::network::{Disk, Network, derive_key};

const MEMBER_COUNT: usize = 5;
/// The index of the device that is added last.
const NEWCOMER: usize = MEMBER_COUNT;

/// Returns the kinds of the last `count` entries of device `index` in the log of `engine`.
fn list_last_entry_kinds(engine: &Engine, index: usize, count: usize) -> Vec<EntryKind> {
    let key = derive_key(index).get_public_key();
    let account = engine.list_members().into_iter().find(|member| member.key == key).unwrap().id;
    let query = PageQuery { cursor: u64::MAX, limit: PageQuery::MAX_LIMIT, is_descending: true };
    let entries = engine.read_log(query).unwrap().entries.into_iter();
    let own = entries.filter(|entry| entry.account.as_ref().is_some_and(|own| own.id == account));
    let kinds =
        own.map(|entry| entry.kind).filter(|kind| !matches!(kind, EntryKind::VoterAdded | EntryKind::VoterRemoved));
    Vec::from_iter(kinds.take(count)).into_iter().rev().collect()
}

impl Network {
    /// Has member 1 pay every 10 ms for `duration_ms`, so that a server prefers a new checkpoint to its journal.
    fn run_with_load(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 10 {
            self.submit_transfer(1, &format!("load-{}", self.now.0), 0, 1);
            self.run_for(Duration::from_millis(10));
        }
    }

    /// Joins with `invite` on an empty device, and submits the payment `first` of 7 to member 2 at once.
    fn join_and_pay(&mut self, invite: &Invite) {
        self.run_with_load(3000);
        self.add_device(Disk::default(), |config, store, now| Engine::join(config, store, invite, "", now));
        self.submit_transfer(NEWCOMER, "first", 2, 7);
    }

    /// Runs the load until the newcomer has sent its entries, and asserts that it had no ledger then.
    fn run_until_early_request(&mut self) {
        let has_sent = |engine: &Engine| engine.get_metrics().counters.contains_key("engine_sent_carry_requests");
        for _ in 0..500 {
            if !has_sent(&self.devices[NEWCOMER].engine) {
                self.run_with_load(10);
            }
        }
        let engine = &self.devices[NEWCOMER].engine;
        assert!(has_sent(engine));
        assert_eq!(engine.get_metrics().counters.get("catch_up_restored_count").copied().unwrap_or(0), 0);
    }

    /// Waits for the result of the payment `first`, and asserts that it was applied exactly once.
    fn assert_paid_once(&mut self) {
        let id = "first".parse().unwrap();
        self.wait_until(NEWCOMER, |engine| engine.get_submission(&id).unwrap().state == SubmissionState::Applied);
        self.wait_for_phase(NEWCOMER, Phase::Voting);
        self.run_for(Duration::from_secs(2));
        assert_eq!(self.devices[2].engine.get_balance().final_balance, 7);
    }
}

fn form_group_with_invite() -> (Network, Invite) {
    let mut network = Network::form_group(MEMBER_COUNT);
    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
    (network, invite)
}

fn sign_payment_behind_used_invite() -> Network {
    let (mut network, used_invite) = form_group_with_invite();
    network.add_device(Disk::default(), |mut config, store, now| {
        config.secret_key = derive_key(NEWCOMER + 1);
        Engine::join(config, store, &used_invite, "", now)
    });
    network.wait_for_phase(NEWCOMER, Phase::Voting);
    network.devices.pop();
    network.join_and_pay(&used_invite);
    network.run_until_early_request();
    network
}

#[test]
fn woken_member_is_current_before_its_resume_is_ordered() {
    let (mut network, sleeper) = (Network::form_group(MEMBER_COUNT), MEMBER_COUNT - 1);
    network.devices[sleeper].engine.sleep(network.now).unwrap();
    network.wait_for_phase(sleeper, Phase::Asleep);
    network.run_with_load(3000);
    network.devices[sleeper].engine.wake(network.now).unwrap();
    let id = network.submit_transfer(sleeper, "first", 2, 7);
    network.run_with_filter(Duration::from_millis(500), |_, destination| destination != sleeper);
    assert_eq!(network.devices[2].engine.get_balance().final_balance, 7);
    assert!(!network.devices[sleeper].engine.get_status(network.now).is_current);
    network.wait_until(sleeper, |engine| engine.get_submission(&id).unwrap().state == SubmissionState::Applied);
    let kinds = list_last_entry_kinds(&network.devices[0].engine, sleeper, 2);
    assert_eq!(kinds, [EntryKind::Barrier, EntryKind::Transfer]);
    network.wait_for_phase(sleeper, Phase::Voting);
}

#[test]
fn newcomer_pays_a_voter_before_it_has_a_ledger() {
    let (mut network, invite) = form_group_with_invite();
    network.join_and_pay(&invite);
    network.run_until_early_request();
    network.assert_paid_once();
    let kinds = list_last_entry_kinds(&network.devices[0].engine, NEWCOMER, 4);
    assert_eq!(kinds, [EntryKind::Join, EntryKind::Barrier, EntryKind::Transfer, EntryKind::Resume]);
}

#[test]
fn payment_that_a_new_device_repeats_before_it_has_a_ledger_applies_once() {
    let (mut network, invite) = form_group_with_invite();
    network.join_and_pay(&invite);
    network.assert_paid_once();
    network.devices.pop();
    network.join_and_pay(&invite);
    network.run_until_early_request();
    network.assert_paid_once();
}

#[test]
fn payment_that_was_signed_behind_a_used_invite_applies_after_a_valid_one() {
    let mut network = sign_payment_behind_used_invite();
    let valid_invite = network.devices[0].engine.create_invite(network.now).unwrap();
    let (group, key) = (valid_invite.genesis.compute_group_id(), derive_key(NEWCOMER).get_public_key());
    let admission = Admission::from_invite(&group, &key, valid_invite.secret.as_ref().unwrap());
    network.devices[NEWCOMER].engine.rejoin(network.now, "", admission).unwrap();
    network.assert_paid_once();
}

#[test]
fn payment_that_was_signed_behind_a_used_invite_is_withdrawn() {
    let mut network = sign_payment_behind_used_invite();
    network.wait_for_phase(NEWCOMER, Phase::Halted);
    assert!(network.devices[NEWCOMER].engine.get_submission(&"first".parse().unwrap()).unwrap().is_withdrawn);
    assert_eq!(network.devices[2].engine.get_balance().final_balance, 0);
}
