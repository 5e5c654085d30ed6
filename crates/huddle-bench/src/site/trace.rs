//! Leads from a slow or unclosed group to its payments, members, machines and channel.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use huddle_engine::Phase;
use serde::{Deserialize, Serialize};

use super::group_check::{GroupReport, Payment};
use super::result::MemberResult;
use super::timing::TimingInput;
use super::usage::{ChannelLoad, Counters, add_counters};
use crate::analysis::Distribution;

/// The target for the p99 of a site's payments.
const SLOW_LATENCY_US: u64 = 3_000_000;
const MAX_PAYMENTS_PER_GROUP: usize = 5;
/// The number of slow groups, and of unclosed groups, that the text form shows.
const MAX_DISPLAYED_GROUPS: usize = 10;
const MAX_DISPLAYED_MEMBERS: usize = 4;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TraceReport {
    groups: BTreeMap<usize, GroupTrace>,
    channels: BTreeMap<usize, ChannelTrace>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct GroupTrace {
    channel: usize,
    /// The behaviors of its dishonest members.
    behaviors: Vec<String>,
    /// The number of payments above [`SLOW_LATENCY_US`].
    slow_count: usize,
    /// The slowest of those.
    slowest_payments: Vec<String>,
    /// The running members that had neither left nor seen the dissolution at the end, or whose export failed.
    unfinished_members: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct ChannelTrace {
    emulator_shard: Option<usize>,
    shards: BTreeSet<usize>,
    load: ChannelLoad,
    latency_ms: Distribution,
    /// The totals of its honest nodes under load, by the kind of their first group.
    node_counters: BTreeMap<String, Counters>,
}

/// Names `device` and its shard, and the latest of its join of `group` and its process starts before `time_s`.
fn describe_party(input: &TimingInput<'_>, group: usize, device: usize, time_s: f64) -> String {
    let joins_s = input.plan.groups[group].members.iter().filter(|each| each.device == device).map(|each| each.join_s);
    let uptimes = input.plan.devices[device].uptimes.iter().map(|uptime| &uptime.interval_s);
    let uptime = uptimes.rev().find(|interval_s| interval_s.start <= time_s).cloned().unwrap_or_default();
    let (shard, since_s) = (input.placement.devices[&device].shard, joins_s.fold(uptime.start, f64::max));
    format!("device {device} (shard {shard}, present {since_s:.0} to {:.0} s)", uptime.end)
}

impl GroupTrace {
    fn new(input: &TimingInput<'_>, index: usize, payments: &[Payment], members: &[MemberResult]) -> Self {
        let (plan, group) = (input.plan, &input.plan.groups[index]);
        let mut slow = Vec::from_iter(payments.iter().filter(|payment| payment.get_latency_us() > SLOW_LATENCY_US));
        let slow_count = slow.len();
        slow.dedup_by_key(|payment| payment.transfer.time_s);
        slow.sort_by_key(|payment| Reverse(payment.get_latency_us()));
        let describe_payment = |&&Payment { transfer, stages_us }: &&Payment| {
            let [payer, payee] =
                [transfer.payer, transfer.payee].map(|device| describe_party(input, index, device, transfer.time_s));
            format!("at {:.1} s, stages {:?} ms, {payer} to {payee}", transfer.time_s, stages_us.map(|us| us / 1000))
        };
        let describe_member = |member: &MemberResult| {
            let audit = member.audit.as_ref().filter(|audit| {
                audit.export_error.is_some() || !matches!(audit.phase, Phase::Dissolved | Phase::Left)
            })?;
            let error = audit.export_error.as_ref().map(|error| format!(", no statement: {error}")).unwrap_or_default();
            let party = describe_party(input, index, member.device, plan.scenario.get_end_s());
            Some(format!("{party}: {:?} at position {}{error}", audit.phase, audit.head.length))
        };
        let behaviors = group.members.iter().filter_map(|member| plan.devices[member.device].behavior);
        Self {
            channel: group.channel,
            behaviors: behaviors.map(|behavior| format!("{behavior:?}")).collect(),
            slow_count,
            slowest_payments: slow.iter().take(MAX_PAYMENTS_PER_GROUP).map(describe_payment).collect(),
            unfinished_members: members.iter().filter_map(describe_member).collect(),
        }
    }
}

impl TraceReport {
    pub fn new(input: &TimingInput<'_>, members: &BTreeMap<usize, Vec<MemberResult>>) -> Self {
        let (mut report, mut latencies_us) = (Self::default(), BTreeMap::<usize, Vec<u64>>::new());
        for (group, payments) in input.groups.iter().zip(input.payments) {
            let members = members.get(&group.index).map_or(&[][..], Vec::as_slice);
            let trace = GroupTrace::new(input, group.index, payments, members);
            latencies_us.entry(trace.channel).or_default().extend(payments.iter().map(Payment::get_latency_us));
            let shards = input.plan.groups[group.index].iter_devices().map(|each| input.placement.devices[&each].shard);
            report.channels.entry(trace.channel).or_default().shards.extend(shards);
            report.groups.insert(group.index, trace);
        }
        for (index, channel) in &mut report.channels {
            channel.emulator_shard = input.placement.emulators.get(index).map(|location| location.shard);
            channel.load = input.usages.iter().find_map(|usage| usage.channels.get(index)).cloned().unwrap_or_default();
            channel.latency_ms = Distribution::from_micros(latencies_us[index].iter().copied());
            for (role, counters) in input.usages.iter().filter_map(|usage| usage.node_counters.get(index)).flatten() {
                add_counters(channel.node_counters.entry(role.clone()).or_default(), counters);
            }
        }
        report
    }

    /// Writes the undisrupted groups with the most slow payments, and the groups that have no closing statement.
    pub fn format_groups(&self, formatter: &mut fmt::Formatter<'_>, groups: &[GroupReport]) -> fmt::Result {
        let count_slow = |group: &GroupReport| self.groups.get(&group.index).map_or(0, |trace| trace.slow_count);
        let mut slow = Vec::from_iter(groups.iter().filter(|group| !group.is_disrupted && count_slow(group) > 0));
        slow.sort_by_key(|group| Reverse(count_slow(group)));
        let slow_count: usize = slow.iter().map(|group| count_slow(group)).sum();
        writeln!(formatter, "undisrupted payments over 3 s: count={slow_count} groups={}", slow.len())?;
        for group in slow.into_iter().take(MAX_DISPLAYED_GROUPS) {
            let trace = self.format_group(formatter, "slow", group)?;
            trace
                .slowest_payments
                .iter()
                .take(1)
                .try_for_each(|payment| writeln!(formatter, "  slowest: {payment}"))?;
        }
        let mut unclosed = Vec::from_iter(groups.iter().filter(|group| !group.is_closed));
        unclosed.sort_by_key(|group| !group.has_quorum);
        for group in unclosed.into_iter().take(MAX_DISPLAYED_GROUPS) {
            let trace = self.format_group(formatter, "no closing statement", group)?;
            let GroupReport { is_disrupted, has_quorum, final_phases, .. } = group;
            writeln!(formatter, "  is_disrupted={is_disrupted} has_quorum={has_quorum} {final_phases:?}")?;
            let mut members = trace.unfinished_members.iter().take(MAX_DISPLAYED_MEMBERS);
            members.try_for_each(|member| writeln!(formatter, "  {member}"))?;
        }
        Ok(())
    }

    fn format_group(
        &self,
        formatter: &mut fmt::Formatter<'_>,
        label: &str,
        GroupReport { index, kind, member_count, latency_ms, counts, .. }: &GroupReport,
    ) -> Result<&GroupTrace, fmt::Error> {
        let trace @ GroupTrace { channel, behaviors, slow_count, .. } = &self.groups[index];
        writeln!(
            formatter,
            "{label}: group {index}, {} of {member_count} on channel {channel}: slow={slow_count} of {} p50_ms={:.0} \
             p99_ms={:.0} dishonest={behaviors:?} shards={:?}",
            kind.get_name(),
            counts.scheduled,
            latency_ms.p50,
            latency_ms.p99,
            self.channels[channel].shards,
        )?;
        Ok(trace)
    }
}
