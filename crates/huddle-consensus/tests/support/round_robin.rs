//! A group in virtual time whose voters each broadcast one event per period.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use huddle_types::{Event, EventBody, VoterId};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::{Membership, Node, iter_ordered_events};

/// The time from an event's creation until a given node receives it.
const DELAY_MS: Range<u64> = 60..150;

/// Events created before this time are not measured.
const WARM_UP_MS: u64 = 5_000;

#[derive(Debug, Clone, Copy)]
pub struct Workload {
    pub voter_count: u32,
    pub period_ms: u64,
    /// Each voter's own period is longer than `period_ms` by a constant of up to this.
    pub period_spread_ms: u64,
    /// Voter `i` below this count stops at `i * silence_interval_ms`, and stays in the roster.
    pub silent_count: u32,
    pub silence_interval_ms: u64,
    pub duration_ms: u64,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            voter_count: 80,
            period_ms: 200,
            period_spread_ms: 0,
            silent_count: 0,
            silence_interval_ms: 0,
            duration_ms: 30_000,
        }
    }
}

enum Action {
    Create { period_ms: u64 },
    Receive(Arc<Event>),
}

/// The sorted times from an event's creation until a node releases it, for every event and node.
pub struct Latencies(pub Vec<u64>);

impl Latencies {
    pub fn get_percentile_ms(&self, percent: usize) -> u64 {
        self.0[(self.0.len() - 1) * percent / 100]
    }
}

pub fn measure_latencies(workload: Workload, seed: u64) -> Latencies {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut nodes = vec![Node::new(Membership::new(workload.voter_count)); workload.voter_count as usize];
    let mut queue: BTreeMap<u64, Vec<(u32, Action)>> = BTreeMap::new();
    for voter in 0..workload.voter_count {
        let period_ms = workload.period_ms + rng.random_range(0..=workload.period_spread_ms);
        // Start times that span several periods give the first blocks a frontier that is not a cut in time.
        queue.entry(rng.random_range(0..3 * period_ms)).or_default().push((voter, Action::Create { period_ms }));
    }
    let mut latencies = Vec::new();
    while let Some((now_ms, actions)) = queue.pop_first().filter(|&(now_ms, _)| now_ms < workload.duration_ms) {
        let is_running =
            |voter: u32| voter >= workload.silent_count || now_ms < u64::from(voter) * workload.silence_interval_ms;
        for (voter, action) in actions.into_iter().filter(|&(voter, _)| is_running(voter)) {
            let node = &mut nodes[voter as usize];
            match action {
                Action::Receive(event) => _ = node.receive_event(&event),
                Action::Create { period_ms } => {
                    assert!(node.consensus.can_advance_agreement(VoterId(voter)), "voter {voter} at {now_ms} ms");
                    let event = node.create_event(EventBody { timestamp_ms: now_ms, ..node.build_next_body(voter) });
                    for receiver in (0..workload.voter_count).filter(|&receiver| receiver != voter) {
                        let arrival = (receiver, Action::Receive(Arc::clone(&event)));
                        queue.entry(now_ms + rng.random_range(DELAY_MS)).or_default().push(arrival);
                    }
                    queue.entry(now_ms + period_ms).or_default().push((voter, action));
                }
            }
            let creation_times = iter_ordered_events(&node.outputs).map(|event| event.body().timestamp_ms);
            latencies.extend(creation_times.filter(|&time_ms| time_ms >= WARM_UP_MS).map(|time_ms| now_ms - time_ms));
            node.outputs.clear();
        }
    }
    latencies.sort_unstable();
    Latencies(latencies)
}
