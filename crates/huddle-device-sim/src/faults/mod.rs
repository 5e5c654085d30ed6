//! What happens to devices. Each fault schedules its own end, and stays within the assumptions of `docs/safety.md`: no
//! state directory is ever rolled back, and no user confirms anything that is untrue.

mod network;
mod process;
mod storage;

use std::time::Duration;

use rand::RngExt;

pub use self::network::disconnect_temporarily;
pub use self::process::stop_crashed_devices;
pub use self::storage::{restore_backup, save_backup};
use crate::WeightedStep;
use crate::world::World;

pub const FAULTS: &[WeightedStep] = &[
    (3, process::kill_device),
    (7, process::arm_crash),
    (2, process::suspend_device),
    (3, process::enter_background),
    (1, process::step_wall_clock),
    (5, network::disconnect_device),
    (2, network::partition_devices),
    (3, storage::restore_backup),
    (3, storage::reuse_device),
    (2, storage::wipe_device),
    (1, storage::move_data_directory),
    (2, storage::replace_device),
];

/// Most faults are short, and some outlast the timeouts of a purchase and of a voter.
pub fn choose_fault_duration(world: &mut World) -> Duration {
    let range_ms = if world.rng.random_bool(0.75) { 0..5000 } else { 5000..25_000 };
    world.choose_duration(range_ms)
}
