//! Processes that are killed, crash between two writes, or sleep, and clocks that step.

use std::pin::pin;
use std::task::{Context, Waker};

use huddle_node::Node;
use rand::RngExt;

use super::choose_fault_duration;
use crate::actions::PLANS_BEFORE_CRASH;
use crate::scheduler::Process;
use crate::world::{DeviceId, World};

pub fn kill_device(world: &mut World) -> Option<()> {
    let (_, device) = world.choose_user(|_, _| true)?;
    world.count("fault.kill");
    stop_temporarily(world, device);
    Some(())
}

/// Makes a device crash at one of its next syncs, which is likely to be within its user's next action.
pub fn arm_crash(world: &mut World) -> Option<()> {
    let (user, device) = world.choose_user(|_, _| true)?;
    world.choose_plan(user, PLANS_BEFORE_CRASH);
    let countdown = choose_crash_countdown(world);
    world.scheduler.update_process(device, |process, _| process.crash_countdown = Some(countdown));
    // No time may pass before that action.
    None
}

/// Creating a store takes about 20 syncs, and a purchase in an existing one about 5.
fn choose_crash_countdown(world: &mut World) -> u32 {
    let limit = if world.rng.random_bool(0.7) { 7 } else { 35 };
    world.rng.random_range(1..limit)
}

pub fn stop_crashed_devices(world: &mut World) {
    for device in 0..world.devices.len() {
        if world.scheduler.update_process(device, |process, _| process.has_crashed) == Some(true) {
            world.count("fault.crash_at_sync");
            stop_temporarily(world, device);
        }
    }
}

fn stop_temporarily(world: &mut World, device: DeviceId) {
    world.stop_device(device);
    let duration = choose_fault_duration(world);
    world.schedule_repair(duration, move |world| restart_device(world, device));
}

/// Starts `device` if its owner still uses it. At times it crashes again while it starts.
pub fn restart_device(world: &mut World, device: DeviceId) {
    if world.users[world.devices[device].owner].device == device {
        let countdown = world.rng.random_bool(0.1).then(|| choose_crash_countdown(world));
        world.start_device(device, countdown);
    }
}

/// Suspends a device without notice to its groups.
pub fn suspend_device(world: &mut World) -> Option<()> {
    let (_, device) = world.choose_user(|_, _| true)?;
    world.count("fault.suspend");
    world.trace(format_args!("{} is suspended", world.format_device(device)));
    world.scheduler.update_process(device, |process, now| process.suspended_at = Some(now));
    let duration = choose_fault_duration(world);
    world.schedule_repair(duration, move |world| {
        world.trace(format_args!("{} resumes", world.format_device(device)));
        let resume =
            |process: &mut Process, now| process.total_suspend += now - process.suspended_at.take().unwrap_or(now);
        world.scheduler.update_process(device, resume);
    });
    Some(())
}

pub fn enter_background(world: &mut World) -> Option<()> {
    let (_, device) = world.choose_user(|_, _| true)?;
    // The first poll gives the notices, and the later ones would only wait.
    let request_sleep = |node: &Node| _ = pin!(node.enter_background()).poll(&mut Context::from_waker(Waker::noop()));
    world.call_node(device, "enter_background", "", |node| Ok(()).inspect(|()| request_sleep(node)));
    let duration = choose_fault_duration(world);
    world.schedule_repair(duration, move |world| {
        world.call_node(device, "enter_foreground", "", |node| Ok(()).inspect(|()| node.enter_foreground()));
    });
    Some(())
}

/// Sets a device's wall clock up to a day forward or back, until its next start.
pub fn step_wall_clock(world: &mut World) -> Option<()> {
    let (user, device) = world.choose_user(|_, _| true)?;
    world.history.stepped_users.insert(user);
    let limit_ms = world.choose([30_000, 86_400_000])?;
    let offset_ms = world.rng.random_range(-limit_ms..limit_ms);
    world
        .call_node(device, "set_clock_offset", offset_ms, |node| Ok(()).inspect(|()| node.set_clock_offset(offset_ms)))
        .map(drop)
}
