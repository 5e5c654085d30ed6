//! Amounts and rates of traffic, and the airtime that they take.

use std::num::NonZeroU64;
use std::ops::{Add, AddAssign, Mul};

pub(super) const TYPICAL_FRAME: Traffic = Traffic { frame_count: 1.0, bytes: 128.0 };
/// Two measurements of an unchanged channel differ by less than this factor.
const MAX_ERROR_FACTOR: f64 = 1.5;

/// A number of datagrams and their total length, or a rate of both.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Traffic {
    pub frame_count: f64,
    pub bytes: f64,
}

impl Traffic {
    pub fn from_datagram(length: usize) -> Self {
        Self { frame_count: 1.0, bytes: length as f64 }
    }
}

impl Add for Traffic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { frame_count: self.frame_count + other.frame_count, bytes: self.bytes + other.bytes }
    }
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Mul<f64> for Traffic {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { frame_count: self.frame_count * factor, bytes: self.bytes * factor }
    }
}

/// A datagram occupies the channel for `(length + overhead_bytes) * byte_time_s`.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct AirtimeModel {
    pub byte_time_s: f64,
    pub overhead_bytes: f64,
}

impl AirtimeModel {
    /// The assumption before any measurement: the lowest Wi-Fi rate, with its MAC, IP and UDP headers.
    pub const INITIAL: Self = Self { byte_time_s: 8e-6, overhead_bytes: 100.0 };
    /// 200 Mbit/s.
    pub const MIN_BYTE_TIME_S: f64 = 4e-8;
    /// 64 kbit/s, at which a join and a purchase still take only seconds. No unsigned signal makes the estimate slower.
    pub const SLOWEST: Self = Self { byte_time_s: 1.25e-4, ..Self::INITIAL };

    /// Returns the model of a channel of `bitrate_bps` with the usual headers.
    pub fn from_bitrate(bitrate_bps: NonZeroU64) -> Self {
        Self { byte_time_s: 8.0 / bitrate_bps.get() as f64, ..Self::INITIAL }.clamp_byte_time()
    }

    /// Returns the model with `overhead_bytes` in which `traffic` takes `airtime_s`.
    pub fn from_airtime(traffic: Traffic, airtime_s: f64, overhead_bytes: f64) -> Self {
        let byte_time_s = airtime_s / (traffic.bytes + traffic.frame_count * overhead_bytes).max(1.0);
        Self { byte_time_s, overhead_bytes }.clamp_byte_time()
    }

    /// Returns the nearest model in which neither a byte nor a typical frame takes longer than in [`Self::SLOWEST`].
    pub fn clamp_byte_time(self) -> Self {
        let max_byte_time_s = (Self::SLOWEST.compute_airtime_s(TYPICAL_FRAME)
            / (TYPICAL_FRAME.bytes + self.overhead_bytes))
            .min(Self::SLOWEST.byte_time_s);
        Self { byte_time_s: self.byte_time_s.clamp(Self::MIN_BYTE_TIME_S, max_byte_time_s), ..self }
    }

    /// Returns whether this model is slower than `other` by more than the error of a measurement.
    pub fn is_much_slower_than(self, other: Self) -> bool {
        self.compute_airtime_s(TYPICAL_FRAME) > MAX_ERROR_FACTOR * other.compute_airtime_s(TYPICAL_FRAME)
    }

    /// Returns the airtime of `traffic`, which for a rate is the fraction of the channel that it uses.
    pub fn compute_airtime_s(self, traffic: Traffic) -> f64 {
        (traffic.bytes + traffic.frame_count * self.overhead_bytes) * self.byte_time_s
    }
}

/// An exponentially weighted moving average of traffic per second.
#[derive(Debug, Default)]
pub(super) struct RateMeter {
    pending: Traffic,
    rate: Traffic,
}

impl RateMeter {
    pub fn record_traffic(&mut self, traffic: Traffic) {
        self.pending += traffic;
    }

    /// Folds in the traffic of the last `elapsed_s`, which must be positive.
    pub fn update_rate(&mut self, elapsed_s: f64, time_constant_s: f64) {
        let decay = (-elapsed_s / time_constant_s).exp();
        self.rate = self.rate * decay + std::mem::take(&mut self.pending) * ((1.0 - decay) / elapsed_s);
    }

    pub fn get_rate(&self) -> Traffic {
        self.rate
    }
}
