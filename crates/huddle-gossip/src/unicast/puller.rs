//! The receiving side of a pull: an exchange repeats its pull until one whole answer has arrived.
//!
//! A node has one pull outstanding, so nothing arrives twice, and a congested source slows its pullers.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_types::{Instant, PeerId};

use crate::wire::{Answer, AnswerEnd};

const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(200);
const MAX_ROUND_TRIP: Duration = Duration::from_secs(4);
const MIN_REORDER_DELAY: Duration = Duration::from_millis(10);
/// An answer to one of this many earlier pulls still counts.
const MAX_SENT_PULLS: usize = 32;
const INITIAL_ATTEMPT_COUNT: f64 = 1.5;
/// More attempts than this indicate an outage rather than loss.
const MAX_COUNTED_ATTEMPTS: usize = 5;
/// From this many failed answers on, a pull gets events with explicit parents. A compact event is unreadable if its parents
/// are forked or its epoch is unknown.
pub(super) const EXPLICIT_FAILURE_COUNT: u8 = 2;
/// A longer round trip is due to a queue, which has probably drained when the next exchange starts.
const MAX_IDLE_ROUND_TRIP: Duration = Duration::from_millis(600);
const MAX_BACKOFF: f64 = 4.0;
const ATTEMPT_GAIN: f64 = 1.0 / 24.0;

struct SentPull {
    id: u8,
    peer: PeerId,
    sent_at: Instant,
    received_count: u8,
    received_at: Instant,
    is_rejected: bool,
    /// The number of frames in the answer, and its end, once its last frame has arrived.
    end: Option<(u8, AnswerEnd)>,
}

pub(super) struct Puller {
    sent: VecDeque<SentPull>,
    next_id: u8,
    /// When the exchange in progress started, and when it next repeats its pull.
    exchange: Option<(Instant, Instant)>,
    /// When the pull that ended the last exchange was sent.
    pub synced_at: Instant,
    /// When a new event last verified.
    pub progress_at: Instant,
    /// How many answers in a row held an event that did not verify.
    pub failure_count: u8,
    round_trip: Duration,
    deviation: Duration,
    /// A recent long interval between two frames of an answer. Other senders' frames lengthen it.
    frame_interval: Duration,
    /// The mean number of pulls for one that is answered.
    pub mean_attempt_count: f64,
}

impl Default for Puller {
    fn default() -> Self {
        Self {
            sent: VecDeque::new(),
            next_id: 0,
            exchange: None,
            synced_at: Instant::default(),
            progress_at: Instant::default(),
            failure_count: 0,
            round_trip: INITIAL_ROUND_TRIP,
            frame_interval: Duration::ZERO,
            deviation: INITIAL_ROUND_TRIP / 4,
            mean_attempt_count: INITIAL_ATTEMPT_COUNT,
        }
    }
}

impl Puller {
    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Returns how long a pull waits for the first frame of its answer.
    pub fn get_timeout(&self) -> Duration {
        self.round_trip + self.get_reorder_delay()
    }

    fn get_reorder_delay(&self) -> Duration {
        (2 * self.deviation).max(MIN_REORDER_DELAY)
    }

    pub fn get_exchange_start(&self) -> Option<Instant> {
        self.exchange.map(|(started_at, _)| started_at)
    }

    pub fn get_retry_time(&self) -> Option<Instant> {
        self.exchange.map(|(_, retry_at)| retry_at)
    }

    /// Returns the receiver of the last pull, if no frame of its answer has arrived.
    pub fn find_silent_peer(&self) -> Option<PeerId> {
        self.sent.back().filter(|pull| pull.received_count == 0).map(|pull| pull.peer)
    }

    pub fn get_next_id(&self) -> u8 {
        self.next_id
    }

    /// Records a pull to `peer` that takes `airtime` to send.
    pub fn record_sent(&mut self, now: Instant, peer: PeerId, airtime: Duration) {
        if self.exchange.is_none() && now - self.synced_at > 2 * self.get_timeout() {
            (self.round_trip, self.deviation) =
                (self.round_trip.min(MAX_IDLE_ROUND_TRIP), self.deviation.min(MAX_IDLE_ROUND_TRIP / 3));
        }
        self.sent.drain(..(self.sent.len() + 1).saturating_sub(MAX_SENT_PULLS));
        self.sent.push_back(SentPull {
            id: self.next_id,
            peer,
            sent_at: now,
            received_count: 0,
            received_at: now,
            is_rejected: false,
            end: None,
        });
        self.next_id = self.next_id.wrapping_add(1);
        let silent_count = self.sent.iter().rev().take_while(|pull| pull.received_count == 0).count();
        let backoff = (silent_count as f64 / (2.0 * self.mean_attempt_count)).clamp(1.0, MAX_BACKOFF);
        self.exchange =
            Some((self.get_exchange_start().unwrap_or(now), now + airtime + self.get_timeout().mul_f64(backoff)));
    }

    /// Records a frame of an answer, whose events are processed already, or of which one `is_rejected`.
    /// Its frames are `frame_airtime` apart. Returns
    /// whether it answers a pull of the present exchange.
    pub fn handle_answer(
        &mut self,
        now: Instant,
        peer: PeerId,
        answer: Answer,
        is_rejected: bool,
        frame_airtime: Duration,
    ) -> bool {
        let Some(position) = self.sent.iter().position(|pull| (pull.id, pull.peer) == (answer.pull_id, peer)) else {
            return false;
        };
        if self.sent[position].received_count == 0 {
            let earlier = self.sent.range(..position).rev();
            let lost_count = earlier.take_while(|pull| pull.peer == peer && pull.received_count == 0).count();
            self.record_sample(now - self.sent[position].sent_at, lost_count + 1);
        } else {
            let interval = (now - self.sent[position].received_at).min(MAX_ROUND_TRIP);
            self.frame_interval = interval.max((3 * self.frame_interval + interval) / 4);
        }
        let (is_latest, reorder_delay) = (position + 1 == self.sent.len(), self.get_reorder_delay());
        let pull = &mut self.sent[position];
        (pull.received_count, pull.received_at) = (pull.received_count.saturating_add(1), now);
        pull.end = pull.end.or(answer.end.map(|end| (answer.index.saturating_add(1), end)));
        if is_rejected && !std::mem::replace(&mut pull.is_rejected, true) {
            self.failure_count = self.failure_count.saturating_add(1);
        } else if let Some(end) = answer.end.filter(|_| !pull.is_rejected) {
            self.failure_count = if end.has_more { self.failure_count.min(EXPLICIT_FAILURE_COUNT) } else { 0 };
        }
        let retry_at = match pull.end {
            None => now + reorder_delay + 2 * frame_airtime + self.frame_interval,
            Some((frame_count, _)) if pull.received_count < frame_count => now + reorder_delay,
            // An answer that brought nothing new would come again.
            Some((_, end)) if end.has_more && self.progress_at > pull.sent_at => now,
            Some(_) => {
                let sent_at = pull.sent_at;
                self.end_exchange(sent_at);
                return true;
            }
        };
        self.exchange.iter_mut().filter(|_| is_latest).for_each(|exchange| exchange.1 = retry_at);
        true
    }

    pub fn end_exchange(&mut self, synced_at: Instant) {
        (self.exchange, self.synced_at) = (None, synced_at);
        self.sent.clear();
    }

    fn record_sample(&mut self, round_trip: Duration, attempt_count: usize) {
        let round_trip = round_trip.min(MAX_ROUND_TRIP);
        if 2 * round_trip < self.round_trip {
            // A queue has drained.
            (self.round_trip, self.deviation) = (2 * round_trip, self.deviation.min(round_trip / 2));
        }
        self.deviation = (3 * self.deviation + self.round_trip.abs_diff(round_trip)) / 4;
        self.round_trip = (3 * self.round_trip + round_trip) / 4;
        self.mean_attempt_count +=
            ATTEMPT_GAIN * (attempt_count.min(MAX_COUNTED_ATTEMPTS) as f64 - self.mean_attempt_count);
    }
}
