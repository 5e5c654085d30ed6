//! Maximum flow between accounts, by Dinic's algorithm.

use std::collections::{BTreeMap, VecDeque};

use huddle_types::AccountId;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Vertex {
    Source,
    Account(AccountId),
    /// What an account with refused draws receives, and pays without drawing on their tickets.
    Balance(AccountId),
    Sink,
}

/// The capacity of each directed edge. None is negative.
pub(super) type Capacities = BTreeMap<(Vertex, Vertex), i128>;

/// Returns each vertex's successors on the shortest paths from the source, or `None` if no path reaches the sink.
fn build_level_graph(capacities: &Capacities) -> Option<BTreeMap<Vertex, VecDeque<Vertex>>> {
    let (mut levels, mut queue) = (BTreeMap::from([(Vertex::Source, 0)]), VecDeque::from([Vertex::Source]));
    let mut successors = BTreeMap::<_, VecDeque<_>>::new();
    while let Some(tail) = queue.pop_front().filter(|&vertex| vertex != Vertex::Sink) {
        let (edges, next_level) = (capacities.range((tail, Vertex::Source)..=(tail, Vertex::Sink)), levels[&tail] + 1);
        for (&(_, head), _) in edges.filter(|(_, capacity)| **capacity > 0) {
            let level = levels.entry(head).or_insert_with(|| {
                queue.push_back(head);
                next_level
            });
            if *level == next_level {
                successors.entry(tail).or_default().push_back(head);
            }
        }
    }
    levels.contains_key(&Vertex::Sink).then_some(successors)
}

/// Returns the capacities that a maximum flow leaves. The edges to the sink that are nearest to the source fill first.
pub(super) fn compute_residual_capacities(mut capacities: Capacities) -> Capacities {
    while let Some(mut successors) = build_level_graph(&capacities) {
        let mut path: Vec<(Vertex, Vertex)> = Vec::new();
        loop {
            let tail = path.last().map_or(Vertex::Source, |&(_, head)| head);
            if tail == Vertex::Sink {
                let amount = path.iter().map(|edge| capacities[edge]).fold(i128::MAX, i128::min);
                for (tail, head) in path.drain(..) {
                    *capacities.entry((tail, head)).or_default() -= amount;
                    *capacities.entry((head, tail)).or_default() += amount;
                }
            } else if let Some(&head) = successors.entry(tail).or_default().front() {
                if capacities[&(tail, head)] > 0 {
                    path.push((tail, head));
                } else {
                    successors.entry(tail).or_default().pop_front();
                }
            } else {
                let Some((predecessor, _)) = path.pop() else { break };
                successors.entry(predecessor).or_default().pop_front();
            }
        }
    }
    capacities
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn flow_equals_the_minimum_cut(edges in prop::collection::btree_map((0..8u32, 0..8u32), 0..9i128, 0..40)) {
            let get_vertex = |index| match index {
                0 => Vertex::Source,
                7 => Vertex::Sink,
                _ => Vertex::Account(AccountId(index)),
            };
            let sum_sink_edges = |capacities: &Capacities| -> i128 {
                capacities.iter().filter(|((_, head), _)| *head == Vertex::Sink).map(|(_, capacity)| capacity).sum()
            };
            let sum_cut = |mask: u32| -> i128 {
                let cut = edges.iter().filter(|((tail, head), _)| mask >> tail & 1 > mask >> head & 1);
                cut.map(|(_, capacity)| capacity).sum()
            };
            let capacities = edges.iter().map(|(&(tail, head), &each)| ((get_vertex(tail), get_vertex(head)), each));
            let capacities = Capacities::from_iter(capacities);
            let flow = sum_sink_edges(&capacities) - sum_sink_edges(&compute_residual_capacities(capacities));
            prop_assert_eq!(Some(flow), (1..128).step_by(2).map(sum_cut).min());
        }
    }
}
