//! Checkpoints, certificate chains and conflicts.

use huddle_ledger::merkle::{Subtrees, hash_record};
use huddle_ledger::testing::{FOUNDER, TestGroup, derive_key};
use huddle_ledger::{ChainError, LogConflict, SnapshotError, verify_chain};
use huddle_types::{
    AccountId, Certificate, CertificateConflict, Checkpoint, DirectVerifier, Hash, InvalidCertificate, Item, Operation,
    Roster, RosterPin, Voter, VoterId,
};

use crate::support::{ALICE, BOB, CAROL, create_funded_group, restore_ledger, sign_with_roster};

fn check_chain(group: &TestGroup, trusted: &Roster, chain: &[Certificate]) -> Result<(), ChainError> {
    verify_chain(group.ledger.group(), trusted, chain, &DirectVerifier).map(drop)
}

/// Returns a certificate whose roster is invented from `accounts`.
fn forge_certificate(group: &TestGroup, accounts: &[u32]) -> Certificate {
    let mut checkpoint = group.certificates.last().unwrap().checkpoint.clone();
    checkpoint.roster.voters = ((0..).map(VoterId).zip(accounts.iter().copied().map(AccountId)))
        .map(|(id, account)| Voter { id, account, key: derive_key(account).get_public_key() })
        .collect();
    sign_with_roster(group.ledger.group(), checkpoint)
}

#[test]
fn roster_changes_after_the_block_that_orders_a_quorum_of_valid_signatures() {
    let mut group = create_funded_group(4);
    group.submit_operation(CAROL, Operation::Leave).unwrap();
    assert!((0..3).any(|_| group.run_block().snapshot.is_some()));
    let copied_signature = group.ledger.sign_checkpoint(&derive_key(FOUNDER)).unwrap();
    group.execute_event(group.sign_event(BOB, vec![copied_signature]));
    group.silent = [ALICE, BOB].into();
    assert_eq!(group.run_block().certificate, None);
    group.silent = [ALICE].into();
    let outcome = group.run_block();
    assert_eq!((outcome.certificate.unwrap().signatures.len(), outcome.is_roster_changed), (3, true));
    assert_eq!(group.ledger.roster().voters.len(), 3);

    let checkpoint = &group.certificates.last().unwrap().checkpoint;
    let signature = derive_key(ALICE).sign(&checkpoint.compute_hash(group.ledger.group()));
    group.execute_event(
        group.sign_event(ALICE, vec![Item::CheckpointSignature { height: checkpoint.height, signature }]),
    );
    assert_eq!(group.run_block().extended_certificate.unwrap().signatures.len(), 4);
}

#[test]
fn checkpoints_are_periodic_and_requests_are_rate_limited() {
    for (items, expected_count) in [(vec![], 6), (vec![Item::RequestCheckpoint], 60)] {
        let mut group = create_funded_group(1);
        for _ in 0..240 {
            group.execute_event(group.sign_event(FOUNDER, items.clone()));
            group.run_block();
        }
        assert_eq!(group.snapshots.len(), expected_count);
    }
}

#[test]
fn lone_payments_in_a_large_group_rarely_start_a_checkpoint() {
    let mut group = create_funded_group(30);
    let initial_count = group.snapshots.len();
    for block_interval_ms in [60_000, 100, 100, 100, 100, 100].repeat(30) {
        group.block_interval_ms = block_interval_ms;
        group.run_block();
    }
    assert_eq!(group.snapshots.len() - initial_count, 2);
}

#[test]
fn chain_skips_epochs_and_survives_complete_turnover() {
    let mut group = create_funded_group(20);
    for departing in 0..50 {
        let joiner = group.join_by_invite();
        group.resume_account(joiner);
        group.submit_operation(AccountId(departing), Operation::Leave).unwrap();
        group.run_until_idle();
    }
    for certificate in &group.certificates {
        let trusted = RosterPin::new(&certificate.checkpoint.roster).find_roster(certificate).unwrap();
        let chain = group.select_chain(&trusted);
        assert_eq!(check_chain(&group, &trusted, &chain), Ok(()));
        assert!(chain.len() <= 9 && chain.last() == group.certificates.last());
        assert!(group.certificates.iter().all(|other| !other.checkpoint.conflicts_with(&certificate.checkpoint)));
    }
    let founder = group.ledger.genesis().get_initial_roster();
    let result = check_chain(&group, &founder, &group.select_chain(&founder)[1..]);
    assert!(matches!(result, Err(ChainError::NotEndorsed { trusted_epoch: 0, .. })));
}

#[test]
fn refuses_certificates_that_a_trusted_quorum_did_not_sign() {
    let mut group = create_funded_group(4);
    group.certify_checkpoint();
    let check = |certificate| check_chain(&group, group.ledger.roster(), &[certificate]);
    let stale = group.certificates[0].clone();
    for certificate in [stale, forge_certificate(&group, &[1, 2, 50, 51]), forge_certificate(&group, &[1, 1, 1, 1])] {
        assert!(matches!(check(certificate), Err(ChainError::NotEndorsed { .. })));
    }
    assert_eq!(check(forge_certificate(&group, &[0, 1, 2, 2])), Err(InvalidCertificate::Roster.into()));
    let mut minority = forge_certificate(&group, &[0, 1, 2, 50, 51]);
    minority.signatures.retain(|&index, _| index < 3);
    assert_eq!(check(minority), Err(InvalidCertificate::NoQuorum.into()));
    let mut altered = group.certificates.last().unwrap().clone();
    altered.checkpoint.log_length += 1;
    assert_eq!(check(altered), Err(InvalidCertificate::Signature(0).into()));
    assert_eq!(check_chain(&group, group.ledger.roster(), &[]), Err(ChainError::Empty));
}

#[test]
fn refuses_snapshot_bytes_that_the_checkpoint_does_not_cover() {
    let mut group = create_funded_group(4);
    let mut snapshot = group.certify_checkpoint();
    snapshot.bytes = group.snapshots[0].bytes.clone();
    assert_eq!(restore_ledger(&group, &snapshot).err(), Some(SnapshotError::HashMismatch));
}

#[test]
fn conflicting_certificates_accuse_their_common_signers() {
    let mut group = create_funded_group(4);
    group.certify_checkpoint();
    let (id, genuine) = (*group.ledger.group(), group.certificates.last().unwrap());
    let base = || genuine.checkpoint.clone();
    let later = || Checkpoint { height: base().height + 1, ..base() };
    for (checkpoint, is_conflict) in [
        (base(), false),
        (later(), false),
        (Checkpoint { snapshot_hash: Hash::ZERO, ..base() }, true),
        (Checkpoint { log_root: Hash::ZERO, ..later() }, true),
        (Checkpoint { log_length: 1, ..later() }, true),
        (Checkpoint { roster: Roster { epoch: 0, ..base().roster }, ..later() }, true),
        (Checkpoint { height: 1, is_closing: true, ..base() }, true),
    ] {
        let conflict =
            CertificateConflict { group: id, certificates: [genuine.clone(), sign_with_roster(&id, checkpoint)] };
        assert_eq!((conflict.verify(&DirectVerifier), conflict.get_accused_keys().len()), (is_conflict, 4));
    }
}

/// Pairs the latest certificates of `groups`, with one subtree per record.
fn build_log_conflict(groups: [&TestGroup; 2], length: u64) -> LogConflict {
    let certificates = groups.map(|group| group.certificates.last().unwrap().clone());
    let subtrees = [0, 1].map(|side| {
        let records = &groups[side].log[..certificates[side].checkpoint.log_length as usize];
        Subtrees(records.iter().map(|record| (0, hash_record(record))).collect())
    });
    LogConflict { group: *groups[0].ledger.group(), certificates, length, subtrees }
}

#[test]
fn log_conflict_verifies_exactly_where_two_certified_logs_differ() {
    let mut earlier = create_funded_group(4);
    earlier.certify_checkpoint();
    let [first, second] = [(BOB, 5), (CAROL, 40)].map(|(payee, payment_count)| {
        let mut branch = earlier.clone();
        (0..payment_count).for_each(|_| branch.submit_operation(ALICE, Operation::new_transfer(payee, 1)).unwrap());
        branch.certify_checkpoint();
        branch
    });
    let differing_lengths = earlier.log.len() as u64 + 1..=first.log.len() as u64;
    for length in 0..second.log.len() as u64 + 2 {
        let conflict = build_log_conflict([&first, &second], length);
        assert_eq!(conflict.verify(&DirectVerifier), differing_lengths.contains(&length), "length {length}");
        assert!(!build_log_conflict([&earlier, &second], length).verify(&DirectVerifier), "length {length}");
    }
    let mut framing = build_log_conflict([&earlier, &second], earlier.log.len() as u64);
    framing.subtrees[1].0[0].1 = Hash::ZERO;
    assert!(!framing.verify(&DirectVerifier));
    let mut unsigned = build_log_conflict([&first, &second], *differing_lengths.end());
    unsigned.certificates[0].checkpoint.log_root = Hash::ZERO;
    assert!(!unsigned.verify(&DirectVerifier));
}

#[test]
fn snapshot_does_not_grow_with_two_thousand_epochs() {
    let mut group = create_funded_group(5);
    group.block_interval_ms = 5000;
    let initial_size = group.certify_checkpoint().bytes.len();
    for _ in 0..1000 {
        for operation in [Operation::Suspend, group.ledger.prepare_resume([0; 8])] {
            group.submit_operation(ALICE, operation).unwrap();
            group.run_until_idle();
        }
    }
    assert!(group.ledger.roster().epoch > 2000);
    // The allowance is for Merkle peaks, the 8 recent log roots and longer varints.
    assert!(group.snapshots.iter().all(|snapshot| snapshot.bytes.len() < initial_size + 500 + 8 * 34));
}
