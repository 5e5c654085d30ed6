//! Repeats the proof of freshness for a client's call or a refusal, which needs every entry that is final at its start.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_consensus::Consensus;
use huddle_types::Instant;

use super::{Freshness, is_closed_nonvoter};
use crate::context::{Context, Effect};
use crate::order_state::OrderState;
use crate::outbox::{Outbox, SubmissionIndex};
use crate::{Error, Result};

/// How long a client's call waits for its [`Barrier`].
const BARRIER_TIMEOUT: Duration = Duration::from_secs(3);

/// The moment of a call to [`Engine::request_barrier`](crate::Engine::request_barrier).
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
    last_passed: u64,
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
}

impl Barriers {
    pub fn has_running_proof(&self) -> bool {
        self.last_covered.is_some()
    }

    pub fn is_proven(&self, number: u64) -> bool {
        number <= self.last_proven
    }
}

impl Freshness {
    /// Takes over the requested barriers of `previous`, which this restarted node must prove again.
    pub fn adopt_barriers(&mut self, previous: Self) {
        let Barriers { last_requested, awaited, .. } = previous.barriers;
        self.barriers = Barriers { last_requested, awaited, ..Barriers::default() };
    }

    /// Requests a barrier that no client waits for, and returns its number.
    pub fn request_barrier(&mut self) -> u64 {
        self.barriers.last_requested += 1;
        self.barriers.last_requested
    }

    pub fn request_client_barrier(&mut self, now: Instant) -> Barrier {
        let barrier = Barrier { number: self.request_barrier(), deadline: now + BARRIER_TIMEOUT };
        self.barriers.awaited.push_back(barrier);
        barrier
    }

    pub fn has_passed_barrier(&self, now: Instant, barrier: Barrier) -> Result<bool> {
        let is_passed = barrier.number <= self.barriers.last_reported;
        if is_passed || now < barrier.deadline { Ok(is_passed) } else { Err(Error::NotCaughtUp) }
    }

    /// Returns whether a client waits for a barrier.
    pub fn is_barrier_awaited(&self) -> bool {
        !self.barriers.awaited.is_empty()
    }

    pub fn has_pending_barrier(&self) -> bool {
        self.barriers.last_passed < self.barriers.last_requested
    }

    /// Requests a barrier that is newer than submission `index`, unless there is one. Returns whether its proof has started
    /// and needs a salted entry, which gets its nonce before the requests that pass `index`.
    pub fn request_submission_barrier(
        &mut self,
        context: &mut Context,
        outbox: &Outbox,
        index: SubmissionIndex,
    ) -> bool {
        if self.barriers.submission_barrier.is_some_and(|(last_index, _)| index <= last_index) {
            return false;
        }
        self.barriers.submission_barrier = outbox.list_indices().pop().zip(Some(self.request_barrier()));
        context.push_effect(Effect::AnotherStep);
        let needs_entry = self.is_fresh && context.status.voter.is_none();
        if needs_entry {
            self.start_barrier_proof(context);
        }
        needs_entry
    }

    pub fn has_passed_submission_barrier(&self) -> bool {
        self.barriers.submission_barrier.is_some_and(|(_, number)| number <= self.barriers.last_passed)
    }

    /// Starts a proof for the requested barriers unless one is running, and returns the last barrier that it covers.
    fn start_barrier_proof(&mut self, context: &mut Context) -> u64 {
        if self.barriers.last_covered.is_none() {
            self.proof = Default::default();
            context.push_effect(Effect::OutboxStale);
            context.push_effect(Effect::AnotherStep);
        }
        *self.barriers.last_covered.get_or_insert(self.barriers.last_requested)
    }

    /// Starts or continues the proof for the pending barriers, and returns whether it is complete. The node must be fresh.
    pub fn pass_barriers(&mut self, context: &mut Context, order: &OrderState, consensus: &Consensus) -> bool {
        let last_covered = self.start_barrier_proof(context);
        if !self.check_proof(context, order, consensus) {
            return false;
        }
        (self.barriers.last_passed, self.barriers.last_covered) = (last_covered, None);
        if context.ledger.is_dissolved() || !is_closed_nonvoter(context.node()) {
            self.barriers.last_proven = last_covered;
        }
        self.barriers.passed_length = context.ledger.log().length();
        context.push_effect(Effect::OutboxStale);
        context.push_effect(Effect::AnotherStep);
        true
    }

    /// Notifies the clients whose barriers were passed or have timed out.
    pub fn report_barriers(&mut self, context: &mut Context) {
        let barriers = &mut self.barriers;
        if context.status.is_current && context.status.reported_length >= barriers.passed_length {
            barriers.last_reported = barriers.last_proven;
        }
        while let Some(&Barrier { number, deadline }) = barriers.awaited.front()
            && (number <= barriers.last_reported || context.check_timer(deadline))
        {
            barriers.awaited.pop_front();
            context.push_effect(Effect::StatusChanged);
        }
    }
}
