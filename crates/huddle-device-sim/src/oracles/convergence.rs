//! Once the faults have ended, the members of each running group are current, hold one log and have nothing pending.
//!
//! Only the simulation's record of its faults exempts a group or a device. What a device says can narrow such an exemption, and
//! never grants one.

use std::collections::BTreeSet;

use huddle_engine::{EntryKind, EntryView, Phase, Status, WaitReason};
use huddle_node::Group;

use super::last_copy::list_held_positions;
use super::membership::is_account_open;
use crate::observation::describe_status;
use crate::store_facts::{exceeds_loss_limit, list_pending_rosters};
use crate::world::{DeviceId, GroupIndex, UserId, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupState {
    Running,
    Dissolved,
    /// Faults have taken too many voters' stores, and a device says that no recovery is safe.
    Stopped,
    /// Each member has left it, or has lost its ledger and got no other.
    Abandoned,
}

/// The result of the check of one device.
enum Verdict {
    Converged,
    /// It has not converged, because a fault has taken what it needs. The text names the case in the counts.
    Exempt(&'static str),
    Diverged(&'static str),
}

fn list_statuses(world: &World, group: GroupIndex) -> Vec<(DeviceId, Status)> {
    let get_status = |device| Some((device, world.query_group(device, group, Group::get_status)?));
    world.users.iter().filter_map(|user| get_status(user.device)).collect()
}

/// `delete_last_copy` counts, because its user consents to the loss.
pub fn has_store_loss(world: &World, group: GroupIndex) -> bool {
    let known_group = &world.groups[group];
    let is_lost = |&user: &UserId| world.users[user].has_lost_store && known_group.store_facts.is_affected(user);
    world.history.groups_with_lost_copy.contains(&group) || known_group.members.iter().any(is_lost)
}

fn is_stopped(world: &World, group: GroupIndex, statuses: &[(DeviceId, Status)]) -> bool {
    // The stores that held the latest roster may be lost, and the others then need an earlier one.
    let held_rosters = statuses.iter().filter(|(_, status)| !status.is_visit).map(|(_, status)| &status.voters);
    let pending_rosters = list_pending_rosters(world, group);
    let mut rosters = held_rosters.chain([&world.groups[group].roster.1]).chain(&pending_rosters);
    let has_voter = statuses.iter().any(|(_, status)| status.phase == Phase::Voting);
    let says_stopped = |(_, status): &(DeviceId, Status)| match status.store_notice.as_ref().map(|each| &*each.code) {
        Some("device_unconfirmed") => world.history.has_reused_device,
        // The user has returned to this device, and has lost the one with the vote.
        Some("store_replaced") => world.history.has_reused_device && !status.is_current && !has_voter,
        code => code == Some("too_few_intact_voters"),
    };
    has_store_loss(world, group)
        && statuses.iter().any(says_stopped)
        && rosters.any(|voters| exceeds_loss_limit(world, group, voters))
}

fn is_abandoned(world: &World, group: GroupIndex, statuses: &[(DeviceId, Status)]) -> bool {
    let known_group = &world.groups[group];
    let must_hold_ledger = |&user: &UserId| {
        known_group.member_devices.contains(&world.users[user].device)
            && known_group.store_facts.is_intact(user)
            && is_account_open(world, user, group) == Some(true)
    };
    let holds_ledger = |(_, status): &(DeviceId, Status)| {
        let has_ledger = status.is_current || status.log_head.length > 0 || status.store_notice.is_some();
        has_ledger
            && !status.is_customer
            && !matches!(status.phase, Phase::Joining | Phase::Left | Phase::JoinWithdrawn | Phase::Halted)
    };
    // A founder may delete a group whose log is empty.
    let may_lose_ledger = has_store_loss(world, group) || world.history.iter_entries(group).next().is_none();
    may_lose_ledger && !statuses.iter().any(holds_ledger) && !known_group.members.iter().any(must_hold_ledger)
}

pub fn get_group_state(world: &World, group: GroupIndex) -> GroupState {
    let statuses = list_statuses(world, group);
    // No device shows the entries after a lost one, so the phase may be the only sign of the dissolution.
    let hides_dissolution = || {
        has_store_loss(world, group)
            && statuses.iter().any(|(_, status)| status.phase == Phase::Dissolved && status.missing_entry_count > 0)
    };
    if world.history.iter_entries(group).any(|entry| entry.kind == EntryKind::Dissolved) || hides_dissolution() {
        GroupState::Dissolved
    } else if is_stopped(world, group, &statuses) {
        GroupState::Stopped
    } else if is_abandoned(world, group, &statuses) {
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
        return staff.iter().any(|(_, status)| status.missing_entry_count == 0 || !has_store_loss(world, group));
    }
    let is_intact_voter = |(device, status): &&(DeviceId, Status)| {
        status.voters.contains(&status.key) && world.groups[group].store_facts.is_intact(world.devices[*device].owner)
    };
    staff.first().is_some_and(|(_, status)| staff.iter().filter(is_intact_voter).count() >= status.quorum as usize)
}

fn list_verdicts(world: &World, group: GroupIndex) -> impl Iterator<Item = (DeviceId, Status, Verdict)> {
    let state = get_group_state(world, group);
    list_statuses(world, group).into_iter().map(move |(device, status)| {
        let verdict = match state {
            GroupState::Running => check_running_device(world, device, group, &status),
            GroupState::Dissolved => check_closing_device(world, device, group, &status),
            GroupState::Stopped | GroupState::Abandoned => Verdict::Converged,
        };
        (device, status, verdict)
    })
}

/// Describes the first device that has not converged.
pub fn find_divergence(world: &World) -> Option<String> {
    (0..world.groups.len()).find_map(|group| {
        list_verdicts(world, group).find_map(|(device, status, verdict)| {
            let Verdict::Diverged(problem) = verdict else { return None };
            let (device_name, group_name) = (world.format_device(device), world.format_group(group));
            Some(format!("{device_name} in {group_name} {problem}: {}", describe_status(world, &status)))
        })
    })
}

/// Lists the positions below `log_length` that no user's present device holds.
fn list_lost_positions(world: &World, group: GroupIndex, log_length: u64) -> Vec<u64> {
    let held = BTreeSet::from_iter(world.users.iter().flat_map(|user| list_held_positions(world, user.device, group)));
    (0..log_length).filter(|position| has_store_loss(world, group) && !held.contains(position)).collect()
}

/// Returns whether each pending submission waits for entries that another store of its key may have signed, and of which a
/// fault has taken the last copy.
fn awaits_lost_history(world: &World, device: DeviceId, group: GroupIndex, status: &Status) -> bool {
    let submissions = world.query_group(device, group, Group::list_pending_submissions).unwrap_or_default();
    let is_own = |entry: &EntryView| {
        [&entry.account, &entry.counterparty].into_iter().flatten().any(|account| account.key == Some(status.key))
    };
    let may_be_own = |position| world.history.entries.get(&(group, position)).is_none_or(is_own);
    world.groups[group].store_facts.is_affected(world.devices[device].owner)
        && submissions.iter().all(|each| each.waiting_for == Some(WaitReason::OwnHistory))
        && list_lost_positions(world, group, status.log_head.length).into_iter().any(may_be_own)
}

/// Returns whether each entry that `device` lacks is lost, or precedes a lost one, without which no Merkle path verifies it.
fn lacks_only_lost_entries(world: &World, device: DeviceId, group: GroupIndex, status: &Status) -> bool {
    let held = BTreeSet::from_iter(list_held_positions(world, device, group));
    let last_missing = (0..status.log_head.length).rfind(|position| !held.contains(position));
    last_missing <= list_lost_positions(world, group, status.log_head.length).pop()
}

fn check_running_device(world: &World, device: DeviceId, group: GroupIndex, status: &Status) -> Verdict {
    let log_length = world.history.iter_entries(group).next_back().map_or(0, |entry| entry.position + 1);
    let is_retired = status.fault.as_ref().is_some_and(|fault| fault.code == "device_retired");
    match status.phase {
        Phase::Halted if is_retired && !world.devices[device].is_retired => Verdict::Diverged("was not retired"),
        // The oracles `membership` and `accusations` check these phases.
        Phase::Left | Phase::JoinWithdrawn | Phase::Halted => Verdict::Converged,
        Phase::Voting | Phase::Following | Phase::Asleep
            if status.pending_count > 0 && !awaits_lost_history(world, device, group, status) =>
        {
            Verdict::Diverged("has pending submissions")
        }
        Phase::Following | Phase::Asleep if status.is_customer && status.pending_count > 0 => {
            Verdict::Exempt("history")
        }
        Phase::Following | Phase::Asleep if status.is_customer => Verdict::Converged,
        // A voter that joins again behind its `Leave` keeps this phase until the epoch ends.
        Phase::Voting if is_account_open(world, world.devices[device].owner, group) == Some(false) => {
            Verdict::Diverged("has a closed account")
        }
        Phase::Voting | Phase::Following if status.log_head.length < log_length => Verdict::Diverged("is behind"),
        Phase::Voting | Phase::Following if !status.is_current => Verdict::Diverged("is not current"),
        Phase::Voting | Phase::Following if status.missing_entry_count == 0 => Verdict::Converged,
        Phase::Voting | Phase::Following if !lacks_only_lost_entries(world, device, group, status) => {
            Verdict::Diverged("lacks entries")
        }
        Phase::Voting | Phase::Following if status.pending_count > 0 => Verdict::Exempt("history"),
        Phase::Voting | Phase::Following => Verdict::Exempt("entries"),
        _ => Verdict::Diverged("is in a transient phase"),
    }
}

fn check_closing_device(world: &World, device: DeviceId, group: GroupIndex, status: &Status) -> Verdict {
    let has_ended = matches!(status.phase, Phase::Dissolved | Phase::Left | Phase::JoinWithdrawn | Phase::Halted);
    let problem = match status.phase {
        Phase::Halted => return Verdict::Converged,
        _ if status.pending_count > 0 => "has pending submissions after the dissolution",
        // A voter that shows the last entry has yet to certify it, so no device may be in `Dissolved` yet.
        Phase::Voting if !has_store_loss(world, group) => return Verdict::Diverged("has not closed the group"),
        _ if !has_ended && !status.is_customer => "has not learned of the dissolution",
        _ => return Verdict::Converged,
    };
    if can_learn_closing_log(world, device, group) {
        Verdict::Diverged(problem)
    } else {
        Verdict::Exempt("closing_log")
    }
}

/// Counts the state of each group, and the groups in which an exemption covers a device.
pub fn count_outcomes(world: &mut World) {
    for group in 0..world.groups.len() {
        world.count(format!("group.{:?}", get_group_state(world, group)).to_lowercase());
        let find_name = |(_, _, verdict)| if let Verdict::Exempt(name) = verdict { Some(name) } else { None };
        for name in BTreeSet::from_iter(list_verdicts(world, group).filter_map(find_name)) {
            world.count(format!("exempt.convergence.{name}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{faults, healing, setup};

    /// Bug 3420. A backup that lacks no event is verified, so two such restores of four voters stop nothing.
    #[test]
    fn healing_waits_for_a_group_beyond_the_loss_limit_that_reports_no_stop() {
        let mut world = setup::create_world(0);
        let users = [(); 4].map(|()| setup::add_user(&mut world, None));
        let group = setup::add_kitty(&mut world, &users);
        world.advance_time(Duration::from_secs(20));
        world.is_focus_fixed = true;
        for &user in &users[2..] {
            world.focused_user = user;
            faults::save_backup(&mut world).and_then(|()| faults::restore_backup(&mut world)).unwrap();
        }
        assert!(exceeds_loss_limit(&world, group, &world.groups[group].roster.1));
        assert_eq!(get_group_state(&world, group), GroupState::Running);
        healing::heal_world(&mut world);
        assert_eq!(world.report.violations, Default::default());
        assert!(list_statuses(&world, group).iter().all(|(_, status)| status.phase == Phase::Voting));
    }
}
