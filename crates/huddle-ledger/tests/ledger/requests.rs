//! Payment requests, splits and refunds.

use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis};
use huddle_ledger::{PrepareError, split_expense};
use huddle_types::{AccountId, Genesis, GroupVersion, MAX_AMOUNT, Memo, Operation, Position, Rejection, Transfer};
use proptest::prelude::*;

use crate::support::{ALICE, BOB, CAROL, create_funded_group, list_balances, serve_customers};

/// Has `ALICE` split 100 with `BOB` and `CAROL`, and returns the request's position.
fn request_split(group: &mut TestGroup) -> Result<Position, Rejection> {
    let request = split_expense(ALICE, 100, &[(BOB, 1), (CAROL, 1), (ALICE, 1)], Memo::default()).unwrap();
    group.submit_operation(ALICE, Operation::Request(Box::new(request))).map(|()| group.log.len() as u64 - 1)
}

#[test]
fn each_debtor_pays_or_declines_its_own_share_once() {
    let mut group = create_funded_group(4);
    let position = request_split(&mut group).unwrap();
    assert_eq!(list_balances(&group), [1000; 4]);
    let share = group.ledger.prepare_share_payment(position, BOB).unwrap();
    for (sender, operation, is_applied) in [
        (BOB, Operation::Transfer(Transfer { amount: 1, ..share.clone() }), false),
        (BOB, Operation::Transfer(Transfer { payee: FOUNDER, ..share.clone() }), false),
        (BOB, Operation::Transfer(share.clone()), true),
        (BOB, Operation::Transfer(share), false),
        (FOUNDER, Operation::CancelRequest(position), false),
        (CAROL, Operation::CancelRequest(position), true),
    ] {
        assert_eq!(group.submit_operation(sender, operation).err(), (!is_applied).then_some(Rejection::UnknownRequest));
    }
    assert_eq!(list_balances(&group), [1000, 1034, 966, 1000]);
    assert_eq!(group.ledger.iter_open_requests().count(), 0);
}

#[test]
fn open_requests_are_bounded_and_outlast_their_payee() {
    let mut group = create_funded_group(4);
    let positions: Vec<_> = (0..128).map(|_| request_split(&mut group).unwrap()).collect();
    assert_eq!(request_split(&mut group), Err(Rejection::LimitReached));
    group.submit_operation(ALICE, Operation::CancelRequest(positions[0])).unwrap();
    request_split(&mut group).unwrap();
    group.submit_operation(ALICE, Operation::Leave).unwrap();
    assert_eq!(group.ledger.iter_open_requests().count(), 128);
    let share = group.ledger.prepare_share_payment(positions[1], BOB).unwrap();
    assert_eq!(group.submit_operation(BOB, Operation::Transfer(share)), Ok(()));
}

/// Returns how many splits `ALICE` can make while `BOB` pays each share and `CAROL` is absent.
fn count_splits_with_an_absent_debtor(version: GroupVersion) -> usize {
    let mut group = TestGroup::with_voters(Genesis { version, credit_limit: 100_000, ..create_genesis(0) }, 4);
    let split_and_pay = || {
        let position = request_split(&mut group).ok()?;
        group
            .submit_operation(BOB, Operation::Transfer(group.ledger.prepare_share_payment(position, BOB).unwrap()))
            .ok()
    };
    std::iter::from_fn(split_and_pay).take(300).count()
}

#[test]
fn absent_debtor_leaves_room_for_128_splits() {
    assert_eq!([GroupVersion::V4, GroupVersion::V5].map(count_splits_with_an_absent_debtor), [16, 128]);
}

#[test]
fn request_stays_open_after_its_payee_is_archived_except_in_version_2() {
    for version in [GroupVersion::V2, GroupVersion::V4, GroupVersion::V5] {
        let mut group = TestGroup::new(Genesis { version, ..create_genesis(0) });
        for _ in [ALICE, BOB, CAROL] {
            group.join_by_invite();
        }
        let position = request_split(&mut group).unwrap();
        assert!(group.ledger.get_open_request(position).is_some());
        serve_customers(&mut group, 170);
        assert!(group.ledger.is_archived(ALICE));
        assert_eq!(group.ledger.get_open_request(position).is_some(), version != GroupVersion::V2, "{version:?}");
    }
}

#[test]
fn refuses_unusable_splits() {
    for participants in [&[][..], &[(ALICE, 1)], &[(BOB, 0)], &[(BOB, 1), (BOB, 1)]] {
        assert_eq!(split_expense(ALICE, 100, participants, Memo::default()), Err(PrepareError::InvalidSplit));
    }
}

proptest! {
    #[test]
    fn shares_sum_exactly_and_are_within_one_unit(
        total in prop_oneof![1..500u64, 1..=MAX_AMOUNT],
        weights in prop::collection::vec(prop_oneof![1..4u32, 1..=u32::MAX], 1..80),
    ) {
        let participants: Vec<_> = (1..).map(AccountId).zip(weights.iter().copied()).collect();
        let shares = split_expense(FOUNDER, total, &participants, Memo::default()).unwrap().shares;
        prop_assert_eq!(shares.iter().map(|share| share.amount).sum::<u64>(), total);
        let weight_sum: u128 = weights.iter().copied().map(u128::from).sum();
        for share in shares {
            let exact = u128::from(total) * u128::from(weights[share.debtor.0 as usize - 1]);
            prop_assert!((u128::from(share.amount) * weight_sum).abs_diff(exact) < weight_sum);
        }
    }
}
