//! Unique labels for log positions, with lookup in both directions.
//!
//! A busy payer labels 400,000 transfers in six hours with its clients' ids. So each label is stored once, and both
//! tables put many labels into one row.

use std::collections::BTreeMap;

use huddle_types::{Hash, Position};

use crate::{Direction, Result, Store, Table};

/// By `position / ROW_LENGTH`: each label with `position % ROW_LENGTH`.
const LABELS: Table<u64, Vec<(u8, String)>> = Table::new("store.labels");
/// By the first part of a label's hash: the second part, and the position.
const POSITIONS: Table<[u8; 2], Vec<(u8, Position)>> = Table::new("store.label_positions");
const ROW_LENGTH: u64 = 64;

/// Returns 15 and 8 bits of the hash of `label`.
fn hash_label(label: &str) -> ([u8; 2], u8) {
    let [first, second, third, ..] = Hash::compute("huddle/label", label).0;
    ([first, second >> 1], third)
}

impl Store {
    /// Gives `position` the `label`, which no other position may have.
    pub fn put_label(&mut self, position: Position, label: &str) -> Result<()> {
        let mut labels = self.database.get_row(&LABELS, &(position / ROW_LENGTH))?.unwrap_or_default();
        labels.push(((position % ROW_LENGTH) as u8, label.to_owned()));
        self.database.put_row(&LABELS, &(position / ROW_LENGTH), &labels);
        let (key, fingerprint) = hash_label(label);
        let mut positions = self.database.get_row(&POSITIONS, &key)?.unwrap_or_default();
        positions.push((fingerprint, position));
        self.database.put_row(&POSITIONS, &key, &positions);
        Ok(())
    }

    /// Returns the label of `position`.
    pub fn get_label(&self, position: Position) -> Result<Option<String>> {
        Ok(self.read_labels(&[position])?.remove(&position))
    }

    /// Returns the labels of `positions`, and may add those of nearby ones. A sorted list decodes each row once.
    pub fn read_labels(&self, positions: &[Position]) -> Result<BTreeMap<Position, String>> {
        let mut labels = Vec::new();
        for chunk in positions.chunk_by(|left, right| left / ROW_LENGTH == right / ROW_LENGTH) {
            let row_index = chunk[0] / ROW_LENGTH;
            let row = self.database.get_row(&LABELS, &row_index)?.into_iter().flatten();
            labels.extend(row.map(|(offset, label)| (row_index * ROW_LENGTH + u64::from(offset), label)));
        }
        Ok(labels.into_iter().collect())
    }

    /// Returns every label.
    pub fn list_labels(&self) -> Result<Vec<String>> {
        let rows = self.read_rows(&LABELS, .., Direction::Ascending, usize::MAX)?;
        Ok(rows.into_iter().flat_map(|(_, row)| row).map(|(_, label)| label).collect())
    }

    /// Returns the position that has `label`.
    pub fn find_labeled_position(&self, label: &str) -> Result<Option<Position>> {
        let (key, fingerprint) = hash_label(label);
        for (other_fingerprint, position) in self.database.get_row(&POSITIONS, &key)?.into_iter().flatten() {
            if other_fingerprint == fingerprint && self.get_label(position)?.as_deref() == Some(label) {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }
}
