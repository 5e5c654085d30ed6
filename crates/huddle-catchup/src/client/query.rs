//! Repeats one query until a neighbor gives an answer that the caller accepts.

use huddle_link::blob::Symbol;
use huddle_types::{Instant, PeerId};

use super::exchange::{Exchange, Source};
use crate::Context;
use crate::context::Shared;
use crate::wire::{Answer, Digest, Piece, Query, Slot, Subject};

/// After this many requests in a row without an answer, no neighbor presumably has one.
pub(super) const MAX_UNANSWERED_COUNT: u32 = 5;
/// Only the last of those selects every rank. The highest tier delays its offer by 3.5 round trips, so the client waits this many.
const LAST_OFFER_ROUND_TRIPS: u32 = 6;

pub(super) struct QueryClient {
    pub exchange: Exchange,
    query: Option<Query>,
    answer: Option<(Source, Answer)>,
}

impl QueryClient {
    pub fn new(slot: Slot) -> Self {
        Self { exchange: Exchange::new(slot), query: None, answer: None }
    }

    pub fn get_query(&self) -> Option<&Query> {
        self.query.as_ref()
    }

    /// Replaces the query, unless it is equal.
    pub fn set_query(&mut self, now: Instant, shared: &mut Shared, query: Option<Query>) {
        if self.query != query {
            match &query {
                Some(query) => self.exchange.start(now, &Subject::Query(query.clone())),
                None => self.exchange.stop(shared),
            }
            (self.query, self.answer) = (query, None);
        }
    }

    /// Withdraws the query, if there is one.
    pub fn clear_query(&mut self, shared: &mut Shared) {
        self.set_query(Instant::default(), shared, None);
    }

    /// Returns whether `symbol` completes an answer.
    pub fn handle_symbol(&mut self, context: &Context, shared: &mut Shared, peer: PeerId, symbol: &Symbol) -> bool {
        if let Some((_, piece, source)) = self.exchange.handle_symbol(context, shared, peer, symbol).pop() {
            match piece {
                Piece::Answer(digest, answer) if Some(digest) == self.query.as_ref().map(Digest::compute) => {
                    self.answer = Some((source, answer));
                }
                _ => self.finish_answer(context, shared, source, false),
            }
        }
        self.answer.is_some()
    }

    /// Returns an answer if there is one, after which the caller calls [`Self::finish_answer`]. Otherwise sends the
    /// query when it is due.
    pub fn poll_answer(&mut self, context: &Context, shared: &mut Shared) -> Option<(Source, Answer)> {
        self.exchange.check_deadline(context, shared);
        if let Some(query) =
            self.query.as_ref().filter(|_| self.answer.is_none() && self.exchange.is_request_due(context.now))
        {
            self.exchange.send_request(context, shared, Subject::Query(query.clone()), std::iter::empty());
            if self.exchange.unanswered_count == MAX_UNANSWERED_COUNT && shared.is_broadcast() {
                self.exchange.postpone_request(context.round_trip * LAST_OFFER_ROUND_TRIPS);
            }
        }
        self.answer.take()
    }

    /// Ends the query if the answer of `source` `is_accepted`, and otherwise asks other servers.
    pub fn finish_answer(&mut self, context: &Context, shared: &mut Shared, source: Source, is_accepted: bool) {
        if is_accepted {
            self.set_query(context.now, shared, None);
            self.exchange.record_success();
        } else {
            self.exchange.reject_answer(context, shared, source);
        }
    }

    /// Returns whether another request is due although the last ones found no server.
    pub fn is_exhausted(&self, now: Instant) -> bool {
        self.exchange.is_request_due(now) && self.exchange.unanswered_count >= MAX_UNANSWERED_COUNT
    }
}
