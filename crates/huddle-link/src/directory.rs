//! The neighbors on a unicast medium, where each receiver of a control message costs a copy.
//!
//! Nothing authenticates what a neighbor says about itself, so a claim adds a receiver and never displaces one.

use std::time::Duration;

use huddle_types::{Destination, Instant, Medium, PeerId};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use crate::api::{MemberId, Recipient};
use crate::channel::Topology;
use crate::peer_table::PeerTable;
use crate::router::{MAX_HOP_COUNT, MessageHeader};

/// Up to this many non-voters get every request, since they may be the only members in range that can answer it.
const MAX_ASKED_NON_VOTER_COUNT: usize = 8;
/// The non-voters on a shared channel hear each other only every few minutes.
const NEIGHBOR_TIMEOUT: Duration = Duration::from_secs(600);
/// The links of a mesh change as members come and go.
const MESH_LINK_TIMEOUT: Duration = Duration::from_secs(30);
/// A relayed copy arrives at most this long after the direct one.
const MAX_RELAY_DELAY: Duration = Duration::from_millis(500);
const BYPASS_PROBABILITY: f64 = 0.1;
/// A request entitles its sender to this many replies from one node, within this time.
const REPLIES_PER_REQUEST: u8 = 2;
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

/// What a node says about itself.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub member: MemberId,
    /// The hops to its nearest voter: 0 for a voter, and [`MAX_HOP_COUNT`] if it knows none.
    pub voter_distance: u8,
}

impl Identity {
    /// The encoded size of a header with an identity.
    pub const HEADER_BYTES: usize = 6;
}

#[derive(Default)]
struct Neighbor {
    heard_at: Instant,
    /// Whether a message of it has arrived through a relay since then, as when the link is lost.
    is_bypassed: bool,
    member: Option<MemberId>,
    voter_distance: Option<u8>,
    requested_at: Option<Instant>,
    reply_count: u8,
}

impl Neighbor {
    fn is_voter(&self) -> Option<bool> {
        self.voter_distance.map(|distance| distance == 0)
    }

    fn has_open_request(&self, now: Instant) -> bool {
        self.reply_count > 0 && self.requested_at.is_some_and(|at| now - at < REPLY_TIMEOUT)
    }

    fn is_linked(&self, now: Instant, topology: Topology) -> bool {
        !self.is_bypassed && (!topology.has_hidden_voters() || now - self.heard_at < MESH_LINK_TIMEOUT)
    }
}

pub(crate) struct Directory {
    medium: Medium,
    pub is_voter: bool,
    neighbors: PeerTable<Neighbor>,
}

impl Directory {
    pub fn new(medium: Medium) -> Self {
        Self { medium, is_voter: false, neighbors: PeerTable::default() }
    }

    pub fn record_datagram(&mut self, now: Instant, peer: PeerId) {
        let neighbor = self.neighbors.get_or_insert(now, peer);
        (neighbor.heard_at, neighbor.is_bypassed) = (now, false);
    }

    pub fn record_identity(&mut self, now: Instant, peer: PeerId, identity: Identity) {
        let neighbor = self.neighbors.get_or_insert(now, peer);
        (neighbor.member, neighbor.voter_distance) = (Some(identity.member), Some(identity.voter_distance));
    }

    /// Returns this node's [`Identity::voter_distance`].
    pub fn compute_voter_distance(&self, now: Instant, topology: Topology) -> u8 {
        if self.is_voter {
            return 0;
        }
        let links = self.neighbors.values().filter(|neighbor| neighbor.is_linked(now, topology));
        let nearest = links.filter_map(|neighbor| neighbor.voter_distance).min();
        nearest.map_or(MAX_HOP_COUNT, |distance| distance.saturating_add(1).min(MAX_HOP_COUNT))
    }

    /// Returns a random one of the neighbors that claim the fewest hops to a voter, other than the message's `previous_hop`.
    /// At times the origin chooses any neighbor, so that its retries get past a false claim.
    pub fn select_hop_to_voter(
        &self,
        now: Instant,
        previous_hop: Option<PeerId>,
        topology: Topology,
        rng: &mut impl Rng,
    ) -> Option<(MemberId, PeerId)> {
        let min_distance =
            if previous_hop.is_none() && rng.random_bool(BYPASS_PROBABILITY) { MAX_HOP_COUNT } else { 0 };
        let hops = self.neighbors.iter().filter_map(|(peer, neighbor)| {
            let is_candidate = Some(peer) != previous_hop && neighbor.is_linked(now, topology);
            is_candidate.then_some((
                neighbor.voter_distance?.max(min_distance),
                rng.random::<u32>(),
                neighbor.member?,
                peer,
            ))
        });
        hops.min().map(|(.., member, peer)| (member, peer))
    }

    pub fn is_neighbor(&self, now: Instant, member: MemberId, topology: Topology) -> bool {
        self.neighbors.values().any(|neighbor| neighbor.member == Some(member) && neighbor.is_linked(now, topology))
    }

    /// Iterates over the neighbors whose last message has arrived through a relay.
    pub fn iter_bypassed_members(&self) -> impl Iterator<Item = MemberId> {
        self.neighbors.values().filter(|neighbor| neighbor.is_bypassed).filter_map(|neighbor| neighbor.member)
    }

    /// Records a message that `peer` originated or relayed.
    pub fn record_message(&mut self, now: Instant, peer: PeerId, header: &MessageHeader) {
        for (other, origin) in self.neighbors.iter_mut().filter(|(_, neighbor)| neighbor.member == Some(header.origin))
        {
            origin.is_bypassed |= other != peer && now - origin.heard_at > MAX_RELAY_DELAY;
        }
        let neighbor = self.neighbors.get_or_insert(now, peer);
        neighbor.member = Some(header.get_last_hop());
        if header.origin == header.get_last_hop() && header.recipient.is_request() {
            (neighbor.requested_at, neighbor.reply_count) = (Some(now), REPLIES_PER_REQUEST);
        }
    }

    /// Lists the neighbors that get a message to `recipient`, or returns `None` if it may need relays.
    pub fn select_receivers(
        &mut self,
        now: Instant,
        recipient: Recipient,
        topology: Topology,
        rng: &mut impl Rng,
    ) -> Option<Vec<Destination>> {
        let has_all_voters = self.has_all_voters(now, topology);
        match recipient {
            Recipient::Neighbors => Some(self.list_responders()),
            Recipient::Requesters => Some(self.take_requesters(now)),
            Recipient::NearestVoter => None,
            Recipient::All => has_all_voters.then(|| self.list_responders()),
            // In a mesh, a neighbor can claim the address of a member that is further away.
            Recipient::Member(_)
                if topology.has_hidden_voters() && !has_all_voters && rng.random_bool(BYPASS_PROBABILITY) =>
            {
                None
            }
            Recipient::Member(member) => Some(
                self.list_matching(|neighbor| neighbor.member == Some(member) && neighbor.is_linked(now, topology)),
            )
            .filter(|peers| !peers.is_empty()),
        }
    }

    /// Returns `topology` with the voters that are linked but silent. The pullers of a hub hear each other only every few
    /// minutes, and would flood their messages.
    pub fn add_silent_links(&self, topology: Topology) -> Topology {
        let is_linked = |neighbor: &&Neighbor| neighbor.is_voter() == Some(true) && !neighbor.is_bypassed;
        let link_count =
            if self.medium == Medium::SharedUnicast { self.neighbors.values().filter(is_linked).count() } else { 0 };
        Topology { neighbor_count: topology.neighbor_count.max(link_count), ..topology }
    }

    fn has_all_voters(&self, now: Instant, topology: Topology) -> bool {
        let voters = self.neighbors.values().filter(|neighbor| neighbor.is_voter() == Some(true));
        voters.filter(|neighbor| neighbor.is_linked(now, topology)).count() + usize::from(self.is_voter)
            >= topology.voter_count
    }

    /// Lists the neighbors whose requests are open, and counts a reply to each.
    fn take_requesters(&mut self, now: Instant) -> Vec<Destination> {
        let cost = if self.has_non_voter_majority() { REPLIES_PER_REQUEST } else { 1 };
        self.list_matching(|neighbor| {
            let is_open = neighbor.has_open_request(now);
            neighbor.reply_count = neighbor.reply_count.saturating_sub(cost);
            is_open
        })
    }

    /// Lists the receivers of a request: all links, or only the voters if most neighbors are joiners.
    fn list_responders(&mut self) -> Vec<Destination> {
        if self.has_non_voter_majority() {
            self.list_matching(|neighbor| neighbor.is_voter() == Some(true))
        } else {
            vec![Destination::Broadcast]
        }
    }

    fn list_matching(&mut self, mut predicate: impl FnMut(&mut Neighbor) -> bool) -> Vec<Destination> {
        let peers = self.neighbors.iter_mut().filter_map(|(peer, neighbor)| predicate(neighbor).then_some(peer));
        peers.map(Destination::Peer).collect()
    }

    fn count_by_role(&self, is_voter: bool) -> usize {
        self.neighbors.values().filter(|neighbor| neighbor.is_voter() == Some(is_voter)).count()
    }

    /// Where most neighbors of a known role are non-voters, the others probably are too.
    fn count_non_voters(&self) -> usize {
        let (voter_count, non_voter_count) = (self.count_by_role(true), self.count_by_role(false));
        if non_voter_count > voter_count { self.neighbors.len() - voter_count } else { non_voter_count }
    }

    fn has_non_voter_majority(&self) -> bool {
        let voter_count = self.count_by_role(true);
        (voter_count > 0 || self.is_voter) && self.count_non_voters() > MAX_ASKED_NON_VOTER_COUNT.max(voter_count)
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.neighbors.remove_unused_since(now.saturating_sub(NEIGHBOR_TIMEOUT));
    }
}
