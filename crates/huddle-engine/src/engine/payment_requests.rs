//! Describes payment requests and split expenses, with the state of each share, and who owes whom.

use std::collections::BTreeMap;

use huddle_ledger::{GroupDebts, OpenRequest, ProvisionalLedger, affects_debts};
use huddle_store::Direction;
use huddle_types::{
    AccountId, Amount, Entries, EntryOrigin, EntryRecord, LogRecord, Operation, Position, Purpose, RecordBody, Share,
};

use super::Engine;
use crate::debts::build_carried_entry;
use crate::{DebtReport, Error, ExpenseShareView, PartyLabel, PaymentRequestView, Result, ShareState, ShareView};

const PAGE_LENGTH: usize = 1024;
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

impl Engine {
    /// Returns the payment requests that this account made or has an unpaid share in, oldest first, with their unpaid
    /// shares only. They stay listed once the group is dissolved.
    pub fn list_payment_requests(&self) -> Result<Vec<PaymentRequestView>> {
        let is_own = |account| Some(account) == self.order.own_account;
        (self.report.requests.iter())
            .filter(|(_, open)| is_own(open.payee) || open.request.shares.iter().any(|share| is_own(share.debtor)))
            .map(|(&position, open)| self.describe_open_request(position, open))
            .collect()
    }

    pub(super) fn describe_open_request(&self, position: Position, open: &OpenRequest) -> Result<PaymentRequestView> {
        let record = self.store.get_record(position)?;
        let expense = record.as_ref().and_then(LogRecord::as_entry).and_then(|entry| match &entry.operation {
            Operation::Expense(expense) => Some(expense),
            _ => None,
        });
        let guest_shares = expense.iter().flat_map(|expense| &expense.guest_shares).map(|share| ExpenseShareView {
            debtor: PartyLabel { key: None, name: share.name.to_string() },
            amount: share.amount,
        });
        Ok(PaymentRequestView {
            is_expense: expense.is_some() || self.ledger.is_open_expense(position),
            guest_shares: guest_shares.collect(),
            position,
            payee: self.get_account_label(open.payee)?,
            reference: open.request.memo.to_string(),
            total: record.as_ref().and_then(|record| record.as_entry()?.operation.get_request_total()),
            unix_time_ms: record.as_ref().map(|record| record.get_time_ms(self.ledger.genesis())),
            shares: self.describe_shares(&open.request.shares, |_| ShareState::Unpaid)?,
        })
    }

    /// Returns the payment request at `position` with all its shares, whether or not it is still open.
    pub fn get_payment_request(&self, position: Position) -> Result<PaymentRequestView> {
        let record = self.get_final_record(position)?;
        let (payee, request) = (record.as_entry().filter(|entry| entry.rejection.is_none()))
            .and_then(|entry| Some((entry.account, entry.operation.as_request()?)))
            .ok_or_else(|| Error::for_parameter("position")(format!("entry {position} is not a payment request")))?;
        let states = self.find_share_states(position, payee, &request.shares)?;
        Ok(PaymentRequestView {
            shares: self.describe_shares(&request.shares, |debtor| states[&debtor])?,
            ..self.describe_open_request(position, &OpenRequest { payee, request: request.clone() })?
        })
    }

    fn describe_shares(&self, shares: &[Share], get_state: impl Fn(AccountId) -> ShareState) -> Result<Vec<ShareView>> {
        let describe = |&Share { debtor, amount }: &Share| {
            Ok(ShareView { debtor: self.get_account_label(debtor)?, amount, state: get_state(debtor) })
        };
        shares.iter().map(describe).collect()
    }

    /// The ledger holds only the unpaid shares. This account's history has the answers that involve it, and the log the rest.
    fn find_share_states(
        &self,
        position: Position,
        payee: AccountId,
        shares: &[Share],
    ) -> Result<BTreeMap<AccountId, ShareState>> {
        let is_reported = position < self.report.head.length;
        let open =
            if is_reported { self.report.requests.get(&position) } else { self.ledger.get_open_request(position) };
        let unpaid = open.map_or(&[][..], |open| &open.request.shares);
        let get_state = |share| if unpaid.contains(share) { ShareState::Unpaid } else { ShareState::Closed };
        let mut states: BTreeMap<_, _> = shares.iter().map(|share| (share.debtor, get_state(share))).collect();
        let is_own = |account| Some(account) == self.order.own_account;
        for is_history in [true, false] {
            let is_missing = |(&debtor, &state): (&AccountId, &ShareState)| {
                state == ShareState::Closed && (!is_history || is_own(payee) || is_own(debtor))
            };
            let mut cursor = position + 1;
            for _ in 0..if is_history { usize::MAX } else { MAX_PAGE_COUNT } {
                let records = match is_history {
                    _ if !states.iter().any(is_missing) => break,
                    true => self.store.read_history(cursor, Direction::Ascending, PAGE_LENGTH)?,
                    false => self.store.read_log(cursor, Direction::Ascending, PAGE_LENGTH)?,
                };
                let Some((last_position, _)) = records.last() else { break };
                cursor = last_position + 1;
                for (answer_position, record) in &records {
                    let Some((debtor, mut answer)) = find_answer(record, position, payee) else { continue };
                    if let Some((_, payment)) = record.as_applied_transfer()
                        && self.find_refunded_amount(*answer_position, record)? == Some(payment.amount)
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

    /// Returns this group's part of who owes whom: its ledger, followed by every pending entry that this node holds. The
    /// report also says whether each of this group's `origins`, which has at least the given position, is applied.
    pub fn build_debt_report(&self, origins: &[(EntryOrigin, Position)]) -> Result<DebtReport> {
        let ProvisionalLedger { ledger, entries } = self.execute_pending_entries()?;
        let mut debts = GroupDebts::from_ledger(&ledger, &self.store.list_archived_accounts()?);
        debts.origin_results = self.find_origin_results(origins, &entries)?;
        let is_own = |entry: &&EntryRecord| entry.account == self.get_own_id() && entry.rejection.is_none();
        let own_pending_entries =
            entries.iter().filter(is_own).filter_map(|entry| build_carried_entry(&self.ledger, entry)).collect();
        let withheld = self.store.read_log(self.report.head.length, Direction::Ascending, PAGE_LENGTH)?;
        let withheld = withheld.iter().filter_map(|(_, record)| record.as_entry());
        let mut provisional_entries = Vec::new();
        for entry in withheld.filter(|entry| affects_debts(&entry.operation)).chain(&entries) {
            provisional_entries.extend(self.get_account_label(entry.account)?.key.map(|key| (key, entry.clone())));
        }
        Ok(DebtReport {
            debts,
            generation: self.ledger.genesis().get_lineage().generation,
            is_current: self.get_balance().is_current
                && self.ledger.log().length() <= self.report.head.length + PAGE_LENGTH as u64,
            final_length: self.report.head.length,
            provisional_entries,
            own_pending_entries,
        })
    }

    fn execute_pending_entries(&self) -> Result<ProvisionalLedger> {
        let (own_id, account) = (self.get_own_id(), self.get_own_account());
        let build_run = |first_nonce| self.outbox.build_entries(account, first_nonce, usize::MAX);
        let own_runs: Vec<Entries> =
            std::iter::successors(build_run(0), |run| build_run(run.get_nonces().end)).collect();
        let unordered = self.iter_unordered_runs().filter(|(_, item)| self.ledger.can_carry(item));
        let runs = (own_runs.iter().map(|run| (own_id, run)))
            .chain(unordered.filter_map(|(account, item)| Some((account, item.get_entries()?))))
            .chain(self.pending_pool.iter_runs());
        let mut provisional = ProvisionalLedger::new(&self.ledger, runs);
        let mut estimated_refunds = Vec::new();
        for (index, client) in self.outbox.iter_unassigned() {
            let tag = client.compute_tag();
            // Another store of this key may have signed or executed the request.
            let may_be_counted = self.depends_on_unknown_entries(&client.id, &client.request)
                || self.find_tagged_entry(client)?.is_some()
                || provisional.entries.iter().any(|entry| (entry.account, entry.tag) == (own_id, tag));
            if !may_be_counted
                && self.find_refusal(index).is_none()
                && let Some(operation) = (self.prepare_operation(&client.request).ok())
                    .or_else(|| self.estimate_refund(&client.request, &mut estimated_refunds))
            {
                provisional.execute_unsigned_entry(own_id, tag, operation);
            }
        }
        Ok(provisional)
    }

    /// Searches the log and then `pending` for `origins`. The result omits those that a gap of the log may hide.
    fn find_origin_results(
        &self,
        origins: &[(EntryOrigin, Position)],
        pending: &[EntryRecord],
    ) -> Result<BTreeMap<EntryOrigin, bool>> {
        let origins = Vec::from_iter(origins.iter().filter(|(origin, _)| origin.group == *self.ledger.group()));
        let Some(mut cursor) = origins.iter().map(|&&(_, position)| position).min() else { return Ok(BTreeMap::new()) };
        let by_entry =
            origins.iter().map(|(origin, _)| ((self.ledger.find_account_id(&origin.author), origin.tag), *origin));
        let (by_entry, mut results) = (BTreeMap::from_iter(by_entry), BTreeMap::new());
        let mut record_entry = |entry: &EntryRecord| {
            let origin = by_entry.get(&(Some(entry.account), entry.tag)).filter(|_| entry.rejection.is_none());
            results.extend(origin.map(|&origin| (origin, true)));
        };
        pending.iter().for_each(&mut record_entry);
        while let page @ [.., (last_position, _)] = &self.store.read_log(cursor, Direction::Ascending, PAGE_LENGTH)?[..]
        {
            page.iter().filter_map(|(_, record)| record.as_entry()).for_each(&mut record_entry);
            cursor = last_position + 1;
        }
        if cursor >= self.ledger.log().length() {
            origins.iter().for_each(|(origin, _)| _ = results.entry(*origin).or_insert(false));
        }
        Ok(results)
    }

    /// Returns the amount of this account's unpaid share of the request at `position`.
    pub(super) fn find_own_share(&self, position: Position) -> Option<Amount> {
        let shares = &self.ledger.get_open_request(position)?.request.shares;
        shares.iter().find(|share| Some(share.debtor) == self.order.own_account).map(|share| share.amount)
    }
}
