//! The most that each group may claim of each ticket, according to its settled statement and to the holder's.
//!
//! A holder spends refused or refunded value again. Its statement of the group that gave the value back bounds that
//! group's claim, whatever another statement of the group says. Nobody else's file sets a bound, so that none can cancel
//! a sale.

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::VerifiedStatement;
use huddle_types::{Account, Amount, Fingerprint, GroupDraw, GroupId, PublicKey};

/// A group, an account's key and a ticket's key.
pub(crate) type Holding = (GroupId, PublicKey, PublicKey);

/// The group holds at most `net_drawn` of the offsets below `end`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ceiling {
    end: Amount,
    net_drawn: i128,
}

/// The accounts in a closing statement.
struct Closing {
    /// Of the keys of all accounts, including the archived ones that the file omits.
    fingerprints: BTreeSet<Fingerprint>,
    /// The keys of the accounts that the file includes.
    account_keys: BTreeSet<PublicKey>,
    /// By account key and ticket key.
    net_drawn: BTreeMap<(PublicKey, PublicKey), i128>,
}

impl Closing {
    fn find_ceiling(&self, &(group, account_key, ticket_key): &Holding) -> Option<Ceiling> {
        let net_drawn = match self.net_drawn.get(&(account_key, ticket_key)) {
            Some(&net_drawn) => net_drawn,
            None if self.account_keys.contains(&account_key) => 0,
            None if self.fingerprints.contains(&Fingerprint::compute(&group, &account_key.0)) => return None,
            None => 0,
        };
        Some(Ceiling { end: Amount::MAX, net_drawn })
    }
}

#[derive(Default)]
pub(crate) struct Ceilings {
    by_holding: BTreeMap<Holding, BTreeSet<Ceiling>>,
    /// By group and the one account key that they bind, or `None` if they bind all.
    closings: BTreeMap<(GroupId, Option<PublicKey>), Vec<Closing>>,
}

fn iter_ticket_keys(account: &Account) -> impl Iterator<Item = PublicKey> {
    account.draws.iter().map(|drawn| drawn.ticket.key).chain(account.extension.ticket_returns.keys().copied())
}

impl Ceilings {
    /// Makes `statement` bound the draws of the account with key `holder`, or of all accounts if that is `None`.
    pub fn add_statement(&mut self, statement: &VerifiedStatement, holder: Option<PublicKey>) {
        let group = *statement.group();
        let accounts = statement.list_accounts().into_iter().filter(|each| holder.is_none_or(|key| key == each.key));
        if statement.is_closed() {
            let account_keys = accounts.clone().map(|account| account.key).collect();
            let draws =
                accounts.flat_map(|each| iter_ticket_keys(each).map(|key| ((each.key, key), each.get_net_drawn(&key))));
            let net_drawn = draws.collect();
            let mut fingerprints = statement.list_key_fingerprints();
            if let Some(fingerprint) = holder.map(|key| Fingerprint::compute(&group, &key.0)) {
                fingerprints = fingerprints.take(&fingerprint).into_iter().collect();
            }
            self.closings.entry((group, holder)).or_default().push(Closing { fingerprints, account_keys, net_drawn });
        } else if statement.genesis().is_v3() {
            for account in accounts {
                for key in iter_ticket_keys(account) {
                    let ceiling =
                        Ceiling { end: account.get_next_offset(&key), net_drawn: account.get_net_drawn(&key) };
                    self.by_holding.entry((group, account.key, key)).or_default().insert(ceiling);
                }
            }
        }
    }

    /// Returns how much of the `draws` on one ticket each holding may claim.
    pub fn limit_claims(&self, ticket_key: PublicKey, draws: &[GroupDraw]) -> BTreeMap<Holding, i128> {
        let mut by_holding: BTreeMap<Holding, Vec<_>> = BTreeMap::new();
        for draw in draws {
            by_holding.entry((draw.group, draw.account_key, ticket_key)).or_default().push(draw.range);
        }
        (by_holding.into_iter())
            .map(|(holding, ranges)| {
                let sum_below =
                    |end| ranges.iter().map(|range| i128::from(range.count_offsets_in(&(0..end)))).sum::<i128>();
                let closings = [None, Some(holding.1)].map(|holder| self.closings.get(&(holding.0, holder)));
                let returned = (self.by_holding.get(&holding).into_iter().flatten().copied())
                    .chain(closings.into_iter().flatten().flatten().filter_map(|each| each.find_ceiling(&holding)))
                    .map(|Ceiling { end, net_drawn }| sum_below(end) - net_drawn)
                    .fold(0, i128::max);
                (holding, sum_below(Amount::MAX) - returned)
            })
            .collect()
    }
}
