//! The choice of receivers on media with one receiver per frame.
//!
//! A turn is copied to the voters in range if the medium can afford that, and otherwise only to the oldest voter. A member
//! that gets few events in that way pulls the others continuously. Turns, pulls and answers are those of a broadcast medium.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use huddle_link::MemberId;
use huddle_types::{ChannelEstimate, Destination, Instant, Medium, PeerId, Roster, VoterId};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use crate::answer_tracker::AnswerTracker;

const MAX_NEIGHBOR_COUNT: usize = 256;
/// With up to this many links, the transport copies a turn to all of them. A shared channel affords no more copies.
const MAX_SPARSE_LINK_COUNT: usize = 8;
/// The first copy goes to the neighbor whose turn is heard this many of the shortest answer times later, which allows for
/// jitter. Earlier turns cannot cite the event.
const FIRST_TURN_OFFSET: f64 = 1.25;
/// Bounds the datagram rate on fast links.
const MIN_COPY_INTERVAL: Duration = Duration::from_millis(4);
/// The interval between hellos starts at this, or at twice their cost, and doubles this many times.
const MIN_HELLO_INTERVAL: Duration = Duration::from_millis(200);
const HELLO_DOUBLING_COUNT: u32 = 6;
/// Voters get this many times the pulls of the other neighbors, which relieves few voters among many joiners.
const VOTER_WEIGHT: u32 = 4;
/// After this many pulls without an event in return, a neighbor is seldom chosen.
const MAX_UNANSWERED_COUNT: u32 = 6;
/// The probability that a pull goes to the oldest voter that answers, and to an older one that does not.
const HUB_PROBABILITIES: (f64, f64) = (0.85, 0.1);
/// The hub copies its turns to the voters that have sent it nothing for this many periods.
const IDLE_PERIOD_COUNT: u32 = 2;
/// The probability that a pull goes to the suggested server. The suggestion may be forged, so it does not get every pull.
const SUGGESTION_PROBABILITY: f64 = 0.75;
/// The part of a node's share that its pulls and the headers of their answers take.
const POLL_OVERHEAD_FRACTION: f64 = 0.25;
/// The interval between pulls in units of the answer time, and how often a pulled event is then sent. On its own link a
/// node overlaps its pulls, because events spread through a mesh by one neighbor per pull.
const SHARED_POLLING: (f64, f64) = (1.15, 1.6 / (1.0 - POLL_OVERHEAD_FRACTION));
const OWN_LINK_POLLING: (f64, f64) = (0.35, 4.0);

#[derive(Default)]
struct Neighbor {
    member: Option<MemberId>,
    voter: Option<VoterId>,
    heard_at: Instant,
    /// When its last turn began.
    turn_at: Instant,
    /// When this node sent the last of `unanswered_count` pulls to it.
    pulled_at: Instant,
    unanswered_count: u32,
}

pub(crate) struct Unicast {
    is_shared: bool,
    own_voter: Option<VoterId>,
    voters: BTreeMap<VoterId, MemberId>,
    neighbors: BTreeMap<PeerId, Neighbor>,
    /// The mean time from a pull to its answer.
    answer_time: Duration,
    /// The least such time of the recent answers. Unlike the time to a citation, it does not depend on the order of copies.
    min_answer_time: Duration,
    /// The mean airtime of the answers to the latest pulls, in bytes.
    answer_bytes: f64,
    hello_at: Option<Instant>,
    hello_count: u32,
    /// A member that has said since the last pull that it holds the missing events.
    pub suggested_server: Option<MemberId>,
    /// `None` unless the channel is shared.
    pub answer_tracker: Option<AnswerTracker>,
}

impl Unicast {
    pub fn new(medium: Medium, answer_time: Duration) -> Self {
        let (own_voter, voters, neighbors, hello_at, hello_count) = Default::default();
        Self {
            is_shared: medium == Medium::SharedUnicast,
            own_voter,
            voters,
            neighbors,
            answer_time,
            min_answer_time: answer_time.div_f64(FIRST_TURN_OFFSET),
            answer_bytes: 0.0,
            hello_at,
            hello_count,
            suggested_server: None,
            answer_tracker: (medium == Medium::SharedUnicast).then(AnswerTracker::default),
        }
    }

    pub fn set_roster(&mut self, roster: &Roster, own_voter: Option<VoterId>) {
        self.voters = roster.voters.iter().map(|voter| (voter.id, MemberId::from(&voter.key))).collect();
        for (peer, member) in
            Vec::from_iter(self.neighbors.iter().filter_map(|(&peer, neighbor)| Some((peer, neighbor.member?))))
        {
            self.record_member(peer, member);
        }
        self.own_voter = own_voter;
    }

    pub fn get_answer_time(&self) -> Duration {
        self.answer_time
    }

    /// Records a frame from `peer`. Returns whether that is a new neighbor, which should hear who this node is.
    pub fn record_frame(&mut self, now: Instant, peer: PeerId) -> bool {
        let is_new = !self.neighbors.contains_key(&peer);
        self.neighbors.entry(peer).or_default().heard_at = now;
        if self.neighbors.len() > MAX_NEIGHBOR_COUNT
            && let Some((_, oldest)) = self.neighbors.iter().map(|(&peer, neighbor)| (neighbor.heard_at, peer)).min()
        {
            self.neighbors.remove(&oldest);
        }
        is_new && (self.own_voter.is_some() || !self.is_shared || self.is_sparse())
    }

    /// Records that `peer` says that it is `member`. It gets turns from when it is in the roster, before it knows that.
    pub fn record_member(&mut self, peer: PeerId, member: MemberId) {
        let voter = self.voters.iter().find(|&(_, &other)| other == member).map(|(&voter, _)| voter);
        self.neighbors.entry(peer).and_modify(|neighbor| (neighbor.member, neighbor.voter) = (Some(member), voter));
    }

    /// Records that `peer` took a turn as `voter`, which began at `turn_at`.
    pub fn record_turn(&mut self, peer: PeerId, voter: VoterId, turn_at: Instant) {
        if let Some(neighbor) = self.neighbors.get_mut(&peer) {
            neighbor.turn_at = turn_at;
            if let Some(&member) = self.voters.get(&voter) {
                (neighbor.member, neighbor.voter) = (Some(member), Some(voter));
            }
        }
    }

    /// Records a frame of an answer from `peer`, which took `airtime_bytes`.
    pub fn record_answer(&mut self, now: Instant, peer: PeerId, airtime_bytes: f64) {
        self.answer_bytes += airtime_bytes / 2.0;
        if let Some(neighbor) = self.neighbors.get_mut(&peer)
            && std::mem::take(&mut neighbor.unanswered_count) == 1
        {
            let sample = (now - neighbor.pulled_at).clamp(MIN_COPY_INTERVAL, 2 * self.answer_time);
            self.answer_time = (self.answer_time * 7 + sample) / 8;
            self.min_answer_time = sample.min(self.min_answer_time * 513 / 512);
        }
    }

    pub fn is_sparse(&self) -> bool {
        self.neighbors.len() <= MAX_SPARSE_LINK_COUNT
    }

    /// Returns whether the voters in range send this node their turns.
    pub fn expects_copies(&self) -> bool {
        self.is_sparse() || self.own_voter.is_some() && !(self.has_hub() && self.find_hub().is_some())
    }

    /// Returns the oldest voter that answers, unless that is this node.
    fn find_hub(&self) -> Option<PeerId> {
        let candidates = self.neighbors.iter().filter(|(_, neighbor)| neighbor.unanswered_count < MAX_UNANSWERED_COUNT);
        let voters =
            candidates.filter_map(|(&peer, neighbor)| Some((neighbor.voter?, Reverse(neighbor.heard_at), peer)));
        voters.min().filter(|&(voter, ..)| Some(voter) < self.own_voter).map(|(.., peer)| peer)
    }

    /// Lists the neighbors that vote, oldest first.
    fn list_voters(&self) -> Vec<(PeerId, &Neighbor)> {
        let voters = self.neighbors.iter().filter(|(_, neighbor)| neighbor.voter.is_some());
        let mut voters = Vec::from_iter(voters.map(|(&peer, neighbor)| (peer, neighbor)));
        voters.sort_by_key(|(_, neighbor)| (neighbor.voter, Reverse(neighbor.heard_at)));
        voters
    }

    /// Returns whether all events pass through the oldest voter, because a copy to each would cost too much.
    pub fn has_hub(&self) -> bool {
        self.is_shared && !self.is_sparse() && self.voters.len() > MAX_SPARSE_LINK_COUNT + 1
    }

    /// Returns whether the other voters send their turns only to this node.
    pub fn is_hub(&self) -> bool {
        self.own_voter.is_some() && self.has_hub() && self.find_hub().is_none()
    }

    /// Lists the receivers of a turn, first those that speak next.
    pub fn list_turn_receivers(&self, now: Instant, period: Duration) -> Vec<Destination> {
        let mut voters = self.list_voters();
        if self.is_sparse() {
            // The link measures the channel only with frames to one receiver, and assumes a slow shared one until then.
            let has_all_voters = !voters.is_empty() && voters.len() + 1 >= self.voters.len();
            return match self.is_shared && has_all_voters {
                true => self.neighbors.keys().copied().map(Destination::Peer).collect(),
                false => vec![Destination::Broadcast],
            };
        } else if self.has_hub() {
            if let Some(hub) = self.find_hub() {
                return vec![Destination::Peer(hub)];
            }
            // A voter that is idle sends no pulls, so only the hub's turn can show it that the group is busy again.
            voters.retain(|(_, neighbor)| now - neighbor.heard_at > period * IDLE_PERIOD_COUNT);
        }
        let first_turn = now + self.min_answer_time.mul_f64(FIRST_TURN_OFFSET);
        let get_wait_us = |neighbor: &Neighbor| {
            (neighbor.turn_at.0 as i64 - first_turn.0 as i64).rem_euclid(period.as_micros() as i64)
        };
        voters.sort_by_key(|(_, neighbor)| get_wait_us(neighbor));
        voters.into_iter().map(|(peer, _)| Destination::Peer(peer)).collect()
    }

    /// Chooses the receiver of a pull that should go to `server`, and counts the pull as unanswered. A server with nothing
    /// new sends no answer, so the hub loses its role only by pulls for which `is_answer_expected`.
    pub fn select_server(
        &mut self,
        now: Instant,
        server: Option<VoterId>,
        is_answer_expected: bool,
        rng: &mut impl Rng,
    ) -> Option<PeerId> {
        let suggested = self.suggested_server.take().filter(|_| rng.random_bool(SUGGESTION_PROBABILITY));
        let voters = self.list_voters();
        let is_hub = |(_, neighbor): &&(PeerId, &Neighbor)| {
            let is_answering = neighbor.unanswered_count < MAX_UNANSWERED_COUNT;
            self.has_hub() && rng.random_bool(if is_answering { HUB_PROBABILITIES.0 } else { HUB_PROBABILITIES.1 })
        };
        let preferred = suggested
            .and_then(|member| voters.iter().find(|(_, neighbor)| neighbor.member == Some(member)))
            .or_else(|| voters.iter().find(|(_, neighbor)| neighbor.voter == server))
            .or_else(|| voters.iter().find(is_hub));
        let get_weight = |(_, neighbor): &(&PeerId, &Neighbor)| {
            (if neighbor.voter.is_some() && !self.is_sparse() { VOTER_WEIGHT } else { 1 })
                << ((MAX_UNANSWERED_COUNT - neighbor.unanswered_count.max(1)) / 2)
        };
        let peer = match preferred {
            Some(&(peer, _)) => peer,
            // The neighbor that was asked longest ago has the most news. Rotation halves the mean wait of a random choice.
            None if self.is_sparse() => {
                *self.neighbors.iter().max_by_key(|entry| (now - entry.1.pulled_at) * get_weight(entry))?.0
            }
            None => *Vec::from_iter(&self.neighbors).choose_weighted(rng, get_weight).ok()?.0,
        };
        self.answer_bytes /= 2.0;
        let increment = u32::from(is_answer_expected || !self.has_hub());
        let neighbor = self.neighbors.get_mut(&peer)?;
        (neighbor.pulled_at, neighbor.unanswered_count) =
            (now, (neighbor.unanswered_count + increment).clamp(1, MAX_UNANSWERED_COUNT));
        Some(peer)
    }

    /// Returns `channel` with this node's own share in place of the group's.
    fn get_own_channel(&self, channel: ChannelEstimate) -> ChannelEstimate {
        let member_count = if self.is_shared { self.voters.len().max(self.neighbors.len() + 1) } else { 1 };
        ChannelEstimate { airtime_share: channel.airtime_share / member_count as f64, ..channel }
    }

    fn get_polling(&self) -> (f64, f64) {
        if self.is_shared { SHARED_POLLING } else { OWN_LINK_POLLING }
    }

    pub fn get_poll_interval(&self, channel: ChannelEstimate) -> Duration {
        let cost = self
            .get_own_channel(channel)
            .get_frame_interval(channel.frame_overhead_bytes + 1.5 * self.voters.len() as f64);
        // Overlapping pulls bring the same events, and a backlog's copies would fill the own link.
        let download_time = channel.get_frame_interval(self.answer_bytes);
        cost.div_f64(POLL_OVERHEAD_FRACTION).max(self.answer_time.mul_f64(self.get_polling().0)).max(download_time)
    }

    /// Returns how many members without a vote pull from this voter on average. A period that ignored them would let the
    /// voters outrun the members that they admit next.
    fn count_served_followers(&self) -> f64 {
        let follower_count = self.neighbors.values().filter(|neighbor| neighbor.voter.is_none()).count() as f64;
        let weight = f64::from(VOTER_WEIGHT);
        follower_count * weight / (weight * self.voters.len() as f64 + follower_count).max(1.0)
    }

    /// Returns the interval between events at which this node's frames use its share. A turn takes `turn_bytes` of airtime,
    /// and a pulled event `event_bytes`.
    pub fn compute_demand(
        &self,
        channel: ChannelEstimate,
        turn_bytes: f64,
        event_bytes: f64,
        is_polling: bool,
    ) -> Duration {
        let copy_count = match (self.is_sparse(), self.has_hub()) {
            (true, _) => self.neighbors.len(),
            (_, true) => 1,
            _ => self.list_voters().len(),
        };
        let copies_per_event = copy_count as f64 / self.voters.len().max(1) as f64;
        let pull_count = self.count_served_followers().max(f64::from(is_polling || self.has_hub()));
        let byte_count = copies_per_event * turn_bytes + pull_count * self.get_polling().1 * event_bytes;
        let interval = self.get_own_channel(channel).get_frame_interval(byte_count - channel.frame_overhead_bytes);
        // An event takes several pulls to cross a mesh, so a shorter period only adds to what a lagging member must pull.
        // That holds for founders too, whose roster would otherwise be closed before the joins of the second hop arrive.
        let is_founder = !self.is_shared && self.voters.len() <= 2 && self.neighbors.len() > 2;
        let min_period =
            if (is_polling || is_founder) && self.is_sparse() { 2 * self.answer_time } else { Duration::ZERO };
        interval.max(MIN_COPY_INTERVAL.mul_f64(copies_per_event)).max(min_period / self.voters.len().max(1) as u32)
    }

    fn get_hello_interval(&self, channel: ChannelEstimate, doubling_count: u32) -> Duration {
        let cost = self.get_own_channel(channel).get_frame_interval(0.0) * self.neighbors.len() as u32;
        MIN_HELLO_INTERVAL.max(2 * cost) * (1 << doubling_count.min(HELLO_DOUBLING_COUNT))
    }

    /// Returns when this node next announces itself on all links. A member without a vote stops unless it `is_waiting`.
    pub fn get_hello_time(&self, channel: ChannelEstimate, is_waiting: bool) -> Option<Instant> {
        let time = self.hello_at.map(|hello_at| hello_at + self.get_hello_interval(channel, self.hello_count));
        (self.own_voter.is_some() || is_waiting || self.hello_count < HELLO_DOUBLING_COUNT)
            .then(|| time.unwrap_or_default())
    }

    /// Records a hello on all links, and forgets the neighbors that have missed several of their own.
    pub fn record_hello(&mut self, now: Instant, channel: ChannelEstimate) {
        (self.hello_at, self.hello_count) = (Some(now), self.hello_count.saturating_add(1));
        let timeout = 3 * self.get_hello_interval(channel, HELLO_DOUBLING_COUNT);
        self.neighbors.retain(|_, neighbor| now - neighbor.heard_at < timeout);
    }
}
