//! Lists final entries.

use anyhow::Result;
use huddle_api::{EntryQuery, Order, Scope, StreamQuery, Update};
use huddle_engine::{EntryPage, EntryView, PageQuery};
use huddle_types::Currency;

use super::context::{Context, GroupContext};
use super::format::{format_code, format_label, format_money, format_table};
use super::output::print_line;

pub const NOT_CURRENT_NOTICE: &str = "NOT CURRENT: the group may have later entries that this node has not received.";
const HEADER: [&str; 7] = ["POSITION", "KIND", "ACCOUNT", "TO", "AMOUNT", "RESULT", "MEMO"];

/// List final entries, newest first
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle history\n  huddle history --all --before 500 --limit 100\n  \
                        huddle history --follow --from 0 --json")]
pub struct HistoryCommand {
    /// Include the entries that do not involve this account
    #[arg(long)]
    all: bool,
    /// The largest number of entries to list
    #[arg(long, default_value_t = 20, value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=PageQuery::MAX_LIMIT as i64))]
    limit: u16,
    /// List the entries below this position
    #[arg(long, value_name = "POSITION")]
    before: Option<u64>,
    /// Print each entry as it becomes final, until interrupted
    #[arg(long, conflicts_with_all = ["limit", "before"])]
    follow: bool,
    /// With --follow, start at this position [default: the end of the log]
    #[arg(long, requires = "follow", value_name = "POSITION")]
    from: Option<u64>,
}

impl HistoryCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let group = context.connect_group().await?;
        let scope = if self.all { Scope::All } else { Scope::Own };
        if self.follow {
            let cursor = self.from.unwrap_or(group.status.log_head.length);
            return follow_entries(&group, StreamQuery { scope, cursor }).await;
        }
        super::purchases::fetch_visit_refunds(&group).await?;
        let limit = usize::from(self.limit);
        let query = EntryQuery { scope, order: Order::Descending, cursor: self.before, limit: Some(limit) };
        let mut page = group.client.read_entries(query).await?;
        let format_entries = |page: &EntryPage| {
            format_table(&HEADER, page.entries.iter().map(|entry| format_entry(&group.currency, entry)))
        };
        // A page is also short if it stops at a gap, and then the next one fails.
        while (1..limit).contains(&page.entries.len()) {
            let (cursor, limit) = (Some(page.next_cursor), Some(limit - page.entries.len()));
            match group.client.read_entries(EntryQuery { cursor, limit, ..query }).await {
                Ok(next_page) if next_page.entries.is_empty() => break,
                Ok(next_page) => {
                    page.entries.extend(next_page.entries);
                    page.next_cursor = next_page.next_cursor;
                }
                Err(error) if context.output.is_json => return Err(error.into()),
                Err(error) => return print_line(format_entries(&page)).and(Err(error.into())),
            }
        }
        let mut lines = vec![format_entries(&page)];
        lines.extend((!page.is_current).then(|| NOT_CURRENT_NOTICE.to_owned()));
        if page.entries.len() == limit && page.next_cursor > 0 {
            lines.push(format!("For older entries, pass --before {}.", page.next_cursor));
        }
        if group.status.pending_count > 0 {
            lines.push(format!("Not listed: {} pending; see `huddle pending`.", group.status.pending_count));
        }
        context.output.print_value(&page, lines.join("\n"))
    }
}

async fn follow_entries(group: &GroupContext, query: StreamQuery) -> Result<()> {
    let mut stream = group.client.stream_updates(query).await?;
    loop {
        if let Update::Entry(entry) = stream.read_update().await? {
            group.output.print_value(&entry, format_entry(&group.currency, &entry).join("\t"))?;
        }
    }
}

fn format_entry(currency: &Currency, entry: &EntryView) -> [String; HEADER.len()] {
    let mut reason = entry.reason.as_ref().map(|reason| format!(": {}", format_code(reason))).unwrap_or_default();
    reason.extend(
        entry.refunded_amount.filter(|&sum| sum > 0).map(|sum| format!(", {} refunded", format_money(currency, sum))),
    );
    [
        entry.position.to_string(),
        format_code(&entry.kind),
        entry.account.as_ref().map(format_label).unwrap_or_default(),
        entry.counterparty.as_ref().map(format_label).unwrap_or_default(),
        entry.amount.map(|amount| format_money(currency, amount)).unwrap_or_default(),
        format_code(&entry.result) + &reason,
        entry.reference.clone(),
    ]
}
