//! Pins the ordering rules. A restart orders stored events again, so other rules would move final entries.

use huddle_consensus::Output;
use huddle_types::{EventBody, EventRef, GroupVersion, Hash};

use crate::support::{Membership, Node, build_body, build_event, iter_ordered_events};

const VOTER_COUNT: usize = 48;
/// How many turns an event takes to arrive.
const DELAY: usize = 6;

/// Orders a rotation in which voters stop, skip turns and lag.
fn order_rotation(version: GroupVersion) -> Node {
    let mut node = Node::new(Membership::new(VOTER_COUNT as u32));
    node.consensus = node.consensus.with_version(version);
    let mut chains: Vec<Vec<(usize, EventRef)>> = vec![Vec::new(); VOTER_COUNT];
    for turn in 0..40 * VOTER_COUNT {
        let voter = turn % VOTER_COUNT;
        let delay = match (voter, turn / VOTER_COUNT) {
            (7, 8..) | (20, 12) | (30, 15..18) => continue,
            (11, 18..26) => 4 * VOTER_COUNT,
            _ => DELAY,
        };
        let parents = chains.iter().enumerate().filter_map(|(creator, chain)| {
            chain.iter().rfind(|&&(time, _)| creator == voter || time + delay <= turn).map(|&(_, event)| event)
        });
        let event = build_event(EventBody { timestamp_ms: turn as u64, ..build_body(voter as u32, parents.collect()) });
        chains[voter].push((turn, event.to_ref()));
        node.receive_event(&event);
    }
    node
}

fn compute_order_digest(version: GroupVersion) -> u64 {
    let node = order_rotation(version);
    assert!(node.consensus.statistics().passed_slot_count > 0);
    let digest = node.outputs.iter().fold(Hash::ZERO, |digest, output| match output {
        Output::Ordered(events) => {
            Hash::compute("test/events", &(digest, Vec::from_iter(events.iter().map(|event| event.id()))))
        }
        Output::BlockEnd(state) => Hash::compute("test/state", &(digest, state)),
    });
    u64::from_le_bytes(digest.truncate())
}

#[test]
fn ordering_rules_are_those_of_the_stored_format() {
    assert_eq!(
        [GroupVersion::V2, GroupVersion::V3].map(compute_order_digest),
        [0x3e57cf23191e93eb, 0xf80df4784849f08e],
        "other rules need new format versions: docs/storage.md"
    );
}

#[test]
fn missing_commitments_release_the_same_order_sooner() {
    let [old_order, new_order] = [GroupVersion::V2, GroupVersion::V3]
        .map(|version| Vec::from_iter(iter_ordered_events(&order_rotation(version).outputs).map(|event| event.id())));
    assert!(new_order.len() > old_order.len() && new_order.starts_with(&old_order));
}
