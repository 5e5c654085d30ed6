//! Finds tickets that were drawn twice among the device's groups, and submits each proof to its other groups.
//! It carries the issuers' orders to block a ticket likewise.
//!
//! After a restart, the groups' stores give the same proofs again. Staff also store those of their stalls' issuers in the
//! [`DeviceStore`], for the stalls that follow a deleted or lost one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use huddle_engine::{Engine, Phase, TicketStore};
use huddle_ledger::DrawIndex;
use huddle_types::{DirectVerifier, DoubleDrawProof, GroupId, Instant, Item, PublicKey, TicketRevocation};

use crate::context::Context;
use crate::device_store::{DeviceStore, Durability, Row};
use crate::error::Result;
use crate::group::Group;

const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the index to a few megabytes. Settlement finds the double draws that a device misses.
const MAX_INDEXED_TICKETS: usize = 8192;

/// What a group's draws and proofs depend on.
type Revision = (Phase, u64, u64, u64);

pub(crate) struct ProofCarrier {
    store: Arc<DeviceStore>,
    index: DrawIndex,
    proofs: BTreeMap<(PublicKey, PublicKey), DoubleDrawProof>,
    revocations: BTreeMap<(PublicKey, PublicKey), TicketRevocation>,
    revisions: BTreeMap<GroupId, Revision>,
    /// Like `revisions`, for [`Self::scan_own_stall`].
    stall_revisions: BTreeMap<GroupId, Revision>,
    /// The issuers whose proofs and revocations are stored.
    stall_issuers: BTreeSet<PublicKey>,
    /// How many of those are in the store. None is ever removed.
    saved_count: usize,
    next_scan_time: Instant,
}

impl ProofCarrier {
    /// Returns a carrier of the proofs and revocations in `store`.
    pub fn load_blocks(store: &Arc<DeviceStore>) -> Self {
        let tables = store.lock_tables();
        let (revocations, proofs) = (tables.get_revocations().clone(), tables.get_double_draw_proofs().clone());
        let stall_issuers = revocations.keys().chain(proofs.keys()).map(|&(issuer, _)| issuer).collect();
        let (index, revisions, stall_revisions, next_scan_time) = Default::default();
        let (store, saved_count) = (store.clone(), revocations.len() + proofs.len());
        Self {
            store,
            index,
            proofs,
            revocations,
            revisions,
            stall_revisions,
            stall_issuers,
            saved_count,
            next_scan_time,
        }
    }

    /// Stores the proofs and revocations of the issuers of this device's stalls, if `store` lacks any.
    pub fn save_blocks(&mut self, store: &DeviceStore) -> Result<()> {
        let items = self.list_items(|issuer, _| self.stall_issuers.contains(issuer));
        let item_count = items.len();
        if item_count > self.saved_count {
            store.commit_new_rows(items.into_iter().filter_map(Row::from_ticket_block), Durability::Synced)?;
            self.saved_count = item_count;
        }
        Ok(())
    }

    /// Stores the verified `revocations` from the issuer of one of this device's stalls.
    pub fn save_revocations(&mut self, revocations: &[TicketRevocation]) -> Result<()> {
        self.stall_issuers.extend(revocations.iter().map(|revocation| revocation.issuer));
        // The stalls refuse the tickets even if the write fails.
        self.add_revocations(revocations.iter().cloned());
        self.save_blocks(&self.store.clone())
    }

    /// Returns one verified proof per ticket.
    pub fn list_proofs(&mut self, groups: &[Group]) -> Vec<DoubleDrawProof> {
        self.collect_proofs(groups);
        self.proofs.values().cloned().collect()
    }

    /// Carries proofs between `groups`, at most once per [`SCAN_INTERVAL`]. Returns when to call again, if it defers.
    pub fn carry_proofs(&mut self, now: Instant, groups: &[Group], context: &Context) -> Option<Instant> {
        if now < self.next_scan_time {
            return Some(self.next_scan_time);
        }
        if self.scan_device(groups, context) {
            // An idle engine runs at each whole second too, so a scan takes no wake-up of its own.
            self.next_scan_time = Instant((now.0 + 1).next_multiple_of(SCAN_INTERVAL.as_micros() as u64));
            let is_radio_on = |group: &&Group| group.read(|engine, _| Ok(engine.is_radio_on())).unwrap_or(false);
            groups.iter().filter(is_radio_on).for_each(|group| self.submit_proofs(group));
        }
        None
    }

    /// Collects the proofs and blocks of `groups` and `tickets`. Returns false if the device has nowhere to carry any.
    pub fn scan_device(&mut self, groups: &[Group], context: &Context) -> bool {
        let held_tickets = context.tickets.list_tickets();
        self.add_revocations(held_tickets.iter().filter_map(|held| held.revocation.clone()));
        let is_carrier = groups.len() > 1 || !held_tickets.is_empty();
        for group in groups {
            // A group that is not running contributes nothing.
            let _ = self.scan_own_stall(group);
        }
        if is_carrier {
            self.collect_proofs(groups);
            if let Err(error) = context.tickets.block_tickets(self.revocations.values()) {
                tracing::debug!(%error, "failed to block the device's revoked tickets");
            }
        }
        if let Err(error) = self.save_blocks(&context.store) {
            tracing::debug!(%error, "failed to store the ticket blocks");
        }
        is_carrier || !self.revocations.is_empty() || !self.stall_issuers.is_empty()
    }

    /// Collects the proofs and revocations that `group` has ordered, if it is a stall of whose staff this device is.
    fn scan_own_stall(&mut self, group: &Group) -> Result<()> {
        let Some(issuer) = group.read(|engine, _| Ok(engine.get_own_stall_issuer()))? else { return Ok(()) };
        self.stall_issuers.insert(issuer);
        let revision = read_revision(group)?;
        if self.stall_revisions.get(&group.get_id()) != Some(&revision) {
            self.add_revocations(list_unlisted_revocations(group, &self.store)?);
            self.add_proofs(group.read(|engine, _| engine.list_double_draw_proofs())?);
            let (group_id, fingerprints) = (group.get_id(), group.read(|engine, _| engine.list_unfetched_blocks())?);
            if !fingerprints.is_empty() {
                let build_row = |fingerprint| Row::BlockedFingerprint { issuer, group_id, fingerprint };
                self.store.merge_rows(fingerprints.into_iter().map(build_row), Durability::Synced)?;
            }
            self.stall_revisions.insert(group.get_id(), revision);
        }
        Ok(())
    }

    /// A ledger or the ticket file has verified each of `revocations`.
    fn add_revocations(&mut self, revocations: impl IntoIterator<Item = TicketRevocation>) {
        self.revocations
            .extend(revocations.into_iter().map(|revocation| ((revocation.issuer, revocation.key), revocation)));
    }

    fn collect_proofs(&mut self, groups: &[Group]) {
        for group in groups {
            // A group that is not running contributes nothing.
            let proofs = self.scan_group(group).unwrap_or_default();
            self.add_proofs(proofs);
        }
    }

    fn add_proofs(&mut self, proofs: Vec<DoubleDrawProof>) {
        for proof in proofs {
            let key = (proof.ticket.issuer, proof.ticket.key);
            if !self.proofs.contains_key(&key) && proof.verify(&DirectVerifier) {
                tracing::warn!(ticket = %proof.ticket.key, "found a proof that a ticket was drawn twice");
                self.proofs.insert(key, proof);
            }
        }
    }

    /// Returns candidate proofs if `group` has changed since its last scan.
    fn scan_group(&mut self, group: &Group) -> Result<Vec<DoubleDrawProof>> {
        let revision @ (current_phase, _, current_missing_count, evidence_revision) = read_revision(group)?;
        let previous = self.revisions.insert(group.get_id(), revision);
        if previous == Some(revision) {
            return Ok(Vec::new());
        }
        if previous.is_none_or(|(phase, ..)| phase != current_phase) {
            request_evidence(group);
        }
        if self.index.get_ticket_count() > MAX_INDEXED_TICKETS {
            self.index = DrawIndex::default();
        }
        // An account that is archived while this node follows the group was indexed while it was active.
        let is_archive_new = previous.is_none_or(|(phase, _, missing_entry_count, previous_evidence)| {
            phase != current_phase
                || previous_evidence != evidence_revision
                || (missing_entry_count > 0 && current_missing_count == 0)
        });
        let ordered = group.read(|engine, _| {
            engine.index_active_draws(&mut self.index);
            if is_archive_new {
                engine.index_archived_draws(&mut self.index)?;
            }
            engine.list_double_draw_proofs()
        })?;
        self.add_revocations(list_unlisted_revocations(group, &self.store)?);
        Ok(self.index.iter_proofs().chain(ordered).collect())
    }

    /// Lists the revocations and proofs whose issuer and ticket key satisfy `is_selected`.
    fn list_items(&self, is_selected: impl Fn(&PublicKey, &PublicKey) -> bool) -> Vec<Item> {
        let revocations = (self.revocations.values())
            .filter(|revocation| is_selected(&revocation.issuer, &revocation.key))
            .map(|revocation| Item::RevokeTicket(Box::new(revocation.clone())));
        let proofs = (self.proofs.values())
            .filter(|proof| is_selected(&proof.ticket.issuer, &proof.ticket.key))
            .map(|proof| Item::BlockTicket(Box::new(proof.clone())));
        revocations.chain(proofs).collect()
    }

    /// Lists the revocations and proofs that `engine` has neither ordered nor queued.
    pub fn list_missing_blocks(&self, engine: &Engine) -> Vec<Item> {
        self.list_items(|issuer, key| engine.needs_ticket_block(issuer, key))
    }

    /// Passes `group` the proofs and blocks that it lacks.
    pub fn submit_proofs(&self, group: &Group) {
        let items = group.read(|engine, _| Ok(self.list_missing_blocks(engine))).unwrap_or_default();
        if !items.is_empty() {
            // It fails only if the group has stopped since.
            let _ = group.update(|engine, now| {
                engine.queue_ticket_blocks(now, items);
                Ok(())
            });
        }
    }
}

/// Lists the revocations that `group` has ordered and that no segment of `store` holds. The others are ordered only where
/// their ticket is presented, so that they do not fill the ledger of each later stall.
fn list_unlisted_revocations(group: &Group, store: &DeviceStore) -> Result<Vec<TicketRevocation>> {
    let mut revocations = group.read(|engine, _| engine.list_revocations())?;
    let tables = store.lock_tables();
    revocations.retain(|revocation| !tables.blocks.is_listed(revocation));
    Ok(revocations)
}

fn read_revision(group: &Group) -> Result<Revision> {
    let status = group.get_status()?;
    let evidence_revision = group.read(|engine, _| Ok(engine.get_ticket_evidence_revision()))?;
    Ok((status.phase, status.log_head.length, status.missing_entry_count, evidence_revision))
}

/// Has `group` fetch the evidence that precedes this device's visit.
pub(crate) fn request_evidence(group: &Group) {
    // It fails only if the group has stopped.
    let _ = group.update(|engine, now| {
        engine.request_ticket_evidence(now);
        Ok(())
    });
}
