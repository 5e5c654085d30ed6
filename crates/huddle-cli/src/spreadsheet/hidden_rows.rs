//! Detects rows that two stray quotes have merged into one quoted cell, which is valid CSV.

use csv::StringRecord;

/// A group id has this length, and a ticket or a vendor identity is longer.
const MIN_IDENTIFIER_BYTES: usize = 64;
/// An amount with another unit than the currency's, such as `10 USD`, has at most this many letters.
const MAX_UNIT_LETTERS: usize = 3;

/// How to recognize a row of one sheet.
pub struct RowFormat<'a> {
    pub columns: &'a [String],
    pub required_column: &'a str,
    /// The currency's code and symbol.
    pub units: &'a [String],
    pub delimiter: u8,
}

impl RowFormat<'_> {
    fn get_required_index(&self) -> usize {
        self.columns.iter().position(|name| name == self.required_column).unwrap_or(0)
    }

    /// Returns whether `record`, read without quotes, gives further rows with a value in `required_column`.
    /// If `is_header`, its first line is the header, and otherwise one of its lines has the record's own value.
    pub fn has_hidden_rows(&self, record: &StringRecord, is_header: bool) -> bool {
        let index = self.get_required_index();
        let (value, delimiter) = (record.get(index).unwrap_or_default(), char::from(self.delimiter));
        let text = Vec::from_iter(record).join(&delimiter.to_string());
        let lines = text.lines().filter(|line| !line.trim().is_empty()).skip(is_header.into());
        let lines = Vec::from_iter(lines.map(|line| Vec::from_iter(line.split(delimiter))));
        let has_identifier = |cells: &&Vec<&str>| cells.get(index).is_some_and(|cell| is_identifier(cell.trim()));
        let expected_count = usize::from(!is_header);
        !is_header && value.trim().contains('\n')
            || match self.required_column {
                "amount" => self.count_orders(&lines, index, value.starts_with(' ')) > expected_count,
                // Any text can be a name, so only the delimiters are evidence.
                "name" => record.iter().any(|cell| cell.contains('\n') && has_cell_boundary(cell, delimiter)),
                _ => lines.iter().filter(has_identifier).count() > expected_count,
            }
    }

    /// Returns whether `record`, read without the quotes before its amount, also fits `columns` and has another amount.
    pub fn has_shifted_amount(&self, record: &StringRecord) -> bool {
        let index = self.get_required_index();
        let leading_cells = record.iter().take(index).flat_map(|cell| cell.split(char::from(self.delimiter)));
        let cells = Vec::from_iter(leading_cells.chain(record.iter().skip(index)));
        self.required_column == "amount"
            && cells.len() <= self.columns.len()
            && cells.get(index).is_some_and(|&cell| record.get(index) != Some(cell) && self.is_amount(cell))
    }

    /// Returns whether `cell` is one number, in any script, with at most a unit, unlike a postal code or a time.
    /// That includes every text that `Currency::parse_amount` accepts.
    fn is_amount(&self, cell: &str) -> bool {
        let remove_unit = |text: String, unit: &String| text.replacen(&unit.to_ascii_uppercase(), "", 1);
        let text = self.units.iter().fold(cell.trim().to_ascii_uppercase(), remove_unit);
        let number = text.trim_matches(|character: char| !character.is_numeric());
        let has_letters_at_both_ends = text.starts_with(char::is_alphabetic) && text.ends_with(char::is_alphabetic);
        !number.is_empty()
            && text.matches(char::is_alphabetic).count() <= MAX_UNIT_LETTERS
            && !has_letters_at_both_ends
            && !number.contains(|character: char| character.is_alphabetic() || character == ':')
    }

    /// Counts the `lines` that have an amount at `index`. A delimiter before a space is punctuation, as in an
    /// address, unless the record's own amount `is_padded` or every line is a valid row.
    fn count_orders(&self, lines: &[Vec<&str>], index: usize, is_padded: bool) -> usize {
        let has_amount =
            |cells: &&Vec<&str>| cells.len() > 1 && cells.get(index).is_some_and(|cell| self.is_amount(cell));
        let is_table = lines.iter().all(|cells| has_amount(&cells) && cells.len() <= self.columns.len());
        let is_delimited = |cells: &&Vec<&str>| is_padded || is_table || !cells[index.max(1)].starts_with(' ');
        lines.iter().filter(has_amount).filter(is_delimited).count()
    }
}

fn is_identifier(cell: &str) -> bool {
    cell.len() >= MIN_IDENTIFIER_BYTES && !cell.contains(char::is_whitespace)
}

/// Returns whether, in a line of the quoted `cell`, text or the closing quote directly follows the first `delimiter`.
fn has_cell_boundary(cell: &str, delimiter: char) -> bool {
    let is_boundary = |(_, rest): (&str, &str)| rest.starts_with(|character| character != ' ');
    format!("{cell}\"").lines().filter_map(|line| line.split_once(delimiter)).any(is_boundary)
}
