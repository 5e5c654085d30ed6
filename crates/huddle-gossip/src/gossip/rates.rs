//! Derives the period, the repair rate and the timeouts from this node's and its neighbors' measurements.

use std::time::Duration;

use huddle_types::{Instant, Medium};

use super::Gossip;
use crate::loss_meter::get_range_timeout;
use crate::puller::PullTiming;
use crate::repair_rate::RepairRate;
use crate::wire::{Feedback, Repair};

/// The plaintext of a turn, until one is measured.
const INITIAL_TURN_BYTES: f64 = 170.0;
/// The growth of the repair rate per period, which the period can follow without overloading the channel.
const MAX_RATIO_GROWTH: f64 = 0.25;
/// On unicast media, a node that hears fewer of the voters pulls continuously instead of asking for repair data.
const MIN_COPIED_FRACTION: f64 = 0.6;
/// A higher loss does not add further pulls per gap.
const MAX_PULL_LOSS: f64 = 0.75;
/// If most voters hear fewer of the others, the group spans several hops.
const MIN_ONE_HOP_FRACTION: f64 = 0.8;
/// On a shared unicast channel a joiner hears no turns, and so no round trip. With a shorter one than the airtime of this
/// many frames, its sync times out before the group has made a checkpoint, and then several servers send that.
const MIN_SHARED_ROUND_TRIP_FRAMES: u32 = 100;

impl Gossip {
    pub(super) fn is_polling(&self) -> bool {
        self.unicast
            .as_ref()
            .is_some_and(|unicast| !unicast.expects_copies() || self.audible_fraction < MIN_COPIED_FRACTION)
    }

    fn has_coded_repair(&self) -> bool {
        !self.is_polling() && self.unicast.as_ref().is_none_or(|unicast| !unicast.has_hub())
    }

    pub(super) fn build_feedback(&self) -> Feedback {
        let to_percent = |fraction: f64| (100.0 * fraction.min(1.0)).round() as u8;
        Feedback {
            event_interval_us: self.pacer.get_event_interval().as_micros() as u32,
            round_trip: self.get_round_trip().div_duration_f64(Feedback::ROUND_TRIP_UNIT).round() as u8,
            loss_percent: if self.is_polling() { 0 } else { to_percent(self.loss.get_loss()) },
            burst_length: self.loss.get_fade().div_duration_f64(self.pacer.get_event_interval()).round() as u8,
            audible_percent: if self.is_polling() { 100 } else { to_percent(self.audible_fraction) },
        }
    }

    /// Returns whether most voters in range take turns without a backlog.
    fn is_neighborhood_advancing(&self, now: Instant) -> bool {
        let period = self.pacer.get_period();
        2 * self.neighborhood.count_advancing_voters(now, period) > self.neighborhood.count_speakers(now, period)
    }

    fn measure_audible_fraction(&self, now: Instant) -> Option<f64> {
        let (period, table) = (self.pacer.get_period(), &self.pool.table);
        let timeout = get_range_timeout(period);
        // A node that cannot follow the group does not learn which voters are active, and assumes that all are.
        let (first_turn_at, last_turn_at) = self.readable_turn_times;
        let is_lost = self.unicast.is_none()
            && now - last_turn_at < period
            && now - first_turn_at > timeout
            && self.is_neighborhood_advancing(now)
            && table.is_stuck(now.saturating_sub(timeout));
        match is_lost {
            true => Some((self.neighborhood.count_speakers(now, period) + 1) as f64 / table.get_voters().len() as f64),
            false => table.compute_audible_fraction(timeout),
        }
    }

    pub(super) fn update_rates(&mut self, now: Instant) {
        let (period, round_trip, channel) = (self.pacer.get_period(), self.get_round_trip(), self.channel);
        self.audible_fraction = self.measure_audible_fraction(now).unwrap_or(self.audible_fraction);
        let mut typical =
            self.neighborhood.compute_typical_feedback(period, self.build_feedback(), self.own_voter.is_some());
        let mut adopted_round_trip = Feedback::ROUND_TRIP_UNIT * typical.round_trip.into();
        if self.config.medium == Medium::SharedUnicast && self.own_voter.is_none() {
            adopted_round_trip = adopted_round_trip.max(channel.get_frame_interval(0.0) * MIN_SHARED_ROUND_TRIP_FRAMES);
        }
        self.own_events.adopt_round_trip(adopted_round_trip, self.own_voter.is_some());
        let turn_bytes = self.neighborhood.get_turn_bytes();
        let turn_bytes = turn_bytes.unwrap_or(INITIAL_TURN_BYTES + channel.frame_overhead_bytes);
        let demand = match &self.unicast {
            None => channel
                .get_frame_interval(turn_bytes - channel.frame_overhead_bytes)
                .div_f64(1.0 - self.collisions.get_collided_fraction()),
            // A node without turns follows the voters' pace, which its own links do not determine.
            Some(_)
                if self.own_voter.is_none() && typical.event_interval_us != self.build_feedback().event_interval_us =>
            {
                typical.get_event_interval()
            }
            Some(unicast) => {
                let event_bytes =
                    self.mean_event_bytes * (1.0 + channel.frame_overhead_bytes / self.config.max_frame_bytes as f64);
                unicast.compute_demand(channel, turn_bytes, event_bytes, self.is_polling())
            }
        };
        // A pull costs two frames.
        let receiver_count =
            self.member_count.max(self.pool.table.get_voters().len()) * if self.unicast.is_some() { 2 } else { 1 };
        // A voter that lags hears its citations late, which must slow neither its turns nor its pulls.
        self.typical_round_trip = round_trip.min(Feedback::ROUND_TRIP_UNIT * typical.round_trip.into());
        self.pacer.update_period(now, demand, typical.get_event_interval(), self.typical_round_trip, receiver_count);
        let period = self.pacer.get_period();
        typical.event_interval_us = self.pacer.get_event_interval().as_micros() as u32;
        let neighbors = self.neighborhood.iter_feedback(now, period);
        let max_ratio = self.repair_rate.ratio.max(1.0)
            * (1.0 + MAX_RATIO_GROWTH * (now - self.rates_updated_at).div_duration_f64(period).min(2.0));
        self.repair_rate = RepairRate::compute(
            &typical,
            neighbors,
            self.audible_fraction,
            period.div_duration_f64(round_trip),
            round_trip,
        );
        self.repair_rate.ratio = self.repair_rate.ratio.min(max_ratio);
        self.is_multi_hop = typical.get_audible_fraction() < MIN_ONE_HOP_FRACTION;
        let is_listening = !self.is_active && self.unicast.is_none() && self.is_neighborhood_advancing(now);
        self.is_feedback_due = is_listening
            && now - self.feedback_sent_at > get_range_timeout(period)
            && self.repair_rate.is_insufficient_for(&self.build_feedback());
        (self.pool.period, self.rates_updated_at) = (period, now);
    }

    /// Adds this voter's share of the repair data for an event of `chunk_count` chunks.
    pub(super) fn add_repair_credit(&mut self, now: Instant, chunk_count: usize) {
        if self.own_voter.is_none() || !self.has_coded_repair() {
            return;
        }
        // The next speakers send all symbols for the further chunks, while the window still covers them.
        let period = self.pacer.get_period();
        let horizon = period.min(self.repair_rate.window / 2);
        let weight = if self.pacer.get_next_turn() <= now + horizon { period.div_duration_f64(horizon) } else { 0.0 };
        let symbol_count = self.repair_rate.ratio * (1.0 + weight * (chunk_count as f64 - 1.0));
        let credit = self.repair_credit + symbol_count / self.pool.table.get_voters().len().max(1) as f64;
        self.repair_credit = credit.min(Repair::MAX_SYMBOLS as f64);
    }

    pub(super) fn get_pull_timing(&self) -> PullTiming {
        let polling = self.unicast.as_ref().filter(|_| self.is_polling());
        PullTiming {
            round_trip: self.get_answer_time(),
            period: self.pacer.get_period(),
            is_voter: self.own_voter.is_some(),
            has_coded_repair: self.has_coded_repair(),
            voter_count: self.pool.table.get_voters().len().max(1) as u32,
            poll_interval: polling.map(|unicast| unicast.get_poll_interval(self.channel)),
            member_count: self.member_count.max(self.pool.table.get_voters().len()) as u32,
            heard_at: self.history.get_last_heard(),
            loss: self.loss.get_loss().min(MAX_PULL_LOSS),
            hears_few_voters: self.hears_few_voters(),
        }
    }

    /// Returns whether most voters are out of range, so that overheard frames hold few of the group's events.
    pub fn hears_few_voters(&self) -> bool {
        self.audible_fraction < MIN_COPIED_FRACTION / 2.0
    }

    /// Returns the time from a pull to its answer. A citation also waits for a turn, which takes long on unicast media.
    pub(super) fn get_answer_time(&self) -> Duration {
        self.unicast.as_ref().map_or(self.typical_round_trip, |unicast| unicast.get_answer_time())
    }
}
