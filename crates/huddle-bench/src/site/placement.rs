//! Which shard runs each device and each channel's emulator.

use std::collections::{BTreeMap, BTreeSet};

use super::plan::{GroupKind, GroupPlan, Plan};

/// How much more CPU time a device takes on a channel with a peak group than on a quiet one.
const PEAK_COST: usize = 8;
/// An emulator takes the CPU time of one in this many of its stations.
const STATIONS_PER_EMULATOR_COST: usize = 16;
/// A shard that would exceed this multiple of the mean device count is chosen last: quiet devices take memory too.
const MAX_DEVICE_COUNT_RATIO: f64 = 1.5;

/// A shard, and an index that is unique among its devices or among its emulators.
#[derive(Clone, Copy)]
pub(super) struct Location {
    pub shard: usize,
    pub port_offset: usize,
}

#[derive(Default)]
pub(super) struct Placement {
    /// The devices that are a member or a possible customer of at least one group.
    pub devices: BTreeMap<usize, Location>,
    /// The channels that have at least one such device.
    pub emulators: BTreeMap<usize, Location>,
}

#[derive(Clone, Copy, Default)]
struct ShardLoad {
    cost: usize,
    device_count: usize,
    emulator_count: usize,
}

impl Placement {
    /// Assigns each channel's devices round-robin to the least loaded shards.
    pub fn new(plan: &Plan, shard_count: usize) -> Self {
        let mut placement = Self::default();
        let mut loads = vec![ShardLoad::default(); shard_count];
        let mut shards: Vec<usize> = (0..shard_count).collect();
        let device_count = BTreeSet::from_iter(plan.groups.iter().flat_map(GroupPlan::iter_devices)).len();
        let max_device_count = (MAX_DEVICE_COUNT_RATIO * device_count as f64 / shard_count as f64).ceil() as usize;
        for (channel, groups) in plan.groups.chunks(plan.scenario.groups_per_channel).enumerate() {
            let devices: BTreeSet<_> = groups.iter().flat_map(GroupPlan::iter_devices).collect();
            if devices.is_empty() {
                continue;
            }
            let device_cost = if groups[0].kind == GroupKind::Peak { PEAK_COST } else { 1 };
            let radio_shards = (0..shard_count).step_by(plan.scenario.radio_shard_stride);
            let shard = radio_shards.min_by_key(|&shard| loads[shard].cost).expect("shard_count is positive");
            placement.emulators.insert(channel, Location { shard, port_offset: loads[shard].emulator_count });
            loads[shard].emulator_count += 1;
            loads[shard].cost += device_cost * devices.len() / STATIONS_PER_EMULATOR_COST;

            let added_count = devices.len().div_ceil(plan.scenario.shards_per_channel.min(shard_count));
            shards
                .sort_by_key(|&shard| (loads[shard].device_count + added_count > max_device_count, loads[shard].cost));
            for (device, &shard) in
                devices.into_iter().zip(shards.iter().take(plan.scenario.shards_per_channel).cycle())
            {
                placement.devices.insert(device, Location { shard, port_offset: loads[shard].device_count });
                loads[shard].device_count += 1;
                loads[shard].cost += device_cost;
            }
        }
        placement
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::site::SiteScenario;

    #[test]
    fn festival_has_60000_devices_and_no_shard_holds_a_third_of_a_group() {
        let plan = Plan::new(SiteScenario { second_group_ratio: 0.0, ..SiteScenario::default() });
        let placement = Placement::new(&plan, 150);
        assert!((60_000..61_000).contains(&placement.devices.len()), "{}", placement.devices.len());
        assert!(placement.devices.values().all(|location| location.port_offset < 700));
        for group in &plan.groups {
            let mut member_counts = [0; 150];
            group.members.iter().for_each(|member| member_counts[placement.devices[&member.device].shard] += 1);
            assert!((5..=80).contains(&group.members.len()));
            assert!(member_counts.iter().all(|&count| 3 * count < group.members.len()));
        }
    }
}
