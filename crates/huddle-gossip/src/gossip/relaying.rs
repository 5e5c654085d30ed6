//! When this node subscribes to a relay, and how relayed events count toward the period.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_types::{Instant, PeerId, VoterId};
use rand::RngExt;

use super::Gossip;
use crate::requester::MAX_EVENTS_FROM_RELAY;
use crate::wire::{Frame, Request, RequestedRange, Section};

/// A voter subscribes to a relay if it has lacked many events for this long.
const SUBSCRIPTION_LAG: Duration = Duration::from_secs(1);
/// With more gaps it subscribes at once.
const MAX_GAPS_PER_VOTER: usize = 3;
const AUDIBLE_TIMEOUT: Duration = Duration::from_secs(3);
/// A subscriber's few neighbors send too few symbols to repair the relay's lost frames.
const SYMBOLS_PER_RELAYED_EVENT: f64 = 0.4;
const MAX_RELAY_ATTEMPTS: u32 = 3;
const BRIDGE_PROBABILITY: f64 = 0.7;

impl Gossip {
    pub(super) fn add_subscription(&mut self, now: Instant, frame: &mut Frame) {
        if self.unicast.is_some() {
            return;
        }
        let is_needed =
            self.pacer.has_hidden_voters && self.needs_relay(now) && self.pacer.neighborhood.is_group_advancing(now);
        if (is_needed || self.subscriber.is_subscribed(now)) && self.hears_nearly_all_voters(now) {
            self.subscriber.cancel_subscription();
        } else if is_needed {
            self.subscriber.record_backlog(now);
        }
        let start = now.saturating_sub(SUBSCRIPTION_LAG + 4 * self.pacer.get_period());
        frame.sections.extend(self.subscriber.take_renewal(now, start, &self.pool.table, frame.is_empty()));
        self.pool.set_relay(self.subscriber.get_relay_peer(now));
        self.pacer.has_relay = self.expects_relay(now);
    }

    /// Counts any frame, because voters that are new or congested take no turns and so seem hidden.
    fn hears_nearly_all_voters(&self, now: Instant) -> bool {
        let is_audible = |&&voter: &&VoterId| {
            let turn_at = self.pool.table.get_chain(voter).and_then(|chain| chain.direct_at);
            let heard_at = turn_at.max(self.pool.peers.get_heard_at(voter));
            Some(voter) == self.own_voter
                || heard_at.is_some_and(|time| now - time < AUDIBLE_TIMEOUT + 4 * self.pacer.get_period())
        };
        let voters = self.pool.table.get_voters();
        5 * voters.iter().filter(is_audible).count() >= 4 * voters.len()
    }

    pub(super) fn expects_relay(&self, now: Instant) -> bool {
        self.subscriber.get_relay(now).is_some() || self.bridge.is_needed(now)
    }

    /// Counts the voters with a gap that is older than `age` and a period.
    pub(super) fn count_voters_with_old_gaps(&self, now: Instant, age: Duration) -> usize {
        let old_gaps =
            self.pool.missing.gaps.iter().filter(|(_, gap)| now - gap.expected_at > age + self.pacer.get_period());
        BTreeSet::from_iter(old_gaps.map(|(hint, _)| hint.id.voter)).len()
    }

    fn needs_relay(&self, now: Instant) -> bool {
        let is_stalled = now - self.frontier_moved_at > SUBSCRIPTION_LAG + 2 * self.pacer.get_period();
        (is_stalled || self.own_voter.is_none()) && !self.is_following(now)
            || self.pool.missing.gaps.len() > MAX_GAPS_PER_VOTER * self.pool.table.get_voters().len()
            || 3 * self.count_voters_with_old_gaps(now, SUBSCRIPTION_LAG) > self.pool.table.get_voters().len()
    }

    /// Addresses the first attempts for each event to the relay, or some requests to a bridge. Either may be dishonest.
    pub(super) fn redirect_request(&mut self, now: Instant, mut request: Request) -> Request {
        if let Some(relay) = self.subscriber.get_relay(now) {
            let is_redirected = |range: &RequestedRange| {
                self.pool.missing.gaps.get(&range.first).is_some_and(|gap| gap.request_count <= MAX_RELAY_ATTEMPTS)
            };
            request.ranges.sort_by_key(is_redirected);
            let other_count = request.ranges.partition_point(|range| !is_redirected(range));
            let (others, redirected) = request.ranges.split_at_mut(other_count);
            redirected.iter_mut().for_each(|range| range.substitute = Some(relay));
            if others.is_empty() && !redirected.is_empty() {
                request.relay = relay;
            }
        } else if self.bridge.is_needed(now) && !request.ranges.is_empty() && self.rng.random_bool(BRIDGE_PROBABILITY) {
            (request.relay, request.relay_limit) = (Request::ANY_RELAY, MAX_EVENTS_FROM_RELAY);
        }
        request
    }

    pub(super) fn process_subscription(&mut self, now: Instant, peer: PeerId, relay: VoterId) {
        if let Some(own_voter) = self.own_voter.filter(|_| self.unicast.is_none()) {
            self.relay.record_subscription(now, peer, relay);
            self.relay.update_service(own_voter, self.pacer.has_hidden_voters);
        }
    }

    pub(super) fn relay_event(&mut self, now: Instant, compact: &[u8]) {
        if self.relay.push_event(now, compact, self.pacer.get_period()) {
            self.pacer.record_relayed_bytes(compact.len() as f64);
            self.pacer.add_symbols(SYMBOLS_PER_RELAYED_EVENT * self.pool.table.get_voters().len() as f64);
        }
    }

    pub(super) fn poll_relay_frame(&mut self, now: Instant) -> Option<Vec<u8>> {
        let sections = self.relay.take_batch(now, self.config.max_frame_bytes.saturating_sub(Frame::HEADER_BYTES));
        let frame = Some(Frame { sections, ..Frame::default() }).filter(|frame| !frame.is_empty())?;
        self.statistics.retransmitted_events += frame.sections.len() as u64;
        self.pacer.record_relayed_bytes(self.pacer.channel.frame_overhead_bytes);
        Some(frame.encode(self.get_epochs()))
    }

    /// Charges the relayed events of `frame` to the period, and its other sections to the recovery budget.
    pub(super) fn charge_overheard_frame(&mut self, now: Instant, peer: PeerId, frame: &Frame) {
        self.budget.charge_peer(now, peer, self.get_recovery_cost(frame), self.pool.table.get_voters().len());
        let lengths = frame.sections.iter().map(|section| match section {
            Section::RelayedEvent(bytes) if self.relay.charge_copy(bytes.len()) => bytes.len(),
            _ => 0,
        });
        if let byte_count @ 1.. = lengths.sum::<usize>() {
            self.pacer.record_relayed_bytes(byte_count as f64 + self.pacer.channel.frame_overhead_bytes);
        }
    }
}
