//! The state that clients see: a durable copy of the ledger from when the node was last current.

mod saved;

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::{Ledger, OpenRequest};
use huddle_types::{Account, AccountId, AccountStatus, Height, Nonce, Position, Roster};

use crate::commit_pipeline::DurableState;
use crate::{LogHead, MemberState, MemberView, Notification, StatementView};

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
}

/// The state that clients see.
pub(crate) struct Report {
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
    /// The [version](Self::get_version) of which the store holds a copy.
    saved_version: Option<(u64, bool)>,
    changed_accounts: BTreeSet<AccountId>,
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
            is_current: false,
            staged: Staged::default(),
        }
    }

    /// Returns the reported log length, and whether a statement is retained.
    fn get_version(&self) -> (u64, bool) {
        (self.head.length, matches!(self.retained_statement, Some(Some(_))))
    }

    /// Returns whether one of `accounts` is new to clients.
    pub fn mark_changed(&mut self, accounts: Vec<AccountId>) -> bool {
        let has_newcomer = accounts.iter().any(|account| !self.members.contains_key(account));
        self.changed_accounts.extend(accounts);
        has_newcomer
    }

    pub fn mark_all_changed(&mut self, ledger: &Ledger) {
        self.changed_accounts
            .extend(self.members.keys().copied().chain(ledger.iter_accounts().map(|account| account.id)));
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
    }

    /// Takes over the staged state, and returns the notifications about it. Returns `None` if no state is staged.
    pub fn publish_state(&mut self, _: &DurableState) -> Option<Vec<Notification>> {
        let (head, height) = self.staged.position?;
        let staged = std::mem::take(&mut self.staged);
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
        let mut notifications = Vec::new();
        if std::mem::replace(&mut self.head, head) != head {
            notifications.push(Notification::LogAdvanced { length: head.length });
        }
        if let Some(roster) = staged.roster {
            self.roster = roster;
            notifications.push(Notification::StatusChanged);
        }
        Some(notifications)
    }
}

fn compute_head(ledger: &Ledger) -> LogHead {
    LogHead { length: ledger.log().length(), root: ledger.log().compute_root() }
}

pub(crate) fn build_member_view(ledger: &Ledger, account: &Account) -> MemberView {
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
