//! The entries that take an account into or out of the roster, or end the group.

use huddle_types::{
    Account, AccountId, AccountStatus, Fingerprint, ForkProof, Operation, RecordBody, Rejection, RosterChange, VoterId,
};

use crate::Ledger;
use crate::execution::ensure;

const MAX_WAITING_ACCOUNTS: usize = 256;

/// An account's relation to the roster.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Membership {
    /// Its id in the current roster.
    pub voter: Option<VoterId>,
    /// Whether an applied `Resume` will give it a new voter id, so that it needs to submit no other.
    pub is_resuming: bool,
    /// Whether an applied `Suspend` or the pending checkpoint will retire its voter id.
    pub is_retiring: bool,
}

impl Ledger {
    /// Returns the relation of `account` to the roster.
    pub fn get_membership(&self, account: AccountId) -> Membership {
        let voter = self.roster.voters.iter().find(|voter| voter.account == account).map(|voter| voter.id);
        let no_change = RosterChange::default();
        let change = self.get_pending_checkpoint().map_or(&no_change, |checkpoint| &checkpoint.change);
        let planner = &self.state.planner;
        Membership {
            voter,
            is_resuming: planner.waiting.contains(&account)
                || change.added.iter().any(|added| added.account == account),
            is_retiring: planner.suspending.contains(&account)
                || voter.is_some_and(|id| change.removed.contains_key(&id)),
        }
    }

    /// Returns whether `account` has given notice of sleep, and no checkpoint has removed its voter since.
    pub fn has_sleep_notice(&self, account: AccountId) -> bool {
        self.state.planner.suspending.contains(&account)
    }

    /// Returns whether the rate limit admits a `Resume` of `account` in the current block.
    pub fn is_resume_allowed(&self, account: AccountId) -> bool {
        self.state.planner.is_resume_allowed(account)
    }

    pub(crate) fn is_voter(&self, account: AccountId) -> bool {
        self.get_membership(account).voter.is_some()
    }

    pub(crate) fn check_resume(&self, account: AccountId, checkpoint: &Fingerprint) -> Result<(), Rejection> {
        ensure(!self.is_customer(account), Rejection::NotHost)?;
        let is_recent =
            self.state.recent_checkpoints.contains(checkpoint) || *checkpoint == self.get_latest_fingerprint();
        ensure(is_recent, Rejection::StaleResume)?;
        ensure(self.is_resume_allowed(account), Rejection::ResumeRateExceeded)?;
        ensure(self.state.planner.waiting.len() < MAX_WAITING_ACCOUNTS, Rejection::GroupFull)
    }

    pub(crate) fn suspend_account(&mut self, account: AccountId) {
        self.state.planner.cancel_addition(account);
        let membership = self.get_membership(account);
        if membership.voter.is_some() || membership.is_resuming {
            self.state.planner.suspending.insert(account);
        }
    }

    pub(crate) fn close_account(&mut self, account: AccountId) {
        self.set_closed_status(account, AccountStatus::Left);
        self.append_record(RecordBody::Left { account, balance: self.state.accounts[&account].balance });
        if self.is_host(account) {
            self.retire_host(account);
            self.replace_last_host();
        }
    }

    pub(crate) fn can_expel(&self, proof: &ForkProof) -> bool {
        proof.group == self.group
            && self.find_account(&proof.key).is_some_and(|account| !account.is_expelled())
            && proof.verify(&*self.verifier)
    }

    pub(crate) fn expel_account(&mut self, proof: &ForkProof) {
        let Some(account) = self.find_account_id(&proof.key) else { return };
        let proof = Box::new(proof.clone());
        self.set_closed_status(account, AccountStatus::Expelled(proof.clone()));
        self.remove_former_host(account);
        let was_host = self.state.hosts.remove(&account).is_some();
        self.append_record(RecordBody::Expelled { account, proof });
        if was_host {
            self.replace_last_host();
        }
    }

    fn set_closed_status(&mut self, account: AccountId, status: AccountStatus) {
        self.state.get_account_mut(account).status = status;
        self.state.planner.cancel_addition(account);
        self.drop_v2_requests(account);
    }

    /// Returns whether `account` can cast and keep a vote to dissolve. From version 4 on a suspended member can, because a
    /// restart or an outage suspends it.
    pub(crate) fn can_vote_to_dissolve(&self, account: AccountId) -> bool {
        let is_member = self.get_account(account).is_some_and(Account::is_open) && !self.is_customer(account);
        self.is_voter(account) || self.genesis.is_v4() && is_member
    }

    /// Records that `account` has submitted `operation`, if that may be a request to dissolve the group and has not ended
    /// it. A `Void` does not show its request. Customers' are omitted, because they would grow the state.
    pub(crate) fn record_dissolve_request(&mut self, account: AccountId, operation: &Operation) {
        let is_request = match operation {
            Operation::Void { .. } => !self.is_customer(account),
            _ => matches!(operation, Operation::Dissolve | Operation::VoteToDissolve),
        };
        if is_request && self.genesis.is_v5() && !self.state.is_dissolved {
            self.state.v5_extension.dissolve_requesters.insert(account);
        }
    }

    /// Returns whether the log has a `Dissolve`, a `VoteToDissolve` or a member's `Void` of `account` that did not end it.
    pub fn may_have_dissolve_request(&self, account: AccountId) -> bool {
        self.state.v5_extension.dissolve_requesters.contains(&account)
    }

    pub(crate) fn count_dissolve_vote(&mut self, account: AccountId) {
        self.state.dissolve_votes.insert(account);
        if self.has_dissolve_quorum() {
            self.dissolve_group();
        }
    }

    /// Returns whether the vote of `account` to dissolve the group counts, which it does only in the roster.
    pub fn has_dissolve_vote(&self, account: AccountId) -> bool {
        self.state.dissolve_votes.contains(&account) && self.is_voter(account)
    }

    pub(crate) fn has_dissolve_quorum(&self) -> bool {
        self.state.dissolve_votes.iter().filter(|&&account| self.is_voter(account)).count() >= self.roster.get_quorum()
    }

    pub(crate) fn dissolve_group(&mut self) {
        self.state.is_dissolved = true;
        self.state.held_sales.clear();
        self.append_record(RecordBody::Dissolved);
    }
}
