//! Joins the statements of one group, so that whatever one of them proves is settled.
//!
//! Only a stall's voters can cause conflicting histories, so every customer keeps what its own file shows, and the
//! vendor gets what remains of the signed funds. An account counts each signature once. Value whose owner the files
//! leave open goes to nobody.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{Account, AccountId, Amount, Balance, Fingerprint, PublicKey, TicketDraws};

use crate::VerifiedStatement;
use crate::money::insert_or_replace;

pub(crate) fn add_to_balance(account: &mut Account, amount: i128) {
    account.balance = (i128::from(account.balance) + amount).clamp(Balance::MIN.into(), Balance::MAX.into()) as Balance;
}

fn clamp_amount(amount: i128) -> Amount {
    amount.clamp(0, Amount::MAX.into()) as Amount
}

/// Returns the transfers that `account` received and did not pass on to its tickets.
fn get_credited_total(account: &Account) -> i128 {
    account.get_received_total() - account.get_returned_total()
}

/// Returns what `account` paid from its deposits and received transfers, as opposed to its draws.
fn get_debited_total(account: &Account) -> i128 {
    (account.get_deposited_total() + get_credited_total(account) - i128::from(account.balance)).max(0)
}

/// Adds the draws of `other` and their refunds to `merged`, up to each ticket's value. They count as spent.
fn merge_draws(merged: &mut Account, other: &Account) {
    for TicketDraws { ticket, ranges } in &other.draws {
        let max_net_drawn = merged.get_net_drawn(&ticket.key) + other.get_net_drawn(&ticket.key);
        if merged.draws.iter().all(|drawn| drawn.ticket.key != ticket.key) {
            merged.draws.push(TicketDraws { ticket: ticket.clone(), ranges: Vec::new() });
        }
        let Some(drawn) = merged.draws.iter_mut().find(|drawn| drawn.ticket == *ticket) else { continue };
        for &range in ranges {
            let mut overlapping = drawn.ranges.iter().filter(|known| known.get_overlap(&range) > 0);
            if overlapping.all(|known| known.start == range.start && known.end < range.end) {
                insert_or_replace(&mut drawn.ranges, range, |range| range.start);
            }
        }
        let excess = clamp_amount(drawn.get_total() - max_net_drawn.min(ticket.value.into()));
        let refunded = &mut merged.extension.ticket_returns.entry(ticket.key).or_default().refunded;
        *refunded = excess.max(*refunded).max(other.get_ticket_returns(&ticket.key).refunded);
    }
}

/// An account in one history, and whether its holder exported that history.
type Version<'a> = (&'a Account, bool);

/// Returns the one of `versions` with the most own entries, or else the holder's, with the credits and payments of all.
/// A payment from the balance is omitted if the holder's own history has another result for it.
fn merge_versions(versions: &[Version]) -> Option<Account> {
    let get_rank = |&&(account, is_own): &&Version| {
        (account.next_nonce, is_own, account.get_received_total(), account.get_net_transfers())
    };
    let base = versions.iter().max_by_key(get_rank)?.0;
    let mut deposits: Vec<_> = versions.iter().flat_map(|(account, _)| &account.deposits).cloned().collect();
    deposits.sort_by_key(|deposit| (deposit.series, std::cmp::Reverse(deposit.total)));
    deposits.dedup_by_key(|deposit| deposit.series);
    let mut merged = Account { deposits, ..base.clone() };
    versions.iter().for_each(|(account, _)| merge_draws(&mut merged, account));

    let own_nonce = versions.iter().filter(|(_, is_own)| *is_own).map(|(account, _)| account.next_nonce).max();
    let undisputed = versions.iter().filter(|(account, is_own)| *is_own || Some(account.next_nonce) > own_nonce);
    let debited_total = undisputed.map(|(account, _)| get_debited_total(account)).max()?;
    let credited_total = versions.iter().map(|(account, _)| get_credited_total(account)).max()?;
    let balance_change = (merged.get_deposited_total() + credited_total - debited_total)
        - (base.get_deposited_total() + get_credited_total(base) - get_debited_total(base));
    add_to_balance(&mut merged, balance_change);
    merged.spent_total = clamp_amount(i128::from(merged.spent_total) + credited_total - get_credited_total(&merged));
    Some(merged)
}

/// The last statement of one history.
struct Head<'a> {
    accounts: BTreeMap<PublicKey, &'a Account>,
    /// The merged accounts that it has archived and does not include.
    omitted_ids: BTreeSet<AccountId>,
    /// What its missing accounts received beyond what their merged versions show.
    missing_credit: i128,
    /// The amount by which its takings exceed the merged takings.
    takings_shortfall: i128,
}

impl<'a> Head<'a> {
    fn new(statement: &'a VerifiedStatement, merged_accounts: &[Account]) -> Self {
        let accounts = BTreeMap::from_iter(statement.list_accounts().into_iter().map(|account| (account.key, account)));
        let fingerprints = statement.list_key_fingerprints();
        let omitted = Vec::from_iter(merged_accounts.iter().filter(|account| {
            !accounts.contains_key(&account.key)
                && fingerprints.contains(&Fingerprint::compute(statement.group(), &account.key.0))
        }));
        let surplus: i128 = accounts.values().chain(&omitted).map(|account| account.get_net_transfers()).sum();
        let sales_total = statement.sales().get_net_total();
        Self {
            omitted_ids: omitted.iter().map(|account| account.id).collect(),
            missing_credit: (sales_total - surplus).max(0),
            takings_shortfall: find_takings(accounts.values().copied())
                - sales_total
                - find_takings(merged_accounts.iter()),
            accounts,
        }
    }
}

fn find_takings<'a>(mut accounts: impl Iterator<Item = &'a Account>) -> i128 {
    accounts.find(|account| account.id == AccountId(0)).map_or(0, |account| account.balance.into())
}

/// Returns the greatest `get_total` of the `versions` that their holder exported, or zero.
fn find_own_total(versions: &[Version], get_total: impl Fn(&Account) -> i128) -> i128 {
    versions.iter().filter(|(_, is_own)| *is_own).map(|(account, _)| get_total(account)).fold(0, i128::max)
}

/// Returns the credits of `merged` that its holder's files lack, as far as one of `heads` has them in the takings.
fn compute_contested_credit(merged: &Account, versions: &[Version], heads: &[Head]) -> i128 {
    let own_total = find_own_total(versions, get_credited_total);
    let compute_excess = |head: &Head| {
        let head_total = head.accounts.get(&merged.key).map_or(0, |account| get_credited_total(account));
        (get_credited_total(merged) - head_total.max(own_total)).min(head.takings_shortfall)
    };
    heads.iter().map(compute_excess).fold(0, i128::max)
}

/// Returns the refunds of `merged` to `ticket_key` that its holder's files lack, as far as one of `heads` has them drawn.
fn compute_contested_refund(merged: &Account, ticket_key: &PublicKey, versions: &[Version], heads: &[Head]) -> i128 {
    let get_refunded = |account: &Account| i128::from(account.get_ticket_returns(ticket_key).refunded);
    let head_versions = heads.iter().filter_map(|head| head.accounts.get(&merged.key));
    let excess = head_versions.map(|account| account.get_net_drawn(ticket_key) - merged.get_net_drawn(ticket_key));
    excess.fold(0, i128::max).min(get_refunded(merged) - find_own_total(versions, get_refunded)).max(0)
}

impl VerifiedStatement {
    /// Makes [`Self::list_accounts`] also return each missing account as the last of `earlier` that holds it shows it.
    /// Those statements must be of this history, by increasing log length. Such an account may have changed since, so it
    /// still counts as missing: its payments fund the other balances, and its own balance is unproven.
    pub fn add_earlier_accounts(mut self, earlier: &[Self]) -> Self {
        if self.get_missing_account_count() == 0 {
            return self;
        }
        let (mut accounts, mut keys) = (BTreeMap::new(), BTreeSet::new());
        for account in std::iter::once(&self).chain(earlier.iter().rev()).flat_map(Self::list_accounts) {
            if !accounts.contains_key(&account.id) && keys.insert(account.key) {
                accounts.insert(account.id, account.clone());
            }
        }
        let is_stale = |id: &AccountId| !self.state.accounts.contains_key(id) && !self.source.archived.contains_key(id);
        let stale_accounts = accounts.values().filter(|account| is_stale(&account.id));
        self.unproven_balances = stale_accounts.map(|account| (account.id, account.balance.into())).collect();
        self.reconciled_accounts = Some(accounts.into_values().collect());
        self
    }

    /// Makes [`Self::list_accounts`] return the union of this history and those of `others`. Accounts that only
    /// `others` have get new ids, and account 0 balances the transfers. Several accounts may then hold one ticket.
    /// `heads` has the last statement of each history.
    pub fn reconcile_histories(mut self, others: &[Self], heads: &[Self]) -> Self {
        let own_accounts = self.list_accounts();
        let mut versions_by_key: BTreeMap<PublicKey, Vec<Version>> = BTreeMap::new();
        for statement in std::iter::once(&self).chain(others.iter().rev()) {
            for account in statement.list_accounts() {
                let is_own = statement.get_exporter() == Some(account.key);
                versions_by_key.entry(account.key).or_default().push((account, is_own));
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
        let heads = Vec::from_iter(heads.iter().map(|head| Head::new(head, &accounts)));
        // Account 0 has also balanced the transfers to missing accounts.
        let missing_credit = heads.iter().map(|head| head.missing_credit).sum();
        let (mut unproven_balances, mut contested_refunds) =
            (BTreeMap::from([(AccountId(0), missing_credit)]), Vec::new());
        for account in accounts.iter().filter(|account| account.id != AccountId(0)) {
            let versions = &versions_by_key[&account.key];
            let is_stale = heads.iter().any(|head| head.omitted_ids.contains(&account.id));
            let amount =
                if is_stale { account.balance.into() } else { compute_contested_credit(account, versions, &heads) };
            unproven_balances.insert(account.id, amount);
            let ticket_keys = account.draws.iter().map(|drawn| drawn.ticket.key);
            contested_refunds
                .extend(ticket_keys.map(|key| (key, compute_contested_refund(account, &key, versions, &heads))));
        }
        // The sale requests of all histories are joined separately, starting from those of this one.
        if let Some(takings) = accounts.first_mut().filter(|account| account.id == AccountId(0)) {
            add_to_balance(takings, self.sales().get_net_total());
        }
        (self.unproven_balances, self.contested_refunds) = (unproven_balances, contested_refunds);
        self.reconciled_accounts = Some(accounts);
        self
    }

    /// Returns ticket keys with the amounts that [`Self::reconcile_histories`] found refunded in one history and drawn
    /// in another, with no file of the holder to decide.
    pub fn get_contested_refunds(&self) -> &[(PublicKey, i128)] {
        &self.contested_refunds
    }
}
