//! The collector's directory: the latest statement from each device, and when each stall was last seen.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use huddle_ledger::{Proof, VerifiedStatement, verify_proof_file};
use huddle_settlement::Vendor;
use huddle_types::{AccountId, BlockList, Challenge, GroupId, Hash, MemoizingVerifier, PublicKey};
use jiff::Timestamp;
use serde::Serialize;

use crate::command::files::{
    build_hashed_file_name, create_directory, is_header_only, lock_parent_directory, read_sheet, write_file,
};
use crate::command::format::format_table;
use crate::command::issuer::parse_id;
use crate::command::saved_files::write_proof_file_with_verifier;
use crate::command::settle::staleness::format_age;
use crate::spreadsheet::{encode_sheet, escape_text};

const FILE_NAME: &str = "collected.csv";
const HEADER: [&str; 13] = [
    "name",
    "group",
    "vendor_key",
    "state",
    "entries",
    "takings",
    "currency",
    "missing_blocks",
    "seen_at",
    "block_list",
    "list_holders",
    "voters",
    "staff",
];

/// One row of `collected.csv`.
#[derive(Clone, Serialize)]
struct StallRow {
    name: String,
    group: GroupId,
    vendor_key: Option<PublicKey>,
    state: String,
    entries: u64,
    /// In major units.
    takings: String,
    currency: String,
    /// How many blocks of `block_list` a device of the stall lacked.
    missing_blocks: Option<usize>,
    /// The id of the list that the stall last answered, or empty.
    #[serde(skip)]
    block_list: String,
    /// The devices that have answered `block_list`, from [`format_device`].
    #[serde(skip)]
    list_holders: BTreeSet<String>,
    /// Each must hold a list's segments, because the group does not order those.
    #[serde(skip)]
    voters: BTreeSet<String>,
    /// Each must hold the list if the stall can order no block, because any may open a failover stall.
    #[serde(skip)]
    staff: BTreeSet<String>,
    /// By the collector's clock.
    #[serde(serialize_with = "serialize_time")]
    seen_at: Timestamp,
}

fn serialize_time<S: serde::Serializer>(time: &Timestamp, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(time)
}

/// The prefix keeps a spreadsheet from taking it for a number.
fn format_device(key: &PublicKey) -> String {
    format!("key-{key:.16}")
}

fn list_voter_keys(statement: &VerifiedStatement) -> Vec<PublicKey> {
    let certified_roster = statement.certificate().map(|each| each.checkpoint.get_next_roster());
    let roster = certified_roster.unwrap_or_else(|| statement.genesis().get_initial_roster());
    roster.voters.iter().map(|voter| voter.key).collect()
}

/// Lists the devices of a vendor's stall that have not left it.
fn list_staff_keys(statement: &VerifiedStatement) -> Vec<PublicKey> {
    let founder = statement.genesis().extension.vendor.as_ref().map(|_| statement.genesis().founder);
    let keys = BTreeSet::from_iter(statement.list_other_staff().into_iter().map(|(key, _)| key).chain(founder));
    let accounts = statement.list_accounts().into_iter().filter(|each| each.is_open() && !each.extension.is_customer);
    accounts.map(|account| account.key).filter(|key| keys.contains(key)).collect()
}

impl StallRow {
    fn from_statement(statement: &VerifiedStatement) -> Self {
        let (genesis, accounts) = (statement.genesis(), statement.list_accounts());
        let takings = accounts.iter().filter(|account| account.id == AccountId(0));
        let takings: i128 = takings.map(|account| i128::from(account.balance) - account.get_deposited_total()).sum();
        Self {
            name: genesis.name.to_string(),
            group: *statement.group(),
            vendor_key: genesis.extension.vendor.as_ref().map(|proof| proof.key),
            state: if statement.is_closed() { "closed" } else { "open" }.to_owned(),
            entries: statement.log().length(),
            takings: genesis.currency.format_amount(takings),
            currency: genesis.currency.code().to_owned(),
            missing_blocks: None,
            block_list: String::new(),
            list_holders: BTreeSet::new(),
            voters: list_voter_keys(statement).iter().map(format_device).collect(),
            staff: list_staff_keys(statement).iter().map(format_device).collect(),
            seen_at: Timestamp::from_second(Timestamp::now().as_second()).unwrap_or_default(),
        }
    }

    fn format_cells(&self) -> [String; 13] {
        let join_devices = |devices: &BTreeSet<String>| escape_text(&Vec::from_iter(devices.clone()).join(" "));
        [
            escape_text(&self.name),
            self.group.to_string(),
            self.vendor_key.map(|key| key.to_string()).unwrap_or_default(),
            escape_text(&self.state),
            self.entries.to_string(),
            escape_text(&self.takings),
            escape_text(&self.currency),
            self.missing_blocks.unwrap_or(0).to_string(),
            self.seen_at.to_string(),
            escape_text(&self.block_list),
            join_devices(&self.list_holders),
            join_devices(&self.voters),
            join_devices(&self.staff),
        ]
    }
}

fn read_rows(path: &Path) -> Result<BTreeMap<GroupId, StallRow>> {
    if !path.try_exists()? || is_header_only(path, &HEADER) {
        return Ok(BTreeMap::new());
    }
    read_sheet(path, "group", |sheet| {
        let read_texts = |name| sheet.parse_column(name, str::parse::<String>);
        let [states, takings, currencies] = [read_texts("state")?, read_texts("takings")?, read_texts("currency")?];
        let (groups, entries) = (sheet.parse_column("group", parse_id)?, sheet.parse_column("entries", str::parse)?);
        let (missing_blocks, times) =
            (sheet.parse_column("missing_blocks", str::parse)?, sheet.parse_column("seen_at", str::parse)?);
        let read_optional_texts = |name| -> Result<Vec<String>> {
            let column = sheet.find_column(name)?;
            Ok(sheet.rows.iter().map(|row| column.map(|index| row.cells[index].clone()).unwrap_or_default()).collect())
        };
        let [names, vendor_keys, lists, holders, voters] =
            ["name", "vendor_key", "block_list", "list_holders", "voters"].map(read_optional_texts);
        let (names, vendor_keys, lists, holders, voters) = (names?, vendor_keys?, lists?, holders?, voters?);
        let staff = read_optional_texts("staff")?;
        let split_devices = |text: &str| text.split_whitespace().map(str::to_owned).collect();
        let rows = (0..sheet.rows.len()).map(|index| StallRow {
            name: names[index].clone(),
            group: groups[index],
            vendor_key: vendor_keys[index].parse().ok(),
            state: states[index].clone(),
            entries: entries[index],
            takings: takings[index].clone(),
            currency: currencies[index].clone(),
            missing_blocks: Some(missing_blocks[index]),
            block_list: lists[index].clone(),
            list_holders: split_devices(&holders[index]),
            voters: split_devices(&voters[index]),
            staff: split_devices(&staff[index]),
            seen_at: times[index],
        });
        Ok(rows.map(|row| (row.group, row)).collect())
    })
}

pub struct Register {
    directory: PathBuf,
    issuer: PublicKey,
    challenge: Challenge,
    /// The id of this run's list, or empty if that has no block.
    block_list: String,
    has_segments: bool,
    /// The devices that the operator has declared lost, from [`format_device`].
    lost_devices: BTreeSet<String>,
    /// The keys of the voters and the staff that this run's statements name, by [`format_device`].
    device_keys: BTreeMap<String, PublicKey>,
    rows: BTreeMap<GroupId, StallRow>,
    /// The stalls that have answered in this run, each with its longest log and the most blocks that a device with that log
    /// lacked. Former staff do not learn what the stall has ordered since.
    seen_groups: BTreeMap<GroupId, (u64, usize)>,
    problems: Vec<String>,
}

#[derive(Serialize)]
pub struct Summary {
    stalls: Vec<StallRow>,
    seen_count: usize,
    /// The listed vendors of which no run has seen a stall.
    unseen_vendors: Vec<Vendor>,
    /// The open stalls that this run has not heard, and that are not known to hold its block list.
    stalls_without_list: BTreeSet<GroupId>,
    pub problems: Vec<String>,
}

impl Register {
    pub fn open(
        directory: PathBuf,
        issuer: PublicKey,
        challenge: Challenge,
        blocks: &BlockList,
        lost_devices: &[PublicKey],
    ) -> Result<Self> {
        create_directory(&directory)?;
        let block_list = match blocks.count_blocks() {
            0 => String::new(),
            _ => format!("list-{:.16}", Hash::compute("huddle/block-list-id", &blocks.encode_file()).to_string()),
        };
        let has_segments = !blocks.segments.is_empty();
        let lost_devices = lost_devices.iter().map(format_device).collect();
        let (device_keys, rows, seen_groups, problems) = Default::default();
        let mut register = Self {
            directory,
            issuer,
            challenge,
            block_list,
            has_segments,
            lost_devices,
            device_keys,
            rows,
            seen_groups,
            problems,
        };
        register.load_rows()?;
        Ok(register)
    }

    /// A file that cannot be read is renamed, because the statements and the blocks do not depend on it.
    fn load_rows(&mut self) -> Result<()> {
        let path = self.directory.join(FILE_NAME);
        match read_rows(&path) {
            Ok(rows) => self.rows = rows,
            Err(error) => {
                let kept_path = path.with_extension(format!("{:016x}.csv", rand::random::<u64>()));
                std::fs::rename(&path, &kept_path).with_context(|| format!("{error:#}"))?;
                self.add_problem(format!("{error:#}; that file is now {}", kept_path.display()));
            }
        }
        Ok(())
    }

    pub fn add_problem(&mut self, text: String) {
        eprintln!("warning: {text}");
        self.problems.push(text);
    }

    /// Saves and returns the statement in `file`, if it is of one of the issuer's stalls. Only an error in writing is returned.
    pub fn save_statement(&mut self, file: &str) -> Result<Option<Box<VerifiedStatement>>> {
        let verifier = MemoizingVerifier::default();
        let statement = match verify_proof_file(file.as_bytes(), None, &verifier) {
            Ok(Proof::Statement(statement)) if statement.genesis().issuer == self.issuer => statement,
            result => {
                let cause = result.map_or_else(|error| error.to_string(), |proof| proof.to_string());
                self.add_problem(format!("a device sent a file that is no statement of your stalls: {cause}"));
                return Ok(None);
            }
        };
        let exporter = statement.get_exporter().map(|key| format!("{key:.16}")).unwrap_or_default();
        let stem = format!("{:.16}-{exporter}", statement.group());
        // A restored device may send less than it did before, and both files are evidence.
        if write_proof_file_with_verifier(&self.directory.join(format!("{stem}.json")), file, &verifier).is_err() {
            write_file(&self.directory.join(build_hashed_file_name(&stem, file)), file)?;
        }
        Ok(Some(statement))
    }

    /// Updates the row of the stall of the saved `statement`.
    pub fn add_statement(
        &mut self,
        statement: &VerifiedStatement,
        missing_block_count: usize,
        has_stored_blocks: bool,
    ) -> Result<()> {
        let row = StallRow::from_statement(statement);
        let attestation = statement.get_known_stalls().and_then(|known| known.get_attestation());
        if row.vendor_key.is_some() && attestation.is_none_or(|each| each.challenge != Some(self.challenge)) {
            self.add_problem(format!(
                "the statement of \"{}\" ({}) does not sign the challenge; if the stall has continued on a retired \
                 device, run `huddle confirm-device` there",
                row.name, row.group
            ));
            return Ok(());
        }
        eprintln!("Collected \"{}\": {} {}.", row.name, row.takings, row.currency);
        if statement.get_known_stalls().is_some_and(|known| !known.is_countersigned()) {
            eprintln!(
                "warning: a device of \"{}\" ({}) runs release 0.5.0; if the vendor has other staff, upgrade it before \
                 you collect the answers for `payout --final` or `issuer reissue`",
                row.name, row.group
            );
        }
        let keys = list_voter_keys(statement).into_iter().chain(list_staff_keys(statement));
        self.device_keys.extend(keys.map(|key| (format_device(&key), key)));
        let path = self.directory.join(FILE_NAME);
        let _lock = lock_parent_directory(&path);
        self.load_rows()?;
        let closing_row = self.rows.get(&row.group).filter(|old| old.state != "open" && old.entries > row.entries);
        let seen = self.seen_groups.entry(row.group).or_default();
        *seen = closing_row.map_or((row.entries, missing_block_count), |old| (old.entries, 0)).max(*seen);
        let missing_block_count = seen.1;
        let old = self.rows.remove(&row.group).unwrap_or_else(|| row.clone());
        let mut answer = (old.missing_blocks, old.block_list.clone(), old.list_holders.clone());
        if !self.block_list.is_empty() {
            let mut holders = if old.block_list == self.block_list { answer.2 } else { BTreeSet::new() };
            holders.extend(statement.get_exporter().filter(|_| has_stored_blocks).as_ref().map(format_device));
            answer = (Some(missing_block_count), self.block_list.clone(), holders);
        }
        let (missing_blocks, block_list, list_holders) = answer;
        // A device that is behind has not seen the stall's present state.
        let row = if old.entries > row.entries { old } else { row };
        self.rows.insert(row.group, StallRow { missing_blocks, block_list, list_holders, ..row });
        write_file(&path, encode_sheet(&HEADER, self.rows.values().map(StallRow::format_cells)))
    }

    fn iter_unanswered_voters<'a>(&'a self, row: &'a StallRow) -> impl Iterator<Item = &'a String> {
        row.voters.difference(&row.list_holders).filter(|&device| !self.lost_devices.contains(device))
    }

    /// Returns whether the voters of the stall that are not declared lost are fewer than a quorum.
    fn has_lost_quorum(&self, row: &StallRow) -> bool {
        let remaining_count = row.voters.difference(&self.lost_devices).count();
        !row.voters.is_empty() && remaining_count < huddle_types::get_quorum(row.voters.len())
    }

    /// Returns how many blocks of this run's list the stall lacks, or `None` if no run has heard that.
    fn count_missing_blocks(&self, row: &StallRow) -> Option<usize> {
        if self.block_list.is_empty() {
            return self.seen_groups.contains_key(&row.group).then_some(0);
        }
        let lacks_voter = self.has_segments && row.state == "open" && self.iter_unanswered_voters(row).next().is_some();
        row.missing_blocks.filter(|&count| row.block_list == self.block_list && (count > 0 || !lacks_voter))
    }

    pub fn into_summary(mut self, mut vendors: Vec<Vendor>) -> Summary {
        if self.seen_groups.is_empty() {
            self.add_problem(
                "no stall has answered; check --transport, and that the stalls name this collector's issuer".to_owned(),
            );
        }
        let seen_keys = BTreeSet::from_iter(self.rows.values().filter_map(|row| row.vendor_key));
        vendors.retain(|vendor| !seen_keys.contains(&vendor.key));
        let mut stalls = Vec::from_iter(std::mem::take(&mut self.rows).into_values());
        let mut stalls_without_list = BTreeSet::new();
        // A device holds one list for all of its stalls.
        let answered_rows = stalls.iter().filter(|row| row.block_list == self.block_list);
        let holders = BTreeSet::from_iter(answered_rows.flat_map(|row| row.list_holders.iter().cloned()));
        for row in &mut stalls {
            row.missing_blocks = self.count_missing_blocks(row);
            let has_lost_quorum = row.missing_blocks.is_some() && self.has_lost_quorum(row);
            let unanswered_devices: Vec<&String> = match has_lost_quorum {
                true => row.staff.difference(&holders).filter(|&each| !self.lost_devices.contains(each)).collect(),
                false => self.iter_unanswered_voters(row).collect(),
            };
            // Segments need no ordering, so the count does not show who lacks them.
            let may_lack_segments = has_lost_quorum && self.has_segments && row.state == "open";
            let cause = match row.missing_blocks {
                Some(0) if !may_lack_segments => continue,
                // It sells nothing more, and its staff hold the blocks for their next stall.
                Some(_) if has_lost_quorum && unanswered_devices.is_empty() => continue,
                // Such a stall may be lost, or not on this walk.
                _ if !self.seen_groups.contains_key(&row.group) => {
                    stalls_without_list
                        .extend((row.state == "open" && !self.block_list.is_empty()).then_some(row.group));
                    continue;
                }
                Some(_) if has_lost_quorum => {
                    "does not hold --blocks, and can open a failover stall; collect again in its range".to_owned()
                }
                Some(count) => format!("lacks {count} block(s), or has no quorum to order them; collect again"),
                None => "has not answered, and may lack blocks of --blocks; collect again in its range".to_owned(),
            };
            let keys = unanswered_devices.into_iter().filter_map(|device| self.device_keys.get(device));
            let advice =
                String::from_iter(keys.map(|key| format!(", or pass --lost-device {key} if that one is gone")));
            self.add_problem(format!("a device of \"{}\" ({}) {cause}{advice}", row.name, row.group));
        }
        stalls.sort_by_cached_key(|row| (row.name.clone(), row.seen_at));
        Summary {
            stalls,
            seen_count: self.seen_groups.len(),
            unseen_vendors: vendors,
            stalls_without_list,
            problems: self.problems,
        }
    }
}

impl Summary {
    pub fn describe(&self) -> String {
        let stalls = self.stalls.iter().map(|row| {
            let name = format!(
                "{}{} ({:.8})",
                row.name,
                if row.vendor_key.is_some() { "" } else { ", not verified" },
                row.group
            );
            let age = format_age(row.seen_at.as_millisecond().try_into().unwrap_or(0));
            [name, row.state.clone(), format!("{} {}", row.takings, row.currency), age]
        });
        let unseen = self
            .unseen_vendors
            .iter()
            .map(|vendor| [vendor.name.to_string(), String::new(), String::new(), "never".to_owned()]);
        let table = format_table(&["STALL", "STATE", "TAKINGS", "LAST SEEN"], stalls.chain(unseen));
        let mut text = format!("{table}\n\nStalls that answered in this run: {}.", self.seen_count);
        for row in self.stalls.iter().filter(|row| self.stalls_without_list.contains(&row.group)) {
            text += &format!(
                "\nNOT DELIVERED: \"{}\" ({:.8}) may still accept the tickets of --blocks.",
                row.name, row.group
            );
        }
        text
    }
}
