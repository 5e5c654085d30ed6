//! Which of the vendor's stalls that this device knows this stall's ledger must list.
//!
//! Settlement expects a statement of each stall that another one lists or replaces. So a stall whose devices are all lost
//! is still reported if one of them was also staff of another stall.

use huddle_types::{Genesis, GroupId, Instant, Item};

#[derive(Default)]
pub(crate) struct StallListing {
    changed_at: Instant,
    is_submitted: bool,
}

fn get_previous_group(genesis: &Genesis) -> Option<GroupId> {
    genesis.extension.vendor.as_ref()?.previous_group
}

impl StallListing {
    /// Records that the device knows a further stall.
    pub fn handle_change(&mut self, now: Instant) {
        *self = Self { changed_at: now, is_submitted: false };
    }

    pub fn has_unsubmitted_items(&self) -> bool {
        !self.is_submitted
    }

    /// Returns the items for the stall `own_id`, once per change of the known stalls. A stall with a successor needs no
    /// item, because that names it. Its till is usually lost and would never answer, so it gets its items only once
    /// `voter_heard_at` follows the change. A failover stall is no successor: a till must learn of it as soon as it returns.
    pub fn poll_items(
        &mut self,
        own_id: &GroupId,
        known_stalls: &[Genesis],
        voter_heard_at: Option<Instant>,
    ) -> Vec<Item> {
        let is_replaced = |id: GroupId| known_stalls.iter().any(|each| get_previous_group(each) == Some(id));
        let has_successor = known_stalls.iter().any(|each| each.get_replaced_stall() == Some(*own_id));
        if self.is_submitted || has_successor && voter_heard_at <= Some(self.changed_at) {
            return Vec::new();
        }
        self.is_submitted = true;
        let is_listed = |id: GroupId| id != *own_id && !is_replaced(id);
        let listed = known_stalls.iter().filter(|genesis| is_listed(genesis.compute_group_id()));
        listed.map(|genesis| Item::ListStall(Box::new(genesis.clone()))).collect()
    }
}
