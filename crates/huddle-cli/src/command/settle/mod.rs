//! Settles the statements collected from devices.

pub mod decisions;
mod sheets;
pub mod staleness;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use huddle_ledger::Proof;
use huddle_settlement::{
    GroupSettlement, IncompleteReason, IssuerSettlement, Settlement, Terms, TicketHold, Vendor, WithholdingReason,
    read_statements, settle,
};
use huddle_types::{
    BearerTicket, Challenge, DirectVerifier, GroupId, PublicKey, TopUp, VendorIdentity, parse_ticket_text,
};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

use self::decisions::{DecisionFile, DecisionsOption, LostStallOption};
use self::staleness::{describe_lost_stall, describe_stale_source};
use super::context::Context;
use super::files::{check_absent, read_sheet, sync_parent_directory, write_file};
use super::format::{format_account, format_table};
use super::issuer::parse_id;
use super::kitty::UNPAID_TITLE;
use super::output::{Unsuccessful, build_error};
use super::ticket::get_proof_file_name;
use super::verify::write_proof;

const PROOF_DIRECTORY_NAME: &str = "proofs";
const PROVISIONAL_NOTICE: &str = "The leftovers are PROVISIONAL: do not return them yet, because a stall that no file names may \
    have drawn them. They are final once the exit status is 0 with --vendors and --challenge, or with --stalls if there is no vendor.";
/// Longer lists are only in `payments.csv` and `payouts.csv`.
const MAX_PRINTED_PAYMENTS: usize = 80;

/// Verify statements, and write what vendors are owed, what is left of each ticket, and who pays whom in each kitty
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle settle kitty.json\n  \
    huddle settle statements/ --issuer KEY --vendors vendors.csv --tickets tickets.csv \
    --challenge huddle-challenge:... --output settlement\n\n\
    The exit status is 3 if a file was refused, a stall is withheld or not closed, a vendor is missing or stale, \
    a ticket is unlisted, blocked for an unknown cause or reissued twice, or leftovers are provisional with --vendors; \
    everything else is still settled.")]
pub struct SettleCommand {
    /// Files from `huddle statement` or `huddle receipt`, or directories to search for *.json
    #[arg(required = true)]
    statements: Vec<PathBuf>,
    /// The operator's public key; only groups that name it as their issuer get payouts
    #[arg(long, value_name = "KEY")]
    issuer: Option<PublicKey>,
    /// A file from `huddle issuer vendor --csv`, so that vendors with no statement are reported; may be repeated
    #[arg(long, value_name = "FILE", requires = "issuer")]
    vendors: Vec<PathBuf>,
    /// A CSV file with the id of each stall that has no vendor identity, in a column named "group"; any other such
    /// group that took tickets is withheld
    #[arg(long, value_name = "FILE", requires = "issuer")]
    stalls: Option<PathBuf>,
    /// A file from `huddle issuer ticket --csv`, so that unused tickets are listed too and any other is reported; may be
    /// repeated
    #[arg(long, value_name = "FILE", requires = "issuer")]
    tickets: Vec<PathBuf>,
    /// A CSV file with the top-ups that you sold in a column named "top_up", such as one from `huddle issuer top-up --csv`, so
    /// that unused ones are paid back too; may be repeated
    #[arg(long, value_name = "FILE", requires = "issuer")]
    top_ups: Vec<PathBuf>,
    /// The text from `huddle issuer challenge`, created after the event. Each device that opened a stall needs a statement
    /// that signs it; until then the leftovers are provisional, and the exit status is 3
    #[arg(long, value_name = "TEXT", requires = "vendors")]
    challenge: Option<Challenge>,
    #[command(flatten)]
    lost: LostStallOption,
    #[command(flatten)]
    decisions: DecisionsOption,
    /// The directory to create for the CSV files, settlement.json and the proofs
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    settlement: Settlement,
    refused_files: Vec<RefusedFile>,
}

#[derive(Serialize)]
struct RefusedFile {
    path: String,
    reason: String,
}

impl SettleCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        self.output_directory.as_deref().map_or(Ok(()), check_absent)?;
        let (terms, (paths, unreadable)) = (self.read_terms()?, find_statement_files(&self.statements)?);
        let style = ProgressStyle::with_template("Verifying {wide_bar} {pos}/{len} statements, {eta} left")?;
        let progress_bar = ProgressBar::new(paths.len() as u64).with_style(style);
        let (statements, refused) = read_statements(&paths, || progress_bar.inc(1));
        let refused_files = (unreadable.into_iter().chain(refused))
            .map(|file| RefusedFile { path: file.path.display().to_string(), reason: file.error.to_string() })
            .collect();
        let mut report = Report { settlement: settle(statements, &terms), refused_files };
        report.settlement.are_leftovers_final &= report.refused_files.is_empty();
        if let Some(file) = self.select_decision_file() {
            self.lost.record_stalls(&report.settlement.lost_stalls, &file);
        }
        if let Some(directory) = &self.output_directory {
            report.write_directory(directory).with_context(|| format!("cannot write {}", directory.display()))?;
        }
        progress_bar.finish_and_clear();
        context.output.print_value(&report, report.describe())?;
        let may_omit_stall = !terms.vendors.is_empty() && report.settlement.has_provisional_leftovers();
        let is_complete = report.refused_files.is_empty() && report.settlement.is_complete() && !may_omit_stall;
        if is_complete { Ok(()) } else { Err(Unsuccessful::Rejected.into()) }
    }

    fn select_decision_file(&self) -> Option<DecisionFile> {
        let sibling_path = self.decisions.get_path().or(self.tickets.first().map(PathBuf::as_path))?;
        Some(self.decisions.select_file(sibling_path))
    }

    fn read_terms(&self) -> Result<Terms> {
        if let Some(path) = self.decisions.get_path().filter(|_| self.lost.lost_stalls.is_empty()) {
            path.metadata().with_context(|| format!("cannot read --decisions {}", path.display()))?;
        }
        let decisions = self.select_decision_file().map(|file| file.read_decisions()).transpose()?.unwrap_or_default();
        let mut terms = Terms {
            issuer: self.issuer,
            lost_groups: decisions.lost_stalls.into_iter().chain(self.lost.lost_stalls.iter().copied()).collect(),
            blocked_tickets: decisions.blocked_tickets,
            challenge: self.challenge,
            ..Terms::default()
        };
        if let Some(path) = &self.stalls {
            terms.registered_groups = read_stall_ids(path)?;
        }
        terms.vendors = read_vendors(&self.vendors, self.issuer)?;
        let parse_top_up = |text: &str| {
            let top_up: TopUp = text.parse()?;
            let is_signed_by = |issuer| {
                top_up.deposit.signed_total.verify(&top_up.group, &top_up.deposit.payee, &issuer, &DirectVerifier)
            };
            anyhow::ensure!(self.issuer.is_some_and(is_signed_by), "it is not signed by --issuer");
            Ok(top_up)
        };
        for path in &self.top_ups {
            terms
                .issued_top_ups
                .extend(read_sheet(path, "top_up", |sheet| sheet.parse_column("top_up", parse_top_up))?);
        }
        let parse_ticket = |text: &str| {
            let (BearerTicket { ticket, .. }, revocation) = parse_ticket_text(text)?;
            anyhow::ensure!(Some(ticket.issuer) == self.issuer, "its issuer {} differs from --issuer", ticket.issuer);
            Ok((ticket, revocation))
        };
        for path in &self.tickets {
            for (ticket, revocation) in read_sheet(path, "ticket", |sheet| sheet.parse_column("ticket", parse_ticket))?
            {
                if let Some(revocation) = revocation {
                    terms.replacements.entry(revocation.key).or_default().insert(ticket.clone());
                }
                terms.issued_tickets.push(ticket);
            }
        }
        Ok(terms)
    }
}

/// Reads the column "vendor" of the CSV files at `paths`, whose identities must be from `issuer`.
pub fn read_vendors(paths: &[PathBuf], issuer: Option<PublicKey>) -> Result<Vec<Vendor>> {
    let parse_vendor = |text: &str| {
        let identity = text.parse::<VendorIdentity>()?;
        anyhow::ensure!(Some(identity.issuer) == issuer, "it is from another issuer, {}", identity.issuer);
        Ok(Vendor { key: identity.get_key(), name: identity.name })
    };
    let sheets =
        paths.iter().map(|path| read_sheet(path, "vendor", |sheet| sheet.parse_column("vendor", parse_vendor)));
    Ok(sheets.collect::<Result<Vec<_>>>()?.concat())
}

/// Reads the column "group" of the CSV file at `path`.
pub fn read_stall_ids(path: &Path) -> Result<BTreeSet<GroupId>> {
    Ok(read_sheet(path, "group", |sheet| sheet.parse_column("group", parse_id))?.into_iter().collect())
}

/// Returns the files among `roots` and the *.json files in the directories among them, and the directory entries that
/// cannot be read. Fails if a root does not exist.
pub fn find_statement_files(roots: &[PathBuf]) -> Result<(Vec<PathBuf>, Vec<huddle_settlement::RefusedFile>)> {
    let (mut paths, mut unreadable) = (Vec::new(), Vec::new());
    let is_json = |path: &Path| path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("json"));
    for root in roots {
        root.symlink_metadata().with_context(|| format!("cannot read {}", root.display()))?;
        for entry in walkdir::WalkDir::new(root).follow_links(true).sort_by_file_name() {
            match entry {
                Ok(entry) if !entry.file_type().is_dir() && (is_json(entry.path()) || entry.depth() == 0) => {
                    paths.push(entry.into_path());
                }
                Ok(_) => {}
                Err(error) => {
                    let path = error.path().unwrap_or(root).to_owned();
                    let error = error.into_io_error().unwrap_or_else(|| rustix::io::Errno::LOOP.into());
                    unreadable.push(huddle_settlement::RefusedFile { path, error: error.into() });
                }
            }
        }
    }
    if paths.is_empty() && unreadable.is_empty() {
        Err(build_error("invalid_argument", "the directories hold no *.json file"))
    } else {
        Ok((paths, unreadable))
    }
}

impl Report {
    /// Durably creates `directory`, whole or not at all.
    fn write_directory(&self, directory: &Path) -> Result<()> {
        let temporary = tempfile::tempdir_in(directory.with_file_name("."))?;
        write_file(&temporary.path().join("settlement.json"), serde_json::to_vec(self)?)?;
        for (file_name, encode) in sheets::SHEETS {
            write_file(&temporary.path().join(file_name), encode(&self.settlement))?;
        }
        let proof_directory = temporary.path().join(PROOF_DIRECTORY_NAME);
        for proof in
            self.settlement.currencies.iter().flat_map(|issuer| &issuer.tickets).flat_map(|ticket| &ticket.proof)
        {
            write_proof(&proof_directory, &get_proof_file_name(proof), &Proof::DoubleDraw(proof.clone()))?;
        }
        for withheld in &self.settlement.withheld_groups {
            if let WithholdingReason::SaleConflict(conflict) = &withheld.reason {
                let file_name = format!("conflicting-results-{}.json", withheld.group);
                write_proof(&proof_directory, &file_name, &Proof::SaleConflict(conflict.clone()))?;
            }
            if let Some(conflict) = withheld.reason.get_conflict() {
                write_proof(
                    &proof_directory,
                    &format!("conflict-{}.json", withheld.group),
                    &Proof::HistoryConflict(conflict.clone().into()),
                )?;
            }
        }
        fs::rename(temporary.path(), directory)?;
        Ok(sync_parent_directory(directory)?)
    }

    fn describe(&self) -> String {
        let Settlement { currencies, groups, .. } = &self.settlement;
        let unclosed_count = groups.iter().filter(|group| !group.is_closed).count();
        let mut sections = vec![format!("Settled groups: {}, of which NOT CLOSED: {unclosed_count}.", groups.len())];
        sections.extend(currencies.iter().map(|book| describe_totals(book, self.settlement.are_leftovers_final)));
        sections.extend(self.settlement.has_provisional_leftovers().then(|| PROVISIONAL_NOTICE.to_owned()));
        sections.extend(describe_vendor_payouts(currencies));
        let is_unpaid = |group: &&GroupSettlement| {
            currencies.iter().all(|operator| operator.issuer != group.issuer)
                && group.accounts.iter().any(|account| account.owed_by_issuer > 0)
        };
        if let count @ 1.. = groups.iter().filter(is_unpaid).count() {
            sections.push(format!("Groups with no payouts, because --issuer does not name their issuer: {count}."));
        }
        sections.extend(describe_payments(groups));
        sections.extend(groups.iter().filter(|group| group.expense_entry_count > 0).map(|group| {
            format!(
                "\"{}\" has expenses, which settlement omits. `huddle debts FILE...` shows who owes whom.",
                group.name
            )
        }));
        sections.extend(describe_unpaid_shares(groups));
        sections.extend(groups.iter().filter(|group| group.charged_back > 0).map(|group| {
            let (name, amount) = (&group.name, group.currency.format_money(group.charged_back));
            format!("CHARGED BACK \"{name}\" ({}): it claims {amount} that it had refused or refunded", group.group)
        }));
        sections.extend(groups.iter().filter(|group| group.unassigned > 0).map(|group| {
            let (name, amount) = (&group.name, group.currency.format_money(group.unassigned));
            format!("UNASSIGNED \"{name}\" ({}): the files do not prove who is owed {amount}", group.group)
        }));
        let refusals = self.refused_files.iter().map(|file| format!("REFUSED {:?}: {}", file.path, file.reason));
        let reasons = self.settlement.list_incomplete_reasons().into_iter().map(|reason| match reason {
            IncompleteReason::Stale(source) => describe_stale_source(source),
            _ => reason.to_string(),
        });
        let blocked = currencies.iter().filter_map(|book| book.sum_held_tickets(|hold| hold == TicketHold::Blocked));
        let notices = (blocked.map(|tickets| format!("BLOCKED by your decision, with no replacement: {tickets}")))
            .chain(self.settlement.lost_stalls.iter().map(describe_lost_stall));
        sections.extend(refusals.chain(reasons).chain(notices).reduce(|lines, line| lines + "\n" + &line));
        sections.join("\n\n")
    }
}

fn describe_totals(settlement: &IssuerSettlement, are_leftovers_final: bool) -> String {
    let (totals, tickets) = (settlement.totals, settlement.totals.tickets);
    let rows = [
        ("Deposits and top-ups", totals.deposited),
        ("Drawn from tickets", tickets.drawn),
        ("Owed to vendors and members", totals.owed),
        ("Disputed: drawn twice or of an unknown payee, and not paid", totals.disputed),
        ("Value of tickets", tickets.value),
        ("Reserved: unsettled draws, unlisted or blocked tickets", tickets.reserved),
        ("Reissued as replacement tickets", tickets.reissued),
        (
            if are_leftovers_final { "Leftover on tickets" } else { "Leftover on tickets, provisional" },
            tickets.leftover,
        ),
        ("Overdrawn", tickets.overdraft),
    ];
    format_table(&[], rows.map(|(label, amount)| [label.to_owned(), settlement.currency.format_money(amount)]))
}

fn describe_vendor_payouts(currencies: &[IssuerSettlement]) -> Option<String> {
    let mut rows = Vec::new();
    for book in currencies {
        let payouts = book.payouts.iter().filter(|payout| payout.is_vendor);
        rows.extend(payouts.map(|payout| [payout.name.to_string(), book.currency.format_money(payout.amount)]));
    }
    rows.sort();
    (1..=MAX_PRINTED_PAYMENTS).contains(&rows.len()).then(|| format_table(&["VENDOR", "OWED"], rows))
}

fn describe_payments(groups: &[GroupSettlement]) -> Option<String> {
    let rows = sheets::iter_payments(groups).map(|(group, parties, amount)| {
        let [payer, payee] = parties.map(|party| format_account(party.name.as_str(), party.account.0));
        [group.name.to_string(), payer, payee, group.currency.format_money(amount)]
    });
    match sheets::iter_payments(groups).count() {
        0 => None,
        1..=MAX_PRINTED_PAYMENTS => Some(format_table(&["GROUP", "PAYER", "PAYS TO", "AMOUNT"], rows)),
        count => Some(format!("Payments between members: {count}; --output lists them in payments.csv.")),
    }
}

fn describe_unpaid_shares(groups: &[GroupSettlement]) -> Option<String> {
    let rows: Vec<_> = (groups.iter().flat_map(|group| group.unpaid_shares.iter().map(move |share| (group, share))))
        .map(|(group, share)| {
            let [debtor, payee] = [share.debt.payer, share.debt.payee]
                .map(|id| format_account(group.find_account(id).map_or("", |account| account.name.as_str()), id.0));
            [
                group.name.to_string(),
                debtor,
                payee,
                group.currency.format_money(share.debt.amount),
                share.memo.to_string(),
            ]
        })
        .collect();
    match rows.len() {
        0 => None,
        1..=MAX_PRINTED_PAYMENTS => {
            Some(format!("{UNPAID_TITLE}\n{}", format_table(&["GROUP", "DEBTOR", "TO", "AMOUNT", "MEMO"], rows)))
        }
        count => Some(format!("Unpaid shares of requests: {count}; --output lists them in unpaid.csv.")),
    }
}
