//! Tells a client whether its key has used an id.

use huddle_engine::{Engine, Error as EngineError, PageQuery, Phase, Request, SubmissionId};

use super::Group;
use crate::error::Result;

impl Group {
    /// Like [`Self::has_submission`], but never returns false while another store of this key may have executed `request`
    /// under `id`. It fails with `not_caught_up` until the node is current and has the account's missed entries, and with `log_unavailable`
    /// if another device may have made purchases without an account, which no stall lists.
    pub fn look_up_submission(&self, id: SubmissionId, request: Request) -> Result<bool> {
        // This precedes the search, because the missed entries may arrive between the two.
        let completeness = self.check_own_entries_complete();
        if self.has_submission(id, request)? {
            return Ok(true);
        }
        // A node that has left keeps its radio off, so without a wake no retry would succeed.
        // Another wake would restart the running one.
        let is_offline = |engine: &Engine, _| Ok(engine.get_phase() == Phase::Left && !engine.is_radio_on());
        if completeness.is_err() && !self.has_only_visit() && self.read(is_offline)? {
            self.update(Engine::wake)?;
        }
        completeness.map(|()| false)
    }

    fn check_own_entries_complete(&self) -> Result<()> {
        let is_key_imported = self.0.context.store.lock_tables().is_key_imported();
        // The rollback counter does not reveal every backup of a member without a vote. An archive never becomes current.
        let may_lack_entries = |engine: &Engine, now| {
            let is_behind = !engine.get_status(now).is_current && engine.get_phase() != Phase::Archived;
            Ok(is_behind || engine.may_hide_submitted_entries(is_key_imported))
        };
        if !self.has_only_visit() && self.read(may_lack_entries)? {
            return Err(EngineError::NotCaughtUp.into());
        }
        let query = PageQuery { cursor: 0, limit: 1, is_descending: false };
        self.has_visit().then(|| self.read_visit(|visit| visit.read_whole_history(query))).transpose().map(drop)
    }
}
