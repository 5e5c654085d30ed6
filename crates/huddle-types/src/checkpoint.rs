//! Checkpoints, the certificates that a quorum's signatures make of them, and conflicts between certificates.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{GroupId, Hash, MAX_VOTERS, PublicKey, Roster, Signature, TimestampMs, Verifier, Voter, VoterId};

/// The number of finished blocks.
pub type Height = u64;

/// A commitment to a group's whole state between two blocks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The number of blocks before the checkpoint.
    pub height: Height,
    /// The time of the last of them.
    pub block_time_ms: TimestampMs,
    /// The number of log records.
    pub log_length: u64,
    /// Their Merkle root.
    pub log_root: Hash,
    /// The hash of the snapshot, which holds everything that ordering and execution read.
    pub snapshot_hash: Hash,
    /// The Merkle root of each account's id, key and name, with which a receipt names its parties.
    pub identity_root: Hash,
    /// The voters of the next block, who sign this checkpoint.
    pub roster: Roster,
    /// What changes in the roster after the block that orders a quorum of their signatures.
    pub change: RosterChange,
    /// Whether this is the last checkpoint of a dissolved group.
    pub is_closing: bool,
}

/// The difference between two consecutive rosters.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterChange {
    /// The retired voter ids.
    pub removed: BTreeMap<VoterId, RemovalReason>,
    /// The new voters, by increasing id.
    pub added: Vec<Voter>,
}

impl RosterChange {
    /// Returns whether the roster and its epoch stay the same.
    pub fn is_empty(&self) -> bool {
        self.removed.is_empty() && self.added.is_empty()
    }

    /// Returns the roster that follows `roster`.
    pub fn apply_to(&self, roster: &Roster) -> Roster {
        let continuing = roster.voters.iter().filter(|voter| !self.removed.contains_key(&voter.id));
        Roster {
            epoch: roster.epoch.saturating_add((!self.is_empty()).into()),
            voters: continuing.chain(&self.added).copied().collect(),
        }
    }
}

/// Why a voter id is retired.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RemovalReason {
    /// The account submitted `Suspend`.
    Suspended,
    /// No event of the voter was ordered for too long.
    Silent,
    /// The account resumed under a new id.
    Replaced,
    /// The account submitted `Leave`.
    Left,
    /// The account forked.
    Expelled,
}

impl Checkpoint {
    /// Returns the digest that voters sign.
    pub fn compute_hash(&self, group: &GroupId) -> Hash {
        Hash::compute("huddle/checkpoint", &(group, self))
    }

    /// Returns whether this checkpoint is the last of its roster's epoch and so authorizes the next roster.
    pub fn ends_epoch(&self) -> bool {
        !self.change.is_empty()
    }

    /// Returns the roster in effect once this checkpoint is certified.
    pub fn get_next_roster(&self) -> Roster {
        self.change.apply_to(&self.roster)
    }

    /// Returns whether the fields of the two checkpoints show that no single history holds both.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        if self.height == other.height {
            return self != other;
        }
        let (earlier, later) = if self.height < other.height { (self, other) } else { (other, self) };
        let next_roster = earlier.get_next_roster();
        // Voter ids increase and are never reused.
        let highest_id = earlier.roster.voters.iter().chain(&earlier.change.added).map(|voter| voter.id).max();
        let is_retired =
            |voter: &Voter| Some(voter.id) <= highest_id && next_roster.find_voter(voter.id) != Some(voter);
        earlier.is_closing
            || later.roster.voters.iter().any(is_retired)
            || later.log_length < earlier.log_length
            || (later.log_length == earlier.log_length && later.log_root != earlier.log_root)
            || (later.roster.epoch <= next_roster.epoch && later.roster != next_roster)
    }
}

/// A checkpoint with the signatures of at least a quorum of its roster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The signed content.
    pub checkpoint: Checkpoint,
    /// Signatures by the signer's index in `checkpoint.roster.voters`.
    #[serde(with = "serde_with::rust::maps_duplicate_key_is_error")]
    pub signatures: BTreeMap<u8, Signature>,
}

/// Why a [`Certificate`] is invalid in itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum InvalidCertificate {
    /// The roster or the next roster is malformed.
    #[error("a roster must have 1 to {MAX_VOTERS} voters with distinct keys and increasing ids")]
    Roster,
    /// Too few voters signed.
    #[error("fewer than a quorum of the checkpoint's roster signed it")]
    NoQuorum,
    /// A signature is wrong.
    #[error("the signature at roster index {0} does not verify")]
    Signature(u8),
}

fn is_well_formed(roster: &Roster) -> bool {
    let keys: BTreeSet<_> = roster.voters.iter().map(|voter| voter.key).collect();
    (1..=MAX_VOTERS).contains(&roster.voters.len())
        && keys.len() == roster.voters.len()
        && roster.voters.is_sorted_by(|left, right| left.id < right.id)
}

impl Certificate {
    /// Returns `checkpoint` with no signatures yet.
    pub fn new_unsigned(checkpoint: Checkpoint) -> Self {
        Self { checkpoint, signatures: BTreeMap::new() }
    }

    /// Returns the keys that `signatures` names.
    pub fn get_signers(&self) -> BTreeSet<PublicKey> {
        let voters = &self.checkpoint.roster.voters;
        self.signatures.keys().filter_map(|&index| Some(voters.get(usize::from(index))?.key)).collect()
    }

    /// Returns whether the checkpoint is not older than `trusted` and the signers include a quorum of `trusted`.
    /// It checks no signature.
    pub fn is_endorsed_by(&self, trusted: &Roster) -> bool {
        let signers = self.get_signers();
        self.checkpoint.roster.epoch >= trusted.epoch
            && trusted.voters.iter().filter(|voter| signers.contains(&voter.key)).count() >= trusted.get_quorum()
    }

    /// Checks the signatures against the roster inside the certificate. Anyone can invent such a roster, so this alone
    /// gives no trust: see [`Self::is_endorsed_by`].
    pub fn check_signatures(&self, group: &GroupId, verifier: &dyn Verifier) -> Result<(), InvalidCertificate> {
        let roster = &self.checkpoint.roster;
        if !is_well_formed(roster) || !is_well_formed(&self.checkpoint.get_next_roster()) {
            return Err(InvalidCertificate::Roster);
        }
        if self.signatures.len() < roster.get_quorum() {
            return Err(InvalidCertificate::NoQuorum);
        }
        let digest = self.checkpoint.compute_hash(group);
        self.signatures.iter().try_for_each(|(&index, signature)| match roster.voters.get(usize::from(index)) {
            Some(voter) if verifier.verify(&voter.key, &digest, signature) => Ok(()),
            _ => Err(InvalidCertificate::Signature(index)),
        })
    }
}

/// Two certificates that no single history holds, which shows that the one-third bound failed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateConflict {
    /// The group of both certificates.
    pub group: GroupId,
    /// The conflicting certificates.
    pub certificates: [Certificate; 2],
}

impl CertificateConflict {
    /// Returns the keys that signed both certificates. No honest key does.
    pub fn get_accused_keys(&self) -> Vec<PublicKey> {
        self.certificates[0].get_signers().intersection(&self.certificates[1].get_signers()).copied().collect()
    }

    /// Returns whether the checkpoints conflict, all signatures are valid, and at least one key signed both.
    pub fn verify(&self, verifier: &dyn Verifier) -> bool {
        self.certificates[0].checkpoint.conflicts_with(&self.certificates[1].checkpoint)
            && self.verify_signatures(verifier)
    }

    /// Returns whether all signatures are valid, and at least one key signed both. It does not compare the checkpoints.
    pub fn verify_signatures(&self, verifier: &dyn Verifier) -> bool {
        self.certificates.iter().all(|certificate| certificate.check_signatures(&self.group, verifier).is_ok())
            && !self.get_accused_keys().is_empty()
    }
}
