//! Offline verification of every kind of proof file, also against a captured roster.

use huddle_ledger::merkle::hash_record;
use huddle_ledger::testing::{TestGroup, create_genesis, derive_key, issue_ticket};
use huddle_ledger::{AuditError, Proof, ProofError, Receipt, Snapshot, Statement, VerifiedProof, verify_proof_file};
use huddle_types::{
    Account, AccountId, AccountStatus, BearerTicket, CertificateConflict, Checkpoint, DirectVerifier, Genesis,
    GroupVersion, Hash, Operation, PublicKey, Signature, Verifier, codec,
};
use serde_json::json;

use crate::support::{
    ALICE, AcceptingVerifier, BOB, CAROL, create_fork_proof, create_funded_group, dissolve_group, restore_ledger,
    serve_customers, sign_with_roster,
};

fn verify_json(json: &str) -> Result<VerifiedProof, ProofError> {
    verify_proof_file(json.as_bytes(), None, &DirectVerifier)
}

/// Returns a certified group in which `CAROL` drew 50 from a ticket, and whose last record is 123 from `ALICE` to `BOB`.
fn create_certified_group() -> TestGroup {
    let mut group = create_funded_group(4);
    group.pay_from_ticket(CAROL, &issue_ticket(0, 100), 0..50, 50).unwrap();
    group.submit_operation(ALICE, Operation::new_transfer(BOB, 123)).unwrap();
    group.certify_checkpoint();
    group
}

pub fn create_proof_of_each_kind() -> Vec<Proof> {
    let group = create_certified_group();
    let (id, genuine) = (*group.ledger.group(), group.certificates.last().unwrap().clone());
    let forged = sign_with_roster(&id, Checkpoint { log_root: Hash::ZERO, ..genuine.checkpoint.clone() });
    vec![
        Proof::Fork(create_fork_proof(&group, BOB)),
        Proof::DoubleDraw(Box::new(crate::tickets::find_proofs(&issue_ticket(0, 100), &[0..60, 40..100]).remove(0))),
        Proof::CertificateConflict(Box::new(CertificateConflict { group: id, certificates: [genuine, forged] })),
        Proof::Receipt(Box::new(group.export_receipt(group.log.len() as u64 - 1))),
        Proof::Statement(Box::new(group.export_statement())),
    ]
}

#[test]
fn each_kind_verifies_states_its_claim_and_fails_when_edited() {
    let cases = [
        ("signed two different events", "\"voter\":2", "\"voter\":1"),
        ("drawn twice for 0.20 EUR", "\"end\":60", "\"end\":70"),
        ("conflicting certificates in group", "\"is_closing\":false", "\"is_closing\":true"),
        ("transfer of 1.23 EUR from", "\"amount\":123", "\"amount\":124"),
        ("NOT CLOSED", "\"balance\":1123", "\"balance\":1124"),
    ];
    let other_group = Some(create_genesis(9).compute_group_id());
    for (proof, (claim, original, edited)) in create_proof_of_each_kind().iter().zip(cases) {
        let json = proof.to_json();
        let verified = verify_json(&json).unwrap();
        assert!(verified.to_string().contains(claim), "{verified}");
        assert!(verify_proof_file(json.as_bytes(), Some(verified.list_groups()[0]), &DirectVerifier).is_ok());
        assert!(matches!(
            verify_proof_file(json.as_bytes(), other_group, &DirectVerifier),
            Err(ProofError::OtherGroup(_))
        ));
        assert!(verify_json(&json.replace(original, edited)).is_err(), "{claim}");
    }
}

#[test]
fn refuses_unknown_versions_and_escapes_quoted_input() {
    assert!(matches!(verify_json(r#"{"version":3,"proof":{"new_kind":1}}"#), Err(ProofError::Version(3))));
    let message = verify_json(r#"{"version":1,"proof":{"\u001b[2J":1}}"#).unwrap_err().to_string();
    assert!(message.contains("[2J") && !message.contains('\u{1b}'), "{message}");
}

#[test]
fn statement_is_closed_only_with_a_closing_certificate() {
    let mut group = create_certified_group();
    group.submit_operation(BOB, Operation::new_transfer(ALICE, 23)).unwrap();
    let unclosed = group.export_statement().verify(&DirectVerifier).unwrap();
    assert_eq!((unclosed.is_closed(), unclosed.uncertified_records().len()), (false, 1));
    assert_eq!(unclosed.list_accounts()[1].balance, 877);
    let json = Proof::Statement(Box::new(group.export_statement())).to_json();
    assert!(verify_json(&json.replace("\"is_closed\":false", "\"is_closed\":true")).is_err());
    dissolve_group(&mut group);
    let closed = group.export_statement().verify(&DirectVerifier).unwrap();
    assert_eq!((closed.is_closed(), closed.list_accounts()[1].balance), (true, 900));
}

/// Has the whole roster certify the last snapshot with edited accounts, and returns why both a returning node and an
/// offline verifier refuse it.
fn audit_forgery(edit_accounts: impl Fn(&mut [Account])) -> AuditError {
    let group = create_certified_group();
    let encode = |accounts: &[Account]| codec::encode(&accounts.iter().map(|each| (each.id, each)).collect::<Vec<_>>());
    let mut accounts: Vec<_> = group.ledger.iter_accounts().cloned().collect();
    let original = encode(&accounts);
    edit_accounts(&mut accounts);
    let mut snapshot = group.snapshots.last().unwrap().clone();
    let offset = snapshot.bytes.windows(original.len()).position(|window| window == original).unwrap();
    snapshot.bytes.splice(offset..offset + original.len(), encode(&accounts));
    snapshot.checkpoint.snapshot_hash = Snapshot::compute_hash(&snapshot.bytes);

    let chain = vec![sign_with_roster(group.ledger.group(), snapshot.checkpoint.clone())];
    let statement = Statement::new(group.ledger.genesis().clone(), chain, &snapshot.bytes, &[]).unwrap();
    let Err(ProofError::Audit(error)) = statement.verify(&DirectVerifier) else { panic!("expected an audit error") };
    assert_eq!(restore_ledger(&group, &snapshot).err(), Some(error.into()));
    error
}

#[test]
fn captured_roster_cannot_mint_money() {
    assert_eq!(audit_forgery(|accounts| accounts[2].balance += 1), AuditError::Conservation);
    let edits: [fn(&mut Account); 4] = [
        |account| account.deposits[0].total += 1,
        |account| account.deposits.extend_from_within(..),
        |account| account.draws[0].ranges[0].end += 1,
        |account| account.draws[0].ranges.extend_from_within(..),
    ];
    for edit_account in edits {
        let error = audit_forgery(|accounts| {
            edit_account(&mut accounts[3]);
            accounts[3].balance -= accounts.iter().map(Account::get_net_transfers).sum::<i128>() as i64;
        });
        assert_eq!(error, AuditError::Funding(CAROL));
    }
    assert_eq!(audit_forgery(|accounts| accounts[2].draws = accounts[3].draws.clone()), AuditError::Duplicate(CAROL));
}

#[test]
fn captured_roster_cannot_debit_or_expel_a_member_who_never_signed() {
    for (victim, amount, added_spent_total, expected) in [
        (1, 1, 0, AuditError::UnsignedDebit(ALICE)),
        (1, 1, 1, AuditError::UnsignedDebit(ALICE)),
        (2, 200, 200, AuditError::UnsignedDebit(BOB)),
        (1, 1000, 0, AuditError::Balance(ALICE)),
    ] {
        let error = audit_forgery(|accounts| {
            accounts[victim].balance -= amount;
            accounts[victim].spent_total += added_spent_total;
            accounts[3].balance += amount;
        });
        assert_eq!(error, expected);
    }
    let error = audit_forgery(|accounts| accounts[2].debit_evidence = accounts[1].debit_evidence);
    assert_eq!(error, AuditError::UnsignedDebit(BOB));
    let status = AccountStatus::Expelled(create_fork_proof(&create_certified_group(), BOB));
    assert_eq!(audit_forgery(|accounts| accounts[0].status = status.clone()), AuditError::ForkProof(AccountId(0)));
}

/// Returns the closing statement of a stall whose roster checked no signature, with `bearer`'s account archived.
fn export_archived_statement(bearer: &BearerTicket) -> String {
    let mut group = TestGroup::with_verifier(create_genesis(0), std::sync::Arc::new(AcceptingVerifier));
    group.join_by_ticket(bearer).unwrap();
    group.pay_from_ticket(ALICE, bearer, 0..900, 123).unwrap();
    serve_customers(&mut group, 130);
    dissolve_group(&mut group);
    assert!(group.ledger.is_archived(ALICE));
    Proof::Statement(Box::new(group.export_statement())).to_json()
}

#[test]
fn archive_hides_neither_an_edit_nor_a_forged_ticket() {
    let mut bearer = issue_ticket(999, 900);
    let json = export_archived_statement(&bearer);
    assert!(verify_json(&json).is_ok());
    assert!(matches!(verify_json(&json.replace("\"member-1\"", "\"other\"")), Err(ProofError::Invalid(_))));
    bearer.ticket.value += 1;
    let result = verify_json(&export_archived_statement(&bearer));
    assert!(matches!(result, Err(ProofError::Audit(AuditError::Funding(ALICE)))));
}

#[test]
fn refuses_a_repeated_signer_index() {
    let json = create_proof_of_each_kind()[2].to_json().replace("\"0\":\"", "\"1\":\"");
    assert!(matches!(verify_json(&json), Err(ProofError::Malformed(_))));
}

#[test]
fn receipt_proves_the_keys_of_active_and_archived_parties() {
    let mut group = TestGroup::new(create_genesis(0));
    serve_customers(&mut group, 170);
    group.certify_checkpoint();
    assert!(group.ledger.is_archived(ALICE));
    let json = Proof::Receipt(Box::new(Receipt::remove_statement(group.export_receipt(1)).unwrap())).to_json();
    let [payee, payer, other] = [0, 1, 2].map(|id| derive_key(AccountId(id)).get_public_key());
    let claim = verify_json(&json).unwrap().to_string();
    assert!(claim.contains(&format!("3.00 EUR from {payer} (\"member-1\") to {payee} (\"\"), applied")), "{claim}");
    for (id, key) in [(0, payee), (1, payer)] {
        let edited = json.replace(&format!("\"id\":{id},\"key\":\"{key}"), &format!("\"id\":{id},\"key\":\"{other}"));
        assert!(verify_json(&edited).unwrap_err().to_string().contains("parties"));
    }
}

#[test]
fn receipt_is_refused_with_a_statement_that_precedes_its_record() {
    let mut group = create_certified_group();
    let earlier = group.export_statement();
    group.submit_operation(ALICE, Operation::new_transfer(BOB, 400)).unwrap();
    group.certify_checkpoint();
    let mut receipt = group.export_receipt(group.log.len() as u64 - 1);
    assert!(receipt.clone().verify(&DirectVerifier).is_ok());
    receipt.statement = Some(earlier);
    assert!(receipt.verify(&DirectVerifier).is_err());
}

#[test]
fn proofs_without_a_chain_from_genesis_claim_no_membership() {
    let claims = Vec::from_iter(
        create_proof_of_each_kind().iter().map(|proof| verify_json(&proof.to_json()).unwrap().to_string()),
    );
    assert!(claims[0].contains("does not show that the key is a member"), "{}", claims[0]);
    assert!(claims[1].contains(&format!("its issuer is {}", issue_ticket(0, 100).ticket.issuer)), "{}", claims[1]);
    assert!(claims[2].contains("does not show that they are voters"), "{}", claims[2]);
}

#[test]
fn history_conflict_of_release_0_2_has_subtrees_of_the_second_statement_only() {
    let mut groups = [create_certified_group(), create_certified_group()];
    for (group, amount) in groups.iter_mut().zip([1, 2]) {
        group.submit_operation(ALICE, Operation::new_transfer(BOB, amount)).unwrap();
        group.certify_checkpoint();
    }
    let statements = groups.each_ref().map(TestGroup::export_statement);
    let [first, second] = groups.map(|group| Vec::from_iter(group.log.iter().map(|record| (0, hash_record(record)))));
    for (subtrees, is_valid) in [(json!(second), true), (json!([first, second]), true), (json!(first), false)] {
        let file = json!({ "version": 2, "proof": { "history_conflict": { "statements": statements, "subtrees": subtrees } } });
        assert_eq!(verify_json(&file.to_string()).is_ok(), is_valid);
    }
}

#[test]
fn issuer_of_small_order_founds_no_group_and_funds_no_statement() {
    let mut neutral = [0; 64];
    neutral[0] = 1;
    for issuer in [PublicKey([0; 32]), PublicKey(std::array::from_fn(|index| neutral[index]))] {
        let genesis = Genesis { issuer, ..create_genesis(0) };
        assert!(genesis.check_limits().is_err());
        let (mut group, mut bearer) =
            (TestGroup::new(Genesis { version: GroupVersion::V3, ..genesis }), issue_ticket(0, 90));
        (bearer.ticket.issuer, bearer.ticket.signature) = (issuer, Signature(neutral));
        group.join_by_ticket(&bearer).unwrap();
        group.pay_from_ticket(ALICE, &bearer, 0..90, 90).unwrap();
        group.certify_checkpoint();
        assert!(group.export_statement().verify(&DirectVerifier).is_err());
    }
}

#[test]
fn snapshot_that_repeats_a_waiting_account_is_refused() {
    let group = create_certified_group();
    let mut snapshot = group.snapshots.last().unwrap().clone();
    let build_statement = |snapshot: &Snapshot| {
        let checkpoint =
            Checkpoint { snapshot_hash: Snapshot::compute_hash(&snapshot.bytes), ..snapshot.checkpoint.clone() };
        let chain = vec![sign_with_roster(group.ledger.group(), checkpoint)];
        Statement::new(group.ledger.genesis().clone(), chain, &snapshot.bytes, &[]).ok()
    };
    let original = snapshot.bytes.clone();
    let forged = (0..original.len()).rev().find_map(|offset| {
        snapshot.bytes = [&original[..offset], &codec::encode(&vec![ALICE; 129]), &original[offset + 1..]].concat();
        build_statement(&snapshot).filter(|statement| json!(statement)["state"]["planner"]["waiting"][128] == 1)
    });
    assert!(matches!(forged.unwrap().verify(&DirectVerifier), Err(ProofError::Snapshot(_))));
}

#[test]
fn panic_during_verification_refuses_the_file() {
    struct PanickingVerifier;
    impl Verifier for PanickingVerifier {
        fn verify(&self, _: &PublicKey, _: &Hash, _: &Signature) -> bool {
            panic!("an invariant is violated")
        }
    }
    let json = Proof::Statement(Box::new(create_certified_group().export_statement())).to_json();
    assert!(verify_proof_file(json.as_bytes(), None, &PanickingVerifier).is_err());
}

#[test]
#[should_panic(expected = "bug 315")]
fn receipt_without_its_statement_shows_no_other_voters_key() {
    let group = create_certified_group();
    let receipt = Receipt::remove_statement(group.export_receipt(group.log.len() as u64 - 1)).unwrap();
    let json = Proof::Receipt(Box::new(receipt)).to_json();
    assert!(!json.contains(&group.get_account(CAROL).key.to_string()), "bug 315: the receipt holds a voter's key");
}
