//! Corrupts ranges of a store's file. The store must refuse to open or to read, or else return the original log.

#![no_main]

use std::sync::LazyLock;

use huddle_fuzz::SAMPLE_GROUP;
use huddle_fuzz::ledger_support::ALICE;
use huddle_store::testing::Replica;
use huddle_store::{Direction, MemoryDisk, Store};

static DISK: LazyLock<MemoryDisk> = LazyLock::new(|| {
    let disk = MemoryDisk::new();
    let mut replica = Replica::open(&SAMPLE_GROUP, ALICE, Store::open_memory(&disk).unwrap());
    replica.follow_group(&SAMPLE_GROUP);
    replica.store.commit().unwrap();
    // Without a clean close, damage to the last commit equals a torn write and restores the commit before it.
    drop(replica);
    disk
});

fn list_seeds() -> Vec<Vec<u8>> {
    vec![vec![0; 4]]
}

fn check_input(input: &[u8]) {
    let disk = DISK.create_copy();
    for &[low, middle, high, length] in input.as_chunks().0 {
        let start = u64::from(u32::from_le_bytes([low, middle, high, 0])) % disk.get_size_bytes();
        disk.corrupt_bytes(start..(start + u64::from(length)).min(disk.get_size_bytes()));
    }
    if let Ok(rows) = Store::open_memory(&disk).and_then(|store| store.read_log(0, Direction::Ascending, usize::MAX)) {
        assert!(rows.iter().map(|(_, record)| record).eq(&SAMPLE_GROUP.log));
    }
}

huddle_fuzz::define_target!(list_seeds, check_input);
