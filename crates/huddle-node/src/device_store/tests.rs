use std::fs;
use std::path::PathBuf;

use huddle_ledger::Proof;
use huddle_ledger::testing::{TestGroup, create_genesis};
use huddle_types::PublicKey;

use super::*;

const GROUP: GroupId = GroupId([3; 32]);
const VENDOR: PublicKey = PublicKey([4; 32]);

/// One key's state directory and its data directory.
pub(crate) struct Directories {
    pub root: tempfile::TempDir,
}

impl Directories {
    pub fn create() -> Self {
        let directories = Self { root: tempfile::tempdir().unwrap() };
        directories.get_paths().iter().for_each(|path| fs::create_dir(path).unwrap());
        directories
    }

    /// Returns the state directory and the data directory.
    pub fn get_paths(&self) -> [PathBuf; 2] {
        ["state", "data"].map(|name| self.root.path().join(name))
    }

    /// Returns the store's file and its export.
    pub fn get_replica_paths(&self) -> [PathBuf; 2] {
        let [state, data] = self.get_paths();
        [state.join(STORE_FILE_NAME), data.join(EXPORT_FILE_NAME)]
    }

    pub fn open_store(&self) -> Arc<DeviceStore> {
        let [state, data] = self.get_paths();
        Arc::new(DeviceStore::open(&state, &data))
    }
}

/// Inverts one bit of the header of the file at `path`, and returns its new content.
pub(crate) fn corrupt_file(path: &Path) -> Vec<u8> {
    let mut bytes = fs::read(path).unwrap();
    bytes[5] ^= 1;
    fs::write(path, &bytes).unwrap();
    bytes
}

/// Returns two statement files of one group, the older first.
pub(crate) fn export_statements() -> [String; 2] {
    let mut group = TestGroup::new(create_genesis(0));
    [(); 2].map(|()| {
        group.join_by_invite();
        group.certify_checkpoint();
        Proof::Statement(Box::new(group.export_statement())).to_json()
    })
}

/// Records submission `index`, withdraws its tag, makes stall `index` the current one, and saves `statement`.
fn write_generation(store: &Arc<DeviceStore>, index: u8, statement: &str) {
    store.record_submissions(GROUP, [[index; 6]], Durability::Unsynced).unwrap();
    store.get_failure_store(GROUP).save_tag(EntryTag([index; 6])).unwrap();
    let current_stall = store.lock_tables().build_current_stall_row(VENDOR, GroupId([index; 32])).unwrap();
    store.commit_rows(&[current_stall, Row::Evidence(GROUP, statement.to_owned())]).unwrap();
}

/// Asserts that `store` has the rows of all `indices`, and the replaceable ones of the last.
fn assert_generations(store: &DeviceStore, indices: &[u8], statement: &str) {
    let tables = store.lock_tables();
    for &index in indices {
        assert_eq!(Vec::from_iter(tables.iter_submission_groups(&[[index; 6]])), [GROUP]);
        assert!(tables.is_tag_withdrawn(GROUP, EntryTag([index; 6])));
    }
    assert_eq!(tables.get_current_stall(VENDOR), indices.last().map(|&index| GroupId([index; 32])));
    assert_eq!(tables.get_evidence()[&GROUP], statement);
}

#[test]
fn every_row_outlasts_a_missing_or_stale_replica() {
    let [stale, latest] = export_statements();
    for is_restored in [false, true] {
        let directories = Directories::create();
        write_generation(&directories.open_store(), 2, &stale);
        let backups = directories.get_replica_paths().map(|path| (fs::read(&path).unwrap(), path));
        write_generation(&directories.open_store(), 1, &latest);
        // Each iteration after the first depends on the replica that the previous one repaired.
        for (backup, path) in backups.iter().cycle().take(3) {
            if is_restored { fs::write(path, backup) } else { fs::remove_file(path) }.unwrap();
            assert_generations(&directories.open_store(), &[2, 1], &latest);
        }
    }
}

#[test]
fn move_back_merges_the_rows_of_both_devices() {
    let ([stale, latest], first, second) = (export_statements(), Directories::create(), Directories::create());
    let move_export = |from: &Directories, to: &Directories| {
        fs::copy(&from.get_replica_paths()[1], &to.get_replica_paths()[1]).unwrap();
    };
    write_generation(&first.open_store(), 1, &stale);
    move_export(&first, &second);
    write_generation(&first.open_store(), 2, &stale);
    [3, 4].into_iter().for_each(|index| write_generation(&second.open_store(), index, &latest));
    move_export(&second, &first);
    assert_generations(&first.open_store(), &[1, 2, 3, 4], &latest);
}

#[test]
fn damaged_export_is_rebuilt() {
    let ([statement, _], directories) = (export_statements(), Directories::create());
    let [store_path, export_path] = directories.get_replica_paths();
    write_generation(&directories.open_store(), 1, &statement);
    corrupt_file(&export_path);
    directories.open_store().sync_replicas().unwrap();
    fs::remove_file(store_path).unwrap();
    assert_generations(&directories.open_store(), &[1], &statement);
}

#[test]
fn export_serves_for_a_damaged_store_which_is_kept() {
    let ([stale, latest], directories) = (export_statements(), Directories::create());
    let [store_path, _] = directories.get_replica_paths();
    write_generation(&directories.open_store(), 1, &stale);
    let intact = fs::read(&store_path).unwrap();
    let damaged = corrupt_file(&store_path);
    let store = directories.open_store();
    assert!(store.check_primary().unwrap_err().contains("device.redb: the file is corrupt"));
    write_generation(&store, 2, &latest);
    assert_generations(&store, &[1, 2], &latest);
    store.close();
    assert_eq!(fs::read(&store_path).unwrap(), damaged);
    fs::write(&store_path, intact).unwrap();
    assert_generations(&directories.open_store(), &[1, 2], &latest);
}

#[test]
fn tag_that_was_not_committed_is_not_visible() {
    let directories = Directories::create();
    let store = directories.open_store();
    store.close();
    let tags = store.get_failure_store(GROUP);
    assert!(tags.save_tag(EntryTag([1; 6])).is_err());
    assert!(!tags.contains_tag(EntryTag([1; 6])).unwrap());
}
