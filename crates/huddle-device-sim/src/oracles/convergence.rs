//! Once the faults have ended, the members of each running group are current, hold one log and have nothing pending.

use std::collections::BTreeSet;

use huddle_engine::{EntryKind, Phase, Status, WaitReason};
use huddle_node::Group;
use huddle_types::get_quorum;

use super::last_copy::list_held_positions;
use super::membership::is_account_open;
use crate::observation::describe_status;
use crate::world::{DeviceId, GroupIndex, KnownGroup, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupState {
    Running,
    Dissolved,
    /// Faults have taken too many voters' stores, or a device says that no recovery is safe.
    Stopped,
    /// No device but a customer's holds its ledger, or every member has left.
    Abandoned,
}

fn list_statuses(world: &World, group: GroupIndex) -> Vec<(DeviceId, Status)> {
    let get_status = |device| Some((device, world.query_group(device, group, Group::get_status)?));
    world.users.iter().filter_map(|user| get_status(user.device)).collect()
}

/// `delete_last_copy` counts, because its user consents to the loss.
fn has_store_loss(world: &World, group: GroupIndex) -> bool {
    world.history.groups_with_lost_copy.contains(&group)
        || world.groups[group].members.iter().any(|&user| world.users[user].has_lost_store)
}

/// Returns whether more voters lack an intact store than a quorum or a renewal replaces (`docs/protocol/recovery.md`).
fn exceeds_loss_limit(world: &World, group: GroupIndex) -> bool {
    let KnownGroup { roster: (_, voters), intact_members, .. } = &world.groups[group];
    let lost_count =
        voters.iter().filter(|&&key| intact_members.iter().all(|&user| world.users[user].key != key)).count();
    let quorum = get_quorum(voters.len());
    lost_count > voters.len().saturating_sub(quorum).max((2 * quorum).saturating_sub(voters.len() + 1))
}

pub fn get_group_state(world: &World, group: GroupIndex) -> GroupState {
    let statuses = list_statuses(world, group);
    let has_voter = statuses.iter().any(|(_, status)| status.phase == Phase::Voting);
    let is_stopped = |(_, status): &(DeviceId, Status)| match status.store_notice.as_ref().map(|notice| &*notice.code) {
        Some("device_unconfirmed") => world.history.has_reused_device,
        // The user has returned to this device, and has lost the one with the vote.
        Some("store_replaced") => world.history.has_reused_device && !status.is_current && !has_voter,
        code => code == Some("too_few_intact_voters"),
    };
    let holds_ledger = |(_, status): &(DeviceId, Status)| {
        let has_ledger = status.is_current || status.log_head.length > 0 || status.store_notice.is_some();
        has_ledger
            && !status.is_customer
            && !matches!(status.phase, Phase::Joining | Phase::Left | Phase::JoinWithdrawn | Phase::Halted)
    };
    // A founder may delete a group whose log is empty.
    let may_lose_ledger = has_store_loss(world, group) || world.history.iter_entries(group).next().is_none();
    // No device shows the entries after a gap, so the phase may be the only sign of the dissolution.
    if world.history.iter_entries(group).any(|entry| entry.kind == EntryKind::Dissolved)
        || statuses.iter().any(|(_, status)| status.phase == Phase::Dissolved && status.missing_entry_count > 0)
    {
        GroupState::Dissolved
    } else if has_store_loss(world, group) && (statuses.iter().any(is_stopped) || exceeds_loss_limit(world, group)) {
        GroupState::Stopped
    } else if may_lose_ledger && !statuses.iter().any(holds_ledger) {
        GroupState::Abandoned
    } else {
        GroupState::Running
    }
}

/// Returns whether the staff can show `device` that `group` is dissolved, and what its log holds. A device with a store needs
/// one member's log, and a customer without a ledger needs the shares of a quorum.
pub fn can_learn_closing_log(world: &World, device: DeviceId, group: GroupIndex) -> bool {
    let mut staff = list_statuses(world, group);
    staff.retain(|(_, status)| status.phase == Phase::Dissolved && !status.is_customer);
    if world.query_group(device, group, |each| Ok(each.is_visit())) != Some(true) {
        return staff.iter().any(|(_, status)| status.missing_entry_count == 0);
    }
    let is_intact_voter = |(device, status): &&(DeviceId, Status)| {
        let user = world.devices[*device].owner;
        status.voters.contains(&status.key)
            && !world.users[user].has_lost_store
            && !world.history.deletions.contains(&(*device, group))
    };
    staff.first().is_some_and(|(_, status)| staff.iter().filter(is_intact_voter).count() >= status.quorum as usize)
}

/// Describes the first device that has not converged.
pub fn find_divergence(world: &World) -> Option<String> {
    (0..world.groups.len()).find_map(|group| {
        let (state, statuses) = (get_group_state(world, group), list_statuses(world, group));
        statuses.into_iter().find_map(|(device, status)| {
            let problem = match state {
                GroupState::Running => find_problem(world, device, group, &status),
                GroupState::Dissolved if status.pending_count > 0 && status.phase != Phase::Halted => {
                    can_learn_closing_log(world, device, group)
                        .then_some("has pending submissions after the dissolution")
                }
                _ => None,
            }?;
            let (device_name, group_name) = (world.format_device(device), world.format_group(group));
            Some(format!("{device_name} in {group_name} {problem}: {}", describe_status(world, &status)))
        })
    })
}

/// Returns whether each pending submission waits for its account's history, of which a fault has taken the last copy.
fn awaits_lost_history(world: &World, device: DeviceId, group: GroupIndex, log_length: u64) -> bool {
    let submissions = world.query_group(device, group, Group::list_pending_submissions).unwrap_or_default();
    let is_lost = || {
        let held =
            BTreeSet::from_iter(world.users.iter().flat_map(|user| list_held_positions(world, user.device, group)));
        (0..log_length).any(|position| !held.contains(&position))
    };
    submissions.iter().all(|each| each.waiting_for == Some(WaitReason::OwnHistory))
        && has_store_loss(world, group)
        && is_lost()
}

fn find_problem(world: &World, device: DeviceId, group: GroupIndex, status: &Status) -> Option<&'static str> {
    let log_length = world.history.iter_entries(group).next_back().map_or(0, |entry| entry.position + 1);
    match status.phase {
        Phase::Left | Phase::JoinWithdrawn | Phase::Halted => None,
        Phase::Voting | Phase::Following | Phase::Asleep
            if status.pending_count > 0 && !awaits_lost_history(world, device, group, log_length) =>
        {
            Some("has pending submissions")
        }
        Phase::Following | Phase::Asleep if status.is_customer => None,
        // A voter that joins again behind its `Leave` keeps this phase until the epoch ends.
        Phase::Voting if is_account_open(world, world.devices[device].owner, group) == Some(false) => {
            Some("has a closed account")
        }
        Phase::Voting | Phase::Following if status.log_head.length < log_length => Some("is behind"),
        Phase::Voting | Phase::Following if !status.is_current => Some("is not current"),
        // Only a fault may take the last copy of an entry, and never a deletion.
        Phase::Voting | Phase::Following if status.missing_entry_count > 0 && !has_store_loss(world, group) => {
            Some("lacks entries")
        }
        Phase::Voting | Phase::Following => None,
        _ => Some("is in a transient phase"),
    }
}

pub fn count_outcomes(world: &mut World) {
    for group in 0..world.groups.len() {
        world.count(format!("group.{:?}", get_group_state(world, group)).to_lowercase());
    }
}
