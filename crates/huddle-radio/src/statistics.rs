//! Counters of a radio's traffic.

use std::collections::BTreeMap;

use huddle_types::{Medium, PeerId};

/// What one station has sent. Every counter is cumulative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StationStatistics {
    /// Time for which its frames occupied the channel or its uplink.
    pub airtime_us: u64,
    /// Frames transmitted.
    pub frame_count: u64,
    /// Payload bytes transmitted, without the per-frame overhead.
    pub payload_bytes: u64,
}

/// A snapshot of a radio's cumulative counters.
#[derive(Clone, Debug, PartialEq)]
pub struct RadioStatistics {
    medium: Medium,
    /// The radio's clock at the snapshot.
    pub time_us: u64,
    /// Frames that reached a receiver, counted once per receiver.
    pub delivered_count: u64,
    /// Frames that a reachable receiver missed, counted once per receiver.
    pub lost_count: u64,
    /// Transmissions, retries and the access point's included, that started in the same slot as another.
    pub collided_count: u64,
    /// Frames dropped because a queue was full.
    pub overflow_count: u64,
    /// Frames dropped because they exceeded `max_payload_bytes`.
    pub oversized_count: u64,
    /// What all stations sent together, removed ones included. Frames that overlap count their airtime once.
    pub total: StationStatistics,
    /// What each present station sent.
    pub stations: BTreeMap<PeerId, StationStatistics>,
}

impl RadioStatistics {
    pub(crate) fn new(medium: Medium) -> Self {
        Self {
            medium,
            time_us: 0,
            delivered_count: 0,
            lost_count: 0,
            collided_count: 0,
            overflow_count: 0,
            oversized_count: 0,
            total: StationStatistics::default(),
            stations: BTreeMap::new(),
        }
    }

    /// Counts a transmission for which the channel is busy, of one frame from each of `senders` with its airtime.
    pub(crate) fn record_airtime(&mut self, senders: impl IntoIterator<Item = (PeerId, u64)>) {
        let mut busy_us = 0;
        for (source, airtime_us) in senders {
            self.stations.entry(source).or_default().airtime_us += airtime_us;
            busy_us = busy_us.max(airtime_us);
        }
        self.total.airtime_us += busy_us;
    }

    pub(crate) fn record_frame(&mut self, source: PeerId, payload_bytes: usize) {
        for counters in [&mut self.total, self.stations.entry(source).or_default()] {
            counters.frame_count += 1;
            counters.payload_bytes += payload_bytes as u64;
        }
    }

    /// Returns the busy fraction of the channel between the snapshot `earlier` and this one; for
    /// [`Medium::Unicast`], of the busiest station's uplink.
    pub fn compute_airtime_ratio(&self, earlier: &Self) -> f64 {
        let airtime_us = if self.medium == Medium::Unicast {
            let get_earlier_us = |id| earlier.stations.get(id).map_or(0, |station| station.airtime_us);
            let increases = self.stations.iter().map(|(id, now)| now.airtime_us.saturating_sub(get_earlier_us(id)));
            increases.max().unwrap_or(0)
        } else {
            self.total.airtime_us.saturating_sub(earlier.total.airtime_us)
        };
        airtime_us as f64 / self.time_us.saturating_sub(earlier.time_us).max(1) as f64
    }
}
