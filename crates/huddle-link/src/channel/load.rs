//! Measures the load on the channel by kind of traffic, and divides the target utilization.

use huddle_types::{Instant, Medium, PeerId};

use super::Topology;
use super::backlog::URGENT_TARGET;
use super::traffic::{AirtimeModel, RateMeter, Traffic};
use crate::peer_table::PeerTable;
use crate::token_bucket::{RateLimit, TokenBucket};

/// The target for all traffic on a shared channel, other than `MIN_SPARE_SHARE`. The rest absorbs bursts.
const SHARED_TARGET: f64 = 0.67;
/// The target for a device's own link, which also has to carry its other applications.
const UNICAST_TARGET: f64 = 0.44;
/// What spare-priority blobs may use when the channel is at its target, without gossip yielding to them.
const MIN_SPARE_SHARE: f64 = 0.01;
/// A small group gives them this many voters' airtime, up to the maximum, which adds about 3 ms to any period.
const SPARE_VOTER_COUNT: f64 = 1.2;
const MAX_GUARANTEED_SPARE_SHARE: f64 = 0.06;
/// Spare-priority blobs stop this far below the target, so that they yield before gossip reaches it.
const SPARE_MARGIN: f64 = 0.1;
/// A crowd that waits for a checkpoint overloads the channel, and only the transfer ends that.
const MIN_URGENT_SHARE: f64 = 0.14;
/// The most that one burst of control traffic counts toward its mean.
const MAX_CONTROL_UTILIZATION: f64 = 0.25;
/// The most that gossip yields to the group's control traffic, which dishonest members can inflate.
const MAX_CONTROL_FRACTION: f64 = 0.2;
/// Gossip yields at once to messages beyond this utilization. Otherwise a crowd that catches up overloads the channel,
/// and the delays cause more messages and more repair.
const MESSAGE_ALLOWANCE: f64 = 0.05;
/// The airtime of one sender's messages to which gossip yields at once.
const MESSAGE_BURST_S: f64 = 0.05;
/// Makes room for that repair too, and compensates for the meter's delay.
const BURST_YIELD_FACTOR: f64 = 2.0;
const MAX_BURST_FRACTION: f64 = 0.33;
/// Gossip yields likewise to urgent blobs beyond this mean utilization, which two catch-ups in a row do not reach.
const URGENT_ALLOWANCE: f64 = 0.15;
const URGENT_TIME_CONSTANT_S: f64 = 3.0;
/// Gossip yields to any urgent blob as long as its period stays below this, and keeps [`MIN_YIELDED_FRACTION`].
const MAX_YIELDED_PERIOD_S: f64 = 0.2;
const MIN_YIELDED_FRACTION: f64 = 0.45;
/// The least fraction of the target that a group claims, however many other senders it hears.
const MIN_FAIR_FRACTION: f64 = 0.03;
const TIME_CONSTANT_S: f64 = 1.0;
/// Long enough that one sender's burst does not lower the effective number of senders.
const SENDER_TIME_CONSTANT_S: f64 = 8.0;
/// Airtime that other groups release is taken slowly, because all remaining groups take it at once.
const RELEASE_TIME_CONSTANT_S: f64 = 15.0;
/// Below this utilization a group's gossip counts as idle.
const IDLE_UTILIZATION: f64 = 0.03;
/// The most of the target that an idle group sets aside for other groups, which may wake when it does.
const MAX_RESERVED_FRACTION: f64 = 0.7;
/// Control traffic comes in bursts, whose cost gossip repays slowly.
const CONTROL_TIME_CONSTANT_S: f64 = 30.0;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum TrafficClass {
    Gossip,
    Message,
    Urgent,
    /// Spare-priority blobs, and probes, whose cost is budgeted in advance.
    Spare,
    /// Datagrams that the group key does not open.
    Foreign,
}

/// Fractions of the channel's capacity.
#[derive(Debug, Clone, Copy)]
pub(super) struct Shares {
    pub gossip: f64,
    /// What urgent blobs can expect, and what they get without idle airtime.
    pub urgent: f64,
    pub min_urgent: f64,
    pub spare: f64,
}

#[derive(Default)]
pub(super) struct LoadMeter {
    /// Indexed by class.
    meters: [RateMeter; 5],
    foreign_senders: PeerTable<RateMeter>,
    /// The traffic of each sender, member or not, other than blobs and probes.
    senders: PeerTable<RateMeter>,
    message_buckets: PeerTable<TokenBucket>,
    control_utilization: f64,
    urgent_utilization: f64,
    foreign_utilization: f64,
}

impl LoadMeter {
    pub fn record_traffic(&mut self, class: TrafficClass, traffic: Traffic) {
        self.meters[class as usize].record_traffic(traffic);
    }

    pub fn record_sender(&mut self, now: Instant, peer: PeerId, class: TrafficClass, traffic: Traffic) {
        if class == TrafficClass::Foreign {
            self.foreign_senders.get_or_insert(now, peer).record_traffic(traffic);
        }
        if !matches!(class, TrafficClass::Urgent | TrafficClass::Spare) {
            self.senders.get_or_insert(now, peer).record_traffic(traffic);
        }
    }

    /// Returns the class under which a datagram of `class` from `peer` counts. Gossip does not yield to the messages
    /// beyond an equal share of the channel, which fair queuing cuts first.
    pub fn limit_messages(
        &mut self,
        now: Instant,
        peer: PeerId,
        class: TrafficClass,
        airtime_s: f64,
        voter_count: usize,
    ) -> TrafficClass {
        let limit =
            RateLimit { tokens_per_s: SHARED_TARGET / voter_count.max(1) as f64, burst_tokens: MESSAGE_BURST_S };
        let is_excess = class == TrafficClass::Message
            && !self.message_buckets.get_or_insert(now, peer).try_consume(now, limit, airtime_s);
        if is_excess { TrafficClass::Spare } else { class }
    }

    pub fn update_rates(&mut self, now: Instant, elapsed_s: f64, model: AirtimeModel, voter_count: usize) {
        self.foreign_senders.remove_expired(now);
        for (_, meter) in self.foreign_senders.iter_mut() {
            meter.update_rate(elapsed_s, SENDER_TIME_CONSTANT_S);
        }
        self.senders.remove_expired(now);
        self.message_buckets.remove_expired(now);
        for meter in self.meters.iter_mut().chain(self.senders.iter_mut().map(|(_, meter)| meter)) {
            meter.update_rate(elapsed_s, TIME_CONSTANT_S);
        }
        let utilization = self.compute_control_utilization(model).min(MAX_CONTROL_UTILIZATION);
        let weight = 1.0 - (-elapsed_s / CONTROL_TIME_CONSTANT_S).exp();
        self.control_utilization += weight * (utilization - self.control_utilization);
        let weight = 1.0 - (-elapsed_s / URGENT_TIME_CONSTANT_S).exp();
        self.urgent_utilization +=
            weight * (self.compute_utilization(TrafficClass::Urgent, model) - self.urgent_utilization);
        let foreign = self.compute_utilization(TrafficClass::Foreign, model).min(1.0);
        if self.compute_utilization(TrafficClass::Gossip, model) < IDLE_UTILIZATION {
            let foreign_fraction =
                self.foreign_senders.len() as f64 / (self.foreign_senders.len() + voter_count).max(1) as f64;
            self.foreign_utilization =
                self.foreign_utilization.max(SHARED_TARGET * foreign_fraction.min(MAX_RESERVED_FRACTION));
        }
        self.foreign_utilization =
            foreign + (self.foreign_utilization - foreign).max(0.0) * (-elapsed_s / RELEASE_TIME_CONSTANT_S).exp();
    }

    pub fn reset_control_utilization(&mut self) {
        self.control_utilization = 0.0;
    }

    pub fn get_rate(&self, class: TrafficClass) -> Traffic {
        self.meters[class as usize].get_rate()
    }

    pub fn get_total_rate(&self) -> Traffic {
        self.meters.iter().fold(Traffic::default(), |sum, meter| sum + meter.get_rate())
    }

    /// A group takes what other groups leave of the target, and at least its part by number of senders. A group above
    /// its part therefore yields to one below it, which is max-min fairness.
    pub fn compute_shares(&self, model: AirtimeModel, topology: Topology, turn: Traffic) -> Shares {
        let target = if topology.medium == Medium::Unicast { UNICAST_TARGET } else { SHARED_TARGET };
        let foreign = self.compute_utilization(TrafficClass::Foreign, model);
        let own_count = topology.voter_count.max(1) as f64;
        let hidden_factor = if topology.medium == Medium::Broadcast { topology.get_hidden_factor() } else { 1.0 };
        let fair_fraction = own_count / (own_count + self.count_foreign_senders(model) * hidden_factor);
        let group_share = (target - self.foreign_utilization).max(target * fair_fraction.max(MIN_FAIR_FRACTION));
        let regular = foreign + self.compute_utilization(TrafficClass::Gossip, model);
        let control = self.compute_control_utilization(model);
        let messages = self.compute_utilization(TrafficClass::Message, model);
        let mean_yield = self.control_utilization.min(MAX_CONTROL_FRACTION * group_share);
        let burst = (messages - MESSAGE_ALLOWANCE).max(0.0) + (self.urgent_utilization - URGENT_ALLOWANCE).max(0.0);
        let burst_yield = (BURST_YIELD_FACTOR * burst).min(MAX_BURST_FRACTION * group_share);
        let kept_share =
            (own_count * model.compute_airtime_s(turn) / MAX_YIELDED_PERIOD_S).max(MIN_YIELDED_FRACTION * group_share);
        // Only on a broadcast medium do all senders of blobs share one rate, and all receivers one transmission.
        let is_shared = topology.medium == Medium::Broadcast;
        let max_cheap_yield = if is_shared { group_share - kept_share } else { 0.0 };
        let cheap_yield = (BURST_YIELD_FACTOR * (control - messages)).min(max_cheap_yield);
        let idle = (URGENT_TARGET - regular - messages).max(0.0);
        let min_urgent = self.compute_min_urgent_share(idle, model);
        let spare_voter_count = if is_shared { SPARE_VOTER_COUNT } else { 0.0 };
        let min_spare =
            (spare_voter_count * group_share / own_count).clamp(MIN_SPARE_SHARE, MAX_GUARANTEED_SPARE_SHARE);
        let spare_yield =
            (self.compute_utilization(TrafficClass::Spare, model).min(min_spare) - MIN_SPARE_SHARE).max(0.0);
        Shares {
            gossip: group_share
                - mean_yield.max(burst_yield).max(cheap_yield)
                - spare_yield.min(MAX_CONTROL_FRACTION * group_share),
            urgent: idle.max(min_urgent),
            min_urgent,
            spare: (target - SPARE_MARGIN - regular - control).max(min_spare),
        }
    }

    /// Returns what fair queueing gives one more sender if others send more than the `idle` airtime: an equal part of
    /// that and of their airtime. Sending faster would only queue this node's gossip behind its symbols.
    fn compute_min_urgent_share(&self, idle: f64, model: AirtimeModel) -> f64 {
        let mut senders: Vec<f64> =
            self.senders.values().map(|meter| model.compute_airtime_s(meter.get_rate())).collect();
        senders.sort_unstable_by(f64::total_cmp);
        let (mut contested, mut sender_count) = (idle, 1.0);
        while let Some(heaviest) = senders.pop_if(|heaviest| *heaviest > contested / sender_count) {
            contested += heaviest;
            sender_count += 1.0;
        }
        // This node's own gossip counts toward its part, and is about that of the median sender.
        let own = senders.get(senders.len() / 2).copied().unwrap_or(0.0);
        if sender_count > 1.0 { (contested / sender_count - own).max(MIN_URGENT_SHARE) } else { MIN_URGENT_SHARE }
    }

    fn compute_control_utilization(&self, model: AirtimeModel) -> f64 {
        self.compute_utilization(TrafficClass::Message, model) + self.compute_utilization(TrafficClass::Urgent, model)
    }

    fn compute_utilization(&self, class: TrafficClass, model: AirtimeModel) -> f64 {
        model.compute_airtime_s(self.get_rate(class))
    }

    /// Returns the effective number of foreign senders (the inverse Simpson index), to which idle ones add little.
    fn count_foreign_senders(&self, model: AirtimeModel) -> f64 {
        let utilizations = || self.foreign_senders.values().map(|meter| model.compute_airtime_s(meter.get_rate()));
        let square_sum: f64 = utilizations().map(|utilization| utilization * utilization).sum();
        if square_sum > 0.0 { utilizations().sum::<f64>().powi(2) / square_sum } else { 0.0 }
    }
}
