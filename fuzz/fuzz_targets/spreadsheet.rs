//! Parses CSV files. Every row of a result fits the header, and every error names a row.

#![no_main]

#[path = "../../crates/huddle-cli/src/spreadsheet/hidden_rows.rs"]
mod hidden_rows;
#[path = "../../crates/huddle-cli/src/spreadsheet/reader.rs"]
mod reader;

use huddle_types::Currency;

fn list_seeds() -> Vec<Vec<u8>> {
    ["name,amount\nZoë,86.40\n\"Ben, Jr.\",1250\n", "\u{feff}sep=;\r\nName;Amount\r\nZoë;86,40\r\n"]
        .map(Vec::from)
        .into()
}

fn check_input(input: &[u8]) {
    let result = reader::Sheet::parse(input, "amount", &Currency::default().list_units()).and_then(|sheet| {
        assert!(sheet.header.cells.contains(&sheet.required_column));
        assert!(sheet.rows.iter().all(|row| row.cells.len() == sheet.header.cells.len()));
        sheet.check_encoding(|_, cell| reader::is_unambiguous_text(cell, "€"))?;
        sheet.parse_column("amount", |cell| Currency::default().parse_amount(cell))
    });
    assert!(result.err().is_none_or(|error| error.to_string().starts_with("row ")));
}

huddle_fuzz::define_target!(list_seeds, check_input);
