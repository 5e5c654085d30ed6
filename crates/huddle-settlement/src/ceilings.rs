//! The most that each group may claim of each ticket, according to any of its statements.
//!
//! A holder spends refused or refunded value again. Its statement of the group that gave the value back bounds that
//! group's claim, whatever a later statement of the group says. If the holder exported a statement, another history
//! in someone else's sets no bound, so that it cannot cancel a payment that the holder saw as final.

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

/// The draws in a closing statement.
#[derive(PartialEq)]
struct Closing {
    /// Of the keys of all accounts, including the archived ones that the file omits.
    fingerprints: BTreeSet<Fingerprint>,
    /// By account key and then ticket key.
    net_drawn: BTreeMap<PublicKey, BTreeMap<PublicKey, i128>>,
}

impl Closing {
    fn find_ceiling(&self, (group, account_key, ticket_key): &Holding) -> Option<Ceiling> {
        let net_drawn = match self.net_drawn.get(account_key) {
            Some(tickets) => tickets.get(ticket_key).copied().unwrap_or(0),
            None if self.fingerprints.contains(&Fingerprint::compute(group, &account_key.0)) => return None,
            None => 0,
        };
        Some(Ceiling { end: Amount::MAX, net_drawn })
    }
}

/// Where a ceiling comes from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    /// The statement by which the group is paid.
    Settled,
    /// A collected file, with its exporter's key.
    File(Option<PublicKey>),
}

#[derive(Default)]
pub(crate) struct Ceilings {
    by_holding: BTreeMap<Holding, BTreeSet<(Ceiling, Source)>>,
    closings: BTreeMap<GroupId, Vec<(Closing, BTreeSet<Source>)>>,
    sources: BTreeSet<(GroupId, Source)>,
}

fn iter_ticket_keys(account: &Account) -> impl Iterator<Item = PublicKey> {
    account.draws.iter().map(|drawn| drawn.ticket.key).chain(account.extension.ticket_returns.keys().copied())
}

impl Ceilings {
    pub fn add_statement(&mut self, statement: &VerifiedStatement, source: Source) {
        let (group, accounts) = (*statement.group(), statement.list_accounts());
        self.sources.insert((group, source));
        if statement.is_closed() {
            let list_draws =
                |account: &Account| iter_ticket_keys(account).map(|key| (key, account.get_net_drawn(&key))).collect();
            let net_drawn = accounts.iter().map(|account| (account.key, list_draws(account))).collect();
            let closing = Closing { fingerprints: statement.list_key_fingerprints(), net_drawn };
            let closings = self.closings.entry(group).or_default();
            match closings.iter_mut().find(|(known, _)| *known == closing) {
                Some((_, sources)) => sources.extend([source]),
                None => closings.push((closing, [source].into())),
            }
        } else if statement.genesis().is_v3() {
            for account in accounts {
                for key in iter_ticket_keys(account) {
                    let ceiling =
                        Ceiling { end: account.get_next_offset(&key), net_drawn: account.get_net_drawn(&key) };
                    self.by_holding.entry((group, account.key, key)).or_default().insert((ceiling, source));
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
                let own_source = Source::File(Some(holding.1));
                let has_own_file = self.sources.contains(&(holding.0, own_source));
                let is_binding = |source: &Source| !has_own_file || [own_source, Source::Settled].contains(source);
                let closings = (self.closings.get(&holding.0).into_iter().flatten())
                    .filter(|(_, sources)| sources.iter().any(is_binding));
                let returned = (self.by_holding.get(&holding).into_iter().flatten())
                    .filter_map(|(ceiling, source)| is_binding(source).then_some(*ceiling))
                    .chain(closings.filter_map(|(closing, _)| closing.find_ceiling(&holding)))
                    .map(|Ceiling { end, net_drawn }| sum_below(end) - net_drawn)
                    .fold(0, i128::max);
                (holding, sum_below(Amount::MAX) - returned)
            })
            .collect()
    }
}
