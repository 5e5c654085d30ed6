//! The stores of a group of two, as an earlier build wrote them. Every later build must open them.

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use huddle_engine::{Engine, PageQuery, Phase, SubmissionState};
use huddle_store::{FORMAT_VERSION, MemoryDisk, Store};

use crate::network::{Disk, Network};

/// The released versions.
const VERSIONS: [u32; 3] = [2, 3, 4];
/// The amounts of the transfers below the last certified checkpoint, which fill more than one chunk of the log.
const CERTIFIED_AMOUNTS: std::ops::Range<u64> = 1..81;
/// The amount of a final transfer that only the journal holds.
const JOURNALED_AMOUNT: u64 = 200;
const PENDING_AMOUNT: u64 = 300;

fn get_fixture_path(version: u32, device_index: usize, extension: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/v{version}-member{device_index}.{extension}.gz"))
}

pub fn read_fixture(version: u32, device_index: usize) -> Disk {
    let read_disk = |extension| {
        let (file, mut bytes) = (File::open(get_fixture_path(version, device_index, extension)).unwrap(), Vec::new());
        GzDecoder::new(file).read_to_end(&mut bytes).unwrap();
        MemoryDisk::from_bytes(&bytes)
    };
    Disk { store: read_disk("redb"), counter: if version == 2 { MemoryDisk::new() } else { read_disk("counter") } }
}

#[test]
#[ignore = "writes the fixture of a new format version"]
fn write_fixture() {
    let mut network = Network::form_group(2);
    for amount in CERTIFIED_AMOUNTS {
        network.submit_transfer(1, &amount.to_string(), 0, amount);
    }
    network.run_for(Duration::from_secs(30));
    // An export requests a checkpoint.
    network.devices[0].engine.export_statement(network.now).unwrap();
    network.run_for(Duration::from_secs(30));
    network.complete_transfer(1, &JOURNALED_AMOUNT.to_string(), 0, JOURNALED_AMOUNT);
    network.submit_transfer(1, &PENDING_AMOUNT.to_string(), 0, PENDING_AMOUNT);
    for (index, device) in network.devices.iter().enumerate() {
        let Disk { store, counter } = device.disk.create_copy();
        for (extension, disk) in [("redb", store), ("counter", counter)] {
            let file = File::create_new(get_fixture_path(FORMAT_VERSION, index, extension)).unwrap();
            let mut encoder = GzEncoder::new(file, Compression::best());
            encoder.write_all(&disk.to_bytes()).unwrap();
            encoder.finish().unwrap();
        }
    }
}

#[test]
fn group_continues_from_the_stores_of_every_format_version() {
    for version in VERSIONS {
        let certified_length = Store::open_memory(&read_fixture(version, 1).store).unwrap().get_log_length();
        let mut network = Network::default();
        // A device's seed depends on the time. With that of the fixture's writer, it could issue the same invite again.
        network.run_for(Duration::from_secs(1));
        (0..2).for_each(|index| network.add_device(read_fixture(version, index), Engine::open));
        let get_submission =
            |engine: &Engine, amount: u64| engine.get_submission(&amount.to_string().parse().unwrap()).unwrap();
        let payer = &network.devices[1].engine;
        assert_eq!(get_submission(payer, JOURNALED_AMOUNT).position, Some(certified_length));
        assert_eq!(get_submission(payer, PENDING_AMOUNT).state, SubmissionState::Pending);

        network.wait_until(1, |engine| get_submission(engine, PENDING_AMOUNT).state == SubmissionState::Applied);
        network.wait_for_phase(0, Phase::Voting);
        let newcomer = network.add_member();
        network.run_for(Duration::from_secs(20));
        let expected: Vec<u64> = CERTIFIED_AMOUNTS.chain([JOURNALED_AMOUNT, PENDING_AMOUNT]).collect();
        let query = PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false };
        let get_engine = |index: usize| &network.devices[index].engine;
        for page in [get_engine(0).read_history(query), get_engine(newcomer).read_log(query)] {
            assert_eq!(Vec::from_iter(page.unwrap().entries.iter().filter_map(|entry| entry.amount)), expected);
        }
        assert_eq!(get_engine(0).get_balance().final_balance, expected.iter().sum::<u64>().cast_signed());
    }
}

#[test]
fn migration_creates_the_counter_that_detects_a_restore_of_the_old_store() {
    let mut network = Network::default();
    (0..2).for_each(|index| network.add_device(read_fixture(2, index), Engine::open));
    network.complete_transfer(1, "before-restore", 0, 1);
    let (expected_balance, mut disk) = (network.devices[1].engine.get_balance(), network.devices.pop().unwrap().disk);
    disk.store = read_fixture(2, 1).store;
    network.add_device(disk, Engine::open);
    assert!(network.devices[1].engine.get_status(network.now).store_notice.is_some());

    network.wait_for_phase(1, Phase::Voting);
    assert_eq!(network.devices[1].engine.get_balance(), expected_balance);
    network.complete_transfer(1, "after-restore", 0, 1);
    assert_eq!(network.devices[0].engine.get_metrics().counters["engine_renewals"], 1);
}

#[test]
fn version_2_backup_on_a_new_device_signs_nothing_under_its_old_id() {
    let mut network = Network::default();
    (0..2).for_each(|index| network.add_device(read_fixture(2, index), Engine::open));
    network.complete_transfer(1, "before-restore", 0, 1);
    network.replace_device(1, read_fixture(2, 1));
    network.submit_transfer(1, "after-restore", 0, 2);
    network.run_with_filter(Duration::from_secs(10), |_, _| false);
    assert_eq!(network.get_notice_code(1).as_deref(), Some("upgrade_unconfirmed"));
    network.complete_transfer(1, "after-restore", 0, 2);
    assert_eq!(network.devices[0].engine.get_metrics().counters["engine_renewals"], 1);
    assert_eq!(network.devices[0].engine.list_fork_proofs().len(), 0);
}

#[test]
#[should_panic(expected = "bug 103")]
fn version_2_backups_of_a_whole_quorum_do_not_approve_each_other() {
    let mut network = Network::default();
    (0..2).for_each(|index| network.add_device(read_fixture(2, index), Engine::open));
    network.complete_transfer(1, "before-restore", 0, 1);
    (0..2).for_each(|index| _ = network.replace_device(index, read_fixture(2, index)));
    let id = network.submit_transfer(1, "after-restore", 0, 2);
    network.run_for(Duration::from_secs(60));
    assert_eq!(network.devices[1].engine.get_submission(&id).unwrap().state, SubmissionState::Pending, "bug 103");
}
