//! The commands, from founding a group to leaving it.

mod common;

use common::{CommandOutput, Network, build_command};
use huddle_engine::Phase;
use serde_json::json;

#[tokio::test]
async fn payment_is_final_at_both_ends_and_a_retry_pays_once() {
    let network = Network::start().await;
    let [ann, ben] = network.form_group(["Ann", "Ben"]).await;
    let payment = ann.run_json(&["pay", "ben", "12,50", "--memo", "Tacos", "--id", "lunch"]).await;
    assert_eq!(payment["state"], "applied");
    assert_eq!(ann.run_json(&["pay", "Ben", "12.50", "--memo", "Tacos", "--id", "lunch"]).await, payment);
    ann.expect_error(&["pay", "Ben", "13", "--id", "lunch"], "submission_id_conflict").await;

    ben.wait_for_balance(1250).await;
    for phone in [&ann, &ben] {
        let entry = &phone.run_json(&["history", "--limit", "1"]).await["entries"][0];
        assert_eq!((&entry["position"], &entry["amount"]), (&payment["position"], &json!(1250)));
    }
    let expected_balance =
        json!({ "final": 8750, "pending_outgoing": 0, "spendable": 8750, "is_current": true, "is_refreshing": false });
    assert_eq!(ann.run_json(&["balance"]).await, expected_balance);
    for (command, expected_text) in [
        ("history", "Tacos"),
        ("balance", "12.50 EUR"),
        ("members", "87.50 EUR"),
        ("status", "the quorum is 2"),
        ("groups", "Camp"),
        ("proofs", "no member"),
    ] {
        let text = ben.run_text(&[command]).await;
        assert!(text.contains(expected_text), "{command} printed {text}");
    }
}

#[tokio::test]
async fn overdraft_is_rejected_with_exit_status_3() {
    let network = Network::start().await;
    let [ann, _ben] = network.form_group(["Ann", "Ben"]).await;
    let text = ann.run_command(&["pay", "Ben", "100.01"]).await.expect_text(3);
    assert!(text.starts_with("Rejected") && text.contains("exceeds the payer's balance"), "{text}");
    assert_eq!(ann.run_json(&["balance"]).await["spendable"], 10_000);
}

#[tokio::test]
async fn payment_without_a_quorum_stays_pending_across_a_restart_and_then_completes() {
    let network = Network::start().await;
    let [mut ann, mut ben] = network.form_group(["Ann", "Ben"]).await;
    ben.process.kill().await.unwrap();
    let text = ann.run_command(&["pay", "Ben", "30", "--id", "ride", "--timeout", "1"]).await.expect_text(4);
    assert!(text.starts_with("Pending, not final"), "{text}");
    let balance = ann.run_json(&["balance"]).await;
    assert_eq!((&balance["final"], &balance["spendable"]), (&json!(10_000), &json!(7000)));
    ann.wait_for_streamed_status(|status| status.needed_voter_count == 1).await;
    let text = ann.run_text(&["pending"]).await;
    assert!(text.contains("30.00 EUR to Ben") && text.contains("1 more member needed. Missing: Ben"), "{text}");

    ann.process.kill().await.unwrap();
    ann.expect_error(&["balance"], "node_not_running").await;
    let (ann, ben) = (network.start_phone("Ann").await, network.start_phone("Ben").await);
    assert_eq!(ann.run_json(&["wait", "ride"]).await["state"], "applied");
    ben.wait_for_balance(3000).await;
}

#[tokio::test]
async fn member_sleeps_is_paid_wakes_and_leaves() {
    let network = Network::start().await;
    let phones = network.form_group(["Ann", "Ben", "Cleo", "Dev", "Eva"]).await;
    let [ann, .., eva] = &phones;
    assert_eq!(eva.run_json(&["sleep"]).await["phase"], "asleep");
    ann.wait_for_status(|status| status.voter_count == 4).await;
    let retention = phones[1].run_command(&["sleep"]).await.expect_text(4);
    assert!(retention.contains("still a voter") && retention.contains("below 4 voters"), "{retention}");
    phones[1].run_json(&["wake"]).await;
    ann.run_json(&["pay", "Eva", "7"]).await;
    eva.run_json(&["wake"]).await;
    assert_eq!(eva.run_json(&["balance"]).await["final"], 700);
    eva.wait_for_status(|status| status.phase == Phase::Voting).await;

    assert_eq!(eva.run_json(&["leave"]).await["phase"], "left");
    eva.expect_error(&["pay", "Ann", "1"], "not_member").await;
    common::wait_until(async || ann.run_text(&["history", "--all"]).await.contains("leave")).await;
}

#[tokio::test]
async fn newly_admitted_voter_is_not_reported_missing() {
    let network = Network::start().await;
    let [ann, _ben] = network.form_group(["Ann", "Ben"]).await;
    assert_eq!(ann.run_json(&["status"]).await["missing_voters"], json!([]));
}

#[tokio::test]
async fn only_a_host_invites() {
    let network = Network::start().await;
    let [ann, ben] = network.form_group(["Ann", "Ben"]).await;
    ben.expect_error(&["invite"], "permission_denied").await;
    ann.run_json(&["appoint-host", "Ben"]).await;
    common::wait_until(async || ben.run_command(&["invite", "--qr"]).await.stdout.contains('█')).await;
}

#[tokio::test]
async fn node_in_two_groups_requires_a_selector() {
    let network = Network::start().await;
    let [ann] = network.form_group(["Ann"]).await;
    let ride = ann.run_json(&["create", "Ride", "--currency", "JPY"]).await;
    ann.expect_error(&["deposit", "5"], "ambiguous_group").await;
    ann.expect_error(&["balance", "--group", "Stall"], "unknown_group").await;
    ann.run_json(&["deposit", "5", "--group", &ride["group_id"].as_str().unwrap()[..8]]).await;
    assert!(ann.run_text(&["balance", "--group", "ride"]).await.contains(" 5 JPY"));
    assert_eq!(ann.run_json(&["balance", "--group", "Camp"]).await["final"], 10_000);
}

#[tokio::test]
async fn names_that_look_alike_select_nobody() {
    let network = Network::start().await;
    let [ann, _, _, _] = &network.form_group(["Ann", "Zoe\u{308}", "Zo\u{eb}", "\u{410}nn"]).await;
    ann.expect_error(&["pay", "Zo\u{eb}", "1"], "ambiguous_account").await;
    ann.expect_error(&["deposit", "1", "--to", "Ann"], "ambiguous_account").await;
    ann.expect_error(&["pay", "Z\u{43e}\u{eb}", "1"], "unknown_account").await;
    assert!(ann.expect_error(&["create", " "], "invalid_argument").await.contains("blank"));
    assert_eq!(ann.run_json(&["balance"]).await["final"], 10_000);
}

#[tokio::test]
async fn completion_script_lists_the_options() {
    let script = CommandOutput::capture(&mut build_command(&["completions", "bash"])).await.expect_text(0);
    assert!(script.contains("--credit-limit"));
}
