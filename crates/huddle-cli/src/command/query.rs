//! Commands that only read.

use anyhow::Result;
use huddle_engine::Balance;
use huddle_engine::Phase;
use serde_json::json;

use super::context::{Context, GroupContext};
use super::format::{append_copy_notice, describe_wait_reason, format_code, format_money, format_table};
use super::submission::TimeoutOption;

pub fn show_wallet_url(context: &Context) -> Result<()> {
    let url = context.connect_node()?.endpoint().get_page_url();
    context.output.print_value(&json!({ "url": url }), &url)
}

/// Returns the balance. A member that has left, or a stall's customer, first fetches the entries since, such as refunds.
pub async fn fetch_balance(group: &GroupContext, timeout: TimeoutOption) -> Result<Balance> {
    if group.status.phase == Phase::Left || group.status.is_visit {
        super::purchases::warn_without_tickets(group.client.wake().await)?;
    } else {
        super::purchases::fetch_visit_refunds(group).await?;
    }
    timeout.poll_request(async || group.client.get_balance().await, |balance| !balance.is_refreshing).await
}

pub async fn show_balance(context: &Context, timeout: TimeoutOption) -> Result<()> {
    let group = context.connect_group().await?;
    let balance = fetch_balance(&group, timeout).await?;
    let mut rows = vec![
        ["Final".into(), format_money(&group.currency, balance.final_balance)],
        ["Pending outgoing".into(), format_money(&group.currency, balance.pending_outgoing)],
        ["Spendable".into(), format_money(&group.currency, balance.spendable)],
    ];
    if group.status.is_visit
        && let Some(mut tickets) = super::purchases::warn_without_tickets(context.connect_node()?.list_tickets().await)?
    {
        tickets
            .retain(|each| Some(each.issuer) == group.status.settings.issuer && each.currency == group.currency.code());
        let remaining: u64 = tickets.iter().filter(|each| !each.is_unconfirmed).map(|each| each.remaining).sum();
        rows.push(["On tickets".into(), format_money(&group.currency, remaining)]);
    }
    let note = if balance.is_current { "" } else { "\nThis node is not current, so later final entries may exist." };
    context.output.print_value(&balance, format_table(&[], rows) + note)
}

pub async fn show_status(context: &Context) -> Result<()> {
    let group = context.connect_group().await?;
    if !group.status.is_visit {
        group.warn_if_not_current().await?;
    }
    let status = group.status;
    let roster = format!(
        "{} in epoch {}; the quorum is {}, and {} may be dishonest",
        status.voter_count, status.epoch, status.quorum, status.tolerated_fault_count
    );
    let rows = [
        ("Group", status.settings.name.clone()),
        ("Group id", status.group_id.to_string()),
        ("Own key", status.key.to_string()),
        ("Phase", format_code(&status.phase)),
        ("Voters", roster),
        ("Final entries", format!("{} ({} not fetched yet)", status.log_head.length, status.missing_entry_count)),
        ("Log root", status.log_head.root.to_string()),
        ("Pending", status.pending_count.to_string()),
    ];
    let rows = rows.into_iter().filter(|(label, _)| !status.is_visit || !["Final entries", "Log root"].contains(label));
    let mut lines = vec![format_table(&[], rows.map(|(label, value)| [label.to_owned(), value]))];
    lines.extend(describe_wait_reason(&status));
    lines.extend(
        status
            .join_refusal
            .as_ref()
            .map(|reason| format!("The group has refused the last join ({reason}). Ask a host for a new invite.")),
    );
    lines.extend(status.withdrawn_request.as_ref().map(format_code).map(|command| {
        format!("A pending {command} is withdrawn, because a later store of this key may have reversed it. Run `huddle {command}` if it still applies.")
    }));
    context.output.print_value(&status, append_copy_notice(&lines.join("\n"), &status))
}

pub async fn list_members(context: &Context) -> Result<()> {
    let group = context.connect_group().await?;
    let members = group.client.list_members().await?;
    group.warn_if_not_current().await?;
    let rows = members.iter().map(|member| {
        let state = format_code(&member.state) + if member.is_host { ", host" } else { "" };
        let balance = format_money(&group.currency, member.balance);
        [format!("@{}", member.id), member.name.clone(), state, balance, member.key.to_string()]
    });
    context.output.print_value(&members, format_table(&["ID", "NAME", "STATE", "BALANCE", "KEY"], rows))
}

pub async fn list_groups(context: &Context) -> Result<()> {
    let list = context.connect_node()?.list_groups().await?;
    let running = list.groups.iter().map(|status| {
        let phase =
            if status.is_visit && status.is_participating() { "visited".into() } else { format_code(&status.phase) };
        (status.group_id, status.settings.name.as_str(), phase)
    });
    let unavailable = list.unavailable.iter().map(|group| (group.group_id, "", group.message.clone()));
    let rows = running.chain(unavailable).map(|(id, name, phase)| [format!("{id:.8}"), name.to_owned(), phase]);
    context.output.print_value(&list, format_table(&["ID", "NAME", "PHASE"], rows))
}
