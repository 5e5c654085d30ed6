//! The `campaign` and `merge-campaigns` commands.

use std::fs;
use std::io::Write;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::RangedU64ValueParser;
use huddle_types::{MAX_VOTERS, Medium};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;

use super::{Family, Summary, run_trial};
use crate::scenario::{FaultKind, Scenario};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// The arguments of `campaign`.
#[derive(Args)]
pub struct CampaignOptions {
    /// Seeds to run, without END
    #[arg(long, value_name = "START..END", value_parser = parse_seed_range)]
    seeds: Range<u64>,
    /// Directory for campaign.json, runs.csv and, for each seed that fails, the scenario SEED.toml
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,
    /// Member count of every scenario [default: random, from 1 to 80]
    #[arg(long, value_parser = RangedU64ValueParser::<usize>::new().range(1..=MAX_VOTERS as u64))]
    members: Option<usize>,
    /// Family of every scenario [default: by the seed; half are of `faults`, and a quarter of each other family]
    #[arg(long)]
    family: Option<Family>,
    /// Runs only the seeds whose scenario has this medium
    #[arg(long, value_parser = parse_variant::<Medium>, value_delimiter = ',')]
    medium: Vec<Medium>,
    /// Runs only the seeds whose scenario has at most this many hops
    #[arg(long)]
    max_hop_count: Option<u32>,
    /// Runs only the seeds whose scenario has a fault of this kind
    #[arg(long, value_parser = parse_variant::<FaultKind>)]
    fault: Option<FaultKind>,
    /// Number of concurrent simulations [default: one per core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Starts no further seed after this many seconds
    #[arg(long, value_name = "SECONDS")]
    time_limit: Option<u64>,
}

/// A finished run.
struct Trial {
    summary: Summary,
    scenario: Scenario,
    cpu_time: Duration,
}

impl Trial {
    fn run(scenario: Scenario) -> Self {
        let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let start_time = read_cpu_time();
        Self { summary: run_trial(&scenario), scenario, cpu_time: read_cpu_time() - start_time }
    }
}

pub(crate) fn parse_seed_range(text: &str) -> Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("expected START..END")?;
    let range = start.parse()?..end.parse()?;
    ensure!(!range.is_empty(), "END must be above START");
    Ok(range)
}

fn parse_variant<T: DeserializeOwned>(text: &str) -> Result<T> {
    Ok(serde_json::from_value(text.into())?)
}

impl CampaignOptions {
    /// Runs the seeds in ascending order, and prints each failure as it occurs.
    pub fn run_campaign(&self) -> Result<Summary> {
        let directory = &self.output_directory;
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let start_time = Instant::now();
        let has_time = |_: &u64| self.time_limit.is_none_or(|limit_s| start_time.elapsed().as_secs() < limit_s);
        let scenarios = self.seeds.clone().take_while(has_time).map(|seed| self.generate_scenario(seed));
        let scenarios = Mutex::new(scenarios.filter(|scenario| self.is_selected(scenario)));
        let take_scenario = &|| scenarios.lock().next();
        let thread_count = self.threads.map_or_else(thread::available_parallelism, Ok)?;
        thread::scope(|scope| {
            let (sender, receiver) = mpsc::channel();
            for sender in std::iter::repeat_n(sender, thread_count.get()) {
                scope.spawn(move || {
                    while let Some(scenario) = take_scenario()
                        && sender.send(Trial::run(scenario)).is_ok()
                    {}
                });
            }
            self.collect_trials(receiver)
        })
    }

    fn generate_scenario(&self, seed: u64) -> Scenario {
        self.family.unwrap_or(Family::from_seed(seed)).generate_scenario(seed, self.members)
    }

    fn is_selected(&self, scenario: &Scenario) -> bool {
        (self.medium.is_empty() || self.medium.contains(&scenario.radio.medium))
            && self.max_hop_count.is_none_or(|max_count| scenario.radio.hop_count <= max_count)
            && self.fault.is_none_or(|kind| scenario.faults.iter().any(|fault| fault.kind == kind))
    }

    /// Rewrites `campaign.json` periodically, so that an interrupted campaign leaves a valid result.
    fn collect_trials(&self, trials: mpsc::Receiver<Trial>) -> Result<Summary> {
        let mut summary = Summary::default();
        let mut last_progress_time = Instant::now();
        let path = self.output_directory.join("runs.csv");
        let mut runs = fs::File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
        writeln!(runs, "seed,members,medium,cpu_ms,formation_ms,drain_ms,failure_count")?;
        for Trial { summary: trial, scenario, cpu_time } in trials {
            let [formation_ms, drain_ms] =
                ["formation_ms", "drain_ms"].map(|name| trial.counts.get(name).unwrap_or(&0));
            let (Scenario { seed, group, radio, .. }, cpu_ms) = (&scenario, cpu_time.as_millis());
            let (member_count, medium, failure_count) = (group.members, radio.medium, trial.failures.len());
            writeln!(runs, "{seed},{member_count},{medium:?},{cpu_ms},{formation_ms},{drain_ms},{failure_count}")?;
            if let Some(failure) = trial.failures.first() {
                let path = self.write_file(&format!("{}.toml", scenario.seed), &toml::to_string(&scenario)?)?;
                println!("{failure}\n  replay: huddle-bench sim {} --output DIR", path.display());
            }
            summary.merge(trial)?;
            if last_progress_time.elapsed() >= PROGRESS_INTERVAL {
                last_progress_time = Instant::now();
                eprintln!("{} runs, {} failures", summary.count_runs(), summary.failures.len());
                self.write_summary(&summary)?;
            }
        }
        self.write_summary(&summary)?;
        Ok(summary)
    }

    fn write_summary(&self, summary: &Summary) -> Result<PathBuf> {
        self.write_file("campaign.json", &(serde_json::to_string(summary)? + "\n"))
    }

    fn write_file(&self, name: &str, content: &str) -> Result<PathBuf> {
        let path = self.output_directory.join(name);
        fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }
}

/// Merges the `campaign.json` files at `paths`, and prints their failures.
pub fn merge_campaigns(paths: &[PathBuf]) -> Result<Summary> {
    let mut summary = Summary::default();
    for path in paths {
        let mut merge_file = || summary.merge(serde_json::from_slice(&fs::read(path)?)?);
        merge_file().with_context(|| format!("cannot merge {}", path.display()))?;
    }
    summary.failures.iter().for_each(|failure| println!("{failure}"));
    Ok(summary)
}
