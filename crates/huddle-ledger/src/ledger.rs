//! The ledger's construction and read-only queries.

use std::collections::BTreeSet;
use std::sync::Arc;

use huddle_types::{
    Account, AccountId, AccountStatus, Amount, Certificate, Fingerprint, ForkProof, Genesis, GroupId, Height,
    InvalidGenesis, LogRecord, Name, OrderingState, PublicKey, Roster, Verifier, VoterId,
};

use crate::SalesIndex;
use crate::archive::RevivalParts;
use crate::block::CheckpointSchedule;
use crate::clock::BlockTimes;
use crate::merkle::Accumulator;
use crate::state::State;

/// One group's deterministic state.
///
/// For each block, call [`Self::execute_event`] on its events in order and then [`Self::finish_block`]. Run the next
/// block's election with [`Self::roster`] and [`Self::next_voter_id`].
#[derive(Clone)]
pub struct Ledger {
    pub(crate) genesis: Genesis,
    pub(crate) group: GroupId,
    pub(crate) verifier: Arc<dyn Verifier>,
    pub(crate) roster: Roster,
    pub(crate) state: State,
    /// `state` holds only its head, so that a snapshot does not grow with the customers.
    pub(crate) sales: SalesIndex,
    /// Returns to its default whenever a checkpoint starts, so snapshots omit it.
    pub(crate) schedule: CheckpointSchedule,
    /// The checkpoint that awaits a quorum, with the signatures ordered so far.
    pub(crate) pending: Option<Certificate>,
    /// The last certificate that this instance completed, which collects late signatures. It affects no state.
    pub(crate) completed: Option<Certificate>,
    pub(crate) has_late_signatures: bool,
    /// The voters that have signed a checkpoint other than this ledger's since its last certificate.
    pub(crate) mismatched_signers: BTreeSet<VoterId>,
    /// The silence reports of the current block, as pairs of the reported voter and the reporter.
    pub(crate) silence_reports: BTreeSet<(VoterId, VoterId)>,
    pub(crate) block_times: BlockTimes,
    /// Emptied whenever a checkpoint starts, so snapshots omit it.
    pub(crate) revival_parts: RevivalParts,
    /// The records of the current call.
    pub(crate) new_records: Vec<LogRecord>,
    /// The time of the current call's records.
    pub(crate) elapsed_s: u32,
}

impl Ledger {
    /// Returns the state before the first block: the founder is account 0, voter 0 and the only host.
    pub fn from_genesis(genesis: Genesis, verifier: Arc<dyn Verifier>) -> Result<Self, InvalidGenesis> {
        genesis.check_limits()?;
        let group = genesis.compute_group_id();
        let roster = genesis.get_initial_roster();
        let founder = roster.voters[0];
        let mut state = State {
            accounts: [(founder.account, Account::new(founder.account, founder.key, Name::default()))].into(),
            account_count: 1,
            hosts: [(founder.account, founder.key)].into(),
            recent_checkpoints: [Fingerprint::compute(&group, &group.0)].into(),
            ..State::default()
        };
        state.planner.next_voter_id = VoterId(founder.id.0 + 1);
        let founder_name = genesis.founder_name.clone();
        let mut ledger = Self::from_state(genesis, roster, state, verifier);
        ledger.set_account_name(founder.account, &founder_name);
        Ok(ledger)
    }

    pub(crate) fn from_state(genesis: Genesis, roster: Roster, state: State, verifier: Arc<dyn Verifier>) -> Self {
        Self {
            group: genesis.compute_group_id(),
            genesis,
            verifier,
            roster,
            state,
            sales: SalesIndex::default(),
            schedule: CheckpointSchedule::default(),
            pending: None,
            completed: None,
            has_late_signatures: false,
            mismatched_signers: BTreeSet::new(),
            silence_reports: BTreeSet::new(),
            block_times: BlockTimes::default(),
            revival_parts: RevivalParts::new(),
            new_records: Vec::new(),
            elapsed_s: 0,
        }
    }

    /// The group's parameters.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The group's id.
    pub fn group(&self) -> &GroupId {
        &self.group
    }

    /// The voters of the current block.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The lowest voter id that no roster has held yet.
    pub fn next_voter_id(&self) -> VoterId {
        self.state.planner.next_voter_id
    }

    /// Returns whether a voter id of an earlier roster is no longer in the roster.
    pub fn has_removed_voter(&self) -> bool {
        match self.genesis.is_v5() {
            true => self.state.v5_extension.has_removed_voter,
            // Older groups assign consecutive ids.
            false => self.roster.voters.len() < self.next_voter_id().0 as usize,
        }
    }

    /// The argument of the last [`Self::finish_block`], or the default at genesis.
    pub fn ordering(&self) -> &OrderingState {
        &self.state.ordering
    }

    /// The number of finished blocks.
    pub fn height(&self) -> Height {
        self.state.height
    }

    /// The log's length, peaks and root.
    pub fn log(&self) -> &Accumulator {
        &self.state.log
    }

    /// Returns whether a `Dissolve` ended the order. Every entry still pending then is never applied.
    pub fn is_dissolved(&self) -> bool {
        self.state.is_dissolved
    }

    /// Returns the active accounts by increasing id. Archived accounts are only in the log.
    pub fn iter_accounts(&self) -> impl Iterator<Item = &Account> {
        self.state.accounts.values()
    }

    /// Returns the number of accounts, active or archived. Their ids are the numbers below it.
    pub fn get_account_count(&self) -> u32 {
        self.state.account_count
    }

    /// Returns the account `id` if it is active.
    pub fn get_account(&self, id: AccountId) -> Option<&Account> {
        self.state.accounts.get(&id)
    }

    /// Returns the active account of `key`.
    pub fn find_account(&self, key: &PublicKey) -> Option<&Account> {
        self.iter_accounts().find(|account| account.key == *key)
    }

    /// Returns the id of the active or archived account of `key`.
    pub fn find_account_id(&self, key: &PublicKey) -> Option<AccountId> {
        let active = self.find_account(key).map(|account| account.id);
        active.or_else(|| self.state.archive.find_account_id(self.compute_fingerprint(key)))
    }

    /// Returns whether account `id` is archived. Its last log record then holds the content of
    /// [`huddle_types::Item::Revive`], which must execute before it can pay or be paid.
    pub fn is_archived(&self, id: AccountId) -> bool {
        id.0 < self.state.account_count && !self.state.accounts.contains_key(&id)
    }

    /// Returns whether account `id` may invite, appoint hosts and dissolve the group.
    pub fn is_host(&self, id: AccountId) -> bool {
        self.state.hosts.contains_key(&id)
    }

    /// Returns whether the active account `id` pays without a vote: a ticket opened it, and it is not a host.
    pub fn is_customer(&self, id: AccountId) -> bool {
        self.get_account(id).is_some_and(|account| account.extension.is_customer) && !self.is_host(id)
    }

    /// Returns whether the group refuses the ticket with this `key`.
    pub fn is_ticket_blocked(&self, key: &PublicKey) -> bool {
        self.state.blocked_tickets.contains(&self.compute_fingerprint(key))
    }

    /// Returns the final balance of `account` plus the credit limit. Pending transfers are the caller's to subtract.
    pub fn get_available_funds(&self, account: &Account) -> Amount {
        self.genesis.credit_limit.saturating_add_signed(account.balance)
    }

    /// Returns each active account that was expelled, with its proof.
    pub fn iter_fork_proofs(&self) -> impl Iterator<Item = (AccountId, &ForkProof)> {
        self.iter_accounts().filter_map(|account| match &account.status {
            AccountStatus::Expelled(proof) => Some((account.id, &**proof)),
            _ => None,
        })
    }

    /// Returns [`Self::compute_fingerprint`] of each blocked ticket's key.
    pub fn get_blocked_tickets(&self) -> &BTreeSet<Fingerprint> {
        &self.state.blocked_tickets
    }

    /// Returns the short hash by which the state names `key`.
    pub fn compute_fingerprint(&self, key: &PublicKey) -> Fingerprint {
        Fingerprint::compute(&self.group, &key.0)
    }
}
