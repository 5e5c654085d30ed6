//! When this voter speaks, and how much repair data it adds.
//!
//! Every voter speaks once per period at a phase of its own, so the order of speakers is stable, which early release
//! relies on. Voters derive the same period and repair rate from each other's [`Feedback`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_types::{ChannelEstimate, EventId, Instant, PeerId, VoterId};

use crate::coding::RepairPlan;
use crate::lags::PeerLags;
use crate::wire::{Feedback, Frame, Repair};

const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(150);
const MAX_ROUND_TRIP: Duration = Duration::from_secs(3);
const ROUND_TRIP_SAMPLE_COUNT: usize = 64;
/// How far the round trip can be above its shortest sample.
const MAX_JITTER_FACTOR: f64 = 1.5;
/// Each turn costs a disk sync and a wake-up of every member, however fast the channel is.
const MIN_PERIOD: Duration = Duration::from_millis(20);
const MAX_EVENTS_PER_S: f64 = 800.0;
/// A period below this fraction of the round trip gains little latency.
const MIN_PERIOD_PER_ROUND_TRIP: f64 = 0.2;
const MAX_PERIOD: Duration = Duration::from_secs(10);
/// A node that sends more than this multiple of its unicast share postpones its turn until the period has adapted.
const MAX_UNICAST_OVERLOAD: f64 = 1.3;
const SHARE_TOLERANCE: f64 = 1.05;
const HEARD_TURN_COUNT: usize = 31;
/// High enough that the signatures of a checkpoint do not change the period, which would reorder the speakers.
const MAX_TURN_OVERLOAD: f64 = 1.7;
/// A long period follows a change in frame size within about this time.
const ADAPTATION_TIME: Duration = Duration::from_secs(5);
const TURNS_PER_FEEDBACK: u64 = 8;
const INITIAL_FRAME_BYTES: f64 = 140.0;
const INITIAL_LOSS: f64 = 0.2;
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(5);
/// Scales the repair symbols beyond those that mean loss needs. Like a queue's backlog, the best surplus grows with the
/// square root of that need (`journal/coded-repair.md`).
const REPAIR_SURPLUS: f64 = 0.8;
/// At high loss many symbols do not help, because their senders lack the same events.
const REPAIR_WASTE: f64 = 0.35;
const FADING_SURPLUS_FACTOR: f64 = 4.0;
const MIN_REPAIR_RATIO: f64 = 0.02;
const MAX_REPAIR_RATIO: f64 = 8.0;
/// A repair symbol covers about this many events unless a receiver reports a longer lag.
const WINDOW_EVENTS: f64 = 36.0;
const MAX_WINDOW_EVENTS: u32 = 480;
/// Fades vary in length, so the window is a multiple of the common lag.
const WINDOW_PER_LAG: f64 = 3.0;

pub(crate) struct Pacer {
    pub channel: ChannelEstimate,
    voter_count: u32,
    /// The number of unicast neighbors, non-voters included.
    pub link_count: u32,
    feedback: BTreeMap<VoterId, Feedback>,
    period: Duration,
    next_turn: Instant,
    turn_count: u64,
    /// When the unicast frames sent so far fit within [`MAX_UNICAST_OVERLOAD`].
    link_drained_at: Instant,
    last_turn_at: Instant,
    /// The airtime of what this node sent since its last event, in bytes.
    turn_bytes: f64,
    mean_turn_bytes: f64,
    heard_turn_bytes: VecDeque<usize>,
    round_trip: Duration,
    round_trip_samples: VecDeque<Duration>,
    /// The own events that no other voter has cited yet.
    uncited: VecDeque<(EventId, Instant)>,
    /// Decaying counts of other voters' events: all of them, and those heard from their creator.
    event_count: f64,
    direct_count: f64,
    /// The unverified events that `event_count` includes, so that it keeps growing while loss holds verification up.
    unverified_count: usize,
    loss_ignored_until: Instant,
    repair_ratio: f64,
    repair_credit: f64,
    lags: PeerLags,
    /// The coding window that the neighbors' lags call for.
    reported_window: Duration,
}

impl Pacer {
    /// `phase`, from 0 to 1, is this node's random offset within the period and within the repair schedule.
    pub fn new(now: Instant, channel: ChannelEstimate, phase: [f64; 2]) -> Self {
        let mut pacer = Self {
            channel,
            voter_count: 1,
            link_count: 0,
            feedback: BTreeMap::new(),
            period: MIN_PERIOD,
            next_turn: now + MIN_PERIOD.mul_f64(phase[0]),
            turn_count: 0,
            link_drained_at: now,
            last_turn_at: now,
            turn_bytes: 0.0,
            mean_turn_bytes: INITIAL_FRAME_BYTES + channel.frame_overhead_bytes,
            heard_turn_bytes: VecDeque::from([0; HEARD_TURN_COUNT]),
            round_trip: INITIAL_ROUND_TRIP,
            round_trip_samples: VecDeque::new(),
            uncited: VecDeque::new(),
            event_count: 32.0,
            direct_count: 32.0 * (1.0 - INITIAL_LOSS),
            unverified_count: 0,
            loss_ignored_until: now,
            repair_ratio: 0.0,
            repair_credit: phase[1],
            lags: PeerLags::default(),
            reported_window: Duration::ZERO,
        };
        pacer.update_rates();
        pacer
    }

    pub fn get_period(&self) -> Duration {
        self.period
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn get_next_turn(&self) -> Instant {
        self.next_turn
    }

    /// Returns the mean interval between two events of the group.
    pub fn get_event_interval(&self) -> Duration {
        self.period / self.voter_count
    }

    /// Returns by how much `byte_count` more bytes in a frame lengthen [`ChannelEstimate::get_frame_interval`].
    pub fn get_byte_cost(&self, byte_count: f64) -> Duration {
        self.channel.get_frame_interval(byte_count) - self.channel.get_frame_interval(0.0)
    }

    pub fn set_voters(&mut self, voters: &[VoterId]) {
        let voter_count = voters.len().max(1) as u32;
        self.feedback.retain(|voter, _| voters.contains(voter));
        for feedback in self.feedback.values_mut() {
            let period_ms = u32::from(feedback.period_ms) * voter_count.max(self.link_count)
                / self.voter_count.max(self.link_count);
            feedback.period_ms = period_ms.try_into().unwrap_or(u16::MAX);
        }
        self.voter_count = voter_count;
        self.update_rates();
    }

    /// Moves the next turn to `phase`, from 0 to 1, of a period from `now`.
    pub fn set_phase(&mut self, now: Instant, phase: f64) {
        self.next_turn = now + self.period.mul_f64(phase);
    }

    /// Moves a turn that is not after `now` forward by whole periods, which keeps the phase.
    pub fn skip_past_turns(&mut self, now: Instant) {
        if self.next_turn <= now {
            let elapsed = Duration::from_nanos(((now - self.next_turn).as_nanos() % self.period.as_nanos()) as u64);
            self.next_turn = now + (self.period - elapsed).max(Duration::from_micros(1));
        }
    }

    pub fn record_sent_frame(&mut self, byte_count: usize) {
        self.turn_bytes += byte_count as f64 + self.channel.frame_overhead_bytes;
    }

    /// On unicast media `channel` describes this node's own share, which the other voters' turns do not divide.
    pub fn record_unicast_frame(&mut self, now: Instant, byte_count: usize) {
        self.turn_bytes +=
            (byte_count as f64 + self.channel.frame_overhead_bytes) / f64::from(self.count_frames_per_period());
        let cost = self.channel.get_frame_interval(byte_count as f64).div_f64(MAX_UNICAST_OVERLOAD);
        let drained_at = self.link_drained_at.max(now.saturating_sub(self.period)) + cost;
        // Without the limit, a node with more to relay than the others would never get a turn.
        self.link_drained_at = drained_at.min(self.last_turn_at + 3 * self.period);
        self.next_turn = self.next_turn.max(self.link_drained_at);
    }

    pub fn record_own_event(&mut self, now: Instant, id: EventId) {
        self.uncited.retain(|&(_, sent_at)| now - sent_at < MAX_ROUND_TRIP);
        self.uncited.push_back((id, now));
    }

    /// Returns the oldest own event that some voter should have cited by now, and which all of them probably missed.
    pub fn find_overdue_event(&self, now: Instant) -> Option<EventId> {
        let timeout = self.round_trip.mul_f64(1.5) + 4 * self.get_event_interval();
        self.uncited.front().filter(|&&(_, sent_at)| now - sent_at > timeout).map(|&(id, _)| id)
    }

    /// Scales the traffic since the last turn, in which `event_count` events were relayed, to one event per voter.
    /// Otherwise a node with a longer period would relay more per turn, and so lengthen its period further.
    pub fn normalize_relay_traffic(&mut self, event_count: u32) {
        self.turn_bytes *= f64::from(self.voter_count) / f64::from(event_count.max(self.voter_count / 2).max(1));
    }

    /// Returns whether this node's turns are well above the mean size, from which the period is derived.
    pub fn is_above_share(&self) -> bool {
        Duration::from_millis(self.get_own_feedback().period_ms.into()) > self.period.mul_f64(SHARE_TOLERANCE)
    }

    /// Takes a turn. Returns the feedback to send in it, if that is due.
    pub fn start_turn(&mut self, now: Instant) -> Option<Feedback> {
        let is_overloaded = self.compute_overload_period() >= self.period;
        if self.turn_bytes > 0.0 {
            // The cap keeps the frames of an idle hour, or one burst of retransmissions, from setting the period.
            let weight =
                if is_overloaded { 0.5 } else { self.period.div_duration_f64(ADAPTATION_TIME).clamp(0.0625, 0.5) };
            self.mean_turn_bytes += weight * (self.turn_bytes.min(4.0 * self.mean_turn_bytes) - self.mean_turn_bytes);
        }
        self.turn_bytes = 0.0;
        self.update_rates();
        let max_window = Frame::MAX_LAG.min(MAX_WINDOW_EVENTS * self.get_event_interval());
        self.reported_window = self.lags.compute_common_lag(now).mul_f64(WINDOW_PER_LAG).min(max_window);
        self.skip_past_turns(now);
        self.turn_count += 1;
        self.last_turn_at = now;
        (is_overloaded || self.period > ADAPTATION_TIME / 8 || self.turn_count % TURNS_PER_FEEDBACK == 2)
            .then(|| self.get_own_feedback())
    }

    /// Records another voter's verified event, and the own event that it cites.
    pub fn record_foreign_event(&mut self, now: Instant, cited: Option<EventId>) {
        self.event_count += f64::from(now >= self.loss_ignored_until);
        while let Some((id, sent_at)) = self.uncited.pop_front_if(|&mut (id, _)| Some(id) <= cited) {
            if Some(id) == cited {
                // The first samples after a restart may span an outage.
                self.round_trip_samples.push_front((now - sent_at).min(4 * self.round_trip).min(MAX_ROUND_TRIP));
                self.round_trip_samples.truncate(ROUND_TRIP_SAMPLE_COUNT);
                // Loss lengthens samples. Without the cap, timeouts would grow just when they are needed.
                let mut samples = Vec::from(self.round_trip_samples.clone());
                samples.sort_unstable();
                self.round_trip = samples[samples.len() / 2].min(samples[0].mul_f64(MAX_JITTER_FACTOR)).max(MIN_PERIOD);
            }
        }
    }

    /// Records an event heard from its creator, while `unverified_count` events are missing or wait for their parents.
    pub fn record_direct_event(&mut self, now: Instant, unverified_count: usize) {
        const DECAY: f64 = 1.0 - 1.0 / 1024.0;
        let previous_count = std::mem::replace(&mut self.unverified_count, unverified_count);
        if self.has_backlog(now) {
            return;
        }
        self.event_count += unverified_count as f64 - previous_count as f64;
        self.event_count *= DECAY;
        self.direct_count = self.direct_count * DECAY + 1.0;
    }

    /// Stops measuring loss until the backlog of an outage is fetched. Counting it would triple the repair data just
    /// when the channel is busiest.
    pub fn ignore_loss(&mut self, now: Instant) {
        self.loss_ignored_until = now + BACKLOG_TIMEOUT;
    }

    pub fn has_backlog(&self, now: Instant) -> bool {
        now < self.loss_ignored_until
    }

    pub fn record_feedback(&mut self, now: Instant, voter: VoterId, feedback: Feedback) {
        self.feedback.insert(voter, feedback);
        // A node without turns needs the period too, to read repair data.
        if now - self.last_turn_at > 2 * self.period {
            self.update_rates();
        }
    }

    /// Returns how many turn frames share the airtime: one per voter, or on unicast media one per copy.
    fn count_frames_per_period(&self) -> u32 {
        self.voter_count.max(self.link_count)
    }

    fn get_own_feedback(&self) -> Feedback {
        let frame_bytes = self.mean_turn_bytes - self.channel.frame_overhead_bytes;
        let period = self.channel.get_frame_interval(frame_bytes) * self.count_frames_per_period();
        Feedback {
            period_ms: (period.as_secs_f64() * 1e3).round() as u16,
            loss_percent: (100.0 * (1.0 - self.direct_count / self.event_count)).round() as u8,
        }
    }

    /// Records the length of an overheard frame with a new event.
    pub fn record_heard_turn(&mut self, byte_count: usize) {
        self.heard_turn_bytes.push_front(byte_count);
        self.heard_turn_bytes.truncate(HEARD_TURN_COUNT);
    }

    /// Returns the period below which turns like the latest ones overload the channel. Unlike feedback, which takes
    /// many turns, it follows a surge of entries within one.
    fn compute_overload_period(&self) -> Duration {
        let mut byte_counts = Vec::from(self.heard_turn_bytes.clone());
        byte_counts.sort_unstable();
        let interval = self.channel.get_frame_interval(byte_counts[HEARD_TURN_COUNT / 2] as f64);
        interval.div_f64(MAX_TURN_OVERLOAD) * self.voter_count
    }

    fn update_rates(&mut self) {
        let own = self.get_own_feedback();
        let reports = || self.feedback.values().chain([&own]);
        let periods = sort_and_clamp(reports().map(|feedback| f64::from(feedback.period_ms) / 1e3));
        let busy_period = Duration::from_secs_f64(periods.iter().sum::<f64>() / periods.len() as f64);
        let min_period = (self.round_trip.mul_f64(MIN_PERIOD_PER_ROUND_TRIP).min(5 * MIN_PERIOD))
            .max(Duration::from_secs_f64(f64::from(self.voter_count) / MAX_EVENTS_PER_S));
        self.period = busy_period.max(min_period).max(self.compute_overload_period()).clamp(MIN_PERIOD, MAX_PERIOD);

        let losses = sort_and_clamp(reports().map(|feedback| f64::from(feedback.loss_percent.min(90)) / 100.0));
        let loss = losses[losses.len() * 15 / 16];
        let needed_ratio = loss / (1.0 - loss);
        // Repair data lengthens the period, and its lack costs a round trip.
        let surplus =
            REPAIR_SURPLUS * needed_ratio.sqrt() * self.round_trip.div_duration_f64(self.period).max(0.5).cbrt();
        // After a fade a receiver stays behind until the surplus has made up for all that it missed.
        let is_fading = self.reported_window > 4 * self.get_base_window();
        let surplus = if is_fading { surplus * FADING_SURPLUS_FACTOR } else { surplus };
        self.repair_ratio =
            (needed_ratio + REPAIR_WASTE * needed_ratio.powi(2) + surplus).clamp(MIN_REPAIR_RATIO, MAX_REPAIR_RATIO);
    }

    /// Adds this voter's share of the repair data for an event of `chunk_count` chunks.
    pub fn add_repair_credit(&mut self, now: Instant, chunk_count: usize) {
        // The next speakers send all symbols for the further chunks, while the window still covers them.
        let horizon = self.period.min(self.get_base_window() / 2);
        let weight = if self.next_turn <= now + horizon { self.period.div_duration_f64(horizon) } else { 0.0 };
        self.add_symbols(self.repair_ratio * (1.0 + weight * (chunk_count as f64 - 1.0)));
    }

    /// Adds this voter's share of `group_symbol_count` symbols.
    pub fn add_symbols(&mut self, group_symbol_count: f64) {
        let credit = self.repair_credit + group_symbol_count / f64::from(self.voter_count);
        self.repair_credit = credit.min(Repair::MAX_SYMBOLS as f64);
    }

    pub fn has_repair_credit(&self) -> bool {
        self.repair_credit >= 1.0 && self.voter_count > 1
    }

    pub fn record_lag(&mut self, now: Instant, peer: PeerId, lag: Duration) {
        self.lags.record_lag(now, peer, lag);
    }

    /// Returns how many members share the recovery budget. While a crowd joins, most of them are not voters.
    pub fn count_members(&self, now: Instant) -> usize {
        self.lags.count_neighbors(now).max(self.voter_count as usize)
    }

    /// Returns how long an event stays covered.
    pub fn get_window(&self) -> Duration {
        self.get_base_window().max(self.reported_window)
    }

    /// Returns how long an event stays covered when no receiver reports a lag.
    pub fn get_base_window(&self) -> Duration {
        self.get_event_interval().mul_f64(WINDOW_EVENTS)
    }

    /// Spends the repair credit.
    pub fn plan_repair(&mut self, now: Instant, salt: u8) -> Option<RepairPlan> {
        if !self.has_repair_credit() {
            return None;
        }
        let symbol_count = self.repair_credit as usize;
        self.repair_credit = self.repair_credit.fract();
        Some(RepairPlan {
            window: self.get_window(),
            period: self.period,
            round_trip: self.round_trip,
            frame_event: self.uncited.back().filter(|&&(_, sent_at)| sent_at == now).map(|&(id, _)| id),
            symbol_count,
            salt,
        })
    }
}

/// Sorts `values` and clamps them to a factor of 1.5 around their median, which bounds what a minority's lies can do.
fn sort_and_clamp(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    let median = values[values.len() / 2];
    values.iter().map(|value| value.clamp(median / 1.5, median * 1.5)).collect()
}
