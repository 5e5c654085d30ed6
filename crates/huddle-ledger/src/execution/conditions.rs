//! Checks what the signer of an entry assumed about names and members.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{
    Account, AccountId, Condition, MemberDigest, Name, NameFingerprint, PublicKey, Rejection, compute_name_fingerprints,
};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::execution::ensure;

/// The number of accounts, active or archived, whose name has each fingerprint.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NameCounts(BTreeMap<NameFingerprint, u32>);

impl NameCounts {
    /// Records that an account named `old_name` is now named `new_name`. A new account's old name is empty.
    fn replace_name(&mut self, old_name: &Name, new_name: &Name) {
        for fingerprint in compute_name_fingerprints(old_name.as_str()) {
            if let Some(count @ 2..) = self.0.remove(&fingerprint) {
                self.0.insert(fingerprint, count - 1);
            }
        }
        for fingerprint in compute_name_fingerprints(new_name.as_str()) {
            let count = self.0.entry(fingerprint).or_default();
            *count = count.saturating_add(1);
        }
    }

    fn is_unique(&self, fingerprint: &NameFingerprint) -> bool {
        self.0.get(fingerprint) == Some(&1)
    }
}

impl Ledger {
    /// Gives `name` to the active account `id`.
    pub(crate) fn set_account_name(&mut self, id: AccountId, name: &Name) {
        let old_name = std::mem::replace(&mut self.state.get_account_mut(id).name, name.clone());
        if self.genesis.is_v5() {
            self.state.v5_extension.name_counts.replace_name(&old_name, name);
        }
    }

    /// Returns whether the active `account` is open and no customer.
    pub(crate) fn is_open_member(&self, account: &Account) -> bool {
        account.is_open() && !self.is_customer(account.id)
    }

    /// Returns the open accounts that are no customers, active or archived.
    pub fn list_open_members(&self) -> BTreeSet<AccountId> {
        let active = self.iter_accounts().filter(|account| self.is_open_member(account)).map(|account| account.id);
        active.chain(self.state.v5_extension.archived_members.iter().copied()).collect()
    }

    /// Returns the digest of [`Self::list_open_members`] together with `joining_keys`, and without `sender`.
    pub fn compute_member_digest(&self, sender: &PublicKey, joining_keys: &[PublicKey]) -> MemberDigest {
        let active = self.iter_accounts().filter(|account| self.is_open_member(account)).map(|account| &account.key);
        let mut fingerprints = BTreeSet::from_iter(active.chain(joining_keys).map(|key| self.compute_fingerprint(key)));
        let archived_members = &self.state.v5_extension.archived_members;
        if !archived_members.is_empty() {
            let archived = self.state.archive.iter_key_fingerprints().filter(|(id, _)| archived_members.contains(id));
            fingerprints.extend(archived.map(|(_, fingerprint)| fingerprint));
        }
        fingerprints.remove(&self.compute_fingerprint(sender));
        MemberDigest::compute(&fingerprints)
    }

    /// Checks `condition` for the next entry of the account with the key `sender`.
    pub fn check_condition(&self, sender: &PublicKey, condition: &Condition) -> Result<(), Rejection> {
        match condition {
            Condition::UniqueName { account, name } => {
                // Of an archived account, the state has no name.
                let fingerprints = (self.get_account(*account))
                    .map_or_else(|| vec![*name], |account| compute_name_fingerprints(account.name.as_str()));
                let name_counts = &self.state.v5_extension.name_counts;
                let is_unique = fingerprints.iter().all(|fingerprint| name_counts.is_unique(fingerprint));
                ensure(fingerprints.contains(name) && is_unique, Rejection::AmbiguousAccount)
            }
            Condition::Members(digest) => {
                ensure(self.compute_member_digest(sender, &[]) == *digest, Rejection::AmbiguousParticipants)
            }
        }
    }
}
