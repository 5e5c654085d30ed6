//! Simulates whole devices in virtual time, and judges what their clients saw. `docs/testing.md` describes it.
//!
//! A run draws its users and groups from a seed, takes random steps from `actions::ACTIONS` and `faults::FAULTS`, ends
//! every fault, and demands convergence. Each device is the product's [`huddle_node::Device`] with real files.
//!
//! To add a feature, write a step that calls it through `World::call_node`, record in `History` what its client sent and
//! saw, and check that in a module of `oracles`. Count each hard case with `World::count`, and require it in `tests/seeds.rs`.

mod actions;
mod disk;
mod disk_fault;
mod environment;
mod faults;
mod healing;
mod history;
mod observation;
mod oracles;
mod report;
#[cfg(test)]
mod scenarios;
mod scheduler;
mod setup;
mod storage_workload;
mod store_facts;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::RngExt;
use rand::seq::IndexedRandom;

pub use report::{Report, sum_counts};
pub use storage_workload::FIRST_STORAGE_SEED;
use world::World;

type Rng = rand::rngs::Xoshiro256PlusPlus;

/// An action or a fault. It returns `None` if it cannot complete in the present state, and then no time passes.
type Step = fn(&mut World) -> Option<()>;
/// A relative weight, and a step.
type WeightedStep = (u32, Step);

/// Simulates the run of `seed` on the calling thread.
pub fn run_seed(seed: u64) -> Report {
    let mut world = setup::create_world(seed);
    let result = catch_unwind(AssertUnwindSafe(|| {
        setup::populate_world(&mut world);
        take_random_steps(&mut world, seed);
        healing::heal_world(&mut world);
        oracles::check_final_state(&mut world);
        storage_workload::oracles::check_blocked_tickets(&mut world);
    }));
    if let Err(panic) = result {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        world.report_violation("availability", format_args!("panic: {}", message.unwrap_or_default()));
    }
    std::mem::take(&mut world.report)
}

fn take_random_steps(world: &mut World, seed: u64) {
    // A run without some kinds of steps reaches states that those would end early.
    let mut steps = Vec::from_iter(actions::COMMON_ACTIONS);
    steps.extend(actions::ACTIONS.iter().filter(|_| world.rng.random_bool(0.75)));
    steps.extend(faults::FAULTS.iter().filter(|_| world.rng.random_bool(0.55)));
    steps.extend(storage_workload::STEPS.iter().filter(|_| seed >= FIRST_STORAGE_SEED));
    for _ in 0..world.rng.random_range(20..80) {
        let planned_step = world.planned_steps.pop_front();
        world.is_focus_fixed = planned_step.is_some();
        let choose_step =
            || steps.choose_weighted(&mut world.rng, |(weight, _)| *weight).expect("a weight is positive").1;
        let take_step = planned_step.unwrap_or_else(choose_step);
        if take_step(world).is_some() {
            let range_ms = match world.rng.random_range(0..100) {
                0..25 => 0..1,
                25..60 => 1..400,
                60..98 => 400..2500,
                _ => 2500..20_000,
            };
            let duration = world.choose_duration(range_ms);
            world.advance_time(duration);
        }
    }
}
