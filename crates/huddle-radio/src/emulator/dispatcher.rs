//! The emulator's state: the radio model and the UDP address of each station.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use hdrhistogram::Histogram;
use huddle_types::{Instant, PeerId};

use super::EmulatorStatistics;
use super::wire::{Message, ScheduledFrame};
use crate::config::convert_to_micros;
use crate::{Delivery, Placement, Radio};

/// Unknown stations are refused while the emulator has this many.
const MAX_STATIONS: usize = 4096;
/// A station that attached without [`Dispatcher::add_station`] is removed after this long without a datagram.
const STATION_TIMEOUT: Duration = Duration::from_secs(120);
/// A frame that is this far behind schedule is dropped, which bounds the backlog on an overloaded machine.
const MAX_LATENESS: Duration = Duration::from_secs(2);
/// The part of the latency by which a frame is sent ahead of its arrival. The remainder collects frames into bundles.
const LEAD_RATIO: f64 = 0.4;
/// A bundle of several frames holds at most this many bytes, counting [`FRAME_HEADER_BYTES`] for each.
const MAX_BUNDLE_BYTES: usize = 8192;
const FRAME_HEADER_BYTES: usize = 16;
/// Multiples of this, modulo 1, cover the line evenly however many stations attach.
const GOLDEN_RATIO_FRACTION: f64 = 0.618_033_988_749_895;

#[derive(Debug)]
struct Endpoint {
    address: Option<SocketAddr>,
    /// `None` for a station that never expires.
    expires_at: Option<Instant>,
}

/// The frames of one datagram to one station.
pub(super) struct Bundle {
    pub address: SocketAddr,
    deliveries: Vec<Delivery>,
}

impl Bundle {
    /// Returns the datagram to send at `now`.
    pub fn encode(&self, now: Instant) -> Vec<u8> {
        let frames = self.deliveries.iter().map(|delivery| {
            let delay_us = delivery.time.0.cast_signed() - now.0.cast_signed();
            let delay_us = delay_us.clamp(i32::MIN.into(), i32::MAX.into()) as i32;
            ScheduledFrame { source: delivery.source, delay_us, payload: &delivery.payload }
        });
        Message::Deliver(frames.collect()).encode()
    }
}

#[derive(Debug)]
pub(super) struct Dispatcher {
    pub radio: Radio,
    endpoints: HashMap<PeerId, Endpoint>,
    /// The deliveries to send now, by receiver.
    backlog: BTreeMap<PeerId, VecDeque<Delivery>>,
    attach_count: u32,
    rejected_count: u64,
    dispatched_count: u64,
    pub lateness_us: Histogram<u64>,
}

impl Dispatcher {
    pub fn new(radio: Radio) -> Self {
        let lateness_us = Histogram::new_with_max(u64::from(u32::MAX), 2).expect("the histogram bounds are valid");
        Self {
            radio,
            endpoints: HashMap::new(),
            backlog: BTreeMap::new(),
            dispatched_count: 0,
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
                let (medium, max_payload_bytes) = (config.medium, config.max_payload_bytes);
                Some(
                    Message::Welcome { medium, max_payload_bytes, bitrate_bps: config.get_announced_bitrate_bps() }
                        .encode(),
                )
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

    /// Returns the next bundle to send. Once one delivery is due for sending, so are all that the model has scheduled.
    pub fn poll_bundle(&mut self, now: Instant) -> Option<Bundle> {
        loop {
            if self.backlog.is_empty() && self.poll_timeout()? <= now {
                self.collect_deliveries(now);
            }
            let (receiver, mut queue) = self.backlog.pop_first()?;
            let Some(address) = self.endpoints.get(&receiver).and_then(|endpoint| endpoint.address) else { continue };
            let (mut deliveries, mut byte_count) = (Vec::new(), 0);
            while let Some(delivery) = queue.pop_front_if(|delivery| {
                byte_count += delivery.payload.len() + FRAME_HEADER_BYTES;
                deliveries.is_empty() || byte_count <= MAX_BUNDLE_BYTES
            }) {
                let lateness = now - delivery.time;
                self.lateness_us.saturating_record(lateness.as_micros() as u64);
                deliveries.extend((lateness < MAX_LATENESS).then_some(delivery));
            }
            if !queue.is_empty() {
                self.backlog.insert(receiver, queue);
            }
            self.dispatched_count += deliveries.len() as u64;
            if !deliveries.is_empty() {
                return Some(Bundle { address, deliveries });
            }
        }
    }

    /// Returns when to call [`Self::poll_bundle`] again, after it has returned `None`.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let lead_us = convert_to_micros(LEAD_RATIO * self.radio.get_config().latency_ms);
        Some(Instant(self.radio.poll_timeout()?.0.saturating_sub(lead_us)))
    }

    fn collect_deliveries(&mut self, now: Instant) {
        self.radio.handle_timeout(now);
        while let Some(delivery) = self.radio.poll_delivery(Instant(u64::MAX)) {
            self.backlog.entry(delivery.receiver).or_default().push_back(delivery);
        }
    }

    pub fn get_statistics(&mut self, now: Instant) -> EmulatorStatistics {
        EmulatorStatistics {
            radio: self.radio.get_statistics(now),
            station_count: self.endpoints.len(),
            rejected_count: self.rejected_count,
            dispatched_count: self.dispatched_count,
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
