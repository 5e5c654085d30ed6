//! The commands with which a vendor runs a stall.

use anyhow::Result;
use huddle_api::{NewPrice, NewStall, Order, SalesQuery};
use huddle_engine::{EntryPage, EntryResult, EntryView, LateSaleView, PageQuery, Status};

use super::context::{Context, GroupContext};
use super::files::read_secret_argument;
use super::format::{append_copy_notice, format_label, format_table};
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
    /// Show the sales that arrived after their deadline; their seller refunds them five minutes later unless they are accepted
    #[command(after_help = "Example:\n  huddle stall late")]
    Late,
    /// Accept a late sale before serving it, so that it is not refunded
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

async fn show_late_sales(context: &Context) -> Result<()> {
    let group = context.connect_group().await?;
    let sales = group.client.list_late_sales().await?;
    let build_row = |sale: &EntryView| {
        let action = match sale.late_sale {
            Some(late) if late.is_refund_submitted => "refund pending".to_owned(),
            Some(LateSaleView { refund_at_ms: Some(time_ms), .. }) => format!("refund at {}", format_time(time_ms)),
            Some(late) if late.is_refund_automatic => "refund in 5 minutes".to_owned(),
            Some(late) if late.is_interrupted => "paid in time before a restart: accept it if it was served".to_owned(),
            _ => "ask the other staff, then accept or refund it".to_owned(),
        };
        [
            sale.position.to_string(),
            sale.order_number.clone().unwrap_or_default(),
            sale.account.as_ref().map(format_label).unwrap_or_default(),
            group.currency.format_money(sale.amount.unwrap_or_default()),
            action,
        ]
    };
    let text = match sales.is_empty() {
        true => "No late sales.".to_owned(),
        false => format!(
            "LATE, do not serve. To serve one, first run `huddle stall accept POSITION`.\n{}",
            format_table(&["POSITION", "ORDER", "CUSTOMER", "AMOUNT", "NEXT"], sales.iter().map(build_row))
        ),
    };
    context.output.print_value(&sales, text)?;
    for sale in sales.iter().filter(|sale| sale.late_sale.is_some_and(|late| late.is_refund_automatic)) {
        group.client.record_late_sale_display(sale.position).await?;
    }
    Ok(())
}

/// A position belongs to one stall, so JSON and a cursor need `--group` once there is a failover stall.
async fn list_sales(context: &Context, limit: usize, cursor: Option<u64>) -> Result<()> {
    let (group, failovers) = match context.output.is_json || cursor.is_some() {
        true => (context.connect_group().await?, Vec::new()),
        false => context.connect_stall().await?,
    };
    let (page, mut text) = read_sales(&group, limit, cursor).await?;
    if !failovers.is_empty() {
        text = format!("At the stall {:.8}:\n{text}", group.status.group_id);
    }
    for failover in failovers {
        let (_, table) = read_sales(&failover, limit, None).await?;
        text += &format!("\n\nAt its failover stall {:.8}:\n{table}", failover.status.group_id);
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
        text += "\nDo not serve a LATE sale; see `huddle stall late`.";
    }
    if page.entries.len() == limit {
        text += &format!("\nFor older entries, pass --before {}.", page.next_cursor);
    }
    if !page.is_current {
        text += &format!("\n{NOT_CURRENT_NOTICE}");
    }
    Ok((page, text))
}
