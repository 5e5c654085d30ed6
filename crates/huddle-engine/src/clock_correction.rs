//! Keeps a stall's clock running when a voter's wall clock is set back.
//!
//! The group's clock advances only with blocks, and a voter's new offset continues from the last one. So the idle time before
//! the correction would be lost, and would extend every deadline. The voter therefore orders one more event by its old clock.

use huddle_ledger::{CLOCK_TOLERANCE_S, Ledger};
use huddle_types::{EventId, Item, VoterId};

use crate::clock::WallClock;
use crate::context::Context;
use crate::node_view::NodeView;

/// How long a sole voter presumes its stall to have been idle if its clock was set back while it was not running.
const PRESUMED_IDLE_TIME_S: u64 = 3600;

#[derive(Default)]
pub(crate) struct ClockCorrection {
    /// The clock that replaces the engine's once this own event is ordered.
    pending: Option<(WallClock, EventId)>,
    /// This node's voter id when it last compared its clock with the group's.
    compared_voter: Option<VoterId>,
}

fn has_deadlines(ledger: &Ledger) -> bool {
    ledger.genesis().get_takings_account().is_some() && !ledger.is_dissolved()
}

impl ClockCorrection {
    /// Replaces `wall_clock` with `clock`, unless a setback must wait for an own event. Returns whether that wait starts.
    pub fn set_clock(&mut self, node: NodeView, wall_clock: &mut WallClock, clock: WallClock) -> bool {
        let setback_s = wall_clock.get_event_timestamp_ms(clock.read_at).saturating_sub(clock.unix_time_ms) / 1000;
        let earlier_barrier = self.pending.take().map(|(_, barrier)| barrier);
        let must_wait = has_deadlines(node.ledger) && setback_s > CLOCK_TOLERANCE_S.into();
        let barrier = earlier_barrier.or(node.get_next_event_id()).filter(|_| must_wait);
        match barrier {
            Some(barrier) => self.pending = Some((clock, barrier)),
            None => *wall_clock = clock,
        }
        barrier.is_some() && earlier_barrier.is_none()
    }

    /// Has a stall order an event of a new voter whose clock differs, or of one whose clock was set back, so that it knows
    /// the offset before the next sale. Returns the own event that the group must order before `wall_clock` is corrected.
    pub fn announce_own_clock(
        &mut self,
        context: &mut Context,
        wall_clock: &mut WallClock,
        is_idle_sole_voter: bool,
    ) -> Option<EventId> {
        // A clock that leads the last block's is also what idle time looks like.
        if is_idle_sole_voter
            && self.pending.is_none()
            && context.node().get_clock_lead_s().is_some_and(|lead_s| lead_s >= 0)
        {
            return None;
        }
        let voter = context.status.signing_voter.filter(|_| has_deadlines(context.ledger));
        if let Some((clock, barrier)) = self.pending {
            if voter == Some(barrier.voter) && context.node().get_ordered_sequence(barrier.voter) < barrier.sequence {
                return Some(barrier);
            }
            (*wall_clock, self.pending) = (clock, None);
            if voter.is_some() {
                context.submit_item(Item::RequestCheckpoint);
            }
        } else if std::mem::replace(&mut self.compared_voter, voter) != voter
            && let Some(lead_s) = context.node().get_clock_lead_s()
            && lead_s.unsigned_abs() > CLOCK_TOLERANCE_S.into()
        {
            if lead_s < 0 && context.ledger.roster().voters.len() == 1 {
                self.pending = context.node().get_next_event_id().map(|barrier| (*wall_clock, barrier));
                wall_clock.unix_time_ms += (lead_s.unsigned_abs() + PRESUMED_IDLE_TIME_S) * 1000;
            }
            context.submit_item(Item::RequestCheckpoint);
        }
        None
    }
}
