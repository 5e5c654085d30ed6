//! A limit on the messages with which one peer makes many members reply.
//!
//! Each service limits what it answers, but a peer that asks without pause would always get that maximum.

use huddle_catchup::wire;
use huddle_link::{PeerTable, RateLimit, TokenBucket};
use huddle_types::{Instant, PeerId};

use crate::message::Message;

/// Above the rate of an honest member's retries and queries together.
const OWN_MESSAGES_PER_S: f64 = 5.0;
/// What the voters together can relay for others.
const RELAYED_MESSAGES_PER_S: f64 = 100.0;
const BURST_COUNT: f64 = 50.0;

#[derive(Default)]
pub(crate) struct SolicitationLimits(PeerTable<TokenBucket>);

impl SolicitationLimits {
    /// Returns whether to process `message`. A `peer` that stays above its rate gets no reply until it slows down.
    pub fn admit_message(&mut self, now: Instant, peer: PeerId, message: &Message, voter_count: usize) -> bool {
        let is_solicitation = match message {
            Message::CatchUp(message) => matches!(**message, wire::Message::Request(_) | wire::Message::Query(..)),
            Message::Challenge(_) | Message::Ping(_) => true,
            _ => false,
        };
        let tokens_per_s = OWN_MESSAGES_PER_S + RELAYED_MESSAGES_PER_S / voter_count.max(1) as f64;
        let limit = RateLimit { tokens_per_s, burst_tokens: BURST_COUNT };
        !is_solicitation || self.0.get_or_insert(now, peer).charge_attempt(now, limit, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use huddle_types::VoterId;

    use super::*;

    #[test]
    fn a_peer_above_its_rate_is_refused_until_it_slows_down() {
        let mut limits = SolicitationLimits::default();
        let mut count_admitted = |peer, times_ms: Range<u64>, interval_ms| {
            let times = times_ms.step_by(interval_ms).map(|time_ms| Instant(time_ms * 1000));
            times.filter(|&now| limits.admit_message(now, PeerId(peer), &Message::Ping(VoterId(0)), 80)).count()
        };
        assert!(count_admitted(1, 0..10_000, 40) > 50);
        assert_eq!(count_admitted(1, 10_000..20_000, 40), 0);
        assert_eq!(count_admitted(2, 10_000..20_000, 250), 40);
        assert_eq!(count_admitted(1, 30_000..40_000, 250), 40);
    }
}
