//! Members that are short of CPU, on the simulator.

use std::time::Duration;

use huddle_bench::scenario::Scenario;
use huddle_bench::sim::{create_driver, run_scenario};

/// At 10 ms per frame a member can process a third of the frames of a group whose median latency is otherwise 450 ms, at a
/// period of 100 ms.
#[test]
fn voters_that_are_short_of_cpu_slow_the_group_in_proportion_until_they_recover() {
    for slow_count in [12, 30] {
        let text = "name = 'test'\nduration_s = 100\ngroup.members = 30\nload.transfers_per_s = 5";
        let mut driver = create_driver(&Scenario::parse(text, &[]).unwrap()).unwrap();
        driver.form_groups().unwrap();
        for (processing_ms, duration_s) in [(10, 30), (0, 5)] {
            for node in driver.groups()[0].list_nodes().into_iter().take(slow_count) {
                driver.backend.set_processing_time(node, Duration::from_millis(processing_ms));
            }
            driver.run_for(Duration::from_secs(duration_s)).unwrap();
        }
        let report = driver.finish_run().unwrap();
        assert!(report.is_clean() && report.find_figure("false_suspension_count") == Some(0.0), "{report}");
        assert!(report.find_figure("latency_ms.p50").unwrap() < 4.0 * 450.0, "{slow_count} slow voters: {report}");
        assert!(report.engine.gauges_max["period_ms"] < 150, "{slow_count} slow voters: {report}");
    }
}

/// A group that never falls idle takes about 29% of the airtime here.
#[test]
fn a_group_with_irregular_turns_falls_idle_between_payments() {
    let text = "name = 'test'\nduration_s = 60\ngroup = { members = 30, sync_ms = 300 }\nradio.jitter_ms = 300\n\
                load.transfers_per_s = 0.05";
    for seed in 1..=3 {
        let report = run_scenario(&Scenario { seed, ..Scenario::parse(text, &[]).unwrap() }).unwrap();
        assert!(report.is_clean() && report.airtime_ratio < 0.15, "{report}");
    }
}
