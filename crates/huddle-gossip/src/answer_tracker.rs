//! Infers from the requesters' pulls whether this node's answers are lost or wait in its transport queue.
//!
//! **An event that may still be queued is not sent to the same requester again.** On a saturated shared unicast channel
//! the hub gets one sender's share. Each pull asks for the queued events again, and the copies would keep the queue full.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_link::PeerTable;
use huddle_types::{EventId, Instant, PeerId};

use crate::responder::ANSWER_TIMEOUT;

/// Loss alone does not make a larger fraction of the pulls ask for the previous answer again.
const MAX_LOST_FRACTION: f64 = 0.55;
/// The weight of one pull in that fraction.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;

#[derive(Default)]
struct Requester {
    /// The send time and the last event of each frame that no pull has acknowledged, oldest first.
    unacknowledged_frames: VecDeque<(Instant, EventId)>,
    /// The send time of the last acknowledged frame. The transport sends in order, so the earlier ones have left it.
    acknowledged_until: Instant,
}

#[derive(Default)]
pub(crate) struct AnswerTracker {
    requesters: PeerTable<Requester>,
    /// The fraction of the recent pulls that asked for an overdue answer again.
    overdue_fraction: f64,
}

impl AnswerTracker {
    /// Records that a frame with `event` was sent to `peer`.
    pub fn record_frame(&mut self, now: Instant, peer: PeerId, event: EventId) {
        let frames = &mut self.requesters.get_or_insert(now, peer).unacknowledged_frames;
        frames.retain(|&(sent_at, _)| now - sent_at < ANSWER_TIMEOUT);
        frames.push_back((now, event));
    }

    /// Records a pull of `peer` with a summary, which lacks the events for which `is_requested` holds. Returns the time
    /// after which the frames to `peer` may still be queued. A frame is overdue after `answer_time`.
    pub fn record_pull(
        &mut self,
        now: Instant,
        peer: PeerId,
        answer_time: Duration,
        is_requested: impl Fn(EventId) -> bool,
    ) -> Instant {
        let Requester { unacknowledged_frames: frames, acknowledged_until } = self.requesters.get_or_insert(now, peer);
        let last_acknowledged = frames.iter().rposition(|&(_, event)| !is_requested(event));
        if let Some(index) = last_acknowledged {
            *acknowledged_until = frames[index].0;
            frames.drain(..=index);
        }
        let is_overdue = frames.front().is_some_and(|&(sent_at, _)| now - sent_at > answer_time);
        if is_overdue || last_acknowledged.is_some() {
            self.overdue_fraction += SAMPLE_WEIGHT * (f64::from(is_overdue) - self.overdue_fraction);
        }
        match self.overdue_fraction > MAX_LOST_FRACTION {
            true => now.saturating_sub(ANSWER_TIMEOUT).max(*acknowledged_until),
            false => now,
        }
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::VoterId;

    use super::*;

    const POLL_INTERVAL: Duration = Duration::from_millis(500);

    /// Answers 40 pulls with one new event each, and each pull lacks those with `is_missing(sequence, age_in_polls)`.
    /// Returns for how long before the last pull the frames count as queued.
    fn measure_queue_window(is_missing: impl Fn(u32, u32) -> bool) -> Duration {
        let (mut tracker, mut window) = (AnswerTracker::default(), Duration::ZERO);
        for sequence in 1..=40 {
            let now = Instant::default() + POLL_INTERVAL * sequence;
            let is_requested = |id: EventId| is_missing(id.sequence, sequence - id.sequence);
            window = now - tracker.record_pull(now, PeerId(1), POLL_INTERVAL / 2, is_requested);
            tracker.record_frame(now, PeerId(1), EventId { voter: VoterId(0), sequence });
        }
        window
    }

    #[test]
    fn lost_answers_are_repeated_at_once() {
        assert_eq!(measure_queue_window(|sequence, age| sequence % 3 == 0 && age == 1), Duration::ZERO);
    }

    #[test]
    fn answers_after_the_last_acknowledged_one_count_as_queued_while_most_are_overdue() {
        assert_eq!(measure_queue_window(|_, age| age < 4), 4 * POLL_INTERVAL);
        assert_eq!(measure_queue_window(|_, _| true), ANSWER_TIMEOUT);
    }
}
