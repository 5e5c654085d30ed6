//! The interface between dissemination and the engine.

mod bridging;
mod history;
mod overheard;
mod receive;
mod relaying;
mod repeats;
mod requests;
mod restart;
mod transmit;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use huddle_types::{
    ChannelEstimate, Epoch, Event, EventId, EventRef, ForkProof, Frontier, GroupId, Instant, Medium, PeerId, Roster,
    Verifier, VoterId,
};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::GossipStatistics;
use crate::budget::RecoveryBudget;
use crate::coding::{Coder, RepairPlan};
use crate::collisions::Collisions;
use crate::pacer::Pacer;
use crate::pool::Pool;
use crate::responder::Responder;
use crate::subscription::{Relay, Subscriber};
use crate::unicast::{Unicast, UnicastPace};
use crate::wire::{EpochTable, Frame, ParentHint};
use bridging::Bridge;
use history::FrameHistory;

/// How long the frontier must stand still, while peers are far ahead, before a node counts as behind.
const BEHIND_TIMEOUT: Duration = Duration::from_millis(1500);
const OUT_OF_RANGE_TIMEOUT: Duration = Duration::from_secs(25);

/// The fixed settings of a [`Gossip`].
#[derive(Debug, Clone, Copy)]
pub struct GossipConfig {
    /// The group whose events are disseminated.
    pub group: GroupId,
    /// How frames reach other members.
    pub medium: Medium,
    /// The longest frame that takes one datagram. Only a single longer event makes a longer frame.
    pub max_frame_bytes: usize,
    /// Seeds the phase, the coding coefficients and the choice of peers.
    pub seed: u64,
}

/// One member's side of event dissemination in one group. It does no I/O.
///
/// Call [`Self::restore`] first. After each [`Self::handle_frame`], and at [`Self::poll_timeout`]:
///
/// 1. Drain [`Self::poll_event`] and [`Self::poll_fork_proof`].
/// 2. Update [`Self::set_active`] and [`Self::set_waiting`].
/// 3. If [`Self::is_turn_due`], sign and sync an event and pass it to [`Self::publish_event`].
/// 4. Drain [`Self::poll_frame`].
pub struct Gossip {
    config: GossipConfig,
    rng: ChaCha8Rng,
    own_voter: Option<VoterId>,
    /// The id under which this node answers requests. It outlasts the node's term in the roster.
    serving_voter: Option<VoterId>,
    /// Its earlier ids, by which members in earlier epochs still address it.
    former_voters: Vec<VoterId>,
    pool: Pool,
    coder: Coder,
    pacer: Pacer,
    responder: Responder,
    subscriber: Subscriber,
    relay: Relay,
    bridge: Bridge,
    collisions: Collisions,
    budget: RecoveryBudget,
    /// `None` on a broadcast medium.
    unicast: Option<Unicast>,
    history: FrameHistory,
    events: VecDeque<Arc<Event>>,
    fork_proofs: VecDeque<ForkProof>,
    /// The frame of the own event that was just published.
    turn_frame: Option<Frame>,
    /// The last own event that was sent again because nobody cited it.
    repeated_event: Option<EventId>,
    /// The symbols of this turn that did not fit in its frame.
    unsent_repair: Option<RepairPlan>,
    /// Until this time, retransmitted events earn repair data like new ones.
    restart_repair_until: Instant,
    is_active: bool,
    is_waiting: bool,
    /// Whether the next turn is now, because this node wakes a quiet group.
    is_waking: bool,
    last_event_at: Option<Instant>,
    frontier_moved_at: Instant,
    restored_at: Instant,
    /// Requests wait until this time, unless they can ride on a turn's frame.
    request_allowed_at: Instant,
    is_catching_up: bool,
    next_summary_at: Instant,
    summary_sent_at: Instant,
    summary_heard_at: Instant,
    /// The earlier epoch that the next summary covers, because its requester has not finished it.
    summary_epoch: Option<Epoch>,
    /// When this node last received a new event or probed for one, and how many probes found nothing since.
    probe: (Instant, u32),
    /// From 0 to 1. It spreads the probes of members that stalled at the same moment.
    probe_jitter: f64,
    statistics: GossipStatistics,
}

impl Gossip {
    /// Creates an instance that knows no roster and only buffers what it overhears.
    pub fn new(config: GossipConfig, verifier: Arc<dyn Verifier>, channel: ChannelEstimate, now: Instant) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        let mut pacer = Pacer::new(now, channel, rng.random());
        pacer.unicast = (config.medium != Medium::Broadcast).then(|| UnicastPace::new(now, config.medium));
        Self {
            config,
            own_voter: None,
            serving_voter: None,
            former_voters: Vec::new(),
            pool: Pool::new(config.group, verifier),
            coder: Coder::default(),
            pacer,
            responder: Responder::default(),
            subscriber: Subscriber::default(),
            relay: Relay::default(),
            bridge: Bridge::default(),
            collisions: Collisions::default(),
            budget: RecoveryBudget::default(),
            unicast: (config.medium != Medium::Broadcast).then(|| Unicast::new(config.medium, config.max_frame_bytes)),
            history: FrameHistory::default(),
            events: VecDeque::new(),
            fork_proofs: VecDeque::new(),
            turn_frame: None,
            repeated_event: None,
            unsent_repair: None,
            restart_repair_until: now,
            is_active: false,
            is_waiting: false,
            is_waking: false,
            last_event_at: None,
            frontier_moved_at: now,
            restored_at: now,
            request_allowed_at: now,
            is_catching_up: false,
            next_summary_at: now,
            summary_sent_at: now,
            summary_heard_at: now,
            summary_epoch: None,
            probe: (now, 0),
            probe_jitter: rng.random(),
            statistics: GossipStatistics::default(),
            rng,
        }
    }

    /// Starts again from a checkpoint, and processes the frames of the last seconds again. `anchors` come from
    /// [`Self::export_anchors`] on any node and need not be trusted; without them the first events cost more airtime.
    pub fn restore(
        &mut self,
        now: Instant,
        roster: &Roster,
        next_roster: Option<&Roster>,
        frontier: &Frontier,
        anchors: &[u8],
    ) {
        self.pool.clear();
        self.restored_at = now;
        self.coder = Coder::default();
        self.events.clear();
        self.pool.table.set_roster(roster);
        if let Err(error) = self.pool.table.import_anchors(anchors, frontier) {
            tracing::debug!(%error, byte_count = anchors.len(), "starting without anchors");
        }
        next_roster.into_iter().for_each(|next_roster| self.pool.table.add_roster(next_roster));
        self.set_frontier(now, frontier);
        self.history.mark_all_unread();
        if let Some(unicast) = &mut self.unicast {
            unicast.handle_restore(now);
        }
        self.set_roster(now, roster, None);
        // What this node could not read before is not loss.
        self.pacer.loss.forget_losses();
        // No further repair data covers what is still missing, and reporting that lag would widen every member's coding
        // window beyond what the next returning member has overheard.
        for gap in self.pool.missing.gaps.values_mut().filter(|gap| now - gap.expected_at > 2 * self.pool.period) {
            (gap.request_count, gap.updated_at, gap.expected_at) = (1, gap.expected_at, Instant::default());
        }
        // The group has moved on during the transfer, but most of its events are held and wait for these gaps.
        if !self.pool.missing.gaps.is_empty() {
            self.frontier_moved_at = now + 2 * BEHIND_TIMEOUT;
        }
        let (verified_count, gap_count) = (self.events.len(), self.pool.missing.gaps.len());
        tracing::debug!(verified_count, gap_count, "replayed the buffered frames");
    }

    /// Starts the epoch of `roster`, in which this node votes as `own_voter`.
    pub fn set_roster(&mut self, now: Instant, roster: &Roster, own_voter: Option<VoterId>) {
        self.pool.table.set_roster(roster);
        self.pool.peers.retain_voters(|voter| self.pool.table.get_chain(voter).is_some());
        self.pool.forks.retain_voters(|voter| self.pool.table.get_chain(voter).is_some());
        self.subscriber.retain_voters(|voter| self.pool.table.get_chain(voter).is_some());
        self.pacer.is_voter = own_voter.is_some();
        self.pacer.set_voters(now, self.pool.table.get_voters());
        if own_voter != self.own_voter {
            self.pacer.set_phase(now, self.rng.random());
        }
        self.own_voter = own_voter;
        if let Some(unicast) = &mut self.unicast {
            unicast.set_roster(now, own_voter);
        }
        self.budget.total_drained_at.take_if(|_| own_voter.is_none());
        let previous_voter = own_voter.and_then(|voter| self.serving_voter.replace(voter));
        self.former_voters.extend(previous_voter.filter(|_| previous_voter != own_voter));
        self.former_voters.retain(|&voter| self.pool.table.get_chain(voter).is_some());
        self.replay_unread_frames();
    }

    /// Announces the next epoch's roster, so that frames of members who reach it first can be read.
    pub fn add_next_roster(&mut self, roster: &Roster) {
        self.pool.table.add_roster(roster);
        self.replay_unread_frames();
    }

    /// Records the frontier after a block. Events up to it are no longer sought.
    pub fn set_frontier(&mut self, now: Instant, frontier: &Frontier) {
        self.pool.table.set_frontier(frontier);
        self.pool.remove_obsolete(now);
        // An ordered event is still an unknown for as long as peers cover it.
        let margin = self.pool.get_max_gap();
        self.coder.remove_unknowns(|EventId { voter, sequence }| {
            self.pool.table.get_chain(voter).is_none_or(|chain| sequence.saturating_add(margin) < chain.complete)
        });
        self.frontier_moved_at = now;
    }

    /// Drops the events that are well below the `frontier` of a certified checkpoint.
    pub fn prune(&mut self, frontier: &Frontier) {
        self.pool.table.prune(frontier, self.pool.get_max_gap());
    }

    /// Describes the last events up to the `frontier` of the block that just ended, for [`Self::restore`].
    pub fn export_anchors(&self, frontier: &Frontier) -> Vec<u8> {
        self.pool.table.export_anchors(frontier)
    }

    /// Adds an event from this node's own store, after its parents.
    pub fn insert_stored_event(&mut self, now: Instant, event: Arc<Event>) {
        if self.pool.table.find_record(&event.to_ref()).is_none_or(|record| record.event.is_none()) {
            let compact = self.pool.table.encode_in_present_epoch(&event);
            self.pool.insert_trusted(now, event, compact);
            self.drain_outputs(now);
        }
    }

    /// Delivers an event again, or seeks it. The search times out, so repeat the call while the event is needed.
    pub fn request_event(&mut self, now: Instant, event: EventRef) {
        match self.pool.table.find_record(&event).and_then(|record| record.event.clone()) {
            Some(held) => self.events.push_back(held),
            None => self.pool.request_event(now, ParentHint { id: event.id, hash_prefix: event.hash.0.to_vec() }),
        }
    }

    /// Returns the next verified event. Its parents came first, unless it arrived with whole hashes.
    pub fn poll_event(&mut self) -> Option<Arc<Event>> {
        self.events.pop_front()
    }

    /// Returns the next proof of a fork; at most one per voter.
    pub fn poll_fork_proof(&mut self) -> Option<ForkProof> {
        self.fork_proofs.pop_front()
    }

    /// Updates the estimate from which the period is derived.
    pub fn set_channel(&mut self, channel: ChannelEstimate) {
        self.pacer.channel = self.unicast.as_ref().map_or(channel, |unicast| unicast.apply_share(channel, &self.pool));
    }

    /// Sets whether this node has a reason to create an event at its next turn.
    pub fn set_active(&mut self, now: Instant, is_active: bool) {
        if is_active && !self.is_active {
            self.pacer.skip_past_turns(now);
            let quiet_interval = 2 * self.pacer.get_period();
            self.is_waking = self.last_event_at.is_none_or(|at| now - at > quiet_interval);
        }
        self.is_active = is_active;
        self.unicast.iter_mut().for_each(|unicast| unicast.is_active = is_active);
    }

    /// Sets whether this node waits for something to be ordered, and so probes its peers when events stop arriving.
    pub fn set_waiting(&mut self, now: Instant, is_waiting: bool) {
        if is_waiting && !self.is_waiting {
            self.probe = (now, 0);
        }
        self.is_waiting = is_waiting;
        if let Some(unicast) = &mut self.unicast {
            unicast.set_waiting(now, is_waiting);
        }
    }

    /// Returns whether this node should create an event now.
    pub fn is_turn_due(&self, now: Instant) -> bool {
        self.is_active && self.turn_frame.is_none() && (self.is_waking || now >= self.pacer.get_next_turn())
    }

    /// Sets whether this node is fetching a checkpoint. It then requests no events, unless the group waits for it.
    pub fn set_catching_up(&mut self, is_catching_up: bool) {
        self.is_catching_up = is_catching_up;
        self.unicast.iter_mut().for_each(|unicast| unicast.is_catching_up = is_catching_up);
    }

    /// Returns whether this voter takes turns that no other voter cites in time, as when its frames wait for the channel.
    pub fn is_own_event_delayed(&self, now: Instant) -> bool {
        self.is_active && self.pool.table.get_voters().len() > 1 && self.pacer.find_overdue_event(now).is_some()
    }

    /// Returns whether a checkpoint is probably cheaper than the missing events. Peers can fake the evidence.
    pub fn is_behind(&self, now: Instant) -> bool {
        now - self.frontier_moved_at > BEHIND_TIMEOUT && self.is_group_far_ahead(now)
    }

    /// Returns whether this node verifies events about as fast as they arrive.
    pub fn is_following(&self, now: Instant) -> bool {
        // A member that hears few voters or none has no backlog to show for it. Peers can fake these signs, so they expire.
        let is_out_of_range = self.unicast.is_none()
            && now - self.restored_at < OUT_OF_RANGE_TIMEOUT
            && (2 * self.count_voters_with_old_gaps(now, BEHIND_TIMEOUT) > self.pool.table.get_voters().len()
                || self.history.is_mostly_unread()
                || self.pacer.neighborhood.hears_only_listeners(now));
        !self.pool.table.has_backlog() && !self.is_group_far_ahead(now) && !is_out_of_range
    }

    /// Returns whether the voters in range keep creating events that this node cannot verify yet.
    pub fn is_lagging(&self, now: Instant) -> bool {
        self.pool.table.has_backlog() && self.pacer.neighborhood.is_group_advancing(now)
    }

    /// Returns whether a peer has just named an event or an epoch that is too far ahead to replay.
    pub fn is_group_far_ahead(&self, now: Instant) -> bool {
        self.pool.far_ahead_at.is_some_and(|at| now - at < BEHIND_TIMEOUT)
            && !self.pool.table.is_level_with_majority(now.saturating_sub(BEHIND_TIMEOUT))
    }

    /// Makes [`Self::count_fresh_senders`] consider only the events that arrive from `now` on.
    pub fn start_freshness_check(&mut self, now: Instant) {
        self.pool.fresh_since = now;
    }

    /// Returns how many distinct peers have sent a new event of their own that is ordered by now.
    pub fn count_fresh_senders(&self) -> usize {
        let chains = self.pool.table.get_voters().iter().filter_map(|&voter| self.pool.table.get_chain(voter));
        let ordered = chains.filter_map(|chain| chain.first_fresh.filter(|event| event.sequence <= chain.ordered));
        let fresh = ordered.filter(|event| event.received_at >= self.pool.fresh_since);
        fresh.map(|event| event.peer).collect::<BTreeSet<_>>().len()
    }

    /// Returns when `voter` last had an event verified or was heard directly.
    pub fn get_last_heard(&self, voter: VoterId) -> Option<Instant> {
        self.pool.table.get_chain(voter)?.verified_at.max(self.pool.peers.get_heard_at(voter))
    }

    /// Returns the address of `voter` and when it was last heard, if it has ever been in range.
    pub fn find_neighbor(&self, voter: VoterId) -> Option<(PeerId, Instant)> {
        self.pool.peers.get_peer(voter).zip(self.pool.peers.get_heard_at(voter))
    }

    /// Returns how many present and retired voters this node keeps state for.
    pub fn count_tracked_voters(&self) -> usize {
        self.pool.table.count_chains()
    }

    /// Returns the interval between this node's turns.
    pub fn get_period(&self) -> Duration {
        self.pacer.get_period()
    }

    /// Returns the measured time from an own event to the first event that cites it.
    pub fn get_round_trip(&self) -> Duration {
        self.pacer.get_round_trip()
    }

    /// Returns the context with which to parse and encode frames.
    pub fn get_epochs(&self) -> &EpochTable {
        &self.pool.table.epochs
    }

    /// Returns the traffic and drop counters.
    pub fn get_statistics(&self) -> GossipStatistics {
        self.statistics
    }
}
