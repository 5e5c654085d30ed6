//! The Merkle tree under [`huddle_types::Checkpoint::identity_root`], which ties account ids to keys without the
//! snapshot. Its leaves are the active accounts' identities, then the archive's segment roots.

use huddle_types::{Account, AccountId, ArchivedAccount, Hash, InclusionProof, Name, PublicKey};
use serde::{Deserialize, Serialize};

use crate::archive::{hash_account, hash_identified_leaf, is_in_segment, is_segment_leaf};
use crate::merkle::{self, Accumulator};
use crate::state::State;

/// Who holds an account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    /// The account's number in its group.
    pub id: AccountId,
    /// The account's key.
    pub key: PublicKey,
    /// The display name that the holder chose.
    pub name: Name,
}

impl From<&Account> for Identity {
    fn from(account: &Account) -> Self {
        Self { id: account.id, key: account.key, name: account.name.clone() }
    }
}

fn hash_identity(identity: &Identity) -> Hash {
    Hash::compute("huddle/identity", identity)
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Subject {
    Active(Identity),
    /// Before version 4, only the whole account proves its identity.
    Archived(Box<ArchivedAccount>),
    ArchivedIdentity {
        identity: Identity,
        account_hash: Hash,
        segment_root: Hash,
        index: u8,
        proof: InclusionProof,
    },
}

impl Subject {
    /// Returns the form that shows the least of `archived`.
    fn from_archived(archived: &ArchivedAccount) -> Self {
        let ArchivedAccount { account, segment_root, index, proof } = archived.clone();
        let (identity, account_hash) = (Identity::from(&account), hash_account(&account));
        let subject = Self::ArchivedIdentity { identity, account_hash, segment_root, index, proof };
        if subject.compute_leaf().is_some() { subject } else { Self::Archived(Box::new(archived.clone())) }
    }

    fn compute_leaf(&self) -> Option<Hash> {
        match self {
            Self::Active(identity) => Some(hash_identity(identity)),
            Self::Archived(archived) => is_in_segment(archived).then_some(archived.segment_root),
            Self::ArchivedIdentity { identity, account_hash, segment_root, index, proof } => {
                let leaf = hash_identified_leaf(identity, account_hash);
                is_segment_leaf(leaf, *index, proof, segment_root).then_some(*segment_root)
            }
        }
    }
}

/// An [`Identity`] with its path to a checkpoint's `identity_root`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct IdentityProof {
    subject: Subject,
    index: u64,
    leaf_count: u64,
    proof: InclusionProof,
}

impl IdentityProof {
    pub fn get_identity(&self) -> Identity {
        match &self.subject {
            Subject::Active(identity) | Subject::ArchivedIdentity { identity, .. } => identity.clone(),
            Subject::Archived(archived) => (&archived.account).into(),
        }
    }

    pub fn shows_whole_account(&self) -> bool {
        matches!(self.subject, Subject::Archived(_))
    }

    pub fn verify(&self, identity_root: &Hash) -> bool {
        let is_included = |leaf| merkle::verify_proof(&self.proof, leaf, self.index, self.leaf_count, identity_root);
        self.subject.compute_leaf().is_some_and(is_included)
    }
}

impl State {
    fn iter_identity_leaves(&self) -> impl Iterator<Item = Hash> {
        self.accounts.values().map(|account| hash_identity(&account.into())).chain(self.archive.iter_segment_roots())
    }

    pub(crate) fn compute_identity_root(&self) -> Hash {
        self.iter_identity_leaves().collect::<Accumulator>().compute_root()
    }

    /// Returns `None` if account `id` is neither active nor among `archived_accounts`.
    pub(crate) fn prove_identity(&self, id: AccountId, archived_accounts: &[ArchivedAccount]) -> Option<IdentityProof> {
        let subject = match self.accounts.get(&id) {
            Some(account) => Subject::Active(account.into()),
            None => Subject::from_archived(archived_accounts.iter().find(|each| each.account.id == id)?),
        };
        let (leaf, leaves): (_, Vec<_>) = (subject.compute_leaf()?, self.iter_identity_leaves().collect());
        let index = leaves.iter().position(|each| *each == leaf)? as u64;
        let proof = merkle::build_proof_from_leaves(index, &leaves)?;
        Some(IdentityProof { subject, index, leaf_count: leaves.len() as u64, proof })
    }
}
