//! Incremental Gaussian elimination in which each unknown is one missing event.

use huddle_types::EventId;

use super::field::{add_scaled, divide, is_zero};

/// Bounds the work per equation. A node that lacks more events requests them.
const MAX_UNKNOWNS: usize = 768;

struct Row {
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
        }
    }
}

struct Unknown {
    id: EventId,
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
    fn find_column(&self, id: EventId) -> Option<usize> {
        self.unknowns.iter().position(|unknown| unknown.id == id)
    }

    /// Lists the unknowns that have an equation. Each is solved once the other unknowns are.
    pub fn iter_pivots(&self) -> impl Iterator<Item = EventId> {
        self.unknowns.iter().filter(|unknown| unknown.row.is_some()).map(|unknown| unknown.id)
    }

    /// Adds the equation `sum(coefficient * event) = value`. Returns whether it raised the rank.
    pub fn add_equation(&mut self, terms: &[(EventId, u8)], value: Vec<u8>) -> bool {
        let mut row = Row { coefficients: vec![0; self.unknowns.len()], value };
        let known_count = self.unknowns.len();
        for &(id, coefficient) in terms {
            if let Some(column) = self.find_column(id) {
                row.coefficients[column] = coefficient;
            } else {
                self.unknowns.push(Unknown { id, row: None });
                row.coefficients.push(coefficient);
            }
        }
        if self.unknowns.len() > MAX_UNKNOWNS {
            self.unknowns.truncate(known_count);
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

    /// Replaces the unknown `id`, if it is one, by `bytes`.
    pub fn substitute(&mut self, id: EventId, bytes: &[u8]) {
        let Some(column) = self.find_column(id) else { return };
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
        while let Some(column) = self.unknowns.iter().position(|unknown| is_obsolete(unknown.id)) {
            let mut rows = self.unknowns.iter_mut().rev().map(|unknown| &mut unknown.row);
            if let Some(mut row) = rows.find_map(|row| row.take_if(|row| row.get_coefficient(column) != 0)) {
                let leading = row.coefficients[column];
                divide(&mut row.coefficients, leading);
                divide(&mut row.value, leading);
                self.iter_rows().for_each(|other| other.eliminate(column, &row));
            }
            self.substitute(self.unknowns[column].id, &[]);
        }
    }

    /// Removes and returns a solved unknown. Its bytes may end in zero padding.
    pub fn take_solution(&mut self) -> Option<(EventId, Vec<u8>)> {
        let (id, row) = self.unknowns.iter_mut().enumerate().find_map(|(column, unknown)| {
            Some((unknown.id, unknown.row.take_if(|row| is_zero(&row.coefficients[column + 1..]))?))
        })?;
        self.substitute(id, &[]);
        Some((id, row.value))
    }
}
