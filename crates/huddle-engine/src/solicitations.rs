//! Limits on the messages with which one peer makes many members reply.
//!
//! Each service limits what it answers, but a peer that asks without pause would always get that maximum, and several
//! peers can direct all of it at one voter.

use huddle_catchup::wire;
use huddle_link::{PeerTable, RateLimit, TokenBucket};
use huddle_types::{ChannelEstimate, Instant, PeerId};

use crate::message::Message;

/// Above the rate of an honest member's retries and queries together.
const OWN_MESSAGES_PER_S: f64 = 5.0;
/// What the voters together can relay for others.
const RELAYED_MESSAGES_PER_S: f64 = 100.0;
const BURST_COUNT: f64 = 50.0;
/// The part of an equal share of the channel that one node's replies may use. On a flooded channel more would delay
/// its own events, which a quorum may need.
const REPLY_SHARE_FRACTION: f64 = 0.5;
/// In seconds of airtime.
const REPLY_BURST_S: f64 = 0.02;

#[derive(Default)]
pub(crate) struct SolicitationLimits {
    peer_buckets: PeerTable<TokenBucket>,
    reply_bucket: TokenBucket,
}

impl SolicitationLimits {
    /// Returns whether to process `message`. A `peer` that stays above its rate gets no reply until it slows down.
    pub fn admit_message(&mut self, now: Instant, peer: PeerId, message: &Message, voter_count: usize) -> bool {
        let is_solicitation = match message {
            Message::CatchUp(message) => matches!(**message, wire::Message::Request(_) | wire::Message::Query(..)),
            Message::Renewal(_) | Message::ClockQuery(_) | Message::Ping(_) => true,
            _ => false,
        };
        let tokens_per_s = OWN_MESSAGES_PER_S + RELAYED_MESSAGES_PER_S / voter_count.max(1) as f64;
        let limit = RateLimit { tokens_per_s, burst_tokens: BURST_COUNT };
        !is_solicitation || self.peer_buckets.get_or_insert(now, peer).charge_attempt(now, limit, 1.0)
    }

    /// Returns whether to send a reply of `byte_count` bytes on a shared `channel`. Its solicitor retries otherwise.
    pub fn admit_reply(
        &mut self,
        now: Instant,
        byte_count: usize,
        channel: ChannelEstimate,
        voter_count: usize,
    ) -> bool {
        let tokens_per_s = REPLY_SHARE_FRACTION / voter_count.max(1) as f64;
        let limit = RateLimit { tokens_per_s, burst_tokens: REPLY_BURST_S + tokens_per_s };
        let airtime_s = (byte_count as f64 + channel.frame_overhead_bytes) / channel.bytes_per_s;
        self.reply_bucket.try_consume(now, limit, airtime_s)
    }
}

/// Returns whether `message` answers a catch-up request or a query.
pub(crate) fn is_catch_up_reply(message: &Message) -> bool {
    matches!(message, Message::CatchUp(inner) if matches!(**inner, wire::Message::Offer(_) | wire::Message::Reply(..)))
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use huddle_types::VoterId;

    use super::*;

    #[test]
    fn replies_stay_below_an_equal_share_of_the_channel() {
        let channel = ChannelEstimate { bytes_per_s: 125_000.0, frame_overhead_bytes: 100.0, airtime_share: 0.67 };
        let mut limits = SolicitationLimits::default();
        let admitted_count =
            (0..1000).filter(|index| limits.admit_reply(Instant(index * 10_000), 400, channel, 40)).count();
        let equal_share_count = 10 * 125_000 / 500 / 40;
        assert!((equal_share_count / 2..equal_share_count).contains(&admitted_count), "{admitted_count}");
    }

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
