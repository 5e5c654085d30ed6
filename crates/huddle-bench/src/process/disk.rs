//! Preparation, copying and measurement of data directories.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use walkdir::WalkDir;

/// Makes `path` an empty directory.
pub(crate) fn recreate_directory(path: &Path) -> Result<()> {
    let result = fs::create_dir_all(path).and_then(|()| fs::remove_dir_all(path)).and_then(|()| fs::create_dir(path));
    result.with_context(|| format!("cannot recreate {}", path.display()))
}

/// Replaces `target` with a copy of the directory `source`.
pub(crate) fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let copy_path = target.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            recreate_directory(&copy_path)?;
        } else {
            fs::copy(entry.path(), &copy_path).with_context(|| format!("cannot write {}", copy_path.display()))?;
        }
    }
    Ok(())
}

/// Returns the total length of the files below `path`, skipping any that are renamed during the scan.
pub(crate) fn measure_directory(path: &Path) -> u64 {
    let entries = WalkDir::new(path).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    entries.filter(|metadata| metadata.is_file()).map(|metadata| metadata.len()).sum()
}
