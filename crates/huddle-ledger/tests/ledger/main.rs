//! Tests of the ledger through its public API, with a scripted order.

mod archive;
mod certificates;
mod clock;
mod hosts;
mod membership;
mod merkle;
mod money;
mod proof_files;
mod properties;
mod refunds;
mod renewal;
mod requests;
mod roles;
mod roster_changes;
mod stalls;
mod support;
mod tickets;
mod voids;
