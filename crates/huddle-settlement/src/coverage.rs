//! Finds the stalls and vendors whose sales the collected files may omit.
//!
//! A statement is *final* if no sale can follow it: its stall is closed, or the operator has declared it lost. For the
//! replacement of one ticket, a statement that shows its block is final too. Each stall that any input names needs a
//! final statement, and each vendor that any input names needs one that it signed, because only that lists its other stalls.
//!
//! No clock dates that list. An *answer* is a statement that signs the operator's challenge, or for a replacement the
//! ticket's block, with its exporter's own key. Each device that opened a stall must answer, because only it knows what it opened next.
//! So must all other staff that a statement names, also in a lost stall: each can open a stall, and a standby does so
//! unasked. Only the operator's declaration that the device is lost replaces its answer.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use huddle_ledger::{Attestation, KnownStalls, VerifiedStatement};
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
    /// The time of a stall's last known block, or of the export of a vendor's last statement, by that device's clock.
    pub known_until_ms: TimestampMs,
    /// The vendor's stalls whose founders have not signed the challenge, or do not hold the block.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unanswered_stalls: Vec<GroupId>,
    /// The names of the vendor's other staff devices that have not answered, by key.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub unanswered_devices: BTreeMap<PublicKey, Name>,
    /// Those of the founders and other devices whose only answers lack the countersignature, as those of release 0.5.0 do.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub outdated_devices: BTreeSet<PublicKey>,
}

/// What a vendor has not answered: see the fields of [`StaleSource`].
#[derive(Default)]
struct MissingAnswers {
    stalls: Vec<GroupId>,
    devices: BTreeMap<PublicKey, Name>,
    outdated_devices: BTreeSet<PublicKey>,
}

/// What a [`StaleSource`] is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceId {
    /// A stall with no final statement.
    Stall(GroupId),
    /// A vendor that signed no final statement, or has not answered.
    Vendor(PublicKey),
}

impl fmt::Display for StaleSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = &self.name;
        match self.id {
            SourceId::Stall(group) => write!(
                formatter,
                "NOT CLOSED \"{name}\" ({group}): it may have later sales (--lost-stall if it cannot be closed or collected)"
            ),
            SourceId::Vendor(_) => {
                write!(formatter, "STALE \"{name}\": the vendor may have a later stall")?;
                for group in &self.unanswered_stalls {
                    write!(formatter, "; the till of {group} has not answered (--lost-stall if that device is gone)")?;
                }
                self.unanswered_devices.iter().try_for_each(|(key, name)| {
                    write!(
                        formatter,
                        "; the staff device \"{name}\" has not answered (collect its statement, or pass --lost-device {key} if it cannot save one)"
                    )
                })?;
                match self.outdated_devices.len() {
                    0 => Ok(()),
                    count => write!(
                        formatter,
                        "; but {count} of those devices answered without their own signature, as release 0.5.0 does: upgrade Huddle there, and collect again"
                    ),
                }
            }
        }
    }
}

fn is_countersigned(statement: &VerifiedStatement) -> bool {
    statement.get_known_stalls().is_some_and(KnownStalls::is_countersigned)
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

    /// Reports each expected stall that has no file, and each stall and device that counts as lost.
    pub fn report_stalls(
        &self,
        copies_by_group: &BTreeMap<GroupId, Vec<VerifiedStatement>>,
        settlement: &mut Settlement,
    ) {
        let Terms { registered_groups, paid_groups, issued_top_ups, .. } = self.terms;
        let listed = registered_groups.iter().chain(paid_groups).chain(issued_top_ups.iter().map(|each| &each.group));
        let mut expected_groups = BTreeMap::new();
        expected_groups.extend(listed.map(|&group| (group, Name::default())).chain(self.stalls.iter_named_groups()));
        let is_named = |group: &&GroupId| expected_groups.contains_key(group) || copies_by_group.contains_key(group);
        settlement.lost_stalls = self.terms.lost_groups.iter().filter(is_named).copied().collect();
        if !self.terms.lost_devices.is_empty() {
            let staff = copies_by_group.values().flatten().flat_map(VerifiedStatement::list_other_staff);
            let named_keys = BTreeSet::from_iter(staff.map(|(key, _)| key).chain(self.stalls.iter_founders()));
            settlement.lost_devices = self.terms.lost_devices.intersection(&named_keys).copied().collect();
        }
        for (group, name) in expected_groups {
            if !copies_by_group.contains_key(&group) && !self.terms.lost_groups.contains(&group) {
                settlement.withheld_groups.push(WithheldGroup { group, name, reason: WithholdingReason::NoStatement });
            }
        }
    }

    /// Returns whether the terms list the vendors and have a challenge for them, or else list the stalls of an event without vendors.
    pub fn excludes_unknown_stalls(&self) -> bool {
        let Terms { vendors, registered_groups, challenge, .. } = self.terms;
        if vendors.is_empty() {
            !registered_groups.is_empty() && self.stalls.iter_vendors().next().is_none()
        } else {
            challenge.is_some()
        }
    }

    fn requires_answers(&self) -> bool {
        self.lost_ticket.map_or(self.terms.challenge.is_some(), |key| self.terms.blocked_tickets.contains(key))
    }

    /// Returns whether the exporter of `statement` holds the block of the lost ticket, or else has signed the challenge.
    fn is_answer(&self, statement: &VerifiedStatement) -> bool {
        let Some(known_stalls) = statement.get_known_stalls() else { return false };
        let is_attested = |attestation: &Attestation| match self.lost_ticket {
            Some(key) => attestation.blocked_tickets.contains(key),
            None => attestation.challenge == self.terms.challenge,
        };
        self.shows_block(statement) || known_stalls.get_attestation().is_some_and(is_attested)
    }

    /// Returns the devices that have answered with their own keys in `copies`, which name `device_count` devices.
    fn list_answering_devices(&self, copies: &[&VerifiedStatement], device_count: usize) -> BTreeSet<PublicKey> {
        // The files of release 0.5 have no countersignature. A vendor's only device has nobody to answer in its name.
        let is_old_challenge =
            self.lost_ticket.is_none() && self.terms.challenge.is_some_and(|each| !each.requires_countersignature());
        let is_from_exporter =
            |copy: &VerifiedStatement| device_count <= 1 || is_old_challenge || is_countersigned(copy);
        let answers = copies.iter().filter(|copy| self.is_answer(copy) && is_from_exporter(copy));
        answers.filter_map(|copy| copy.get_exporter()).collect()
    }

    /// Returns whether declaring the stall `group` lost in this run declares its `founder` lost too. An earlier declaration says
    /// nothing about a device that must answer now, and a till that has exported its archive has outlived that stall.
    fn is_till_lost(&self, (group, founder): (GroupId, PublicKey), copies: &[&VerifiedStatement]) -> bool {
        let is_own_archive = |copy: &&VerifiedStatement| {
            *copy.group() == group
                && !copy.genesis().is_v5()
                && copy.get_exporter() == Some(founder)
                && is_countersigned(copy)
        };
        self.terms.newly_lost_groups.contains(&group) && !copies.iter().any(is_own_archive)
    }

    /// Returns `None` if `vendor` has answered, and otherwise the founders and other staff that have not. `copies` are its files.
    /// Adds each till that counts as lost with its stall to `lost_devices`.
    fn find_missing_answers(
        &self,
        vendor: &Vendor,
        copies: &[&VerifiedStatement],
        lost_devices: &mut Vec<PublicKey>,
    ) -> Option<MissingAnswers> {
        let last_stalls = self.stalls.list_last_stalls(&vendor.key);
        let mut staff = Vec::from_iter(copies.iter().flat_map(|copy| copy.list_other_staff()));
        let staff_keys = BTreeSet::from_iter(staff.iter().map(|&(key, _)| key));
        let keys = BTreeSet::from_iter(last_stalls.iter().map(|&(_, key)| key).chain(staff_keys.iter().copied()));
        let answering_keys = self.list_answering_devices(copies, keys.len());
        let is_missing = |key: &PublicKey| !answering_keys.contains(key) && !self.terms.lost_devices.contains(key);
        let mut missing = MissingAnswers::default();
        for &(group, founder) in last_stalls.iter().filter(|(_, key)| is_missing(key) && !staff_keys.contains(key)) {
            let own_stalls = last_stalls.iter().filter(|(_, key)| *key == founder);
            let is_lost = |group: &GroupId| self.terms.lost_groups.contains(group);
            if !is_lost(&group) {
                missing.stalls.push(group);
            } else if !own_stalls.clone().any(|&stall| self.is_till_lost(stall, copies)) {
                staff.push((founder, "till".parse().expect("the name is valid")));
            } else if own_stalls.clone().all(|(group, _)| is_lost(group)) && !lost_devices.contains(&founder) {
                lost_devices.push(founder);
            }
        }
        for (key, name) in staff.into_iter().filter(|(key, _)| is_missing(key)) {
            // The least name is kept, so that the order of the files has no effect.
            if missing.devices.get(&key).is_none_or(|kept_name| name.as_str() < kept_name.as_str()) {
                missing.devices.insert(key, name);
            }
        }
        let is_unanswered = |key: &PublicKey| {
            missing.devices.contains_key(key)
                || last_stalls.iter().any(|(group, founder)| founder == key && missing.stalls.contains(group))
        };
        let exporters = copies.iter().filter(|copy| self.is_answer(copy)).filter_map(|copy| copy.get_exporter());
        missing.outdated_devices = exporters.filter(is_unanswered).collect();
        // Staff who have outlived a lost till may have reopened its stall.
        let is_lost = |key: PublicKey| lost_devices.contains(&key) || self.terms.lost_devices.contains(&key);
        let has_other_staff = (copies.iter().filter(|copy| copy.get_known_stalls().is_some()))
            .any(|copy| !copy.get_exporter().is_some_and(is_lost));
        let has_answer = copies.iter().any(|copy| self.is_answer(copy));
        (!missing.stalls.is_empty() || !missing.devices.is_empty() || !has_answer && has_other_staff).then_some(missing)
    }

    /// Reports each vendor that is unlisted, missing, lost or stale. It must follow [`Self::report_stalls`].
    pub fn report_vendors(
        &self,
        copies_by_group: &BTreeMap<GroupId, Vec<VerifiedStatement>>,
        settlement: &mut Settlement,
    ) {
        let mut reported_keys = BTreeSet::new();
        let mut vendors = Vec::from_iter(self.terms.vendors.iter().filter(|vendor| reported_keys.insert(vendor.key)));
        let listed_count = vendors.len();
        vendors.extend(self.stalls.iter_vendors().filter(|vendor| reported_keys.insert(vendor.key)));
        settlement.unlisted_vendors = vendors[listed_count..].iter().copied().cloned().collect();
        for vendor in vendors {
            let groups = Vec::from_iter(self.stalls.iter_groups(&vendor.key));
            let copies = Vec::from_iter(groups.iter().filter_map(|group| copies_by_group.get(group)).flatten());
            let exports = copies.iter().filter_map(|copy| Some((self.is_final(copy), get_vendor_export_time(copy)?)));
            let export = exports.max();
            // Without a list of vendors the leftovers are provisional anyway, and a customer's files may be all that is settled.
            let is_missing = export.is_none() && !groups.iter().any(|group| self.terms.lost_groups.contains(group));
            if is_missing && listed_count > 0 {
                if !self.terms.lost_vendors.contains(&vendor.key) {
                    settlement.missing_vendors.push(vendor.clone());
                    continue;
                }
                settlement.lost_vendors.push(vendor.clone());
            }
            let is_final_stall = |group: &GroupId| {
                self.terms.lost_groups.contains(group)
                    || copies_by_group.get(group).into_iter().flatten().any(|copy| self.is_final(copy))
            };
            let has_final_export = export.is_some_and(|(is_final, _)| is_final);
            let missing_answers = if !has_final_export && !groups.iter().all(is_final_stall) {
                // The stall itself is reported.
                None
            } else if self.requires_answers() {
                self.find_missing_answers(vendor, &copies, &mut settlement.lost_devices)
            } else {
                (export.is_some() && !has_final_export).then(MissingAnswers::default)
            };
            settlement.stale_sources.extend(missing_answers.map(|missing| StaleSource {
                id: SourceId::Vendor(vendor.key),
                name: vendor.name.clone(),
                known_until_ms: export.map_or(0, |(_, exported_at_ms)| exported_at_ms),
                unanswered_stalls: missing.stalls,
                unanswered_devices: missing.devices,
                outdated_devices: missing.outdated_devices,
            }));
        }
        self.assign_unnamed_stall(settlement);
    }

    /// No file ties a stall that was never collected to its vendor. If the operator declares exactly one such stall lost, and
    /// exactly one vendor is missing, that declaration can have no other purpose.
    fn assign_unnamed_stall(&self, settlement: &mut Settlement) {
        let unnamed =
            Vec::from_iter(self.terms.unrecorded_lost_groups.iter().filter(|id| !settlement.lost_stalls.contains(id)));
        if let ([_], [vendor]) = (&unnamed[..], &settlement.missing_vendors[..])
            && self.stalls.iter_groups(&vendor.key).next().is_none()
        {
            settlement.lost_vendors.append(&mut settlement.missing_vendors);
        }
    }
}
