//! The vendor's signed list of its stalls, which a staff device adds to a statement.
//!
//! Settlement expects a statement of every stall that any list names. Each entry is a genesis record with the vendor's
//! proof, so a list cannot name a stall of another vendor.

use std::collections::BTreeMap;

use huddle_types::{Genesis, GroupId, Hash, PublicKey, SecretKey, Signature, TimestampMs, Verifier};
use serde::{Deserialize, Serialize};

use crate::ProofError;
use crate::execution::ensure;

/// The other stalls of a statement's vendor that the exporting device knew.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KnownStalls {
    /// The genesis records, by increasing group id.
    pub stalls: Vec<Genesis>,
    /// The exporting device's wall clock. The list cannot name a stall that was opened later.
    pub exported_at_ms: TimestampMs,
    /// The vendor's signature over both fields and the statement's digest.
    signature: Signature,
}

/// Returns the keys of the issuer and the vendor of a stall that has a vendor identity.
fn get_vendor_keys(genesis: &Genesis) -> Option<(PublicKey, PublicKey)> {
    Some((genesis.issuer, genesis.extension.vendor.as_ref()?.key))
}

pub(crate) fn is_stall_of_same_vendor(stall: &Genesis, genesis: &Genesis) -> bool {
    get_vendor_keys(stall) == get_vendor_keys(genesis) && stall.check_limits().is_ok()
}

fn compute_digest(statement_digest: &Hash, stalls: &[Genesis], exported_at_ms: TimestampMs) -> Hash {
    Hash::compute("huddle/known-stalls", &(statement_digest, stalls, exported_at_ms))
}

impl KnownStalls {
    /// Signs those of `candidates` that are other stalls of the vendor of `genesis`.
    pub(crate) fn sign(
        (genesis, statement_digest): (&Genesis, &Hash),
        candidates: &[Genesis],
        exported_at_ms: TimestampMs,
        vendor_key: &SecretKey,
    ) -> Self {
        let others = candidates.iter().filter(|&stall| stall != genesis && is_stall_of_same_vendor(stall, genesis));
        let by_id: BTreeMap<GroupId, _> = others.map(|stall| (stall.compute_group_id(), stall.clone())).collect();
        let stalls = Vec::from_iter(by_id.into_values());
        let signature = vendor_key.sign(&compute_digest(statement_digest, &stalls, exported_at_ms));
        Self { stalls, exported_at_ms, signature }
    }

    /// Checks that the vendor of `genesis` signed this list for the statement, and opened each stall in it.
    pub(crate) fn verify(
        &self,
        (genesis, statement_digest): (&Genesis, &Hash),
        verifier: &dyn Verifier,
    ) -> Result<(), ProofError> {
        let digest = compute_digest(statement_digest, &self.stalls, self.exported_at_ms);
        ensure(
            get_vendor_keys(genesis).is_some_and(|(_, key)| verifier.verify(&key, &digest, &self.signature)),
            ProofError::Invalid("the vendor's signature over known_stalls does not verify"),
        )?;
        ensure(
            self.stalls.iter().all(|stall| is_stall_of_same_vendor(stall, genesis)),
            ProofError::Invalid("known_stalls lists a genesis record that the statement's vendor did not sign"),
        )
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{AccountId, Currency, DirectVerifier, VendorIdentity};
    use serde_json::Value;

    use super::*;
    use crate::testing::{TestGroup, create_genesis, derive_key, derive_seed};
    use crate::{Proof, Statement, VerifiedStatement, verify_proof_file};

    fn issue_identity(index: u64) -> VendorIdentity {
        let (name, seed) = ("Tacos".parse().unwrap(), derive_seed("vendor", index));
        VendorIdentity::issue(name, Currency::default(), 100, seed, &derive_key(AccountId(9)))
    }

    fn open_stall(vendor_index: u64, stall_index: u128) -> Genesis {
        issue_identity(vendor_index).sign_stall(create_genesis(stall_index), None)
    }

    fn export_file(statement: Statement, vendor_index: u64, stalls: &[Genesis]) -> Value {
        let statement = statement.sign_known_stalls(stalls, 7, &issue_identity(vendor_index).seed.to_secret_key());
        serde_json::from_str(&Proof::Statement(Box::new(statement)).to_json()).unwrap()
    }

    fn verify_file(file: &Value) -> Result<VerifiedStatement, ProofError> {
        match verify_proof_file(file.to_string().as_bytes(), None, &DirectVerifier)? {
            Proof::Statement(statement) => Ok(*statement),
            proof => panic!("expected a statement, got {proof}"),
        }
    }

    #[test]
    fn file_lists_each_other_stall_of_its_vendor_once() {
        let candidates = [open_stall(0, 0), open_stall(0, 1), open_stall(0, 1), open_stall(1, 2), create_genesis(3)];
        let statement = verify_file(&export_file(Statement::from_genesis(open_stall(0, 0)), 0, &candidates)).unwrap();
        let known_stalls = statement.get_known_stalls().unwrap();
        assert_eq!((&known_stalls.stalls[..], known_stalls.exported_at_ms), (&candidates[1..2], 7));
    }

    #[test]
    fn edited_or_transplanted_list_does_not_verify() {
        let mut group = TestGroup::new(open_stall(0, 0));
        let export_empty =
            |vendor_index| export_file(Statement::from_genesis(open_stall(0, 0)), vendor_index, &[open_stall(0, 1)]);
        group.join_by_invite();
        group.certify_checkpoint();
        let [mut shortened, mut redated] = [0, 0].map(export_empty);
        shortened["known_stalls"]["stalls"] = Value::Array(Vec::new());
        redated["known_stalls"]["exported_at_ms"] = 8.into();
        let mut transplanted = export_file(group.export_statement(), 0, &[]);
        transplanted["known_stalls"] = export_empty(0)["known_stalls"].take();
        for file in [shortened, redated, transplanted, export_empty(1)] {
            assert!(matches!(verify_file(&file), Err(ProofError::Invalid(cause)) if cause.contains("signature")));
        }
    }

    #[test]
    fn list_with_a_stall_of_another_vendor_does_not_verify() {
        let (genesis, stalls) = (open_stall(0, 0), vec![open_stall(1, 1)]);
        let signature = issue_identity(0).seed.to_secret_key().sign(&compute_digest(&Hash::ZERO, &stalls, 7));
        let result =
            KnownStalls { stalls, exported_at_ms: 7, signature }.verify((&genesis, &Hash::ZERO), &DirectVerifier);
        assert!(matches!(result, Err(ProofError::Invalid(cause)) if cause.contains("did not sign")));
    }
}
