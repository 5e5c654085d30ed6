//! One group, and its streams of entries and changes.

use huddle_engine::bindings::parse_argument;
use huddle_engine::{
    AccountList, Balance, Engine, EntryPage, EntryView, ForkProofView, LogHead, MemberView, Metrics, PageQuery,
    PaymentRequestView, PendingJoin, Phase, PriceCodeView, Request, StatementView, Status, SubmissionId,
    SubmissionView,
};
use huddle_node::{Feed, Group, Subscription};
use huddle_types::{GroupId, Instant};
use tokio::sync::{Mutex, watch};

use crate::timeout::wait_with_timeout;
use crate::{Result, convert_error};

/// One group that the device is, or was, a member of, or a stall that it has visited. Amounts are in minor units.
///
/// A wait with `timeout_ms` fails after that long with the retryable code `timeout`, and can be repeated.
#[derive(uniffi::Object)]
pub struct HuddleGroup(pub(crate) Group);

#[uniffi::export]
impl HuddleGroup {
    /// Returns the group's id.
    pub fn get_id(&self) -> GroupId {
        self.0.get_id()
    }

    /// Returns this node's phase and the state of the quorum.
    pub fn get_status(&self) -> Result<Status> {
        self.0.get_status().map_err(convert_error)
    }

    /// Returns this account's final and spendable balance.
    pub fn get_balance(&self) -> Result<Balance> {
        self.0.get_balance().map_err(convert_error)
    }

    /// Lists the accounts that are not archived.
    pub fn list_members(&self) -> Result<Vec<MemberView>> {
        self.0.list_members().map_err(convert_error)
    }

    /// Lists the accounts including the archived ones, and starts to fetch those that the node lacks.
    pub fn list_accounts(&self) -> Result<AccountList> {
        self.update_engine(Engine::list_accounts)
    }

    /// Lists the newcomers whose joins are not final here. To select a member by name, read these and then the accounts.
    pub fn list_pending_joins(&self) -> Result<Vec<PendingJoin>> {
        self.read_engine(|engine| Ok(engine.list_pending_joins()))
    }

    /// Signs a single-use invite, as a host.
    pub fn create_invite(&self) -> Result<String> {
        Ok(self.0.create_invite().map_err(convert_error)?.to_string())
    }

    /// Returns a reusable code with which ticket holders pay, as a host. With `is_with_ledger` they join the stall and hold
    /// its ledger, which costs about ten times the airtime.
    #[uniffi::method(default(is_with_ledger = false))]
    pub fn create_stall_code(&self, is_with_ledger: bool) -> Result<String> {
        Ok(self.0.create_payment_code(is_with_ledger).map_err(convert_error)?.to_string())
    }

    /// Returns the stall's code with the price of one order, and the reference of its sale, as a host.
    #[uniffi::method(default(is_with_ledger = false))]
    pub fn create_price_code(&self, amount: u64, is_with_ledger: bool) -> Result<PriceCodeView> {
        self.0.create_order_code(amount, is_with_ledger).map_err(convert_error)
    }

    /// Stores `request` durably and queues it for ordering. Repeating a call with the same `id` never pays twice.
    /// `id` is 1 to 64 ASCII letters, digits, `-`, `_` or `:`, such as a UUID.
    pub fn submit_request(&self, id: SubmissionId, request: Request) -> Result<SubmissionView> {
        self.0.submit(id, request).map_err(convert_error)
    }

    /// Like `submit_request`, for a `request` whose accounts the user selected by `names`. The group rejects it as
    /// `ambiguous_account` unless each name is still that account's alone when it executes.
    pub fn submit_request_by_name(
        &self,
        id: SubmissionId,
        request: Request,
        names: Vec<String>,
    ) -> Result<SubmissionView> {
        self.0.submit_by_name(id, request, &names).map_err(convert_error)
    }

    /// Returns the present state of the submission `id`.
    pub fn get_submission(&self, id: SubmissionId) -> Result<SubmissionView> {
        self.0.get_submission(&id).map_err(convert_error)
    }

    /// Lists the pending submissions that are not withdrawn, oldest first.
    pub fn list_pending_submissions(&self) -> Result<Vec<SubmissionView>> {
        self.0.list_pending_submissions().map_err(convert_error)
    }

    /// Lists the submissions that this device will not execute and that have no result yet, oldest first.
    pub fn list_withdrawn_submissions(&self) -> Result<Vec<SubmissionView>> {
        self.0.list_withdrawn_submissions().map_err(convert_error)
    }

    /// Lists the latest submissions that ended without a position in the log.
    pub fn list_failed_submissions(&self) -> Result<Vec<SubmissionView>> {
        self.0.list_failed_submissions().map_err(convert_error)
    }

    /// Waits until the submission `id` has a result or is withdrawn, which takes indefinitely long without a quorum.
    /// Neither the timeout nor cancelling the wait cancels the submission.
    #[uniffi::method(default(timeout_ms = None))]
    pub async fn wait_for_submission(&self, id: SubmissionId, timeout_ms: Option<u32>) -> Result<SubmissionView> {
        wait_with_timeout(timeout_ms, self.0.wait_for_submission(&id)).await
    }

    /// Waits until the phase is one of `phases`, and returns it.
    #[uniffi::method(default(timeout_ms = None))]
    pub async fn wait_for_phase(&self, phases: Vec<Phase>, timeout_ms: Option<u32>) -> Result<Phase> {
        wait_with_timeout(timeout_ms, self.0.wait_for_phase(|phase| phases.contains(&phase))).await
    }

    /// Lists the open payment requests to or from this account, oldest first.
    pub fn list_payment_requests(&self) -> Result<Vec<PaymentRequestView>> {
        self.read_engine(Engine::list_payment_requests)
    }

    /// Returns the request or split at `position`, with the state of every share, also once it is closed.
    pub fn get_payment_request(&self, position: u64) -> Result<PaymentRequestView> {
        self.0.update_with_barrier(|engine, _| engine.get_payment_request(position)).map_err(convert_error)
    }

    /// Has the group refuse a ticket by its issuer's `order`, `huddle-block:...`. Repeat the call until it returns true.
    pub fn block_ticket(&self, order: &str) -> Result<bool> {
        let revocation = parse_argument("order", order)?;
        self.update_engine(|engine, now| engine.submit_revocation(now, &revocation))
    }

    /// Reads up to `limit` (at most 1,000) final entries that involve this account: those at or above the position
    /// `cursor` or, if `is_descending`, those below it.
    pub fn read_history(&self, cursor: u64, limit: u16, is_descending: bool) -> Result<EntryPage> {
        self.0.read_history(PageQuery { cursor, limit: limit.into(), is_descending }).map_err(convert_error)
    }

    /// Like `readHistory`, for every entry of the group.
    pub fn read_log(&self, cursor: u64, limit: u16, is_descending: bool) -> Result<EntryPage> {
        self.read_engine(|engine| engine.read_log(PageQuery { cursor, limit: limit.into(), is_descending }))
    }

    /// Like `readHistory`, for a stall's sales and their refunds.
    pub fn read_sales(&self, cursor: u64, limit: u16, is_descending: bool) -> Result<EntryPage> {
        self.read_engine(|engine| engine.read_sales(PageQuery { cursor, limit: limit.into(), is_descending }))
    }

    /// Returns the newest 100 sales that reached this device after their deadline, and are neither accepted nor refunded.
    pub fn list_late_sales(&self) -> Result<Vec<EntryView>> {
        self.read_engine(Engine::list_late_sales)
    }

    /// Call it once staff can see "late, do not serve" for the sale at `position`. If `lateSale.isRefundAutomatic` is true,
    /// the device refunds the sale five minutes after the first call.
    pub fn record_late_sale_display(&self, position: u64) -> Result<EntryView> {
        self.update_engine(|engine, now| engine.record_late_sale_display(now, position))
    }

    /// Accepts the late sale at `position`, which cancels its automatic refund. Serve it only once this has succeeded.
    pub fn accept_late_sale(&self, position: u64) -> Result<EntryView> {
        self.update_engine(|engine, now| engine.accept_late_sale(now, position))
    }

    /// Subscribes to the final entries that involve this account, from the position `cursor` on.
    pub fn subscribe_to_history(&self, cursor: u64) -> EntrySubscription {
        EntrySubscription(self.0.subscribe(Feed::History, cursor).into())
    }

    /// Subscribes to every final entry of the group, from the position `cursor` on.
    pub fn subscribe_to_log(&self, cursor: u64) -> EntrySubscription {
        EntrySubscription(self.0.subscribe(Feed::Log, cursor).into())
    }

    /// Watches for changes of status and for all new final entries.
    pub fn watch_changes(&self) -> ChangeWatcher {
        ChangeWatcher(self.0.watch_changes().into())
    }

    /// Like `watchChanges`, but ignores entries that do not involve this account.
    pub fn watch_own_changes(&self) -> ChangeWatcher {
        ChangeWatcher(self.0.watch_own_changes().into())
    }

    /// Returns the Merkle root of the first `length` entries, which is the same at every member.
    pub fn get_log_head_at(&self, length: u64) -> Result<LogHead> {
        self.read_engine(|engine| engine.get_log_head_at(length))
    }

    /// Lists one proof file for each key that signed conflicting events.
    pub fn list_fork_proofs(&self) -> Result<Vec<ForkProofView>> {
        self.read_engine(|engine| Ok(engine.list_fork_proofs()))
    }

    /// Returns the proof file behind the fault `conflicting_certificates`.
    pub fn export_conflict_proof(&self) -> Result<Option<String>> {
        self.read_engine(Engine::export_conflict_proof)
    }

    /// Returns the proof file of the final entry at `position`. A member's includes the balances of the active accounts.
    pub fn export_receipt(&self, position: u64) -> Result<String> {
        self.0.export_receipt(position).map_err(convert_error)
    }

    /// Returns the statement of every final entry. It needs no quorum.
    pub fn export_statement(&self) -> Result<StatementView> {
        self.update_engine(Engine::export_statement)
    }

    /// Records that the file of `statement` is written, so that staff can delete a stall whose sales it holds.
    pub fn record_saved_statement(&self, statement: StatementView) {
        self.0.record_saved_statement(&statement);
    }

    /// Gives notice of sleep to this group only, for example on walking away from a stall.
    pub fn start_sleep(&self) -> Result<()> {
        self.0.sleep().map_err(convert_error)
    }

    /// Wakes this group only. At a visited stall, it asks for refunds and missing results.
    pub fn end_sleep(&self) -> Result<()> {
        self.0.wake().map_err(convert_error)
    }

    /// Starts closing the account, after its pending submissions, or cancels a join that the group has not answered.
    pub fn leave_group(&self) -> Result<()> {
        self.0.leave().map_err(convert_error)
    }

    /// Returns the group's diagnostic counters and gauges.
    pub fn get_metrics(&self) -> Result<Metrics> {
        self.read_engine(|engine| Ok(engine.get_metrics()))
    }
}

impl HuddleGroup {
    fn read_engine<T>(&self, query: impl FnOnce(&Engine) -> huddle_engine::Result<T>) -> Result<T> {
        self.0.read(|engine, _| query(engine)).map_err(convert_error)
    }

    fn update_engine<T>(&self, command: impl FnOnce(&mut Engine, Instant) -> huddle_engine::Result<T>) -> Result<T> {
        self.0.update(command).map_err(convert_error)
    }
}

/// Final entries in log order, each exactly once. To resume, subscribe with the last processed position plus 1.
#[derive(uniffi::Object)]
pub struct EntrySubscription(Mutex<Subscription>);

#[uniffi::export]
impl EntrySubscription {
    /// Waits for the next entry. A `timeout` loses none. A cancelled call may have consumed one, so subscribe again after
    /// cancelling.
    #[uniffi::method(default(timeout_ms = None))]
    pub async fn read_next_entry(&self, timeout_ms: Option<u32>) -> Result<EntryView> {
        wait_with_timeout(timeout_ms, async { self.0.lock().await.next_entry().await }).await
    }
}

/// Signals when to redraw. Create it before the first query, so that no change is missed.
#[derive(uniffi::Object)]
pub struct ChangeWatcher(pub(crate) Mutex<watch::Receiver<()>>);

#[uniffi::export]
impl ChangeWatcher {
    /// Waits for a change since the previous call. Stopping the node counts as one; the group's queries then fail.
    /// Returns false if there was none within `timeout_ms`.
    #[uniffi::method(default(timeout_ms = None))]
    pub async fn wait_for_change(&self, timeout_ms: Option<u32>) -> bool {
        // `changed` fails once the node and every handle to the group are gone, which is a change too.
        wait_with_timeout(timeout_ms, async { Ok(self.0.lock().await.changed().await) }).await.is_ok()
    }
}
