//! Keeps a node that has given notice in service while the remaining members may need what only it holds.

use std::time::Duration;

use huddle_link::MemberId;
use huddle_store::Table;
use huddle_types::{
    Checkpoint, Height, Instant, Item, Operation, RemovalReason, RosterChange, TimestampMs, get_quorum,
};

use super::Engine;
use super::attestation::RequestOrigin;
use crate::Phase;
use crate::log_replication::LogReplication;
use crate::signer::negotiation::Need;

/// The ledger's height at the last request to leave.
const LEAVE_HEIGHT: Table<(), Height> = Table::new("engine.leave_height");
/// The wall clock's reading at the last request to leave.
const LEAVE_TIME: Table<(), TimestampMs> = Table::new("engine.leave_time");

/// How long a node that is no longer needed still answers requests, so that slower members can finish the last block.
const HANDOVER_TIME: Duration = Duration::from_secs(2);
/// Up to this roster size, a node that leaves may be the last holder of events or records.
pub(super) const MAX_SMALL_VOTER_COUNT: usize = 9;
/// Longer than the interval between a member's attempts at one query.
const FETCH_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a voter postpones its sleep after the group has closed. The others may lack the closing events.
const CLOSING_TIME: Duration = Duration::from_secs(5);
const MAX_EXTENSION: Duration = Duration::from_secs(60);
/// A group lives for hours, so one that has had no block for this long is presumed to be abandoned.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(super) struct Handover {
    extension_deadline: Option<Instant>,
    deadline: Option<Instant>,
    closing_deadline: Option<Instant>,
    /// Whether a leave has cancelled a join, which may have interrupted the [`HANDOVER_TIME`] of an earlier leave.
    pub has_cancelled_join: bool,
}

impl Handover {
    pub fn is_gossip_stopped(&self, now: Instant) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= now)
    }
}

impl Engine {
    /// Returns whether the group has just closed, so that the other voters may still need this node's last events.
    pub fn is_closing(&self) -> bool {
        self.lifecycle.phase == Phase::Dissolved && self.lifecycle.handover.closing_deadline.is_some()
    }

    /// Makes a restart continue the handover of the leave that the next commit stores.
    pub(super) fn save_pending_handover(&mut self) {
        self.replication.request_handover();
        self.store.put_row(&LEAVE_HEIGHT, &(), &self.ledger.height());
        self.store.put_row(&LEAVE_TIME, &(), &self.get_wall_time_ms());
    }

    /// Returns whether the group may need the vote or the last events of this node, which has asked to leave.
    ///
    /// A group that has ordered a block since the request had a quorum. That the node hears no quorum at `now` then shows
    /// only that it is out of range or has just restarted. A node with a storage fault hears nothing.
    pub fn is_needed_leaver(&self, now: Instant) -> bool {
        let now_ms = self.wall_clock.get_unix_time_ms(now);
        let is_recent = |age_ms| Duration::from_millis(age_ms) < ABANDONMENT_TIMEOUT;
        let has_recent_block = is_recent(now_ms.saturating_sub(self.ledger.ordering().block_time_ms));
        if has_recent_block && self.may_have_rejoined() {
            return true;
        }
        let is_leaver = match self.lifecycle.phase {
            Phase::Halted => self.has_storage_fault() && self.has_ended() && !self.ledger.is_closed(),
            phase => phase == Phase::Leaving,
        };
        let may_be_admitted = is_leaver && self.has_unanswered_resume();
        if !may_be_admitted && !(is_leaver && (self.has_needed_vote() || self.replication.is_handover_running())) {
            return false;
        }
        let has_later_block =
            matches!(self.store.get_row(&LEAVE_HEIGHT, &()), Ok(Some(height)) if height < self.ledger.height());
        // This bounds the age of a later block even if the wall clock is ahead of the group's.
        let has_recent_request =
            matches!(self.store.get_row(&LEAVE_TIME, &()), Ok(Some(time_ms)) if is_recent(now_ms.abs_diff(time_ms)));
        has_recent_block && (has_later_block || self.is_account_closed() || self.has_storage_fault())
            || has_recent_request && (has_later_block || may_be_admitted)
            || self.lifecycle.phase == Phase::Leaving && self.count_needed_voters(now) == 0
    }

    /// Returns whether this member's restored store shows its account as closed, and a lost store may have reopened it.
    fn may_have_rejoined(&self) -> bool {
        let is_state_restored = match self.lifecycle.phase {
            Phase::Left => matches!(self.get_request_origin(), Some(RequestOrigin::Backup { .. })),
            phase => phase == Phase::Leaving,
        };
        is_state_restored && self.is_account_closed() && self.is_unfenced_backup() && !self.is_customer()
    }

    /// Returns whether this node has asked for a vote, so that the group may have added it to the roster since.
    fn has_unanswered_resume(&self) -> bool {
        let mut pending = self.outbox.iter_operations(self.get_final_nonce());
        let is_queued = self.order.own_account.is_some_and(|account| self.ledger.get_membership(account).is_resuming);
        (is_queued || pending.any(|operation| matches!(operation, Operation::Resume { .. })))
            && self.ledger.roster().find_voter_by_key(&self.key).is_none()
            && !self.ledger.is_dissolved()
            && self.assess_renewal_need() != Need::Unsafe
    }

    /// Returns whether this key is in the roster or a pending checkpoint adds it, unless the group has lost too many stores.
    fn has_needed_vote(&self) -> bool {
        let added = self.ledger.get_pending_checkpoint().into_iter().flat_map(|checkpoint| &checkpoint.change.added);
        self.ledger.roster().voters.iter().chain(added).any(|voter| voter.key == self.key)
            && self.assess_renewal_need() != Need::Unsafe
    }

    /// Returns whether this node, which has reached the terminal `phase`, has served the others for long enough.
    pub(super) fn check_handover(&mut self, phase: Phase) -> bool {
        if self.lifecycle.handover.deadline.is_none() {
            let is_pending = phase == Phase::Left && self.replication.is_handover_due();
            let is_serving = self.recovery.is_ready || is_pending && self.has_ledger();
            if is_serving && phase == Phase::Left {
                self.call_replication(LogReplication::start_handover);
                if self.check_extension() || self.replication.is_handover_running() {
                    return false;
                }
            }
            let has_taken_part = matches!(self.lifecycle.phase, Phase::Voting | Phase::Suspending | Phase::Leaving)
                || self.lifecycle.phase == Phase::CatchingUp && self.is_current() && self.creator.voter.is_some();
            let is_closing = phase == Phase::Dissolved && has_taken_part && self.ledger.roster().voters.len() > 1;
            let handover = &mut self.lifecycle.handover;
            let should_serve = is_serving || handover.has_cancelled_join;
            handover.deadline = Some(self.now + if should_serve { HANDOVER_TIME } else { Duration::ZERO });
            handover.closing_deadline = is_closing.then_some(self.now + CLOSING_TIME);
        }
        if self.check_timer(self.lifecycle.handover.closing_deadline) {
            self.lifecycle.handover.closing_deadline = None;
            self.commits.notify_status_change();
        }
        self.check_timer(self.lifecycle.handover.deadline)
    }

    /// Returns whether a small roster may lack the events that end this node's epoch, or records. It confirms that it
    /// holds the events by certifying a checkpoint without this node, and the records by no longer asking.
    fn check_extension(&mut self) -> bool {
        let (roster, certified) = (self.ledger.roster(), self.store.get_certified_state());
        // This node may also lack own records, which it cannot fetch later.
        let has_history = self.local.missed_ranges.is_empty();
        let is_dispensable = roster.voters.len() > MAX_SMALL_VOTER_COUNT || self.is_customer();
        if is_dispensable && !self.is_handover_unconfirmed() && has_history {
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

    /// Asks for the checkpoint that `leaver` waits for, if the last one removed it and [`Self::confirm_handover`] requested none.
    pub(super) fn confirm_late_handover(&mut self, leaver: MemberId) {
        let Some(certified) = self.store.get_certified_state() else { return };
        let Checkpoint { roster, change, .. } = &certified.certificate.checkpoint;
        let mut removed = roster.voters.iter().filter(|voter| change.removed.contains_key(&voter.id));
        if removed.any(|voter| MemberId::from(&voter.key) == leaver)
            && !self.needs_handover(change)
            && self.ledger.roster().voters.len() <= MAX_SMALL_VOTER_COUNT
            && self.creator.voter.is_some()
            && self.ledger.get_pending_checkpoint().is_none()
        {
            self.submit_item(Item::RequestCheckpoint);
        }
    }

    /// Asks for the checkpoint that a voter removed by `change` waits for.
    pub(super) fn confirm_handover(&mut self, change: &RosterChange) {
        if self.needs_handover(change) {
            self.submit_item(Item::RequestCheckpoint);
        }
    }
}
