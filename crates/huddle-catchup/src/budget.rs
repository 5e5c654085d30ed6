//! Limits the offers and the consideration that one source address can obtain with its requests.
//!
//! A request beyond the budget still selects its server and a few further ranks, which change with its serial. So a member
//! whose address another one forges reaches every rank in the end.

use std::time::Duration;

use huddle_link::PeerTable;
use huddle_types::{Instant, PeerId};

/// A request costs the first of these if it selects no rank, and the second if it selects all. An honest member sends about
/// two per second for long, and selects all ranks only after it has backed off.
const REQUEST_COSTS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(1));
/// An address is within its budget while it owes at most this much.
const MAX_DEBT: Duration = Duration::from_secs(12);
/// Further requests add to the debt up to this, so that a pause of a flood restores no budget at once.
const MAX_RECORDED_DEBT: Duration = Duration::from_secs(20);

/// Returns the distance between the ranks that a request beyond the budget selects, of its `rank_count`.
///
/// An honest member that hears no voter selects all ranks for long, and needs one of its few neighbors to answer. So up to 7
/// neighbors all do, and from 64 on only one rank does.
pub(crate) fn compute_rank_step(neighbor_count: usize, rank_count: u8) -> u8 {
    (neighbor_count / 4).pow(2).min(rank_count.into()).max(1) as u8
}

/// When each address will have repaid its requests.
#[derive(Default)]
pub(crate) struct RequestBudgets(PeerTable<Instant>);

impl RequestBudgets {
    /// Charges `peer` for a request that selects `rank_count` ranks. Returns whether it is within its budget.
    pub fn charge_request(&mut self, now: Instant, peer: PeerId, rank_count: u8) -> bool {
        let cost = REQUEST_COSTS.0 + (REQUEST_COSTS.1 - REQUEST_COSTS.0) * rank_count.into() / u8::MAX.into();
        let repaid_at = self.0.get_or_insert(now, peer);
        *repaid_at = (now.max(*repaid_at) + cost).min(now + MAX_RECORDED_DEBT);
        *repaid_at <= now + MAX_DEBT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3184.
    #[test]
    fn rank_step_grows_with_the_neighbors_up_to_the_rank_count() {
        assert_eq!([0, 7, 20, 64].map(|count| compute_rank_step(count, u8::MAX)), [1, 1, 25, u8::MAX]);
        assert_eq!([0, 4].map(|count| compute_rank_step(79, count)), [1, 4]);
    }

    #[test]
    fn budget_admits_honest_rates_and_ends_a_flood_of_any_rank_count() {
        let count_admitted = |interval_ms: u64, rank_count| {
            let mut budgets = RequestBudgets::default();
            let times = (0..1000).map(|index| Instant(index * interval_ms * 1000));
            times.filter(|&now| budgets.charge_request(now, PeerId(0), rank_count)).count()
        };
        assert_eq!([count_admitted(250, 4), count_admitted(2000, u8::MAX)], [1000; 2]);
        assert!(count_admitted(50, 1) < 100 && count_admitted(50, u8::MAX) < 15);
    }
}
