//! The rules of a stall: its sales go to one account, which any of its hosts can refund from.

use huddle_types::{
    Account, AccountId, Amount, Balance, Credential, Fingerprint, Hash, Operation, Price, PublicKey, PurchaseTerms,
    RecordBody, Rejection, Transfer,
};

use crate::Ledger;
use crate::execution::ensure;
use crate::money::check_credit;

/// Each code adds about 7 bytes to the snapshot that every new customer fetches.
const MAX_PAID_PRICE_CODES: usize = 256;

impl Ledger {
    /// Identifies the price code that `operation` pays, if it is a purchase with such a reference.
    fn compute_price_fingerprint(&self, operation: &Operation) -> Option<Fingerprint> {
        let Operation::Purchase(purchase) = operation else { return None };
        let (transfer, memo) = (&purchase.transfer, purchase.transfer.get_memo());
        Price::is_reference(memo).then(|| {
            let hash = Hash::compute("huddle/price-code", &(transfer.payee, transfer.amount, memo));
            Fingerprint::compute(&self.group, &hash.0)
        })
    }

    /// Checks that no account but `payer` has paid the price code of `operation`.
    pub(crate) fn check_price_code(&self, payer: AccountId, operation: &Operation) -> Result<(), Rejection> {
        let Some(code) = self.compute_price_fingerprint(operation) else { return Ok(()) };
        let mut paid_codes = self.state.paid_price_codes.iter().flatten();
        ensure(paid_codes.all(|&(other, account)| other != code || account == payer), Rejection::PriceCodePaid)
    }

    /// Records that `payer` has paid the price code of the applied `operation`, if the group tracks them.
    pub(crate) fn record_price_payment(&mut self, payer: AccountId, operation: &Operation) {
        if let Some(code) = self.compute_price_fingerprint(operation)
            && let Some(paid_codes) = &mut self.state.paid_price_codes
            && !paid_codes.contains(&(code, payer))
        {
            paid_codes.push_back((code, payer));
            paid_codes.drain(..paid_codes.len().saturating_sub(MAX_PAID_PRICE_CODES));
        }
    }

    /// Returns whether the balance of `account` belongs to a vendor, and not to the account's key.
    pub(crate) fn is_vendor_account(&self, account: AccountId) -> bool {
        self.genesis.extension.vendor.is_some() && self.genesis.get_takings_account() == Some(account)
    }

    /// Returns whether the account of `key` holds a vendor's takings, and so can pay nothing but refunds.
    pub fn holds_vendor_takings(&self, key: &PublicKey) -> bool {
        *key == self.genesis.founder && self.is_vendor_account(AccountId(0))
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
