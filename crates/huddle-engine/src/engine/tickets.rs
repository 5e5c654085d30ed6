//! Funds payments from the device's tickets, and exchanges double-draw evidence with the device's other groups.

use std::sync::Arc;

use huddle_ledger::{DrawIndex, PrepareError};
use huddle_types::{Amount, DoubleDrawProof, Instant, Item, Operation, PublicKey, Transfer};

use super::Engine;
use super::requests::Unprepared;
use crate::{Error, HeldTicket, Phase, Result, TicketStore};

impl Engine {
    /// From now on, a payment that exceeds the balance draws the difference from a ticket in `ticket_store`.
    pub fn set_ticket_store(&mut self, ticket_store: Arc<dyn TicketStore>) {
        self.ticket_store = Some(ticket_store);
    }

    /// Returns the error that [`Self::attach_draw`] would give, and changes nothing.
    pub(super) fn check_ticket_funds(&self, operation: &Operation) -> Result<(), Unprepared> {
        if let (Some(ticket_store), Some(transfer)) = (&self.ticket_store, operation.as_transfer()) {
            self.draw_shortfall(&mut transfer.clone(), &mut ticket_store.list_tickets())?;
        }
        Ok(())
    }

    /// Adds the draw that `operation` needs, and durably records it in the ticket store.
    pub(super) fn attach_draw(&self, mut operation: Operation) -> Result<Operation, Unprepared> {
        if let (Some(ticket_store), Operation::Transfer(transfer)) = (&self.ticket_store, &mut operation) {
            let mut result = Ok(());
            ticket_store.update_tickets(&mut |tickets| result = self.draw_shortfall(transfer, tickets))?;
            result?;
        }
        Ok(operation)
    }

    /// Draws what the balance lacks for `transfer` from the oldest of `tickets` that can cover it.
    fn draw_shortfall(&self, transfer: &mut Transfer, tickets: &mut [HeldTicket]) -> Result<(), PrepareError> {
        let (genesis, group) = (self.ledger.genesis(), self.ledger.group());
        let mut accepted = tickets.iter_mut().filter(|held| genesis.accepts_ticket(&held.bearer.ticket)).peekable();
        // The value of a rejected draw cannot be spent in another group.
        let can_apply = self.ledger.get_account(transfer.payee).is_some_and(|payee| payee.is_open());
        if accepted.peek().is_none() || transfer.get_original().is_some() || !can_apply {
            return Ok(());
        }
        let iter_pending = || self.outbox.iter_operations(self.get_final_nonce());
        let balance = self.ledger.predict_balance(&self.key, iter_pending());
        let Ok(shortfall @ 1..) = Amount::try_from(i128::from(transfer.amount) - balance.max(0)) else { return Ok(()) };
        let mut result = Ok(());
        for held in accepted {
            match self.ledger.prepare_draw(&held.bearer, &self.key, held.get_cursor(group), shortfall, iter_pending()) {
                Ok(draw) => {
                    held.record_range(*group, &draw.range);
                    transfer.details.get_or_insert_default().draw = Some(draw);
                    return Ok(());
                }
                Err(error) => result = Err(error),
            }
        }
        if balance + i128::from(genesis.credit_limit) >= transfer.amount.into() { Ok(()) } else { result }
    }

    /// Adds the draws of the accounts that are not archived to `index`.
    pub fn index_active_draws(&self, index: &mut DrawIndex) {
        self.ledger.iter_accounts().for_each(|account| index.add_account(self.ledger.group(), account));
    }

    /// Adds the draws of the archived accounts that this node holds to `index`.
    pub fn index_archived_draws(&self, index: &mut DrawIndex) -> Result<()> {
        let archived_accounts = self.store.list_archived_accounts()?;
        archived_accounts.iter().for_each(|archived| index.add_account(self.ledger.group(), &archived.account));
        Ok(())
    }

    /// Returns the proofs for which the group blocked a ticket, as far as this node holds the log.
    pub fn list_double_draw_proofs(&self) -> Result<Vec<DoubleDrawProof>> {
        Ok(self.store.list_double_draw_proofs()?)
    }

    /// Returns whether the group refuses the ticket with this `key`.
    pub fn is_ticket_blocked(&self, key: &PublicKey) -> bool {
        self.ledger.is_ticket_blocked(key)
    }

    /// Returns whether this node is voting or following, and ordering `proof` would block its ticket.
    pub fn needs_double_draw_proof(&self, proof: &DoubleDrawProof) -> bool {
        matches!(self.lifecycle.phase, Phase::Voting | Phase::Following)
            && self.ledger.check_double_draw_proof(proof).is_ok()
    }

    /// Has `proof` ordered, so that the group refuses its ticket. The proof is not stored: repeat
    /// the call until [`Self::is_ticket_blocked`].
    pub fn submit_double_draw_proof(&mut self, now: Instant, proof: &DoubleDrawProof) -> Result<()> {
        self.begin_call(now);
        self.check_can_submit()?;
        self.ledger.check_double_draw_proof(proof).map_err(PrepareError::from)?;
        self.recovery.is_ready.then_some(()).ok_or(Error::NotCaughtUp)?;
        self.submit_item(Item::BlockTicket(Box::new(proof.clone())));
        Ok(())
    }
}
