//! Describes the stored visits and purchases to clients.

use std::collections::BTreeMap;

use huddle_engine::{
    AccountLabel, Balance, CustomerBalance, CustomerSummary, EntryKind, EntryPage, EntryResult, EntryView,
    Error as EngineError, HeldTicket, LogHead, MemberState, MemberView, NextAction, PageQuery, Phase, PurchasePage,
    PurchaseState, PurchaseView, Request, StallView, Status, SubmissionId, SubmissionState, SubmissionView,
    TicketStore, WaitReason, format_order_number,
};
use huddle_types::{
    Amount, Genesis, GroupId, Hash, PaymentSource, Position, Rejection, SaleId, SaleReceipt, SaleResult, SecretKey,
};

use super::funds::Funds;
use super::records::{Progress, PurchaseRecord, TopUpRecord, VisitRecord, VisitState};
use super::steps::find_source_key;
use super::tables::{CustomerTables, StallPurchases};
use crate::context::Context;
use crate::error::Result;

/// The queries on one visited stall.
pub(crate) struct VisitReader<'a> {
    pub(super) group_id: GroupId,
    pub(super) visit: &'a VisitRecord,
    pub(super) purchases: &'a StallPurchases,
    pub(super) tables: &'a CustomerTables,
    pub(super) tickets: &'a [HeldTicket],
    pub(super) device_key: &'a SecretKey,
    pub(super) is_stall_heard: bool,
    pub(super) is_refreshing: bool,
    pub(super) is_refreshed: bool,
    /// Whether another device of the key may have made purchases here.
    pub(super) may_lack_purchases: bool,
}

/// A cursor holds a sequence, and above these bits how many purchases of that sequence are yet to be listed. Two devices of one
/// key assign the same sequences.
const CURSOR_SEQUENCE_BITS: u32 = 40;
const NEVER_ORDERED_MESSAGE: &str = "the stall was closed first; nothing was paid";

/// Returns why `record` is not paid.
fn get_reason(record: &PurchaseRecord) -> Option<String> {
    let reason = match (record.get_withdrawal_reason(), record.get_result()) {
        (Some(reason), _) => reason.get_code(),
        (_, Some(SaleResult::NeverOrdered)) => "never_ordered",
        _ => record.get_outcome()?.1?.get_code(),
    };
    Some(reason.to_owned())
}

fn get_order_number(group_id: GroupId, visit: &VisitRecord, record: &PurchaseRecord) -> Option<String> {
    let (position, _) = record.get_outcome().filter(|(_, rejection)| rejection.is_none())?;
    Some(format_order_number(position, visit.code.genesis.get_failover_origin().map(|_| group_id)))
}

/// Returns when `record` got its result or was withdrawn, or else when it was submitted.
fn get_time_ms(record: &PurchaseRecord) -> u64 {
    match record.progress {
        Progress::Withdrawn { at_ms, .. } | Progress::Answered { at_ms, .. } => at_ms,
        Progress::Unsigned | Progress::Signed { .. } | Progress::Moved(_) => record.submitted_ms,
    }
}

fn build_pending_view(id: &SubmissionId, request: Request) -> SubmissionView {
    SubmissionView {
        id: id.clone(),
        request,
        state: SubmissionState::Pending,
        is_withdrawn: false,
        position: None,
        reason: None,
        failed_at_ms: None,
        failed_at_log_length: None,
        failure_message: None,
        waiting_for: None,
        failover_group_id: None,
    }
}

fn build_top_up_view(record: &TopUpRecord) -> SubmissionView {
    let view = build_pending_view(&record.id, Request::TopUp { top_up: record.top_up.clone() });
    match record.get_refusal() {
        Some(reason) => SubmissionView {
            state: SubmissionState::Failed,
            reason: Some(reason.get_code().to_owned()),
            failure_message: Some(reason.to_string()),
            ..view
        },
        None if record.is_confirmed => SubmissionView { state: SubmissionState::Applied, ..view },
        None => SubmissionView { waiting_for: Some(WaitReason::GroupResponse), ..view },
    }
}

impl VisitReader<'_> {
    /// Returns whether the stall `group_id` has the submission `id`, and fails if that is not `request`.
    pub(super) fn check_repetition(
        context: &Context,
        group_id: GroupId,
        id: &SubmissionId,
        request: &Request,
    ) -> Result<bool> {
        let tables = context.store.lock_tables();
        let purchases = tables.customer.get_purchases(group_id);
        let stored = (purchases.by_id.get(id).map(|record| record.order.request.clone()))
            .or_else(|| Some(build_top_up_view(purchases.find_top_up(id)?).request));
        match stored {
            Some(stored) if stored != *request => Err(EngineError::SubmissionIdConflict(id.clone()).into()),
            stored => Ok(stored.is_some()),
        }
    }

    pub fn get_visit(&self) -> &VisitRecord {
        self.visit
    }

    fn get_genesis(&self) -> &Genesis {
        &self.visit.code.genesis
    }

    pub fn get_phase(&self) -> Phase {
        match self.visit.state {
            VisitState::Open => Phase::Following,
            VisitState::Dissolved => Phase::Dissolved,
            VisitState::Left | VisitState::Deleted => Phase::Left,
        }
    }

    /// Returns the position after that of the last purchase.
    pub fn get_history_end(&self) -> Position {
        self.purchases.by_position.last_key_value().map_or(0, |(position, _)| position + 1)
    }

    pub fn get_status(&self) -> Status {
        let (genesis, roster) = (self.get_genesis(), self.visit.roster.as_ref());
        let voters = roster.map_or_else(|| vec![genesis.founder], |roster| roster.get_voters().as_slice().to_vec());
        let quorum = huddle_types::get_quorum(voters.len()) as u32;
        let pending_count = self.list_pending_submissions().len() as u32;
        Status {
            continuation: None,
            group_id: self.group_id,
            key: self.device_key.get_public_key(),
            settings: genesis.into(),
            stall: StallView::from_genesis(genesis),
            phase: self.get_phase(),
            is_customer: true,
            is_visit: true,
            holds_only_copy: false,
            fault: None,
            is_current: true,
            epoch: roster.map_or(self.visit.code.epoch, |roster| roster.get_epoch()).into(),
            height: 0,
            log_head: LogHead { length: self.get_history_end(), root: Hash::ZERO },
            missing_entry_count: 0,
            is_restoring_log: false,
            has_unconfirmed_copy: false,
            new_id_prefix: None,
            voter_count: voters.len() as u32,
            tolerated_fault_count: voters.len().saturating_sub(1) as u32 / 3,
            needed_voter_count: if pending_count > 0 && !self.is_stall_heard { quorum } else { 0 },
            voters,
            quorum,
            missing_voters: Vec::new(),
            store_notice: None,
            is_offline: false,
            withdrawn_request: None,
            join_refusal: None,
            pending_count,
        }
    }

    /// The balance is what is left of the top-ups. The tickets' value is not part of it.
    pub fn get_balance(&self) -> Balance {
        let remaining = Funds::new(self.get_genesis(), self.tables, &[]).sum_top_ups();
        let top_up_uses =
            self.purchases.source_uses.iter().filter(|(source, _)| matches!(source, PaymentSource::TopUp { .. }));
        let held: Amount = top_up_uses.map(|(_, used)| used.held).sum();
        let is_refused_as_closed =
            self.purchases.top_ups.values().any(|each| each.get_refusal() == Some(Rejection::Dissolved));
        // A purchase that has moved to a failover stall has its id at both. One that has ended here may be another one there.
        let is_continued = |own: &PurchaseRecord| own.is_open() || matches!(own.progress, Progress::Moved(_));
        let mut open_purchases = self.tables.iter_open_at_vendor(self.get_genesis());
        let is_unanswered = open_purchases.any(|(_, record)| {
            record.is_unanswered() && self.purchases.by_id.get(&record.id).is_some_and(is_continued)
        });
        let is_refund_possible = self.purchases.has_refundable_value() || !self.purchases.top_ups.is_empty();
        Balance {
            final_balance: (remaining + held) as i64,
            pending_outgoing: self.purchases.iter_open().map(|record| record.order.amount).sum(),
            spendable: if self.visit.state == VisitState::Dissolved || is_refused_as_closed { 0 } else { remaining },
            is_current: !is_unanswered && (self.is_refreshed || !is_refund_possible),
            is_refreshing: self.is_refreshing || self.is_refreshed && is_unanswered,
        }
    }

    /// Returns whether each purchase of the key at this stall is stored, and is answered if it is signed.
    pub fn has_all_results(&self) -> bool {
        !self.may_lack_purchases && self.purchases.iter_unanswered().next().is_none()
    }

    /// Lists the position and the refunds of each sale that a top-up has paid, or returns `None` if there may be another.
    pub fn list_top_up_sales(&self) -> Option<Vec<(Position, Amount)>> {
        if self.purchases.top_ups.is_empty() {
            return Some(Vec::new());
        }
        let is_top_up_draw = |draw: &huddle_types::SaleDraw| matches!(draw.source, PaymentSource::TopUp { .. });
        let find_sale = |record: &PurchaseRecord| {
            record.get_request().filter(|request| request.terms.draws.iter().any(is_top_up_draw))?;
            Some((record.get_outcome()?.0, record.get_refunded_amount()?))
        };
        self.has_all_results().then(|| self.purchases.by_id.values().filter_map(find_sale).collect())
    }

    /// Returns the only account that a customer knows, without its balance.
    pub fn list_members(&self) -> Vec<MemberView> {
        let AccountLabel { id, name, .. } = self.build_till_label();
        let (key, state) = (self.get_genesis().founder, MemberState::Voter);
        vec![MemberView { id, key, name, state, is_host: true, has_dissolve_vote: false, is_asleep: false, balance: 0 }]
    }

    fn build_till_label(&self) -> AccountLabel {
        let genesis = self.get_genesis();
        AccountLabel { id: 0, key: Some(genesis.founder), name: genesis.founder_name.to_string() }
    }

    fn build_submission_view(&self, own_record: &PurchaseRecord) -> SubmissionView {
        let (group_id, record) = self.tables.resolve_purchase(self.group_id, own_record);
        let (outcome, reason) = (record.get_outcome(), get_reason(record));
        SubmissionView {
            state: match (outcome, record.get_result()) {
                (Some((_, None)), _) => SubmissionState::Applied,
                (Some(_), _) => SubmissionState::Rejected,
                (None, Some(SaleResult::NeverOrdered)) => SubmissionState::Failed,
                (None, _) => SubmissionState::Pending,
            },
            is_withdrawn: record.get_withdrawal_reason().is_some(),
            position: outcome.map(|(position, _)| position),
            failed_at_ms: (outcome.is_none() && reason.is_some()).then(|| get_time_ms(record)),
            failure_message: (record.get_result() == Some(SaleResult::NeverOrdered))
                .then(|| NEVER_ORDERED_MESSAGE.to_owned()),
            waiting_for: (record.progress == Progress::Unsigned).then_some(WaitReason::GroupResponse),
            reason,
            failover_group_id: (group_id != self.group_id).then_some(group_id),
            ..build_pending_view(&record.id, own_record.order.request.clone())
        }
    }

    pub fn find_submission(&self, id: &SubmissionId) -> Option<SubmissionView> {
        let purchase = self.purchases.by_id.get(id).map(|record| self.build_submission_view(record));
        purchase.or_else(|| self.purchases.find_top_up(id).map(build_top_up_view))
    }

    pub fn list_pending_submissions(&self) -> Vec<SubmissionView> {
        let top_ups = self.purchases.top_ups.values().map(build_top_up_view).filter(SubmissionView::is_in_progress);
        top_ups.chain(self.purchases.iter_open().map(|record| self.build_submission_view(record))).collect()
    }

    /// Lists the purchases that satisfy `is_selected`, oldest first.
    pub fn list_submissions(&self, is_selected: fn(&SubmissionView) -> bool) -> Vec<SubmissionView> {
        let mut records = Vec::from_iter(self.purchases.by_id.values());
        records.sort_by_key(|record| record.sequence);
        records.into_iter().map(|record| self.build_submission_view(record)).filter(is_selected).collect()
    }

    /// Reads the purchases that have a position. With `is_resumable`, an ascending read stops where an unanswered request may
    /// still get one, so that a later read from its cursor skips none.
    pub fn read_history(&self, query: PageQuery, is_resumable: bool) -> Result<EntryPage> {
        query.check_limit()?;
        let by_position = &self.purchases.by_position;
        let positions: Vec<_> = if query.is_descending {
            by_position.range(..query.cursor).rev().take(query.limit).collect()
        } else {
            let end = self.purchases.iter_open().filter_map(|record| match record.progress {
                Progress::Signed { min_position, .. } if is_resumable => Some(min_position),
                _ => None,
            });
            let end = end.min().unwrap_or(Position::MAX).max(query.cursor);
            by_position.range(query.cursor..end).take(query.limit).collect()
        };
        Ok(EntryPage {
            next_cursor: positions
                .last()
                .map_or(query.cursor, |&(position, _)| position + u64::from(!query.is_descending)),
            entries: positions
                .into_iter()
                .map(|(&position, id)| self.build_entry(position, &self.purchases.by_id[id]))
                .collect(),
            is_current: self.get_balance().is_current && !self.may_lack_purchases,
        })
    }

    /// Like [`Self::read_history`], but fails if another device of the key may have made a purchase here. No stall lists
    /// a customer's purchases, so a retry cannot succeed.
    pub fn read_whole_history(&self, query: PageQuery) -> Result<EntryPage> {
        if self.may_lack_purchases {
            Err(crate::Error::PurchasesOfOtherDevice)
        } else {
            self.read_history(query, false)
        }
    }

    /// Lists each unanswered purchase with the id of its request and the lowest position that it can get.
    pub fn list_unanswered_requests(&self) -> Vec<(SubmissionId, SaleId, Position)> {
        let describe_request = |record: &PurchaseRecord| {
            let Progress::Signed { request, min_position } = &record.progress else { return None };
            Some((record.id.clone(), request.terms.compute_sale_id(&self.group_id), *min_position))
        };
        self.purchases.iter_open().filter_map(describe_request).collect()
    }

    /// Returns the entry of the purchase `id` with the `result` that the device's own ledger has for its request.
    pub fn build_ledger_entry(&self, id: &SubmissionId, result: SaleResult) -> Option<EntryView> {
        let record = PurchaseRecord { foreign_result: Some(result), ..self.purchases.by_id.get(id)?.clone() };
        Some(self.build_entry(record.get_outcome()?.0, &record))
    }

    fn build_entry(&self, position: Position, record: &PurchaseRecord) -> EntryView {
        let (key, reason) = (Some(self.device_key.get_public_key()), get_reason(record));
        EntryView {
            position,
            unix_time_ms: get_time_ms(record),
            kind: EntryKind::Transfer,
            account: Some(AccountLabel { id: AccountLabel::NO_ACCOUNT, key, name: record.order.name.to_string() }),
            counterparty: Some(self.build_till_label()),
            amount: Some(record.order.amount),
            reference: record.order.memo.to_string(),
            order_number: get_order_number(self.group_id, self.get_visit(), record),
            refunded_position: None,
            refunded_amount: record.get_refunded_amount(),
            late_sale: None,
            request_position: None,
            result: if reason.is_some() { EntryResult::Rejected } else { EntryResult::Applied },
            reason,
            submission_id: Some(record.id.clone()),
        }
    }

    /// Returns the receipt of the purchase at `position`.
    pub fn find_receipt(&self, position: Position) -> Option<SaleReceipt> {
        self.endorse_receipt(&self.purchases.by_id[self.purchases.by_position.get(&position)?])
    }

    /// Lists the receipts of all answered purchases, or with `is_returned_only` those that prove returned value.
    pub fn list_receipts(&self, is_returned_only: bool) -> Vec<SaleReceipt> {
        let records =
            self.purchases.by_id.values().filter(|record| !is_returned_only || record.get_returned_amount() > 0);
        records.filter_map(|record| self.endorse_receipt(record)).collect()
    }

    fn endorse_receipt(&self, record: &PurchaseRecord) -> Option<SaleReceipt> {
        let Progress::Answered { receipt, .. } = &record.progress else { return None };
        let key = receipt
            .request
            .terms
            .draws
            .iter()
            .find_map(|draw| find_source_key(&draw.source, self.device_key, self.tickets));
        Some(key.iter().fold(receipt.to_receipt(), SaleReceipt::endorse))
    }
}

fn build_purchase_view(
    tables: &CustomerTables,
    group_id: GroupId,
    visit: &VisitRecord,
    record: &PurchaseRecord,
) -> PurchaseView {
    let genesis = &visit.code.genesis;
    PurchaseView {
        id: record.id.clone(),
        group_id,
        stall_name: genesis.name.to_string(),
        vendor: genesis.extension.vendor.as_ref().map(|proof| proof.key),
        currency: genesis.currency.code().to_owned(),
        decimal_places: genesis.currency.minor_digits(),
        amount: record.order.amount,
        reference: record.order.memo.to_string(),
        unix_time_ms: get_time_ms(record),
        state: match record.progress {
            Progress::Unsigned | Progress::Moved(_) => PurchaseState::Waiting,
            Progress::Signed { .. } => PurchaseState::Unanswered,
            _ if record.get_withdrawal_reason().is_some() => PurchaseState::Withdrawn,
            _ if record.may_be_paid() => PurchaseState::Paid,
            _ => PurchaseState::NotPaid,
        },
        position: record.get_outcome().map(|(position, _)| position),
        order_number: get_order_number(group_id, visit, record),
        refunded_amount: record.get_refunded_amount().unwrap_or(0),
        reason: get_reason(record),
        customer_key: record.get_request().and_then(|request| Some(*request.terms.draws.first()?.source.get_key())),
        is_left: record.is_left,
        duplicate_of: tables.find_original(group_id, record).map(|original| original.id.clone()),
    }
}

/// Reads up to `limit` purchases before `cursor`, newest first, at `group_id` or else at every stall, including deleted ones.
pub(crate) fn list_purchases(
    context: &Context,
    group_id: Option<GroupId>,
    cursor: u64,
    limit: usize,
) -> Result<PurchasePage> {
    PageQuery { cursor, limit, is_descending: true }.check_limit()?;
    let tables = context.store.lock_tables();
    let mut page = PurchasePage { purchases: Vec::new(), next_cursor: cursor };
    let (max_sequence, unlisted_count) = (cursor & ((1 << CURSOR_SEQUENCE_BITS) - 1), cursor >> CURSOR_SEQUENCE_BITS);
    let resolve_purchase = |(stall_id, record): (GroupId, &'_ PurchaseRecord)| {
        // A purchase that has moved is listed at both stalls, and once in the list of all.
        let is_selected = group_id.map_or(!matches!(record.progress, Progress::Moved(_)), |id| id == stall_id);
        let (stall_id, resolved) = tables.customer.resolve_purchase(stall_id, record);
        let visit = tables.customer.visits.get(&stall_id).filter(|_| is_selected)?;
        Some((record.sequence, build_purchase_view(&tables.customer, stall_id, visit, resolved)))
    };
    let mut purchases = tables.customer.iter_latest_purchases(max_sequence).filter_map(resolve_purchase).peekable();
    while page.purchases.len() < limit
        && let Some(&(sequence, _)) = purchases.peek()
    {
        let mut views = Vec::from_iter(std::iter::from_fn(|| Some(purchases.next_if(|each| each.0 == sequence)?.1)));
        if sequence == max_sequence {
            views.drain(..views.len().saturating_sub(unlisted_count as usize));
        }
        page.purchases.extend(views.drain(..views.len().min(limit - page.purchases.len())));
        page.next_cursor = sequence | (views.len() as u64) << CURSOR_SEQUENCE_BITS;
    }
    Ok(page)
}

/// Returns the device's money and what its user should do next. `member_purchases` are pending at the stalls that it has joined.
pub(crate) fn build_summary(context: &Context, member_purchases: Vec<PurchaseView>) -> Result<CustomerSummary> {
    context.tickets.check_available()?;
    let tickets = context.tickets.list_tickets();
    let tables = context.store.lock_tables();
    let mut open_purchases = Vec::new();
    for &group_id in &tables.customer.open_stalls {
        let Some(visit) = tables.customer.visits.get(&group_id) else { continue };
        let records = tables.customer.get_purchases(group_id).iter_open();
        open_purchases.extend(records.map(|record| {
            (record.sequence, visit.state, build_purchase_view(&tables.customer, group_id, visit, record))
        }));
    }
    open_purchases.extend(member_purchases.into_iter().map(|view| (0, VisitState::Open, view)));
    open_purchases.sort_by_key(|(sequence, _, view)| (*sequence, view.unix_time_ms));
    let mut sums = BTreeMap::<_, (Amount, Amount, Amount)>::new();
    for held in &tickets {
        let currency = &held.bearer.ticket.currency;
        let (spendable, ..) = sums.entry((currency.code().to_owned(), currency.minor_digits())).or_default();
        *spendable = spendable.saturating_add(if held.is_unconfirmed { 0 } else { held.get_remaining_value() });
    }
    for (.., view) in open_purchases.iter().filter(|(.., view)| view.state == PurchaseState::Unanswered) {
        sums.entry((view.currency.clone(), view.decimal_places)).or_default().1 += view.amount;
    }
    for (&group_id, visit) in tables.customer.visits.iter().filter(|(_, visit)| visit.state != VisitState::Dissolved) {
        let (top_ups, genesis) = (&tables.customer.get_purchases(group_id).top_ups, &visit.code.genesis);
        if !top_ups.is_empty() && top_ups.values().all(|record| record.get_refusal() != Some(Rejection::Dissolved)) {
            let (.., sum) =
                sums.entry((genesis.currency.code().to_owned(), genesis.currency.minor_digits())).or_default();
            *sum = sum.saturating_add(Funds::new(genesis, &tables.customer, &[]).sum_top_ups());
        }
    }
    let purchase = open_purchases
        .into_iter()
        .rfind(|(_, state, view)| *state != VisitState::Dissolved && !view.is_left)
        .map(|(.., view)| view);
    let next_action = if purchase.is_some() {
        NextAction::StayNearStall
    } else if sums.values().any(|&(spendable, _, top_ups)| spendable > 0 || top_ups > 0) {
        NextAction::ScanStall
    } else if tickets.iter().any(|held| held.is_unconfirmed && held.get_remaining_value() > 0) {
        NextAction::ConfirmUpgrade
    } else if tickets.iter().any(|held| held.is_unverified && !held.is_blocked) {
        NextAction::ReplaceTicket
    } else {
        NextAction::AddTicket
    };
    let build_balance = |((currency, decimal_places), (spendable, held, top_ups))| CustomerBalance {
        currency,
        decimal_places,
        spendable,
        held,
        top_ups,
    };
    Ok(CustomerSummary { balances: sums.into_iter().map(build_balance).collect(), next_action, purchase })
}
