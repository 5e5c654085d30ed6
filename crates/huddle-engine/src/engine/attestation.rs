//! Keeps a restored or empty store from acting on a membership state that a later store of its key has changed.
//!
//! Such a store may sync from a neighbor that lags, and a voter may still hold a lost store's `Join`. So it treats its account
//! as closed only once the group has ordered a `Barrier` of it, which *fences* every run that a lost store has signed. Without
//! a live account nothing can be ordered, and the voters attest their log lengths instead. It continues a join or leave from
//! a backup only if the account's history does not supersede it, and otherwise reports it as withdrawn.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_link::{Recipient, Sender};
use huddle_store::{Result as StoreResult, Table};
use huddle_types::{
    Admission, EntryRecord, EntryTag, Hash, Instant, Nonce, Operation, PublicKey, Rejection, Signature, Voter, VoterId,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::Engine;
use crate::MembershipRequest;
use crate::message::{Beacon, Message};

/// Has a row only in a store that was restored or has replaced a lost one.
const REQUEST_ORIGIN: Table<(), RequestOrigin> = Table::new("engine.request_origin");
/// Has a row from when another store's join ends an unfinished leave until the client's next join or leave.
const SUPERSEDED_LEAVE: Table<(), ()> = Table::new("engine.superseded_leave");

/// The interval between queries doubles from the first to the second.
const QUERY_INTERVALS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(4));
/// Limits the signatures that queries cost a voter.
const MIN_REPLY_INTERVAL: Duration = Duration::from_millis(100);
/// Shows in the account's history that a client has cancelled an unsigned leave. Every other salt is random.
const LEAVE_CANCELLATION: Operation = Operation::Barrier { salt: [0; 8] };

/// Where the join and leave requests in [`LocalState`](crate::tables::LocalState) come from.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum RequestOrigin {
    /// They were in the backup, which had assigned the nonces below `end_nonce`.
    Backup { end_nonce: Nonce, last_request: Option<MembershipRequest> },
    /// The client requested the leave after the restore, so it follows every entry of the lost stores.
    LeaveAfterRestore,
}

#[derive(Default)]
pub(super) struct Attestation {
    /// Whether the ledger refuses the pending join.
    pub is_join_refused: bool,
    is_complete: bool,
    salt: Option<[u8; 8]>,
    /// The first log length that each voter has signed with `salt`.
    log_lengths: BTreeMap<PublicKey, u64>,
    query_interval: Duration,
    next_query_at: Instant,
    next_reply_at: Instant,
}

impl Attestation {
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }
}

impl Engine {
    /// Returns whether another store of this key may have signed entries that the ledger lacks, and that have executed or still
    /// can. No entry follows a dissolution or an expulsion, and none of an archived account executes without a revival.
    fn is_unfenced(&self) -> bool {
        let is_archived = self.order.own_account.is_some_and(|account| self.ledger.is_archived(account));
        !(self.signer.is_verified()
            || self.recovery.is_fresh
            || self.recovery.proof.has_ordered_entry()
            || is_archived && self.recovery.attestation.is_complete
            || self.ledger.is_dissolved()
            || self.find_own_account_state().is_some_and(|account| account.is_expelled()))
    }

    /// Like [`Self::is_unfenced`], and no quorum has attested its log length since recovery started.
    pub(super) fn is_unattested(&self) -> bool {
        self.is_unfenced() && !self.recovery.attestation.is_complete
    }

    /// Like [`Self::is_unfenced`], if the rollback counter has shown that another store existed, or if this store finds the
    /// account of a former member.
    pub(super) fn is_unfenced_backup(&self) -> bool {
        self.is_unfenced() && (self.signer.is_restored || self.is_account_closed() && !self.is_customer())
    }

    /// Returns whether the pending join has another admission than `admission`, and its refusal awaits an attestation.
    pub(super) fn has_other_refused_join(&self, admission: &Admission) -> bool {
        let pending = self.local.join.as_ref().map(|join| &join.admission).filter(|&pending| pending != admission);
        self.has_ledger()
            && self.fault.is_none()
            && self.is_unattested()
            && self.outbox.iter_operations(self.get_final_nonce()).next().is_none()
            && pending.is_some_and(|pending| {
                self.ledger.check_join(&self.key, pending).is_err_and(|rejection| rejection != Rejection::AlreadyMember)
            })
    }

    /// Completes the attestation once the ledger has reached the log lengths of a quorum of its own roster. Any later
    /// roster was certified by a quorum of this one, which shares a voter with it.
    pub(super) fn update_attestation(&mut self) {
        let (attestation, roster) = (&mut self.recovery.attestation, self.ledger.roster());
        if attestation.is_complete || attestation.log_lengths.is_empty() {
            return;
        }
        let log_lengths = roster.voters.iter().filter_map(|voter| attestation.log_lengths.get(&voter.key));
        if log_lengths.filter(|&&length| length <= self.ledger.log().length()).count() >= roster.get_quorum() {
            attestation.is_complete = true;
            self.submissions.mark_stale();
        }
    }

    pub(super) fn send_attestation_query(&mut self) {
        let is_needed = self.recovery.attestation.is_join_refused && self.is_unattested()
            || self.is_unfenced_backup() && self.is_account_closed() && self.get_own_account().is_none()
            || self.is_refresh_unattested();
        if !is_needed || !self.recovery.is_ready || !self.check_timer(self.recovery.attestation.next_query_at) {
            return;
        }
        let attestation = &mut self.recovery.attestation;
        attestation.query_interval = (2 * attestation.query_interval).clamp(QUERY_INTERVALS.0, QUERY_INTERVALS.1);
        // The jitter keeps two senders from always falling into one `MIN_REPLY_INTERVAL`.
        attestation.next_query_at = self.now + attestation.query_interval.mul_f64(self.rng.random_range(0.75..1.0));
        let salt = *attestation.salt.get_or_insert_with(|| self.rng.random());
        let has_replied = |voter: &&Voter| attestation.log_lengths.contains_key(&voter.key);
        let replied_voters = self.ledger.roster().voters.iter().filter(has_replied).map(|voter| voter.id).collect();
        let max_length = attestation.log_lengths.values().copied().max();
        if let Some(log_length) = max_length.filter(|&length| length > self.ledger.log().length()) {
            self.handle_beacon(Beacon::Open { log_length });
        }
        self.set_deadline(Some(self.recovery.attestation.next_query_at));
        self.send_message(Recipient::All, &Message::AttestationQuery { salt, replied_voters });
    }

    fn hash_attestation(&self, salt: [u8; 8], log_length: u64) -> Hash {
        Hash::compute("huddle/attestation", &(self.ledger.group(), salt, log_length))
    }

    pub(super) fn handle_attestation_query(&mut self, sender: Sender, salt: [u8; 8], replied_voters: &[VoterId]) {
        let is_asked = self.get_signing_voter().is_some_and(|voter| !replied_voters.contains(&voter));
        if is_asked && self.now >= self.recovery.attestation.next_reply_at {
            self.recovery.attestation.next_reply_at = self.now + MIN_REPLY_INTERVAL;
            let (key, log_length) = (self.key, self.ledger.log().length());
            let signature = self.secret_key.sign(&self.hash_attestation(salt, log_length));
            self.send_message(Recipient::Member(sender.member), &Message::Attestation { key, log_length, signature });
        }
    }

    pub(super) fn handle_attestation(&mut self, key: PublicKey, log_length: u64, signature: &Signature) {
        if let Some(salt) =
            self.recovery.attestation.salt.filter(|_| self.is_unattested() || self.is_refresh_unattested())
            && self.ledger.roster().find_voter_by_key(&key).is_some()
            && !self.recovery.attestation.log_lengths.contains_key(&key)
            && self.verifier.verify(&key, &self.hash_attestation(salt, log_length), signature)
        {
            self.recovery.attestation.log_lengths.insert(key, log_length);
        }
    }

    pub(super) fn get_request_origin(&self) -> Option<RequestOrigin> {
        self.signer.is_restored.then(|| self.store.get_row(&REQUEST_ORIGIN, &()).ok().flatten())?
    }

    /// Stores `origin`, and returns the previous value.
    pub(super) fn replace_request_origin(&mut self, origin: Option<RequestOrigin>) -> Option<RequestOrigin> {
        let previous = self.get_request_origin();
        match origin {
            _ if origin == previous => {}
            Some(origin) => self.store.put_row(&REQUEST_ORIGIN, &(), &origin),
            None => self.store.delete_row(&REQUEST_ORIGIN, &()),
        }
        previous
    }

    /// Records that this store does not match its counter. It is a backup that had assigned the nonces below `end_nonce`,
    /// or else empty.
    pub(super) fn record_restore(&mut self, end_nonce: Option<Nonce>) {
        let last_request = match (self.local.is_leaving, &self.local.join) {
            (true, _) => (!self.is_account_closed()).then_some(MembershipRequest::Leave),
            (false, Some(_)) => Some(MembershipRequest::Join),
            (false, None) => self.find_withdrawn_request(),
        };
        self.replace_request_origin(end_nonce.map(|end_nonce| RequestOrigin::Backup { end_nonce, last_request }));
    }

    fn has_superseded_leave(&self) -> bool {
        matches!(self.store.get_row(&SUPERSEDED_LEAVE, &()), Ok(Some(())))
    }

    pub(super) fn set_superseded_leave(&mut self, is_superseded: bool) {
        match (self.has_superseded_leave(), is_superseded) {
            (false, true) => self.store.put_row(&SUPERSEDED_LEAVE, &(), &()),
            (true, false) => self.store.delete_row(&SUPERSEDED_LEAVE, &()),
            _ => {}
        }
    }

    /// Returns [`crate::Status::withdrawn_request`].
    pub(super) fn find_withdrawn_request(&self) -> Option<MembershipRequest> {
        let last_request = match self.get_request_origin() {
            Some(RequestOrigin::Backup { last_request: Some(request), .. }) => Some(request),
            _ => self.has_superseded_leave().then_some(MembershipRequest::Leave),
        };
        let is_open = last_request.and_then(|_| self.find_own_account_state())?.is_open();
        last_request.filter(|request| match request {
            MembershipRequest::Join => self.local.join.is_none() && !is_open,
            MembershipRequest::Leave => !self.local.is_leaving && is_open,
        })
    }

    /// Returns whether a join or leave from a backup is pending.
    pub(super) fn has_restored_request(&self) -> bool {
        (self.local.is_leaving || self.local.join.is_some())
            && matches!(self.get_request_origin(), Some(RequestOrigin::Backup { .. }))
    }

    /// Returns whether a record that catch-up skipped may supersede the pending join or leave.
    pub(super) fn may_have_superseded_request(&self) -> bool {
        !self.local.missed_ranges.is_empty() && self.has_restored_request()
    }

    /// Keeps a backup from executing the leave that a join has just replaced, unless a `Join` entry will do that.
    pub(super) fn queue_leave_cancellation(&mut self) {
        if self.signer.is_verified()
            && !self.has_pending_leave()
            && self.get_own_account().is_some_and(|account| account.is_open())
        {
            self.queue_operation(LEAVE_CANCELLATION);
        }
    }

    /// Drops the join or leave from a backup if this account's `entry`, which completes no client request, may show that a
    /// later store has finished or cancelled it. A backup without a ledger cannot date entries, so each counts as later.
    pub(super) fn drop_superseded_request(&mut self, entry: &EntryRecord) -> StoreResult<()> {
        if !self.has_restored_request() || entry.rejection.is_some() {
            return Ok(());
        }
        let Some(RequestOrigin::Backup { end_nonce, .. }) = self.store.get_row(&REQUEST_ORIGIN, &())? else {
            return Ok(());
        };
        let is_later_entry = entry.nonce >= end_nonce;
        match entry.operation {
            Operation::Join(_) if self.local.join.is_some() => self.local.join = None,
            Operation::Join(_) => self.local.is_leaving = false,
            Operation::Leave if is_later_entry || self.local.is_leaving => self.local.join = None,
            _ if is_later_entry && entry.operation == LEAVE_CANCELLATION => self.local.is_leaving = false,
            _ if entry.tag == EntryTag::NONE || !is_later_entry => return Ok(()),
            // A store that is leaving accepts no new request.
            _ => self.local.is_leaving &= self.outbox.iter_requests().any(|client| client.compute_tag() == entry.tag),
        }
        self.save_local_state();
        Ok(())
    }
}
