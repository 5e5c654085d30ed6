//! Composes the clients that fetch what the store lacks below its checkpoint.

use huddle_ledger::Ledger;
use huddle_link::blob::Symbol;
use huddle_link::{MemberId, Sender};
use huddle_store::Result;
use huddle_types::{Instant, PeerId};

use super::backfill::BackfillClient;
use super::history::HistoryClient;
use super::proofs::{ProofClient, ProofSubject};
use super::query::QueryClient;
use super::tickets::TicketClient;
use crate::context::Shared;
use crate::wire::{Offer, Request, Slot, Subject};
use crate::{Context, Inventory, Output};

pub(crate) struct RecordClient {
    proofs: ProofClient,
    history: HistoryClient,
    backfill: BackfillClient,
    tickets: TicketClient,
}

impl RecordClient {
    pub fn new(now: Instant) -> Self {
        Self {
            proofs: ProofClient::new(),
            history: HistoryClient::new(),
            backfill: BackfillClient::new(now),
            tickets: TicketClient::new(),
        }
    }

    pub fn request_ticket_evidence(&mut self) {
        self.tickets.enable_queries();
    }

    pub fn count_ticket_answers(&self) -> u64 {
        self.tickets.answer_count
    }

    /// Returns whether `subject` is new.
    pub fn request_proof(&mut self, subject: ProofSubject) -> bool {
        self.proofs.add_subject(subject)
    }

    /// Notes that `restored` is about to replace the ledger.
    pub fn handle_restore(&mut self, context: &Context, shared: &Shared, restored: &Ledger) {
        self.history.handle_restore(context.ledger, restored, &shared.key);
        self.tickets.handle_restore();
        self.pause_backfill(context.now);
    }

    /// Starts backfill again after a pause. The group has moved on, and its members may hold what others lacked.
    pub fn pause_backfill(&mut self, now: Instant) {
        self.backfill = BackfillClient::new(now);
    }

    pub fn handle_departure(&mut self, context: &Context, shared: &mut Shared, member: MemberId, held: &Inventory) {
        self.backfill.handle_departure(context, shared, member, held);
    }

    pub fn handle_overheard_request(&mut self, context: &Context, shared: &mut Shared, request: &Request) {
        if let (Slot::Backfill | Slot::Restore, Some(Subject::Query(query)), true) =
            (request.slot, &request.subject, shared.is_broadcast())
        {
            self.backfill.handle_overheard_query(context, shared, query);
        }
    }

    fn list_clients(&mut self) -> [&mut QueryClient; 4] {
        [&mut self.proofs.client, &mut self.history.client, &mut self.backfill.client, &mut self.tickets.client]
    }

    pub fn handle_offer(&mut self, context: &Context, shared: &mut Shared, sender: Sender, offer: &Offer) {
        for client in self.list_clients() {
            client.exchange.handle_offer(context, shared, sender, offer);
        }
    }

    /// Returns whether `symbol` completes an answer, or lets backfill go on.
    pub fn handle_symbol(&mut self, context: &Context, shared: &mut Shared, peer: PeerId, symbol: &Symbol) -> bool {
        self.backfill.handle_overheard_symbol(context, symbol)
            | (shared.is_broadcast() && self.backfill.decode_overheard_page(context, symbol))
            | self.list_clients().map(|client| client.handle_symbol(context, shared, peer, symbol)).contains(&true)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let timeouts = [&self.proofs.client, &self.history.client, &self.tickets.client]
            .map(|client| client.exchange.poll_timeout());
        timeouts.into_iter().chain([self.backfill.poll_timeout()]).flatten().min()
    }

    pub fn advance(&mut self, context: &mut Context, shared: &mut Shared) -> Result<()> {
        let Some(ledger) = context.ledger else { return Ok(()) };
        let mut has_answer = false;
        while self.proofs.advance(context, shared, ledger)?
            || self.backfill.advance(context, shared, ledger.roster().voters.len())?
            || self.history.advance(context, shared)?
            || self.tickets.advance(context, shared, ledger)?
        {
            has_answer = true;
        }
        shared.outputs.extend(has_answer.then_some(Output::Fetched));
        Ok(())
    }
}
