//! A client's request, its tag, and how clients see each of its states.

use huddle_types::{EntryRecord, EntryTag, Hash, Position, Rejection};
use serde::{Deserialize, Serialize};

use crate::{Request, SubmissionId, SubmissionState, SubmissionView};

/// What a client asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClientRequest {
    pub id: SubmissionId,
    pub request: Request,
}

impl ClientRequest {
    /// Returns the tag by which the request's entry is found in the log after the store is lost. A purchase has the tag of
    /// its transfer, so a repetition with another ticket or timeout is recognized too.
    pub fn compute_tag(&self) -> EntryTag {
        Self { id: self.id.clone(), request: self.request.clone().into_plain_form() }.compute_exact_tag()
    }

    /// Returns the tag of the request with all its terms, which is the one that release 0.2 gave to a purchase.
    pub fn compute_exact_tag(&self) -> EntryTag {
        EntryTag(Hash::compute("huddle/submission", self).truncate())
    }

    pub fn into_pending_view(self) -> SubmissionView {
        SubmissionView {
            id: self.id,
            request: self.request,
            state: SubmissionState::Pending,
            is_withdrawn: false,
            position: None,
            reason: None,
            failed_at_ms: None,
            failed_at_log_length: None,
            failure_message: None,
            waiting_for: None,
        }
    }

    pub fn into_failed_view(
        self,
        reason: &str,
        failed_at_ms: Option<u64>,
        failed_at_log_length: Option<u64>,
    ) -> SubmissionView {
        SubmissionView {
            state: SubmissionState::Failed,
            reason: Some(reason.to_owned()),
            failed_at_ms,
            failed_at_log_length,
            ..self.into_pending_view()
        }
    }

    pub fn into_final_view(self, position: Position, entry: &EntryRecord) -> SubmissionView {
        SubmissionView {
            state: if entry.rejection.is_some() { SubmissionState::Rejected } else { SubmissionState::Applied },
            position: Some(position),
            reason: entry.rejection.map(Rejection::get_code).map(str::to_owned),
            ..self.into_pending_view()
        }
    }
}
