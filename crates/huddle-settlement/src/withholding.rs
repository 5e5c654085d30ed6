//! Decides whose payouts bear the draws that the issuer refuses.
//!
//! A state holds each account's totals, and not who paid whom. So the payouts are divided into layers, which bear a
//! refusal in turn. Nobody's own unspent funds are withheld for another's draw.

mod flow;

use std::collections::BTreeMap;

use huddle_ledger::get_refunded_total;
use huddle_types::{Account, AccountId, Amount, PublicKey};

use self::flow::{Capacities, Vertex, compute_residual_capacities};
use crate::disputes::{Finding, Findings};
use crate::{GroupSettlement, WithheldGroup, WithholdingReason};

/// The payments whose records the files show, in the order of the log. Sales are excluded.
pub(crate) type ProvenPayments = Vec<ProvenPayment>;

pub(crate) struct ProvenPayment {
    pub payer: AccountId,
    pub payee: AccountId,
    pub amount: Amount,
    /// `None` if the payer's account no longer lists its refunds.
    pub refunded: Option<Amount>,
    /// The key of each ticket, with the most that the payment drew from it.
    pub draws: Vec<(PublicKey, Amount)>,
}

/// The sums of one payer's payments to one payee.
#[derive(Default)]
struct PaymentTotals {
    /// The amounts, less `refunded`.
    paid: i128,
    /// The refunds that the payer's account lists.
    refunded: i128,
    /// The part of `paid` whose refunds that account no longer lists.
    paid_with_unknown_refunds: i128,
    /// The most that these payments drew from refused tickets.
    refused_draws: i128,
    /// `refused_draws`, less their refunds and the payee's later payments to the payer.
    unreturned_draws: i128,
    /// The most that they drew from other tickets, less their refunds.
    valid_draws: i128,
}

/// By payer and payee.
type PaymentSums = BTreeMap<(AccountId, AccountId), PaymentTotals>;

/// `is_refused` tells whether the issuer may refuse a payer's draws on the ticket with a key.
fn sum_payments(payments: &ProvenPayments, is_refused: impl Fn(AccountId, PublicKey) -> bool) -> PaymentSums {
    let mut sums = PaymentSums::new();
    for payment @ &ProvenPayment { payer, payee, amount, .. } in payments {
        let (totals, refunded) = (sums.entry((payer, payee)).or_default(), payment.refunded.unwrap_or(0).min(amount));
        let paid = i128::from(amount - refunded);
        totals.paid += paid;
        totals.refunded += i128::from(refunded);
        totals.paid_with_unknown_refunds += if payment.refunded.is_none() { paid } else { 0 };
        let [refused_amount, valid_amount] = [true, false].map(|selection| {
            let draws = payment.draws.iter().filter(|&&(ticket_key, _)| is_refused(payer, ticket_key) == selection);
            draws.map(|&(_, drawn)| drawn).fold(0, Amount::saturating_add).min(amount)
        });
        totals.refused_draws += i128::from(refused_amount);
        totals.unreturned_draws += i128::from(refused_amount.saturating_sub(refunded));
        totals.valid_draws += i128::from(valid_amount.saturating_sub(refunded));
        if let Some(opposite) = sums.get_mut(&(payee, payer)) {
            opposite.unreturned_draws = (opposite.unreturned_draws - paid).max(0);
        }
    }
    sums
}

type AccountStates<'a> = BTreeMap<AccountId, (&'a Account, Finding)>;

#[derive(Clone, Copy, PartialEq)]
enum Layer {
    /// What the accounts that made the refused draws still hold of their draws.
    Unspent,
    /// [`GroupSettlement::unassigned`], except for the funds that their owners may not have spent.
    Unassigned,
    /// What the accounts other than account 0 received.
    Members,
    /// What account 0 received.
    Takings,
    /// What [`exempt_valid_credit`] excludes from `Members`.
    ValidCredit,
}

/// Returns the deposits of `account`, and its draws that the issuer does not refuse.
fn get_valid_funds(account: &Account, finding: &Finding) -> i128 {
    account.get_deposited_total() + finding.valid - finding.disputable
}

/// Moves the part of the `payments` that holds no refused value to the `valid_credit` of the `exposures` of `accounts`.
///
/// Refused draws, and credits that no record explains, flow along the net payments to the nearest accounts that still
/// hold received funds. So an account passes on no more of them than it got, and no detour through others hides any.
/// Refused draws first take the payments that drew on their tickets, and only then what their account paid from its balance,
/// as far as those payments and its purchases cannot hold them.
fn exempt_valid_credit(exposures: &mut [Exposure], accounts: &AccountStates, payments: &PaymentSums) {
    let (mut capacities, mut deferred_capacities) = (Capacities::new(), Capacities::new());
    let (mut paid_totals, mut received_totals) = (BTreeMap::<_, i128>::new(), BTreeMap::<_, i128>::new());
    let mut uncertain_credits = BTreeMap::<_, i128>::new();
    let spent_refusals = BTreeMap::from_iter(accounts.keys().zip(exposures.iter().map(Exposure::get_spent_refused)));
    let get_payee_vertex = |id| {
        if spent_refusals.get(&id).is_some_and(|&amount| amount > 0) {
            Vertex::Balance(id)
        } else {
            Vertex::Account(id)
        }
    };
    for (&(payer, payee), totals) in payments {
        if accounts.contains_key(&payer) && accounts.contains_key(&payee) {
            let net_amount = totals.paid - payments.get(&(payee, payer)).map_or(0, |opposite| opposite.paid);
            capacities.insert((Vertex::Account(payer), get_payee_vertex(payee)), net_amount.max(0));
            *paid_totals.entry(payer).or_default() += totals.paid - totals.paid_with_unknown_refunds;
            *received_totals.entry(payee).or_default() += totals.paid;
            *uncertain_credits.entry(payee).or_default() += totals.paid_with_unknown_refunds;
        }
    }
    let get_proven_credit = |id| received_totals.get(&id).copied().unwrap_or(0);
    for ((&id, (account, finding)), exposure) in accounts.iter().zip(&*exposures) {
        // Each refund that an account receives, or signs for the takings, has an equal debit among these.
        let untraced_debit = i128::from(account.spent_total) - paid_totals.get(&id).unwrap_or(&0);
        let untraced_credit =
            account.get_received_total() - get_proven_credit(id) - untraced_debit.max(account.get_returned_total());
        let spent_refused = spent_refusals[&id];
        capacities.insert((Vertex::Source, Vertex::Account(id)), spent_refused.max(0) + untraced_credit.max(0));
        capacities.insert((Vertex::Account(id), Vertex::Sink), exposure.received);
        if spent_refused <= 0 {
            continue;
        }
        // After the loop: a lower bound of the account's net purchases and net payments that no record shows.
        let mut purchase_total =
            get_proven_credit(id) - uncertain_credits.get(&id).unwrap_or(&0) - account.get_net_transfers();
        let (mut refused_remainder, mut returned_draws) = (spent_refused, 0);
        // A record's range is cumulative, so the records together can show more than the account drew.
        let mut valid_remainder = finding.valid - finding.disputable;
        // A refused draw reaches the payee of its payment, whatever that payee paid the account before.
        for (&(_, payee), totals) in payments.range((id, AccountId(0))..=(id, AccountId(u32::MAX))) {
            purchase_total -= totals.paid;
            returned_draws += totals.refused_draws - totals.unreturned_draws;
            if let Some(capacity) = capacities.get_mut(&(Vertex::Account(id), get_payee_vertex(payee))) {
                let net_amount = std::mem::replace(capacity, totals.unreturned_draws.min(spent_refused));
                let other_amount = (net_amount - *capacity).max(0);
                let valid_amount = other_amount.min(totals.valid_draws).min(valid_remainder);
                valid_remainder -= valid_amount;
                refused_remainder -= net_amount - other_amount;
                deferred_capacities.insert((Vertex::Balance(id), get_payee_vertex(payee)), other_amount - valid_amount);
            }
        }
        // A draw that its payee returned is in the balance, so no purchase drew it.
        let refused_purchases = purchase_total.min(refused_remainder - returned_draws).max(0);
        let refused_balance = (refused_remainder - refused_purchases).max(0) + untraced_credit.max(0);
        capacities.insert((Vertex::Account(id), Vertex::Balance(id)), refused_balance);
        capacities.insert((Vertex::Balance(id), Vertex::Account(id)), get_proven_credit(id));
    }
    let mut capacities = compute_residual_capacities(capacities);
    for (edge, capacity) in deferred_capacities {
        *capacities.entry(edge).or_default() += capacity;
    }
    let residual_capacities = compute_residual_capacities(capacities);
    let has_customers = accounts.values().any(|(account, _)| account.extension.is_customer);
    for ((&id, (account, _)), exposure) in accounts.iter().zip(exposures) {
        // `received` includes the refunds that the account no longer lists, and those that it signed for the takings.
        let is_staff = has_customers && id != AccountId(0) && !account.extension.is_customer;
        let has_evicted_refunds = get_refunded_total(account, 0).is_err();
        let limit = if has_evicted_refunds || is_staff { i128::MAX } else { get_proven_credit(id) };
        exposure.valid_credit = residual_capacities[&(Vertex::Account(id), Vertex::Sink)].min(limit);
        exposure.received -= exposure.valid_credit;
    }
}

#[derive(Clone, Copy)]
enum Cause {
    ChargeBack,
    Dispute,
}

/// What can still be withheld from one account.
struct Exposure {
    unspent: i128,
    received: i128,
    valid_credit: i128,
    /// The account's refused draws, by [`Cause`].
    refused: [i128; 2],
}

impl Exposure {
    /// Returns the refused draws that the account no longer holds, or at most 0 if it holds them all.
    fn get_spent_refused(&self) -> i128 {
        self.refused.iter().sum::<i128>() - self.unspent
    }
}

/// A group whose payouts are not final yet.
pub(crate) struct GroupPayouts {
    pub group: GroupSettlement,
    /// One for each of `group.accounts`.
    exposures: Vec<Exposure>,
    /// The most that the group can still bear, by [`Cause`].
    limits: [i128; 2],
    /// The valid funds in unproven balances that their own accounts brought in.
    unpaid_own_funds: i128,
    /// What [`Layer::Members`] has borne of the disputed value.
    disputed_credit: i128,
}

impl GroupPayouts {
    /// Withholds the charge-backs of `group`. `accounts` has the state and the finding of each of `group.accounts`.
    pub fn new(
        group: GroupSettlement,
        accounts: &AccountStates,
        payments: &ProvenPayments,
        findings: &Findings,
    ) -> Self {
        let proven_payments = &sum_payments(payments, |payer, ticket_key| {
            accounts.get(&payer).is_some_and(|(account, finding)| {
                account.get_drawn_total() > finding.valid
                    || findings.disputable_claims.contains(&(group.group, account.key, ticket_key))
            })
        });
        let mut unpaid_own_funds = 0;
        let mut issued_refunds = BTreeMap::<_, i128>::new();
        for (&(_, payee), totals) in proven_payments {
            *issued_refunds.entry(payee).or_default() += totals.refunded;
        }
        let mut exposures =
            Vec::from_iter(accounts.values().zip(&group.accounts).map(|((account, finding), payout)| {
                let (owed, deposited) = (i128::from(payout.owed_by_issuer), account.get_deposited_total());
                let refunded = account.refunds.values().copied().map(i128::from).sum::<i128>();
                let retained_credit = account.get_received_total() - issued_refunds.get(&account.id).unwrap_or(&0);
                let received = (retained_credit - refunded.max(account.get_returned_total()))
                    .max(owed - deposited - account.get_drawn_total())
                    .clamp(0, owed);
                let refused = [account.get_drawn_total() - finding.valid, finding.disputable];
                let own_funds = get_valid_funds(account, finding).min(account.balance.into());
                unpaid_own_funds += (own_funds - owed).max(0);
                Exposure { unspent: (owed - received - deposited).max(0), received, valid_credit: 0, refused }
            }));
        exempt_valid_credit(&mut exposures, accounts, proven_payments);
        let limits = [0, 1].map(|index| exposures.iter().map(|exposure| exposure.refused[index]).sum());
        let mut payouts = Self { group, exposures, limits, unpaid_own_funds, disputed_credit: 0 };
        // Only the vendor's voters can claim what they gave back.
        for layer in [Layer::Unspent, Layer::Unassigned, Layer::Takings, Layer::Members, Layer::ValidCredit] {
            payouts.withhold_amount(Cause::ChargeBack, layer, i128::MAX);
        }
        payouts
    }

    /// Names the group if its members bear a dispute, because their receipts may shift it to another payee.
    pub fn report_unproven_payments(&self) -> Option<WithheldGroup> {
        (self.disputed_credit > 0).then(|| WithheldGroup {
            group: self.group.group,
            name: self.group.name.clone(),
            reason: WithholdingReason::UnprovenPayments(self.group.currency.format_money(self.disputed_credit)),
        })
    }

    /// Withholds up to `max_amount` from `layer`, and returns how much.
    fn withhold_amount(&mut self, cause: Cause, layer: Layer, max_amount: i128) -> i128 {
        let (limit, mut total) = (max_amount.min(self.limits[cause as usize]), 0);
        if layer == Layer::Unassigned {
            total = limit.min(self.group.unassigned - self.unpaid_own_funds).max(0);
            // Unassigned funds count as disputed already.
            if let Cause::ChargeBack = cause {
                self.group.unassigned -= total;
            }
        }
        for (account, exposure) in self.group.accounts.iter_mut().zip(&mut self.exposures) {
            let (available, account_limit) = match (layer, account.account == AccountId(0)) {
                (Layer::Unspent, _) => (&mut exposure.unspent, exposure.refused[cause as usize]),
                (Layer::Members, false) | (Layer::Takings, true) => (&mut exposure.received, limit),
                (Layer::ValidCredit, _) => (&mut exposure.valid_credit, limit),
                _ => continue,
            };
            let amount = (limit - total).min(account_limit).min(*available);
            *available -= amount;
            total += amount;
            account.owed_by_issuer -= amount as Amount;
            match cause {
                Cause::ChargeBack => account.charged_back += amount as Amount,
                Cause::Dispute => account.disputed += amount as Amount,
            }
        }
        self.limits[cause as usize] -= total;
        total
    }
}

/// Withholds the `disputed` value of one claimant from its `groups`, which are sorted from the oldest to the newest.
/// Any holder can draw twice and pay an accomplice, so payments of unknown origin come before all the takings.
pub(crate) fn withhold_disputed(groups: &mut [GroupPayouts], mut disputed: i128) {
    for layer in [Layer::Unspent, Layer::Unassigned, Layer::Members, Layer::Takings, Layer::ValidCredit] {
        for payouts in groups.iter_mut().rev() {
            let amount = payouts.withhold_amount(Cause::Dispute, layer, disputed);
            disputed -= amount;
            if layer == Layer::Members {
                payouts.disputed_credit = amount;
            }
        }
    }
}
