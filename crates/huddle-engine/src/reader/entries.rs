//! Describes log records to clients.

use huddle_store::Result as StoreResult;
use huddle_types::{
    AccountId, Amount, CarriedAction, EntryRecord, LogRecord, Operation, Position, Purpose, RecordBody, RemovalReason,
    SaleTerms, Transfer,
};

use super::GroupReader;
use crate::{AccountLabel, EntryKind, EntryResult, EntryView, ExpenseView, SubmissionId, format_order_number};

fn get_removal_code(reason: RemovalReason) -> &'static str {
    match reason {
        RemovalReason::Suspended => "suspended",
        RemovalReason::Silent => "silent",
        RemovalReason::Replaced => "replaced",
        RemovalReason::Left => "left",
        RemovalReason::Expelled => "expelled",
    }
}

fn get_kind(body: &RecordBody) -> EntryKind {
    match body {
        RecordBody::Entry(entry) => match entry.operation {
            Operation::Transfer(_)
            | Operation::Purchase(_)
            | Operation::PurchaseRefund(_)
            | Operation::SaleRefund(_) => EntryKind::Transfer,
            Operation::Deposit(_) => EntryKind::Deposit,
            Operation::Join(_) => EntryKind::Join,
            Operation::Resume { .. } => EntryKind::Resume,
            Operation::Suspend => EntryKind::Suspend,
            Operation::Leave => EntryKind::Leave,
            Operation::AppointHost(_) => EntryKind::AppointHost,
            Operation::Request(_) | Operation::Split(_) | Operation::Expense(_) => EntryKind::Request,
            Operation::Carried(ref carried) if carried.as_link().is_some() => EntryKind::Link,
            Operation::Carried(_) => EntryKind::Carried,
            Operation::CancelRequest(_) => EntryKind::CancelRequest,
            Operation::Dissolve | Operation::VoteToDissolve => EntryKind::Dissolve,
            Operation::Barrier { .. } => EntryKind::Barrier,
            Operation::Void { .. } => EntryKind::Void,
        },
        RecordBody::Sale(_) => EntryKind::Transfer,
        RecordBody::Funded { .. } => EntryKind::Funded,
        RecordBody::Left { .. } => EntryKind::Left,
        RecordBody::VoterAdded { .. } => EntryKind::VoterAdded,
        RecordBody::VoterRemoved { .. } => EntryKind::VoterRemoved,
        RecordBody::Expelled { .. } => EntryKind::Expel,
        RecordBody::TicketBlocked(_) | RecordBody::TicketRevoked(_) => EntryKind::TicketBlocked,
        RecordBody::Returned { .. } => EntryKind::Returned,
        RecordBody::ShareCancelled { is_withdrawal: true, .. } => EntryKind::ShareWithdrawn,
        RecordBody::ShareCancelled { is_withdrawal: false, .. } => EntryKind::ShareDeclined,
        RecordBody::Archived(_) => EntryKind::Archived,
        RecordBody::Revived(_) => EntryKind::Revived,
        RecordBody::Dissolved => EntryKind::Dissolved,
        RecordBody::RefundFunded { .. } => EntryKind::RefundFunded,
        RecordBody::HostAppointed(_) => EntryKind::HostAppointed,
    }
}

/// Returns the earlier record that `record` refers to.
fn get_purpose(record: &LogRecord) -> Purpose {
    match &record.body {
        RecordBody::ShareCancelled { request, .. }
        | RecordBody::Entry(EntryRecord { operation: Operation::CancelRequest(request), .. }) => {
            Purpose::Request(*request)
        }
        RecordBody::Entry(EntryRecord { operation: Operation::SaleRefund(refund), .. }) => {
            Purpose::Refund(refund.position)
        }
        RecordBody::Entry(entry) => entry.operation.as_transfer().map_or(Purpose::Payment, Transfer::get_purpose),
        _ => Purpose::Payment,
    }
}

/// Returns the id of the group that `record` links, or of the expense that it cancels without a position.
fn find_carried_subject(record: &LogRecord) -> Option<String> {
    let Operation::Carried(carried) = &record.as_entry()?.operation else { return None };
    let expense_id = (carried.action == CarriedAction::Cancel).then(|| ExpenseView::compute_id(&carried.origin));
    carried.as_link().map(|(group, _)| group.to_string()).or(expense_id)
}

/// A customer without an account is known by its name and the key of its first ticket or top-up.
fn build_customer_label(terms: Option<&SaleTerms>) -> AccountLabel {
    AccountLabel {
        id: AccountLabel::NO_ACCOUNT,
        key: terms.and_then(|terms| Some(*terms.draws.first()?.source.get_key())),
        name: terms.map(|terms| terms.get_customer_name().to_string()).unwrap_or_default(),
    }
}

impl GroupReader<'_> {
    pub fn build_entry_view(
        &self,
        position: Position,
        record: &LogRecord,
        submission_id: Option<SubmissionId>,
    ) -> StoreResult<EntryView> {
        let (counterparty, amount, reference) = match &record.body {
            RecordBody::Entry(entry) => self.describe_operation(&entry.operation),
            RecordBody::Sale(sale) => {
                let terms = &sale.request.terms;
                (self.node.ledger.genesis().get_takings_account(), Some(terms.get_amount()), terms.memo.as_str())
            }
            RecordBody::ShareCancelled { counterparty, amount, .. } => (Some(*counterparty), Some(*amount), ""),
            RecordBody::Funded { amount, .. } | RecordBody::Returned { amount, .. } => (None, Some(*amount), ""),
            RecordBody::RefundFunded { host, amount, .. } => (Some(*host), Some(*amount), ""),
            _ => (None, None, ""),
        };
        let rejection = record.get_rejection();
        let reason = match record.body {
            RecordBody::VoterRemoved { reason, .. } => Some(get_removal_code(reason)),
            _ => rejection.map(|rejection| rejection.get_code()),
        };
        let purpose = get_purpose(record);
        let account = match &record.body {
            RecordBody::Sale(sale) => Some(build_customer_label(Some(&sale.request.terms))),
            RecordBody::ShareCancelled { sender, .. } => Some(self.node.get_account_label(*sender)?),
            _ => record.get_involved_accounts().first().map(|&id| self.node.get_account_label(id)).transpose()?,
        };
        let counterparty = match record.as_entry().and_then(|entry| entry.operation.as_sale_refund()) {
            Some(refund) => {
                let refunded = self.node.store.get_record(refund.position)?;
                let sale = refunded.as_ref().and_then(LogRecord::as_sale_record);
                Some(build_customer_label(sale.map(|sale| &sale.request.terms)))
            }
            None => counterparty.map(|id| self.node.get_account_label(id)).transpose()?,
        };
        Ok(EntryView {
            position,
            unix_time_ms: record.get_time_ms(self.node.ledger.genesis()),
            kind: get_kind(&record.body),
            account,
            counterparty,
            amount,
            reference: find_carried_subject(record).unwrap_or_else(|| reference.to_owned()),
            order_number: self.find_sale_position(position, record)?.map(|position| {
                let ledger = self.node.ledger;
                format_order_number(position, ledger.genesis().get_failover_origin().map(|_| *ledger.group()))
            }),
            refunded_position: if let Purpose::Refund(position) = purpose { Some(position) } else { None },
            refunded_amount: self.node.find_refunded_amount(position, record)?,
            late_sale: self.build_late_sale_view(position),
            request_position: if let Purpose::Request(position) = purpose { Some(position) } else { None },
            result: if rejection.is_some() { EntryResult::Rejected } else { EntryResult::Applied },
            reason: reason.map(str::to_owned),
            submission_id,
        })
    }

    /// Returns the position of the sale that `record`, at `position`, is or refunds.
    fn find_sale_position(&self, position: Position, record: &LogRecord) -> StoreResult<Option<Position>> {
        let genesis = self.node.ledger.genesis();
        let (Some(takings), Some(entry), Purpose::Refund(payment)) =
            (genesis.get_takings_account(), record.as_entry(), get_purpose(record))
        else {
            return Ok(record.is_sale(genesis).then_some(position));
        };
        if entry.account == takings || entry.operation.as_sale_refund().is_some() {
            return Ok(Some(payment));
        }
        // No record follows a rejected refund, so only its own content gives the same answer before and after backfill.
        if entry.rejection.is_some() {
            return Ok((entry.operation.get_refunded_terms().is_some()
                || !entry.operation.get_refunded_draws().is_empty())
            .then_some(payment));
        }
        if self.node.ledger.find_host_key(entry.account).is_none() {
            return Ok(None);
        }
        // Another host refunds sales, which the takings fund in the next record, and payments to its own account.
        let is_sale = if let Some(refunded) = self.node.store.get_record(payment)? {
            refunded.is_sale(genesis)
        } else if let Some(next) = self.node.store.get_record(position + 1)? {
            matches!(next.body, RecordBody::RefundFunded { .. })
        } else {
            // The till's history has every sale.
            self.node.own_account != Some(takings) || payment >= self.node.store.get_history_length()
        };
        Ok(is_sale.then_some(payment))
    }

    /// Returns the counterparty, amount and reference of `operation`.
    fn describe_operation<'a>(&self, operation: &'a Operation) -> (Option<AccountId>, Option<Amount>, &'a str) {
        if let Some(transfer) = operation.as_transfer() {
            return (Some(transfer.payee), Some(transfer.amount), transfer.get_memo());
        }
        match operation {
            Operation::Deposit(deposit) => (self.node.ledger.find_account_id(&deposit.payee), Some(deposit.amount), ""),
            Operation::SaleRefund(refund) => (None, Some(refund.amount), refund.memo.as_str()),
            Operation::AppointHost(host) => (Some(*host), None, ""),
            Operation::Carried(entry) if entry.as_link().is_none() => {
                let (amount, memo) = crate::debts::describe_carried_entry(entry);
                (None, amount, memo)
            }
            Operation::Expense(expense) => {
                let (request, total) = (&expense.split.request, expense.split.total);
                let guest_amounts = expense.guest_shares.iter().map(|share| share.amount);
                let recipient = request.shares.first().filter(|share| share.amount == total);
                let amount = guest_amounts.fold(request.sum_shares(), Amount::saturating_add);
                (recipient.map(|share| share.debtor), Some(amount), request.memo.as_str())
            }
            _ => operation
                .as_request()
                .map_or((None, None, ""), |request| (None, Some(request.sum_shares()), request.memo.as_str())),
        }
    }
}
