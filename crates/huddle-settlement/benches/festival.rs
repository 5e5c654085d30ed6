//! Writes the files of a festival for timing `huddle settle`: 3,000 stalls with 2,000 sales each, from 210,000 tickets.
//! Each stall has blocked 20 of 600 further tickets.
//!
//! The arguments are the output directory and, optionally, a divisor of the numbers of stalls and tickets.

use std::fmt::Display;
use std::path::Path;

use huddle_ledger::sale_testing::{TestSource, create_stall_genesis, derive_operator_key, issue_operator_ticket};
use huddle_ledger::testing::{FOUNDER, TestGroup, derive_key, derive_seed};
use huddle_ledger::{Attestation, Proof, attest_statement};
use huddle_types::{BearerTicket, Challenge, Item, Operation, TicketRevocation, VendorIdentity};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

const STALL_COUNT: u64 = 3000;
const TICKET_COUNT: u64 = 210_000;
const SALES_PER_STALL: u64 = 2000;
const BLOCKED_TICKET_COUNT: usize = 600;
const BLOCKS_PER_STALL: usize = 20;
const PRICE: u64 = 350;
const TICKET_VALUE: u64 = 15_000;
const CHALLENGE: Challenge = Challenge([0; 10]);

/// Writes the closing statement of stall `index`, and returns its vendor.
fn write_statement(directory: &Path, index: u64, spent: &[BearerTicket], blocked: &[BearerTicket]) -> VendorIdentity {
    let mut stall = TestGroup::new(create_stall_genesis(index, 0));
    let blocked = blocked.iter().cycle().skip(index as usize).take(BLOCKS_PER_STALL).map(|each| each.ticket.key);
    for key in blocked.clone() {
        stall.carry_item(Item::RevokeTicket(Box::new(TicketRevocation::sign(key, &derive_operator_key()))));
    }
    for sale_index in index * SALES_PER_STALL..(index + 1) * SALES_PER_STALL {
        let (round, ticket_index) = (sale_index / spent.len() as u64, sale_index as usize % spent.len());
        stall.sell(&TestSource::from(&spent[ticket_index]), round * PRICE..(round + 1) * PRICE);
    }
    stall.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
    let identity = VendorIdentity::from_genesis(stall.ledger.genesis(), derive_seed("vendor", index)).unwrap();
    let vendor_key = identity.seed.to_secret_key();
    let statement = stall.export_sales_statement(..).sign(&derive_key(FOUNDER)).sign_known_stalls(&[], 0, &vendor_key);
    let attestation = Attestation { challenge: Some(CHALLENGE), blocked_tickets: blocked.collect() };
    let file = attest_statement(&Proof::Statement(Box::new(statement)).to_json(), attestation, &vendor_key).unwrap();
    std::fs::write(directory.join(format!("statements/{index}.json")), file).unwrap();
    identity
}

fn write_sheet(path: &Path, header: &str, rows: impl IntoIterator<Item: Display>) {
    let rows = String::from_iter(rows.into_iter().map(|row| format!("{row}\n")));
    std::fs::write(path, format!("{header}\n{rows}")).unwrap();
}

fn main() {
    let mut arguments = std::env::args().skip(1).filter(|argument| argument != "--bench");
    let Some(directory) = arguments.next() else { return println!("usage: festival OUTPUT_DIRECTORY [DIVISOR]") };
    let (directory, divisor) = (Path::new(&directory), arguments.next().map_or(1, |text| text.parse().unwrap()));
    std::fs::create_dir_all(directory.join("statements")).unwrap();
    let ticket_indices = 0..TICKET_COUNT / divisor + BLOCKED_TICKET_COUNT as u64;
    let tickets: Vec<_> =
        ticket_indices.into_par_iter().map(|index| issue_operator_ticket(index, TICKET_VALUE)).collect();
    let (blocked, spent) = tickets.split_at(BLOCKED_TICKET_COUNT);
    let stall_indices = 0..STALL_COUNT / divisor;
    let vendors: Vec<_> =
        stall_indices.into_par_iter().map(|index| write_statement(directory, index, spent, blocked)).collect();
    write_sheet(&directory.join("tickets.csv"), "ticket", &tickets);
    write_sheet(&directory.join("vendors.csv"), "vendor", &vendors);
    let decisions = blocked.iter().map(|bearer| format!("blocked_ticket,{}", bearer.ticket.key));
    write_sheet(&directory.join("huddle-decisions.csv"), "decision,id", decisions);
    let (issuer, owed) = (derive_operator_key().get_public_key(), vendors.len() as u64 * SALES_PER_STALL * PRICE);
    println!("# The total owed must be {owed} minor units.");
    println!(
        "huddle settle statements --issuer {issuer} --tickets tickets.csv --vendors vendors.csv --challenge {CHALLENGE} --output out"
    );
}
