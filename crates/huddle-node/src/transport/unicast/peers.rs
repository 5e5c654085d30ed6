//! One group's peer table and the handshake that fills it. No I/O.
//!
//! An address becomes a *link*, and gets the group's frames, only after it has echoed a random cookie. So neither a
//! replayed message nor a member that lists a third party's address can direct the group's traffic elsewhere.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

/// Time between the probes of an address.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Number of unanswered probes after which an address is dormant.
const PROBE_COUNT: u8 = 8;
/// A link is probed after this long without a datagram from it.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// Time between probes of one random dormant address, which is how partitions heal.
const DORMANT_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PEERS: usize = 256;
/// Limit on the unconfirmed addresses in the table that one peer has listed.
const MAX_REFERRALS_PER_PEER: usize = 32;
/// Limit on the addresses in one reply.
const MAX_LISTED_PEERS: usize = 16;
/// Limit on the ports to which one broadcast probe is sent.
const MAX_BROADCAST_PORTS: usize = 4;

/// A discovery message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Message {
    /// `instance` identifies the sender's table, so that a node recognizes its own address.
    Probe { instance: u64, cookie: u64 },
    /// Echoes a probe's `cookie`, and lists some of the sender's links.
    Reply { cookie: u64, peers: Vec<SocketAddr> },
}

struct Peer {
    cookie: u64,
    is_linked: bool,
    /// The peer that listed this address, until it is confirmed.
    referrer: Option<SocketAddr>,
    /// `None` until the address is confirmed.
    heard_at: Option<Instant>,
    /// `None` while the address is not being probed.
    remaining_probes: Option<u8>,
}

pub(super) struct PeerTable {
    instance: u64,
    peers: BTreeMap<SocketAddr, Peer>,
    next_dormant_probe: Instant,
    /// A random link is asked for its peers whenever this is a power of two, which introduces simultaneous joiners.
    ticks_since_new_link: u64,
    /// A probe is broadcast whenever this is a power of two, which finds members whose addresses have all changed.
    ticks_since_network_change: u64,
    outbox: Vec<(SocketAddr, Message)>,
    has_new_addresses: bool,
}

impl PeerTable {
    pub fn new(now: Instant) -> Self {
        Self {
            instance: rand::random(),
            peers: BTreeMap::new(),
            next_dormant_probe: now,
            ticks_since_new_link: 0,
            ticks_since_network_change: 0,
            outbox: Vec::new(),
            has_new_addresses: false,
        }
    }

    /// Starts probing `address` unless it is linked. `referrer` is `None` for addresses from an invite or the cache.
    pub fn add_address(&mut self, address: SocketAddr, referrer: Option<SocketAddr>) {
        if !self.peers.contains_key(&address) && !self.reserve_entry(address, referrer) {
            return;
        }
        let peer = self.peers.entry(address).or_insert_with(|| {
            self.has_new_addresses |= referrer.is_none();
            Peer { cookie: rand::random(), is_linked: false, referrer, heard_at: None, remaining_probes: None }
        });
        if !peer.is_linked && peer.remaining_probes.is_none() {
            peer.remaining_probes = Some(PROBE_COUNT - 1);
            self.outbox.push((address, Message::Probe { instance: self.instance, cookie: peer.cookie }));
        }
    }

    /// Processes an authenticated `message` from `source`.
    pub fn handle_message(&mut self, now: Instant, source: SocketAddr, message: Message) {
        match message {
            Message::Probe { instance, cookie } if instance == self.instance => {
                self.peers.retain(|_, peer| peer.cookie != cookie || peer.heard_at.is_some());
            }
            Message::Probe { cookie, .. } => {
                let others = self.list_links().filter(|&address| address != source);
                let peers = others.sample(&mut rand::rng(), MAX_LISTED_PEERS);
                self.outbox.push((source, Message::Reply { cookie, peers }));
                self.add_address(source, Some(source));
            }
            Message::Reply { cookie, peers } => {
                let Some(peer) = self.peers.get_mut(&source).filter(|peer| peer.cookie == cookie) else { return };
                self.has_new_addresses |= peer.referrer.is_some();
                if !peer.is_linked {
                    self.ticks_since_new_link = 0;
                }
                let cookie = rand::random();
                *peer = Peer { cookie, is_linked: true, referrer: None, heard_at: Some(now), remaining_probes: None };
                for address in peers.into_iter().take(MAX_LISTED_PEERS) {
                    self.add_address(address, Some(source));
                }
            }
        }
    }

    /// Records a frame from `source`, which makes a keepalive unnecessary.
    pub fn record_frame(&mut self, now: Instant, source: SocketAddr) {
        if let Some(peer) = self.peers.get_mut(&source).filter(|peer| peer.is_linked) {
            peer.heard_at = Some(now);
            peer.remaining_probes = None;
        }
    }

    /// Sends the probes that are due. Call it once per [`PROBE_INTERVAL`].
    pub fn handle_tick(&mut self, now: Instant) {
        for (&address, peer) in &mut self.peers {
            if peer.is_linked && peer.heard_at.is_some_and(|time| now - time >= KEEPALIVE_INTERVAL) {
                peer.remaining_probes.get_or_insert(PROBE_COUNT);
            }
            let Some(remaining_probes) = peer.remaining_probes else { continue };
            peer.remaining_probes = remaining_probes.checked_sub(1);
            if peer.remaining_probes.is_some() {
                self.outbox.push((address, Message::Probe { instance: self.instance, cookie: peer.cookie }));
            } else {
                peer.is_linked = false;
            }
        }
        self.peers.retain(|_, peer| peer.referrer.is_none() || peer.remaining_probes.is_some());
        if now >= self.next_dormant_probe {
            self.next_dormant_probe = now + DORMANT_PROBE_INTERVAL;
            self.probe_random_peer(Peer::is_dormant);
        }
        self.ticks_since_new_link += 1;
        if self.ticks_since_new_link.is_power_of_two() {
            self.probe_random_peer(|peer| peer.is_linked);
        }
    }

    /// Probes every link, so that members learn this node's new address and unreachable links become dormant.
    pub fn handle_network_change(&mut self) {
        self.ticks_since_network_change = 0;
        self.peers
            .values_mut()
            .filter(|peer| peer.is_linked)
            .for_each(|peer| peer.remaining_probes = Some(PROBE_COUNT));
    }

    /// Returns a probe to broadcast, if one is due, and some of the ports that members use. Call it once per tick. A
    /// member that hears it probes the sender in turn, so its cookie is not needed.
    pub fn poll_broadcast(&mut self) -> Option<(Vec<u16>, Message)> {
        self.ticks_since_network_change += 1;
        self.ticks_since_network_change.is_power_of_two().then(|| {
            let ports: BTreeSet<_> = self.peers.keys().map(SocketAddr::port).collect();
            let probe = Message::Probe { instance: self.instance, cookie: rand::random() };
            (ports.into_iter().sample(&mut rand::rng(), MAX_BROADCAST_PORTS), probe)
        })
    }

    pub fn take_messages(&mut self) -> Vec<(SocketAddr, Message)> {
        std::mem::take(&mut self.outbox)
    }

    /// Returns the addresses that are worth keeping across a restart, if any were added since the last call.
    pub fn poll_cache_update(&mut self) -> Option<Vec<SocketAddr>> {
        let addresses = self.peers.iter().filter(|(_, peer)| peer.referrer.is_none()).map(|(&address, _)| address);
        std::mem::take(&mut self.has_new_addresses).then(|| addresses.collect())
    }

    pub fn list_links(&self) -> impl Iterator<Item = SocketAddr> {
        self.peers.iter().filter(|(_, peer)| peer.is_linked).map(|(&address, _)| address)
    }

    fn probe_random_peer(&mut self, is_eligible: fn(&Peer) -> bool) {
        let eligible = self.peers.iter().filter(|(_, peer)| is_eligible(peer));
        if let Some((&address, peer)) = eligible.choose(&mut rand::rng()) {
            self.outbox.push((address, Message::Probe { instance: self.instance, cookie: peer.cookie }));
        }
    }

    /// Returns whether the table takes the new `address`, and evicts the longest-dormant one if it is full.
    fn reserve_entry(&mut self, address: SocketAddr, referrer: Option<SocketAddr>) -> bool {
        let referral_count = self.peers.values().filter(|peer| referrer.is_some() && peer.referrer == referrer).count();
        if address.ip().is_multicast() || address.ip().is_unspecified() || referral_count >= MAX_REFERRALS_PER_PEER {
            return false;
        }
        if self.peers.len() < MAX_PEERS {
            return true;
        }
        let dormant = self.peers.iter().filter(|(_, peer)| peer.is_dormant());
        let oldest = dormant.min_by_key(|(_, peer)| peer.heard_at).map(|(&address, _)| address);
        oldest.and_then(|address| self.peers.remove(&address)).is_some()
    }
}

impl Peer {
    fn is_dormant(&self) -> bool {
        !self.is_linked && self.remaining_probes.is_none()
    }
}

#[cfg(test)]
mod tests;
