//! Commands whose result depends on another stall, on entries that the node lacks, or on a concurrent command.

use std::collections::BTreeSet;

use crate::common::{CommandOutput, Network, Phone, build_command, wait_until};
use crate::support::{Operator, get_remaining_value, start_customer};

/// Opens a stall, and returns its till, another staff device, a customer with a ticket of 50.00 and the vendor identity.
async fn open_staffed_stall(operator: &Operator, network: &Network) -> ([Phone; 3], String) {
    let identity = operator.run_text("issuer vendor Tacos --key issuer.key").await;
    let ticket = operator.run_text("issuer ticket 50 --key issuer.key").await;
    let (till, staff) = (network.start_phone("Till").await, network.start_phone("Sam").await);
    till.run_json(&["stall", "open", &identity]).await;
    staff.run_json(&["join", &till.run_text(&["invite"]).await]).await;
    ([till, staff, start_customer(network, "Ada", &ticket).await], identity)
}

async fn build_purchase_line(till: &Phone, id: &str) -> String {
    format!("buy {} 9 --id {id}", till.run_text(&["invite", "--stall"]).await)
}

#[tokio::test]
async fn id_that_paid_a_stall_is_refused_at_its_replacement_but_not_at_another_vendor() {
    for is_store_lost in [false, true] {
        let (operator, network) = (Operator::create().await, Network::start().await);
        let ([till, staff, mut customer], _) = open_staffed_stall(&operator, &network).await;
        customer.run_line(build_purchase_line(&till, "order").await).await;
        let first_id = till.wait_for_status(|_| true).await.group_id.to_string();
        drop(till);
        if is_store_lost {
            customer.process.kill().await.unwrap();
            std::fs::remove_dir_all(customer.data_directory.join("groups")).unwrap();
            customer = network.start_phone("Ada").await;
        }
        staff.run_line("stall reopen").await;
        let line = build_purchase_line(&staff, "order").await;
        let message = customer.expect_error(&Vec::from_iter(line.split_whitespace()), "ambiguous_group").await;
        assert!(message.contains(&first_id), "{message}");
        customer.run_line(build_purchase_line(&staff, "next").await).await;

        let other_till = network.start_phone("Beer").await;
        other_till.run_json(&["stall", "open", &operator.run_text("issuer vendor Beer --key issuer.key").await]).await;
        customer.run_line(build_purchase_line(&other_till, "order").await).await;
        assert_eq!(get_remaining_value(&customer).await, 2300);
    }
}

#[tokio::test]
async fn retired_till_does_not_replace_its_stall() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let ([till, _staff, third], identity) = open_staffed_stall(&operator, &network).await;
    let fourth = network.start_phone("Tia").await;
    for phone in [&third, &fourth] {
        phone.run_json(&["join", &till.run_text(&["invite"]).await, "--name", phone.name]).await;
    }
    till.wait_for_status(|status| status.voter_count == 4).await;
    till.run_line("retire-device").await;
    assert!(till.expect_error(&["stall", "open", &identity], "group_unavailable").await.contains("retired"));
}

#[tokio::test]
async fn stall_of_another_issuer_is_not_reported_as_verified() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let ([mut till, ..], _) = open_staffed_stall(&operator, &network).await;
    let ticket = Operator::create().await.run_text("issuer ticket 50 --key issuer.key").await;
    let (customer, invite) = (start_customer(&network, "Ben", &ticket).await, till.run_text(&["invite"]).await);
    till.process.kill().await.unwrap();
    let text = customer.run_text(&["buy", &invite, "9", "--no-wait"]).await;
    assert!(text.contains("the unverified stall"), "{text}");
}

#[tokio::test]
async fn reading_commands_warn_only_on_a_node_that_is_not_current() {
    let network = Network::start().await;
    let [mut ann, mut ben] = network.form_group(["Ann", "Ben"]).await;
    let position = ben.run_line("request Ann 30").await["position"].to_string();
    let [sole_voter] = network.form_group(["Cy"]).await;
    assert_eq!(sole_voter.run_command(&["members"]).await.stderr, "");
    for phone in [&mut ann, &mut ben] {
        phone.process.kill().await.unwrap();
    }
    // A store without its rollback counter counts as restored.
    std::fs::remove_dir_all(network.directory.path().join("Ben.state")).unwrap();
    let ben = network.start_phone("Ben").await;
    let commands: [&[&str]; 6] =
        [&["members"], &["members", "--json"], &["requests"], &["requests", &position], &["status"], &["statement"]];
    for arguments in commands {
        let output = ben.run_command(arguments).await;
        assert_eq!((output.exit_code, output.stderr.contains("NOT CURRENT")), (0, true), "{output:?}");
    }
}

#[tokio::test]
async fn payment_on_a_restored_store_waits_for_the_id_prefix_and_is_submitted_after_a_timeout() {
    let network = Network::start().await;
    for mut phone in network.form_group(["Ann", "Ben"]).await {
        phone.process.kill().await.unwrap();
    }
    std::fs::remove_dir_all(network.directory.path().join("Ben.state")).unwrap();
    let (ben, start) = (network.start_phone("Ben").await, std::time::Instant::now());
    let (output, submission_delay) = tokio::join!(ben.run_command(&["pay", "@0", "1", "--timeout", "4"]), async {
        let client = ben.connect_group().await;
        wait_until(async || client.get_status().await.unwrap().pending_count == 1).await;
        start.elapsed()
    });
    assert_eq!(output.exit_code, 4, "{output:?}");
    assert!(submission_delay.as_secs() >= 2, "{submission_delay:?}");
}

#[tokio::test]
async fn concurrent_receipts_with_one_output_file_are_all_kept() {
    const RECEIPT_COUNT: usize = 8;
    let network = Network::start().await;
    let [ann] = network.form_group(["Ann"]).await;
    let (path, mut commands) = (network.directory.path().join("receipt.json"), Vec::new());
    for _ in 0..RECEIPT_COUNT {
        let position = ann.run_line("deposit 1").await["position"].to_string();
        let mut command = build_command(&["receipt", &position, "--json", "--output", path.to_str().unwrap()]);
        command.arg("--data-dir").arg(&ann.data_directory);
        commands.push(async move { CommandOutput::capture(&mut command).await.expect_json(0) });
    }
    let mut findings = BTreeSet::new();
    for result in tokio::task::JoinSet::from_iter(commands).join_all().await {
        // Only the first writer replaces nothing.
        let file = result["replaced_receipt_path"].as_str().or(path.to_str()).unwrap();
        findings.insert(ann.run_text(&["verify", file]).await);
    }
    assert_eq!(findings.len(), RECEIPT_COUNT);
}

#[tokio::test]
async fn reading_commands_warn_after_a_leave() {
    let network = Network::start().await;
    let [_ann, ben] = network.form_group(["Ann", "Ben"]).await;
    ben.run_line("leave").await;
    for command in ["members", "requests", "status", "history", "export", "balance", "statement"] {
        let output = ben.run_command(&[command]).await;
        let text = format!("{}{}", output.stdout, output.stderr).to_lowercase();
        assert_eq!((output.exit_code, text.contains("not current")), (0, true), "{command}: {output:?}");
    }
}

#[tokio::test]
async fn wake_of_a_running_node_succeeds_only_with_a_quorum() {
    let network = Network::start().await;
    let [mut ann, ben] = network.form_group(["Ann", "Ben"]).await;
    ann.process.kill().await.unwrap();
    let text = ben.run_command(&["wake", "--timeout", "4"]).await.expect_text(4);
    assert!(text.starts_with("Pending"), "{text}");
    let _ann = network.start_phone("Ann").await;
    assert_eq!(ben.run_text(&["wake"]).await.trim(), "Awake and caught up.");
}

/// Bug 3540. The others go while the leaver, whose account is closed, hands over its log.
#[tokio::test]
async fn wake_during_a_leave_succeeds_only_if_a_member_answers() {
    let network = Network::start_with_radio_options(&["--latency-ms=200", "--loss=0"]).await;
    let [ann, ben, cy, dee, eve] = network.form_group(["Ann", "Ben", "Cy", "Dee", "Eve"]).await;
    eve.connect_group().await.leave().await.unwrap();
    eve.wait_for_status(|status| !status.voters.contains(&status.key)).await;
    for mut phone in [ann, ben, cy, dee] {
        phone.process.kill().await.unwrap();
    }
    // The handover ends about a minute later, and the command must outlast it.
    tokio::time::sleep(std::time::Duration::from_secs(45)).await;
    let text = eve.run_command(&["wake", "--timeout", "85"]).await.expect_text(4);
    assert!(text.starts_with("Pending: this device has left"), "{text}");
}

#[tokio::test]
async fn wake_succeeds_if_a_round_trip_exceeds_the_default_barrier_timeout() {
    let network = Network::start_with_radio_options(&["--latency-ms=1600", "--loss=0"]).await;
    let (ann, ben) = (network.start_phone("Ann").await, network.start_phone("Ben").await);
    ann.run_line("create Ride --name Ann").await;
    ben.run_line(format!("join {} --name Ben --timeout 100", ann.run_text(&["invite"]).await)).await;
    assert_eq!(ben.run_text(&["wake", "--timeout", "100"]).await.trim(), "Awake and caught up.");
}

#[tokio::test]
async fn name_is_ambiguous_directly_after_a_restart_if_a_namesake_has_joined() {
    let network = Network::start().await;
    let [ann, _ben, mut cy, _di, _ed] = network.form_group(["Ann", "Ben", "Cy", "Di", "Ed"]).await;
    ann.run_line("pay Cy 20").await;
    cy.process.kill().await.unwrap();
    let namesake = network.start_phone("Namesake").await;
    namesake.run_line(format!("join {} --name Ben", ann.run_text(&["invite"]).await)).await;
    let cy = network.start_phone("Cy").await;
    assert_eq!(cy.expect_rejection("pay Ben 20").await, "ambiguous_account");
}

/// Bug 717.
#[tokio::test]
async fn purchase_out_of_range_reads_as_unpaid_only_if_the_command_generated_its_id() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let mut till = network.start_phone("Till").await;
    till.run_json(&["stall", "open", &operator.run_text("issuer vendor Tacos --key issuer.key").await]).await;
    let issue_ticket = async || operator.run_text("issuer ticket 50 --key issuer.key").await;
    let mut old_device = start_customer(&network, "Ada", &issue_ticket().await).await;
    let code = till.run_text(&["invite", "--stall", "--with-ledger"]).await;
    let arguments = ["buy", code.trim(), "9", "--id", "order", "--lapse-after", "20"];
    let position = old_device.run_json(&arguments).await["position"].clone();
    for phone in [&mut till, &mut old_device] {
        phone.process.kill().await.unwrap();
    }
    let new_directory = network.directory.path().join("Moved");
    std::fs::create_dir(&new_directory).unwrap();
    let key_name = huddle_node::KEY_FILE_NAME;
    std::fs::copy(old_device.data_directory.join(key_name), new_directory.join(key_name)).unwrap();
    let new_device = start_customer(&network, "Moved", &issue_ticket().await).await;
    let (unnamed, repeated) = tokio::join!(
        async {
            start_customer(&network, "Ben", &issue_ticket().await)
                .await
                .run_command(&["buy", code.trim(), "9", "--lapse-after", "5"])
                .await
        },
        new_device.run_command(&arguments)
    );
    assert!(unnamed.expect_text(3).contains("nothing was paid"));
    let text = repeated.expect_text(4);
    assert!(text.starts_with("Withdrawn, not final") && !text.contains("paid"), "{text}");
    assert_eq!(new_device.run_line("pending --withdrawn").await[0]["id"], "order");
    assert_eq!(new_device.run_line("status").await["pending_count"], 0);

    let _till = network.start_phone("Till").await;
    wait_until(async || new_device.run_command(&["wait", "order"]).await.exit_code == 0).await;
    assert_eq!(new_device.run_line("wait order").await["position"], position);
    assert_eq!(get_remaining_value(&new_device).await, 5000);
}
