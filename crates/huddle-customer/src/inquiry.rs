//! One question to a stall, and the shares that have answered it so far.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_types::{
    GroupId, Instant, PublicKey, PurchaseId, ResultShare, ResultSubject, SaleId, SaleReceipt, SaleRequest, SaleResult,
    StallCode,
};

use crate::frame::{Echo, MAX_SHARE_INTERVAL, Nonce, SourceQuery, Subject, VoterSet};
use crate::{Output, TrustedRoster};

/// How many shares wait for the roster that verifies them.
const MAX_UNVERIFIED_COUNT: usize = 8;

pub(crate) enum Question {
    Sale(SaleId, SaleRequest),
    Source(SourceQuery),
    Purchase(PurchaseId),
    Account(PublicKey),
}

impl Question {
    pub fn from_request(group: &GroupId, request: SaleRequest) -> Self {
        Self::Sale(request.terms.compute_sale_id(group), request)
    }

    pub fn get_subject(&self) -> Subject {
        match *self {
            Self::Sale(id, _) => Subject::Sale(id),
            Self::Source(query) => Subject::Source(query),
            Self::Purchase(id) => Subject::Purchase(id),
            Self::Account(key) => Subject::Account(key),
        }
    }

    pub fn get_request(&self) -> Option<&SaleRequest> {
        if let Self::Sale(_, request) = self { Some(request) } else { None }
    }

    fn is_answered_by(&self, share: &ResultShare) -> bool {
        match self {
            Self::Sale(id, _) => share.find_answer(id).is_some(),
            Self::Source(query) => share.find_answer(&query.signature).is_some(),
            Self::Purchase(id) => share.find_answer(id).is_some(),
            Self::Account(key) => share.find_answer(key).is_some(),
        }
    }
}

pub(crate) struct Inquiry {
    pub question: Question,
    /// Whether the device has a result of the request, and asks only for its refunds.
    pub has_result: bool,
    /// Present unless it asks for a request's first result, which never changes.
    pub nonce: Option<Nonce>,
    /// Whether the stall may lack the request, so that a poll would only cost time.
    pub should_send_request: bool,
    /// Whether the customer no longer means to pay it, so that it is sent only once it can no longer apply.
    pub is_withheld: bool,
    /// Whether it is asked only once the stall has said whether it is open.
    pub needs_presence: bool,
    /// When it was due, if it is a request that has just been signed.
    pub submitted_at: Option<Instant>,
    /// When it was last sent as a request, until the voters are heard at work.
    pub unacknowledged_since: Option<Instant>,
    /// The voters that have said since then that they lack it.
    pub unaware_voters: BTreeSet<u8>,
    /// `None` once the retries have stopped.
    pub due_at: Option<Instant>,
    pub attempt_count: u32,
    /// The latest verified share of each voter of the trusted roster.
    shares: BTreeMap<u8, ResultShare>,
    unverified_shares: VecDeque<ResultShare>,
}

impl Inquiry {
    pub fn new(now: Instant, question: Question, should_send_request: bool) -> Self {
        let (shares, unverified_shares) = Default::default();
        Self {
            question,
            has_result: false,
            nonce: None,
            should_send_request,
            is_withheld: false,
            needs_presence: false,
            submitted_at: should_send_request.then_some(now),
            unacknowledged_since: None,
            unaware_voters: BTreeSet::new(),
            due_at: Some(now),
            attempt_count: 0,
            shares,
            unverified_shares,
        }
    }

    pub fn is_answered_by(&self, share: &ResultShare) -> bool {
        let has_echo = |nonce| share.find_answer(&Echo(self.question.get_subject(), nonce)).is_some();
        self.question.is_answered_by(share) && self.nonce.is_none_or(has_echo)
    }

    /// Drops the shares so far, and accepts only answers to polls with `nonce`.
    pub fn set_nonce(&mut self, nonce: Nonce) {
        (self.shares, self.unverified_shares) = Default::default();
        self.nonce = Some(nonce);
    }

    /// Limits an `interval` that follows the delay of ordering, unless the answer depends on that. A voter answers a refresh
    /// with its next share, and sends no [`crate::frame::Open`] that would correct the delay of an earlier, slow purchase.
    pub fn limit_poll_interval(&self, interval: Duration) -> Duration {
        if self.nonce.is_some() { interval.min(MAX_SHARE_INTERVAL) } else { interval }
    }

    pub fn has_shares(&self) -> bool {
        !self.shares.is_empty() || !self.unverified_shares.is_empty()
    }

    /// Returns whether a share has a result that needs no record, so that a voter may be unable to answer a poll.
    pub fn may_lack_record(&self) -> bool {
        let mut shares = self.shares.values().chain(&self.unverified_shares);
        matches!(&self.question, Question::Sale(id, _)
            if shares.any(|share| matches!(share.find_answer(id), Some(SaleResult::NeverOrdered | SaleResult::SourceClosed | SaleResult::Repeated { .. }))))
    }

    /// Returns the voters that need not answer again. If a quorum has answered and disagrees, that is none.
    pub fn get_answered_voters(&self, quorum: usize) -> VoterSet {
        self.shares.keys().copied().filter(|_| self.shares.len() < quorum).collect()
    }

    /// Adds a `share` that answers the question, and returns whether it is the first of its voter.
    pub fn insert_share(&mut self, share: &ResultShare, is_verified: bool) -> bool {
        if !is_verified {
            self.unverified_shares.truncate(MAX_UNVERIFIED_COUNT - 1);
            self.unverified_shares.push_front(share.clone());
            return false;
        }
        let earlier_length = self.shares.get(&share.signer_index).map(|earlier| earlier.mark.length);
        if earlier_length <= Some(share.mark.length) {
            self.shares.insert(share.signer_index, share.clone());
        }
        earlier_length.is_none()
    }

    /// Drops the shares of the former roster, and keeps the waiting ones for which `verify` holds.
    pub fn handle_new_roster(&mut self, verify: impl Fn(&ResultShare) -> bool) {
        self.shares.clear();
        for share in std::mem::take(&mut self.unverified_shares).iter().filter(|share| verify(share)) {
            self.insert_share(share, true);
        }
    }

    /// Returns the answer about `subject` that `quorum` voters have given.
    fn find_agreed_answer<S: ResultSubject<Answer: Copy + Eq>>(&self, subject: &S, quorum: usize) -> Option<S::Answer> {
        let answers = Vec::from_iter(self.shares.values().filter_map(|share| share.find_answer(subject)));
        answers.iter().copied().find(|answer| answers.iter().filter(|&each| each == answer).count() >= quorum)
    }

    /// Returns the answer, once a quorum of `roster` has confirmed one.
    pub fn find_output(&self, code: &StallCode, roster: &TrustedRoster) -> Option<Output> {
        let quorum = roster.get_voters().get_quorum();
        match &self.question {
            Question::Sale(id, request) => {
                let results = Vec::from_iter(self.shares.values().filter_map(|share| share.find_answer(id)));
                let result = SaleResult::find_confirmed(&results, quorum)?;
                let is_confirming =
                    |share: &&ResultShare| share.find_answer(id).is_some_and(|each| each.implies(&result));
                let receipt = SaleReceipt {
                    genesis: code.genesis.clone(),
                    chain: roster.get_chain().to_vec(),
                    request: request.clone(),
                    shares: self.shares.values().filter(is_confirming).take(quorum).cloned().collect(),
                    endorsement: None,
                };
                Some(Output::Answered { id: *id, result, receipt: Box::new(receipt) })
            }
            Question::Source(SourceQuery { source, signature }) => {
                Some(Output::SourceStatus { source: *source, status: self.find_agreed_answer(signature, quorum)? })
            }
            Question::Account(key) => {
                Some(Output::AccountStatus { has_account: self.find_agreed_answer(key, quorum)? })
            }
            Question::Purchase(id) => {
                Some(Output::PurchaseStatus { id: *id, result: self.find_agreed_answer(id, quorum)? })
            }
        }
    }
}
