//! Vendor identities, and the takings of a stall.

use huddle_ledger::PrepareError;
use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key, derive_seed};
use huddle_types::{
    AccountId, Amount, BearerTicket, Currency, DirectVerifier, Genesis, GroupVersion, InvalidGenesis, Item, Memo,
    Operation, Position, Rejection, SecretKey, Transfer, VendorIdentity,
};

use crate::support::{ALICE, BOB, CAROL, assert_every_snapshot_resumes, list_balances};

pub fn derive_operator_key() -> SecretKey {
    derive_seed("operator", 0).to_secret_key()
}

fn issue_identity(issuer: &SecretKey) -> VendorIdentity {
    VendorIdentity::issue("Tacos".parse().unwrap(), Currency::default(), 4000, derive_seed("vendor", 0), issuer)
}

fn create_vendor_genesis() -> Genesis {
    create_versioned_vendor_genesis(GroupVersion::V5)
}

fn create_versioned_vendor_genesis(version: GroupVersion) -> Genesis {
    issue_identity(&derive_operator_key()).sign_stall(Genesis { version, ..create_genesis(0) }, None)
}

/// Has a new customer pay `amount` to the takings, and returns the position, which a checkpoint then covers.
fn serve_customer(group: &mut TestGroup, amount: Amount) -> Position {
    let seed = derive_seed("ticket", group.get_next_account().0.into());
    let bearer = BearerTicket::issue(Currency::default(), 5000, seed, &derive_operator_key());
    let customer = group.join_by_ticket(&bearer).unwrap();
    let position = group.log.len() as u64;
    group.pay_from_ticket(customer, &bearer, 0..amount, amount).unwrap();
    group.certify_checkpoint();
    position
}

fn prepare_refund(
    group: &TestGroup,
    refunder: AccountId,
    position: Position,
    amount: Amount,
) -> Result<Transfer, PrepareError> {
    let proof = group.build_proof(position, group.ledger.get_checkpointed_length());
    let original = (position, &group.log[position as usize], proof);
    group
        .ledger
        .prepare_refund(refunder, original, Some(amount), Memo::default(), [])
        .map(|refund| refund.as_transfer().unwrap().clone())
}

#[test]
fn a_vendor_proof_covers_every_parameter_and_the_founder() {
    let genesis = create_vendor_genesis();
    assert_eq!(genesis.check_limits(), Ok(()));
    let changes: [fn(&mut Genesis); 6] = [
        |genesis| genesis.name = "Crepes".parse().unwrap(),
        |genesis| genesis.draw_limit += 1,
        |genesis| genesis.founder = derive_key(BOB).get_public_key(),
        |genesis| genesis.issuer = derive_key(BOB).get_public_key(),
        |genesis| genesis.salt[0] ^= 1,
        |genesis| {
            genesis.extension.vendor.as_mut().unwrap().previous_group = Some(create_genesis(1).compute_group_id())
        },
    ];
    for change in changes {
        let mut changed = genesis.clone();
        change(&mut changed);
        assert_eq!(changed.check_limits(), Err(InvalidGenesis::Vendor));
    }
    let renamed = VendorIdentity { name: "Crepes".parse().unwrap(), ..issue_identity(&derive_operator_key()) };
    assert_eq!(renamed.sign_stall(create_genesis(0), None).check_limits(), Err(InvalidGenesis::Vendor));
}

#[test]
fn all_staff_refund_from_the_takings_and_customers_cannot() {
    let mut group = TestGroup::with_voters(create_vendor_genesis(), 2);
    let position = serve_customer(&mut group, 1000);
    serve_customer(&mut group, 500);
    let refund = prepare_refund(&group, ALICE, position, 600).unwrap();
    assert_eq!(prepare_refund(&group, CAROL, position, 600), Err(PrepareError::NotRefundable(position)));
    let results =
        [CAROL, ALICE, FOUNDER].map(|sender| group.submit_operation(sender, Operation::Transfer(refund.clone())));
    assert_eq!(results, [Err(Rejection::InvalidRefund), Ok(()), Err(Rejection::RefundTooLarge)]);
    assert_eq!(list_balances(&group), [900, 0, 0, 0]);
    assert_eq!(group.get_account(AccountId(2)).get_drawn_total(), 400);
    group.certify_checkpoint();
    assert_every_snapshot_resumes(&group);
}

#[test]
fn a_vendors_takings_cannot_be_spent_and_outlast_the_founder() {
    let mut group = TestGroup::with_voters(create_vendor_genesis(), 2);
    serve_customer(&mut group, 1000);
    assert_eq!(group.submit_operation(FOUNDER, Operation::new_transfer(BOB, 1)), Err(Rejection::TakingsLocked));
    group.submit_operation(FOUNDER, Operation::Leave).unwrap();
    serve_customer(&mut group, 500);
    assert_eq!(group.get_account(FOUNDER).balance, 1500);
}

#[test]
fn without_a_vendor_only_hosts_of_a_version_3_stall_refund_from_the_takings() {
    for version in [GroupVersion::V2, GroupVersion::V3, GroupVersion::V4] {
        let genesis = Genesis { issuer: derive_operator_key().get_public_key(), version, ..create_genesis(0) };
        let mut group = TestGroup::with_voters(genesis, 2);
        let position = serve_customer(&mut group, 1000);
        let refund = Operation::Transfer(prepare_refund(&group, FOUNDER, position, 300).unwrap());
        assert_eq!(group.submit_operation(ALICE, refund.clone()), Err(Rejection::InvalidRefund));
        group.submit_operation(FOUNDER, Operation::AppointHost(ALICE)).unwrap();
        group.submit_operation(FOUNDER, Operation::new_transfer(ALICE, 500)).unwrap();
        let expected = match version {
            GroupVersion::V2 => [Err(Rejection::InvalidRefund); 2],
            GroupVersion::V3 | GroupVersion::V4 | GroupVersion::V5 => [Ok(()), Err(Rejection::InsufficientFunds)],
        };
        assert_eq!([(); 2].map(|()| group.submit_operation(ALICE, refund.clone())), expected);
    }
}

fn count_voters_after_a_leave(version: GroupVersion) -> usize {
    let mut group = TestGroup::with_voters(create_versioned_vendor_genesis(version), 4);
    group.submit_operation(CAROL, Operation::Leave).unwrap();
    group.run_until_idle();
    group.ledger.roster().voters.len()
}

#[test]
fn stall_returns_to_one_voter_after_a_leave_from_version_4_on() {
    assert_eq!([GroupVersion::V3, GroupVersion::V4, GroupVersion::V5].map(count_voters_after_a_leave), [3, 1, 1]);
}

#[test]
fn sole_vote_returns_to_the_till_only_if_the_till_asks_and_the_voter_yields() {
    let mut group = TestGroup::with_voters(create_vendor_genesis(), 4);
    group.silent = [FOUNDER].into();
    group.submit_operation(CAROL, Operation::Leave).unwrap();
    group.run_until_idle();
    group.silent.clear();
    let till = derive_key(FOUNDER).get_public_key();
    for (is_requested, is_yielded, expected_voter) in
        [(false, true, ALICE), (true, false, ALICE), (true, true, FOUNDER)]
    {
        if is_requested {
            group.resume_account(FOUNDER);
        }
        if is_yielded {
            group.carry_item(Item::YieldVote);
        }
        group.run_until_idle();
        assert_eq!(Vec::from_iter(group.ledger.roster().voters.iter().map(|voter| voter.account)), [expected_voter]);
        // A voter of release 0.3.0 never yields, so the till stops asking once its request has expired.
        assert_eq!(group.ledger.is_nonvoting_staff(&till), is_requested && !is_yielded);
    }
    assert_every_snapshot_resumes(&group);
}

#[test]
fn leave_of_the_till_dissolves_the_stall_of_other_staff_only_in_version_3() {
    for version in [GroupVersion::V3, GroupVersion::V4, GroupVersion::V5] {
        let mut group = TestGroup::new(create_versioned_vendor_genesis(version));
        group.join_by_invite();
        group.submit_operation(FOUNDER, Operation::Leave).unwrap();
        group.run_block();
        assert_eq!(group.ledger.is_dissolved(), version == GroupVersion::V3);
    }
}

#[test]
fn idle_stall_has_one_voter_or_at_least_four_after_any_joins_sleeps_and_leaves() {
    for seed in 0..30 {
        let mut group = TestGroup::new(create_vendor_genesis());
        group.block_interval_ms = 200;
        let mut staff = vec![FOUNDER];
        for bytes in derive_seed("staff changes", seed).0.chunks(2) {
            let index = usize::from(bytes[1]) % staff.len();
            match bytes[0] % 8 {
                0 | 1 if staff.len() > 1 => group.submit_operation(staff.remove(index), Operation::Leave).unwrap(),
                2 => group.submit_operation(staff[index], Operation::Suspend).unwrap(),
                _ => staff.push(group.join_by_invite()),
            }
            let is_settling = bytes[0] >= 128;
            for _ in 0..if is_settling { 100 } else { bytes[0] / 8 } {
                for &account in &staff {
                    let membership = group.ledger.get_membership(account);
                    if (membership.voter.is_none() || membership.is_retiring)
                        && !membership.is_resuming
                        && !group.ledger.is_nonvoting_staff(&group.get_account(account).key)
                    {
                        let result = group.submit_operation(account, group.ledger.prepare_resume(Default::default()));
                        assert!(matches!(result, Ok(()) | Err(Rejection::ResumeRateExceeded)), "seed {seed}");
                    }
                }
                group.run_block();
            }
            assert!(!group.ledger.is_dissolved(), "seed {seed}");
            if is_settling {
                let expected_count = if staff.len() < 4 { 1 } else { staff.len() };
                assert_eq!(group.ledger.roster().voters.len(), expected_count, "seed {seed}");
                assert!(group.ledger.roster().voters.iter().all(|voter| staff.contains(&voter.account)), "seed {seed}");
            }
        }
        if seed < 3 {
            assert_every_snapshot_resumes(&group);
        }
    }
}

#[test]
fn a_stall_lists_only_other_stalls_that_its_vendor_signed() {
    let identity = issue_identity(&derive_operator_key());
    let other_vendor = VendorIdentity { seed: derive_seed("vendor", 1), ..identity.clone() };
    let [own, other] = [0, 1].map(|index| identity.sign_stall(create_genesis(index), None));
    let forged = Genesis { created_ms: other.created_ms + 1, ..other.clone() };
    let list_stall = |stall: &Genesis| Item::ListStall(Box::new(stall.clone()));
    let mut group = TestGroup::new(own.clone());
    for stall in [&own, &other, &other, &forged, &other_vendor.sign_stall(create_genesis(2), None), &create_genesis(3)]
    {
        assert!(group.carry_item(list_stall(stall)).is_empty());
    }
    group.certify_checkpoint();
    let statement = group.export_statement().verify(&DirectVerifier).unwrap();
    assert_eq!(Vec::from_iter(statement.iter_listed_stalls()), [other.compute_group_id()]);
    assert_every_snapshot_resumes(&group);

    assert!(!TestGroup::new(create_genesis(0)).ledger.has_effect(&list_stall(&create_genesis(3))));
    let old_genesis = identity.sign_stall(Genesis { version: GroupVersion::V4, ..create_genesis(0) }, None);
    assert!(!TestGroup::new(old_genesis).ledger.has_effect(&list_stall(&other)));
}
