//! Collects the parts of a [base](crate::base). They outlast attempts, servers and checkpoints.

use std::collections::{BTreeMap, BTreeSet};

use huddle_link::blob::BlobTag;

use crate::base::{BaseProgress, MAX_PART_BYTES, MAX_REQUESTED_PART_COUNT, PartId, split_snapshot};
use crate::wire::Delta;

/// Nothing verifies a base until its delta arrives. So its memory is limited to this, and to this multiple of the bytes
/// that the member has received or held. Only signatures make a larger snapshot, and those do not compress.
const MIN_MEMORY_LIMIT_BYTES: usize = 16 * 1024 * 1024;
const MAX_EXPANSION_FACTOR: usize = 4;
/// Beyond this size of other parts, only those of the last two indices are kept.
const MAX_UNLISTED_BYTES: usize = 16 * 1024 * 1024;

#[derive(Default)]
pub(super) struct BaseCollector {
    index_tag: Option<BlobTag>,
    index: Vec<PartId>,
    parts: BTreeMap<PartId, Part>,
}

struct Part {
    bytes: Vec<u8>,
    /// The length of the blob that carried it.
    blob_bytes: usize,
}

impl BaseCollector {
    /// Replaces the index, and takes from `own_snapshot` the parts that it lists.
    pub fn set_index(&mut self, tag: BlobTag, index: Vec<PartId>, own_snapshot: &[u8]) {
        let listed = BTreeSet::from_iter(&index);
        let unlisted = self.parts.iter().filter(|(id, _)| !listed.contains(id));
        if unlisted.map(|(_, part)| part.bytes.len()).sum::<usize>() > MAX_UNLISTED_BYTES {
            // One forged index must not discard the whole base.
            let previous = BTreeSet::from_iter(&self.index);
            self.parts.retain(|id, _| listed.contains(id) || previous.contains(id));
        }
        for bytes in split_snapshot(own_snapshot) {
            let id = PartId::compute(bytes);
            if listed.contains(&id) {
                self.parts.insert(id, Part { bytes: bytes.to_vec(), blob_bytes: bytes.len() });
            }
        }
        (self.index_tag, self.index) = (Some(tag), index);
    }

    fn sum_listed_bytes(&self) -> usize {
        self.index.iter().filter_map(|id| self.parts.get(id)).map(|part| part.bytes.len()).sum()
    }

    fn compute_memory_limit(&self) -> usize {
        MIN_MEMORY_LIMIT_BYTES + MAX_EXPANSION_FACTOR * self.parts.values().map(|part| part.blob_bytes).sum::<usize>()
    }

    pub fn is_listed(&self, id: PartId) -> bool {
        self.index.contains(&id)
    }

    /// Keeps the listed part `id`, whose `bytes` came in a blob of `blob_bytes`. Returns whether it was missing.
    pub fn insert_part(&mut self, id: PartId, bytes: Vec<u8>, blob_bytes: usize) -> bool {
        let is_missing = bytes.len() <= MAX_PART_BYTES && !self.parts.contains_key(&id);
        if !is_missing || self.sum_listed_bytes() > self.compute_memory_limit() {
            return false;
        }
        self.parts.insert(id, Part { bytes, blob_bytes });
        true
    }

    pub fn get_progress(&self) -> BaseProgress {
        let mut listed = BTreeSet::new();
        let missing = self.index.iter().filter(|id| !self.parts.contains_key(id) && listed.insert(*id));
        BaseProgress {
            index_tag: self.index_tag,
            missing_tags: missing.take(MAX_REQUESTED_PART_COUNT).map(PartId::compute_tag).collect(),
        }
    }

    /// Returns the snapshot that `delta` encodes, if the base with `index_tag` is complete.
    pub fn decode_snapshot(&self, index_tag: BlobTag, delta: &Delta) -> Option<Vec<u8>> {
        let max_bytes = self.compute_memory_limit();
        if self.index_tag != Some(index_tag) || self.sum_listed_bytes() > max_bytes {
            return None;
        }
        let parts = self.index.iter().map(|id| Some(&self.parts.get(id)?.bytes[..])).collect::<Option<Vec<_>>>()?;
        delta.decode(&parts.concat(), max_bytes)
    }
}
