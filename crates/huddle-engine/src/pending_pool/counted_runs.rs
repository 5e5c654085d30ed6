//! Stores the signed runs of the unordered events that a client's view has counted, until those events are ordered or dropped.
//!
//! Invariant: such a run enters the pool only once an event of its account is dropped. Until then consensus orders it, so
//! nobody submits it again, and no leave or dissolution waits for it.

use std::collections::{BTreeMap, BTreeSet};

use huddle_consensus::Consensus;
use huddle_ledger::{Ledger, affects_debts};
use huddle_store::{Direction, Result as StoreResult, Store, Table};
use huddle_types::{AccountId, EventId, Item, Nonce, SignedEntries};

use super::exchange::can_hold_entries;
use super::{PendingPool, RunKey, encode_key};
use crate::carry::is_event_live;
use crate::context::Context;

/// By account id and end nonce, both big-endian.
const COUNTED_RUNS: Table<[u8; 12], (AccountId, EventId, SignedEntries)> = Table::new("engine.counted_runs");

#[derive(Default)]
pub(super) struct CountedRuns {
    /// Authentic runs, each with an event that holds it.
    runs: BTreeMap<RunKey, (EventId, SignedEntries)>,
    /// The keys of `runs` whose stored value is out of date.
    changed: BTreeSet<RunKey>,
}

impl CountedRuns {
    pub fn load(store: &Store) -> StoreResult<Self> {
        let rows = store.read_rows(&COUNTED_RUNS, .., Direction::Ascending, usize::MAX)?.into_iter();
        let runs = rows.map(|(_, (account, event, run))| ((account, run.entries.get_nonces().end), (event, run)));
        Ok(Self { runs: runs.collect(), ..Self::default() })
    }

    pub fn is_idle(&self) -> bool {
        self.runs.is_empty() && self.changed.is_empty()
    }

    /// Removes the runs that `ledger` has passed. Removes and returns, by nonce, the other runs of each account that has one in
    /// an event which is no longer live.
    fn take_dropped_runs(&mut self, ledger: &Ledger) -> Vec<SignedEntries> {
        let is_passed = |&(id, end): &RunKey| {
            ledger.is_dissolved() || ledger.get_account(id).is_none_or(|account| account.next_nonce >= end)
        };
        self.changed.extend(self.runs.extract_if(.., |key, _| is_passed(key)).map(|(key, _)| key));
        let dropped = self.runs.iter().filter(|(_, (event, _))| !is_event_live(ledger, *event));
        let accounts = BTreeSet::from_iter(dropped.map(|((account, _), _)| *account));
        let (keys, runs): (Vec<_>, Vec<_>) = self
            .runs
            .extract_if(.., |(account, _), _| accounts.contains(account))
            .map(|(key, (_, run))| (key, run))
            .unzip();
        self.changed.extend(keys);
        runs
    }

    /// Writes the changes since the last call to `store`, without committing. Returns whether there were any.
    pub fn save_changes(&mut self, store: &mut Store) -> bool {
        for &key in &self.changed {
            match self.runs.get(&key) {
                Some((event, run)) => store.put_row(&COUNTED_RUNS, &encode_key(key), &(key.0, *event, run.clone())),
                None => store.delete_row(&COUNTED_RUNS, &encode_key(key)),
            }
        }
        !std::mem::take(&mut self.changed).is_empty()
    }
}

impl PendingPool {
    /// Stores the other members' signed runs in the unordered events, up to each account's last that affects debts.
    pub fn keep_unordered_runs(&mut self, context: &mut Context, consensus: &Consensus) {
        let node = context.node();
        if !can_hold_entries(node) || !node.has_open_account() {
            return;
        }
        let mut runs_by_account = BTreeMap::<AccountId, Vec<(EventId, &SignedEntries)>>::new();
        for event in consensus.iter_complete_events().filter(|event| is_event_live(node.ledger, event.id())) {
            for item in &event.body().payload.items {
                if let Item::Carried(run) = item
                    && let Some(account) = node.ledger.find_account_id(&run.key).filter(|_| run.key != node.key)
                {
                    runs_by_account.entry(account).or_default().push((event.id(), run));
                }
            }
        }
        for (account, mut runs) in runs_by_account {
            runs.sort_by_key(|(_, run)| run.entries.first_nonce);
            while runs.pop_if(|(_, run)| !run.entries.operations.iter().any(affects_debts)).is_some() {}
            for (event, run) in runs {
                let key = (account, run.entries.get_nonces().end);
                if !self.counted_runs.runs.contains_key(&key) && run.verify(node.ledger.group(), context.verifier) {
                    self.counted_runs.runs.insert(key, (event, run.clone()));
                    self.counted_runs.changed.insert(key);
                }
            }
        }
        self.save_entries(context);
    }

    /// Moves the counted runs whose events are dropped into the pool. The limits of those events bound their number.
    pub(super) fn recover_dropped_runs(&mut self, ledger: &Ledger) {
        for run in self.counted_runs.take_dropped_runs(ledger) {
            self.insert_run(ledger, run, Nonce::from(u32::MAX), |_| true);
        }
    }
}
