//! Site scenario files.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use huddle_radio::RadioConfig;
use serde::{Deserialize, Serialize};

use crate::scenario::{Behavior, Churn, Override, parse_document};

/// The content of a site scenario file. `docs/site.md` describes the keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SiteScenario {
    pub(super) seed: u64,
    pub(super) ramp_s: f64,
    pub(super) formation_s: f64,
    pub(super) duration_s: f64,
    pub(super) drain_s: f64,
    pub(super) overtime_s: f64,
    pub(super) group_count: usize,
    pub(super) groups_per_channel: usize,
    pub(super) members_min: usize,
    pub(super) members_mean: f64,
    pub(super) members_max: usize,
    pub(super) peak_group_ratio: f64,
    pub(super) peak_transfers_per_s: f64,
    pub(super) quiet_transfers_per_s: f64,
    pub(super) stall_ratio: f64,
    pub(super) four_till_ratio: f64,
    pub(super) purchases_per_s: f64,
    pub(super) transient_group_ratio: f64,
    pub(super) second_group_ratio: f64,
    pub(super) dishonest_group_ratio: f64,
    pub(super) behaviors: Vec<Behavior>,
    pub(super) only_groups: BTreeSet<usize>,
    pub(super) transport: SiteTransport,
    pub(super) shards_per_channel: usize,
    pub(super) radio_shard_stride: usize,
    pub(super) churn: Churn,
    pub(super) radio: RadioConfig,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum SiteTransport {
    Radio,
    Unicast,
}

impl Default for SiteScenario {
    fn default() -> Self {
        Self {
            seed: 1,
            ramp_s: 120.0,
            formation_s: 60.0,
            duration_s: 600.0,
            drain_s: 20.0,
            overtime_s: 120.0,
            group_count: 2000,
            groups_per_channel: 20,
            members_min: 5,
            members_mean: 30.0,
            members_max: 80,
            peak_group_ratio: 0.005,
            peak_transfers_per_s: 150.0,
            quiet_transfers_per_s: 0.1,
            stall_ratio: 0.0,
            four_till_ratio: 0.25,
            purchases_per_s: 0.2,
            transient_group_ratio: 0.1,
            second_group_ratio: 0.05,
            dishonest_group_ratio: 0.02,
            behaviors: vec![Behavior::Equivocate, Behavior::DoubleSpend, Behavior::RewriteHistory, Behavior::Withhold],
            only_groups: BTreeSet::new(),
            transport: SiteTransport::Radio,
            shards_per_channel: 8,
            radio_shard_stride: 2,
            churn: Churn::default(),
            radio: RadioConfig::default(),
        }
    }
}

impl SiteScenario {
    /// Reads the file at `path`, applies `overrides` and validates the result.
    pub fn read_file(path: &Path, overrides: &[Override]) -> Result<Self> {
        let read_scenario = || {
            let scenario: Self = parse_document(&std::fs::read_to_string(path)?, overrides)?;
            scenario.validate().map(|()| scenario)
        };
        read_scenario().with_context(|| format!("cannot load the site scenario {}", path.display()))
    }

    pub(super) fn get_load_start_s(&self) -> f64 {
        self.ramp_s + self.formation_s
    }

    pub(super) fn get_load_end_s(&self) -> f64 {
        self.get_load_start_s() + self.duration_s
    }

    /// Returns the earliest time of the audit: one drain for the last transfers, the closing window, and another drain.
    pub(super) fn get_end_s(&self) -> f64 {
        self.get_load_end_s() + self.get_closing_window_s() + 2.0 * self.drain_s
    }

    /// Returns the time over which dissolutions are spread, because a machine cannot run all its groups at full pace.
    pub(super) fn get_closing_window_s(&self) -> f64 {
        self.ramp_s / 2.0
    }

    pub(super) fn validate(&self) -> Result<()> {
        let (members_min, members_max) = (self.members_min as f64, self.members_max as f64);
        let (seconds, ratio) = (|| 0.1..=86_400.0, || 0.0..=1.0);
        let ranges = [
            ("ramp_s", self.ramp_s, seconds()),
            ("formation_s", self.formation_s, seconds()),
            ("duration_s", self.duration_s, seconds()),
            ("drain_s", self.drain_s, seconds()),
            ("overtime_s", self.overtime_s, 0.0..=86_400.0),
            ("group_count", self.group_count as f64, 1.0..=10_000.0),
            ("groups_per_channel", self.groups_per_channel as f64, 1.0..=200.0),
            ("members_min", members_min, 2.0..=80.0),
            ("members_max", members_max, members_min..=80.0),
            ("members_mean", self.members_mean, members_min..=members_max),
            ("peak_group_ratio", self.peak_group_ratio, ratio()),
            ("peak_transfers_per_s", self.peak_transfers_per_s, 0.0..=2000.0),
            ("quiet_transfers_per_s", self.quiet_transfers_per_s, 0.0..=2000.0),
            ("stall_ratio", self.stall_ratio, ratio()),
            ("four_till_ratio", self.four_till_ratio, ratio()),
            ("purchases_per_s", self.purchases_per_s, 0.0..=2000.0),
            ("transient_group_ratio", self.transient_group_ratio, ratio()),
            ("second_group_ratio", self.second_group_ratio, ratio()),
            ("dishonest_group_ratio", self.dishonest_group_ratio, ratio()),
            (
                "only_groups",
                self.only_groups.last().map_or(0.0, |&last| last as f64),
                0.0..=self.group_count as f64 - 1.0,
            ),
            ("shards_per_channel", self.shards_per_channel as f64, 1.0..=1000.0),
            ("radio_shard_stride", self.radio_shard_stride as f64, 1.0..=1000.0),
            ("churn.hourly_ratio", self.churn.hourly_ratio, 0.0..=1000.0),
            ("churn.silent_ratio", self.churn.silent_ratio, ratio()),
            ("churn.asleep_ratio", self.churn.asleep_ratio, 0.0..=0.25),
            ("churn.sleep_mean_s", self.churn.sleep_mean_s, seconds()),
        ];
        for (key, value, range) in ranges {
            ensure!(range.contains(&value), "{key} is {value}, but must be in {range:?}");
        }
        ensure!(self.churn.phases.is_empty(), "a site has no churn.phase");
        Ok(self.radio.validate()?)
    }
}
