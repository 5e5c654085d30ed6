//! The `huddle-device-sim` command.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use huddle_device_sim::{Report, run_seed, sum_counts};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates whole devices under faults, and checks what their clients saw.
///
/// The exit status is 1 if an oracle is violated.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs a range of seeds, and prints each violation and the totals of what occurred
    Run {
        /// The first seed
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        /// The number of seeds
        #[arg(long = "count")]
        seed_count: u32,
        /// The number of threads, which does not affect the result [default: one per core]
        #[arg(long = "threads")]
        thread_count: Option<usize>,
    },
    /// Runs one seed, and prints its trace. Set RUST_LOG for the devices' own logs.
    Replay {
        /// The seed
        seed: u64,
    },
}

fn run_seeds(first_seed: u64, seed_count: u32, thread_count: Option<usize>) -> Result<bool> {
    let start_time = Instant::now();
    let run_offset = |offset: u32| {
        let seed = first_seed.wrapping_add(offset.into());
        let report = run_seed(seed);
        report
            .violations
            .iter()
            .for_each(|(oracle, message)| println!("seed {seed}: VIOLATION of {oracle}: {message}"));
        Report { trace: Vec::new(), ..report }
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count.unwrap_or(0)).build()?;
    let reports: Vec<_> = pool.install(|| (0..seed_count).into_par_iter().map(run_offset).collect());
    sum_counts(&reports).iter().for_each(|(name, count)| println!("{count:>9} {name}"));
    let mut violation_counts = BTreeMap::<_, u32>::new();
    for oracle in reports.iter().flat_map(|report| report.violations.keys()) {
        *violation_counts.entry(oracle).or_default() += 1;
    }
    let failure_count = reports.iter().filter(|report| !report.violations.is_empty()).count();
    println!("{failure_count} of {seed_count} seeds failed in {:.1?}: {violation_counts:?}", start_time.elapsed());
    Ok(failure_count == 0)
}

fn replay_seed(seed: u64) -> bool {
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        let filter = filter.add_directive("huddle_device_sim=error".parse().expect("the directive is valid"));
        tracing_subscriber::fmt()
            .with_env_filter(filter)
            .without_time()
            .with_ansi(false)
            .with_writer(std::io::stderr)
            .init();
    }
    let report = run_seed(seed);
    println!("{}", report.trace.join("\n"));
    report.violations.is_empty()
}

fn main() -> Result<ExitCode> {
    let is_passing = match Command::parse() {
        Command::Run { first_seed, seed_count, thread_count } => run_seeds(first_seed, seed_count, thread_count)?,
        Command::Replay { seed } => replay_seed(seed),
    };
    Ok(if is_passing { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
