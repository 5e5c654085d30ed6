//! Gives requests their nonces in the order of submission, except that later ones pass a request that waits.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_store::Result as StoreResult;
use huddle_types::{Amount, Operation, Position};

use crate::engine::Engine;
use crate::outbox::{ClientRequest, SubmissionIndex};
use crate::planner::Unprepared;
use crate::{Error, Request, WaitReason};

/// A request may await records or Merkle nodes from catch-up, whose arrival changes no block.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// The result of one attempt to give a request its nonce.
enum Attempt {
    /// The request has a nonce, or was withdrawn.
    Finished,
    /// The request waits, and later ones may pass it.
    Deferred(WaitReason),
    /// The request waits for the node's contact with the group, which later ones need too.
    Stopped,
}

/// The requests that were deferred before the present one.
#[derive(Default)]
struct DeferredRequests {
    request_count: usize,
    total_debit: Amount,
    refunded_positions: BTreeSet<Position>,
    /// Whether one of them is a payment that waits for its draws or deadline. Later debits keep their order.
    has_waiting_payment: bool,
}

impl Engine {
    pub(super) fn assign_nonces(&mut self) -> StoreResult<()> {
        // An entry between a `Leave` and the next `Join` would be rejected.
        if self.has_pending_leave() || self.awaits_member_rejoin() {
            return Ok(());
        }
        let mut deferred = DeferredRequests::default();
        for index in Vec::from_iter(self.outbox.iter_unassigned().map(|(index, _)| index)) {
            if self.find_refusal(index).is_some() {
                // If a lost store paid it, the later purchases are second attempts.
                self.claim_entry(index)?;
                continue;
            }
            if self.must_await_history(index) {
                deferred.request_count += 1;
                // Once the voters lack the history too, the request may wait for good, and must not keep its funds.
                if let Some(client) = self.outbox.get_request(index).filter(|_| self.is_restoring_log()) {
                    deferred.total_debit =
                        deferred.total_debit.saturating_add(self.planner().estimate_debit(&client.request));
                }
                continue;
            }
            self.claim_entry(index)?;
            let Some(client) = self.outbox.get_request(index).cloned() else { continue };
            match self.try_assign_nonce(index, &client, &mut deferred)? {
                Attempt::Finished => {}
                Attempt::Stopped => break,
                Attempt::Deferred(reason) => {
                    deferred.request_count += 1;
                    deferred.total_debit =
                        deferred.total_debit.saturating_add(self.planner().estimate_debit(&client.request));
                    if let Request::Refund { position, .. } = client.request {
                        deferred.refunded_positions.insert(position);
                    }
                    self.lifecycle.wait_reasons.insert(client.id, reason);
                    self.schedule_outbox_retry(RETRY_INTERVAL);
                }
            }
        }
        Ok(())
    }

    /// Returns whether a member's `Join` for its existing account is not ordered yet. If the group refuses it, the entries
    /// behind it are rejected, although another invite may reopen the account. A customer saves a round trip instead.
    fn awaits_member_rejoin(&self) -> bool {
        let mut pending = self.outbox.iter_operations(self.get_final_nonce());
        self.local.join.is_some()
            && self.order.own_account.is_some()
            && pending.any(|operation| matches!(operation, Operation::Join(_)))
            && !self.is_customer()
    }

    /// Returns whether submission `index` can get no nonce until the unknown entries are fetched.
    fn must_await_history(&self, index: SubmissionIndex) -> bool {
        let is_dependent =
            |client: &ClientRequest| self.planner().depends_on_unknown_entries(&client.id, &client.request);
        self.has_unknown_entries()
            && self.outbox.get_request(index).is_some_and(is_dependent)
            && !self.is_leading_host_dissolve(index)
    }

    /// Returns whether submission `index` is a host's `Dissolve` that follows no request. The state shows that no
    /// unknown entry is a `Dissolve` or a vote, so it need not wait for records that may be lost.
    fn is_leading_host_dissolve(&self, index: SubmissionIndex) -> bool {
        let request = self.outbox.get_request(index);
        request.is_some_and(|client| matches!(client.request, Request::Dissolve {}))
            && request == self.outbox.iter_requests().next()
            && self.is_current()
            && self.get_host_account().is_ok()
            && !self.ledger.may_have_dissolve_request(self.get_own_id())
    }

    fn try_assign_nonce(
        &mut self,
        index: SubmissionIndex,
        ClientRequest { id, request }: &ClientRequest,
        deferred: &mut DeferredRequests,
    ) -> StoreResult<Attempt> {
        if self.must_follow_deferred(request, deferred) {
            return Ok(Attempt::Deferred(WaitReason::EarlierRequest));
        }
        if matches!(request, Request::Dissolve {}) && self.has_pending_refund_before(index) {
            return Ok(Attempt::Stopped);
        }
        let intent = self.outbox.get_intent(index);
        let prepared = match intent.map_or(Ok(()), |intent| intent.check_members(&self.ledger, &self.key)) {
            Ok(()) => self.planner().prepare_operation(request),
            Err(rejection) => Err(Error::Refused(rejection.into()).into()),
        };
        match prepared.and_then(|operation| self.attach_terms(index, operation)) {
            Ok(operation) => self.outbox.assign_nonce(index, self.get_chain_head(), operation),
            Err(Unprepared::Waiting) => {
                deferred.has_waiting_payment = true;
                return Ok(Attempt::Deferred(WaitReason::GroupResponse));
            }
            Err(Unprepared::UndeterminedDraws) => {
                deferred.has_waiting_payment = true;
                return Ok(Attempt::Deferred(WaitReason::EarlierRequest));
            }
            Err(Unprepared::EarlierEntry) => return Ok(Attempt::Deferred(WaitReason::EarlierRequest)),
            Err(Unprepared::Archived(accounts)) => {
                accounts.into_iter().try_for_each(|account| self.request_revival(account))?;
                return Ok(Attempt::Deferred(WaitReason::ArchivedAccount));
            }
            Err(Unprepared::Unproven(position)) => {
                self.request_refund_proof(position);
                return Ok(Attempt::Deferred(WaitReason::RefundedPayment));
            }
            Err(Unprepared::Invalid(error)) if self.planner().can_judge_request(id, request) => {
                if error.depends_on_recent_entries() && !self.check_submission_barrier(index) {
                    return Ok(Attempt::Deferred(WaitReason::GroupResponse));
                }
                let Some(reason) = error.to_rejection() else {
                    return Ok(Attempt::Deferred(WaitReason::GroupResponse));
                };
                self.outbox.refuse_request(index, reason);
                self.end_refused_request(index, reason)?;
            }
            Err(Unprepared::Invalid(_)) => {
                if let Some(contact_time) = self.progress.get_contact_time().filter(|&time| time > self.now) {
                    self.schedule_outbox_retry(contact_time - self.now);
                }
                return Ok(Attempt::Stopped);
            }
        }
        Ok(Attempt::Finished)
    }

    /// Returns whether `request` could change the result of a `deferred` one by passing it.
    fn must_follow_deferred(&self, request: &Request, deferred: &DeferredRequests) -> bool {
        match request {
            _ if deferred.request_count == 0 => false,
            Request::Dissolve {} => true,
            Request::Refund { position, .. } if deferred.refunded_positions.contains(position) => true,
            _ if deferred.has_waiting_payment && self.planner().estimate_debit(request) > 0 => true,
            _ => {
                let balance =
                    self.ledger.predict_balance(&self.key, self.outbox.iter_operations(self.get_final_nonce()));
                let surplus =
                    balance + i128::from(self.ledger.genesis().credit_limit) - i128::from(deferred.total_debit);
                deferred.total_debit > 0 && (0..self.planner().estimate_debit(request).into()).contains(&surplus)
            }
        }
    }

    /// Returns whether a refund precedes submission `index`. Its proof can expire, and it then needs another nonce.
    pub(in crate::engine) fn has_pending_refund_before(&self, index: SubmissionIndex) -> bool {
        let earlier = self.outbox.list_indices().into_iter().take_while(|&earlier| earlier < index);
        earlier
            .filter_map(|earlier| self.outbox.get_request(earlier))
            .any(|client| matches!(client.request, Request::Refund { .. }))
    }

    fn schedule_outbox_retry(&mut self, delay: Duration) {
        self.lifecycle.outbox_retry_at = self.lifecycle.outbox_retry_at.into_iter().chain([self.now + delay]).min();
        self.set_deadline(self.lifecycle.outbox_retry_at);
    }
}
