//! A member that joins, pays and leaves, loses its store, and first syncs from a neighbor that lags.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use huddle_engine::{
    Engine, EntryKind, FailureStore, MemberState, MembershipRequest, PageQuery, Phase, Request, SubmissionState,
};
use huddle_store::MemoryDisk;
use huddle_types::{Admission, EntryTag, Invite, Position};
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};

use crate::network::{Disk, Network, derive_key};

const NEIGHBOR: usize = 4;
const MEMBER: usize = 5;

/// Which devices hear each other.
#[derive(Clone, Copy)]
enum Topology {
    Connected,
    NeighborIsolated,
    /// [`MEMBER`] and [`NEIGHBOR`] hear only each other.
    MemberWithNeighbor,
}

struct Scenario {
    network: Network,
    topology: Topology,
    /// The invite with which [`NEIGHBOR`] joined.
    used_invite: Invite,
    payments: BTreeMap<String, Position>,
    leave_count: usize,
}

impl Scenario {
    /// Forms a group that [`MEMBER`] has asked to join, but has sent nothing to.
    fn new() -> Self {
        let mut network = Network::form_group(NEIGHBOR);
        let used_invite = network.devices[0].engine.create_invite(network.now).unwrap();
        network.add_device(MemoryDisk::new(), |config, store, now| Engine::join(config, store, &used_invite, "", now));
        network.wait_for_phase(NEIGHBOR, Phase::Voting);
        network.run_for(Duration::from_secs(3));
        network.start_member();
        Self { network, topology: Topology::Connected, used_invite, payments: BTreeMap::new(), leave_count: 0 }
    }

    fn with_member() -> Self {
        let mut scenario = Self::new();
        scenario.wait_for_phase(Phase::Voting);
        scenario
    }

    fn run_for(&mut self, duration: Duration) {
        let get_partition = |index| match self.topology {
            Topology::Connected => false,
            Topology::NeighborIsolated => index == NEIGHBOR,
            Topology::MemberWithNeighbor => index >= NEIGHBOR,
        };
        self.network
            .run_with_filter(duration, |source, destination| get_partition(source) == get_partition(destination));
    }

    #[track_caller]
    fn wait_until(&mut self, predicate: impl Fn(&mut Self) -> bool) {
        let deadline = self.network.now + Duration::from_secs(150);
        while !predicate(self) {
            let now = self.network.now;
            assert!(now < deadline, "timeout in {:?}", self.network.devices[MEMBER].engine.get_status(now));
            self.run_for(Duration::from_millis(100));
        }
    }

    #[track_caller]
    fn wait_for_phase(&mut self, phase: Phase) {
        self.wait_until(|scenario| scenario.network.devices[MEMBER].engine.get_phase() == phase);
    }

    fn request_leave(&mut self) {
        self.network.devices[MEMBER].engine.leave(self.network.now).unwrap();
        self.leave_count += 1;
    }

    fn request_join(&mut self) {
        let invite = self.network.devices[0].engine.create_invite(self.network.now).unwrap();
        self.request_join_with(invite);
    }

    fn request_join_with(&mut self, invite: Invite) {
        let (group, key) = (invite.genesis.compute_group_id(), derive_key(MEMBER).get_public_key());
        let admission = Admission::from_invite(&group, &key, &invite.secret.unwrap());
        self.network.devices[MEMBER].engine.rejoin(self.network.now, "", admission).unwrap();
    }

    /// Completes the pending leave, isolates [`NEIGHBOR`] and joins again. Returns a backup from the phase `left`.
    fn rejoin_without_neighbor(&mut self) -> MemoryDisk {
        self.wait_for_phase(Phase::Left);
        let backup = self.create_backup();
        self.topology = Topology::NeighborIsolated;
        self.request_join();
        self.wait_for_phase(Phase::Voting);
        backup
    }

    /// Submits or repeats the payment `id`, and returns its position once it is applied. Panics on a final refusal.
    fn submit_payment(&mut self, id: &str) -> Option<Position> {
        let request = Request::Transfer { payee: derive_key(0).get_public_key(), amount: 1, reference: id.to_owned() };
        match self.network.devices[MEMBER].engine.submit(self.network.now, id.parse().unwrap(), request) {
            Ok(view) if matches!(view.state, SubmissionState::Pending | SubmissionState::Applied) => view.position,
            Err(error) if error.get_code() == "not_caught_up" => None,
            result => panic!("payment {id}: {result:?}"),
        }
    }

    fn complete_payment(&mut self, id: &str) {
        self.wait_until(|scenario| scenario.submit_payment(id).is_some());
        let position = self.submit_payment(id).unwrap();
        assert_eq!(*self.payments.entry(id.to_owned()).or_insert(position), position, "payment {id} executed twice");
    }

    fn create_backup(&self) -> MemoryDisk {
        self.network.devices[MEMBER].disk.store.create_copy()
    }

    fn restore_backup(&mut self, store: MemoryDisk) {
        self.network.replace_device(MEMBER, Disk { store, counter: self.network.devices[MEMBER].disk.counter.clone() });
    }

    fn restore_without_counter(&mut self, store: MemoryDisk) {
        self.network.replace_device(MEMBER, Disk { store, counter: Default::default() });
    }

    /// Joins on an empty store with [`Self::used_invite`].
    fn wipe_store(&mut self, has_counter: bool) {
        let counter = self.network.devices.pop().filter(|_| has_counter).map(|device| device.disk.counter);
        let disk = Disk { store: MemoryDisk::new(), counter: counter.unwrap_or_default() };
        self.network.add_device(disk, |config, store, now| Engine::join(config, store, &self.used_invite, "", now));
    }

    /// Repeats every payment once per second with only [`NEIGHBOR`] in range.
    fn run_with_neighbor(&mut self, duration_s: u64) {
        self.topology = Topology::MemberWithNeighbor;
        for _ in 0..duration_s {
            for (id, expected) in self.payments.clone() {
                assert!(self.submit_payment(&id).is_none_or(|position| position == expected), "payment {id}");
            }
            self.run_for(Duration::from_secs(1));
        }
    }

    fn has_neighbor_carried_join(&mut self) -> bool {
        let events = self.network.devices[NEIGHBOR].engine.list_recent_events(usize::MAX);
        events.iter().any(|event| event.entry_count > 0 && !event.is_ordered)
    }

    fn get_withdrawn_request(&self) -> Option<MembershipRequest> {
        self.network.devices[MEMBER].engine.get_status(self.network.now).withdrawn_request
    }

    /// Heals the network, and checks the account's state, that no leave was repeated, and each payment's result.
    #[track_caller]
    fn assert_outcome(&mut self, is_open: bool) {
        self.topology = Topology::Connected;
        self.run_for(Duration::from_secs(30));
        self.wait_for_phase(if is_open { Phase::Voting } else { Phase::Left });
        for id in self.payments.clone().keys() {
            self.complete_payment(id);
        }
        let (host, key) = (&self.network.devices[0].engine, derive_key(MEMBER).get_public_key());
        let member = host.list_members().into_iter().find(|member| member.key == key).unwrap();
        assert_eq!((member.state != MemberState::Left, member.balance), (is_open, -(self.payments.len() as i64)));
        let mut log =
            host.read_log(PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false }).unwrap();
        log.entries.retain(|entry| entry.kind == EntryKind::Left);
        assert_eq!(log.entries.len(), self.leave_count);
    }
}

#[test]
fn restored_store_fails_no_paid_id_by_a_log_that_ends_before_its_rejoin() {
    for is_backup_closed in [false, true] {
        let mut scenario = Scenario::with_member();
        let open_backup = scenario.create_backup();
        scenario.request_leave();
        let closed_backup = scenario.rejoin_without_neighbor();
        scenario.complete_payment("paid");
        scenario.restore_backup(if is_backup_closed { closed_backup } else { open_backup });
        scenario.run_with_neighbor(90);
        assert!(!scenario.network.devices[MEMBER].engine.get_status(scenario.network.now).is_current);
        scenario.assert_outcome(true);
    }
}

#[test]
fn empty_store_fails_no_paid_id_by_a_log_that_ends_before_its_first_join() {
    for has_counter in [false, true] {
        let mut scenario = Scenario::new();
        scenario.topology = Topology::NeighborIsolated;
        scenario.wait_for_phase(Phase::Voting);
        scenario.complete_payment("paid");
        scenario.wipe_store(has_counter);
        scenario.run_with_neighbor(20);
        scenario.assert_outcome(true);
    }
}

#[test]
fn backup_does_not_repeat_a_finished_leave() {
    let mut scenario = Scenario::with_member();
    scenario.request_leave();
    let backup = scenario.create_backup();
    scenario.rejoin_without_neighbor();
    scenario.restore_backup(backup);
    scenario.assert_outcome(true);
}

#[test]
fn join_after_a_restore_follows_the_leave_of_the_lost_store() {
    let mut scenario = Scenario::with_member();
    let backup = scenario.create_backup();
    scenario.request_leave();
    scenario.wait_for_phase(Phase::Left);
    scenario.restore_backup(backup);
    scenario.request_join();
    scenario.complete_payment("after-join");
    scenario.assert_outcome(true);
}

#[test]
fn backup_does_not_repeat_a_finished_join() {
    let mut scenario = Scenario::new();
    let backup = scenario.create_backup();
    scenario.wait_for_phase(Phase::Voting);
    scenario.request_leave();
    scenario.wait_for_phase(Phase::Left);
    scenario.restore_backup(backup);
    scenario.assert_outcome(false);
}

#[test]
fn leave_after_a_restore_follows_the_rejoin_of_the_lost_store() {
    let mut scenario = Scenario::with_member();
    scenario.request_leave();
    let backup = scenario.rejoin_without_neighbor();
    scenario.restore_backup(backup);
    scenario.request_leave();
    scenario.run_with_neighbor(20);
    assert_eq!(scenario.network.devices[MEMBER].engine.get_phase(), Phase::Leaving);
    scenario.assert_outcome(false);
}

/// Bug 933.
#[test]
fn backup_with_a_closed_account_is_needed_until_an_attestation() {
    let is_needed = |scenario: &Scenario, delay_hours: u64| {
        let now = scenario.network.now + Duration::from_secs(delay_hours * 3600);
        scenario.network.devices[MEMBER].engine.is_needed_leaver(now)
    };
    for has_rejoined in [true, false] {
        let mut scenario = Scenario::with_member();
        scenario.request_leave();
        scenario.wait_for_phase(Phase::Left);
        assert!(!is_needed(&scenario, 0));
        let backup = if has_rejoined { scenario.rejoin_without_neighbor() } else { scenario.create_backup() };
        scenario.restore_without_counter(backup);
        scenario.run_with_neighbor(20);
        assert_eq!(scenario.network.devices[MEMBER].engine.get_phase(), Phase::Left);
        assert!(is_needed(&scenario, 0) && !is_needed(&scenario, 25), "has_rejoined = {has_rejoined}");
        scenario.assert_outcome(has_rejoined);
        assert!(!is_needed(&scenario, 0), "has_rejoined = {has_rejoined}");
    }
}

/// Bug 1215. The other voters are a quorum without [`NEIGHBOR`], and know nothing of the `Join` in its event.
#[test]
fn member_reads_left_only_once_the_unordered_join_of_a_lost_store_cannot_apply() {
    for (has_counter, is_isolated) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut scenario = Scenario::with_member();
        scenario.request_leave();
        scenario.wait_for_phase(Phase::Left);
        let backup = scenario.create_backup();
        scenario.topology = Topology::MemberWithNeighbor;
        scenario.request_join();
        scenario.wait_until(Scenario::has_neighbor_carried_join);
        match has_counter {
            true => scenario.restore_backup(backup),
            false => scenario.restore_without_counter(backup),
        }
        if is_isolated {
            scenario.topology = Topology::NeighborIsolated;
            scenario.wait_until(|scenario| {
                scenario.network.devices[MEMBER].engine.get_status(scenario.network.now).is_current
            });
        }
        // The lost store's `Join` applies only if the group orders it before the new store's `Barrier`.
        scenario.assert_outcome(!is_isolated);
    }
}

#[test]
#[should_panic(expected = "bug 1215")]
fn key_without_an_account_reads_join_rejected_only_if_no_join_of_a_lost_store_applies() {
    let mut scenario = Scenario::new();
    scenario.topology = Topology::MemberWithNeighbor;
    scenario.wait_until(Scenario::has_neighbor_carried_join);
    scenario.topology = Topology::NeighborIsolated;
    scenario.wipe_store(false);
    scenario.wait_for_phase(Phase::Halted);
    assert_eq!(
        scenario.network.devices[MEMBER].engine.get_status(scenario.network.now).fault.unwrap().code,
        "join_rejected"
    );
    scenario.topology = Topology::Connected;
    scenario.run_for(Duration::from_secs(30));
    let (members, key) = (scenario.network.devices[0].engine.list_members(), derive_key(MEMBER).get_public_key());
    assert!(members.iter().all(|member| member.key != key), "bug 1215");
}

/// Bug 1300. Only a join that gives a role needs an unused invite.
#[test]
fn former_host_reads_why_its_rejoin_with_a_used_invite_is_refused() {
    let get_refusal =
        |scenario: &Scenario| scenario.network.devices[MEMBER].engine.get_status(scenario.network.now).join_refusal;
    let mut scenario = Scenario::with_member();
    let appointment = Request::AppointHost { account: derive_key(MEMBER).get_public_key() };
    scenario.network.devices[0].engine.submit(scenario.network.now, "host".parse().unwrap(), appointment).unwrap();
    scenario.run_for(Duration::from_secs(2));
    scenario.request_leave();
    scenario.wait_for_phase(Phase::Left);
    scenario.request_join_with(scenario.used_invite.clone());
    scenario.assert_outcome(false);
    scenario.network.replace_device(MEMBER, scenario.network.devices[MEMBER].disk.create_copy());
    assert_eq!(get_refusal(&scenario).as_deref(), Some("invite_used"));
    scenario.request_join();
    scenario.assert_outcome(true);
    assert_eq!(get_refusal(&scenario), None);
}

#[test]
fn valid_invite_replaces_a_used_one_whose_refusal_awaits_an_attestation() {
    let mut scenario = Scenario::new();
    scenario.wipe_store(false);
    scenario.run_with_neighbor(20);
    scenario.request_join();
    scenario.assert_outcome(true);
}

/// Bug 153.
#[test]
fn backup_without_a_ledger_reports_the_request_that_it_withdraws_and_executes_a_repetition() {
    use MembershipRequest::{Join, Leave};
    for (request, has_counter) in [(Join, false), (Join, true), (Leave, false), (Leave, true)] {
        let mut scenario = Scenario::with_member();
        scenario.complete_payment("earlier");
        if request == Join {
            scenario.request_leave();
            scenario.wait_for_phase(Phase::Left);
        }
        let leave_count = scenario.leave_count;
        scenario.wipe_store(true);
        if request == Leave {
            scenario.request_leave();
        }
        let backup = scenario.create_backup();
        if has_counter {
            // Two further requests advance the counter beyond the backup.
            (0..2).for_each(|_| scenario.request_join());
            scenario.request_leave();
            scenario.restore_backup(backup);
        } else {
            scenario.restore_without_counter(backup);
        }
        scenario.leave_count = leave_count;
        scenario.assert_outcome(request == Leave);
        assert_eq!(scenario.get_withdrawn_request(), Some(request), "has_counter = {has_counter}");
        if request == Join {
            scenario.request_join()
        } else {
            scenario.request_leave()
        }
        assert_eq!(scenario.get_withdrawn_request(), None);
        scenario.assert_outcome(request == Join);
    }
}

/// Bug 876: the old device takes the other device's equal `Leave` for its own.
#[test]
fn old_device_reports_a_leave_that_the_rejoin_of_its_replacement_supersedes() {
    let mut scenario = Scenario::with_member();
    scenario.complete_payment("earlier");
    let old_disk = scenario.network.replace_device(MEMBER, scenario.create_backup().into());
    scenario.wait_for_phase(Phase::Voting);
    scenario.request_leave();
    scenario.wait_until(|scenario| {
        let members = scenario.network.devices[NEIGHBOR].engine.list_members();
        members.iter().any(|member| member.state == MemberState::Left)
    });
    scenario.topology = Topology::NeighborIsolated;
    scenario.wait_for_phase(Phase::Left);
    scenario.request_join();
    scenario.wait_for_phase(Phase::Voting);
    scenario.network.replace_device(MEMBER, old_disk);
    scenario.request_leave();
    scenario.run_with_neighbor(5);
    scenario.topology = Topology::Connected;
    scenario.wait_for_phase(Phase::Voting);
    assert_eq!(scenario.get_withdrawn_request(), Some(MembershipRequest::Leave));
    scenario.request_leave();
    scenario.wait_for_phase(Phase::Left);
    scenario.request_join();
    scenario.wait_for_phase(Phase::Voting);
    assert_eq!(scenario.get_withdrawn_request(), None);
}

/// Bug 1211: no entry orders the requests of two devices, and a request that was acknowledged is not dropped.
#[test]
fn leave_that_a_second_device_has_not_sent_follows_a_later_join_of_the_first() {
    let mut scenario = Scenario::with_member();
    scenario.request_leave();
    let backup = scenario.rejoin_without_neighbor();
    scenario.topology = Topology::Connected;
    let first_disk = scenario.network.replace_device(MEMBER, backup.into());
    scenario.request_leave();
    let second_disk = scenario.network.replace_device(MEMBER, first_disk);
    scenario.wait_for_phase(Phase::Voting);
    scenario.request_leave();
    scenario.wait_for_phase(Phase::Left);
    scenario.request_join();
    scenario.wait_for_phase(Phase::Voting);
    scenario.network.replace_device(MEMBER, second_disk);
    scenario.assert_outcome(false);
}

#[test]
fn backup_that_can_date_the_history_executes_its_leave() {
    let mut scenario = Scenario::with_member();
    scenario.complete_payment("earlier");
    scenario.request_leave();
    scenario.restore_without_counter(scenario.create_backup());
    scenario.assert_outcome(false);
    assert_eq!(scenario.get_withdrawn_request(), None);
}

#[test]
fn backup_without_a_ledger_or_counter_does_not_repeat_a_finished_join() {
    let mut scenario = Scenario::new();
    let backup = scenario.create_backup();
    scenario.wait_for_phase(Phase::Voting);
    scenario.request_leave();
    scenario.wait_for_phase(Phase::Left);
    scenario.restore_without_counter(backup);
    scenario.assert_outcome(false);
}

/// Bug 153.
#[test]
fn backup_without_a_ledger_reports_its_leave_beside_a_newer_counter() {
    let mut scenario = Scenario::with_member();
    scenario.complete_payment("earlier");
    scenario.wipe_store(true);
    scenario.request_leave();
    let backup = scenario.create_backup();
    scenario.request_leave();
    scenario.restore_backup(backup);
    scenario.run_for(Duration::from_secs(60));
    assert_eq!(scenario.get_withdrawn_request(), Some(MembershipRequest::Leave));
}

#[test]
fn backup_does_not_execute_a_cancelled_leave() {
    let mut scenario = Scenario::with_member();
    scenario.request_leave();
    let backup = scenario.create_backup();
    scenario.request_join();
    scenario.leave_count = 0;
    scenario.assert_outcome(true);
    scenario.restore_backup(backup);
    scenario.assert_outcome(true);
}

/// Runs random joins, payments and leaves with backups in between, and then a restore or wipe, twice.
fn run_random_history(seed: u64) {
    let (mut rng, mut scenario, mut is_open) = (ChaCha20Rng::seed_from_u64(seed), Scenario::new(), true);
    let toggle_membership = |scenario: &mut Scenario, is_open: &mut bool| {
        *is_open = !*is_open;
        if *is_open { scenario.request_join() } else { scenario.request_leave() }
    };
    let mut backups = Vec::new();
    for round in 0..2 {
        for step in 0..rng.random_range(1..=4) {
            if rng.random_bool(0.4) {
                scenario.topology = Topology::NeighborIsolated;
            }
            if step > 0 {
                toggle_membership(&mut scenario, &mut is_open);
            }
            backups.push(scenario.create_backup());
            scenario.run_for(Duration::from_millis(rng.random_range(10..600)));
            backups.push(scenario.create_backup());
            scenario.wait_for_phase(if is_open { Phase::Voting } else { Phase::Left });
            if is_open && rng.random_bool(0.7) {
                scenario.complete_payment(&format!("payment-{round}-{step}"));
            }
            backups.push(scenario.create_backup());
        }
        if rng.random_bool(0.25) {
            scenario.wipe_store(rng.random());
            is_open = true;
        } else {
            scenario.restore_backup(backups[rng.random_range(0..backups.len())].create_copy());
            if rng.random_bool(0.5) {
                scenario.run_with_neighbor(rng.random_range(0..3));
                toggle_membership(&mut scenario, &mut is_open);
            }
        }
        scenario.run_with_neighbor([0, 2, 20][rng.random_range(0..3)]);
        scenario.assert_outcome(is_open);
    }
}

#[test]
fn last_membership_request_prevails_and_payments_keep_their_results_after_any_restore_or_wipe() {
    let seed_count = std::env::var("HUDDLE_SEED_COUNT").map_or(24, |count| count.parse().unwrap());
    let is_failing = |&seed: &u64| std::panic::catch_unwind(|| run_random_history(seed)).is_err();
    assert_eq!(Vec::from_iter((0..seed_count).filter(is_failing)), [0; 0], "these seeds fail");
}

/// Bug 151.
#[test]
fn leave_on_a_device_with_only_the_key_does_not_report_the_open_account_as_left() {
    let mut scenario = Scenario::with_member();
    scenario.wipe_store(false);
    scenario.request_leave();
    scenario.run_for(Duration::from_secs(30));
    assert_ne!(scenario.network.devices[0].engine.list_members()[MEMBER].state, MemberState::Left);
    assert_eq!(scenario.network.devices[MEMBER].engine.get_phase(), Phase::JoinWithdrawn);
    assert_eq!(scenario.network.devices[MEMBER].engine.get_balance().spendable, 0);
    scenario.leave_count = 0;
    scenario.request_join();
    scenario.wait_for_phase(Phase::Voting);
    scenario.request_leave();
    scenario.assert_outcome(false);
}

#[test]
fn backup_without_a_ledger_does_not_execute_a_cancelled_leave() {
    let mut scenario = Scenario::with_member();
    scenario.wipe_store(true);
    scenario.request_leave();
    let backup = scenario.create_backup();
    scenario.request_join();
    scenario.leave_count = 0;
    scenario.complete_payment("later");
    scenario.restore_backup(backup);
    scenario.assert_outcome(true);
    assert_eq!(scenario.get_withdrawn_request(), Some(MembershipRequest::Leave));
}

#[test]
fn member_with_only_its_key_reads_no_submitted_entries_until_it_has_its_history() {
    let mut scenario = Scenario::with_member();
    scenario.complete_payment("earlier");
    scenario.wipe_store(false);
    let read_entries = |scenario: &Scenario| {
        let query = PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false };
        scenario.network.devices[MEMBER].engine.read_submitted_entries(query)
    };
    assert_eq!(read_entries(&scenario).unwrap_err().get_code(), "log_unavailable");
    scenario.wait_until(|scenario| read_entries(scenario).is_ok());
    assert!(read_entries(&scenario).unwrap().entries.iter().any(|entry| entry.reference == "earlier"));
}

#[derive(Clone, Default)]
struct WithdrawnTags(Arc<Mutex<Vec<EntryTag>>>);

impl FailureStore for WithdrawnTags {
    fn save_tag(&self, tag: EntryTag) -> std::io::Result<()> {
        self.0.lock().unwrap().push(tag);
        Ok(())
    }

    fn contains_tag(&self, tag: EntryTag) -> std::io::Result<bool> {
        Ok(self.0.lock().unwrap().contains(&tag))
    }
}

#[test]
fn backup_does_not_sign_a_payment_again_that_was_withdrawn_after_it_was_signed() {
    let (mut scenario, tags) = (Scenario::with_member(), WithdrawnTags::default());
    let get_view =
        |scenario: &Scenario| scenario.network.devices[MEMBER].engine.get_submission(&"rent".parse().unwrap());
    let start_backup = |scenario: &mut Scenario, backup: &MemoryDisk| {
        scenario.restore_backup(backup.create_copy());
        scenario.network.devices[MEMBER].engine.set_failure_store(Box::new(tags.clone())).unwrap();
    };
    // The payment is signed and never sent, and a `Leave` of another store takes its nonce.
    scenario.network.devices[MEMBER].engine.sleep(scenario.network.now).unwrap();
    scenario.wait_for_phase(Phase::Asleep);
    let unpaid_backup = scenario.create_backup();
    scenario.network.devices[MEMBER].engine.wake(scenario.network.now).unwrap();
    scenario.submit_payment("rent");
    let signed_backup = scenario.create_backup();
    scenario.restore_backup(unpaid_backup);
    scenario.request_leave();
    scenario.wait_for_phase(Phase::Left);

    start_backup(&mut scenario, &signed_backup);
    scenario.wait_until(|scenario| get_view(scenario).unwrap().is_withdrawn);
    scenario.wipe_store(true);
    scenario.request_join();
    scenario.wait_for_phase(Phase::Voting);

    start_backup(&mut scenario, &signed_backup);
    scenario.wait_until(|scenario| !get_view(scenario).unwrap().is_in_progress());
    assert_eq!(get_view(&scenario).unwrap().reason.as_deref(), Some("store_restored"));
    scenario.assert_outcome(true);
}

/// Bug 148. The old device has its own counter, so its store is not a backup.
#[test]
fn old_device_that_stopped_during_a_leave_does_not_repeat_it_after_a_checkpoint() {
    let mut scenario = Scenario::with_member();
    scenario.complete_payment("earlier");
    let (now, backup) = (scenario.network.now, scenario.create_backup());
    scenario.network.devices[MEMBER].engine.leave(now).unwrap();
    let old_disk = scenario.network.replace_device(MEMBER, backup.into());
    scenario.wait_for_phase(Phase::Voting);
    scenario.request_leave();
    scenario.wait_for_phase(Phase::Left);
    scenario.request_join();
    scenario.wait_for_phase(Phase::Voting);
    (0..40).for_each(|index| scenario.complete_payment(&index.to_string()));
    scenario.network.replace_device(MEMBER, old_disk);
    scenario.assert_outcome(true);
    assert_eq!(scenario.get_withdrawn_request(), Some(MembershipRequest::Leave));
}
