//! Postpones an entry that changes the roster until a quorum has just ordered something that this node signed.
//!
//! The ledger infers presence from the order. An entry that was signed without a quorum is ordered after the outage, together
//! with the last events of voters that may be gone by then, and so would make the next roster depend on absent members.

use std::time::Duration;

use huddle_consensus::Consensus;
use huddle_gossip::Gossip;
use huddle_types::{EventId, Genesis, Instant, Item, Operation, Voter};
use rand::RngExt;

use super::queue_operation;
use crate::context::{Context, Effect};
use crate::freshness::{Freshness, check_event_ordered, find_next_event};
use crate::node_view::NodeView;
use crate::order_state::OrderState;
use crate::outbox::Outbox;

/// A node that learns later that its probe was ordered may have missed an outage since. Each such probe doubles the timeout.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// On a slow channel the timeout is this many periods, of which carrying and ordering take about 7.
const PROBE_TIMEOUT_PERIODS: u32 = 10;
const MAX_BACKOFF_EXPONENT: u32 = 8;
/// Events that are ordered within this time of a node's return may be old ones that it has only just fetched.
const REPLAY_TIME: Duration = Duration::from_secs(3);
/// A voter is in range if its own frame has arrived within this time.
const RANGE_TIMEOUT: Duration = Duration::from_secs(3);

/// What a probe needs from the other components.
pub(crate) struct ProbeInputs<'a> {
    pub order: &'a OrderState,
    pub consensus: &'a Consensus,
    pub freshness: &'a mut Freshness,
    pub gossip: &'a Gossip,
    /// Whether the group orders without this voter's events.
    pub is_chain_broken: bool,
}

enum Target {
    Event(EventId),
    /// A `Join` or a `Barrier` of this run.
    PendingEntry(Operation),
    OrderedEntry,
}

#[derive(Default)]
pub(super) struct QuorumProbe {
    /// What the running probe waits for, and when it started.
    running: Option<(Target, Instant)>,
    backoff_exponent: u32,
    /// Since when this node has waited for a vote, with an ordered probe or as a current node beside a
    /// [large roster](is_large_roster_addition).
    observing_since: Option<Instant>,
}

fn is_probe_entry(operation: &Operation) -> bool {
    matches!(operation, Operation::Join(_) | Operation::Barrier { .. })
}

/// Returns whether this key is outside a roster that retains no sleeper and can lose a voter. The ledger then adds it only if
/// the heard voters are a quorum without it, so it is enough that they are ordering now.
fn is_large_roster_addition(NodeView { ledger, key, .. }: NodeView) -> bool {
    let min_voters = ledger.genesis().min_voters.max(Genesis::DEFAULT_MIN_VOTERS);
    ledger.roster().voters.len() > min_voters.into() && ledger.roster().find_voter_by_key(&key).is_none()
}

fn is_quorum_in_range(NodeView { now, ledger, .. }: NodeView, gossip: &Gossip) -> bool {
    let is_in_range =
        |voter: &&Voter| gossip.find_neighbor(voter.id).is_some_and(|(_, time)| now - time < RANGE_TIMEOUT);
    ledger.roster().voters.iter().filter(is_in_range).count() >= ledger.roster().get_quorum()
}

/// Returns whether a quorum has created events that descend from one which carries this node's `operation`.
fn has_quorum_seen_entry(node: NodeView, consensus: &Consensus, operation: &Operation) -> bool {
    let is_own_run = |item: &Item| match item {
        Item::Carried(run) => run.key == node.key && run.entries.operations.contains(operation),
        _ => false,
    };
    consensus.iter_certified_payload_events().any(|event| event.body().payload.items.iter().any(is_own_run))
}

impl QuorumProbe {
    /// Uses `operation`, a `Join` or a `Barrier` that was queued at `now`, as the probe.
    pub fn start_with_entry(&mut self, now: Instant, operation: Operation) {
        self.running = Some((Target::PendingEntry(operation), now));
    }

    /// Records that `operation` of this node's account is ordered.
    pub fn record_ordered_entry(&mut self, operation: &Operation) {
        if let Some((target, _)) = &mut self.running
            && matches!(target, Target::PendingEntry(entry) if entry == operation)
        {
            *target = Target::OrderedEntry;
        }
    }

    /// Records whether this node `needs_vote`. In a slow group it can then observe the quorum sooner than it can probe it.
    pub fn update_observation(&mut self, node: NodeView, needs_vote: bool) {
        let can_start = matches!(self.running, Some((Target::OrderedEntry, _)))
            || node.status.is_fresh && is_large_roster_addition(node);
        let is_observing = needs_vote && (can_start || self.observing_since.is_some());
        self.observing_since = is_observing.then(|| self.observing_since.unwrap_or(node.now));
    }

    /// Returns whether a probe was ordered before its timeout, and consumes it. Otherwise it starts or continues one, and
    /// schedules another call.
    pub fn check_quorum(&mut self, context: &mut Context, outbox: &mut Outbox, inputs: &mut ProbeInputs) -> bool {
        let node = context.node();
        let has_observed_quorum =
            self.observing_since.is_some_and(|since| node.progress.ordered_at >= Some(since + REPLAY_TIME))
                || is_large_roster_addition(node) && is_quorum_in_range(node, inputs.gossip);
        if has_observed_quorum && node.progress.is_ordering(node.now) {
            *self = Self::default();
            return true;
        }
        let timeout =
            PROBE_TIMEOUT.max(inputs.gossip.get_period() * PROBE_TIMEOUT_PERIODS) * (1 << self.backoff_exponent);
        if let Some((Target::PendingEntry(operation), started_at)) = &self.running
            && node.now - *started_at <= timeout
            && is_large_roster_addition(node)
            && has_quorum_seen_entry(node, inputs.consensus, operation)
        {
            *self = Self::default();
            return true;
        }
        let next_event = find_next_event(context.node()).filter(|_| !inputs.is_chain_broken);
        let has_pending_entry = outbox.iter_operations(context.node().get_final_nonce()).any(is_probe_entry);
        self.running.take_if(|(target, _)| match target {
            Target::Event(id) => next_event.is_none_or(|next| next.voter != id.voter),
            Target::PendingEntry(_) => !has_pending_entry,
            Target::OrderedEntry => false,
        });
        let mut is_ordered = |target: &Target| match *target {
            Target::Event(id) => check_event_ordered(context, inputs.order, inputs.consensus, id),
            Target::PendingEntry(_) => false,
            Target::OrderedEntry => true,
        };
        if let Some((_, started_at)) = self.running.take_if(|(target, _)| is_ordered(target)) {
            if context.now - started_at <= timeout {
                *self = Self::default();
                return true;
            }
            self.backoff_exponent = MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1);
        }
        match next_event {
            _ if self.running.is_some() => {}
            Some(id) => {
                self.running = Some((Target::Event(id), context.now));
                check_event_ordered(context, inputs.order, inputs.consensus, id);
            }
            // An entry of unknown age proves nothing, and further ones would accumulate behind it.
            None if has_pending_entry => {}
            None => {
                let barrier = Operation::Barrier { salt: context.rng.random() };
                inputs.freshness.record_salted_entry(barrier.clone());
                self.start_with_entry(context.now, barrier.clone());
                queue_operation(context.node(), outbox, barrier);
            }
        }
        context.push_effect(Effect::OutboxRetry(Some(context.now + inputs.gossip.get_period())));
        false
    }
}
