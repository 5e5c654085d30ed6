//! Settings of the radio model: the `[radio]` section of a scenario.

use std::num::NonZeroU64;

use huddle_types::Medium;
use serde::{Deserialize, Serialize};

/// Upper limit of `max_payload_bytes`, which leaves room for the emulator's header in one UDP datagram.
const MAX_PAYLOAD_LIMIT_BYTES: usize = 65_000;
/// Upper limit of every setting in milliseconds: one hour.
const MAX_DELAY_MS: f64 = 3_600_000.0;

/// Settings of one radio. The default is one 1 Mbit/s broadcast channel with 20% loss and 50 to 70 ms of latency.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RadioConfig {
    /// Whether a frame has many receivers or one, and whether stations share the bitrate.
    pub medium: Medium,
    /// Bitrate of the shared channel or, for [`Medium::Unicast`], of each station in each direction.
    pub bitrate_bps: u64,
    /// The bitrate that stations are told, as a multiple of `bitrate_bps`. With 0 they are told none.
    pub announced_bitrate_ratio: f64,
    /// Airtime charged per frame on top of its payload.
    pub frame_overhead_bytes: usize,
    /// Larger payloads are dropped.
    pub max_payload_bytes: usize,
    /// Long-run probability that a given receiver misses a given frame.
    pub loss: f64,
    /// Mean length of a receiver's outage (Gilbert-Elliott model); 0 makes losses independent.
    pub loss_burst_ms: f64,
    /// Fraction of `loss` in which every receiver misses the frame.
    pub collision_ratio: f64,
    /// One-way delay, added after the frame's airtime.
    pub latency_ms: f64,
    /// Upper bound of a uniform extra delay per receiver.
    pub jitter_ms: f64,
    /// A station's range is `1 / hop_count` of the line on which the stations stand.
    pub hop_count: u32,
    /// On unicast media, the number of other stations that each one reaches; 0 is no limit.
    pub max_links: usize,
    /// Above 0, an access point repeats every broadcast: each frame costs its airtime twice and waits for the next
    /// multiple of this interval.
    pub relay_interval_ms: f64,
    /// Above 0, the access point holds at most this many frames between beacons, and drops the oldest.
    pub relay_buffer_frames: usize,
    /// Whether stations contend for the broadcast medium as in 802.11, so that frames which start in the same slot are
    /// lost to all. Otherwise they share it fairly and never collide. `loss` applies in both cases.
    pub contention: bool,
    /// Capacity of each sender's queue. A frame that finds it full is dropped.
    pub queue_frames: usize,
}

impl Default for RadioConfig {
    fn default() -> Self {
        Self {
            medium: Medium::Broadcast,
            bitrate_bps: 1_000_000,
            announced_bitrate_ratio: 1.0,
            frame_overhead_bytes: 100,
            max_payload_bytes: 1400,
            loss: 0.2,
            loss_burst_ms: 0.0,
            collision_ratio: 0.0,
            latency_ms: 50.0,
            jitter_ms: 20.0,
            hop_count: 1,
            max_links: 0,
            relay_interval_ms: 0.0,
            relay_buffer_frames: 0,
            contention: false,
            queue_frames: 128,
        }
    }
}

/// A [`RadioConfig`] is invalid.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message names its fields")]
pub enum ConfigError {
    #[error("radio.{key} is {value}, but must be between {minimum} and {maximum}")]
    OutOfRange { key: &'static str, value: f64, minimum: f64, maximum: f64 },
    #[error("radio.{key} requires {requirement}")]
    MissingRequirement { key: &'static str, requirement: &'static str },
}

impl RadioConfig {
    /// Checks that every field is in range and that the fields fit each other.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let ranges = [
            ("bitrate_bps", self.bitrate_bps as f64, 1.0, 1e12),
            ("announced_bitrate_ratio", self.announced_bitrate_ratio, 0.0, 1000.0),
            ("frame_overhead_bytes", self.frame_overhead_bytes as f64, 0.0, MAX_PAYLOAD_LIMIT_BYTES as f64),
            ("max_payload_bytes", self.max_payload_bytes as f64, 1.0, MAX_PAYLOAD_LIMIT_BYTES as f64),
            ("loss", self.loss, 0.0, 1.0),
            ("loss_burst_ms", self.loss_burst_ms, 0.0, MAX_DELAY_MS),
            ("collision_ratio", self.collision_ratio, 0.0, 1.0),
            ("latency_ms", self.latency_ms, 0.0, MAX_DELAY_MS),
            ("jitter_ms", self.jitter_ms, 0.0, MAX_DELAY_MS),
            ("hop_count", f64::from(self.hop_count), 1.0, 1000.0),
            ("relay_interval_ms", self.relay_interval_ms, 0.0, MAX_DELAY_MS),
            ("queue_frames", self.queue_frames as f64, 1.0, 65_536.0),
        ];
        for (key, value, minimum, maximum) in ranges {
            if !(minimum..=maximum).contains(&value) {
                return Err(ConfigError::OutOfRange { key, value, minimum, maximum });
            }
        }
        if self.contention && self.medium != Medium::Broadcast {
            return Err(ConfigError::MissingRequirement { key: "contention", requirement: "the broadcast medium" });
        }
        if self.relay_buffer_frames > 0 && self.get_beacon_interval_us().is_none() {
            let requirement = "the broadcast medium and a relay_interval_ms above 0";
            return Err(ConfigError::MissingRequirement { key: "relay_buffer_frames", requirement });
        }
        Ok(())
    }

    /// Returns the bitrate that stations are told.
    pub fn get_announced_bitrate_bps(&self) -> Option<NonZeroU64> {
        NonZeroU64::new((self.bitrate_bps as f64 * self.announced_bitrate_ratio) as u64)
    }

    /// Returns the access point's beacon interval, if there is an access point.
    pub(crate) fn get_beacon_interval_us(&self) -> Option<u64> {
        let interval_us = convert_to_micros(self.relay_interval_ms);
        (self.medium == Medium::Broadcast && interval_us > 0).then_some(interval_us)
    }

    /// Returns the time for which a frame with `payload_bytes` occupies its channel. Under contention the access
    /// point's copy is a transmission of its own.
    pub(crate) fn compute_airtime_us(&self, payload_bytes: usize) -> u64 {
        let copy_count = if self.get_beacon_interval_us().is_some() && !self.contention { 2 } else { 1 };
        let bit_count = (payload_bytes + self.frame_overhead_bytes) as u64 * 8 * copy_count;
        (bit_count * 1_000_000).div_ceil(self.bitrate_bps).max(1)
    }
}

pub(crate) fn convert_to_micros(milliseconds: f64) -> u64 {
    (milliseconds * 1000.0) as u64
}
