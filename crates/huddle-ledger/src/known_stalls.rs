//! The vendor's signed list of its stalls, which a staff device adds to a statement.
//!
//! Settlement expects a statement of every stall that any list names. Each entry is a genesis record with the vendor's
//! proof, so a list cannot name a stall of another vendor.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{Challenge, Genesis, GroupId, Hash, PublicKey, SecretKey, Signature, TimestampMs, Verifier};
use serde::{Deserialize, Serialize};

use crate::ProofError;
use crate::execution::ensure;

/// The other stalls of a statement's vendor that the exporting device knew.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KnownStalls {
    /// The genesis records, by increasing group id.
    pub stalls: Vec<Genesis>,
    /// The exporting device's wall clock, which is no evidence of when the list was signed.
    pub exported_at_ms: TimestampMs,
    /// The vendor's signature over both fields and the statement's digest.
    signature: Signature,
    /// With the vendor's signature over it and `signature`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    attestation: Option<(Attestation, Signature)>,
    /// The exporter's signature over `signature` and `attestation`. A file holds it outside the list, where release 0.5
    /// ignores it.
    #[serde(skip)]
    pub(crate) countersignature: Option<Signature>,
}

/// What the exporting device had from the operator before it signed its [`KnownStalls`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attestation {
    /// The list names every stall that the device opened before the operator created this.
    pub challenge: Option<Challenge>,
    /// The keys of the tickets that every stall which the device opens later refuses.
    pub blocked_tickets: BTreeSet<PublicKey>,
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
        Self { stalls, exported_at_ms, signature, attestation: None, countersignature: None }
    }

    pub(crate) fn add_attestation(&mut self, attestation: Attestation, vendor_key: &SecretKey) {
        let signature = vendor_key.sign(&self.compute_attestation_digest(&attestation));
        self.attestation = Some((attestation, signature));
    }

    fn compute_attestation_digest(&self, attestation: &Attestation) -> Hash {
        Hash::compute("huddle/attestation", &(&self.signature, attestation))
    }

    pub(crate) fn countersign(&mut self, exporter_key: &SecretKey) {
        self.countersignature = Some(exporter_key.sign(&self.compute_countersigned_digest()));
    }

    fn compute_countersigned_digest(&self) -> Hash {
        Hash::compute("huddle/known-stalls-exporter", &(&self.signature, self.get_attestation()))
    }

    /// Returns whether the statement's exporter has signed the list and the attestation. Release 0.5 does not.
    pub fn is_countersigned(&self) -> bool {
        self.countersignature.is_some()
    }

    /// Checks that a countersignature, if there is one, is that of `exporter`.
    pub(crate) fn verify_countersignature(
        &self,
        exporter: Option<PublicKey>,
        verifier: &dyn Verifier,
    ) -> Result<(), ProofError> {
        let is_signed = |signature| {
            exporter.is_some_and(|key| verifier.verify(&key, &self.compute_countersigned_digest(), &signature))
        };
        ensure(
            self.countersignature.is_none_or(is_signed),
            ProofError::Invalid("the exporter's signature over known_stalls does not verify"),
        )
    }

    /// Returns what the device attested with this list.
    pub fn get_attestation(&self) -> Option<&Attestation> {
        self.attestation.as_ref().map(|(attestation, _)| attestation)
    }

    /// Checks that the vendor of `genesis` signed this list for the statement, and opened each stall in it.
    pub(crate) fn verify(
        &self,
        (genesis, statement_digest): (&Genesis, &Hash),
        verifier: &dyn Verifier,
    ) -> Result<(), ProofError> {
        let digest = compute_digest(statement_digest, &self.stalls, self.exported_at_ms);
        let attested =
            self.attestation.iter().map(|(each, signature)| (self.compute_attestation_digest(each), signature));
        let mut signatures = attested.chain([(digest, &self.signature)]);
        ensure(
            get_vendor_keys(genesis).is_some_and(|(_, key)| {
                signatures.all(|(digest, signature)| verifier.verify(&key, &digest, signature))
            }),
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
    fn edited_or_transplanted_attestation_does_not_verify() {
        let attest_file = |stalls: &[Genesis], vendor_index| -> Value {
            let file = export_file(Statement::from_genesis(open_stall(0, 0)), 0, stalls).to_string();
            let attestation = Attestation { challenge: Some(Challenge([1; 10])), ..Attestation::default() };
            let vendor_key = issue_identity(vendor_index).seed.to_secret_key();
            crate::attest_statement(&file, attestation, &vendor_key).unwrap().parse().unwrap()
        };
        let [mut edited, mut transplanted] = [0, 0].map(|vendor_index| attest_file(&[], vendor_index));
        assert!(verify_file(&edited).unwrap().get_known_stalls().unwrap().get_attestation().is_some());
        edited["known_stalls"]["attestation"][0]["challenge"][0] = 2.into();
        transplanted["known_stalls"]["attestation"] =
            attest_file(&[open_stall(0, 1)], 0)["known_stalls"]["attestation"].take();
        for file in [edited, transplanted, attest_file(&[], 1)] {
            assert!(matches!(verify_file(&file), Err(ProofError::Invalid(cause)) if cause.contains("signature")));
        }
    }

    #[test]
    fn list_with_a_stall_of_another_vendor_does_not_verify() {
        let (genesis, stalls) = (open_stall(0, 0), vec![open_stall(1, 1)]);
        let signature = issue_identity(0).seed.to_secret_key().sign(&compute_digest(&Hash::ZERO, &stalls, 7));
        let result = KnownStalls { stalls, exported_at_ms: 7, signature, attestation: None, countersignature: None }
            .verify((&genesis, &Hash::ZERO), &DirectVerifier);
        assert!(matches!(result, Err(ProofError::Invalid(cause)) if cause.contains("did not sign")));
    }
}
