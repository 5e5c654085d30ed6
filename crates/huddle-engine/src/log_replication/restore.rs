//! Decides whether this device is still fetching a copy that the group counts on. Its user takes the end of that as the
//! time to restore the next device.
//!
//! The group counts on the two oldest voters, and on what a lost or restored store held. Unanswered queries may be due
//! to an outage, so the wait ends early only if a quorum signs that it lacks the records too.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use huddle_catchup::Inventory;
use huddle_link::{Recipient, Sender};
use huddle_store::LogPageQuery;
use huddle_types::{AccountId, Instant, Position, Voter};
use rand::{Rng, RngExt};

use super::{Context, LogReplication, MAX_RANGE_COUNT, Output};
use crate::message::{GapQuery, GapReply, ReplicationMessage, Salt, Signed};

/// After this many unanswered backfill queries in a row, the node asks the voters what they hold.
const MAX_FAILURE_COUNT: u64 = 2;
/// The time between two gap queries: a base and a term per voter.
const QUERY_INTERVAL: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(500));
/// For how long a customer runs backfill after a reply to another member's gap query.
const PROXY_BACKFILL_DURATION: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Restore {
    /// The log's length when this process was first current with a verified store and an open account. Later gaps are
    /// due to no restore.
    verified_length: Option<Position>,
    /// The number of failed backfill queries before the gaps last changed.
    earlier_failure_count: u64,
    /// The salt of the queries since that change.
    salt: Option<Salt>,
    /// The voters that have replied to those that they hold no part of the gaps.
    lacking_voters: BTreeSet<AccountId>,
    next_query_at: Instant,
    /// Until this time, a customer fetches the log for a member that may have no other neighbor.
    proxy_backfill_until: Instant,
}

impl Restore {
    /// Forgets the failures and replies that precede a change of the gaps.
    pub fn forget_replies(&mut self, failed_backfill_count: u64) {
        (self.earlier_failure_count, self.salt) = (failed_backfill_count, None);
        self.lacking_voters.clear();
    }
}

/// Returns whether this is one of the two oldest accounts of the roster.
fn is_senior_voter(context: &Context) -> bool {
    let voters = &context.ledger.roster().voters;
    voters.iter().any(|voter| Some(voter.account) == context.account)
        && voters.iter().filter(|voter| Some(voter.account) < context.account).count() < 2
}

impl LogReplication {
    /// Returns whether this node still fetches what a lost or restored store held, or one of the group's two copies.
    pub fn is_restoring_log(&self, context: &Context) -> bool {
        let restore = &self.restore;
        let is_needed = |gap: &Range<Position>| {
            is_senior_voter(context)
                || context.is_restored && restore.verified_length.is_none_or(|length| gap.start < length)
                || gap.start < context.unknown_entries_end
        };
        self.get_log_gaps().first().is_some_and(is_needed)
            && !context.is_customer
            && !context.store.are_foreign_records_discarded()
            // The voters of a dissolved group may never meet again.
            && (!self.is_backfill_stalled(context.failed_backfill_count)
                || !context.ledger.is_closed() && !self.are_gaps_lost(context))
    }

    /// Returns whether no member answers the backfill, and a quorum has signed that it holds no part of this node's gaps.
    pub fn are_gaps_lost(&self, context: &Context) -> bool {
        let roster = context.ledger.roster();
        let lacks_records = |voter: &&Voter| {
            Some(voter.account) == context.account || self.restore.lacking_voters.contains(&voter.account)
        };
        !self.get_log_gaps().is_empty()
            && self.is_backfill_stalled(context.failed_backfill_count)
            && roster.voters.iter().filter(lacks_records).count() >= roster.get_quorum()
    }

    /// Like [`Self::is_restoring_log`], but not for a device that only lacks entries of an earlier membership.
    pub fn is_restoring_shared_copy(&self, context: &Context) -> bool {
        (context.is_restored || is_senior_voter(context)) && self.is_restoring_log(context)
    }

    /// Returns whether this customer fetches other members' records, so that a restoring neighbor can fetch them from it.
    pub fn is_backfill_proxy(&self, now: Instant) -> bool {
        now < self.restore.proxy_backfill_until
    }

    /// Returns whether no member has answered the last backfill queries.
    pub fn is_backfill_stalled(&self, failed_backfill_count: u64) -> bool {
        failed_backfill_count >= self.restore.earlier_failure_count + MAX_FAILURE_COUNT
    }

    /// Notes that the node is current with a verified store, so that a later gap is not due to a restore.
    pub fn record_verified_length(&mut self, log_length: Position) {
        self.restore.verified_length.get_or_insert(log_length);
    }

    fn list_queried_gaps(&self) -> Vec<Range<Position>> {
        self.get_log_gaps().iter().take(MAX_RANGE_COUNT).cloned().collect()
    }

    /// Sends the gap query if it is due, and returns when the next one is.
    pub(super) fn send_gap_query(&mut self, context: &Context, rng: &mut impl Rng) -> Option<Instant> {
        if context.is_account_closed {
            self.restore.verified_length = None;
        }
        // A leave waits for the pending requests, unless the replies show that their results are lost.
        let has_ended = (context.is_account_closed || context.is_leaving) && !context.has_pending_request
            || context.ledger.is_dissolved();
        if has_ended || !self.is_backfill_stalled(context.failed_backfill_count) || !self.is_restoring_log(context) {
            return None;
        }
        if self.restore.next_query_at <= context.now {
            let voter_count = context.ledger.roster().voters.len() as u32;
            self.restore.next_query_at = context.now + QUERY_INTERVAL.0 + QUERY_INTERVAL.1 * voter_count;
            let salt = *self.restore.salt.get_or_insert_with(|| rng.random());
            let query = GapQuery { salt, gaps: self.list_queried_gaps() };
            self.send_message(Recipient::All, ReplicationMessage::GapQuery(query));
        }
        Some(self.restore.next_query_at)
    }

    pub(super) fn handle_gap_query(&mut self, context: &Context, query: GapQuery) {
        let tree_length = context.reported_length;
        let is_valid = query.gaps.len() <= MAX_RANGE_COUNT && query.gaps.iter().all(|gap| gap.end <= tree_length);
        if is_valid && context.ledger.roster().voters.iter().any(|voter| Some(voter.account) == context.account) {
            let mut held = self.gaps.select_held_ranges(query.gaps.clone());
            held.truncate(MAX_RANGE_COUNT);
            // The sender would wait forever for records whose Merkle nodes are lost.
            held.retain(|range| {
                let page_query = LogPageQuery { range: range.start..range.start + 1, tree_length };
                !matches!(context.store.read_page(&page_query), Ok(None))
            });
            let signed = context.sign_content(GapReply { query, held });
            self.send_message(Recipient::All, ReplicationMessage::GapReply(Box::new(signed)));
        }
    }

    pub(super) fn handle_gap_reply(&mut self, context: &Context, sender: Sender, signed: Signed<GapReply>) {
        let GapReply { query, held } = &signed.content;
        let Some(voter) = context.ledger.roster().find_voter_by_key(&signed.key) else { return };
        if held.len() > MAX_RANGE_COUNT {
            return;
        }
        // The requester's neighbors have not answered, and backfill travels one hop. Customers may be its only path.
        let is_proxy = context.is_customer && self.gaps.select_held_ranges(held.clone()) != *held;
        let is_own_query = self.restore.salt == Some(query.salt) && query.gaps == self.list_queried_gaps();
        if !(is_proxy || is_own_query) || !context.is_authentic(&signed) {
            return;
        }
        if is_proxy {
            self.restore.proxy_backfill_until = context.now + PROXY_BACKFILL_DURATION;
        }
        if held.is_empty() {
            self.restore.lacking_voters.insert(voter.account);
        } else {
            self.outputs.push_back(Output::Source(sender, Inventory { ranges: signed.content.held, linked_epoch: 0 }));
        }
    }
}
