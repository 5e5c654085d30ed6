//! Lends the engine's state to its components, and applies their outputs.

use huddle_store::Result as StoreResult;
use huddle_types::{Account, AccountId, Item, Position};

use super::hook::get_hook;
use super::{Engine, Hook, HookContext};
use crate::chain_wait::awaits_certificate_chain;
use crate::context::{Effect, Outputs};
use crate::evidence::conflicts::CONFLICT_MESSAGE;
use crate::node_view::{NodeStatus, NodeView};
use crate::planner::{Planner, PlannerInputs};
use crate::purchase_clock::QuorumSignals;
use crate::reader::GroupReader;
use crate::submissions::OutboxEditor;
use crate::{EntryView, Result};

/// Evaluates `$body` with a [`Context`](crate::context::Context), and then applies its outputs. Unlike a method, it borrows
/// only the fields that it names, so `$body` can borrow a component. `$body` must not return early.
macro_rules! with_context {
    ($engine:ident, |$context:ident| $body:expr) => {{
        let $context = &mut $crate::context::Context {
            status: $engine.get_node_status(),
            now: $engine.now,
            read_horizon: $engine.arrivals.get_read_horizon($engine.now),
            wall_clock: $engine.wall_clock,
            key: $engine.key,
            secret_key: &$engine.secret_key,
            verifier: &*$engine.verifier,
            ledger: &$engine.ledger,
            store: &mut $engine.store,
            local: &mut $engine.local,
            own_account: $engine.order.own_account,
            progress: &$engine.progress,
            fault: $engine.fault.as_ref(),
            rng: &mut $engine.rng,
            outputs: Default::default(),
        };
        let (value, outputs) = ($body, std::mem::take(&mut $context.outputs));
        $engine.apply_outputs(outputs);
        value
    }};
}

macro_rules! build_planner_inputs {
    ($engine:ident) => {
        PlannerInputs {
            catch_up: &$engine.catch_up,
            ticket_store: $engine.ticket_store.as_deref(),
            clock_s: $engine.purchases.get_clock_s($engine.now),
            is_return_delayed: $engine.returns.is_delayed(),
        }
    };
}

macro_rules! build_quorum_signals {
    ($engine:ident) => {
        $crate::purchase_clock::QuorumSignals {
            is_receiving: $engine
                .creator
                .is_quorum_receiving($engine.node(), $crate::carry::requests::get_carrier_delay(&$engine.gossip)),
            is_busy: $engine.consensus.has_unordered_payload(),
            gossip: &$engine.gossip,
        }
    };
}

impl Engine {
    /// Nothing that this calls may call [`Self::node`].
    #[inline]
    pub(super) fn get_node_status(&self) -> NodeStatus {
        NodeStatus {
            is_radio_on: self.is_radio_on(),
            voter: self.creator.get_voter(),
            signing_voter: self.get_signing_voter(),
            is_ready: self.freshness.is_ready(),
            is_fresh: self.freshness.is_fresh(),
            has_ordered_entry: self.freshness.has_ordered_entry(),
            is_attested: self.freshness.is_attested(),
            is_current: self.is_current(),
            is_restored: self.signer.is_restored,
            is_verified: self.signer.is_verified(),
            is_replaced: self.signer.is_replaced(),
            needs_blocks: self.order.needs_blocks,
            reported_length: self.report.head.length,
            clock_excess_s: self.late_sales.clock.get_voter_excess_s(),
        }
    }

    pub(super) fn node(&self) -> NodeView<'_> {
        NodeView {
            now: self.now,
            wall_clock: self.wall_clock,
            key: self.key,
            secret_key: &self.secret_key,
            verifier: &*self.verifier,
            ledger: &self.ledger,
            store: &self.store,
            local: &self.local,
            own_account: self.order.own_account,
            progress: &self.progress,
            fault: self.fault.as_ref(),
            status: self.get_node_status(),
        }
    }

    pub(super) fn planner(&self) -> Planner<'_> {
        Planner { node: self.node(), outbox: &self.outbox, inputs: build_planner_inputs!(self) }
    }

    pub(super) fn reader(&self) -> GroupReader<'_> {
        GroupReader {
            node: self.node(),
            planner: self.planner(),
            report: &self.report,
            outbox: &self.outbox,
            commits: &self.commits,
            late_sales: &self.late_sales,
            log_gaps: self.replication.get_log_gaps(),
            history_gaps: self.replication.get_history_gaps(),
            wait_reasons: self.submissions.get_wait_reasons(),
            redone_end_nonce: self.freshness.get_redone_end_nonce(),
        }
    }

    #[inline]
    pub(super) fn apply_outputs(&mut self, outputs: Outputs) {
        self.set_deadline(outputs.deadline);
        if !outputs.effects.is_empty() {
            self.apply_effects(outputs.effects);
        }
    }

    fn apply_effects(&mut self, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                Effect::Message(recipient, message) => self.send_message(recipient, &message),
                Effect::RelayedMessage(peer, recipient, message) => {
                    self.send_relayed_message(peer, recipient, &message)
                }
                Effect::Reply(peer, recipient, message) => self.send_reply(peer, recipient, &message),
                Effect::FetchAccount(id) => self.catch_up.request_revival_proof(self.now, id),
                Effect::FetchRecord(position) => self.catch_up.request_inclusion_proof(self.now, position),
                Effect::Item(item) => self.submit_item(item),
                Effect::Checkpoint(position) => self.request_checkpoint(position),
                Effect::Counter(name) => self.increment_counter(name),
                Effect::UrgentSync => self.commits.request_sync(self.now),
                Effect::DelayedSync => self.schedule_sync(),
                Effect::StatusChanged => self.commits.notify_status_change(),
                Effect::Result(view) => self.commits.stage_result(self.now, *view),
                Effect::Failure(view) => self.commits.stage_failure(self.now, *view),
                Effect::IrreversibleRequest => self.signer.record_purchase(),
                Effect::OutboxStale => self.submissions.mark_stale(),
                Effect::OutboxRetry(time) => self.set_outbox_retry(time),
                Effect::ReportOutdated => self.report.mark_outdated(),
                Effect::VoterIdsChanged => self.apply_roster(),
                Effect::PullEvent(event) => self.gossip.request_event(self.now, event),
                Effect::SuggestPullServer(member) => self.gossip.suggest_server(member),
                Effect::CreationRuleStale => self.creator.mark_stale(),
                Effect::OverheardPing(voter) => self.monitor.record_ping(self.now, self.ledger.roster(), voter),
                Effect::ExposeVoter(voter) => self.consensus.expose_voter(voter),
                Effect::HaltForConflict => self.halt("conflicting_certificates", CONFLICT_MESSAGE.to_owned()),
                Effect::ResetCarrySchedule => self.carry_schedule = Default::default(),
                Effect::AnotherStep => self.has_input = true,
            }
        }
    }

    /// Asks for a checkpoint, unless one that covers `position` has started or was requested.
    pub(super) fn request_checkpoint(&mut self, position: Position) {
        let covered_length = self.ledger.get_checkpointed_length().max(self.requested_checkpoint_length);
        if position >= covered_length && self.creator.get_voter().is_some() {
            self.requested_checkpoint_length = self.ledger.log().length().max(1);
            self.submit_item(Item::RequestCheckpoint);
        }
    }

    pub(super) fn awaits_certificate_chain(&self) -> bool {
        awaits_certificate_chain(&self.store)
    }

    pub(super) fn track_certificate_chain(&mut self) {
        with_context!(self, |context| self.chain_wait.track_certificate_chain(context));
    }

    /// Returns the id under which this node votes, with which a test can forge its messages.
    pub fn get_voter_id(&self) -> Option<huddle_types::VoterId> {
        self.ledger.roster().find_voter_by_key(&self.key).map(|voter| voter.id)
    }

    /// Installs `hook` until the engine stops, replacing any earlier one.
    #[cfg(feature = "hook")]
    #[inline(never)] // `.ci/hook` looks for its symbol.
    pub fn set_hook(&mut self, now: huddle_types::Instant, hook: Box<dyn Hook>) {
        self.begin_call(now);
        self.hook = Some(hook);
    }

    pub(super) fn call_hook<T>(&mut self, call: impl FnOnce(&mut dyn Hook, &mut HookContext) -> T) -> Option<T> {
        let hook = get_hook(&mut self.hook)?;
        let mut context = HookContext {
            now: self.now,
            secret_key: &self.secret_key,
            ledger: &self.ledger,
            store: &self.store,
            gossip: &self.gossip,
            link: &mut self.link,
            ordered_events: &self.order.recently_ordered,
            rng: &mut self.rng,
            counters: &mut self.counters,
        };
        Some(call(hook, &mut context))
    }

    pub(super) fn has_ledger(&self) -> bool {
        self.node().has_ledger()
    }

    pub(super) fn is_account_closed(&self) -> bool {
        self.node().is_account_closed()
    }

    pub(super) fn check_not_halted(&self) -> Result<()> {
        self.node().check_not_halted()
    }

    pub(super) fn check_can_submit(&self) -> Result<()> {
        self.node().check_can_submit()
    }

    pub(super) fn is_customer(&self) -> bool {
        self.node().is_customer()
    }

    pub(super) fn get_late_sale(&self, position: Position) -> Result<EntryView> {
        self.reader().get_late_sale(position)
    }

    pub(super) fn fetch_account_state(&mut self, id: AccountId) -> StoreResult<Option<Account>> {
        with_context!(self, |context| context.fetch_account_state(id))
    }

    pub(super) fn request_revival(&mut self, account: AccountId) -> StoreResult<()> {
        with_context!(self, |context| self.submissions.request_revival(context, account))
    }

    pub(super) fn edit_outbox<T>(&mut self, edit: impl FnOnce(&mut OutboxEditor) -> T) -> T {
        // Only a refused request needs it, and it takes linear time.
        let voter_heard_at = self.outbox.iter_unassigned().next().and_then(|_| self.get_roster_last_heard());
        let inputs = build_planner_inputs!(self);
        with_context!(self, |context| {
            edit(&mut self.submissions.edit_outbox(context, &mut self.outbox, &self.commits, inputs, voter_heard_at))
        })
    }

    pub(super) fn get_quorum_signals(&self) -> QuorumSignals<'_> {
        build_quorum_signals!(self)
    }

    pub(super) fn is_quorum_present(&self) -> bool {
        self.get_quorum_signals().is_quorum_present(self.node())
    }
}
