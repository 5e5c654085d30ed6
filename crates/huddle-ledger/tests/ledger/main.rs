//! Tests of the ledger through its public API, with a scripted order.

mod archive;
mod certificates;
mod clock;
mod conditions;
mod deferred_suspension;
mod expenses;
mod hosts;
mod membership;
mod merkle;
mod money;
mod price_codes;
mod proof_files;
mod properties;
mod refunds;
mod released_rules;
mod renewal;
mod requests;
mod roles;
mod roster_changes;
mod sale_witnesses;
mod sales;
mod stalls;
mod support;
mod ticket_restriction;
mod tickets;
mod voids;
