//! The commands with which a vendor runs a stall.

use anyhow::Result;
use huddle_api::{NewPrice, NewStall, Order, SalesQuery};
use huddle_engine::{EntryPage, EntryResult, EntryView, LateSaleView, PageQuery, Phase, Status};

use super::context::{Context, GroupContext};
use super::files::read_secret_argument;
use super::format::{append_copy_notice, format_label, format_table};
use super::group_selection::{get_failover_origin, get_vendor, is_selected_by_id};
use super::history::NOT_CURRENT_NOTICE;
use super::membership::{CodeKindOption, render_qr_code};
use crate::spreadsheet::format_time;

/// Run a stall under a vendor identity from the operator
#[derive(clap::Subcommand)]
pub enum StallCommand {
    /// Open a stall with this device as its till
    #[command(after_help = "Examples:\n  huddle stall open huddle-vendor:...\n  huddle stall open - < vendor.txt")]
    Open {
        /// The vendor identity, or - to read it from standard input, where other local users cannot see it
        vendor: String,
    },
    /// Replace the stall with a new one on this staff device, after its till is lost; settlement pays the vendor for both
    #[command(after_help = "Example:\n  huddle stall reopen")]
    Reopen,
    /// Print the stall's code with the price of one order
    #[command(after_help = "Example:\n  huddle stall price 4.50 --qr")]
    Price {
        /// The price in major units
        #[arg(allow_negative_numbers = true)]
        amount: String,
        /// Also draw the code as a QR code
        #[arg(long)]
        qr: bool,
        #[command(flatten)]
        kind: CodeKindOption,
    },
    /// List the stall's sales and refunds, newest first
    #[command(after_help = "Example:\n  huddle stall sales --before 500 --limit 100")]
    Sales {
        /// The largest number of entries to list
        #[arg(long, default_value_t = 20, value_name = "COUNT")]
        #[arg(value_parser = clap::value_parser!(u16).range(1..=PageQuery::MAX_LIMIT as i64))]
        limit: u16,
        /// List the entries below this position
        #[arg(long, value_name = "POSITION")]
        before: Option<u64>,
    },
    /// Show the orders that were paid twice, and the late sales; their seller refunds a late one five minutes later unless it is accepted
    #[command(after_help = "Example:\n  huddle stall late")]
    Late,
    /// Accept a late sale before serving it, so that it is not refunded, or a second payment as a second order
    #[command(after_help = "Example:\n  huddle stall accept 512")]
    Accept {
        /// The sale's position, as `huddle stall late` lists it
        position: u64,
    },
}

impl StallCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Open { vendor } => {
                let stall = NewStall { vendor: read_secret_argument(vendor)? };
                report_opening(context, &context.connect_node()?.open_stall(&stall).await?)
            }
            Self::Reopen => report_opening(context, &context.connect_stall().await?.0.client.reopen_stall().await?),
            Self::Price { amount, qr, kind: CodeKindOption { with_ledger } } => {
                let group = context.connect_serving_stall().await?;
                let view = group
                    .client
                    .create_price_code(NewPrice { amount: group.parse_amount(&amount)?, with_ledger })
                    .await?;
                let image = if qr { render_qr_code(&view.code)? } else { String::new() };
                context.output.print_value(&view, image + &view.code)
            }
            Self::Sales { limit, before } => list_sales(context, limit.into(), before).await,
            Self::Late => show_late_sales(context).await,
            Self::Accept { position } => {
                let sale = context.connect_group().await?.client.accept_late_sale(position).await?;
                let text = format!("Accepted order {}. Serve it.", sale.order_number.as_deref().unwrap_or_default());
                context.output.print_value(&sale, text)
            }
        }
    }
}

fn report_opening(context: &Context, status: &Status) -> Result<()> {
    let (name, id) = (&status.settings.name, status.group_id);
    let text = format!("\"{name}\" is open with id {id}. Show its code with `huddle invite --stall --qr`.");
    context.output.print_value(status, append_copy_notice(&text, status))
}

fn is_unaccepted_late_sale(entry: &EntryView) -> bool {
    entry.late_sale.is_some_and(|late| !late.is_accepted)
}

/// A position belongs to one stall, so JSON needs `--group` once there is a failover stall.
async fn show_late_sales(context: &Context) -> Result<()> {
    let (group, failovers) = connect_vendor_stalls(context, context.output.is_json).await?;
    let (has_failovers, mut stalls) = (!failovers.is_empty(), Vec::new());
    for stall in [group].into_iter().chain(failovers) {
        stalls.push((stall.client.list_late_sales().await?, stall));
    }
    let format_stall = |(sales, stall): &(Vec<EntryView>, GroupContext)| {
        let heading = has_failovers.then(|| format!("With --group {:.8}:\n", stall.status.group_id));
        (!sales.is_empty()).then(|| heading.unwrap_or_default() + &format_late_sales(stall, sales))
    };
    let tables = Vec::from_iter(stalls.iter().filter_map(format_stall));
    context
        .output
        .print_value(&stalls[0].0, if tables.is_empty() { "No late sales.".to_owned() } else { tables.join("\n\n") })?;
    for (sales, stall) in &stalls {
        for sale in sales.iter().filter(|sale| sale.late_sale.is_some_and(|late| late.is_refund_automatic)) {
            stall.client.record_late_sale_display(sale.position).await?;
        }
    }
    Ok(())
}

/// Returns the selected stall. Unless `is_single` or `--group` is an id, also returns its failover stalls, and the other stalls of its
/// vendor that may still sell: a printed code outlives a reopening.
async fn connect_vendor_stalls(context: &Context, is_single: bool) -> Result<(GroupContext, Vec<GroupContext>)> {
    if is_single {
        return Ok((context.connect_group().await?, Vec::new()));
    }
    let (client, (group, mut others)) = (context.connect_node()?, context.connect_stall().await?);
    if get_vendor(&group.status).is_some() && !is_selected_by_id(group.status.group_id, context.group.as_deref()) {
        for status in client.list_stored_groups().await?.groups {
            let is_listed = others.iter().chain([&group]).any(|each| each.status.group_id == status.group_id);
            let is_running = !status.is_customer && matches!(status.phase, Phase::Voting | Phase::Following);
            if is_running && !is_listed && get_vendor(&status) == get_vendor(&group.status) {
                others.push(GroupContext::new(context, &client, status)?);
            }
        }
    }
    Ok((group, others))
}

fn is_duplicate_sale(entry: &EntryView) -> bool {
    entry.late_sale.is_some_and(|late| late.is_duplicate)
}

fn format_late_sales(group: &GroupContext, sales: &[EntryView]) -> String {
    let build_row = |sale: &EntryView| {
        let mut action = match sale.late_sale {
            Some(late) if late.is_duplicate => "refund it, unless two were served".to_owned(),
            Some(late) if late.is_refund_submitted => "refund pending".to_owned(),
            Some(LateSaleView { refund_at_ms: Some(time_ms), .. }) => format!("refund at {}", format_time(time_ms)),
            Some(late) if late.is_refund_automatic => "refund in 5 minutes".to_owned(),
            Some(late) if late.is_interrupted => "paid in time before a restart: accept it if it was served".to_owned(),
            _ => "ask the other staff, then accept or refund it".to_owned(),
        };
        action.extend(sale.late_sale.and_then(|late| late.other_attempt).map(|other| {
            let state = if other.is_refunded { "refunded" } else { "paid too" };
            format!(
                "; the same order is {state} at position {} of stall {:.8}, so if it was served, one must stay paid",
                other.position, other.group_id
            )
        }));
        [
            sale.position.to_string(),
            sale.order_number.clone().unwrap_or_default(),
            sale.account.as_ref().map(format_label).unwrap_or_default(),
            group.currency.format_money(sale.amount.unwrap_or_default()),
            action,
        ]
    };
    let mut lines = Vec::new();
    if !sales.iter().all(is_duplicate_sale) {
        lines.push("LATE, do not serve. To serve one, first run `huddle stall accept POSITION`.".to_owned());
    }
    if sales.iter().any(is_duplicate_sale) {
        lines.push("PAID TWICE, serve once. Run `huddle refund POSITION`, or `huddle stall accept POSITION` for a second order.".to_owned());
    }
    lines.push(format_table(&["POSITION", "ORDER", "CUSTOMER", "AMOUNT", "NEXT"], sales.iter().map(build_row)));
    lines.join("\n")
}

/// A position belongs to one stall, so JSON and a cursor need `--group` once there is a failover stall.
async fn list_sales(context: &Context, limit: usize, cursor: Option<u64>) -> Result<()> {
    let (group, failovers) = connect_vendor_stalls(context, context.output.is_json || cursor.is_some()).await?;
    let (page, mut text) = read_sales(&group, limit, cursor).await?;
    if !failovers.is_empty() {
        text = format!("At the stall {:.8}:\n{text}", group.status.group_id);
    }
    for failover in failovers {
        let (_, table) = read_sales(&failover, limit, None).await?;
        let is_own = get_failover_origin(&failover.status) == Some(group.status.group_id);
        let role = if is_own { "its failover stall" } else { "the vendor's stall" };
        text += &format!("\n\nAt {role} {:.8}:\n{table}", failover.status.group_id);
    }
    context.output.print_value(&page, text)
}

/// Returns up to `limit` sales and refunds below `cursor`, and their table.
async fn read_sales(group: &GroupContext, limit: usize, cursor: Option<u64>) -> Result<(EntryPage, String)> {
    let mut page = EntryPage { entries: Vec::new(), next_cursor: cursor.unwrap_or(u64::MAX), is_current: true };
    while page.entries.len() < limit {
        let (cursor, limit) = (Some(page.next_cursor), Some(limit - page.entries.len()));
        let next_page = group.client.read_sales(SalesQuery { order: Order::Descending, cursor, limit }).await?;
        page.entries.extend(next_page.entries);
        page.is_current &= next_page.is_current;
        if std::mem::replace(&mut page.next_cursor, next_page.next_cursor) == next_page.next_cursor {
            break;
        }
    }
    let build_row = |entry: &EntryView| {
        let amount = i128::from(entry.amount.unwrap_or_default());
        let (kind, customer, amount) = match (entry.refunded_position, entry.result) {
            (None, _) if is_duplicate_sale(entry) => ("DUPLICATE sale", &entry.account, amount),
            (None, _) if is_unaccepted_late_sale(entry) => ("LATE sale", &entry.account, amount),
            (None, _) => ("sale", &entry.account, amount),
            (Some(_), EntryResult::Applied) => ("refund", &entry.counterparty, -amount),
            (Some(_), EntryResult::Rejected) => ("rejected refund", &entry.counterparty, 0),
        };
        [
            entry.position.to_string(),
            entry.order_number.clone().unwrap_or_default(),
            format_time(entry.unix_time_ms),
            kind.to_owned(),
            customer.as_ref().map(format_label).unwrap_or_default(),
            group.currency.format_money(amount),
            entry.reference.clone(),
        ]
    };
    let header = ["POSITION", "ORDER", "TIME", "KIND", "CUSTOMER", "AMOUNT", "MEMO"];
    let mut text = format_table(&header, page.entries.iter().map(build_row));
    if page.entries.iter().any(|entry| is_unaccepted_late_sale(entry) && entry.refunded_amount == Some(0)) {
        text += "\nDo not serve a LATE or DUPLICATE sale; see `huddle stall late`.";
    }
    if page.entries.len() == limit {
        text += &format!("\nFor older entries, pass --before {}.", page.next_cursor);
    }
    if !page.is_current {
        text += &format!("\n{NOT_CURRENT_NOTICE}");
    }
    Ok((page, text))
}
