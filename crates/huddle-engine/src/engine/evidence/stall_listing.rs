//! The vendor's stalls that this device knows, and which of them this stall's ledger must list.
//!
//! Settlement expects a statement of each stall that another one lists or replaces. So a stall whose devices are all lost
//! is still reported if one of them was also staff of another stall.

use huddle_types::{Genesis, GroupId, Item};

#[derive(Default)]
pub(super) struct StallListing {
    known_stalls: Vec<Genesis>,
    is_submitted: bool,
}

fn get_previous_group(genesis: &Genesis) -> Option<GroupId> {
    genesis.extension.vendor.as_ref()?.previous_group
}

impl StallListing {
    pub fn get_known_stalls(&self) -> &[Genesis] {
        &self.known_stalls
    }

    pub fn set_known_stalls(&mut self, known_stalls: Vec<Genesis>) {
        if known_stalls != self.known_stalls {
            *self = Self { known_stalls, is_submitted: false };
        }
    }

    /// Returns the items for the stall `own_id`, once per change of the known stalls. A stall with a successor needs no
    /// item, because that names it. It gets none either, because its till is usually lost and would never answer.
    pub fn poll_items(&mut self, own_id: &GroupId) -> Vec<Item> {
        if std::mem::replace(&mut self.is_submitted, true) {
            return Vec::new();
        }
        let replaced_ids = Vec::from_iter(self.known_stalls.iter().filter_map(get_previous_group));
        let is_listed = |id: GroupId| id != *own_id && !replaced_ids.contains(&id) && !replaced_ids.contains(own_id);
        let listed = self.known_stalls.iter().filter(|genesis| is_listed(genesis.compute_group_id()));
        listed.map(|genesis| Item::ListStall(Box::new(genesis.clone()))).collect()
    }
}
