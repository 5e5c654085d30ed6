//! Fetches the own records that a checkpoint skipped.
//!
//! They first come without proofs, and are verified together against the account's hash chain. If that fails, or the
//! process restarts, they come with Merkle proofs, which identify a wrong answer at once.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use huddle_ledger::{Ledger, merkle};
use huddle_link::Priority;
use huddle_store::{HistoryPage, Result, SliceQuery, Store};
use huddle_types::{AccountId, Hash, Instant, PeerId, Position, PublicKey, codec};
use rand::RngExt;

use super::requester::Requester;
use crate::Context;
use crate::context::Shared;
use crate::wire::{Answer, Query};

/// Bounds the memory of unverified pages, which hold about 200,000 transfers at this size.
const MAX_UNVERIFIED_BYTES: usize = 4 * 1024 * 1024;
/// How long a neighbor's query delays the own one. A short answer takes no longer, and a long one occupies the channel.
const QUERY_DURATION: Duration = Duration::from_millis(120);
/// The longest random delay of a query, per member that caught up at the same time.
const JITTER_PER_CLIENT: Duration = Duration::from_millis(40);
/// How long, per such member, a query yields to other transfers at most.
const DEFERRAL_PER_CLIENT: Duration = Duration::from_secs(2);
/// A history of up to this many records fits in a reply, and does not wait for other members' transfers.
const MAX_SHORT_RECORD_COUNT: u64 = 64;
/// How long a neighbor's request for a checkpoint delays the next page of a long history.
const CHECKPOINT_DURATION: Duration = Duration::from_millis(2500);

/// An account's records in a range of the log, for which its hash chain is known at both ends.
pub(crate) struct MissedHistory {
    account: AccountId,
    /// The part that is not fetched yet, and the record count and digest at its start and end.
    range: Range<Position>,
    chain: (u64, Hash),
    expected_chain: (u64, Hash),
    /// Encoded, because a decoded record takes ten times the memory.
    pages: Vec<Vec<u8>>,
    sources: BTreeSet<PeerId>,
}

impl MissedHistory {
    /// Returns what the account of `key` missed from `old` to `new`, unless it is nothing or the account is archived.
    pub fn find(old: Option<&Ledger>, new: &Ledger, key: &PublicKey) -> Option<Self> {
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
    fn append_page(&mut self, source: PeerId, page: &HistoryPage) -> bool {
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

#[derive(Default)]
pub(super) struct HistoryClient {
    pub requester: Requester,
    missed: VecDeque<MissedHistory>,
    /// The gaps below this position were searched for own records with proofs in this pass.
    cursor: Position,
    /// The peers that answered in this pass.
    sources: BTreeSet<PeerId>,
    /// Until `deferral_deadline`, no query is sent before `free_time` or during other members' transfers.
    free_time: Instant,
    deferral_deadline: Instant,
    max_jitter: Duration,
    /// When the checkpoint of the last overheard request has presumably arrived.
    checkpoint_end: Instant,
}

impl HistoryClient {
    /// Makes this client and `other_client_count` others that share its checkpoint take turns. Together they would
    /// overload the channel.
    pub fn handle_restore(&mut self, now: Instant, missed: Option<MissedHistory>, other_client_count: u32) {
        self.missed.extend(missed);
        self.max_jitter = JITTER_PER_CLIENT * other_client_count;
        self.free_time = now + Duration::from_micros(1);
        self.deferral_deadline = now + DEFERRAL_PER_CLIENT * other_client_count;
        self.checkpoint_end = now;
    }

    pub fn handle_overheard_query(&mut self, now: Instant) {
        self.free_time = now + QUERY_DURATION;
    }

    pub fn handle_overheard_request(&mut self, now: Instant) {
        self.checkpoint_end = now + CHECKPOINT_DURATION;
    }

    /// Returns whether it processed an answer.
    pub fn advance(&mut self, context: &mut Context, shared: &mut Shared) -> Result<bool> {
        let (now, query) = (context.now, self.select_query(context.store));
        let is_long = self.missed.front().is_some_and(|missed| !missed.pages.is_empty());
        if self.requester.set_query(now, context.link, query.clone()) && is_long {
            self.requester.postpone_send(self.checkpoint_end);
        }
        let is_short = context.store.get_missing_history_count().is_some_and(|count| count <= MAX_SHORT_RECORD_COUNT);
        let transfer_end = if is_short { now } else { context.link.get_airtime_free_time(Priority::Urgent) };
        let free_time = self.free_time.max(transfer_end);
        if now < self.deferral_deadline.min(free_time) && self.requester.is_send_due(now) {
            self.requester.postpone_send(free_time + self.max_jitter.mul_f64(shared.rng.random()));
        }
        let Some((source, answer)) = self.requester.poll_answer(context, shared) else { return Ok(false) };
        let is_accepted = match (query, answer, self.missed.front_mut()) {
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
        self.requester.finish_answer(now, shared, is_accepted);
        if let Some(missed) = self.missed.pop_front_if(|missed| missed.is_finished()) {
            self.save_history(context.store, missed)?;
        }
        Ok(true)
    }

    fn save_history(&mut self, store: &mut Store, missed: MissedHistory) -> Result<()> {
        if missed.chain != missed.expected_chain {
            // The chain omits `Archived` records, so the sources may be honest.
            tracing::debug!(sources = ?missed.sources, "the own records do not match history_digest");
            self.requester.exclude_peers(missed.sources);
            return Ok(());
        }
        let mut pages = missed.pages.iter().map(|bytes| codec::decode(bytes).expect("this node encoded the page"));
        pages.try_for_each(|page| store.insert_history_page(page))
    }

    fn select_query(&mut self, store: &Store) -> Option<Query> {
        let history_length = store.get_history_length();
        if history_length == store.get_log_length() {
            self.missed.clear();
            self.sources.clear();
            return None;
        }
        if let Some(missed) = self.missed.front() {
            return Some(Query::History(missed.account, missed.range.clone()));
        }
        let filter = Some((store.get_own_account()?, store.get_missing_history_count()?));
        if store.get_log_gaps().last()?.end <= self.cursor {
            // The pass found too few records, so one of its sources omitted some.
            self.cursor = 0;
            self.requester.exclude_peers(std::mem::take(&mut self.sources));
        }
        let start = self.cursor.max(history_length);
        let gap = store.get_log_gaps().iter().find(|gap| gap.end > start)?;
        Some(Query::Slice(SliceQuery { range: start.max(gap.start)..gap.end, filter }))
    }
}
