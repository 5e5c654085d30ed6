use std::cell::RefCell;
use std::fs;
use std::path::Path;
use std::rc::Rc;

use huddle_engine::{HeldTicket, TicketStore};
use huddle_store::set_sync_observer;
use huddle_types::{Amount, BlockSegment, EntryTag, GroupId, Item, PublicKey, TicketRevocation, codec};

use super::tickets::{COUNTER_FILE_NAME, Counter, TicketV1};
use super::*;
use crate::device_store::DeviceStore;
use crate::device_store::tests::{Directories, corrupt_file, export_statements};
use crate::directory::list_paths;
use crate::ticket_file::tests::{build_usage, create_issuer, issue_ticket, list_remaining, open_file, set_usage};
use crate::ticket_file::{FILE_NAME, TicketFile, encode_checked};

const GROUP: GroupId = GroupId([3; 32]);
const VENDOR: PublicKey = PublicKey([4; 32]);

/// A release, by the versions of its ticket file and its counter file.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Release {
    V0_1,
    V0_2,
    V0_4,
}

const RELEASES: [Release; 3] = [Release::V0_1, Release::V0_2, Release::V0_4];

/// Writes the ticket file of `release`, with a ticket of 5000 that has signed `0..signed_end`.
fn write_ticket_file(directories: &Directories, release: Release, signed_end: Amount) {
    let held = HeldTicket { usage: build_usage(signed_end, 0), ..issue_ticket(1, 5000) };
    let bytes = match release {
        Release::V0_1 => encode_checked::<TicketV1>(1, &[(held.bearer, Some((GROUP, 0)), signed_end)]),
        _ => encode_checked(2, &[held]),
    };
    fs::write(directories.get_paths()[1].join(FILE_NAME), bytes).unwrap();
}

/// Like [`write_ticket_file`], for the counter file.
fn write_counter_file(directories: &Directories, release: Release, signed_end: Amount) {
    let key = issue_ticket(1, 5000).bearer.ticket.key;
    let counter = Counter { max_signed_end: signed_end, usage: Some(build_usage(signed_end, 0)), ..Counter::default() };
    let bytes = match release {
        Release::V0_1 => return,
        Release::V0_2 => encode_checked(2, &[(key, signed_end)]),
        Release::V0_4 => encode_checked(3, &[(key, counter)]),
    };
    fs::write(directories.get_paths()[0].join(COUNTER_FILE_NAME), bytes).unwrap();
}

fn write_old_tickets(directories: &Directories, release: Release, signed_end: Amount) {
    write_counter_file(directories, release, signed_end);
    write_ticket_file(directories, release, signed_end);
}

/// Returns whether `release` reads the versions of the files that it needs to spend a ticket.
fn can_release_spend(directories: &Directories, release: Release) -> bool {
    let [state, data] = directories.get_paths();
    let has_version = |path: &Path, max_version| fs::read(path).is_ok_and(|bytes| bytes[0] <= max_version);
    has_version(&data.join(FILE_NAME), 2)
        && (release == Release::V0_1 || has_version(&state.join(COUNTER_FILE_NAME), 3))
}

fn copy_directory(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for path in list_paths(from).unwrap() {
        let target = to.join(path.file_name().unwrap());
        if path.is_dir() { copy_directory(&path, &target) } else { _ = fs::copy(path, target).unwrap() }
    }
}

/// Runs `action`, and returns copies of `directories` as a crash at each of its writes leaves them.
fn list_crash_states(directories: &Directories, action: impl FnOnce()) -> Vec<Directories> {
    let (copies, root) = (Rc::new(RefCell::new(Vec::new())), directories.root.path().to_owned());
    let observed_copies = copies.clone();
    set_sync_observer(Some(Box::new(move || {
        let copy = Directories::create();
        copy_directory(&root, copy.root.path());
        observed_copies.borrow_mut().push(copy);
    })));
    action();
    set_sync_observer(None);
    copies.take()
}

#[test]
fn crash_at_each_write_keeps_the_value_even_if_the_old_release_spends_again() {
    for release in RELEASES {
        for should_spend_again in [false, true] {
            let directories = Directories::create();
            write_old_tickets(&directories, release, 1000);
            let crash_states = list_crash_states(&directories, || drop(open_file(&directories)));
            let usable_count = crash_states.iter().filter(|state| can_release_spend(state, release)).count();
            assert!((4..crash_states.len()).contains(&usable_count), "{release:?}: {usable_count}");
            for state in crash_states {
                let signed_end = if should_spend_again && can_release_spend(&state, release) { 1500 } else { 1000 };
                if signed_end > 1000 {
                    write_old_tickets(&state, release, signed_end);
                }
                for _ in 0..2 {
                    let [held] = &open_file(&state).list_tickets()[..] else {
                        panic!("{release:?}: expected 1 ticket")
                    };
                    assert_eq!(held.usage, build_usage(signed_end, 0), "{release:?}");
                    assert_eq!((held.is_unverified, held.is_unconfirmed), (false, release == Release::V0_1));
                    assert!(RELEASES.iter().all(|&release| !can_release_spend(&state, release)));
                }
            }
        }
    }
}

#[test]
fn no_ticket_changes_while_the_old_release_can_spend_it() {
    for (release, name) in [(Release::V0_4, "state/tickets.counter.tmp"), (Release::V0_1, "data/tickets.tmp")] {
        let directories = Directories::create();
        write_old_tickets(&directories, release, 1000);
        let temporary_path = directories.root.path().join(name);
        fs::create_dir(&temporary_path).unwrap();
        let file = open_file(&directories);
        assert_eq!(set_usage(&file, 2000, 0).unwrap_err().get_code(), "storage_failed");
        assert_eq!((list_remaining(&file), can_release_spend(&directories, release)), (vec![4000], true));
        fs::remove_dir(temporary_path).unwrap();
        set_usage(&file, 2000, 0).unwrap();
        assert_eq!((list_remaining(&file), can_release_spend(&directories, release)), (vec![3000], false));
    }
}

#[test]
fn backup_from_before_the_upgrade_has_the_true_value_and_no_old_release_with_a_counter_spends_it() {
    for release in [Release::V0_2, Release::V0_4] {
        let directories = Directories::create();
        write_old_tickets(&directories, release, 1000);
        set_usage(&open_file(&directories), 3000, 500).unwrap();
        write_ticket_file(&directories, release, 1000);
        fs::remove_file(&directories.get_replica_paths()[1]).unwrap();
        assert!(!can_release_spend(&directories, release));
        assert_eq!(list_remaining(&open_file(&directories)), [2500]);
    }
}

#[test]
fn counter_advances_an_older_file_and_yields_to_a_newer_one() {
    for release in [Release::V0_2, Release::V0_4] {
        for (counted_end, expected) in [(2000, 3000), (500, 4000)] {
            let directories = Directories::create();
            write_ticket_file(&directories, release, 1000);
            write_counter_file(&directories, release, counted_end);
            assert_eq!(list_remaining(&open_file(&directories)), [expected], "{release:?}");
        }
    }
}

#[test]
fn counter_without_a_ticket_file_applies_once_the_ticket_is_added_again() {
    for release in [Release::V0_2, Release::V0_4] {
        let directories = Directories::create();
        write_counter_file(&directories, release, 2000);
        drop(open_file(&directories));
        let file = open_file(&directories);
        file.update_tickets(&mut |tickets| tickets.push(issue_ticket(1, 5000))).unwrap();
        assert_eq!(list_remaining(&file), [3000], "{release:?}");
    }
}

#[test]
fn ticket_of_version_2_without_a_counter_is_unverified() {
    let directories = Directories::create();
    write_ticket_file(&directories, Release::V0_4, 1000);
    for _ in 0..2 {
        assert!(open_file(&directories).list_tickets()[0].is_unverified);
    }
}

#[test]
fn ticket_of_version_1_is_unconfirmed_until_the_upgrade_is_confirmed_once() {
    let directories = Directories::create();
    write_ticket_file(&directories, Release::V0_1, 0);
    drop(open_file(&directories));
    let file = open_file(&directories);
    assert!(file.list_tickets()[0].is_unconfirmed);
    file.confirm_upgrade().unwrap();
    set_usage(&file, 2000, 0).unwrap();
    drop(file);
    write_ticket_file(&directories, Release::V0_1, 0);
    let file = open_file(&directories);
    assert_eq!((file.list_tickets()[0].is_unconfirmed, list_remaining(&file)), (false, vec![3000]));
}

#[test]
fn damaged_old_file_is_not_migrated() {
    for (release, name) in
        [(Release::V0_1, "data/tickets"), (Release::V0_4, "data/tickets"), (Release::V0_4, "state/tickets.counter")]
    {
        let directories = Directories::create();
        write_old_tickets(&directories, release, 1000);
        let path = directories.root.path().join(name);
        let bytes = corrupt_file(&path);
        let error = open_file(&directories).check_available().unwrap_err();
        assert!(error.to_string().contains(&format!("{name}: the file is corrupt")), "{error}");
        assert_eq!(fs::read(&path).unwrap(), bytes);
        assert!(directories.open_store().lock_tables().get_ticket_records().is_empty());
    }
}

fn run_migration(directories: &Directories) -> std::sync::Arc<DeviceStore> {
    let (store, [state, data]) = (directories.open_store(), directories.get_paths());
    drop(TicketFile::open(store.clone(), &state, &data));
    migrate_grow_only_files(&store, &state, &data).unwrap();
    store
}

#[test]
fn crash_at_each_write_keeps_the_union_of_the_other_files() {
    let (directories, [stale, latest]) = (Directories::create(), export_statements());
    let revocation = TicketRevocation::sign(VENDOR, &create_issuer());
    let user_file_name = format!("data/{GROUP}.json");
    let files = [
        (format!("state/{GROUP}.submissions"), vec![1; 6]),
        // A partial append precedes the fingerprint.
        (format!("data/{GROUP}.submissions"), [&[9; 2][..], &[2; 6]].concat()),
        (format!("state/{GROUP}.{}.failed", "07".repeat(6)), Vec::new()),
        (format!("data/{VENDOR}.{GROUP}.stall"), b"\n17\nfalse\n".to_vec()),
        ("state/ticket-blocks".to_owned(), encode_checked(1, &[Item::RevokeTicket(Box::new(revocation))])),
        (format!("state/{GROUP}.json"), stale.into_bytes()),
        (format!("data/ticket-evidence/{GROUP}.json"), latest.clone().into_bytes()),
        (user_file_name.clone(), Vec::new()),
    ];
    fs::create_dir(directories.root.path().join("data/ticket-evidence")).unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(directories.root.path().join(name), bytes).unwrap());
    let crash_states = list_crash_states(&directories, || drop(run_migration(&directories)));
    assert!(crash_states.len() > files.len());
    for state in crash_states {
        drop(run_migration(&state));
        let remaining = files.iter().map(|(name, _)| name).filter(|name| state.root.path().join(name).exists());
        assert_eq!(Vec::from_iter(remaining), [&user_file_name]);
        // Either replica alone has every row.
        for path in state.get_replica_paths() {
            fs::remove_file(path).unwrap();
            let store = state.open_store();
            let tables = store.lock_tables();
            assert!([[1; 6], [2; 6]].iter().all(|&id_hash| tables.iter_submission_groups(&[id_hash]).eq([GROUP])));
            assert!(tables.is_tag_withdrawn(GROUP, EntryTag([7; 6])));
            let stall = &tables.list_stalls(VENDOR)[&GROUP];
            assert_eq!((stall.previous_group, stall.created_ms, stall.is_till), (None, 17, false));
            assert_eq!((tables.get_revocations().len(), &tables.get_evidence()[&GROUP]), (1, &latest));
        }
    }
}

/// Bug 2873.
#[test]
fn segment_files_stay_in_use_until_the_store_has_space_for_them() {
    let directories = Directories::create();
    let [state, data] = directories.get_paths();
    let segment = BlockSegment::sign(&[VENDOR], &create_issuer());
    let path = data.join("blocks").join(segment.compute_id().to_string());
    fs::create_dir(data.join("blocks")).unwrap();
    fs::write(&path, codec::encode(&segment)).unwrap();
    let has_segment = |store: &DeviceStore| store.lock_tables().blocks.find_segment(&segment.compute_id()).is_some();
    for has_space in [false, true] {
        let mut store = DeviceStore::open(&state, &data);
        store.reserved_bytes = if has_space { 0 } else { u64::MAX };
        assert_eq!(migrate_block_files(&store, &data).is_ok(), has_space);
        assert!(has_segment(&store));
        store.sync_replicas().unwrap();
        drop(store);
        assert_eq!((has_segment(&directories.open_store()), path.exists()), (has_space, !has_space));
    }
}
