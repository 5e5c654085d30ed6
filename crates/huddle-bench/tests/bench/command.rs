//! The `huddle-bench` binary.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::LazyLock;

use huddle_bench::report::Report;
use serde_json::Value;
use tempfile::TempDir;

use crate::{SMALL_SCENARIO, assert_clean};

/// Cargo builds only this package's binaries for its tests, so a run of the whole workspace must have built this one.
static HUDDLE_PROGRAM: LazyLock<PathBuf> =
    LazyLock::new(|| Path::new(env!("CARGO_BIN_EXE_huddle-bench")).with_file_name("huddle"));

fn create_directory() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("test.toml"), SMALL_SCENARIO).unwrap();
    directory
}

fn run_command(directory: &TempDir, arguments: &[&str], overrides: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_huddle-bench"));
    command.current_dir(directory).args(arguments).args(overrides.iter().flat_map(|assignment| ["--set", assignment]));
    command.output().unwrap()
}

fn read_output_file(directory: &TempDir, name: &str) -> String {
    fs::read_to_string(directory.path().join("output").join(name)).unwrap()
}

/// Runs [`SMALL_SCENARIO`] with `overrides` on real processes, and asserts that it converges without a violation.
pub fn run_processes(overrides: &[&str]) -> Report {
    assert!(HUDDLE_PROGRAM.exists(), "run `cargo build -p huddle-cli` first, or use `cargo test --workspace`");
    let directory = create_directory();
    let output = run_command(&directory, &["run", "test.toml", "--output", "output"], overrides);
    assert!(output.status.success(), "{output:?}");
    let report = serde_json::from_str(&read_output_file(&directory, "report.json")).unwrap();
    assert_clean(&report);
    report
}

#[test]
fn run_survives_disk_faults_and_measures_its_processes() {
    let report = run_processes(&["fault=[{kind='power_loss',at_s=1,count=5,duration_s=0.5},\
         {kind='rollback_disk',at_s=6,age_s=1,duration_s=0.5}]"]);
    assert!(report.findings.transfers.applied > 100 && report.findings.recovery_ms.count == 1, "{report}");
    let resources = &report.resources;
    assert!(resources.rss_bytes_max > Some(0) && resources.cpu_cores_mean > Some(0.0) && resources.disk_bytes_max > 0);
    assert!(resources.notes.iter().any(|note| note.contains("unsynced writes")), "{report}");
}

#[test]
fn run_contends_for_an_access_point_in_the_emulator() {
    let report = run_processes(&["radio={contention=true,relay_interval_ms=100,relay_buffer_frames=128,loss=0.05}"]);
    assert!(report.findings.transfers.applied > 100 && report.radio.collided_count > 0, "{report}");
}

#[test]
fn a_missed_limit_is_printed_and_does_not_change_the_exit_status() {
    let directory = create_directory();
    let limits = ["limits.latency_ms.p99=1", "limits.transfers.pending=0", "limits.rss_bytes_max=1"];
    let output = run_command(&directory, &["sim", "test.toml", "--output", "output", "--seed", "9"], &limits);
    assert!(output.status.success(), "{output:?}");
    let summary = String::from_utf8(output.stdout).unwrap();
    assert!(summary.contains("missed limit: latency_ms.p99") && !summary.contains("transfers.pending"), "{summary}");
    assert!(summary.contains("no figure rss_bytes_max"), "{summary}");
    let report: Value = serde_json::from_str(&read_output_file(&directory, "report.json")).unwrap();
    assert_eq!(report["seed"], 9);
    assert_eq!(report["latency_ms"]["count"], report["transfers"]["applied"]);
}

#[test]
fn strict_fails_on_a_missed_limit_or_no_convergence_and_not_on_a_figure_that_only_processes_have() {
    let cases: [(&[&str], i32); 5] = [
        (&["limits.latency_ms.p99=5000", "limits.rss_bytes_max=1"], 0),
        (&["limits.latency_ms.p99=1"], 1),
        (&["limits.latency.p99=5000"], 1),
        (&["limits.recovery_ms.max=5000"], 1),
        (&["fault=[{at_s=1,count=3}]", "drain_s=5"], 1),
    ];
    for (overrides, expected) in cases {
        for command in ["sim", "suite"] {
            let arguments = [command, "test.toml", "--output", "output", "--strict"];
            let output = run_command(&create_directory(), &arguments, overrides);
            assert_eq!(output.status.code(), Some(expected), "{command} {overrides:?}: {output:?}");
        }
    }
}

#[test]
fn suite_prints_the_worst_figure_of_each_variant() {
    let directory = create_directory();
    let arguments =
        "suite test.toml --output output --seeds 4..6 --variant radio.latency_ms=10 --variant radio.latency_ms=900";
    let output = run_command(&directory, &Vec::from_iter(arguments.split(' ')), &["limits.latency_ms.p99=1500"]);
    assert!(output.status.success(), "{output:?}");
    let read_p99 = |seed: u64| {
        let text = read_output_file(&directory, &format!("test radio.latency_ms=900-{seed}/report.json"));
        serde_json::from_str::<Report>(&text).unwrap().findings.latency_ms.p99
    };
    let table = String::from_utf8(output.stdout).unwrap();
    let rows = Vec::from_iter(table.lines().skip(2));
    assert!(rows[0].ends_with("| 2 of 2 |") && !rows[0].contains('*'), "{table}");
    let expected = format!("| **{:.0}** |", read_p99(4).max(read_p99(5)));
    assert!(rows[1].ends_with("| 0 of 2 |") && rows[1].contains(&expected), "{table}");
}

#[test]
fn check_accepts_a_recorded_history_and_refuses_an_altered_one() {
    let directory = create_directory();
    assert!(run_command(&directory, &["sim", "test.toml", "--output", "output"], &[]).status.success());
    assert_eq!(run_command(&directory, &["check", "output/history.jsonl"], &[]).status.code(), Some(0));
    let altered = read_output_file(&directory, "history.jsonl").replacen("applied", "rejected", 1);
    fs::write(directory.path().join("altered.jsonl"), altered).unwrap();
    assert_eq!(run_command(&directory, &["check", "altered.jsonl"], &[]).status.code(), Some(1));
}

#[test]
fn a_run_that_cannot_be_completed_says_why() {
    let cases: [(&[&str], &str); 2] = [
        (&["group.size=3"], "unknown field `size`"),
        (&["radio.loss=1", "formation_timeout_s=5"], "group 0 has not formed after 5s"),
    ];
    for (overrides, expected) in cases {
        let output = run_command(&create_directory(), &["sim", "test.toml", "--output", "output"], overrides);
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}
