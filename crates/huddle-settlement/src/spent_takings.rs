//! Keeps the takings that a founder spends after a batch from being paid to their recipient too.
//!
//! A founder without a vendor identity can spend what top-ups paid. Its *advance* is what it has paid to members since the last
//! batch that paid it any takings, less all that has come in since: payments, sales, and its own unspent top-ups.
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
//! the commission on what is paid as the founder's own unspent top-ups, and may be takings. Only the operator's [`ReserveLimits`] lower that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use huddle_types::{AccountId, Currency, GroupId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::claims::offset_overpayments;
use crate::reserve_limits::apply_limit;
use crate::stall_history::{FOUNDER, NetFlows};
use crate::{
    CommissionRate, GroupSettlement, Payee, PayeeKind, PayoutBatch, PayoutLine, ReserveLimits, Settlement, Terms,
};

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

/// The advance of one stall's founder that no member bears yet. Lines are named by their indices.
struct Advance<'a> {
    group: &'a GroupSettlement,
    /// The lines of the takings of all of the founder's stalls.
    sources: Range<usize>,
    /// The line of the founder's balances as a member.
    founder_line: Option<usize>,
    /// The commission on the founder's own top-ups that may be takings.
    doubtful_commission: i128,
    /// The lower and the upper bound, less the commission that the founder was not paid.
    bounds: [i128; 2],
    /// The flows that no attribution has used.
    flows: NetFlows,
    /// The lines of the last final batch.
    final_lines: &'a [PayoutLine],
}

/// From which part of a member's balance an advance is taken. An earlier final batch has paid the rest, so another choice than
/// that batch's could take the unpaid value that a second stall needs.
#[derive(Clone, Copy)]
enum Share {
    /// What it bore of this stall in the last final batch.
    Borne,
    /// That, and what was reserved for this stall.
    Reserved,
    Unpaid,
}

/// By line and stall, the value that may be part of that stall's advance or commission.
type Exposures = BTreeMap<usize, BTreeMap<GroupId, i128>>;

/// Returns the indices of the sorted `lines` that pay `key` in `currency` for `kind`.
fn find_lines(lines: &[PayoutLine], kind: PayeeKind, key: PublicKey, currency: &Currency) -> Range<usize> {
    let compare =
        |PayoutLine { payee, .. }: &PayoutLine| (payee.kind, payee.key, &payee.currency).cmp(&(kind, key, currency));
    lines.partition_point(|line| compare(line).is_lt())..lines.partition_point(|line| compare(line).is_le())
}

/// Returns the bounds of the advance of `founder` since the last of `batches` that paid it, and the flows of that period.
fn measure_advance(
    batches: &[PayoutBatch],
    (group, founder, takings): (&GroupSettlement, PublicKey, i128),
) -> Option<([i128; 2], NetFlows)> {
    // A founder's lines offset each other, so a batch that pays any of them has paid all.
    let (batch, lines) = batches.iter().rev().find_map(|batch| {
        let lines = &batch.lines[find_lines(&batch.lines, PayeeKind::Stall, founder, &group.currency)];
        lines.iter().any(|line| line.compute_payment() > 0).then_some((batch, lines))
    })?;
    // Release 0.5 paid the takings in a line without a group.
    let paid_line =
        [Some(group.group), None].iter().find_map(|id| lines.iter().find(|line| line.payee.group == *id))?;
    let (paid_takings, decrease) = (paid_line.owed, paid_line.payee.group.map_or(0, |_| paid_line.owed - takings));
    let (advances, flows) = compute_advance(group, batch, decrease)?;
    let paid_rate = batch.own_rates.get(&paid_line.payee.get_row_key()).unwrap_or(&batch.commission_rate);
    let deduct_commission = |takings| takings - paid_rate.compute_commission(takings);
    let deduct_advance = |advance: i128| deduct_commission((paid_takings - advance).max(0));
    Some((advances.map(|advance| deduct_commission(paid_takings) - deduct_advance(advance)), flows))
}

impl Advance<'_> {
    /// Returns what the founder's lines together are overpaid, which is negative if they have a payment left.
    fn compute_deficit(&self, lines: &[PayoutLine]) -> i128 {
        let own_lines = self.sources.clone().chain(self.founder_line).map(|index| &lines[index]);
        own_lines.map(|line| line.compute_overpayment() - line.compute_payment()).sum()
    }

    /// Returns the line of the account `id`, and the part of that `share` of its balance in this stall that is neither paid nor borne.
    fn find_member(&self, lines: &[PayoutLine], id: AccountId, share: Share) -> Option<(usize, i128)> {
        let account = self.group.find_account(id)?;
        let index = find_lines(lines, PayeeKind::Member, account.key, &self.group.currency).next()?;
        let get_amount = |amounts: &BTreeMap<GroupId, i128>| amounts.get(&self.group.group).copied().unwrap_or(0);
        let final_line = self.final_lines
            [find_lines(self.final_lines, PayeeKind::Member, account.key, &self.group.currency)]
        .first();
        let max_amount = match share {
            Share::Borne => get_amount(&final_line?.borne),
            Share::Reserved => get_amount(&final_line?.borne) + get_amount(&final_line?.reserved),
            Share::Unpaid => i128::MAX,
        };
        let balance = max_amount.min(account.owed_by_issuer.into()) - get_amount(&lines[index].borne);
        // A later file can show that a founder's paid balance was takings, which its other lines then offset.
        let own_lines = find_lines(lines, PayeeKind::Stall, account.key, &self.group.currency).chain([index]);
        let unpaid: i128 = own_lines.map(|index| lines[index].compute_payment()).sum();
        Some((index, balance.min(unpaid - lines[index].compute_overpayment()))).filter(|&(_, amount)| amount > 0)
    }

    /// Has members bear the lower bound, up to the founder's deficit. Returns whether any bears more than before.
    fn attribute_to_members(&mut self, lines: &mut [PayoutLine], share: Share) -> bool {
        let initial_bounds = self.bounds;
        // Each iteration exhausts the lower bound, the deficit, an overpayment, an edge or a member's payment.
        while let max_amount @ 1.. = self.bounds[0].min(self.compute_deficit(lines))
            && let Some(source) = self.sources.clone().find(|&index| lines[index].compute_overpayment() > 0)
            && let Some((member, path)) = find_path(&self.flows, |id| self.find_member(lines, id, share).is_some())
            && let Some((target, balance)) = self.find_member(lines, member, share)
        {
            let capacities = path.iter().map(|(payer, index)| self.flows.by_payer[payer][*index].1);
            let amount = capacities.chain([lines[source].compute_overpayment(), balance]).fold(max_amount, i128::min);
            for (payer, index) in path {
                self.flows.by_payer.entry(payer).and_modify(|payees| payees[index].1 -= amount);
            }
            self.bounds = self.bounds.map(|bound| bound - amount);
            lines[source].paid_before -= amount;
            lines[target].paid_before += amount;
            *lines[target].borne.entry(self.group.group).or_default() += amount;
        }
        self.bounds != initial_bounds
    }

    /// Returns, by line, how much of the advance each member can hold at most.
    fn list_max_shares(&self, lines: &[PayoutLine]) -> BTreeMap<usize, i128> {
        let receipts = list_reachable_receipts(&self.flows).into_iter().chain(self.flows.max_receipts.iter().copied());
        let compute_share = |(member, receipts): (AccountId, i128)| {
            let (index, balance) = self.find_member(lines, member, Share::Unpaid)?;
            Some((index, receipts.min(balance).min(self.bounds[1])))
        };
        receipts.filter_map(compute_share).collect()
    }
}

/// Returns what has reached each member that the founder's payments can have reached.
fn list_reachable_receipts(flows: &NetFlows) -> BTreeMap<AccountId, i128> {
    let (mut payers, mut receipts) = (vec![FOUNDER], BTreeMap::new());
    while let Some(payer) = payers.pop() {
        let edges = flows.by_payer.get(&payer).into_iter().flatten();
        for &(payee, amount) in edges.filter(|&&(payee, amount)| amount > 0 && payee != FOUNDER) {
            payers.extend((!receipts.contains_key(&payee)).then_some(payee));
            *receipts.entry(payee).or_default() += amount;
        }
    }
    receipts
}

/// Returns what members may bear beyond `lines`, if each founder's deficit grows by all that it may bear or owe itself.
fn list_exposures(lines: &[PayoutLine], advances: &[Advance], limits: &ReserveLimits) -> Exposures {
    let mut exposures = Exposures::new();
    for advance in advances {
        if let Some(index) = advance.founder_line {
            exposures.entry(index).or_default().insert(advance.group.group, advance.doubtful_commission);
        }
    }
    let max_shares = Vec::from_iter(advances.iter().map(|advance| advance.list_max_shares(lines)));
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        for (advance, max_shares) in advances.iter().zip(&max_shares) {
            let own_exposures = advance.founder_line.and_then(|index| exposures.get(&index));
            let max_deficit = advance.compute_deficit(lines) + own_exposures.map_or(0, |each| each.values().sum());
            for (&index, &max_share) in max_shares {
                let exposure = exposures.entry(index).or_default().entry(advance.group.group).or_default();
                let max_share = apply_limit(limits, advance.group.group, lines[index].payee.key, max_share);
                let amount = max_share.min(max_deficit).max(*exposure);
                has_changed |= std::mem::replace(exposure, amount) != amount;
            }
        }
    }
    exposures
}

/// Returns the stalls that are registered, or that one of `batches` may have paid although they no longer are.
fn list_paid_stalls(batches: &[PayoutBatch], terms: &Terms) -> BTreeSet<GroupId> {
    // Release 0.5 recorded no registration, and only a stall that is declared lost can be dropped.
    let is_old = |batch: &&PayoutBatch| batch.registered_groups.is_empty();
    let old_groups = batches.iter().filter(is_old).flat_map(|batch| batch.log_lengths.keys());
    let groups = batches.iter().flat_map(|batch| &batch.registered_groups).chain(&terms.registered_groups);
    groups.chain(old_groups.filter(|group| terms.lost_groups.contains(group))).copied().collect()
}

/// Sets the earlier payments against the `lines` that their value has moved to, and reserves what may have moved. `lines` are
/// sorted by payee, and follow `batches`.
///
/// What a member bears or may bear can cause a deficit of that member as a founder, so both steps repeat until nothing changes. No
/// step takes anything back. The result therefore stays the same once any part of its payments has been made.
pub(crate) fn offset_earlier_payments(
    lines: &mut [PayoutLine],
    batches: &[PayoutBatch],
    settlement: &Settlement,
    terms: &Terms,
    limits: &ReserveLimits,
    get_rate: impl Fn(&Payee) -> CommissionRate,
) {
    let stall_ids = list_paid_stalls(batches, terms);
    let final_lines = batches.iter().rfind(|batch| batch.is_final).map_or(&[][..], |batch| &batch.lines);
    let build_advance = |stall @ (group, founder, takings): (_, PublicKey, i128)| {
        let (bounds, flows) = measure_advance(batches, stall).unwrap_or_default();
        let GroupSettlement { group: id, currency, .. } = group;
        let payee = Payee { kind: PayeeKind::Stall, key: founder, currency: currency.clone(), group: Some(*id) };
        let rate = if terms.registered_groups.contains(id) { get_rate(&payee) } else { CommissionRate::default() };
        Advance {
            group,
            sources: find_lines(lines, PayeeKind::Stall, founder, &group.currency),
            founder_line: find_lines(lines, PayeeKind::Member, founder, &group.currency).next(),
            doubtful_commission: rate.compute_commission(takings + compute_doubtful_deposits(group))
                - rate.compute_commission(takings),
            bounds,
            flows,
            final_lines,
        }
    };
    let mut advances = Vec::from_iter(settlement.iter_takings(terms, &stall_ids).map(build_advance));
    advances.retain(|advance| advance.bounds[1] > 0 || advance.doubtful_commission > 0);
    let mut attribute_share = |share| advances.iter_mut().any(|advance| advance.attribute_to_members(lines, share));
    while [Share::Borne, Share::Reserved, Share::Unpaid].into_iter().any(&mut attribute_share) {}
    let exposures = list_exposures(lines, &advances, limits);
    offset_overpayments(lines, terms);
    for (index, exposures) in exposures {
        let Payee { key, currency, .. } = &lines[index].payee;
        let (key, stall_lines) = (*key, find_lines(lines, PayeeKind::Stall, *key, currency));
        for (group, exposure) in exposures {
            let mut remainder = apply_limit(limits, group, key, exposure);
            for index in [index].into_iter().chain(stall_lines.clone()) {
                let amount = remainder.min(lines[index].compute_payment());
                lines[index].reserved.extend((amount > 0).then_some((group, amount)));
                remainder -= amount;
            }
            let is_commission = |advance: &Advance| (advance.group.group, advance.founder_line) == (group, Some(index));
            if remainder > 0 && !advances.iter().any(is_commission) {
                lines[index].unreserved.insert(group, remainder);
            }
        }
    }
}
