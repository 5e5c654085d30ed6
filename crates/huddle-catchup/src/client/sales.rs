//! Holds back a stall's verified checkpoint until this member has the sales index to which it commits.
//!
//! Pages come newest first, so the running hash verifies each on arrival. A fetch outlasts its checkpoint: the next one then
//! needs only the entries since, and a member that fetches faster than the stall sells always finishes.

use huddle_ledger::SalesIndex;
use huddle_link::Sender;
use huddle_link::blob::Symbol;
use huddle_types::{IndexEntry, IndexHead, Instant, PeerId};

use super::assembly::{Restored, is_above_ledger};
use super::query::QueryClient;
use crate::Context;
use crate::context::Shared;
use crate::wire::{Answer, MAX_SALES_PAGE_LENGTH, Offer, Query, Slot};

/// The verified entries that lead from `start` to the head of a checkpoint.
struct Fetch {
    start: IndexHead,
    /// Newest first.
    pages: Vec<Vec<IndexEntry>>,
    /// Whether no member has answered the query for the next page.
    is_unanswered: bool,
}

pub(crate) struct SalesClient {
    client: QueryClient,
    /// The newest checkpoint that lacks its index.
    awaited: Option<Restored>,
    fetch: Option<Fetch>,
    /// The result of the last complete fetch, unless its checkpoint has taken it.
    fetched: SalesIndex,
}

impl SalesClient {
    pub fn new() -> Self {
        Self { client: QueryClient::new(Slot::Sales), awaited: None, fetch: None, fetched: SalesIndex::default() }
    }

    /// Returns whether a checkpoint waits for its index. Asking for events meanwhile would only take airtime from that.
    pub fn is_fetching(&self) -> bool {
        self.awaited.is_some()
    }

    /// Returns whether [`Self::advance`] drops the checkpoint at `now`, because no member has answered the query for its index.
    pub fn is_exhausted(&self, now: Instant) -> bool {
        self.is_fetching() && self.client.is_exhausted(now)
    }

    pub fn set_checkpoint(&mut self, restored: Restored) {
        self.awaited = Some(restored);
    }

    /// Drops the checkpoint, and keeps the fetched entries.
    pub fn stop(&mut self, shared: &mut Shared) {
        self.awaited = None;
        self.client.clear_query(shared);
    }

    pub fn handle_offer(&mut self, context: &Context, shared: &mut Shared, sender: Sender, offer: &Offer) {
        self.client.exchange.handle_offer(context, shared, sender, offer);
    }

    /// Returns whether `symbol` completes an answer.
    pub fn handle_symbol(&mut self, context: &Context, shared: &mut Shared, peer: PeerId, symbol: &Symbol) -> bool {
        self.client.handle_symbol(context, shared, peer, symbol)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.client.exchange.poll_timeout()
    }

    /// Returns the checkpoint once its ledger has its index. Otherwise it sends the next query when that is due.
    pub fn advance(&mut self, context: &Context, shared: &mut Shared) -> Option<Restored> {
        loop {
            let (ledger, certified, _) = self.awaited.as_mut()?;
            let is_exhausted = self.client.is_exhausted(context.now);
            if is_exhausted || !is_above_ledger(context, &certified.certificate.checkpoint) {
                // A server that sends another checkpoint and still lacks the page follows another history.
                self.fetch.take_if(|fetch| is_exhausted && std::mem::replace(&mut fetch.is_unanswered, true));
                self.stop(shared);
                return None;
            }
            let Some(head) = ledger.get_missing_sales_head() else {
                self.client.clear_query(shared);
                (self.fetch, self.fetched) = Default::default();
                return self.awaited.take();
            };
            let own = context.ledger.map(|ledger| ledger.sales());
            let held = own.filter(|own| own.head().length > self.fetched.head().length).unwrap_or(&self.fetched);
            let fetch = self.fetch.get_or_insert(Fetch { start: head, pages: Vec::new(), is_unanswered: false });
            if held.has_prefix(&fetch.start) {
                let mut index = held.to_prefix(fetch.start.length);
                index.extend(std::mem::take(&mut fetch.pages).into_iter().rev().flatten());
                let is_refused = index.head() == head && ledger.attach_sales_index(index.clone()).is_err();
                (self.fetch, self.fetched) = (None, index);
                if is_refused {
                    tracing::warn!(height = ledger.height(), "refused a certified snapshot with a wrong sales total");
                    self.stop(shared);
                }
                continue;
            }
            // A held index of at least this length belongs to another history.
            let (held_length, end) = (held.head().length, fetch.start.length);
            let start = end.saturating_sub(MAX_SALES_PAGE_LENGTH).max(if held_length < end { held_length } else { 0 });
            self.client.set_query(context.now, shared, Some(Query::Sales(start..end)));
            let (source, answer) = self.client.poll_answer(context, shared)?;
            let is_accepted = match answer {
                Answer::Sales(previous, entries)
                    if previous.length == start
                        && entries.iter().fold(previous, IndexHead::append_entry) == fetch.start =>
                {
                    (fetch.start, fetch.is_unanswered) = (previous, false);
                    fetch.pages.push(entries);
                    true
                }
                _ => false,
            };
            self.client.finish_answer(context, shared, source, is_accepted);
        }
    }
}
