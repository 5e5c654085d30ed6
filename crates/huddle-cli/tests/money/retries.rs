//! A command means the same whenever it runs, and an unknown outcome shows its id.

use std::net::TcpStream;

use huddle_api::{Scope, StreamQuery};
use huddle_engine::Phase;
use huddle_types::TopUp;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::common::{Network, Phone, run_with_timeout, wait_until};
use crate::support::{Operator, start_customer};

pub fn send_signal(phone: &Phone, signal: Signal) {
    kill(Pid::from_raw(phone.process.get_pid().unwrap().cast_signed()), signal).unwrap();
}

async fn replace_group(phone: &Phone) -> String {
    phone.run_line("dissolve").await;
    phone.wait_for_status(|status| status.phase == Phase::Dissolved).await;
    phone.run_line("create Ride").await["group_id"].as_str().unwrap().to_owned()
}

#[tokio::test]
async fn an_id_from_an_earlier_default_group_needs_the_id_of_a_group() {
    let network = Network::start().await;
    let [ann] = network.form_group(["Ann"]).await;
    ann.run_line("deposit 20 --id cash").await;
    let group_id = replace_group(&ann).await;
    for line in ["deposit 20 --id cash", "deposit 20 --id cash --group Ride"] {
        assert_eq!(ann.expect_rejection(line).await, "ambiguous_group");
    }
    ann.run_line(format!("deposit 20 --id cash --group {group_id}")).await;
    ann.run_line("deposit 20 --id cash").await;
    assert_eq!(ann.run_line("balance").await["final"], 2000);
}

#[tokio::test]
async fn an_id_from_a_deleted_group_needs_the_id_of_a_group() {
    let network = Network::start().await;
    let [mut ann, _ben] = network.form_group(["Ann", "Ben"]).await;
    let lines = ["deposit 20 --id cash", "pay Ann 5 --id rent", "dissolve --id end"];
    for line in [lines[0], "pay Ben 5 --id rent", lines[2]] {
        ann.run_line(line).await;
    }
    ann.wait_for_status(|status| status.phase == Phase::Dissolved).await;
    ann.run_line("delete --discard-records").await;
    ann.process.kill().await.unwrap();
    let ann = network.start_phone("Ann").await;
    let group_id = ann.run_line("create Ride --name Ann").await["group_id"].take();
    for line in lines {
        assert_eq!(ann.expect_rejection(line).await, "ambiguous_group", "{line}");
    }
    ann.run_line("deposit 1 --id other").await;
    ann.run_line(format!("{} --group {}", lines[0], group_id.as_str().unwrap())).await;
    ann.run_line(lines[0]).await;
    assert_eq!(ann.run_line("balance").await["final"], 2100);
}

/// Damages and deletes the store of the stopped `ann`, and asserts that the next group refuses the id `cash`.
async fn expect_refusal_after_store_damage(network: &Network, ann: &Phone, group_id: huddle_types::GroupId) {
    std::fs::write(ann.data_directory.join(format!("groups/{group_id}.redb")), [1; 4096]).unwrap();
    let ann = network.start_phone("Ann").await;
    ann.run_line(format!("delete --discard-records --group {group_id}")).await;
    ann.run_line("create Ride").await;
    assert_eq!(ann.expect_rejection("deposit 20 --id cash").await, "ambiguous_group");
}

#[tokio::test]
async fn an_id_from_a_damaged_and_deleted_store_is_refused_in_the_next_group() {
    let network = Network::start().await;
    let [mut ann] = network.form_group(["Ann"]).await;
    ann.run_line("deposit 20 --id cash").await;
    let group_id = ann.wait_for_status(|_| true).await.group_id;
    ann.process.kill().await.unwrap();
    expect_refusal_after_store_damage(&network, &ann, group_id).await;
}

/// Deletes a group that executed an id, and repeats the id in a new group on another device. Returns the JSON output.
async fn repeat_deleted_id_after_move(has_only_key: bool) -> String {
    let network = Network::start().await;
    let [mut ann] = network.form_group(["Ann"]).await;
    ann.run_line("dissolve --id end").await;
    ann.wait_for_status(|status| status.phase == Phase::Dissolved).await;
    ann.run_line("delete --discard-records").await;
    ann.process.kill().await.unwrap();
    let new_directory = network.directory.path().join("Replacement");
    if has_only_key {
        std::fs::create_dir(&new_directory).unwrap();
        let [source, target] = [&ann.data_directory, &new_directory].map(|path| path.join(huddle_node::KEY_FILE_NAME));
        std::fs::rename(source, target).unwrap();
    } else {
        std::fs::rename(&ann.data_directory, new_directory).unwrap();
    }
    let replacement = network.start_phone("Replacement").await;
    replacement.run_line("create Ride").await;
    replacement.run_command(&["dissolve", "--id", "end", "--json"]).await.stdout
}

#[tokio::test]
async fn an_id_from_a_deleted_group_is_refused_after_a_move_of_the_data_directory() {
    assert!(repeat_deleted_id_after_move(false).await.contains("ambiguous_group"));
}

#[tokio::test]
#[should_panic(expected = "bug 271")]
async fn an_id_from_a_deleted_group_is_refused_after_a_move_of_only_the_key() {
    let output = repeat_deleted_id_after_move(true).await;
    assert!(output.contains("ambiguous_group"), "bug 271: {output}");
}

#[tokio::test]
async fn an_id_that_only_the_store_held_is_refused_after_the_store_is_damaged_and_deleted() {
    let network = Network::start().await;
    let [mut ann] = network.form_group(["Ann"]).await;
    ann.run_line("deposit 20 --id cash").await;
    let status = ann.wait_for_status(|_| true).await;
    let group_id = status.group_id;
    ann.process.kill().await.unwrap();
    // Release 0.3.0 wrote neither file.
    std::fs::remove_file(network.directory.path().join(format!("Ann.state/{}/device.redb", status.key))).unwrap();
    std::fs::remove_file(ann.data_directory.join("device-export.redb")).unwrap();
    network.start_phone("Ann").await.process.kill().await.unwrap();
    expect_refusal_after_store_damage(&network, &ann, group_id).await;
}

#[tokio::test]
async fn a_lost_id_does_not_pay_the_next_holder_of_its_payees_name() {
    let network = Network::start().await;
    let [mut ann, ben, cy] = network.form_group(["Ann", "Ben", "Cy"]).await;
    let store_path = ann.data_directory.join(format!("groups/{}.redb", ann.wait_for_status(|_| true).await.group_id));
    ann.process.kill().await.unwrap();
    let backup = std::fs::read(&store_path).unwrap();
    let mut ann = network.start_phone("Ann").await;
    ann.run_line("pay Ben 5 --id rent").await;
    let expected_balance = ann.run_line("balance").await["final"].take();
    for (phone, name) in [(&ben, "Bob"), (&cy, "Ben")] {
        phone.run_line("leave").await;
        let invite = ann.run_line("invite").await["invite"].take();
        phone.run_line(format!("join {} --name {name}", invite.as_str().unwrap())).await;
        phone.wait_for_status(|status| status.phase == Phase::Voting).await;
    }
    ann.process.kill().await.unwrap();
    std::fs::write(&store_path, backup).unwrap();
    let ann = network.start_phone("Ann").await;
    ann.wait_for_status(|status| status.phase == Phase::Voting && status.is_current).await;
    assert_eq!(ann.expect_rejection("pay Ben 5 --id rent").await, "submission_id_conflict");
    assert_eq!(ann.run_line("balance").await["final"], expected_balance);
}

#[tokio::test]
async fn no_group_is_the_default_while_a_store_does_not_open() {
    let network = Network::start().await;
    let [mut ann] = network.form_group(["Ann"]).await;
    let group_id = replace_group(&ann).await;
    ann.process.kill().await.unwrap();
    std::fs::write(ann.data_directory.join(format!("groups/{group_id}.redb")), [1; 4096]).unwrap();
    let ann = network.start_phone("Ann").await;
    ann.expect_error(&["balance"], "group_unavailable").await;
    assert_eq!(ann.run_line("balance --group Camp").await["final"], 10_000);
}

#[tokio::test]
async fn a_replaced_stall_does_not_become_the_default_when_its_replacement_closes() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let (till, staff) = (network.start_phone("Till").await, network.start_phone("Sam").await);
    till.run_line(format!("stall open {}", operator.run_text("issuer vendor Tacos --key issuer.key").await)).await;
    staff.run_line(format!("join {}", till.run_text(&["invite"]).await)).await;
    drop(till);
    let group_id = staff.run_line("stall reopen").await["group_id"].take();
    staff.run_line("dissolve").await;
    let status_line = format!("status --group {}", group_id.as_str().unwrap());
    wait_until(async || staff.run_line(&status_line).await["phase"] == "dissolved").await;
    assert_eq!(staff.run_line("status").await["group_id"], group_id);
}

#[tokio::test]
async fn successor_of_another_till_is_not_the_default_on_a_working_till() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let (till, staff) = (network.start_phone("Till").await, network.start_phone("Sam").await);
    till.run_line(format!("stall open {}", operator.run_text("issuer vendor Tacos --key issuer.key").await)).await;
    staff.run_line(format!("join {}", till.run_text(&["invite"]).await)).await;
    staff.run_line("stall reopen").await;
    till.run_line(format!("join {} --name Tom", staff.run_text(&["invite"]).await)).await;
    till.expect_error(&["dissolve"], "ambiguous_group").await;
}

#[tokio::test]
async fn a_top_up_for_another_currency_is_refused() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let stall = operator.open_stall(&network, "Tacos", "Tia").await;
    let ada = start_customer(&network, "Ada", &operator.run_text("issuer ticket 50 --key issuer.key").await).await;
    stall.serve_customer(&ada, "1").await;
    let key = stall.connect_member(&ada).get_status().await.unwrap().key;
    let line = format!("issuer top-up 5 --group {} --account {key} --key issuer.key", stall.group_id);
    let in_dinars = operator.run_text(format!("{line} --currency KWD")).await;
    assert!(ada.expect_error(&["top-up", &in_dinars], "invalid_argument").await.contains("--currency EUR"));
    let released_form = TopUp { currency: None, ..operator.run_text(&line).await.parse().unwrap() };
    let in_euros = operator.run_text(&line).await;
    for (text, id) in [(&in_euros, "new"), (&in_euros, "new"), (&released_form.to_string(), "old")] {
        ada.run_line(format!("top-up {text} --id {id}")).await;
    }
    ada.wait_for_balance(1000).await;
}

#[tokio::test]
async fn a_payment_on_a_node_that_pauses_is_pending_at_the_timeout() {
    let network = Network::start().await;
    let [ann, ben] = network.form_group(["Ann", "Ben"]).await;
    drop(ben);
    let pause_node = async {
        let group = ann.connect_group().await;
        wait_until(async || !group.list_pending_submissions().await.unwrap().is_empty()).await;
        // The node has acknowledged the payment before it answers a later command.
        ann.run_line("pending").await;
        send_signal(&ann, Signal::SIGSTOP);
    };
    let (output, ()) = tokio::join!(ann.run_command(&["pay", "Ben", "1", "--timeout", "3"]), pause_node);
    assert!(output.expect_text(4).contains("huddle wait"));
}

#[tokio::test]
async fn a_stream_ends_with_an_error_when_the_node_stops() {
    let network = Network::start().await;
    let [ann] = network.form_group(["Ann"]).await;
    let mut stream =
        ann.connect_group().await.stream_updates(StreamQuery { scope: Scope::Own, cursor: 0 }).await.unwrap();
    stream.read_update().await.unwrap();
    // More connections without a token than the server holds displace neither the stream nor a new request.
    let address = ann.process.client().endpoint().url.replace("http://", "");
    let _connections = Vec::from_iter((0..600).map(|_| TcpStream::connect(&address).unwrap()));
    ann.run_line("balance").await;

    send_signal(&ann, Signal::SIGTERM);
    let error = loop {
        if let Err(error) = run_with_timeout(stream.read_update()).await {
            break error;
        }
    };
    assert_eq!(error.get_code(), "group_unavailable");
}

#[tokio::test]
async fn an_id_of_a_lost_store_does_not_pay_in_the_next_default_group() {
    let network = Network::start().await;
    let [ann, mut ben, _cy, _di] = network.form_group(["Ann", "Ben", "Cy", "Di"]).await;
    ann.run_line("pay Ben 20").await;
    ben.wait_for_balance(2000).await;
    let backup = network.directory.path().join("backup");
    ben.process.kill().await.unwrap();
    copy_directory(&ben.data_directory, &backup);
    let mut ben = network.start_phone("Ben").await;
    ben.run_line("pay Ann 5 --id tent").await;
    ann.run_line("dissolve").await;
    ben.wait_for_status(|status| status.phase == Phase::Dissolved).await;
    ben.process.kill().await.unwrap();
    std::fs::remove_dir_all(&ben.data_directory).unwrap();
    copy_directory(&backup, &ben.data_directory);
    let ben = network.start_phone("Ben").await;
    ben.wait_for_status(|status| status.phase == Phase::Dissolved).await;
    wait_until(async || ben.run_command(&["history"]).await.stdout.contains("5.00")).await;
    ann.wait_for_status(|status| status.phase == Phase::Dissolved).await;
    ann.run_line("create Ride --credit-limit 100").await;
    ben.run_line(format!("join {} --name Ben", ann.run_text(&["invite"]).await)).await;
    let payee = ann.run_line("status").await["key"].take();
    let line = format!("pay {} 5 --id tent", payee.as_str().unwrap());
    assert_eq!(ben.expect_rejection(&line).await, "ambiguous_group");
    ben.run_line("delete --discard-records --group Camp").await;
    assert_eq!(ben.expect_rejection(&line).await, "ambiguous_group");
}

fn copy_directory(source: &std::path::Path, target: &std::path::Path) {
    assert!(std::process::Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
}

#[tokio::test]
async fn a_name_is_ambiguous_right_after_a_wake_if_a_namesake_has_joined() {
    let network = Network::start().await;
    let [ann, _ben, cy, _di, _ed] = network.form_group(["Ann", "Ben", "Cy", "Di", "Ed"]).await;
    cy.suspend_voter().await;
    let new_phone = network.start_phone("NewPhone").await;
    new_phone.run_line(format!("join {} --name Ben", ann.run_text(&["invite"]).await)).await;
    ann.run_line("pay Cy 20").await;
    cy.run_line("wake --no-wait").await;
    assert_eq!(cy.expect_rejection("pay Ben 20").await, "ambiguous_account");
}

#[tokio::test]
async fn sleeping_node_does_not_pay_a_name_that_has_become_ambiguous() {
    let network = Network::start().await;
    let [ann, _ben, cy, _di, _ed] = network.form_group(["Ann", "Ben", "Cy", "Di", "Ed"]).await;
    ann.run_line("pay Cy 20").await;
    cy.suspend_voter().await;
    let new_phone = network.start_phone("NewPhone").await;
    new_phone.run_line(format!("join {} --name Ben", ann.run_text(&["invite"]).await)).await;
    cy.run_command(&["pay", "Ben", "20", "--id", "lunch", "--no-wait"]).await;
    cy.run_line("wake").await;
    let output = cy.run_command(&["wait", "lunch"]).await;
    assert_eq!(output.exit_code, 3, "bug 249: the older of two accounts named Ben was paid");
    assert!(output.stdout.contains("another member has this name"), "{output:?}");
    cy.run_line("pay @1 20").await;
}

#[tokio::test]
async fn repeating_a_pending_purchase_wakes_the_node() {
    let (operator, network) = (Operator::create().await, Network::start().await);
    let till = network.start_phone("Till").await;
    till.run_line(format!("stall open {}", operator.run_text("issuer vendor Tacos --key issuer.key").await)).await;
    let code = till.run_text(&["invite", "--stall", "--with-ledger"]).await;
    let ada = start_customer(&network, "Ada", &operator.run_text("issuer ticket 50 --key issuer.key").await).await;
    ada.run_line(format!("buy {code} 1")).await;
    send_signal(&till, Signal::SIGSTOP);
    let line = format!("buy {code} 5 --id order --lapse-after 600");
    ada.run_line(format!("{line} --no-wait")).await;
    ada.run_line("sleep").await;
    send_signal(&till, Signal::SIGCONT);
    assert_eq!(ada.run_line(&line).await["state"], "applied");
    ada.run_line("sleep").await;
    ada.run_line(&line).await;
    assert_eq!(ada.run_line("status").await["phase"], "asleep");
}
