//! Finds the entry with which a lost store executed a request, by the request's tag, and signs those that it could not.

use std::collections::BTreeSet;

use huddle_store::Result as StoreResult;
use huddle_types::{Condition, EntryRecord, EntryTag, LogRecord, Operation, Position, Rejection};

use super::{ChainHead, ClientRequest, Intent, Outbox, State, SubmissionIndex};
use crate::node_view::NodeView;
use crate::tables::UNCLAIMED_ENTRIES;

impl ClientRequest {
    /// Returns the entry that executed this request under a lost store.
    pub fn find_unclaimed_entry(&self, node: NodeView) -> StoreResult<Option<(Position, EntryRecord)>> {
        Ok(self.find_tagged_entry(node)?.filter(|(_, entry)| self.has_same_accounts(node, entry)))
    }

    /// Returns whether a lost store executed the id of this request with other accounts in an otherwise equal request.
    pub fn has_lost_id_conflict(&self, node: NodeView) -> StoreResult<bool> {
        Ok(self.find_tagged_entry(node)?.is_some_and(|(_, entry)| !self.has_same_accounts(node, &entry)))
    }

    pub fn has_same_accounts(&self, node: NodeView, entry: &EntryRecord) -> bool {
        // An archive's tags cover the accounts.
        node.is_archive() || self.has_accounts_of(&entry.operation, entry.account, node.ledger)
    }

    /// Returns the entry of a lost store that has the tag of this request.
    pub fn find_tagged_entry(&self, node: NodeView) -> StoreResult<Option<(Position, EntryRecord)>> {
        let tags = if node.is_archive() { self.compute_archive_tags().to_vec() } else { vec![self.compute_tag()] };
        let mut positions = tags.iter().filter_map(|tag| node.store.get_row(&UNCLAIMED_ENTRIES, &tag.0).transpose());
        let Some(position) = positions.next().transpose()? else { return Ok(None) };
        let record = node.store.get_record(position)?;
        let Some(entry) = record.as_ref().and_then(LogRecord::as_entry) else { return Ok(None) };
        let is_collision = node
            .restate_request(&entry.operation)?
            .is_some_and(|request| request.erase_accounts() != self.request.clone().into_plain_form().erase_accounts());
        Ok((!is_collision).then(|| (position, entry.clone())))
    }
}

impl Outbox {
    /// Lists the tags of the signed entries, and of the requests that are queued or withdrawn.
    pub fn list_tags(&self) -> BTreeSet<EntryTag> {
        let requests = self.iter_requests().map(ClientRequest::compute_tag);
        let withdrawals = self.withdrawals.iter_unresolved().map(|(tag, _)| tag);
        self.iter_assignments(0).map(|assignment| assignment.tag).chain(requests).chain(withdrawals).collect()
    }

    /// Iterates over the requests without an expiry that are refused only because a lost store may have withdrawn them.
    pub fn iter_restored_requests(&self) -> impl Iterator<Item = (SubmissionIndex, &ClientRequest)> {
        self.iter_unassigned().filter(|&(index, _)| {
            matches!(self.submissions[&index].state, State::Refused(Rejection::StoreRestored))
                && !self.has_expiry(index)
        })
    }

    /// Lets submission `index`, which is one of [`Self::iter_restored_requests`], get a nonce.
    pub fn requeue_request(&mut self, index: SubmissionIndex) {
        self.submissions.entry(index).and_modify(|submission| submission.state = State::Queued);
        self.changed.insert(index);
    }

    /// Signs an entry of a lost store again, after all assigned ones. It has no client here.
    pub fn push_lost_entry(
        &mut self,
        head: ChainHead,
        tag: EntryTag,
        operation: Operation,
        conditions: Vec<Condition>,
    ) {
        let index = self.push_with_intent(None, Intent::from_conditions(conditions));
        self.assign_entry(index, head, tag, operation);
    }

    /// Returns whether [`Self::push_lost_entry`] has signed the request of `client`, whose result that entry will be.
    pub fn has_lost_entry(&self, client: &ClientRequest) -> bool {
        let entries = self.by_nonce.values().map(|index| &self.submissions[index]).filter(|each| each.client.is_none());
        let mut assignments = entries.filter_map(|submission| submission.get_assignment());
        assignments.any(|each| {
            each.tag != EntryTag::NONE
                && !matches!(each.operation, Operation::Void { .. })
                && each.tag == client.compute_tag()
        })
    }
}
