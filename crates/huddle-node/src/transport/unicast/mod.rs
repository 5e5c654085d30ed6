//! UDP unicast, for networks that drop multicast.

mod network;
mod peers;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Instant;

use huddle_types::{Destination, GroupId, Medium, Transmit};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;

use self::network::Network;
use self::peers::PROBE_INTERVAL;
use super::socket::{Datagram, Socket};
use super::{Discovery, FrameHandler, NextRead, ReceivedFrame, Transport, TransportProperties, UDP_MAX_PAYLOAD_BYTES};

/// First byte of a datagram that carries a frame.
const FRAME_PREFIX: u8 = 1;
/// First byte of a datagram that carries a discovery message.
const DISCOVERY_PREFIX: u8 = 2;
/// Keeps an invite small enough for a QR code.
const MAX_INVITE_ADDRESSES: usize = 4;

pub(super) struct UnicastTransport {
    socket: Socket,
    networks: Mutex<BTreeMap<GroupId, Network>>,
}

impl UnicastTransport {
    pub fn open(address: SocketAddr) -> io::Result<Self> {
        Ok(Self { socket: Socket::bind(address)?, networks: Mutex::default() })
    }

    /// Lists the bound address or, if that is unspecified, the addresses of the host's external interfaces.
    fn list_local_addresses(&self) -> io::Result<Vec<SocketAddr>> {
        let bound = self.socket.get_local_address()?;
        if !bound.ip().is_unspecified() {
            return Ok(vec![bound]);
        }
        let interfaces = if_addrs::get_if_addrs()?.into_iter().filter(|interface| !interface.is_loopback());
        let addresses = interfaces.map(|interface| SocketAddr::new(interface.ip(), bound.port()));
        Ok(addresses.filter(|address| address.is_ipv4() == bound.is_ipv4()).collect())
    }

    /// Updates the peer tables, and returns the frame that `datagram` carries, if any.
    fn handle_datagram<'a>(&self, datagram: &'a Datagram) -> Option<ReceivedFrame<'a>> {
        let source = datagram.source;
        match &datagram.bytes[..] {
            [FRAME_PREFIX, frame @ ..] => {
                self.update_networks(|network| network.peers.record_frame(Instant::now(), source));
                return Some(datagram.create_frame(self.socket.compute_peer_id(source), frame));
            }
            [DISCOVERY_PREFIX, message @ ..] => {
                self.update_networks(|network| network.handle_discovery(&self.socket, source, message));
            }
            _ => tracing::debug!(%source, "dropped a datagram with an unknown prefix"),
        }
        None
    }

    fn update_networks(&self, update: impl FnMut(&mut Network)) {
        self.networks.lock().values_mut().for_each(update);
    }
}

impl Transport for UnicastTransport {
    fn get_properties(&self) -> TransportProperties {
        TransportProperties { medium: Medium::Unicast, max_payload_bytes: UDP_MAX_PAYLOAD_BYTES }
    }

    fn send_frame(&self, group_id: GroupId, transmit: &Transmit) -> io::Result<()> {
        let datagram = [&[FRAME_PREFIX], &transmit.payload[..]].concat();
        let networks = self.networks.lock();
        let network = networks.get(&group_id).ok_or(io::ErrorKind::NotConnected)?;
        let mut result = Ok(());
        for address in network.peers.list_links() {
            let peer = Destination::Peer(self.socket.compute_peer_id(address));
            if transmit.destination == Destination::Broadcast || transmit.destination == peer {
                result = self.socket.send_datagram(address, &datagram).and(result);
            }
        }
        result
    }

    fn receive_frames(&self, handle_frames: &mut FrameHandler) {
        let mut next_read = NextRead::Blocking;
        while self.socket.is_open() {
            let deadline = Instant::now() + PROBE_INTERVAL;
            while let Some(datagrams) = self.socket.receive_datagrams(next_read, Some(deadline)) {
                let frames = datagrams.iter().filter_map(|datagram| self.handle_datagram(datagram));
                next_read = handle_frames(&frames.collect::<Vec<_>>());
            }
            self.update_networks(|network| {
                network.peers.handle_tick(Instant::now());
                network.send_messages(&self.socket);
                network.update_cache();
            });
        }
    }

    fn close(&self) {
        self.socket.close();
    }

    fn start_discovery(&self, discovery: Discovery<'_>) {
        let mut networks = self.networks.lock();
        let network = networks.entry(discovery.group_id).or_insert_with(|| Network::load(discovery));
        discovery.addresses.iter().for_each(|&address| network.peers.add_address(address, None));
        network.send_messages(&self.socket);
        network.update_cache();
    }

    fn stop_discovery(&self, group_id: GroupId) {
        if let Some(mut network) = self.networks.lock().remove(&group_id) {
            network.update_cache();
        }
    }

    /// Includes other members' addresses, so that the invite outlives this node's presence.
    fn list_invite_addresses(&self, group_id: GroupId) -> Vec<SocketAddr> {
        let mut addresses = self.list_local_addresses().unwrap_or_else(|error| {
            tracing::warn!(%error, "failed to list the local addresses");
            Vec::new()
        });
        if let Some(network) = self.networks.lock().get(&group_id) {
            addresses.extend(network.peers.list_links().sample(&mut rand::rng(), MAX_INVITE_ADDRESSES));
        }
        addresses.truncate(MAX_INVITE_ADDRESSES);
        addresses
    }
}
