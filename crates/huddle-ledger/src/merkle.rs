//! An append-only Merkle tree, which splits `n` leaves after the largest power of two below `n`.
//!
//! The node at `(level, index)` covers the leaves `index << level .. (index + 1) << level`. A tree of `length` leaves
//! has one *peak* per set bit of `length`, and its root folds the peaks from right to left.

use std::collections::BTreeMap;

use huddle_types::{Hash, InclusionProof, LogRecord};
use serde::{Deserialize, Serialize};

/// Returns the leaf of `record`.
pub fn hash_record(record: &LogRecord) -> Hash {
    Hash::compute("huddle/record", record)
}

/// Returns the [`huddle_types::Account::history_digest`] that follows `digest` after the record with the hash `leaf`.
pub fn extend_history(digest: &Hash, position: u64, leaf: &Hash) -> Hash {
    Hash::compute("huddle/history", &(digest, position, leaf))
}

/// Returns the parent of two nodes. Keyed mode separates it from every leaf, and costs one compression.
pub fn hash_parent(left: &Hash, right: &Hash) -> Hash {
    Hash(blake3::keyed_hash(b"huddle/merkle-parent\0\0\0\0\0\0\0\0\0\0\0\0", [left.0, right.0].as_flattened()).into())
}

/// Returns the root of the tree with these `peaks`, or `None` if there are none.
pub fn fold_peaks(peaks: &[Hash]) -> Option<Hash> {
    peaks.iter().rev().copied().reduce(|right, left| hash_parent(&left, &right))
}

/// Returns the `(level, index)` of each peak of a tree of `length` leaves, from left to right.
pub fn get_peak_coordinates(length: u64) -> impl Iterator<Item = (u32, u64)> {
    (0..u64::BITS)
        .rev()
        .filter(move |level| (length >> level) & 1 == 1)
        .map(move |level| (level, (length >> level) - 1))
}

/// The peaks of a tree, which suffice to append leaves and compute the root.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accumulator {
    length: u64,
    peaks: Vec<Hash>,
}

impl Accumulator {
    /// The number of leaves.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// The hashes at [`get_peak_coordinates`].
    pub fn peaks(&self) -> &[Hash] {
        &self.peaks
    }

    /// Iterates over the level, index and hash of each peak.
    pub fn iter_peaks(&self) -> impl Iterator<Item = ((u32, u64), Hash)> {
        get_peak_coordinates(self.length).zip(self.peaks.iter().copied())
    }

    /// Appends `leaf`.
    pub fn append_leaf(&mut self, leaf: Hash) {
        self.append_leaf_with(leaf, |_, _, _| {});
    }

    /// Appends `leaf` and calls `visit_node(level, index, hash)` for it and for each parent that it completes.
    pub fn append_leaf_with(&mut self, leaf: Hash, visit_node: impl FnMut(u32, u64, &Hash)) {
        self.append_subtree(0, leaf, visit_node);
    }

    /// The length must be a multiple of `1 << first_level`.
    fn append_subtree(&mut self, first_level: u32, mut node: Hash, mut visit_node: impl FnMut(u32, u64, &Hash)) {
        visit_node(first_level, self.length >> first_level, &node);
        for level in first_level + 1..=first_level + (self.length >> first_level).trailing_ones() {
            node = hash_parent(&self.peaks.pop().expect("there is one peak per set bit of length"), &node);
            visit_node(level, self.length >> level, &node);
        }
        self.peaks.push(node);
        self.length += 1 << first_level;
    }

    /// Returns the root, which is [`Hash::ZERO`] for an empty tree.
    pub fn compute_root(&self) -> Hash {
        fold_peaks(&self.peaks).unwrap_or(Hash::ZERO)
    }
}

/// The level and root of consecutive subtrees that cover a whole tree. They prove its nodes to anyone who knows its peaks.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtrees(pub Vec<(u32, Hash)>);

/// Nodes by level and index.
pub type Nodes = BTreeMap<(u32, u64), Hash>;

impl Subtrees {
    /// Returns the tree, and the subtrees' roots with their ancestors. Returns `None` if a subtree is misaligned.
    pub fn compute_nodes(&self) -> Option<(Accumulator, Nodes)> {
        let (mut tree, mut nodes) = (Accumulator::default(), Nodes::new());
        for &(level, root) in &self.0 {
            let leaf_count = 1u64.checked_shl(level).filter(|&count| tree.length.is_multiple_of(count))?;
            tree.length.checked_add(leaf_count)?;
            tree.append_subtree(level, root, |level, index, hash| {
                nodes.insert((level, index), *hash);
            });
        }
        Some((tree, nodes))
    }
}

impl FromIterator<Hash> for Accumulator {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaves: I) -> Self {
        let mut accumulator = Self::default();
        leaves.into_iter().for_each(|leaf| accumulator.append_leaf(leaf));
        accumulator
    }
}

/// Returns the level of the peak above the leaf at `position`, or `None` unless `position < length`.
fn find_peak_level(position: u64, length: u64) -> Option<u32> {
    (position < length).then(|| (position ^ length).ilog2())
}

/// Builds the proof for the leaf at `position` in the tree of the first `length` leaves. It calls
/// `get_node(level, index)` only for complete nodes, and returns `None` if that does or if `position >= length`.
pub fn build_proof(
    position: u64,
    length: u64,
    mut get_node: impl FnMut(u32, u64) -> Option<Hash>,
) -> Option<InclusionProof> {
    let peak_level = find_peak_level(position, length)?;
    let mut path = (0..peak_level).map(|level| get_node(level, (position >> level) ^ 1)).collect::<Option<Vec<_>>>()?;
    let (mut left_peaks, mut right_peaks) = (Vec::new(), Vec::new());
    for (level, index) in get_peak_coordinates(length).filter(|&(level, _)| level != peak_level) {
        let peaks = if level > peak_level { &mut left_peaks } else { &mut right_peaks };
        peaks.push(get_node(level, index)?);
    }
    path.extend(fold_peaks(&right_peaks));
    path.extend(left_peaks.iter().rev());
    Some(InclusionProof(path))
}

/// Builds the proof for `leaves[position]` in time linear in `leaves.len()`.
pub fn build_proof_from_leaves(position: u64, leaves: &[Hash]) -> Option<InclusionProof> {
    build_proof(position, leaves.len() as u64, |level, index| {
        let subtree = leaves.chunks(1 << level).nth(index as usize)?;
        Some(subtree.iter().copied().collect::<Accumulator>().compute_root())
    })
}

/// Returns whether `proof` shows `leaf` at `position` in the tree with this `length` and `root`.
pub fn verify_proof(proof: &InclusionProof, leaf: Hash, position: u64, length: u64, root: &Hash) -> bool {
    let Some(peak_level) = find_peak_level(position, length) else { return false };
    let has_right_peaks = length.trailing_zeros() < peak_level;
    let left_peak_count = (length >> peak_level).count_ones() as usize - 1;
    let sibling_is_left: Vec<bool> = (0..peak_level)
        .map(|level| (position >> level) & 1 == 1)
        .chain(has_right_peaks.then_some(false))
        .chain(std::iter::repeat_n(true, left_peak_count))
        .collect();
    let computed_root = proof.0.iter().zip(&sibling_is_left).fold(leaf, |node, (sibling, &is_left)| {
        if is_left { hash_parent(sibling, &node) } else { hash_parent(&node, sibling) }
    });
    proof.0.len() == sibling_is_left.len() && computed_root == *root
}
