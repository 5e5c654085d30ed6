//! Finds the ticket value that was drawn twice, and how much of it the issuer refuses.

use std::collections::BTreeMap;

use huddle_ledger::DrawIndex;
use huddle_types::{Amount, GroupDraw, GroupId, PublicKey};

use crate::ceilings::Ceilings;

/// The groups that together are paid at most once for the same ticket value.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Claimant {
    /// All stalls of one vendor, which can open any number of them.
    Vendor(PublicKey),
    /// A group that the operator listed.
    Registered(GroupId),
    /// Any other group. It is not paid for value that was also drawn anywhere else.
    Unregistered(GroupId),
}

/// What the statements together show about the draws.
#[derive(Default)]
pub(crate) struct Findings {
    /// By group and account key.
    pub by_account: BTreeMap<(GroupId, PublicKey), Finding>,
    /// The valid draws that are not paid. They do not exceed the sum of the claimant's [`Finding::disputable`].
    pub disputed: BTreeMap<Claimant, i128>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Finding {
    /// The draws that the group had neither refused nor refunded.
    pub valid: i128,
    /// The part of `valid` that its holder also spent elsewhere.
    pub double_drawn: i128,
    /// The part of `double_drawn` from which the disputed value may be withheld.
    pub disputable: i128,
}

/// Returns how many offsets in `range` the `draws`, which are sorted by start, cover together.
fn count_covered_offsets<'a>(range: std::ops::Range<Amount>, draws: impl Iterator<Item = &'a GroupDraw>) -> i128 {
    let (mut covered, mut cursor) = (0, range.start);
    for draw in draws {
        let end = draw.range.end.min(range.end);
        covered += end.saturating_sub(cursor.max(draw.range.start));
        cursor = cursor.max(end);
    }
    covered.into()
}

/// Examines the draws of the settled groups. A group for which `is_listed` holds is paid whatever other groups drew.
pub(crate) fn examine_draws(
    settled_draws: &DrawIndex,
    ceilings: &Ceilings,
    get_claimant: impl Fn(&GroupId) -> Claimant,
    is_listed: impl Fn(&GroupId) -> bool,
) -> Findings {
    let mut findings = Findings::default();
    for (ticket, draws) in settled_draws.iter_tickets() {
        let (claims, value) = (ceilings.limit_claims(ticket.key, draws), i128::from(ticket.value));
        let draws = Vec::from_iter(
            draws.iter().copied().filter(|draw| claims[&(draw.group, draw.account_key, ticket.key)] > 0),
        );
        // Each sale request is a holding of its own, and measuring the excess takes quadratic time.
        let is_honest = draws.is_sorted_by(|left, right| left.range.end <= right.range.start)
            && claims.values().map(|claim| claim.max(&0)).sum::<i128>() <= value;
        let mut totals: BTreeMap<Claimant, Finding> = BTreeMap::new();
        for (&(group, account_key, _), &valid) in &claims {
            // A holder spends value twice by signing an offset again, or by signing more offsets than came back.
            let measure_excess = |is_counted: &dyn Fn(&GroupId) -> bool| {
                if is_honest {
                    return valid.min(0);
                }
                let own_draws = draws.iter().filter(|draw| (draw.group, draw.account_key) == (group, account_key));
                let measure_overlap = |draw: &GroupDraw| {
                    let others = draws.iter().filter(|other| draw.conflicts_with(other) && is_counted(&other.group));
                    count_covered_offsets(draw.range.start..draw.range.end, others)
                };
                let counted = claims.iter().filter(|((other, ..), _)| is_counted(other));
                let overdraft = counted.map(|(_, claim)| claim).sum::<i128>() - value;
                own_draws.map(measure_overlap).sum::<i128>().max(overdraft).min(valid)
            };
            let claimant = get_claimant(&group);
            let double_drawn = measure_excess(&|_| true);
            let disputable = match claimant {
                Claimant::Unregistered(_) => double_drawn,
                _ if is_listed(&group) => measure_excess(&|other| *other == group),
                _ => measure_excess(&|other| get_claimant(other) == claimant),
            };
            for finding in
                [findings.by_account.entry((group, account_key)).or_default(), totals.entry(claimant).or_default()]
            {
                finding.valid += valid;
                finding.double_drawn += double_drawn;
                finding.disputable += disputable;
            }
        }
        for (claimant, total) in totals {
            let own_draws = draws.iter().filter(|draw| get_claimant(&draw.group) == claimant);
            let payable = match claimant {
                Claimant::Unregistered(_) => 0,
                _ => count_covered_offsets(0..Amount::MAX, own_draws).min(value),
            };
            *findings.disputed.entry(claimant).or_default() += (total.valid - payable).min(total.disputable).max(0);
        }
    }
    findings
}
