//! Chooses, opens and joins the stalls that serve a vendor's customers while a till is silent.
//!
//! A device runs at most one failover stall for a stall. It opens none once it has left one of them, or knows that staff have
//! closed one. The device store records both, so neither a deletion nor a restore takes them back. A device that
//! leaves the stall and joins it again counts as new staff.

use huddle_customer::{Standby, TillState};
use huddle_engine::{Engine, NewGroup, Phase};
use huddle_types::{Genesis, GroupId, Invite, StallCode};

use super::Node;
use crate::device_store::{Durability, Row, StallEnd};
use crate::error::Result;
use crate::failover::list_staff;
use crate::group::{Group, has_sale_from};

impl Node {
    /// Returns the stall at which the customers of `group` can pay now, for a price code. That is `group`, unless this device
    /// is of its staff and its only voter is silent for 2 s. The device then uses a failover stall, and opens one if need be.
    pub fn find_serving_stall(&self, group: &Group) -> Result<Group> {
        self.device.context.block_on(self.find_serving_stall_async(group))
    }

    /// Like [`Self::find_serving_stall`], without blocking the thread while it probes the till.
    pub async fn find_serving_stall_async(&self, group: &Group) -> Result<Group> {
        let (failover, mut stall) = (&self.device.failover, group.clone());
        // Each step selects a stall that is not known to be silent.
        loop {
            let mut changes = failover.changes.subscribe();
            failover.update_standby(&self.device, stall.get_id(), Standby::check_till);
            while failover.get_till_state(stall.get_id()) == Some(TillState::Suspected) {
                changes.changed().await.expect("the device owns the sender");
            }
            if failover.get_till_state(stall.get_id()) != Some(TillState::Silent) {
                return Ok(stall);
            }
            let Some(next_stall) = self.select_failover_stall(&stall)? else { return Ok(stall) };
            stall = next_stall;
        }
    }

    /// Sends the customers that wait for the silent stall `group_id` to another.
    pub(crate) fn redirect_customers(&self, group_id: GroupId) -> Result<()> {
        let Some(stall) = self.select_failover_stall(&self.get_stored_group(group_id)?)? else { return Ok(()) };
        // Without a ledger there is no code, so no customer's `Hello` would show that this till is silent too.
        if stall.get_status()?.phase == Phase::Joining {
            self.device.failover.update_standby(&self.device, stall.get_id(), Standby::check_till);
        }
        // The till sends the chain to a customer that needs it.
        let code = StallCode { chain: Vec::new(), ..stall.create_customer_code()?.stall };
        self.device.failover.update_standby(&self.device, group_id, |standby, now| standby.send_redirect(now, code));
        Ok(())
    }

    /// Returns a stall that replaces `silent_stall` or is a failover for the same stall: this device's own, or else one that
    /// is not known to be silent, or else a new one.
    fn select_failover_stall(&self, silent_stall: &Group) -> Result<Option<Group>> {
        let read_stall =
            |engine: &Engine, _| Ok((engine.get_genesis().get_failover_origin(), engine.get_vendor_identity()?));
        let (origin, Some(identity)) = silent_stall.read(read_stall)? else { return Ok(None) };
        let origin = origin.unwrap_or(silent_stall.get_id());
        let _guard = self.device.stall_opening_lock.lock();
        let stalls = self.device.read_known_stalls(identity.get_key());
        let is_failover = |id| {
            let genesis = stalls.get_record(id).and_then(|record| record.genesis.as_ref());
            genesis.and_then(Genesis::get_failover_origin) == Some(origin)
        };
        let get_end = |id| self.device.context.store.lock_tables().get_stall_end(id);
        let has_closed_failover =
            stalls.list_ids().into_iter().any(|id| is_failover(id) && get_end(id) == Some(StallEnd::Dissolved));
        let (mut candidate, mut may_open) = (None, true);
        for id in stalls.list_ids() {
            let record = stalls.get_record(id).expect("the id is listed");
            let is_alternative = is_failover(id) || stalls.iter_predecessors(id).any(|previous| previous == origin);
            if !is_alternative && id != origin {
                continue;
            }
            let end = get_end(id);
            if end == Some(StallEnd::LeftBeforeRejoin) {
                continue;
            }
            let Ok(group) = self.get_stored_group(id) else {
                // Release 0.5.0 does not record whether staff closed and deleted the stall.
                let is_tracked = self.device.context.store.lock_tables().tracked_stalls.contains(&id);
                may_open &= end.is_none() && (is_tracked || !record.is_till);
                continue;
            };
            // A store that does not open may still be intact.
            let Ok(status) = group.get_status() else {
                may_open &= end.is_none() && !record.is_till;
                continue;
            };
            // A voter whose store was restored never sells there again.
            may_open &= !status.voters.contains(&status.key) || is_alternative && status.store_notice.is_some();
            // Two standbys may each open a stall, and staff who close the one that sells need not know of the other.
            let is_unusable = |engine: &Engine, _| {
                Ok(engine.has_ended() || has_closed_failover && is_failover(id) && !has_sale_from(engine, 0)?)
            };
            if end == Some(StallEnd::Dissolved) || group.read(is_unusable)? {
                may_open = false;
            } else if is_alternative && status.voters == [status.key] && status.phase == Phase::Voting {
                return Ok(Some(group));
            } else if is_alternative
                && status.voters != [status.key]
                && self.device.failover.get_till_state(id) != Some(TillState::Silent)
            {
                candidate.get_or_insert(group);
            }
        }
        if candidate.is_some() || !may_open {
            return Ok(candidate);
        }
        tracing::warn!(%origin, "the till is silent, so this device opens a failover stall");
        self.found_stall(&identity, |config| NewGroup::new_failover_stall(config, &identity, origin)).map(Some)
    }

    /// Lets this device fail over again if it has left the stall of `genesis`, which it now joins as staff.
    pub(super) fn record_staff_rejoin(&self, genesis: &Genesis) -> Result<()> {
        let (store, origin) = (&self.device.context.store, genesis.compute_group_id());
        let get_end = |id| store.lock_tables().get_stall_end(id);
        let Some(proof) = genesis.extension.vendor.as_ref().filter(|_| get_end(origin) == Some(StallEnd::Left)) else {
            return Ok(());
        };
        let is_leaving = |id| {
            let status = self.get_stored_group(id).and_then(|group| group.get_status());
            status.is_ok_and(|status| status.phase == Phase::Leaving)
        };
        let failovers = self.device.read_known_stalls(proof.key).list_genesis_records().into_iter();
        let ids =
            failovers.filter(|each| each.get_failover_origin() == Some(origin)).map(|each| each.compute_group_id());
        let left_ids = Vec::from_iter(ids.filter(|&id| get_end(id) == Some(StallEnd::Left) || is_leaving(id)));
        let rows = left_ids.into_iter().map(|id| Row::StallEnd(id, StallEnd::LeftBeforeRejoin));
        store.commit_new_rows(rows, Durability::Synced)
    }

    /// Invites each other staff device of the stall `origin` to this device's failover stall `own_id`, unless it has left that.
    /// A member may have lost its store in a restore.
    pub(crate) fn invite_staff(&self, origin: GroupId, own_id: GroupId) -> Result<()> {
        let own_stall = self.get_stored_group(own_id)?;
        let (members, own_staff) = (own_stall.list_members()?, own_stall.read(|engine, _| Ok(list_staff(engine)))?);
        let staff = self.get_stored_group(origin)?.read(|engine, _| Ok(list_staff(engine)))?;
        let has_left = |key| members.iter().any(|member| member.key == key && !own_staff.contains(member));
        for key in staff.into_iter().map(|each| each.key).filter(|&key| key != self.get_public_key() && !has_left(key))
        {
            let invite = own_stall.create_invite()?;
            self.device.failover.update_standby(&self.device, origin, |standby, _| standby.send_invite(key, &invite));
        }
        Ok(())
    }

    /// Joins the failover stall of `invite`, which other staff of the stall `origin` have sent, unless this device has
    /// its store, or its part in it has ended.
    pub(crate) fn join_failover_stall(&self, origin: GroupId, invite: &Invite) -> Result<()> {
        let (genesis, key) = (&invite.genesis, self.get_public_key());
        let read_staff = |engine: &Engine, _| Ok((engine.get_vendor_key(), list_staff(engine)));
        let (Some(_), staff) = self.get_stored_group(origin)?.read(read_staff)? else { return Ok(()) };
        let group_id = genesis.compute_group_id();
        let has_ended = self.device.context.store.lock_tables().get_stall_end(group_id).is_some();
        if let Some(own) = staff.iter().find(|member| member.key == key)
            && genesis.get_failover_origin() == Some(origin)
            && !has_ended
            && self.get_stored_group(group_id).is_err()
        {
            self.join_group(invite, &own.name)?;
        }
        Ok(())
    }
}
