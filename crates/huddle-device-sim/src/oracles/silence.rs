//! A customer without a ledger that has nothing unanswered sends nothing, runs no timer and has no store of a stall.

use std::time::Duration;

use huddle_node::Node;

use super::requests::check_sent_frames;
use crate::world::{DeviceId, World};

const ORACLE: &str = "silence";
/// Exceeds the 10 s for which a device asks a silent stall for refunds, and its last retry interval.
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(16);
const OBSERVATION_DURATION: Duration = Duration::from_secs(10);

fn is_idle_customer(world: &World, device: DeviceId) -> bool {
    let mut visits = world.list_statuses(device).into_iter().filter(|(_, status)| status.is_visit).peekable();
    let user = world.devices[device].owner;
    // A deleted stall is not listed, and its signed purchases still wait for their results.
    let has_deleted_stall = world.history.deletions.iter().any(|&(each, _)| world.devices[each].owner == user);
    visits.peek().is_some() && visits.all(|(_, status)| status.pending_count == 0) && !has_deleted_stall
}

pub fn check_idle_customers(world: &mut World) {
    let devices =
        Vec::from_iter(world.users.iter().map(|user| user.device).filter(|&each| is_idle_customer(world, each)));
    if devices.is_empty() {
        return;
    }
    world.advance_time(INQUIRY_TIMEOUT);
    let earlier_counts = world.history.sent_requests.frame_counts.clone();
    world.advance_time(OBSERVATION_DURATION);
    check_sent_frames(world);
    for device in devices {
        world.count("checked.silence");
        let stored_ids =
            Vec::from_iter(world.query_node(device, Node::list_groups).into_iter().flatten().map(|each| each.get_id()));
        let has_timer = world.scheduler.update_process(device, |process, _| process.deadline.is_some()) == Some(true);
        let problem = if world.history.sent_requests.frame_counts.get(&device) != earlier_counts.get(&device) {
            "sends frames"
        } else if world.groups.iter().any(|group| group.vendor.is_some() && stored_ids.contains(&group.id)) {
            "has a store of a stall"
        } else if stored_ids.is_empty() && has_timer {
            "runs a timer"
        } else {
            continue;
        };
        world.report_violation(ORACLE, format_args!("device{device} has nothing unanswered, and {problem}"));
    }
}
