//! A renewal keeps whatever any set of signed events decides, including events that no remaining voter holds.

use std::collections::BTreeSet;
use std::sync::Arc;

use huddle_consensus::{Consensus, Output};
use huddle_ledger::testing::derive_key;
use huddle_ledger::{
    Cut, Ledger, Renewal, RenewalError, Snapshot, StoreStatus, Support, assess_support, get_max_lost_count,
};
use huddle_types::{
    AccountId, DirectVerifier, Entries, Event, EventBody, EventId, EventRef, Item, LogRecord, Operation, Payload,
    PublicKey, Roster, Signature, Voter, VoterId,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::create_funded_group;

/// The events that one member holds, and their order.
#[derive(Clone)]
struct View {
    ledger: Ledger,
    consensus: Consensus,
    events: Vec<Arc<Event>>,
    log: Vec<LogRecord>,
    snapshots: Vec<Snapshot>,
}

impl View {
    fn new(ledger: &Ledger) -> Self {
        let (events, log, snapshots) = Default::default();
        Self { ledger: ledger.clone(), consensus: ledger.create_consensus(), events, log, snapshots }
    }

    fn receive_events(&mut self, events: &[Arc<Event>]) {
        let held: BTreeSet<_> = self.events.iter().map(|event| event.hash()).collect();
        for event in events.iter().filter(|event| !held.contains(&event.hash())) {
            self.events.push(event.clone());
            self.consensus.insert_trusted_event(event.clone());
            while let Some(output) = self.consensus.poll_output() {
                match output {
                    Output::Ordered(events) => {
                        self.log.extend(events.iter().flat_map(|event| self.ledger.execute_event(event)));
                    }
                    Output::BlockEnd(ordering) => {
                        let outcome = self.ledger.finish_block(ordering);
                        self.log.extend(outcome.records);
                        self.snapshots.extend(outcome.snapshot);
                        self.consensus.start_block(self.ledger.roster().clone(), self.ledger.next_voter_id());
                    }
                }
            }
        }
    }
}

#[derive(Clone)]
struct Member {
    voter: Voter,
    view: View,
    last_event: EventRef,
    next_nonce: u64,
    /// The reading of its wall clock, unless the block time is later.
    clock_ms: u64,
}

impl Member {
    /// Signs an event with a payment, so that the log shows the order of the events.
    fn create_event(&mut self, rng: &mut StdRng) {
        let (key, ledger) = (derive_key(self.voter.account), &self.view.ledger);
        let payee = ledger.roster().voters.iter().find(|voter| **voter != self.voter).unwrap().account;
        let payment =
            Entries::new(self.next_nonce, 1_000_000, vec![Operation::new_transfer(payee, rng.random_range(1..9))]);
        let self_parent = Some(self.last_event).filter(|last| last.id.sequence > 0);
        let body = EventBody {
            id: EventId { sequence: self.last_event.id.sequence + 1, ..self.last_event.id },
            timestamp_ms: ledger.ordering().block_time_ms.max(self.clock_ms),
            coin: rng.random(),
            parents: self.view.consensus.select_parents(self.voter.id, self_parent),
            payload: Payload { items: ledger.sign_checkpoint(&key).into_iter().chain([Item::Own(payment)]).collect() },
        };
        let event = Arc::new(Event::sign(ledger.group(), body, &key));
        (self.last_event, self.next_nonce) = (event.to_ref(), self.next_nonce + 1);
        self.view.receive_events(&[event]);
    }
}

/// Lets random members of `receivers` take over the events of some of `members`, and create an event.
fn run_gossip(members: &mut [Member], receivers: &[usize], event_count: usize, rng: &mut StdRng) {
    let probability = rng.random_range(0.3..1.0);
    for _ in 0..event_count {
        let receiver = receivers[rng.random_range(0..receivers.len())];
        for sender in 0..members.len() {
            if rng.random_bool(probability) {
                let events = members[sender].view.events.clone();
                members[receiver].view.receive_events(&events);
            }
        }
        members[receiver].create_event(rng);
    }
}

fn create_members(ledger: &Ledger) -> Vec<Member> {
    let tips = Cut::new(ledger, &ledger.create_consensus()).tips;
    let create_member = |(&voter, last_event): (&Voter, _)| Member {
        voter,
        view: View::new(ledger),
        last_event,
        next_nonce: ledger.get_account(voter.account).unwrap().next_nonce,
        clock_ms: 0,
    };
    ledger.roster().voters.iter().zip(tips).map(create_member).collect()
}

fn plan_renewal(ledger: &Ledger, members: &[Member], lost_count: usize) -> Result<(View, Renewal), RenewalError> {
    let mut held = View::new(ledger);
    members[lost_count..].iter().for_each(|member| held.receive_events(&member.view.events));
    let resumes =
        members[..lost_count].iter().map(|member| (member.voter.key, ledger.prepare_resume([0; 8]))).collect();
    let cut = Cut { resumes, ..Cut::new(&held.ledger, &held.consensus) };
    Ok((held.clone(), Renewal::plan(ledger.clone(), held.events, &cut)?))
}

/// Returns how many of the runs decide entries beyond the cut, and how many of those the renewal reverses. The first
/// `lost_count` voters lose their stores, and the next `dishonest_count` hide a branch that only those have received.
fn count_outcomes(voter_count: usize, lost_count: usize, dishonest_count: usize) -> (usize, usize) {
    let ledger = create_funded_group(voter_count as u32).ledger;
    let (mut beyond_count, mut reversed_count) = (0, 0);
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut members, faulty_count) = (create_members(&ledger), lost_count + dishonest_count);
        run_gossip(&mut members, &Vec::from_iter(0..voter_count), rng.random_range(1..12 * voter_count), rng);
        let mut hidden = members.clone();
        run_gossip(&mut hidden, &Vec::from_iter(0..faulty_count), rng.random_range(1..20 * faulty_count), rng);
        if dishonest_count > 0 {
            // The other branch, which no voter with a store cites.
            run_gossip(&mut members, &Vec::from_iter(lost_count..faulty_count), rng.random_range(0..4), rng);
        }
        let mut observer = View::new(&ledger);
        hidden.iter().for_each(|member| observer.receive_events(&member.view.events));

        let (held, renewal) = plan_renewal(&ledger, &members, lost_count).unwrap();
        assert!(renewal.extends_ledger(&held.ledger));
        let blocks = renewal.into_blocks(&held.ledger, &Default::default());
        let log =
            Vec::from_iter(held.log.iter().chain(blocks.iter().flat_map(|(_, outcome)| &outcome.records)).cloned());
        beyond_count += usize::from(observer.log.len() > held.log.len());
        reversed_count += usize::from(!log.starts_with(&observer.log));
    }
    (beyond_count, reversed_count)
}

#[test]
fn renewal_keeps_every_entry_that_lost_or_hidden_events_decided() {
    for (voter_count, lost_count, dishonest_count) in [(2, 1, 0), (3, 1, 0), (3, 2, 0), (5, 2, 1), (6, 3, 1), (8, 3, 2)]
    {
        let (beyond_count, reversed_count) = count_outcomes(voter_count, lost_count, dishonest_count);
        assert!(beyond_count >= 10, "only {beyond_count} runs of {voter_count} voters decided beyond the cut");
        assert_eq!(reversed_count, 0, "{lost_count} of {voter_count}");
    }
}

#[test]
fn one_more_faulty_voter_than_the_bound_reverses_entries() {
    assert!(count_outcomes(5, 2, 2).1 > 0);
}

#[test]
fn renewal_is_refused_with_too_many_lost_stores_or_a_fork() {
    for (voter_count, expected) in [(1, 0), (2, 1), (3, 2), (4, 1), (5, 2), (6, 3), (7, 2)] {
        let ledger = create_funded_group(voter_count).ledger;
        assert_eq!(get_max_lost_count(ledger.roster()), expected);
        let result = plan_renewal(&ledger, &create_members(&ledger), expected + 1);
        assert_eq!(result.err(), Some(RenewalError::TooManyLost));
    }
    let (ledger, rng) = (create_funded_group(5).ledger, &mut StdRng::seed_from_u64(0));
    let mut members = create_members(&ledger);
    let mut forker = members[4].clone();
    members[4].create_event(rng);
    forker.next_nonce += 1;
    forker.create_event(rng);
    members[3].view.receive_events(&forker.view.events);
    assert_eq!(plan_renewal(&ledger, &members, 2).err(), Some(RenewalError::Fork));
}

fn restore_ledger(ledger: &Ledger, Snapshot { checkpoint, bytes }: &Snapshot) -> Ledger {
    Ledger::from_snapshot(ledger.genesis().clone(), checkpoint, bytes, Arc::new(DirectVerifier)).unwrap()
}

/// Lets the voters of `ledger` create `event_count` events at the time `clock_ms`, and returns them.
fn run_voters(ledger: &Ledger, event_count: usize, clock_ms: u64, rng: &mut StdRng) -> Vec<Member> {
    let mut members = create_members(ledger);
    members.iter_mut().for_each(|member| member.clock_ms = clock_ms);
    run_gossip(&mut members, &Vec::from_iter(0..ledger.roster().voters.len()), event_count, rng);
    members
}

/// Returns the ledger that a signer computes in a renewal of two lost stores, its snapshot, and the new records.
fn renew_ledger(ledger: &Ledger, members: &[Member]) -> (Ledger, Snapshot, Vec<LogRecord>) {
    let (held, renewal) = plan_renewal(ledger, members, 2).unwrap();
    let renewed = renewal.get_last_ledger().clone();
    let (_, outcomes): (Vec<_>, Vec<_>) = renewal.into_blocks(&held.ledger, &Default::default()).into_iter().unzip();
    let snapshot = outcomes.iter().rev().find_map(|outcome| outcome.snapshot.clone()).unwrap();
    (renewed, snapshot, outcomes.into_iter().flat_map(|outcome| outcome.records).collect())
}

#[test]
fn live_execution_restart_catch_up_renewal_and_statement_replay_give_equal_state() {
    let ledger = create_funded_group(5).ledger;
    let mut catch_up_count = 0;
    for seed in 0..40 {
        let (rng, clock_ms) = (&mut StdRng::seed_from_u64(seed), ledger.ordering().block_time_ms + 12_000);
        let members = run_voters(&ledger, rng.random_range(0..30), clock_ms, rng);
        let (renewed, snapshot, _) = renew_ledger(&ledger, &members);
        assert!(renewed.format_state() == restore_ledger(&ledger, &snapshot).format_state(), "seed {seed}");

        let mut members = create_members(&renewed);
        for step in 0..40 {
            members.iter_mut().for_each(|member| member.clock_ms = clock_ms + 1000 * step);
            run_gossip(&mut members, &[0, 1, 2, 3], 8, rng);
        }
        let live = &members[0].view;
        catch_up_count += live.snapshots.len();
        // A restart starts at the renewal's snapshot, and a catch-up at a later one.
        for snapshot in [&snapshot].into_iter().chain(&live.snapshots) {
            let mut replayed = restore_ledger(&ledger, snapshot);
            let mut restored = View::new(&replayed);
            restored.receive_events(&live.events);
            replayed.replay_tail(&live.events.iter().cloned().collect());
            for other in [restored.ledger, replayed] {
                assert!(other.format_state() == live.ledger.format_state(), "seed {seed}");
            }
        }
    }
    assert!(catch_up_count >= 40, "only {catch_up_count} later checkpoints started");
}

#[test]
fn renewal_after_an_idle_period_keeps_the_clock_of_each_voter() {
    let mut group = create_funded_group(5);
    group.run_block();
    let ledger = group.ledger;
    for seed in 0..60 {
        let (rng, clock_ms) = (&mut StdRng::seed_from_u64(seed), ledger.ordering().block_time_ms + 40_000);
        let (renewed, ..) = renew_ledger(&ledger, &run_voters(&ledger, rng.random_range(1..12), clock_ms, rng));
        for account in (0..5).map(AccountId) {
            let expected = ledger.get_voter_clock_s(account, clock_ms);
            assert_eq!(renewed.get_voter_clock_s(account, clock_ms), expected, "seed {seed}");
        }
    }
}

#[test]
fn renewal_with_no_event_since_its_checkpoint_dates_its_records_at_the_last_block() {
    let mut group = create_funded_group(5);
    group.block_interval_ms = 60_000;
    let snapshot = group.certify_checkpoint();
    let ledger = restore_ledger(&group.ledger, &snapshot);
    let (.., records) = renew_ledger(&ledger, &create_members(&ledger));
    let expected = LogRecord::encode_time(ledger.genesis(), ledger.ordering().block_time_ms);
    assert!(expected > 0);
    assert_eq!(BTreeSet::from_iter(records.iter().map(|record| record.elapsed_s)), [expected].into());
}

#[test]
fn renewal_removes_a_lost_voter_whose_account_is_closed() {
    let mut group = create_funded_group(5);
    let account = group.ledger.roster().voters[1].account;
    group.submit_operation(account, Operation::Leave).unwrap();
    let (renewed, ..) = renew_ledger(&group.ledger, &create_members(&group.ledger));
    assert_eq!((renewed.roster().voters.len(), renewed.get_membership(account).voter), (4, None));
}

#[test]
fn renewal_that_leaves_no_voter_dissolves_the_group() {
    let mut group = create_funded_group(3);
    group.submit_operation(group.ledger.roster().voters[2].account, Operation::Leave).unwrap();
    // The pending checkpoint removes the only intact voter, and the two lost ones leave after it has started.
    while group.ledger.get_pending_checkpoint().is_none_or(|checkpoint| checkpoint.change.removed.is_empty()) {
        group.run_block();
    }
    for index in 0..2 {
        group.submit_operation(group.ledger.roster().voters[index].account, Operation::Leave).unwrap();
    }
    let (renewed, ..) = renew_ledger(&group.ledger, &create_members(&group.ledger));
    assert_eq!((renewed.is_closed(), renewed.roster().voters.len()), (true, 2), "bug 870");
}

/// Returns the support of a roster with `counts` of intact voters, lost ones on their own devices, retired ones and other lost ones.
fn assess_counts(counts: [usize; 4]) -> Support {
    use StoreStatus::*;
    let kinds = [Intact, LostOnSameDevice, Retired, Lost].into_iter().zip(counts);
    let statuses = Vec::from_iter(kinds.flat_map(|(status, count)| std::iter::repeat_n(status, count)));
    let create_voter =
        |index: u8| Voter { id: VoterId(index.into()), account: AccountId(index.into()), key: PublicKey([index; 32]) };
    let roster = Roster { epoch: 0, voters: (0..statuses.len() as u8).map(create_voter).collect() };
    assess_support(&roster, |key| statuses[usize::from(key.0[0])])
}

#[test]
fn intact_stores_alone_suffice_if_any_two_such_sets_share_an_honest_voter() {
    for (voter_count, max_unconfirmed_count, max_lost_count) in
        [(1, 0, 0), (2, 0, 1), (3, 1, 2), (4, 1, 1), (5, 1, 2), (6, 2, 3), (7, 2, 2), (8, 2, 3), (9, 3, 4), (36, 0, 0)]
    {
        for lost_count in 0..=voter_count {
            let expected = match lost_count {
                _ if lost_count <= max_unconfirmed_count => Support::Sufficient,
                _ if lost_count <= max_lost_count && [3, 6, 9].contains(&voter_count) => Support::Ambiguous,
                _ if lost_count <= max_lost_count => Support::NeedsConfirmation,
                _ => Support::Insufficient,
            };
            assert_eq!(
                assess_counts([voter_count - lost_count, 0, 0, lost_count]),
                expected,
                "{lost_count} of {voter_count}"
            );
        }
    }
}

/// Bug 103. Each honest voter's weights in two renewals add up to 2, and a dishonest voter has the weight 2 in both.
#[test]
fn no_renewal_that_a_user_may_confirm_leaves_enough_weight_for_an_unconfirmed_one() {
    for voter_count in 2..36_usize {
        for (retired_count, lost_count) in (0..voter_count).flat_map(|a| (0..voter_count - a).map(move |b| (a, b))) {
            let intact_count = voter_count - retired_count - lost_count;
            if assess_counts([intact_count, 0, retired_count, lost_count]) == Support::NeedsConfirmation {
                let dishonest_count = (voter_count - 1) / 3;
                let other_weight = 2 * lost_count + retired_count + 2 * dishonest_count;
                assert!(other_weight <= voter_count + dishonest_count, "{lost_count} lost of {voter_count}");
            }
        }
    }
}

/// A lost store signs only after the devices that it counts, so two such devices would wait for each other.
#[test]
fn one_lost_store_on_its_own_device_suffices_up_to_the_most_lost_stores() {
    for voter_count in 2..36 {
        let lost_count = 2 * huddle_types::get_quorum(voter_count) - voter_count - 1;
        let intact_count = voter_count - lost_count;
        assert_eq!(assess_counts([intact_count, 1, 0, lost_count - 1]), Support::Sufficient, "{voter_count} voters");
        assert_eq!(
            assess_counts([intact_count - 1, lost_count + 1, 0, 0]),
            Support::Insufficient,
            "{voter_count} voters"
        );
    }
}

#[test]
fn retired_store_counts_half_because_each_of_its_copies_can_support_another_renewal() {
    assert_eq!(assess_counts([1, 0, 1, 0]), Support::Sufficient);
    assert_eq!(assess_counts([1, 0, 1, 1]), Support::NeedsConfirmation);
    assert_eq!(assess_counts([1, 0, 2, 0]), Support::Sufficient);
}

#[test]
fn ledger_is_diverged_once_a_quorum_has_signed_another_checkpoint() {
    let mut group = create_funded_group(4);
    for account in (0..3).map(AccountId) {
        assert!(!group.ledger.is_diverged());
        let item = Item::CheckpointSignature { height: group.ledger.height(), signature: Signature([1; 64]) };
        group.execute_event(group.sign_event(account, vec![item.clone(), item]));
    }
    assert!(group.ledger.is_diverged());
}
