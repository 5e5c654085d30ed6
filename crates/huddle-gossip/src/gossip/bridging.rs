//! Lets any member pass events on while the group does not advance, on a broadcast medium.
//!
//! Requests name voters, but the only members between two parts of a roster may have no vote. A member that holds more than
//! a waiting neighbor therefore volunteers its summary, and then answers requests to [`Request::ANY_RELAY`].

use std::time::Duration;

use huddle_types::{Instant, PeerId};
use rand::RngExt;

use super::Gossip;
use crate::wire::{Request, Summary};

/// The timers of the members in range are spread over this much per member, so that one summary cancels most others.
const SPREAD_PER_MEMBER: Duration = Duration::from_millis(60);
/// How long after its summary, or the last request to it, a member answers and relays as a bridge.
const BRIDGE_DURATION: Duration = Duration::from_secs(6);
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Bridge {
    /// When this node volunteers its summary, unless it hears one that holds as much.
    pub summary_at: Option<Instant>,
    serving_until: Instant,
    /// Until when a neighbor that this node cannot name counts as ahead of it.
    needed_until: Instant,
}

impl Bridge {
    pub fn record_sent_summary(&mut self, now: Instant) {
        (self.summary_at, self.serving_until) = (None, now + BRIDGE_DURATION);
    }

    pub fn is_needed(&self, now: Instant) -> bool {
        now < self.needed_until
    }
}

impl Gossip {
    fn is_bridging_allowed(&self, now: Instant) -> bool {
        self.unicast.is_none()
            && now - self.frontier_moved_at > STALL_TIMEOUT + 2 * self.pacer.get_period()
            && !self.pacer.neighborhood.is_group_advancing(now)
    }

    fn is_stalled(&self, now: Instant) -> bool {
        self.is_waiting && self.is_bridging_allowed(now)
    }

    fn schedule_bridge_summary(&mut self, now: Instant) {
        if self.bridge.summary_at.is_none() && !self.is_catching_up && self.is_bridging_allowed(now) {
            let spread = SPREAD_PER_MEMBER.mul_f64(self.pacer.count_members(now) as f64 * self.rng.random::<f64>());
            self.bridge.summary_at = Some(now + self.pacer.get_round_trip() / 2 + spread);
        }
    }

    /// Returns whether this node is the relay of `request` as a bridge.
    pub(super) fn handle_bridge_request(&mut self, now: Instant, request: &Request) -> bool {
        if request.ranges.is_empty() {
            if request.epoch <= self.pool.table.epoch && !self.pool.table.get_voters().is_empty() {
                self.schedule_bridge_summary(now);
                if self.bridge.summary_at.is_some() && request.epoch < self.pool.table.epoch {
                    self.summary_epoch = Some(request.epoch);
                }
            }
            return false;
        }
        let is_relay = request.relay == Request::ANY_RELAY && now < self.bridge.serving_until;
        // A voter passes on new events in its symbols.
        if is_relay && self.own_voter.is_none() && self.is_stalled(now) {
            self.bridge.serving_until = now + BRIDGE_DURATION;
            self.relay.relay_until(self.bridge.serving_until);
        }
        is_relay
    }

    pub(super) fn handle_bridge_summary(&mut self, now: Instant, peer: PeerId, summary: &Summary) {
        let Some((_, voters)) = self.get_epochs().iter().find(|&(epoch, _)| epoch == summary.epoch) else {
            self.bridge.summary_at.take_if(|_| summary.epoch > self.pool.table.epoch);
            return;
        };
        let (mut is_peer_ahead, mut is_peer_behind) = (false, false);
        for (&voter, &sequence) in voters.iter().zip(&summary.sequences) {
            if let Some(chain) = self.pool.table.get_chain(voter).filter(|_| !self.pool.forks.is_exposed(voter)) {
                is_peer_ahead |= sequence > chain.complete.max(chain.ordered);
                is_peer_behind |= sequence < chain.complete;
            }
        }
        if is_peer_ahead {
            self.record_bridge_lead(now, peer);
        }
        if !is_peer_behind {
            self.bridge.summary_at = None;
        } else if self.is_waiting {
            self.schedule_bridge_summary(now);
        }
    }

    /// Records that `peer` holds events that this node lacks.
    fn record_bridge_lead(&mut self, now: Instant, peer: PeerId) {
        let is_voter = self.pool.peers.get_voter(peer).is_some_and(|id| self.pool.table.get_voters().contains(&id));
        if !is_voter && self.is_bridging_allowed(now) {
            self.bridge.needed_until = now + BRIDGE_DURATION;
        }
    }
}
