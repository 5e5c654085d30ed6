//! Offline evidence that one record is final.

use huddle_types::{Certificate, Genesis, InclusionProof, LogRecord, Position, Verifier};
use serde::{Deserialize, Serialize};

use crate::chain::verify_chain_from_genesis;
use crate::execution::ensure;
use crate::{ProofError, merkle};

/// A log record with the proof that a certified checkpoint covers it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// The record's position.
    pub position: Position,
    /// The record, which for an entry includes its result.
    pub record: LogRecord,
    /// The preimage of the group id.
    pub genesis: Genesis,
    /// The path to the log root of the last certificate of `chain`.
    pub proof: InclusionProof,
    /// A chain from [`Genesis::get_initial_roster`].
    pub chain: Vec<Certificate>,
}

impl Receipt {
    /// Checks that `record` is at `position` in the log of the group of `genesis`.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), ProofError> {
        let checkpoint = &verify_chain_from_genesis(&self.genesis, &self.chain, verifier)?.checkpoint;
        let leaf = merkle::hash_record(&self.record);
        let is_included =
            merkle::verify_proof(&self.proof, leaf, self.position, checkpoint.log_length, &checkpoint.log_root);
        ensure(is_included, ProofError::Invalid("the record is not at that position in the certified log"))
    }
}
