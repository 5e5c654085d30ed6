//! Finds the links that the ledger has rejected, which only the log holds.
//!
//! Invariant: each member's rejected link below the searched length is a [known entry](super::known_entries), unless the
//! ledger has a link to the same group.

use huddle_ledger::Ledger;
use huddle_store::{Direction, Result as StoreResult, Store, Table};
use huddle_types::{LogRecord, Position};

use super::PendingPool;
use super::known_entries::PAGE_LENGTH;

/// It is written once per [`PAGE_LENGTH`] records and before a discard, with the known entries.
const SEARCHED_LENGTH: Table<(), Position> = Table::new("engine.link_search_length");

#[derive(Default)]
pub(crate) struct LinkSearch {
    searched_length: Position,
    saved_length: Position,
    /// Whether a search has found a link since [`Self::take_discovery`].
    has_discovery: bool,
}

impl LinkSearch {
    pub(super) fn load(store: &Store) -> StoreResult<Self> {
        let length = store.get_row(&SEARCHED_LENGTH, &())?.unwrap_or(0);
        Ok(Self { searched_length: length, saved_length: length, has_discovery: false })
    }

    /// Returns whether a search has found a link since the last call. This node may have room to sign it.
    pub(super) fn take_discovery(&mut self) -> bool {
        std::mem::take(&mut self.has_discovery)
    }

    /// Writes the searched length to `store` if it is due. It needs no commit of its own, because a restart searches again.
    pub(super) fn save_changes(&mut self, store: &mut Store) {
        if self.saved_length / PAGE_LENGTH < self.searched_length / PAGE_LENGTH {
            self.save_length(store);
        }
    }

    fn save_length(&mut self, store: &mut Store) {
        if self.saved_length != self.searched_length {
            self.saved_length = self.searched_length;
            store.put_row(&SEARCHED_LENGTH, &(), &self.searched_length);
        }
    }
}

impl PendingPool {
    /// Remembers the final `record` at `position` if it is a rejected link.
    pub fn check_for_rejected_link(&mut self, ledger: &Ledger, position: Position, record: &LogRecord) {
        record.as_entry().inspect(|entry| self.known_entries.add_rejected_link(ledger, entry));
        self.link_search.searched_length += Position::from(self.link_search.searched_length == position);
    }

    /// Searches the next page of the records that this node has not executed itself. Returns whether `store` had any.
    pub fn search_rejected_links(&mut self, ledger: &Ledger, store: &Store) -> StoreResult<bool> {
        let start = self.link_search.searched_length;
        if start >= store.get_log_length() || store.get_log_gaps().iter().any(|gap| gap.contains(&start)) {
            return Ok(false);
        }
        let page = store.read_log(start, Direction::Ascending, PAGE_LENGTH as usize)?;
        page.iter().for_each(|(position, record)| self.check_for_rejected_link(ledger, *position, record));
        self.link_search.has_discovery |= page
            .iter()
            .any(|(_, record)| record.as_entry().is_some_and(|entry| ledger.find_rejected_link(entry).is_some()));
        Ok(!page.is_empty())
    }

    /// Searches the held records and writes the result to `store`, without committing. Call it before they are discarded.
    pub fn finish_link_search(&mut self, ledger: &Ledger, store: &mut Store) -> StoreResult<()> {
        while self.search_rejected_links(ledger, store)? {}
        self.known_entries.save_changes(store);
        self.link_search.save_length(store);
        Ok(())
    }

    /// Returns whether `ledger` may have rejected a link that this node does not know, and that no member can sign again.
    pub fn may_lack_link(&self, ledger: &Ledger) -> bool {
        self.link_search.searched_length < ledger.log().length() && ledger.is_expense_book_full()
    }
}
