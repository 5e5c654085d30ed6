//! Settles the site with `huddle settle`, and compares the amounts with what the clients saw.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail};
use huddle_types::{Challenge, GroupId, PublicKey};
use serde::{Deserialize, Serialize};

use super::credentials::{TICKET_VALUE, TOP_UP_AMOUNT};
use super::plan::{GroupKind, Plan};

/// The staff sign it only in their audits, which follow the load.
pub(super) const CHALLENGE: Challenge = Challenge([0; 10]);
/// The exit status with which `huddle settle` says that something is missing.
const INCOMPLETE_STATUS: i32 = 3;

/// What the shards have collected and observed.
#[derive(Default)]
pub(super) struct Evidence {
    /// The statements and receipts.
    pub files: Vec<String>,
    /// The sum of the positive balances in each closed kitty, by group.
    pub kitty_credits: BTreeMap<GroupId, i128>,
    /// What its customers saw applied, for each closed stall at which they all saw every result.
    pub takings: BTreeMap<usize, i128>,
    /// What each device saw applied, if it saw every result and each of its stalls has closed.
    pub spending: BTreeMap<usize, i128>,
    /// The staff other than the founders. The bench gives them no vendor's key, so they can neither answer the challenge nor
    /// open a stall, and are passed as `--lost-device`.
    pub keyless_staff: Vec<PublicKey>,
    /// Whether every group has a closing statement, and no disruption has cost a founder's statement.
    pub is_complete: bool,
}

/// The totals of the settlement.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct SettlementSummary {
    pub exit_status: i32,
    pub closed_count: usize,
    pub unclosed_count: usize,
    pub deposited: i128,
    pub drawn: i128,
    pub owed: i128,
    /// The vendors, tickets and kitties whose amounts were compared.
    pub compared_counts: [usize; 3],
}

/// The parts of the output of `huddle settle --json` that the checks read.
#[derive(Deserialize)]
struct Output {
    currencies: Vec<Book>,
    groups: Vec<SettledGroup>,
    withheld_groups: Vec<serde_json::Value>,
    refused_files: Vec<serde_json::Value>,
}

#[derive(Deserialize)]
struct Book {
    payouts: Vec<Payout>,
    tickets: Vec<SettledTicket>,
}

#[derive(Deserialize)]
struct Payout {
    key: PublicKey,
    amount: i128,
}

#[derive(Deserialize)]
struct SettledTicket {
    key: PublicKey,
    amounts: TicketAmounts,
}

#[derive(Deserialize)]
struct TicketAmounts {
    leftover: i128,
}

#[derive(Deserialize)]
struct SettledGroup {
    group: GroupId,
    name: String,
    is_closed: bool,
    deposited: i128,
    drawn: i128,
    accounts: Vec<serde::de::IgnoredAny>,
    payments: Vec<Payment>,
}

#[derive(Deserialize)]
struct Payment {
    amount: i128,
}

/// Runs `huddle_program` as the operator would after the load.
fn run_settle(plan: &Plan, evidence: &Evidence, huddle_program: &Path) -> Result<(i32, Output)> {
    let directory = tempfile::tempdir()?;
    let write_file = |name: &str, content: &str| {
        fs::write(directory.path().join(name), content)
            .with_context(|| format!("cannot write {name} in {}", directory.path().display()))
    };
    evidence.files.iter().enumerate().try_for_each(|(index, file)| write_file(&format!("{index}.json"), file))?;
    let mut command = Command::new(huddle_program);
    command.current_dir(&directory).args(["settle", ".", "--json", "--issuer"]);
    command.arg(plan.derive_issuer_key().get_public_key().to_string());
    let stalls =
        plan.groups.iter().enumerate().filter(|(_, each)| each.kind == GroupKind::Stall && !each.members.is_empty());
    if stalls.clone().next().is_some() {
        let vendors = stalls.clone().map(|(group, _)| format!("{}\n", plan.derive_vendor(group)));
        let devices = std::collections::BTreeSet::from_iter(stalls.flat_map(|(_, stall)| &stall.customers));
        let tickets = devices.into_iter().map(|&device| format!("{}\n", plan.derive_ticket(device)));
        write_file("vendors.csv", &format!("vendor\n{}", String::from_iter(vendors)))?;
        write_file("tickets.csv", &format!("ticket\n{}", String::from_iter(tickets)))?;
        command.args(["--vendors", "vendors.csv", "--tickets", "tickets.csv", "--challenge"]);
        command.arg(CHALLENGE.to_string());
        command.args(evidence.keyless_staff.iter().map(|key| format!("--lost-device={key}")));
    }
    let output = command.output().with_context(|| format!("cannot run {}", huddle_program.display()))?;
    match output.status.code() {
        Some(status @ (0 | INCOMPLETE_STATUS)) => {
            Ok((status, serde_json::from_slice(&output.stdout).context("cannot read the output of `huddle settle`")?))
        }
        _ => bail!(
            "`huddle settle` ended with {}: {}",
            output.status,
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
        ),
    }
}

/// Returns the totals and the violations.
pub(super) fn check_settlement(
    plan: &Plan,
    evidence: &Evidence,
    huddle_program: &Path,
) -> Result<(SettlementSummary, Vec<String>)> {
    if evidence.files.is_empty() {
        return Ok((SettlementSummary { exit_status: INCOMPLETE_STATUS, ..SettlementSummary::default() }, Vec::new()));
    }
    let (exit_status, output) = run_settle(plan, evidence, huddle_program)?;
    let payouts = BTreeMap::from_iter(
        output.currencies.iter().flat_map(|book| &book.payouts).map(|each| (each.key, each.amount)),
    );
    let tickets = output.currencies.iter().flat_map(|book| &book.tickets);
    let leftovers = BTreeMap::from_iter(tickets.map(|ticket| (ticket.key, ticket.amounts.leftover)));
    let closed_count = output.groups.iter().filter(|group| group.is_closed).count();
    let summary @ SettlementSummary { deposited, drawn, owed, .. } = SettlementSummary {
        exit_status,
        closed_count,
        unclosed_count: output.groups.len() - closed_count,
        deposited: output.groups.iter().map(|group| group.deposited).sum(),
        drawn: output.groups.iter().map(|group| group.drawn).sum(),
        owed: payouts.values().sum(),
        compared_counts: [evidence.takings.len(), evidence.spending.len(), evidence.kitty_credits.len()],
    };

    let mut violations = Vec::new();
    if owed != deposited + drawn {
        violations.push(format!("the issuer owes {owed} for deposits of {deposited} and draws of {drawn}"));
    }
    if evidence.is_complete && exit_status != 0 {
        violations.push(format!("every group has closed, but the exit status is {exit_status}"));
    }
    violations.extend(output.withheld_groups.iter().map(|group| format!("a group is withheld: {group}")));
    violations.extend(output.refused_files.iter().map(|file| format!("a file is refused: {file}")));
    for group in &output.groups {
        if group.deposited > i128::from(TOP_UP_AMOUNT) * group.accounts.len() as i128 {
            violations.push(format!("{} credited more than one top-up per account", group.name));
        }
        let paid: i128 = group.payments.iter().map(|payment| payment.amount).sum();
        if let Some(credit) = evidence.kitty_credits.get(&group.group).filter(|&&credit| credit != paid) {
            violations.push(format!("the members of {} are owed {credit}, and are paid {paid}", group.name));
        }
    }
    for (&group, &takings) in &evidence.takings {
        let paid = payouts.get(&plan.derive_vendor(group).get_key()).copied().unwrap_or(0);
        if paid != takings {
            violations.push(format!("the customers of group {group} spent {takings}, and its vendor is paid {paid}"));
        }
    }
    for (&device, &spent) in &evidence.spending {
        let leftover = leftovers.get(&plan.derive_ticket(device).ticket.key);
        if leftover != Some(&(i128::from(TICKET_VALUE) - spent)) {
            violations
                .push(format!("device {device} spent {spent} of {TICKET_VALUE}, and its leftover is {leftover:?}"));
        }
    }
    Ok((summary, violations.into_iter().map(|violation| format!("settlement: {violation}")).collect()))
}
