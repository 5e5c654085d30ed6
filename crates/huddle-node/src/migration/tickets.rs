//! The tickets' usage, which earlier releases kept in the ticket file and, from 0.2 on, in a counter file.
//!
//! An earlier release may run again after an interrupted migration. So its files prevail while they exist, and this
//! release signs nothing before it has replaced both with versions that earlier releases refuse.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use huddle_engine::{HeldTicket, TicketUsage};
use huddle_types::{Amount, BearerTicket, GroupId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::device_store::{DeviceStore, Row, TICKET_REPLACEMENT_ADVICE, TicketRecord};
use crate::directory::{read_if_present, write_private_file};
use crate::error::{PathContext, Result};
use crate::ticket_file::{CORRUPTION_ADVICE, build_version_error, decode_checked};

pub(super) const COUNTER_FILE_NAME: &str = "tickets.counter";
/// The first byte is a version that no earlier release reads.
const COUNTER_TOMBSTONE: &[u8] = b"\x04This file keeps releases before 0.5.0 from spending this key's tickets.\n";

/// A ticket in a file of version 1: the group and start of its last signed range, and the end of that range.
pub(super) type TicketV1 = (BearerTicket, Option<(GroupId, Amount)>, Amount);

/// One ticket's entry in the counter file.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Counter {
    pub max_signed_end: Amount,
    /// `None` in a file of version 2.
    pub usage: Option<TicketUsage>,
    pub is_unconfirmed: bool,
    pub is_blocked: bool,
}

/// Decodes a ticket file of version 1 or 2. Each ticket's flags are those that apply if it has no counter.
pub(crate) fn decode_old_ticket_file(bytes: &[u8]) -> io::Result<Vec<HeldTicket>> {
    let convert_v1 = |(bearer, last_range, signed_end): TicketV1| {
        let mut held = HeldTicket { is_unconfirmed: true, ..HeldTicket::new(bearer) };
        last_range.into_iter().for_each(|(group, start)| held.record_range(group, start..signed_end));
        held
    };
    let convert_v2 = |held| HeldTicket { is_unverified: true, ..held };
    match bytes.first() {
        Some(1) => Ok(decode_checked(bytes, TICKET_REPLACEMENT_ADVICE)?.into_iter().map(convert_v1).collect()),
        Some(2) | None => Ok(decode_checked(bytes, CORRUPTION_ADVICE)?.into_iter().map(convert_v2).collect()),
        Some(&version) => Err(build_version_error(version)),
    }
}

fn decode_counters(bytes: &[u8]) -> io::Result<Vec<(PublicKey, Counter)>> {
    let convert_v2 = |(key, max_signed_end)| (key, Counter { max_signed_end, ..Counter::default() });
    match bytes.first() {
        Some(2) => Ok(decode_checked(bytes, TICKET_REPLACEMENT_ADVICE)?.into_iter().map(convert_v2).collect()),
        Some(3) | None => decode_checked(bytes, TICKET_REPLACEMENT_ADVICE),
        Some(&version) => Err(build_version_error(version)),
    }
}

/// Converts `counter`. One of version 2 only advances the usage of `old_ticket`.
fn convert_counter(counter: Counter, old_ticket: Option<&HeldTicket>) -> TicketRecord {
    let Counter { max_signed_end, usage, is_unconfirmed, is_blocked } = counter;
    let usage = usage.unwrap_or_else(|| {
        let mut usage = old_ticket.map(|held| held.usage.clone()).unwrap_or_default();
        usage.advance_signed_end(max_signed_end);
        usage
    });
    TicketRecord { max_signed_end, usage, is_unverified: false, is_unconfirmed, is_blocked }
}

/// The writes that must precede any change to the tickets.
pub(crate) struct TicketMigration {
    counter_path: PathBuf,
    rows: Vec<Row>,
}

impl TicketMigration {
    /// Updates the store's `records` from the counter file in `state_directory` and from the `old_tickets` of a ticket
    /// file of version 1 or 2. Returns `None` if nothing is left to migrate. It writes nothing.
    pub fn prepare(
        state_directory: &Path,
        old_tickets: Option<&[HeldTicket]>,
        records: &mut BTreeMap<PublicKey, TicketRecord>,
    ) -> Result<Option<Self>> {
        let counter_path = state_directory.join(COUNTER_FILE_NAME);
        let counters = match read_if_present(&counter_path)? {
            Some(bytes) if bytes.first() != COUNTER_TOMBSTONE.first() => {
                decode_counters(&bytes).with_path(&counter_path)?
            }
            Some(_) if old_tickets.is_none() => return Ok(None),
            _ => Vec::new(),
        };
        let old_tickets =
            BTreeMap::from_iter(old_tickets.into_iter().flatten().map(|held| (held.bearer.ticket.key, held)));
        for (key, counter) in counters {
            let mut record = convert_counter(counter, old_tickets.get(&key).copied());
            records.get(&key).into_iter().for_each(|stored| record.adopt_newer_usage(stored));
            records.insert(key, record);
        }
        for (key, held) in old_tickets {
            let record = TicketRecord::from_ticket(held, None);
            records.entry(key).and_modify(|stored| stored.adopt_newer_usage(&record)).or_insert(record);
        }
        let rows = records.iter().map(|(&key, record)| Row::Ticket(key, record.clone())).collect();
        Ok(Some(Self { counter_path, rows }))
    }

    /// Commits the records, and then makes the counter file unusable. The caller must then rewrite the ticket file.
    pub fn commit_records(&self, store: &DeviceStore) -> Result<()> {
        store.commit_rows(&self.rows)?;
        write_private_file(&self.counter_path, COUNTER_TOMBSTONE)
    }
}
