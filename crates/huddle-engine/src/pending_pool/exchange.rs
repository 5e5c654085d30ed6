//! Exchanges pending entries while the group has no quorum, and has a quorum order them.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_consensus::Consensus;
use huddle_ledger::affects_debts;
use huddle_link::{Link, Recipient};
use huddle_types::{AccountId, Medium};

use super::{PendingPool, QuorumState, compute_byte_interval};
use crate::context::{Context, Effect};
use crate::message::{Message, PendingMessage};
use crate::node_view::NodeView;
use crate::outbox::Outbox;
use crate::presence::STALL_TIMEOUT;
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
    /// Whether the voters that this node hears are too few.
    pub lacks_quorum: bool,
    pub is_store_writable: bool,
}

pub(crate) fn can_hold_entries(node: NodeView) -> bool {
    node.has_ledger() && node.get_vendor_key().is_none() && !node.is_customer()
}

fn get_quorum_state(context: &mut Context, inputs: &ExchangeInputs) -> QuorumState {
    let (now, progress) = (context.now, context.progress);
    let period_count = if inputs.medium == Medium::SharedUnicast { SHARED_UNICAST_STALL_PERIODS } else { 0 };
    let missing_at = progress.get_stall_time().map(|time| time + inputs.period * period_count);
    if progress.ordered_at.is_some_and(|time| now < time + STALL_TIMEOUT) {
        QuorumState::Ordering
    } else if progress.is_stalled(now) && context.check_timer(missing_at) && inputs.lacks_quorum {
        QuorumState::Missing
    } else {
        QuorumState::Unknown
    }
}

impl PendingPool {
    pub fn receive_message(&mut self, context: &mut Context, message: PendingMessage) {
        if can_hold_entries(context.node()) {
            self.prune_runs(context.ledger);
            self.handle_message(context.now, context.ledger, context.verifier, &context.key, message);
            self.save_entries(context);
        }
    }

    fn save_entries(&mut self, context: &mut Context) {
        if self.save_changes(context.store) {
            context.push_effect(Effect::DelayedSync);
        }
    }

    /// Returns whether to call [`Self::exchange_entries`].
    pub fn needs_exchange(&self, node: NodeView, outbox: &Outbox) -> bool {
        let has_stalled_entry =
            node.progress.is_stalled(node.now) && outbox.iter_operations(node.get_final_nonce()).any(affects_debts);
        (!self.is_idle() || has_stalled_entry) && can_hold_entries(node)
    }

    /// Shares the pending entries with the neighbors, or has a quorum order them. No commit may be running.
    pub fn exchange_entries(&mut self, context: &mut Context, inputs: &ExchangeInputs) {
        let ExchangeInputs { outbox, link, .. } = *inputs;
        self.prune_runs(context.ledger);
        let quorum = get_quorum_state(context, inputs);
        if quorum == QuorumState::Missing
            && !outbox.has_changes()
            && inputs.is_store_writable
            && let Some(account) = context.node().get_own_account()
        {
            self.add_own_entries(context.ledger, outbox, account, context.secret_key);
        }
        self.save_entries(context);
        let byte_interval =
            compute_byte_interval(&link.get_channel_estimate(), link.count_members() as u32, link.is_broadcast());
        if let Some(message) = self.poll_message(context.now, context.ledger, quorum, byte_interval) {
            context.increment_counter("sent_pending_messages");
            context.send_message(Recipient::Neighbors, Message::Pending(message));
        }
        context.set_deadline(self.poll_timeout(quorum, byte_interval));
        self.submit_entries(context, inputs);
    }

    /// Puts the runs of absent members into this voter's events. The voters take turns, in another order for each account.
    fn submit_entries(&mut self, context: &mut Context, inputs: &ExchangeInputs) {
        let (node, roster) = (context.node(), context.ledger.roster());
        let can_order = node.status.is_current && !node.progress.is_stalled(node.now);
        let own_index = node.status.signing_voter.and_then(|voter| roster.find_index(voter)).filter(|_| can_order);
        let get_delay = own_index.map(|own_index| {
            let carried =
                BTreeSet::from_iter(iter_unordered_runs(inputs.consensus, node.ledger).map(|(account, _)| account));
            move |account: AccountId| {
                let rank = (own_index + account.0 as usize) % roster.voters.len();
                (account != node.get_own_id() && !carried.contains(&account))
                    .then(|| inputs.carrier_delay * (2 + rank as u32))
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
