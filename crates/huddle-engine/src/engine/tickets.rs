//! Funds payments from the device's tickets, gives value back to them, and exchanges the evidence that blocks a ticket
//! with the device's other groups.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_ledger::{DrawIndex, PrepareError, Proof};
use huddle_types::{
    AccountId, Admission, Amount, DoubleDrawProof, Draw, Instant, Item, Operation, PublicKey, Purchase, PurchaseTerms,
    TicketRevocation, Transfer, TransferDetails,
};

use super::Engine;
use crate::statements::{Journal, StatementBuilder};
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
    pub retry_at: Option<Instant>,
}

impl Engine {
    /// From now on, a payment that exceeds the balance draws the difference from the tickets in `ticket_store`.
    pub fn set_ticket_store(&mut self, ticket_store: Arc<dyn TicketStore>) {
        self.ticket_store = Some(ticket_store);
        self.return_ticket_value();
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
            self.ticket_store.as_ref().filter(|_| self.planner().predict_own_balance() < transfer.amount.into())
        {
            ticket_store.update_tickets(&mut |tickets| {
                result = self.planner().draw_shortfall(transfer, chosen, deadline_s, tickets)
            })?;
        }
        result
    }

    /// Continues a join, whose ticket the group refuses for good, with another ticket. Returns false if it refuses all.
    pub(super) fn replace_join_ticket(&mut self) -> bool {
        let admissions = (self.list_accepted_tickets().iter().filter(|held| !held.is_blocked))
            .map(|held| Admission::from_ticket(self.ledger.group(), &self.key, &held.bearer))
            .collect();
        self.replace_join_admission(admissions)
    }

    /// Has the group refuse the offsets of draws that may have left the device, in entries that can no longer execute.
    /// Their value then returns with the same evidence as that of a rejected purchase.
    pub(super) fn void_unknown_draws(&mut self) {
        for held in self.planner().list_voidable_tickets() {
            // A purchase of zero is always rejected, and an empty range signs no value over.
            let end = held.get_signed_end_in(self.ledger.group());
            let draws = vec![held.bearer.sign_draw(self.ledger.group(), &self.key, end..end)];
            let memo = VOID_REFERENCE.parse().expect("it is a valid reference");
            let transfer = Transfer::new(AccountId(0), 0, TransferDetails { memo, ..Default::default() });
            let terms = PurchaseTerms { draws, deadline_s: 0 };
            self.queue_operation(Operation::Purchase(Box::new(Purchase { transfer, terms })));
        }
    }

    /// Has the outbox track which of each ticket's later draws leave the device. Returns the keys of the tickets with a draw
    /// that has not, each with the end of those that may have.
    pub(super) fn track_sent_draws(&mut self) -> BTreeMap<PublicKey, Amount> {
        let mut ends = BTreeMap::new();
        for held in self.list_accepted_tickets() {
            let (key, signed_end) = (held.bearer.ticket.key, held.get_signed_end_in(self.ledger.group()));
            let sent_end = self.outbox.track_sent_draws(key, signed_end).max(self.planner().get_known_draw_end(&held));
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
        self.sync_own_event()?;
        let statement =
            StatementBuilder::new(self.node(), Ok(Journal::Whole), &[]).build_statement(archived.as_slice())?;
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
