//! Merges the shards' results, checks every group, and settles the site.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use super::credentials::TICKET_VALUE;
use super::group_check::{GroupCheck, GroupReport, Payment};
use super::machines::MachineReport;
use super::outcomes::PaymentCounts;
use super::placement::Placement;
use super::plan::{DevicePlan, GroupKind, GroupPlan, Plan};
use super::result::{CustomerResult, MemberResult, RESULT_FILE_SUFFIX, RunParameters, ShardResult, ShardSummary};
use super::scenario::SiteTransport;
use super::settlement::{Evidence, SettlementSummary, check_settlement};
use super::timing::{TimingInput, TimingReport};
use super::trace::TraceReport;
use crate::analysis::Distribution;

/// The number of violations, of unfinished transfers and of node failures that the text form shows.
const MAX_DISPLAYED_COUNT: usize = 10;

/// The outcome of a site run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SiteReport {
    /// The broken promises.
    pub violations: Vec<String>,
    /// Each submitted transfer that its payer's node never reported final.
    unfinished_transfers: Vec<String>,
    /// Over the transfers and purchases of all groups that are not disrupted.
    latency_ms: Distribution,
    latency_ms_by_kind: BTreeMap<GroupKind, Distribution>,
    device_count: usize,
    /// The shards that wrote no result.
    missing_shards: Vec<usize>,
    /// The shards on which the machine, not the radio, was the limit.
    overloaded_shards: Vec<usize>,
    /// The number of honest members in each phase at the end.
    final_phases: BTreeMap<String, usize>,
    /// The customers whose node ran at the end and answered the audit.
    audited_customer_count: usize,
    settlement: SettlementSummary,
    /// Each group's p99 latency as a percentage of its p99 in the baseline report, by group.
    baseline_p99_percent: BTreeMap<usize, u64>,
    #[serde(default)]
    timing: TimingReport,
    machines: MachineReport,
    trace: TraceReport,
    groups: Vec<GroupReport>,
    shards: Vec<ShardSummary>,
}

/// Reads the shard results at or below `paths`, checks them, and settles the site with `huddle_program`. Shards without a
/// result count as lost. Their groups are disrupted, as are those of restarted shards and of `partitioned_shards`.
pub fn merge_results(paths: &[PathBuf], partitioned_shards: &[usize], huddle_program: &Path) -> Result<SiteReport> {
    let (mut run, mut shards, mut members) = (None, BTreeMap::new(), BTreeMap::<usize, Vec<MemberResult>>::new());
    let (mut report, mut customers, mut usages) = (SiteReport::default(), Vec::new(), BTreeMap::new());
    for entry in paths.iter().flat_map(WalkDir::new) {
        let path = entry?.into_path();
        if !path.to_string_lossy().ends_with(RESULT_FILE_SUFFIX) {
            continue;
        }
        let result = ShardResult::read_file(&path)?;
        ensure!(*run.get_or_insert(result.run.clone()) == result.run, "{} is from another run", path.display());
        usages.insert(result.summary.index, result.usage);
        ensure!(shards.insert(result.summary.index, result.summary).is_none(), "{} repeats a shard", path.display());
        result.members.into_iter().for_each(|member| members.entry(member.group).or_default().push(member));
        customers.extend(result.customers);
    }
    let RunParameters { scenario, shard_count, .. } =
        run.with_context(|| format!("found no *{RESULT_FILE_SUFFIX} file"))?;
    scenario.validate()?;
    if let Some(index) = partitioned_shards.iter().find(|&&index| index >= shard_count) {
        bail!("--partitioned names shard {index}, but the run has {shard_count} shards");
    }
    let plan = Plan::new(scenario);
    let placement = Placement::new(&plan, shard_count);
    let is_disrupted =
        |shard| partitioned_shards.contains(&shard) || shards.get(&shard).is_none_or(|summary| summary.was_interrupted);
    let is_lost = |shard| shards.get(&shard).is_none_or(|summary| summary.has_lost_data);
    let (mut evidence, payments) = report.check_groups(&plan, &placement, &members, is_disrupted, is_lost);
    report.check_customers(customers, &mut evidence);
    let huddle_program = crate::process::prepare_launcher(huddle_program)?;
    let (settlement, violations) = check_settlement(&plan, &evidence, &huddle_program)?;
    report.settlement = settlement;
    report.violations.extend(violations);
    report.device_count = placement.devices.len();
    report.missing_shards = (0..shard_count).filter(|index| !shards.contains_key(index)).collect();
    report.shards = shards.into_values().collect();
    let overloaded = report.shards.iter().filter(|shard| shard.is_overloaded());
    report.overloaded_shards = overloaded.map(|shard| shard.index).collect();
    let input = TimingInput {
        plan: &plan,
        placement: &placement,
        groups: &report.groups,
        payments: &payments,
        usages: &Vec::from_iter(usages.into_values()),
        overloaded_shards: &report.overloaded_shards,
    };
    (report.timing, report.trace) = (TimingReport::new(&input), TraceReport::new(&input, &members));
    report.machines = MachineReport::new(&input, &report.shards);
    Ok(report)
}

/// Returns whether the honest members that stay in `group` are a quorum without the devices for which `is_lost` holds.
/// A dishonest member counts on neither side, because the group may have expelled it before the loss.
fn has_quorum(plan: &Plan, group: &GroupPlan, is_lost: impl Fn(usize) -> bool) -> bool {
    let members = group.members.iter().filter(|member| member.leave_s.is_none()).map(|member| member.device);
    let devices = members.filter(|&device| {
        let DevicePlan { behavior, uptimes, .. } = &plan.devices[device];
        behavior.is_none() && uptimes.last().is_some_and(|last| last.interval_s.end >= plan.scenario.get_end_s())
    });
    let remaining = devices.clone().filter(|&device| !is_lost(device));
    3 * remaining.count() > 2 * devices.count()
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

    /// Returns the evidence for settlement, and the payments of each of [`Self::groups`].
    fn check_groups(
        &mut self,
        plan: &Plan,
        placement: &Placement,
        members: &BTreeMap<usize, Vec<MemberResult>>,
        is_disrupted: impl Fn(usize) -> bool + Sync,
        is_lost: impl Fn(usize) -> bool + Sync,
    ) -> (Evidence, Vec<Vec<Payment>>) {
        let is_excused =
            |device: usize| plan.devices[device].behavior.is_some() || is_disrupted(placement.devices[&device].shard);
        let groups = plan.groups.par_iter().enumerate().filter(|(_, group)| !group.members.is_empty());
        let checks = groups.map(|(index, group)| {
            let emulator =
                (plan.scenario.transport == SiteTransport::Radio).then(|| placement.emulators[&group.channel]);
            let mut locations = group.iter_devices().map(|device| placement.devices[&device]).chain(emulator);
            let mut check = GroupCheck::new(plan, index, members.get(&index).map_or(&[], Vec::as_slice));
            let has_quorum = emulator.is_none_or(|location| !is_lost(location.shard))
                && has_quorum(plan, group, |device| is_lost(placement.devices[&device].shard));
            let report = check.run_checks(locations.any(|location| is_disrupted(location.shard)), has_quorum);
            if group.kind == GroupKind::Stall {
                check.check_staff_statements(is_excused);
            }
            (report, check)
        });
        let (mut evidence, mut latencies_us) =
            (Evidence { is_complete: true, ..Evidence::default() }, BTreeMap::<_, Vec<_>>::new());
        let (mut uncertain_customers, mut payments) = (BTreeSet::new(), Vec::new());
        for (group, check) in checks.collect::<Vec<_>>() {
            let results = members.get(&group.index).map_or(&[][..], Vec::as_slice);
            let is_customer = |result: &&MemberResult| plan.groups[group.index].customers.contains(&result.device);
            for result in results {
                let describe = |&index| result.describe_unfinished_transfer(index);
                self.unfinished_transfers.extend(result.unfinished_transfers.iter().map(describe));
                evidence.files.extend(result.audit.as_ref().and_then(|audit| audit.statement.clone()));
            }
            for (phase, count) in &group.final_phases {
                *self.final_phases.entry(phase.clone()).or_default() += count;
            }
            let closing = check.find_closing_statement();
            evidence.keyless_staff.extend(closing.iter().flat_map(|each| each.list_other_staff()).map(|(key, _)| key));
            let founder = plan.groups[group.index].members[0].device;
            let has_answer = results.iter().any(|result| {
                result.device == founder && result.audit.as_ref().is_some_and(|audit| audit.statement.is_some())
            });
            evidence.is_complete &=
                closing.is_some() && (group.kind != GroupKind::Stall || has_answer || !is_excused(founder));
            if let Some(statement) = closing.filter(|_| group.kind == GroupKind::Kitty) {
                let credits = statement.list_accounts().into_iter().map(|account| i128::from(account.balance.max(0)));
                evidence.kitty_credits.insert(*statement.group(), credits.sum());
            }
            // A shard that was interrupted may have lost the record of an acknowledgement.
            let is_observed = closing.is_some() && !group.is_disrupted;
            if group.kind == GroupKind::Stall && is_observed && results.iter().all(MemberResult::has_all_outcomes) {
                evidence.takings.insert(
                    group.index,
                    results.iter().filter(is_customer).map(|each| -i128::from(each.balance)).sum(),
                );
            }
            for result in results.iter().filter(is_customer) {
                *evidence.spending.entry(result.device).or_default() -= i128::from(result.balance);
                uncertain_customers.extend((!is_observed || !result.has_all_outcomes()).then_some(result.device));
            }
            latencies_us
                .entry(group.kind)
                .or_default()
                .extend(check.payments.iter().map(Payment::get_latency_us).filter(|_| !group.is_disrupted));
            self.violations.extend(check.violations);
            self.groups.push(group);
            payments.push(check.payments);
        }
        evidence.spending.retain(|device, _| !uncertain_customers.contains(device));
        self.latency_ms = Distribution::from_micros(latencies_us.values().flatten().copied());
        let by_kind = latencies_us.into_iter().map(|(kind, each)| (kind, Distribution::from_micros(each.into_iter())));
        self.latency_ms_by_kind = by_kind.collect();
        (evidence, payments)
    }

    fn check_customers(&mut self, customers: Vec<CustomerResult>, evidence: &mut Evidence) {
        self.audited_customer_count = customers.len();
        for CustomerResult { device, remaining, files, mut violations } in customers {
            if let Some(spent) =
                evidence.spending.get(&device).filter(|&&spent| spent + i128::from(remaining) != TICKET_VALUE.into())
            {
                violations.push(format!("P1: it spent {spent} of {TICKET_VALUE}, and can spend {remaining}"));
            }
            self.violations.extend(violations.into_iter().map(|violation| format!("device {device}: {violation}")));
            evidence.files.extend(files);
        }
    }

    fn format_groups(&self, formatter: &mut fmt::Formatter<'_>, kind: GroupKind, is_disrupted: bool) -> fmt::Result {
        let groups = self.groups.iter().filter(|group| (group.kind, group.is_disrupted) == (kind, is_disrupted));
        let sum_counts = |select: fn(&GroupReport) -> usize| groups.clone().map(select).sum::<usize>();
        if groups.clone().next().is_none() {
            return Ok(());
        }
        let measured = groups.clone().filter(|group| group.latency_ms.count > 0);
        let p99_ms = Distribution::from_micros(measured.map(|group| (group.latency_ms.p99 * 1e3) as u64));
        writeln!(
            formatter,
            "{}{} groups: count={} {} members={} reconciled={} expelled={} \
             closed={} group_p99_ms: median={:.0} p99={:.0} max={:.0}",
            if is_disrupted { "disrupted " } else { "" },
            kind.get_name(),
            sum_counts(|_| 1),
            groups.clone().map(|group| group.counts).sum::<PaymentCounts>(),
            sum_counts(|group| group.member_count),
            sum_counts(|group| group.reconciled_count),
            sum_counts(|group| group.expelled_count),
            sum_counts(|group| group.is_closed.into()),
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
             timer_lateness_p99_ms={:.1} emulator_lateness_p99_ms={:.1} emulator_read_delay_p99_ms={:.1} \
             sync_p99_ms={:.1} cpu_wait_ratio={:.2}",
            find_max(|shard| shard.device_count as f64 / shard.core_count as f64),
            find_max(|shard| shard.resources.cpu_cores_mean.unwrap_or(0.0)),
            find_max(|shard| shard.harness_cpu_cores),
            find_max(|shard| shard.resources.rss_bytes_max.unwrap_or(0) as f64),
            find_max(|shard| shard.timer_lateness_p99_ms),
            find_max(|shard| shard.emulator_lateness_p99_ms),
            find_max(|shard| shard.emulator_read_delay_p99_ms),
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
        self.timing.fmt(formatter)?;
        self.machines.fmt(formatter)?;
        self.format_shards(formatter)?;
        for is_disrupted in [false, true] {
            for kind in [GroupKind::Peak, GroupKind::Kitty, GroupKind::Stall] {
                self.format_groups(formatter, kind, is_disrupted)?;
            }
        }
        let Distribution { count, p50, p99, max } = self.latency_ms;
        writeln!(formatter, "undisrupted latency_ms: count={count} p50={p50:.0} p99={p99:.0} max={max:.0}")?;
        for (kind, Distribution { count, p50, p99, max }) in &self.latency_ms_by_kind {
            writeln!(formatter, "  {kind:?}: count={count} p50={p50:.0} p99={p99:.0} max={max:.0}")?;
        }
        if !self.baseline_p99_percent.is_empty() {
            writeln!(formatter, "p99 in percent of the baseline, by group: {:?}", self.baseline_p99_percent)?;
        }
        writeln!(formatter, "final phases: {:?} audited_customers={}", self.final_phases, self.audited_customer_count)?;
        let SettlementSummary { exit_status, closed_count, unclosed_count, deposited, drawn, owed, compared_counts } =
            self.settlement;
        let [vendor_count, ticket_count, kitty_count] = compared_counts;
        let unsettled_count = self.groups.len() - closed_count - unclosed_count;
        writeln!(
            formatter,
            "settlement: exit_status={exit_status} closed={closed_count} unclosed={unclosed_count} unsettled={unsettled_count} \
             deposited={deposited} drawn={drawn} owed={owed} \
             compared: vendors={vendor_count} tickets={ticket_count} kitties={kitty_count}"
        )?;
        self.trace.format_groups(formatter, &self.groups)?;
        for transfer in self.unfinished_transfers.iter().take(MAX_DISPLAYED_COUNT) {
            writeln!(formatter, "{transfer}")?;
        }
        for violation in self.violations.iter().take(MAX_DISPLAYED_COUNT) {
            writeln!(formatter, "VIOLATION: {violation}")?;
        }
        let quorate = self.groups.iter().filter(|group| group.has_quorum);
        let PaymentCounts { rejected, never_final, refused, unanswered, .. } =
            quorate.clone().map(|group| group.counts).sum();
        writeln!(
            formatter,
            "groups with a quorum: count={} unclosed={} accepted_never_final={never_final} refused={refused} \
             unanswered={unanswered} rejected={rejected} undisrupted_p99_ms={p99:.0}",
            quorate.clone().count(),
            quorate.filter(|group| !group.is_closed).count(),
        )?;
        write!(
            formatter,
            "site: groups={} nodes={} unfinished={} violations={}",
            self.groups.len(),
            self.device_count,
            self.unfinished_transfers.len(),
            self.violations.len()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3161. Device 1 is dishonest.
    #[test]
    fn dishonest_member_does_not_excuse_a_group_that_lost_one_of_four_honest_members() {
        let scenario =
            "group_count = 1\nmembers_min = 5\nmembers_mean = 5\npeak_group_ratio = 0\ndishonest_group_ratio = 1";
        let plan = Plan::new(toml::from_str(scenario).unwrap());
        assert!(plan.groups[0].members.len() == 5 && plan.devices[1].behavior.is_some());
        assert!(has_quorum(&plan, &plan.groups[0], |device| device == 4));
        assert!(!has_quorum(&plan, &plan.groups[0], |device| device >= 3));
    }
}
