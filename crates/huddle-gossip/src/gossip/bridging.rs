//! Lets a member without a vote connect a few voters before they have reported their distances.
//!
//! Voters report a missing path only after seconds of activity, and an idle voter does not even learn that the group is busy.

use std::time::Duration;

use huddle_types::{Instant, PeerId, VoterId, get_quorum};
use rand::RngExt;

use super::Gossip;
use crate::wire::Pull;

/// Among more voters, others relay.
const MAX_VOTER_COUNT: usize = 9;
/// Voters that hear each other repair a lost event within this many round trips. While this node repeats events, half as
/// many show that one of its copies was lost.
const STALL_ROUND_TRIPS: u32 = 4;
/// An idle voter in range sends a summary within this time per voter, unless several are lost.
const RANGE_TIMEOUT_PER_VOTER: Duration = Duration::from_secs(4);
const BRIDGING_DURATION: Duration = Duration::from_secs(3);
/// How many of the members in range start to repeat events at one probe, on average.
const BRIDGE_COUNT: f64 = 3.0;

impl Gossip {
    /// Starts to repeat events if `pull` is a probe of a stalled voter, although this node hears a quorum. It sends
    /// the unordered events at most once per round trip.
    pub(super) fn detect_disconnected_voters(&mut self, now: Instant, peer: PeerId, pull: &Pull) {
        let (peers, voters) = (&self.pool.peers, self.pool.table.get_voters());
        let range_timeout = RANGE_TIMEOUT_PER_VOTER * voters.len() as u32;
        let is_in_range = |&&voter: &&VoterId| peers.get_heard_at(voter).is_some_and(|time| now - time < range_timeout);
        let bridge_probability = BRIDGE_COUNT / self.member_count.saturating_sub(voters.len()).max(1) as f64;
        let stall_timeout = self.get_round_trip() * STALL_ROUND_TRIPS / if now < self.bridging_until { 2 } else { 1 };
        if self.own_voter.is_some()
            || self.channel.is_busy
            || self.bridging_until + self.get_round_trip() > now + BRIDGING_DURATION
            || pull.summary.is_none()
            || voters.len() > MAX_VOTER_COUNT
            || peers.get_voter(peer).is_none()
            || self.last_event_at.is_none_or(|time| now - time < stall_timeout)
            || voters.iter().filter(is_in_range).count() < get_quorum(voters.len())
            || self.rng.random::<f64>() >= bridge_probability
        {
            return;
        }
        self.bridging_until = now + BRIDGING_DURATION;
        let unordered = self.pool.table.iter_records().filter(|&(id, _)| !self.pool.is_ordered(id));
        let mut events =
            Vec::from_iter(unordered.filter_map(|(_, record)| Some((record.index, record.event.clone()?))));
        events.sort_by_key(|&(index, _)| index);
        events.iter().for_each(|(_, event)| self.relay_as_nonvoter(now, event));
    }
}
