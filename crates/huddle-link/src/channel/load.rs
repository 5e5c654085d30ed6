//! Measures the load on the channel, and derives this group's share of it.

use std::time::Duration;

use huddle_types::{Instant, Medium, PeerId};

use super::Topology;
use super::traffic::{AirtimeModel, RateMeter, Traffic};
use crate::api::TrafficClass;
use crate::peer_table::PeerTable;
use crate::scheduler::ServiceRates;

/// The target for the mean utilization of a shared channel. The rest absorbs bursts.
const SHARED_TARGET: f64 = 0.68;
/// The target for a device's own link, which also has to carry its other applications.
const UNICAST_TARGET: f64 = 0.45;
/// The utilization up to which repair, messages and sync borrow idle airtime.
const BURST_TARGET: f64 = 0.9;
/// The part of a group's share that turns cannot take from those classes.
const GUARANTEED_FRACTION: f64 = 0.25;
/// The most of a group's share that turns leave to members that sync. This many of those sync within the guarantee.
const MAX_SYNC_FRACTION: f64 = 0.5;
const SPARE_MEMBER_COUNT: usize = 6;
/// Backfill is guaranteed this many voters' airtime, within the range, which adds about 3 ms to any period.
const BACKFILL_VOTER_COUNT: f64 = 1.2;
const BACKFILL_SHARES: (f64, f64) = (0.01, 0.06);
/// Beyond its guarantee, backfill stops this far below the target.
const BACKFILL_MARGIN: f64 = 0.1;
/// The least fraction of the target that a group claims, however many other senders it hears.
const MIN_FAIR_FRACTION: f64 = 0.015;
/// How long the sender of a message counts as a contender, if the group has the channel to itself.
const CONTENTION_WINDOW: Duration = Duration::from_millis(1500);
/// A stall's voters and its busiest payers need several times an equal part of what all customers send.
const MAX_CONTENDER_COUNT: f64 = 8.0;
const TIME_CONSTANT_S: f64 = 1.0;
/// Long enough that one sender's burst does not lower the effective number of senders.
const SENDER_TIME_CONSTANT_S: f64 = 8.0;
/// Airtime that other groups release is taken slowly, because all remaining groups take it at once. Turns repay what the
/// other classes have borrowed as slowly.
const SLOW_TIME_CONSTANT_S: f64 = 20.0;

/// Fractions of the channel's capacity.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Shares {
    pub turns: f64,
    pub service: ServiceRates,
}

#[derive(Default)]
pub(super) struct LoadMeter {
    /// Indexed by class.
    meters: [RateMeter; TrafficClass::COUNT],
    pub message_senders: PeerTable<()>,
    foreign: RateMeter,
    /// Each sender's traffic, in this group and in others.
    own_senders: PeerTable<RateMeter>,
    foreign_senders: PeerTable<RateMeter>,
    /// The recent peak of other groups' utilization.
    foreign_utilization: f64,
    /// The mean utilization of the guaranteed traffic other than turns.
    borrowed_utilization: f64,
}

impl LoadMeter {
    pub fn record_traffic(&mut self, class: TrafficClass, traffic: Traffic) {
        self.meters[class as usize].record_traffic(traffic);
    }

    pub fn record_sender(&mut self, now: Instant, peer: PeerId, traffic: Traffic) {
        self.own_senders.get_or_insert(now, peer).record_traffic(traffic);
    }

    /// Records traffic that the group key does not open. `hidden_factor` adds that of the senders out of range.
    pub fn record_foreign_traffic(&mut self, now: Instant, peer: PeerId, traffic: Traffic, hidden_factor: f64) {
        self.foreign_senders.get_or_insert(now, peer).record_traffic(traffic);
        self.foreign.record_traffic(traffic * hidden_factor);
    }

    pub fn update_rates(&mut self, now: Instant, elapsed_s: f64, model: AirtimeModel, shares: Shares) {
        self.message_senders
            .remove_unused_since(now.saturating_sub(CONTENTION_WINDOW.mul_f64(BURST_TARGET / shares.service.total)));
        for senders in [&mut self.own_senders, &mut self.foreign_senders] {
            senders.remove_expired(now);
            senders.iter_mut().for_each(|(_, meter)| meter.update_rate(elapsed_s, SENDER_TIME_CONSTANT_S));
        }
        for meter in self.meters.iter_mut().chain([&mut self.foreign]) {
            meter.update_rate(elapsed_s, TIME_CONSTANT_S);
        }
        let decay = (-elapsed_s / SLOW_TIME_CONSTANT_S).exp();
        let backfill = model.compute_airtime_s(self.get_rate(TrafficClass::Backfill)).min(BACKFILL_SHARES.1);
        let borrowed = (self.compute_control_utilization(model) + backfill).min(shares.service.guaranteed);
        self.borrowed_utilization = borrowed + (self.borrowed_utilization - borrowed) * decay;
        let foreign = model.compute_airtime_s(self.foreign.get_rate()).min(1.0);
        self.foreign_utilization = foreign + (self.foreign_utilization - foreign).max(0.0) * decay;
    }

    pub fn forget_borrowed_airtime(&mut self) {
        self.borrowed_utilization = 0.0;
    }

    pub fn get_rate(&self, class: TrafficClass) -> Traffic {
        self.meters[class as usize].get_rate()
    }

    pub fn get_total_rate(&self) -> Traffic {
        self.meters.iter().fold(self.foreign.get_rate(), |sum, meter| sum + meter.get_rate())
    }

    /// A group takes what other groups leave of the target, and at least its part by number of senders. A group above
    /// its part therefore yields to one below it, which is max-min fairness.
    pub fn compute_shares(&self, model: AirtimeModel, topology: Topology, delivery_ratio: f64) -> Shares {
        let target = if topology.medium == Medium::Unicast { UNICAST_TARGET } else { SHARED_TARGET };
        let own_count = topology.voter_count.max(topology.neighbor_count + 1) as f64;
        let hidden_factor = if topology.medium == Medium::Broadcast { topology.get_hidden_factor() } else { 1.0 };
        let sender_count = (count_senders(&self.own_senders, model) + 1.0).max(topology.voter_count as f64);
        let fair_fraction = sender_count / (sender_count + count_senders(&self.foreign_senders, model) * hidden_factor);
        let group_share = (target - self.foreign_utilization).max(target * fair_fraction.max(MIN_FAIR_FRACTION));
        let guaranteed = GUARANTEED_FRACTION * group_share;
        let turns = model.compute_airtime_s(self.get_rate(TrafficClass::Turn));
        let min_backfill = (BACKFILL_VOTER_COUNT / own_count * target).clamp(BACKFILL_SHARES.0, BACKFILL_SHARES.1);
        let idle =
            target - BACKFILL_MARGIN - self.foreign_utilization - turns - self.compute_control_utilization(model);
        let backfill = idle.max(min_backfill * group_share / target);
        let senders_per_heard = topology.get_hidden_factor() / delivery_ratio;
        let total = group_share * BURST_TARGET / target;
        let answers =
            self.compute_control_utilization(model) - model.compute_airtime_s(self.get_rate(TrafficClass::Message));
        let max_own_messages = match topology.medium {
            // Nobody overhears the other members' messages.
            Medium::SharedUnicast => guaranteed / own_count,
            _ => {
                (total - turns - answers).max(guaranteed)
                    / (self.message_senders.len() as f64 * senders_per_heard).clamp(1.0, MAX_CONTENDER_COUNT)
            }
        };
        let service = ServiceRates { total, guaranteed, backfill, max_own_messages, senders_per_heard };
        // While members sync, they get the airtime that their turns would take. The period is then that of the whole group.
        let absent_fraction =
            (1.0 - (topology.voter_count + SPARE_MEMBER_COUNT) as f64 / own_count).clamp(0.0, MAX_SYNC_FRACTION);
        let sync_activity = (2.0 * model.compute_airtime_s(self.get_rate(TrafficClass::Sync)) / guaranteed).min(1.0);
        let yielded = self.borrowed_utilization.min(guaranteed).max(sync_activity * absent_fraction * group_share);
        Shares { turns: group_share - yielded, service }
    }

    fn compute_control_utilization(&self, model: AirtimeModel) -> f64 {
        let classes = [TrafficClass::Repair, TrafficClass::Message, TrafficClass::Sync];
        classes.into_iter().map(|class| model.compute_airtime_s(self.get_rate(class))).sum()
    }
}

/// Returns the effective number of `senders` (the inverse Simpson index), to which idle ones add little.
fn count_senders(senders: &PeerTable<RateMeter>, model: AirtimeModel) -> f64 {
    let utilizations = || senders.values().map(|meter| model.compute_airtime_s(meter.get_rate()));
    let square_sum: f64 = utilizations().map(|utilization| utilization * utilization).sum();
    if square_sum > 0.0 { utilizations().sum::<f64>().powi(2) / square_sum } else { 0.0 }
}
