//! The calls of a customer: pay a stall's code, and read the purchases, the balance and the next action.

use huddle_engine::{
    CustomerSummary, Engine, PurchasePage, Request, ScannedCode, SubmissionId, SubmissionView, check_customer_code,
};
use huddle_ledger::{Proof, mark_ticket_evidence};
use huddle_types::{CustomerCode, GroupId, SaleReceipt};

use super::tickets::end_sleep;
use super::{Node, PurchaseOptions};
use crate::customer::{Order, VisitState, build_summary, list_purchases};
use crate::error::{Error, Result};
use crate::group::Group;

impl Node {
    /// Pays `amount` to the stall of `code` from this device's tickets, and returns once the purchase is on disk. Follow it
    /// as the submission `id` of [`Self::get_group`]. With a price code, `amount` must be its price and `reference` empty.
    ///
    /// The purchase lapses unless the stall orders it in time. Of the purchases that are pending together at one stall, at
    /// most one is applied. Repeating a call with the same `id` never pays twice: another stall of the same vendor refuses
    /// it with `ambiguous_group`, unless it had no effect. Before it refuses for lack of funds, it waits up to 3 s for refunds.
    pub fn pay_code(
        &self,
        code: &ScannedCode,
        name: &str,
        id: SubmissionId,
        amount: u64,
        reference: String,
        options: PurchaseOptions,
    ) -> Result<SubmissionView> {
        self.device.context.block_on(self.pay_code_async(code, name, id, amount, reference, options))
    }

    /// Like [`Self::pay_code`], without blocking the thread while it waits for the stall.
    pub async fn pay_code_async(
        &self,
        code: &ScannedCode,
        name: &str,
        id: SubmissionId,
        amount: u64,
        reference: String,
        options: PurchaseOptions,
    ) -> Result<SubmissionView> {
        let reference = code.resolve_reference(amount, reference)?;
        let code = match code {
            ScannedCode::Customer(code) => code,
            ScannedCode::Member(code) => {
                return self.pay_stall_async(&code.invite, name, id, amount, reference, options).await;
            }
        };
        let (genesis, context) = (&code.stall.genesis, &self.device.context);
        let (group_id, PurchaseOptions { ticket, timeout_s, is_new_id, is_further_order }) =
            (genesis.compute_group_id(), options);
        let request = Request::Purchase { payee: genesis.founder, amount, reference, ticket, timeout_s };
        // The stall accepts a ticket or a top-up either through an account or through requests.
        let visit = Group::from_visit(group_id, context.clone());
        let uses_top_up = (1..=visit.sum_visit_top_ups()).contains(&amount);
        if let Ok(group) = self.get_stored_group(group_id)
            && group.find_visit_submission(&id)?.is_none()
            && group.read(|engine, _| {
                Ok(!engine.has_ended() && !uses_top_up || engine.has_submission(id.clone(), request.clone())?)
            })?
        {
            return self.submit_member_purchase(&group, id, request, options).await;
        }
        self.check_unknown_code(code)?;
        let order =
            Order { may_be_foreign: !is_new_id, ..Order::new(request, name, genesis.founder, is_further_order)? };
        visit.submit_order(&code.stall, &id, order, is_new_id).await?;
        visit.get_submission(&id)
    }

    /// Wakes `group`, and submits the purchase `request` through its account.
    pub(super) async fn submit_member_purchase(
        &self,
        group: &Group,
        id: SubmissionId,
        request: Request,
        options: PurchaseOptions,
    ) -> Result<SubmissionView> {
        end_sleep(group)?;
        // The device may have paid here without an account before.
        if group.has_visit() {
            self.device.context.customer.refresh_stall(&self.device.context, group.get_id())?;
        }
        group.submit_to_engine(id, request, &[], options).await
    }

    /// Verifies `code`, unless the device has stored the same one.
    fn check_unknown_code(&self, code: &CustomerCode) -> Result<()> {
        let group_id = code.stall.genesis.compute_group_id();
        let is_known = self
            .device
            .context
            .store
            .lock_tables()
            .customer
            .visits
            .get(&group_id)
            .is_some_and(|visit| visit.code == code.stall);
        Ok(if is_known { Ok(()) } else { check_customer_code(code) }?)
    }

    /// Like [`Self::join_group`], for any `code`. A customer's code only adds a [visited stall](Self::list_visited_stalls),
    /// as a top-up needs, and sends nothing.
    pub fn join_code(&self, code: &ScannedCode, name: &str) -> Result<Group> {
        match code {
            ScannedCode::Member(code) => self.join_group(&code.invite, name),
            ScannedCode::Customer(code) => {
                self.check_unknown_code(code)?;
                self.device.context.customer.open_visit(&self.device.context, &code.stall)?;
                self.get_group(code.stall.genesis.compute_group_id())
            }
        }
    }

    /// Lists, by id, the stalls whose customer's code this device has used and of which it has no store. Such a [`Group`]
    /// answers from the device's own purchases, and the calls that need a ledger fail with `customer_only`.
    pub fn list_visited_stalls(&self) -> Vec<Group> {
        let tables = self.device.context.store.lock_tables();
        let mut ids = Vec::from_iter(tables.customer.visits.keys().copied().filter(|&id| tables.is_visit_listed(id)));
        drop(tables);
        ids.retain(|&group_id| self.get_stored_group(group_id).is_err());
        ids.into_iter().map(|group_id| Group::from_visit(group_id, self.device.context.clone())).collect()
    }

    /// Returns the value on this device's tickets, and what its user should do next.
    pub fn get_customer_summary(&self) -> Result<CustomerSummary> {
        let list_purchases = |group: &Group| group.read(|engine, _| Ok(engine.list_pending_purchases()));
        let member_purchases = self.list_groups().iter().flat_map(list_purchases).flatten().collect();
        build_summary(&self.device.context, member_purchases)
    }

    /// Reads up to `limit` purchases, newest first, at the visited stall `group_id` or else at all of them. `cursor` is
    /// `u64::MAX`, or the `next_cursor` of the previous page.
    pub fn list_purchases(&self, group_id: Option<GroupId>, cursor: u64, limit: usize) -> Result<PurchasePage> {
        list_purchases(&self.device.context, group_id, cursor, limit)
    }

    /// Returns a receiver that is marked as changed by each change of a purchase at a visited stall.
    pub fn watch_purchases(&self) -> tokio::sync::watch::Receiver<()> {
        self.device.context.customer.changes.subscribe()
    }

    /// Lists the receipts of the purchases at visited stalls, including deleted ones. With `is_returned_only`, those are
    /// the ones which prove that a stall refused or refunded value.
    pub fn list_sale_receipts(&self, is_returned_only: bool) -> Result<Vec<SaleReceipt>> {
        let (context, mut receipts) = (&self.device.context, Vec::new());
        let group_ids = Vec::from_iter(context.store.lock_tables().customer.visits.keys().copied());
        for group_id in group_ids {
            receipts.extend(
                context.customer.read_visit(context, group_id, |visit| Ok(visit.list_receipts(is_returned_only)))?,
            );
        }
        Ok(receipts)
    }

    /// Like [`Self::list_sale_receipts`], as files for `huddle settle`, each with its stall's id. Without
    /// `is_returned_only` it adds the statement of each stall that this device has joined as a customer, which is the receipt
    /// of its purchases there.
    pub fn export_sale_receipts(&self, is_returned_only: bool) -> Result<Vec<(GroupId, String)>> {
        let export_receipt = |receipt: SaleReceipt| {
            (receipt.genesis.compute_group_id(), <Proof>::SaleReceipt(Box::new(receipt)).to_json())
        };
        let mut files = Vec::from_iter(self.list_sale_receipts(is_returned_only)?.into_iter().map(export_receipt));
        for group in self.list_groups().iter().filter(|group| !is_returned_only && !group.is_visit()) {
            // A store that does not open is listed as unavailable, and must not withhold the other files.
            let Ok(status) = group.get_status() else { continue };
            if status.log_head.length > 0 && (status.is_customer || status.settings.can_ticket_holders_vote) {
                let file = group.update(Engine::export_statement)?.file;
                files.push((group.get_id(), mark_ticket_evidence(&file).unwrap_or(file)));
            }
        }
        Ok(files)
    }

    pub(super) fn delete_visit(&self, group_id: GroupId) -> Result<()> {
        let (status, context) = (self.get_group(group_id)?.get_status()?, &self.device.context);
        if status.pending_count > 0 && status.is_participating() {
            return Err(Error::GroupActive);
        }
        context.customer.end_visit(context, group_id, VisitState::Deleted)
    }
}
