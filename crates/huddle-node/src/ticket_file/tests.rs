use huddle_ledger::testing::{TestGroup, create_genesis};
use huddle_types::{Currency, KeySeed, SecretKey};

use super::*;

const GROUP: GroupId = GroupId([3; 32]);

fn create_issuer() -> SecretKey {
    SecretKey::from_seed([2; 32])
}

fn issue_ticket(seed: u8, value: Amount) -> HeldTicket {
    HeldTicket::new(BearerTicket::issue(Currency::default(), value, KeySeed([seed; 32]), &create_issuer()))
}

fn open_file(directory: &tempfile::TempDir) -> TicketFile {
    TicketFile::open(directory.path(), directory.path().join("tickets.counter"))
}

/// Closes `file`, replaces its content with `bytes`, and opens it again.
fn restore_file(file: TicketFile, bytes: &[u8]) -> TicketFile {
    file.close();
    std::fs::write(&file.path, bytes).unwrap();
    TicketFile::open(file.path.parent().unwrap(), file.counter_path)
}

fn add_ticket(file: &TicketFile, held: &HeldTicket) -> huddle_engine::Result<()> {
    file.update_tickets(&mut |tickets| tickets.push(held.clone()))
}

/// Records that the first ticket has signed `0..signed_end` for [`GROUP`], and got `returned` back.
fn set_usage(file: &TicketFile, signed_end: Amount, returned: Amount) -> huddle_engine::Result<()> {
    let bytes = codec::encode(&(signed_end, BTreeMap::from([(GROUP, (vec![(0u64, signed_end)], returned))])));
    file.update_tickets(&mut |tickets| tickets[0].usage = codec::decode(&bytes).unwrap())
}

fn list_remaining(file: &TicketFile) -> Vec<Amount> {
    file.list_tickets().iter().map(HeldTicket::get_remaining_value).collect()
}

#[test]
fn file_of_version_1_keeps_its_signed_offsets() {
    let bearer = BearerTicket::issue(Currency::default(), 5000, KeySeed([1; 32]), &SecretKey::from_seed([2; 32]));
    let released: Vec<ReleasedTicket> = vec![(bearer.clone(), Some((GroupId([3; 32]), 700)), 1250), (bearer, None, 0)];
    let mut bytes = codec::encode(&(1u8, &released, compute_checksum(&released)));
    let remaining: Vec<_> = decode_tickets(&bytes).unwrap().iter().map(HeldTicket::get_remaining_value).collect();
    assert_eq!(remaining, [3750, 5000]);
    bytes[9] ^= 1;
    assert!(decode_tickets(&bytes).is_err());
}

#[test]
fn every_backup_has_the_true_remaining_value() {
    let directory = tempfile::tempdir().unwrap();
    let (mut file, mut backups) = (open_file(&directory), Vec::new());
    add_ticket(&file, &issue_ticket(1, 5000)).unwrap();
    // A purchase, its refund, a draw, its release and a smaller purchase.
    for (signed_end, returned) in [(3000, 0), (3000, 3000), (7000, 3000), (3000, 3000), (3500, 3000)] {
        backups.push(std::fs::read(&file.path).unwrap());
        set_usage(&file, signed_end, returned).unwrap();
        let latest = std::fs::read(&file.path).unwrap();
        for backup in backups.iter().chain([&latest]) {
            file = restore_file(file, backup);
            assert_eq!(list_remaining(&file), [5000 + returned - signed_end]);
        }
    }
    file = restore_file(file, &encode_checked::<HeldTicket>(VERSION, &[]));
    add_ticket(&file, &issue_ticket(1, 5000)).unwrap();
    assert_eq!(list_remaining(&file), [4500]);
}

#[test]
fn counter_of_version_2_advances_an_older_file_and_yields_to_a_newer_one() {
    for (counted_end, expected) in [(2000u64, 3000), (500, 4000)] {
        let (directory, mut held) = (tempfile::tempdir().unwrap(), issue_ticket(1, 5000));
        held.record_range(GROUP, 0..1000);
        let file = open_file(&directory);
        std::fs::write(&file.counter_path, encode_checked(2, &[(held.bearer.ticket.key, counted_end)])).unwrap();
        assert_eq!(list_remaining(&restore_file(file, &encode_checked(VERSION, &[held]))), [expected]);
    }
}

#[test]
fn failed_write_of_either_file_costs_no_value() {
    for name in ["tickets.tmp", "tickets.counter.tmp"] {
        let directory = tempfile::tempdir().unwrap();
        let file = open_file(&directory);
        add_ticket(&file, &issue_ticket(1, 5000)).unwrap();
        std::fs::create_dir(directory.path().join(name)).unwrap();
        assert_eq!(set_usage(&file, 3000, 0).unwrap_err().get_code(), "storage_failed");
        file.close();
        assert_eq!(list_remaining(&open_file(&directory)), [5000], "{name}");
    }
}

#[test]
fn second_copy_with_the_same_counter_has_no_tickets_while_the_first_is_open() {
    let (directory, copy_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let file = open_file(&directory);
    add_ticket(&file, &issue_ticket(1, 5000)).unwrap();
    std::fs::copy(&file.path, copy_directory.path().join(FILE_NAME)).unwrap();
    let open_copy = || TicketFile::open(copy_directory.path(), file.counter_path.clone());
    assert_eq!(set_usage(&open_copy(), 4000, 0).unwrap_err().get_code(), "tickets_unavailable");
    set_usage(&file, 4000, 0).unwrap();
    file.close();
    assert_eq!(set_usage(&file, 5000, 0).unwrap_err().get_code(), "tickets_unavailable");
    assert_eq!(list_remaining(&open_copy()), [1000]);
}

#[test]
fn replaced_ticket_has_no_value_in_either_order_and_after_a_restore() {
    let (replaced, mut replacement) = (issue_ticket(1, 4000), issue_ticket(4, 2500));
    replacement.revocation = Some(TicketRevocation::sign(replaced.bearer.ticket.key, &create_issuer()));
    for (tickets, expected) in [([&replaced, &replacement], [0, 2500]), ([&replacement, &replaced], [2500, 0])] {
        let directory = tempfile::tempdir().unwrap();
        let file = open_file(&directory);
        tickets.iter().for_each(|held| add_ticket(&file, held).unwrap());
        assert_eq!(list_remaining(&file), expected);
        assert_eq!(list_remaining(&restore_file(file, &encode_checked(VERSION, &[&replaced]))), [0]);
    }
}

#[test]
fn only_an_order_with_the_signature_of_its_issuer_blocks_a_ticket() {
    let (directory, held) = (tempfile::tempdir().unwrap(), issue_ticket(1, 5000));
    let (file, ticket) = (open_file(&directory), &held.bearer.ticket);
    add_ticket(&file, &held).unwrap();
    let foreign = TicketRevocation::sign(ticket.key, &SecretKey::from_seed([9; 32]));
    file.block_tickets([TicketRevocation { issuer: ticket.issuer, ..foreign.clone() }, foreign].iter()).unwrap();
    assert_eq!(list_remaining(&file), [5000]);
    file.block_tickets([TicketRevocation::sign(ticket.key, &create_issuer())].iter()).unwrap();
    assert_eq!(list_remaining(&file), [0]);
}

#[test]
fn ticket_of_version_1_is_unconfirmed_until_the_upgrade_is_confirmed_once() {
    let directory = tempfile::tempdir().unwrap();
    let backup = encode_checked::<ReleasedTicket>(1, &[(issue_ticket(1, 5000).bearer, None, 0)]);
    restore_file(open_file(&directory), &backup).close();
    let file = open_file(&directory);
    assert!(file.list_tickets()[0].is_unconfirmed);
    file.confirm_upgrade().unwrap();
    set_usage(&file, 2000, 0).unwrap();
    let file = restore_file(file, &backup);
    assert_eq!((file.list_tickets()[0].is_unconfirmed, list_remaining(&file)), (false, vec![3000]));
}

#[test]
fn damaged_file_makes_only_the_tickets_unavailable_and_is_kept() {
    for name in [FILE_NAME, "tickets.counter"] {
        let directory = tempfile::tempdir().unwrap();
        let (file, path) = (open_file(&directory), directory.path().join(name));
        add_ticket(&file, &issue_ticket(1, 5000)).unwrap();
        file.close();
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[20] ^= 1;
        std::fs::write(&path, &bytes).unwrap();
        let file = open_file(&directory);
        assert!(file.check_available().unwrap_err().to_string().contains(&format!("{name}: the file is corrupt")));
        assert_eq!(add_ticket(&file, &issue_ticket(4, 100)).unwrap_err().get_code(), "tickets_unavailable");
        assert_eq!(std::fs::read(&path).unwrap(), bytes);
    }
}

/// Returns two statement files of one group, the older first.
fn export_statements() -> [String; 2] {
    let mut group = TestGroup::new(create_genesis(0));
    [(); 2].map(|()| {
        group.join_by_invite();
        group.certify_checkpoint();
        Proof::Statement(Box::new(group.export_statement())).to_json()
    })
}

#[test]
fn latest_evidence_outlasts_a_missing_stale_or_corrupt_copy_in_either_directory() {
    let [stale, latest] = export_statements();
    for replacement in [None, Some(stale.as_bytes()), Some(&[0xff][..])] {
        let directory = tempfile::tempdir().unwrap();
        let mut file = open_file(&directory);
        file.save_evidence(&GROUP, &latest).unwrap();
        // Each iteration after the first depends on the copy that the previous one repaired.
        for evidence_directory in file.get_evidence_directories().iter().rev().cycle().take(3) {
            file.close();
            let path = build_evidence_path(evidence_directory, &GROUP);
            replacement.map_or_else(|| std::fs::remove_file(&path), |bytes| std::fs::write(&path, bytes)).unwrap();
            file = open_file(&directory);
            assert_eq!(file.list_evidence().unwrap(), BTreeMap::from([(GROUP, latest.clone())]));
        }
    }
}
