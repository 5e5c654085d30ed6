use huddle_ledger::merkle::{self, Accumulator};
use huddle_ledger::testing::{FOUNDER, TestGroup};
use huddle_store::Direction::{Ascending, Descending};
use huddle_store::testing::{Replica, certify_state, create_group, pay_accounts};
use huddle_store::{LogPageQuery, LogSlice, MemoryDisk, SliceQuery, Store};
use huddle_types::{AccountId, Hash, LogRecord, Position};
use proptest::prelude::*;

const OWN: AccountId = AccountId(3);

/// Appends `count` transfers, of which every 97th pays [`OWN`].
fn append_transfers(group: &mut TestGroup, count: u32) {
    pay_accounts(group, 0, (1..=count).map(|index| if index % 97 == 0 { OWN.0 } else { 1 + index % 2 }));
}

fn list_records(group: &TestGroup) -> Vec<(Position, LogRecord)> {
    (0..).zip(group.log.iter().cloned()).collect()
}

fn list_own_records(group: &TestGroup) -> Vec<(Position, LogRecord)> {
    list_records(group).into_iter().filter(|(_, record)| record.get_involved_accounts().contains(&OWN)).collect()
}

fn assert_history_is_proven(store: &Store, group: &TestGroup) {
    let history = store.read_history(0, Ascending, usize::MAX).unwrap();
    assert_eq!(history, list_own_records(group));
    let (length, root) = (group.ledger.log().length(), group.ledger.log().compute_root());
    for (position, record) in history {
        let proof = store.build_inclusion_proof(position, length).unwrap().unwrap();
        assert!(merkle::verify_proof(&proof, merkle::hash_record(&record), position, length, &root));
    }
}

/// Returns a server with the whole log, and a client that alternately executed and missed `counts` transfers.
fn create_gaps(counts: &[(u32, u32)]) -> (TestGroup, Store, Store) {
    let mut group = create_group(4);
    let (mut server, mut client) = (Replica::new(&group, FOUNDER), Replica::new(&group, OWN));
    for &(executed_count, missed_count) in counts {
        append_transfers(&mut group, executed_count);
        client.follow_group(&group);
        append_transfers(&mut group, missed_count);
        let certified = certify_state(&mut group);
        client.install_checkpoint(&group, &certified);
    }
    append_transfers(&mut group, 100);
    client.follow_group(&group);
    server.follow_group(&group);
    (group, server.store, client.store)
}

fn fill_gaps(server: &Store, client: &mut Store, filter: Option<(AccountId, u64)>) {
    for mut range in client.get_log_gaps().to_vec() {
        while !range.is_empty() {
            let query = SliceQuery { range: range.clone(), filter };
            let slice = server.read_slice(&query).unwrap().unwrap();
            range.start = slice.end;
            assert!(client.insert_slice(&query, slice).unwrap());
        }
    }
}

#[test]
fn reads_match_the_log_after_a_restart_and_replay() {
    let (mut group, disk) = (create_group(4), MemoryDisk::new());
    for count in [700, 1, 333] {
        group.certify_checkpoint();
        append_transfers(&mut group, count);
    }
    let open_and_follow = || {
        let mut replica = Replica::open(&group, OWN, Store::open_memory(&disk).unwrap());
        replica.follow_group(&group);
        replica.store.commit().unwrap();
        replica.store
    };
    open_and_follow();
    let store = open_and_follow();

    assert_history_is_proven(&store, &group);
    let (records, own_records) = (list_records(&group), list_own_records(&group));
    for cursor in (0..records.len() as u64 + 2).chain([u64::MAX]) {
        let select_above = |records: &[(Position, LogRecord)], limit| -> Vec<_> {
            records.iter().filter(|(position, _)| *position >= cursor).take(limit).cloned().collect()
        };
        let select_below = |records: &[(Position, LogRecord)], limit| -> Vec<_> {
            records.iter().rev().filter(|(position, _)| *position < cursor).take(limit).cloned().collect()
        };
        assert_eq!(store.read_log(cursor, Ascending, 70).unwrap(), select_above(&records, 70));
        assert_eq!(store.read_log(cursor, Descending, 70).unwrap(), select_below(&records, 70));
        assert_eq!(store.read_history(cursor, Ascending, 2).unwrap(), select_above(&own_records, 2));
        assert_eq!(store.read_history(cursor, Descending, 2).unwrap(), select_below(&own_records, 2));
        let prefix = group.log.get(..cursor as usize);
        let expected =
            prefix.map(|prefix| prefix.iter().map(merkle::hash_record).collect::<Accumulator>().compute_root());
        assert_eq!(store.compute_log_root(cursor).unwrap(), expected);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn own_records_then_backfill_restore_the_log(counts in prop::collection::vec((0..200u32, 97..2500u32), 1..4)) {
        let (group, server, mut client) = create_gaps(&counts);
        let gap_start = client.get_log_gaps()[0].start;
        prop_assert_eq!(client.get_history_length(), gap_start);
        prop_assert!(client.read_history(gap_start, Ascending, 1)?.is_empty());
        prop_assert_eq!(client.read_log(0, Ascending, usize::MAX)?.len() as u64, gap_start);

        fill_gaps(&server, &mut client, Some((OWN, 5)));
        prop_assert_eq!(client.get_log_gaps().len(), counts.len());
        assert_history_is_proven(&client, &group);

        fill_gaps(&server, &mut client, None);
        prop_assert!(client.get_log_gaps().is_empty());
        prop_assert_eq!(client.get_missing_history_count(), Some(0));
        prop_assert!(client.read_log(0, Ascending, usize::MAX)? == list_records(&group));
        assert_history_is_proven(&client, &group);
    }

    #[test]
    fn pages_in_any_order_restore_the_log(starts in prop::collection::vec((0..4000u64, 1..700u64), 0..6)) {
        let (group, server, mut client) = create_gaps(&[(50, 2500), (150, 1300)]);
        let tree_length = client.get_log_length();
        let mut ranges = starts.into_iter().map(|(start, length)| start..tree_length.min(start + length));
        while let Some(range) = ranges.next().or(client.get_log_gaps().last().cloned()) {
            let query = LogPageQuery { range, tree_length };
            prop_assert!(client.insert_page(&query, server.read_page(&query)?.unwrap())?);
        }
        prop_assert!(client.read_log(0, Ascending, usize::MAX)? == list_records(&group));
        assert_history_is_proven(&client, &group);
    }

    #[test]
    fn arbitrary_query_is_answered_or_declined(start in 0..700u64, end in prop_oneof![0..700u64, any::<u64>()]) {
        let (_, server, client) = create_gaps(&[(150, 300)]);
        let query = SliceQuery { range: start..end, filter: None };
        let slice = server.read_slice(&query)?;
        prop_assert_eq!(slice.is_some(), start < end && end <= server.get_log_length());
        if let Some(partial) = client.read_slice(&query)? {
            prop_assert!(slice.unwrap().records.starts_with(&partial.records));
        }
    }
}

#[test]
fn altered_slices_are_refused() {
    let (_, server, mut client) = create_gaps(&[(10, 3000)]);
    client.commit().unwrap();
    let alterations: [fn(&mut LogSlice); 10] = [
        |slice| slice.peaks[0] = Hash::ZERO,
        |slice| slice.records[1].1.elapsed_s += 1,
        |slice| slice.records[0].0 += 1,
        |slice| slice.records[1].0 = u64::MAX,
        |slice| drop(slice.records.pop()),
        |slice| slice.hashes[0] = Hash::ZERO,
        |slice| slice.hashes.push(Hash::ZERO),
        |slice| slice.hashes.clear(),
        |slice| slice.end = 0,
        |slice| slice.end = u64::MAX,
    ];
    for filter in [None, Some((OWN, 9))] {
        let query = SliceQuery { range: client.get_log_gaps()[0].clone(), filter };
        for alter_slice in alterations {
            let mut slice = server.read_slice(&query).unwrap().unwrap();
            alter_slice(&mut slice);
            assert_eq!(client.insert_slice(&query, slice), Ok(false));
        }
    }
    assert!(!client.has_uncommitted_writes() && client.take_rewritten_prefix().is_none());
}

#[test]
fn altered_pages_are_refused() {
    let (_, server, mut client) = create_gaps(&[(10, 3000)]);
    client.commit().unwrap();
    let alterations: [fn(&mut LogSlice); 6] = [
        |page| page.peaks[0] = Hash::ZERO,
        |page| page.peaks.push(Hash::ZERO),
        |page| page.peaks.clear(),
        |page| page.records[1].1.elapsed_s += 1,
        |page| page.hashes[0] = Hash::ZERO,
        |page| page.end = 0,
    ];
    let query = LogPageQuery { range: 1001..1500, tree_length: client.get_log_length() };
    for alter_page in alterations {
        let mut page = server.read_page(&query).unwrap().unwrap();
        alter_page(&mut page);
        assert_eq!(client.insert_page(&query, page), Ok(false));
    }
    let sparse_query = SliceQuery { range: 1001..query.tree_length, filter: Some((OWN, 2)) };
    let slice = server.read_slice(&sparse_query).unwrap().unwrap();
    assert_eq!(client.insert_page(&query, slice), Ok(false));
    assert!(!client.has_uncommitted_writes());
}

#[test]
fn adjacent_gaps_at_the_start_of_the_log_need_no_link() {
    let mut group = create_group(4);
    let mut client = Replica::new(&group, OWN);
    for _ in 0..3 {
        append_transfers(&mut group, 50);
        let certified = certify_state(&mut group);
        client.install_checkpoint(&group, &certified);
    }
    let gaps = client.store.get_log_gaps();
    assert_eq!((gaps.len(), gaps[0].start), (3, 0));
    assert_eq!(client.store.find_unlinked_gap(), Ok(None));
}

#[test]
fn history_without_proofs_gets_each_proof_on_demand() {
    let (group, server, mut client) = create_gaps(&[(200, 900), (100, 700)]);
    for gap in client.get_log_gaps().to_vec() {
        client.insert_history_page(server.read_history_page(OWN, gap).unwrap().unwrap()).unwrap();
    }
    assert_eq!(client.get_history_length(), client.get_log_length());
    assert_eq!(client.find_unlinked_gap(), Ok(Some(client.get_log_gaps()[0].clone())));
    for (position, _) in list_own_records(&group) {
        while let Some((range, selected)) = client.find_proof_query(position).unwrap() {
            let slice = server.read_record_slice(range.clone(), selected).unwrap().unwrap();
            let filter = (selected > range.start).then_some((OWN, 1));
            assert!(client.insert_slice(&SliceQuery { range, filter }, slice).unwrap());
        }
    }
    assert_eq!(client.find_unlinked_gap(), Ok(None));
    assert_history_is_proven(&client, &group);
}

#[test]
fn history_stays_incomplete_when_a_server_omits_own_records() {
    let (group, server, mut client) = create_gaps(&[(10, 300)]);
    let range = client.get_log_gaps()[0].clone();
    let empty = server.read_slice(&SliceQuery { range: range.clone(), filter: Some((AccountId(77), 9)) }).unwrap();
    assert_eq!(
        client.insert_slice(&SliceQuery { range: range.clone(), filter: Some((OWN, 3)) }, empty.unwrap()),
        Ok(true)
    );
    assert_eq!((client.get_history_length(), client.get_missing_history_count()), (range.start, Some(3)));
    fill_gaps(&server, &mut client, Some((OWN, 3)));
    assert_history_is_proven(&client, &group);
}

#[test]
fn discarding_foreign_records_shrinks_the_file_and_retains_own_proofs() {
    let (mut group, disk) = (create_group(4), MemoryDisk::new());
    for _ in 0..40 {
        pay_accounts(&mut group, 0, std::iter::repeat_n(1, 2500).chain([OWN.0]));
    }
    pay_accounts(&mut group, 0, [OWN.0, 1].repeat(100));
    group.certify_checkpoint();
    let mut replica = Replica::open(&group, OWN, Store::open_memory(&disk).unwrap());
    replica.follow_group(&group);
    replica.store.commit().unwrap();
    let size_before = disk.get_size_bytes();
    replica.store.discard_foreign_records().unwrap();
    replica.store.discard_foreign_records().unwrap();
    assert!(disk.get_size_bytes() < size_before / 3, "{} of {size_before} bytes remain", disk.get_size_bytes());

    let store = Store::open_memory(&disk).unwrap();
    assert_eq!(store.get_record(1000), Ok(None));
    assert_history_is_proven(&store, &group);
    assert!(store.read_chain(&group.ledger.genesis().get_initial_roster()).unwrap().is_some());
}
