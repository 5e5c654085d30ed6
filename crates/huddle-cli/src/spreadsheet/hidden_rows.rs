//! Detects rows that two stray quotes have merged into one quoted cell, which is valid CSV.

use csv::StringRecord;

/// A group id has this length, and a ticket or a vendor identity is longer.
const MIN_IDENTIFIER_BYTES: usize = 64;
const MAX_UNIT_BYTES: usize = 3;

/// Returns whether `record`, read without quotes, gives several rows with a value in `required_column` of `columns`.
pub fn has_hidden_rows(record: &StringRecord, columns: &[String], required_column: &str, delimiter: u8) -> bool {
    let index = columns.iter().position(|name| name == required_column).unwrap_or(0);
    let (value, delimiter) = (record.get(index).unwrap_or_default(), char::from(delimiter));
    let text = Vec::from_iter(record).join(&delimiter.to_string());
    let lines = text.lines().filter(|line| !line.trim().is_empty());
    let lines = Vec::from_iter(lines.map(|line| Vec::from_iter(line.split(delimiter))));
    let has_identifier = |cells: &&Vec<&str>| cells.get(index).is_some_and(|cell| is_identifier(cell.trim()));
    value.trim().contains('\n')
        || match required_column {
            "amount" => has_several_orders(&lines, index, columns.len(), value.starts_with(' ')),
            // Any text can be a name, so only the delimiters are evidence.
            "name" => record.iter().any(|cell| cell.contains('\n') && has_cell_boundary(cell, delimiter)),
            _ => lines.iter().filter(has_identifier).count() > 1,
        }
}

fn is_identifier(cell: &str) -> bool {
    cell.len() >= MIN_IDENTIFIER_BYTES && !cell.contains(char::is_whitespace)
}

/// Returns whether `cell` has a digit and no more text than a currency's code or sign.
fn resembles_amount(cell: &[u8]) -> bool {
    let text_bytes = cell.iter().filter(|byte| byte.is_ascii_alphabetic() || !byte.is_ascii()).count();
    text_bytes <= MAX_UNIT_BYTES && cell.iter().any(u8::is_ascii_digit)
}

/// Returns whether `cell` is one number with at most a unit, unlike a postal code or a time.
fn is_amount(cell: &str) -> bool {
    let number = cell.trim_matches(|character: char| !character.is_ascii_digit());
    let text = cell.trim();
    resembles_amount(cell.as_bytes())
        && !(text.starts_with(char::is_alphabetic) && text.ends_with(char::is_alphabetic))
        && !number.contains(|character: char| character.is_alphabetic() || character == ':')
}

/// Returns whether several of `lines` have an amount at `index`. A delimiter before a space is punctuation, as in an
/// address, unless the record's own amount `is_padded` or every line is a valid row of at most `column_count` cells.
fn has_several_orders(lines: &[Vec<&str>], index: usize, column_count: usize, is_padded: bool) -> bool {
    let has_amount = |cells: &&Vec<&str>| cells.len() > 1 && cells.get(index).is_some_and(|cell| is_amount(cell));
    let is_table = lines.iter().all(|cells| has_amount(&cells) && cells.len() <= column_count);
    let is_delimited = |cells: &&Vec<&str>| is_padded || is_table || !cells[index.max(1)].starts_with(' ');
    lines.iter().filter(has_amount).filter(is_delimited).count() > 1
}

/// Returns whether, in a line of the quoted `cell`, text or the closing quote directly follows the first `delimiter`.
fn has_cell_boundary(cell: &str, delimiter: char) -> bool {
    let is_boundary = |(_, rest): (&str, &str)| rest.starts_with(|character| character != ' ');
    format!("{cell}\"").lines().filter_map(|line| line.split_once(delimiter)).any(is_boundary)
}
