//! Finds a fork of which each side of a partition has verified one side.
//!
//! A member that returns by a checkpoint drops its unordered events, so no voter ever cites them. Instead it broadcasts a
//! short hash of each voter's last one. A member that holds another event with that id answers with its signed header.
//! Nobody cites anything in an idle group either, so there the members without a vote announce their last events at intervals.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use huddle_consensus::Consensus;
use huddle_gossip::{Gossip, compute_repayment_time};
use huddle_link::Link;
use huddle_store::{Result as StoreResult, Table};
use huddle_types::{Event, EventId, ForkProof, Hash, Instant, MAX_VOTERS, Sequence, SignedHeader};
use rand::RngExt;

use super::Evidence;
use super::history::HeaderHistory;
use crate::context::Context;
use crate::message::{BranchMessage, EventTag};
use crate::node_view::NodeView;
use crate::presence::MAX_SMALL_VOTER_COUNT;

/// The skipped events whose announcements are not finished.
const SKIPPED_TIPS: Table<(), BTreeSet<EventId>> = Table::new("engine.skipped_tips");
/// The tags of one announcement: the two tips per voter of one checkpoint. Further tips get their own announcements.
const MAX_TAG_COUNT: usize = 2 * MAX_VOTERS;
const MAX_HEADER_COUNT: usize = 10;
/// Agreement gets no answer, so an announcement is repeated against loss.
const ANNOUNCEMENT_COUNT: u32 = 4;
/// The delay of the first announcement, which leaves the channel to the sync. It doubles with each one.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(4);
/// The same for a node that has asked to leave or whose group has ended, which may soon delete its headers.
const FINAL_ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(150);
/// How long such a node waits for the answers to its last announcement.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const IDLE_ANNOUNCEMENT_INTERVAL: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(20);
/// Members that return together announce together, and each announcement has several answers. In a large group each waits
/// for a random part of this much per voter, which is about six times the airtime that they take at 1 Mbit/s.
const ANNOUNCEMENT_SPREAD_PER_VOTER: Duration = Duration::from_millis(100);
/// Bounds how long a large or slow group of several hops leaves a fork unexposed.
const MAX_ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(120);
/// Times the number of members, the interval between a node's answers. Announcements are not signed.
const ANSWER_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Headers {
    history: HeaderHistory,
    skipped_tips: BTreeSet<EventId>,
    sent_count: u32,
    announce_at: Option<Instant>,
    last_announced_at: Option<Instant>,
    idle_announce_at: Option<Instant>,
    next_headers_at: Instant,
    next_tags_at: Instant,
}

impl Headers {
    /// Returns the time of the next announcement, and draws it if there is none.
    fn schedule_announcement(&mut self, context: &mut Context, first_delay: Duration) -> Instant {
        if context.node().has_ended() {
            let latest_time = context.now + FINAL_ANNOUNCEMENT_DELAY * (1 << self.sent_count);
            return *self.announce_at.insert(self.announce_at.map_or(latest_time, |time| time.min(latest_time)));
        }
        *self.announce_at.get_or_insert_with(|| {
            let voter_count = context.ledger.roster().voters.len();
            let rank = if voter_count > MAX_SMALL_VOTER_COUNT { context.rng.random_range(0..voter_count) } else { 0 };
            context.now + first_delay * (1 << self.sent_count) + ANNOUNCEMENT_SPREAD_PER_VOTER * rank as u32
        })
    }

    /// Returns the tips to announce now, and removes them if this is their last announcement.
    fn take_announcement(&mut self) -> Vec<EventId> {
        let tips = Vec::from_iter(self.skipped_tips.iter().copied().take(MAX_TAG_COUNT));
        self.sent_count = (self.sent_count + 1) % ANNOUNCEMENT_COUNT;
        if self.sent_count == 0 {
            self.skipped_tips.retain(|id| Some(id) > tips.last());
        }
        tips
    }
}

/// The `salt` keeps a forker from choosing two events with one tag.
fn compute_tag(salt: [u8; 8], signed: &SignedHeader) -> EventTag {
    (signed.header.id, Hash::compute("huddle/event-tag", &(salt, signed.header)).truncate())
}

impl Evidence {
    pub(super) fn load_headers(&mut self, context: &mut Context) -> StoreResult<()> {
        self.headers.history = HeaderHistory::load(context.store)?;
        self.headers.skipped_tips = context.store.get_row(&SKIPPED_TIPS, &())?.unwrap_or_default();
        Ok(())
    }

    /// Keeps the header of `event`, which the journal holds.
    pub fn record_header(&mut self, context: &mut Context, event: &Event) {
        let roster = context.ledger.roster();
        let (key, voter_count) = (roster.find_voter(event.id().voter).map(|voter| voter.key), roster.voters.len());
        if let Some(key) = key.filter(|&key| key != context.key)
            && !self.compare_header(context, *event.signed_header())
        {
            self.headers.history.insert_header(*event.signed_header(), key, voter_count);
        }
    }

    /// Stores the headers, because the journal drops their events in the next commit.
    pub fn save_headers(&mut self, context: &mut Context) {
        self.headers.history.save_changes(context.store);
    }

    pub fn delete_headers(&mut self, context: &mut Context) {
        self.headers.history.delete_batches(context.store);
    }

    /// Plans to announce each voter's last unordered event, because a checkpoint is about to replace the ledger.
    pub fn save_skipped_tips(&mut self, context: &mut Context, consensus: &Consensus) {
        // An incomplete event can be from the other side of a fork, so it does not stand for the events before it.
        let complete_ids = BTreeSet::from_iter(consensus.iter_complete_events().map(|event| event.id()));
        for voter in context.ledger.roster().voters.iter().map(|voter| voter.id) {
            let ordered_id = EventId { voter, sequence: context.node().get_ordered_sequence(voter) };
            let end_id = EventId { voter, sequence: Sequence::MAX };
            let last_id = self.headers.history.find_last_header(end_id).map(|(signed, _)| signed.header.id);
            if let Some(last_id) = last_id.filter(|&id| id > ordered_id) {
                let last_complete_id = complete_ids.range(ordered_id..=last_id).next_back();
                self.headers.skipped_tips.extend([last_id].iter().chain(last_complete_id));
            }
        }
        let headers = &mut self.headers;
        (headers.sent_count, headers.announce_at) = (0, None);
        if !headers.skipped_tips.is_empty() {
            headers.history.pin_latest_batches();
            context.store.put_row(&SKIPPED_TIPS, &(), &headers.skipped_tips);
        }
        self.save_headers(context);
    }

    /// Over several hops nearly every member relays an announcement, and many members restore a checkpoint together.
    fn compute_announcement_delay(&self, node: NodeView, gossip: &Gossip, link: &Link) -> Duration {
        if !gossip.spans_several_hops() {
            return ANNOUNCEMENT_DELAY;
        }
        let (channel, voter_count) = (link.get_channel_estimate(), node.ledger.roster().voters.len());
        let byte_count = self.headers.skipped_tips.len().min(MAX_TAG_COUNT) * size_of::<EventTag>();
        let delay = compute_repayment_time(channel, byte_count, voter_count) * voter_count as u32;
        delay.clamp(ANNOUNCEMENT_DELAY, MAX_ANNOUNCEMENT_DELAY)
    }

    fn can_announce_tips(&self, node: NodeView) -> bool {
        !self.headers.skipped_tips.is_empty()
            && node.status.is_current
            && (!node.progress.is_stalled(node.now) || node.ledger.is_dissolved() || node.is_account_closed())
    }

    /// Returns whether announcements of skipped tips or their answers are to come.
    pub(super) fn is_comparing_tips(&self, context: &mut Context) -> bool {
        self.can_announce_tips(context.node())
            || self.headers.last_announced_at.is_some_and(|time| !context.check_timer(time + ANSWER_TIMEOUT))
    }

    /// Announces the last events at intervals, if this member follows a small group that `is_idle` without a vote.
    pub fn announce_idle_tips(&mut self, context: &mut Context, is_idle: bool) {
        let node = context.node();
        let is_observer = is_idle && node.status.voter.is_none() && node.status.is_current;
        if !is_observer
            || node.ledger.roster().voters.len() > MAX_SMALL_VOTER_COUNT
            || node.has_ended()
            || node.is_customer()
        {
            self.headers.idle_announce_at = None;
            return;
        }
        if self.headers.idle_announce_at.take_if(|time| *time <= context.now).is_some() {
            self.announce_last_events(context);
        }
        let draw_time = || context.now + context.rng.random_range(IDLE_ANNOUNCEMENT_INTERVAL);
        let announce_at = *self.headers.idle_announce_at.get_or_insert_with(draw_time);
        context.set_deadline(Some(announce_at));
    }

    pub(super) fn announce_last_events(&mut self, context: &mut Context) {
        let ids =
            context.ledger.roster().voters.iter().map(|voter| EventId { voter: voter.id, sequence: Sequence::MAX });
        self.send_event_tags(context, &self.list_last_headers(ids), false);
    }

    pub fn announce_skipped_tips(&mut self, context: &mut Context, gossip: &Gossip, link: &Link) {
        if !self.can_announce_tips(context.node()) {
            return;
        }
        let first_delay = self.compute_announcement_delay(context.node(), gossip, link);
        let announce_at = self.headers.schedule_announcement(context, first_delay);
        if !context.check_timer(announce_at) {
            return;
        }
        let ids = self.headers.take_announcement();
        self.send_event_tags(context, &self.list_last_headers(ids.into_iter()), false);
        let headers = &mut self.headers;
        (headers.announce_at, headers.last_announced_at) = (None, Some(context.now));
        if headers.skipped_tips.is_empty() {
            context.store.delete_row(&SKIPPED_TIPS, &());
            return;
        } else if headers.sent_count == 0 {
            context.store.put_row(&SKIPPED_TIPS, &(), &headers.skipped_tips);
        }
        let announce_at = headers.schedule_announcement(context, first_delay);
        context.set_deadline(Some(announce_at));
    }

    /// Returns the last held header up to each of `ids`, unless its voter is exposed.
    fn list_last_headers(&self, ids: impl Iterator<Item = EventId>) -> Vec<SignedHeader> {
        let held = ids.take(MAX_TAG_COUNT).filter_map(|id| self.headers.history.find_last_header(id));
        held.filter(|(_, key)| !self.proofs.contains_key(key)).map(|(signed, _)| signed).collect()
    }

    fn send_event_tags(&mut self, context: &mut Context, headers: &[SignedHeader], is_answer: bool) {
        if !headers.is_empty() {
            let salt = context.rng.random();
            let tags = headers.iter().map(|signed| compute_tag(salt, signed)).collect();
            self.send_branch_message(context, BranchMessage::Events { salt, tags, is_answer });
        }
    }

    pub(super) fn answer_event_tags(
        &mut self,
        context: &mut Context,
        link: &Link,
        salt: [u8; 8],
        tags: &[EventTag],
        is_answer: bool,
    ) {
        let held = self.list_last_headers(tags.iter().map(|&(id, _)| id));
        let (mut conflicting, earlier): (Vec<_>, Vec<_>) = (held.into_iter())
            .filter(|signed| !tags.contains(&compute_tag(salt, signed)))
            .partition(|signed| tags.iter().any(|&(id, _)| id == signed.header.id));
        let next_answer_at = context.now + ANSWER_INTERVAL_PER_MEMBER * link.count_members() as u32;
        if !conflicting.is_empty() && context.now >= self.headers.next_headers_at {
            self.headers.next_headers_at = next_answer_at;
            conflicting.truncate(MAX_HEADER_COUNT);
            self.send_branch_message(context, BranchMessage::Headers(conflicting));
        }
        // The sender's side of a fork may be the longer one, and then only the sender can compare them.
        let is_due = !earlier.is_empty() && !is_answer && context.now >= self.headers.next_tags_at;
        if is_due && self.should_answer_branch(context) {
            self.headers.next_tags_at = next_answer_at;
            self.send_event_tags(context, &earlier, true);
        }
    }

    pub(super) fn compare_headers(&mut self, context: &mut Context, headers: &[SignedHeader]) {
        for &signed in headers.iter().take(MAX_HEADER_COUNT) {
            self.compare_header(context, signed);
        }
    }

    /// Keeps the proof if `signed` is authentic and conflicts with a held header. Returns whether one has its id.
    fn compare_header(&mut self, context: &mut Context, signed: SignedHeader) -> bool {
        let Some((held, key)) = self.headers.history.find_header(signed.header.id) else { return false };
        let proof = ForkProof::new(*context.ledger.group(), key, [held, signed]);
        if !self.proofs.contains_key(&key) && proof.verify(context.verifier) {
            self.record_fork_proof(context, proof);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use huddle_types::VoterId;

    use super::*;

    /// Two checkpoints in a group of 80 skip four tips per voter.
    #[test]
    fn every_tip_of_two_checkpoints_gets_all_its_announcements() {
        let list_tips = |voter| [10, 12, 50, 52].map(|sequence| EventId { voter: VoterId(voter), sequence });
        let tips = BTreeSet::from_iter((0..80).flat_map(list_tips));
        assert!(tips.len() > MAX_TAG_COUNT);
        let mut headers = Headers { skipped_tips: tips.clone(), ..Headers::default() };
        let mut announcement_counts = BTreeMap::new();
        for _ in 0..2 * ANNOUNCEMENT_COUNT {
            let announced = headers.take_announcement();
            assert!(announced.len() <= MAX_TAG_COUNT);
            announced.into_iter().for_each(|id| *announcement_counts.entry(id).or_insert(0) += 1);
        }
        assert_eq!(announcement_counts, tips.into_iter().map(|id| (id, ANNOUNCEMENT_COUNT)).collect());
        assert!(headers.skipped_tips.is_empty());
    }
}
