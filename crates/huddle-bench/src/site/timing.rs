//! Where a site run's time went: by phase, by stage of a payment, by state of a node, and by channel.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use huddle_radio::RadioConfig;
use serde::{Deserialize, Serialize};

use super::group_check::{GroupReport, Payment};
use super::placement::Placement;
use super::plan::{GroupKind, Plan};
use super::result::{Completion, ShardUsage, SitePhase};
use super::usage::{Counters, WINDOW_S, add_counters};
use crate::analysis::Distribution;

/// A window is congested above this airtime, at which latency starts to rise on a channel without contention.
const CONGESTED_AIRTIME_RATIO: f64 = 0.6;
/// A whole channel is congested above this share of collided frames. Overlapping frames count their airtime once, so a
/// channel that collisions have collapsed can seem half idle.
const CONGESTED_COLLIDED_RATIO: f64 = 0.2;
/// A party has just arrived for this long after its join, or the start of its process.
const ARRIVAL_S: f64 = 30.0;
/// The mean payload of a signed turn, without repair data.
const TURN_BYTES: usize = 193;
/// The number of channels, the busiest first, that the text form shows.
const MAX_DISPLAYED_CHANNELS: usize = 12;
const STAGE_NAMES: [&str; 4] = ["accept", "final_at_payer", "final_at_payee", "total"];
const CAUSE_NAMES: [&str; 5] = ["overloaded_machine", "congested_channel", "disrupted", "arrival", "none"];

/// Figures by name.
pub(super) type Figures = BTreeMap<String, f64>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TimingReport {
    phases: Vec<PhaseTiming>,
    /// By kind and as `undisrupted` over the groups that are not disrupted, and as `all` over every group.
    payments: BTreeMap<String, PaymentTiming>,
    /// The honest nodes under load, by the kind of their first group.
    nodes: BTreeMap<String, Figures>,
    /// The fraction of each machine's cores that its nodes and its shard used under load.
    machine_cpu_ratio: Percentiles,
    channels: BTreeMap<usize, ChannelTiming>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Percentiles {
    pub p50: f64,
    pub p90: f64,
    max: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct PhaseTiming {
    phase: SitePhase,
    /// `machines` or `groups`.
    unit: String,
    count: usize,
    /// Those with a member that never finished. Their times cover the rest of the work.
    incomplete_count: usize,
    /// When a unit's last member finished, from the start of the run.
    finished_s: Percentiles,
    /// The same, from the time at which the unit's last work was scheduled.
    delay_s: Percentiles,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PaymentTiming {
    /// The mean of the payments' [lower bounds](compute_lower_bound_ms).
    lower_bound_ms: f64,
    stages: BTreeMap<String, StageTiming>,
    /// The share of the slowest 1% to which each cause applies. Several can apply to one payment.
    slowest_cause_ratios: Figures,
    /// The same over all payments, for comparison.
    cause_ratios: Figures,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct StageTiming {
    duration_ms: Distribution,
    /// The mean over the 1% of the payments with the highest total.
    slowest_mean_ms: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ChannelTiming {
    airtime_ratio: f64,
    max_window_airtime_ratio: f64,
    collided_ratio: f64,
    /// The share that the load explains. The rest is due to frames that reached the emulator in bursts.
    reference_collided_ratio: f64,
    /// The payload that its honest nodes sent, by traffic class.
    bytes_per_s: Figures,
}

/// What [`TimingReport::new`] reads.
pub(super) struct TimingInput<'a> {
    pub plan: &'a Plan,
    pub placement: &'a Placement,
    pub groups: &'a [GroupReport],
    /// The payments of each of `groups`.
    pub payments: &'a [Vec<Payment>],
    pub usages: &'a [ShardUsage],
    pub overloaded_shards: &'a [usize],
}

#[derive(Clone, Copy)]
struct PaymentRow {
    /// In the order of [`STAGE_NAMES`].
    stages_us: [u64; 4],
    /// In the order of [`CAUSE_NAMES`].
    causes: [bool; 5],
    lower_bound_ms: f64,
}

/// Returns `numerator / denominator`, or 0 for a `denominator` of 0.
pub(super) fn compute_ratio(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { numerator / denominator } else { 0.0 }
}

pub(super) fn compute_mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    compute_ratio(sum, count)
}

fn get_counter(counters: &Counters, name: &str) -> f64 {
    counters.get(name).copied().unwrap_or(0.0)
}

/// Returns the radio's time for the fewest message phases and frames that finalize a payment among `voter_count`
/// voters, on an idle channel and with ideal repair: a lost frame costs its airtime, and no round trip.
fn compute_lower_bound_ms(radio: &RadioConfig, kind: GroupKind, voter_count: usize) -> f64 {
    let quorum = 2 * voter_count / 3 + 1;
    // The event with the payment, and a quorum's commitments.
    let ordering = if voter_count > 1 { (2, 1 + quorum) } else { (0, 0) };
    // A hello, a quorum's answers, the request, and a quorum's shares.
    let exchange = if kind == GroupKind::Stall { (4, 2 + 2 * quorum) } else { (0, 0) };
    let frame_ms = (TURN_BYTES + radio.frame_overhead_bytes) as f64 * 8e3 / radio.bitrate_bps as f64;
    f64::from(ordering.0 + exchange.0) * (radio.latency_ms + radio.jitter_ms / 2.0)
        + compute_ratio((ordering.1 + exchange.1) as f64 * frame_ms, 1.0 - radio.loss)
}

impl Percentiles {
    /// Uses the nearest rank.
    pub fn new(values: impl Iterator<Item = f64>) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_unstable_by(f64::total_cmp);
        let [p50, p90, max] = [50, 90, 100]
            .map(|percent| values.get((values.len() * percent).div_ceil(100).saturating_sub(1)).copied())
            .map(Option::unwrap_or_default);
        Self { p50, p90, max }
    }
}

impl PhaseTiming {
    /// `completions` has the index of each member's unit.
    fn new(phase: SitePhase, unit: &str, completions: impl Iterator<Item = (usize, Completion)>) -> Self {
        let mut units = BTreeMap::<usize, Completion>::new();
        for (index, completion) in completions {
            units.entry(index).and_modify(|each| *each = each.merge_with(completion)).or_insert(completion);
        }
        let finished = units.values().filter_map(|each| Some((each.due_s, each.finished_s?)));
        Self {
            phase,
            unit: unit.to_owned(),
            count: units.len(),
            incomplete_count: units.values().filter(|each| !each.is_complete).count(),
            finished_s: Percentiles::new(finished.clone().map(|(_, finished_s)| finished_s)),
            delay_s: Percentiles::new(finished.map(|(due_s, finished_s)| (finished_s - due_s).max(0.0))),
        }
    }
}

impl PaymentTiming {
    fn new(mut rows: Vec<PaymentRow>) -> Self {
        rows.sort_by_key(|row| row.stages_us[3]);
        let slowest = &rows[rows.len() - rows.len().div_ceil(100)..];
        let summarize_stage = |index: usize| StageTiming {
            duration_ms: Distribution::from_micros(rows.iter().map(|row| row.stages_us[index])),
            slowest_mean_ms: compute_mean(slowest.iter().map(|row| row.stages_us[index] as f64 / 1e3)),
        };
        let summarize_causes = |rows: &[PaymentRow]| {
            let ratios = (0..).map(|index: usize| compute_mean(rows.iter().map(|row| row.causes[index].into())));
            CAUSE_NAMES.map(str::to_owned).into_iter().zip(ratios).collect()
        };
        Self {
            lower_bound_ms: compute_mean(rows.iter().map(|row| row.lower_bound_ms)),
            stages: STAGE_NAMES.map(str::to_owned).into_iter().zip((0..).map(summarize_stage)).collect(),
            slowest_cause_ratios: summarize_causes(slowest),
            cause_ratios: summarize_causes(&rows),
        }
    }
}

/// Divides the totals of some nodes by the time that they cover.
fn summarize_nodes(counters: &Counters) -> Figures {
    let compute_rate =
        |name, period_name| compute_ratio(get_counter(counters, name), get_counter(counters, period_name));
    let [cpu, core_wait] = ["cpu_s", "run_queue_s"].map(|name| 100.0 * compute_rate(name, "measured_s"));
    let [sync, send] = ["sync_time_us", "send_time_us"].map(|name| compute_rate(name, "observed_s") / 1e4);
    let figures = [
        ("count", get_counter(counters, "node_count")),
        ("cpu_percent", cpu),
        ("core_wait_percent", core_wait),
        ("disk_sync_percent", sync),
        ("send_percent", send),
        ("radio_wait_percent", (100.0 - cpu - core_wait - sync).max(0.0)),
        ("syncs_per_s", compute_rate("sync_count", "observed_s")),
        ("written_bytes_per_s", compute_rate("written_bytes", "measured_s")),
    ];
    figures.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}

/// Returns the bytes per second of each traffic class, from the totals of a channel's nodes.
fn summarize_traffic(counters: &Counters, duration_s: f64) -> Figures {
    let get_class_bytes = |class| get_counter(counters, &format!("link_sent_class_bytes_{class}"));
    let coded_bytes = get_counter(counters, "gossip_sent_repair_bytes");
    // A customer sends without a group's link.
    let visit_bytes = get_counter(counters, "sent_bytes") - get_counter(counters, "link_sent_bytes");
    let classes = [
        ("turns", get_class_bytes("turn") - coded_bytes),
        ("coded_repair", coded_bytes),
        ("pulls", get_class_bytes("repair") + get_class_bytes("excess")),
        ("sync", get_class_bytes("sync") + get_class_bytes("backfill")),
        ("messages", get_class_bytes("message")),
        ("customers", get_class_bytes("customer") + visit_bytes),
    ];
    classes.into_iter().map(|(name, bytes)| (name.to_owned(), bytes.max(0.0) / duration_s)).collect()
}

impl TimingInput<'_> {
    fn list_rows(&self, group: &GroupReport, payments: &[Payment]) -> Vec<PaymentRow> {
        let (plan, group_plan) = (self.plan, &self.plan.groups[group.index]);
        let emulator = self.placement.emulators.get(&group_plan.channel).map(|location| location.shard);
        let load = self.usages.iter().find_map(|usage| usage.channels.get(&group_plan.channel));
        let is_colliding =
            load.is_some_and(|load| load.collided_count as f64 > CONGESTED_COLLIDED_RATIO * load.frame_count as f64);
        let lower_bound_ms = compute_lower_bound_ms(&plan.scenario.radio, group.kind, group.member_count);
        let get_window = |time_s: f64| ((time_s - plan.scenario.get_load_start_s()) / WINDOW_S) as usize;
        let build_row = |&Payment { transfer, stages_us: [accept_us, payer_us, payee_us] }: &Payment| {
            let (parties, total_us) = ([transfer.payer, transfer.payee], accept_us + payer_us + payee_us);
            let shards = parties.map(|device| self.placement.devices[&device].shard);
            let is_overloaded = shards.iter().chain(&emulator).any(|shard| self.overloaded_shards.contains(shard));
            let airtime_ratio = load.and_then(|load| *load.airtime_ratios.get(get_window(transfer.time_s))?);
            let joins_s =
                group_plan.members.iter().filter(|each| parties.contains(&each.device)).map(|each| each.join_s);
            let uptimes = parties.iter().flat_map(|&device| &plan.devices[device].uptimes);
            let has_arrived = (joins_s.chain(uptimes.map(|uptime| uptime.interval_s.start)))
                .any(|start_s| (start_s..start_s + ARRIVAL_S).contains(&transfer.time_s));
            let is_congested = is_colliding || airtime_ratio.is_some_and(|ratio| ratio > CONGESTED_AIRTIME_RATIO);
            let has_cause = is_overloaded || is_congested || group.is_disrupted || has_arrived;
            PaymentRow {
                stages_us: [accept_us, payer_us, payee_us, total_us],
                causes: [is_overloaded, is_congested, group.is_disrupted, has_arrived, !has_cause],
                lower_bound_ms,
            }
        };
        payments.iter().map(build_row).collect()
    }
}

impl TimingReport {
    pub fn new(input: &TimingInput<'_>) -> Self {
        let mut report = Self::default();
        for phase in [SitePhase::Formation, SitePhase::Load, SitePhase::Closing] {
            let list_completions = |usage: &ShardUsage| usage.completions.get(&phase).cloned().unwrap_or_default();
            let shards = Vec::from_iter(input.usages.iter().map(list_completions));
            let machines = shards.iter().enumerate().flat_map(|(index, each)| each.values().map(move |&c| (index, c)));
            report.phases.push(PhaseTiming::new(phase, "machines", machines));
            report.phases.push(PhaseTiming::new(phase, "groups", shards.into_iter().flatten()));
        }

        let mut rows = BTreeMap::<String, Vec<PaymentRow>>::new();
        for (group, payments) in input.groups.iter().zip(input.payments) {
            let group_rows = input.list_rows(group, payments);
            for name in
                [group.kind.get_name(), "undisrupted"].into_iter().filter(|_| !group.is_disrupted).chain(["all"])
            {
                rows.entry(name.to_owned()).or_default().extend(&group_rows);
            }
        }
        report.payments = rows.into_iter().map(|(name, rows)| (name, PaymentTiming::new(rows))).collect();

        let (mut by_role, mut by_channel) = (BTreeMap::<&str, Counters>::new(), BTreeMap::<usize, Counters>::new());
        for (&channel, roles) in input.usages.iter().flat_map(|usage| &usage.node_counters) {
            for (role, counters) in roles {
                add_counters(by_channel.entry(channel).or_default(), counters);
                [role, "all"].into_iter().for_each(|role| add_counters(by_role.entry(role).or_default(), counters));
            }
        }
        report.nodes = by_role.iter().map(|(&role, counters)| (role.to_owned(), summarize_nodes(counters))).collect();
        report.machine_cpu_ratio = Percentiles::new(input.usages.iter().map(|usage| usage.cpu_ratio));

        for (&channel, load) in input.usages.iter().flat_map(|usage| &usage.channels) {
            let airtime_ratios = load.airtime_ratios.iter().flatten().copied();
            let timing = ChannelTiming {
                airtime_ratio: compute_mean(airtime_ratios.clone()),
                max_window_airtime_ratio: airtime_ratios.fold(0.0, f64::max),
                collided_ratio: compute_ratio(load.collided_count as f64, load.frame_count as f64),
                reference_collided_ratio: compute_ratio(load.reference_collided_count as f64, load.frame_count as f64),
                bytes_per_s: summarize_traffic(by_channel.entry(channel).or_default(), input.plan.scenario.duration_s),
            };
            report.channels.insert(channel, timing);
        }
        report
    }

    fn format_channels(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let summarize = |select: fn(&ChannelTiming) -> f64| Percentiles::new(self.channels.values().map(select));
        let (airtime, collided) = (summarize(|each| each.airtime_ratio), summarize(|each| each.collided_ratio));
        let excess = summarize(|each| each.collided_ratio - each.reference_collided_ratio);
        writeln!(
            formatter,
            "channels: count={} airtime_ratio: {airtime} collided_ratio: {collided} excess_collided_ratio: {excess}",
            self.channels.len()
        )?;
        let mut channels = Vec::from_iter(&self.channels);
        channels.sort_by(|first, second| second.1.airtime_ratio.total_cmp(&first.1.airtime_ratio));
        let ranks = BTreeSet::from_iter((0..MAX_DISPLAYED_CHANNELS).chain([channels.len() / 2]));
        for (rank, (index, channel)) in ranks.into_iter().filter_map(|rank| Some((rank + 1, channels.get(rank)?))) {
            writeln!(
                formatter,
                "  rank {rank}, channel {index}: airtime={:.2} max_window={:.2} collided={:.3} reference={:.3} bytes_per_s: {}",
                channel.airtime_ratio,
                channel.max_window_airtime_ratio,
                channel.collided_ratio,
                channel.reference_collided_ratio,
                format_figures(&channel.bytes_per_s, 0)
            )?;
        }
        Ok(())
    }
}

pub(super) fn format_figures(figures: &Figures, precision: usize) -> String {
    let format_figure = |(name, value): (&String, &f64)| {
        format!("{name}={value:.0$}", if value.fract() == 0.0 || *value >= 1e3 { 0 } else { precision })
    };
    Vec::from_iter(figures.iter().map(format_figure)).join(" ")
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "p50={:.2} p90={:.2} max={:.2}", self.p50, self.p90, self.max)
    }
}

impl fmt::Display for TimingReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for PhaseTiming { phase, unit, count, incomplete_count, finished_s, delay_s } in &self.phases {
            writeln!(
                formatter,
                "phase {phase:?}: {unit}={count} incomplete={incomplete_count} finished_s: {finished_s} delay_s: {delay_s}"
            )?;
        }
        for (name, timing) in &self.payments {
            writeln!(formatter, "payments {name}: lower_bound_ms={:.0}", timing.lower_bound_ms)?;
            for (stage, StageTiming { duration_ms, slowest_mean_ms }) in &timing.stages {
                let Distribution { p50, p99, .. } = duration_ms;
                writeln!(formatter, "  {stage}_ms: p50={p50:.0} p99={p99:.0} slowest_mean={slowest_mean_ms:.0}")?;
            }
            writeln!(formatter, "  causes, slowest 1%: {}", format_figures(&timing.slowest_cause_ratios, 2))?;
            writeln!(formatter, "  causes, all: {}", format_figures(&timing.cause_ratios, 2))?;
        }
        for (role, figures) in &self.nodes {
            writeln!(formatter, "nodes {role}: {}", format_figures(figures, 3))?;
        }
        writeln!(formatter, "machine_cpu_ratio: {}", self.machine_cpu_ratio)?;
        self.format_channels(formatter)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::super::machines::MachineUsage;
    use super::super::outcomes::PaymentCounts;
    use super::super::scenario::SiteScenario;
    use super::super::transfers::Transfer;
    use super::*;

    /// One kitty of four on one channel, whose second window is congested, and two shards.
    fn build_report(collided_count: u64) -> serde_json::Value {
        let scenario = "group_count = 1\nmembers_min = 4\nmembers_mean = 4\npeak_group_ratio = 0\nduration_s = 20\n\
            transient_group_ratio = 0";
        let plan = Plan::new(toml::from_str::<SiteScenario>(scenario).unwrap());
        let group = json!({
            "index": 0, "kind": "kitty", "member_count": 4, "is_disrupted": false, "is_closed": true, "final_phases": {},
            "has_quorum": true, "counts": PaymentCounts::default(), "reconciled_count": 0, "expelled_count": 0,
            "latency_ms": Distribution::default(), "latency_ms_by_window": [],
        });
        let build_payment = |offset_s, stages_us| {
            let time_s = plan.scenario.get_load_start_s() + offset_s;
            Payment { transfer: Transfer { time_s, payer: 0, payee: 1, amount: 1 }, stages_us }
        };
        let mut payments = vec![build_payment(1.0, [2_000, 300_000, 10_000]); 198];
        payments.extend([build_payment(11.0, [4_000, 5_000_000, 0]), build_payment(2.0, [2_000, 1_000_000, 80_000])]);
        let counters = json!({
            "node_count": 2, "measured_s": 40, "cpu_s": 2, "run_queue_s": 1, "observed_s": 20, "sync_time_us": 2e6,
            "sent_bytes": 2200, "link_sent_bytes": 2000, "link_sent_class_bytes_turn": 2000, "gossip_sent_repair_bytes": 500,
        });
        let build_usage = |finished_s: f64, is_complete: bool, channels| {
            let completion = json!({ "due_s": 10, "finished_s": finished_s, "is_complete": is_complete });
            let usage = json!({
                "completions": { "load": { "0": completion } }, "node_counters": { "0": { "kitty": counters } },
                "channels": channels, "cpu_ratio": 0.5, "machine": MachineUsage::default(),
            });
            serde_json::from_value(usage).unwrap()
        };
        let channels = json!({ "0": { "airtime_ratios": [0.25, 0.75], "frame_count": 100, "collided_count": collided_count, "reference_collided_count": 2 } });
        json!(TimingReport::new(&TimingInput {
            placement: &Placement::new(&plan, 2),
            plan: &plan,
            groups: &[serde_json::from_value(group).unwrap()],
            payments: &[payments],
            usages: &[build_usage(11.0, true, channels), build_usage(14.0, false, json!({}))],
            overloaded_shards: &[],
        }))
    }

    #[test]
    fn channel_with_many_collisions_is_congested_in_every_window() {
        assert_eq!(build_report(62)["payments"]["all"]["cause_ratios"]["congested_channel"], 1.0);
    }

    #[test]
    fn report_attributes_time_to_phases_stages_causes_and_traffic_classes() {
        let report = build_report(5);
        for (pointer, expected) in [
            ("/phases/2/finished_s/p50", 11.0),
            ("/phases/2/delay_s/max", 4.0),
            ("/phases/2/incomplete_count", 1.0),
            ("/phases/3/count", 1.0),
            ("/phases/3/finished_s/p50", 14.0),
            // Two phases of 60 ms, and four frames of 293 bytes at 1 Mbit/s with 20% loss.
            ("/payments/kitty/lower_bound_ms", 131.72),
            ("/payments/kitty/stages/total/duration_ms/p50", 312.0),
            ("/payments/kitty/stages/final_at_payer/slowest_mean_ms", 3000.0),
            ("/payments/kitty/stages/final_at_payee/slowest_mean_ms", 40.0),
            ("/payments/all/slowest_cause_ratios/congested_channel", 0.5),
            ("/payments/all/slowest_cause_ratios/none", 0.5),
            ("/payments/all/cause_ratios/congested_channel", 0.005),
            ("/nodes/kitty/count", 4.0),
            ("/nodes/all/cpu_percent", 5.0),
            ("/nodes/all/disk_sync_percent", 10.0),
            ("/nodes/all/radio_wait_percent", 82.5),
            ("/channels/0/airtime_ratio", 0.5),
            ("/channels/0/collided_ratio", 0.05),
            ("/channels/0/reference_collided_ratio", 0.02),
            ("/channels/0/bytes_per_s/turns", 150.0),
            ("/channels/0/bytes_per_s/coded_repair", 50.0),
            ("/channels/0/bytes_per_s/customers", 20.0),
        ] {
            let actual = report.pointer(pointer).and_then(serde_json::Value::as_f64);
            assert!(actual.is_some_and(|actual| (actual - expected).abs() < 1e-6), "{pointer}: {actual:?}");
        }
    }
}
