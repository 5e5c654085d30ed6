//! Withholds the draws that the issuer refuses from a group's payouts.
//!
//! Invariant: an account is paid only what it is owed whoever received the refused value. A state holds each account's
//! totals, and not who paid whom. If ticket value can only be in the takings, they bear it all. Otherwise each account
//! that may have received it is paid without it, and the group is named. Nobody's own unspent funds are withheld for
//! another's draw.

use huddle_types::{Account, AccountId, Amount};

use crate::disputes::Finding;
use crate::{AccountSettlement, GroupSettlement, WithheldGroup, WithholdingReason};

#[derive(Clone, Copy)]
enum Cause {
    ChargeBack,
    Dispute,
}

/// The funds that bear a refusal in turn, before any member's.
#[derive(Clone, Copy)]
enum Layer {
    /// What the accounts that made the refused draws still hold of their draws.
    Unspent,
    /// [`GroupSettlement::unassigned`], except for the funds that their owners may not have spent.
    Unassigned,
    /// What account 0 received.
    Takings,
}

/// What can still be withheld from one account.
struct Exposure {
    unspent: i128,
    /// An upper bound, because an account lists only its latest refunds.
    received: i128,
    /// The account's refused draws, by [`Cause`].
    refused: [i128; 2],
}

impl Exposure {
    fn new(account: &Account, finding: &Finding, owed: i128) -> Self {
        let deposited = account.get_deposited_total();
        let refunded = account.refunds.values().copied().map(i128::from).sum::<i128>();
        let received = (account.get_received_total() - refunded.max(account.get_returned_total()))
            .max(owed - deposited - account.get_drawn_total())
            .clamp(0, owed);
        let refused = [account.get_drawn_total() - finding.valid, finding.disputable];
        Self { unspent: (owed - received - deposited).max(0), received, refused }
    }
}

/// Withholds up to `max_amount` of the `available` part of the payout of `account`, and returns how much.
fn withhold_from_account(
    account: &mut AccountSettlement,
    available: &mut i128,
    cause: Cause,
    max_amount: i128,
) -> i128 {
    let amount = max_amount.min(*available);
    *available -= amount;
    account.owed_by_issuer -= amount as Amount;
    match cause {
        Cause::ChargeBack => account.charged_back += amount as Amount,
        Cause::Dispute => account.disputed += amount as Amount,
    }
    amount
}

/// A group whose payouts are not final yet.
pub(crate) struct GroupPayouts {
    group: GroupSettlement,
    /// See [`huddle_types::Genesis::restricts_ticket_value`].
    restricts_ticket_value: bool,
    /// One for each of `group.accounts`.
    exposures: Vec<Exposure>,
    /// The most that the group can still bear, by [`Cause`].
    limits: [i128; 2],
    /// The part of `group.unassigned` that bears no refusal, because it may be an account's own valid funds.
    exempt_unassigned: i128,
    /// The refused value that the group's members may bear.
    unattributed: i128,
}

impl GroupPayouts {
    /// Withholds the charge-backs of `group`. `accounts` has the state and the finding of each of `group.accounts`.
    pub fn new(group: GroupSettlement, accounts: &[(&Account, Finding)], restricts_ticket_value: bool) -> Self {
        let (mut exposures, mut exempt_unassigned) = (Vec::new(), 0);
        for ((account, finding), payout) in accounts.iter().zip(&group.accounts) {
            let owed = i128::from(payout.owed_by_issuer);
            let valid_funds = account.get_deposited_total() + finding.valid - finding.disputable;
            exempt_unassigned += (valid_funds.min(account.balance.into()) - owed).max(0);
            exposures.push(Exposure::new(account, finding, owed));
        }
        let limits = [0, 1].map(|index| exposures.iter().map(|exposure| exposure.refused[index]).sum());
        let mut payouts = Self { group, restricts_ticket_value, exposures, limits, exempt_unassigned, unattributed: 0 };
        // Only the vendor's voters can claim what they gave back, so the takings bear it wherever it went.
        for layer in [Layer::Unspent, Layer::Unassigned, Layer::Takings] {
            payouts.withhold_from_layer(Cause::ChargeBack, layer, i128::MAX);
        }
        let remainder = payouts.limits[Cause::ChargeBack as usize];
        let excess = (payouts.withhold_from_each_member(Cause::ChargeBack, remainder) - remainder).max(0);
        payouts.group.unassigned += excess;
        payouts.exempt_unassigned += excess;
        payouts
    }

    /// Returns the final payouts, and the group's name if the operator must decide who bears a refusal.
    pub fn into_settlement(mut self) -> (GroupSettlement, Option<WithheldGroup>) {
        for (account, exposure) in self.group.accounts.iter_mut().zip(&self.exposures) {
            account.received = exposure.received;
        }
        let withheld = (self.unattributed > 0).then(|| WithheldGroup {
            group: self.group.group,
            name: self.group.name.clone(),
            reason: WithholdingReason::UnattributedDraws(self.group.currency.format_money(self.unattributed)),
        });
        (self.group, withheld)
    }

    /// Withholds up to `max_amount` from `layer`, and returns how much.
    fn withhold_from_layer(&mut self, cause: Cause, layer: Layer, max_amount: i128) -> i128 {
        let (limit, mut total) = (max_amount.min(self.limits[cause as usize]), 0);
        let mut accounts = self.group.accounts.iter_mut().zip(&mut self.exposures);
        match layer {
            Layer::Unspent => {
                for (account, exposure) in accounts {
                    let max_amount = (limit - total).min(exposure.refused[cause as usize]);
                    total += withhold_from_account(account, &mut exposure.unspent, cause, max_amount);
                }
            }
            Layer::Unassigned => {
                total = limit.min(self.group.unassigned - self.exempt_unassigned).max(0);
                // Unassigned funds count as disputed already.
                if let Cause::ChargeBack = cause {
                    self.group.unassigned -= total;
                }
            }
            Layer::Takings => {
                if let Some((account, exposure)) = accounts.find(|(account, _)| account.account == AccountId(0)) {
                    total = withhold_from_account(account, &mut exposure.received, cause, limit);
                }
            }
        }
        self.limits[cause as usize] -= total;
        total
    }

    /// Withholds up to `amount` from what each account but the takings received, and returns the sum.
    fn withhold_from_each_member(&mut self, cause: Cause, amount: i128) -> i128 {
        let total = (self.group.accounts.iter_mut().zip(&mut self.exposures))
            .filter(|(account, _)| account.account != AccountId(0))
            .map(|(account, exposure)| withhold_from_account(account, &mut exposure.received, cause, amount))
            .sum();
        self.unattributed += if total > 0 { amount } else { 0 };
        total
    }
}

/// Withholds the `disputed` value of one claimant from its `groups`, which are sorted from the oldest to the newest.
pub(crate) fn withhold_disputed(groups: &mut [GroupPayouts], mut disputed: i128) {
    let withhold_from_layer = |groups: &mut [GroupPayouts], layer, disputed: &mut i128| {
        for payouts in groups.iter_mut().rev() {
            *disputed -= payouts.withhold_from_layer(Cause::Dispute, layer, *disputed);
        }
    };
    let get_share = |payouts: &GroupPayouts, disputed: i128| disputed.min(payouts.limits[Cause::Dispute as usize]);
    withhold_from_layer(groups, Layer::Unspent, &mut disputed);
    withhold_from_layer(groups, Layer::Unassigned, &mut disputed);
    for payouts in groups.iter_mut().filter(|payouts| !payouts.restricts_ticket_value) {
        payouts.withhold_from_each_member(Cause::Dispute, get_share(payouts, disputed));
    }
    withhold_from_layer(groups, Layer::Takings, &mut disputed);
    // Only missing accounts or dishonest voters can leave a restricted group's takings short of its draws.
    for payouts in groups.iter_mut().filter(|payouts| payouts.restricts_ticket_value) {
        payouts.withhold_from_each_member(Cause::Dispute, get_share(payouts, disputed));
    }
}
