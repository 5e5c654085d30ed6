//! A device's files, in real directories under its own.

use std::fs;
use std::path::{Path, PathBuf};

use huddle_node::{KEY_FILE_NAME, NodeConfig};

const LIVE_DIRECTORY_NAME: &str = "live";
const CRASH_IMAGE_NAME: &str = "crash-image";
const BACKUP_NAME: &str = "backup";

/// Returns a temporary directory, in memory where the system has a tmpfs, because syncs are then free.
pub fn create_run_directory() -> tempfile::TempDir {
    let create_in = |parent: &Path| tempfile::Builder::new().prefix("huddle-device-sim-").tempdir_in(parent);
    create_in(Path::new("/dev/shm"))
        .or_else(|_| create_in(&std::env::temp_dir()))
        .expect("cannot create a temporary directory")
}

fn get_data_directory(directory: &Path) -> PathBuf {
    directory.join(LIVE_DIRECTORY_NAME).join("data")
}

pub fn build_node_config(directory: &Path) -> NodeConfig {
    let state_directory = Some(directory.join(LIVE_DIRECTORY_NAME).join("state"));
    NodeConfig { state_directory, ..NodeConfig::new(get_data_directory(directory)) }
}

fn remove_directory(path: &Path) {
    if path.exists() {
        fs::remove_dir_all(path).expect("cannot remove a directory");
    }
}

/// Replaces `target` by a copy of the directory `source`.
fn copy_directory(source: &Path, target: &Path) {
    remove_directory(target);
    fs::create_dir_all(target).expect("cannot create a directory");
    for entry in fs::read_dir(source).expect("cannot list a directory") {
        let entry = entry.expect("cannot list a directory");
        let (source_path, target_path) = (entry.path(), target.join(entry.file_name()));
        if source_path.is_dir() {
            copy_directory(&source_path, &target_path);
        } else {
            fs::copy(source_path, target_path).expect("cannot copy a file");
        }
    }
}

/// Copies the data directory and the state directory as they are now.
pub fn save_crash_image(directory: &Path) {
    copy_directory(&directory.join(LIVE_DIRECTORY_NAME), &directory.join(CRASH_IMAGE_NAME));
}

/// Discards every write since [`save_crash_image`].
pub fn restore_crash_image(directory: &Path) {
    let live_directory = directory.join(LIVE_DIRECTORY_NAME);
    remove_directory(&live_directory);
    fs::rename(directory.join(CRASH_IMAGE_NAME), live_directory).expect("cannot rename the crash image");
}

/// Copies the data directory, and replaces the earlier backup.
pub fn save_backup(directory: &Path) {
    copy_directory(&get_data_directory(directory), &directory.join(BACKUP_NAME));
}

pub fn has_backup(directory: &Path) -> bool {
    directory.join(BACKUP_NAME).exists()
}

/// Replaces the data directory in `target` by the backup in `source`.
pub fn restore_backup(source: &Path, target: &Path) {
    copy_directory(&source.join(BACKUP_NAME), &get_data_directory(target));
}

/// Replaces the data directory in `target` by that in `source`.
pub fn copy_data_directory(source: &Path, target: &Path) {
    copy_directory(&get_data_directory(source), &get_data_directory(target));
}

/// Copies the data directory and the state directory in `source` to `target`, which the clone cannot notice.
#[cfg(test)]
pub fn clone_device(source: &Path, target: &Path) {
    copy_directory(&source.join(LIVE_DIRECTORY_NAME), &target.join(LIVE_DIRECTORY_NAME));
}

/// Replaces the data directory in `target` by one that has only the key of `source`, which may be `target`.
pub fn copy_key(source: &Path, target: &Path) {
    let key = huddle_node::load_key(&get_data_directory(source).join(KEY_FILE_NAME)).expect("cannot read the key");
    let data_directory = get_data_directory(target);
    remove_directory(&data_directory);
    fs::create_dir_all(&data_directory).expect("cannot create a directory");
    huddle_node::store_key(&data_directory.join(KEY_FILE_NAME), &key).expect("cannot write the key");
}
