//! Records each payout as a batch in a journal, so that no run pays what an earlier one has paid.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use huddle_settlement::{
    CommissionRate, PayeeKind, PayoutBatch, PayoutError, PayoutJournal, PayoutLine, PayoutOptions, ReserveLimits,
};
use huddle_types::{GroupId, Hash, PublicKey};
use serde::{Deserialize, Serialize};

use super::context::Context;
use super::files::{create_directory, lock_parent_directory, read_file, sync_parent_directory, write_file};
use super::format::{format_code, format_table};
use super::output::{Unsuccessful, build_error};
use super::settle::columns::InputColumns;
use super::settle::inputs::SettlementInputs;
use super::settle::{MAX_PRINTED_PAYMENTS, Report};
use crate::spreadsheet::{BYTE_ORDER_MARK, escape_text};

const BATCH_PREFIX: &str = "batch-";

/// Settle all statements so far, and write a batch of what has not been paid yet
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  \
    huddle payout statements --issuer KEY --vendors vendors.csv --journal payouts --new-journal --commission 2.5\n  \
    huddle payout statements --issuer KEY --vendors vendors.csv --journal payouts\n  \
    huddle payout statements --issuer KEY --vendors vendors.csv --journal payouts --tickets tickets.csv \
    --challenge huddle-challenge:... --final\n\n\
    Pay the column \"pay\" of each batch-N.csv once. With --final, the exit status is 3 and no batch is written while \
    the files may omit sales. Any other open question only reserves its own value, which a later final batch can pay.")]
pub struct PayoutCommand {
    #[command(flatten)]
    inputs: SettlementInputs,
    /// The directory with the batches of this event
    #[arg(long = "journal", value_name = "DIRECTORY", requires = "issuer")]
    journal_directory: PathBuf,
    /// Start the journal; without this an empty one is refused, because it would pay all takings again
    #[arg(long)]
    new_journal: bool,
    /// The percentage that you keep of all takings since the start. A column "commission_percent" in --vendors or --stalls
    /// overrides it [default: that of the last batch, or 0]
    #[arg(long = "commission", value_name = "PERCENT")]
    commission_rate: Option<CommissionRate>,
    /// Also pay the tickets' leftovers and the customers' balances
    #[arg(long = "final", requires = "tickets")]
    is_final: bool,
    /// How much the account KEY bears of the value that is RESERVED, or WITHHELD from each possible bearer, in that group. This
    /// batch pays it the rest, so pay nothing outside the batches. The journal records the decision; may be repeated
    #[arg(long = "reserve-limit", value_name = "GROUP_ID:KEY=AMOUNT", requires = "is_final")]
    reserve_limits: Vec<String>,
}

/// The content of `batch-N.json`. The next batch covers `id`, and `id` covers the last batch itself.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchFile {
    id: Hash,
    batch: PayoutBatch,
}

#[derive(Serialize)]
struct BatchView<'a> {
    id: Hash,
    number: usize,
    /// False if an earlier run with the same inputs has recorded it and written its CSV file.
    is_new: bool,
    path: String,
    lines: Vec<LineView<'a>>,
    /// Why `huddle settle` would exit with 3.
    notices: Vec<String>,
}

#[derive(Serialize)]
struct LineView<'a> {
    #[serde(flatten)]
    line: &'a PayoutLine,
    pay: i128,
    overpaid: i128,
}

fn get_batch_path(directory: &Path, number: usize, extension: &str) -> PathBuf {
    directory.join(format!("{BATCH_PREFIX}{number}.{extension}"))
}

/// Reads every batch up to the highest number that a file in `directory` has.
fn read_journal(directory: &Path) -> Result<PayoutJournal> {
    let mut batch_count = 0;
    for entry in directory.read_dir().with_context(|| format!("cannot read {}", directory.display()))? {
        let path = entry?.path();
        let number = path.file_stem().and_then(|stem| stem.to_str()?.strip_prefix(BATCH_PREFIX)?.parse().ok());
        batch_count = number.unwrap_or(0).max(batch_count);
    }
    let mut journal = PayoutJournal::default();
    for number in 1..=batch_count {
        let path = get_batch_path(directory, number, "json");
        let mut append_file = || {
            let content = read_file(&path)?;
            let file: BatchFile = serde_json::from_slice(content.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&content))?;
            ensure!(file.id == file.batch.compute_id(), "its content does not match its id; restore the file");
            Ok(journal.append_batch(file.batch)?)
        };
        append_file().map_err(|error| build_error("invalid_journal", format!("{}: {error:#}", path.display())))?;
    }
    Ok(journal)
}

impl PayoutCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let directory = &self.journal_directory;
        let empty_error = || {
            let cause = "has no batch; correct --journal, or pass --new-journal if nothing has been paid yet";
            build_error("invalid_journal", format!("{} {cause}", directory.display()))
        };
        ensure!(self.new_journal || directory.try_exists()?, empty_error());
        let paid_groups =
            if directory.try_exists()? { read_journal(directory)?.list_groups() } else { BTreeSet::new() };
        let report = self.inputs.compute_report(paid_groups)?;
        let options = PayoutOptions {
            is_final: self.is_final,
            commission_rate: self.commission_rate,
            own_rates: parse_own_rates(&report)?,
            reserve_limits: parse_reserve_limits(&self.reserve_limits, &report)?,
        };
        create_directory(directory)?;
        let _lock = lock_parent_directory(&get_batch_path(directory, 1, "json"))
            .with_context(|| format!("cannot lock {}", directory.display()))?;
        let mut journal = read_journal(directory)?;
        ensure!(self.new_journal || !journal.batches().is_empty(), empty_error());
        let new_batch = match journal.plan_batch(&report.settlement, &report.terms, &options) {
            Err(error @ PayoutError::NotFinal) => {
                context
                    .output
                    .print_value(&report, format!("{}\n\nNo batch is written: {error}.", report.describe()))?;
                return Err(Unsuccessful::Rejected.into());
            }
            result => result.map_err(|error| {
                let lines = [error.to_string()].into_iter().chain(report.iter_refusals());
                build_error("invalid_argument", Vec::from_iter(lines).join("\n"))
            })?,
        };
        if let Some(batch) = new_batch {
            let file = BatchFile { id: batch.compute_id(), batch };
            record_batch(directory, journal.batches().len() + 1, &file, &report.columns)?;
            journal.append_batch(file.batch)?;
        }
        let is_new = publish_sheets(directory, &journal, &report.columns)?;
        let number = journal.batches().len();
        let batch = &journal.batches()[number - 1];
        let build_view = |line| LineView { line, pay: line.compute_payment(), overpaid: line.compute_overpayment() };
        let deferrals = report.settlement.list_deferred_groups(&report.terms).into_iter().map(|group| {
            format!(
                "DEFERRED \"{}\" ({}): its founder can spend its takings, so they are paid once it is closed",
                group.name, group.group
            )
        });
        let notices =
            report.list_notices().into_iter().chain(deferrals).chain(batch.lines.iter().flat_map(describe_offsets));
        let has_reservation = batch.lines.iter().any(|line| !line.reserved.is_empty());
        let causes = batch.lines.iter().filter(|_| has_reservation).flat_map(describe_unreserved_value);
        let view = BatchView {
            id: batch.compute_id(),
            number,
            is_new,
            path: get_batch_path(directory, number, "csv").display().to_string(),
            lines: batch.lines.iter().map(build_view).collect(),
            notices: notices.chain(batch.lines.iter().flat_map(describe_reservations)).chain(causes).collect(),
        };
        context.output.print_value(&view, view.describe())
    }
}

/// Returns a notice for each part of the balance in `line` that was paid to a stall's founder, who then spent it.
fn describe_offsets(line: &PayoutLine) -> impl Iterator<Item = String> {
    line.borne.iter().map(|(group, &amount)| {
        let (name, key, amount) = (&line.name, line.payee.key, line.payee.currency.format_money(amount));
        format!("NOT PAID \"{name}\" ({key}): {amount} came from takings that the founder of stall {group} was already paid, and now owes it")
    })
}

fn describe_reservations(line: &PayoutLine) -> impl Iterator<Item = String> {
    let key = line.payee.key;
    line.reserved.iter().map(move |(group, &amount)| {
        format!(
            "RESERVED \"{}\" ({key}): {} is owed only if it did not come from the takings of stall {group}, and the statements \
             lack the transfers of that stall or of one that has paid its founder. Add one that this release has saved from a whole log, or find in `huddle export \
             --all` how much did, and pass --reserve-limit {group}:{key}=AMOUNT. Pay none of it outside the batches",
            line.name,
            line.payee.currency.format_money(amount)
        )
    })
}

fn describe_unreserved_value(line: &PayoutLine) -> impl Iterator<Item = String> {
    line.unreserved.iter().map(|(group, &amount)| {
        let (name, key, amount) = (&line.name, line.payee.key, line.payee.currency.format_money(amount));
        format!(
            "UNDECIDED \"{name}\" ({key}): {amount} of its balance offsets its own paid takings, and may have come from those of \
             stall {group}. That can keep its payees RESERVED. Add a statement that lists that stall's transfers, or find how much \
             of its whole balance there did, and pass --reserve-limit {group}:{key}=AMOUNT"
        )
    })
}

/// Returns the path at which the CSV file of batch `number` waits for its JSON file.
fn get_pending_path(directory: &Path, number: usize) -> PathBuf {
    directory.join(format!(".{BATCH_PREFIX}{number}.pending"))
}

/// Writes batch `number`. The rename of its JSON file commits it, and [`publish_sheets`] then needs no free space.
fn record_batch(directory: &Path, number: usize, file: &BatchFile, columns: &InputColumns) -> Result<()> {
    let (path, pending_path) = (get_batch_path(directory, number, "json"), get_pending_path(directory, number));
    let result = write_file(&pending_path, encode_batch(&file.batch, columns))
        .and_then(|()| write_file(&path, serde_json::to_vec(file)?));
    if result.is_err() && path.try_exists().is_ok_and(|exists| !exists) {
        _ = fs::remove_file(pending_path);
        return result.with_context(|| format!("batch {number} is not recorded"));
    }
    result.with_context(|| describe_unpublished_batch(number))
}

fn describe_unpublished_batch(number: usize) -> String {
    format!("batch {number} is recorded; repeat the command to get its CSV file")
}

/// Gives each batch its CSV file, and returns whether that of the last batch has never existed before.
fn publish_sheets(directory: &Path, journal: &PayoutJournal, columns: &InputColumns) -> Result<bool> {
    let mut is_new = false;
    for (batch, number) in journal.batches().iter().zip(1..) {
        let (path, pending_path) = (get_batch_path(directory, number, "csv"), get_pending_path(directory, number));
        is_new = pending_path.try_exists()?;
        if is_new {
            fs::rename(pending_path, &path).with_context(|| describe_unpublished_batch(number))?;
            sync_parent_directory(&path)
                .with_context(|| format!("batch {number} is recorded in {}", path.display()))?;
            if number < journal.batches().len() {
                eprintln!("warning: an interrupted command recorded {}; pay it too", path.display());
            }
        } else if !path.try_exists()? {
            write_file(&path, encode_batch(batch, columns))?;
            eprintln!("warning: {} was missing and is written again; pay it only once", path.display());
        }
    }
    Ok(is_new)
}

/// A column that may hold a rate under another title is refused, because ignoring it would pay the wrong amount.
fn parse_own_rates(report: &Report) -> Result<BTreeMap<PublicKey, CommissionRate>> {
    let mut rates = BTreeMap::new();
    let vendors = report.terms.vendors.iter().chain(&report.settlement.unlisted_vendors);
    let vendor_keys =
        BTreeMap::from_iter(report.settlement.groups.iter().filter_map(|each| Some((each.group, each.vendor?))));
    // A vendor has one rate for all of its stalls.
    let stalls = report.terms.registered_groups.iter().map(|group| {
        let row_key = PublicKey(group.0);
        (row_key, vendor_keys.get(group).copied().unwrap_or(row_key), format!("stall {group}"))
    });
    for (row_key, key, label) in
        vendors.map(|vendor| (vendor.key, vendor.key, format!("\"{}\"", vendor.name))).chain(stalls)
    {
        for (title, cell) in
            report.columns.payees.iter_cells(&row_key).filter(|(title, _)| title.contains("commission"))
        {
            let refuse =
                |cause| build_error("invalid_csv", format!("column {title:?} of {label} is {cell:?}: {cause}"));
            let letters = title.replace('%', "percent").replace(|character: char| !character.is_alphanumeric(), "");
            ensure!(
                letters == "commissionpercent",
                refuse("name it commission_percent if it holds the rate, or else omit that word")
            );
            let rate = cell.parse().map_err(refuse)?;
            ensure!(
                *rates.entry(key).or_insert(rate) == rate,
                refuse("another column or row has another rate for its payee")
            );
        }
    }
    Ok(rates)
}

/// Parses the values of `--reserve-limit`, each of which must name an account of a settled group.
fn parse_reserve_limits(arguments: &[String], report: &Report) -> Result<ReserveLimits> {
    let mut limits = ReserveLimits::new();
    for argument in arguments {
        let refuse = |cause: &str| build_error("invalid_argument", format!("--reserve-limit {argument}: {cause}"));
        let split_argument = || {
            let (account, amount) = argument.split_once('=')?;
            let (group_id, key) = account.split_once(':')?;
            Some((group_id.parse::<GroupId>().ok()?, key.parse::<PublicKey>().ok()?, amount))
        };
        let (group_id, key, amount) = split_argument().ok_or_else(|| refuse("expected GROUP_ID:KEY=AMOUNT"))?;
        let group = (report.settlement.groups.iter())
            .find(|group| group.group == group_id && group.accounts.iter().any(|account| account.key == key))
            .ok_or_else(|| refuse("no settled group with that id has an account with that key"))?;
        let limit = group.currency.parse_amount(amount).map_err(|error| refuse(&error.to_string()))?.into();
        ensure!(
            *limits.entry(group_id).or_default().entry(key).or_insert(limit) == limit,
            refuse("another --reserve-limit has another amount for that account")
        );
    }
    Ok(limits)
}

fn encode_batch(batch: &PayoutBatch, columns: &InputColumns) -> Vec<u8> {
    let id = format!("{:.16}", batch.compute_id());
    let has_reservation = batch.lines.iter().any(|line| !line.reserved.is_empty());
    let rows = batch.lines.iter().map(|line| {
        let PayoutLine { payee, name, owed, commission, paid_before, .. } = line;
        let amounts = [line.compute_payment(), *owed, *commission, *paid_before, line.compute_overpayment()];
        let amounts = amounts.into_iter().chain(has_reservation.then(|| line.sum_reserved()));
        let names = [format_code(&payee.kind), escape_text(name.as_str()), payee.key.to_string()];
        let cells = [format!("batch-{id}")].into_iter().chain(names).chain([payee.currency.code().to_owned()]);
        (payee.get_row_key(), cells.chain(amounts.map(|amount| payee.currency.format_amount(amount))).collect())
    });
    let header = ["batch", "kind", "name", "key", "currency", "pay", "owed", "commission", "paid_before", "overpaid"];
    let header = Vec::from_iter(header.into_iter().chain(has_reservation.then_some("reserved")));
    let mut carried = columns.payees.clone();
    if batch.is_final {
        carried.add_columns(&columns.tickets);
    }
    carried.encode_sheet(&header, rows)
}

impl BatchView<'_> {
    fn describe(&self) -> String {
        let Self { id, number, path, .. } = self;
        if !self.is_new {
            let text = format!(
                "Nothing new to pay: batch {number} ({id:.16}), in {path}, had the same sales. Pay that file only if you have not."
            );
            return Vec::from_iter([text].into_iter().chain(self.notices.iter().cloned())).join("\n");
        }
        let mut totals = BTreeMap::new();
        self.lines.iter().for_each(|each| *totals.entry(&each.line.payee.currency).or_insert(0) += each.pay);
        let totals = totals.into_iter().map(|(currency, total)| currency.format_money(total));
        let total_text = totals.reduce(|left, right| left + " and " + &right).unwrap_or("nothing".to_owned());
        let mut sections = vec![format!("Batch {number} ({id:.16}) pays {total_text}: see {path}.")];
        let rows =
            Vec::from_iter(self.lines.iter().filter(|each| each.line.payee.kind <= PayeeKind::Stall).map(|each| {
                let amounts = [each.line.owed, each.line.commission, each.line.paid_before, each.pay];
                Vec::from_iter(
                    [each.line.name.to_string()]
                        .into_iter()
                        .chain(amounts.map(|amount| each.line.payee.currency.format_money(amount))),
                )
            }));
        if (1..=MAX_PRINTED_PAYMENTS).contains(&rows.len()) {
            sections.push(format_table(&["VENDOR", "OWED", "COMMISSION", "PAID BEFORE", "PAY"], rows));
        }
        let overpayments =
            self.lines.iter().filter(|each| each.overpaid > 0).map(|LineView { line, overpaid, .. }| {
                let amount = line.payee.currency.format_money(*overpaid);
                let (kind, key) = (format_code(&line.payee.kind), line.payee.key);
                let label =
                    if line.name.as_str().is_empty() { key.to_string() } else { format!("\"{}\" ({key})", line.name) };
                format!(
                    "OVERPAID {kind} {label} by {amount}; later batches deduct it, and otherwise you must recover it"
                )
            });
        sections.extend(overpayments.chain(self.notices.iter().cloned()).reduce(|lines, line| lines + "\n" + &line));
        sections.join("\n\n")
    }
}
