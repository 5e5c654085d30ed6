//! Who may open an account: hosts, invites and tickets.

use huddle_types::{
    Account, AccountId, AccountStatus, Admission, Credential, EntryTag, InviteGrant, Join, MAX_VOTERS, Name, Operation,
    PaymentSource, PublicKey, Rejection,
};

use crate::Ledger;
use crate::execution::ensure;

pub(crate) const MAX_ACTIVE_ACCOUNTS: usize = 1024;
const MAX_ACCOUNTS: u32 = 65_536;
pub(crate) const MAX_HOSTS: usize = MAX_VOTERS;
/// An account with this many credentials can rejoin only with an invite that it has used before.
const MAX_CREDENTIALS_FOR_INVITE: usize = 128;

impl Ledger {
    /// Returns the result of a `Join` by `key`. A refused newcomer has no account and therefore gets no log record, so
    /// it learns the reason by calling this on its own copy of the ledger.
    pub fn check_join(&self, key: &PublicKey, admission: &Admission) -> Result<(), Rejection> {
        ensure(!self.state.is_dissolved, Rejection::Dissolved)?;
        if let Some(id) = self.find_account_id(key) {
            return self.check_rejoin(self.state.get_account(id)?, admission);
        }
        let (credential_result, rejection) = match &admission.credential {
            Credential::Invite(grant) => (self.check_unused_invite(grant), Rejection::InvalidInvite),
            Credential::Ticket(ticket) => (self.check_unused_ticket(ticket), Rejection::InvalidTicket),
        };
        credential_result?;
        ensure(admission.verify_binding(&self.group, key, &*self.verifier), rejection)?;
        ensure(self.has_account_capacity(), Rejection::GroupFull)
    }

    /// Returns whether `credential` gives the existing `account` a vote or the host role, which it lacks.
    fn is_promotion(&self, account: &Account, credential: &Credential) -> bool {
        self.genesis.is_v4()
            && matches!(credential, Credential::Invite(_))
            && (self.is_customer(account.id) || !account.is_open() && self.grants_host_role(account.id, credential))
    }

    /// A former host regains its role with any invite.
    fn grants_host_role(&self, id: AccountId, credential: &Credential) -> bool {
        self.is_staff_credential(credential)
            || matches!(credential, Credential::Invite(_)) && self.find_host_key(id).is_some()
    }

    /// The key of `account` was admitted once, so only a promotion needs a valid `admission`.
    fn check_rejoin(&self, account: &Account, admission: &Admission) -> Result<(), Rejection> {
        ensure(!account.is_expelled(), Rejection::SenderClosed)?;
        match &admission.credential {
            Credential::Invite(grant) if self.is_promotion(account, &admission.credential) => {
                let is_own_invite = account.credentials.contains(&self.compute_fingerprint(&grant.key));
                if is_own_invite { self.check_invite(grant) } else { self.check_unused_invite(grant) }?;
                ensure(
                    is_own_invite || account.credentials.len() < MAX_CREDENTIALS_FOR_INVITE,
                    Rejection::LimitReached,
                )?;
                ensure(admission.verify_binding(&self.group, &account.key, &*self.verifier), Rejection::InvalidInvite)
            }
            _ => ensure(!account.is_open(), Rejection::AlreadyMember),
        }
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
        self.check_invite(grant)
    }

    fn check_invite(&self, grant: &InviteGrant) -> Result<(), Rejection> {
        let host_key = self.find_host_key(grant.host);
        ensure(host_key.is_some_and(|key| grant.verify(&self.group, key, &*self.verifier)), Rejection::InvalidInvite)
    }

    pub(crate) fn is_credential_used(&self, key: &PublicKey) -> bool {
        self.is_account_credential(key) || self.is_source_applied(&PaymentSource::Ticket(*key))
    }

    /// Returns whether an active or archived account has used the invite or ticket with this `key`.
    pub(crate) fn is_account_credential(&self, key: &PublicKey) -> bool {
        let fingerprint = self.compute_fingerprint(key);
        self.iter_accounts().any(|account| account.credentials.contains(&fingerprint))
            || self.state.archive.contains_credential(fingerprint)
    }

    /// Opens the account of a `join` that passed `check_join`, and logs it as the account's entry 0.
    pub(crate) fn open_account(&mut self, key: PublicKey, join: &Join) -> AccountId {
        let id = AccountId(self.state.account_count);
        self.state.account_count += 1;
        self.state.accounts.insert(id, Account::new(id, key, Name::default()));
        self.set_account_name(id, &join.name);
        self.consume_credential(id, join.admission.credential.get_key());
        self.assign_role(id, &join.admission.credential);
        self.append_entry(id, EntryTag::NONE, Operation::Join(Box::new(join.clone())), None);
        id
    }

    pub(crate) fn reopen_account(&mut self, id: AccountId, join: &Join) {
        let credential = &join.admission.credential;
        if self.is_promotion(&self.state.accounts[&id], credential) {
            self.consume_credential(id, credential.get_key());
        }
        // A leaver's vote counts until the roster removes it, which a quick return prevents.
        if self.genesis.is_v5() && !self.state.accounts[&id].is_open() {
            self.state.dissolve_votes.remove(&id);
        }
        self.state.get_account_mut(id).status = AccountStatus::Open;
        if !join.name.as_str().is_empty() {
            self.set_account_name(id, &join.name);
        }
        if self.genesis.is_v4() {
            self.assign_role(id, credential);
        }
    }

    fn consume_credential(&mut self, id: AccountId, key: &PublicKey) {
        let fingerprint = self.compute_fingerprint(key);
        let credentials = &mut self.state.get_account_mut(id).credentials;
        if !credentials.contains(&fingerprint) {
            credentials.push(fingerprint);
        }
    }

    fn assign_role(&mut self, id: AccountId, credential: &Credential) {
        let is_customer = self.genesis.admits_as_customer(credential);
        if !is_customer {
            self.record_customer_promotion(id);
        }
        self.state.get_account_mut(id).extension.is_customer = is_customer;
        if self.grants_host_role(id, credential) && self.state.hosts.len() < MAX_HOSTS {
            self.appoint_host(id);
        }
    }

    pub(crate) fn check_appointment(&self, sender: AccountId, host: AccountId) -> Result<(), Rejection> {
        ensure(self.is_host(sender), Rejection::NotHost)?;
        self.state.get_open_recipient(host)?;
        ensure(self.is_host(host) || self.state.hosts.len() < MAX_HOSTS, Rejection::LimitReached)
    }

    /// The state does not record a customer's `Void`, which may hide a request to dissolve the group.
    fn record_customer_promotion(&mut self, id: AccountId) {
        if self.genesis.is_v5() && self.is_customer(id) {
            self.state.v5_extension.dissolve_requesters.insert(id);
        }
    }

    pub(crate) fn appoint_host(&mut self, host: AccountId) {
        self.record_customer_promotion(host);
        self.remove_former_host(host);
        self.state.hosts.insert(host, self.state.accounts[&host].key);
    }
}
