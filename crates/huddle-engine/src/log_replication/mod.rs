//! Which parts of the log this device lacks, and which members have confirmed the parts that it holds.
//!
//! Checkpoints skip history, so a record may be on one device only. Two rules protect it:
//!
//! - A device gives up its copy only once no member needs it: see [`confirmations`].
//! - A device that is to hold a second copy says so until it does: see [`restore`].
//!
//! After [`LogReplication::handle_message`] and [`LogReplication::handle_timeout`], drain
//! [`LogReplication::poll_output`]. Bracket each commit with [`LogReplication::stage_commit`] and
//! [`LogReplication::finish_commit`].

mod confirmations;
mod gaps;
mod handover;
mod restore;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use huddle_catchup::Inventory;
use huddle_ledger::Ledger;
use huddle_link::{Recipient, Sender};
use huddle_store::{Result as StoreResult, Store};
use huddle_types::{AccountId, Instant, Position, SecretKey, Verifier};
use rand::Rng;

use self::confirmations::Confirmations;
use self::gaps::Gaps;
use self::handover::Handover;
use self::restore::Restore;
use crate::message::{ReplicationMessage, Signed, SignedContent};

/// The limit on the ranges of one message.
const MAX_RANGE_COUNT: usize = 32;
/// Twice the longest interval between the requests of a member that fetches the log.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(32);

/// The state of the device and its group at one call.
pub(crate) struct Context<'a> {
    pub now: Instant,
    pub ledger: &'a Ledger,
    pub store: &'a Store,
    pub secret_key: &'a SecretKey,
    pub verifier: &'a dyn Verifier,
    /// `None` until the ledger has the account.
    pub account: Option<AccountId>,
    pub is_customer: bool,
    pub is_account_closed: bool,
    /// Whether the client has asked to leave.
    pub is_leaving: bool,
    /// Whether a client's request has no result.
    pub has_pending_request: bool,
    /// Whether this store was restored, or has replaced a lost one.
    pub is_restored: bool,
    /// Below this position, a gap may hide entries that a lost store of this account submitted.
    pub unknown_entries_end: Position,
    /// The length of the log that is durable and visible to clients.
    pub reported_length: Position,
    /// The number of backfill queries that no member has answered since the process started.
    pub failed_backfill_count: u64,
}

impl Context<'_> {
    fn sign_content<T: SignedContent>(&self, content: T) -> Signed<T> {
        Signed::sign(content, self.ledger.group(), self.secret_key)
    }

    fn is_authentic<T: SignedContent>(&self, signed: &Signed<T>) -> bool {
        signed.is_authentic(self.ledger.group(), self.verifier)
    }
}

/// An output of [`LogReplication::poll_output`].
pub(crate) enum Output {
    Message(Recipient, ReplicationMessage),
    /// Backfill should next query this member, which holds the inventory.
    Source(Sender, Inventory),
    /// An answer of the component has changed, and the store needs a commit.
    Changed,
}

#[derive(Default)]
pub(crate) struct LogReplication {
    /// As of the last finished commit. A fetched record counts as missing until it is durable.
    gaps: Gaps,
    /// As of the running commit.
    staged_gaps: Option<Gaps>,
    confirmations: Confirmations,
    handover: Handover,
    restore: Restore,
    /// The number of served catch-up requests, and when that last changed.
    service: (u64, Option<Instant>),
    outputs: VecDeque<Output>,
}

impl LogReplication {
    pub fn load(store: &Store) -> StoreResult<Self> {
        Ok(Self { gaps: Gaps::from_store(store), confirmations: Confirmations::load(store)?, ..Self::default() })
    }

    /// Returns the positions that this device lacks, in increasing order.
    pub fn get_log_gaps(&self) -> &[Range<Position>] {
        self.gaps.get_log_gaps()
    }

    /// Returns the suffix of [`Self::get_log_gaps`] that may hide an own record.
    pub fn get_history_gaps(&self) -> &[Range<Position>] {
        self.gaps.get_history_gaps()
    }

    /// Returns whether a member may lack a record or certificate that only this device holds.
    pub fn has_unconfirmed_copy(&self, context: &Context) -> bool {
        !self.confirmations.is_copy_confirmed(context)
    }

    /// Returns whether a neighbor has fetched from this device so recently that it may send another request.
    pub fn is_serving(&self, now: Instant) -> bool {
        self.service.1.is_some_and(|time| now < time + SERVICE_TIMEOUT)
    }

    /// Returns when a neighbor last fetched from this device.
    pub fn get_last_service_time(&self) -> Option<Instant> {
        self.service.1
    }

    /// Notes the total number of catch-up requests that this node has served.
    pub fn record_service(&mut self, now: Instant, served_count: u64) {
        if served_count != self.service.0 {
            self.service = (served_count, Some(now));
        }
    }

    /// Writes this component's changes to `store`, whose commit is starting.
    pub fn stage_commit(&mut self, store: &mut Store) {
        self.confirmations.save_changes(store);
        self.staged_gaps = Some(Gaps::from_store(store));
    }

    /// Takes over the gaps that the finished commit has made durable, and returns whether clients see a change.
    pub fn finish_commit(&mut self, failed_backfill_count: u64) -> bool {
        let Some(staged) = self.staged_gaps.take().filter(|staged| *staged != self.gaps) else { return false };
        self.restore.forget_replies(failed_backfill_count);
        let previous = std::mem::replace(&mut self.gaps, staged);
        (previous.get_log_gaps(), previous.get_history_gaps()) != (self.get_log_gaps(), self.get_history_gaps())
    }

    pub fn handle_message(
        &mut self,
        context: &Context,
        rng: &mut impl Rng,
        sender: Sender,
        message: ReplicationMessage,
    ) {
        match message {
            ReplicationMessage::HandoverQuery(query) => self.handle_handover_query(context, rng, sender, query),
            ReplicationMessage::Confirmation(signed) => self.handle_confirmation(context, &signed),
            ReplicationMessage::GapQuery(query) => self.handle_gap_query(context, query),
            ReplicationMessage::GapReply(signed) => self.handle_gap_reply(context, sender, *signed),
        }
    }

    /// Sends the messages that are due, and returns when to call it again. `voter_heard_at` is when a voter was last heard.
    pub fn handle_timeout(
        &mut self,
        context: &Context,
        rng: &mut impl Rng,
        voter_heard_at: Option<Instant>,
    ) -> Option<Instant> {
        let deadlines = [self.advance_handover(context, voter_heard_at), self.send_gap_query(context, rng)];
        deadlines.into_iter().flatten().min()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn send_message(&mut self, recipient: Recipient, message: ReplicationMessage) {
        self.outputs.push_back(Output::Message(recipient, message));
    }
}
