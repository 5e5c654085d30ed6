//! Joins the conflicting histories of a stall, so that every customer gets what it saw as final.
//!
//! Only the stall's voters can cause a conflict, so each doubt is resolved for the customer, and the vendor gets what
//! remains of the signed funds. Every signature counts once, so the issuer never owes more than was signed.

use std::collections::BTreeMap;

use huddle_types::{Account, AccountId, Balance, PublicKey};

use crate::VerifiedStatement;
use crate::conflict::get_received_total;

fn add_to_balance(account: &mut Account, amount: i128) {
    account.balance = (i128::from(account.balance) + amount).clamp(Balance::MIN.into(), Balance::MAX.into()) as Balance;
}

/// An account in one history, and whether its holder exported that history.
type Version<'a> = (&'a Account, bool);

/// Returns the one of `versions` with the most own entries, or else the holder's, with the greatest credits of any.
fn merge_versions(versions: &[Version]) -> Option<Account> {
    let get_rank = |&&(account, is_own): &&Version| {
        (account.next_nonce, is_own, get_received_total(account), account.get_net_transfers())
    };
    let mut merged = versions.iter().max_by_key(get_rank)?.0.clone();
    let mut deposits: Vec<_> = versions.iter().flat_map(|(account, _)| &account.deposits).cloned().collect();
    deposits.sort_by_key(|deposit| (deposit.series, std::cmp::Reverse(deposit.total)));
    deposits.dedup_by_key(|deposit| deposit.series);
    let received_total = versions.iter().map(|(account, _)| get_received_total(account)).max()?;
    merged.deposits = deposits;
    let missing_total = received_total - get_received_total(&merged);
    add_to_balance(&mut merged, missing_total);
    Some(merged)
}

impl VerifiedStatement {
    /// Makes [`Self::list_accounts`] return the union of this history and those of `others`. Accounts that only
    /// `others` have get new ids, and account 0 balances the transfers.
    pub fn reconcile_histories(mut self, others: &[Self]) -> Self {
        let own_accounts = self.list_accounts();
        let mut versions_by_key: BTreeMap<PublicKey, Vec<Version>> = BTreeMap::new();
        // A vendor could otherwise draw one ticket in each of any number of histories.
        let mut ticket_holders = BTreeMap::new();
        for statement in std::iter::once(&self).chain(others.iter().rev()) {
            for account in statement.list_accounts() {
                let mut tickets = account.draws.iter().map(|drawn| drawn.ticket.key);
                if tickets.all(|ticket| *ticket_holders.entry(ticket).or_insert(account.key) == account.key) {
                    let is_own = statement.get_exporter() == Some(account.key);
                    versions_by_key.entry(account.key).or_default().push((account, is_own));
                }
            }
        }
        let ids: BTreeMap<_, _> = own_accounts.iter().map(|account| (account.key, account.id)).collect();
        let mut new_ids = (self.state.account_count..).map(AccountId);
        let assign_id = |account: Account| {
            let founder_id = (account.key == self.genesis().founder).then_some(AccountId(0));
            Some(Account { id: ids.get(&account.key).copied().or(founder_id).or_else(|| new_ids.next())?, ..account })
        };
        let mut accounts: Vec<_> =
            versions_by_key.values().filter_map(|versions| merge_versions(versions)).filter_map(assign_id).collect();
        accounts.sort_by_key(|account| account.id);
        let surplus: i128 = accounts.iter().map(Account::get_net_transfers).sum();
        if let Some(takings) = accounts.first_mut().filter(|account| account.id == AccountId(0)) {
            add_to_balance(takings, -surplus);
        }
        self.reconciled_accounts = Some(accounts);
        self
    }
}
