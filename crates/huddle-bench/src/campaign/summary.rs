//! The result of a campaign, which merges with those of other seed ranges.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

/// Why a run failed, the most severe first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// A promise was violated.
    Violation,
    /// The group did not form or converge within the scenario's timeouts, or a transfer stayed pending.
    Stuck,
    /// The group took over 180 s to form, converged over 90 s after its load, or missed one of the scenario's limits.
    Slow,
    /// The run could not be completed or judged.
    Error,
}

/// A run that failed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Failure {
    /// The category.
    pub kind: FailureKind,
    /// The seed of the scenario.
    pub seed: u64,
    /// The first violation, the members' states or the error.
    pub message: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "seed {}: {:?}: {}", self.seed, self.kind, self.message)
    }
}

/// The content of `campaign.json`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The seeds that were run, as sorted, disjoint ranges.
    pub seeds: Vec<Range<u64>>,
    /// The runs that failed, the most severe first.
    pub failures: Vec<Failure>,
    /// What occurred, summed over all runs.
    pub counts: BTreeMap<String, u64>,
}

impl Summary {
    /// Returns the number of runs.
    pub fn count_runs(&self) -> u64 {
        self.seeds.iter().map(|range| range.end.saturating_sub(range.start)).sum()
    }

    /// Adds the runs of `other`. Fails if both hold the same seed, which would count twice.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        let mut ranges = [self.seeds.clone(), other.seeds].concat();
        ranges.sort_by_key(|range| range.start);
        let mut seeds = Vec::<Range<u64>>::new();
        for range in ranges {
            match seeds.last_mut() {
                Some(last) if range.start < last.end => bail!("seed {} occurs in two results", range.start),
                Some(last) if range.start == last.end => last.end = range.end,
                _ => seeds.push(range),
            }
        }
        self.seeds = seeds;
        self.failures.extend(other.failures);
        self.failures.sort();
        other.counts.into_iter().for_each(|(name, count)| self.add_count(name, count));
        Ok(())
    }

    pub(super) fn add_count(&mut self, name: impl Into<String>, count: u64) {
        if count > 0 {
            let total = self.counts.entry(name.into()).or_default();
            *total = total.saturating_add(count);
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counts = self.counts.iter().map(|(name, count)| format!(" {name}={count}"));
        let count_failures = |kind| self.failures.iter().filter(|failure| failure.kind == kind).count();
        write!(
            formatter,
            "counts:{}\ncampaign: runs={} violations={} stuck={} slow={} errors={}",
            String::from_iter(counts),
            self.count_runs(),
            count_failures(FailureKind::Violation),
            count_failures(FailureKind::Stuck),
            count_failures(FailureKind::Slow),
            count_failures(FailureKind::Error)
        )
    }
}
