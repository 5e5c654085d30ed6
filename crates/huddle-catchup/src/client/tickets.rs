//! Fetches the evidence against tickets for a member that skips backfill: the blocks, and the draws of archived accounts.

use std::collections::{BTreeSet, VecDeque};

use huddle_ledger::Ledger;
use huddle_store::{Result, Store};
use huddle_types::{AccountId, RecordBody};
use rand::seq::SliceRandom;

use super::query::QueryClient;
use crate::Context;
use crate::context::Shared;
use crate::wire::{Answer, MAX_QUERY_LENGTH, MAX_URGENT_BLOCK_COUNT, Query, Slot};

/// Only the newest archived accounts are fetched, because every customer of a stall does so.
const MAX_ACCOUNT_COUNT: usize = 256;
/// A query is dropped after this many wrong answers. They may be right for a ledger that is ahead of this one.
const MAX_REJECTION_COUNT: u32 = 4;

pub(super) struct TicketClient {
    pub client: QueryClient,
    /// The accepted answers so far.
    pub answer_count: u64,
    is_enabled: bool,
    /// Whether to list what is missing once `queries` is empty.
    is_stale: bool,
    queries: VecDeque<Query>,
    rejection_count: u32,
}

impl TicketClient {
    pub fn new() -> Self {
        let (client, queries) = (QueryClient::new(Slot::Tickets), VecDeque::new());
        Self { client, answer_count: 0, is_enabled: false, is_stale: true, queries, rejection_count: 0 }
    }

    pub fn enable_queries(&mut self) {
        (self.is_enabled, self.is_stale) = (true, true);
    }

    pub fn handle_restore(&mut self) {
        self.queries.clear();
        self.is_stale = true;
    }

    /// Returns whether it processed an answer.
    pub fn advance(&mut self, context: &mut Context, shared: &mut Shared, ledger: &Ledger) -> Result<bool> {
        if self.client.is_exhausted(context.now) {
            let kind = self.client.get_query().map(std::mem::discriminant);
            self.queries.retain(|query| Some(std::mem::discriminant(query)) != kind);
            self.client.set_query(context.now, shared, None);
        }
        if self.is_enabled && !context.keeps_whole_log && self.queries.is_empty() && std::mem::take(&mut self.is_stale)
        {
            self.queries = plan_queries(context.store, shared, ledger)?;
        }
        self.client.set_query(context.now, shared, self.queries.front().cloned());
        let Some((source, answer)) = self.client.poll_answer(context, shared) else { return Ok(false) };
        let is_accepted = self.save_answer(context.store, shared, ledger, answer);
        self.client.finish_answer(context, shared, source, is_accepted);
        self.answer_count += u64::from(is_accepted);
        // The answer may have been partial.
        self.is_stale |= is_accepted;
        self.rejection_count += 1;
        if is_accepted || self.rejection_count == MAX_REJECTION_COUNT {
            self.queries.pop_front();
            self.rejection_count = 0;
        }
        Ok(true)
    }

    /// Stores the authentic parts of `answer` that the first query names. Returns whether there are any.
    fn save_answer(&self, store: &mut Store, shared: &Shared, ledger: &Ledger, answer: Answer) -> bool {
        match (self.queries.front(), answer) {
            (Some(Query::ArchivedAccounts(ids)), Answer::ArchivedAccounts(accounts)) => {
                let requested = accounts.iter().take(ids.len()).filter(|archived| ids.contains(&archived.account.id));
                requested.filter(|archived| store.insert_revival_proof(ledger, archived)).count() > 0
            }
            (Some(Query::TicketBlocks(fingerprints)), Answer::TicketBlocks(mut blocks)) => {
                let is_requested = |issuer, key| {
                    issuer == shared.genesis.issuer && fingerprints.contains(&ledger.compute_fingerprint(&key))
                };
                blocks.truncate(fingerprints.len());
                blocks.retain(|block| match block {
                    RecordBody::TicketBlocked(proof) => {
                        is_requested(proof.ticket.issuer, proof.ticket.key) && proof.verify(&*shared.verifier)
                    }
                    RecordBody::TicketRevoked(revocation) => {
                        is_requested(revocation.issuer, revocation.key) && revocation.verify(&*shared.verifier)
                    }
                    _ => false,
                });
                blocks.iter().for_each(|block| store.insert_ticket_block(block));
                !blocks.is_empty()
            }
            _ => false,
        }
    }
}

fn plan_queries(store: &Store, shared: &mut Shared, ledger: &Ledger) -> Result<VecDeque<Query>> {
    let held = BTreeSet::from_iter(store.list_ticket_blocks()?.keys().map(|key| ledger.compute_fingerprint(key)));
    let mut fingerprints = Vec::from_iter(ledger.get_blocked_tickets().difference(&held).copied());
    // Customers that stay only for the urgent query then carry different blocks.
    fingerprints.shuffle(&mut shared.rng);
    let (urgent, spare) = fingerprints.split_at(fingerprints.len().min(MAX_URGENT_BLOCK_COUNT));
    let block_chunks = urgent.chunks(MAX_QUERY_LENGTH).chain(spare.chunks(MAX_QUERY_LENGTH));

    let mut missing_ids = Vec::new();
    let archived_ids = (0..ledger.get_account_count()).rev().map(AccountId).filter(|&id| ledger.is_archived(id));
    for id in archived_ids.take(MAX_ACCOUNT_COUNT) {
        missing_ids.extend(store.find_revival_proof(ledger, id)?.is_none().then_some(id));
    }
    let account_queries = missing_ids.chunks(MAX_QUERY_LENGTH).map(|ids| Query::ArchivedAccounts(ids.to_vec()));
    Ok(block_chunks.map(|chunk| Query::TicketBlocks(chunk.to_vec())).chain(account_queries).collect())
}
