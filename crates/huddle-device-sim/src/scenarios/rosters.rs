//! No roster change leaves the present voters without a quorum. Each test ends with only a quorum of the roster in range.

use std::time::Duration;

use huddle_engine::{Engine, MemberState, Phase, Request, Status, SubmissionState};
use huddle_node::Group;
use huddle_radio::{Partition, RadioConfig, RadioFault};
use huddle_types::{Medium, PeerId, get_quorum};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::{TIMEOUT, create_world};
use crate::Rng;
use crate::actions::membership::{create_invite, join_group_as};
use crate::setup::{add_kitty, add_user, add_vendor_with_staff, create_world_with_radio};
use crate::world::{GroupIndex, UserId, World};

pub(super) const KITTY: GroupIndex = 0;
/// Exceeds the sleep timeout, and the time from a request to its roster change.
pub(super) const STEP_INTERVAL: Duration = Duration::from_secs(8);

/// Returns a world whose first `voter_count` users vote in an idle kitty. `seed` selects the keys and the latency.
pub(super) fn create_kitty(seed: u64, voter_count: usize) -> World {
    create_kitty_with_latency(seed, voter_count, Rng::seed_from_u64(seed).random_range(2.0..50.0))
}

pub(super) fn create_kitty_with_latency(seed: u64, voter_count: usize, latency_ms: f64) -> World {
    let config = RadioConfig { loss: 0.0, latency_ms, ..RadioConfig::default() };
    let mut world = create_world_with_radio(Rng::seed_from_u64(seed), config);
    let users = Vec::from_iter((0..voter_count).map(|_| add_user(&mut world, None)));
    add_kitty(&mut world, &users);
    world.expect_within_timeout(|world| users.iter().all(|&user| world.get_kitty_status(user).phase == Phase::Voting));
    world.advance_time(STEP_INTERVAL);
    world
}

impl World {
    pub(super) fn get_kitty_status(&self, user: UserId) -> Status {
        self.run_on_group(user, KITTY, Group::get_status)
    }

    /// Submits a payment of 1 from `payer` to `payee`, and returns its id.
    pub(super) fn submit_payment(&mut self, payer: UserId, payee: UserId) -> String {
        let id = format!("payment{}", self.rng.random::<u32>());
        self.trace(format_args!("user{payer} submits {id}"));
        let request = Request::Transfer { payee: self.users[payee].key, amount: 1, reference: String::new() };
        self.submit_request(payer, KITTY, &id, request);
        id
    }

    fn request_sleep(&mut self, users: &[UserId]) {
        for &user in users {
            self.call_group(self.users[user].device, "sleep", KITTY, |group| group.update(Engine::sleep));
        }
        self.advance_time(STEP_INTERVAL);
    }

    fn request_wake(&mut self, users: &[UserId]) {
        for &user in users {
            self.call_group(self.users[user].device, "wake", KITTY, Group::wake);
        }
        self.advance_time(STEP_INTERVAL);
    }

    pub(super) fn request_leave(&mut self, user: UserId) {
        self.call_group(self.users[user].device, "leave", KITTY, Group::leave);
    }

    /// Leaves only `present` awake and in range. Returns whether the first of them can pay once the roster has settled.
    fn check_progress(&mut self, present: &[UserId]) -> bool {
        self.trace(format_args!("HEALING only {present:?}"));
        for user in 0..self.users.len() {
            self.set_partition(&[user], (!present.contains(&user)).then_some(100 + user as u32));
        }
        self.request_wake(present);
        self.advance_time(3 * STEP_INTERVAL);
        let id = self.submit_payment(present[0], usize::from(present[0] == 0)).parse().unwrap();
        self.wait_until(TIMEOUT, |world| {
            world.run_on_group(present[0], KITTY, |group| group.get_submission(&id)).state != SubmissionState::Pending
        })
    }
}

/// Runs `scenario`, which returns the present users, in a kitty of `voter_count` on each seed below `seed_count`.
fn assert_progress(seed_count: u64, voter_count: usize, scenario: impl Fn(&mut World) -> Vec<UserId> + Sync) {
    let find_stall = |seed| {
        let mut world = create_kitty(seed, voter_count);
        let present = scenario(&mut world);
        (!world.check_progress(&present)).then(|| (seed, world.report.trace.join("\n")))
    };
    let (seeds, traces): (Vec<_>, Vec<_>) = (0..seed_count).into_par_iter().filter_map(find_stall).unzip();
    assert!(seeds.is_empty(), "{voter_count} voters stall on the seeds {seeds:?}; the first trace:\n{}", traces[0]);
}

/// Bug 2401.
#[test]
fn absent_joiner_replaces_no_woken_voter() {
    assert_progress(12, 3, |world| {
        world.request_sleep(&[2]);
        let joiner = add_user(world, None);
        join_group_as(world, joiner, KITTY).unwrap();
        world.advance_time(STEP_INTERVAL);
        vec![0, 1, 2]
    });
}

/// Bug 2401.
#[test]
fn sleepers_that_woke_without_a_quorum_replace_no_woken_voter() {
    assert_progress(12, 6, |world| {
        world.request_sleep(&[4, 5]);
        world.request_sleep(&[2, 3]);
        world.request_wake(&[4, 5]);
        vec![0, 1, 2, 3]
    });
}

/// Bug 2402.
#[test]
fn pooled_entries_of_an_absent_voter_release_no_needed_leaver() {
    assert_progress(6, 4, |world| {
        world.set_partition(&[2, 3], Some(1));
        world.request_sleep(&[2]);
        world.request_wake(&[2]);
        world.submit_payment(2, 0);
        world.advance_time(STEP_INTERVAL);
        world.stop_device(world.users[2].device);
        world.request_leave(3);
        world.advance_time(STEP_INTERVAL);
        vec![0, 1, 3]
    });
}

/// Bug 2403. The notice is a leave in a roster of 4, and a sleep in a roster of 7.
#[test]
fn old_events_of_an_absent_voter_release_no_needed_voter() {
    for voter_count in [4, 7] {
        assert_progress(12, voter_count, |world| {
            let user = get_quorum(voter_count) - 1;
            world.set_partition(&Vec::from_iter(user..voter_count), Some(1));
            world.advance_time(Duration::from_secs(1));
            match voter_count {
                4 => world.request_leave(user),
                _ => world.run_on_group(user, KITTY, |group| group.update(Engine::sleep)),
            }
            let delay = world.choose_duration(0..300);
            world.advance_time(delay);
            world.submit_payment(user + 1, 0);
            world.advance_time(STEP_INTERVAL);
            Vec::from_iter(0..=user)
        });
    }
}

/// Bug 2404.
#[test]
fn woken_member_that_hears_nobody_gets_no_vote() {
    assert_progress(2, 5, |world| {
        world.request_sleep(&[4]);
        for leaver in [2, 3] {
            world.request_leave(leaver);
            world.expect_within_timeout(|world| world.get_kitty_status(leaver).phase == Phase::Left);
        }
        let fault = RadioFault::Partition(Some(Partition { id: 1, one_way: true }));
        for user in 0..4 {
            let (now, peer) = (world.scheduler.get_time(), PeerId(world.users[user].device as u64));
            world.scheduler.lock_state().radio.set_fault(now, peer, fault);
        }
        world.request_wake(&[4]);
        vec![0, 1]
    });
}

/// Takes one random step. Only users from index 3 on leave, so every quorum of the roster has a member that can pay.
fn take_random_step(world: &mut World, leavers: &mut Vec<UserId>) {
    let mut users = Vec::from_iter((0..world.users.len()).filter(|user| !leavers.contains(user)));
    users.shuffle(&mut world.rng);
    users.truncate(world.rng.random_range(1..=3));
    match world.rng.random_range(0..12) {
        0..3 => world.request_sleep(&users),
        3..6 => world.request_wake(&users),
        6..8 => {
            let id = world.rng.random_bool(0.7).then_some(1);
            world.trace(format_args!("{users:?} move to partition {id:?}"));
            world.set_partition(&users, id);
        }
        8 if create_invite(world, KITTY).is_some() => {
            let joiner = add_user(world, None);
            join_group_as(world, joiner, KITTY);
        }
        9 if users[0] >= 3 && leavers.len() < 2 => {
            leavers.push(users[0]);
            world.request_leave(users[0]);
        }
        _ => _ = world.submit_payment(users[0], usize::from(users[0] == 0)),
    }
    world.advance_time(2 * STEP_INTERVAL);
}

#[test]
fn any_quorum_of_the_roster_makes_progress_after_random_sleeps_partitions_joins_and_leaves() {
    for voter_count in 3..=8 {
        assert_progress(24, voter_count, |world| {
            let mut leavers = Vec::new();
            (0..world.rng.random_range(3..10)).for_each(|_| take_random_step(world, &mut leavers));
            let keys = world.groups[KITTY].roster.1.clone();
            let mut present =
                Vec::from_iter((0..world.users.len()).filter(|&user| keys.contains(&world.users[user].key)));
            present.shuffle(&mut world.rng);
            present.truncate(get_quorum(keys.len()));
            present.sort_by_key(|user| leavers.contains(user));
            present
        });
    }
}

/// Bug 2414.
#[test]
fn status_of_a_sleeper_lists_the_voters_of_its_list_of_members() {
    for seed in 0..4 {
        let mut world = create_kitty(seed, 12);
        let sleepers = Vec::from_iter(5..12);
        world.request_sleep(&sleepers);
        for user in sleepers {
            let members = world.run_on_group(user, KITTY, |group| group.read(|engine, _| Ok(engine.list_members())));
            let voter_count = members.iter().filter(|member| member.state == MemberState::Voter).count();
            assert_eq!(world.get_kitty_status(user).voters.len(), voter_count, "seed {seed}, user{user}");
        }
    }
}

/// Bug 2832. The member that asks for a vote is a joiner, or was suspended while it ran out of range.
#[test]
fn old_events_of_an_absent_voter_admit_no_absent_member() {
    for voter_count in [5, 6] {
        assert_progress(6, voter_count, |world| {
            let invite = create_invite(world, KITTY).unwrap();
            if voter_count == 6 {
                world.set_partition(&[5], Some(2));
                world.submit_payment(0, 1);
                world.expect_within_timeout(|world| world.get_kitty_status(0).voters.len() == 5);
                world.advance_time(STEP_INTERVAL);
            } else {
                add_user(world, None);
            }
            world.set_partition(&[0, 1, 5], Some(1));
            if voter_count == 5 {
                world.run_on_node(5, |node| node.join_group(&invite, "joiner"));
            }
            world.advance_time(2 * STEP_INTERVAL);
            world.submit_payment(1, 0);
            world.advance_time(STEP_INTERVAL);
            vec![0, 2, 3, 4]
        });
    }
}

/// Bug 2603.
#[test]
fn stall_ends_if_its_staff_leave_together_while_one_device_is_lost() {
    for (gap_ms, outage_s) in [(0, 0), (0, 8), (300, 8), (1000, 0), (1000, 8)] {
        let mut world = create_world(Medium::Broadcast, 0.0);
        add_vendor_with_staff(&mut world, |_| 4);
        world.expect_within_timeout(|world| (0..4).all(|user| world.get_kitty_status(user).phase == Phase::Voting));
        world.advance_time(STEP_INTERVAL);
        world.stop_device(world.users[3].device);
        world.advance_time(Duration::from_secs(outage_s));
        for user in (0..3).rev() {
            world.request_leave(user);
            world.advance_time(Duration::from_millis(gap_ms));
        }
        let has_ended =
            |world: &World, user| matches!(world.get_kitty_status(user).phase, Phase::Left | Phase::Dissolved);
        let have_ended = world.wait_until(2 * TIMEOUT, |world| (0..3).all(|user| has_ended(world, user)));
        assert!(have_ended, "gap_ms {gap_ms}, outage_s {outage_s}");
    }
}

/// Bug 3304. The roster retains the sleepers, and the ledger gives the last vote only to one that has resumed.
#[test]
fn stall_ends_if_its_staff_sleep_and_then_leave() {
    for (staff_count, gap_ms, lost_count) in [(4, 0, 0), (4, 1000, 0), (4, 15_000, 0), (5, 300, 0), (4, 300, 1)] {
        let mut world = create_world(Medium::Broadcast, 0.0);
        add_vendor_with_staff(&mut world, |_| staff_count);
        let users = Vec::from_iter(0..staff_count);
        world.expect_within_timeout(|world| {
            users.iter().all(|&user| world.get_kitty_status(user).phase == Phase::Voting)
        });
        world.request_sleep(&users);
        let (lost_users, users) = users.split_at(lost_count);
        lost_users.iter().for_each(|&user| world.stop_device(world.users[user].device));
        for &user in users {
            world.request_leave(user);
            world.advance_time(Duration::from_millis(gap_ms));
        }
        let has_ended =
            |world: &World, user| matches!(world.get_kitty_status(user).phase, Phase::Left | Phase::Dissolved);
        let have_ended = world.wait_until(2 * TIMEOUT, |world| users.iter().all(|&user| has_ended(world, user)));
        assert!(have_ended, "staff_count {staff_count}, gap_ms {gap_ms}, lost_count {lost_count}");
    }
}

/// Two of five voters go just after a sleeper has woken. A run in which it has its vote by then is no case of the bug.
#[test]
#[should_panic(expected = "bug 2922")]
fn member_that_wakes_as_the_quorum_is_lost_gets_no_vote() {
    for delay_ms in (100..600).step_by(100) {
        let mut world = create_kitty_with_latency(0, 6, 5.0);
        world.request_sleep(&[5]);
        world.submit_payment(0, 1);
        world.advance_time(STEP_INTERVAL);
        world.run_on_group(5, KITTY, Group::wake);
        world.advance_time(Duration::from_millis(delay_ms));
        world.set_partition(&[3, 4], Some(1));
        world.advance_time(STEP_INTERVAL);
        world.submit_payment(1, 0);
        world.advance_time(STEP_INTERVAL);
        let has_vote = world.get_kitty_status(0).voters.len() == 6;
        assert!(has_vote || world.check_progress(&[0, 2, 3, 4]), "bug 2922: delay_ms {delay_ms}");
    }
}
