//! The result of a run.

use std::collections::BTreeMap;

/// What happened under one seed. Equal seeds give equal reports.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The first violation of each oracle, by the oracle's name.
    pub violations: BTreeMap<&'static str, String>,
    /// How often each call, fault and hard case occurred.
    pub counts: BTreeMap<String, u64>,
    /// One line per call, fault and change that a client saw, each with its virtual time in seconds.
    pub trace: Vec<String>,
}

/// Adds up the counts of `reports`.
pub fn sum_counts<'a>(reports: impl IntoIterator<Item = &'a Report>) -> BTreeMap<&'a str, u64> {
    let mut totals = BTreeMap::new();
    for (name, count) in reports.into_iter().flat_map(|report| &report.counts) {
        *totals.entry(name.as_str()).or_default() += count;
    }
    totals
}
