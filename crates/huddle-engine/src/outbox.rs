//! This account's entries from submission until each has a result.

use std::collections::{BTreeMap, BTreeSet};

use huddle_store::{Direction, Result as StoreResult, Store};
use huddle_types::{Account, Amount, Entries, Nonce, Operation, Payload, codec};
use serde::{Deserialize, Serialize};

use crate::tables::OUTBOX;
use crate::{Request, SubmissionId};

/// Numbers submissions in the order of their arrival.
pub(crate) type SubmissionIndex = u64;

/// What a client asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClientRequest {
    pub id: SubmissionId,
    pub request: Request,
}

/// An entry with no result yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Submission {
    /// `None` for a membership entry, which the engine derives from its own state.
    pub client: Option<ClientRequest>,
    /// `None` until the node is current. It is synced before it leaves the device, and changes only once another
    /// operation has consumed the nonce, so the submission executes at most once.
    pub assignment: Option<(Nonce, Operation)>,
}

#[derive(Default)]
pub(crate) struct Outbox {
    submissions: BTreeMap<SubmissionIndex, Submission>,
    by_id: BTreeMap<SubmissionId, SubmissionIndex>,
    by_nonce: BTreeMap<Nonce, SubmissionIndex>,
    unassigned: BTreeSet<SubmissionIndex>,
    /// The indices whose stored value is out of date.
    changed: BTreeSet<SubmissionIndex>,
    next_index: SubmissionIndex,
}

impl Outbox {
    pub fn load(store: &Store) -> StoreResult<Self> {
        let mut outbox = Self::default();
        for (index, submission) in store.read_rows(&OUTBOX, .., Direction::Ascending, usize::MAX)? {
            outbox.insert_submission(index, submission);
        }
        outbox.changed.clear();
        Ok(outbox)
    }

    pub fn push_submission(&mut self, submission: Submission) -> SubmissionIndex {
        let index = self.next_index;
        self.insert_submission(index, submission);
        index
    }

    fn insert_submission(&mut self, index: SubmissionIndex, submission: Submission) {
        self.by_id.extend(submission.client.as_ref().map(|client| (client.id.clone(), index)));
        match submission.assignment {
            Some((nonce, _)) => drop(self.by_nonce.insert(nonce, index)),
            None => drop(self.unassigned.insert(index)),
        }
        self.submissions.insert(index, submission);
        self.changed.insert(index);
        self.next_index = self.next_index.max(index + 1);
    }

    pub fn remove_submission(&mut self, index: SubmissionIndex) -> Option<Submission> {
        let submission = self.submissions.remove(&index)?;
        if let Some(client) = &submission.client {
            self.by_id.remove(&client.id);
        }
        if let Some((nonce, _)) = &submission.assignment {
            self.by_nonce.remove(nonce);
        }
        self.unassigned.remove(&index);
        self.changed.insert(index);
        Some(submission)
    }

    pub fn set_assignment(&mut self, index: SubmissionIndex, assignment: (Nonce, Operation)) {
        if let Some(submission) = self.remove_submission(index) {
            self.insert_submission(index, Submission { assignment: Some(assignment), ..submission });
        }
    }

    /// Records that `operation` consumed `nonce`, and returns the client request that this completes. A request that
    /// had the nonce for another operation becomes unassigned again.
    pub fn complete_nonce(&mut self, nonce: Nonce, operation: &Operation) -> Option<ClientRequest> {
        let index = *self.by_nonce.get(&nonce)?;
        let Submission { client, assignment } = self.remove_submission(index)?;
        if client.is_none() || assignment.is_some_and(|(_, assigned)| assigned == *operation) {
            return client;
        }
        self.insert_submission(index, Submission { client, assignment: None });
        None
    }

    /// Drops the membership entries below `next_nonce`, whose results the ledger's state already shows.
    pub fn remove_executed_membership_entries(&mut self, next_nonce: Nonce) {
        let executed = self.by_nonce.range(..next_nonce).map(|(_, &index)| index);
        let indices: Vec<_> = executed.filter(|index| self.submissions[index].client.is_none()).collect();
        for index in indices {
            self.remove_submission(index);
        }
    }

    /// Iterates over the requests that have no nonce, oldest first.
    pub fn iter_unassigned(&self) -> impl Iterator<Item = (SubmissionIndex, &ClientRequest)> {
        self.unassigned.iter().filter_map(|&index| Some((index, self.submissions[&index].client.as_ref()?)))
    }

    /// Returns the lowest nonce that is neither consumed, which those below `final_nonce` are, nor assigned.
    pub fn get_free_nonce(&self, final_nonce: Nonce) -> Nonce {
        self.by_nonce.last_key_value().map_or(0, |(nonce, _)| nonce + 1).max(final_nonce)
    }

    /// Iterates over the assigned operations from `first_nonce` on.
    pub fn iter_operations(&self, first_nonce: Nonce) -> impl DoubleEndedIterator<Item = &Operation> {
        let submissions = self.by_nonce.range(first_nonce..).map(|(_, index)| &self.submissions[index]);
        submissions.filter_map(|submission| Some(&submission.assignment.as_ref()?.1))
    }

    /// Builds the run from `first_nonce` that fills `max_bytes`, or holds one operation. `account` is `None` before
    /// the join is final.
    pub fn build_entries(&self, account: Option<&Account>, first_nonce: Nonce, max_bytes: usize) -> Option<Entries> {
        let (final_nonce, final_spent) = account.map_or((0, 0), |account| (account.next_nonce, account.spent_total));
        let first_nonce = first_nonce.max(final_nonce);
        self.by_nonce.get(&first_nonce)?;
        let mut pending = self.iter_operations(final_nonce);
        let earlier = pending.by_ref().take((first_nonce - final_nonce) as usize);
        let spent_before = earlier.map(Operation::get_debit).fold(final_spent, Amount::saturating_add);
        let mut byte_count = 0;
        let run = pending.take(Payload::MAX_ENTRIES).enumerate().take_while(|&(index, operation)| {
            byte_count += codec::get_encoded_size(operation);
            index == 0 || byte_count <= max_bytes
        });
        Some(Entries::new(first_nonce, spent_before, run.map(|(_, operation)| operation.clone()).collect()))
    }

    pub fn find_request(&self, id: &SubmissionId) -> Option<&ClientRequest> {
        self.submissions[self.by_id.get(id)?].client.as_ref()
    }

    /// Iterates over the client requests, oldest first.
    pub fn iter_requests(&self) -> impl Iterator<Item = &ClientRequest> {
        self.submissions.values().filter_map(|submission| submission.client.as_ref())
    }

    pub fn get_request_count(&self) -> usize {
        self.by_id.len()
    }

    pub fn list_indices(&self) -> Vec<SubmissionIndex> {
        self.submissions.keys().copied().collect()
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Writes the changes since the last call to `store`, without committing.
    pub fn save_changes(&mut self, store: &mut Store) {
        for index in std::mem::take(&mut self.changed) {
            match self.submissions.get(&index) {
                Some(submission) => store.put_row(&OUTBOX, &index, submission),
                None => store.delete_row(&OUTBOX, &index),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{AccountId, Name, PublicKey};

    use super::*;

    fn push_transfer(outbox: &mut Outbox, nonce: Nonce, amount: Amount) -> Operation {
        let operation = Operation::new_transfer(AccountId(1), amount);
        let request = Request::Transfer { payee: PublicKey([1; 32]), amount, reference: String::new() };
        let client = Some(ClientRequest { id: format!("id-{nonce}").parse().unwrap(), request });
        outbox.push_submission(Submission { client, assignment: Some((nonce, operation.clone())) });
        operation
    }

    #[test]
    fn request_is_unassigned_when_another_operation_consumes_its_nonce() {
        let mut outbox = Outbox::default();
        push_transfer(&mut outbox, 4, 100);
        let second = push_transfer(&mut outbox, 5, 200);
        assert_eq!(outbox.complete_nonce(4, &Operation::Suspend), None);
        assert_eq!(outbox.iter_unassigned().next().unwrap().1.id.as_str(), "id-4");
        assert_eq!(outbox.complete_nonce(5, &second).unwrap().id.as_str(), "id-5");
        assert_eq!(outbox.get_request_count(), 1);
    }

    #[test]
    fn spent_total_covers_earlier_pending_debits_and_no_executed_one() {
        let mut outbox = Outbox::default();
        for (nonce, amount) in [(3, 1), (4, 20), (5, 300), (6, 4000)] {
            push_transfer(&mut outbox, nonce, amount);
        }
        let new_account = Account::new(AccountId(0), PublicKey([0; 32]), Name::default());
        let account = Account { next_nonce: 4, spent_total: 50_000, ..new_account };
        let entries = outbox.build_entries(Some(&account), 5, 1).unwrap();
        assert_eq!((entries.first_nonce, entries.spent_total, entries.operations.len()), (5, 50_320, 1));
        assert_eq!(outbox.build_entries(Some(&account), 7, 100), None);
    }
}
