//! The peers to which this node has a unicast link, and the topology that they imply.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_types::{Instant, PeerId, VoterId};
use rand::Rng;
use rand::seq::SliceRandom;

use super::relay::RelayQueue;
use crate::responder::Responder;
use crate::wire::Pull;

const MAX_NEIGHBORS: usize = 256;
/// Radios that form meshes hold about this many links at most.
const MAX_MESH_LINKS: usize = 8;
/// With links to at least this fraction of the other voters, coded repair supplies the events of the rest.
pub(super) const MIN_DIRECT_FRACTION: f64 = 0.6;
/// Copies to this many non-voters are affordable whatever the size of the roster.
const MAX_COPIED_NON_VOTERS: usize = 6;
/// A source is avoided after this many times the usual number of pulls without an answer.
const FAILURE_FACTOR: f64 = 3.5;
/// A busy source answers within two periods, and within this time.
const MAX_ANSWER_DELAY: Duration = Duration::from_secs(6);
/// A source is avoided for as long as it has been silent, up to this many periods.
const MAX_AVOIDED_PERIODS: u32 = 3;
/// Each sign that a source withholds events counts for this many periods. It is avoided while more than this many count.
const SUSPECTED_PERIODS: u32 = 8;
const MAX_SUSPICION_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct Neighbor {
    pub heard_at: Instant,
    /// The voter id in its last hello or turn. Nothing authenticates it.
    pub voter: Option<VoterId>,
    /// When its last turn's frame would have arrived as the first copy.
    pub turn_at: Option<Instant>,
    /// Whether its last hello or pull asked for other voters' events to be pushed.
    pub needs_push: bool,
    /// Whether this node has selected it for that.
    pub is_target: bool,
    /// Its pull that waits for an answer, and since when.
    pub pull: Option<(Instant, Pull)>,
    /// When it last pulled in an exchange, unless it gets copies, and when it was last answered.
    pub pulled_at: Option<Instant>,
    pub answered_at: Instant,
    /// The notifications since its last pull, and the time of the last.
    pub notification_count: u32,
    pub notified_at: Instant,
    /// Since when it has answered none of this node's pulls, and their number.
    pub unanswered: Option<(Instant, f64)>,
    suspected_until: Instant,
    /// Until this time this node prefers other sources.
    pub avoided_until: Instant,
    pub responder: Responder,
    /// When the oldest request that `responder` holds arrived.
    pub requested_at: Instant,
    /// When the answers to its requests so far are within its limit.
    pub answer_allowed_at: Instant,
    pub relay_queue: RelayQueue,
}

impl Neighbor {
    /// Records an unanswered pull. One in `attempt_count` pulls is usually answered.
    pub fn record_timeout(&mut self, now: Instant, period: Duration, attempt_count: f64) {
        let (since, count) = self.unanswered.get_or_insert((now, 0.0));
        *count += 1.0;
        if *count >= FAILURE_FACTOR * attempt_count && now - *since >= (2 * period).min(MAX_ANSWER_DELAY) {
            self.avoided_until = now + (now - *since).clamp(period, MAX_AVOIDED_PERIODS * period);
        }
    }

    /// Returns whether it has sent nothing since a pull to it timed out.
    pub fn is_silent(&self) -> bool {
        self.unanswered.is_some_and(|(since, _)| self.heard_at < since)
    }

    /// Records that another neighbor had the events for which this node waited in vain.
    pub fn record_withholding(&mut self, now: Instant, period: Duration) {
        self.suspected_until = self.suspected_until.max(now) + SUSPECTED_PERIODS * period;
        if self.suspected_until - now > MAX_SUSPICION_COUNT * SUSPECTED_PERIODS * period {
            self.avoided_until = self.suspected_until;
        }
    }

    pub fn get_answer_time(&self) -> Option<Instant> {
        (!self.responder.is_empty()).then_some(self.answer_allowed_at)
    }

    /// Returns when its next answer or batch of relayed events is due.
    pub fn get_batch_time(&self, max_frame_bytes: usize) -> Option<Instant> {
        self.get_answer_time().into_iter().chain(self.relay_queue.get_due_time(max_frame_bytes)).min()
    }

    /// Returns whether it claims to be one of `voters`, or a voter of a later roster.
    pub fn is_voter(&self, voters: &[VoterId]) -> bool {
        self.voter.is_some_and(|voter| voters.binary_search(&voter).is_ok() || Some(&voter) > voters.last())
    }
}

/// What this node's links imply for the way that events travel.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Topology {
    pub non_voter_count: usize,
    /// The number of neighbors that get a copy of each turn.
    pub copy_count: usize,
    /// Whether this node has so few links that it must relay.
    pub is_sparse: bool,
    /// Whether the events of some voters can reach this node only through relays.
    pub is_mesh: bool,
    /// Whether copies to the non-voters would slow the voters, as while a group forms. Non-voters then pull.
    pub is_crowded: bool,
}

#[derive(Default)]
pub(super) struct Neighbors {
    pub peers: BTreeMap<PeerId, Neighbor>,
}

impl Neighbors {
    /// Returns the state of `peer`, unless the table is full.
    pub fn record_frame(&mut self, now: Instant, peer: PeerId) -> Option<&mut Neighbor> {
        if self.peers.len() >= MAX_NEIGHBORS && !self.peers.contains_key(&peer) {
            return None;
        }
        let neighbor = self.peers.entry(peer).or_default();
        neighbor.heard_at = now;
        Some(neighbor)
    }

    /// `is_present` tells a voter that is out of range from one that is gone.
    pub fn compute_topology(
        &self,
        voters: &[VoterId],
        own_voter: Option<VoterId>,
        is_present: impl Fn(VoterId) -> bool,
    ) -> Topology {
        let claimed: BTreeSet<VoterId> = self.peers.values().filter_map(|neighbor| neighbor.voter).collect();
        let mut hidden_voters = voters.iter().filter(|voter| !claimed.contains(voter) && Some(**voter) != own_voter);
        let other_count = voters.len().saturating_sub(own_voter.is_some().into());
        let non_voter_count = self.peers.values().filter(|neighbor| !neighbor.is_voter(voters)).count();
        let is_sparse =
            self.peers.len() <= MAX_MESH_LINKS || (self.peers.len() as f64) < MIN_DIRECT_FRACTION * other_count as f64;
        let is_crowded = !is_sparse && non_voter_count > MAX_COPIED_NON_VOTERS.max(voters.len() / 2);
        Topology {
            non_voter_count,
            copy_count: self.peers.len() - if is_crowded { non_voter_count } else { 0 },
            is_sparse,
            is_mesh: is_sparse && hidden_voters.any(|&voter| is_present(voter) || self.peers.len() + 1 < other_count),
            is_crowded,
        }
    }

    /// Treats as non-voters the neighbors that were last heard before `get_cutoff` of their voter. Their events arrive
    /// through relays, so their links are lost.
    pub fn remove_bypassed_claims(&mut self, get_cutoff: impl Fn(VoterId) -> Option<Instant>) {
        for Neighbor { voter, heard_at, .. } in self.peers.values_mut() {
            voter.take_if(|voter| Some(*heard_at) < get_cutoff(*voter));
        }
    }

    /// Drops the non-voters that were last heard before `cutoff`.
    pub fn remove_silent(&mut self, cutoff: Instant, voters: &[VoterId]) {
        self.peers.retain(|_, neighbor| neighbor.heard_at >= cutoff || neighbor.is_voter(voters));
    }

    /// Selects up to `target_count` of the neighbors that need pushes, preferably those heard since `cutoff`.
    pub fn select_targets(&mut self, target_count: usize, cutoff: Instant, rng: &mut impl Rng) {
        let mut candidates: Vec<&mut Neighbor> = self.peers.values_mut().collect();
        candidates.shuffle(rng);
        candidates.sort_by_key(|neighbor| (!neighbor.needs_push, neighbor.heard_at < cutoff));
        for (rank, neighbor) in candidates.into_iter().enumerate() {
            neighbor.is_target = neighbor.needs_push && rank < target_count;
        }
    }

    /// Returns the neighbor that was heard last among those that claim to be `voter`.
    pub fn find_voter(&self, voter: VoterId) -> Option<PeerId> {
        let claimants = self.peers.iter().filter(|(_, neighbor)| neighbor.voter == Some(voter));
        claimants.max_by_key(|(_, neighbor)| neighbor.heard_at).map(|(&peer, _)| peer)
    }

    /// Lists the neighbors for which `predicate` holds.
    pub fn list_matching(&self, predicate: impl Fn(&Neighbor) -> bool) -> Vec<PeerId> {
        self.peers.iter().filter(|(_, neighbor)| predicate(neighbor)).map(|(&peer, _)| peer).collect()
    }

    /// Sorts `peers` in the order of their next turns after `start`, and then those that take no turns.
    pub fn sort_by_next_turn(&self, peers: &mut [PeerId], start: Instant, period: Duration) {
        peers.sort_by_cached_key(|peer| {
            std::cmp::Reverse(
                self.peers[peer].turn_at.map(|turn_at| (start - turn_at).as_micros() % period.as_micros()),
            )
        });
    }
}
