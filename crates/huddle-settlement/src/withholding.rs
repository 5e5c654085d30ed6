//! Decides whose payouts bear the draws that the issuer refuses.
//!
//! A state holds each account's totals, and not who paid whom. So the payouts are divided into layers, which bear a
//! refusal in turn. Nobody's own unspent funds are withheld for another's draw.

use huddle_types::{Account, AccountId, Amount};

use crate::GroupSettlement;
use crate::disputes::Finding;

#[derive(Clone, Copy, PartialEq)]
enum Layer {
    /// What the accounts that made the refused draws still hold of their draws.
    Unspent,
    /// [`GroupSettlement::unassigned`].
    Unassigned,
    /// What the accounts other than account 0 received.
    Members,
    /// What account 0 received.
    Takings,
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
}

impl GroupPayouts {
    /// Withholds the charge-backs of `group`. `accounts` has the state and the finding of each of `group.accounts`.
    pub fn new<'a>(group: GroupSettlement, accounts: impl Iterator<Item = (&'a Account, Finding)>) -> Self {
        let exposures = Vec::from_iter(accounts.zip(&group.accounts).map(|((account, finding), payout)| {
            let (owed, deposited) = (i128::from(payout.owed_by_issuer), account.get_deposited_total());
            let refunded = account.refunds.values().copied().map(i128::from).sum::<i128>();
            let received = (account.get_received_total() - refunded.max(account.get_returned_total()))
                .max(owed - deposited - account.get_drawn_total())
                .clamp(0, owed);
            let refused = [account.get_drawn_total() - finding.valid, finding.disputable];
            Exposure { unspent: (owed - received - deposited).max(0), received, refused }
        }));
        let limits = [0, 1].map(|index| exposures.iter().map(|exposure| exposure.refused[index]).sum());
        let mut payouts = Self { group, exposures, limits };
        // Only the vendor's voters can claim what they gave back.
        for layer in [Layer::Unspent, Layer::Unassigned, Layer::Takings, Layer::Members] {
            payouts.withhold_amount(Cause::ChargeBack, layer, i128::MAX);
        }
        payouts
    }

    /// Withholds up to `max_amount` from `layer`, and returns how much.
    fn withhold_amount(&mut self, cause: Cause, layer: Layer, max_amount: i128) -> i128 {
        let (limit, mut total) = (max_amount.min(self.limits[cause as usize]), 0);
        if layer == Layer::Unassigned {
            total = limit.min(self.group.unassigned);
            // Unassigned funds count as disputed already.
            if let Cause::ChargeBack = cause {
                self.group.unassigned -= total;
            }
        }
        for (account, exposure) in self.group.accounts.iter_mut().zip(&mut self.exposures) {
            let (available, account_limit) = match (layer, account.account == AccountId(0)) {
                (Layer::Unspent, _) => (&mut exposure.unspent, exposure.refused[cause as usize]),
                (Layer::Members, false) | (Layer::Takings, true) => (&mut exposure.received, limit),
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
/// Any holder can draw twice and pay an accomplice, so the takings of all the groups come last.
pub(crate) fn withhold_disputed(groups: &mut [GroupPayouts], mut disputed: i128) {
    for layer in [Layer::Unspent, Layer::Unassigned, Layer::Members, Layer::Takings] {
        for payouts in groups.iter_mut().rev() {
            disputed -= payouts.withhold_amount(Cause::Dispute, layer, disputed);
        }
    }
}
