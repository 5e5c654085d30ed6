//! The file that holds the device's prepaid tickets and how far each is spent.
//!
//! A counter in the state directory repeats each ticket's usage and prevails over the file, so that a restored file signs no
//! offset twice and loses no returned value. The evidence of each return is in both directories too.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use huddle_engine::{Error as EngineError, HeldTicket, TicketStore, TicketUsage};
use huddle_ledger::{Proof, verify_proof_file};
use huddle_types::{Amount, BearerTicket, DirectVerifier, GroupId, Hash, PublicKey, TicketRevocation, codec};
use parking_lot::Mutex;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::directory::{create_private_file, write_private_file};
use crate::error::{PathContext, Result};

const FILE_NAME: &str = "tickets";
/// An empty file in the state directory, which makes [`TicketStore::has_imported_key`] true.
const IMPORT_MARKER_NAME: &str = "imported-key";
/// Holds one statement for each group that gave value back to a ticket.
const EVIDENCE_DIRECTORY_NAME: &str = "ticket-evidence";
const VERSION: u8 = 2;
const COUNTER_VERSION: u8 = 3;
const REPLACEMENT_ADVICE: &str = "have the issuer replace the tickets";

pub(crate) struct TicketFile {
    path: PathBuf,
    counter_path: PathBuf,
    has_imported_key: AtomicBool,
    /// The error says why the tickets are unavailable.
    state: Mutex<Result<State, String>>,
}

struct State {
    tickets: Vec<HeldTicket>,
    /// Also those of the tickets that a restore has removed from the file.
    counters: BTreeMap<PublicKey, Counter>,
    /// Keeps a second copy of the data directory from drawing on the tickets.
    lock_file: File,
}

/// What a restore of the data directory must not take back from a ticket.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Counter {
    /// The highest signed offset so far. A file with a higher one is newer than this counter.
    max_signed_end: Amount,
    /// `None` in a counter of version 2.
    usage: Option<TicketUsage>,
    is_unconfirmed: bool,
    is_blocked: bool,
}

impl Counter {
    fn apply_to_ticket(&self, held: &mut HeldTicket) {
        match &self.usage {
            Some(usage) if held.get_signed_end() <= self.max_signed_end => held.usage = usage.clone(),
            _ => held.advance_signed_end(self.max_signed_end),
        }
        (held.is_unconfirmed, held.is_blocked) = (self.is_unconfirmed, self.is_blocked);
    }

    fn record_ticket(&mut self, held: &HeldTicket) {
        *self = Self {
            max_signed_end: self.max_signed_end.max(held.get_signed_end()),
            usage: Some(held.usage.clone()),
            is_unconfirmed: held.is_unconfirmed,
            is_blocked: held.is_blocked,
        };
    }
}

/// A ticket in a file of version 1: the group and start of its last signed range, and the end of that range.
type ReleasedTicket = (BearerTicket, Option<(GroupId, Amount)>, Amount);

fn compute_checksum(tickets: &impl Serialize) -> Hash {
    Hash::compute("huddle/ticket-file", tickets)
}

/// A corrupt file is refused, because a lowered cursor would make the device sign a double draw.
pub(crate) fn decode_checked<T: Serialize + DeserializeOwned>(bytes: &[u8], advice: &str) -> io::Result<Vec<T>> {
    match codec::decode::<(u8, Vec<T>, Hash)>(bytes) {
        Ok((_, tickets, checksum)) if checksum == compute_checksum(&tickets) => Ok(tickets),
        _ => Err(io::Error::other(format!("the file is corrupt; move it away, restart the node, and {advice}"))),
    }
}

fn convert_ticket((bearer, last_range, signed_end): ReleasedTicket) -> HeldTicket {
    let mut held = HeldTicket::new(bearer);
    if let Some((group, start)) = last_range {
        held.record_range(group, start..signed_end);
    }
    held
}

fn build_version_error(version: u8, supported: u8) -> io::Error {
    io::Error::other(format!("version {version} is not supported; this build reads version {supported}"))
}

fn decode_tickets(bytes: &[u8]) -> io::Result<Vec<HeldTicket>> {
    let advice = "add the tickets again that only this device has used";
    match bytes.first() {
        Some(1) => Ok(decode_checked(bytes, REPLACEMENT_ADVICE)?.into_iter().map(convert_ticket).collect()),
        Some(&VERSION) | None => decode_checked(bytes, advice),
        Some(&version) => Err(build_version_error(version, VERSION)),
    }
}

fn decode_counters(bytes: &[u8]) -> io::Result<BTreeMap<PublicKey, Counter>> {
    let convert_counter = |(key, max_signed_end)| (key, Counter { max_signed_end, ..Counter::default() });
    match bytes.first() {
        Some(2) => Ok(decode_checked(bytes, REPLACEMENT_ADVICE)?.into_iter().map(convert_counter).collect()),
        Some(&COUNTER_VERSION) | None => Ok(decode_checked(bytes, REPLACEMENT_ADVICE)?.into_iter().collect()),
        Some(&version) => Err(build_version_error(version, COUNTER_VERSION)),
    }
}

pub(crate) fn encode_checked<T: Serialize>(version: u8, items: &[T]) -> Vec<u8> {
    codec::encode(&(version, items, compute_checksum(&items)))
}

/// Blocks those of `tickets` that one of the issuers' `revocations` names.
fn apply_revocations<'a>(tickets: &mut [HeldTicket], revocations: impl IntoIterator<Item = &'a TicketRevocation>) {
    for revocation in revocations {
        for held in tickets.iter_mut().filter(|held| !held.is_blocked) {
            let ticket = &held.bearer.ticket;
            held.is_blocked = (ticket.issuer, ticket.key) == (revocation.issuer, revocation.key)
                && revocation.verify(&DirectVerifier);
        }
    }
}

/// Blocks those of `tickets` that another one replaces.
fn block_replaced_tickets(tickets: &mut [HeldTicket]) {
    let revocations = Vec::from_iter(tickets.iter().filter_map(|held| held.revocation.clone()));
    apply_revocations(tickets, &revocations);
}

pub(crate) fn read_if_present(path: &Path) -> Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_path(path),
    }
}

fn build_evidence_path(directory: &Path, group: &GroupId) -> PathBuf {
    directory.join(format!("{group}.json"))
}

/// Returns the log length that the proof file `statement` proves, or `None` if it does not verify.
fn verify_log_length(statement: &str) -> Option<u64> {
    match verify_proof_file(statement.as_bytes(), None, &DirectVerifier) {
        Ok(Proof::Statement(statement)) => Some(statement.log().length()),
        _ => None,
    }
}

impl TicketFile {
    /// Tickets that cannot be loaded are unavailable, and their files stay as they are. The device's groups still run.
    pub fn open(data_directory: &Path, counter_path: PathBuf) -> Self {
        let has_imported_key = counter_path.with_file_name(IMPORT_MARKER_NAME).try_exists().unwrap_or(true);
        let file = Self {
            path: data_directory.join(FILE_NAME),
            counter_path,
            has_imported_key: has_imported_key.into(),
            state: Mutex::new(Err(String::new())),
        };
        let state = file.load_state().inspect_err(|error| tracing::warn!(%error, "the tickets are unavailable"));
        *file.state.lock() = state.map_err(|error| error.to_string());
        file
    }

    /// Records that the key may come from another device, until [`Self::confirm_upgrade`].
    pub fn record_key_import(counter_path: &Path) -> Result<()> {
        write_private_file(&counter_path.with_file_name(IMPORT_MARKER_NAME), &[])
    }

    /// Refuses all later changes, and lets another node use the tickets.
    pub fn close(&self) {
        if let Ok(state) = std::mem::replace(&mut *self.state.lock(), Err("the node is closed".to_owned()))
            && let Err(error) = flock(&state.lock_file, FlockOperation::Unlock)
        {
            tracing::warn!(%error, "failed to unlock the tickets");
        }
    }

    /// Returns why the tickets are unavailable, if they are.
    pub fn check_available(&self) -> huddle_engine::Result<()> {
        self.state.lock().as_ref().map(drop).map_err(|reason| EngineError::TicketsUnavailable(reason.clone()))
    }

    /// Makes the tickets from release 0.1 spendable. The user must know that the file is not a backup that precedes a
    /// payment, or else the device signs value over twice. That release had no state directory, so its key looks imported.
    pub fn confirm_upgrade(&self) -> Result<()> {
        self.update_tickets(&mut |tickets| tickets.iter_mut().for_each(|held| held.is_unconfirmed = false))?;
        let marker_path = self.counter_path.with_file_name(IMPORT_MARKER_NAME);
        if marker_path.exists() {
            std::fs::remove_file(&marker_path).with_path(&marker_path)?;
        }
        self.has_imported_key.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// Blocks the tickets that one of `revocations` names.
    pub fn block_tickets<'a>(&self, revocations: impl Iterator<Item = &'a TicketRevocation> + Clone) -> Result<()> {
        Ok(self.update_tickets(&mut |tickets| apply_revocations(tickets, revocations.clone()))?)
    }

    fn lock_counters(&self) -> Result<File> {
        let path = self.counter_path.with_extension("lock");
        let file = create_private_file(&path).with_path(&path)?;
        let result = flock(&file, FlockOperation::NonBlockingLockExclusive).map_err(|errno| match errno {
            Errno::WOULDBLOCK => {
                io::Error::other("another node with this key is running; stop it, and restart this one")
            }
            errno => errno.into(),
        });
        result.map(|()| file).with_path(&path)
    }

    fn load_state(&self) -> Result<State> {
        let mut state = State { lock_file: self.lock_counters()?, tickets: Vec::new(), counters: BTreeMap::new() };
        if let Err(error) = self.replicate_evidence() {
            tracing::warn!(%error, "failed to replicate the ticket evidence");
        }
        if let Some(bytes) = read_if_present(&self.counter_path)? {
            state.counters = decode_counters(&bytes).with_path(&self.counter_path)?;
        }
        let Some(bytes) = read_if_present(&self.path)? else { return Ok(state) };
        state.tickets = decode_tickets(&bytes).with_path(&self.path)?;
        // Version 1 had no counters.
        let is_migration = bytes.first() == Some(&1);
        for held in &mut state.tickets {
            match state.counters.get(&held.bearer.ticket.key) {
                Some(counter) => counter.apply_to_ticket(held),
                None => (held.is_unconfirmed, held.is_unverified) = (is_migration, !is_migration),
            }
        }
        block_replaced_tickets(&mut state.tickets);
        // Every change writes both files before it is used, so a full disk need not fail this.
        let result = self.write_counters(&mut state.counters, &state.tickets);
        if let Err(error) = result.and_then(|()| if is_migration { self.write_tickets(&state.tickets) } else { Ok(()) })
        {
            tracing::warn!(%error, "failed to convert the ticket files");
        }
        Ok(state)
    }

    /// Records the verified `tickets` in the `stored` counters and their file.
    fn write_counters(&self, stored: &mut BTreeMap<PublicKey, Counter>, tickets: &[HeldTicket]) -> Result<()> {
        let mut counters = stored.clone();
        for held in tickets.iter().filter(|held| !held.is_unverified) {
            counters.entry(held.bearer.ticket.key).or_default().record_ticket(held);
        }
        if counters != *stored {
            write_private_file(&self.counter_path, &encode_checked(COUNTER_VERSION, &Vec::from_iter(&counters)))?;
            *stored = counters;
        }
        Ok(())
    }

    fn write_tickets(&self, tickets: &[HeldTicket]) -> Result<()> {
        write_private_file(&self.path, &encode_checked(VERSION, tickets))
    }

    /// Replaces the tickets of `state`. The counters come first, so that no copy of the file is ahead of them.
    fn commit_tickets(&self, state: &mut State, tickets: Vec<HeldTicket>) -> Result<()> {
        self.write_counters(&mut state.counters, &tickets)?;
        if let Err(error) = self.write_tickets(&tickets) {
            // If this fails too, the engine takes an unsent draw back after the next start.
            return self.write_counters(&mut state.counters, &state.tickets).and(Err(error));
        }
        state.tickets = tickets;
        Ok(())
    }

    /// Returns the directories that hold evidence. The first outlasts a restore, and the second a move to another device.
    fn get_evidence_directories(&self) -> [PathBuf; 2] {
        [self.counter_path.with_file_name(""), self.path.with_file_name(EVIDENCE_DIRECTORY_NAME)]
    }

    /// Returns the text of each group's latest saved statement.
    pub fn list_evidence(&self) -> Result<BTreeMap<GroupId, String>> {
        let mut statements = BTreeMap::<GroupId, String>::new();
        for directory in self.get_evidence_directories().iter().filter(|directory| directory.exists()) {
            for entry in std::fs::read_dir(directory).with_path(directory)? {
                let path = entry.with_path(directory)?.path();
                if let Some(group) =
                    path.file_name().and_then(|name| name.to_str()?.strip_suffix(".json")?.parse().ok())
                {
                    let text = String::from_utf8_lossy(&std::fs::read(&path).with_path(&path)?).into_owned();
                    let is_older = |kept: &String| *kept != text && verify_log_length(kept) < verify_log_length(&text);
                    if statements.get(&group).is_none_or(is_older) {
                        statements.insert(group, text);
                    }
                }
            }
        }
        Ok(statements)
    }

    /// Makes `statement` the evidence of `group` in both directories.
    fn write_evidence(&self, group: &GroupId, statement: &str) -> Result<()> {
        for directory in self.get_evidence_directories() {
            std::fs::create_dir_all(&directory).with_path(&directory)?;
            write_private_file(&build_evidence_path(&directory, group), statement.as_bytes())?;
        }
        Ok(())
    }

    /// Rewrites the evidence whose two copies differ: after a restore, a move, or an upgrade from a release with one copy.
    fn replicate_evidence(&self) -> Result<()> {
        for (group, statement) in self.list_evidence()? {
            let read_copy = |directory: PathBuf| read_if_present(&build_evidence_path(&directory, &group));
            let [state_copy, data_copy] = self.get_evidence_directories().map(read_copy);
            if state_copy? != data_copy? {
                self.write_evidence(&group, &statement)?;
            }
        }
        Ok(())
    }
}

impl TicketStore for TicketFile {
    fn has_imported_key(&self) -> bool {
        self.has_imported_key.load(Ordering::Relaxed)
    }

    fn list_tickets(&self) -> Vec<HeldTicket> {
        self.state.lock().as_ref().map_or_else(|_| Vec::new(), |state| state.tickets.clone())
    }

    fn update_tickets(&self, update: &mut dyn FnMut(&mut Vec<HeldTicket>)) -> huddle_engine::Result<()> {
        let mut state = self.state.lock();
        let state = state.as_mut().map_err(|reason| EngineError::TicketsUnavailable(reason.clone()))?;
        let mut updated = state.tickets.clone();
        update(&mut updated);
        if updated == state.tickets {
            return Ok(());
        }
        for added in updated.iter_mut().skip(state.tickets.len()) {
            if let Some(counter) = state.counters.get(&added.bearer.ticket.key) {
                counter.apply_to_ticket(added);
            }
        }
        block_replaced_tickets(&mut updated);
        self.commit_tickets(state, updated).map_err(|error| EngineError::Storage(error.to_string()))
    }

    /// The write to the ticket file that follows syncs the new directory's entry.
    fn save_evidence(&self, group: &GroupId, statement: &str) -> huddle_engine::Result<()> {
        self.write_evidence(group, statement).map_err(|error| EngineError::Storage(error.to_string()))
    }
}

#[cfg(test)]
mod tests;
