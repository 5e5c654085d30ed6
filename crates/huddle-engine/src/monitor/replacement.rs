//! Lets a replaced device notice that its replacement has stopped.
//!
//! Silence is measured in blocks, and an idle roster of `min_voters` orders none by itself. So the device requests barriers
//! until the order shows that its replacement is live or silent. While it is live, pings check that without waking the group.
//! The two devices have one member id, so the link drops each other's messages. Another voter therefore repeats the ping,
//! and passes the answer on. A false or missing answer only delays or starts the check by barriers.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_link::{MemberId, Recipient, Sender};
use huddle_types::{Height, Instant, Sequence, VoterId};
use rand::seq::IteratorRandom;

use crate::context::{Context, Effect};
use crate::message::Message;

/// The interval between the barriers.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// They also start when the replacement has no event in this many blocks. Fewer blocks after an idle period may order only
/// events from before it.
const PROBE_BLOCK_COUNT: Height = 3;
/// The time from an answer to the next ping. It doubles with each timeout since an answer, up to `MAX_BACKOFF_EXPONENT` times.
const IDLE_INTERVAL: Duration = Duration::from_secs(4);
const MAX_BACKOFF_EXPONENT: u32 = 6;
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// An exchange has four messages. At 20% loss this many all fail in under 1% of the attempts.
const MAX_PING_COUNT: u32 = 9;

#[derive(Default)]
pub(crate) struct ReplacementMonitor {
    /// The height at which this device, with a fresh ledger, found that it is replaced.
    replaced_height: Option<Height>,
    /// The replacement's ordered sequence, and the height at which this node first saw it.
    progress: Option<(Sequence, Height)>,
    next_probe_at: Instant,
    next_ping_at: Option<Instant>,
    ping_count: u32,
    timeout_count: u32,
    /// The voters whose replaced devices wait for this node to pass on an answer.
    relayed_members: BTreeSet<MemberId>,
}

impl ReplacementMonitor {
    pub fn stop_probing(&mut self) {
        (self.replaced_height, self.progress) = (None, None);
    }

    /// Checks the replacement of this device, which is replaced and awake. Returns whether to request a barrier.
    pub fn probe_replacement(
        &mut self,
        context: &mut Context,
        round_trip: Duration,
        has_pending_barrier: bool,
    ) -> bool {
        let is_probing = context.status.voter.is_none() && !context.local.is_leaving;
        let Some(voter) = context.ledger.roster().find_voter_by_key(&context.key).filter(|_| is_probing) else {
            self.stop_probing();
            return false;
        };
        let (height, sequence) = (context.ledger.height(), context.node().get_ordered_sequence(voter.id));
        if self.progress.take_if(|(previous, _)| *previous != sequence).is_some() {
            self.reset_ping_timer();
        }
        let (_, heard_height) = *self.progress.get_or_insert((sequence, height));
        let replaced_height = *self.replaced_height.get_or_insert(height);
        let is_live = heard_height >= replaced_height + PROBE_BLOCK_COUNT && height < heard_height + PROBE_BLOCK_COUNT;
        if is_live && self.ping_replacement(context, voter.id, round_trip) {
            self.replaced_height = None;
            context.push_effect(Effect::AnotherStep);
        }
        let is_due = !has_pending_barrier && !is_live && context.check_timer(self.next_probe_at);
        if is_due {
            self.next_probe_at = context.now + PROBE_INTERVAL;
        }
        is_due
    }

    fn reset_ping_timer(&mut self) {
        (self.next_ping_at, self.ping_count) = (None, 0);
    }

    /// Pings the replacement, which has the id `voter`, when that is due. Returns whether its last pings have timed out.
    fn ping_replacement(&mut self, context: &mut Context, voter: VoterId, round_trip: Duration) -> bool {
        let idle_interval = IDLE_INTERVAL * (1 << self.timeout_count.min(MAX_BACKOFF_EXPONENT));
        let next_ping_at = *self.next_ping_at.get_or_insert(context.now + idle_interval);
        if !context.check_receive_timer(next_ping_at) {
            return false;
        }
        if self.ping_count == MAX_PING_COUNT {
            self.timeout_count += 1;
            self.reset_ping_timer();
            return true;
        }
        self.ping_count += 1;
        self.next_ping_at = Some(context.now + MIN_RETRY_INTERVAL.max(2 * round_trip));
        context.set_deadline(self.next_ping_at);
        let others = context.ledger.roster().voters.iter().filter(|other| other.id != voter);
        if let Some(relay) = others.choose(context.rng) {
            context.send_message(Recipient::Member((&relay.key).into()), Message::Ping(voter));
        }
        false
    }

    /// Repeats a ping for `voter` that comes from another device of that voter.
    pub fn relay_ping(&mut self, context: &mut Context, sender: Sender, voter: VoterId) {
        if context.ledger.roster().find_voter(voter).is_some_and(|voter| MemberId::from(&voter.key) == sender.member) {
            self.relayed_members.insert(sender.member);
            context.send_message(Recipient::Member(sender.member), Message::Ping(voter));
        }
    }

    pub fn handle_pong(&mut self, context: &mut Context, sender: Sender) {
        if self.relayed_members.remove(&sender.member) {
            context.send_message(Recipient::Member(sender.member), Message::Pong);
        } else {
            self.timeout_count = 0;
            self.reset_ping_timer();
        }
    }
}
