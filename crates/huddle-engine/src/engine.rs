//! The engine's interface.
#![allow(unused_variables)]

use huddle_types::{GroupId, GroupKey, Instant, Invite, PeerId, Transmit};

use crate::*;

/// One group's state machine.
///
/// After any call that takes `&mut self`, drain [`poll_transmit`](Self::poll_transmit) and then
/// [`poll_notification`](Self::poll_notification), and arm a timer for
/// [`poll_timeout`](Self::poll_timeout). `now` must never decrease.
///
/// Calls block while the store syncs. Nothing is sent, acknowledged or reported before the data
/// that it depends on is durable, so dropping an engine at any time is safe.
pub struct Engine {}

impl Engine {
    /// Founds `group` on an empty `store`.
    pub fn create(config: Config, store: impl Sized, group: NewGroup, now: Instant) -> Result<Self> {
        todo!()
    }

    /// Starts joining a group on an empty `store`, under the display name `name`. A member that
    /// lost its disk calls this with its key and its original invite.
    pub fn join(config: Config, store: impl Sized, invite: &Invite, name: &str, now: Instant) -> Result<Self> {
        todo!()
    }

    /// Restarts on a `store` that [`create`](Self::create) or [`join`](Self::join) initialized.
    /// The engine starts awake.
    pub fn open(config: Config, store: impl Sized, now: Instant) -> Result<Self> {
        todo!()
    }

    /// Returns the secret that the group's members share.
    pub fn get_group_key(&self) -> GroupKey {
        todo!()
    }

    /// Drops other accounts' entries of a group that this account is no longer in.
    pub fn discard_foreign_entries(&mut self) -> Result<()> {
        todo!()
    }

    /// Processes a datagram from `source`. Invalid ones are counted and dropped.
    pub fn handle_datagram(&mut self, now: Instant, source: PeerId, datagram: &[u8]) {
        todo!()
    }

    /// Runs the timers that are due. Calling it early is harmless.
    pub fn handle_timeout(&mut self, now: Instant) {
        todo!()
    }

    /// Returns the next datagram to send.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<Transmit> {
        todo!()
    }

    /// Returns when to call [`handle_timeout`](Self::handle_timeout).
    pub fn poll_timeout(&self) -> Option<Instant> {
        todo!()
    }

    /// Returns the next change to pass on to clients.
    pub fn poll_notification(&mut self) -> Option<Notification> {
        todo!()
    }

    /// Records that the wall clock reads `unix_time_ms` at `now`. Needed only after it jumps.
    pub fn set_wall_clock(&mut self, now: Instant, unix_time_ms: u64) {
        todo!()
    }

    /// Stores `request` durably and queues it for ordering, also before the node has caught up.
    /// Repeating an `id` with the same request returns the submission's present state.
    pub fn submit(&mut self, now: Instant, id: SubmissionId, request: Request) -> Result<SubmissionView> {
        todo!()
    }

    /// Signs a single-use invite. Only a host may call it.
    pub fn create_invite(&mut self, now: Instant) -> Result<Invite> {
        todo!()
    }

    /// Gives notice of sleep. The phase becomes [`Phase::Asleep`] once the group no longer counts
    /// on this voter, or after a timeout of a few seconds.
    pub fn sleep(&mut self, now: Instant) -> Result<()> {
        todo!()
    }

    /// Ends a sleep: the node catches up and returns to the roster.
    pub fn wake(&mut self, now: Instant) -> Result<()> {
        todo!()
    }

    /// Closes the account after its pending submissions. The phase ends at [`Phase::Left`].
    pub fn leave(&mut self, now: Instant) -> Result<()> {
        todo!()
    }

    /// Returns the group's id.
    pub fn get_group_id(&self) -> GroupId {
        todo!()
    }

    /// Returns what this node is doing. Cheaper than [`get_status`](Self::get_status).
    pub fn get_phase(&self) -> Phase {
        todo!()
    }

    /// Returns a summary of this node and its group.
    pub fn get_status(&self, now: Instant) -> Status {
        todo!()
    }

    /// Returns this account's final and spendable balance.
    pub fn get_balance(&self) -> Balance {
        todo!()
    }

    /// Returns the accounts that are not archived, by id.
    pub fn list_members(&self) -> Vec<MemberView> {
        todo!()
    }

    /// Returns the submission with this `id`.
    pub fn get_submission(&self, id: &SubmissionId) -> Result<SubmissionView> {
        todo!()
    }

    /// Returns the pending submissions, oldest first.
    pub fn list_pending_submissions(&self) -> Vec<SubmissionView> {
        todo!()
    }

    /// Returns the length and Merkle root of the final, synced log.
    pub fn get_log_head(&self) -> LogHead {
        todo!()
    }

    /// Reads a page of the group's log. It stops before an entry that is not backfilled yet, and
    /// fails with [`Error::LogUnavailable`] if it starts at one.
    pub fn read_log(&self, query: PageQuery) -> Result<EntryPage> {
        todo!()
    }

    /// Reads a page of the final entries that involve this account. It never skips one.
    pub fn read_history(&self, query: PageQuery) -> Result<EntryPage> {
        todo!()
    }

    /// Returns one fork proof for each key that this node knows to have forked.
    pub fn list_fork_proofs(&self) -> Vec<ForkProofView> {
        todo!()
    }

    /// Returns up to `limit` of the newest events that this node holds, oldest first.
    pub fn list_recent_events(&self, limit: usize) -> Vec<EventView> {
        todo!()
    }

    /// Returns the head that the log had at `length` entries.
    pub fn get_log_head_at(&self, length: u64) -> Result<LogHead> {
        todo!()
    }

    /// Returns the counters and gauges of all layers.
    pub fn get_metrics(&self) -> Metrics {
        todo!()
    }
}
