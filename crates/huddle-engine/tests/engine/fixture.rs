//! The stores of a group of two, as an earlier build wrote them. Every later build must open them.

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use huddle_engine::{Engine, PageQuery, Phase, Request, SubmissionState, SubmissionView};
use huddle_ledger::verify_proof_file;
use huddle_store::{FORMAT_VERSION, MemoryDisk, Store};
use huddle_types::{Admission, BearerTicket, Currency, DirectVerifier, KeySeed, TicketRevocation};

use crate::network::{Device, Disk, Network, derive_key};

const ARCHIVE_VERSIONS: [u32; 3] = [2, 3, 4];
/// The amounts of the transfers below the last certified checkpoint, which fill more than one chunk of the log.
const CERTIFIED_AMOUNTS: std::ops::Range<u64> = 1..81;
/// The amount of a final transfer that only the journal holds.
const JOURNALED_AMOUNT: u64 = 200;
const PENDING_AMOUNT: u64 = 300;

fn get_fixture_path(version: u32, device_index: usize, extension: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/v{version}-member{device_index}.{extension}.gz"))
}

fn read_fixture(version: u32, device_index: usize) -> Disk {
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

fn open_archives(version: u32) -> Network {
    let mut network = Network::default();
    (0..2).for_each(|index| network.add_device(read_fixture(version, index), Engine::open));
    network
}

fn get_submission(engine: &Engine, amount: u64) -> SubmissionView {
    engine.get_submission(&amount.to_string().parse().unwrap()).unwrap()
}

#[test]
fn archive_has_every_entry_and_submission_of_its_store() {
    for version in ARCHIVE_VERSIONS {
        let certified_length = Store::open_memory(&read_fixture(version, 1).store).unwrap().get_log_length();
        let mut network = open_archives(version);
        network.run_for(Duration::from_secs(600));
        let payer = &mut network.devices[1].engine;
        assert_eq!(get_submission(payer, JOURNALED_AMOUNT).position, Some(certified_length));
        assert_eq!(payer.list_pending_submissions(), [get_submission(payer, PENDING_AMOUNT)]);

        let expected: Vec<u64> = CERTIFIED_AMOUNTS.chain([JOURNALED_AMOUNT]).collect();
        let query = PageQuery { cursor: 0, limit: PageQuery::MAX_LIMIT, is_descending: false };
        for page in [payer.read_history(query), payer.read_log(query)] {
            assert_eq!(Vec::from_iter(page.unwrap().entries.iter().filter_map(|entry| entry.amount)), expected);
        }
        let statement = payer.export_statement(network.now).unwrap();
        assert_eq!((statement.is_closed, statement.log_length), (false, payer.get_log_head().length));
        assert_eq!(statement.balances[0].balance, expected.iter().sum::<u64>().cast_signed());
        for file in [statement.file, payer.export_receipt(network.now, certified_length).unwrap()] {
            verify_proof_file(file.as_bytes(), None, &DirectVerifier).unwrap();
        }
        let status = payer.get_status(network.now);
        assert_eq!((status.phase, status.is_current, status.store_notice), (Phase::Archived, false, None));
        assert_eq!(payer.get_balance().spendable, 0);
    }
}

#[test]
fn archive_refuses_every_change_and_neither_sends_nor_writes() {
    for version in ARCHIVE_VERSIONS {
        let mut network = open_archives(version);
        let (now, Device { engine, disk }) = (network.now, &mut network.devices[0]);
        let read_disks = || [disk.store.to_bytes(), disk.counter.to_bytes()];
        let contents = read_disks();
        let (ticket, key) =
            (BearerTicket::issue(Currency::default(), 1, KeySeed([1; 32]), &derive_key(0)), derive_key(0));
        let admission = Admission::from_ticket(&engine.get_group_id(), &key.get_public_key(), &ticket);
        let errors = [
            engine.submit(now, "new".parse().unwrap(), Request::Dissolve {}).err(),
            engine.create_invite(now).err(),
            engine.create_stall_code(now).err(),
            engine.submit_revocation(now, &TicketRevocation::sign(ticket.ticket.key, &key)).err(),
            engine.rejoin(now, "", admission).err(),
            engine.leave(now).err(),
        ];
        assert_eq!(errors.map(|error| error.map(|error| error.get_code())), [Some("group_archived"); 6]);

        engine.sleep(now).unwrap();
        engine.wake(now).unwrap();
        engine.handle_suspend(now);
        engine.request_barrier(now);
        engine.export_statement(now).unwrap();
        engine.handle_timeout(now + Duration::from_secs(3600));
        assert!(engine.poll_transmit(now + Duration::from_secs(3600)).is_none());
        assert_eq!((engine.get_phase(), engine.poll_timeout()), (Phase::Archived, None));
        assert!(read_disks() == contents, "version {version}: the archive changed its files");
    }
}

/// Release 0.4.1 let such backups approve each other, and then order a second history.
#[test]
fn version_2_backups_of_a_whole_quorum_order_nothing() {
    let mut network = open_archives(2);
    let get_heads =
        |network: &Network| Vec::from_iter(network.devices.iter().map(|device| device.engine.get_log_head()));
    let expected_heads = get_heads(&network);
    network.run_for(Duration::from_secs(60));
    (0..2).for_each(|index| _ = network.replace_device(index, read_fixture(2, index)));
    network.run_for(Duration::from_secs(60));
    assert_eq!(get_heads(&network), expected_heads);
    assert_eq!(get_submission(&network.devices[1].engine, PENDING_AMOUNT).state, SubmissionState::Pending);
}
