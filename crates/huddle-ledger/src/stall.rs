//! The rules of a stall: its sales go to one account, which any of its hosts can refund from.

pub(crate) mod price_codes;

use huddle_types::{
    Account, AccountId, Amount, Balance, Credential, Draw, Genesis, GroupId, PublicKey, PurchaseTerms, Purpose,
    RecordBody, Rejection, Transfer,
};

use crate::execution::ensure;
use crate::known_stalls::is_stall_of_same_vendor;
use crate::money::check_credit;
use crate::refund::get_refunded_total;
use crate::sales::TAKINGS;
use crate::{Ledger, VerifiedStatement};

/// Bounds the list in each snapshot to 2 KiB. A staff statement also names the stalls beyond it.
const MAX_LISTED_STALLS: usize = 64;

impl VerifiedStatement {
    /// Iterates over the other stalls of the vendor that this stall's staff have listed in its ledger.
    pub fn iter_listed_stalls(&self) -> impl Iterator<Item = GroupId> {
        self.state.v5_extension.listed_stalls.iter().copied()
    }
}

impl Ledger {
    /// Returns whether this stall's vendor has signed `stall`, and the state has room for it and lacks it.
    pub(crate) fn can_list_stall(&self, stall: &Genesis) -> bool {
        let (listed, id) = (&self.state.v5_extension.listed_stalls, stall.compute_group_id());
        self.genesis.is_v5()
            && self.genesis.extension.vendor.is_some()
            && id != *self.group()
            && listed.len() < MAX_LISTED_STALLS
            && !listed.contains(&id)
            && is_stall_of_same_vendor(stall, &self.genesis)
    }

    /// Returns whether `key` may have paid this vendor under an id that the sales index lacks: through an account here, or at
    /// a stall that runs beside this one.
    pub fn may_lack_purchases(&self, key: &PublicKey) -> bool {
        self.find_account_id(key).is_some()
            || self.genesis.get_failover_origin().is_some()
            || !self.state.v5_extension.listed_stalls.is_empty()
    }

    /// Returns whether the balance of `account` belongs to a vendor, and not to the account's key.
    pub(crate) fn is_vendor_account(&self, account: AccountId) -> bool {
        self.genesis.extension.vendor.is_some() && self.genesis.get_takings_account() == Some(account)
    }

    /// Returns whether the account of `key` holds a vendor's takings, and so can pay nothing but refunds.
    pub fn holds_locked_takings(&self, key: &PublicKey) -> bool {
        *key == self.genesis.founder && self.is_vendor_account(AccountId(0))
    }

    /// Returns the ticket value that account `id` must keep, if it holds the takings of a stall that restricts it.
    fn get_retained_ticket_value(&self, id: AccountId) -> Option<Amount> {
        let is_takings = self.genesis.restricts_ticket_value() && self.genesis.get_takings_account() == Some(id);
        is_takings.then_some(self.state.v5_extension.takings_ticket_value)
    }

    /// Returns what the account of `key` can pay, other than by refunds, with this `balance`.
    pub fn compute_spendable_funds(&self, key: &PublicKey, balance: Balance) -> Amount {
        match self.get_retained_ticket_value(AccountId(0)).filter(|_| *key == self.genesis.founder) {
            _ if self.holds_locked_takings(key) => 0,
            Some(ticket_value) => Amount::try_from(balance).unwrap_or(0).saturating_sub(ticket_value),
            None => self.genesis.credit_limit.saturating_add_signed(balance),
        }
    }

    /// Checks that `debtor`, which bears `transfer`, takes ticket value out of the takings only to return it to its
    /// tickets. The takings have no credit, because later sales would repay it.
    pub(crate) fn check_retained_ticket_value(
        &self,
        debtor: AccountId,
        transfer: &Transfer,
        refunded_draws: &[Draw],
    ) -> Result<(), Rejection> {
        if self.get_retained_ticket_value(debtor).is_none() {
            return Ok(());
        }
        let mut returnable = refunded_draws.iter().map(|draw| draw.range.get_amount()).fold(0, Amount::saturating_add);
        if let Purpose::Refund(position) = transfer.get_purpose() {
            returnable =
                returnable.saturating_sub(get_refunded_total(self.state.get_account(transfer.payee)?, position)?);
        }
        self.check_takings_debit(transfer.amount, returnable)
    }

    /// Checks that the takings can bear `amount`, of which up to `returnable` goes back to tickets.
    pub(crate) fn check_takings_debit(&self, amount: Amount, returnable: Amount) -> Result<(), Rejection> {
        let balance = self.get_account(TAKINGS).map_or(0, |takings| Amount::try_from(takings.balance).unwrap_or(0));
        ensure(amount <= balance, Rejection::InsufficientFunds)?;
        let unrestricted = balance.saturating_sub(self.state.v5_extension.takings_ticket_value);
        ensure(amount.saturating_sub(returnable) <= unrestricted, Rejection::TakingsLocked)
    }

    /// Returns whether a payment to `account` can apply. A vendor's account outlasts the device that opened it.
    pub fn can_receive_payments(&self, account: &Account) -> bool {
        account.is_open() || self.is_vendor_account(account.id)
    }

    /// Returns whether `credential` makes its holder a host. A vendor's staff invite holds the vendor's secret key.
    pub(crate) fn is_staff_credential(&self, credential: &Credential) -> bool {
        self.genesis.extension.vendor.is_some() && matches!(credential, Credential::Invite(_))
    }

    /// Iterates over the accounts whose received payments `sender` may refund.
    pub(crate) fn iter_refundable_payees(&self, sender: AccountId) -> impl Iterator<Item = AccountId> {
        let takings = self.genesis.get_takings_account().filter(|_| self.genesis.is_v3() && self.is_host(sender));
        let is_former_till = self.genesis.is_v4() && self.is_vendor_account(sender) && !self.is_host(sender);
        (!is_former_till).then_some(sender).into_iter().chain(takings)
    }

    /// Returns what the account `refunder` credits to `sender` for a transfer of `amount`.
    pub(crate) fn check_refund_funding(
        &self,
        refunder: AccountId,
        sender: &Account,
        amount: Amount,
    ) -> Result<Amount, Rejection> {
        if refunder == sender.id {
            return Ok(0);
        }
        // `get_involved_accounts` gives `AccountArchived` the meaning that the payee is archived.
        let available = self.get_account(refunder).map_or(0, |takings| self.get_available_funds(takings));
        ensure(amount <= available, Rejection::InsufficientFunds)?;
        check_credit(sender, amount).map(|()| amount)
    }

    /// Moves the amount of `refund` from the takings to `host`, if the takings received the refunded payment.
    pub(crate) fn fund_refund(&mut self, host: AccountId, refund: &Transfer, terms: Option<&PurchaseTerms>) {
        let refunder = self.check_refund(host, &self.state.accounts[&refund.payee], refund, terms);
        if let Some(takings) = refunder.ok().filter(|&refunder| refunder != host) {
            self.state.get_account_mut(takings).balance -= refund.amount as Balance;
            self.state.get_account_mut(host).balance += refund.amount as Balance;
            self.append_record(RecordBody::RefundFunded { takings, host, amount: refund.amount });
        }
    }
}
