//! Decodes a compressed state, and executes on a snapshot that a captured roster could have certified.

#![no_main]

use std::sync::Arc;

use huddle_catchup::wire::Dictionary;
use huddle_fuzz::SAMPLE_GROUP;
use huddle_fuzz::ledger_support::AcceptingVerifier;
use huddle_ledger::testing::Input;
use huddle_ledger::{Ledger, Snapshot};
use huddle_types::{Checkpoint, codec};

fn list_seeds() -> Vec<Vec<u8>> {
    let encode_snapshot = |Snapshot { checkpoint, bytes }: &Snapshot| {
        [
            [codec::encode(checkpoint), bytes.clone()].concat(),
            codec::encode(&Dictionary::default().compress_state(checkpoint, bytes)),
        ]
    };
    SAMPLE_GROUP.snapshots.iter().flat_map(encode_snapshot).collect()
}

fn check_input(mut input: &[u8]) {
    codec::decode(input).ok().and_then(|state| Dictionary::default().decompress_state(&state));
    let Ok(mut checkpoint) = codec::decode_prefix::<Checkpoint>(&mut input) else { return };
    checkpoint.snapshot_hash = Snapshot::compute_hash(input);
    let genesis = SAMPLE_GROUP.ledger.genesis().clone();
    let Ok(mut ledger) = Ledger::from_snapshot(genesis, &checkpoint, input, Arc::new(AcceptingVerifier)) else {
        return;
    };
    for input in &SAMPLE_GROUP.inputs {
        match input {
            Input::Event(event) => drop(ledger.execute_event(event)),
            Input::BlockEnd(ordering) => drop(ledger.finish_block(ordering.clone())),
        }
    }
    assert_eq!(ledger.iter_accounts().map(|account| account.get_net_transfers()).sum::<i128>(), 0);
}

huddle_fuzz::define_target!(list_seeds, check_input);
