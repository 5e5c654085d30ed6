//! The stored requests to join and leave, and which of them another store of this key has superseded.
//!
//! A store continues a join or leave from a backup only if the account's history does not supersede it, and otherwise
//! reports it as withdrawn.

use huddle_store::{Result as StoreResult, Store, Table};
use huddle_types::{AccountStatus, Admission, Credential, EntryRecord, EntryTag, Join, Nonce, Operation, Rejection};
use serde::{Deserialize, Serialize};

use super::{Membership, has_pending_leave, queue_operation};
use crate::context::{Context, Effect};
use crate::node_view::NodeView;
use crate::outbox::Outbox;
use crate::{Error, MembershipRequest, Phase, Result};

/// Has a row only in a store that was restored, has replaced a lost one, or has found entries of another store.
const REQUEST_ORIGIN: Table<(), RequestOrigin> = Table::new("engine.request_origin");
/// Has a row from when another store's join ends an unfinished leave until the client's next join or leave.
const SUPERSEDED_LEAVE: Table<(), ()> = Table::new("engine.superseded_leave");
/// Holds [`crate::Status::join_refusal`].
pub(super) const JOIN_REFUSAL: Table<(), String> = Table::new("engine.join_refusal");

/// Shows in the account's history that a client has cancelled an unsigned leave. Every other salt is random.
const LEAVE_CANCELLATION: Operation = Operation::Barrier { salt: [0; 8] };

/// Where the join and leave requests in [`LocalState`](crate::tables::LocalState) come from.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RequestOrigin {
    /// They were in the backup, which had assigned the nonces below `end_nonce`.
    Backup { end_nonce: Nonce, last_request: Option<MembershipRequest> },
    /// The client requested the leave after the restore, so it follows every entry of the lost stores.
    LeaveAfterRestore,
}

/// The participation that the client has requested.
pub(crate) struct Target {
    pub join: Option<Join>,
    pub is_leaving: bool,
    pub origin: Option<RequestOrigin>,
}

/// Stores `target`, and returns the previous one.
pub(crate) fn replace_target(context: &mut Context, target: Target) -> Target {
    let previous = Target {
        join: std::mem::replace(&mut context.local.join, target.join),
        is_leaving: std::mem::replace(&mut context.local.is_leaving, target.is_leaving),
        origin: replace_origin(context, target.origin),
    };
    context.save_local_state();
    previous
}

pub(crate) fn get_origin(node: NodeView) -> Option<RequestOrigin> {
    let may_have_row = node.status.is_restored || node.local.unknown_entries_end > 0;
    may_have_row.then(|| node.store.get_row(&REQUEST_ORIGIN, &()).ok().flatten())?
}

fn replace_origin(context: &mut Context, origin: Option<RequestOrigin>) -> Option<RequestOrigin> {
    let previous = get_origin(context.node());
    match origin {
        _ if origin == previous => {}
        Some(origin) => context.store.put_row(&REQUEST_ORIGIN, &(), &origin),
        None => context.store.delete_row(&REQUEST_ORIGIN, &()),
    }
    previous
}

/// Records that this store does not match its counter. It is a backup that had assigned the nonces below `end_nonce`,
/// or else empty.
pub(crate) fn record_restore(context: &mut Context, end_nonce: Option<Nonce>) {
    let last_request = match (context.local.is_leaving, &context.local.join) {
        (true, _) => (!context.node().is_account_closed()).then_some(MembershipRequest::Leave),
        (false, Some(_)) => Some(MembershipRequest::Join),
        (false, None) => find_withdrawn_request(context.node()),
    };
    replace_origin(context, end_nonce.map(|end_nonce| RequestOrigin::Backup { end_nonce, last_request }));
}

fn has_superseded_leave(node: NodeView) -> bool {
    matches!(node.store.get_row(&SUPERSEDED_LEAVE, &()), Ok(Some(())))
}

/// Forgets how the client's earlier requests have ended, because it has made another.
pub(crate) fn delete_request_outcomes(store: &mut Store) {
    store.delete_row(&SUPERSEDED_LEAVE, &());
    store.delete_row(&JOIN_REFUSAL, &());
}

pub(crate) fn find_join_refusal(node: NodeView) -> Option<String> {
    node.store.get_row(&JOIN_REFUSAL, &()).ok().flatten()
}

/// Returns [`crate::Status::withdrawn_request`].
pub(crate) fn find_withdrawn_request(node: NodeView) -> Option<MembershipRequest> {
    let last_request = match get_origin(node) {
        Some(RequestOrigin::Backup { last_request: Some(request), .. }) => Some(request),
        _ => has_superseded_leave(node).then_some(MembershipRequest::Leave),
    };
    let is_open = last_request.and_then(|_| node.find_own_account_state())?.is_open();
    last_request.filter(|request| match request {
        MembershipRequest::Join => node.local.join.is_none() && !is_open,
        MembershipRequest::Leave => !node.local.is_leaving && is_open,
    })
}

/// Returns whether a join or leave from a backup is pending.
fn has_restored_request(node: NodeView) -> bool {
    (node.local.is_leaving || node.local.join.is_some())
        && matches!(get_origin(node), Some(RequestOrigin::Backup { .. }))
}

/// Returns whether a record that catch-up skipped may supersede the pending join or leave.
pub(crate) fn may_have_superseded_request(node: NodeView) -> bool {
    !node.local.missed_ranges.is_empty() && has_restored_request(node)
}

pub(super) fn is_leaving_after_restore(node: NodeView) -> bool {
    node.local.is_leaving && get_origin(node) == Some(RequestOrigin::LeaveAfterRestore)
}

/// Returns whether the account is closed, and its pending join has no entry and no request that waits for it.
pub(crate) fn has_unsigned_rejoin(node: NodeView, outbox: &Outbox) -> bool {
    node.local.join.is_some()
        && outbox.list_indices().is_empty()
        && node.find_own_account_state().is_some_and(|account| account.status == AccountStatus::Left)
        && !(node.is_unattested() || has_restored_request(node) || node.ledger.is_dissolved())
}

/// Returns whether a lost store may have closed the account, and no pending join would reopen it.
fn may_lack_leave(node: NodeView) -> bool {
    let has_new_join = node.local.join.is_some() && !has_restored_request(node);
    (node.is_unfenced_backup() || may_have_superseded_request(node)) && !has_new_join && !node.has_ended()
}

/// Returns whether the pending join has another admission than `admission`, and its refusal awaits an attestation.
fn has_other_refused_join(node: NodeView, outbox: &Outbox, admission: &Admission) -> bool {
    let pending = node.local.join.as_ref().map(|join| &join.admission).filter(|&pending| pending != admission);
    node.has_ledger()
        && node.fault.is_none()
        && node.is_unattested()
        && outbox.iter_operations(node.get_final_nonce()).next().is_none()
        && pending.is_some_and(|pending| {
            node.ledger.check_join(&node.key, pending).is_err_and(|rejection| rejection != Rejection::AlreadyMember)
        })
}

/// Keeps a backup from executing the leave that a join has just replaced, unless a `Join` entry will do that.
pub(crate) fn queue_leave_cancellation(node: NodeView, outbox: &mut Outbox) {
    if node.status.is_verified && !has_pending_leave(node, outbox) && node.has_open_account() {
        queue_operation(node, outbox, LEAVE_CANCELLATION);
    }
}

/// Drops the join or leave from a backup if this account's `entry`, which completes no client request, may show that a
/// later store has finished or cancelled it. A backup without a ledger cannot date entries, so each counts as later.
pub(crate) fn drop_superseded_request(context: &mut Context, outbox: &Outbox, entry: &EntryRecord) -> StoreResult<()> {
    if !has_restored_request(context.node()) || entry.rejection.is_some() {
        return Ok(());
    }
    let Some(RequestOrigin::Backup { end_nonce, .. }) = context.store.get_row(&REQUEST_ORIGIN, &())? else {
        return Ok(());
    };
    let (local, is_later_entry) = (&mut *context.local, entry.nonce >= end_nonce);
    match entry.operation {
        Operation::Join(_) if local.join.is_some() => local.join = None,
        Operation::Join(_) => local.is_leaving = false,
        Operation::Leave if is_later_entry || local.is_leaving => local.join = None,
        _ if is_later_entry && entry.operation == LEAVE_CANCELLATION => local.is_leaving = false,
        _ if entry.tag == EntryTag::NONE || !is_later_entry => return Ok(()),
        // A store that is leaving accepts no new request.
        _ => local.is_leaving &= outbox.iter_requests().any(|client| client.compute_tag() == entry.tag),
    }
    context.save_local_state();
    Ok(())
}

impl Membership {
    pub fn record_leave_request(&mut self) {
        self.has_new_leave = true;
    }

    /// Treats a leave from before this node's start like that of a backup, because a checkpoint shows that another store has
    /// continued the account since. This store had assigned the nonces below `end_nonce`.
    pub fn record_foreign_entries(&self, context: &mut Context, end_nonce: Nonce) {
        let node = context.node();
        let was_verified = node.status.is_verified || node.status.is_replaced;
        if node.local.is_leaving && !self.has_new_leave && was_verified && get_origin(node).is_none() {
            record_restore(context, Some(end_nonce));
        }
    }

    /// Returns whether this device has left the group or is leaving it.
    pub fn needs_rejoin(&self, node: NodeView) -> bool {
        self.phase == Phase::Left
            || matches!(node.check_can_submit(), Err(Error::NotMember))
                && !node.find_own_account_state().is_some_and(|account| account.is_expelled())
    }

    /// Like [`Self::needs_rejoin`], and also true for a customer whose restored store may precede its leave.
    pub fn may_need_rejoin(&self, node: NodeView) -> bool {
        self.needs_rejoin(node) || node.is_customer() && may_lack_leave(node)
    }

    /// Returns whether a join with `admission` must replace the stored request.
    pub fn check_rejoin(&self, node: NodeView, outbox: &Outbox, admission: &Admission) -> Result<bool> {
        let needs_invite = may_lack_leave(node)
            || has_other_refused_join(node, outbox, admission)
            || node.is_customer() && !node.has_ended();
        if !(self.may_need_rejoin(node) || matches!(admission.credential, Credential::Invite(_)) && needs_invite) {
            return Ok(false);
        }
        // Only a whole leave ends a member's role and hands over its history.
        let is_demotion = !node.is_customer() && node.ledger.genesis().admits_as_customer(&admission.credential);
        if is_demotion && self.phase != Phase::Left { Err(Error::LeavePending) } else { Ok(true) }
    }

    /// Ends a leave if the ledger shows that a later store of this key has joined again. Returns true if it shows that, and
    /// the caller must then start the node's participation anew.
    pub fn detect_foreign_rejoin(&self, context: &mut Context) -> bool {
        if context.node().is_closure_confirmed() && is_leaving_after_restore(context.node()) {
            replace_origin(context, None);
            context.push_effect(Effect::DelayedSync);
        }
        if !self.was_closed || !context.node().has_open_account() {
            return false;
        }
        let is_leaving = is_leaving_after_restore(context.node());
        // The `Leave` in the log may be that store's, and older than this store's request.
        if context.local.is_leaving && !is_leaving && self.phase != Phase::Left {
            context.store.put_row(&SUPERSEDED_LEAVE, &(), &());
        }
        context.local.is_leaving = is_leaving;
        context.save_local_state();
        true
    }
}
