//! Payments that lapse: each [`Request::Purchase`], and any other payment that draws on a ticket.
//!
//! Such a payment is signed only while the group is in range. Until then this device withdraws it at its timeout, and
//! afterwards it lapses only by the group's ordered result.

use std::collections::BTreeMap;

use huddle_types::{
    AccountId, Amount, Draw, Operation, PublicKey, Purchase, PurchaseId, PurchaseTag, PurchaseTerms, Rejection,
    SaleResult, Transfer, TransferDetails,
};

use super::OutboxEditor;
use crate::context::Effect;
use crate::outbox::SubmissionIndex;
use crate::planner::Unprepared;
use crate::purchase_clock::PurchaseGate;
use crate::{Error, Expiry, HeldTicket, Request, Result, TicketStore};

const VOID_REFERENCE: &str = "releases ticket value";

/// A payment whose draws are not signed yet.
pub(crate) struct UnsignedPurchase {
    transfer: Transfer,
    chosen_ticket: Option<PublicKey>,
    deadline_s: u32,
}

pub(super) enum Planned {
    Operation(Operation),
    Purchase(UnsignedPurchase),
}

impl Request {
    pub(crate) fn is_purchase(&self) -> bool {
        matches!(self, Self::Purchase { .. })
    }

    pub(crate) fn get_chosen_ticket(&self) -> Option<PublicKey> {
        if let Self::Purchase { ticket, .. } = self { *ticket } else { None }
    }
}

impl OutboxEditor<'_, '_> {
    /// Starts the timeout of the new submission `index`. Returns false if it does not lapse.
    pub fn start_expiry(&mut self, index: SubmissionIndex) -> bool {
        let timeout_s = match self.outbox.get_request(index).map(|client| &client.request) {
            Some(Request::Purchase { timeout_s, .. }) => *timeout_s,
            Some(Request::Transfer { amount, .. }) if self.planner().needs_draw(*amount) => None,
            _ => return false,
        };
        self.get_or_insert_expiry(index, timeout_s);
        self.track_sent_draws();
        true
    }

    fn get_or_insert_expiry(&mut self, index: SubmissionIndex, timeout_s: Option<u32>) -> Expiry {
        let timeout_s = timeout_s.unwrap_or(Request::DEFAULT_PURCHASE_TIMEOUT_S);
        let submitted_ms = self.node().get_wall_time_ms();
        let expiry = Expiry { submitted_ms, timeout_s, deadline: None }.start(self.context.now, submitted_ms);
        self.outbox.get_or_insert_expiry(index, expiry)
    }

    /// Returns `operation`, which is that of submission `index`, or the payment that needs draws and a deadline instead.
    pub(super) fn plan_terms(
        &mut self,
        index: SubmissionIndex,
        operation: Operation,
        gate: PurchaseGate,
    ) -> Result<Planned, Unprepared> {
        let transfer = match operation {
            Operation::Transfer(transfer) if transfer.get_original().is_none() => transfer,
            operation => return Ok(Planned::Operation(operation)),
        };
        let request =
            &self.outbox.get_request(index).filter(|_| !gate.awaits_ticket_store).ok_or(Unprepared::Waiting)?.request;
        if self.planner().must_await_pending_entries(request, transfer.amount) {
            return Err(Unprepared::UndeterminedDraws);
        }
        if !self.outbox.has_expiry(index) && !self.planner().needs_draw(transfer.amount) {
            return Ok(Planned::Operation(Operation::Transfer(transfer)));
        }
        let remaining =
            self.get_or_insert_expiry(index, None).get_remaining_time(self.context.now, self.node().get_wall_time_ms());
        let request = &self.outbox.get_request(index).ok_or(Unprepared::Waiting)?.request;
        let clock_s = gate
            .clock_s
            .filter(|_| !self.outbox.is_second_attempt(request) && !self.planner().may_lack_signed_entries());
        let deadline_s = clock_s.ok_or(Unprepared::Waiting)?.saturating_add(remaining.as_secs() as u32);
        let chosen_ticket = request.get_chosen_ticket();
        self.check_sales_index(index)?;
        if self.planner().needs_unchecked_ticket(&transfer, chosen_ticket) {
            return Err(Unprepared::Waiting);
        }
        Ok(Planned::Purchase(UnsignedPurchase { transfer, chosen_ticket, deadline_s }))
    }

    /// Refuses the purchase `index` if another device of the key has paid it without an account. The ledger does not relate the two.
    fn check_sales_index(&self, index: SubmissionIndex) -> Result<(), Unprepared> {
        let (node, client) = (self.node(), self.outbox.get_request(index).ok_or(Unprepared::Waiting)?);
        let Request::Purchase { amount, reference, .. } = &client.request else { return Ok(()) };
        if !node.ledger.genesis().accepts_sale_requests()
            || !self.inputs.ticket_store.is_some_and(TicketStore::is_key_imported)
        {
            return Ok(());
        } else if !node.status.is_current {
            return Err(Unprepared::Waiting);
        }
        let (tag, memo) =
            (PurchaseTag::compute(node.secret_key, client.id.as_str()), reference.parse().unwrap_or_default());
        match node.ledger.sales().find_purchase(&PurchaseId::compute(node.ledger.group(), tag, *amount, &memo)) {
            Some(SaleResult::Applied { .. }) => Err(Error::Refused(Rejection::RepeatedId.into()).into()),
            _ => Ok(()),
        }
    }

    /// Signs the draws that `purchase` needs, and durably records them in the ticket store.
    pub(super) fn sign_draws(&mut self, purchase: UnsignedPurchase) -> Result<Operation, Unprepared> {
        let UnsignedPurchase { transfer, chosen_ticket, deadline_s } = purchase;
        self.track_sent_draws();
        let (planner, mut result) = (self.planner(), Ok(Vec::new()));
        if let Some(ticket_store) =
            self.inputs.ticket_store.filter(|_| planner.predict_own_balance() < transfer.amount.into())
        {
            ticket_store.update_tickets(&mut |tickets| {
                result = planner.draw_shortfall(&transfer, chosen_ticket, deadline_s, tickets)
            })?;
        }
        let draws = match result {
            Err(error) if error.is_shortfall() && planner.is_return_pending() => return Err(Unprepared::Waiting),
            result => result?,
        };
        self.context.push_effect(Effect::IrreversibleRequest);
        Ok(Operation::Purchase(Box::new(Purchase { transfer, terms: PurchaseTerms { draws, deadline_s } })))
    }

    /// Has the group refuse the offsets of draws that may have left the device, in entries that can no longer execute.
    /// Their value then returns with the same evidence as that of a rejected purchase.
    pub fn void_unknown_draws(&mut self) {
        for held in self.planner().list_voidable_tickets() {
            // A purchase of zero is always rejected, and an empty range signs no value over.
            let end = held.get_signed_end_in(self.context.ledger.group());
            let draws = vec![held.bearer.sign_draw(self.context.ledger.group(), &self.context.key, end..end)];
            let memo = VOID_REFERENCE.parse().expect("it is a valid reference");
            let transfer = Transfer::new(AccountId(0), 0, TransferDetails { memo, ..Default::default() });
            let terms = PurchaseTerms { draws, deadline_s: 0 };
            let (index, head) = (self.outbox.push_submission(None), self.node().get_chain_head());
            self.outbox.assign_nonce(index, head, Operation::Purchase(Box::new(Purchase { transfer, terms })));
        }
    }

    /// Has the outbox track which of each ticket's later draws leave the device. Returns the keys of the tickets with a draw
    /// that has not, each with the end of those that may have.
    pub fn track_sent_draws(&mut self) -> BTreeMap<PublicKey, Amount> {
        let mut ends = BTreeMap::new();
        for held in self.planner().list_accepted_tickets() {
            let (key, signed_end) = (held.bearer.ticket.key, held.get_signed_end_in(self.context.ledger.group()));
            let sent_end = self.outbox.track_sent_draws(key, signed_end).max(self.planner().get_known_draw_end(&held));
            if sent_end < signed_end {
                ends.insert(key, sent_end);
            }
        }
        ends
    }

    /// Lists the outbox's draws under this group in the tickets that do not, so that their value can return.
    pub fn record_unlisted_draws(&self, ticket_store: &dyn TicketStore) -> Result<()> {
        let draws = self.outbox.iter_operations(0).flat_map(Operation::get_draws);
        // A later draw may extend an earlier one.
        for Draw { ticket, range } in draws.rev() {
            let is_unlisted = |held: &HeldTicket| held.bearer.ticket == *ticket && held.is_unlisted(range);
            if ticket_store.list_tickets().iter().any(is_unlisted) {
                ticket_store.update_tickets(&mut |tickets| {
                    for held in tickets.iter_mut().filter(|held| is_unlisted(held)) {
                        held.record_range(*self.context.ledger.group(), range.start..range.end);
                    }
                })?;
            }
        }
        Ok(())
    }

    /// Takes back the draws that a crash or a full disk kept out of the store, and so from leaving the device. An
    /// archive ignores its rollback counter, so it may be a backup that lacks draws which were sent.
    pub fn release_unsent_draws(&mut self, ticket_store: &dyn TicketStore) -> Result<()> {
        let sent_ends = self.track_sent_draws();
        if sent_ends.is_empty() || self.node().is_archive() {
            return Ok(());
        }
        ticket_store.update_tickets(&mut |tickets| {
            for held in tickets {
                if let Some(&end) = sent_ends.get(&held.bearer.ticket.key) {
                    held.release_offsets(self.context.ledger.group(), end);
                }
            }
        })
    }
}
