//! Probe trains. While a train waits in its sender's queue the channel is never idle, so the time that the train takes
//! is the airtime of its probes and of the cross traffic between them.

use std::time::Duration;

use huddle_types::Instant;
use serde::{Deserialize, Serialize};

use super::traffic::Traffic;

pub(super) const MIN_PROBE_COUNT: u8 = 16;
/// Fits an access point's buffer, beside the turns of one beacon interval.
pub(super) const MAX_PROBE_COUNT: u8 = 40;
const MIN_ARRIVAL_COUNT: usize = 4;
/// The silence that ends a train.
const TRAIN_TIMEOUT: Duration = Duration::from_millis(600);
/// On an overloaded channel a train trickles in, and is split into samples of this length.
const MAX_TRAIN_DURATION: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ProbeHeader {
    pub train_id: u8,
    pub index: u8,
}

#[derive(Debug)]
struct Arrival {
    index: u8,
    time: Instant,
    /// Everything heard so far, other than this train.
    cross_traffic: Traffic,
}

/// The means over the intervals between consecutive probes of one train.
#[derive(Debug, Clone, Copy)]
pub(super) struct TrainSample {
    pub interval_s: f64,
    /// The standard error of `interval_s`.
    pub interval_error_s: f64,
    pub probe: Traffic,
    /// The other traffic of senders in range, corrected for loss.
    pub cross_traffic: Traffic,
    /// The estimated traffic of senders out of range.
    pub hidden_traffic: Traffic,
    /// The fraction of the probes that arrived.
    pub delivery_ratio: f64,
}

#[derive(Debug)]
pub(super) struct TrainReceiver {
    train_id: u8,
    probe_bytes: usize,
    arrivals: Vec<Arrival>,
}

impl TrainReceiver {
    pub fn new(header: ProbeHeader, probe_bytes: usize) -> Self {
        Self { train_id: header.train_id, probe_bytes, arrivals: Vec::new() }
    }

    /// Records a probe, unless it is a duplicate or belongs to another train. `heard` includes the probe.
    pub fn record_probe(&mut self, now: Instant, header: ProbeHeader, probe_bytes: usize, heard: Traffic) {
        if (header.train_id, probe_bytes) == (self.train_id, self.probe_bytes)
            && header.index < MAX_PROBE_COUNT
            && self.arrivals.iter().all(|arrival| arrival.index != header.index)
        {
            let cross_traffic = heard + Traffic::from_datagram(probe_bytes) * -(self.arrivals.len() as f64);
            self.arrivals.push(Arrival { index: header.index, time: now, cross_traffic });
        }
    }

    pub fn is_finished(&self, now: Instant) -> bool {
        let Some((first, last)) = self.arrivals.first().zip(self.arrivals.last()) else { return true };
        let mean_interval = (last.time - first.time) / self.arrivals.len() as u32;
        let timeout = if self.arrivals.len() < MIN_ARRIVAL_COUNT {
            MAX_TRAIN_DURATION
        } else {
            TRAIN_TIMEOUT.max(4 * mean_interval)
        };
        now - last.time >= timeout || self.arrivals.len() >= MIN_ARRIVAL_COUNT && now - first.time >= MAX_TRAIN_DURATION
    }

    /// Regresses arrival time and cross traffic on the probe index, which is independent of the jitter.
    pub fn compute_sample(&self) -> Option<TrainSample> {
        if self.arrivals.len() < MIN_ARRIVAL_COUNT {
            return None;
        }
        let start_time = self.arrivals[0].time;
        let (interval_s, interval_error_s) = self.fit_slope(|arrival| (arrival.time - start_time).as_secs_f64());
        let heard = Traffic {
            frame_count: self.fit_slope(|arrival| arrival.cross_traffic.frame_count).0.max(0.0),
            bytes: self.fit_slope(|arrival| arrival.cross_traffic.bytes).0.max(0.0),
        };
        // Loss comes in bursts, so the train's own loss predicts that of the cross traffic better than the mean loss.
        // The first and last probes arrived by definition, and are left out.
        let indices = self.arrivals.iter().map(|arrival| arrival.index);
        let inner_count = indices.clone().max()? - indices.min()? - 1;
        let delivery_ratio = (self.arrivals.len() - 2) as f64 / f64::from(inner_count);
        let probe = Traffic::from_datagram(self.probe_bytes);
        Some(TrainSample {
            interval_s,
            interval_error_s,
            probe,
            cross_traffic: heard * delivery_ratio.recip(),
            hidden_traffic: Traffic::default(),
            delivery_ratio,
        })
    }

    /// Returns the least-squares slope of `get_value` over the probe index, and its standard error.
    fn fit_slope(&self, get_value: impl Fn(&Arrival) -> f64) -> (f64, f64) {
        let count = self.arrivals.len() as f64;
        let mean_index = self.arrivals.iter().map(|arrival| f64::from(arrival.index)).sum::<f64>() / count;
        let mean_value = self.arrivals.iter().map(&get_value).sum::<f64>() / count;
        let points = self
            .arrivals
            .iter()
            .map(|arrival| (f64::from(arrival.index) - mean_index, get_value(arrival) - mean_value));
        let index_squares: f64 = points.clone().map(|(x, _)| x * x).sum();
        let slope = points.clone().map(|(x, y)| x * y).sum::<f64>() / index_squares;
        let residual_squares: f64 = points.map(|(x, y)| (y - slope * x).powi(2)).sum();
        (slope, (residual_squares / (count - 2.0) / index_squares).sqrt())
    }
}
