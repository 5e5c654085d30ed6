use huddle_store::{Direction, FORMAT_VERSION, MemoryDisk, Result, Store, StoreError, Table};

const LEFT: Table<u64, String> = Table::new("left");
const RIGHT: Table<u64, String> = Table::new("right");

fn create_value(index: u64) -> String {
    // The small pairs go through the write-ahead log, in one page or several, and the large ones flush it.
    index.to_string().repeat([20_000, 10, 5000][index as usize % 3])
}

fn commit_pair(store: &mut Store, index: u64) -> Result<()> {
    store.put_row(&LEFT, &index, &create_value(index));
    store.put_row(&RIGHT, &index, &create_value(index));
    store.commit()
}

/// Checks that both tables hold the same intact prefix, and returns its length.
fn count_pairs(store: &Store) -> u64 {
    let [left, right] = [LEFT, RIGHT].map(|table| store.read_rows(&table, .., Direction::Ascending, 99).unwrap());
    let expected: Vec<_> = (0..left.len() as u64).map(|index| (index, create_value(index))).collect();
    assert!(left == expected && right == expected);
    left.len() as u64
}

#[test]
fn power_loss_at_any_operation_retains_exactly_the_acknowledged_commits() {
    for operation_count in 0.. {
        let disk = MemoryDisk::new();
        disk.schedule_power_loss(operation_count);
        let acknowledged_count = Store::open_memory(&disk)
            .map_or(0, |mut store| (0..8).take_while(|&index| commit_pair(&mut store, index).is_ok()).count() as u64);
        disk.cut_power();
        assert_eq!(count_pairs(&Store::open_memory(&disk).unwrap()), acknowledged_count);
        if acknowledged_count == 8 {
            return assert!(operation_count > 40);
        }
    }
}

#[test]
fn small_commits_survive_power_loss_while_the_write_ahead_log_starts_over() {
    let disk = MemoryDisk::new();
    for commit_count in 0..300 {
        let mut store = Store::open_memory(&disk).unwrap();
        let rows = store.read_rows(&LEFT, .., Direction::Ascending, usize::MAX).unwrap();
        assert_eq!(rows, Vec::from_iter((commit_count > 0).then(|| (commit_count, commit_count.to_string()))));
        store.delete_row(&LEFT, &commit_count);
        store.put_row(&LEFT, &(commit_count + 1), &(commit_count + 1).to_string());
        store.commit().unwrap();
        store.put_row(&LEFT, &0, &String::new());
        disk.schedule_power_loss(1);
        assert!(store.commit().is_err());
    }
}

#[test]
fn writes_during_a_commit_are_visible_and_belong_to_the_next() {
    for index in [0, 1] {
        let disk = MemoryDisk::new();
        let mut store = Store::open_memory(&disk).unwrap();
        store.put_row(&LEFT, &0, &create_value(index));
        let commit = store.start_commit().unwrap().unwrap();
        store.put_row(&LEFT, &0, &"later".to_owned());
        std::thread::spawn(move || commit.run()).join().unwrap().unwrap();
        store.finish_commit().unwrap();
        let read_durable = || Store::open_memory(&disk.create_copy()).unwrap().get_row(&LEFT, &0).unwrap().unwrap();
        assert_eq!((read_durable(), store.get_row(&LEFT, &0).unwrap().unwrap()), (create_value(index), "later".into()));
        store.commit().unwrap();
        assert_eq!(read_durable(), "later");
    }
}

#[test]
fn file_is_about_as_long_as_its_content() {
    let disk = MemoryDisk::new();
    let mut store = Store::open_memory(&disk).unwrap();
    for index in 0..6000 {
        store.put_row(&LEFT, &index, &"x".repeat(4000));
        store.commit().unwrap();
        assert!(disk.get_size_bytes() < index * 4400 + 2_500_000, "{} bytes at {index}", disk.get_size_bytes());
    }
}

#[test]
fn commit_succeeds_once_a_full_disk_has_space_again() {
    let disk = MemoryDisk::new();
    let mut store = Store::open_memory(&disk).unwrap();
    commit_pair(&mut store, 0).unwrap();
    disk.set_full(true);
    assert_eq!(commit_pair(&mut store, 1), Err(StoreError::DiskFull));
    assert_eq!(store.commit(), Err(StoreError::DiskFull));
    assert_eq!(count_pairs(&store), 2);
    disk.set_full(false);
    commit_pair(&mut store, 2).unwrap();
    disk.cut_power();
    assert_eq!(count_pairs(&Store::open_memory(&disk).unwrap()), 3);
}

#[test]
fn corruption_is_refused_or_harmless() {
    let original = MemoryDisk::new();
    let mut store = Store::open_memory(&original).unwrap();
    (0..3).for_each(|index| commit_pair(&mut store, index).unwrap());
    drop(store);
    let mut refused_count = 0;
    let header_offsets = (0..32).chain(4096..4100).chain(299_008..299_008 + 320);
    for offset in header_offsets.chain((0..original.get_size_bytes()).step_by(1024)) {
        let disk = original.create_copy();
        disk.corrupt_bytes(offset..offset + 1);
        match Store::open_memory(&disk) {
            Ok(store) => assert_eq!(count_pairs(&store), 3),
            Err(StoreError::Corrupt(_) | StoreError::UnknownVersion(_)) => refused_count += 1,
            Err(error) => panic!("corruption at offset {offset} was reported as: {error}"),
        }
    }
    assert!(refused_count > 60);
}

#[test]
fn copy_is_a_backup_that_later_commits_do_not_change() {
    let disk = MemoryDisk::new();
    let mut store = Store::open_memory(&disk).unwrap();
    commit_pair(&mut store, 0).unwrap();
    let backup = disk.create_copy();
    commit_pair(&mut store, 1).unwrap();
    assert_eq!(count_pairs(&Store::open_memory(&backup).unwrap()), 1);
}

#[test]
fn file_is_locked_while_open_and_private() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    let mut store = Store::open_file(&path).unwrap();
    commit_pair(&mut store, 0).unwrap();
    assert_eq!(Store::open_file(&path).err(), Some(StoreError::Locked));
    assert_eq!(store.get_size_bytes().unwrap(), path.metadata().unwrap().len());
    drop(store);
    assert_eq!(count_pairs(&Store::open_file(&path).unwrap()), 1);
    #[cfg(unix)]
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap()) & 0o777, 0o600);
}

#[test]
fn unknown_version_and_foreign_file_are_refused_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    drop(Store::open_file(&path).unwrap());
    let mut newer = std::fs::read(&path).unwrap();
    newer[12] += 1;
    newer[36] -= 1;
    let open_bytes = |bytes: &[u8]| {
        std::fs::write(&path, bytes).unwrap();
        let error = Store::open_file(&path).err();
        assert!(std::fs::read(&path).unwrap() == bytes);
        error
    };
    assert_eq!(open_bytes(&newer), Some(StoreError::UnknownVersion(FORMAT_VERSION + 1)));
    newer[36..40].fill(0);
    assert_eq!(open_bytes(&newer), Some(StoreError::UnknownVersion(FORMAT_VERSION + 1)));
    assert!(matches!(open_bytes(b"text"), Some(StoreError::Corrupt(_))));
    assert!(matches!(open_bytes(&[0; 8192]), Some(StoreError::Corrupt(_))));
}

#[test]
fn truncated_file_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    commit_pair(&mut Store::open_file(&path).unwrap(), 0).unwrap();
    for length in [20_000, 4096, 20] {
        std::fs::File::options().write(true).open(&path).unwrap().set_len(length).unwrap();
        assert!(matches!(Store::open_file(&path), Err(StoreError::Corrupt(_))), "length {length}");
    }
}

#[test]
fn version_2_file_opens_and_becomes_the_current_version() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    drop(Store::open_file(&path).unwrap());
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[12] = 2;
    std::fs::write(&path, bytes).unwrap();
    drop(Store::open_file(&path).unwrap());
    assert_eq!(std::fs::read(&path).unwrap()[12..16], FORMAT_VERSION.to_le_bytes());
}
