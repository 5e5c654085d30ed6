//! Checks that the group recovers if this voter retires its store. A voter that is not heard may have retired too.

use huddle_consensus::Consensus;
use huddle_gossip::Gossip;
use huddle_types::{Account, Checkpoint, Instant, Item, Operation, Roster, Voter};

use super::Membership;
use super::roll_call::CALL_TIMEOUT;
use crate::context::{Context, Effect};
use crate::node_view::NodeView;
use crate::outbox::Outbox;
use crate::view::STORAGE_FAULT_CODE;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum RetirementCheck {
    /// It has failed, or none was started.
    #[default]
    Failed,
    Running,
    Passed,
}

/// Returns whether a retirement would give up a voter id that the group counts on.
pub(crate) fn has_needed_vote(node: NodeView) -> bool {
    // A storage fault can end, and the node then votes again.
    let has_stopped = node.fault.is_some_and(|fault| fault.code != STORAGE_FAULT_CODE);
    node.status.voter.is_some() && !has_stopped && !node.is_only_renewal_voter() && !node.ledger.is_dissolved()
}

/// Returns whether an entry of `voter` that this node knows, ordered or not, ends its present voter id.
fn is_departing(node: NodeView, consensus: &Consensus, voter: &Voter) -> bool {
    let membership = node.ledger.get_membership(voter.account);
    let own_events = consensus.iter_payload_events().filter(|event| event.id().voter == voter.id);
    let mut own_runs = own_events.flat_map(|event| &event.body().payload.items).filter_map(|item| match item {
        Item::Own(entries) => Some(&entries.operations),
        _ => None,
    });
    let is_notice =
        |operation: &Operation| matches!(operation, Operation::Suspend | Operation::Leave | Operation::Resume { .. });
    membership.is_retiring
        || membership.is_resuming
        || !node.ledger.get_account(voter.account).is_some_and(Account::is_open)
        || own_runs.any(|operations| operations.iter().any(is_notice))
}

impl Membership {
    pub fn start_retirement_check(&mut self, now: Instant) {
        self.roll_call.end_call();
        (self.retirement_check, self.retirement_deadline) = (RetirementCheck::Running, now + CALL_TIMEOUT);
    }

    /// Returns whether the last check has passed, or `None` while it runs.
    pub fn get_retirement_result(&self) -> Option<bool> {
        let check = self.retirement_check;
        (check != RetirementCheck::Running).then_some(check == RetirementCheck::Passed)
    }

    /// Queues the marker of a running check, if that is due.
    pub fn queue_retirement_marker(&mut self, context: &mut Context, outbox: &mut Outbox) {
        if self.get_retirement_result().is_none() && has_needed_vote(context.node()) {
            self.roll_call.start_call(context, outbox, CALL_TIMEOUT);
        }
    }

    /// Ends a running check once the present and the next roster each keep a quorum or all other voters, or at its timeout.
    /// A renewal can replace more, but a sleep or a join that is not ordered yet can lower that number. A voter that is
    /// departing does not count: this one's last events may be ordered after that notice, and so let the roster shrink.
    pub fn update_retirement_check(&mut self, context: &mut Context, gossip: &Gossip, consensus: &Consensus) {
        if self.retirement_check != RetirementCheck::Running {
            return;
        }
        let node = context.node();
        let mut available = self.roll_call.list_available_voters(node, gossip);
        available.retain(|voter| !is_departing(node, consensus, voter));
        let can_recover = |roster: &Roster| {
            let available_count = available.iter().filter(|voter| roster.find_index(voter.id).is_some()).count();
            available_count >= roster.get_quorum().min(roster.voters.len().saturating_sub(1)).max(1)
        };
        let next_roster = node.ledger.get_pending_checkpoint().map(Checkpoint::get_next_roster);
        let is_safe = can_recover(node.ledger.roster()) && next_roster.as_ref().is_none_or(can_recover);
        self.retirement_check = if !has_needed_vote(node) || is_safe {
            RetirementCheck::Passed
        } else if context.check_timer(self.retirement_deadline) {
            RetirementCheck::Failed
        } else {
            return;
        };
        self.roll_call.end_call();
        context.push_effect(Effect::StatusChanged);
    }
}
