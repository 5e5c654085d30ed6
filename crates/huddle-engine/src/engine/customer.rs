//! A customer joined with a ticket. It follows the order and verifies finality itself, and never asks for a vote.

use std::time::Duration;

use huddle_types::{Account, Instant, Operation};
use rand::RngExt;

use super::Engine;

/// Gossip has brought an idle customer level by then, unless it is stuck.
const IDLE_BLOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// An idle customer sends nothing once it has run for this long without a sign of its stall. Voters in range send about
/// one frame per second, and one of those ends the silence.
const DORMANCY_TIMEOUT: Duration = Duration::from_secs(10);
/// A longer time between two steps is a pause or a sleep, in which the node could hear nothing.
const MAX_STEP_INTERVAL: Duration = Duration::from_secs(1);

/// Measures for how long a customer has had no reason to send.
#[derive(Default)]
pub(super) struct Dormancy {
    idle_duration: Duration,
    updated_at: Option<Instant>,
    last_contact_at: Option<Instant>,
}

impl Dormancy {
    /// Returns whether the node must start no exchange of its own. It still answers its neighbors' catch-up requests.
    pub fn is_dormant(&self) -> bool {
        self.idle_duration >= DORMANCY_TIMEOUT
    }

    /// `contact_at` is the time of the latest sign of the stall.
    fn record_step(&mut self, now: Instant, is_active: bool, contact_at: Option<Instant>) {
        let interval = self.updated_at.replace(now).map_or(Duration::ZERO, |time| MAX_STEP_INTERVAL.min(now - time));
        let has_contact = std::mem::replace(&mut self.last_contact_at, contact_at) < contact_at;
        self.idle_duration = if is_active || has_contact { Duration::ZERO } else { self.idle_duration + interval };
    }
}

impl Engine {
    /// Silences a customer that has nothing pending and has left its stall's range, and restarts its sync on its return.
    /// Other customers' frames are no sign of the stall, or those that left together would keep each other sending.
    pub(super) fn update_dormancy(&mut self) {
        let was_dormant = self.dormancy.is_dormant();
        let is_active = !self.link.is_broadcast()
            || !self.is_customer()
            || !self.has_ledger()
            || self.local.is_leaving
            || self.outbox.get_request_count() > 0
            || !self.local.missed_ranges.is_empty()
            || self.barriers.is_awaited()
            || self.catch_up.is_receiving()
            || self.replication.is_backfill_proxy(self.now)
            || self.is_behind_beacon()
            || self.gossip.is_group_far_ahead(self.now);
        let find_contact_time =
            || self.get_roster_last_heard().max(self.gossip.get_last_summary_time()).max(self.progress.ordered_at);
        let contact_at = if is_active { None } else { find_contact_time() };
        self.dormancy.record_step(self.now, is_active, contact_at);
        if was_dormant && !self.dormancy.is_dormant() && !self.recovery.is_fresh {
            // The requests that it did not send have lengthened the intervals between retries.
            self.carry_schedule = Default::default();
            self.start_catch_up();
        }
    }

    /// Returns whether the group has something to order, and this node should ask for it if it does not come. An idle
    /// customer does so only if it still hears a voter after [`IDLE_BLOCK_TIMEOUT`], so it is silent out of range.
    pub(super) fn should_await_blocks(&mut self) -> bool {
        let (height, is_due) = (
            self.ledger.height(),
            self.order.needs_blocks || self.consensus.has_unordered_payload() || self.has_prerequisites(),
        );
        self.creator.unordered_since.take_if(|(earlier_height, _)| !is_due || *earlier_height != height);
        if !is_due || !self.is_idle_customer() {
            return is_due;
        }
        let (_, since) = *self.creator.unordered_since.get_or_insert((height, self.now));
        self.get_roster_last_heard() > Some(since + IDLE_BLOCK_TIMEOUT)
    }

    pub(super) fn is_customer(&self) -> bool {
        match (self.order.own_account, &self.local.join) {
            (Some(account), _) if self.ledger.is_archived(account) => {
                let archived = self.store.get_archived_account(account).ok().flatten();
                archived.is_some_and(|archived| archived.account.extension.is_customer) && !self.ledger.is_host(account)
            }
            (Some(account), None) => self.ledger.is_customer(account),
            // No join changes the role of an open account that is not a customer's.
            (Some(account), _)
                if !self.ledger.is_customer(account) && self.get_own_account().is_some_and(Account::is_open) =>
            {
                false
            }
            (_, Some(join)) => self.ledger.genesis().admits_as_customer(&join.admission.credential),
            (None, None) => false,
        }
    }

    /// Returns whether this customer signs and sends a payment while it fetches the ledger, because the stall has
    /// answered. The payee is in the genesis record. The entries name the digest of those that precede them, so they have
    /// no effect if the account has a history that this store lacks.
    pub(super) fn can_pay_before_sync(&self) -> bool {
        let is_signed = self.outbox.iter_operations(self.get_final_nonce()).any(|entry| entry.get_debit() > 0);
        let is_answered =
            self.outbox.get_request_count() > 0 && self.purchases.clock.get_recent_clock_s(self.now).is_some();
        (is_signed || is_answered) && self.is_customer() && (!self.has_ledger() || self.signer.is_verified())
    }

    /// Returns whether this node is a current customer with nothing pending.
    pub(super) fn is_idle_customer(&self) -> bool {
        self.recovery.is_fresh
            && !self.needs_freshness_proof()
            && !self.local.is_leaving
            && self.is_customer()
            && self.outbox.list_indices().is_empty()
    }

    /// Queues the entry whose ordering shows a node without a vote that its log is current, unless it knows that or one is pending.
    pub(super) fn queue_barrier(&mut self) {
        let mut pending = self.outbox.iter_operations(self.get_final_nonce());
        let is_pending = pending.any(|operation| matches!(operation, Operation::Barrier { .. } | Operation::Leave));
        drop(pending);
        if self.needs_freshness_proof() && !is_pending && !self.is_account_closed() {
            let barrier = Operation::Barrier { salt: self.rng.random() };
            if self.recovery.is_fresh {
                self.recovery.salted_entry = Some(barrier.clone());
            } else {
                self.register_salted_entry(&barrier);
            }
            self.queue_operation(barrier);
        }
    }
}
