use std::collections::BTreeMap;
use std::fs;

use huddle_engine::TicketUsage;
use huddle_types::{Amount, Currency, KeySeed, SecretKey};

use super::*;
use crate::device_store::tests::{Directories, corrupt_file};

const GROUP: GroupId = GroupId([3; 32]);

pub(crate) fn create_issuer() -> SecretKey {
    SecretKey::from_seed([2; 32])
}

pub(crate) fn issue_ticket(seed: u8, value: Amount) -> HeldTicket {
    HeldTicket::new(BearerTicket::issue(Currency::default(), value, KeySeed([seed; 32]), &create_issuer()))
}

pub(crate) fn open_file(directories: &Directories) -> TicketFile {
    let [state, data] = directories.get_paths();
    TicketFile::open(directories.open_store(), &state, &data)
}

fn add_ticket(file: &TicketFile, held: &HeldTicket) -> huddle_engine::Result<()> {
    file.update_tickets(&mut |tickets| tickets.push(held.clone()))
}

/// Returns the usage of a ticket that has signed `0..signed_end` for [`GROUP`], and got `returned` back.
pub(crate) fn build_usage(signed_end: Amount, returned: Amount) -> TicketUsage {
    let groups = BTreeMap::from([(GROUP, (vec![(0u64, signed_end)], returned))]);
    codec::decode(&codec::encode(&(signed_end, groups))).unwrap()
}

/// Gives the first ticket the result of [`build_usage`].
pub(crate) fn set_usage(file: &TicketFile, signed_end: Amount, returned: Amount) -> huddle_engine::Result<()> {
    file.update_tickets(&mut |tickets| tickets[0].usage = build_usage(signed_end, returned))
}

pub(crate) fn list_remaining(file: &TicketFile) -> Vec<Amount> {
    file.list_tickets().iter().map(HeldTicket::get_remaining_value).collect()
}

/// Returns the path and the content of each file in `directory`.
pub(crate) fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = crate::directory::list_paths(directory).unwrap().into_iter().filter(|path| path.is_file());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Makes `backup`, from [`read_files`], the content of `directory`.
fn restore_files(directory: &Path, backup: &BTreeMap<PathBuf, Vec<u8>>) {
    read_files(directory).keys().for_each(|path| fs::remove_file(path).unwrap());
    backup.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

fn create_device_with_ticket() -> Directories {
    let directories = Directories::create();
    add_ticket(&open_file(&directories), &issue_ticket(1, 5000)).unwrap();
    directories
}

#[test]
fn every_backup_has_the_true_remaining_value() {
    let directories = create_device_with_ticket();
    let [_, data] = directories.get_paths();
    let mut backups = vec![read_files(&data)];
    // A purchase, its refund, a draw, its release and a smaller purchase.
    for (signed_end, returned) in [(3000, 0), (3000, 3000), (7000, 3000), (3000, 3000), (3500, 3000)] {
        set_usage(&open_file(&directories), signed_end, returned).unwrap();
        backups.push(read_files(&data));
        for backup in &backups {
            restore_files(&data, backup);
            assert_eq!(list_remaining(&open_file(&directories)), [5000 + returned - signed_end]);
        }
    }
    restore_files(&data, &BTreeMap::new());
    let file = open_file(&directories);
    add_ticket(&file, &issue_ticket(1, 5000)).unwrap();
    assert_eq!(list_remaining(&file), [4500]);
}

#[test]
fn restored_state_directory_yields_to_the_newer_export() {
    let directories = create_device_with_ticket();
    let [state, _] = directories.get_paths();
    let backup = read_files(&state);
    set_usage(&open_file(&directories), 3000, 0).unwrap();
    restore_files(&state, &backup);
    assert_eq!(list_remaining(&open_file(&directories)), [2000]);
}

#[test]
fn moved_ticket_is_unverified_until_it_returns_to_its_device() {
    for has_export in [true, false] {
        let directories = create_device_with_ticket();
        let ([state, _], [_, export_path]) = (directories.get_paths(), directories.get_replica_paths());
        set_usage(&open_file(&directories), 3000, 0).unwrap();
        let original_state = read_files(&state);
        restore_files(&state, &BTreeMap::new());
        if !has_export {
            fs::remove_file(export_path).unwrap();
        }
        for seed in [4, 5] {
            let file = open_file(&directories);
            assert!(file.list_tickets()[0].is_unverified);
            add_ticket(&file, &issue_ticket(seed, 100)).unwrap();
        }
        assert_eq!(list_remaining(&open_file(&directories)), [0, 100, 100]);
        restore_files(&state, &original_state);
        assert_eq!(list_remaining(&open_file(&directories)), [2000, 0, 0]);
    }
}

#[test]
fn failed_commit_of_a_draw_costs_no_value() {
    let directories = create_device_with_ticket();
    let file = open_file(&directories);
    file.store.close();
    set_usage(&file, 3000, 0).unwrap_err();
    assert_eq!(list_remaining(&file), [5000]);
    drop(file);
    assert_eq!(list_remaining(&open_file(&directories)), [5000]);
}

#[test]
fn ticket_whose_secret_was_not_written_can_be_added_again() {
    let directories = create_device_with_ticket();
    let (file, temporary_path) = (open_file(&directories), directories.get_paths()[1].join("tickets.tmp"));
    fs::create_dir(&temporary_path).unwrap();
    assert_eq!(add_ticket(&file, &issue_ticket(4, 100)).unwrap_err().get_code(), "storage_failed");
    assert_eq!(list_remaining(&file), [5000]);
    fs::remove_dir(temporary_path).unwrap();
    add_ticket(&file, &issue_ticket(4, 100)).unwrap();
    drop(file);
    assert_eq!(list_remaining(&open_file(&directories)), [5000, 100]);
}

#[test]
fn second_copy_with_the_same_state_directory_has_no_tickets_while_the_first_is_open() {
    let (directories, copy_directory) = (create_device_with_ticket(), tempfile::tempdir().unwrap());
    let (file, [state, _], copy) = (open_file(&directories), directories.get_paths(), copy_directory.path());
    fs::copy(&file.path, copy.join(FILE_NAME)).unwrap();
    let open_copy = || TicketFile::open(Arc::new(DeviceStore::open(&state, copy)), &state, copy);
    assert_eq!(set_usage(&open_copy(), 4000, 0).unwrap_err().get_code(), "tickets_unavailable");
    set_usage(&file, 4000, 0).unwrap();
    file.close();
    file.store.close();
    assert_eq!(set_usage(&file, 5000, 0).unwrap_err().get_code(), "tickets_unavailable");
    assert_eq!(list_remaining(&open_copy()), [1000]);
}

#[test]
fn replaced_ticket_has_no_value_in_either_order_and_after_a_restore() {
    let (replaced, mut replacement) = (issue_ticket(1, 4000), issue_ticket(4, 2500));
    replacement.revocation = Some(TicketRevocation::sign(replaced.bearer.ticket.key, &create_issuer()));
    for (tickets, expected) in [([&replaced, &replacement], [0, 2500]), ([&replacement, &replaced], [2500, 0])] {
        let directories = Directories::create();
        let file = open_file(&directories);
        tickets.iter().for_each(|held| add_ticket(&file, held).unwrap());
        assert_eq!(list_remaining(&file), expected);
        file.write_secrets(std::slice::from_ref(&replaced)).unwrap();
        drop(file);
        assert_eq!(list_remaining(&open_file(&directories)), [0]);
    }
}

#[test]
fn only_an_order_with_the_signature_of_its_issuer_blocks_a_ticket() {
    let directories = create_device_with_ticket();
    let (file, ticket) = (open_file(&directories), issue_ticket(1, 5000).bearer.ticket);
    let foreign = TicketRevocation::sign(ticket.key, &SecretKey::from_seed([9; 32]));
    file.block_tickets([TicketRevocation { issuer: ticket.issuer, ..foreign.clone() }, foreign].iter()).unwrap();
    assert_eq!(list_remaining(&file), [5000]);
    file.block_tickets([TicketRevocation::sign(ticket.key, &create_issuer())].iter()).unwrap();
    assert_eq!(list_remaining(&file), [0]);
}

#[test]
fn damaged_file_makes_the_tickets_unavailable_and_is_kept() {
    for name in ["data/tickets", "state/device.redb"] {
        let directories = create_device_with_ticket();
        let path = directories.root.path().join(name);
        let bytes = corrupt_file(&path);
        let file = open_file(&directories);
        assert!(file.check_available().unwrap_err().to_string().contains(&format!("{name}: the file is corrupt")));
        assert_eq!(add_ticket(&file, &issue_ticket(4, 100)).unwrap_err().get_code(), "tickets_unavailable");
        assert_eq!(fs::read(&path).unwrap(), bytes);
    }
}
