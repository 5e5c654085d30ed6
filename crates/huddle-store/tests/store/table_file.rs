//! The durability of a file without a group.

use huddle_store::{MemoryDisk, StoreError, Table, TableFile};

const NUMBERS: Table<u64, u64> = Table::new("numbers");

fn read_numbers(disk: &MemoryDisk) -> Vec<u64> {
    TableFile::open_memory(disk).unwrap().list_values(&NUMBERS).unwrap()
}

fn is_committed(number: u64) -> bool {
    number % 3 == 2
}

/// Writes `0..count` in order until a write fails, and returns the number of successful writes.
fn write_numbers(disk: &MemoryDisk, count: u64) -> u64 {
    let Ok(mut file) = TableFile::open_memory(disk) else { return 0 };
    let write_number = |number: &u64| {
        file.put_row(&NUMBERS, number, number);
        if is_committed(*number) { file.commit() } else { file.write_unsynced() }.is_ok()
    };
    (0..count).take_while(write_number).count() as u64
}

#[test]
fn power_loss_at_each_operation_keeps_a_prefix_with_every_commit() {
    // More commits than the write-ahead log holds.
    const COUNT: u64 = 210;
    for operation_count in 0.. {
        let disk = MemoryDisk::new();
        disk.schedule_power_loss(operation_count);
        let written_count = write_numbers(&disk, COUNT);
        disk.cut_power();
        let numbers = read_numbers(&disk);
        assert_eq!(numbers, Vec::from_iter(0..numbers.len() as u64));
        assert!(numbers.len() as u64 >= written_count / 3 * 3, "{operation_count}: {written_count}, {numbers:?}");
        if written_count == COUNT {
            break;
        }
    }
}

#[test]
fn unsynced_rows_survive_a_kill() {
    let disk = MemoryDisk::new();
    for batch in [0..1, 1..3, 3..1000] {
        let mut file = TableFile::open_memory(&disk).unwrap();
        for number in batch.clone() {
            file.put_row(&NUMBERS, &number, &number);
            file.write_unsynced().unwrap();
        }
        disk.detach_store();
        assert_eq!(read_numbers(&disk), Vec::from_iter(0..batch.end));
    }
}

#[test]
fn file_is_readable_on_a_full_disk_and_lacks_the_failed_commit() {
    let disk = MemoryDisk::new();
    write_numbers(&disk, 3);
    disk.set_full(true);
    let mut file = TableFile::open_memory(&disk).unwrap();
    file.put_row(&NUMBERS, &3, &3);
    assert_eq!(file.commit(), Err(StoreError::DiskFull));
    drop(file);
    assert_eq!(read_numbers(&disk), [0, 1, 2]);
}

#[test]
fn damage_to_the_last_commit_after_a_kill_is_reported() {
    let (disk, number) = (MemoryDisk::new(), 0x0102_0304_0506_0708_u64);
    let mut file = TableFile::open_memory(&disk).unwrap();
    file.put_row(&NUMBERS, &number, &0);
    file.commit().unwrap();
    disk.detach_store();
    let offset = disk.to_bytes().windows(8).position(|window| window == number.to_be_bytes()).unwrap() as u64;
    disk.corrupt_bytes(offset..offset + 1);
    assert!(matches!(TableFile::open_memory(&disk), Err(StoreError::Corrupt(_))));
}
