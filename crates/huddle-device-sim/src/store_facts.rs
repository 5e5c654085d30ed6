//! What faults and users have done to the stores of one group. An oracle may exempt a group only by these facts.

use std::collections::{BTreeMap, BTreeSet};

use huddle_engine::{EntryKind, EntryResult, Phase, Status};
use huddle_types::{PublicKey, get_quorum};

use crate::world::{DeviceId, GroupIndex, UserId, World};

/// The weights in a renewal (`docs/protocol/recovery.md`) of the device that held a voter id, and of its retired store.
const HOLDER_WEIGHT: usize = 2;
const RETIRED_WEIGHT: usize = 1;
/// A stall's roster with fewer voters is about to shrink to the one with the lowest account id.
const MIN_STALL_VOTER_COUNT: usize = 4;

/// The device that can vouch for a user's voter id.
#[derive(Clone, Copy)]
struct VoteHolder {
    device: DeviceId,
    weight: usize,
    /// The length of the log when the id was last used. A later `VoterAdded` assigns an id that the device has not used.
    log_length: u64,
    /// Whether the device has since shown a store notice while a voter's store was lost, so that it may have vouched for a cut.
    is_in_renewal: bool,
}

#[derive(Default)]
pub struct StoreFacts {
    /// The users whose store a fault or a deletion has taken, or whose key has run on two devices at once.
    affected_users: BTreeSet<UserId>,
    /// Those of them whose present store has since neither voted nor been current outside the roster.
    unrecovered_users: BTreeSet<UserId>,
    vote_holders: BTreeMap<UserId, VoteHolder>,
}

impl StoreFacts {
    /// Records that `user` has lost its store, or that another store of its key may have taken its vote.
    pub fn record_loss(&mut self, user: UserId) {
        self.affected_users.insert(user);
        self.unrecovered_users.insert(user);
    }

    /// Records that the data directory of `user` is replaced. Only the state directory of a vote's holder outlasts that,
    /// and it cannot vouch for a second cut.
    pub fn record_overwrite(&mut self, user: UserId) {
        self.vote_holders
            .retain(|&each, holder| each != user || holder.weight == HOLDER_WEIGHT && !holder.is_in_renewal);
    }

    /// Records that `user` starts to retire `device`, which then vouches for nothing. Only an intact store passes a weight on.
    pub fn record_retirement(&mut self, user: UserId, device: DeviceId) {
        let holder = self.vote_holders.remove(&user).filter(|holder| holder.device == device && self.is_intact(user));
        self.vote_holders.extend(holder.map(|holder| (user, VoteHolder { weight: 0, ..holder })));
    }

    /// Records that `user` has moved the retired store of `old_device` to `device`.
    pub fn record_move(&mut self, user: UserId, old_device: DeviceId, device: DeviceId) {
        if let Some(holder) = self.vote_holders.get_mut(&user).filter(|holder| holder.device == old_device) {
            (holder.device, holder.weight) = (device, RETIRED_WEIGHT);
        }
    }

    /// Records that `device` of `user` shows `status`. `is_only_device` says that no other device of that user is on.
    pub fn record_status(&mut self, user: UserId, device: DeviceId, is_only_device: bool, status: &Status) {
        // The `Resume` of a second device can be ordered after that has stopped, while this one still votes under the old id.
        if self.is_affected(user) && status.store_notice.as_ref().is_some_and(|notice| notice.code == "store_replaced")
        {
            self.unrecovered_users.insert(user);
        }
        let is_voting = status.phase == Phase::Voting && (status.store_notice.is_none() || self.is_intact(user));
        if is_voting {
            let holder =
                VoteHolder { device, weight: HOLDER_WEIGHT, log_length: status.log_head.length, is_in_renewal: false };
            self.vote_holders.insert(user, holder);
        }
        if let Some(holder) = self.vote_holders.get_mut(&user).filter(|holder| holder.device == device) {
            holder.is_in_renewal |= status.store_notice.is_some() && !self.unrecovered_users.is_empty();
        }
        let has_no_vote = status.is_current && !status.voters.contains(&status.key);
        if is_only_device && (is_voting || has_no_vote) {
            self.unrecovered_users.remove(&user);
        }
    }

    pub fn is_affected(&self, user: UserId) -> bool {
        self.affected_users.contains(&user)
    }

    pub fn is_intact(&self, user: UserId) -> bool {
        !self.unrecovered_users.contains(&user)
    }
}

/// Returns the weight of `user` in a renewal of `group`, or `None` if its store is intact.
fn find_lost_weight(world: &World, group: GroupIndex, user: UserId) -> Option<usize> {
    let (facts, key) = (&world.groups[group].store_facts, Some(world.users[user].key));
    let mut additions = world.history.iter_entries(group).filter(|entry| {
        entry.kind == EntryKind::VoterAdded && entry.account.as_ref().is_some_and(|account| account.key == key)
    });
    let id_position = additions.next_back().map(|entry| entry.position);
    let holder = facts.vote_holders.get(&user).filter(|holder| id_position < Some(holder.log_length));
    let weight = holder.filter(|holder| holder.device == world.users[user].device).map_or(0, |holder| holder.weight);
    (!facts.is_intact(user)).then_some(weight)
}

/// Returns whether neither a quorum nor a renewal can replace the lost stores of `voters` (`docs/protocol/recovery.md`).
pub fn exceeds_loss_limit(world: &World, group: GroupIndex, voters: &[PublicKey]) -> bool {
    let users = (0..world.users.len()).filter(|&user| voters.contains(&world.users[user].key));
    let lost_weights = Vec::from_iter(users.filter_map(|user| find_lost_weight(world, group, user)));
    let (voter_count, lost_count, quorum) = (voters.len(), lost_weights.len(), get_quorum(voters.len()));
    let weight = HOLDER_WEIGHT * (voter_count - lost_count) + lost_weights.iter().sum::<usize>();
    // With the least weight the users must confirm their devices, which is untruthful once an earlier one has run again.
    let min_weight = voter_count + voter_count.saturating_sub(1) / 3 + usize::from(world.history.has_reused_device);
    lost_count > voter_count.saturating_sub(quorum) && (lost_count + voter_count >= 2 * quorum || weight < min_weight)
}

/// Lists the rosters to which the shown requests that have yet to take effect can lead. A checkpoint takes them in their order.
pub fn list_pending_rosters(world: &World, group: GroupIndex) -> Vec<Vec<PublicKey>> {
    use EntryKind::{Left, Resume, Suspend, VoterAdded, VoterRemoved};
    let mut requests = Vec::new();
    for entry in world.history.iter_entries(group).filter(|entry| entry.result == EntryResult::Applied) {
        let Some(key) = entry.account.as_ref().and_then(|account| account.key) else { continue };
        match entry.kind {
            Left | Suspend | Resume => requests.push((key, entry.kind == Resume)),
            VoterAdded | VoterRemoved => requests.retain(|&request| request != (key, entry.kind == VoterAdded)),
            _ => {}
        }
    }
    let apply_request = |voters: &mut Vec<PublicKey>, (key, is_addition): (PublicKey, bool)| {
        voters.retain(|&voter| voter != key);
        voters.extend(is_addition.then_some(key));
        Some(voters.clone())
    };
    let (voters, is_stall) = (&world.groups[group].roster.1, world.groups[group].vendor.is_some());
    let mut rosters = Vec::from_iter(requests.into_iter().scan(voters.clone(), apply_request));
    if is_stall && voters.len() < MIN_STALL_VOTER_COUNT {
        // Only the founder, whose id is the lowest, can lack an entry.
        let find_account_id = |key: &&PublicKey| {
            let mut accounts = world.history.iter_entries(group).filter_map(|entry| entry.account.as_ref());
            accounts.find(|account| account.key == Some(**key)).map(|account| account.id)
        };
        rosters.extend(voters.iter().min_by_key(find_account_id).map(|&till| vec![till]));
    }
    rosters
}
