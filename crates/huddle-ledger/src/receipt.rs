//! Offline evidence that one record is final.

use huddle_types::{AccountId, ArchivedAccount, Certificate, Genesis, InclusionProof, LogRecord, Position, Verifier};
use serde::{Deserialize, Serialize};

use crate::chain::verify_chain_from_genesis;
use crate::execution::ensure;
use crate::identity::IdentityProof;
use crate::state::State;
use crate::{Identity, ProofError, merkle};

/// A log record with the proof that a certified checkpoint covers it, and the keys of the accounts that it involves.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// The record's position.
    pub position: Position,
    /// The record, which for an entry includes its result.
    pub record: LogRecord,
    /// One for each of [`LogRecord::get_involved_accounts`].
    parties: Vec<IdentityProof>,
    /// The preimage of the group id.
    pub genesis: Genesis,
    proof: InclusionProof,
    chain: Vec<Certificate>,
}

impl Receipt {
    /// Assembles the receipt for `record` at `position`. `chain` starts from [`Genesis::get_initial_roster`], and
    /// `snapshot_bytes` and `proof` belong to its last certificate. Returns `None` if an involved account is archived
    /// in that snapshot and is not among `archived_accounts`.
    pub fn new(
        genesis: Genesis,
        chain: Vec<Certificate>,
        snapshot_bytes: &[u8],
        archived_accounts: &[ArchivedAccount],
        (position, record, proof): (Position, LogRecord, InclusionProof),
    ) -> Option<Self> {
        let state = State::decode(snapshot_bytes).ok()?;
        let accounts = record.get_involved_accounts().into_iter();
        let parties = accounts.map(|id| state.prove_identity(id, archived_accounts)).collect::<Option<_>>()?;
        Some(Self { position, record, parties, genesis, proof, chain })
    }

    /// Returns the holder of account `id`, if the record involves that account.
    pub fn find_party(&self, id: AccountId) -> Option<Identity> {
        self.parties.iter().map(IdentityProof::get_identity).find(|identity| identity.id == id)
    }

    /// Checks that `record` is at `position` in the log of the group of `genesis`, and the identity of each party.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), ProofError> {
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
