//! Turns the statements collected from devices into what everyone is owed.
//!
//! [`read_statements`] verifies files, and [`settle`] computes the [`Settlement`]. Amounts are minor units. Only
//! final state is paid out, and the result does not depend on the order or the repetition of statements.

mod ceilings;
mod completeness;
mod disputes;
mod files;
mod group;
mod issuer;
mod remainder;
mod selection;
mod vendors;
mod withholding;

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::VerifiedStatement;
use huddle_types::{Fingerprint, GroupId, Name, PublicKey, Ticket};
use serde::Serialize;

use crate::disputes::Claimant;
use crate::selection::Selection;
use crate::withholding::GroupPayouts;

pub use completeness::IncompleteReason;
pub use files::{FileError, RefusedFile, read_statements};
pub use group::{AccountSettlement, GroupSettlement, UnpaidShare};
pub use huddle_ledger::{MAX_FILE_BYTES, Payment};
pub use issuer::{IssuerSettlement, Payout, TicketAmounts, TicketSettlement, Totals};
pub use remainder::{MissingEvidence, Remainder, compute_remainder};
pub use selection::{WithheldGroup, WithholdingReason};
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
    /// The vendors that got an identity, so that those with no statement are reported.
    pub vendors: Vec<Vendor>,
    /// The stalls whose staff can no longer save a statement. Any file of such a stall counts as its statement.
    pub lost_groups: BTreeSet<GroupId>,
    /// Tickets that may appear in no statement, so that their whole value is listed as leftover.
    pub issued_tickets: Vec<Ticket>,
    /// The tickets that replaced each lost one, by the lost ticket's key. Each of them is valid.
    pub replacements: BTreeMap<PublicKey, BTreeSet<Ticket>>,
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
    /// The [`Terms::vendors`] whose staff handed in no statement. What their customers' files show is still paid.
    pub missing_vendors: Vec<Vendor>,
    /// The keys of the replacements of each ticket that has several.
    pub repeated_replacements: BTreeMap<PublicKey, Vec<PublicKey>>,
    /// For each group of [`Terms::issuer`], the fingerprints of the tickets that its missing accounts used.
    #[serde(skip)]
    pub missing_credentials: BTreeMap<GroupId, BTreeSet<Fingerprint>>,
}

impl Settlement {
    /// Reports the vendors and stalls whose statement is missing. A customer's file ends at that customer's last visit, so it
    /// shows all sales of its stall only if it is closed, and never shows whether the vendor opened a later stall.
    fn report_missing_statements(
        &mut self,
        copies_by_group: &BTreeMap<GroupId, Vec<VerifiedStatement>>,
        stalls: &vendors::VendorStalls,
        terms: &Terms,
    ) {
        let is_collected =
            |copy: &VerifiedStatement| !copy.is_customer_file() || terms.lost_groups.contains(copy.group());
        let mut expected_groups: BTreeMap<_, _> =
            terms.registered_groups.iter().map(|&group| (group, Name::default())).collect();
        expected_groups.extend(stalls.iter_replaced_groups());
        for vendor in &terms.vendors {
            expected_groups.extend(stalls.iter_groups(&vendor.key).map(|group| (group, vendor.name.clone())));
            if !stalls.iter_groups(&vendor.key).flat_map(|group| &copies_by_group[&group]).any(is_collected) {
                self.missing_vendors.push(vendor.clone());
            }
        }
        for (group, name) in expected_groups {
            let (name, reason) = match copies_by_group.get(&group) {
                None => (name, WithholdingReason::NoStatement),
                Some(copies) if copies.iter().any(|copy| copy.is_closed() || is_collected(copy)) => continue,
                Some(copies) => (copies[0].genesis().name.clone(), WithholdingReason::OnlyCustomerFiles),
            };
            self.withheld_groups.push(WithheldGroup { group, name, reason });
        }
    }
}

/// Settles each group at its latest statement.
pub fn settle(statements: Vec<VerifiedStatement>, terms: &Terms) -> Settlement {
    let mut books = issuer::IssuerBooks::default();
    let stalls = vendors::VendorStalls::new(&statements, terms);
    let mut copies_by_group: BTreeMap<GroupId, Vec<VerifiedStatement>> = BTreeMap::new();
    for statement in statements {
        books.add_signed_draws(&statement);
        copies_by_group.entry(*statement.group()).or_default().push(statement);
    }
    let (mut settlement, mut selected) = (Settlement::default(), Vec::new());
    settlement.report_missing_statements(&copies_by_group, &stalls, terms);
    let get_claimant = |group: &GroupId| stalls.get_claimant(group, terms);
    let requires_registration = !(terms.registered_groups.is_empty() && terms.vendors.is_empty() && stalls.is_empty());
    for (group, copies) in copies_by_group {
        let mut selection = Selection::new(copies, terms);
        // What an unregistered group gave back is not reserved either.
        if selection.is_payable() {
            books.ceilings.add_statement(&selection.statement, None);
        }
        if terms.issuer == Some(selection.statement.genesis().issuer) {
            settlement.missing_credentials.insert(group, std::mem::take(&mut selection.missing_credentials));
            if requires_registration && get_claimant(&group) == Claimant::Unregistered(group) {
                selection.withhold_unregistered();
            }
        }
        let (is_payable, Selection { statement, reasons, proven_payments, .. }) = (selection.is_payable(), selection);
        let name = &statement.genesis().name;
        let withheld = reasons.into_iter().map(|reason| WithheldGroup { group, name: name.clone(), reason });
        settlement.withheld_groups.extend(withheld);
        selected.extend(is_payable.then_some((statement, proven_payments)));
    }
    selected.iter().for_each(|(statement, _)| books.add_settled_draws(statement));
    let is_listed = |group: &GroupId| terms.registered_groups.contains(group);
    let findings = disputes::examine_draws(&books.settled_draws, &books.ceilings, get_claimant, is_listed);
    selected.sort_by_key(|(statement, _)| statement.genesis().created_ms);
    let mut payouts_by_claimant: BTreeMap<Claimant, Vec<_>> = BTreeMap::new();
    for (statement, proven_payments) in &selected {
        let payouts = GroupSettlement::compute_payouts(statement, proven_payments, &findings, terms);
        payouts_by_claimant.entry(get_claimant(statement.group())).or_default().push(payouts);
    }
    for (claimant, mut payouts) in payouts_by_claimant {
        withholding::withhold_disputed(&mut payouts, findings.disputed.get(&claimant).copied().unwrap_or(0));
        settlement.withheld_groups.extend(payouts.iter().filter_map(GroupPayouts::report_unproven_payments));
        settlement.groups.extend(payouts.into_iter().map(|each| each.group));
    }
    settlement.groups.sort_by_key(|group| group.group);
    settlement.groups.iter().for_each(|group| books.add_payouts(group));
    settlement.repeated_replacements = (terms.replacements.iter().filter(|(_, tickets)| tickets.len() > 1))
        .map(|(&lost_key, tickets)| (lost_key, tickets.iter().map(|ticket| ticket.key).collect()))
        .collect();
    settlement.currencies = books.into_settlements(terms);
    settlement
}
