//! Returns and first joins, on the simulator.

use huddle_bench::report::Report;
use huddle_bench::scenario::Scenario;
use huddle_bench::sim::run_scenario;

#[track_caller]
fn run_to_convergence(text: &str) -> Report {
    let report = run_scenario(&Scenario::parse(&format!("name = 'test'\n{text}"), &[]).unwrap()).unwrap();
    assert!(report.is_clean() && report.findings.transfers.pending == 0, "{report}");
    report
}

#[test]
fn member_that_was_paused_during_a_commit_catches_up_at_once() {
    let report = run_to_convergence(
        "duration_s = 40\ngroup = {members = 12, sync_ms = 20}\n\
         fault = [{at_s = 1, kind = 'pause', count = 6, spread_s = 24, duration_s = 8}]",
    );
    assert!(report.findings.catch_up_ms.max < 3000.0, "{report}");
}

/// Bug 1302: each group's stream had a sixteenth of its tenth of the channel, and the median was 16 to 31 s.
#[test]
fn members_of_ten_groups_that_wake_together_on_one_channel_catch_up() {
    let report = run_to_convergence(
        "duration_s = 40\ngroup = {members = 20, count = 10}\nload.transfers_per_s = 0.01\n\
         radio = {contention = true, bitrate_bps = 1500000}\n\
         fault = [{at_s = 1, kind = 'pause', count = 2, spread_s = 10, duration_s = 25}, \
         {at_s = 1, kind = 'sleep', count = 1, duration_s = 25}]",
    );
    assert!(report.findings.arrival_ms.p50 < 13_000.0, "{report}");
}

#[test]
fn first_records_survive_the_loss_of_the_founders_disk_right_after_formation() {
    // The last seed draws the founder.
    for seed in [0, 1, 1771] {
        run_to_convergence(&format!(
            "seed = {seed}\nduration_s = 10\ngroup.members = 4\nload.transfers_per_s = 0.5\n\
             radio = {{bitrate_bps = 5000000, loss = 0.0, jitter_ms = 0.0}}\n\
             fault = [{{at_s = 0.05, kind = 'wipe_disk', count = 1, duration_s = 5}}]"
        ));
    }
}

#[test]
fn joiner_of_a_stalled_group_gets_a_checkpoint_although_the_present_roster_has_signed_none() {
    let reports = (0..8).map(|seed| {
        let text = format!(
            "name = 'test'\nseed = {seed}\nduration_s = 5\ndrain_s = 1\ngroup.members = 2\nload.transfers_per_s = 2\n\
             fault = [{{at_s = 0, kind = 'pause', count = 1, duration_s = 60}}, {{at_s = 1, kind = 'join', count = 1}}]"
        );
        run_scenario(&Scenario::parse(&text, &[]).unwrap()).unwrap()
    });
    // No member can invite the joiner if the pause selects the only host.
    let reports: Vec<_> = reports.filter(|report| report.findings.arrival_ms.count == 1).collect();
    assert!(reports.len() >= 4, "only {} of 8 runs had a joiner", reports.len());
    for report in reports {
        assert!(report.to_string().contains("catch_up_restored_count=1"), "{report}");
    }
}
