//! Gets the entries of an account outside the roster into one voter's event.

use std::time::Duration;

use huddle_link::{MemberId, Recipient};
use huddle_types::{ChannelEstimate, Event, Item, PeerId, SignedEntries, Voter, codec};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Engine;
use super::admission::MAX_ENTRY_BYTES;
use crate::message::{CarryRequest, Message};

/// A second copy is cheaper than the timeout that a lost request costs.
const COPY_COUNT: usize = 2;
/// A node that is far behind cannot read the event that carries its entries, and repeats them at this interval.
const UNREADABLE_ECHO_TIMEOUT: Duration = Duration::from_secs(2);
/// The fraction of the channel for the requests of all non-voters together.
const AIRTIME_SHARE: f64 = 0.2;
/// The key, the signature and the link's header.
const REQUEST_OVERHEAD_BYTES: usize = 112;
/// How much likelier a voter that was just heard is to be asked than another, and again one that is in range.
const PRESENT_WEIGHT: u32 = 64;

impl Engine {
    /// Asks a voter to carry what this node cannot order by itself, if that is due.
    pub(super) fn request_carrier(&mut self) {
        // After a pause or an outage a node cannot create events until it has caught up, but its nonces still hold.
        let can_order =
            self.get_signing_voter().is_some() && !self.catch_up.needs_checkpoint() && !self.watchdog.is_overdue;
        if !self.recovery.is_ready || can_order {
            return;
        }
        let revival = self.lifecycle.revival.clone();
        let is_archived = self.order.own_account.is_some_and(|account| self.ledger.is_archived(account));
        let entries = self.outbox.build_entries(self.get_own_account(), 0, MAX_ENTRY_BYTES).filter(|_| !is_archived);
        let end_nonce = match &entries {
            Some(entries) => entries.first_nonce + entries.operations.len() as u64,
            None if revival.is_some() => self.get_final_nonce(),
            None => return,
        };
        let echo_timeout = if self.catch_up.needs_checkpoint() {
            UNREADABLE_ECHO_TIMEOUT
        } else {
            self.gossip.get_round_trip() + 2 * self.gossip.get_period()
        };
        if !self.check_timer(self.carry_schedule.get_send_time(end_nonce, echo_timeout)) {
            return;
        }
        let byte_count = REQUEST_OVERHEAD_BYTES + codec::get_encoded_size(&(&revival, &entries));
        let (copy_count, delay) = self.plan_channel_access(byte_count);
        let access_time = *self.carry_schedule.access_time.get_or_insert(self.now + delay);
        if !self.check_timer(access_time) {
            return;
        }
        self.carry_schedule.record_sent(self.now, end_nonce);
        self.check_timer(self.carry_schedule.get_send_time(end_nonce, echo_timeout));
        let entries =
            entries.map(|entries| Box::new(SignedEntries::sign(self.ledger.group(), entries, &self.secret_key)));
        let message = Message::Carry(CarryRequest { revival, entries });
        if let Some(carrier) = self.choose_carrier() {
            self.increment_counter("sent_carry_requests");
            (0..copy_count).for_each(|_| self.send_message(Recipient::Member(carrier), &message));
        }
    }

    /// Returns how many copies of a request to send, and a random delay that keeps simultaneous joiners within
    /// [`AIRTIME_SHARE`]. Without it, 79 joiners leave the founder 1/80 of the channel.
    fn plan_channel_access(&mut self, byte_count: usize) -> (usize, Duration) {
        let other_count = self.count_other_non_voters().max(self.catch_up.count_other_clients());
        let channel = ChannelEstimate { airtime_share: AIRTIME_SHARE, ..self.link.get_channel_estimate() };
        let mean_delay = channel.get_frame_interval(byte_count as f64) * other_count as u32;
        let copy_count = if mean_delay < self.gossip.get_round_trip() { COPY_COUNT } else { 1 };
        (copy_count, mean_delay.mul_f64(self.rng.random_range(0.0..2.0)))
    }

    fn choose_carrier(&mut self) -> Option<MemberId> {
        let others = self.ledger.roster().voters.iter().filter(|voter| voter.key != self.key);
        let candidates: Vec<_> = others.map(|voter| (voter, self.get_last_heard(voter))).collect();
        let latest = candidates.iter().filter_map(|&(_, heard_at)| heard_at).max();
        let cutoff = latest.map(|latest| latest.saturating_sub(3 * self.gossip.get_period()));
        let find_neighbor =
            |voter: &Voter| self.gossip.find_neighbor(voter.id).filter(|&(_, time)| Some(time) >= cutoff);
        let get_weight = |&(voter, heard_at): &(&Voter, _)| {
            PRESENT_WEIGHT.pow(u32::from(heard_at >= cutoff) + u32::from(find_neighbor(voter).is_some()))
        };
        let &(carrier, _) = candidates.choose_weighted(&mut self.rng, get_weight).ok()?;
        let member = MemberId::from(&carrier.key);
        if let Some((peer, heard_at)) = find_neighbor(carrier) {
            self.link.record_neighbor(heard_at, member, peer);
        }
        Some(member)
    }

    /// Stops the retries for the entries of this account that `event` carries.
    pub(super) fn record_carried_entries(&mut self, event: &Event) {
        self.items.record_event(event);
        for item in &event.body().payload.items {
            if let Item::Carried(signed) = item
                && signed.key == self.key
                && self.ledger.has_effect(item)
            {
                self.carry_schedule.record_carried(signed.entries.first_nonce + signed.entries.operations.len() as u64);
            }
        }
    }

    pub(super) fn handle_carry_request(&mut self, peer: PeerId, request: CarryRequest, byte_count: usize) {
        if self.creator.voter.is_none() || !self.items.admit_request(self.now, peer, byte_count) {
            return self.increment_counter("refused_carry_requests");
        }
        for item in request.revival.map(Item::Revive).into_iter().chain(request.entries.map(Item::Carried)) {
            if self.ledger.has_effect(&item) {
                self.items.push_item(Some(peer), item);
                self.creator.is_rule_stale = true;
            }
        }
    }
}
