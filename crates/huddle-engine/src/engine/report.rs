//! Syncs the store, and holds back from clients whatever is not synced or not current.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_ledger::Ledger;
use huddle_store::{Result as StoreResult, StoreError};
use huddle_types::{Account, AccountId, AccountStatus, Height, Instant, Roster};

use super::Engine;
use crate::{EntryView, Fault, LogHead, MemberState, MemberView, Notification, Result, SubmissionView};

/// How long other accounts' final entries wait for a sync that something else causes.
const SYNC_DELAY: Duration = Duration::from_millis(250);
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Beyond this many withheld notifications the oldest are dropped. The history still has their entries.
const MAX_WITHHELD_COUNT: usize = 8192;

/// The state that clients see.
pub(super) struct Report {
    pub head: LogHead,
    pub height: Height,
    pub roster: Roster,
    pub members: BTreeMap<AccountId, MemberView>,
    /// Whether the engine is replaying the journal after a restart.
    pub is_restarting: bool,
    changed_accounts: BTreeSet<AccountId>,
    withheld: VecDeque<Notification>,
    sync_at: Option<Instant>,
    retry_at: Option<Instant>,
}

impl Report {
    pub fn new(ledger: &Ledger) -> Self {
        Self {
            head: compute_head(ledger),
            height: ledger.height(),
            roster: ledger.roster().clone(),
            members: BTreeMap::new(),
            is_restarting: true,
            changed_accounts: BTreeSet::new(),
            withheld: VecDeque::new(),
            sync_at: None,
            retry_at: None,
        }
    }

    /// Makes the engine sync before it sends anything else.
    pub fn request_sync(&mut self, now: Instant) {
        self.sync_at = Some(now);
    }

    /// Makes the engine sync within [`SYNC_DELAY`].
    pub fn schedule_sync(&mut self, now: Instant) {
        self.sync_at.get_or_insert(now + SYNC_DELAY);
    }

    pub fn mark_changed(&mut self, now: Instant, accounts: Vec<AccountId>) {
        self.changed_accounts.extend(accounts);
        self.schedule_sync(now);
    }

    pub fn mark_all_changed(&mut self, ledger: &Ledger) {
        self.changed_accounts
            .extend(self.members.keys().copied().chain(ledger.iter_accounts().map(|account| account.id)));
    }

    pub fn add_entry(&mut self, now: Instant, entry: EntryView) {
        self.withhold_notification(now, Notification::OwnEntry(Box::new(entry)));
    }

    pub fn add_submission(&mut self, now: Instant, submission: SubmissionView) {
        self.withhold_notification(now, Notification::SubmissionResolved(Box::new(submission)));
    }

    fn withhold_notification(&mut self, now: Instant, notification: Notification) {
        if self.withheld.len() == MAX_WITHHELD_COUNT {
            self.withheld.pop_front();
        }
        self.withheld.push_back(notification);
        self.request_sync(now);
    }

    /// Takes over the state of `ledger`, which must be synced, and releases the notifications about it.
    fn publish_state(&mut self, ledger: &Ledger, notifications: &mut VecDeque<Notification>) {
        for id in std::mem::take(&mut self.changed_accounts) {
            match ledger.get_account(id) {
                Some(account) => self.members.insert(id, build_member_view(ledger, account)),
                None => self.members.remove(&id),
            };
        }
        self.height = ledger.height();
        notifications.append(&mut self.withheld);
        if self.head.length != ledger.log().length() {
            self.head = compute_head(ledger);
            notifications.push_back(Notification::LogAdvanced { length: self.head.length });
        }
        if self.roster.epoch != ledger.roster().epoch {
            self.roster = ledger.roster().clone();
            notifications.push_back(Notification::StatusChanged);
        }
    }
}

fn compute_head(ledger: &Ledger) -> LogHead {
    LogHead { length: ledger.log().length(), root: ledger.log().compute_root() }
}

fn build_member_view(ledger: &Ledger, account: &Account) -> MemberView {
    let state = match account.status {
        AccountStatus::Open if ledger.get_membership(account.id).voter.is_some() => MemberState::Voter,
        AccountStatus::Open => MemberState::Suspended,
        AccountStatus::Left => MemberState::Left,
        AccountStatus::Expelled(_) => MemberState::Expelled,
    };
    let (name, is_host) = (account.name.as_str().to_owned(), ledger.is_host(account.id));
    MemberView { id: account.id.0, key: account.key, name, state, is_host, balance: account.balance }
}

impl Engine {
    /// Ends a restart. Clients see the stored prefix, and nothing after it until the node is current.
    pub(super) fn report_stored_state(&mut self) {
        self.report.is_restarting = false;
        self.report.publish_state(&self.ledger, &mut VecDeque::new());
    }

    pub(super) fn sync_if_due(&mut self) -> StoreResult<()> {
        if self.check_timer(self.report.sync_at) { self.sync_store() } else { Ok(()) }
    }

    fn sync_store(&mut self) -> StoreResult<()> {
        self.outbox.save_changes(&mut self.store);
        if self.store.has_uncommitted_writes() {
            self.store.commit()?;
            self.increment_counter("syncs");
        }
        self.report.sync_at = None;
        if self.is_current() {
            self.report.publish_state(&self.ledger, &mut self.notifications);
        }
        Ok(())
    }

    /// Syncs before a client's call is acknowledged. On failure, `revert` takes back the call's effects.
    pub(super) fn sync_for_client(&mut self, revert: impl FnOnce(&mut Self)) -> Result<()> {
        self.sync_store().map_err(|error| {
            revert(self);
            self.handle_store_error(&error);
            self.update_phase();
            error.into()
        })
    }

    /// Stops the node. It continues by itself only after a full disk, which leaves the store intact.
    pub(super) fn handle_store_error(&mut self, error: &StoreError) {
        if self.fault.is_none() && *error == StoreError::DiskFull {
            self.report.retry_at = Some(self.now + FULL_DISK_RETRY_INTERVAL);
            self.set_deadline(self.report.retry_at);
        }
        self.recovery.is_ready = false;
        self.halt("storage_failed", error.to_string());
    }

    pub(super) fn retry_failed_sync(&mut self) {
        if !self.check_timer(self.report.retry_at) {
            return;
        }
        self.report.retry_at = self.sync_store().is_err().then(|| self.now + FULL_DISK_RETRY_INTERVAL);
        self.set_deadline(self.report.retry_at);
        if self.report.retry_at.is_none() {
            tracing::info!("the store is writable again");
            self.fault = None;
            self.start_recovery();
            self.update_phase();
        }
    }

    pub(super) fn halt(&mut self, code: &str, message: String) {
        if self.fault.is_none() {
            tracing::error!(code, message, "halting the group");
            self.fault = Some(Fault { code: code.to_owned(), message });
        }
    }
}
