//! Keeps a lost or restored store in `catching_up` until it holds the log again, because its user takes the end of
//! that phase as the time to restore the next device.
//!
//! Unanswered queries may be due to an outage, so the wait ends early only if a quorum says that it lacks the records too.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use huddle_catchup::Inventory;
use huddle_link::{MemberId, Recipient, Sender};
use huddle_store::LogPageQuery;
use huddle_types::{Genesis, Instant, Position, Voter};

use super::Engine;
use super::log_handover::MAX_RANGE_COUNT;
use crate::message::Message;

/// After this many unanswered backfill queries in a row, the node asks the voters what they hold.
const MAX_FAILURE_COUNT: u64 = 2;
/// The time between two gap queries: a base and a term per voter.
const QUERY_INTERVAL: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(500));
/// For how long a customer runs backfill after a reply to another member's gap query.
const PROXY_BACKFILL_DURATION: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct LogRestore {
    /// The log's length when this process was first current with a verified store and an open account. Later gaps are due to no restore or join.
    verified_length: Option<Position>,
    /// The number of failed backfill queries before the gaps last changed.
    earlier_failure_count: u64,
    next_query_at: Instant,
    /// The voters that have replied since that change that they hold no part of the gaps.
    lacking_voters: BTreeSet<MemberId>,
    /// Until this time, a customer fetches the log for a member that may have no other neighbor.
    proxy_backfill_until: Instant,
}

impl Engine {
    /// Returns whether this node still fetches what a lost or restored store held, or the second copy of the log.
    pub(super) fn is_restoring_log(&self) -> bool {
        let (restore, roster) = (&self.gaps.restore, self.ledger.roster());
        let is_lost = |position| {
            (self.signer.is_restored || self.is_senior_voter())
                && restore.verified_length.is_none_or(|length| position < length)
                // In a larger roster, every sleep under load leaves a gap that other voters hold.
                || self.is_senior_voter() && roster.voters.len() < Genesis::DEFAULT_MIN_VOTERS.into()
                || position < self.local.unknown_entries_end
        };
        let lacks_records =
            |voter: &&Voter| voter.key == self.key || restore.lacking_voters.contains(&MemberId::from(&voter.key));
        self.find_log_gap().is_some_and(is_lost)
            && !self.is_customer()
            && !self.store.are_foreign_records_discarded()
            // The voters of a dissolved group may never meet again.
            && (!self.is_backfill_stalled()
                || !self.ledger.is_closed() && roster.voters.iter().filter(lacks_records).count() < roster.get_quorum())
    }

    /// Returns whether this is one of the two oldest accounts of the roster, which may hold the only copies.
    pub(super) fn is_senior_voter(&self) -> bool {
        let roster = self.ledger.roster();
        (roster.find_voter_by_key(&self.key))
            .is_some_and(|own| roster.voters.iter().filter(|voter| voter.account < own.account).count() < 2)
    }

    /// Returns whether this customer fetches other members' records, so that a restoring neighbor can fetch them from it.
    pub(super) fn is_backfill_proxy(&self) -> bool {
        self.now < self.gaps.restore.proxy_backfill_until
    }

    pub(super) fn is_backfill_stalled(&self) -> bool {
        self.catch_up.get_statistics().failed_backfill_count
            >= self.gaps.restore.earlier_failure_count + MAX_FAILURE_COUNT
    }

    /// Forgets the failures and replies that precede a change of the gaps.
    pub(super) fn reset_gap_queries(&mut self) {
        self.gaps.restore.earlier_failure_count = self.catch_up.get_statistics().failed_backfill_count;
        self.gaps.restore.lacking_voters.clear();
    }

    fn list_queried_gaps(&self) -> Vec<Range<Position>> {
        self.gaps.synced.log.iter().take(MAX_RANGE_COUNT).cloned().collect()
    }

    pub(super) fn advance_log_restore(&mut self) {
        if self.is_account_closed() {
            self.gaps.restore.verified_length = None;
        } else if self.gaps.restore.verified_length.is_none() && self.signer.is_verified() && self.is_current() {
            self.gaps.restore.verified_length = Some(self.ledger.log().length());
        }
        if !self.is_backfill_stalled() || !self.is_restoring_log() || self.has_ended() {
            return;
        }
        if self.gaps.restore.next_query_at <= self.now {
            let voter_count = self.ledger.roster().voters.len() as u32;
            self.gaps.restore.next_query_at = self.now + QUERY_INTERVAL.0 + QUERY_INTERVAL.1 * voter_count;
            self.send_message(Recipient::All, &Message::GapQuery(self.list_queried_gaps()));
        }
        self.set_deadline(Some(self.gaps.restore.next_query_at));
    }

    pub(super) fn handle_gap_query(&mut self, gaps: Vec<Range<Position>>) {
        let is_valid = gaps.len() <= MAX_RANGE_COUNT && gaps.iter().all(|gap| gap.end <= self.report.head.length);
        if is_valid && self.ledger.roster().find_voter_by_key(&self.key).is_some() {
            let mut held = self.gaps.synced.select_held_ranges(gaps.clone());
            held.truncate(MAX_RANGE_COUNT);
            // The sender would wait forever for records whose Merkle nodes are lost.
            held.retain(|range| {
                let query = LogPageQuery { range: range.start..range.start + 1, tree_length: self.report.head.length };
                !matches!(self.store.read_page(&query), Ok(None))
            });
            self.send_message(Recipient::All, &Message::GapReply { gaps, held });
        }
    }

    pub(super) fn handle_gap_reply(&mut self, sender: Sender, gaps: &[Range<Position>], held: Vec<Range<Position>>) {
        let is_voter = self.ledger.roster().voters.iter().any(|voter| MemberId::from(&voter.key) == sender.member);
        if !is_voter || held.len() > MAX_RANGE_COUNT {
            return;
        }
        if self.is_customer() && self.gaps.synced.select_held_ranges(held.clone()) != held {
            // The requester's neighbors have not answered, and backfill travels one hop. Customers may be its only path.
            self.gaps.restore.proxy_backfill_until = self.now + PROXY_BACKFILL_DURATION;
        } else if !self.is_restoring_log() || gaps != self.list_queried_gaps() {
            return;
        }
        if held.is_empty() {
            self.gaps.restore.lacking_voters.insert(sender.member);
        } else {
            // As for a leaver, backfill ends its pause and asks the sender for what it holds.
            let inventory = Inventory { ranges: held, linked_epoch: 0 };
            self.call_catch_up(|catch_up, context| catch_up.handle_departure(context, sender, &inventory));
        }
    }
}
