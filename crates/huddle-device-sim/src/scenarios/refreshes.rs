//! How long a customer without a ledger waits for a stall to tell its refunds and results.

use std::time::Duration;

use huddle_customer::frame::MAX_SHARE_INTERVAL;
use huddle_engine::{Phase, SubmissionState};
use huddle_node::{Group, PurchaseOptions};
use huddle_radio::RadioConfig;
use huddle_types::{BearerTicket, KeySeed};
use rand::{RngExt, SeedableRng};

use super::TIMEOUT;
use crate::Rng;
use crate::actions::membership::request_dissolution;
use crate::setup::{add_user, add_vendor_with_staff, create_world_with_radio, get_currency};
use crate::world::{GroupIndex, UserId, World};

const STALL: GroupIndex = 0;
const STAFF: [UserId; 4] = [0, 1, 2, 3];
const CUSTOMER: UserId = STAFF.len();
const SEED_COUNT: u64 = 8;
/// For how long a client waits for an answer of the stall.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(3);

fn open_stall_with_customer(seed: u64, loss: f64) -> World {
    let config = RadioConfig { loss, ..RadioConfig::default() };
    let mut world = create_world_with_radio(Rng::seed_from_u64(seed), config);
    add_vendor_with_staff(&mut world, |_| STAFF.len());
    world.expect_within_timeout(|world| world.are_staff_in_phase(Phase::Voting));
    add_user(&mut world, None);
    let bearer = BearerTicket::issue(get_currency(), 10_000, KeySeed(world.rng.random()), &world.issuer);
    world.run_on_node(CUSTOMER, |node| node.add_ticket(bearer));
    world.start_purchase("first", 60);
    world.wait_for_submission(CUSTOMER, STALL, "first");
    world
}

impl World {
    fn are_staff_in_phase(&self, phase: Phase) -> bool {
        STAFF.iter().all(|&user| self.run_on_group(user, STALL, Group::get_status).phase == phase)
    }

    fn start_purchase(&self, id: &str, timeout_s: u32) {
        let code = self.groups[STALL].customer_code.clone().unwrap().into();
        let options = PurchaseOptions { timeout_s: Some(timeout_s), is_further_order: true, ..Default::default() };
        self.run_on_node(CUSTOMER, |node| node.pay_code(&code, "", id.parse().unwrap(), 10, String::new(), options));
    }

    /// Waits as the HTTP API's barrier does. Returns the duration, or `None` where that answers `not_caught_up`.
    fn measure_refresh(&mut self) -> Option<Duration> {
        let started_at = self.scheduler.get_time();
        self.run_on_group(CUSTOMER, STALL, Group::wake);
        while self.run_on_group(CUSTOMER, STALL, Group::get_balance).is_refreshing {
            self.advance_time(Duration::from_millis(50));
        }
        self.run_on_group(CUSTOMER, STALL, Group::get_balance)
            .is_current
            .then(|| self.scheduler.get_time() - started_at)
    }

    /// Stores purchases that lapse out of range. Each refresh asks whether another device has paid them.
    fn lapse_purchases(&mut self, purchase_count: usize) {
        self.set_partition(&[CUSTOMER], Some(1));
        self.advance_time(Duration::from_secs(5));
        (0..purchase_count).for_each(|index| self.start_purchase(&format!("lapsed{index}"), 5));
        self.advance_time(Duration::from_secs(6));
        self.set_partition(&[CUSTOMER], None);
    }
}

/// Bug 1710.
#[test]
fn lost_poll_of_a_refresh_is_repeated_promptly_after_a_slow_purchase() {
    for seed in 0..SEED_COUNT {
        let mut world = open_stall_with_customer(seed, 0.0);
        STAFF[2..].iter().for_each(|&user| world.pause_device(user));
        world.start_purchase("slow", 60);
        world.advance_time(Duration::from_secs(8));
        STAFF[2..].iter().for_each(|&user| world.resume_device(user));
        assert_eq!(world.wait_for_submission(CUSTOMER, STALL, "slow").state, SubmissionState::Applied);
        STAFF.iter().for_each(|&user| _ = request_dissolution(&mut world, user, STALL));
        world.expect_within_timeout(|world| world.are_staff_in_phase(Phase::Dissolved));
        world.advance_time(TIMEOUT / 4);
        world.set_partition(&[CUSTOMER], Some(1));
        world.schedule_repair(MAX_SHARE_INTERVAL / 3, |world| world.set_partition(&[CUSTOMER], None));
        // The retry, the voters' next shares, and the round trip each take at most about one interval.
        let duration = world.measure_refresh();
        assert!(duration.is_some_and(|duration| duration <= 3 * MAX_SHARE_INTERVAL), "seed {seed}: {duration:?}");
    }
}

/// Bug 1770.
#[test]
fn refresh_that_takes_many_round_trips_ends_while_the_stall_answers() {
    for seed in 0..SEED_COUNT {
        let mut world = open_stall_with_customer(seed, 0.2);
        world.lapse_purchases(200);
        let duration = world.measure_refresh();
        assert!(duration.is_some_and(|duration| duration > BARRIER_TIMEOUT), "seed {seed}: {duration:?}");
    }
}
