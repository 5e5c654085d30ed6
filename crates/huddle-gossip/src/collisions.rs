//! Detects frames that every receiver missed, and decides when a voter sends its event again.
//!
//! Only its creator can repair such an event, and all later slots of its block wait for it.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_types::{EventId, Instant};

const DECAY_PER_EVENT: f64 = 1.0 - 1.0 / 1024.0;
/// Collisions are common from this decayed count, which is about 0.3% of the events.
const MIN_COLLISION_COUNT: f64 = 3.0;
/// A repaired collision often leaves no evidence, so the last estimate holds for this long.
const HOLD_DURATION: Duration = Duration::from_secs(90);
const CONCLUSIVE_COVERAGE_COUNT: usize = 10;
const SAMPLE_COUNT: usize = 32;
const MIN_SAMPLE_COUNT: usize = 4;
const MAX_REPEAT_COUNT: u32 = 2;
/// Congestion delays every acknowledgement, and repeating every event would sustain it.
const REPEATS_PER_EVENT: f64 = 0.25;
const MAX_REPEAT_CREDIT: f64 = 3.0;
const MAX_PENDING_COUNT: usize = 2;

struct SentEvent {
    id: EventId,
    sent_at: Instant,
    repeat_count: u32,
}

#[derive(Default)]
pub(crate) struct Collisions {
    collision_count: f64,
    common_until: Instant,
    /// When the latest repair sections were read, newest first.
    coverage_times: VecDeque<Instant>,
    /// The latest own events that no neighbor's repair data has covered.
    pending: VecDeque<SentEvent>,
    acknowledgement_times: VecDeque<Duration>,
    timeout: Option<Duration>,
    repeat_credit: f64,
}

impl Collisions {
    /// Records an event of another voter. It `has_collided` if nobody named it before its creator did so again.
    pub fn record_foreign_event(&mut self, now: Instant, has_collided: bool) {
        self.collision_count = self.collision_count * DECAY_PER_EVENT + f64::from(has_collided);
        if has_collided && self.collision_count > MIN_COLLISION_COUNT {
            self.common_until = now + HOLD_DURATION;
        }
    }

    /// Records that a neighbor's repair data has shown which events it holds.
    pub fn record_coverage(&mut self, now: Instant) {
        self.coverage_times.push_front(now);
        self.coverage_times.truncate(CONCLUSIVE_COVERAGE_COUNT);
    }

    /// Returns whether the repair data since `start` would have named an event that most neighbors hold.
    pub fn is_coverage_conclusive(&self, start: Instant) -> bool {
        self.coverage_times.get(CONCLUSIVE_COVERAGE_COUNT - 1).is_some_and(|&time| time > start)
    }

    pub fn are_common(&self, now: Instant) -> bool {
        now < self.common_until
    }

    pub fn record_own_event(&mut self, now: Instant, id: EventId) {
        self.pending.push_front(SentEvent { id, sent_at: now, repeat_count: 0 });
        self.pending.truncate(MAX_PENDING_COUNT);
        self.repeat_credit = (self.repeat_credit + REPEATS_PER_EVENT).min(MAX_REPEAT_CREDIT);
    }

    /// Records that a neighbor holds the own events for which `is_held` is true.
    pub fn record_acknowledgement(&mut self, now: Instant, is_held: impl Fn(EventId) -> bool) {
        while let Some(index) = self.pending.iter().position(|event| is_held(event.id)) {
            let Some(SentEvent { sent_at, .. }) = self.pending.remove(index) else { return };
            self.acknowledgement_times.push_front(now - sent_at);
            self.acknowledgement_times.truncate(SAMPLE_COUNT);
            let mut samples = Vec::from(self.acknowledgement_times.clone());
            samples.sort_unstable();
            // The upper samples include the collisions, so the lower ones give the spread.
            let median = samples[samples.len() / 2];
            let timeout = median + (median - samples[0]).mul_f64(1.5).max(median / 10);
            self.timeout = (samples.len() >= MIN_SAMPLE_COUNT).then_some(timeout);
        }
    }

    /// Returns an own event to send again. Its timeout must have ended before the latest repair data arrived: a node that
    /// hears nothing is in a fade, and has missed only the acknowledgement.
    pub fn take_repeat(&mut self) -> Option<EventId> {
        let (&heard_at, timeout) = self.coverage_times.front().zip(self.timeout)?;
        if !self.are_common(heard_at) || self.repeat_credit < 1.0 {
            return None;
        }
        let event = self.pending.iter_mut().rfind(|event| {
            event.repeat_count < MAX_REPEAT_COUNT && event.sent_at + timeout * (event.repeat_count + 1) <= heard_at
        })?;
        event.repeat_count += 1;
        self.repeat_credit -= 1.0;
        Some(event.id)
    }
}
