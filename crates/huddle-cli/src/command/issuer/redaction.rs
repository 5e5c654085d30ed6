//! Copies an issued batch without its secret keys.

use std::path::PathBuf;

use anyhow::Result;
use huddle_types::{ListedTicket, ListedVendor};
use serde_json::json;

use crate::command::context::Context;
use crate::command::files::{EncodingOption, check_absent, lock_parent_directory, write_file};
use crate::spreadsheet::{Sheet, encode_sheet, escape_text};

/// Copy a file of tickets or vendor identities without the secrets; the copy serves for settle, payout and reissue
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle issuer redact --tickets tickets.csv --output listed-tickets.csv\n  \
                        huddle issuer redact --vendors vendors.csv --output listed-vendors.csv")]
pub struct RedactCommand {
    /// A file with a column named "ticket"
    #[arg(long, value_name = "FILE", required_unless_present = "vendors", conflicts_with = "vendors")]
    tickets: Option<PathBuf>,
    /// A file with a column named "vendor"
    #[arg(long, value_name = "FILE")]
    vendors: Option<PathBuf>,
    #[command(flatten)]
    encoding: EncodingOption,
    /// The file to create
    #[arg(long = "output", value_name = "FILE")]
    output_file: PathBuf,
}

impl RedactCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let column = if self.tickets.is_some() { "ticket" } else { "vendor" };
        let redact_text = |text: &str| match self.tickets {
            Some(_) => ListedTicket::parse_any_form(text).map(|listed| listed.to_string()),
            None => ListedVendor::parse_any_form(text).map(|listed| listed.to_string()),
        };
        let input_file = self.tickets.as_ref().or(self.vendors.as_ref()).expect("clap requires one of them");
        let (texts, sheet) = (self.encoding).read_sheet(input_file, column, &[], |sheet: Sheet| {
            Ok((sheet.parse_column(column, redact_text)?, sheet))
        })?;
        let columns = sheet.list_public_columns(&[column]);
        let build_row = |cells: &[String], text: String| {
            Vec::from_iter(columns.iter().map(|&index| escape_text(&cells[index])).chain([text]))
        };
        let rows = sheet.rows.iter().zip(texts).map(|(row, text)| build_row(&row.cells, text));
        let _lock = lock_parent_directory(&self.output_file);
        check_absent(&self.output_file)?;
        write_file(&self.output_file, encode_sheet(&build_row(&sheet.header.cells, column.to_owned()), rows))?;
        let text = format!("Listed {} rows without secrets in {}.", sheet.rows.len(), self.output_file.display());
        context.output.print_value(&json!({ "row_count": sheet.rows.len() }), text)
    }
}
