//! Fixtures that several test modules share.

use std::sync::Arc;

use huddle_ledger::testing::{Input, TestGroup, create_genesis, derive_key};
use huddle_ledger::{Ledger, Snapshot, SnapshotError};
use huddle_types::{
    AccountId, Certificate, Checkpoint, DirectVerifier, ForkProof, GroupId, Hash, Item, Operation, PublicKey,
    Signature, Verifier,
};

pub const ALICE: AccountId = AccountId(1);
pub const BOB: AccountId = AccountId(2);
pub const CAROL: AccountId = AccountId(3);

/// Skips signature checks in tests of scale.
pub struct AcceptingVerifier;

impl Verifier for AcceptingVerifier {
    fn verify(&self, _: &PublicKey, _: &Hash, _: &Signature) -> bool {
        true
    }
}

/// Returns a group in which each of `voter_count` voters has a balance of 1,000.
pub fn create_funded_group(voter_count: u32) -> TestGroup {
    let mut group = TestGroup::with_voters(create_genesis(0), voter_count as usize);
    (0..voter_count).for_each(|id| group.deposit_amount(AccountId(id), 1000).unwrap());
    group
}

/// Has `count` customers each join with a ticket of 500, pay 300 to the founder and stay away.
pub fn serve_customers(group: &mut TestGroup, count: u64) {
    for _ in 0..count {
        let bearer = huddle_ledger::testing::issue_ticket(group.get_next_account().0.into(), 500);
        let customer = group.join_by_ticket(&bearer).unwrap();
        group.pay_from_ticket(customer, &bearer, 0..300, 300).unwrap();
        group.run_block();
    }
}

pub fn dissolve_group(group: &mut TestGroup) {
    group.submit_operation(AccountId(0), Operation::Dissolve).unwrap();
    group.run_until_idle();
}

pub fn list_balances(group: &TestGroup) -> Vec<i64> {
    group.ledger.iter_accounts().map(|account| account.balance).collect()
}

pub fn create_fork_proof(group: &TestGroup, forker: AccountId) -> Box<ForkProof> {
    let headers = [vec![], vec![Item::RequestCheckpoint]].map(|items| *group.sign_event(forker, items).signed_header());
    Box::new(ForkProof::new(*group.ledger.group(), group.get_account(forker).key, headers))
}

/// Has every voter of `checkpoint` sign it, as a captured roster would.
pub fn sign_with_roster(group: &GroupId, checkpoint: Checkpoint) -> Certificate {
    let digest = checkpoint.compute_hash(group);
    let signatures = checkpoint.roster.voters.iter().map(|voter| derive_key(voter.account).sign(&digest));
    Certificate { signatures: (0..).zip(signatures).collect(), checkpoint }
}

pub fn restore_ledger(group: &TestGroup, snapshot: &Snapshot) -> Result<Ledger, SnapshotError> {
    Ledger::from_snapshot(
        group.ledger.genesis().clone(),
        &snapshot.checkpoint,
        &snapshot.bytes,
        Arc::new(DirectVerifier),
    )
}

/// Asserts that a ledger restored from each snapshot produces the same later records and snapshots as `group`.
pub fn assert_every_snapshot_resumes(group: &TestGroup) {
    for (index, snapshot) in group.snapshots.iter().enumerate() {
        let mut ledger = restore_ledger(group, snapshot).unwrap();
        let (mut records, mut snapshots) = (Vec::new(), Vec::new());
        let blocks = group.inputs.split_inclusive(|input| matches!(input, Input::BlockEnd(_)));
        for input in blocks.skip(snapshot.checkpoint.height as usize).flatten() {
            match input {
                Input::Event(event) => records.extend(ledger.execute_event(event)),
                Input::BlockEnd(ordering) => {
                    let outcome = ledger.finish_block(ordering.clone());
                    records.extend(outcome.records);
                    snapshots.extend(outcome.snapshot);
                }
            }
        }
        assert_eq!(records, group.log[snapshot.checkpoint.log_length as usize..]);
        assert_eq!(snapshots, group.snapshots[index + 1..]);
        assert_eq!((ledger.log(), ledger.roster()), (group.ledger.log(), group.ledger.roster()));
        assert_eq!(ledger.needs_blocks(), group.ledger.needs_blocks());
    }
}
