//! Processing of peers' requests and summaries.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_types::{EventId, Instant, PeerId, VoterId};

use super::Gossip;
use crate::wire::{Frame, Request, Summary};

const MAX_PROMPT_RESPONDERS: usize = 16;
const PACED_TURN_COUNT: u32 = 8;
const MAX_PROMPT_REQUESTERS: usize = 8;

impl Gossip {
    /// Makes [`Self::poll_event`] return the event `id` again, if it is held; of a fork, the side that came first.
    pub fn redeliver_event(&mut self, id: EventId) {
        self.events.extend(self.pool.table.get_records(id).iter().find_map(|record| record.event.clone()));
    }

    pub(super) fn process_request(&mut self, now: Instant, peer: PeerId, mut request: Request) {
        if let Some(unicast) = &mut self.unicast {
            return unicast.handle_request(now, peer, &request, &self.pool);
        }
        // When many members miss events at once, the cause is congestion. Requests then wait for the next turn's frame.
        if self.is_active && self.budget.count_requester(now, peer, self.pacer.get_period()) > MAX_PROMPT_REQUESTERS {
            self.request_allowed_at = now + 2 * self.pacer.get_period();
        }
        if self.pool.peers.is_trusted(peer) {
            self.pool.missing.defer_requested(now, &request.ranges);
        }
        let is_bridge = self.handle_bridge_request(now, &request);
        let Some(serving_voter) = self.serving_voter.or(is_bridge.then_some(Request::ANY_RELAY)) else { return };
        let request_voters = self.get_epochs().get_voters(request.epoch.into()).unwrap_or_default();
        let own_voter =
            *self.former_voters.iter().find(|voter| request_voters.contains(voter)).unwrap_or(&serving_voter);
        request.relay = if is_bridge { own_voter } else { request.relay };
        let round_trip = self.pacer.get_round_trip();
        if request.ranges.is_empty() && request.relay == own_voter {
            self.summary_epoch = Some(request.epoch).filter(|&epoch| epoch < self.pool.table.epoch);
            self.next_summary_at = self.next_summary_at.min(self.summary_sent_at + 2 * round_trip);
        }
        // A voter that is creating events holds what they descend from.
        let is_creating = |&voter: &VoterId| {
            self.pool
                .table
                .get_chain(voter)
                .and_then(|chain| chain.verified_at)
                .is_some_and(|at| now - at < 4 * round_trip)
        };
        if let Some(voter) = self.pool.peers.get_voter(peer).filter(is_creating) {
            request.ranges.retain(|range| {
                range.length == 1 && !range.first.hash_prefix.is_empty()
                    || !self.pool.table.has_cited(voter, range.first.id)
            });
        }
        let queued_count = self.responder.count_queued();
        self.responder.handle_request(now, peer, &request, own_voter, &self.pool.table);
        if self.responder.count_queued() > queued_count {
            // Many voters that answer at once would hold up a group that does not wait for the requester.
            let responders = request.ranges.iter().map(|range| range.substitute.unwrap_or(range.first.id.voter));
            let is_paced = BTreeSet::from_iter(responders).len() > MAX_PROMPT_RESPONDERS
                // A requester in an earlier epoch may be unable to read the frames of turns.
                && request.epoch >= self.pool.table.epoch
                && self.is_active
                && self.pacer.neighborhood.is_group_advancing(now)
                && !self.pool.table.has_backlog();
            self.responder.paced_until = now + self.pacer.get_period() * if is_paced { PACED_TURN_COUNT } else { 0 };
        }
    }

    /// Returns whether the next frames of `voter` show its later events, so that a false summary need not open gaps.
    fn is_taking_turns(&self, now: Instant, voter: VoterId) -> bool {
        let direct_at = self.pool.table.get_chain(voter).and_then(|chain| chain.direct_at);
        self.is_active && Some(voter) == self.own_voter
            || self.unicast.is_none() && direct_at.is_some_and(|at| now - at < 2 * self.pool.period)
    }

    pub(super) fn process_summary(&mut self, now: Instant, peer: PeerId, summary: &Summary) {
        if self.unicast.is_none() {
            self.summary_heard_at = now;
            self.handle_bridge_summary(now, peer, summary);
        }
        let is_stalled =
            self.is_waiting && self.pool.missing.gaps.is_empty() && now - self.frontier_moved_at > Frame::MAX_LAG;
        let known = self.get_epochs().iter().find(|&(epoch, _)| epoch == summary.epoch);
        match known.map(|(_, voters)| voters.to_vec()) {
            Some(voters) => {
                for (voter, &sequence) in voters.into_iter().zip(&summary.sequences) {
                    if self.pool.table.get_chain(voter).is_some_and(|chain| sequence > chain.complete) {
                        self.pool.peers.record_lead(now, peer);
                        self.pool.retry_first_incomplete(now, voter);
                    }
                    let chain = self.pool.table.get_chain(voter).filter(|_| self.is_taking_turns(now, voter));
                    let last = EventId { voter, sequence: chain.map_or(sequence, |chain| sequence.min(chain.latest)) };
                    self.pool.record_held_by_peer(now, last, Duration::ZERO);
                    // A peer may have finished the election with a forker's event that nobody cites.
                    if self.pool.forks.is_exposed(voter) && is_stalled {
                        self.pool.request_uncited_events(now, EventId { voter, sequence });
                    }
                }
            }
            None if summary.epoch > self.pool.table.epoch => self.pool.far_ahead_at = Some(now),
            None => {}
        }
    }
}
