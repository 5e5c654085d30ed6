//! Has the group order the revocations and double-draw proofs that the device brings from elsewhere.
//!
//! Invariant: this voter carries no draw on a ticket that the device knows to be blocked, unless the ledger rejects it.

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
const VOTER_SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// With less room in the ledger, unordered blocks may fill it first, so a draw waits until its own block has executed.
const MIN_FREE_BLOCK_COUNT: usize = 256;

/// Why a voter must not carry an item yet. Its sender repeats it.
pub(crate) struct WithheldItem {
    /// What makes the ledger reject the item, once that has executed.
    pub prerequisite: Option<Item>,
}

/// Returns the key of each ticket on which `item` draws, with the deadline of that payment if it has one.
fn list_drawn_tickets(item: &Item, operations: &[Operation]) -> Vec<(PublicKey, Option<u32>)> {
    let mut tickets = Vec::new();
    if let Item::Sale(request) = item {
        for draw in &request.terms.draws {
            if let PaymentSource::Ticket(key) = draw.source {
                tickets.push((key, Some(request.terms.deadline_s)));
            }
        }
    }
    // A refund repeats the draws of its payment.
    for operation in
        operations.iter().filter(|each| each.as_transfer().is_some_and(|each| each.get_original().is_none()))
    {
        let deadline_s =
            if let Operation::Purchase(purchase) = operation { Some(purchase.terms.deadline_s) } else { None };
        tickets.extend(operation.get_draws().iter().map(|draw| (draw.ticket.key, deadline_s)));
    }
    tickets
}

fn list_operations(ledger: &Ledger, item: &Item) -> Vec<Operation> {
    ledger.expand_entries(item).map(|signed| signed.entries.operations).unwrap_or_default()
}

#[derive(Default)]
pub(crate) struct TicketBlocks {
    /// Each ticket's key, and the item that blocks it. Only the first is submitted, so that they delay no payment.
    queue: VecDeque<(PublicKey, Item)>,
    /// `None` until the first is submitted.
    resubmit_at: Option<Instant>,
    /// When the `Leave` stops waiting for the blocks.
    leave_deadline: Option<Instant>,
    next_voter_scan_at: Instant,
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

    /// Queues the block of each listed ticket on which a voter has drawn. A voter carries its own draws, so no other can
    /// screen them. An idle engine runs each second, so this needs no timer.
    fn queue_blocks_of_voters(&mut self, node: NodeView, store: &dyn TicketStore) {
        let ledger = node.ledger;
        if node.now < self.next_voter_scan_at || !store.has_block_list(&ledger.genesis().issuer) {
            return;
        }
        self.next_voter_scan_at = node.now + VOTER_SCAN_INTERVAL;
        let accounts = ledger.roster().voters.iter().filter_map(|voter| ledger.get_account(voter.account));
        for key in accounts.flat_map(|account| &account.draws).map(|drawn| drawn.ticket.key) {
            if !ledger.is_ticket_blocked(&key) && !self.contains_key(&key) {
                let block = self.find_block(node, Some(store), &key).filter(|block| ledger.has_effect(block));
                self.queue.extend(block.map(|block| (key, block)));
            }
        }
    }

    pub fn submit_block(&mut self, context: &mut Context, ticket_store: Option<&dyn TicketStore>) {
        ticket_store.into_iter().for_each(|store| self.queue_blocks_of_voters(context.node(), store));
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

    /// Returns a queued or stored block that must execute before the carried `item`, and that `payload` lacks.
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
        if !self.has_blocks(node.ledger, ticket_store) {
            return None;
        }
        let operations = list_operations(node.ledger, item);
        let is_invited_join = |operation: &Operation| matches!(operation, Operation::Join(join) if matches!(join.admission.credential, Credential::Invite(_)));
        let needs_all = node.ledger.roster().voters.len() == 1 && operations.iter().any(is_invited_join);
        let queued = self.queue.iter().filter(|_| needs_all).map(|(_, block)| block.clone());
        let keys = list_drawn_tickets(item, &operations).into_iter().map(|(key, _)| key);
        (queued.chain(keys.filter_map(|key| self.find_block(node, ticket_store, &key))))
            .find(|block| !payload.items.contains(block) && node.ledger.has_effect(block))
    }

    /// Returns `Some` if `item` draws on a blocked ticket, and no block in the same event is certain to reject it. It can be
    /// carried once the ledger blocks that ticket, or once the group's clock has passed its deadline.
    pub fn screen_item(
        &self,
        node: NodeView,
        ticket_store: Option<&dyn TicketStore>,
        item: &Item,
    ) -> Option<WithheldItem> {
        if !self.has_blocks(node.ledger, ticket_store) {
            return None;
        }
        let (ledger, issuer) = (node.ledger, &node.ledger.genesis().issuer);
        let screen_draw = |(key, deadline_s): (PublicKey, Option<u32>)| {
            let has_lapsed = |clock_s: i64| deadline_s.is_some_and(|deadline_s| clock_s > deadline_s.into());
            if ledger.is_ticket_blocked(&key) || has_lapsed(ledger.get_block_clock_s().into()) {
                return None;
            }
            let block = self.find_block(node, ticket_store, &key);
            let is_withheld = match &block {
                Some(block) => ledger.count_free_blocks() < MIN_FREE_BLOCK_COUNT || !ledger.has_effect(block),
                None => ticket_store.is_some_and(|store| store.is_blocked_by_other_stall(issuer, &key)),
            };
            // Any block advances the group's clock.
            let clock_item = node.read_voter_clock_s().is_some_and(has_lapsed).then_some(Item::RequestCheckpoint);
            is_withheld.then(|| WithheldItem {
                prerequisite: block.into_iter().chain(clock_item).find(|each| ledger.has_effect(each)),
            })
        };
        list_drawn_tickets(item, &list_operations(ledger, item)).into_iter().find_map(screen_draw)
    }

    fn has_blocks(&self, ledger: &Ledger, ticket_store: Option<&dyn TicketStore>) -> bool {
        !self.queue.is_empty() || ticket_store.is_some_and(|store| store.has_blocks(&ledger.genesis().issuer))
    }

    /// Returns an authentic revocation or proof of the ticket with `key`.
    fn find_block(&self, node: NodeView, ticket_store: Option<&dyn TicketStore>, key: &PublicKey) -> Option<Item> {
        let queued = self.queue.iter().filter(|(each, _)| each == key).map(|(_, block)| block.clone());
        let stored = ticket_store.into_iter().flat_map(|store| store.list_blocks(&node.ledger.genesis().issuer, key));
        queued.chain(stored).find(|block| !matches!(block, Item::RevokeTicket(order) if !order.verify(node.verifier)))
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
