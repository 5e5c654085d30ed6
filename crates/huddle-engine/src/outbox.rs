//! This account's entries from submission until each has a result.
//!
//! Invariant: only an entry in the log gives a request a result. A store adds one fact about itself: that none of its
//! signatures can apply the request. Such a request is *withdrawn*, and has no effect on any other.
//!
//! ```text
//! Queued ---------> Signed ---> result
//!    |               ^   ^
//!    v          Void |   | Void, with the account's next entry
//! Refused -----------+   |
//!    +----------> Withdrawal
//! ```

mod client_request;
mod intent;
mod lost_entries;
mod withdrawals;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_store::{Direction, Result as StoreResult, Store, Table};
use huddle_types::{
    Account, Amount, Entries, EntryDigest, EntryRecord, EntryTag, Instant, Nonce, Operation, Payload, Position,
    PublicKey, Rejection, TimestampMs, codec,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::client_request::ClientRequest;
pub(crate) use self::intent::Intent;
use self::withdrawals::{Withdrawal, Withdrawals};
use crate::node_view::NodeView;
use crate::{Expiry, Request, SubmissionId};

/// Numbers submissions in the order of their arrival.
pub(crate) type SubmissionIndex = u64;

const SUBMISSIONS: Table<SubmissionIndex, Submission> = Table::new("engine.submissions");
/// The submissions of a group before version 5, which never change.
const ARCHIVED_SUBMISSIONS: Table<SubmissionIndex, (Option<ClientRequest>, Option<Assignment>)> =
    Table::new("engine.outbox");
/// By ticket key, the end of the draws for this group that may have left the device and are not in [`SUBMISSIONS`].
const SENT_DRAW_ENDS: Table<(), BTreeMap<PublicKey, Amount>> = Table::new("engine.sent_draw_ends");

/// Limits how much the voids of withdrawn requests enlarge one run of entries.
const MAX_VOIDS_PER_RUN: usize = 16;

/// Returns whether `entry` was rejected only because it was signed against an older ledger. It is not its request's result.
pub(crate) fn is_outdated_attempt(entry: &EntryRecord) -> bool {
    matches!(entry.rejection, Some(Rejection::AccountArchived | Rejection::StaleRefund))
        && !matches!(entry.operation, Operation::Void { .. })
}

/// A point in an account's sequence of entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ChainHead {
    /// The nonce of the entry that follows.
    pub nonce: Nonce,
    /// The digest of the entries below `nonce`.
    pub digest: EntryDigest,
}

impl ChainHead {
    /// Returns the head of `account`, which is `None` before its join is final.
    pub fn from_account(account: Option<&Account>) -> Self {
        let initial = Self { nonce: 0, digest: EntryDigest::INITIAL };
        account.map_or(initial, |account| Self { nonce: account.next_nonce, digest: account.entry_digest })
    }
}

/// An entry that executes only while its account is at `previous`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Assignment {
    previous: ChainHead,
    tag: EntryTag,
    operation: Operation,
}

impl Assignment {
    fn compute_head(&self) -> ChainHead {
        let ChainHead { nonce, digest } = self.previous;
        ChainHead { nonce: nonce + 1, digest: digest.append_entry(self.tag, &self.operation) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum State {
    /// It may get a nonce.
    Queued,
    /// It must not execute, and will be voided or withdrawn. Clients do not see that yet.
    Refused(Rejection),
    /// It is synced before it leaves the device, and changes only once it can no longer execute.
    Signed {
        assignment: Assignment,
        /// Why the request must not be signed again if it loses its nonce.
        refusal: Option<Rejection>,
    },
}

/// An entry with no result yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Submission {
    /// `None` for an entry that the engine derives from its own state: a membership entry, or the `Void` of a withdrawal.
    client: Option<ClientRequest>,
    state: State,
    expiry: Option<Expiry>,
    intent: Intent,
}

impl Submission {
    fn get_assignment(&self) -> Option<&Assignment> {
        if let State::Signed { assignment, .. } = &self.state { Some(assignment) } else { None }
    }
}

/// The requests of a store that have no result.
pub struct OpenRequests {
    submissions: Vec<Submission>,
    withdrawals: Vec<Withdrawal>,
}

#[derive(Default)]
pub(crate) struct Outbox {
    submissions: BTreeMap<SubmissionIndex, Submission>,
    withdrawals: Withdrawals,
    /// The row of [`SENT_DRAW_ENDS`]. Any draw on a ticket that it lacks may have left the device.
    sent_draw_ends: BTreeMap<PublicKey, Amount>,
    saved_draw_ends: BTreeMap<PublicKey, Amount>,
    by_id: BTreeMap<SubmissionId, SubmissionIndex>,
    by_nonce: BTreeMap<Nonce, SubmissionIndex>,
    unassigned: BTreeSet<SubmissionIndex>,
    expiring: BTreeSet<SubmissionIndex>,
    /// The indices whose stored value is out of date.
    changed: BTreeSet<SubmissionIndex>,
    next_index: SubmissionIndex,
    assignment_count: u64,
}

impl Outbox {
    pub fn load(store: &Store) -> StoreResult<Self> {
        let mut outbox = Self { withdrawals: Withdrawals::load(store)?, ..Self::default() };
        for (index, row) in store.read_rows(&ARCHIVED_SUBMISSIONS, .., Direction::Ascending, usize::MAX)? {
            let state = row.1.map_or(State::Queued, |assignment| State::Signed { assignment, refusal: None });
            outbox
                .insert_submission(index, Submission { client: row.0, state, expiry: None, intent: Intent::default() });
        }
        for (index, submission) in store.read_rows(&SUBMISSIONS, .., Direction::Ascending, usize::MAX)? {
            outbox.insert_submission(index, submission);
        }
        outbox.sent_draw_ends = store.get_row(&SENT_DRAW_ENDS, &())?.unwrap_or_default();
        outbox.saved_draw_ends = outbox.sent_draw_ends.clone();
        outbox.changed.clear();
        Ok(outbox)
    }

    /// Starts the timeouts of the loaded submissions. The wall clock reads `now_ms` at `now`.
    pub fn with_started_timeouts(mut self, now: Instant, now_ms: TimestampMs) -> Self {
        let expiries = self.submissions.values_mut().filter_map(|submission| submission.expiry.as_mut());
        expiries.for_each(|expiry| *expiry = expiry.start(now, now_ms));
        self
    }

    pub fn export_open_requests(&self) -> OpenRequests {
        OpenRequests {
            submissions: self.submissions.values().filter(|each| each.client.is_some()).cloned().collect(),
            withdrawals: self.withdrawals.iter_unresolved().map(|(_, withdrawal)| withdrawal.clone()).collect(),
        }
    }

    /// Adds `requests` of another store, without their nonces.
    pub fn import_open_requests(&mut self, requests: OpenRequests) {
        requests.withdrawals.into_iter().for_each(|withdrawal| self.withdrawals.insert(withdrawal));
        for mut submission in requests.submissions {
            if let State::Signed { refusal, .. } = submission.state {
                submission.state = refusal.map_or(State::Queued, State::Refused);
            }
            self.insert_submission(self.next_index, submission);
        }
    }

    /// Adds a submission that has no nonce yet.
    pub fn push_submission(&mut self, client: Option<ClientRequest>) -> SubmissionIndex {
        self.push_with_intent(client, Intent::default())
    }

    pub fn push_with_intent(&mut self, client: Option<ClientRequest>, intent: Intent) -> SubmissionIndex {
        let index = self.next_index;
        self.insert_submission(index, Submission { client, state: State::Queued, expiry: None, intent });
        index
    }

    fn insert_submission(&mut self, index: SubmissionIndex, submission: Submission) {
        self.by_id.extend(submission.client.as_ref().map(|client| (client.id.clone(), index)));
        match submission.get_assignment() {
            Some(assignment) => drop(self.by_nonce.insert(assignment.previous.nonce, index)),
            None => drop(self.unassigned.insert(index)),
        }
        self.expiring.extend(submission.expiry.map(|_| index));
        self.submissions.insert(index, submission);
        self.changed.insert(index);
        self.next_index = self.next_index.max(index + 1);
    }

    fn take_submission(&mut self, index: SubmissionIndex) -> Option<Submission> {
        let submission = self.submissions.remove(&index)?;
        if let Some(client) = &submission.client {
            self.by_id.remove(&client.id);
        }
        if let Some(assignment) = submission.get_assignment() {
            self.by_nonce.remove(&assignment.previous.nonce);
            for draw in assignment.operation.get_draws() {
                self.sent_draw_ends.entry(draw.ticket.key).and_modify(|end| *end = draw.range.end.max(*end));
            }
        }
        self.unassigned.remove(&index);
        self.expiring.remove(&index);
        self.changed.insert(index);
        Some(submission)
    }

    /// Removes a submission whose entry may have left the device, and returns its request.
    pub fn remove_submission(&mut self, index: SubmissionIndex) -> Option<ClientRequest> {
        self.take_submission(index)?.client
    }

    /// Makes `operation` the entry of submission `index`, after all assigned ones. `head` is the account's in the ledger.
    pub fn assign_nonce(&mut self, index: SubmissionIndex, head: ChainHead, operation: Operation) {
        let tag = self.get_request(index).map_or(EntryTag::NONE, ClientRequest::compute_tag);
        self.assign_entry(index, head, tag, operation);
    }

    fn assign_entry(&mut self, index: SubmissionIndex, head: ChainHead, tag: EntryTag, operation: Operation) {
        let previous = self.iter_assignments(head.nonce).next_back().map_or(head, Assignment::compute_head);
        let Some(Submission { client, state, expiry, intent }) = self.take_submission(index) else { return };
        let operation = intent.narrow_operation(operation);
        let refusal = if let Operation::Void { reason } = operation { Some(reason) } else { None };
        assert!(matches!(state, State::Queued) || refusal.is_some(), "submission {index} may only be voided");
        let state = State::Signed { assignment: Assignment { previous, tag, operation }, refusal };
        self.insert_submission(
            index,
            Submission { client, state, expiry: expiry.filter(|_| refusal.is_none()), intent },
        );
        self.assignment_count += 1;
    }

    /// Returns a number that rises with each nonce that is assigned.
    pub fn get_assignment_count(&self) -> u64 {
        self.assignment_count
    }

    /// Takes the nonce from a request, or drops an entry that has none.
    fn revoke_nonce(&mut self, index: SubmissionIndex) {
        if let Some(Submission { client: client @ Some(_), state: State::Signed { refusal, .. }, expiry, intent }) =
            self.take_submission(index)
        {
            let state = refusal.map_or(State::Queued, State::Refused);
            self.insert_submission(index, Submission { client, state, expiry, intent });
        }
    }

    /// Keeps submission `index` from getting a nonce, or another one, except for a `Void`. The first `reason` prevails.
    pub fn refuse_request(&mut self, index: SubmissionIndex, reason: Rejection) {
        match self.submissions.get_mut(&index).map(|submission| &mut submission.state) {
            Some(state @ State::Queued) => *state = State::Refused(reason),
            Some(State::Signed { refusal: refusal @ None, .. }) => *refusal = Some(reason),
            _ => return,
        }
        self.changed.insert(index);
    }

    /// Refuses the purchases that have no nonce, because the purchase `applied` was pending together with them.
    pub fn refuse_second_attempts(&mut self, applied: &Request) {
        let applied = applied.clone().into_plain_form();
        for index in self.list_unsigned_purchases() {
            let request = self.get_request(index).map(|client| client.request.clone().into_plain_form());
            let is_repetition = request.as_ref() == Some(&applied);
            let reason = if is_repetition { Rejection::AlreadyPaid } else { Rejection::EarlierPurchaseApplied };
            self.refuse_request(index, reason);
        }
    }

    /// Returns whether `request` must wait for the result of an earlier purchase.
    pub fn is_second_attempt(&self, request: &Request) -> bool {
        request.is_purchase() && self.has_signed_purchase()
    }

    /// Iterates over the purchases that have a nonce.
    pub fn iter_signed_purchases(&self) -> impl Iterator<Item = SubmissionIndex> {
        self.iter_expiring()
            .filter(|(_, request, _, is_signed)| *is_signed && request.is_purchase())
            .map(|(index, ..)| index)
    }

    /// Returns until when a signed purchase could apply that the customer has given up to pay at another stall.
    pub fn find_withholding_end(&self) -> Option<Instant> {
        let is_superseded = |index: &SubmissionIndex| {
            matches!(self.submissions[index].state, State::Signed { refusal: Some(Rejection::Superseded), .. })
        };
        let deadlines =
            self.iter_signed_purchases().filter(is_superseded).filter_map(|index| self.get_expiry(index)?.deadline);
        deadlines.max().map(|deadline| deadline + Duration::from_secs(huddle_ledger::CLOCK_TOLERANCE_S.into()))
    }

    pub fn has_signed_purchase(&self) -> bool {
        self.iter_signed_purchases().next().is_some()
    }

    pub fn has_refund_of(&self, position: Position) -> bool {
        let mut requests = self.iter_requests().map(|client| &client.request);
        requests.any(|request| matches!(request, Request::Refund { position: each, .. } if *each == position))
    }

    pub fn list_unsigned_purchases(&self) -> Vec<SubmissionIndex> {
        self.iter_unassigned().filter(|(_, client)| client.request.is_purchase()).map(|(index, _)| index).collect()
    }

    /// Returns why submission `index`, which has no nonce, must not execute now.
    pub fn find_refusal(&self, index: SubmissionIndex, node: NodeView) -> Option<Rejection> {
        let submission = self.submissions.get(&index)?;
        if let State::Refused(reason) = submission.state {
            return Some(reason);
        }
        let is_purchase =
            |index: &SubmissionIndex| self.get_request(*index).is_some_and(|each| each.request.is_purchase());
        if is_purchase(&index) && self.expiring.range(index + 1..).any(is_purchase) {
            return Some(Rejection::Superseded);
        }
        self.has_lapsed(index, node).then_some(Rejection::Lapsed)
    }

    pub fn has_lapsed(&self, index: SubmissionIndex, node: NodeView) -> bool {
        self.get_expiry(index)
            .is_some_and(|expiry| expiry.get_remaining_time(node.now, node.get_wall_time_ms()).is_zero())
    }

    /// Removes submission `index`, whose entry must be absent or unable to apply, and returns its request's withdrawal.
    pub fn withdraw_submission(
        &mut self,
        index: SubmissionIndex,
        reason: Rejection,
        unix_time_ms: TimestampMs,
        log_length: Position,
    ) -> Option<Withdrawal> {
        let withdrawal = Withdrawal { client: self.remove_submission(index)?, reason, unix_time_ms, log_length };
        self.withdrawals.insert(withdrawal.clone());
        Some(withdrawal)
    }

    pub fn get_withdrawals(&self) -> &Withdrawals {
        &self.withdrawals
    }

    /// Records that the request with `tag` has a result, and returns it if it was withdrawn.
    pub fn resolve_withdrawal(&mut self, tag: EntryTag) -> Option<ClientRequest> {
        self.withdrawals.resolve_tag(tag)
    }

    /// Drops the resolved withdrawals except those for which `is_unreported` holds.
    pub fn prune_withdrawals(&mut self, is_unreported: impl Fn(&SubmissionId) -> bool) {
        self.withdrawals.retain_resolved(is_unreported);
    }

    /// Assigns a `Void` to withdrawn requests that have none. No entry of the account below `head` may be unknown.
    pub fn void_withdrawn_requests(&mut self, head: ChainHead) {
        let has_void = |tag| self.iter_assignments(0).any(|assignment| assignment.tag == tag);
        let unvoided = self.withdrawals.iter_unresolved().filter(|&(tag, _)| !has_void(tag)).take(MAX_VOIDS_PER_RUN);
        for (tag, reason) in Vec::from_iter(unvoided.map(|(tag, withdrawal)| (tag, withdrawal.reason))) {
            let index = self.push_submission(None);
            self.assign_entry(index, head, tag, Operation::Void { reason });
        }
    }

    /// Revokes the nonces from `first_nonce` on, whose entries can never execute.
    pub fn revoke_nonces_from(&mut self, first_nonce: Nonce) {
        self.by_nonce.split_off(&first_nonce).into_values().for_each(|index| self.revoke_nonce(index));
    }

    /// Takes back request `id`, which is not durable and has not left the device, and the nonces that follow its own. Returns whether it
    /// was pending.
    pub fn discard_request(&mut self, id: &SubmissionId) -> bool {
        let Some(&index) = self.by_id.get(id) else { return false };
        let sent_draw_ends = self.sent_draw_ends.clone();
        if let Some(Submission { state: State::Signed { assignment, .. }, .. }) = self.take_submission(index) {
            self.revoke_nonces_from(assignment.previous.nonce);
        }
        self.sent_draw_ends = sent_draw_ends;
        true
    }

    /// Records that a later state of this store may have existed. It may have sent any draw, and withdrawn any request
    /// that had no nonce or that lapses, except a deposit that only awaits an earlier one, whose payee is known.
    pub fn handle_rollback(&mut self) {
        self.sent_draw_ends.clear();
        for index in Vec::from_iter(self.unassigned.iter().chain(&self.expiring).copied()) {
            match self.get_request(index).map(|client| &client.request) {
                Some(Request::Deposit { account, .. }) if self.has_issuer_deposit(0, account) => {}
                _ => self.refuse_request(index, Rejection::StoreRestored),
            }
        }
    }

    /// Returns whether an assigned operation from `first_nonce` on is a deposit to `payee` in series 0.
    pub fn has_issuer_deposit(&self, first_nonce: Nonce, payee: &PublicKey) -> bool {
        self.iter_operations(first_nonce).any(|operation| match operation {
            Operation::Deposit(deposit) => deposit.payee == *payee && deposit.signed_total.series == 0,
            _ => false,
        })
    }

    /// Returns the end of the draws on `ticket_key` that may have left the device and are not in the outbox. The first call
    /// sets it to `signed_end`, the end of all draws so far, and must precede this store's own.
    pub fn track_sent_draws(&mut self, ticket_key: PublicKey, signed_end: Amount) -> Amount {
        *self.sent_draw_ends.entry(ticket_key).or_insert(signed_end)
    }

    /// Records that `entry` executed, and returns the client request that this completes. A request that had its nonce
    /// for another entry, or for an [outdated attempt](is_outdated_attempt), becomes unassigned again.
    pub fn complete_entry(&mut self, entry: &EntryRecord) -> Option<ClientRequest> {
        let index = *self.by_nonce.get(&entry.nonce)?;
        let assignment = self.submissions[&index].get_assignment()?;
        if (assignment.tag, &assignment.operation) == (entry.tag, &entry.operation) && !is_outdated_attempt(entry) {
            return self.remove_submission(index);
        }
        self.revoke_nonce(index);
        None
    }

    /// Drops the membership entries below the account's `head`, whose results the ledger's state already shows. If the
    /// remaining entries do not continue from `head` they can never execute: revokes their nonces and returns true.
    pub fn advance_to_head(&mut self, head: ChainHead) -> bool {
        let is_untagged = |index: &SubmissionIndex| {
            self.submissions[index].get_assignment().is_some_and(|assignment| assignment.tag == EntryTag::NONE)
        };
        for index in Vec::from_iter(self.by_nonce.range(..head.nonce).map(|(_, &index)| index).filter(is_untagged)) {
            self.remove_submission(index);
        }
        let has_diverged = self.iter_assignments(head.nonce).next().is_some_and(|next| next.previous != head);
        if has_diverged {
            self.revoke_nonces_from(head.nonce);
        }
        has_diverged
    }

    /// Returns whether the account arrives at `head` by executing an assigned entry.
    pub fn leads_to_head(&self, head: ChainHead) -> bool {
        self.iter_assignments(head.nonce.saturating_sub(1)).next().map(Assignment::compute_head) == Some(head)
    }

    /// Iterates over the requests that have no nonce, oldest first.
    pub fn iter_unassigned(&self) -> impl Iterator<Item = (SubmissionIndex, &ClientRequest)> {
        self.unassigned.iter().filter_map(|&index| Some((index, self.submissions[&index].client.as_ref()?)))
    }

    /// Makes submission `index` lapse at `expiry`, unless it has one. Returns the one that it has now.
    pub fn get_or_insert_expiry(&mut self, index: SubmissionIndex, expiry: Expiry) -> Expiry {
        let Some(submission) = self.submissions.get_mut(&index) else { return expiry };
        if self.expiring.insert(index) {
            self.changed.insert(index);
        }
        *submission.expiry.get_or_insert(expiry)
    }

    pub fn get_expiry(&self, index: SubmissionIndex) -> Option<Expiry> {
        self.submissions.get(&index)?.expiry
    }

    pub fn has_expiry(&self, index: SubmissionIndex) -> bool {
        self.expiring.contains(&index)
    }

    /// Iterates over the requests that lapse, oldest first, each with whether it has a nonce.
    pub fn iter_expiring(&self) -> impl DoubleEndedIterator<Item = (SubmissionIndex, &Request, Expiry, bool)> {
        self.expiring.iter().filter_map(|&index| {
            Some((index, &self.get_request(index)?.request, self.get_expiry(index)?, !self.unassigned.contains(&index)))
        })
    }

    fn iter_assignments(&self, first_nonce: Nonce) -> impl DoubleEndedIterator<Item = &Assignment> {
        self.by_nonce.range(first_nonce..).filter_map(|(_, index)| self.submissions[index].get_assignment())
    }

    /// Iterates over the assigned operations from `first_nonce` on.
    pub fn iter_operations(&self, first_nonce: Nonce) -> impl DoubleEndedIterator<Item = &Operation> {
        self.iter_assignments(first_nonce).map(|assignment| &assignment.operation)
    }

    /// Builds the run from `first_nonce` that fills `max_bytes`, or holds one operation. `account` is `None` before
    /// the join is final.
    pub fn build_entries(&self, account: Option<&Account>, first_nonce: Nonce, max_bytes: usize) -> Option<Entries> {
        let (final_nonce, final_spent) = account.map_or((0, 0), |account| (account.next_nonce, account.spent_total));
        let first_nonce = first_nonce.max(final_nonce);
        let previous = self.iter_assignments(first_nonce).next()?.previous;
        let earlier = self.iter_operations(final_nonce).take((first_nonce - final_nonce) as usize);
        let spent_before = earlier.map(Operation::get_debit).fold(final_spent, Amount::saturating_add);
        let (mut entries, mut byte_count) = (Entries::new(previous.nonce, spent_before, Vec::new()), 0);
        let submissions = self.by_nonce.range(first_nonce..).map(|(_, index)| &self.submissions[index]);
        for (offset, submission) in (0..=u8::MAX).zip(submissions).take(Payload::MAX_ENTRIES) {
            let Assignment { tag, operation, .. } = submission.get_assignment()?;
            let conditions = submission.intent.get_conditions(operation).iter().map(|&condition| (offset, condition));
            byte_count += codec::get_encoded_size(&(tag, operation));
            byte_count += conditions.clone().map(|condition| codec::get_encoded_size(&condition)).sum::<usize>();
            if offset > 0 && byte_count > max_bytes {
                break;
            }
            entries.spent_total = entries.spent_total.saturating_add(operation.get_debit());
            entries.operations.push(operation.clone());
            entries.tags.push(*tag);
            entries.conditions.extend(conditions);
        }
        while entries.tags.pop_if(|tag| *tag == EntryTag::NONE).is_some() {}
        Some(Entries { previous_digest: Some(previous.digest), ..entries })
    }

    pub fn get_intent(&self, index: SubmissionIndex) -> Option<&Intent> {
        self.submissions.get(&index).map(|submission| &submission.intent)
    }

    pub fn find_request(&self, id: &SubmissionId) -> Option<&ClientRequest> {
        self.get_request(*self.by_id.get(id)?)
    }

    pub fn get_request(&self, index: SubmissionIndex) -> Option<&ClientRequest> {
        self.submissions.get(&index)?.client.as_ref()
    }

    /// Iterates over the client requests that are not withdrawn, oldest first.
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
        !self.changed.is_empty() || self.withdrawals.has_changes()
    }

    /// Writes the changes since the last call to `store`, without committing.
    pub fn save_changes(&mut self, store: &mut Store) {
        for index in std::mem::take(&mut self.changed) {
            match self.submissions.get(&index) {
                Some(submission) => store.put_row(&SUBMISSIONS, &index, submission),
                None => store.delete_row(&SUBMISSIONS, &index),
            }
        }
        self.withdrawals.save_changes(store);
        if self.saved_draw_ends != self.sent_draw_ends {
            self.saved_draw_ends = self.sent_draw_ends.clone();
            store.put_row(&SENT_DRAW_ENDS, &(), &self.sent_draw_ends);
        }
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{AccountId, Name};

    use super::*;

    /// Assigns a transfer after the others, or else `nonce`, and returns its record.
    fn push_transfer(outbox: &mut Outbox, nonce: Nonce, amount: Amount) -> EntryRecord {
        let operation = Operation::new_transfer(AccountId(1), amount);
        let request = Request::Transfer { payee: PublicKey([1; 32]), amount, reference: String::new() };
        let client = ClientRequest { id: format!("id-{nonce}").parse().unwrap(), request };
        let (tag, index) = (client.compute_tag(), outbox.push_submission(Some(client)));
        let first_nonce = outbox.by_nonce.keys().next().copied().unwrap_or(nonce);
        outbox.assign_nonce(index, ChainHead { nonce: first_nonce, digest: EntryDigest::INITIAL }, operation.clone());
        EntryRecord { account: AccountId(0), nonce, tag, operation, rejection: None }
    }

    #[test]
    fn request_is_unassigned_when_an_equal_operation_with_another_tag_consumes_its_nonce() {
        let mut outbox = Outbox::default();
        let first = push_transfer(&mut outbox, 4, 100);
        let second = push_transfer(&mut outbox, 5, 200);
        assert_eq!(outbox.complete_entry(&EntryRecord { tag: second.tag, ..first }), None);
        assert_eq!(outbox.iter_unassigned().next().unwrap().1.id.as_str(), "id-4");
        assert_eq!(outbox.complete_entry(&second).unwrap().id.as_str(), "id-5");
        assert_eq!(outbox.get_request_count(), 1);
    }

    #[test]
    fn entries_neither_execute_nor_keep_their_nonces_after_another_entry() {
        let mut outbox = Outbox::default();
        let [first, second] = [0, 1].map(|nonce| push_transfer(&mut outbox, nonce, 100));
        let entries = outbox.build_entries(None, 0, 100).unwrap();
        for (executed, is_expected) in [(first, true), (second, false)] {
            let digest = EntryDigest::INITIAL.append_entry(executed.tag, &executed.operation);
            let head = ChainHead { nonce: 1, digest };
            assert_eq!(entries.iter_executable(1, digest).count(), usize::from(is_expected));
            assert_eq!((outbox.leads_to_head(head), outbox.advance_to_head(head)), (is_expected, !is_expected));
            assert_eq!(outbox.iter_operations(1).count(), usize::from(is_expected));
        }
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
