//! Virtual time: delivers frames, fires timers and runs commits for every device, in a deterministic order.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use huddle_node::{Device, Frame, Job};
use huddle_radio::{Delivery, Placement, Radio};
use huddle_store::FileOperation;
use huddle_types::{GroupId, GroupKey, Instant, PeerId};
use parking_lot::{Mutex, MutexGuard};

use crate::disk::save_crash_image;
use crate::disk_fault::DiskFault;

/// A device's index, which is also its radio station's id.
pub type DeviceId = usize;

/// The process that runs on a device.
#[derive(Default)]
pub struct Process {
    /// `None` while it opens.
    pub device: Option<Arc<Device>>,
    pub directory: PathBuf,
    /// The origin of its monotonic clock.
    pub started_at: Instant,
    pub deadline: Option<Instant>,
    /// Each job with the time at which it runs.
    pub jobs: VecDeque<(Instant, Job)>,
    pub suspended_at: Option<Instant>,
    pub total_suspend: Duration,
    /// At which of its next crash points it crashes, counted from 1.
    pub crash_countdown: Option<u32>,
    /// Whether its crash image is saved. It then runs only until its calls return, and nothing that it does is visible.
    pub has_crashed: bool,
}

impl Process {
    fn get_next_time(&self) -> Option<Instant> {
        let times = self.deadline.into_iter().chain(self.jobs.front().map(|(time, _)| *time));
        times.min().filter(|_| self.suspended_at.is_none())
    }
}

pub struct State {
    pub now: Instant,
    pub radio: Radio,
    /// By [`DeviceId`]; `None` while the device is off.
    pub processes: Vec<Option<Process>>,
    /// The datagrams that devices have sent as customers without a ledger, until the oracles read them.
    pub customer_frames: Vec<(DeviceId, GroupId, Vec<u8>)>,
    /// The key of each group that a device has opened, with which the oracles decrypt those datagrams.
    pub group_keys: BTreeMap<GroupId, GroupKey>,
    /// The faults of the devices' disks, which outlast a restart.
    pub disk_faults: BTreeMap<DeviceId, DiskFault>,
    /// The device whose code is running.
    active_device: Option<DeviceId>,
}

enum Input {
    Frame(Delivery),
    Timeout,
    Job(Job),
}

impl State {
    /// Advances the time to the next input, or to `limit` if there is none until then.
    fn poll_input(&mut self, limit: Instant) -> Option<(DeviceId, Input)> {
        loop {
            if let Some(delivery) = self.radio.poll_delivery(self.now) {
                return Some((delivery.receiver.0 as DeviceId, Input::Frame(delivery)));
            }
            let times = self.processes.iter().enumerate();
            let process_times = times.filter_map(|(id, process)| Some((process.as_ref()?.get_next_time()?, Some(id))));
            let next = process_times.chain(self.radio.poll_timeout().map(|time| (time, None))).min();
            let (time, id) = next.filter(|(time, _)| *time <= limit).unzip();
            self.now = self.now.max(time.unwrap_or(limit));
            let Some(id) = id? else {
                self.radio.handle_timeout(self.now);
                continue;
            };
            let process = self.processes[id].as_mut()?;
            if let Some((_, job)) = process.jobs.pop_front_if(|(time, _)| *time <= self.now) {
                return Some((id, Input::Job(job)));
            }
            process.deadline = None;
            return Some((id, Input::Timeout));
        }
    }
}

/// Its lock is never held while a device's code runs.
pub struct Scheduler(Mutex<State>);

impl Scheduler {
    pub fn new(radio: Radio) -> Self {
        Self(Mutex::new(State {
            now: Instant::default(),
            radio,
            processes: Vec::new(),
            customer_frames: Vec::new(),
            group_keys: BTreeMap::new(),
            disk_faults: BTreeMap::new(),
            active_device: None,
        }))
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    pub fn get_time(&self) -> Instant {
        self.lock_state().now
    }

    /// Adds a device that is off.
    pub fn add_device(&self) -> DeviceId {
        let State { now, radio, processes, .. } = &mut *self.lock_state();
        radio.add_station(*now, PeerId(processes.len() as u64), Placement { network: 0, position: 0.0 });
        processes.push(None);
        processes.len() - 1
    }

    /// Runs `update` on the process of `id` with the present time, unless the device is off.
    pub fn update_process<T>(&self, id: DeviceId, update: impl FnOnce(&mut Process, Instant) -> T) -> Option<T> {
        let State { now, processes, .. } = &mut *self.lock_state();
        processes[id].as_mut().map(|process| update(process, *now))
    }

    /// Runs `call`, and attributes its syncs to the device `id`.
    pub fn run_on_device<T>(&self, id: DeviceId, call: impl FnOnce() -> T) -> T {
        let previous_id = self.lock_state().active_device.replace(id);
        let result = tracing::error_span!("device", id, time_ms = self.get_time().0 / 1000).in_scope(call);
        self.lock_state().active_device = previous_id;
        result
    }

    /// Crashes the device whose code is running, if its countdown ends here.
    pub fn handle_crash_point(&self) {
        let Some(id) = self.lock_state().active_device else { return };
        self.update_process(id, |process, _| {
            process.crash_countdown = process.crash_countdown.map(|count| count - 1);
            if process.crash_countdown.take_if(|count| *count == 0).is_some() {
                save_crash_image(&process.directory);
                process.has_crashed = true;
            }
        });
    }

    /// Fails `operation` on the file at `path` if the disk of the device whose code is running has such a fault.
    pub fn check_disk(&self, path: &Path, operation: FileOperation) -> io::Result<()> {
        let state = self.lock_state();
        let fault = state.active_device.and_then(|id| state.disk_faults.get(&id));
        fault.map_or(Ok(()), |fault| fault.check_operation(path, operation))
    }

    /// Handles the next input. Returns false, with the time at `limit`, if there is none until then.
    pub fn run_next_input(&self, limit: Instant) -> bool {
        let Some((id, input)) = self.lock_state().poll_input(limit) else { return false };
        let get_device = |process: &mut Process, _| {
            Some((process.device.clone().filter(|_| process.suspended_at.is_none())?, process.started_at))
        };
        let Some((device, started_at)) = self.update_process(id, get_device).flatten() else { return true };
        self.run_on_device(id, || match input {
            Input::Frame(Delivery { source, payload, time, .. }) => {
                device.handle_frames(&[Frame {
                    source,
                    arrival_time: Instant::default() + (time - started_at),
                    payload: &payload,
                }]);
            }
            Input::Timeout => device.handle_timeout(),
            Input::Job(job) => {
                self.handle_crash_point();
                job();
            }
        });
        true
    }
}
