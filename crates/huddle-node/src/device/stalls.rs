//! Keeps the device's known stalls, and gives them to the engines of their vendor.

use huddle_types::{Genesis, Lineage, PublicKey};

use super::Device;
use crate::device_store::{Durability, Row, StallRecord};
use crate::group::Group;
use crate::known_stalls::KnownStalls;

impl Device {
    /// Records the vendor and the lineage of `group`, which has just started. If this device is or was its staff, it becomes a known stall.
    pub(crate) fn record_group(&self, group: &Group) {
        let Ok((genesis, is_staff)) =
            group.read(|engine, _| Ok((engine.get_genesis().clone(), engine.get_own_stall_issuer().is_some())))
        else {
            return;
        };
        let vendor = genesis.extension.vendor.as_ref().map(|proof| proof.key);
        self.merge_stall_row(Row::GroupVendor(group.get_id(), vendor), Durability::Unsynced);
        let Lineage { id, generation } = genesis.get_lineage();
        let durability = if generation > 0 { Durability::Synced } else { Durability::Unsynced };
        self.merge_stall_row(Row::Lineage(group.get_id(), id, generation), durability);
        group.record_takings();
        if is_staff || vendor.is_some_and(|vendor| self.read_known_stalls(vendor).get_record(group.get_id()).is_some())
        {
            self.record_stall(&genesis);
        }
    }

    /// Makes the stall of `genesis` a known one, if it has a vendor identity.
    pub(crate) fn record_stall(&self, genesis: &Genesis) {
        let Some(record) = StallRecord::from_genesis(genesis, &self.context.secret_key.get_public_key()) else {
            return;
        };
        let (vendor, group_id) = (record.vendor, genesis.compute_group_id());
        self.context.store.stage_rows(record.is_till.then_some(Row::TrackedStall(group_id)));
        self.merge_stall_row(Row::Stall(group_id, Box::new(record)), Durability::Synced);
        let is_stall_of_vendor = |group: &Group| {
            group.read(|engine, _| Ok(engine.get_vendor_key() == Some(vendor))).is_ok_and(|is_match| is_match)
        };
        for group in self.list_groups().into_iter().filter(is_stall_of_vendor) {
            // A stopped group reads the stalls when it starts.
            let _ = group.update(|engine, now| {
                engine.handle_new_known_stall(now);
                Ok(())
            });
        }
    }

    pub(crate) fn set_current_stall(&self, vendor: PublicKey, group: &Group) {
        let row = self.context.store.lock_tables().build_current_stall_row(vendor, group.get_id());
        row.into_iter().for_each(|row| self.merge_stall_row(row, Durability::Synced));
    }

    pub(crate) fn read_known_stalls(&self, vendor: PublicKey) -> KnownStalls {
        KnownStalls::read(&self.context.store, vendor)
    }

    /// The group already runs, so a failed write must not fail the call. The store retries it.
    fn merge_stall_row(&self, row: Row, durability: Durability) {
        if let Err(error) = self.context.store.merge_rows([row], durability) {
            tracing::warn!(%error, "failed to record a group in the device store");
        }
    }
}
