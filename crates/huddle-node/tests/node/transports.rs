//! A group forms and pays over each transport.

use std::net::UdpSocket;
use std::sync::{Arc, OnceLock};

use huddle_node::TransportConfig;
use huddle_node::engine::Phase;
use huddle_node::transport::{HostTransport, TransportProperties};
use huddle_node::types::{Destination, Medium, PeerId};
use huddle_radio::{Emulator, RadioConfig};

use crate::support::*;

const BLUETOOTH: TransportProperties = TransportProperties { medium: Medium::Unicast, max_payload_bytes: 180 };

async fn check_payments(devices: &[Device; 4]) {
    let groups = form_group(devices).await;
    complete_transfer(&groups[0], &groups[3], 1).await;
    complete_transfer(&groups[3], &groups[1], 2).await;
}

#[tokio::test]
async fn multicast_carries_payments() {
    // Reserves the port for the whole test. The nodes bind it on the multicast address.
    let reservation = UdpSocket::bind("127.0.0.1:0").unwrap();
    let port = reservation.local_addr().unwrap().port();
    let transport = format!("multicast:239.255.72.85:{port}@127.0.0.1");
    check_payments(&[(); 4].map(|()| Device::open(open_transport(&transport)))).await;
}

#[tokio::test]
async fn radio_emulator_carries_payments() {
    let emulator = Emulator::start("127.0.0.1:0".parse().unwrap(), RadioConfig::default(), 1).unwrap();
    let transport = format!("radio:{}", emulator.get_address());
    check_payments(&[(); 4].map(|()| Device::open(open_transport(&transport)))).await;
}

#[tokio::test]
async fn radio_emulator_passes_frames_only_to_devices_that_listen() {
    let emulator = Emulator::start("127.0.0.1:0".parse().unwrap(), RadioConfig::default(), 1).unwrap();
    let open_device = |()| Device::open(open_transport(&format!("radio:{}", emulator.get_address())));
    let (devices, [neighbor, bystander]) = ([(); 4].map(open_device), [(); 2].map(open_device));
    let neighbor_group = neighbor.node.create_group(Default::default()).unwrap();
    check_payments(&devices).await;
    assert_eq!(bystander.node.get_metrics().counters["received_datagrams"], 0);
    // Another group measures the channel from the frames' headers.
    let counters = neighbor_group.read(|engine, _| Ok(engine.get_metrics().counters)).unwrap();
    assert!(counters["link_drops_wrong_key"] > 20 && counters["link_received_count"] == 0, "{counters:?}");
}

#[tokio::test]
async fn host_transport_carries_payments_along_a_chain_of_small_frame_links() {
    let transports = Arc::new(OnceLock::<[Arc<HostTransport>; 4]>::new());
    let create_transport = |source: usize| {
        let transports = transports.clone();
        Arc::new(HostTransport::new(BLUETOOTH, move |transmit| {
            for neighbor in (0..4).filter(|&index| source.abs_diff(index) == 1) {
                if [Destination::Broadcast, Destination::Peer(PeerId(neighbor as u64))].contains(&transmit.destination)
                {
                    transports.wait()[neighbor].deliver_frame(PeerId(source as u64), transmit.payload.clone());
                }
            }
        }))
    };
    let transports = transports.get_or_init(|| std::array::from_fn(create_transport)).clone();
    check_payments(&transports.map(|transport| Device::open(transport))).await;
}

#[test]
fn host_transport_bounds_its_queue_per_peer() {
    let transport = HostTransport::new(BLUETOOTH, |_| {});
    assert_eq!((0..5000).filter(|_| transport.deliver_frame(PeerId(1), vec![0; 180])).count(), 256);
    assert!(!transport.deliver_frame(PeerId(2), vec![0; 181]));
    assert!(transport.deliver_frame(PeerId(2), vec![0; 180]));
}

#[tokio::test]
async fn unicast_invite_works_after_its_host_has_stopped() {
    let devices = [(); 4].map(|()| Device::open(open_transport(LOOPBACK_UNICAST)));
    let groups = form_group(&devices).await;
    let invite = groups[0].create_invite().unwrap();
    devices[0].node.close();
    let newcomer = Device::open(open_transport(LOOPBACK_UNICAST));
    let group = newcomer.node.join_group(&invite, "newcomer").unwrap();
    wait_for_phase(&group, Phase::Voting).await;
    complete_transfer(&group, &groups[1], 1).await;
}

#[tokio::test]
async fn sleeping_member_keeps_the_addresses_of_a_new_invite() {
    for is_restarted in [false, true] {
        let mut devices = [(); 2].map(|()| Device::open(open_transport(LOOPBACK_UNICAST)));
        let groups = form_group(&devices).await;
        await_with_timeout(devices[1].node.enter_background()).await;
        wait_for_phase(&groups[1], Phase::Asleep).await;

        // The host moves and loses its address cache, so only the invite can connect the two.
        let cache_path = devices[0].get_store_path().with_extension("peers");
        devices[0].node.close();
        std::fs::remove_file(cache_path).unwrap();
        devices[0].restart_node("unicast:127.0.0.2:0");
        let host = devices[0].get_group();
        devices[1].node.join_group(&host.create_invite().unwrap(), "member").unwrap();
        if is_restarted {
            devices[1].restart_node(LOOPBACK_UNICAST);
        }
        devices[1].node.enter_foreground();
        complete_transfer(&devices[1].get_group(), &host, 1).await;
    }
}

#[test]
fn silent_emulator_gives_an_error_that_names_its_address() {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let error = TransportConfig::Radio { address: address.clone(), station: None }.open().err().unwrap();
    assert!(error.to_string().ends_with(&format!("no radio emulator answered at {address} within 5s")), "{error}");
}

#[test]
fn transport_text_round_trips_and_invalid_text_is_refused() {
    for text in ["multicast:239.1.2.3:9", "multicast:239.1.2.3:9@127.0.0.1", "unicast:[::1]:0", "radio:localhost:9#7"] {
        assert_eq!(text.parse::<TransportConfig>().unwrap().to_string(), text);
    }
    for text in ["", "tcp", "multicast:127.0.0.1:9", "multicast:239.1.2.3:0", "unicast:9", "radio", "radio:localhost"] {
        assert!(text.parse::<TransportConfig>().is_err(), "{text}");
    }
}
