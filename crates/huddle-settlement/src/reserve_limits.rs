//! Applies the operator's decisions on value that the files cannot attribute.
//!
//! Invariant: a batch pays each such decision, so the journal holds every payment. A decision is an upper bound on what an account
//! bears, and not an amount to add. Neither its repetition nor a later file that answers the question pays that value again.

use std::collections::BTreeMap;

use huddle_types::{GroupId, Name, PublicKey};

use crate::stall_history::FOUNDER;
use crate::{Payee, PayeeKind, Settlement, Terms, WithholdingReason};

/// By group and account key, the most that a batch holds back of the value that the files cannot attribute.
pub type ReserveLimits = BTreeMap<GroupId, BTreeMap<PublicKey, i128>>;

/// Adds to `claims` the unattributed draws that are withheld beyond `limits`. Returns what those draws leave of each limit.
pub(crate) fn release_withheld_draws(
    claims: &mut BTreeMap<Payee, (Name, i128)>,
    limits: &ReserveLimits,
    settlement: &Settlement,
    terms: &Terms,
) -> ReserveLimits {
    let mut remaining_limits = limits.clone();
    let has_unattributed_draws = |id| {
        let mut reasons = settlement.withheld_groups.iter().filter(|each| each.group == id).map(|each| &each.reason);
        reasons.any(|reason| matches!(reason, WithholdingReason::UnattributedDraws(_)))
    };
    for group in settlement.groups.iter().filter(|group| Some(group.issuer) == terms.issuer) {
        let Some(limits) = remaining_limits.get_mut(&group.group).filter(|_| has_unattributed_draws(group.group))
        else {
            continue;
        };
        for account in &group.accounts {
            let Some(limit) = limits.get_mut(&account.key) else { continue };
            let withheld = i128::from(account.disputed) + i128::from(account.charged_back);
            let retained = withheld.min(*limit);
            *limit -= retained;
            let (kind, key, id, name) = match group.vendor {
                Some(vendor) if account.account == FOUNDER => (PayeeKind::Vendor, vendor, None, &group.name),
                None if account.account == FOUNDER && terms.registered_groups.contains(&group.group) => {
                    (PayeeKind::Stall, account.key, Some(group.group), &account.name)
                }
                _ => (PayeeKind::Member, account.key, None, &account.name),
            };
            let payee = Payee { kind, key, currency: group.currency.clone(), group: id };
            claims.entry(payee).or_insert((name.clone(), 0)).1 += withheld - retained;
        }
    }
    remaining_limits
}

/// Lowers `amount` to the limit of the account `key` in `group`, if it has one.
pub(crate) fn apply_limit(limits: &ReserveLimits, group: GroupId, key: PublicKey, amount: i128) -> i128 {
    limits.get(&group).and_then(|limits| limits.get(&key)).map_or(amount, |&limit| amount.min(limit))
}
