//! Turns the statements collected from devices into what everyone is owed.
//!
//! [`read_statements`] verifies files, and [`settle`] computes the [`Settlement`]. Amounts are minor units. Only
//! certified state is paid out, and the result does not depend on the order or the repetition of statements.

mod files;
mod group;
mod issuer;
mod selection;

use std::collections::BTreeMap;

use huddle_ledger::VerifiedStatement;
use huddle_types::{GroupId, Ticket};
use serde::Serialize;

pub use files::{FileError, RefusedFile, read_statements};
pub use group::{AccountSettlement, GroupSettlement, Payment};
pub use issuer::{IssuerSettlement, Payout, TicketAmounts, TicketSettlement, Totals};
pub use selection::{WithheldGroup, WithholdingReason};

/// The outcome of all groups.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Settlement {
    /// What each issuer owes in each currency. Anyone can be an issuer: an operator pays only the entries with its key.
    pub issuers: Vec<IssuerSettlement>,
    /// The settled groups, by id.
    pub groups: Vec<GroupSettlement>,
    /// The groups whose statements do not determine the balances. Nothing is paid for them.
    pub withheld_groups: Vec<WithheldGroup>,
}

/// Settles each group at its latest statement. `issued_tickets` adds tickets that may appear in no statement, so that
/// their whole value is listed as leftover.
pub fn settle(statements: Vec<VerifiedStatement>, issued_tickets: &[Ticket]) -> Settlement {
    let mut books = issuer::IssuerBooks::default();
    let mut copies_by_group: BTreeMap<GroupId, Vec<VerifiedStatement>> = BTreeMap::new();
    for statement in statements {
        books.add_signed_draws(&statement);
        copies_by_group.entry(*statement.group()).or_default().push(statement);
    }
    let mut settlement = Settlement::default();
    for copies in copies_by_group.into_values() {
        match selection::select_statement(copies) {
            Ok(statement) => {
                let group = GroupSettlement::new(&statement);
                books.add_settled_group(&statement, &group);
                settlement.groups.push(group);
            }
            Err(withheld) => settlement.withheld_groups.push(withheld),
        }
    }
    let double_drawn = books.sum_double_drawn_by_group();
    for group in &mut settlement.groups {
        group.double_drawn = double_drawn.get(&group.group).copied().unwrap_or(0);
    }
    settlement.issuers = books.into_settlements(issued_tickets);
    settlement
}
