//! Decides when a node that restarted, woke or was paused may submit entries, and when it is current again.

use huddle_types::{EventId, Operation, VoterId};
use rand::RngExt;

use super::Engine;
use super::attestation::Attestation;
use super::signing::REDONE_END_NONCE;
use crate::freshness::FreshnessProof;

#[derive(Default)]
pub(super) struct Recovery {
    /// Whether this node may submit entries: it has a voter id, or has reached `target_length`.
    pub is_ready: bool,
    /// Whether the ledger holds every entry that was final anywhere when recovery started.
    pub is_fresh: bool,
    /// The length of the group's log, as peers state it.
    target_length: Option<u64>,
    /// The proof for `is_fresh`, and afterwards for the barriers that clients request.
    pub proof: FreshnessProof,
    pub attestation: Attestation,
    /// The nonce after the entries of an event that was taken from the rollback counter, if the outbox lacked them.
    /// It is stored until the node is current.
    pub redone_end_nonce: Option<huddle_types::Nonce>,
}

impl Engine {
    pub(super) fn start_recovery(&mut self) {
        self.expire_freshness();
        (self.recovery.is_ready, self.recovery.target_length) = (false, None);
        self.commits.notify_status_change();
        self.start_catch_up();
        if self.creator.voter.is_some() {
            self.become_ready();
        }
    }

    /// A voter syncs only once it hears the group running. If the whole group has restarted, no member is ahead, and the
    /// syncs would only take the airtime of the turns.
    pub(super) fn start_recovery_after_restart(&mut self) {
        let Some(voter) = self.creator.voter else { return self.start_recovery() };
        self.expire_freshness();
        self.become_ready();
        self.gossip.repeat_own_turns(self.now, self.get_last_event_id(voter));
    }

    /// Stops calling the ledger current until the order shows that it is, because this process has not run for a while.
    pub(super) fn expire_freshness(&mut self) {
        let Recovery { is_ready, target_length, redone_end_nonce, .. } = self.recovery;
        self.recovery = Recovery { is_ready, target_length, redone_end_nonce, ..Recovery::default() };
        self.report.mark_outdated();
        self.submissions.mark_stale();
        self.creator.is_rule_stale = true;
    }

    /// Returns whether clients see this node's state as the group's.
    pub(super) fn is_current(&self) -> bool {
        self.is_caught_up() && self.report.is_current
    }

    /// Returns whether new entries may be reported, once they are durable.
    pub(super) fn is_caught_up(&self) -> bool {
        // Members that have not upgraded may extend an archive's log, unless it has ended.
        if self.is_archive() {
            return self.ledger.is_dissolved();
        }
        self.recovery.is_ready && self.recovery.is_fresh && !self.awaits_certificate_chain()
    }

    /// Returns whether the roster may hold this key, although its restored store shows that it has left.
    pub(super) fn may_have_lost_vote(&self) -> bool {
        self.is_unfenced_backup() && !self.is_customer() || self.has_lost_voter_id()
    }

    /// Sets the prefix to reach from what neighbors claim.
    pub(super) fn set_claimed_length(&mut self, log_length: u64) {
        self.recovery.target_length = Some(log_length);
    }

    /// Returns the voter id under which this node may sign now.
    pub(super) fn get_signing_voter(&self) -> Option<VoterId> {
        // An inviter can pin an invented roster that assigns an id under which this key has signed in the real group.
        let is_roster_proven = self.local.last_event.is_some() || !self.awaits_certificate_chain();
        self.creator
            .voter
            .filter(|_| is_roster_proven)
            .filter(|_| self.recovery.is_ready && self.signer.get_pledge().is_none())
    }

    pub(super) fn verify_own_sequence(&mut self) {
        if let Some(voter) = self.creator.voter {
            self.check_for_unknown_own_event(EventId { voter, sequence: self.get_ordered_sequence(voter) });
        }
    }

    pub(super) fn update_readiness(&mut self) {
        self.update_attestation();
        if self.gossip.poll_running_group() {
            self.start_catch_up();
        }
        let has_reached_target = self.recovery.target_length.is_some_and(|target| self.ledger.log().length() >= target);
        let has_reached_target = has_reached_target || self.recovery.proof.has_ordered_entry();
        if !self.recovery.is_ready && (has_reached_target || self.creator.voter.is_some() || self.ledger.is_closed()) {
            self.become_ready();
        }
    }

    fn become_ready(&mut self) {
        tracing::debug!(log_length = self.ledger.log().length(), "ready to submit entries");
        self.recovery.is_ready = true;
        self.report.mark_outdated();
        self.submissions.mark_stale();
        self.creator.is_rule_stale = true;
        self.commits.request_sync(self.now);
    }

    pub(super) fn update_freshness(&mut self) {
        self.track_certificate_chain();
        if !self.recovery.is_fresh && self.check_freshness() {
            tracing::debug!(log_length = self.ledger.log().length(), "the log is current");
            self.recovery.is_fresh = true;
            self.report.mark_outdated();
            self.commits.request_sync(self.now);
        }
        if self.is_current() && self.recovery.redone_end_nonce.take().is_some() {
            self.store.delete_row(&REDONE_END_NONCE, &());
        }
        if self.recovery.is_fresh {
            self.advance_barriers();
        }
    }

    /// Returns whether the order holds something that this node signed after the proof started, or can hold nothing more
    /// for this account.
    pub(super) fn check_freshness(&mut self) -> bool {
        if self.recovery.proof.has_ordered_entry() || self.ledger.is_dissolved() || self.is_closed_nonvoter() {
            return true;
        }
        let Some(next_event) = self.create_barrier() else { return false };
        let barrier = self.recovery.proof.select_event(next_event);
        self.is_sole_voter() || self.check_barrier(barrier)
    }

    /// Returns whether the group orders nothing that this node signs. It does order the events of a retained leaver.
    pub(super) fn is_closed_nonvoter(&self) -> bool {
        let is_voter = self.creator.voter.is_some() && self.get_own_account().is_some_and(|own| !own.is_expelled());
        self.is_closure_confirmed() && !is_voter
    }

    /// Returns whether this node, which has no voter id, can become current only through another salted entry.
    pub(super) fn needs_salted_entry(&self) -> bool {
        !self.recovery.is_fresh && !self.recovery.proof.has_salted_entry()
    }

    /// Queues a `Barrier` ahead of a returning member's requests, so that the order which executes them also shows that the
    /// member is current. Its `Resume` needs a recent checkpoint, and would take another ordering after the sync.
    pub(super) fn queue_return_barrier(&mut self) {
        if self.needs_salted_entry()
            && self.is_returning()
            && self.signer.is_verified()
            && self.outbox.get_request_count() > 0
            && self.local.join.is_none()
            && !self.local.is_leaving
            && self.get_own_account().is_some_and(|account| account.is_open())
        {
            let barrier = Operation::Barrier { salt: self.rng.random() };
            self.recovery.proof.record_salted_entry(barrier.clone());
            self.queue_operation(barrier);
        }
    }

    /// Builds a `Resume` with a random salt.
    pub(super) fn create_resume(&mut self) -> Operation {
        let resume = self.prepare_resume();
        self.register_salted_entry(&resume);
        resume
    }
}
