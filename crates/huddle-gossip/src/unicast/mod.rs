//! Dissemination on media with one receiver per frame.
//!
//! A turn's frame is copied to the neighbors, first to those that speak next. A node that gets no copies from many of
//! the voters pulls their events from a neighbor, and in a mesh it has them pushed as well.

mod hellos;
mod neighbors;
mod pace;
mod puller;
mod relay;
mod requests;
mod send_queue;

use std::sync::Arc;
use std::time::Duration;

use huddle_types::{ChannelEstimate, Destination, EventId, Instant, Medium, PeerId, VoterId, codec};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use crate::loss_meter::LossMeter;
use crate::pacer::Pacer;
use crate::pool::Pool;
use crate::responder::Responder;
use crate::wire::{Frame, Hello, Pull, Request, Section};
use hellos::HelloSchedule;
use neighbors::{MIN_DIRECT_FRACTION, Neighbor, Neighbors, Topology};
pub(crate) use pace::UnicastPace;
use puller::Puller;
use relay::{RelayedEvent, iter_missing};
use requests::split_request;
use send_queue::SendQueue;

/// The first copy goes to the neighbor whose turn is heard this many round trips later. Earlier turns cannot cite the
/// event. The measured round trip includes this offset, so a value near 1 would make it grow without bound.
const FIRST_TURN_OFFSET: f64 = 0.55;
/// A shorter frame has no room for a repair symbol beside its event.
const MIN_CODED_FRAME_BYTES: usize = 300;
/// From this loss on, a turn without repair data is sent twice on an own link. Requests would be much slower.
const MIN_REPEATED_LOSS: f64 = 0.1;
/// From this loss on, that pays on a shared channel too, and even a first request goes to several holders.
const MIN_HIGH_LOSS: f64 = 0.3;
/// A voter is absent once this long and two periods have passed between its last event and that of another.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// In a crowd the voters use this multiple of the usual share of their own links.
const CROWDED_LINK_FACTOR: f64 = 1.7;
/// On a shared channel a non-voter that does not relay gets this fraction of a voter's share, and all of them together
/// at most this fraction of the group's.
const NON_VOTER_WEIGHT: f64 = 0.25;
const MAX_NON_VOTER_FRACTION: f64 = 0.25;
/// In a mesh a non-voter relays as a voter does, but takes no turns, and so uses about this fraction of its share.
const MESH_WEIGHT: f64 = 0.5;
/// A neighbor that is not a voter is dropped after this many of the longest hello intervals without a frame.
const MISSED_HELLO_LIMIT: u32 = 3;
/// The number of neighbors that get a summary which is not part of a turn.
const SUMMARY_COPY_COUNT: usize = 6;

/// The number of neighbors to which a node pushes events, on its own link and on a shared channel.
const TARGET_COUNTS: (usize, usize) = (6, 3);
/// The fraction of a node's airtime that the frame overhead of pushed batches takes, which sets their interval.
const PUSH_OVERHEAD_SHARE: f64 = 0.25;
/// The most that relayed and requested events take, as a multiple of a node's airtime on its own link and on a shared
/// channel.
const MAX_RELAY_SHARES: (f64, f64) = (1.4, 0.9);
/// The most that the answers to one neighbor's requests take.
const MAX_ANSWER_SHARE: f64 = 0.5;
/// A request replaces the answers that have waited this long. The requester may have them from others by now.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that lacks more events than this pulls them, which fetches parents first and nothing twice.
const MAX_REQUESTED_GAPS: usize = 24;
const RELAY_BURST: Duration = Duration::from_millis(250);
/// The fraction of a node's airtime that its pulls take, with and without pushes.
const PULL_SHARES: (f64, f64) = (0.08, 0.4);
const MIN_PULL_INTERVAL: Duration = Duration::from_millis(20);
/// The bytes that answer a pull in a mesh. A node that lags is pushed everything by all its neighbors, and longer
/// answers would overflow its link.
const MESH_ANSWER_BYTES: usize = 600;
/// The answers to a crowd wait about this long at most. Their receivers would fetch later ones elsewhere too.
const ANSWER_TIME: Duration = Duration::from_millis(500);
const MAX_ANSWER_BYTES: usize = 8192;
/// For this long after its pull, a member of a crowd is pushed new events.
const PULL_LEASE: Duration = Duration::from_millis(350);
/// How many members of a crowd pull from one voter, on average. The others pull from each other.
const PULLERS_PER_VOTER: f64 = 4.0;

pub(crate) struct Unicast {
    medium: Medium,
    max_frame_bytes: usize,
    own_voter: Option<VoterId>,
    neighbors: Neighbors,
    topology: Topology,
    /// Whether a neighbor's role has changed since `topology` and the targets were derived.
    is_topology_stale: bool,
    topology_at: Instant,
    /// When the present epoch started.
    roster_at: Instant,
    hellos: HelloSchedule,
    puller: Puller,
    /// Whether this node waits for an ordering.
    pub is_waiting: bool,
    /// When the relayed events so far fit within [`MAX_RELAY_SHARES`].
    relay_drained_at: Instant,
    send_queue: SendQueue,
    /// The neighbor that got the last batch. Batches rotate among the neighbors.
    batch_peer: PeerId,
}

impl Unicast {
    pub fn new(medium: Medium, max_frame_bytes: usize) -> Self {
        Self {
            medium,
            max_frame_bytes,
            own_voter: None,
            neighbors: Neighbors::default(),
            topology: Topology::default(),
            is_topology_stale: true,
            topology_at: Instant::default(),
            roster_at: Instant::default(),
            hellos: HelloSchedule::default(),
            puller: Puller::default(),
            is_waiting: false,
            relay_drained_at: Instant::default(),
            send_queue: SendQueue::new(max_frame_bytes),
            batch_peer: PeerId(0),
        }
    }

    /// Announces this node again, and pulls what has happened since the checkpoint that it has restored.
    pub fn handle_restore(&mut self, now: Instant) {
        if !self.topology.is_crowded {
            self.hellos.restart_backoff();
        }
        self.puller.record_progress(now);
    }

    /// Starts an epoch, in which this node votes as `own_voter`.
    pub fn set_roster(&mut self, now: Instant, own_voter: Option<VoterId>) {
        self.roster_at = now;
        if std::mem::replace(&mut self.own_voter, own_voter) != own_voter {
            self.hellos.restart_backoff();
        }
        self.is_topology_stale = true;
    }

    /// Returns `channel` with this node's share in place of the link layer's.
    pub fn apply_share(&self, channel: ChannelEstimate, pool: &Pool) -> ChannelEstimate {
        let voter_count = pool.table.get_voters().len().max(1) as f64;
        let non_voter_count = (self.topology.non_voter_count + usize::from(self.own_voter.is_none())) as f64;
        let non_voter_fraction =
            (1.0 - voter_count / (voter_count + NON_VOTER_WEIGHT * non_voter_count)).min(MAX_NON_VOTER_FRACTION);
        let factor = match (self.medium, self.own_voter) {
            (Medium::SharedUnicast, _) if self.topology.is_mesh => {
                (voter_count + MESH_WEIGHT * non_voter_count).recip()
            }
            (Medium::SharedUnicast, Some(_)) => (1.0 - non_voter_fraction) / voter_count,
            (Medium::SharedUnicast, None) => non_voter_fraction / non_voter_count,
            (_, Some(_)) if self.topology.is_crowded => CROWDED_LINK_FACTOR,
            _ => 1.0,
        };
        ChannelEstimate { airtime_share: channel.airtime_share * factor, ..channel }
    }

    /// In a mesh the neighbors lag too far behind each other for one coding window, and redundant relays cover the
    /// loss. On its own link, a node with long events leaves the repair to nodes with room on theirs.
    pub fn should_send_repair(&self, pacer: &Pacer) -> bool {
        !self.topology.is_mesh && pacer.expects_repair() && (self.medium != Medium::Unicast || !pacer.is_above_share())
    }

    /// Records a frame of `byte_count` bytes from `peer`. `sections` is empty if the frame is unreadable.
    pub fn record_frame(&mut self, now: Instant, peer: PeerId, sections: &[Section], byte_count: usize, pacer: &Pacer) {
        self.is_topology_stale |= !self.neighbors.peers.contains_key(&peer);
        if let Some(neighbor) = self.neighbors.record_frame(now, peer)
            && let Some(&Section::CopyIndex(index)) = sections.last()
        {
            neighbor.turn_at =
                Some(now.saturating_sub(self.send_queue.compute_airtime(byte_count, pacer) * index.into()));
        }
    }

    /// Records the role of `peer`, and answers if it is looking for neighbors and this node can be of use to it.
    pub fn handle_hello(&mut self, now: Instant, peer: PeerId, hello: Hello, pool: &Pool, pacer: &Pacer) {
        self.update_neighbor(peer, |neighbor| (neighbor.voter, neighbor.needs_push) = (hello.voter, hello.needs_push));
        if hello.needs_reply
            && (self.own_voter.is_some() || self.topology.is_sparse)
            && !self.hellos.has_sent_since(now.saturating_sub(pacer.get_round_trip()))
        {
            self.send_hello(Destination::Peer(peer), pool);
        }
    }

    fn update_neighbor(&mut self, peer: PeerId, update: impl FnOnce(&mut Neighbor)) {
        if let Some(neighbor) = self.neighbors.peers.get_mut(&peer) {
            let role = (neighbor.voter, neighbor.needs_push);
            update(neighbor);
            self.is_topology_stale |= role != (neighbor.voter, neighbor.needs_push);
        }
    }

    /// Records that `peer` sent the event `id` as its own new one.
    pub fn record_turn(&mut self, now: Instant, peer: PeerId, id: EventId) {
        self.update_neighbor(peer, |neighbor| neighbor.voter = neighbor.voter.max(Some(id.voter)));
        self.record_held(now, peer, id);
    }

    /// Records that `peer` sent the event `id`.
    pub fn record_held(&mut self, now: Instant, peer: PeerId, id: EventId) {
        if let Some(neighbor) = self.neighbors.peers.get_mut(&peer).filter(|neighbor| neighbor.is_target) {
            neighbor.relay_queue.record_held(now, id);
        }
    }

    /// Queues the events that `peer` lacks, and a summary if it must get some of them by other means.
    pub fn handle_pull(&mut self, now: Instant, peer: PeerId, pull: &Pull, pool: &Pool, pacer: &Pacer) {
        self.update_neighbor(peer, |neighbor| neighbor.needs_push = pull.needs_push);
        let max_bytes = if pull.needs_push { MESH_ANSWER_BYTES } else { self.compute_answer_bytes(peer, pacer) };
        let Some(Neighbor { relay_queue, responder, pulled_at, .. }) = self.neighbors.peers.get_mut(&peer) else {
            return;
        };
        // On a shared channel the frame overhead of pushes would cost more time than the wait for the next pull.
        *pulled_at = Some(now).filter(|_| !pull.needs_push && self.medium == Medium::Unicast);
        let mut is_incomplete = pull.epoch < pool.table.epochs.iter().next().map_or(0, |(epoch, _)| epoch);
        let missing = iter_missing(pull, &pool.table).inspect(|event| is_incomplete |= event.is_none());
        // What follows an event that is not supplied would not verify. In a mesh another neighbor may supply it.
        let missing = missing.take_while(|event| event.is_some() || pull.needs_push).flatten();
        relay_queue.handle_pull(now, pacer.get_answer_time(), missing, max_bytes);
        if is_incomplete && !pull.needs_push && responder.is_empty() {
            responder.push_section(Section::Summary(pool.table.build_summary(Some(pull.epoch))));
        }
    }

    /// Returns what the events that wait for other neighbors than `peer` leave of [`ANSWER_TIME`].
    fn compute_answer_bytes(&self, peer: PeerId, pacer: &Pacer) -> usize {
        let others = self.neighbors.peers.iter().filter(|&(&other, _)| other != peer);
        let queued_bytes: usize = others.map(|(_, neighbor)| neighbor.relay_queue.get_byte_count()).sum();
        let total_bytes = ANSWER_TIME.as_secs_f64() * pacer.channel.bytes_per_s * pacer.channel.airtime_share;
        (total_bytes as usize).saturating_sub(queued_bytes).clamp(MESH_ANSWER_BYTES, MAX_ANSWER_BYTES)
    }

    /// Queues another voter's verified event for the neighbors to which this node pushes.
    pub fn relay_event(&mut self, now: Instant, id: EventId, compact: &Arc<[u8]>, pacer: &mut Pacer) {
        pacer.unicast.iter_mut().for_each(|pace| pace.verified_count = pace.verified_count.saturating_add(1));
        self.puller.record_progress(now);
        self.push_event(now, id, compact, pacer);
    }

    /// Queues an event for the targets, and for the members of a crowd that pull from this node. The latter include
    /// an own event, since they get no copies.
    pub fn push_event(&mut self, now: Instant, id: EventId, compact: &Arc<[u8]>, pacer: &Pacer) {
        let (is_own, is_crowded) = (Some(id.voter) == self.own_voter, self.topology.is_crowded);
        let is_receiver = |neighbor: &Neighbor| {
            neighbor.is_target && !is_own || is_crowded && neighbor.pulled_at.is_some_and(|at| now - at < PULL_LEASE)
        };
        if !self.topology.is_sparse && !is_crowded {
            return;
        }
        let target_count = self.neighbors.peers.values().filter(|neighbor| is_receiver(neighbor)).count();
        let due_at = now + pacer.channel.get_frame_interval(0.0).mul_f64(target_count as f64 / PUSH_OVERHEAD_SHARE);
        for neighbor in self.neighbors.peers.values_mut().filter(|neighbor| is_receiver(neighbor)) {
            if neighbor.voter != Some(id.voter) {
                neighbor.relay_queue.push_event(RelayedEvent { id, compact: compact.clone(), due_at });
            }
        }
    }

    /// Queues the answer to `request`. Nobody else hears it, so this node answers for every creator.
    pub fn handle_request(&mut self, now: Instant, peer: PeerId, request: &Request, pool: &Pool) {
        let Some(Neighbor { responder, requested_at, .. }) = self.neighbors.peers.get_mut(&peer) else { return };
        if responder.is_empty() || now - *requested_at > ANSWER_TIMEOUT {
            (*responder, *requested_at) = (Responder::default(), now);
        }
        responder.handle_request(now, peer, request, request.relay, &pool.table);
        if request.ranges.is_empty() && responder.is_empty() {
            responder.push_section(Section::Summary(pool.table.build_summary(Some(request.epoch))));
        }
    }

    /// Sends the request and the summary in `frame` to few neighbors, and the rest of it to all that get copies.
    /// Returns the cost of the request's parts after the first, as an interval at this node's share.
    pub fn send_frame(
        &mut self,
        now: Instant,
        mut frame: Frame,
        pool: &Pool,
        pacer: &Pacer,
        rng: &mut impl Rng,
    ) -> Duration {
        self.update_topology(now, pool, pacer, rng);
        let mut extra_cost = Duration::ZERO;
        let is_selective = |section: &mut Section| matches!(section, Section::Request(_) | Section::Summary(_));
        for section in frame.sections.extract_if(.., is_selective) {
            if let Section::Request(request) = section {
                let source = self.puller.source.filter(|_| self.is_fed_by_pulls(pool));
                for (index, (peer, part)) in
                    split_request(request, source, pacer.loss.get_loss() > MIN_HIGH_LOSS, &self.neighbors, pool, rng)
                        .into_iter()
                        .enumerate()
                {
                    let byte_count = self.send_sections(Destination::Peer(peer), vec![Section::Request(part)], pool);
                    extra_cost += pacer.channel.get_frame_interval(byte_count as f64) * u32::from(index > 0);
                }
            } else {
                for &peer in self.neighbors.list_matching(|_| true).sample(rng, SUMMARY_COPY_COUNT) {
                    self.send_sections(Destination::Peer(peer), vec![section.clone()], pool);
                }
            }
        }
        // These sections only accompany others.
        let is_accompanying = |section: &Section| matches!(section, Section::Feedback(_) | Section::Suspects(_));
        if frame.event.is_some() || frame.repair.is_some() || !frame.sections.iter().all(is_accompanying) {
            self.send_copies(now, frame, pool, pacer);
        }
        extra_cost
    }

    fn send_copies(&mut self, now: Instant, mut frame: Frame, pool: &Pool, pacer: &Pacer) {
        let voters = pool.table.get_voters();
        let mut peers = self.neighbors.list_matching(|neighbor| !self.topology.is_crowded || neighbor.is_voter(voters));
        let first_turn = now + pacer.get_round_trip().mul_f64(FIRST_TURN_OFFSET);
        self.neighbors.sort_by_next_turn(&mut peers, first_turn, pacer.get_period());
        let section_count = frame.sections.len();
        let min_loss = if self.medium == Medium::Unicast { MIN_REPEATED_LOSS } else { MIN_HIGH_LOSS };
        let repeat_count = 1 + usize::from(!pacer.expects_repair() && pacer.loss.get_loss() > min_loss);
        for (peer, index) in peers.repeat(repeat_count).into_iter().zip(0..=u8::MAX) {
            frame.sections.truncate(section_count);
            frame.sections.extend(frame.event.is_some().then_some(Section::CopyIndex(index)));
            self.send_queue.push_copy(peer, frame.encode(&pool.table.epochs));
        }
    }

    /// Returns when the next hello, batch, pull or copy is due.
    pub fn poll_timeout(&self, pool: &Pool, pacer: &Pacer) -> Instant {
        let earliest_batch = self.send_queue.get_release_time().max(self.relay_drained_at.saturating_sub(RELAY_BURST));
        let batch =
            self.neighbors.peers.values().filter_map(|neighbor| neighbor.get_batch_time(self.max_frame_bytes)).min();
        [batch.map(|due| due.max(earliest_batch)), self.get_pull_time(pool, pacer), self.send_queue.poll_timeout()]
            .into_iter()
            .flatten()
            .fold(self.hellos.get_due_time(self.compute_hello_cost(pacer)), Instant::min)
    }

    pub fn poll_frame(
        &mut self,
        now: Instant,
        pool: &Pool,
        pacer: &mut Pacer,
        rng: &mut impl Rng,
    ) -> Option<(Destination, Vec<u8>)> {
        self.update_topology(now, pool, pacer, rng);
        self.update_pace(now, pacer);
        if now >= self.hellos.get_due_time(self.compute_hello_cost(pacer)) {
            let timeout = MISSED_HELLO_LIMIT * HelloSchedule::get_max_interval(self.compute_hello_cost(pacer));
            self.neighbors.remove_silent(now.saturating_sub(timeout), pool.table.get_voters());
            self.is_topology_stale = true;
            self.update_topology(now, pool, pacer, rng);
            self.hellos.record_sent(now);
            self.send_hello(Destination::Broadcast, pool);
        }
        if self.get_pull_time(pool, pacer).is_some_and(|due| due <= now) {
            self.send_pull(now, pool, pacer, rng);
        }
        // Events that wait here rather than in the transport are dropped once the neighbor turns out to hold them.
        if self.send_queue.is_idle(now) && self.relay_drained_at <= now + RELAY_BURST {
            self.send_batch(now, pool, pacer);
        }
        self.send_queue.poll_frame(now, pacer)
    }

    fn update_pace(&self, now: Instant, pacer: &mut Pacer) {
        let is_uncoded = self.max_frame_bytes < MIN_CODED_FRAME_BYTES && !self.topology.is_mesh && !self.is_follower();
        let Some(pace) = &mut pacer.unicast else { return };
        pace.is_uncoded = is_uncoded;
        let was_follower = pace.is_follower();
        if pace.set_role(self.topology, self.own_voter.is_some()) {
            // The events that it had to pull were not lost.
            if was_follower {
                pacer.loss = LossMeter::default();
            }
            pacer.update_rates(now);
        }
    }

    /// Returns whether this node is a non-voter that pulls whenever it gets no copies.
    fn is_follower(&self) -> bool {
        self.own_voter.is_none() && !self.topology.is_sparse
    }

    fn update_topology(&mut self, now: Instant, pool: &Pool, pacer: &Pacer, rng: &mut impl Rng) {
        if !std::mem::take(&mut self.is_topology_stale) && now - self.topology_at < ABSENCE_TIMEOUT {
            return;
        }
        self.topology_at = now;
        let timeout = ABSENCE_TIMEOUT + 2 * pacer.get_period();
        let get_verified_time = |voter| pool.table.get_chain(voter).and_then(|chain| chain.verified_at);
        if self.topology.is_sparse {
            self.neighbors.remove_bypassed_claims(|voter| Some(get_verified_time(voter)?.saturating_sub(timeout)));
        }
        let cutoff = self.puller.get_progress_time().saturating_sub(timeout);
        let is_present = |voter| get_verified_time(voter).max(Some(self.roster_at)) >= Some(cutoff);
        let topology = self.neighbors.compute_topology(pool.table.get_voters(), self.own_voter, is_present);
        if std::mem::replace(&mut self.topology, topology).is_mesh != topology.is_mesh && topology.is_sparse {
            self.hellos.restart_backoff();
        }
        let target_count = match self.medium {
            _ if !topology.is_sparse => 0,
            Medium::SharedUnicast => TARGET_COUNTS.1,
            _ => TARGET_COUNTS.0,
        };
        let cutoff = now.saturating_sub(HelloSchedule::get_max_interval(self.compute_hello_cost(pacer)));
        self.neighbors.select_targets(target_count, cutoff, rng);
    }

    /// Returns the interval at which hellos would use all of this node's airtime.
    fn compute_hello_cost(&self, pacer: &Pacer) -> Duration {
        pacer.channel.get_frame_interval(0.0) * self.neighbors.peers.len() as u32
    }

    fn send_hello(&mut self, destination: Destination, pool: &Pool) {
        let voter_neighbor_count = self.neighbors.peers.len().saturating_sub(self.topology.non_voter_count);
        let lacks_voters = voter_neighbor_count + usize::from(self.own_voter.is_some()) < pool.table.get_voters().len();
        let needs_reply = destination == Destination::Broadcast && lacks_voters && self.hellos.is_recently_restarted();
        let hello = Hello { voter: self.own_voter, needs_push: self.topology.is_mesh, needs_reply };
        self.send_sections(destination, vec![Section::Hello(hello)], pool);
    }

    /// Returns whether this node expects most of the events that it lacks from its pulls.
    fn is_fed_by_pulls(&self, pool: &Pool) -> bool {
        !self.topology.is_mesh && (self.topology.is_crowded && self.own_voter.is_none() || has_backlog(pool))
    }

    /// Returns the earliest time of a request. Requests wait for as long as pulls supply events.
    pub fn get_request_time(&self, pool: &Pool, pacer: &Pacer) -> Instant {
        if self.is_fed_by_pulls(pool) {
            self.puller.get_stall_time(pacer.get_answer_time())
        } else {
            Instant::default()
        }
    }

    fn get_pull_time(&self, pool: &Pool, pacer: &Pacer) -> Option<Instant> {
        let is_follower = self.is_follower() || self.is_fed_by_pulls(pool);
        if self.neighbors.peers.is_empty() || !(is_follower || self.topology.is_mesh) {
            return None;
        }
        self.puller.get_due_time(pacer.get_answer_time(), is_follower && self.is_waiting)
    }

    fn send_pull(&mut self, now: Instant, pool: &Pool, pacer: &Pacer, rng: &mut impl Rng) {
        let (voters, needs_push) = (pool.table.get_voters(), self.topology.is_mesh);
        let source = if needs_push {
            self.puller.rotate_source(&self.neighbors.list_matching(|_| true))
        } else {
            let copy_timeout = 2 * (pacer.get_period() + pacer.get_round_trip());
            let senders =
                self.neighbors.list_matching(|neighbor| neighbor.turn_at > Some(now.saturating_sub(copy_timeout)));
            if senders.len() as f64 >= MIN_DIRECT_FRACTION * voters.len() as f64 && !has_backlog(pool) {
                return self.puller.record_sent(now, copy_timeout / 2);
            }
            self.puller.select_source(&self.list_sources(now.saturating_sub(copy_timeout), voters, rng), rng)
        };
        let sequences = voters.iter().map(|&voter| pool.get_received_sequence(voter) as u8).collect();
        let pull = Section::Pull(Pull { epoch: pool.table.epoch, needs_push, sequences });
        let byte_count = source.map_or(0, |peer| self.send_sections(Destination::Peer(peer), vec![pull], pool));
        let (share, min_interval) =
            if needs_push { (PULL_SHARES.0, MIN_PULL_INTERVAL) } else { (PULL_SHARES.1, pacer.get_answer_time()) };
        self.puller
            .record_sent(now, pacer.channel.get_frame_interval(byte_count as f64).div_f64(share).max(min_interval));
    }

    /// Lists either the voters or the non-voters, preferably those heard since `cutoff`. On a shared channel only the
    /// voters have the airtime to answer.
    fn list_sources(&self, cutoff: Instant, voters: &[VoterId], rng: &mut impl Rng) -> Vec<PeerId> {
        let non_voter_count = self.topology.non_voter_count;
        let voter_count = self.neighbors.peers.len().saturating_sub(non_voter_count);
        let is_voter_drawn = self.medium == Medium::SharedUnicast
            || self.own_voter.is_some()
            || rng.random::<f64>() * (non_voter_count as f64) < PULLERS_PER_VOTER * voter_count as f64;
        let mut sources =
            self.neighbors.list_matching(|neighbor| neighbor.is_voter(voters) == (is_voter_drawn && voter_count > 0));
        let is_present = |peer: &PeerId| self.neighbors.peers[peer].heard_at > cutoff;
        // The members of a crowd hear only their sources.
        if (self.own_voter.is_some() || !self.topology.is_crowded) && sources.iter().any(is_present) {
            sources.retain(is_present);
        }
        sources
    }

    /// Sends one frame of answers or relayed events, if one is due.
    fn send_batch(&mut self, now: Instant, pool: &Pool, pacer: &Pacer) {
        let max_bytes = self.max_frame_bytes;
        let is_due = |neighbor: &Neighbor| neighbor.get_batch_time(max_bytes).is_some_and(|due| due <= now);
        // In a crowd a voter that waits among the joiners would hold up all of them. A joiner's requests come last,
        // because what it pulls verifies at once and what it requests may not.
        let is_joiner = |neighbor: &Neighbor| self.topology.is_crowded && !neighbor.is_voter(pool.table.get_voters());
        let is_answer = |neighbor: &Neighbor| {
            neighbor.get_answer_time().is_some_and(|due| due <= now)
                && !(is_joiner(neighbor) && neighbor.relay_queue.get_due_time(max_bytes).is_some_and(|due| due <= now))
        };
        let due = self.neighbors.peers.iter_mut().filter(|(_, neighbor)| is_due(neighbor));
        let next = due.min_by_key(|(peer, neighbor)| {
            (is_joiner(neighbor).then(|| is_answer(neighbor)), **peer <= self.batch_peer)
        });
        let Some((&peer, neighbor)) = next else { return };
        let is_answer = is_answer(neighbor);
        let sections = if is_answer {
            neighbor.responder.take_sections(max_bytes.saturating_sub(Frame::HEADER_BYTES), now)
        } else {
            neighbor.relay_queue.take_batch(now, max_bytes)
        };
        let max_share = if self.medium == Medium::Unicast { MAX_RELAY_SHARES.0 } else { MAX_RELAY_SHARES.1 };
        let cost = pacer.channel.get_frame_interval(codec::get_encoded_size(&sections) as f64);
        if is_answer {
            let drained_at = neighbor.answer_allowed_at.max(now.saturating_sub(RELAY_BURST));
            neighbor.answer_allowed_at = drained_at + cost.div_f64(MAX_ANSWER_SHARE);
        }
        (self.batch_peer, self.relay_drained_at) = (peer, self.relay_drained_at.max(now) + cost.div_f64(max_share));
        self.send_sections(Destination::Peer(peer), sections, pool);
    }

    /// Queues a frame, and returns its length.
    fn send_sections(&mut self, destination: Destination, sections: Vec<Section>, pool: &Pool) -> usize {
        let bytes = Frame { sections, ..Frame::default() }.encode(&pool.table.epochs);
        let byte_count = bytes.len();
        self.send_queue.push_frame(destination, bytes);
        byte_count
    }
}

fn has_backlog(pool: &Pool) -> bool {
    pool.missing.gaps.len() > MAX_REQUESTED_GAPS
}
