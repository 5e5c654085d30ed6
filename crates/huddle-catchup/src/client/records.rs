//! Fetches what the store lacks below its checkpoint: own records and revival proofs at once, and the remainder of
//! the log and the certificates in spare airtime.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_link::{BlobId, Priority, Sender};
use huddle_store::{EpochRun, LogSlice, Result, SliceQuery, Store};
use huddle_types::{AccountId, Instant, PeerId, Position};
use rand::RngExt;

use super::requester::Requester;
use crate::context::Shared;
use crate::wire::{Answer, Digest, Query, ReplyBody};
use crate::{Context, Output};

const MAX_REVIVAL_COUNT: usize = 64;
/// The time from a neighbor's query until the symbols that answer it occupy the channel.
const TRANSFER_SETUP_DURATION: Duration = Duration::from_millis(400);
/// The longest random delay per voter with which members compete for the spare airtime.
const BACKFILL_JITTER_PER_VOTER: Duration = Duration::from_millis(25);
/// The longest random delay of a history query, per member that caught up at the same time.
const HISTORY_JITTER_PER_CLIENT: Duration = Duration::from_millis(100);
/// How long, per such member, a history query yields to other transfers at most.
const HISTORY_DEFERRAL_PER_CLIENT: Duration = Duration::from_secs(2);
/// When a whole group restarts, its members must not all begin to backfill while they recover.
const INITIAL_BACKFILL_DELAY: Duration = Duration::from_secs(5);
/// The pause after a query that no member could answer. It doubles with each further one.
const BACKFILL_PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE_DOUBLING_COUNT: u32 = 8;

/// A kind of query, of which one is in progress at a time.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    History,
    Revival,
    Backfill,
}

#[derive(Default)]
pub(crate) struct RecordClient {
    /// By [`Kind`].
    requesters: [Requester; 3],
    /// The gaps below this position were searched for own records in this pass.
    history_cursor: Position,
    /// The peers that answered in this pass.
    history_sources: BTreeSet<PeerId>,
    /// No history query is sent before this time.
    history_time: Instant,
    /// Until this time, history queries wait for other members' transfers to end.
    history_deadline: Instant,
    max_history_jitter: Duration,
    revivals: Vec<AccountId>,
    /// How many of the missing parts, newest first, are skipped because no member could supply them.
    backfill_offset: usize,
    backfill_failure_count: u32,
    /// No backfill query is sent before this time.
    backfill_time: Instant,
}

impl RecordClient {
    pub fn new(now: Instant) -> Self {
        Self { backfill_time: now + INITIAL_BACKFILL_DELAY, ..Self::default() }
    }

    /// Returns whether `id` is new.
    pub fn add_revival(&mut self, id: AccountId) -> bool {
        let is_added = self.revivals.len() < MAX_REVIVAL_COUNT && !self.revivals.contains(&id);
        self.revivals.extend(is_added.then_some(id));
        is_added
    }

    /// Makes this client and `other_client_count` others that share its checkpoint fetch their histories one at a time,
    /// after their pending entries. Together they would overload the channel.
    pub fn delay_history(&mut self, now: Instant, other_client_count: u32) {
        self.max_history_jitter = HISTORY_JITTER_PER_CLIENT * other_client_count;
        self.history_time = now + self.max_history_jitter;
        // Catch-up has just succeeded, so the group is not restarting.
        self.backfill_time = self.backfill_time.min(now + TRANSFER_SETUP_DURATION);
        self.history_deadline = now + HISTORY_DEFERRAL_PER_CLIENT * other_client_count;
    }

    pub fn handle_overheard_history_query(&mut self, now: Instant) {
        self.history_time = self.history_time.max(now + TRANSFER_SETUP_DURATION);
    }

    pub fn handle_overheard_backfill(&mut self, now: Instant) {
        self.backfill_time = self.backfill_time.max(now + TRANSFER_SETUP_DURATION);
    }

    pub fn handle_reply(&mut self, now: Instant, sender: Sender, digest: Digest, body: &ReplyBody) {
        self.requesters.iter_mut().for_each(|requester| requester.handle_reply(now, sender, digest, body));
    }

    pub fn handle_blob(&mut self, now: Instant, id: BlobId, bytes: Option<&[u8]>) {
        self.requesters.iter_mut().for_each(|requester| requester.handle_blob(now, id, bytes));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.requesters.iter().filter_map(Requester::poll_timeout).min()
    }

    pub fn advance(&mut self, context: &mut Context, shared: &mut Shared) -> Result<()> {
        let Some(ledger) = context.ledger else { return Ok(()) };
        let history_length = context.store.get_history_length();
        for kind in [Kind::Revival, Kind::History, Kind::Backfill] {
            while self.advance_query(context, shared, ledger, kind)? {}
        }
        if context.store.get_history_length() > history_length {
            shared.outputs.push_back(Output::HistoryExtended);
        }
        Ok(())
    }

    /// Returns whether it processed an answer.
    fn advance_query(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        ledger: &Ledger,
        kind: Kind,
    ) -> Result<bool> {
        let query = match kind {
            Kind::History => self.select_history_query(context.store),
            Kind::Revival => self.select_revival_query(context, shared, ledger)?,
            Kind::Backfill => self.select_backfill_query(context),
        };
        let requester = &mut self.requesters[kind as usize];
        requester.set_query(context.now, context.link, query.clone());
        if kind == Kind::History && context.now < self.history_deadline && requester.is_send_due(context.now) {
            let free_time = self.history_time.max(context.link.get_airtime_free_time(Priority::Urgent));
            if context.now < free_time {
                requester.postpone_send(free_time + self.max_history_jitter.mul_f64(shared.rng.random()));
            }
        }
        if kind == Kind::Backfill && requester.is_send_due(context.now) {
            let free_time = self.backfill_time.max(context.link.get_airtime_free_time(Priority::Spare));
            if context.now < free_time {
                let max_jitter = BACKFILL_JITTER_PER_VOTER * ledger.roster().voters.len() as u32;
                requester.postpone_send(free_time + max_jitter.mul_f64(shared.rng.random()));
            }
        }
        let (Some(query), Some((source, answer))) = (query, requester.poll_answer(context, shared)) else {
            return Ok(false);
        };
        let store = &mut *context.store;
        let is_accepted = match (query, answer) {
            (Query::Slice(query), Answer::Slice(slice)) => self.insert_slice(store, source, &query, slice)?,
            (Query::RevivalProof(id), Answer::RevivalProof(archived)) => {
                archived.account.id == id && store.insert_revival_proof(ledger, &archived)
            }
            (Query::EpochRuns(_), Answer::EpochRuns(runs)) => insert_epoch_runs(store, shared, &runs)?,
            _ => false,
        };
        if is_accepted && kind == Kind::Backfill {
            self.backfill_failure_count = 0;
        }
        self.requesters[kind as usize].finish_answer(context.now, shared, is_accepted);
        Ok(true)
    }

    fn insert_slice(&mut self, store: &mut Store, source: PeerId, query: &SliceQuery, slice: LogSlice) -> Result<bool> {
        let end = slice.end;
        let is_accepted = store.insert_slice(query, slice)?;
        if is_accepted && query.filter.is_some() {
            self.history_cursor = end;
            self.history_sources.insert(source);
        }
        Ok(is_accepted)
    }

    fn select_history_query(&mut self, store: &Store) -> Option<Query> {
        let filter = Some((store.get_own_account()?, store.get_missing_history_count()?));
        let history_length = store.get_history_length();
        if history_length == store.get_log_length() {
            self.history_sources.clear();
            return None;
        }
        if store.get_log_gaps().last()?.end <= self.history_cursor {
            // The pass found too few records, so one of its sources omitted some.
            self.history_cursor = 0;
            self.requesters[Kind::History as usize].exclude_peers(std::mem::take(&mut self.history_sources));
        }
        let start = self.history_cursor.max(history_length);
        let gap = store.get_log_gaps().iter().find(|gap| gap.end > start)?;
        Some(Query::Slice(SliceQuery { range: start.max(gap.start)..gap.end, filter }))
    }

    fn select_revival_query(
        &mut self,
        context: &Context,
        shared: &mut Shared,
        ledger: &Ledger,
    ) -> Result<Option<Query>> {
        let store = &*context.store;
        if let Some(id) = store.get_own_account().filter(|_| store.get_missing_history_count().is_none()) {
            self.add_revival(id);
        }
        self.revivals.retain(|&id| ledger.is_archived(id));
        if self.revivals.len() > 1 && self.requesters[Kind::Revival as usize].is_exhausted(context.now) {
            self.revivals.rotate_left(1);
        }
        while let Some(&id) = self.revivals.first() {
            let Some(archived) = store.find_revival_proof(ledger, id)? else {
                return Ok(Some(Query::RevivalProof(id)));
            };
            shared.outputs.push_back(Output::RevivalProof(Box::new(archived)));
            self.revivals.remove(0);
        }
        Ok(None)
    }

    fn select_backfill_query(&mut self, context: &mut Context) -> Option<Query> {
        let requester = &mut self.requesters[Kind::Backfill as usize];
        if requester.is_exhausted(context.now) {
            requester.cancel_query(context.link);
            requester.readmit_peers();
            self.backfill_offset += 1;
            self.backfill_time = context.now + BACKFILL_PAUSE * (1 << self.backfill_failure_count);
            self.backfill_failure_count = (self.backfill_failure_count + 1).min(MAX_PAUSE_DOUBLING_COUNT);
        }
        let store = &*context.store;
        let epochs = store.get_missing_epochs();
        let gaps = if store.are_foreign_records_discarded() { &[] } else { store.get_log_gaps() };
        let slices = gaps.iter().rev().map(|gap| Query::Slice(SliceQuery { range: gap.clone(), filter: None }));
        let unlinked_gap = gaps.last().filter(|_| store.has_unlinked_gap()).zip(store.get_own_account());
        let empty_slice = unlinked_gap.map(|(gap, id)| SliceQuery { range: gap.clone(), filter: Some((id, 0)) });
        let runs = (!epochs.is_empty()).then_some(Query::EpochRuns(epochs));
        let mut queries = empty_slice.map(Query::Slice).into_iter().chain(runs).chain(slices);
        self.backfill_offset = self.backfill_offset.checked_rem(queries.size_hint().0)?;
        queries.nth(self.backfill_offset)
    }
}

/// Saves `runs` up to the first that does not continue the store's linked epochs. Returns whether all do.
fn insert_epoch_runs(store: &mut Store, shared: &Shared, runs: &[EpochRun]) -> Result<bool> {
    let first_epoch = store.get_missing_epochs().start;
    let Some(mut roster) = store.read_roster(first_epoch)? else { return Ok(false) };
    for run in runs {
        if !run.follows_roster(&roster) || run.certificate.check_signatures(&shared.group, &*shared.verifier).is_err() {
            return Ok(false);
        }
        store.insert_epoch_run(run)?;
        roster = run.certificate.checkpoint.get_next_roster();
    }
    Ok(!runs.is_empty())
}
