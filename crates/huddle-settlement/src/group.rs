//! Settles one group.

use std::collections::BTreeMap;

use huddle_ledger::{Clearing, Payment, VerifiedStatement};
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
    /// The key that is paid for account 0, if the issuer signed a vendor identity for this stall.
    pub vendor: Option<PublicKey>,
    /// The unit of the amounts.
    pub currency: Currency,
    /// False if the group may have ordered more since.
    pub is_closed: bool,
    /// The time of the statement's last block.
    pub certified_at_ms: TimestampMs,
    /// The sum of the deposits.
    pub deposited: i128,
    /// The sum of the draws.
    pub drawn: i128,
    /// The part of `drawn` that its holders also drew in another settled group.
    pub double_drawn: i128,
    /// The number of later records that a file of version 1 lists without proof, which are not settled.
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
    /// The account's id.
    pub account: AccountId,
    /// The account's key.
    pub key: PublicKey,
    /// The account's name.
    pub name: Name,
    /// Whether a fork proof closed the account.
    pub is_expelled: bool,
    /// The final balance.
    pub balance: Balance,
    /// The part of the balance that the issuer pays.
    pub owed_by_issuer: Amount,
    /// The part that the issuer refuses as drawn twice. [`GroupSettlement::payments`] cover the rest.
    pub disputed: Amount,
    /// The change of the balance that the uncertified records claim.
    pub uncertified_change: i128,
}

impl GroupSettlement {
    /// Returns the payer and the payee of `payment`, which must be one of `payments`.
    pub fn get_parties(&self, payment: &Payment) -> [&AccountSettlement; 2] {
        [payment.payer, payment.payee].map(|id| &self.accounts[self.accounts.partition_point(|each| each.account < id)])
    }

    pub(crate) fn new(
        statement: &VerifiedStatement,
        double_drawn: &DoubleDrawn,
        disputed: &DoubleDrawn,
        terms: &Terms,
    ) -> Self {
        let (genesis, certified) = (statement.genesis(), statement.list_accounts());
        let changes = sum_balance_changes(statement.uncertified_records());
        let clearing = Clearing::new(&certified, Some(genesis.issuer).filter(|&key| terms.issuer != Some(key)));
        let mut accounts: Vec<_> = (certified.iter().zip(clearing.accounts))
            .map(|(account, cleared)| AccountSettlement {
                account: account.id,
                key: account.key,
                name: account.name.clone(),
                is_expelled: account.is_expelled(),
                balance: account.balance,
                owed_by_issuer: cleared.owed_by_issuer,
                disputed: 0,
                uncertified_change: changes.get(&account.id).copied().unwrap_or(0),
            })
            .collect();
        let [double_drawn, disputed] = [double_drawn, disputed].map(|sums| {
            let get_sum = |account: &&Account| sums.get(&(*statement.group(), account.key)).copied().unwrap_or(0);
            certified.iter().map(get_sum).collect::<Vec<i128>>()
        });
        dispute_double_draws(&mut accounts, &certified, &disputed);
        Self {
            group: *statement.group(),
            name: genesis.name.clone(),
            issuer: genesis.issuer,
            vendor: genesis.extension.vendor.as_ref().map(|proof| proof.key),
            currency: genesis.currency.clone(),
            is_closed: statement.is_closed(),
            certified_at_ms: statement.get_time_ms(),
            deposited: certified.iter().map(|account| account.get_deposited_total()).sum(),
            drawn: certified.iter().map(|account| account.get_drawn_total()).sum(),
            double_drawn: double_drawn.iter().sum(),
            uncertified_record_count: statement.uncertified_records().len(),
            payments: clearing.payments,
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
        let funding = certified.get_deposited_total() + certified.get_drawn_total();
        let received_part = i128::from(account.owed_by_issuer + account.disputed) - funding;
        remaining -= dispute(account, remaining.min(received_part));
    }
}
