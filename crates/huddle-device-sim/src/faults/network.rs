//! Devices that are out of range.

use huddle_radio::{Partition, RadioFault};
use huddle_types::PeerId;
use rand::RngExt;

use super::choose_fault_duration;
use crate::world::{DeviceId, World};

fn set_radio_fault(world: &mut World, device: DeviceId, fault: RadioFault) {
    world.trace(format_args!("{} radio: {fault:?}", world.format_device(device)));
    let now = world.scheduler.get_time();
    world.scheduler.lock_state().radio.set_fault(now, PeerId(device as u64), fault);
}

pub fn disconnect_device(world: &mut World) -> Option<()> {
    let (_, device) = world.choose_user(|_, _| true)?;
    disconnect_temporarily(world, device);
    Some(())
}

pub fn disconnect_temporarily(world: &mut World, device: DeviceId) {
    world.count("fault.disconnect");
    set_radio_fault(world, device, RadioFault::Disconnect(true));
    let duration = choose_fault_duration(world);
    world.schedule_repair(duration, move |world| set_radio_fault(world, device, RadioFault::Disconnect(false)));
}

pub fn partition_devices(world: &mut World) -> Option<()> {
    world.count("fault.partition");
    let partition = Partition { id: world.rng.random(), one_way: world.rng.random_bool(0.3) };
    let duration = choose_fault_duration(world);
    for device in 0..world.devices.len() {
        if world.rng.random_bool(0.4) {
            set_radio_fault(world, device, RadioFault::Partition(Some(partition)));
            world.schedule_repair(duration, move |world| set_radio_fault(world, device, RadioFault::Partition(None)));
        }
    }
    Some(())
}
