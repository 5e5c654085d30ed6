//! Accounts for the top-ups that the operator sold.
//!
//! Invariant: each listed top-up is in an account of a settled group, or is paid back, or is reserved.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{
    Account, AccountId, Amount, Currency, DirectVerifier, Fingerprint, GroupId, Name, PublicKey, TopUp,
};
use serde::Serialize;

use crate::issuer::IssuerBooks;
use crate::selection::Selection;
use crate::{Payout, Terms};

/// The value of a top-up whose owner the files leave open.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ReservedTopUp {
    /// The group for which it was issued. A [`crate::WithheldGroup`] has the cause.
    pub group: GroupId,
    /// The key that it credits.
    pub payee: PublicKey,
    /// The reserved part.
    pub amount: Amount,
}

/// A top-up that no settled account shows.
struct UnusedTopUp<'a> {
    top_up: &'a TopUp,
    /// The part that its payee may have spent.
    reserved: Amount,
    /// The payee's name in the group, if it has an account.
    name: Name,
    group_currency: Option<Currency>,
    is_group_closed: bool,
}

pub(crate) struct TopUpBook<'a> {
    terms: &'a Terms,
    /// By group, and then by payee and series.
    by_group: BTreeMap<GroupId, BTreeMap<(PublicKey, u64), UnusedTopUp<'a>>>,
}

impl<'a> TopUpBook<'a> {
    /// Starts with each top-up that [`Terms::issuer`] signed, as if its group had no file.
    pub fn new(terms: &'a Terms) -> Self {
        let mut by_group: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        for top_up in &terms.issued_top_ups {
            let (group, payee, total) = (top_up.group, top_up.deposit.payee, top_up.deposit.signed_total);
            if terms.issuer.is_some_and(|issuer| total.verify(&group, &payee, &issuer, &DirectVerifier)) {
                let reserved = if terms.lost_groups.contains(&group) { 0 } else { total.total };
                let unused = UnusedTopUp {
                    top_up,
                    reserved,
                    name: Name::default(),
                    group_currency: None,
                    is_group_closed: false,
                };
                by_group.entry(group).or_default().insert((payee, total.series), unused);
            }
        }
        Self { terms, by_group }
    }

    pub fn has_group(&self, group: &GroupId) -> bool {
        self.by_group.contains_key(group)
    }

    /// Removes the top-ups that `selection` settles, and decides how much of each other one of its group is reserved.
    pub fn examine_group(&mut self, selection: &Selection) {
        let statement = &selection.statement;
        let (group, genesis) = (statement.group(), statement.genesis());
        let Some(top_ups) = self.by_group.get_mut(group) else { return };
        let accounts = BTreeMap::from_iter(statement.list_accounts().into_iter().map(|account| (account.key, account)));
        let has_missing_accounts = !selection.missing_credentials.is_empty();
        let fingerprints = if has_missing_accounts { statement.list_key_fingerprints() } else { BTreeSet::new() };
        let is_current = |account: &&Account| {
            account.id == AccountId(0)
                || account.credentials.first().is_some_and(|each| !selection.missing_credentials.contains(each))
        };
        // A group of another issuer cannot have redeemed any.
        let is_redeemable = self.terms.issuer == Some(genesis.issuer);
        top_ups.retain(|&(payee, series), unused| {
            let (account, (source, grant)) = (accounts.get(&payee), unused.top_up.to_source());
            let is_account_missing =
                fingerprints.contains(&Fingerprint::compute(group, &payee.0)) && !account.is_some_and(is_current);
            unused.reserved = if is_redeemable && (!selection.is_payable() || is_account_missing) {
                grant.value
            } else {
                let missing_amount = selection.unpaid_sales.missing_sources.get(&source.compute_fingerprint(group));
                missing_amount.map_or(0, |&amount| amount.min(grant.value))
            };
            unused.name = account.map(|account| account.name.clone()).unwrap_or_default();
            (unused.group_currency, unused.is_group_closed) = (Some(genesis.currency.clone()), statement.is_closed());
            !selection.is_payable() || account.is_none_or(|account| account.get_series_total(series) == 0)
        });
    }

    pub fn add_payouts(self, books: &mut IssuerBooks) {
        let Some(issuer) = self.terms.issuer else { return };
        for unused in self.by_group.into_values().flat_map(BTreeMap::into_values) {
            let TopUp { group, deposit, currency } = unused.top_up;
            let ticket_currency = || self.terms.issued_tickets.first().map(|ticket| ticket.currency.clone());
            let currency = currency.as_deref().cloned().or(unused.group_currency).or_else(ticket_currency);
            let amount = i128::from(deposit.signed_total.total - unused.reserved);
            let unclosed_amount = if unused.is_group_closed { 0 } else { amount };
            books.add_unused_top_up(
                (issuer, currency.unwrap_or_default()),
                Payout {
                    key: deposit.payee,
                    name: unused.name,
                    is_vendor: false,
                    amount,
                    unclosed_amount,
                    disputed: 0,
                },
                ReservedTopUp { group: *group, payee: deposit.payee, amount: unused.reserved },
            );
        }
    }
}
