//! Stalls whose customers hold no ledger.

use huddle_bench::report::Report;

use crate::command::run_processes;
use crate::simulate_scenario;

const STALL: [&str; 3] = ["group={members=8,staff_count=4}", "load.transfers_per_s=4", "duration_s=30"];

fn simulate_stall(overrides: &[&str]) -> Report {
    simulate_scenario(&[&STALL, overrides].concat())
}

#[test]
fn customers_send_no_member_frames_and_each_arrival_is_measured() {
    let report = simulate_stall(&["group.staff_count=1", "fault=[{kind='join',at_s=2,count=20,spread_s=20}]"]);
    assert_eq!(Vec::from_iter(report.frame_kinds.keys()), ["hello", "open", "request", "share"]);
    let findings = &report.findings;
    assert_eq!((findings.arrival_ms.count, findings.transfers.applied), (20, findings.transfers.submitted));
    assert_eq!(findings.audited_receipt_count, findings.transfers.applied);
    assert_eq!(findings.latency_ms.count as u64, findings.transfers.applied - 20);
    // A first purchase takes two round trips, and the radio's latency is 50 ms.
    assert!((200.0..1500.0).contains(&findings.arrival_ms.p50), "{report}");
}

#[test]
fn purchases_survive_each_fault_of_customers_and_staff() {
    let kinds = ["sleep", "leave", "disconnect", "pause", "kill", "power_loss", "wipe_disk", "partition"];
    let faults = kinds.map(|kind| format!("{{kind='{kind}',at_s=5,count=3,spread_s=15,duration_s=3}}"));
    let rollback = "{kind='rollback_disk',at_s=5,count=3,spread_s=15,duration_s=3,age_s=4}".to_owned();
    for (seed, fault) in faults.into_iter().chain([rollback]).enumerate() {
        let report = simulate_stall(&["group.members=12", &format!("seed={seed}"), &format!("fault=[{fault}]")]);
        assert!(
            report.findings.transfers.applied > 80 && report.findings.audited_receipt_count > 80,
            "{fault}: {report}"
        );
    }
}

#[test]
fn the_seed_alone_determines_a_stall() {
    let churn = ["churn.hourly_ratio=200", "duration_s=15"];
    assert_eq!(simulate_stall(&churn), simulate_stall(&churn));
}

#[test]
fn customers_pay_on_real_processes() {
    let faults = "fault=[{kind='join',at_s=1,count=2},{kind='kill',at_s=2,duration_s=1}]";
    let report = run_processes(&[STALL[0], STALL[1], "duration_s=6", faults]);
    assert!(report.findings.audited_receipt_count > 10 && report.frame_kinds.contains_key("share"), "{report}");
}

/// The first version applied 8 of 6,063 purchases, because answers and retries left the tills' turns no airtime.
#[test]
fn stall_applies_every_purchase_of_a_crowd_that_starts_at_peak_load() {
    let report = simulate_scenario(&["group={members=80,staff_count=4}", "load.transfers_per_s=150", "duration_s=30"]);
    let findings = &report.findings;
    assert!(
        findings.transfers.applied > 4000 && findings.transfers.applied == findings.transfers.submitted,
        "{report}"
    );
}
