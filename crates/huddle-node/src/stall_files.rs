//! What a staff device's next stall inherits from its earlier ones, stored outside their stores.
//!
//! Each file has a copy in the state directory, which survives a restore, and one in the data directory, which survives a
//! move to another device.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use huddle_types::{GroupId, Item, PublicKey};

use crate::directory::{check_existence, list_group_files, list_paths, write_private_file};
use crate::error::{PathContext, Result};
use crate::ticket_file::{decode_checked, encode_checked, read_if_present};

const RECORD_SUFFIX: &str = ".stall";
const BLOCKS_FILE_NAME: &str = "ticket-blocks";
const BLOCKS_VERSION: u8 = 1;

/// A stall of whose staff this device is or was.
#[derive(Clone, Copy)]
pub(crate) struct StallRecord {
    pub previous_group: Option<GroupId>,
    pub created_ms: u64,
    /// Whether this device's key founded the stall.
    pub is_till: bool,
}

impl StallRecord {
    fn encode_text(self) -> String {
        let previous_group = self.previous_group.map(|id| id.to_string()).unwrap_or_default();
        format!("{previous_group}\n{}\n{}\n", self.created_ms, self.is_till)
    }

    /// A damaged record counts as this device's latest stall.
    fn decode_text(text: &str) -> Self {
        let mut lines = text.lines();
        Self {
            previous_group: lines.next().and_then(|line| line.parse().ok()),
            created_ms: lines.next().and_then(|line| line.parse().ok()).unwrap_or(u64::MAX),
            is_till: lines.next() != Some("false"),
        }
    }
}

pub(crate) struct StallFiles {
    directories: [PathBuf; 2],
}

impl StallFiles {
    /// Completes each of `directories` with the records of the other.
    pub fn open(directories: [PathBuf; 2]) -> Self {
        let files = Self { directories };
        if let Err(error) = files.replicate_records() {
            tracing::warn!(%error, "failed to replicate the stall records");
        }
        files
    }

    fn replicate_records(&self) -> Result<()> {
        for directory in &self.directories {
            for path in list_paths(directory)? {
                let file_name = path.file_name().unwrap_or_default().to_string_lossy();
                if file_name.ends_with(RECORD_SUFFIX) {
                    self.create_missing_copies(&file_name, &std::fs::read(&path).with_path(&path)?)?;
                }
            }
        }
        Ok(())
    }

    fn get_paths(&self, file_name: &str) -> [PathBuf; 2] {
        self.directories.each_ref().map(|directory| directory.join(file_name))
    }

    fn create_missing_copies(&self, file_name: &str, contents: &[u8]) -> Result<()> {
        let create_copy = |path: PathBuf| match check_existence(&path)? {
            true => Ok(()),
            false => write_private_file(&path, contents),
        };
        self.get_paths(file_name).map(create_copy).into_iter().collect()
    }

    /// Records that this key is staff of the stall `group_id` of `vendor`.
    pub fn record_stall(&self, vendor: PublicKey, group_id: GroupId, record: StallRecord) -> Result<()> {
        self.create_missing_copies(&format!("{vendor}.{group_id}{RECORD_SUFFIX}"), record.encode_text().as_bytes())
    }

    /// Returns the recorded stalls of `vendor`.
    pub fn read_stalls(&self, vendor: PublicKey) -> Result<BTreeMap<GroupId, StallRecord>> {
        let mut stalls = BTreeMap::new();
        for directory in &self.directories {
            for (group_id, path) in list_group_files(directory, &format!("{vendor}."), RECORD_SUFFIX)? {
                let bytes = std::fs::read(&path).with_path(&path)?;
                stalls.entry(group_id).or_insert_with(|| StallRecord::decode_text(&String::from_utf8_lossy(&bytes)));
            }
        }
        Ok(stalls)
    }

    /// Returns the items of each copy that [`Self::write_blocks`] wrote. An unreadable copy counts as empty.
    pub fn read_blocks(&self) -> [Vec<Item>; 2] {
        let read_copy = |path: &Path| match read_if_present(path)? {
            Some(bytes) => decode_checked(&bytes, "repeat `ticket block` if both copies are corrupt").with_path(path),
            None => Ok(Vec::new()),
        };
        self.get_paths(BLOCKS_FILE_NAME).map(|path| {
            read_copy(&path)
                .inspect_err(|error| tracing::warn!(%error, "failed to read the blocks"))
                .unwrap_or_default()
        })
    }

    /// Replaces the stored revocations and double-draw proofs with `items`.
    pub fn write_blocks(&self, items: &[Item]) -> Result<()> {
        let contents = encode_checked(BLOCKS_VERSION, items);
        self.get_paths(BLOCKS_FILE_NAME).map(|path| write_private_file(&path, &contents)).into_iter().collect()
    }
}
