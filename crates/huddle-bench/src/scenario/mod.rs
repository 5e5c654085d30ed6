//! Scenario files: a group, its radio, its load and its faults. Times are seconds from the start of load.

mod fault;
mod overrides;
mod validation;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use huddle_radio::RadioConfig;
use serde::{Deserialize, Serialize};

pub use fault::{Behavior, Byzantine, Fault, FaultKind};
pub use overrides::Override;

/// The content of a scenario file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Labels the report.
    pub name: String,
    /// Determines keys, load, the members that faults affect, and the radio's losses.
    #[serde(default = "get_one")]
    pub seed: u64,
    /// When load stops.
    pub duration_s: f64,
    /// The longest wait for pending transfers after load stops.
    #[serde(default = "get_default_drain_s")]
    pub drain_s: f64,
    /// The longest wait for the initial members to join.
    #[serde(default = "get_default_formation_timeout_s")]
    pub formation_timeout_s: f64,
    /// The size and number of groups.
    pub group: Group,
    /// The channel that all groups share.
    #[serde(default)]
    pub radio: RadioConfig,
    /// The transfers of each group.
    #[serde(default)]
    pub load: Load,
    /// Random joins, departures and sleeps in each group.
    #[serde(default)]
    pub churn: Churn,
    /// Scheduled faults in each group.
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    /// The dishonest members of each group.
    #[serde(default)]
    pub byzantine: Vec<Byzantine>,
    /// Groups of other kinds on the same channel.
    #[serde(default, rename = "neighbor", skip_serializing_if = "Vec::is_empty")]
    pub neighbors: Vec<Neighbor>,
    /// An adversary that delays frames. Only `sim` supports it.
    pub scheduler: Option<Scheduler>,
    /// Upper bounds on figures of the report, by dotted path.
    #[serde(default)]
    pub limits: BTreeMap<String, f64>,
}

impl Scenario {
    /// Parses the TOML `text`, applies `overrides` and validates the result.
    pub fn parse(text: &str, overrides: &[Override]) -> Result<Self> {
        let scenario: Self = parse_document(text, overrides)?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// Reads the file at `path` and calls [`Self::parse`].
    pub fn read_file(path: &Path, overrides: &[Override]) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text, overrides).with_context(|| format!("invalid scenario {}", path.display()))
    }

    /// Returns one scenario for each kind of group: this one, then one for each of [`Self::neighbors`].
    pub fn list_group_kinds(&self) -> Vec<Self> {
        let first = Self { neighbors: Vec::new(), ..self.clone() };
        let without_faults = Self { faults: Vec::new(), byzantine: Vec::new(), ..first.clone() };
        let neighbors = self.neighbors.iter().cloned();
        let others =
            neighbors.map(|Neighbor { group, load, churn }| Self { group, load, churn, ..without_faults.clone() });
        std::iter::once(first).chain(others).collect()
    }

    /// Returns the number of initial members of all groups.
    pub fn count_devices(&self) -> usize {
        self.list_group_kinds().iter().map(|kind| kind.group.members * kind.group.count).sum()
    }
}

/// A `[[neighbor]]` section: further groups with their own size, load and churn, and with no faults or attacks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Neighbor {
    /// The size and number of these groups.
    pub group: Group,
    /// The transfers of each.
    pub load: Load,
    /// Random joins, departures and sleeps in each.
    #[serde(default)]
    pub churn: Churn,
}

/// Parses the TOML `text` after applying `overrides`.
pub(crate) fn parse_document<T: serde::de::DeserializeOwned>(text: &str, overrides: &[Override]) -> Result<T> {
    let mut document = toml::Value::Table(text.parse()?);
    for assignment in overrides {
        assignment.apply_to(&mut document)?;
    }
    Ok(document.try_into()?)
}

/// The `[group]` section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// The initial member count.
    pub members: usize,
    /// The number of such groups.
    #[serde(default = "get_one")]
    pub count: usize,
    /// Above 0 the group is a stall, and this many members are its staff. The others are customers, who pay the
    /// founder from a ticket.
    #[serde(default)]
    pub staff_count: usize,
    /// Whether a stall's customers join it and follow its ledger, as they do with an invite that has no secret.
    #[serde(default)]
    pub has_full_customers: bool,
    /// Minor units credited to each member, joiners too. In a stall, the value of each ticket and the draw limit.
    #[serde(default = "get_default_initial_balance")]
    pub initial_balance: u64,
    /// Suspension never reduces the roster below this size.
    #[serde(default = "get_default_min_voters")]
    pub min_voters: u8,
    /// How long each commit takes in `sim`. `run` uses the real disk.
    #[serde(default)]
    pub sync_ms: u64,
    /// How long a simulated node collects datagrams before it processes them, unless a timer or a command comes first.
    #[serde(default)]
    pub poll_interval_ms: u64,
}

impl Group {
    /// Returns whether the group is a stall whose customers hold no ledger.
    pub fn has_light_customers(&self) -> bool {
        self.staff_count > 0 && !self.has_full_customers
    }

    /// Returns how many of the initial members run an engine.
    pub fn count_replicas(&self) -> usize {
        if self.has_light_customers() { self.staff_count } else { self.members }
    }
}

/// The `[load]` section: Poisson arrivals between honest members that are present and awake.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// The rate until the first phase.
    pub transfers_per_s: f64,
    /// The Zipf exponent of payers; 0 is uniform.
    pub payer_zipf: f64,
    /// The Zipf exponent of payees; 0 is uniform.
    pub payee_zipf: f64,
    /// The smallest amount.
    pub amount_min: u64,
    /// The largest amount.
    pub amount_max: u64,
    /// Changes of the rate.
    #[serde(rename = "phase")]
    pub phases: Vec<LoadPhase>,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            transfers_per_s: 150.0,
            payer_zipf: 0.8,
            payee_zipf: 1.2,
            amount_min: 100,
            amount_max: 2500,
            phases: Vec::new(),
        }
    }
}

/// A `[[load.phase]]` section.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LoadPhase {
    /// When the rate changes.
    pub at_s: f64,
    /// The new rate.
    pub transfers_per_s: f64,
}

impl Default for LoadPhase {
    fn default() -> Self {
        Self { at_s: 60.0, transfers_per_s: 20.0 }
    }
}

/// The `[churn]` section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Churn {
    /// Joins plus departures per hour, as a fraction of `group.members`.
    pub hourly_ratio: f64,
    /// The fraction of departures and sleeps that give no notice.
    pub silent_ratio: f64,
    /// The long-run fraction of members asleep.
    pub asleep_ratio: f64,
    /// The mean of the exponentially distributed length of a sleep.
    pub sleep_mean_s: f64,
    /// How many members, the founder first, neither sleep nor depart at random, like the staff of a stall.
    pub resident_count: usize,
    /// Changes of `hourly_ratio`.
    #[serde(rename = "phase")]
    pub phases: Vec<ChurnPhase>,
}

impl Default for Churn {
    fn default() -> Self {
        Self {
            hourly_ratio: 0.0,
            silent_ratio: 0.7,
            asleep_ratio: 0.0,
            sleep_mean_s: 120.0,
            resident_count: 0,
            phases: Vec::new(),
        }
    }
}

/// A `[[churn.phase]]` section.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChurnPhase {
    /// When the rate of joins and departures changes.
    pub at_s: f64,
    /// The new [`Churn::hourly_ratio`].
    pub hourly_ratio: f64,
}

/// The `[scheduler]` section: an adversary that delays frames so that members' votes differ.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scheduler {
    /// The extra delay of a frame between two sides.
    pub delay_ms: u64,
    /// How often the sides are drawn again.
    pub period_ms: u64,
}

impl Default for Scheduler {
    fn default() -> Self {
        Self { delay_ms: 600, period_ms: 1500 }
    }
}

fn get_one<T: From<u8>>() -> T {
    T::from(1)
}

fn get_default_drain_s() -> f64 {
    60.0
}

fn get_default_formation_timeout_s() -> f64 {
    180.0
}

fn get_default_min_voters() -> u8 {
    huddle_types::Genesis::DEFAULT_MIN_VOTERS
}

fn get_default_initial_balance() -> u64 {
    100_000_000
}
