//! The compact file that a shard writes at its end.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use huddle_engine::{LogHead, Phase};
use serde::{Deserialize, Serialize};

use super::journal::{FinalEntry, Observation};
use super::machines::MachineUsage;
use super::scenario::SiteScenario;
use super::submission::SUBMIT_TIMEOUT;
use super::transfers::Schedule;
use super::usage::{ChannelLoad, Counters};
use crate::backend::ResourceUsage;

pub(super) const RESULT_FILE_SUFFIX: &str = ".shard.json.gz";
/// A result lists about this many of a group's transfers at most, evenly spaced. Counts and sums cover all of them.
const MAX_SAMPLES_PER_GROUP: usize = 6000;
/// Limit on the p99 of each delay of a shard that is not overloaded.
const MAX_DELAY_MS: f64 = 25.0;
/// Limit on its [`ShardSummary::cpu_wait_ratio`]. A machine at a third of its capacity has about 0.2.
const MAX_CPU_WAIT_RATIO: f64 = 1.0;

/// What all shards of one run have in common.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct RunParameters {
    pub scenario: SiteScenario,
    pub shard_count: usize,
    pub start_unix_s: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ShardResult {
    pub run: RunParameters,
    pub summary: ShardSummary,
    pub usage: ShardUsage,
    pub members: Vec<MemberResult>,
    pub customers: Vec<CustomerResult>,
}

/// One shard's figures about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ShardSummary {
    pub index: usize,
    pub device_count: usize,
    pub core_count: usize,
    /// Whether the shard was started, or started again, after the run began.
    pub was_interrupted: bool,
    /// Whether it then had an empty disk.
    pub has_lost_data: bool,
    /// How late the shard's timers fired, which delays submissions and observations alike.
    pub timer_lateness_p99_ms: f64,
    pub emulator_lateness_p99_ms: f64,
    /// How long frames waited for its emulators to read them.
    pub emulator_read_delay_p99_ms: f64,
    /// How long the shard's journal took to sync, on the disk that the nodes use.
    pub sync_p99_ms: f64,
    /// The CPU time of the shard's own process under load, emulators included, in cores.
    pub harness_cpu_cores: f64,
    /// The time for which the nodes waited for a core under load, per unit of their CPU time.
    pub cpu_wait_ratio: f64,
    pub resources: ResourceUsage,
    /// The first failure of each process that had one.
    pub node_failures: BTreeMap<usize, String>,
}

impl ShardSummary {
    /// Returns whether the machine, not the radio, limited the latency that the shard measured.
    pub fn is_overloaded(&self) -> bool {
        let delays_ms = [self.timer_lateness_p99_ms, self.emulator_lateness_p99_ms, self.sync_p99_ms];
        delays_ms.iter().any(|&delay_ms| delay_ms > MAX_DELAY_MS) || self.cpu_wait_ratio > MAX_CPU_WAIT_RATIO
    }
}

/// What a shard measured for the [timing report](super::timing).
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ShardUsage {
    pub completions: Completions,
    /// The honest nodes' totals under load, by channel and by the kind of their first group.
    pub node_counters: BTreeMap<usize, BTreeMap<String, Counters>>,
    pub channels: BTreeMap<usize, ChannelLoad>,
    /// The fraction of the machine's cores that the shard and its nodes used under load.
    pub cpu_ratio: f64,
    pub machine: MachineUsage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum SitePhase {
    /// Until the members that join before the load are current.
    Formation,
    /// Until the payments are final.
    Load,
    /// Until the remaining members report the dissolution.
    Closing,
}

/// By phase and group.
pub(super) type Completions = BTreeMap<SitePhase, BTreeMap<usize, Completion>>;

/// When some work was due and when it was finished, in seconds from the start of the run.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Completion {
    pub due_s: f64,
    /// The end of the last part that was finished.
    pub finished_s: Option<f64>,
    pub is_complete: bool,
}

impl Completion {
    pub fn new(due_s: f64, finished_s: Option<f64>) -> Self {
        Self { due_s, finished_s, is_complete: finished_s.is_some() }
    }

    pub fn merge_with(self, other: Self) -> Self {
        Self {
            due_s: self.due_s.max(other.due_s),
            finished_s: self.finished_s.into_iter().chain(other.finished_s).reduce(f64::max),
            is_complete: self.is_complete && other.is_complete,
        }
    }
}

/// What one honest member or customer reported about one group.
#[derive(Serialize, Deserialize)]
pub(super) struct MemberResult {
    pub group: usize,
    pub device: usize,
    pub submitted_count: usize,
    pub accepted_count: usize,
    /// The submitted transfers that it neither refused, nor acknowledged within [`SUBMIT_TIMEOUT`] of their scheduled time.
    pub timed_out_count: usize,
    /// The submitted transfers that it reported final without an effect on its balance.
    pub rejected_count: usize,
    /// The submitted transfers that it never reported final.
    pub unfinished_transfers: Vec<usize>,
    /// Those of them that it never acknowledged, each with the code of its refusal if the node answered.
    pub unacknowledged_transfers: BTreeMap<usize, Option<String>>,
    /// The node's last description of those that it holds.
    #[serde(default)]
    pub last_states: BTreeMap<usize, String>,
    /// The sum of the balance changes of all entries that it reported final.
    pub balance: i64,
    pub samples: Vec<Sample>,
    /// `None` if the member was not running at the end, and for a customer.
    pub audit: Option<Audit>,
    pub violations: Vec<String>,
}

impl MemberResult {
    /// Says how the unfinished transfer `index` ended.
    pub fn describe_unfinished_transfer(&self, index: usize) -> String {
        let state = match self.unacknowledged_transfers.get(&index) {
            None => {
                format!(
                    "accepted and never final ({})",
                    self.last_states.get(&index).map_or("not read", String::as_str)
                )
            }
            Some(None) => "unanswered".to_owned(),
            Some(Some(code)) => format!("refused as {code}"),
        };
        format!("{state}: group {}, device {}: transfer {index}", self.group, self.device)
    }

    /// Returns whether each transfer that it submitted is final or was refused.
    pub fn has_all_outcomes(&self) -> bool {
        self.unfinished_transfers.iter().all(|index| matches!(self.unacknowledged_transfers.get(index), Some(Some(_))))
    }
}

/// A customer's state at the end of the run.
#[derive(Serialize, Deserialize)]
pub(super) struct CustomerResult {
    pub device: usize,
    /// What its ticket can still spend.
    pub remaining: u64,
    /// Its ticket evidence, and some of its receipts.
    pub files: Vec<String>,
    pub violations: Vec<String>,
}

/// Returns the distance between the indices of the samples of a group with `transfer_count` transfers.
pub(super) fn compute_sample_stride(transfer_count: usize) -> usize {
    transfer_count.div_ceil(MAX_SAMPLES_PER_GROUP)
}

/// A transfer's index and, once final at this member, its position and latency in milliseconds. The last field is the
/// latency of the payer's acknowledgement.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Sample(pub usize, pub Option<u64>, pub Option<u32>, pub Option<u32>);

/// A member's state at the end of the run.
#[derive(Serialize, Deserialize)]
pub(super) struct Audit {
    pub phase: Phase,
    pub head: LogHead,
    /// Whether the node has yet to fetch part of the log, which may hold entries of its own.
    pub has_gap: bool,
    /// When its shard last started. A transfer that fell due earlier has no latency at this member unless it was reported.
    pub observed_since_s: f64,
    /// The statement file, from each till of a stall, and from one member of another group.
    pub statement: Option<String>,
    /// Why the member, which was asked for a statement, returned none.
    pub export_error: Option<String>,
    pub violations: Vec<String>,
}

/// One member's part of the journal.
#[derive(Default)]
pub(super) struct MemberHistory {
    submitted: BTreeSet<usize>,
    /// The code of each refusal, by transfer.
    refusals: BTreeMap<usize, String>,
    last_states: BTreeMap<usize, String>,
    /// The latency of each acknowledgement in milliseconds, by transfer.
    accepted: BTreeMap<usize, u32>,
    pub joined_s: Option<f64>,
    pub dissolved_s: Option<f64>,
    entries: BTreeMap<u64, FinalEntry>,
    transfers: BTreeMap<usize, FinalEntry>,
    pub heads: Vec<LogHead>,
    violations: Vec<String>,
}

impl MemberHistory {
    /// Returns whether the node has reported the entry at `position`.
    pub fn has_entry(&self, position: u64) -> bool {
        self.entries.contains_key(&position)
    }

    pub fn has_submitted(&self, index: usize) -> bool {
        self.submitted.contains(&index)
    }

    /// Lists the submitted transfers that the node never reported final.
    pub fn list_pending_transfers(&self) -> impl Iterator<Item = usize> {
        self.submitted.iter().copied().filter(|index| !self.transfers.contains_key(index))
    }

    /// Returns whether the node has acknowledged transfer `index`, and its position if the node has reported one.
    pub fn find_transfer(&self, index: usize) -> (bool, Option<u64>) {
        (self.accepted.contains_key(&index), self.transfers.get(&index).map(|entry| entry.position))
    }

    /// Returns `None` if the member has no transfer that is pending or has a latency.
    pub fn compute_load_completion(&self, schedule: &Schedule) -> Option<Completion> {
        let finals = self.transfers.iter().filter_map(|(&index, entry)| Some((index, Some(entry.latency_ms?))));
        let transfers = finals.chain(self.list_pending_transfers().map(|index| (index, None)));
        let completions = transfers.map(|(index, latency_ms)| {
            let due_s = schedule.transfers[index].time_s;
            Completion::new(due_s, latency_ms.map(|latency_ms| due_s + f64::from(latency_ms) / 1e3))
        });
        completions.reduce(Completion::merge_with)
    }

    pub fn build_result(
        &self,
        group: usize,
        device: usize,
        transfer_count: usize,
        audit: Option<Audit>,
    ) -> MemberResult {
        let stride = compute_sample_stride(transfer_count);
        let build_sample =
            |index, position, latency_ms| Sample(index, position, latency_ms, self.accepted.get(&index).copied());
        let finals =
            self.transfers.iter().map(|(&index, entry)| build_sample(index, Some(entry.position), entry.latency_ms));
        let samples = finals.chain(self.list_pending_transfers().map(|index| build_sample(index, None, None)));
        let has_timed_out = |index: &&usize| match self.accepted.get(index) {
            Some(&latency_ms) => u128::from(latency_ms) > SUBMIT_TIMEOUT.as_millis(),
            None => !self.refusals.contains_key(index),
        };
        let is_rejected = |index: &&usize| self.transfers.get(index).is_some_and(|entry| entry.balance_change == 0);
        let unacknowledged = self.list_pending_transfers().filter(|index| !self.accepted.contains_key(index));
        MemberResult {
            group,
            device,
            submitted_count: self.submitted.len(),
            accepted_count: self.accepted.len(),
            timed_out_count: self.submitted.iter().filter(has_timed_out).count(),
            rejected_count: self.submitted.iter().filter(is_rejected).count(),
            unacknowledged_transfers: unacknowledged.map(|index| (index, self.refusals.get(&index).cloned())).collect(),
            unfinished_transfers: self.list_pending_transfers().collect(),
            last_states: self.last_states.clone(),
            balance: self.entries.values().map(|entry| entry.balance_change).sum(),
            samples: samples.filter(|sample| sample.0.is_multiple_of(stride)).collect(),
            audit,
            violations: self.violations.clone(),
        }
    }

    pub fn add_observation(&mut self, observation: Observation) {
        match observation {
            Observation::Submitted(index) => _ = self.submitted.insert(index),
            Observation::Refused(index, code) => _ = self.refusals.insert(index, code),
            Observation::LastState(index, state) => _ = self.last_states.insert(index, state),
            Observation::Accepted(index, latency_ms) => _ = self.accepted.entry(index).or_insert(latency_ms),
            Observation::Joined(time_s) => _ = self.joined_s.get_or_insert(time_s),
            Observation::Dissolved(time_s) => _ = self.dissolved_s.get_or_insert(time_s),
            Observation::Head(head) => self.heads.push(head),
            Observation::Final(entry) => {
                let first = self.entries.entry(entry.position).or_insert(entry);
                if first.balance_change != entry.balance_change {
                    self.violations.push(format!("P1: the entry at position {} changed", entry.position));
                }
                // A restarted stream repeats entries, and by then a later transfer may have the same fields.
                let Some(index) = first.transfer else { return };
                let position = self.transfers.entry(index).or_insert(*first).position;
                if position != entry.position && entry.latency_ms.is_some() {
                    self.violations.push(format!("P1: transfer {index} is at {position} and at {}", entry.position));
                }
            }
        }
    }
}

impl ShardResult {
    pub fn write_file(&self, directory: &Path) -> Result<()> {
        let path = directory.join(format!("{}{RESULT_FILE_SUFFIX}", self.summary.index));
        let mut encoder = GzEncoder::new(Vec::new(), Compression::best());
        encoder.write_all(&serde_json::to_vec(self)?)?;
        std::fs::write(&path, encoder.finish()?).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read_file(path: &Path) -> Result<Self> {
        let read_result = || anyhow::Ok(serde_json::from_reader(BufReader::new(GzDecoder::new(File::open(path)?)))?);
        read_result().with_context(|| format!("cannot read {}", path.display()))
    }
}
