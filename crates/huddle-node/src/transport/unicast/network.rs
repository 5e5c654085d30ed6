//! One group's peers, with the encryption of discovery messages and the address cache.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Instant;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use huddle_types::{Destination, GroupId, Hash, Transmit, codec};

use super::customers::CustomerTable;
use super::peers::{Message, PeerTable};
use super::{DISCOVERY_PREFIX, FRAME_PREFIX};
use crate::directory::write_private_file;
use crate::transport::Discovery;
use crate::transport::config::DEFAULT_UNICAST_ADDRESS;
use crate::transport::socket::{Socket, canonicalize_address, compute_peer_id};

const NONCE_BYTES: usize = 24;

pub(super) struct Network {
    pub peers: PeerTable,
    cipher: DiscoveryCipher,
    /// `None` for a customer, which keeps no file of a stall.
    cache_path: Option<PathBuf>,
    /// Present on a stall's staff.
    pub customers: Option<CustomerTable>,
}

impl Network {
    /// Starts with the cached addresses. A missing or damaged cache only means fewer addresses to try.
    pub fn load(discovery: Discovery<'_>) -> Self {
        let cipher = DiscoveryCipher::new(Hash::compute("huddle unicast discovery", &discovery.group_key));
        let cache_path = Some(discovery.cache_path.to_owned());
        let mut network = Self { peers: PeerTable::new(Instant::now()), cipher, cache_path, customers: None };
        let cache = std::fs::read_to_string(discovery.cache_path).unwrap_or_default();
        network.add_addresses(&Vec::from_iter(cache.lines().flat_map(str::parse)));
        network
    }

    /// Returns the network in which a customer reaches the staff of the stall `group_id`.
    pub fn for_customer(group_id: GroupId) -> Self {
        let cipher = DiscoveryCipher::for_customers(group_id);
        Self { peers: PeerTable::new(Instant::now()), cipher, cache_path: None, customers: None }
    }

    /// Adds `addresses` from an invite or the cache. Their probes wait for [`Self::send_messages`].
    pub fn add_addresses(&mut self, addresses: &[SocketAddr]) {
        addresses.iter().for_each(|&address| self.peers.add_address(canonicalize_address(address), None));
    }

    /// Processes `sealed_message` if it is encrypted with this group's key.
    pub fn handle_discovery(&mut self, socket: &Socket, source: SocketAddr, sealed_message: &[u8]) {
        if let Some(message) = self.cipher.open_message(sealed_message) {
            self.peers.handle_message(Instant::now(), source, message);
            self.send_messages(socket);
        } else if let Some(customers) = &mut self.customers {
            customers.handle_discovery(socket, source, sealed_message, &self.peers);
        }
    }

    /// Sends `transmit` to the links that it names, or to the one customer.
    pub fn send_frame(&self, socket: &Socket, transmit: &Transmit) -> io::Result<()> {
        let datagram = [&[FRAME_PREFIX], &transmit.payload[..]].concat();
        let Destination::Peer(peer) = transmit.destination else {
            return self
                .peers
                .list_links()
                .map(|address| socket.send_datagram(address, &datagram))
                .fold(Ok(()), Result::and);
        };
        let address = (self.peers.list_links().find(|&address| compute_peer_id(address) == peer))
            .or_else(|| self.customers.as_ref()?.find_address(peer));
        address.map_or(Ok(()), |address| socket.send_datagram(address, &datagram))
    }

    pub fn send_messages(&mut self, socket: &Socket) {
        for (address, message) in self.peers.take_messages() {
            self.cipher.send_message(socket, address, &message);
        }
    }

    /// Sends the broadcast probe, if one is due, to each of the broadcast addresses `subnets`. Besides members' ports
    /// it goes to `local_port` and the default port, because an invite may have no address.
    pub fn broadcast_probes(&mut self, socket: &Socket, subnets: &[Ipv4Addr], local_port: u16) {
        let Some((ports, message)) = self.peers.poll_broadcast().filter(|_| !subnets.is_empty()) else { return };
        let ports = BTreeSet::from_iter(ports.into_iter().chain([local_port, DEFAULT_UNICAST_ADDRESS.port()]));
        // Only for these datagrams, so that the kernel refuses a broadcast address that a member lists as a peer.
        let allow_broadcast = |is_allowed| {
            if let Err(error) = socket.set_broadcast(is_allowed) {
                tracing::warn!(%error, is_allowed, "failed to set SO_BROADCAST");
            }
        };
        allow_broadcast(true);
        for &subnet in subnets {
            ports.iter().for_each(|&port| self.cipher.send_message(socket, (subnet, port).into(), &message));
        }
        allow_broadcast(false);
    }

    pub fn update_cache(&mut self) {
        let Some((addresses, path)) = self.peers.poll_cache_update().zip(self.cache_path.as_ref()) else { return };
        let cache: String = addresses.iter().map(|address| format!("{address}\n")).collect();
        if let Err(error) = write_private_file(path, cache.as_bytes()) {
            tracing::warn!(%error, "failed to store peer addresses");
        }
    }
}

/// Encrypts discovery messages.
pub(super) struct DiscoveryCipher(XChaCha20Poly1305);

impl DiscoveryCipher {
    fn new(key: Hash) -> Self {
        Self(XChaCha20Poly1305::new(&key.0.into()))
    }

    /// Returns the cipher that anyone with the code of the stall `group_id` has.
    pub fn for_customers(group_id: GroupId) -> Self {
        Self::new(Hash::compute("huddle unicast customer discovery", &group_id))
    }

    pub fn send_message(&self, socket: &Socket, address: SocketAddr, message: &Message) {
        let nonce: [u8; NONCE_BYTES] = rand::random();
        let ciphertext = self.0.encrypt(&nonce.into(), &*codec::encode(message));
        let ciphertext = ciphertext.expect("a discovery message is below the cipher's length limit");
        if let Err(error) = socket.send_datagram(address, &[&[DISCOVERY_PREFIX], &nonce[..], &ciphertext].concat()) {
            tracing::debug!(%address, %error, "failed to send a discovery message");
        }
    }

    pub fn open_message(&self, sealed_message: &[u8]) -> Option<Message> {
        let (nonce, ciphertext) = sealed_message.split_first_chunk::<NONCE_BYTES>()?;
        codec::decode(&self.0.decrypt(nonce.into(), ciphertext).ok()?).ok()
    }
}
