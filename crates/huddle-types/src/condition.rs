//! What the signer of an entry assumed about the group, which the ledger checks again at execution.

use serde::{Deserialize, Serialize};

use crate::{AccountId, Hash, NameFingerprint};

define_byte_array!(
    /// Identifies a set of accounts by their keys.
    MemberDigest,
    8
);

impl MemberDigest {
    /// Returns the digest of the accounts with these key `fingerprints`.
    pub fn compute(fingerprints: &std::collections::BTreeSet<crate::Fingerprint>) -> Self {
        Self(Hash::compute("huddle/members", fingerprints).truncate())
    }
}

/// A fact that must hold when an entry executes. The signer's ledger may be arbitrarily old, so only the group can check
/// it. A condition is signed with its entry's run, and is in neither the log record nor the entry's tag.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// The user selected `account` by its name, which no other account's name may resemble.
    UniqueName {
        /// The selected account.
        account: AccountId,
        /// The first fingerprint of the name that it had.
        name: NameFingerprint,
    },
    /// The open accounts, other than customers and the sender, are those that the user saw.
    Members(MemberDigest),
}

impl Condition {
    /// With this many conditions, the largest split still fits into one payload.
    pub const MAX_PER_ENTRY: usize = 48;
}
