//! Opens stalls, and previews their codes.

use huddle_engine::{
    CodePreview, Config, Engine, Error as EngineError, HeldTicket, NewGroup, Phase, ScannedCode, StallView, Status,
};
use huddle_types::{Genesis, GroupId, VendorIdentity};

use super::Node;
use crate::customer::find_top_up_stall;
use crate::error::{Error, Result};
use crate::group::Group;
use crate::known_stalls::KnownStalls;

/// How to satisfy a request for a stall.
enum Opening {
    /// Return this stall, which takes payments.
    Existing(Group),
    /// Found a stall.
    New { previous_group: Option<GroupId> },
}

impl Node {
    /// Opens a stall under the operator-signed `identity`, with this device as its till. If this device is already the
    /// till or a voter of an open stall of that vendor, and has not reopened it, this returns it, or fails if it cannot
    /// take payments now. It waits up to 3 s for a quorum of several voters. Otherwise the new stall replaces the one
    /// that this device last opened or joined, if that has ended here or its store is lost.
    ///
    /// On staff without a vote, it opens a second counter beside the running stall. Use [`Self::reopen_stall`] to replace
    /// that stall instead.
    pub fn open_stall(&self, identity: &VendorIdentity) -> Result<Group> {
        self.run_opening(identity, |stalls| self.plan_opening(stalls))
    }

    /// Opens a stall that replaces `group`, of whose staff this device is, with this device as its till. It needs no
    /// quorum in `group`, and settlement pays both to the vendor. If stalls on this device already replace `group`,
    /// this returns the latest, or fails if that cannot take payments now. If the latest has ended or its store is lost,
    /// the new stall replaces that one. If `group` is itself this device's working replacement, this returns it.
    pub fn reopen_stall(&self, group: &Group) -> Result<Group> {
        let identity = group.read(|engine, _| {
            engine.get_vendor_identity()?.ok_or(EngineError::PermissionDenied { role: "vendor's staff" })
        })?;
        self.run_opening(&identity, |stalls| self.plan_reopening(stalls, group.get_id()))
    }

    /// Carries out the result of `plan`, and makes that stall the current one. A new stall inherits the device's ticket
    /// blocks. `plan` may wait for a quorum, so it runs unlocked, and again if another call has changed its input.
    fn run_opening(&self, identity: &VendorIdentity, plan: impl Fn(&KnownStalls) -> Result<Opening>) -> Result<Group> {
        let vendor = identity.get_key();
        loop {
            let stalls = {
                let _guard = self.device.stall_opening_lock.lock();
                self.device.read_known_stalls(vendor)
            };
            let opening = plan(&stalls)?;
            let _guard = self.device.stall_opening_lock.lock();
            let group = match opening {
                Opening::Existing(group) => group,
                Opening::New { .. } if self.device.read_known_stalls(vendor) != stalls => continue,
                Opening::New { previous_group } => {
                    self.found_stall(identity, |config| NewGroup::new_stall(config, identity, previous_group))?
                }
            };
            self.device.set_current_stall(vendor, &group);
            return Ok(group);
        }
    }

    fn plan_opening(&self, stalls: &KnownStalls) -> Result<Opening> {
        let (mut ids, mut previous_group) = (stalls.list_ids(), None);
        ids.retain(|&id| !stalls.has_own_successor(id));
        // A stall that this device has taken over becomes the current one.
        ids.sort_by_cached_key(|&id| !self.get_group(id).is_ok_and(|group| has_taken_over(&group).unwrap_or(false)));
        for id in ids {
            if let Some(group) = self.find_open_stall(id)? {
                let status = group.get_status()?;
                if !is_till_or_voter(&status) {
                    continue;
                }
                match check_accepts_payments(&group) {
                    // Other staff have replaced it.
                    Err(_) if stalls.has_successor(id) && !is_sleeping(&status) && !is_retired(&status) => {}
                    result => return result.map(|()| Opening::Existing(group)),
                }
            }
            previous_group = previous_group.or(Some(id));
        }
        Ok(Opening::New { previous_group })
    }

    fn plan_reopening(&self, stalls: &KnownStalls, reopened_id: GroupId) -> Result<Opening> {
        let is_till = |id| stalls.get_record(id).is_some_and(|record| record.is_till);
        let mut latest_ids = stalls.list_ids();
        latest_ids.retain(|&id| {
            !stalls.has_successor(id) && (id == reopened_id || stalls.iter_predecessors(id).any(|id| id == reopened_id))
        });
        latest_ids.sort_by_key(|&id| !is_till(id));
        for &id in &latest_ids {
            let Some(group) = self.find_open_stall(id)? else { continue };
            let status = group.get_status()?;
            if id != reopened_id || is_retired(&status) {
                return check_accepts_payments(&group).map(|()| Opening::Existing(group));
            }
            // A repeated command selects the replacement that it founded.
            if is_till(id) && stalls.iter_predecessors(id).next().is_some() {
                let result = check_accepts_payments(&group);
                if result.is_ok() || is_sleeping(&status) && status.store_notice.is_none() {
                    return result.map(|()| Opening::Existing(group));
                }
            }
        }
        Ok(Opening::New { previous_group: Some(latest_ids.first().copied().unwrap_or(reopened_id)) })
    }

    /// Records that this device joins the staff of `group`, whose record is `genesis`. That becomes the current stall,
    /// unless the device is the till or a voter of the present one.
    pub(super) fn record_staff_join(&self, group: &Group, genesis: &Genesis) {
        let Some(vendor) = genesis.extension.vendor.as_ref().map(|proof| proof.key) else { return };
        self.device.record_stall(genesis);
        let current = self.device.read_known_stalls(vendor).get_current_id().and_then(|id| self.get_group(id).ok());
        let is_running_stall = |current: Group| {
            has_ended_permanently(&current).is_ok_and(|has_ended| !has_ended)
                && current.get_status().is_ok_and(|status| is_till_or_voter(&status))
        };
        if !current.is_some_and(is_running_stall) {
            self.device.set_current_stall(vendor, group);
        }
    }

    /// Describes an invite, a stall's code or a price code, without joining.
    pub fn preview_code(&self, text: &str) -> Result<CodePreview> {
        let code = ScannedCode::parse(text)?;
        let (genesis, mut tickets) = (code.get_genesis(), self.list_tickets());
        let group_id = genesis.compute_group_id();
        tickets.retain(|held| genesis.accepts_ticket(&held.bearer.ticket));
        // A deleted visit keeps its top-ups.
        let group =
            self.get_group(group_id).unwrap_or_else(|_| Group::from_visit(group_id, self.device.context.clone()));
        // A purchase that only such a top-up covers moves to its stall.
        let can_move = matches!(code, ScannedCode::Customer(_)) && code.get_price().is_none();
        let top_up_stall =
            find_top_up_stall(&self.device.context.store.lock_tables().customer, genesis).filter(|_| can_move);
        let spendable_balance = group.get_purchase_funds().unwrap_or(0).max(top_up_stall.map_or(0, |(_, value)| value));
        Ok(CodePreview {
            group_id,
            settings: genesis.into(),
            stall: StallView::from_genesis(genesis),
            is_stall_code: code.is_stall_code(),
            is_customer_code: matches!(code, ScannedCode::Customer(_)),
            is_verified: genesis.extension.vendor.is_some() && !tickets.is_empty(),
            price: code.get_price().map(|price| price.amount),
            price_reference: code.get_price().map(|price| price.reference.to_string()),
            spendable: tickets.iter().map(HeldTicket::get_remaining_value).fold(spendable_balance, u64::saturating_add),
            spendable_balance,
        })
    }

    /// Lists the stalls that `group` replaces, latest first. The list continues through this device's deleted stalls.
    pub fn list_previous_stalls(&self, group: &Group) -> Result<Vec<GroupId>> {
        let Some(StallView { vendor: Some(vendor), previous_group, .. }) = group.get_status()?.stall else {
            return Ok(Vec::new());
        };
        // A customer has no record of the stalls that it visits.
        let stalls = self.device.read_known_stalls(vendor);
        let get_previous = |&id: &GroupId| match stalls.get_record(id) {
            Some(record) => record.previous_group,
            None => self.get_group(id).ok()?.get_status().ok()?.stall?.previous_group,
        };
        let max_count = stalls.list_ids().len() + self.list_groups().len();
        Ok(std::iter::successors(previous_group, get_previous).take(max_count).collect())
    }

    /// Lists the other stalls of the vendor of `group` of whose staff this device is or was, including deleted ones.
    /// Its statements name them, so settlement expects a statement of each.
    pub fn list_known_stalls(&self, group: &Group) -> Result<Vec<GroupId>> {
        let vendor = group.read(|engine, _| Ok(engine.get_vendor_key()))?;
        let ids = vendor.into_iter().flat_map(|vendor| self.device.read_known_stalls(vendor).list_ids());
        Ok(ids.filter(|&id| id != group.get_id()).collect())
    }

    /// Returns the running group `group_id`, or `None` if it has ended on this device, or its store is absent or does not
    /// open for good.
    fn find_open_stall(&self, group_id: GroupId) -> Result<Option<Group>> {
        let _is_open = self.lock_open_node(group_id)?;
        let Ok(group) = self.get_stored_group(group_id) else { return Ok(None) };
        self.device.retry_opening(&group)?;
        Ok((group.get_status().is_ok() && !has_ended_permanently(&group)?).then_some(group))
    }

    pub(super) fn found_stall(
        &self,
        identity: &VendorIdentity,
        prepare: impl FnOnce(&Config) -> huddle_engine::Result<NewGroup>,
    ) -> Result<Group> {
        let config = self.device.context.create_engine_config();
        let new_group = prepare(&config)?;
        let group = self.add_group(new_group.get_group_id(), config, |config, store, now| {
            let mut engine = Engine::create(config, store, new_group, now)?;
            engine.save_vendor_seed(now, identity.seed).map(|()| engine)
        })?;
        self.carry_proofs_to(std::slice::from_ref(&group));
        Ok(group)
    }
}

/// With several voters all staff vote, so a device outside such a roster is only suspended or joining. A retired device
/// counts too, because its stalls continue on the new device.
fn is_till_or_voter(status: &Status) -> bool {
    let is_till = status.stall.as_ref().is_some_and(|stall| stall.till == status.key);
    is_till || status.voters.contains(&status.key) || status.voters.len() > 1 || is_retired(status)
}

/// Returns whether this device is the only voter of the open stall `group`, which another device founded.
fn has_taken_over(group: &Group) -> Result<bool> {
    let Status { key, voters, stall, .. } = group.get_status()?;
    Ok(voters == [key] && stall.is_some_and(|stall| stall.till != key) && !has_ended_permanently(group)?)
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
