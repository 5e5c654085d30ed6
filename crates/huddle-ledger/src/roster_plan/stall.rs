//! Keeps a vendor's stall at one voter or at least `min_voters`, because two or three must all stay up, and passes the vote
//! on when the last voter leaves or yields to the till. These rules apply from version 4 on.

use std::collections::BTreeSet;

use huddle_types::{Account, AccountId, PublicKey, RemovalReason, RosterChange, Voter};
use serde::{Deserialize, Serialize};

use super::{STALE_BLOCK_COUNT, Silence};
use crate::Ledger;

/// The account of the device that opened the stall.
const TILL: AccountId = AccountId(0);
/// How long requests for a vote wait for those of the other staff. A device with an older request may be lost.
const REQUEST_TIMEOUT_MS: u64 = 5000;
/// How long the last voter stays after its `Leave`, if no other staff device asks for the vote.
const SUCCESSOR_TIMEOUT: Silence = Silence { block_count: 20, duration_ms: 60_000 };

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StallPlanner {
    /// The block time for which the queue has not been empty.
    request_age_ms: u64,
    /// The accounts whose requests expired because they were too few. Any later `Resume` empties it.
    pub expired_requests: BTreeSet<AccountId>,
    /// The active time since the last voter's `Leave`.
    successor_silence: Silence,
}

impl Ledger {
    /// Returns whether the device with `key` leaves the vote to the one voter of a vendor's stall.
    pub fn is_nonvoting_staff(&self, key: &PublicKey) -> bool {
        if self.genesis.extension.vendor.is_none() {
            return false;
        }
        let next_roster = self.get_pending_checkpoint().map(|checkpoint| checkpoint.get_next_roster());
        let [voter] = &next_roster.as_ref().unwrap_or(&self.roster).voters[..] else { return false };
        let (account, expired_requests) = (self.find_account_id(key), &self.state.stall_planner.expired_requests);
        let can_reclaim_vote = self.has_stall_rules() && account == Some(TILL);
        voter.key != *key
            && !self.has_closed_account(voter)
            && (self.iter_staff().count() < self.genesis.min_voters.into() && !can_reclaim_vote
                || account.is_some_and(|account| expired_requests.contains(&account)))
    }

    /// Returns whether the till is queued while another staff device is the only voter.
    pub(crate) fn is_till_requesting_vote(&self) -> bool {
        matches!(&self.roster.voters[..], [voter] if voter.account != TILL)
            && self.has_expiring_requests()
            && self.state.planner.waiting.contains(&TILL)
    }

    fn iter_staff(&self) -> impl Iterator<Item = &Account> {
        self.state.hosts.keys().filter_map(|&id| self.get_account(id)).filter(|account| account.is_open())
    }

    fn has_stall_rules(&self) -> bool {
        self.genesis.is_v4() && self.genesis.extension.vendor.is_some()
    }

    fn has_closed_account(&self, voter: &Voter) -> bool {
        matches!(self.find_removal_reason(voter), Some(RemovalReason::Left | RemovalReason::Expelled))
    }

    fn needs_successor(&self) -> bool {
        self.has_stall_rules()
            && !self.state.hosts.is_empty()
            && self.roster.voters.iter().all(|voter| self.has_closed_account(voter))
            && !self.list_leaving_voters().is_empty()
    }

    /// Returns whether `change` must wait, because it would dissolve a stall whose other staff may yet ask for the vote.
    pub(super) fn must_await_successor(&self, change: &RosterChange) -> bool {
        self.count_voters_after(change) == 0
            && self.needs_successor()
            && !self.state.stall_planner.successor_silence.has_reached(SUCCESSOR_TIMEOUT)
    }

    fn has_expiring_requests(&self) -> bool {
        self.has_stall_rules()
            && self.roster.voters.len() < self.genesis.min_voters.into()
            && self.has_waiting_additions()
    }

    pub(super) fn has_running_stall_timeout(&self) -> bool {
        self.needs_successor() || self.has_expiring_requests()
    }

    /// Accounts for a block that lasted `elapsed_ms` of block time and `step_ms` of active time.
    pub(crate) fn advance_stall_timeouts(&mut self, elapsed_ms: u64, step_ms: u64) {
        let (needs_successor, has_requests) = (self.needs_successor(), self.has_expiring_requests());
        // The first blocks after a request can span the idle time before it.
        let is_stale = self.state.height < self.state.v4_extension.addition_height + STALE_BLOCK_COUNT;
        let (planner, waiting) = (&mut self.state.stall_planner, &mut self.state.planner.waiting);
        planner.successor_silence =
            if needs_successor { planner.successor_silence.add_block(step_ms) } else { Silence::default() };
        let age_ms = planner.request_age_ms.saturating_add(if is_stale { step_ms } else { elapsed_ms.max(step_ms) });
        planner.request_age_ms = if has_requests && age_ms < REQUEST_TIMEOUT_MS { age_ms } else { 0 };
        if has_requests && age_ms >= REQUEST_TIMEOUT_MS {
            let is_addition = |id: &mut AccountId| self.roster.voters.iter().all(|voter| voter.account != *id);
            let expired = BTreeSet::from_iter(waiting.extract_if(.., is_addition));
            if self.roster.voters.len() + expired.len() < self.genesis.min_voters.into() {
                planner.expired_requests = expired;
            }
        }
    }

    /// Makes a `change` that would leave fewer than `min_voters` keep only the present voter with the lowest account id.
    pub(super) fn restrict_stall_change(&self, mut change: RosterChange) -> RosterChange {
        if !self.has_stall_rules() || self.count_voters_after(&change) >= self.genesis.min_voters.into() {
            return change;
        }
        if self.is_till_requesting_vote()
            && let Some(voter) = self.schedule.yielding_voter.and_then(|id| self.roster.find_voter(id))
        {
            let removed = [(voter.id, self.find_removal_reason(voter).unwrap_or(RemovalReason::Suspended))].into();
            return RosterChange { removed, added: self.assign_voter_ids([TILL].into_iter()) };
        }
        let is_sole_voter = self.roster.voters.len() == 1;
        let can_continue = |voter: &&Voter| match self.find_removal_reason(voter) {
            _ if is_sole_voter => !self.has_closed_account(voter),
            None => self.is_heard_since(voter, self.state.extension.notice_height),
            Some(reason) => reason == RemovalReason::Replaced,
        };
        let Some(kept) = self.roster.voters.iter().filter(can_continue).min_by_key(|voter| voter.account) else {
            // The handover from a voter that has left depends on one successor only.
            change.added.truncate(if is_sole_voter { 1 } else { usize::MAX });
            return change;
        };
        let is_replaced = self.find_removal_reason(kept) == Some(RemovalReason::Replaced);
        let removed = (self.roster.voters.iter().filter(|voter| is_replaced || voter.id != kept.id))
            .map(|voter| (voter.id, self.find_removal_reason(voter).unwrap_or(RemovalReason::Suspended)))
            .collect();
        RosterChange { removed, added: self.assign_voter_ids(is_replaced.then_some(kept.account).into_iter()) }
    }
}
