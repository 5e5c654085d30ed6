//! Lets a replaced device notice that its replacement has stopped, without waking an idle group.
//!
//! The two devices have one member id, so the link drops each other's messages. Another voter therefore repeats the ping,
//! and passes the answer on. A false or missing answer only delays or starts the check by barriers.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_link::{MemberId, Recipient, Sender};
use huddle_types::{Instant, VoterId};
use rand::seq::IteratorRandom;

use super::Engine;
use crate::message::Message;

/// The time from an answer to the next ping. It doubles with each timeout since an answer, up to `MAX_BACKOFF_EXPONENT` times.
const IDLE_INTERVAL: Duration = Duration::from_secs(4);
const MAX_BACKOFF_EXPONENT: u32 = 6;
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// An exchange has four messages. At 20% loss this many all fail in under 1% of the attempts.
const MAX_PING_COUNT: u32 = 9;

#[derive(Default)]
pub(super) struct ReplacementPing {
    next_ping_at: Option<Instant>,
    ping_count: u32,
    timeout_count: u32,
    /// The voters whose replaced devices wait for this node to pass on an answer.
    relayed_members: BTreeSet<MemberId>,
}

impl ReplacementPing {
    /// Starts the idle interval again, because the replacement has been heard.
    pub fn reset_timer(&mut self) {
        (self.next_ping_at, self.ping_count) = (None, 0);
    }
}

impl Engine {
    /// Pings the replacement, which has the id `voter`, when that is due. Returns whether its last pings have timed out.
    pub(super) fn ping_replacement(&mut self, voter: VoterId) -> bool {
        let ping = &mut self.replacement_ping;
        let idle_interval = IDLE_INTERVAL * (1 << ping.timeout_count.min(MAX_BACKOFF_EXPONENT));
        let next_ping_at = *ping.next_ping_at.get_or_insert(self.now + idle_interval);
        if !self.check_timer(next_ping_at) {
            return false;
        }
        let ping = &mut self.replacement_ping;
        if ping.ping_count == MAX_PING_COUNT {
            ping.timeout_count += 1;
            ping.reset_timer();
            return true;
        }
        ping.ping_count += 1;
        ping.next_ping_at = Some(self.now + MIN_RETRY_INTERVAL.max(2 * self.gossip.get_round_trip()));
        self.set_deadline(self.replacement_ping.next_ping_at);
        let others = self.ledger.roster().voters.iter().filter(|other| other.id != voter);
        if let Some(relay) = others.choose(&mut self.rng) {
            self.send_message(Recipient::Member((&relay.key).into()), &Message::Ping(voter));
        }
        false
    }

    /// Repeats a ping for `voter` that comes from another device of that voter.
    pub(super) fn relay_ping(&mut self, sender: Sender, voter: VoterId) {
        if self.ledger.roster().find_voter(voter).is_some_and(|voter| MemberId::from(&voter.key) == sender.member) {
            self.replacement_ping.relayed_members.insert(sender.member);
            self.send_message(Recipient::Member(sender.member), &Message::Ping(voter));
        }
    }

    pub(super) fn handle_pong(&mut self, sender: Sender) {
        if self.replacement_ping.relayed_members.remove(&sender.member) {
            self.send_message(Recipient::Member(sender.member), &Message::Pong);
        } else {
            self.replacement_ping.timeout_count = 0;
            self.replacement_ping.reset_timer();
        }
    }
}
