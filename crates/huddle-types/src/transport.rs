//! What the protocol knows about the network below it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Instant;

/// The first byte of the frames that belong to no group, such as a collector's. A packet filter must pass them to every device.
pub const DEVICE_FRAME_BYTE: u8 = u8::MAX;

/// The link-layer source of a datagram, as numbered by the local transport. Limits per sender are keyed by it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerId(pub u64);

/// How datagrams reach other devices.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Medium {
    /// One shared channel, on which a datagram can reach every device in range.
    #[default]
    Broadcast,
    /// One receiver per datagram, with a bitrate per device.
    Unicast,
    /// One receiver per datagram, with one bitrate shared by all devices.
    SharedUnicast,
}

/// The receivers of a datagram.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Destination {
    /// Every device in range.
    Broadcast,
    /// One device. Others overhear the datagram on [`Medium::Broadcast`].
    Peer(PeerId),
}

/// A datagram to send.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Transmit {
    /// The receivers.
    pub destination: Destination,
    /// The datagram's bytes.
    pub payload: Vec<u8>,
}

/// The measured properties of the channel, from which senders derive their rate.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct ChannelEstimate {
    /// The channel's capacity.
    pub bytes_per_s: f64,
    /// The airtime that a gossip frame costs beyond its plaintext, encryption included.
    pub frame_overhead_bytes: f64,
    /// The fraction of the capacity that the gossip frames of the whole group may use. On [`Medium::Unicast`], the
    /// fraction of its own link that one device may use.
    pub airtime_share: f64,
    /// Whether frames are probably waiting for the channel at this moment.
    pub is_busy: bool,
    /// When to transmit, if an access point repeats the frames in bursts.
    pub beacon: Option<BeaconSchedule>,
}

/// The periodic windows between the bursts of an access point.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct BeaconSchedule {
    /// The interval between two bursts.
    pub interval: Duration,
    /// The start of a past window.
    pub window_start: Instant,
    /// The length of each window.
    pub window: Duration,
}

impl BeaconSchedule {
    /// Returns the time at `phase`, from 0 to 1, of the first window that starts after `time`.
    pub fn get_next_window_time(&self, time: Instant, phase: f64) -> Instant {
        let interval_count = (time - self.window_start).div_duration_f64(self.interval) as u32 + 1;
        self.window_start + self.interval * interval_count + self.window.mul_f64(phase)
    }

    /// Returns `time` if it is in a window, and otherwise the time at `phase` of the next one.
    pub fn defer_to_window(&self, time: Instant, phase: f64) -> Instant {
        let is_in_window = self.get_next_window_time(time, 1.0) - time > self.interval;
        if is_in_window { time } else { self.get_next_window_time(time, phase) }
    }
}

impl ChannelEstimate {
    /// Returns the interval at which frames of `frame_bytes` of plaintext use exactly `airtime_share`.
    pub fn get_frame_interval(&self, frame_bytes: f64) -> Duration {
        Duration::from_secs_f64((frame_bytes + self.frame_overhead_bytes) / (self.bytes_per_s * self.airtime_share))
    }
}
