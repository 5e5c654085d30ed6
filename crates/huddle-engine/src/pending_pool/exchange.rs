//! Exchanges pending entries while the group has no quorum, and has a quorum order them.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_consensus::Consensus;
use huddle_ledger::affects_debts;
use huddle_link::{Link, Recipient};
use huddle_store::Result as StoreResult;
use huddle_types::{AccountId, Medium, Nonce};

use super::own_runs::may_have_competing_chain;
use super::{PendingPool, QuorumState, can_execute_at, compute_byte_interval};
use crate::context::{Context, Effect};
use crate::message::{Message, PendingMessage};
use crate::node_view::NodeView;
use crate::outbox::Outbox;
use crate::presence::MAX_SMALL_VOTER_COUNT;
use crate::unordered::iter_unordered_runs;

/// On a shared unicast channel, a member hears only the hub, and ordering can take this many periods of seconds each.
/// A shorter stall is no sign of a missing quorum there, and each summary would cost a copy per neighbor.
const SHARED_UNICAST_STALL_PERIODS: u32 = 8;

/// What the exchange needs from outside the replica.
pub(crate) struct ExchangeInputs<'a> {
    pub outbox: &'a Outbox,
    pub consensus: &'a Consensus,
    pub link: &'a Link,
    pub medium: Medium,
    pub period: Duration,
    pub carrier_delay: Duration,
    /// Whether the voters that this node hears are too few, or some have lost their stores.
    pub lacks_quorum: bool,
    pub is_store_writable: bool,
}

pub(crate) fn can_hold_entries(node: NodeView) -> bool {
    node.has_ledger() && node.get_vendor_key().is_none() && !node.is_customer()
}

pub(super) fn has_small_roster(node: NodeView) -> bool {
    node.ledger.roster().voters.len() <= MAX_SMALL_VOTER_COUNT
}

/// Returns whether a restarted voter syncs without evidence of a running group. In a small kitty it may meet a single neighbor,
/// which takes few turns and holds no runs of the entries that it has ordered. A roster that needs every voter cannot get far ahead.
pub(crate) fn needs_sync_after_restart(node: NodeView) -> bool {
    let roster = node.ledger.roster();
    can_hold_entries(node) && has_small_roster(node) && roster.get_quorum() < roster.voters.len()
}

/// Returns this node's index in the roster, if it should submit runs now. If `is_urgent`, it does so during a stall too.
fn find_own_index(node: NodeView, is_urgent: bool) -> Option<usize> {
    let can_order = is_urgent || node.status.is_current && !node.progress.is_stalled(node.now);
    node.ledger.roster().find_index(node.status.signing_voter.filter(|_| can_order)?)
}

/// Returns whether to search the unordered events for a lost store's entries at each step. A node that is merely catching up may
/// hold thousands.
fn should_search_events(node: NodeView) -> bool {
    may_have_competing_chain(node)
        && (node.status.is_restored && !node.status.is_verified || node.progress.is_stalled(node.now))
}

fn get_quorum_state(context: &mut Context, inputs: &ExchangeInputs) -> QuorumState {
    let (now, progress) = (context.now, context.progress);
    let period_count = if inputs.medium == Medium::SharedUnicast { SHARED_UNICAST_STALL_PERIODS } else { 0 };
    let missing_at = progress.get_stall_time().map(|time| time + inputs.period * period_count);
    if progress.is_ordering(now) {
        QuorumState::Ordering
    } else if progress.is_stalled(now) && context.check_receive_timer(missing_at) && inputs.lacks_quorum {
        QuorumState::Missing
    } else {
        QuorumState::Unknown
    }
}

impl PendingPool {
    pub fn receive_message(&mut self, context: &mut Context, message: PendingMessage) {
        if can_hold_entries(context.node()) {
            self.prune_runs(context.ledger);
            if matches!(&message, PendingMessage::Runs(runs) if runs.iter().any(|run| run.key == context.key)) {
                context.push_effect(Effect::OutboxStale);
            }
            self.handle_message(context.now, context.ledger, context.verifier, &context.key, message);
            self.save_entries(context);
        }
    }

    pub(super) fn save_entries(&mut self, context: &mut Context) {
        if self.save_changes(context.store) {
            context.push_effect(Effect::DelayedSync);
        }
    }

    /// Makes the entries in the other members' runs known, which release 0.5.0 stored without them.
    fn add_loaded_runs(&mut self, node: NodeView) {
        for (&(id, _), run) in self.runs.iter().filter(|(_, run)| run.key != node.key) {
            let Some(account) = node.ledger.get_account(id) else { continue };
            let parent = self.iter_heads(account).find(|&head| can_execute_at(head, &run.entries));
            parent.inspect(|&head| self.known_entries.add_run(node.ledger, account, head, &run.entries));
        }
    }

    /// Forgets the known entries that have a result now, and adds the rejected links that the log has gained.
    pub fn update_known_entries(&mut self, context: &mut Context) -> StoreResult<()> {
        if !std::mem::replace(&mut self.are_loaded_runs_known, true) {
            self.add_loaded_runs(context.node());
        }
        if can_hold_entries(context.node()) {
            self.search_rejected_links(context.ledger, context.store)?;
        }
        if self.link_search.take_discovery() {
            context.push_effect(Effect::OutboxStale);
            context.push_effect(Effect::AnotherStep);
        }
        if self.known_entries.is_idle() {
            self.link_search.save_changes(context.store);
        } else {
            self.known_entries.remove_ordered_entries(context.ledger, context.store)?;
            self.save_entries(context);
        }
        Ok(())
    }

    /// Returns whether to call [`Self::exchange_entries`].
    pub fn needs_exchange(&self, node: NodeView, outbox: &Outbox) -> bool {
        let has_stalled_entry =
            node.progress.is_stalled(node.now) && outbox.iter_operations(node.get_final_nonce()).any(affects_debts);
        (!self.is_idle() || has_stalled_entry || should_search_events(node)) && can_hold_entries(node)
    }

    /// Shares the pending entries with the neighbors, or has a quorum order them. No commit may be running.
    pub fn exchange_entries(&mut self, context: &mut Context, inputs: &ExchangeInputs) {
        let ExchangeInputs { outbox, link, .. } = *inputs;
        self.prune_runs(context.ledger);
        if should_search_events(context.node()) {
            self.add_lost_events(context, inputs.consensus, outbox);
        }
        let quorum = get_quorum_state(context, inputs);
        if quorum == QuorumState::Missing
            && !outbox.has_changes()
            && inputs.is_store_writable
            && let Some(account) = context.node().get_own_account()
        {
            self.add_own_entries(context.node(), outbox, account);
        }
        self.save_entries(context);
        let byte_interval =
            compute_byte_interval(&link.get_channel_estimate(), link.count_members() as u32, link.is_broadcast());
        if let Some(message) = self.poll_message(context.now, context.ledger, quorum, byte_interval) {
            context.increment_counter("sent_pending_messages");
            context.send_message(Recipient::Neighbors, Message::Pending(message));
        }
        context.set_deadline(self.poll_timeout(quorum, byte_interval));
        let node = context.node();
        let is_offer_needed = quorum != QuorumState::Missing
            && !node.progress.is_stalled(node.now)
            && find_own_index(node, self.is_submission_urgent(node)).is_none();
        if let Some(message) = self.poll_offer(context.now, node.get_own_id(), is_offer_needed, byte_interval) {
            context.increment_counter("sent_pending_messages");
            context.send_message(Recipient::Neighbors, Message::Pending(message));
        }
        context.set_deadline(self.offer_at.filter(|&time| time > context.now));
        self.submit_entries(context, inputs);
    }

    /// Returns whether this voter's runs must be in its next event, so that they precede a dissolution.
    fn is_submission_urgent(&self, node: NodeView) -> bool {
        has_small_roster(node) || self.dissolution.is_received()
    }

    /// Puts the runs of absent members into this voter's events. Unless that is urgent, the voters take turns, in another order
    /// for each account.
    fn submit_entries(&mut self, context: &mut Context, inputs: &ExchangeInputs) {
        let (node, voter_count) = (context.node(), context.ledger.roster().voters.len());
        let is_urgent = self.is_submission_urgent(node);
        let get_delay = find_own_index(node, is_urgent).map(|own_index| {
            let mut carried_ends = BTreeMap::<AccountId, Nonce>::new();
            for (account, item) in iter_unordered_runs(inputs.consensus, node.ledger) {
                let end = carried_ends.entry(account).or_default();
                *end = item.get_entries().map_or(0, |entries| entries.get_nonces().end).max(*end);
            }
            move |account: AccountId, end: Nonce| match carried_ends.get(&account) {
                _ if account == node.get_own_id() => None,
                carried_end if is_urgent => (carried_end < Some(&end)).then_some(Duration::ZERO),
                None => Some(inputs.carrier_delay * (2 + ((own_index + account.0 as usize) % voter_count) as u32)),
                Some(_) => None,
            }
        });
        let (items, deadline) = self.poll_items(node.now, get_delay);
        context.set_deadline(deadline);
        for item in items {
            context.increment_counter("submitted_pending_runs");
            context.submit_item(item);
            context.push_effect(Effect::AnotherStep);
        }
    }
}
