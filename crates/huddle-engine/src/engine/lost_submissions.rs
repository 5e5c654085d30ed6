//! Gives a repeated request the result that it had under a lost store.

use huddle_ledger::Ledger;
use huddle_store::Result as StoreResult;
use huddle_types::{EntryRecord, EntryTag, Position, Price, Rejection};

use super::Engine;
use crate::outbox::{ChainHead, ClientRequest, SubmissionIndex, is_outdated_attempt};
use crate::tables::UNCLAIMED_ENTRIES;
use crate::{Error, Request};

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

    /// Processes this account's `entry`, which completed no submission in the outbox. Returns the withdrawn request whose
    /// result it is, or else remembers it for a repetition of its request.
    pub(super) fn record_unclaimed_entry(&mut self, position: Position, entry: &EntryRecord) -> Option<ClientRequest> {
        if entry.tag == EntryTag::NONE || is_outdated_attempt(entry) {
            return None;
        }
        self.refuse_repeated_price_payments(entry);
        let mut client = self.outbox.resolve_withdrawal(entry.tag);
        if let Some(other) = client.take_if(|client| !self.planner().has_same_accounts(client, entry)) {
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

    /// Fails `client`, whose tag has a result already. A `Void` would give that tag a second one.
    fn save_id_conflict(&mut self, client: ClientRequest) {
        let code = Error::SubmissionIdConflict(client.id.clone()).get_code();
        self.save_failure(client, code);
    }

    /// Completes submission `index` and returns true if a lost store executed an entry with its tag.
    pub(super) fn claim_entry(&mut self, index: SubmissionIndex) -> StoreResult<bool> {
        let Some(client) = self.outbox.get_request(index).cloned() else { return Ok(false) };
        let Some((position, entry)) = self.planner().find_tagged_entry(&client)? else { return Ok(false) };
        self.outbox.remove_submission(index);
        if !self.planner().has_same_accounts(&client, &entry) {
            self.save_id_conflict(client);
            return Ok(true);
        }
        self.store.delete_row(&UNCLAIMED_ENTRIES, &entry.tag.0);
        let view = self.save_result(client, position, &entry)?;
        self.commits.stage_result(self.now, view);
        Ok(true)
    }
}
