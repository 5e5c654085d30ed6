//! Draws a run's radio, users and groups from its seed.

use std::sync::Arc;
use std::time::Duration;

use huddle_engine::GroupSettings;
use huddle_node::Node;
use huddle_radio::{Radio, RadioConfig};
use huddle_types::{Currency, DirectVerifier, Genesis, KeySeed, Medium, Name, SecretKey, VendorIdentity};
use rand::{RngExt, SeedableRng};

use crate::actions::{membership, stalls, tickets};
use crate::observation::register_group;
use crate::scheduler::Scheduler;
use crate::world::{GroupIndex, User, UserId, VendorId, World};
use crate::{Rng, disk};

pub fn get_currency() -> Currency {
    Currency::from_code("EUR", None).expect("the code is valid")
}

pub fn create_world(seed: u64) -> World {
    let mut rng = Rng::seed_from_u64(seed);
    let config = RadioConfig {
        medium: if rng.random_bool(0.8) { Medium::Broadcast } else { Medium::Unicast },
        loss: [0.0, 0.05, 0.2][rng.random_range(0..3)],
        latency_ms: rng.random_range(5.0..50.0),
        ..RadioConfig::default()
    };
    create_world_with_radio(rng, config)
}

pub fn create_world_with_radio(mut rng: Rng, config: RadioConfig) -> World {
    let description = format!("{:?} radio with loss {} and {:.0} ms", config.medium, config.loss, config.latency_ms);
    let scheduler = Arc::new(Scheduler::new(Radio::new(config, rng.random()).expect("the settings are valid")));
    let observed_scheduler = scheduler.clone();
    huddle_store::set_sync_observer(Some(Box::new(move || observed_scheduler.handle_crash_point())));
    let faulty_scheduler = scheduler.clone();
    huddle_store::set_fault_injector(Some(Box::new(move |path, operation| {
        faulty_scheduler.check_disk(path, operation)
    })));
    let (vendors, users, devices, groups) = Default::default();
    let (focused_user, planned_steps, is_focus_fixed, repairs, history, report) = Default::default();
    let mut world = World {
        issuer: SecretKey::from_seed(rng.random()),
        rng,
        scheduler,
        verifier: Arc::new(DirectVerifier),
        vendors,
        users,
        devices,
        groups,
        focused_user,
        planned_steps,
        is_focus_fixed,
        repairs,
        history,
        report,
        directory: disk::create_run_directory(),
    };
    world.trace(description);
    world
}

/// Adds stalls with customers, a kitty, or both.
pub fn populate_world(world: &mut World) {
    let (has_stalls, has_kitty) =
        [(true, false), (true, false), (false, true), (true, true)][world.rng.random_range(0..4)];
    if has_stalls {
        for _ in 0..world.rng.random_range(1..=2) {
            add_vendor(world);
        }
    }
    let customer_count = if has_kitty { world.rng.random_range(2..=4) } else { world.rng.random_range(1..=3) };
    let customers = Vec::from_iter((0..customer_count).map(|_| add_user(world, None)));
    if has_stalls {
        let light_ratio = [1.0, 1.0, 1.0, 0.5, 0.0][world.rng.random_range(0..5)];
        for &user in &customers {
            world.users[user].is_light = world.rng.random_bool(light_ratio);
            tickets::issue_ticket(world, user);
        }
    }
    if has_kitty {
        add_kitty(world, &customers);
    }
    let duration = world.choose_duration(0..5000);
    world.advance_time(duration);
}

/// The first of `users` founds the group.
pub fn add_kitty(world: &mut World, users: &[UserId]) -> GroupIndex {
    let settings = GroupSettings { credit_limit: 5000, ..GroupSettings::default() };
    let device = world.users[users[0]].device;
    let status = world.call_node(device, "create_group", "", |node| node.create_group(settings)?.get_status());
    let group = register_group(world, &status.and_then(Result::ok).expect("cannot create a kitty"));
    add_members(world, group, &users[1..]);
    group
}

pub fn add_user(world: &mut World, vendor: Option<VendorId>) -> UserId {
    let device = world.add_device(world.users.len());
    world.start_device(device, None);
    let key = world.query_node(device, Node::get_public_key).expect("the device is on");
    world.users.push(User { key, device, vendor, is_light: false, tickets: Vec::new(), has_lost_store: false });
    world.users.len() - 1
}

/// With four staff devices all of them vote, and with fewer only the till does.
fn add_vendor(world: &mut World) {
    let choice_count = if world.vendors.is_empty() { 7 } else { 4 };
    add_vendor_with_staff(world, |rng| [1, 1, 2, 2, 3, 4, 4][rng.random_range(0..choice_count)]);
    if world.rng.random_bool(0.4) {
        stalls::reopen_stall(world);
    }
}

/// Adds a vendor with one stall, whose till is the first of the new users.
pub fn add_vendor_with_staff(world: &mut World, draw_staff_count: impl FnOnce(&mut Rng) -> usize) {
    let vendor = world.vendors.len();
    let (name, seed) =
        (Name::parse_required(&format!("vendor{vendor}")).expect("the name is valid"), KeySeed(world.rng.random()));
    world.vendors.push(VendorIdentity::issue(name, get_currency(), Genesis::DEFAULT_DRAW_LIMIT, seed, &world.issuer));
    let staff_count = draw_staff_count(&mut world.rng);
    let staff = Vec::from_iter((0..staff_count).map(|_| add_user(world, Some(vendor))));
    let group = stalls::open_stall_as(world, staff[0]).expect("cannot open the first stall");
    add_members(world, group, &staff[1..]);
}

fn add_members(world: &mut World, group: GroupIndex, users: &[UserId]) {
    // The founder needs an invite to return after it loses its store.
    membership::create_invite(world, group);
    for &user in users {
        membership::join_group_as(world, user, group);
    }
    world.advance_time(Duration::from_secs(2));
}
