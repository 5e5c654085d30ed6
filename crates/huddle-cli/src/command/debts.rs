//! Commands that show who owes whom, and that continue a kitty in a new group.

use std::cell::RefCell;
use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use huddle_engine::{CountedVersion, DebtReport, DebtsView, EntryKind, ExpenseShareView, PartyLabel, Request};
use huddle_ledger::{HistoryConflict, Proof, VerifiedStatement, verify_proof_file};
use huddle_types::{Currency, DirectVerifier, PublicKey, are_names_confusable};

use super::context::{Context, GroupContext};
use super::files::read_file;
use super::format::{format_code, format_table};
use super::output::build_error;
use super::submission::SubmitOptions;

/// Show who owes whom, with open shares, pending entries, and the groups that this one continues
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle debts\n  huddle debts camp.json camp-continued.json")]
pub struct DebtsCommand {
    /// Sum these statements instead, with no node; they must have one currency
    files: Vec<PathBuf>,
}

fn read_statement(path: &Path) -> Result<VerifiedStatement> {
    let result = match verify_proof_file(&read_file(path)?, None, &DirectVerifier) {
        Ok(Proof::Statement(statement)) => Ok(*statement),
        Ok(_) => Err(build_error("invalid_proof", "expected a statement")),
        Err(error) => Err(build_error("invalid_proof", error)),
    };
    result.with_context(|| format!("cannot use {}", path.display()))
}

impl DebtsCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let statements = self.files.iter().map(|path| read_statement(path)).collect::<Result<Vec<_>>>()?;
        let Some(currency) = statements.first().map(|statement| &statement.genesis().currency) else {
            let group = context.connect_group().await?;
            let view = group.client.get_debts().await?;
            return context.output.print_value(&view, describe_debts(&group.currency, &view));
        };
        for (statement, path) in statements.iter().zip(&self.files) {
            if statement.genesis().currency != *currency {
                let message = format!("{} is not in {}; sum each currency by itself", path.display(), currency.code());
                return Err(build_error("invalid_argument", message));
            }
            let others = Vec::from_iter(statements.iter().filter(|other| other.group() == statement.group()).cloned());
            if HistoryConflict::find(statement, &others).is_some() {
                let message =
                    format!("{} contradicts another statement of its group; run `huddle settle`", path.display());
                return Err(build_error("invalid_proof", message));
            }
        }
        let mut view = DebtsView::sum_groups(&Vec::from_iter(statements.iter().map(DebtReport::from_statement)), None);
        view.is_provisional |= view.groups.iter().any(|group| !group.is_closed);
        context.output.print_value(&view, describe_debts(currency, &view))
    }
}

/// Decline your share of an expense, or withdraw your own, also if it is in an earlier group or not final
#[derive(clap::Args)]
#[command(after_help = "Example:\n  huddle cancel-expense 3fa85f645717")]
pub struct CancelExpenseCommand {
    /// The expense's id, from `huddle debts`
    expense: String,
    #[command(flatten)]
    submit: SubmitOptions,
}

impl CancelExpenseCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let group = context.connect_group().await?;
        let expense = group.client.get_debts().await?.expenses.into_iter().find(|each| each.id == self.expense);
        // The first run of a repeated command has removed the share.
        let earlier = match &self.submit.id {
            Some(id) => group.client.get_submission(id, Default::default()).await.ok().map(|view| view.request),
            None => None,
        };
        let is_cancellation =
            |request: &Request| matches!(request, Request::CancelRequest { .. } | Request::Carry { .. });
        let request = expense
            .and_then(|expense| expense.cancel_request)
            .or(earlier.filter(is_cancellation))
            .ok_or_else(|| {
                let message = format!("you have no open part in an expense {:?}; see `huddle debts`", self.expense);
                build_error("unknown_request", message)
            })?;
        self.submit.submit_request(&group, &request, &format!("cancellation of expense {}", self.expense)).await
    }
}

/// Without `--group`, a device that has joined a continuation selects that. It is continued only if it has no quorum, so
/// that a repeated command founds no further group.
pub async fn continue_group(context: &Context) -> Result<()> {
    let (client, group) = (context.connect_node()?, context.connect_group().await?);
    let groups = client.list_groups().await?.groups;
    let earlier = groups.iter().find(|other| group.status.continues_group(other));
    let is_target =
        group.status.continuation.is_some() && group.is_selection_implicit && group.status.needed_voter_count == 0;
    let status = match earlier {
        Some(earlier) if is_target => client.select_group(earlier.group_id).continue_group().await?,
        None if is_target => group.status.clone(),
        _ => group.client.continue_group().await?,
    };
    let text = format!(
        "\"{}\" continues in group {:.8}, and your pending entries are entered again.\nEach member who is here joins with \
         an invite to it, and then runs `huddle continue`. `huddle debts` sums the groups.",
        status.settings.name, status.group_id
    );
    context.output.print_value(&status, text)
}

/// A plain payment adds a debt, and leaves the payer's shares open.
pub async fn warn_if_share_is_open(group: &GroupContext, payee: &PublicKey) -> Result<()> {
    let requests = group.client.list_payment_requests().await?;
    if let Some(expense) = requests.iter().find(|each| each.is_expense && each.payee.key == Some(*payee)) {
        eprintln!(
            "Warning: this adds to what you owe, and your share of their expense still counts. `huddle pay-request {}` \
             replaces that share, and `huddle repay` records cash.",
            expense.position
        );
    }
    Ok(())
}

/// A retyped entry has no origin, so it would count in addition to the pending one.
pub async fn warn_if_pending_earlier(group: &GroupContext, amount: u64) -> Result<()> {
    if group.status.continuation.is_none() {
        return Ok(());
    }
    let entries = group.client.get_debts().await?.provisional_entries;
    let mut own = entries.iter().filter(|entry| entry.author.key == Some(group.status.key));
    if own.any(|entry| entry.group_id != group.status.group_id && entry.amount == Some(amount)) {
        eprintln!(
            "Warning: your entry of {} in an earlier group is pending and already counts, so this is a second one. \
             `huddle continue` enters the first again, to count once.",
            group.currency.format_money(amount)
        );
    }
    Ok(())
}

/// Account ids differ between groups, so a namesake gets the start of its key.
fn format_party(view: &DebtsView, party: &PartyLabel) -> String {
    let is_namesake = |other: &PartyLabel| other != party && are_names_confusable(&other.name, &party.name);
    match party.key {
        None => format!("{} (guest)", party.name),
        Some(key)
            if party.name.is_empty()
                || party.name.contains('(')
                || view.positions.iter().any(|each| is_namesake(&each.party)) =>
        {
            format!("{} ({key:.8})", party.name).trim_start().to_owned()
        }
        Some(_) => party.name.clone(),
    }
}

/// Returns a section with `title` and a table, unless there are no `rows`.
fn format_section<const COUNT: usize>(
    title: &str,
    header: [&str; COUNT],
    rows: impl Iterator<Item = [String; COUNT]>,
) -> Option<String> {
    let rows = Vec::from_iter(rows);
    (!rows.is_empty()).then(|| format!("{title}\n{}", format_table(&header, rows)))
}

fn describe_scope(view: &DebtsView) -> Vec<String> {
    let mut lines = Vec::from_iter(view.is_provisional.then(|| "NOT FINAL: these amounts are provisional.".to_owned()));
    if view.groups.len() > 1 || view.lacks_earlier_group {
        let groups = view.groups.iter().map(|group| {
            format!(
                "\"{}\" {:.8} ({})",
                group.name,
                group.group_id,
                if group.is_closed { "closed" } else { "not closed" }
            )
        });
        lines.push(format!("Summed over {}.", Vec::from_iter(groups).join(" and ")));
    }
    lines.extend(
        view.lacks_earlier_group.then(|| "An earlier group is absent, so its debts are not included.".to_owned()),
    );
    lines.extend((view.missing_account_count > 0).then(|| {
        format!(
            "INCOMPLETE: {} archived accounts are missing, so who pays whom is unknown.",
            view.missing_account_count
        )
    }));
    lines
}

/// Returns every section of `view` that is not empty.
pub fn describe_debts(currency: &Currency, view: &DebtsView) -> String {
    // `format_party` compares a name with every other one, and each party appears in many rows.
    let names = RefCell::new(HashMap::new());
    let format_name = |party: &PartyLabel| {
        let key = (party.key, party.name.clone());
        names.borrow_mut().entry(key).or_insert_with(|| format_party(view, party)).clone()
    };
    let payments = (view.payments.iter())
        .map(|each| [format_name(&each.payer), format_name(&each.payee), currency.format_money(each.amount)]);
    let positions = view.positions.iter().filter(|each| each.signed != 0 || each.unsigned_shares != 0).map(|each| {
        let [net, signed, shares] =
            [each.net, each.signed, each.unsigned_shares].map(|part| currency.format_money(part));
        [format_name(&each.party), net, signed, shares]
    });
    let shares = view.expenses.iter().flat_map(|expense| {
        let format_share = move |share: &ExpenseShareView, state: &str| {
            let (debtor, author) = (format_name(&share.debtor), format_name(&expense.author));
            let amount = currency.format_money(share.amount);
            [expense.id.clone(), debtor, author, amount, state.to_owned(), expense.reference.clone()]
        };
        let open = expense.open_shares.iter().map(move |share| format_share(share, "counts"));
        open.chain(expense.declined_shares.iter().map(move |share| format_share(share, "declined")))
    });
    let carried = view.carried_entries.iter().map(|entry| {
        let state = match entry.counted {
            CountedVersion::Original => "the original counts",
            CountedVersion::Copy => "the copy counts",
            CountedVersion::Undetermined => "omitted if the original was rejected; ask a member's node",
        };
        [format_name(&entry.author), currency.format_money(entry.amount), state.to_owned(), entry.reference.clone()]
    });
    let provisional = view.provisional_entries.iter().map(|entry| {
        let kind = if entry.kind == EntryKind::Request { "expense".to_owned() } else { format_code(&entry.kind) };
        let state = entry
            .expected_rejection
            .as_ref()
            .map_or("counts".to_owned(), |code| format!("omitted: {}", format_code(code)));
        let amount = entry.amount.map(|amount| currency.format_money(amount)).unwrap_or_default();
        [format_name(&entry.author), kind, amount, state, entry.reference.clone()]
    });
    let even_text = (view.missing_account_count == 0).then(|| "Nobody owes anything.".to_owned());
    let sections = [
        Some(describe_scope(view).join("\n")).filter(|text| !text.is_empty()),
        format_section("Who pays whom:", ["PAYER", "PAYS TO", "AMOUNT"], payments).or(even_text),
        format_section("Net positions:", ["NAME", "NET", "SIGNED BY DEBTORS", "UNSIGNED SHARES"], positions),
        format_section("Shares of expenses:", ["EXPENSE", "DEBTOR", "TO", "AMOUNT", "STATE", "MEMO"], shares),
        format_section("Entered again:", ["BY", "AMOUNT", "STATE", "MEMO"], carried),
        format_section("Not final:", ["BY", "KIND", "AMOUNT", "STATE", "MEMO"], provisional),
    ];
    Vec::from_iter(sections.into_iter().flatten()).join("\n\n")
}
