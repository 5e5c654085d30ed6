//! Fetches the own records that a checkpoint skipped.
//!
//! They first come without proofs, and are verified together against the account's hash chain. If that fails, or the
//! process restarts, they come with Merkle proofs, which identify a wrong answer at once.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use huddle_ledger::{Ledger, merkle};
use huddle_store::{HistoryPage, Result, SliceQuery, Store};
use huddle_types::{AccountId, Hash, Position, PublicKey, codec};

use super::exchange::Source;
use super::query::QueryClient;
use crate::Context;
use crate::context::Shared;
use crate::wire::{Answer, Query, Slot};

/// Bounds the memory of unverified pages, which hold about 200,000 transfers at this size.
const MAX_UNVERIFIED_BYTES: usize = 4 * 1024 * 1024;

/// An account's records in a range of the log, for which its hash chain is known at both ends.
struct MissedHistory {
    account: AccountId,
    /// The part that is not fetched yet, and the record count and digest at its start and end.
    range: Range<Position>,
    chain: (u64, Hash),
    expected_chain: (u64, Hash),
    /// Encoded, because a decoded record takes ten times the memory.
    pages: Vec<Vec<u8>>,
    sources: BTreeSet<Source>,
}

impl MissedHistory {
    /// Returns what the account of `key` missed from `old` to `new`, unless it is nothing or the account is archived.
    fn find(old: Option<&Ledger>, new: &Ledger, key: &PublicKey) -> Option<Self> {
        let account = new.find_account(key).filter(|account| old.is_none_or(|old| !old.is_archived(account.id)))?;
        let old_account = old.and_then(|old| old.get_account(account.id));
        let missed = Self {
            account: account.id,
            range: old.map_or(0, |old| old.log().length())..new.log().length(),
            chain: old_account.map_or((0, Hash::ZERO), |old| (old.record_count, old.history_digest)),
            expected_chain: (account.record_count, account.history_digest),
            pages: Vec::new(),
            sources: BTreeSet::new(),
        };
        (missed.chain != missed.expected_chain).then_some(missed)
    }

    /// Returns false, and changes nothing, if `page` does not continue the range.
    fn append_page(&mut self, source: Source, page: &HistoryPage) -> bool {
        if page.end <= self.range.start || page.end > self.range.end {
            return false;
        }
        for (position, record) in &page.records {
            let (count, digest) = &self.chain;
            self.chain = (count + 1, merkle::extend_history(digest, *position, &merkle::hash_record(record)));
        }
        self.range.start = page.end;
        self.pages.push(codec::encode(page));
        self.sources.insert(source);
        true
    }

    fn is_finished(&self) -> bool {
        self.range.is_empty()
            || self.chain.0 >= self.expected_chain.0
            || self.pages.iter().map(Vec::len).sum::<usize>() > MAX_UNVERIFIED_BYTES
    }
}

pub(super) struct HistoryClient {
    pub client: QueryClient,
    missed: VecDeque<MissedHistory>,
    /// The gaps below this position were searched for own records with proofs in this pass.
    cursor: Position,
    /// The servers that answered in this pass.
    sources: BTreeSet<Source>,
    /// Whether records were wrong or omitted, which only a signed answer can be blamed for.
    is_strict: bool,
}

impl HistoryClient {
    pub fn new() -> Self {
        let (missed, sources) = Default::default();
        Self { client: QueryClient::new(Slot::History), missed, cursor: 0, sources, is_strict: false }
    }

    /// Notes what the account of `key` misses when the ledger `new` replaces `old`.
    pub fn handle_restore(&mut self, old: Option<&Ledger>, new: &Ledger, key: &PublicKey) {
        self.missed.extend(MissedHistory::find(old, new, key));
    }

    /// Returns whether it processed an answer.
    pub fn advance(&mut self, context: &mut Context, shared: &mut Shared) -> Result<bool> {
        let (now, query) = (context.now, self.select_query(context.store));
        self.client.set_query(now, shared, query.clone());
        if self.is_strict {
            self.client.exchange.require_strict_request();
        }
        let Some((source, answer)) = self.client.poll_answer(context, shared) else { return Ok(false) };
        let is_accepted = match (query, answer, self.missed.front_mut()) {
            _ if !self.client.exchange.is_usable_source(source) => false,
            (_, Answer::History(page), Some(missed)) => missed.append_page(source, &page),
            (Some(Query::Slice(query)), Answer::Slice(slice), _) => {
                let end = slice.end;
                let is_authentic = context.store.insert_slice(&query, slice)?;
                if is_authentic {
                    self.cursor = end;
                    self.sources.insert(source);
                }
                is_authentic
            }
            _ => false,
        };
        self.client.finish_answer(context, shared, source, is_accepted);
        if let Some(missed) = self.missed.pop_front_if(|missed| missed.is_finished()) {
            self.save_history(context.store, missed)?;
        }
        Ok(true)
    }

    fn save_history(&mut self, store: &mut Store, missed: MissedHistory) -> Result<()> {
        if missed.chain != missed.expected_chain {
            // The chain omits `Archived` records, so the sources may be honest.
            tracing::debug!(sources = ?missed.sources, "the own records do not match history_digest");
            missed.sources.into_iter().for_each(|source| self.client.exchange.avoid_source(source));
            return Ok(());
        }
        let mut pages = missed.pages.iter().map(|bytes| codec::decode(bytes).expect("this node encoded the page"));
        pages.try_for_each(|page| store.insert_history_page(page))
    }

    fn select_query(&mut self, store: &Store) -> Option<Query> {
        let history_length = store.get_history_length();
        if history_length == store.get_log_length() {
            (self.missed, self.sources, self.is_strict) = Default::default();
            return None;
        }
        if let Some(missed) = self.missed.front() {
            return Some(Query::History(missed.account, missed.range.clone()));
        }
        let filter = Some((store.get_own_account()?, store.get_missing_history_count()?));
        if store.get_log_gaps().last()?.end <= self.cursor {
            // The pass found too few records, so one of its sources omitted some.
            (self.cursor, self.is_strict) = (0, self.is_strict || !self.sources.is_empty());
            std::mem::take(&mut self.sources).into_iter().for_each(|source| self.client.exchange.avoid_source(source));
        }
        let start = self.cursor.max(history_length);
        let gap = store.get_log_gaps().iter().find(|gap| gap.end > start)?;
        Some(Query::Slice(SliceQuery { range: start.max(gap.start)..gap.end, filter }))
    }
}
