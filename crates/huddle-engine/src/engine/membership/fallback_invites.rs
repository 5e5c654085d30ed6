//! Keeps the invites that a client passes while a join is pending. That join may be signed and still execute, so one of
//! them replaces its admission only once the group has refused it.

use huddle_store::Table;
use huddle_types::Admission;

use crate::Result;
use crate::engine::Engine;

const FALLBACK_INVITES: Table<(), Vec<Admission>> = Table::new("engine.fallback_invites");

impl Engine {
    /// Stores `admission` durably if a join with another one is pending.
    pub(super) fn save_fallback_invite(&mut self, admission: Admission) -> Result<()> {
        if self.fault.is_some() || self.local.join.as_ref().is_none_or(|join| join.admission == admission) {
            return Ok(());
        }
        let mut admissions = self.store.get_row(&FALLBACK_INVITES, &())?.unwrap_or_default();
        if !admissions.contains(&admission) {
            admissions.push(admission);
            self.store.put_row(&FALLBACK_INVITES, &(), &admissions);
        }
        self.sync_for_client(|_| ())
    }

    pub(super) fn delete_fallback_invites(&mut self) {
        self.store.delete_row(&FALLBACK_INVITES, &());
    }

    /// Gives the refused join the first stored admission that the ledger accepts, and returns whether there is one.
    pub(super) fn use_fallback_invite(&mut self) -> bool {
        let admissions = self.store.get_row(&FALLBACK_INVITES, &()).ok().flatten().unwrap_or_default();
        self.replace_join_admission(admissions)
    }
}
