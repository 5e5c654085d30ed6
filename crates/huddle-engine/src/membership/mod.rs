//! The participation that a client has requested, the entries that lead to it, and the phase that clients see.

mod entries;
mod join;
mod phase;
mod presence_check;
mod quorum_probe;
pub(crate) mod requests;
mod retirement;
mod roll_call;

use std::time::Duration;

use huddle_types::{Instant, LogRecord, Operation, Position};

pub(crate) use self::entries::{VoteSignals, needs_notice};
pub(crate) use self::join::{JoinState, delete_fallback_invites, save_fallback_invite};
pub(crate) use self::phase::{PhaseInputs, find_terminal_phase, is_cancelled_join};
use self::presence_check::PresenceCheck;
pub(crate) use self::quorum_probe::ProbeInputs;
use self::quorum_probe::QuorumProbe;
use self::retirement::RetirementCheck;
pub(crate) use self::retirement::has_needed_vote;
use self::roll_call::RollCall;
use crate::Phase;
use crate::node_view::NodeView;
use crate::outbox::Outbox;

/// How long a node that gave notice of sleep waits for its suspension.
const SLEEP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a node that has left looks for the group after a wake.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Membership {
    phase: Phase,
    host_deadline: Option<Instant>,
    /// Whether the ledger refuses the pending join, and no quorum has attested it.
    is_join_refused: bool,
    /// The earliest time of another `Resume` that the rate limit would reject.
    resume_retry_at: Instant,
    sleep_deadline: Option<Instant>,
    presence_check: PresenceCheck,
    resume_probe: QuorumProbe,
    departure_probe: QuorumProbe,
    roll_call: RollCall,
    retirement_check: RetirementCheck,
    /// The end of the last check, before which the store may still be retired.
    retirement_deadline: Instant,
    /// Whether the client has asked to leave since this node started.
    has_new_leave: bool,
    /// Present while a node that has left fetches later entries, such as refunds.
    refresh_deadline: Option<Instant>,
    /// Whether a wake has started such a fetch.
    is_refreshed: bool,
    /// Whether this node was allowed to submit entries when it fell asleep.
    was_ready: bool,
    /// Whether the ledger has shown the account as closed since the last join.
    was_closed: bool,
    /// See [`Self::set_phase`].
    missing_count: (bool, usize),
}

impl Default for Membership {
    fn default() -> Self {
        Self {
            phase: Phase::CatchingUp,
            host_deadline: None,
            is_join_refused: false,
            resume_retry_at: Instant::default(),
            sleep_deadline: None,
            presence_check: PresenceCheck::default(),
            resume_probe: QuorumProbe::default(),
            departure_probe: QuorumProbe::default(),
            roll_call: RollCall::default(),
            retirement_check: RetirementCheck::default(),
            retirement_deadline: Instant::default(),
            has_new_leave: false,
            refresh_deadline: None,
            is_refreshed: false,
            was_ready: false,
            was_closed: false,
            missing_count: (false, 0),
        }
    }
}

impl Membership {
    pub fn get_phase(&self) -> Phase {
        self.phase
    }

    pub fn request_sleep(&mut self, now: Instant) {
        self.sleep_deadline.get_or_insert(now + SLEEP_TIMEOUT);
    }

    pub fn is_sleep_requested(&self) -> bool {
        self.sleep_deadline.is_some()
    }

    /// Takes over the request to sleep of `previous`, which this restarted node replaces.
    pub fn adopt_sleep_request(&mut self, previous: &Self) {
        self.sleep_deadline = previous.sleep_deadline;
    }

    /// Ends the request to sleep. If the node is asleep, returns whether it could submit entries before.
    pub fn end_sleep(&mut self) -> Option<bool> {
        if self.sleep_deadline.take().is_some() {
            self.reset_probes();
        }
        (self.phase == Phase::Asleep).then_some(self.was_ready)
    }

    /// Discards the running probes of the quorum, because this node has slept or was paused since their start.
    pub fn reset_probes(&mut self) {
        (self.resume_probe, self.departure_probe) = Default::default();
        self.roll_call.end_call();
    }

    /// Records that the log has `record` at `position`.
    pub fn record_marker(&mut self, now: Instant, position: Position, record: &LogRecord) {
        self.roll_call.record_entry(now, position, record);
    }

    /// Uses `operation`, a `Join` or a `Barrier` that was queued at `now`, as the probe for the next `Resume`.
    pub fn record_probe_entry(&mut self, now: Instant, operation: &Operation) {
        self.resume_probe.start_with_entry(now, operation.clone());
    }

    /// Records that `operation` of this node's account is ordered.
    pub fn record_ordered_entry(&mut self, operation: &Operation) {
        self.resume_probe.record_ordered_entry(operation);
        self.departure_probe.record_ordered_entry(operation);
    }

    /// Starts fetching the entries since the leave, and returns true, if this node has left and is not fetching them.
    /// A running fetch gets a new timeout.
    pub fn start_refresh(&mut self, now: Instant) -> bool {
        let is_due = self.phase == Phase::Left && self.refresh_deadline.is_none();
        if self.phase == Phase::Left {
            (self.refresh_deadline, self.is_refreshed) = (Some(now + REFRESH_TIMEOUT), true);
        }
        is_due
    }

    pub fn is_refreshing(&self) -> bool {
        self.refresh_deadline.is_some()
    }

    /// Returns whether this node has left and was woken, and no quorum has vouched for its ledger since. It may have synced
    /// from a neighbor that lags.
    pub fn is_refresh_unattested(&self, node: NodeView) -> bool {
        self.is_refreshed && !node.ledger.is_dissolved() && !node.status.is_attested
    }

    /// Returns whether this node waits for the voters' log lengths, because no salted entry can show that it is current.
    pub fn needs_attestation(&self, node: NodeView) -> bool {
        self.is_join_refused && node.is_unattested()
            || node.is_unfenced_backup() && node.is_account_closed() && node.get_own_account().is_none()
            || self.is_refresh_unattested(node)
    }
}

/// Returns the last membership operation that is not executed yet.
pub(crate) fn find_pending_operation<'a>(node: NodeView, outbox: &'a Outbox) -> Option<&'a Operation> {
    outbox.iter_operations(node.get_final_nonce()).rfind(|operation| {
        matches!(operation, Operation::Join(_) | Operation::Resume { .. } | Operation::Suspend | Operation::Leave)
    })
}

pub(crate) fn has_pending_leave(node: NodeView, outbox: &Outbox) -> bool {
    find_pending_operation(node, outbox) == Some(&Operation::Leave)
}

/// Gives `operation`, which no client has submitted, the account's next nonce.
pub(crate) fn queue_operation(node: NodeView, outbox: &mut Outbox, operation: Operation) {
    tracing::debug!(?operation, "queueing a membership entry");
    let index = outbox.push_submission(None);
    outbox.assign_nonce(index, node.get_chain_head(), operation);
}
