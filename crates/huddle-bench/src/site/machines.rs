//! What the machines did in each phase, and what distinguishes the last ones.

use std::collections::BTreeMap;
use std::fmt;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::result::{Completion, ShardSummary, ShardUsage, SitePhase};
use super::shard::Shard;
use super::timing::{Figures, Percentiles, TimingInput, compute_mean, compute_ratio, format_figures};

const SAMPLE_INTERVAL_S: f64 = 5.0;
const CALIBRATION_COUNT: usize = 101;
/// Each state of a core, with its columns in `/proc/stat`. `kernel` includes sending, and `stolen` is the hypervisor's time.
const CPU_STATES: [(&str, &[usize]); 5] =
    [("computing", &[0, 1]), ("kernel", &[2, 5, 6]), ("disk_wait", &[4]), ("stolen", &[7]), ("idle", &[3])];
/// The number of a phase's last machines that the report names.
const MAX_LAST_COUNT: usize = 5;

/// What a shard measured about its whole machine, other programs included.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct MachineUsage {
    /// The median time to derive a public key, before the nodes started.
    key_derivation_us: f64,
    /// The end of each interval in seconds, and its clock ticks in each of [`CPU_STATES`].
    cpu_ticks: Vec<(f32, [u64; 5])>,
    /// The datagrams that did not fit a socket's receive buffer.
    udp_overflow_count: u64,
}

fn read_cpu_ticks() -> Option<[u64; 5]> {
    let text = std::fs::read_to_string("/proc/stat").ok()?;
    let ticks = Vec::from_iter(text.lines().next()?.split_whitespace().filter_map(|word| word.parse::<u64>().ok()));
    Some(CPU_STATES.map(|(_, columns)| columns.iter().filter_map(|&column| ticks.get(column)).sum()))
}

fn read_udp_overflow_count() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/net/snmp").ok()?;
    let mut rows = text.lines().filter(|line| line.starts_with("Udp:")).map(str::split_whitespace);
    rows.next()?.zip(rows.next()?).find(|&(name, _)| name == "RcvbufErrors")?.1.parse().ok()
}

/// Measures the machine's speed at once, and returns a future that samples it until the run ends.
pub(super) fn measure_machine(shard: Arc<Shard>) -> impl Future<Output = MachineUsage> {
    let durations_us = (0..CALIBRATION_COUNT).map(|device| {
        let start = Instant::now();
        black_box(shard.plan.derive_device_key(device).get_public_key());
        start.elapsed().as_secs_f64() * 1e6
    });
    let mut usage = MachineUsage { key_derivation_us: Percentiles::new(durations_us).p50, ..MachineUsage::default() };
    async move {
        let (overflow_count, mut previous) = (read_udp_overflow_count(), read_cpu_ticks());
        let end_s = shard.plan.scenario.get_end_s();
        while shard.read_clock_s() < end_s {
            let interval_index = (shard.read_clock_s() / SAMPLE_INTERVAL_S).floor();
            let time_s = end_s.min((interval_index + 1.0) * SAMPLE_INTERVAL_S);
            shard.sleep_until(time_s).await;
            if let Some((earlier, later)) = previous.zip(read_cpu_ticks()) {
                let ticks = std::array::from_fn(|state| later[state].saturating_sub(earlier[state]));
                usage.cpu_ticks.push((time_s as f32, ticks));
                previous = Some(later);
            }
        }
        usage.udp_overflow_count = read_udp_overflow_count().unwrap_or(0).saturating_sub(overflow_count.unwrap_or(0));
        usage
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct MachineReport {
    /// The figures of each machine under load, by shard.
    machines: BTreeMap<usize, Figures>,
    phases: BTreeMap<SitePhase, MachinePhase>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct MachinePhase {
    /// The states of all cores, from the start of the phase until 90% of the machines had finished it.
    cpu_percent: Figures,
    /// The mean figures of the tenth of the machines with the longest delay.
    last_tenth: Figures,
    /// The shard, its last group and that group's delay in seconds, for the machines with the longest delay.
    last_machines: Vec<(usize, usize, f64)>,
}

/// Returns the share of each CPU state in the intervals of `usages` that overlap `start_s..end_s`.
fn summarize_cpu<'a>(usages: impl Iterator<Item = &'a MachineUsage>, start_s: f64, end_s: f64) -> Figures {
    let mut totals = [0.0; 5];
    for &(time_s, ticks) in usages.flat_map(|usage| &usage.cpu_ticks) {
        if start_s < f64::from(time_s) && f64::from(time_s) - SAMPLE_INTERVAL_S < end_s {
            totals.iter_mut().zip(ticks).for_each(|(total, count)| *total += count as f64);
        }
    }
    let percents = totals.map(|total| 100.0 * compute_ratio(total, totals.iter().sum()));
    CPU_STATES.iter().map(|(name, _)| (*name).to_owned()).zip(percents).collect()
}

fn describe_machine(input: &TimingInput<'_>, summary: &ShardSummary, usage: &ShardUsage) -> Figures {
    let (scenario, load) = (&input.plan.scenario, input.placement.loads[summary.index]);
    let cpu = summarize_cpu([&usage.machine].into_iter(), scenario.get_load_start_s(), scenario.get_load_end_s());
    let figures = [
        ("key_derivation_us", usage.machine.key_derivation_us),
        ("predicted_cores", load.get_cpu_cores()),
        ("measured_cores", usage.cpu_ratio * summary.core_count as f64),
        ("harness_cores", summary.harness_cpu_cores),
        ("stolen_percent", cpu["stolen"]),
        ("udp_overflow_count", usage.machine.udp_overflow_count as f64),
        ("overloaded", summary.is_overloaded().into()),
        ("restarted", summary.was_interrupted.into()),
    ];
    figures.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}

fn compute_mean_figures<'a>(machines: impl Iterator<Item = &'a Figures> + Clone) -> Figures {
    let names = machines.clone().take(1).flat_map(Figures::keys);
    names.map(|name| (name.clone(), compute_mean(machines.clone().map(|figures| figures[name])))).collect()
}

impl MachineReport {
    /// `shards` has the order of `input.usages`.
    pub fn new(input: &TimingInput<'_>, shards: &[ShardSummary]) -> Self {
        let (scenario, results) = (&input.plan.scenario, shards.iter().zip(input.usages));
        let machines = BTreeMap::from_iter(
            results.clone().map(|(summary, usage)| (summary.index, describe_machine(input, summary, usage))),
        );
        let summarize_phase = |(phase, start_s): (SitePhase, f64)| {
            let list_groups = |usage: &ShardUsage| usage.completions.get(&phase).cloned().unwrap_or_default();
            let totals =
                input.usages.iter().filter_map(|usage| list_groups(usage).into_values().reduce(Completion::merge_with));
            let end_s = Percentiles::new(totals.filter_map(|total| total.finished_s)).p90;
            let mut last_machines = Vec::from_iter(results.clone().filter_map(|(summary, usage)| {
                let delays = list_groups(usage).into_iter().map(|(group, completion)| {
                    let finished_s = completion.finished_s.filter(|_| completion.is_complete);
                    (summary.index, group, finished_s.unwrap_or(scenario.get_end_s()) - completion.due_s)
                });
                delays.max_by(|first, second| first.2.total_cmp(&second.2))
            }));
            last_machines.sort_by(|first, second| second.2.total_cmp(&first.2));
            let last_tenth = &last_machines[..last_machines.len().div_ceil(10)];
            let last_tenth = compute_mean_figures(last_tenth.iter().map(|(shard, ..)| &machines[shard]));
            last_machines.truncate(MAX_LAST_COUNT);
            let cpu_percent = summarize_cpu(input.usages.iter().map(|usage| &usage.machine), start_s, end_s);
            (phase, MachinePhase { cpu_percent, last_tenth, last_machines })
        };
        let starts_s = [
            (SitePhase::Formation, 0.0),
            (SitePhase::Load, scenario.get_load_start_s()),
            (SitePhase::Closing, scenario.get_load_end_s() + scenario.drain_s),
        ];
        Self { phases: starts_s.map(summarize_phase).into(), machines }
    }
}

impl fmt::Display for MachineReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "mean machine: {}", format_figures(&compute_mean_figures(self.machines.values()), 2))?;
        for name in ["key_derivation_us", "measured_cores", "stolen_percent"] {
            writeln!(formatter, "  {name}: {}", Percentiles::new(self.machines.values().map(|each| each[name])))?;
        }
        for (phase, MachinePhase { cpu_percent, last_tenth, last_machines }) in &self.phases {
            writeln!(formatter, "cores in {phase:?} until 90%, percent: {}", format_figures(cpu_percent, 1))?;
            writeln!(formatter, "  last tenth of the machines: {}", format_figures(last_tenth, 2))?;
            let last = last_machines.iter().map(|(shard, group, delay_s)| format!("{shard}/{group}/{delay_s:.1}"));
            writeln!(formatter, "  last shard/group/delay_s: {}", Vec::from_iter(last).join(" "))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_states_cover_the_intervals_that_overlap_the_phase() {
        let cpu_ticks = vec![(5.0, [9; 5]), (10.0, [30, 10, 0, 0, 60]), (15.0, [10, 10, 4, 16, 60]), (20.0, [9; 5])];
        let percents = summarize_cpu([&MachineUsage { cpu_ticks, ..MachineUsage::default() }].into_iter(), 5.0, 12.0);
        assert_eq!(format_figures(&percents, 0), "computing=20 disk_wait=2 idle=60 kernel=10 stolen=8");
    }
}
