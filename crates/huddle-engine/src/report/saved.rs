//! Keeps the reported state across a restart, while the store holds entries that clients must not see yet.

use std::collections::BTreeMap;

use huddle_ledger::{Ledger, OpenRequest};
use huddle_store::{Result as StoreResult, Store, StoreError, Table};
use huddle_types::{AccountId, Height, Nonce, Position, Roster};
use serde::{Deserialize, Serialize};

use super::Report;
use crate::{LogHead, MemberView, StatementView};

/// A [`SavedReport`] as JSON, which tolerates new fields of the views.
const SAVED_REPORT: Table<(), String> = Table::new("engine.saved_report");

/// The published fields of [`Report`].
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedReport {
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

    pub fn get_log_length(&self) -> u64 {
        self.head.length
    }

    /// Rolls `report` back from the whole of `ledger` to the prefix that clients saw before the restart.
    pub fn overwrite_report(self, report: &mut Report, ledger: &Ledger) {
        (report.head, report.height, report.roster) = (self.head, self.height, self.roster);
        report.members = self.members.into_iter().map(|member| (AccountId(member.id), member)).collect();
        (report.account_count, report.own_nonce, report.requests) = (self.account_count, self.own_nonce, self.requests);
        report.retained_statement = self.statement.map(Some);
        report.mark_all_changed(ledger);
    }
}

impl Report {
    /// Adds the reported state to the next commit of `store` if that commit stores entries of `ledger` without reporting
    /// them, and otherwise removes it.
    pub fn save_state(&mut self, store: &mut Store, ledger: &Ledger, is_caught_up: bool) {
        let is_withholding = !is_caught_up && self.head.length < ledger.log().length();
        let version = is_withholding.then(|| self.get_version());
        if std::mem::replace(&mut self.saved_version, version) == version {
            return;
        }
        if !is_withholding {
            return store.delete_row(&SAVED_REPORT, &());
        }
        let mut saved = SavedReport::from_report(self);
        // A stall's file is always built from the ledger.
        if ledger.genesis().get_takings_account().is_some() {
            saved.statement.iter_mut().for_each(|statement| statement.file.clear());
        }
        store.put_row(&SAVED_REPORT, &(), &serde_json::to_string(&saved).expect("its map keys are integers"));
    }

    /// Returns the state that [`Self::save_state`] left in `store`.
    pub fn load_state(&mut self, store: &Store) -> StoreResult<Option<SavedReport>> {
        let Some(json) = store.get_row(&SAVED_REPORT, &())? else { return Ok(None) };
        let saved: SavedReport = serde_json::from_str(&json).map_err(|error| StoreError::Corrupt(error.to_string()))?;
        self.saved_version = Some((saved.head.length, saved.statement.is_some()));
        Ok(Some(saved))
    }
}
