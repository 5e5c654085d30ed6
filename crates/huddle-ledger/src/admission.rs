//! Who may open an account: hosts, invites and tickets.

use huddle_types::{
    Account, AccountId, AccountStatus, Admission, Credential, EntryTag, InviteGrant, Join, MAX_VOTERS, Operation,
    PublicKey, Rejection,
};

use crate::Ledger;
use crate::execution::ensure;

pub(crate) const MAX_ACTIVE_ACCOUNTS: usize = 1024;
const MAX_ACCOUNTS: u32 = 65_536;
pub(crate) const MAX_HOSTS: usize = MAX_VOTERS;

impl Ledger {
    /// Returns the result of a `Join` by `key`. A refused newcomer has no account and therefore gets no log record, so
    /// it learns the reason by calling this on its own copy of the ledger.
    pub fn check_join(&self, key: &PublicKey, admission: &Admission) -> Result<(), Rejection> {
        ensure(!self.state.is_dissolved, Rejection::Dissolved)?;
        if let Some(id) = self.find_account_id(key) {
            // The key was admitted once, so returning consumes no second credential.
            return match self.state.get_account(id)?.status {
                AccountStatus::Left => Ok(()),
                AccountStatus::Open => Err(Rejection::AlreadyMember),
                AccountStatus::Expelled(_) => Err(Rejection::SenderClosed),
            };
        }
        let (credential_result, rejection) = match &admission.credential {
            Credential::Invite(grant) => (self.check_unused_invite(grant), Rejection::InvalidInvite),
            Credential::Ticket(ticket) => (self.check_unused_ticket(ticket), Rejection::InvalidTicket),
        };
        credential_result?;
        ensure(admission.verify_binding(&self.group, key, &*self.verifier), rejection)?;
        ensure(self.has_account_capacity(), Rejection::GroupFull)
    }

    fn has_account_capacity(&self) -> bool {
        self.state.accounts.len() < MAX_ACTIVE_ACCOUNTS && self.state.account_count < MAX_ACCOUNTS
    }

    /// Returns whether an authentic credential with this `key` would open an account.
    pub fn can_admit_credential(&self, key: &PublicKey) -> bool {
        self.has_account_capacity() && !self.is_credential_used(key) && !self.is_ticket_blocked(key)
    }

    fn check_unused_invite(&self, grant: &InviteGrant) -> Result<(), Rejection> {
        ensure(!self.is_credential_used(&grant.key), Rejection::InviteUsed)?;
        let host_key = self.state.hosts.get(&grant.host);
        ensure(host_key.is_some_and(|key| grant.verify(&self.group, key, &*self.verifier)), Rejection::InvalidInvite)
    }

    pub(crate) fn is_credential_used(&self, key: &PublicKey) -> bool {
        let fingerprint = self.compute_fingerprint(key);
        self.iter_accounts().any(|account| account.credentials.contains(&fingerprint))
            || self.state.archive.contains_credential(fingerprint)
    }

    /// Opens the account of a `join` that passed `check_join`, and logs it as the account's entry 0.
    pub(crate) fn open_account(&mut self, key: PublicKey, join: &Join) -> AccountId {
        let id = AccountId(self.state.account_count);
        let mut account = Account::new(id, key, join.name.clone());
        account.credentials.push(self.compute_fingerprint(join.admission.credential.get_key()));
        account.extension.is_customer = self.genesis.admits_as_customer(&join.admission.credential);
        self.state.account_count += 1;
        self.state.accounts.insert(id, account);
        if self.is_staff_credential(&join.admission.credential) && self.state.hosts.len() < MAX_HOSTS {
            self.appoint_host(id);
        }
        self.append_entry(id, EntryTag::NONE, Operation::Join(Box::new(join.clone())), None);
        id
    }

    pub(crate) fn reopen_account(&mut self, id: AccountId, join: &Join) {
        let account = self.state.get_account_mut(id);
        account.status = AccountStatus::Open;
        if !join.name.as_str().is_empty() {
            account.name = join.name.clone();
        }
    }

    pub(crate) fn check_appointment(&self, sender: AccountId, host: AccountId) -> Result<(), Rejection> {
        ensure(self.is_host(sender), Rejection::NotHost)?;
        self.state.get_open_recipient(host)?;
        ensure(self.is_host(host) || self.state.hosts.len() < MAX_HOSTS, Rejection::LimitReached)
    }

    pub(crate) fn appoint_host(&mut self, host: AccountId) {
        self.state.hosts.insert(host, self.state.accounts[&host].key);
    }
}
