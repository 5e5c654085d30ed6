//! Builds offers when the link has airtime for them, so that one answers all the requests that have come since the last.

use huddle_link::blob::Topic;
use huddle_link::{Priority, TrafficClass};
use huddle_types::Instant;

use super::{Demand, get_claimed_height};
use crate::context::Shared;
use crate::wire::Offer;
use crate::{Context, Message};

/// The limit on waiting offers, and on the requesters of one.
const MAX_OFFER_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct PendingOffers {
    /// Oldest first.
    offers: Vec<Offer>,
    /// The bytes of the urgent symbols that the link had sent before the last offer.
    sent_symbol_bytes: Option<u64>,
    pub send_time: Option<Instant>,
}

impl PendingOffers {
    pub fn add_answer(&mut self, shared: &Shared, demand: &Demand, has_data: bool) {
        let (topic, member, key) = (demand.topic, demand.sender.member, demand.is_strict().then_some(shared.key));
        let same_topic = self.offers.iter_mut().filter(|offer| offer.topic == topic);
        same_topic.for_each(|offer| offer.requesters.retain(|(other, _)| *other != member));
        self.offers.retain(|offer| !offer.requesters.is_empty());
        let is_shared = |offer: &&mut Offer| {
            (offer.topic, offer.has_data, offer.rank) == (topic, has_data, demand.rank)
                && offer.requesters.len() < MAX_OFFER_COUNT
        };
        let requester = (member, demand.request.serial);
        match self.offers.iter_mut().find(is_shared).filter(|_| shared.is_broadcast()) {
            Some(offer) => {
                offer.requesters.push(requester);
                offer.key = offer.key.or(key);
            }
            None => self.offers.push(Offer {
                topic,
                rank: demand.rank,
                height: 0,
                has_data,
                requesters: vec![requester],
                key,
            }),
        }
        self.offers.drain(..self.offers.len().saturating_sub(MAX_OFFER_COUNT));
    }

    pub fn send_granted(&mut self, context: &mut Context, shared: &mut Shared) {
        // An offer goes before the next symbol, and delays it. As a message it would wait behind its own requests.
        let mut grant_time = context.link.get_grant_time(TrafficClass::Sync);
        let sent_symbol_bytes = Some(context.link.get_statistics().sent_urgent_bytes);
        // Only one offer does, or a flood of requests would stop the stream.
        if self.sent_symbol_bytes != sent_symbol_bytes || !context.link.blob_sender().has_symbol(Priority::Urgent) {
            grant_time = grant_time.saturating_sub(context.round_trip);
        }
        if grant_time <= context.now && !self.offers.is_empty() {
            self.sent_symbol_bytes = sent_symbol_bytes;
            // A sync waits for its offer, and a query only for its symbols.
            let index = self.offers.iter().position(|offer| offer.topic == Topic::default() && offer.rank == 0);
            let offer = Offer {
                height: context.ledger.map_or(0, get_claimed_height),
                ..self.offers.remove(index.unwrap_or(0))
            };
            shared.send_message(offer.requesters.first().map(|&(member, _)| member), Message::Offer(offer));
        }
        self.send_time = (!self.offers.is_empty()).then_some(grant_time.max(context.now));
    }
}
