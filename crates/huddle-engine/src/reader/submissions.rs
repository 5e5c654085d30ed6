//! Describes submissions. A result is visible only once it is durable and its position is reported.

use huddle_store::{Direction, StoreError};
use huddle_types::{EntryRecord, LogRecord};

use super::GroupReader;
use crate::outbox::ClientRequest;
use crate::tables::{FAILURE_MESSAGES, OUTCOMES, Outcome};
use crate::{Error, Request, Result, SubmissionId, SubmissionState, SubmissionView, WaitReason};

impl GroupReader<'_> {
    pub fn get_acknowledgement(&self, id: &SubmissionId, request: &Request) -> Result<Option<SubmissionView>> {
        if self.commits.is_submission_unsynced(id) {
            return if self.commits.get_error().is_some() { Err(Error::NotSynced) } else { Ok(None) };
        }
        // Only a full disk takes a queued submission back.
        self.find_repeated_submission(id, request)?.ok_or(StoreError::DiskFull.into()).map(Some)
    }

    pub fn find_repeated_submission(&self, id: &SubmissionId, request: &Request) -> Result<Option<SubmissionView>> {
        // `Storage` would tell the client that the submission never executes.
        let to_unknown_outcome = |error| if matches!(error, Error::Storage(_)) { Error::NotSynced } else { error };
        match self.find_submission(id).map_err(to_unknown_outcome)? {
            Some(existing) if *request != existing.request => Err(Error::SubmissionIdConflict(id.clone())),
            existing => Ok(existing),
        }
    }

    pub fn check_references(&self, id: &SubmissionId, request: &Request) -> Result<()> {
        let Some(error) = self.planner.predict_refusal(request) else { return Ok(()) };
        let client = ClientRequest { id: id.clone(), request: request.clone() };
        let is_refused = error.depends_on_recent_entries()
            && self.planner.can_judge_request(id, request)
            && self.node.check_can_submit().and_then(|()| self.planner.validate_request(request)).is_ok()
            && self.find_unreported_purchase(request).is_none()
            && matches!((self.find_submission(id), client.find_tagged_entry(self.node)), (Ok(None), Ok(None)));
        if is_refused { Err(error) } else { Ok(()) }
    }

    pub fn get_submission(&self, id: &SubmissionId) -> Result<SubmissionView> {
        if self.commits.is_submission_unsynced(id) && self.commits.get_error().is_some() {
            return Err(Error::NotSynced);
        }
        self.find_submission(id)?
            .filter(|_| !self.commits.is_submission_unsynced(id))
            .ok_or_else(|| Error::UnknownSubmission(id.clone()))
    }

    pub fn list_pending_submissions(&self) -> Vec<SubmissionView> {
        let to_client = |view: &SubmissionView| ClientRequest { id: view.id.clone(), request: view.request.clone() };
        let clients = self.iter_unreported_results().map(to_client).chain(self.outbox.iter_requests().cloned());
        clients
            .filter(|client| !self.commits.is_submission_unsynced(&client.id) || self.commits.get_error().is_some())
            .map(|client| self.build_pending_view(&client))
            .collect()
    }

    fn build_pending_view(&self, client: &ClientRequest) -> SubmissionView {
        SubmissionView { waiting_for: self.find_wait_reason(client), ..client.clone().into_pending_view() }
    }

    pub fn list_withdrawn_submissions(&self) -> Result<Vec<SubmissionView>> {
        let mut views = Vec::new();
        for id in self.outbox.get_withdrawals().iter_ids() {
            views.extend(self.find_submission(id)?.filter(|view| view.is_withdrawn));
        }
        views.sort_by_key(|view| view.failed_at_ms);
        Ok(views)
    }

    pub fn list_failed_submissions(&self) -> Result<Vec<SubmissionView>> {
        let mut views = Vec::new();
        for (id, outcome) in self.node.store.read_rows(&OUTCOMES, .., Direction::Ascending, usize::MAX)? {
            if !matches!(outcome, Outcome::Final { .. } | Outcome::Voided { .. }) {
                views.extend(
                    self.find_submission(&id.try_into()?)?.filter(|view| view.state == SubmissionState::Failed),
                );
            }
        }
        views.sort_by_key(|view| view.failed_at_ms);
        Ok(views)
    }

    /// Iterates over the results and withdrawals that await a commit, of the submissions that clients see as in progress.
    pub fn iter_unreported_results(&self) -> impl Iterator<Item = &SubmissionView> {
        self.iter_withheld_results().filter(|view| self.outbox.get_withdrawals().find_resolved(&view.id).is_none())
    }

    /// Like [`Self::iter_unreported_results`], with the results of the submissions that clients see as withdrawn.
    pub fn iter_withheld_results(&self) -> impl Iterator<Item = &SubmissionView> {
        let is_unreported = |view: &&SubmissionView| {
            view.position.map_or(self.commits.is_failure_unsynced(&view.id), |position| {
                position >= self.node.status.reported_length
            })
        };
        self.commits.iter_withheld_submissions().filter(is_unreported)
    }

    fn find_submission(&self, id: &SubmissionId) -> Result<Option<SubmissionView>> {
        if let Some(client) = self.outbox.find_request(id) {
            return Ok(Some(self.build_pending_view(client)));
        }
        let withdrawals = self.outbox.get_withdrawals();
        if let Some(withdrawal) = withdrawals.find_unresolved(id) {
            let is_durable = !self.commits.is_failure_unsynced(id);
            return Ok(Some(if is_durable {
                withdrawal.to_view()
            } else {
                withdrawal.client.clone().into_pending_view()
            }));
        }
        let to_client = |request| ClientRequest { id: id.clone(), request };
        let to_unreported_view = |client: ClientRequest| {
            withdrawals.find_resolved(id).map_or_else(|| client.into_pending_view(), |withdrawal| withdrawal.to_view())
        };
        let to_final_view = |client: ClientRequest, position, entry: &EntryRecord| {
            if position < self.node.status.reported_length {
                client.into_final_view(position, entry)
            } else {
                to_unreported_view(client)
            }
        };
        // Releases before 0.5 recorded failures without the whole history, so the log prevails.
        let build_failed_view = |client: ClientRequest, reason: String, failed_at_ms, log_length| {
            Ok(Some(match client.find_unclaimed_entry(self.node)? {
                Some((position, entry)) => to_final_view(client, position, &entry),
                None if self.commits.is_failure_unsynced(id) => to_unreported_view(client),
                None => SubmissionView {
                    failure_message: self.node.store.get_row(&FAILURE_MESSAGES, &id.to_string())?,
                    ..client.into_failed_view(&reason, failed_at_ms, log_length)
                },
            }))
        };
        let (request, failed_at_ms, failed_at_log_length) = match self.node.store.get_row(&OUTCOMES, &id.to_string())? {
            Some(Outcome::Failed { request, reason }) => {
                return build_failed_view(to_client(request), reason, None, None);
            }
            Some(Outcome::FailedAt { request, reason, unix_time_ms }) => {
                return build_failed_view(to_client(request), reason, Some(unix_time_ms), None);
            }
            Some(Outcome::FailedAtLength { request, reason, unix_time_ms, log_length }) => {
                return build_failed_view(to_client(request), reason, Some(unix_time_ms), Some(log_length));
            }
            Some(Outcome::Voided { request, unix_time_ms, log_length }) => {
                (Some(request), Some(unix_time_ms), Some(log_length))
            }
            Some(Outcome::Final { request }) => (Some(request), None, None),
            None => (None, None, None),
        };
        let Some(position) = self.node.store.find_labeled_position(id.as_str())? else { return Ok(None) };
        let record = self.node.store.get_record(position)?;
        let entry = record.as_ref().and_then(LogRecord::as_entry).ok_or(Error::LogUnavailable { position })?;
        let request = request.or(self.node.restate_request(&entry.operation)?);
        let client = to_client(request.ok_or(Error::LogUnavailable { position })?);
        let view = to_final_view(client, position, entry);
        Ok(Some(if view.position.is_some() {
            SubmissionView { failed_at_ms, failed_at_log_length, ..view }
        } else {
            view
        }))
    }

    /// Returns why the pending submission of `client` is not on its way to be ordered.
    fn find_wait_reason(&self, client: &ClientRequest) -> Option<WaitReason> {
        if self.planner.depends_on_unknown_entries(&client.id, &client.request) {
            Some(WaitReason::OwnHistory)
        } else if self.node.own_account.is_some_and(|account| self.node.ledger.is_archived(account)) {
            Some(WaitReason::ArchivedAccount)
        } else {
            self.wait_reasons.get(&client.id).copied()
        }
    }

    /// Returns an applied purchase that clients still see as pending, if the new `request` is a purchase too.
    pub fn find_unreported_purchase(&self, request: &Request) -> Option<&Request> {
        let mut applied = self.iter_withheld_results().filter(|view| view.state == SubmissionState::Applied);
        request.is_purchase().then(|| applied.find(|view| view.request.is_purchase()))?.map(|view| &view.request)
    }
}
