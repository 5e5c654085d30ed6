//! Events, rosters and nodes for the tests and the latency example.

pub mod round_robin;

use std::sync::{Arc, LazyLock};

use huddle_consensus::{Consensus, Insertion, Output};
use huddle_types::{
    AccountId, Event, EventBody, EventId, EventRef, GroupId, OrderingState, Payload, Roster, SecretKey, Signature,
    Voter, VoterId,
};

pub const GROUP: GroupId = GroupId([7; 32]);

/// The key of every voter. Ordering identifies voters by id, and copies the key only into fork proofs.
pub static SECRET_KEY: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed([1; 32]));

/// Builds the body of the event of `voter` that follows its self-parent in `parents`.
pub fn build_body(voter: u32, mut parents: Vec<EventRef>) -> EventBody {
    let voter = VoterId(voter);
    parents.sort();
    let sequence = parents.iter().find(|parent| parent.id.voter == voter).map_or(1, |parent| parent.id.sequence + 1);
    EventBody { id: EventId { voter, sequence }, timestamp_ms: 0, coin: false, parents, payload: Payload::default() }
}

/// Builds an event with an invalid signature, which ordering never checks.
pub fn build_event(body: EventBody) -> Arc<Event> {
    Arc::new(Event::from_trusted_parts(&GROUP, body, Signature([0; 64])))
}

/// The part of the ledger's state that ordering reads.
#[derive(Debug, Clone)]
pub struct Membership {
    pub voters: Vec<u32>,
    pub next_voter_id: u32,
    pub block_count: usize,
    /// Runs after each block, with the state after that block.
    pub change_roster: fn(&mut Self, &OrderingState),
    /// Overrides the number of voters that it takes to pass a slot.
    pub passing_voter_count: Option<usize>,
}

impl Membership {
    /// A constant roster with the ids from 0.
    pub fn new(voter_count: u32) -> Self {
        Self {
            voters: (0..voter_count).collect(),
            next_voter_id: voter_count,
            block_count: 0,
            change_roster: |_, _| {},
            passing_voter_count: None,
        }
    }

    pub fn finish_block(&mut self, state: &OrderingState) {
        self.block_count += 1;
        (self.change_roster)(self, state);
    }

    fn build_roster(&self) -> Roster {
        let key = SECRET_KEY.get_public_key();
        let voters = self.voters.iter().map(|&id| Voter { id: VoterId(id), account: AccountId(id), key });
        Roster { epoch: 0, voters: voters.collect() }
    }
}

/// Drives one [`Consensus`] as its documentation requires.
#[derive(Debug, Clone)]
pub struct Node {
    pub consensus: Consensus,
    pub membership: Membership,
    pub outputs: Vec<Output>,
    pub last_own_event: Option<EventRef>,
}

impl Node {
    pub fn new(membership: Membership) -> Self {
        Self::from_state(membership, OrderingState::default())
    }

    pub fn from_state(membership: Membership, state: OrderingState) -> Self {
        let mut consensus = Consensus::new(GROUP, membership.build_roster(), VoterId(membership.next_voter_id), state);
        if let Some(count) = membership.passing_voter_count {
            consensus.set_passing_voter_count(count);
        }
        Self { consensus, membership, outputs: Vec::new(), last_own_event: None }
    }

    pub fn receive_event(&mut self, event: &Arc<Event>) -> Insertion {
        let insertion = self.consensus.insert_event(Arc::clone(event));
        self.drain_outputs();
        insertion
    }

    pub fn build_next_body(&self, voter: u32) -> EventBody {
        build_body(voter, self.consensus.select_parents(VoterId(voter), self.last_own_event))
    }

    pub fn create_event(&mut self, body: EventBody) -> Arc<Event> {
        let event = build_event(body);
        self.last_own_event = Some(event.to_ref());
        self.restore_event(&event);
        event
    }

    /// Inserts `event` regardless of the per-voter limits.
    pub fn restore_event(&mut self, event: &Arc<Event>) -> Insertion {
        let insertion = self.consensus.insert_trusted_event(Arc::clone(event));
        self.drain_outputs();
        insertion
    }

    pub fn drain_outputs(&mut self) {
        while let Some(output) = self.consensus.poll_output() {
            if let Output::BlockEnd(state) = &output {
                self.membership.finish_block(state);
                self.consensus.start_block(self.membership.build_roster(), VoterId(self.membership.next_voter_id));
            }
            self.outputs.push(output);
        }
    }
}

pub fn iter_ordered_events(outputs: &[Output]) -> impl Iterator<Item = &Arc<Event>> {
    outputs.iter().flat_map(|output| if let Output::Ordered(events) = output { &events[..] } else { &[] })
}
