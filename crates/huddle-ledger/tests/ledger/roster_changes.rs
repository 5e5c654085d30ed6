//! No roster change takes the quorum from the voters that are present.

use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis};
use huddle_types::{AccountId, Genesis, GroupVersion, Operation};

use crate::support::{ALICE, BOB, assert_every_snapshot_resumes};

fn has_present_quorum(group: &TestGroup) -> bool {
    let roster = group.ledger.roster();
    roster.voters.iter().filter(|voter| !group.silent.contains(&voter.account)).count() >= roster.get_quorum()
}

#[test]
fn a_leave_waits_for_an_absent_voter_that_min_voters_retains() {
    let mut group = TestGroup::with_voters(create_genesis(0), 4);
    group.silent = [BOB].into();
    group.submit_operation(ALICE, Operation::Leave).unwrap();
    group.run_until_idle();
    assert!(has_present_quorum(&group) && group.ledger.get_membership(ALICE).voter.is_some());

    group.silent.clear();
    group.run_block();
    group.run_until_idle();
    assert_eq!((group.ledger.roster().voters.len(), group.ledger.get_membership(ALICE).voter), (3, None));
    assert_every_snapshot_resumes(&group);
}

#[test]
fn a_version_3_ledger_removes_that_leaver_as_its_release_did() {
    let mut group = TestGroup::with_voters(Genesis { version: GroupVersion::V3, ..create_genesis(0) }, 4);
    group.silent = [BOB].into();
    group.submit_operation(ALICE, Operation::Leave).unwrap();
    group.run_until_idle();
    assert_eq!(group.ledger.get_membership(ALICE).voter, None);
}

#[test]
fn a_joiner_is_not_admitted_on_the_strength_of_a_voter_that_departed_while_the_group_was_idle() {
    let mut group = TestGroup::with_voters(create_genesis(0), 4);
    let joiner = group.join_by_invite();
    group.resume_account(joiner);
    group.silent = [BOB, joiner].into();
    for _ in 0..100 {
        group.run_block();
        assert!(has_present_quorum(&group));
    }
}

/// Returns whether a quorum stays present after the `absent` voters depart unnoticed and a joiner vanishes.
fn survives_vanished_joiner(mut group: TestGroup, absent: &[AccountId]) -> bool {
    // A voter without an ordered event never counts as live.
    group.run_block();
    let joiner = group.join_by_invite();
    group.resume_account(joiner);
    group.silent = absent.iter().copied().chain([joiner]).collect();
    (0..100).all(|_| {
        group.run_block();
        has_present_quorum(&group)
    })
}

/// A joiner's node therefore postpones its `Resume` in such a group.
#[test]
fn a_version_3_ledger_counts_the_departed_voter_as_its_release_did() {
    assert!(survives_vanished_joiner(TestGroup::with_voters(create_genesis(0), 4), &[BOB]));
    let group = TestGroup::with_voters(Genesis { version: GroupVersion::V3, ..create_genesis(0) }, 4);
    assert!(!survives_vanished_joiner(group, &[BOB]));
}

#[test]
#[should_panic(expected = "bug 405")]
fn a_roster_of_one_or_two_survives_a_vanished_joiner() {
    let results = [1, 2].map(|count| survives_vanished_joiner(TestGroup::with_voters(create_genesis(0), count), &[]));
    assert_eq!(results, [true; 2], "bug 405");
}

/// The absent voters depart unnoticed, the leavers keep voting until their removal, and the joiners vanish.
fn check_changes(mut group: TestGroup, absent_count: u32, leaver_count: u32, joiner_count: u32, join_delay: u32) {
    let case = format!(
        "{} voters, min_voters {}, {absent_count} absent, {leaver_count} leavers, {joiner_count} joiners after {join_delay} blocks",
        group.ledger.roster().voters.len(),
        group.ledger.genesis().min_voters
    );
    group.silent = (1..=absent_count).map(AccountId).collect();
    let leavers = Vec::from_iter((1..=leaver_count).map(|index| AccountId(absent_count + index)));
    leavers.iter().for_each(|&leaver| group.submit_operation(leaver, Operation::Leave).unwrap());
    for block_index in 0.. {
        // A roster of one or two cannot grow without depending on its joiners.
        if joiner_count > 0 && group.ledger.roster().voters.len() < 3 {
            return;
        }
        for _ in (0..joiner_count).filter(|_| block_index == join_delay) {
            let joiner = group.join_by_invite();
            group.resume_account(joiner);
            group.silent.insert(joiner);
        }
        if block_index > join_delay && !group.ledger.needs_blocks() {
            break;
        }
        assert!(block_index < 1000, "the ledger never becomes idle: {case}");
        group.run_block();
        assert!(has_present_quorum(&group), "{case}: {:?}", group.ledger.roster());
    }
    group.silent.clear();
    group.run_block();
    group.run_until_idle();
    assert!(leavers.iter().all(|&leaver| group.ledger.get_membership(leaver).voter.is_none()), "{case}");
    assert!(group.ledger.get_membership(FOUNDER).voter.is_some(), "{case}");
}

#[test]
fn every_combination_of_absences_leaves_and_joins_keeps_a_present_quorum() {
    for (voter_count, min_voters) in (3..=7).flat_map(|count| (1..=7).map(move |min_voters| (count, min_voters))) {
        let mut group = TestGroup::with_voters(Genesis { min_voters, ..create_genesis(0) }, voter_count as usize);
        group.block_interval_ms = 600;
        for absent_count in 0..=(voter_count - 1) / 3 {
            for leaver_count in 0..voter_count - absent_count {
                for (joiner_count, join_delay) in [(0, 0), (1, 0), (1, 2), (1, 12), (3, 0), (3, 1), (3, 4), (3, 12)] {
                    check_changes(group.clone(), absent_count, leaver_count, joiner_count, join_delay);
                }
            }
        }
    }
}
