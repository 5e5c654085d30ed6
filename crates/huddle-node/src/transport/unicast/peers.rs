//! One group's peer table and the handshake that fills it. No I/O.
//!
//! An address becomes a *link*, and gets the group's frames, only after it has echoed a random cookie. So neither a
//! replayed message nor a member that lists a third party's address can direct the group's traffic elsewhere.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

/// Time between the probes of an address.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Number of unanswered probes after which an address is dormant.
const PROBE_COUNT: u8 = 8;
/// Number of probes of a link that does not answer a customer's frame.
const REPROBE_COUNT: u8 = 3;
/// A link is probed after this long without a datagram from it.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// Time between probes of one recently used and one random dormant address, which is how partitions heal.
const DORMANT_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Number of most recently used dormant addresses that are probed round-robin.
const RECENT_DORMANT_COUNT: usize = 4;
/// While the group is stalled, every dormant address is probed once per sweep. A sweep lasts the stall's duration
/// divided by this, within [`MIN_SWEEP_TICKS`] and [`MAX_SWEEP_TICKS`].
const SWEEP_BACKOFF_DIVISOR: u64 = 16;
const MIN_SWEEP_TICKS: u64 = 32;
const MAX_SWEEP_TICKS: u64 = 256;
/// A further link makes the one that has sent no frame for longest dormant.
const MAX_LINKS: usize = 256;
/// Exceeds [`MAX_LINKS`], so that an address never displaces a link before it has echoed its cookie.
const MAX_PEERS: usize = 2 * MAX_LINKS;
/// Limit on the unconfirmed addresses in the table that one peer has listed.
const MAX_REFERRALS_PER_PEER: usize = 32;
/// Limit on the addresses in one reply.
const MAX_LISTED_PEERS: usize = 16;
/// Limit on the members' ports to which one broadcast probe is sent.
const MAX_BROADCAST_PORTS: usize = 4;

/// A discovery message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Message {
    /// `instance` identifies the sender's table, so that a node recognizes its own address.
    Probe { instance: u64, cookie: u64 },
    /// Echoes a probe's `cookie`, and lists some of the sender's links.
    Reply { cookie: u64, peers: Vec<SocketAddr> },
}

#[derive(Default)]
struct Peer {
    cookie: u64,
    is_linked: bool,
    /// The peer that listed this address, until it is confirmed.
    referrer: Option<SocketAddr>,
    /// `None` until the address is confirmed.
    heard_at: Option<Instant>,
    /// `None` while the address is not being probed.
    remaining_probes: Option<u8>,
    last_frame_at: Option<Instant>,
    /// The value of [`PeerTable::use_count`] when the address was last added or heard.
    use_index: u64,
    /// Whether a frame restarts the handshake. Frames are not authenticated here, so only one does per confirmation.
    is_resumable: bool,
    /// The further ticks at which the link is probed, unless a frame arrives. See [`PeerTable::expect_frames`].
    remaining_reprobes: u8,
}

pub(super) struct PeerTable {
    instance: u64,
    peers: BTreeMap<SocketAddr, Peer>,
    /// Orders the addresses by their last use.
    use_count: u64,
    next_dormant_probe: Instant,
    dormant_probe_count: usize,
    /// `None` unless the group is stalled.
    ticks_since_stall: Option<u64>,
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
            use_count: 0,
            next_dormant_probe: now,
            dormant_probe_count: 0,
            ticks_since_stall: None,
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
        self.use_count += 1;
        let peer = self.peers.entry(address).or_insert_with(|| {
            self.has_new_addresses |= referrer.is_none();
            Peer { cookie: rand::random(), referrer, use_index: self.use_count, ..Peer::default() }
        });
        if referrer.is_none() {
            self.has_new_addresses |= peer.referrer.take().is_some();
            peer.use_index = self.use_count;
        }
        self.outbox.extend(peer.start_handshake(self.instance).map(|probe| (address, probe)));
    }

    /// Processes an authenticated `message` from `source`.
    pub fn handle_message(&mut self, now: Instant, source: SocketAddr, message: Message) {
        match message {
            Message::Probe { instance, cookie } if instance == self.instance => {
                self.peers.retain(|_, peer| peer.cookie != cookie || peer.heard_at.is_some());
            }
            Message::Probe { cookie, .. } => {
                let peers = self.select_referrals(source);
                self.outbox.push((source, Message::Reply { cookie, peers }));
                self.add_address(source, Some(source));
            }
            Message::Reply { cookie, peers } => {
                let Some(peer) = self.peers.get_mut(&source).filter(|peer| peer.cookie == cookie) else { return };
                self.has_new_addresses |= peer.referrer.is_some();
                if !peer.is_linked {
                    self.ticks_since_new_link = 0;
                }
                self.use_count += 1;
                *peer = Peer {
                    cookie: rand::random(),
                    is_linked: true,
                    referrer: None,
                    heard_at: Some(now),
                    remaining_probes: None,
                    last_frame_at: peer.last_frame_at,
                    use_index: self.use_count,
                    is_resumable: true,
                    remaining_reprobes: peer.remaining_reprobes,
                };
                self.enforce_link_limit(source);
                // Referrals stop at `MAX_LINKS`, since each replaced link would bring further referrals without end.
                let is_below_limit = self.list_links().count() < MAX_LINKS;
                for address in peers.into_iter().take(MAX_LISTED_PEERS).filter(|_| is_below_limit) {
                    self.add_address(address, Some(source));
                }
            }
        }
    }

    /// Records a frame from `source`, which makes a keepalive unnecessary, or restarts the handshake of a former link.
    pub fn record_frame(&mut self, now: Instant, source: SocketAddr) {
        let Some(peer) = self.peers.get_mut(&source) else { return };
        self.use_count += 1;
        (peer.last_frame_at, peer.use_index, peer.remaining_reprobes) = (Some(now), self.use_count, 0);
        if peer.is_linked {
            peer.heard_at = Some(now);
            peer.remaining_probes = None;
        } else if std::mem::take(&mut peer.is_resumable) {
            self.outbox.extend(peer.start_handshake(self.instance).map(|probe| (source, probe)));
        }
    }

    /// Probes each link at the next ticks until it sends a frame. Staff drop their answers to a customer that has not
    /// echoed their cookie since their start, and send that cookie only in answer to a probe.
    pub fn expect_frames(&mut self) {
        self.peers.values_mut().filter(|peer| peer.is_linked).for_each(|peer| peer.remaining_reprobes = REPROBE_COUNT);
    }

    /// Sets whether the group has work that makes no progress, so that any dormant address may be needed.
    pub fn set_stalled(&mut self, is_stalled: bool) {
        self.ticks_since_stall = is_stalled.then(|| self.ticks_since_stall.unwrap_or(0));
    }

    /// Sends the probes that are due. Call it once per [`PROBE_INTERVAL`].
    pub fn handle_tick(&mut self, now: Instant) {
        for (&address, peer) in &mut self.peers {
            if peer.is_linked && peer.heard_at.is_some_and(|time| now - time >= KEEPALIVE_INTERVAL) {
                peer.remaining_probes.get_or_insert(PROBE_COUNT);
            }
            if peer.remaining_reprobes > 0 && peer.remaining_probes.is_none() {
                peer.remaining_reprobes -= 1;
                self.outbox.push((address, peer.create_probe(self.instance)));
            }
            let Some(remaining_probes) = peer.remaining_probes else { continue };
            peer.remaining_probes = remaining_probes.checked_sub(1);
            if peer.remaining_probes.is_some() {
                self.outbox.push((address, peer.create_probe(self.instance)));
            } else {
                peer.is_linked = false;
            }
        }
        self.peers.retain(|_, peer| peer.referrer.is_none() || peer.remaining_probes.is_some());
        if now >= self.next_dormant_probe {
            self.next_dormant_probe = now + DORMANT_PROBE_INTERVAL;
            self.probe_dormant_peers();
        }
        self.ticks_since_stall = self.ticks_since_stall.map(|tick_count| tick_count + 1);
        if let Some((tick_index, sweep_ticks)) = self.get_sweep_position() {
            // The cookie is random and constant while the address is dormant, so it spreads the probes over the sweep.
            let due =
                self.peers.iter().filter(|(_, peer)| peer.is_dormant() && peer.cookie % sweep_ticks == tick_index);
            self.outbox.extend(due.map(|(&address, peer)| (address, peer.create_probe(self.instance))));
        }
        self.ticks_since_new_link += 1;
        if self.ticks_since_new_link.is_power_of_two() {
            self.probe_addresses(self.list_links().choose(&mut rand::rng()));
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
        let is_sweep_starting = matches!(self.get_sweep_position(), Some((1, _)));
        (self.ticks_since_network_change.is_power_of_two() || is_sweep_starting).then(|| {
            let ports: BTreeSet<_> = self.peers.keys().map(SocketAddr::port).collect();
            let probe = Message::Probe { instance: self.instance, cookie: rand::random() };
            (ports.into_iter().sample(&mut rand::rng(), MAX_BROADCAST_PORTS), probe)
        })
    }

    pub fn take_messages(&mut self) -> Vec<(SocketAddr, Message)> {
        std::mem::take(&mut self.outbox)
    }

    /// Returns the addresses that are worth keeping across a restart, least recently used first, if any were added
    /// since the last call.
    pub fn poll_cache_update(&mut self) -> Option<Vec<SocketAddr>> {
        std::mem::take(&mut self.has_new_addresses).then(|| self.list_by_last_use(|peer| peer.referrer.is_none()))
    }

    pub fn list_links(&self) -> impl Iterator<Item = SocketAddr> {
        self.peers.iter().filter(|(_, peer)| peer.is_linked).map(|(&address, _)| address)
    }

    /// Lists the addresses that satisfy `is_eligible`, least recently used first.
    fn list_by_last_use(&self, is_eligible: fn(&Peer) -> bool) -> Vec<SocketAddr> {
        let mut eligible: Vec<_> = self.peers.iter().filter(|(_, peer)| is_eligible(peer)).collect();
        eligible.sort_by_key(|(_, peer)| peer.use_index);
        eligible.into_iter().map(|(&address, _)| address).collect()
    }

    /// Selects the links to list for `receiver`. Up to half are the latest senders of frames, so that it finds the
    /// voters among many idle customers, and the others are random.
    pub fn select_referrals(&self, receiver: SocketAddr) -> Vec<SocketAddr> {
        let links = self.peers.iter().filter(|&(&address, peer)| peer.is_linked && address != receiver);
        let mut links: Vec<_> = links.map(|(&address, peer)| (peer.last_frame_at, address)).collect();
        links.sort_by_key(|&(last_frame_at, _)| Reverse(last_frame_at));
        let sender_count = links.partition_point(|(last_frame_at, _)| last_frame_at.is_some());
        let (senders, others) = links.split_at(sender_count.min(MAX_LISTED_PEERS / 2));
        let others = others.iter().sample(&mut rand::rng(), MAX_LISTED_PEERS - senders.len());
        senders.iter().chain(others).map(|&(_, address)| address).collect()
    }

    /// Selects the most recently used addresses, as many as one reply holds.
    pub fn select_recent_addresses(&self) -> Vec<SocketAddr> {
        self.list_by_last_use(|_| true).into_iter().rev().take(MAX_LISTED_PEERS).collect()
    }

    /// Returns the index of this tick in the present sweep and the sweep's length, if the group is stalled.
    fn get_sweep_position(&self) -> Option<(u64, u64)> {
        let tick_count = self.ticks_since_stall?;
        let sweep_ticks =
            (tick_count / SWEEP_BACKOFF_DIVISOR).next_power_of_two().clamp(MIN_SWEEP_TICKS, MAX_SWEEP_TICKS);
        Some((tick_count % sweep_ticks, sweep_ticks))
    }

    fn probe_dormant_peers(&mut self) {
        let dormant = self.list_by_last_use(Peer::is_dormant);
        let Some(&random) = dormant.iter().choose(&mut rand::rng()) else { return };
        let recent = &dormant[dormant.len().saturating_sub(RECENT_DORMANT_COUNT)..];
        self.dormant_probe_count += 1;
        self.probe_addresses(BTreeSet::from([random, recent[self.dormant_probe_count % recent.len()]]));
    }

    fn probe_addresses(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        for address in addresses {
            self.outbox.push((address, self.peers[&address].create_probe(self.instance)));
        }
    }

    /// Above [`MAX_LINKS`], makes the link other than `new_link` dormant that has sent no frame for longest.
    fn enforce_link_limit(&mut self, new_link: SocketAddr) {
        if self.list_links().count() <= MAX_LINKS {
            return;
        }
        let links = self.peers.iter_mut().filter(|(address, peer)| peer.is_linked && **address != new_link);
        if let Some((_, peer)) = links.min_by_key(|(_, peer)| (peer.last_frame_at, peer.use_index)) {
            (peer.is_linked, peer.remaining_probes) = (false, None);
        }
    }

    /// Returns whether the table takes the new `address`. A full table evicts its least recently used address that is
    /// not a link, preferably a dormant one.
    fn reserve_entry(&mut self, address: SocketAddr, referrer: Option<SocketAddr>) -> bool {
        let referral_count = self.peers.values().filter(|peer| referrer.is_some() && peer.referrer == referrer).count();
        if address.ip().is_multicast() || address.ip().is_unspecified() || referral_count >= MAX_REFERRALS_PER_PEER {
            return false;
        }
        if self.peers.len() < MAX_PEERS {
            return true;
        }
        let unlinked = self.peers.iter().filter(|(_, peer)| !peer.is_linked);
        let oldest = unlinked.min_by_key(|(_, peer)| (!peer.is_dormant(), peer.use_index)).map(|(&address, _)| address);
        oldest.and_then(|address| self.peers.remove(&address)).is_some()
    }
}

impl Peer {
    fn create_probe(&self, instance: u64) -> Message {
        Message::Probe { instance, cookie: self.cookie }
    }

    /// Returns the first of [`PROBE_COUNT`] probes, if the address is dormant.
    fn start_handshake(&mut self, instance: u64) -> Option<Message> {
        self.is_dormant().then(|| {
            self.remaining_probes = Some(PROBE_COUNT - 1);
            self.create_probe(instance)
        })
    }

    fn is_dormant(&self) -> bool {
        !self.is_linked && self.remaining_probes.is_none()
    }
}

#[cfg(test)]
mod tests;
