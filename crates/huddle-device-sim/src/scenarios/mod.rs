//! Directed tests of whole devices. Time is virtual, so none depends on the machine's speed.

mod background;
mod blocking_calls;
mod crashes;
mod deletions;
mod forks;
mod former_staff;
mod idle_customers;
mod kitties;
mod late_sales;
mod leavers;
mod orders;
mod purchases;
mod refreshes;
mod renewals;
mod rosters;
mod second_devices;
mod second_failovers;
mod shop;
mod stalls;
mod statuses;
mod streams;
mod summaries;

use std::time::Duration;

use huddle_engine::{Request, SubmissionView};
use huddle_node::{Group, Node};
use huddle_radio::{Partition, RadioConfig, RadioFault};
use huddle_types::{Medium, PeerId};
use rand::SeedableRng;

use crate::setup::create_world_with_radio;
use crate::world::{GroupIndex, UserId, World};
use crate::{Rng, disk};

/// Bounds every wait, in virtual time.
const TIMEOUT: Duration = Duration::from_secs(120);

fn create_world(medium: Medium, loss: f64) -> World {
    create_world_with_radio(Rng::seed_from_u64(0), RadioConfig { medium, loss, ..RadioConfig::default() })
}

impl World {
    #[track_caller]
    fn run_on_node<T>(&self, user: UserId, call: impl FnOnce(&Node) -> huddle_node::Result<T>) -> T {
        self.query_node(self.users[user].device, call).expect("the device is not running").unwrap()
    }

    #[track_caller]
    fn run_on_group<T>(
        &self,
        user: UserId,
        group: GroupIndex,
        call: impl FnOnce(&Group) -> huddle_node::Result<T>,
    ) -> T {
        self.run_on_node(user, |node| call(&node.get_group(self.groups[group].id)?))
    }

    #[track_caller]
    fn expect_within_timeout(&mut self, condition: impl Fn(&Self) -> bool) {
        assert!(self.wait_until(TIMEOUT, |world| condition(world)), "timed out:\n{}", self.report.trace.join("\n"));
    }

    fn submit_request(&self, user: UserId, group: GroupIndex, id: &str, request: Request) {
        self.run_on_group(user, group, |each| each.submit(id.parse().unwrap(), request));
    }

    /// Waits until the submission `id` has a result or is withdrawn.
    #[track_caller]
    fn wait_for_submission(&mut self, user: UserId, group: GroupIndex, id: &str) -> SubmissionView {
        let get_view = |world: &Self| world.run_on_group(user, group, |each| each.get_submission(&id.parse().unwrap()));
        self.expect_within_timeout(|world| !get_view(world).is_in_progress());
        get_view(self)
    }

    /// Lets `users` hear only each other, or with `None` every device outside a partition.
    fn set_partition(&mut self, users: &[UserId], id: Option<u32>) {
        let now = self.scheduler.get_time();
        for &user in users {
            let fault = RadioFault::Partition(id.map(|id| Partition { id, one_way: false }));
            self.scheduler.lock_state().radio.set_fault(now, PeerId(self.users[user].device as u64), fault);
        }
    }

    fn pause_device(&mut self, user: UserId) {
        self.scheduler.update_process(self.users[user].device, |process, now| process.suspended_at = Some(now));
    }

    fn resume_device(&mut self, user: UserId) {
        self.scheduler.update_process(self.users[user].device, |process, now| {
            process.total_suspend += now - process.suspended_at.take().unwrap_or(now);
        });
    }

    fn restart_device(&mut self, user: UserId) {
        self.stop_device(self.users[user].device);
        self.start_device(self.users[user].device, None);
    }

    fn save_backup(&self, user: UserId) {
        disk::save_backup(&self.devices[self.users[user].device].directory);
    }

    fn restore_backup(&mut self, user: UserId) {
        let device = self.users[user].device;
        self.stop_device(device);
        disk::restore_backup(&self.devices[device].directory, &self.devices[device].directory);
        self.start_device(device, None);
    }
}
