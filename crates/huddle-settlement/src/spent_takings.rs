//! Keeps the takings that a founder spends after a batch from being paid to their recipient too.
//!
//! A founder without a vendor identity can spend what top-ups paid. **A member bears only what it has provably received from the
//! founder since that batch:** by the transfers that a statement lists, or by the growth of its total that no other member's
//! payment explains. Any rest is the founder's overpayment.

use std::collections::BTreeMap;

use huddle_types::{GroupId, PublicKey};

use crate::{GroupSettlement, Payee, PayeeKind, PayoutBatch, PayoutLine, Settlement, Terms};

/// Returns what `founder` has spent, and what each other account has received, by key.
fn sum_transfers(group: &GroupSettlement, founder: PublicKey) -> BTreeMap<PublicKey, i128> {
    let accounts = group.accounts.iter().filter(|account| account.key == founder || account.received > 0);
    accounts.map(|each| (each.key, if each.key == founder { each.spent.into() } else { each.received })).collect()
}

/// Returns the value of [`PayoutBatch::transfer_totals`].
pub(crate) fn list_transfer_totals(
    settlement: &Settlement,
    terms: &Terms,
) -> BTreeMap<GroupId, BTreeMap<PublicKey, i128>> {
    let open_groups = settlement.iter_registered_takings(terms).filter(|(group, ..)| !group.is_closed);
    open_groups.map(|(group, founder, _)| (group.group, sum_transfers(group, founder))).collect()
}

/// Returns what the listed transfers of the founder of `group` have paid to each key since `batch`.
fn sum_listed_payments(group: &GroupSettlement, batch: &PayoutBatch) -> BTreeMap<PublicKey, i128> {
    let (start, mut totals) = (batch.log_lengths.get(&group.group).unwrap_or(&u64::MAX), BTreeMap::new());
    for payment in group.founder_payments.iter().flatten().filter(|payment| payment.position >= *start) {
        if let Some(payee) = group.find_account(payment.payee) {
            *totals.entry(payee.key).or_default() += i128::from(payment.amount);
        }
    }
    totals
}

/// Returns the least that each key holds of what `founder` has spent since `batch`, also if another member has forwarded it.
fn compute_implied_payments(
    group: &GroupSettlement,
    founder: PublicKey,
    batch: &PayoutBatch,
) -> BTreeMap<PublicKey, i128> {
    let Some(earlier) = batch.transfer_totals.get(&group.group) else { return BTreeMap::new() };
    let mut increases = sum_transfers(group, founder);
    increases.iter_mut().for_each(|(key, total)| *total = (*total - earlier.get(key).unwrap_or(&0)).max(0));
    let spent = increases.remove(&founder).unwrap_or(0);
    let paid_by_others = (increases.values().sum::<i128>() - spent).max(0);
    increases.into_iter().map(|(key, received)| (key, (received - paid_by_others).max(0))).collect()
}

/// Counts each founder's overpayment as paid to the members that got it. `lines` are sorted by payee, and follow `batches`.
pub(crate) fn offset_spent_takings(
    lines: &mut [PayoutLine],
    batches: &[PayoutBatch],
    settlement: &Settlement,
    terms: &Terms,
) {
    for (group, founder, _) in settlement.iter_registered_takings(terms) {
        let find_line = |lines: &[PayoutLine], kind, key, id| {
            let payee = Payee { kind, key, currency: group.currency.clone(), group: id };
            lines.binary_search_by(|line| line.payee.cmp(&payee)).ok()
        };
        let find_takings = |lines: &[PayoutLine]| find_line(lines, PayeeKind::Stall, founder, Some(group.group));
        let has_paid = |batch: &&PayoutBatch| {
            find_takings(&batch.lines).is_some_and(|index| batch.lines[index].compute_payment() > 0)
        };
        let (Some(batch), Some(source)) = (batches.iter().rfind(has_paid), find_takings(lines)) else { continue };
        let listed = sum_listed_payments(group, batch);
        let mut implied = compute_implied_payments(group, founder, batch);
        implied.iter_mut().for_each(|(key, amount)| *amount = (*amount - listed.get(key).unwrap_or(&0)).max(0));
        for (key, received) in listed.into_iter().chain(implied) {
            let Some(target) = find_line(lines, PayeeKind::Member, key, None) else { continue };
            let max_amount = lines[source].compute_overpayment().min(lines[target].compute_payment());
            let amount = received.min(max_amount);
            lines[source].paid_before -= amount;
            lines[target].paid_before += amount;
        }
    }
}
