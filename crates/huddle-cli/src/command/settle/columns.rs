//! The operator's own columns, such as a bank account or an order number, which the outputs repeat.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use huddle_types::PublicKey;

use crate::spreadsheet::{Sheet, encode_sheet, escape_text};

/// Returns the columns that `huddle issuer` writes to a file such as `sheet`.
fn get_issued_columns(sheet: &Sheet) -> &'static [&'static str] {
    match sheet.required_column.as_str() {
        "ticket" => &["amount", "currency", "ticket", "ticket_key"],
        "vendor" => &["vendor", "vendor_key"],
        "group" => &["group"],
        _ => &[],
    }
}

#[derive(Default)]
pub struct InputColumns {
    /// From `--vendors` and `--stalls`.
    pub payees: CarriedColumns,
    pub tickets: CarriedColumns,
}

/// The cells of the input files, by the key of the ticket or the payee that their row lists.
#[derive(Clone, Default)]
pub struct CarriedColumns {
    names: Vec<String>,
    /// The nonempty cells, by index in `names`.
    rows: BTreeMap<PublicKey, BTreeMap<usize, String>>,
}

impl CarriedColumns {
    /// Adds the columns of `sheet` that are not among `skipped_names`. `keys` has one key per row.
    pub fn add_sheet(&mut self, sheet: &Sheet, keys: &[PublicKey], skipped_names: &[&str]) -> Result<()> {
        let mut seen_names = Vec::new();
        for column in sheet.list_public_columns(&[get_issued_columns(sheet), skipped_names].concat()) {
            let title = &sheet.header.cells[column];
            let repeat_count = seen_names.iter().filter(|&&seen| seen == title).count();
            let name = if repeat_count == 0 { title.clone() } else { format!("{title}_{}", repeat_count + 1) };
            seen_names.push(title);
            let index = self.insert_name(&name);
            for (row, key) in sheet.rows.iter().zip(keys).filter(|(row, _)| !row.cells[column].is_empty()) {
                let cell = &row.cells[column];
                let kept = self.rows.entry(*key).or_default().entry(index).or_insert_with(|| cell.clone());
                let cause = || format!("column {name:?} is {cell:?}, and {kept:?} in an earlier row of {key}");
                ensure!(kept == cell, row.build_error(cause()));
            }
        }
        Ok(())
    }

    fn insert_name(&mut self, name: &str) -> usize {
        self.names.iter().position(|each| each == name).unwrap_or_else(|| {
            self.names.push(name.to_owned());
            self.names.len() - 1
        })
    }

    /// Adds the rows of `other`, whose keys differ from these.
    pub fn add_columns(&mut self, other: &Self) {
        let indices = Vec::from_iter(other.names.iter().map(|name| self.insert_name(name)));
        for (key, row) in &other.rows {
            self.rows.insert(*key, row.iter().map(|(&index, cell)| (indices[index], cell.clone())).collect());
        }
    }

    /// Makes the row of `key` that of `new_key` too, unless that has one.
    pub fn copy_row(&mut self, key: &PublicKey, new_key: PublicKey) {
        if let Some(row) = self.rows.get(key).cloned() {
            self.rows.entry(new_key).or_insert(row);
        }
    }

    /// Iterates over the column names and the nonempty cells of `key`.
    pub fn iter_cells(&self, key: &PublicKey) -> impl Iterator<Item = (&str, &str)> {
        self.rows.get(key).into_iter().flatten().map(|(&index, cell)| (self.names[index].as_str(), cell.as_str()))
    }

    /// Encodes a file whose rows end with the cells of their keys. A name that `header` has gets the prefix `input_`.
    pub fn encode_sheet(&self, header: &[&str], rows: impl IntoIterator<Item = (PublicKey, Vec<String>)>) -> Vec<u8> {
        let format_name =
            |name: &String| if header.contains(&name.as_str()) { format!("input_{name}") } else { escape_text(name) };
        let header =
            Vec::from_iter(header.iter().map(|&name| name.to_owned()).chain(self.names.iter().map(format_name)));
        let rows = rows.into_iter().map(|(key, cells)| {
            let get_cell = move |index| Some(escape_text(self.rows.get(&key)?.get(&index)?));
            cells.into_iter().chain((0..self.names.len()).map(move |index| get_cell(index).unwrap_or_default()))
        });
        encode_sheet(&header, rows)
    }
}
