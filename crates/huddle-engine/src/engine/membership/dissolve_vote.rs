//! Keeps a vote to dissolve through a suspension in a group before version 4, whose ledger rejects or discards it.

use huddle_store::{Result as StoreResult, Table};
use huddle_types::{AccountId, EntryRecord, LogRecord, Operation, RecordBody, Rejection};

use crate::engine::Engine;

/// Has a row from this account's applied `Dissolve` until the account leaves or is archived.
const DISSOLVE_VOTE: Table<(), bool> = Table::new("engine.dissolve_vote");

impl Engine {
    /// Returns whether this account's `Dissolve` is a vote that the ledger accepts and keeps only in the roster.
    fn has_roster_bound_vote(&self) -> bool {
        !self.ledger.genesis().is_v4()
            && !self.local.is_leaving
            && !self.is_customer()
            && self.order.own_account.is_none_or(|account| !self.ledger.is_host(account))
    }

    /// Returns whether a `Dissolve` would be rejected until this account is in the roster.
    pub(in crate::engine) fn must_postpone_vote(&self) -> bool {
        self.has_roster_bound_vote() && self.ledger.roster().find_voter_by_key(&self.key).is_none()
    }

    /// Returns whether the own `entry` is a vote that was rejected only because a suspension preceded it.
    pub(in crate::engine) fn is_suspended_vote(&self, entry: &EntryRecord) -> bool {
        entry.operation == Operation::Dissolve
            && entry.rejection == Some(Rejection::NotHost)
            && self.has_roster_bound_vote()
    }

    /// Updates [`DISSOLVE_VOTE`] from a final `record` that involves this account.
    pub(in crate::engine) fn track_dissolve_vote(&mut self, record: &LogRecord) {
        let is_own = |account: AccountId| Some(account) == self.order.own_account && !self.ledger.genesis().is_v4();
        match &record.body {
            RecordBody::Entry(EntryRecord { account, operation: Operation::Dissolve, rejection: None, .. })
                if is_own(*account) =>
            {
                self.store.put_row(&DISSOLVE_VOTE, &(), &true)
            }
            RecordBody::Left { account, .. } if is_own(*account) => self.store.delete_row(&DISSOLVE_VOTE, &()),
            RecordBody::Archived(archived) if is_own(archived.account.id) => self.store.delete_row(&DISSOLVE_VOTE, &()),
            _ => {}
        }
    }

    /// Queues another `Dissolve` if this voter's vote was discarded. A host's would end the group alone.
    pub(in crate::engine) fn repeat_dissolve_vote(&mut self) -> StoreResult<()> {
        let is_settled = self.recovery.is_fresh && self.local.missed_ranges.is_empty() && self.creator.voter.is_some();
        let Some(account) = self.get_own_account().filter(|account| account.is_open()) else { return Ok(()) };
        if is_settled
            && self.has_roster_bound_vote()
            && !self.ledger.has_dissolve_vote(account.id)
            && self.store.get_row(&DISSOLVE_VOTE, &())?.is_some()
            && !self.outbox.iter_operations(self.get_final_nonce()).any(|pending| *pending == Operation::Dissolve)
        {
            self.queue_operation(Operation::Dissolve);
        }
        Ok(())
    }
}
