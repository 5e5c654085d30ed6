//! A renewal keeps whatever any set of signed events decides, including events that no remaining voter holds.

use std::collections::BTreeSet;
use std::sync::Arc;

use huddle_consensus::{Consensus, Output};
use huddle_ledger::testing::derive_key;
use huddle_ledger::{Cut, Ledger, Renewal, RenewalError, get_max_lost_count};
use huddle_types::{Entries, Event, EventBody, EventId, EventRef, Item, LogRecord, Operation, Payload, Voter};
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
}

impl View {
    fn new(ledger: &Ledger) -> Self {
        Self { ledger: ledger.clone(), consensus: ledger.create_consensus(), events: Vec::new(), log: Vec::new() }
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
                        self.log.extend(self.ledger.finish_block(ordering).records);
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
            timestamp_ms: ledger.ordering().block_time_ms,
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
