//! Both ends of carrying: a voter's queue of items, and a non-voter's schedule of requests.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use huddle_types::{Event, EventId, Instant, Item, Nonce, Payload, codec};

const MAX_QUEUED_ITEMS: usize = 256;
/// No further item is added to a payload of this size, so that an event mostly takes one datagram.
const FULL_PAYLOAD_BYTES: usize = 700;
/// Each unanswered request lengthens the interval by this factor, which also spreads the requests of simultaneous joiners.
const BACKOFF_FACTOR: f64 = 1.5;
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// A request that several voters hear is rarely lost, and a node that lags cannot tell. Such a request is repeated at no
/// more than this rate, so that the retries of a full group leave a congested channel to the events that they wait for.
const RETRY_BYTES_PER_S: f64 = 250.0;
/// The key, the signature and the frame's headers.
const REQUEST_OVERHEAD_BYTES: usize = 220;
/// Replaces [`MAX_RETRY_INTERVAL`] while no voter is heard.
const MAX_OUT_OF_RANGE_INTERVAL: Duration = Duration::from_secs(16);
/// Newer entries may follow operations of up to this size before those are final. Repeating them costs less than a frame.
const MAX_EXTENSIBLE_BYTES: usize = 128;
/// This many waiting entries are worth a request of their own before the earlier ones are final.
const MIN_PIPELINED_COUNT: u64 = 2;
/// How long entries that an event carries may take to be ordered before they are sent again.
const ORDERING_TIMEOUT: Duration = Duration::from_secs(3);

/// The items that wait for this voter's next event. It holds one run of entries per account.
#[derive(Default)]
pub(crate) struct ItemQueue {
    /// An item with a time is held back until then, because another voter is expected to carry it.
    items: VecDeque<(Option<Instant>, Item)>,
    /// The runs of entries that the latest events carry, each with its event.
    carried_runs: VecDeque<(Item, EventId)>,
}

/// Returns whether both items are runs of one account, and `earlier` uses every nonce of `item`.
fn uses_nonces_of(earlier: &Item, item: &Item) -> bool {
    let Some((earlier, run)) = earlier.get_carried_run().zip(item.get_carried_run()) else { return false };
    earlier.sender == run.sender && earlier.nonces.start <= run.nonces.start && earlier.nonces.end >= run.nonces.end
}

impl ItemQueue {
    /// Queues `item` from `due_at` on, in place of an equal item or of a shorter run of the same account.
    pub fn push_item(&mut self, due_at: Option<Instant>, item: Item) {
        let sender = item.get_carried_run().map(|run| run.sender);
        let is_superseded = |queued: &Item| {
            *queued == item || sender.is_some() && queued.get_carried_run().map(|run| run.sender) == sender
        };
        match self.items.iter().position(|(_, queued)| is_superseded(queued)) {
            Some(index) => {
                let (queued_due_at, queued) = &mut self.items[index];
                *queued_due_at = due_at.min(*queued_due_at);
                // Anyone can replay an old request.
                if queued.get_carried_run().map(|run| run.nonces.end)
                    <= item.get_carried_run().map(|run| run.nonces.end)
                {
                    *queued = item;
                }
            }
            None => self.items.push_back((due_at, item)),
        }
    }

    pub fn remove_item(&mut self, item: &Item) {
        self.items.retain(|(_, queued)| queued != item);
    }

    /// Records the runs of entries that `event` carries.
    pub fn record_event(&mut self, event: &Event) {
        let runs = event.body().payload.items.iter().filter(|item| item.get_carried_run().is_some());
        self.carried_runs.extend(runs.map(|run| (run.clone(), event.id())));
        self.carried_runs.drain(..self.carried_runs.len().saturating_sub(MAX_QUEUED_ITEMS));
    }

    /// Releases the held items that are due and still needed. Returns whether there were any, and when the next is due.
    pub fn release_items(&mut self, now: Instant, has_effect: impl Fn(&Item) -> bool) -> (bool, Option<Instant>) {
        let mut has_released = false;
        self.items.retain_mut(|(due_at, item)| {
            let is_due = due_at.take_if(|time| *time <= now).is_some();
            let is_released = is_due && is_needed(&self.carried_runs, item, &has_effect);
            has_released |= is_released;
            is_released || !is_due
        });
        (has_released, self.items.iter().filter_map(|(due_at, _)| *due_at).min())
    }

    /// Moves the oldest released items into `payload`. Drops those for which `has_effect` is false, and runs whose
    /// nonces are in an event that `is_live`.
    pub fn fill_payload(
        &mut self,
        payload: &mut Payload,
        has_effect: impl Fn(&Item) -> bool,
        is_live: impl Fn(EventId) -> bool,
    ) {
        self.carried_runs.retain(|&(_, id)| is_live(id));
        while codec::get_encoded_size(payload) < FULL_PAYLOAD_BYTES
            && let Some(index) = self.items.iter().position(|(due_at, _)| due_at.is_none())
            && let Some((_, item)) = self.items.remove(index)
        {
            // An item that exceeds the limits on its own would block the queue.
            if is_needed(&self.carried_runs, &item, &has_effect)
                && let Err(item) = payload.try_push(item)
                && !payload.is_empty()
            {
                return self.items.push_front((None, item));
            }
        }
    }

    /// Returns the first proof that still has an effect, and drops the proofs that have none.
    pub fn find_proof(&mut self, has_effect: impl Fn(&Item) -> bool) -> Option<Item> {
        self.items.retain(|(_, item)| !item.is_proof() || has_effect(item));
        self.items.iter().map(|(_, item)| item).find(|item| item.is_proof()).cloned()
    }

    /// Returns whether no item is released.
    pub fn is_empty(&self) -> bool {
        self.items.iter().all(|(due_at, _)| due_at.is_some())
    }

    pub fn is_full(&self) -> bool {
        self.items.len() >= MAX_QUEUED_ITEMS
    }
}

/// A sender that lags repeats its request, and a dishonest one varies it for each voter.
fn is_needed(carried_runs: &VecDeque<(Item, EventId)>, item: &Item, has_effect: impl Fn(&Item) -> bool) -> bool {
    !carried_runs.iter().any(|(run, _)| uses_nonces_of(run, item) && has_effect(run)) && has_effect(item)
}

/// What a non-voter has to send, and how it hears the group.
pub(crate) struct Backlog {
    /// Those of the run to send.
    pub nonces: Range<Nonce>,
    /// How long a voter takes to answer with an event. `None` while this node cannot read the latest events.
    pub echo_timeout: Option<Duration>,
    /// The time per byte at which all members' retries together use half of the group's share of the channel.
    pub byte_interval: Duration,
    /// Whether at least three voters hear a request.
    pub has_backups: bool,
    /// When any voter was last heard.
    pub heard_at: Option<Instant>,
}

/// Decides when a node next asks the voters to carry its entries.
///
/// A costly request is followed by another only once an event carries it or it is presumed lost, which batches a busy
/// sender's entries at the group's own pace. A retry holds all entries that are not final, and so replaces the last.
#[derive(Default)]
pub(crate) struct CarrySchedule {
    sent_at: Instant,
    /// The nonces that were last sent, and the end of those seen in an event.
    sent_start: Nonce,
    sent_end: Nonce,
    carried_end: Nonce,
    /// The size of the last request's operations.
    sent_bytes: usize,
    /// The requests since the last progress.
    attempt_count: u32,
    /// From 0 to 1.
    jitter: f64,
}

impl CarrySchedule {
    /// Returns the nonce at which the next request for the `pending` entries starts. At most two are in flight.
    pub fn get_first_nonce(&self, pending: Range<Nonce>) -> Nonce {
        let is_pipelined = self.carried_end >= self.sent_end
            && pending.start >= self.sent_start
            && pending.end >= self.sent_end + MIN_PIPELINED_COUNT;
        if is_pipelined { self.sent_end.max(pending.start) } else { pending.start }
    }

    pub fn get_send_time(&self, backlog: &Backlog) -> Instant {
        let &Backlog { ref nonces, echo_timeout, byte_interval, has_backups, heard_at } = backlog;
        if self.is_complete(nonces) {
            return self.sent_at;
        }
        let airtime_timeout = Duration::from_secs_f64(self.sent_bytes as f64 / RETRY_BYTES_PER_S);
        let echo_timeout = match echo_timeout {
            Some(timeout) if has_backups => timeout.max(airtime_timeout),
            Some(timeout) => timeout,
            None => airtime_timeout.max(MAX_RETRY_INTERVAL),
        };
        if nonces.end > self.sent_end && self.sent_bytes <= MAX_EXTENSIBLE_BYTES && self.attempt_count <= 1 {
            return self.sent_at + echo_timeout.min(MAX_RETRY_INTERVAL) / 8;
        }
        let is_carried = !nonces.is_empty() && self.carried_end >= self.sent_end;
        let timeout = if is_carried { ORDERING_TIMEOUT.max(2 * echo_timeout) } else { echo_timeout };
        let timeout = timeout.max(byte_interval * (self.sent_bytes + REQUEST_OVERHEAD_BYTES) as u32);
        let max_interval = if heard_at > Some(self.sent_at) { MAX_RETRY_INTERVAL } else { MAX_OUT_OF_RANGE_INTERVAL };
        let backoff = BACKOFF_FACTOR.powi(self.attempt_count.saturating_sub(1).min(32) as i32);
        self.sent_at + timeout.mul_f64(backoff).min(max_interval.max(timeout)).mul_f64(1.0 + self.jitter / 4.0)
    }

    /// Returns whether `nonces` follow those of the last request.
    fn is_complete(&self, nonces: &Range<Nonce>) -> bool {
        nonces.start >= self.sent_end && !nonces.is_empty()
    }

    /// Records a request for `nonces`, and returns how many unanswered ones preceded it.
    pub fn record_sent(&mut self, now: Instant, nonces: &Range<Nonce>, sent_bytes: usize, jitter: f64) -> u32 {
        let retry_count = if self.is_complete(nonces) { 0 } else { self.attempt_count };
        let attempt_count = retry_count.saturating_add(1);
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
        self.attempt_count = u32::from(end < self.sent_end).min(self.attempt_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(1_000_000);

    fn create_backlog(nonces: Range<Nonce>, heard_at: Option<Instant>) -> Backlog {
        Backlog {
            nonces,
            echo_timeout: Some(Duration::from_millis(200)),
            byte_interval: Duration::ZERO,
            has_backups: false,
            heard_at,
        }
    }

    #[test]
    fn entries_after_a_costly_request_wait_until_an_event_carries_it() {
        let mut schedule = CarrySchedule::default();
        schedule.record_sent(START, &(0..1), 200, 0.0);
        assert_eq!(schedule.get_first_nonce(0..5), 0);
        assert_eq!(schedule.get_send_time(&create_backlog(0..5, None)), START + Duration::from_millis(200));
        schedule.record_carried(1);
        assert_eq!([2, 5].map(|end| schedule.get_first_nonce(0..end)), [0, 1]);
        assert_eq!(schedule.get_send_time(&create_backlog(0..2, None)), START + ORDERING_TIMEOUT);
        assert_eq!(schedule.get_send_time(&create_backlog(1..5, None)), START);
        schedule.record_sent(START, &(1..5), 200, 0.0);
        schedule.record_carried(5);
        assert_eq!([0, 1].map(|start| schedule.get_first_nonce(start..9)), [0, 5]);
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
