//! Divides a channel among the groups that use it.
//!
//! A fluid server works off each group's overheard datagrams, at rates in proportion to the groups' sizes. This group's
//! fraction is what it would get there if it always had something to send. So a group gets all that the others leave, as soon
//! as they leave it, and busy groups have equal periods.

use std::collections::BTreeMap;

use huddle_types::{Instant, PeerId};

use crate::peer_table::PeerTable;

/// A backlogged group's airtime counts this many times, so that a group which uses nearly all of its part keeps all of it.
const DEMAND_FACTOR: f64 = 1.2;
/// The same for any other group. The bursts of many quiet groups rarely coincide, and a slowed one takes more frames.
const BURST_FACTOR: f64 = 0.8;
/// The airtime for which a group keeps its part after its last datagram.
const MAX_BACKLOG_S: f64 = 0.06;
/// The least fraction that a group claims, however many other senders it hears.
const MIN_FRACTION: f64 = 0.01;

#[derive(Default)]
struct Group {
    members: PeerTable<()>,
    backlog_s: f64,
}

#[derive(Default)]
pub(super) struct OtherGroups {
    /// By group hint. Groups with the same hint count as one, with the members of all.
    groups: BTreeMap<u8, Group>,
}

impl OtherGroups {
    pub fn record_airtime(&mut self, now: Instant, peer: PeerId, group_hint: u8, airtime_s: f64) {
        let group = self.groups.entry(group_hint).or_default();
        group.members.get_or_insert(now, peer);
        let is_backlogged = 3.0 * group.backlog_s > 2.0 * MAX_BACKLOG_S;
        group.backlog_s += airtime_s * if is_backlogged { DEMAND_FACTOR } else { BURST_FACTOR };
    }

    /// Returns the fraction that a group of `member_count` members gets if every group is backlogged.
    pub fn compute_equal_fraction(&self, member_count: usize) -> f64 {
        let other_count: usize = self.groups.values().map(|group| group.members.len()).sum();
        (member_count as f64 / (member_count + other_count) as f64).max(MIN_FRACTION)
    }

    /// Divides the `airtime_s` that was available since the last call, and returns the fraction that a group of
    /// `member_count` members gets.
    pub fn divide_airtime(&mut self, now: Instant, airtime_s: f64, member_count: usize) -> f64 {
        self.groups.retain(|_, group| {
            group.members.remove_expired(now);
            group.members.len() > 0
        });
        let get_member_backlog_s = |group: &Group| group.backlog_s / group.members.len() as f64;
        let mut groups = Vec::from_iter(self.groups.values_mut());
        groups.sort_by(|left, right| get_member_backlog_s(left).total_cmp(&get_member_backlog_s(right)));
        let mut unserved_count = member_count + groups.iter().map(|group| group.members.len()).sum::<usize>();
        let mut remaining_s = airtime_s;
        for group in groups {
            let served_s = group.backlog_s.min(remaining_s * group.members.len() as f64 / unserved_count as f64);
            group.backlog_s = (group.backlog_s - served_s).min(MAX_BACKLOG_S);
            remaining_s -= served_s;
            unserved_count -= group.members.len();
        }
        (remaining_s / airtime_s).max(MIN_FRACTION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the fraction that a group gets beside `group_count` others of its size, which together use `load`.
    fn measure_fraction(group_count: u8, load: f64) -> f64 {
        let (mut others, mut fraction) = (OtherGroups::default(), 0.0);
        for _ in 0..50 {
            for hint in 0..group_count {
                others.record_airtime(Instant(0), PeerId(0), hint, 0.2 * load / f64::from(group_count));
            }
            fraction = others.divide_airtime(Instant(0), 0.2, 1);
        }
        fraction
    }

    #[test]
    fn quiet_groups_leave_room_for_a_burst_and_backlogged_ones_get_equal_parts() {
        assert!(measure_fraction(30, 0.9) > 0.25);
        assert!((measure_fraction(3, 1.1) - 0.25).abs() < 0.01);
    }
}
