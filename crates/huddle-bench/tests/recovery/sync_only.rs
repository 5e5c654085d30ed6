//! Sync alone keeps a group live: no coded repair, no request for an event, and no hint in a frame.

use huddle_bench::byzantine::AttackContext;
use huddle_bench::campaign::generate_scenario;
use huddle_bench::driver::Driver;
use huddle_bench::scenario::Scenario;
use huddle_bench::sim::Simulation;
use huddle_engine::{Hook, HookContext};
use huddle_gossip::wire::Frame;
use huddle_types::{Destination, Medium};
use rayon::prelude::*;

/// Sends each own event once and nothing else of gossip. Without a hint, a member cannot know that it has missed
/// something, so it always waits.
struct SyncOnly;

impl Hook for SyncOnly {
    fn filter_frame(&mut self, context: &mut HookContext, destination: Destination, frame: &[u8]) -> bool {
        if let Some(frame) = context.parse_frame(frame).filter(|frame| frame.event.is_some()) {
            context.send_frame(destination, &Frame { event: frame.event, ..Frame::default() });
        }
        false
    }

    fn should_force_wait(&self) -> bool {
        true
    }
}

/// Returns why `scenario` fails, if it does.
fn find_failure(scenario: &Scenario) -> Option<String> {
    let simulation = Simulation::new(scenario, 1).unwrap().with_hook(|| Box::new(SyncOnly));
    match Driver::new(scenario, simulation).run_scenario() {
        Ok(report) if report.is_clean() && report.findings.transfers.pending == 0 => None,
        Ok(report) => {
            Some(format!("seed {}: {:?} {:?}", scenario.seed, report.findings.violations, report.resources.notes))
        }
        Err(error) => Some(format!("seed {}: {error:#}", scenario.seed)),
    }
}

#[test]
fn random_faults_and_attacks_converge_by_sync_alone() {
    let scenarios =
        Vec::from_iter((0..36).chain([80]).map(|seed: u64| generate_scenario(seed, Some(2 + seed as usize % 9))));
    assert!(scenarios.iter().any(|scenario| !scenario.byzantine.is_empty()));
    assert!(scenarios.iter().any(|scenario| scenario.radio.medium != Medium::Broadcast));
    let failures: Vec<String> = scenarios.par_iter().filter_map(find_failure).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}
