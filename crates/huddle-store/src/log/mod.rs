//! The log: its stored chunks, its tail in memory, and its gaps.
//!
//! The stored part ends at the latest certified checkpoint. The tail after it is not written, because replaying the
//! journal produces it again. Inside a gap, the store may hold single records and Merkle nodes.

mod chunk;
mod discard;
mod history;
mod packing;
mod page;
mod read;
mod slice;
mod tree;

use std::collections::BTreeMap;
use std::ops::Range;

use huddle_ledger::{Ledger, merkle};
use huddle_types::{
    AccountId, ArchivedAccount, DoubleDrawProof, LogRecord, Position, PublicKey, RecordBody, TicketRevocation,
};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use self::chunk::{CHUNK_LENGTH, Chunk};
pub use self::history::HistoryPage;
pub use self::page::LogPageQuery;
pub use self::slice::{LogSlice, RewrittenPrefix, SliceQuery};
use self::tree::Node;
use crate::database::Database;
use crate::{Direction, Result, Store, StoreError, Table};

const STATE: Table<(), State> = Table::new("store.log_state");
const CHUNKS: Table<u64, Chunk> = Table::new("store.log_chunks");
/// For each stored chunk with records that involve the own account, their number.
const OWN_COUNTS: Table<u64, u64> = Table::new("store.log_own_counts");
/// The content of each account's latest [`RecordBody::Archived`].
const ARCHIVE: Table<u32, ArchivedAccount> = Table::new("store.archived_accounts");
/// The content of each [`RecordBody::TicketBlocked`], by ticket key.
const DOUBLE_DRAW_PROOFS: Table<PublicKey, DoubleDrawProof> = Table::new("store.double_draw_proofs");
/// The content of each [`RecordBody::TicketRevoked`], by ticket key.
const REVOCATIONS: Table<PublicKey, TicketRevocation> = Table::new("store.revocations");

#[derive(Debug, Default, Serialize, Deserialize)]
struct State {
    stored_length: u64,
    /// In increasing order.
    gaps: Vec<Range<Position>>,
    own_account: Option<AccountId>,
    /// The number of stored records that involve `own_account`.
    own_count: u64,
    /// The ledger's count of such records below `stored_length`. It is unknown while the account is archived and its
    /// archived state is missing.
    expected_own_count: Option<u64>,
    /// The first position at which an own record may be missing.
    history_gap_start: Option<Position>,
    are_foreign_records_discarded: bool,
}

/// Removes the positions of `removed`, which must not be reversed, from `ranges`.
pub fn subtract_range(ranges: &mut Vec<Range<Position>>, removed: &Range<Position>) {
    let split_range =
        |range: &Range<Position>| [range.start..range.end.min(removed.start), range.start.max(removed.end)..range.end];
    *ranges = ranges.iter().flat_map(split_range).filter(|range| !range.is_empty()).collect();
}

pub(crate) struct Log {
    state: State,
    /// The records from `state.stored_length` on.
    tail: Vec<LogRecord>,
    rewritten_prefix: Option<RewrittenPrefix>,
}

impl Log {
    pub fn load(database: &Database) -> Result<Self> {
        Ok(Self { state: database.get_row(&STATE, &())?.unwrap_or_default(), tail: Vec::new(), rewritten_prefix: None })
    }

    fn is_own_record(&self, record: &LogRecord) -> bool {
        self.state.own_account.is_some_and(|account| record.get_involved_accounts().contains(&account))
    }
}

impl Store {
    /// Appends the `records` that `ledger` just produced.
    pub fn append_records(&mut self, ledger: &Ledger, records: &[LogRecord]) -> Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let (expected, actual) = (self.get_log_length() + records.len() as u64, ledger.log().length());
        if expected != actual {
            return Err(StoreError::Corrupt(format!("the log has length {expected}, but the ledger's has {actual}")));
        }
        self.resolve_own_account(ledger)?;
        self.log.tail.extend_from_slice(records);
        records.iter().try_for_each(|record| self.index_record(record))?;
        self.derive_expected_own_count(ledger)
    }

    /// Sets the count that a checkpoint left unknown because the own account was archived, once `ledger` has revived it.
    pub(crate) fn derive_expected_own_count(&mut self, ledger: &Ledger) -> Result<()> {
        if self.log.state.expected_own_count.is_none()
            && let Some(total_count) = self.count_own_records(ledger)?
        {
            let tail_count = self.log.tail.iter().filter(|record| self.log.is_own_record(record)).count() as u64;
            self.log.state.expected_own_count = Some(total_count.saturating_sub(tail_count));
            self.save_log_state();
        }
        Ok(())
    }

    fn resolve_own_account(&mut self, ledger: &Ledger) -> Result<()> {
        if self.log.state.own_account.is_none() {
            self.log.state.own_account = ledger.find_account_id(&self.get_owner()?.key);
        }
        Ok(())
    }

    /// Returns how many records of `ledger`'s log involve the own account, if that is known.
    pub(crate) fn count_own_records(&self, ledger: &Ledger) -> Result<Option<u64>> {
        let Some(id) = self.log.state.own_account else { return Ok(Some(0)) };
        Ok(match ledger.get_account(id) {
            Some(account) => Some(account.record_count),
            None => self.find_revival_proof(ledger, id)?.map(|archived| archived.account.record_count),
        })
    }

    /// Moves the tail below `length` to the stored part, in which `expected_own_count` records involve the own account.
    pub(crate) fn flush_log(&mut self, length: u64, expected_own_count: Option<u64>) -> Result<()> {
        let start = self.log.state.stored_length;
        let mut builder = self.resume_tree(start)?.ok_or_else(tree::create_missing_node_error)?;
        let records: Vec<_> = (start..).zip(self.log.tail.drain(..(length - start) as usize)).collect();
        records.iter().for_each(|(position, record)| builder.append_record(*position, record));
        self.save_records(records)?;
        self.save_nodes(builder.into_new_nodes());
        self.log.state.stored_length = length;
        self.log.state.expected_own_count = expected_own_count;
        self.save_log_state();
        Ok(())
    }

    /// Stores the tail, and extends the log with a gap up to the length of `ledger`'s log.
    pub(crate) fn skip_log(&mut self, ledger: &Ledger) -> Result<()> {
        let gap = self.get_log_length()..ledger.log().length();
        if gap.start > gap.end {
            return Err(StoreError::Corrupt(format!("the log of length {} exceeds the checkpoint's", gap.start)));
        }
        self.flush_log(gap.start, None)?;
        self.resolve_own_account(ledger)?;
        let peaks = merkle::get_peak_coordinates(gap.end).map(|(level, index)| Node { level, index });
        self.save_nodes(peaks.zip(ledger.log().peaks().iter().copied()));
        self.log.state.stored_length = gap.end;
        if !gap.is_empty() {
            self.log.state.history_gap_start.get_or_insert(gap.start);
            self.log.state.gaps.push(gap);
        }
        Ok(())
    }

    /// Saves verified `records` that lie in gaps, and removes `filled` from the gaps.
    fn fill_gaps(&mut self, records: Vec<(Position, LogRecord)>, filled: Range<Position>) -> Result<()> {
        records.iter().try_for_each(|(_, record)| self.index_record(record))?;
        self.save_records(records)?;
        subtract_range(&mut self.log.state.gaps, &filled);
        self.save_log_state();
        Ok(())
    }

    /// Adds `records`, which are verified and in order, to the stored chunks.
    fn save_records(&mut self, records: Vec<(Position, LogRecord)>) -> Result<()> {
        for (index, new_records) in &records.into_iter().chunk_by(|(position, _)| position / CHUNK_LENGTH) {
            let Chunk(held) = self.database.get_row(&CHUNKS, &index)?.unwrap_or_default();
            let merged = held.into_iter().merge_join_by(new_records, |left, right| left.0.cmp(&right.0));
            let chunk = Chunk(merged.map(|pair| pair.into_left()).collect());
            self.database.put_row(&CHUNKS, &index, &chunk);
            let own_count = chunk.0.iter().filter(|(_, record)| self.log.is_own_record(record)).count() as u64;
            if own_count > 0 {
                self.log.state.own_count += own_count - self.database.get_row(&OWN_COUNTS, &index)?.unwrap_or(0);
                self.database.put_row(&OWN_COUNTS, &index, &own_count);
            }
        }
        Ok(())
    }

    fn save_log_state(&mut self) {
        let state = &mut self.log.state;
        let is_complete = state.expected_own_count == Some(state.own_count);
        state.history_gap_start = (state.history_gap_start.filter(|_| !is_complete))
            .and_then(|start| state.gaps.iter().find(|gap| gap.end > start).map(|gap| gap.start));
        self.database.put_row(&STATE, &(), state);
    }

    /// Saves the proof or revocation in `body`, if it blocks a ticket. The caller must have verified it.
    pub fn insert_ticket_block(&mut self, body: &RecordBody) {
        if let RecordBody::TicketBlocked(proof) = body {
            self.database.put_row(&DOUBLE_DRAW_PROOFS, &proof.ticket.key, proof);
        }
        if let RecordBody::TicketRevoked(revocation) = body {
            self.database.put_row(&REVOCATIONS, &revocation.key, revocation);
        }
    }

    /// Returns the body of each record that has blocked a ticket, by ticket key.
    pub fn list_ticket_blocks(&self) -> Result<BTreeMap<PublicKey, RecordBody>> {
        let (proofs, revocations) = (self.list_double_draw_proofs()?.into_iter(), self.list_revocations()?.into_iter());
        let revoked = revocations.map(|revocation| (revocation.key, RecordBody::TicketRevoked(revocation.into())));
        Ok(proofs.map(|proof| (proof.ticket.key, RecordBody::TicketBlocked(proof.into()))).chain(revoked).collect())
    }

    fn index_record(&mut self, record: &LogRecord) -> Result<()> {
        self.insert_ticket_block(&record.body);
        let RecordBody::Archived(archived) = &record.body else { return Ok(()) };
        let account = &archived.account;
        if self.get_archived_account(account.id)?.is_none_or(|held| held.account.record_count < account.record_count) {
            self.database.put_row(&ARCHIVE, &account.id.0, archived);
        }
        Ok(())
    }

    /// Returns the state of account `id` when it was last archived, as far as this node knows.
    pub fn get_archived_account(&self, id: AccountId) -> Result<Option<ArchivedAccount>> {
        self.database.get_row(&ARCHIVE, &id.0)
    }

    /// Returns [`Self::get_archived_account`] of every account for which there is one, by increasing id.
    pub fn list_archived_accounts(&self) -> Result<Vec<ArchivedAccount>> {
        Ok(self.read_rows(&ARCHIVE, .., Direction::Ascending, usize::MAX)?.into_iter().map(|row| row.1).collect())
    }

    /// Returns the proof in each [`RecordBody::TicketBlocked`] that this node has held.
    pub fn list_double_draw_proofs(&self) -> Result<Vec<DoubleDrawProof>> {
        Ok(self
            .read_rows(&DOUBLE_DRAW_PROOFS, .., Direction::Ascending, usize::MAX)?
            .into_iter()
            .map(|row| row.1)
            .collect())
    }

    /// Returns the order in each [`RecordBody::TicketRevoked`] that this node has held.
    pub fn list_revocations(&self) -> Result<Vec<TicketRevocation>> {
        Ok(self.read_rows(&REVOCATIONS, .., Direction::Ascending, usize::MAX)?.into_iter().map(|row| row.1).collect())
    }

    /// Returns what revives account `id` in `ledger`, if the account is archived there and this node holds its state.
    pub fn find_revival_proof(&self, ledger: &Ledger, id: AccountId) -> Result<Option<ArchivedAccount>> {
        Ok(self.get_archived_account(id)?.filter(|archived| ledger.is_archived_state(archived)))
    }

    /// Saves `archived`, which came from a peer, and returns true if it is the present state of an account of `ledger`.
    pub fn insert_revival_proof(&mut self, ledger: &Ledger, archived: &ArchivedAccount) -> bool {
        if !ledger.is_archived_state(archived) {
            return false;
        }
        self.database.put_row(&ARCHIVE, &archived.account.id.0, archived);
        if self.log.state.own_account == Some(archived.account.id) {
            self.log.state.expected_own_count.get_or_insert(archived.account.record_count);
            self.save_log_state();
        }
        true
    }
}
