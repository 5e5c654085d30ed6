//! Settles one group.

use std::collections::BTreeMap;

use huddle_ledger::{Clearing, GroupDebts, Payment, VerifiedStatement};
use huddle_types::{
    Account, AccountId, Amount, Balance, Currency, GroupId, LogRecord, Memo, Name, Party, Position, PublicKey,
    RecordBody, TimestampMs,
};
use serde::Serialize;

use crate::disputes::Findings;
use crate::withholding::GroupPayouts;
use crate::{StallHistory, Terms};

/// One group at its latest statement.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct GroupSettlement {
    /// The group's id.
    pub group: GroupId,
    /// The group's name.
    pub name: Name,
    /// The key that owes `deposited + drawn`.
    pub issuer: PublicKey,
    /// The key that is paid the takings in account 0, if the issuer signed a vendor identity for this stall.
    pub vendor: Option<PublicKey>,
    /// The unit of the amounts.
    pub currency: Currency,
    /// False if the group may have ordered more since.
    pub is_closed: bool,
    /// The number of entries in the statement.
    pub log_length: u64,
    /// See [`huddle_types::Genesis::restricts_ticket_value`].
    #[serde(skip)]
    pub restricts_ticket_value: bool,
    /// It is empty, except in a stall without a vendor identity.
    #[serde(skip)]
    pub history: StallHistory,
    /// The time of the statement's last block.
    pub certified_at_ms: TimestampMs,
    /// The sum of the deposits.
    pub deposited: i128,
    /// The sum of the draws, less their refunds and `charged_back`.
    pub drawn: i128,
    /// The draws that the statement claims although its holder's shows that the group refused or refunded them.
    pub charged_back: i128,
    /// The part of `drawn` that its holders also drew in another settled group or account.
    pub double_drawn: i128,
    /// The deposits and draws whose owner is unknown, because an account is missing, histories conflict or
    /// several members may bear a charge-back. They are not paid.
    pub unassigned: i128,
    /// The number of later records that a file of version 1 lists without proof, which are not settled.
    pub uncertified_record_count: usize,
    /// Every account, by increasing id.
    pub accounts: Vec<AccountSettlement>,
    /// Who pays whom to clear the negative balances. An issuer that is a member and not the operator holds the
    /// deposits, and pays them out here too. There are fewer payments than accounts, and none if one is missing.
    pub payments: Vec<Payment>,
    /// The shares of payment requests that were neither paid nor cancelled. No debtor has signed them, so `payments`
    /// does not include them.
    pub unpaid_shares: Vec<UnpaidShare>,
    /// The open shares of expenses that guests owe.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unpaid_guest_shares: Vec<UnpaidGuestShare>,
    /// The number of open expenses and carried entries. `payments` omits them, and [`huddle_ledger::Debts`] includes them.
    pub expense_entry_count: usize,
}

/// An open share of a payment request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct UnpaidShare {
    /// The request's position in the log.
    pub position: Position,
    /// What the request is for.
    pub memo: Memo,
    /// The debtor, the account that asked, and the amount.
    #[serde(flatten)]
    pub debt: Payment,
}

/// The open share of a guest, which has no account, in an expense.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct UnpaidGuestShare {
    /// The expense's position in the log.
    pub position: Position,
    /// What the expense is for.
    pub memo: Memo,
    /// The debtor.
    pub guest: Name,
    /// The account that entered the expense.
    pub payee: AccountId,
    /// The share.
    pub amount: Amount,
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
    /// The final balance, or the last known one of a missing account.
    pub balance: Balance,
    /// The part of the balance that the issuer pays.
    pub owed_by_issuer: Amount,
    /// The sum of the account's deposits and top-ups.
    #[serde(skip)]
    pub deposited: i128,
    /// An upper bound on the part of `owed_by_issuer` that other accounts paid to it.
    #[serde(skip)]
    pub received: i128,
    /// What it paid to other accounts. For account 0 that excludes the refunds which the accounts still list.
    #[serde(skip)]
    pub spent: Amount,
    /// The part that the issuer refuses as possibly drawn twice. [`GroupSettlement::payments`] cover the rest.
    pub disputed: Amount,
    /// The part that the issuer refuses because the group had given it back to a ticket.
    pub charged_back: Amount,
    /// The change of the balance that the uncertified records claim.
    pub uncertified_change: i128,
}

impl GroupSettlement {
    /// Returns the account `id`, unless it is archived and no statement includes it.
    pub fn find_account(&self, id: AccountId) -> Option<&AccountSettlement> {
        self.accounts.binary_search_by_key(&id, |each| each.account).ok().map(|index| &self.accounts[index])
    }

    /// Returns the payer and the payee of `payment`, which must be one of `payments`.
    pub fn get_parties(&self, payment: &Payment) -> [&AccountSettlement; 2] {
        [payment.payer, payment.payee].map(|id| &self.accounts[self.accounts.partition_point(|each| each.account < id)])
    }

    /// Returns the part of its own top-ups that account 0 has spent. Its payments to others use those first.
    pub(crate) fn compute_spent_deposits(&self) -> i128 {
        let Some(founder) = self.find_account(AccountId(0)) else { return 0 };
        let others = self.accounts.iter().filter(|account| account.key != founder.key);
        let estimate_spending = || others.map(|account| account.received).sum::<i128>().min(founder.spent.into());
        self.history.get_founder_spending().unwrap_or_else(estimate_spending).min(founder.deposited)
    }

    /// Reports `amount` as charged back. The takings and `drawn` lack it already.
    pub(crate) fn add_sale_charge_back(&mut self, amount: Amount) {
        self.charged_back += i128::from(amount);
        self.accounts
            .iter_mut()
            .filter(|each| each.account == AccountId(0))
            .for_each(|each| each.charged_back += amount);
    }

    /// Settles `statement`, except for the disputed value.
    pub(crate) fn compute_payouts(
        statement: &VerifiedStatement,
        history: StallHistory,
        findings: &Findings,
        terms: &Terms,
    ) -> GroupPayouts {
        let (genesis, certified) = (statement.genesis(), statement.list_accounts());
        let changes = sum_balance_changes(statement.uncertified_records());
        let clearing =
            Clearing::from_statement(statement, Some(genesis.issuer).filter(|&key| terms.issuer != Some(key)));
        let assigned: i128 =
            clearing.accounts.iter().map(|each| i128::from(each.owed_by_issuer) + each.cash_held).sum();
        let sum_refunds = |account: &&Account| {
            let listed = account.refunds.values().copied().fold(0, Amount::saturating_add);
            listed.max(Amount::try_from(account.get_returned_total()).unwrap_or(0))
        };
        let members = certified.iter().filter(|account| account.id < huddle_ledger::FIRST_SALE_ACCOUNT);
        let refunded_total = members.map(sum_refunds).fold(0, Amount::saturating_add);
        let accounts: Vec<_> = (certified.iter().zip(clearing.accounts))
            .map(|(account, cleared)| AccountSettlement {
                account: account.id,
                key: account.key,
                name: account.name.clone(),
                is_expelled: account.is_expelled(),
                balance: account.balance,
                owed_by_issuer: cleared.owed_by_issuer,
                deposited: account.get_deposited_total(),
                received: 0,
                spent: account.spent_total.saturating_sub(if account.id == AccountId(0) { refunded_total } else { 0 }),
                disputed: 0,
                charged_back: 0,
                uncertified_change: changes.get(&account.id).copied().unwrap_or(0),
            })
            .collect();
        let get_finding = |account: &Account| {
            findings.by_account.get(&(*statement.group(), account.key)).copied().unwrap_or_default()
        };
        let deposited = certified.iter().map(|account| account.get_deposited_total()).sum();
        let claimed: i128 = certified.iter().map(|account| account.get_drawn_total()).sum();
        let drawn = certified.iter().map(|account| get_finding(account).valid).sum();
        let unpaid_shares = statement.iter_open_requests().flat_map(|(position, open)| {
            open.request.shares.iter().map(move |share| UnpaidShare {
                position,
                memo: open.request.memo.clone(),
                debt: Payment { payer: share.debtor, payee: open.payee, amount: share.amount },
            })
        });
        let group = Self {
            group: *statement.group(),
            name: genesis.name.clone(),
            issuer: genesis.issuer,
            vendor: genesis.extension.vendor.as_ref().map(|proof| proof.key),
            currency: genesis.currency.clone(),
            is_closed: statement.is_closed(),
            log_length: statement.log().length(),
            restricts_ticket_value: genesis.restricts_ticket_value(),
            history,
            certified_at_ms: statement.get_time_ms(),
            deposited,
            drawn,
            charged_back: claimed - drawn,
            unassigned: deposited + claimed - assigned,
            double_drawn: certified.iter().map(|account| get_finding(account).double_drawn).sum(),
            uncertified_record_count: statement.uncertified_records().len(),
            payments: clearing.payments,
            unpaid_shares: unpaid_shares.collect(),
            unpaid_guest_shares: list_guest_shares(statement, &certified),
            expense_entry_count: statement.count_expense_entries(),
            accounts,
        };
        let states = Vec::from_iter(certified.iter().map(|&account| (account, get_finding(account))));
        GroupPayouts::new(group, &states, genesis.restricts_ticket_value())
    }
}

fn list_guest_shares(statement: &VerifiedStatement, accounts: &[&Account]) -> Vec<UnpaidGuestShare> {
    let mut shares = Vec::new();
    if statement.count_expense_entries() == 0 {
        return shares;
    }
    for expense in GroupDebts::from_statement(statement).iter_expenses() {
        let author = accounts.iter().find(|account| account.key == expense.origin.author);
        for (party, amount) in &expense.open_shares {
            if let (Party::Guest(guest), Some(position), Some(author)) = (party, expense.position, author) {
                let (memo, guest) = (expense.memo.clone(), guest.clone());
                shares.push(UnpaidGuestShare { position, memo, guest, payee: author.id, amount: *amount });
            }
        }
    }
    shares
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
