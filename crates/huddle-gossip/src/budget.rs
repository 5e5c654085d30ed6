//! The airtime for requests and retransmissions.
//!
//! Without a limit they cause congestion collapse: queues delay the answers, so every member asks again. A node may
//! spend its own fair share whatever others do, and beyond that whatever the whole group leaves unused.

use std::time::Duration;

use huddle_link::{PeerTable, RateLimit, TokenBucket};
use huddle_types::{Instant, PeerId};

/// The group's budget, as a fraction of the airtime of its turns.
const GROUP_SHARE: f64 = 0.3;
/// The part of it that is guaranteed, in equal shares, to the members.
const GUARANTEED_SHARE: f64 = 0.15;
/// How far ahead of the steady rate the group may spend.
const GROUP_BURST: Duration = Duration::from_millis(100);
/// The most debt that others' traffic can cause.
const MAX_GROUP_DEBT: Duration = Duration::from_secs(2);
/// How much of the group's budget one peer's frames can take, in seconds of the airtime of the group's turns.
const PEER_LIMIT: RateLimit = RateLimit { tokens_per_s: GROUP_SHARE / 40.0, burst_tokens: 0.1 };

/// Two leaky buckets, each kept as the time at which it is empty.
#[derive(Default)]
pub(crate) struct RecoveryBudget {
    own_drained_at: Instant,
    group_drained_at: Instant,
    jitter: Duration,
    peer_buckets: PeerTable<TokenBucket>,
}

impl RecoveryBudget {
    /// Charges traffic that `peer` sent or caused, unless it is over its limit. Returns whether it was charged. `cost`
    /// is the interval at which such traffic would use the group's whole airtime.
    pub fn charge_peer(&mut self, now: Instant, peer: PeerId, cost: Duration) -> bool {
        let is_charged = self.peer_buckets.get_or_insert(now, peer).try_consume(now, PEER_LIMIT, cost.as_secs_f64());
        if is_charged {
            self.charge_group(now, cost);
        }
        is_charged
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

    pub fn get_available_time(&self) -> Instant {
        self.own_drained_at.min(self.get_group_available_time())
    }

    pub fn get_group_available_time(&self) -> Instant {
        self.group_drained_at.saturating_sub(GROUP_BURST - self.jitter)
    }
}
