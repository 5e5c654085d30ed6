//! Groups without payments that become active together on one contended channel.

use std::time::Duration;

use huddle_bench::backend::Backend;
use huddle_bench::driver::Driver;
use huddle_bench::scenario::{Fault, FaultKind, Scenario};
use huddle_bench::sim::{Simulation, create_driver};

const SCENARIO: &str = "
    name = 'congestion'
    duration_s = 100000
    formation_timeout_s = 240
    drain_s = 60
    group = { members = 18, count = 6 }
    load.transfers_per_s = 0.0
    radio = { contention = true, bitrate_bps = 300000 }";
const OUTAGE_S: u64 = 15;
/// Three times the airtime ratio of these groups while they are idle.
const MAX_IDLE_AIRTIME_RATIO: f64 = 0.3;

/// Returns the airtime ratio of the 10 s that start after `delay_s`.
fn measure_airtime_ratio(driver: &mut Driver<Simulation>, delay_s: u64) -> f64 {
    driver.run_for(Duration::from_secs(delay_s)).unwrap();
    let start = driver.backend.get_radio_statistics();
    driver.run_for(Duration::from_secs(10)).unwrap();
    driver.backend.get_radio_statistics().compute_airtime_ratio(&start)
}

/// Five voters of each group are out of range for `OUTAGE_S`. The groups must be idle 40 s after their return.
#[test]
fn six_groups_without_payments_become_idle_after_a_short_outage() {
    let mut driver = create_driver(&Scenario::parse(SCENARIO, &[]).unwrap()).unwrap();
    driver.form_groups().unwrap();
    // Under load, a member that returns submits a transfer.
    driver.groups_mut().iter_mut().for_each(|group| group.stop_load());
    let ratio_before = measure_airtime_ratio(&mut driver, 20);
    assert!(ratio_before < MAX_IDLE_AIRTIME_RATIO, "the airtime ratio is {ratio_before:.2} before the outage");

    for group in driver.groups_mut() {
        let fault = Fault { kind: FaultKind::Disconnect, duration_s: Some(OUTAGE_S as f64), ..Fault::default() };
        group.start_fault(fault, &group.list_nodes()[1..6]);
    }
    let ratio_after = measure_airtime_ratio(&mut driver, OUTAGE_S + 40);
    let report = driver.finish_run().unwrap();
    assert!(report.findings.violations.is_empty() && report.findings.transfers.submitted == 0, "{report}");
    assert!(
        ratio_after < MAX_IDLE_AIRTIME_RATIO && report.is_converged,
        "bug 1500: the airtime ratio is {ratio_before:.2} before the outage and {ratio_after:.2} after it\n{report}"
    );
}
