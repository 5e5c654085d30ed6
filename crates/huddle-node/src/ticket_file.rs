//! The file that holds the device's prepaid tickets and how far each is spent.
//!
//! A counter in the state directory repeats each ticket's signed offset, so that a restored file signs no offset twice.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use huddle_engine::{HeldTicket, TicketStore};
use huddle_types::{Amount, BearerTicket, GroupId, Hash, PublicKey, codec};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::directory::write_private_file;
use crate::error::{PathContext, Result};

const FILE_NAME: &str = "tickets";
/// Holds one statement for each group that gave value back to a ticket.
const EVIDENCE_DIRECTORY_NAME: &str = "ticket-evidence";
const VERSION: u8 = 2;

pub(crate) struct TicketFile {
    path: PathBuf,
    counter_path: PathBuf,
    tickets: Mutex<Vec<HeldTicket>>,
}

/// A ticket in a file of version 1: the group and start of its last signed range, and the end of that range.
type ReleasedTicket = (BearerTicket, Option<(GroupId, Amount)>, Amount);

fn compute_checksum(tickets: &impl Serialize) -> Hash {
    Hash::compute("huddle/ticket-file", tickets)
}

/// A corrupt file is refused, because a lowered cursor would make the device sign a double draw.
fn decode_checked<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> io::Result<Vec<T>> {
    match codec::decode::<(u8, Vec<T>, Hash)>(bytes) {
        Ok((_, tickets, checksum)) if checksum == compute_checksum(&tickets) => Ok(tickets),
        _ => Err(io::Error::other("the file is corrupt; move it away, and do not add its tickets again")),
    }
}

fn convert_ticket((bearer, last_range, signed_end): ReleasedTicket) -> HeldTicket {
    let mut held = HeldTicket::new(bearer);
    if let Some((group, start)) = last_range {
        held.record_range(group, start..signed_end);
    }
    held
}

fn decode_tickets(bytes: &[u8]) -> io::Result<Vec<HeldTicket>> {
    match bytes.first() {
        Some(1) => Ok(decode_checked(bytes)?.into_iter().map(convert_ticket).collect()),
        Some(&VERSION) | None => decode_checked(bytes),
        Some(version) => {
            Err(io::Error::other(format!("version {version} is not supported; this build reads version {VERSION}")))
        }
    }
}

fn encode_checked<T: Serialize>(items: &Vec<T>) -> Vec<u8> {
    codec::encode(&(VERSION, items, compute_checksum(items)))
}

fn read_if_present(path: &Path) -> Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_path(path),
    }
}

impl TicketFile {
    pub fn open(data_directory: &Path, counter_path: PathBuf) -> Result<Self> {
        let file = Self { path: data_directory.join(FILE_NAME), counter_path, tickets: Mutex::default() };
        let Some(bytes) = read_if_present(&file.path)? else { return Ok(file) };
        let (mut tickets, counters) = (decode_tickets(&bytes).with_path(&file.path)?, file.read_counters()?);
        // Version 1 had no counters.
        let is_migration = bytes.first() == Some(&1);
        for held in &mut tickets {
            held.is_unverified = !is_migration && !counters.contains_key(&held.bearer.ticket.key);
        }
        file.update_counters(&mut tickets)?;
        if is_migration {
            write_private_file(&file.path, &encode_checked(&tickets))?;
        }
        *file.tickets.lock() = tickets;
        Ok(file)
    }

    fn read_counters(&self) -> Result<BTreeMap<PublicKey, Amount>> {
        let Some(bytes) = read_if_present(&self.counter_path)? else { return Ok(BTreeMap::new()) };
        Ok(decode_checked(&bytes).with_path(&self.counter_path)?.into_iter().collect())
    }

    /// Raises each verified ticket's signed offset and its counter to the higher of the two.
    fn update_counters(&self, tickets: &mut [HeldTicket]) -> Result<()> {
        let stored = self.read_counters()?;
        let mut counters = stored.clone();
        for held in tickets.iter_mut().filter(|held| !held.is_unverified) {
            let counter = counters.entry(held.bearer.ticket.key).or_default();
            held.advance_signed_end(*counter);
            *counter = held.get_signed_end();
        }
        if counters == stored {
            return Ok(());
        }
        write_private_file(&self.counter_path, &encode_checked(&Vec::from_iter(counters)))
    }

    /// A crash between the writes costs no value: a new ticket gets its counter first, and a draw reaches it last.
    fn write_tickets(&self, tickets: &mut Vec<HeldTicket>, stored_count: usize) -> Result<()> {
        self.update_counters(tickets.get_mut(stored_count..).unwrap_or_default())?;
        write_private_file(&self.path, &encode_checked(tickets))?;
        self.update_counters(tickets)
    }

    /// Returns the group and the text of each saved statement, by group id.
    pub fn list_evidence(&self) -> Result<BTreeMap<GroupId, String>> {
        let directory = self.path.with_file_name(EVIDENCE_DIRECTORY_NAME);
        let mut statements = BTreeMap::new();
        if directory.exists() {
            for entry in std::fs::read_dir(&directory).with_path(&directory)? {
                let path = entry.with_path(&directory)?.path();
                if let Some(group) =
                    path.file_name().and_then(|name| name.to_str()?.strip_suffix(".json")?.parse().ok())
                {
                    statements.insert(group, std::fs::read_to_string(&path).with_path(&path)?);
                }
            }
        }
        Ok(statements)
    }
}

impl TicketStore for TicketFile {
    fn list_tickets(&self) -> Vec<HeldTicket> {
        self.tickets.lock().clone()
    }

    fn update_tickets(&self, update: &mut dyn FnMut(&mut Vec<HeldTicket>)) -> huddle_engine::Result<()> {
        let mut tickets = self.tickets.lock();
        let mut updated = tickets.clone();
        update(&mut updated);
        if updated != *tickets {
            self.write_tickets(&mut updated, tickets.len())
                .map_err(|error| huddle_engine::Error::Storage(error.to_string()))?;
            *tickets = updated;
        }
        Ok(())
    }

    /// The write to the ticket file that follows syncs the new directory's entry.
    fn save_evidence(&self, group: &GroupId, statement: &str) -> huddle_engine::Result<()> {
        let directory = self.path.with_file_name(EVIDENCE_DIRECTORY_NAME);
        (std::fs::create_dir_all(&directory).with_path(&directory))
            .and_then(|()| write_private_file(&directory.join(format!("{group}.json")), statement.as_bytes()))
            .map_err(|error| huddle_engine::Error::Storage(error.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{Currency, KeySeed, SecretKey};

    use super::*;

    #[test]
    fn file_of_version_1_keeps_its_signed_offsets() {
        let bearer = BearerTicket::issue(Currency::default(), 5000, KeySeed([1; 32]), &SecretKey::from_seed([2; 32]));
        let released: Vec<ReleasedTicket> =
            vec![(bearer.clone(), Some((GroupId([3; 32]), 700)), 1250), (bearer, None, 0)];
        let mut bytes = codec::encode(&(1u8, &released, compute_checksum(&released)));
        let remaining: Vec<_> = decode_tickets(&bytes).unwrap().iter().map(HeldTicket::get_remaining_value).collect();
        assert_eq!(remaining, [3750, 5000]);
        bytes[9] ^= 1;
        assert!(decode_tickets(&bytes).is_err());
    }
}
