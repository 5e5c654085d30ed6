//! Composes the clients that fetch what the store lacks below its checkpoint.

use huddle_link::{BlobId, Priority, Sender};
use huddle_store::Result;
use huddle_types::Instant;

use super::backfill::BackfillClient;
use super::history::{HistoryClient, MissedHistory};
use super::proofs::{ProofClient, Subject};
use super::requester::Requester;
use crate::context::Shared;
use crate::wire::{Digest, Query, ReplyBody, Responders};
use crate::{Context, Output};

pub(crate) struct RecordClient {
    proofs: ProofClient,
    history: HistoryClient,
    backfill: BackfillClient,
}

impl RecordClient {
    pub fn new(now: Instant) -> Self {
        Self { proofs: ProofClient::default(), history: HistoryClient::default(), backfill: BackfillClient::new(now) }
    }

    /// Returns whether `subject` is new.
    pub fn request_proof(&mut self, subject: Subject) -> bool {
        self.proofs.add_subject(subject)
    }

    /// Notes a checkpoint that skips `missed`, and that `other_client_count` neighbors fetched too.
    pub fn handle_restore(&mut self, now: Instant, missed: Option<MissedHistory>, other_client_count: u32) {
        self.history.handle_restore(now, missed, other_client_count);
        self.backfill.handle_restore(now, other_client_count);
    }

    pub fn handle_overheard_request(&mut self, now: Instant) {
        self.history.handle_overheard_request(now);
    }

    pub fn handle_overheard_query(&mut self, context: &mut Context, responders: Responders, query: &Query) {
        if query.get_priority() == Priority::Spare || matches!(query, Query::Page(_)) {
            self.backfill.handle_overheard_query(context, responders, query);
        } else if matches!(query, Query::Slice(_) | Query::History(..)) {
            self.history.handle_overheard_query(context.now);
        }
    }

    fn list_requesters(&mut self) -> [&mut Requester; 3] {
        [&mut self.proofs.requester, &mut self.history.requester, &mut self.backfill.requester]
    }

    pub fn handle_reply(&mut self, now: Instant, sender: Sender, digest: Digest, body: &ReplyBody) {
        self.list_requesters().into_iter().for_each(|requester| requester.handle_reply(now, sender, digest, body));
    }

    pub fn handle_blob(&mut self, now: Instant, id: BlobId, bytes: Option<&[u8]>) {
        self.list_requesters().into_iter().for_each(|requester| requester.handle_blob(now, id, bytes));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let requesters = [&self.proofs.requester, &self.history.requester, &self.backfill.requester];
        requesters.into_iter().filter_map(Requester::poll_timeout).min()
    }

    pub fn advance(&mut self, context: &mut Context, shared: &mut Shared) -> Result<()> {
        let Some(ledger) = context.ledger else { return Ok(()) };
        let history_length = context.store.get_history_length();
        while self.proofs.advance(context, shared, ledger)? {}
        while self.backfill.advance(context, shared, ledger.roster().voters.len())? {}
        while self.history.advance(context, shared)? {}
        if context.store.get_history_length() > history_length {
            shared.outputs.push_back(Output::HistoryExtended);
        }
        Ok(())
    }
}
