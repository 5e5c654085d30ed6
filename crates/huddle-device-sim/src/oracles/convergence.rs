//! Once the faults have ended, the members of each running group are current, hold one log and have nothing pending.

use huddle_engine::{EntryKind, Phase, Status};
use huddle_node::Group;

use crate::observation::describe_status;
use crate::world::{DeviceId, GroupIndex, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupState {
    Running,
    Dissolved,
    /// Faults have taken too many voters' stores, and a device says so.
    Stopped,
    /// No device but a customer's holds its ledger, or every member has left.
    Abandoned,
}

fn list_statuses(world: &World, group: GroupIndex) -> Vec<(DeviceId, Status)> {
    let get_status = |device| Some((device, world.query_group(device, group, Group::get_status)?));
    world.users.iter().filter_map(|user| get_status(user.device)).collect()
}

pub fn get_group_state(world: &World, group: GroupIndex) -> GroupState {
    let statuses = list_statuses(world, group);
    let has_status = |predicate: fn(&Status) -> bool| statuses.iter().any(|(_, status)| predicate(status));
    let has_store_loss = world.groups[group].members.iter().any(|&user| world.users[user].store_loss_count > 0);
    if world.history.entries.range((group, 0)..(group + 1, 0)).any(|(_, entry)| entry.kind == EntryKind::Dissolved) {
        GroupState::Dissolved
    } else if has_store_loss
        && has_status(|status| {
            status.store_notice.as_ref().is_some_and(|notice| notice.code == "too_few_intact_voters")
        })
    {
        GroupState::Stopped
    } else if has_store_loss
        && !has_status(|status| {
            !status.is_customer && !matches!(status.phase, Phase::Joining | Phase::Left | Phase::Halted)
        })
    {
        GroupState::Abandoned
    } else {
        GroupState::Running
    }
}

/// Describes the first device that has not converged.
pub fn find_divergence(world: &World) -> Option<String> {
    (0..world.groups.len()).filter(|&group| get_group_state(world, group) == GroupState::Running).find_map(|group| {
        let log_length = world
            .history
            .entries
            .range(..(group + 1, 0))
            .next_back()
            .filter(|((each, _), _)| *each == group)
            .map_or(0, |((_, position), _)| position + 1);
        list_statuses(world, group).into_iter().find_map(|(device, status)| {
            let problem = match status.phase {
                Phase::Left | Phase::Halted => return None,
                Phase::Voting | Phase::Following | Phase::Asleep if status.pending_count > 0 => {
                    "has pending submissions"
                }
                Phase::Following | Phase::Asleep if status.is_customer => return None,
                Phase::Voting | Phase::Following if status.log_head.length < log_length => "is behind",
                Phase::Voting | Phase::Following => return None,
                _ => "is in a transient phase",
            };
            let (device_name, group_name) = (world.format_device(device), world.format_group(group));
            Some(format!("{device_name} in {group_name} {problem}: {}", describe_status(world, &status)))
        })
    })
}

pub fn count_outcomes(world: &mut World) {
    for group in 0..world.groups.len() {
        world.count(format!("group.{:?}", get_group_state(world, group)).to_lowercase());
    }
}
