//! Signs the `Join` of a pending request, or finds that the group refuses it.

use std::time::Duration;

use huddle_store::{Result as StoreResult, Store, Table};
use huddle_types::{Admission, Credential, Operation, Rejection};

use super::requests::{JOIN_REFUSAL, may_have_superseded_request};
use super::{Membership, find_pending_operation, has_pending_leave, queue_operation};
use crate::HeldTicket;
use crate::context::{Context, Effect};
use crate::node_view::NodeView;
use crate::outbox::Outbox;

/// The invites that a client has passed while a join was pending. That join may be signed and still execute, so one of them
/// replaces its admission only once the group has refused it.
const FALLBACK_INVITES: Table<(), Vec<Admission>> = Table::new("engine.fallback_invites");

/// How long a joiner waits for its inviter to become a host. An idle group orders nothing that would make it current.
const HOST_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) enum JoinState {
    /// No join is pending, or its entry is queued. Later entries may get nonces.
    Settled,
    /// The join cannot be judged yet. An entry that preceded a later `Join` would keep it from executing.
    Undecided,
    /// The group refuses the join of a key that has no account.
    Refused(Rejection),
}

/// Stores `admission` if it is an invite and a join with another one is pending. Returns whether that is so.
pub(crate) fn save_fallback_invite(context: &mut Context, admission: Admission) -> StoreResult<bool> {
    if !matches!(admission.credential, Credential::Invite(_))
        || context.fault.is_some()
        || context.local.join.as_ref().is_none_or(|join| join.admission == admission)
    {
        return Ok(false);
    }
    let mut admissions = context.store.get_row(&FALLBACK_INVITES, &())?.unwrap_or_default();
    if !admissions.contains(&admission) {
        admissions.push(admission);
        context.store.put_row(&FALLBACK_INVITES, &(), &admissions);
    }
    Ok(true)
}

pub(crate) fn delete_fallback_invites(store: &mut Store) {
    store.delete_row(&FALLBACK_INVITES, &());
}

impl Membership {
    /// Queues the `Join` if the account is not open yet. One of `tickets` replaces a ticket that the group refuses for good.
    pub fn queue_join(&mut self, context: &mut Context, outbox: &mut Outbox, tickets: &[HeldTicket]) -> JoinState {
        self.is_join_refused = false;
        let Some(join) = context.local.join.clone() else { return JoinState::Settled };
        if may_have_superseded_request(context.node()) {
            return if context.node().has_open_account() { JoinState::Settled } else { JoinState::Undecided };
        }
        let result = context.ledger.check_join(&context.key, &join.admission);
        let is_premature = result == Err(Rejection::InvalidInvite) && self.may_lack_host(context, &join.admission);
        let is_fresh = context.status.is_fresh || context.status.has_ordered_entry;
        // Requests between two leaves need the join between them.
        let must_reopen = !context.local.is_leaving || outbox.iter_unassigned().next().is_some();
        match if is_premature { Ok(()) } else { result } {
            Ok(()) if find_pending_operation(context.node(), outbox).is_none() => {
                let operation = Operation::Join(Box::new(join));
                self.record_probe_entry(context.now, &operation);
                queue_operation(context.node(), outbox, operation);
            }
            Ok(()) => {}
            // The ledger may precede a `Leave` from a store that was deleted since.
            Err(Rejection::AlreadyMember) if !is_fresh && !context.local.is_leaving => {}
            Err(Rejection::AlreadyMember) if has_pending_leave(context.node(), outbox) && must_reopen => {}
            Err(Rejection::AlreadyMember | Rejection::SenderClosed) => end_join(context),
            Err(Rejection::TicketBlocked | Rejection::TicketUsed) if replace_ticket(context, outbox, tickets) => {
                return self.queue_join(context, outbox, tickets);
            }
            Err(_) if context.node().is_unattested() => {
                self.is_join_refused = true;
                return JoinState::Undecided;
            }
            Err(_) if replace_invite(context, outbox) => return self.queue_join(context, outbox, tickets),
            // The account stays as it is: closed, or a customer's.
            Err(rejection) if context.node().get_own_account().is_some() => {
                tracing::warn!(%rejection, "the group refuses the join");
                context.store.put_row(&JOIN_REFUSAL, &(), &rejection.get_code().to_owned());
                context.push_effect(Effect::StatusChanged);
                context.push_effect(Effect::DelayedSync);
                end_join(context);
            }
            // A voter may hold that entry, and it opens the account whatever this admission is.
            Err(_) if has_acceptable_pending_join(context.node(), outbox) => {}
            Err(rejection) => return JoinState::Refused(rejection),
        }
        JoinState::Settled
    }

    /// Returns whether the inviter's appointment may be newer than this node's ledger.
    fn may_lack_host(&mut self, context: &mut Context, admission: &Admission) -> bool {
        let deadline = *self.host_deadline.get_or_insert(context.now + HOST_TIMEOUT);
        let is_unknown =
            matches!(&admission.credential, Credential::Invite(grant) if !context.ledger.is_host(grant.host));
        let retry_at = (is_unknown && !context.status.is_current && context.now < deadline).then_some(deadline);
        context.push_effect(Effect::OutboxRetry(retry_at));
        retry_at.is_some()
    }
}

fn end_join(context: &mut Context) {
    context.local.join = None;
    context.save_local_state();
}

fn has_acceptable_pending_join(node: NodeView, outbox: &Outbox) -> bool {
    outbox.iter_operations(node.get_final_nonce()).any(|operation| {
        matches!(operation, Operation::Join(join) if node.ledger.check_join(&node.key, &join.admission).is_ok())
    })
}

fn replace_ticket(context: &mut Context, outbox: &mut Outbox, tickets: &[HeldTicket]) -> bool {
    let admissions = (tickets.iter().filter(|held| !held.is_blocked))
        .map(|held| Admission::from_ticket(context.ledger.group(), &context.key, &held.bearer))
        .collect();
    replace_admission(context, outbox, admissions)
}

fn replace_invite(context: &mut Context, outbox: &mut Outbox) -> bool {
    let admissions = context.store.get_row(&FALLBACK_INVITES, &()).ok().flatten().unwrap_or_default();
    replace_admission(context, outbox, admissions)
}

/// Gives the pending join the first of `admissions` that the ledger accepts, and returns whether there is one.
fn replace_admission(context: &mut Context, outbox: &mut Outbox, admissions: Vec<Admission>) -> bool {
    let admission = admissions.into_iter().find(|admission| context.ledger.check_join(&context.key, admission).is_ok());
    let Some((join, admission)) = context.local.join.as_mut().zip(admission) else { return false };
    join.admission = admission;
    context.save_local_state();
    // The refused `Join` of an existing account consumes its nonce, and the later entries execute.
    if context.own_account.is_none() {
        outbox.revoke_nonces_from(0);
        context.push_effect(Effect::ResetCarrySchedule);
    }
    true
}
