//! Decides when a payment with a deadline may be signed or carried: once the group's clock is known and a quorum is heard.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_customer::PRESENCE_TIMEOUT;
use huddle_gossip::Gossip;
use huddle_link::{MemberId, Recipient, Sender};
use huddle_types::{Account, Instant, Item, Voter};
use rand::RngExt;

use crate::carry::HeldItem;
use crate::context::{Context, Effect};
use crate::message::{ClockQuery, ClockReply, Message};
use crate::node_view::NodeView;
use crate::outbox::{Outbox, SubmissionIndex};
use crate::stall_clock::StallClock;

/// For how long a voter's frame shows that it is present, in a busy group of several. A purchase that is signed
/// after the quorum is lost stays pending until it returns, so this is short, and an idle group is always asked.
const FRAME_TIMEOUT: Duration = Duration::from_millis(400);

/// In a busy group, a voter waits this many carrier delays for a quorum's frames before it spends airtime on a query.
/// That allows for a few lost frames of one voter.
const FRAME_WAIT_DELAY_COUNT: u32 = 4;

/// The evidence that voters are in range.
#[derive(Clone, Copy)]
pub(crate) struct QuorumSignals<'a> {
    pub gossip: &'a Gossip,
    /// Whether consensus holds a payload that is not ordered.
    pub is_busy: bool,
    /// Whether the order shows that a quorum receives events.
    pub is_receiving: bool,
}

impl QuorumSignals<'_> {
    /// Returns whether this node and the voters whose last frame `is_recent` are a quorum.
    fn has_frames_of_quorum(&self, node: NodeView, is_recent: impl Fn(Instant) -> bool) -> bool {
        let is_audible =
            |voter: &&Voter| voter.key == node.key || self.gossip.get_last_heard(voter.id).is_some_and(&is_recent);
        node.ledger.roster().voters.iter().filter(is_audible).count() >= node.ledger.roster().get_quorum()
    }

    /// Returns whether the group is ordering, and a quorum's frames keep arriving.
    pub fn is_quorum_present(&self, node: NodeView) -> bool {
        self.has_frames_of_quorum(node, |time| node.now - time < FRAME_TIMEOUT) && self.is_receiving
    }
}

/// What decides whether a payment may get its draws and its deadline now.
#[derive(Clone, Copy)]
pub(crate) struct PurchaseGate {
    /// Whether the engine has just been opened, so that its caller may be about to set the ticket store.
    pub awaits_ticket_store: bool,
    /// The group's clock, if a quorum was heard recently.
    pub clock_s: Option<u32>,
}

#[derive(Default)]
pub(crate) struct PurchaseClock {
    /// This voter's payments since whose submission it has heard no quorum, with that time. They have no carrier to check it.
    unconfirmed_submissions: BTreeMap<SubmissionIndex, Instant>,
    clock: StallClock,
    was_clock_known: bool,
    /// The number of steps so far. The first runs while the engine is opened, before its caller can set the ticket store.
    step_count: u64,
}

impl PurchaseClock {
    pub fn get_clock_s(&self, now: Instant) -> Option<u32> {
        self.clock.get_clock_s(now)
    }

    /// Returns whether a quorum has just answered a query.
    pub fn has_recent_answer(&self, now: Instant) -> bool {
        self.clock.get_recent_clock_s(now).is_some()
    }

    pub fn handle_block(&mut self, now: Instant, clock_s: u32) {
        self.clock.handle_block(now, clock_s);
    }

    pub fn handle_reply(&mut self, now: Instant, voter: MemberId, reply: ClockReply) {
        self.clock.handle_reply(now, voter, reply);
    }

    /// Records the new submission `index`, which lapses.
    pub fn handle_submission(
        &mut self,
        node: NodeView,
        signals: QuorumSignals,
        outbox: &Outbox,
        index: SubmissionIndex,
    ) {
        if outbox
            .iter_expiring()
            .all(|(each, request, _, is_signed)| each == index || is_signed || request.is_purchase())
        {
            self.clock.cancel_backoff();
        }
        if node.status.signing_voter.is_some() && !self.has_heard_quorum_since(node, signals, node.now) {
            self.unconfirmed_submissions.insert(index, node.now);
        }
    }

    pub fn get_gate(
        &self,
        node: NodeView,
        signals: QuorumSignals,
        index: SubmissionIndex,
        has_ticket_store: bool,
    ) -> PurchaseGate {
        let is_confirmed = !self.unconfirmed_submissions.contains_key(&index);
        PurchaseGate {
            awaits_ticket_store: !has_ticket_store && self.step_count <= 1,
            clock_s: self.read_group_clock_s(node, signals).filter(|_| is_confirmed),
        }
    }

    /// Has the outbox updated if the gate of a payment has opened. Returns whether to end the requests that have lapsed.
    pub fn run_step(&mut self, context: &mut Context, signals: QuorumSignals, outbox: &Outbox) -> bool {
        let (node, is_waiting) = (context.node(), outbox.iter_unassigned().next().is_some());
        let mut submissions = std::mem::take(&mut self.unconfirmed_submissions);
        let earlier_count = submissions.len();
        submissions.retain(|&index, &mut time| {
            node.status.voter.is_some() && outbox.has_expiry(index) && !self.has_heard_quorum_since(node, signals, time)
        });
        (self.unconfirmed_submissions, self.step_count) = (submissions, self.step_count + 1);
        let is_clock_known = is_waiting && self.read_group_clock_s(node, signals).is_some();
        let is_clock_new = !std::mem::replace(&mut self.was_clock_known, is_clock_known) && is_clock_known;
        if is_clock_new || self.unconfirmed_submissions.len() < earlier_count || is_waiting && self.step_count == 2 {
            context.push_effect(Effect::OutboxStale);
        }
        if is_waiting && self.step_count == 1 {
            context.push_effect(Effect::AnotherStep);
        }
        is_waiting && self.step_count > 1
    }

    /// Asks the voters for the group's clock, if an own payment waits for it or one of `held_items` for a quorum.
    pub fn send_query<'a>(
        &mut self,
        context: &mut Context,
        signals: QuorumSignals,
        outbox: &Outbox,
        held_items: impl Iterator<Item = &'a HeldItem>,
        carrier_delay: Duration,
    ) {
        let node = context.node();
        let is_waiting = outbox.iter_expiring().any(|(index, request, _, is_signed)| {
            !is_signed && !outbox.is_second_attempt(request) && outbox.find_refusal(index, node).is_none()
        });
        let held_times = held_items.filter(|held| self.awaits_quorum(node, signals, held)).map(|held| held.received_at);
        let start = node
            .status
            .signing_voter
            .and_then(|_| held_times.chain(self.unconfirmed_submissions.values().copied()).min());
        let delay_count = if signals.is_busy { FRAME_WAIT_DELAY_COUNT } else { 0 };
        let is_needed = is_waiting && self.read_group_clock_s(node, signals).is_none()
            || context.check_timer(start.map(|start| start + carrier_delay * delay_count));
        if !is_needed || !context.check_timer(self.clock.get_query_time()) {
            return;
        }
        let join = context.local.join.as_ref().filter(|_| context.own_account.is_none());
        let credential = join.map(|join| *join.admission.credential.get_key());
        let query = self.clock.create_query(context.now, context.rng.random(), credential);
        if let Some(own_reply) = build_clock_reply(context.node(), query.salt) {
            self.clock.handle_reply(context.now, (&context.key).into(), own_reply);
            if outbox.get_request_count() > 0 {
                context.push_effect(Effect::OutboxStale);
            }
        }
        let recipient = if query.is_relayed { Recipient::All } else { Recipient::Neighbors };
        // A sole voter is the only one that can answer, and a second copy is cheaper than a timeout.
        let copy_count = 1 + u32::from(!query.is_relayed && context.ledger.roster().voters.len() == 1);
        if query.is_relayed && context.node().is_customer() {
            context.push_effect(Effect::RelayedMessage(None, recipient, Message::ClockQuery(query)));
        } else {
            (0..copy_count).for_each(|_| context.send_message(recipient, Message::ClockQuery(query.clone())));
        }
        context.increment_counter("sent_clock_queries");
        context.set_deadline(Some(self.clock.get_query_time()));
    }

    /// Returns the group's clock, if a quorum was heard recently.
    fn read_group_clock_s(&self, node: NodeView, signals: QuorumSignals) -> Option<u32> {
        let own_reply = build_clock_reply(node, [0; 4]).filter(|reply| reply.quorum == 1);
        let clock = &self.clock;
        (own_reply.map(|reply| reply.clock_s).or(clock.get_recent_clock_s(node.now)))
            .or_else(|| clock.get_clock_s(node.now).filter(|_| self.is_quorum_audible(node, signals)))
    }

    /// A busy group has no airtime for queries, and needs none: its frames keep arriving even while this node lags.
    /// Messages do not count, because a voter that has stopped still sends them.
    fn is_quorum_audible(&self, node: NodeView, signals: QuorumSignals) -> bool {
        let is_lagging = signals.gossip.is_lagging(node.now);
        let timeout = match node.ledger.roster().voters.len() {
            1 if is_lagging || self.clock.has_recent_confirmation(node.now) => PRESENCE_TIMEOUT,
            _ if signals.is_busy || is_lagging => FRAME_TIMEOUT,
            _ => return false,
        };
        // A joiner needs the answers to its own query, which show that its credential is accepted.
        node.own_account.is_some() && signals.has_frames_of_quorum(node, |time| node.now - time < timeout)
    }

    /// Returns whether `held` has a purchase that could still apply, and no quorum was heard since it arrived. An event
    /// that carried it would make it apply whenever the quorum returns, however late. The ledger itself holds a sale request back.
    pub fn awaits_quorum(&self, node: NodeView, signals: QuorumSignals, held: &HeldItem) -> bool {
        let clock_s = build_clock_reply(node, [0; 4]).map_or(node.ledger.get_block_clock_s(), |reply| reply.clock_s);
        held.item.list_purchases().iter().any(|&(_, deadline_s)| deadline_s >= clock_s)
            && !self.has_heard_quorum_since(node, signals, held.received_at)
    }

    /// Frames alone do not count, because a voter that receives nothing still sends them.
    fn has_heard_quorum_since(&self, node: NodeView, signals: QuorumSignals, start: Instant) -> bool {
        self.clock.has_quorum_answered_since(start)
            || signals.has_frames_of_quorum(node, |time| time > start) && signals.is_receiving
    }
}

fn build_clock_reply(node: NodeView, salt: [u8; 4]) -> Option<ClockReply> {
    let clock_s = node.read_announced_clock_s()?;
    Some(ClockReply { salt, clock_s: clock_s.try_into().ok()?, quorum: node.ledger.roster().get_quorum() as u8 })
}

pub(crate) fn handle_clock_query(context: &mut Context, sender: Sender, query: &ClockQuery, is_broadcast: bool) {
    if context.node().has_wall_clock_jumped() {
        // Once this event is ordered, the group has a new offset for it.
        context.submit_item(Item::RequestCheckpoint);
    } else if let Some(reply) = build_clock_reply(context.node(), query.salt)
        && !query.answered.contains(&(&context.key).into())
        && query.credential.is_none_or(|key| context.ledger.can_admit_credential(&key))
    {
        let is_overheard = is_broadcast && !query.is_relayed;
        let recipient = if is_overheard { Recipient::Requesters } else { Recipient::Member(sender.member) };
        let ledger = context.ledger;
        let is_sender =
            |account: &Account| MemberId::from(&account.key) == sender.member && ledger.is_customer(account.id);
        // A customer whose direct queries got no reply may be heard without hearing this voter.
        context.push_effect(match query.is_relayed && ledger.iter_accounts().any(is_sender) {
            true => Effect::RelayedMessage(Some(sender.peer), recipient, Message::ClockReply(reply)),
            false => Effect::Reply(sender.peer, recipient, Message::ClockReply(reply)),
        });
    }
}
