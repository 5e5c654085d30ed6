//! The airtime for requests and retransmissions.
//!
//! Without a limit they cause congestion collapse: queues delay the answers, so every member asks again. A node may
//! spend its own fair share whatever others do, and beyond that whatever the whole group leaves unused.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_link::{PeerTable, RateLimit, TokenBucket};
use huddle_types::{Instant, PeerId};

/// The group's budget, as a fraction of the airtime of its turns.
const GROUP_SHARE: f64 = 0.3;
/// The part of it that is guaranteed, in equal shares, to the members.
const GUARANTEED_SHARE: f64 = 0.15;
/// What all frames of a voter may use, as a multiple of its share of the turns. The channel still has room when every
/// voter does so, and a voter that skips its turns can spend their airtime on recovery.
const MAX_TOTAL_SHARE: f64 = 1.35;
/// How far ahead of the steady rate the group may spend.
const GROUP_BURST: Duration = Duration::from_millis(100);
const ANSWER_BURST: Duration = Duration::from_millis(400);
/// The most debt that others' traffic can cause.
const MAX_GROUP_DEBT: Duration = Duration::from_secs(2);
/// How many equal shares of the group's budget one peer's frames can take. A dishonest third cannot exhaust the budget,
/// and all members together can, despite loss.
const SHARES_PER_PEER: f64 = 2.0;
/// In seconds of the airtime of the group's turns.
const PEER_BURST_S: f64 = 0.1;

/// Leaky buckets, each kept as the time at which it is empty.
#[derive(Default)]
pub(crate) struct RecoveryBudget {
    /// Counts all own frames, turns included. `None` for a node that has no turns on a broadcast channel.
    pub total_drained_at: Option<Instant>,
    own_drained_at: Instant,
    group_drained_at: Instant,
    jitter: Duration,
    request_times: BTreeMap<PeerId, Instant>,
    peer_buckets: PeerTable<TokenBucket>,
}

impl RecoveryBudget {
    /// Charges traffic that `peer` sent or caused, unless it is over its limit. Returns whether it was charged. `cost`
    /// is the interval at which such traffic would use the group's whole airtime.
    pub fn charge_peer(&mut self, now: Instant, peer: PeerId, cost: Duration, member_count: usize) -> bool {
        let limit = RateLimit {
            tokens_per_s: GROUP_SHARE * SHARES_PER_PEER / member_count.max(1) as f64,
            burst_tokens: PEER_BURST_S,
        };
        let is_charged = self.peer_buckets.get_or_insert(now, peer).try_consume(now, limit, cost.as_secs_f64());
        if is_charged {
            self.charge_group(now, cost);
        }
        is_charged
    }

    /// Records a request by `peer`, and returns how many peers have sent one in the last `interval`.
    pub fn count_requester(&mut self, now: Instant, peer: PeerId, interval: Duration) -> usize {
        self.request_times.insert(peer, now);
        self.request_times.retain(|_, &mut time| now - time < interval);
        self.request_times.len()
    }

    fn charge_group(&mut self, now: Instant, cost: Duration) {
        self.group_drained_at = (self.group_drained_at.max(now) + cost.div_f64(GROUP_SHARE)).min(now + MAX_GROUP_DEBT);
    }

    /// Charges an own frame. `jitter`, from 0 to 1, keeps members that wait for the group's bucket from all sending at
    /// the same moment.
    pub fn charge_own(&mut self, now: Instant, cost: Duration, member_count: usize, jitter: f64) {
        self.charge_group(now, cost);
        if self.own_drained_at <= now {
            self.own_drained_at = now + cost.mul_f64(member_count as f64 / GUARANTEED_SHARE);
        }
        self.jitter = GROUP_BURST.mul_f64(jitter / 2.0);
    }

    /// Charges any own frame.
    pub fn charge_total(&mut self, now: Instant, cost: Duration, member_count: usize, period: Duration) {
        let drained_at =
            self.total_drained_at.unwrap_or(now).max(now) + cost.mul_f64(member_count as f64 / MAX_TOTAL_SHARE);
        self.total_drained_at = Some(drained_at.min(now + MAX_GROUP_DEBT.max(4 * period)));
    }

    pub fn get_available_time(&self) -> Instant {
        let time = self.own_drained_at.min(self.get_group_available_time());
        self.total_drained_at.map_or(time, |drained_at| drained_at.min(time))
    }

    /// Answers may run up more debt than requests, which would otherwise take the airtime that serves them.
    pub fn get_answer_time(&self) -> Instant {
        self.get_available_time().min(self.get_group_available_time().saturating_sub(ANSWER_BURST))
    }

    pub fn get_group_available_time(&self) -> Instant {
        self.group_drained_at.saturating_sub(GROUP_BURST - self.jitter)
    }
}
