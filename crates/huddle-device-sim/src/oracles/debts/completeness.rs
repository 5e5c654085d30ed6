//! A sum is final only if it holds every group that its device has met, and it accounts for each acknowledged request.

use huddle_engine::{DebtsView, Phase, Request, Status, SubmissionView};
use huddle_node::Group;
use huddle_types::LineageId;

use crate::oracles::convergence::{GroupState, get_group_state};
use crate::world::{DeviceId, GroupIndex, World};

/// Returns `None` for a group to which nobody was invited.
fn find_lineage(world: &World, group: GroupIndex) -> Option<LineageId> {
    Some(world.groups[group].invite.as_ref()?.genesis.get_lineage().id)
}

fn list_related_groups(world: &World, group: GroupIndex) -> Vec<GroupIndex> {
    let lineage = find_lineage(world, group);
    (0..world.groups.len()).filter(|&other| lineage.is_some() && find_lineage(world, other) == lineage).collect()
}

/// Lists the groups with the lineage of `group` in which `device` has been a member.
pub fn list_joined_groups(world: &World, device: DeviceId, group: GroupIndex) -> Vec<GroupIndex> {
    let mut groups = list_related_groups(world, group);
    groups.retain(|&other| world.groups[other].member_devices.contains(&device));
    groups
}

/// Lists the groups with the lineage of `group` in which one of its voters votes too. After the healing, each member of a
/// running `group` has met those.
pub fn list_neighboring_groups(world: &World, group: GroupIndex) -> Vec<GroupIndex> {
    let is_shared = |&other: &GroupIndex| {
        world.users.iter().any(|user| {
            let statuses = world.list_statuses(user.device);
            let is_voting =
                |index| statuses.iter().any(|(each, status)| *each == index && status.phase == Phase::Voting);
            is_voting(group) && is_voting(other)
        })
    };
    let is_running = get_group_state(world, group) == GroupState::Running;
    list_related_groups(world, group).into_iter().filter(|other| is_running && is_shared(other)).collect()
}

/// Describes the first of `groups` that `view` lacks although it is final.
pub fn find_missing_group(world: &mut World, view: &DebtsView, groups: &[GroupIndex]) -> Option<String> {
    let is_summed = |group: GroupIndex| view.groups.iter().any(|summed| summed.group_id == world.groups[group].id);
    let missing = groups.iter().copied().find(|&group| !is_summed(group))?;
    world.count("checked.debts.missing_group");
    (!view.is_provisional).then(|| format!("it is final without {}", world.format_group(missing)))
}

fn affects_debts(submission: &SubmissionView) -> bool {
    !matches!(submission.request, Request::Dissolve {} | Request::AppointHost { .. } | Request::RequestPayment { .. })
}

/// Describes a request without a position that `device` has acknowledged in `group`, and that `view` does not list.
pub fn find_unlisted_request(
    world: &mut World,
    device: DeviceId,
    (group, status): (GroupIndex, &Status),
    view: &DebtsView,
) -> Option<String> {
    let list_submissions = |each: &Group| {
        Ok([each.list_pending_submissions()?, each.list_withdrawn_submissions()?, each.list_failed_submissions()?])
    };
    let submissions = world.query_group(device, group, list_submissions)?.concat();
    for submission in submissions.into_iter().filter(affects_debts) {
        world.count("checked.debts.acknowledged_request");
        let rows =
            view.provisional_entries.iter().chain(&view.omitted_entries).map(|row| (row.group_id, &row.submission_id));
        let copies = view.carried_entries.iter().map(|copy| (copy.group_id, &copy.submission_id));
        if !rows.chain(copies).any(|(group_id, id)| group_id == status.group_id && id.as_ref() == Some(&submission.id))
        {
            return Some(format!("it omits {submission:?}"));
        }
    }
    None
}
