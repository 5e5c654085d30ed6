//! Schedules the store's commits, and releases each output only once the data that it depends on is durable.
//!
//! Invariant: no datagram leaves between the signing of an event and the end of the commit that stores it, and no
//! notification carries a result before the end of a commit that started after that result.
//!
//! While a commit runs, the engine receives and orders events and queues submissions. It assigns no nonce and creates no
//! event, so everything that it has signed is durable whenever a commit finishes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use huddle_store::{Commit, Result as StoreResult, Store, StoreError};
use huddle_types::{Event, EventRef, Instant, Transmit};

use crate::{EntryView, Notification, SubmissionId, SubmissionView};

/// How long other accounts' final entries wait for a sync that something else causes.
const SYNC_DELAY: Duration = Duration::from_millis(250);
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// After this long in one commit the engine drops datagrams, which bounds its memory.
const STALLED_COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// Beyond this many withheld notifications the oldest are dropped. The history still has their entries.
const MAX_WITHHELD_COUNT: usize = 8192;
/// The rollback counter holds at most this many received events.
const MAX_RECENT_EVENT_COUNT: usize = 48;

/// The submissions with a change that is not durable yet, each with whether the running commit covers it.
#[derive(Default)]
struct UnsyncedIds(BTreeMap<SubmissionId, bool>);

impl UnsyncedIds {
    fn mark_covered(&mut self) {
        self.0.values_mut().for_each(|is_covered| *is_covered = true);
    }

    /// Returns whether there were any.
    fn remove_covered(&mut self) -> bool {
        self.0.extract_if(.., |_, is_covered| *is_covered).count() > 0
    }
}

/// Proves that the state at the start of the last commit is durable. Only [`CommitPipeline`] constructs it.
pub(crate) struct DurableState(());

/// Call order: [`start_commit`](Self::start_commit), optionally [`poll_commit`](Self::poll_commit),
/// [`finish_commit`](Self::finish_commit), then the `release_*` methods.
#[derive(Default)]
pub(crate) struct CommitPipeline {
    sync_at: Option<Instant>,
    /// Whether the commit at `sync_at` may not wait for the next own event.
    is_sync_urgent: bool,
    /// When the running commit started.
    started_at: Option<Instant>,
    is_delegated: bool,
    unpolled: Option<Commit>,
    last_duration: Duration,
    /// Why the store is not writable.
    error: Option<StoreError>,
    retry_at: Option<Instant>,

    last_synced_event: Option<EventRef>,
    /// The own event that no commit covers yet.
    unsynced_event: Option<Arc<Event>>,
    /// The last events that were received since the commit of the previous own event, oldest first.
    recent_events: VecDeque<Arc<Event>>,
    /// How many events were received since the last commit started.
    uncommitted_event_count: usize,
    /// Whether an own event that is not durable yet holds a purchase.
    has_unsynced_purchase: bool,
    /// New submissions, which clients do not see yet.
    queued_ids: UnsyncedIds,
    /// Withdrawn and failed submissions, whose new state clients do not see yet.
    failed_ids: UnsyncedIds,

    /// The results that no commit covers yet.
    withheld_results: VecDeque<Notification>,
    /// The results that the running commit, or an earlier one, covers.
    staged_results: VecDeque<Notification>,
    released_notifications: VecDeque<Notification>,
    /// The datagrams that waited for the last commit. They do not wait for the next.
    released_transmits: VecDeque<Transmit>,
}

impl CommitPipeline {
    /// Requests a commit now.
    pub fn request_sync(&mut self, now: Instant) {
        self.request_shared_sync(now);
        self.is_sync_urgent = true;
    }

    /// Requests a commit now, or with the next own event if that is imminent.
    pub fn request_shared_sync(&mut self, now: Instant) {
        self.sync_at = Some(self.sync_at.map_or(now, |time| time.min(now)));
    }

    /// Requests a commit within [`SYNC_DELAY`].
    pub fn schedule_sync(&mut self, now: Instant) {
        self.sync_at.get_or_insert(now + SYNC_DELAY);
    }

    pub fn get_sync_time(&self) -> Option<Instant> {
        self.sync_at
    }

    /// Returns until when the requested commit may wait for the commit of the next own event, if it would delay that event.
    /// `is_turn_due` tells whether the own turn comes by a given time.
    pub fn find_sharing_deadline(&self, now: Instant, is_turn_due: impl FnOnce(Instant) -> bool) -> Option<Instant> {
        let sync_at = self.sync_at.filter(|_| !self.is_sync_urgent && is_turn_due(now + 2 * self.last_duration))?;
        Some(sync_at + SYNC_DELAY + 3 * self.last_duration)
    }

    /// Holds every datagram until `event`, which this node has just signed, is durable.
    pub fn stage_own_event(&mut self, now: Instant, event: &Arc<Event>) {
        self.has_unsynced_purchase |= event.body().payload.items.iter().any(|item| !item.list_deadlines().is_empty());
        self.unsynced_event = Some(event.clone());
        self.request_sync(now);
    }

    pub fn get_unsynced_event(&self) -> Option<&Arc<Event>> {
        self.unsynced_event.as_ref()
    }

    /// Notes that the journal has got the other voter's `event`, which the next own event may cite.
    pub fn record_received_event(&mut self, event: &Arc<Event>) {
        if self.recent_events.len() == MAX_RECENT_EVENT_COUNT {
            self.recent_events.pop_front();
        }
        self.recent_events.push_back(event.clone());
        self.uncommitted_event_count += 1;
    }

    /// Returns how many of the newest received events a crash during the next commit can lose.
    pub fn get_uncommitted_event_count(&self) -> usize {
        self.uncommitted_event_count
    }

    /// Iterates over the events that a store without the unsynced event may lack too, newest first. They can be ordered already.
    pub fn iter_recent_events(&self) -> impl Iterator<Item = &Arc<Event>> {
        self.recent_events.iter().rev()
    }

    pub fn get_last_synced_event(&self) -> Option<EventRef> {
        self.last_synced_event
    }

    /// Withholds the acknowledgement of the new submission `id` until it is durable.
    pub fn stage_submission(&mut self, now: Instant, id: SubmissionId) {
        self.queued_ids.0.insert(id, false);
        self.request_shared_sync(now);
    }

    pub fn is_submission_unsynced(&self, id: &SubmissionId) -> bool {
        self.queued_ids.0.contains_key(id)
    }

    /// Like [`Self::stage_result`], for a `submission` that has ended without a position.
    pub fn stage_failure(&mut self, now: Instant, submission: SubmissionView) {
        self.failed_ids.0.insert(submission.id.clone(), false);
        self.stage_result(now, submission);
    }

    pub fn is_failure_unsynced(&self, id: &SubmissionId) -> bool {
        self.failed_ids.0.contains_key(id)
    }

    /// Withholds the result of `submission` until it is durable and current.
    pub fn stage_result(&mut self, now: Instant, submission: SubmissionView) {
        self.withhold_notification(now, Notification::SubmissionResolved(Box::new(submission)));
    }

    /// Withholds the own `entry` until it is durable and current.
    pub fn stage_entry(&mut self, now: Instant, entry: EntryView) {
        self.withhold_notification(now, Notification::OwnEntry(Box::new(entry)));
    }

    fn withhold_notification(&mut self, now: Instant, notification: Notification) {
        if self.withheld_results.len() == MAX_WITHHELD_COUNT {
            self.withheld_results.pop_front();
        }
        self.withheld_results.push_back(notification);
        self.request_shared_sync(now);
    }

    /// Iterates over the submissions that have left the outbox, and whose results clients do not see yet.
    pub fn iter_withheld_submissions(&self) -> impl Iterator<Item = &SubmissionView> {
        self.staged_results.iter().chain(&self.withheld_results).filter_map(|notification| match notification {
            Notification::SubmissionResolved(submission) => Some(&**submission),
            _ => None,
        })
    }

    /// Releases [`Notification::StatusChanged`] at once, since it carries no data.
    pub fn notify_status_change(&mut self) {
        self.released_notifications.push_back(Notification::StatusChanged);
    }

    /// Leaves later commits to the caller of [`Self::poll_commit`].
    pub fn delegate_commits(&mut self) {
        self.is_delegated = true;
    }

    pub fn is_running(&self) -> bool {
        self.started_at.is_some()
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.started_at.is_some_and(|started_at| now - started_at > STALLED_COMMIT_TIMEOUT)
    }

    /// Starts a commit of the writes in `store`. It covers the withheld results only if the node `is_caught_up`. Returns
    /// whether the commit has anything to sync.
    pub fn start_commit(&mut self, now: Instant, store: &mut Store, is_caught_up: bool) -> StoreResult<bool> {
        if self.unsynced_event.take().is_some() {
            self.recent_events.clear();
        }
        self.unpolled = store.start_commit()?;
        self.uncommitted_event_count = 0;
        self.started_at = Some(now);
        self.queued_ids.mark_covered();
        self.failed_ids.mark_covered();
        (self.sync_at, self.is_sync_urgent) = (None, false);
        if is_caught_up {
            self.staged_results.append(&mut self.withheld_results);
        }
        Ok(self.unpolled.is_some())
    }

    /// Returns whether the commit that has just started is left to the caller of [`Self::poll_commit`].
    pub fn is_commit_delegated(&self) -> bool {
        self.is_delegated && self.unpolled.is_some()
    }

    pub fn poll_commit(&mut self) -> Option<Commit> {
        self.unpolled.take()
    }

    /// Waits for the running commit, and runs it if nobody has. Returns `None` if there is none. `last_event` is the last own
    /// event. After a full disk, `discard_submission` is offered each new submission that neither the disk nor an own event
    /// may hold, and returns whether it took it back.
    pub fn finish_commit(
        &mut self,
        now: Instant,
        store: &mut Store,
        last_event: Option<EventRef>,
        mut discard_submission: impl FnMut(&SubmissionId) -> bool,
    ) -> StoreResult<Option<DurableState>> {
        let Some(started_at) = self.started_at.take() else { return Ok(None) };
        self.unpolled = None;
        if now > started_at {
            self.last_duration = now - started_at;
        }
        if let Err(error) = store.finish_commit() {
            if error == StoreError::DiskFull && self.last_synced_event == last_event {
                self.queued_ids.0.retain(|id, _| !discard_submission(id));
            }
            return Err(error);
        }
        (self.last_synced_event, self.has_unsynced_purchase) = (last_event, false);
        if self.queued_ids.remove_covered() | self.failed_ids.remove_covered() {
            self.released_notifications.push_back(Notification::SubmissionsSynced);
        }
        Ok(Some(DurableState(())))
    }

    /// Ends a restart, whose whole state, up to the own event `last_event`, was read from the store.
    pub fn finish_replay(&mut self, last_event: Option<EventRef>) -> DurableState {
        self.last_synced_event = last_event;
        self.withheld_results.clear();
        DurableState(())
    }

    /// Releases the staged results, followed by `state_changes`.
    pub fn release_results(&mut self, _: &DurableState, state_changes: Vec<Notification>) {
        self.released_notifications.extend(self.staged_results.drain(..).chain(state_changes));
    }

    /// Releases every datagram of `poll_link`, so that none waits for the next commit.
    pub fn release_transmits(&mut self, _: &DurableState, poll_link: impl FnMut() -> Option<Transmit>) {
        self.released_transmits.extend(std::iter::from_fn(poll_link));
    }

    /// Returns the next datagram to send. Calls `poll_link` only while everything that this node has signed is durable.
    pub fn poll_transmit(&mut self, poll_link: impl FnOnce() -> Option<Transmit>) -> Option<Transmit> {
        let is_durable = !self.is_running() && self.unsynced_event.is_none() && self.error.is_none();
        self.released_transmits.pop_front().or_else(|| is_durable.then(poll_link)?)
    }

    pub fn poll_notification(&mut self) -> Option<Notification> {
        self.released_notifications.pop_front()
    }

    /// Returns why the store is not writable.
    pub fn get_error(&self) -> Option<&StoreError> {
        self.error.as_ref()
    }

    /// Records that the store is not writable, and wakes the clients that await an acknowledgement.
    pub fn record_error(&mut self, error: &StoreError) {
        self.error = Some(error.clone());
        self.released_notifications.push_back(Notification::SubmissionsSynced);
    }

    pub fn clear_error(&mut self) {
        self.error = None;
    }

    /// Schedules another attempt after a full disk, and returns its time.
    pub fn schedule_retry(&mut self, now: Instant) -> Instant {
        *self.retry_at.insert(now + FULL_DISK_RETRY_INTERVAL)
    }

    pub fn get_retry_time(&self) -> Option<Instant> {
        self.retry_at
    }

    pub fn cancel_retry(&mut self) {
        self.retry_at = None;
    }

    /// Returns whether a full disk has kept an own event with a purchase from being stored or sent. Its timestamp would make
    /// the purchase apply, however long after the deadline a commit succeeds.
    pub fn must_discard_event(&self) -> bool {
        self.has_unsynced_purchase && self.error == Some(StoreError::DiskFull)
    }

    /// Takes over the setting and the waiting clients of the `previous` engine's pipeline.
    pub fn replace_pipeline(&mut self, previous: &Self) {
        self.is_delegated = previous.is_delegated;
        self.released_notifications.extend([Notification::SubmissionsSynced, Notification::StatusChanged]);
    }
}
