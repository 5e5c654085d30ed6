//! A ledger and a store that follow a [`TestGroup`], and helpers that script such a group.

use std::ops::Range;
use std::sync::Arc;

use huddle_ledger::Ledger;
use huddle_ledger::testing::{Input, TestGroup, create_genesis, derive_key};
use huddle_types::{
    AccountId, DirectVerifier, Entries, Event, EventBody, EventId, EventRef, Genesis, GroupId, Item, MAX_AMOUNT,
    Operation, Payload, Transfer, TransferDetails, VoterId,
};

use crate::{CertifiedState, CheckpointState, MemoryDisk, Store};

/// One member's ledger and store.
pub struct Replica {
    /// The member's ledger.
    pub ledger: Ledger,
    /// The store under test.
    pub store: Store,
    /// The index in [`TestGroup::inputs`] of the next input.
    pub next_input: usize,
}

impl Replica {
    /// Returns the replica of `account` at the genesis of `group`, on a new disk.
    pub fn new(group: &TestGroup, account: AccountId) -> Self {
        Self::open(group, account, Store::open_memory(&MemoryDisk::new()).unwrap())
    }

    /// Returns the replica of `account` at the certified checkpoint of `store`, or else at the genesis of `group`.
    pub fn open(group: &TestGroup, account: AccountId, mut store: Store) -> Self {
        let genesis = group.ledger.genesis().clone();
        if let Some(certified) = store.get_certified_state() {
            let mut ledger = restore_ledger(&genesis, certified);
            ledger.attach_sales_index(store.get_certified_sales().clone()).unwrap();
            return Self { next_input: find_input_index(group, &ledger), ledger, store };
        }
        store.initialize(genesis.clone(), derive_key(account).get_public_key());
        Self { ledger: Ledger::from_genesis(genesis, Arc::new(DirectVerifier)).unwrap(), store, next_input: 0 }
    }

    /// Executes and saves the remaining inputs of `group`, without committing.
    pub fn follow_group(&mut self, group: &TestGroup) {
        group.inputs[self.next_input..].iter().for_each(|input| self.execute_input(input));
    }

    /// Executes and saves `input`, which is the next one of its group.
    pub fn execute_input(&mut self, input: &Input) {
        match input {
            Input::Event(event) => {
                self.store.append_event(event);
                let records = self.ledger.execute_event(event);
                self.store.append_records(&self.ledger, &records).unwrap();
            }
            Input::BlockEnd(ordering) => {
                let outcome = self.ledger.finish_block(ordering.clone());
                self.store.save_block(&self.ledger, &outcome, Vec::new).unwrap();
            }
        }
        self.next_input += 1;
    }

    /// Skips ahead to `certified`, which is a checkpoint of `group`.
    pub fn install_checkpoint(&mut self, group: &TestGroup, certified: &CertifiedState) {
        self.install_ledger(group, restore_ledger(group.ledger.genesis(), certified), certified);
    }

    /// Like [`Self::install_checkpoint`], with the `ledger` of `certified`.
    pub fn install_ledger(&mut self, group: &TestGroup, ledger: Ledger, certified: &CertifiedState) {
        self.ledger = ledger;
        self.next_input = find_input_index(group, &self.ledger);
        self.store.install_checkpoint(&self.ledger, certified).unwrap();
    }
}

/// Restores the ledger of `certified`.
pub fn restore_ledger(genesis: &Genesis, certified: &CertifiedState) -> Ledger {
    let checkpoint = &certified.certificate.checkpoint;
    Ledger::from_snapshot(genesis.clone(), checkpoint, &certified.state.snapshot, Arc::new(DirectVerifier)).unwrap()
}

fn find_input_index(group: &TestGroup, ledger: &Ledger) -> usize {
    let mut block_ends = group.inputs.iter().enumerate().filter(|(_, input)| matches!(input, Input::BlockEnd(_)));
    block_ends.nth(ledger.height() as usize - 1).unwrap().0 + 1
}

/// Returns a group of `voter_count` voters with unlimited credit.
pub fn create_group(voter_count: usize) -> TestGroup {
    TestGroup::with_voters(Genesis { credit_limit: MAX_AMOUNT, ..create_genesis(0) }, voter_count)
}

/// Certifies a checkpoint that covers the whole log of `group`.
pub fn certify_state(group: &mut TestGroup) -> CertifiedState {
    let state = Arc::new(CheckpointState { snapshot: group.certify_checkpoint().bytes, anchors: Vec::new() });
    CertifiedState { certificate: group.certificates.last().unwrap().clone(), state }
}

/// Has the voter of account `payer` pay each of `payees`.
pub fn pay_accounts(group: &mut TestGroup, payer: u32, payees: impl IntoIterator<Item = u32>) {
    let create_transfer = |payee| Transfer::new(AccountId(payee), 1000 + u64::from(payee), TransferDetails::default());
    let operations: Vec<Operation> = payees.into_iter().map(create_transfer).map(Operation::Transfer).collect();
    for batch in operations.chunks(Payload::MAX_ENTRIES) {
        let account = group.get_account(AccountId(payer));
        let entries = Entries::new(account.next_nonce, account.spent_total, batch.to_vec());
        group.execute_event(group.sign_event(AccountId(payer), vec![Item::Own(entries)]));
    }
}

/// Replaces the voter of each of `accounts` with a new member, in two epochs each.
pub fn replace_voters(group: &mut TestGroup, accounts: Range<u32>) {
    for account in accounts {
        let joiner = group.join_by_invite();
        group.resume_account(joiner);
        group.run_until_idle();
        group.submit_operation(AccountId(account), Operation::Suspend).unwrap();
        group.run_until_idle();
    }
}

/// Returns an endless sequence of events by voters that take turns. Each cites the latest event of half the voters.
pub fn generate_events(group: GroupId, voter_count: u32) -> impl Iterator<Item = Event> {
    let key = derive_key(AccountId(0));
    let mut latest: Vec<Option<EventRef>> = vec![None; voter_count as usize];
    (0u32..).map(move |index| {
        let id = EventId { voter: VoterId(index % voter_count), sequence: index / voter_count + 1 };
        let is_cited = |parent: &EventRef| parent.id.voter.0 % 2 == id.voter.0 % 2;
        let parents = latest.iter().flatten().copied().filter(is_cited).collect();
        let timestamp_ms = 1_800_000_000_000 + u64::from(index);
        let event =
            Event::sign(&group, EventBody { id, timestamp_ms, coin: true, parents, payload: Payload::default() }, &key);
        latest[id.voter.0 as usize] = Some(event.to_ref());
        event
    })
}
