//! Turns a settlement into the lines of a batch, and sets the earlier payments against them.
//!
//! Invariant: value that was paid in one line is not paid in another. It moves between lines when the operator registers a
//! stall or reissues a ticket, and when a founder spends takings.

use std::collections::BTreeMap;

use huddle_types::{AccountId, Currency, GroupId, Name, PublicKey};

use crate::replacements::find_original_keys;
use crate::{GroupSettlement, Payee, PayeeKind, PayoutBatch, PayoutLine, Settlement, Terms};

impl Settlement {
    /// Iterates over the registered groups without a vendor identity, with the key and the takings of the founder of each.
    fn iter_registered_takings<'a>(
        &'a self,
        terms: &'a Terms,
    ) -> impl Iterator<Item = (&'a GroupSettlement, PublicKey, i128)> {
        let groups = self.groups.iter().filter(|group| {
            Some(group.issuer) == terms.issuer
                && group.vendor.is_none()
                && terms.registered_groups.contains(&group.group)
        });
        groups.filter_map(|group| {
            let founder = group.find_account(AccountId(0))?;
            // What the founder has paid to others comes out of its own top-ups first.
            let others = group.accounts.iter().filter(|account| account.key != founder.key);
            let spent = others.map(|account| account.received).sum::<i128>().min(founder.spent.into());
            let unspent_deposits = (founder.deposited - spent).max(0);
            Some((group, founder.key, (i128::from(founder.owed_by_issuer) - unspent_deposits).max(0)))
        })
    }

    /// Lists the groups whose takings no batch pays yet, because their founders can still spend them.
    pub fn list_deferred_groups<'a>(&'a self, terms: &'a Terms) -> Vec<&'a GroupSettlement> {
        let groups =
            self.iter_registered_takings(terms).filter(|(group, _, takings)| *takings > 0 && is_deferred(group, terms));
        groups.map(|(group, ..)| group).collect()
    }
}

fn is_deferred(group: &GroupSettlement, terms: &Terms) -> bool {
    group.can_ticket_holders_vote && !group.is_closed && !terms.lost_groups.contains(&group.group)
}

/// Returns the name of each payee of `settlement`, and what it is owed.
pub(crate) fn list_claims(
    settlement: &Settlement,
    terms: &Terms,
    last: Option<&PayoutBatch>,
) -> BTreeMap<Payee, (Name, i128)> {
    let build_payee = |kind, key, currency: &Currency, group| Payee { kind, key, currency: currency.clone(), group };
    let mut claims = BTreeMap::new();
    for book in &settlement.currencies {
        for payout in &book.payouts {
            let kind = if payout.is_vendor { PayeeKind::Vendor } else { PayeeKind::Member };
            claims.insert(build_payee(kind, payout.key, &book.currency, None), (payout.name.clone(), payout.amount));
        }
        for ticket in &book.tickets {
            let payee = build_payee(PayeeKind::Ticket, ticket.key, &book.currency, None);
            claims.insert(payee, (Name::default(), ticket.amounts.leftover));
        }
    }
    for (group, founder, mut takings) in settlement.iter_registered_takings(terms) {
        let Some((name, balance)) = claims.get_mut(&build_payee(PayeeKind::Member, founder, &group.currency, None))
        else {
            continue;
        };
        *balance -= takings;
        let (name, payee) = (name.clone(), build_payee(PayeeKind::Stall, founder, &group.currency, Some(group.group)));
        if is_deferred(group, terms) {
            // What release 0.5 has paid of these takings is no overpayment.
            let old_payee = Payee { group: None, ..payee.clone() };
            let mut lines = last.into_iter().flat_map(|batch| &batch.lines);
            takings =
                takings.min(lines.find(|line| [&payee, &old_payee].contains(&&line.payee)).map_or(0, |line| line.owed));
        }
        claims.insert(payee, (name, takings));
    }
    claims
}

/// Counts up to `max_amount` of the overpayment of line `source` as paid in line `target`, and returns how much.
fn move_overpayment(lines: &mut [PayoutLine], [source, target]: [usize; 2], max_amount: i128) -> i128 {
    let amount = max_amount.min(lines[source].compute_overpayment()).min(lines[target].compute_payment());
    lines[source].paid_before -= amount;
    lines[target].paid_before += amount;
    amount
}

/// Sets the overpayment of each of `lines` against the others that its value may have moved to. The lines are sorted by payee.
pub(crate) fn offset_overpayments(lines: &mut [PayoutLine], settlement: &Settlement, terms: &Terms) {
    let original_keys = find_original_keys(terms);
    let mut indices_by_owner: BTreeMap<_, Vec<usize>> = BTreeMap::new();
    for (index, PayoutLine { payee, .. }) in lines.iter().enumerate() {
        let owner = match payee.kind {
            PayeeKind::Vendor => continue,
            PayeeKind::Stall | PayeeKind::Member => (PayeeKind::Member, payee.key),
            PayeeKind::Ticket => (PayeeKind::Ticket, original_keys.get(&payee.key).copied().unwrap_or(payee.key)),
        };
        indices_by_owner.entry((owner, payee.currency.clone())).or_default().push(index);
    }
    for indices in indices_by_owner.values() {
        for (&source, &target) in indices.iter().flat_map(|source| indices.iter().map(move |target| (source, target))) {
            move_overpayment(lines, [source, target], i128::MAX);
        }
    }
    for (group, founder, _) in settlement.iter_registered_takings(terms) {
        offset_spent_takings(lines, group, founder);
    }
}

/// A founder can spend the takings that top-ups paid, also after a batch has paid them. Their recipients are not paid them again.
fn offset_spent_takings(lines: &mut [PayoutLine], group: &GroupSettlement, founder: PublicKey) {
    let find_line = |lines: &[PayoutLine], kind, key, id: Option<GroupId>| {
        let payee = Payee { kind, key, currency: group.currency.clone(), group: id };
        lines.binary_search_by(|line| line.payee.cmp(&payee)).ok()
    };
    let sources = [Some(group.group), None].map(|id| find_line(lines, PayeeKind::Stall, founder, id));
    let mut spent = group.find_account(AccountId(0)).map_or(0, |account| i128::from(account.spent));
    for account in group.accounts.iter().filter(|account| account.key != founder && account.received > 0) {
        let Some(target) = find_line(lines, PayeeKind::Member, account.key, None) else { continue };
        let mut received = account.received;
        for source in sources.into_iter().flatten() {
            let amount = move_overpayment(lines, [source, target], spent.min(received));
            (spent, received) = (spent - amount, received - amount);
        }
    }
}
