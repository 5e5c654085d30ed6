//! Cancelling a join, retiring a device, and exporting and deleting a group.

mod common;

use common::{Network, Phone};
use huddle_engine::Phase;

fn count_group_files(phone: &Phone) -> usize {
    phone.data_directory.join("groups").read_dir().unwrap().count()
}

#[tokio::test]
async fn leave_cancels_a_join_that_the_group_has_not_answered() {
    let network = Network::start().await;
    let [mut ann] = network.form_group(["Ann"]).await;
    let invite = ann.run_text(&["invite"]).await;
    ann.process.kill().await.unwrap();
    let mut ben = network.start_phone("Ben").await;
    ben.run_text(&["join", &invite, "--no-wait"]).await;
    assert!(ben.run_text(&["leave"]).await.starts_with("Cancelled the join of \"Camp\"."));
    ben.run_text(&["delete"]).await;
    assert_eq!(count_group_files(&ben), 0);

    ben.run_text(&["join", &invite, "--no-wait"]).await;
    ben.run_text(&["leave"]).await;
    ben.process.kill().await.unwrap();
    let (ann, ben) = (network.start_phone("Ann").await, network.start_phone("Ben").await);
    assert_eq!(ben.run_json(&["status"]).await["phase"], "join_withdrawn");
    ann.run_json(&["deposit", "1"]).await;
    assert_eq!(ann.run_json(&["members"]).await.as_array().unwrap().len(), 1);

    ben.run_text(&["join", &invite, "--name", "Ben"]).await;
    ben.wait_for_status(|status| status.phase == Phase::Voting).await;
    ann.run_json(&["pay", "Ben", "1"]).await;
}

#[tokio::test]
async fn retired_device_halts_and_its_member_votes_on_the_new_device() {
    let network = Network::start().await;
    let [ann, _ben, _cleo, mut dev] = network.form_group(["Ann", "Ben", "Cleo", "Dev"]).await;
    assert!(!dev.run_text(&["retire-device"]).await.contains("Not moved"));
    let status = dev.run_json(&["status"]).await;
    assert!(status["phase"] == "halted" && status["fault"]["code"] == "device_retired", "{status}");
    dev.expect_error(&["pay", "Ann", "1"], "halted").await;
    ann.run_text(&["pay", "Dev", "5"]).await;
    dev.process.kill().await.unwrap();

    std::fs::rename(&dev.data_directory, network.directory.path().join("Replacement")).unwrap();
    let replacement = network.start_phone("Replacement").await;
    replacement.wait_for_status(|status| status.phase == Phase::Voting).await;
    replacement.run_text(&["pay", "Ann", "2"]).await;
    replacement.wait_for_balance(300).await;
}

#[tokio::test]
async fn restarted_voter_vouches_for_a_member_on_a_new_device_after_confirm_device() {
    let network = Network::start().await;
    let [mut ann, mut ben] = network.form_group(["Ann", "Ben"]).await;
    ann.run_text(&["pay", "Ben", "5"]).await;
    ann.process.kill().await.unwrap();
    ben.process.kill().await.unwrap();
    std::fs::rename(&ben.data_directory, network.directory.path().join("Replacement")).unwrap();
    let (ann, replacement) = (network.start_phone("Ann").await, network.start_phone("Replacement").await);
    ann.wait_for_streamed_status(|status| {
        status.store_notice.as_ref().is_some_and(|each| each.code == "device_unconfirmed")
    })
    .await;
    ann.run_text(&["confirm-device"]).await;
    ann.run_text(&["pay", "Ben", "2"]).await;
    replacement.wait_for_balance(700).await;
}

#[tokio::test]
async fn retire_device_keeps_a_group_of_which_it_is_the_only_voter() {
    let network = Network::start().await;
    let [ann] = network.form_group(["Ann"]).await;
    let text = ann.run_text(&["retire-device"]).await;
    let group_id = ann.run_json(&["status"]).await["group_id"].as_str().unwrap().to_owned();
    assert!(text.contains("Not moved") && text.contains(&group_id), "bug 3704: {text}");
    ann.run_text(&["deposit", "5"]).await;
    ann.wait_for_balance(10_500).await;
}

#[tokio::test]
async fn export_with_json_prints_one_line() {
    let network = Network::start().await;
    let [ann] = network.form_group(["Ann"]).await;
    for amount in ["5", "6"] {
        ann.run_text(&["deposit", amount]).await;
    }
    let printed = ann.run_command(&["export", "--json"]).await;
    assert_eq!(printed.stdout.lines().count(), 1, "{}", printed.stdout);
    let path = network.directory.path().join("history.json");
    let saved = ann.run_command(&["export", "--json", "--output", path.to_str().unwrap()]).await;
    assert_eq!(saved.stdout.lines().count(), 1, "{}", saved.stdout);
    assert_eq!(saved.expect_json(0), serde_json::json!({ "path": path, "is_current": true }));
    assert_eq!(std::fs::read_to_string(&path).unwrap(), printed.stdout);
    assert_eq!(printed.expect_json(0).as_array().unwrap().last().unwrap()["amount"], 600);
}

#[tokio::test]
async fn export_of_an_empty_or_outdated_store_replaces_no_longer_file() {
    let network = Network::start().await;
    let [mut ann, mut ben] = network.form_group(["Ann", "Ben"]).await;
    let (invite, path) = (ann.run_text(&["invite"]).await, network.directory.path().join("history.csv"));
    let arguments = ["export", "--format", "csv", "--output", path.to_str().unwrap()];
    ann.run_text(&[&arguments[..], &["--all"]].concat()).await;
    let expected = std::fs::read(&path).unwrap();
    common::wait_until(async || ben.run_json(&["status"]).await["missing_entry_count"] == 0).await;
    ann.process.kill().await.unwrap();
    ben.process.kill().await.unwrap();

    let (ben, cy) = (network.start_phone("Ben").await, network.start_phone("Cy").await);
    cy.run_text(&["join", &invite, "--no-wait"]).await;
    cy.expect_error(&arguments, "not_caught_up").await;
    ben.expect_error(&arguments, "file_exists").await;
    assert_eq!(std::fs::read(&path).unwrap(), expected);
    assert!(ben.run_command(&["export"]).await.stderr.contains("NOT CURRENT"));
    assert!(cy.run_text(&["history"]).await.contains("NOT CURRENT"));
}

#[tokio::test]
async fn saved_statement_is_replaced_only_by_a_later_one_of_its_group() {
    let mut network = Network::start().await;
    let [mut ann] = network.form_group(["Ann"]).await;
    let group_id = ann.run_json(&["status"]).await["group_id"].as_str().unwrap().to_owned();
    let store_path = ann.data_directory.join(format!("groups/{group_id}.redb"));
    let path = network.directory.path().join("statement.json");
    let arguments = ["statement", "--output", path.to_str().unwrap()];
    ann.run_text(&arguments).await;
    ann.process.kill().await.unwrap();
    let backup = std::fs::read(&store_path).unwrap();

    let mut ann = network.start_phone("Ann").await;
    ann.run_json(&["dissolve"]).await;
    ann.wait_for_status(|status| status.phase == Phase::Dissolved).await;
    assert_eq!(ann.run_json(&arguments).await["is_closed"], true);
    ann.run_text(&arguments).await;
    let expected = std::fs::read(&path).unwrap();
    ann.expect_error(&["receipt", "0", "--output", arguments[2]], "file_exists").await;
    ann.process.kill().await.unwrap();

    std::fs::write(&store_path, backup).unwrap();
    // The first radio can still deliver the killed node's frames, from which the restored one would learn of the dissolution.
    let empty_network = Network::start().await;
    network.direct_transport = Some(empty_network.get_transport());
    network.start_phone("Ann").await.expect_error(&arguments, "file_exists").await;
    let [ben] = network.form_group(["Ben"]).await;
    ben.run_json(&["dissolve"]).await;
    ben.expect_error(&arguments, "file_exists").await;
    assert_eq!(std::fs::read(&path).unwrap(), expected);
}

#[tokio::test]
async fn saved_receipt_is_kept_unless_its_replacement_proves_as_much() {
    let network = Network::start().await;
    let ([ann], [ben]) = (network.form_group(["Ann"]).await, network.form_group(["Ben"]).await);
    let position = ann.run_json(&["deposit", "5"]).await["position"].to_string();
    ben.run_text(&["deposit", "5"]).await;
    let path = network.directory.path().join("receipt.json");
    let path = path.to_str().unwrap();
    let arguments = ["receipt", &position, "--output", path];
    let parties_only_arguments = [&arguments[..], &["--parties-only"]].concat();
    ann.run_text(&parties_only_arguments).await;
    ann.run_text(&arguments).await;
    ann.run_text(&["deposit", "6"]).await;
    ann.run_text(&arguments).await;

    let expected = std::fs::read(path).unwrap();
    for command in ["statement", "export"] {
        ann.expect_error(&[command, "--output", path], "file_exists").await;
    }
    assert_eq!(std::fs::read(path).unwrap(), expected);
    for (phone, arguments) in
        [(&ann, &parties_only_arguments[..]), (&ben, &arguments), (&ben, &["receipt", "0", "--output", path])]
    {
        let expected = std::fs::read(path).unwrap();
        let text = phone.run_text(arguments).await;
        let copy_path = text.split_once("is now ").expect(&text).1.trim_end().trim_end_matches('.');
        assert_eq!(std::fs::read(copy_path).unwrap(), expected);
        assert_ne!(std::fs::read(path).unwrap(), expected);
    }
}

#[tokio::test]
async fn only_a_finished_group_is_deleted_and_only_with_consent() {
    let network = Network::start().await;
    let [mut ann] = network.form_group(["Ann"]).await;
    ann.expect_error(&["delete", "--discard-records"], "group_active").await;
    ann.run_json(&["dissolve"]).await;
    ann.wait_for_status(|status| status.phase == Phase::Dissolved).await;
    assert!(ann.expect_error(&["delete"], "group_has_records").await.contains("--discard-records"));
    assert_eq!(ann.run_json(&["balance"]).await["final"], 10_000);

    ann.run_json(&["delete", "--discard-records"]).await;
    ann.expect_error(&["balance"], "unknown_group").await;
    assert_eq!(count_group_files(&ann), 0);
    ann.process.kill().await.unwrap();
    network.start_phone("Ann").await.expect_error(&["balance"], "unknown_group").await;
}

#[tokio::test]
async fn group_whose_store_is_damaged_is_deleted_by_its_id() {
    let network = Network::start().await;
    let [mut ann] = network.form_group(["Ann"]).await;
    let group_id = ann.run_json(&["status"]).await["group_id"].as_str().unwrap().to_owned();
    ann.process.kill().await.unwrap();
    std::fs::write(ann.data_directory.join(format!("groups/{group_id}.redb")), "damaged").unwrap();
    let ann = network.start_phone("Ann").await;
    ann.run_json(&["delete", "--discard-records", "--group", &group_id]).await;
    assert_eq!(count_group_files(&ann), 0);
}

#[tokio::test]
async fn a_leaver_that_the_quorum_needs_keeps_its_store() {
    let network = Network::start().await;
    let [ann, ben, _cy, di] = network.form_group(["Ann", "Ben", "Cy", "Di"]).await;
    drop(di);
    ben.run_text(&["leave", "--no-wait"]).await;
    ann.run_json(&["pay", "Cy", "1"]).await;
    let leave_group = async || ben.run_command(&["leave", "--timeout", "1"]).await.expect_text(4);
    common::wait_until(async || leave_group().await.contains("keeps voting")).await;
    ben.expect_error(&["delete", "--discard-records"], "group_active").await;
}

#[tokio::test]
async fn group_is_deleted_directly_after_its_dissolution() {
    let network = Network::start().await;
    let [ann, _ben, _cy, _di] = network.form_group(["Ann", "Ben", "Cy", "Di"]).await;
    ann.run_json(&["dissolve"]).await;
    ann.run_json(&["delete", "--discard-records"]).await;
    assert_eq!(count_group_files(&ann), 0);
}

#[tokio::test]
async fn unconfirmed_copy_is_deleted_only_with_discard_last_copy() {
    let network = Network::start().await;
    let [ann, ben] = network.form_group(["Ann", "Ben"]).await;
    drop(ben);
    ann.run_text(&["leave", "--no-wait"]).await;
    ann.wait_for_status(|status| status.needed_voter_count > 0 && status.has_unconfirmed_copy).await;
    assert!(ann.run_text(&["status"]).await.contains("may lack entries that only this device holds"));
    let message = ann.expect_error(&["delete", "--discard-records"], "unconfirmed_copy").await;
    assert!(message.contains("--discard-last-copy") && message.contains("also lose its vote"), "{message}");
    ann.run_json(&["delete", "--discard-last-copy"]).await;
    assert_eq!(count_group_files(&ann), 0);
}

#[tokio::test]
async fn oldest_member_of_a_dissolved_group_keeps_its_copy_for_an_absent_one() {
    let network = Network::start().await;
    let [ann, ben, cy, mut di] = network.form_group(["Ann", "Ben", "Cy", "Di"]).await;
    di.process.kill().await.unwrap();
    ann.run_json(&["dissolve"]).await;
    ann.expect_error(&["delete", "--discard-records"], "unconfirmed_copy").await;
    let di = network.start_phone("Di").await;
    for phone in [&ben, &cy, &di] {
        let is_confirmed = async || {
            let status = phone.run_json(&["status"]).await;
            status["phase"] == "dissolved"
                && status["missing_entry_count"] == 0
                && status["has_unconfirmed_copy"] == false
        };
        common::wait_until(is_confirmed).await;
    }
    ann.run_json(&["delete", "--discard-records"]).await;
}
