//! The file in which the operator's commands record the blocked tickets and the lost stalls and devices.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;
use huddle_types::{GroupId, PublicKey};

use crate::command::files::{is_header_only, lock_parent_directory, read_sheet, write_file};
use crate::command::issuer::parse_id;
use crate::spreadsheet::encode_sheet;

const DEFAULT_FILE_NAME: &str = "huddle-decisions.csv";
const HEADER: [&str; 2] = ["decision", "id"];
const BLOCKED_TICKET: &str = "blocked_ticket";
const BULK_BLOCK: &str = "bulk_blocked_ticket";
const LOST_STALL: &str = "lost_stall";
const LOST_DEVICE: &str = "lost_device";

#[derive(Default)]
pub struct Decisions {
    pub blocked_tickets: BTreeSet<PublicKey>,
    /// In the order of their addition, on which the segments of a block list depend.
    pub bulk_blocks: Vec<PublicKey>,
    pub lost_stalls: BTreeSet<GroupId>,
    pub lost_devices: BTreeSet<PublicKey>,
}

#[derive(clap::Args)]
pub struct DecisionsOption {
    /// The CSV file that records blocked tickets and lost stalls and devices [default: huddle-decisions.csv beside --key, or for
    /// `huddle settle` beside the first --tickets]
    #[arg(long = "decisions", env = "HUDDLE_DECISIONS_FILE", value_name = "FILE")]
    decisions_file: Option<PathBuf>,
}

impl DecisionsOption {
    /// Returns the file of `--decisions`, or else the default one in the directory of `sibling_path`.
    pub fn select_file(&self, sibling_path: &Path) -> DecisionFile {
        DecisionFile(self.decisions_file.clone().unwrap_or_else(|| sibling_path.with_file_name(DEFAULT_FILE_NAME)))
    }

    /// Returns the path of `--decisions`.
    pub fn get_path(&self) -> Option<&Path> {
        self.decisions_file.as_deref()
    }
}

pub struct DecisionFile(pub PathBuf);

impl DecisionFile {
    /// Returns no decision if the file does not exist.
    pub fn read_decisions(&self) -> Result<Decisions> {
        if !self.0.is_symlink() && !self.0.try_exists()? {
            return Ok(Decisions::default());
        }
        // Deleting a row revokes its decision, and `read_sheet` refuses a file without rows.
        if is_header_only(&self.0, &HEADER) {
            return Ok(Decisions::default());
        }
        read_sheet(&self.0, "decision", |sheet| {
            let parse_kind = |text: &str| {
                let kind = [BLOCKED_TICKET, BULK_BLOCK, LOST_STALL, LOST_DEVICE].into_iter().find(|&kind| kind == text);
                kind.ok_or_else(|| format!("expected {BLOCKED_TICKET}, {BULK_BLOCK}, {LOST_STALL} or {LOST_DEVICE}"))
            };
            let (kinds, ids) =
                (sheet.parse_column("decision", parse_kind)?, sheet.parse_column("id", parse_id::<GroupId>)?);
            let mut decisions = Decisions::default();
            for (kind, id) in kinds.into_iter().zip(ids) {
                decisions.blocked_tickets.extend((kind == BLOCKED_TICKET).then_some(PublicKey(id.0)));
                decisions.bulk_blocks.extend((kind == BULK_BLOCK).then_some(PublicKey(id.0)));
                decisions.lost_stalls.extend((kind == LOST_STALL).then_some(id));
                decisions.lost_devices.extend((kind == LOST_DEVICE).then_some(PublicKey(id.0)));
            }
            Ok(decisions)
        })
    }

    /// Durably adds `added` to the file, and returns whether that succeeded. A failure only prints a warning, because
    /// the command's result does not depend on the record.
    pub fn record_decisions(&self, added: Decisions) -> bool {
        let result = self.merge_decisions(added);
        result
            .map_err(|error| eprintln!("warning: the decision is not recorded: {error:#}; pass --decisions FILE"))
            .is_ok()
    }

    /// Durably adds `added` to the file, and returns all of its decisions.
    pub fn merge_decisions(&self, added: Decisions) -> Result<Decisions> {
        let _lock = lock_parent_directory(&self.0);
        let mut decisions = self.read_decisions()?;
        let recorded_count = decisions.iter_rows().count();
        let mut bulk_keys = BTreeSet::from_iter(decisions.bulk_blocks.iter().copied());
        decisions.bulk_blocks.extend(added.bulk_blocks.into_iter().filter(|&key| bulk_keys.insert(key)));
        decisions.blocked_tickets.extend(added.blocked_tickets);
        decisions.lost_stalls.extend(added.lost_stalls);
        decisions.lost_devices.extend(added.lost_devices);
        if decisions.iter_rows().count() > recorded_count {
            let rows = decisions.iter_rows().map(|(decision, id)| [decision.to_owned(), hex::encode(id)]);
            write_file(&self.0, encode_sheet(&HEADER, rows))?;
        }
        Ok(decisions)
    }
}

impl Decisions {
    fn iter_rows(&self) -> impl Iterator<Item = (&str, [u8; 32])> {
        (self.blocked_tickets.iter().map(|key| (BLOCKED_TICKET, key.0)))
            .chain(self.lost_stalls.iter().map(|id| (LOST_STALL, id.0)))
            .chain(self.lost_devices.iter().map(|key| (LOST_DEVICE, key.0)))
            .chain(self.bulk_blocks.iter().map(|key| (BULK_BLOCK, key.0)))
    }
}

#[derive(clap::Args)]
pub struct LossOptions {
    /// A stall that no staff device has any more: the files that you have of it, if any, count as all of its sales. The
    /// decision is recorded for later commands; may be repeated
    #[arg(long = "lost-stall", value_name = "GROUP_ID", value_parser = parse_id::<GroupId>)]
    pub lost_stalls: Vec<GroupId>,
    /// A staff device that cannot save a statement: it need not answer, and sales at a stall that only it knows stay on
    /// their tickets. The decision is recorded for later commands; may be repeated
    #[arg(long = "lost-device", value_name = "KEY", value_parser = parse_id::<PublicKey>)]
    pub lost_devices: Vec<PublicKey>,
}

impl LossOptions {
    pub fn is_empty(&self) -> bool {
        self.lost_stalls.is_empty() && self.lost_devices.is_empty()
    }

    /// Records the stalls among `applied_stalls` and the devices among `applied_devices`, and warns of the others.
    pub fn record_losses(&self, applied_stalls: &[GroupId], applied_devices: &[PublicKey], file: &DecisionFile) {
        let (lost_stalls, unknown): (BTreeSet<_>, _) =
            self.lost_stalls.iter().partition(|id| applied_stalls.contains(id));
        for id in unknown {
            eprintln!("warning: --lost-stall {id} is ignored, because no statement and no --stalls file names it");
        }
        let (lost_devices, unknown): (BTreeSet<_>, _) =
            self.lost_devices.iter().partition(|key| applied_devices.contains(key));
        for key in unknown {
            eprintln!("warning: --lost-device {key} is ignored, because no statement names it as staff");
        }
        if !lost_stalls.is_empty() || !lost_devices.is_empty() {
            file.record_decisions(Decisions { lost_stalls, lost_devices, ..Decisions::default() });
        }
    }
}
