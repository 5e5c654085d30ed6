//! Runs the first seeds with disk faults, small quotas and ticket blocks.

use huddle_device_sim::{FIRST_STORAGE_SEED, Report, run_seed, sum_counts};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

const SEED_COUNT: u64 = 48;

/// The seeds must reach each of these, or else they show little.
const REQUIRED_COUNTS: &[&str] = &[
    "call.store_block_list.file_access_failed",
    "checked.attestation",
    "checked.blocked_ticket",
    "fault.failed_syncs",
    "fault.full_disk",
    "fault.slow_syncs",
    "fault.small_quota",
];

#[test]
fn seeds_with_disk_faults_reach_the_hard_cases_and_violate_no_oracle() {
    let seeds = FIRST_STORAGE_SEED..FIRST_STORAGE_SEED + SEED_COUNT;
    let reports: Vec<Report> = seeds.clone().into_par_iter().map(run_seed).collect();
    for (seed, report) in seeds.zip(&reports) {
        assert!(report.violations.is_empty(), "seed {seed}: {:?}", report.violations);
    }
    let counts = sum_counts(&reports);
    let missing = Vec::from_iter(REQUIRED_COUNTS.iter().filter(|name| !counts.contains_key(*name)));
    assert!(missing.is_empty(), "no seed reached {missing:?}");
}
