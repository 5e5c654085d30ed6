//! Finds the senders of wrong repair data, and decodes again without it.

use std::time::Duration;

use huddle_types::{EventId, Instant, PeerId};

use super::decoder::Decoder;
use super::field::is_zero;
use super::{Coder, Confidence, ReceivedRepair};
use crate::pool::Pool;

/// How many used repair sections are kept, to find the sender of wrong data once decoding has failed.
const MAX_HISTORY_LENGTH: usize = 768;
/// How long after a decoding failure all repair data is audited.
const AUDIT_DURATION: Duration = Duration::from_secs(10);
/// Keeps rebuilding the decoder to a few percent of a core.
const REBUILD_DELAY_PER_CHUNK: Duration = Duration::from_micros(3);
const REPEATED_FAILURE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REJECTED_SOLUTIONS: usize = 64;

impl Coder {
    /// Handles a solution for `id` that does not parse or verify. The symbols that gave it are set aside: the surplus
    /// ones then yield the true event without a round trip, and the audit finds whose symbol was wrong.
    pub fn reject_solution(&mut self, now: Instant, id: EventId) {
        self.audit_until = now + AUDIT_DURATION;
        if self.is_tainted {
            return;
        }
        // If other symbols give the same bytes, the cause is a forked parent or the event's creator.
        if let Some(solution) = self.window.get(id).map(|encoding| encoding.bytes.clone()) {
            if self.rejected_solutions.contains(&solution) {
                return;
            }
            self.rejected_solutions.push_front(solution);
            self.rejected_solutions.truncate(MAX_REJECTED_SOLUTIONS);
        }
        for repair in self.history.iter_mut().filter(|repair| repair.solutions.contains(&id)) {
            repair.set_aside_for = Some(id);
        }
        self.failure_times = [self.failure_times[1], Some(now)];
        self.is_tainted = true;
    }

    /// Returns whether wrong data keeps arriving from an unknown sender, so that requests should not wait for coding.
    pub(super) fn has_failed_twice(&self, now: Instant) -> bool {
        self.failure_times[0].is_some_and(|time| now - time < REPEATED_FAILURE_INTERVAL)
    }

    /// Audits the symbols that were set aside for the event `id`, which has verified, or uses them again.
    pub fn release_symbols(&mut self, now: Instant, id: EventId, pool: &mut Pool) {
        while let Some(index) = self.history.iter().position(|repair| repair.set_aside_for == Some(id))
            && let Some(repair) = self.history.remove(index)
        {
            self.admit_repair(now, ReceivedRepair { set_aside_for: None, ..repair }, pool);
        }
    }

    /// Decodes the recent repair data again without what is suspect, if wrong data has been found in it.
    pub fn rebuild_if_tainted(&mut self, now: Instant, pool: &mut Pool) -> bool {
        if !self.is_tainted || now < self.rebuild_allowed_at {
            return false;
        }
        let chunk_count: usize = self.history.iter().map(|repair| repair.chunks.len() * repair.symbols.len()).sum();
        self.rebuild_allowed_at = now + REBUILD_DELAY_PER_CHUNK * chunk_count as u32;
        (self.is_tainted, self.decoder) = (false, Decoder::default());
        pool.discard_decoded(now);
        self.window.remove_second_hand();
        let mut history = std::mem::take(&mut self.history);
        history.iter_mut().for_each(|repair| self.add_equations(now, repair, pool));
        self.history = history;
        true
    }

    pub(super) fn admit_repair(&mut self, now: Instant, mut repair: ReceivedRepair, pool: &mut Pool) {
        let peer = repair.peer;
        // A peer's first symbols are checked before any harm is done, if this node holds all that they cover.
        let is_audit_due = now < self.audit_until || !pool.peers.is_proven(peer);
        match is_audit_due.then(|| self.check_repair(&repair)).flatten() {
            Some(is_correct) => self.record_audit(now, peer, is_correct, pool),
            None => {
                self.add_equations(now, &mut repair, pool);
                self.history.push_back(repair);
            }
        }
    }

    /// Checks earlier repair data once its events have verified: after a failure all of it, else that of unproven peers.
    pub(super) fn audit_history(&mut self, now: Instant, pool: &mut Pool) {
        while let Some(repair) = self.history.front() {
            let is_audit_due = now < self.audit_until || !pool.peers.is_proven(repair.peer);
            let is_settled = |id| !pool.table.get_records(id).is_empty() || pool.is_ordered(id);
            if !repair.iter_ids().all(is_settled) {
                break;
            }
            if let Some(is_correct) = is_audit_due.then(|| self.check_repair(repair)).flatten() {
                self.record_audit(now, repair.peer, is_correct, pool);
            }
            self.history.pop_front();
        }
        if self.history.len() > MAX_HISTORY_LENGTH {
            self.history.pop_front();
        }
    }

    fn record_audit(&mut self, now: Instant, peer: PeerId, is_correct: bool, pool: &mut Pool) {
        self.is_tainted |= !is_correct && self.history.iter().any(|repair| repair.peer == peer && repair.is_used);
        pool.peers.record_audit(now, peer, is_correct);
    }

    /// Returns whether `repair` is correct, or `None` unless each covered event has one verified encoding.
    fn check_repair(&self, repair: &ReceivedRepair) -> Option<bool> {
        let is_verified =
            |id| self.window.get(id).is_some_and(|held| held.confidence == Confidence::Verified && !held.is_ambiguous);
        repair.iter_ids().all(is_verified).then(|| {
            self.combine_known(&repair.chunks, repair.salt, repair.symbols.clone())
                .all(|(_, residual)| is_zero(&residual))
        })
    }
}
