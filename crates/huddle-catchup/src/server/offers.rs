//! Builds offers when the link grants a message, so that one answers all the requests that have come since the last.

use huddle_link::TrafficClass;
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
    pub send_time: Option<Instant>,
}

impl PendingOffers {
    pub fn add_answer(&mut self, shared: &Shared, demand: &Demand, has_data: bool) {
        let (topic, member, key) = (demand.topic, demand.sender.member, demand.is_strict().then_some(shared.key));
        let same_topic = self.offers.iter_mut().filter(|offer| offer.topic == topic);
        same_topic.for_each(|offer| offer.requesters.retain(|(other, _)| *other != member));
        self.offers.retain(|offer| !offer.requesters.is_empty());
        let is_shared = |offer: &&mut Offer| {
            (offer.topic, offer.has_data, offer.rank == 0) == (topic, has_data, demand.rank == 0)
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

    pub fn send_granted(&mut self, context: &Context, shared: &mut Shared) {
        let grant_time = context.link.get_grant_time(TrafficClass::Message);
        if grant_time <= context.now && !self.offers.is_empty() {
            let offer = Offer { height: context.ledger.map_or(0, get_claimed_height), ..self.offers.remove(0) };
            shared.send_message(offer.requesters.first().map(|&(member, _)| member), Message::Offer(offer));
        }
        self.send_time = (!self.offers.is_empty()).then_some(grant_time.max(context.now));
    }
}
