//! A join or leave that a device has acknowledged takes effect, unless a fault takes its store, or the status
//! says that the device has withdrawn it after a store loss.

use huddle_engine::{EntryKind, EntryResult, Phase};
use huddle_node::Group;

use super::convergence::{GroupState, get_group_state};
use crate::history::Intent;
use crate::world::World;

pub fn check_intents(world: &mut World) {
    for ((user, group), (intent, _)) in world.history.intents.clone() {
        if get_group_state(world, group) != GroupState::Running {
            continue;
        }
        let status = world.query_group(world.users[user].device, group, Group::get_status);
        let is_withdrawn =
            status.is_some_and(|status| status.withdrawn_request.is_some() || status.phase == Phase::JoinWithdrawn);
        if is_withdrawn && world.users[user].has_lost_store {
            world.count("checked.intent.withdrawn");
            continue;
        }
        let key = Some(world.users[user].key);
        let entries = Vec::from_iter(world.history.iter_entries(group));
        let has_whole_log = world.history.measure_shown_prefix(group) == entries.len() as u64;
        let mut own_entries =
            entries.into_iter().filter(|entry| entry.account.as_ref().is_some_and(|account| account.key == key));
        let last_change = own_entries.rfind(|entry| matches!(entry.kind, EntryKind::Join | EntryKind::Left));
        let is_open = match last_change {
            // The group may refuse an invite whose host has left since.
            Some(entry) if entry.result == EntryResult::Rejected => continue,
            Some(entry) => entry.kind == EntryKind::Join,
            None if has_whole_log => key == Some(world.groups[group].founder),
            None => continue,
        };
        world.count(format!("checked.intent.{intent:?}").to_lowercase());
        if is_open != (intent == Intent::Join) {
            let message =
                format!("user{user} asked to {intent:?} {}, and is_open is {is_open}", world.format_group(group));
            world.report_violation("membership", message);
        }
    }
}
