//! Joining, roster changes, suspension, expulsion and dissolution.

use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, issue_ticket};
use huddle_types::{
    AccountId, Genesis, GroupVersion, Item, Join, Operation, RecordBody, Rejection, RemovalReason, VoterId,
};

use crate::support::{
    ALICE, BOB, CAROL, assert_every_snapshot_resumes, create_fork_proof, create_funded_group, list_balances,
};

fn list_removals(group: &TestGroup) -> Vec<(AccountId, RemovalReason)> {
    let removals = group.log.iter().filter_map(|record| match record.body {
        RecordBody::VoterRemoved { account, reason, .. } => Some((account, reason)),
        _ => None,
    });
    removals.collect()
}

fn add_waiting_accounts(group: &mut TestGroup, count: usize) -> Vec<AccountId> {
    let accounts: Vec<_> = (0..count).map(|_| group.join_by_invite()).collect();
    accounts.iter().for_each(|&account| group.resume_account(account));
    accounts
}

fn run_blocks(group: &mut TestGroup, count: usize) {
    (0..count).for_each(|_| drop(group.run_block()));
}

fn create_rejoin(group: &TestGroup) -> Operation {
    Operation::Join(Box::new(Join { name: Default::default(), admission: group.create_admission(FOUNDER, 1) }))
}

#[test]
fn eighty_voters_form_in_four_epochs_and_grow_from_three_in_ten() {
    let list_sizes = |group: &TestGroup| {
        Vec::from_iter(group.certificates.iter().map(|each| each.checkpoint.get_next_roster().voters.len()))
    };
    let group = TestGroup::with_voters(create_genesis(0), 80);
    assert_eq!(list_sizes(&group), [32, 47, 70, 80]);
    assert!(group.ledger.height() <= 13);

    // From version 4 on, an addition first waits two blocks for the voters to be heard.
    for (version, max_block_count) in [(GroupVersion::V3, 21), (GroupVersion::V4, 23), (GroupVersion::V5, 23)] {
        let mut group = TestGroup::with_voters(Genesis { version, ..create_genesis(0) }, 3);
        add_waiting_accounts(&mut group, 77);
        assert!(group.run_until_idle() <= max_block_count);
        assert_eq!(list_sizes(&group), [3, 4, 5, 7, 10, 14, 20, 29, 43, 64, 80]);
        assert_eq!(group.log.iter().filter(|record| matches!(record.body, RecordBody::VoterAdded { .. })).count(), 79);
    }
}

#[test]
fn invite_admits_one_key_and_outlives_its_host() {
    let mut group = create_funded_group(3);
    assert_eq!(group.join_with(group.create_admission(ALICE, 100)), Err(Rejection::InvalidInvite));
    assert_eq!(group.submit_operation(BOB, Operation::AppointHost(BOB)), Err(Rejection::NotHost));
    group.submit_operation(FOUNDER, Operation::AppointHost(ALICE)).unwrap();
    group.submit_operation(ALICE, Operation::Leave).unwrap();
    let overheard = group.create_admission(FOUNDER, 101);
    assert_eq!(group.join_with(group.create_admission(ALICE, 100)), Ok(CAROL));
    assert_eq!(group.join_with(group.create_admission(ALICE, 100)), Err(Rejection::InviteUsed));
    assert_eq!(group.join_with(overheard), Err(Rejection::InvalidInvite));
    let foreign = TestGroup::with_voters(create_genesis(1), 4).create_admission(FOUNDER, 102);
    assert_eq!(group.join_with(foreign), Err(Rejection::InvalidInvite));
}

#[test]
fn ticket_gives_a_vote_only_if_the_genesis_record_or_a_host_says_so() {
    for (can_ticket_holders_vote, is_appointed) in [(false, false), (false, true), (true, false)] {
        let mut genesis = create_genesis(0);
        genesis.extension.can_ticket_holders_vote = can_ticket_holders_vote;
        let mut group = TestGroup::new(genesis);
        let holder = group.join_by_ticket(&issue_ticket(0, 100)).unwrap();
        if is_appointed {
            group.submit_operation(FOUNDER, Operation::AppointHost(holder)).unwrap();
        }
        let is_resumed = group.submit_operation(holder, group.ledger.prepare_resume([0; 8])).is_ok();
        group.run_until_idle();
        let expected = can_ticket_holders_vote || is_appointed;
        assert_eq!((is_resumed, group.ledger.get_membership(holder).voter.is_some()), (expected, expected));
    }
}

#[test]
fn only_a_removal_sets_has_removed_voter() {
    for version in [GroupVersion::V4, GroupVersion::V5] {
        let mut group = TestGroup::with_voters(Genesis { version, ..create_genesis(0) }, 5);
        let account = group.join_by_invite();
        group.submit_operation(account, group.ledger.prepare_resume(VoterId::write_tag([0; 8], 100))).unwrap();
        group.run_until_idle();
        assert_eq!(group.ledger.roster().voters.len(), 6);
        assert_eq!(group.ledger.next_voter_id() > VoterId(6), version == GroupVersion::V5);
        assert!(!group.ledger.has_removed_voter());

        group.silent.insert(account);
        run_blocks(&mut group, 5);
        group.run_until_idle();
        assert_eq!(list_removals(&group), [(account, RemovalReason::Silent)]);
        assert!(group.ledger.has_removed_voter());
        assert_every_snapshot_resumes(&group);
    }
}

#[test]
fn joiners_who_vanish_never_cost_the_quorum() {
    for live_count in [3, 4, 7, 20] {
        let mut group = TestGroup::with_voters(create_genesis(0), live_count);
        group.silent = add_waiting_accounts(&mut group, 30).into_iter().collect();
        group.run_until_idle();
        assert!(group.certificates.iter().all(|each| each.checkpoint.get_next_roster().get_quorum() <= live_count));
        assert_eq!(group.ledger.roster().voters.len(), live_count.max(4));
        assert_eq!(group.ledger.next_voter_id().0 as usize, live_count + 30);
    }
}

#[test]
fn repeated_resumes_do_not_starve_simultaneous_joiners() {
    let mut group = create_funded_group(10);
    add_waiting_accounts(&mut group, 30);
    for account in [ALICE, BOB].repeat(8) {
        group.resume_account(account);
        group.silent = [ALICE, BOB].into();
        run_blocks(&mut group, 2);
    }
    assert_eq!(group.ledger.roster().voters.len(), 40);
}

#[test]
fn silence_suspends_after_four_seconds_and_eight_blocks() {
    for (block_interval_ms, threshold_block_count) in [(250, 16), (50, 80), (3_600_000, 8), (0, 800)] {
        let mut group = create_funded_group(5);
        group.run_block();
        group.block_interval_ms = block_interval_ms;
        for _ in 0..3 {
            group.silent = [BOB].into();
            run_blocks(&mut group, threshold_block_count - 1);
            assert!(group.ledger.needs_blocks());
            group.silent.clear();
            group.run_block();
        }
        assert!(!group.ledger.get_membership(BOB).is_retiring && list_removals(&group).is_empty());
        group.silent = [BOB].into();
        run_blocks(&mut group, threshold_block_count + 1);
        assert_eq!(list_removals(&group), [(BOB, RemovalReason::Silent)]);
    }
}

fn report_silence(group: &mut TestGroup, reporters: &[u32], account: AccountId) {
    let voter = group.ledger.get_membership(account).voter.unwrap();
    for &reporter in reporters {
        group.execute_event(group.sign_event(AccountId(reporter), vec![Item::ReportSilence(vec![voter; 2])]));
    }
}

#[test]
fn reports_by_a_majority_in_one_block_suspend_a_voter_that_the_block_lacks() {
    let mut group = create_funded_group(6);
    report_silence(&mut group, &[0, 1, 3, 4, 5], BOB);
    group.run_block();
    group.silent = [BOB].into();
    for reporters in [[0, 1, 3, 3], [3, 4, 5, 5]] {
        report_silence(&mut group, &reporters, BOB);
        group.run_block();
    }
    assert!(!group.ledger.get_membership(BOB).is_retiring);
    report_silence(&mut group, &[0, 1, 3, 4], BOB);
    run_blocks(&mut group, 2);
    assert_eq!(list_removals(&group), [(BOB, RemovalReason::Silent)]);
}

#[test]
fn notice_never_leads_to_a_roster_whose_quorum_needs_a_departed_voter() {
    for (voter_count, notice_count, operation) in
        [(7, 1, Operation::Suspend), (7, 3, Operation::Suspend), (7, 1, Operation::Leave), (20, 14, Operation::Suspend)]
    {
        let mut group = create_funded_group(voter_count);
        group.run_block();
        for account in 3..3 + notice_count {
            group.submit_operation(AccountId(account), operation.clone()).unwrap();
        }
        // The events that the departed voters left unordered fill two more blocks.
        run_blocks(&mut group, 2);
        group.silent = [ALICE, BOB].into();
        group.run_until_idle();
        let roster = group.ledger.roster();
        assert!(roster.voters.iter().all(|voter| !group.silent.contains(&voter.account)), "{roster:?}");
        assert_eq!((roster.voters.len(), list_removals(&group).len()), (4, voter_count as usize - 4));
    }
}

#[test]
fn one_leap_of_block_time_suspends_nobody() {
    let mut group = TestGroup::with_voters(create_genesis(0), 5);
    (group.silent, group.block_interval_ms) = ([BOB].into(), 3_600_000);
    group.run_block();
    group.block_interval_ms = 100;
    run_blocks(&mut group, 25);
    assert_eq!(list_removals(&group), []);
}

#[test]
fn suspended_account_keeps_its_money_and_resumes_under_a_new_id() {
    let mut group = create_funded_group(5);
    group.submit_operation(BOB, Operation::Suspend).unwrap();
    group.run_until_idle();
    assert_eq!(list_removals(&group), [(BOB, RemovalReason::Suspended)]);
    group.submit_operation(ALICE, Operation::new_transfer(BOB, 5)).unwrap();
    group.submit_operation(BOB, Operation::new_transfer(ALICE, 1005)).unwrap();
    for expected_id in [5, 6] {
        group.resume_account(BOB);
        group.run_until_idle();
        assert_eq!(group.ledger.get_membership(BOB).voter.unwrap().0, expected_id);
    }
    assert_eq!(list_removals(&group)[1..], [(BOB, RemovalReason::Replaced)]);
}

#[test]
fn min_voters_retains_a_sleeper_until_a_joiner_replaces_it() {
    let mut group = create_funded_group(4);
    group.submit_operation(BOB, Operation::Suspend).unwrap();
    group.silent = [BOB].into();
    run_blocks(&mut group, 30);
    assert!(list_removals(&group).is_empty() && !group.ledger.needs_blocks());
    add_waiting_accounts(&mut group, 1);
    group.run_until_idle();
    assert_eq!((list_removals(&group), group.ledger.roster().voters.len()), (vec![(BOB, RemovalReason::Suspended)], 4));
}

#[test]
fn resume_expires_with_its_checkpoint() {
    let mut group = create_funded_group(2);
    let stale = group.ledger.prepare_resume([0; 8]);
    (0..16).for_each(|_| drop(group.certify_checkpoint()));
    assert_eq!(group.submit_operation(ALICE, stale), Err(Rejection::StaleResume));
}

#[test]
fn leave_during_a_pending_addition_takes_effect_and_join_reopens() {
    let mut group = create_funded_group(3);
    add_waiting_accounts(&mut group, 1);
    group.deposit_amount(CAROL, 70).unwrap();
    run_blocks(&mut group, 2);
    assert!(group.run_block().snapshot.is_some());
    group.submit_operation(CAROL, Operation::Leave).unwrap();
    assert_eq!(group.log.last().unwrap().body, RecordBody::Left { account: CAROL, balance: 70 });
    group.run_until_idle();
    assert_eq!(list_removals(&group), [(CAROL, RemovalReason::Left)]);
    assert_eq!(group.submit_operation(CAROL, group.ledger.prepare_resume([0; 8])), Err(Rejection::SenderClosed));
    group.submit_operation(CAROL, create_rejoin(&group)).unwrap();
    assert_eq!(group.submit_operation(CAROL, create_rejoin(&group)), Err(Rejection::AlreadyMember));
    group.submit_operation(CAROL, Operation::new_transfer(BOB, 70)).unwrap();
}

#[test]
fn only_a_valid_fork_proof_of_this_group_expels() {
    let mut group = create_funded_group(4);
    group.submit_operation(FOUNDER, Operation::AppointHost(BOB)).unwrap();
    let proof = create_fork_proof(&group, BOB);
    let (mut repeated, mut misattributed) = (proof.clone(), proof.clone());
    repeated.headers[1] = repeated.headers[0];
    misattributed.key = group.get_account(ALICE).key;
    let foreign = create_fork_proof(&TestGroup::with_voters(create_genesis(1), 4), BOB);
    let record_counts = [repeated, misattributed, foreign, proof.clone(), proof.clone()]
        .map(|proof| group.carry_item(Item::Expel(proof)).len());
    assert_eq!(record_counts, [0, 0, 0, 1, 0]);
    group.run_until_idle();
    assert_eq!(list_removals(&group), [(BOB, RemovalReason::Expelled)]);
    assert_eq!(group.ledger.iter_fork_proofs().collect::<Vec<_>>(), [(BOB, &*proof)]);
    assert_eq!(group.carry_item(group.sign_entries(BOB, vec![create_rejoin(&group)])), []);
    assert_eq!(group.join_with(group.create_admission(BOB, 100)), Err(Rejection::InvalidInvite));
    assert_eq!(list_balances(&group), [1000; 4]);
}

#[test]
fn dissolve_ends_the_order_at_its_entry_even_during_a_roster_change() {
    let mut group = create_funded_group(4);
    add_waiting_accounts(&mut group, 1);
    run_blocks(&mut group, 2);
    assert!(group.run_block().snapshot.is_some());
    let transfer = Operation::new_transfer(ALICE, 1);
    let records =
        group.carry_item(group.sign_entries(FOUNDER, vec![transfer.clone(), Operation::Dissolve, transfer.clone()]));
    assert_eq!((records.len(), &records[2].body), (3, &RecordBody::Dissolved));
    assert_eq!(group.carry_item(group.sign_entries(BOB, vec![transfer])), []);
    assert!(!group.ledger.is_closed());
    group.run_until_idle();
    assert!(group.ledger.is_closed() && group.certificates.last().unwrap().checkpoint.is_closing);
    assert_eq!(group.run_block(), Default::default());
    assert_eq!(list_balances(&group), [999, 1001, 1000, 1000, 0]);
}

#[test]
fn quorum_of_distinct_voters_dissolves_without_a_host() {
    for (version, outsider_result) in
        [(GroupVersion::V3, Err(Rejection::NotHost)), (GroupVersion::V4, Ok(())), (GroupVersion::V5, Ok(()))]
    {
        let mut group = TestGroup::with_voters(Genesis { version, ..create_genesis(0) }, 4);
        let outsider = group.join_by_invite();
        assert_eq!(group.submit_operation(outsider, Operation::Dissolve), outsider_result);
        assert!(!group.ledger.has_dissolve_vote(outsider));
        for voter in [ALICE, ALICE, BOB, CAROL] {
            assert!(!group.ledger.is_dissolved());
            group.submit_operation(voter, Operation::Dissolve).unwrap();
        }
        assert!(group.ledger.is_dissolved());
    }
}

/// Bug 1141.
#[test]
fn vote_to_dissolve_ends_if_its_account_leaves_and_returns_within_one_block() {
    let mut group = TestGroup::with_voters(create_genesis(0), 4);
    group.submit_operation(ALICE, Operation::VoteToDissolve).unwrap();
    assert!(group.ledger.has_dissolve_vote(ALICE));
    group.submit_operation(ALICE, Operation::Leave).unwrap();
    group.submit_operation(ALICE, create_rejoin(&group)).unwrap();
    group.run_until_idle();
    assert!(group.ledger.get_membership(ALICE).voter.is_some() && !group.ledger.has_dissolve_vote(ALICE));
}

#[test]
fn vote_to_dissolve_counts_again_after_a_suspension_from_version_4_on() {
    for (version, is_cast_before) in [GroupVersion::V3, GroupVersion::V4, GroupVersion::V5]
        .into_iter()
        .flat_map(|version| [(version, true), (version, false)])
    {
        let mut group = TestGroup::with_voters(Genesis { version, ..create_genesis(0) }, 5);
        if is_cast_before {
            group.submit_operation(ALICE, Operation::Dissolve).unwrap();
        }
        group.submit_operation(ALICE, Operation::Suspend).unwrap();
        group.run_until_idle();
        if !is_cast_before {
            assert_eq!(group.submit_operation(ALICE, Operation::Dissolve).is_ok(), version >= GroupVersion::V4);
        }
        for voter in [BOB, CAROL] {
            group.submit_operation(voter, Operation::Dissolve).unwrap();
        }
        assert_eq!(group.ledger.roster().get_quorum(), 3);
        group.resume_account(ALICE);
        group.run_until_idle();
        assert!(!group.ledger.is_dissolved());
        group.submit_operation(AccountId(4), Operation::Dissolve).unwrap();
        assert_eq!(group.ledger.is_dissolved(), version >= GroupVersion::V4);
        group.run_until_idle();
        assert_every_snapshot_resumes(&group);
    }
}

#[test]
fn last_voter_leaving_closes_the_group() {
    let mut group = create_funded_group(2);
    for (voter, is_closed) in [(FOUNDER, false), (ALICE, true)] {
        group.submit_operation(voter, Operation::Leave).unwrap();
        group.run_until_idle();
        assert_eq!(group.ledger.is_closed(), is_closed);
    }
}

#[test]
fn resume_is_rate_limited_per_account() {
    let mut group = create_funded_group(5);
    group.block_interval_ms = 10_000;
    group.run_block();
    let resume = |group: &mut TestGroup, account| group.submit_operation(account, group.ledger.prepare_resume([0; 8]));
    let applied_count = (0..20).take_while(|_| resume(&mut group, ALICE).is_ok()).count();
    assert_eq!((applied_count, resume(&mut group, ALICE)), (8, Err(Rejection::ResumeRateExceeded)));
    assert_eq!(resume(&mut group, BOB), Ok(()));
    assert_eq!(group.submit_operation(ALICE, Operation::new_transfer(BOB, 1)), Ok(()));
    group.run_block();
    assert_eq!([(); 2].map(|()| resume(&mut group, ALICE)), [Ok(()), Err(Rejection::ResumeRateExceeded)]);
}
