//! The durable headers of other voters' events, against which a fork is proven after a partition.
//!
//! All headers of a large group would exceed the disk quota. The sides of a fork that no member has seen together start
//! about when some voter lost contact, so the headers from around those times outlive the others.

use std::collections::{BTreeMap, VecDeque};

use huddle_store::{Direction, Result, Store, Table};
use huddle_types::{EventId, Frontier, PublicKey, SignedHeader, VoterId};
use serde::{Deserialize, Serialize};

/// By [`Batch::serial`].
const BATCHES: Table<u64, Batch> = Table::new("engine.header_batches");
const HEADERS_PER_VOTER: usize = 32;
const MAX_BATCH_LENGTH: usize = 1024;
/// An earlier batch is kept only if it is pinned.
const RECENT_BATCH_COUNT: u64 = 8;
const MAX_BATCH_COUNT: usize = 24;
/// This many batches are pinned on each side of a loss of contact.
const PIN_RADIUS: u64 = 2;

#[derive(Default, Serialize, Deserialize)]
struct Batch {
    serial: u64,
    /// The batches from this one up to this serial, exclusive, are pinned.
    pin_end: u64,
    keys: BTreeMap<VoterId, PublicKey>,
    /// Sorted by id.
    headers: Vec<SignedHeader>,
    #[serde(skip)]
    is_dirty: bool,
}

/// Batches of headers in the order of their arrival.
#[derive(Default)]
pub(super) struct HeaderHistory {
    batches: VecDeque<Batch>,
    /// No header of a voter in `batches` is above its sequence here.
    last_sequences: Frontier,
}

fn raise_sequence(last_sequences: &mut Frontier, id: EventId) {
    let last_sequence = last_sequences.entry(id.voter).or_default();
    *last_sequence = id.sequence.max(*last_sequence);
}

impl HeaderHistory {
    pub fn load(store: &Store) -> Result<Self> {
        let rows = store.read_rows(&BATCHES, .., Direction::Ascending, usize::MAX)?;
        let mut history = Self { batches: rows.into_iter().map(|(_, batch)| batch).collect(), ..Self::default() };
        for signed in history.batches.iter().flat_map(|batch| &batch.headers) {
            raise_sequence(&mut history.last_sequences, signed.header.id);
        }
        Ok(history)
    }

    pub fn save_changes(&mut self, store: &mut Store) {
        let next_serial = self.get_next_serial();
        let mut excess_count = self.batches.iter().filter(|batch| batch.is_retained(next_serial)).count();
        excess_count = excess_count.saturating_sub(MAX_BATCH_COUNT);
        for mut batch in std::mem::take(&mut self.batches) {
            let is_retained = batch.is_retained(next_serial);
            if !is_retained || excess_count > 0 {
                excess_count -= usize::from(is_retained);
                store.delete_row(&BATCHES, &batch.serial);
                continue;
            }
            if std::mem::take(&mut batch.is_dirty) {
                store.put_row(&BATCHES, &batch.serial, &batch);
            }
            self.batches.push_back(batch);
        }
        self.last_sequences.retain(|voter, _| self.batches.iter().any(|batch| batch.keys.contains_key(voter)));
    }

    pub fn delete_batches(&mut self, store: &mut Store) {
        self.batches.drain(..).for_each(|batch| store.delete_row(&BATCHES, &batch.serial));
    }

    /// Returns the header with `id`, and its voter's key. For a new event this searches no batch.
    pub fn find_header(&self, id: EventId) -> Option<(SignedHeader, PublicKey)> {
        self.last_sequences.get(&id.voter).filter(|&&last_sequence| id.sequence <= last_sequence)?;
        self.find_last_header(id).filter(|(held, _)| held.header.id == id)
    }

    /// Returns the last header of `id.voter` up to `id.sequence`, and that voter's key.
    pub fn find_last_header(&self, id: EventId) -> Option<(SignedHeader, PublicKey)> {
        let candidates = self.batches.iter().filter_map(|batch| {
            let end = batch.headers.partition_point(|signed| signed.header.id <= id);
            Some((batch.headers[..end].last().filter(|signed| signed.header.id.voter == id.voter)?, batch))
        });
        candidates.max_by_key(|(signed, _)| signed.header.id).map(|(signed, batch)| (*signed, batch.keys[&id.voter]))
    }

    /// Adds a verified header whose id is new. `voter_count` is the size of the roster.
    pub fn insert_header(&mut self, signed: SignedHeader, key: PublicKey, voter_count: usize) {
        let max_length = MAX_BATCH_LENGTH.min(HEADERS_PER_VOTER * voter_count);
        if self.batches.back().is_none_or(|last| last.headers.len() >= max_length) {
            self.start_batch();
        }
        let batch = self.batches.back_mut().expect("a batch was started");
        let index = batch.headers.partition_point(|other| other.header.id < signed.header.id);
        batch.headers.insert(index, signed);
        batch.keys.insert(signed.header.id.voter, key);
        batch.is_dirty = true;
        raise_sequence(&mut self.last_sequences, signed.header.id);
    }

    /// Pins the last headers, because this node has lost contact since.
    pub fn pin_latest_batches(&mut self) {
        self.pin_batches_around(self.get_next_serial());
    }

    fn start_batch(&mut self) {
        let mut latest = self.batches.iter().rev();
        if let Some((last, previous)) = latest.next().zip(latest.next())
            && previous.keys.keys().any(|voter| !last.keys.contains_key(voter))
        {
            self.pin_batches_around(last.serial);
        }
        let pin_end = self.batches.back().map_or(0, |last| last.pin_end);
        self.batches.push_back(Batch { serial: self.get_next_serial(), pin_end, ..Batch::default() });
    }

    /// Pins the batches on both sides of the start of batch `serial`.
    fn pin_batches_around(&mut self, serial: u64) {
        for batch in self.batches.iter_mut().filter(|batch| batch.serial + PIN_RADIUS >= serial) {
            (batch.pin_end, batch.is_dirty) = (batch.pin_end.max(serial + PIN_RADIUS), true);
        }
    }

    fn get_next_serial(&self) -> u64 {
        self.batches.back().map_or(0, |last| last.serial + 1)
    }
}

impl Batch {
    fn is_retained(&self, next_serial: u64) -> bool {
        self.serial < self.pin_end || self.serial + RECENT_BATCH_COUNT >= next_serial
    }
}
