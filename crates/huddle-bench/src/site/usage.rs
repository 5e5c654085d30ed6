//! Samples a shard's nodes and emulators under load.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use huddle_api::Client;
use huddle_radio::Emulator;
use serde::{Deserialize, Serialize};

use super::shard::Shard;

/// The length of the intervals into which reports divide the load.
pub(super) const WINDOW_S: f64 = 10.0;
/// A node that answers later is left out of the sums. Its process is stopped this late at most.
const METRICS_TIMEOUT: Duration = Duration::from_secs(5);

/// Totals by name.
pub(super) type Counters = BTreeMap<String, f64>;

pub(super) fn add_counters(totals: &mut Counters, counters: &Counters) {
    counters.iter().for_each(|(name, value)| *totals.entry(name.clone()).or_default() += value);
}

/// Sums the increases of a node's own counters over its processes. `observed_s` is the time that they cover.
#[derive(Default)]
pub(super) struct CounterMeter {
    pub totals: Counters,
    baseline: Option<(Instant, Counters)>,
}

impl CounterMeter {
    pub async fn start_interval(&mut self, node: &Client) {
        self.baseline = fetch_counters(node).await.map(|counters| (Instant::now(), counters));
    }

    /// Does nothing unless an interval has started.
    pub async fn end_interval(&mut self, node: &Client) {
        let Some((start, baseline)) = self.baseline.take() else { return };
        let Some(mut counters) = fetch_counters(node).await else { return };
        // A group's counters restart with its engine.
        counters.iter_mut().for_each(|(name, value)| *value = (*value - baseline.get(name).unwrap_or(&0.0)).max(0.0));
        counters.insert("observed_s".to_owned(), start.elapsed().as_secs_f64());
        add_counters(&mut self.totals, &counters);
    }
}

/// Returns the counters of `node`, each summed over its groups.
async fn fetch_counters(node: &Client) -> Option<Counters> {
    let text = tokio::time::timeout(METRICS_TIMEOUT, node.export_metrics()).await.ok()?.ok()?;
    let mut counters = Counters::new();
    for (series, value) in text.lines().filter_map(|line| line.strip_prefix("huddle_")?.rsplit_once(' ')) {
        if let Some(name) = series.split('{').next()?.strip_suffix("_total") {
            *counters.entry(name.to_owned()).or_default() += value.parse::<f64>().ok()?;
        }
    }
    Some(counters)
}

/// What the emulator of one channel counted under load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ChannelLoad {
    /// The busy fraction of each window; `None` before the shard started.
    pub airtime_ratios: Vec<Option<f64>>,
    pub frame_count: u64,
    pub collided_count: u64,
    /// The collisions of the same frames at random times.
    pub reference_collided_count: u64,
}

/// Samples `emulators` from now to the end of the load, and returns their figures in the same order.
pub(super) async fn measure_channels(shard: &Shard, emulators: &[Emulator]) -> Vec<ChannelLoad> {
    let read_statistics = || Vec::from_iter(emulators.iter().map(Emulator::get_statistics));
    let (start_s, end_s) = (shard.plan.scenario.get_load_start_s(), shard.plan.scenario.get_load_end_s());
    let mut loads = vec![ChannelLoad::default(); emulators.len()];
    let mut previous = read_statistics();
    for window in 1..=((end_s - start_s) / WINDOW_S).ceil() as usize {
        let window_end_s = end_s.min(start_s + window as f64 * WINDOW_S);
        shard.sleep_until(window_end_s).await;
        for ((load, earlier), later) in loads.iter_mut().zip(&mut previous).zip(read_statistics()) {
            load.airtime_ratios
                .push((shard.started_s < window_end_s).then(|| later.radio.compute_airtime_ratio(&earlier.radio)));
            load.frame_count += later.radio.total.frame_count - earlier.radio.total.frame_count;
            load.collided_count += later.radio.collided_count - earlier.radio.collided_count;
            load.reference_collided_count += later.reference_collided_count - earlier.reference_collided_count;
            *earlier = later;
        }
    }
    loads
}
