//! Both ends of carrying: a voter's queue of items, and a non-voter's schedule of requests.

pub(crate) mod holding;
pub(crate) mod requests;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_types::{Event, EventId, Instant, Item, Nonce, Payload, VoterId, codec};

/// The first carrier and its backups.
pub(crate) const CARRIER_COUNT: usize = 4;
const MAX_QUEUED_ITEMS: usize = 256;
/// No further item is added to a payload of this size, so that an event mostly takes one datagram.
const FULL_PAYLOAD_BYTES: usize = 1150;
/// Each unanswered request lengthens the interval by this factor, which also spreads the requests of simultaneous joiners.
const BACKOFF_FACTOR: f64 = 1.5;
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// A request that several voters hear is rarely lost twice, and a node that lags cannot tell. Its later retries keep to
/// this rate, so that the retries of a full group leave a congested channel to the events that they wait for.
const RETRY_BYTES_PER_S: f64 = 250.0;
/// The headers of the message and of its frame.
const REQUEST_OVERHEAD_BYTES: usize = 120;
/// Replaces [`MAX_RETRY_INTERVAL`] while no voter is heard.
const MAX_OUT_OF_RANGE_INTERVAL: Duration = Duration::from_secs(16);
/// How many requests of one account may wait for a carrier.
const WINDOW_LENGTH: usize = 2;
/// How long entries that an event carries may take to be ordered before they are sent again.
const ORDERING_TIMEOUT: Duration = Duration::from_secs(3);

/// Another node's item that waits for the carriers before this voter, the entries that precede its own, or a quorum.
pub(crate) struct HeldItem {
    pub item: Item,
    /// The voters that may carry it before this one does, the next one last.
    pub carriers: Vec<VoterId>,
    /// Since when the next carrier has had a reason to carry it.
    pub due_since: Instant,
    pub received_at: Instant,
}

/// The items that wait for this voter's next event.
#[derive(Default)]
pub(crate) struct ItemQueue {
    items: VecDeque<Item>,
    held: Vec<HeldItem>,
    /// The runs of entries that the latest events carry, each with its event.
    carried_runs: VecDeque<(Item, EventId)>,
}

/// Returns whether the event `id` is unordered and can still be ordered.
pub(crate) fn is_event_live(ledger: &Ledger, id: EventId) -> bool {
    ledger.roster().find_index(id.voter).is_some() && ledger.ordering().frontier.get(&id.voter) < Some(&id.sequence)
}

/// Returns the nonces of both items, if they are runs of one account.
fn pair_nonces(first: &Item, second: &Item) -> Option<(Range<Nonce>, Range<Nonce>)> {
    let (first, second) = first.get_carried_run().zip(second.get_carried_run())?;
    (first.sender == second.sender).then_some((first.nonces, second.nonces))
}

/// Returns whether `earlier` uses every nonce of `item`.
fn uses_nonces_of(earlier: &Item, item: &Item) -> bool {
    pair_nonces(earlier, item).is_some_and(|(earlier, run)| earlier.start <= run.start && earlier.end >= run.end)
}

/// Returns whether `earlier` uses the nonce before the first of `item`.
fn is_predecessor(earlier: &Item, item: &Item) -> bool {
    pair_nonces(earlier, item).is_some_and(|(earlier, run)| earlier.start < run.start && run.start <= earlier.end)
}

/// Returns whether both items are equal, apart from the grants that each voter omits by its own ledger.
pub(crate) fn is_same_request(first: &Item, second: &Item) -> bool {
    match (first, second) {
        (Item::Sale(first), Item::Sale(second)) => first.terms == second.terms,
        _ => first == second,
    }
}

fn has_capacity(payload: &Payload) -> bool {
    codec::get_encoded_size(payload) < FULL_PAYLOAD_BYTES
}

impl ItemQueue {
    /// Queues `item` for the next event, unless it is queued.
    pub fn push_item(&mut self, item: Item) {
        if !self.items.contains(&item) {
            self.items.retain(|queued| !uses_nonces_of(&item, queued));
            self.items.push_back(item);
        }
    }

    /// Holds an item back until [`Self::release_items`]. It replaces the held runs that it includes.
    pub fn hold_item(&mut self, new: HeldItem) {
        // Anyone can replay a request and name another carrier, which must not delay the item.
        self.held.retain(|held| {
            !uses_nonces_of(&new.item, &held.item) || held.carriers.len() <= new.carriers.len() && held.item == new.item
        });
        let others = self.held.iter().map(|held| &held.item).chain(&self.items);
        if others.clone().filter_map(|other| pair_nonces(other, &new.item)).count() <= WINDOW_LENGTH
            && others.clone().all(|other| *other != new.item)
        {
            self.held.push(new);
        }
    }

    /// Drops `item`, which needs no carrier any more.
    pub fn remove_item(&mut self, item: &Item) {
        self.items.retain(|queued| !is_same_request(queued, item));
        self.held.retain(|held| !is_same_request(&held.item, item));
    }

    /// Moves `item` into `payload` if it is queued and fits, and returns whether it did.
    pub fn move_item(&mut self, item: &Item, payload: &mut Payload) -> bool {
        let is_moved = self.items.contains(item) && payload.try_push(item.clone()).is_ok();
        self.items.retain(|queued| !is_moved || queued != item);
        is_moved
    }

    /// Omits the grants of the queued sale requests that `ledger` has come to know while they waited.
    pub fn abridge_sales(&mut self, ledger: &Ledger) {
        for item in &mut self.items {
            if let Item::Sale(request) = item {
                **request = ledger.abridge_request(request);
            }
        }
    }

    /// Records the runs that `event` carries, and skips its creator for the requests that it has evidently missed: those
    /// before one that it carries, and unless the event is full, all that were due by `created_at`.
    pub fn record_event(&mut self, now: Instant, event: &Event, created_at: Option<Instant>) {
        let (payload, creator) = (&event.body().payload, event.id().voter);
        let carried = self.held.extract_if(.., |held| payload.items.contains(&held.item));
        let carried_times = carried.filter(|held| held.carriers.last() == Some(&creator)).map(|held| held.due_since);
        let (carried_at, created_at) = (carried_times.max(), created_at.filter(|_| has_capacity(payload)));
        // An event that waited for a lost parent is older than `created_at`, and a busy stall carried a fifth of its sales twice.
        let is_missed = |held: &&mut HeldItem| {
            Some(held.due_since) < carried_at.max(created_at.filter(|_| !matches!(held.item, Item::Sale(_))))
        };
        for held in self.held.iter_mut().filter(is_missed) {
            if held.carriers.pop_if(|next| *next == creator).is_some() {
                held.due_since = now;
            }
        }
        let runs = payload.items.iter().filter(|item| item.get_carried_run().is_some());
        self.carried_runs.extend(runs.map(|run| (run.clone(), event.id())));
        self.carried_runs.drain(..self.carried_runs.len().saturating_sub(MAX_QUEUED_ITEMS));
    }

    /// Skips each carrier at `get_timeout` of its item, and queues the items that have none left and would execute.
    /// `is_early` tells whether entries that are not final precede an item. While an item `awaits_quorum`, it stays held
    /// and no carrier is skipped. Returns the next timeout.
    pub fn release_items(
        &mut self,
        now: Instant,
        get_timeout: impl Fn(VoterId, &HeldItem) -> Instant,
        is_early: impl Fn(&Item) -> bool,
        awaits_quorum: impl Fn(&HeldItem) -> bool,
        has_effect: impl Fn(&Item) -> bool,
        is_live: impl Fn(EventId) -> bool,
    ) -> Option<Instant> {
        if self.held.is_empty() {
            return None;
        }
        // An event whose voter has left the roster is never ordered, so its runs need another carrier.
        self.carried_runs.retain(|&(_, id)| is_live(id));
        for mut held in std::mem::take(&mut self.held) {
            let mut earlier = self.items.iter().chain(self.carried_runs.iter().rev().map(|(run, _)| run));
            let is_blocked = is_early(&held.item) && !earlier.any(|run| is_predecessor(run, &held.item));
            if is_blocked
                || awaits_quorum(&held)
                || held.carriers.last().is_some_and(|&next| get_timeout(next, &held) <= now)
                    && held.carriers.pop().is_some()
            {
                held.due_since = now;
            }
            match (is_blocked, held.carriers.is_empty()) {
                (true, _) if now - held.received_at > ORDERING_TIMEOUT => {}
                (false, true) if !is_needed(&self.carried_runs, &held.item, &has_effect) => {}
                (false, true) if !awaits_quorum(&held) => self.push_item(held.item),
                _ => self.held.push(held),
            }
        }
        self.held.iter().filter_map(|held| Some(get_timeout(*held.carriers.last()?, held))).min()
    }

    /// Iterates over the held items that have no carrier left before this voter.
    pub fn iter_due_items(&self) -> impl Iterator<Item = &HeldItem> {
        self.held.iter().filter(|held| held.carriers.is_empty())
    }

    /// Moves the oldest queued items into `payload`. Drops those for which `has_effect` is false, and runs whose
    /// nonces are in an event that `is_live`. An item stays queued while `find_prerequisite` returns another one that
    /// `payload` must hold first.
    pub fn fill_payload(
        &mut self,
        payload: &mut Payload,
        has_effect: impl Fn(&Item) -> bool,
        is_live: impl Fn(EventId) -> bool,
        find_prerequisite: impl Fn(&Item, &Payload) -> Option<Item>,
    ) {
        self.carried_runs.retain(|&(_, id)| is_live(id));
        while let Some(item) = self.items.pop_front_if(|_| has_capacity(payload)) {
            if !is_needed(&self.carried_runs, &item, &has_effect) {
                continue;
            }
            if let Some(prerequisite) = find_prerequisite(&item, payload) {
                self.items.push_front(item);
                if payload.try_push(prerequisite).is_err() {
                    return;
                }
            } else if let Err(item) = payload.try_push(item)
                // An item that exceeds the limits on its own would block the queue.
                && !payload.is_empty()
            {
                return self.items.push_front(item);
            }
        }
    }

    /// Returns the first proof that still has an effect, and drops the proofs that have none.
    pub fn find_proof(&mut self, has_effect: impl Fn(&Item) -> bool) -> Option<Item> {
        self.items.retain(|item| !item.is_proof() || has_effect(item));
        self.items.iter().find(|item| item.is_proof()).cloned()
    }

    /// Iterates over the items that are queued for the next event.
    pub fn iter_queued_items(&self) -> impl Iterator<Item = &Item> {
        self.items.iter()
    }

    /// Returns whether no item is queued for the next event.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.items.len() + self.held.len() >= MAX_QUEUED_ITEMS
    }
}

/// A sender that lags repeats its request, and a dishonest one varies it for each voter.
fn is_needed(carried_runs: &VecDeque<(Item, EventId)>, item: &Item, has_effect: impl Fn(&Item) -> bool) -> bool {
    !carried_runs.iter().any(|(run, _)| uses_nonces_of(run, item) && has_effect(run)) && has_effect(item)
}

/// What a non-voter has to send, and how it hears the group.
pub(crate) struct Backlog {
    /// The nonces of its entries that are not final.
    pub pending: Range<Nonce>,
    /// How long a voter takes to answer with an event. `None` while this node cannot read the latest events.
    pub echo_timeout: Option<Duration>,
    /// The time per byte at which all members' retries together use half of the group's share of the channel.
    pub byte_interval: Duration,
    /// The sum of the times for which newer entries wait for further ones, while a request is in flight.
    pub batch_interval: Duration,
    /// Whether at least three voters hear a request.
    pub has_backups: bool,
    /// When any voter was last heard.
    pub heard_at: Option<Instant>,
}

/// Decides when a node next asks the voters to carry its entries.
///
/// Requests form a sliding window, in which an event that carries one acknowledges it. A retry holds all entries that are
/// not final, and so replaces the earlier requests.
#[derive(Default)]
pub(crate) struct CarrySchedule {
    sent_at: Instant,
    /// The nonces that were last sent, and the end of those seen in an event.
    sent_start: Nonce,
    sent_end: Nonce,
    carried_end: Nonce,
    /// The size of the last request's run.
    sent_bytes: usize,
    /// The requests since the last progress.
    attempt_count: u32,
    /// The first nonce of the last retry, and the number of retries from that nonce since an event last carried entries.
    /// Unlike `attempt_count`, a pipelined request between two retries does not reset it.
    retried_nonce: Nonce,
    retransmission_count: u32,
    /// From 0 to 1.
    jitter: f64,
}

impl CarrySchedule {
    /// Returns the nonce at which the next request starts. Without backups, a request is too often lost to send
    /// another before it is carried.
    pub fn get_first_nonce(&self, &Backlog { ref pending, has_backups, .. }: &Backlog) -> Nonce {
        let awaited_end = if has_backups { self.sent_start } else { self.sent_end };
        // A voter can check a later run only once the account is open.
        let is_pipelined =
            pending.start > 0 && pending.end > self.sent_end && self.carried_end.max(pending.start) >= awaited_end;
        if is_pipelined { self.sent_end.max(pending.start) } else { pending.start }
    }

    pub fn get_send_time(&self, backlog: &Backlog) -> Instant {
        let &Backlog { ref pending, echo_timeout, byte_interval, batch_interval, has_backups, heard_at } = backlog;
        let nonces = self.get_first_nonce(backlog)..pending.end;
        if self.is_complete(&nonces) {
            let interval = if nonces == *pending { Duration::ZERO } else { batch_interval };
            return self.sent_at + interval / nonces.count() as u32;
        }
        let airtime_timeout = Duration::from_secs_f64(self.sent_bytes as f64 / RETRY_BYTES_PER_S);
        let echo_timeout = match echo_timeout {
            Some(timeout) if has_backups && self.attempt_count > 1 => timeout.max(airtime_timeout),
            Some(timeout) => timeout,
            None => airtime_timeout.max(MAX_RETRY_INTERVAL),
        };
        let is_carried = !nonces.is_empty() && self.carried_end >= self.sent_end;
        let timeout = if is_carried { ORDERING_TIMEOUT.max(2 * echo_timeout) } else { echo_timeout };
        let timeout = timeout.max(byte_interval * (self.sent_bytes + REQUEST_OVERHEAD_BYTES) as u32);
        let max_interval = if heard_at > Some(self.sent_at) { MAX_RETRY_INTERVAL } else { MAX_OUT_OF_RANGE_INTERVAL };
        let backoff = BACKOFF_FACTOR.powi(self.attempt_count.saturating_sub(1).min(32) as i32);
        self.sent_at + timeout.mul_f64(backoff).min(max_interval.max(timeout)).mul_f64(1.0 + self.jitter / 4.0)
    }

    /// Returns whether the next request repeats entries of an earlier one.
    pub fn is_retry(&self, backlog: &Backlog) -> bool {
        !self.is_complete(&(self.get_first_nonce(backlog)..backlog.pending.end))
    }

    /// Returns how many requests were sent since the last progress.
    pub fn get_attempt_count(&self) -> u32 {
        self.attempt_count
    }

    /// Returns whether `nonces` follow those of the last request.
    fn is_complete(&self, nonces: &Range<Nonce>) -> bool {
        nonces.start >= self.sent_end && !nonces.is_empty()
    }

    /// Records a request for `nonces`, and returns how many unanswered ones preceded it.
    pub fn record_sent(&mut self, now: Instant, nonces: &Range<Nonce>, sent_bytes: usize, jitter: f64) -> u32 {
        let is_retry = !self.is_complete(nonces);
        let mut retry_count = if is_retry { self.attempt_count } else { 0 };
        let attempt_count = retry_count.saturating_add(1);
        if is_retry {
            let earlier_count = if self.retried_nonce == nonces.start { self.retransmission_count } else { 0 };
            (self.retried_nonce, self.retransmission_count) = (nonces.start, earlier_count.saturating_add(1));
            retry_count = retry_count.max(earlier_count);
        }
        *self = Self {
            sent_at: now,
            sent_start: nonces.start,
            sent_end: nonces.end,
            sent_bytes,
            attempt_count,
            jitter,
            ..*self
        };
        retry_count
    }

    /// Records that an event carries this account's entries below the nonce `end`.
    pub fn record_carried(&mut self, end: Nonce) {
        self.carried_end = self.carried_end.max(end);
        self.retransmission_count = 0;
        self.attempt_count = u32::from(end < self.sent_end).min(self.attempt_count);
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{Entries, EventBody, GroupId, Operation, SecretKey, SignedEntries};

    use super::*;

    const START: Instant = Instant(1_000_000);
    const DELAY: Duration = Duration::from_millis(200);

    fn create_backlog(pending: Range<Nonce>, heard_at: Option<Instant>) -> Backlog {
        Backlog {
            pending,
            echo_timeout: Some(DELAY),
            byte_interval: Duration::ZERO,
            batch_interval: 3 * DELAY,
            has_backups: false,
            heard_at,
        }
    }

    fn create_run(nonces: Range<Nonce>) -> Item {
        let entries = Entries::new(nonces.start, 0, nonces.map(|_| Operation::Suspend).collect());
        Item::Carried(Box::new(SignedEntries::sign(&GroupId([0; 32]), entries, &SecretKey::from_seed([1; 32]))))
    }

    fn hold_run(queue: &mut ItemQueue, now: Instant, nonces: Range<Nonce>, carriers: &[u32]) {
        let carriers = carriers.iter().rev().copied().map(VoterId).collect();
        queue.hold_item(HeldItem { item: create_run(nonces), carriers, due_since: now, received_at: now });
    }

    fn record_event(queue: &mut ItemQueue, created_at: Instant, voter: u32, items: Vec<Item>) {
        let id = EventId { voter: VoterId(voter), sequence: 1 };
        let body = EventBody { id, timestamp_ms: 0, coin: false, parents: Vec::new(), payload: Payload { items } };
        queue.record_event(
            created_at,
            &Event::sign(&GroupId([0; 32]), body, &SecretKey::from_seed([2; 32])),
            Some(created_at),
        );
    }

    /// Returns the items of the next event. No carrier times out, and no entry is final.
    fn take_items(queue: &mut ItemQueue) -> Vec<Item> {
        let is_early = |item: &Item| item.get_carried_run().is_some_and(|run| run.nonces.start > 0);
        queue.release_items(START + 3 * DELAY, |_, _| Instant(u64::MAX), is_early, |_| false, |_| true, |_| true);
        let mut payload = Payload::default();
        queue.fill_payload(&mut payload, |_| true, |_| true, |_, _| None);
        payload.items
    }

    #[test]
    fn backup_carries_a_run_once_each_earlier_carrier_has_omitted_it() {
        let mut queue = ItemQueue::default();
        hold_run(&mut queue, START, 0..1, &[5, 6]);
        for (created_at, voter) in [(Instant(0), 5), (START + DELAY, 6), (START + DELAY, 5), (START + 2 * DELAY, 6)] {
            assert_eq!(take_items(&mut queue), []);
            record_event(&mut queue, created_at, voter, Vec::new());
        }
        assert_eq!(take_items(&mut queue), [create_run(0..1)]);
    }

    #[test]
    fn run_is_queued_again_once_its_event_cannot_be_ordered() {
        let mut queue = ItemQueue::default();
        record_event(&mut queue, START, 5, vec![create_run(0..1)]);
        for is_live in [true, false] {
            hold_run(&mut queue, START, 0..1, &[]);
            queue.release_items(START, |_, _| START, |_| false, |_| false, |_| true, |_| is_live);
            assert_eq!(queue.is_empty(), is_live);
        }
    }

    #[test]
    fn run_waits_for_an_event_with_its_predecessor() {
        let mut queue = ItemQueue::default();
        hold_run(&mut queue, START, 0..2, &[5]);
        hold_run(&mut queue, START, 2..3, &[]);
        assert_eq!(take_items(&mut queue), []);
        record_event(&mut queue, START + DELAY, 5, vec![create_run(0..2)]);
        assert_eq!(take_items(&mut queue), [create_run(2..3)]);
    }

    #[test]
    fn window_holds_two_requests_with_backups_and_one_without() {
        let mut schedule = CarrySchedule::default();
        let with_backups = |pending| Backlog { has_backups: true, ..create_backlog(pending, None) };
        schedule.record_sent(START, &(1..2), 200, 0.0);
        assert_eq!(schedule.get_first_nonce(&create_backlog(1..5, None)), 1);
        assert_eq!(schedule.get_first_nonce(&with_backups(1..5)), 2);
        let get_delay = |pending| schedule.get_send_time(&with_backups(pending)) - START;
        assert_eq!([1..3, 1..5, 2..3].map(get_delay), [3 * DELAY, DELAY, Duration::ZERO]);
        schedule.record_sent(START, &(2..5), 200, 0.0);
        assert_eq!(schedule.get_first_nonce(&with_backups(1..9)), 1);
        schedule.record_carried(2);
        assert_eq!(schedule.get_first_nonce(&with_backups(1..9)), 5);
    }

    #[test]
    fn first_retry_follows_the_missing_echo_and_later_ones_keep_to_the_byte_rate() {
        let mut schedule = CarrySchedule::default();
        let backlog = Backlog { has_backups: true, ..create_backlog(1..2, None) };
        for expected in [DELAY, Duration::from_secs_f64(BACKOFF_FACTOR * 500.0 / RETRY_BYTES_PER_S)] {
            schedule.record_sent(START, &(1..2), 500, 0.0);
            assert_eq!(schedule.get_send_time(&backlog) - START, expected);
        }
    }

    #[test]
    fn pipelined_requests_do_not_reset_the_retry_count_of_unanswered_entries() {
        let mut schedule = CarrySchedule::default();
        let backlog = Backlog { has_backups: true, ..create_backlog(1..30, None) };
        let send_request = |schedule: &mut CarrySchedule| {
            let first_nonce = schedule.get_first_nonce(&backlog);
            (first_nonce, schedule.record_sent(START, &(first_nonce..first_nonce + 8), 1200, 0.0))
        };
        let requests = Vec::from_iter((0..12).map(|_| send_request(&mut schedule)));
        assert_eq!(requests[8..], [(1, 3), (9, 0), (1, 4), (9, 0)]);
        schedule.record_carried(17);
        assert_eq!(schedule.record_sent(START, &(1..9), 1200, 0.0), 0);
    }

    #[test]
    fn sender_out_of_range_backs_off_until_it_hears_a_voter() {
        let (mut schedule, mut now) = (CarrySchedule::default(), START);
        for _ in 0..100 {
            now = now.max(schedule.get_send_time(&create_backlog(0..1, None)));
            schedule.record_sent(now, &(0..1), 200, 0.0);
        }
        let get_interval = |heard_at| schedule.get_send_time(&create_backlog(0..1, heard_at)) - now;
        assert_eq!(get_interval(Some(START)), MAX_OUT_OF_RANGE_INTERVAL);
        assert_eq!(get_interval(Some(now + Duration::from_secs(1))), MAX_RETRY_INTERVAL);
    }
}
