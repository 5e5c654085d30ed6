//! Recognizes a request that the account executed before its store was lost or rolled back.
//!
//! A request gets a nonce only once this node has seen all of the account's entries in its ledger, and none has the
//! request's tag. The new entry executes only directly after those, so no tag executes twice, however old the ledger is.
//! The exception is an id that starts with the log's Merkle root over the unseen entries: that root depends on their
//! tags, and so on their ids, which therefore cannot contain it.

use huddle_ledger::Ledger;
use huddle_store::Result as StoreResult;
use huddle_types::{EntryRecord, EntryTag, LogRecord, Position, Price, Rejection};

use super::Engine;
use crate::outbox::{ChainHead, ClientRequest, SubmissionIndex, is_outdated_attempt};
use crate::tables::UNCLAIMED_ENTRIES;
use crate::{Error, HeldTicket, Request, Result, SubmissionId, SubmissionState};

/// The number of bytes of the Merkle root in [`crate::Status::new_id_prefix`].
const ID_PREFIX_BYTES: usize = 8;

impl Engine {
    /// Records whether `ledger`, which is about to replace the present one, may have executed entries of this account
    /// that are not in the outbox.
    pub(super) fn detect_unknown_entries(&mut self, ledger: &Ledger) {
        let Some(id) = ledger.find_account_id(&self.key) else { return };
        let head = ledger.get_account(id).map(|account| ChainHead::from_account(Some(account)));
        if !head.is_some_and(|head| head == self.get_chain_head() || self.outbox.leads_to_head(head)) {
            self.local.unknown_entries_end = ledger.log().length();
            if head.is_none() || head != self.find_renewed_head() {
                self.signer.record_foreign_request(self.ledger.next_voter_id());
            }
        } else if let Some(head) = head {
            self.record_skipped_entries(head.nonce);
        }
    }

    /// Returns whether the ledger may have executed an entry of this account whose tag this node has not seen.
    pub(super) fn has_unknown_entries(&self) -> bool {
        self.local.missed_ranges.first().is_some_and(|range| range.start < self.local.unknown_entries_end)
    }

    /// Returns whether the device's counters show that another store has signed entries, which may have executed or
    /// still may. None can once an entry of this store is ordered, because each names the digest of those before it.
    pub(super) fn may_lack_signed_entries(&self) -> bool {
        !self.recovery.is_fresh && (self.signer.is_restored && !self.signer.is_verified() || self.has_unknown_draw())
    }

    /// Returns whether the ledger or a counter shows entries of another store that this one has yet to see.
    pub(super) fn awaits_own_history(&self) -> bool {
        self.has_unknown_entries() || self.may_lack_signed_entries()
    }

    /// Returns whether the order has shown this store every entry that an earlier store of its key executed.
    pub(super) fn has_complete_history(&self) -> bool {
        (self.recovery.is_fresh || self.signer.is_verified()) && !self.awaits_own_history()
    }

    /// Returns whether submission `id` is applied or may turn out to be, in which case no other group may get its id.
    pub fn may_have_applied(&self, id: &SubmissionId) -> Result<bool> {
        match self.get_submission(id) {
            // A customer decides to pay again by leaving a stall that does not answer.
            Ok(view) if view.is_withdrawn && self.has_ended() => Ok(self.awaits_own_history()),
            Ok(view) if view.is_withdrawn => Ok(!self.has_complete_history()),
            Ok(view) => Ok(matches!(view.state, SubmissionState::Pending | SubmissionState::Applied)),
            Err(Error::UnknownSubmission(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Returns whether another store of this key may have submitted an entry that clients cannot read from this one.
    /// `is_key_imported` says that another device has held the key, which a customer's new store cannot tell.
    pub fn may_hide_submitted_entries(&self, is_key_imported: bool) -> bool {
        // An archived customer also has unknown entries, but its intact store holds all that it has submitted.
        let is_suspect = is_key_imported && self.is_customer()
            || self.signer.is_restored
            || self.list_accepted_tickets().iter().any(HeldTicket::has_unknown_usage);
        if self.is_customer() && !is_suspect {
            return false;
        }
        let unknown_end = self.local.unknown_entries_end;
        let redone_end = self.recovery.redone_end_nonce;
        let is_unreported = (is_suspect || unknown_end > 0 || redone_end.is_some())
            && self.report.head.length < self.ledger.log().length();
        // An archive never becomes current, and its pages say so.
        self.has_unknown_entries()
            || redone_end.is_some_and(|end| self.get_final_nonce() < end) && !self.is_current()
            || !self.is_archive() && !self.has_complete_history()
            || self.find_history_gap().unwrap_or(self.report.head.length) < unknown_end
            || !self.is_current() && (is_unreported || self.signer.is_replaced())
    }

    /// Returns [`crate::Status::new_id_prefix`].
    pub(super) fn compute_new_id_prefix(&self) -> Option<String> {
        // A customer skips backfill, so it would never fetch a result that a later checkpoint covers.
        if !self.has_unknown_entries() || self.is_customer() {
            return None;
        }
        let root = self.store.compute_log_root(self.local.unknown_entries_end).ok()??;
        Some(format!("{:016x}-", u64::from_be_bytes(root.truncate::<ID_PREFIX_BYTES>())))
    }

    /// Returns whether the result of `request` under `id` may depend on an [unknown entry](Self::has_unknown_entries).
    pub(super) fn depends_on_unknown_entries(&self, id: &SubmissionId, request: &Request) -> bool {
        // Under any id, the history shows which price codes are paid, and what remains of a ticket or a refunded payment.
        self.has_unknown_entries()
            && (self.compute_new_id_prefix().is_none_or(|prefix| !id.as_str().starts_with(&prefix))
                || matches!(request, Request::Purchase { .. } | Request::Refund { .. })
                || self.needs_draw(self.estimate_debit(request)))
    }

    /// Processes this account's `entry`, which completed no submission in the outbox. Returns the withdrawn request whose
    /// result it is, or else remembers it for a repetition of its request.
    pub(super) fn record_unclaimed_entry(&mut self, position: Position, entry: &EntryRecord) -> Option<ClientRequest> {
        if entry.tag == EntryTag::NONE || is_outdated_attempt(entry) {
            return None;
        }
        self.refuse_repeated_price_payments(entry);
        let mut client = self.outbox.resolve_withdrawal(entry.tag);
        if let Some(other) = client.take_if(|client| !self.has_same_accounts(client, entry)) {
            self.save_id_conflict(other);
        }
        if client.is_none() {
            self.store.put_row(&UNCLAIMED_ENTRIES, &entry.tag.0, &position);
        }
        client
    }

    /// Refuses the pending purchases of the price code that `entry` paid, because their clients could not see it.
    fn refuse_repeated_price_payments(&mut self, entry: &EntryRecord) {
        let Some(paid) = entry.operation.as_transfer().filter(|paid| {
            entry.rejection.is_none() && paid.get_original().is_none() && Price::is_reference(paid.get_memo())
        }) else {
            return;
        };
        for index in self.outbox.list_indices() {
            if let Some(Request::Purchase { amount, reference, .. }) =
                self.outbox.get_request(index).map(|client| &client.request)
                && (*amount, reference.as_str()) == (paid.amount, paid.get_memo())
            {
                self.outbox.refuse_request(index, Rejection::AlreadyPaid);
            }
        }
    }

    /// Returns the entry that executed `client` under a lost store.
    pub(super) fn find_unclaimed_entry(&self, client: &ClientRequest) -> StoreResult<Option<(Position, EntryRecord)>> {
        Ok(self.find_tagged_entry(client)?.filter(|(_, entry)| self.has_same_accounts(client, entry)))
    }

    /// Returns whether a lost store executed the id of `client` with other accounts in an otherwise equal request.
    pub(super) fn has_lost_id_conflict(&self, client: &ClientRequest) -> StoreResult<bool> {
        Ok(self.find_tagged_entry(client)?.is_some_and(|(_, entry)| !self.has_same_accounts(client, &entry)))
    }

    fn has_same_accounts(&self, client: &ClientRequest, entry: &EntryRecord) -> bool {
        // An archive's tags cover the accounts.
        self.is_archive() || client.has_accounts_of(&entry.operation, entry.account, &self.ledger)
    }

    /// Returns the entry of a lost store that has the tag of `client`.
    pub(super) fn find_tagged_entry(&self, client: &ClientRequest) -> StoreResult<Option<(Position, EntryRecord)>> {
        let tags = if self.is_archive() { client.compute_archive_tags().to_vec() } else { vec![client.compute_tag()] };
        let mut positions = tags.iter().filter_map(|tag| self.store.get_row(&UNCLAIMED_ENTRIES, &tag.0).transpose());
        let Some(position) = positions.next().transpose()? else { return Ok(None) };
        let record = self.store.get_record(position)?;
        let Some(entry) = record.as_ref().and_then(LogRecord::as_entry) else { return Ok(None) };
        let is_collision = self.restate_request(&entry.operation)?.is_some_and(|request| {
            request.erase_accounts() != client.request.clone().into_plain_form().erase_accounts()
        });
        Ok((!is_collision).then(|| (position, entry.clone())))
    }

    /// Returns whether a submission has this `id`, or a lost store executed `request` under it, with any accounts.
    pub fn has_submission(&self, id: SubmissionId, request: Request) -> Result<bool> {
        match self.get_submission(&id) {
            Err(Error::UnknownSubmission(_)) => Ok(self.find_tagged_entry(&ClientRequest { id, request })?.is_some()),
            result => result.map(|_| true),
        }
    }

    /// Fails `client`, whose tag has a result already. A `Void` would give that tag a second one.
    fn save_id_conflict(&mut self, client: ClientRequest) {
        let code = Error::SubmissionIdConflict(client.id.clone()).get_code();
        self.save_failure(client, code);
    }

    /// Completes submission `index` and returns true if a lost store executed an entry with its tag.
    pub(super) fn claim_entry(&mut self, index: SubmissionIndex) -> StoreResult<bool> {
        let Some(client) = self.outbox.get_request(index).cloned() else { return Ok(false) };
        let Some((position, entry)) = self.find_tagged_entry(&client)? else { return Ok(false) };
        self.outbox.remove_submission(index);
        if !self.has_same_accounts(&client, &entry) {
            self.save_id_conflict(client);
            return Ok(true);
        }
        self.store.delete_row(&UNCLAIMED_ENTRIES, &entry.tag.0);
        let view = self.save_result(client, position, &entry)?;
        self.commits.stage_result(self.now, view);
        Ok(true)
    }
}
