//! The operator's commands that block many tickets at once, with no node.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use huddle_types::{BlockList, DirectVerifier, PublicKey};
use serde_json::json;

use super::context::Context;
use super::files::{read_file, read_sheet, write_file};
use super::gate::read_unsold_keys;
use super::lost_ticket::parse_ticket_key;
use super::output::build_error;
use super::settle::decisions::{Decisions, DecisionsOption};

/// Half of what a stall's ledger can block. The other half remains for the bulk blocks whose tickets are presented there.
const MAX_ORDERED_BLOCKS: usize = 1024;

/// Decodes and verifies the `content` of the list at `path`, which must be from `expected_issuer` if that is given.
pub fn decode_block_list(path: &Path, content: &[u8], expected_issuer: Option<PublicKey>) -> Result<BlockList> {
    let is_signed =
        |list: &BlockList| expected_issuer.or(list.get_issuer()).is_none_or(|key| list.verify(&key, &DirectVerifier));
    BlockList::decode_file(content).filter(is_signed).ok_or_else(|| {
        let cause = "is not an intact block list of this issuer; write it again with `huddle issuer block-list`";
        build_error("invalid_argument", format!("{} {cause}", path.display()))
    })
}

/// Sign the list of all blocked tickets, for `huddle collect` or `huddle ticket block`, and optionally add to it
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle issuer block-list --key issuer.key --output blocks.bin\n  \
    huddle issuer block-list --key issuer.key --output blocks.bin --add stolen.csv\n  \
    huddle issuer block-list --key issuer.key --output blocks.bin --add-unsold ann.csv --journal ann-journal.csv\n\n\
    The list also has each ticket from `huddle issuer block`. Only those can be reissued without --accept-stale.")]
pub struct BlockListCommand {
    /// The file from `huddle issuer create-key`
    #[arg(long = "key", env = "HUDDLE_ISSUER_KEY_FILE", value_name = "FILE")]
    key_file: PathBuf,
    /// The list to write or replace
    #[arg(long = "output", value_name = "FILE")]
    output_file: PathBuf,
    /// Also block each ticket of this CSV file, whose column "ticket_key" has its key or its text
    #[arg(long = "add", value_name = "FILE")]
    added_file: Option<PathBuf>,
    /// Also block the tickets of this gate batch that --journal does not list as sold. The gate must have run
    /// `huddle gate close` on it
    #[arg(long = "add-unsold", value_name = "FILE", requires = "journal_file")]
    batch_file: Option<PathBuf>,
    /// The journal of --add-unsold
    #[arg(long = "journal", value_name = "FILE", requires = "batch_file")]
    journal_file: Option<PathBuf>,
    #[command(flatten)]
    decisions: DecisionsOption,
}

impl BlockListCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        let (issuer, path) = (huddle_node::load_key(&self.key_file)?, &self.output_file);
        let is_replaceable = !path.is_file() || BlockList::has_file_prefix(&read_file(path)?);
        let message = format!("{} exists and is not a block list; choose another path", path.display());
        ensure!(is_replaceable, build_error("file_exists", message));
        let mut bulk_blocks = Vec::new();
        if let Some(path) = &self.added_file {
            bulk_blocks = read_sheet(path, "ticket_key", |sheet| sheet.parse_column("ticket_key", parse_ticket_key))?;
        }
        if let Some((batch_file, journal_file)) = self.batch_file.as_ref().zip(self.journal_file.as_ref()) {
            bulk_blocks.extend(read_unsold_keys(batch_file, journal_file, issuer.get_public_key())?);
        }
        let file = self.decisions.select_file(&self.key_file);
        let decisions = (file.merge_decisions(Decisions { bulk_blocks, ..Decisions::default() }))
            .with_context(|| format!("cannot update {}", file.0.display()))?;
        let message = format!(
            "{} has over {MAX_ORDERED_BLOCKS} rows of blocked_ticket; change those that need no reissue to bulk_blocked_ticket",
            file.0.display()
        );
        ensure!(decisions.blocked_tickets.len() <= MAX_ORDERED_BLOCKS, build_error("invalid_csv", message));
        let list = BlockList::sign(&Vec::from_iter(decisions.blocked_tickets), &decisions.bulk_blocks, &issuer);
        write_file(path, list.encode_file())?;
        let text = format!("Signed {} blocks from {} into {}.", list.count_blocks(), file.0.display(), path.display());
        context.output.print_value(&json!({ "block_count": list.count_blocks() }), text)
    }
}
