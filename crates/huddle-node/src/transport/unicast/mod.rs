//! UDP unicast, for networks that drop multicast.

mod customers;
mod network;
mod peers;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Instant;

use huddle_types::{GroupId, Medium, Transmit};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;

use self::customers::{CustomerTable, Referral};
use self::network::Network;
use self::peers::PROBE_INTERVAL;
use super::interface::{Interface, REFRESH_INTERVAL, list_interfaces};
use super::socket::{Datagram, Socket, compute_peer_id};
use super::{Discovery, FrameHandler, NextRead, ReadProgress, ReceivedFrame, Transport, TransportProperties};

/// First byte of a datagram that carries a frame.
const FRAME_PREFIX: u8 = 1;
/// First byte of a datagram that carries a discovery message.
const DISCOVERY_PREFIX: u8 = 2;
/// With its headers a datagram fits IPv6's minimum MTU of 1,280 bytes. A path may drop larger ones with no error.
const MAX_PAYLOAD_BYTES: usize = 1200;
/// Keeps an invite small enough for a QR code.
const MAX_INVITE_ADDRESSES: usize = 4;

pub(super) struct UnicastTransport {
    socket: Socket,
    networks: Mutex<BTreeMap<GroupId, Network>>,
    /// The stalls that this device is paying as a customer.
    visits: Mutex<BTreeMap<GroupId, Network>>,
    /// The stalls whose staff this device has left.
    referrals: Mutex<BTreeMap<GroupId, Referral>>,
    local_address: SocketAddr,
    /// The external interfaces on which the socket is reachable, if `local_address` is unspecified.
    interfaces: Mutex<Vec<Interface>>,
}

impl UnicastTransport {
    pub fn open(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::bind(address)?;
        let (local_address, networks, interfaces) = (socket.get_local_address()?, Mutex::default(), Mutex::default());
        let transport =
            Self { socket, networks, visits: Mutex::default(), referrals: Mutex::default(), local_address, interfaces };
        transport.refresh_interfaces()?;
        Ok(transport)
    }

    /// Reads the host's interfaces, and returns whether they have changed.
    fn refresh_interfaces(&self) -> io::Result<bool> {
        if !self.local_address.ip().is_unspecified() {
            return Ok(false);
        }
        let mut interfaces = list_interfaces()?;
        interfaces.retain(|interface| {
            !interface.address.is_loopback() && (interface.address.is_ipv4() || self.local_address.is_ipv6())
        });
        Ok(std::mem::replace(&mut *self.interfaces.lock(), interfaces.clone()) != interfaces)
    }

    /// Lists the bound address or, if that is unspecified, the addresses of the host's external interfaces.
    fn list_local_addresses(&self) -> Vec<SocketAddr> {
        if !self.local_address.ip().is_unspecified() {
            return vec![self.local_address];
        }
        let interfaces = self.interfaces.lock();
        interfaces.iter().map(|interface| SocketAddr::new(interface.address, self.local_address.port())).collect()
    }

    /// Sends the probes that are due. Call it once per [`PROBE_INTERVAL`].
    fn handle_tick(&self, has_network_changed: bool) {
        let subnets: Vec<_> =
            self.interfaces.lock().iter().filter_map(|interface| interface.broadcast_address).collect();
        self.update_networks(|network| {
            if has_network_changed {
                network.peers.handle_network_change();
            }
            network.peers.handle_tick(Instant::now());
            network.send_messages(&self.socket);
            network.broadcast_probes(&self.socket, &subnets, self.local_address.port());
            network.update_cache();
        });
    }

    /// Updates the peer tables, and returns the frame that `datagram` carries, if any.
    fn handle_datagram<'a>(&self, datagram: &'a Datagram) -> Option<ReceivedFrame<'a>> {
        let source = datagram.source;
        match &datagram.bytes[..] {
            [FRAME_PREFIX, frame @ ..] => {
                self.update_networks(|network| {
                    network.peers.record_frame(Instant::now(), source);
                    network.send_messages(&self.socket);
                });
                return Some(datagram.create_frame(compute_peer_id(source), frame));
            }
            [DISCOVERY_PREFIX, message @ ..] => {
                self.update_networks(|network| network.handle_discovery(&self.socket, source, message));
                self.referrals.lock().values().for_each(|each| each.handle_discovery(&self.socket, source, message));
            }
            _ => tracing::debug!(%source, "dropped a datagram with an unknown prefix"),
        }
        None
    }

    fn update_networks(&self, mut update: impl FnMut(&mut Network)) {
        self.networks.lock().values_mut().for_each(&mut update);
        self.visits.lock().values_mut().for_each(update);
    }
}

impl Transport for UnicastTransport {
    fn get_properties(&self) -> TransportProperties {
        TransportProperties { medium: Medium::Unicast, max_payload_bytes: MAX_PAYLOAD_BYTES }
    }

    fn send_frame(&self, group_id: GroupId, transmit: &Transmit) -> io::Result<()> {
        self.networks.lock().get(&group_id).ok_or(io::ErrorKind::NotConnected)?.send_frame(&self.socket, transmit)
    }

    fn send_visit_frame(&self, group_id: GroupId, transmit: &Transmit) -> io::Result<()> {
        let mut visits = self.visits.lock();
        let network = visits.get_mut(&group_id).ok_or(io::ErrorKind::NotConnected)?;
        network.peers.expect_frames();
        network.send_frame(&self.socket, transmit)
    }

    fn receive_frames(&self, handle_frames: &mut FrameHandler) {
        let (mut next_read, mut next_refresh) = (NextRead::Blocking, Instant::now());
        while self.socket.is_open() {
            let deadline = Instant::now() + PROBE_INTERVAL;
            while let Some(datagrams) = self.socket.receive_datagrams(next_read, Some(deadline)) {
                let frames = datagrams.iter().filter_map(|datagram| self.handle_datagram(datagram));
                next_read = handle_frames(&frames.collect::<Vec<_>>());
            }
            let mut has_network_changed = false;
            if deadline >= next_refresh {
                next_refresh = deadline + REFRESH_INTERVAL;
                let result = self.refresh_interfaces();
                has_network_changed = result
                    .inspect_err(|error| tracing::warn!(%error, "failed to list the interfaces"))
                    .unwrap_or(false);
            }
            self.handle_tick(has_network_changed);
            if has_network_changed {
                next_read = handle_frames(&[]);
            }
        }
    }

    fn is_offline(&self) -> bool {
        self.list_local_addresses().is_empty()
    }

    fn get_read_progress(&self) -> Option<ReadProgress> {
        self.socket.get_read_progress()
    }

    fn close(&self) {
        self.socket.close();
    }

    fn start_discovery(&self, discovery: Discovery<'_>) {
        self.referrals.lock().remove(&discovery.group_id);
        let mut networks = self.networks.lock();
        let network = networks.entry(discovery.group_id).or_insert_with(|| Network::load(discovery));
        network.add_addresses(discovery.addresses);
        network.send_messages(&self.socket);
        network.update_cache();
    }

    fn stop_discovery(&self, group_id: GroupId) {
        self.referrals.lock().remove(&group_id);
        if let Some(mut network) = self.networks.lock().remove(&group_id) {
            network.update_cache();
        }
    }

    fn accept_customers(&self, group_id: GroupId) {
        if let Some(network) = self.networks.lock().get_mut(&group_id) {
            network.customers.get_or_insert_with(|| CustomerTable::new(group_id));
        }
    }

    fn refer_customers(&self, discovery: Discovery<'_>) {
        let addresses = Network::load(discovery).peers.select_recent_addresses();
        self.referrals.lock().insert(discovery.group_id, Referral::new(discovery.group_id, addresses));
    }

    fn start_visit(&self, group_id: GroupId, addresses: &[SocketAddr]) {
        let mut visits = self.visits.lock();
        let network = visits.entry(group_id).or_insert_with(|| Network::for_customer(group_id));
        network.add_addresses(addresses);
        network.send_messages(&self.socket);
    }

    fn stop_visit(&self, group_id: GroupId) {
        self.visits.lock().remove(&group_id);
    }

    fn store_addresses(&self, discovery: Discovery<'_>) {
        let mut network = Network::load(discovery);
        network.add_addresses(discovery.addresses);
        network.update_cache();
    }

    fn set_stalled(&self, group_id: GroupId, is_stalled: bool) {
        if let Some(network) = self.networks.lock().get_mut(&group_id) {
            network.peers.set_stalled(is_stalled);
        }
    }

    /// Includes other members' addresses, so that the invite outlives this node's presence.
    fn list_invite_addresses(&self, group_id: GroupId) -> Vec<SocketAddr> {
        let mut addresses = self.list_local_addresses();
        if let Some(network) = self.networks.lock().get(&group_id) {
            addresses.extend(network.peers.list_links().sample(&mut rand::rng(), MAX_INVITE_ADDRESSES));
        }
        addresses.truncate(MAX_INVITE_ADDRESSES);
        addresses
    }
}
