//! Writes CSV in which users' text stays text.

/// Without it, Excel reads UTF-8 in the system's legacy encoding.
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

fn starts_formula(text: &str) -> bool {
    let text = text.trim_start_matches(|character: char| character.is_whitespace() || character == '"');
    text.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}

/// Prefixes an apostrophe where a spreadsheet would start a formula, a number or a date. A cell can also start after a
/// semicolon, a tab or a line break, in a spreadsheet whose locale does not separate at commas.
pub fn escape_text(text: &str) -> String {
    let parts = text.split_inclusive([';', '\t', '\r', '\n']).enumerate().flat_map(|(index, part)| {
        let is_numeric = index == 0 && part.trim_start().starts_with(|character: char| character.is_ascii_digit());
        [if is_numeric || starts_formula(part) { "'" } else { "" }, part]
    });
    parts.collect()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_formulas_and_numbers_and_leaves_other_text() {
        for (text, expected) in [
            ("=SUM(A1)", "'=SUM(A1)"),
            (" @cmd", "' @cmd"),
            ("-1+2", "'-1+2"),
            ("007", "'007"),
            ("a;=1;\"+2", "a;'=1;'\"+2"),
            ("Zoë, 2 beers; thanks", "Zoë, 2 beers; thanks"),
            ("", ""),
        ] {
            assert_eq!(escape_text(text), expected);
        }
    }
}
