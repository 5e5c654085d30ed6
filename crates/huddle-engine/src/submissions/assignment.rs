//! Gives requests their nonces in the order of submission, except that later ones pass a request that waits.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_store::Result as StoreResult;
use huddle_types::{Amount, Operation, Position, Rejection};

use super::OutboxEditor;
use super::purchases::{Planned, UnsignedPurchase};
use crate::outbox::{ClientRequest, SubmissionIndex};
use crate::pending_pool::exchange::can_hold_entries;
use crate::planner::Unprepared;
use crate::purchase_clock::PurchaseGate;
use crate::{Error, Request, Result, WaitReason};

/// A request may await records or Merkle nodes from catch-up, whose arrival changes no block.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// The requests that were deferred before the present one.
#[derive(Default)]
pub(crate) struct DeferredRequests {
    /// Whether the node still expects to fetch the gaps of its log.
    is_restoring_log: bool,
    request_count: usize,
    total_debit: Amount,
    refunded_positions: BTreeSet<Position>,
    /// Whether one of them is a payment that waits for its draws or deadline. Later debits keep their order.
    has_waiting_payment: bool,
}

impl DeferredRequests {
    pub fn new(is_restoring_log: bool) -> Self {
        Self { is_restoring_log, ..Self::default() }
    }
}

/// The state of an attempt to give a request its nonce.
pub(crate) enum Attempt {
    /// The request has a nonce, has ended, or waits while later ones may pass it.
    Finished,
    /// The request waits for the node's contact with the group, which later ones need too.
    Stopped,
    /// An own event may have just ordered the rejection of an earlier purchase. Once the tickets have that value back, call
    /// [`OutboxEditor::sign_purchase`].
    NeedsTicketReturn(UnsignedPurchase),
    /// A recent entry may make the request valid. Call [`OutboxEditor::reject_request`], with this reason only if a barrier
    /// that is newer than the request has passed.
    NeedsBarrier(Option<Rejection>),
    /// The request is a dissolution, which would end the other members' entries that this node holds. Call
    /// [`OutboxEditor::sign_dissolution`].
    NeedsHeldEntries,
    /// The request is a split among members whose joins no quorum orders. Call [`OutboxEditor::sign_split_after_joins`].
    NeedsJoins,
}

impl OutboxEditor<'_, '_> {
    /// Returns the requests that may get a nonce, oldest first.
    pub fn list_assignable_requests(&self) -> Vec<SubmissionIndex> {
        // An entry between a `Leave` and the next `Join` would be rejected.
        let is_blocked = self.planner().has_pending_leave() || self.awaits_member_rejoin();
        self.outbox.iter_unassigned().map(|(index, _)| index).take_while(|_| !is_blocked).collect()
    }

    /// Tries to give submission `index` its nonce, after the `deferred` requests have failed to get one.
    pub fn start_attempt(
        &mut self,
        index: SubmissionIndex,
        gate: PurchaseGate,
        deferred: &mut DeferredRequests,
    ) -> StoreResult<Attempt> {
        if self.outbox.find_refusal(index, self.node()).is_some() {
            // If a lost store paid it, the later purchases are second attempts.
            return self.claim_entry(index).map(|_| Attempt::Finished);
        }
        if self.must_await_history(index) {
            deferred.request_count += 1;
            // Once the voters lack the history too, the request may wait for good, and must not keep its funds.
            if let Some(client) = self.outbox.get_request(index).filter(|_| deferred.is_restoring_log) {
                deferred.total_debit =
                    deferred.total_debit.saturating_add(self.planner().estimate_debit(&client.request));
                if let Request::Refund { position, .. } = client.request {
                    deferred.refunded_positions.insert(position);
                }
            }
            return Ok(Attempt::Finished);
        }
        self.claim_entry(index)?;
        let Some(client @ ClientRequest { request, .. }) = self.outbox.get_request(index) else {
            return Ok(Attempt::Finished);
        };
        if self.must_follow_deferred(request, deferred)
            || can_hold_entries(self.node()) && self.outbox.has_lost_entry(client)
        {
            return Ok(self.defer_request(index, WaitReason::EarlierRequest, deferred));
        }
        if matches!(request, Request::Dissolve {}) {
            if self.planner().has_pending_refund_before(index) {
                return Ok(self.wait_for_group(index, WaitReason::EarlierRequest, deferred));
            } else if can_hold_entries(self.node()) {
                return Ok(Attempt::NeedsHeldEntries);
            }
        }
        let prepared = match self
            .outbox
            .get_intent(index)
            .map_or(Ok(()), |intent| intent.check_members(self.context.ledger, &self.context.key))
        {
            Ok(()) => self.planner().prepare_operation(request),
            Err(_) if self.context.progress.is_stalled(self.context.now) => return Ok(Attempt::NeedsJoins),
            Err(rejection) => Err(Error::Refused(rejection.into()).into()),
        };
        match prepared.and_then(|operation| self.plan_terms(index, operation, gate)) {
            Ok(Planned::Purchase(purchase)) => Ok(Attempt::NeedsTicketReturn(purchase)),
            Ok(Planned::Operation(operation)) => self.finish_attempt(index, Ok(operation), deferred),
            Err(unprepared) => self.finish_attempt(index, Err(unprepared), deferred),
        }
    }

    /// Continues after [`Attempt::NeedsTicketReturn`].
    pub fn sign_purchase(
        &mut self,
        index: SubmissionIndex,
        purchase: UnsignedPurchase,
        deferred: &mut DeferredRequests,
    ) -> StoreResult<Attempt> {
        let prepared = self.sign_draws(purchase);
        self.finish_attempt(index, prepared, deferred)
    }

    /// Continues after [`Attempt::NeedsHeldEntries`]. The dissolution `is_due` once a quorum has answered since its
    /// submission, and has ordered every held entry.
    pub fn sign_dissolution(
        &mut self,
        index: SubmissionIndex,
        is_due: bool,
        deferred: &mut DeferredRequests,
    ) -> StoreResult<Attempt> {
        match is_due {
            true => self.finish_attempt(index, Ok(Operation::Dissolve), deferred),
            false => Ok(self.defer_request(index, WaitReason::GroupResponse, deferred)),
        }
    }

    /// Continues after [`Attempt::NeedsJoins`]. `joined` is the ledger after the unordered joins.
    pub fn sign_split_after_joins(
        &mut self,
        index: SubmissionIndex,
        joined: &Ledger,
        deferred: &mut DeferredRequests,
    ) -> StoreResult<Attempt> {
        let Some((operation, intent)) = self.planner().predict_split(index, joined) else {
            return Ok(self.wait_for_group(index, WaitReason::GroupResponse, deferred));
        };
        self.outbox.set_intent(index, intent);
        self.finish_attempt(index, Ok(operation), deferred)
    }

    /// Lets a request wait for entries that the group has yet to order. In a kitty, later requests pass it, because only
    /// signed ones reach the other members.
    fn wait_for_group(
        &mut self,
        index: SubmissionIndex,
        reason: WaitReason,
        deferred: &mut DeferredRequests,
    ) -> Attempt {
        if let Some(contact_time) = self.context.progress.get_contact_time().filter(|&time| time > self.context.now) {
            self.context.set_deadline(self.state.schedule_retry(contact_time));
        }
        if can_hold_entries(self.node()) { self.defer_request(index, reason, deferred) } else { Attempt::Stopped }
    }

    fn finish_attempt(
        &mut self,
        index: SubmissionIndex,
        prepared: Result<Operation, Unprepared>,
        deferred: &mut DeferredRequests,
    ) -> StoreResult<Attempt> {
        deferred.has_waiting_payment |= matches!(prepared, Err(Unprepared::Waiting | Unprepared::UndeterminedDraws));
        let can_judge = |client: &ClientRequest| self.planner().can_judge_request(&client.id, &client.request);
        let reason = match prepared {
            Ok(operation) => {
                self.outbox.assign_nonce(index, self.node().get_chain_head(), operation);
                return Ok(Attempt::Finished);
            }
            Err(Unprepared::Waiting) => WaitReason::GroupResponse,
            Err(Unprepared::UndeterminedDraws | Unprepared::EarlierEntry) => WaitReason::EarlierRequest,
            Err(Unprepared::Archived(accounts)) => {
                accounts.into_iter().try_for_each(|account| self.state.request_revival(self.context, account))?;
                WaitReason::ArchivedAccount
            }
            Err(Unprepared::Unproven(position)) => {
                self.state.request_refund_proof(self.context, position);
                WaitReason::RefundedPayment
            }
            Err(Unprepared::Invalid(error)) if self.outbox.get_request(index).is_some_and(can_judge) => {
                return match error.depends_on_recent_entries() {
                    true => Ok(Attempt::NeedsBarrier(error.to_rejection())),
                    false => self.reject_request(index, error.to_rejection(), deferred),
                };
            }
            Err(Unprepared::Invalid(_)) => return Ok(self.wait_for_group(index, WaitReason::GroupResponse, deferred)),
        };
        Ok(self.defer_request(index, reason, deferred))
    }

    /// Ends submission `index` with `reason`. Without one, it waits for another attempt.
    pub fn reject_request(
        &mut self,
        index: SubmissionIndex,
        reason: Option<Rejection>,
        deferred: &mut DeferredRequests,
    ) -> StoreResult<Attempt> {
        let Some(reason) = reason else { return Ok(self.defer_request(index, WaitReason::GroupResponse, deferred)) };
        self.outbox.refuse_request(index, reason);
        self.end_refused_request(index, reason).map(|()| Attempt::Finished)
    }

    fn defer_request(
        &mut self,
        index: SubmissionIndex,
        reason: WaitReason,
        deferred: &mut DeferredRequests,
    ) -> Attempt {
        let Some(client) = self.outbox.get_request(index) else { return Attempt::Finished };
        deferred.request_count += 1;
        deferred.total_debit = deferred.total_debit.saturating_add(self.planner().estimate_debit(&client.request));
        if let Request::Refund { position, .. } = client.request {
            deferred.refunded_positions.insert(position);
        }
        self.state.wait_reasons.insert(client.id.clone(), reason);
        self.context.set_deadline(self.state.schedule_retry(self.context.now + RETRY_INTERVAL));
        Attempt::Finished
    }

    /// Returns whether a member's `Join` for its existing account is not ordered yet. If the group refuses it, the entries
    /// behind it are rejected, although another invite may reopen the account. A customer saves a round trip instead.
    fn awaits_member_rejoin(&self) -> bool {
        let mut pending = self.outbox.iter_operations(self.node().get_final_nonce());
        self.context.local.join.is_some()
            && self.context.own_account.is_some()
            && pending.any(|operation| matches!(operation, Operation::Join(_)))
            && !self.node().is_customer()
    }

    /// Returns whether submission `index` can get no nonce until the unknown entries are fetched.
    fn must_await_history(&self, index: SubmissionIndex) -> bool {
        let is_dependent =
            |client: &ClientRequest| self.planner().depends_on_unknown_entries(&client.id, &client.request);
        self.node().has_unknown_entries()
            && self.outbox.get_request(index).is_some_and(is_dependent)
            && !self.is_leading_host_dissolve(index)
    }

    /// Returns whether submission `index` is a host's `Dissolve` that follows no request. The state shows that no
    /// unknown entry is a `Dissolve` or a vote, so it need not wait for records that may be lost.
    fn is_leading_host_dissolve(&self, index: SubmissionIndex) -> bool {
        let request = self.outbox.get_request(index);
        request.is_some_and(|client| matches!(client.request, Request::Dissolve {}))
            && request == self.outbox.iter_requests().next()
            && self.context.status.is_current
            && self.node().get_host_account().is_ok()
            && !self.context.ledger.may_have_dissolve_request(self.node().get_own_id())
    }

    /// Returns whether `request` could change the result of a `deferred` one by passing it.
    fn must_follow_deferred(&self, request: &Request, deferred: &DeferredRequests) -> bool {
        match request {
            _ if deferred.request_count == 0 => false,
            Request::Dissolve {} => true,
            Request::Refund { position, .. } if deferred.refunded_positions.contains(position) => true,
            _ if deferred.has_waiting_payment && self.planner().estimate_debit(request) > 0 => true,
            _ => {
                let balance = self
                    .context
                    .ledger
                    .predict_balance(&self.context.key, self.outbox.iter_operations(self.node().get_final_nonce()));
                let surplus =
                    balance + i128::from(self.context.ledger.genesis().credit_limit) - i128::from(deferred.total_debit);
                deferred.total_debit > 0 && (0..self.planner().estimate_debit(request).into()).contains(&surplus)
            }
        }
    }
}
