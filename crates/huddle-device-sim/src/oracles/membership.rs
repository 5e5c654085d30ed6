//! A join or leave that a device has acknowledged takes effect, unless a fault takes its store, or the status
//! says that the device has withdrawn it after a store loss. A device that is current and reads `left` has a closed account.

use huddle_engine::{EntryKind, EntryResult, MemberState, MemberView, Phase};
use huddle_node::Group;

use super::convergence::{GroupState, get_group_state};
use crate::history::Intent;
use crate::world::{GroupIndex, UserId, World};

const ORACLE: &str = "membership";

/// Returns whether the account of `user` is open in the longest log that a device holds. The shown entries cannot tell,
/// because no device shows those after a gap (bug 973).
pub fn is_account_open(world: &World, user: UserId, group: GroupIndex) -> Option<bool> {
    let read_members =
        |group: &Group| group.read(|engine, _| Ok((engine.get_log_head().length, engine.list_members())));
    let states = world.users.iter().filter_map(|user| world.query_group(user.device, group, read_members));
    // A joiner without a ledger lists no member, and its log is as long as that of a new group.
    let (_, members) = states.filter(|(_, members)| !members.is_empty()).max_by_key(|(log_length, _)| *log_length)?;
    let is_open = |member: &MemberView| !matches!(member.state, MemberState::Left | MemberState::Expelled);
    Some(members.iter().any(|member| member.key == world.users[user].key && is_open(member)))
}

pub fn check_memberships(world: &mut World) {
    for group in 0..world.groups.len() {
        if get_group_state(world, group) == GroupState::Running {
            for user in 0..world.users.len() {
                check_intent(world, user, group);
                check_left_phase(world, user, group);
            }
        }
    }
}

fn check_intent(world: &mut World, user: UserId, group: GroupIndex) {
    let Some(&(intent, _)) = world.history.intents.get(&(user, group)) else { return };
    let status = world.query_group(world.users[user].device, group, Group::get_status);
    let is_withdrawn =
        status.is_some_and(|status| status.withdrawn_request.is_some() || status.phase == Phase::JoinWithdrawn);
    if is_withdrawn && world.users[user].has_lost_store {
        return world.count("checked.intent.withdrawn");
    }
    let key = Some(world.users[user].key);
    let last_change = world.history.iter_entries(group).rfind(|entry| {
        matches!(entry.kind, EntryKind::Join | EntryKind::Left)
            && entry.account.as_ref().is_some_and(|account| account.key == key)
    });
    // The group may refuse an invite whose host has left since.
    if last_change.is_some_and(|entry| entry.result == EntryResult::Rejected) {
        return;
    }
    let Some(is_open) = is_account_open(world, user, group) else { return };
    world.count(format!("checked.intent.{intent:?}").to_lowercase());
    if is_open != (intent == Intent::Join) {
        let message = format!("user{user} asked to {intent:?} {}, and is_open is {is_open}", world.format_group(group));
        world.report_violation(ORACLE, message);
    }
}

/// A device that has left hears nothing, so another one that runs later can reopen the account unnoticed.
fn check_left_phase(world: &mut World, user: UserId, group: GroupIndex) {
    let status = world.query_group(world.users[user].device, group, Group::get_status);
    let has_left = status.is_some_and(|status| status.phase == Phase::Left && status.is_current && !status.is_visit);
    if has_left && !world.history.has_reused_device {
        world.count("checked.left_phase");
        if is_account_open(world, user, group) == Some(true) {
            let message = format!("user{user} reads left in {}, where its account is open", world.format_group(group));
            world.report_violation(ORACLE, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::setup;

    /// Bug 973.
    #[test]
    fn leave_is_judged_by_the_account_if_no_device_has_shown_its_entry() {
        let mut world = setup::create_world(0);
        let users = [(); 2].map(|()| setup::add_user(&mut world, None));
        let (user, group) = (users[1], setup::add_kitty(&mut world, &users));
        world.advance_time(Duration::from_secs(10));
        world.call_group(world.users[user].device, "leave", group, Group::leave).unwrap().unwrap();
        world.advance_time(Duration::from_secs(30));
        let shown_count = world.history.entries.len();
        world.history.entries.retain(|_, entry| entry.kind != EntryKind::Left);
        assert_eq!(world.history.entries.len(), shown_count - 1);
        for (intent, is_violated) in [(Intent::Leave, false), (Intent::Join, true)] {
            world.history.intents.insert((user, group), (intent, false));
            check_memberships(&mut world);
            assert_eq!(world.report.violations.contains_key(ORACLE), is_violated, "{intent:?}");
        }
    }
}
