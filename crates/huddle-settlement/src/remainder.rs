//! What is left of one ticket, for its replacement.

use huddle_ledger::VerifiedStatement;
use huddle_types::{Amount, Fingerprint, GroupId, Name, Ticket};

use crate::{Terms, WithholdingReason, settle};

/// Why the statements do not show everything that a ticket has paid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MissingEvidence {
    /// A registered or reopened stall has no statement.
    #[error("no statement of stall {0}")]
    Stall(GroupId),
    /// A stall has only files that may end before its last sale.
    #[error(
        "only receipts and customers' files of stall {0}, which omit its later sales; add a statement from its staff, or pass --lost-stall {0} if no staff device has that stall any more"
    )]
    StaffStatement(GroupId),
    /// A vendor has no statement.
    #[error("no statement of \"{0}\"")]
    Vendor(Name),
    /// An account used the ticket in this group, and no statement holds its last state.
    #[error("no record of the archived account that used the ticket at stall {0}; add a statement from its till")]
    Account(GroupId),
}

/// The value of a ticket that is not drawn in a settled group.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Remainder {
    /// The part that belongs to the holder.
    pub leftover: Amount,
    /// The part whose owner the statements leave open: see [`crate::TicketAmounts::reserved`].
    pub reserved: Amount,
}

/// Returns what `statements` show to remain of `ticket`.
pub fn compute_remainder(
    statements: Vec<VerifiedStatement>,
    terms: Terms,
    ticket: &Ticket,
) -> Result<Remainder, MissingEvidence> {
    let terms = Terms { issuer: Some(ticket.issuer), issued_tickets: vec![ticket.clone()], ..terms };
    let settlement = settle(statements, &terms);
    let find_withheld = |reason| settlement.withheld_groups.iter().find(|each| each.reason == reason);
    if let Some(stall) = find_withheld(WithholdingReason::NoStatement) {
        return Err(MissingEvidence::Stall(stall.group));
    }
    for (group, credentials) in &settlement.missing_credentials {
        if credentials.contains(&Fingerprint::compute(group, &ticket.key.0)) {
            return Err(MissingEvidence::Account(*group));
        }
    }
    if let Some(stall) = find_withheld(WithholdingReason::OnlyCustomerFiles) {
        return Err(MissingEvidence::StaffStatement(stall.group));
    }
    if let Some(vendor) = settlement.missing_vendors.first() {
        return Err(MissingEvidence::Vendor(vendor.name.clone()));
    }
    let mut tickets = settlement.currencies.iter().flat_map(|book| &book.tickets);
    let amounts = tickets.find(|each| each.key == ticket.key).map(|each| each.amounts).unwrap_or_default();
    Ok(Remainder { leftover: amounts.leftover as Amount, reserved: amounts.reserved as Amount })
}
