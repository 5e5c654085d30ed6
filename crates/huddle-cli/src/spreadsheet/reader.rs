//! Reads a table with a header row. A file that has two readings is refused with the row and the cause.

use std::fmt::Display;

use anyhow::{Result, anyhow, bail, ensure};
use encoding_rs::{UTF_8, WINDOWS_1252};

use super::hidden_rows::RowFormat;

/// With one column nothing shows the delimiter, and the first one keeps `12,50` in one cell.
const DELIMITERS: [u8; 4] = *b";\t,|";
/// The header may follow this many title rows.
const MAX_TITLE_ROWS: usize = 50;
/// These keep a parsed file under 1 GiB of memory. A list of 60,000 tickets has about 20 MB and 400,000 cells.
const MAX_TEXT_BYTES: usize = 128 << 20;
const MAX_LINES: usize = 1_000_000;
const MAX_COLUMNS: usize = 1024;
const MAX_CELLS: usize = 5_000_000;
const HIDDEN_ROWS_CAUSE: &str =
    "a quoted cell contains further rows; close its double quote, or remove its line breaks";
/// The letters that have the same byte in Windows-1250, -1252, -1254 and -1257, the Latin code pages of Europe.
const INVARIANT_LETTERS: &str = "ÄÉÓÖÜßäéóöü";

/// The cells of one row, without surrounding whitespace.
pub struct Row {
    /// As a spreadsheet displays it: from 1, counting empty rows.
    pub number: usize,
    pub cells: Vec<String>,
    has_unclosed_quote: bool,
    untrimmed_cells: csv::StringRecord,
}

impl Row {
    fn check_width(&self) -> Result<()> {
        let build_cause = || format!("it has over {MAX_COLUMNS} columns; delete those that are not needed");
        ensure!(self.cells.len() <= MAX_COLUMNS, self.build_error(build_cause()));
        Ok(())
    }

    pub fn build_error(&self, cause: impl Display) -> anyhow::Error {
        anyhow!("row {}: {cause}", self.number)
    }
}

/// A table in which every row has one cell per column.
pub struct Sheet {
    /// The column names, in lower case and without the required column's unit.
    pub header: Row,
    /// The rows below the header that are not empty.
    pub rows: Vec<Row>,
    /// The name by which the header was found.
    pub required_column: String,
    pub(super) is_encoding_assumed: bool,
}

/// Returns the rows of `text` that are not empty. A row past [`MAX_COLUMNS`] is cut after one further cell.
fn split_rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let mut reader =
        csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    let mut number = 0;
    // A clone of this buffer would have the size of the widest row so far.
    let mut buffer = csv::StringRecord::new();
    let records = std::iter::from_fn(move || {
        let is_read = reader.read_record(&mut buffer).expect("a flexible reader accepts any UTF-8");
        // A record's position is before the empty lines that the reader skipped.
        let offset = buffer.position().map_or(0, |position| position.byte() as usize);
        is_read.then(|| (offset, csv::StringRecord::from_iter(buffer.iter().take(MAX_COLUMNS + 1))))
    });
    records.filter_map(move |(offset, record)| {
        number += 1 + text.as_bytes()[offset..].iter().take_while(|&&byte| byte == b'\n').count();
        let cells: Vec<_> = record.iter().map(|cell| cell.trim().to_owned()).collect();
        // The reader accepts an unclosed quote, which turns the following rows into one cell.
        let has_unclosed_quote = record
            .iter()
            .any(|cell| cell.contains('\n') && !text[offset..].contains(&format!("\"{}\"", cell.replace('"', "\"\""))));
        let row = Row { number, cells, has_unclosed_quote, untrimmed_cells: record };
        (row.cells.len() > MAX_COLUMNS
            || row.cells.iter().any(|cell| !cell.is_empty())
            || has_ditto_marks(&row, 1, delimiter))
        .then_some(row)
    })
}

/// Returns whether the two quotes around a cell of `row` are ditto marks, each of which is a whole cell. The text between
/// them then starts and ends with a cell boundary, and hides a line break or some of the `column_count` cells.
fn has_ditto_marks(row: &Row, column_count: usize, delimiter: u8) -> bool {
    let (delimiter, cell_count) = (char::from(delimiter), row.cells.len());
    row.untrimmed_cells.iter().map(|cell| cell.trim_matches(' ')).any(|cell| {
        let is_bounded = cell.starts_with([delimiter, '\n']) && cell.ends_with([delimiter, '\n']);
        // Line breaks at both ends put the marks in the last and in the first column.
        let is_padded_text = cell.starts_with('\n') && cell.ends_with('\n') && cell_count > 1;
        is_bounded && !is_padded_text && (cell.contains('\n') || cell_count < column_count)
    })
}

/// Returns whether `text`, decoded as Windows-1252, has no other plausible decoding. Apart from ASCII and spaces it may
/// hold only [`INVARIANT_LETTERS`] and `extra_characters`. These must be a minority of their word, because their bytes
/// are also letters of other scripts.
pub fn is_unambiguous_text(text: &str, extra_characters: &str) -> bool {
    !has_ambiguous_no_break_space(text)
        && text.split_whitespace().all(|word| {
            let (ascii, others): (String, String) = word.chars().partition(char::is_ascii);
            let count_letters = |part: &str| part.matches(char::is_alphabetic).count();
            others
                .chars()
                .all(|character| INVARIANT_LETTERS.contains(character) || extra_characters.contains(character))
                && count_letters(&others) < count_letters(&ascii).max(1)
        })
}

/// Returns whether `text` has a no-break space next to a letter and not next to a digit. Its byte is "á" in CP850.
fn has_ambiguous_no_break_space(text: &str) -> bool {
    text.match_indices('\u{a0}').any(|(index, space)| {
        let has_neighbor = |predicate: fn(char) -> bool| {
            text[..index].ends_with(predicate) || text[index + space.len()..].starts_with(predicate)
        };
        has_neighbor(char::is_alphabetic) && !has_neighbor(char::is_numeric)
    })
}

/// Decodes `bytes` by their byte order mark, as UTF-8 or else as Windows-1252. Returns whether it assumed Windows-1252,
/// and whether it replaced invalid bytes.
fn decode_text(bytes: &[u8]) -> (String, bool, bool) {
    // Damaged UTF-8 is refused later, because as a code page its intact characters would be garbled.
    let invalid_count = bytes.utf8_chunks().filter(|chunk| !chunk.invalid().is_empty()).count();
    let valid_count =
        bytes.utf8_chunks().flat_map(|chunk| chunk.valid().chars()).filter(|character| !character.is_ascii()).count();
    let (text, encoding, has_errors) = if invalid_count > valid_count { WINDOWS_1252 } else { UTF_8 }.decode(bytes);
    // In concatenated files, each part starts with its byte order mark.
    (text.replace("\r\n", "\n").replace('\r', "\n").replace("\n\u{feff}", "\n"), encoding == WINDOWS_1252, has_errors)
}

/// Fails if `text`, which has at least `column_count` columns, exceeds a limit. It counts each possible delimiter as a cell, because this precedes the parser.
pub fn check_text_size(text: &[u8], column_count: usize) -> Result<()> {
    let count_bytes = |bytes: &[u8]| text.iter().filter(|byte| bytes.contains(byte)).count();
    for (count, limit, unit) in [
        (column_count, MAX_COLUMNS, "columns"),
        (text.len(), MAX_TEXT_BYTES, "bytes of text"),
        (count_bytes(b"\n"), MAX_LINES, "lines"),
        (count_bytes(b"\n") + count_bytes(&DELIMITERS), MAX_CELLS, "cells"),
    ] {
        ensure!(count <= limit, "row 1: the file has over {limit} {unit}; split it");
    }
    Ok(())
}

/// Ignores letter case, and takes a space or a hyphen in `title` for an underscore.
pub fn is_same_name(title: &str, name: &str) -> bool {
    title.replace([' ', '-'], "_").eq_ignore_ascii_case(name)
}

/// Returns whether `title` is `name`, alone or with one of `units`: `Amount (EUR)`, `Amount in €`, `amount_eur`.
fn is_column_title(title: &str, name: &str, units: &[String]) -> bool {
    let Some((_, rest)) = title.split_at_checked(name.len()).filter(|(start, _)| is_same_name(start, name)) else {
        return false;
    };
    let trim_punctuation =
        |text| str::trim_matches(text, |character: char| character.is_whitespace() || "()[]_/".contains(character));
    let unit = trim_punctuation(rest);
    let unit = unit.strip_prefix("in ").map_or(unit, trim_punctuation);
    rest.is_empty() || units.iter().any(|expected| expected.eq_ignore_ascii_case(unit))
}

impl Sheet {
    /// Parses `bytes`, in which the header is the first row with a cell named `required_column`.
    /// That cell may also name one of `units`, of which the first is the currency's code.
    pub fn parse(bytes: &[u8], required_column: &str, units: &[String]) -> Result<Self> {
        ensure!(bytes.len() <= MAX_TEXT_BYTES, "row 1: the file has over {MAX_TEXT_BYTES} bytes; split it");
        let (text, is_encoding_assumed, has_invalid_bytes) = decode_text(bytes);
        check_text_size(text.as_bytes(), 0)?;
        let is_required = |title: &str| is_column_title(title, required_column, units);
        let is_header = |row: &Row| row.cells.iter().any(|cell| is_required(cell));
        let find_header =
            |delimiter| Some((delimiter, split_rows(&text, delimiter).take(MAX_TITLE_ROWS + 1).find(is_header)?));
        let Some((delimiter, mut header)) =
            DELIMITERS.into_iter().filter_map(find_header).min_by_key(|(_, row)| row.number)
        else {
            let alternative = units.first().map_or(String::new(), |unit| format!(" or \"{required_column} ({unit})\""));
            bail!("row 1: expected a CSV header row with a column named {required_column:?}{alternative}");
        };
        header.check_width()?;
        for cell in &mut header.cells {
            *cell = if is_required(cell) { required_column.to_owned() } else { cell.to_lowercase() };
        }
        let format = RowFormat { columns: &header.cells, required_column, units, delimiter };
        let has_hidden_rows = header.has_unclosed_quote || format.has_hidden_rows(&header.untrimmed_cells, true);
        ensure!(!has_hidden_rows, header.build_error(HIDDEN_ROWS_CAUSE));
        let rows = split_rows(&text, delimiter).filter(|row| row.number > header.number);
        let max_row_count = MAX_CELLS / header.cells.len();
        let rows = rows.enumerate().map(|(index, row)| {
            ensure!(index < max_row_count, row.build_error(format!("the file has over {MAX_CELLS} cells; split it")));
            row.check_width()?;
            fit_row(row, &format, has_invalid_bytes)
        });
        let rows: Vec<_> = rows.collect::<Result<_>>()?;
        ensure!(!rows.is_empty(), header.build_error("no rows follow the header"));
        Ok(Self { header, rows, required_column: required_column.to_owned(), is_encoding_assumed })
    }

    /// Fails if the code page was assumed and `is_unambiguous(column_name, cell)` is false for a cell. A command must call
    /// this before it signs or copies free text.
    pub fn check_encoding(&self, is_unambiguous: impl Fn(&str, &str) -> bool) -> Result<()> {
        for row in [&self.header].into_iter().chain(&self.rows).filter(|_| self.is_encoding_assumed) {
            let mut cells = self.header.cells.iter().zip(&row.untrimmed_cells);
            if let Some((_, cell)) = cells.find(|(column_name, cell)| !is_unambiguous(column_name, cell)) {
                return Err(row.build_error(format!(
                    "the file is not UTF-8, and a cell depends on the code page; in windows-1252 it reads {cell:?}. Pass \
                     --encoding with the file's code page, such as windows-1252 (Western European), windows-1250 (Central \
                     European) or windows-1251 (Cyrillic), or save the file as \"CSV UTF-8\""
                )));
            }
        }
        Ok(())
    }

    /// Returns the index of the column `name`, which must not be repeated.
    pub fn find_column(&self, name: &str) -> Result<Option<usize>> {
        let mut indices = (0..self.header.cells.len()).filter(|&index| is_same_name(&self.header.cells[index], name));
        let first = indices.next();
        ensure!(indices.next().is_none(), self.header.build_error(format!("two columns are named {name:?}")));
        Ok(first)
    }

    /// Converts each row's cell in the column `name`.
    pub fn parse_column<T, E: Display>(&self, name: &str, parse: impl Fn(&str) -> Result<T, E>) -> Result<Vec<T>> {
        let index =
            self.find_column(name)?.ok_or_else(|| self.header.build_error(format!("no column is named {name:?}")))?;
        let parse_cell = |row: &Row| match row.cells[index].as_str() {
            "" => Err(row.build_error(format!("column {name:?} is empty"))),
            cell => parse(cell).map_err(|cause| row.build_error(format!("column {name:?}: {cause}"))),
        };
        self.rows.iter().map(parse_cell).collect()
    }
}

/// Pads or trims `row` to the width of `format`. U+FFFD is ordinary text unless the file `has_invalid_bytes`.
fn fit_row(mut row: Row, format: &RowFormat, has_invalid_bytes: bool) -> Result<Row> {
    let RowFormat { columns, delimiter, .. } = *format;
    let is_unnamed = |index| columns.get(index).is_none_or(String::is_empty);
    let last_named_index = columns.iter().rposition(|name| !name.is_empty()).unwrap_or(0);
    let has_surplus =
        (last_named_index..row.cells.len()).any(|index| is_unnamed(index) && !row.cells[index].is_empty());
    let may_split_number = |pair: &[String]| {
        pair[0].ends_with(|character: char| character.is_ascii_digit())
            && pair[1].starts_with(|character: char| character.is_ascii_digit())
    };
    let is_misaligned =
        delimiter == b',' && row.cells.len() != columns.len() && row.cells.windows(2).any(may_split_number);
    let is_first_title =
        |text: &str| is_column_title(&text.trim_matches('"').to_lowercase(), &columns[0], format.units);
    let cause = if has_invalid_bytes && row.cells.iter().any(|cell| cell.contains(char::REPLACEMENT_CHARACTER)) {
        "the text is not UTF-8; save the file as \"CSV UTF-8\""
    } else if row.cells.iter().filter_map(|cell| cell.rsplit_once('\u{feff}')).any(|(_, rest)| is_first_title(rest)) {
        "it ends in the header of another file; put a line break between the files, and delete that header"
    } else if has_ditto_marks(&row, last_named_index + 1, delimiter) {
        "a double quote that is a whole cell hides the following cells; close its double quote, or replace a ditto mark with its value"
    } else if has_surplus || is_misaligned {
        "the cells do not match the header's columns; put a value that contains the delimiter in double quotes"
    } else if row.has_unclosed_quote || format.has_hidden_rows(&row.untrimmed_cells, false) {
        HIDDEN_ROWS_CAUSE
    } else if format.has_shifted_amount(&row.untrimmed_cells) {
        "the row has fewer cells than the header, and another amount without its double quotes; remove stray quotes, or add the missing cells"
    } else {
        row.cells.resize(columns.len(), String::new());
        return Ok(row);
    };
    Err(row.build_error(cause))
}

#[cfg(test)]
mod tests {
    use huddle_types::Currency;

    use super::*;

    fn read_amounts(bytes: impl AsRef<[u8]>) -> Result<Vec<u64>> {
        let currency = Currency::default();
        Sheet::parse(bytes.as_ref(), "amount", &currency.list_units())?
            .parse_column("amount", |cell| currency.parse_amount(cell))
    }

    #[test]
    fn files_as_spreadsheets_save_them_equal_a_clean_file() {
        for text in [
            "name,amount\nZoë,86.40\nBen,1250\n",
            "\u{feff}Name;Amount\r\nZoë;86,40\r\nBen;1.250,00\r\n;\r\n",
            "sep=;\nOrders, day 1\n\n;NAME ; AMOUNT ;\n;Zoë;86,40 €;\n\n;\"Ben; Jr.\";1 250;",
            "amount,name\r\"86,40\",\"Zoë\rSmith\"\r\"€1,250.00\",Ben\r",
            "amount\n86,40\n1250",
            "name,Amount (EUR),Amount refunded\nZoë,86.40,0\nBen,1250,0\n",
            "Amount in €\n86,40\n1250",
            "amount_eur\n86,40\n1250",
            "name\tamount\tnote\nZoë\t86,4\nBen\t1250\tpaid\n",
        ] {
            assert_eq!(read_amounts(text).unwrap(), [8640, 125_000], "{text:?}");
        }
        let utf16: Vec<u8> = "\u{feff}name\tamount\nZoë\t86,40\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(read_amounts(utf16).unwrap(), [8640]);
    }

    #[test]
    fn a_cell_of_several_lines_needs_its_closing_quote() {
        assert_eq!(read_amounts("amount,address\n5,\"12 \"\"High\"\" St\nLondon, UK\"\n").unwrap(), [500]);
        for text in [
            "amount,name,note\n20,Ben,\"\n40,Di,\"\n",
            "name,note,amount\nBen,\",20\nDi,\",40\n",
            "amount,name,note\n5,\"Ann\n6,Ben\n7,Cy\n",
            "amount,name,note\n5,\"Ann\n6,\"Ben\n7,Cy",
        ] {
            assert!(read_amounts(text).unwrap_err().to_string().contains("close its double quote"), "{text:?}");
        }
    }

    /// Every pair of cells, in every layout, with and without the empty last cell of each row.
    #[test]
    fn two_ditto_marks_never_drop_a_row_or_shift_a_cell() {
        for (delimiter, has_last_cell) in [(",", true), (",", false), (";", true), (";", false)] {
            for (first, second) in (0..12).flat_map(|second| (0..second).map(move |first| (first, second))) {
                let mut cells = ["North", "A", "Ann", "7", "South", "B", "Ben", "8", "East", "C", "Cy", "9"];
                (cells[first], cells[second]) = ("\"", "\"");
                let ending = if has_last_cell { delimiter } else { "" };
                let rows = cells.chunks(4).map(|row| format!("{}{ending}\n", row.join(delimiter)));
                let text = "field,row,name,fee,note\n".replace(',', delimiter) + &String::from_iter(rows);
                assert!(Sheet::parse(text.as_bytes(), "name", &[]).is_err(), "{text}");
            }
        }
        assert!(read_amounts("amount\n10\n\"\n\"\n").is_err());
        assert!(read_amounts("amount,name\n5,\"Ann\n6,Ben\"\n").is_err());
    }

    /// Every pair of rows, with an opening quote in the first and an inch mark in the second.
    #[test]
    fn two_stray_quotes_never_drop_a_row() {
        let ticket = "t".repeat(64);
        for (column, value) in [("amount", "10"), ("amount", " 10 € "), ("name", "Tacos"), ("ticket", &ticket)] {
            for (delimiter, note) in
                [",", ";", "\t"].map(|text| ["", "vip", " (same)", "vip, late"].map(|note| (text, note))).concat()
            {
                for (first, second) in [(0, 1), (0, 2), (1, 2)] {
                    for (ending, extra_column) in [("", ""), ("12", ""), ("12", "|phone")] {
                        let mut notes = ["x"; 3].map(str::to_owned);
                        (notes[first], notes[second]) = (format!("\"{note}"), format!("{ending}\""));
                        let rows = String::from_iter(notes.map(|note| format!("North|{value}|{note}\n")));
                        let text = format!("field|{column}|note{extra_column}\n{rows}").replace('|', delimiter);
                        let error = Sheet::parse(text.as_bytes(), column, &[]).err().expect(&text).to_string();
                        assert!(error.starts_with(&format!("row {}: ", first + 2)), "{text}{error}");
                    }
                }
            }
        }
        assert!(read_amounts("name,amount,note\nAnn,10,\"vip\nBen, 20,12\"\n").is_err());
        for text in ["name,note\nTacos,\"best\nBeer,\"\n", "name\n\"Tacos\nPizza 12\"\n"] {
            assert!(Sheet::parse(text.as_bytes(), "name", &[]).is_err(), "{text}");
        }
    }

    #[test]
    fn stray_quotes_are_refused_for_every_notation_of_an_amount() {
        for (code, amount) in [
            ("EUR", "10,00\u{a0}€"),
            ("EUR", "1\u{202f}250,00 EUR"),
            ("EUR", "\u{200f}١٢"),
            ("CHF", "CHF 1’250.00"),
            ("JPY", "５００"),
            ("TOKENS", "10 Tokens"),
        ] {
            let currency = Currency::from_code(code, None).unwrap();
            currency.parse_amount(amount).unwrap();
            let text = format!("name;size;amount\nAl;\"large;{amount}\nBo;12\";{amount}\n");
            let error = Sheet::parse(text.as_bytes(), "amount", &currency.list_units()).err().expect(amount);
            assert_eq!(error.to_string(), format!("row 2: {HIDDEN_ROWS_CAUSE}"));
        }
    }

    /// Every pair of cells, including the header's, with the required column at every index.
    #[test]
    fn stray_quotes_in_any_two_cells_never_change_the_required_column() {
        for (column, prefix) in [("amount", String::new()), ("ticket", "t".repeat(64))] {
            let expected = ["10", "20", "40"].map(|number| format!("{prefix}{number}"));
            for (delimiter, column_index) in
                [",", ";"].into_iter().flat_map(|text| [0, 1, 2, 3].map(|index| (text, index)))
            {
                for (first, second) in (0..16).flat_map(|second| (0..second).map(move |first| (first, second))) {
                    let mut cells = Vec::new();
                    for value in [column, &expected[0], &expected[1], &expected[2]] {
                        let mut row =
                            if value == column { vec!["name", "size", "count"] } else { vec!["Al", "large", "2"] };
                        row.insert(column_index, value);
                        cells.extend(row.into_iter().map(str::to_owned));
                    }
                    cells[first].insert(0, '"');
                    cells[second].push('"');
                    let text = String::from_iter(cells.chunks(4).map(|row| row.join(delimiter) + "\n"));
                    let parse_value = |cell: &str| {
                        let number = cell.strip_prefix(&prefix).and_then(|number| number.parse::<u64>().ok());
                        number.map(|_| cell.to_owned()).ok_or("invalid value")
                    };
                    let result = Sheet::parse(text.as_bytes(), column, &[])
                        .and_then(|sheet| sheet.parse_column(column, parse_value));
                    assert!(result.ok().is_none_or(|values| values == expected), "{text}");
                }
            }
        }
        assert!(Sheet::parse(b"name,\"note\nTacos,tent 12\"\nBeer,\n", "name", &[]).is_err());
    }

    #[test]
    fn wrapped_titles_and_short_rows_with_quoted_cells_are_accepted() {
        for text in [
            "\"Name\n(last, first)\",\"Amount\n(EUR)\",\"Day\n1\"\nAl,5,x\n",
            "name,amount,note\n\"Smith, Al\",5\n",
            "name,amount,note\nAl,\"5,00\"\n",
        ] {
            assert_eq!(read_amounts(text).expect(text), [500]);
        }
    }

    #[test]
    fn multiline_cell_of_an_order_is_accepted_in_the_issued_file() {
        for cell in ["Flat 2,12 High St\nLeeds,LS1 4AB", "called\n12 May,14:00", "High St\nLondon, W1 4AB, UK"] {
            let text = format!("name,amount,note,ticket\nAnn,5,\"{cell}\",{}\n", "t".repeat(64));
            for column in ["amount", "ticket"] {
                assert_eq!(Sheet::parse(text.as_bytes(), column, &[]).unwrap().rows[0].cells[2], cell);
            }
        }
    }

    #[test]
    fn cells_of_several_lines_from_a_csv_writer_are_read_in_any_column() {
        for text in [
            "Tacos, burritos\nBeer, wine",
            "Ann Smith\nFlat 2, 12 High St\nLondon",
            "12 High St,\nLondon, W1 4AB, UK,",
            "Zoë\n12, rue Haute\nParis, 75001, France",
            "\nLondon, UK\n",
            "\n",
            "a; b\n1; 2; 3",
        ] {
            for (delimiter, column_index) in
                DELIMITERS.into_iter().flat_map(|byte| [0, 1, 2].map(|index| (byte, index)))
            {
                let mut writer = csv::WriterBuilder::new().delimiter(delimiter).from_writer(Vec::new());
                for (mut row, cell) in [(vec!["name", "amount"], "address"), (vec!["Ann", "5"], text)] {
                    row.insert(column_index, cell);
                    writer.write_record(row).unwrap();
                }
                let bytes = writer.into_inner().unwrap();
                for required_column in ["name", "amount"] {
                    let sheet = Sheet::parse(&bytes, required_column, &[]).expect(text);
                    assert_eq!(sheet.rows[0].cells[column_index], text.trim());
                }
            }
        }
    }

    #[test]
    fn errors_name_the_row_and_the_cause() {
        for (bytes, expected_row, expected_cause) in [
            (&b"name,amount\r\n\r\nAnn,5\r\n\r\nBen,\"1,250\""[..], 5, "ambiguous"),
            (b"name,amount\nAnn,86,40", 2, "double quotes"),
            (b"name,amount,\nAnn,86,40", 2, "double quotes"),
            (b"name,amount,note\nAnn,86,40,", 2, "double quotes"),
            (b"amount,name\n5,\"Ann\n6,Ben\n", 2, "close its double quote"),
            (b"name,amount\n\"Zo\xc3\xab\nB\",5\nZo\xeb,5", 3, "UTF-8"),
            (b"name,Amount (USD)\nAnn,5", 1, "amount (EUR)"),
            (b"amount,Amount (EUR)\n1,2", 1, "two columns"),
            (b"name,amount\nAnn", 2, "is empty"),
            (b"amount,Amount\n1,2", 1, "two columns"),
            (b"name,price\nAnn,5", 1, "named \"amount\""),
            (b"\nname,amount\n", 2, "no rows"),
        ] {
            let message = read_amounts(bytes).unwrap_err().to_string();
            assert!(
                message.starts_with(&format!("row {expected_row}: ")) && message.contains(expected_cause),
                "{message}"
            );
        }
    }
}
