//! Simulates many random scenarios, each of which must keep every promise and converge after its last fault.

pub mod command;
mod families;
mod generator;
mod limits;
mod summary;

use std::panic::catch_unwind;

use anyhow::{Result, anyhow};
use serde::Serialize;

pub use self::families::Family;
pub use self::generator::generate_scenario;
pub use self::limits::derive_limits;
pub use self::summary::{Failure, FailureKind, Summary};
use crate::driver::FormationError;
use crate::report::Report;
use crate::scenario::Scenario;
use crate::sim::create_driver;

/// A run that takes longer to form is slow.
const MAX_FORMATION_MS: f64 = 180_000.0;
/// A run that takes longer to converge after its load is slow.
const MAX_DRAIN_MS: f64 = 90_000.0;

/// Simulates `scenario` on the calling thread, and returns the summary of that one run.
pub fn run_trial(scenario: &Scenario) -> Summary {
    let seed = scenario.seed;
    let result = catch_unwind(|| simulate_scenario(scenario)).unwrap_or_else(|_| Err(anyhow!("the harness panicked")));
    let mut summary = result.unwrap_or_else(|error| {
        let is_timeout = |error: &FormationError| error.elapsed.as_secs_f64() >= scenario.formation_timeout_s;
        let kind = if error.downcast_ref().is_some_and(is_timeout) { FailureKind::Stuck } else { FailureKind::Error };
        Summary { failures: vec![Failure { kind, seed, message: format!("{error:#}") }], ..Summary::default() }
    });
    summary.seeds.push(seed..seed + 1);
    summary
}

fn simulate_scenario(scenario: &Scenario) -> Result<Summary> {
    let mut driver = create_driver(scenario)?;
    let report = driver.run_scenario()?;
    let mut summary = Summary::default();
    summary.failures.extend(find_failure(&report));
    summary.add_count("virtual_time_s", driver.get_time().0 / 1_000_000);
    summary.add_count("formation_ms", report.formation_ms as u64);
    summary.add_count("drain_ms", report.drain_ms as u64);
    summary.add_count(format!("members.up_to_{:03}", scenario.group.members.next_power_of_two()), 1);
    summary.add_count(format_name("medium", scenario.radio.medium), 1);
    summary.add_count("contention", scenario.radio.contention.into());
    summary.add_count("stalls", (scenario.group.staff_count > 0).into());
    summary.add_count("neighbors", driver.groups().len() as u64 - 1);
    summary.add_count("runs_with_limits", (!scenario.limits.is_empty()).into());
    summary.add_count("scheduler", scenario.scheduler.is_some().into());
    for (kind, &count) in driver.groups().iter().flat_map(|group| group.started_fault_counts()) {
        summary.add_count(format_name("fault", kind), count);
    }
    for attack in &scenario.byzantine {
        summary.add_count(format_name("attack", attack.behavior), attack.count as u64);
    }
    add_report_counts(&mut summary, &report);
    Ok(summary)
}

/// Returns `prefix`, a dot and the name that the enum `variant` has in scenario files.
fn format_name(prefix: &str, variant: impl Serialize) -> String {
    format!("{prefix}.{}", serde_json::json!(variant).as_str().unwrap_or_default())
}

fn add_report_counts(summary: &mut Summary, report: &Report) {
    let findings = &report.findings;
    let counts = [
        ("transfers.applied", findings.transfers.applied),
        ("transfers.rejected", findings.transfers.rejected),
        ("transfers.abandoned", findings.transfers.abandoned),
        ("transfers.pending", findings.transfers.pending),
        ("audited_entries", findings.audited_entry_count),
        ("audited_receipts", findings.audited_receipt_count),
        ("unaudited_runs", (findings.audited_entry_count == 0).into()),
        ("catch_ups", findings.catch_up_ms.count as u64),
        ("suspensions", findings.suspension_ms.count as u64),
        ("false_suspensions", findings.false_suspension_count as u64),
        ("quorum_recoveries", findings.recovery_ms.count as u64),
        ("forkers.exposed", findings.exposed_count as u64),
        ("forkers.unexposed", findings.unexposed_count as u64),
    ];
    counts.into_iter().for_each(|(name, count)| summary.add_count(name, count));
    for (name, &count) in &report.engine.counters {
        summary.add_count(format!("engine.{name}"), count);
    }
}

fn find_failure(report: &Report) -> Option<Failure> {
    let findings = &report.findings;
    let (kind, message) = if findings.is_fault_bound_exceeded {
        (FailureKind::Error, "a third or more of some roster was dishonest".to_owned())
    } else if let Some(violation) = findings.violations.first() {
        (FailureKind::Violation, format!("{:?} on {}: {}", violation.promise, violation.node, violation.message))
    } else if !report.is_converged || findings.transfers.pending > 0 {
        let notes = report.resources.notes.join("; ");
        (FailureKind::Stuck, format!("{} transfers are pending; {notes}", findings.transfers.pending))
    } else if report.formation_ms > MAX_FORMATION_MS || report.drain_ms > MAX_DRAIN_MS {
        (FailureKind::Slow, format!("formation_ms={:.0} drain_ms={:.0}", report.formation_ms, report.drain_ms))
    } else if let Some(missed_limit) = report.missed_limits.iter().find(|missed| missed.value.is_some()) {
        (FailureKind::Slow, missed_limit.to_string())
    } else {
        return None;
    };
    Some(Failure { kind, seed: report.seed, message })
}
