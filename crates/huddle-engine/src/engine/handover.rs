//! Keeps a node that has given notice in service while the remaining members may need what only it holds.

use std::time::Duration;

use huddle_types::{Instant, Item, RemovalReason, RosterChange, get_quorum};

use super::Engine;
use crate::Phase;

/// How long a node that is no longer needed still answers requests, so that slower members can finish the last block.
const HANDOVER_TIME: Duration = Duration::from_secs(2);
/// Up to this roster size, a node that leaves may be the last holder of events or records.
const MAX_SMALL_VOTER_COUNT: usize = 9;
/// Longer than the interval between a member's attempts at one query.
const FETCH_TIMEOUT: Duration = Duration::from_secs(6);
const MAX_EXTENSION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Handover {
    extension_deadline: Option<Instant>,
    deadline: Option<Instant>,
}

impl Handover {
    pub fn is_gossip_stopped(&self, now: Instant) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= now)
    }
}

impl Engine {
    /// Returns whether this node, which has reached the terminal `phase`, has served the others for long enough.
    pub(super) fn check_handover(&mut self, phase: Phase) -> bool {
        // A node that is not current has restarted, and so has handed over already.
        let is_serving = self.recovery.is_ready;
        if self.lifecycle.handover.deadline.is_none() && is_serving && phase == Phase::Left && self.check_extension() {
            return false;
        }
        let handover_time = if is_serving { HANDOVER_TIME } else { Duration::ZERO };
        let deadline = *self.lifecycle.handover.deadline.get_or_insert(self.now + handover_time);
        self.check_timer(deadline)
    }

    /// Returns whether a small roster may lack the events that end this node's epoch, or records. It confirms that it
    /// holds the events by certifying a checkpoint without this node, and the records by no longer asking.
    fn check_extension(&mut self) -> bool {
        let (roster, certified) = (self.ledger.roster(), self.store.get_certified_state());
        // This node may also lack own records, which it cannot fetch later.
        let has_history = self.local.missed_ranges.is_empty();
        if roster.voters.len() > MAX_SMALL_VOTER_COUNT && !self.is_handover_unconfirmed() && has_history {
            return false;
        }
        let is_confirmed =
            certified.is_some_and(|state| state.certificate.checkpoint.roster.find_voter_by_key(&self.key).is_none());
        let handover = &mut self.lifecycle.handover;
        let deadline = *handover.extension_deadline.get_or_insert(self.now + MAX_EXTENSION);
        let fetch_deadline = self.catch_up.get_last_service_time().map_or(self.now, |time| time + FETCH_TIMEOUT);
        !self.check_timer(if is_confirmed && has_history { deadline.min(fetch_deadline) } else { deadline })
    }

    /// Returns whether this node's notice has ended the last epoch, and the next roster has yet to confirm that it
    /// holds the events that decided it.
    pub(super) fn is_handover_unconfirmed(&self) -> bool {
        let Some(certified) = self.store.get_certified_state() else { return false };
        let checkpoint = &certified.certificate.checkpoint;
        checkpoint
            .roster
            .find_voter_by_key(&self.key)
            .is_some_and(|voter| checkpoint.change.removed.contains_key(&voter.id))
            && self.needs_handover(&checkpoint.change)
    }

    /// Returns whether the voters that gave notice may be the last holders of the events that certified `change`, which
    /// led to the present roster.
    fn needs_handover(&self, change: &RosterChange) -> bool {
        let voter_count = self.ledger.roster().voters.len();
        let continuing_count = voter_count.saturating_sub(change.added.len());
        change.removed.values().any(|reason| matches!(reason, RemovalReason::Left | RemovalReason::Suspended))
            && (voter_count <= MAX_SMALL_VOTER_COUNT
                || continuing_count < get_quorum(continuing_count + change.removed.len()))
    }

    /// Asks for the checkpoint that a voter removed by `change` waits for.
    pub(super) fn confirm_handover(&mut self, change: &RosterChange) {
        if self.needs_handover(change) {
            self.submit_item(Item::RequestCheckpoint);
        }
    }
}
