//! Range and consistency checks of a scenario.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use huddle_types::MAX_VOTERS;

use super::{Fault, FaultKind, Scenario};

const SECONDS: RangeInclusive<f64> = 0.0..=1e7;
const RATIO: RangeInclusive<f64> = 0.0..=1.0;
const RATE: RangeInclusive<f64> = 0.0..=1e5;
const HOURLY_RATIO: RangeInclusive<f64> = 0.0..=3600.0;
const ZIPF_EXPONENT: RangeInclusive<f64> = 0.0..=20.0;
const MAX_AMOUNT: f64 = 1e15;

fn check_range(key: &str, value: f64, range: RangeInclusive<f64>) -> Result<()> {
    ensure!(range.contains(&value), "{key} is {value}, but must be between {} and {}", range.start(), range.end());
    Ok(())
}

impl Scenario {
    /// Checks that every value is in range and that the sections fit each other.
    pub fn validate(&self) -> Result<()> {
        let Self { group, load, churn, .. } = self;
        let dishonest_count: f64 = self.byzantine.iter().map(|section| section.count as f64).sum();
        let ranges = [
            ("duration_s", self.duration_s, SECONDS),
            ("drain_s", self.drain_s, SECONDS),
            ("formation_timeout_s", self.formation_timeout_s, SECONDS),
            ("group.members", group.members as f64, 1.0..=MAX_VOTERS as f64),
            ("group.min_voters", group.min_voters.into(), 1.0..=MAX_VOTERS as f64),
            ("group.staff_count", group.staff_count as f64, 0.0..=group.members as f64),
            ("group.count", group.count as f64, 1.0..=10_000.0),
            ("group.initial_balance", group.initial_balance as f64, 0.0..=MAX_AMOUNT),
            ("load.transfers_per_s", load.transfers_per_s, RATE),
            ("load.payer_zipf", load.payer_zipf, ZIPF_EXPONENT),
            ("load.payee_zipf", load.payee_zipf, ZIPF_EXPONENT),
            ("load.amount_min", load.amount_min as f64, 1.0..=MAX_AMOUNT),
            ("load.amount_max", load.amount_max as f64, load.amount_min as f64..=MAX_AMOUNT),
            ("churn.hourly_ratio", churn.hourly_ratio, HOURLY_RATIO),
            ("churn.silent_ratio", churn.silent_ratio, RATIO),
            ("churn.asleep_ratio", churn.asleep_ratio, 0.0..=0.99),
            ("churn.sleep_mean_s", churn.sleep_mean_s, 0.1..=*SECONDS.end()),
            ("the sum of byzantine.count", dishonest_count, 0.0..=group.count_replicas() as f64 - 1.0),
        ];
        ranges.into_iter().try_for_each(|(key, value, range)| check_range(key, value, range))?;
        self.radio.validate()?;
        for phase in &load.phases {
            check_range("load.phase.at_s", phase.at_s, SECONDS)?;
            check_range("load.phase.transfers_per_s", phase.transfers_per_s, RATE)?;
        }
        for phase in &churn.phases {
            check_range("churn.phase.at_s", phase.at_s, SECONDS)?;
            check_range("churn.phase.hourly_ratio", phase.hourly_ratio, HOURLY_RATIO)?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate().with_context(|| format!("invalid fault.{index}"))?;
        }
        for (index, neighbor) in self.list_group_kinds().iter().skip(1).enumerate() {
            neighbor.validate().with_context(|| format!("invalid neighbor.{index}"))?;
        }
        self.byzantine.iter().try_for_each(|section| check_range("byzantine.at_s", section.at_s, SECONDS))
    }
}

impl Fault {
    fn validate(&self) -> Result<()> {
        check_range("at_s", self.at_s, SECONDS)?;
        check_range("count", self.count as f64, 0.0..=100_000.0)?;
        check_range("spread_s", self.spread_s, SECONDS)?;
        check_range("duration_s", self.duration_s.unwrap_or(0.0), SECONDS)?;
        ensure!(self.one_way.is_none() || self.kind == FaultKind::Partition, "one_way applies only to kind partition");
        let extra_keys = [
            ("age_s", self.age_s, FaultKind::RollbackDisk, "rollback_disk", SECONDS),
            ("loss", self.loss, FaultKind::Degrade, "degrade", RATIO),
            ("offset_s", self.offset_s, FaultKind::ClockSkew, "clock_skew", -1e9..=1e9),
        ];
        for (key, value, kind, kind_name, range) in extra_keys {
            ensure!(value.is_some() || self.kind != kind, "kind {kind_name} requires {key}");
            ensure!(value.is_none() || self.kind == kind, "{key} applies only to kind {kind_name}");
            check_range(key, value.unwrap_or(0.0), range)?;
        }
        Ok(())
    }
}
