//! Once honest holders of both sides of a fork have met, one that stays holds a proof, however the group or a holder ends.

use huddle_engine::{Phase, Request};
use huddle_types::Medium;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::rosters::{KITTY, STEP_INTERVAL, create_kitty};
use super::{TIMEOUT, create_world};
use crate::disk;
use crate::setup::add_vendor_with_staff;
use crate::world::{User, UserId, World};

const FORKER: UserId = 0;

impl World {
    /// Restarts [`FORKER`], and starts a clone of its device that only `witness` hears. Returns the clone's user.
    fn clone_forker(&mut self, witness: UserId) -> UserId {
        let (clone, device) = (self.users.len(), self.add_device(FORKER));
        let original = self.users[FORKER].device;
        self.stop_device(original);
        disk::clone_device(&self.devices[original].directory, &self.devices[device].directory);
        self.users.push(User { device, tickets: Vec::new(), ..self.users[FORKER] });
        self.set_partition(&[clone, witness], Some(1));
        [original, device].into_iter().for_each(|each| self.start_device(each, None));
        clone
    }

    fn has_exposed_fork(&self, user: UserId) -> bool {
        let proofs = self.run_on_group(user, KITTY, |group| group.read(|engine, _| Ok(engine.list_fork_proofs())));
        proofs.iter().any(|proof| proof.accused == self.users[FORKER].key)
            || self.get_kitty_status(user).fault.is_some()
    }

    fn dissolve_as_forker(&mut self) {
        self.submit_request(FORKER, KITTY, "close", Request::Dissolve {});
        self.expect_within_timeout(|world| world.get_kitty_status(1).phase == Phase::Dissolved);
        self.advance_time(STEP_INTERVAL);
    }
}

/// Bugs 2406 and 2407. The witness returns by a checkpoint, which drops its side of the fork.
#[test]
fn fork_is_exposed_whether_its_only_witness_stays_leaves_or_finds_the_group_dissolved() {
    const WITNESS: UserId = 4;
    let is_exposed = |&(is_dissolved, is_leaving): &(bool, bool)| {
        let mut world = create_kitty(0, 5);
        let clone = world.clone_forker(WITNESS);
        world.submit_payment(clone, WITNESS);
        world.submit_payment(FORKER, 1);
        world.advance_time(STEP_INTERVAL);
        world.stop_device(world.users[clone].device);
        if is_leaving {
            world.request_leave(WITNESS);
        }
        for _ in 0..300 {
            world.submit_payment(1, 2);
            world.advance_time(STEP_INTERVAL / 160);
        }
        if is_dissolved {
            world.dissolve_as_forker();
        }
        world.stop_device(world.users[FORKER].device);
        world.set_partition(&[WITNESS], None);
        if is_leaving {
            let has_ended =
                |world: &World| matches!(world.get_kitty_status(WITNESS).phase, Phase::Left | Phase::Dissolved);
            world.expect_within_timeout(has_ended);
            world.run_on_node(WITNESS, |node| node.delete_group(world.groups[KITTY].id, true));
        }
        world.wait_until(TIMEOUT, |world| (1..WITNESS).all(|user| world.has_exposed_fork(user)))
    };
    let endings = [(false, false), (false, true), (true, false), (true, true)];
    assert_eq!(endings.each_ref().map(is_exposed), [true; 4], "(is_dissolved, is_leaving): {endings:?}");
}

/// Returns whether the standbys 1 and 2 of a cloned till expose it, after each side has ordered one of `barrier_counts`.
fn is_stall_fork_exposed(is_dissolved: bool, barrier_counts: [usize; 2]) -> bool {
    let mut world = create_world(Medium::Broadcast, 0.0);
    add_vendor_with_staff(&mut world, |_| 3);
    world.advance_time(STEP_INTERVAL);
    let clone = world.clone_forker(2);
    for (standby, barrier_count) in (1..).zip(barrier_counts) {
        for _ in 0..barrier_count {
            world.advance_time(STEP_INTERVAL / 4);
            world.run_on_group(standby, KITTY, |group| group.update(|engine, now| Ok(engine.request_barrier(now))));
        }
    }
    world.advance_time(STEP_INTERVAL);
    if is_dissolved {
        world.dissolve_as_forker();
    }
    world.stop_device(world.users[FORKER].device);
    world.set_partition(&[clone, 2], None);
    world.wait_until(TIMEOUT, |world| world.has_exposed_fork(1) || world.has_exposed_fork(2))
}

/// Bugs 2406 and 2408. The sides hide each other only at some numbers of events.
#[test]
fn standbys_of_an_idle_or_closed_stall_expose_its_two_histories() {
    let counts = (1..=4).flat_map(|first| [1, 2, 3, 4, 5, 200].map(|second| [first, second]));
    let cases = Vec::from_iter(counts.flat_map(|counts| [(false, counts), (true, counts)]));
    let hidden: Vec<_> =
        cases.into_par_iter().filter(|&(is_dissolved, counts)| !is_stall_fork_exposed(is_dissolved, counts)).collect();
    assert_eq!(hidden, []);
}
