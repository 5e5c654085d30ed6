//! Has the group order the revocations and double-draw proofs that the device brings from elsewhere.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_types::{Credential, Instant, Item, Operation, Payload, PaymentSource, PublicKey};

use crate::TicketStore;
use crate::context::{Context, Effect};
use crate::node_view::NodeView;

const RESUBMISSION_INTERVAL: Duration = Duration::from_secs(3);
/// How long a `Leave` waits for the blocks, of which a device can hold thousands.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct TicketBlocks {
    /// Each ticket's key, and the item that blocks it. Only the first is submitted, so that they delay no payment.
    queue: VecDeque<(PublicKey, Item)>,
    /// `None` until the first is submitted.
    resubmit_at: Option<Instant>,
    /// When the `Leave` stops waiting for the blocks.
    leave_deadline: Option<Instant>,
}

/// Returns the keys of the lost tickets that the device's accepted ones replace.
pub(crate) fn list_replaced_tickets(ledger: &Ledger, ticket_store: Option<&dyn TicketStore>) -> Vec<PublicKey> {
    let tickets = ticket_store.into_iter().flat_map(TicketStore::list_tickets);
    let accepted = tickets.filter(|held| ledger.genesis().accepts_ticket(&held.bearer.ticket));
    accepted.filter_map(|held| Some(held.revocation?.key)).collect()
}

impl TicketBlocks {
    pub fn contains_key(&self, key: &PublicKey) -> bool {
        self.queue.iter().any(|(queued, _)| queued == key)
    }

    /// Queues the revocations and proofs among `items`. Those of `replaced_keys` go first.
    pub fn queue_blocks(&mut self, items: Vec<Item>, replaced_keys: &[PublicKey]) {
        for item in items {
            match &item {
                Item::RevokeTicket(revocation) if replaced_keys.contains(&revocation.key) => {
                    self.queue.push_front((revocation.key, item));
                    self.resubmit_at = None;
                }
                Item::RevokeTicket(revocation) => self.queue.push_back((revocation.key, item)),
                Item::BlockTicket(proof) => self.queue.push_back((proof.ticket.key, item)),
                _ => {}
            }
        }
    }

    pub fn submit_block(&mut self, context: &mut Context, ticket_store: Option<&dyn TicketStore>) {
        while let Some((key, item)) = self.queue.front()
            && (context.ledger.is_ticket_blocked(key)
                || self.resubmit_at <= Some(context.now) && !context.ledger.has_effect(item))
        {
            self.queue.pop_front();
            self.resubmit_at = None;
        }
        let Some((key, item)) = self.queue.front().cloned() else { return };
        let resubmit_at = self.resubmit_at;
        // The group probably has the other blocks, which only its ledger tells.
        let can_submit = context.status.is_ready || list_replaced_tickets(context.ledger, ticket_store).contains(&key);
        if can_submit && resubmit_at.is_none_or(|time| context.check_timer(time)) {
            if resubmit_at.is_none() {
                context.push_effect(Effect::ResetCarrySchedule);
            }
            context.submit_item(item);
            self.resubmit_at = Some(context.now + RESUBMISSION_INTERVAL);
            context.set_deadline(self.resubmit_at);
        }
    }

    /// Returns a queued or listed block that must execute before the carried `item`, and that `payload` lacks.
    ///
    /// A draw follows its ticket's block. A sole voter orders all its blocks before an invited member's `Join`, because
    /// that member may become a carrier, and may not hold them.
    pub fn find_required_block(
        &self,
        node: NodeView,
        ticket_store: Option<&dyn TicketStore>,
        item: &Item,
        payload: &Payload,
    ) -> Option<Item> {
        let issuer = &node.ledger.genesis().issuer;
        let ticket_store = ticket_store.filter(|store| store.has_block_list(issuer));
        if self.queue.is_empty() && ticket_store.is_none() {
            return None;
        }
        let sale_draws = if let Item::Sale(request) = item { &request.terms.draws[..] } else { &[] };
        let operations = node.ledger.expand_entries(item).map(|signed| signed.entries.operations).unwrap_or_default();
        let mut keys = Vec::from_iter(operations.iter().flat_map(Operation::get_draws).map(|draw| draw.ticket.key));
        for draw in sale_draws {
            keys.extend(if let PaymentSource::Ticket(key) = draw.source { Some(key) } else { None });
        }
        let is_invited_join = |operation: &Operation| matches!(operation, Operation::Join(join) if matches!(join.admission.credential, Credential::Invite(_)));
        let needs_all = node.ledger.roster().voters.len() == 1 && operations.iter().any(is_invited_join);
        let queued =
            self.queue.iter().filter(|(key, _)| needs_all || keys.contains(key)).map(|(_, block)| block.clone());
        let listed = keys
            .iter()
            .flat_map(|key| ticket_store.into_iter().flat_map(|store| store.list_listed_blocks(issuer, key)));
        (queued.chain(listed.map(|revocation| Item::RevokeTicket(Box::new(revocation)))))
            .find(|block| !payload.items.contains(block) && node.ledger.has_effect(block))
    }

    pub fn has_unordered_block(&self, node: NodeView) -> bool {
        self.queue.iter().any(|(key, _)| !node.ledger.is_ticket_blocked(key))
    }

    /// Returns until when the `Leave` must wait for blocks. Drops them at the timeout.
    pub fn find_leave_deadline(&mut self, context: &mut Context) -> Option<Instant> {
        if !self.has_unordered_block(context.node()) {
            return None;
        }
        if context.check_timer(*self.leave_deadline.get_or_insert(context.now + LEAVE_TIMEOUT)) {
            (self.queue, self.resubmit_at) = Default::default();
            return None;
        }
        self.leave_deadline
    }

    /// Gives the next `Leave` a new timeout.
    pub fn reset_leave_deadline(&mut self) {
        self.leave_deadline = None;
    }
}
