//! Turns the statements collected from devices into what everyone is owed.
//!
//! [`read_statements`] verifies files, and [`settle`] computes the [`Settlement`]. Amounts are minor units. Only
//! final state is paid out, and the result does not depend on the order or the repetition of statements.

mod ceilings;
mod claims;
mod completeness;
mod continuity;
mod coverage;
mod disputes;
mod double_charges;
mod files;
mod group;
mod holds;
mod issuer;
mod lookup;
mod payouts;
mod remainder;
mod replacements;
mod reserve_limits;
mod selection;
mod spent_takings;
mod stall_history;
mod top_ups;
mod vendors;
mod withholding;

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::{FIRST_SALE_ACCOUNT, VerifiedStatement};
use huddle_types::{Amount, Challenge, Fingerprint, GroupId, PublicKey, SourceFingerprint, Ticket, TopUp};
use serde::Serialize;

use crate::continuity::GroupEvidence;
use crate::coverage::Coverage;
use crate::disputes::Claimant;
use crate::selection::Selection;

pub use completeness::{HeldTickets, IncompleteReason};
pub use coverage::{SourceId, StaleSource};
pub use double_charges::DoubleCharge;
pub use files::{FileError, RefusedFile, find_forged_ticket, read_statements};
pub use group::{AccountSettlement, GroupSettlement, UnpaidGuestShare, UnpaidShare};
pub use holds::TicketHold;
pub use huddle_ledger::{MAX_FILE_BYTES, Payment};
pub use issuer::{IssuerSettlement, Payout, TicketAmounts, TicketSettlement, Totals};
pub use lookup::{TicketUse, list_ticket_uses};
pub use payouts::{
    CommissionRate, Payee, PayeeKind, PayoutBatch, PayoutError, PayoutJournal, PayoutLine, PayoutOptions,
};
pub use remainder::{MissingEvidence, Remainder, compute_remainder};
pub use reserve_limits::ReserveLimits;
pub use selection::{WithheldGroup, WithholdingReason};
pub use spent_takings::TransferTotals;
pub use stall_history::StallHistory;
pub use top_ups::ReservedTopUp;
pub use vendors::Vendor;

/// What the operator contributes to a settlement. Friends who settle a kitty use the default.
#[derive(Debug, Clone, Default)]
pub struct Terms {
    /// The operator's key. Anyone can be an issuer, so only the groups that name this one get payouts.
    pub issuer: Option<PublicKey>,
    /// The operator's own stalls, which are paid even for ticket value that was drawn twice. A stall with a vendor
    /// identity from the operator needs no entry. Anyone can found a group under a stall's name, so any other group
    /// that drew the operator's tickets is withheld. If there is no stall of either kind and `vendors` is empty, every
    /// group is paid except for the value that was drawn twice, which is disputed.
    pub registered_groups: BTreeSet<GroupId>,
    /// The vendors that got an identity, so that those with no statement are reported. Any other that a file shows must
    /// answer too.
    pub vendors: Vec<Vendor>,
    /// The stalls whose staff can no longer save a statement. Their files, if any, count as final.
    pub lost_groups: BTreeSet<GroupId>,
    /// The `lost_groups` that the operator has declared in this run. If the run needs answers, the till of each counts as
    /// lost too.
    pub newly_lost_groups: BTreeSet<GroupId>,
    /// The `newly_lost_groups` that no earlier run has recorded. If one of them is in no other input, and one vendor has no file,
    /// it counts as that vendor's.
    pub unrecorded_lost_groups: BTreeSet<GroupId>,
    /// The keys of the vendors that need no statement, because they have none to hand in.
    pub lost_vendors: BTreeSet<PublicKey>,
    /// The groups of [`PayoutJournal::list_groups`]. Each needs a statement.
    pub paid_groups: BTreeSet<GroupId>,
    /// The keys of the staff devices that can no longer save a statement. They need not answer.
    pub lost_devices: BTreeSet<PublicKey>,
    /// The tickets that the operator sold. Unless this is empty, any other has [`TicketHold::Unlisted`].
    pub issued_tickets: Vec<Ticket>,
    /// The keys of further tickets that the operator sold. The statements hold their signed values.
    pub sold_tickets: BTreeSet<PublicKey>,
    /// The top-ups that the operator sold. A stall learns of one only when it is spent or redeemed, so its payee gets an
    /// unused one back only if it is listed here. The group of each needs a final statement.
    pub issued_top_ups: Vec<TopUp>,
    /// The tickets that replaced each lost one, by the lost ticket's key. Each of them is valid.
    pub replacements: BTreeMap<PublicKey, BTreeSet<Ticket>>,
    /// The keys of the tickets that the operator has blocked. [`compute_remainder`] requires that each of `vendors` holds
    /// the block of its ticket, if that is among them.
    pub blocked_tickets: BTreeSet<PublicKey>,
    /// The nonce that the operator created after the event. Each of `vendors` must then have signed it.
    pub challenge: Option<Challenge>,
}

/// The outcome of all groups.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Settlement {
    /// What [`Terms::issuer`] owes in each currency.
    pub currencies: Vec<IssuerSettlement>,
    /// The settled groups, by id.
    pub groups: Vec<GroupSettlement>,
    /// The groups that are not paid, or only in part.
    pub withheld_groups: Vec<WithheldGroup>,
    /// The vendors whose staff handed in no statement. What their customers' files show is still paid.
    pub missing_vendors: Vec<Vendor>,
    /// The vendors that the files show, and that are not among [`Terms::vendors`]. They are checked and paid like those.
    pub unlisted_vendors: Vec<Vendor>,
    /// The vendors that have no statement, and need none by the operator's decision.
    pub lost_vendors: Vec<Vendor>,
    /// The keys of the replacements of each ticket that has several which the operator has not blocked.
    pub repeated_replacements: BTreeMap<PublicKey, Vec<PublicKey>>,
    /// The stalls and vendors that may have sold more than their files show. What those show is paid.
    pub stale_sources: Vec<StaleSource>,
    /// The [`Terms::lost_groups`] that any other input names.
    pub lost_stalls: Vec<GroupId>,
    /// The [`Terms::lost_devices`] that a file names as staff, and the tills that [`Terms::newly_lost_groups`] exempt.
    pub lost_devices: Vec<PublicKey>,
    /// False if a stall that no file names may have drawn from the tickets, or if [`IncompleteReason::may_hide_sales`] holds
    /// for any reason. To exclude such a stall, the terms must list the payees, and each vendor must have signed
    /// [`Terms::challenge`].
    pub are_leftovers_final: bool,
    /// The orders that two stalls of a vendor have both charged. They change no amount.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub double_charges: Vec<DoubleCharge>,
    /// For each group of [`Terms::issuer`] that has a file, also if it is withheld.
    #[serde(skip)]
    evidence: BTreeMap<GroupId, GroupEvidence>,
}

/// What the accepted groups of [`Terms::issuer`] hold about tickets that they name only by a fingerprint.
#[derive(Default)]
struct TicketFingerprints {
    /// The tickets that each group's missing accounts used.
    missing_credentials: BTreeMap<GroupId, BTreeSet<Fingerprint>>,
    /// What tickets and top-ups paid in each stall's sales whose requests are missing.
    missing_sources: BTreeMap<GroupId, BTreeMap<SourceFingerprint, Amount>>,
    /// The tickets that each stall has blocked.
    blocks: BTreeMap<GroupId, holds::StallBlocks>,
}

/// Settles each group at its latest statement.
pub fn settle(statements: Vec<VerifiedStatement>, terms: &Terms) -> Settlement {
    let double_charges = double_charges::list_double_charges(&statements, terms.issuer);
    let (mut settlement, fingerprints) = settle_groups(statements, terms, None);
    for book in &mut settlement.currencies {
        holds::hold_leftovers(book, &fingerprints, terms);
        replacements::reserve_excess(book, terms);
    }
    let is_usable =
        |ticket: &&Ticket| !terms.blocked_tickets.contains(&ticket.key) || terms.replacements.contains_key(&ticket.key);
    settlement.repeated_replacements =
        (terms.replacements.iter().filter(|(_, tickets)| tickets.iter().filter(is_usable).count() > 1))
            .map(|(&lost_key, tickets)| (lost_key, tickets.iter().map(|ticket| ticket.key).collect()))
            .collect();
    settlement.are_leftovers_final &=
        !settlement.list_incomplete_reasons().iter().any(IncompleteReason::may_hide_sales);
    Settlement { double_charges, ..settlement }
}

/// Like [`settle`], with no [`TicketHold`]. A statement that shows the block of `lost_ticket` counts as final.
fn settle_groups(
    statements: Vec<VerifiedStatement>,
    terms: &Terms,
    lost_ticket: Option<&PublicKey>,
) -> (Settlement, TicketFingerprints) {
    let mut books = issuer::IssuerBooks::default();
    let stalls = vendors::VendorStalls::new(&statements, terms);
    let mut copies_by_group: BTreeMap<GroupId, Vec<VerifiedStatement>> = BTreeMap::new();
    for statement in statements {
        books.add_signed_draws(&statement);
        copies_by_group.entry(*statement.group()).or_default().push(statement);
    }
    let (mut settlement, mut fingerprints) = (Settlement::default(), TicketFingerprints::default());
    let coverage = Coverage { terms, stalls: &stalls, lost_ticket };
    coverage.report_stalls(&copies_by_group, &mut settlement);
    coverage.report_vendors(&copies_by_group, &mut settlement);
    settlement.are_leftovers_final = coverage.excludes_unknown_stalls();
    let (mut selected, mut sale_charge_backs, mut histories) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    let mut top_ups = top_ups::TopUpBook::new(terms);
    for (group, copies) in copies_by_group {
        let mut evidence = GroupEvidence::from_copies(&copies);
        let attestations = copies.iter().filter_map(|copy| copy.get_known_stalls()?.get_attestation());
        let attested_keys = attestations.flat_map(|each| &each.blocked_tickets).copied().collect();
        let mut selection = Selection::new(copies, terms, &|head| coverage.is_final(head));
        selection.statement.discard_sales();
        histories.insert(group, std::mem::take(&mut selection.history));
        let name = selection.statement.genesis().name.clone();
        books.add_sale_draws(&selection.statement);
        sale_charge_backs.insert(group, selection.unpaid_sales.charged_back);
        // What an unregistered group gave back is not reserved either.
        if selection.is_payable() {
            books.ceilings.add_statement(&selection.statement, None);
        }
        if terms.issuer == Some(selection.statement.genesis().issuer) {
            let is_accepted = stalls.is_accepted(&group, terms);
            if is_accepted {
                fingerprints.missing_credentials.insert(group, selection.missing_credentials.clone());
                fingerprints.missing_sources.insert(group, selection.unpaid_sales.missing_sources.clone());
                let blocked = selection.statement.get_blocked_tickets().clone();
                fingerprints.blocks.insert(group, holds::StallBlocks { fingerprints: blocked, attested_keys });
            } else {
                selection.withhold_unregistered();
            }
            // A group that has taken the operator's money may be a stall that the operator has forgotten to list.
            let is_funded = selection.is_funded() || top_ups.has_group(&group);
            if is_accepted || is_funded {
                settlement.stale_sources.extend(selection.stale_since_ms.map(|known_until_ms| StaleSource {
                    id: SourceId::Stall(group),
                    name: name.clone(),
                    known_until_ms,
                    unanswered_stalls: Vec::new(),
                    unanswered_devices: BTreeMap::new(),
                    outdated_devices: BTreeSet::new(),
                }));
            }
            evidence.add_selection(&mut selection, is_accepted, is_funded);
            settlement.evidence.insert(group, evidence);
        }
        top_ups.examine_group(&selection);
        let (is_payable, Selection { statement, reasons, .. }) = (selection.is_payable(), selection);
        let withheld = reasons.into_iter().map(|reason| WithheldGroup { group, name: name.clone(), reason });
        settlement.withheld_groups.extend(withheld);
        selected.extend(is_payable.then_some(statement));
    }
    selected.iter().for_each(|statement| books.add_settled_draws(statement));
    let get_claimant = |group: &GroupId| stalls.get_claimant(group, terms);
    let is_listed = |group: &GroupId| terms.registered_groups.contains(group);
    let findings = disputes::examine_draws(&books.settled_draws, &books.ceilings, get_claimant, is_listed);
    selected.sort_by_key(|statement| statement.genesis().created_ms);
    let mut payouts_by_claimant: BTreeMap<Claimant, Vec<_>> = BTreeMap::new();
    for statement in &selected {
        let payouts = GroupSettlement::compute_payouts(
            statement,
            histories.remove(statement.group()).unwrap_or_default(),
            &findings,
            terms,
        );
        payouts_by_claimant.entry(get_claimant(statement.group())).or_default().push(payouts);
    }
    for (claimant, mut payouts) in payouts_by_claimant {
        withholding::withhold_disputed(&mut payouts, findings.disputed.get(&claimant).copied().unwrap_or(0));
        for (mut group, withheld) in payouts.into_iter().map(withholding::GroupPayouts::into_settlement) {
            group.accounts.retain(|account| account.account < FIRST_SALE_ACCOUNT);
            group.add_sale_charge_back(sale_charge_backs[&group.group]);
            settlement.groups.push(group);
            settlement.withheld_groups.extend(withheld);
        }
    }
    settlement.groups.sort_by_key(|group| group.group);
    settlement.groups.iter().for_each(|group| books.add_payouts(group));
    top_ups.add_payouts(&mut books);
    settlement.currencies = books.into_settlements(terms);
    (settlement, fingerprints)
}
