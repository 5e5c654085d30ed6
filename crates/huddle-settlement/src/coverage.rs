//! Finds the stalls and vendors whose sales the collected files may omit.
//!
//! A statement is *final* if no sale can follow it: its stall is closed, or the operator has declared it lost. For the
//! replacement of one ticket, a statement that shows its block is final too. Each stall that any file names needs a
//! final statement, and each listed vendor needs one that it signed, because only that lists its other stalls.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use huddle_ledger::VerifiedStatement;
use huddle_types::{GroupId, Name, PublicKey, TimestampMs};
use serde::Serialize;

use crate::vendors::VendorStalls;
use crate::{Settlement, Terms, Vendor, WithheldGroup, WithholdingReason};

/// A stall or a vendor that may have sold more than its files show.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct StaleSource {
    /// The stall or the vendor.
    #[serde(flatten)]
    pub id: SourceId,
    /// Its name.
    pub name: Name,
    /// The time of a stall's last known block, or of the export of a vendor's last statement.
    pub known_until_ms: TimestampMs,
}

/// What a [`StaleSource`] is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceId {
    /// A stall with no final statement.
    Stall(GroupId),
    /// A vendor that signed no final statement, or none since [`Terms::ended_at_ms`].
    Vendor(PublicKey),
}

impl fmt::Display for StaleSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = &self.name;
        match self.id {
            SourceId::Stall(group) => write!(formatter, "NOT CLOSED \"{name}\" ({group}): it may have later sales"),
            SourceId::Vendor(_) => write!(formatter, "STALE \"{name}\": the vendor may have a later stall"),
        }
    }
}

/// A vendor's last final statement. A stall that it opened later is in no list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct VendorStatement {
    /// The vendor.
    #[serde(flatten)]
    pub vendor: Vendor,
    /// The exporting device's clock, or the time of the last block in a file from before release 0.5.
    pub exported_at_ms: TimestampMs,
}

fn is_old_staff_file(statement: &VerifiedStatement) -> bool {
    !statement.genesis().is_v5() && !statement.is_customer_file()
}

/// Returns when the staff of its vendor exported `statement`, or `None` if it is anybody else's file.
fn get_vendor_export_time(statement: &VerifiedStatement) -> Option<TimestampMs> {
    (statement.get_known_stalls().map(|known| known.exported_at_ms))
        .or_else(|| is_old_staff_file(statement).then(|| statement.get_time_ms()))
}

pub(crate) struct Coverage<'a> {
    pub terms: &'a Terms,
    pub stalls: &'a VendorStalls,
    /// The ticket that is being replaced.
    pub lost_ticket: Option<&'a PublicKey>,
}

impl Coverage<'_> {
    pub fn is_final(&self, statement: &VerifiedStatement) -> bool {
        statement.is_closed() || self.terms.lost_groups.contains(statement.group()) || self.shows_block(statement)
    }

    fn shows_block(&self, statement: &VerifiedStatement) -> bool {
        self.lost_ticket.is_some_and(|key| statement.is_ticket_blocked(key))
    }

    /// Reports each expected stall that has no file, and each stall that counts as lost.
    pub fn report_stalls(
        &self,
        copies_by_group: &BTreeMap<GroupId, Vec<VerifiedStatement>>,
        settlement: &mut Settlement,
    ) {
        let registered = self.terms.registered_groups.iter().map(|&group| (group, Name::default()));
        let mut expected_groups = BTreeMap::new();
        expected_groups.extend(registered.chain(self.stalls.iter_named_groups()));
        let is_named = |group: &&GroupId| expected_groups.contains_key(group) || copies_by_group.contains_key(group);
        settlement.lost_stalls = self.terms.lost_groups.iter().filter(is_named).copied().collect();
        for (group, name) in expected_groups {
            if !copies_by_group.contains_key(&group) && !self.terms.lost_groups.contains(&group) {
                settlement.withheld_groups.push(WithheldGroup { group, name, reason: WithholdingReason::NoStatement });
            }
        }
    }

    /// Returns whether the terms list every payee, and each vendor exported one of `statements` after the event.
    pub fn excludes_unknown_stalls(&self, statements: &[VendorStatement]) -> bool {
        let Terms { vendors, registered_groups, ended_at_ms, .. } = self.terms;
        let confirming = statements.iter().filter(|each| ended_at_ms.is_some_and(|time| each.exported_at_ms >= time));
        let confirmed_keys = BTreeSet::from_iter(confirming.map(|each| each.vendor.key));
        !(vendors.is_empty() && registered_groups.is_empty())
            && vendors.iter().chain(self.stalls.iter_vendors()).all(|vendor| confirmed_keys.contains(&vendor.key))
    }

    /// Reports each listed vendor as missing, as stale or with its last final statement.
    pub fn report_vendors(
        &self,
        copies_by_group: &BTreeMap<GroupId, Vec<VerifiedStatement>>,
        settlement: &mut Settlement,
    ) {
        let mut reported_keys = BTreeSet::new();
        for vendor in self.terms.vendors.iter().filter(|vendor| reported_keys.insert(vendor.key)) {
            let groups = Vec::from_iter(self.stalls.iter_groups(&vendor.key));
            let copies = groups.iter().filter_map(|group| copies_by_group.get(group)).flatten();
            let exports = copies.clone().filter_map(|copy| Some((self.is_final(copy), get_vendor_export_time(copy)?)));
            let Some((is_final, exported_at_ms)) = exports.max() else {
                let has_lost_stall = groups.iter().any(|group| self.terms.lost_groups.contains(group));
                settlement.missing_vendors.extend((!has_lost_stall).then(|| vendor.clone()));
                continue;
            };
            if is_final {
                settlement.vendor_statements.push(VendorStatement { vendor: vendor.clone(), exported_at_ms });
            }
            let has_final_copy =
                |group| copies_by_group.get(group).into_iter().flatten().any(|copy| self.is_final(copy));
            let is_stale = if is_final {
                // A later stall inherits the blocks of the device that opens it.
                self.terms.ended_at_ms.is_some_and(|ended_at_ms| exported_at_ms < ended_at_ms)
                    && !copies.into_iter().any(|copy| copy.get_known_stalls().is_some() && self.shows_block(copy))
            } else {
                // Otherwise the stall itself is reported.
                groups.iter().all(|group| has_final_copy(group) || self.terms.lost_groups.contains(group))
            };
            settlement.stale_sources.extend(is_stale.then(|| StaleSource {
                id: SourceId::Vendor(vendor.key),
                name: vendor.name.clone(),
                known_until_ms: exported_at_ms,
            }));
        }
    }
}
