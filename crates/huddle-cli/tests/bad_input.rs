//! Bad input gets a clear error or a counted drop, and loses nothing.

mod common;

use std::net::UdpSocket;

use common::{Network, Phone, wait_until};
use huddle_radio::emulator::wire::Message;
use huddle_types::{Destination, PeerId};

/// Sums the counters whose name starts with `prefix`.
async fn sum_counters(phone: &Phone, prefix: &str) -> u64 {
    let counters = phone.connect_group().await.get_metrics().await.unwrap().counters;
    counters.iter().filter(|(name, _)| name.starts_with(prefix)).map(|(_, count)| count).sum()
}

#[tokio::test]
async fn invalid_payments_are_refused_and_change_nothing() {
    let network = Network::start().await;
    let [ann, ben] = network.form_group(["Ann", "Ben"]).await;
    let (unknown_key, long_memo) = ("ab".repeat(32), "x".repeat(129));
    let cases: [(&[&str], &str); 10] = [
        (&["pay", "Zoe", "1"], "unknown_account"),
        (&["pay", &unknown_key, "1"], "unknown_account"),
        (&["pay", "", "1"], "invalid_argument"),
        (&["pay", "Ben", "0"], "invalid_argument"),
        (&["pay", "Ben", "-5"], "invalid_amount"),
        (&["pay", "Ben", "1,250"], "invalid_amount"),
        (&["pay", "Ben", "184467440737095516160"], "invalid_amount"),
        (&["pay", "Ben", "1", "--memo", &long_memo], "invalid_argument"),
        (&["pay", "Ben", "1", "--memo", "\x1b[2J"], "invalid_argument"),
        (&["create", "Two\nlines"], "invalid_argument"),
    ];
    for (arguments, expected_code) in cases {
        ann.expect_error(arguments, expected_code).await;
    }
    ben.expect_error(&["deposit", "5"], "permission_denied").await;
    ann.run_json(&["pay", "Ben", "100"]).await;
    ben.wait_for_balance(10_000).await;
}

#[tokio::test]
async fn used_and_truncated_invites_are_refused_and_a_new_one_works() {
    let network = Network::start().await;
    let [ann] = network.form_group(["Ann"]).await;
    let (ben, cleo) = (network.start_phone("Ben").await, network.start_phone("Cleo").await);
    let invite = ann.run_text(&["invite"]).await;
    assert!(ben.expect_error(&["join", &invite[..invite.len() - 10]], "invalid_invite").await.contains("truncated"));
    ben.run_json(&["join", &invite, "--name", "Ben"]).await;
    assert!(cleo.expect_error(&["join", &invite], "join_rejected").await.contains("already used"));

    cleo.run_json(&["join", &ann.run_text(&["invite"]).await, "--name", "ben"]).await;
    ann.wait_for_status(|status| status.voter_count == 3).await;
    ann.expect_error(&["pay", "Ben", "1"], "ambiguous_account").await;
    ann.run_json(&["pay", "@2", "1"]).await;
    cleo.wait_for_balance(100).await;
}

#[tokio::test]
async fn second_node_on_a_data_directory_is_refused() {
    let network = Network::start().await;
    let [ann] = network.form_group(["Ann"]).await;
    ann.expect_error(&["node", "--transport", &network.get_transport()], "directory_in_use").await;
    assert_eq!(ann.run_json(&["balance"]).await["final"], 10_000);
}

#[tokio::test]
async fn malformed_frames_are_counted_and_dropped() {
    let network = Network::start().await;
    let [ann, ben] = network.form_group(["Ann", "Ben"]).await;
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    wait_until(async || {
        for length in [0, 1, 2, 12, 13, 200, 1400] {
            let payload: Vec<u8> = rand::random_iter().take(length).collect();
            let message =
                Message::Transmit { station: PeerId(1), destination: Destination::Broadcast, payload: &payload };
            socket.send_to(&message.encode(), network.radio_address).unwrap();
        }
        sum_counters(&ann, "link_drops_").await > 50
    })
    .await;
    ann.run_json(&["pay", "Ben", "1"]).await;
    ben.wait_for_balance(100).await;
}

#[tokio::test]
async fn frames_under_another_group_key_are_counted_and_dropped() {
    let network = Network::start().await;
    let [outsider] = network.form_group(["Zoe"]).await;
    let expected_head = outsider.run_json(&["status"]).await["log_head"].take();
    let [ann, _ben] = network.form_group(["Ann", "Ben"]).await;
    ann.run_json(&["pay", "Ben", "1"]).await;
    assert!(sum_counters(&outsider, "link_drops_wrong_key").await > 0);
    assert_eq!(outsider.run_json(&["status"]).await["log_head"], expected_head);
}
