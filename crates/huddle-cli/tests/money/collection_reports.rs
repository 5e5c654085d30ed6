//! `collect` reports only what its run heard, and ends.

use serde_json::Value;

use crate::common::wait_until;
use crate::operator_files::{Festival, get_error_message};

#[tokio::test]
async fn stall_that_has_not_answered_this_block_list_is_reported() {
    let mut festival = Festival::start().await;
    let (operator, network) = (&festival.operator, &festival.network);
    let other = operator.open_stall(network, "Beer", "Bea").await;
    operator.run_collector(network, "").await.expect_json(0);
    festival.issue_block("").await;
    operator.run_text("issuer block-list --key issuer.key --output blocks.bin").await;
    festival.till.process.kill().await.unwrap();
    let find_count = |summary: &Value, name: &str| {
        summary["stalls"].as_array().unwrap().iter().find(|row| row["name"] == name).unwrap()["missing_blocks"].clone()
    };
    let summary = operator.run_collector(network, "--blocks blocks.bin").await.expect_json(0);
    assert_eq!(summary["stalls_without_list"].as_array().unwrap().len(), 1);
    assert_eq!([find_count(&summary, "Bar"), find_count(&summary, "Beer")], [Value::Null, 0.into()]);

    // A walk of several runs delivers one list to all stalls.
    operator.run_collector(network, "").await.expect_json(0);
    drop(other);
    let _till = network.start_phone("Till").await;
    let summary = operator.run_collector(network, "--blocks blocks.bin").await.expect_json(0);
    assert_eq!([find_count(&summary, "Bar"), find_count(&summary, "Beer")], [0, 0]);
}

#[tokio::test]
async fn neither_a_stalls_name_nor_a_damaged_register_stops_a_collection() {
    let festival = Festival::start().await;
    let (operator, network) = (&festival.operator, &festival.network);
    let _other = operator.open_stall(network, "Cr\u{fffd}pes", "Bea").await;
    assert_eq!(operator.run_collector(network, "").await.expect_json(0)["seen_count"], 2);
    operator.write_file("statements/collected.csv", "notes");
    assert_eq!(operator.run_collector(network, "").await.expect_json(3)["seen_count"], 2);
    let paths = operator.get_path("statements").read_dir().unwrap().map(|entry| entry.unwrap().path());
    assert_eq!(paths.filter(|path| std::fs::read(path).unwrap() == b"notes").count(), 1);
}

#[tokio::test]
async fn collector_whose_secret_does_not_fit_its_grant_is_refused() {
    let festival = Festival::start().await;
    let text = festival.operator.run_text("issuer collector --key issuer.key").await;
    let identity = huddle_types::CollectorIdentity { seed: huddle_types::KeySeed([1; 32]), ..text.parse().unwrap() };
    let line =
        format!("collect {identity} --transport {} --output statements --json", festival.network.get_transport());
    get_error_message(festival.operator.run_command(line).await, "invalid_argument");
}

/// The directory's lock delays the first statement, as the verification of a large one does.
#[tokio::test]
async fn time_spent_on_one_statement_does_not_count_as_idle() {
    let festival = Festival::start().await;
    let operator = &festival.operator;
    festival.till.run_line("stall reopen").await;
    let lock = std::fs::File::create(operator.get_path("statements/.huddle-output.lock")).unwrap();
    rustix::fs::flock(&lock, rustix::fs::FlockOperation::LockExclusive).unwrap();
    let inode = format!(":{} ", std::os::unix::fs::MetadataExt::ino(&lock.metadata().unwrap()));
    let release_lock = async {
        let is_waiter = |line: &str| line.contains("->") && line.contains(&inode);
        wait_until(async || std::fs::read_to_string("/proc/locks").unwrap().lines().any(is_waiter)).await;
        tokio::time::sleep(std::time::Duration::from_secs(11)).await;
        drop(lock);
    };
    let (output, ()) = tokio::join!(operator.run_collector(&festival.network, ""), release_lock);
    assert_eq!(output.expect_json(0)["seen_count"], 2);
}

#[tokio::test]
async fn standbys_answer_does_not_show_that_the_till_holds_a_bulk_list() {
    let mut festival = Festival::start().await;
    let (operator, network) = (&festival.operator, &festival.network);
    let sam = network.start_phone("Sam").await;
    sam.run_line(format!("join {} --name Sam", festival.till.run_text(&["invite"]).await)).await;
    festival.till.process.kill().await.unwrap();
    operator.run_text("issuer block-list --key issuer.key --output blocks.bin --add tickets.csv").await;
    let summary = operator.run_collector(network, "--blocks blocks.bin").await.expect_json(3);
    assert_eq!((&summary["seen_count"], &summary["stalls"][0]["missing_blocks"]), (&1.into(), &Value::Null));
    drop(sam);
    let _till = network.start_phone("Till").await;
    operator.run_collector(network, "--blocks blocks.bin").await.expect_json(0);
}

/// Bug 2931.
#[tokio::test]
async fn voter_that_is_declared_lost_need_not_hold_a_bulk_list() {
    let mut festival = Festival::start().await;
    let (operator, network) = (&festival.operator, &festival.network);
    let sam = network.start_phone("Sam").await;
    sam.run_line(format!("join {} --name Sam", festival.till.run_text(&["invite"]).await)).await;
    let option = format!("--lost-device {}", festival.till.run_line("status").await["key"].as_str().unwrap());
    festival.till.process.kill().await.unwrap();
    operator.run_text("issuer block-list --key issuer.key --output blocks.bin --add tickets.csv").await;
    let summary = operator.run_collector(network, "--blocks blocks.bin").await.expect_json(3);
    assert!(summary["problems"][0].as_str().unwrap().contains(&option), "{summary}");
    operator.run_collector(network, &format!("--blocks blocks.bin {option}")).await.expect_json(0);
}

/// Bug 3332.
#[tokio::test]
async fn stall_whose_till_is_declared_lost_need_not_order_a_block() {
    let mut festival = Festival::start().await;
    let (operator, network, sam) = (&festival.operator, &festival.network, festival.network.start_phone("Sam").await);
    sam.run_line(format!("join {} --name Sam", festival.till.run_text(&["invite"]).await)).await;
    let till_key = festival.till.run_line("status").await["key"].take();
    festival.till.process.kill().await.unwrap();
    operator.run_text(format!("issuer block {} --key issuer.key", festival.ticket["ticket_key"])).await;
    operator.run_text("issuer block-list --key issuer.key --output blocks.bin").await;
    let (option, key) = ("--blocks blocks.bin", till_key.as_str().unwrap());
    assert!(operator.run_collector(network, option).await.expect_json(3)["problems"][0].to_string().contains(key));
    operator.run_collector(network, &format!("{option} --lost-device {key}")).await.expect_json(0);
}

/// Bug 3623.
#[tokio::test]
async fn each_standby_of_a_lost_till_must_hold_a_block() {
    check_delivery_to_standbys(false).await;
}

/// Bug 3820.
#[tokio::test]
async fn each_standby_of_a_lost_till_must_hold_a_bulk_list() {
    check_delivery_to_standbys(true).await;
}

async fn check_delivery_to_standbys(is_bulk: bool) {
    let mut festival = Festival::start().await;
    let (operator, network) = (&festival.operator, &festival.network);
    let [mut sam, mut sue] = [network.start_phone("Sam").await, network.start_phone("Sue").await];
    for (phone, name) in [(&sam, "Sam"), (&sue, "Sue")] {
        phone.run_line(format!("join {} --name {name}", festival.till.run_text(&["invite"]).await)).await;
    }
    let [till_key, sam_key] =
        [festival.till.run_line("status").await["key"].take(), sam.run_line("status").await["key"].take()];
    festival.till.process.kill().await.unwrap();
    sam.process.kill().await.unwrap();
    if !is_bulk {
        operator.run_text(format!("issuer block {} --key issuer.key", festival.ticket["ticket_key"])).await;
    }
    let option = if is_bulk { " --add tickets.csv" } else { "" };
    operator.run_text(format!("issuer block-list --key issuer.key --output blocks.bin{option}")).await;
    let options = format!("--blocks blocks.bin --lost-device {}", till_key.as_str().unwrap());
    let problems = operator.run_collector(network, &options).await.expect_json(3)["problems"].to_string();
    assert!(problems.contains(sam_key.as_str().unwrap()), "{problems}");
    sue.process.kill().await.unwrap();
    let _sam = network.start_phone("Sam").await;
    operator.run_collector(network, &options).await.expect_json(0);
}
