//! Guards the rules of group versions 2, 3 and 4, with which archives and statements replay their events.
//!
//! `released/histories.bin.gz` holds ledger inputs, and the results that release 0.4.1 computed for them. Never regenerate it
//! with a later build. `released/record.patch` has the generator and its commands.

use std::io::Read;
use std::sync::Arc;

use flate2::read::GzDecoder;
use huddle_ledger::{Ledger, Snapshot};
use huddle_types::{
    AccountId, DirectVerifier, Event, EventBody, Genesis, Hash, OrderingState, SecretKey, Signature, codec,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub enum StoredInput {
    /// An event, and the account whose key signs it. Signing is deterministic, and signatures do not compress.
    Event(EventBody, AccountId),
    SignedEvent(EventBody, Signature),
    BlockEnd(OrderingState),
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayResult {
    log_length: u64,
    log_root: Option<Hash>,
    /// The first bytes of the snapshot hash of each checkpoint.
    snapshot_hashes: Vec<[u8; 8]>,
    /// Covers each checkpoint and certificate, the block in which it appeared, and whether its snapshot passes the audit.
    outcome_hash: Option<Hash>,
}

#[derive(Serialize, Deserialize)]
pub struct History {
    pub name: String,
    pub genesis: Genesis,
    pub inputs: Vec<StoredInput>,
    pub expected: ReplayResult,
}

/// Returns the key that `account` had in the tests of release 0.4.1.
fn derive_released_key(account: AccountId) -> SecretKey {
    SecretKey::from_seed(Hash::compute("huddle/test-seed", &("account", u64::from(account.0))).0)
}

pub fn replay_inputs(genesis: &Genesis, inputs: &[StoredInput]) -> ReplayResult {
    let mut ledger = Ledger::from_genesis(genesis.clone(), Arc::new(DirectVerifier)).unwrap();
    let (group, mut result) = (*ledger.group(), ReplayResult::default());
    for input in inputs.iter().cloned() {
        match input {
            StoredInput::Event(body, account) => {
                ledger.execute_event(&Event::sign(&group, body, &derive_released_key(account)));
            }
            StoredInput::SignedEvent(body, signature) => {
                ledger.execute_event(&Event::from_trusted_parts(&group, body, signature));
            }
            StoredInput::BlockEnd(ordering) => {
                let outcome = ledger.finish_block(ordering);
                let is_restorable = outcome.snapshot.as_ref().map(|Snapshot { checkpoint, bytes }| {
                    Ledger::from_snapshot(genesis.clone(), checkpoint, bytes, Arc::new(DirectVerifier)).is_ok()
                });
                let checkpoint = outcome.snapshot.map(|snapshot| snapshot.checkpoint);
                result.snapshot_hashes.extend(checkpoint.iter().map(|each| each.snapshot_hash.truncate::<8>()));
                let certificates = [outcome.certificate, outcome.extended_certificate];
                let fields = (result.outcome_hash, checkpoint, is_restorable, certificates);
                result.outcome_hash = Some(Hash::compute("huddle/test-outcome", &fields));
            }
        }
    }
    ReplayResult { log_length: ledger.log().length(), log_root: Some(ledger.log().compute_root()), ..result }
}

#[test]
fn histories_of_older_groups_replay_as_in_release_0_4_1() {
    let mut bytes = Vec::new();
    GzDecoder::new(&include_bytes!("../released/histories.bin.gz")[..]).read_to_end(&mut bytes).unwrap();
    let histories: Vec<History> = codec::decode(&bytes).unwrap();
    let is_changed = |history: &&History| replay_inputs(&history.genesis, &history.inputs) != history.expected;
    let changed_names = Vec::from_iter(histories.iter().filter(is_changed).map(|history| &history.name));
    assert!(changed_names.is_empty(), "gate the changed rule on Genesis::is_v5(); it alters {changed_names:#?}");
    assert_eq!(histories.len(), 327);
}
