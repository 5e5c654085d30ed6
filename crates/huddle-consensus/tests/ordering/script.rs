//! A DAG in which a test selects every parent, and observers that hold chosen parts of it.

use std::sync::Arc;

use huddle_types::{Event, EventBody, EventRef};

use crate::support::{Membership, Node, build_body, build_event};

/// An index into [`Script::events`].
pub type EventIndex = usize;

#[derive(Default)]
pub struct Script {
    /// Parents precede their children.
    pub events: Vec<Arc<Event>>,
    parents: Vec<Vec<EventIndex>>,
    /// The coin bit of the events that are created next.
    pub coin: bool,
    /// A reference to no existing event, which the next event adds to its parents.
    pub false_parent: Option<EventRef>,
}

impl Script {
    /// Returns a script that holds one candidate per voter, whose index is the voter's id, and those indices.
    pub fn with_candidates(voter_count: usize) -> (Self, Vec<EventIndex>) {
        let mut script = Self::default();
        let candidates = (0..voter_count).map(|voter| script.create_event(voter, None, &[])).collect();
        (script, candidates)
    }

    pub fn get_voter(&self, index: EventIndex) -> usize {
        self.events[index].id().voter.0 as usize
    }

    /// Creates an event of `voter` that cites `self_parent` and those of `others` that other voters created.
    pub fn create_event(&mut self, voter: usize, self_parent: Option<EventIndex>, others: &[EventIndex]) -> EventIndex {
        let mut parents = Vec::from_iter(others.iter().copied().filter(|&other| self.get_voter(other) != voter));
        parents.extend(self_parent);
        let references = parents.iter().map(|&parent| self.events[parent].to_ref()).chain(self.false_parent.take());
        let body = build_body(voter as u32, references.collect());
        assert!(body.parents.is_sorted_by(|left, right| left.id.voter < right.id.voter), "two parents by one voter");
        let index = self.events.len();
        self.events.push(build_event(EventBody { timestamp_ms: index as u64, coin: self.coin, ..body }));
        self.parents.push(parents);
        index
    }

    /// Extends each of `self_parents` by an event that also cites `others`.
    pub fn create_layer(&mut self, self_parents: &[EventIndex], others: &[EventIndex]) -> Vec<EventIndex> {
        self_parents.iter().map(|&parent| self.create_event(self.get_voter(parent), Some(parent), others)).collect()
    }

    /// Extends `tips` by `layer_count` layers, each of which cites the whole previous one. Returns the last.
    pub fn create_full_layers(&mut self, tips: &[EventIndex], layer_count: usize) -> Vec<EventIndex> {
        (0..layer_count).fold(tips.to_vec(), |layer, _| self.create_layer(&layer, &layer))
    }

    /// Returns a node that receives `tips` and their ancestors, and only then decides anything.
    pub fn create_observer(&self, membership: &Membership, tips: &[EventIndex]) -> Node {
        let mut is_held = vec![false; self.events.len()];
        let mut stack = tips.to_vec();
        while let Some(index) = stack.pop() {
            if !std::mem::replace(&mut is_held[index], true) {
                stack.extend(&self.parents[index]);
            }
        }
        let mut node = Node::new(membership.clone());
        for (event, _) in self.events.iter().zip(is_held).filter(|&(_, is_held)| is_held) {
            node.consensus.insert_trusted_event(Arc::clone(event));
        }
        node.drain_outputs();
        node
    }
}

/// Returns whether two of `nodes` have outputs of which neither is a prefix of the other.
pub fn has_conflict(nodes: &[Node]) -> bool {
    let longest = nodes.iter().map(|node| &node.outputs).max_by_key(|outputs| outputs.len()).unwrap();
    nodes.iter().any(|node| !longest.starts_with(&node.outputs))
}
