//! Replays the transfers of a `huddle-bench` run on AlephBFT, and prints both systems' figures.

mod group;
mod member;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use huddle_bench::analysis::Distribution;
use huddle_bench::history::{Content, Record};
use huddle_bench::report::Report;
use huddle_bench::scenario::{Override, Scenario};
use huddle_types::Instant;

use group::Group;

/// Replays the transfers of a `huddle-bench` run on AlephBFT.
///
/// AlephBFT has a fixed committee, so it is spared the scenario's churn and faults.
#[derive(Parser)]
struct Arguments {
    /// The scenario of the run.
    scenario: PathBuf,
    /// The run's output directory.
    huddle_output: PathBuf,
    /// The overrides that the run had.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// The interval between two units of one member.
    #[arg(long)]
    unit_delay_ms: u64,
    /// How many times each new unit is broadcast.
    #[arg(long)]
    copies: usize,
}

struct Transfer {
    submitted_at: Instant,
    /// The indices of the payer and the payee.
    parties: [usize; 2],
}

/// Reads the submitted transfers, and shifts them in time so that the first is at `start`.
fn read_transfers(path: &Path, member_count: usize, start: Instant) -> Result<Vec<Transfer>> {
    let history = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut transfers = Vec::new();
    let mut first_time = None;
    for record in serde_json::Deserializer::from_slice(&history).into_iter() {
        if let Record { time_us, content: Content::Submit { payment, .. }, .. } = record? {
            let offset = Instant(time_us) - *first_time.get_or_insert(Instant(time_us));
            let parties = [payment.payer, payment.payee].map(|node| node.0 as usize % member_count);
            transfers.push(Transfer { submitted_at: start + offset, parties });
        }
    }
    Ok(transfers)
}

/// A transfer that a party never finalized counts until the end of the run, as in `huddle-bench`.
fn measure_latency(transfers: &[Transfer], group: &Group) -> Distribution {
    let mut final_times = vec![[group.get_time(); 2]; transfers.len()];
    for &(index, member, time) in &group.finals {
        let parties = transfers[index as usize].parties.into_iter().zip(&mut final_times[index as usize]);
        parties.filter(|&(party, _)| party == member).for_each(|(_, final_time)| *final_time = time);
    }
    let latencies =
        transfers.iter().zip(final_times).map(|(transfer, [payer, payee])| payer.max(payee) - transfer.submitted_at);
    Distribution::from_micros(latencies.map(|latency| latency.as_micros() as u64))
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let report = std::fs::read(arguments.huddle_output.join("report.json")).context("cannot read report.json")?;
    let report: Report = serde_json::from_slice(&report)?;
    let scenario = Scenario { seed: report.seed, ..Scenario::read_file(&arguments.scenario, &arguments.overrides)? };
    ensure!(scenario.group.count == 1, "group.count is {}, and the peer runs 1 group", scenario.group.count);

    let unit_delay = Duration::from_millis(arguments.unit_delay_ms);
    let start = Instant(0) + Duration::from_secs(2) + 2 * unit_delay;
    let transfers = read_transfers(&arguments.huddle_output.join("history.jsonl"), scenario.group.members, start)?;
    let mut group = Group::start(&scenario, unit_delay, arguments.copies, start)?;
    group.run_until(start).await?;
    let radio_before = group.get_radio_statistics();
    for (transfer, index) in transfers.iter().zip(0..) {
        group.run_until(transfer.submitted_at).await?;
        group.submit_transfer(transfer.parties[0], index)?;
    }
    let airtime_ratio = group.get_radio_statistics().compute_airtime_ratio(&radio_before);
    let drain_end = group.get_time() + Duration::from_secs_f64(scenario.drain_s);
    while group.finals.len() < transfers.len() * scenario.group.members && group.get_time() < drain_end {
        group.run_until(group.get_time() + unit_delay).await?;
    }

    let (huddle, peer) = (report.findings.latency_ms, measure_latency(&transfers, &group));
    println!("huddle: p50_ms={:.0} p99_ms={:.0} airtime_ratio={:.3}", huddle.p50, huddle.p99, report.airtime_ratio);
    println!("aleph-bft: p50_ms={:.0} p99_ms={:.0} airtime_ratio={airtime_ratio:.3}", peer.p50, peer.p99);
    println!("p99_ratio={:.1}", peer.p99 / huddle.p99);
    // The library's spawner panics if the runtime drops its running tasks.
    std::process::exit(0)
}
