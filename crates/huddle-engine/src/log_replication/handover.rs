//! Collects the confirmations of this device's copy, once it has left or its group has closed.
//!
//! The device repeats a query that lists the unconfirmed parts. Members reply with a signed list of what they hold
//! durably, and fetch the rest from it. In a closed group the log is final and nobody leaves, so a confirmation needs no
//! salt: each member announces its own once, and it counts for every member that hears it.
//!
//! A member may lose its store after it has confirmed. A *recheck* therefore queries the whole copy again, and the stored
//! confirmations count only as far as no reply supersedes them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use huddle_link::{Recipient, Sender};
use huddle_types::{AccountId, Instant, Position};
use rand::{Rng, RngExt};

use super::confirmations::is_other_member;
use super::{Context, LogReplication, MAX_RANGE_COUNT, Output};
use crate::message::{Confirmation, HandoverQuery, ReplicationMessage, Salt, Signed};

/// The interval between queries doubles from the first to the second.
const QUERY_INTERVALS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));
/// An attempt ends after querying for this long without a new confirmation.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// It also ends if voters in range ignore its first queries, because they are all leaving too.
const MAX_IGNORED_COUNT: u32 = 12;
/// Members in range have confirmed what they hold by this time after the start of an attempt.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// About this many members reply to one salted query.
const RESPONDER_COUNT: usize = 8;

struct Attempt {
    /// `None` if the group was closed at the start.
    salt: Option<Salt>,
    /// Present until [`REPLY_TIMEOUT`] has passed.
    reply_deadline: Option<Instant>,
    queried_at: Instant,
    interval: Duration,
    /// The sum of the intervals since the last new confirmation, which excludes pauses of this process.
    idle_duration: Duration,
    /// `None` after the first reply.
    ignored_count: Option<u32>,
    /// During a recheck: the members that have replied to it.
    rechecked_members: Option<BTreeSet<AccountId>>,
}

#[derive(Default)]
pub(super) struct Handover {
    /// Whether an attempt has started since the last [`LogReplication::reset_handover`].
    has_started: bool,
    attempt: Option<Attempt>,
    /// Whether the next attempt starts with a recheck.
    is_recheck_due: bool,
    /// In a closed group: whether this member has announced a copy without gaps, and when it may announce again.
    has_announced_complete_copy: bool,
    next_announcement_at: Instant,
}

/// Returns whether this device confirms other devices' copies. One that is leaving would take them away again.
fn is_confirming_member(context: &Context) -> bool {
    context.account.is_some()
        && !context.is_customer
        && !context.is_account_closed
        && (context.ledger.is_closed() || !context.is_leaving)
}

impl LogReplication {
    /// Notes a request to leave. Until its first handover has ended, a restart continues that.
    pub fn request_handover(&mut self) {
        self.confirmations.set_handover_due(true);
    }

    /// Returns whether no handover has ended since the last [`Self::request_handover`].
    pub fn is_handover_due(&self) -> bool {
        self.confirmations.is_handover_due()
    }

    /// Starts an attempt, unless one has started since the last [`Self::reset_handover`] or the copy is confirmed.
    pub fn start_handover(&mut self, context: &Context, rng: &mut impl Rng) {
        if std::mem::replace(&mut self.handover.has_started, true) {
            return;
        }
        self.confirmations.freeze_copy(context);
        let is_recheck = std::mem::take(&mut self.handover.is_recheck_due) && self.confirmations.has_confirmation();
        if is_recheck || self.has_unconfirmed_copy(context) {
            // The other members' announcements may make the first query unnecessary.
            let interval = if context.ledger.is_closed() && !is_recheck { QUERY_INTERVALS.0 } else { Duration::ZERO };
            self.handover.attempt = Some(Attempt {
                salt: (!context.ledger.is_closed()).then(|| rng.random()),
                reply_deadline: Some(context.now + REPLY_TIMEOUT),
                queried_at: context.now,
                interval,
                idle_duration: Duration::ZERO,
                ignored_count: Some(0),
                rechecked_members: is_recheck.then(BTreeSet::new),
            });
            self.outputs.push_back(Output::Changed);
        } else if self.is_handover_due() {
            self.finish_attempt();
        }
        self.announce_copy(context);
    }

    /// Stops the running attempt, and lets [`Self::start_handover`] start another.
    pub fn reset_handover(&mut self) {
        (self.handover.has_started, self.handover.attempt) = (false, None);
    }

    /// Like [`Self::reset_handover`], and makes the next attempt recheck the stored confirmations.
    pub fn request_recheck(&mut self) {
        self.reset_handover();
        self.handover.is_recheck_due = true;
    }

    pub fn has_started_handover(&self) -> bool {
        self.handover.has_started
    }

    pub fn is_handover_running(&self) -> bool {
        self.handover.attempt.is_some()
    }

    /// Returns whether an attempt has started so recently that members in range may not have replied yet.
    pub fn awaits_first_replies(&self) -> bool {
        self.handover.attempt.as_ref().is_some_and(|attempt| attempt.reply_deadline.is_some())
    }

    fn finish_attempt(&mut self) {
        self.handover.attempt = None;
        self.confirmations.set_handover_due(false);
        self.outputs.push_back(Output::Changed);
    }

    /// Sends the query if it is due, and returns when the next one is.
    pub(super) fn advance_handover(&mut self, context: &Context, voter_heard_at: Option<Instant>) -> Option<Instant> {
        if !context.ledger.is_closed() && context.ledger.get_account(context.account?).is_some_and(|own| own.is_open())
        {
            self.confirmations.clear_confirmations();
        } else if self.handover.has_started
            && !self.handover.has_announced_complete_copy
            && self.is_copy_complete(context)
        {
            self.handover.next_announcement_at = context.now;
            self.announce_copy(context);
        }
        let attempt = self.handover.attempt.as_mut()?;
        if context.now < attempt.queried_at + attempt.interval {
            return Some(attempt.queried_at + attempt.interval);
        }
        if attempt.reply_deadline.take_if(|deadline| *deadline <= context.now).is_some() {
            attempt.rechecked_members = None;
            self.outputs.push_back(Output::Changed);
        }
        if attempt.idle_duration >= PROGRESS_TIMEOUT || attempt.ignored_count >= Some(MAX_IGNORED_COUNT) {
            self.finish_attempt();
            return None;
        }
        let is_in_range = voter_heard_at > Some(attempt.queried_at);
        attempt.ignored_count = attempt.ignored_count.map(|count| count + u32::from(is_in_range));
        attempt.interval = (2 * attempt.interval).clamp(QUERY_INTERVALS.0, QUERY_INTERVALS.1);
        attempt.idle_duration += attempt.interval;
        attempt.queried_at = context.now;
        let (salt, deadline) = (attempt.salt, context.now + attempt.interval);
        let mut complete_members = self.confirmations.list_complete_members(context);
        let mut unconfirmed = if let Some(rechecked_members) = &attempt.rechecked_members {
            complete_members.retain(|member| rechecked_members.contains(member));
            self.confirmations.build_copy(context)
        } else if self.has_unconfirmed_copy(context) {
            self.confirmations.build_unconfirmed_inventory(context)
        } else {
            // A recheck may have had no reply, or a dissolution may have left no member to confirm anything.
            self.finish_attempt();
            return None;
        };
        unconfirmed.ranges.truncate(MAX_RANGE_COUNT);
        let query = HandoverQuery { salt, unconfirmed, complete_members };
        let recipient = if salt.is_some() { Recipient::Neighbors } else { Recipient::All };
        self.send_message(recipient, ReplicationMessage::HandoverQuery(query));
        Some(deadline)
    }

    fn is_copy_complete(&self, context: &Context) -> bool {
        context.reported_length == context.ledger.log().length()
            && self.get_log_gaps().is_empty()
            && self.gaps.build_inventory(0).linked_epoch >= context.store.get_missing_epochs().end
    }

    /// Tells all members of a closed group what this one holds, at a limited rate.
    fn announce_copy(&mut self, context: &Context) {
        if context.ledger.is_closed()
            && is_confirming_member(context)
            && context.now >= self.handover.next_announcement_at
        {
            self.handover.next_announcement_at = context.now + QUERY_INTERVALS.0;
            self.handover.has_announced_complete_copy = self.is_copy_complete(context);
            self.send_confirmation(context, Recipient::All, None, |_| true);
        }
    }

    /// Signs the ranges that this device holds durably and that satisfy `is_selected`.
    fn send_confirmation(
        &mut self,
        context: &Context,
        recipient: Recipient,
        salt: Option<Salt>,
        is_selected: impl Fn(&Range<Position>) -> bool,
    ) {
        let mut held = self.gaps.build_inventory(context.reported_length);
        held.ranges.retain(is_selected);
        held.ranges.truncate(MAX_RANGE_COUNT);
        let signed = context.sign_content(Confirmation { salt, held });
        self.send_message(recipient, ReplicationMessage::Confirmation(Box::new(signed)));
    }

    pub(super) fn handle_handover_query(
        &mut self,
        context: &Context,
        rng: &mut impl Rng,
        sender: Sender,
        mut query: HandoverQuery,
    ) {
        if !is_confirming_member(context) {
            return;
        }
        query.unconfirmed.ranges.truncate(MAX_RANGE_COUNT);
        let is_known_holder = context.account.is_some_and(|id| query.complete_members.contains(&id));
        if query.salt.is_none() && !is_known_holder {
            self.announce_copy(context);
        } else if query.salt.is_some()
            && rng.random_range(0..context.ledger.roster().voters.len().max(1)) < RESPONDER_COUNT
        {
            let is_queried = |held: &Range<Position>| {
                query.unconfirmed.ranges.iter().any(|range| range.start < held.end && held.start < range.end)
            };
            self.send_confirmation(context, Recipient::Requesters, query.salt, is_queried);
        }
        self.outputs.push_back(Output::Source(sender, query.unconfirmed));
    }

    pub(super) fn handle_confirmation(&mut self, context: &Context, signed: &Signed<Confirmation>) {
        let Confirmation { salt, held } = &signed.content;
        let is_expected = match salt {
            Some(_) => self.handover.attempt.as_ref().is_some_and(|attempt| attempt.salt == *salt),
            None => context.ledger.is_closed() && !context.is_customer,
        };
        let member = context.ledger.find_account(&signed.key).filter(|account| is_other_member(context, account));
        let Some(member) = member.filter(|_| is_expected && held.ranges.len() <= MAX_RANGE_COUNT) else { return };
        if !context.is_authentic(signed) {
            return;
        }
        let summarize_progress = |confirmations: &super::Confirmations| {
            (confirmations.build_unconfirmed_inventory(context), confirmations.list_complete_members(context).len())
        };
        let previous = summarize_progress(&self.confirmations);
        let is_recheck_reply = self.discard_superseded_confirmations(member.id, salt.is_some());
        self.confirmations.insert_confirmation(member.id, held);
        let has_progressed = is_recheck_reply || summarize_progress(&self.confirmations) != previous;
        if let Some(attempt) = &mut self.handover.attempt {
            attempt.ignored_count = None;
            attempt.idle_duration = if has_progressed { Duration::ZERO } else { attempt.idle_duration };
            attempt.rechecked_members.take_if(|members| self.confirmations.is_recheck_complete(context, members));
        }
        let is_rechecking = self.handover.attempt.as_ref().is_some_and(|attempt| attempt.rechecked_members.is_some());
        if has_progressed && (is_rechecking || self.has_unconfirmed_copy(context)) {
            self.outputs.push_back(Output::Changed);
        } else if has_progressed {
            self.finish_attempt();
        }
    }

    /// Returns whether this is the first reply of `member` to a recheck, and if so discards what it supersedes.
    fn discard_superseded_confirmations(&mut self, member: AccountId, is_group_open: bool) -> bool {
        let rechecked_members = self.handover.attempt.as_mut().and_then(|attempt| attempt.rechecked_members.as_mut());
        let is_first_reply = rechecked_members.is_some_and(|members| members.insert(member));
        if is_first_reply {
            // In an open group any member is a keeper, so one in range can take over the whole copy.
            self.confirmations.discard_confirmations(|each| is_group_open || each == member);
        }
        is_first_reply
    }
}
