//! Settles one group: the issuer's money and the members' debts together cover every positive balance.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use huddle_ledger::VerifiedStatement;
use huddle_types::{
    Account, AccountId, Amount, Balance, Currency, GroupId, LogRecord, Name, PublicKey, RecordBody, TimestampMs,
};
use serde::Serialize;

/// One group at its latest statement.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct GroupSettlement {
    /// The group's id.
    pub group: GroupId,
    /// The group's name.
    pub name: Name,
    /// The key that owes `deposited + drawn`.
    pub issuer: PublicKey,
    /// The unit of the amounts.
    pub currency: Currency,
    /// False if the group may have ordered more since.
    pub is_closed: bool,
    /// The block time of the statement's checkpoint.
    pub certified_at_ms: TimestampMs,
    /// The sum of the deposits.
    pub deposited: i128,
    /// The sum of the draws.
    pub drawn: i128,
    /// The part of `drawn` that its holders also drew in another settled group.
    pub double_drawn: i128,
    /// The number of records after the checkpoint, which are not settled.
    pub uncertified_record_count: usize,
    /// Every account, by increasing id.
    pub accounts: Vec<AccountSettlement>,
    /// Who pays whom to clear the negative balances. There are fewer payments than accounts.
    pub payments: Vec<Payment>,
}

/// One account of a [`GroupSettlement`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct AccountSettlement {
    /// The account's id, which is also its index in [`GroupSettlement::accounts`].
    pub account: AccountId,
    /// The account's key.
    pub key: PublicKey,
    /// The account's name.
    pub name: Name,
    /// Whether a fork proof closed the account.
    pub is_expelled: bool,
    /// The certified balance.
    pub balance: Balance,
    /// The part of the balance that the issuer pays. [`GroupSettlement::payments`] cover the rest.
    pub owed_by_issuer: Amount,
    /// The change of the balance that the uncertified records claim.
    pub uncertified_change: i128,
}

/// A debt between two members.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Payment {
    /// The account with a negative balance.
    pub payer: AccountId,
    /// The account with a positive balance.
    pub payee: AccountId,
    /// The amount to pay outside the ledger.
    pub amount: Amount,
}

impl GroupSettlement {
    pub(crate) fn new(statement: &VerifiedStatement) -> Self {
        let (genesis, certified) = (statement.genesis(), statement.list_accounts());
        let changes = sum_balance_changes(statement.uncertified_records());
        let accounts: Vec<_> = (certified.iter().zip(allocate_funds(&certified)))
            .map(|(account, owed_by_issuer)| AccountSettlement {
                account: account.id,
                key: account.key,
                name: account.name.clone(),
                is_expelled: account.is_expelled(),
                balance: account.balance,
                owed_by_issuer,
                uncertified_change: changes.get(&account.id).copied().unwrap_or(0),
            })
            .collect();
        Self {
            group: *statement.group(),
            name: genesis.name.clone(),
            issuer: genesis.issuer,
            currency: genesis.currency.clone(),
            is_closed: statement.is_closed(),
            certified_at_ms: statement.certificate().checkpoint.block_time_ms,
            deposited: certified.iter().map(|account| account.get_deposited_total()).sum(),
            drawn: certified.iter().map(|account| account.get_drawn_total()).sum(),
            double_drawn: 0,
            uncertified_record_count: statement.uncertified_records().len(),
            payments: plan_payments(&accounts),
            accounts,
        }
    }
}

fn sum_balance_changes(records: &[LogRecord]) -> BTreeMap<AccountId, i128> {
    let mut changes: BTreeMap<AccountId, i128> = BTreeMap::new();
    for record in records {
        if let Some((payer, transfer)) = record.as_applied_transfer() {
            *changes.entry(payer).or_default() -= i128::from(transfer.amount);
            *changes.entry(transfer.payee).or_default() += i128::from(transfer.amount);
        } else if let RecordBody::Funded { account, amount, .. } = record.body {
            *changes.entry(account).or_default() += i128::from(amount);
        }
    }
    changes
}

/// Distributes the issuer's money over the positive balances. Each account first gets back what it brought in itself,
/// so that members who lend each other credit cannot take another member's unspent deposit.
fn allocate_funds(accounts: &[&Account]) -> Vec<Amount> {
    let get_funding = |account: &Account| account.get_deposited_total() + account.get_drawn_total();
    let get_own_part = |account: &Account| i128::from(account.balance).clamp(0, get_funding(account));
    let mut remaining: i128 = accounts.iter().map(|account| get_funding(account) - get_own_part(account)).sum();
    (accounts.iter())
        .map(|account| {
            let received_part = account.get_net_transfers().clamp(0, remaining);
            remaining -= received_part;
            (get_own_part(account) + received_part) as Amount
        })
        .collect()
}

/// Pairs equal debts and claims, then repeatedly the largest with the largest. The shortest list is NP-hard to find.
fn plan_payments(accounts: &[AccountSettlement]) -> Vec<Payment> {
    let mut creditors_by_claim: BTreeMap<Amount, Vec<AccountId>> = BTreeMap::new();
    for account in accounts.iter().filter(|account| account.balance > account.owed_by_issuer as Balance) {
        creditors_by_claim.entry(account.balance as Amount - account.owed_by_issuer).or_default().push(account.account);
    }
    let (mut payments, mut debts) = (Vec::new(), BinaryHeap::new());
    for account in accounts.iter().filter(|account| account.balance < 0) {
        let (payer, amount) = (account.account, account.balance.unsigned_abs());
        match creditors_by_claim.get_mut(&amount).and_then(Vec::pop) {
            Some(payee) => payments.push(Payment { payer, payee, amount }),
            None => debts.push((amount, Reverse(payer))),
        }
    }
    let mut claims: BinaryHeap<_> = (creditors_by_claim.into_iter())
        .flat_map(|(claim, creditors)| creditors.into_iter().map(move |payee| (claim, Reverse(payee))))
        .collect();
    while let (Some((debt, payer)), Some((claim, payee))) = (debts.pop(), claims.pop()) {
        let amount = debt.min(claim);
        payments.push(Payment { payer: payer.0, payee: payee.0, amount });
        debts.extend((debt > amount).then_some((debt - amount, payer)));
        claims.extend((claim > amount).then_some((claim - amount, payee)));
    }
    payments
}
