//! Shows where and when a ticket was spent, with no node.

use std::path::PathBuf;

use anyhow::Result;
use huddle_settlement::{Terms, list_ticket_uses};
use huddle_types::PublicKey;

use super::context::Context;
use super::format::format_table;
use super::lost_ticket::parse_ticket_key;
use super::settle::inputs::read_all_statements;
use crate::spreadsheet::format_time;

/// List where and when a ticket was spent, as far as the statements show
#[derive(clap::Args)]
#[command(after_help = "Example:\n  huddle issuer lookup TICKET_KEY --statements statements")]
pub struct LookupCommand {
    /// The ticket's key or its text
    #[arg(value_parser = parse_ticket_key)]
    ticket: PublicKey,
    /// Files from `huddle statement`, or directories with them
    #[arg(long, value_name = "PATH", num_args = 1.., required = true)]
    statements: Vec<PathBuf>,
}

impl LookupCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let uses = list_ticket_uses(read_all_statements(&self.statements, &Terms::default())?, &self.ticket);
        let rows = uses.iter().map(|each| {
            [
                format_time(each.paid_before_ms),
                format!("{}{} ({:.8})", each.name, if each.is_verified { "" } else { ", not verified" }, each.group),
                each.position.map(|position| position.to_string()).unwrap_or_default(),
                if each.is_incomplete { "unknown".to_owned() } else { each.currency.format_money(each.amount) },
                each.currency.format_money(each.refunded),
                each.memo.to_string(),
            ]
        });
        let table = format_table(&["PAID BEFORE", "STALL", "POSITION", "AMOUNT", "REFUNDED", "MEMO"], rows);
        context.output.print_value(&uses, if uses.is_empty() { "No statement shows this ticket." } else { &table })
    }
}
