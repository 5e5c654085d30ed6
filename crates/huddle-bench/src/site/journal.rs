//! A shard's append-only record of what its nodes told it, which survives a restart of the shard.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result};
use huddle_engine::LogHead;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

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

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Observation {
    /// The node acknowledged the transfer with this index.
    Accepted(usize),
    Final(FinalEntry),
    Head(LogHead),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct FinalEntry {
    pub position: u64,
    pub balance_change: i64,
    /// The index of the scheduled transfer, if the entry is one.
    pub transfer: Option<usize>,
    /// From the transfer's scheduled time. `None` if the node was not current then, or has restarted since.
    pub latency_ms: Option<u32>,
}

pub(super) struct Journal {
    records: Mutex<Vec<Record>>,
    /// The file, and the number of records in it.
    file: Mutex<(File, usize)>,
}

impl Journal {
    /// Loads the records at `path`, skipping lines that a power loss or a full disk left incomplete.
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().read(true).append(true).create(true).open(path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        let mut records = Vec::new();
        for line in BufReader::new(&file).split(b'\n') {
            records.extend(serde_json::from_slice::<Record>(&line?));
        }
        Ok(Self { file: Mutex::new((file, records.len())), records: Mutex::new(records) })
    }

    pub fn append_record(&self, record: Record) {
        self.records.lock().push(record);
    }

    /// Writes and syncs the new records. After a failure the next call writes them again, so records may repeat.
    pub fn sync_records(&self) -> Result<()> {
        let (file, written_count) = &mut *self.file.lock();
        let records = self.records.lock()[*written_count..].to_vec();
        let mut lines = Vec::new();
        for record in &records {
            lines.push(b'\n');
            serde_json::to_writer(&mut lines, record)?;
        }
        file.write_all(&lines).and_then(|()| file.sync_data()).context("cannot write the journal")?;
        *written_count += records.len();
        Ok(())
    }

    pub fn list_records(&self) -> Vec<Record> {
        self.records.lock().clone()
    }
}
