//! Executes a voter's payload. The resulting state must pass the audit of a snapshot.

#![no_main]

use huddle_fuzz::SAMPLE_GROUP;
use huddle_fuzz::ledger_support::{ALICE, restore_ledger};
use huddle_ledger::testing::Input;
use huddle_types::{Entries, Item, LogRecord, Payload, codec};

fn list_seeds() -> Vec<Vec<u8>> {
    let sender = SAMPLE_GROUP.get_account(ALICE);
    let own_payloads = SAMPLE_GROUP.log.iter().filter_map(LogRecord::as_entry).map(|entry| Payload {
        items: vec![Item::Own(Entries::new(sender.next_nonce, sender.spent_total, vec![entry.operation.clone()]))],
    });
    let executed_payloads = SAMPLE_GROUP.inputs.iter().filter_map(|input| match input {
        Input::Event(event) => Some(event.body().payload.clone()),
        Input::BlockEnd(_) => None,
    });
    own_payloads.chain(executed_payloads).map(|payload| codec::encode(&payload)).collect()
}

fn check_input(input: &[u8]) {
    let Ok(payload) = codec::decode::<Payload>(input) else { return };
    let mut group = SAMPLE_GROUP.clone();
    if !group.execute_event(group.sign_event(ALICE, payload.items)).is_empty() && !group.ledger.is_dissolved() {
        let snapshot = group.certify_checkpoint();
        assert_eq!(restore_ledger(&group, &snapshot).err(), None);
    }
}

huddle_fuzz::define_target!(list_seeds, check_input);
