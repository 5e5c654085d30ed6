//! Keeps a stall's clock running when a voter's wall clock is set back.
//!
//! The group's clock advances only with blocks, and a voter's new offset continues from the last one. So the idle time before
//! the correction would be lost, and would extend every deadline. The voter therefore orders one more event by its old clock.

use huddle_ledger::CLOCK_TOLERANCE_S;
use huddle_types::{EventId, Instant, Item, VoterId};

use super::Engine;
use crate::clock::WallClock;

/// How long a sole voter presumes its stall to have been idle if its clock was set back while it was not running.
const PRESUMED_IDLE_TIME_S: u64 = 3600;

#[derive(Default)]
pub(super) struct ClockCorrection {
    /// The clock that replaces the engine's once this own event is ordered.
    pending: Option<(WallClock, EventId)>,
    /// This node's voter id when it last compared its clock with the group's.
    compared_voter: Option<VoterId>,
}

impl Engine {
    /// Records that the wall clock reads `unix_time_ms` at `now`. Needed only after it jumps.
    pub fn set_wall_clock(&mut self, now: Instant, unix_time_ms: u64) {
        let clock = WallClock { read_at: now, unix_time_ms };
        let setback_s = self.wall_clock.get_event_timestamp_ms(now).saturating_sub(unix_time_ms) / 1000;
        let earlier_barrier = self.purchases.correction.pending.take().map(|(_, barrier)| barrier);
        if setback_s > CLOCK_TOLERANCE_S.into()
            && self.has_deadlines()
            && let Some(barrier) = earlier_barrier.or_else(|| self.create_barrier())
        {
            self.purchases.correction.pending = Some((clock, barrier));
            self.has_input |= earlier_barrier.is_none();
        } else {
            self.wall_clock = clock;
        }
    }

    fn has_deadlines(&self) -> bool {
        self.ledger.genesis().get_takings_account().is_some() && !self.ledger.is_dissolved()
    }

    /// Has a stall order an event of a new voter whose clock differs, or of one whose clock was set back, so that it knows
    /// the offset before the next sale.
    pub(super) fn announce_own_clock(&mut self) {
        // A clock that leads the last block's is also what idle time looks like.
        if self.is_idle_sole_voter()
            && self.purchases.correction.pending.is_none()
            && self.get_clock_lead_s().is_some_and(|lead_s| lead_s >= 0)
        {
            return;
        }
        let voter = self.get_signing_voter().filter(|_| self.has_deadlines());
        if let Some((clock, barrier)) = self.purchases.correction.pending {
            if voter == Some(barrier.voter) && self.get_ordered_sequence(barrier.voter) < barrier.sequence {
                self.check_barrier(barrier);
                return;
            }
            (self.wall_clock, self.purchases.correction.pending) = (clock, None);
            if voter.is_some() {
                self.submit_item(Item::RequestCheckpoint);
            }
        } else if std::mem::replace(&mut self.purchases.correction.compared_voter, voter) != voter
            && let Some(lead_s) = self.get_clock_lead_s()
            && lead_s.unsigned_abs() > CLOCK_TOLERANCE_S.into()
        {
            if lead_s < 0 && self.ledger.roster().voters.len() == 1 {
                self.purchases.correction.pending = self.create_barrier().map(|barrier| (self.wall_clock, barrier));
                self.wall_clock.unix_time_ms += (lead_s.unsigned_abs() + PRESUMED_IDLE_TIME_S) * 1000;
            }
            self.submit_item(Item::RequestCheckpoint);
        }
    }
}
