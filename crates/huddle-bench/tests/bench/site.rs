//! A small site on two shards, and the checks of `merge`.

use std::fs::File;
use std::net::{Ipv4Addr, UdpSocket};
use std::path::Path;
use std::process::{Child, Command, Output};
use std::time::{Duration, UNIX_EPOCH};

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

const PROGRAM: &str = env!("CARGO_BIN_EXE_huddle-bench");
const SCENARIO: &str = "group_count = 2\nmembers_min = 4\nmembers_mean = 4\nmembers_max = 6\npeak_group_ratio = 0\n\
    quiet_transfers_per_s = 10\nsecond_group_ratio = 0.4\nramp_s = 1\nformation_s = 8\nduration_s = 4\ndrain_s = 8\n\
    [radio]\nlatency_ms = 5\nloss = 0.05\n";

struct Shards {
    processes: [Child; 2],
    start_unix_s: u64,
    /// Reserves the emulator's port for the whole run.
    _reservation: UdpSocket,
}

fn start_shards(directory: &Path, scenario: &str) -> Shards {
    std::fs::write(directory.join("site.toml"), scenario).unwrap();
    let reservation = UdpSocket::bind("127.0.0.1:0").unwrap();
    let port = reservation.local_addr().unwrap().port();
    // The emulator binds `port` on a loopback address that is derived from it, and so is unique to this run.
    let ip = Ipv4Addr::new(127, 1, 0, 0) | Ipv4Addr::from_bits(port.into());
    let start_unix_s = UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let processes = [0, 1].map(|index| {
        let arguments = format!(
            "shard site.toml --index {index} --hosts {ip},{ip} --bind {ip} --base-port {port} \
             --start-at {start_unix_s} --node-niceness 0 --data data --output results"
        );
        Command::new(PROGRAM).current_dir(directory).args(arguments.split(' ')).spawn().unwrap()
    });
    Shards { processes, start_unix_s, _reservation: reservation }
}

fn wait_for_shards(shards: Shards) {
    assert_eq!(shards.processes.map(|mut shard| shard.wait().unwrap().code()), [Some(0); 2]);
}

fn sleep_until(shards: &Shards, time_s: u64) {
    std::thread::sleep(Duration::from_secs(shards.start_unix_s + time_s).saturating_sub(UNIX_EPOCH.elapsed().unwrap()));
}

fn list_children(process: &Child) -> Vec<Pid> {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", process.id())).unwrap();
    let text =
        String::from_iter(tasks.filter_map(|task| std::fs::read_to_string(task.unwrap().path().join("children")).ok()));
    text.split_whitespace().map(|pid| Pid::from_raw(pid.parse().unwrap()).unwrap()).collect()
}

fn merge_results(directory: &Path, paths: &[&str]) -> (Option<i32>, String) {
    let mut command = Command::new(PROGRAM);
    let Output { status, stdout, stderr } =
        command.current_dir(directory).args(["merge", "--report", "report.json"]).args(paths).output().unwrap();
    (status.code(), String::from_utf8([stdout, stderr].concat()).unwrap())
}

/// Reads the result of shard 0.
fn read_result(directory: &Path) -> Value {
    let file = GzDecoder::new(File::open(directory.join("results/0.shard.json.gz")).unwrap());
    serde_json::from_str(&std::io::read_to_string(file).unwrap()).unwrap()
}

/// Merges shard 1's result with a copy of shard 0's in which the value at `pointer` is replaced.
fn merge_altered_result(directory: &Path, pointer: &str, value: Value) -> (Option<i32>, String) {
    let mut result = read_result(directory);
    *result.pointer_mut(pointer).unwrap() = value;
    let altered = GzEncoder::new(File::create(directory.join("altered.shard.json.gz")).unwrap(), Compression::fast());
    serde_json::to_writer(altered, &result).unwrap();
    merge_results(directory, &["altered.shard.json.gz", "results/1.shard.json.gz"])
}

#[test]
fn site_settles_and_merge_detects_altered_or_missing_results() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    wait_for_shards(start_shards(directory, SCENARIO));
    let (exit_code, text) = merge_results(directory, &["results"]);
    assert!(exit_code == Some(0) && text.contains("closed=2 ") && text.contains("failed_nodes=0"), "{text}");

    let (exit_code, text) = merge_results(directory, &["results/0.shard.json.gz"]);
    assert!(exit_code == Some(0) && text.contains("missing=[1]") && text.contains("disrupted"), "{text}");
    // Shard 0 has the closing statements, which prove a quorum (bug 3161), and the emulator.
    assert!(text.contains("groups with a quorum: count=2 unclosed=0 "), "{text}");
    let (_, text) = merge_results(directory, &["results/1.shard.json.gz"]);
    assert!(text.contains("groups with a quorum: count=0 "), "{text}");

    let (exit_code, text) = merge_results(directory, &["results", "--partitioned", "1"]);
    assert!(exit_code == Some(0) && text.contains("undisrupted latency_ms: count=0 "), "{text}");
    assert!(text.contains("groups with a quorum: count=2 unclosed=0 "), "{text}");
    assert_eq!(merge_results(directory, &["results", "--partitioned", "2"]).0, Some(2));

    for (pointer, value, expected_exit_code, expected_text) in [
        ("/members/0/balance", json!(1), 1, "P1: its entries sum to 1,"),
        ("/members/0/audit/head/root", json!("00".repeat(32)), 1, "P2: its log differs"),
        ("/members/0/samples/0/1", json!(0), 1, "P2: transfer"),
        ("/members/0/audit/statement", json!("{}"), 1, "P1: its statement is invalid"),
        ("/summary/cpu_wait_ratio", json!(2), 0, "was the limit on shards [0"),
        ("/run/start_unix_s", json!(0), 2, "is from another run"),
    ] {
        let (exit_code, text) = merge_altered_result(directory, pointer, value);
        assert!(exit_code == Some(expected_exit_code) && text.contains(expected_text), "{pointer}: {text}");
    }
}

/// The shard is stopped from before the last transfers until its audit is due, while its nodes keep running.
#[test]
fn shard_that_reads_its_streams_late_reports_no_violation() {
    let directory = tempfile::tempdir().unwrap();
    // With five members per group, each shard has one of the founders.
    let scenario = SCENARIO.replace("members_min = 4\nmembers_mean = 4", "members_min = 5\nmembers_mean = 5");
    let shards = start_shards(directory.path(), &scenario);
    for (time_s, signal) in [(11, Signal::STOP), (30, Signal::CONT)] {
        sleep_until(&shards, time_s);
        kill_process(Pid::from_child(&shards.processes[1]), signal).unwrap();
    }
    wait_for_shards(shards);
    let (exit_code, text) = merge_results(directory.path(), &["results"]);
    assert!(exit_code == Some(0) && text.contains("closed=2 "), "{text}");
}

/// Bug 2504. Every node is stopped from before the load until 11 s after it.
#[test]
fn payments_that_are_acknowledged_after_the_submit_timeout_are_counted() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = SCENARIO
        .replace("drain_s = 8", "drain_s = 18\nstall_ratio = 0.5\npurchases_per_s = 5")
        .replace("second_group_ratio = 0.4", "transient_group_ratio = 0");
    let shards = start_shards(directory.path(), &scenario);
    sleep_until(&shards, 8);
    let nodes = Vec::from_iter(shards.processes.iter().flat_map(list_children));
    nodes.iter().for_each(|&pid| kill_process(pid, Signal::STOP).unwrap());
    sleep_until(&shards, 24);
    nodes.iter().for_each(|&pid| kill_process(pid, Signal::CONT).unwrap());
    wait_for_shards(shards);
    let (exit_code, text) = merge_results(directory.path(), &["results"]);
    assert!(exit_code == Some(0) && text.contains("vendors=1 "), "{text}");
    let report: Value = serde_json::from_reader(File::open(directory.path().join("report.json")).unwrap()).unwrap();
    for group in [&report["groups"][0], &report["groups"][1]] {
        let (counts, latency_ms) = (&group["counts"], &group["latency_ms"]);
        assert_eq!([&counts["submitted"], &counts["timed_out"], &latency_ms["count"]], [&counts["scheduled"]; 3]);
        assert!(latency_ms["p50"].as_f64() > Some(10_000.0), "{text}");
        assert_eq!(report["trace"]["groups"][group["index"].to_string()]["slow_count"], counts["scheduled"]);
    }
}

#[test]
fn stalls_settle_with_what_their_customers_saw_and_an_unfinished_purchase_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let scenario = SCENARIO
        .replace("group_count = 2", "group_count = 3\nstall_ratio = 0.7\nfour_till_ratio = 0.5\npurchases_per_s = 5");
    wait_for_shards(start_shards(
        directory,
        &scenario.replace("second_group_ratio = 0.4", "transient_group_ratio = 0"),
    ));
    let (exit_code, text) = merge_results(directory, &["results"]);
    let expected_texts = ["exit_status=0 closed=3 ", "vendors=2 ", "kitties=1", "failed_nodes=0", "unfinished=0 "];
    assert!(exit_code == Some(0) && expected_texts.iter().all(|expected| text.contains(expected)), "{text}");

    let result = read_result(directory);
    let customer = result["members"].as_array().unwrap().iter().position(|member| member["audit"].is_null()).unwrap();
    let report: Value = serde_json::from_reader(File::open(directory.join("report.json")).unwrap()).unwrap();
    // The timing report reads these by name.
    let counters = result["usage"]["node_counters"].to_string();
    for name in ["sync_time_us", "send_time_us", "link_sent_class_bytes_turn", "gossip_sent_repair_bytes", "cpu_s"] {
        assert!(counters.contains(&format!("\"{name}\"")), "{name}: {counters}");
    }
    assert!(
        ["Formation", "Load", "Closing"].iter().all(|phase| text.contains(&format!("{phase}: groups=3 "))),
        "{text}"
    );
    let is_staff = |member: &Value| {
        !member["audit"].is_null() && report["groups"][member["group"].as_u64().unwrap() as usize]["kind"] == "stall"
    };
    let staff = result["members"].as_array().unwrap().iter().position(is_staff).unwrap();
    for (pointer, value, expected_exit_code, expected_text) in [
        (format!("/members/{customer}/balance"), json!(-1), 1, "and its vendor is paid"),
        (format!("/members/{customer}/balance"), json!(-1), 1, "and its leftover is"),
        (format!("/members/{customer}/samples/0/1"), json!(999), 1, "P2: transfer"),
        (
            format!("/members/{customer}/unfinished_transfers"),
            json!([7]),
            0,
            "accepted and never final (not read): group",
        ),
        (format!("/members/{staff}/audit/export_error"), json!("x"), 1, "this till exported no statement: x"),
        (format!("/members/{staff}/audit"), Value::Null, 1, "this till exported no statement: its audit failed"),
        ("/customers/0/remaining".to_owned(), json!(1), 1, "and can spend 1"),
        ("/customers/0/files".to_owned(), json!(["{}"]), 1, "a file is refused"),
    ] {
        let (exit_code, text) = merge_altered_result(directory, &pointer, value);
        assert!(exit_code == Some(expected_exit_code) && text.contains(expected_text), "{pointer}: {text}");
    }
}

/// Bug 3162. Each shard has two of the four tills, and only one has the founder.
#[test]
fn stall_counts_as_closed_without_the_result_of_its_founder() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = SCENARIO
        .replace("group_count = 2", "group_count = 2\nstall_ratio = 0.5\nfour_till_ratio = 1\npurchases_per_s = 1")
        .replace("second_group_ratio = 0.4", "transient_group_ratio = 0");
    wait_for_shards(start_shards(directory.path(), &scenario));
    for path in ["results/0.shard.json.gz", "results/1.shard.json.gz"] {
        let (exit_code, text) = merge_results(directory.path(), &[path]);
        let stalls = text.lines().find(|line| line.contains("stall groups: count=1 "));
        assert!(exit_code == Some(0) && stalls.is_some_and(|line| line.contains(" closed=1 ")), "{path}: {text}");
    }
}

/// Bug 3500. No frame arrives, so no purchase is signed.
#[test]
fn unfinished_purchase_is_reported_with_its_last_state() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = SCENARIO
        .replace("group_count = 2", "group_count = 2\nstall_ratio = 0.5\nfour_till_ratio = 0\npurchases_per_s = 2")
        .replace("second_group_ratio = 0.4", "transient_group_ratio = 0\novertime_s = 1")
        .replace("loss = 0.05", "loss = 1");
    wait_for_shards(start_shards(directory.path(), &scenario));
    let (exit_code, text) = merge_results(directory.path(), &["results"]);
    assert!(exit_code == Some(0) && text.contains("accepted and never final (Pending, no reason): group"), "{text}");
}
