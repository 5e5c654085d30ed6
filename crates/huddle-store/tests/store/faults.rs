//! A failure of each write and each sync in turn, and damage that opening must not make worse.

use huddle_ledger::testing::FOUNDER;
use huddle_store::testing::{Replica, create_group};
use huddle_store::{CounterOrder, Direction, FORMAT_VERSION, MemoryDisk, Result, Store, StoreError, Table};

const ROWS: Table<u64, String> = Table::new("rows");
/// The small rows go to the write-ahead log. The large ones flush it, and the largest adds an extent.
const ROW_BYTES: [usize; 6] = [40_000, 10, 5000, 600_000, 10, 40_000];
const ROW_COUNT: u64 = ROW_BYTES.len() as u64;
const PAGE_BYTES: usize = 4096;
const WAL_OFFSET: usize = 36_864;

fn create_value(index: u64) -> String {
    (index % 10).to_string().repeat(ROW_BYTES[(index % ROW_COUNT) as usize])
}

fn commit_row(store: &mut Store, index: u64) -> Result<()> {
    store.put_row(&ROWS, &index, &create_value(index));
    store.commit()
}

fn read_indices(store: &Store) -> Vec<u64> {
    let rows = store.read_rows(&ROWS, .., Direction::Ascending, usize::MAX).unwrap();
    assert!(rows.iter().all(|(index, value)| *value == create_value(*index)));
    rows.into_iter().map(|(index, _)| index).collect()
}

/// Returns the rows that a power loss would leave.
fn read_durable_indices(disk: &MemoryDisk) -> Vec<u64> {
    read_indices(&Store::open_memory(&disk.create_copy()).unwrap())
}

/// Commits rows until one fails, and returns its index and error.
fn commit_until_failure(store: &mut Store) -> Option<(u64, StoreError)> {
    (0..ROW_COUNT).find_map(|index| Some((index, commit_row(store, index).err()?)))
}

/// Returns the file of a store with the rows `indices`, whose process was killed.
fn create_file(indices: &[u64]) -> Vec<u8> {
    let disk = MemoryDisk::new();
    let mut store = Store::open_memory(&disk).unwrap();
    indices.iter().for_each(|&index| commit_row(&mut store, index).unwrap());
    disk.to_bytes()
}

#[test]
fn rows_shown_after_any_failure_and_a_restart_survive_a_power_loss() {
    for is_cache_lost in [false, true] {
        for operation_count in 0.. {
            let disk = MemoryDisk::new();
            disk.schedule_failure(operation_count);
            let acknowledged_count = Store::open_memory(&disk)
                .map_or(0, |mut store| commit_until_failure(&mut store).map_or(ROW_COUNT, |(index, _)| index));
            if disk.cancel_failure() {
                assert!(operation_count > 50);
                break;
            }
            if is_cache_lost {
                disk.cut_power();
            }
            let mut store = Store::open_memory(&disk).unwrap();
            let mut expected = read_indices(&store);
            assert!(expected.starts_with(&Vec::from_iter(0..acknowledged_count)), "operation {operation_count}");
            assert_eq!(read_durable_indices(&disk), expected, "operation {operation_count}");
            for index in [7, 9] {
                commit_row(&mut store, index).unwrap();
                expected.push(index);
                assert_eq!(read_durable_indices(&disk), expected, "operation {operation_count}");
            }
        }
    }
}

#[test]
fn rows_survive_any_failure_of_a_compaction_a_restart_and_a_power_loss() {
    let (group, bytes) = (create_group(1), create_file(&[3, 9, 11]));
    for operation_count in 0.. {
        let disk = MemoryDisk::from_bytes(&bytes);
        let mut store = Replica::open(&group, FOUNDER, Store::open_memory(&disk).unwrap()).store;
        store.delete_row(&ROWS, &3);
        store.commit().unwrap();
        disk.schedule_failure(operation_count);
        let result = store.discard_foreign_records();
        if disk.cancel_failure() {
            return assert!(result.is_ok() && disk.get_size_bytes() < bytes.len() as u64);
        }
        drop(store);
        commit_row(&mut Store::open_memory(&disk).unwrap(), 13).unwrap();
        assert_eq!(read_durable_indices(&disk), [9, 11, 13], "operation {operation_count}");
    }
}

#[test]
fn counter_value_read_after_a_failed_sync_survives_a_power_loss() {
    let (store_disk, counter_disk) = (MemoryDisk::new(), MemoryDisk::new());
    let open_store = || Store::open_memory(&store_disk).unwrap().with_counter_disk(&counter_disk).unwrap();
    let mut store = open_store();
    store.set_counter(vec![7], CounterOrder::AfterStore);
    counter_disk.schedule_failure(1);
    assert!(matches!(store.commit(), Err(StoreError::Io(_))));
    assert_eq!(open_store().get_initial_counter(), Some(&[7][..]));
    counter_disk.cut_power();
    assert_eq!(open_store().get_initial_counter(), Some(&[7][..]));
}

#[test]
fn row_withdrawn_after_a_full_disk_never_appears() {
    for first_count in 0.. {
        for second_count in 0.. {
            let disk = MemoryDisk::new();
            let mut store = Store::open_memory(&disk).unwrap();
            disk.schedule_failure(first_count);
            let failure = commit_until_failure(&mut store);
            if disk.cancel_failure() {
                return assert!(first_count > 20);
            }
            let Some((index, StoreError::DiskFull)) = failure else { break };
            let (expected, context) = (Vec::from_iter(0..index), format!("operations {first_count}, {second_count}"));
            store.delete_row(&ROWS, &index);
            assert_eq!(read_indices(&store), expected, "{context}");
            disk.schedule_failure(second_count);
            let result = store.commit();
            for disk in [&disk, &MemoryDisk::from_bytes(&disk.to_bytes())] {
                assert_eq!(read_durable_indices(disk), expected, "{context}");
            }
            if disk.cancel_failure() {
                assert_eq!(result, Ok(()), "{context}");
                break;
            }
            if result == Err(StoreError::DiskFull) {
                commit_row(&mut store, 7).unwrap();
                assert_eq!(read_durable_indices(&disk), [expected, vec![7]].concat(), "{context}");
            }
        }
    }
}

#[test]
fn zeroed_marker_loses_no_row() {
    let mut bytes = create_file(&[0, 1]);
    bytes[16..24].fill(0);
    assert_eq!(read_durable_indices(&MemoryDisk::from_bytes(&bytes)), [0, 1]);
}

#[test]
fn damaged_file_is_refused_unchanged_or_opens_whole() {
    let mut original = create_file(&[0, 1, 5, 7]);
    original[12] = 3;
    let mut refused_count = 0;
    // The page at `WAL_OFFSET` holds the last commit, whose damage passes for a torn write.
    for offset in (0..original.len()).step_by(PAGE_BYTES).filter(|&offset| offset != WAL_OFFSET) {
        let mut bytes = original.clone();
        bytes[offset..].iter_mut().take(PAGE_BYTES).for_each(|byte| *byte = 0);
        let disk = MemoryDisk::from_bytes(&bytes);
        match Store::open_memory(&disk) {
            Ok(store) => assert_eq!(read_indices(&store), [0, 1, 5, 7]),
            Err(error) => {
                assert!(matches!(error, StoreError::Corrupt(_)) && disk.to_bytes() == bytes, "offset {offset}");
                refused_count += 1;
            }
        }
    }
    assert!(refused_count > 20);
}

#[test]
fn damage_to_several_records_at_the_end_of_the_write_ahead_log_is_refused() {
    for intact_count in 0..3 {
        let mut bytes = create_file(&[1, 4, 7, 10]);
        bytes[WAL_OFFSET + intact_count * PAGE_BYTES..WAL_OFFSET + 4 * PAGE_BYTES].fill(0);
        assert!(matches!(Store::open_memory(&MemoryDisk::from_bytes(&bytes)), Err(StoreError::Corrupt(_))));
    }
}

#[test]
fn original_format_version_survives_an_interrupted_migration() {
    for version in 2..=FORMAT_VERSION {
        let mut bytes = create_file(&[1]);
        bytes[12..16].copy_from_slice(&version.to_le_bytes());
        for operation_count in 0..20 {
            let disk = MemoryDisk::from_bytes(&bytes);
            disk.schedule_power_loss(operation_count);
            drop(Store::open_memory(&disk));
            disk.cut_power();
            assert_eq!(Store::open_memory(&disk).unwrap().get_original_format_version(), version);
            assert_eq!(disk.to_bytes()[12..16], FORMAT_VERSION.to_le_bytes());
        }
    }
}

/// Returns how many bytes `operation` has read from a block device.
#[cfg(target_os = "linux")]
fn count_disk_reads(operation: impl FnOnce()) -> u64 {
    let read_count = || {
        let Ok(text) = std::fs::read_to_string("/proc/thread-self/io") else { return 0 };
        text.lines().find_map(|line| line.strip_prefix("read_bytes: ")).unwrap().parse::<u64>().unwrap()
    };
    let initial_count = read_count();
    operation();
    read_count() - initial_count
}

/// The cache may hold pages that a failed sync never wrote.
#[cfg(target_os = "linux")]
#[test]
fn opening_reads_the_disk_instead_of_the_page_cache() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let path = directory.path().join("store");
    // The first two openings also load the code.
    let counts = [(); 3].map(|()| count_disk_reads(|| drop(huddle_store::Store::open_file(&path).unwrap())));
    let file = std::fs::File::open(&path).unwrap();
    file.sync_data().unwrap();
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let is_on_block_device = count_disk_reads(|| drop(std::fs::read(&path).unwrap())) > 0;
    assert_eq!(counts[2] > 0, is_on_block_device, "{counts:?}");
}
