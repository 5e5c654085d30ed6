//! Decides when the store commits, and holds back whatever depends on a commit until it has finished.
//!
//! While a commit runs, the engine receives and orders events and queues submissions. It assigns no nonce, creates no
//! event and sends nothing, so everything that it has signed is durable whenever a commit finishes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use huddle_store::{Commit, Result as StoreResult, StoreError};
use huddle_types::{Event, EventRef, Instant, Transmit};
use rand::RngExt;

use super::Engine;
use super::report::SYNC_DELAY;
use crate::{Config, Error, FailureStore, Notification, Result, SubmissionId};

const STORAGE_FAULT_CODE: &str = "storage_failed";
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// After this long in one commit the engine drops datagrams, which bounds its memory.
const STALLED_COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The submissions with a change that is not durable yet, each with whether the running commit covers it.
#[derive(Default)]
pub(super) struct UnsyncedIds(BTreeMap<SubmissionId, bool>);

impl UnsyncedIds {
    pub fn insert(&mut self, id: SubmissionId) {
        self.0.insert(id, false);
    }

    pub fn contains(&self, id: &SubmissionId) -> bool {
        self.0.contains_key(id)
    }

    fn mark_covered(&mut self) {
        self.0.values_mut().for_each(|is_covered| *is_covered = true);
    }

    /// Returns whether there were any.
    fn remove_covered(&mut self) -> bool {
        self.0.extract_if(.., |_, is_covered| *is_covered).count() > 0
    }
}

#[derive(Default)]
pub(super) struct Commits {
    /// New submissions, which clients do not see yet.
    pub queued: UnsyncedIds,
    /// Withdrawn and failed submissions, whose new state clients do not see yet.
    pub failed: UnsyncedIds,
    /// Holds each withdrawal before the commit that lets clients see it.
    pub failure_store: Option<Box<dyn FailureStore>>,
    /// Why the store is not writable.
    pub error: Option<StoreError>,
    /// The datagrams that waited for the last commit. They do not wait for the next.
    pub released: VecDeque<Transmit>,
    pub last_synced_event: Option<EventRef>,
    /// The own event that no commit covers yet.
    pub unsynced_event: Option<Arc<Event>>,
    /// Whether an own event that is not durable yet holds a purchase.
    pub has_unsynced_purchase: bool,
    is_delegated: bool,
    /// When the running commit started.
    started_at: Option<Instant>,
    unpolled: Option<Commit>,
    last_duration: Duration,
    retry_at: Option<Instant>,
}

impl Commits {
    pub fn is_running(&self) -> bool {
        self.started_at.is_some()
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.started_at.is_some_and(|started_at| now - started_at > STALLED_COMMIT_TIMEOUT)
    }
}

impl Engine {
    /// From now on, the engine leaves its commits to the caller of [`poll_commit`](Self::poll_commit) instead of
    /// blocking. Only a call that promises durability when it returns still blocks.
    pub fn delegate_commits(&mut self) {
        self.commits.is_delegated = true;
    }

    /// Returns a commit to run on another thread. Call [`handle_commit`](Self::handle_commit) once it has run.
    pub fn poll_commit(&mut self) -> Option<Commit> {
        self.commits.unpolled.take()
    }

    /// Releases the datagrams, acknowledgements and notifications that waited for the running commit. Runs the commit
    /// first if nobody has.
    pub fn handle_commit(&mut self, now: Instant) {
        if !self.commits.is_running() {
            return;
        }
        self.begin_call(now);
        if let Err(error) = self.finish_sync() {
            self.handle_store_error(&error);
        } else if self.is_radio_on() {
            self.send_due_frames();
            while let Some(transmit) = self.poll_link() {
                self.commits.released.push_back(transmit);
            }
        }
    }

    pub(super) fn has_storage_fault(&self) -> bool {
        self.fault.as_ref().is_some_and(|fault| fault.code == STORAGE_FAULT_CODE)
    }

    /// Returns whether only a storage fault keeps this account from taking part in its group.
    pub fn is_member_awaiting_storage(&self) -> bool {
        self.has_storage_fault() && !(self.ledger.is_closed() || self.local.is_leaving || self.is_account_closed())
    }

    pub(super) fn sync_if_due(&mut self) -> StoreResult<()> {
        if self.commits.is_running() || !self.check_timer(self.report.sync_at) || self.should_wait_for_event() {
            return Ok(());
        }
        match self.start_sync()? {
            Some(commit) if self.commits.is_delegated => self.commits.unpolled = Some(commit),
            _ => self.finish_sync()?,
        }
        Ok(())
    }

    /// Returns whether a commit now would delay this voter's next event, whose own commit can serve instead.
    fn should_wait_for_event(&mut self) -> bool {
        !self.report.is_sync_urgent
            && self.creator.voter.is_some()
            && self.is_radio_on()
            && self.gossip.is_turn_due(self.now + 2 * self.commits.last_duration)
            && !self.check_timer(self.report.sync_at.map(|time| time + SYNC_DELAY + 3 * self.commits.last_duration))
    }

    fn start_sync(&mut self) -> StoreResult<Option<Commit>> {
        if self.must_discard_event() {
            return Err(StoreError::DiskFull);
        }
        self.outbox.save_changes(&mut self.store);
        self.save_signer();
        self.save_report();
        self.replication.stage_commit(&mut self.store);
        self.stage_late_sales()?;
        let commit = self.store.start_commit()?;
        if commit.is_some() {
            self.increment_counter("syncs");
        }
        self.commits.started_at = Some(self.now);
        self.commits.queued.mark_covered();
        self.commits.failed.mark_covered();
        (self.report.sync_at, self.report.is_sync_urgent) = (None, false);
        if self.is_caught_up() {
            self.report.stage_state(&self.ledger, self.order.own_account);
            self.till.stage_commit(&self.ledger);
        }
        Ok(commit)
    }

    fn finish_sync(&mut self) -> StoreResult<()> {
        let Some(started_at) = self.commits.started_at.take() else { return Ok(()) };
        self.commits.unpolled = None;
        if self.now > started_at {
            self.commits.last_duration = self.now - started_at;
        }
        self.store.finish_commit().inspect_err(|error| self.discard_queued_submissions(error))?;
        (self.commits.last_synced_event, self.commits.has_unsynced_purchase) = (self.local.last_event, false);
        if self.commits.queued.remove_covered() | self.commits.failed.remove_covered() {
            self.notifications.push_back(Notification::SubmissionsSynced);
        }
        if self.replication.finish_commit(self.catch_up.get_statistics().failed_backfill_count) {
            self.notifications.push_back(Notification::StatusChanged);
        }
        let was_current = self.is_current();
        if self.is_caught_up() {
            self.report.publish_state(&mut self.notifications);
            self.till.finish_commit();
        }
        if self.late_sales.finish_commit(self.report.head.length) {
            self.report.schedule_sync(self.now);
            self.set_deadline(self.report.sync_at);
        }
        if self.is_current() && !was_current {
            (self.lifecycle.is_outbox_stale, self.has_input) = (true, true);
        }
        Ok(())
    }

    /// Refuses the new submissions of a commit that failed, unless the disk or an own event may hold them.
    fn discard_queued_submissions(&mut self, error: &StoreError) {
        if *error == StoreError::DiskFull && self.commits.last_synced_event == self.local.last_event {
            self.commits.queued.0.retain(|id, _| !self.outbox.discard_request(id));
        }
    }

    /// Blocks until every change so far is durable.
    pub(super) fn sync_store(&mut self) -> StoreResult<()> {
        self.finish_sync()?;
        self.start_sync()?;
        self.finish_sync()
    }

    /// Syncs before a client's call is acknowledged. On failure, `revert` takes back the call's effects.
    pub(super) fn sync_for_client(&mut self, revert: impl FnOnce(&mut Self)) -> Result<()> {
        let was_writable = self.commits.error.is_none();
        self.sync_store().map_err(|error| {
            revert(self);
            self.handle_store_error(&error);
            // After a failed sync the file may hold the call's effects.
            if was_writable && error != StoreError::DiskFull { Error::NotSynced } else { error.into() }
        })
    }

    /// Stops the node. It continues by itself only after a full disk, which leaves the store intact.
    pub(super) fn handle_store_error(&mut self, error: &StoreError) {
        if self.fault.is_none() && *error == StoreError::DiskFull {
            self.schedule_sync_retry();
        }
        self.commits.error = Some(error.clone());
        self.notifications.push_back(Notification::SubmissionsSynced);
        self.recovery.is_ready = false;
        self.halt(STORAGE_FAULT_CODE, error.to_string());
        self.update_phase();
    }

    pub(super) fn retry_failed_sync(&mut self) {
        if !self.check_timer(self.commits.retry_at) {
            return;
        }
        self.commits.retry_at = None;
        match if self.must_discard_event() { self.restart_from_store() } else { self.repeat_commit() } {
            Ok(()) => tracing::info!("the store is writable again"),
            Err(Error::Storage(message)) if message == StoreError::DiskFull.to_string() => self.schedule_sync_retry(),
            Err(error) => {
                self.fault = None;
                self.halt(STORAGE_FAULT_CODE, error.to_string());
            }
        }
    }

    fn schedule_sync_retry(&mut self) {
        self.commits.retry_at = Some(self.now + FULL_DISK_RETRY_INTERVAL);
        self.set_deadline(self.commits.retry_at);
    }

    fn repeat_commit(&mut self) -> Result<()> {
        self.sync_store()?;
        (self.fault, self.commits.error) = (None, None);
        self.start_recovery();
        self.update_phase();
        Ok(())
    }

    /// Returns whether a full disk has kept an own event with a purchase from being stored or sent. Its timestamp would make
    /// the purchase apply, however long after the deadline a commit succeeds.
    fn must_discard_event(&self) -> bool {
        self.commits.has_unsynced_purchase && self.commits.error == Some(StoreError::DiskFull)
    }

    /// Replaces this engine by one that starts from the last durable commit, as after a crash. It keeps the caller's
    /// settings, a requested sleep and the awaited barriers.
    fn restart_from_store(&mut self) -> Result<()> {
        let store = self.store.reopen_files()?;
        let config = Config {
            secret_key: self.secret_key.clone(),
            medium: self.medium,
            max_payload_bytes: self.max_payload_bytes,
            seed: self.rng.random(),
            unix_time_ms: self.wall_clock.get_unix_time_ms(self.now),
            verifier: self.verifier.clone(),
        };
        let previous = std::mem::replace(self, Self::open(config, store, self.now)?);
        self.set_bitrate(previous.link.get_supplied_bitrate_bps());
        self.commits.is_delegated = previous.commits.is_delegated;
        self.commits.failure_store = previous.commits.failure_store;
        (self.ticket_store, self.hook) = (previous.ticket_store, previous.hook);
        self.lifecycle.sleep_deadline = previous.lifecycle.sleep_deadline;
        self.barriers = previous.barriers.discard_proofs();
        self.notifications.extend([Notification::SubmissionsSynced, Notification::StatusChanged]);
        (self.lifecycle.is_outbox_stale, self.has_input) = (true, true);
        Ok(())
    }
}
