//! The device's prepaid tickets: their secrets in a file of the data directory, and their usage in the [`DeviceStore`].
//!
//! A purchase changes only the store, so a restored file signs no offset twice and loses no returned value. A ticket
//! without a record in the store came from another device, and is unverified.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use huddle_engine::{Error as EngineError, HeldTicket, TicketStore};
use huddle_types::{
    BearerTicket, BlockSegment, DirectVerifier, Genesis, GroupId, Hash, Item, PublicKey, TicketRevocation, codec,
};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::device_store::{DeviceStore, Durability, Row, StallEnd, Tables, TicketRecord};
use crate::directory::{read_if_present, write_private_file};
use crate::error::{PathContext, Result};
use crate::known_stalls::KnownStalls;
use crate::migration::{TicketMigration, decode_old_ticket_file};

pub(crate) const FILE_NAME: &str = "tickets";
const VERSION: u8 = 3;
pub(crate) const CORRUPTION_ADVICE: &str = "add the tickets again that only this device has used";

/// A ticket with its secret key, and the issuer's order to refuse the ticket that it replaces.
type Secret = (BearerTicket, Option<TicketRevocation>);

pub(crate) struct TicketFile {
    path: PathBuf,
    store: Arc<DeviceStore>,
    /// The error says why the tickets are unavailable.
    state: Mutex<Result<State, String>>,
}

struct State {
    tickets: Vec<HeldTicket>,
    /// Present until the store holds the usage, and no earlier release can use the tickets.
    migration: Option<TicketMigration>,
}

fn compute_checksum(items: &impl Serialize) -> Hash {
    Hash::compute("huddle/ticket-file", items)
}

/// A corrupt file is refused, because a lowered cursor would make the device sign a double draw.
pub(crate) fn decode_checked<T: Serialize + DeserializeOwned>(bytes: &[u8], advice: &str) -> io::Result<Vec<T>> {
    match codec::decode::<(u8, Vec<T>, Hash)>(bytes) {
        Ok((_, items, checksum)) if checksum == compute_checksum(&items) => Ok(items),
        _ => Err(io::Error::other(format!("the file is corrupt; move it away, restart the node, and {advice}"))),
    }
}

pub(crate) fn encode_checked<T: Serialize>(version: u8, items: &[T]) -> Vec<u8> {
    codec::encode(&(version, items, compute_checksum(&items)))
}

pub(crate) fn build_version_error(version: u8) -> io::Error {
    io::Error::other(format!("version {version} is not supported; run the release that wrote the file"))
}

fn list_secrets(tickets: &[HeldTicket]) -> Vec<Secret> {
    tickets.iter().map(|held| (held.bearer.clone(), held.revocation.clone())).collect()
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

impl TicketFile {
    /// Tickets that cannot be loaded are unavailable, and their files stay as they are. The device's groups still run.
    pub fn open(store: Arc<DeviceStore>, state_directory: &Path, data_directory: &Path) -> Self {
        let file = Self { path: data_directory.join(FILE_NAME), store, state: Mutex::new(Err(String::new())) };
        *file.state.lock() = (file.store.check_primary())
            .and_then(|()| file.load_state(state_directory).map_err(|error| error.to_string()))
            .inspect_err(|error| tracing::warn!(%error, "the tickets are unavailable"));
        file
    }

    /// Refuses all later changes.
    pub fn close(&self) {
        *self.state.lock() = Err(crate::device::CLOSED_REASON.to_owned());
    }

    /// Returns why the tickets are unavailable, if they are.
    pub fn check_available(&self) -> huddle_engine::Result<()> {
        self.state.lock().as_ref().map(drop).map_err(|reason| EngineError::TicketsUnavailable(reason.clone()))
    }

    /// Makes the tickets from release 0.1 spendable. The user must know that the file is not a backup that precedes a
    /// payment, or else the device signs value over twice.
    pub fn confirm_upgrade(&self) -> Result<()> {
        Ok(self.update_tickets(&mut |tickets| tickets.iter_mut().for_each(|held| held.is_unconfirmed = false))?)
    }

    /// Blocks the tickets that one of `revocations` names.
    pub fn block_tickets<'a>(&self, revocations: impl Iterator<Item = &'a TicketRevocation> + Clone) -> Result<()> {
        Ok(self.update_tickets(&mut |tickets| apply_revocations(tickets, revocations.clone()))?)
    }

    /// Commits the rows that `plan` returns together with its changes to the tickets' usage, and returns those rows.
    pub fn commit_with_usage(&self, plan: impl FnOnce(&Tables, &mut Vec<HeldTicket>) -> Vec<Row>) -> Result<Vec<Row>> {
        let mut state = self.state.lock();
        let state = state.as_mut().map_err(|reason| EngineError::TicketsUnavailable(reason.clone()))?;
        let mut tickets = state.tickets.clone();
        let rows = plan(&self.store.lock_tables(), &mut tickets);
        if !rows.is_empty() {
            self.commit_tickets(state, tickets, &rows)?;
        }
        Ok(rows)
    }

    fn load_state(&self, state_directory: &Path) -> Result<State> {
        let bytes = read_if_present(&self.path)?;
        let is_old_file = bytes.as_ref().is_some_and(|bytes| bytes.first() != Some(&VERSION));
        let convert_secret =
            |(bearer, revocation)| HeldTicket { revocation, is_unverified: true, ..HeldTicket::new(bearer) };
        let mut tickets = match bytes {
            Some(bytes) if is_old_file => decode_old_ticket_file(&bytes).with_path(&self.path)?,
            Some(bytes) => {
                let secrets: Vec<Secret> = decode_checked(&bytes, CORRUPTION_ADVICE).with_path(&self.path)?;
                secrets.into_iter().map(convert_secret).collect()
            }
            None => Vec::new(),
        };
        let mut records = self.store.lock_tables().get_ticket_records().clone();
        let migration = TicketMigration::prepare(state_directory, is_old_file.then_some(&tickets), &mut records)?;
        for held in &mut tickets {
            records.get(&held.bearer.ticket.key).into_iter().for_each(|record| record.apply_to_ticket(held));
        }
        block_replaced_tickets(&mut tickets);
        let mut state = State { tickets, migration };
        // Each change retries this first, so a full disk need not fail the start. A device without tickets writes nothing.
        if !(records.is_empty() && state.tickets.is_empty())
            && let Err(error) = self.finish_migration(&mut state)
        {
            tracing::warn!(%error, "failed to convert the ticket files");
        }
        Ok(state)
    }

    fn finish_migration(&self, state: &mut State) -> Result<()> {
        if let Some(migration) = &state.migration {
            migration.commit_records(&self.store)?;
            self.write_secrets(&state.tickets)?;
            state.migration = None;
        }
        Ok(())
    }

    fn write_secrets(&self, tickets: &[HeldTicket]) -> Result<()> {
        write_private_file(&self.path, &encode_checked(VERSION, &list_secrets(tickets)))
    }

    /// Replaces the tickets of `state`, in one transaction with `other_rows`. A new ticket's record precedes its secret, or
    /// a crash would leave it unverified.
    fn commit_tickets(&self, state: &mut State, mut tickets: Vec<HeldTicket>, other_rows: &[Row]) -> Result<()> {
        self.finish_migration(state)?;
        let tables = self.store.lock_tables();
        let get_record = |held: &HeldTicket| tables.get_ticket_records().get(&held.bearer.ticket.key);
        for added in tickets.iter_mut().skip(state.tickets.len()) {
            get_record(added).into_iter().for_each(|record| record.apply_to_ticket(added));
        }
        block_replaced_tickets(&mut tickets);
        let build_changed_row = |held: &HeldTicket| {
            let record = TicketRecord::from_ticket(held, get_record(held));
            (get_record(held) != Some(&record)).then_some(Row::Ticket(held.bearer.ticket.key, record))
        };
        let rows = Vec::from_iter(tickets.iter().filter_map(build_changed_row).chain(other_rows.iter().cloned()));
        drop(tables);
        self.store.commit_rows(&rows)?;
        if list_secrets(&tickets) != list_secrets(&state.tickets) {
            self.write_secrets(&tickets)?;
        }
        state.tickets = tickets;
        Ok(())
    }
}

impl TicketStore for TicketFile {
    fn is_key_imported(&self) -> bool {
        self.store.lock_tables().is_key_imported()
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
        self.commit_tickets(state, updated, &[]).map_err(|error| EngineError::Storage(error.to_string()))
    }

    fn has_block_list(&self, issuer: &PublicKey) -> bool {
        self.store.lock_tables().blocks.has_segments(issuer)
    }

    fn has_blocks(&self, issuer: &PublicKey) -> bool {
        self.store.lock_tables().has_blocks(issuer)
    }

    fn list_blocks(&self, issuer: &PublicKey, key: &PublicKey) -> Vec<Item> {
        let (tables, keys) = (self.store.lock_tables(), (*issuer, *key));
        let revocations = tables.get_revocations().get(&keys).cloned().into_iter();
        let revocations = revocations.chain(tables.blocks.list_candidates(issuer, key)).map(Box::new);
        let proof = tables.get_double_draw_proofs().get(&keys).cloned().map(Box::new);
        revocations.map(Item::RevokeTicket).chain(proof.map(Item::BlockTicket)).collect()
    }

    fn is_blocked_by_other_stall(&self, issuer: &PublicKey, key: &PublicKey) -> bool {
        self.store.lock_tables().blocks.has_fingerprint(issuer, key)
    }

    fn list_block_segment_ids(&self, issuer: &PublicKey) -> BTreeSet<Hash> {
        self.store.lock_tables().blocks.list_segment_ids(issuer)
    }

    fn read_block_segment(&self, id: &Hash) -> Option<Vec<u8>> {
        self.store.lock_tables().blocks.find_segment(id).map(codec::encode)
    }

    fn save_block_segment(&self, segment: &BlockSegment) -> huddle_engine::Result<()> {
        let result = self.store.commit_new_rows([Row::BlockSegment(Box::new(segment.clone()))], Durability::Synced);
        result.map_err(|error| EngineError::Storage(error.to_string()))
    }

    fn list_known_stalls(&self, vendor: &PublicKey) -> Vec<Genesis> {
        KnownStalls::read(&self.store, *vendor).list_genesis_records()
    }

    fn record_stall_end(&self, group: &GroupId, is_dissolved: bool) {
        let end = if is_dissolved { StallEnd::Dissolved } else { StallEnd::Left };
        let is_new = self.store.lock_tables().get_stall_end(*group) < Some(end);
        // The stall's store holds the end too, and a deletion fails while the row is not durable.
        if is_new && let Err(error) = self.store.merge_rows([Row::StallEnd(*group, end)], Durability::Synced) {
            tracing::warn!(%error, %group, "failed to record the end of a stall");
        }
    }

    fn save_evidence(&self, group: &GroupId, statement: &str) -> huddle_engine::Result<()> {
        let result = self.store.commit_rows(&[Row::Evidence(*group, statement.to_owned())]);
        result.map_err(|error| EngineError::Storage(error.to_string()))
    }
}

#[cfg(test)]
pub(crate) mod tests;
