//! Fetches the proofs that a submission or a receipt waits for: an archived account's state, or a record's Merkle path.

use huddle_ledger::Ledger;
use huddle_store::{Result, SliceQuery, Store};
use huddle_types::{AccountId, Position};

use super::requester::Requester;
use crate::context::Shared;
use crate::wire::{Answer, Query};
use crate::{Context, Output};

const MAX_SUBJECT_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Subject {
    ArchivedAccount(AccountId),
    /// An own record.
    Record(Position),
}

#[derive(Default)]
pub(super) struct ProofClient {
    pub requester: Requester,
    subjects: Vec<Subject>,
}

impl ProofClient {
    /// Returns whether `subject` is new.
    pub fn add_subject(&mut self, subject: Subject) -> bool {
        let is_added = self.subjects.len() < MAX_SUBJECT_COUNT && !self.subjects.contains(&subject);
        self.subjects.extend(is_added.then_some(subject));
        is_added
    }

    /// Returns whether it processed an answer.
    pub fn advance(&mut self, context: &mut Context, shared: &mut Shared, ledger: &Ledger) -> Result<bool> {
        if self.requester.is_exhausted(context.now) {
            // The caller asks for a record's proof again when it retries.
            match self.subjects.first() {
                Some(Subject::ArchivedAccount(_)) => self.subjects.rotate_left(1),
                Some(Subject::Record(_)) => drop(self.subjects.remove(0)),
                None => {}
            }
        }
        let query = self.select_query(context.store, shared, ledger)?;
        self.requester.set_query(context.now, context.link, query.clone());
        let Some((_, answer)) = self.requester.poll_answer(context, shared) else { return Ok(false) };
        let store = &mut *context.store;
        let is_accepted = match (query, answer) {
            (Some(Query::RevivalProof(id)), Answer::RevivalProof(archived)) => {
                archived.account.id == id && store.insert_revival_proof(ledger, &archived)
            }
            (Some(Query::Record(range, position)), Answer::Slice(slice)) => {
                let filter = store.get_own_account().filter(|_| position > range.start).map(|id| (id, 1));
                slice.records.iter().any(|record| record.0 == position)
                    && store.insert_slice(&SliceQuery { range, filter }, slice)?
            }
            _ => false,
        };
        self.requester.finish_answer(context.now, shared, is_accepted);
        Ok(true)
    }

    fn select_query(&mut self, store: &Store, shared: &mut Shared, ledger: &Ledger) -> Result<Option<Query>> {
        if let Some(id) = store.get_own_account().filter(|_| store.get_missing_history_count().is_none()) {
            self.add_subject(Subject::ArchivedAccount(id));
        }
        while let Some(&subject) = self.subjects.first() {
            match subject {
                Subject::ArchivedAccount(id) if !ledger.is_archived(id) => {}
                Subject::ArchivedAccount(id) => match store.find_revival_proof(ledger, id)? {
                    Some(archived) => shared.outputs.push_back(Output::RevivalProof(Box::new(archived))),
                    None => return Ok(Some(Query::RevivalProof(id))),
                },
                Subject::Record(position) => {
                    if let Some((gap, position)) = store.find_proof_query(position)? {
                        return Ok(Some(Query::Record(gap, position)));
                    }
                }
            }
            self.subjects.remove(0);
        }
        Ok(None)
    }
}
