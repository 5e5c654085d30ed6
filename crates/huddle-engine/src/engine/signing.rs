//! Connects [`Signer`] to the store, its counter and the order.

use std::sync::Arc;

use huddle_ledger::Ledger;
use huddle_store::{CounterOrder, Direction, MAX_COUNTER_BYTES, Result as StoreResult, Store, Table};
use huddle_types::{
    Event, EventBody, EventId, Hash, Instant, Nonce, Operation, Position, RecordBody, Signature, VoterId, codec,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::Engine;
use crate::Result;
use crate::outbox::Outbox;
use crate::signer::negotiation::list_voter_ids;
use crate::signer::{CounterMark, Generation, Opening, Signer, Watermark, hash_entry};
use crate::tables::SIGNER;

/// The counter's file holds the newest ancestors of an own event as far as the write stays within one page. In a small
/// group that is all that the store's commit adds, and no other voter in reach may hold them.
const REDO_BYTES: usize = 4000;
const HISTORY_PAGE_LENGTH: usize = 256;

const UNMATCHED_SIGNER: Table<(), UnmatchedSigner> = Table::new("engine.unmatched_signer");
/// Holds [`super::recovery::Recovery::redone_end_nonce`].
pub(super) const REDONE_END_NONCE: Table<(), Nonce> = Table::new("engine.redone_end_nonce");

/// The state of an only voter before it was opened with a counter that did not match. No renewal can give it a new id, so
/// it continues from this state if it is opened with the matching counter again.
#[derive(Serialize, Deserialize)]
struct UnmatchedSigner {
    signer: Signer,
    /// The outbox had assigned the nonces below this one.
    end_nonce: Nonce,
}

/// The content of the counter's file.
#[derive(Serialize, Deserialize)]
struct CounterValue {
    mark: CounterMark,
    /// With [`CounterMark::redo_from`], the own event and then other events, newest first.
    events: Vec<(EventBody, Signature)>,
    watermark: Watermark,
    /// The generation of a rolled-back store that was opened after the mark was written.
    unverified: Option<Generation>,
}

/// Returns the counter's value when `store` was opened.
fn read_counter(store: &Store) -> Option<CounterValue> {
    codec::decode(store.get_initial_counter()?).ok()
}

fn compute_log_head(ledger: &Ledger) -> (u64, Hash) {
    (ledger.log().length(), ledger.log().compute_root())
}

/// Restores the [`UnmatchedSigner`] if the counter shows that the device has released no event since. This must precede the
/// replay of the journal, which identifies own events by the signer's ids.
pub(super) fn restore_unmatched_signer(store: &mut Store) -> StoreResult<()> {
    let mark = read_counter(store).map(|value| value.mark);
    if let Some(saved) = store.get_row(&UNMATCHED_SIGNER, &())?
        && store.get_row(&SIGNER, &())?.is_some_and(|signer| !signer.is_verified())
        && saved.signer.clone().compare_counter(mark, None, Watermark::default()) != Opening::RolledBack
    {
        // A copy of this store may also hold its `Resume`, and would claim the same voter id.
        let mut outbox = Outbox::load(store)?;
        outbox.revoke_nonces_from(saved.end_nonce);
        outbox.save_changes(store);
        store.put_row(&SIGNER, &(), &saved.signer);
        store.delete_row(&UNMATCHED_SIGNER, &());
        store.commit()?;
    }
    Ok(())
}

impl Engine {
    /// Compares the store, whose journal has been replayed, with its counter, and makes the result durable.
    pub(super) fn verify_store(&mut self, is_new: bool) -> StoreResult<()> {
        let counter = read_counter(&self.store);
        let mut mark = counter.as_ref().map(|value| value.mark);
        if self.store.get_row(&SIGNER, &())?.is_none() {
            let generation = Hash::compute("huddle/generation", &self.rng.get_seed()).truncate();
            // A store whose first start did not finish may have been copied since.
            let first_voter = self.local.min_voter_id.filter(|_| is_new);
            self.signer = Signer::new(Generation::from_le_bytes(generation), first_voter);
            if let Some(founder) = first_voter {
                self.signer.select_voter_tag(founder.get_tag());
            }
            mark = mark.or_else(|| Some(self.signer.create_counter()));
        }
        let (unverified, watermark) =
            counter.as_ref().map(|value| (value.unverified, value.watermark)).unwrap_or_default();
        let signer = self.signer.clone();
        self.recovery.redone_end_nonce = self.store.get_row(&REDONE_END_NONCE, &())?;
        match self.signer.compare_counter(mark, unverified, watermark) {
            Opening::Intact => {}
            Opening::Redo => self.redo_events(counter.map_or_else(Vec::new, |value| value.events))?,
            Opening::RolledBack => {
                tracing::warn!("the store does not match its rollback counter; it needs a new voter id");
                self.increment_counter("abandoned_voter_ids");
                self.outbox.handle_rollback();
                let final_nonce = self.get_final_nonce();
                let end_nonce = final_nonce + self.outbox.iter_operations(final_nonce).count() as Nonce;
                if signer.is_verified() && self.is_only_renewal_voter() {
                    self.store.put_row(&UNMATCHED_SIGNER, &(), &UnmatchedSigner { signer, end_nonce });
                }
                self.record_restore((!is_new).then_some(end_nonce));
                self.apply_roster();
            }
        }
        if self.signer.has_changes() { self.sync_store() } else { Ok(()) }
    }

    fn redo_events(&mut self, events: Vec<(EventBody, Signature)>) -> StoreResult<()> {
        self.increment_counter("redone_commits");
        for (index, (body, signature)) in events.into_iter().enumerate().rev() {
            let event = Arc::new(Event::from_trusted_parts(self.ledger.group(), body, signature));
            if index == 0 {
                self.local.last_event = Some(event.to_ref());
                self.save_local_state();
                // A backup that lacks exactly this turn matches the counter too, and its entries may be final elsewhere.
                let final_nonce = self.get_final_nonce();
                let outbox_end = final_nonce + self.outbox.iter_operations(final_nonce).count() as Nonce;
                let end_nonce = event.body().payload.items.iter().find_map(|item| {
                    let huddle_types::Item::Own(entries) = item else { return None };
                    Some(entries.first_nonce + entries.operations.len() as Nonce).filter(|&end| end > outbox_end)
                });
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
        let is_oversized = codec::get_encoded_size(event.body()) > MAX_COUNTER_BYTES - REDO_BYTES;
        let log_head = compute_log_head(&self.ledger);
        self.signer.record_event(event.id().voter, event.id().sequence > 1 && !is_oversized, log_head);
        self.commits.stage_own_event(self.now, event);
    }

    /// Records in the counter the id under which this store can sign, even if it has no event to sign.
    pub(super) fn record_held_voter(&mut self) {
        // A renewal that closes the group replaces no id, and the device must not vouch under it again.
        if let Some(voter) = self.get_signing_voter().filter(|_| !self.ledger.is_closed())
            && self.signer.record_held_voter(voter, || compute_log_head(&self.ledger))
        {
            self.commits.request_sync(self.now);
        }
    }

    /// Adds the signer's changes to the commit that is starting.
    pub(super) fn save_signer(&mut self) {
        let own_event = self.commits.get_unsynced_event().cloned();
        let Some(mark) = self.signer.start_commit(self.rng.random()) else { return };
        self.store.put_row(&SIGNER, &(), &self.signer);
        let watermark = self.signer.get_watermark();
        if self.signer.is_counter_foreign()
            && let Some(previous) = read_counter(&self.store)
        {
            let value = CounterValue { watermark, unverified: Some(mark.generation), ..previous };
            return self.store.set_counter(codec::encode(&value), CounterOrder::AfterStore);
        }
        let mut value = CounterValue { mark, events: Vec::new(), watermark, unverified: None };
        if let Some(own_event) = own_event.filter(|_| mark.redo_from.is_some()) {
            let others = self.consensus.iter_live_events().filter(|event| event.hash() != own_event.hash());
            let mut byte_count = codec::get_encoded_size(&value);
            for event in [&own_event].into_iter().chain(Vec::from_iter(others).into_iter().rev()) {
                let parts = (event.body().clone(), event.signed_header().signature);
                byte_count += codec::get_encoded_size(&parts);
                if byte_count > REDO_BYTES && !value.events.is_empty() {
                    break;
                }
                value.events.push(parts);
            }
        }
        let order = if mark.redo_from.is_some() { CounterOrder::Concurrent } else { CounterOrder::AfterStore };
        self.store.set_counter(codec::encode(&value), order);
    }

    fn select_voter_tag(&mut self) -> u16 {
        self.signer.select_voter_tag(VoterId::read_tag(self.rng.random()))
    }

    /// Builds a `Resume` with a random salt, which asks for an id with this store's tag.
    pub(super) fn prepare_resume(&mut self) -> Operation {
        let tag = self.select_voter_tag();
        self.ledger.prepare_resume(VoterId::write_tag(self.rng.random(), tag))
    }

    /// Records that this run has created `operation` with a random salt. Whatever is ordered after it is newer than this
    /// moment, and than any other run of this key.
    pub(super) fn register_salted_entry(&mut self, operation: &Operation) {
        self.select_voter_tag();
        self.signer.record_salted_entry(hash_entry(operation));
        self.recovery.proof.record_salted_entry(operation.clone());
    }

    /// Records that this account's `operation` is ordered at `position`.
    pub(super) fn record_ordered_operation(&mut self, position: Position, operation: &Operation) -> StoreResult<()> {
        if matches!(operation, Operation::Transfer(_)) {
            return Ok(());
        }
        self.recovery.proof.record_ordered_entry(operation);
        let is_missed = self.local.missed_ranges.iter().any(|range| range.contains(&position));
        let entry = hash_entry(operation);
        let is_resume = matches!(operation, Operation::Resume { .. });
        if !is_resume && self.has_voter_claim() {
            // Only a `Resume` makes the store that holds or awaits the account's id give up the later ones.
            self.signer.remove_salted_entry(&entry);
        } else if self.signer.has_salted_entry(&entry) {
            let is_grant = !self.signer.is_verified();
            let next_voter =
                if is_missed && is_grant { self.find_next_voter_id(position)? } else { self.ledger.next_voter_id() };
            self.signer.record_ordered_entry(&entry, next_voter);
            if is_grant {
                self.apply_roster();
            }
        } else if is_resume && !is_missed {
            // `detect_unknown_entries` has accounted for the missed ones.
            self.signer.record_foreign_request(self.ledger.next_voter_id());
        }
        Ok(())
    }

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

    /// Returns whether this voter postpones its `Resume`, which would take the counter from any other copy of its store.
    pub(super) fn should_defer_resume(&self) -> bool {
        self.is_idle_sole_voter()
    }

    pub(super) fn end_initial_idle(&mut self) {
        if std::mem::take(&mut self.is_idle_since_start) {
            self.submissions.mark_stale();
        }
    }

    /// Returns whether the account has a voter id or is about to get one.
    fn has_voter_claim(&self) -> bool {
        let membership = self.ledger.find_account_id(&self.key).map(|account| self.ledger.get_membership(account));
        membership.is_some_and(|membership| membership.voter.is_some() || membership.is_resuming)
    }

    /// Returns whether another device of this member has taken over the vote, and has not fallen silent since. This one
    /// then follows the order without a vote, or each would take it back from the other without end.
    pub(super) fn is_replaced_device(&self) -> bool {
        let Some(account) = self.order.own_account.filter(|_| self.signer.is_replaced()) else { return false };
        if self.creator.voter.is_some() {
            // If the other device is gone too, no renewal could give the id back. So this one keeps the vote.
            let is_needed = self.recovery.is_fresh && self.has_missing_voter();
            return self.ledger.get_membership(account).is_resuming && !is_needed;
        }
        self.has_voter_claim()
            && !self.ledger.roster().find_voter_by_key(&self.key).is_some_and(|voter| self.ledger.is_silent(voter))
    }

    /// Returns whether the pending checkpoint passes the vote to another device, and this one's `Resume` may have to
    /// precede its certificate.
    pub(super) fn should_withhold_signature(&self) -> bool {
        self.signer.is_replaced()
            && !self.local.is_leaving
            && self.has_lost_voter_id()
            && (!self.recovery.is_fresh || self.has_missing_voter())
    }

    fn has_missing_voter(&self) -> bool {
        !self.list_missing_voters(self.now).is_empty()
    }

    /// Gives up this device's voter ids and halts, because its member moves to another device. If it starts again, it
    /// vouches in no renewal. The only voter of a roster keeps its id, since no other device could get one.
    pub fn retire_store(&mut self, now: Instant) -> Result<()> {
        self.begin_call(now);
        if self.is_only_renewal_voter() || self.ledger.is_closed() {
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

    /// Records that the checkpoint which is about to replace the ledger has executed exactly the outbox's entries below
    /// `end_nonce`. If the account had no claim to a voter id before them, this store need not wait for its history.
    pub(super) fn record_skipped_entries(&mut self, end_nonce: Nonce) {
        if self.has_voter_claim() {
            return;
        }
        let first_nonce = self.get_final_nonce();
        let executed = self.outbox.iter_operations(first_nonce).take(end_nonce.saturating_sub(first_nonce) as usize);
        for operation in executed {
            let entry = hash_entry(operation);
            // The signer does not record the `Barrier` of a node that is already fresh.
            self.recovery.proof.record_ordered_entry(operation);
            if self.signer.has_salted_entry(&entry) {
                self.signer.record_ordered_entry(&entry, self.ledger.next_voter_id());
            } else if matches!(operation, Operation::Resume { .. }) {
                return;
            }
        }
    }

    /// Returns the successor of the last voter id that this account got before `position`.
    fn find_next_voter_id(&self, mut position: Position) -> StoreResult<VoterId> {
        loop {
            let records = self.store.read_history(position, Direction::Descending, HISTORY_PAGE_LENGTH)?;
            for (_, record) in &records {
                if let RecordBody::VoterAdded { voter, .. } = record.body {
                    return Ok(VoterId(voter.0.saturating_add(1)));
                }
            }
            // The founder's id 0 has no record.
            let Some(&(earliest, _)) = records.last() else { return Ok(VoterId(1)) };
            position = earliest;
        }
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
}
