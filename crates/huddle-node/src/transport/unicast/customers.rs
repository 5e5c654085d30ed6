//! The addresses of a stall's customers, which do not hold the group key.
//!
//! A customer runs the members' handshake under a key that the stall's code gives. Its address gets only the frames that
//! are sent to it alone, and only after it has echoed a cookie. It is never probed unasked, listed to others or stored.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use huddle_types::{GroupId, Hash, PeerId};

use super::network::DiscoveryCipher;
use super::peers::{Message, PeerTable};
use crate::transport::socket::{Socket, compute_peer_id};

/// A further customer replaces the one that echoed first. A purchase starts with a new handshake.
const MAX_CUSTOMERS: usize = 4096;

/// Marks a probe of staff, so that two of their tables never probe each other in turn.
const STAFF_INSTANCE: u64 = 0;

/// Answers the customers of a stall that this device has left with the addresses of its other members.
pub(super) struct Referral {
    cipher: DiscoveryCipher,
    addresses: Vec<SocketAddr>,
}

impl Referral {
    pub fn new(group_id: GroupId, addresses: Vec<SocketAddr>) -> Self {
        Self { cipher: DiscoveryCipher::for_customers(group_id), addresses }
    }

    pub fn handle_discovery(&self, socket: &Socket, source: SocketAddr, sealed_message: &[u8]) {
        if let Some(Message::Probe { cookie, .. }) = self.cipher.open_message(sealed_message) {
            self.cipher.send_message(socket, source, &Message::Reply { cookie, peers: self.addresses.clone() });
        }
    }
}

pub(super) struct CustomerTable {
    cipher: DiscoveryCipher,
    /// Makes each address's cookie, so that a probe leaves no state.
    cookie_key: [u8; 32],
    addresses: BTreeMap<PeerId, SocketAddr>,
    /// The keys of `addresses`, oldest first.
    arrivals: VecDeque<PeerId>,
}

impl CustomerTable {
    pub fn new(group_id: GroupId) -> Self {
        let (cipher, cookie_key) = (DiscoveryCipher::for_customers(group_id), rand::random());
        Self { cipher, cookie_key, addresses: BTreeMap::new(), arrivals: VecDeque::new() }
    }

    pub fn find_address(&self, peer: PeerId) -> Option<SocketAddr> {
        self.addresses.get(&peer).copied()
    }

    /// Processes `sealed_message` if it is a customer's. The reply lists the other `staff`, whom the code may lack.
    pub fn handle_discovery(&mut self, socket: &Socket, source: SocketAddr, sealed_message: &[u8], staff: &PeerTable) {
        let Some(message) = self.cipher.open_message(sealed_message) else { return };
        let expected_cookie =
            u64::from_le_bytes(Hash::compute("huddle unicast cookie", &(self.cookie_key, source)).truncate());
        let peer = compute_peer_id(source);
        match message {
            Message::Probe { instance, cookie } => {
                // A customer learns this address only from a probe, and forgets it between its purchases.
                if instance != STAFF_INSTANCE {
                    let probe = Message::Probe { instance: STAFF_INSTANCE, cookie: expected_cookie };
                    self.cipher.send_message(socket, source, &probe);
                }
                self.cipher.send_message(
                    socket,
                    source,
                    &Message::Reply { cookie, peers: staff.select_referrals(source) },
                );
            }
            Message::Reply { cookie, .. }
                if cookie == expected_cookie && self.addresses.insert(peer, source).is_none() =>
            {
                self.arrivals.push_back(peer);
                if self.arrivals.len() > MAX_CUSTOMERS {
                    self.arrivals.pop_front().into_iter().for_each(|oldest| _ = self.addresses.remove(&oldest));
                }
            }
            Message::Reply { .. } => {}
        }
    }
}
