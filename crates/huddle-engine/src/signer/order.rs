//! Follows the order to learn which voter ids this store may use.

use huddle_store::{Direction, Result as StoreResult};
use huddle_types::{Nonce, Operation, Position, RecordBody, Voter, VoterId};
use rand::RngExt;

use super::{Signer, hash_entry};
use crate::context::{Context, Effect};
use crate::node_view::NodeView;
use crate::outbox::Outbox;

const HISTORY_PAGE_LENGTH: usize = 256;

impl Signer {
    /// Returns whether the group counts on this key under an id that this store must not use.
    pub fn has_lost_voter_id(&self, node: NodeView) -> bool {
        let is_lost = |voter: &Voter| voter.key == node.key && !self.owns_voter_id(voter.id);
        node.has_ledger() && !node.ledger.is_closed() && node.ledger.iter_renewal_voters().any(is_lost)
    }

    /// Builds a `Resume` with a random salt, which asks for an id with this store's tag.
    pub fn prepare_resume(&mut self, context: &mut Context) -> Operation {
        let tag = self.select_voter_tag(VoterId::read_tag(context.rng.random()));
        context.ledger.prepare_resume(VoterId::write_tag(context.rng.random(), tag))
    }

    /// Records that this store has created `operation` with a random salt. Whatever is ordered after it is newer than any
    /// other store of this key.
    pub fn register_salted_entry(&mut self, context: &mut Context, operation: &Operation) {
        self.select_voter_tag(VoterId::read_tag(context.rng.random()));
        self.record_salted_entry(hash_entry(operation));
    }

    /// Records that this account's `operation` is ordered at `position`.
    pub fn record_ordered_operation(
        &mut self,
        context: &mut Context,
        position: Position,
        operation: &Operation,
    ) -> StoreResult<()> {
        let is_missed = context.local.missed_ranges.iter().any(|range| range.contains(&position));
        let entry = hash_entry(operation);
        let is_resume = matches!(operation, Operation::Resume { .. });
        if !is_resume && context.node().has_voter_claim() {
            // Only a `Resume` makes the store that holds or awaits the account's id give up the later ones.
            self.remove_salted_entry(&entry);
        } else if self.has_salted_entry(&entry) {
            let is_grant = !self.is_verified();
            let next_voter = if is_missed && is_grant {
                find_next_voter_id(context.node(), position)?
            } else {
                context.ledger.next_voter_id()
            };
            self.record_ordered_entry(&entry, next_voter);
            if is_grant {
                context.push_effect(Effect::VoterIdsChanged);
            }
        } else if is_resume && !is_missed {
            // `detect_unknown_entries` has accounted for the missed ones.
            self.record_foreign_request(context.ledger.next_voter_id());
        }
        Ok(())
    }

    /// Records that the checkpoint which is about to replace the ledger has executed exactly the entries of `outbox` below
    /// `end_nonce`. If the account had no claim to a voter id before them, this store need not wait for its history. Returns
    /// the entries that count as ordered.
    pub fn record_skipped_entries(
        &mut self,
        context: &mut Context,
        outbox: &Outbox,
        end_nonce: Nonce,
    ) -> Vec<Operation> {
        let (first_nonce, mut ordered) = (context.node().get_final_nonce(), Vec::new());
        let count = if context.node().has_voter_claim() { 0 } else { end_nonce.saturating_sub(first_nonce) };
        for operation in outbox.iter_operations(first_nonce).take(count as usize) {
            ordered.push(operation.clone());
            let entry = hash_entry(operation);
            if self.has_salted_entry(&entry) {
                self.record_ordered_entry(&entry, context.ledger.next_voter_id());
            } else if matches!(operation, Operation::Resume { .. }) {
                break;
            }
        }
        ordered
    }

    /// Returns whether another device of this member has taken over the vote, and has not fallen silent since. This one
    /// then follows the order without a vote, or each would take it back from the other without end.
    pub fn is_replaced_device(&self, node: NodeView, has_missing_voter: impl FnOnce() -> bool) -> bool {
        let Some(account) = node.own_account.filter(|_| self.is_replaced()) else { return false };
        if node.status.voter.is_some() {
            // If the other device is gone too, no renewal could give the id back. So this one keeps the vote.
            let is_needed = node.status.is_fresh && has_missing_voter();
            return node.ledger.get_membership(account).is_resuming && !is_needed;
        }
        node.has_voter_claim()
            && !node.ledger.roster().find_voter_by_key(&node.key).is_some_and(|voter| node.ledger.is_silent(voter))
    }

    /// Returns whether the pending checkpoint passes the vote to another device, and this one's `Resume` may have to
    /// precede its certificate.
    pub fn should_withhold_signature(&self, node: NodeView, has_missing_voter: impl FnOnce() -> bool) -> bool {
        self.is_replaced()
            && !node.local.is_leaving
            && self.has_lost_voter_id(node)
            && (!node.status.is_fresh || has_missing_voter())
    }
}

/// Returns the successor of the last voter id that this account got before `position`.
fn find_next_voter_id(node: NodeView, mut position: Position) -> StoreResult<VoterId> {
    loop {
        let records = node.store.read_history(position, Direction::Descending, HISTORY_PAGE_LENGTH)?;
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
