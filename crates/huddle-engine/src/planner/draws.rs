//! Plans the draws that fund a payment from the device's tickets.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use huddle_ledger::{CLOCK_TOLERANCE_S, PrepareError};
use huddle_types::{Amount, Draw, Operation, PublicKey, PurchaseTerms, Rejection, Ticket, Transfer};

use super::{Planner, Unprepared};
use crate::{Error, HeldTicket, Request, Result};

impl Planner<'_> {
    /// Returns the device's tickets that this group accepts.
    pub fn list_accepted_tickets(&self) -> Vec<HeldTicket> {
        let tickets = self.inputs.ticket_store.iter().flat_map(|ticket_store| ticket_store.list_tickets());
        tickets.filter(|held| self.node.ledger.genesis().accepts_ticket(&held.bearer.ticket)).collect()
    }

    /// Returns whether a payment of `amount` would draw on a ticket.
    pub fn needs_draw(&self, amount: Amount) -> bool {
        !self.list_accepted_tickets().is_empty() && self.predict_own_balance() < amount.into()
    }

    pub fn predict_own_balance(&self) -> i128 {
        self.node.ledger.predict_balance(&self.node.key, self.outbox.iter_operations(self.node.get_final_nonce()))
    }

    /// Iterates over the pending operations that change the account's balance.
    fn iter_pending_balance_changes(&self) -> impl Iterator<Item = &Operation> {
        self.outbox.iter_operations(self.node.get_final_nonce()).filter(|operation| match operation {
            Operation::Deposit(deposit) => deposit.payee == self.node.key,
            _ => operation.get_debit() > 0,
        })
    }

    /// Returns whether the draws for a payment of `amount` depend on the result of a pending entry.
    pub fn are_draws_undetermined(&self, amount: Amount) -> bool {
        let debit = self.iter_pending_balance_changes().map(Operation::get_debit).reduce(Amount::saturating_add);
        let final_balance = i128::from(self.node.get_own_account().map_or(0, |account| account.balance));
        debit.is_some_and(|debit| final_balance < debit.saturating_add(amount).into())
            && !self.list_accepted_tickets().is_empty()
    }

    /// Returns whether the first pending draw on a ticket can no longer apply. Neither can a draw that extends it.
    pub fn has_invalid_pending_draw(&self) -> bool {
        let mut checked_tickets = BTreeSet::new();
        (self.iter_pending_balance_changes().flat_map(Operation::get_draws)).any(|draw| {
            checked_tickets.insert(draw.ticket.key) && self.node.ledger.check_next_draw(&self.node.key, draw).is_err()
        })
    }

    /// Returns whether `transfer` would draw on a ticket that the group may have blocked. Before this node has the ledger,
    /// the group has accepted only the ticket with which it joins.
    pub fn needs_unchecked_ticket(&self, transfer: &Transfer, chosen: Option<PublicKey>) -> bool {
        self.node.local.join.as_ref().filter(|_| !self.node.status.is_ready).is_some_and(|join| {
            let draws = self.predict_draws(transfer, chosen).unwrap_or_default();
            draws.iter().any(|draw| draw.ticket.key != *join.admission.credential.get_key())
        })
    }

    /// Returns the draws that `transfer` would get now, and records none.
    pub fn predict_draws(&self, transfer: &Transfer, chosen: Option<PublicKey>) -> Result<Vec<Draw>> {
        self.draw_shortfall(transfer, chosen, u32::MAX, &mut self.list_accepted_tickets())
    }

    /// Draws what the balance lacks for `transfer` from the `chosen` one of `tickets`, or else from the oldest.
    pub fn draw_shortfall(
        &self,
        transfer: &Transfer,
        chosen: Option<PublicKey>,
        deadline_s: u32,
        tickets: &mut [HeldTicket],
    ) -> Result<Vec<Draw>> {
        let (genesis, balance) = (self.node.ledger.genesis(), self.predict_own_balance());
        let mut usable: Vec<_> = (tickets.iter_mut())
            .filter(|held| genesis.accepts_ticket(&held.bearer.ticket))
            .filter(|held| chosen.is_none_or(|key| key == held.bearer.ticket.key))
            .collect();
        let can_apply = !self.node.ledger.holds_locked_takings(&self.node.key)
            && self
                .node
                .ledger
                .get_account(transfer.payee)
                .is_some_and(|payee| self.node.ledger.can_be_paid(payee, transfer));
        let shortfall = Amount::try_from(i128::from(transfer.amount) - balance.max(0)).unwrap_or(0);
        if usable.is_empty() || shortfall == 0 || !can_apply {
            return Ok(Vec::new());
        }
        let is_covered_by_credit = balance + i128::from(genesis.credit_limit) >= transfer.amount.into();
        if !genesis.accepts_draws_for(transfer.payee) {
            return is_covered_by_credit.then(Vec::new).ok_or(Error::Refused(Rejection::TicketRestricted.into()));
        }
        let result = self.select_draws(&usable, shortfall, transfer.amount, deadline_s).or_else(|_| {
            usable.sort_by_key(|held| Reverse(held.get_remaining_value()));
            self.select_draws(&usable, shortfall, transfer.amount, deadline_s)
        });
        let draws = match result {
            Err(_) if is_covered_by_credit => Vec::new(),
            Err(_) if usable.iter().any(|held| held.is_unconfirmed && held.get_remaining_value() > 0) => {
                return Err(Error::TicketUnconfirmed);
            }
            result => result?,
        };
        for held in usable {
            if let Some(Draw { range, .. }) = draws.iter().find(|draw| draw.ticket == held.bearer.ticket) {
                let first_new = held.get_signed_end().max(self.get_known_draw_end(held)).clamp(range.start, range.end);
                held.record_range(*self.node.ledger.group(), first_new..range.end);
            }
        }
        Ok(draws)
    }

    /// Covers `amount` of a purchase of `price` from the first of `tickets` that the group accepts.
    fn select_draws(
        &self,
        tickets: &[&mut HeldTicket],
        amount: Amount,
        price: Amount,
        deadline_s: u32,
    ) -> Result<Vec<Draw>> {
        let (genesis, group) = (self.node.ledger.genesis(), self.node.ledger.group());
        let (mut draws, mut total) = (Vec::new(), 0);
        let mut rejection = tickets.iter().all(|held| held.is_blocked).then_some(Rejection::TicketBlocked);
        for held in tickets.iter().filter(|held| !held.is_unconfirmed) {
            let pending = self.outbox.iter_operations(self.node.get_final_nonce());
            let range = self.node.ledger.find_extensible_range(
                &held.bearer.ticket,
                &self.node.key,
                held.get_cursor(group),
                pending,
            );
            let part = held.get_spendable_end().saturating_sub(range.end).min(amount - total);
            if part == 0 || draws.len() == PurchaseTerms::MAX_DRAWS {
                continue;
            }
            // The group rejects a draw that extends a rejected one. A refund is divided among tickets by their ranges.
            let is_divided = part < price;
            let start = if is_divided || self.is_last_draw_expiring(&held.bearer.ticket, deadline_s) {
                range.end
            } else {
                range.start
            };
            let draw = held.bearer.sign_draw(group, &self.node.key, start..range.end + part);
            match self.node.ledger.check_next_draw(&self.node.key, &draw) {
                Ok(()) => {
                    draws.push(draw);
                    total += part;
                }
                Err(error) => rejection = Some(error),
            }
        }
        if total == amount {
            self.node.ledger.check_draw_limit(amount).map_err(PrepareError::from)?;
            return Ok(draws);
        }
        let remaining = genesis.currency.format_money(total);
        Err(match rejection.filter(|_| total == 0) {
            Some(rejection) => Error::Refused(rejection.into()),
            None => Error::Refused(PrepareError::TicketExhausted { remaining }),
        })
    }

    /// Returns the end of the draws on `held` that the account or the outbox holds.
    pub fn get_known_draw_end(&self, held: &HeldTicket) -> Amount {
        let ticket = &held.bearer.ticket;
        let final_end = self.node.get_own_account().map_or(0, |account| account.get_next_offset(&ticket.key));
        let draws = self.outbox.iter_operations(0).flat_map(Operation::get_draws);
        draws.filter(|draw| draw.ticket == *ticket).map(|draw| draw.range.end).fold(final_end, Amount::max)
    }

    /// Returns the tickets that record a draw for this group which the store lacks.
    fn list_tickets_ahead(&self) -> Vec<HeldTicket> {
        let is_archived = self.node.own_account.is_some() && self.node.get_own_account().is_none();
        let mut tickets = self.list_accepted_tickets();
        tickets.retain(|held| {
            !is_archived && held.get_signed_end_in(self.node.ledger.group()) > self.get_known_draw_end(held)
        });
        tickets
    }

    /// Returns whether a ticket records a draw for this group that the store lacks, which a lost store may have sent.
    pub fn has_unknown_draw(&self) -> bool {
        !self.list_tickets_ahead().is_empty()
    }

    /// Returns the tickets with an unknown draw that no entry can execute any more, and that the group can void.
    pub fn list_voidable_tickets(&self) -> Vec<HeldTicket> {
        let account = self.node.get_own_account().filter(|account| self.node.status.is_fresh && !account.is_expelled());
        let Some(account) = account else { return Vec::new() };
        let mut tickets = self.list_tickets_ahead();
        tickets.retain(|held| !held.is_unverified && self.node.ledger.can_void_draws(account, &held.bearer.ticket.key));
        tickets
    }

    /// Returns whether the group has yet to void a draw.
    pub fn is_void_pending(&self) -> bool {
        let is_void = |operation: &Operation| !operation.get_draws().is_empty() && operation.get_debit() == 0;
        self.outbox.iter_operations(self.node.get_final_nonce()).any(is_void)
            || !self.list_voidable_tickets().is_empty()
    }

    /// Returns whether value is about to return to the tickets.
    pub fn is_return_pending(&self) -> bool {
        self.inputs.is_return_delayed || self.is_void_pending()
    }

    /// Returns whether `request`, a payment of `amount`, must wait for the pending entries that its draws depend on.
    /// Transfers do not wait for each other: at one per ordering delay, a steady load would queue until it lapses.
    pub fn must_await_pending_entries(&self, request: &Request, amount: Amount) -> bool {
        self.are_draws_undetermined(amount)
            && (request.is_purchase() || self.outbox.has_signed_purchase() || self.has_invalid_pending_draw())
    }

    /// Returns whether the new `request` would supersede a purchase that is not signed.
    fn would_supersede_purchase(&self, request: &Request) -> bool {
        request.is_purchase() && self.outbox.iter_unassigned().any(|(_, client)| client.request.is_purchase())
    }

    /// Returns the error that signing the draws of `operation` would give. A purchase
    /// that would supersede another must be covered even if the pending entries apply.
    pub fn check_ticket_funds(&self, request: &Request, operation: &Operation) -> Result<(), Unprepared> {
        if let Some(transfer) = operation.as_transfer().filter(|transfer| transfer.get_original().is_none())
            && !self.outbox.is_second_attempt(request)
            && !self.is_return_pending()
            && (self.would_supersede_purchase(request) || !self.must_await_pending_entries(request, transfer.amount))
        {
            self.predict_draws(transfer, request.get_chosen_ticket())?;
        }
        Ok(())
    }

    /// Returns whether the last pending draw on `ticket` is in a purchase that may lapse before it is ordered, and
    /// before `deadline_s`.
    pub fn is_last_draw_expiring(&self, ticket: &Ticket, deadline_s: u32) -> bool {
        let clock_s = self.inputs.clock_s.unwrap_or(self.node.ledger.get_block_clock_s());
        let mut pending = self.outbox.iter_operations(self.node.get_final_nonce());
        let last = pending.rfind(|operation| operation.get_draws().iter().any(|draw| draw.ticket == *ticket));
        let Some(Operation::Purchase(last)) = last else { return false };
        last.terms.deadline_s < deadline_s && last.terms.deadline_s.saturating_sub(clock_s) <= CLOCK_TOLERANCE_S
    }
}
