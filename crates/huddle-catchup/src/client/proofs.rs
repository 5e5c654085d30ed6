//! Fetches the proofs that a submission or a receipt waits for: the certificate chain from genesis, an archived account's
//! state, or a record's Merkle path.

use huddle_ledger::{Ledger, verify_chain};
use huddle_store::{Result, SliceQuery, Store};
use huddle_types::{AccountId, Epoch, Position};

use super::query::QueryClient;
use crate::context::Shared;
use crate::wire::{Answer, Query, Slot};
use crate::{Context, Output};

const MAX_SUBJECT_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ProofSubject {
    ArchivedAccount(AccountId),
    /// A record and its Merkle path.
    Record(Position),
}

pub(super) struct ProofClient {
    pub client: QueryClient,
    subjects: Vec<ProofSubject>,
    /// Whether the last query that no member answered was for the chain, so that the subjects go first.
    is_chain_deferred: bool,
    /// The epoch in the query for the chain. It stays until an answer, so that a transfer continues across roster changes.
    chain_epoch: Option<Epoch>,
}

impl ProofClient {
    pub fn new() -> Self {
        Self {
            client: QueryClient::new(Slot::Proof),
            subjects: Vec::new(),
            is_chain_deferred: false,
            chain_epoch: None,
        }
    }

    /// Returns whether `subject` is new.
    pub fn add_subject(&mut self, subject: ProofSubject) -> bool {
        let is_added = self.subjects.len() < MAX_SUBJECT_COUNT && !self.subjects.contains(&subject);
        self.subjects.extend(is_added.then_some(subject));
        is_added
    }

    /// Returns whether it processed an answer.
    pub fn advance(&mut self, context: &mut Context, shared: &mut Shared, ledger: &Ledger) -> Result<bool> {
        if self.client.is_exhausted(context.now) {
            self.is_chain_deferred = matches!(self.client.get_query(), Some(Query::GenesisChain(_)));
            // The caller asks for a record's proof again when it retries.
            match self.subjects.first().filter(|_| !self.is_chain_deferred) {
                Some(ProofSubject::ArchivedAccount(_)) => self.subjects.rotate_left(1),
                Some(ProofSubject::Record(_)) => drop(self.subjects.remove(0)),
                None => {}
            }
        }
        let query = self.select_query(context.store, shared, ledger)?;
        self.client.set_query(context.now, shared, query.clone());
        let Some((source, answer)) = self.client.poll_answer(context, shared) else { return Ok(false) };
        let store = &mut *context.store;
        let is_accepted = match (query, answer) {
            (Some(Query::RevivalProof(id)), Answer::RevivalProof(archived)) => {
                archived.account.id == id && store.insert_revival_proof(ledger, &archived)
            }
            (Some(Query::Record(range, position)), Answer::Slice(slice)) => {
                let party = slice.records.first().and_then(|(_, record)| record.get_involved_accounts().pop());
                let filter = party.filter(|_| position > range.start).map(|id| (id, 1));
                slice.records.iter().any(|record| record.0 == position)
                    && store.insert_slice(&SliceQuery { range, filter }, slice)?
            }
            (Some(Query::GenesisChain(_)), Answer::GenesisChain(chain)) => {
                self.chain_epoch = None;
                verify_chain(&shared.group, &shared.genesis.get_initial_roster(), &chain, &*shared.verifier).is_ok()
                    && store.insert_genesis_chain(&chain)?
            }
            _ => false,
        };
        self.client.finish_answer(context, shared, source, is_accepted);
        Ok(true)
    }

    fn select_query(&mut self, store: &Store, shared: &mut Shared, ledger: &Ledger) -> Result<Option<Query>> {
        self.is_chain_deferred &= store.lacks_genesis_chain();
        self.chain_epoch = store.lacks_genesis_chain().then(|| self.chain_epoch.unwrap_or(ledger.roster().epoch));
        let chain_query = self.chain_epoch.map(Query::GenesisChain);
        if chain_query.is_some() && !self.is_chain_deferred {
            return Ok(chain_query);
        }
        if let Some(id) = store.get_own_account().filter(|_| store.get_missing_history_count().is_none()) {
            self.add_subject(ProofSubject::ArchivedAccount(id));
        }
        while let Some(&subject) = self.subjects.first() {
            match subject {
                ProofSubject::ArchivedAccount(id) if !ledger.is_archived(id) => {}
                ProofSubject::ArchivedAccount(id) => match store.find_revival_proof(ledger, id)? {
                    Some(archived) => shared.outputs.push_back(Output::RevivalProof(Box::new(archived))),
                    None => return Ok(Some(Query::RevivalProof(id))),
                },
                ProofSubject::Record(position) => {
                    if let Some((gap, position)) = store.find_proof_query(position)? {
                        return Ok(Some(Query::Record(gap, position)));
                    }
                }
            }
            self.subjects.remove(0);
        }
        Ok(chain_query)
    }
}
