//! Entries that state their intent: conditions on names and members, and votes to dissolve.

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_ledger::Ledger;
use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key, issue_ticket};
use huddle_types::{
    AccountId, Admission, Condition, Entries, EntryDigest, EntryTag, Genesis, Item, Join, MAX_AMOUNT, MAX_VOTERS,
    NameFingerprint, Operation, Payload, PaymentRequest, Rejection, Share, SignedEntries, Split, are_names_confusable,
    codec, compute_name_fingerprints,
};
use proptest::prelude::*;

use crate::support::{
    ALICE, AcceptingVerifier, BOB, CAROL, assert_every_snapshot_resumes, create_funded_group, serve_customers,
};

fn create_group() -> TestGroup {
    let genesis = Genesis { founder_name: "Ann".parse().unwrap(), credit_limit: 1000, ..create_genesis(0) };
    TestGroup::with_verifier(genesis, Arc::new(AcceptingVerifier))
}

/// Opens or reopens `account` under `name`.
fn join_with_name(group: &mut TestGroup, account: AccountId, name: &str, is_customer: bool) {
    let index = group.log.len() as u64;
    let account_key = derive_key(account).get_public_key();
    let admission = match is_customer {
        true => Admission::from_ticket(group.ledger.group(), &account_key, &issue_ticket(index, 1)),
        false => Admission { account_key, ..group.create_admission(FOUNDER, index) },
    };
    let join = Join { name: name.parse().unwrap(), admission };
    group.submit_operation(account, Operation::Join(Box::new(join))).unwrap();
}

fn require_name(account: AccountId, name: &str) -> Condition {
    Condition::UniqueName { account, name: compute_name_fingerprints(name)[0] }
}

fn require_members(group: &TestGroup) -> Condition {
    Condition::Members(group.ledger.compute_member_digest(&derive_key(FOUNDER).get_public_key(), &[]))
}

/// Has the founder pay `payee` three times in one run, the second time under `condition`, and returns that result.
fn pay_with_condition(group: &mut TestGroup, payee: AccountId, condition: Condition) -> Option<Rejection> {
    let founder = group.get_account(FOUNDER);
    let entries = Entries::new(founder.next_nonce, founder.spent_total, vec![Operation::new_transfer(payee, 1); 3]);
    let item = Item::Own(Entries { conditions: vec![(1, condition)], ..entries });
    let records = group.execute_event(group.sign_event(FOUNDER, vec![codec::decode(&codec::encode(&item)).unwrap()]));
    let [first, second, third] = [0, 1, 2].map(|index| records[index].as_entry().unwrap().rejection);
    assert_eq!((first, third), (None, None));
    second
}

#[test]
fn payment_by_name_is_rejected_only_while_the_name_is_ambiguous_or_has_another_holder() {
    let mut group = create_group();
    join_with_name(&mut group, ALICE, "Ben", false);
    join_with_name(&mut group, BOB, "Bea", false);
    let condition = require_name(ALICE, "Ben");
    assert_eq!(pay_with_condition(&mut group, ALICE, condition), None);
    join_with_name(&mut group, CAROL, "B\u{435}n ", true);
    assert_eq!(pay_with_condition(&mut group, ALICE, condition), Some(Rejection::AmbiguousAccount));
    for (account, name, expected) in [(CAROL, "Cy", None), (ALICE, "Al", Some(Rejection::AmbiguousAccount))] {
        group.submit_operation(account, Operation::Leave).unwrap();
        join_with_name(&mut group, account, name, false);
        assert_eq!(pay_with_condition(&mut group, ALICE, condition), expected);
    }
    join_with_name(&mut group, AccountId(4), "Ben", false);
    assert_eq!(pay_with_condition(&mut group, ALICE, condition), Some(Rejection::AmbiguousAccount));
}

#[test]
fn archived_accounts_count_as_namesakes_and_as_members() {
    let mut group = create_group();
    (1..=150).for_each(|id| join_with_name(&mut group, AccountId(id), &format!("Guest {id}"), false));
    let members = require_members(&group);
    serve_customers(&mut group, 40);
    group.certify_checkpoint();
    assert!(group.ledger.is_archived(ALICE));
    assert_eq!(group.ledger.list_open_members().len(), 151);
    let payee = group.get_next_account();
    join_with_name(&mut group, payee, "GUEST 1", true);
    assert_eq!(pay_with_condition(&mut group, payee, members), None);
    let name = require_name(payee, "Guest 1");
    assert_eq!(pay_with_condition(&mut group, payee, name), Some(Rejection::AmbiguousAccount));

    let archived = group.list_archived_accounts().into_iter().find(|each| each.account.id == ALICE).unwrap();
    Ledger::build_revival_items(archived).into_iter().for_each(|item| _ = group.carry_item(item));
    assert_eq!(pay_with_condition(&mut group, payee, members), None);
    group.submit_operation(ALICE, Operation::Leave).unwrap();
    assert_eq!(pay_with_condition(&mut group, payee, members), Some(Rejection::AmbiguousParticipants));
}

#[test]
fn vote_to_dissolve_stays_a_vote_if_its_sender_is_a_host() {
    let mut group = create_funded_group(4);
    group.submit_operation(FOUNDER, Operation::AppointHost(ALICE)).unwrap();
    for voter in [ALICE, FOUNDER, BOB] {
        assert!(!group.ledger.is_dissolved());
        group.submit_operation(voter, Operation::VoteToDissolve).unwrap();
        group.certify_checkpoint();
    }
    assert!(group.ledger.is_dissolved());
    assert_every_snapshot_resumes(&group);
}

#[test]
fn run_without_conditions_has_the_encoding_of_version_4() {
    for previous_digest in [None, Some(EntryDigest([7; 4]))] {
        let entries = Entries { previous_digest, ..Entries::new(3, 5, vec![Operation::new_transfer(BOB, 1)]) };
        let fields = (entries.first_nonce, entries.spent_total, &entries.operations, &entries.tags, previous_digest);
        assert_eq!(codec::encode(&entries), codec::encode(&fields));
    }
}

#[test]
fn largest_split_with_the_most_conditions_fits_into_a_payload() {
    let share = Share { debtor: AccountId(65_535), amount: MAX_AMOUNT / MAX_VOTERS as u64 };
    let request = PaymentRequest { memo: "m".repeat(128).parse().unwrap(), shares: vec![share; MAX_VOTERS] };
    let condition = Condition::UniqueName { account: share.debtor, name: NameFingerprint([1; 4]) };
    let entries = Entries {
        tags: vec![EntryTag([1; 6])],
        previous_digest: Some(EntryDigest([1; 4])),
        conditions: vec![(0, condition); Condition::MAX_PER_ENTRY],
        ..Entries::new(
            u32::MAX.into(),
            MAX_AMOUNT,
            vec![Operation::Split(Box::new(Split { request, total: MAX_AMOUNT }))],
        )
    };
    let signed = SignedEntries::sign(create_group().ledger.group(), entries, &derive_key(ALICE));
    assert!(Payload { items: vec![Item::Carried(Box::new(signed))] }.is_within_limits());
}

const NAMES: [&str; 8] = ["Ann", "ann ", "Ben", "B\u{435}n", "Ivy", "ivy", "lvy", "Zoë"];

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn conditions_agree_with_the_names_and_members_of_a_random_history(
        steps in prop::collection::vec((1..8u32, 0..NAMES.len(), any::<bool>()), 0..40),
    ) {
        let mut group = create_group();
        let (sender, mut names) = (group.get_account(FOUNDER).key, BTreeMap::from([(FOUNDER, "Ann")]));
        let mut snapshots = Vec::new();
        for (id, name_index, is_customer) in steps {
            let account = AccountId(id).min(group.get_next_account());
            if group.ledger.get_account(account).is_some_and(|account| account.is_open()) {
                group.submit_operation(account, Operation::Leave).unwrap();
            } else {
                join_with_name(&mut group, account, NAMES[name_index], is_customer);
                names.insert(account, NAMES[name_index]);
            }
            for (&account, name) in &names {
                let holder_count = names.values().filter(|other| are_names_confusable(other, name)).count();
                let result = group.ledger.check_condition(&sender, &require_name(account, name));
                prop_assert_eq!(result.is_ok(), holder_count == 1, "{} in {:?}", name, names);
            }
            let accounts = group.ledger.iter_accounts().filter(|each| each.is_open() && !each.extension.is_customer);
            let members = Vec::from_iter(accounts.map(|account| account.id));
            snapshots.push((members.clone(), require_members(&group)));
            for (earlier_members, condition) in &snapshots {
                prop_assert_eq!(group.ledger.check_condition(&sender, condition).is_ok(), *earlier_members == members);
            }
        }
    }
}
