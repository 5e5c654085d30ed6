//! Which of a vendor's staff devices vote, and how the others follow.

use std::time::Duration;

use huddle_engine::{Config, Engine, NewGroup, PageQuery, Phase, Request};
use huddle_store::MemoryDisk;
use huddle_types::{Currency, KeySeed, Medium, SecretKey, TopUp, VendorIdentity};

use crate::network::{Network, derive_key};

fn issue_identity() -> VendorIdentity {
    let operator = SecretKey::from_seed([1; 32]);
    VendorIdentity::issue("Tacos".parse().unwrap(), Currency::default(), 4000, KeySeed([2; 32]), &operator)
}

/// Returns a vendor's stall with its till and two more staff devices.
pub fn open_stall() -> Network {
    let mut network = Network::default();
    network.add_device(MemoryDisk::new(), |config, store, now| {
        let group = NewGroup::new_stall(&config, &issue_identity(), None)?;
        Engine::create(config, store, group, now)
    });
    for index in [1, 2] {
        network.start_member();
        network.wait_for_phase(index, Phase::Following);
    }
    network
}

#[test]
fn follower_fetches_missed_entries_from_other_staff_once_the_till_is_gone() {
    let mut network = open_stall();
    network.run_for(Duration::from_secs(10));
    network.submit_transfer(0, "missed", 2, 1);
    network.run_with_filter(Duration::from_secs(10), |source, destination| source != 2 && destination != 2);
    let get_head = |network: &Network, index: usize| network.devices[index].engine.get_log_head();
    assert!(get_head(&network, 2).length < get_head(&network, 1).length);
    network.run_with_filter(Duration::from_secs(60), |_, _| false);
    network.run_with_filter(Duration::from_secs(20), |source, destination| source != 0 && destination != 0);
    assert_eq!(get_head(&network, 2), get_head(&network, 1));
}

/// Bug 875: the restarted till no longer gossips the events that it has ordered.
#[test]
fn follower_fetches_missed_entries_from_an_idle_till_that_has_restarted() {
    let use_unicast = |config| Config { medium: Medium::Unicast, ..config };
    let mut network = Network::default();
    network.add_device(MemoryDisk::new(), |config, store, now| {
        let group = NewGroup::new_stall(&config, &issue_identity(), None)?;
        Engine::create(use_unicast(config), store, group, now)
    });
    let invite = network.devices[0].engine.create_invite(network.now).unwrap();
    network
        .add_device(MemoryDisk::new(), |config, store, now| Engine::join(use_unicast(config), store, &invite, "", now));
    network.run_for(Duration::from_secs(10));
    network.submit_transfer(0, "missed", 1, 1);
    network.run_without_devices(&[0], 2);
    // This requests a checkpoint, which prunes the events.
    network.devices[0].engine.export_statement(network.now).unwrap();
    network.run_without_devices(&[0], 2);
    let [till, follower] = [network.devices.remove(0), network.devices.remove(0)];
    network.add_device(till.disk, |config, store, now| Engine::open(use_unicast(config), store, now));
    network.devices.push(follower);
    network.run_without_devices(&[0], 2);
    let head = network.devices[0].engine.get_log_head();
    assert!(network.devices[1].engine.get_log_head().length < head.length);
    network.wait_until(1, |engine| engine.get_log_head() == head);
}

#[test]
fn takings_account_has_nothing_spendable_and_takes_no_top_up() {
    let mut network = open_stall();
    let (now, operator) = (network.now, SecretKey::from_seed([1; 32]));
    let [till_result, staff_result] = [0, 1].map(|index| {
        let engine = &mut network.devices[index].engine;
        let top_up =
            TopUp::issue(engine.get_status(now).group_id, derive_key(index).get_public_key(), 20, 1, &operator);
        engine.submit(now, "top-up".parse().unwrap(), Request::TopUp { top_up })
    });
    assert_eq!(till_result.unwrap_err().get_code(), "invalid_argument");
    staff_result.unwrap();
    network.wait_until(1, |engine| engine.get_balance().spendable == 20);
    network.complete_transfer(1, "sale", 0, 7);
    network.wait_until(0, |engine| engine.get_balance().final_balance == 7);
    assert_eq!(network.devices[0].engine.get_balance().spendable, 0);
    network.devices[0].engine.leave(network.now).unwrap();
    network.wait_for_phase(0, Phase::Left);
    assert_eq!(network.devices[0].engine.get_purchase_funds(), 0);
}

#[test]
fn only_the_till_votes_until_there_are_four_staff_devices() {
    let mut network = open_stall();
    network.run_for(Duration::from_secs(60));
    assert_eq!(network.devices[0].engine.get_status(network.now).voter_count, 1);
    network.start_member();
    (0..4).for_each(|index| network.wait_for_phase(index, Phase::Voting));
}

impl Network {
    pub fn run_without_devices(&mut self, absent: &[usize], duration_s: u64) {
        let is_delivered = |source, destination| !absent.contains(&source) && !absent.contains(&destination);
        self.run_with_filter(Duration::from_secs(duration_s), is_delivered);
    }

    /// Returns the indices of the voters, once an entry of device `observer` is final without the `absent` devices.
    #[track_caller]
    pub fn list_ordering_voters(&mut self, observer: usize, absent: &[usize]) -> Vec<usize> {
        let id = self.submit_transfer(observer, &self.now.0.to_string(), 0, 1);
        self.run_without_devices(absent, 10);
        let engine = &self.devices[observer].engine;
        let status = engine.get_status(self.now);
        assert!(engine.get_submission(&id).unwrap().position.is_some(), "no entry is ordered: {status:?}");
        (0..self.devices.len()).filter(|&index| status.voters.contains(&derive_key(index).get_public_key())).collect()
    }
}

#[test]
fn leaving_till_passes_its_vote_to_a_present_staff_device() {
    for (absent, successor, delay_s) in [(1, 2, 0), (2, 1, 0), (1, 2, 30)] {
        let mut network = open_stall();
        network.run_for(Duration::from_secs(100));
        network.devices[0].engine.leave(network.now).unwrap();
        network.run_without_devices(&[1, 2], delay_s);
        network.run_without_devices(&[absent], 25);
        assert_eq!(network.devices[0].engine.get_phase(), Phase::Left);
        assert_eq!(network.list_ordering_voters(successor, &[0, absent]), [successor]);
        network.run_for(Duration::from_secs(30));
        assert_eq!(network.list_ordering_voters(absent, &[0]), [successor]);
    }
}

#[test]
fn stall_dissolves_if_no_staff_device_succeeds_the_till() {
    let mut network = open_stall();
    network.devices[0].engine.leave(network.now).unwrap();
    network.run_without_devices(&[1, 2], 70);
    assert_eq!(network.devices[0].engine.get_phase(), Phase::Dissolved);
}

#[test]
fn one_device_votes_after_one_of_four_leaves() {
    for (leaver, absent, expected_voter) in [(3, &[][..], 0), (0, &[], 1), (3, &[1], 0), (3, &[0], 1)] {
        let mut network = open_stall();
        network.add_member();
        network.run_for(Duration::from_secs(20));
        network.devices[leaver].engine.leave(network.now).unwrap();
        network.run_without_devices(absent, 30);
        assert_eq!(network.devices[leaver].engine.get_phase(), Phase::Left);
        assert_eq!(network.devices[2].engine.get_phase(), Phase::Following);
        let others = Vec::from_iter([0, 1, 3].into_iter().filter(|&index| index != expected_voter));
        assert_eq!(network.list_ordering_voters(2, &others), [expected_voter]);
    }
}

#[test]
fn till_regains_the_sole_vote_after_an_absence_during_a_leave() {
    for (staff_count, is_asleep) in [(4, false), (4, true), (5, false), (5, true)] {
        let mut network = open_stall();
        (3..staff_count).for_each(|_| _ = network.add_member());
        network.run_for(Duration::from_secs(20));
        if is_asleep {
            network.devices[0].engine.sleep(network.now).unwrap();
            network.wait_for_phase(0, Phase::Asleep);
        }
        for leaver in 3..staff_count {
            network.devices[leaver].engine.leave(network.now).unwrap();
            network.run_without_devices(&[0], 30);
        }
        assert_eq!(network.list_ordering_voters(2, &[0]), [1]);

        network.devices[0].engine.wake(network.now).unwrap();
        let id = network.submit_transfer(1, "during-handover", 2, 1);
        network.run_for(Duration::from_secs(30));
        assert!(network.devices[1].engine.get_submission(&id).unwrap().position.is_some());
        assert_eq!(network.devices[1].engine.get_phase(), Phase::Following);
        assert_eq!(network.list_ordering_voters(2, &[1]), [0], "{staff_count} staff, is_asleep: {is_asleep}");
    }
}

#[test]
fn roster_grows_only_with_four_staff_devices_that_are_present_together() {
    let mut network = open_stall();
    for lost in [&[2][..], &[1, 2], &[1, 2, 3]] {
        network.start_member();
        network.run_without_devices(lost, 30);
        let newcomer = network.devices.len() - 1;
        assert_eq!(network.devices[newcomer].engine.get_phase(), Phase::Following);
        let head = network.devices[0].engine.get_log_head();
        network.run_without_devices(lost, 30);
        assert_eq!(network.devices[0].engine.get_log_head(), head);
        assert_eq!(network.list_ordering_voters(newcomer, lost), [0]);
    }
    network.run_without_devices(&[1, 3], 60);
    assert_eq!(network.list_ordering_voters(2, &[1, 3]), [0, 2, 4, 5]);
}

#[test]
fn rejected_refund_has_the_same_order_number_before_and_after_backfill() {
    let mut network = open_stall();
    let (now, operator) = (network.now, SecretKey::from_seed([1; 32]));
    let payer = &mut network.devices[2].engine;
    let top_up = TopUp::issue(payer.get_status(now).group_id, derive_key(2).get_public_key(), 500, 1, &operator);
    payer.submit(now, "top-up".parse().unwrap(), Request::TopUp { top_up }).unwrap();
    // A newcomer fetches the first records at once.
    (0..200).for_each(|index| network.complete_transfer(2, &format!("sale-{index}"), 0, 1));
    network.complete_transfer(2, "private", 1, 7);
    let position = network.devices[2].engine.get_submission(&"private".parse().unwrap()).unwrap().position.unwrap();
    network.complete_transfer(1, "spent", 2, 7);
    network.run_for(Duration::from_secs(10));

    network.start_member();
    network.wait_until(3, |engine| engine.get_log_head().length > position);
    let (id, request) =
        ("refund".parse().unwrap(), Request::Refund { position, amount: None, reference: String::new() });
    network.devices[1].engine.submit(network.now, "refund".parse().unwrap(), request).unwrap();
    network.wait_until(1, |engine| engine.get_submission(&id).unwrap().position.is_some());
    let refund_position = network.devices[1].engine.get_submission(&id).unwrap().position.unwrap();
    let read_entry = |engine: &Engine, cursor| {
        engine
            .read_log(PageQuery { cursor, limit: 1, is_descending: false })
            .ok()
            .and_then(|mut page| page.entries.pop())
    };
    network.wait_until(3, |engine| read_entry(engine, refund_position).is_some());
    let refund = read_entry(&network.devices[3].engine, refund_position).unwrap();
    assert_eq!((refund.reason.as_deref(), refund.refunded_position), (Some("insufficient_funds"), Some(position)));
    assert_eq!(read_entry(&network.devices[3].engine, position), None);
    network.wait_until(3, |engine| read_entry(engine, position).is_some());
    assert_eq!(read_entry(&network.devices[3].engine, refund_position), Some(refund));
}
