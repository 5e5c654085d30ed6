//! Fetches the missed certificates and the remainder of the log in spare airtime.
//!
//! A restored member asks first, the others in random order, and every member that lacks the same part takes it from the same
//! broadcast. So the transmissions cycle through the log, and a newcomer has all of it after one cycle.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use huddle_link::blob::{BlobReceiver, BlobTag, Reception, Symbol, Topic};
use huddle_link::{MemberId, Priority};
use huddle_store::{EpochRun, LogPageQuery, LogSlice, Result, SliceQuery, Store};
use huddle_types::{Epoch, Instant, Position};
use rand::RngExt;

use super::exchange::push_bounded;
use super::query::QueryClient;
use crate::context::Shared;
use crate::wire::{Answer, MAX_URGENT_LOG_LENGTH, Piece, Query, Slot, Subject};
use crate::{Context, Inventory};

/// After a neighbor's request, a member sends no new query for this long, or until the answer ends. It is also how long
/// a member that has won the channel may start further queries without contention.
const TRANSFER_DURATION: Duration = Duration::from_secs(4);
/// After an answer, receivers that lack symbols have this many round trips to report. The member that asked goes on
/// then, and the others wait as long again, so that they overhear its next query too.
const REPORT_ROUND_TRIPS: u32 = 2;
/// A member waits this much longer for the channel, per voter, each time that what it lacks doubles.
const DELAY_PER_VOTER: Duration = Duration::from_millis(4);
/// On a broadcast medium at most this many doublings count. The random part of the delay is longer than their range, so a
/// member that lacks much still wins the channel while others keep getting short gaps.
const MAX_DOUBLING_COUNT: f64 = 2.0;
/// An epoch's part of the certificates has about the size of this many records.
const RECORDS_PER_EPOCH: u64 = 24;
/// About the number of records in a page.
const PAGE_LENGTH: u64 = 1024;
/// The pause after a start or a restore. The certificate that adds the member to the roster then makes others
/// unnecessary. It is also the pause after a query that no member could answer, which doubles with each further one.
const PAUSE: Duration = Duration::from_secs(4);
/// A leaver repeats its announcement several times within this time.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(6);
const MAX_PAUSE_PER_VOTER: Duration = Duration::from_secs(6);

/// A neighbor that waits to leave until another member holds what it holds.
#[derive(Clone, Copy)]
struct Departure {
    member: MemberId,
    /// The first record to fetch from it, or `None` to fetch the missing epochs.
    position: Option<Position>,
    expires_at: Instant,
}

pub(super) struct BackfillClient {
    /// Its query stays the same while the log grows.
    pub client: QueryClient,
    /// Whether a neighbor sent that query, and no symbol has come yet. This node then never repeats it.
    is_overheard: bool,
    /// The topic of the neighbor's query that set `free_time`.
    overheard_topic: Option<Topic>,
    /// Decodes the answers to all members' queries, because several transfers can overlap and `client` follows only one.
    page_receiver: BlobReceiver,
    /// The latest blobs that `page_receiver` completed. Their surplus symbols are ignored.
    decoded_tags: VecDeque<BlobTag>,
    /// The unverified pages of those blobs, each with its `tree_length`.
    overheard_pages: VecDeque<(LogSlice, u64)>,
    /// The latest queries that were answered. A page can end before the gap for which it seemed useful.
    answered_queries: VecDeque<Query>,
    /// Until this time, the own queries follow each other without contention.
    burst_end_time: Instant,
    /// The next page starts at the first missing position from this one on.
    cursor: Position,
    /// How many of the kinds of query are skipped because no member could answer them.
    skipped_count: usize,
    failure_count: u32,
    /// No query of spare priority starts before this time.
    free_time: Instant,
    /// When the next one starts, once its random delay is drawn.
    start_time: Option<Instant>,
    /// The first missing epoch, if its changes alone did not link it.
    unlinked_epoch: Option<Epoch>,
    departure: Option<Departure>,
    /// Whether the last query went to a leaver and has no answer. The next one then does not, so that false
    /// announcements displace at most every second query.
    is_departure_unanswered: bool,
}

impl BackfillClient {
    pub fn new(now: Instant) -> Self {
        Self {
            client: QueryClient::new(Slot::Backfill),
            is_overheard: false,
            overheard_topic: None,
            page_receiver: BlobReceiver::default(),
            decoded_tags: VecDeque::new(),
            overheard_pages: VecDeque::new(),
            answered_queries: VecDeque::new(),
            burst_end_time: now,
            cursor: 0,
            skipped_count: 0,
            failure_count: 0,
            free_time: now + PAUSE,
            start_time: None,
            unlinked_epoch: None,
            departure: None,
            is_departure_unanswered: false,
        }
    }

    pub fn handle_overheard_query(&mut self, context: &Context, shared: &mut Shared, query: &Query) {
        if self.free_time <= context.now + TRANSFER_DURATION {
            self.free_time = context.now + TRANSFER_DURATION;
            self.overheard_topic = Some(Subject::Query(query.clone()).get_topic());
        }
        self.start_time = None;
        self.follow_query(context, shared, query);
    }

    /// Takes the answer to a neighbor's `query` if it is useful, unless another answer is expected.
    fn follow_query(&mut self, context: &Context, shared: &mut Shared, query: &Query) {
        let is_free =
            self.client.get_query().is_none() || self.is_overheard && !self.client.exchange.has_partial_blobs();
        if is_free && !self.answered_queries.contains(query) && self.is_useful(context, query) {
            self.client.set_query(context.now, shared, Some(query.clone()));
            self.is_overheard = true;
        }
        if self.client.get_query() == Some(query) {
            self.client.exchange.skip_request();
        }
    }

    /// Returns whether `symbol` ends the wait for a neighbor's transfer. The last two count, since one is often lost.
    pub fn handle_overheard_symbol(&mut self, context: &Context, symbol: &Symbol) -> bool {
        let header = &symbol.header;
        if self.overheard_topic.take_if(|topic| *topic == header.topic && header.remaining_count <= 1).is_none() {
            return false;
        }
        (self.free_time, self.start_time) = (self.compute_free_time(context), None);
        true
    }

    /// Returns whether `symbol` completes a page, whoever requested it.
    pub fn decode_overheard_page(&mut self, context: &Context, symbol: &Symbol) -> bool {
        if list_fetched_gaps(context).is_empty() {
            self.page_receiver = BlobReceiver::default();
        } else if symbol.header.topic != Topic::default()
            && !self.decoded_tags.contains(&symbol.get_tag())
            && let Reception::Complete(bytes) = self.page_receiver.insert_symbol(symbol.clone(), None)
        {
            push_bounded(&mut self.decoded_tags, symbol.get_tag());
            if let Some((_, Piece::Answer(_, Answer::Page(page, tree_length)))) = Piece::parse_blob(&bytes).pop() {
                push_bounded(&mut self.overheard_pages, (page, tree_length));
                return true;
            }
        }
        false
    }

    /// Saves the `overheard_pages` that verify, and ends a query that they make unnecessary. Returns whether any did.
    fn insert_overheard_pages(&mut self, context: &mut Context, shared: &mut Shared) -> Result<bool> {
        let mut has_inserted = false;
        while let Some((page, tree_length)) = self.overheard_pages.pop_front() {
            let query =
                LogPageQuery { range: page.end.saturating_sub(page.records.len() as u64)..page.end, tree_length };
            has_inserted |= is_page_useful(context, &query) && context.store.insert_page(&query, page)?;
        }
        let is_outdated = |query: &Query| match query {
            Query::Page(_) => !self.is_useful(context, query),
            Query::Slice(query) => !context.store.get_log_gaps().contains(&query.range),
            _ => false,
        };
        if has_inserted && self.client.get_query().is_some_and(is_outdated) {
            self.client.set_query(context.now, shared, None);
        }
        Ok(has_inserted)
    }

    /// Returns the `free_time` for an answer that ends now.
    fn compute_free_time(&self, context: &Context) -> Instant {
        context.now + context.round_trip * 2 * REPORT_ROUND_TRIPS * u32::from(self.burst_end_time <= context.now)
    }

    pub fn handle_departure(&mut self, context: &Context, shared: &mut Shared, member: MemberId, held: &Inventory) {
        let gaps = list_fetched_gaps(context);
        let position = held.ranges.iter().find_map(|range| {
            let gap = gaps.get(gaps.partition_point(|gap| gap.end <= range.start))?;
            Some(gap.start.max(range.start)).filter(|position| range.contains(position))
        });
        let lacks_epochs = context.store.get_missing_epochs().next().is_some_and(|epoch| epoch < held.linked_epoch);
        if position.is_none() && !lacks_epochs {
            return;
        }
        let position = position.filter(|_| !lacks_epochs || shared.rng.random());
        self.departure = Some(Departure { member, position, expires_at: context.now + DEPARTURE_TIMEOUT });
        if self.free_time > context.now {
            (self.free_time, self.start_time) = (context.now, None);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.client.exchange.poll_timeout().or(self.start_time)
    }

    /// Returns whether it processed an answer.
    pub fn advance(&mut self, context: &mut Context, shared: &mut Shared, voter_count: usize) -> Result<bool> {
        let now = context.now;
        self.update_slot(context, shared);
        if self.is_overheard && self.client.exchange.is_request_due(now) && !self.client.exchange.has_partial_blobs() {
            self.client.set_query(now, shared, None);
        } else if self.client.is_exhausted(now) {
            self.handle_failure(context, shared, voter_count);
        }
        if self.client.get_query().is_none() && self.start_time.is_none_or(|time| time <= now) {
            self.start_query(context, shared, voter_count)?;
        }
        let Some((source, answer)) = self.client.poll_answer(context, shared) else {
            return self.insert_overheard_pages(context, shared);
        };
        let next_page = match (self.client.get_query(), &answer) {
            (Some(Query::Page(query)), Answer::Page(page, _)) if self.is_overheard && page.end < query.range.end => {
                Some(Query::Page(LogPageQuery { range: page.end..query.range.end, ..*query }))
            }
            _ => None,
        };
        let is_accepted = self.insert_answer(context.store, shared, answer)?;
        tracing::debug!(query = ?self.client.get_query(), is_accepted, "received backfill");
        if let Some(query) = self.client.get_query().filter(|_| is_accepted) {
            push_bounded(&mut self.answered_queries, query.clone());
        }
        self.client.finish_answer(context, shared, source, is_accepted);
        if is_accepted {
            self.is_departure_unanswered = false;
            self.failure_count = 0;
            self.free_time = if self.is_overheard { self.compute_free_time(context) } else { now };
            // The neighbor probably asks for that page next, and its request may not reach this node.
            next_page.inspect(|query| self.follow_query(context, shared, query));
        }
        Ok(true)
    }

    /// Selects [`Slot::Restore`] while this member waits for the log among flooders or forgers, which take the spare airtime.
    fn update_slot(&mut self, context: &Context, shared: &mut Shared) {
        let is_attacked =
            self.client.exchange.slot == Slot::Restore || shared.has_forger || !context.link.get_flooders().is_empty();
        let slot = if context.is_restoring_log && is_attacked { Slot::Restore } else { Slot::Backfill };
        if slot != self.client.exchange.slot {
            self.client.set_query(context.now, shared, None);
            (self.client.exchange.slot, self.start_time) = (slot, None);
        }
    }

    /// Starts the next query if its delay has passed, and otherwise draws the delay.
    fn start_query(&mut self, context: &Context, shared: &mut Shared, voter_count: usize) -> Result<()> {
        let is_due = self.start_time.take().is_some();
        let Some(query) = self.select_query(context)? else { return Ok(()) };
        let priority = self.client.exchange.slot.get_priority(&Subject::Query(query.clone()));
        let is_urgent = priority == Priority::Urgent && self.failure_count == 0;
        if is_due {
            self.is_overheard = false;
            if shared.is_broadcast() && self.burst_end_time <= context.now {
                self.burst_end_time = context.now + TRANSFER_DURATION;
            }
            self.is_departure_unanswered =
                !self.is_departure_unanswered && self.start_departure_query(context, shared)?;
            if !self.is_departure_unanswered {
                self.client.set_query(context.now, shared, Some(query));
            }
        } else {
            let member_count = voter_count + shared.count_syncing_neighbors(context.now);
            let (doubling_count, fraction) = (count_doublings(context.store), shared.rng.random::<f64>());
            // Only members that overhear each other take turns.
            let factor = match (shared.is_broadcast(), context.is_restoring_log) {
                (true, true) => fraction,
                (true, false) => doubling_count.clamp(1.0, MAX_DOUBLING_COUNT) + 4.0 * fraction,
                (false, _) => doubling_count + 4.0 * fraction,
            };
            let earliest = if is_urgent { context.now } else { self.free_time.max(context.now) };
            let start_time = earliest + (DELAY_PER_VOTER * member_count as u32).mul_f64(factor);
            let burst_time = earliest + context.round_trip * REPORT_ROUND_TRIPS;
            self.start_time =
                Some(if burst_time < self.burst_end_time { start_time.min(burst_time) } else { start_time });
        }
        Ok(())
    }

    /// Returns whether there is a leaver to query.
    fn start_departure_query(&mut self, context: &Context, shared: &mut Shared) -> Result<bool> {
        let Some(departure) = self.departure.take().filter(|departure| context.now < departure.expires_at) else {
            return Ok(false);
        };
        let query = match departure.position {
            Some(position) => select_page_query(context, position),
            None => self.select_epoch_query(context.store)?,
        };
        let Some(query) = query else { return Ok(false) };
        self.client.set_query(context.now, shared, Some(query));
        self.client.exchange.select_server(departure.member);
        Ok(true)
    }

    fn insert_answer(&mut self, store: &mut Store, shared: &Shared, answer: Answer) -> Result<bool> {
        match (self.client.get_query(), answer) {
            (Some(Query::Page(query)), Answer::Page(page, _)) => {
                // A cursor that followed the other members' new gaps would never return to the own old ones.
                if !self.is_overheard || store.get_log_gaps().first().is_some_and(|gap| query.range.start < gap.end) {
                    self.cursor = query.range.start;
                }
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

    /// Returns whether the answer to a neighbor's `query` holds something that `store` lacks and can verify.
    fn is_useful(&self, context: &Context, query: &Query) -> bool {
        let store = &*context.store;
        match query {
            Query::EpochRuns(epochs) => store.get_missing_epochs().next() == Some(epochs.start),
            Query::RosterChanges(_) => self.select_epoch_query(store).is_ok_and(|own| own.as_ref() == Some(query)),
            Query::Page(LogPageQuery { range, tree_length }) => {
                let range = range.start..range.end.min(range.start.saturating_add(PAGE_LENGTH));
                is_page_useful(context, &LogPageQuery { range, tree_length: *tree_length })
            }
            _ => false,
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
        self.client.set_query(context.now, shared, None);
        self.skipped_count += 1;
        (self.overheard_topic, self.burst_end_time) = (None, context.now);
        let pause = PAUSE.saturating_mul(2_u32.saturating_pow(self.failure_count));
        self.free_time = context.now + pause.min(MAX_PAUSE_PER_VOTER * voter_count as u32);
        self.failure_count += 1;
        shared.statistics.failed_backfill_count += 1;
        let gaps = context.store.get_log_gaps();
        if !gaps.is_empty() {
            let gap = gaps[shared.rng.random_range(0..gaps.len())].clone();
            self.cursor = if shared.rng.random() { gap.start } else { shared.rng.random_range(gap) };
        }
    }

    fn select_query(&mut self, context: &Context) -> Result<Option<Query>> {
        let store = &*context.store;
        let gaps = list_fetched_gaps(context);
        let page = select_page_query(context, self.cursor);
        // A page links a gap that it fills.
        let unlinked_gap =
            store.find_unlinked_gap()?.filter(|gap| gaps.is_empty() || gap.end - gap.start > PAGE_LENGTH);
        let link =
            unlinked_gap.zip(store.get_own_account()).map(|(range, id)| SliceQuery { range, filter: Some((id, 0)) });
        let mut queries = [self.select_epoch_query(store)?, link.map(Query::Slice), page];
        // The sort is stable. Under load the pages may never all arrive, so they come last.
        queries.sort_by_key(|query| query.clone().map(|query| Reverse(Subject::Query(query).get_priority())));
        self.skipped_count %= queries.len();
        let mut candidates = queries.iter().cycle().skip(self.skipped_count).take(queries.len());
        let Some(offset) = candidates.position(Option::is_some) else { return Ok(None) };
        // Without a failure, the next selection starts with the first kind again.
        let index = (self.skipped_count + offset) % queries.len();
        self.skipped_count = if self.skipped_count == 0 && self.failure_count == 0 { 0 } else { index };
        Ok(queries[index].clone())
    }
}

/// Returns the query for the first missing records from `cursor` on, or else from the start of the log.
fn select_page_query(context: &Context, cursor: Position) -> Option<Query> {
    let gaps = list_fetched_gaps(context);
    let range = gaps.iter().find(|gap| gap.end > cursor).map(|gap| gap.start.max(cursor)..gap.end);
    let tree_length = context.store.get_certified_state()?.certificate.checkpoint.log_length;
    let mut range = range.or(gaps.first().cloned())?;
    if range.end > MAX_URGENT_LOG_LENGTH {
        // Overheard pages leave many short gaps, and a query for each would take longer than the records between them.
        let last_end = gaps.iter().map(|gap| gap.end).rfind(|&end| end <= range.start + PAGE_LENGTH);
        range.end = range.end.max(last_end.unwrap_or(0));
    }
    Some(Query::Page(LogPageQuery { range, tree_length }))
}

/// Returns whether the store lacks a record of `query.range`, and can verify it at `query.tree_length`.
fn is_page_useful(context: &Context, query: &LogPageQuery) -> bool {
    let gaps = list_fetched_gaps(context);
    gaps.iter().any(|gap| gap.start < query.range.end && query.range.start < gap.end)
        && gaps.last().is_some_and(|gap| (gap.end..=context.store.get_log_length()).contains(&query.tree_length))
}

fn list_fetched_gaps<'a>(context: &'a Context) -> &'a [Range<Position>] {
    if (context.keeps_whole_log || context.is_backfill_proxy) && !context.store.are_foreign_records_discarded() {
        context.store.get_log_gaps()
    } else {
        &[]
    }
}

fn count_missing_records(store: &Store) -> u64 {
    store.get_log_gaps().iter().map(|gap| gap.end - gap.start).sum()
}

fn count_doublings(store: &Store) -> f64 {
    let missing_size = count_missing_records(store) + RECORDS_PER_EPOCH * store.get_missing_epochs().len() as u64;
    (1.0 + 4.0 * missing_size as f64 / PAGE_LENGTH as f64).log2()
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
