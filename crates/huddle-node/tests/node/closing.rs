//! What the handles of a closed node hold and may do, and blocking calls inside a Tokio task.

use std::sync::mpsc;
use std::time::Duration;

use huddle_node::engine::{GroupSettings, Request};
use huddle_node::types::{BearerTicket, Currency, KeySeed, SecretKey};

use crate::support::*;

#[cfg(target_os = "linux")]
#[test]
fn closing_releases_the_socket_while_handles_exist() {
    // No other test binds this address, and the process id separates concurrent runs.
    let octets = (0x7f80_0000 | std::process::id()).to_be_bytes();
    let device = Device::open(open_transport(&format!("unicast:{}:0", std::net::Ipv4Addr::from(octets))));
    let _group = device.node.create_group(GroupSettings::default()).unwrap();
    let is_bound = || {
        let addresses = (0..1024).map(nix::sys::socket::getsockname::<nix::sys::socket::SockaddrIn>);
        addresses.flatten().any(|address| address.ip().octets() == octets)
    };
    assert!(is_bound());
    device.node.close();
    assert!(!is_bound());
}

#[test]
fn closed_node_does_not_overwrite_the_ticket_file() {
    let issue_ticket = |value: u8| {
        BearerTicket::issue(Currency::default(), value.into(), KeySeed([value; 32]), &SecretKey::from_seed([2; 32]))
    };
    let mut device = Device::open(open_transport(LOOPBACK_UNICAST));
    let closed_node = device.node.clone();
    device.restart_node(LOOPBACK_UNICAST);
    let expected = device.node.add_ticket(issue_ticket(50)).unwrap();
    assert!(closed_node.add_ticket(issue_ticket(5)).is_err());
    device.restart_node(LOOPBACK_UNICAST);
    assert!(device.node.list_tickets() == [expected]);
}

#[test]
fn closed_node_refuses_confirmations_and_retirement() {
    let device = Device::open(open_transport(LOOPBACK_UNICAST));
    device.node.create_group(GroupSettings::default()).unwrap();
    device.node.confirm_device().unwrap();
    device.node.close();
    assert_eq!(device.node.confirm_device().unwrap_err().get_code(), "group_unavailable");
    assert!(device.node.confirm_upgrade().is_err() && device.node.retire_device().is_err());
}

#[test]
fn blocking_submit_returns_beyond_the_cooperative_budget_of_a_tokio_task() {
    let (sender, receiver) = mpsc::channel();
    let submit_deposits = async move {
        let devices = [Device::open(open_transport(LOOPBACK_UNICAST))];
        let group = form_group(&devices).await.remove(0);
        while tokio::task::coop::has_budget_remaining() {
            tokio::task::coop::consume_budget().await;
        }
        let request = Request::Deposit { account: devices[0].node.get_public_key(), amount: 1 };
        for index in 0..10 {
            group.submit(index.to_string().parse().unwrap(), request.clone()).unwrap();
        }
        sender.send(()).unwrap();
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let thread = std::thread::spawn(move || runtime.block_on(submit_deposits));
    receiver.recv_timeout(Duration::from_secs(60)).unwrap();
    thread.join().unwrap();
}
