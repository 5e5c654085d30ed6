//! The oracle `debts` cannot replay a view with provisional or undetermined entries. After the healing, only a fault excuses those.

use std::time::Duration;

use huddle_engine::{CountedVersion, DebtsView, Phase};

use super::convergence::{GroupState, get_group_state, has_store_loss};
use crate::world::{DeviceId, GroupIndex, World};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns whether `device` takes part in `group` up to its end, and no fault has taken an entry or the quorum of that.
fn holds_whole_group(world: &World, device: DeviceId, group: GroupIndex) -> bool {
    let phase = world.query_group(device, group, |each| Ok(each.get_status()?.phase));
    !has_store_loss(world, group)
        && matches!(
            (get_group_state(world, group), phase),
            (GroupState::Running, Some(Phase::Voting)) | (GroupState::Dissolved, Some(Phase::Dissolved))
        )
}

/// Lists the views of which each summed group satisfies [`holds_whole_group`].
fn list_whole_views(world: &World) -> Vec<(DeviceId, DebtsView)> {
    let kitties = Vec::from_iter((0..world.groups.len()).filter(|&group| world.groups[group].vendor.is_none()));
    let mut views = Vec::new();
    for (device, &group) in world.users.iter().flat_map(|user| kitties.iter().map(|group| (user.device, group))) {
        let read_view = |node: &huddle_node::Node| node.get_debts(&node.get_group(world.groups[group].id)?);
        let Some(Ok(view)) = world.query_node(device, read_view) else { continue };
        let is_summed =
            |&&each: &&GroupIndex| view.groups.iter().any(|summed| summed.group_id == world.groups[each].id);
        let is_whole = kitties.iter().filter(is_summed).all(|&each| holds_whole_group(world, device, each));
        if is_whole && !view.lacks_earlier_group && view.missing_groups.is_empty() {
            views.push((device, view));
        }
    }
    views
}

pub fn check_healed_views(world: &mut World) {
    let is_unsettled = |(_, view): &(DeviceId, DebtsView)| {
        !view.provisional_entries.is_empty()
            || view.carried_entries.iter().any(|entry| entry.counted == CountedVersion::Undetermined)
            || view.is_provisional && view.groups.len() == 1
    };
    world.wait_until(TIMEOUT, |world| !list_whole_views(world).iter().any(is_unsettled));
    for each in list_whole_views(world) {
        world.count("checked.debts.settled");
        if is_unsettled(&each) {
            world.report_violation("debts", format_args!("device{} holds every group, and shows {:?}", each.0, each.1));
        }
    }
}
