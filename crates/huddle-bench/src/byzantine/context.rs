//! Operations that several attacks share.

use huddle_engine::HookContext;
use huddle_engine::message::{CarryRequest, Message};
use huddle_gossip::wire::{Detail, ExplicitEvent, Frame, Section};
use huddle_link::{MemberId, Recipient, TrafficClass};
use huddle_types::{Account, Destination, Event, EventBody, Item, SignedEntries, Voter, codec};
use rand::seq::IteratorRandom;

/// Extends [`HookContext`]. What exceeds the link's size limits is not sent.
pub trait AttackContext {
    /// Adds 1 to the counter `name`.
    fn increment_counter(&mut self, name: &'static str);
    /// Returns the attacker's account.
    fn get_own_account(&self) -> Option<&Account>;
    /// Returns the attacker's entry in the roster.
    fn get_own_voter(&self) -> Option<Voter>;
    /// Draws another voter.
    fn draw_other_voter(&mut self) -> Option<Voter>;
    /// Sets the counter `attack_ordered_events` to the number of recently ordered own events that satisfy `is_altered`,
    /// if that is higher. An ordered event has reached a quorum.
    fn count_ordered_events(&mut self, is_altered: impl Fn(&EventBody) -> bool);
    /// Signs `body` with the attacker's key.
    fn sign_event(&self, body: EventBody) -> Event;
    /// Returns a frame that holds only `event`, in its compact form if it has one.
    fn build_event_frame(&self, event: &Event) -> Frame;
    /// Parses a gossip frame.
    fn parse_frame(&self, bytes: &[u8]) -> Option<Frame>;
    /// Sends a gossip frame.
    fn send_frame(&mut self, destination: Destination, frame: &Frame);
    /// Sends a control message.
    fn send_message(&mut self, recipient: Recipient, message: &Message);
    /// Asks a random voter to carry `entries`.
    fn request_carrier(&mut self, entries: SignedEntries);
}

impl AttackContext for HookContext<'_> {
    fn increment_counter(&mut self, name: &'static str) {
        *self.counters.entry(name).or_default() += 1;
    }

    fn get_own_account(&self) -> Option<&Account> {
        self.ledger.find_account(&self.secret_key.get_public_key())
    }

    fn get_own_voter(&self) -> Option<Voter> {
        self.ledger.roster().find_voter_by_key(&self.secret_key.get_public_key()).copied()
    }

    fn draw_other_voter(&mut self) -> Option<Voter> {
        let own_key = self.secret_key.get_public_key();
        self.ledger.roster().voters.iter().filter(|voter| voter.key != own_key).choose(self.rng).copied()
    }

    fn count_ordered_events(&mut self, is_altered: impl Fn(&EventBody) -> bool) {
        let Some(voter) = self.get_own_voter() else { return };
        let events =
            self.ordered_events.iter().filter(|event| event.id().voter == voter.id && is_altered(event.body()));
        let counter = self.counters.entry("attack_ordered_events").or_default();
        *counter = (*counter).max(events.count() as u64);
    }

    fn sign_event(&self, body: EventBody) -> Event {
        Event::sign(self.ledger.group(), body, self.secret_key)
    }

    fn build_event_frame(&self, event: &Event) -> Frame {
        match self.gossip.encode_event(event) {
            Some(bytes) => Frame { is_turn: true, event: Some(bytes), ..Frame::default() },
            None => build_explicit_frame(event, Detail::HashPrefixes),
        }
    }

    fn parse_frame(&self, bytes: &[u8]) -> Option<Frame> {
        Frame::parse(bytes, self.gossip.get_epochs()).ok()
    }

    fn send_frame(&mut self, destination: Destination, frame: &Frame) {
        let _ =
            self.link.send_gossip(self.now, TrafficClass::Turn, destination, &frame.encode(self.gossip.get_epochs()));
    }

    fn send_message(&mut self, recipient: Recipient, message: &Message) {
        let _ = self.link.send_unscheduled_message(self.now, recipient, &codec::encode(message));
    }

    fn request_carrier(&mut self, entries: SignedEntries) {
        let Some(carrier) = self.draw_other_voter() else { return };
        let request = CarryRequest { carrier_index: None, items: vec![Item::Carried(Box::new(entries))] };
        self.send_message(Recipient::Member(MemberId::from(&carrier.key)), &Message::Carry(request));
    }
}

/// Returns a frame that holds only `event`, in its explicit form.
pub fn build_explicit_frame(event: &Event, detail: Detail) -> Frame {
    Frame { sections: vec![Section::ExplicitEvent(Box::new(ExplicitEvent::new(event, detail)))], ..Frame::default() }
}
