//! The [base](crate::base) against which a server encodes large snapshots.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use huddle_link::blob::{Blob, BlobTag};
use huddle_store::{CheckpointState, Result};
use huddle_types::{Checkpoint, Instant};

use super::cache::PieceCache;
use crate::base::{BaseProgress, PartId, split_snapshot};
use crate::wire::{Delta, Piece};

pub(super) struct ServedBase {
    state: Arc<CheckpointState>,
    index: Blob,
    /// The parts' ranges in the snapshot, sorted by the tags that requests list. Tags can collide.
    ranges: BTreeMap<BlobTag, Vec<Range<usize>>>,
    pub used_at: Instant,
}

impl ServedBase {
    pub fn new(now: Instant, state: Arc<CheckpointState>) -> Self {
        let (mut ids, mut ranges, mut parts, mut offset) = (Vec::new(), BTreeMap::new(), BTreeMap::new(), 0);
        for part in split_snapshot(&state.snapshot) {
            let id = PartId::compute(part);
            ids.push(id);
            parts.insert(id, offset..offset + part.len());
            offset += part.len();
        }
        for (id, range) in parts {
            ranges.entry(id.compute_tag()).or_insert_with(Vec::new).push(range);
        }
        Self { index: Piece::BaseIndex(ids).to_blob(), ranges, state, used_at: now }
    }

    pub fn get_tag(&self) -> BlobTag {
        self.index.tag()
    }

    /// Returns whether a requester with `progress` can decode a delta against this base.
    pub fn is_fetched(&self, progress: &BaseProgress) -> bool {
        progress.index_tag == Some(self.get_tag()) && progress.missing_tags.is_empty()
    }

    pub fn encode_delta(&self, checkpoint: &Checkpoint, snapshot: &[u8]) -> Blob {
        let delta = Delta::encode(&self.state.snapshot, snapshot);
        Piece::StateDelta(self.get_tag(), Box::new(checkpoint.clone()), delta).to_blob()
    }

    /// Returns the next blobs for a requester with `progress`: the index, or else the parts that it has listed.
    pub fn build_blobs(&self, now: Instant, cache: &mut PieceCache, progress: &BaseProgress) -> Result<Vec<Blob>> {
        if progress.index_tag != Some(self.get_tag()) {
            return Ok(vec![self.index.clone()]);
        }
        let ranges = progress.missing_tags.iter().filter_map(|tag| self.ranges.get(tag)).flatten();
        let build_blob = |range: &Range<usize>| {
            let build_piece = || Ok(Some(Piece::BasePart(self.state.snapshot[range.clone()].to_vec())));
            cache.get_or_build(now, &(self.get_tag(), range.start, "part"), build_piece).transpose()
        };
        ranges.filter_map(build_blob).collect()
    }
}
