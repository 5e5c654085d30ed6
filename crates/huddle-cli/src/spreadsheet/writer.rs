//! Writes CSV in which users' text never runs as a formula.

use encoding_rs::WINDOWS_1252;

use super::{Sheet, is_same_name, is_unambiguous_text};

/// Its byte is "ė" in Windows-1257. Text with it may be copied by [`Sheet::encode_copy`], but not signed.
pub const COPY_ONLY_LETTER: &str = "ë";
/// Without it, Excel reads UTF-8 in the system's legacy encoding.
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Returns whether a text form's prefix precedes a colon, a URL's escape or a long encoded run, unlike in an email address.
fn has_secret_text(cell: &str) -> bool {
    let cell = cell.to_ascii_lowercase();
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && !"-_".contains(character);
    let prefixes = ["huddle-ticket", "huddle-replacement", "huddle-vendor"];
    let mut suffixes = prefixes.iter().filter_map(|prefix| Some(cell.split_once(prefix)?.1));
    suffixes.any(|rest| rest.starts_with([':', '%']) || rest.split(is_separator).any(|run| run.len() >= 32))
}

fn starts_formula(text: &str) -> bool {
    let text = text.trim_start_matches(|character: char| character.is_whitespace() || character == '"');
    match text.strip_prefix(['+', '-']) {
        Some(rest) => !is_inert_number(rest),
        None => text.starts_with(['=', '@', '＝', '＋', '－', '＠']),
    }
}

/// Returns whether `text`, after a sign, is a number or a phone number that is no arithmetic expression. `49-151` is an
/// expression; `1 (555) 123-4567` is none, because it has two operands with no operator between them.
fn is_inert_number(text: &str) -> bool {
    let has_adjacent_operands =
        text.as_bytes().windows(3).any(|bytes| matches!(bytes, [b'0'..=b'9', b' ', b'0'..=b'9' | b'(']));
    let allowed = if has_adjacent_operands { " .,()-/" } else { ".," };
    text.chars().all(|character| character.is_ascii_digit() || allowed.contains(character))
}

/// Prefixes an apostrophe where a spreadsheet would run a formula. A cell can also start after a semicolon, a tab or a
/// line break, in a spreadsheet whose locale does not separate at commas.
pub fn escape_text(text: &str) -> String {
    let parts = text.split_inclusive([';', '\t', '\r', '\n']);
    parts.flat_map(|part| [if starts_formula(part) { "'" } else { "" }, part]).collect()
}

/// Formats `unix_time_ms` in UTC as RFC 3339, or returns an empty string if it is beyond the year 9999.
pub fn format_time(unix_time_ms: u64) -> String {
    jiff::Timestamp::from_second((unix_time_ms / 1000) as i64).map(|time| time.to_string()).unwrap_or_default()
}

/// Encodes `rows`, whose text from users must have passed [`escape_text`].
pub fn encode_rows(rows: impl IntoIterator<Item: IntoIterator<Item: AsRef<[u8]>>>) -> Vec<u8> {
    let mut writer = csv::WriterBuilder::new().flexible(true).from_writer(Vec::new());
    rows.into_iter().for_each(|row| writer.write_record(row).expect("writing to memory cannot fail"));
    writer.into_inner().expect("writing to memory cannot fail")
}

/// Encodes a whole file.
pub fn encode_sheet(
    header: &[impl AsRef<[u8]>],
    rows: impl IntoIterator<Item: IntoIterator<Item = String>>,
) -> Vec<u8> {
    [BYTE_ORDER_MARK, &encode_rows([header]), &encode_rows(rows)].concat()
}

impl Sheet {
    /// Returns the indices of the named columns that can be copied to a UTF-8 file without secrets, except for
    /// `skipped_names`. It warns of each other column that it omits.
    pub fn list_public_columns(&self, skipped_names: &[&str]) -> Vec<usize> {
        let is_copied = |&index: &usize| {
            let name = self.header.cells[index].as_str();
            let mut cells = [&self.header].into_iter().chain(&self.rows).map(|row| row.cells[index].as_str());
            if name.is_empty() || skipped_names.iter().any(|skipped| is_same_name(name, skipped)) {
                return false;
            }
            if cells.clone().any(has_secret_text) {
                let title = if has_secret_text(name) { format!("{}", index + 1) } else { format!("{name:?}") };
                eprintln!("warning: column {title} is not copied, because a cell may hold a secret");
                return false;
            }
            let is_ambiguous = self.is_encoding_assumed && cells.any(|cell| !is_unambiguous_text(cell, ""));
            if is_ambiguous {
                eprintln!("warning: column {name:?} is not copied, because its text is not UTF-8; pass --encoding");
            }
            !is_ambiguous
        };
        (0..self.header.cells.len()).filter(is_copied).collect()
    }

    /// Encodes a file with this sheet's cells, which have passed [`Self::check_encoding`], and otherwise only ASCII. It is
    /// UTF-8, unless a letter depends on the assumed code page: then every character keeps the byte that it was read from.
    pub fn encode_copy(
        &self,
        header: &[String],
        rows: impl IntoIterator<Item: IntoIterator<Item = String>>,
    ) -> Vec<u8> {
        let bytes = encode_sheet(header, rows);
        let text = String::from_utf8_lossy(&bytes[BYTE_ORDER_MARK.len()..]);
        if !(self.is_encoding_assumed && text.contains(COPY_ONLY_LETTER)) {
            return bytes;
        }
        eprintln!("note: the input is not UTF-8, so the output keeps its code page. For UTF-8, pass --encoding.");
        WINDOWS_1252.encode(&text).0.into_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_only_formulas() {
        for (text, expected) in [
            ("=SUM(A1)", "'=SUM(A1)"),
            (" @cmd", "' @cmd"),
            ("-1+2", "'-1+2"),
            ("+49-151-123", "'+49-151-123"),
            ("+1 2+cmd|' /C calc'!A0", "'+1 2+cmd|' /C calc'!A0"),
            ("a;=1;\"+A2", "a;'=1;'\"+A2"),
            ("+1\n*A2", "'+1\n*A2"),
        ] {
            assert_eq!(escape_text(text), expected);
        }
        for text in
            ["", "-", "007", "-12.50", "3 Amigos", "+4915112345678", "+1 (555) 123-4567", "Zoë, 2 beers; thanks"]
        {
            assert_eq!(escape_text(text), text);
        }
    }
}
