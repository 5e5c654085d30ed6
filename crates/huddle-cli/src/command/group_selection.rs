//! Selects the group that a command works on, or refuses if that is ambiguous.

use anyhow::Result;
use huddle_api::GroupList;
use huddle_engine::{Phase, Status};
use huddle_types::{GroupId, PublicKey, are_names_confusable, fold_name};

use super::output::build_error;

const MIN_GROUP_PREFIX_LENGTH: usize = 4;

pub fn is_selected_by_id(group_id: GroupId, selector: Option<&str>) -> bool {
    selector.is_some_and(|prefix| prefix.len() >= MIN_GROUP_PREFIX_LENGTH && group_id.to_string().starts_with(prefix))
}

/// Returns a group other than `selected_id` that satisfies `is_candidate` and may lack another device's submissions.
pub fn find_unsynced_group(
    list: &GroupList,
    selected_id: GroupId,
    is_candidate: impl Fn(&Status) -> bool,
) -> Option<GroupId> {
    let ids = list.groups.iter().filter(|status| is_candidate(status)).map(|status| status.group_id);
    ids.filter(|&id| id != selected_id).find(|id| list.unsynced.contains(id))
}

pub fn get_vendor(status: &Status) -> Option<PublicKey> {
    status.stall.as_ref()?.vendor
}

pub fn get_failover_origin(status: &Status) -> Option<GroupId> {
    status.stall.as_ref()?.failover_for
}

fn has_same_vendor(status: &Status, other: &Status) -> bool {
    get_vendor(status).is_some() && get_vendor(status) == get_vendor(other)
}

fn has_ended(status: &Status) -> bool {
    matches!(status.phase, Phase::Left | Phase::JoinWithdrawn | Phase::Expelled | Phase::Dissolved | Phase::Archived)
}

/// Returns whether the device has given up joining the group, or was refused.
fn has_ended_join(status: &Status) -> bool {
    status.phase == Phase::JoinWithdrawn || status.fault.as_ref().is_some_and(|fault| fault.code == "join_rejected")
}

/// A kitty is settled after its end, so it stays the default then.
fn is_joined_kitty(status: &Status) -> bool {
    !status.is_customer && get_vendor(status).is_none() && !has_ended_join(status)
}

fn is_till(status: &Status) -> bool {
    status.stall.as_ref().is_some_and(|stall| stall.till == status.key)
}

/// Lists the `groups` that `selector` may mean. Only its id selects a group that another continues or replaces.
/// Another till's
/// stall does not replace a running one that this device founded or took over, which may still take payments. A
/// visited stall is the default only on a device that has no kitty and takes part in no group.
fn list_candidates<'a>(groups: &'a [Status], selector: Option<&str>) -> Vec<&'a Status> {
    let successors = Vec::from_iter(
        groups.iter().filter(|other| other.stall.as_ref().is_some_and(|stall| stall.previous_group.is_some())),
    );
    let is_replaced = |status: &Status| {
        let is_own_stall = is_till(status) || status.voters == [status.key];
        let can_replace =
            |other: &&Status| has_same_vendor(status, other) && (is_till(other) || !is_own_stall || has_ended(status));
        let mut stalls = successors.iter().copied().filter(can_replace).flat_map(|other| &other.stall);
        stalls.any(|stall| stall.previous_group == Some(status.group_id))
            || groups.iter().any(|other| other.continues_group(status) && !has_ended_join(other))
    };
    let hides_visits = selector.is_none() && groups.iter().any(is_joined_kitty);
    let is_active = |status: &&Status| !(has_ended(status) || is_replaced(status) || status.is_visit && hides_visits);
    let active = Vec::from_iter(groups.iter().filter(is_active));
    let is_match = |status: &Status| match selector {
        Some(name) => {
            are_names_confusable(&status.settings.name, name)
                && groups.iter().any(|other| fold_name(&other.settings.name) == fold_name(name))
        }
        // A stall whose till is lost never ends, so its staff may mean a later one that has.
        None => {
            active.is_empty()
                || is_active(&status)
                || !status.is_customer && active.iter().any(|other| has_same_vendor(status, other))
        }
    };
    let is_candidate =
        |status: &&Status| is_selected_by_id(status.group_id, selector) || is_match(status) && !is_replaced(status);
    let mut candidates = Vec::from_iter(groups.iter().filter(is_candidate));
    candidates.retain(|status| !(status.is_visit && hides_visits));
    // A name must not select a deletable group in place of an archive that the user may mean to delete.
    let supersedes_archives = |status: &&Status| match status.phase {
        Phase::Archived => false,
        Phase::Leaving | Phase::Halted => selector.is_none(),
        _ => selector.is_none() || !has_ended(status),
    };
    if candidates.iter().any(supersedes_archives) {
        candidates.retain(|status| status.phase != Phase::Archived || is_selected_by_id(status.group_id, selector));
    }
    if selector.is_none() && candidates.iter().any(|status| !status.is_visit && !has_ended(status)) {
        candidates.retain(|status| !status.is_visit);
    }
    candidates
}

/// Returns whether `selector` may mean a visited stall, on a device whose other groups are `list`.
pub fn may_select_visit(list: &GroupList, selector: Option<&str>) -> bool {
    match selector {
        Some(text) => !list.groups.iter().any(|status| status.group_id.to_string() == text),
        None => {
            !list.groups.iter().any(is_joined_kitty) && list_candidates(&list.groups, None).into_iter().all(has_ended)
        }
    }
}

pub fn select_group<'a>(list: &'a GroupList, selector: Option<&str>) -> Result<&'a Status> {
    let candidates = list_candidates(&list.groups, selector);
    // A store that does not open may hold the active group, or the stall that replaces a named one.
    let is_explicit = |status: &&Status| {
        is_selected_by_id(status.group_id, selector) || selector.is_some() && get_vendor(status).is_none()
    };
    let selected = list.unavailable.iter().find(|group| is_selected_by_id(group.group_id, selector));
    if let Some(group) = selected.or(list.unavailable.first().filter(|_| !candidates.iter().any(is_explicit))) {
        let advice = if candidates.is_empty() { "" } else { "; for another group, pass --group with its id" };
        return Err(build_error("group_unavailable", format!("{}{advice}", group.message)));
    }
    match (&candidates[..], selector) {
        ([status], _) => Ok(status),
        ([], Some(selector)) => {
            Err(build_error("unknown_group", format!("no group matches {selector:?}; see `huddle groups`")))
        }
        ([], None) => {
            Err(build_error("unknown_group", "this node is in no group; run `huddle create` or `huddle join`"))
        }
        _ => {
            let format_choice = |status: &&Status| {
                let role = if get_failover_origin(status).is_some() { ", failover" } else { "" };
                format!("{:.8} ({}{role})", status.group_id, status.settings.name)
            };
            let choices = Vec::from_iter(candidates.iter().map(format_choice));
            Err(build_error("ambiguous_group", format!("pass --group with one of {}", choices.join(", "))))
        }
    }
}
