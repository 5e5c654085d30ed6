//! The families of the campaign's scenarios, and the generators of the two that share their channel with other groups.

use clap::ValueEnum;
use huddle_radio::RadioConfig;
use huddle_types::{Genesis, Hash};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::generator::{Generator, MEMBER_COUNTS, choose_weighted, generate_scenario};
use super::limits::derive_limits;
use crate::scenario::{Churn, Group, Load, Neighbor, Scenario};

/// The fraction of a mix's members that can cheat, and that sleep on average.
const MIX_RATIO: f64 = 0.1;
const MAX_STALL_MEMBER_COUNT: usize = 30;

/// A kind of random scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Family {
    /// One group on any radio, with outages of any size and up to a third of faulty members
    Faults,
    /// A group that keeps its quorum, with contention, fades, sleepers, a few cheats and neighbors
    Mix,
    /// A stall whose customers hold no ledger, with neighbors, and in half of the runs with outages
    Stall,
}

impl Family {
    /// Returns the family of `seed`.
    pub fn from_seed(seed: u64) -> Self {
        [Self::Faults, Self::Faults, Self::Mix, Self::Stall][(seed % 4) as usize]
    }

    /// Returns this family's scenario of `seed`, whose first group has `member_count` members or else a random number.
    pub fn generate_scenario(self, seed: u64, member_count: Option<usize>) -> Scenario {
        let mut rng = Xoshiro256PlusPlus::from_seed(Hash::compute("huddle-bench/campaign-family", &seed).0);
        let member_counts = choose_weighted(&mut rng, &MEMBER_COUNTS);
        let random_count = rng.random_range(member_counts);
        match self {
            Self::Faults => generate_scenario(seed, member_count),
            Self::Mix => Generator::new(rng, member_count.unwrap_or(random_count)).generate_mix(seed),
            Self::Stall => {
                let member_count = member_count.unwrap_or((random_count + 1).min(MAX_STALL_MEMBER_COUNT));
                Generator::new(rng, member_count).generate_stall(seed)
            }
        }
    }
}

fn create_group(members: usize, staff_count: usize) -> Group {
    Group {
        members,
        count: 1,
        staff_count,
        has_full_customers: false,
        initial_balance: 100_000_000,
        min_voters: Genesis::DEFAULT_MIN_VOTERS,
        sync_ms: 0,
        poll_interval_ms: 0,
    }
}

impl Generator {
    /// The cheats and all who can sleep are together under a third of the members, so a quorum is always awake.
    fn generate_mix(&mut self, seed: u64) -> Scenario {
        let max_absent_count = (self.member_count - 1) / 3;
        let mix_count = (MIX_RATIO * self.member_count as f64).ceil() as usize;
        self.dishonest_count = self.rng.random_range(0..=mix_count.min(max_absent_count));
        self.faulty_count = self.dishonest_count;
        let sleeper_count = max_absent_count - self.dishonest_count;
        let transfers_per_s = self.choose_value(&[(0.5, 1), (5.0, 2), (30.0, 2), (80.0, 1)]);
        let mut scenario = Scenario {
            load: Load { transfers_per_s, ..Load::default() },
            churn: Churn {
                resident_count: self.member_count - sleeper_count,
                asleep_ratio: 3.0 * MIX_RATIO,
                sleep_mean_s: self.choose_value(&[(1.0, 1), (6.0, 2)]),
                ..Churn::default()
            },
            ..self.generate_shared_channel(seed)
        };
        scenario.limits = derive_limits(&scenario);
        scenario
    }

    /// Only customers sleep and depart at random. An outage can affect the staff too, and then no limit applies.
    fn generate_stall(&mut self, seed: u64) -> Scenario {
        let staff_count = self.choose_value(&[(1, 4), (2, 1), (4, 3), (7, 1)]).min((self.member_count - 1).max(1));
        self.dishonest_count = self.rng.random_range(0..=(staff_count - 1) / 3);
        self.faulty_count = self.dishonest_count;
        let arrivals_per_s = self.choose_value(&[(0.0, 1), (0.3, 1)]);
        let mut scenario = Scenario {
            load: Load { transfers_per_s: self.choose_value(&[(0.5, 2), (2.0, 2), (5.0, 1)]), ..Load::default() },
            churn: Churn {
                hourly_ratio: (2.0 * arrivals_per_s * 3600.0 / self.member_count as f64).round(),
                asleep_ratio: self.choose_value(&[(0.0, 2), (0.3, 1)]),
                sleep_mean_s: 6.0,
                ..Churn::default()
            },
            ..self.generate_shared_channel(seed)
        };
        scenario.group.staff_count = staff_count;
        if self.rng.random() {
            scenario.faults = self.generate_faults();
        } else {
            scenario.limits = derive_limits(&scenario);
        }
        scenario
    }

    /// Returns a scenario on one broadcast hop, with its group, attacks and neighbors.
    fn generate_shared_channel(&mut self, seed: u64) -> Scenario {
        let radio = RadioConfig {
            bitrate_bps: self.choose_value(&[(1_000_000, 4), (5_000_000, 1)]),
            contention: self.rng.random_ratio(2, 3),
            loss: self.choose_value(&[(0.05, 1), (0.2, 4), (0.3, 1)]),
            loss_burst_ms: self.choose_value(&[(0.0, 1), (60.0, 1), (300.0, 1)]),
            collision_ratio: self.choose_value(&[(0.0, 2), (0.25, 1)]),
            latency_ms: self.choose_value(&[(10.0, 1), (50.0, 3)]),
            ..RadioConfig::default()
        };
        let neighbor_count = self.choose_value(&[(0, 3), (1, 2), (2, 1)]);
        let neighbors = (0..neighbor_count).map(|_| self.generate_neighbor()).collect();
        let (group, byzantine) = (self.generate_group(), self.generate_attacks());
        Scenario { radio, neighbors, byzantine, ..self.create_empty_scenario(seed, group) }
    }

    /// Returns up to three kitties, rides or stalls of one kind.
    fn generate_neighbor(&mut self) -> Neighbor {
        let (members, staff_count) = self.choose_value(&[((2, 0), 1), ((5, 0), 2), ((3, 1), 2), ((7, 4), 1)]);
        Neighbor {
            group: Group { count: self.rng.random_range(1..=3), ..create_group(members, staff_count) },
            load: Load { transfers_per_s: self.choose_value(&[(0.2, 2), (2.0, 1)]), ..Load::default() },
            churn: Churn::default(),
        }
    }
}
