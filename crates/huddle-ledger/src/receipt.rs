//! Offline evidence that one record is final.

use huddle_types::{
    AccountId, ArchivedAccount, Certificate, Genesis, Hash, InclusionProof, LogRecord, Position, Verifier,
};
use serde::{Deserialize, Serialize};

use crate::audit::Auditor;
use crate::chain::verify_chain_from_genesis;
use crate::execution::ensure;
use crate::identity::IdentityProof;
use crate::{Identity, ProofError, Statement, VerifiedStatement, merkle};

/// A log record with the proof that it is final, and the keys of the accounts that it involves. `S` is
/// [`VerifiedStatement`] after verification.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt<S = Statement> {
    /// The record's position.
    pub position: Position,
    /// The record, which for an entry includes its result.
    pub record: LogRecord,
    /// One for each of [`LogRecord::get_involved_accounts`], unless `chain` is empty.
    parties: Vec<IdentityProof>,
    /// The preimage of the group id.
    pub genesis: Genesis,
    proof: InclusionProof,
    /// Empty if `statement` proves the record instead, by its tail or by `history`.
    chain: Vec<Certificate>,
    #[serde(skip_serializing_if = "Option::is_none")]
    history: Option<HistoryProof>,
    /// A state that includes the record, with the signatures that settlement needs to pay it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub statement: Option<S>,
}

/// Links a record to the [`huddle_types::Account::history_digest`] of one of its parties. That party can build it from
/// its own history, whereas a Merkle path may need the records that it skipped with a checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct HistoryProof {
    account: AccountId,
    previous_digest: Hash,
    /// The position and the leaf of each later record of `account`.
    later_leaves: Vec<(Position, Hash)>,
}

impl HistoryProof {
    fn verify(&self, position: Position, record: &LogRecord, statement: &VerifiedStatement) -> bool {
        let digest = merkle::extend_history(&self.previous_digest, position, &merkle::hash_record(record));
        let expected = (self.account, fold_history(digest, &self.later_leaves));
        statement.list_accounts().iter().any(|account| (account.id, account.history_digest) == expected)
    }
}

fn fold_history(digest: Hash, leaves: &[(Position, Hash)]) -> Hash {
    leaves.iter().fold(digest, |digest, (position, leaf)| merkle::extend_history(&digest, *position, leaf))
}

impl Receipt {
    /// Assembles the receipt for `record`, which has `proof` against the checkpoint of `statement`. Returns `None` if
    /// an involved account is archived at that checkpoint and is not in `statement`.
    pub fn from_checkpoint(
        statement: Statement,
        (position, record, proof): (Position, LogRecord, InclusionProof),
    ) -> Option<Self> {
        let archived_accounts: Vec<ArchivedAccount> = statement.archived.values().cloned().collect();
        let (state, accounts) = (statement.state.as_ref()?, record.get_involved_accounts().into_iter());
        let parties = accounts.map(|id| state.prove_identity(id, &archived_accounts)).collect::<Option<_>>()?;
        let chain = statement.chain.clone();
        Some(Self { parties, proof, chain, ..Self::from_tail(statement, position, record) })
    }

    /// Assembles the receipt for `record`, which the tail of `statement` decides.
    pub fn from_tail(statement: Statement, position: Position, record: LogRecord) -> Self {
        let (genesis, proof) = (statement.genesis.clone(), InclusionProof::default());
        Self {
            position,
            record,
            parties: Vec::new(),
            genesis,
            proof,
            chain: Vec::new(),
            history: None,
            statement: Some(statement),
        }
    }

    /// Assembles the receipt for `record` from `leaves`, which make up the history digest of `account` in `statement`.
    /// Returns `None` if they lack `position`.
    pub fn from_history(
        statement: Statement,
        (position, record): (Position, LogRecord),
        account: AccountId,
        leaves: &[(Position, Hash)],
    ) -> Option<Self> {
        let index = leaves.binary_search_by_key(&position, |leaf| leaf.0).ok()?;
        let previous_digest = fold_history(Hash::ZERO, &leaves[..index]);
        let history = HistoryProof { account, previous_digest, later_leaves: leaves[index + 1..].to_vec() };
        Some(Self { history: Some(history), ..Self::from_tail(statement, position, record) })
    }

    /// Returns the receipt without `statement`, so that it shows no account but its parties, and cannot be settled.
    /// Returns `None` if it has no Merkle path to a checkpoint.
    pub fn remove_statement<S>(receipt: Receipt<S>) -> Option<Self> {
        (!receipt.chain.is_empty()).then(|| receipt.replace_statement(None))
    }

    /// Checks that `record` is at `position` in the log of the group of `genesis`, and the identity of each party.
    pub fn verify(mut self, verifier: &dyn Verifier) -> Result<Receipt<VerifiedStatement>, ProofError> {
        let mut statement = self.statement.take().map(|statement| statement.verify(verifier)).transpose()?;
        let is_same_group = statement.as_ref().is_none_or(|statement| *statement.genesis() == self.genesis);
        ensure(is_same_group, ProofError::Invalid("the receipt's statement belongs to another group"))?;
        match statement.as_ref().filter(|_| self.chain.is_empty() && self.parties.is_empty()) {
            Some(statement) => ensure(
                self.history.as_ref().map_or_else(
                    || statement.find_tail_record(self.position) == Some(&self.record),
                    |history| history.verify(self.position, &self.record, statement),
                ),
                ProofError::Invalid("the statement does not show that record at that position"),
            )?,
            None => {
                self.verify_inclusion(verifier)?;
                let checkpoint = self.chain.last().map(|certificate| &certificate.checkpoint);
                let is_covered = (statement.as_ref())
                    .is_none_or(|statement| statement.certificate().map(|each| &each.checkpoint) == checkpoint);
                ensure(is_covered, ProofError::Invalid("the receipt's statement is not at the record's checkpoint"))?;
            }
        }
        // The statement of a receipt holds no signed request from before its checkpoint.
        if let Some(statement) = &mut statement {
            let auditor = Auditor { genesis: &self.genesis, group: *statement.group(), verifier };
            statement.verified_sales.add_record(&auditor, &self.record)?;
        }
        Ok(self.replace_statement(statement))
    }

    fn verify_inclusion(&self, verifier: &dyn Verifier) -> Result<(), ProofError> {
        let checkpoint = &verify_chain_from_genesis(&self.genesis, &self.chain, verifier)?.checkpoint;
        let leaf = merkle::hash_record(&self.record);
        let is_included =
            merkle::verify_proof(&self.proof, leaf, self.position, checkpoint.log_length, &checkpoint.log_root);
        ensure(is_included, ProofError::Invalid("the record is not at that position in the certified log"))?;
        let are_parties_proven = self.parties.iter().all(|party| party.verify(&checkpoint.identity_root))
            && self.parties.iter().map(|party| party.get_identity().id).eq(self.record.get_involved_accounts());
        ensure(are_parties_proven, ProofError::Invalid("the parties are not the certified holders of the accounts"))
    }
}

impl<S> Receipt<S> {
    /// Returns whether the receipt shows a party's balance and tickets even without `statement`. A group before
    /// version 4 has no other proof of an archived account's key.
    pub fn shows_whole_account(&self) -> bool {
        self.parties.iter().any(IdentityProof::shows_whole_account)
    }

    fn replace_statement<T>(self, statement: Option<T>) -> Receipt<T> {
        let Self { position, record, parties, genesis, proof, chain, history, .. } = self;
        Receipt { position, record, parties, genesis, proof, chain, history, statement }
    }
}

impl Receipt<VerifiedStatement> {
    /// Returns `statement`, marked as part of a receipt.
    pub fn into_statement(self) -> Option<VerifiedStatement> {
        let mut statement = self.statement?;
        statement.is_receipt = true;
        Some(statement)
    }

    /// Returns the holder of account `id`, if the receipt proves it.
    pub fn find_party(&self, id: AccountId) -> Option<Identity> {
        match self.statement.as_ref().filter(|_| self.chain.is_empty()) {
            Some(statement) => statement.list_accounts().into_iter().find(|each| each.id == id).map(Identity::from),
            None => self.parties.iter().map(IdentityProof::get_identity).find(|identity| identity.id == id),
        }
    }
}
