//! The users, devices and groups of one run, and the only way to call a device.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use huddle_engine::Status;
use huddle_node::{Device, Group, Node, NodeConfig};
use huddle_types::{
    BearerTicket, CustomerCode, GroupId, Instant, Invite, PublicKey, SecretKey, VendorIdentity, Verifier,
};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::environment::SimulatedEnvironment;
use crate::history::History;
use crate::report::Report;
pub use crate::scheduler::DeviceId;
use crate::scheduler::{Process, Scheduler};
use crate::store_facts::StoreFacts;
use crate::{Rng, Step, disk};

pub type UserId = usize;
pub type VendorId = usize;
/// An index into [`World::groups`].
pub type GroupIndex = usize;

/// The time between two observations of every device.
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(500);

/// The honest owner of one key.
pub struct User {
    pub key: PublicKey,
    /// The device on which the user acts. Earlier ones may still exist.
    pub device: DeviceId,
    /// The vendor of whose staff the user is. Everyone else is a customer.
    pub vendor: Option<VendorId>,
    /// Whether the user scans the codes with which a customer pays without a ledger, and not those that make it join.
    pub is_light: bool,
    /// Each ticket that was issued to the user, with the only device to which the user adds it.
    pub tickets: Vec<(BearerTicket, DeviceId)>,
    /// Whether a fault has taken or rolled back the user's data directory.
    pub has_lost_store: bool,
}

pub struct SimulatedDevice {
    pub owner: UserId,
    pub directory: PathBuf,
    /// `None` while the device is off.
    pub node: Option<Node>,
    /// The [`NodeConfig::quota_bytes`] of its next start.
    pub quota_bytes: u64,
    /// Whether its user has started to retire it.
    pub is_retired: bool,
    /// How far its wall clock was ahead of the true time at its last start.
    pub clock_offset_ms: i64,
}

/// What the users know of a group.
pub struct KnownGroup {
    pub id: GroupId,
    /// `None` for a kitty.
    pub vendor: Option<VendorId>,
    /// The codes with which customers join and pay, and with which they pay without a ledger.
    pub stall_code: Option<Invite>,
    pub customer_code: Option<CustomerCode>,
    /// The latest invite, which may be used.
    pub invite: Option<Invite>,
    /// The users that have founded it or asked to join it, other than customers.
    pub members: BTreeSet<UserId>,
    /// The devices that have shown it as current to a member.
    pub member_devices: BTreeSet<DeviceId>,
    pub store_facts: StoreFacts,
    /// The latest roster that a device has shown, with its epoch.
    pub roster: (u64, Vec<PublicKey>),
}

impl KnownGroup {
    /// Returns whether every customer can pay here. A crash may have kept the staff from printing a code.
    pub fn has_codes(&self) -> bool {
        self.stall_code.is_some() && self.customer_code.is_some()
    }
}

type Repair = Box<dyn FnOnce(&mut World)>;

pub struct World {
    pub rng: Rng,
    pub scheduler: Arc<Scheduler>,
    pub verifier: Arc<dyn Verifier>,
    pub issuer: SecretKey,
    pub vendors: Vec<VendorIdentity>,
    pub users: Vec<User>,
    pub devices: Vec<SimulatedDevice>,
    pub groups: Vec<KnownGroup>,
    /// The user of the last step, who is likely to be that of the next: most bugs need several steps on one key.
    pub focused_user: UserId,
    /// The next steps of that user, and whether the present step is one.
    pub planned_steps: VecDeque<Step>,
    pub is_focus_fixed: bool,
    /// The ends of the running faults, by time and sequence number.
    pub repairs: BTreeMap<(Instant, u64), Repair>,
    pub history: History,
    pub report: Report,
    pub directory: tempfile::TempDir,
}

impl World {
    /// Appends `text` to the trace.
    pub fn trace(&mut self, text: impl Display) {
        self.report.trace.push(format!("{:8.3} {text}", self.scheduler.get_time().0 as f64 / 1e6));
    }

    /// Counts one occurrence of `name`.
    pub fn count(&mut self, name: impl Into<String>) {
        *self.report.counts.entry(name.into()).or_default() += 1;
    }

    /// Records that the promise `oracle` is broken. Only the first violation of each is kept.
    pub fn report_violation(&mut self, oracle: &'static str, message: impl Display) {
        if !self.report.violations.contains_key(oracle) {
            self.trace(format_args!("VIOLATION of {oracle}: {message}"));
            self.report.violations.insert(oracle, message.to_string());
        }
    }

    /// Returns whether `user` holds a ticket that another user holds too. No promise about its value applies then.
    pub fn has_cloned_ticket(&self, user: UserId) -> bool {
        self.users[user].tickets.iter().any(|(bearer, _)| self.history.cloned_tickets.contains(&bearer.ticket.key))
    }

    /// Returns the name of `device` in traces, such as `user2/device5`.
    pub fn format_device(&self, device: DeviceId) -> String {
        format!("user{}/device{device}", self.devices[device].owner)
    }

    /// Returns the name of `group` in traces, such as `stall1`.
    pub fn format_group(&self, group: GroupIndex) -> String {
        format!("{}{group}", if self.groups[group].vendor.is_some() { "stall" } else { "kitty" })
    }

    pub fn choose<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        items.into_iter().choose(&mut self.rng)
    }

    pub fn choose_duration(&mut self, range_ms: Range<u64>) -> Duration {
        Duration::from_millis(self.rng.random_range(range_ms))
    }

    /// Makes one of `plans` the next steps of `user`.
    pub fn choose_plan(&mut self, user: UserId, plans: &[&[Step]]) {
        self.focused_user = user;
        self.planned_steps = self.choose(plans).into_iter().flat_map(|plan| plan.iter().copied()).collect();
    }

    /// Chooses and focuses a user that satisfies `is_eligible` and whose device is responsive. Also returns that device.
    pub fn choose_user(&mut self, is_eligible: impl Fn(&Self, UserId) -> bool) -> Option<(UserId, DeviceId)> {
        let is_candidate = |&user: &UserId| self.is_responsive(self.users[user].device) && is_eligible(self, user);
        let candidates = Vec::from_iter((0..self.users.len()).filter(is_candidate));
        if self.is_focus_fixed {
            candidates.contains(&self.focused_user).then_some(())?;
        } else if !(candidates.contains(&self.focused_user) && self.rng.random_bool(0.6)) {
            self.focused_user = self.choose(candidates)?;
        }
        Some((self.focused_user, self.users[self.focused_user].device))
    }

    /// Chooses a user, and one of the groups on its device whose status satisfies `is_eligible`.
    pub fn choose_membership(
        &mut self,
        is_eligible: impl Fn(&KnownGroup, &Status) -> bool,
    ) -> Option<(UserId, DeviceId, GroupIndex)> {
        let list_groups = |world: &Self, user: UserId| {
            let statuses = world.list_statuses(world.users[user].device).into_iter();
            Vec::from_iter(statuses.filter(|(group, status)| is_eligible(&world.groups[*group], status)))
        };
        let (user, device) = self.choose_user(|world, user| !list_groups(world, user).is_empty())?;
        let (group, _) = self.choose(list_groups(self, user))?;
        Some((user, device, group))
    }

    /// Returns whether `device` is on, and is neither suspended nor crashed.
    pub fn is_responsive(&self, device: DeviceId) -> bool {
        let is_responsive = |process: &mut Process, _| process.suspended_at.is_none() && !process.has_crashed;
        self.scheduler.update_process(device, is_responsive) == Some(true)
    }

    /// Runs `query` on `device`. Returns `None` unless the device is responsive before and after it.
    pub fn query_node<T>(&self, device: DeviceId, query: impl FnOnce(&Node) -> T) -> Option<T> {
        let node = self.devices[device].node.as_ref().filter(|_| self.is_responsive(device))?;
        Some(self.scheduler.run_on_device(device, || query(node))).filter(|_| self.is_responsive(device))
    }

    /// Like [`Self::query_node`], for one group. Also returns `None` if `query` fails or `device` lacks the group.
    pub fn query_group<T>(
        &self,
        device: DeviceId,
        group: GroupIndex,
        query: impl FnOnce(&Group) -> huddle_node::Result<T>,
    ) -> Option<T> {
        self.query_node(device, |node| query(&node.get_group(self.groups[group].id)?))?.ok()
    }

    /// Returns the status of each known group on `device`.
    pub fn list_statuses(&self, device: DeviceId) -> Vec<(GroupIndex, Status)> {
        let get_status = |group| Some((group, self.query_group(device, group, Group::get_status)?));
        (0..self.groups.len()).filter_map(get_status).collect()
    }

    /// Makes a client's call on `device`, and traces and counts it under `name`. Returns `None` if the device has crashed
    /// before the call returned, so that the client cannot know its effect.
    pub fn call_node<T>(
        &mut self,
        device: DeviceId,
        name: &str,
        arguments: impl Display,
        call: impl FnOnce(&Node) -> huddle_node::Result<T>,
    ) -> Option<huddle_node::Result<T>> {
        let result = self.query_node(device, call);
        let outcome =
            result.as_ref().map_or("crashed", |result| result.as_ref().map_or_else(|e| e.get_code(), |_| "ok"));
        self.trace(format_args!("{} {name} {arguments} -> {outcome}", self.format_device(device)));
        self.count(format!("call.{name}.{outcome}"));
        result
    }

    /// Like [`Self::call_node`], for one group.
    pub fn call_group<T>(
        &mut self,
        device: DeviceId,
        name: &str,
        group: GroupIndex,
        call: impl FnOnce(&Group) -> huddle_node::Result<T>,
    ) -> Option<huddle_node::Result<T>> {
        let group_id = self.groups[group].id;
        self.call_node(device, name, self.format_group(group), |node| call(&node.get_group(group_id)?))
    }

    /// Adds a device of `owner` that is off and has no files.
    pub fn add_device(&mut self, owner: UserId) -> DeviceId {
        let directory = self.directory.path().join(self.devices.len().to_string());
        self.devices.push(SimulatedDevice {
            owner,
            directory,
            node: None,
            quota_bytes: NodeConfig::DEFAULT_QUOTA_BYTES,
            is_retired: false,
            clock_offset_ms: 0,
        });
        self.scheduler.add_device()
    }

    /// Starts `device` unless it is on. With a `crash_countdown`, it crashes at that crash point.
    pub fn start_device(&mut self, device: DeviceId, crash_countdown: Option<u32>) {
        if self.devices[device].node.is_some() {
            return;
        }
        self.trace(format_args!("{} starts", self.format_device(device)));
        let started_at = self.scheduler.get_time();
        let environment = Arc::new(SimulatedEnvironment {
            scheduler: self.scheduler.clone(),
            device_id: device,
            started_at,
            rng: Arc::new(Mutex::new(Rng::from_rng(&mut self.rng))),
            verifier: self.verifier.clone(),
            commit_latency: self.choose_duration(1..30),
            clock_offset_ms: self.rng.random_range(-2000..2000),
        });
        self.history.clock_offsets_ms.push((self.devices[device].owner, environment.clock_offset_ms));
        let clock_step_ms = environment.clock_offset_ms - self.devices[device].clock_offset_ms;
        self.devices[device].clock_offset_ms = environment.clock_offset_ms;
        let directory = self.devices[device].directory.clone();
        let config =
            NodeConfig { quota_bytes: self.devices[device].quota_bytes, ..disk::build_node_config(&directory) };
        self.scheduler.lock_state().processes[device] =
            Some(Process { directory, started_at, crash_countdown, ..Process::default() });
        let result = self.scheduler.run_on_device(device, || Device::open(config, environment.clone(), environment));
        let opened = result.unwrap_or_else(|error| panic!("device{device} does not open: {error}"));
        self.scheduler.update_process(device, |process, _| process.device = Some(opened.clone()));
        self.devices[device].node = Some(Node::from_device(opened));
        crate::oracles::late_marks::record_restart(self, device, clock_step_ms);
    }

    /// Kills the process of `device`, if it is on.
    pub fn stop_device(&mut self, device: DeviceId) {
        let Some(node) = self.devices[device].node.take() else { return };
        let process = self.scheduler.lock_state().processes[device].take().expect("a node has a process");
        // Closing finishes the running commits, which a kill does not.
        if !process.has_crashed {
            disk::save_crash_image(&process.directory);
        }
        node.close();
        disk::restore_crash_image(&process.directory);
        let verb = if process.has_crashed { "has crashed at a sync" } else { "is killed" };
        self.trace(format_args!("{} {verb}", self.format_device(device)));
    }

    /// Runs `repair` after `delay`, or at the start of the healing if that is earlier.
    pub fn schedule_repair(&mut self, delay: Duration, repair: impl FnOnce(&mut Self) + 'static) {
        self.repairs.insert((self.scheduler.get_time() + delay, self.rng.random()), Box::new(repair));
    }

    /// Lets `duration` pass, and observes every device meanwhile and at the end.
    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.scheduler.get_time() + duration;
        loop {
            let limit = end.min(self.scheduler.get_time() + OBSERVATION_INTERVAL);
            let limit = self.repairs.keys().next().map_or(limit, |(time, _)| limit.min(*time));
            while self.scheduler.run_next_input(limit) {}
            crate::faults::stop_crashed_devices(self);
            let now = self.scheduler.get_time();
            while let Some(entry) = self.repairs.first_entry().filter(|entry| entry.key().0 <= now) {
                entry.remove()(self);
            }
            crate::observation::observe_devices(self);
            if now >= end {
                return;
            }
        }
    }

    /// Lets time pass until `condition` holds, for at most `timeout`. Returns whether it holds.
    pub fn wait_until(&mut self, timeout: Duration, mut condition: impl FnMut(&mut Self) -> bool) -> bool {
        let deadline = self.scheduler.get_time() + timeout;
        while !condition(self) {
            if self.scheduler.get_time() >= deadline {
                return false;
            }
            self.advance_time(OBSERVATION_INTERVAL);
        }
        true
    }
}

impl Drop for World {
    /// Breaks the reference cycles between the scheduler and the devices.
    fn drop(&mut self) {
        huddle_store::set_sync_observer(None);
        huddle_store::set_fault_injector(None);
        let _processes = Vec::from_iter(self.scheduler.lock_state().processes.iter_mut().map(Option::take));
        self.devices.iter().flat_map(|device| &device.node).for_each(Node::close);
    }
}
