//! The content of the device store, and the one rule by which two copies of it are merged.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use huddle_engine::{HeldTicket, TicketUsage};
use huddle_ledger::{Proof, verify_proof_file};
use huddle_types::{
    Amount, BlockSegment, DirectVerifier, DoubleDrawProof, EntryTag, Fingerprint, Genesis, GroupId, Item, LineageId,
    PaymentSource, PublicKey, Rejection, TicketRevocation, TimestampMs, codec,
};
use serde::{Deserialize, Serialize};

use crate::block_store::BlockStore;
use crate::customer::{CustomerTables, Progress, PurchaseRecord, TopUpRecord, VisitRecord, VisitState};

/// The hash of a submission's id, or the tag of its entry.
pub(crate) type SubmissionFingerprint = [u8; 6];
/// The keys of a ticket's issuer and of the ticket.
type TicketKeys = (PublicKey, PublicKey);

/// One row of a table. No row is ever deleted. The encoding is stored, so variants can only be appended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Row {
    /// By the ticket's key.
    Ticket(PublicKey, TicketRecord),
    Submission(GroupId, SubmissionFingerprint),
    WithdrawnTag(GroupId, EntryTag),
    /// The vendor of a group that has run on this device, or `None` if the group has no vendor identity.
    GroupVendor(GroupId, Option<PublicKey>),
    Stall(GroupId, Box<StallRecord>),
    /// The stall that this device last opened, reopened, joined or took over. A later choice has a higher `sequence`.
    CurrentStall {
        vendor: PublicKey,
        sequence: u64,
        group_id: GroupId,
    },
    Revocation(Box<TicketRevocation>),
    DoubleDrawProof(Box<DoubleDrawProof>),
    /// The statement which shows that the group gave ticket value back, or that it closed without a sale.
    Evidence(GroupId, String),
    /// The group has run on another device, whose later submissions this store lacks.
    ImportedGroup(GroupId),
    /// The archive is from a backup that another device made under a release before 0.5, so it may lack submissions.
    MovedArchive(GroupId),
    /// Another device has held this key, and may have made purchases that this store lacks.
    ImportedKey,
    Visit(GroupId, Box<VisitRecord>),
    Purchase(GroupId, Box<PurchaseRecord>),
    TopUp(Box<TopUpRecord>),
    /// The user has confirmed that this [`Self::MovedArchive`] of release 0.1 is the latest copy.
    ConfirmedArchive(GroupId),
    BlockSegment(Box<BlockSegment>),
    /// The ledger of a stall of `issuer` blocks a ticket, in a record that this device did not hold.
    BlockedFingerprint {
        issuer: PublicKey,
        group_id: GroupId,
        fingerprint: Fingerprint,
    },
    StallEnd(GroupId, StallEnd),
    /// The most complete statement of the stall that its staff have saved from this device. It has length 0 before the first.
    SavedStatement(GroupId, StatementExtent),
    /// The lineage and the generation of a group that has run on this device.
    Lineage(GroupId, LineageId, u8),
    /// This device's own stall has run under a release that writes [`Self::StallEnd`], which 0.5.0 does not.
    TrackedStall(GroupId),
    /// How often a device of this key has been retired. The export of a retired device thus always holds a new row.
    RetirementCount(u64),
}

/// How the part of this device in a stall of whose staff it was has ended. A later variant replaces an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum StallEnd {
    /// The device has left, and may have joined again since.
    Left,
    /// The device has left this failover stall and its origin, and has joined the origin again as new staff.
    LeftBeforeRejoin,
    Dissolved,
}

/// How much of its stall a statement proves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StatementExtent {
    pub log_length: u64,
    /// The sale requests and archived accounts that it lacks.
    pub missing_count: u64,
}

impl StatementExtent {
    fn get_rank(self) -> (u64, Reverse<u64>) {
        (self.log_length, Reverse(self.missing_count))
    }
}

/// What a restore of the data directory must not take back from a ticket.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TicketRecord {
    /// The highest signed offset so far. A copy with a higher one is newer than this record.
    pub max_signed_end: Amount,
    /// Includes the offsets that are reserved for a purchase whose entry its group's store may still lack.
    pub usage: TicketUsage,
    pub is_unverified: bool,
    pub is_unconfirmed: bool,
    pub is_blocked: bool,
}

/// A stall of whose staff this device is or was.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StallRecord {
    pub vendor: PublicKey,
    pub previous_group: Option<GroupId>,
    pub created_ms: TimestampMs,
    /// Whether this device's key founded the stall.
    pub is_till: bool,
    /// `None` if release 0.4 recorded the stall, and its store has not opened since.
    pub genesis: Option<Genesis>,
}

#[derive(Default)]
pub(crate) struct Tables {
    tickets: BTreeMap<PublicKey, TicketRecord>,
    submissions: BTreeMap<GroupId, BTreeSet<SubmissionFingerprint>>,
    withdrawn_tags: BTreeSet<(GroupId, [u8; 6])>,
    group_vendors: BTreeMap<GroupId, Option<PublicKey>>,
    stalls: BTreeMap<GroupId, StallRecord>,
    current_stalls: BTreeMap<PublicKey, (u64, GroupId)>,
    revocations: BTreeMap<TicketKeys, TicketRevocation>,
    proofs: BTreeMap<TicketKeys, DoubleDrawProof>,
    evidence: BTreeMap<GroupId, String>,
    imported_groups: BTreeSet<GroupId>,
    moved_archives: BTreeSet<GroupId>,
    confirmed_archives: BTreeSet<GroupId>,
    is_key_imported: bool,
    lineages: BTreeMap<GroupId, (LineageId, u8)>,
    stall_ends: BTreeMap<GroupId, StallEnd>,
    pub tracked_stalls: BTreeSet<GroupId>,
    pub retirement_count: u64,
    pub saved_statements: BTreeMap<GroupId, StatementExtent>,
    pub blocks: BlockStore,
    pub customer: CustomerTables,
}

impl Row {
    /// Returns `None` unless `item` blocks a ticket.
    pub fn from_ticket_block(item: Item) -> Option<Self> {
        match item {
            Item::RevokeTicket(revocation) => Some(Self::Revocation(revocation)),
            Item::BlockTicket(proof) => Some(Self::DoubleDrawProof(proof)),
            _ => None,
        }
    }

    /// Returns whether it holds a receipt. Only such rows are both large and many.
    pub fn is_answered_purchase(&self) -> bool {
        matches!(self, Self::Purchase(_, record) if record.get_result().is_some())
    }

    /// Returns bytes that are equal exactly for rows of which one replaces the other. The first is the variant's index.
    pub fn encode_key(&self) -> Vec<u8> {
        match self {
            Self::Ticket(key, _) => codec::encode(&(0u8, key)),
            Self::Submission(group_id, fingerprint) => codec::encode(&(1u8, group_id, fingerprint)),
            Self::WithdrawnTag(group_id, tag) => codec::encode(&(2u8, group_id, tag)),
            Self::GroupVendor(group_id, _) => codec::encode(&(3u8, group_id)),
            Self::Stall(group_id, _) => codec::encode(&(4u8, group_id)),
            Self::CurrentStall { vendor, .. } => codec::encode(&(5u8, vendor)),
            Self::Revocation(revocation) => codec::encode(&(6u8, revocation.issuer, revocation.key)),
            Self::DoubleDrawProof(proof) => codec::encode(&(7u8, proof.ticket.issuer, proof.ticket.key)),
            Self::Evidence(group_id, _) => codec::encode(&(8u8, group_id)),
            Self::ImportedGroup(group_id) => codec::encode(&(9u8, group_id)),
            Self::MovedArchive(group_id) => codec::encode(&(10u8, group_id)),
            Self::Lineage(group_id, ..) => codec::encode(&(20u8, group_id)),
            Self::ImportedKey => codec::encode(&11u8),
            Self::Visit(group_id, _) => codec::encode(&(12u8, group_id)),
            Self::Purchase(group_id, record) => codec::encode(&(13u8, group_id, &record.id)),
            Self::TopUp(record) => {
                codec::encode(&(14u8, record.top_up.group, record.top_up.deposit.signed_total.series))
            }
            Self::ConfirmedArchive(group_id) => codec::encode(&(15u8, group_id)),
            Self::BlockSegment(segment) => codec::encode(&(16u8, segment.compute_id())),
            Self::BlockedFingerprint { group_id, fingerprint, .. } => codec::encode(&(17u8, group_id, fingerprint)),
            Self::StallEnd(group_id, _) => codec::encode(&(18u8, group_id)),
            Self::SavedStatement(group_id, _) => codec::encode(&(19u8, group_id)),
            Self::TrackedStall(group_id) => codec::encode(&(21u8, group_id)),
            Self::RetirementCount(_) => codec::encode(&22u8),
        }
    }
}

impl TicketRecord {
    /// Returns the record of `held`, whose last one was `previous`.
    pub fn from_ticket(held: &HeldTicket, previous: Option<&Self>) -> Self {
        Self {
            max_signed_end: held.get_signed_end().max(previous.map_or(0, |record| record.max_signed_end)),
            usage: held.usage.clone(),
            is_unverified: held.is_unverified,
            is_unconfirmed: held.is_unconfirmed,
            is_blocked: held.is_blocked,
        }
    }

    pub fn apply_to_ticket(&self, held: &mut HeldTicket) {
        (held.usage, held.is_unverified, held.is_unconfirmed, held.is_blocked) =
            (self.usage.clone(), self.is_unverified, self.is_unconfirmed, self.is_blocked);
    }

    /// Takes the usage of `copy` if that has signed or got back more, which happens only after a rollback of the state directory.
    pub fn adopt_newer_usage(&mut self, copy: &Self) {
        if (copy.max_signed_end, copy.usage.sum_sale_returns()) > (self.max_signed_end, self.usage.sum_sale_returns()) {
            (self.max_signed_end, self.usage) = (copy.max_signed_end, copy.usage.clone());
        }
    }
}

impl StallRecord {
    /// Returns `None` unless `genesis` has a vendor identity.
    pub fn from_genesis(genesis: &Genesis, own_key: &PublicKey) -> Option<Self> {
        let proof = genesis.extension.vendor.as_ref()?;
        Some(Self {
            vendor: proof.key,
            previous_group: genesis.get_replaced_stall(),
            created_ms: genesis.created_ms,
            is_till: genesis.founder == *own_key,
            genesis: Some(genesis.clone()),
        })
    }
}

/// Returns the log length that the proof file `statement` proves, or `None` if it does not verify.
fn verify_log_length(statement: &str) -> Option<u64> {
    match verify_proof_file(statement.as_bytes(), None, &DirectVerifier) {
        Ok(Proof::Statement(statement)) => Some(statement.log().length()),
        _ => None,
    }
}

/// Returns whether `map` has changed.
fn replace_value<K: Ord, V: Clone + PartialEq>(map: &mut BTreeMap<K, V>, key: K, value: &V) -> bool {
    map.insert(key, value.clone()).as_ref() != Some(value)
}

impl Tables {
    pub(super) fn from_rows<'a>(rows: impl IntoIterator<Item = &'a Row>) -> Self {
        let mut tables = Self::default();
        rows.into_iter().for_each(|row| _ = tables.insert_row(row));
        tables
    }

    /// Inserts `row`, or replaces the one with its key. Returns whether that is a change.
    pub(super) fn insert_row(&mut self, row: &Row) -> bool {
        match row {
            Row::Ticket(key, record) => replace_value(&mut self.tickets, *key, record),
            Row::Submission(group_id, fingerprint) => {
                self.submissions.entry(*group_id).or_default().insert(*fingerprint)
            }
            Row::WithdrawnTag(group_id, tag) => self.withdrawn_tags.insert((*group_id, tag.0)),
            Row::GroupVendor(group_id, vendor) => replace_value(&mut self.group_vendors, *group_id, vendor),
            Row::Stall(group_id, record) => replace_value(&mut self.stalls, *group_id, record),
            Row::CurrentStall { vendor, sequence, group_id } => {
                replace_value(&mut self.current_stalls, *vendor, &(*sequence, *group_id))
            }
            Row::Revocation(order) => replace_value(&mut self.revocations, (order.issuer, order.key), order),
            Row::DoubleDrawProof(proof) => {
                replace_value(&mut self.proofs, (proof.ticket.issuer, proof.ticket.key), proof)
            }
            Row::Evidence(group_id, statement) => replace_value(&mut self.evidence, *group_id, statement),
            Row::ImportedGroup(group_id) => self.imported_groups.insert(*group_id),
            Row::MovedArchive(group_id) => self.moved_archives.insert(*group_id),
            Row::ConfirmedArchive(group_id) => self.confirmed_archives.insert(*group_id),
            Row::Lineage(group_id, id, generation) => replace_value(&mut self.lineages, *group_id, &(*id, *generation)),
            Row::ImportedKey => !std::mem::replace(&mut self.is_key_imported, true),
            Row::Visit(group_id, record) => replace_value(&mut self.customer.visits, *group_id, record),
            Row::Purchase(group_id, record) => self.customer.insert_purchase(*group_id, record),
            Row::TopUp(record) => self.customer.insert_top_up(record),
            Row::BlockSegment(segment) => self.blocks.insert_segment(segment),
            Row::BlockedFingerprint { issuer, group_id, fingerprint } => {
                self.blocks.insert_fingerprint(*issuer, *group_id, *fingerprint)
            }
            Row::StallEnd(group_id, end) => replace_value(&mut self.stall_ends, *group_id, end),
            Row::SavedStatement(group_id, extent) => replace_value(&mut self.saved_statements, *group_id, extent),
            Row::TrackedStall(group_id) => self.tracked_stalls.insert(*group_id),
            Row::RetirementCount(count) => std::mem::replace(&mut self.retirement_count, *count) != *count,
        }
    }

    /// Merges `row`, and returns the row that has changed.
    pub(super) fn merge_row(&mut self, row: Row) -> Option<Row> {
        self.resolve_row(row).filter(|row| self.insert_row(row))
    }

    /// Returns the row to insert for `row`, which may be stale or from another device. Each table is a union, and the
    /// later of two rows with one key prevails. A ticket that only the other copy has may have been spent there since, and
    /// so becomes unverified.
    pub(super) fn resolve_row(&self, mut row: Row) -> Option<Row> {
        let is_later = match &mut row {
            Row::Ticket(key, record) => {
                let unverified = || TicketRecord { is_unverified: true, ..record.clone() };
                let mut merged = self.tickets.get(key).cloned().unwrap_or_else(unverified);
                merged.adopt_newer_usage(record);
                *record = merged;
                true
            }
            Row::Submission(group_id, fingerprint) => {
                self.submissions.get(group_id).is_none_or(|recorded| !recorded.contains(fingerprint))
            }
            Row::WithdrawnTag(..) | Row::GroupVendor(..) | Row::Lineage(..) | Row::TrackedStall(_) => true,
            Row::RetirementCount(count) => self.retirement_count < *count,
            Row::BlockSegment(segment) => self.blocks.find_segment(&segment.compute_id()).is_none(),
            Row::BlockedFingerprint { issuer, group_id, fingerprint } => {
                !self.blocks.contains_fingerprint(issuer, group_id, fingerprint)
            }
            Row::StallEnd(group_id, end) => self.get_stall_end(*group_id) < Some(*end),
            Row::SavedStatement(group_id, extent) => {
                self.saved_statements.get(group_id).is_none_or(|own| own.get_rank() < extent.get_rank())
            }
            Row::ImportedGroup(_) | Row::MovedArchive(_) | Row::ImportedKey | Row::ConfirmedArchive(_) => true,
            Row::Visit(group_id, record) => {
                self.customer.visits.get(group_id).is_none_or(|own| own.revision < record.revision)
            }
            Row::Purchase(group_id, record) => {
                let own = self.customer.get_purchases(*group_id).by_id.get(&record.id);
                // The other device may have withdrawn it since.
                if own.is_none() && record.progress == Progress::Unsigned {
                    **record = record.withdraw(Rejection::StoreRestored, record.submitted_ms);
                }
                own.is_none_or(|own| own.get_rank() < record.get_rank())
            }
            Row::TopUp(record) => {
                record.foreign_use = None;
                let top_ups = &self.customer.get_purchases(record.top_up.group).top_ups;
                !top_ups.contains_key(&record.top_up.deposit.signed_total.series)
            }
            Row::Stall(group_id, record) => {
                self.stalls.get(group_id).is_none_or(|own| own.genesis.is_none() && record.genesis.is_some())
            }
            Row::CurrentStall { vendor, sequence, .. } => {
                self.current_stalls.get(vendor).is_none_or(|(own_sequence, _)| own_sequence < sequence)
            }
            Row::Revocation(order) => !self.revocations.contains_key(&(order.issuer, order.key)),
            Row::DoubleDrawProof(proof) => !self.proofs.contains_key(&(proof.ticket.issuer, proof.ticket.key)),
            Row::Evidence(group_id, statement) => (self.evidence.get(group_id))
                .is_none_or(|own| own != statement && verify_log_length(own) < verify_log_length(statement)),
        };
        is_later.then_some(row)
    }

    /// Merges the `rows` of the export, and returns those that have changed. A group or a submission that only the export
    /// has shows that the group has run on another device.
    pub(super) fn import_rows(&mut self, rows: Vec<Row>) -> Vec<Row> {
        let mut changed_rows = Vec::new();
        for row in rows {
            let Some(row) = self.merge_row(row) else { continue };
            if let Row::GroupVendor(group_id, _)
            | Row::Submission(group_id, _)
            | Row::Purchase(group_id, _)
            | Row::Visit(group_id, _) = row
            {
                changed_rows.extend(self.merge_row(Row::ImportedGroup(group_id)));
            }
            changed_rows.push(row);
        }
        if changed_rows.iter().any(|row| matches!(row, Row::Purchase(..))) {
            changed_rows.extend(self.credit_sale_returns());
        }
        changed_rows
    }

    /// Raises the sale returns of each ticket to what the purchases prove, and returns the rows that have changed. A merge
    /// may take a refund from one copy and the ticket's usage from the other.
    fn credit_sale_returns(&mut self) -> Vec<Row> {
        let mut returns = BTreeMap::<PublicKey, Amount>::new();
        for (.., record) in self.customer.iter_latest_purchases(u64::MAX) {
            let Some(terms) = record.get_request().map(|request| &request.terms) else { continue };
            for (draw, amount) in terms.draws.iter().zip(terms.split_refunds(record.get_returned_amount())) {
                if let PaymentSource::Ticket(key) = draw.source
                    && self.tickets.get(&key).is_some_and(|ticket| draw.get_range().end <= ticket.max_signed_end)
                {
                    *returns.entry(key).or_default() += amount;
                }
            }
        }
        let credit_ticket = |(key, amount): (PublicKey, Amount)| {
            let record = self.tickets.get_mut(&key)?;
            let uncredited = amount.checked_sub(record.usage.sum_sale_returns()).filter(|&amount| amount > 0)?;
            record.usage.add_sale_return(uncredited);
            Some(Row::Ticket(key, record.clone()))
        };
        returns.into_iter().filter_map(credit_ticket).collect()
    }

    /// Also returns those of the tickets whose secrets a restore has removed.
    pub fn get_ticket_records(&self) -> &BTreeMap<PublicKey, TicketRecord> {
        &self.tickets
    }

    /// Iterates over the groups for which one of `fingerprints` is recorded.
    pub fn iter_submission_groups(&self, fingerprints: &[SubmissionFingerprint]) -> impl Iterator<Item = GroupId> {
        let has_match = |recorded: &BTreeSet<_>| fingerprints.iter().any(|fingerprint| recorded.contains(fingerprint));
        self.submissions.iter().filter(move |(_, recorded)| has_match(recorded)).map(|(&group_id, _)| group_id)
    }

    pub fn is_group_imported(&self, group_id: GroupId) -> bool {
        self.imported_groups.contains(&group_id)
    }

    pub fn get_lineages(&self) -> &BTreeMap<GroupId, (LineageId, u8)> {
        &self.lineages
    }

    pub fn is_key_imported(&self) -> bool {
        self.is_key_imported
    }

    /// Iterates over the listed stalls that another device of the key has visited, and may have paid since.
    pub fn iter_unsynced_visits(&self) -> impl Iterator<Item = GroupId> {
        self.imported_groups.iter().copied().filter(|&group_id| self.is_visit_listed(group_id))
    }

    pub fn is_visit_listed(&self, group_id: GroupId) -> bool {
        self.customer.visits.get(&group_id).is_some_and(|visit| visit.state != VisitState::Deleted)
    }

    /// Returns the row of the visit `group_id` after `update`, if that changes it.
    pub fn build_visit_row(&self, group_id: GroupId, update: impl FnOnce(&mut VisitRecord)) -> Option<Row> {
        let stored = self.customer.visits.get(&group_id)?;
        let mut record = stored.clone();
        update(&mut record);
        (record != *stored)
            .then(|| Row::Visit(group_id, Box::new(VisitRecord { revision: stored.revision + 1, ..record })))
    }

    pub fn is_archive_moved(&self, group_id: GroupId) -> bool {
        self.moved_archives.contains(&group_id) && !self.confirmed_archives.contains(&group_id)
    }

    /// Returns whether `group_id` has run under release 0.5 or later.
    pub fn has_group(&self, group_id: GroupId) -> bool {
        self.group_vendors.contains_key(&group_id)
    }

    pub fn is_tag_withdrawn(&self, group_id: GroupId, tag: EntryTag) -> bool {
        self.withdrawn_tags.contains(&(group_id, tag.0))
    }

    /// Returns whether `group_id` is a stall of `vendor`, or `None` if it last ran under a release before 0.5.
    pub fn is_stall_of_vendor(&self, group_id: GroupId, vendor: PublicKey) -> Option<bool> {
        self.group_vendors.get(&group_id).map(|recorded| *recorded == Some(vendor))
    }

    /// Returns the known stalls of `vendor`.
    pub fn list_stalls(&self, vendor: PublicKey) -> BTreeMap<GroupId, StallRecord> {
        let stalls = self.stalls.iter().filter(|(_, record)| record.vendor == vendor);
        stalls.map(|(&group_id, record)| (group_id, record.clone())).collect()
    }

    pub fn has_held_takings(&self, group_id: GroupId) -> bool {
        self.saved_statements.contains_key(&group_id) || self.stalls.contains_key(&group_id)
    }

    pub fn get_stall_end(&self, group_id: GroupId) -> Option<StallEnd> {
        self.stall_ends.get(&group_id).copied()
    }

    pub fn get_current_stall(&self, vendor: PublicKey) -> Option<GroupId> {
        self.current_stalls.get(&vendor).map(|&(_, group_id)| group_id)
    }

    /// Returns the row that makes `group_id` the current stall of `vendor`, unless it is.
    pub fn build_current_stall_row(&self, vendor: PublicKey, group_id: GroupId) -> Option<Row> {
        let current = self.current_stalls.get(&vendor);
        let sequence = current.map_or(0, |(sequence, _)| sequence + 1);
        current.is_none_or(|&(_, id)| id != group_id).then_some(Row::CurrentStall { vendor, sequence, group_id })
    }

    pub fn get_revocations(&self) -> &BTreeMap<TicketKeys, TicketRevocation> {
        &self.revocations
    }

    /// Returns whether the store holds any block of a ticket of `issuer`.
    pub fn has_blocks(&self, issuer: &PublicKey) -> bool {
        let keys = (*issuer, PublicKey([0; 32]))..=(*issuer, PublicKey([u8::MAX; 32]));
        self.blocks.has_issuer(issuer)
            || self.revocations.range(keys.clone()).next().is_some()
            || self.proofs.range(keys).next().is_some()
    }

    pub fn get_double_draw_proofs(&self) -> &BTreeMap<TicketKeys, DoubleDrawProof> {
        &self.proofs
    }

    pub fn get_evidence(&self) -> &BTreeMap<GroupId, String> {
        &self.evidence
    }
}
