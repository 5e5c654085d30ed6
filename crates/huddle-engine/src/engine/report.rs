//! Holds back from clients whatever is not synced or not current.

mod saved;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use huddle_ledger::{Ledger, OpenRequest};
use huddle_types::{Account, AccountId, AccountStatus, Height, Instant, Nonce, Position, Roster};

use super::Engine;
use crate::{EntryView, Fault, LogHead, MemberState, MemberView, Notification, StatementView, SubmissionView};

/// How long other accounts' final entries wait for a sync that something else causes.
pub(super) const SYNC_DELAY: Duration = Duration::from_millis(250);
/// Beyond this many withheld notifications the oldest are dropped. The history still has their entries.
const MAX_WITHHELD_COUNT: usize = 8192;

/// The changes that clients see once the running commit has finished.
#[derive(Default)]
struct Staged {
    /// Present if the node had caught up when a commit started.
    position: Option<(LogHead, Height)>,
    roster: Option<Roster>,
    account_count: u32,
    members: BTreeMap<AccountId, Option<MemberView>>,
    own_nonce: Option<Nonce>,
    requests: BTreeMap<Position, OpenRequest>,
    notifications: VecDeque<Notification>,
}

/// The state that clients see.
pub(super) struct Report {
    pub head: LogHead,
    pub height: Height,
    pub roster: Roster,
    pub members: BTreeMap<AccountId, MemberView>,
    /// Includes the archived accounts, which `members` omits.
    pub account_count: u32,
    /// The first nonce of this node's account whose entry the balance in `members` lacks.
    pub own_nonce: Nonce,
    pub requests: BTreeMap<Position, OpenRequest>,
    /// From a returning node's first input until it is current: the statement that it had, if any.
    pub retained_statement: Option<Option<StatementView>>,
    /// Whether the engine is replaying the journal after a restart.
    pub is_restarting: bool,
    /// Whether the state above dates from after the node last caught up.
    pub is_current: bool,
    pub sync_at: Option<Instant>,
    /// Whether nothing may be sent before that sync.
    pub is_sync_urgent: bool,
    /// The [version](Self::get_version) of which the store holds a copy.
    saved_version: Option<(u64, bool)>,
    changed_accounts: BTreeSet<AccountId>,
    withheld: VecDeque<Notification>,
    staged: Staged,
}

impl Report {
    pub fn new(ledger: &Ledger) -> Self {
        Self {
            head: compute_head(ledger),
            height: ledger.height(),
            roster: ledger.roster().clone(),
            members: BTreeMap::new(),
            account_count: 0,
            own_nonce: 0,
            requests: BTreeMap::new(),
            retained_statement: None,
            is_restarting: true,
            saved_version: None,
            changed_accounts: BTreeSet::new(),
            withheld: VecDeque::new(),
            sync_at: None,
            is_sync_urgent: false,
            is_current: false,
            staged: Staged::default(),
        }
    }

    /// Returns the reported log length, and whether a statement is retained.
    fn get_version(&self) -> (u64, bool) {
        (self.head.length, matches!(self.retained_statement, Some(Some(_))))
    }

    /// Makes the engine sync before it sends anything else.
    pub fn request_sync(&mut self, now: Instant) {
        self.request_shared_sync(now);
        self.is_sync_urgent = true;
    }

    /// Makes the engine sync now, or with its next event if that is imminent.
    pub fn request_shared_sync(&mut self, now: Instant) {
        self.sync_at = Some(self.sync_at.map_or(now, |time| time.min(now)));
    }

    /// Makes the engine sync within [`SYNC_DELAY`].
    pub fn schedule_sync(&mut self, now: Instant) {
        self.sync_at.get_or_insert(now + SYNC_DELAY);
    }

    pub fn mark_changed(&mut self, now: Instant, accounts: Vec<AccountId>) {
        // The newcomer reports its join now, and a client may then select it, or a namesake, by name.
        if accounts.iter().any(|account| !self.members.contains_key(account)) {
            self.request_shared_sync(now);
        }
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
        self.request_shared_sync(now);
    }

    /// Iterates over the submissions that have left the outbox, and whose results clients do not see yet.
    pub fn iter_withheld_submissions(&self) -> impl Iterator<Item = &SubmissionView> {
        self.staged.notifications.iter().chain(&self.withheld).filter_map(|notification| match notification {
            Notification::SubmissionResolved(submission) => Some(&**submission),
            _ => None,
        })
    }

    /// Stops calling the state current, until one that is staged after this call is published.
    pub fn mark_outdated(&mut self) {
        (self.is_current, self.staged.position) = (false, None);
    }

    /// Copies the state of `ledger`, which the commit that is starting makes durable.
    pub fn stage_state(&mut self, ledger: &Ledger, own_account: Option<AccountId>) {
        self.staged.own_nonce = own_account.and_then(|id| ledger.get_account(id)).map(|account| account.next_nonce);
        self.staged.requests = ledger.iter_open_requests().map(|(position, open)| (position, open.clone())).collect();
        for id in std::mem::take(&mut self.changed_accounts) {
            self.staged.members.insert(id, ledger.get_account(id).map(|account| build_member_view(ledger, account)));
        }
        let head = if self.head.length == ledger.log().length() { self.head } else { compute_head(ledger) };
        self.staged.position = Some((head, ledger.height()));
        self.staged.roster = (self.roster.epoch != ledger.roster().epoch).then(|| ledger.roster().clone());
        self.staged.account_count = ledger.get_account_count();
        self.staged.notifications.append(&mut self.withheld);
    }

    /// Takes over the staged state, which must be durable, and releases the notifications about it.
    pub fn publish_state(&mut self, notifications: &mut VecDeque<Notification>) {
        let Some((head, height)) = self.staged.position else { return };
        let mut staged = std::mem::take(&mut self.staged);
        for (id, member) in staged.members {
            match member {
                Some(member) => self.members.insert(id, member),
                None => self.members.remove(&id),
            };
        }
        (self.height, self.is_current) = (height, true);
        self.own_nonce = staged.own_nonce.unwrap_or(self.own_nonce);
        (self.requests, self.retained_statement) = (staged.requests, None);
        self.account_count = staged.account_count;
        notifications.append(&mut staged.notifications);
        if std::mem::replace(&mut self.head, head) != head {
            notifications.push_back(Notification::LogAdvanced { length: head.length });
        }
        if let Some(roster) = staged.roster {
            self.roster = roster;
            notifications.push_back(Notification::StatusChanged);
        }
    }
}

fn compute_head(ledger: &Ledger) -> LogHead {
    LogHead { length: ledger.log().length(), root: ledger.log().compute_root() }
}

pub(super) fn build_member_view(ledger: &Ledger, account: &Account) -> MemberView {
    let state = match account.status {
        AccountStatus::Open if ledger.get_membership(account.id).voter.is_some() => MemberState::Voter,
        AccountStatus::Open if account.extension.is_customer && !ledger.is_host(account.id) => MemberState::Customer,
        AccountStatus::Open => MemberState::Suspended,
        AccountStatus::Left => MemberState::Left,
        AccountStatus::Expelled(_) => MemberState::Expelled,
    };
    let (name, is_host) = (account.name.as_str().to_owned(), ledger.is_host(account.id));
    let has_dissolve_vote = ledger.has_dissolve_vote(account.id);
    let is_asleep = state == MemberState::Voter && ledger.has_sleep_notice(account.id);
    MemberView {
        id: account.id.0,
        key: account.key,
        name,
        state,
        is_host,
        has_dissolve_vote,
        is_asleep,
        balance: account.balance,
    }
}

impl Engine {
    /// Ends a restart. Clients see the stored prefix, and nothing after it until the node has caught up.
    pub(super) fn report_stored_state(&mut self) {
        self.report.is_restarting = false;
        self.report.stage_state(&self.ledger, self.order.own_account);
        self.report.publish_state(&mut VecDeque::new());
        self.commits.last_synced_event = self.local.last_event;
    }

    pub(super) fn halt(&mut self, code: &str, message: String) {
        if self.fault.is_none() {
            tracing::error!(code, message, "halting the group");
            self.fault = Some(Fault { code: code.to_owned(), message });
        }
    }
}
