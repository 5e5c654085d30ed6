//! A shard's append-only record of what its nodes told it, which survives a restart of the shard.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result};
use huddle_engine::LogHead;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::result::MemberHistory;

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Record {
    /// A process ended, or failed to start, without being told to.
    NodeFailed {
        device: usize,
        time_s: f64,
        reason: String,
    },
    Member {
        group: usize,
        device: usize,
        observation: Observation,
    },
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Observation {
    /// The first call for the transfer with this index follows.
    Submitted(usize),
    /// The node refused every call for the transfer with this index, the last one with this code.
    Refused(usize, String),
    /// The node acknowledged the transfer with this index, this many milliseconds after its scheduled time.
    Accepted(usize, u32),
    /// At the end of the run, the node gave this [description](super::submission::describe_state) of the transfer with this index.
    LastState(usize, String),
    /// The node reported itself as a current member at this time.
    Joined(f64),
    /// The node reported the group's dissolution at this time.
    Dissolved(f64),
    Final(FinalEntry),
    Head(LogHead),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct FinalEntry {
    pub position: u64,
    pub balance_change: i64,
    /// The index of the scheduled transfer, if the entry is one.
    pub transfer: Option<usize>,
    /// From the transfer's scheduled time. `None` if the shard has started since.
    pub latency_ms: Option<u32>,
}

pub(super) struct Journal {
    state: Mutex<State>,
    file: Mutex<File>,
}

#[derive(Default)]
struct State {
    /// By (group, device).
    histories: BTreeMap<(usize, usize), MemberHistory>,
    /// The first failure of each device.
    node_failures: BTreeMap<usize, String>,
    unwritten_records: Vec<Record>,
}

impl State {
    fn apply_record(&mut self, record: &Record) {
        match *record {
            Record::Member { group, device, ref observation } => {
                self.histories.entry((group, device)).or_default().add_observation(observation.clone());
            }
            Record::NodeFailed { device, time_s, ref reason } => {
                self.node_failures.entry(device).or_insert_with(|| format!("at {time_s:.1} s: {reason}"));
            }
        }
    }
}

impl Journal {
    /// Loads the records at `path`, skipping lines that a power loss or a full disk left incomplete.
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().read(true).append(true).create(true).open(path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        let mut state = State::default();
        for line in BufReader::new(&file).split(b'\n') {
            serde_json::from_slice(&line?).iter().for_each(|record| state.apply_record(record));
        }
        Ok(Self { file: Mutex::new(file), state: Mutex::new(state) })
    }

    pub fn append_record(&self, record: Record) {
        let mut state = self.state.lock();
        state.apply_record(&record);
        state.unwritten_records.push(record);
    }

    /// Writes and syncs the new records. After a failure the next call writes them again, so records may repeat.
    pub fn sync_records(&self) -> Result<()> {
        let mut file = self.file.lock();
        let records = self.state.lock().unwritten_records.clone();
        if records.is_empty() {
            return Ok(());
        }
        let mut lines = Vec::new();
        for record in &records {
            lines.push(b'\n');
            serde_json::to_writer(&mut lines, record)?;
        }
        file.write_all(&lines).and_then(|()| file.sync_data()).context("cannot write the journal")?;
        self.state.lock().unwritten_records.drain(..records.len());
        Ok(())
    }

    /// Runs `query` on what `device` has reported about `group` so far.
    pub fn read_history<T>(&self, group: usize, device: usize, query: impl FnOnce(&MemberHistory) -> T) -> T {
        query(self.state.lock().histories.entry((group, device)).or_default())
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().histories.is_empty()
    }

    pub fn list_node_failures(&self) -> BTreeMap<usize, String> {
        self.state.lock().node_failures.clone()
    }
}
