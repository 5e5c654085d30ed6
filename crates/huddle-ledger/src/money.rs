//! Transfers and deposits. Each `apply_*` relies on its `check_*` for the bounds of its arithmetic.

use huddle_types::{
    Account, AccountId, Amount, Balance, DebitEvidence, Deposit, FundingSource, MAX_AMOUNT, Operation, PaymentSource,
    Purpose, RecordBody, Rejection, Transfer,
};

use crate::Ledger;
use crate::execution::ensure;
use crate::refund::{get_refunded_total, record_refund};

const MAX_DEPOSIT_SERIES: usize = 64;

pub(crate) fn check_amount(amount: Amount) -> Result<(), Rejection> {
    ensure((1..=MAX_AMOUNT).contains(&amount), Rejection::InvalidAmount)
}

pub(crate) fn check_credit(account: &Account, amount: Amount) -> Result<(), Rejection> {
    ensure(i128::from(account.balance) + i128::from(amount) <= i128::from(MAX_AMOUNT), Rejection::Overflow)
}

impl Ledger {
    /// Returns whether `payee` can receive `transfer`. A closed account still receives what it is owed.
    pub fn can_be_paid(&self, payee: &Account, transfer: &Transfer) -> bool {
        match transfer.get_purpose() {
            Purpose::Refund(_) => true,
            Purpose::Request(_) if self.genesis.is_v3() => true,
            _ => self.can_receive_payments(payee),
        }
    }

    /// Checks `operation`, which holds `transfer`.
    pub(crate) fn check_transfer(
        &self,
        payer: &Account,
        transfer: &Transfer,
        operation: &Operation,
    ) -> Result<(), Rejection> {
        // `LogRecord::get_involved_accounts` relies on these two checks coming first.
        let payee = self.state.get_account(transfer.payee)?;
        ensure(payer.id != payee.id, Rejection::SelfPayment)?;
        ensure(payer.is_open(), Rejection::SenderClosed)?;
        let is_refund = matches!(transfer.get_purpose(), Purpose::Refund(_));
        ensure(self.can_be_paid(payee, transfer), Rejection::RecipientClosed)?;
        match operation {
            Operation::Transfer(_) => {}
            _ if !self.genesis.is_v3() || transfer.get_draw().is_some() => return Err(Rejection::InvalidTicket),
            Operation::Purchase(purchase) if !is_refund => self.check_deadline(purchase.terms.deadline_s)?,
            _ => ensure(is_refund && matches!(operation, Operation::PurchaseRefund(_)), Rejection::InvalidRefund)?,
        }
        ensure(is_refund || !self.is_vendor_account(payer.id), Rejection::TakingsLocked)?;
        check_amount(transfer.amount)?;
        self.check_price_code(payer.id, operation)?;
        let refunder = self.check_refund(payer.id, payee, transfer, operation.get_refunded_terms())?;
        let from_takings = self.check_refund_funding(refunder, payer, transfer.amount)?;
        if let Purpose::Request(position) = transfer.get_purpose() {
            let expected = self.state.requests.find_share(position, payer.id);
            ensure(expected == Some((payee.id, transfer.amount)), Rejection::UnknownRequest)?;
        }
        let drawn = self.check_draws(payer, operation.get_draws())?;
        self.check_draw_limit(drawn)?;
        self.check_ticket_restriction(payer, transfer, operation.get_draws(), drawn)?;
        ensure(
            transfer.amount <= self.get_available_funds(payer) + drawn + from_takings,
            Rejection::InsufficientFunds,
        )?;
        self.check_retained_ticket_value(refunder, transfer, operation.get_refunded_draws())?;
        ensure(payer.spent_total.checked_add(transfer.amount).is_some(), Rejection::Overflow)?;
        check_credit(payee, transfer.amount)
    }

    pub(crate) fn apply_transfer(
        &mut self,
        payer: AccountId,
        transfer: &Transfer,
        operation: &Operation,
        evidence: &DebitEvidence,
    ) {
        operation.get_draws().iter().for_each(|draw| self.apply_draw(payer, draw));
        self.record_price_payment(payer, operation);
        let mut earlier_total = 0;
        match transfer.get_purpose() {
            Purpose::Payment => {}
            Purpose::Request(position) => {
                self.state.requests.remove_party(position, payer);
                self.remove_paid_expense(position);
            }
            Purpose::Refund(position) => {
                self.fund_refund(payer, transfer, operation.get_refunded_terms());
                earlier_total = get_refunded_total(&self.state.accounts[&transfer.payee], position).unwrap_or(0);
                record_refund(self.state.get_account_mut(transfer.payee), position, transfer.amount)
            }
        }
        let payer = self.state.get_account_mut(payer);
        payer.balance -= transfer.amount as Balance;
        payer.spent_total += transfer.amount;
        payer.debit_evidence = Some(*evidence);
        self.state.get_account_mut(transfer.payee).balance += transfer.amount as Balance;
        self.return_to_tickets(transfer.payee, operation.get_refunded_draws(), earlier_total, transfer.amount);
    }

    pub(crate) fn check_deposit(&self, sender: &Account, deposit: &Deposit) -> Result<(), Rejection> {
        let payee = self.find_account_id(&deposit.payee).ok_or(Rejection::UnknownAccount)?;
        let payee = self.state.get_open_recipient(payee)?;
        let signed = &deposit.signed_total;
        check_amount(deposit.amount)?;
        // Otherwise the payee could copy a deposit out of the log after the issuer saw it rejected.
        ensure(signed.series != 0 || sender.key == self.genesis.issuer, Rejection::InvalidDeposit)?;
        ensure(
            signed.verify(&self.group, &payee.key, &self.genesis.issuer, &*self.verifier),
            Rejection::InvalidDeposit,
        )?;
        let previous_total = payee.get_series_total(signed.series);
        ensure(previous_total.checked_add(deposit.amount) == Some(signed.total), Rejection::DepositUsed)?;
        let source = PaymentSource::TopUp { payee: payee.key, series: signed.series };
        ensure(!self.is_source_applied(&source), Rejection::DepositUsed)?;
        ensure(previous_total > 0 || payee.deposits.len() < MAX_DEPOSIT_SERIES, Rejection::LimitReached)?;
        check_credit(payee, deposit.amount)
    }

    pub(crate) fn apply_deposit(&mut self, deposit: &Deposit) {
        let Some(payee) = self.find_account_id(&deposit.payee) else { return };
        let deposits = &mut self.state.get_account_mut(payee).deposits;
        insert_or_replace(deposits, deposit.signed_total, |total| total.series);
        self.fund_account(payee, deposit.amount, FundingSource::Deposit);
    }

    pub(crate) fn fund_account(&mut self, account: AccountId, amount: Amount, source: FundingSource) {
        self.state.get_account_mut(account).balance += amount as Balance;
        self.append_record(RecordBody::Funded { account, amount, source });
    }
}

/// Keeps `sorted` ordered by `get_key`, with one element per key.
pub(crate) fn insert_or_replace<T>(sorted: &mut Vec<T>, element: T, get_key: impl Fn(&T) -> u64) {
    match sorted.binary_search_by_key(&get_key(&element), get_key) {
        Ok(index) => sorted[index] = element,
        Err(index) => sorted.insert(index, element),
    }
}
