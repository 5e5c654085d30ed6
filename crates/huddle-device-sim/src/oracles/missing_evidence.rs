//! `settle` and `reissue` refuse only for evidence that the collected files lack by the simulation's own record.

use std::collections::BTreeMap;

use huddle_engine::EntryKind;
use huddle_ledger::VerifiedStatement;
use huddle_settlement::{IncompleteReason, MissingEvidence, SourceId, StaleSource, WithholdingReason};
use huddle_types::{GroupId, PublicKey};

use super::convergence::has_store_loss;
use crate::world::{GroupIndex, World};

/// The log lengths of the longest files of each stall.
#[derive(Default)]
pub struct FileLengths {
    pub all: BTreeMap<GroupIndex, u64>,
    staff: BTreeMap<GroupIndex, u64>,
    /// Those that staff have exported after the healing, when their backfill has ended.
    healed_staff: BTreeMap<GroupIndex, u64>,
}

fn find_group(world: &World, id: GroupId) -> GroupIndex {
    world.groups.iter().position(|group| group.id == id).expect("the group is known")
}

fn measure_lengths<'a>(
    world: &World,
    statements: impl IntoIterator<Item = &'a VerifiedStatement>,
) -> BTreeMap<GroupIndex, u64> {
    let mut lengths = BTreeMap::new();
    for statement in statements {
        let length = lengths.entry(find_group(world, *statement.group())).or_insert(0);
        *length = statement.log().length().max(*length);
    }
    lengths
}

/// Returns whether the first `length` entries of `group` hold its dissolution.
fn is_closed_at(world: &World, group: GroupIndex, length: u64) -> bool {
    world.history.iter_entries(group).any(|entry| entry.kind == EntryKind::Dissolved && entry.position < length)
}

impl FileLengths {
    /// `healed_statements` are those of `statements` that were exported after the healing.
    pub fn new(world: &World, statements: &[VerifiedStatement], healed_statements: &[VerifiedStatement]) -> Self {
        let is_from_staff = |statement: &&VerifiedStatement| {
            world.users.iter().any(|user| user.vendor.is_some() && statement.get_exporter() == Some(user.key))
        };
        Self {
            all: measure_lengths(world, statements),
            staff: measure_lengths(world, statements.iter().filter(is_from_staff)),
            healed_staff: measure_lengths(world, healed_statements.iter().filter(is_from_staff)),
        }
    }

    fn iter_vendor_lengths(&self, world: &World, key: PublicKey) -> impl Iterator<Item = (GroupIndex, u64)> {
        let vendor = world.vendors.iter().position(|vendor| vendor.get_key() == key);
        self.staff
            .iter()
            .map(|(&group, &length)| (group, length))
            .filter(move |&(group, _)| world.groups[group].vendor == vendor)
    }

    fn lacks_stall(&self, world: &World, id: GroupId) -> bool {
        // A device can name a stall that a crash has kept it from showing.
        self.all.keys().all(|&group| world.groups[group].id != id)
    }

    fn lacks_vendor(&self, world: &World, key: PublicKey) -> bool {
        self.iter_vendor_lengths(world, key).next().is_none()
    }

    fn may_lack_records(&self, world: &World, id: GroupId) -> bool {
        let group = find_group(world, id);
        has_store_loss(world, group) || self.healed_staff.get(&group) < self.all.get(&group)
    }

    /// Returns whether `source` has no file with a dissolution.
    pub fn is_stale(&self, world: &World, source: &StaleSource) -> bool {
        match source.id {
            SourceId::Stall(id) => !is_closed_at(world, find_group(world, id), self.all[&find_group(world, id)]),
            SourceId::Vendor(key) => {
                !self.iter_vendor_lengths(world, key).any(|(group, length)| is_closed_at(world, group, length))
            }
        }
    }

    /// Returns whether the files lack what `reason` of `settle` says.
    pub fn justifies_reason(&self, world: &World, reason: &IncompleteReason) -> bool {
        match reason {
            IncompleteReason::WithheldGroup(withheld) => match withheld.reason {
                WithholdingReason::NoStatement => self.lacks_stall(world, withheld.group),
                WithholdingReason::MissingAccounts(_) | WithholdingReason::MissingSales(_) => {
                    self.may_lack_records(world, withheld.group)
                }
                _ => false,
            },
            IncompleteReason::MissingVendor(vendor) => self.lacks_vendor(world, vendor.key),
            IncompleteReason::Stale(source) => self.is_stale(world, source),
            // A stall blocks a cloned ticket by a proof that may be in no file.
            IncompleteReason::UnexplainedBlocks(_) => !world.history.cloned_tickets.is_empty(),
            IncompleteReason::RepeatedReplacement(..) | IncompleteReason::UnlistedTickets(_) => false,
        }
    }

    /// Returns whether the files lack what `error` of `reissue` says.
    pub fn justifies_error(&self, world: &World, error: &MissingEvidence) -> bool {
        match *error {
            MissingEvidence::Stall(id) => self.lacks_stall(world, id),
            MissingEvidence::Vendor(_, key) => self.lacks_vendor(world, key),
            MissingEvidence::Account(id) | MissingEvidence::Sale(id) => self.may_lack_records(world, id),
        }
    }
}
