//! Skips the turns whose event would add little to an election.
//!
//! An election advances once per link delay, and a small or quiet group has several turns in that time. Each would take a
//! frame, a signature and a disk sync. The next turn makes up for their repair data.

use std::time::Duration;

use huddle_types::{Instant, get_quorum};

use super::Gossip;

/// A voter is never silent for much longer than this, so that the others do not report it.
const MAX_SKIP_DURATION: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct SkippedTurns {
    own_event_at: Option<Instant>,
    skipped_at: Option<Instant>,
}

impl Gossip {
    /// Skips the turn that is due and returns true, unless a quorum's events or a round trip have followed this voter's
    /// last event. Call it only if the next event would have no payload.
    pub fn try_skip_turn(&mut self, now: Instant) -> bool {
        if !self.is_turn_due(now) || self.is_waking || self.unicast.is_some() {
            return false;
        }
        let (table, voters) = (&self.pool.table, self.pool.table.get_voters());
        let get_event_time = |voter| table.get_chain(voter)?.verified_at;
        let own_time = self.skipped_turns.own_event_at;
        let is_skipped = own_time.is_some_and(|time| now - time < self.get_skip_timeout())
            && voters.iter().filter(|&&voter| get_event_time(voter) > own_time).count() + 1 < get_quorum(voters.len());
        if is_skipped {
            self.pacer.skip_turns_until(now);
            self.repair_credit = self.repair_credit.max(1.0);
            self.skipped_turns.skipped_at = Some(now);
        }
        is_skipped
    }

    fn get_skip_timeout(&self) -> Duration {
        self.typical_round_trip.min(MAX_SKIP_DURATION)
    }

    /// Makes the repair data cover each voter's last two events, which are far apart while turns are skipped.
    pub(super) fn record_taken_turn(&mut self, now: Instant, has_event: bool) {
        self.skipped_turns.own_event_at = has_event.then_some(now);
        let window = 2 * self.get_skip_timeout();
        if self.skipped_turns.skipped_at.is_some_and(|time| now - time < window) {
            self.repair_rate.window = self.repair_rate.window.max(window);
        }
    }
}
