//! Merges the shards' results, checks every group, and settles the site.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use huddle_ledger::VerifiedStatement;
use huddle_settlement::{Terms, settle};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use super::credentials::TOP_UP_AMOUNT;
use super::group_check::{GroupCheck, GroupReport};
use super::placement::Placement;
use super::plan::Plan;
use super::result::{MemberResult, RESULT_FILE_SUFFIX, RunParameters, ShardResult, ShardSummary};
use super::scenario::SiteTransport;
use crate::analysis::Distribution;

/// The number of violations and of node failures that the text form shows.
const MAX_DISPLAYED_COUNT: usize = 10;

/// The outcome of a site run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SiteReport {
    /// The broken promises.
    pub violations: Vec<String>,
    device_count: usize,
    /// The shards that wrote no result.
    missing_shards: Vec<usize>,
    /// The shards on which the machine, not the radio, was the limit.
    overloaded_shards: Vec<usize>,
    /// The number of honest members in each phase at the end.
    final_phases: BTreeMap<String, usize>,
    settlement: SettlementSummary,
    /// Each group's p99 latency as a percentage of its p99 in the baseline report, by group.
    baseline_p99_percent: BTreeMap<usize, u64>,
    groups: Vec<GroupReport>,
    shards: Vec<ShardSummary>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct SettlementSummary {
    closed_count: usize,
    unclosed_count: usize,
    deposited: i128,
    owed: i128,
}

/// Reads the shard results at or below `paths`, and checks them. Shards without a result count as lost.
pub fn merge_results(paths: &[PathBuf]) -> Result<SiteReport> {
    let (mut run, mut shards, mut members) = (None, BTreeMap::new(), BTreeMap::<usize, Vec<MemberResult>>::new());
    let mut report = SiteReport::default();
    for entry in paths.iter().flat_map(WalkDir::new) {
        let path = entry?.into_path();
        if !path.to_string_lossy().ends_with(RESULT_FILE_SUFFIX) {
            continue;
        }
        let result = ShardResult::read_file(&path)?;
        ensure!(*run.get_or_insert(result.run.clone()) == result.run, "{} is from another run", path.display());
        ensure!(shards.insert(result.summary.index, result.summary).is_none(), "{} repeats a shard", path.display());
        for member in result.members {
            let phase = member.audit.as_ref().map_or("Stopped".to_owned(), |audit| format!("{:?}", audit.phase));
            *report.final_phases.entry(phase).or_default() += 1;
            members.entry(member.group).or_default().push(member);
        }
    }
    let RunParameters { scenario, shard_count, .. } =
        run.with_context(|| format!("found no *{RESULT_FILE_SUFFIX} file"))?;
    scenario.validate()?;
    let plan = Plan::new(scenario);
    let placement = Placement::new(&plan, shard_count);
    report.check_groups(&plan, &placement, &members, |shard| {
        shards.get(&shard).is_none_or(|summary| summary.was_interrupted)
    });
    report.device_count = placement.devices.len();
    report.missing_shards = (0..shard_count).filter(|index| !shards.contains_key(index)).collect();
    report.shards = shards.into_values().collect();
    let overloaded = report.shards.iter().filter(|shard| shard.is_overloaded());
    report.overloaded_shards = overloaded.map(|shard| shard.index).collect();
    Ok(report)
}

impl SiteReport {
    /// Compares each group with the group of the same index in `baseline`, typically a run with `only_groups`.
    pub fn compare_with_baseline(&mut self, baseline: &Self) {
        for alone in baseline.groups.iter().filter(|alone| alone.latency_ms.count > 0) {
            if let Some(group) = self.groups.iter().find(|group| group.index == alone.index) {
                let percent = (100.0 * group.latency_ms.p99 / alone.latency_ms.p99).round();
                self.baseline_p99_percent.insert(group.index, percent as u64);
            }
        }
    }

    fn check_groups(
        &mut self,
        plan: &Plan,
        placement: &Placement,
        members: &BTreeMap<usize, Vec<MemberResult>>,
        is_disrupted: impl Fn(usize) -> bool + Sync,
    ) {
        let groups = plan.groups.par_iter().enumerate().filter(|(_, group)| !group.members.is_empty());
        let checks = groups.map(|(index, group)| {
            let emulator =
                (plan.scenario.transport == SiteTransport::Radio).then(|| placement.emulators[&group.channel]);
            let mut locations = group.members.iter().map(|member| placement.devices[&member.device]).chain(emulator);
            let mut check = GroupCheck::new(plan, index, members.get(&index).map_or(&[], Vec::as_slice));
            (check.run_checks(locations.any(|location| is_disrupted(location.shard))), check)
        });
        let mut statements = Vec::new();
        for (group, check) in checks.collect::<Vec<_>>() {
            self.groups.push(group);
            self.violations.extend(check.violations);
            statements.extend(check.statements);
        }
        self.check_settlement(plan, statements);
    }

    fn check_settlement(&mut self, plan: &Plan, statements: Vec<VerifiedStatement>) {
        let terms = Terms { issuer: Some(plan.derive_issuer_key().get_public_key()), ..Terms::default() };
        let settlement = settle(statements, &terms);
        let closed_count = settlement.groups.iter().filter(|group| group.is_closed).count();
        let deposited = settlement.groups.iter().map(|group| group.deposited).sum();
        let owed =
            settlement.currencies.iter().flat_map(|currency| &currency.payouts).map(|payout| payout.amount).sum();
        self.settlement =
            SettlementSummary { closed_count, unclosed_count: settlement.groups.len() - closed_count, deposited, owed };
        if owed != deposited {
            self.violations.push(format!("settlement: the issuer owes {owed} for deposits of {deposited}"));
        }
        for group in &settlement.groups {
            if group.deposited > i128::from(TOP_UP_AMOUNT) * group.accounts.len() as i128 {
                self.violations.push(format!("settlement: {} credited more than one top-up per account", group.name));
            }
        }
        let withheld = settlement.withheld_groups.iter();
        self.violations
            .extend(withheld.map(|group| format!("settlement: {} is withheld: {:?}", group.name, group.reason)));
    }

    fn format_groups(&self, formatter: &mut fmt::Formatter<'_>, is_peak: bool, is_disrupted: bool) -> fmt::Result {
        let groups = self.groups.iter().filter(|group| (group.is_peak, group.is_disrupted) == (is_peak, is_disrupted));
        let sum_counts = |select: fn(&GroupReport) -> usize| groups.clone().map(select).sum::<usize>();
        if groups.clone().next().is_none() {
            return Ok(());
        }
        let measured = groups.clone().filter(|group| group.latency_ms.count > 0);
        let p99_ms = Distribution::from_micros(measured.map(|group| (group.latency_ms.p99 * 1e3) as u64));
        writeln!(
            formatter,
            "{}{} groups: count={} scheduled={} accepted={} final={} members={} reconciled={} expelled={} \
             group_p99_ms: median={:.0} p99={:.0} max={:.0}",
            if is_disrupted { "disrupted " } else { "" },
            if is_peak { "peak" } else { "quiet" },
            sum_counts(|_| 1),
            sum_counts(|group| group.scheduled_count),
            sum_counts(|group| group.accepted_count),
            sum_counts(|group| group.final_count),
            sum_counts(|group| group.member_count),
            sum_counts(|group| group.reconciled_count),
            sum_counts(|group| group.expelled_count),
            p99_ms.p50,
            p99_ms.p99,
            p99_ms.max,
        )
    }

    fn format_shards(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let find_max = |select: fn(&ShardSummary) -> f64| self.shards.iter().map(select).fold(0.0, f64::max);
        writeln!(
            formatter,
            "maxima over shards: nodes_per_core={:.1} cpu_cores_per_node={:.4} harness_cpu_cores={:.2} rss_bytes={} \
             timer_lateness_p99_ms={:.1} emulator_lateness_p99_ms={:.1} sync_p99_ms={:.1} cpu_wait_ratio={:.2}",
            find_max(|shard| shard.device_count as f64 / shard.core_count as f64),
            find_max(|shard| shard.resources.cpu_cores_mean.unwrap_or(0.0)),
            find_max(|shard| shard.harness_cpu_cores),
            find_max(|shard| shard.resources.rss_bytes_max.unwrap_or(0) as f64),
            find_max(|shard| shard.timer_lateness_p99_ms),
            find_max(|shard| shard.emulator_lateness_p99_ms),
            find_max(|shard| shard.sync_p99_ms),
            find_max(|shard| shard.cpu_wait_ratio),
        )?;
        let failures =
            self.shards.iter().flat_map(|shard| shard.node_failures.iter().map(move |failure| (shard, failure)));
        for (shard, (device, reason)) in failures.clone().take(MAX_DISPLAYED_COUNT) {
            writeln!(formatter, "device {device} on shard {} failed {reason}", shard.index)?;
        }
        if !self.overloaded_shards.is_empty() {
            writeln!(formatter, "the machine, not the radio, was the limit on shards {:?}", self.overloaded_shards)?;
        }
        let restarted_count = self.shards.iter().filter(|shard| shard.was_interrupted).count();
        writeln!(
            formatter,
            "shards: reported={} restarted={restarted_count} missing={:?} failed_nodes={}",
            self.shards.len(),
            self.missing_shards,
            failures.count()
        )
    }
}

impl fmt::Display for SiteReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.format_shards(formatter)?;
        for (is_peak, is_disrupted) in [(true, false), (false, false), (true, true), (false, true)] {
            self.format_groups(formatter, is_peak, is_disrupted)?;
        }
        if !self.baseline_p99_percent.is_empty() {
            writeln!(formatter, "p99 in percent of the baseline, by group: {:?}", self.baseline_p99_percent)?;
        }
        writeln!(formatter, "final phases: {:?}", self.final_phases)?;
        let SettlementSummary { closed_count, unclosed_count, deposited, owed } = self.settlement;
        let unsettled_count = self.groups.len() - closed_count - unclosed_count;
        writeln!(
            formatter,
            "settlement: closed={closed_count} unclosed={unclosed_count} unsettled={unsettled_count} \
             deposited={deposited} owed={owed}"
        )?;
        for violation in self.violations.iter().take(MAX_DISPLAYED_COUNT) {
            writeln!(formatter, "VIOLATION: {violation}")?;
        }
        write!(
            formatter,
            "site: groups={} nodes={} violations={}",
            self.groups.len(),
            self.device_count,
            self.violations.len()
        )
    }
}
