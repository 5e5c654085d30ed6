//! Archiving and reviving dormant accounts.

use std::sync::Arc;

use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key, issue_ticket};
use huddle_ledger::{Ledger, Proof, Receipt, verify_proof_file};
use huddle_types::{
    AccountId, Admission, ArchivedAccount, DirectVerifier, Genesis, GroupVersion, Item, Join, Operation, RecordBody,
    Rejection,
};

use crate::support::{ALICE, AcceptingVerifier, BOB, assert_every_snapshot_resumes, dissolve_group, serve_customers};

fn find_archived(group: &TestGroup, account: AccountId) -> Box<ArchivedAccount> {
    let history: Vec<_> = group.log.iter().filter(|record| record.get_involved_accounts().contains(&account)).collect();
    let RecordBody::Archived(archived) = &history.last().unwrap().body else { panic!("{account:?} is not archived") };
    assert_eq!(archived.account.record_count, history.len() as u64);
    archived.clone()
}

#[test]
fn stall_with_three_thousand_unnamed_former_customers_has_a_snapshot_below_60_kb() {
    let mut group = TestGroup::with_verifier(create_genesis(0), Arc::new(AcceptingVerifier));
    for _ in 0..3000 {
        let customer = group.get_next_account();
        let bearer = issue_ticket(customer.0.into(), 500);
        let admission = Admission::from_ticket(group.ledger.group(), &derive_key(customer).get_public_key(), &bearer);
        let join = Operation::Join(Box::new(Join { name: Default::default(), admission }));
        group.carry_item(group.sign_entries(customer, vec![join]));
        group.pay_from_ticket(customer, &bearer, 0..300, 300).unwrap();
        group.run_block();
    }
    let max_size = group.snapshots.iter().map(|snapshot| snapshot.bytes.len()).max().unwrap();
    assert!(max_size < 60_000, "max_size = {max_size}");
}

#[test]
fn stall_with_three_thousand_former_customers_has_a_small_snapshot() {
    let mut group = TestGroup::with_verifier(create_genesis(0), Arc::new(AcceptingVerifier));
    serve_customers(&mut group, 3000);
    let max_size = group.snapshots.iter().map(|snapshot| snapshot.bytes.len()).max().unwrap();
    println!("3,000 customers: largest snapshot {max_size} bytes");
    // Each of these customers has a name of its own, and the state counts each name's one or two fingerprints.
    let names = (1..=3000).flat_map(|id| huddle_types::compute_name_fingerprints(&format!("member-{id}")));
    assert!(max_size < 60_000 + 5 * names.count());
    dissolve_group(&mut group);
    let statement = group.export_statement().verify(&AcceptingVerifier).unwrap();
    assert_eq!((statement.list_accounts().len(), statement.list_accounts()[0].balance), (3001, 900_000));
}

#[test]
fn customers_that_have_departed_cost_a_snapshot_a_few_bytes_each() {
    let mut group = TestGroup::with_verifier(create_genesis(0), Arc::new(AcceptingVerifier));
    group.block_interval_ms = 6000;
    serve_customers(&mut group, 100);
    let max_size = group.snapshots.iter().map(|snapshot| snapshot.bytes.len()).max().unwrap();
    assert!(max_size < 12_000, "{max_size} bytes");
    assert_every_snapshot_resumes(&group);
    assert_eq!(group.carry_item(Item::Revive(find_archived(&group, ALICE))).len(), 1);
    group.pay_from_ticket(ALICE, &issue_ticket(ALICE.0.into(), 500), 0..400, 100).unwrap();
    dissolve_group(&mut group);
    let statement = group.export_statement().verify(&AcceptingVerifier).unwrap();
    assert_eq!((statement.list_accounts().len(), statement.list_accounts()[0].balance), (101, 30_100));
}

#[test]
fn archived_account_keeps_its_credentials_money_and_nonce() {
    let mut group = TestGroup::new(create_genesis(0));
    group.join_by_invite();
    group.deposit_amount(ALICE, 70).unwrap();
    serve_customers(&mut group, 170);
    let key = derive_key(ALICE).get_public_key();
    assert_eq!((group.ledger.find_account_id(&key), group.ledger.is_archived(ALICE)), (Some(ALICE), true));
    assert_eq!(group.ledger.check_join(&key, &group.create_admission(FOUNDER, 999)), Err(Rejection::AccountArchived));
    assert_eq!(group.join_with(group.create_admission(FOUNDER, 1)), Err(Rejection::InviteUsed));
    assert!(group.ledger.is_archived(BOB));
    assert_eq!(group.join_by_ticket(&issue_ticket(BOB.0.into(), 500)), Err(Rejection::TicketUsed));
    assert_eq!(group.submit_operation(FOUNDER, Operation::new_transfer(ALICE, 1)), Err(Rejection::AccountArchived));

    let archived = find_archived(&group, ALICE);
    let mut inflated = archived.clone();
    inflated.account.balance += 1;
    let record_counts =
        [inflated, archived.clone(), archived.clone()].map(|each| group.carry_item(Item::Revive(each)).len());
    assert_eq!(record_counts, [0, 1, 0]);
    assert_eq!(group.get_account(ALICE).next_nonce, 1);
    group.submit_operation(ALICE, Operation::new_transfer(FOUNDER, 70)).unwrap();

    serve_customers(&mut group, 170);
    assert_eq!(group.carry_item(Item::Revive(archived)), [], "the superseded record would restore the spent balance");
    group.carry_item(Item::Revive(find_archived(&group, ALICE)));
    assert_eq!(group.get_account(ALICE).balance, 0);
    assert_every_snapshot_resumes(&group);
}

#[test]
fn joins_beyond_the_active_limit_wait_for_archiving() {
    let mut group = TestGroup::with_verifier(create_genesis(0), Arc::new(AcceptingVerifier));
    let rejection = (0..1024).find_map(|index| group.join_by_ticket(&issue_ticket(index, 1)).err());
    assert_eq!((rejection, group.ledger.iter_accounts().count()), (Some(Rejection::GroupFull), 1024));
    while group.run_block().snapshot.is_none() {}
    assert!(group.ledger.iter_accounts().count() <= 112);
    group.join_by_invite();
}

/// Returns a group in which `ALICE` drew `range_count` ranges from each of `ticket_count` tickets, and then was dormant.
fn create_group_with_large_account(version: GroupVersion, ticket_count: u64, range_count: u64) -> TestGroup {
    let mut group = TestGroup::new(Genesis { version, ..create_genesis(0) });
    group.block_interval_ms = 6000;
    group.join_by_ticket(&issue_ticket(1000, 500)).unwrap();
    for bearer in (1000..1000 + ticket_count).map(|index| issue_ticket(index, 500)) {
        (0..range_count).for_each(|index| group.pay_from_ticket(ALICE, &bearer, 2 * index..2 * index + 1, 1).unwrap());
    }
    serve_customers(&mut group, 40);
    group
}

#[test]
fn every_archived_account_can_be_revived_whatever_its_size() {
    for version in [GroupVersion::V3, GroupVersion::V4, GroupVersion::V5] {
        for (ticket_count, range_count) in [(1, 1), (1, 25), (1, 64), (32, 1), (32, 64)] {
            let mut group = create_group_with_large_account(version, ticket_count, range_count);
            let is_exempt = version >= GroupVersion::V4 && (ticket_count, range_count) == (32, 64);
            assert_eq!(group.ledger.is_archived(ALICE), !is_exempt);
            if !is_exempt {
                let items = Ledger::build_revival_items(*find_archived(&group, ALICE));
                assert_eq!(items.into_iter().rev().flat_map(|item| group.carry_item(item)).count(), 1);
            }
            assert_eq!(group.get_account(ALICE).get_drawn_total(), (ticket_count * range_count).into());
        }
    }
}

#[test]
fn revival_parts_have_no_effect_if_one_is_altered_or_precedes_a_checkpoint() {
    let mut group = create_group_with_large_account(GroupVersion::V5, 1, 30);
    let mut inflated = *find_archived(&group, ALICE);
    let items = Ledger::build_revival_items(inflated.clone());
    inflated.account.balance += 1;
    assert_eq!(Ledger::build_revival_items(inflated).into_iter().flat_map(|item| group.carry_item(item)).count(), 0);

    group.carry_item(items[0].clone());
    group.certify_checkpoint();
    assert_eq!(items[1..].iter().flat_map(|item| group.carry_item(item.clone())).count(), 0);
    assert_eq!(group.carry_item(items[0].clone()).len(), 1);
    assert_every_snapshot_resumes(&group);
}

#[test]
fn receipt_of_an_archived_party_verifies_in_each_version_and_shows_no_balance_from_version_4_on() {
    for version in [GroupVersion::V3, GroupVersion::V4, GroupVersion::V5] {
        let mut group = create_group_with_large_account(version, 1, 1);
        group.certify_checkpoint();
        assert!(group.ledger.is_archived(ALICE));
        let file = Proof::Receipt(Box::new(Receipt::remove_statement(group.export_receipt(1)).unwrap())).to_json();
        verify_proof_file(file.as_bytes(), None, &DirectVerifier).unwrap();
        assert_eq!(file.contains("balance"), version == GroupVersion::V3);
    }
}
