//! Finds tickets that were drawn twice among the device's groups, and submits each proof to its other groups.
//! It carries the issuers' orders to block a ticket likewise.
//!
//! Nothing is stored here: after a restart, the groups' stores give the same proofs again.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_engine::{Engine, Phase, TicketStore};
use huddle_ledger::DrawIndex;
use huddle_types::{DirectVerifier, DoubleDrawProof, GroupId, Instant, Item, PublicKey, TicketRevocation};

use crate::error::Result;
use crate::group::Group;
use crate::ticket_file::TicketFile;

const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the index to a few megabytes. Settlement finds the double draws that a device misses.
const MAX_INDEXED_TICKETS: usize = 8192;

/// What a group's draws and proofs depend on.
type Revision = (Phase, u64, u64, u64);

#[derive(Default)]
pub(crate) struct ProofCarrier {
    index: DrawIndex,
    proofs: BTreeMap<(PublicKey, PublicKey), DoubleDrawProof>,
    revocations: BTreeMap<(PublicKey, PublicKey), TicketRevocation>,
    revisions: BTreeMap<GroupId, Revision>,
    next_scan_time: Instant,
}

impl ProofCarrier {
    /// Returns one verified proof per ticket.
    pub fn list_proofs(&mut self, groups: &[Group]) -> Vec<DoubleDrawProof> {
        self.collect_proofs(groups);
        self.proofs.values().cloned().collect()
    }

    /// Carries proofs between `groups`, at most once per [`SCAN_INTERVAL`]. Returns when to call again, if it defers.
    pub fn carry_proofs(&mut self, now: Instant, groups: &[Group], tickets: &TicketFile) -> Option<Instant> {
        if now < self.next_scan_time {
            return Some(self.next_scan_time);
        }
        if self.scan_device(groups, tickets) {
            self.next_scan_time = now + SCAN_INTERVAL;
            let is_radio_on = |group: &&Group| group.read(|engine, _| Ok(engine.is_radio_on())).unwrap_or(false);
            groups.iter().filter(is_radio_on).for_each(|group| self.submit_proofs(group));
        }
        None
    }

    /// Collects the proofs and blocks of `groups` and `tickets`. Returns false if the device has nowhere to carry any.
    pub fn scan_device(&mut self, groups: &[Group], tickets: &TicketFile) -> bool {
        let held_tickets = tickets.list_tickets();
        self.add_revocations(held_tickets.iter().filter_map(|held| held.revocation.clone()));
        let is_carrier = groups.len() > 1 || !held_tickets.is_empty() || !self.revocations.is_empty();
        if is_carrier {
            self.collect_proofs(groups);
            if let Err(error) = tickets.block_tickets(self.revocations.values()) {
                tracing::debug!(%error, "failed to block the device's revoked tickets");
            }
        }
        is_carrier
    }

    /// A ledger or the ticket file has verified each of `revocations`.
    fn add_revocations(&mut self, revocations: impl IntoIterator<Item = TicketRevocation>) {
        self.revocations
            .extend(revocations.into_iter().map(|revocation| ((revocation.issuer, revocation.key), revocation)));
    }

    fn collect_proofs(&mut self, groups: &[Group]) {
        for group in groups {
            // A group that is not running contributes nothing.
            for proof in self.scan_group(group).unwrap_or_default() {
                let key = (proof.ticket.issuer, proof.ticket.key);
                if !self.proofs.contains_key(&key) && proof.verify(&DirectVerifier) {
                    tracing::warn!(ticket = %proof.ticket.key, "found a proof that a ticket was drawn twice");
                    self.proofs.insert(key, proof);
                }
            }
        }
    }

    /// Returns candidate proofs if `group` has changed since its last scan.
    fn scan_group(&mut self, group: &Group) -> Result<Vec<DoubleDrawProof>> {
        let status = group.get_status()?;
        let evidence_revision = group.read(|engine, _| Ok(engine.get_ticket_evidence_revision()))?;
        let revision = (status.phase, status.log_head.length, status.missing_entry_count, evidence_revision);
        let previous = self.revisions.insert(group.get_id(), revision);
        if previous == Some(revision) {
            return Ok(Vec::new());
        }
        if previous.is_none_or(|(phase, ..)| phase != status.phase) {
            request_evidence(group);
        }
        if self.index.get_ticket_count() > MAX_INDEXED_TICKETS {
            self.index = DrawIndex::default();
        }
        // An account that is archived while this node follows the group was indexed while it was active.
        let is_archive_new = previous.is_none_or(|(phase, _, missing_entry_count, previous_evidence)| {
            phase != status.phase
                || previous_evidence != evidence_revision
                || (missing_entry_count > 0 && status.missing_entry_count == 0)
        });
        let ordered = group.read(|engine, _| {
            engine.index_active_draws(&mut self.index);
            if is_archive_new {
                engine.index_archived_draws(&mut self.index)?;
            }
            engine.list_double_draw_proofs()
        })?;
        self.add_revocations(group.read(|engine, _| engine.list_revocations())?);
        Ok(self.index.iter_proofs().chain(ordered).collect())
    }

    /// Passes `group` the proofs and blocks that it lacks.
    pub fn submit_proofs(&self, group: &Group) {
        let list_needed = |engine: &Engine, _| {
            let revocations = (self.revocations.values())
                .filter(|revocation| engine.needs_ticket_block(&revocation.issuer, &revocation.key))
                .map(|revocation| Item::RevokeTicket(Box::new(revocation.clone())));
            let proofs = (self.proofs.values())
                .filter(|proof| engine.needs_ticket_block(&proof.ticket.issuer, &proof.ticket.key))
                .map(|proof| Item::BlockTicket(Box::new(proof.clone())));
            Ok(Vec::from_iter(revocations.chain(proofs)))
        };
        let items = group.read(list_needed).unwrap_or_default();
        if !items.is_empty() {
            // It fails only if the group has stopped since.
            let _ = group.update(|engine, now| {
                engine.queue_ticket_blocks(now, items);
                Ok(())
            });
        }
    }
}

/// Has `group` fetch the evidence that precedes this device's visit.
pub(crate) fn request_evidence(group: &Group) {
    // It fails only if the group has stopped.
    let _ = group.update(|engine, now| {
        engine.request_ticket_evidence(now);
        Ok(())
    });
}
