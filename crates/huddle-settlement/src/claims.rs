//! Turns a settlement into the lines of a batch, and sets the earlier payments against them.
//!
//! Invariant: value that was paid in one line is not paid in another. It moves between lines when the operator registers a
//! stall or reissues a ticket. Where ticket holders vote, the takings wait for the close.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{AccountId, Currency, GroupId, Name, PublicKey};

use crate::replacements::find_original_keys;
use crate::{GroupSettlement, Payee, PayeeKind, PayoutBatch, PayoutLine, Settlement, Terms};

impl Settlement {
    /// Iterates over the registered groups without a vendor identity, with the key and the takings of the founder of each.
    pub(crate) fn iter_registered_takings<'a>(
        &'a self,
        terms: &'a Terms,
    ) -> impl Iterator<Item = (&'a GroupSettlement, PublicKey, i128)> {
        self.iter_takings(terms, &terms.registered_groups)
    }

    /// Like [`Self::iter_registered_takings`], for the groups in `ids`.
    pub(crate) fn iter_takings<'a>(
        &'a self,
        terms: &'a Terms,
        ids: &'a BTreeSet<GroupId>,
    ) -> impl Iterator<Item = (&'a GroupSettlement, PublicKey, i128)> {
        let groups = self
            .groups
            .iter()
            .filter(|group| Some(group.issuer) == terms.issuer && group.vendor.is_none() && ids.contains(&group.group));
        groups.filter_map(|group| {
            let founder = group.find_account(AccountId(0))?;
            let unspent_deposits = founder.deposited - group.compute_spent_deposits();
            Some((group, founder.key, (i128::from(founder.owed_by_issuer) - unspent_deposits).max(0)))
        })
    }

    /// Lists the groups with takings that no batch pays yet, because their founders can still spend them.
    pub fn list_deferred_groups<'a>(&'a self, terms: &'a Terms) -> Vec<&'a GroupSettlement> {
        let groups = self
            .iter_registered_takings(terms)
            .filter(|(group, _, takings)| *takings > compute_payable_takings(group, *takings, terms));
        groups.map(|(group, ..)| group).collect()
    }
}

/// Returns `takings`, or 0 while the founder of `group` can spend all of them.
fn compute_payable_takings(group: &GroupSettlement, takings: i128, terms: &Terms) -> i128 {
    if group.restricts_ticket_value || group.is_closed || terms.lost_groups.contains(&group.group) {
        takings
    } else {
        0
    }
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
    // Spendable takings that an earlier batch has covered, as those of release 0.5 did, stay owed and are no overpayment.
    let mut covered_totals: BTreeMap<(PublicKey, &Currency), i128> = BTreeMap::new();
    for line in last.into_iter().flat_map(|batch| &batch.lines).filter(|line| line.payee.kind == PayeeKind::Stall) {
        *covered_totals.entry((line.payee.key, &line.payee.currency)).or_default() += line.owed;
    }
    for (group, founder, takings) in settlement.iter_registered_takings(terms) {
        *covered_totals.entry((founder, &group.currency)).or_default() -=
            compute_payable_takings(group, takings, terms);
    }
    for (group, founder, takings) in settlement.iter_registered_takings(terms) {
        let Some((name, balance)) = claims.get_mut(&build_payee(PayeeKind::Member, founder, &group.currency, None))
        else {
            continue;
        };
        *balance -= takings;
        let (name, payable) = (name.clone(), compute_payable_takings(group, takings, terms));
        let covered_total = covered_totals.entry((founder, &group.currency)).or_default();
        let covered = (*covered_total).clamp(0, takings - payable);
        *covered_total -= covered;
        claims.insert(
            build_payee(PayeeKind::Stall, founder, &group.currency, Some(group.group)),
            (name, payable + covered),
        );
    }
    claims
}

/// Sets the overpayment of each of `lines` against the others that its value may have moved to.
pub(crate) fn offset_overpayments(lines: &mut [PayoutLine], terms: &Terms) {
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
            let amount = lines[source].compute_overpayment().min(lines[target].compute_payment());
            lines[source].paid_before -= amount;
            lines[target].paid_before += amount;
        }
    }
}
