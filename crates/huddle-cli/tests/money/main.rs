//! Tickets, kitties, dissolution and settlement, through the `huddle` binary.

mod archive;
mod collection_reports;
mod collector;
#[path = "../common/mod.rs"]
mod common;
mod control_totals;
mod customers;
mod disputes;
mod dissolution;
mod failed_writes;
mod festival;
mod final_batches;
mod full_disk;
mod gates;
mod intent;
mod issuing;
mod kitties;
mod moved_ids;
mod operator_files;
mod partial_views;
mod payouts;
mod requests;
mod retries;
mod roles;
mod saved_files;
mod settlement_files;
mod staff_copies;
mod support;
mod tickets;
mod two_days;
mod two_histories;
mod vendors;
