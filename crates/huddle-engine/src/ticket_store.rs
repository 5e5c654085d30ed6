//! The prepaid tickets of a device, which all its engines share.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use huddle_types::{
    Account, Amount, BearerTicket, BlockSegment, Genesis, GroupId, Hash, Item, PublicKey, SignedRange, TicketRevocation,
};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// A ticket, with the offsets that this device has signed over to groups and the value that came back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldTicket {
    /// The ticket and its secret key.
    pub bearer: BearerTicket,
    /// The issuer's order to refuse the lost ticket that this one replaces.
    pub revocation: Option<TicketRevocation>,
    /// Whether the ticket was restored from another device, which may have spent any part of it. Nothing is drawn on it.
    #[serde(skip)]
    pub is_unverified: bool,
    /// Whether the ticket is from release 0.1, and its user has yet to confirm that it is no backup's. Nothing is drawn on it.
    #[serde(skip)]
    pub is_unconfirmed: bool,
    /// Whether the device has seen the issuer's order to refuse the ticket. Nothing is drawn on it.
    #[serde(skip)]
    pub is_blocked: bool,
    /// What this device has signed and got back.
    pub usage: TicketUsage,
}

/// The offsets of a ticket that a device has signed over to groups, and the value that came back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketUsage {
    /// No offset from here on has been signed.
    signed_end: Amount,
    groups: BTreeMap<GroupId, GroupUse>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct GroupUse {
    /// The offsets signed for the group, in increasing order.
    signed: Vec<Range<Amount>>,
    /// How much of them the group is proven to have refused or refunded.
    returned: Amount,
}

/// Stands for all the stalls that the device has paid without an account. Their requests are stored one by one, so a
/// ticket's usage does not grow with their number.
const VISITED_STALLS: GroupId = GroupId([0; 32]);

impl TicketUsage {
    /// Makes `amount` spendable again, which a stall's receipt proves to be refused or refunded.
    pub fn add_sale_return(&mut self, amount: Amount) {
        self.groups.entry(VISITED_STALLS).or_default().returned += amount;
    }

    /// Returns the sum of [`Self::add_sale_return`].
    pub fn sum_sale_returns(&self) -> Amount {
        self.groups.get(&VISITED_STALLS).map_or(0, |used| used.returned)
    }

    /// Counts the offsets below `end` as spent, in groups that are not known.
    pub fn advance_signed_end(&mut self, end: Amount) {
        self.signed_end = self.signed_end.max(end);
    }
}

impl HeldTicket {
    /// Returns the end of the offsets that are signed for `group`.
    pub fn get_signed_end_in(&self, group: &GroupId) -> Amount {
        self.usage.groups.get(group).and_then(|used| used.signed.last()).map_or(0, |range| range.end)
    }

    /// Wraps a ticket of which no part has been signed.
    pub fn new(bearer: BearerTicket) -> Self {
        let usage = TicketUsage::default();
        Self { bearer, revocation: None, is_unverified: false, is_unconfirmed: false, is_blocked: false, usage }
    }

    /// Returns whether the ticket may have draws that its `usage` does not record.
    pub fn has_unknown_usage(&self) -> bool {
        self.is_unverified || self.is_unconfirmed
    }

    /// Returns the value that any group can still receive.
    pub fn get_remaining_value(&self) -> Amount {
        self.get_spendable_end().saturating_sub(self.usage.signed_end)
    }

    /// Returns the offset from which nothing has been signed. It decreases only by draws that never left the device.
    pub fn get_signed_end(&self) -> Amount {
        self.usage.signed_end
    }

    /// Records that `offsets`, none of which is signed for another group, are signed for `group`.
    pub fn record_range(&mut self, group: GroupId, offsets: Range<Amount>) {
        self.usage.advance_signed_end(offsets.end);
        let signed = &mut self.usage.groups.entry(group).or_default().signed;
        let adjacent = signed.extract_if(.., |range| range.start <= offsets.end && offsets.start <= range.end);
        let merged =
            adjacent.fold(offsets.clone(), |merged, range| merged.start.min(range.start)..merged.end.max(range.end));
        signed.insert(signed.partition_point(|range| range.start < merged.start), merged);
    }

    /// Returns whether `range` counts as spent, and no group lists any part of it. Release 0.1 listed only the last range.
    pub(crate) fn is_unlisted(&self, range: &SignedRange) -> bool {
        let mut listed = self.usage.groups.values().flat_map(|used| &used.signed);
        range.get_amount() > 0
            && range.end <= self.usage.signed_end
            && listed.all(|offsets| range.count_offsets_in(offsets) == 0)
    }

    /// Frees the offsets from `start` on that are signed for `group`, whose signatures have never left the device. Those
    /// below another group's stay signed.
    pub(crate) fn release_offsets(&mut self, group: &GroupId, start: Amount) {
        let TicketUsage { signed_end, groups } = &mut self.usage;
        if let Some(GroupUse { signed, .. }) = groups.get_mut(group)
            && let Some(last) = signed.last_mut().filter(|last| last.end == *signed_end)
        {
            last.end = start.clamp(last.start, last.end);
            *signed_end = last.end;
            signed.pop_if(|last| last.is_empty());
        }
    }

    /// Returns the end of the offsets that the holder can sign without spending more than the ticket's value.
    pub(crate) fn get_spendable_end(&self) -> Amount {
        let end = self.sum_value_and_returns().min(self.bearer.ticket.get_offset_limit());
        if self.is_unverified || self.is_blocked { 0 } else { end }
    }

    /// Returns the returned value that exceeds the ticket's offset limit.
    pub(crate) fn get_excess_returns(&self) -> Amount {
        self.sum_value_and_returns().saturating_sub(self.bearer.ticket.get_offset_limit())
    }

    fn sum_value_and_returns(&self) -> Amount {
        self.usage.groups.values().map(|used| used.returned).fold(self.bearer.ticket.value, Amount::saturating_add)
    }

    /// Returns the lowest offset from which nothing is signed for a group other than `group`. Signing an offset again for
    /// the same group is no double draw, which recovers a draw that never left the device.
    pub(crate) fn get_cursor(&self, group: &GroupId) -> Amount {
        let last_range = self.usage.groups.get(group).and_then(|used| used.signed.last());
        last_range.filter(|range| range.end == self.usage.signed_end).map_or(self.usage.signed_end, |range| range.start)
    }

    /// Returns the value that a final state of `group` gives back, and that [`Self::record_return`] has not recorded.
    pub(crate) fn compute_return(&self, group: &GroupId, state: FinalState) -> Amount {
        let (key, unlisted) = (&self.bearer.ticket.key, GroupUse::default());
        // The counter of release 0.2 has no groups, so a file that it has advanced counts draws that it does not list.
        let is_counted = state.account.is_some_and(|account| account.get_next_offset(key) <= self.usage.signed_end);
        let Some(used) = self.usage.groups.get(group).or(is_counted.then_some(&unlisted)) else { return 0 };
        let final_end = match state.account {
            _ if state.is_dissolved => Amount::MAX,
            Some(account) if state.is_v3 => account.get_next_offset(key),
            _ => 0,
        };
        let drawn = state.account.map_or(&[][..], |account| account.get_drawn_ranges(key));
        let count_refused = |signed: &Range<Amount>| {
            let offsets = signed.start..signed.end.min(final_end).max(signed.start);
            let credited: Amount = drawn.iter().map(|range| range.count_offsets_in(&offsets)).sum();
            (offsets.end - offsets.start).saturating_sub(credited)
        };
        let refunded = state.account.map_or(0, |account| account.get_ticket_returns(key).refunded);
        used.signed.iter().map(count_refused).fold(refunded, Amount::saturating_add).saturating_sub(used.returned)
    }

    /// Makes the value that `state` gives back spendable. The evidence of `state` must be durable.
    pub(crate) fn record_return(&mut self, group: &GroupId, state: FinalState) {
        let amount = self.compute_return(group, state);
        if amount > 0 {
            self.usage.groups.entry(*group).or_default().returned += amount;
        }
    }
}

/// What a final state of a group says about a holder.
#[derive(Clone, Copy)]
pub(crate) struct FinalState<'a> {
    /// `None` if the holder has no account.
    pub account: Option<&'a Account>,
    pub is_dissolved: bool,
    /// Whether the group refuses the offsets below [`Account::get_next_offset`].
    pub is_v3: bool,
}

/// Durable storage of a device's tickets, ticket blocks and known stalls. An engine keeps no copy of them. It calls it synchronously, before a draw leaves the device.
pub trait TicketStore: Send + Sync {
    /// Returns the tickets, oldest first.
    fn list_tickets(&self) -> Vec<HeldTicket>;

    /// Runs `update` with exclusive access and syncs its changes. On an error the changes must not be used.
    fn update_tickets(&self, update: &mut dyn FnMut(&mut Vec<HeldTicket>)) -> Result<()>;

    /// Syncs `statement`, the proof file which shows that `group` gave ticket value back. It replaces the group's last.
    fn save_evidence(&self, group: &GroupId, statement: &str) -> Result<()>;

    /// Returns whether the device holds a segment of the block list of `issuer`.
    fn has_block_list(&self, _issuer: &PublicKey) -> bool {
        false
    }

    /// Returns whether [`Self::list_blocks`] or [`Self::is_blocked_by_other_stall`] may name any ticket of `issuer`.
    fn has_blocks(&self, _issuer: &PublicKey) -> bool {
        false
    }

    /// Returns the revocations and proofs that may block the ticket with `key`. The caller verifies the revocations.
    fn list_blocks(&self, _issuer: &PublicKey, _key: &PublicKey) -> Vec<Item> {
        Vec::new()
    }

    /// Returns whether one of the device's stalls blocks the ticket with `key`, in a record that the device may lack.
    fn is_blocked_by_other_stall(&self, _issuer: &PublicKey, _key: &PublicKey) -> bool {
        false
    }

    /// Returns the genesis records of the stalls of `vendor` of whose staff the device is or was.
    fn list_known_stalls(&self, _vendor: &PublicKey) -> Vec<Genesis> {
        Vec::new()
    }

    /// Records that the device, as staff, has left the vendor's stall `group`, or that it `is_dissolved`. Calls repeat.
    fn record_stall_end(&self, _group: &GroupId, _is_dissolved: bool) {}

    /// Returns the ids of the segments of the block list of `issuer` that the device holds.
    fn list_block_segment_ids(&self, _issuer: &PublicKey) -> BTreeSet<Hash> {
        BTreeSet::new()
    }

    /// Returns the encoding of the segment `id`, unless it cannot be read.
    fn read_block_segment(&self, _id: &Hash) -> Option<Vec<u8>> {
        None
    }

    /// Durably adds the verified `segment`.
    fn save_block_segment(&self, _segment: &BlockSegment) -> Result<()> {
        Err(Error::Storage("this ticket store keeps no block list".to_owned()))
    }

    /// Returns whether another device has held this device's key, and so may have paid a stall as a customer without an account.
    fn is_key_imported(&self) -> bool {
        false
    }
}
