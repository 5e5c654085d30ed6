//! The operator's files, from which `settle` and `payout` compute a settlement.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use huddle_ledger::VerifiedStatement;
use huddle_settlement::{Terms, Vendor, read_statements, settle};
use huddle_types::{AccountId, Challenge, DirectVerifier, GroupId, ListedTicket, ListedVendor, PublicKey, TopUp};
use indicatif::{ProgressBar, ProgressStyle};

use super::columns::InputColumns;
use super::decisions::{DecisionFile, DecisionsOption, LossOptions};
use super::{RefusedFile, Report};
use crate::command::files::{EncodingOption, read_sheet};
use crate::command::gate::{check_not_batch, is_empty_journal};
use crate::command::issuer::parse_id;
use crate::command::output::build_error;
use crate::spreadsheet::Sheet;

#[derive(clap::Args)]
pub struct SettlementInputs {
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
    /// A file from `huddle issuer ticket --csv` or a gate's journal, so that unused tickets are listed too and any other is reported; may be
    /// repeated
    #[arg(long, value_name = "FILE", requires = "issuer")]
    tickets: Vec<PathBuf>,
    /// A CSV file with the top-ups that you sold in a column named "top_up", such as one from `huddle issuer top-up --csv`, so
    /// that unused ones are paid back too; may be repeated
    #[arg(long, value_name = "FILE", requires = "issuer")]
    top_ups: Vec<PathBuf>,
    /// The text from `huddle issuer challenge`, created after the event. Each of a vendor's devices needs a statement
    /// that signs it; until then the leftovers are provisional, and the exit status is 3
    #[arg(long, value_name = "TEXT", requires = "vendors")]
    challenge: Option<Challenge>,
    #[command(flatten)]
    lost: LossOptions,
    #[command(flatten)]
    decisions: DecisionsOption,
    #[command(flatten)]
    encoding: EncodingOption,
}

impl SettlementInputs {
    /// Verifies the statements, settles them and records the lost stalls and devices.
    pub fn compute_report(&self) -> Result<Report> {
        let mut columns = InputColumns::default();
        let (terms, (paths, unreadable)) = (self.read_terms(&mut columns)?, find_statement_files(&self.statements)?);
        let style = ProgressStyle::with_template("Verifying {wide_bar} {pos}/{len} statements, {eta} left")?;
        let progress_bar = ProgressBar::new(paths.len() as u64).with_style(style);
        let (statements, refused) = read_statements(&paths, || progress_bar.inc(1));
        let refused_files = Vec::from_iter(
            (unreadable.into_iter().chain(refused))
                .map(|file| RefusedFile { path: file.path.display().to_string(), reason: file.error.to_string() }),
        );
        let mut settlement = settle(statements, &terms);
        settlement.are_leftovers_final &= refused_files.is_empty();
        for group in &settlement.groups {
            if let Some(founder) = group.find_account(AccountId(0)) {
                columns.payees.copy_row(&PublicKey(group.group.0), group.vendor.unwrap_or(founder.key));
            }
        }
        if let Some(file) = self.select_decision_file() {
            self.lost.record_losses(&settlement.lost_stalls, &settlement.lost_devices, &file);
        }
        progress_bar.finish_and_clear();
        Ok(Report { settlement, refused_files, terms, columns })
    }

    fn select_decision_file(&self) -> Option<DecisionFile> {
        let sibling_path = self.decisions.get_path().or(self.tickets.first().map(PathBuf::as_path))?;
        Some(self.decisions.select_file(sibling_path))
    }

    fn read_terms(&self, columns: &mut InputColumns) -> Result<Terms> {
        if let Some(path) = self.decisions.get_path().filter(|_| self.lost.is_empty()) {
            path.metadata().with_context(|| format!("cannot read --decisions {}", path.display()))?;
        }
        let decisions = self.select_decision_file().map(|file| file.read_decisions()).transpose()?.unwrap_or_default();
        let mut terms = Terms {
            issuer: self.issuer,
            lost_groups: decisions.lost_stalls.into_iter().chain(self.lost.lost_stalls.iter().copied()).collect(),
            lost_devices: decisions.lost_devices.into_iter().chain(self.lost.lost_devices.iter().copied()).collect(),
            blocked_tickets: decisions.blocked_tickets.into_iter().chain(decisions.bulk_blocks).collect(),
            challenge: self.challenge,
            ..Terms::default()
        };
        if let Some(path) = &self.stalls {
            terms.registered_groups = self.encoding.read_sheet(path, "group", &[], |sheet| {
                let ids = sheet.parse_column("group", parse_id::<GroupId>)?;
                columns.payees.add_sheet(&sheet, &Vec::from_iter(ids.iter().map(|id| PublicKey(id.0))), &["name"])?;
                Ok(ids.into_iter().collect())
            })?;
        }
        for path in &self.vendors {
            terms.vendors.extend(self.encoding.read_sheet(path, "vendor", &[], |sheet| {
                let vendors = parse_vendors(&sheet, self.issuer)?;
                columns.payees.add_sheet(&sheet, &Vec::from_iter(vendors.iter().map(|each| each.key)), &["name"])?;
                Ok(vendors)
            })?);
        }
        let parse_top_up = |text: &str| {
            let top_up: TopUp = text.parse()?;
            let is_signed_by = |issuer| {
                top_up.deposit.signed_total.verify(&top_up.group, &top_up.deposit.payee, &issuer, &DirectVerifier)
            };
            ensure!(self.issuer.is_some_and(is_signed_by), "it is not signed by --issuer");
            Ok(top_up)
        };
        for path in &self.top_ups {
            terms
                .issued_top_ups
                .extend(read_sheet(path, "top_up", |sheet| sheet.parse_column("top_up", parse_top_up))?);
        }
        let parse_ticket = |text: &str| {
            let listed = ListedTicket::parse_any_form(text)?;
            let issuer = listed.ticket.issuer;
            ensure!(Some(issuer) == self.issuer, "its issuer {issuer} differs from --issuer");
            Ok(listed)
        };
        for path in self.tickets.iter().filter(|path| !is_empty_journal(path)) {
            let tickets = self.encoding.read_sheet(path, "ticket", &[], |sheet| {
                check_not_batch(&sheet)?;
                let tickets = sheet.parse_column("ticket", parse_ticket)?;
                columns.tickets.add_sheet(&sheet, &Vec::from_iter(tickets.iter().map(|each| each.ticket.key)), &[])?;
                Ok(tickets)
            })?;
            for ListedTicket { ticket, revocation } in tickets {
                if let Some(revocation) = revocation {
                    terms.replacements.entry(revocation.key).or_default().insert(ticket.clone());
                }
                terms.issued_tickets.push(ticket);
            }
        }
        let has_tickets = self.tickets.is_empty() || !terms.issued_tickets.is_empty();
        ensure!(has_tickets, build_error("invalid_csv", "no --tickets file lists a ticket"));
        Ok(terms)
    }
}

fn parse_vendors(sheet: &Sheet, issuer: Option<PublicKey>) -> Result<Vec<Vendor>> {
    sheet.parse_column("vendor", |text| {
        let listed = ListedVendor::parse_any_form(text)?;
        ensure!(Some(listed.issuer) == issuer, "it is from another issuer, {}", listed.issuer);
        Ok(Vendor { key: listed.key, name: listed.name })
    })
}

/// Reads the column "vendor" of the CSV files at `paths`, whose identities must be from `issuer`.
pub fn read_vendors(paths: &[PathBuf], issuer: Option<PublicKey>) -> Result<Vec<Vendor>> {
    let sheets = paths.iter().map(|path| read_sheet(path, "vendor", |sheet| parse_vendors(&sheet, issuer)));
    Ok(sheets.collect::<Result<Vec<_>>>()?.concat())
}

/// Reads the column "group" of the CSV file at `path`.
pub fn read_stall_ids(path: &Path) -> Result<BTreeSet<GroupId>> {
    Ok(read_sheet(path, "group", |sheet| sheet.parse_column("group", parse_id))?.into_iter().collect())
}

/// Verifies the files at or below `roots`, and fails if it refuses any.
pub fn read_all_statements(roots: &[PathBuf]) -> Result<Vec<VerifiedStatement>> {
    let (paths, unreadable) = find_statement_files(roots)?;
    let (statements, refused) = read_statements(&paths, || {});
    match unreadable.first().or(refused.first()) {
        Some(file) => Err(build_error("invalid_proof", format!("{}: {}", file.path.display(), file.error))),
        None => Ok(statements),
    }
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
