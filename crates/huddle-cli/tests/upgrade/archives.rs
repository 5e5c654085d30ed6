//! What users do after the upgrade: they export and delete archives, and continue in new groups with their tickets.

use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::common::{Phone, wait_until};
use crate::{Fixture, RELEASES, get_payout};

async fn list_remaining_values(phone: &Phone) -> Vec<u64> {
    let tickets = phone.run_json(&["ticket", "list"]).await;
    tickets.as_array().unwrap().iter().map(|ticket| ticket["remaining"].as_u64().unwrap()).collect()
}

async fn list_group_ids(phone: &Phone) -> Vec<String> {
    let list = phone.run_json(&["groups"]).await;
    list["groups"].as_array().unwrap().iter().map(|group| group["group_id"].as_str().unwrap().to_owned()).collect()
}

async fn create_stall_code(till: &Phone) -> String {
    till.run_text(&["invite", "--stall"]).await.trim().to_owned()
}

#[tokio::test]
async fn kitty_refuses_every_change_and_keeps_its_pending_payment_with_a_quorum_in_range() {
    for release in RELEASES {
        let fixture = Fixture::unpack(&[release]).await;
        let mut phones = Vec::new();
        for name in ["Ann", "Ben", "Cleo", "Dev", "Fay", "Newcomer"] {
            phones.push(fixture.0.start_phone(name).await);
        }
        let [ann, ben, _, dev, fay, newcomer] = &phones[..] else { unreachable!() };
        let changes: [&[&str]; 10] = [
            &["pay", "Ben", "1"],
            &["pay", "Nobody", "1"],
            &["split", "9"],
            &["deposit", "1"],
            &["appoint-host", "Ben"],
            &["invite"],
            &["dissolve"],
            &["leave"],
            &["sleep"],
            &["wake"],
        ];
        for arguments in changes {
            ann.expect_error(arguments, "group_archived").await;
        }
        let position = dev.run_json(&["requests"]).await[0]["position"].to_string();
        dev.expect_error(&["pay-request", &position], "group_archived").await;
        for phone in [fay, newcomer] {
            phone.expect_error(&["join", &fixture.read_text("invite.txt"), "--name", "New"], "group_archived").await;
        }
        assert_eq!(list_group_ids(newcomer).await, [""; 0]);

        let started_at = Instant::now();
        for arguments in [&["wait", "pending"][..], &["pay", "Ann", "4", "--id", "pending"]] {
            let output = ben.run_command(&[arguments, &["--timeout", "80", "--json"]].concat()).await;
            assert_eq!(output.expect_json(4)["state"], "pending", "{release}");
        }
        assert!(ann.run_text(&["statement", "--timeout", "80"]).await.starts_with("NOT CLOSED"));
        assert!(started_at.elapsed() < Duration::from_secs(80), "a command waited for the archive");
    }
}

#[tokio::test]
async fn new_group_is_selected_by_default_and_by_the_name_of_an_archive() {
    let fixture = Fixture::unpack(&["v4.1"]).await;
    let ann = fixture.0.start_phone("Ann").await;
    let archive_id = list_group_ids(&ann).await.remove(0);
    let group_id = ann.run_json(&["create", "Camp", "--name", "Ann"]).await["group_id"].take();
    for selection in [&[][..], &["--group", "Camp"]] {
        assert_eq!(ann.run_json(&[&["status"], selection].concat()).await["group_id"], group_id);
    }
    assert_eq!(ann.run_json(&["status", "--group", &archive_id[..8]]).await["phase"], "archived");

    ann.run_json(&["dissolve"]).await;
    wait_until(async || ann.run_json(&["status"]).await["phase"] == "dissolved").await;
    assert_eq!(ann.run_json(&["statement"]).await["is_closed"], true);
    for selection in [&[][..], &["--group", "Camp"]] {
        ann.expect_error(&[&["delete", "--discard-records"], selection].concat(), "ambiguous_group").await;
    }
}

#[tokio::test]
async fn repeated_command_does_not_pay_again_in_the_group_that_follows_an_archive() {
    let fixture = Fixture::unpack(&["v4.1"]).await;
    let (ann, ben) = (fixture.0.start_phone("Ann").await, fixture.0.start_phone("Ben").await);
    ann.run_json(&["create", "Camp", "--name", "Ann", "--credit-limit", "40"]).await;
    ben.run_json(&["join", &ann.run_text(&["invite"]).await, "--name", "Ben"]).await;
    ben.expect_error(&["pay", "Ann", "4", "--id", "pending"], "ambiguous_group").await;
    ben.run_json(&["pay", "Ann", "1"]).await;
    ann.wait_for_selected_balance(100).await;
}

#[tokio::test]
async fn archive_is_deleted_only_with_consent_and_tickets_keep_their_value() {
    let fixture = Fixture::unpack(&["v4.1"]).await;
    // A voter, a leaver, a till, customers with refunded and pending purchases, and a join that was never answered.
    for name in ["Ben", "Fay", "Vic", "Cat", "Pia", "Eli", "Nia"] {
        let mut phone = fixture.0.start_phone(name).await;
        let expected_values = list_remaining_values(&phone).await;
        for group_id in list_group_ids(&phone).await {
            let status = phone.run_json(&["status", "--group", &group_id]).await;
            if status["log_head"]["length"] != 0 || status["pending_count"] != 0 {
                assert_eq!(phone.run_command(&["delete", "--group", &group_id]).await.exit_code, 1, "{name}");
            }
            phone.run_json(&["delete", "--group", &group_id, "--discard-records", "--discard-last-copy"]).await;
        }
        phone.process.kill().await.unwrap();
        let phone = fixture.0.start_phone(name).await;
        assert_eq!((list_group_ids(&phone).await, list_remaining_values(&phone).await), (vec![], expected_values));
    }
}

#[tokio::test]
async fn tickets_of_every_release_pay_at_a_new_stall_and_settle_with_the_archives() {
    for release in RELEASES {
        let fixture = Fixture::unpack(&[release]).await;
        let (tia, ada) = (fixture.0.start_phone("Tia").await, fixture.0.start_phone("Ada").await);
        ada.expect_error(&["buy", &fixture.read_text("code.txt"), "1"], "group_archived").await;
        ada.expect_error(&["top-up", &fixture.read_text("top-up.txt")], "group_archived").await;
        fixture.save_statement(&tia).await;

        let arguments = ["create", "TiaStall", "--name", "Tia", "--issuer", &fixture.read_text("issuer.txt")];
        let group_id = tia.run_json(&arguments).await["group_id"].take();
        let stalls = format!("{}\n{}", fixture.read_text("stalls.csv"), group_id.as_str().unwrap());
        std::fs::write(fixture.0.directory.path().join("stalls.csv"), stalls).unwrap();
        // A ticket file of release 0.1.0 has no counter, so only its user can tell it from a backup.
        assert_eq!(ada.run_json(&["ticket", "list"]).await[0]["is_unconfirmed"], release == "v2");
        if release == "v2" {
            ada.run_json(&["confirm-upgrade"]).await;
        }
        let value_before: u64 = list_remaining_values(&ada).await.iter().sum();
        ada.run_json(&["buy", &create_stall_code(&tia).await, "9"]).await;
        assert_eq!(list_remaining_values(&ada).await.iter().sum::<u64>(), value_before - 900, "{release}");
        tia.wait_for_selected_balance(900).await;
        tia.run_json(&["dissolve"]).await;
        fixture.run_json("statement --data-dir Tia --output statements/new.json").await;
        assert_eq!(get_payout(&fixture.settle_statements().await, "Tia"), 1600 + 900, "{release}");
    }
}

/// Sam's stall replaced Vic's, which had blocked Dan's ticket. Pia's purchase at Sam's stall is signed and pending.
#[tokio::test]
async fn vendor_continues_after_its_archived_stalls_with_their_blocks_and_takings() {
    for is_reopened in [false, true] {
        let fixture = Fixture::unpack(&["v4.1"]).await;
        let mut phones = Vec::new();
        for name in ["Sam", "Cat", "Pia", "Thief"] {
            phones.push(fixture.0.start_phone(name).await);
        }
        let [sam, cat, pia, thief] = &phones[..] else { unreachable!() };
        sam.expect_error(&["stall", "price", "1"], "group_archived").await;
        let vendor = fixture.find_cell("market/vendors.csv", 0, "huddle-vendor:");
        let arguments = if is_reopened { &["stall", "reopen"][..] } else { &["stall", "open", &vendor] };
        let group_id = sam.run_json(arguments).await["group_id"].take();
        assert_eq!(sam.run_json(&["stall", "open", &vendor]).await["group_id"], group_id);
        assert_eq!(list_group_ids(sam).await.len(), 3);

        let code = create_stall_code(sam).await;
        // That is all of Cat's value, including a refund.
        cat.run_json(&["buy", &code, "32"]).await;
        cat.expect_error(&["buy", &code, "5", "--id", "reopened"], "ambiguous_group").await;
        pia.expect_error(&["buy", &code, "7", "--id", "signed"], "ambiguous_group").await;
        let archive_id = list_group_ids(pia).await.remove(0);
        pia.run_json(&["buy", &code, "25"]).await;
        assert_eq!(pia.run_json(&["pending", "--group", &archive_id]).await[0]["state"], "pending");
        thief.run_json(&["ticket", "add", &fixture.find_cell("market/tickets.csv", 2, "huddle-ticket:")]).await;
        assert_ne!(thief.run_command(&["buy", &code, "1", "--timeout", "10"]).await.exit_code, 0);
        sam.wait_for_selected_balance(3200 + 2500).await;

        sam.run_json(&["dissolve"]).await;
        fixture
            .run_json(&format!(
                "statement --data-dir Sam --output market/statements/new.json --challenge {}",
                crate::CHALLENGE
            ))
            .await;
        let settlement = fixture.settle_market(&["Uma", "Vic"]).await;
        assert_eq!(["Tacos", "Beer"].map(|name| get_payout(&settlement, name)), [2500 + 3200 + 2500, 500]);
        let tickets = settlement["currencies"][0]["tickets"].as_array().unwrap();
        assert!(tickets.iter().all(|ticket| ticket["amounts"]["overdraft"] == 0), "{tickets:?}");
    }
}

#[tokio::test]
async fn unsigned_purchase_of_an_archive_holds_no_ticket_value() {
    let fixture = Fixture::unpack(&["v4.1"]).await;
    let (uma, eli) = (fixture.0.start_phone("Uma").await, fixture.0.start_phone("Eli").await);
    uma.run_json(&["stall", "open", &fixture.find_cell("market/vendors.csv", 1, "huddle-vendor:")]).await;
    let archive_id = list_group_ids(&eli).await.remove(0);
    eli.run_json(&["buy", &create_stall_code(&uma).await, "65"]).await;
    let pending = eli.run_json(&["pending", "--group", &archive_id]).await;
    assert_eq!((&pending[0]["id"], &pending[1]), (&json!("unsigned"), &Value::Null));
}

/// Bug 910. The archive lacks a purchase of 30.00, which only the state directory records.
#[tokio::test]
async fn restored_archive_frees_no_spent_ticket_value() {
    let fixture = Fixture::unpack(&["v4.1-restored"]).await;
    assert_eq!(list_remaining_values(&fixture.0.start_phone("Rita").await).await, [1500]);
}

#[tokio::test]
async fn archive_from_another_device_refuses_chosen_ids_at_its_vendors_new_stall() {
    let fixture = Fixture::unpack(&["v4.1"]).await;
    std::fs::remove_dir_all(fixture.0.directory.path().join("Cat.state")).unwrap();
    let (sam, mut cat) = (fixture.0.start_phone("Sam").await, fixture.0.start_phone("Cat").await);
    cat.process.kill().await.unwrap();
    let cat = fixture.0.start_phone("Cat").await;
    sam.run_json(&["stall", "reopen"]).await;
    let ticket = fixture.run_command("issuer ticket 9 --key market/issuer.key").await.expect_text(0);
    cat.run_json(&["ticket", "add", ticket.trim()]).await;
    let code = create_stall_code(&sam).await;
    cat.expect_error(&["buy", &code, "5", "--id", "after-the-backup"], "ambiguous_group").await;
    cat.run_json(&["buy", &code, "5"]).await;
    assert_eq!(sam.run_json(&["groups"]).await["unsynced"], Value::Null);
}

/// Bug 2134.
#[tokio::test]
async fn moved_archive_is_recorded_although_its_first_start_cannot_write() {
    let fixture = Fixture::unpack(&["v4.1"]).await;
    let root = fixture.0.directory.path();
    let state_path = root.join("Cat.state").read_dir().unwrap().next().unwrap().unwrap().path();
    std::fs::remove_dir_all(&state_path).unwrap();
    let store_paths = [state_path.join("device.redb"), root.join("Cat/device-export.redb")];
    store_paths.iter().for_each(|path| std::fs::create_dir_all(path).unwrap());
    fixture.0.start_phone("Cat").await.process.kill().await.unwrap();
    store_paths.iter().for_each(|path| std::fs::remove_dir(path).unwrap());
    assert!(fixture.0.start_phone("Cat").await.run_json(&["groups"]).await["unsynced"].is_array());
}

/// Bug 1422. Release 0.1 had no counters, so only the user knows whether the directory is a backup.
#[tokio::test]
async fn archive_of_format_2_refuses_chosen_ids_in_the_next_group_until_the_upgrade_is_confirmed() {
    let fixture = Fixture::unpack(&["v2"]).await;
    let ann = fixture.0.start_phone("Ann").await;
    ann.run_json(&["create", "Camp", "--name", "Ann"]).await;
    let arguments = ["deposit", "4", "--id", "after-the-backup"];
    ann.expect_error(&arguments, "ambiguous_group").await;
    ann.run_json(&["confirm-upgrade"]).await;
    assert_eq!(ann.run_json(&arguments).await["state"], "applied");
}
