//! Whole groups on media with one receiver per frame, and over several broadcast hops.

use huddle_bench::report::Report;
use huddle_bench::scenario::Scenario;
use huddle_bench::sim::run_scenario;

/// Simulates 10 s of load with the further scenario keys in `settings`, and asserts that the group converges.
fn run_converging(settings: &str) -> Report {
    let scenario = Scenario::parse(&format!("name = 'unicast'\nduration_s = 10\n{settings}"), &[]).unwrap();
    let report = run_scenario(&scenario).unwrap();
    assert!(report.findings.violations.is_empty(), "{:?}", report.findings.violations);
    let is_converged = report.is_converged && report.findings.transfers.pending == 0;
    assert!(is_converged, "no convergence: {:?}", report.resources.notes);
    report
}

#[test]
fn simultaneous_joiners_form_a_group_on_direct_links() {
    let report = run_converging("group.members = 30\nload.transfers_per_s = 30\nradio.medium = 'unicast'");
    assert!(report.formation_ms < 40_000.0, "formation took {} ms", report.formation_ms);
}

#[test]
fn simultaneous_joiners_form_a_group_on_a_shared_channel() {
    run_converging("group.members = 24\nload.transfers_per_s = 20\nradio.medium = 'shared_unicast'");
}

#[test]
fn group_forms_in_a_mesh_with_small_frames() {
    run_converging(
        "group.members = 20\nload.transfers_per_s = 30\nradio = {medium = 'unicast', max_links = 6, max_payload_bytes = 180}",
    );
}

#[test]
fn the_founder_s_long_events_do_not_delay_the_formation_of_a_mesh() {
    let report = run_converging(
        "group.members = 48\nload.transfers_per_s = 30\nradio = {medium = 'unicast', max_links = 6, max_payload_bytes = 180}",
    );
    assert!(report.formation_ms < 30_000.0, "formation took {} ms", report.formation_ms);
}

#[test]
fn group_forms_over_three_broadcast_hops() {
    for seed in 1..=5 {
        let report = run_converging(&format!(
            "seed = {seed}\ngroup.members = 40\nload.transfers_per_s = 50\nradio.hop_count = 3"
        ));
        assert!(report.formation_ms < 45_000.0, "formation took {} ms on seed {seed}", report.formation_ms);
    }
}

#[test]
fn restarted_voters_are_confirmed_after_joiners_have_replaced_their_links() {
    let report = run_converging(
        "group.members = 6\nload.transfers_per_s = 5\nradio = {medium = 'unicast', max_links = 6}\n\
         fault = [{at_s = 1, kind = 'kill', count = 3, duration_s = 3}, {at_s = 2, kind = 'join', count = 5}]",
    );
    let stall_ms = report.findings.longest_stall_ms;
    assert!(stall_ms < 15_000.0, "the longest stall is {stall_ms} ms");
}

#[test]
fn members_that_all_lack_events_still_answer_requests() {
    run_converging(
        "group.members = 10\nload.transfers_per_s = 30\nradio.medium = 'shared_unicast'\n\
         fault = [{at_s = 1, kind = 'partition', count = 5, duration_s = 6}]",
    );
}

#[test]
fn group_recovers_promptly_after_all_restart_and_some_roll_back() {
    let report = run_converging(
        "group.members = 13\nload.transfers_per_s = 30\nradio.medium = 'unicast'\n\
         fault = [{at_s = 4, kind = 'rollback_disk', count = 2, duration_s = 1, age_s = 3},\
                  {at_s = 4.1, kind = 'kill', count = 11, duration_s = 1}]",
    );
    assert!(
        report.findings.longest_stall_ms < 10_000.0,
        "the longest stall is {} ms",
        report.findings.longest_stall_ms
    );
}

#[test]
fn fast_links_do_not_multiply_the_frame_rate() {
    let report = run_converging("group.members = 20\nradio = {medium = 'unicast', bitrate_bps = 100000000}");
    let frames_per_s = report.radio.frames_per_s / 20.0;
    assert!(frames_per_s < 320.0, "each member sends {frames_per_s} frames/s");
}

#[test]
fn small_frames_get_coded_repair() {
    let report = run_converging(
        "group.members = 16\nload.transfers_per_s = 30\nradio = {medium = 'unicast', max_payload_bytes = 180}",
    );
    assert!(report.findings.latency_ms.p99 < 1500.0, "p99 is {} ms", report.findings.latency_ms.p99);
}

#[test]
fn voters_pull_from_the_joiners_that_have_replaced_their_links() {
    run_converging(
        "group.members = 4\nload.transfers_per_s = 5\nradio = {medium = 'unicast', max_links = 6}\n\
         fault = [{at_s = 0.5, kind = 'disconnect', count = 2, duration_s = 8},\
                  {at_s = 1, kind = 'join', count = 12, spread_s = 6}]",
    );
}
