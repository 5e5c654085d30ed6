//! Dissemination on media with one receiver per frame.
//!
//! A turn's frame is copied to every neighbor, first to those that speak next. A request and its answer involve one
//! neighbor only. A node that has no link to many of the voters also relays their events in batches.

mod neighbors;
mod relay;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use huddle_types::{Destination, EventId, Instant, Medium, PeerId};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::pacer::Pacer;
use crate::pool::Pool;
use crate::wire::{Frame, Pull, Request, Section};
use neighbors::{Neighbor, Neighbors, TARGET_COUNT};
use relay::{RelayLog, RelayedEvent};

/// The first copy goes to the neighbor whose turn is heard this many round trips later. Earlier turns cannot cite the
/// event. The measured round trip includes this offset, so a value near 1 would make it grow without bound.
const FIRST_TURN_OFFSET: f64 = 0.55;
/// With links to at least this fraction of the other voters, coded repair supplies the events of the rest.
const MIN_DIRECT_FRACTION: f64 = 0.6;
/// How much may wait in the transport, whose queue is short and delays all other traffic.
const MAX_TRANSPORT_BACKLOG: Duration = Duration::from_millis(30);
/// While most neighbors are non-voters, the group is forming, and its few voters use more of their links.
const FORMATION_SHARE_FACTOR: f64 = 1.7;
const MAX_QUEUED_COPIES: usize = 512;
/// The fraction of a node's airtime that the frame overhead of relayed batches takes, which sets their interval.
const RELAY_OVERHEAD_SHARE: f64 = 0.25;

/// The fraction of a node's airtime that its pulls take, which sets their interval.
const PULL_SHARE: f64 = 0.08;
/// The fraction of its airtime with which a node answers pulls. Unlimited answers from all neighbors overflow the
/// link of a node that lags, which then keeps lagging.
const PULL_ANSWER_SHARE: f64 = 0.25;
/// The same for a neighbor that is pushed every event, and so lacks only lost ones.
const TARGET_ANSWER_SHARE: f64 = 0.05;
const MIN_PULL_INTERVAL: Duration = Duration::from_millis(20);
/// A node pulls for this many round trips after its last new event. Probes and requests take over from there.
const PULL_ROUND_TRIPS: u32 = 8;

pub(crate) struct Unicast {
    medium: Medium,
    max_frame_bytes: usize,
    neighbors: Neighbors,
    is_voter: bool,
    is_mesh: bool,
    log: RelayLog,
    /// Events logged since the last turn.
    logged_count: u32,
    /// When this node next answers a pull.
    pull_allowed_at: Instant,
    next_pull_at: Instant,
    pull_count: usize,
    frames: VecDeque<(Destination, Vec<u8>)>,
    /// Copies of frames for all neighbors, which are released at the bitrate of the link.
    copies: VecDeque<(Destination, Vec<u8>)>,
    /// When the transport will have sent the released frames.
    transport_idle_at: Instant,
    /// The neighbor that was answered last. Answers rotate among the neighbors.
    answered_peer: PeerId,
}

impl Unicast {
    pub fn new(medium: Medium, max_frame_bytes: usize) -> Self {
        Self {
            medium,
            max_frame_bytes,
            neighbors: Neighbors::default(),
            is_voter: false,
            is_mesh: false,
            log: RelayLog::default(),
            logged_count: 0,
            pull_allowed_at: Instant::default(),
            next_pull_at: Instant::default(),
            pull_count: 0,
            frames: VecDeque::new(),
            copies: VecDeque::new(),
            transport_idle_at: Instant::default(),
            answered_peer: PeerId(0),
        }
    }

    pub fn restart_discovery(&mut self, now: Instant) {
        self.neighbors.restart_hellos(now);
    }

    /// Returns the factor that turns the link layer's share into this node's.
    pub fn get_share_factor(&self, pool: &Pool) -> f64 {
        let voter_count = pool.table.get_voters().len().max(1);
        match self.medium {
            Medium::SharedUnicast => (voter_count as f64).recip(),
            _ if self.is_voter && self.neighbors.peers.len() > 4 * voter_count => FORMATION_SHARE_FACTOR,
            _ => 1.0,
        }
    }

    /// Returns the interval at which hellos would use all of the airtime. Non-voters send them too.
    fn compute_hello_cost(&self, pool: &Pool, pacer: &Pacer) -> Duration {
        let sender_count = if self.medium == Medium::SharedUnicast { self.count_neighbors() + 1 } else { 1 };
        pacer.channel.get_frame_interval(0.0).mul_f64(self.get_share_factor(pool))
            * self.count_neighbors()
            * sender_count
    }

    pub fn count_neighbors(&self) -> u32 {
        self.neighbors.peers.len() as u32
    }

    /// Returns whether this node relays events.
    pub fn is_mesh(&self) -> bool {
        self.is_mesh
    }

    /// Returns how many events this node relayed since the last call, if it is in a mesh.
    pub fn take_relayed_count(&mut self) -> Option<u32> {
        self.is_mesh.then_some(std::mem::take(&mut self.logged_count))
    }

    /// Starts an epoch, in which this node may be a voter.
    pub fn set_roster(&mut self, is_voter: bool, pool: &Pool) {
        self.is_voter = is_voter;
        self.update_topology(pool);
    }

    fn update_topology(&mut self, pool: &Pool) {
        let voters = pool.table.get_voters();
        let direct_count = self.neighbors.peers.values().filter(|neighbor| neighbor.is_voter(voters)).count();
        let other_count = voters.len().saturating_sub(self.is_voter.into());
        self.is_mesh = (direct_count as f64) < MIN_DIRECT_FRACTION * other_count as f64;
    }

    /// Records a frame from `peer`, and greets a new neighbor.
    pub fn record_frame(&mut self, now: Instant, peer: PeerId, pool: &Pool) {
        let is_new = !self.neighbors.peers.contains_key(&peer);
        let Some(neighbor) = self.neighbors.record_frame(now, peer) else { return };
        if let Some(voter) = pool.peers.get_voter(peer)
            && neighbor.voter.replace(voter) != Some(voter)
        {
            self.update_topology(pool);
        }
        if is_new {
            self.send_sections(Destination::Peer(peer), Vec::new(), pool);
        }
    }

    /// Learns the phase of `peer` if `frame`, of `byte_count` bytes, is a copy of its turn's frame.
    pub fn record_turn(&mut self, now: Instant, peer: PeerId, frame: &Frame, byte_count: usize, pacer: &Pacer) {
        if let Some(&Section::CopyIndex(index)) = frame.sections.last()
            && let Some(neighbor) = self.neighbors.peers.get_mut(&peer)
        {
            neighbor.turn_at = Some(now.saturating_sub(compute_airtime(byte_count, pacer) * index.into()));
        }
    }

    /// Records that `peer` sent the event `id`.
    pub fn record_held(&mut self, peer: PeerId, id: EventId) {
        if self.is_mesh
            && let Some(neighbor) = self.neighbors.peers.get_mut(&peer)
        {
            neighbor.relay_queue.record_held(id);
        }
    }

    /// Lets neighbors pull a verified event.
    pub fn log_event(&mut self, now: Instant, id: EventId, compact: &Arc<[u8]>) -> RelayedEvent {
        let event = RelayedEvent { id, compact: compact.clone(), verified_at: now };
        self.logged_count = self.logged_count.saturating_add(1);
        if let Some(displaced_id) = self.log.push_event(event.clone()) {
            self.neighbors.peers.values_mut().for_each(|neighbor| neighbor.relay_queue.remove_event(displaced_id));
        }
        event
    }

    /// Queues the events that `peer` lacks.
    pub fn handle_pull(&mut self, now: Instant, peer: PeerId, pull: &Pull, pool: &Pool, pacer: &Pacer) {
        let Some(neighbor) = self.neighbors.peers.get_mut(&peer) else { return };

        if now >= self.pull_allowed_at {
            let byte_count =
                neighbor.relay_queue.push_missing(now, pacer.get_round_trip(), self.log.iter_missing(pull, pool));
            let share = if self.is_mesh && neighbor.is_target { TARGET_ANSWER_SHARE } else { PULL_ANSWER_SHARE };
            self.pull_allowed_at = now + pacer.get_byte_cost(byte_count as f64).div_f64(share);
        }
    }

    /// Queues another voter's verified event for some neighbors, if this node is in a mesh.
    pub fn relay_event(&mut self, now: Instant, id: EventId, compact: &Arc<[u8]>) {
        let event = self.log_event(now, id, compact);
        if !self.is_mesh {
            return;
        }
        for neighbor in self.neighbors.peers.values_mut().filter(|neighbor| neighbor.is_target) {
            neighbor.relay_queue.push_event(&event);
        }
    }

    /// Queues the answer to `request`. Nobody else hears it, so this node answers for every creator.
    pub fn handle_request(&mut self, now: Instant, peer: PeerId, request: &Request, pool: &Pool) {
        let Some(Neighbor { responder, .. }) = self.neighbors.peers.get_mut(&peer) else { return };
        responder.handle_request(now, peer, request, request.relay, &pool.table);
        if request.ranges.is_empty() && responder.is_empty() {
            responder.push_section(Section::Summary(pool.table.build_summary(Some(request.epoch))));
        }
    }

    /// Sends `request` to its relay or another neighbor, and each range that names a substitute to that voter too. One
    /// side of a fork may have no other honest holder.
    fn send_request(&mut self, mut request: Request, pool: &Pool, rng: &mut impl Rng) {
        request.relay_limit = u8::MAX;
        let peers = || self.neighbors.peers.keys().copied();
        let relay_peer =
            peers().find(|&peer| pool.peers.get_voter(peer) == Some(request.relay)).or_else(|| peers().choose(rng));
        for peer in Vec::from_iter(peers()) {
            let (is_relay, voter) = (Some(peer) == relay_peer, pool.peers.get_voter(peer));
            let ranges = request.ranges.iter().filter(|range| {
                is_relay
                    || voter.is_some() && range.substitute == voter
                    || pool.peers.may_be_new_address(peer, range.first.id.voter)
            });
            let part = Request { ranges: ranges.cloned().collect(), ..request };
            if is_relay || !part.ranges.is_empty() {
                self.send_sections(Destination::Peer(peer), vec![Section::Request(part)], pool);
            }
        }
    }

    /// Sends the request in `frame` to few neighbors, and the rest of it to all of them.
    pub fn send_frame(&mut self, now: Instant, mut frame: Frame, pool: &Pool, pacer: &Pacer, rng: &mut impl Rng) {
        for section in frame.sections.extract_if(.., |section| matches!(section, Section::Request(_))) {
            if let Section::Request(request) = section {
                self.send_request(request, pool, rng);
            }
        }
        if frame.is_empty() {
            return;
        }

        let peers = self
            .neighbors
            .list_by_next_turn(now + pacer.get_round_trip().mul_f64(FIRST_TURN_OFFSET), pacer.get_period());

        self.copies.drain(..(self.copies.len() + peers.len()).saturating_sub(MAX_QUEUED_COPIES));
        let section_count = frame.sections.len();
        for (peer, index) in peers.into_iter().zip(0..=u8::MAX) {
            frame.sections.truncate(section_count);
            frame.sections.extend(frame.event.is_some().then_some(Section::CopyIndex(index)));
            self.copies.push_back((Destination::Peer(peer), frame.encode(&pool.table.epochs)));
        }
    }

    pub fn has_answers(&self) -> bool {
        self.neighbors.peers.values().any(|neighbor| !neighbor.responder.is_empty())
    }

    /// Sends one frame of answers, and returns its length.
    pub fn send_answer(&mut self, pool: &Pool, suppressed_until: Instant) -> Option<usize> {
        let waiting = self.neighbors.peers.iter_mut().filter(|(_, neighbor)| !neighbor.responder.is_empty());
        let (&peer, neighbor) = waiting.min_by_key(|(peer, _)| **peer <= self.answered_peer)?;
        let sections = neighbor
            .responder
            .take_sections(self.max_frame_bytes.saturating_sub(Frame::HEADER_BYTES), suppressed_until);
        self.answered_peer = peer;
        Some(self.send_sections(Destination::Peer(peer), sections, pool))
    }

    /// Returns when the next hello, batch, pull or copy is due.
    pub fn poll_timeout(&self, pacer: &Pacer) -> Instant {
        let max_delay = self.get_batch_delay(pacer);
        let release_time = self.transport_idle_at.saturating_sub(MAX_TRANSPORT_BACKLOG / 3);
        let queues = self.neighbors.peers.values().map(|neighbor| &neighbor.relay_queue);
        queues
            .filter_map(|queue| queue.get_due_time(self.max_frame_bytes, max_delay))
            .map(|due| due.max(release_time))
            .chain(self.get_pull_time(pacer))
            .chain(self.copies.front().map(|_| release_time))
            .fold(self.neighbors.next_hello_at, Instant::min)
    }

    pub fn poll_frame(
        &mut self,
        now: Instant,
        pool: &Pool,
        pacer: &Pacer,
        rng: &mut impl Rng,
    ) -> Option<(Destination, Vec<u8>)> {
        if now >= self.neighbors.next_hello_at {
            self.neighbors.record_hello(now, self.compute_hello_cost(pool, pacer), pool.table.get_voters(), rng);
            self.send_sections(Destination::Broadcast, Vec::new(), pool);
        }
        if self.get_pull_time(pacer).is_some_and(|due| due <= now) {
            self.send_pull(now, pool, pacer);
        }
        // Events that wait here rather than in the transport are dropped once the neighbor turns out to hold them.
        let has_room = self.transport_idle_at - now <= MAX_TRANSPORT_BACKLOG;
        if has_room && self.frames.is_empty() && self.copies.is_empty() {
            self.send_batch(now, pool, pacer);
        }
        let (destination, bytes) = self.frames.pop_front().or_else(|| self.copies.pop_front_if(|_| has_room))?;
        self.transport_idle_at = self.transport_idle_at.max(now) + compute_airtime(bytes.len(), pacer);
        Some((destination, bytes))
    }

    fn get_pull_time(&self, pacer: &Pacer) -> Option<Instant> {
        let end = self.log.get_last_verified()? + PULL_ROUND_TRIPS * pacer.get_round_trip();
        (self.is_mesh && self.next_pull_at <= end && !self.neighbors.peers.is_empty()).then_some(self.next_pull_at)
    }

    /// Sends a pull to the next neighbor in rotation.
    fn send_pull(&mut self, now: Instant, pool: &Pool, pacer: &Pacer) {
        self.pull_count += 1;
        let Some(&peer) = self.neighbors.peers.keys().nth(self.pull_count % self.neighbors.peers.len()) else { return };
        let sequences = pool.table.get_voters().iter().map(|&voter| pool.get_received_sequence(voter) as u8).collect();
        let pull = Section::Pull(Pull { epoch: pool.table.epoch, sequences });
        let byte_count = self.send_sections(Destination::Peer(peer), vec![pull], pool);
        let interval = pacer.channel.get_frame_interval(byte_count as f64).div_f64(PULL_SHARE);
        self.next_pull_at = now + interval.max(MIN_PULL_INTERVAL);
    }

    fn send_batch(&mut self, now: Instant, pool: &Pool, pacer: &Pacer) {
        let (max_bytes, max_delay) = (self.max_frame_bytes, self.get_batch_delay(pacer));
        let mut queues = self.neighbors.peers.iter_mut().map(|(&peer, neighbor)| (peer, &mut neighbor.relay_queue));
        if let Some((peer, queue)) =
            queues.find(|(_, queue)| queue.get_due_time(max_bytes, max_delay).is_some_and(|due| due <= now))
        {
            let sections = queue.take_batch(max_bytes);
            self.send_sections(Destination::Peer(peer), sections, pool);
        }
    }

    fn get_batch_delay(&self, pacer: &Pacer) -> Duration {
        let target_count = self.neighbors.peers.len().min(TARGET_COUNT);
        pacer.channel.get_frame_interval(0.0).mul_f64(target_count as f64 / RELAY_OVERHEAD_SHARE)
    }

    /// Queues a frame, and returns its length. A frame without sections is a hello.
    fn send_sections(&mut self, destination: Destination, sections: Vec<Section>, pool: &Pool) -> usize {
        let bytes = Frame { sections, ..Frame::default() }.encode(&pool.table.epochs);
        let byte_count = bytes.len();
        self.frames.push_back((destination, bytes));
        byte_count
    }
}

fn compute_airtime(byte_count: usize, pacer: &Pacer) -> Duration {
    pacer.channel.get_frame_interval(byte_count as f64).mul_f64(pacer.channel.airtime_share)
}
