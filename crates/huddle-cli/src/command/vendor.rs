//! Issues vendor identities, with no node.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use huddle_engine::GroupSettings;
use huddle_types::{Currency, KeySeed, Name, VendorIdentity, fold_name};
use serde_json::json;

use super::context::Context;
use super::files::{check_absent, read_sheet, write_file};
use super::membership::render_qr_code;
use super::output::build_error;
use crate::spreadsheet::{Sheet, encode_sheet, escape_text};

const NAME_COLUMN: &str = "name";

/// Issue vendor identities; whoever has one can open a stall under its name, and the vendor is paid the takings
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle issuer vendor \"Tia's Tacos\" --key issuer.key --qr\n  \
                        huddle issuer vendor --csv applications.csv --output vendors.csv --key issuer.key")]
pub struct VendorCommand {
    /// The stall's name, which customers see as verified
    #[arg(required_unless_present = "csv", conflicts_with_all = ["csv", "output_file"])]
    name: Option<String>,
    /// The file from `huddle issuer create-key`
    #[arg(long = "key", env = "HUDDLE_ISSUER_KEY_FILE", value_name = "FILE")]
    key_file: PathBuf,
    /// Issue one for each row of this file, which needs a column named "name"
    #[arg(long, value_name = "FILE", requires = "output_file")]
    csv: Option<PathBuf>,
    /// With --csv, the file to create, with the columns "name", "vendor_key" and "vendor"
    #[arg(long = "output", value_name = "FILE", requires = "csv")]
    output_file: Option<PathBuf>,
    /// The currency's code, which must equal the tickets'
    #[arg(long, default_value_t = GroupSettings::default().currency, value_name = "CODE")]
    currency: String,
    /// The currency's number of decimal digits [default: as in ISO 4217, or 2]
    #[arg(long, value_name = "COUNT")]
    decimal_places: Option<u8>,
    /// The most that one prepaid ticket may spend at the stall, in major units
    #[arg(long, value_name = "AMOUNT")]
    draw_limit: Option<String>,
    /// Also draw the text as a QR code
    #[arg(long, conflicts_with = "csv")]
    qr: bool,
}

impl VendorCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let currency = Currency::from_code(&self.currency, self.decimal_places)
            .map_err(|error| build_error("invalid_argument", error))?;
        let draw_limit = self.draw_limit.as_deref().map(|text| currency.parse_amount(text)).transpose();
        let draw_limit = draw_limit.map_err(|error| build_error("invalid_amount", error))?;
        let draw_limit = draw_limit.unwrap_or(GroupSettings::default().draw_limit);
        let key = huddle_node::load_key(&self.key_file)?;
        let issue = |name| VendorIdentity::issue(name, currency.clone(), draw_limit, KeySeed(rand::random()), &key);
        if let Some((input_file, output_file)) = self.csv.as_ref().zip(self.output_file.as_ref()) {
            check_absent(output_file)?;
            let identities: Vec<_> = read_sheet(input_file, NAME_COLUMN, parse_names)?.into_iter().map(issue).collect();
            return write_identities(context, output_file, &identities);
        }
        let name = Name::parse_required(self.name.as_deref().unwrap_or_default());
        let identity = issue(name.map_err(|error| build_error("invalid_argument", format!("invalid name: {error}")))?);
        let image = if self.qr { render_qr_code(&identity.to_string())? } else { String::new() };
        let view = json!({ "name": identity.name, "vendor_key": identity.get_key(), "vendor": identity.to_string() });
        context.output.print_value(&view, image + &identity.to_string())
    }
}

fn parse_names(sheet: Sheet) -> Result<Vec<Name>> {
    let cause = "it has a column named \"vendor_key\", so its rows are already issued";
    ensure!(sheet.find_column("vendor_key")?.is_none(), sheet.header.build_error(cause));
    let (names, mut folded_names) = (sheet.parse_column(NAME_COLUMN, Name::parse_required)?, BTreeSet::new());
    for (row, name) in sheet.rows.iter().zip(&names) {
        let cause = format!("an earlier row also has the name \"{name}\"; customers could not tell the stalls apart");
        ensure!(folded_names.insert(fold_name(name.as_str())), row.build_error(cause));
    }
    Ok(names)
}

fn write_identities(context: &Context, output_file: &Path, identities: &[VendorIdentity]) -> Result<()> {
    let build_row =
        |each: &VendorIdentity| [escape_text(each.name.as_str()), each.get_key().to_string(), each.to_string()];
    write_file(output_file, encode_sheet(&[NAME_COLUMN, "vendor_key", "vendor"], identities.iter().map(build_row)))?;
    let text = format!("Issued {} vendor identities to {}.", identities.len(), output_file.display());
    context.output.print_value(&json!({ "row_count": identities.len() }), text)
}
