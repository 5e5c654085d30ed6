//! The answers that wait for this voter's next share.
//!
//! **A share holds only answers that were read from a ledger whose every record is durable.**

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_customer::frame::CREDITED_NET_DRAWN;
use huddle_customer::frame::{Echo, MAX_SHARE_INTERVAL, Nonce, Subject};
use huddle_ledger::Ledger;
use huddle_types::{
    Destination, IndexHead, IndexMark, Instant, PaymentSource, ResultShare, ResultSubject, SaleTerms, SealedResult,
    SourceStatus, VoterKeys,
};

use super::Context;

/// A share takes about 200 bytes of airtime and each result 17, so a busy voter collects results for this long per voter of its roster.
const SHARE_INTERVAL_PER_VOTER: Duration = Duration::from_millis(40);
/// Keeps a share in one datagram.
const MAX_SHARE_RESULTS: usize = 40;
const MAX_QUESTION_COUNT: usize = 512;

/// A subject, and the nonce that its answer must echo.
type Question = (Subject, Option<Nonce>);

/// Seals one answer with the mark of its share.
type Answer = Box<dyn Fn(&IndexMark) -> SealedResult + Send + Sync>;

fn bind_answer<S: ResultSubject<Answer: Send + Sync> + Send + Sync + 'static>(subject: S, answer: S::Answer) -> Answer {
    Box::new(move |mark| SealedResult::seal(&subject, mark, &answer))
}

/// The answers that one state of the ledger gives.
struct Answers {
    head: IndexHead,
    voters: VoterKeys,
    results: Vec<(Question, Option<Answer>)>,
}

#[derive(Default)]
pub(super) struct ShareQueue {
    /// Each with the request's terms, if it may have a result without a record, and its receiver.
    questions: BTreeMap<Question, (Option<SaleTerms>, Destination)>,
    staged: Option<Answers>,
    durable: Option<Answers>,
    next_share_at: Instant,
}

fn read_source_status(ledger: &Ledger, source: &PaymentSource) -> SourceStatus {
    if let PaymentSource::TopUp { payee, series } = source
        && let Some(account) = ledger.find_account_id(payee).and_then(|id| ledger.get_account(id))
        && account.get_series_total(*series) > 0
    {
        return SourceStatus { net_drawn: CREDITED_NET_DRAWN, next_offset: 0 };
    }
    ledger.sales().get_source_status(&source.compute_fingerprint(ledger.group()))
}

impl ShareQueue {
    pub fn request_answer(&mut self, question: Question, terms: Option<SaleTerms>, customer: Destination) {
        if self.questions.len() < MAX_QUESTION_COUNT {
            self.questions.insert(question, (terms, customer));
        }
    }

    pub fn get_due_time(&self) -> Option<Instant> {
        (!self.questions.is_empty()).then_some(self.next_share_at)
    }

    fn read_answers(&self, ledger: &Ledger) -> Option<Answers> {
        let sales = ledger.sales();
        let read_answer = |subject: Subject, terms: Option<&SaleTerms>| {
            Some(match subject {
                Subject::Sale(id) => bind_answer(
                    id,
                    terms.map_or_else(|| sales.find_request(&id), |terms| ledger.find_sale_result(terms))?,
                ),
                Subject::Purchase(id) => bind_answer(id, sales.find_purchase(&id)),
                Subject::Account(key) => bind_answer(key, ledger.may_lack_purchases(&key)),
                Subject::Source(query) => bind_answer(query.signature, read_source_status(ledger, &query.source)),
            })
        };
        let results =
            self.questions.iter().map(|(&question, (terms, _))| (question, read_answer(question.0, terms.as_ref())));
        (!self.questions.is_empty()).then(|| Answers {
            head: sales.head(),
            voters: ledger.roster().into(),
            results: results.collect(),
        })
    }

    pub fn stage_commit(&mut self, ledger: &Ledger) {
        self.staged = self.read_answers(ledger);
    }

    pub fn finish_commit(&mut self) {
        self.durable = self.staged.take();
    }

    pub fn sign_due_shares(&mut self, context: &Context) -> Vec<(Destination, ResultShare)> {
        if self.get_due_time().is_none_or(|time| time > context.now) {
            return Vec::new();
        }
        let durable = self.durable.take();
        let answers = if context.is_durable { self.read_answers(context.ledger) } else { durable };
        let Some(Answers { head, voters, results }) = answers else { return Vec::new() };
        self.next_share_at =
            context.now + MAX_SHARE_INTERVAL.min(SHARE_INTERVAL_PER_VOTER * voters.as_slice().len() as u32);
        let mut batches: Vec<(Destination, Vec<(Subject, Answer)>)> = Vec::new();
        for (question @ (subject, nonce), result) in results {
            let (Some((_, customer)), Some(result)) = (self.questions.remove(&question), result) else { continue };
            let echo = nonce.map(|nonce| bind_answer(Echo(subject, nonce), ()));
            let answers = Vec::from_iter([result].into_iter().chain(echo).map(|answer| (subject, answer)));
            let has_room = |batch: &Vec<_>| batch.len() + answers.len() <= MAX_SHARE_RESULTS;
            match batches.iter_mut().find(|(each, batch)| *each == customer && has_room(batch)) {
                Some((_, batch)) => batch.extend(answers),
                None => batches.push((customer, answers)),
            }
        }
        let (group, clock_s) = (context.ledger.group(), context.clock_s.unwrap_or(context.ledger.get_block_clock_s()));
        let sign_batch = |(customer, batch): (Destination, Vec<(Subject, Answer)>)| {
            let mark =
                IndexMark::derive(context.secret_key, head, &Vec::from_iter(batch.iter().map(|(subject, _)| subject)));
            let results = batch.iter().map(|(_, seal)| seal(&mark)).collect();
            Some((customer, ResultShare::sign(group, &voters, mark, clock_s, results, context.secret_key)?))
        };
        batches.into_iter().filter_map(sign_batch).collect()
    }
}
