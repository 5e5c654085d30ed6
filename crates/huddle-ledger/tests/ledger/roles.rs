//! An account's role follows the credential of its latest join.

use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key, derive_seed};
use huddle_types::{
    AccountId, Admission, BearerTicket, Currency, Genesis, GroupVersion, InviteSecret, Join, Operation, Rejection,
    VendorIdentity,
};
use proptest::prelude::*;

use crate::support::{ALICE, BOB, assert_every_snapshot_resumes};

fn open_stall(version: GroupVersion, staff_count: usize) -> TestGroup {
    let operator = derive_seed("operator", 0).to_secret_key();
    let identity =
        VendorIdentity::issue("Tacos".parse().unwrap(), Currency::default(), 4000, derive_seed("vendor", 0), &operator);
    TestGroup::with_voters(identity.sign_stall(Genesis { version, ..create_genesis(0) }, None), staff_count)
}

fn issue_ticket(account: AccountId) -> BearerTicket {
    let operator = derive_seed("operator", 0).to_secret_key();
    BearerTicket::issue(Currency::default(), 5000, derive_seed("ticket", account.0.into()), &operator)
}

/// Returns a `Join` with the founder's invite number `invite_index`, or else with the account's ticket.
fn create_join(group: &TestGroup, account: AccountId, invite_index: Option<u64>) -> Operation {
    let (group_id, key) = (group.ledger.group(), derive_key(account).get_public_key());
    let admission = match invite_index {
        Some(index) => {
            let secret = InviteSecret::issue(group_id, FOUNDER, &derive_key(FOUNDER), derive_seed("invite", index));
            Admission::from_invite(group_id, &key, &secret)
        }
        None => Admission::from_ticket(group_id, &key, &issue_ticket(account)),
    };
    Operation::Join(Box::new(Join { name: Default::default(), admission }))
}

fn submit_join(group: &mut TestGroup, account: AccountId, invite_index: Option<u64>) -> Result<(), Rejection> {
    group.submit_operation(account, create_join(group, account, invite_index))
}

#[test]
fn former_staff_with_a_ticket_is_a_customer_whose_earlier_invites_stay_valid() {
    let mut group = open_stall(GroupVersion::V5, 5);
    group.submit_operation(ALICE, Operation::Leave).unwrap();
    submit_join(&mut group, ALICE, None).unwrap();
    group.run_until_idle();
    assert_eq!(group.ledger.get_membership(ALICE).voter, None);
    for operation in [Operation::Dissolve, Operation::AppointHost(ALICE), group.ledger.prepare_resume([0; 8])] {
        assert_eq!(group.submit_operation(ALICE, operation), Err(Rejection::NotHost));
    }
    assert!(group.join_with(group.create_admission(ALICE, 100)).is_ok());
    group.certify_checkpoint();
    assert_every_snapshot_resumes(&group);
}

/// The rest of bug 1140.
#[test]
fn customer_that_becomes_a_host_may_have_voided_a_request_to_dissolve() {
    for is_appointed in [true, false] {
        let mut group = open_stall(GroupVersion::V5, 2);
        assert_eq!(group.join_by_ticket(&issue_ticket(BOB)), Ok(BOB));
        let reason = Rejection::NotHost;
        assert_eq!(group.submit_operation(BOB, Operation::Void { reason }), Err(reason));
        assert!(!group.ledger.may_have_dissolve_request(BOB));
        match is_appointed {
            true => group.submit_operation(FOUNDER, Operation::AppointHost(BOB)).unwrap(),
            false => submit_join(&mut group, BOB, Some(100)).unwrap(),
        }
        assert_eq!([BOB, ALICE].map(|id| group.ledger.may_have_dissolve_request(id)), [true, false]);
    }
}

#[test]
fn a_customer_becomes_staff_only_by_an_invite_that_nobody_else_has_used() {
    let mut group = open_stall(GroupVersion::V5, 2);
    assert_eq!(group.join_by_ticket(&issue_ticket(BOB)), Ok(BOB));
    assert_eq!(submit_join(&mut group, BOB, Some(ALICE.0.into())), Err(Rejection::InviteUsed));
    let overheard = Join { name: Default::default(), admission: group.create_admission(FOUNDER, 100) };
    assert_eq!(group.submit_operation(BOB, Operation::Join(Box::new(overheard))), Err(Rejection::InvalidInvite));
    assert!(group.ledger.is_customer(BOB));
    submit_join(&mut group, BOB, Some(100)).unwrap();
    assert!(group.ledger.is_host(BOB));
    assert_eq!(group.join_with(group.create_admission(FOUNDER, 100)), Err(Rejection::InviteUsed));
}

#[test]
fn ticket_join_of_former_staff_replays_as_it_did_in_version_3() {
    let mut group = open_stall(GroupVersion::V3, 2);
    group.submit_operation(ALICE, Operation::Leave).unwrap();
    group.carry_item(group.sign_entries(ALICE, vec![create_join(&group, ALICE, None)]));
    assert!(group.get_account(ALICE).is_open() && group.ledger.is_host(ALICE));
}

#[test]
fn a_successor_is_appointed_after_any_number_of_hosts_have_left_from_version_4_on() {
    let versions = [GroupVersion::V3, GroupVersion::V4, GroupVersion::V5];
    assert_eq!(versions.map(has_successor_after_140_hosts), [false, true, true]);
}

fn has_successor_after_140_hosts(version: GroupVersion) -> bool {
    let mut group = TestGroup::with_voters(Genesis { version, ..create_genesis(0) }, 2);
    for _ in 0..140 {
        let host = group.join_by_invite();
        let result = group.submit_operation(FOUNDER, Operation::AppointHost(host));
        assert!(result.is_ok() || (version, result) == (GroupVersion::V3, Err(Rejection::LimitReached)), "{result:?}");
        group.submit_operation(host, Operation::Leave).unwrap();
    }
    group.submit_operation(FOUNDER, Operation::Leave).unwrap();
    group.ledger.is_host(ALICE)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn the_role_is_that_of_the_latest_applied_join(steps in prop::collection::vec((any::<bool>(), prop::option::of(1..4_u64)), 1..12)) {
        let (mut group, mut is_staff) = (open_stall(GroupVersion::V5, 2), true);
        for (should_leave, invite_index) in steps {
            if should_leave {
                group.submit_operation(ALICE, Operation::Leave).unwrap();
            }
            let is_applied = submit_join(&mut group, ALICE, invite_index).is_ok();
            prop_assert_eq!(is_applied, should_leave || !is_staff && invite_index.is_some());
            is_staff = if is_applied { invite_index.is_some() } else { is_staff };
            prop_assert_eq!((group.ledger.is_host(ALICE), group.ledger.is_customer(ALICE)), (is_staff, !is_staff));
            group.run_block();
        }
    }
}
