//! The steps that a user takes after an upgrade, and around a move to another device.

use huddle_engine::Engine;
use huddle_types::GroupId;

use super::Node;
use crate::device_store::{Durability, Row};
use crate::error::Result;
use crate::group::Group;

impl Node {
    /// Confirms that the data directory from an earlier release is the latest copy and not a backup. That makes its
    /// tickets spendable, and its archives of release 0.1 [synced](Self::list_unsynced_groups). Confirming a backup can spend a
    /// ticket twice, or pay an id twice.
    pub fn confirm_upgrade(&self) -> Result<()> {
        self.device.context.tickets.confirm_upgrade()?;
        let mut groups = self.list_groups();
        groups.retain(|group| group.read(|engine, _| Ok(!engine.get_genesis().is_v3())).unwrap_or(false));
        let rows = groups.iter().map(|group| Row::ConfirmedArchive(group.get_id()));
        self.device.context.store.merge_rows(rows, Durability::Synced)
    }

    /// Confirms, in the groups that show `device_unconfirmed`, that this member has used them on no other device since they
    /// last worked on this one. It has no effect on other groups. A false confirmation can reverse payments.
    ///
    /// A [retired](Self::retire_device) device answers the operator again.
    pub fn confirm_device(&self) -> Result<()> {
        self.device.context.store.end_retirement()?;
        for group in self.list_groups() {
            let _is_open = self.lock_open_node(group.get_id())?;
            if group.get_status().is_ok() {
                group.update(Engine::confirm_device)?;
            }
        }
        Ok(())
    }

    /// Lists the groups in which another device of this key may have made submissions that this one has yet to fetch.
    /// Until then it cannot tell whether an id was used there. An archive or a visited stall from another device's backup
    /// never can.
    pub fn list_unsynced_groups(&self) -> Vec<GroupId> {
        let mut ids = Vec::from_iter(self.list_groups().iter().filter(|group| group.is_unsynced()).map(Group::get_id));
        ids.extend(self.device.context.store.lock_tables().iter_unsynced_visits());
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Gives up this device's votes and halts its groups, because the data directory moves to another device. A group
    /// of which it is the only voter cannot move, and keeps running. If a group fails, the others are still retired.
    ///
    /// It blocks for up to 5 s while each group's other voters answer, and wakes a group that retains its vote. If one might
    /// not recover without them, it fails with `voters_unavailable` and retires nothing. It fails with `halted`
    /// instead if a storage fault keeps it from asking. Otherwise it withdraws the unsigned purchases at visited stalls.
    /// The device then signs no challenge and no blocks, until its data directory moves back.
    pub fn retire_device(&self) -> Result<()> {
        let groups = self.list_groups();
        let start_results = Vec::from_iter(groups.iter().map(|group| group.update(Engine::start_retirement_check)));
        let await_check = |(group, start_result): (&Group, Result<()>)| {
            start_result?;
            group.block_on(group.wait_until(|engine| Ok(engine.has_passed_retirement_check()?.then_some(()))))
        };
        let results = Vec::from_iter(groups.iter().zip(start_results).map(await_check));
        let is_refusal = |result: &Result<()>| {
            result.as_ref().is_err_and(|error| matches!(error.get_code(), "voters_unavailable" | "halted"))
        };
        if results.iter().any(is_refusal) {
            return results.into_iter().filter(is_refusal).collect();
        }
        let key = self.get_public_key();
        let can_move = |engine: &Engine, now| Ok(engine.has_ended() || engine.get_status(now).voters != [key]);
        let is_moved =
            |(group, result): &(&Group, &Result<()>)| result.is_ok() && group.read(can_move).unwrap_or(false);
        let moved_ids = Vec::from_iter(groups.iter().zip(&results).filter(is_moved).map(|(group, _)| group.get_id()));
        self.device.context.customer.withdraw_unsigned_purchases(&self.device.context)?;
        self.device.context.store.record_retirement(moved_ids)?;
        let retire_group =
            |(group, result): (&Group, Result<()>)| result.and_then(|()| group.update(Engine::retire_store));
        groups.iter().zip(results).map(retire_group).fold(Ok(()), Result::and)
    }
}
