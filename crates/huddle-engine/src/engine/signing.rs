//! Connects the signer and the renewal of voter ids to the store and the order.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_ledger::{Ledger, Renewal};
use huddle_store::{Result as StoreResult, Table};
use huddle_types::{Event, EventId, Instant, Nonce, Operation, Position, PublicKey, Signature};

use super::Engine;
use crate::signer::counter::{StoreCheck, find_redone_end_nonce};
use crate::signer::negotiation::{Need, list_voter_ids};
use crate::statements::load_ledger;
use crate::{Result, StoreNotice};

/// Holds [`super::recovery::Recovery::redone_end_nonce`].
pub(super) const REDONE_END_NONCE: Table<(), Nonce> = Table::new("engine.redone_end_nonce");

impl Engine {
    /// Returns whether this is the only voter, and nothing has needed its vote since it started. It then signs no entry or
    /// event of its own accord. The store may be a copy that is only being checked, and an event would outdate the original.
    pub(super) fn is_idle_sole_voter(&self) -> bool {
        self.is_idle_since_start
            && self.creator.voter.is_some()
            && self.ledger.roster().voters.len() == 1
            && self.items.is_empty()
            && self.outbox.list_indices().is_empty()
            && !self.order.needs_blocks
            && !self.consensus.has_unordered_payload()
            && self.ledger.get_pending_checkpoint().is_none()
    }

    pub(super) fn end_initial_idle(&mut self) {
        if std::mem::take(&mut self.is_idle_since_start) {
            self.submissions.mark_stale();
        }
    }

    /// Gives up this device's voter ids and halts, because its member moves to another device. If it starts again, it
    /// vouches in no renewal. The only voter of a roster keeps its id, since no other device could get one.
    pub fn retire_store(&mut self, now: Instant) -> Result<()> {
        self.begin_call(now);
        if self.node().is_only_renewal_voter() || self.ledger.is_closed() {
            return Ok(());
        }
        let voters = list_voter_ids(self.ledger.iter_renewal_voters(), &self.key);
        let is_unused = self.signer.retire_store(&voters);
        self.apply_roster();
        self.halt("device_retired", "this device was retired; continue on the new one".to_owned());
        self.update_phase();
        self.sync_for_client(|_| ())?;
        if is_unused {
            self.signer.mark_retired(voters);
            self.sync_for_client(|_| ())?;
        }
        Ok(())
    }

    /// Gives up this node's voter id if the authentic event `id` shows that the counter was rolled back with the store.
    pub(super) fn check_for_unknown_own_event(&mut self, id: EventId) {
        if self.creator.voter == Some(id.voter) && id > self.get_last_event_id(id.voter) {
            tracing::warn!(?id, "the store lacks an event that this key signed; it needs a new voter id");
            self.increment_counter("abandoned_voter_ids");
            self.signer.abandon_counter();
            self.commits.request_sync(self.now);
            self.apply_roster();
            self.start_recovery();
        }
    }

    /// Compares the store, whose journal has been replayed, with its counter, and makes the result durable.
    pub(super) fn verify_store(&mut self, is_new: bool) -> StoreResult<()> {
        self.recovery.redone_end_nonce = self.store.get_row(&REDONE_END_NONCE, &())?;
        match with_context!(self, |context| self.signer.verify_store(context, &self.outbox, is_new))? {
            StoreCheck::Intact => {}
            StoreCheck::Redo(events) => self.redo_events(events)?,
            StoreCheck::RolledBack { end_nonce } => {
                self.outbox.handle_rollback();
                self.record_restore((!is_new).then_some(end_nonce));
                self.apply_roster();
            }
        }
        if self.signer.has_changes() { self.sync_store() } else { Ok(()) }
    }

    fn redo_events(&mut self, events: Vec<Arc<Event>>) -> StoreResult<()> {
        for (index, event) in events.into_iter().enumerate().rev() {
            if index == 0 {
                self.local.last_event = Some(event.to_ref());
                self.save_local_state();
                let end_nonce = find_redone_end_nonce(self.node(), &self.outbox, &event);
                if let Some(end_nonce) = end_nonce.max(self.recovery.redone_end_nonce) {
                    self.recovery.redone_end_nonce = Some(end_nonce);
                    self.store.put_row(&REDONE_END_NONCE, &(), &end_nonce);
                }
            }
            self.store.append_event(&event);
            self.insert_stored_event(event)?;
        }
        Ok(())
    }

    /// Records `event`, which this node has just signed.
    pub(super) fn record_own_event(&mut self, event: &Arc<Event>) {
        self.local.last_event = Some(event.to_ref());
        self.signer.record_own_event(&self.ledger, event);
        self.commits.stage_own_event(self.now, event);
    }

    pub(super) fn save_signer(&mut self) {
        let own_event = self.commits.get_unsynced_event();
        with_context!(self, |context| self.signer.stage_commit(context, own_event, &self.consensus));
    }

    pub(super) fn prepare_resume(&mut self) -> Operation {
        with_context!(self, |context| self.signer.prepare_resume(context))
    }

    pub(super) fn register_salted_entry(&mut self, operation: &Operation) {
        with_context!(self, |context| self.signer.register_salted_entry(context, operation));
    }

    /// Records that this account's `operation` is ordered at `position`.
    pub(super) fn record_ordered_operation(&mut self, position: Position, operation: &Operation) -> StoreResult<()> {
        if matches!(operation, Operation::Transfer(_)) {
            return Ok(());
        }
        self.recovery.proof.record_ordered_entry(operation);
        with_context!(self, |context| self.signer.record_ordered_operation(context, position, operation))
    }

    pub(super) fn record_skipped_entries(&mut self, end_nonce: Nonce) {
        let ordered =
            with_context!(self, |context| self.signer.record_skipped_entries(context, &self.outbox, end_nonce));
        // The signer does not record the `Barrier` of a node that is already fresh.
        ordered.iter().for_each(|operation| self.recovery.proof.record_ordered_entry(operation));
    }

    pub(super) fn has_lost_voter_id(&self) -> bool {
        self.signer.has_lost_voter_id(self.node())
    }

    pub(super) fn is_replaced_device(&self) -> bool {
        self.signer.is_replaced_device(self.node(), || !self.list_missing_voters(self.now).is_empty())
    }

    pub(super) fn should_withhold_signature(&self) -> bool {
        self.signer.should_withhold_signature(self.node(), || !self.list_missing_voters(self.now).is_empty())
    }

    /// Records the user's statement that no other device of this member has run the group since this one got its vote, and
    /// that the lost voters' former devices will not run it again. It applies only to the renewal for which the notice
    /// `device_unconfirmed` is shown.
    pub fn confirm_device(&mut self, now: Instant) -> Result<()> {
        self.begin_call(now);
        self.renewal.confirm_cut();
        Ok(())
    }

    /// Returns the key of the only voter, if that is another member and has reported a lost store.
    pub(super) fn find_lost_sole_voter(&self) -> Option<PublicKey> {
        self.renewal.find_lost_sole_voter(self.node(), &self.gossip, self.is_gossip_silent())
    }

    pub(super) fn assess_renewal_need(&self) -> Need {
        self.renewal.assess_need(self.node(), &self.signer, self.find_lost_sole_voter())
    }

    pub(super) fn build_store_notice(&self) -> Option<StoreNotice> {
        self.renewal.build_store_notice(
            self.node(),
            &self.signer,
            self.find_lost_sole_voter(),
            self.is_replaced_device(),
        )
    }

    /// Takes the next step of a renewal, if one may be needed. No commit is running.
    pub(super) fn run_renewal(&mut self) -> StoreResult<()> {
        if with_context!(self, |context| self.renewal.run_step(
            context,
            &mut self.signer,
            &self.consensus,
            &self.verifier
        ))? && self.renewal.replace_notice(self.build_store_notice())
        {
            self.commits.notify_status_change();
        }
        if let Some((renewal, signatures)) = self.renewal.take_signed_renewal(&self.ledger, &self.key) {
            self.complete_renewal(renewal, &signatures)?;
        }
        with_context!(self, |context| self.signer.record_usable_voter(context));
        Ok(())
    }

    fn complete_renewal(
        &mut self,
        renewal: Renewal,
        signatures: &BTreeMap<PublicKey, Vec<Signature>>,
    ) -> StoreResult<()> {
        tracing::info!(height = self.ledger.height(), "all voters have signed the renewal of their ids");
        self.increment_counter("renewals");
        for (ledger, outcome) in renewal.into_blocks(&self.ledger, signatures) {
            self.ledger = ledger;
            self.store.save_block(&self.ledger, &outcome, Vec::new)?;
            self.process_new_records(outcome.records)?;
        }
        // Every node continues from the stored bytes, however it got them.
        self.ledger = load_ledger(&self.store, self.ledger.genesis().clone(), self.verifier.clone())?;
        with_context!(self, |context| self.renewal.announce_completion(context, &self.signer));
        self.signer.release_pledge(|_| true);
        self.save_local_state();
        self.progress.record_ordered(self.now);
        self.commits.request_sync(self.now);
        self.replay_journal()
    }

    /// Appends the records of the renewal that this voter has signed, if a sync has brought its result, `restored`. Only
    /// the signers hold those records, and the one that completed the renewal may lose its store again.
    pub(super) fn keep_renewal_records(&mut self, restored: &Ledger) -> StoreResult<()> {
        let Some(renewal) = self.renewal.take_renewal_of(restored) else { return Ok(()) };
        for (ledger, outcome) in renewal.into_blocks(&self.ledger, &BTreeMap::new()) {
            self.ledger = ledger;
            self.store.append_records(&self.ledger, &outcome.records)?;
            self.process_new_records(outcome.records)?;
        }
        Ok(())
    }

    pub(super) fn send_announcement(&mut self) {
        let has_lost_sole_voter = self.find_lost_sole_voter().is_some();
        with_context!(self, |context| self.renewal.send_loss_report(context, &self.signer, has_lost_sole_voter));
        let mut is_due = !self.signer.has_changes()
            && with_context!(self, |context| self.renewal.start_announcement(context, &self.link));
        // Each copy changes when the link grants the next one.
        while is_due {
            is_due = with_context!(self, |context| self.renewal.send_next_copy(context, &self.link));
        }
    }
}
