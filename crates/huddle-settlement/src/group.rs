//! Settles one group: the issuer's money and the members' debts together cover every positive balance.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use huddle_ledger::VerifiedStatement;
use huddle_types::{
    Account, AccountId, Amount, Balance, Currency, GroupId, LogRecord, Name, PublicKey, RecordBody, TimestampMs,
};
use serde::Serialize;

use crate::Terms;
use crate::issuer::DoubleDrawn;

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
    /// Who pays whom to clear the negative balances. An issuer that is a member and not the operator holds the
    /// deposits, and pays them out here too. There are fewer payments than accounts.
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
    /// The part of the balance that the issuer pays.
    pub owed_by_issuer: Amount,
    /// The part that the issuer refuses as drawn twice. [`GroupSettlement::payments`] cover the rest.
    pub disputed: Amount,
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
    pub(crate) fn new(statement: &VerifiedStatement, double_drawn: &DoubleDrawn, terms: &Terms) -> Self {
        let (genesis, certified) = (statement.genesis(), statement.list_accounts());
        let changes = sum_balance_changes(statement.uncertified_records());
        let mut accounts: Vec<_> = (certified.iter().zip(allocate_funds(&certified)))
            .map(|(account, owed_by_issuer)| AccountSettlement {
                account: account.id,
                key: account.key,
                name: account.name.clone(),
                is_expelled: account.is_expelled(),
                balance: account.balance,
                owed_by_issuer,
                disputed: 0,
                uncertified_change: changes.get(&account.id).copied().unwrap_or(0),
            })
            .collect();
        let get_double_drawn =
            |account: &&Account| double_drawn.get(&(*statement.group(), account.key)).copied().unwrap_or(0);
        let double_drawn: Vec<i128> = certified.iter().map(get_double_drawn).collect();
        let mut claims: Vec<i128> =
            accounts.iter().map(|each| i128::from(each.balance) - i128::from(each.owed_by_issuer)).collect();
        let issuer_index = accounts.iter().position(|account| account.key == genesis.issuer);
        if let Some(issuer_index) = issuer_index.filter(|_| terms.issuer != Some(genesis.issuer)) {
            for (index, account) in accounts.iter_mut().enumerate() {
                let owed = i128::from(std::mem::take(&mut account.owed_by_issuer));
                claims[index] += owed;
                claims[issuer_index] -= owed;
            }
        } else if !terms.registered_groups.contains(statement.group()) {
            dispute_double_draws(&mut accounts, &certified, &double_drawn);
        }
        Self {
            group: *statement.group(),
            name: genesis.name.clone(),
            issuer: genesis.issuer,
            currency: genesis.currency.clone(),
            is_closed: statement.is_closed(),
            certified_at_ms: statement.certificate().checkpoint.block_time_ms,
            deposited: certified.iter().map(|account| account.get_deposited_total()).sum(),
            drawn: certified.iter().map(|account| account.get_drawn_total()).sum(),
            double_drawn: double_drawn.iter().sum(),
            uncertified_record_count: statement.uncertified_records().len(),
            payments: plan_payments(&claims),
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

fn get_funding(account: &Account) -> i128 {
    account.get_deposited_total() + account.get_drawn_total()
}

/// Distributes the issuer's money over the positive balances. Each account first gets back what it brought in itself,
/// so that members who lend each other credit cannot take another member's unspent deposit.
fn allocate_funds(accounts: &[&Account]) -> Vec<Amount> {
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

/// Moves the sum of `double_drawn` from `owed_by_issuer` to `disputed`: first what the accounts that drew it still hold,
/// then what others received. Nobody's own unspent funds are disputed for another's draw.
fn dispute_double_draws(accounts: &mut [AccountSettlement], certified: &[&Account], double_drawn: &[i128]) {
    let dispute = |account: &mut AccountSettlement, limit: i128| {
        let amount = limit.clamp(0, account.owed_by_issuer.into());
        account.owed_by_issuer -= amount as Amount;
        account.disputed += amount as Amount;
        amount
    };
    let mut remaining: i128 =
        accounts.iter_mut().zip(double_drawn).map(|(account, &drawn)| drawn - dispute(account, drawn)).sum();
    for (account, certified) in accounts.iter_mut().zip(certified) {
        let received_part = i128::from(account.owed_by_issuer + account.disputed) - get_funding(certified);
        remaining -= dispute(account, remaining.min(received_part));
    }
}

/// Clears `claims`, which are indexed by account id and sum to zero. It pairs equal debts and claims, then repeatedly
/// the largest with the largest. The shortest list is NP-hard to find.
fn plan_payments(claims: &[i128]) -> Vec<Payment> {
    let iter_claims = || (0..).map(AccountId).zip(claims.iter().copied());
    let mut creditors_by_claim: BTreeMap<i128, Vec<AccountId>> = BTreeMap::new();
    for (account, claim) in iter_claims().filter(|&(_, claim)| claim > 0) {
        creditors_by_claim.entry(claim).or_default().push(account);
    }
    let (mut payments, mut debts) = (Vec::new(), BinaryHeap::new());
    for (payer, claim) in iter_claims().filter(|&(_, claim)| claim < 0) {
        match creditors_by_claim.get_mut(&-claim).and_then(Vec::pop) {
            Some(payee) => payments.push(Payment { payer, payee, amount: -claim as Amount }),
            None => debts.push((-claim, Reverse(payer))),
        }
    }
    let mut claims: BinaryHeap<_> = (creditors_by_claim.into_iter())
        .flat_map(|(claim, creditors)| creditors.into_iter().map(move |payee| (claim, Reverse(payee))))
        .collect();
    while let (Some((debt, payer)), Some((claim, payee))) = (debts.pop(), claims.pop()) {
        let amount = debt.min(claim);
        payments.push(Payment { payer: payer.0, payee: payee.0, amount: amount as Amount });
        debts.extend((debt > amount).then_some((debt - amount, payer)));
        claims.extend((claim > amount).then_some((claim - amount, payee)));
    }
    payments
}
