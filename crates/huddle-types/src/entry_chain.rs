//! What ties an entry to its client's request and to its account's earlier entries. Both let a node that lost its
//! store execute a repeated request at most once.

use crate::{Hash, Operation};

define_byte_array!(
    /// Chosen by an entry's account, and recorded in the log. The ledger does not interpret it.
    EntryTag,
    6
);
define_byte_array!(
    /// A running hash over an account's executed entries. Only that account can cause a collision.
    EntryDigest,
    4
);

impl EntryTag {
    /// The tag of an entry that no client requested.
    pub const NONE: Self = Self([0; 6]);
}

impl EntryDigest {
    /// The digest of an account with no entries.
    pub const INITIAL: Self = Self([0; 4]);

    /// Returns the digest after one more entry, whatever its result.
    pub fn append_entry(self, tag: EntryTag, operation: &Operation) -> Self {
        Self(Hash::compute("huddle/entry-digest", &(self, tag, operation)).truncate())
    }
}
