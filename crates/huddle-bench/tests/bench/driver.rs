//! Load, churn and faults in the simulator.

use std::fs::File;
use std::time::Duration;

use huddle_bench::backend::NodeId;
use huddle_bench::driver::Driver;
use huddle_bench::history::{Content, Record};
use huddle_bench::report::Report;
use huddle_bench::scenario::{Fault, FaultKind};
use huddle_bench::sim::{Simulation, create_driver};

use crate::{assert_clean, parse_scenario, simulate_scenario};

fn record_history(overrides: &[&str], thread_count: usize) -> (Report, Vec<Record>) {
    record_run(overrides, thread_count, |mut driver| driver.run_scenario().unwrap())
}

fn record_run(
    overrides: &[&str],
    thread_count: usize,
    run: impl FnOnce(Driver<Simulation>) -> Report,
) -> (Report, Vec<Record>) {
    let (scenario, file) = (parse_scenario(overrides).unwrap(), tempfile::NamedTempFile::new().unwrap());
    let mut driver = Driver::new(&scenario, Simulation::new(&scenario, thread_count).unwrap());
    driver.set_history_writer(File::create(&file).unwrap());
    let report = run(driver);
    assert_clean(&report);
    (report, std::fs::read_to_string(&file).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect())
}

#[test]
fn the_seed_alone_determines_a_run() {
    let simulate = |seed, thread_count| {
        let faults = "fault=[{kind='power_loss',at_s=2,duration_s=1},{kind='join',at_s=3}]";
        record_history(&[seed, "group.members=8", "duration_s=6", faults, "byzantine=[{at_s=4}]"], thread_count)
    };
    let reference = simulate("seed=1", 1);
    assert!(reference == simulate("seed=1", 3));
    assert!(reference.1 != simulate("seed=2", 1).1);
}

#[test]
fn load_follows_its_phases_amounts_and_skew() {
    let load = "load={transfers_per_s=100,payer_zipf=0,payee_zipf=4,amount_min=5,amount_max=6,phase=[{at_s=6,transfers_per_s=0}]}";
    let (report, history) = record_history(&[load], 1);
    let (mut payer_counts, mut payee_counts) = ([0; 5], [0; 5]);
    for record in history {
        if let Content::Submit { payment, .. } = record.content {
            assert!(record.time_us as f64 / 1000.0 <= report.formation_ms + 6000.0);
            assert!((5..=6).contains(&payment.amount) && payment.payer != payment.payee);
            payer_counts[payment.payer.0 as usize] += 1;
            payee_counts[payment.payee.0 as usize] += 1;
        }
    }
    let counts = report.findings.transfers;
    assert!((510..690).contains(&counts.submitted) && counts.applied == counts.submitted, "{counts:?}");
    assert_eq!(report.findings.latency_ms.count as u64, counts.submitted);
    assert!(report.findings.audited_entry_count > counts.submitted);
    assert!(payer_counts.iter().all(|count| (80..160).contains(count)), "{payer_counts:?}");
    assert!(payee_counts.iter().any(|&count| count > 380), "{payee_counts:?}");
}

#[test]
fn transfers_beyond_the_balance_are_rejected() {
    let counts = simulate_scenario(&["group.initial_balance=2000"]).findings.transfers;
    assert!(counts.applied > 0 && counts.rejected > 0, "{counts:?}");
}

#[test]
fn a_member_returns_from_each_kind_of_absence() {
    for keys in [
        "kind='sleep'",
        "kind='disconnect'",
        "kind='pause'",
        "kind='kill'",
        "kind='power_loss'",
        "kind='wipe_disk'",
        "kind='rollback_disk',age_s=2",
    ] {
        let report = simulate_scenario(&["duration_s=28", &format!("fault=[{{at_s=3,duration_s=20,{keys}}}]")]);
        let findings = &report.findings;
        assert_eq!((findings.catch_up_ms.count, findings.arrival_ms.count), (1, 1), "{keys}: {report}");
        assert!(findings.catch_up_ms.max >= 100.0 && findings.catch_up_bytes.max > 1000.0, "{keys}: {report}");
        assert_eq!(findings.suspension_ms.count, usize::from(keys != "kind='sleep'"), "{keys}: {report}");
    }
}

#[test]
fn disk_faults_lose_the_stated_data() {
    let measure_lengths = |kind, age_s: Option<f64>| {
        let mut driver = create_driver(&parse_scenario(&[]).unwrap()).unwrap();
        driver.form_groups().unwrap();
        driver.run_for(Duration::from_secs(2)).unwrap();
        driver.groups_mut()[0]
            .start_fault(Fault { kind, age_s, duration_s: Some(0.0), ..Fault::default() }, &[NodeId(1)]);
        [age_s.unwrap_or(0.0), 0.05].map(|duration_s| {
            driver.run_for(Duration::from_secs_f64(duration_s)).unwrap();
            driver.backend.get_engine(NodeId(1)).unwrap().get_log_head().length
        })
    };
    assert!(matches!(measure_lengths(FaultKind::PowerLoss, None), [before, after] if after >= before && before > 20));
    assert!(matches!(measure_lengths(FaultKind::WipeDisk, None), [before, 0] if before > 20));
    let [before, after] = measure_lengths(FaultKind::RollbackDisk, Some(3.0));
    assert!(after > 20 && before > after + 30, "{before} and {after}");
}

#[test]
fn a_partition_without_a_quorum_delays_transfers_until_it_heals() {
    for keys in ["one_way=false", "one_way=true"] {
        let report = simulate_scenario(&[&format!("fault=[{{kind='partition',at_s=2,count=2,duration_s=5,{keys}}}]")]);
        assert!(report.findings.recovery_ms.count == 1 && report.findings.latency_ms.max > 4500.0, "{report}");
    }
}

#[test]
fn a_degraded_member_is_slower_and_keeps_its_load() {
    let report = simulate_scenario(&["fault=[{kind='degrade',at_s=2,duration_s=4,loss=1}]"]);
    assert!(report.findings.latency_ms.max > 3000.0 && report.findings.interrupted_count == 0, "{report}");
}

#[test]
fn skewed_clocks_suspend_nobody() {
    let (report, history) = record_history(&["fault=[{kind='clock_skew',at_s=2,count=3,offset_s=7200}]"], 1);
    let mut records_under_load = history.iter().skip_while(|record| record.content != Content::LoadStart);
    assert!(records_under_load.all(|record| !matches!(record.content, Content::Roster { .. })));
    assert_ne!(report.radio, simulate_scenario(&[]).radio, "the skew changed no frame");
}

#[test]
fn newcomers_join_after_the_founder_has_left() {
    let faults = "fault=[{kind='join',at_s=1,count=12,spread_s=48},{kind='leave',at_s=8,count=10,spread_s=40}]";
    let (report, history) =
        record_run(&["duration_s=52", "group.members=3", "load.transfers_per_s=2", faults], 1, |mut driver| {
            driver.form_groups().unwrap();
            driver.run_for(Duration::from_secs(4)).unwrap();
            driver.groups_mut()[0].start_fault(Fault { kind: FaultKind::Leave, ..Fault::default() }, &[NodeId(0)]);
            driver.run_for(Duration::from_secs(48)).unwrap();
            driver.finish_run().unwrap()
        });
    let join_count = history.iter().filter(|record| matches!(record.content, Content::Join { .. })).count();
    let departure = Content::Depart { cause: FaultKind::Leave, is_permanent: true };
    let departed =
        Vec::from_iter(history.iter().filter(|record| record.content == departure).map(|record| record.node));
    assert_eq!((join_count, departed.len()), (15, 11), "{report}");
    assert!(departed[..8].contains(&NodeId(0)), "{departed:?}");
}

/// Checks the group's size, and returns the number of joins and departures, that of sleeps, and a leave's mean duration.
fn count_churn(seed: u64) -> (u32, u32, Duration) {
    // A leave from a small roster takes this long if a newcomer fetches from the leaver.
    const HANDOVER_DURATION_US: u64 = 10_000_000;
    let seed = format!("seed={seed}");
    let churn = "churn={hourly_ratio=60,silent_ratio=0,asleep_ratio=0.2,sleep_mean_s=10}";
    let (_, history) =
        record_history(&["duration_s=240", "group.members=10", "load.transfers_per_s=0", churn, &seed], 1);
    let (mut member_count, mut change_count, mut sleep_count) = (10, 0, 0);
    let mut leave_durations = std::collections::BTreeMap::new();
    let mut notice_times_us = std::collections::BTreeMap::new();
    for record in history.iter().skip_while(|record| record.content != Content::LoadStart) {
        match record.content {
            Content::Join { .. } => (member_count, change_count) = (member_count + 1, change_count + 1),
            Content::Phase { phase: huddle_engine::Phase::Leaving } => {
                member_count -= i32::from(notice_times_us.insert(record.node, record.time_us).is_none());
            }
            Content::Depart { is_permanent: true, .. } => {
                let duration = Duration::from_micros(record.time_us - notice_times_us[&record.node]);
                assert!(duration < Duration::from_secs(30), "{record:?}");
                leave_durations.insert(record.node, duration);
                change_count += 1;
            }
            Content::Return { .. } => sleep_count += 1,
            _ => {}
        }
        // A newcomer joins late while every host is away.
        assert!((8..=10).contains(&member_count), "{member_count} members have not given notice at {record:?}");
        // Notices arrive at random times, so any number of handovers can overlap.
        let leavers = notice_times_us.iter().filter(|(node, _)| !leave_durations.contains_key(*node));
        let overdue_count = leavers.filter(|&(_, time_us)| time_us + HANDOVER_DURATION_US < record.time_us).count();
        assert!(member_count + overdue_count as i32 <= 12, "{overdue_count} leaves are overdue at {record:?}");
    }
    (change_count, sleep_count, leave_durations.values().sum::<Duration>() / leave_durations.len() as u32)
}

/// One run's counts have a standard deviation of 16%, and any change of the protocol draws them again. The bounds on the mean
/// of eight runs are 3.5 of its standard deviations.
#[test]
fn churn_keeps_its_rates_and_the_size_of_the_group() {
    let counts = [1, 2, 3, 4, 5, 6, 7, 8].map(count_churn);
    let change_count = counts.iter().map(|count| count.0).sum::<u32>() / 8;
    let sleep_count = counts.iter().map(|count| count.1).sum::<u32>() / 8;
    assert!((32..48).contains(&change_count), "expected about 40 joins and departures per run, found {counts:?}");
    assert!((39..57).contains(&sleep_count), "expected about 48 sleeps per run, found {counts:?}");
    let leave_duration = counts.iter().map(|count| count.2).sum::<Duration>() / 8;
    assert!(leave_duration < Duration::from_secs(8), "expected a mean leave of about 6.4 s, found {leave_duration:?}");
}

#[test]
fn groups_share_one_channel() {
    let [single, double] = ["group.count=1", "group.count=2"].map(|count| simulate_scenario(&[count]));
    assert!(double.findings.transfers.applied > single.findings.transfers.applied * 3 / 2);
    assert!(single.engine.counters["link_drops_wrong_key"] == 0 && double.engine.counters["link_drops_wrong_key"] > 0);
}

#[test]
fn churn_follows_its_phases_and_each_interval_has_its_figures() {
    let churn = "churn={silent_ratio=0,phase=[{at_s=10,hourly_ratio=360},{at_s=30,hourly_ratio=0}]}";
    let (report, history) = record_history(&["duration_s=40", "load.transfers_per_s=10", churn], 1);
    let joins = history.iter().filter(|record| matches!(record.content, Content::Join { .. }));
    let join_times_s = joins.map(|record| record.time_us as f64 / 1e6 - report.formation_ms / 1000.0);
    let late_times_s = Vec::from_iter(join_times_s.filter(|&time_s| time_s > 0.0));
    assert!(
        late_times_s.len() >= 2 && late_times_s.iter().all(|time_s| (10.0..31.0).contains(time_s)),
        "{late_times_s:?}"
    );

    let intervals = &report.findings.intervals;
    assert_eq!(Vec::from_iter(intervals.keys()), ["0", "10", "30"]);
    assert_eq!((intervals["0"].arrival_ms.count, intervals["10"].arrival_ms), (0, report.findings.arrival_ms));
    let durations_s = [("0", 10.0), ("10", 20.0), ("30", 10.0)];
    let submitted: f64 = durations_s.iter().map(|(key, duration_s)| intervals[*key].submitted_per_s * duration_s).sum();
    let bytes: f64 = durations_s.iter().map(|(key, duration_s)| intervals[*key].airtime_bytes_per_s * duration_s).sum();
    assert!((8.0 * bytes / 40e6 / report.airtime_ratio - 1.0).abs() < 0.02, "bytes = {bytes}: {report}");
    assert_eq!(submitted.round() as u64, report.findings.transfers.submitted);
    assert!((0.8..=1.0).contains(&(intervals["0"].final_per_s / intervals["0"].submitted_per_s)), "{intervals:?}");
}

#[test]
fn kinds_of_frame_add_up_to_the_airtime() {
    let report = simulate_scenario(&["fault=[{kind='join',at_s=3}]"]);
    assert_eq!(Vec::from_iter(report.frame_kinds.keys()), ["control", "gossip"]);
    let sum: f64 = report.frame_kinds.values().map(|figures| figures.airtime_ratio).sum();
    assert!((sum / report.airtime_ratio - 1.0).abs() < 0.02, "sum = {sum}, airtime_ratio = {}", report.airtime_ratio);
}
