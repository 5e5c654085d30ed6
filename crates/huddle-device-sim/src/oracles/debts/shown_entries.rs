//! A pending entry that a store has shown stays in its views, unless the log has it.

use std::collections::{BTreeMap, BTreeSet};

use huddle_engine::{DebtsView, EntryKind, Status};

use crate::world::{DeviceId, GroupIndex, World};

/// The references of the pending payments and expenses that each store has shown.
#[derive(Default)]
pub struct ShownEntries(BTreeMap<(DeviceId, GroupIndex), BTreeSet<String>>);

/// Records the pending entries of `group` in `view`. Describes one that `device` has shown before, and that is in neither `view`
/// nor the log.
pub fn find_vanished_entry(
    world: &mut World,
    device: DeviceId,
    (group, status): (GroupIndex, &Status),
    view: &DebtsView,
) -> Option<String> {
    if world.users[world.devices[device].owner].has_lost_store || world.history.deletions.contains(&(device, group)) {
        return None;
    }
    let pending = view.provisional_entries.iter().filter(|row| {
        row.group_id == status.group_id
            && matches!(row.kind, EntryKind::Transfer | EntryKind::Request)
            && row.expected_rejection.is_none()
    });
    let references = world.history.shown_entries.0.entry((device, group)).or_default();
    references.extend(pending.map(|row| row.reference.clone()));
    let mut references = references.clone();
    if world.history.measure_shown_prefix(group) < status.log_head.length {
        return None;
    }
    for row in view.omitted_entries.iter().filter(|row| row.author.key != Some(status.key)) {
        world.count(format!("checked.debts.omitted_{}", row.expected_rejection.as_deref().unwrap_or_default()));
    }
    let rows = view.provisional_entries.iter().chain(&view.omitted_entries).map(|row| &row.reference);
    let copies = view.carried_entries.iter().map(|copy| &copy.reference);
    let logged = world.history.iter_entries(group).map(|entry| &entry.reference);
    rows.chain(copies).chain(logged).for_each(|reference| _ = references.remove(reference));
    references.first().map(|reference| format!("it no longer lists {reference:?}"))
}
