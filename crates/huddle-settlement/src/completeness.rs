//! Lists the open questions of a settlement, and decides which of them delay the leftovers.

use huddle_types::PublicKey;

use crate::{IssuerSettlement, Settlement, StaleSource, TicketHold, Vendor, WithheldGroup, WithholdingReason};

/// Why the amounts of a [`Settlement`] may differ from what is really owed. `Display` is one line for the operator.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum IncompleteReason<'a> {
    /// A group is not paid, or only in part.
    #[error("WITHHELD \"{}\" ({}): {}", .0.name, .0.group, .0.reason)]
    WithheldGroup(&'a WithheldGroup),
    /// A vendor handed in no statement.
    #[error("MISSING \"{}\": no statement of this vendor; add one, or pass --lost-vendor {} if it has none to hand in", .0.name, .0.key)]
    MissingVendor(&'a Vendor),
    /// The files of a stall or a vendor may omit sales.
    #[error("{0}")]
    Stale(&'a StaleSource),
    /// The ticket with the first key has several replacements.
    #[error(
        "REISSUED MORE THAN ONCE: ticket {} has the replacements {}; their excess is reserved from their leftovers, first from any that you block", .0, join_keys(.1)
    )]
    RepeatedReplacement(&'a PublicKey, &'a [PublicKey]),
    /// Tickets have [`TicketHold::Unlisted`].
    #[error(
        "UNLISTED: no --tickets file lists {0}; if you sold them, add their file or pass --sold-ticket with each key; otherwise your key has leaked, so record each with `huddle issuer block`"
    )]
    UnlistedTickets(HeldTickets),
    /// Tickets have [`TicketHold::BlockedAt`].
    #[error(
        "BLOCKED: stalls have blocked {0}; add the --tickets file with their replacements, record each with `huddle issuer block`, or pass --decisions with the file that records them"
    )]
    UnexplainedBlocks(HeldTickets),
}

impl IncompleteReason<'_> {
    /// Returns whether any ticket may have paid more than the files show, so that no leftover is final. The operator clears
    /// such a reason with a file, or by declaring the stall, device or vendor lost. Any other reason concerns known value,
    /// which is reserved or disputed.
    pub fn may_hide_sales(&self) -> bool {
        match self {
            Self::MissingVendor(_) | Self::Stale(_) => true,
            Self::RepeatedReplacement(..) | Self::UnlistedTickets(_) | Self::UnexplainedBlocks(_) => false,
            Self::WithheldGroup(withheld) => match withheld.reason {
                WithholdingReason::NoStatement => true,
                WithholdingReason::Conflict(_)
                | WithholdingReason::ReconciledConflict(_)
                | WithholdingReason::FounderConflict(_)
                | WithholdingReason::MissingAccounts(_)
                | WithholdingReason::MissingSales(_)
                | WithholdingReason::SaleConflict(_)
                | WithholdingReason::FailedAudit(_)
                | WithholdingReason::UnattributedDraws(_)
                | WithholdingReason::Unregistered(_) => false,
            },
        }
    }
}

/// The tickets of one currency that have one kind of [`TicketHold`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{count} ticket(s), such as {first_key}, with {drawn} drawn and {reserved} reserved")]
pub struct HeldTickets {
    count: usize,
    first_key: PublicKey,
    drawn: String,
    reserved: String,
}

impl IssuerSettlement {
    /// Sums the tickets whose hold satisfies `is_selected`, or returns `None` if there is none.
    pub fn sum_held_tickets(&self, is_selected: impl Fn(TicketHold) -> bool) -> Option<HeldTickets> {
        let tickets = Vec::from_iter(self.tickets.iter().filter(|ticket| ticket.hold.is_some_and(&is_selected)));
        Some(HeldTickets {
            count: tickets.len(),
            first_key: tickets.first()?.key,
            drawn: self.currency.format_money(tickets.iter().map(|ticket| ticket.amounts.drawn).sum::<i128>()),
            reserved: self.currency.format_money(tickets.iter().map(|ticket| ticket.amounts.reserved).sum::<i128>()),
        })
    }
}

fn join_keys(keys: &[PublicKey]) -> String {
    Vec::from_iter(keys.iter().map(PublicKey::to_string)).join(", ")
}

impl Settlement {
    /// Returns every reason why this settlement may not pay all that is owed. `huddle settle` prints them, and exits
    /// with 3 if there is one, or if it refused a file.
    pub fn list_incomplete_reasons(&self) -> Vec<IncompleteReason<'_>> {
        let repeated = self.repeated_replacements.iter();
        let held = self.currencies.iter().flat_map(|book| {
            let unlisted = book.sum_held_tickets(|hold| hold == TicketHold::Unlisted);
            let blocked = book.sum_held_tickets(|hold| matches!(hold, TicketHold::BlockedAt(_)));
            [unlisted.map(IncompleteReason::UnlistedTickets), blocked.map(IncompleteReason::UnexplainedBlocks)]
        });
        (self.withheld_groups.iter().map(IncompleteReason::WithheldGroup))
            .chain(self.missing_vendors.iter().map(IncompleteReason::MissingVendor))
            .chain(self.stale_sources.iter().map(IncompleteReason::Stale))
            .chain(repeated.map(|(key, replacements)| IncompleteReason::RepeatedReplacement(key, replacements)))
            .chain(held.flatten())
            .collect()
    }

    /// Returns whether a ticket has a leftover that a stall which no file names may have drawn.
    pub fn has_provisional_leftovers(&self) -> bool {
        !self.are_leftovers_final && self.currencies.iter().any(|book| book.totals.tickets.leftover > 0)
    }

    /// Returns whether [`Self::list_incomplete_reasons`] is empty.
    pub fn is_complete(&self) -> bool {
        self.list_incomplete_reasons().is_empty()
    }
}
