//! Fetches a newcomer's dictionary while it waits for its checkpoint. The channel has airtime to spare then, and the
//! newcomer can share the smaller state blob of returning members.

use std::time::Duration;

use super::requester::Requester;
use crate::Context;
use crate::context::Shared;
use crate::wire::{Answer, Dictionary, DictionaryId, Query};

/// After this time the client asks for a state that needs no dictionary.
const QUERY_TIMEOUT: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(super) struct DictionaryClient {
    pub requester: Requester,
    /// Nothing authenticates it. A wrong one matches no offer.
    fetched: Option<Dictionary>,
    is_started: bool,
}

impl DictionaryClient {
    pub fn advance(&mut self, context: &mut Context, shared: &mut Shared) {
        if !std::mem::replace(&mut self.is_started, true) && context.ledger.is_none() && context.link.is_broadcast() {
            self.requester.set_optional_query(context, Query::Dictionary, QUERY_TIMEOUT);
        }
        if let Some(Answer::Dictionary(dictionary)) = self.requester.poll_optional_answer(context, shared) {
            self.fetched = Some(dictionary);
        }
    }

    pub fn get_dictionary(&self, context: &Context) -> Dictionary {
        self.fetched.clone().unwrap_or_else(|| Dictionary::from_ledger(context.ledger))
    }

    /// Returns the value of [`Request::dictionary`](crate::wire::Request::dictionary).
    pub fn compute_id(&self, context: &Context) -> DictionaryId {
        if self.requester.has_query() { DictionaryId::QUERIED } else { self.get_dictionary(context).compute_id() }
    }
}
