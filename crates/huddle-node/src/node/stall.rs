//! Opens stalls, and previews their codes.

use std::collections::{BTreeMap, BTreeSet};

use huddle_engine::{
    CodePreview, Engine, Error as EngineError, HeldTicket, NewGroup, Phase, StallView, Status, parse_payment_code,
};
use huddle_types::{GroupId, VendorIdentity};

use super::Node;
use crate::error::{Error, Result};
use crate::group::Group;
use crate::stall_files::StallRecord;

type StallRecords = BTreeMap<GroupId, StallRecord>;

impl Node {
    /// Opens a stall under the operator-signed `identity`, with this device as its till. If this device is already the
    /// till or a voter of that vendor's open stall, this returns it, or fails if it cannot take payments now. It waits up
    /// to 3 s for a quorum of several voters. Otherwise the new stall replaces the vendor's latest one that has ended
    /// on this device or whose store is lost, and prefers the device's own.
    ///
    /// On staff without a vote, it opens a second counter beside the running stall. It fails if that stall does not answer
    /// and could be the predecessor, because only [`Self::reopen_stall`] names the stall of a lost till.
    pub fn open_stall(&self, identity: &VendorIdentity) -> Result<Group> {
        self.continue_stall_chain(identity, None)
    }

    /// Opens a stall that replaces `group`, of whose staff this device is, with this device as its till. It needs no
    /// quorum in `group`, and settlement pays both to the vendor. If stalls on this device already replace `group`,
    /// this returns the latest, or fails if that cannot take payments now. If the latest has ended or its store is lost,
    /// the new stall replaces that one. If `group` is itself this device's working replacement, this returns it.
    pub fn reopen_stall(&self, group: &Group) -> Result<Group> {
        let identity = group.read(|engine, _| {
            engine.get_vendor_identity()?.ok_or(EngineError::PermissionDenied { role: "vendor's staff" })
        })?;
        self.continue_stall_chain(&identity, Some(group.get_id()))
    }

    /// Returns the running stall that satisfies the request, if there is one. Otherwise this founds a stall that names the
    /// vendor's latest one on this device, whatever its state, and inherits the device's ticket blocks. With `reopened_id`,
    /// only that stall and its successors count.
    fn continue_stall_chain(&self, identity: &VendorIdentity, reopened_id: Option<GroupId>) -> Result<Group> {
        let guard = self.device.stall_opening_lock.lock();
        let all_stalls = self.read_stalls(identity)?;
        let mut stalls = all_stalls.clone();
        if reopened_id.is_none() {
            while let Some(head_id) = self.find_parallel_stall(&stalls)? {
                stalls.remove(&head_id);
            }
        }
        let is_requested = |head_id: &GroupId| {
            reopened_id.is_none_or(|reopened_id| iter_chain(&stalls, *head_id).any(|id| id == reopened_id))
        };
        let mut head_ids = Vec::from_iter(iter_chain_heads(&stalls).filter(is_requested));
        head_ids.sort_by_key(|id| !stalls[id].is_till);
        for &head_id in &head_ids {
            let Some(group) = self.find_intact_group(head_id)? else { continue };
            if has_ended_permanently(&group)? {
                continue;
            }
            let (status, record) = (group.get_status()?, stalls[&head_id]);
            if reopened_id != Some(head_id) || is_retired(&status) {
                drop(guard);
                return check_accepts_payments(&group).map(|()| group);
            }
            // A repeated command selects the replacement that it founded.
            if record.is_till && record.previous_group.is_some() {
                let result = check_accepts_payments(&group);
                if result.is_ok() || is_sleeping(&status) && status.store_notice.is_none() {
                    return result.map(|()| group);
                }
            }
        }
        let previous_group = self.select_latest_stall(&stalls, &head_ids).or(reopened_id);
        // A parallel stall needs a working till, because settlement does not learn of it from the new one.
        for head_id in iter_chain_heads(&all_stalls).filter(|id| !stalls.contains_key(id)) {
            if previous_group.is_none_or(|previous_id| iter_chain(&all_stalls, head_id).any(|id| id == previous_id)) {
                check_accepts_payments(&self.get_group(head_id)?)?;
            }
        }
        let group = self.found_stall(identity, previous_group)?;
        self.carry_proofs_to(std::slice::from_ref(&group));
        Ok(group)
    }

    /// Returns a chain head of `stalls` that another till runs, and in which this device has no vote. With several voters
    /// all staff vote, so a device outside such a roster is only suspended or joining.
    fn find_parallel_stall(&self, stalls: &StallRecords) -> Result<Option<GroupId>> {
        for head_id in iter_chain_heads(stalls).filter(|id| !stalls[id].is_till) {
            let Some(group) = self.find_intact_group(head_id)? else { continue };
            let status = group.get_status()?;
            let has_vote = status.voters.contains(&status.key) || status.voters.len() > 1;
            if !(has_ended_permanently(&group)? || has_vote || is_retired(&status)) {
                return Ok(Some(head_id));
            }
        }
        Ok(None)
    }

    /// Returns whether this device is a voter of the stall `group_id`, and its founder no longer is.
    fn has_taken_over_vote(&self, group_id: GroupId) -> bool {
        self.get_group(group_id).and_then(|group| group.get_status()).is_ok_and(
            |Status { key, voters, stall, .. }| {
                voters.contains(&key) && stall.is_some_and(|stall| !voters.contains(&stall.till))
            },
        )
    }

    /// Returns the latest of `head_ids` by creation time, and prefers a chain with a stall that this device founded or took
    /// over. Of two branches, it prefers the one that also has such a stall after their common predecessor.
    /// Among the device's own stalls, a gap in the records shows the later one even if its clock was reset.
    fn select_latest_stall(&self, stalls: &StallRecords, head_ids: &[GroupId]) -> Option<GroupId> {
        let has_own_gap = |id: GroupId| stalls[&id].is_till && has_unrecorded_predecessor(stalls, id);
        let is_before_gap =
            |id| stalls[&id].is_till && !has_own_gap(id) && head_ids.iter().any(|&other_id| has_own_gap(other_id));
        let is_own_stall = |id| stalls.get(&id).is_some_and(|record| record.is_till) || self.has_taken_over_vote(id);
        let collect_own_ids = |head_id| BTreeSet::from_iter(iter_chain(stalls, head_id).filter(|&id| is_own_stall(id)));
        let own_ids = BTreeMap::from_iter(head_ids.iter().map(|&id| (id, collect_own_ids(id))));
        let compute_rank = |&id: &GroupId| {
            let ids = &own_ids[&id];
            let is_proper_subset = own_ids.values().any(|other_ids| ids != other_ids && ids.is_subset(other_ids));
            let ownership_rank = (!ids.is_empty(), !is_proper_subset);
            (!self.is_discarded_branch(stalls, id), ownership_rank, !is_before_gap(id), stalls[&id].created_ms)
        };
        head_ids.iter().copied().max_by_key(compute_rank)
    }

    /// Describes an invite, a stall's code or a price code, without joining.
    pub fn preview_code(&self, text: &str) -> Result<CodePreview> {
        let code = parse_payment_code(text)?;
        let (genesis, mut tickets) = (&code.invite.genesis, self.list_tickets());
        let group_id = genesis.compute_group_id();
        tickets.retain(|held| genesis.accepts_ticket(&held.bearer.ticket));
        let funds = self.get_group(group_id).and_then(|group| group.read(|engine, _| Ok(engine.get_purchase_funds())));
        let spendable_balance = funds.unwrap_or(0);
        Ok(CodePreview {
            group_id,
            settings: genesis.into(),
            stall: StallView::from_genesis(genesis),
            is_stall_code: code.invite.secret.is_none(),
            is_verified: genesis.extension.vendor.is_some() && !tickets.is_empty(),
            price: code.price.as_ref().map(|price| price.amount),
            price_reference: code.price.map(|price| price.reference.to_string()),
            spendable: tickets.iter().map(HeldTicket::get_remaining_value).fold(spendable_balance, u64::saturating_add),
            spendable_balance,
        })
    }

    /// Lists the stalls that `group` replaces, latest first. The list continues through this device's deleted stalls.
    pub fn list_previous_stalls(&self, group: &Group) -> Result<Vec<GroupId>> {
        let Some(vendor) = group.read(|engine, _| Ok(engine.get_vendor_key()))? else { return Ok(Vec::new()) };
        let mut stalls = self.device.context.stall_files.read_stalls(vendor)?;
        stalls.extend(self.list_groups().iter().filter_map(|each| Some((each.get_id(), each.build_stall_record()?))));
        Ok(iter_chain(&stalls, group.get_id()).skip(1).collect())
    }

    /// Returns the stalls of `identity` of whose staff this device is or was.
    fn read_stalls(&self, identity: &VendorIdentity) -> Result<StallRecords> {
        // A write may have failed when the group started, or the device was a customer then.
        self.list_groups().iter().try_for_each(Group::record_stall)?;
        self.device.context.stall_files.read_stalls(identity.get_key())
    }

    /// Returns whether `head_id` ends one of several branches of `stalls`, and each stall of that branch was deleted
    /// without a sale. A new stall can name only one branch, and prefers any other.
    fn is_discarded_branch(&self, stalls: &StallRecords, head_id: GroupId) -> bool {
        let statements = self.list_closing_evidence().unwrap_or_default();
        let count_successors = |previous| stalls.values().filter(|record| record.previous_group == previous).count();
        let has_sibling = |id| stalls.get(&id).is_some_and(|record| count_successors(record.previous_group) > 1);
        iter_chain(stalls, head_id).take_while(|id| statements.contains_key(id)).any(has_sibling)
    }

    /// Returns the running group `group_id`, or `None` if its store is absent or does not open for good.
    fn find_intact_group(&self, group_id: GroupId) -> Result<Option<Group>> {
        let _is_open = self.lock_open_node(group_id)?;
        let Ok(group) = self.get_group(group_id) else { return Ok(None) };
        self.device.retry_opening(&group)?;
        Ok(group.get_status().is_ok().then_some(group))
    }

    fn found_stall(&self, identity: &VendorIdentity, previous_group: Option<GroupId>) -> Result<Group> {
        let config = self.device.context.create_engine_config();
        let new_group = NewGroup::new_stall(&config, identity, previous_group)?;
        self.add_group(new_group.get_group_id(), config, |config, store, now| {
            let mut engine = Engine::create(config, store, new_group, now)?;
            engine.save_vendor_seed(now, identity.seed).map(|()| engine)
        })
    }
}

/// Iterates over the `stalls` that have no successor.
fn iter_chain_heads(stalls: &StallRecords) -> impl Iterator<Item = GroupId> {
    stalls.keys().copied().filter(|&id| !stalls.values().any(|record| record.previous_group == Some(id)))
}

/// Iterates over `group_id` and its predecessors in `stalls`.
fn iter_chain(stalls: &StallRecords, group_id: GroupId) -> impl Iterator<Item = GroupId> {
    std::iter::successors(Some(group_id), |id| stalls.get(id)?.previous_group).take(stalls.len() + 1)
}

/// Returns whether the predecessors of `group_id` in `stalls` lead to a stall without a record. Release 0.3.0 kept no
/// record of a deleted stall.
fn has_unrecorded_predecessor(stalls: &StallRecords, group_id: GroupId) -> bool {
    iter_chain(stalls, group_id).any(|id| !stalls.contains_key(&id))
}

/// Returns whether this device's part in `group` has ended for another cause than a storage fault. The stall of a
/// retired device has not ended, because it continues on the new device. Former staff that return as customers
/// have still left.
fn has_ended_permanently(group: &Group) -> Result<bool> {
    let status = group.get_status()?;
    if is_retired(&status) {
        return Ok(false);
    }
    group.read(|engine, _| Ok(status.is_customer || engine.has_ended() && !engine.is_member_awaiting_storage()))
}

/// Fails if the stall `group` takes no payments now. With other voters, this waits up to 3 s for a barrier, because the
/// presence of voters in the status lags behind both the loss and the return of a quorum.
fn check_accepts_payments(group: &Group) -> Result<()> {
    let status = group.get_status()?;
    let is_sole_voter = status.voters == [status.key] && status.needed_voter_count == 0;
    if is_sole_voter || status.fault.is_some() || is_sleeping(&status) {
        return check_device_state(group);
    }
    let barrier_result = group.block_on(group.wait_for_barrier());
    check_device_state(group)?;
    match barrier_result {
        Err(Error::Engine(EngineError::NotCaughtUp)) => Err(Error::StallQuorumTimeout(group.get_id())),
        result => result,
    }
}

/// Fails if the stall `group` takes no payments because of a storage fault, its end, a restored store or sleep.
fn check_device_state(group: &Group) -> Result<()> {
    let status = group.get_status()?;
    let notice =
        status.store_notice.as_ref().filter(|notice| !status.is_current || notice.code == "too_few_intact_voters");
    let reason = if let Some(fault) = status.fault {
        fault.message
    } else if has_ended_permanently(group)? {
        "the stall has ended on this device; repeat the request to replace it".to_owned()
    } else if let Some(notice) = notice {
        format!("{} To replace the stall, reopen it.", notice.message)
    } else if is_sleeping(&status) {
        "this device is asleep; wake it".to_owned()
    } else {
        return Ok(());
    };
    Err(Error::GroupUnavailable { group_id: status.group_id, reason })
}

fn is_retired(status: &Status) -> bool {
    status.fault.as_ref().is_some_and(|fault| fault.code == "device_retired")
}

fn is_sleeping(status: &Status) -> bool {
    matches!(status.phase, Phase::Suspending | Phase::Asleep)
}
