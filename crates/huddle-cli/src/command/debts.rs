//! Commands that show who owes whom and cancel expenses, and the warnings of a debt that would count twice.

use std::cell::RefCell;
use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use huddle_api::GroupClient;
use huddle_engine::{
    CountedVersion, DebtReport, DebtsView, EntryKind, ExpenseShareView, ExpenseView, MissingGroupView, PartyLabel,
    ProvisionalEntryView, Request, ShareState,
};
use huddle_ledger::{HistoryConflict, Proof, VerifiedStatement, verify_proof_file};
use huddle_types::{CarriedAction, Currency, DirectVerifier, PublicKey, are_names_confusable};

use super::context::{Context, GroupContext};
use super::files::read_file;
use super::format::{format_code, format_label, format_table};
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
        let request = match self.find_earlier_request(&group).await? {
            Some(request) => request,
            None => expense.as_ref().and_then(|expense| expense.cancel_request.clone()).ok_or_else(|| {
                let message = format!("you have no open part in an expense {:?}; see `huddle debts`", self.expense);
                build_error("unknown_request", message)
            })?,
        };
        if let Some(ExpenseView { group_id, position: Some(position), .. }) = expense {
            warn_of_paid_shares(&group, &context.connect_node()?.select_group(group_id), position).await;
        }
        self.submit.submit_request(&group, &request, &format!("cancellation of expense {}", self.expense)).await
    }

    /// Returns the request of a repeated command, whose first run has removed the share. Fails if the id was used otherwise.
    async fn find_earlier_request(&self, group: &GroupContext) -> Result<Option<Request>> {
        let Some(id) = &self.submit.id else { return Ok(None) };
        let Ok(earlier) = group.client.get_submission(id, Default::default()).await else { return Ok(None) };
        let expense_id = match &earlier.request {
            Request::Carry { entry } if entry.action == CarriedAction::Cancel => {
                Some(ExpenseView::compute_id(&entry.origin))
            }
            Request::CancelRequest { position } => group.client.get_payment_request(*position).await?.expense_id,
            _ => None,
        };
        if expense_id.as_ref() != Some(&self.expense) {
            let conflict = huddle_engine::Error::SubmissionIdConflict(id.clone());
            return Err(build_error(conflict.get_code(), conflict));
        }
        Ok(Some(earlier.request))
    }
}

/// Names the paid shares of this account's expense at `position` in the group of `client`, which a withdrawal leaves in place.
pub async fn warn_of_paid_shares(group: &GroupContext, client: &GroupClient, position: u64) {
    // The submission reports a wrong position.
    let Ok(request) = client.get_payment_request(position).await else { return };
    let paid_shares = request.shares.iter().filter(|share| share.state == ShareState::Paid);
    let texts = Vec::from_iter(
        paid_shares
            .map(|share| format!("{} by {}", group.currency.format_money(share.amount), format_label(&share.debtor))),
    );
    if request.payee.key == Some(group.status.key) && !texts.is_empty() {
        eprintln!(
            "Warning: only the unpaid shares are withdrawn, and what was paid stays paid: {}. If you enter the expense again, \
             return that with `huddle refund`; `huddle history` has the positions.",
            texts.join(", ")
        );
    }
}

/// Returns `None` at a stall in which this account shares no expense, because its debts list every past customer.
pub async fn fetch_kitty_debts(group: &GroupContext) -> Result<Option<DebtsView>> {
    let is_kitty = group.status.stall.is_none()
        || group.status.continuation.is_some()
        || group.client.list_payment_requests().await?.iter().any(|request| request.is_expense);
    Ok(if is_kitty { Some(group.client.get_debts().await?) } else { None })
}

/// A plain payment adds a debt, and leaves the payer's shares open.
pub async fn warn_if_share_is_open(group: &GroupContext, payee: &PublicKey) -> Result<()> {
    let is_open = |expense: &ExpenseView| {
        expense.author.key == Some(*payee)
            && expense.open_shares.iter().any(|share| share.debtor.key == Some(group.status.key))
    };
    if let Some(expense) = fetch_kitty_debts(group).await?.and_then(|view| view.expenses.into_iter().find(is_open)) {
        let advice = match expense.position.filter(|_| expense.group_id == group.status.group_id) {
            Some(position) => format!("`huddle pay-request {position}` replaces that share"),
            None => "That share needs no payment here".to_owned(),
        };
        eprintln!(
            "Warning: this adds to what you owe, and your share of their expense still counts. {advice}, and `huddle repay` \
             records cash."
        );
    }
    Ok(())
}

/// A retyped entry has no origin, so it would count in addition to the pending one or its copy.
pub async fn warn_if_pending_earlier(group: &GroupContext, amount: u64) -> Result<()> {
    if group.status.continuation.is_none() {
        return Ok(());
    }
    let (view, own_key) = (group.client.get_debts().await?, Some(group.status.key));
    let mut pending = view.provisional_entries.iter().filter(|entry| entry.author.key == own_key);
    let mut copies = view.carried_entries.iter().filter(|entry| entry.author.key == own_key);
    let money = group.currency.format_money(amount);
    if pending.any(|entry| entry.group_id != group.status.group_id && entry.amount == Some(amount)) {
        eprintln!(
            "Warning: your entry of {money} in an earlier group is pending and already counts, so this is a second one. \
             `huddle continue` enters the first again, to count once."
        );
    } else if copies.any(|entry| entry.counted == CountedVersion::Copy && entry.amount == amount) {
        eprintln!(
            "Warning: your entry of {money} from an earlier group was entered again and counts, so this is a second one."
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

fn describe_missing_group(view: &DebtsView, group: &MissingGroupView) -> String {
    let group_id = group.group_id;
    match (&group.named_by, group.generation) {
        (Some(member), _) => format!(
            "INCOMPLETE: this kitty continues in or from group {group_id:.8}, according to {}, and its debts are not included.",
            format_party(view, member)
        ),
        (None, Some(_)) => format!("INCOMPLETE: this kitty's continuation {group_id:.8} is not included."),
        (None, None) => {
            format!("INCOMPLETE: the store of group {group_id:.8} does not open, and may continue this kitty.")
        }
    }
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
    lines.extend(view.missing_groups.iter().map(|group| describe_missing_group(view, group)));
    lines.extend(
        (view.lacks_earlier_group || !view.missing_groups.is_empty()).then(|| {
            "Do not settle up from this. `huddle debts FILE...` sums the statements of all groups.".to_owned()
        }),
    );
    lines.extend((!view.unpaid_requests.is_empty()).then(|| {
        "INCOMPLETE: the release that ran this group recorded splits as requests. Add the unpaid ones below.".to_owned()
    }));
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
        let open = expense
            .open_shares
            .iter()
            .map(move |share| format_share(share, if expense.is_repayment { "repaid in cash" } else { "counts" }));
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
    let requests = view.unpaid_requests.iter().flat_map(|request| {
        request.open_shares.iter().map(move |share| {
            let (debtor, payee) = (format_name(&share.debtor), format_name(&request.author));
            [debtor, payee, currency.format_money(share.amount), request.reference.clone()]
        })
    });
    let format_entry = |entry: &ProvisionalEntryView| {
        let kind = if entry.kind == EntryKind::Request { "expense".to_owned() } else { format_code(&entry.kind) };
        let state = match entry.expected_rejection.as_deref() {
            None => "counts".to_owned(),
            Some("log_unavailable") => {
                "counts if the group applied it; this node lacks that part of the log".to_owned()
            }
            Some("not_caught_up") => "undecided until this node has caught up; do not enter it again".to_owned(),
            Some("awaits_author") => "omitted until its author returns".to_owned(),
            Some("displaced") => "omitted: a restored or second device of its author has displaced it".to_owned(),
            Some(code) => format!("omitted: {}", format_code(&code)),
        };
        let amount = entry.amount.map(|amount| currency.format_money(amount)).unwrap_or_default();
        [format_name(&entry.author), kind, amount, state, entry.reference.clone()]
    };
    let entry_header = ["BY", "KIND", "AMOUNT", "STATE", "MEMO"];
    let even_text = (view.missing_account_count == 0).then(|| "Nobody owes anything.".to_owned());
    let sections = [
        Some(describe_scope(view).join("\n")).filter(|text| !text.is_empty()),
        format_section("Who pays whom:", ["PAYER", "PAYS TO", "AMOUNT"], payments).or(even_text),
        format_section("Net positions:", ["NAME", "NET", "SIGNED BY DEBTORS", "UNSIGNED SHARES"], positions),
        format_section("Shares of expenses:", ["EXPENSE", "DEBTOR", "TO", "AMOUNT", "STATE", "MEMO"], shares),
        format_section("Entered again:", ["BY", "AMOUNT", "STATE", "MEMO"], carried),
        format_section("Not final:", entry_header, view.provisional_entries.iter().map(format_entry)),
        format_section("Entries that are not included:", entry_header, view.omitted_entries.iter().map(format_entry)),
        format_section("Unpaid requests and splits, not included:", ["DEBTOR", "TO", "AMOUNT", "MEMO"], requests),
    ];
    Vec::from_iter(sections.into_iter().flatten()).join("\n\n")
}
