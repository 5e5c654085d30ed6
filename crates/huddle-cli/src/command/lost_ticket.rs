//! The operator's commands for a lost ticket, which need no node.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use huddle_settlement::{Remainder, Terms, compute_remainder};
use huddle_types::{
    Amount, BearerTicket, Hash, KeySeed, ListedTicket, PublicKey, ReplacementTicket, SecretKey, Ticket,
    TicketRevocation,
};
use rustix::fs::{FlockOperation, flock};
use serde_json::json;

use super::context::Context;
use super::files::{EncodingOption, lock_parent_directory, write_file};
use super::membership::render_qr_code;
use super::output::build_error;
use super::settle::columns::CarriedColumns;
use super::settle::decisions::{DecisionFile, Decisions, DecisionsOption, LossOptions};
use super::settle::inputs::read_all_statements;
use super::settle::lists::{PayeeLists, parse_sold_tickets};
use super::settle::staleness::{
    describe_lost_device, describe_lost_stall, describe_lost_vendor, describe_stale_source,
};
use crate::spreadsheet::{COPY_ONLY_LETTER, Sheet, escape_text, is_unambiguous_text};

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
    #[command(flatten)]
    decisions: DecisionsOption,
}

pub fn parse_ticket_key(text: &str) -> Result<PublicKey, &'static str> {
    (text.trim().parse().ok())
        .or_else(|| Some(ListedTicket::parse_any_form(text).ok()?.ticket.key))
        .ok_or("expected the ticket's key (64 hexadecimal digits) or its whole text")
}

impl LostTicket {
    fn select_decision_file(&self) -> DecisionFile {
        self.decisions.select_file(&self.key_file)
    }

    fn render_text(&self, text: &str) -> Result<String> {
        Ok(if self.qr { render_qr_code(text)? } else { String::new() } + text)
    }
}

/// Sign an order to refuse a ticket, which staff enter with `huddle ticket block`, and record it for `huddle settle`
#[derive(clap::Args)]
#[command(after_help = "Example:\n  huddle issuer block TICKET_KEY --key issuer.key --qr")]
pub struct BlockCommand {
    #[command(flatten)]
    lost: LostTicket,
}

impl BlockCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let text = TicketRevocation::sign(self.lost.ticket, &huddle_node::load_key(&self.lost.key_file)?).to_string();
        let file = self.lost.select_decision_file();
        let is_recorded =
            file.record_decisions(Decisions { blocked_tickets: [self.lost.ticket].into(), ..Decisions::default() });
        let path = is_recorded.then(|| file.0.to_string_lossy());
        if let Some(path) = path.as_ref().filter(|_| !context.output.is_json) {
            eprintln!("Recorded in {path}, which `huddle settle` reads beside its --tickets file or from --decisions.");
        }
        let view = json!({ "block": text, "ticket_key": self.lost.ticket, "decisions_file": path });
        context.output.print_value(&view, self.lost.render_text(&text)?)
    }
}

/// Issue a new ticket for what is left of a lost one, after the stalls have blocked it
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    huddle issuer block TICKET_KEY --key issuer.key    # staff enter it at each stall, and then save a statement\n  \
    huddle issuer reissue TICKET_KEY --key issuer.key --tickets tickets.csv --statements statements --vendors vendors.csv")]
pub struct ReissueCommand {
    #[command(flatten)]
    lost: LostTicket,
    /// The file from `huddle issuer ticket --csv` that lists the ticket; it gets a row for the new one, for `huddle settle`
    #[arg(long = "tickets", value_name = "FILE")]
    tickets_file: PathBuf,
    #[command(flatten)]
    encoding: EncodingOption,
    /// Files from `huddle statement`, or directories with them. Each stall must be closed or show the ticket's block
    #[arg(long, value_name = "PATH", num_args = 1.., required = true)]
    statements: Vec<PathBuf>,
    /// A file from `huddle issuer vendor --csv`; the command then requires a statement of each vendor; may be repeated
    #[arg(long, value_name = "FILE")]
    vendors: Vec<PathBuf>,
    /// Likewise for the stalls that have no vendor identity: a CSV file with their ids in a column named "group"
    #[arg(long, value_name = "FILE")]
    stalls: Option<PathBuf>,
    /// Likewise for the stalls of the top-ups in this file, as for `huddle settle`; may be repeated
    #[arg(long, value_name = "FILE")]
    top_ups: Vec<PathBuf>,
    /// Print the replacement that --tickets already lists, and issue nothing
    #[arg(long)]
    reprint: bool,
    #[command(flatten)]
    losses: LossOptions,
    /// Reissue although a stall is neither closed nor shows the block; what the ticket has paid there since is your loss
    #[arg(long)]
    accept_stale: bool,
}

impl ReissueCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let (issuer, lost_key) = (huddle_node::load_key(&self.lost.key_file)?, self.lost.ticket);
        // Two commands at once would each write the file without the other's row. The key's lock covers a directory that
        // cannot be locked.
        let lock_file = std::fs::File::open(&self.lost.key_file)?;
        flock(&lock_file, FlockOperation::LockExclusive)?;
        let directory_lock = lock_parent_directory(&self.tickets_file);
        let (sheet, tickets) = self.encoding.read_sheet(&self.tickets_file, "ticket", &[], |sheet| {
            sheet.check_encoding(|_, cell| is_unambiguous_text(cell, COPY_ONLY_LETTER))?;
            ensure!(
                sheet.header.number == 1,
                sheet.header.build_error("the file is rewritten, so remove the rows above this header")
            );
            let tickets = parse_sold_tickets(&sheet)?;
            Ok((sheet, tickets))
        })?;
        let refuse = |cause: &str| build_error("invalid_argument", format!("ticket {lost_key} {cause}"));
        let row_index = (tickets.iter().position(|listed| listed.ticket.key == lost_key))
            .ok_or_else(|| refuse(&format!("is not in {}", self.tickets_file.display())))?;
        let lost = &tickets[row_index].ticket;
        ensure!(lost.issuer == issuer.get_public_key(), refuse("was not issued with --key"));
        if let Some(index) =
            tickets.iter().position(|listed| listed.revocation.as_ref().is_some_and(|each| each.key == lost_key))
        {
            let (listed, number) = (&tickets[index].ticket, sheet.rows[index].number);
            let replacement = issue_replacement(lost, listed.value, &issuer);
            let is_printable = replacement.bearer.ticket == *listed;
            if !(self.reprint && is_printable) {
                let advice = if is_printable { "; --reprint prints its text" } else { "" };
                return Err(refuse(&format!("was already reissued; row {number} lists the replacement{advice}")));
            }
            let view = json!({ "ticket": replacement.to_string(), "ticket_key": listed.key, "amount": listed.value });
            return context.output.print_value(&view, self.lost.render_text(&replacement.to_string())?);
        }
        ensure!(!self.reprint, refuse(&format!("has no replacement in {}", self.tickets_file.display())));
        let Remainder { leftover: remainder, reserved, stale_sources, lost_stalls, lost_devices, lost_vendors } =
            self.compute_remainder(lost)?;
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
        let revocation = TicketRevocation::sign(lost_key, &issuer);
        let stale_text = Vec::from_iter(stale_sources.iter().map(describe_stale_source)).join("\n");
        // Both outcomes print the order, so each later block list must have it.
        let decisions = Decisions { blocked_tickets: [lost_key].into(), ..Decisions::default() };
        if !stale_sources.is_empty() && !self.accept_stale {
            drop(directory_lock);
            self.lost.select_decision_file().record_decisions(decisions);
            let message = format!(
                "ticket {lost_key} may have paid more than --statements shows:\n{stale_text}\nThe ticket now counts as blocked. Have the staff of each open \
                 stall run `huddle ticket block {revocation}` and then save a new statement. So must each till whose \
                 stall is closed. Or pass --accept-stale, and bear \
                 what the ticket has paid since"
            );
            return Err(build_error("stale_statement", message));
        }
        let replacement = issue_replacement(lost, remainder, &issuer);
        write_file(&self.tickets_file, append_row(&sheet, row_index, &replacement)?)?;
        // The decisions may be in the directory of the tickets, whose lock is not reentrant.
        drop(directory_lock);
        let mut losses = self.losses.select_applied(&lost_stalls, &lost_devices, &lost_vendors);
        // The vendor may still open.
        losses.lost_vendors.clear();
        self.lost
            .select_decision_file()
            .record_decisions(Decisions { blocked_tickets: decisions.blocked_tickets, ..losses });

        let (amount, block) = (lost.currency.format_money(remainder), replacement.revocation.to_string());
        // The lost device spends a contested refund again if it saw the history with that refund.
        let exposure = lost.currency.format_money(remainder + reserved);
        let mut text = format!(
            "Replacement of {amount}, for the customer:\n{}\n\nOrder to block the lost ticket, for the stalls:\n{}\n\n\
             A stall that lacks that order accepts the lost ticket. The lost device can spend at most {exposure} more.",
            self.lost.render_text(&replacement.to_string())?,
            self.lost.render_text(&block)?,
        );
        text.extend(
            reserved_text
                .map(|text| format!("\n\nNot reissued: {text}. `huddle settle` lists it under the lost ticket.")),
        );
        text.extend((!stale_sources.is_empty()).then(|| format!("\n\nAccepted as stale:\n{stale_text}")));
        text.extend(lost_stalls.iter().map(|group| format!("\n\n{}", describe_lost_stall(group))));
        text.extend(lost_devices.iter().map(|key| format!("\n\n{}", describe_lost_device(key))));
        text.extend(lost_vendors.iter().map(|vendor| format!("\n\n{}", describe_lost_vendor(vendor))));
        if self.vendors.is_empty() && self.stalls.is_none() {
            eprintln!("warning: without --vendors or --stalls, a stall that no file names is not noticed");
        }
        let (ticket, key) = (replacement.to_string(), replacement.bearer.ticket.key);
        let view = json!({
            "ticket": ticket,
            "ticket_key": key,
            "amount": remainder,
            "reserved": reserved,
            "block": block,
            "stale_sources": stale_sources,
            "lost_stalls": lost_stalls,
            "lost_devices": lost_devices,
            "lost_vendors": lost_vendors,
        });
        context.output.print_value(&view, text)
    }

    /// Returns the value of `lost` that no statement shows as drawn.
    fn compute_remainder(&self, lost: &Ticket) -> Result<Remainder> {
        let lists = PayeeLists { vendors: &self.vendors, stalls: self.stalls.as_ref(), top_ups: &self.top_ups };
        let mut terms =
            lists.read_terms(Some(lost.issuer), &EncodingOption::default(), &mut CarriedColumns::default())?;
        let files =
            self.lost.decisions.list_files([&self.lost.key_file, &self.tickets_file].into_iter().map(PathBuf::as_path));
        Decisions::apply_files(&files, &self.losses, &mut terms)?;
        let statements = read_all_statements(&self.statements, &terms)?;
        compute_remainder(statements, Terms { blocked_tickets: [lost.key].into(), ..terms }, lost)
            .map_err(|missing| build_error("invalid_argument", format!("--statements has {missing}")))
    }
}

/// Returns the replacement of `lost` with `value`. Equal arguments give the same ticket, so that an interrupted command loses no
/// secret, and a repeated one creates no further value. Its seed derives from a deterministic signature that is never published.
fn issue_replacement(lost: &Ticket, value: Amount, issuer: &SecretKey) -> ReplacementTicket {
    let secret = issuer.sign(&Hash::compute("huddle/replacement-secret", &(lost, value)));
    let seed = KeySeed(Hash::compute("huddle/replacement-seed", &secret).0);
    ReplacementTicket {
        bearer: BearerTicket::issue(lost.currency.clone(), value, seed, issuer),
        revocation: TicketRevocation::sign(lost.key, issuer),
    }
}

/// Returns the file of `sheet` with a copy of row `row_index` that holds `replacement`.
fn append_row(sheet: &Sheet, row_index: usize, replacement: &ReplacementTicket) -> Result<Vec<u8>> {
    let mut cells = sheet.rows[row_index].cells.clone();
    cells.resize(sheet.header.cells.len(), String::new());
    let Ticket { key, currency, value, .. } = &replacement.bearer.ticket;
    // A file without secrets gets none.
    let ticket_text = if cells.iter().any(|cell| cell.parse::<ListedTicket>().is_ok()) {
        let (ticket, revocation) = (replacement.bearer.ticket.clone(), Some(replacement.revocation.clone()));
        ListedTicket { ticket, revocation }.to_string()
    } else {
        replacement.to_string()
    };
    for (name, text) in
        [("amount", currency.format_amount(*value)), ("ticket_key", key.to_string()), ("ticket", ticket_text)]
    {
        if let Some(index) = sheet.find_column(name)? {
            cells[index] = text;
        }
    }
    let escape_cells = |cells: &Vec<String>| cells.iter().map(|cell| escape_text(cell)).collect::<Vec<_>>();
    Ok(sheet.encode_copy(
        &escape_cells(&sheet.header.cells),
        sheet.rows.iter().map(|row| &row.cells).chain([&cells]).map(escape_cells),
    ))
}
