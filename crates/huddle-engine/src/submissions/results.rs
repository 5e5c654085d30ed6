//! Gives each request the entry in the log that is its result, including one that a lost store executed.

use huddle_store::Result as StoreResult;
use huddle_types::{EntryRecord, EntryTag, Operation, Position, Price, Rejection};

use super::OutboxEditor;
use crate::context::Effect;
use crate::outbox::{ClientRequest, SubmissionIndex, is_outdated_attempt};
use crate::tables::{OUTCOMES, Outcome, UNCLAIMED_ENTRIES};
use crate::{Error, Request, SubmissionView};

impl OutboxEditor<'_, '_> {
    /// Stores that `entry` at `position` is the result of `client`.
    fn save_result(
        &mut self,
        client: ClientRequest,
        position: Position,
        entry: &EntryRecord,
    ) -> StoreResult<SubmissionView> {
        let (is_void, request) = (matches!(entry.operation, Operation::Void { .. }), client.request.clone());
        let withdrawal = self.outbox.get_withdrawals().find_resolved(&client.id).filter(|_| is_void);
        let withdrawn_at = withdrawal.map(|withdrawal| (withdrawal.unix_time_ms, withdrawal.log_length));
        if let Some((unix_time_ms, log_length)) = withdrawn_at {
            self.context.store.put_row(
                &OUTCOMES,
                &client.id.to_string(),
                &Outcome::Voided { request, unix_time_ms, log_length },
            );
        } else if is_void || !matches!(request, Request::Transfer { .. }) {
            self.context.store.put_row(&OUTCOMES, &client.id.to_string(), &Outcome::Final { request });
        }
        self.context.store.put_label(position, client.id.as_str())?;
        // A repetition that gets its result at once was never pending.
        let was_pending =
            !self.commits.is_submission_unsynced(&client.id) || position >= self.context.status.reported_length;
        if client.request.is_purchase() && entry.rejection.is_none() && was_pending {
            self.outbox.refuse_second_attempts(&client.request);
        }
        let (failed_at_ms, failed_at_log_length) = withdrawn_at.unzip();
        Ok(SubmissionView { failed_at_ms, failed_at_log_length, ..client.into_final_view(position, entry) })
    }

    /// Gives this account's `entry` to the `client` request that it has completed, or else to a withdrawn request or a
    /// later repetition. Returns the submission that has its result now.
    pub fn resolve_entry(
        &mut self,
        client: Option<ClientRequest>,
        position: Position,
        entry: &EntryRecord,
    ) -> StoreResult<Option<SubmissionView>> {
        let client = client.or_else(|| self.record_unclaimed_entry(position, entry));
        client.map(|client| self.save_result(client, position, entry)).transpose()
    }

    /// Processes this account's `entry`, which completed no submission in the outbox. Returns the withdrawn request whose
    /// result it is, or else remembers it for a repetition of its request.
    fn record_unclaimed_entry(&mut self, position: Position, entry: &EntryRecord) -> Option<ClientRequest> {
        if entry.tag == EntryTag::NONE || is_outdated_attempt(entry) {
            return None;
        }
        self.refuse_repeated_price_payments(entry);
        let mut client = self.outbox.resolve_withdrawal(entry.tag);
        if let Some(other) = client.take_if(|client| !client.has_same_accounts(self.node(), entry)) {
            self.save_id_conflict(other);
        }
        if client.is_none() {
            self.context.store.put_row(&UNCLAIMED_ENTRIES, &entry.tag.0, &position);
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
    pub fn claim_entry(&mut self, index: SubmissionIndex) -> StoreResult<bool> {
        let Some(client) = self.outbox.get_request(index).cloned() else { return Ok(false) };
        let Some((position, entry)) = client.find_tagged_entry(self.node())? else { return Ok(false) };
        self.outbox.remove_submission(index);
        if !client.has_same_accounts(self.node(), &entry) {
            self.save_id_conflict(client);
            return Ok(true);
        }
        self.context.store.delete_row(&UNCLAIMED_ENTRIES, &entry.tag.0);
        let view = self.save_result(client, position, &entry)?;
        self.context.push_effect(Effect::Result(view.into()));
        Ok(true)
    }
}
