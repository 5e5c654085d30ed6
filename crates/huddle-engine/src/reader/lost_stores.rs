//! Tells whether another store of this key may have executed a submission, and how to recognize it once a store is deleted.

use std::collections::BTreeSet;

use huddle_store::Direction;
use huddle_types::Hash;

use super::GroupReader;
use crate::outbox::ClientRequest;
use crate::tables::{OUTCOMES, UNCLAIMED_ENTRIES};
use crate::{Error, HeldTicket, Request, Result, SubmissionId, SubmissionState};

fn hash_id(id: &str) -> [u8; 6] {
    Hash::compute("huddle/submission-id", id).truncate()
}

/// Returns the values of which [`GroupReader::list_submission_fingerprints`] has one if `client` was submitted.
pub(crate) fn compute_fingerprints(client: ClientRequest) -> [[u8; 6]; 4] {
    let [plain_tag, exact_tag] = client.compute_archive_tags();
    [hash_id(client.id.as_str()), client.compute_tag().0, plain_tag.0, exact_tag.0]
}

impl GroupReader<'_> {
    pub fn may_have_applied(&self, id: &SubmissionId) -> Result<bool> {
        match self.get_submission(id) {
            // A customer decides to pay again by leaving a stall that does not answer.
            Ok(view) if view.is_withdrawn && self.node.has_ended() => Ok(self.planner.awaits_own_history()),
            Ok(view) if view.is_withdrawn => Ok(!self.planner.has_complete_history()),
            Ok(view) => Ok(matches!(view.state, SubmissionState::Pending | SubmissionState::Applied)),
            Err(Error::UnknownSubmission(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    pub fn may_hide_submitted_entries(&self, is_key_imported: bool) -> bool {
        // An archived customer also has unknown entries, but its intact store holds all that it has submitted.
        let is_suspect = is_key_imported && self.node.is_customer()
            || self.node.status.is_restored
            || self.planner.list_accepted_tickets().iter().any(HeldTicket::has_unknown_usage);
        if self.node.is_customer() && !is_suspect {
            return false;
        }
        let unknown_end = self.node.local.unknown_entries_end;
        let redone_end = self.redone_end_nonce;
        let is_unreported = (is_suspect || unknown_end > 0 || redone_end.is_some())
            && self.node.status.reported_length < self.node.ledger.log().length();
        // An archive never becomes current, and its pages say so.
        self.node.has_unknown_entries()
            || redone_end.is_some_and(|end| self.node.get_final_nonce() < end) && !self.node.status.is_current
            || !self.node.is_archive() && !self.planner.has_complete_history()
            || self.find_history_gap().unwrap_or(self.node.status.reported_length) < unknown_end
            || !self.node.status.is_current && (is_unreported || self.node.status.is_replaced)
    }

    pub fn has_submission(&self, id: SubmissionId, request: Request) -> Result<bool> {
        match self.get_submission(&id) {
            Err(Error::UnknownSubmission(_)) => {
                Ok(ClientRequest { id, request }.find_tagged_entry(self.node)?.is_some())
            }
            result => result.map(|_| true),
        }
    }

    pub fn may_lack_submissions(&self, is_from_other_device: bool) -> bool {
        // An archived customer also has unknown entries, but its intact store holds all that it has submitted.
        let has_unknown_entries =
            self.node.has_unknown_entries() && (!self.node.is_customer() || self.node.status.is_restored);
        !self.node.is_archive()
            && (has_unknown_entries
                || is_from_other_device && self.planner.may_lack_signed_entries() && !self.node.has_ended())
    }

    pub fn list_submission_fingerprints(&self) -> Result<BTreeSet<[u8; 6]>> {
        let mut ids = self.node.store.list_labels()?;
        ids.extend(
            self.node.store.read_rows(&OUTCOMES, .., Direction::Ascending, usize::MAX)?.into_iter().map(|row| row.0),
        );
        ids.extend(self.outbox.iter_requests().map(|client| client.id.to_string()));
        ids.extend(self.outbox.get_withdrawals().iter_ids().map(SubmissionId::to_string));
        let tags = self.node.store.read_rows(&UNCLAIMED_ENTRIES, .., Direction::Ascending, usize::MAX)?;
        Ok(ids.iter().map(|id| hash_id(id)).chain(tags.into_iter().map(|row| row.0)).collect())
    }
}
