use std::collections::BTreeMap;

use huddle_store::{Direction, MemoryDisk, Store, Table};
use proptest::prelude::*;

const TABLE: Table<u32, u64> = Table::new("test");

#[derive(Debug, Clone)]
enum Step {
    Put(u32, u64),
    Delete(u32),
    Read(u32, u32),
    Commit,
    Reopen,
}

fn generate_step() -> impl Strategy<Value = Step> {
    let key = || 250..262u32;
    prop_oneof![
        4 => (key(), any::<u64>()).prop_map(|(key, value)| Step::Put(key, value)),
        2 => key().prop_map(Step::Delete),
        3 => (key(), key()).prop_map(|(start, end)| Step::Read(start, end)),
        2 => Just(Step::Commit),
        1 => Just(Step::Reopen),
    ]
}

proptest! {
    #[test]
    fn table_matches_a_map_that_loses_uncommitted_writes(steps in prop::collection::vec(generate_step(), 0..60)) {
        let disk = MemoryDisk::new();
        let mut store = Store::open_memory(&disk)?;
        let (mut current, mut committed) = (BTreeMap::new(), BTreeMap::new());
        for step in steps {
            match step {
                Step::Put(key, value) => {
                    store.put_row(&TABLE, &key, &value);
                    current.insert(key, value);
                }
                Step::Delete(key) => {
                    store.delete_row(&TABLE, &key);
                    current.remove(&key);
                }
                Step::Read(start, end) => {
                    prop_assert_eq!(store.get_row(&TABLE, &start)?, current.get(&start).copied());
                    let mut expected: Vec<_> = current.clone().into_iter().collect();
                    expected.retain(|(key, _)| (start..end).contains(key));
                    prop_assert_eq!(&store.read_rows(&TABLE, start..end, Direction::Ascending, 99)?, &expected);
                    expected.reverse();
                    expected.truncate(3);
                    prop_assert_eq!(store.read_rows(&TABLE, start..end, Direction::Descending, 3)?, expected);
                }
                Step::Commit => {
                    store.commit()?;
                    committed = current.clone();
                }
                Step::Reopen => {
                    disk.cut_power();
                    store = Store::open_memory(&disk)?;
                    current = committed.clone();
                }
            }
        }
    }
}

#[test]
fn labels_resolve_in_both_directions_despite_hash_collisions() {
    let mut store = Store::open_memory(&MemoryDisk::new()).unwrap();
    // About 100 pairs of these 40,000 labels share all 23 indexed bits.
    let list_labels = || (0..40_000).map(|position| (position, format!("id-{position}"), position % 2 == 0));
    for (position, label, _) in list_labels().filter(|(.., is_stored)| *is_stored) {
        store.put_label(position, &label).unwrap();
    }
    store.commit().unwrap();
    for (position, label, is_stored) in list_labels() {
        assert_eq!(store.find_labeled_position(&label).unwrap(), is_stored.then_some(position));
        assert_eq!(store.get_label(position).unwrap(), is_stored.then_some(label));
    }
}
