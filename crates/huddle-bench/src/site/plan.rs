//! Who is in which group, and when. Times are seconds from the start of the run.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::scenario::SiteScenario;
use crate::scenario::Behavior;

/// The shortest time for which a device stays awake or asleep.
const MIN_INTERVAL_S: f64 = 10.0;
/// The largest fraction of its time that one device sleeps.
const MAX_ASLEEP_RATIO: f64 = 0.75;

pub(super) struct Plan {
    pub scenario: SiteScenario,
    pub groups: Vec<GroupPlan>,
    pub devices: Vec<DevicePlan>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum GroupKind {
    /// A full group at peak load, whose members pay each other from the issuer's top-ups.
    Peak,
    /// Its members pay each other on credit.
    Kitty,
    /// Its members are a vendor's staff, whom customers without a ledger pay from tickets.
    Stall,
}

impl GroupKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Peak => "peak",
            Self::Kitty => "kitty",
            Self::Stall => "stall",
        }
    }
}

pub(super) struct GroupPlan {
    pub channel: usize,
    pub kind: GroupKind,
    pub transfers_per_s: f64,
    /// When the first member other than the founder may join.
    pub open_s: f64,
    /// When transfers are scheduled.
    pub load_s: Range<f64>,
    /// When the founder dissolves the group.
    pub close_s: f64,
    /// The founder comes first. Empty if `only_groups` excludes the group.
    pub members: Vec<Membership>,
    /// The devices that may buy at a stall: the honest ones on its channel that are no stall's staff.
    pub customers: Vec<usize>,
}

impl GroupPlan {
    /// Iterates over the devices of the members and the customers.
    pub fn iter_devices(&self) -> impl Iterator<Item = usize> {
        self.members.iter().map(|member| member.device).chain(self.customers.iter().copied())
    }
}

#[derive(Clone, Copy)]
pub(super) struct Membership {
    pub group: usize,
    pub device: usize,
    pub join_s: f64,
    /// When the member leaves with notice.
    pub leave_s: Option<f64>,
}

pub(super) struct DevicePlan {
    pub channel: usize,
    pub behavior: Option<Behavior>,
    /// When its process runs, in order.
    pub uptimes: Vec<Uptime>,
}

#[derive(Clone)]
pub(super) struct Uptime {
    pub interval_s: Range<f64>,
    /// Whether the device gives notice of sleep at the end.
    pub gives_notice: bool,
}

pub(super) fn draw_exponential(rng: &mut impl Rng, mean: f64) -> f64 {
    -mean * rng.random_range(f64::EPSILON..1.0).ln()
}

impl Plan {
    pub fn new(scenario: SiteScenario) -> Self {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(scenario.seed);
        let sizes = draw_group_sizes(&scenario, rng);
        let mut plan = Self { scenario, groups: Vec::new(), devices: Vec::new() };
        sizes.into_iter().for_each(|size| plan.add_group(size, rng));
        for group in 0..plan.groups.len() {
            plan.add_visits(group, rng);
        }
        plan.assign_customers();
        for (index, group) in plan.groups.iter_mut().enumerate() {
            if !plan.scenario.only_groups.is_empty() && !plan.scenario.only_groups.contains(&index) {
                (group.members, group.customers) = Default::default();
            }
        }
        plan
    }

    /// Returns the indices of the groups on `channel`.
    pub fn get_channel_groups(&self, channel: usize) -> Range<usize> {
        let count = self.scenario.groups_per_channel;
        channel * count..((channel + 1) * count).min(self.groups.len())
    }

    pub fn list_memberships(&self, device: usize) -> Vec<Membership> {
        let groups = &self.groups[self.get_channel_groups(self.devices[device].channel)];
        groups.iter().flat_map(|group| &group.members).filter(|member| member.device == device).copied().collect()
    }

    fn add_group(&mut self, size: usize, rng: &mut impl Rng) {
        let scenario = &self.scenario;
        let group = self.groups.len();
        let channel = group / scenario.groups_per_channel;
        let peak_count = (scenario.peak_group_ratio * scenario.group_count as f64).ceil() as usize;
        let is_peak = group.is_multiple_of(scenario.groups_per_channel) && channel < peak_count;
        let size = if is_peak { scenario.members_max } else { size };
        // The stalls are evenly spaced among the groups, so that every channel has its share.
        let count_stalls = |group_count: usize| (scenario.stall_ratio * group_count as f64) as usize;
        let (kind, transfers_per_s) = match is_peak {
            true => (GroupKind::Peak, scenario.peak_transfers_per_s),
            false if count_stalls(group + 1) > count_stalls(group) => {
                (GroupKind::Stall, draw_exponential(rng, scenario.purchases_per_s))
            }
            false => (GroupKind::Kitty, draw_exponential(rng, scenario.quiet_transfers_per_s)),
        };
        let member_count = match kind {
            GroupKind::Stall if size >= 4 && rng.random_bool(scenario.four_till_ratio) => 4,
            GroupKind::Stall => 1,
            _ => size,
        };

        let start_s = rng.random_range(0.0..scenario.ramp_s);
        let (mut open_s, mut load_s) = (start_s, scenario.get_load_start_s()..scenario.get_load_end_s());
        if !is_peak && rng.random_bool(scenario.transient_group_ratio) {
            load_s.start += rng.random_range(0.0..0.4) * scenario.duration_s;
            load_s.end -= rng.random_range(0.0..0.4) * scenario.duration_s;
            open_s = load_s.start - scenario.formation_s;
        }
        let behavior =
            scenario.behaviors.choose(rng).copied().filter(|_| rng.random_bool(scenario.dishonest_group_ratio));
        let close_s = load_s.end + scenario.drain_s + rng.random_range(0.0..scenario.get_closing_window_s());
        let join_window_s = scenario.formation_s / 4.0;
        let (members, customers) = Default::default();
        self.groups.push(GroupPlan { channel, kind, transfers_per_s, open_s, load_s, close_s, members, customers });

        // Fewer than a third of the members ever cheat, sleep or depart, so the plan alone never removes a quorum.
        let unreliable_count = (member_count - 1) / 3;
        self.add_member(group, start_s, start_s);
        for index in 1..member_count {
            let device = self.add_member(group, start_s, open_s + rng.random_range(0.0..join_window_s));
            if index == 1 && unreliable_count > 0 && behavior.is_some() {
                self.devices[device].behavior = behavior;
            } else if index <= unreliable_count && kind != GroupKind::Stall {
                self.add_churn(group, size as f64 / unreliable_count as f64, rng);
            }
        }
        // The rest of a stall's size are devices that are in no group.
        (member_count..size).for_each(|_| _ = self.add_device(channel, start_s));
    }

    fn assign_customers(&mut self) {
        let stalls = self.groups.iter().filter(|group| group.kind == GroupKind::Stall);
        let staff = BTreeSet::from_iter(stalls.flat_map(GroupPlan::iter_devices));
        let mut customers_by_channel = vec![Vec::new(); self.groups.len().div_ceil(self.scenario.groups_per_channel)];
        for (index, device) in self.devices.iter().enumerate() {
            customers_by_channel[device.channel]
                .extend((device.behavior.is_none() && !staff.contains(&index)).then_some(index));
        }
        for stall in self.groups.iter_mut().filter(|group| group.kind == GroupKind::Stall) {
            stall.customers.clone_from(&customers_by_channel[stall.channel]);
        }
    }

    fn add_device(&mut self, channel: usize, start_s: f64) -> usize {
        let uptime = Uptime { interval_s: start_s..self.scenario.get_end_s(), gives_notice: false };
        self.devices.push(DevicePlan { channel, behavior: None, uptimes: vec![uptime] });
        self.devices.len() - 1
    }

    fn add_member(&mut self, group: usize, start_s: f64, join_s: f64) -> usize {
        let device = self.add_device(self.groups[group].channel, start_s);
        self.groups[group].members.push(Membership { group, device, join_s, leave_s: None });
        device
    }

    /// Makes the newest member of `group` either depart and be replaced, or sleep. It bears the churn of `weight`
    /// members.
    fn add_churn(&mut self, group: usize, weight: f64, rng: &mut impl Rng) {
        let (churn, load_s) = (self.scenario.churn.clone(), self.groups[group].load_s.clone());
        // The end of the load would wake every sleeper of the site at the same instant.
        let last_wake_s = self.groups[group].close_s - self.scenario.drain_s;
        let member = self.groups[group].members.last_mut().expect("the group has a member");
        let uptimes = &mut self.devices[member.device].uptimes;
        if rng.random::<f64>() < weight * churn.hourly_ratio / 2.0 * (load_s.end - load_s.start) / 3600.0 {
            let departure_s = rng.random_range(load_s);
            if rng.random_bool(churn.silent_ratio) {
                uptimes[0].interval_s.end = departure_s;
            } else {
                member.leave_s = Some(departure_s);
            }
            self.add_member(group, departure_s, departure_s);
            return;
        }
        let asleep_ratio = (weight * churn.asleep_ratio).min(MAX_ASLEEP_RATIO);
        let awake_mean_s = churn.sleep_mean_s * (1.0 - asleep_ratio) / asleep_ratio;
        let mut sleep_s = load_s.start + draw_exponential(rng, awake_mean_s);
        while sleep_s + MIN_INTERVAL_S < load_s.end {
            let wake_s = (sleep_s + draw_exponential(rng, churn.sleep_mean_s).max(MIN_INTERVAL_S)).min(last_wake_s);
            let Range { start, end } = uptimes.pop().expect("a device has an uptime").interval_s;
            uptimes.push(Uptime { interval_s: start..sleep_s, gives_notice: !rng.random_bool(churn.silent_ratio) });
            uptimes.push(Uptime { interval_s: wake_s..end, gives_notice: false });
            sleep_s = wake_s + draw_exponential(rng, awake_mean_s).max(MIN_INTERVAL_S);
        }
    }

    /// Moves the members that leave `group` to another group on its channel, and adds some others to a second group.
    fn add_visits(&mut self, group: usize, rng: &mut impl Rng) {
        if self.groups[group].kind == GroupKind::Stall {
            return;
        }
        for index in 1..self.groups[group].members.len() {
            let Membership { device, join_s, leave_s, .. } = self.groups[group].members[index];
            let is_eligible = self.devices[device].behavior.is_none() && self.list_memberships(device).len() == 1;
            if !is_eligible || (leave_s.is_none() && !rng.random_bool(self.scenario.second_group_ratio)) {
                continue;
            }
            let join_s = leave_s.unwrap_or_else(|| rng.random_range(self.groups[group].load_s.clone()).max(join_s));
            let targets = self.get_channel_groups(self.groups[group].channel).filter(|&target| {
                let GroupPlan { kind, load_s, members, .. } = &self.groups[target];
                target != group
                    && *kind != GroupKind::Stall
                    && load_s.contains(&join_s)
                    && members.len() < self.scenario.members_max
            });
            if let Some(group) = targets.choose(rng) {
                self.groups[group].members.push(Membership { group, device, join_s, leave_s: None });
            }
        }
    }
}

/// Returns evenly spaced quantiles of a power distribution with the scenario's bounds and mean, in random order.
fn draw_group_sizes(scenario: &SiteScenario, rng: &mut impl Rng) -> Vec<usize> {
    let span = (scenario.members_max - scenario.members_min) as f64;
    let exponent = span / (scenario.members_mean - scenario.members_min as f64).max(f64::EPSILON) - 1.0;
    let quantiles = (0..scenario.group_count).map(|index| (index as f64 + 0.5) / scenario.group_count as f64);
    let mut sizes: Vec<_> =
        quantiles.map(|quantile| scenario.members_min + (span * quantile.powf(exponent)).round() as usize).collect();
    sizes.shuffle(rng);
    sizes
}
