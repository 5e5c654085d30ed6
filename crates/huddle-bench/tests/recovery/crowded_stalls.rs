//! Forty stalls of four tills on one contended channel, each with a new customer every five seconds.

use huddle_bench::scenario::Scenario;
use huddle_bench::sim::run_scenario;

/// The load doubles from 20 s to 50 s.
const SURGE: &str = r#"
name = "surge"
duration_s = 80

[group]
members = 10
count = 40
staff_count = 4

[radio]
contention = true

[load]
transfers_per_s = 0.0

[churn]
hourly_ratio = 144.0
silent_ratio = 1.0
phase = [{ at_s = 20, hourly_ratio = 288.0 }, { at_s = 50, hourly_ratio = 144.0 }, { at_s = 60, hourly_ratio = 144.0 }]

[limits]
"transfers.pending" = 0
"transfers.rejected" = 0
"#;

/// Overload gives slower purchases at no lower throughput, and ends within 10 s of the surge.
#[test]
fn twice_the_load_keeps_the_throughput_and_recovers_within_ten_seconds() {
    let report = run_scenario(&Scenario { seed: 1, ..Scenario::parse(SURGE, &[]).unwrap() }).unwrap();
    assert!(report.is_clean() && report.missed_limits.is_empty(), "{report}");
    let [before, surge, after] = ["0", "20", "60"].map(|start_s| report.findings.intervals[start_s]);
    assert!(surge.submitted_per_s > 1.7 * before.submitted_per_s, "{report}");
    assert!(surge.final_per_s >= before.final_per_s, "{report}");
    assert!(after.arrival_ms.p50 <= 1.25 * before.arrival_ms.p50, "{report}");
}
