//! Invariants over random histories, and decoders over corrupted input.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use huddle_ledger::testing::{Input, TestGroup, create_genesis, issue_ticket};
use huddle_ledger::{Ledger, Snapshot, split_expense, verify_proof_file};
use huddle_types::{
    AccountId, Certificate, DirectVerifier, Genesis, Item, LogRecord, MAX_AMOUNT, Memo, Operation, Payload, RecordBody,
    codec,
};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::support::{AcceptingVerifier, assert_every_snapshot_resumes, create_fork_proof};

/// The kind of step, two accounts and an amount.
type Step = (u8, u32, u32, u64);

const STEP_KIND_COUNT: u8 = 20;

fn generate_step() -> impl Strategy<Value = Step> {
    let amount = prop_oneof![8 => 1..400u64, 1 => MAX_AMOUNT - 400..=MAX_AMOUNT];
    (0..STEP_KIND_COUNT, any::<u32>(), any::<u32>(), amount)
}

/// Rejections are part of a random history, so results are ignored here and judged from the log.
fn run_step(group: &mut TestGroup, (kind, first, second, amount): Step) {
    let [sender, other] = [first, second].map(|index| AccountId(index % group.get_next_account().0));
    // Accounts 0 to 2 stay, so that the group never closes.
    let may_depart = sender.0 > 2;
    if group.get_account(sender).is_expelled() {
        return;
    }
    let operation = match kind {
        0..=2 => return drop(group.run_block()),
        3 => return drop(group.carry_item(Item::RequestCheckpoint)),
        4 | 5 => return group.deposit_amount(other, amount).unwrap_or_default(),
        6 => {
            group.join_by_invite();
            return;
        }
        7 | 8 => {
            let (bearer, start) = (issue_ticket((sender.0 / 2).into(), 1000), u64::from(other.0) * 150);
            return group.pay_from_ticket(sender, &bearer, start..start + amount, amount).unwrap_or_default();
        }
        9 if may_depart && group.ledger.get_membership(sender).voter.is_some() => {
            return drop(group.carry_item(Item::Expel(create_fork_proof(group, sender))));
        }
        10 if may_depart => Ok(Operation::Leave),
        11 => Ok(Operation::Suspend),
        12 | 13 => Ok(group.ledger.prepare_resume([0; 8])),
        14 => split_expense(sender, amount, &[(other, 1)], Memo::default()).map(Box::new).map(Operation::Request),
        15 => {
            let position = group.ledger.iter_open_requests().last().map_or(0, |(position, _)| position);
            group.ledger.prepare_share_payment(position, sender).map(Operation::Transfer)
        }
        _ => Ok(Operation::new_transfer(other, amount)),
    };
    if let Ok(operation) = operation {
        let predicted = group.ledger.check_operation(sender, &operation);
        assert_eq!(group.submit_operation(sender, operation), predicted);
    }
}

fn run_history(steps: impl IntoIterator<Item = Step>) -> TestGroup {
    let mut group = TestGroup::with_voters(Genesis { credit_limit: 300, draw_limit: 700, ..create_genesis(0) }, 5);
    steps.into_iter().for_each(|step| run_step(&mut group, step));
    group.certify_checkpoint();
    group
}

/// Returns each account's balance, nonce and record count, computed from `log` alone.
fn replay_log(log: &[LogRecord]) -> BTreeMap<AccountId, (i64, u64, u64)> {
    let mut accounts: BTreeMap<AccountId, (i64, u64, u64)> = [(AccountId(0), (0, 0, 0))].into();
    for record in log {
        record.get_involved_accounts().into_iter().for_each(|id| accounts.entry(id).or_default().2 += 1);
        if let Some(entry) = record.as_entry() {
            assert_eq!(
                std::mem::replace(&mut accounts.entry(entry.account).or_default().1, entry.nonce + 1),
                entry.nonce
            );
        }
        if let Some((payer, transfer)) = record.as_applied_transfer() {
            accounts.entry(payer).or_default().0 -= transfer.amount as i64;
            accounts.entry(transfer.payee).or_default().0 += transfer.amount as i64;
        } else if let RecordBody::Funded { account, amount, .. } = record.body {
            accounts.entry(account).or_default().0 += amount as i64;
        }
    }
    accounts
}

static SAMPLE_GROUP: LazyLock<TestGroup> = LazyLock::new(|| {
    run_history((0..200u8).map(|index| (index % STEP_KIND_COUNT, (index / 3).into(), (index / 7).into(), 90)))
});

static SAMPLE_FILES: LazyLock<Vec<String>> =
    LazyLock::new(|| crate::proof_files::create_proof_of_each_kind().iter().map(|proof| proof.to_json()).collect());

fn generate_edits() -> impl Strategy<Value = Vec<(Index, u8)>> {
    prop::collection::vec((any::<Index>(), prop_oneof![0..4u8, b'0'..=b'9', any::<u8>()]), 1..3)
}

fn corrupt_bytes(bytes: &[u8], edits: &[(Index, u8)]) -> Vec<u8> {
    let mut corrupted = bytes.to_vec();
    edits.iter().for_each(|(index, value)| *index.get_mut(&mut corrupted) = *value);
    corrupted
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn random_history_conserves_money_and_resumes_from_every_checkpoint(steps in prop::collection::vec(generate_step(), 0..150)) {
        let group = run_history(steps);
        let accounts = group.ledger.iter_accounts().map(|each| (each.id, (each.balance, each.next_nonce, each.record_count)));
        prop_assert_eq!(accounts.collect::<BTreeMap<_, _>>(), replay_log(&group.log));
        prop_assert!(group.export_statement().verify(&DirectVerifier).is_ok());
        assert_every_snapshot_resumes(&group);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    /// Models a captured roster that certifies arbitrary bytes.
    #[test]
    fn corrupted_snapshot_is_refused_or_executes_without_panic(edits in generate_edits(), index in any::<Index>()) {
        let mut snapshot = index.get(&SAMPLE_GROUP.snapshots).clone();
        snapshot.bytes = corrupt_bytes(&snapshot.bytes, &edits);
        snapshot.checkpoint.snapshot_hash = Snapshot::compute_hash(&snapshot.bytes);
        let genesis = SAMPLE_GROUP.ledger.genesis().clone();
        if let Ok(mut ledger) = Ledger::from_snapshot(genesis, &snapshot.checkpoint, &snapshot.bytes, Arc::new(AcceptingVerifier)) {
            for input in &SAMPLE_GROUP.inputs {
                match input {
                    Input::Event(event) => drop(ledger.execute_event(event)),
                    Input::BlockEnd(ordering) => drop(ledger.finish_block(ordering.clone())),
                }
            }
            prop_assert_eq!(ledger.iter_accounts().map(|account| account.get_net_transfers()).sum::<i128>(), 0);
        }
    }

    #[test]
    fn corrupted_payload_leaves_a_state_that_passes_the_audit(edits in generate_edits(), index in any::<Index>()) {
        let entries: Vec<_> = SAMPLE_GROUP.log.iter().filter_map(LogRecord::as_entry).collect();
        let sender = SAMPLE_GROUP.get_account(SAMPLE_GROUP.ledger.roster().voters[0].account);
        let run = huddle_types::Entries::new(sender.next_nonce, sender.spent_total, vec![index.get(&entries).operation.clone()]);
        let bytes = corrupt_bytes(&codec::encode(&Payload { items: vec![Item::Own(run)] }), &edits);
        if let Ok(payload) = codec::decode::<Payload>(&bytes) {
            let mut group = SAMPLE_GROUP.clone();
            group.execute_event(group.sign_event(sender.id, payload.items));
            let snapshot = group.certify_checkpoint();
            prop_assert_eq!(crate::support::restore_ledger(&group, &snapshot).err(), None);
        }
    }

    #[test]
    fn corrupted_certificate_never_verifies(edits in generate_edits(), index in any::<Index>()) {
        let original = index.get(&SAMPLE_GROUP.certificates);
        if let Ok(decoded) = codec::decode::<Certificate>(&corrupt_bytes(&codec::encode(original), &edits)) {
            prop_assert_eq!(decoded.check_signatures(SAMPLE_GROUP.ledger.group(), &DirectVerifier).is_ok(), decoded == *original);
        }
    }

    #[test]
    fn corrupted_proof_file_never_proves_something_else(edits in generate_edits(), index in any::<Index>()) {
        let original = index.get(&SAMPLE_FILES).as_bytes();
        if let Ok(verified) = verify_proof_file(&corrupt_bytes(original, &edits), None, &DirectVerifier) {
            prop_assert_eq!(verified, verify_proof_file(original, None, &DirectVerifier).unwrap());
        }
    }
}
