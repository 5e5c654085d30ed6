//! Proves that the ledger is not stale, without trusting a peer or a clock.
//!
//! Whatever is final anywhere precedes, in the order, everything that is signed later. So once this node has ordered an
//! event or a salted entry that it signed after some moment, it holds every entry that was final at that moment.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_types::{EventId, Height, Instant, Item, Operation, Sequence};
use rand::RngExt;

use super::Engine;
use crate::outbox::SubmissionIndex;
use crate::{Error, Result};

/// How long a client's call waits for its [`Barrier`].
const BARRIER_TIMEOUT: Duration = Duration::from_secs(3);
/// The interval between the barriers with which a replaced device checks whether its replacement still votes.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// That check also starts when the replacement has no event in this many blocks. Fewer blocks after an idle period may
/// order only events from before it.
const PROBE_BLOCK_COUNT: Height = 3;

/// The moment of a call to [`Engine::request_barrier`].
#[derive(Clone, Copy, Debug)]
pub struct Barrier {
    number: u64,
    deadline: Instant,
}

/// Barriers are numbered from 1. One proof runs at a time, and passes all that were requested before its start.
#[derive(Default)]
pub(super) struct Barriers {
    last_requested: u64,
    /// The last barrier that the running proof covers.
    last_covered: Option<u64>,
    pub last_passed: u64,
    /// The log's length when `last_passed` was passed.
    passed_length: u64,
    /// The last passed barrier that has a proof. A closed account passes its own without one.
    last_proven: u64,
    /// The last barrier whose entries clients see.
    last_reported: u64,
    /// The barriers that clients wait for, oldest first.
    awaited: VecDeque<Barrier>,
    /// A barrier that is newer than the submissions up to this index.
    submission_barrier: Option<(SubmissionIndex, u64)>,
    /// The height at which this device, with a fresh ledger, found that it is replaced.
    replaced_height: Option<Height>,
    /// The replacement's ordered sequence, and the height at which this node first saw it.
    replacement_progress: Option<(Sequence, Height)>,
    next_probe_at: Instant,
}

impl Barriers {
    /// Returns whether a client waits for a barrier.
    pub fn is_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Returns the requests alone, which a restarted engine must prove again.
    pub fn discard_proofs(self) -> Self {
        Self { last_requested: self.last_requested, awaited: self.awaited, ..Self::default() }
    }
}

impl Engine {
    /// Starts proving that this node holds every entry that is final at any member now. That wakes an idle group.
    pub fn request_barrier(&mut self, now: Instant) -> Barrier {
        self.begin_call(now);
        self.barriers.last_requested += 1;
        let barrier = Barrier { number: self.barriers.last_requested, deadline: self.now + BARRIER_TIMEOUT };
        self.barriers.awaited.push_back(barrier);
        barrier
    }

    /// Returns whether queries show every entry that was final at `barrier`. Fails with [`Error::NotCaughtUp`] if that
    /// takes over 3 s. A [`Notification::StatusChanged`] follows each change of the result.
    pub fn has_passed_barrier(&self, barrier: Barrier) -> Result<bool> {
        self.check_not_archive()?;
        let is_passed = barrier.number <= self.barriers.last_reported;
        if is_passed || self.now < barrier.deadline { Ok(is_passed) } else { Err(Error::NotCaughtUp) }
    }

    /// Returns whether the ledger holds everything that was final anywhere before submission `index`. If not, it will.
    pub(super) fn check_submission_barrier(&mut self, index: SubmissionIndex) -> bool {
        let barriers = &mut self.barriers;
        if barriers.submission_barrier.is_none_or(|(last_index, _)| index > last_index) {
            barriers.last_requested += 1;
            barriers.submission_barrier = self.outbox.list_indices().pop().zip(Some(barriers.last_requested));
            self.has_input = true;
            // The salted entry gets its nonce before the requests that pass this one, so it does not wait for them.
            if self.recovery.is_fresh && self.creator.voter.is_none() {
                self.start_barrier_proof();
                self.queue_barrier();
            }
        }
        self.barriers.submission_barrier.is_some_and(|(_, number)| number <= self.barriers.last_passed)
    }

    /// Starts a proof for the requested barriers unless one is running, and returns the last barrier that it covers.
    fn start_barrier_proof(&mut self) -> u64 {
        if self.barriers.last_covered.is_none() {
            self.recovery.proof = Default::default();
            self.submissions.mark_stale();
            self.has_input = true;
        }
        *self.barriers.last_covered.get_or_insert(self.barriers.last_requested)
    }

    /// Returns whether this node waits for the order to show that its ledger is recent.
    pub(super) fn needs_freshness_proof(&self) -> bool {
        (!self.recovery.is_fresh || self.barriers.last_covered.is_some()) && !self.recovery.proof.has_ordered_entry()
    }

    /// Requests barriers until the order shows that the device which replaced this one is live or silent. Silence is
    /// measured in blocks, and an idle roster of `min_voters` orders none by itself.
    fn probe_replacement(&mut self) {
        let voter = (self.creator.voter.is_none() && self.is_replaced_device() && !self.local.is_leaving)
            .then(|| self.ledger.roster().find_voter_by_key(&self.key));
        let Some(voter) = voter.flatten().filter(|_| self.lifecycle.sleep_deadline.is_none()) else {
            (self.barriers.replaced_height, self.barriers.replacement_progress) = (None, None);
            return;
        };
        let height = self.ledger.height();
        let (voter, sequence) = (voter.id, self.get_ordered_sequence(voter.id));
        if self.barriers.replacement_progress.take_if(|(previous, _)| *previous != sequence).is_some() {
            self.replacement_ping.reset_timer();
        }
        let (_, heard_height) = *self.barriers.replacement_progress.get_or_insert((sequence, height));
        let replaced_height = *self.barriers.replaced_height.get_or_insert(height);
        let is_live = heard_height >= replaced_height + PROBE_BLOCK_COUNT && height < heard_height + PROBE_BLOCK_COUNT;
        if is_live && self.ping_replacement(voter) {
            (self.barriers.replaced_height, self.has_input) = (None, true);
        }
        if self.barriers.last_passed == self.barriers.last_requested
            && !is_live
            && self.check_timer(self.barriers.next_probe_at)
        {
            self.barriers.last_requested += 1;
            self.barriers.next_probe_at = self.now + PROBE_INTERVAL;
        }
    }

    /// Starts or completes the proof for the requested barriers. The node must be fresh.
    pub(super) fn advance_barriers(&mut self) {
        self.probe_replacement();
        while self.barriers.last_passed < self.barriers.last_requested {
            let last_covered = self.start_barrier_proof();
            if !self.check_freshness() {
                return;
            }
            (self.barriers.last_passed, self.barriers.last_covered) = (last_covered, None);
            if self.ledger.is_dissolved() || !self.is_closed_nonvoter() {
                self.barriers.last_proven = last_covered;
            }
            self.barriers.passed_length = self.ledger.log().length();
            // An own event may have just ordered a refund, which the tickets must show before a request is judged.
            self.return_ticket_value();
            self.submissions.mark_stale();
            self.has_input = true;
            self.commits.request_shared_sync(self.now);
        }
    }

    /// Notifies the clients whose barriers were passed or have timed out.
    pub(super) fn report_barriers(&mut self) {
        if self.is_current() && self.report.head.length >= self.barriers.passed_length {
            self.barriers.last_reported = self.barriers.last_proven;
        }
        while let Some(&Barrier { number, deadline }) = self.barriers.awaited.front()
            && (number <= self.barriers.last_reported || self.check_timer(deadline))
        {
            self.barriers.awaited.pop_front();
            self.commits.notify_status_change();
        }
    }

    /// Returns whether nothing becomes final without this node.
    pub(super) fn is_sole_voter(&self) -> bool {
        self.ledger.roster().voters.len() == 1 && self.get_signing_voter().is_some()
    }

    /// Returns the id of this voter's next event, for [`Self::check_barrier`].
    pub(super) fn create_barrier(&self) -> Option<EventId> {
        let voter = self.get_signing_voter()?;
        Some(EventId { voter, sequence: self.get_last_event_id(voter).sequence + 1 })
    }

    /// Returns whether the own event `barrier` is ordered. If not, wakes an idle group to order it.
    pub(super) fn check_barrier(&mut self, barrier: EventId) -> bool {
        let is_ordered = self.get_ordered_sequence(barrier.voter) >= barrier.sequence
            || self.order.recently_ordered.iter().any(|event| event.id() == barrier);
        if !is_ordered && !self.order.needs_blocks && !self.consensus.has_unordered_payload() {
            self.submit_item(Item::RequestCheckpoint);
        }
        is_ordered
    }

    /// Returns whether this node is a current customer with nothing pending.
    pub(super) fn is_idle_customer(&self) -> bool {
        self.recovery.is_fresh
            && !self.needs_freshness_proof()
            && !self.local.is_leaving
            && self.is_customer()
            && self.outbox.list_indices().is_empty()
    }

    /// Queues the entry whose ordering shows a node without a vote that its log is current, unless it knows that or one is pending.
    pub(super) fn queue_barrier(&mut self) {
        let mut pending = self.outbox.iter_operations(self.get_final_nonce());
        let is_pending = pending.any(|operation| matches!(operation, Operation::Barrier { .. } | Operation::Leave));
        drop(pending);
        if self.needs_freshness_proof() && !is_pending && !self.is_closure_confirmed() {
            let barrier = Operation::Barrier { salt: self.rng.random() };
            if self.recovery.is_fresh {
                self.recovery.proof.record_salted_entry(barrier.clone());
            } else {
                self.register_salted_entry(&barrier);
            }
            self.queue_operation(barrier);
        }
    }
}
