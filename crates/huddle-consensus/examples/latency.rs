//! Measures ordering latency and CPU time on synthetic round-robin DAGs.
//!
//! Run it with `cargo run --release -p huddle-consensus --example latency`.

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::Instant;

use support::round_robin::{Workload, measure_latencies};

fn main() {
    let base = Workload::default();
    let workloads = [
        ("80 voters", base),
        ("periods differ by 1%", Workload { period_spread_ms: 2, ..base }),
        ("periods differ by 10%", Workload { period_ms: 190, period_spread_ms: 20, ..base }),
        ("periods differ by 50%", Workload { period_ms: 160, period_spread_ms: 80, ..base }),
        ("1 silent", Workload { silent_count: 1, ..base }),
        ("26 silent", Workload { silent_count: 26, ..base }),
        ("1 more silent every 10 s", Workload { silent_count: 3, silence_interval_ms: 10_000, ..base }),
        ("20 voters, 50 ms period", Workload { voter_count: 20, period_ms: 50, ..base }),
        ("5 voters, 50 ms period", Workload { voter_count: 5, period_ms: 50, ..base }),
    ];
    println!("For seeds 1 to 3: p50 and p99 from creation to release, and run time per released event per node.");
    for (name, workload) in workloads {
        print!("{name:26}");
        for seed in 1..=3 {
            let start = Instant::now();
            let latencies = measure_latencies(workload, seed);
            let cost_us = start.elapsed().as_secs_f64() * 1e6 / latencies.0.len() as f64;
            let [p50_ms, p99_ms] = [50, 99].map(|percent| latencies.get_percentile_ms(percent));
            print!(" | {p50_ms:4} ms {p99_ms:4} ms {cost_us:4.1} µs");
        }
        println!();
    }
}
