//! Predicts the load of a run's machines.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;

use super::placement::{Placement, ShardLoad};
use super::plan::Plan;
use super::scenario::SiteScenario;
use crate::scenario::Override;

/// Predicts the CPU load of the mean and of the busiest machine of a site run
#[derive(clap::Args)]
pub struct SizingOptions {
    /// Path of the site scenario's TOML file
    scenario: PathBuf,
    /// Replaces a value of the scenario, as in group_count=100; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// Numbers of machines to compare, separated by commas
    #[arg(long = "host-count", value_name = "COUNTS", value_delimiter = ',', required = true)]
    host_counts: Vec<NonZeroUsize>,
    /// Cores per machine
    #[arg(long, default_value = "8")]
    core_count: NonZeroUsize,
}

/// Returns one line for each of the host counts in `options`.
pub fn predict_load(options: &SizingOptions) -> Result<Vec<String>> {
    let plan = Plan::new(SiteScenario::read_file(&options.scenario, &options.overrides)?);
    let describe_hosts = |host_count: &NonZeroUsize| {
        let loads = Placement::new(&plan, host_count.get()).loads;
        let summarize = |select: fn(&ShardLoad) -> f64| {
            let values = loads.iter().map(select);
            (values.clone().sum::<f64>() / loads.len() as f64, values.fold(0.0, f64::max))
        };
        let (mean_cores, max_cores) = summarize(ShardLoad::get_cpu_cores);
        let (mean_node_count, max_node_count) = summarize(|load| load.device_count as f64);
        let (_, max_emulator_count) = summarize(|load| load.emulator_count as f64);
        let [mean_ratio, max_ratio] = [mean_cores, max_cores].map(|cores| cores / options.core_count.get() as f64);
        format!(
            "hosts={host_count} nodes: mean={mean_node_count:.0} max={max_node_count} emulators: max={max_emulator_count} \
             cpu_cores: mean={mean_cores:.2} max={max_cores:.2} \
             cpu_ratio: mean={mean_ratio:.2} max={max_ratio:.2} max_at_half_speed={:.2}",
            2.0 * max_ratio
        )
    };
    Ok(options.host_counts.iter().map(describe_hosts).collect())
}
