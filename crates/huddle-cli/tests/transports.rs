//! Node processes that reach each other directly over loopback UDP.

mod common;

use common::Network;

/// Forms a group, pays, and checks that a killed member finds the group again and learns of a payment that it missed.
async fn check_payments_across_restart(transport: &str) {
    let mut network = Network::start().await;
    network.direct_transport = Some(transport.to_owned());
    let [alice, bob, _carol, mut dave] = network.form_group(["alice", "bob", "carol", "dave"]).await;
    alice.run_json(&["pay", "bob", "30"]).await;
    bob.wait_for_balance(3000).await;

    dave.process.kill().await.unwrap();
    bob.run_json(&["pay", "dave", "12"]).await;
    let dave = network.start_phone("dave").await;
    dave.wait_for_balance(1200).await;
    dave.run_json(&["pay", "alice", "2"]).await;
    alice.wait_for_balance(7200).await;
}

#[tokio::test]
async fn multicast_needs_no_other_process() {
    // Reserves the port for the whole test. The nodes bind it on the multicast address.
    let reservation = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let port = reservation.local_addr().unwrap().port();
    check_payments_across_restart(&format!("multicast:239.255.72.85:{port}@127.0.0.1")).await;
}

#[tokio::test]
async fn unicast_finds_peers_from_the_invite_and_after_a_change_of_port() {
    check_payments_across_restart("unicast:127.0.0.1:0").await;
}
