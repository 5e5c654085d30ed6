//! The payments operator's commands, which need no node.

pub mod control_totals;
mod redaction;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use huddle_engine::GroupSettings;
use huddle_types::{Amount, BearerTicket, Challenge, Currency, GroupId, KeySeed, PublicKey, SecretKey, TopUp};
use serde_json::json;

use self::control_totals::{ControlTotalOptions, ControlTotals, check_orders};
use super::context::Context;
use super::files::{EncodingOption, check_absent, lock_parent_directory, write_file};
use super::membership::render_qr_code;
use super::output::build_error;
use crate::spreadsheet::{COPY_ONLY_LETTER, Row, Sheet, check_text_size, escape_text, is_unambiguous_text};

const AMOUNT_COLUMN: &str = "amount";

/// Make an issuer key, and issue tickets, vendor identities and top-ups offline
#[derive(clap::Subcommand)]
pub enum IssuerCommand {
    /// Generate the secret key that signs tickets and top-ups, and print its public key
    #[command(after_help = "Example:\n  huddle issuer create-key issuer.key")]
    CreateKey {
        /// The file to create
        key_file: PathBuf,
    },
    /// Print the public key, which stalls pass to `huddle create --issuer`
    #[command(after_help = "Example:\n  huddle issuer show-key issuer.key")]
    ShowKey {
        /// The file from `huddle issuer create-key`
        key_file: PathBuf,
    },
    /// Issue prepaid tickets, which any stall that names this issuer accepts
    #[command(after_help = "Examples:\n  huddle issuer ticket 50 --key issuer.key --qr\n  \
                            huddle issuer ticket --csv orders.csv --expected-count 812 --expected-total 40600 \
                            --output tickets.csv --key issuer.key")]
    Ticket(IssueOptions),
    /// Print a new random challenge. A statement that signs it was saved afterwards, so create it once the event has ended
    #[command(after_help = "Example:\n  huddle issuer challenge --qr")]
    Challenge {
        /// Also draw the text as a QR code
        #[arg(long)]
        qr: bool,
    },
    /// Issue an identity for `huddle collect`; whoever has it can read the statements of all your stalls
    #[command(after_help = "Example:\n  huddle issuer collector --key issuer.key > collector.txt")]
    Collector {
        /// The file from `huddle issuer create-key`
        #[arg(long = "key", env = "HUDDLE_ISSUER_KEY_FILE", value_name = "FILE")]
        key_file: PathBuf,
    },
    Vendor(super::vendor::VendorCommand),
    Block(super::lost_ticket::BlockCommand),
    BlockList(super::blocks::BlockListCommand),
    Reissue(super::lost_ticket::ReissueCommand),
    Lookup(super::ticket_lookup::LookupCommand),
    Redact(redaction::RedactCommand),
    Batch(super::gate::BatchCommand),
    /// Issue top-ups, each for one account in one group; a CSV file also needs the columns "group" and "account"
    #[command(after_help = "Examples:\n  huddle issuer top-up 20 --group GROUP_ID --account KEY --key issuer.key\n  \
                            huddle issuer top-up --csv cash.csv --output top-ups.csv --key issuer.key")]
    TopUp {
        /// The key of the account to credit
        #[arg(long, value_name = "KEY", required_unless_present = "csv", conflicts_with = "csv")]
        account: Option<PublicKey>,
        #[command(flatten)]
        options: IssueOptions,
    },
}

#[derive(clap::Args)]
pub struct IssueOptions {
    /// The value in major units, such as 12.50 or 12,50
    #[arg(allow_negative_numbers = true, required_unless_present = "csv", conflicts_with_all = ["csv", "output_file"])]
    amount: Option<String>,
    #[command(flatten)]
    signing: SigningOptions,
    /// Issue one for each row of this file, which needs a column named "amount"
    #[arg(long, value_name = "FILE", requires = "output_file")]
    csv: Option<PathBuf>,
    #[command(flatten)]
    encoding: EncodingOption,
    #[command(flatten)]
    control_totals: ControlTotalOptions,
    /// With --csv, the file to create: the input's columns, and what was issued for each row
    #[arg(long = "output", value_name = "FILE", requires = "csv")]
    output_file: Option<PathBuf>,
    /// Also draw the text as a QR code
    #[arg(long, conflicts_with = "csv")]
    qr: bool,
}

/// The key that signs, and the currency that it signs for.
#[derive(clap::Args)]
pub struct SigningOptions {
    /// The file from `huddle issuer create-key`
    #[arg(long = "key", env = "HUDDLE_ISSUER_KEY_FILE", value_name = "FILE")]
    pub key_file: PathBuf,
    /// The currency's code, which must be the same for tickets, vendors and groups
    #[arg(long, default_value_t = GroupSettings::default().currency, value_name = "CODE")]
    currency: String,
    /// The currency's number of decimal digits [default: as in ISO 4217, or 2]
    #[arg(long, value_name = "COUNT")]
    decimal_places: Option<u8>,
}

impl SigningOptions {
    pub fn load_key_and_currency(&self) -> Result<(SecretKey, Currency)> {
        let currency = Currency::from_code(&self.currency, self.decimal_places)
            .map_err(|error| build_error("invalid_argument", error))?;
        Ok((huddle_node::load_key(&self.key_file)?, currency))
    }
}

impl IssuerCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let print_key = |key: SecretKey| {
            context.output.print_value(&json!({ "issuer": key.get_public_key() }), key.get_public_key())
        };
        match self {
            Self::CreateKey { key_file } => {
                let _lock = lock_parent_directory(&key_file);
                check_absent(&key_file)?;
                print_key(huddle_node::load_or_create_key(&key_file)?)
            }
            Self::ShowKey { key_file } => print_key(huddle_node::load_key(&key_file)?),
            Self::Challenge { qr } => {
                let text = Challenge::from_random_bytes(rand::random()).to_string();
                let image = if qr { render_qr_code(&text)? } else { String::new() };
                context.output.print_value(&json!({ "challenge": text }), image + &text)
            }
            Self::Collector { key_file } => {
                let identity =
                    huddle_collector::issue_identity(KeySeed(rand::random()), &huddle_node::load_key(&key_file)?);
                context.output.print_value(&json!({ "collector": identity.to_string() }), identity)
            }
            Self::Vendor(command) => command.run(context),
            Self::Lookup(command) => command.run(context),
            Self::Redact(command) => command.run(context),
            Self::Batch(command) => command.run(context),
            Self::Block(command) => command.run(context),
            Self::BlockList(command) => command.run(context),
            Self::Reissue(command) => command.run(context),
            Self::Ticket(options) => Issuer::new(context, options)?.issue_tickets(),
            Self::TopUp { account, options } => Issuer::new(context, options)?.issue_top_ups(account),
        }
    }
}

struct Issuer<'a> {
    context: &'a Context,
    options: IssueOptions,
    key: SecretKey,
    currency: Currency,
    control_totals: Option<ControlTotals>,
}

impl<'a> Issuer<'a> {
    fn new(context: &'a Context, options: IssueOptions) -> Result<Self> {
        let (key, currency) = options.signing.load_key_and_currency()?;
        let control_totals = options.control_totals.parse_totals(&currency)?;
        Ok(Self { context, key, currency, options, control_totals })
    }

    fn issue_tickets(&self) -> Result<()> {
        let issue = |value| BearerTicket::issue(self.currency.clone(), value, KeySeed(rand::random()), &self.key);
        let Some((input_file, output_file)) = self.options.csv.as_ref().zip(self.options.output_file.as_ref()) else {
            let bearer = issue(self.parse_amount_argument()?);
            let view =
                json!({ "ticket": bearer.to_string(), "ticket_key": bearer.ticket.key, "amount": bearer.ticket.value });
            return self.print_text_form(&view, bearer.to_string());
        };
        let (amounts, sheet) = self.read_sheet(input_file, |sheet| Ok((self.parse_amounts(&sheet)?, sheet)))?;
        self.write_batch(output_file, &sheet, &amounts, ["ticket_key", "ticket"], |index| {
            let bearer = issue(amounts[index]);
            [bearer.ticket.key.to_string(), bearer.to_string()]
        })
    }

    fn issue_top_ups(&self, account: Option<PublicKey>) -> Result<()> {
        // Series 0 is reserved, and JSON clients that use floating point must represent the series exactly.
        let issue = |group, account, amount| {
            TopUp::issue(group, account, amount, rand::random_range(1..1 << 53), &self.key)
                .with_currency(self.currency.clone())
        };
        let Some((input_file, output_file)) = self.options.csv.as_ref().zip(self.options.output_file.as_ref()) else {
            let target = self.context.parse_group_id()?.zip(account);
            let (group, account) =
                target.ok_or_else(|| build_error("invalid_argument", "a top-up needs --group and --account"))?;
            let top_up = issue(group, account, self.parse_amount_argument()?);
            return self.print_text_form(
                &json!({ "top_up": top_up.to_string(), "amount": top_up.deposit.amount }),
                top_up.to_string(),
            );
        };
        let (amounts, groups, accounts, sheet) = self.read_sheet(input_file, |sheet| {
            let (amounts, groups) = (self.parse_amounts(&sheet)?, sheet.parse_column("group", parse_id::<GroupId>)?);
            Ok((amounts, groups, sheet.parse_column("account", parse_id::<PublicKey>)?, sheet))
        })?;
        self.write_batch(output_file, &sheet, &amounts, ["top_up"], |index| {
            [issue(groups[index], accounts[index], amounts[index]).to_string()]
        })
    }

    fn read_sheet<T>(&self, path: &Path, parse_sheet: impl FnOnce(Sheet) -> Result<T>) -> Result<T> {
        let units = self.currency.list_units();
        let unit_characters = units.concat();
        self.options.encoding.read_sheet(path, AMOUNT_COLUMN, &units, |sheet| {
            sheet.check_encoding(|column_name, cell| {
                is_unambiguous_text(
                    cell,
                    if column_name == AMOUNT_COLUMN { &unit_characters } else { COPY_ONLY_LETTER },
                )
            })?;
            parse_sheet(sheet)
        })
    }

    fn parse_amount(&self, text: &str) -> Result<Amount> {
        let amount = self.currency.parse_amount(text)?;
        ensure!(amount > 0, "the amount is zero; enter an amount above zero");
        Ok(amount)
    }

    fn parse_amount_argument(&self) -> Result<Amount> {
        self.parse_amount(self.options.amount.as_deref().unwrap_or_default())
            .map_err(|error| build_error("invalid_amount", error))
    }

    fn parse_amounts(&self, sheet: &Sheet) -> Result<Vec<Amount>> {
        for name in ["ticket", "ticket_key", "top_up"] {
            let cause = format!("the output has a column named {name:?}; if these rows are not issued yet, rename it");
            ensure!(sheet.find_column(name)?.is_none(), sheet.header.build_error(cause));
        }
        if sheet.find_column("currency")?.is_some() {
            let code = self.currency.code();
            let check_code = |cell: &str| {
                cell.eq_ignore_ascii_case(code)
                    .then_some(())
                    .ok_or_else(|| format!("{cell:?} differs from --currency {code}"))
            };
            sheet.parse_column("currency", check_code)?;
        }
        let amounts = sheet.parse_column(AMOUNT_COLUMN, |cell| self.parse_amount(cell))?;
        check_orders(sheet, &amounts, self.control_totals)?;
        Ok(amounts)
    }

    fn print_text_form(&self, view: &serde_json::Value, text: String) -> Result<()> {
        let image = if self.options.qr { render_qr_code(&text)? } else { String::new() };
        self.context.output.print_value(view, image + &text)
    }

    /// Writes each row of `sheet` with its amount as parsed, and with the `new_columns` from `issue_row(row index)`.
    fn write_batch<const COUNT: usize>(
        &self,
        output_file: &Path,
        sheet: &Sheet,
        amounts: &[Amount],
        new_columns: [&str; COUNT],
        issue_row: impl Fn(usize) -> [String; COUNT],
    ) -> Result<()> {
        let _lock = lock_parent_directory(output_file);
        check_absent(output_file)?;
        let copy_cells = |row: &Row| -> Vec<String> {
            let cells = row.cells.iter().zip(&sheet.header.cells);
            cells
                .filter(|(_, name)| !["", AMOUNT_COLUMN, "currency"].contains(&name.as_str()))
                .map(|(cell, _)| escape_text(cell))
                .collect()
        };
        let mut header = copy_cells(&sheet.header);
        header.extend([AMOUNT_COLUMN, "currency"].into_iter().chain(new_columns).map(str::to_owned));
        let rows = sheet.rows.iter().enumerate().map(|(index, row)| {
            let value = [self.currency.format_amount(amounts[index]), self.currency.code().to_owned()];
            copy_cells(row).into_iter().chain(value).chain(issue_row(index))
        });
        let content = sheet.encode_copy(&header, rows);
        check_text_size(&content, header.len())
            .map_err(|error| build_error("invalid_csv", format!("the output: {error}")))?;
        write_file(output_file, content)?;
        let total: i128 = amounts.iter().copied().map(i128::from).sum();
        let text = format!(
            "Issued {} for {} rows to {}.",
            self.currency.format_money(total),
            amounts.len(),
            output_file.display()
        );
        self.context.output.print_value(&BatchSummary { row_count: amounts.len(), total }, text)
    }
}

#[derive(serde::Serialize)]
struct BatchSummary {
    row_count: usize,
    total: i128,
}

/// Parses a key or a group id.
pub fn parse_id<T: std::str::FromStr>(text: &str) -> Result<T, &'static str> {
    text.parse().map_err(|_| "expected 64 hexadecimal digits")
}
