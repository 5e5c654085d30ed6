//! A majority can let a few silent voters stay in the roster.

use huddle_ledger::testing::{TestGroup, create_genesis};
use huddle_types::{AccountId, Genesis, GroupVersion, Item, Operation};

use crate::support::assert_every_snapshot_resumes;

/// Certifies a checkpoint, during which the first `requester_count` accounts ask for deferred suspensions.
fn request_deferral(group: &mut TestGroup, requester_count: u32) {
    group.carry_item(Item::RequestCheckpoint);
    while group.ledger.get_pending_checkpoint().is_none() {
        group.run_block();
    }
    for account in (0..requester_count).map(AccountId) {
        group.execute_event(group.sign_event(account, vec![Item::DeferSuspensions; 2]));
    }
    group.run_until_idle();
}

/// Returns a group of 20 voters that defers suspensions, and whose last `silent_count` have missed 40 blocks.
fn create_deferring_group(silent_count: u32) -> TestGroup {
    let mut group = TestGroup::with_voters(create_genesis(0), 20);
    request_deferral(&mut group, 11);
    group.silent = (20 - silent_count..20).map(AccountId).collect();
    for _ in 0..40 {
        group.run_block();
    }
    group
}

fn count_voters(group: &TestGroup) -> usize {
    group.ledger.roster().voters.len()
}

#[test]
fn deferral_needs_a_majority_of_a_version_5_group() {
    let compute_tolerance = |version, requester_count| {
        let mut group = TestGroup::with_voters(Genesis { version, ..create_genesis(0) }, 20);
        request_deferral(&mut group, requester_count);
        group.ledger.get_silence_tolerance()
    };
    assert_eq!([10, 11].map(|count| compute_tolerance(GroupVersion::V5, count)), [0, 3]);
    assert_eq!(compute_tolerance(GroupVersion::V4, 20), 0);
}

#[test]
fn tolerated_voters_need_no_blocks_and_one_more_suspends_all() {
    let mut group = create_deferring_group(3);
    assert_eq!((count_voters(&group), group.ledger.needs_blocks()), (20, false));
    group.silent.insert(AccountId(16));
    for _ in 0..3 {
        group.run_block();
    }
    group.run_until_idle();
    assert_eq!(count_voters(&group), 16);
    assert_every_snapshot_resumes(&group);
}

#[test]
fn reports_by_a_majority_suspend_a_tolerated_voter() {
    let mut group = create_deferring_group(1);
    let voter = group.ledger.get_membership(AccountId(19)).voter.unwrap();
    for reporter in (0..11).map(AccountId) {
        group.execute_event(group.sign_event(reporter, vec![Item::ReportSilence(vec![voter])]));
    }
    group.run_block();
    group.run_until_idle();
    assert_eq!(count_voters(&group), 19);
}

#[test]
fn deferral_ends_with_a_checkpoint_that_no_majority_accompanies() {
    let mut group = create_deferring_group(1);
    request_deferral(&mut group, 11);
    assert_eq!(count_voters(&group), 20);
    request_deferral(&mut group, 10);
    assert_eq!(count_voters(&group), 19);
    assert_every_snapshot_resumes(&group);
}

#[test]
fn deferral_of_one_voter_ends_after_64_s_of_active_time() {
    let mut group = create_deferring_group(1);
    for _ in 0..54_000 / group.block_interval_ms {
        assert_eq!(count_voters(&group), 20);
        for account in (0..11).map(AccountId) {
            group.execute_event(group.sign_event(account, vec![Item::DeferSuspensions]));
        }
        group.run_block();
    }
    group.run_until_idle();
    assert_eq!(count_voters(&group), 19);
}

#[test]
fn notices_never_leave_a_roster_whose_quorum_needs_a_tolerated_voter() {
    for notice_count in 1..=12 {
        let mut group = create_deferring_group(3);
        for account in (1..=notice_count).map(AccountId) {
            group.submit_operation(account, Operation::Suspend).unwrap();
        }
        group.run_block();
        assert!(group.run_until_idle() < 10);
        let roster = group.ledger.roster();
        let absent_count = roster.voters.iter().filter(|voter| group.silent.contains(&voter.account)).count();
        assert_eq!(roster.voters.len() - absent_count, 17 - notice_count as usize);
        assert!(2 * absent_count <= roster.voters.len() - roster.get_quorum(), "notice_count={notice_count}");
    }
}
