//! Carries events over several broadcast hops.
//!
//! Members report their distance in hops to each voter. For each event and each member out of its creator's range, one of
//! that member's nearer neighbors repeats the event in its next turn: the one with the highest rank. Ranks are drawn per
//! event, so a relay that fails or lies costs a few events, which coded repair and pulls replace like any loss.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use huddle_link::PeerTable;
use huddle_types::{EventId, Instant, PeerId, VoterId};
use rustc_hash::FxBuildHasher;

use crate::loss_meter::get_range_timeout;
use crate::pool::Table;
use crate::wire::{FrameFlags, HopCounts};

/// A member that hears fewer of the voters gets the other events from relays. Otherwise they count as lost.
pub(crate) const MIN_ONE_HOP_FRACTION: f64 = 0.8;
/// A member that hears fewer of the voters gets no more symbols from each, and relies on pulls.
pub(crate) const MIN_SENDER_FRACTION: f64 = 0.3;
/// One late parent releases several periods' events at once. After a longer backlog, the receivers have pulled the older
/// events elsewhere.
const MAX_QUEUED_EVENTS_PER_VOTER: usize = 4;

#[derive(Default)]
struct Neighbor {
    /// `None` if it takes no turns, and so relays nothing.
    voter: Option<VoterId>,
    /// Whether it is in the roster of its report. A voter that cannot create an event reports outside a turn.
    is_in_roster: bool,
    hop_counts: BTreeMap<VoterId, u8>,
    needs_relays: bool,
    /// Whether its counts above 1 are one too high, because it has a backlog.
    has_backlog: bool,
}

impl Neighbor {
    /// Returns its hops to `voter`. A backlog comes and goes with each turn, and must not change the distances behind it.
    fn get_distance(&self, voter: VoterId) -> Option<u8> {
        let &count = self.hop_counts.get(&voter)?;
        Some(count - u8::from(self.has_backlog && (3..HopCounts::MAX_COUNT).contains(&count)))
    }

    /// Returns whether this is a voter that reports no path to `creator`. A report outside a turn counts only if the
    /// reachable voters are no quorum.
    fn is_voter_disconnected_from(&self, creator: VoterId) -> bool {
        let voter_count = self.hop_counts.len();
        // Voters that have lost a path increment each other's counts, which can take 20 s to reach `MAX_COUNT`.
        let is_unreachable = |&count: &u8| count == HopCounts::MAX_COUNT || usize::from(count) > voter_count;
        let lacks_quorum = || 3 * self.hop_counts.values().copied().filter(is_unreachable).count() >= voter_count;
        self.hop_counts.get(&creator).is_some_and(is_unreachable)
            && (self.voter.is_some() || self.is_in_roster && lacks_quorum())
    }
}

#[derive(Default)]
pub(crate) struct Relay {
    neighbors: PeerTable<Neighbor>,
    /// Stands still while the group is idle, so that the reports outlast that.
    active_time: Instant,
    /// When this node last heard enough voters.
    one_hop_time: Instant,
    own: Neighbor,
    sent_report: Option<HopCounts>,
    queue: VecDeque<Arc<[u8]>>,
}

fn compute_rank(id: EventId, relay: VoterId) -> u64 {
    FxBuildHasher.hash_one(FxBuildHasher.hash_one((id, relay)))
}

impl Relay {
    /// Returns whether this node needs relays.
    pub fn is_needed(&self) -> bool {
        self.own.needs_relays
    }

    /// Returns whether this node or a neighbor needs relays.
    pub fn is_active(&self) -> bool {
        self.own.needs_relays || self.neighbors.values().any(|neighbor| neighbor.needs_relays)
    }

    /// Records the `report` of `peer`, whose voter id is `voter`. It counts as a relay only if `flags` are a turn's.
    pub fn record_report(
        &mut self,
        peer: PeerId,
        voter: Option<VoterId>,
        flags: FrameFlags,
        report: &HopCounts,
        table: &Table,
    ) {
        let voters = table.epochs.iter().find(|&(epoch, _)| epoch == report.epoch).map_or(&[][..], |(_, ids)| ids);
        let hop_counts = BTreeMap::from_iter(voters.iter().copied().zip(report.iter_counts()));
        let is_in_roster = voter.is_some_and(|voter| voters.contains(&voter));
        *self.neighbors.get_or_insert(self.active_time, peer) = Neighbor {
            voter: voter.filter(|_| flags.is_turn),
            is_in_roster,
            hop_counts,
            needs_relays: report.needs_relays,
            has_backlog: flags.has_backlog && report.needs_relays,
        };
    }

    /// Drops old reports, now that the group has been active for another `elapsed`, and decides whether to ask for relays.
    pub fn update_reports(&mut self, elapsed: Duration, period: Duration, audible_fraction: f64) {
        self.active_time += elapsed;
        self.neighbors.remove_unused_since(self.active_time.saturating_sub(3 * get_range_timeout(period)));
        if audible_fraction >= MIN_ONE_HOP_FRACTION {
            self.one_hop_time = self.active_time;
        }
        // Loss alone hides new voters for a few turns.
        self.own.needs_relays = self.active_time - self.one_hop_time > get_range_timeout(period) / 2;
    }

    fn count_hops(&self, table: &Table, voter: VoterId) -> u8 {
        if self.own.voter == Some(voter) || table.get_chain(voter).is_some_and(|chain| chain.is_audible()) {
            return 1;
        }
        let relays = self.neighbors.values().filter(|neighbor| neighbor.voter.is_some());
        let counts = relays.filter_map(|neighbor| neighbor.get_distance(voter));
        counts.fold(HopCounts::MAX_COUNT, |least, count| least.min(count + 1))
    }

    pub fn set_voter(&mut self, voter: Option<VoterId>) {
        self.own.voter = voter;
    }

    /// Returns this node's report, if relays are needed and it has changed or `is_repetition_due`.
    pub fn take_report(&mut self, table: &Table, is_repetition_due: bool) -> Option<HopCounts> {
        // A node with a backlog is no relay, and needs the neighbors at its own distance too: a nearer one may have lied.
        let has_backlog = self.own.needs_relays && table.has_backlog();
        let counts = table.get_voters().iter().map(|&voter| self.count_hops(table, voter));
        let counts = counts.map(|count| count + u8::from(has_backlog && count > 1));
        let report = self.is_active().then(|| HopCounts::new(table.epoch, self.own.needs_relays, counts));
        let has_changed = std::mem::replace(&mut self.sent_report, report.clone()) != report;
        report.filter(|_| has_changed || is_repetition_due)
    }

    /// Queues the verified event `id` for the next turn, if this voter is its relay for some neighbor.
    pub fn record_event(&mut self, table: &Table, id: EventId, compact: &Arc<[u8]>) {
        let Some(own_voter) = self.own.voter.filter(|_| self.is_active()) else { return };
        let own_count = self.count_hops(table, id.voter);
        // A report from before the creator's admission makes its sender both a relay and a receiver.
        let get_count = |neighbor: &Neighbor, voter| neighbor.hop_counts.get(&voter).copied();
        let nearer = self.neighbors.values().filter(|neighbor| get_count(neighbor, id.voter) <= Some(own_count));
        let has_precedence = |&voter: &VoterId| compute_rank(id, voter) > compute_rank(id, own_voter);
        let preferred = Vec::from_iter(nearer.filter_map(|neighbor| neighbor.voter).filter(has_precedence));
        let is_receiver = |neighbor: &Neighbor| {
            get_count(neighbor, id.voter).is_none_or(|count| count > own_count)
                && get_count(neighbor, own_voter) <= Some(1)
                && preferred.iter().all(|&voter| get_count(neighbor, voter) > Some(1))
        };
        if self.neighbors.values().any(is_receiver) {
            self.queue.push_back(compact.clone());
            if self.queue.len() > MAX_QUEUED_EVENTS_PER_VOTER * table.get_voters().len() {
                self.queue.pop_front();
            }
        }
    }

    /// Returns whether a voter in range reports that no chain of voters connects it to `creator`.
    pub fn has_disconnected_voter(&self, creator: VoterId) -> bool {
        self.neighbors.values().any(|neighbor| neighbor.is_voter_disconnected_from(creator))
    }

    /// Takes the next queued event, if it has at most `max_bytes`.
    pub fn take_event(&mut self, max_bytes: usize) -> Option<Arc<[u8]>> {
        self.queue.pop_front_if(|bytes| bytes.len() <= max_bytes)
    }

    pub fn has_events(&self) -> bool {
        !self.queue.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a report of `hop_counts` from `reporter` asks non-voters to relay the events of voter 3.
    fn is_relay_requested(reporter: Option<VoterId>, is_turn: bool, hop_counts: [u8; 4]) -> bool {
        let (mut relay, mut table) = (Relay::default(), Table::default());
        table.add_epoch(1, (0..4).map(VoterId).collect());
        let mut flags = FrameFlags::default();
        flags.is_turn = is_turn;
        relay.record_report(PeerId(0), reporter, flags, &HopCounts::new(1, true, hop_counts.into_iter()), &table);
        relay.has_disconnected_voter(VoterId(3))
    }

    #[test]
    fn voter_without_a_reachable_quorum_gets_relays_after_a_report_outside_a_turn() {
        assert!(is_relay_requested(Some(VoterId(0)), false, [1, 1, 15, 15]));
        assert!(!is_relay_requested(Some(VoterId(0)), false, [1, 1, 1, 15]));
        assert!(!is_relay_requested(Some(VoterId(9)), false, [1, 1, 15, 15]));
        assert!(!is_relay_requested(None, false, [1, 1, 15, 15]));
    }

    #[test]
    fn hop_count_above_the_voter_count_means_no_path() {
        assert!(is_relay_requested(Some(VoterId(0)), true, [1, 1, 1, 5]));
        assert!(!is_relay_requested(Some(VoterId(0)), true, [1, 1, 1, 4]));
    }
}
