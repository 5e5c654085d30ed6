//! What is left of one ticket, for its replacement.

use huddle_ledger::VerifiedStatement;
use huddle_types::{Amount, Fingerprint, GroupId, Name, PaymentSource, PublicKey, Ticket};

use crate::holds::reserve_missing_sales;
use crate::{StaleSource, Terms, Vendor, WithholdingReason, settle_groups};

/// Why the statements do not show everything that a ticket has paid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MissingEvidence {
    /// A stall that an input names has no statement.
    #[error("no statement of stall {0}; add one, or pass --lost-stall {0} if no staff device has that stall any more")]
    Stall(GroupId),
    /// A vendor has no statement.
    #[error("no statement from the staff of \"{0}\"; add one, or pass --lost-vendor {1} if it has none to hand in")]
    Vendor(Name, PublicKey),
    /// An account used the ticket in this group, and no statement holds its last state.
    #[error("no record of the archived account that used the ticket at stall {0}; add a statement from its till")]
    Account(GroupId),
    /// The ticket paid at this stall, and no file holds that sale's signed request.
    #[error(
        "no signed request of a sale that the ticket paid at stall {0}; add a statement from its till, or pass --lost-stall {0} to reissue the rest"
    )]
    Sale(GroupId),
}

/// The value of a ticket that is not drawn in a settled group.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Remainder {
    /// The part that belongs to the holder.
    pub leftover: Amount,
    /// The part whose owner the statements leave open: see [`crate::TicketAmounts::reserved`].
    pub reserved: Amount,
    /// The stalls that neither are closed nor show the ticket's block, and the vendors that signed no such statement.
    /// Unless this is empty, the ticket may have spent `leftover` since.
    pub stale_sources: Vec<StaleSource>,
    /// See [`crate::Settlement::lost_stalls`].
    pub lost_stalls: Vec<GroupId>,
    /// See [`crate::Settlement::lost_devices`].
    pub lost_devices: Vec<PublicKey>,
    /// See [`crate::Settlement::lost_vendors`].
    pub lost_vendors: Vec<Vendor>,
}

/// Returns what `statements` show to remain of `ticket`.
pub fn compute_remainder(
    statements: Vec<VerifiedStatement>,
    terms: Terms,
    ticket: &Ticket,
) -> Result<Remainder, MissingEvidence> {
    let terms = Terms { issuer: Some(ticket.issuer), issued_tickets: vec![ticket.clone()], ..terms };
    let (mut settlement, fingerprints) = settle_groups(statements, &terms, Some(&ticket.key));
    if let Some(stall) = settlement.withheld_groups.iter().find(|each| each.reason == WithholdingReason::NoStatement) {
        return Err(MissingEvidence::Stall(stall.group));
    }
    for (group, credentials) in &fingerprints.missing_credentials {
        if credentials.contains(&Fingerprint::compute(group, &ticket.key.0)) {
            return Err(MissingEvidence::Account(*group));
        }
    }
    for (group, sources) in &fingerprints.missing_sources {
        let has_paid = sources.contains_key(&PaymentSource::Ticket(ticket.key).compute_fingerprint(group));
        if has_paid && !terms.lost_groups.contains(group) {
            return Err(MissingEvidence::Sale(*group));
        }
    }
    if let Some(vendor) = settlement.missing_vendors.first() {
        return Err(MissingEvidence::Vendor(vendor.name.clone(), vendor.key));
    }
    settlement.currencies.iter_mut().for_each(|book| reserve_missing_sales(book, &fingerprints));
    let mut tickets = settlement.currencies.iter().flat_map(|book| &book.tickets);
    let amounts = tickets.find(|each| each.key == ticket.key).map(|each| each.amounts).unwrap_or_default();
    Ok(Remainder {
        leftover: amounts.leftover as Amount,
        reserved: amounts.reserved as Amount,
        stale_sources: settlement.stale_sources,
        lost_stalls: settlement.lost_stalls,
        lost_devices: settlement.lost_devices,
        lost_vendors: settlement.lost_vendors,
    })
}
