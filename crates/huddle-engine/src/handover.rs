//! Keeps a node that has given notice in service while the remaining members may need what only it holds.

use std::time::Duration;

use huddle_link::MemberId;
use huddle_store::Table;
use huddle_types::{
    Checkpoint, Height, Instant, Item, Operation, RemovalReason, RosterChange, TimestampMs, get_quorum,
};

use crate::Phase;
use crate::context::{Context, Effect};
use crate::node_view::NodeView;
use crate::outbox::Outbox;
use crate::presence::MAX_SMALL_VOTER_COUNT;

/// The ledger's height at the last request to leave.
const LEAVE_HEIGHT: Table<(), Height> = Table::new("engine.leave_height");
/// The wall clock's reading at the last request to leave.
const LEAVE_TIME: Table<(), TimestampMs> = Table::new("engine.leave_time");

/// How long a node that is no longer needed still answers requests, so that slower members can finish the last block.
const HANDOVER_TIME: Duration = Duration::from_secs(2);
/// Longer than the interval between a member's attempts at one query.
const FETCH_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a voter postpones its sleep after the group has closed. The others may lack the closing events.
const CLOSING_TIME: Duration = Duration::from_secs(5);
/// How long a stall's staff device stays for its backfill, which starts 4 s after a checkpoint.
const BACKFILL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_EXTENSION: Duration = Duration::from_secs(60);
/// A group lives for hours, so one that has had no block for this long is presumed to be abandoned.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(crate) struct Handover {
    extension_deadline: Option<Instant>,
    backfill_deadline: Option<Instant>,
    deadline: Option<Instant>,
    closing_deadline: Option<Instant>,
    /// Whether a leave has cancelled a join, which may have interrupted the [`HANDOVER_TIME`] of an earlier leave.
    has_cancelled_join: bool,
}

impl Handover {
    pub fn is_gossip_stopped(&self, now: Instant) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= now)
    }

    pub fn is_closing(&self) -> bool {
        self.closing_deadline.is_some()
    }

    pub fn has_deadline(&self) -> bool {
        self.deadline.is_some()
    }

    pub fn record_cancelled_join(&mut self) {
        self.has_cancelled_join = true;
    }

    /// Starts the last span of service of a node that passes from `previous_phase` to the terminal `phase`.
    pub fn set_deadlines(&mut self, node: NodeView, previous_phase: Phase, phase: Phase, is_serving: bool) {
        let has_taken_part = matches!(previous_phase, Phase::Voting | Phase::Suspending | Phase::Leaving)
            || previous_phase == Phase::CatchingUp && node.status.is_current && node.status.voter.is_some();
        let is_closing = phase == Phase::Dissolved && has_taken_part && node.ledger.roster().voters.len() > 1;
        let should_serve = is_serving || self.has_cancelled_join;
        self.deadline = Some(node.now + if should_serve { HANDOVER_TIME } else { Duration::ZERO });
        self.closing_deadline = is_closing.then_some(node.now + CLOSING_TIME);
    }

    /// Returns whether the service has ended.
    pub fn check_deadlines(&mut self, context: &mut Context) -> bool {
        if context.check_timer(self.closing_deadline) {
            self.closing_deadline = None;
            context.push_effect(Effect::StatusChanged);
        }
        context.check_timer(self.deadline)
    }

    /// Returns whether a small roster may lack the events that end this node's epoch, or records. It confirms that it
    /// holds the events by certifying a checkpoint without this node, and the records by no longer asking.
    /// `served_at` is when this node last answered a request.
    pub fn check_extension(&mut self, context: &mut Context, served_at: Option<Instant>) -> bool {
        if context.node().awaits_stall_records() {
            let deadline = *self.backfill_deadline.get_or_insert(context.now + BACKFILL_TIMEOUT);
            if !context.check_timer(deadline) {
                return true;
            }
        }
        let (roster, certified) = (context.ledger.roster(), context.store.get_certified_state());
        // This node may also lack own records, which it cannot fetch later.
        let has_history = context.local.missed_ranges.is_empty();
        let is_dispensable = roster.voters.len() > MAX_SMALL_VOTER_COUNT || context.node().is_customer();
        if is_dispensable && !is_handover_unconfirmed(context.node()) && has_history {
            return false;
        }
        let is_confirmed = certified
            .is_some_and(|state| state.certificate.checkpoint.roster.find_voter_by_key(&context.key).is_none());
        let deadline = *self.extension_deadline.get_or_insert(context.now + MAX_EXTENSION);
        let fetch_deadline = served_at.map_or(context.now, |time| time + FETCH_TIMEOUT);
        !context.check_timer(if is_confirmed && has_history { deadline.min(fetch_deadline) } else { deadline })
    }
}

/// What other components know of a node that may have asked to leave.
pub(crate) struct Leaver {
    pub phase: Phase,
    pub has_storage_fault: bool,
    /// Whether its restored store shows the account as closed, and a lost store may have reopened it.
    pub may_have_rejoined: bool,
    /// False if the group has lost too many stores.
    pub can_group_recover: bool,
    pub is_handover_running: bool,
    pub hears_quorum: bool,
}

impl Leaver {
    /// Returns whether the group may need the vote or the last events of this node.
    pub fn is_needed(&self, node: NodeView, outbox: &Outbox) -> bool {
        let now_ms = node.wall_clock.get_unix_time_ms(node.now);
        let is_recent = |age_ms| Duration::from_millis(age_ms) < ABANDONMENT_TIMEOUT;
        let has_recent_block = is_recent(now_ms.saturating_sub(node.ledger.ordering().block_time_ms));
        if has_recent_block && self.may_have_rejoined {
            return true;
        }
        let is_leaver = match self.phase {
            Phase::Halted => self.has_storage_fault && node.has_ended() && !node.ledger.is_closed(),
            phase => phase == Phase::Leaving,
        };
        let may_be_admitted = is_leaver && self.has_unanswered_resume(node, outbox);
        if !may_be_admitted && !(is_leaver && (self.has_needed_vote(node) || self.is_handover_running)) {
            return false;
        }
        let has_later_block =
            matches!(node.store.get_row(&LEAVE_HEIGHT, &()), Ok(Some(height)) if height < node.ledger.height());
        // This bounds the age of a later block even if the wall clock is ahead of the group's.
        let has_recent_request =
            matches!(node.store.get_row(&LEAVE_TIME, &()), Ok(Some(time_ms)) if is_recent(now_ms.abs_diff(time_ms)));
        has_recent_block && (has_later_block || node.is_account_closed() || self.has_storage_fault)
            || has_recent_request && (has_later_block || may_be_admitted)
            || self.phase == Phase::Leaving && self.hears_quorum
    }

    /// Returns whether this node has asked for a vote, so that the group may have added it to the roster since.
    fn has_unanswered_resume(&self, node: NodeView, outbox: &Outbox) -> bool {
        let mut pending = outbox.iter_operations(node.get_final_nonce());
        let is_queued = node.own_account.is_some_and(|account| node.ledger.get_membership(account).is_resuming);
        (is_queued || pending.any(|operation| matches!(operation, Operation::Resume { .. })))
            && node.ledger.roster().find_voter_by_key(&node.key).is_none()
            && !node.ledger.is_dissolved()
            && self.can_group_recover
    }

    /// Returns whether this key is in the roster or a pending checkpoint adds it, unless the group has lost too many stores.
    fn has_needed_vote(&self, node: NodeView) -> bool {
        let added = node.ledger.get_pending_checkpoint().into_iter().flat_map(|checkpoint| &checkpoint.change.added);
        node.ledger.roster().voters.iter().chain(added).any(|voter| voter.key == node.key) && self.can_group_recover
    }
}

/// Stores when the client has asked to leave.
pub(crate) fn save_leave_time(context: &mut Context) {
    context.store.put_row(&LEAVE_HEIGHT, &(), &context.ledger.height());
    context.store.put_row(&LEAVE_TIME, &(), &context.node().get_wall_time_ms());
}

/// Returns whether this node's notice has ended the last epoch, and the next roster has yet to confirm that it
/// holds the events that decided it.
pub(crate) fn is_handover_unconfirmed(node: NodeView) -> bool {
    let Some(certified) = node.store.get_certified_state() else { return false };
    let checkpoint = &certified.certificate.checkpoint;
    checkpoint
        .roster
        .find_voter_by_key(&node.key)
        .is_some_and(|voter| checkpoint.change.removed.contains_key(&voter.id))
        && needs_handover(node, &checkpoint.change)
}

/// Returns whether the voters that gave notice may be the last holders of the events that certified `change`, which
/// led to the present roster.
pub(crate) fn needs_handover(node: NodeView, change: &RosterChange) -> bool {
    let voter_count = node.ledger.roster().voters.len();
    let continuing_count = voter_count.saturating_sub(change.added.len());
    change.removed.values().any(|reason| matches!(reason, RemovalReason::Left | RemovalReason::Suspended))
        && (voter_count <= MAX_SMALL_VOTER_COUNT
            || continuing_count < get_quorum(continuing_count + change.removed.len()))
}

/// Asks for the checkpoint that `leaver` waits for, if the last one removed it and did not [need one](needs_handover).
pub(crate) fn confirm_late_handover(context: &mut Context, leaver: MemberId) {
    let Some(certified) = context.store.get_certified_state() else { return };
    let Checkpoint { roster, change, .. } = &certified.certificate.checkpoint;
    let mut removed = roster.voters.iter().filter(|voter| change.removed.contains_key(&voter.id));
    if removed.any(|voter| MemberId::from(&voter.key) == leaver)
        && !needs_handover(context.node(), change)
        && context.ledger.roster().voters.len() <= MAX_SMALL_VOTER_COUNT
        && context.status.voter.is_some()
        && context.ledger.get_pending_checkpoint().is_none()
    {
        context.submit_item(Item::RequestCheckpoint);
    }
}
