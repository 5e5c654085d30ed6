//! Replaces the voter id that a restarted node finds in its store.
//!
//! A challenge misses a lost event that only an absent voter, a non-voter or a liar holds. A new id has no such event,
//! so the node signs under its stored id only if the group cannot order its `Resume` otherwise.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_types::{Height, Instant, Operation, PeerId, VoterId};
use rand::RngExt;

use super::Engine;

/// With no block for this long and [`BLOCK_TIMEOUT_STEPS`], the group needs the stored id.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// Replaces [`BLOCK_TIMEOUT`] if a voter is audible and does not confirm. It may hold a lost event, or be ahead.
const OBJECTION_TIMEOUT: Duration = Duration::from_secs(15);
/// In units of one round trip plus one period.
const BLOCK_TIMEOUT_STEPS: u32 = 3;
/// Stored events decide fewer blocks than this, so more show that the group orders without this voter.
const MIN_LIVE_BLOCK_COUNT: u32 = 8;
/// Up to this roster size it is likely enough that only voters outside the first quorum hold a lost event.
const MAX_AWAITED_VOTER_COUNT: usize = 13;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Due,
    /// This process has queued a `Resume`.
    Requested,
    /// The stored id is retired, or may be used once its challenge has passed.
    Ended,
}

/// Unlike the remainder of recovery, it does not start again when the node wakes: the process has not reread its disk.
#[derive(Default)]
pub(super) struct Replacement {
    stage: Stage,
    /// The other voters that have sent a challenge, each with the peer that first delivered it.
    challengers: BTreeMap<VoterId, PeerId>,
    /// The ledger's height, and since when this node has waited for the next block.
    waiting_since: Option<(Height, Instant)>,
    /// How often a block has ended that wait.
    block_count: u32,
}

impl Replacement {
    pub fn has_ended(&self) -> bool {
        self.stage == Stage::Ended
    }

    pub fn record_challenger(&mut self, voter: VoterId, peer: PeerId) {
        if !self.has_ended() {
            self.challengers.entry(voter).or_insert(peer);
        }
    }
}

impl Engine {
    /// Returns whether this node should queue a `Resume` although its store has a voter id or an applied `Resume`.
    pub(super) fn is_replacement_due(&self) -> bool {
        self.replacement.stage == Stage::Due && !self.is_stored_id_needed()
    }

    /// Returns whether the voters that have not restarted are fewer than a quorum. One address speaks for one voter.
    fn is_stored_id_needed(&self) -> bool {
        let roster = self.ledger.roster();
        let restarted_count = 1 + BTreeSet::from_iter(self.replacement.challengers.values()).len();
        roster.voters.len() < roster.get_quorum() + restarted_count
            && self.replacement.block_count < MIN_LIVE_BLOCK_COUNT
    }

    /// Builds a `Resume`, whose unique salt makes it a barrier.
    pub(super) fn create_resume(&mut self) -> Operation {
        let resume = self.ledger.prepare_resume(self.rng.random());
        self.recovery.own_resume = Some(resume.clone());
        if self.replacement.stage == Stage::Due {
            self.replacement.stage = Stage::Requested;
        }
        resume
    }

    pub(super) fn update_replacement(&mut self) {
        if !self.replacement.has_ended() && (self.is_resume_complete() || self.should_use_stored_id()) {
            tracing::debug!(voter = ?self.creator.voter, "ending the replacement of the stored voter id");
            self.replacement = Replacement { stage: Stage::Ended, ..Replacement::default() };
            (self.creator.is_rule_stale, self.lifecycle.is_outbox_stale) = (true, true);
        }
    }

    /// Returns whether the `Resume` has given this account a new id, or was rejected.
    fn is_resume_complete(&self) -> bool {
        let mut operations = self.outbox.iter_operations(self.get_final_nonce());
        self.replacement.stage == Stage::Requested
            && !operations.any(|operation| matches!(operation, Operation::Resume { .. }))
            && self.get_own_account().is_some_and(|account| !self.ledger.get_membership(account.id).is_resuming)
    }

    fn should_use_stored_id(&mut self) -> bool {
        let Some(remaining_voters) = self.list_unconfirming_voters() else {
            self.replacement.waiting_since = None;
            return false;
        };
        let (voter_count, height) = (self.ledger.roster().voters.len(), self.ledger.height());
        if self.is_stored_id_needed() && (remaining_voters.is_empty() || voter_count > MAX_AWAITED_VOTER_COUNT) {
            return true;
        }
        if self.replacement.waiting_since.take_if(|(waiting_height, _)| *waiting_height != height).is_some() {
            self.replacement.block_count += 1;
        }
        let (_, since) = *self.replacement.waiting_since.get_or_insert((height, self.now));
        let step_duration = self.gossip.get_round_trip() + self.gossip.get_period();
        let is_present = |voter| self.get_last_heard(voter).is_some_and(|time| time + OBJECTION_TIMEOUT > since);
        let timeout = if remaining_voters.iter().any(is_present) { OBJECTION_TIMEOUT } else { BLOCK_TIMEOUT };
        self.check_timer(since + timeout + BLOCK_TIMEOUT_STEPS * step_duration)
    }
}
