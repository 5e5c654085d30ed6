//! The `suite` command: several scenarios on several seeds, summarized in one Markdown table.

use std::cmp::Reverse;
use std::fs;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::thread::{self, available_parallelism};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use crate::campaign::command::parse_seed_range;
use crate::driver::Driver;
use crate::process::ProcessBackend;
use crate::report::Report;
use crate::scenario::{Override, Scenario};
use crate::sim::{Simulation, count_useful_threads};

/// The figures that have a column of their own.
const COLUMN_KEYS: [&str; 3] = ["latency_ms.p50", "latency_ms.p99", "airtime_ratio"];

/// The arguments of `suite`.
#[derive(Args)]
pub struct SuiteOptions {
    /// Paths of the scenarios' TOML files
    #[arg(required = true)]
    scenarios: Vec<PathBuf>,
    /// Directory for each run's report.json, in the subdirectory ROW-SEED
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    /// Seeds to run, without END [default: each scenario's own]
    #[arg(long, value_name = "START..END", value_parser = parse_seed_range)]
    seeds: Option<Range<u64>>,
    /// Replaces a value of every scenario; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// Gives every scenario one row with this further override; repeatable
    #[arg(long = "variant", value_name = "KEY=VALUE")]
    variants: Vec<String>,
    /// Runs real processes of this `huddle` binary, one run at a time, instead of simulations
    #[arg(long, value_name = "PATH", conflicts_with = "threads")]
    huddle: Option<PathBuf>,
    /// Number of cores to use [default: all]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Fails if any run does not hold: see `sim --strict`
    #[arg(long = "strict")]
    is_strict: bool,
}

/// One scenario with one variant.
struct Row {
    label: String,
    scenario: Scenario,
}

impl SuiteOptions {
    /// Runs the scenarios, prints the table, and returns whether they pass.
    pub fn run_suite(&self) -> Result<bool> {
        let rows = self.read_rows()?;
        let mut runs = Vec::new();
        for (row_index, Row { scenario, .. }) in rows.iter().enumerate() {
            let seeds = self.seeds.clone().unwrap_or(scenario.seed..scenario.seed + 1);
            runs.extend(seeds.map(|seed| (row_index, Scenario { seed, ..scenario.clone() })));
        }
        // The longest runs start first, and one that exceeds a core's share of the work gets several threads.
        runs.sort_by_key(|(_, scenario)| Reverse(estimate_cost(scenario)));
        let core_count =
            if self.huddle.is_some() { 1 } else { self.threads.map_or_else(available_parallelism, Ok)?.get() };
        let cost_per_core =
            runs.iter().map(|(_, scenario)| estimate_cost(scenario)).sum::<usize>().div_ceil(core_count);
        let run_and_report = |(row_index, scenario): (usize, Scenario)| {
            let thread_count = (estimate_cost(&scenario) / cost_per_core.max(1)).min(count_useful_threads(&scenario));
            (row_index, scenario.seed, self.run_and_report(&rows[row_index].label, &scenario, thread_count))
        };
        let pool = ThreadPoolBuilder::new().num_threads(core_count).build()?;
        let mut results: Vec<_> = pool.install(|| runs.into_iter().par_bridge().map(run_and_report).collect());
        results.sort_by_key(|&(row_index, seed, _)| (row_index, seed));

        println!("| Scenario | p50, ms | p99, ms | Airtime | Other limited figures | Runs that hold |");
        println!("| --- | --- | --- | --- | --- | --- |");
        for row_results in results.chunk_by(|first, second| first.0 == second.0) {
            let reports = Vec::from_iter(row_results.iter().filter_map(|(.., result)| result.as_ref().ok()));
            println!("{}", rows[row_results[0].0].format_results(&reports, row_results.len()));
        }
        Ok(results.iter().all(|(.., result)| result.as_ref().is_ok_and(|report| report.is_passing(self.is_strict))))
    }

    fn read_rows(&self) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        for path in &self.scenarios {
            let name = path.file_stem().unwrap_or_default().to_string_lossy();
            if self.variants.is_empty() {
                rows.push(Row { label: name.to_string(), scenario: Scenario::read_file(path, &self.overrides)? });
            }
            for variant in &self.variants {
                let overrides = [&self.overrides[..], &[variant.parse()?]].concat();
                rows.push(Row { label: format!("{name} {variant}"), scenario: Scenario::read_file(path, &overrides)? });
            }
        }
        Ok(rows)
    }

    /// Prints the run's failures to standard error.
    fn run_and_report(&self, label: &str, scenario: &Scenario, thread_count: usize) -> Result<Report> {
        let directory = self.output_directory.join(format!("{label}-{}", scenario.seed));
        // On a thread of the suite's pool, waiting for the simulation's pool would start another run.
        let result =
            thread::scope(|scope| scope.spawn(|| self.run_and_save(scenario, &directory, thread_count)).join())
                .unwrap_or_else(|_| Err(anyhow!("the harness panicked")));
        let failures = result.as_ref().map_or_else(|error| vec![format!("{error:#}")], Report::list_failures);
        let verdict = if failures.is_empty() { "holds".to_owned() } else { failures.join("; ") };
        eprintln!("{label}, seed {}: {verdict}", scenario.seed);
        result
    }

    fn run_and_save(&self, scenario: &Scenario, directory: &Path, thread_count: usize) -> Result<Report> {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let report = match &self.huddle {
            Some(program) => Driver::new(scenario, ProcessBackend::start(scenario, directory, program)?).run_scenario(),
            None => Driver::new(scenario, Simulation::new(scenario, thread_count)?).run_scenario(),
        }?;
        report.write_file(&directory.join("report.json"))?;
        Ok(report)
    }
}

/// Returns the device-seconds of `scenario`. On a busy channel each device processes about as many frames per second.
fn estimate_cost(scenario: &Scenario) -> usize {
    scenario.count_devices() * scenario.duration_s as usize
}

impl Row {
    /// Formats each figure's largest value among `reports`, in bold if it exceeds its limit.
    fn format_results(&self, reports: &[&Report], run_count: usize) -> String {
        let format_figure = |key: &str| {
            let value = reports.iter().filter_map(|report| report.find_figure(key)).reduce(f64::max)?;
            let text = if value < 1.0 && value > 0.0 { format!("{value:.3}") } else { format!("{value:.0}") };
            let is_missed = self.scenario.limits.get(key).is_some_and(|&limit| value > limit);
            Some(if is_missed { format!("**{text}**") } else { text })
        };
        let columns = COLUMN_KEYS.map(|key| format_figure(key).unwrap_or_default()).join(" | ");
        let other_keys = self.scenario.limits.keys().filter(|key| !COLUMN_KEYS.contains(&key.as_str()));
        let others = Vec::from_iter(other_keys.filter_map(|key| Some(format!("`{key}` {}", format_figure(key)?))));
        let holding_count = reports.iter().filter(|report| report.is_passing(true)).count();
        format!("| `{}` | {columns} | {} | {holding_count} of {run_count} |", self.label, others.join(", "))
    }
}
