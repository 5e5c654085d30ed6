//! The peers to which this node has a unicast link, and their discovery.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_types::{Instant, PeerId, VoterId};

use rand::Rng;
use rand::seq::SliceRandom;

use super::relay::RelayQueue;
use crate::responder::Responder;

const MAX_NEIGHBORS: usize = 256;
/// The number of neighbors to which a node in a mesh pushes events.
pub(super) const TARGET_COUNT: usize = 6;
const MIN_HELLO_INTERVAL: Duration = Duration::from_millis(200);
/// The interval between hellos doubles this many times.
const MAX_HELLO_BACKOFF: u32 = 6;
/// A neighbor that is not a voter is dropped after this many of the longest hello intervals without a frame.
const MISSED_HELLO_LIMIT: u32 = 3;

#[derive(Default)]
pub(super) struct Neighbor {
    pub heard_at: Instant,
    /// The voter whose own events it last sent.
    pub voter: Option<VoterId>,
    /// When its last turn's frame would have arrived as the first copy.
    pub turn_at: Option<Instant>,
    /// Whether events are pushed to it in a mesh.
    pub is_target: bool,
    pub responder: Responder,
    pub relay_queue: RelayQueue,
}

impl Neighbor {
    pub fn is_voter(&self, voters: &[VoterId]) -> bool {
        self.voter.is_some_and(|voter| voters.binary_search(&voter).is_ok())
    }
}

#[derive(Default)]
pub(super) struct Neighbors {
    pub peers: BTreeMap<PeerId, Neighbor>,
    pub next_hello_at: Instant,
    hello_count: u32,
}

impl Neighbors {
    /// Returns the state of `peer`, unless the table is full.
    pub fn record_frame(&mut self, now: Instant, peer: PeerId) -> Option<&mut Neighbor> {
        if self.peers.len() >= MAX_NEIGHBORS && !self.peers.contains_key(&peer) {
            return None;
        }
        let is_target = self.peers.len() < TARGET_COUNT;
        let neighbor = self.peers.entry(peer).or_insert_with(|| Neighbor { is_target, ..Neighbor::default() });
        neighbor.heard_at = now;
        Some(neighbor)
    }

    /// Makes the next hellos frequent, for peers that may have dropped this node.
    pub fn restart_hellos(&mut self, now: Instant) {
        (self.next_hello_at, self.hello_count) = (now, 0);
    }

    /// Schedules the next hello after one that costs `cost` of this node's airtime, drops silent non-voters and draws
    /// new targets.
    pub fn record_hello(&mut self, now: Instant, cost: Duration, voters: &[VoterId], rng: &mut impl Rng) {
        let min_interval = MIN_HELLO_INTERVAL.max(cost);
        self.next_hello_at = now + min_interval * (1 << self.hello_count);
        self.hello_count = MAX_HELLO_BACKOFF.min(self.hello_count + 1);
        let timeout = min_interval * (MISSED_HELLO_LIMIT << MAX_HELLO_BACKOFF);
        self.peers.retain(|_, neighbor| now - neighbor.heard_at < timeout || neighbor.is_voter(voters));
        let mut candidates: Vec<&mut Neighbor> = self.peers.values_mut().collect();
        candidates.shuffle(rng);
        candidates.sort_by_key(|neighbor| now - neighbor.heard_at > timeout / MISSED_HELLO_LIMIT);
        candidates.into_iter().enumerate().for_each(|(rank, neighbor)| neighbor.is_target = rank < TARGET_COUNT);
    }

    /// Lists the neighbors in the order of their next turns after `start`, and then those that take no turns.
    pub fn list_by_next_turn(&self, start: Instant, period: Duration) -> Vec<PeerId> {
        let mut peers: Vec<PeerId> = self.peers.keys().copied().collect();
        peers.sort_by_cached_key(|peer| {
            std::cmp::Reverse(
                self.peers[peer].turn_at.map(|turn_at| (start - turn_at).as_micros() % period.as_micros()),
            )
        });
        peers
    }
}
