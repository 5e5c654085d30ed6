//! Lists the voters that the status shows as missing.

use huddle_gossip::Gossip;
use huddle_types::{Instant, PublicKey, Roster, Voter, VoterId};

use super::{Monitor, can_detect_silence};
use crate::node_view::NodeView;
use crate::presence::STALL_TIMEOUT;

/// What this node has heard of the voters of its ledger. The reported roster of a returning node can be older, and cannot
/// change without a quorum.
pub(crate) struct Attendance<'a> {
    pub node: NodeView<'a>,
    pub monitor: &'a Monitor,
    pub gossip: &'a Gossip,
    /// The key of the only voter, if that has reported a lost store.
    pub lost_key: Option<PublicKey>,
}

/// Returns how many of `missing_voters` a quorum of `roster` needs.
pub(crate) fn compute_quorum_shortfall(roster: &Roster, missing_voters: &[&Voter]) -> usize {
    (roster.get_quorum() + missing_voters.len()).saturating_sub(roster.voters.len())
}

impl<'a> Attendance<'a> {
    /// Returns the voters that this node has not heard recently.
    pub fn list_missing_voters(&self) -> Vec<&'a Voter> {
        let Self { node: NodeView { now, key, ledger, progress, status, .. }, monitor, gossip, .. } = *self;
        if !status.is_radio_on || ledger.is_closed() {
            return Vec::new();
        }
        let voters = &ledger.roster().voters;
        let cutoff = progress.get_presence_cutoff(now, voters.len());
        // A summary names no sender and is not relayed. So an idle voter that has never been in direct range, and
        // that this node does not ping, stays as present as it last was for as long as the group is audible.
        let is_idle_group_audible = !progress.is_stalled(now) && gossip.get_last_frame_time() >= cutoff;
        // So does a voter whose departure its predecessor would report, because that report wakes the group.
        let has_monitor = |voter: &Voter| {
            ledger.accepts_silence_report(voter.id)
                && !(ledger.get_silence_tolerance() > 0 && monitor.is_absent(gossip, voter))
                && monitor.get_roster_last_heard(gossip, ledger.roster()) >= Some(cutoff)
        };
        let is_present = |voter: &Voter, heard_at: Instant| {
            heard_at >= cutoff
                || is_idle_group_audible
                    && (!can_detect_silence(self.node, gossip, voter) || has_monitor(voter))
                    && heard_at >= progress.get_presence_cutoff(heard_at, voters.len())
        };
        let is_missing = |voter: &&Voter| {
            Some(voter.key) == self.lost_key
                || voter.key != key
                    // In an idle group this decides for most voters, without the lookups in `gossip`.
                    && monitor.get_last_message_time(voter) < Some(cutoff)
                    && !monitor.get_last_heard(gossip, voter).is_some_and(|heard_at| is_present(voter, heard_at))
        };
        voters.iter().filter(is_missing).collect()
    }

    /// Like [`Self::list_missing_voters`]. If those do not explain a stall, it adds the voters that do not create the event
    /// which the order needs from them, as is the case for a voter that sends but does not receive.
    pub fn list_unavailable_voters(&self, needs_event: impl Fn(VoterId) -> bool) -> Vec<&'a Voter> {
        let (unheard, NodeView { now, ledger, progress, status, .. }) = (self.list_missing_voters(), self.node);
        let is_stalled = progress.is_stalled(now) && status.is_radio_on && !ledger.is_closed();
        let is_behind = self.gossip.is_lagging(now) || self.gossip.is_group_far_ahead(now);
        if !is_stalled || is_behind || compute_quorum_shortfall(ledger.roster(), &unheard) > 0 {
            return unheard;
        }
        let is_event_overdue = |voter: &Voter| self.lacks_recent_event(voter) && needs_event(voter.id);
        ledger.roster().voters.iter().filter(|voter| unheard.contains(voter) || is_event_overdue(voter)).collect()
    }

    /// Returns a count that changes with [`Self::list_unavailable_voters`], which is too slow for every step.
    pub fn count_absences(&self) -> usize {
        self.list_missing_voters().len()
            + self.node.ledger.roster().voters.iter().filter(|voter| self.lacks_recent_event(voter)).count()
    }

    /// Returns whether `voter` is another one, of which no event has arrived within [`STALL_TIMEOUT`].
    fn lacks_recent_event(&self, voter: &Voter) -> bool {
        voter.key != self.node.key
            && self.gossip.get_last_event_time(voter.id).is_none_or(|time| self.node.now - time >= STALL_TIMEOUT)
    }
}
