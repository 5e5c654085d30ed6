//! Commands that end a group or export its record.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use huddle_api::{ExportFormat, ExportQuery, IS_CURRENT_HEADER, Scope};
use huddle_engine::{DebtsView, MemberState, MemberView, Phase, Request, StatementView};
use huddle_ledger::{Proof, Receipt, verify_proof_file};
use huddle_types::{Challenge, DirectVerifier};
use serde_json::json;

use super::context::{Context, GroupContext};
use super::debts::describe_debts;
use super::files::OutputFile;
use super::format::{format_account, format_label, format_table};
use super::history::NOT_CURRENT_NOTICE;
use super::kitty::{UNPAID_TITLE, format_requests};
use super::output::build_error;
use super::query::fetch_balance;
use super::saved_files::{commit_export, write_proof_file};
use super::submission::{SubmitOptions, TimeoutOption};

/// How long `dissolve` waits to hear from members that count as absent, because the status lags a return.
const RETURN_DELAY: Duration = Duration::from_secs(3);

/// Lists the other members that have no vote, are asleep or are not heard.
async fn list_absent_members(group: &GroupContext) -> Result<Vec<String>> {
    let (status, members) = (group.client.get_status().await?, group.client.list_members().await?);
    let is_absent = |member: &&MemberView| {
        let is_missing = status.missing_voters.iter().any(|voter| voter.id == member.id);
        member.key != status.key && (member.state == MemberState::Suspended || member.is_asleep || is_missing)
    };
    Ok(members.iter().filter(is_absent).map(|member| format_account(&member.name, member.id)).collect())
}

async fn warn_of_absent_members(group: &GroupContext) -> Result<()> {
    if list_absent_members(group).await?.is_empty() {
        return Ok(());
    }
    tokio::time::sleep(RETURN_DELAY).await;
    let names = list_absent_members(group).await?;
    if !names.is_empty() {
        eprintln!(
            "Warning: these members are absent or have yet to regain their votes: {}. What they have entered and not sent \
             will never count.",
            names.join(", ")
        );
    }
    Ok(())
}

pub async fn dissolve_group(context: &Context, submit: SubmitOptions) -> Result<()> {
    let group = context.connect_group().await?;
    let members = group.client.list_members().await?;
    let is_host = members.iter().any(|member| member.key == group.status.key && member.is_host);
    if group.status.stall.is_none() {
        warn_of_absent_members(&group).await?;
    }
    let action = if is_host { "dissolution of" } else { "vote to dissolve" };
    submit.submit_request(&group, &Request::Dissolve {}, &format!("{action} \"{}\"", group.status.settings.name)).await
}

/// Show the final balances and who pays whom, and save the statement for `huddle settle`
#[derive(clap::Args)]
#[command(after_help = "Example:\n  huddle dissolve\n  huddle statement --output statements/tacos.json")]
pub struct StatementCommand {
    /// Write the statement to this file
    #[arg(long = "output", value_name = "FILE")]
    output_file: Option<PathBuf>,
    /// The operator's huddle-challenge:..., which proves that a vendor saved the statement after the event
    #[arg(long, value_name = "TEXT", requires = "output_file")]
    challenge: Option<Challenge>,
    #[command(flatten)]
    timeout: TimeoutOption,
}

impl StatementCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let group = context.connect_group().await?;
        let balance = fetch_balance(&group, self.timeout).await?;
        let export_statement = async || group.client.answer_challenge(self.challenge).await;
        let view = self.timeout.poll_request(export_statement, |_| true).await?;
        if let Some(path) = &self.output_file
            && let Some(copy_path) = write_proof_file(path, &view.file, self.timeout.to_duration())?
        {
            eprintln!(
                "The replaced statement has another answer to the operator or further transfers, and is now {}.",
                copy_path.display()
            );
        }
        if self.output_file.is_some() {
            group.client.record_saved_statement(&view).await?;
        }
        if !view.is_closed && !balance.is_current {
            eprintln!("{NOT_CURRENT_NOTICE}");
        }
        let kitty_debts = match view.debts.as_ref().is_some_and(has_other_groups) {
            true => Some(group.client.get_debts().await?).filter(|debts| debts.groups.len() > 1),
            false => None,
        };
        context.output.print_value(&view, describe_statement(&group, &view, kitty_debts.as_ref()))
    }
}

fn has_other_groups(debts: &DebtsView) -> bool {
    debts.lacks_earlier_group || !debts.missing_groups.is_empty()
}

/// `kitty_debts` sums the group with the others of its kitty.
fn describe_statement(group: &GroupContext, view: &StatementView, kitty_debts: Option<&DebtsView>) -> String {
    let name = &group.status.settings.name;
    let title = if view.is_closed { "Closing statement" } else { "NOT CLOSED: statement" };
    let format_money = |amount: i64| group.currency.format_money(amount);
    let rows = view.balances.iter().map(|line| [format_label(&line.account), format_money(line.balance)]);
    let mut lines = vec![
        format!("{title} of \"{name}\" after {} entries.", view.log_length),
        format_table(&["ACCOUNT", "BALANCE"], rows),
    ];
    for line in view.balances.iter().filter(|line| line.cash_held > 0) {
        lines.push(format!("{} holds {} in cash.", format_label(&line.account), format_money(line.cash_held)));
    }
    let debts = view
        .debts
        .as_ref()
        .filter(|debts| !debts.expenses.is_empty() || !debts.omitted_entries.is_empty() || has_other_groups(debts));
    if !view.payments.is_empty() && debts.is_none() {
        let rows = view.payments.iter().map(|payment| {
            [format_label(&payment.payer), format_label(&payment.payee), group.currency.format_money(payment.amount)]
        });
        lines.push(format!("\n{}", format_table(&["PAYER", "PAYS TO", "AMOUNT"], rows)));
    }
    lines.extend(kitty_debts.or(debts).map(|debts| format!("\n{}", describe_debts(&group.currency, debts))));
    if let Some(debts) = kitty_debts {
        let ids = Vec::from_iter(debts.groups.iter().map(|each| format!("{:.8}", each.group_id))).join(", ");
        lines.push(format!(
            "\nThe file covers one group. Save that of each of {ids} with --group; `huddle debts FILE...` then gives this sum."
        ));
    }
    let requests = Vec::from_iter(view.unpaid_requests.iter().filter(|request| !request.is_expense).cloned());
    if !requests.is_empty() {
        lines.push(format!("\n{UNPAID_TITLE}\n{}", format_requests(group, &requests)));
    }
    if view.missing_account_count > 0 {
        lines.push(format!(
            "INCOMPLETE: this node has not fetched {} archived accounts, so it cannot list who pays whom.",
            view.missing_account_count
        ));
    }
    if view.missing_sale_count > 0 {
        lines.push(format!(
            "INCOMPLETE: this node has not fetched {} sales, which this file alone does not settle. Save it again in range of the other staff.",
            view.missing_sale_count
        ));
    }
    lines.join("\n")
}

/// Save the proof that an entry is final, for `huddle verify` and `huddle settle`
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  huddle receipt 42 --output receipt.json\n  huddle verify receipt.json --group GROUP_ID"
)]
pub struct ReceiptCommand {
    /// The entry's position, from `huddle history`
    position: u64,
    /// The file to write
    #[arg(long = "output", value_name = "FILE")]
    output_file: PathBuf,
    /// Omit the group's balances, to show the receipt to an outsider; it then needs a checkpoint and cannot be settled
    #[arg(long)]
    parties_only: bool,
    #[command(flatten)]
    timeout: TimeoutOption,
}

/// Returns the receipt `file` without its statement, or `None` if no checkpoint covers its record.
fn remove_statement(file: &str) -> Result<Option<String>> {
    let receipt = match verify_proof_file(file.as_bytes(), None, &DirectVerifier) {
        Ok(Proof::Receipt(receipt)) => receipt,
        // It shows no other customer and no balance.
        Ok(Proof::SaleReceipt(_)) => return Ok(Some(file.to_owned())),
        _ => return Ok(None),
    };
    if receipt.shows_whole_account() {
        let message = "a group before version 4 proves an archived party only by its whole account, with its balance and tickets; omit --parties-only";
        return Err(build_error("invalid_argument", message));
    }
    Ok(Receipt::remove_statement(*receipt).map(|receipt| Proof::Receipt(Box::new(receipt)).to_json()))
}

impl ReceiptCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let group = context.connect_group().await?;
        let export_receipt = async || {
            let file = group.client.export_receipt(self.position).await?;
            Ok(if self.parties_only { remove_statement(&file) } else { Ok(Some(file)) })
        };
        let is_archive = group.status.phase == Phase::Archived;
        let is_complete = |receipt: &Result<Option<String>>| !matches!(receipt, Ok(None)) || is_archive;
        let receipt = (self.timeout.poll_request(export_receipt, is_complete).await??).ok_or_else(|| {
            let message = if is_archive {
                "no checkpoint of this archive covers the entry; omit --parties-only"
            } else {
                "no checkpoint covers the entry yet; export it on a device that votes, or omit --parties-only"
            };
            build_error("not_certified", message)
        })?;
        let copy_path = write_proof_file(&self.output_file, &receipt, self.timeout.to_duration())?
            .map(|path| path.display().to_string());
        let (path, group_id) = (self.output_file.display(), group.status.group_id);
        let mut text = format!("Saved. Check it with `huddle verify {path} --group {group_id}`.");
        text.extend(copy_path.iter().map(|copy_path| format!("\nThe receipt that it replaced is now {copy_path}.")));
        let value = json!({ "group_id": group_id, "position": self.position, "replaced_receipt_path": copy_path });
        context.output.print_value(&value, text)
    }
}

/// Export the final entries, oldest first, as CSV or JSON
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle export --output history.csv\n  huddle export --all --json > log.json")]
pub struct ExportCommand {
    /// Include the entries that do not involve this account
    #[arg(long)]
    all: bool,
    /// [default: json with --json or an output file named *.json, otherwise csv]
    #[arg(long, value_parser = PossibleValuesParser::new(["csv", "json"]).try_map(|text| serde_plain::from_str::<ExportFormat>(&text)))]
    format: Option<ExportFormat>,
    /// The file to write [default: standard output]
    #[arg(long = "output", value_name = "FILE")]
    output_file: Option<PathBuf>,
}

impl ExportCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let has_json_extension =
            self.output_file.as_ref().is_some_and(|path| path.extension() == Some("json".as_ref()));
        let default_format =
            if context.output.is_json || has_json_extension { ExportFormat::Json } else { ExportFormat::Csv };
        let query = ExportQuery {
            scope: if self.all { Scope::All } else { Scope::Own },
            format: self.format.unwrap_or(default_format),
        };
        let group = context.connect_group().await?;
        super::purchases::fetch_visit_refunds(&group).await?;
        let mut response = group.client.export_entries(query).await?;
        let is_current = response.headers().get(IS_CURRENT_HEADER).is_none_or(|value| value == "true");
        let mut file = self.output_file.as_deref().map(OutputFile::create).transpose()?;
        while let Some(chunk) = response.chunk().await? {
            match &mut file {
                Some(file) => file.append_bytes(&chunk)?,
                None => std::io::stdout().write_all(&chunk)?,
            }
        }
        if !is_current {
            eprintln!("{NOT_CURRENT_NOTICE}");
        }
        if let Some((file, path)) = file.zip(self.output_file.as_ref())
            && let Some(copy_path) = commit_export(path, file, is_current)?
        {
            eprintln!("The replaced export has other content, and is now {}.", copy_path.display());
        }
        if let Some(path) = self.output_file.filter(|_| context.output.is_json) {
            context.output.print_value(&json!({ "path": path.to_string_lossy(), "is_current": is_current }), "")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use huddle_ledger::testing::{TestGroup, create_genesis};
    use huddle_types::{Genesis, GroupVersion};

    use super::*;

    #[test]
    fn parties_only_receipt_never_shows_a_whole_account() {
        for (version, is_refused) in [(GroupVersion::V3, true), (GroupVersion::V4, false)] {
            let mut kitty = TestGroup::new(Genesis { version, ..create_genesis(0) });
            let (position, party) = (kitty.log.len() as u64, kitty.join_by_invite());
            kitty.run_block();
            (0..120).for_each(|_| _ = kitty.join_by_invite());
            (0..33).for_each(|_| drop(kitty.run_block()));
            kitty.certify_checkpoint();
            assert!(kitty.ledger.is_archived(party));
            let result = remove_statement(&Proof::Receipt(Box::new(kitty.export_receipt(position))).to_json());
            assert_eq!(result.is_err(), is_refused, "{version:?}");
            assert!(is_refused || !result.unwrap().unwrap().contains("balance"));
        }
    }
}
