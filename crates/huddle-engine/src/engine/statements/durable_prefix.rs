//! Exports the durable part of the log while a storage fault keeps the last own event from being synced.

use huddle_ledger::{Ledger, Tail};
use huddle_store::Result as StoreResult;
use huddle_types::EventId;

use crate::Result;
use crate::engine::Engine;
use crate::engine::start::load_ledger;

impl Engine {
    /// Runs `export`. If the last own event cannot be synced, `export` sees the ledger and the journal from before it.
    pub(super) fn export_durable_state<T>(&mut self, export: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let Some((ledger, tail)) = self.sync_own_event().err().and_then(|_| self.replay_durable_journal()) else {
            return export(self);
        };
        let latest_ledger = std::mem::replace(&mut self.ledger, ledger);
        self.certification.durable_tail = Some(tail);
        let result = export(self);
        (self.ledger, self.certification.durable_tail) = (latest_ledger, None);
        result
    }

    /// Returns the journal up to the unsynced own event, and its ledger. Returns `None` unless that holds every
    /// reported entry, or if the certified checkpoint may depend on that event.
    fn replay_durable_journal(&self) -> Option<(Ledger, Tail)> {
        let own_voter = self.local.last_event?.id.voter;
        let synced = self.commits.get_last_synced_event().map(|event| event.id).filter(|id| id.voter == own_voter);
        let is_exportable =
            |id: EventId| id.voter != own_voter || synced.is_some_and(|last| id.sequence <= last.sequence);
        let events = self.store.read_journal().ok()?.collect::<StoreResult<Vec<_>>>().ok()?;
        let tail = Tail::from_iter(events.into_iter().take_while(|event| is_exportable(event.id())));
        let mut ledger = load_ledger(&self.store, self.ledger.genesis().clone(), self.verifier.clone()).ok()?;
        let is_checkpoint_durable = ledger.height() <= self.report.height;
        ledger.execute_tail(&tail, &*self.verifier).ok()?;
        (is_checkpoint_durable && ledger.log().length() >= self.report.head.length).then_some((ledger, tail))
    }
}
