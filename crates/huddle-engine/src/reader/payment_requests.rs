//! Describes payment requests and split expenses, with the state of each share.

use std::collections::BTreeMap;

use huddle_ledger::OpenRequest;
use huddle_store::Direction;
use huddle_types::{AccountId, EntryOrigin, LogRecord, Operation, Position, Purpose, RecordBody, Share};

use super::GroupReader;
use crate::node_view::NodeView;
use crate::{Error, ExpenseShareView, ExpenseView, PartyLabel, PaymentRequestView, Result, ShareState, ShareView};

pub(super) const PAGE_LENGTH: usize = 1024;
/// Bounds the time for which one call searches the log for the answers of other accounts.
const MAX_PAGE_COUNT: usize = 32;

/// Returns how `record` closes shares of the request of `payee` at `position`: the debtor, or `None` for every open
/// share, and the new state.
fn find_answer(record: &LogRecord, position: Position, payee: AccountId) -> Option<(Option<AccountId>, ShareState)> {
    let cancel =
        |sender| if sender == payee { (None, ShareState::Withdrawn) } else { (Some(sender), ShareState::Declined) };
    match &record.body {
        RecordBody::ShareCancelled { request, counterparty, is_withdrawal: true, .. } if *request == position => {
            Some((Some(*counterparty), ShareState::Withdrawn))
        }
        RecordBody::ShareCancelled { request, sender, .. } if *request == position => Some(cancel(*sender)),
        RecordBody::Entry(entry)
            if entry.rejection.is_none() && entry.operation == Operation::CancelRequest(position) =>
        {
            Some(cancel(entry.account))
        }
        _ => (record.as_applied_transfer())
            .filter(|(_, transfer)| transfer.get_purpose() == Purpose::Request(position))
            .map(|(debtor, _)| (Some(debtor), ShareState::Paid)),
    }
}

pub(crate) fn describe_open_request(
    node: NodeView,
    position: Position,
    open: &OpenRequest,
) -> Result<PaymentRequestView> {
    let record = node.store.get_record(position)?;
    let expense = record.as_ref().and_then(LogRecord::as_entry).and_then(|entry| match &entry.operation {
        Operation::Expense(expense) => Some(expense),
        _ => None,
    });
    let guest_shares = expense.iter().flat_map(|expense| &expense.guest_shares).map(|share| ExpenseShareView {
        debtor: PartyLabel { key: None, name: share.name.to_string() },
        amount: share.amount,
    });
    let payee = node.get_account_label(open.payee)?;
    let origin = (record.as_ref().and_then(LogRecord::as_entry).filter(|_| expense.is_some()).zip(payee.key))
        .map(|(entry, author)| EntryOrigin { group: *node.ledger.group(), author, tag: entry.tag });
    Ok(PaymentRequestView {
        expense_id: origin.as_ref().map(ExpenseView::compute_id),
        is_expense: expense.is_some() || node.ledger.is_open_expense(position),
        guest_shares: guest_shares.collect(),
        position,
        payee,
        reference: open.request.memo.to_string(),
        total: record.as_ref().and_then(|record| record.as_entry()?.operation.get_request_total()),
        unix_time_ms: record.as_ref().map(|record| record.get_time_ms(node.ledger.genesis())),
        shares: describe_shares(node, &open.request.shares, |_| ShareState::Unpaid)?,
    })
}

fn describe_shares(
    node: NodeView,
    shares: &[Share],
    get_state: impl Fn(AccountId) -> ShareState,
) -> Result<Vec<ShareView>> {
    let describe = |&Share { debtor, amount }: &Share| {
        Ok(ShareView { debtor: node.get_account_label(debtor)?, amount, state: get_state(debtor) })
    };
    shares.iter().map(describe).collect()
}

impl GroupReader<'_> {
    pub fn list_payment_requests(&self) -> Result<Vec<PaymentRequestView>> {
        let is_own = |account| Some(account) == self.node.own_account;
        (self.report.requests.iter())
            .filter(|(_, open)| is_own(open.payee) || open.request.shares.iter().any(|share| is_own(share.debtor)))
            .map(|(&position, open)| describe_open_request(self.node, position, open))
            .collect()
    }

    pub fn get_payment_request(&self, position: Position) -> Result<PaymentRequestView> {
        let record = self.node.get_final_record(position).map_err(|error| self.classify_gap_error(error))?;
        let (payee, request) = (record.as_entry().filter(|entry| entry.rejection.is_none()))
            .and_then(|entry| Some((entry.account, entry.operation.as_request()?)))
            .ok_or_else(|| Error::for_parameter("position")(format!("entry {position} is not a payment request")))?;
        let states = self.find_share_states(position, payee, &request.shares)?;
        Ok(PaymentRequestView {
            shares: describe_shares(self.node, &request.shares, |debtor| states[&debtor])?,
            ..describe_open_request(self.node, position, &OpenRequest { payee, request: request.clone() })?
        })
    }

    /// The ledger holds only the unpaid shares. This account's history has the answers that involve it, and the log the rest.
    fn find_share_states(
        &self,
        position: Position,
        payee: AccountId,
        shares: &[Share],
    ) -> Result<BTreeMap<AccountId, ShareState>> {
        let is_reported = position < self.node.status.reported_length;
        let open =
            if is_reported { self.report.requests.get(&position) } else { self.node.ledger.get_open_request(position) };
        let unpaid = open.map_or(&[][..], |open| &open.request.shares);
        let get_state = |share| if unpaid.contains(share) { ShareState::Unpaid } else { ShareState::Closed };
        let mut states: BTreeMap<_, _> = shares.iter().map(|share| (share.debtor, get_state(share))).collect();
        let is_own = |account| Some(account) == self.node.own_account;
        for is_history in [true, false] {
            let is_missing = |(&debtor, &state): (&AccountId, &ShareState)| {
                state == ShareState::Closed && (!is_history || is_own(payee) || is_own(debtor))
            };
            let mut cursor = position + 1;
            for _ in 0..if is_history { usize::MAX } else { MAX_PAGE_COUNT } {
                let records = match is_history {
                    _ if !states.iter().any(is_missing) => break,
                    true => self.node.store.read_history(cursor, Direction::Ascending, PAGE_LENGTH)?,
                    false => self.node.store.read_log(cursor, Direction::Ascending, PAGE_LENGTH)?,
                };
                let Some((last_position, _)) = records.last() else { break };
                cursor = last_position + 1;
                for (answer_position, record) in &records {
                    let Some((debtor, mut answer)) = find_answer(record, position, payee) else { continue };
                    if let Some((_, payment)) = record.as_applied_transfer()
                        && self.node.find_refunded_amount(*answer_position, record)? == Some(payment.amount)
                    {
                        answer = ShareState::Refunded;
                    }
                    // Version 2 keeps declines out of the payee's history, so only the log shows what a withdrawal closed.
                    let is_answered = |&id: &AccountId| debtor.map_or(!is_history, |debtor| debtor == id);
                    for (_, state) in
                        states.iter_mut().filter(|(id, state)| **state == ShareState::Closed && is_answered(id))
                    {
                        *state = answer;
                    }
                }
            }
        }
        Ok(states)
    }
}
