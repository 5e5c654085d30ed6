//! The segments of block lists that release 0.5.0 kept in the data directory, one file each.

use std::path::Path;

use huddle_types::{BlockSegment, DirectVerifier, codec};

use super::grow_only::replace_files_by_rows;
use crate::device_store::{DeviceStore, Durability, Row};
use crate::directory::{check_existence, list_paths};
use crate::error::Result;

const DIRECTORY_NAME: &str = "blocks";

/// Merges each file that holds a signed segment into `store`, even a temporary one, and removes the directory. A damaged file
/// is dropped, and the next collector delivers its segment again. A file that cannot be read stays.
/// If the store has no space for the segments, all files stay, and each start reads them.
pub(crate) fn migrate_block_files(store: &DeviceStore, data_directory: &Path) -> Result<()> {
    let directory = data_directory.join(DIRECTORY_NAME);
    if !check_existence(&directory)? {
        return Ok(());
    }
    let (mut rows, mut paths) = (Vec::new(), list_paths(&directory)?);
    // The user may keep other files there.
    let is_segment_name = |name: &str| name.strip_suffix(".tmp").unwrap_or(name).parse::<huddle_types::Hash>().is_ok();
    paths.retain(|path| path.file_name().and_then(|name| name.to_str()).is_some_and(is_segment_name));
    paths.retain(|path| {
        let bytes = std::fs::read(path).inspect_err(|error| {
            tracing::warn!(%error, path = %path.display(), "failed to read a segment of a block list");
        });
        let segment = bytes.as_ref().ok().and_then(|bytes| codec::decode::<BlockSegment>(bytes).ok());
        rows.extend(segment.filter(|segment| segment.verify(&DirectVerifier)).map(Box::new).map(Row::BlockSegment));
        bytes.is_ok()
    });
    store.commit_new_rows(rows.clone(), Durability::Synced).inspect_err(|_| store.cache_rows(rows))?;
    replace_files_by_rows(store, &paths, Vec::new())?;
    // It fails if a file has stayed.
    let _ = std::fs::remove_dir(directory);
    Ok(())
}
