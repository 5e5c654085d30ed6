//! When this voter speaks, and when it adds repair data.
//!
//! Every voter speaks once per period at a phase of its own, so the order of speakers is stable, which early release
//! relies on. Voters derive the same period and repair rate from each other's [`Feedback`].

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use huddle_types::{ChannelEstimate, EventId, Instant, VoterId};

use crate::coding::RepairPlan;
use crate::loss_meter::LossMeter;
use crate::neighborhood::Neighborhood;
use crate::pool::Table;
use crate::repair_rate::{RepairDemand, RepairRate};
use crate::rotation::{Boost, compute_phase_error};
use crate::unicast::UnicastPace;
use crate::wire::{Feedback, Repair};

const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(150);
const MAX_ROUND_TRIP: Duration = Duration::from_secs(3);
const MAX_UNICAST_ANSWER_TIME: Duration = Duration::from_millis(450);
const ROUND_TRIP_SAMPLE_COUNT: usize = 64;
/// How far the round trip can be above its shortest sample.
const MAX_JITTER_FACTOR: f64 = 1.5;
/// Each turn costs a disk sync and a wake-up of every member, however fast the channel is.
const MIN_PERIOD: Duration = Duration::from_millis(20);
const MAX_EVENTS_PER_S: f64 = 800.0;
/// A period below this fraction of the round trip gains little latency.
const MIN_PERIOD_PER_ROUND_TRIP: f64 = 0.2;
const MAX_PERIOD: Duration = Duration::from_secs(10);
/// On a shared channel the copies of 80 voters' turns take about 20 s.
const MAX_UNICAST_PERIOD: Duration = Duration::from_secs(60);
const SHARE_TOLERANCE: f64 = 1.05;
/// The least and the most of its share that the group uses until feedback has adapted the period. The channel still has
/// room at the most, and the signatures of a checkpoint do not change the period, which would reorder the speakers.
const MIN_TURN_LOAD: f64 = 0.86;
const MAX_TURN_LOAD: f64 = 1.25;
/// A long period follows a change in frame size within about this time.
const ADAPTATION_TIME: Duration = Duration::from_secs(5);
/// Unless the load has been outside this range for longer than a burst lasts, the period adapts slowly. That spreads the
/// cost of a checkpoint or a replay over many turns.
const USUAL_TURN_LOADS: Range<f64> = 0.92..1.04;
const MAX_BURST_TIME: Duration = Duration::from_secs(4);
const SLOW_ADAPTATION_FACTOR: f64 = 4.0;
/// Over several hops a voter's feedback mostly repeats the period that it uses. That averages the period over the whole
/// group; otherwise one end would create events faster than the other can relay them.
const MULTI_HOP_OWN_WEIGHT: f64 = 0.15;
/// The part of its phase error that a voter corrects per turn.
const PHASE_GAIN: f64 = 0.3;
/// A round trip is two link delays and the wait for the next turn.
const DELAY_PER_ROUND_TRIP: f64 = 0.46;
const TURNS_PER_FEEDBACK: u32 = 8;
const MIN_LISTENER_FEEDBACK_INTERVAL: Duration = Duration::from_secs(2);
const MAX_SYMBOLS_PER_TURN: f64 = 12.0;
/// A transfer takes about this many periods. A collision delays it by a period or a round trip, whichever is shorter.
const LATENCY_PER_PERIOD: f64 = 2.5;
/// A receiver that cannot read a coverage falls further behind. A distant one learns sequences from nothing else.
const DISTANT_SPARE_BITS: u32 = 6;
const FADING_SPARE_BITS: u32 = 4;
/// Requests and answers after fades come in bursts, which the clamped feedback leaves out.
const FADING_PERIOD_FACTOR: f64 = 1.055;
const INITIAL_FRAME_BYTES: f64 = 140.0;

pub(crate) struct Pacer {
    pub channel: ChannelEstimate,
    voter_count: u32,
    pub is_voter: bool,
    /// Whether the group was last seen to advance with voters that this node does not hear.
    pub has_hidden_voters: bool,
    /// Whether a voter relays all events to this node.
    pub has_relay: bool,
    pub has_collisions: bool,
    /// Whether a turn's symbols follow in a second frame, where they also cover its event.
    pub is_turn_split: bool,
    /// `None` on a broadcast medium. Otherwise `channel` describes this node's own share.
    pub unicast: Option<UnicastPace>,
    feedback: BTreeMap<VoterId, Feedback>,
    period: Duration,
    next_turn: Instant,
    turn_count: u32,
    last_turn_at: Instant,
    /// The airtime of what this node sent since its last event, in bytes.
    turn_bytes: f64,
    /// The airtime of the events that were relayed in range since then, which the voters in range share.
    relayed_bytes: f64,
    /// The events of other voters that arrived since then.
    event_count: u32,
    mean_turn_bytes: f64,
    /// Whether the period follows the latest turns. Feedback takes many turns, and would miss a surge of entries.
    is_feedback_stale: bool,
    /// On which side of [`USUAL_TURN_LOADS`] the period from feedback leaves the latest turns, and since when.
    load_deviation: (Ordering, Instant),
    round_trip: Duration,
    round_trip_samples: VecDeque<Duration>,
    /// The own events that no other voter has cited yet.
    uncited: VecDeque<(EventId, Instant)>,
    pub loss: LossMeter,
    pub neighborhood: Neighborhood,
    updated_at: Instant,
    feedback_checked_at: Instant,
    repair_rate: RepairRate,
    repair_credit: f64,
    boost: Boost,
    /// Whether a neighbor hears only some of the voters.
    has_distant_receivers: bool,
}

impl Pacer {
    /// `phase`, from 0 to 1, is this node's random offset within the period and within the repair schedule.
    pub fn new(now: Instant, channel: ChannelEstimate, phase: [f64; 2]) -> Self {
        let mut pacer = Self {
            channel,
            voter_count: 1,
            is_voter: false,
            has_hidden_voters: false,
            has_relay: false,
            has_collisions: false,
            is_turn_split: false,
            unicast: None,
            feedback: BTreeMap::new(),
            period: MIN_PERIOD,
            next_turn: now + MIN_PERIOD.mul_f64(phase[0]),
            turn_count: 0,
            last_turn_at: now,
            turn_bytes: 0.0,
            relayed_bytes: 0.0,
            event_count: 0,
            mean_turn_bytes: INITIAL_FRAME_BYTES + channel.frame_overhead_bytes,
            is_feedback_stale: false,
            load_deviation: (Ordering::Equal, now),
            round_trip: INITIAL_ROUND_TRIP,
            round_trip_samples: VecDeque::new(),
            uncited: VecDeque::new(),
            loss: LossMeter::default(),
            neighborhood: Neighborhood::default(),
            updated_at: now,
            feedback_checked_at: now,
            repair_rate: RepairRate::default(),
            repair_credit: phase[1],
            boost: Boost::default(),
            has_distant_receivers: false,
        };
        pacer.update_rates(now);
        pacer
    }

    pub fn get_period(&self) -> Duration {
        self.period
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Returns the time from a request to its answer. The round trip includes the wait for another voter's turn, which
    /// is long in a small unicast group.
    pub fn get_answer_time(&self) -> Duration {
        self.unicast.as_ref().map_or(self.round_trip, |_| self.round_trip.min(MAX_UNICAST_ANSWER_TIME))
    }

    pub fn get_next_turn(&self) -> Instant {
        self.unicast.as_ref().map_or(self.next_turn, |pace| pace.postpone_turn(self.next_turn))
    }

    /// Returns the time of the next turn before any postponement.
    pub fn get_scheduled_turn(&self) -> Instant {
        self.next_turn
    }

    /// Returns the mean interval between two events of the group.
    pub fn get_event_interval(&self) -> Duration {
        self.period / self.voter_count
    }

    /// Returns whether repair data may still supply a missing event.
    pub fn expects_repair(&self) -> bool {
        self.unicast.as_ref().map_or(!self.has_relay, UnicastPace::expects_repair)
    }

    /// Returns by how much `byte_count` more bytes in a frame lengthen [`ChannelEstimate::get_frame_interval`].
    pub fn get_byte_cost(&self, byte_count: f64) -> Duration {
        self.channel.get_frame_interval(byte_count) - self.channel.get_frame_interval(0.0)
    }

    pub fn set_voters(&mut self, now: Instant, voters: &[VoterId]) {
        let voter_count = voters.len().max(1) as u32;
        self.feedback.retain(|voter, _| voters.contains(voter));
        for feedback in self.feedback.values_mut().filter(|_| self.unicast.is_none()) {
            let period_ms = u32::from(feedback.period_ms) * voter_count / self.voter_count;
            feedback.period_ms = period_ms.try_into().unwrap_or(u16::MAX);
        }
        self.voter_count = voter_count;
        self.update_rates(now);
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

    pub fn skip_turns(&mut self, turn_count: u32) {
        self.next_turn += turn_count * self.period;
    }

    pub fn record_sent_frame(&mut self, byte_count: usize) {
        self.turn_bytes += byte_count as f64 + self.channel.frame_overhead_bytes;
    }

    pub fn record_relayed_bytes(&mut self, airtime_bytes: f64) {
        self.relayed_bytes += airtime_bytes;
    }

    pub fn record_own_event(&mut self, now: Instant, id: EventId) {
        self.uncited.retain(|&(_, sent_at)| now - sent_at < MAX_ROUND_TRIP);
        self.uncited.push_back((id, now));
    }

    pub fn get_last_own_event(&self) -> Option<EventId> {
        self.uncited.back().map(|&(id, _)| id)
    }

    /// Returns the oldest own event that some voter should have cited by now, and which all of them probably missed.
    pub fn find_overdue_event(&self, now: Instant) -> Option<EventId> {
        let timeout = self.round_trip.mul_f64(1.5) + 4 * self.get_event_interval();
        self.uncited.front().filter(|&&(_, sent_at)| now - sent_at > timeout).map(|&(id, _)| id)
    }

    /// Returns whether this node's turns are well above the mean size, from which the period is derived.
    pub fn is_above_share(&self) -> bool {
        self.get_own_period() > self.period.mul_f64(SHARE_TOLERANCE)
    }

    /// Takes a turn. Returns the feedback to send in it, if that is due.
    pub fn start_turn(&mut self, now: Instant) -> Option<Feedback> {
        let is_stale = self.is_feedback_stale;
        // Repair data and answers grow with the events of other voters, whose period may differ over several hops.
        let event_count = std::mem::take(&mut self.event_count);
        if self.relayed_bytes > 0.0 {
            self.turn_bytes +=
                std::mem::take(&mut self.relayed_bytes) / (self.neighborhood.count_speakers(now) + 1) as f64;
        }
        if self.is_multi_hop(now) {
            let factor = f64::from(self.voter_count) / f64::from((event_count + 1).max(self.voter_count / 2));
            // The answers between skipped turns grow with the period, and would lengthen it without bound.
            self.turn_bytes *= factor.min((2 * self.period).div_duration_f64(now - self.last_turn_at).max(0.5));
        }
        let weight = self.get_turn_weight(now);
        if let Some(pace) = &mut self.unicast {
            pace.start_turn(now, weight, self.voter_count);
        } else if self.turn_bytes > 0.0 {
            // The cap keeps the frames of an idle hour, or one burst of retransmissions, from setting the period.
            self.mean_turn_bytes += weight * (self.turn_bytes.min(4.0 * self.mean_turn_bytes) - self.mean_turn_bytes);
        }
        self.turn_bytes = 0.0;
        self.update_rates(now);
        self.skip_past_turns(now);
        self.turn_count = (self.turn_count + 1) % TURNS_PER_FEEDBACK;
        self.last_turn_at = now;
        (is_stale || self.period > ADAPTATION_TIME / 8 || self.turn_count == 2 || self.is_multi_hop(now))
            .then(|| self.get_own_feedback(now))
    }

    /// Returns the weight of the latest turn in the mean size of this voter's turns.
    fn get_turn_weight(&self, now: Instant) -> f64 {
        let weight = self.period.div_duration_f64(ADAPTATION_TIME).clamp(0.0625, 0.5);
        let (deviation, since) = self.load_deviation;
        if self.is_feedback_stale && deviation == Ordering::Less {
            0.5
        } else if self.unicast.is_some() || self.is_multi_hop(now) {
            weight
        } else if deviation == Ordering::Equal || now - since < MAX_BURST_TIME {
            weight / SLOW_ADAPTATION_FACTOR
        } else {
            weight.max(0.125)
        }
    }

    /// Moves the next turn toward the position of `own_voter` in the rotation.
    pub fn align_phase(&mut self, now: Instant, table: &Table, own_voter: VoterId) {
        // With a shorter period the link delay is not known well enough.
        if self.period > self.round_trip / 2 && self.unicast.is_none() {
            let arrival = now + self.round_trip.mul_f64(DELAY_PER_ROUND_TRIP);
            let error = compute_phase_error(
                table,
                own_voter,
                arrival,
                self.period,
                self.neighborhood.is_range_commonly_limited(now),
            );
            let shift = self.period.mul_f64(PHASE_GAIN * error.abs());
            self.next_turn = if error > 0.0 {
                self.next_turn + shift
            } else {
                self.next_turn.saturating_sub(shift).max(now + MIN_PERIOD)
            };
        }
    }

    /// Returns the feedback of a member without turns, if that is due and it may need more repair data than most.
    pub fn take_listener_feedback(&mut self, now: Instant, is_following: bool) -> Option<Feedback> {
        if now - self.feedback_checked_at < (self.period * TURNS_PER_FEEDBACK).max(MIN_LISTENER_FEEDBACK_INTERVAL) {
            return None;
        }
        self.feedback_checked_at = now;
        let feedback = self.get_own_feedback(now);
        self.neighborhood.count_audible_voters(now)?;
        // A member that cannot follow the group knows only an old roster.
        let has_hidden_voters = self.is_multi_hop(now) || !is_following;
        (has_hidden_voters || self.repair_rate.is_needed_by(feedback.get_loss())).then_some(feedback)
    }

    /// Records another voter's verified event, and the own event that it cites.
    pub fn record_foreign_event(&mut self, now: Instant, cited: Option<EventId>) {
        self.event_count = self.event_count.saturating_add(1);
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

    /// Records that `active_count` other voters have lately created events.
    pub fn record_active_count(&mut self, now: Instant, active_count: usize) {
        // On other channels the voters would disagree on who is silent, and so on the period.
        let is_common_view = !self.is_fading() && !self.is_multi_hop(now);
        let has_silent_voter = self.unicast.is_none() && is_common_view && active_count + 1 < self.voter_count as usize;
        if self.boost.update_speedup(now, has_silent_voter) && self.next_turn > now {
            // All voters rescale their wait at about the same time, which keeps their order.
            let remaining_fraction = (self.next_turn - now).div_duration_f64(self.period);
            self.update_rates(now);
            self.set_phase(now, remaining_fraction);
        }
    }

    /// Records the `feedback` of a member, which is `voter` if it has a vote.
    pub fn record_feedback(&mut self, now: Instant, voter: Option<VoterId>, feedback: Feedback) {
        self.feedback.extend(voter.map(|voter| (voter, feedback)));
        // A node without turns needs the period too, to read repair data.
        if now - self.last_turn_at > 2 * self.period && now - self.updated_at > self.period / 2 {
            self.update_rates(now);
        }
    }

    /// Returns the period at which the group would use its airtime if every voter sent as much as this one.
    fn get_own_period(&self) -> Duration {
        let frame_bytes = self.mean_turn_bytes - self.channel.frame_overhead_bytes;
        match &self.unicast {
            Some(pace) => pace.get_own_period(&self.channel),
            None => self.channel.get_frame_interval(frame_bytes) * self.voter_count,
        }
    }

    fn is_multi_hop(&self, now: Instant) -> bool {
        self.unicast.is_none() && self.neighborhood.is_multi_hop(now, self.is_voter)
    }

    fn get_own_feedback(&self, now: Instant) -> Feedback {
        let audible_count = self.neighborhood.count_audible_voters(now);
        let mut period = self.get_own_period();
        if self.is_multi_hop(now) {
            period = period.mul_f64(MULTI_HOP_OWN_WEIGHT) + self.period.mul_f64(1.0 - MULTI_HOP_OWN_WEIGHT);
        }
        if self.is_fading() && self.unicast.is_none() && !self.is_multi_hop(now) {
            period = period.mul_f64(FADING_PERIOD_FACTOR);
        }
        Feedback {
            period_ms: (period.as_secs_f64() * 1e3).round() as u16,
            loss_percent: (100.0 * self.loss.get_loss()).round() as u8,
            fade_ms: self.loss.get_fade().as_millis() as u16,
            audible_count: audible_count.and_then(|count| count.try_into().ok()).unwrap_or(u8::MAX),
        }
    }

    pub fn update_rates(&mut self, now: Instant) {
        self.has_hidden_voters = self.is_multi_hop(now) && self.neighborhood.count_audible_voters(now).is_some();
        let split_cost = self.channel.get_frame_interval(0.0) * self.voter_count;
        self.is_turn_split = self.has_collisions
            && !self.has_distant_receivers
            && self.repair_rate.ratio >= 1.0
            && self.period.min(self.round_trip) > split_cost.mul_f64(LATENCY_PER_PERIOD);
        let own = self.get_own_feedback(now);
        let reports = || self.feedback.values().chain([&own]);
        let is_own_counted = self.is_voter || self.unicast.is_some() || self.feedback.is_empty();
        let voter_reports = self.feedback.values().chain(is_own_counted.then_some(&own));
        let periods = sort_and_clamp(voter_reports.map(|feedback| f64::from(feedback.period_ms) / 1e3));
        let busy_period = Duration::from_secs_f64(periods.iter().sum::<f64>() / periods.len() as f64);
        let min_period = (self.round_trip.mul_f64(MIN_PERIOD_PER_ROUND_TRIP).min(5 * MIN_PERIOD))
            .max(Duration::from_secs_f64(f64::from(self.voter_count) / MAX_EVENTS_PER_S));
        let get_period = |turn_bytes| self.get_byte_cost(turn_bytes) * self.voter_count;
        // The turns in range say little about the load of several hops.
        let (min_bytes, max_bytes) =
            if self.is_multi_hop(now) { (0.0, None) } else { self.neighborhood.compute_turn_bytes(now) };
        // A split turn looks shorter than it is when one of its frames is lost.
        let max_bytes = max_bytes.filter(|_| !self.is_turn_split);
        let limit_period = |loads: Range<f64>| {
            let max_period = max_bytes.map_or(MAX_PERIOD, |bytes| get_period(bytes / loads.start));
            busy_period.min(max_period).max(get_period(min_bytes / loads.end))
        };
        let load_period = limit_period(MIN_TURN_LOAD..MAX_TURN_LOAD);
        let deviation = limit_period(USUAL_TURN_LOADS).cmp(&busy_period);
        if deviation != self.load_deviation.0 {
            self.load_deviation = (deviation, now);
        }
        self.is_feedback_stale =
            self.unicast.is_none() && load_period != busy_period && load_period.max(busy_period) > min_period;
        self.period = match &self.unicast {
            Some(pace) => {
                pace.select_period(busy_period.max(min_period), &self.channel).clamp(MIN_PERIOD, MAX_UNICAST_PERIOD)
            }
            None => load_period.mul_f64(self.boost.get_period_factor()).max(min_period).clamp(MIN_PERIOD, MAX_PERIOD),
        };

        let losses = sort_and_clamp(reports().map(Feedback::get_loss));
        let mut fades = Vec::from_iter(reports().map(|feedback| feedback.fade_ms));
        fades.sort_unstable();
        let demand = RepairDemand {
            voter_count: self.voter_count,
            period: self.period,
            round_trip: self.round_trip,
            common_loss: losses[losses.len() * 15 / 16],
            common_fade: Duration::from_millis(fades[(fades.len() * 2).saturating_sub(1) / 3].into()),
        };
        self.repair_rate =
            RepairRate::compute(&demand, self.neighborhood.iter_needs(now).filter(|_| self.unicast.is_none()));
        self.has_distant_receivers =
            self.unicast.is_none() && self.neighborhood.iter_needs(now).any(|need| need.has_hidden_voters);
        self.neighborhood.set_schedule(self.period, self.voter_count as usize);
        self.updated_at = now;
    }

    /// Adds this voter's share of the repair data for an event of `chunk_count` chunks.
    pub fn add_repair_credit(&mut self, now: Instant, chunk_count: usize) {
        // The next speakers send all symbols for the further chunks, while the window still covers them.
        let horizon = self.period.min(self.get_base_window() / 2);
        let weight = if self.next_turn <= now + horizon { self.period.div_duration_f64(horizon) } else { 0.0 };
        self.add_symbols(self.repair_rate.ratio * (1.0 + weight * (chunk_count as f64 - 1.0)));
    }

    /// Adds this voter's share of `group_symbol_count` symbols.
    pub fn add_symbols(&mut self, group_symbol_count: f64) {
        let credit = self.repair_credit + group_symbol_count / f64::from(self.voter_count);
        self.repair_credit = credit.min(Repair::MAX_SYMBOLS as f64);
    }

    /// Returns whether the symbols cannot wait for the next turn.
    pub fn is_repair_urgent(&self) -> bool {
        self.unicast.is_none() && self.repair_credit >= MAX_SYMBOLS_PER_TURN
    }

    pub fn has_repair_credit(&self) -> bool {
        self.repair_credit >= 1.0 && self.voter_count > 1
    }

    /// Returns how many members share the recovery budget. While a crowd joins, most of them are not voters.
    pub fn count_members(&self, now: Instant) -> usize {
        self.neighborhood.count_members(now).max(self.voter_count as usize)
    }

    /// Returns how long an event stays covered.
    pub fn get_window(&self) -> Duration {
        self.repair_rate.window
    }

    /// Returns how long an event stays covered when no receiver reports a lag.
    pub fn get_base_window(&self) -> Duration {
        self.repair_rate.base_window
    }

    pub fn is_fading(&self) -> bool {
        self.get_window() > self.get_base_window()
    }

    /// Spends the repair credit on a frame, which holds the last own event if `has_event`.
    pub fn plan_repair(&mut self, has_event: bool, salt: u8) -> Option<RepairPlan> {
        if !self.has_repair_credit() {
            return None;
        }
        let symbol_count = self.repair_credit as usize;
        self.repair_credit = self.repair_credit.fract();
        Some(RepairPlan {
            window: self.get_window(),
            period: self.period,
            round_trip: self.round_trip,
            spare_sequence_bits: if self.has_distant_receivers {
                DISTANT_SPARE_BITS
            } else if self.is_fading() {
                FADING_SPARE_BITS
            } else {
                0
            },
            frame_event: self.get_last_own_event().filter(|_| has_event),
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
