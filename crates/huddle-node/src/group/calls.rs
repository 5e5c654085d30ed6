//! The calls that a visited stall answers from the device's own purchases, and any other group from its engine.

use huddle_engine::{
    Balance, Engine, Error as EngineError, MemberView, Phase, Request, Status, SubmissionId, SubmissionState,
    SubmissionView,
};
use huddle_ledger::Proof;
use huddle_types::{Instant, StallCode};

use super::Group;
use crate::customer::{Order, VisitReader, VisitState};
use crate::error::{Error, Result};
use crate::purchase_check::NewPurchase;

impl Group {
    /// Returns whether the device is only a customer of this stall, and has no store of it.
    pub fn is_visit(&self) -> bool {
        self.0.is_visit
    }

    /// Returns whether the device pays here as a customer. Former staff do so beside their store.
    fn uses_visit(&self) -> bool {
        self.is_visit() || self.has_visit() && self.read(|engine, _| Ok(engine.has_ended())).unwrap_or(false)
    }

    /// Returns whether the device has visited this stall, and has no store of it or only that of a refused join.
    pub(crate) fn has_only_visit(&self) -> bool {
        self.is_visit() || self.has_visit() && self.is_join_rejected().unwrap_or(false)
    }

    pub(crate) fn is_join_rejected(&self) -> Result<bool> {
        self.read(|engine, now| Ok(engine.get_status(now).fault.is_some_and(|fault| fault.code == "join_rejected")))
    }

    /// Returns whether the device has used this stall's customer code, even if it has a store of the stall too.
    pub fn has_visit(&self) -> bool {
        self.is_visit() || self.0.context.store.lock_tables().is_visit_listed(self.0.id)
    }

    pub(super) fn read_visit<T>(&self, query: impl FnOnce(&VisitReader) -> Result<T>) -> Result<T> {
        self.0.context.customer.read_visit(&self.0.context, self.0.id, query)
    }

    fn dispatch_query<T>(
        &self,
        visit_query: impl FnOnce(&VisitReader) -> Result<T>,
        engine_query: impl FnOnce(&Engine) -> huddle_engine::Result<T>,
    ) -> Result<T> {
        if self.uses_visit() { self.read_visit(visit_query) } else { self.read(|engine, _| engine_query(engine)) }
    }

    /// Returns a summary of this node and the group.
    pub fn get_status(&self) -> Result<Status> {
        let status = match self.has_only_visit() {
            true => self.read_visit(|visit| Ok(visit.get_status())),
            false => self.read(|engine, now| Ok(engine.get_status(now))),
        };
        // The visit goes on after a refused join, which its client must still learn of.
        let status = status.map(|status| match status.is_visit && !self.is_visit() {
            true => {
                Status { fault: self.read(|engine, now| Ok(engine.get_status(now).fault)).ok().flatten(), ..status }
            }
            false => status,
        });
        Ok(Status { is_offline: self.0.context.transport.is_offline(), ..status? })
    }

    /// Returns this account's final and spendable balance. At a visited stall that is what is left of its top-ups.
    pub fn get_balance(&self) -> Result<Balance> {
        if self.has_only_visit() {
            return self.read_visit(|visit| Ok(visit.get_balance()));
        }
        let (account, has_ended) = self.read(|engine, _| Ok((engine.get_balance(), engine.has_ended())))?;
        if !self.has_visit() {
            return Ok(account);
        }
        let mut visit = self.read_visit(|visit| Ok(visit.get_balance()))?;
        if self.is_in_every_quorum() {
            visit.is_current |= self.is_visit_balance_confirmed()?;
            visit.is_refreshing &= !has_ended;
        }
        Ok(Balance {
            final_balance: account.final_balance.saturating_add(visit.final_balance),
            pending_outgoing: account.pending_outgoing.saturating_add(visit.pending_outgoing),
            spendable: if has_ended { visit.spendable } else { account.spendable.max(visit.spendable) },
            is_current: account.is_current && visit.is_current,
            is_refreshing: account.is_refreshing || visit.is_refreshing,
        })
    }

    /// Returns what a purchase can spend before it draws on tickets.
    pub(crate) fn get_purchase_funds(&self) -> Result<u64> {
        let funds = self.dispatch_query(|_| Ok(0), |engine| Ok(engine.get_purchase_funds()))?;
        Ok(funds.max(self.sum_visit_top_ups()))
    }

    /// Returns what is left of the top-ups that the device has redeemed without an account.
    pub(crate) fn sum_visit_top_ups(&self) -> u64 {
        self.read_visit(|visit| Ok(visit.get_balance().spendable)).unwrap_or(0)
    }

    /// Lists the accounts that are not archived. A customer of a visited stall knows only the till, and not its balance.
    pub fn list_members(&self) -> Result<Vec<MemberView>> {
        if self.has_only_visit() {
            self.read_visit(|visit| Ok(visit.list_members()))
        } else {
            self.read(|engine, _| Ok(engine.list_members()))
        }
    }

    pub(crate) fn find_visit_submission(&self, id: &SubmissionId) -> Result<Option<SubmissionView>> {
        match self.has_visit().then(|| self.read_visit(|visit| Ok(visit.find_submission(id)))) {
            None | Some(Err(Error::UnknownGroup(_))) => Ok(None),
            Some(result) => result,
        }
    }

    /// Returns whether the visit has `id`, or must get the payment or top-up `request` because no store takes it.
    pub(super) fn is_submission_for_visit(&self, id: &SubmissionId, request: &Request) -> Result<bool> {
        let is_for_customer =
            matches!(request, Request::Purchase { .. } | Request::Transfer { .. } | Request::TopUp { .. });
        Ok(self.is_visit()
            || self.find_visit_submission(id)?.is_some()
            || is_for_customer && self.uses_visit() && !self.has_submission(id.clone(), request.clone())?)
    }

    /// Returns the submission with this `id`.
    pub fn get_submission(&self, id: &SubmissionId) -> Result<SubmissionView> {
        match self.find_visit_submission(id)? {
            Some(view) => Ok(view),
            None if self.is_visit() => Err(EngineError::UnknownSubmission(id.clone()).into()),
            None => self.read(|engine, _| engine.get_submission(id)),
        }
    }

    /// Returns whether a submission has this `id`, or a lost store executed `request` under it.
    pub fn has_submission(&self, id: SubmissionId, request: Request) -> Result<bool> {
        Ok(self.find_visit_submission(&id)?.is_some()
            || !self.is_visit() && self.read(|engine, _| engine.has_submission(id, request))?)
    }

    /// Lists the pending submissions that are not withdrawn, oldest first.
    pub fn list_pending_submissions(&self) -> Result<Vec<SubmissionView>> {
        self.dispatch_query(
            |visit| Ok(visit.list_pending_submissions()),
            |engine| Ok(engine.list_pending_submissions()),
        )
    }

    /// Lists the submissions that this device will not execute and that have no result, oldest first.
    pub fn list_withdrawn_submissions(&self) -> Result<Vec<SubmissionView>> {
        self.dispatch_query(
            |visit| Ok(visit.list_submissions(|view| view.is_withdrawn)),
            Engine::list_withdrawn_submissions,
        )
    }

    /// Lists the submissions that ended without a position in the log, oldest first.
    pub fn list_failed_submissions(&self) -> Result<Vec<SubmissionView>> {
        let is_failed = |view: &SubmissionView| view.state == SubmissionState::Failed;
        self.dispatch_query(|visit| Ok(visit.list_submissions(is_failed)), Engine::list_failed_submissions)
    }

    /// Returns the proof file of the final entry at `position`. For one beyond this node's log, it waits up to 3 s for a barrier.
    pub fn export_receipt(&self, position: u64) -> Result<String> {
        self.block_on(self.export_receipt_async(position))
    }

    /// Like [`Self::export_receipt`], without blocking the thread while it waits for a barrier.
    pub async fn export_receipt_async(&self, position: u64) -> Result<String> {
        let receipt =
            self.has_visit().then(|| self.read_visit(|visit| Ok(visit.find_receipt(position)))).transpose()?;
        match receipt.flatten() {
            Some(receipt) => Ok(<Proof>::SaleReceipt(Box::new(receipt)).to_json()),
            None if self.is_visit() => {
                let reason = format!("this device has no purchase at position {position}; choose one from the history");
                Err(EngineError::InvalidArgument { parameter: "position", reason }.into())
            }
            None => self.update_with_barrier_async(|engine, now| engine.export_receipt(now, position)).await,
        }
    }

    /// Gives notice of sleep to this group only. A visited stall needs none.
    pub fn sleep(&self) -> Result<()> {
        self.dispatch_command(Engine::sleep, || Ok(()))
    }

    /// Ends a sleep. At a visited stall it asks for the refunds and for the results that are missing.
    pub fn wake(&self) -> Result<()> {
        self.dispatch_command(Engine::wake, || self.0.context.customer.refresh_stall(&self.0.context, self.0.id))
    }

    /// Starts closing the account, after its pending submissions. At a visited stall it withdraws the purchases that are
    /// not signed, and lets the device pay at the vendor's other stalls although signed ones may still be paid.
    ///
    /// Staff also leave the stall's failover stalls, which they have opened or joined without a call.
    pub fn leave(&self) -> Result<()> {
        self.dispatch_command(Engine::leave, || {
            self.0.context.customer.end_visit(&self.0.context, self.0.id, VisitState::Left)
        })?;
        let Ok(vendor @ Some(_)) =
            self.read(|engine, _| Ok(engine.get_own_stall_issuer().and(engine.get_vendor_key())))
        else {
            return Ok(());
        };
        let is_own_failover = |engine: &Engine, _| {
            let is_failover = engine.get_genesis().get_failover_origin() == Some(self.0.id);
            Ok(is_failover && engine.get_own_stall_issuer().is_some() && !engine.has_ended())
        };
        let stalls = self.0.context.stalls.list_running_stalls(self.0.id, vendor).into_iter();
        stalls
            .filter(|stall| stall.read(is_own_failover).unwrap_or(false))
            .try_for_each(|stall| stall.update(Engine::leave))
    }

    fn dispatch_command(
        &self,
        engine_command: fn(&mut Engine, Instant) -> huddle_engine::Result<()>,
        visit_command: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let result = if self.is_visit() { Ok(()) } else { self.update(engine_command) };
        let visit_result = if self.has_visit() { visit_command() } else { Ok(()) };
        if self.uses_visit() { visit_result } else { result.and(visit_result) }
    }

    /// Submits a purchase, a transfer to the till or a top-up as a customer. Transfers are independent of each other.
    pub(super) async fn submit_to_visit(&self, id: &SubmissionId, request: Request) -> Result<SubmissionView> {
        let context = &self.0.context;
        if let Request::TopUp { top_up } = &request {
            if top_up.group != self.0.id {
                let reason = "it was issued for another group; redeem it there".to_owned();
                return Err(EngineError::InvalidArgument { parameter: "top_up", reason }.into());
            }
            context.customer.submit_top_up(context, id, top_up)?;
        } else {
            let code = self.read_visit(|visit| Ok(visit.get_visit().code.clone()))?;
            let is_independent = matches!(request, Request::Transfer { .. });
            let order = Order::new(request, "", code.genesis.founder, is_independent)?;
            // An id belongs to the group that the caller has named.
            self.submit_order(&code, id, order, true).await?;
        }
        self.get_submission(id)
    }

    /// Stores `order` under `id` at this visited stall, whose verified code is `code`. It first waits up to 3 s for the vendor's
    /// stalls, if only a refund or another device's payment can give the purchase a result.
    pub(crate) async fn submit_order(
        &self,
        code: &StallCode,
        id: &SubmissionId,
        order: Order,
        is_new_id: bool,
    ) -> Result<()> {
        let context = &self.0.context;
        if let Some(deadline) = context.customer.refresh_before_purchase(context, code, id, &order)? {
            let mut changes = context.customer.changes.subscribe();
            // A later refresh must not prolong the wait.
            while context.customer.is_refreshing(context, code, id, &order)
                && context.environment.read_monotonic() < deadline
            {
                changes.changed().await.expect("the context owns the sender");
            }
        }
        let (genesis, request, is_further_order) = (&code.genesis, &order.request.clone(), order.is_independent);
        let purchase = NewPurchase { genesis, id, request, is_member: false, is_new_id, is_further_order };
        let _guard = context.stalls.lock_purchases();
        if self.find_visit_submission(id)?.is_none() {
            purchase.check_stores(context)?;
        }
        context.customer.submit_purchase(context, code, &purchase, order)
    }

    /// Waits until the group's phase satisfies `is_expected`, and returns it.
    pub async fn wait_for_phase(&self, is_expected: impl Fn(Phase) -> bool) -> Result<Phase> {
        if self.is_visit() {
            return self.wait_for_visit(|visit| Some(visit.get_phase()).filter(|&phase| is_expected(phase))).await;
        }
        self.wait_until(|engine| Ok(Some(engine.get_phase()).filter(|&phase| is_expected(phase)))).await
    }

    /// Waits until the submission `id` has a result or is withdrawn, which takes indefinitely long without a quorum.
    /// Fails with `group_archived` if it is in progress in an archive.
    pub async fn wait_for_submission(&self, id: &SubmissionId) -> Result<SubmissionView> {
        if self.is_visit() || self.find_visit_submission(id)?.is_some() {
            self.get_submission(id)?;
            return self.wait_for_visit(|visit| visit.find_submission(id).filter(|view| !view.is_in_progress())).await;
        }
        self.wait_until(|engine| match engine.get_submission(id)? {
            submission if !submission.is_in_progress() => Ok(Some(submission)),
            _ if engine.is_archive() => Err(EngineError::GroupArchived),
            _ => Ok(None),
        })
        .await
    }

    async fn wait_for_visit<T>(&self, check: impl Fn(&VisitReader) -> Option<T>) -> Result<T> {
        let mut changes = self.0.context.customer.changes.subscribe();
        loop {
            if let Some(value) = self.read_visit(|visit| Ok(check(visit)))? {
                return Ok(value);
            }
            changes.changed().await.expect("the context owns the sender");
        }
    }
}
