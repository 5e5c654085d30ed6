//! Payment requests, split expenses and refunds, and their exchange while the group has no quorum.

use std::collections::BTreeSet;

use huddle_link::Recipient;
use huddle_types::{AccountId, Medium};

use super::Engine;
use crate::message::{Message, PendingMessage};
use crate::pending_pool::{QuorumState, compute_byte_interval};
use crate::presence::STALL_TIMEOUT;
use crate::unordered::iter_unordered_runs;

/// On a shared unicast channel, a member hears only the hub, and ordering can take this many periods of seconds each.
/// A shorter stall is no sign of a missing quorum there, and each summary would cost a copy per neighbor.
const SHARED_UNICAST_STALL_PERIODS: u32 = 8;

impl Engine {
    fn can_hold_pending_entries(&self) -> bool {
        self.has_ledger() && self.get_vendor_key().is_none() && !self.is_customer()
    }

    pub(super) fn handle_pending_message(&mut self, message: PendingMessage) {
        if self.can_hold_pending_entries() {
            self.pending_pool.prune_runs(&self.ledger);
            self.pending_pool.handle_message(self.now, &self.ledger, &*self.verifier, &self.key, message);
            self.save_pending_entries();
        }
    }

    fn save_pending_entries(&mut self) {
        if self.pending_pool.save_changes(&mut self.store) {
            self.schedule_sync();
        }
    }

    fn get_quorum_state(&mut self) -> QuorumState {
        let period_count = if self.medium == Medium::SharedUnicast { SHARED_UNICAST_STALL_PERIODS } else { 0 };
        let missing_at = self.progress.get_stall_time().map(|time| time + self.gossip.get_period() * period_count);
        if self.progress.ordered_at.is_some_and(|time| self.now < time + STALL_TIMEOUT) {
            QuorumState::Ordering
        } else if self.progress.is_stalled(self.now)
            && self.check_timer(missing_at)
            && self.compute_quorum_shortfall(&self.list_missing_voters(self.now)) > 0
        {
            QuorumState::Missing
        } else {
            QuorumState::Unknown
        }
    }

    /// Shares the pending entries with the neighbors, or has a quorum order them. No commit may be running.
    pub(super) fn exchange_pending_entries(&mut self) {
        let has_stalled_request = self.progress.is_stalled(self.now) && self.outbox.get_request_count() > 0;
        if self.pending_pool.is_idle() && !has_stalled_request || !self.can_hold_pending_entries() {
            return;
        }
        self.pending_pool.prune_runs(&self.ledger);
        let quorum = self.get_quorum_state();
        if quorum == QuorumState::Missing
            && !self.outbox.has_changes()
            && self.commits.get_error().is_none()
            && let Some(account) = self.ledger.get_account(self.get_own_id())
        {
            self.pending_pool.add_own_entries(&self.ledger, &self.outbox, account, &self.secret_key);
        }
        self.save_pending_entries();
        let (channel, member_count) = (self.link.get_channel_estimate(), self.link.count_members() as u32);
        let byte_interval = compute_byte_interval(&channel, member_count, self.link.is_broadcast());
        if let Some(message) = self.pending_pool.poll_message(self.now, &self.ledger, quorum, byte_interval) {
            self.increment_counter("sent_pending_messages");
            self.send_message(Recipient::Neighbors, &Message::Pending(message));
        }
        self.set_deadline(self.pending_pool.poll_timeout(quorum, byte_interval));
        self.submit_pending_entries();
    }

    /// Puts the runs of absent members into this voter's events. The voters take turns, in another order for each account.
    fn submit_pending_entries(&mut self) {
        let roster = self.ledger.roster();
        let can_order = self.is_current() && !self.progress.is_stalled(self.now);
        let own_index = self.get_signing_voter().and_then(|voter| roster.find_index(voter)).filter(|_| can_order);
        let mut pool = std::mem::take(&mut self.pending_pool);
        let get_delay = own_index.map(|own_index| {
            let engine = &*self;
            let carried =
                BTreeSet::from_iter(iter_unordered_runs(&self.consensus, &self.ledger).map(|(account, _)| account));
            move |account: AccountId| {
                let rank = (own_index + account.0 as usize) % roster.voters.len();
                (account != engine.get_own_id() && !carried.contains(&account))
                    .then(|| engine.get_carrier_delay() * (2 + rank as u32))
            }
        });
        let (items, deadline) = pool.poll_items(self.now, get_delay);
        self.pending_pool = pool;
        self.set_deadline(deadline);
        for item in items {
            self.increment_counter("submitted_pending_runs");
            self.submit_item(item);
            self.has_input = true;
        }
    }
}
