//! Keeps a subtotal, or a row that a quote has swallowed, from changing what a file issues.
//!
//! A subtotal can equal an order in every cell, so no rule tells them apart. A file is issued only if it matches the
//! figures of the system that exported it, or if it has none of the signs of such a row.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use huddle_types::{Amount, Currency, PublicKey};

use super::AMOUNT_COLUMN;
use crate::command::output::build_error;
use crate::spreadsheet::{Row, Sheet};

/// In lower case. German also forms compounds that end in `summe`.
const TOTAL_WORDS: [&str; 20] = [
    "total",
    "totals",
    "subtotal",
    "sum",
    "summe",
    "gesamt",
    "totaal",
    "totale",
    "ergebnis",
    "gesamtbetrag",
    "gesamtergebnis",
    "somme",
    "suma",
    "razem",
    "celkem",
    "toplam",
    "итого",
    "合計",
    "合计",
    "합계",
];

#[derive(clap::Args)]
pub struct ControlTotalOptions {
    /// With --csv, the number of orders according to the sales system; a file with another number of rows is refused
    #[arg(long, value_name = "COUNT", requires_all = ["csv", "expected_total"])]
    expected_count: Option<usize>,
    /// With --csv, the sum of the orders according to the sales system, in major units
    #[arg(long, value_name = "AMOUNT", requires = "expected_count")]
    expected_total: Option<String>,
}

/// The figures of the system that exported a file.
#[derive(Clone, Copy)]
pub struct ControlTotals {
    row_count: usize,
    total: Amount,
}

impl ControlTotalOptions {
    pub fn parse_totals(&self, currency: &Currency) -> Result<Option<ControlTotals>> {
        let Some((row_count, text)) = self.expected_count.zip(self.expected_total.as_ref()) else { return Ok(None) };
        let total = currency.parse_amount(text);
        let total = total.map_err(|error| build_error("invalid_amount", format!("--expected-total: {error}")))?;
        Ok(Some(ControlTotals { row_count, total }))
    }
}

/// Fails unless the rows of `sheet`, which have `amounts`, match `expected` or need no control totals.
///
/// No message states the file's own figures, because copying them into the options would check nothing.
pub fn check_orders(sheet: &Sheet, amounts: &[Amount], expected: Option<ControlTotals>) -> Result<()> {
    let Some(expected) = expected else {
        let Some(doubt) = find_doubt(sheet, amounts) else { return Ok(()) };
        bail!(
            "{doubt}. Delete any row that is not an order, and pass the sales system's own figures, not the file's, \
             as --expected-count and --expected-total"
        );
    };
    let total = sum_amounts(amounts);
    let result = check_row_count(sheet, expected.row_count).and_then(|()| {
        let comparison = if total > expected.total.into() { "more" } else { "less" };
        ensure!(total == expected.total.into(), "the amounts sum to {comparison} than --expected-total");
        Ok(())
    });
    result.map_err(|error| match find_doubt(sheet, amounts) {
        Some(doubt) => anyhow::anyhow!("{error}; see {doubt}"),
        None => error,
    })
}

pub fn check_row_count(sheet: &Sheet, expected_count: usize) -> Result<()> {
    let comparison = if sheet.rows.len() > expected_count { "more" } else { "fewer" };
    ensure!(
        sheet.rows.len() == expected_count,
        "the file has {comparison} rows than --expected-count {expected_count}"
    );
    Ok(())
}

pub fn is_total_word(word: &str) -> bool {
    let word = word.to_lowercase();
    TOTAL_WORDS.contains(&word.as_str()) || word.ends_with("summe")
}

/// Returns the first sign that a row is not exactly one order.
fn find_doubt(sheet: &Sheet, amounts: &[Amount]) -> Option<anyhow::Error> {
    let find_cell_doubt =
        |row: &Row| row.cells.iter().find_map(|cell| describe_doubt(cell)).map(|cause| row.build_error(cause));
    sheet.rows.iter().find_map(find_cell_doubt).or_else(|| {
        let index = if has_identifier_column(sheet) { None } else { find_sum_index(amounts) }?;
        Some(
            sheet.rows[index]
                .build_error("its amount may be a total of other rows, and no column identifies the orders"),
        )
    })
}

fn describe_doubt(cell: &str) -> Option<String> {
    if cell.contains(['\n', '\u{feff}']) {
        return Some("a cell has a line break or a byte order mark, and may hide another row".to_owned());
    }
    let word = cell.split(|character: char| !character.is_alphabetic()).find(|word| is_total_word(word))?;
    Some(format!("{word:?} may label a total of other rows"))
}

/// Returns whether each row has a distinct email address or account key, or a distinct number in the first column. A
/// later column of numbers may hold quantities or fees, which a total has too.
fn has_identifier_column(sheet: &Sheet) -> bool {
    let is_label = |index: &usize| !["", AMOUNT_COLUMN].contains(&sheet.header.cells[*index].as_str());
    let first_index = sheet.header.cells.iter().position(|name| !name.is_empty());
    (0..sheet.header.cells.len()).filter(is_label).any(|index| {
        let values = BTreeSet::from_iter(sheet.rows.iter().map(|row| row.cells[index].as_str()));
        let patterns = BTreeSet::from_iter(values.iter().map(|value| value.replace(char::is_numeric, "")));
        let is_numbered = Some(index) == first_index && patterns.len() == 1;
        let is_address = |value: &&str| is_email_address(value) || value.parse::<PublicKey>().is_ok();
        values.len() == sheet.rows.len() && !values.contains("") && (is_numbered || values.iter().all(is_address))
    })
}

fn is_email_address(text: &str) -> bool {
    !text.contains(char::is_whitespace)
        && text.split_once('@').is_some_and(|(user, domain)| !user.is_empty() && domain.contains('.'))
}

fn sum_amounts(amounts: &[Amount]) -> u128 {
    amounts.iter().copied().map(u128::from).sum()
}

/// Returns the index of an amount that is the sum of two or more consecutive `amounts`, or a grand total above or below
/// subtotals. The largest comes first, because it is the least likely to be an order.
fn find_sum_index(amounts: &[Amount]) -> Option<usize> {
    let total = sum_amounts(amounts);
    let is_grand_total = |index: &usize| amounts.len() > 3 && 3 * u128::from(amounts[*index]) == total;
    let min_sum = amounts.windows(2).map(sum_amounts).min()?;
    let candidates = BTreeSet::from_iter(amounts.iter().copied().filter(|&amount| u128::from(amount) >= min_sum));
    let sum = candidates.into_iter().rev().find(|&amount| has_run_with_sum(amounts, amount));
    (sum.and_then(|sum| amounts.iter().rposition(|&amount| amount == sum)))
        .or_else(|| [amounts.len() - 1, 0].into_iter().find(is_grand_total))
}

/// Returns whether two or more consecutive `amounts`, which are positive, sum to `expected_sum`.
fn has_run_with_sum(amounts: &[Amount], expected_sum: Amount) -> bool {
    let (mut start, mut sum) = (0, 0);
    amounts.iter().enumerate().any(|(end, amount)| {
        sum += amount;
        while sum > expected_sum {
            sum -= amounts[start];
            start += 1;
        }
        sum == expected_sum && start < end
    })
}
