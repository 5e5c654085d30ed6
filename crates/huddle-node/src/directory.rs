//! The data directory, with its lock, the identity key and the files of each group, and the state directory.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use huddle_store::{FileOperation, check_injected_fault, notify_sync_observer};
use huddle_types::{GroupId, PublicKey, SecretKey};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use crate::error::{Error, PathContext, Result};

/// Name of the file in the data directory that holds the device's secret key.
pub const KEY_FILE_NAME: &str = "identity.key";
/// Marks a state directory whose key is from another device, until the device store has recorded that.
pub(crate) const IMPORTED_KEY_FILE_NAME: &str = "imported-key";
const LOCK_FILE_NAME: &str = "lock";
const GROUPS_DIRECTORY_NAME: &str = "groups";

/// A file that belongs to one group.
#[derive(Clone, Copy)]
pub(crate) enum GroupFile {
    Store,
    /// A store that is being initialized. It is renamed once complete, so a crash never leaves a partial group.
    NewStore,
    /// A store that failed, kept after the group was joined again. Later ones get a number.
    FailedStore,
    /// The UDP addresses of the group's members.
    Peers,
}

impl GroupFile {
    fn get_extension(self) -> &'static str {
        match self {
            Self::Store => "redb",
            Self::NewStore => "new",
            Self::FailedStore => "failed",
            Self::Peers => "peers",
        }
    }
}

/// A data directory that this process has locked.
pub(crate) struct DataDirectory {
    groups_path: PathBuf,
    lock_file: File,
}

impl DataDirectory {
    /// Creates `path` if necessary, and locks it.
    pub fn open(path: &Path) -> Result<Self> {
        let groups_path = path.join(GROUPS_DIRECTORY_NAME);
        create_directory_durably(&groups_path)?;
        let lock_path = path.join(LOCK_FILE_NAME);
        let lock_file = create_private_file(&lock_path).with_path(&lock_path)?;
        // `File::try_lock` always fails on Android.
        match flock(&lock_file, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => Ok(Self { groups_path, lock_file }),
            Err(Errno::WOULDBLOCK) => Err(Error::DirectoryInUse(path.to_owned())),
            Err(errno) => Err(Error::File { path: lock_path, cause: errno.into() }),
        }
    }

    pub fn release_lock(&self) -> io::Result<()> {
        Ok(flock(&self.lock_file, FlockOperation::Unlock)?)
    }

    pub fn get_path(&self, group_id: GroupId, file: GroupFile) -> PathBuf {
        self.groups_path.join(format!("{group_id}.{}", file.get_extension()))
    }

    /// Lists the files whose name is a group's id and extensions.
    fn list_files(&self) -> Result<Vec<(GroupId, PathBuf)>> {
        let parse_name = |path: &Path| path.file_prefix()?.to_str()?.parse().ok();
        Ok(list_paths(&self.groups_path)?.into_iter().filter_map(|path| Some((parse_name(&path)?, path))).collect())
    }

    /// Lists the groups that have `file`.
    pub fn list_group_ids(&self, file: GroupFile) -> Result<Vec<GroupId>> {
        let files = self.list_files()?.into_iter().filter(|(group_id, path)| *path == self.get_path(*group_id, file));
        Ok(files.map(|(group_id, _)| group_id).collect())
    }

    /// Makes the group's [`GroupFile::NewStore`] its store, and keeps any earlier store under an unused name.
    pub fn install_new_store(&self, group_id: GroupId) -> Result<()> {
        let [new_path, store_path, first_failed_path] =
            [GroupFile::NewStore, GroupFile::Store, GroupFile::FailedStore].map(|file| self.get_path(group_id, file));
        if check_existence(&store_path)? {
            let (mut failed_path, mut number) = (first_failed_path.clone(), 1);
            while check_existence(&failed_path)? {
                number += 1;
                failed_path = first_failed_path.with_added_extension(number.to_string());
            }
            rename_durably(&store_path, &failed_path)?;
        }
        rename_durably(&new_path, &store_path)
    }

    /// Completes each [`Self::install_new_store`] that a crash interrupted, and removes the new stores that never ran.
    pub fn recover_new_stores(&self) -> Result<()> {
        for group_id in self.list_group_ids(GroupFile::NewStore)? {
            let has_file = |file| check_existence(&self.get_path(group_id, file));
            if has_file(GroupFile::FailedStore)? && !has_file(GroupFile::Store)? {
                self.install_new_store(group_id)?;
            } else {
                let new_path = self.get_path(group_id, GroupFile::NewStore);
                fs::remove_file(&new_path).with_path(&new_path)?;
            }
        }
        Ok(())
    }

    /// Lists the group's earlier stores.
    pub fn list_failed_stores(&self, group_id: GroupId) -> Result<Vec<PathBuf>> {
        let first_path = self.get_path(group_id, GroupFile::FailedStore);
        let paths = self.list_files()?.into_iter().map(|(_, path)| path);
        Ok(paths.filter(|path| *path == first_path || path.with_extension("") == first_path).collect())
    }

    /// Durably removes every file of a group. The store goes last, so that an interrupted call can be repeated.
    pub fn remove_group_files(&self, group_id: GroupId) -> Result<()> {
        let paths = [GroupFile::NewStore, GroupFile::Peers, GroupFile::Store].map(|file| self.get_path(group_id, file));
        for path in self.list_failed_stores(group_id)?.into_iter().chain(paths) {
            if check_existence(&path)? {
                fs::remove_file(&path).with_path(&path)?;
                notify_sync_observer();
            }
        }
        File::open(&self.groups_path).and_then(|directory| directory.sync_all()).with_path(&self.groups_path)
    }

    /// Returns the disk space of all groups' files. A small store is sparse, and takes a tenth of its length.
    pub fn measure_used_bytes(&self) -> Result<u64> {
        let entries = fs::read_dir(&self.groups_path).with_path(&self.groups_path)?;
        // A file that is renamed during the scan is skipped.
        Ok(entries
            .filter_map(|entry| entry.ok()?.metadata().ok())
            .map(|metadata| metadata.len().min(metadata.blocks() * 512))
            .sum())
    }
}

/// The part of the state directory that belongs to one key. A restore of the data directory leaves it unchanged.
pub(crate) struct StateDirectory {
    path: PathBuf,
}

impl StateDirectory {
    /// Creates the directory of `key` in `root`, or in the platform's state directory. If `is_key_stored`, the key is from
    /// another device, and the directory appears together with [`IMPORTED_KEY_FILE_NAME`], so that no crash separates them.
    pub fn open(root: Option<PathBuf>, key: &PublicKey, is_key_stored: bool) -> Result<Self> {
        let default_root = || Some(dirs::state_dir().filter(|_| cfg!(target_os = "linux"))?.join("huddle"));
        let path = root.or_else(default_root).ok_or(Error::NoStateDirectory)?.join(key.to_string());
        if is_key_stored && !check_existence(&path)? {
            let new_path = path.with_added_extension("new");
            let result = create_directory_durably(&new_path)
                .and_then(|()| write_private_file(&new_path.join(IMPORTED_KEY_FILE_NAME), &[]))
                .and_then(|()| rename_durably(&new_path, &path));
            // Another node with this key may have started at the same time.
            result.or_else(|error| if path.exists() { Ok(()) } else { Err(error) })?;
        }
        // A counter that a power loss removed would make an intact store look restored.
        create_directory_durably(&path)?;
        Ok(Self { path })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_counter_path(&self, group_id: GroupId) -> PathBuf {
        self.path.join(format!("{group_id}.counter"))
    }
}

pub(crate) fn read_if_present(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_path(path),
    }
}

pub(crate) fn list_paths(directory: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()).with_path(directory)
}

pub(crate) fn check_existence(path: &Path) -> Result<bool> {
    path.try_exists().with_path(path)
}

/// Creates `path` and its missing ancestors for their owner only, and syncs the parent of each.
pub(crate) fn create_directory_durably(path: &Path) -> Result<()> {
    let is_missing = |ancestor: &&Path| !ancestor.as_os_str().is_empty() && !ancestor.exists();
    let new_count = path.ancestors().take_while(is_missing).count();
    DirBuilder::new().recursive(true).mode(0o700).create(path).with_path(path)?;
    for directory in path.ancestors().take(new_count) {
        File::open(directory.join("..")).and_then(|parent| parent.sync_all()).with_path(directory)?;
    }
    Ok(())
}

/// Reads the secret key at `path`, or generates one and stores it there if the file does not exist.
pub fn load_or_create_key(path: &Path) -> Result<SecretKey> {
    if !path.try_exists().with_path(path)? {
        store_key(path, &SecretKey::from_seed(rand::random()))?;
    }
    load_key(path)
}

/// Reads the secret key at `path`, which holds 64 hexadecimal digits. A file that other users can access is refused.
pub fn load_key(path: &Path) -> Result<SecretKey> {
    let refuse_file = |reason| Error::InvalidKeyFile { path: path.to_owned(), reason };
    if fs::metadata(path).with_path(path)?.permissions().mode() & 0o077 != 0 {
        return Err(refuse_file("other users can access it; set its mode to 600"));
    }
    let mut seed = [0; 32];
    hex::decode_to_slice(fs::read(path).with_path(path)?.trim_ascii(), &mut seed)
        .map_err(|_| refuse_file("expected 64 hexadecimal digits"))?;
    Ok(SecretKey::from_seed(seed))
}

/// Writes `secret_key` to `path` in the form that [`load_or_create_key`] reads, replacing any file there.
pub fn store_key(path: &Path, secret_key: &SecretKey) -> Result<()> {
    write_private_file(path, format!("{}\n", hex::encode(secret_key.to_seed())).as_bytes())
}

/// Atomically and durably replaces `path` with a file that holds `contents` and that only its owner can access.
pub fn write_private_file(path: &Path, contents: &[u8]) -> Result<()> {
    check_injected_fault(path, FileOperation::Write).with_path(path)?;
    let temporary_path = path.with_added_extension("tmp");
    let mut file = create_private_file(&temporary_path).with_path(&temporary_path)?;
    file.write_all(contents).and_then(|()| file.sync_all()).with_path(&temporary_path)?;
    rename_durably(&temporary_path, path)
}

/// Renames a file within its directory, and syncs the directory.
pub(crate) fn rename_durably(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).with_path(from)?;
    notify_sync_observer();
    File::open(to.with_file_name(".")).and_then(|directory| directory.sync_all()).with_path(to)
}

/// Creates or truncates a file that only its owner can access.
pub(crate) fn create_private_file(path: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(path)
}
