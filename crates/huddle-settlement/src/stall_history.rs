//! What the files show of the payments in a stall without a vendor identity, whose founder can spend the takings.

use std::collections::BTreeMap;

use huddle_ledger::{FounderTransfer, ListedTransfer, VerifiedStatement, get_refunded_total};
use huddle_types::{Account, AccountId, Position, PublicKey, SaleId};

pub(crate) const FOUNDER: AccountId = AccountId(0);

/// The transfers, totals and sales of one log.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct StallHistory {
    transfers: BTreeMap<Position, ListedTransfer>,
    has_all_transfers: bool,
    founder_spending: Option<i128>,
    /// Every account but the founder's. It is `None` if one is missing, or has forgotten a refund.
    members: Option<Vec<MemberTotals>>,
    /// The position and the id of each applied sale request, and its amount less its refunds.
    sales: Vec<(Position, SaleId, i128)>,
    refunded_sale_total: i128,
    /// All that each member has ever received, with refunds.
    receipts: Vec<(AccountId, i128)>,
    /// An upper bound on the founder's payments to members, without its refunds.
    max_founder_payments: i128,
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct MemberTotals {
    id: AccountId,
    key: PublicKey,
    net_transfers: i128,
    /// The refunded total of each of its payments.
    refunds: Vec<(Position, i128)>,
}

impl MemberTotals {
    fn new(account: &Account) -> Option<Self> {
        get_refunded_total(account, 0).ok()?;
        let refunds = account.refunds.iter().map(|(&position, &amount)| (position, amount.into())).collect();
        Some(Self { id: account.id, key: account.key, net_transfers: account.get_net_transfers(), refunds })
    }

    /// Returns `net_transfers` without the refunds of the payments before `start`.
    fn compute_net_total(&self, start: Position) -> i128 {
        let refunds = self.refunds.iter().filter(|&&(position, _)| position < start);
        self.net_transfers - refunds.map(|&(_, amount)| amount).sum::<i128>()
    }
}

/// The net value that has moved between accounts in one part of the log, without the takings' refunds of earlier sales.
#[derive(Debug, Default)]
pub(crate) struct NetFlows {
    /// What has left the founder's account for the members', less what has come from them.
    pub founder_outflow: i128,
    /// By payer, each payee with a positive net amount. The latest payee is first.
    pub by_payer: BTreeMap<AccountId, Vec<(AccountId, i128)>>,
    /// An upper bound on `founder_outflow`.
    pub max_founder_outflow: i128,
    /// An upper bound on what has reached each member, if `by_payer` is only a lower bound.
    pub max_receipts: Vec<(AccountId, i128)>,
}

impl StallHistory {
    /// `statement` must not have the accounts of [`huddle_ledger::SaleBook`] yet. `transfers` are from its log.
    pub(crate) fn new(statement: &VerifiedStatement, transfers: BTreeMap<Position, ListedTransfer>) -> Self {
        if !FounderTransfer::is_needed(statement.genesis()) {
            return Self::default();
        }
        let (mut signed_totals, mut refunded_totals) = (BTreeMap::new(), BTreeMap::new());
        for transfer in transfers.values() {
            *signed_totals.entry(transfer.signer).or_insert(0) += i128::from(transfer.amount);
            if let Some(position) = transfer.refunded_position {
                *refunded_totals.entry(position).or_insert(0) += i128::from(transfer.amount);
            }
        }
        let is_listed =
            |account: &&Account| signed_totals.get(&account.id).unwrap_or(&0) == &i128::from(account.spent_total);
        let accounts = statement.list_accounts();
        let sum_spending = |founder: &&Account| {
            let payments =
                transfers.iter().filter(|(_, each)| each.signer == FOUNDER && each.refunded_position.is_none());
            let deduct_refunds = |(position, payment): (&Position, &ListedTransfer)| {
                // The list may omit the refunds that others signed, and the account keeps only the latest.
                let recorded = founder.refunds.get(position).map(|&amount| i128::from(amount));
                i128::from(payment.amount) - recorded.or(refunded_totals.get(position).copied()).unwrap_or(0)
            };
            payments.map(deduct_refunds).sum()
        };
        let members = accounts.iter().filter(|account| account.id != FOUNDER).map(|account| MemberTotals::new(account));
        let index = statement.sales();
        let sales = index.iter_applied_sales().map(|sale| {
            let amount: i128 = sale.draws.iter().map(|draw| i128::from(draw.amount)).sum();
            (sale.position, sale.id, amount - i128::from(index.get_refunded_total(sale.position)))
        });
        let refunds = index.iter_applied_sales().map(|sale| i128::from(index.get_refunded_total(sale.position)));
        let sum_receipts = |account: &Account| account.get_net_transfers() + i128::from(account.spent_total);
        let sum_refunds = |account: &Account| account.refunds.values().map(|&amount| i128::from(amount)).sum::<i128>();
        let (founders, others): (Vec<&Account>, _) = accounts.iter().partition(|account| account.id == FOUNDER);
        let received_total = others.iter().map(|account| sum_receipts(account) - sum_refunds(account)).sum();
        let spent_total: i128 = founders.iter().map(|founder| i128::from(founder.spent_total)).sum();
        let is_complete = statement.get_missing_account_count() == 0;
        Self {
            receipts: others.iter().map(|account| (account.id, sum_receipts(account))).collect(),
            max_founder_payments: if is_complete { spent_total.min(received_total) } else { spent_total },
            has_all_transfers: accounts.iter().all(is_listed),
            founder_spending: accounts.iter().find(|each| each.id == FOUNDER && is_listed(each)).map(sum_spending),
            members: members.collect::<Option<_>>().filter(|_| is_complete),
            sales: sales.collect(),
            refunded_sale_total: refunds.sum(),
            transfers,
        }
    }

    /// Returns the founder's payments less their refunds, if the files list them all.
    pub(crate) fn get_founder_spending(&self) -> Option<i128> {
        self.founder_spending
    }

    /// Returns an upper bound on [`Self::get_founder_spending`].
    pub(crate) fn get_max_founder_spending(&self) -> i128 {
        self.founder_spending.unwrap_or(self.max_founder_payments)
    }

    /// Returns the sum of the sale requests from `start` on that do not satisfy `is_paid`, less their refunds.
    pub(crate) fn sum_unpaid_sales(&self, start: Position, is_paid: impl Fn(SaleId) -> bool) -> i128 {
        self.sales.iter().filter(|&&(position, id, _)| position >= start && !is_paid(id)).map(|sale| sale.2).sum()
    }

    /// Returns the sum of all refunds in the log, unless an account is missing or has forgotten one.
    pub(crate) fn sum_refunds(&self) -> Option<i128> {
        let refunds = self.members.as_ref()?.iter().flat_map(|member| &member.refunds);
        Some(self.refunded_sale_total + refunds.map(|&(_, amount)| amount).sum::<i128>())
    }

    /// Returns the totals that a later [`Self::compute_flows`] needs, if its `start` is the end of this log.
    pub(crate) fn list_member_totals(&self) -> Option<BTreeMap<PublicKey, i128>> {
        let totals = self.members.as_ref()?.iter().map(|each| (each.key, each.compute_net_total(Position::MAX)));
        Some(totals.filter(|&(_, total)| total != 0).collect())
    }

    /// Returns the flows from `start` on. Without all transfers they are bounds, which `start_totals` narrows.
    pub(crate) fn compute_flows(&self, start: Position, start_totals: Option<&BTreeMap<PublicKey, i128>>) -> NetFlows {
        let flows = match (&self.members, start_totals) {
            _ if self.has_all_transfers => return self.sum_transfers(start),
            (Some(members), Some(start_totals)) => estimate_flows(members, start, start_totals),
            _ => NetFlows { max_founder_outflow: i128::MAX, ..NetFlows::default() },
        };
        let max_founder_outflow = flows.max_founder_outflow.min(self.compute_max_payments(start));
        NetFlows { max_founder_outflow, max_receipts: self.receipts.clone(), ..flows }
    }

    /// Returns an upper bound on the founder's payments from `start` on.
    fn compute_max_payments(&self, start: Position) -> i128 {
        let transfers = self.transfers.range(start..).map(|(_, transfer)| transfer);
        let payments = transfers.filter(|each| each.signer == FOUNDER && each.refunded_position.is_none());
        self.founder_spending.map_or(self.max_founder_payments, |_| payments.map(|each| i128::from(each.amount)).sum())
    }

    fn sum_transfers(&self, start: Position) -> NetFlows {
        // The gross amount and the last position, by payer and payee.
        let mut totals: BTreeMap<(AccountId, AccountId), (i128, Position)> = BTreeMap::new();
        for (&position, transfer) in self.transfers.range(start..) {
            // A host signs refunds that the takings bear.
            let original = transfer.refunded_position.and_then(|position| self.transfers.get(&position));
            let payer = original.map_or(transfer.signer, |original| original.payee);
            if payer != FOUNDER || transfer.refunded_position.is_none_or(|position| position >= start) {
                let total = totals.entry((payer, transfer.payee)).or_default();
                *total = (total.0 + i128::from(transfer.amount), position);
            }
        }
        let mut pairs = Vec::from_iter(&totals);
        pairs.sort_by_key(|&(_, &(_, position))| std::cmp::Reverse(position));
        let mut flows = NetFlows::default();
        for (&(payer, payee), &(amount, _)) in pairs {
            flows.founder_outflow += amount * (i128::from(payer == FOUNDER) - i128::from(payee == FOUNDER));
            let net_amount = amount - totals.get(&(payee, payer)).map_or(0, |&(returned, _)| returned);
            if net_amount > 0 {
                flows.by_payer.entry(payer).or_default().push((payee, net_amount));
            }
        }
        NetFlows { max_founder_outflow: flows.founder_outflow, ..flows }
    }
}

/// Attributes to the founder the part of each member's gain that the other members' losses cannot explain.
fn estimate_flows(members: &[MemberTotals], start: Position, start_totals: &BTreeMap<PublicKey, i128>) -> NetFlows {
    let compute_gain = |each: &MemberTotals| each.compute_net_total(start) - start_totals.get(&each.key).unwrap_or(&0);
    let loss_total: i128 = members.iter().map(|each| (-compute_gain(each)).max(0)).sum();
    let payees =
        members.iter().map(|each| (each.id, compute_gain(each) - loss_total)).filter(|&(_, amount)| amount > 0);
    let (founder_outflow, by_payer) = (members.iter().map(compute_gain).sum(), [(FOUNDER, payees.collect())].into());
    // The gains count each refund of an earlier payment as the takings', although a member may have paid it.
    let refunded: i128 = members.iter().map(|each| each.net_transfers - each.compute_net_total(start)).sum();
    NetFlows { founder_outflow, by_payer, max_founder_outflow: founder_outflow + refunded, max_receipts: Vec::new() }
}
