//! Selects the way that events travel, and derives the period that it allows.

use std::time::Duration;

use huddle_types::{Instant, Medium};

use super::Unicast;
use super::cost::CostModel;
use super::neighbors::MIN_DIRECT_FRACTION;
use super::pace::PaceInputs;
use crate::loss_meter::LossMeter;
use crate::pacer::Pacer;
use crate::pool::Pool;

/// A hub adds about this much to each period, so it must save more.
const MIN_HUB_SAVING: Duration = Duration::from_millis(200);
/// The least number of exchanges per period: of a follower; before and with a turn; and to cross a mesh.
const MIN_EXCHANGE_COUNTS: [f64; 3] = [1.0, 2.0, 3.0];
/// A crowd follows by pulls, at a cost for each event. A shorter period would add events and gain little time.
const MIN_CROWDED_PERIOD: Duration = Duration::from_millis(200);
/// A member of a crowd has one answer in flight, and must be able to catch up.
const MIN_CROWDED_EVENT_INTERVAL: Duration = Duration::from_millis(8);
/// How many members of a crowd pull from one voter's own link, on average. The others pull from each other.
pub(super) const PULLERS_PER_VOTER: f64 = 3.0;

/// How most events reach a node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Route {
    /// As copies from their creators. The non-voters of a crowd pull them from any voter.
    #[default]
    Direct,
    /// Each voter sends its events to one voter, from which all members pull them.
    Hub,
    /// The neighbors push them, each on its own link.
    PushedMesh,
    /// The node pulls them from each neighbor in turn, because duplicates would take shared airtime.
    PulledMesh,
}

impl Unicast {
    fn build_cost_model(&self, route: Route, pacer: &Pacer) -> CostModel {
        CostModel {
            voter_count: self.voter_count as f64,
            mean_event_bytes: self.mean_event_bytes,
            max_frame_bytes: self.max_frame_bytes as f64,
            overhead_bytes: pacer.channel.frame_overhead_bytes,
            attempt_count: if self.route == Route::Direct && self.copied_fraction >= MIN_DIRECT_FRACTION {
                self.puller.mean_attempt_count.midpoint((1.0 - pacer.loss.get_loss().min(0.5)).powi(-2))
            } else {
                self.puller.mean_attempt_count
            },
            min_exchange_count: match route {
                Route::Direct | Route::PushedMesh => MIN_EXCHANGE_COUNTS[0],
                Route::Hub => MIN_EXCHANGE_COUNTS[1],
                Route::PulledMesh => MIN_EXCHANGE_COUNTS[2],
            },
        }
    }

    pub(super) fn update_pace(&self, now: Instant, pool: &Pool, pacer: &mut Pacer) {
        let model = self.build_cost_model(self.route, pacer);
        let is_follower = self.own_voter.is_none() && self.copied_fraction < MIN_DIRECT_FRACTION;
        let crowd_count = if self.topology.is_crowded { self.topology.non_voter_count as f64 } else { 0.0 };
        let sharing_count =
            if self.medium == Medium::Unicast { model.voter_count } else { self.count_channel_users(pool) };
        let pull_bytes = match self.route {
            Route::Direct if self.medium == Medium::Unicast => {
                model.compute_puller_bytes() * (crowd_count / sharing_count).min(PULLERS_PER_VOTER)
            }
            Route::Direct => model.compute_puller_bytes() * crowd_count / sharing_count,
            Route::PushedMesh => 0.0,
            Route::Hub => model.compute_puller_bytes(),
            Route::PulledMesh => {
                model.compute_puller_bytes()
                    + model.overhead_bytes * self.topology.copy_count as f64 * model.voter_count / sharing_count
            }
        };
        let inputs = PaceInputs {
            topology: self.topology,
            route: self.route,
            pull_period: pacer.get_byte_cost(pull_bytes),
            copy_weight: model.voter_count / sharing_count,
            exchanges_per_period: model.count_exchanges() - f64::from(self.has_hub() && self.is_active) * 0.9,
            source_period: self.source_period.filter(|_| self.route == Route::Hub || is_follower),
            min_period: match self.route {
                Route::Hub | Route::PulledMesh => self.puller.get_round_trip(),
                Route::Direct if self.topology.is_crowded => {
                    MIN_CROWDED_PERIOD.max(MIN_CROWDED_EVENT_INTERVAL * self.voter_count as u32)
                }
                Route::Direct | Route::PushedMesh => Duration::ZERO,
            },
        };
        let Some(pace) = &mut pacer.unicast else { return };
        if std::mem::replace(&mut pace.inputs, inputs).differs_from(&inputs) {
            pacer.update_rates(now);
        }
        // The events that this node has to pull were not lost.
        if self.copied_fraction < MIN_DIRECT_FRACTION / 2.0 && self.route != Route::PushedMesh {
            pacer.loss = LossMeter::default();
        }
    }

    pub(super) fn select_route(&self, pool: &Pool, pacer: &Pacer) -> Route {
        if self.medium == Medium::Unicast {
            return if self.topology.is_mesh { Route::PushedMesh } else { Route::Direct };
        }
        if self.topology.is_sparse {
            return if self.topology.is_mesh { Route::PulledMesh } else { Route::Direct };
        }
        let (direct, member_count) = (self.build_cost_model(Route::Direct, pacer), self.count_channel_users(pool));
        let copied_count = self.topology.copy_count as f64;
        let direct_bytes = direct.voter_count * copied_count * direct.compute_copy_bytes()
            + (self.neighbors.peers.len() as f64 - copied_count) * direct.compute_puller_bytes();
        let saved_bytes = direct_bytes / member_count - self.build_cost_model(Route::Hub, pacer).compute_puller_bytes();
        // The threshold favors the route that most voters use, so that they agree on one.
        let is_cheaper =
            pacer.get_byte_cost(saved_bytes.max(0.0)) > MIN_HUB_SAVING.mul_f64(0.25 + self.copied_fraction);
        if is_cheaper { Route::Hub } else { Route::Direct }
    }
}
