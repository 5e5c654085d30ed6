//! Funds payments from the device's tickets, gives value back to them, and exchanges the evidence that blocks a ticket
//! with the device's other groups.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use huddle_ledger::{DrawIndex, PrepareError, Proof};
use huddle_types::{
    AccountId, Admission, Amount, DoubleDrawProof, Draw, Instant, Item, Operation, PublicKey, Purchase, PurchaseTerms,
    Rejection, TicketRevocation, Transfer, TransferDetails,
};

use super::Engine;
use crate::ticket_store::FinalState;
use crate::{Error, HeldTicket, Result, TicketStore};

/// The evidence for a return may await certificates from catch-up, whose arrival changes no block.
const RETURN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const VOID_REFERENCE: &str = "releases ticket value";

#[derive(Default)]
pub(super) struct Returns {
    /// The account's record count, and whether the group was dissolved, when the tickets last agreed with the ledger.
    revision: Option<(u64, bool)>,
    /// Present while value is due back and its evidence is not saved.
    retry_at: Option<Instant>,
}

impl Engine {
    /// From now on, a payment that exceeds the balance draws the difference from the tickets in `ticket_store`.
    pub fn set_ticket_store(&mut self, ticket_store: Arc<dyn TicketStore>) {
        self.ticket_store = Some(ticket_store);
        self.return_ticket_value();
    }

    /// Returns the device's tickets that this group accepts.
    pub(super) fn list_accepted_tickets(&self) -> Vec<HeldTicket> {
        let tickets = self.ticket_store.iter().flat_map(|ticket_store| ticket_store.list_tickets());
        tickets.filter(|held| self.ledger.genesis().accepts_ticket(&held.bearer.ticket)).collect()
    }

    /// Returns whether a payment of `amount` would draw on a ticket.
    pub(super) fn needs_draw(&self, amount: Amount) -> bool {
        !self.list_accepted_tickets().is_empty() && self.predict_own_balance() < amount.into()
    }

    pub(super) fn predict_own_balance(&self) -> i128 {
        self.ledger.predict_balance(&self.key, self.outbox.iter_operations(self.get_final_nonce()))
    }

    /// Iterates over the pending operations that change the account's balance.
    fn iter_pending_balance_changes(&self) -> impl Iterator<Item = &Operation> {
        self.outbox.iter_operations(self.get_final_nonce()).filter(|operation| match operation {
            Operation::Deposit(deposit) => deposit.payee == self.key,
            _ => operation.get_debit() > 0,
        })
    }

    /// Returns whether the draws for a payment of `amount` depend on the result of a pending entry.
    pub(super) fn are_draws_undetermined(&self, amount: Amount) -> bool {
        let debit = self.iter_pending_balance_changes().map(Operation::get_debit).reduce(Amount::saturating_add);
        let final_balance = i128::from(self.get_own_account().map_or(0, |account| account.balance));
        debit.is_some_and(|debit| final_balance < debit.saturating_add(amount).into())
            && !self.list_accepted_tickets().is_empty()
    }

    /// Returns whether the first pending draw on a ticket can no longer apply. Neither can a draw that extends it.
    pub(super) fn has_invalid_pending_draw(&self) -> bool {
        let mut checked_tickets = BTreeSet::new();
        (self.iter_pending_balance_changes().flat_map(Operation::get_draws)).any(|draw| {
            checked_tickets.insert(draw.ticket.key) && self.ledger.check_next_draw(&self.key, draw).is_err()
        })
    }

    /// Signs the draws that `transfer` needs, and durably records them in the ticket store.
    pub(super) fn sign_draws(
        &mut self,
        transfer: &Transfer,
        chosen: Option<PublicKey>,
        deadline_s: u32,
    ) -> Result<Vec<Draw>> {
        let mut result = Ok(Vec::new());
        // An own event may have just ordered the rejection of the entry that `transfer` waited for.
        self.return_ticket_value();
        self.track_sent_draws();
        if let Some(ticket_store) =
            self.ticket_store.as_ref().filter(|_| self.predict_own_balance() < transfer.amount.into())
        {
            ticket_store
                .update_tickets(&mut |tickets| result = self.draw_shortfall(transfer, chosen, deadline_s, tickets))?;
        }
        result
    }

    /// Returns whether `transfer` would draw on a ticket that the group may have blocked. Before this node has the ledger,
    /// the group has accepted only the ticket with which it joins.
    pub(super) fn needs_unchecked_ticket(&self, transfer: &Transfer, chosen: Option<PublicKey>) -> bool {
        self.local.join.as_ref().filter(|_| !self.recovery.is_ready).is_some_and(|join| {
            let draws = self.predict_draws(transfer, chosen).unwrap_or_default();
            draws.iter().any(|draw| draw.ticket.key != *join.admission.credential.get_key())
        })
    }

    /// Continues a join, whose ticket the group refuses for good, with another ticket. Returns false if it refuses all.
    pub(super) fn replace_join_ticket(&mut self) -> bool {
        let admissions = (self.list_accepted_tickets().iter().filter(|held| !held.is_blocked))
            .map(|held| Admission::from_ticket(self.ledger.group(), &self.key, &held.bearer))
            .collect();
        self.replace_join_admission(admissions)
    }

    /// Returns the draws that `transfer` would get now, and records none.
    pub(super) fn predict_draws(&self, transfer: &Transfer, chosen: Option<PublicKey>) -> Result<Vec<Draw>> {
        self.draw_shortfall(transfer, chosen, u32::MAX, &mut self.list_accepted_tickets())
    }

    /// Draws what the balance lacks for `transfer` from the `chosen` one of `tickets`, or else from the oldest.
    fn draw_shortfall(
        &self,
        transfer: &Transfer,
        chosen: Option<PublicKey>,
        deadline_s: u32,
        tickets: &mut [HeldTicket],
    ) -> Result<Vec<Draw>> {
        let (genesis, balance) = (self.ledger.genesis(), self.predict_own_balance());
        let mut usable: Vec<_> = (tickets.iter_mut())
            .filter(|held| genesis.accepts_ticket(&held.bearer.ticket))
            .filter(|held| chosen.is_none_or(|key| key == held.bearer.ticket.key))
            .collect();
        let can_apply = !self.ledger.holds_locked_takings(&self.key)
            && self.ledger.get_account(transfer.payee).is_some_and(|payee| self.ledger.can_be_paid(payee, transfer));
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
                held.record_range(*self.ledger.group(), first_new..range.end);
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
        let (genesis, group) = (self.ledger.genesis(), self.ledger.group());
        let (mut draws, mut total) = (Vec::new(), 0);
        let mut rejection = tickets.iter().all(|held| held.is_blocked).then_some(Rejection::TicketBlocked);
        for held in tickets.iter().filter(|held| !held.is_unconfirmed) {
            let pending = self.outbox.iter_operations(self.get_final_nonce());
            let range =
                self.ledger.find_extensible_range(&held.bearer.ticket, &self.key, held.get_cursor(group), pending);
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
            let draw = held.bearer.sign_draw(group, &self.key, start..range.end + part);
            match self.ledger.check_next_draw(&self.key, &draw) {
                Ok(()) => {
                    draws.push(draw);
                    total += part;
                }
                Err(error) => rejection = Some(error),
            }
        }
        if total == amount {
            self.ledger.check_draw_limit(amount).map_err(PrepareError::from)?;
            return Ok(draws);
        }
        let remaining = genesis.currency.format_money(total);
        Err(match rejection.filter(|_| total == 0) {
            Some(rejection) => Error::Refused(rejection.into()),
            None => Error::Refused(PrepareError::TicketExhausted { remaining }),
        })
    }

    /// Returns the end of the draws on `held` that the account or the outbox holds.
    fn get_known_draw_end(&self, held: &HeldTicket) -> Amount {
        let ticket = &held.bearer.ticket;
        let final_end = self.get_own_account().map_or(0, |account| account.get_next_offset(&ticket.key));
        let draws = self.outbox.iter_operations(0).flat_map(Operation::get_draws);
        draws.filter(|draw| draw.ticket == *ticket).map(|draw| draw.range.end).fold(final_end, Amount::max)
    }

    /// Returns the tickets that record a draw for this group which the store lacks.
    fn list_tickets_ahead(&self) -> Vec<HeldTicket> {
        let is_archived = self.order.own_account.is_some() && self.get_own_account().is_none();
        let mut tickets = self.list_accepted_tickets();
        tickets
            .retain(|held| !is_archived && held.get_signed_end_in(self.ledger.group()) > self.get_known_draw_end(held));
        tickets
    }

    /// Returns whether a ticket records a draw for this group that the store lacks, which a lost store may have sent.
    pub(super) fn has_unknown_draw(&self) -> bool {
        !self.list_tickets_ahead().is_empty()
    }

    /// Returns the tickets with an unknown draw that no entry can execute any more, and that the group can void.
    fn list_voidable_tickets(&self) -> Vec<HeldTicket> {
        let account = self.get_own_account().filter(|account| self.recovery.is_fresh && !account.is_expelled());
        let Some(account) = account else { return Vec::new() };
        let mut tickets = self.list_tickets_ahead();
        tickets.retain(|held| !held.is_unverified && self.ledger.can_void_draws(account, &held.bearer.ticket.key));
        tickets
    }

    /// Has the group refuse the offsets of draws that may have left the device, in entries that can no longer execute.
    /// Their value then returns with the same evidence as that of a rejected purchase.
    pub(super) fn void_unknown_draws(&mut self) {
        for held in self.list_voidable_tickets() {
            // A purchase of zero is always rejected, and an empty range signs no value over.
            let end = held.get_signed_end_in(self.ledger.group());
            let draws = vec![held.bearer.sign_draw(self.ledger.group(), &self.key, end..end)];
            let memo = VOID_REFERENCE.parse().expect("it is a valid reference");
            let transfer = Transfer::new(AccountId(0), 0, TransferDetails { memo, ..Default::default() });
            let terms = PurchaseTerms { draws, deadline_s: 0 };
            self.queue_operation(Operation::Purchase(Box::new(Purchase { transfer, terms })));
        }
    }

    /// Returns whether the group has yet to void a draw.
    pub(super) fn is_void_pending(&self) -> bool {
        let is_void = |operation: &Operation| !operation.get_draws().is_empty() && operation.get_debit() == 0;
        self.outbox.iter_operations(self.get_final_nonce()).any(is_void) || !self.list_voidable_tickets().is_empty()
    }

    /// Returns whether value is about to return to the tickets.
    pub(super) fn is_return_pending(&self) -> bool {
        self.returns.retry_at.is_some() || self.is_void_pending()
    }

    /// Has the outbox track which of each ticket's later draws leave the device. Returns the keys of the tickets with a draw
    /// that has not, each with the end of those that may have.
    pub(super) fn track_sent_draws(&mut self) -> BTreeMap<PublicKey, Amount> {
        let mut ends = BTreeMap::new();
        for held in self.list_accepted_tickets() {
            let (key, signed_end) = (held.bearer.ticket.key, held.get_signed_end_in(self.ledger.group()));
            let sent_end = self.outbox.track_sent_draws(key, signed_end).max(self.get_known_draw_end(&held));
            if sent_end < signed_end {
                ends.insert(key, sent_end);
            }
        }
        ends
    }

    /// Lists the outbox's draws under this group in the tickets that do not, so that their value can return.
    fn record_unlisted_draws(&self, ticket_store: &dyn TicketStore) -> Result<()> {
        let draws = self.outbox.iter_operations(0).flat_map(Operation::get_draws);
        // A later draw may extend an earlier one.
        for Draw { ticket, range } in draws.rev() {
            let is_unlisted = |held: &HeldTicket| held.bearer.ticket == *ticket && held.is_unlisted(range);
            if ticket_store.list_tickets().iter().any(is_unlisted) {
                ticket_store.update_tickets(&mut |tickets| {
                    for held in tickets.iter_mut().filter(|held| is_unlisted(held)) {
                        held.record_range(*self.ledger.group(), range.start..range.end);
                    }
                })?;
            }
        }
        Ok(())
    }

    /// Takes back the draws that a crash or a full disk kept out of the store, and so from leaving the device. An
    /// archive ignores its rollback counter, so it may be a backup that lacks draws which were sent.
    fn release_unsent_draws(&mut self, ticket_store: &dyn TicketStore) -> Result<()> {
        let sent_ends = self.track_sent_draws();
        if sent_ends.is_empty() || self.is_archive() {
            return Ok(());
        }
        ticket_store.update_tickets(&mut |tickets| {
            for held in tickets {
                if let Some(&end) = sent_ends.get(&held.bearer.ticket.key) {
                    held.release_offsets(self.ledger.group(), end);
                }
            }
        })
    }

    /// Gives the tickets back what never left the device, and what the group has refused or refunded, or did not order
    /// before it dissolved.
    pub(super) fn return_ticket_value(&mut self) {
        let Some(ticket_store) = self.ticket_store.clone() else { return };
        if self.fault.is_some() {
            // A full disk may withdraw a purchase.
            self.returns.revision = None;
            return;
        }
        let record_count = self
            .get_own_account()
            .map(|account| account.record_count)
            .or_else(|| Some(self.store.get_archived_account(self.order.own_account?).ok()??.account.record_count));
        let revision = Some((record_count.unwrap_or(0), self.ledger.is_dissolved()));
        let retry_at = self.returns.retry_at;
        if retry_at.map_or(revision == self.returns.revision, |time| !self.check_timer(time)) {
            return;
        }
        let result = (self.record_unlisted_draws(&*ticket_store))
            .and_then(|()| self.release_unsent_draws(&*ticket_store))
            .and_then(|()| self.save_returns(&*ticket_store))
            .inspect_err(|error| tracing::debug!(%error, "a return waits"));
        self.returns.revision = revision;
        self.returns.retry_at = result.is_err().then(|| self.now + RETURN_RETRY_INTERVAL);
        self.set_deadline(self.returns.retry_at);
        self.lifecycle.is_outbox_stale |= retry_at.is_some();
    }

    fn save_returns(&mut self, ticket_store: &dyn TicketStore) -> Result<()> {
        let archived = match self.order.own_account.filter(|&id| self.ledger.is_archived(id)) {
            Some(id) => Some(self.store.find_revival_proof(&self.ledger, id)?.ok_or(Error::NotCaughtUp)?),
            None => None,
        };
        let account = self.get_own_account().or(archived.as_ref().map(|archived| &archived.account)).cloned();
        let (group, is_v3) = (*self.ledger.group(), self.ledger.genesis().is_v3());
        let state = FinalState { account: account.as_ref(), is_dissolved: self.ledger.is_dissolved(), is_v3 };
        if ticket_store.list_tickets().iter().all(|held| held.compute_return(&group, state) == 0) {
            return Ok(());
        }
        let statement = self.build_statement(archived.as_slice())?;
        ticket_store.save_evidence(&group, &Proof::Statement(Box::new(statement)).to_json())?;
        ticket_store
            .update_tickets(&mut |tickets| tickets.iter_mut().for_each(|held| held.record_return(&group, state)))
    }

    /// Has a customer, which skips backfill, fetch the group's blocks of tickets and its newest archived accounts.
    pub fn request_ticket_evidence(&mut self, now: Instant) {
        self.begin_call(now);
        self.catch_up.request_ticket_evidence(self.now);
    }

    /// Returns a number that rises whenever [`Self::request_ticket_evidence`] has fetched something.
    pub fn get_ticket_evidence_revision(&self) -> u64 {
        self.catch_up.count_ticket_answers()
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

    /// Returns the issuer's orders for which the group blocked a ticket, as far as this node holds the log.
    pub fn list_revocations(&self) -> Result<Vec<TicketRevocation>> {
        Ok(self.store.list_revocations()?)
    }

    /// Returns whether the group refuses the ticket with this `key`.
    pub fn is_ticket_blocked(&self, key: &PublicKey) -> bool {
        self.ledger.is_ticket_blocked(key)
    }

    /// Like [`Self::submit_double_draw_proof`], for the issuer's order to refuse a ticket. Returns whether the ticket is
    /// already blocked.
    pub fn submit_revocation(&mut self, now: Instant, revocation: &TicketRevocation) -> Result<bool> {
        if self.is_ticket_blocked(&revocation.key) {
            return Ok(true);
        }
        self.begin_call(now);
        self.check_can_submit()?;
        self.ledger.check_revocation(revocation).map_err(PrepareError::from)?;
        self.recovery.is_ready.then_some(()).ok_or(Error::NotCaughtUp)?;
        self.submit_item(Item::RevokeTicket(Box::new(revocation.clone())));
        Ok(false)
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
