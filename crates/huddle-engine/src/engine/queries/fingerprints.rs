//! Short hashes by which a node recognizes a group's submissions after it has deleted the store.

use std::collections::BTreeSet;

use huddle_store::Direction;
use huddle_types::Hash;

use crate::engine::Engine;
use crate::outbox::ClientRequest;
use crate::tables::{OUTCOMES, UNCLAIMED_ENTRIES};
use crate::{Request, Result, SubmissionId};

fn hash_id(id: &str) -> [u8; 6] {
    Hash::compute("huddle/submission-id", id).truncate()
}

impl Engine {
    /// Returns whether there is evidence that another store of this key made submissions that this one has yet to fetch.
    /// A restored store is such evidence only if it `is_from_other_device`, because a device records its own ids.
    pub fn may_lack_submissions(&self, is_from_other_device: bool) -> bool {
        // An archived customer also has unknown entries, but its intact store holds all that it has submitted.
        let has_unknown_entries = self.has_unknown_entries() && (!self.is_customer() || self.signer.is_restored);
        !self.is_archive()
            && (has_unknown_entries || is_from_other_device && self.may_lack_signed_entries() && !self.has_ended())
    }

    /// Returns the hash of each submission's id, and the tag of each entry that a lost store executed.
    pub fn list_submission_fingerprints(&self) -> Result<BTreeSet<[u8; 6]>> {
        let mut ids = self.store.list_labels()?;
        ids.extend(self.store.read_rows(&OUTCOMES, .., Direction::Ascending, usize::MAX)?.into_iter().map(|row| row.0));
        ids.extend(self.outbox.iter_requests().map(|client| client.id.to_string()));
        ids.extend(self.outbox.get_withdrawals().iter_ids().map(SubmissionId::to_string));
        let tags = self.store.read_rows(&UNCLAIMED_ENTRIES, .., Direction::Ascending, usize::MAX)?;
        Ok(ids.iter().map(|id| hash_id(id)).chain(tags.into_iter().map(|row| row.0)).collect())
    }

    /// Returns the values of which [`Self::list_submission_fingerprints`] has one if `request` was submitted under `id`.
    pub fn compute_submission_fingerprints(id: SubmissionId, request: Request) -> [[u8; 6]; 4] {
        let client = ClientRequest { id, request };
        let [plain_tag, exact_tag] = client.compute_archive_tags();
        [hash_id(client.id.as_str()), client.compute_tag().0, plain_tag.0, exact_tag.0]
    }
}
