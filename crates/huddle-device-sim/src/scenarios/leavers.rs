//! What a device answers after it has left its group.

use std::time::Duration;

use huddle_engine::{Phase, Request};
use huddle_node::Group;

use super::TIMEOUT;
use super::rosters::{KITTY, create_kitty};
use crate::world::{UserId, World};

const LEAVER: UserId = 3;

/// Bug 3703. `not_caught_up` is retryable.
#[test]
fn repeated_lookup_of_a_restarted_leaver_gets_an_answer() {
    let mut world = create_kitty(0, 4);
    world.run_on_group(LEAVER, KITTY, Group::leave);
    world.expect_within_timeout(|world| world.get_kitty_status(LEAVER).phase == Phase::Left);
    world.restart_device(LEAVER);
    let look_up_unused_id = |world: &World| {
        let request = Request::Transfer { payee: world.users[0].key, amount: 1, reference: String::new() };
        let device = world.users[LEAVER].device;
        world.query_group(device, KITTY, |group| group.look_up_submission("unused".parse().unwrap(), request))
    };
    // Bug 3800: the retries are faster than the voters' attestation.
    let deadline = world.scheduler.get_time() + TIMEOUT;
    while look_up_unused_id(&world) != Some(false) {
        assert!(world.scheduler.get_time() < deadline, "no answer after {TIMEOUT:?}");
        world.advance_time(Duration::from_millis(10));
    }
    assert_eq!(world.get_kitty_status(LEAVER).phase, Phase::Left);
}
