//! A client's request, its tag, and how clients see each of its states.

use huddle_ledger::{Ledger, build_expense};
use huddle_types::{
    AccountId, EntryRecord, EntryTag, Hash, Name, Operation, PaymentRequest, Position, PublicKey, Rejection,
};
use serde::{Deserialize, Serialize};

use crate::{Guest, Participant, Request, SubmissionId, SubmissionState, SubmissionView};

/// What a client asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClientRequest {
    pub id: SubmissionId,
    pub request: Request,
}

impl Request {
    /// Replaces each key that [`ClientRequest::has_accounts_of`] compares with a constant.
    pub(crate) fn erase_accounts(mut self) -> Self {
        let erased = PublicKey([0; 32]);
        match &mut self {
            Self::Transfer { payee: key, .. }
            | Self::Deposit { account: key, .. }
            | Self::AppointHost { account: key }
            | Self::RequestPayment { payer: key, .. } => *key = erased,
            Self::Split { participants, .. } | Self::SplitWithGuests { participants, .. } => {
                participants.iter_mut().for_each(|each| each.account = erased)
            }
            _ => {}
        }
        self
    }
}

impl ClientRequest {
    /// Returns the tag by which the request's entry is found in the log after the store is lost. It omits a purchase's
    /// ticket and timeout, which a repetition may change. It also omits the accounts, which the entry names itself: a
    /// repeated command selects another account if the name has passed to one.
    pub fn compute_tag(&self) -> EntryTag {
        self.hash_request(&self.request.clone().into_plain_form().erase_accounts())
    }

    /// Returns the tags that releases 0.3 to 0.4 and release 0.2 gave to the request.
    pub fn compute_archive_tags(&self) -> [EntryTag; 2] {
        [&self.request.clone().into_plain_form(), &self.request].map(|request| self.hash_request(request))
    }

    fn hash_request(&self, request: &Request) -> EntryTag {
        EntryTag(Hash::compute("huddle/submission", &(&self.id, request)).truncate())
    }

    /// Returns whether `operation`, an entry of `sender` with this request's tag, names the request's accounts.
    pub fn has_accounts_of(&self, operation: &Operation, sender: AccountId, ledger: &Ledger) -> bool {
        let has_shares = |request: &PaymentRequest, total, participants: &[Participant], guests: &[Guest]| {
            let guests = Vec::from_iter(
                guests.iter().filter_map(|each| Some((Name::parse_required(&each.name).ok()?, each.weight))),
            );
            let resolve = |each: &Participant| Some((ledger.find_account_id(&each.account)?, each.weight));
            participants.iter().map(resolve).collect::<Option<Vec<_>>>().is_some_and(|weights| {
                build_expense(sender, total, &weights, &guests, request.memo.clone())
                    .is_ok_and(|own| own.split.request == *request)
            })
        };
        let request = operation.as_request();
        match (&self.request, operation) {
            (Request::Transfer { payee, .. } | Request::Purchase { payee, .. }, _) => {
                operation.as_transfer().is_none_or(|transfer| ledger.find_account_id(payee) == Some(transfer.payee))
            }
            (Request::Deposit { account, .. }, Operation::Deposit(deposit)) => deposit.payee == *account,
            (Request::AppointHost { account }, Operation::AppointHost(id)) => {
                ledger.find_account_id(account) == Some(*id)
            }
            (&Request::RequestPayment { payer, amount, .. }, _) => request
                .is_none_or(|request| has_shares(request, amount, &[Participant { account: payer, weight: 1 }], &[])),
            (Request::Split { total, participants, .. }, _) => {
                request.is_none_or(|request| has_shares(request, *total, participants, &[]))
            }
            (Request::SplitWithGuests { total, participants, guests, .. }, _) => {
                request.is_none_or(|request| has_shares(request, *total, participants, guests))
            }
            _ => true,
        }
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
            failover_group_id: None,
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
