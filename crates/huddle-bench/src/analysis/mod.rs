//! Derives verdicts and figures from a history, and from nothing else.

mod checker;
mod faults;
mod intervals;
mod members;
mod timeline;
mod transfers;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::checker::Checker;
pub use self::checker::{Promise, Violation};
use self::faults::Backlogs;
pub use self::intervals::IntervalFigures;
use self::members::Members;
use self::timeline::Timeline;
pub use self::transfers::TransferCounts;
use self::transfers::{Sample, Transfers};
use crate::backend::{NodeId, TransferId};
use crate::history::{Content, Record};

/// The state of the analysis of one group.
#[derive(Default)]
pub struct GroupAnalysis {
    members: Members,
    transfers: Transfers,
    timeline: Timeline,
    backlogs: Backlogs,
    checker: Checker,
    /// The group's airtime in bytes by the time of the start of the load, of each of its phases, and of its end.
    phase_boundaries: BTreeMap<u64, u64>,
}

impl GroupAnalysis {
    /// Processes the group's next record.
    pub fn handle_record(&mut self, record: &Record) {
        match record.content {
            Content::LoadStart => _ = self.phase_boundaries.insert(record.time_us, 0),
            Content::PhaseBoundary { airtime_bytes } => _ = self.phase_boundaries.insert(record.time_us, airtime_bytes),
            _ => {}
        }
        self.members.handle_record(record);
        self.checker.handle_record(record, &self.members, &self.transfers);
        let has_progressed = self.transfers.handle_record(record, &self.members);
        self.backlogs.handle_record(record, &self.members);
        self.timeline.handle_record(record, has_progressed, &self.members, &self.transfers);
    }

    /// Returns whether `node` has joined or returned and has not yet reported the prefix that the group had then.
    pub fn is_catching_up(&self, node: NodeId) -> bool {
        self.members.is_catching_up(node)
    }

    /// Returns whether no transfer is pending, no latency sample is incomplete and every forker is out of the roster.
    pub fn is_settled(&self) -> bool {
        self.transfers.is_settled() && self.members.list_forkers().all(|(node, _)| !self.members.is_voter(node))
    }

    /// Returns whether transfer `id` is submitted and has no outcome yet.
    pub fn is_pending(&self, id: TransferId) -> bool {
        self.transfers.by_id.get(&id).is_some_and(|transfer| transfer.state == transfers::State::Pending)
    }

    /// Returns whether transfer `id` is old enough at `time_us` to have lapsed, if it draws on a ticket.
    pub fn can_have_lapsed(&self, id: TransferId, time_us: u64) -> bool {
        // A node reads its wall clock in steps, so it may count up to a second more.
        let timeout_us = u64::from(huddle_engine::Request::DEFAULT_PURCHASE_TIMEOUT_S - 1) * 1_000_000;
        self.transfers.by_id.get(&id).is_some_and(|transfer| transfer.submit_us + timeout_us <= time_us)
    }

    /// Returns the length of the longest log that any honest node reported.
    pub fn get_log_length(&self) -> u64 {
        self.members.log_length
    }

    /// Returns the violations so far.
    pub fn list_violations(&self) -> &[Violation] {
        self.checker.list_violations()
    }
}

/// A summary of samples. Percentiles use the nearest rank, and are 0 without samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Distribution {
    /// The number of samples.
    pub count: usize,
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The largest sample.
    pub max: f64,
}

impl Distribution {
    /// Summarizes `samples`, each divided by `divisor`.
    fn from_samples(samples: impl Iterator<Item = u64>, divisor: f64) -> Self {
        let mut samples: Vec<u64> = samples.collect();
        samples.sort_unstable();
        let get_percentile = |percent: usize| {
            let index = (samples.len() * percent).div_ceil(100).saturating_sub(1);
            samples.get(index).map_or(0.0, |&sample| sample as f64 / divisor)
        };
        Self { count: samples.len(), p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100) }
    }

    /// Summarizes the durations of those `samples` that satisfy `is_selected`, in milliseconds.
    fn from_samples_where<'a>(samples: impl Iterator<Item = &'a Sample>, is_selected: fn(&Sample) -> bool) -> Self {
        Self::from_micros(samples.filter(|sample| is_selected(sample)).map(|sample| sample.end_us - sample.submit_us))
    }

    /// Summarizes `samples` in microseconds as milliseconds.
    pub fn from_micros(samples: impl Iterator<Item = u64>) -> Self {
        Self::from_samples(samples, 1000.0)
    }
}

/// The part of `report.json` that follows from the history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// The broken promises.
    pub violations: Vec<Violation>,
    /// What became of the honest transfers.
    pub transfers: TransferCounts,
    /// From a transfer's scheduled time until both payer and payee report it final.
    pub latency_ms: Distribution,
    /// The same, for transfers whose payer and payee no scheduled fault has affected in the last 30 s.
    pub unaffected_latency_ms: Distribution,
    /// Transfers left out of `latency_ms`, because the payer or payee was taken away or had not caught up.
    pub interrupted_count: u64,
    /// Submission attempts that a node refused or did not answer.
    pub refusal_count: u64,
    /// From a join, wake or return until the member's first transfer is final at both ends.
    pub arrival_ms: Distribution,
    /// The figures between the phases of load and churn, by each interval's start in seconds. Empty without phases.
    pub intervals: BTreeMap<String, IntervalFigures>,
    /// From a wake or return until the member reports the prefix that the group had at that moment.
    pub catch_up_ms: Distribution,
    /// The airtime of all the group's requests, replies and urgent bulk data during each such interval.
    pub catch_up_bytes: Distribution,
    /// From a voter's silent departure until it is out of the roster.
    pub suspension_ms: Distribution,
    /// Removals from the roster of an honest voter that had been on the side of a quorum, without notice or absence,
    /// for at least 30 s or since it joined.
    pub false_suspension_count: usize,
    /// From the return of a quorum until the next transfer is final.
    pub recovery_ms: Distribution,
    /// From each heal, or the last return of a fault's members, until every earlier transfer is final at both ends.
    pub backlog_clear_ms: Distribution,
    /// The longest interval in which a connected quorum had a pending transfer and nothing became final.
    pub longest_stall_ms: f64,
    /// Forkers for which every honest voter holds a valid proof at the end.
    pub exposed_count: usize,
    /// The other forkers.
    pub unexposed_count: usize,
    /// Log entries that the checker replayed at the end.
    pub audited_entry_count: u64,
    /// Receipts of customers without a ledger that the checker compared with the log and the rosters.
    pub audited_receipt_count: u64,
    /// Whether a third or more of some epoch's voters were dishonest, in which case no promise applies.
    pub is_fault_bound_exceeded: bool,
}

impl Findings {
    /// Combines `groups`, each of which has processed its whole history.
    pub fn from_groups(groups: &[&GroupAnalysis]) -> Self {
        let list_transfers = || groups.iter().map(|group| &group.transfers);
        let list_samples = || list_transfers().flat_map(|group| &group.samples);
        let list_timelines = || groups.iter().map(|group| &group.timeline);
        let list_catch_ups = || groups.iter().flat_map(|group| &group.members.catch_ups);
        let exposures: Vec<bool> =
            groups.iter().flat_map(|group| group.checker.list_exposures(&group.members)).collect();
        let exposed_count = exposures.iter().filter(|&&is_exposed| is_exposed).count();
        Self {
            violations: groups.iter().flat_map(|group| group.list_violations()).cloned().collect(),
            transfers: TransferCounts::from_groups(list_transfers()),
            latency_ms: Distribution::from_samples_where(list_samples(), |sample| sample.is_latency),
            unaffected_latency_ms: Distribution::from_samples_where(list_samples(), |sample| sample.is_unaffected),
            interrupted_count: list_transfers().map(|group| group.interrupted_count).sum(),
            refusal_count: list_transfers().map(|group| group.refusal_count).sum(),
            arrival_ms: Distribution::from_samples_where(list_samples(), |sample| sample.is_arrival),
            intervals: intervals::compute_intervals(groups),
            catch_up_ms: Distribution::from_micros(list_catch_ups().map(|sample| sample.duration_us)),
            catch_up_bytes: Distribution::from_samples(list_catch_ups().map(|sample| sample.bytes), 1.0),
            suspension_ms: Distribution::from_micros(list_timelines().flat_map(|group| &group.suspensions_us).copied()),
            false_suspension_count: groups.iter().map(|group| group.members.false_suspension_count).sum(),
            recovery_ms: Distribution::from_micros(list_timelines().flat_map(|group| &group.recoveries_us).copied()),
            backlog_clear_ms: Distribution::from_micros(
                groups.iter().flat_map(|group| group.backlogs.clear_times_us.values()).copied(),
            ),
            longest_stall_ms: Distribution::from_micros(list_timelines().map(|group| group.longest_stall_us)).max,
            exposed_count,
            unexposed_count: exposures.len() - exposed_count,
            audited_entry_count: groups.iter().map(|group| group.checker.count_audited_entries()).sum(),
            audited_receipt_count: groups.iter().map(|group| group.checker.count_receipts()).sum(),
            is_fault_bound_exceeded: groups.iter().any(|group| group.members.is_fault_bound_exceeded),
        }
    }
}
