//! Derives the next roster from the order: who asked to be added or removed, and who is silent.

mod stall;

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{
    AccountId, AccountStatus, Frontier, Height, MAX_VOTERS, RemovalReason, RosterChange, Voter, VoterId, get_quorum,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::stall::StallPlanner;
use crate::Ledger;

/// A voter that no majority reports is suspended once both spans have passed. The time dominates on a fast channel, the
/// blocks on a slow one.
const SUSPENSION: Silence = Silence { block_count: 8, duration_ms: 4000 };
/// The same for a voter that has no ordered event yet, and may still be applying the blocks that admitted it.
const NEWCOMER_SUSPENSION: Silence = Silence { block_count: 20, duration_ms: 10_000 };
/// The same for the few voters that stay in the roster while the group defers suspensions.
const DEFERRED_SUSPENSION: Silence = Silence { block_count: 128, duration_ms: 64_000 };
/// From here on a voter no longer counts as live when additions are sized.
const UNRESPONSIVE: Silence = Silence { block_count: 3, duration_ms: 1500 };
/// A smaller roster cannot grow without depending on a newcomer. It then adds many waiting accounts in one change, which
/// needs only two-thirds of them, once no further account has asked for this long.
const MIN_INDEPENDENT_VOTER_COUNT: usize = 3;
/// More voters that start at once take several seconds to settle into turns.
const MAX_FOUNDING_VOTER_COUNT: usize = 32;
const ARRIVAL_TIMEOUT: Silence = Silence { block_count: 4, duration_ms: 500 };
/// The block of a notice and the next one can order events that are older than the notice, however long ago their
/// creator departed: an idle group leaves its last events unordered.
const STALE_BLOCK_COUNT: Height = 2;
/// Each `Resume` costs the group an epoch, so an account gets one per interval of block time after an initial burst.
const RESUME_INTERVAL_MS: u64 = 10_000;
const RESUME_BURST_COUNT: u64 = 8;

/// How long a voter's frontier has not moved.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Silence {
    block_count: u32,
    duration_ms: u64,
}

impl Silence {
    fn add_block(self, step_ms: u64) -> Self {
        Self { block_count: self.block_count.saturating_add(1), duration_ms: self.duration_ms.saturating_add(step_ms) }
    }

    fn has_reached(self, threshold: Self) -> bool {
        self.block_count >= threshold.block_count && self.duration_ms >= threshold.duration_ms
    }
}

/// The state from which the next roster change is planned.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RosterPlanner {
    pub next_voter_id: VoterId,
    /// The open accounts with an applied `Resume` that no checkpoint has taken yet, oldest first.
    pub waiting: Vec<AccountId>,
    /// The accounts in the current or the pending roster with an applied `Suspend`.
    pub suspending: BTreeSet<AccountId>,
    /// The voters whose frontier did not move in the last block.
    silences: BTreeMap<VoterId, Silence>,
    /// A leaky bucket for each account with a recent `Resume`: the block time until it is empty.
    resume_buckets_ms: BTreeMap<AccountId, u64>,
}

impl RosterPlanner {
    pub fn is_resume_allowed(&self, account: AccountId) -> bool {
        let max_level_ms = (RESUME_BURST_COUNT - 1) * RESUME_INTERVAL_MS;
        self.resume_buckets_ms.get(&account).is_none_or(|&level_ms| level_ms <= max_level_ms)
    }

    pub fn drain_resume_buckets(&mut self, elapsed_ms: u64) {
        self.resume_buckets_ms.retain(|_, level_ms| {
            *level_ms = level_ms.saturating_sub(elapsed_ms);
            *level_ms > 0
        });
    }

    fn request_addition(&mut self, account: AccountId) {
        *self.resume_buckets_ms.entry(account).or_default() += RESUME_INTERVAL_MS;
        self.suspending.remove(&account);
        if !self.waiting.contains(&account) {
            self.waiting.push(account);
        }
    }

    pub fn cancel_addition(&mut self, account: AccountId) {
        self.waiting.retain(|&waiting| waiting != account);
    }

    fn get_silence(&self, voter: VoterId) -> Silence {
        self.silences.get(&voter).copied().unwrap_or_default()
    }
}

/// Returns the size to which additions may bring a roster of `base_size`: the largest in which its live voters are a
/// quorum. Only voters with an ordered event are live, or two batches of joiners who vanish would exceed a third.
fn get_max_roster_size(live_count: usize, base_size: usize) -> usize {
    // With 0 to 2 voters no larger roster qualifies, so they grow by one, provided that all are live.
    let is_allowed = |size| get_quorum(size) <= live_count || (live_count == base_size && size == base_size + 1);
    (0..=MAX_VOTERS).rev().find(|&size| is_allowed(size)).unwrap_or(0)
}

/// An empty roster needs no voter.
fn is_quorum(heard_count: usize, roster_size: usize) -> bool {
    heard_count >= get_quorum(roster_size).min(roster_size)
}

impl Ledger {
    /// Accounts for a block that lasted `step_ms` and moved the frontier from `self.state.ordering` to `frontier`.
    pub(crate) fn update_silences(&mut self, frontier: &Frontier, step_ms: u64) {
        let get_sequence = |frontier: &Frontier, id| frontier.get(&id).copied().unwrap_or(0);
        let (reports, voter_count) = (std::mem::take(&mut self.silence_reports), self.roster.voters.len());
        let planner = &self.state.planner;
        let reported = if self.state.is_deferring_suspensions { DEFERRED_SUSPENSION } else { SUSPENSION };
        let silences = (self.roster.voters.iter().map(|voter| voter.id))
            .filter(|&id| get_sequence(frontier, id) <= get_sequence(&self.state.ordering.frontier, id))
            .map(|id| {
                let is_reported = 2 * reports.range((id, VoterId(0))..=(id, VoterId(u32::MAX))).count() > voter_count;
                let minimum = if is_reported { reported } else { Silence::default() };
                let Silence { block_count, duration_ms } = planner.get_silence(id).add_block(step_ms);
                let block_count = block_count.max(minimum.block_count);
                (id, Silence { block_count, duration_ms: duration_ms.max(minimum.duration_ms) })
            })
            .collect();
        self.state.planner.silences = silences;
        let arrivals = self.state.extension.arrival_silence.map(|silence| silence.add_block(step_ms));
        self.state.extension.arrival_silence = arrivals.filter(|silence| !silence.has_reached(ARRIVAL_TIMEOUT));
    }

    /// Queues `account` for a new voter id.
    pub(crate) fn resume_account(&mut self, account: AccountId, salt: [u8; 8]) {
        if self.genesis.is_v5() {
            self.state.v5_extension.voter_tags.insert(account, VoterId::read_tag(salt));
        }
        if self.is_founding() && !self.is_voter(account) && !self.state.planner.waiting.contains(&account) {
            self.state.extension.arrival_silence = Some(Silence::default());
        }
        if self.genesis.is_v4() && !self.is_voter(account) && !self.has_waiting_additions() {
            self.state.v4_extension.addition_height = self.state.height + 1;
        }
        self.state.stall_planner.expired_requests.clear();
        self.state.planner.request_addition(account);
    }

    fn has_waiting_additions(&self) -> bool {
        self.state.planner.waiting.iter().any(|&account| !self.is_voter(account))
    }

    fn is_founding(&self) -> bool {
        self.genesis.is_v3() && self.roster.voters.len() < MIN_INDEPENDENT_VOTER_COUNT
    }

    pub(crate) fn record_silence_report(&mut self, reporter: VoterId, voters: &[VoterId]) {
        for &voter in voters {
            if self.accepts_silence_report(voter) {
                self.silence_reports.insert((voter, reporter));
            }
        }
    }

    /// Returns whether a report of the silence of voter `id` can lead to its suspension. A voter with no ordered event
    /// may still be applying the blocks that admitted it, and cannot be reported.
    pub fn accepts_silence_report(&self, id: VoterId) -> bool {
        self.can_suspend()
            && self.roster.find_voter(id).is_some_and(|voter| !self.is_newcomer(voter) && !self.is_suspendable(voter))
    }

    /// Returns how many silent voters stay in the roster unless a majority reports them: while the group defers suspensions,
    /// half as many as the quorum of the remaining voters can spare, and otherwise none.
    pub fn get_silence_tolerance(&self) -> usize {
        if !self.state.is_deferring_suspensions {
            return 0;
        }
        let count = self.roster.voters.iter().filter(|voter| self.find_ordered_removal(voter).is_none()).count();
        count.saturating_sub(get_quorum(count)) / 2
    }

    /// Returns whether `voter`, which has missed blocks, is one of the few that [`Self::get_silence_tolerance`] allows.
    fn is_tolerated(&self, voter: &Voter) -> bool {
        let count_missing = || self.roster.voters.iter().filter(|voter| self.has_missed_blocks(voter)).count();
        self.state.is_deferring_suspensions
            && !self.is_newcomer(voter)
            && !self.state.planner.get_silence(voter.id).has_reached(DEFERRED_SUSPENSION)
            && count_missing() <= self.get_silence_tolerance()
    }

    fn has_missed_blocks(&self, voter: &Voter) -> bool {
        self.state.planner.get_silence(voter.id).block_count >= UNRESPONSIVE.block_count
    }

    /// Returns whether the next change may remove `voter` for its silence.
    fn is_suspendable(&self, voter: &Voter) -> bool {
        self.is_silent(voter) && !self.is_tolerated(voter)
    }

    fn can_suspend(&self) -> bool {
        self.roster.voters.len() > self.genesis.min_voters.into() || !self.state.planner.waiting.is_empty()
    }

    /// Records a `Suspend` or `Leave` of `account`, before it is applied.
    pub(crate) fn record_notice(&mut self, account: AccountId) {
        if self.genesis.is_v3() && self.is_voter(account) && !self.state.planner.suspending.contains(&account) {
            self.state.extension.notice_height = self.state.height + 1;
        }
    }

    /// Returns whether further blocks alone can lead to a roster change.
    pub(crate) fn is_roster_unsettled(&self) -> bool {
        let is_suspect = |voter: &Voter| {
            (self.has_missed_blocks(voter) || self.is_newcomer(voter))
                && !self.is_silent(voter)
                && !self.is_tolerated(voter)
        };
        (self.can_suspend() && self.roster.voters.iter().any(is_suspect))
            || self.state.extension.arrival_silence.is_some()
            || !self.list_deferred_removals().is_empty()
            || self.genesis.is_v4() && self.awaits_voters()
            || self.has_running_stall_timeout()
            || !self.plan_roster_change().is_empty()
    }

    /// Returns whether an addition or a leave waits until some voter is heard or becomes silent.
    fn awaits_voters(&self) -> bool {
        self.has_waiting_additions() && self.has_unheard_voter(self.state.v4_extension.addition_height)
            || !self.list_leaving_voters().is_empty() && self.has_unheard_voter(self.state.extension.notice_height)
    }

    /// Returns whether a voter is neither silent nor heard since the block at `height`.
    fn has_unheard_voter(&self, height: Height) -> bool {
        self.roster.voters.iter().any(|voter| !self.is_silent(voter) && !self.is_heard_since(voter, height))
    }

    /// Returns whether `voter` is live, and has created an event since the block at `height`.
    fn is_heard_since(&self, voter: &Voter, height: Height) -> bool {
        let missed_block_count = self.state.planner.get_silence(voter.id).block_count;
        self.is_live(voter) && self.state.height.saturating_sub(missed_block_count.into()) >= height + STALE_BLOCK_COUNT
    }

    fn is_newcomer(&self, voter: &Voter) -> bool {
        self.state.ordering.frontier.get(&voter.id).is_none_or(|&sequence| sequence == 0)
    }

    /// Returns whether the order has lacked the events of `voter` for long enough to suspend it.
    pub fn is_silent(&self, voter: &Voter) -> bool {
        let threshold = if self.is_newcomer(voter) { NEWCOMER_SUSPENSION } else { SUSPENSION };
        self.state.planner.get_silence(voter.id).has_reached(threshold)
    }

    /// Returns whether the voter `id` is silent while another that has left stays in the roster, which may be for lack of it.
    pub fn is_awaited_by_leaver(&self, id: VoterId) -> bool {
        let is_absent = |voter: &Voter| self.find_removal_reason(voter) == Some(RemovalReason::Silent);
        self.roster.find_voter(id).is_some_and(is_absent) && !self.list_leaving_voters().is_empty()
    }

    fn find_removal_reason(&self, voter: &Voter) -> Option<RemovalReason> {
        self.get_account(voter.account)?;
        self.find_ordered_removal(voter).or_else(|| self.is_suspendable(voter).then_some(RemovalReason::Silent))
    }

    /// Returns the reason for which an ordered entry or proof removes `voter`.
    fn find_ordered_removal(&self, voter: &Voter) -> Option<RemovalReason> {
        let planner = &self.state.planner;
        match self.get_account(voter.account)?.status {
            AccountStatus::Left => Some(RemovalReason::Left),
            AccountStatus::Expelled(_) => Some(RemovalReason::Expelled),
            // It has left, and has returned with a ticket before its removal.
            AccountStatus::Open if self.is_customer(voter.account) => Some(RemovalReason::Left),
            AccountStatus::Open if planner.waiting.contains(&voter.account) => Some(RemovalReason::Replaced),
            AccountStatus::Open if planner.suspending.contains(&voter.account) => Some(RemovalReason::Suspended),
            AccountStatus::Open => None,
        }
    }

    fn is_live(&self, voter: &Voter) -> bool {
        !self.is_newcomer(voter) && !self.state.planner.get_silence(voter.id).has_reached(UNRESPONSIVE)
    }

    /// Lists the voters whose notice must wait, because those heard since it are not a quorum of the roster without
    /// them. The wait ends when enough of the others have been heard or have become silent.
    fn list_deferred_removals(&self) -> Vec<VoterId> {
        let (mut leaving, mut base_size, mut heard_count) = (Vec::new(), 0, 0);
        for voter in self.roster.voters.iter().filter(|_| self.genesis.is_v3()) {
            let is_heard = self.is_heard_since(voter, self.state.extension.notice_height);
            match self.find_removal_reason(voter) {
                Some(RemovalReason::Left | RemovalReason::Suspended) if !self.is_silent(voter) => {
                    leaving.push(voter.id)
                }
                reason @ (None | Some(RemovalReason::Replaced)) => {
                    base_size += 1;
                    heard_count += usize::from(is_heard || reason.is_some());
                }
                Some(_) => {}
            }
        }
        if is_quorum(heard_count, base_size) { Vec::new() } else { leaving }
    }

    /// Lists the voters that have left and are not silent, the most recently heard first.
    fn list_leaving_voters(&self) -> Vec<VoterId> {
        let is_leaving =
            |voter: &&Voter| self.find_removal_reason(voter) == Some(RemovalReason::Left) && !self.is_silent(voter);
        let mut leaving = Vec::from_iter(self.roster.voters.iter().filter(is_leaving).map(|voter| voter.id));
        leaving.sort_by_key(|&id| self.state.planner.get_silence(id).block_count);
        leaving
    }

    /// Returns whether the roster after `change` has a quorum of voters that were heard since the last notice and do not
    /// sleep. A replaced voter counts, because its `Resume` shows that it is present.
    fn has_quorum_after(&self, change: &RosterChange) -> bool {
        let is_present = |voter: &&Voter| match self.find_removal_reason(voter) {
            Some(RemovalReason::Replaced) => true,
            None | Some(RemovalReason::Left) if !change.removed.contains_key(&voter.id) => {
                self.is_heard_since(voter, self.state.extension.notice_height)
            }
            _ => false,
        };
        is_quorum(self.roster.voters.iter().filter(is_present).count(), self.count_voters_after(change))
    }

    fn count_voters_after(&self, change: &RosterChange) -> usize {
        self.roster.voters.len() - change.removed.len() + change.added.len()
    }

    /// Returns the change for a checkpoint that starts now. It empties the roster only if every voter's account is
    /// closed and no account is waiting.
    pub(crate) fn plan_roster_change(&self) -> RosterChange {
        let mut retained = self.list_deferred_removals();
        let mut change = self.plan_change_retaining(&retained);
        // `min_voters` and additions put absent voters into the result, so it may need some of those that have left.
        for id in self.list_leaving_voters() {
            let is_viable = self.has_quorum_after(&change) && !self.must_await_successor(&change);
            if !self.genesis.is_v4() || retained.contains(&id) || is_viable {
                break;
            }
            retained.push(id);
            change = self.plan_change_retaining(&retained);
        }
        change
    }

    /// Returns the change that removes none of the `retained` voters.
    fn plan_change_retaining(&self, retained: &[VoterId]) -> RosterChange {
        let voters = &self.roster.voters;
        let mut removed: BTreeMap<_, _> =
            voters.iter().filter_map(|voter| Some((voter.id, self.find_removal_reason(voter)?))).collect();
        for id in retained {
            removed.remove(id);
        }
        let mut suspended: Vec<VoterId> = (removed.iter())
            .filter(|(_, reason)| matches!(reason, RemovalReason::Suspended | RemovalReason::Silent))
            .map(|(&id, _)| id)
            .collect();
        let continuing: Vec<&Voter> = voters.iter().filter(|voter| !removed.contains_key(&voter.id)).collect();

        // A replacement trades an id that no longer signs for one that may, so it needs no capacity.
        let (replacements, mut additions): (Vec<AccountId>, Vec<_>) = self
            .state
            .planner
            .waiting
            .iter()
            .partition(|&&account| voters.iter().any(|voter| voter.account == account));
        let base_size = continuing.len() + replacements.len();
        let min_size = usize::from(self.genesis.min_voters).min(base_size + suspended.len());
        let is_counted = |voter: &&&Voter| match self.genesis.is_v4() {
            true => self.is_heard_since(voter, self.state.v4_extension.addition_height),
            false => self.is_live(voter),
        };
        let live_count = continuing.iter().filter(is_counted).count();
        let has_newcomers = (continuing.iter()).any(|voter| {
            self.is_newcomer(voter) && !self.state.planner.get_silence(voter.id).has_reached(UNRESPONSIVE)
        });
        let max_size = match self.is_founding() && live_count == continuing.len() {
            true if self.state.extension.arrival_silence.is_some() && base_size > 0 => base_size,
            true => MAX_FOUNDING_VOTER_COUNT,
            false => get_max_roster_size(live_count, base_size),
        };
        let capacity = max_size.max(min_size).saturating_sub(base_size);
        if removed.is_empty() && additions.len() > capacity && has_newcomers {
            // The newcomers' first events are about to allow a larger batch, which saves a checkpoint.
            return RosterChange::default();
        }
        additions.truncate(capacity);

        // Those heard most recently are the likeliest to return, so they are the ones that `min_voters` retains.
        // Version 2 retains silent voters before those that gave notice.
        suspended.sort_by_key(|&id| {
            let is_last = !self.genesis.is_v3() && removed[&id] == RemovalReason::Suspended;
            (is_last, self.state.planner.get_silence(id).duration_ms)
        });
        for id in suspended.iter().take(min_size.saturating_sub(base_size + additions.len())) {
            removed.remove(id);
        }
        let added = self.assign_voter_ids(replacements.into_iter().chain(additions));
        self.restrict_stall_change(RosterChange { removed, added })
    }

    fn assign_voter_ids(&self, accounts: impl Iterator<Item = AccountId>) -> Vec<Voter> {
        let mut next_id = self.state.planner.next_voter_id;
        (accounts.filter_map(|id| self.get_account(id)))
            .map_while(|account| {
                let id = next_id.find_next(self.state.v5_extension.voter_tags.get(&account.id).copied())?;
                next_id = VoterId(id.0 + 1);
                Some(Voter { id, account: account.id, key: account.key })
            })
            .collect()
    }
}
