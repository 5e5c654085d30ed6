//! Resource usage of node processes, as Linux reports it in `/proc`. Other systems get disk usage only.

use std::fs;
use std::time::{Duration, Instant};

use huddle_radio::EmulatorStatistics;
use procfs_core::FromRead;
use procfs_core::process::{Io, Schedstat, Stat, Status};
use rustix::process::Pid;
use serde_json::json;

use crate::backend::ResourceUsage;

/// An emulator whose 99th percentile of lateness exceeds this was short of CPU time.
const MAX_EXPECTED_LATENESS: Duration = Duration::from_millis(10);

/// Cumulative counters of one process, or sums of their increases.
#[derive(Clone, Copy, Default)]
struct Counters {
    user_cpu_s: f64,
    system_cpu_s: f64,
    written_bytes: f64,
    wakeup_count: f64,
    /// The time for which threads were runnable and waited for a core.
    run_queue_s: f64,
}

/// One node's usage over all its processes.
#[derive(Default)]
pub(crate) struct NodeUsage {
    is_honest: bool,
    rss_bytes_max: Option<u64>,
    disk_bytes_max: u64,
    /// The running time that `counters` covers.
    measured_s: f64,
    counters: Counters,
}

impl NodeUsage {
    /// Lists the totals by name. `measured_s` is the running time that they cover.
    pub fn list_totals(&self) -> [(&'static str, f64); 4] {
        let Counters { user_cpu_s, system_cpu_s, written_bytes, run_queue_s, .. } = self.counters;
        [
            ("measured_s", self.measured_s),
            ("cpu_s", user_cpu_s + system_cpu_s),
            ("run_queue_s", run_queue_s),
            ("written_bytes", if written_bytes.is_nan() { 0.0 } else { written_bytes }),
        ]
    }
}

pub(crate) struct UsageMeter {
    pub usage: NodeUsage,
    interval_start: Instant,
    /// The running process's counters at `interval_start`.
    baseline: Counters,
    /// Whether only the maxima are still updated.
    is_frozen: bool,
}

impl UsageMeter {
    pub fn new(is_honest: bool) -> Self {
        let usage = NodeUsage { is_honest, ..NodeUsage::default() };
        Self { usage, interval_start: Instant::now(), baseline: Counters::default(), is_frozen: false }
    }

    pub fn record_start(&mut self) {
        (self.interval_start, self.baseline) = (Instant::now(), Counters::default());
    }

    /// Discards the counters so far, and keeps the maxima.
    pub fn reset_counters(&mut self, pid: Option<Pid>) {
        (self.usage.measured_s, self.usage.counters) = Default::default();
        self.interval_start = Instant::now();
        self.baseline = pid.and_then(read_process).unwrap_or_default().0;
    }

    /// Adds the usage of the process `pid`, which is about to be killed.
    pub fn record_stop(&mut self, pid: Pid) {
        let Some((counters, rss_bytes_max)) = read_process(pid) else { return };
        let usage = &mut self.usage;
        usage.rss_bytes_max = usage.rss_bytes_max.max(Some(rss_bytes_max));
        if self.is_frozen {
            return;
        }
        usage.measured_s += self.interval_start.elapsed().as_secs_f64();
        usage.counters.user_cpu_s += counters.user_cpu_s - self.baseline.user_cpu_s;
        usage.counters.system_cpu_s += counters.system_cpu_s - self.baseline.system_cpu_s;
        usage.counters.written_bytes += counters.written_bytes - self.baseline.written_bytes;
        usage.counters.wakeup_count += counters.wakeup_count - self.baseline.wakeup_count;
        usage.counters.run_queue_s += counters.run_queue_s - self.baseline.run_queue_s;
    }

    /// Adds the usage of the process `pid` so far, and ignores all later counters.
    pub fn freeze_counters(&mut self, pid: Option<Pid>) {
        pid.into_iter().for_each(|pid| self.record_stop(pid));
        self.is_frozen = true;
    }

    /// Returns the mean number of cores that the process `pid` has used since [`Self::reset_counters`].
    pub fn measure_cpu_cores(mut self, pid: Pid) -> f64 {
        self.record_stop(pid);
        summarize_usage(&[self.usage], None).cpu_cores_mean.unwrap_or(0.0)
    }

    pub fn record_disk_usage(&mut self, disk_bytes: u64) {
        self.usage.disk_bytes_max = self.usage.disk_bytes_max.max(disk_bytes);
    }
}

/// Returns the counters and the peak resident set size in bytes of a process that has not exited.
fn read_process(pid: Pid) -> Option<(Counters, u64)> {
    let stat = Stat::from_file(format!("/proc/{pid}/stat")).ok()?;
    let ticks_per_s = rustix::param::clock_ticks_per_second() as f64;
    let threads: Vec<_> = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten().map(|task| task.path()).collect();
    let wakeups =
        threads.iter().filter_map(|path| Status::from_file(path.join("status")).ok()?.voluntary_ctxt_switches);
    let delays_ns =
        threads.iter().filter_map(|path| Some(Schedstat::from_file(path.join("schedstat")).ok()?.run_delay));
    let counters = Counters {
        user_cpu_s: stat.utime as f64 / ticks_per_s,
        system_cpu_s: stat.stime as f64 / ticks_per_s,
        written_bytes: Io::from_file(format!("/proc/{pid}/io")).map_or(f64::NAN, |io| io.write_bytes as f64),
        wakeup_count: wakeups.sum::<u64>() as f64,
        run_queue_s: delays_ns.sum::<u64>() as f64 / 1e9,
    };
    Some((counters, Status::from_file(format!("/proc/{pid}/status")).ok()?.vmhwm? * 1024))
}

/// Returns the time for which `nodes` waited for a core, per unit of their CPU time.
pub(crate) fn compute_cpu_wait_ratio(nodes: &[NodeUsage]) -> f64 {
    let cpu_s: f64 = nodes.iter().map(|node| node.counters.user_cpu_s + node.counters.system_cpu_s).sum();
    if cpu_s > 0.0 { nodes.iter().map(|node| node.counters.run_queue_s).sum::<f64>() / cpu_s } else { 0.0 }
}

/// Combines the honest nodes' usage with the emulator's own figures.
pub(crate) fn summarize_usage(nodes: &[NodeUsage], emulator: Option<&EmulatorStatistics>) -> ResourceUsage {
    let honest_nodes = nodes.iter().filter(|node| node.is_honest);
    let measured_s: f64 = honest_nodes.clone().map(|node| node.measured_s).sum();
    let compute_rate = |select: fn(Counters) -> f64| {
        (measured_s > 0.0).then(|| honest_nodes.clone().map(|node| select(node.counters)).sum::<f64>() / measured_s)
    };
    let convert_to_ms = |duration: Duration| duration.as_micros() as f64 / 1000.0;
    let lateness_ms = emulator.map(|emulator| {
        json!({
            "count": emulator.dispatched_count,
            "p50": convert_to_ms(emulator.lateness_p50),
            "p99": convert_to_ms(emulator.lateness_p99),
            "max": convert_to_ms(emulator.lateness_max),
        })
    });
    let figures = [
        ("system_cpu_cores_mean", json!(compute_rate(|counters| counters.system_cpu_s))),
        ("written_bytes_per_s", json!(compute_rate(|counters| counters.written_bytes))),
        ("wakeups_per_s", json!(compute_rate(|counters| counters.wakeup_count))),
        ("cpu_wait_ratio", json!(compute_cpu_wait_ratio(nodes))),
        ("emulator_lateness_ms", json!(lateness_ms)),
    ];
    let overload_note = emulator.filter(|emulator| emulator.lateness_p99 > MAX_EXPECTED_LATENESS).map(|emulator| {
        format!(
            "the emulator ran {:?} late at p99, so this machine added latency to the radio's",
            emulator.lateness_p99
        )
    });
    ResourceUsage {
        rss_bytes_max: honest_nodes.clone().filter_map(|node| node.rss_bytes_max).max(),
        disk_bytes_max: honest_nodes.clone().map(|node| node.disk_bytes_max).max().unwrap_or(0),
        cpu_cores_mean: compute_rate(|counters| counters.user_cpu_s + counters.system_cpu_s),
        backend: figures.into_iter().map(|(key, value)| (key.to_owned(), value)).collect(),
        notes: overload_note.into_iter().collect(),
    }
}
