use huddle_ledger::testing::{FOUNDER, Input, derive_key};
use huddle_store::testing::{Replica, create_group, generate_events, pay_accounts, replace_voters};
use huddle_store::{MemoryDisk, Store};
use huddle_types::{Event, EventBody, EventId, EventRef, Hash, Payload, VoterId};
use proptest::prelude::*;

fn read_events(store: &Store) -> Vec<Event> {
    store.read_journal().unwrap().map(|event| Event::clone(&event.unwrap())).collect()
}

#[test]
fn committed_events_survive_restarts_in_order() {
    let (group, disk) = (create_group(1), MemoryDisk::new());
    let mut events = generate_events(*group.ledger.group(), 80);
    let mut expected = Vec::new();
    for event_count in [1, 2500, 0, 300] {
        let mut store = Replica::open(&group, FOUNDER, Store::open_memory(&disk).unwrap()).store;
        for event in events.by_ref().take(event_count) {
            store.append_event(&event);
            expected.push(event);
        }
        assert!(read_events(&store) == expected);
        store.commit().unwrap();
        store.append_event(&events.next().unwrap());
        disk.cut_power();
    }
    assert!(disk.get_written_bytes() < 250 * expected.len() as u64, "parents must not be stored as whole hashes");
}

/// Each commit extends the last row, which is in the write-ahead log, in redb, or partly in each.
#[test]
fn power_loss_or_a_full_disk_at_any_operation_retains_the_acknowledged_events() {
    let group = create_group(1);
    let events = Vec::from_iter(generate_events(*group.ledger.group(), 80).take(7 * 70));
    for is_power_loss in [false, true] {
        for operation_count in 0.. {
            let disk = MemoryDisk::new();
            let mut store = Replica::open(&group, FOUNDER, Store::open_memory(&disk).unwrap()).store;
            store.commit().unwrap();
            if is_power_loss {
                disk.schedule_power_loss(operation_count)
            } else {
                disk.schedule_failure(operation_count)
            }
            let (mut acknowledged_count, mut has_failed) = (0, false);
            for (index, chunk) in events.chunks(7).enumerate() {
                chunk.iter().for_each(|event| store.append_event(event));
                match store.commit() {
                    Ok(()) => acknowledged_count = 7 * (index + 1),
                    Err(_) => has_failed = true,
                }
            }
            disk.cancel_failure();
            disk.cut_power();
            let actual = read_events(&Store::open_memory(&disk).unwrap());
            assert!(actual == events[..acknowledged_count], "operation {operation_count}");
            if !has_failed && operation_count > 3 * 70 {
                break;
            }
        }
    }
}

#[test]
fn journal_holds_exactly_the_events_after_the_certified_checkpoint() {
    let (mut group, disk) = (create_group(6), MemoryDisk::new());
    let mut sizes = Vec::new();
    for account in 1..13 {
        let mut replica = Replica::open(&group, FOUNDER, Store::open_memory(&disk).unwrap());
        (0..400).for_each(|_| drop(group.run_block()));
        replace_voters(&mut group, account..account + 1);
        group.certify_checkpoint();
        pay_accounts(&mut group, 0, [1]);
        replica.follow_group(&group);
        replica.store.commit().unwrap();
        sizes.push(disk.get_size_bytes());

        let reopened = Replica::open(&group, FOUNDER, Store::open_memory(&disk).unwrap());
        let to_event = |input: &Input| if let Input::Event(event) = input { Some(Event::clone(event)) } else { None };
        let expected: Vec<Event> = group.inputs[reopened.next_input..].iter().filter_map(to_event).collect();
        assert_eq!(expected.len(), 7);
        assert_eq!(read_events(&reopened.store), expected);
    }
    assert!(sizes[11] < 2 * sizes[2], "pruned segments must free their pages: {sizes:?}");
}

proptest! {
    #[test]
    fn arbitrary_references_round_trip(
        parent_lists in prop::collection::vec(prop::collection::btree_map(0..700u32, (0..20u32, 0..2u8), 0..100), 0..40),
        voter_divisor in 1..40u32,
    ) {
        let group = create_group(1);
        let mut store = Replica::new(&group, FOUNDER).store;
        let create_id = |voter, sequence| EventId { voter: VoterId(voter / voter_divisor), sequence };
        let mut expected = Vec::new();
        for (index, parents) in (0..).zip(parent_lists) {
            let mut parents: Vec<_> = parents
                .into_iter()
                .map(|(voter, (sequence, byte))| EventRef { id: create_id(voter, sequence), hash: Hash([byte; 32]) })
                .collect();
            parents.dedup_by_key(|parent| parent.id.voter);
            let (id, payload) = (create_id(17 * index, index), Payload::default());
            let body = EventBody { id, timestamp_ms: 0, coin: false, parents, payload };
            expected.push(Event::sign(group.ledger.group(), body, &derive_key(FOUNDER)));
        }
        expected.iter().for_each(|event| store.append_event(event));
        prop_assert!(read_events(&store) == expected);
    }
}
