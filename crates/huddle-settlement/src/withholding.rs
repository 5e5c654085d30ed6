//! Decides whose payouts bear the draws that the issuer refuses.
//!
//! A state holds each account's totals, and not who paid whom. So the payouts are divided into layers, which bear a
//! refusal in turn. Nobody's own unspent funds are withheld for another's draw.

use std::collections::BTreeMap;

use huddle_types::{Account, AccountId, Amount};

use crate::disputes::Finding;
use crate::{GroupSettlement, WithheldGroup, WithholdingReason};

/// The sums of the payments whose records the files show, by payee and then payer. Sales and refunds are excluded.
pub(crate) type ProvenPayments = BTreeMap<AccountId, BTreeMap<AccountId, i128>>;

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
    /// The result of [`compute_valid_credit`], which `Members` excludes.
    ValidCredit,
}

/// Returns the deposits of `account`, and its draws that the issuer does not refuse.
fn get_valid_funds(account: &Account, finding: &Finding) -> i128 {
    account.get_deposited_total() + finding.valid - finding.disputable
}

/// Returns the most refused value that each account can have held: its own refused draws, what it received without a
/// record in `payments`, and the payments from any account for which the result is not zero.
fn compute_tainted_totals(accounts: &AccountStates, payments: &ProvenPayments) -> BTreeMap<AccountId, i128> {
    let (mut totals, mut payees_by_payer) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for (&id, (account, finding)) in accounts {
        let mut untraced = account.get_received_total() - account.get_returned_total();
        for (payer, &amount) in
            payments.get(&id).into_iter().flatten().filter(|(payer, _)| accounts.contains_key(payer))
        {
            payees_by_payer.entry(*payer).or_default().push((id, amount));
            untraced -= amount;
        }
        totals.insert(id, account.get_drawn_total() - finding.valid + finding.disputable + untraced.max(0));
    }
    let mut queue = Vec::from_iter(totals.iter().filter(|(_, total)| **total > 0).map(|(&id, _)| id));
    while let Some(payer) = queue.pop() {
        for (payee, amount) in payees_by_payer.remove(&payer).unwrap_or_default() {
            *totals.entry(payee).or_default() += amount;
            queue.push(payee);
        }
    }
    totals
}

/// Returns how much `payee` still holds of the `payments` that exceed their payers' [`compute_tainted_totals`].
fn compute_valid_credit(
    payee: AccountId,
    accounts: &AccountStates,
    payments: &ProvenPayments,
    tainted_totals: &BTreeMap<AccountId, i128>,
) -> i128 {
    let received = payments.get(&payee).into_iter().flatten();
    let valid_amounts = received.filter_map(|(payer, amount)| Some((amount - tainted_totals.get(payer)?).max(0)));
    let (account, finding) = &accounts[&payee];
    let spent_credit =
        i128::from(account.spent_total) - account.get_returned_total() - get_valid_funds(account, finding);
    valid_amounts.sum::<i128>() - spent_credit.max(0)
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
    pub fn new(group: GroupSettlement, accounts: &AccountStates, proven_payments: &ProvenPayments) -> Self {
        let (mut unpaid_own_funds, tainted_totals) = (0, compute_tainted_totals(accounts, proven_payments));
        let exposures = Vec::from_iter(accounts.values().zip(&group.accounts).map(|((account, finding), payout)| {
            let (owed, deposited) = (i128::from(payout.owed_by_issuer), account.get_deposited_total());
            let refunded = account.refunds.values().copied().map(i128::from).sum::<i128>();
            let received = (account.get_received_total() - refunded.max(account.get_returned_total()))
                .max(owed - deposited - account.get_drawn_total())
                .clamp(0, owed);
            let refused = [account.get_drawn_total() - finding.valid, finding.disputable];
            let own_funds = get_valid_funds(account, finding).min(account.balance.into());
            unpaid_own_funds += (own_funds - owed).max(0);
            let valid_credit =
                compute_valid_credit(account.id, accounts, proven_payments, &tainted_totals).clamp(0, received);
            Exposure {
                unspent: (owed - received - deposited).max(0),
                received: received - valid_credit,
                valid_credit,
                refused,
            }
        }));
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
