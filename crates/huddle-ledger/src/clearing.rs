//! Who pays whom outside the ledger: the issuer's money and the members' debts together cover every positive balance.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use huddle_types::{Account, AccountId, Amount, PublicKey};
use serde::Serialize;

use crate::{Ledger, VerifiedStatement};

/// The payments that bring a group's balances to zero.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Clearing {
    /// One for each account, in the same order.
    pub accounts: Vec<ClearedAccount>,
    /// There are fewer payments than accounts.
    pub payments: Vec<Payment>,
}

/// One account of a [`Clearing`]. Its balance is the sum of the three amounts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ClearedAccount {
    /// What an issuer outside the group pays to the account.
    pub owed_by_issuer: Amount,
    /// The deposits and draws of the whole group, if this account is their issuer and so holds the cash.
    pub cash_held: i128,
    /// What the account receives from other members, or pays to them if it is negative.
    pub net: i128,
}

/// A debt between two members.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Payment<P = AccountId> {
    /// The account with a negative balance.
    pub payer: P,
    /// The account with a positive balance.
    pub payee: P,
    /// The amount to pay outside the ledger.
    pub amount: Amount,
}

impl Clearing {
    /// Clears all `accounts` of a group. If one has the key `cash_holder`, it pays out the issuer's money as a member.
    pub fn new(accounts: &[&Account], cash_holder: Option<PublicKey>) -> Self {
        Self::clear_accounts(accounts, cash_holder, &BTreeMap::new(), 0)
    }

    /// Like [`Self::new`] for the `accounts` of `ledger`, whose sale requests have brought in the issuer's money too.
    pub fn from_ledger(accounts: &[&Account], ledger: &Ledger) -> Self {
        Self::clear_accounts(accounts, Some(ledger.genesis().issuer), &BTreeMap::new(), ledger.sales().get_net_total())
    }

    /// Clears the proven balances of `statement` from the funds that it shows. There are no `payments` if any balance is
    /// unproven, because a missing account may have repaid a debt or deposited cash with `cash_holder`.
    pub fn from_statement(statement: &VerifiedStatement, cash_holder: Option<PublicKey>) -> Self {
        let mut clearing =
            Self::clear_accounts(&statement.list_accounts(), cash_holder, &statement.unproven_balances, 0);
        if statement.get_missing_account_count() > 0 || statement.unproven_balances.values().any(|&amount| amount > 0) {
            clearing.payments.clear();
        }
        clearing
    }

    fn clear_accounts(
        accounts: &[&Account],
        cash_holder: Option<PublicKey>,
        unproven_balances: &BTreeMap<AccountId, i128>,
        sales_total: i128,
    ) -> Self {
        let funds = allocate_funds(accounts, unproven_balances, sales_total);
        let total: i128 = funds.iter().copied().map(i128::from).sum();
        let holder_index = accounts.iter().position(|account| Some(account.key) == cash_holder);
        let clear_account = |(index, (account, owed)): (usize, (&&Account, Amount))| {
            let owed_by_issuer = if holder_index.is_some() { 0 } else { owed };
            let cash_held = if holder_index == Some(index) { total } else { 0 };
            let net = i128::from(account.balance) - i128::from(owed_by_issuer) - cash_held;
            ClearedAccount { owed_by_issuer, cash_held, net }
        };
        let cleared: Vec<_> = accounts.iter().zip(funds).enumerate().map(clear_account).collect();
        let claims: Vec<_> = accounts.iter().zip(&cleared).map(|(account, each)| (account.id, each.net)).collect();
        Self { accounts: cleared, payments: plan_payments(&claims) }
    }
}

fn get_funding(account: &Account) -> i128 {
    i128::from(account.balance) - account.get_net_transfers()
}

/// Distributes the issuer's money over the positive balances. Each account first gets back what it brought in itself,
/// so that members who lend each other credit cannot take another member's unspent deposit.
/// `unproven_balances` are paid to nobody: no signature shows that their owners spent them.
fn allocate_funds(
    accounts: &[&Account],
    unproven_balances: &BTreeMap<AccountId, i128>,
    sales_total: i128,
) -> Vec<Amount> {
    let get_own_part = |account: &Account| i128::from(account.balance).clamp(0, get_funding(account));
    let mut remaining =
        sales_total + accounts.iter().map(|account| get_funding(account) - get_own_part(account)).sum::<i128>();
    (accounts.iter())
        .map(|account| {
            let payable = (i128::from(account.balance) - unproven_balances.get(&account.id).unwrap_or(&0)).max(0);
            let own_part = get_own_part(account).min(payable);
            let received_part = (payable - own_part).min(remaining);
            remaining -= received_part;
            (own_part + received_part) as Amount
        })
        .collect()
}

/// Clears `claims`, which sum to zero. It pairs equal debts and claims, then repeatedly
/// the largest with the largest. The shortest list is NP-hard to find.
pub(crate) fn plan_payments<P: Copy + Ord>(claims: &[(P, i128)]) -> Vec<Payment<P>> {
    let saturate = |amount: i128| Amount::try_from(amount).unwrap_or(Amount::MAX);
    let iter_claims = || claims.iter().copied();
    let mut creditors_by_claim: BTreeMap<i128, Vec<P>> = BTreeMap::new();
    for (account, claim) in iter_claims().filter(|&(_, claim)| claim > 0) {
        creditors_by_claim.entry(claim).or_default().push(account);
    }
    let (mut payments, mut debts) = (Vec::new(), BinaryHeap::new());
    for (payer, claim) in iter_claims().filter(|&(_, claim)| claim < 0) {
        match creditors_by_claim.get_mut(&-claim).and_then(Vec::pop) {
            Some(payee) => payments.push(Payment { payer, payee, amount: saturate(-claim) }),
            None => debts.push((-claim, Reverse(payer))),
        }
    }
    let mut claims: BinaryHeap<_> = (creditors_by_claim.into_iter())
        .flat_map(|(claim, creditors)| creditors.into_iter().map(move |payee| (claim, Reverse(payee))))
        .collect();
    while let (Some((debt, payer)), Some((claim, payee))) = (debts.pop(), claims.pop()) {
        let amount = debt.min(claim);
        payments.push(Payment { payer: payer.0, payee: payee.0, amount: saturate(amount) });
        debts.extend((debt > amount).then_some((debt - amount, payer)));
        claims.extend((claim > amount).then_some((claim - amount, payee)));
    }
    payments
}
