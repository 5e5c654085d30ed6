//! Takes each submission from its client id to at most one result.
//!
//! The steps have a fixed order: complete history, lookup by tag, policy, signature. An error describes the call, which
//! stored nothing. It never says that another store has not executed the id.

mod assignment;
pub(crate) mod prerequisites;
mod purchases;
mod refusals;
mod results;

use std::collections::BTreeMap;

use huddle_types::Instant;

pub(crate) use self::assignment::{Attempt, DeferredRequests};
use crate::commit_pipeline::CommitPipeline;
use crate::context::Context;
use crate::message::Prerequisites;
use crate::node_view::NodeView;
use crate::outbox::Outbox;
use crate::planner::{Planner, PlannerInputs};
use crate::{FailureStore, SubmissionId, WaitReason};

/// When to assign nonces again, and what the requests without one wait for.
#[derive(Default)]
pub(crate) struct Submissions {
    /// Whether no input has changed since the last update.
    is_updated: bool,
    retry_at: Option<Instant>,
    /// What the group must order before requests get their nonces.
    prerequisites: Prerequisites,
    /// Why each request got no nonce in the last update.
    wait_reasons: BTreeMap<SubmissionId, WaitReason>,
    /// Holds each withdrawal before the commit that lets clients see it.
    failure_store: Option<Box<dyn FailureStore>>,
}

impl Submissions {
    /// Returns the state for a restart, which keeps only the failure store.
    pub fn restart(self) -> Self {
        Self { failure_store: self.failure_store, ..Self::default() }
    }

    /// Continues to use the failure store of the `previous` engine.
    pub fn take_failure_store(&mut self, previous: Self) {
        self.failure_store = previous.failure_store;
    }

    /// Makes an update due, because the ledger or a client has changed what it reads.
    pub fn mark_stale(&mut self) {
        self.is_updated = false;
    }

    /// Makes an update due at `time` or earlier, and returns when.
    pub fn schedule_retry(&mut self, time: Instant) -> Option<Instant> {
        self.retry_at = self.retry_at.into_iter().chain([time]).min();
        self.retry_at
    }

    /// Replaces the time of the next update.
    pub fn set_retry_time(&mut self, time: Option<Instant>) {
        self.retry_at = time;
    }

    pub fn get_retry_time(&self) -> Option<Instant> {
        self.retry_at
    }

    /// Starts an update if one `is_due` or an input has changed. Returns the prerequisites of the previous one.
    pub fn start_update(&mut self, is_due: bool) -> Option<Prerequisites> {
        if std::mem::replace(&mut self.is_updated, true) && !is_due {
            return None;
        }
        self.retry_at = None;
        self.wait_reasons.clear();
        Some(std::mem::take(&mut self.prerequisites))
    }

    pub fn get_prerequisites(&self) -> &Prerequisites {
        &self.prerequisites
    }

    pub fn get_wait_reasons(&self) -> &BTreeMap<SubmissionId, WaitReason> {
        &self.wait_reasons
    }

    /// `voter_heard_at` is when a voter was last heard.
    pub fn edit_outbox<'a, 'b>(
        &'a mut self,
        context: &'a mut Context<'b>,
        outbox: &'a mut Outbox,
        commits: &'a CommitPipeline,
        inputs: PlannerInputs<'a>,
        voter_heard_at: Option<Instant>,
    ) -> OutboxEditor<'a, 'b> {
        OutboxEditor { state: self, context, outbox, commits, inputs, voter_heard_at }
    }
}

/// Moves requests through the states of the [`Outbox`] during one call.
pub(crate) struct OutboxEditor<'a, 'b> {
    state: &'a mut Submissions,
    context: &'a mut Context<'b>,
    outbox: &'a mut Outbox,
    /// Tells which submissions are not durable yet.
    commits: &'a CommitPipeline,
    inputs: PlannerInputs<'a>,
    voter_heard_at: Option<Instant>,
}

impl OutboxEditor<'_, '_> {
    fn node(&self) -> NodeView<'_> {
        self.context.node()
    }

    fn planner(&self) -> Planner<'_> {
        Planner { node: self.node(), outbox: self.outbox, inputs: self.inputs }
    }
}
