//! Times each user-facing operation through the Rust API, HTTP and the CLI, at a small and a large size.
//!
//! `cargo bench -p huddle-cli -- [SUITE...]` runs the named suites, or all. Each module names the variables that set its sizes.

#[path = "../../tests/common/mod.rs"]
mod common;
#[path = "../../tests/common/customer_load.rs"]
mod customer_load;
#[allow(dead_code, reason = "only `Operator` is used")]
#[path = "../../tests/money/support.rs"]
mod support;

mod customer;
mod devices;
mod gate;
mod kitty;
mod ledger;
mod stall;
mod timing;

const SUITES: [&str; 5] = ["ledger", "customer", "stall", "kitty", "gate"];

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let names = Vec::from_iter(std::env::args().skip(1).filter(|argument| argument != "--bench"));
    for name in if names.is_empty() { SUITES.map(String::from).into() } else { names } {
        match name.as_str() {
            "ledger" => ledger::time_ledger().await,
            "customer" => customer::time_customer().await,
            "stall" => stall::time_stall().await,
            "kitty" => kitty::time_kitty().await,
            "gate" => gate::time_gate().await,
            _ => panic!("unknown suite {name:?}; expected one of {SUITES:?}"),
        }
    }
}
