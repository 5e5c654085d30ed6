//! While one of two or three staff devices runs, a new customer pays with the printed code within 5 s, and the till follows the
//! failover stall once it is back.
//!
//! The other oracles show that a purchase which moves is paid once, overlaps no offset, and is settled.

use std::time::Duration;

use huddle_engine::{Phase, SubmissionState};
use rand::RngExt;

use super::convergence::{GroupState, get_group_state};
use crate::actions::{payments, tickets};
use crate::healing::heal_world;
use crate::setup::add_user;
use crate::world::{DeviceId, GroupIndex, World};

const ORACLE: &str = "failover";
const SALE_TIMEOUT: Duration = Duration::from_secs(5);
/// At 20% loss, about one redirect in a hundred needs the customer's next `Hello`, which has backed off by then.
const LOSSY_SALE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PROMPT_LOSS: f64 = 0.05;

/// Returns the only voter of `group`, if other staff follow it, and no stall of its vendor is closed, left or damaged.
fn find_till(world: &World, group: GroupIndex) -> Option<DeviceId> {
    let vendor = world.groups[group].vendor.filter(|_| world.groups[group].has_codes())?;
    let staff = Vec::from_iter(world.users.iter().filter(|user| user.vendor == Some(vendor)));
    let mut stalls = (0..world.groups.len()).filter(|&each| world.groups[each].vendor == Some(vendor));
    let statuses = Vec::from_iter(staff.iter().flat_map(|user| {
        world.list_statuses(user.device).into_iter().map(|(each, status)| (user.device, each, status))
    }));
    let is_intact = stalls.all(|each| get_group_state(world, each) == GroupState::Running)
        && statuses.iter().all(|(.., status)| matches!(status.phase, Phase::Voting | Phase::Following));
    let find_device = |phase| {
        let mut own = statuses.iter().filter(|(_, each, status)| *each == group && status.voter_count == 1);
        own.find(|(.., status)| {
            status.phase == phase && status.stall.as_ref().is_some_and(|stall| stall.failover_for.is_none())
        })
    };
    let ((till, _, status), _) = find_device(Phase::Voting).zip(find_device(Phase::Following))?;
    // A device opens no failover stall for one that it has founded, or that a stall of its own replaces.
    let is_founder = status.stall.as_ref()?.till == status.key;
    let is_replaced = statuses
        .iter()
        .any(|(.., other)| other.stall.as_ref().is_some_and(|stall| stall.previous_group == Some(status.group_id)));
    (is_intact && is_founder && !is_replaced).then_some(*till)
}

pub fn check_sale_without_till(world: &mut World) {
    let Some((group, till)) = (0..world.groups.len()).find_map(|group| Some((group, find_till(world, group)?))) else {
        return;
    };
    let is_killed = world.rng.random_bool(0.5);
    if is_killed {
        world.stop_device(till);
    } else {
        world.trace(format_args!("{} is suspended", world.format_device(till)));
        world.scheduler.update_process(till, |process, now| process.suspended_at = Some(now));
    }
    let user = add_user(world, None);
    world.users[user].is_light = true;
    tickets::issue_ticket(world, user);
    let payee = world.users[world.devices[till].owner].key;
    let (index, started_at) = (world.history.submissions.len(), world.scheduler.get_time());
    payments::send_new_id_purchase(world, user, group, payee, 100);
    let find_paid_stall = |world: &World| {
        let mut answers = world.history.submissions[index].answers.iter();
        answers
            .find(|(_, answer)| answer.is_some_and(|answer| answer.state == SubmissionState::Applied))
            .map(|(&each, _)| each)
    };
    let is_lossy = world.scheduler.lock_state().radio.get_config().loss > MAX_PROMPT_LOSS;
    world
        .wait_until(if is_lossy { LOSSY_SALE_TIMEOUT } else { SALE_TIMEOUT }, |world| find_paid_stall(world).is_some());
    let Some(failover) = find_paid_stall(world) else {
        world.report_violation(
            ORACLE,
            format_args!("user{user} is not served without the till of {}", world.format_group(group)),
        );
        return restore_till(world, till);
    };
    world.count("checked.failover");
    world.count(format!("failover.paid_within_{:.1}_s", (world.scheduler.get_time() - started_at).as_secs_f64()));
    restore_till(world, till);
    let is_following = |world: &mut World| {
        // Invites follow the stall's traffic.
        let payee = world.users[world.devices[till].owner].key;
        let has_joined = world.list_statuses(till).iter().any(|(each, status)| *each == failover && status.is_current);
        if !has_joined {
            payments::send_new_id_purchase(world, user, group, payee, 1);
            world.advance_time(SALE_TIMEOUT);
        }
        has_joined
    };
    if !world.wait_until(SALE_TIMEOUT * 24, is_following) {
        world.report_violation(ORACLE, format_args!("device{till} does not follow {}", world.format_group(failover)));
    }
    heal_world(world);
}

fn restore_till(world: &mut World, till: DeviceId) {
    world
        .scheduler
        .update_process(till, |process, now| process.total_suspend += now - process.suspended_at.take().unwrap_or(now));
    world.start_device(till, None);
}
