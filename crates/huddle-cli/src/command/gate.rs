//! Sells tickets at a gate from a batch that the issuer signed beforehand, with no node and no issuer key.
//!
//! Invariants: each ticket of a batch is unsold or has one row in the journal, and that row and its mark in the batch are durable
//! before the ticket's secret is shown. So a journal that lacks a marked ticket is refused. The batch keeps the secrets of only the unsold tickets and of the latest sale.
//! The journal's rename commits a sale, after both files are synced.
//! A ticket is blocked as unsold only if it has the `closed` mark, and no sale takes such a ticket. So every copy of a closed batch marks all sales.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use huddle_types::{
    Amount, BearerTicket, Currency, DirectVerifier, KeySeed, ListedTicket, Memo, Name, PublicKey, Ticket,
};
use serde::Serialize;
use serde_json::json;

use super::context::Context;
use super::files::{
    DirectoryLock, OutputFile, check_absent, is_header_only, lock_parent_directory, read_sheet, write_file,
};
use super::format::{format_code, format_table};
use super::issuer::SigningOptions;
use super::membership::render_qr_code;
use super::output::{Unsuccessful, build_error};
use crate::spreadsheet::{Sheet, encode_sheet, escape_text, format_time, is_same_name, is_unambiguous_text};

/// Holds a [`TicketState`]. Only a batch has it.
const STATE_COLUMN: &str = "gate_state";
const BATCH_HEADER: [&str; 6] = ["cashier", "amount", "currency", "ticket_key", "ticket", STATE_COLUMN];
const JOURNAL_HEADER: [&str; 7] = ["sold_at", "sale_id", "cashier", "amount", "currency", "ticket_key", "ticket"];
/// Each sale rewrites the batch and the journal.
const MAX_BATCH_SIZE: usize = 20_000;

/// Returns whether `path` is the journal of a gate that has sold nothing.
pub fn is_empty_journal(path: &Path) -> bool {
    is_header_only(path, &JOURNAL_HEADER)
}

/// Fails if `sheet` is a batch, whose unsold tickets would count as sold.
pub fn check_not_batch(sheet: &Sheet) -> Result<()> {
    let cause = "this is a gate's batch, which also has the unsold tickets; pass its journal";
    ensure!(sheet.find_column(STATE_COLUMN)?.is_none(), sheet.header.build_error(cause));
    Ok(())
}

fn parse_amount(currency: &Currency, text: &str) -> Result<Amount> {
    currency.parse_amount(text).map_err(|error| build_error("invalid_amount", error))
}

/// Sign a cashier's batch of tickets for `huddle gate sell`, and create its empty journal
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    huddle issuer batch 100x20 40x50 --cashier Ann --key issuer.key --output ann.csv --journal ann-journal.csv")]
pub struct BatchCommand {
    /// The number of tickets and their value, such as 100x20 for 100 tickets of 20.00
    #[arg(required = true, value_name = "COUNTxAMOUNT")]
    denominations: Vec<String>,
    /// The name that the journal records with each sale
    #[arg(long, value_name = "NAME", value_parser = Name::parse_required)]
    cashier: Name,
    #[command(flatten)]
    signing: SigningOptions,
    /// The batch to create, which holds the secrets
    #[arg(long = "output", value_name = "FILE")]
    output_file: PathBuf,
    /// The journal to create
    #[arg(long = "journal", value_name = "FILE")]
    journal_file: PathBuf,
}

impl BatchCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let ((key, currency), mut values) = (self.signing.load_key_and_currency()?, Vec::new());
        for text in &self.denominations {
            let cause = format!(
                "{text:?} is not COUNTxAMOUNT, with both above zero and {MAX_BATCH_SIZE} tickets at most in all"
            );
            let build_cause = || build_error("invalid_argument", &cause);
            let (count, amount) = text.split_once(['x', 'X', '×']).ok_or_else(build_cause)?;
            let (count, value) = (count.parse().unwrap_or(0), parse_amount(&currency, amount)?);
            ensure!(value > 0 && (1..=MAX_BATCH_SIZE - values.len()).contains(&count), build_cause());
            values.extend(std::iter::repeat_n(value, count));
        }
        let _lock = lock_parent_directory(&self.output_file);
        check_absent(&self.output_file)?;
        check_absent(&self.journal_file)?;
        let entries = values.iter().map(|&value| {
            let bearer = BearerTicket::issue(currency.clone(), value, KeySeed(rand::random()), &key);
            BatchEntry { cashier: self.cashier.to_string(), text: bearer.to_string(), ticket: bearer.ticket }
        });
        let rows = entries.map(|entry| entry.format_row(TicketState::Unsold));
        let batch = OutputFile::stage_locked(&self.output_file, &encode_sheet(&BATCH_HEADER, rows))?;
        write_file(&self.journal_file, encode_sheet(&JOURNAL_HEADER, Vec::<Vec<String>>::new()))?;
        // The batch's rename commits the command. Without it, the empty journal would only refuse a repetition.
        (check_absent(&self.output_file).and_then(|()| batch.rename_file()))
            .inspect_err(|_| _ = std::fs::remove_file(&self.journal_file))??;
        let total: i128 = values.iter().copied().map(i128::from).sum();
        let text = format!(
            "Issued {} in {} tickets to {}.",
            currency.format_money(total),
            values.len(),
            self.output_file.display()
        );
        context.output.print_value(&json!({ "row_count": values.len(), "total": total }), text)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum TicketState {
    Unsold,
    Sold,
    /// It was unsold when `huddle gate close` ended the batch's sales.
    Closed,
}

#[derive(Clone)]
struct BatchEntry {
    cashier: String,
    ticket: Ticket,
    /// With or without the secret.
    text: String,
}

impl BatchEntry {
    fn format_cells(&self) -> Vec<String> {
        let Ticket { key, currency, value, .. } = &self.ticket;
        let cashier = escape_text(&self.cashier);
        vec![cashier, currency.format_amount(*value), currency.code().to_owned(), key.to_string(), self.text.clone()]
    }

    fn format_row(&self, state: TicketState) -> Vec<String> {
        [self.format_cells(), vec![format_code(&state)]].concat()
    }

    /// Fails unless `issuer` signed the ticket, because anybody can edit its text.
    fn check_signature(&self, issuer: &PublicKey) -> Result<()> {
        let is_signed = self.ticket.issuer == *issuer && self.ticket.verify(&DirectVerifier);
        let message = || format!("the batch's ticket {} is not signed by issuer {issuer}", self.ticket.key);
        ensure!(is_signed, build_error("invalid_csv", message()));
        Ok(())
    }

    fn has_secret(&self) -> bool {
        self.text.parse::<BearerTicket>().is_ok()
    }

    fn redact(&self) -> Self {
        let text = ListedTicket { ticket: self.ticket.clone(), revocation: None }.to_string();
        Self { cashier: self.cashier.clone(), ticket: self.ticket.clone(), text }
    }
}

/// A batch with its journal.
struct Drawer {
    entries: Vec<BatchEntry>,
    /// The `sale_id` of each sold ticket.
    sales: BTreeMap<PublicKey, String>,
    /// The unsold tickets that must not be sold.
    closed_keys: BTreeSet<PublicKey>,
    /// The journal's header and rows, which a sale keeps.
    journal_rows: Vec<Vec<String>>,
}

#[derive(clap::Args)]
pub struct GateFiles {
    /// The file from `huddle issuer batch`
    #[arg(long = "batch", env = "HUDDLE_GATE_BATCH", value_name = "FILE")]
    batch_file: PathBuf,
    /// Its journal
    #[arg(long = "journal", env = "HUDDLE_GATE_JOURNAL", value_name = "FILE")]
    journal_file: PathBuf,
}

impl Drawer {
    fn read(batch_file: &Path, journal_file: &Path) -> Result<Self> {
        let (mut batch_tickets, mut marked_keys, mut closed_keys) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        let entries = read_sheet(batch_file, "ticket", |sheet| {
            let parse_ticket =
                |text: &str| ListedTicket::parse_any_form(text).map(|listed| (listed.ticket, text.to_owned()));
            let (tickets, cashiers) =
                (sheet.parse_column("ticket", parse_ticket)?, sheet.parse_column("cashier", str::parse)?);
            let parse_state = |text: &str| match text.to_lowercase().as_str() {
                "sold" => Ok(TicketState::Sold),
                "unsold" => Ok(TicketState::Unsold),
                "closed" => Ok(TicketState::Closed),
                _ => Err("expected sold, unsold or closed"),
            };
            let states = sheet.parse_column(STATE_COLUMN, parse_state)?;
            for ((row, (ticket, _)), state) in sheet.rows.iter().zip(&tickets).zip(states) {
                marked_keys.extend((state == TicketState::Sold).then_some(ticket.key));
                closed_keys.extend((state == TicketState::Closed).then_some(ticket.key));
                let is_first = batch_tickets.insert(ticket.key, ticket.clone()).is_none();
                ensure!(is_first, row.build_error("an earlier row has the same ticket"));
                ensure!(
                    ticket.currency == tickets[0].0.currency,
                    row.build_error("the first ticket has another currency")
                );
            }
            Ok(tickets
                .into_iter()
                .zip(cashiers)
                .map(|((ticket, text), cashier)| BatchEntry { cashier, ticket, text })
                .collect())
        })?;
        let journal_rows = vec![JOURNAL_HEADER.map(str::to_owned).into()];
        let mut drawer = Self { entries, sales: BTreeMap::new(), closed_keys, journal_rows };
        if !is_empty_journal(journal_file) {
            drawer.read_journal(journal_file, &batch_tickets)?;
        }
        if let Some(key) = marked_keys.iter().find(|key| !drawer.sales.contains_key(key)) {
            return Err(build_error(
                "invalid_journal",
                format!(
                    "{} lacks the sale of ticket {key}, so it is an old copy or another cashier's",
                    journal_file.display()
                ),
            ));
        }
        Ok(drawer)
    }

    fn read_journal(&mut self, journal_file: &Path, batch_tickets: &BTreeMap<PublicKey, Ticket>) -> Result<()> {
        read_sheet(journal_file, "ticket", |sheet| {
            sheet.check_encoding(|_, cell| is_unambiguous_text(cell, ""))?;
            let tickets = sheet.parse_column("ticket", ListedTicket::parse_any_form)?;
            let id_column = sheet
                .find_column("sale_id")?
                .ok_or_else(|| sheet.header.build_error("no column is named \"sale_id\""))?;
            // `huddle issuer reissue` appends the replacements.
            for (row, listed) in sheet.rows.iter().zip(tickets).filter(|(_, listed)| listed.revocation.is_none()) {
                let is_in_batch = batch_tickets.get(&listed.ticket.key) == Some(&listed.ticket);
                ensure!(is_in_batch, row.build_error("the ticket is not in --batch"));
                let is_first = self.sales.insert(listed.ticket.key, row.cells[id_column].clone()).is_none();
                ensure!(is_first, row.build_error("an earlier row has the same ticket"));
            }
            self.journal_rows = [sheet.header].into_iter().chain(sheet.rows).map(|row| row.cells).collect();
            Ok(())
        })
    }

    /// Like [`Self::read`], and verifies each ticket, which is too slow for a sale. `issuer` defaults to the first ticket's.
    fn read_verified(batch_file: &Path, journal_file: &Path, issuer: Option<PublicKey>) -> Result<Self> {
        let drawer = Self::read(batch_file, journal_file)?;
        let issuer = issuer.unwrap_or(drawer.entries[0].ticket.issuer);
        drawer.entries.iter().try_for_each(|entry| entry.check_signature(&issuer))?;
        Ok(drawer)
    }

    fn iter_unsold(&self) -> impl Iterator<Item = &BatchEntry> {
        self.entries.iter().filter(|entry| !self.sales.contains_key(&entry.ticket.key))
    }

    fn get_currency(&self) -> &Currency {
        &self.entries[0].ticket.currency
    }

    /// Returns the batch in which the ticket with `latest_key` is the only sold one with its secret. `None` erases no secret.
    fn encode_batch(&self, latest_key: Option<&PublicKey>) -> Vec<u8> {
        let format_row = |entry: &BatchEntry| match &entry.ticket.key {
            key if Some(key) == latest_key => entry.format_row(TicketState::Sold),
            key if self.sales.contains_key(key) && latest_key.is_none() => entry.format_row(TicketState::Sold),
            key if self.sales.contains_key(key) => entry.redact().format_row(TicketState::Sold),
            key if self.closed_keys.contains(key) => entry.format_row(TicketState::Closed),
            _ => entry.format_row(TicketState::Unsold),
        };
        encode_sheet(&BATCH_HEADER, self.entries.iter().map(format_row))
    }

    /// Returns the journal with a sale of `entry`.
    fn encode_journal(&self, entry: &BatchEntry, id: &str) -> Vec<u8> {
        let sold_at = format_time(jiff::Timestamp::now().as_millisecond().try_into().unwrap_or(0));
        let cells = [sold_at, id.to_owned()].into_iter().chain(entry.redact().format_cells());
        let cells = Vec::from_iter(JOURNAL_HEADER.into_iter().zip(cells));
        let find_cell = |title: &String| Some(cells.iter().find(|(name, _)| is_same_name(title, name))?.1.clone());
        let row = Vec::from_iter(self.journal_rows[0].iter().map(|title| find_cell(title).unwrap_or_default()));
        let escape_cells = |row: &Vec<String>| Vec::from_iter(row.iter().map(|cell| escape_text(cell)));
        encode_sheet(
            &escape_cells(&self.journal_rows[0]),
            self.journal_rows[1..].iter().chain([&row]).map(escape_cells),
        )
    }
}

fn lock_drawer(journal_file: &Path) -> Result<DirectoryLock> {
    lock_parent_directory(journal_file)
        .with_context(|| format!("cannot lock the directory of {}", journal_file.display()))
}

/// Returns the keys of the tickets in `batch_file` that `journal_file` does not list. Fails if the gate can still sell one.
pub fn read_unsold_keys(batch_file: &Path, journal_file: &Path, issuer: PublicKey) -> Result<Vec<PublicKey>> {
    let drawer = Drawer::read_verified(batch_file, journal_file, Some(issuer))?;
    let keys = Vec::from_iter(drawer.iter_unsold().map(|entry| entry.ticket.key));
    let message = format!(
        "{} is not closed, so it may lack sales; run `huddle gate close` at the gate, and pass the gate's two files",
        batch_file.display()
    );
    ensure!(keys.iter().all(|key| drawer.closed_keys.contains(key)), build_error("invalid_argument", message));
    Ok(keys)
}

/// Sell tickets from a cashier's batch, and reconcile the drawer
#[derive(clap::Subcommand)]
pub enum GateCommand {
    /// Record the sale of a ticket, and then print it
    #[command(after_help = "Example:\n  huddle gate sell 20 --batch ann.csv --journal ann-journal.csv --qr")]
    Sell {
        /// The ticket's value, in major units
        amount: String,
        #[command(flatten)]
        files: GateFiles,
        /// Repeating the command with this id sells nothing more, and prints the ticket again until the next sale
        #[arg(long, value_name = "TEXT")]
        id: Option<Memo>,
        /// Also draw the text as a QR code
        #[arg(long)]
        qr: bool,
    },
    /// Show what is sold and unsold
    #[command(after_help = "Example:\n  huddle gate report --batch ann.csv --journal ann-journal.csv --drawer 1240")]
    Report {
        #[command(flatten)]
        files: GateFiles,
        /// The counted takings; the exit status is 3 if they differ from the sales
        #[arg(long = "drawer", value_name = "AMOUNT")]
        counted_amount: Option<String>,
    },
    /// End the batch's sales permanently, as `huddle issuer block-list --add-unsold` requires
    #[command(after_help = "Example:\n  huddle gate close --batch ann.csv --journal ann-journal.csv --drawer 1240\n\n\
        Run it on the files that the gate sells from: closing a copy does not stop the gate.")]
    Close {
        #[command(flatten)]
        files: GateFiles,
        /// The counted takings; the batch stays open if they differ from the sales, as they do for old copies
        #[arg(long = "drawer", value_name = "AMOUNT")]
        counted_amount: String,
        /// Confirm that no gate has sold from this batch; files without a sale are usually the operator's copies
        #[arg(long = "never-used")]
        is_never_used: bool,
    },
}

impl GateCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Sell { amount, files, id, qr } => {
                let (entry, is_new) =
                    sell_ticket(&files, &amount, &escape_text(id.unwrap_or_default().as_str().trim()))?;
                let (Ticket { key, value, .. }, text) = (entry.ticket, entry.text);
                let view = json!({ "ticket": text, "ticket_key": key, "amount": value, "is_new": is_new });
                (if qr { render_qr_code(&text) } else { Ok(String::new()) })
                    .and_then(|image| context.output.print_value(&view, image + &text))
                    .with_context(|| describe_recorded_sale(&key))
            }
            Self::Report { files, counted_amount } => report_drawer(context, &files, counted_amount.as_deref()),
            Self::Close { files, counted_amount, is_never_used } => {
                close_batch(context, &files, &counted_amount, is_never_used)
            }
        }
    }
}

/// Marks each unsold ticket as closed, if `counted_amount` equals the sum of the sales.
fn close_batch(context: &Context, files: &GateFiles, counted_amount: &str, is_never_used: bool) -> Result<()> {
    let _lock = lock_drawer(&files.journal_file)?;
    let mut drawer = Drawer::read_verified(&files.batch_file, &files.journal_file, None)?;
    let currency = drawer.get_currency().clone();
    let counted = i128::from(parse_amount(&currency, counted_amount)?);
    let sold_entries = drawer.entries.iter().filter(|entry| drawer.sales.contains_key(&entry.ticket.key));
    let sold: i128 = sold_entries.map(|entry| i128::from(entry.ticket.value)).sum();
    let [counted_text, sold_text] = [counted, sold].map(|amount| currency.format_money(amount));
    let message = format!(
        "--drawer is {counted_text}, but --journal has sales of {sold_text}, so the files may be old copies; \
         only if the gate sells from these files and the cash is wrong, pass the sum of the sales"
    );
    ensure!(counted == sold, build_error("invalid_argument", message));
    let message = "--journal has no sale, so these may be copies of the files that a gate sells from; close those, or pass \
                   --never-used if no gate has sold from this batch";
    ensure!(sold > 0 || is_never_used || !drawer.closed_keys.is_empty(), build_error("invalid_argument", message));
    drawer.closed_keys = drawer.iter_unsold().map(|entry| entry.ticket.key).collect();
    OutputFile::stage_locked(&files.batch_file, &drawer.encode_batch(None))?.rename_file()??;
    let unsold_count = drawer.closed_keys.len();
    let text =
        format!("Closed {} with sales of {sold_text}. Unsold tickets: {unsold_count}.", files.batch_file.display());
    context.output.print_value(&json!({ "sold": sold, "unsold_count": unsold_count }), text)
}

fn describe_recorded_sale(key: &PublicKey) -> String {
    format!("the sale is recorded; before the next one, repeat the command with --id {key} to print its ticket")
}

/// Returns the sold ticket, and whether the journal lacked the sale `id`. A sold ticket's key also identifies its sale.
fn sell_ticket(
    GateFiles { batch_file, journal_file }: &GateFiles,
    amount: &str,
    id: &str,
) -> Result<(BatchEntry, bool)> {
    let _lock = lock_drawer(journal_file)?;
    let drawer = Drawer::read(batch_file, journal_file)?;
    let value = parse_amount(drawer.get_currency(), amount)?;
    let id_as_key = id.parse::<PublicKey>().ok();
    let is_repeated = |BatchEntry { ticket: Ticket { key, .. }, .. }: &BatchEntry| {
        drawer.sales.get(key).is_some_and(|each| !id.is_empty() && each == id || id_as_key == Some(*key))
    };
    if let Some(entry) = drawer.entries.iter().find(|entry| is_repeated(entry)) {
        let (key, sold) = (entry.ticket.key, entry.ticket.currency.format_money(entry.ticket.value));
        ensure!(
            entry.ticket.value == value,
            build_error("submission_id_conflict", format!("sale {id:?} was of {sold}"))
        );
        let cause =
            format!("sale {id:?} sold ticket {key}, whose secret a later sale has erased; the operator can reissue it");
        ensure!(entry.has_secret(), build_error("invalid_argument", cause));
        // A crash may have followed the journal's row.
        (OutputFile::stage_locked(batch_file, &drawer.encode_batch(Some(&key)))
            .and_then(|batch| batch.rename_file()?))
        .with_context(|| describe_recorded_sale(&key))?;
        return Ok((entry.clone(), false));
    }
    let iter_candidates = || drawer.iter_unsold().filter(|entry| entry.ticket.value == value);
    let Some(entry) = iter_candidates().find(|entry| !drawer.closed_keys.contains(&entry.ticket.key)) else {
        let money = drawer.get_currency().format_money(value);
        let message = match iter_candidates().next() {
            Some(_) => "the batch is closed; ask for a new batch".to_owned(),
            None => format!("the batch has no unsold ticket of {money}; see `huddle gate report`"),
        };
        return Err(build_error("sold_out", message));
    };
    ensure!(entry.has_secret(), build_error("invalid_argument", "--batch is a copy without secrets"));
    entry.check_signature(&drawer.entries[0].ticket.issuer)?;
    let batch = OutputFile::stage_locked(batch_file, &drawer.encode_batch(Some(&entry.ticket.key)))?;
    let journal_result = OutputFile::stage_locked(journal_file, &drawer.encode_journal(entry, id))?.rename_file()?;
    journal_result.and_then(|()| batch.rename_file()?).with_context(|| describe_recorded_sale(&entry.ticket.key))?;
    Ok((entry.clone(), true))
}

#[derive(Default, Serialize)]
struct Denomination {
    amount: Amount,
    sold_count: u32,
    unsold_count: u32,
}

fn report_drawer(context: &Context, files: &GateFiles, counted_amount: Option<&str>) -> Result<()> {
    let drawer = Drawer::read_verified(&files.batch_file, &files.journal_file, None)?;
    let (currency, mut by_amount) = (drawer.get_currency(), BTreeMap::new());
    for Ticket { key, value, .. } in drawer.entries.iter().map(|entry| &entry.ticket) {
        let each = by_amount.entry(*value).or_insert(Denomination { amount: *value, ..Denomination::default() });
        *(if drawer.sales.contains_key(key) { &mut each.sold_count } else { &mut each.unsold_count }) += 1;
    }
    let denominations = Vec::from_iter(by_amount.into_values());
    let sum_values = |get_count: fn(&Denomination) -> u32| -> i128 {
        denominations.iter().map(|each| i128::from(each.amount) * i128::from(get_count(each))).sum()
    };
    let (sold, unsold) = (sum_values(|each| each.sold_count), sum_values(|each| each.unsold_count));
    let difference =
        counted_amount.map(|text| parse_amount(currency, text)).transpose()?.map(|counted| i128::from(counted) - sold);
    let rows = (denominations.iter())
        .map(|each| [currency.format_money(each.amount), each.sold_count.to_string(), each.unsold_count.to_string()])
        .chain([["Total".to_owned(), currency.format_money(sold), currency.format_money(unsold)]]);
    let verdict = match difference {
        None => String::new(),
        Some(0) => "\nThe drawer matches.".to_owned(),
        Some(amount) => format!(
            "\nThe drawer is {} by {}.",
            if amount < 0 { "SHORT" } else { "OVER" },
            currency.format_money(amount.abs())
        ),
    };
    let view = json!({ "sold": sold, "unsold": unsold, "difference": difference, "denominations": denominations });
    context.output.print_value(&view, format_table(&["TICKET", "SOLD", "UNSOLD"], rows) + &verdict)?;
    if difference.unwrap_or(0) == 0 { Ok(()) } else { Err(Unsuccessful::Rejected.into()) }
}
