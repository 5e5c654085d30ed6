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

use huddle_types::{AccountId, GroupId, PublicKey};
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

/// Takings that the line `source` was paid, and that count as paid to the line `target`.
struct Attribution {
    group: GroupId,
    source: usize,
    target: usize,
    amount: i128,
}

/// What the files leave open about one stall. Lines are named by their indices.
struct Doubt {
    group: GroupId,
    /// The lines of the takings of all of the founder's stalls.
    sources: Vec<usize>,
    founder_line: Option<usize>,
    /// The commission on the founder's own top-ups that may be takings.
    commission: i128,
    /// By line, how much of the unattributed advance it may hold.
    exposures: BTreeMap<usize, i128>,
}

/// Has the members of `group` bear the advance, as far as its lines are overpaid, and appends that to `attributions`.
fn attribute_advance(
    lines: &mut [PayoutLine],
    attributions: &mut Vec<Attribution>,
    batches: &[PayoutBatch],
    (group, founder, takings): (&GroupSettlement, PublicKey, i128),
    get_rate: impl Fn(&Payee) -> CommissionRate,
) -> Doubt {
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
    let is_takings = |line: &PayoutLine| {
        (line.payee.kind, line.payee.key, &line.payee.currency) == (PayeeKind::Stall, founder, &group.currency)
    };
    let rate = get_rate(&build_payee(PayeeKind::Stall, founder, Some(group.group)));
    let mut doubt = Doubt {
        group: group.group,
        sources: (0..lines.len()).filter(|&index| is_takings(&lines[index])).collect(),
        founder_line: find_line(lines, PayeeKind::Member, founder, None),
        commission: rate.compute_commission(takings + compute_doubtful_deposits(group))
            - rate.compute_commission(takings),
        exposures: BTreeMap::new(),
    };
    // A founder's lines offset each other, so a batch that pays any of them has paid all.
    let has_payment =
        |batch: &&PayoutBatch| batch.lines.iter().any(|line| is_takings(line) && line.compute_payment() > 0);
    let Some(batch) = batches.iter().rfind(has_payment) else { return doubt };
    // Release 0.5 paid the takings in a line without a group.
    let index =
        [Some(group.group), None].into_iter().find_map(|id| find_line(&batch.lines, PayeeKind::Stall, founder, id));
    let Some(paid_line) = index.map(|index| &batch.lines[index]) else { return doubt };
    let (paid_takings, decrease) = (paid_line.owed, paid_line.payee.group.map_or(0, |_| paid_line.owed - takings));
    let Some((advances, mut flows)) = compute_advance(group, batch, decrease) else { return doubt };
    // The founder was not paid the commission on the advance.
    let paid_rate = batch.own_rates.get(&paid_line.payee.get_row_key()).unwrap_or(&batch.commission_rate);
    let deduct_commission = |takings| takings - paid_rate.compute_commission(takings);
    let [mut remainder, mut max_remainder] =
        advances.map(|advance| deduct_commission(paid_takings) - deduct_commission((paid_takings - advance).max(0)));
    // Each iteration exhausts `remainder`, an overpayment, an edge or a member's payment.
    while remainder > 0
        && let Some(source) = doubt.sources.iter().copied().find(|&index| lines[index].compute_overpayment() > 0)
        && let Some((member, path)) = find_path(&flows, |id| find_member(lines, id).is_some())
        && let Some((target, balance)) = find_member(lines, member)
    {
        let capacities = path.iter().map(|(payer, index)| flows.by_payer[payer][*index].1);
        let amount = capacities.chain([lines[source].compute_overpayment(), balance]).fold(remainder, i128::min);
        for (payer, index) in path {
            flows.by_payer.entry(payer).and_modify(|payees| payees[index].1 -= amount);
        }
        (remainder, max_remainder) = (remainder - amount, max_remainder - amount);
        lines[source].paid_before -= amount;
        lines[target].paid_before += amount;
        *lines[target].borne.entry(group.group).or_default() += amount;
        attributions.push(Attribution { group: group.group, source, target, amount });
    }
    let compute_exposure = |(member, receipts): (AccountId, i128)| {
        let (index, balance) = find_member(lines, member)?;
        Some((index, receipts.min(balance).min(max_remainder).max(0)))
    };
    doubt.exposures = flows.max_receipts.into_iter().filter_map(compute_exposure).collect();
    doubt
}

impl Attribution {
    /// Counts `amount` of it as paid to the founder again.
    fn revert_amount(&mut self, lines: &mut [PayoutLine], amount: i128) {
        self.amount -= amount;
        lines[self.source].paid_before += amount;
        let target = &mut lines[self.target];
        target.paid_before -= amount;
        target.borne.entry(self.group).and_modify(|borne| *borne -= amount);
        target.borne.retain(|_, borne| *borne > 0);
    }
}

/// Reverts a part of the last of `attributions` whose founder has a line with a payment left, and returns its stall.
fn release_attribution(lines: &mut [PayoutLine], attributions: &mut [Attribution]) -> Option<GroupId> {
    attributions.iter_mut().rev().filter(|each| each.amount > 0).find_map(|attribution| {
        let founder = &lines[attribution.source].payee;
        let is_own = |line: &&PayoutLine| {
            matches!(line.payee.kind, PayeeKind::Stall | PayeeKind::Member)
                && (line.payee.key, &line.payee.currency) == (founder.key, &founder.currency)
        };
        let amount = lines.iter().filter(is_own).map(PayoutLine::compute_payment).sum::<i128>().min(attribution.amount);
        attribution.revert_amount(lines, amount);
        (amount > 0).then_some(attribution.group)
    })
}

fn reserve_doubtful_value(lines: &mut [PayoutLine], doubts: &[Doubt], limits: &ReserveLimits) {
    let reserve = |lines: &mut [PayoutLine], index: usize, group, amount: i128| {
        let amount = amount.min(lines[index].compute_payment()).max(0);
        lines[index].reserved.extend((amount > 0).then_some((group, amount)));
        amount
    };
    for Doubt { group, sources, founder_line, commission, exposures } in doubts {
        let limit_amount = |line: &PayoutLine, amount| apply_limit(limits, *group, line.payee.key, amount);
        let uncovered = commission
            - founder_line.map_or(0, |index| reserve(lines, index, *group, limit_amount(&lines[index], *commission)));
        let overpayment: i128 = sources.iter().map(|&index| lines[index].compute_overpayment()).sum();
        // The founder may have covered its overpayment with another founder's advance.
        let get_exposure = |other: &Doubt| {
            let (&index, &exposure) = other.exposures.get_key_value(founder_line.as_ref()?)?;
            Some(apply_limit(limits, other.group, lines[index].payee.key, exposure))
        };
        let foreign: i128 = doubts.iter().filter_map(get_exposure).sum();
        for (&index, &exposure) in exposures {
            reserve(lines, index, *group, limit_amount(&lines[index], exposure.min(overpayment + uncovered + foreign)));
        }
    }
}

/// Sets the earlier payments against the `lines` that their value has moved to, and reserves what may have moved. `lines` are
/// sorted by payee, and follow `batches`.
///
/// Members bear the advances first, because a member may be a founder whose balance would otherwise cover its own overpayment too.
/// A founder's other lines then take its advance back from the members.
pub(crate) fn offset_earlier_payments(
    lines: &mut [PayoutLine],
    batches: &[PayoutBatch],
    settlement: &Settlement,
    terms: &Terms,
    limits: &ReserveLimits,
    get_rate: impl Fn(&Payee) -> CommissionRate,
) {
    let (mut attributions, stalls) = (Vec::new(), settlement.iter_registered_takings(terms));
    let doubts =
        Vec::from_iter(stalls.map(|stall| attribute_advance(lines, &mut attributions, batches, stall, &get_rate)));
    offset_overpayments(lines, terms);
    let mut released_groups = BTreeSet::new();
    while let Some(group) = release_attribution(lines, &mut attributions) {
        released_groups.insert(group);
        // Another stall's advance may have lacked the released balance.
        for stall in settlement.iter_registered_takings(terms).filter(|each| !released_groups.contains(&each.0.group)) {
            for mut attribution in Vec::from_iter(attributions.extract_if(.., |each| each.group == stall.0.group)) {
                attribution.revert_amount(lines, attribution.amount);
            }
            attribute_advance(lines, &mut attributions, batches, stall, &get_rate);
        }
        offset_overpayments(lines, terms);
    }
    reserve_doubtful_value(lines, &doubts, limits);
}
