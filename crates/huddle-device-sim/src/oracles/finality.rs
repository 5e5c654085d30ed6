//! A terminal answer never changes on any device of its key, and all devices show the same entry at each position.

use std::collections::btree_map::Entry;

use huddle_engine::{AccountLabel, EntryView, SubmissionState, SubmissionView};

use crate::history::{Answer, Submission};
use crate::world::{DeviceId, GroupIndex, World};

const ORACLE: &str = "finality";

/// An intact store keeps each submission that it has shown, and its terminal state. `state` is `None` if the read failed.
pub fn check_durability(
    world: &mut World,
    device: DeviceId,
    group: GroupIndex,
    index: usize,
    state: Option<SubmissionState>,
) {
    let submission = &mut world.history.submissions[index];
    if submission.is_first_store(device, group)
        && let Some(previous) = std::mem::replace(&mut submission.first_store_state, state)
        && state.is_none_or(|state| previous != SubmissionState::Pending && state != previous)
    {
        let message = format!("{} read {previous:?}, and reads {state:?} in the same store", submission.id);
        world.report_violation(ORACLE, message);
    }
}

/// A store that does not know the submission at `index` never denies it once it has read applied, unless it is that of an
/// earlier device. That remains current while the user pays out of its range, and no stall tells a customer of a later device.
pub fn check_lookup(world: &mut World, device: DeviceId, group: GroupIndex, index: usize) {
    let Submission { user, id, request, answers, .. } = &world.history.submissions[index];
    let is_replaced = world.devices[device + 1..].iter().any(|each| each.owner == *user);
    let is_exempt = world.users[*user].device != device
        || is_replaced && world.users[*user].is_light && world.groups[group].vendor.is_some();
    if answers[&group].is_none_or(|answer| answer.state != SubmissionState::Applied) || is_exempt {
        return;
    }
    match world.query_group(device, group, |each| each.look_up_submission(id.clone(), request.clone())) {
        Some(false) => world.report_violation(ORACLE, format!("{id} read applied, and device{device} denies it")),
        Some(true) => world.count("checked.lookup.found"),
        None => world.count("checked.lookup.refused"),
    }
}

/// A restored or empty store may read pending again, but never another terminal answer.
pub fn check_answer(world: &mut World, device: DeviceId, group: GroupIndex, index: usize, view: &SubmissionView) {
    check_durability(world, device, group, index, Some(view.state));
    let answer = Answer::from(view);
    let submission = &mut world.history.submissions[index];
    if answer.state == SubmissionState::Pending {
        let is_unpaid = view.is_withdrawn && view.reason.as_deref() != Some("store_restored");
        submission.is_withdrawn |= is_unpaid && !submission.has_lost_store && group == submission.group;
        return;
    }
    let is_on_other_device = submission.device != device;
    match *submission.answers.entry(group).or_default() {
        None => {
            submission.answers.insert(group, Some(answer));
            world.count(format!("answer.{:?}.{}", answer.state, view.reason.as_deref().unwrap_or("ok")).to_lowercase());
        }
        Some(first) if first != answer => {
            world.report_violation(
                ORACLE,
                format_args!("{} read {first:?}, and reads {answer:?} on device{device}", view.id),
            );
        }
        Some(_) if is_on_other_device => world.count("answer.repeated_on_other_device"),
        Some(_) => {}
    }
}

/// Formats the fields that are equal on every device.
fn describe_entry(entry: &EntryView) -> String {
    let format_account = |account: &Option<AccountLabel>| account.as_ref().map(|account| format!("@{}", account.id));
    let parts = [
        Some(format!("{:?}", entry.kind)),
        format_account(&entry.account),
        format_account(&entry.counterparty),
        entry.amount.map(|amount| amount.to_string()),
        Some(entry.reference.clone()).filter(|reference| !reference.is_empty()),
        Some(format!("{:?}", entry.result)),
        entry.reason.clone(),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(" ")
}

pub fn record_entry(world: &mut World, device: DeviceId, group: GroupIndex, entry: EntryView) {
    let (position, text) = (entry.position, describe_entry(&entry));
    let name = entry.account.as_ref().map(|account| account.name.clone()).unwrap_or_default();
    let location = format!("{} position {position}", world.format_group(group));
    match world.history.entries.entry((group, position)) {
        Entry::Vacant(slot) => {
            slot.insert(entry);
            world.trace(format_args!("    {location}: {text} ({name})"));
        }
        Entry::Occupied(slot) => {
            let first_text = describe_entry(slot.get());
            if first_text != text {
                world.report_violation(
                    ORACLE,
                    format_args!("{location} read {first_text}, and reads {text} on device{device}"),
                );
            }
        }
    }
}
