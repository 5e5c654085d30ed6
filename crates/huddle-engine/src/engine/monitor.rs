//! Notices departures. While the group orders, each voter reports the voters that it no longer hears. While it is idle,
//! each voter pings its successor in the roster, and wakes the group with a report if that voter stops answering.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_link::{MemberId, Recipient, Sender};
use huddle_types::{Instant, Item, Medium, Roster, Voter, VoterId};

use super::Engine;
use crate::message::Message;
use crate::presence::{RangePings, STALL_TIMEOUT};
use crate::silence::SilenceDetector;

/// How long the successor may be silent before it is pinged: a base plus a term per voter, up to a maximum. The pings
/// of a group then take about the same airtime at any size up to 30 voters.
const BASE_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const SILENCE_TIMEOUT_PER_VOTER: Duration = Duration::from_millis(300);
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(13);
/// Every other voter pings this much earlier. Its own monitor overhears that ping, and so needs to send none.
const EARLY_PING_LEAD: Duration = Duration::from_secs(1);
/// Later pings are relayed, in case the successor is several hops away.
const NEIGHBOR_PING_COUNT: u32 = 4;
const MIN_PING_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PING_COUNT: u32 = 9;
/// A voter that syncs takes no turns, and sends a request at about this interval.
const MESSAGE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Monitor {
    /// When a message last came from each voter.
    heard_at: BTreeMap<MemberId, Option<Instant>>,
    successor: Option<Voter>,
    /// The start of the successor's silence, and the number of pings since.
    silent_since: Instant,
    ping_count: u32,
    silence_timeout: Duration,
    detector: SilenceDetector,
    range_pings: RangePings,
}

impl Monitor {
    pub fn set_roster(&mut self, now: Instant, roster: &Roster, own_voter: Option<VoterId>) {
        let members = roster.voters.iter().map(|voter| MemberId::from(&voter.key));
        // An added voter has just asked for admission, and in an idle group it has no reason to send anything soon.
        let added_at = (!self.heard_at.is_empty()).then_some(now);
        self.heard_at = members.map(|member| (member, *self.heard_at.get(&member).unwrap_or(&added_at))).collect();
        let own_index = own_voter.and_then(|id| roster.find_index(id)).filter(|_| roster.voters.len() > 1);
        self.successor = own_index.map(|index| roster.voters[(index + 1) % roster.voters.len()]);
        let timeout = BASE_SILENCE_TIMEOUT + SILENCE_TIMEOUT_PER_VOTER * roster.voters.len() as u32;
        self.silence_timeout =
            timeout.min(MAX_SILENCE_TIMEOUT) - EARLY_PING_LEAD * own_index.map_or(0, |index| index as u32 % 2);
        (self.silent_since, self.ping_count, self.range_pings) = (now, 0, RangePings::default());
    }
}

impl Engine {
    pub(super) fn record_heard_member(&mut self, sender: Sender) {
        self.monitor.heard_at.entry(sender.member).and_modify(|heard_at| *heard_at = Some(self.now));
    }

    fn get_last_message_time(&self, voter: &Voter) -> Option<Instant> {
        *self.monitor.heard_at.get(&MemberId::from(&voter.key))?
    }

    /// Overlapping probe trains can delay their senders' turns by more than the timeout of [`SilenceDetector`].
    fn get_last_probe_time(&self, voter: &Voter) -> Option<Instant> {
        self.link.get_last_probe_time(self.gossip.find_neighbor(voter.id)?.0)
    }

    pub(super) fn get_last_heard(&self, voter: &Voter) -> Option<Instant> {
        self.gossip.get_last_heard(voter.id).max(self.get_last_message_time(voter))
    }

    pub(super) fn get_roster_last_heard(&self) -> Option<Instant> {
        self.ledger.roster().voters.iter().filter_map(|voter| self.get_last_heard(voter)).max()
    }

    /// Returns the report for the event that this voter is creating, if it has one.
    pub(super) fn report_silence(&mut self) -> Option<Item> {
        let get_last_heard = |voter: &Voter| {
            let next_message_at = self.get_last_message_time(voter).map(|time| self.now.min(time + MESSAGE_INTERVAL));
            if voter.key == self.key {
                Some(self.now)
            } else {
                self.gossip.get_last_heard(voter.id).max(next_message_at).max(self.get_last_probe_time(voter))
            }
        };
        let last_heard =
            Vec::from_iter(self.ledger.roster().voters.iter().map(|voter| (voter.id, get_last_heard(voter))));
        let mut voters = self.monitor.detector.record_turn(self.now, &last_heard);
        // A report must be ordered, so reports of late turns would keep a group with irregular turns awake for good.
        let is_absent = |voter| {
            last_heard
                .iter()
                .any(|&(id, time)| id == voter && time.is_none_or(|time| self.now - time > BASE_SILENCE_TIMEOUT))
        };
        let is_busy = || {
            let mut items = self.consensus.iter_live_events().flat_map(|event| &event.body().payload.items);
            items.any(|item| !matches!(item, Item::ReportSilence(_)))
        };
        voters.retain(|&voter| self.ledger.accepts_silence_report(voter) && (is_absent(voter) || is_busy()));
        let report = (!voters.is_empty()).then_some(Item::ReportSilence(voters));
        report.inspect(|report| tracing::trace!(?report, "reporting silent voters"))
    }

    /// Wakes an idle group in which a leaver waits for this voter, because only an ordered event ends its silence.
    fn announce_return(&mut self) {
        let is_idle = !self.order.needs_blocks && !self.consensus.has_unordered_payload() && self.items.is_empty();
        if is_idle && self.get_signing_voter().is_some_and(|voter| self.ledger.is_awaited_by_leaver(voter)) {
            self.submit_item(Item::RequestCheckpoint);
        }
    }

    /// Pings the voters that have left direct range and that no predecessor monitors, while a neighbor can relay that.
    fn ping_distant_voters(&mut self) {
        if self.progress.is_stalled(self.now) || self.dormancy.is_dormant() {
            return;
        }
        let (voters, mut due_voters) = (&self.ledger.roster().voters, Vec::new());
        for voter in voters.iter().filter(|voter| voter.key != self.key) {
            // The neighbors' frames drive this check, so it needs no timer, and a node that hears nobody sends no ping.
            if let Some(heard_at) = self.get_last_heard(voter)
                && self.monitor.range_pings.get_ping_time(voter.id, heard_at, voters.len())
                    <= self.gossip.get_last_frame_time()
                && self.gossip.find_neighbor(voter.id).is_some()
                && !self.ledger.accepts_silence_report(voter.id)
            {
                due_voters.push(*voter);
            }
        }
        for voter in due_voters {
            self.monitor.range_pings.record_ping(self.now, voter.id);
            self.send_relayed_ping(&voter);
        }
    }

    /// On a broadcast medium the ping is flooded, because the route to a voter that has just left direct range is stale.
    fn send_relayed_ping(&mut self, voter: &Voter) {
        let is_broadcast = self.medium == Medium::Broadcast;
        let recipient = if is_broadcast { Recipient::All } else { Recipient::Member((&voter.key).into()) };
        self.send_message(recipient, &Message::Ping(voter.id));
    }

    pub(super) fn monitor_successor(&mut self) {
        self.announce_return();
        self.ping_distant_voters();
        let successor = self.monitor.successor.filter(|voter| self.ledger.accepts_silence_report(voter.id));
        // A stalled group suspends nobody.
        let Some(successor) = successor.filter(|_| !self.progress.is_stalled(self.now)) else { return };
        let ping_interval = MIN_PING_INTERVAL.max(self.gossip.get_round_trip());
        if let Some(heard_at) = self.get_last_heard(&successor).filter(|&at| at > self.monitor.silent_since) {
            (self.monitor.silent_since, self.monitor.ping_count) = (heard_at, 0);
        }
        while self.check_timer(
            self.monitor.silent_since + self.monitor.silence_timeout + ping_interval * self.monitor.ping_count,
        ) {
            if self.monitor.ping_count == MAX_PING_COUNT {
                tracing::debug!(voter = ?successor.id, "waking the group because a voter does not answer");
                self.monitor.detector.mark_silent(self.now, successor.id);
                self.submit_item(Item::ReportSilence(vec![successor.id]));
                (self.monitor.silent_since, self.monitor.ping_count) = (self.now, 0);
            } else {
                // After a pause of this process, the pings must still be spread over time.
                let scheduled_silence = self.monitor.silence_timeout + ping_interval * self.monitor.ping_count;
                self.monitor.silent_since = self.now.saturating_sub(scheduled_silence);
                self.monitor.ping_count += 1;
                if self.monitor.ping_count > NEIGHBOR_PING_COUNT || self.medium != Medium::Broadcast {
                    self.send_relayed_ping(&successor);
                } else {
                    self.send_message(Recipient::Neighbors, &Message::Ping(successor.id));
                }
            }
        }
    }

    pub(super) fn handle_ping(&mut self, sender: Sender, voter: VoterId) {
        if self.creator.voter == Some(voter) && !self.ledger.is_closed() {
            self.send_message(Recipient::Member(sender.member), &Message::Pong);
        }
    }

    /// Returns whether work has waited for some seconds with no progress in ordering. A
    /// [`StatusChanged`](crate::Notification::StatusChanged) follows each change.
    pub fn is_stalled(&self) -> bool {
        !self.ledger.is_closed() && self.progress.is_stalled(self.now)
    }

    /// Returns how many of the missing voters a quorum needs.
    pub(super) fn count_needed_voters(&self, now: Instant) -> usize {
        self.compute_quorum_shortfall(&self.list_missing_voters(now))
    }

    /// Returns how many of `missing_voters` a quorum needs.
    pub(super) fn compute_quorum_shortfall(&self, missing_voters: &[&Voter]) -> usize {
        let roster = &self.report.roster;
        (roster.get_quorum() + missing_voters.len()).saturating_sub(roster.voters.len())
    }

    /// Returns the voters that the status lists as missing. If the unheard ones do not explain a stall, it adds those that
    /// do not create the event which the order needs from them, as is the case for a voter that sends but does not receive.
    pub(super) fn list_unavailable_voters(&self, now: Instant) -> Vec<&Voter> {
        let unheard = self.list_missing_voters(now);
        let is_stalled = self.progress.is_stalled(now) && self.is_radio_on() && !self.ledger.is_closed();
        let is_behind = self.gossip.is_lagging(now) || self.gossip.is_group_far_ahead(now);
        if !is_stalled || is_behind || self.compute_quorum_shortfall(&unheard) > 0 {
            return unheard;
        }
        let is_event_overdue = |voter: &Voter| self.lacks_recent_event(voter, now) && self.needs_event(voter.id, false);
        self.report.roster.voters.iter().filter(|voter| unheard.contains(voter) || is_event_overdue(voter)).collect()
    }

    /// Returns whether `voter` is another one, of which no event has arrived within [`STALL_TIMEOUT`].
    pub(super) fn lacks_recent_event(&self, voter: &Voter, now: Instant) -> bool {
        voter.key != self.key
            && self.gossip.get_last_event_time(voter.id).is_none_or(|time| now - time >= STALL_TIMEOUT)
    }

    /// Returns the voters that this node has not heard recently.
    pub(super) fn list_missing_voters(&self, now: Instant) -> Vec<&Voter> {
        let voters = &self.report.roster.voters;
        let cutoff = self.progress.get_presence_cutoff(now, voters.len());
        // A summary names no sender and is not relayed. So an idle voter that is bound to no neighbor, because it has
        // signed no event or is out of direct range, stays as present as it last was for as long as the group is audible.
        let is_idle_group_audible = !self.progress.is_stalled(now) && self.gossip.get_last_frame_time() >= cutoff;
        // So does a voter whose departure its predecessor would report, because that report wakes the group.
        let has_monitor = |voter: &Voter| {
            self.ledger.accepts_silence_report(voter.id) && self.get_roster_last_heard() >= Some(cutoff)
        };
        let is_present = |voter: &Voter, heard_at: Instant| {
            heard_at >= cutoff
                || is_idle_group_audible
                    && (self.gossip.find_neighbor(voter.id).is_none() || has_monitor(voter))
                    && heard_at >= self.progress.get_presence_cutoff(heard_at, voters.len())
        };
        let lost_key = self.find_lost_sole_voter();
        let is_missing = |voter: &&Voter| {
            Some(voter.key) == lost_key
                || voter.key != self.key
                    && !self.get_last_heard(voter).is_some_and(|heard_at| is_present(voter, heard_at))
        };
        voters.iter().filter(is_missing).filter(|_| self.is_radio_on() && !self.ledger.is_closed()).collect()
    }
}
