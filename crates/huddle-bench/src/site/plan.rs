//! Who is in which group, and when. Times are seconds from the start of the run.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, RngExt, SeedableRng};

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

pub(super) struct GroupPlan {
    pub channel: usize,
    pub is_peak: bool,
    pub transfers_per_s: f64,
    /// When the first member other than the founder may join.
    pub open_s: f64,
    /// When transfers are scheduled.
    pub load_s: Range<f64>,
    /// When the founder dissolves the group.
    pub close_s: f64,
    /// The founder comes first. Empty if `only_groups` excludes the group.
    pub members: Vec<Membership>,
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
        for (index, group) in plan.groups.iter_mut().enumerate() {
            if !plan.scenario.only_groups.is_empty() && !plan.scenario.only_groups.contains(&index) {
                group.members.clear();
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
        let transfers_per_s =
            if is_peak { scenario.peak_transfers_per_s } else { draw_exponential(rng, scenario.quiet_transfers_per_s) };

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
        self.groups.push(GroupPlan { channel, is_peak, transfers_per_s, open_s, load_s, close_s, members: Vec::new() });

        // Fewer than a third of the members ever cheat, sleep or depart, so the plan alone never removes a quorum.
        let unreliable_count = (size - 1) / 3;
        self.add_member(group, start_s, start_s);
        for index in 1..size {
            let device = self.add_member(group, start_s, open_s + rng.random_range(0.0..join_window_s));
            if index == 1 && unreliable_count > 0 && behavior.is_some() {
                self.devices[device].behavior = behavior;
            } else if index <= unreliable_count {
                self.add_churn(group, size as f64 / unreliable_count as f64, rng);
            }
        }
    }

    fn add_member(&mut self, group: usize, start_s: f64, join_s: f64) -> usize {
        let device = self.devices.len();
        let uptime = Uptime { interval_s: start_s..self.scenario.get_end_s(), gives_notice: false };
        self.devices.push(DevicePlan { channel: self.groups[group].channel, behavior: None, uptimes: vec![uptime] });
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
        for index in 1..self.groups[group].members.len() {
            let Membership { device, join_s, leave_s, .. } = self.groups[group].members[index];
            let is_eligible = self.devices[device].behavior.is_none() && self.list_memberships(device).len() == 1;
            if !is_eligible || (leave_s.is_none() && !rng.random_bool(self.scenario.second_group_ratio)) {
                continue;
            }
            let join_s = leave_s.unwrap_or_else(|| rng.random_range(self.groups[group].load_s.clone()).max(join_s));
            let targets = self.get_channel_groups(self.groups[group].channel).filter(|&target| {
                let GroupPlan { load_s, members, .. } = &self.groups[target];
                target != group && load_s.contains(&join_s) && members.len() < self.scenario.members_max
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
