//! Has the group order the revocations and double-draw proofs that the device brings from elsewhere.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_types::{Credential, Instant, Item, Operation, Payload, PaymentSource, PublicKey};

use crate::engine::Engine;

const RESUBMISSION_INTERVAL: Duration = Duration::from_secs(3);
/// How long a `Leave` waits for the blocks, of which a device can hold thousands.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct TicketBlocks {
    /// Each ticket's key, and the item that blocks it. Only the first is submitted, so that they delay no payment.
    queue: VecDeque<(PublicKey, Item)>,
    /// `None` until the first is submitted.
    resubmit_at: Option<Instant>,
}

impl Engine {
    /// Returns whether [`Self::queue_ticket_blocks`] has a use for a block of the ticket `key` from `issuer`.
    pub fn needs_ticket_block(&self, issuer: &PublicKey, key: &PublicKey) -> bool {
        *issuer == self.ledger.genesis().issuer
            && !self.has_ended()
            && (!self.local.is_leaving || self.outbox.get_request_count() > 0)
            && !self.ledger.is_ticket_blocked(key)
            && self.evidence.ticket_blocks.queue.iter().all(|(queued, _)| queued != key)
    }

    /// Has the revocations and double-draw proofs among `items` ordered, also during a join. They are not stored.
    pub fn queue_ticket_blocks(&mut self, now: Instant, items: Vec<Item>) {
        self.begin_call(now);
        let replaced_keys = self.list_replaced_tickets();
        let blocks = &mut self.evidence.ticket_blocks;
        for item in items {
            match &item {
                Item::RevokeTicket(revocation) if replaced_keys.contains(&revocation.key) => {
                    blocks.queue.push_front((revocation.key, item));
                    blocks.resubmit_at = None;
                }
                Item::RevokeTicket(revocation) => blocks.queue.push_back((revocation.key, item)),
                Item::BlockTicket(proof) => blocks.queue.push_back((proof.ticket.key, item)),
                _ => {}
            }
        }
    }

    fn list_replaced_tickets(&self) -> Vec<PublicKey> {
        self.list_accepted_tickets().into_iter().filter_map(|held| Some(held.revocation?.key)).collect()
    }

    pub(super) fn submit_ticket_block(&mut self) {
        let blocks = &mut self.evidence.ticket_blocks;
        while let Some((key, item)) = blocks.queue.front()
            && (self.ledger.is_ticket_blocked(key)
                || blocks.resubmit_at <= Some(self.now) && !self.ledger.has_effect(item))
        {
            blocks.queue.pop_front();
            blocks.resubmit_at = None;
        }
        let Some((key, item)) = blocks.queue.front().cloned() else { return };
        let resubmit_at = blocks.resubmit_at;
        // The group probably has the other blocks, which only its ledger tells.
        let can_submit = self.recovery.is_ready || self.list_replaced_tickets().contains(&key);
        if can_submit && resubmit_at.is_none_or(|time| self.check_timer(time)) {
            if resubmit_at.is_none() {
                self.carry_schedule = Default::default();
            }
            self.submit_item(item);
            self.evidence.ticket_blocks.resubmit_at = Some(self.now + RESUBMISSION_INTERVAL);
            self.set_deadline(self.evidence.ticket_blocks.resubmit_at);
        }
    }

    /// Returns a queued block that must execute before the carried `item`, and that `payload` lacks.
    ///
    /// A draw follows its ticket's block. A sole voter orders all its blocks before an invited member's `Join`, because
    /// that member may become a carrier, and may not hold them.
    pub(in crate::engine) fn find_required_ticket_block(&self, item: &Item, payload: &Payload) -> Option<Item> {
        let queue = Some(&self.evidence.ticket_blocks.queue).filter(|queue| !queue.is_empty())?;
        let sale_draws = if let Item::Sale(request) = item { &request.terms.draws[..] } else { &[] };
        let operations = self.ledger.expand_entries(item).map(|signed| signed.entries.operations).unwrap_or_default();
        let is_sole_voter = self.ledger.roster().voters.len() == 1;
        let is_required = |key: &PublicKey| {
            sale_draws.iter().any(|draw| draw.source == PaymentSource::Ticket(*key))
                || operations.iter().any(|operation| match operation {
                    Operation::Join(join) => {
                        is_sole_voter && matches!(join.admission.credential, Credential::Invite(_))
                    }
                    _ => operation.get_draws().iter().any(|draw| draw.ticket.key == *key),
                })
        };
        let mut blocks = queue.iter().filter(|(key, _)| is_required(key)).map(|(_, block)| block);
        blocks.find(|block| !payload.items.contains(block) && self.ledger.has_effect(block)).cloned()
    }

    pub(in crate::engine) fn has_unordered_ticket_block(&self) -> bool {
        self.evidence.ticket_blocks.queue.iter().any(|(key, _)| !self.ledger.is_ticket_blocked(key))
    }

    /// Returns whether the `Leave` must wait for blocks. Drops them at the timeout.
    pub(in crate::engine) fn await_ticket_blocks(&mut self) -> bool {
        if !self.has_unordered_ticket_block() {
            return false;
        }
        let deadline = *self.lifecycle.ticket_block_deadline.get_or_insert(self.now + LEAVE_TIMEOUT);
        if self.check_timer(deadline) {
            self.evidence.ticket_blocks = TicketBlocks::default();
            return false;
        }
        self.submissions.schedule_retry(deadline);
        true
    }
}
