//! Keeps the reported state across a restart, while the store holds entries that clients must not see yet.

use std::collections::BTreeMap;

use huddle_ledger::OpenRequest;
use huddle_store::{Direction, Result as StoreResult, StoreError, Table};
use huddle_types::{AccountId, Height, Nonce, Position, Roster};
use serde::{Deserialize, Serialize};

use super::{Engine, Report};
use crate::{LogHead, MemberView, Result, StatementView};

/// A [`SavedReport`] as JSON, which tolerates new fields of the views.
const SAVED_REPORT: Table<(), String> = Table::new("engine.saved_report");

/// The published fields of [`Report`].
#[derive(Serialize, Deserialize)]
struct SavedReport {
    head: LogHead,
    height: Height,
    roster: Roster,
    members: Vec<MemberView>,
    account_count: u32,
    own_nonce: Nonce,
    requests: BTreeMap<Position, OpenRequest>,
    /// If the node had none, it builds one from its store, since a group without a quorum must be able to settle.
    statement: Option<StatementView>,
}

impl SavedReport {
    fn from_report(report: &Report) -> Self {
        Self {
            head: report.head,
            height: report.height,
            roster: report.roster.clone(),
            members: report.members.values().cloned().collect(),
            account_count: report.account_count,
            own_nonce: report.own_nonce,
            requests: report.requests.clone(),
            statement: report.retained_statement.clone().flatten(),
        }
    }

    fn overwrite_report(self, report: &mut Report) {
        (report.head, report.height, report.roster) = (self.head, self.height, self.roster);
        report.members = self.members.into_iter().map(|member| (AccountId(member.id), member)).collect();
        (report.account_count, report.own_nonce, report.requests) = (self.account_count, self.own_nonce, self.requests);
        report.retained_statement = self.statement.map(Some);
    }
}

impl Engine {
    /// Adds the reported state to the next commit if that commit stores entries without reporting them, and otherwise
    /// removes it.
    pub(in crate::engine) fn save_report(&mut self) {
        let is_withholding = !self.is_caught_up() && self.report.head.length < self.ledger.log().length();
        let version = is_withholding.then(|| self.report.get_version());
        if std::mem::replace(&mut self.report.saved_version, version) == version {
            return;
        }
        if !is_withholding {
            return self.store.delete_row(&SAVED_REPORT, &());
        }
        let mut saved = SavedReport::from_report(&self.report);
        // A stall's file is always built from the ledger.
        if self.ledger.genesis().get_takings_account().is_some() {
            saved.statement.iter_mut().for_each(|statement| statement.file.clear());
        }
        self.store.put_row(&SAVED_REPORT, &(), &serde_json::to_string(&saved).expect("its map keys are integers"));
    }

    /// Rolls the reported state back from the whole store to the prefix that clients saw before the restart.
    pub(in crate::engine) fn load_report(&mut self) -> Result<()> {
        let Some(json) = self.store.get_row(&SAVED_REPORT, &())? else { return Ok(()) };
        let saved: SavedReport = serde_json::from_str(&json).map_err(|error| StoreError::Corrupt(error.to_string()))?;
        self.report.saved_version = Some((saved.head.length, saved.statement.is_some()));
        // Such a node needs no proof of being current, and may not turn its radio on.
        if self.ledger.is_dissolved() || self.is_account_closed() && self.creator.voter.is_none() {
            return Ok(());
        }
        for id in self.read_submission_ids(saved.head.length)? {
            let submission = self.get_submission(&id.try_into()?)?;
            self.report.add_submission(self.now, submission);
        }
        saved.overwrite_report(&mut self.report);
        self.report.mark_all_changed(&self.ledger);
        Ok(())
    }

    /// Returns the ids of the submissions whose results are at position `start` or later.
    fn read_submission_ids(&self, start: Position) -> StoreResult<Vec<String>> {
        let records =
            self.store.read_own_records(start..self.ledger.log().length(), Direction::Ascending, usize::MAX)?;
        let positions = Vec::from_iter(records.into_iter().map(|(position, _)| position));
        Ok(self.store.read_labels(&positions)?.into_values().collect())
    }
}
