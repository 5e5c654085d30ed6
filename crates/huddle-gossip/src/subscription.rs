//! Uncoded relaying on a broadcast medium, for a member that hears only some of the voters and has fallen behind.
//!
//! Coded repair yields nothing until it has made up for all that is missing, and requests trail the group by several round
//! trips. So such a member subscribes to one voter in range, which passes on each event as it verifies.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_types::{Hash, Instant, PeerId, VoterId, codec};

use crate::pool::Table;
use crate::wire::Section;

const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a renewal waits for a frame that is sent anyway.
const STANDALONE_RENEWAL_DELAY: Duration = Duration::from_millis(900);
/// A subscriber keeps its relay for this long after its backlog, until the repair rate has followed its loss. Each time
/// that coding then fails again, the duration doubles.
const MIN_LINGER_DURATION: Duration = Duration::from_secs(4);
const MAX_LINGER_DURATION: Duration = Duration::from_secs(32);
/// Events are collected for this long, or for this part of a long period, so that they share a frame.
const MIN_BATCH_DELAY: Duration = Duration::from_millis(40);
const BATCHES_PER_PERIOD: u32 = 6;
/// A relay is replaced if the backlog lasts this long. It may be dishonest, or lack the same events.
const ROTATION_INTERVAL: Duration = Duration::from_secs(8);
/// How many voters in one range relay at a time, which bounds the cost of false subscriptions. A voter that hears all
/// others allows half as many.
const MAX_RELAY_COUNT: usize = 4;
const MAX_ALLOWANCE_BYTES: usize = 8192;

/// Members with like neighbors prefer the same relay, and so share its frames.
fn compute_priority(relay: VoterId) -> Hash {
    Hash::compute("huddle/relay", &relay)
}

/// A voter in range, by its own claim.
struct Candidate {
    peer: PeerId,
    turn_at: Instant,
    /// Its last turn without a backlog.
    current_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Subscriber {
    candidates: BTreeMap<VoterId, Candidate>,
    relay: Option<VoterId>,
    /// Since when the backlog has lasted under the present relay, and when it was last recorded.
    backlog_since: Instant,
    backlog_at: Instant,
    linger_duration: Duration,
    renewal_at: Instant,
}

impl Subscriber {
    pub fn record_turn(&mut self, now: Instant, peer: PeerId, voter: VoterId, has_backlog: bool) {
        let previous = self.candidates.get(&voter).and_then(|candidate| candidate.current_at);
        let current_at = if has_backlog { previous } else { Some(now) };
        self.candidates.insert(voter, Candidate { peer, turn_at: now, current_at });
    }

    pub fn retain_voters(&mut self, is_retained: impl Fn(VoterId) -> bool) {
        self.candidates.retain(|&voter, _| is_retained(voter));
    }

    pub fn record_backlog(&mut self, now: Instant) {
        if !self.is_subscribed(now) {
            let is_relapse = now - self.backlog_at < self.linger_duration + 2 * SUBSCRIPTION_DURATION;
            let duration = if is_relapse { 2 * self.linger_duration } else { Duration::ZERO };
            (self.linger_duration, self.relay) = (duration.clamp(MIN_LINGER_DURATION, MAX_LINGER_DURATION), None);
        }
        if now - std::mem::replace(&mut self.backlog_at, now) > SUBSCRIPTION_DURATION {
            self.backlog_since = now;
        }
    }

    pub fn cancel_subscription(&mut self) {
        self.linger_duration = Duration::ZERO;
    }

    pub fn is_subscribed(&self, now: Instant) -> bool {
        now < self.backlog_at + self.linger_duration
    }

    pub fn get_relay(&self, now: Instant) -> Option<VoterId> {
        self.relay.filter(|_| self.is_subscribed(now))
    }

    pub fn get_relay_peer(&self, now: Instant) -> Option<PeerId> {
        Some(self.candidates.get(&self.get_relay(now)?)?.peer)
    }

    /// Returns the subscription to send now, to a voter that has taken a turn since `start`.
    pub fn take_renewal(
        &mut self,
        now: Instant,
        start: Instant,
        table: &Table,
        is_standalone: bool,
    ) -> Option<Section> {
        let delay = if is_standalone { STANDALONE_RENEWAL_DELAY } else { Duration::ZERO };
        if !self.is_subscribed(now) || now < self.renewal_at + delay {
            return None;
        }
        let is_audible = |voter| self.candidates.get(&voter).is_some_and(|candidate| candidate.turn_at > start);
        if !self.relay.is_some_and(is_audible) || self.backlog_at - self.backlog_since > ROTATION_INTERVAL {
            (self.relay, self.backlog_since) = (self.select_relay(start, table), now);
        }
        self.renewal_at = now + RENEWAL_INTERVAL;
        self.relay.map(Section::Subscription)
    }

    /// Prefers a voter whose events do not verify here, since it holds their parents. Members with like neighbors choose
    /// the same one, and share its frames.
    fn select_relay(&self, start: Instant, table: &Table) -> Option<VoterId> {
        let candidates = self.candidates.iter().filter(|(_, candidate)| candidate.turn_at > start);
        let (&relay, _) = candidates.max_by_key(|&(&voter, candidate)| {
            let is_ahead = table.get_chain(voter).is_some_and(|chain| chain.latest > chain.complete);
            (is_ahead, Some(voter) != self.relay, candidate.current_at > Some(start), compute_priority(voter))
        })?;
        Some(relay)
    }
}

#[derive(Default)]
pub(crate) struct Relay {
    /// Each neighbor's latest subscription, to any voter.
    subscriptions: BTreeMap<PeerId, Subscription>,
    relaying_until: Instant,
    batch: VecDeque<Section>,
    batch_due: Instant,
    /// What honest relays in range may still send.
    allowance_bytes: usize,
}

struct Subscription {
    relay: VoterId,
    ends_at: Instant,
    /// False if the subscriber has only just changed its relay.
    is_stable: bool,
}

impl Relay {
    pub fn record_subscription(&mut self, now: Instant, peer: PeerId, relay: VoterId) {
        self.subscriptions.retain(|_, subscription| subscription.ends_at > now);
        let is_stable = self.subscriptions.get(&peer).is_none_or(|previous| previous.relay == relay);
        self.subscriptions.insert(peer, Subscription { relay, ends_at: now + SUBSCRIPTION_DURATION, is_stable });
    }

    /// Serves the subscriptions to `own_voter`, unless too many relays in range have a higher priority.
    pub fn update_service(&mut self, own_voter: VoterId, has_hidden_voters: bool) {
        let stable = || self.subscriptions.values().filter(|subscription| subscription.is_stable);
        let has_priority = |_: &Instant| {
            let priorities = BTreeSet::from_iter(stable().map(|subscription| compute_priority(subscription.relay)));
            let max_count = if has_hidden_voters { MAX_RELAY_COUNT } else { MAX_RELAY_COUNT / 2 };
            priorities.range(compute_priority(own_voter)..).count() <= max_count
        };
        let own = stable().filter(|subscription| subscription.relay == own_voter);
        self.relaying_until =
            own.map(|subscription| subscription.ends_at).max().filter(has_priority).unwrap_or_default();
    }

    pub fn relay_until(&mut self, end: Instant) {
        self.relaying_until = end;
    }

    /// Offers a verified event, and returns whether this node will relay it.
    pub fn push_event(&mut self, now: Instant, compact: &[u8], period: Duration) -> bool {
        self.allowance_bytes = (self.allowance_bytes + MAX_RELAY_COUNT * compact.len()).min(MAX_ALLOWANCE_BYTES);
        let is_relayed = now < self.relaying_until;
        if is_relayed {
            if self.batch.is_empty() {
                self.batch_due = now + MIN_BATCH_DELAY.max(period / BATCHES_PER_PERIOD);
            }
            self.batch.push_back(Section::RelayedEvent(compact.to_vec()));
        }
        is_relayed
    }

    /// Charges an overheard relayed event of `byte_count` bytes, and returns whether honest relays can account for it.
    pub fn charge_copy(&mut self, byte_count: usize) -> bool {
        self.allowance_bytes.checked_sub(byte_count).map(|remaining| self.allowance_bytes = remaining).is_some()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.batch.is_empty()).then_some(self.batch_due)
    }

    /// Takes due events of up to `max_bytes` in all, or one event if it is longer.
    pub fn take_batch(&mut self, now: Instant, max_bytes: usize) -> Vec<Section> {
        let (mut sections, mut byte_count) = (Vec::new(), 0);
        while let Some(section) = self.batch.pop_front_if(|section| {
            byte_count += codec::get_encoded_size(section);
            now >= self.batch_due && (byte_count <= max_bytes || sections.is_empty())
        }) {
            sections.push(section);
        }
        sections
    }
}
