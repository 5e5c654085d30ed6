//! The file in which the operator's commands record the blocked and sold tickets, and the lost stalls, devices and vendors.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::{Path, PathBuf};

use anyhow::Result;
use huddle_settlement::{Terms, Vendor};
use huddle_types::{GroupId, PublicKey};

use super::single_vendors::add_recorded_vendors;
use crate::command::files::{is_header_only, lock_parent_directory, read_sheet, write_file};
use crate::command::issuer::parse_id;
use crate::spreadsheet::encode_sheet;

const DEFAULT_FILE_NAME: &str = "huddle-decisions.csv";
const HEADER: [&str; 2] = ["decision", "id"];
const BLOCKED_TICKET: &str = "blocked_ticket";
const BULK_BLOCK: &str = "bulk_blocked_ticket";
const LOST_STALL: &str = "lost_stall";
const LOST_DEVICE: &str = "lost_device";
const LOST_VENDOR: &str = "lost_vendor";
const SOLD_TICKET: &str = "sold_ticket";
const KINDS: [&str; 6] = [BLOCKED_TICKET, BULK_BLOCK, SOLD_TICKET, LOST_STALL, LOST_DEVICE, LOST_VENDOR];

#[derive(Default)]
pub struct Decisions {
    pub blocked_tickets: BTreeSet<PublicKey>,
    /// In the order of their addition, on which the segments of a block list depend.
    pub bulk_blocks: Vec<PublicKey>,
    pub lost_stalls: BTreeSet<GroupId>,
    pub lost_devices: BTreeSet<PublicKey>,
    pub lost_vendors: BTreeSet<PublicKey>,
    pub sold_tickets: BTreeSet<PublicKey>,
}

#[derive(clap::Args)]
pub struct DecisionsOption {
    /// The CSV file that records your decisions on tickets, stalls, devices and vendors [default: huddle-decisions.csv beside
    /// --key, or for `huddle settle` and `huddle payout` beside --tickets, --vendors and --stalls]
    #[arg(long = "decisions", env = "HUDDLE_DECISIONS_FILE", value_name = "FILE")]
    decisions_file: Option<PathBuf>,
}

impl DecisionsOption {
    /// Returns the file of `--decisions`, or else the default one in the directory of `sibling_path`.
    pub fn select_file(&self, sibling_path: &Path) -> DecisionFile {
        DecisionFile(self.decisions_file.clone().unwrap_or_else(|| sibling_path.with_file_name(DEFAULT_FILE_NAME)))
    }

    /// Returns the file of `--decisions`, or else the default one beside each of `sibling_paths`.
    pub fn list_files<'a>(&'a self, sibling_paths: impl Iterator<Item = &'a Path>) -> Vec<DecisionFile> {
        let mut files = Vec::from_iter(sibling_paths.chain(self.get_path()).map(|path| self.select_file(path)));
        files.dedup_by(|left, right| left.0 == right.0);
        files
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
                KINDS
                    .into_iter()
                    .find(|&kind| kind == text)
                    .ok_or_else(|| format!("expected one of {}", KINDS.join(", ")))
            };
            let (kinds, ids) =
                (sheet.parse_column("decision", parse_kind)?, sheet.parse_column("id", parse_id::<GroupId>)?);
            let mut decisions = Decisions::default();
            for (kind, id) in kinds.into_iter().zip(ids) {
                decisions.blocked_tickets.extend((kind == BLOCKED_TICKET).then_some(PublicKey(id.0)));
                decisions.bulk_blocks.extend((kind == BULK_BLOCK).then_some(PublicKey(id.0)));
                decisions.lost_stalls.extend((kind == LOST_STALL).then_some(id));
                decisions.lost_devices.extend((kind == LOST_DEVICE).then_some(PublicKey(id.0)));
                decisions.lost_vendors.extend((kind == LOST_VENDOR).then_some(PublicKey(id.0)));
                decisions.sold_tickets.extend((kind == SOLD_TICKET).then_some(PublicKey(id.0)));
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
        decisions.lost_vendors.extend(added.lost_vendors);
        decisions.sold_tickets.extend(added.sold_tickets);
        if decisions.iter_rows().count() > recorded_count {
            let rows = decisions.iter_rows().map(|(decision, id)| [decision.to_owned(), hex::encode(id)]);
            write_file(&self.0, encode_sheet(&HEADER, rows))?;
        }
        Ok(decisions)
    }
}

impl Decisions {
    /// Adds the decisions of `files` and of `options` to `terms`, and the vendors that are listed beside `files`.
    pub fn apply_files(files: &[DecisionFile], options: &LossOptions, terms: &mut Terms) -> Result<()> {
        for file in files {
            let decisions = file.read_decisions()?;
            terms.blocked_tickets.extend(decisions.blocked_tickets.into_iter().chain(decisions.bulk_blocks));
            terms.sold_tickets.extend(decisions.sold_tickets);
            terms.lost_groups.extend(decisions.lost_stalls);
            terms.lost_devices.extend(decisions.lost_devices);
            terms.lost_vendors.extend(decisions.lost_vendors);
        }
        terms.newly_lost_groups.extend(&options.lost_stalls);
        terms.unrecorded_lost_groups = &terms.newly_lost_groups - &terms.lost_groups;
        terms.lost_groups.extend(&options.lost_stalls);
        terms.lost_devices.extend(&options.lost_devices);
        terms.lost_vendors.extend(&options.lost_vendors);
        add_recorded_vendors(files, terms)
    }

    pub fn is_empty(&self) -> bool {
        self.iter_rows().next().is_none()
    }

    fn iter_rows(&self) -> impl Iterator<Item = (&str, [u8; 32])> {
        (self.blocked_tickets.iter().map(|key| (BLOCKED_TICKET, key.0)))
            .chain(self.lost_stalls.iter().map(|id| (LOST_STALL, id.0)))
            .chain(self.lost_devices.iter().map(|key| (LOST_DEVICE, key.0)))
            .chain(self.lost_vendors.iter().map(|key| (LOST_VENDOR, key.0)))
            .chain(self.sold_tickets.iter().map(|key| (SOLD_TICKET, key.0)))
            .chain(self.bulk_blocks.iter().map(|key| (BULK_BLOCK, key.0)))
    }
}

#[derive(clap::Args)]
pub struct LossOptions {
    /// A stall that no staff device has any more: the files that you have of it, if any, count as all of its sales. With
    /// --challenge, or for a reissue, this also declares its till lost. The decision is recorded for later commands; may be repeated
    #[arg(long = "lost-stall", value_name = "GROUP_ID", value_parser = parse_id::<GroupId>)]
    pub lost_stalls: Vec<GroupId>,
    /// A staff device that cannot save a statement: it need not answer, and sales at a stall that only it knows stay on
    /// their tickets. The decision is recorded for later commands; may be repeated
    #[arg(long = "lost-device", value_name = "KEY", value_parser = parse_id::<PublicKey>)]
    pub lost_devices: Vec<PublicKey>,
    /// A vendor that has no statement to hand in, because it never opened or has lost its devices: sales that no file shows stay
    /// on their tickets. With --challenge the decision is recorded for later commands; may be repeated
    #[arg(long = "lost-vendor", value_name = "KEY", value_parser = parse_id::<PublicKey>)]
    pub lost_vendors: Vec<PublicKey>,
}

/// Returns the `declared` ids that are among `applied`, and warns of each other one with `option` and `cause`.
fn select_ids<T: Copy + Ord + Display>(declared: &[T], applied: &[T], option: &str, cause: &str) -> BTreeSet<T> {
    let (selected, ignored): (BTreeSet<T>, _) = declared.iter().partition(|id| applied.contains(id));
    ignored.iter().for_each(|id| eprintln!("warning: {option} {id} is {cause}"));
    selected
}

impl LossOptions {
    pub fn is_empty(&self) -> bool {
        self.lost_stalls.is_empty() && self.lost_devices.is_empty() && self.lost_vendors.is_empty()
    }

    /// Returns those of these decisions that a settlement has applied, and warns of the others.
    pub fn select_applied(&self, stalls: &[GroupId], devices: &[PublicKey], vendors: &[Vendor]) -> Decisions {
        let vendor_keys = Vec::from_iter(vendors.iter().map(|vendor| vendor.key));
        let mut lost_devices =
            select_ids(&self.lost_devices, devices, "--lost-device", "ignored, because no statement names it as staff");
        // `devices` includes the tills that are lost with their stalls.
        lost_devices.extend(devices.iter().filter(|_| !self.lost_stalls.is_empty()));
        // A stall that no input names may have excused one of `vendors`.
        let outcome = if vendors.is_empty() { "ignored" } else { "not recorded" };
        let cause = format!("{outcome}, because no other input names it");
        Decisions {
            lost_stalls: select_ids(&self.lost_stalls, stalls, "--lost-stall", &cause),
            lost_devices,
            lost_vendors: select_ids(
                &self.lost_vendors,
                &vendor_keys,
                "--lost-vendor",
                "ignored, because it is no missing vendor",
            ),
            ..Decisions::default()
        }
    }
}
