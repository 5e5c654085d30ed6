//! A group's certified balances, in a form that verifies offline.

use std::collections::BTreeMap;

use huddle_types::codec::DecodeError;
use huddle_types::{Account, AccountId, ArchivedAccount, Certificate, Genesis, GroupId, LogRecord, Verifier};
use serde::{Deserialize, Serialize};

use crate::audit::{Auditor, check_conservation};
use crate::chain::verify_chain_from_genesis;
use crate::execution::ensure;
use crate::state::State;
use crate::{AuditError, ProofError, SnapshotError};

/// The state at a certified checkpoint. It is a *closing statement* if that checkpoint is the closing one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statement {
    /// Repeats the checkpoint's `is_closing` at the top of the file, for people who read it.
    is_closed: bool,
    genesis: Genesis,
    state: State,
    #[serde(with = "serde_with::rust::maps_duplicate_key_is_error")]
    archived: BTreeMap<AccountId, ArchivedAccount>,
    uncertified_records: Vec<LogRecord>,
    chain: Vec<Certificate>,
}

fn list_accounts<'a>(state: &'a State, archived: &'a BTreeMap<AccountId, ArchivedAccount>) -> Vec<&'a Account> {
    let mut accounts: Vec<_> = state.accounts.values().chain(archived.values().map(|each| &each.account)).collect();
    accounts.sort_by_key(|account| account.id);
    accounts
}

fn count_missing_accounts(state: &State, archived: &BTreeMap<AccountId, ArchivedAccount>) -> usize {
    (state.account_count as usize).saturating_sub(state.accounts.len() + archived.len())
}

impl Statement {
    /// Assembles the statement at the last certificate of `chain`, which starts from [`Genesis::get_initial_roster`].
    ///
    /// `snapshot_bytes` belong to that certificate. `archived_accounts` should include every one that the node holds;
    /// superseded ones are skipped. `uncertified_records` are the final records from the checkpoint's `log_length` on.
    pub fn new(
        genesis: Genesis,
        chain: Vec<Certificate>,
        snapshot_bytes: &[u8],
        archived_accounts: &[ArchivedAccount],
        uncertified_records: Vec<LogRecord>,
    ) -> Result<Self, DecodeError> {
        let state = State::decode(snapshot_bytes)?;
        let archived = (archived_accounts.iter())
            .filter(|archived| state.archive.find_segment(archived).is_some())
            .map(|archived| (archived.account.id, archived.clone()))
            .collect();
        Ok(Self { is_closed: state.is_dissolved, genesis, state, archived, uncertified_records, chain })
    }

    /// Returns the active and the included archived accounts, by increasing id.
    pub fn list_accounts(&self) -> Vec<&Account> {
        list_accounts(&self.state, &self.archived)
    }

    /// Returns the number of archived accounts that are not included.
    pub fn get_missing_account_count(&self) -> usize {
        count_missing_accounts(&self.state, &self.archived)
    }

    /// Checks the chain, the snapshot, and the signature behind every credit and debit.
    pub fn verify(self, verifier: &dyn Verifier) -> Result<VerifiedStatement, ProofError> {
        let Self { is_closed, genesis, state, archived, uncertified_records, chain } = self;
        genesis.check_limits().map_err(SnapshotError::from)?;
        let certificate = verify_chain_from_genesis(&genesis, &chain, verifier)?.clone();
        state.check_consistency(&certificate.checkpoint)?;
        ensure(is_closed == state.is_dissolved, ProofError::Invalid("is_closed contradicts the checkpoint"))?;
        ensure(
            !is_closed || uncertified_records.is_empty(),
            ProofError::Invalid("a closed group has no later records"),
        )?;

        let group = genesis.compute_group_id();
        let auditor = Auditor { genesis: &genesis, group, verifier };
        auditor.audit_active_accounts(&state)?;
        for (&id, archived) in &archived {
            let is_current = id == archived.account.id && state.archive.find_segment(archived).is_some();
            ensure(is_current, ProofError::Invalid("an archived account does not match the snapshot"))?;
            auditor.audit_account(&archived.account)?;
        }
        let verified = VerifiedStatement { group, genesis, certificate, state, archived, uncertified_records };
        verified.check_conservation()?;
        Ok(verified)
    }
}

/// A [`Statement`] that passed [`Statement::verify`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedStatement {
    group: GroupId,
    genesis: Genesis,
    certificate: Certificate,
    state: State,
    archived: BTreeMap<AccountId, ArchivedAccount>,
    uncertified_records: Vec<LogRecord>,
}

impl VerifiedStatement {
    /// The group's id.
    pub fn group(&self) -> &GroupId {
        &self.group
    }

    /// The group's parameters.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The certificate of the stated checkpoint. All closing statements of a group have the same checkpoint.
    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// The records after the checkpoint. Only the exporting device vouches for them.
    pub fn uncertified_records(&self) -> &[LogRecord] {
        &self.uncertified_records
    }

    /// Returns whether this is a closing statement.
    pub fn is_closed(&self) -> bool {
        self.state.is_dissolved
    }

    /// Returns the active and the included archived accounts, by increasing id.
    pub fn list_accounts(&self) -> Vec<&Account> {
        list_accounts(&self.state, &self.archived)
    }

    /// Returns the number of archived accounts whose records the exporting device had not fetched.
    pub fn get_missing_account_count(&self) -> usize {
        count_missing_accounts(&self.state, &self.archived)
    }

    /// Takes missing archived accounts from `other`, which may be at any checkpoint of the same group.
    pub fn merge_archive(mut self, other: &Self) -> Result<Self, AuditError> {
        if self.group != other.group || self.get_missing_account_count() == 0 {
            return Ok(self);
        }
        for (&id, archived) in &other.archived {
            if self.state.archive.find_segment(archived).is_some() {
                self.archived.insert(id, archived.clone());
            }
        }
        self.check_conservation().map(|()| self)
    }

    /// The snapshot only asserts the archive's net transfers. With every account present they can be recomputed.
    fn check_conservation(&self) -> Result<(), AuditError> {
        if self.get_missing_account_count() == 0 { check_conservation(self.list_accounts(), 0) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::DirectVerifier;

    use crate::testing::{FOUNDER, TestGroup, create_genesis};
    use crate::{AuditError, ProofError};

    #[test]
    fn false_archive_total_cannot_balance_minted_money() {
        let mut group = TestGroup::new(create_genesis(0));
        group.ledger.state.get_account_mut(FOUNDER).balance += 100;
        group.ledger.state.archive.net_transfers -= 100;
        group.certify_checkpoint();
        let result = group.export_statement().verify(&DirectVerifier);
        assert!(matches!(result, Err(ProofError::Audit(AuditError::Conservation))));
    }
}
