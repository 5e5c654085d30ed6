//! Verifies and prints proof files, as if every signature in them were valid.

#![no_main]

use huddle_fuzz::SAMPLE_GROUP;
use huddle_fuzz::ledger_support::{AcceptingVerifier, BOB, create_fork_proof};
use huddle_ledger::sale_testing::{TestSource, create_stall_genesis};
use huddle_ledger::testing::TestGroup;
use huddle_ledger::{Proof, verify_proof_file};
use huddle_types::{CertificateConflict, Hash, SaleResult};

fn list_seeds() -> Vec<Vec<u8>> {
    let mut certificates = [(); 2].map(|()| SAMPLE_GROUP.certificates[0].clone());
    certificates[1].checkpoint.log_root = Hash::ZERO;
    let mut stall = TestGroup::new(create_stall_genesis(0, 0));
    let (position, request) = stall.sell(&TestSource::issue_ticket(0, 1000), 0..450);
    let proofs = [
        Proof::SaleReceipt(Box::new(stall.sign_sale_receipt(&request, SaleResult::Applied { position, refunded: 0 }))),
        Proof::Statement(Box::new(stall.export_sales_statement(..))),
        Proof::Fork(create_fork_proof(&SAMPLE_GROUP, BOB)),
        Proof::CertificateConflict(Box::new(CertificateConflict { group: *SAMPLE_GROUP.ledger.group(), certificates })),
        Proof::Receipt(Box::new(SAMPLE_GROUP.export_receipt(SAMPLE_GROUP.log.len() as u64 - 1))),
        Proof::Statement(Box::new(SAMPLE_GROUP.export_statement())),
    ];
    proofs.iter().map(|proof| proof.to_json().into_bytes()).collect()
}

fn check_input(input: &[u8]) {
    let result = verify_proof_file(input, None, &AcceptingVerifier);
    let text = result.map_or_else(|error| error.to_string(), |proof| proof.to_string());
    assert!(!text.contains('\x1b'), "{text:?} holds a terminal escape");
}

huddle_fuzz::define_target!(list_seeds, check_input);
