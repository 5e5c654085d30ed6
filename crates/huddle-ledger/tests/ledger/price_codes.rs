//! A price code is paid at most once.

use std::sync::Arc;

use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis};
use huddle_ledger::{Proof, verify_proof_file};
use huddle_types::{
    AccountId, DirectVerifier, Genesis, GroupVersion, Item, Operation, Price, Purchase, PurchaseTerms, Rejection,
    Transfer, TransferDetails,
};
use proptest::prelude::*;

use crate::support::{ALICE, AcceptingVerifier, BOB, assert_every_snapshot_resumes, create_funded_group};

fn build_transfer(price: &Price) -> Transfer {
    Transfer::new(FOUNDER, price.amount, TransferDetails { memo: price.reference.clone(), ..Default::default() })
}

fn pay_price(group: &mut TestGroup, payer: AccountId, price: &Price) -> Result<(), Rejection> {
    let terms = PurchaseTerms { draws: Vec::new(), deadline_s: group.ledger.get_block_clock_s() + 600 };
    group.submit_operation(payer, Operation::Purchase(Box::new(Purchase { transfer: build_transfer(price), terms })))
}

fn create_price(group: &TestGroup, salt: u32) -> Price {
    Price::new(1, salt, group.ledger.log().length())
}

fn sell_order(group: &mut TestGroup, salt: u32) -> Price {
    let price = create_price(group, salt);
    pay_price(group, ALICE, &price).unwrap();
    price
}

/// Returns a group with two payers, whose blocks take 5 s.
fn create_group_with_credit(version: GroupVersion) -> TestGroup {
    let genesis = Genesis { credit_limit: 1_000_000, version, ..create_genesis(0) };
    let mut group = TestGroup::with_verifier(genesis, Arc::new(AcceptingVerifier));
    group.block_interval_ms = 5000;
    assert_eq!([(); 2].map(|()| group.join_by_invite()), [ALICE, BOB]);
    group
}

fn advance_clock(group: &mut TestGroup, duration_s: u32) {
    let end_s = group.ledger.get_block_clock_s() + duration_s;
    while group.ledger.get_block_clock_s() < end_s {
        group.run_block();
    }
}

#[test]
fn no_account_pays_a_paid_price_code_by_any_operation() {
    let mut group = create_funded_group(3);
    let price = create_price(&group, 1);
    let plain_memo = Price { amount: 5, reference: "price:tacos".parse().unwrap() };
    for (payer, price, expected) in [
        (BOB, &Price { amount: 2000, ..price.clone() }, Err(Rejection::InsufficientFunds)),
        (BOB, &Price { amount: 4, ..price.clone() }, Ok(())),
        (ALICE, &price, Ok(())),
        (BOB, &price, Err(Rejection::PriceCodePaid)),
        (ALICE, &price, Err(Rejection::PriceCodePaid)),
        (BOB, &Price::new(1, 2, 0), Ok(())),
        (BOB, &Price::new(1, 3, u64::MAX), Err(Rejection::PriceCodeExpired)),
        (ALICE, &plain_memo, Ok(())),
        (BOB, &plain_memo, Ok(())),
    ] {
        assert_eq!(pay_price(&mut group, payer, price), expected, "{payer:?} {price:?}");
        group.certify_checkpoint();
    }
    let transfer = Operation::Transfer(build_transfer(&price));
    assert_eq!(group.submit_operation(BOB, transfer), Err(Rejection::PriceCodePaid));
    assert!(!group.ledger.has_effect(&Item::TrackPriceCodes));
    assert_every_snapshot_resumes(&group);
    let file = Proof::Statement(Box::new(group.export_statement())).to_json();
    verify_proof_file(file.as_bytes(), None, &DirectVerifier).unwrap();
}

#[test]
fn second_payer_of_a_price_code_is_rejected_after_any_number_of_later_codes() {
    let mut group = create_group_with_credit(GroupVersion::V5);
    let (unpaid, paid) = (create_price(&group, u32::MAX), sell_order(&mut group, 0));
    (1..=1000).for_each(|salt| _ = sell_order(&mut group, salt));
    assert_eq!(pay_price(&mut group, BOB, &paid), Err(Rejection::PriceCodePaid), "bug 210");
    let empty_size = create_group_with_credit(GroupVersion::V5).certify_checkpoint().bytes.len();
    (1001..=6000).for_each(|salt| _ = sell_order(&mut group, salt));
    for price in [paid, unpaid] {
        assert_eq!(pay_price(&mut group, BOB, &price), Err(Rejection::PriceCodeExpired), "bug 210");
    }
    assert!(group.certify_checkpoint().bytes.len() < empty_size + 22_000);
}

/// Voters carry such references for dozens of tickets, and on release 0.5.0 for any.
#[test]
#[should_panic(expected = "bug 2146")]
fn made_up_references_that_voters_carry_expire_no_displayed_price_code() {
    let mut group = create_group_with_credit(GroupVersion::V5);
    group.block_interval_ms = 10;
    let (displayed, start_s) = (create_price(&group, u32::MAX), group.ledger.get_block_clock_s());
    (0..4224).for_each(|salt| _ = sell_order(&mut group, salt));
    assert!(group.ledger.get_block_clock_s() < start_s + 600);
    assert_eq!(pay_price(&mut group, BOB, &displayed), Ok(()), "bug 2146");
}

#[test]
fn unpaid_price_code_is_valid_for_ten_minutes_and_paid_ones_then_leave_the_state() {
    let mut group = create_group_with_credit(GroupVersion::V5);
    let [early, late] = [1000, 1001].map(|salt| create_price(&group, salt));
    let paid = Vec::from_iter((0..200).map(|salt| sell_order(&mut group, salt)));
    let full_size = group.certify_checkpoint().bytes.len();
    advance_clock(&mut group, 600);
    sell_order(&mut group, 200);
    assert_eq!(pay_price(&mut group, BOB, &early), Ok(()));
    advance_clock(&mut group, 70);
    sell_order(&mut group, 201);
    for price in paid.iter().chain([&late]) {
        assert_eq!(pay_price(&mut group, BOB, price), Err(Rejection::PriceCodeExpired));
    }
    assert!(group.certify_checkpoint().bytes.len() < full_size - 500);
}

#[test]
fn version_4_group_tracks_the_last_256_codes_of_other_payers_after_its_item() {
    let mut group = create_group_with_credit(GroupVersion::V4);
    let build_price = |salt: u32| Price { amount: 1, reference: format!("price:{salt:08x}").parse().unwrap() };
    [ALICE, BOB].into_iter().for_each(|payer| pay_price(&mut group, payer, &build_price(0)).unwrap());
    group.carry_item(Item::TrackPriceCodes);
    (0..=256).chain([1]).for_each(|salt| pay_price(&mut group, ALICE, &build_price(salt)).unwrap());
    assert_eq!(pay_price(&mut group, BOB, &build_price(1)), Err(Rejection::PriceCodePaid));
    assert_eq!(pay_price(&mut group, BOB, &build_price(0)), Ok(()));
    group.certify_checkpoint();
    assert_every_snapshot_resumes(&group);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn random_history_pays_each_code_at_most_once_and_refuses_no_recent_one(
        steps in prop::collection::vec((0..4u8, any::<prop::sample::Index>()), 0..150),
    ) {
        let mut group = create_group_with_credit(GroupVersion::V5);
        let mut codes = vec![(create_price(&group, 0), 0, false)];
        for (kind, index) in steps {
            let clock_s = group.ledger.get_block_clock_s();
            match kind {
                0 => advance_clock(&mut group, index.index(200) as u32),
                1 => codes.push((create_price(&group, codes.len() as u32), clock_s, false)),
                _ => {
                    let (price, created_s, is_paid) = index.get_mut(&mut codes);
                    let result = pay_price(&mut group, AccountId(u32::from(kind) - 1), price);
                    prop_assert!(!(*is_paid && result.is_ok()));
                    prop_assert!(*is_paid || result.is_ok() || clock_s > *created_s + 600);
                    *is_paid |= result.is_ok();
                }
            }
        }
    }
}
