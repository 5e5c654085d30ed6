//! Issues vendor identities, with no node.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use huddle_engine::GroupSettings;
use huddle_types::{KeySeed, Name, VendorIdentity, fold_name};
use serde_json::json;

use super::context::Context;
use super::files::{EncodingOption, check_absent, lock_parent_directory, write_file};
use super::issuer::SigningOptions;
use super::issuer::control_totals::{check_row_count, is_total_word};
use super::membership::render_qr_code;
use super::output::build_error;
use super::settle::decisions::DecisionsOption;
use super::settle::single_vendors::record_vendor;
use crate::spreadsheet::{Row, Sheet, check_text_size, encode_sheet, escape_text, is_same_name, is_unambiguous_text};

const NAME_COLUMN: &str = "name";

/// Issue vendor identities; whoever has one can open a stall under its name, and the vendor is paid the takings
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle issuer vendor \"Tia's Tacos\" --key issuer.key --qr\n  \
                        huddle issuer vendor --csv applications.csv --output vendors.csv --key issuer.key")]
pub struct VendorCommand {
    /// The stall's name, which customers see as verified. The vendor is listed in huddle-vendors.csv, beside --decisions
    #[arg(required_unless_present = "csv", conflicts_with_all = ["csv", "output_file"])]
    name: Option<String>,
    #[command(flatten)]
    signing: SigningOptions,
    /// Issue one for each row of this file, which needs a column named "name"
    #[arg(long, value_name = "FILE", requires = "output_file")]
    csv: Option<PathBuf>,
    #[command(flatten)]
    encoding: EncodingOption,
    /// With --csv, the number of vendors; a file with another number of rows is refused
    #[arg(long, value_name = "COUNT", requires = "csv")]
    expected_count: Option<usize>,
    /// With --csv, the file to create, with the columns "name", "vendor_key" and "vendor", and the input's others
    #[arg(long = "output", value_name = "FILE", requires = "csv")]
    output_file: Option<PathBuf>,
    /// The most that one payment may draw from tickets, in major units [default: 10,000 minor units]
    #[arg(long, value_name = "AMOUNT")]
    draw_limit: Option<String>,
    /// The most that one ticket may pay one stall in all, in major units; a copied ticket then costs each stall at most that
    #[arg(long, value_name = "AMOUNT")]
    ticket_cap: Option<String>,
    /// Also draw the text as a QR code
    #[arg(long, conflicts_with = "csv")]
    qr: bool,
    #[command(flatten)]
    decisions: DecisionsOption,
}

impl VendorCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let (key, currency) = self.signing.load_key_and_currency()?;
        let parse_amount = |text: &Option<String>| {
            let amount = text.as_deref().map(|text| currency.parse_amount(text)).transpose();
            amount.map_err(|error| build_error("invalid_amount", error))
        };
        let draw_limit = parse_amount(&self.draw_limit)?.unwrap_or(GroupSettings::default().draw_limit);
        let ticket_cap = parse_amount(&self.ticket_cap)?;
        ensure!(
            ticket_cap != Some(0),
            build_error("invalid_amount", "--ticket-cap is zero, so no ticket could pay; omit it for no cap")
        );
        let issue = |name| {
            VendorIdentity::issue_with_cap(
                name,
                currency.clone(),
                draw_limit,
                ticket_cap,
                KeySeed(rand::random()),
                &key,
            )
        };
        if let Some((input_file, output_file)) = self.csv.as_ref().zip(self.output_file.as_ref()) {
            let _lock = lock_parent_directory(output_file);
            check_absent(output_file)?;
            let parse_sheet = |sheet: Sheet| Ok((parse_names(&sheet, self.expected_count)?, sheet));
            let (names, sheet) = self.encoding.read_sheet(input_file, NAME_COLUMN, &[], parse_sheet)?;
            let identities: Vec<_> = names.into_iter().map(issue).collect();
            return write_identities(context, output_file, &identities, &sheet);
        }
        let name = Name::parse_required(self.name.as_deref().unwrap_or_default());
        let identity = issue(name.map_err(|error| build_error("invalid_argument", format!("invalid name: {error}")))?);
        if let Err(error) = record_vendor(&self.decisions.select_file(&self.signing.key_file), &identity) {
            eprintln!("warning: the vendor is not listed: {error:#}; add its text to a --vendors file");
        }
        let image = if self.qr { render_qr_code(&identity.to_string())? } else { String::new() };
        let view = json!({ "name": identity.name, "vendor_key": identity.get_key(), "vendor": identity.to_string() });
        context.output.print_value(&view, image + &identity.to_string())
    }
}

fn parse_names(sheet: &Sheet, expected_count: Option<usize>) -> Result<Vec<Name>> {
    let cause = "it has a column named \"vendor_key\", so its rows are already issued";
    ensure!(sheet.find_column("vendor_key")?.is_none(), sheet.header.build_error(cause));
    sheet.check_encoding(|column_name, cell| column_name != NAME_COLUMN || is_unambiguous_text(cell, ""))?;
    let (names, mut folded_names) = (sheet.parse_column(NAME_COLUMN, Name::parse_required)?, BTreeSet::new());
    for (row, name) in sheet.rows.iter().zip(&names) {
        ensure!(!is_total_label(name.as_str()), row.build_error("it looks like a total of other rows; delete it"));
        ensure!(!is_code_fence(name.as_str()), row.build_error("it is a Markdown code fence, not a name; delete it"));
        let cause = "it is a table's rule, header or row count, not a name; delete it";
        ensure!(!is_table_markup(name.as_str()), row.build_error(cause));
        let cause = "it has a byte order mark, where another file starts; put a line break between the files";
        ensure!(!row.cells.iter().any(|cell| cell.contains('\u{feff}')), row.build_error(cause));
        let cause = "it ends in the header of another file; put a line break between the files, or issue this name without --csv";
        ensure!(!ends_in_column_title(name.as_str()), row.build_error(cause));
        let cause = format!("an earlier row also has the name \"{name}\"; customers could not tell the stalls apart");
        ensure!(folded_names.insert(fold_name(name.as_str())), row.build_error(cause));
    }
    expected_count.map_or(Ok(()), |count| check_row_count(sheet, count))?;
    Ok(names)
}

/// A separate word, as in "No Name", is part of the name.
fn ends_in_column_title(text: &str) -> bool {
    text.to_lowercase().strip_suffix(NAME_COLUMN).is_some_and(|start| !start.ends_with(' '))
}

/// A name may contain a word for a total, as in "Dim Sum".
fn is_total_label(text: &str) -> bool {
    let text = text.trim_end_matches(':');
    text.eq_ignore_ascii_case("grand total") || !text.contains(' ') && is_total_word(text)
}

/// Tildes around text, as in "~~~ Tacos ~~~", are part of a name.
fn is_code_fence(text: &str) -> bool {
    text.starts_with("```") || text.starts_with("~~~") && text.trim_start_matches('~').is_empty()
}

fn is_table_markup(text: &str) -> bool {
    let is_rule = text
        .chars()
        .all(|character| matches!(character, '-' | '=' | '_' | ':' | '+' | '|' | ' ' | '‐'..='―' | '─'..='╿'));
    let letters = text.replace(|character: char| !character.is_alphabetic(), "");
    let suffix = letters.strip_prefix("row").filter(|_| text.contains(char::is_numeric));
    let is_row_count = suffix.is_some_and(|suffix| {
        ["", "affected", "selected", "insetsec"]
            .iter()
            .any(|&each| suffix == each || suffix.strip_prefix('s') == Some(each))
    });
    is_rule || is_row_count || text.eq_ignore_ascii_case(NAME_COLUMN)
}

fn write_identities(context: &Context, output_file: &Path, identities: &[VendorIdentity], sheet: &Sheet) -> Result<()> {
    let header = [NAME_COLUMN, "vendor_key", "vendor"];
    let columns = sheet.list_public_columns(&[NAME_COLUMN]);
    let extend_cells = |cells: [String; 3], row: &Row| {
        Vec::from_iter(cells.into_iter().chain(columns.iter().map(|&index| escape_text(&row.cells[index]))))
    };
    let rows = identities.iter().zip(&sheet.rows).map(|(each, row)| {
        extend_cells([escape_text(each.name.as_str()), each.get_key().to_string(), each.to_string()], row)
    });
    let mut titles = extend_cells(header.map(str::to_owned), &sheet.header);
    for title in titles[header.len()..].iter_mut().filter(|title| header.iter().any(|name| is_same_name(title, name))) {
        title.insert_str(0, "input_");
    }
    let content = encode_sheet(&titles, rows);
    check_text_size(&content, titles.len())
        .map_err(|error| build_error("invalid_csv", format!("the output: {error}")))?;
    write_file(output_file, content)?;
    let mut text = format!("Issued {} vendor identities to {}.", identities.len(), output_file.display());
    if let Some((cap, first)) = identities.first().and_then(|first| Some((first.ticket_cap?, first))) {
        let total = first.currency.format_money(i128::from(cap) * identities.len() as i128);
        text += &format!(" With one stall each, all copies of one ticket can spend at most {total}.");
    }
    context.output.print_value(&json!({ "row_count": identities.len() }), text)
}
