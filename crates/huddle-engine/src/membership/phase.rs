//! Derives the phase that clients see.

use huddle_types::{AccountStatus, Join, Rejection, Voter};

use super::requests::is_leaving_after_restore;
use super::{Membership, REFRESH_TIMEOUT, has_pending_leave};
use crate::Phase;
use crate::chain_wait::awaits_certificate_chain;
use crate::context::{Context, Effect};
use crate::handover::is_handover_unconfirmed;
use crate::node_view::NodeView;
use crate::outbox::Outbox;
use crate::planner::Planner;

/// What other components know of a node whose participation has not ended.
pub(crate) struct PhaseInputs {
    pub is_restoring_log: bool,
    /// Whether the node asks for no vote.
    pub is_follower: bool,
    /// Whether the group still needs this node's notice, its events or a block of a ticket that it holds.
    pub is_needed_awake: bool,
}

fn is_log_reported(node: NodeView) -> bool {
    node.status.reported_length == node.ledger.log().length()
}

/// Returns whether this device has left before it signed anything, so that the group knows nothing of it.
pub(crate) fn is_cancelled_join(node: NodeView, outbox: &Outbox) -> bool {
    node.local.is_leaving && !node.has_ledger() && !node.status.is_restored && outbox.list_indices().is_empty()
}

/// Returns the phase that follows this node's last service to the group, if its participation has ended. A leave ends
/// after the pending requests, unless `can_pass_requests`.
pub(crate) fn find_terminal_phase(
    planner: &Planner,
    has_started_handover: bool,
    can_pass_requests: bool,
) -> Option<Phase> {
    let (node, outbox, ledger) = (planner.node, planner.outbox, planner.node.ledger);
    if ledger.is_closed() {
        return Some(Phase::Dissolved);
    }
    // The account may be archived during a long handover.
    if is_cancelled_join(node, outbox) || has_started_handover {
        return Some(Phase::Left);
    }
    let account = node.find_own_account_state()?;
    // A checkpoint that started before the `Leave` still adds the account, and the next quorum may need it.
    let is_voter = || node.status.voter.is_some() || ledger.get_membership(account.id).is_resuming;
    let is_open = |voter: &Voter| ledger.get_account(voter.account).is_some_and(|account| account.is_open());
    match account.status {
        // The group is ending, and no other voter may be left to sign and serve its closing checkpoint.
        AccountStatus::Expelled(_) if is_voter() && !ledger.roster().voters.iter().any(is_open) => None,
        // That phase turns the radio off, and the missed entries hold the results of pending submissions.
        AccountStatus::Expelled(_) if node.status.is_current && outbox.get_request_count() == 0 => {
            Some(Phase::Expelled)
        }
        AccountStatus::Left
            if node.local.join.is_none()
                && !is_voter()
                && !is_leaving_after_restore(node)
                && (outbox.get_request_count() == 0 || can_pass_requests)
                && !planner.is_void_pending() =>
        {
            Some(Phase::Left)
        }
        _ => None,
    }
}

impl Membership {
    pub fn mark_archived(&mut self) {
        self.phase = Phase::Archived;
    }

    /// Records the state of the account, and returns whether the phase may change. A client that sees a terminal phase
    /// expects the last entries to be readable.
    pub fn start_phase_update(&mut self, context: &mut Context) -> bool {
        let (is_account_closed, is_closed) = (context.node().is_account_closed(), context.ledger.is_closed());
        self.was_closed |= is_account_closed;
        if context.fault.is_some() || !(is_closed || is_account_closed) || is_log_reported(context.node()) {
            return true;
        }
        // The members that hold the certificate chain may be gone, so only a fetch with a deadline waits for it.
        !(context.status.is_ready && !awaits_certificate_chain(context.store)
            || is_closed && self.is_refreshing() && !context.check_timer(self.refresh_deadline))
    }

    /// Extends or ends the fetch of later entries, and returns whether the node stays in [`Phase::Left`]. `may_have_vote`
    /// says that the roster may hold its key although its account is closed.
    pub fn update_refresh(&mut self, context: &mut Context, may_have_vote: bool, is_return_pending: bool) -> bool {
        if may_have_vote {
            self.refresh_deadline = Some(context.now + REFRESH_TIMEOUT);
        }
        if self.phase != Phase::Left || context.ledger.is_closed() {
            return false;
        }
        let node = context.node();
        // The closing certificate follows a `Dissolve`.
        let is_complete = !may_have_vote
            && !node.ledger.is_dissolved()
            && node.status.is_current
            && !self.is_refresh_unattested(node)
            && is_log_reported(node)
            && node.local.missed_ranges.is_empty()
            && !node.awaits_stall_records()
            && !is_return_pending;
        if (is_complete || context.check_timer(self.refresh_deadline)) && self.refresh_deadline.take().is_some() {
            context.push_effect(Effect::StatusChanged);
        }
        true
    }

    /// Returns the phase of a node that has no [terminal one](find_terminal_phase).
    pub fn compute_running_phase(&self, context: &mut Context, outbox: &Outbox, inputs: &PhaseInputs) -> Phase {
        let node = context.node();
        // The voters that the closing certificate needs may be gone for good.
        let is_stalled = node.progress.is_stalled(node.now) && is_log_reported(node);
        if node.ledger.is_dissolved() && (is_stalled || self.phase == Phase::Dissolved) {
            return Phase::Dissolved;
        }
        if let Some(deadline) = self.sleep_deadline {
            let has_pending_entries = outbox.iter_operations(node.get_final_nonce()).next().is_some();
            let must_stay_awake = node.status.is_ready
                && (has_pending_entries || inputs.is_needed_awake || is_handover_unconfirmed(node));
            return if must_stay_awake && !context.check_timer(deadline) { Phase::Suspending } else { Phase::Asleep };
        }
        let is_admitted = |join: &Join| {
            node.status.is_ready
                && !has_pending_leave(node, outbox)
                && node.has_open_account()
                && node.ledger.check_join(&node.key, &join.admission) == Err(Rejection::AlreadyMember)
        };
        match node.status.signing_voter {
            _ if node.local.is_leaving => Phase::Leaving,
            _ if node.local.join.as_ref().is_some_and(|join| !is_admitted(join)) => Phase::Joining,
            _ if !node.status.is_current || inputs.is_restoring_log => Phase::CatchingUp,
            // A refused rejoin has ended the request to leave, but not the `Leave` that was signed.
            Some(_) if self.needs_rejoin(node) => Phase::Leaving,
            Some(_) => Phase::Voting,
            None if inputs.is_follower => Phase::Following,
            None => Phase::Resuming,
        }
    }

    /// Records that the node, which `is_ready` to submit entries, passes to [`Phase::Asleep`].
    pub fn record_sleep(&mut self, is_ready: bool) {
        self.was_ready = is_ready;
    }

    /// Returns whether the status has changed. `missing_count` has whether ordering is stalled, and a number that changes
    /// with the voters that it lacks.
    pub fn set_phase(&mut self, phase: Phase, missing_count: (bool, usize)) -> bool {
        let is_changed = (phase, missing_count) != (self.phase, self.missing_count);
        if is_changed {
            tracing::debug!(?phase, ?missing_count, "status changed");
            (self.phase, self.missing_count) = (phase, missing_count);
        }
        is_changed
    }
}
