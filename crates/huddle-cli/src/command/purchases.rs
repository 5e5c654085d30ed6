//! What a customer reads of the stalls that it has visited.

use anyhow::Result;
use huddle_api::PurchaseQuery;
use huddle_engine::{CustomerSummary, NextAction, PageQuery, PurchaseState, PurchaseView, Status};
use huddle_types::Currency;

use super::context::{Context, GroupContext};
use super::format::{format_code, format_table};
use super::submission::WaitOptions;
use crate::spreadsheet::format_time;

/// List this device's purchases at all visited stalls, newest first, with what is left and what to do next
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle purchases\n  huddle purchases --group Tacos --json")]
pub struct PurchasesCommand {
    /// The largest number of purchases to list
    #[arg(long, default_value_t = 20, value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=PageQuery::MAX_LIMIT as i64))]
    limit: u16,
    /// Continue an earlier list at this cursor
    #[arg(long, value_name = "CURSOR")]
    before: Option<u64>,
}

impl PurchasesCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.connect_node()?;
        let group_id = match context.group {
            Some(_) => Some(context.connect_group().await?.status.group_id),
            None => None,
        };
        let page = client
            .list_purchases(PurchaseQuery { group_id, cursor: self.before, limit: Some(self.limit.into()) })
            .await?;
        let rows = page.purchases.iter().map(format_purchase).collect::<Result<Vec<_>>>()?;
        let mut lines = vec![format_table(&["TIME", "STALL", "AMOUNT", "STATE", "POSITION", "ID"], rows)];
        if page.purchases.len() == usize::from(self.limit) {
            lines.push(format!("For older purchases, pass --before {}.", page.next_cursor));
        }
        if let Some(summary) = warn_without_tickets(client.get_customer_summary().await)? {
            lines.extend(describe_summary(&summary)?);
        }
        context.output.print_value(&page, lines.join("\n"))
    }
}

fn format_purchase(view: &PurchaseView) -> Result<[String; 6]> {
    let currency = Currency::new(&view.currency, view.decimal_places)?;
    let mut state = match (view.state, &view.order_number) {
        (_, Some(order_number)) => format!("paid, order {order_number}"),
        (PurchaseState::Withdrawn, _) => "not sent".to_owned(),
        (state, _) => format_code(&state),
    };
    state.extend(view.reason.as_ref().map(|reason| format!(": {}", format_code(reason))));
    state.extend(
        (view.refunded_amount > 0).then(|| format!(", {} refunded", currency.format_money(view.refunded_amount))),
    );
    state.extend(
        view.duplicate_of
            .as_ref()
            .map(|id| format!(", PAID TWICE with {id}: if it was one order, ask the staff for a refund")),
    );
    Ok([
        format_time(view.unix_time_ms),
        format!("{} ({:.8})", view.stall_name, view.group_id),
        currency.format_money(view.amount),
        state,
        view.position.map(|position| position.to_string()).unwrap_or_default(),
        view.id.to_string(),
    ])
}

fn describe_summary(summary: &CustomerSummary) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    for balance in &summary.balances {
        let currency = Currency::new(&balance.currency, balance.decimal_places)?;
        let held = (balance.held > 0)
            .then(|| format!(", and {} is held until a stall answers", currency.format_money(balance.held)));
        lines.push(format!("{} is left{}.", currency.format_money(balance.spendable), held.unwrap_or_default()));
        lines.extend(
            (balance.top_ups > 0).then(|| format!("{} is left of top-ups.", currency.format_money(balance.top_ups))),
        );
    }
    lines.push(match (summary.next_action, &summary.purchase) {
        (_, Some(PurchaseView { stall_name, group_id, .. })) => {
            format!("Next: stay in range of \"{stall_name}\", or return and run `huddle wake --group {group_id:.8}`.")
        }
        (NextAction::AddTicket, _) => "Next: `huddle ticket add TICKET`.".to_owned(),
        (NextAction::ConfirmUpgrade, _) => {
            "Next: `huddle confirm-upgrade`, unless the tickets are a backup's.".to_owned()
        }
        (NextAction::ReplaceTicket, _) => {
            "Next: have the issuer replace the ticket that came from another device.".to_owned()
        }
        (NextAction::ScanStall | NextAction::StayNearStall, _) => "Next: `huddle buy CODE AMOUNT`.".to_owned(),
    });
    Ok(lines)
}

/// Returns `None`, after a warning, if `result` has failed because the tickets are unavailable. The stored purchases stay readable.
pub fn warn_without_tickets<T>(result: huddle_api::Result<T>) -> huddle_api::Result<Option<T>> {
    match result {
        Err(error) if error.get_code() == "tickets_unavailable" => {
            eprintln!("warning: this may be incomplete: {error}");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Asks the visited stall `group` for its refunds and missing results. Returns whether it told the refunds within 3 s.
async fn fetch_refunds(group: &GroupContext) -> huddle_api::Result<bool> {
    match group.client.list_accounts_after_barrier().await {
        Err(error) if error.get_code() == huddle_engine::Error::NotCaughtUp.get_code() => Ok(false),
        result => result.map(|_| true),
    }
}

/// Calls [`fetch_refunds`] if `group` is a stall that the device has paid without an account, even if it has one now.
pub async fn fetch_visit_refunds(group: &GroupContext) -> huddle_api::Result<()> {
    let Status { is_visit, is_current, stall, .. } = &group.status;
    // At a stall whose store is current, only such a purchase keeps the balance from being so.
    let is_member = group.status.is_participating() && *is_current && stall.is_some();
    if *is_visit || is_member && !group.client.get_balance().await?.is_current {
        warn_without_tickets(fetch_refunds(group).await)?;
    }
    Ok(())
}

/// Runs `wake` at the visited stall `group`.
pub async fn refresh_visit(group: &GroupContext, wait: WaitOptions) -> Result<()> {
    let wait_for_answers = async {
        loop {
            let is_refreshed = fetch_refunds(group).await?;
            let status = group.client.get_status().await?;
            if is_refreshed && status.pending_count == 0 {
                return Ok(status);
            }
            tokio::time::sleep(super::submission::POLL_INTERVAL).await;
        }
    };
    match wait.run_with_timeout(wait_for_answers).await? {
        Some(status) => {
            group.output.print_value(&status, "This device has all its results and refunds from the stall.")
        }
        None => {
            // Without a wait, nothing has asked the stall yet. A query before `fetch_refunds` would delay that one's answer.
            let status = group.client.wake().await?;
            wait.report_pending(group, &status, &status, "Pending: the stall has not answered.".to_owned())
        }
    }
}
