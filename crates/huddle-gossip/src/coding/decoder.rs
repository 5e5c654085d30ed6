//! Incremental Gaussian elimination in which each unknown is one chunk of a missing event.

use huddle_types::EventId;

use super::field::{add_scaled, divide, is_zero};
use crate::wire::Repair;

/// Bounds the work per equation. A node that lacks more events requests them.
const MAX_UNKNOWNS: usize = 512;

/// A set of repair sections, by their serial numbers modulo its width.
pub(super) type Sources = u128;

struct Row {
    sources: Sources,
    /// One per unknown; zeros at the end may be omitted.
    coefficients: Vec<u8>,
    value: Vec<u8>,
}

impl Row {
    fn get_coefficient(&self, column: usize) -> u8 {
        self.coefficients.get(column).copied().unwrap_or(0)
    }

    /// Clears `column` with `pivot_row`, whose coefficient there is 1.
    fn eliminate(&mut self, column: usize, pivot_row: &Self) {
        let factor = self.get_coefficient(column);
        if factor != 0 {
            add_scaled(&mut self.coefficients, &pivot_row.coefficients, factor);
            add_scaled(&mut self.value, &pivot_row.value, factor);
            self.sources |= pivot_row.sources;
        }
    }
}

/// One of the `count` chunks of an event.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
pub(super) struct Chunk {
    pub id: EventId,
    pub index: u8,
    pub count: u8,
}

impl Chunk {
    /// Returns this chunk of the event's encoding.
    pub fn slice(self, bytes: &[u8]) -> &[u8] {
        bytes.chunks(Repair::CHUNK_BYTES).nth(self.index.into()).unwrap_or_default()
    }
}

struct Unknown {
    chunk: Chunk,
    /// The row that has its pivot in this column.
    row: Option<Row>,
}

/// A linear system in reduced row echelon form. Older unknowns come first and are preferred as pivots, so that an
/// unknown which later equations no longer cover is still solved once the newer ones are.
#[derive(Default)]
pub(super) struct Decoder {
    unknowns: Vec<Unknown>,
}

impl Decoder {
    fn find_column(&self, predicate: impl Fn(Chunk) -> bool) -> Option<usize> {
        self.unknowns.iter().position(|unknown| predicate(unknown.chunk))
    }

    pub fn count_unknowns(&self) -> usize {
        self.unknowns.len()
    }

    pub fn count_equations(&self) -> usize {
        self.unknowns.iter().filter(|unknown| unknown.row.is_some()).count()
    }

    /// Lists the events whose chunks have equations. Each is solved once the other unknowns are.
    pub fn iter_pivots(&self) -> impl Iterator<Item = EventId> {
        self.unknowns
            .iter()
            .filter(|unknown| unknown.row.is_some())
            .map(|unknown| unknown.chunk)
            .filter(|chunk| chunk.index + 1 == chunk.count)
            .map(|chunk| chunk.id)
    }

    /// Adds the equation `sum(coefficient * chunk) = value`. Returns whether it raised the rank.
    pub fn add_equation(&mut self, terms: &[(Chunk, u8)], value: Vec<u8>, sources: Sources) -> bool {
        let mut row = Row { sources, coefficients: vec![0; self.unknowns.len()], value };
        for &(chunk, coefficient) in terms {
            if let Some(column) = self.find_column(|other| other == chunk) {
                row.coefficients[column] = coefficient;
            } else {
                self.unknowns.push(Unknown { chunk, row: None });
                row.coefficients.push(coefficient);
            }
        }
        if self.unknowns.len() > MAX_UNKNOWNS {
            // Refusing the equation instead would keep the decoder full for good.
            self.unknowns.clear();
            return false;
        }
        self.insert_row(row)
    }

    fn insert_row(&mut self, mut row: Row) -> bool {
        for (column, unknown) in self.unknowns.iter().enumerate() {
            if let Some(pivot_row) = &unknown.row {
                row.eliminate(column, pivot_row);
            }
        }
        let Some(pivot) = row.coefficients.iter().position(|&coefficient| coefficient != 0) else { return false };
        let leading = row.coefficients[pivot];
        divide(&mut row.coefficients, leading);
        divide(&mut row.value, leading);
        self.iter_rows().for_each(|other| other.eliminate(pivot, &row));
        self.unknowns[pivot].row = Some(row);
        true
    }

    fn iter_rows(&mut self) -> impl Iterator<Item = &mut Row> {
        self.unknowns.iter_mut().filter_map(|unknown| unknown.row.as_mut())
    }

    /// Replaces the unknown chunks of the event `id` by those of `bytes`.
    pub fn substitute(&mut self, id: EventId, bytes: &[u8]) {
        while let Some(column) = self.find_column(|chunk| chunk.id == id) {
            self.substitute_column(column, self.unknowns[column].chunk.slice(bytes));
        }
    }

    fn substitute_column(&mut self, column: usize, bytes: &[u8]) {
        for row in self.iter_rows().filter(|row| column < row.coefficients.len()) {
            let factor = row.coefficients.remove(column);
            if factor != 0 {
                add_scaled(&mut row.value, bytes, factor);
            }
        }
        if let Some(row) = self.unknowns.remove(column).row {
            self.insert_row(row);
        }
    }

    /// Drops the unknowns for which `is_obsolete` holds, at the cost of one equation each.
    pub fn remove_unknowns(&mut self, is_obsolete: impl Fn(EventId) -> bool) {
        while let Some(column) = self.find_column(|chunk| is_obsolete(chunk.id)) {
            let mut rows = self.unknowns.iter_mut().rev().map(|unknown| &mut unknown.row);
            if let Some(mut row) = rows.find_map(|row| row.take_if(|row| row.get_coefficient(column) != 0)) {
                let leading = row.coefficients[column];
                divide(&mut row.coefficients, leading);
                divide(&mut row.value, leading);
                self.iter_rows().for_each(|other| other.eliminate(column, &row));
            }
            self.substitute_column(column, &[]);
        }
    }

    /// Removes and returns an event whose chunks are all solved. Its bytes may end in zero padding.
    pub fn take_solution(&mut self) -> Option<(EventId, Vec<u8>, Sources)> {
        let get_solution = |column: usize| {
            let row = self.unknowns.get(column)?.row.as_ref()?;
            is_zero(&row.coefficients[column + 1..]).then_some(row)
        };
        // An event's chunks enter together, so they are adjacent.
        let mut first_chunks = self.unknowns.iter().enumerate().filter(|(_, unknown)| unknown.chunk.index == 0);
        let (id, bytes, sources) = first_chunks.find_map(|(first_column, Unknown { chunk, .. })| {
            let (mut bytes, mut sources) = (Vec::new(), 0);
            for index in 0..usize::from(chunk.count) {
                bytes.resize(index * Repair::CHUNK_BYTES, 0);
                let row = get_solution(first_column + index)?;
                bytes.extend(&row.value);
                sources |= row.sources;
            }
            Some((chunk.id, bytes, sources))
        })?;
        self.substitute(id, &bytes);
        Some((id, bytes, sources))
    }
}
