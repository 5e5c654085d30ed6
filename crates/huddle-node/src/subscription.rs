//! Resumable streams of final entries.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use huddle_engine::{EntryPage, EntryView, ErrorClass, PageQuery};

use crate::error::Result;
use crate::group::{FetchSchedule, Group};

/// Number of entries that a subscription reads, and buffers, at a time.
const PAGE_LIMIT: usize = 100;

/// Which entries a [`Subscription`] yields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feed {
    /// The entries that involve this node's account.
    History,
    /// Every entry of the group. After a catch-up this feed waits for the backfill.
    Log,
}

/// Final entries in log order, each exactly once.
///
/// It reads from the store, so a slow consumer loses nothing and uses no extra memory. To resume after a restart,
/// subscribe with the last processed position plus 1.
#[derive(Debug)]
pub struct Subscription {
    group: Group,
    feed: Feed,
    cursor: u64,
    fetch_schedule: FetchSchedule,
    buffered_entries: std::vec::IntoIter<EntryView>,
}

impl Subscription {
    pub(crate) fn new(group: Group, feed: Feed, cursor: u64) -> Self {
        Self { group, feed, cursor, fetch_schedule: FetchSchedule::default(), buffered_entries: Default::default() }
    }

    /// Waits for the next entry. Cancelling the future loses no entry.
    pub async fn next_entry(&mut self) -> Result<EntryView> {
        loop {
            if let Some(entry) = self.buffered_entries.next() {
                return Ok(entry);
            }
            let (all_changes, own_changes) = (self.group.watch_changes(), self.group.watch_own_changes());
            if let Some(group) = self.group.find_joined_stall() {
                self.group = group;
                continue;
            }
            // A purchase without an account may wait for the store to get other members' entries.
            let mut changes = if self.feed == Feed::Log || self.group.has_visit() { all_changes } else { own_changes };
            let retry_at = match self.read_page() {
                Ok(page) if !page.entries.is_empty() => {
                    self.cursor = page.next_cursor;
                    self.buffered_entries = page.entries.into_iter();
                    continue;
                }
                Ok(_) if self.feed == Feed::History => {
                    self.group.fetch_entries_before_visit(self.cursor, &mut self.fetch_schedule)
                }
                result => result.map(|_| None),
            };
            let retry_at = match retry_at {
                Err(error) if error.get_class() != ErrorClass::Retryable => return Err(error),
                result => result.unwrap_or(None),
            };
            let mut change = pin!(changes.changed());
            let mut retry = pin!(retry_at.map(|deadline| self.group.sleep_until(deadline)));
            poll_fn(|context| match change.as_mut().poll(context) {
                Poll::Ready(_) => Poll::Ready(()),
                Poll::Pending => retry.as_mut().as_pin_mut().map_or(Poll::Pending, |retry| retry.poll(context)),
            })
            .await;
        }
    }

    fn read_page(&self) -> Result<EntryPage> {
        let query = PageQuery { cursor: self.cursor, limit: PAGE_LIMIT, is_descending: false };
        match self.feed {
            Feed::History => self.group.read_history(query),
            Feed::Log => self.group.read(|engine, _| engine.read_log(query)),
        }
    }
}
