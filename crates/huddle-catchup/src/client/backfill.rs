//! Fetches the missed certificates and the remainder of the log in spare airtime.
//!
//! The member that lacks the least asks first, and every member that lacks the same part takes it from the same
//! broadcast. So the transmissions cycle through the log, and a newcomer has all of it after one cycle.

use std::time::Duration;

use huddle_link::Priority;
use huddle_store::{EpochRun, LogPageQuery, Result, SliceQuery, Store};
use huddle_types::{Epoch, Instant, Position};
use rand::RngExt;

use super::requester::Requester;
use crate::Context;
use crate::context::Shared;
use crate::wire::{Answer, Query, Responders};

/// The time from a neighbor's query until the symbols that answer it occupy the channel.
const TRANSFER_SETUP_DURATION: Duration = Duration::from_millis(800);
/// A member waits this much longer for the channel each time that the size of what it lacks doubles.
const DELAY_PER_DOUBLING: Duration = Duration::from_millis(80);
/// The longest random delay per voter, which separates members that lack as much.
const JITTER_PER_VOTER: Duration = Duration::from_millis(6);
/// An epoch's part of the certificates has about the size of this many records.
const RECORDS_PER_EPOCH: u64 = 24;
/// About the number of records in a page.
const PAGE_LENGTH: u64 = 1024;
/// When a whole group restarts, its members must not all begin to backfill while they recover.
const INITIAL_DELAY: Duration = Duration::from_secs(5);
/// About the time from a restore until the certificate that adds the member to the roster.
const RESUME_DURATION: Duration = Duration::from_secs(5);
/// The pause after a query that no member could answer. It doubles with each further one.
const PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE_DOUBLING_COUNT: u32 = 8;
const MAX_PAUSE_PER_VOTER: Duration = Duration::from_secs(6);

pub(super) struct BackfillClient {
    pub requester: Requester,
    /// The query in progress. It stays the same while the log grows.
    query: Option<Query>,
    /// Whether a neighbor sent `query`. This node then never repeats it.
    is_overheard: bool,
    /// The next page starts at the first missing position from this one on.
    cursor: Position,
    /// How many of the kinds of query are skipped because no member could answer them.
    skipped_count: usize,
    failure_count: u32,
    /// No query is sent before this time.
    free_time: Instant,
    /// Whether `query` has had its delay since the channel was last busy.
    is_delayed: bool,
    /// How many members caught up together with this one. They need not be voters yet.
    other_client_count: u32,
    /// Until this time a short range of epochs waits for a certificate that makes its runs unnecessary.
    certificate_deadline: Instant,
    /// The first missing epoch, if its changes alone did not link it.
    unlinked_epoch: Option<Epoch>,
}

impl BackfillClient {
    pub fn new(now: Instant) -> Self {
        Self {
            requester: Requester::default(),
            query: None,
            is_overheard: false,
            cursor: 0,
            skipped_count: 0,
            failure_count: 0,
            free_time: now + INITIAL_DELAY,
            is_delayed: false,
            certificate_deadline: now + RESUME_DURATION,
            unlinked_epoch: None,
            other_client_count: 0,
        }
    }

    /// Catch-up has just succeeded, so the group is not restarting, and its members may hold what others lacked.
    pub fn handle_restore(&mut self, now: Instant, other_client_count: u32) {
        *self = Self {
            requester: std::mem::take(&mut self.requester),
            free_time: now,
            other_client_count,
            ..Self::new(now)
        };
    }

    pub fn handle_overheard_query(&mut self, context: &mut Context, responders: Responders, query: &Query) {
        self.free_time = self.free_time.max(context.now + TRANSFER_SETUP_DURATION);
        // Two members that kept adopting each other's first attempts would never select more responders.
        if context.link.is_broadcast() && !self.requester.is_in_progress() && is_useful(context.store, query) {
            if self.requester.set_query(context.now, context.link, Some(query.clone())) {
                (self.query, self.is_overheard) = (Some(query.clone()), true);
            }
            self.requester.handle_overheard_query(context.now, responders, query);
        }
    }

    /// Returns whether it processed an answer.
    pub fn advance(&mut self, context: &mut Context, shared: &mut Shared, voter_count: usize) -> Result<bool> {
        let now = context.now;
        if self.requester.is_send_due(now) && self.is_overheard {
            self.query = None;
        } else if self.requester.is_exhausted(now) {
            self.handle_failure(context, shared, voter_count);
        }
        let is_short_run = matches!(&self.query, Some(Query::EpochRuns(epochs)) if epochs.len() < EpochRun::MAX_LENGTH && epochs.start > 0);
        if is_short_run && self.requester.is_send_due(now) {
            if now < self.certificate_deadline {
                self.free_time = self.free_time.max(self.certificate_deadline);
            } else if matches!(self.select_epoch_query(context.store)?, Some(Query::RosterChanges(_)) | None) {
                self.query = None;
            }
        }
        if self.query.is_none() {
            (self.query, self.is_overheard, self.is_delayed) = (self.select_query(context.store)?, false, false);
            self.requester.cancel_query(context.link);
            self.requester.set_query(now, context.link, self.query.clone());
        }
        let free_time = self.free_time.max(context.link.get_airtime_free_time(Priority::Spare));
        if self.requester.is_send_due(now) && (now < free_time || !self.is_delayed) {
            let jitter =
                (JITTER_PER_VOTER * (voter_count as u32).max(self.other_client_count)).mul_f64(shared.rng.random());
            self.requester.postpone_send(free_time.max(now) + compute_delay(context.store) + jitter);
            self.is_delayed = true;
        }
        let Some((_, answer)) = self.requester.poll_answer(context, shared) else { return Ok(false) };
        let is_accepted = self.insert_answer(context.store, shared, answer)?;
        tracing::debug!(query = ?self.query, is_accepted, missing_count = count_missing_records(context.store), "received backfill");
        self.requester.finish_answer(now, shared, is_accepted);
        if is_accepted {
            (self.query, self.failure_count) = (None, 0);
        }
        Ok(true)
    }

    fn insert_answer(&mut self, store: &mut Store, shared: &Shared, answer: Answer) -> Result<bool> {
        match (&self.query, answer) {
            (Some(Query::Page(query)), Answer::Page(page)) => {
                self.cursor = query.range.start;
                store.insert_page(query, page)
            }
            (Some(Query::Slice(query)), Answer::Slice(slice)) => store.insert_slice(query, slice),
            (Some(Query::EpochRuns(_)), Answer::EpochRuns(runs)) => insert_epoch_runs(store, shared, &runs),
            (Some(Query::RosterChanges(epochs)), Answer::RosterChanges(changes)) => {
                // Honest changes fail too if a roster on the way does not endorse the certificate.
                self.unlinked_epoch = Some(epochs.start);
                let run = store.find_linking_certificate()?.map(|certificate| EpochRun { changes, certificate });
                insert_epoch_runs(store, shared, run.as_slice()).map(|_| true)
            }
            _ => Ok(false),
        }
    }

    fn select_epoch_query(&self, store: &Store) -> Result<Option<Query>> {
        let epochs = store.get_missing_epochs();
        if epochs.is_empty() {
            return Ok(None);
        }
        Ok(Some(match store.find_linking_certificate()?.filter(|_| self.unlinked_epoch != Some(epochs.start)) {
            Some(certificate) => Query::RosterChanges(epochs.start..certificate.checkpoint.roster.epoch),
            None => Query::EpochRuns(epochs),
        }))
    }

    /// Moves on to another kind of query and to a random part of the log, so that a lost part delays no other.
    fn handle_failure(&mut self, context: &Context, shared: &mut Shared, voter_count: usize) {
        self.requester.readmit_peers();
        self.query = None;
        self.skipped_count += 1;
        self.free_time =
            context.now + (PAUSE * (1 << self.failure_count)).min(MAX_PAUSE_PER_VOTER * voter_count as u32);
        self.failure_count = (self.failure_count + 1).min(MAX_PAUSE_DOUBLING_COUNT);
        let gaps = context.store.get_log_gaps();
        if !gaps.is_empty() {
            let gap = gaps[shared.rng.random_range(0..gaps.len())].clone();
            self.cursor = if shared.rng.random() { gap.start } else { shared.rng.random_range(gap) };
        }
    }

    fn select_query(&mut self, store: &Store) -> Result<Option<Query>> {
        let gaps = if store.are_foreign_records_discarded() { &[] } else { store.get_log_gaps() };
        let page = (gaps.iter().find(|gap| gap.end > self.cursor).map(|gap| gap.start.max(self.cursor)..gap.end))
            .or(gaps.first().cloned())
            .zip(store.get_certified_state())
            .map(|(range, certified)| LogPageQuery { range, tree_length: certified.certificate.checkpoint.log_length });
        // A page links a gap that it fills.
        let unlinked_gap =
            store.find_unlinked_gap()?.filter(|gap| gaps.is_empty() || gap.end - gap.start > PAGE_LENGTH);
        let link =
            unlinked_gap.zip(store.get_own_account()).map(|(range, id)| SliceQuery { range, filter: Some((id, 0)) });
        let mut queries = [link.map(Query::Slice), self.select_epoch_query(store)?, page.map(Query::Page)];
        // Under load many pages may never all arrive, so only a single one goes before the certificates.
        if count_missing_records(store) <= PAGE_LENGTH {
            queries.rotate_right(1);
        }
        self.skipped_count %= queries.len();
        let mut candidates = queries.iter().cycle().skip(self.skipped_count).take(queries.len());
        let Some(offset) = candidates.position(Option::is_some) else { return Ok(None) };
        // Without a failure, the next selection starts with the first kind again.
        let index = (self.skipped_count + offset) % queries.len();
        self.skipped_count = if self.skipped_count == 0 && self.failure_count == 0 { 0 } else { index };
        Ok(queries[index].clone())
    }
}

/// Returns whether the answer to a neighbor's `query` holds something that `store` lacks and can verify.
fn is_useful(store: &Store, query: &Query) -> bool {
    match query {
        Query::EpochRuns(epochs) => store.get_missing_epochs().next() == Some(epochs.start),
        Query::Page(LogPageQuery { range, tree_length }) => {
            let (end, gaps) = (range.end.min(range.start.saturating_add(PAGE_LENGTH)), store.get_log_gaps());
            !store.are_foreign_records_discarded()
                && gaps.iter().any(|gap| gap.start < end && range.start < gap.end)
                && gaps.last().is_some_and(|gap| (gap.end..=store.get_log_length()).contains(tree_length))
        }
        _ => false,
    }
}

fn count_missing_records(store: &Store) -> u64 {
    store.get_log_gaps().iter().map(|gap| gap.end - gap.start).sum()
}

fn compute_delay(store: &Store) -> Duration {
    let missing_size = count_missing_records(store) + RECORDS_PER_EPOCH * store.get_missing_epochs().len() as u64;
    DELAY_PER_DOUBLING.mul_f64((1.0 + 4.0 * missing_size as f64 / PAGE_LENGTH as f64).log2())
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
        if store.get_missing_epochs().is_empty() {
            break;
        }
        roster = run.certificate.checkpoint.get_next_roster();
    }
    Ok(!runs.is_empty())
}
