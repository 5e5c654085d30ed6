//! A set of nodes between which a test delivers events explicitly.

use std::sync::Arc;

use huddle_consensus::{Insertion, Output};
use huddle_types::{Event, EventBody, Item, Payload, VoterId};

use crate::support::{Membership, Node, iter_ordered_events};

#[derive(Debug, Clone)]
pub struct Member {
    /// Members that share a voter id fork.
    pub voter: u32,
    pub node: Node,
}

impl Member {
    pub fn is_in_roster(&self) -> bool {
        self.node.membership.voters.contains(&self.voter)
    }

    pub fn has_ordered(&self, event: &Event) -> bool {
        iter_ordered_events(&self.node.outputs).any(|ordered| ordered.hash() == event.hash())
    }
}

#[derive(Debug, Clone)]
pub struct Network {
    pub members: Vec<Member>,
    /// Every distinct event, in creation order.
    pub events: Vec<Arc<Event>>,
}

pub fn build_payload() -> Payload {
    Payload { items: vec![Item::RequestCheckpoint] }
}

impl Network {
    pub fn new(membership: &Membership) -> Self {
        let members = membership.voters.iter().map(|&voter| Member { voter, node: Node::new(membership.clone()) });
        Self { members: members.collect(), events: Vec::new() }
    }

    /// Adds a copy of `member`, and returns the copy's index.
    pub fn fork_member(&mut self, member: usize) -> usize {
        self.members.push(self.members[member].clone());
        self.members.len() - 1
    }

    /// Creates the next event of `member`, after `edit` has changed its body.
    pub fn create_edited_event(&mut self, member: usize, edit: impl FnOnce(&mut EventBody)) -> Arc<Event> {
        let Member { voter, node } = &mut self.members[member];
        // The timestamp makes the events of a forked member differ.
        let mut body = EventBody { timestamp_ms: self.events.len() as u64, ..node.build_next_body(*voter) };
        body.coin = self.events.last().is_some_and(|event| event.hash().0[0] % 2 == 0);
        edit(&mut body);
        let event = node.create_event(body);
        self.events.push(Arc::clone(&event));
        event
    }

    pub fn create_event(&mut self, member: usize) -> Arc<Event> {
        self.create_edited_event(member, |_| {})
    }

    /// Delivers `event` to `member`, then every existing event that `member` reports as missing.
    pub fn deliver_event(&mut self, member: usize, event: &Arc<Event>) {
        let node = &mut self.members[member].node;
        let mut batch = vec![event];
        while batch.iter().filter(|event| node.receive_event(event) == Insertion::Accepted).count() > 0 {
            let missing = node.consensus.list_missing_events();
            batch = missing
                .iter()
                .filter_map(|parent| self.events.iter().rfind(|event| event.to_ref() == *parent))
                .collect();
        }
    }

    /// Each of `members` creates an event, then receives those of the others.
    pub fn exchange_events(&mut self, members: &[usize]) {
        let events: Vec<Arc<Event>> = members.iter().map(|&member| self.create_event(member)).collect();
        for &member in members {
            events.iter().for_each(|event| self.deliver_event(member, event));
        }
    }

    /// Delivers every event to `member`, until it accepts no more.
    pub fn deliver_all(&mut self, member: usize) {
        let node = &mut self.members[member].node;
        while self.events.iter().filter(|event| node.receive_event(event) == Insertion::Accepted).count() > 0 {}
    }

    /// Starts a member for each new voter, from the last block of a member that has admitted it.
    pub fn start_new_voters(&mut self) {
        for index in 0..self.members.len() {
            for voter in self.members[index].node.membership.voters.clone() {
                if self.members.iter().all(|member| member.voter != voter) {
                    let source = &self.members[index].node;
                    let mut node = Node::from_state(source.membership.clone(), source.consensus.state().clone());
                    let last_end = source.outputs.iter().rposition(|output| matches!(output, Output::BlockEnd(_)));
                    node.outputs = source.outputs[..=last_end.unwrap()].to_vec();
                    self.members.push(Member { voter, node });
                }
            }
        }
    }

    /// Connects the voters for which `is_connected` holds. They follow the creation rule until none creates an event.
    pub fn run_until_idle(&mut self, is_connected: impl Fn(u32) -> bool) {
        for _ in 0..200 {
            let counts_before = (self.events.len(), self.members.len());
            for member in 0..self.members.len() {
                let voter = self.members[member].voter;
                if is_connected(voter) {
                    self.deliver_all(member);
                    if self.members[member].node.consensus.should_create_event(VoterId(voter), false) {
                        self.create_event(member);
                    }
                }
            }
            self.start_new_voters();
            if counts_before == (self.events.len(), self.members.len()) {
                return;
            }
        }
        panic!("the voters still create events after 200 turns");
    }

    /// Asserts that the connected voters order a new payload of `member` and then become idle with equal outputs.
    pub fn assert_payload_is_ordered(&mut self, member: usize, is_connected: impl Fn(u32) -> bool) {
        self.deliver_all(member);
        let event = self.create_edited_event(member, |body| body.payload = build_payload());
        self.run_until_idle(&is_connected);
        self.assert_agreement();
        for other in self.members.iter().filter(|other| is_connected(other.voter)) {
            assert!(other.has_ordered(&event), "voter {} has not ordered the payload", other.voter);
            assert!(!other.node.consensus.has_unordered_payload());
        }
    }

    pub fn get_longest_outputs(&self) -> &[Output] {
        self.members.iter().map(|member| &member.node.outputs).max_by_key(|outputs| outputs.len()).unwrap()
    }

    pub fn has_agreement(&self) -> bool {
        let longest = self.get_longest_outputs();
        self.members.iter().all(|member| longest.starts_with(&member.node.outputs))
    }

    pub fn assert_agreement(&self) {
        assert!(self.has_agreement(), "two members have conflicting outputs");
    }
}
