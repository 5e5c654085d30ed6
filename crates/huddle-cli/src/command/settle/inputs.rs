//! The operator's files, from which `settle` and `payout` compute a settlement.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use huddle_ledger::VerifiedStatement;
use huddle_settlement::{Settlement, Terms, Vendor, read_statements, settle};
use huddle_types::{AccountId, Challenge, GroupId, ListedTicket, PublicKey};
use indicatif::{ProgressBar, ProgressStyle};

use super::columns::{CarriedColumns, InputColumns};
use super::decisions::{DecisionFile, Decisions, DecisionsOption, LossOptions};
use super::lists::{PayeeLists, parse_sold_tickets};
use super::{RefusedFile, Report};
use crate::command::files::EncodingOption;
use crate::command::gate::is_empty_journal;
use crate::command::lost_ticket::parse_ticket_key;
use crate::command::output::build_error;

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
    #[arg(long, value_name = "TEXT", requires = "issuer")]
    challenge: Option<Challenge>,
    /// A ticket that you sold and that no --tickets file lists, so that its leftover is paid. The decision is recorded for
    /// later commands; may be repeated
    #[arg(long = "sold-ticket", value_name = "KEY", value_parser = parse_ticket_key, requires = "tickets")]
    sold_tickets: Vec<PublicKey>,
    #[command(flatten)]
    lost: LossOptions,
    #[command(flatten)]
    decisions: DecisionsOption,
    #[command(flatten)]
    encoding: EncodingOption,
}

impl SettlementInputs {
    /// Verifies the statements, settles them and records the decisions. `paid_groups` is [`Terms::paid_groups`].
    pub fn compute_report(&self, paid_groups: BTreeSet<GroupId>) -> Result<Report> {
        let mut columns = InputColumns::default();
        let terms = Terms { paid_groups, ..self.read_terms(&mut columns)? };
        let (paths, unreadable) = find_statement_files(&self.statements)?;
        let style = ProgressStyle::with_template("Verifying {wide_bar} {pos}/{len} statements, {eta} left")?;
        let progress_bar = ProgressBar::new(paths.len() as u64).with_style(style);
        let (statements, refused) = read_statements(&paths, || progress_bar.inc(1));
        let may_hide_sales = unreadable.iter().chain(&refused).any(|file| !is_file_of_lost_stall(&file.path, &terms));
        let refused_files = Vec::from_iter(
            (unreadable.into_iter().chain(refused))
                .map(|file| RefusedFile { path: file.path.display().to_string(), reason: file.error.to_string() }),
        );
        let mut settlement = settle(statements, &terms);
        settlement.are_leftovers_final &= !may_hide_sales;
        copy_stall_rows(&mut columns.payees, &settlement, &terms)?;
        progress_bar.finish_and_clear();
        self.record_decisions(&settlement);
        Ok(Report { settlement, refused_files, terms, columns })
    }

    /// Returns the files whose decisions apply. New ones go to the first.
    fn list_decision_files(&self) -> Vec<DecisionFile> {
        let lists = [self.tickets.first(), self.vendors.first(), self.stalls.as_ref()];
        self.decisions.list_files(lists.into_iter().flatten().map(PathBuf::as_path))
    }

    fn record_decisions(&self, settlement: &Settlement) {
        let mut decisions =
            self.lost.select_applied(&settlement.lost_stalls, &settlement.lost_devices, &settlement.lost_vendors);
        // Before the end of the event, a vendor may still open.
        decisions.lost_vendors.retain(|_| self.challenge.is_some());
        for key in &self.sold_tickets {
            if settlement.currencies.iter().flat_map(|book| &book.tickets).any(|ticket| ticket.key == *key) {
                decisions.sold_tickets.insert(*key);
            } else {
                eprintln!(
                    "warning: --sold-ticket {key} is ignored, because no statement shows its value; list its text in --tickets"
                );
            }
        }
        match self.list_decision_files().first() {
            _ if decisions.is_empty() => {}
            Some(file) => _ = file.record_decisions(decisions),
            None => eprintln!("warning: the decision is not recorded; pass --decisions FILE"),
        }
    }

    fn read_terms(&self, columns: &mut InputColumns) -> Result<Terms> {
        if let Some(path) = self.decisions.get_path().filter(|_| self.lost.is_empty() && self.sold_tickets.is_empty()) {
            path.metadata().with_context(|| format!("cannot read --decisions {}", path.display()))?;
        }
        let lists = PayeeLists { vendors: &self.vendors, stalls: self.stalls.as_ref(), top_ups: &self.top_ups };
        let mut terms = lists.read_terms(self.issuer, &self.encoding, &mut columns.payees)?;
        terms.challenge = self.challenge;
        terms.sold_tickets.extend(&self.sold_tickets);
        Decisions::apply_files(&self.list_decision_files(), &self.lost, &mut terms)?;
        for path in self.tickets.iter().filter(|path| !is_empty_journal(path)) {
            let tickets = self.encoding.read_sheet(path, "ticket", &[], |sheet| {
                let tickets = parse_sold_tickets(&sheet)?;
                for (row, issuer) in sheet.rows.iter().zip(tickets.iter().map(|listed| listed.ticket.issuer)) {
                    let describe = || format!("column \"ticket\": its issuer {issuer} differs from --issuer");
                    ensure!(Some(issuer) == self.issuer, row.build_error(describe()));
                }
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

/// Reads the column "vendor" of the CSV files at `paths`, whose identities must be from `issuer`.
pub fn read_vendors(paths: &[PathBuf], issuer: Option<PublicKey>) -> Result<Vec<Vendor>> {
    let lists = PayeeLists { vendors: paths, stalls: None, top_ups: &[] };
    Ok(lists.read_terms(issuer, &EncodingOption::default(), &mut CarriedColumns::default())?.vendors)
}

/// Gives each founder or vendor the `--stalls` row of its stalls, if they all have the same cells. A founder is paid for each
/// stall separately, and a vendor is not.
fn copy_stall_rows(columns: &mut CarriedColumns, settlement: &Settlement, terms: &Terms) -> Result<()> {
    let mut stalls_by_payee: BTreeMap<(PublicKey, bool), Vec<PublicKey>> = BTreeMap::new();
    for group in settlement.groups.iter().filter(|group| terms.registered_groups.contains(&group.group)) {
        if let Some(key) = group.vendor.or(group.find_account(AccountId(0)).map(|founder| founder.key)) {
            stalls_by_payee.entry((key, group.vendor.is_some())).or_default().push(PublicKey(group.group.0));
        }
    }
    for ((key, is_vendor), ids) in stalls_by_payee {
        match ids.iter().find(|id| !columns.iter_cells(id).eq(columns.iter_cells(&ids[0]))) {
            None => columns.copy_row(&ids[0], key),
            Some(other) if is_vendor && columns.iter_cells(&key).next().is_none() => {
                let message = format!(
                    "the --stalls rows {} and {other} differ, and one vendor is paid for both; move their columns to --vendors",
                    ids[0]
                );
                return Err(build_error("invalid_csv", message));
            }
            Some(_) => {}
        }
    }
    Ok(())
}

/// Returns whether `path` has the name that `huddle collect` gives to a statement of one of [`Terms::lost_groups`]. That decision
/// covers the sales of a damaged file too.
fn is_file_of_lost_stall(path: &Path, terms: &Terms) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    terms.lost_groups.iter().any(|group| name.starts_with(&format!("{group:.16}")))
}

/// Verifies the files at or below `roots`, and fails if it refuses any other than that of a lost stall of `terms`.
pub fn read_all_statements(roots: &[PathBuf], terms: &Terms) -> Result<Vec<VerifiedStatement>> {
    let (paths, unreadable) = find_statement_files(roots)?;
    let (statements, refused) = read_statements(&paths, || {});
    match unreadable.iter().chain(&refused).find(|file| !is_file_of_lost_stall(&file.path, terms)) {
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
