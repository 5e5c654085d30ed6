//! The emulator's state: the radio model and the UDP address of each station.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use hdrhistogram::Histogram;
use huddle_types::{Instant, PeerId};

use super::EmulatorStatistics;
use super::wire::Message;
use crate::config::convert_to_micros;
use crate::{Delivery, Placement, Radio};

/// Unknown stations are refused while the emulator has this many.
const MAX_STATIONS: usize = 4096;
/// A station that attached without [`Relay::add_station`] is removed after this long without a datagram.
const STATION_TIMEOUT: Duration = Duration::from_secs(120);
/// A frame that is this far behind schedule is dropped, which bounds the backlog on an overloaded machine.
const MAX_LATENESS: Duration = Duration::from_secs(2);
/// Multiples of this, modulo 1, cover the line evenly however many stations attach.
const GOLDEN_RATIO_FRACTION: f64 = 0.618_033_988_749_895;

#[derive(Debug)]
struct Endpoint {
    address: Option<SocketAddr>,
    /// `None` for a station that never expires.
    expires_at: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct Relay {
    pub radio: Radio,
    endpoints: HashMap<PeerId, Endpoint>,
    /// The upcoming deliveries of each delivery thread, by time. A receiver always maps to the same shard.
    shards: Vec<VecDeque<Delivery>>,
    attach_count: u32,
    rejected_count: u64,
    relayed_count: u64,
    pub lateness_us: Histogram<u64>,
}

impl Relay {
    pub fn new(radio: Radio, shard_count: usize) -> Self {
        let lateness_us = Histogram::new_with_max(u64::from(u32::MAX), 2).expect("the histogram bounds are valid");
        Self {
            radio,
            endpoints: HashMap::new(),
            shards: vec![VecDeque::new(); shard_count],
            relayed_count: 0,
            attach_count: 0,
            rejected_count: 0,
            lateness_us,
        }
    }

    pub fn add_station(&mut self, now: Instant, station: PeerId, placement: Placement) {
        self.radio.add_station(now, station, placement);
        let address = self.endpoints.get(&station).and_then(|endpoint| endpoint.address);
        self.endpoints.insert(station, Endpoint { address, expires_at: None });
    }

    pub fn remove_station(&mut self, now: Instant, station: PeerId) {
        self.radio.remove_station(now, station);
        self.endpoints.remove(&station);
    }

    /// Processes a datagram from `address`, and returns the reply, if it has one.
    pub fn handle_datagram(&mut self, now: Instant, address: SocketAddr, datagram: &[u8]) -> Option<Vec<u8>> {
        match Message::decode(datagram) {
            Some(Message::Attach { station }) if self.register_address(now, station, address) => {
                let config = self.radio.get_config();
                Some(Message::Welcome { medium: config.medium, max_payload_bytes: config.max_payload_bytes }.encode())
            }
            Some(Message::Transmit { station, destination, payload })
                if self.register_address(now, station, address) =>
            {
                self.radio.handle_transmit(now, station, destination, payload);
                None
            }
            _ => {
                self.rejected_count += 1;
                None
            }
        }
    }

    /// Returns the next datagram of `shard_index` that is due at `now`, with its destination.
    pub fn poll_datagram(&mut self, now: Instant, shard_index: usize) -> Option<(SocketAddr, Vec<u8>)> {
        self.distribute_deliveries(now);
        loop {
            let delivery = self.shards[shard_index].pop_front_if(|delivery| delivery.time <= now)?;
            let Some(address) = self.endpoints.get(&delivery.receiver).and_then(|endpoint| endpoint.address) else {
                continue;
            };
            self.lateness_us.saturating_record(now.0 - delivery.time.0);
            if now - delivery.time < MAX_LATENESS {
                self.relayed_count += 1;
                let message = Message::Deliver { source: delivery.source, payload: &delivery.payload };
                return Some((address, message.encode()));
            }
        }
    }

    /// Returns when to call [`Self::poll_datagram`] for `shard_index` again.
    pub fn poll_timeout(&self, shard_index: usize) -> Option<Instant> {
        self.shards[shard_index].front().map(|delivery| delivery.time).or(self.radio.poll_timeout())
    }

    /// Reads as far ahead as the model allows, so that each thread wakes only for its own deliveries.
    fn distribute_deliveries(&mut self, now: Instant) {
        self.radio.handle_timeout(now);
        let horizon = Instant(now.0 + convert_to_micros(self.radio.get_config().latency_ms));
        while let Some(delivery) = self.radio.poll_delivery(horizon) {
            let shard_index = delivery.receiver.0 % self.shards.len() as u64;
            self.shards[shard_index as usize].push_back(delivery);
        }
    }

    pub fn get_statistics(&mut self, now: Instant) -> EmulatorStatistics {
        EmulatorStatistics {
            radio: self.radio.get_statistics(now),
            station_count: self.endpoints.len(),
            rejected_count: self.rejected_count,
            relayed_count: self.relayed_count,
            lateness_p50: Duration::from_micros(self.lateness_us.value_at_quantile(0.5)),
            lateness_p99: Duration::from_micros(self.lateness_us.value_at_quantile(0.99)),
            lateness_max: Duration::from_micros(self.lateness_us.max()),
        }
    }

    /// Records that `station` is at `address`. Returns false if the station is unknown and there is no room for it.
    fn register_address(&mut self, now: Instant, station: PeerId, address: SocketAddr) -> bool {
        let expires_at = Some(now + STATION_TIMEOUT);
        if let Some(endpoint) = self.endpoints.get_mut(&station) {
            *endpoint = Endpoint { address: Some(address), expires_at: endpoint.expires_at.and(expires_at) };
            return true;
        }
        for (expired, _) in self.endpoints.extract_if(|_, endpoint| endpoint.expires_at.is_some_and(|time| time < now))
        {
            self.radio.remove_station(now, expired);
        }
        if self.endpoints.len() >= MAX_STATIONS {
            return false;
        }
        let position = (f64::from(self.attach_count) * GOLDEN_RATIO_FRACTION).fract();
        self.attach_count = self.attach_count.wrapping_add(1);
        self.radio.add_station(now, station, Placement { network: 0, position });
        self.endpoints.insert(station, Endpoint { address: Some(address), expires_at });
        true
    }
}
