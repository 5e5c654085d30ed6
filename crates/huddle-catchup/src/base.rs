//! The transfer of a large snapshot, as a *base* and a delta.
//!
//! The base is an earlier snapshot. It is split into content-defined parts, so most of them are also parts of any other base.
//! A member fetches them at any rate and from any servers. The checkpoint that it then installs is a short delta, which
//! arrives while its buffer of frames still covers that checkpoint.

use huddle_link::blob::BlobTag;
use huddle_types::Hash;
use serde::{Deserialize, Serialize};

/// A longer snapshot is sent as a base and a delta. A whole one would not arrive within one attempt on a busy channel.
pub(crate) const MAX_WHOLE_SNAPSHOT_BYTES: usize = 128 * 1024;
/// The limits on the length of a part. Only the last is shorter.
pub(crate) const MIN_PART_BYTES: usize = 4 * 1024;
pub(crate) const MAX_PART_BYTES: usize = 32 * 1024;
/// Beyond the minimum, a part ends where this many leading bits of the rolling hash are zero: every 4 KiB on average.
const BOUNDARY_BIT_COUNT: u32 = 12;
/// A request lists this many missing parts.
pub(crate) const MAX_REQUESTED_PART_COUNT: usize = 16;

/// Identifies a part. It is long enough that a member cannot craft entries whose parts collide.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartId([u8; 16]);

impl PartId {
    pub(crate) fn compute(part: &[u8]) -> Self {
        Self(Hash::compute("huddle/snapshot-part", part).truncate())
    }

    /// Returns the short form that a request lists.
    pub(crate) fn compute_tag(&self) -> BlobTag {
        BlobTag::compute(&self.0)
    }
}

/// Splits `snapshot` at boundaries that depend only on the preceding 64 bytes and the limits of a part.
pub(crate) fn split_snapshot(mut snapshot: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let mut hash = 0_u64;
        let is_boundary = |(index, &byte): (usize, &u8)| {
            let mixed = (u64::from(byte) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            hash = (hash << 1).wrapping_add((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9));
            index + 1 >= MAX_PART_BYTES || index + 1 >= MIN_PART_BYTES && hash.leading_zeros() >= BOUNDARY_BIT_COUNT
        };
        let length = snapshot.iter().enumerate().position(is_boundary).map_or(snapshot.len(), |index| index + 1);
        snapshot.split_off(..length).filter(|part| !part.is_empty())
    })
}

/// How far a member has fetched a base.
///
/// A request appends it to [`crate::wire::SyncState::chunk_tags`] after a marker. A server of release 0.5.0 ignores those
/// tags, and a request without the marker gets a whole snapshot.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct BaseProgress {
    /// The tag of the base's index, which is the list of its parts.
    pub index_tag: Option<BlobTag>,
    /// The first parts that the member lacks.
    pub missing_tags: Vec<BlobTag>,
}

fn compute_marker() -> BlobTag {
    BlobTag::compute(b"huddle/base")
}

impl BaseProgress {
    pub fn append_tags(self, chunk_tags: &mut Vec<BlobTag>) {
        chunk_tags.extend([compute_marker()].into_iter().chain(self.index_tag).chain(self.missing_tags));
    }

    /// Returns `None` if the sender of `chunk_tags` cannot decode a delta.
    pub fn parse_tags(chunk_tags: &[BlobTag]) -> Option<Self> {
        let marker = compute_marker();
        let mut tags = chunk_tags.iter().copied().skip_while(|tag| *tag != marker);
        tags.next()?;
        Some(Self { index_tag: tags.next(), missing_tags: tags.take(MAX_REQUESTED_PART_COUNT).collect() })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn insertion_changes_only_the_parts_near_it() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut snapshot = Vec::from_iter((0..500_000).map(|_| rng.random_range(b'a'..=b'z')));
        let earlier_ids = Vec::from_iter(split_snapshot(&snapshot).map(PartId::compute));
        snapshot.splice(100_000..100_000, [0; 70]);
        let parts = Vec::from_iter(split_snapshot(&snapshot));
        assert_eq!(parts.concat(), snapshot);
        assert!((40..90).contains(&parts.len()), "{} parts", parts.len());
        let new_count = parts.iter().filter(|part| !earlier_ids.contains(&PartId::compute(part))).count();
        assert!((1..=3).contains(&new_count), "{new_count} new parts");
    }
}
