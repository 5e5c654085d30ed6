//! The files that releases 0.2 to 0.4 kept in both directories, for everything but tickets.

use std::path::{Path, PathBuf};

use huddle_store::notify_sync_observer;
use huddle_types::EntryTag;

use crate::device_store::{DeviceStore, Durability, Row, StallRecord};
use crate::directory::{IMPORTED_KEY_FILE_NAME, list_paths};
use crate::error::{PathContext, Result};
use crate::ticket_file::decode_checked;

const EVIDENCE_DIRECTORY_NAME: &str = "ticket-evidence";

/// Merges the old files of both directories into `store`, and removes them once it has synced both of its replicas. A
/// file that cannot be read stays.
pub(crate) fn migrate_grow_only_files(
    store: &DeviceStore,
    state_directory: &Path,
    data_directory: &Path,
) -> Result<()> {
    let evidence_directory = data_directory.join(EVIDENCE_DIRECTORY_NAME);
    let evidence_paths = if evidence_directory.exists() { list_paths(&evidence_directory)? } else { Vec::new() };
    let mut paths = [list_paths(state_directory)?, list_paths(data_directory)?, evidence_paths].concat();
    // A user may have saved a statement as `GROUP_ID.json` there.
    paths.retain(|path| path.parent() != Some(data_directory) || path.extension().is_none_or(|text| text != "json"));
    let (mut rows, mut migrated_paths) = (Vec::new(), Vec::<PathBuf>::new());
    for path in paths {
        match read_rows(&path) {
            Some(Ok(file_rows)) => {
                rows.extend(file_rows);
                migrated_paths.push(path);
            }
            Some(Err(error)) => tracing::warn!(%error, "failed to read a file of an earlier release"),
            None => {}
        }
    }
    if migrated_paths.is_empty() {
        return Ok(());
    }
    replace_files_by_rows(store, &migrated_paths, rows)?;
    // It may be absent, or hold a temporary file.
    let _ = std::fs::remove_dir(evidence_directory);
    Ok(())
}

/// Merges `rows` into `store`, and removes the files at `paths` once both of its replicas durably hold them.
pub(super) fn replace_files_by_rows(store: &DeviceStore, paths: &[PathBuf], rows: Vec<Row>) -> Result<()> {
    store.merge_rows(rows, Durability::Synced)?;
    store.sync_replicas()?;
    for path in paths {
        std::fs::remove_file(path).with_path(path)?;
        notify_sync_observer();
    }
    Ok(())
}

/// Returns the rows of the file at `path`, or `None` if no release wrote a file with its name.
fn read_rows(path: &Path) -> Option<Result<Vec<Row>>> {
    let read_bytes = || std::fs::read(path).with_path(path);
    let read_text = || read_bytes().map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    Some(match Vec::from_iter(path.file_name()?.to_str()?.split('.'))[..] {
        [group_id, "submissions"] => {
            let group_id = group_id.parse().ok()?;
            read_bytes().map(|bytes| {
                // A partial append shifts the later ones.
                let step = if bytes.len().is_multiple_of(6) { 6 } else { 1 };
                let fingerprints = bytes.windows(6).step_by(step).filter_map(|window| window.try_into().ok());
                fingerprints.map(|fingerprint| Row::Submission(group_id, fingerprint)).collect()
            })
        }
        [group_id, tag, "failed"] => {
            Ok(vec![Row::WithdrawnTag(group_id.parse().ok()?, EntryTag(hex::FromHex::from_hex(tag).ok()?))])
        }
        [group_id, "json"] => {
            let group_id = group_id.parse().ok()?;
            read_text().map(|statement| vec![Row::Evidence(group_id, statement)])
        }
        [vendor, group_id, "stall"] => {
            let (vendor, group_id) = (vendor.parse().ok()?, group_id.parse().ok()?);
            read_text().map(|text| {
                // A damaged record counts as this device's latest stall.
                let mut lines = text.lines();
                let previous_group = lines.next().and_then(|line| line.parse().ok());
                let created_ms = lines.next().and_then(|line| line.parse().ok()).unwrap_or(u64::MAX);
                let is_till = lines.next() != Some("false");
                let record = StallRecord { vendor, previous_group, created_ms, is_till, genesis: None };
                vec![Row::Stall(group_id, Box::new(record))]
            })
        }
        // Release 0.4.1 wrote it, and so does `StateDirectory::open`.
        [IMPORTED_KEY_FILE_NAME] => Ok(vec![Row::ImportedKey]),
        ["ticket-blocks"] => read_bytes().and_then(|bytes| {
            let items = decode_checked(&bytes, "repeat `ticket block` if both copies are corrupt").with_path(path)?;
            Ok(items.into_iter().filter_map(Row::from_ticket_block).collect())
        }),
        _ => return None,
    })
}
