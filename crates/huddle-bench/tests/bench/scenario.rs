//! Parsing, overrides and validation.

use std::path::Path;

use huddle_bench::scenario::Scenario;
use huddle_types::Medium;

use crate::{parse_scenario, simulate_scenario};

#[test]
fn every_bundled_scenario_is_valid() {
    let entries = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")).unwrap();
    let paths =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension().is_some_and(|name| name == "toml"));
    let names = Vec::from_iter(paths.map(|path| Scenario::read_file(&path, &[]).unwrap().name));
    assert!(names.contains(&"peak".to_owned()));
}

#[test]
fn overrides_reach_tables_array_elements_and_limits() {
    let overrides = ["radio.medium=unicast", "fault=[{kind='pause'}]", "fault.0.count=3", "limits.latency_ms.p99=1500"];
    let scenario = parse_scenario(&overrides).unwrap();
    assert_eq!((scenario.radio.medium, scenario.radio.loss), (Medium::Unicast, 0.2));
    assert_eq!((scenario.faults[0].count, scenario.faults[0].duration_s), (3, None));
    assert_eq!(scenario.limits["latency_ms.p99"], 1500.0);
}

#[test]
fn errors_name_the_invalid_key() {
    let cases = [
        ("colour=1", "unknown field `colour`"),
        ("radio.los=0.1", "unknown field `los`"),
        ("radio.loss=1.5", "radio.loss is 1.5"),
        ("radio={contention=true,medium='unicast'}", "radio.contention requires the broadcast medium"),
        ("radio.relay_buffer_frames=9", "radio.relay_buffer_frames requires"),
        ("duration_s=nan", "duration_s is NaN"),
        ("group.members=0", "group.members is 0"),
        ("load.amount_max=1", "load.amount_max is 1"),
        ("fault=[{kind='degrade'}]", "kind degrade requires loss"),
        ("fault=[{kind='kill',age_s=3}]", "age_s applies only to kind rollback_disk"),
        ("fault=[{kind='melt'}]", "unknown variant `melt`"),
        ("byzantine=[{count=5}]", "byzantine.count is 5"),
        ("neighbor=[{group={members=0},load={}}]", "invalid neighbor.0: group.members is 0"),
        ("name.first=1", "cannot set name.first"),
        ("seed", "expected KEY=VALUE"),
    ];
    for (assignment, expected) in cases {
        let message = format!("{:#}", parse_scenario(&[assignment]).unwrap_err());
        assert!(message.contains(expected), "{assignment}: {message}");
    }
}

#[test]
fn neighbors_have_their_own_load_and_latency() {
    let report = simulate_scenario(&["neighbor=[{group={count=2,members=3},load={transfers_per_s=2}}]"]);
    let counts = Vec::from_iter(report.latency_ms_by_kind.values().map(|latency_ms| latency_ms.count));
    assert!(matches!(counts[..], [150..=250, 20..=60]), "{counts:?}");
    assert_eq!(counts[0] + counts[1], report.findings.latency_ms.count);
}
