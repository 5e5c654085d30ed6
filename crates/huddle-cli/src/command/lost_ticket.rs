//! The operator's commands for a lost ticket, which need no node.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use huddle_settlement::{Remainder, Terms, compute_remainder, read_statements};
use huddle_types::{
    BearerTicket, GroupId, KeySeed, PublicKey, ReplacementTicket, Ticket, TicketRevocation, parse_ticket_text,
};
use rustix::fs::{FlockOperation, flock};
use serde_json::json;

use super::context::Context;
use super::files::{EncodingOption, lock_parent_directory, write_file};
use super::issuer::parse_id;
use super::membership::render_qr_code;
use super::output::build_error;
use super::settle::{find_statement_files, read_stall_ids, read_vendors};
use crate::spreadsheet::{Sheet, encode_sheet, escape_text, is_unambiguous_text};

#[derive(clap::Args)]
struct LostTicket {
    /// The ticket's key or its text
    #[arg(value_parser = parse_ticket_key)]
    ticket: PublicKey,
    /// The file from `huddle issuer create-key`
    #[arg(long = "key", env = "HUDDLE_ISSUER_KEY_FILE", value_name = "FILE")]
    key_file: PathBuf,
    /// Also draw the text as a QR code
    #[arg(long)]
    qr: bool,
}

fn parse_ticket_key(text: &str) -> Result<PublicKey, &'static str> {
    (text.trim().parse().ok())
        .or_else(|| Some(parse_ticket_text(text).ok()?.0.ticket.key))
        .ok_or("expected the ticket's key (64 hexadecimal digits) or its whole text")
}

impl LostTicket {
    fn render_text(&self, text: &str) -> Result<String> {
        Ok(if self.qr { render_qr_code(text)? } else { String::new() } + text)
    }
}

/// Sign an order to refuse a ticket, which staff enter with `huddle ticket block`
#[derive(clap::Args)]
#[command(after_help = "Example:\n  huddle issuer block TICKET_KEY --key issuer.key --qr")]
pub struct BlockCommand {
    #[command(flatten)]
    lost: LostTicket,
}

impl BlockCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let text = TicketRevocation::sign(self.lost.ticket, &huddle_node::load_key(&self.lost.key_file)?).to_string();
        context
            .output
            .print_value(&json!({ "block": text, "ticket_key": self.lost.ticket }), self.lost.render_text(&text)?)
    }
}

/// Issue a new ticket for what is left of a lost one, and block the lost one
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    huddle issuer reissue TICKET_KEY --key issuer.key --tickets tickets.csv --statements statements --vendors vendors.csv")]
pub struct ReissueCommand {
    #[command(flatten)]
    lost: LostTicket,
    /// The file from `huddle issuer ticket --csv` that lists the ticket; it gets a row for the new one, for `huddle settle`
    #[arg(long = "tickets", value_name = "FILE")]
    tickets_file: PathBuf,
    #[command(flatten)]
    encoding: EncodingOption,
    /// Recent files from `huddle statement`, or directories with them, which show what the ticket has paid
    #[arg(long, value_name = "PATH", num_args = 1.., required = true)]
    statements: Vec<PathBuf>,
    /// A file from `huddle issuer vendor --csv`; the command then requires a statement of each vendor; may be repeated
    #[arg(long, value_name = "FILE")]
    vendors: Vec<PathBuf>,
    /// Likewise for the stalls that have no vendor identity: a CSV file with their ids in a column named "group"
    #[arg(long, value_name = "FILE")]
    stalls: Option<PathBuf>,
    /// A stall that no staff device has any more, so that its customers' files count as its statement; may be repeated
    #[arg(long = "lost-stall", value_name = "GROUP_ID", value_parser = parse_id::<GroupId>)]
    lost_stalls: Vec<GroupId>,
}

impl ReissueCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let (issuer, lost_key) = (huddle_node::load_key(&self.lost.key_file)?, self.lost.ticket);
        // Two commands at once would each write the file without the other's row. The key's lock covers a directory that
        // cannot be locked.
        let lock_file = std::fs::File::open(&self.lost.key_file)?;
        flock(&lock_file, FlockOperation::LockExclusive)?;
        let _directory_lock = lock_parent_directory(&self.tickets_file);
        let (sheet, tickets) = self.encoding.read_sheet(&self.tickets_file, "ticket", &[], |sheet| {
            sheet.check_encoding(|_, cell| is_unambiguous_text(cell, ""))?;
            ensure!(
                sheet.header.number == 1,
                sheet.header.build_error("the file is rewritten, so remove the rows above this header")
            );
            let tickets = sheet.parse_column("ticket", parse_ticket_text)?;
            Ok((sheet, tickets))
        })?;
        let refuse = |cause: &str| build_error("invalid_argument", format!("ticket {lost_key} {cause}"));
        let row_index = (tickets.iter().position(|(bearer, _)| bearer.ticket.key == lost_key))
            .ok_or_else(|| refuse(&format!("is not in {}", self.tickets_file.display())))?;
        let lost = &tickets[row_index].0.ticket;
        ensure!(lost.issuer == issuer.get_public_key(), refuse("was not issued with --key"));
        if let Some(index) =
            tickets.iter().position(|(_, revocation)| revocation.as_ref().is_some_and(|each| each.key == lost_key))
        {
            return Err(refuse(&format!(
                "was already reissued; row {} holds the replacement",
                sheet.rows[index].number
            )));
        }
        let Remainder { leftover: remainder, reserved } = self.compute_remainder(lost)?;
        let reserved_text = (reserved > 0).then(|| {
            format!(
                "{} reserved, because a stall's histories disagree on its refund or it was drawn in a payment that is not settled",
                lost.currency.format_money(reserved)
            )
        });
        if remainder == 0 {
            let cause = reserved_text.map_or("has no value left".to_owned(), |text| format!("has only {text}"));
            return Err(refuse(&format!("{cause}; `huddle issuer block` blocks it without a replacement")));
        }
        let replacement = ReplacementTicket {
            bearer: BearerTicket::issue(lost.currency.clone(), remainder, KeySeed(rand::random()), &issuer),
            revocation: TicketRevocation::sign(lost_key, &issuer),
        };
        write_file(&self.tickets_file, append_row(&sheet, row_index, &replacement)?)?;

        let (amount, block) = (lost.currency.format_money(remainder), replacement.revocation.to_string());
        // The lost device spends a contested refund again if it saw the history with that refund.
        let exposure = lost.currency.format_money(remainder + reserved);
        let mut text = format!(
            "Replacement of {amount}, for the customer:\n{}\n\nOrder to block the lost ticket, for the stalls:\n{}\n\n\
             Until a stall has that order it accepts the lost ticket. The lost device can spend at most {exposure} more.",
            self.lost.render_text(&replacement.to_string())?,
            self.lost.render_text(&block)?,
        );
        text.extend(
            reserved_text
                .map(|text| format!("\n\nNot reissued: {text}. `huddle settle` lists it under the lost ticket.")),
        );
        let (ticket, key) = (replacement.to_string(), replacement.bearer.ticket.key);
        let view =
            json!({ "ticket": ticket, "ticket_key": key, "amount": remainder, "reserved": reserved, "block": block });
        context.output.print_value(&view, text)
    }

    /// Returns the value of `lost` that no statement shows as drawn.
    fn compute_remainder(&self, lost: &Ticket) -> Result<Remainder> {
        let (paths, unreadable) = find_statement_files(&self.statements)?;
        let (statements, refused) = read_statements(&paths, || {});
        if let Some(file) = unreadable.first().or(refused.first()) {
            return Err(build_error("invalid_proof", format!("{}: {}", file.path.display(), file.error)));
        }
        let registered_groups = self.stalls.as_deref().map(read_stall_ids).transpose()?.unwrap_or_default();
        let vendors = read_vendors(&self.vendors, Some(lost.issuer))?;
        let lost_groups = self.lost_stalls.iter().copied().collect();
        compute_remainder(statements, Terms { registered_groups, vendors, lost_groups, ..Terms::default() }, lost)
            .map_err(|missing| build_error("invalid_argument", format!("--statements has {missing}")))
    }
}

/// Returns the file of `sheet` with a copy of row `row_index` that holds `replacement`.
fn append_row(sheet: &Sheet, row_index: usize, replacement: &ReplacementTicket) -> Result<Vec<u8>> {
    let mut cells = sheet.rows[row_index].cells.clone();
    cells.resize(sheet.header.cells.len(), String::new());
    let Ticket { key, currency, value, .. } = &replacement.bearer.ticket;
    for (name, text) in [
        ("amount", currency.format_amount(*value)),
        ("ticket_key", key.to_string()),
        ("ticket", replacement.to_string()),
    ] {
        if let Some(index) = sheet.find_column(name)? {
            cells[index] = text;
        }
    }
    let escape_cells = |cells: &Vec<String>| cells.iter().map(|cell| escape_text(cell)).collect::<Vec<_>>();
    Ok(encode_sheet(
        &escape_cells(&sheet.header.cells),
        sheet.rows.iter().map(|row| &row.cells).chain([&cells]).map(escape_cells),
    ))
}
