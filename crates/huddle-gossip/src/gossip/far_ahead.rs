//! Notices that the group is further ahead than pulls reach. Peers can fake the evidence.

use std::time::Duration;

use huddle_types::Instant;

/// How long the evidence counts.
pub(super) const FAR_AHEAD_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct FarAhead {
    /// For each of the last turns, whether it was far ahead.
    turns: u16,
    claimed_at: Option<Instant>,
}

impl FarAhead {
    /// Records a turn. A few that are far ahead, or of an unknown epoch, more likely come from members that are behind.
    pub fn record_turn(&mut self, now: Instant, is_far_ahead: bool) {
        self.turns = self.turns << 1 | u16::from(is_far_ahead);
        self.record_claim(now, is_far_ahead && 2 * self.turns.count_ones() >= u16::BITS);
    }

    pub fn record_claim(&mut self, now: Instant, is_far_ahead: bool) {
        self.claimed_at = is_far_ahead.then_some(now).or(self.claimed_at);
    }

    pub fn is_claimed(&self, now: Instant) -> bool {
        self.claimed_at.is_some_and(|claimed_at| now - claimed_at < FAR_AHEAD_TIMEOUT)
    }
}
