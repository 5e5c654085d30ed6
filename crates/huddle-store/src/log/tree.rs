//! The log's Merkle nodes.
//!
//! The store keeps every third level of the nodes that cover a chunk or more, and the nodes that stand in for missing
//! records. It computes any other node from its descendants.

use std::ops::Range;

use huddle_ledger::LogSuffix;
use huddle_ledger::merkle::{self, Subtrees};
use huddle_types::{Hash, InclusionProof, LogRecord, Position};

use super::chunk::{CHUNK_LENGTH, CHUNK_LEVEL};
use crate::{Direction, Result, Store, StoreError, Table};

/// By [`Node::to_key`].
const NODES: Table<u64, Hash> = Table::new("store.log_nodes");

/// Divides [`CHUNK_LEVEL`].
const LEVEL_STEP: u32 = 3;

/// The root of the subtree over the positions `index << level..(index + 1) << level`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Node {
    pub level: u32,
    pub index: u64,
}

impl Node {
    /// Keys increase in the order in which appending completes nodes.
    fn to_key(self) -> u64 {
        ((self.index + 1) << self.level) << u64::BITS.ilog2() | u64::from(self.level)
    }
}

/// Returns the fewest nodes that cover exactly `range`, from left to right.
pub(super) fn cover_range(mut range: Range<Position>) -> impl Iterator<Item = Node> {
    std::iter::from_fn(move || {
        let level = range.end.checked_sub(range.start)?.checked_ilog2()?.min(range.start.trailing_zeros());
        let node = Node { level, index: range.start >> level };
        range.start += 1 << level;
        Some(node)
    })
}

pub(super) fn create_missing_node_error() -> StoreError {
    StoreError::Corrupt("a Merkle node of the log is missing".into())
}

/// Extends a tree by records and whole subtrees, and collects the nodes that the store keeps.
#[derive(Default)]
pub(super) struct TreeBuilder {
    pub peaks: Vec<Hash>,
    /// Every appended leaf and subtree.
    pub appended: Subtrees,
    new_nodes: Vec<(Node, Hash)>,
}

impl TreeBuilder {
    pub fn append_record(&mut self, position: Position, record: &LogRecord) {
        self.merge_peaks(Node { level: 0, index: position }, merkle::hash_record(record));
    }

    pub fn append_subtree(&mut self, node: Node, hash: Hash) {
        self.new_nodes.push((node, hash));
        self.merge_peaks(node, hash);
    }

    fn merge_peaks(&mut self, mut node: Node, mut hash: Hash) {
        self.appended.0.push((node.level, hash));
        while node.index % 2 == 1 {
            hash = merkle::hash_parent(&self.peaks.pop().expect("a right child follows its sibling"), &hash);
            node = Node { level: node.level + 1, index: node.index / 2 };
            if node.level >= CHUNK_LEVEL && node.level.is_multiple_of(LEVEL_STEP) {
                self.new_nodes.push((node, hash));
            }
        }
        self.peaks.push(hash);
    }

    pub fn into_new_nodes(self) -> Vec<(Node, Hash)> {
        self.new_nodes
    }
}

/// Finds nodes, and retains the last decoded chunk.
pub(super) struct TreeReader<'a> {
    store: &'a Store,
    chunk_index: Option<u64>,
    records: Vec<(Position, LogRecord)>,
}

impl<'a> TreeReader<'a> {
    pub fn new(store: &'a Store) -> Self {
        Self { store, chunk_index: None, records: Vec::new() }
    }

    pub fn find_hashes(&mut self, nodes: impl IntoIterator<Item = Node>) -> Result<Option<Vec<Hash>>> {
        nodes.into_iter().map(|node| self.find_hash(node)).collect()
    }

    pub fn find_hash(&mut self, node: Node) -> Result<Option<Hash>> {
        if node.level < CHUNK_LEVEL
            && let Some(hash) = self.hash_records(node)?
        {
            return Ok(Some(hash));
        }
        let stored = self.store.database.get_row(&NODES, &node.to_key())?;
        if stored.is_some() || node.level == 0 {
            return Ok(stored);
        }
        let children = [0, 1].map(|side| Node { level: node.level - 1, index: 2 * node.index + side });
        Ok(self.find_hashes(children)?.map(|hashes| merkle::hash_parent(&hashes[0], &hashes[1])))
    }

    /// Computes a node within one chunk, if all its records are held.
    fn hash_records(&mut self, node: Node) -> Result<Option<Hash>> {
        let (start, count) = (node.index << node.level, 1 << node.level);
        let chunk_index = start / CHUNK_LENGTH;
        if self.chunk_index.replace(chunk_index) != Some(chunk_index) {
            self.records = self.store.read_chunk(chunk_index)?;
        }
        let records = &self.records[self.records.partition_point(|(position, _)| *position < start)..];
        let records = records.get(..count).filter(|records| records[count - 1].0 < start + count as u64);
        let hash_all = |records: &[(Position, LogRecord)]| {
            records.iter().map(|(_, record)| merkle::hash_record(record)).collect::<merkle::Accumulator>()
        };
        Ok(records.map(|records| hash_all(records).compute_root()))
    }
}

impl Store {
    /// Returns the Merkle root of the first `length` records, unless `length` lies inside a gap or beyond the log.
    pub fn compute_log_root(&self, length: u64) -> Result<Option<Hash>> {
        Ok(self.find_peaks(length)?.map(|peaks| merkle::fold_peaks(&peaks).unwrap_or(Hash::ZERO)))
    }

    /// Returns up to `limit` consecutive records that end the log of `length` records, unless its last ones lie in a gap.
    pub fn read_log_suffix(&self, length: u64, limit: usize) -> Result<Option<LogSuffix>> {
        let records = self.read_log(length, Direction::Descending, limit)?;
        let Some(&(start, _)) = records.last().filter(|_| length <= self.get_log_length()) else { return Ok(None) };
        let records = records.into_iter().rev().map(|(_, record)| record).collect();
        Ok(self.read_subtrees(0..start)?.map(|prefix| LogSuffix { prefix, records }))
    }

    /// Returns the proof of the record at `position` in the tree of the first `length` records, unless a node of it
    /// lies inside a gap.
    pub fn build_inclusion_proof(&self, position: Position, length: u64) -> Result<Option<InclusionProof>> {
        if length > self.get_log_length() {
            return Ok(None);
        }
        let mut reader = TreeReader::new(self);
        let mut result = Ok(());
        let proof = merkle::build_proof(position, length, |level, index| {
            reader.find_hash(Node { level, index }).map_err(|error| result = Err(error)).ok()?
        });
        result.map(|()| proof)
    }

    /// Returns a gap across which the Merkle nodes are missing. Without them, the records before it have no proof against
    /// a later checkpoint. Any slice of the gap supplies them.
    pub fn find_unlinked_gap(&self) -> Result<Option<Range<Position>>> {
        // No record precedes a gap at position 0, or the adjacent gaps of further checkpoints.
        let first_held = self.get_log_gaps().iter().fold(0, |end, gap| if gap.start == end { gap.end } else { end });
        Ok(self.find_proof_query(first_held)?.map(|(gap, _)| gap))
    }

    /// Returns a gap, and a position in it, whose [`Self::read_record_slice`] the proof of the record at `position`
    /// needs. Returns `None` once neither that record nor a Merkle node is missing.
    pub fn find_proof_query(&self, position: Position) -> Result<Option<(Range<Position>, Position)>> {
        for gap in self.get_log_gaps().iter().filter(|gap| gap.end > position) {
            let split = position.max(gap.start);
            let after = if split == position { position + 1 } else { split };
            let nodes = cover_range(gap.start..split).chain(cover_range(after..gap.end));
            let is_record_missing = split == position && self.get_record(position)?.is_none();
            if is_record_missing || TreeReader::new(self).find_hashes(nodes)?.is_none() {
                return Ok(Some((gap.clone(), split)));
            }
        }
        Ok(None)
    }

    /// Returns the fewest subtrees that cover `range`, unless a Merkle node of it is missing.
    pub fn read_subtrees(&self, range: Range<Position>) -> Result<Option<Subtrees>> {
        let hashes = TreeReader::new(self).find_hashes(cover_range(range.clone()))?;
        Ok(hashes.map(|hashes| Subtrees(cover_range(range).map(|node| node.level).zip(hashes).collect())))
    }

    pub(super) fn find_peaks(&self, length: u64) -> Result<Option<Vec<Hash>>> {
        if length > self.get_log_length() {
            Ok(None)
        } else {
            TreeReader::new(self).find_hashes(cover_range(0..length))
        }
    }

    /// Returns a builder that continues the tree of the first `length` records.
    pub(super) fn resume_tree(&self, length: u64) -> Result<Option<TreeBuilder>> {
        Ok(self.find_peaks(length)?.map(|peaks| TreeBuilder { peaks, ..TreeBuilder::default() }))
    }

    pub(super) fn save_nodes(&mut self, nodes: impl IntoIterator<Item = (Node, Hash)>) {
        nodes.into_iter().for_each(|(node, hash)| self.database.put_row(&NODES, &node.to_key(), &hash));
    }
}
