//! Keeps the takings that a founder spends after a batch from being paid to their recipient too.
//!
//! A founder without a vendor identity can spend what top-ups paid. Its *advance* is what it has paid to members since the last
//! batch that paid the stall, less all that has come in since: payments, sales, and its own unspent top-ups.
//!
//! **Invariant: members together bear the advance and nothing else, and each bears only net value that has reached it from the
//! founder since that batch.** A refund of a sale that the batch paid is no part of the advance, so it stays the founder's
//! overpayment.
//!
//! **Invariant: the batches together pay no more for a stall than it has taken in, plus its refunds and refused draws.** So the advance is at
//! least the fall of the takings that those do not explain, and a member bears it only from its balance in that stall.
//!
//! **Invariant: no member is paid value that may be part of the advance.** Files without the list of transfers give only
//! bounds. A member then bears its lower bound, and the rest is reserved from each member that it can have reached. So is
//! the commission on what is paid as the founder's own unspent top-ups, and may be takings.

use std::collections::{BTreeMap, VecDeque};

use huddle_types::{AccountId, GroupId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::stall_history::{FOUNDER, NetFlows};
use crate::{CommissionRate, GroupSettlement, Payee, PayeeKind, PayoutBatch, PayoutLine, Settlement, Terms};

/// The state of an open stall at a batch, from which later batches measure the founder's spending.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransferTotals {
    /// The part of its own top-ups that the founder had spent.
    pub spent_deposits: i128,
    /// What each member had received less what it had paid, without the refunds of its payments. Zeros are omitted.
    pub members: Option<BTreeMap<PublicKey, i128>>,
}

/// Returns the value of [`PayoutBatch::transfer_totals`].
pub(crate) fn list_transfer_totals(settlement: &Settlement, terms: &Terms) -> BTreeMap<GroupId, TransferTotals> {
    let open_groups = settlement.iter_registered_takings(terms).filter(|(group, ..)| !group.is_closed);
    let build_totals = |group: &GroupSettlement| TransferTotals {
        spent_deposits: group.compute_spent_deposits(),
        members: group.history.list_member_totals(),
    };
    open_groups.map(|(group, ..)| (group.group, build_totals(group))).collect()
}

/// Returns the lower and the upper bound of the advance of the founder of `group` since `batch`, and the flows of that period.
/// The takings have fallen by `decrease` since that batch.
fn compute_advance(group: &GroupSettlement, batch: &PayoutBatch, decrease: i128) -> Option<([i128; 2], NetFlows)> {
    let (start, totals) = (*batch.log_lengths.get(&group.group)?, batch.transfer_totals.get(&group.group));
    let flows = group.history.compute_flows(start, totals.and_then(|totals| totals.members.as_ref()));
    let founder = group.find_account(FOUNDER)?;
    let own_funds = founder.deposited - totals.map_or(0, |totals| totals.spent_deposits);
    let is_paid = |sale| batch.receipt_sales.contains(&(group.group, sale));
    let inflow = group.history.sum_unpaid_sales(start, is_paid) + own_funds;
    let refused = i128::from(founder.disputed) + i128::from(founder.charged_back);
    let unexplained = group.history.sum_refunds().map_or(0, |refunded| decrease - refunded - refused);
    let outflows = [flows.founder_outflow, flows.max_founder_outflow];
    Some((outflows.map(|outflow| (outflow - inflow).max(unexplained.min(outflow))), flows))
}

/// Returns the part of its own top-ups that the founder of `group` may have spent, beyond the part that counts as spent.
fn compute_doubtful_deposits(group: &GroupSettlement) -> i128 {
    let Some(founder) = group.find_account(FOUNDER) else { return 0 };
    (group.history.get_max_founder_spending().min(founder.deposited) - group.compute_spent_deposits()).max(0)
}

/// Finds the account nearest to the founder that `can_bear` anything. Returns it, and the edges to it as payer and index.
fn find_path(flows: &NetFlows, can_bear: impl Fn(AccountId) -> bool) -> Option<(AccountId, Vec<(AccountId, usize)>)> {
    let (mut queue, mut edges_by_payee) = (VecDeque::from([FOUNDER]), BTreeMap::new());
    while let Some(payer) = queue.pop_front() {
        for (index, &(payee, amount)) in flows.by_payer.get(&payer).into_iter().flatten().enumerate() {
            if amount == 0 || payee == FOUNDER || edges_by_payee.contains_key(&payee) {
                continue;
            }
            edges_by_payee.insert(payee, (payer, index));
            if can_bear(payee) {
                let path = std::iter::successors(Some((payer, index)), |(payer, _)| edges_by_payee.get(payer).copied());
                return Some((payee, path.collect()));
            }
            queue.push_back(payee);
        }
    }
    None
}

/// Counts each founder's advance as paid to the members that got it, and reserves what they may have got. `lines` are sorted
/// by payee, and follow `batches`.
pub(crate) fn offset_spent_takings(
    lines: &mut [PayoutLine],
    batches: &[PayoutBatch],
    settlement: &Settlement,
    terms: &Terms,
    get_rate: impl Fn(&Payee) -> CommissionRate,
) {
    let mut reservations = Vec::new();
    for (group, founder, takings) in settlement.iter_registered_takings(terms) {
        let build_payee = |kind, key, id| Payee { kind, key, currency: group.currency.clone(), group: id };
        let find_line = |lines: &[PayoutLine], kind, key, id| {
            let payee = build_payee(kind, key, id);
            lines.binary_search_by(|line| line.payee.cmp(&payee)).ok()
        };
        // Returns the index of the line of the account `id`, and the unpaid part of its balance in this stall.
        let find_member = |lines: &[PayoutLine], id| {
            let account = group.find_account(id)?;
            let index = find_line(lines, PayeeKind::Member, account.key, None)?;
            let balance = i128::from(account.owed_by_issuer) - lines[index].borne.get(&group.group).unwrap_or(&0);
            Some((index, balance.min(lines[index].compute_payment()))).filter(|&(_, amount)| amount > 0)
        };
        let rate = get_rate(&build_payee(PayeeKind::Stall, founder, Some(group.group)));
        let commission = rate.compute_commission(takings + compute_doubtful_deposits(group));
        let (doubtful_commission, own_line) =
            (commission - rate.compute_commission(takings), find_member(lines, FOUNDER));
        reservations.extend(own_line.map(|(target, _)| (target, group.group, doubtful_commission)));
        // Release 0.5 paid the takings in a line without a group.
        let find_takings =
            |lines: &[PayoutLine]| [Some(group.group), None].map(|id| find_line(lines, PayeeKind::Stall, founder, id));
        let last_payment = batches.iter().rev().find_map(|batch| {
            let mut paid_lines = find_takings(&batch.lines).into_iter().flatten().map(|index| &batch.lines[index]);
            Some((batch, paid_lines.find(|line| line.compute_payment() > 0)?))
        });
        let (Some((batch, paid_line)), sources) = (last_payment, find_takings(lines)) else { continue };
        let (paid_takings, decrease) = (paid_line.owed, paid_line.payee.group.map_or(0, |_| paid_line.owed - takings));
        let Some((advances, mut flows)) = compute_advance(group, batch, decrease) else { continue };
        // The founder was not paid the commission on the advance.
        let deduct_commission = |takings| takings - rate.compute_commission(takings);
        let [mut remainder, mut max_remainder] = advances
            .map(|advance| deduct_commission(paid_takings) - deduct_commission((paid_takings - advance).max(0)));
        // Each iteration exhausts `remainder`, an overpayment, an edge or a member's payment.
        while remainder > 0
            && let Some(source) = sources.into_iter().flatten().find(|&index| lines[index].compute_overpayment() > 0)
            && let Some((member, path)) = find_path(&flows, |id| find_member(lines, id).is_some())
            && let Some((target, balance)) = find_member(lines, member)
        {
            let capacities = path.iter().map(|(payer, index)| flows.by_payer[payer][*index].1);
            let limits = [lines[source].compute_overpayment(), balance];
            let amount = capacities.chain(limits).fold(remainder, i128::min);
            for (payer, index) in path {
                flows.by_payer.entry(payer).and_modify(|payees| payees[index].1 -= amount);
            }
            (remainder, max_remainder) = (remainder - amount, max_remainder - amount);
            lines[source].paid_before -= amount;
            lines[target].paid_before += amount;
            *lines[target].borne.entry(group.group).or_default() += amount;
        }
        let overpayment: i128 = sources.into_iter().flatten().map(|index| lines[index].compute_overpayment()).sum();
        let max_overpayment = overpayment + (doubtful_commission - own_line.map_or(0, |(_, balance)| balance)).max(0);
        for (member, receipts) in flows.max_receipts {
            let amount = receipts.min(max_remainder).min(max_overpayment);
            let target = find_member(lines, member);
            reservations.extend(target.map(|(target, balance)| (target, group.group, amount.min(balance))));
        }
    }
    // A reservation must not hide a balance from another stall's proven advance.
    for (target, group, amount) in reservations {
        let amount = amount.min(lines[target].compute_payment());
        lines[target].reserved.extend((amount > 0).then_some((group, amount)));
    }
}
