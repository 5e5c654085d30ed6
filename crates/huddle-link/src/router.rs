//! Delivery of control messages over one hop or several.
//!
//! Few messages are relayed unless their origin has fewer neighbors than voters. A flood uses a few random relays in
//! each neighborhood, and replies follow the reverse path.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_types::{Destination, Hash, Instant, Medium, PeerId};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};

use crate::api::{MAX_MESSAGE_BYTES, MemberId, Recipient};
use crate::channel::Topology;
use crate::packet::Rejection;

pub(crate) const MAX_HOP_COUNT: u8 = 10;
/// The mean number of a sender's neighbors that relay a flooded message.
const FLOOD_RELAY_COUNT: f64 = 5.0;
/// The most that a broadcast relay's range adds to that of the previous hop, as a fraction of its neighbors.
const NEW_RECEIVER_FRACTION: f64 = 0.4;
/// Two copies per hop make a path of several hops about as reliable as one datagram.
const PATH_COPY_COUNT: usize = 2;
/// The probability of flooding a message that has a path, so that retries get past a relay that drops them.
const PATH_BYPASS_PROBABILITY: f64 = 0.05;
/// The probability of flooding although every voter seems to be in range. Non-voters inflate the count of neighbors.
const UNCERTAIN_FLOOD_PROBABILITY: f64 = 0.1;
const ALWAYS_FLOODED_VOTER_COUNT: f64 = 12.0;
const ROUTE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_ROUTE_COUNT: usize = 512;
const MAX_SEEN_COUNT: usize = 4096;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MessageHeader {
    pub origin: MemberId,
    /// Distinguishes a retry from a duplicate.
    nonce: [u8; 2],
    pub recipient: Recipient,
    /// `None` if the message takes one hop.
    relay: Option<RelayHeader>,
}

impl MessageHeader {
    /// Returns the address of the member that sent this copy.
    pub fn get_last_hop(&self) -> MemberId {
        self.relay.map_or(self.origin, |relay| relay.previous_hop)
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct RelayHeader {
    previous_hop: MemberId,
    /// `None` floods the message.
    next_hop: Option<MemberId>,
    hop_count: u8,
}

/// An instruction to send a message's payload under `header`.
pub(crate) struct Forwarding {
    pub header: MessageHeader,
    pub destination: Destination,
    pub copy_count: usize,
}

/// What to do with a received message.
#[derive(Default)]
pub(crate) struct Disposition {
    pub is_delivered: bool,
    pub forwarding: Option<Forwarding>,
}

#[derive(Clone, Copy)]
struct Route {
    next_hop: MemberId,
    peer: PeerId,
    /// The hops of the message that showed this route.
    hop_count: u8,
    update_time: Instant,
}

pub(crate) struct Router {
    member: MemberId,
    pub is_voter: bool,
    /// The next hop of a message to [`Recipient::NearestVoter`].
    pub hop_to_voter: Option<(MemberId, PeerId)>,
    rng: Xoshiro256PlusPlus,
    next_nonce: u16,
    routes: BTreeMap<MemberId, Route>,
    seen: BTreeSet<u64>,
    seen_order: VecDeque<u64>,
}

/// A message without a route, to all members or to one, follows several to neighbors that failed, and in a small group a
/// flood costs little.
fn compute_flood_probability(has_route: bool, topology: Topology) -> f64 {
    if !has_route && topology.medium == Medium::Broadcast {
        (ALWAYS_FLOODED_VOTER_COUNT / topology.voter_count as f64).powi(2).clamp(UNCERTAIN_FLOOD_PROBABILITY, 1.0)
    } else {
        UNCERTAIN_FLOOD_PROBABILITY
    }
}

impl Router {
    pub fn new(member: MemberId, mut rng: Xoshiro256PlusPlus) -> Self {
        Self {
            member,
            is_voter: false,
            hop_to_voter: None,
            next_nonce: rng.random(),
            rng,
            routes: BTreeMap::new(),
            seen: BTreeSet::new(),
            seen_order: VecDeque::new(),
        }
    }

    /// Returns the header of a new message that takes one hop.
    pub fn create_header(&mut self, recipient: Recipient) -> MessageHeader {
        self.next_nonce = self.next_nonce.wrapping_add(1);
        MessageHeader { origin: self.member, nonce: self.next_nonce.to_le_bytes(), recipient, relay: None }
    }

    /// Routes a message from this node.
    pub fn originate_message(&mut self, now: Instant, recipient: Recipient, topology: Topology) -> Forwarding {
        let header = self.create_header(recipient);
        let route = self.find_route(now, recipient);
        let flood_probability = compute_flood_probability(route.is_some(), topology);
        let is_neighbor = route.is_some_and(|route| recipient == Recipient::Member(route.next_hop));
        // A forged origin can capture a route, so a bypass also applies to an apparent neighbor.
        // The sender of a message to any voter names one in its later retries instead.
        let route =
            route.filter(|_| recipient == Recipient::NearestVoter || !self.rng.random_bool(PATH_BYPASS_PROBABILITY));
        if let Some(route) = route.filter(|_| is_neighbor) {
            Forwarding { header, destination: Destination::Peer(route.peer), copy_count: 1 }
        } else if matches!(recipient, Recipient::Neighbors | Recipient::Requesters)
            || (route.is_none() && !topology.has_hidden_voters() && !self.rng.random_bool(flood_probability))
        {
            Forwarding { header, destination: Destination::Broadcast, copy_count: 1 }
        } else {
            self.build_hop(header, route, 1)
        }
    }

    /// Returns the neighbor that has most recently been the only relay of a message from one of `origins`.
    pub fn find_last_relay(&self, now: Instant, origins: impl Iterator<Item = MemberId>) -> Option<MemberId> {
        let find_relayed_route =
            |origin| self.find_route(now, Recipient::Member(origin)).filter(|route| route.hop_count == 2);
        origins.filter_map(find_relayed_route).max_by_key(|route| route.update_time).map(|route| route.next_hop)
    }

    /// Routes a message from this node along a path through a relay, and floods it if there is none. A flood along a line
    /// has one copy per hop, and a path [`PATH_COPY_COUNT`].
    pub fn originate_relayed_message(&mut self, now: Instant, recipient: Recipient) -> Forwarding {
        let header = self.create_header(recipient);
        let route = self.find_route(now, recipient).filter(|route| recipient != Recipient::Member(route.next_hop));
        self.build_hop(header, route, 1)
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        peer: PeerId,
        (header, payload): (MessageHeader, &[u8]),
        topology: Topology,
    ) -> Result<Disposition, Rejection> {
        if payload.len() > MAX_MESSAGE_BYTES {
            return Err(Rejection::Malformed);
        }
        let is_sole_recipient = header.recipient == Recipient::Member(self.member)
            || header.recipient == Recipient::NearestVoter && self.is_voter;
        let is_delivered =
            is_sole_recipient || !matches!(header.recipient, Recipient::Member(_) | Recipient::NearestVoter);
        let relay = header.relay.filter(|relay| {
            !is_sole_recipient && relay.hop_count < MAX_HOP_COUNT && relay.next_hop.is_none_or(|id| id == self.member)
        });
        if header.origin == self.member || (!is_delivered && relay.is_none()) {
            return Ok(Disposition::default());
        }
        if !self.insert_seen(&header, payload) {
            return Ok(Disposition::default());
        }
        let hop_count = header.relay.map_or(1, |relay| relay.hop_count);
        self.insert_route(header.origin, Route { next_hop: header.get_last_hop(), peer, hop_count, update_time: now });
        let forwarding = relay.and_then(|relay| self.select_hop(now, header, relay, topology));
        Ok(Disposition { is_delivered, forwarding })
    }

    pub fn record_neighbor(&mut self, heard_at: Instant, member: MemberId, peer: PeerId) {
        self.insert_route(member, Route { next_hop: member, peer, hop_count: 1, update_time: heard_at });
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.routes.retain(|_, route| now - route.update_time < ROUTE_TIMEOUT);
    }

    fn select_hop(
        &mut self,
        now: Instant,
        header: MessageHeader,
        relay: RelayHeader,
        topology: Topology,
    ) -> Option<Forwarding> {
        if relay.next_hop.is_some() {
            return Some(self.build_hop(header, self.find_route(now, header.recipient), relay.hop_count + 1));
        }
        // After a restart of the whole group few neighbors are known yet, and all of them would relay.
        let assumed_count = if topology.medium == Medium::Broadcast { topology.voter_count / 3 } else { 0 };
        let neighbor_count = topology.neighbor_count.max(assumed_count).max(1);
        let is_overlapping = topology.medium == Medium::Broadcast && relay.hop_count > 1;
        let candidate_count = neighbor_count as f64 * if is_overlapping { NEW_RECEIVER_FRACTION } else { 1.0 };
        let is_relay = self.rng.random_bool((FLOOD_RELAY_COUNT / candidate_count).min(1.0));
        is_relay.then(|| self.build_hop(header, None, relay.hop_count + 1))
    }

    fn build_hop(&self, header: MessageHeader, route: Option<Route>, hop_count: u8) -> Forwarding {
        let relay = RelayHeader { previous_hop: self.member, next_hop: route.map(|route| route.next_hop), hop_count };
        let header = MessageHeader { relay: Some(relay), ..header };
        match route {
            Some(route) => {
                Forwarding { header, destination: Destination::Peer(route.peer), copy_count: PATH_COPY_COUNT }
            }
            None => Forwarding { header, destination: Destination::Broadcast, copy_count: 1 },
        }
    }

    fn find_route(&self, now: Instant, recipient: Recipient) -> Option<Route> {
        match recipient {
            Recipient::Member(member) => {
                self.routes.get(&member).copied().filter(|route| now - route.update_time < ROUTE_TIMEOUT)
            }
            Recipient::NearestVoter => {
                self.hop_to_voter.map(|(next_hop, peer)| Route { next_hop, peer, hop_count: 1, update_time: now })
            }
            _ => None,
        }
    }

    fn insert_route(&mut self, member: MemberId, route: Route) {
        self.routes.insert(member, route);
        if self.routes.len() > MAX_ROUTE_COUNT
            && let Some((&oldest, _)) = self.routes.iter().min_by_key(|(_, route)| route.update_time)
        {
            self.routes.remove(&oldest);
        }
    }

    /// Returns whether the message is new. The digest covers the payload, so a forged copy cannot suppress the original.
    fn insert_seen(&mut self, header: &MessageHeader, payload: &[u8]) -> bool {
        let hash = Hash::compute("link message", &(header.origin, header.nonce, header.recipient, payload));
        let digest = u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]));
        if !self.seen.insert(digest) {
            return false;
        }
        self.seen_order.push_back(digest);
        if self.seen_order.len() > MAX_SEEN_COUNT
            && let Some(oldest) = self.seen_order.pop_front()
        {
            self.seen.remove(&oldest);
        }
        true
    }
}
