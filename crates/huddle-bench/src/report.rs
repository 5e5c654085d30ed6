//! `report.json`, its limits and its printed summary.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result};
use huddle_engine::Metrics;
use huddle_radio::RadioStatistics;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::analysis::{Distribution, Findings, IntervalFigures, TransferCounts, Violation};
use crate::backend::ResourceUsage;
use crate::driver::TotalsByKind;

/// The figures that a simulation does not measure.
const PROCESS_ONLY_KEYS: [&str; 2] = ["rss_bytes_max", "cpu_cores_mean"];

/// The result of a run. `Display` prints a summary that ends with the main figures.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The scenario's name.
    pub name: String,
    /// The seed of the run.
    pub seed: u64,
    /// The verdicts and figures that follow from the history.
    #[serde(flatten)]
    pub findings: Findings,
    /// If the scenario has neighbors, `latency_ms` of `[group]` under key 0 and of each `[[neighbor]]` under its number.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub latency_ms_by_kind: BTreeMap<usize, Distribution>,
    /// Whether, within `drain_s`, all transfers settled and all honest members that were present voted on one log.
    pub is_converged: bool,
    /// From the start of the run until all initial members vote.
    pub formation_ms: f64,
    /// From the end of load until the groups converge, or until `drain_s` has passed.
    pub drain_ms: f64,
    /// The busy fraction of the channel during load; for `unicast`, of the busiest device's uplink.
    pub airtime_ratio: f64,
    /// The radio's traffic during load.
    pub radio: RadioFigures,
    /// That traffic by the kind of frame.
    pub frame_kinds: BTreeMap<String, FrameKindFigures>,
    /// What the backend measured.
    #[serde(flatten)]
    pub resources: ResourceUsage,
    /// The honest nodes' own metrics, for diagnosis only.
    pub engine: EngineFigures,
    /// The same for the dishonest nodes.
    pub attackers: EngineFigures,
    /// The `[limits]` entries that the run did not meet.
    pub missed_limits: Vec<MissedLimit>,
}

/// A `[limits]` entry that a run did not meet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MissedLimit {
    /// The figure's dotted path.
    pub key: String,
    /// The largest acceptable value.
    pub limit: f64,
    /// The measured value, or `None` if the report has no such figure, or no sample of it.
    pub value: Option<f64>,
}

impl fmt::Display for MissedLimit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { key, limit, value } = self;
        match value {
            Some(value) => write!(formatter, "missed limit: {key} is {value}, above {limit}"),
            None => write!(formatter, "unchecked limit: this report has no figure {key}"),
        }
    }
}

/// The radio's traffic during load.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RadioFigures {
    /// Frames transmitted per second.
    pub frames_per_s: f64,
    /// The mean UDP payload of a frame.
    pub frame_bytes_mean: f64,
    /// Transmissions that collided under `contention`.
    pub collided_count: u64,
    /// Frames dropped because a queue was full.
    pub overflow_count: u64,
    /// Frames dropped because they exceeded `max_payload_bytes`.
    pub oversized_count: u64,
}

impl RadioFigures {
    pub(crate) fn from_interval(start: &RadioStatistics, end: &RadioStatistics) -> Self {
        let frame_count = end.total.frame_count - start.total.frame_count;
        Self {
            frames_per_s: frame_count as f64 * 1e6 / (end.time_us - start.time_us).max(1) as f64,
            frame_bytes_mean: (end.total.payload_bytes - start.total.payload_bytes) as f64 / frame_count.max(1) as f64,
            collided_count: end.collided_count - start.collided_count,
            overflow_count: end.overflow_count - start.overflow_count,
            oversized_count: end.oversized_count - start.oversized_count,
        }
    }
}

/// The traffic of one kind of frame during load.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FrameKindFigures {
    /// Frames transmitted per second.
    pub frames_per_s: f64,
    /// The mean UDP payload of a frame.
    pub frame_bytes_mean: f64,
    /// Their airtime as a fraction of one channel. Collided frames count in full, and backoff does not count.
    pub airtime_ratio: f64,
}

impl FrameKindFigures {
    pub(crate) fn from_totals(totals: &TotalsByKind, duration: Duration, bitrate_bps: f64) -> BTreeMap<String, Self> {
        let figures = totals.iter().map(|(&kind, totals)| {
            let figures = Self {
                frames_per_s: totals.frame_count as f64 / duration.as_secs_f64(),
                frame_bytes_mean: totals.payload_bytes as f64 / totals.frame_count as f64,
                airtime_ratio: 8.0 * totals.airtime_bytes as f64 / bitrate_bps / duration.as_secs_f64(),
            };
            (kind.to_owned(), figures)
        });
        figures.filter(|_| !duration.is_zero()).collect()
    }
}

/// The metrics of the nodes that are present at the end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EngineFigures {
    /// Each counter's increase since the start of load or the node's last restart, summed over nodes.
    pub counters: BTreeMap<String, u64>,
    /// Each gauge's largest final value.
    pub gauges_max: BTreeMap<String, u64>,
}

impl EngineFigures {
    pub(crate) fn from_nodes<'a>(nodes: impl Iterator<Item = (Option<&'a Metrics>, &'a Metrics)>) -> Self {
        let mut figures = Self::default();
        for (initial, metrics) in nodes {
            for (name, value) in &metrics.counters {
                let initial_value = initial.and_then(|initial| initial.counters.get(name)).unwrap_or(&0);
                *figures.counters.entry(name.clone()).or_default() += value.saturating_sub(*initial_value);
            }
            for (name, &value) in &metrics.gauges {
                let maximum = figures.gauges_max.entry(name.clone()).or_default();
                *maximum = value.max(*maximum);
            }
        }
        figures
    }
}

impl Report {
    /// Returns the content of `report.json`.
    pub fn to_json(&self) -> Value {
        let mut json = serde_json::json!(self);
        json["latency_ms"]["interrupted_count"] = self.findings.interrupted_count.into();
        json
    }

    /// Writes [`Self::to_json`] to `path`.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        fs::write(path, format!("{:#}\n", self.to_json())).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns whether no promise was violated and, if `is_strict`, [`Self::list_failures`] is empty.
    pub fn is_passing(&self, is_strict: bool) -> bool {
        if is_strict { self.list_failures().is_empty() } else { self.findings.violations.is_empty() }
    }

    /// Returns whether no promise was violated and every group converged.
    pub fn is_clean(&self) -> bool {
        self.findings.violations.is_empty() && self.is_converged
    }

    /// Returns the figure at the dotted path `key`, unless there is none or it is a percentile of no samples.
    pub fn find_figure(&self, key: &str) -> Option<f64> {
        let json = self.to_json();
        let (parent, figure) = key.split('.').fold((&json, &json), |(_, parent), segment| (parent, &parent[segment]));
        figure.as_f64().filter(|_| parent["count"] != 0 || key.ends_with("count"))
    }

    /// Lists the reasons why the scenario does not hold. A limit on a figure that this backend does not measure is none.
    pub fn list_failures(&self) -> Vec<String> {
        let conditions = [
            (!self.findings.violations.is_empty(), "a promise was violated"),
            (!self.is_converged, "the run did not converge"),
            (self.findings.is_fault_bound_exceeded, "a third or more of some roster was dishonest"),
        ];
        let failures = conditions.into_iter().filter(|&(is_met, _)| is_met).map(|(_, message)| message.to_owned());
        let is_unmeasured = |missed: &MissedLimit| missed.value.is_none() && PROCESS_ONLY_KEYS.contains(&&*missed.key);
        let missed_limits = self.missed_limits.iter().filter(|missed| !is_unmeasured(missed));
        failures.chain(missed_limits.map(MissedLimit::to_string)).collect()
    }

    pub(crate) fn list_missed_limits(&self, limits: &BTreeMap<String, f64>) -> Vec<MissedLimit> {
        let entries =
            limits.iter().map(|(key, &limit)| MissedLimit { key: key.clone(), limit, value: self.find_figure(key) });
        entries.filter(|entry| entry.value.is_none_or(|value| value > entry.limit)).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, values) in [("counters", &self.engine.counters), ("gauges_max", &self.engine.gauges_max)] {
            let pairs = values.iter().filter(|&(_, &value)| value > 0).map(|(name, value)| format!(" {name}={value}"));
            writeln!(formatter, "{label}:{}", String::from_iter(pairs))?;
        }
        for note in &self.resources.notes {
            writeln!(formatter, "note: {note}")?;
        }
        for missed_limit in &self.missed_limits {
            writeln!(formatter, "{missed_limit}")?;
        }
        let ResourceUsage { rss_bytes_max, disk_bytes_max, cpu_cores_mean, backend, .. } = &self.resources;
        write!(formatter, "resources: disk_bytes_max={disk_bytes_max}")?;
        if let Some((rss_bytes_max, cpu_cores_mean)) = rss_bytes_max.zip(*cpu_cores_mean) {
            write!(formatter, " rss_bytes_max={rss_bytes_max} cpu_cores_mean={cpu_cores_mean:.4}")?;
        }
        backend.iter().try_for_each(|(name, value)| write!(formatter, " {name}={value}"))?;
        let RadioFigures { frames_per_s, frame_bytes_mean, collided_count, overflow_count, oversized_count } =
            self.radio;
        writeln!(
            formatter,
            "\nradio: frames_per_s={frames_per_s:.1} frame_bytes_mean={frame_bytes_mean:.1} \
             collided_count={collided_count} overflow_count={overflow_count} oversized_count={oversized_count}"
        )?;
        for (kind, FrameKindFigures { frames_per_s, frame_bytes_mean, airtime_ratio }) in &self.frame_kinds {
            writeln!(
                formatter,
                "frame_kinds.{kind}: frames_per_s={frames_per_s:.1} frame_bytes_mean={frame_bytes_mean:.1} \
                 airtime_ratio={airtime_ratio:.3}"
            )?;
        }
        let Self { name, seed, findings, is_converged, formation_ms, airtime_ratio, .. } = self;
        let Distribution { p50, p99, .. } = findings.latency_ms;
        write!(
            formatter,
            "{findings}\n{}: seed={seed} formation_ms={formation_ms:.0} p50_ms={p50:.0} p99_ms={p99:.0} \
             airtime_ratio={airtime_ratio:.3} converged={is_converged} violations={}",
            name.escape_debug(),
            findings.violations.len()
        )
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Violation { promise, time_us, node, message, .. } in &self.violations {
            writeln!(formatter, "VIOLATION of {promise:?} at {:.6} s on {node}: {message}", *time_us as f64 / 1e6)?;
        }
        if self.is_fault_bound_exceeded {
            writeln!(formatter, "note: a third or more of some roster was dishonest")?;
        }
        if self.exposed_count + self.unexposed_count > 0 {
            writeln!(formatter, "forkers: exposed={} unexposed={}", self.exposed_count, self.unexposed_count)?;
        }
        if self.false_suspension_count > 0 {
            writeln!(formatter, "note: {} suspensions of voters that were present", self.false_suspension_count)?;
        }
        let mut intervals = Vec::from_iter(&self.intervals);
        intervals.sort_by_key(|(start_s, _)| start_s.len());
        for (start_s, IntervalFigures { submitted_per_s, final_per_s, airtime_bytes_per_s, latency_ms, arrival_ms }) in
            intervals
        {
            writeln!(
                formatter,
                "intervals.{start_s}: submitted_per_s={submitted_per_s:.1} final_per_s={final_per_s:.1} \
                 airtime_bytes_per_s={airtime_bytes_per_s:.0} latency_ms.p99={:.0} arrival_ms.p50={:.0} arrival_ms.p99={:.0}",
                latency_ms.p99, arrival_ms.p50, arrival_ms.p99
            )?;
        }
        let distributions = [
            ("arrival_ms", self.arrival_ms),
            ("catch_up_ms", self.catch_up_ms),
            ("catch_up_bytes", self.catch_up_bytes),
            ("suspension_ms", self.suspension_ms),
            ("recovery_ms", self.recovery_ms),
            ("backlog_clear_ms", self.backlog_clear_ms),
            ("unaffected_latency_ms", self.unaffected_latency_ms),
            ("latency_ms", self.latency_ms),
        ];
        for (name, Distribution { count, p50, p99, max }) in distributions.into_iter().filter(|entry| entry.1.count > 0)
        {
            writeln!(formatter, "{name}: count={count} p50={p50:.0} p99={p99:.0} max={max:.0}")?;
        }
        let TransferCounts { submitted, applied, rejected, abandoned, pending } = self.transfers;
        write!(
            formatter,
            "transfers: submitted={submitted} applied={applied} rejected={rejected} abandoned={abandoned} \
             pending={pending} interrupted={} refusals={} longest_stall_ms={:.0}",
            self.interrupted_count, self.refusal_count, self.longest_stall_ms
        )
    }
}
