//! Ticket value that enters a group, and that goes back to its ticket.
//!
//! From version 3 on, an account is never credited an offset below [`Account::get_next_offset`]. Any final state
//! therefore bounds for good what the group holds of the offsets below it, which lets the holder spend the rest.

use std::collections::BTreeSet;

use huddle_types::{
    Account, AccountId, Amount, Balance, DoubleDrawProof, Draw, Fingerprint, FundingSource, PublicKey, PurchaseTerms,
    RecordBody, Rejection, Ticket, TicketDraws, TicketRevocation, Transfer,
};

use crate::Ledger;
use crate::execution::ensure;
use crate::money::{check_credit, insert_or_replace};

const MAX_TICKETS_PER_ACCOUNT: usize = 32;
const MAX_V2_TICKETS_PER_ACCOUNT: usize = 8;
/// A ticket gets a new range whenever it has paid elsewhere. An account with one such ticket can still be archived.
const MAX_RANGES_PER_TICKET: usize = 200;
const MAX_RANGES_PER_ACCOUNT: usize = 2048;
const MAX_V4_RANGES_PER_TICKET: usize = 64;
const MAX_BLOCKED_TICKETS: usize = 2048;

/// Returns what `draw` adds to `account`: its range, less the range with the same start that it replaces.
fn get_draw_credit(account: &Account, draw: &Draw) -> Amount {
    let replaced = account.get_drawn_ranges(&draw.ticket.key).iter().find(|range| range.start == draw.range.start);
    draw.range.end.saturating_sub(replaced.map_or(draw.range.start, |range| range.end))
}

impl Ledger {
    /// Checks a ticket that no account of this group has used yet.
    pub(crate) fn check_unused_ticket(&self, ticket: &Ticket) -> Result<(), Rejection> {
        self.check_ticket(ticket)?;
        ensure(!self.is_credential_used(&ticket.key), Rejection::TicketUsed)
    }

    fn check_ticket(&self, ticket: &Ticket) -> Result<(), Rejection> {
        ensure(self.genesis.accepts_ticket(ticket) && ticket.verify(&*self.verifier), Rejection::InvalidTicket)?;
        ensure(!self.is_ticket_blocked(&ticket.key), Rejection::TicketBlocked)
    }

    /// Returns the amount that `draws` together credit to `account`. The caller checks [`Self::check_draw_limit`].
    pub(crate) fn check_draws(&self, account: &Account, draws: &[Draw]) -> Result<Amount, Rejection> {
        ensure(draws.len() <= PurchaseTerms::MAX_DRAWS, Rejection::LimitReached)?;
        let mut total: Amount = 0;
        for (index, draw) in draws.iter().enumerate() {
            ensure(draws[..index].iter().all(|other| other.ticket.key != draw.ticket.key), Rejection::DrawOverlap)?;
            total = total.saturating_add(self.check_draw(account, draw)?);
        }
        if total > 0 { check_credit(account, total).map(|()| total) } else { Ok(0) }
    }

    /// Checks that all of `drawn`, which `draws` credit to `payer`, goes to the takings with `transfer`, and that its
    /// refund would return it to the same tickets.
    pub(crate) fn check_ticket_restriction(
        &self,
        payer: &Account,
        transfer: &Transfer,
        draws: &[Draw],
        drawn: Amount,
    ) -> Result<(), Rejection> {
        if draws.is_empty() || !self.genesis.restricts_ticket_value() {
            return Ok(());
        }
        ensure(self.genesis.accepts_draws_for(transfer.payee), Rejection::TicketRestricted)?;
        // A refund knows only the ranges, so a draw may extend an earlier one only if it pays the whole amount.
        let is_exact = |draw: &Draw| get_draw_credit(payer, draw) == draw.range.get_amount().min(transfer.amount);
        ensure(drawn <= transfer.amount && draws.iter().all(is_exact), Rejection::InvalidTicket)
    }

    /// Checks the `amount` that one payment draws.
    pub fn check_draw_limit(&self, amount: Amount) -> Result<(), Rejection> {
        ensure(amount <= self.genesis.draw_limit, Rejection::DrawLimitExceeded)
    }

    fn check_draw(&self, account: &Account, draw: &Draw) -> Result<Amount, Rejection> {
        let (Draw { ticket, range }, is_v3) = (draw, self.genesis.is_v3());
        if account.credentials.contains(&self.compute_fingerprint(&ticket.key)) {
            self.check_ticket(ticket)?;
        } else {
            self.check_unused_ticket(ticket)?;
            let max_count = if is_v3 { MAX_TICKETS_PER_ACCOUNT } else { MAX_V2_TICKETS_PER_ACCOUNT };
            ensure(account.draws.len() < max_count, Rejection::LimitReached)?;
        }
        let is_reissued = account.draws.iter().any(|drawn| drawn.ticket.key == ticket.key && drawn.ticket != *ticket);
        let is_signed = range.verify(ticket, &self.group, &account.key, &*self.verifier);
        ensure(!is_reissued && is_signed && (is_v3 || range.end <= ticket.value), Rejection::InvalidTicket)?;

        let ranges = account.get_drawn_ranges(&ticket.key);
        let retained: Vec<_> = ranges.iter().filter(|other| other.start != range.start).collect();
        let credit = get_draw_credit(account, draw);
        ensure(credit > 0 && retained.iter().all(|other| other.get_overlap(range) == 0), Rejection::DrawOverlap)?;
        ensure(!is_v3 || range.end - credit >= account.get_next_offset(&ticket.key), Rejection::DrawOverlap)?;
        if !self.genesis.is_v5() {
            ensure(retained.len() < MAX_V4_RANGES_PER_TICKET, Rejection::LimitReached)?;
        } else if retained.len() == ranges.len() {
            let range_count: usize = account.draws.iter().map(|drawn| drawn.ranges.len()).sum();
            let has_capacity = ranges.len() < MAX_RANGES_PER_TICKET && range_count < MAX_RANGES_PER_ACCOUNT;
            ensure(has_capacity, Rejection::TicketVisitLimit)?;
        }
        let net_drawn = account.get_net_drawn(&ticket.key) + i128::from(credit);
        ensure(net_drawn <= ticket.value.into(), Rejection::InsufficientFunds)?;
        ensure(self.genesis.is_within_ticket_cap(net_drawn), Rejection::TicketCapExceeded)?;
        // Version 2 limits the sum of a ticket's draws.
        ensure(is_v3 || net_drawn <= self.genesis.draw_limit.into(), Rejection::DrawLimitExceeded)?;
        Ok(credit)
    }

    pub(crate) fn apply_draw(&mut self, id: AccountId, draw: &Draw) {
        let fingerprint = self.compute_fingerprint(&draw.ticket.key);
        let account = self.state.get_account_mut(id);
        let credit = get_draw_credit(account, draw);
        if !account.credentials.contains(&fingerprint) {
            account.credentials.push(fingerprint);
        }
        match account.draws.iter_mut().find(|drawn| drawn.ticket == draw.ticket) {
            Some(drawn) => insert_or_replace(&mut drawn.ranges, draw.range, |range| range.start),
            None => account.draws.push(TicketDraws { ticket: draw.ticket.clone(), ranges: vec![draw.range] }),
        }
        self.fund_account(id, credit, FundingSource::Ticket);
        self.adjust_takings_ticket_value(credit as Balance);
    }

    pub(crate) fn adjust_takings_ticket_value(&mut self, change: Balance) {
        if self.genesis.restricts_ticket_value() {
            let ticket_value = &mut self.state.v5_extension.takings_ticket_value;
            *ticket_value = ticket_value.saturating_add_signed(change);
        }
    }

    /// Makes account `id` refuse the offsets of its rejected `draws` for good. This needs no check of their signatures,
    /// because it restricts only the account that signed the entry.
    pub(crate) fn void_draws(&mut self, id: AccountId, draws: &[Draw]) {
        for Draw { ticket, range } in draws {
            if self.can_void_draws(&self.state.accounts[&id], &ticket.key) {
                let returned = self.state.get_account_mut(id).extension.ticket_returns.entry(ticket.key).or_default();
                returned.rejected_end = returned.rejected_end.max(range.end);
            }
        }
    }

    /// Returns whether `account` would refuse the offsets of a rejected draw on the ticket with this `key` for good.
    pub fn can_void_draws(&self, account: &Account, key: &PublicKey) -> bool {
        let returns = &account.extension.ticket_returns;
        self.genesis.is_v3() && (returns.len() < MAX_TICKETS_PER_ACCOUNT || returns.contains_key(key))
    }

    /// Moves up to `amount`, which account `id` has just been refunded, back to the tickets of the refunded `draws`, from
    /// the last to the first. From version 4 on, it and the `earlier_total` of refunds give no ticket more than its range.
    pub(crate) fn return_to_tickets(
        &mut self,
        id: AccountId,
        draws: &[Draw],
        mut earlier_total: Amount,
        amount: Amount,
    ) {
        if !self.genesis.is_v3() {
            return;
        }
        let (account, mut total) = (self.state.get_account_mut(id), 0);
        for Draw { ticket, range } in draws.iter().rev() {
            let max_part = if self.genesis.is_v4() { range.get_amount().saturating_sub(earlier_total) } else { amount };
            earlier_total = earlier_total.saturating_sub(range.get_amount());
            let part = account.get_net_drawn(&ticket.key).clamp(0, max_part.min(amount - total).into()) as Amount;
            if part > 0 {
                account.extension.ticket_returns.entry(ticket.key).or_default().refunded += part;
                total += part;
            }
        }
        if total > 0 {
            account.balance -= total as Balance;
            self.adjust_takings_ticket_value(-(total as Balance));
            self.append_record(RecordBody::Returned { account: id, amount: total });
        }
    }

    /// Checks that ordering `proof` would block its ticket.
    pub fn check_double_draw_proof(&self, proof: &DoubleDrawProof) -> Result<(), Rejection> {
        let is_in_range = self.genesis.is_v3() || proof.draws.iter().all(|draw| draw.range.end <= proof.ticket.value);
        ensure(self.genesis.accepts_ticket(&proof.ticket) && is_in_range, Rejection::InvalidTicket)?;
        self.check_can_block(&proof.ticket.key)?;
        ensure(proof.verify(&*self.verifier), Rejection::InvalidTicket)
    }

    /// Checks that ordering `revocation` would block its ticket.
    pub fn check_revocation(&self, revocation: &TicketRevocation) -> Result<(), Rejection> {
        ensure(self.genesis.is_v3() && revocation.issuer == self.genesis.issuer, Rejection::InvalidTicket)?;
        self.check_can_block(&revocation.key)?;
        ensure(revocation.verify(&*self.verifier), Rejection::InvalidTicket)
    }

    /// Returns the [fingerprints](Self::compute_fingerprint) of the blocked tickets.
    pub fn get_blocked_fingerprints(&self) -> &BTreeSet<Fingerprint> {
        &self.state.blocked_tickets
    }

    /// Returns how many more tickets the group can block.
    pub fn count_free_blocks(&self) -> usize {
        MAX_BLOCKED_TICKETS.saturating_sub(self.state.blocked_tickets.len())
    }

    fn check_can_block(&self, key: &PublicKey) -> Result<(), Rejection> {
        ensure(!self.is_ticket_blocked(key), Rejection::TicketBlocked)?;
        ensure(self.count_free_blocks() > 0, Rejection::LimitReached)
    }

    pub(crate) fn block_ticket(&mut self, proof: &DoubleDrawProof) {
        self.state.blocked_tickets.insert(self.compute_fingerprint(&proof.ticket.key));
        self.append_record(RecordBody::TicketBlocked(Box::new(proof.clone())));
    }

    pub(crate) fn revoke_ticket(&mut self, revocation: &TicketRevocation) {
        self.state.blocked_tickets.insert(self.compute_fingerprint(&revocation.key));
        self.append_record(RecordBody::TicketRevoked(Box::new(revocation.clone())));
    }
}
