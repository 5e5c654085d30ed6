//! Decides when an account that is open signs a `Resume`, a `Suspend` or a `Leave`.

use std::time::Duration;

use huddle_gossip::Gossip;
use huddle_types::{Account, MAX_VOTERS, Operation, Voter};

use super::requests::may_have_superseded_request;
use super::{Membership, ProbeInputs, find_pending_operation};
use crate::context::{Context, Effect};
use crate::node_view::NodeView;
use crate::outbox::{Outbox, SubmissionIndex};
use crate::pending_pool::exchange::can_hold_entries;
use crate::planner::Planner;

/// The interval between `Resume` entries above the ledger's rate limit. In an idle group only they advance its block time.
const RESUME_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The interval between the roll calls of a stall's voter that waits for another one to stay.
const ROLL_CALL_INTERVAL: Duration = Duration::from_secs(10);

/// What other components know of a node that may ask for a vote.
pub(crate) struct VoteSignals<'a> {
    pub gossip: &'a Gossip,
    /// Whether the group has nothing to order, as far as this node knows.
    pub is_idle: bool,
    pub is_returning: bool,
    pub is_chain_broken: bool,
    /// Whether this node can become current only through another salted entry.
    pub needs_salted_entry: bool,
    /// Whether a salted entry of this store is not known to be ordered.
    pub has_salted_entries: bool,
    /// Whether this node has broadcast its pending entries.
    pub has_broadcast_entries: bool,
}

/// Returns whether this node follows a busy group closely enough to ask for a vote. In a group with customers it does
/// not wait for a neighbor to become a voter, because all its neighbors may be customers.
fn is_following_voters(node: NodeView, gossip: &Gossip) -> bool {
    let has_customer = || node.ledger.iter_accounts().any(|account| node.ledger.is_customer(account.id));
    gossip.is_following(node.now) && (!gossip.awaits_roster_growth(node.now) || has_customer())
}

/// Returns whether this node neither has nor is about to get a voter id that it can use.
fn needs_voter_id(node: NodeView, outbox: &Outbox, signals: &VoteSignals) -> bool {
    if let Some(pending) = find_pending_operation(node, outbox) {
        return matches!(pending, Operation::Join(_) | Operation::Suspend);
    }
    let Some(account) = node.get_own_account().filter(|account| account.is_open()) else { return false };
    let membership = node.ledger.get_membership(account.id);
    if membership.is_resuming {
        // A full roster may never admit it.
        let is_full = node.ledger.roster().voters.len() == MAX_VOTERS;
        return !node.status.is_verified && !signals.has_salted_entries || is_full && signals.needs_salted_entry;
    }
    if node.status.voter.is_none() {
        // The missed entries may show that the voter id was assigned after this store's `Resume`.
        let may_own_id = !node.status.is_verified && !node.local.missed_ranges.is_empty();
        return !(may_own_id && membership.voter.is_some() && signals.has_salted_entries);
    }
    membership.is_retiring || signals.is_chain_broken
}

/// Returns whether the ledger expects this account to vote.
pub(crate) fn needs_notice(node: NodeView) -> bool {
    let membership = node.get_own_account().map(|account| node.ledger.get_membership(account.id));
    membership
        .is_some_and(|membership| (membership.voter.is_some() || membership.is_resuming) && !membership.is_retiring)
}

impl Membership {
    /// Returns whether to sign a `Resume` now. If one is due later, it schedules another call.
    pub fn check_resume(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
        signals: &VoteSignals,
        probe_inputs: &mut ProbeInputs,
    ) -> bool {
        let (node, gossip) = (context.node(), signals.gossip);
        // A `Leave` waits for earlier requests, and only a current node can refuse one.
        let must_become_current = !node.status.is_fresh && outbox.iter_unassigned().next().is_some();
        // The ledger reduces a stall's roster only to a voter that has not given notice of sleep.
        let must_stay =
            must_become_current || self.roll_call.is_marker_ordered() && self.is_last_open_voter(node, gossip);
        let is_departing = self.is_sleep_requested() || node.local.is_leaving && !must_stay;
        let needs_vote = !is_departing && needs_voter_id(node, outbox, signals);
        self.resume_probe.update_observation(node, needs_vote);
        if !needs_vote {
            return false;
        }
        // In an idle group, one voter's broken chain can pass for a backlog that never ends. But a sent `Join` wakes the
        // group, so a ledger that still looks idle is then a neighbor's old one.
        let is_join_unanswered =
            signals.has_broadcast_entries && matches!(find_pending_operation(node, outbox), Some(Operation::Join(_)));
        let is_idle = signals.is_idle && !gossip.is_group_far_ahead(node.now) && !is_join_unanswered;
        // It would not notice its admission in time, and the group would have to suspend it again.
        let is_behind = signals.is_returning || !is_idle && !is_following_voters(node, gossip);
        // A rejected `Resume` still makes this node current.
        let is_rate_limited = node.now < self.resume_retry_at
            && !signals.needs_salted_entry
            && node.own_account.is_some_and(|account| !node.ledger.is_resume_allowed(account));
        // A retired store would not hold the new id.
        if is_behind || is_rate_limited || node.now < self.retirement_deadline {
            context.push_effect(Effect::OutboxRetry(Some(context.now + gossip.get_period())));
            return false;
        }
        // A sole voter orders an entry when it receives it, and this joiner has just received the ledger.
        let is_joining_sole_voter = node.ledger.roster().voters.len() == 1
            && matches!(find_pending_operation(node, outbox), Some(Operation::Join(_)));
        let is_allowed = is_joining_sole_voter || self.resume_probe.check_quorum(context, outbox, probe_inputs);
        if is_allowed {
            self.resume_retry_at = context.now + RESUME_RETRY_INTERVAL;
        }
        is_allowed
    }

    /// Returns whether to sign the result of [`Self::find_departure`] now. Otherwise it schedules another call.
    pub fn check_departure(&mut self, context: &mut Context, outbox: &mut Outbox, inputs: &mut ProbeInputs) -> bool {
        let (node, roster) = (context.node(), context.ledger.roster());
        let is_in_quorum = node.status.signing_voter.is_some() && !inputs.is_chain_broken;
        // No link to a continuation can follow a signed `Leave`, so a kitty's member signs none during a stall.
        let may_continue = node.local.is_leaving && can_hold_entries(node) && !node.is_sole_voter();
        // If the quorum is the whole roster, the certificate of the change shows that each remaining voter is present.
        if !may_continue && (!is_in_quorum || roster.get_quorum() == roster.voters.len()) {
            return true;
        }
        // A stall passes its vote on or dissolves only from one open voter. An absent one would keep all leavers in the roster.
        if node.local.is_leaving && self.is_last_open_voter(node, inputs.gossip) {
            self.roll_call.start_call(context, outbox, ROLL_CALL_INTERVAL);
            context.push_effect(Effect::OutboxRetry(Some(context.now + inputs.gossip.get_period())));
            return false;
        }
        self.departure_probe.check_quorum(context, outbox, inputs)
    }

    /// Returns whether this node votes in a stall of which no other open voter is known to stay.
    fn is_last_open_voter(&self, node: NodeView, gossip: &Gossip) -> bool {
        let is_open = |voter: &&Voter| node.ledger.get_account(voter.account).is_some_and(Account::is_open);
        node.get_vendor_key().is_some()
            && node.status.signing_voter.is_some()
            && !self.roll_call.list_available_voters(node, gossip).iter().any(is_open)
    }

    /// Returns the `Leave` or `Suspend` that the client has asked for, if it is the account's next entry. A `Leave` follows
    /// the pending requests, unless `can_pass_requests`.
    pub fn find_departure(
        &self,
        planner: &Planner,
        can_pass_requests: bool,
        needs_notice: impl FnOnce() -> bool,
    ) -> Option<Operation> {
        let (node, outbox) = (planner.node, planner.outbox);
        // An account that is open again was rejoined by a later store, which ends this store's leave.
        if !node.local.is_leaving && !self.is_sleep_requested() || self.was_closed || !node.has_open_account() {
            return None;
        }
        // A request whose nonce an unknown entry consumed gets another once the history shows that.
        let has_unassigned_requests = outbox.iter_unassigned().next().is_some()
            || node.has_unknown_entries() && outbox.get_request_count() > 0
            || planner.has_pending_refund_before(SubmissionIndex::MAX);
        match (node.local.is_leaving, find_pending_operation(node, outbox)) {
            (true, Some(Operation::Leave)) => None,
            (true, _) => ((can_pass_requests || !has_unassigned_requests) && !may_have_superseded_request(node))
                .then_some(Operation::Leave),
            (false, Some(Operation::Resume { .. })) => Some(Operation::Suspend),
            (false, None) => needs_notice().then_some(Operation::Suspend),
            (false, Some(_)) => None,
        }
    }
}
