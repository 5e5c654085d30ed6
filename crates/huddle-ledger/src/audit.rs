//! The checks on money that hold even against a captured roster, because they rest on the signatures of the issuer,
//! the ticket holders and the payers.

use std::collections::BTreeSet;

use huddle_types::{Account, AccountId, AccountStatus, Genesis, GroupId, MAX_AMOUNT, TicketDraws, Verifier};

use crate::Ledger;
use crate::execution::ensure;
use crate::state::State;

/// Far above the tickets per account and the ranges per ticket that execution admits. Their checks take quadratic time.
const MAX_DRAW_LIST_LENGTH: usize = 256;

/// How a certified state contradicts the rules of the ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum AuditError {
    /// Money was created or destroyed.
    #[error("the balances do not sum to the deposits and draws")]
    Conservation,
    /// The same signatures would count twice.
    #[error("account {} repeats the key or a ticket of another account", .0.0)]
    Duplicate(AccountId),
    /// A credit lacks the issuer's or the holder's signature.
    #[error("account {} has a deposit or draw that is not validly signed or is counted twice", .0.0)]
    Funding(AccountId),
    /// A debit lacks the owner's signature.
    #[error("account {} is debited by more than its owner signed", .0.0)]
    UnsignedDebit(AccountId),
    /// A balance is out of range.
    #[error("the balance of account {} is beyond the credit limit or the largest amount", .0.0)]
    Balance(AccountId),
    /// An account is expelled without cause.
    #[error("account {} is expelled without a valid fork proof", .0.0)]
    ForkProof(AccountId),
    /// The sales index credits the takings with more than customers signed.
    #[error("a sale is not validly signed, is counted twice or exceeds the value of its ticket or top-up")]
    Sale,
}

pub(crate) struct Auditor<'a> {
    pub genesis: &'a Genesis,
    pub group: GroupId,
    pub verifier: &'a dyn Verifier,
}

impl Ledger {
    pub(crate) fn get_auditor(&self) -> Auditor<'_> {
        Auditor { genesis: &self.genesis, group: self.group, verifier: &*self.verifier }
    }
}

/// Checks that no signature counts twice among `accounts`.
pub(crate) fn check_uniqueness<'a>(accounts: impl IntoIterator<Item = &'a Account>) -> Result<(), AuditError> {
    let (mut keys, mut tickets) = (BTreeSet::new(), BTreeSet::new());
    accounts.into_iter().try_for_each(|account| {
        let is_unique = keys.insert(account.key) && account.draws.iter().all(|drawn| tickets.insert(drawn.ticket.key));
        ensure(is_unique, AuditError::Duplicate(account.id))
    })
}

/// Runs [`check_uniqueness`], and checks that the net transfers of `accounts` sum to `expected_net`.
pub(crate) fn check_conservation<'a>(
    accounts: impl IntoIterator<Item = &'a Account> + Clone,
    expected_net: i128,
) -> Result<(), AuditError> {
    check_uniqueness(accounts.clone())?;
    let net_transfers: i128 = accounts.into_iter().map(Account::get_net_transfers).sum();
    ensure(net_transfers == expected_net, AuditError::Conservation)
}

impl Auditor<'_> {
    pub fn audit_active_accounts(&self, state: &State) -> Result<(), AuditError> {
        check_conservation(state.accounts.values(), state.sales.net_total.saturating_sub(state.archive.net_transfers))?;
        state.accounts.values().try_for_each(|account| self.audit_account(account))
    }

    pub fn audit_account(&self, account: &Account) -> Result<(), AuditError> {
        let balance_range = -i128::from(self.genesis.credit_limit)..=i128::from(MAX_AMOUNT);
        ensure(balance_range.contains(&account.balance.into()), AuditError::Balance(account.id))?;
        ensure(self.is_funding_signed(account), AuditError::Funding(account.id))?;
        ensure(self.are_debits_signed(account), AuditError::UnsignedDebit(account.id))?;
        if let AccountStatus::Expelled(proof) = &account.status {
            let is_proven = (proof.group, proof.key) == (self.group, account.key) && proof.verify(self.verifier);
            ensure(is_proven, AuditError::ForkProof(account.id))?;
        }
        Ok(())
    }

    fn are_debits_signed(&self, account: &Account) -> bool {
        let evidence = account.debit_evidence.as_ref();
        account.get_net_transfers() + i128::from(account.spent_total) >= 0
            && account.spent_total <= evidence.map_or(0, |evidence| evidence.get_spent_total())
            && evidence.is_none_or(|evidence| evidence.verify(&self.group, &account.key, self.verifier))
    }

    fn is_funding_signed(&self, account: &Account) -> bool {
        let issuer = &self.genesis.issuer;
        account.deposits.is_sorted_by(|left, right| left.series < right.series)
            && account.deposits.iter().all(|total| total.verify(&self.group, &account.key, issuer, self.verifier))
            && account.draws.len() <= MAX_DRAW_LIST_LENGTH
            && account.draws.iter().all(|drawn| self.are_draws_signed(account, drawn))
            && account
                .extension
                .ticket_returns
                .keys()
                .all(|key| self.genesis.is_v3() && account.get_net_drawn(key) >= 0)
    }

    fn are_draws_signed(&self, account: &Account, drawn: &TicketDraws) -> bool {
        let is_within_limits = if self.genesis.is_v3() {
            (0..=drawn.ticket.value.into()).contains(&account.get_net_drawn(&drawn.ticket.key))
        } else {
            drawn.get_total() <= self.genesis.draw_limit.into()
                && drawn.ranges.iter().all(|range| range.end <= drawn.ticket.value)
        };
        self.genesis.accepts_ticket(&drawn.ticket)
            && is_within_limits
            && drawn.ranges.len() <= MAX_DRAW_LIST_LENGTH
            && drawn.ranges.is_sorted_by(|left, right| left.end <= right.start)
            && drawn.ticket.verify(self.verifier)
            && drawn.ranges.iter().all(|range| range.verify(&drawn.ticket, &self.group, &account.key, self.verifier))
    }
}
