//! Keeps a leaver from taking the only copy of a record or certificate with it.
//!
//! The leaver repeats a query that lists what it holds. The members that stay reply with the parts that they hold
//! durably, and fetch the others from it. It removes each confirmed part from its query, and leaves once none remains.

use std::time::Duration;

use huddle_catchup::Inventory;
use huddle_link::{Recipient, Sender};
use huddle_store::subtract_range;
use huddle_types::Instant;
use rand::RngExt;

use super::Engine;
use crate::message::Message;

/// The interval between queries doubles from the first to the second.
const QUERY_INTERVALS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));
/// The leaver gives up after querying for this long without a new confirmation.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// It also gives up if voters in range ignore its first queries, because they are all leaving too.
const MAX_IGNORED_COUNT: u32 = 12;
/// About this many members reply to one query.
const RESPONDER_COUNT: usize = 8;
/// The limit on the ranges of one message.
pub(super) const MAX_RANGE_COUNT: usize = 32;
/// Replies split the unconfirmed ranges into at most about this many.
const MAX_UNCONFIRMED_COUNT: usize = 4096;

pub(super) struct LogHandover {
    /// Its `linked_epoch` is 0 once the certificates are confirmed.
    unconfirmed: Inventory,
    queried_at: Instant,
    interval: Duration,
    /// The sum of the intervals since the last confirmation, which excludes pauses of this process.
    idle_duration: Duration,
    /// `None` after the first reply.
    ignored_count: Option<u32>,
}

impl LogHandover {
    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed == Inventory::default()
    }

    fn is_finished(&self) -> bool {
        self.is_confirmed() || self.idle_duration >= PROGRESS_TIMEOUT || self.ignored_count >= Some(MAX_IGNORED_COUNT)
    }
}

impl Engine {
    pub(super) fn create_log_handover(&self) -> LogHandover {
        let mut unconfirmed = Inventory::default();
        if !self.is_customer() {
            unconfirmed.ranges.push(0..self.store.get_log_length());
            self.store.get_log_gaps().iter().for_each(|gap| subtract_range(&mut unconfirmed.ranges, gap));
            unconfirmed.linked_epoch = self.store.get_missing_epochs().start;
        }
        let (interval, idle_duration) = Default::default();
        LogHandover { unconfirmed, queried_at: self.now, interval, idle_duration, ignored_count: Some(0) }
    }

    /// Sends the query if it is due, and returns whether `handover` is finished.
    pub(super) fn advance_log_handover(&mut self, handover: &mut LogHandover) -> bool {
        while !handover.is_finished() && self.check_timer(handover.queried_at + handover.interval) {
            let is_in_range = self.get_roster_last_heard() > Some(handover.queried_at);
            handover.ignored_count = handover.ignored_count.map(|count| count + u32::from(is_in_range));
            handover.interval = (2 * handover.interval).clamp(QUERY_INTERVALS.0, QUERY_INTERVALS.1);
            handover.idle_duration += handover.interval;
            handover.queried_at = self.now;
            let mut query = handover.unconfirmed.clone();
            query.ranges.truncate(MAX_RANGE_COUNT);
            self.send_message(Recipient::Neighbors, &Message::HandoverQuery(query));
            self.set_deadline(self.link.poll_timeout());
        }
        handover.is_finished()
    }

    pub(super) fn handle_handover_query(&mut self, sender: Sender, mut query: Inventory) {
        if self.local.is_leaving || self.is_account_closed() || self.is_customer() || !self.has_ledger() {
            return;
        }
        query.ranges.truncate(MAX_RANGE_COUNT);
        self.call_catch_up(|catch_up, context| catch_up.handle_departure(context, sender, &query));
        self.confirm_late_handover(sender.member);
        if self.rng.random_range(0..self.ledger.roster().voters.len().max(1)) < RESPONDER_COUNT {
            query.ranges.iter_mut().for_each(|range| range.end = range.end.min(self.report.head.length));
            let mut ranges = self.gaps.synced.select_held_ranges(query.ranges);
            ranges.truncate(MAX_RANGE_COUNT);
            let held = Inventory { ranges, linked_epoch: self.gaps.synced.linked_epoch };
            self.send_message(Recipient::Requesters, &Message::HandoverReply(held));
        }
    }

    pub(super) fn handle_handover_reply(&mut self, held: &Inventory) {
        let Some(handover) = &mut self.lifecycle.handover.log else { return };
        let (previous, unconfirmed) = (handover.unconfirmed.clone(), &mut handover.unconfirmed);
        for range in held.ranges.iter().take(MAX_RANGE_COUNT).filter(|range| !range.is_empty()) {
            if unconfirmed.ranges.len() < MAX_UNCONFIRMED_COUNT || range.start <= unconfirmed.ranges[0].start {
                subtract_range(&mut unconfirmed.ranges, range);
            }
        }
        if held.linked_epoch >= unconfirmed.linked_epoch {
            unconfirmed.linked_epoch = 0;
        }
        if *unconfirmed != previous {
            handover.idle_duration = Duration::ZERO;
        }
        handover.ignored_count = None;
    }
}
