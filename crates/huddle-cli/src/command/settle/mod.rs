//! Settles the statements collected from devices.

pub mod columns;
pub mod decisions;
pub mod inputs;
pub mod lists;
mod sheets;
pub mod single_vendors;
pub mod staleness;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use huddle_ledger::Proof;
use huddle_settlement::{
    GroupSettlement, IncompleteReason, IssuerSettlement, ReservedTopUp, Settlement, Terms, TicketHold,
    WithholdingReason,
};
use serde::Serialize;

use self::columns::InputColumns;
use self::inputs::SettlementInputs;
use self::staleness::{describe_lost_device, describe_lost_stall, describe_lost_vendor, describe_stale_source};
use super::context::Context;
use super::files::{check_absent, sync_parent_directory, write_file};
use super::format::{format_account, format_table};
use super::kitty::UNPAID_TITLE;
use super::output::Unsuccessful;
use super::ticket::get_proof_file_name;
use super::verify::write_proof;

const PROOF_DIRECTORY_NAME: &str = "proofs";
const PROVISIONAL_NOTICE: &str = "The leftovers are PROVISIONAL: do not return them yet, because a stall that no file names may \
    have drawn them. They are final with --vendors and --challenge, or with --stalls if there is no vendor, once nothing is MISSING, \
    STALE, NOT CLOSED, REFUSED or without a statement.";
/// Longer lists are only in `payments.csv` and `payouts.csv`.
pub const MAX_PRINTED_PAYMENTS: usize = 80;

/// Verify statements, and write what vendors are owed, what is left of each ticket, and who pays whom in each kitty
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle settle kitty.json\n  \
    huddle settle statements/ --issuer KEY --vendors vendors.csv --tickets tickets.csv \
    --challenge huddle-challenge:... --output settlement\n\n\
    The exit status is 3 if a file was refused, a stall is withheld or not closed, a vendor is missing or stale, \
    a ticket is unlisted, blocked for an unknown cause or reissued twice, or leftovers are provisional; \
    everything else is still settled.")]
pub struct SettleCommand {
    #[command(flatten)]
    inputs: SettlementInputs,
    /// The directory to create for the CSV files, settlement.json and the proofs
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
}

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub settlement: Settlement,
    refused_files: Vec<RefusedFile>,
    #[serde(skip)]
    pub terms: Terms,
    #[serde(skip)]
    pub columns: InputColumns,
}

#[derive(Serialize)]
struct RefusedFile {
    path: String,
    reason: String,
}

impl SettleCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        self.output_directory.as_deref().map_or(Ok(()), check_absent)?;
        let report = self.inputs.compute_report(BTreeSet::new())?;
        if let Some(directory) = &self.output_directory {
            report.write_directory(directory).with_context(|| format!("cannot write {}", directory.display()))?;
        }
        context.output.print_value(&report, report.describe())?;
        let may_omit_stall = report.settlement.has_provisional_leftovers();
        let is_complete = report.refused_files.is_empty() && report.settlement.is_complete() && !may_omit_stall;
        if is_complete { Ok(()) } else { Err(Unsuccessful::Rejected.into()) }
    }
}

impl Report {
    /// Durably creates `directory`, whole or not at all.
    fn write_directory(&self, directory: &Path) -> Result<()> {
        let temporary = tempfile::tempdir_in(directory.with_file_name("."))?;
        write_file(&temporary.path().join("settlement.json"), serde_json::to_vec(self)?)?;
        for (file_name, encode) in sheets::SHEETS {
            write_file(&temporary.path().join(file_name), encode(self))?;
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

    pub fn describe(&self) -> String {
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
        sections.extend(self.list_notices().into_iter().reduce(|lines, line| lines + "\n" + &line));
        sections.join("\n\n")
    }

    /// Returns a line for each refused file.
    pub fn iter_refusals(&self) -> impl Iterator<Item = String> {
        self.refused_files.iter().map(|file| format!("REFUSED {:?}: {}", file.path, file.reason))
    }

    /// Returns a line for each refused file, each other cause of an incomplete settlement, and each applied decision.
    pub fn list_notices(&self) -> Vec<String> {
        let reasons = self.settlement.list_incomplete_reasons().into_iter().map(|reason| match reason {
            IncompleteReason::Stale(source) => describe_stale_source(source),
            _ => reason.to_string(),
        });
        let blocked = self
            .settlement
            .currencies
            .iter()
            .filter_map(|book| book.sum_held_tickets(|hold| hold == TicketHold::Blocked));
        let notices = (blocked.map(|tickets| format!("BLOCKED by your decision, with no replacement: {tickets}")))
            .chain(self.settlement.lost_stalls.iter().map(describe_lost_stall))
            .chain(self.settlement.lost_devices.iter().map(describe_lost_device))
            .chain(self.settlement.lost_vendors.iter().map(describe_lost_vendor));
        let top_ups = self.settlement.currencies.iter().flat_map(|book| {
            book.reserved_top_ups.iter().map(|ReservedTopUp { group, payee, amount }| {
                format!(
                    "RESERVED: {} of a top-up of {payee}, until group {group} is settled",
                    book.currency.format_money(*amount)
                )
            })
        });
        let vendors =
            (self.settlement.unlisted_vendors.iter().filter(|_| !self.terms.vendors.is_empty())).map(|vendor| {
                format!(
                    "NOT LISTED \"{}\" ({}): you issued this vendor, so it is paid; add it to a --vendors file",
                    vendor.name, vendor.key
                )
            });
        let double_charges = self.settlement.double_charges.iter().map(ToString::to_string);
        self.iter_refusals().chain(reasons).chain(top_ups).chain(vendors).chain(notices).chain(double_charges).collect()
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
        ("Reserved: unsettled draws, and tickets with a hold", tickets.reserved),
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
