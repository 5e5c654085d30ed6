//! Connects [`LogReplication`] to the link, backfill and the store.

use huddle_link::Sender;
use huddle_types::Instant;
use rand::rngs::ChaCha20Rng;

use super::Engine;
use crate::Phase;
use crate::log_replication::{Context, LogReplication, Output};
use crate::message::{Message, ReplicationMessage};

/// Builds the [`Context`]. Unlike a method, it borrows only the fields that it names.
macro_rules! build_context {
    ($engine:ident) => {
        Context {
            is_customer: $engine.is_customer(),
            is_account_closed: $engine.is_account_closed(),
            now: $engine.now,
            ledger: &$engine.ledger,
            store: &$engine.store,
            secret_key: &$engine.secret_key,
            verifier: &*$engine.verifier,
            account: $engine.order.own_account,
            is_leaving: $engine.local.is_leaving,
            is_restored: $engine.signer.is_restored,
            unknown_entries_end: $engine.local.unknown_entries_end,
            reported_length: $engine.report.head.length,
            failed_backfill_count: $engine.catch_up.get_statistics().failed_backfill_count,
        }
    };
}

impl Engine {
    /// Returns whether this device no longer takes part in its group, and a member may lack a record or certificate that
    /// only this device holds.
    pub fn has_unconfirmed_copy(&self) -> bool {
        let has_stopped = self.has_ended() || self.lifecycle.phase == Phase::Archived;
        has_stopped && self.replication.has_unconfirmed_copy(&self.build_replication_context())
    }

    /// Asks the members in range to confirm the copy of a device that has left or whose group has closed, unless it is
    /// asking already. Their replies supersede earlier confirmations.
    pub fn request_confirmations(&mut self, now: Instant) {
        self.begin_call(now);
        if matches!(self.lifecycle.phase, Phase::Left | Phase::Dissolved) && !self.replication.is_handover_running() {
            self.replication.request_recheck();
            self.advance_replication();
        }
    }

    /// Returns whether members in range may still be about to confirm the copy. It is true for at most 4 s per attempt, and
    /// a [`Notification::StatusChanged`] follows each change.
    pub fn awaits_confirmations(&self) -> bool {
        self.is_radio_on() && self.replication.awaits_first_replies()
    }

    /// Returns whether the copy is unconfirmed, or a device may still be fetching the log of a dissolved group from it.
    pub fn may_hold_last_copy(&self, now: Instant) -> bool {
        self.has_unconfirmed_copy() || self.lifecycle.phase == Phase::Dissolved && self.replication.is_serving(now)
    }

    pub(super) fn is_restoring_log(&self) -> bool {
        self.find_log_gap().is_some() && self.replication.is_restoring_log(&self.build_replication_context())
    }

    pub(super) fn build_replication_context(&self) -> Context<'_> {
        build_context!(self)
    }

    /// Runs `call` on the component, and passes on its outputs.
    pub(super) fn call_replication<T>(
        &mut self,
        call: impl FnOnce(&mut LogReplication, &Context, &mut ChaCha20Rng) -> T,
    ) -> T {
        let context = build_context!(self);
        let value = call(&mut self.replication, &context, &mut self.rng);
        while let Some(output) = self.replication.poll_output() {
            match output {
                Output::Message(recipient, message) => {
                    self.send_message(recipient, &Message::Replication(message));
                    self.set_deadline(self.link.poll_timeout());
                }
                Output::Source(sender, held) => {
                    self.call_catch_up(|catch_up, context| catch_up.handle_departure(context, sender, &held));
                }
                Output::Changed => {
                    self.commits.notify_status_change();
                    self.schedule_sync();
                }
            }
        }
        value
    }

    pub(super) fn handle_replication_message(&mut self, sender: Sender, message: ReplicationMessage) {
        if matches!(message, ReplicationMessage::HandoverQuery(_)) && !self.has_ended() && self.has_ledger() {
            self.confirm_late_handover(sender.member);
        }
        self.call_replication(|replication, context, rng| replication.handle_message(context, rng, sender, message));
    }

    /// Starts a handover once after each leave, closing, wake and restart, and sends the queries that are due.
    pub(super) fn advance_replication(&mut self) {
        self.resume_backfill();
        self.replication.record_service(self.now, self.catch_up.get_statistics().served_request_count);
        if self.signer.is_verified() && self.is_current() {
            self.replication.record_verified_length(self.ledger.log().length());
        }
        let is_log_final = self.ledger.is_closed() && self.report.head.length == self.ledger.log().length();
        if is_log_final && self.fault.is_none() || self.lifecycle.phase == Phase::Left {
            self.call_replication(LogReplication::start_handover);
        }
        if self.is_radio_on() {
            let heard_at = self.replication.is_handover_running().then(|| self.get_roster_last_heard()).flatten();
            let deadline =
                self.call_replication(|replication, context, rng| replication.handle_timeout(context, rng, heard_at));
            self.set_deadline(deadline);
        }
    }

    /// Fetches discarded records again once the account has rejoined.
    fn resume_backfill(&mut self) {
        let is_member = matches!(self.lifecycle.phase, Phase::Resuming | Phase::Voting | Phase::Following);
        if is_member && self.store.are_foreign_records_discarded() {
            self.store.resume_backfill();
            self.catch_up.restart_backfill(self.now);
            self.has_input = true;
        }
    }
}
