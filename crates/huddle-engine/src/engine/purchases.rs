//! Payments that lapse: each [`Request::Purchase`], and any other payment that draws on a ticket.
//!
//! Such a payment is signed only while the group is in range. Until then this device withdraws it at its timeout, and
//! afterwards it lapses only by the group's ordered result.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_ledger::{CLOCK_TOLERANCE_S, MAX_CLOCK_LEAD_S};
use huddle_link::{MemberId, Recipient, Sender};
use huddle_store::Result as StoreResult;
use huddle_types::{Instant, Item, Operation, PublicKey, Purchase, PurchaseTerms, Rejection, Voter};
use rand::RngExt;

use super::Engine;
use super::clock_correction::ClockCorrection;
use crate::carry::HeldItem;
use crate::message::{ClockQuery, ClockReply, Message};
use crate::outbox::{Expiry, SubmissionIndex};
use crate::planner::Unprepared;
use crate::stall_clock::{PRESENCE_TIMEOUT, StallClock};
use crate::{Error, Request, Result};

/// For how long a voter's frame shows that it is present, in a busy group of several. A purchase that is signed
/// after the quorum is lost stays pending until it returns, so this is short, and an idle group is always asked.
const FRAME_TIMEOUT: Duration = Duration::from_millis(400);

/// In a busy group, a voter waits this many carrier delays for a quorum's frames before it spends airtime on a query.
/// That allows for a few lost frames of one voter.
const FRAME_WAIT_DELAY_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct Purchases {
    /// This voter's payments since whose submission it has heard no quorum, with that time. They have no carrier to check it.
    unconfirmed_submissions: BTreeMap<SubmissionIndex, Instant>,
    pub clock: StallClock,
    was_clock_known: bool,
    /// The number of steps so far. The first runs in [`Engine::open`], before the caller can set the ticket store.
    step_count: u64,
    pub correction: ClockCorrection,
}

impl Request {
    pub(crate) fn is_purchase(&self) -> bool {
        matches!(self, Self::Purchase { .. })
    }

    pub(crate) fn get_chosen_ticket(&self) -> Option<PublicKey> {
        if let Self::Purchase { ticket, .. } = self { *ticket } else { None }
    }
}

impl Engine {
    /// Starts the timeout of the new submission `index`, if it lapses.
    pub(super) fn start_expiry(&mut self, index: SubmissionIndex) {
        let timeout_s = match self.outbox.get_request(index).map(|client| &client.request) {
            Some(Request::Purchase { timeout_s, .. }) => *timeout_s,
            Some(Request::Transfer { amount, .. }) if self.planner().needs_draw(*amount) => None,
            _ => return,
        };
        if self.outbox.iter_expiring().all(|(_, request, _, is_signed)| is_signed || request.is_purchase()) {
            self.purchases.clock.cancel_backoff();
        }
        self.get_or_insert_expiry(index, timeout_s);
        if self.get_signing_voter().is_some() && !self.has_heard_quorum_since(self.now) {
            self.purchases.unconfirmed_submissions.insert(index, self.now);
        }
        self.track_sent_draws();
    }

    fn get_or_insert_expiry(&mut self, index: SubmissionIndex, timeout_s: Option<u32>) -> Expiry {
        let timeout_s = timeout_s.unwrap_or(Request::DEFAULT_PURCHASE_TIMEOUT_S);
        self.outbox.get_or_insert_expiry(index, Expiry { submitted_ms: self.get_wall_time_ms(), timeout_s })
    }

    /// Returns the key of this stall's vendor.
    pub fn get_vendor_key(&self) -> Option<PublicKey> {
        self.node().get_vendor_key()
    }

    /// Prepares for a purchase at another stall of this vendor, and refuses it if this stall has a pending one. No order
    /// spans both, and this stall may never answer, so only the customer can decide to pay again: by leaving it. A
    /// purchase that is not signed by then never is.
    pub fn supersede_purchases(&mut self, now: Instant) -> Result<()> {
        if self.is_archive() {
            return Ok(());
        }
        // A purchase that awaits its sync counts too, although clients do not see it yet.
        let has_pending_purchase = self.outbox.iter_expiring().any(|(_, request, ..)| request.is_purchase())
            || self.reader().iter_unreported_results().any(|view| view.request.is_purchase());
        if !self.has_ended() && has_pending_purchase {
            return Err(Error::PurchasePending(*self.ledger.group()));
        }
        let indices = self.outbox.list_unsigned_purchases();
        indices.iter().for_each(|&index| self.outbox.refuse_request(index, Rejection::Superseded));
        if indices.is_empty() || self.fault.is_some() {
            return Ok(());
        }
        self.begin_call(now);
        indices.into_iter().try_for_each(|index| self.withdraw_submission(index, Rejection::Superseded))?;
        self.sync_for_client(|_| ())
    }

    /// Gives `operation`, which is that of submission `index`, the draws and the deadline that it needs.
    pub(super) fn attach_terms(
        &mut self,
        index: SubmissionIndex,
        operation: Operation,
    ) -> Result<Operation, Unprepared> {
        let transfer = match operation {
            Operation::Transfer(transfer) if transfer.get_original().is_none() => transfer,
            operation => return Ok(operation),
        };
        if self.ticket_store.is_none() && self.purchases.step_count <= 1 {
            return Err(Unprepared::Waiting);
        }
        let request = &self.outbox.get_request(index).ok_or(Unprepared::Waiting)?.request;
        if self.planner().must_await_pending_entries(request, transfer.amount) {
            return Err(Unprepared::UndeterminedDraws);
        }
        if !self.outbox.has_expiry(index) && !self.planner().needs_draw(transfer.amount) {
            return Ok(Operation::Transfer(transfer));
        }
        let remaining = self.get_or_insert_expiry(index, None).get_remaining_time(self.get_wall_time_ms());
        let request = &self.outbox.get_request(index).ok_or(Unprepared::Waiting)?.request;
        let can_sign = !self.planner().is_second_attempt(request) && !self.planner().may_lack_signed_entries();
        let is_confirmed = !self.purchases.unconfirmed_submissions.contains_key(&index);
        let clock_s = self.read_group_clock_s().filter(|_| can_sign && is_confirmed);
        let deadline_s = clock_s.ok_or(Unprepared::Waiting)?.saturating_add(remaining.as_secs() as u32);
        let chosen_ticket = request.get_chosen_ticket();
        if self.planner().needs_unchecked_ticket(&transfer, chosen_ticket) {
            return Err(Unprepared::Waiting);
        }
        let draws = match self.sign_draws(&transfer, chosen_ticket, deadline_s) {
            Err(error) if error.is_shortfall() && self.is_return_pending() => return Err(Unprepared::Waiting),
            result => result?,
        };
        self.signer.record_purchase();
        Ok(Operation::Purchase(Box::new(Purchase { transfer, terms: PurchaseTerms { draws, deadline_s } })))
    }

    /// Returns the group's clock, if a quorum was heard recently.
    fn read_group_clock_s(&self) -> Option<u32> {
        let own_reply = self.build_clock_reply([0; 4]).filter(|reply| reply.quorum == 1);
        let clock = &self.purchases.clock;
        (own_reply.map(|reply| reply.clock_s).or(clock.get_recent_clock_s(self.now)))
            .or_else(|| clock.get_clock_s(self.now).filter(|_| self.is_quorum_audible()))
    }

    /// A busy group has no airtime for queries, and needs none: its frames keep arriving even while this node lags.
    /// Messages do not count, because a voter that has stopped still sends them.
    fn is_quorum_audible(&self) -> bool {
        let is_lagging = self.gossip.is_lagging(self.now);
        let timeout = match self.ledger.roster().voters.len() {
            1 if is_lagging || self.purchases.clock.has_recent_confirmation(self.now) => PRESENCE_TIMEOUT,
            _ if self.consensus.has_unordered_payload() || is_lagging => FRAME_TIMEOUT,
            _ => return false,
        };
        // A joiner needs the answers to its own query, which show that its credential is accepted.
        self.order.own_account.is_some() && self.has_frames_of_quorum(|time| self.now - time < timeout)
    }

    /// Returns whether this node and the voters whose last frame `is_recent` are a quorum.
    fn has_frames_of_quorum(&self, is_recent: impl Fn(Instant) -> bool) -> bool {
        let is_audible =
            |voter: &&Voter| voter.key == self.key || self.gossip.get_last_heard(voter.id).is_some_and(&is_recent);
        self.ledger.roster().voters.iter().filter(is_audible).count() >= self.ledger.roster().get_quorum()
    }

    /// Returns whether `held` has a purchase that could still apply, and no quorum was heard since it arrived. An event
    /// that carried it would make it apply whenever the quorum returns, however late.
    pub(super) fn awaits_quorum(&self, held: &HeldItem) -> bool {
        let clock_s = self.build_clock_reply([0; 4]).map_or(self.ledger.get_block_clock_s(), |reply| reply.clock_s);
        let is_open_sale =
            matches!(&held.item, huddle_types::Item::Sale(request) if request.terms.deadline_s >= clock_s);
        (is_open_sale || held.item.list_purchases().iter().any(|&(_, deadline_s)| deadline_s >= clock_s))
            && !self.has_heard_quorum_since(held.received_at)
    }

    /// Returns whether the group is ordering, and a quorum's frames keep arriving.
    pub(super) fn is_quorum_present(&self) -> bool {
        self.has_frames_of_quorum(|time| self.now - time < FRAME_TIMEOUT) && self.is_quorum_receiving()
    }

    /// Frames alone do not count, because a voter that receives nothing still sends them.
    fn has_heard_quorum_since(&self, start: Instant) -> bool {
        self.purchases.clock.has_quorum_answered_since(start)
            || self.has_frames_of_quorum(|time| time > start) && self.is_quorum_receiving()
    }

    /// Lets this voter's own payments be signed once it has heard a quorum since their submission.
    fn confirm_submissions(&mut self) {
        let mut submissions = std::mem::take(&mut self.purchases.unconfirmed_submissions);
        let earlier_count = submissions.len();
        submissions.retain(|&index, &mut time| {
            self.creator.voter.is_some() && self.outbox.has_expiry(index) && !self.has_heard_quorum_since(time)
        });
        self.lifecycle.is_outbox_stale |= submissions.len() < earlier_count;
        self.purchases.unconfirmed_submissions = submissions;
    }

    /// Returns when this voter needs answers for an own or held purchase that awaits a quorum.
    fn get_carrier_query_time(&self) -> Option<Instant> {
        self.get_signing_voter()?;
        let waiting = self.items.iter_due_items().filter(|held| self.awaits_quorum(held));
        let own_times = self.purchases.unconfirmed_submissions.values().copied();
        let start = waiting.map(|held| held.received_at).chain(own_times).min()?;
        let delay_count = if self.consensus.has_unordered_payload() { FRAME_WAIT_DELAY_COUNT } else { 0 };
        Some(start + self.get_carrier_delay() * delay_count)
    }

    /// Ends the requests that are not signed and have lapsed or were refused. Lets the other payments proceed once the
    /// group is heard.
    pub(super) fn expire_purchases(&mut self) -> StoreResult<()> {
        let is_waiting = self.outbox.iter_unassigned().next().is_some();
        self.confirm_submissions();
        self.purchases.step_count += 1;
        self.has_input |= is_waiting && self.purchases.step_count == 1;
        self.lifecycle.is_outbox_stale |= is_waiting && self.purchases.step_count == 2;
        let is_clock_known = is_waiting && self.read_group_clock_s().is_some();
        self.lifecycle.is_outbox_stale |=
            !std::mem::replace(&mut self.purchases.was_clock_known, is_clock_known) && is_clock_known;
        self.prune_withdrawals();
        if is_waiting && self.purchases.step_count > 1 {
            self.end_refused_requests()?;
            let expiries = self.outbox.iter_unassigned().filter_map(|(index, _)| self.outbox.get_expiry(index));
            let remaining = expiries.map(|expiry| expiry.get_remaining_time(self.get_wall_time_ms())).min();
            self.set_deadline(remaining.map(|remaining| self.now + remaining));
        }
        Ok(())
    }

    /// Asks the voters for the group's clock, if an own payment waits for it or a held one for a quorum.
    pub(super) fn query_group_clock(&mut self) {
        let is_waiting = (self.outbox.iter_expiring()).any(|(index, request, _, is_signed)| {
            !is_signed && !self.planner().is_second_attempt(request) && self.find_refusal(index).is_none()
        });
        let is_needed = is_waiting && self.read_group_clock_s().is_none()
            || self.get_carrier_query_time().is_some_and(|time| self.check_timer(time));
        if !is_needed || !self.check_timer(self.purchases.clock.get_query_time()) {
            return;
        }
        let join = self.local.join.as_ref().filter(|_| self.order.own_account.is_none());
        let credential = join.map(|join| *join.admission.credential.get_key());
        let query = self.purchases.clock.create_query(self.now, self.rng.random(), credential);
        if let Some(own_reply) = self.build_clock_reply(query.salt) {
            self.handle_clock_reply((&self.key).into(), own_reply);
        }
        let recipient = if query.is_relayed { Recipient::All } else { Recipient::Neighbors };
        // A sole voter is the only one that can answer, and a second copy is cheaper than a timeout.
        let copy_count = 1 + u32::from(!query.is_relayed && self.ledger.roster().voters.len() == 1);
        let message = Message::ClockQuery(query);
        (0..copy_count).for_each(|_| self.send_message(recipient, &message));
        self.increment_counter("sent_clock_queries");
        self.set_deadline(Some(self.purchases.clock.get_query_time()));
    }

    pub(super) fn handle_clock_query(&mut self, sender: Sender, query: &ClockQuery) {
        if self.has_wall_clock_jumped() {
            // Once this event is ordered, the group has a new offset for it.
            self.submit_item(Item::RequestCheckpoint);
        } else if let Some(reply) = self.build_clock_reply(query.salt)
            && !query.answered.contains(&(&self.key).into())
            && query.credential.is_none_or(|key| self.ledger.can_admit_credential(&key))
        {
            let is_overheard = self.link.is_broadcast() && !query.is_relayed;
            let recipient = if is_overheard { Recipient::Requesters } else { Recipient::Member(sender.member) };
            self.send_message(recipient, &Message::ClockReply(reply));
        }
    }

    pub(super) fn handle_clock_reply(&mut self, voter: MemberId, reply: ClockReply) {
        self.purchases.clock.handle_reply(self.now, voter, reply);
        self.lifecycle.is_outbox_stale |= self.outbox.get_request_count() > 0;
    }

    pub(super) fn has_wall_clock_jumped(&self) -> bool {
        let usable_leads_s = -i64::from(CLOCK_TOLERANCE_S)..=MAX_CLOCK_LEAD_S.into();
        self.get_clock_lead_s().is_some_and(|lead_s| !usable_leads_s.contains(&lead_s))
    }

    fn build_clock_reply(&self, salt: [u8; 4]) -> Option<ClockReply> {
        let clock_s = i64::from(self.ledger.get_block_clock_s()) + self.get_clock_lead_s()?.max(0);
        Some(ClockReply { salt, clock_s: clock_s.try_into().ok()?, quorum: self.ledger.roster().get_quorum() as u8 })
    }

    /// Returns how far this voter's reading of the group's clock is ahead of the last block, if it can order a purchase.
    pub(super) fn get_clock_lead_s(&self) -> Option<i64> {
        let is_ordering = self.get_signing_voter().is_some() && !self.ledger.is_dissolved();
        let account = self.order.own_account.filter(|_| is_ordering)?;
        Some(
            self.ledger.get_voter_clock_s(account, self.get_wall_time_ms())
                - i64::from(self.ledger.get_block_clock_s()),
        )
    }
}
