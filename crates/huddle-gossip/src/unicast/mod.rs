//! Dissemination on media with one receiver per frame.
//!
//! A turn's frame is copied to the neighbors, first to those that speak next. Where copies would cost too much airtime or
//! do not reach, nodes pull the events instead. [`Route`] lists the cases.

mod answers;
mod cost;
mod difference;
mod hellos;
mod neighbors;
mod pace;
mod puller;
mod pulls;
mod relay;
mod requests;
mod route;
mod send_queue;
mod sources;

use std::sync::Arc;
use std::time::Duration;

use huddle_types::{ChannelEstimate, Destination, EventId, Instant, Medium, PeerId, VoterId};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::pacer::Pacer;
use crate::pool::Pool;
use crate::wire::{Answer, Frame, Hello, Section};

use hellos::HelloSchedule;
use neighbors::{MIN_DIRECT_FRACTION, Neighbor, Neighbors, Topology};
pub(crate) use pace::UnicastPace;
use puller::Puller;
use relay::RelayedEvent;
use requests::split_request;
use route::Route;
use send_queue::{FrameClass, SendQueue};

/// The first copy goes to the neighbor whose turn is heard this many round trips later. Earlier turns cannot cite the
/// event. The measured round trip includes this offset, so a value near 1 would make it grow without bound.
const FIRST_TURN_OFFSET: f64 = 0.55;
/// A shorter frame has no room for a repair symbol beside its event.
const MIN_CODED_FRAME_BYTES: usize = 300;
/// From this loss on, even a first request goes to several holders.
const MIN_HIGH_LOSS: f64 = 0.3;
/// A voter is absent once this long and two periods have passed between its last event and that of another.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// In a crowd the voters use this multiple of the usual share of their own links.
const CROWDED_LINK_FACTOR: f64 = 1.7;
/// A neighbor that is not a voter is dropped after this many of the longest hello intervals without a frame.
const MISSED_HELLO_LIMIT: u32 = 3;
/// The number of neighbors that get a summary which is not part of a turn, on own links and on a shared channel.
const SUMMARY_COPY_COUNTS: (usize, usize) = (6, 2);

/// The number of neighbors to which a node pushes events.
const TARGET_COUNT: usize = 6;
/// The fraction of a node's airtime that the frame overhead of pushed batches takes, which sets their interval.
const PUSH_OVERHEAD_SHARE: f64 = 0.25;
const INITIAL_EVENT_BYTES: f64 = 90.0;
/// The means over events cover one event of each voter, and at least this many.
const MIN_AVERAGED_EVENTS: usize = 8;

pub(crate) struct Unicast {
    medium: Medium,
    max_frame_bytes: usize,
    own_voter: Option<VoterId>,
    neighbors: Neighbors,
    topology: Topology,
    route: Route,
    voter_count: usize,
    /// Whether a neighbor's role has changed since `topology` and the targets were derived.
    is_topology_stale: bool,
    topology_at: Instant,
    /// When the present epoch started.
    roster_at: Instant,
    hellos: HelloSchedule,
    puller: Puller,
    /// The neighbor from which this node expects events, and its last reported period. `None` for the hub itself.
    source: Option<PeerId>,
    source_period: Option<Duration>,
    /// The receiver of the last pull, and whether it was drawn to check that the hub withholds nothing.
    exchange_peer: Option<PeerId>,
    is_testing_source: bool,
    pull_allowed_at: Instant,
    /// When this node last learned that it lacks events, other than by a gap.
    notified_at: Instant,
    /// When it last verified or created an event.
    event_at: Instant,
    /// The last own event, until an answer shows that the hub has it, and how many more pulls carry it.
    unacknowledged_event: Option<(Vec<u8>, u32)>,
    /// When the last pull was answered, and how long it had waited.
    answer_delay: (Instant, Duration),
    /// When a pull beyond its sender's limit may next be answered.
    excess_allowed_at: Instant,
    /// When this node last asked a puller for other voters' events.
    reversed_at: Instant,
    /// Moving averages over the verified events: their size, and whether their creator sends this node copies.
    mean_event_bytes: f64,
    copied_fraction: f64,
    /// Since when this node has waited for an ordering.
    waiting_since: Option<Instant>,
    /// Whether it creates an event at its next turn.
    pub is_active: bool,
    pub is_catching_up: bool,
    /// When the relayed events so far fit within their airtime.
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
            route: Route::Direct,
            voter_count: 1,
            source: None,
            source_period: None,
            exchange_peer: None,
            is_testing_source: false,
            pull_allowed_at: Instant::default(),
            notified_at: Instant::default(),
            event_at: Instant::default(),
            unacknowledged_event: None,
            answer_delay: Default::default(),
            excess_allowed_at: Instant::default(),
            reversed_at: Instant::default(),
            mean_event_bytes: INITIAL_EVENT_BYTES,
            copied_fraction: MIN_DIRECT_FRACTION,
            waiting_since: None,
            is_active: false,
            is_catching_up: false,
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
        (self.notified_at, self.puller.progress_at) = (now, now);
        self.puller.end_exchange(Instant::default());
    }

    pub fn set_waiting(&mut self, now: Instant, is_waiting: bool) {
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now));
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
        let factor = match self.medium {
            Medium::SharedUnicast => self.count_channel_users(pool).recip(),
            _ if self.topology.is_crowded && self.own_voter.is_some() => CROWDED_LINK_FACTOR,
            _ => 1.0,
        };
        ChannelEstimate { airtime_share: channel.airtime_share * factor, ..channel }
    }

    /// Returns the number of members, each of which has an equal share of a shared channel.
    fn count_channel_users(&self, pool: &Pool) -> f64 {
        let voter_count = pool.table.get_voters().len().max(1);
        let local_count = self.neighbors.peers.len() + 1;
        let non_voter_count = self.topology.non_voter_count + usize::from(self.own_voter.is_none());
        // Beyond the neighbors in a mesh, non-voters are about as common as among them.
        let hidden_count = voter_count.saturating_sub(local_count.saturating_sub(non_voter_count));
        (voter_count + non_voter_count) as f64 + (hidden_count * non_voter_count) as f64 / local_count as f64
    }

    /// Returns whether each repair symbol takes a frame of its own.
    pub fn has_small_frames(&self) -> bool {
        self.max_frame_bytes < MIN_CODED_FRAME_BYTES
    }

    /// In a mesh the neighbors lag too far behind each other for one coding window, and redundant relays cover the
    /// loss. On its own link, a node with long events leaves the repair to nodes with room on theirs.
    pub fn should_send_repair(&self, pacer: &Pacer) -> bool {
        self.route == Route::Direct
            && pacer.expects_repair()
            && (self.medium != Medium::Unicast || !pacer.is_above_share())
    }

    /// Records a frame of `byte_count` bytes from `peer`. `sections` is empty if the frame is unreadable. Returns
    /// what to pass to [`Self::handle_answer`] once the frame is processed.
    pub fn record_frame(
        &mut self,
        now: Instant,
        peer: PeerId,
        sections: &[Section],
        byte_count: usize,
        pacer: &Pacer,
    ) -> Option<Answer> {
        self.is_topology_stale |= !self.neighbors.peers.contains_key(&peer);
        let neighbor = self.neighbors.record_frame(now, peer)?;
        match *sections.last()? {
            Section::Answer(answer) => return Some(answer),
            Section::CopyIndex(index) => {
                neighbor.turn_at =
                    Some(now.saturating_sub(self.send_queue.compute_airtime(byte_count, pacer) * index.into()))
            }
            _ => {}
        }
        None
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

    /// Records another voter's verified event, and queues it for the neighbors to which this node pushes.
    pub fn relay_event(&mut self, now: Instant, id: EventId, compact: &Arc<[u8]>, pacer: &mut Pacer) {
        pacer.unicast.iter_mut().for_each(|pace| pace.verified_count = pace.verified_count.saturating_add(1));
        self.puller.progress_at = self.puller.progress_at.max(now);
        self.record_event(now, compact.len(), pacer);
        let cutoff = now.saturating_sub(4 * pacer.get_period() + pacer.get_answer_time());
        let is_creator = |neighbor: &&Neighbor| neighbor.voter == Some(id.voter);
        let is_copied =
            self.neighbors.peers.values().filter(is_creator).any(|neighbor| neighbor.turn_at > Some(cutoff));
        self.copied_fraction += self.get_event_weight() * (f64::from(is_copied) - self.copied_fraction);
        if !self.topology.is_sparse {
            return;
        }
        let target_count = self.neighbors.peers.values().filter(|neighbor| neighbor.is_target).count();
        let due_at = now + pacer.channel.get_frame_interval(0.0).mul_f64(target_count as f64 / PUSH_OVERHEAD_SHARE);
        for neighbor in self.neighbors.peers.values_mut().filter(|neighbor| neighbor.is_target) {
            if neighbor.voter != Some(id.voter) {
                neighbor.relay_queue.push_event(RelayedEvent { id, compact: compact.clone(), due_at });
            }
        }
    }

    /// Records a new event, own or verified, whose compact form has `byte_count` bytes.
    pub fn record_event(&mut self, now: Instant, byte_count: usize, pacer: &Pacer) {
        if now - self.event_at > self.get_active_duration(pacer) * 2 / 3 {
            let pullers = self.neighbors.peers.values_mut().filter(|neighbor| neighbor.pulled_at > Some(self.event_at));
            pullers.for_each(|neighbor| neighbor.notification_count = 0);
        }
        self.event_at = self.event_at.max(now);
        self.mean_event_bytes += self.get_event_weight() * (byte_count as f64 - self.mean_event_bytes);
    }

    fn get_event_weight(&self) -> f64 {
        (self.voter_count.max(MIN_AVERAGED_EVENTS) as f64).recip()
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
        let mut extra_cost = Duration::ZERO;
        let is_selective = |section: &mut Section| matches!(section, Section::Request(_) | Section::Summary(_));
        for section in frame.sections.extract_if(.., is_selective) {
            if let Section::Request(request) = section {
                let source = self.source.filter(|_| self.is_fed_by_pulls(pool));
                // A pull does what a probe would.
                if source.is_some() && request.ranges.is_empty() && !self.is_starved(now, pool, pacer) {
                    continue;
                }
                for (index, (peer, part)) in
                    split_request(request, source, pacer.loss.get_loss() > MIN_HIGH_LOSS, &self.neighbors, pool, rng)
                        .into_iter()
                        .enumerate()
                {
                    let byte_count = self.send_sections(
                        Destination::Peer(peer),
                        FrameClass::Extra,
                        vec![Section::Request(part)],
                        pool,
                    );
                    extra_cost += pacer.channel.get_frame_interval(byte_count as f64) * u32::from(index > 0);
                }
            } else {
                let copy_count =
                    if self.medium == Medium::Unicast { SUMMARY_COPY_COUNTS.0 } else { SUMMARY_COPY_COUNTS.1 };
                for &peer in self.neighbors.list_matching(|_| true).sample(rng, copy_count) {
                    self.send_sections(Destination::Peer(peer), FrameClass::Extra, vec![section.clone()], pool);
                }
            }
        }
        // These sections only accompany others.
        let is_accompanying = |section: &Section| matches!(section, Section::Feedback(_) | Section::Suspects(_));
        if self.route == Route::Hub
            && frame.event.is_some()
            && frame.sections.iter().all(is_accompanying)
            && !self.is_censored(now, pool, pacer)
        {
            self.send_to_hub(now, frame.event, pool, pacer, rng);
        } else if frame.event.is_some() || frame.repair.is_some() || !frame.sections.iter().all(is_accompanying) {
            let is_split = self.has_small_frames() && frame.event.is_some();
            let repair = frame.repair.take_if(|_| is_split).map(|repair| Frame {
                status: frame.status,
                repair: Some(repair),
                ..Frame::default()
            });
            [frame].into_iter().chain(repair).for_each(|frame| self.send_copies(now, frame, pool, pacer));
        }
        extra_cost
    }

    /// Returns whether `neighbor` gets a copy of a frame for all members.
    fn is_copied(&self, neighbor: &Neighbor, pool: &Pool) -> bool {
        !self.topology.is_crowded || neighbor.is_voter(pool.table.get_voters())
    }

    fn send_copies(&mut self, now: Instant, mut frame: Frame, pool: &Pool, pacer: &Pacer) {
        let mut peers = self.neighbors.list_matching(|neighbor| self.is_copied(neighbor, pool));
        let first_turn = now + pacer.get_round_trip().mul_f64(FIRST_TURN_OFFSET);
        self.neighbors.sort_by_next_turn(&mut peers, first_turn, pacer.get_period());
        let section_count = frame.sections.len();
        for (peer, index) in peers.into_iter().zip(0..=u8::MAX) {
            frame.sections.truncate(section_count);
            frame.sections.extend(frame.event.is_some().then_some(Section::CopyIndex(index)));
            self.send_queue.push_frame(Destination::Peer(peer), FrameClass::Copy, frame.encode(&pool.table.epochs));
        }
    }

    /// Returns when the next hello, batch, pull or copy is due.
    pub fn poll_timeout(&self, pool: &Pool, pacer: &Pacer) -> Instant {
        [self.get_answer_time(pacer), self.get_pull_time(pool, pacer), self.send_queue.poll_timeout()]
            .into_iter()
            .flatten()
            .fold(self.hellos.get_due_time(self.compute_hello_cost(pacer)), Instant::min)
    }

    /// Updates the topology, the route and the period, on which the times of requests depend.
    pub fn update_route(&mut self, now: Instant, pool: &Pool, pacer: &mut Pacer, rng: &mut impl Rng) {
        self.update_topology(now, pool, pacer, rng);
        self.update_pace(now, pool, pacer);
    }

    pub fn poll_frame(
        &mut self,
        now: Instant,
        pool: &Pool,
        pacer: &mut Pacer,
        rng: &mut impl Rng,
    ) -> Option<(Destination, Vec<u8>)> {
        if now >= self.hellos.get_due_time(self.compute_hello_cost(pacer)) {
            let timeout = MISSED_HELLO_LIMIT * HelloSchedule::get_max_interval(self.compute_hello_cost(pacer));
            self.neighbors.remove_silent(now.saturating_sub(timeout), pool.table.get_voters());
            self.is_topology_stale = true;
            self.hellos.record_sent(now);
            self.send_hello(Destination::Broadcast, pool);
        }
        self.poll_pull(now, pool, pacer, rng);
        self.update_turn_delay(now, pacer);
        self.send_answers(now, pool, pacer);
        self.send_queue.poll_frame(now, pacer)
    }

    fn update_topology(&mut self, now: Instant, pool: &Pool, pacer: &Pacer, rng: &mut impl Rng) {
        if !std::mem::take(&mut self.is_topology_stale) && now - self.topology_at < ABSENCE_TIMEOUT {
            return;
        }
        (self.topology_at, self.voter_count) = (now, pool.table.get_voters().len().max(1));
        let timeout = ABSENCE_TIMEOUT + 2 * pacer.get_period();
        let get_verified_time = |voter| pool.table.get_chain(voter).and_then(|chain| chain.verified_at);
        if self.topology.is_sparse {
            self.neighbors.remove_bypassed_claims(|voter| Some(get_verified_time(voter)?.saturating_sub(timeout)));
        }
        let cutoff = self.puller.progress_at.saturating_sub(timeout);
        let is_present = |voter| get_verified_time(voter).max(Some(self.roster_at)) >= Some(cutoff);
        let topology = self.neighbors.compute_topology(pool.table.get_voters(), self.own_voter, is_present);
        if std::mem::replace(&mut self.topology, topology).is_mesh != topology.is_mesh && topology.is_sparse {
            self.hellos.restart_backoff();
        }
        self.route = self.select_route(pool, pacer);
        if self.route == Route::Hub {
            self.select_hub(now, pool);
        } else {
            self.unacknowledged_event = None;
        }
        let target_count = if topology.is_sparse { TARGET_COUNT } else { 0 };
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
        let hello = Hello { voter: self.own_voter, needs_push: self.route == Route::PushedMesh, needs_reply };
        self.send_sections(destination, FrameClass::Extra, vec![Section::Hello(hello)], pool);
    }

    /// Queues a frame, and returns its length.
    fn send_sections(
        &mut self,
        destination: Destination,
        class: FrameClass,
        sections: Vec<Section>,
        pool: &Pool,
    ) -> usize {
        let bytes = Frame { sections, ..Frame::default() }.encode(&pool.table.epochs);
        let byte_count = bytes.len();
        self.send_queue.push_frame(destination, class, bytes);
        byte_count
    }
}
