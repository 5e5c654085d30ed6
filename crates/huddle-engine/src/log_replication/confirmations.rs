//! The durable record of which member holds which part of this device's copy, and the rule for giving the copy up.
//!
//! *Members* are the open accounts that are not customers'. A copy is *confirmed* once each of its records and
//! certificates is held by a *keeper*, or every other member holds all of it. For a device that has left, every member is
//! a keeper, since it will hand over in turn. In a closed group, the keepers of a member are those with lower account ids.
//! No two devices thus rely on each other, and the oldest holder of a record keeps it until no member lacks it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use huddle_catchup::Inventory;
use huddle_store::{Result as StoreResult, Store, Table, subtract_range};
use huddle_types::{Account, AccountId, AccountStatus, Height, Voter};
use serde::{Deserialize, Serialize};

use super::Context;
use super::gaps::Gaps;

const RECORD: Table<(), Record> = Table::new("engine.log_confirmations");
/// Up to format version 4, it had a row from a request to leave until the handover was confirmed.
const LEGACY_PENDING_HANDOVER: Table<(), bool> = Table::new("engine.pending_handover");
/// The ranges that are kept per member. Later ones count once backfill has merged the earlier ones.
const MAX_STORED_RANGE_COUNT: usize = 256;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Record {
    /// True from a request to leave until its first handover has ended.
    is_handover_due: bool,
    /// What the device held at its first handover after it left. No member relies on what it fetches later.
    copy_at_leave: Option<Inventory>,
    by_member: BTreeMap<AccountId, Inventory>,
}

#[derive(Default)]
pub(super) struct Confirmations {
    record: Record,
    saved_record: Record,
    /// Whether an earlier release recorded the handover as incomplete.
    has_legacy_row: bool,
    /// Whether a member was archived at this height. Finding that out scans all archived accounts.
    has_archived_member: Cell<Option<(Height, bool)>>,
}

/// Removes what `held` covers from `inventory`. Its `linked_epoch` becomes 0 if `held` has those certificates.
fn subtract_inventory(inventory: &mut Inventory, held: &Inventory) {
    held.ranges.iter().filter(|range| !range.is_empty()).for_each(|range| subtract_range(&mut inventory.ranges, range));
    if held.linked_epoch >= inventory.linked_epoch {
        inventory.linked_epoch = 0;
    }
}

fn contains_inventory(held: &Inventory, inventory: &Inventory) -> bool {
    let mut remainder = inventory.clone();
    subtract_inventory(&mut remainder, held);
    remainder == Inventory::default()
}

/// Returns whether `account` belongs to a member other than this device.
pub(super) fn is_other_member(context: &Context, account: &Account) -> bool {
    let is_customer = account.extension.is_customer && !context.ledger.is_host(account.id);
    account.is_open() && !is_customer && Some(account.id) != context.account
}

fn is_keeper(context: &Context, member: AccountId) -> bool {
    context.is_account_closed || Some(member) < context.account
}

impl Confirmations {
    pub fn load(store: &Store) -> StoreResult<Self> {
        let record = store.get_row(&RECORD, &())?.unwrap_or_default();
        let has_legacy_row = store.get_row(&LEGACY_PENDING_HANDOVER, &())?.is_some();
        Ok(Self { saved_record: record.clone(), record, has_legacy_row, ..Self::default() })
    }

    pub fn save_changes(&mut self, store: &mut Store) {
        if self.record != self.saved_record {
            store.put_row(&RECORD, &(), &self.record);
            self.saved_record = self.record.clone();
        }
    }

    pub fn is_handover_due(&self) -> bool {
        self.record.is_handover_due
    }

    pub fn set_handover_due(&mut self, is_due: bool) {
        self.record.is_handover_due = is_due;
    }

    /// Fixes the copy of a device that has left.
    pub fn freeze_copy(&mut self, context: &Context) {
        if context.is_account_closed && self.record.copy_at_leave.is_none() {
            self.record.copy_at_leave = Some(self.build_copy(context));
        }
    }

    /// Forgets an earlier leave, because the account is open again. Other members may now rely on this copy.
    pub fn clear_confirmations(&mut self) {
        (self.record.copy_at_leave, self.record.by_member) = Default::default();
    }

    pub fn has_confirmation(&self) -> bool {
        !self.record.by_member.is_empty()
    }

    pub fn discard_confirmations(&mut self, is_discarded: impl Fn(AccountId) -> bool) {
        self.record.by_member.retain(|&member, _| !is_discarded(member));
    }

    /// Returns whether the copy's state no longer depends on a member other than `rechecked_members`.
    pub fn is_recheck_complete(&self, context: &Context, rechecked_members: &BTreeSet<AccountId>) -> bool {
        let is_rechecked_keeper =
            |member: &AccountId| rechecked_members.contains(member) && is_keeper(context, *member);
        self.record.by_member.keys().all(|member| rechecked_members.contains(member))
            || self.list_complete_members(context).iter().any(is_rechecked_keeper)
    }

    /// Adds `held` to what `member` has confirmed.
    pub fn insert_confirmation(&mut self, member: AccountId, held: &Inventory) {
        let confirmed = self.record.by_member.entry(member).or_default();
        confirmed.linked_epoch = confirmed.linked_epoch.max(held.linked_epoch);
        confirmed.ranges.extend(held.ranges.iter().filter(|range| !range.is_empty()).cloned());
        confirmed.ranges.sort_by_key(|range| range.start);
        confirmed.ranges.dedup_by(|next, range| {
            let is_adjacent = next.start <= range.end;
            range.end = if is_adjacent { range.end.max(next.end) } else { range.end };
            is_adjacent
        });
        confirmed.ranges.truncate(MAX_STORED_RANGE_COUNT);
    }

    /// Returns what this device must not take away. It includes the records of a commit that has yet to finish.
    pub fn build_copy(&self, context: &Context) -> Inventory {
        match &self.record.copy_at_leave {
            _ if context.is_customer || context.account.is_none() => Inventory::default(),
            Some(copy) => copy.clone(),
            None => Gaps::from_store(context.store).build_inventory(context.store.get_log_length()),
        }
    }

    /// Returns the part of the copy that no keeper has confirmed.
    pub fn build_unconfirmed_inventory(&self, context: &Context) -> Inventory {
        let mut inventory = self.build_copy(context);
        for (_, held) in self.record.by_member.iter().filter(|(member, _)| is_keeper(context, **member)) {
            subtract_inventory(&mut inventory, held);
        }
        inventory
    }

    /// Returns the members that have confirmed the whole copy.
    pub fn list_complete_members(&self, context: &Context) -> Vec<AccountId> {
        let copy = self.build_copy(context);
        self.record.by_member.iter().filter(|(_, held)| contains_inventory(held, &copy)).map(|(id, _)| *id).collect()
    }

    pub fn is_copy_confirmed(&self, context: &Context) -> bool {
        if self.build_unconfirmed_inventory(context) == Inventory::default() || self.is_legacy_copy_confirmed(context) {
            return true;
        }
        let complete_members = self.list_complete_members(context);
        let mut members = context.ledger.iter_accounts().filter(|account| is_other_member(context, account));
        // Voters that have left still need this device's events, until they have closed the group with it.
        let is_other_voter = |voter: &Voter| Some(voter.account) != context.account;
        members.all(|member| complete_members.contains(&member.id))
            && (context.ledger.is_dissolved() || !context.ledger.roster().voters.iter().any(is_other_voter))
            && !self.has_archived_member(context)
    }

    fn is_legacy_copy_confirmed(&self, context: &Context) -> bool {
        let has_left = || {
            let account = context.account.and_then(|id| context.ledger.get_account(id));
            context.is_account_closed && account.is_none_or(|account| account.status == AccountStatus::Left)
        };
        !context.ledger.genesis().is_v5() && context.is_leaving && !self.has_legacy_row && has_left()
    }

    /// Returns whether the ledger has archived an absent member. If the store cannot tell, it may have.
    fn has_archived_member(&self, context: &Context) -> bool {
        let height = context.ledger.height();
        if let Some((_, has_member)) = self.has_archived_member.get().filter(|(cached, _)| *cached == height) {
            return has_member;
        }
        let has_member = context.store.list_archived_accounts().map_or(true, |list| {
            let mut accounts = list.iter().map(|archived| &archived.account);
            accounts.any(|account| context.ledger.is_archived(account.id) && is_other_member(context, account))
        });
        self.has_archived_member.set(Some((height, has_member)));
        has_member
    }
}
