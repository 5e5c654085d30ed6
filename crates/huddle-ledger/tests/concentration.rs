//! Pins the numbers with which the README states that suspension concentrates dishonest voters. They follow every rule
//! until they are the whole intersection of two quorums. Ordering, execution and signatures are the real ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use huddle_consensus::{Consensus, Output};
use huddle_ledger::Ledger;
use huddle_ledger::testing::{TestGroup, create_genesis, derive_key};
use huddle_types::{AccountId, Entries, Event, EventBody, EventId, EventRef, Hash, Item, Operation, Payload, VoterId};

const VOTER_COUNT: usize = 80;
const PAYER: AccountId = AccountId(VOTER_COUNT as u32 - 1);
const BALANCE: u64 = 1000;
const PERIOD_MS: u64 = 275;
const MAX_PERIOD_COUNT: usize = 200;

/// Voters that receive each other's events without delay, and so share one state.
#[derive(Clone)]
struct Side {
    accounts: BTreeSet<AccountId>,
    consensus: Consensus,
    ledger: Ledger,
    last_events: BTreeMap<VoterId, EventRef>,
    time_ms: u64,
}

impl Side {
    fn new(ledger: Ledger) -> Self {
        // Ordering ignores the hash of a reference at the frontier.
        let to_reference =
            |(&voter, &sequence)| (voter, EventRef { id: EventId { voter, sequence }, hash: Hash::ZERO });
        Self {
            accounts: ledger.roster().voters.iter().map(|voter| voter.account).collect(),
            consensus: ledger.create_consensus(),
            last_events: ledger.ordering().frontier.iter().map(to_reference).collect(),
            time_ms: ledger.ordering().block_time_ms,
            ledger,
        }
    }

    fn create_event(&mut self, account: AccountId, mut items: Vec<Item>) {
        let Some(voter) = self.ledger.get_membership(account).voter else { return };
        let (key, self_parent) = (derive_key(account), self.last_events[&voter]);
        items.extend(self.ledger.sign_checkpoint(&key));
        let id = EventId { voter, sequence: self_parent.id.sequence + 1 };
        let parents = self.consensus.select_parents(voter, Some(self_parent));
        let body = EventBody { id, timestamp_ms: self.time_ms, coin: false, parents, payload: Payload { items } };
        let event = Arc::new(Event::sign(self.ledger.group(), body, &key));
        self.last_events.insert(voter, event.to_ref());
        self.consensus.insert_event(event);
        while let Some(output) = self.consensus.poll_output() {
            match output {
                Output::Ordered(events) => events.iter().for_each(|event| _ = self.ledger.execute_event(event)),
                Output::BlockEnd(ordering) => {
                    self.ledger.finish_block(ordering);
                    self.consensus.start_block(self.ledger.roster().clone(), self.ledger.next_voter_id());
                }
            }
        }
    }

    /// Returns whether `predicate` holds within [`MAX_PERIOD_COUNT`] events of each voter.
    fn run_until(&mut self, predicate: impl Fn(&Ledger) -> bool) -> bool {
        (0..MAX_PERIOD_COUNT).any(|_| {
            self.time_ms += PERIOD_MS;
            self.accounts.clone().into_iter().for_each(|account| self.create_event(account, Vec::new()));
            predicate(&self.ledger)
        })
    }
}

/// The network cuts off all voters but a quorum, at most `partition_count` times, and then splits the honest rest in two.
/// Returns whether [`PAYER`], who is among the last `dishonest_count` accounts, pays its balance on both sides.
fn try_double_spend(dishonest_count: usize, partition_count: usize) -> bool {
    let mut group = TestGroup::with_voters(create_genesis(0), VOTER_COUNT);
    group.deposit_amount(PAYER, BALANCE).unwrap();
    group.run_block();
    let mut side = Side::new(group.ledger);
    for _ in 0..partition_count {
        let quorum = side.ledger.roster().get_quorum();
        if 2 * quorum - side.accounts.len() <= dishonest_count {
            break;
        }
        side.accounts = side.accounts.iter().rev().take(quorum).copied().collect();
        assert!(side.run_until(|ledger| ledger.roster().voters.len() == quorum), "no roster of {quorum}");
    }
    let accounts = Vec::from_iter(side.accounts.iter().copied());
    let (honest, dishonest) = accounts.split_at(accounts.len() - dishonest_count);
    <[_; 2]>::from(honest.split_at(honest.len() / 2)).into_iter().all(|honest| {
        let mut side = Side { accounts: honest.iter().chain(dishonest).copied().collect(), ..side.clone() };
        let nonce = side.ledger.get_account(PAYER).unwrap().next_nonce;
        side.create_event(
            PAYER,
            vec![Item::Own(Entries::new(nonce, 0, vec![Operation::new_transfer(honest[0], BALANCE)]))],
        );
        side.run_until(|ledger| ledger.get_account(honest[0]).unwrap().balance > 0)
    })
}

#[test]
fn after_one_partition_20_of_80_voters_can_spend_twice_and_19_cannot() {
    assert_eq!([20, 19].map(|dishonest_count| try_double_spend(dishonest_count, 1)), [true, false]);
}

#[test]
fn after_a_series_of_partitions_2_of_80_voters_can_spend_twice() {
    assert!(try_double_spend(2, VOTER_COUNT));
}
