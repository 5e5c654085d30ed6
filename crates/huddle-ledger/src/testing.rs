//! A group whose order is scripted instead of elected, for tests. Its methods panic on misuse.

use std::collections::BTreeSet;
use std::sync::Arc;

use huddle_types::{
    Account, AccountId, Admission, Amount, ArchivedAccount, BearerTicket, Certificate, Currency, DirectVerifier,
    Entries, Event, EventBody, EventId, EventRef, Frontier, Genesis, Hash, InclusionProof, InviteSecret, Item, Join,
    KeySeed, LogRecord, Operation, OrderingState, Payload, RecordBody, Rejection, Roster, SecretKey, SignedEntries,
    TimestampMs, Transfer, TransferDetails, Verifier, Voter, VoterId,
};

use crate::{BlockOutcome, Ledger, Receipt, Snapshot, Statement, merkle, select_chain};

/// The founder's account.
pub const FOUNDER: AccountId = AccountId(0);

/// Returns a deterministic seed.
pub fn derive_seed(label: &str, index: u64) -> KeySeed {
    KeySeed(Hash::compute("huddle/test-seed", &(label, index)).0)
}

/// Returns the key of `account`, which is the same in every test group.
pub fn derive_key(account: AccountId) -> SecretKey {
    derive_seed("account", account.0.into()).to_secret_key()
}

/// Returns the default genesis record of test group `index`.
pub fn create_genesis(index: u128) -> Genesis {
    Genesis::new(derive_key(FOUNDER).get_public_key(), index.to_le_bytes(), 1_800_000_000_000)
}

/// Returns ticket number `index`, issued by the founder in the default currency.
pub fn issue_ticket(index: u64, value: Amount) -> BearerTicket {
    BearerTicket::issue(Currency::default(), value, derive_seed("ticket", index), &derive_key(FOUNDER))
}

/// One call to the ledger.
#[derive(Debug, Clone)]
pub enum Input {
    /// [`Ledger::execute_event`].
    Event(Arc<Event>),
    /// [`Ledger::finish_block`].
    BlockEnd(OrderingState),
}

/// A ledger with all its inputs and outputs.
#[derive(Clone)]
pub struct TestGroup {
    /// The ledger under test.
    pub ledger: Ledger,
    /// Every call so far.
    pub inputs: Vec<Input>,
    /// The whole log.
    pub log: Vec<LogRecord>,
    /// Every checkpoint that started.
    pub snapshots: Vec<Snapshot>,
    /// The certificate of each of `snapshots`, except a pending one.
    pub certificates: Vec<Certificate>,
    /// The accounts that create no events in [`Self::run_block`].
    pub silent: BTreeSet<AccountId>,
    /// What each block adds to the block time.
    pub block_interval_ms: u64,
    /// The timestamp of the next event.
    pub time_ms: TimestampMs,
    sequences: Frontier,
}

impl TestGroup {
    /// Returns a group of the founder alone, with real signature checks.
    pub fn new(genesis: Genesis) -> Self {
        Self::with_verifier(genesis, Arc::new(DirectVerifier))
    }

    /// Returns a group of the founder alone.
    pub fn with_verifier(genesis: Genesis, verifier: Arc<dyn Verifier>) -> Self {
        Self {
            time_ms: genesis.created_ms,
            ledger: Ledger::from_genesis(genesis, verifier).unwrap(),
            inputs: Vec::new(),
            log: Vec::new(),
            snapshots: Vec::new(),
            certificates: Vec::new(),
            silent: BTreeSet::new(),
            block_interval_ms: 250,
            sequences: Frontier::new(),
        }
    }

    /// Returns a group in which accounts `0..voter_count` are voters.
    pub fn with_voters(genesis: Genesis, voter_count: usize) -> Self {
        let mut group = Self::new(genesis);
        for _ in 1..voter_count {
            let account = group.join_by_invite();
            group.resume_account(account);
        }
        group.run_until_idle();
        group
    }

    /// Returns the active account `id`.
    pub fn get_account(&self, id: AccountId) -> &Account {
        self.ledger.get_account(id).unwrap()
    }

    /// Returns the id that the next joiner gets.
    pub fn get_next_account(&self) -> AccountId {
        AccountId(self.ledger.state.account_count)
    }

    /// Signs the next event of the voter of `account`, without executing it.
    pub fn sign_event(&self, account: AccountId, items: Vec<Item>) -> Event {
        let voter = self.ledger.get_membership(account).voter.unwrap();
        let sequence = self.sequences.get(&voter).copied().unwrap_or(0);
        let self_parent = (sequence > 0).then_some(EventRef { id: EventId { voter, sequence }, hash: Hash::ZERO });
        let body = EventBody {
            id: EventId { voter, sequence: sequence + 1 },
            timestamp_ms: self.time_ms,
            coin: false,
            parents: self_parent.into_iter().collect(),
            payload: Payload { items },
        };
        Event::sign(self.ledger.group(), body, &derive_key(account))
    }

    /// Executes `event` and returns its records.
    pub fn execute_event(&mut self, event: Event) -> Vec<LogRecord> {
        let records = self.ledger.execute_event(&event);
        self.sequences.insert(event.id().voter, event.id().sequence);
        self.inputs.push(Input::Event(Arc::new(event)));
        self.log.extend(records.iter().cloned());
        records
    }

    /// Executes `item` in an event of the first voter that is not silent.
    pub fn carry_item(&mut self, item: Item) -> Vec<LogRecord> {
        self.execute_event(self.sign_event(self.get_live_voters()[0].account, vec![item]))
    }

    /// Signs `operations` as the next entries of `account`, which need not exist yet, for a voter to carry.
    pub fn sign_entries(&self, account: AccountId, operations: Vec<Operation>) -> Item {
        let entries = self.build_entries(account, operations);
        Item::Carried(Box::new(SignedEntries::sign(self.ledger.group(), entries, &derive_key(account))))
    }

    fn build_entries(&self, account: AccountId, operations: Vec<Operation>) -> Entries {
        let account = self.ledger.get_account(account);
        let (nonce, spent_total) = account.map_or((0, 0), |account| (account.next_nonce, account.spent_total));
        Entries::new(nonce, spent_total, operations)
    }

    /// Executes `operation` as the next entry of `account`: in its own event if it is a voter, otherwise carried.
    pub fn submit_operation(&mut self, account: AccountId, operation: Operation) -> Result<(), Rejection> {
        let records = if self.ledger.is_voter(account) {
            self.execute_event(self.sign_event(account, vec![Item::Own(self.build_entries(account, vec![operation]))]))
        } else {
            self.carry_item(self.sign_entries(account, vec![operation]))
        };
        records[0].as_entry().unwrap().rejection.map_or(Ok(()), Err)
    }

    /// Joins the next account with `admission`.
    pub fn join_with(&mut self, admission: Admission) -> Result<AccountId, Rejection> {
        let account = self.get_next_account();
        let result = self.ledger.check_join(&derive_key(account).get_public_key(), &admission);
        let join = Join { name: format!("member-{}", account.0).parse().unwrap(), admission };
        let records = self.carry_item(self.sign_entries(account, vec![Operation::Join(Box::new(join))]));
        assert_eq!(records.len(), usize::from(result.is_ok()), "check_join must predict execution");
        result.map(|()| account)
    }

    /// Returns an admission for the next account from invite number `invite_index` of `host`.
    pub fn create_admission(&self, host: AccountId, invite_index: u64) -> Admission {
        let group = self.ledger.group();
        let secret = InviteSecret::issue(group, host, &derive_key(host), derive_seed("invite", invite_index));
        Admission::from_invite(group, &derive_key(self.get_next_account()).get_public_key(), &secret)
    }

    /// Joins the next account with a new invite from the founder.
    pub fn join_by_invite(&mut self) -> AccountId {
        self.join_with(self.create_admission(FOUNDER, self.get_next_account().0.into())).unwrap()
    }

    /// Joins the next account with `bearer`.
    pub fn join_by_ticket(&mut self, bearer: &BearerTicket) -> Result<AccountId, Rejection> {
        let key = derive_key(self.get_next_account()).get_public_key();
        self.join_with(Admission::from_ticket(self.ledger.group(), &key, bearer))
    }

    /// Executes a `Resume` of `account`.
    pub fn resume_account(&mut self, account: AccountId) {
        // Consecutive tags give consecutive voter ids.
        let pending_count = self.ledger.get_pending_checkpoint().map_or(0, |pending| pending.change.added.len());
        let offset = (pending_count + self.ledger.state.planner.waiting.len()) as u32;
        let tag = VoterId(self.ledger.next_voter_id().0 + offset).get_tag();
        let salt = VoterId::write_tag([0; 8], if self.ledger.genesis().is_v5() { tag } else { 0 });
        self.submit_operation(account, self.ledger.prepare_resume(salt)).unwrap();
    }

    /// Has the founder, as the issuer, deposit `amount` to `payee`.
    pub fn deposit_amount(&mut self, payee: AccountId, amount: Amount) -> Result<(), Rejection> {
        let payee = derive_key(payee).get_public_key();
        self.submit_operation(FOUNDER, self.ledger.prepare_deposit(&derive_key(FOUNDER), payee, amount, []).unwrap())
    }

    /// Has `payer` draw `range` of `bearer` and pay `amount` to the founder.
    pub fn pay_from_ticket(
        &mut self,
        payer: AccountId,
        bearer: &BearerTicket,
        range: std::ops::Range<Amount>,
        amount: Amount,
    ) -> Result<(), Rejection> {
        let draw = Some(bearer.sign_draw(self.ledger.group(), &self.get_account(payer).key, range));
        let transfer = Transfer::new(FOUNDER, amount, TransferDetails { draw, ..Default::default() });
        self.submit_operation(payer, Operation::Transfer(transfer))
    }

    pub(crate) fn get_live_voters(&self) -> Vec<Voter> {
        self.ledger.roster().voters.iter().filter(|voter| !self.silent.contains(&voter.account)).copied().collect()
    }

    /// Orders one event of each voter that is not silent, with its checkpoint signature if due, and ends the block.
    pub fn run_block(&mut self) -> BlockOutcome {
        for voter in self.get_live_voters() {
            let items = self.ledger.sign_checkpoint(&derive_key(voter.account)).into_iter().collect();
            self.execute_event(self.sign_event(voter.account, items));
        }
        self.time_ms += self.block_interval_ms;
        let voters = self.ledger.roster().voters.iter();
        let frontier = voters.map(|voter| (voter.id, self.sequences.get(&voter.id).copied().unwrap_or(0))).collect();
        let ordering = OrderingState { frontier, block_time_ms: self.time_ms, ..Default::default() };
        self.inputs.push(Input::BlockEnd(ordering.clone()));
        let outcome = self.ledger.finish_block(ordering);
        self.log.extend(outcome.records.iter().cloned());
        if let Some(extended) = &outcome.extended_certificate {
            *self.certificates.last_mut().unwrap() = extended.clone();
        }
        self.certificates.extend(outcome.certificate.clone());
        self.snapshots.extend(outcome.snapshot.clone());
        outcome
    }

    /// Runs blocks until [`Ledger::needs_blocks`] is false, and returns their number.
    pub fn run_until_idle(&mut self) -> u64 {
        let start_height = self.ledger.height();
        while self.ledger.needs_blocks() {
            assert!(self.ledger.height() < start_height + 10_000, "the ledger never becomes idle");
            self.run_block();
        }
        self.ledger.height() - start_height
    }

    /// Certifies a checkpoint that covers the whole log so far, and returns its snapshot.
    pub fn certify_checkpoint(&mut self) -> Snapshot {
        self.carry_item(Item::RequestCheckpoint);
        self.run_until_idle();
        self.snapshots.last().unwrap().clone()
    }

    /// Returns a chain from `trusted` to the latest certificate.
    pub fn select_chain(&self, trusted: &Roster) -> Vec<Certificate> {
        let epoch_ends: Vec<_> = self.certificates.iter().filter(|each| each.checkpoint.ends_epoch()).collect();
        let get_certificate = |epoch| epoch_ends.get(epoch as usize).copied().cloned();
        select_chain(trusted, self.certificates.last().unwrap(), get_certificate).unwrap()
    }

    /// Returns the content of every [`RecordBody::Archived`] record.
    pub fn list_archived_accounts(&self) -> Vec<ArchivedAccount> {
        let bodies = self.log.iter().map(|record| &record.body);
        bodies
            .filter_map(|body| if let RecordBody::Archived(each) = body { Some((**each).clone()) } else { None })
            .collect()
    }

    fn export_checkpoint(&self) -> Statement {
        let genesis = self.ledger.genesis().clone();
        let chain = self.select_chain(&genesis.get_initial_roster());
        let snapshot = &self.snapshots[self.certificates.len() - 1];
        Statement::new(genesis, chain, &snapshot.bytes, &self.list_archived_accounts()).unwrap()
    }

    /// Returns the statement at the latest certificate. Scripted events elect nothing, so it lists the later records
    /// without proof, as a file of version 1 does.
    pub fn export_statement(&self) -> Statement {
        let mut statement = self.export_checkpoint();
        let log_length = self.certificates.last().unwrap().checkpoint.log_length;
        statement.uncertified_records = self.log[log_length as usize..].to_vec();
        statement
    }

    /// Returns the proof for `position` in the first `length` records, if they include it.
    pub fn build_proof(&self, position: u64, length: u64) -> Option<InclusionProof> {
        let leaves: Vec<_> = self.log[..length as usize].iter().map(merkle::hash_record).collect();
        merkle::build_proof_from_leaves(position, &leaves)
    }

    /// Lists the transfers that a device would export, with their proofs in the whole log.
    pub fn list_founder_transfers(&self) -> Vec<crate::FounderTransfer> {
        let (mut selector, mut records) = (crate::TransferSelector::new(&self.ledger), self.log.iter().enumerate());
        while let Some((index, record)) = records.next_back().filter(|_| !selector.is_complete()) {
            selector.add_record(index as u64, record.clone());
        }
        self.prove_transfers(selector.into_records())
    }

    pub(crate) fn prove_transfers(
        &self,
        records: impl IntoIterator<Item = (u64, LogRecord)>,
    ) -> Vec<crate::FounderTransfer> {
        let build_transfer = |(position, record)| {
            let proof = self.build_proof(position, self.log.len() as u64).unwrap();
            crate::FounderTransfer { position, record, proof }
        };
        records.into_iter().map(build_transfer).collect()
    }

    /// Returns the receipt for `position`, which the latest certificate must cover.
    pub fn export_receipt(&self, position: u64) -> Receipt {
        let proof = self.build_proof(position, self.certificates.last().unwrap().checkpoint.log_length).unwrap();
        let proven_record = (position, self.log[position as usize].clone(), proof);
        Receipt::from_checkpoint(self.export_checkpoint(), proven_record).unwrap()
    }
}

impl Ledger {
    /// Formats every field that execution reads, so that two ledgers with equal results continue equally.
    pub fn format_state(&self) -> String {
        // Without `..`, so that a new field must be listed.
        let Self {
            genesis,
            group,
            verifier: _,
            roster,
            state,
            sales,
            schedule,
            pending,
            completed: _,
            has_late_signatures: _,
            mismatched_signers,
            silence_reports,
            block_times,
            revival_parts,
            new_records,
            elapsed_s,
        } = self;
        let block = (silence_reports, block_times, revival_parts, new_records, elapsed_s);
        format!("{:#?}", (genesis, group, roster, state, sales, schedule, pending, mismatched_signers, block))
    }

    /// Replays `tail` as the verification of a statement does.
    pub fn replay_tail(&mut self, tail: &crate::Tail) {
        tail.replay(self, &DirectVerifier, crate::tail::REPLAY_TIMEOUT).unwrap();
    }
}
