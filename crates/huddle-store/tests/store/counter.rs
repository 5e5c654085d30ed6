//! The rollback counter and its commits.

use huddle_store::{CounterOrder, MAX_COUNTER_BYTES, MemoryDisk, Store, StoreError, Table};

const VALUE: Table<(), u8> = Table::new("test.value");

fn open_store(disks: &[MemoryDisk; 2]) -> Store {
    Store::open_memory(&disks[0]).unwrap().with_counter_disk(&disks[1]).unwrap()
}

fn commit_value(store: &mut Store, value: u8, order: CounterOrder) -> huddle_store::Result<()> {
    store.put_row(&VALUE, &(), &value);
    store.set_counter(vec![value; MAX_COUNTER_BYTES], order);
    store.commit()
}

fn read_values(store: &Store) -> [u8; 2] {
    [store.get_row(&VALUE, &()).unwrap().unwrap(), store.get_initial_counter().unwrap()[0]]
}

#[test]
fn power_loss_leaves_the_counter_ahead_only_after_a_concurrent_write() {
    for (order, failed_index, expected) in [
        (CounterOrder::AfterStore, 0, [1, 1]),
        (CounterOrder::AfterStore, 1, [2, 1]),
        (CounterOrder::Concurrent, 0, [1, 2]),
        (CounterOrder::Concurrent, 1, [2, 1]),
    ] {
        let disks = Default::default();
        let mut store = open_store(&disks);
        commit_value(&mut store, 1, order).unwrap();
        disks[failed_index].schedule_power_loss(1);
        assert!(commit_value(&mut store, 2, order).is_err());
        assert_eq!(read_values(&open_store(&disks)), expected);
    }
}

#[test]
fn damage_to_one_write_leaves_the_previous_value() {
    let disks = Default::default();
    let mut store = open_store(&disks);
    (1..=2).for_each(|value| commit_value(&mut store, value, CounterOrder::AfterStore).unwrap());
    disks[1].corrupt_bytes(5000..5001);
    assert_eq!(read_values(&open_store(&disks)), [2, 1]);
}

#[test]
fn commit_after_a_full_disk_writes_the_counter() {
    let disks = Default::default();
    let mut store = open_store(&disks);
    disks[0].set_full(true);
    assert_eq!(commit_value(&mut store, 1, CounterOrder::AfterStore), Err(StoreError::DiskFull));
    disks[0].set_full(false);
    store.commit().unwrap();
    assert_eq!(read_values(&open_store(&disks)), [1, 1]);
}

#[test]
fn commit_that_finds_the_disk_full_leaves_the_previous_value_until_it_is_repeated() {
    for (is_repeated, expected) in [(false, [1, 1]), (true, [2, 2])] {
        let disks = Default::default();
        let mut store = open_store(&disks);
        commit_value(&mut store, 1, CounterOrder::Concurrent).unwrap();
        disks[0].set_full(true);
        assert_eq!(commit_value(&mut store, 2, CounterOrder::Concurrent), Err(StoreError::DiskFull));
        disks[0].set_full(false);
        if is_repeated {
            store.commit().unwrap();
        }
        drop(store);
        assert_eq!(read_values(&open_store(&disks)), expected);
    }
}

#[test]
fn reopening_after_a_full_disk_discards_the_commit_whichever_operation_fails() {
    const PADDING: Table<u64, Vec<u8>> = Table::new("test.padding");
    // The longer row makes the commit a flush that extends the file.
    for padding_bytes in [0, 1 << 20] {
        for operation_count in 0.. {
            let disks = Default::default();
            let mut previous = open_store(&disks);
            commit_value(&mut previous, 1, CounterOrder::Concurrent).unwrap();
            disks[0].set_full(true);
            previous.put_row(&PADDING, &0, &vec![2; padding_bytes]);
            assert_eq!(commit_value(&mut previous, 2, CounterOrder::Concurrent), Err(StoreError::DiskFull));
            assert_eq!(previous.reopen_files().err(), Some(StoreError::DiskFull));

            disks[0].set_full(false);
            disks[0].schedule_failure(operation_count);
            let error = previous.reopen_files().err();
            let is_last_case = disks[0].cancel_failure();
            assert_eq!(previous.get_row(&VALUE, &()), Ok(Some(2)));
            let mut expected = [1, 1];
            if error.is_none_or(|error| error == StoreError::DiskFull) {
                let mut store = previous.reopen_files().unwrap();
                assert_eq!((read_values(&store), store.get_row(&PADDING, &0)), (expected, Ok(None)));
                store.put_row(&PADDING, &1, &vec![3; 100_000]);
                commit_value(&mut store, 3, CounterOrder::Concurrent).unwrap();
                assert_eq!(previous.commit(), Err(StoreError::DiskFull));
                expected = [3, 3];
            }
            drop(previous);
            assert_eq!(read_values(&open_store(&disks)), expected, "operation_count = {operation_count}");
            if is_last_case {
                break;
            }
        }
    }
}

#[test]
fn counter_file_is_locked_and_keeps_its_value() {
    let directory = tempfile::tempdir().unwrap();
    let open_file =
        |name| Store::open_file(&directory.path().join(name))?.with_counter_file(&directory.path().join("c"));
    let mut store = open_file("store").unwrap();
    commit_value(&mut store, 7, CounterOrder::Concurrent).unwrap();
    assert_eq!(open_file("copy").err(), Some(StoreError::Locked));
    drop(store);
    assert_eq!(read_values(&open_file("store").unwrap()), [7, 7]);
}
