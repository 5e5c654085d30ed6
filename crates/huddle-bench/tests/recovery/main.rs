//! Tests of the engine's recovery from faults and attacks, on the simulator. They form one binary, so that they run in parallel.

mod airtime;
mod backfill;
mod benchmark_misses;
mod bridges;
mod campaign;
mod catch_up;
mod chain_flood;
mod congestion;
mod convergence;
mod crowded_stalls;
mod customers;
mod departures;
mod flood;
mod forged_source;
mod freshness;
mod hidden_forks;
mod hub;
mod latency_limits;
mod lateness;
mod message_flood;
mod one_way;
mod quiet_groups;
mod quorum;
mod radio_latency;
mod relayed_customers;
mod restarts;
mod restores;
mod slow_cpu;
mod slow_disks;
mod storage;
mod submissions;
mod suspension;
mod sync;
mod sync_only;
mod unicast;

use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::driver::Driver;
use huddle_bench::report::Report;
use huddle_bench::scenario::{Fault, FaultKind, Scenario};
use huddle_bench::sim::{Simulation, create_driver};
use huddle_engine::{Engine, Phase, Request, Status, SubmissionState, SubmissionView};
use rayon::prelude::*;

/// One formed group, whose history the checker follows.
struct TestGroup(Driver<Simulation>);

impl TestGroup {
    fn form(member_count: usize, transfers_per_s: f64, seed: u64) -> Self {
        Self::form_with_slow_disks(member_count, transfers_per_s, seed, 0)
    }

    fn form_with_slow_disks(member_count: usize, transfers_per_s: f64, seed: u64, sync_ms: u64) -> Self {
        Self::from_settings(&format!("members = {member_count}, sync_ms = {sync_ms}"), transfers_per_s, seed)
    }

    /// Forms a group whose `[group]` section has the comma-separated `settings`.
    fn from_settings(settings: &str, transfers_per_s: f64, seed: u64) -> Self {
        let text = format!(
            "name = 'test'\nseed = {seed}\nduration_s = 100000\ngroup = {{ {settings} }}\n\
             load.transfers_per_s = {transfers_per_s}"
        );
        let mut driver = create_driver(&Scenario::parse(&text, &[]).unwrap()).unwrap();
        driver.form_groups().unwrap();
        if transfers_per_s == 0.0 {
            // Under load, a member that returns submits a transfer.
            driver.groups_mut()[0].stop_load();
        }
        Self(driver)
    }

    fn run_for(&mut self, duration_s: f64) {
        self.0.run_for(Duration::from_secs_f64(duration_s)).unwrap();
    }

    #[track_caller]
    fn wait_until(&mut self, timeout_s: f64, predicate: impl Fn(&Self) -> bool) {
        let deadline = self.0.get_time() + Duration::from_secs_f64(timeout_s);
        while !predicate(self) {
            assert!(
                self.0.get_time() < deadline,
                "timeout after {timeout_s} s: {}",
                self.0.groups()[0].describe_members()
            );
            self.run_for(0.05);
        }
    }

    #[track_caller]
    fn wait_for_phase(&mut self, node: u32, phase: Phase) {
        self.wait_until(30.0, |group| group.get_engine(node).get_phase() == phase);
    }

    fn start_fault(&mut self, kind: FaultKind, duration_s: f64, nodes: impl IntoIterator<Item = u32>) {
        let fault = Fault { kind, duration_s: Some(duration_s), ..Fault::default() };
        self.0.groups_mut()[0].start_fault(fault, &Vec::from_iter(nodes.into_iter().map(NodeId)));
        self.run_for(0.05);
    }

    fn get_engine(&self, node: u32) -> &Engine {
        self.0.backend.get_engine(NodeId(node)).expect("the node is running")
    }

    fn get_status(&self, node: u32) -> Status {
        self.get_engine(node).get_status(self.0.get_time())
    }

    fn get_counter(&self, node: u32, name: &str) -> u64 {
        self.get_engine(node).get_metrics().counters.get(name).copied().unwrap_or(0)
    }

    /// Submits a transfer that the checker does not know of.
    fn submit_transfer(
        &mut self,
        payer: u32,
        id: &str,
        payee: u32,
        amount: u64,
    ) -> huddle_engine::Result<SubmissionView> {
        let payee = self.0.groups()[0].get_key(NodeId(payee));
        let request = Request::Transfer { payee, amount, reference: String::new() };
        self.0
            .backend
            .call_engine(NodeId(payer), |engine, now| engine.submit(now, id.parse().unwrap(), request))
            .unwrap()
    }

    fn get_submission_state(&self, node: u32, id: &str) -> SubmissionState {
        self.get_engine(node).get_submission(&id.parse().unwrap()).unwrap().state
    }

    fn get_balance(&self, node: u32) -> i64 {
        self.get_engine(node).get_balance().final_balance
    }

    /// Like [`Self::assert_convergence_with_confirmations`], and asserts that no user had to confirm a device.
    #[track_caller]
    fn assert_convergence(self) -> Report {
        let report = self.assert_convergence_with_confirmations();
        assert_eq!(count_confirmations(&report), 0, "{report}");
        report
    }

    /// Stops the load, and asserts that the group converges with no violation and nothing pending.
    #[track_caller]
    fn assert_convergence_with_confirmations(mut self) -> Report {
        let report = self.0.finish_run().unwrap();
        assert!(is_successful(&report), "{report}");
        report
    }
}

/// Counts the members for which the driver has answered the notice `device_unconfirmed`.
fn get_voter_id(driver: &Driver<Simulation>, node: NodeId) -> huddle_types::VoterId {
    driver.backend.get_engine(node).unwrap().get_voter_id().unwrap()
}

fn count_confirmations(report: &Report) -> usize {
    report.resources.notes.iter().filter(|note| note.contains("confirmed its device")).count()
}

/// Returns the first of `seeds` that satisfies `predicate`. Rayon's `find_first` also runs later seeds, as many as the
/// machine's timing allows, so an assertion in `predicate` would fail on some machines only.
fn find_first_seed(seeds: std::ops::Range<u64>, predicate: impl Fn(u64) -> bool + Sync) -> Option<u64> {
    Vec::from_iter(seeds).chunks(32).find_map(|chunk| chunk.par_iter().copied().filter(|&seed| predicate(seed)).min())
}

fn is_successful(report: &Report) -> bool {
    report.is_clean() && report.findings.transfers.pending == 0
}
