//! The clocks, randomness, workers and transport of one simulated process.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use huddle_node::transport::{Discovery, FrameHandler, TransportProperties};
use huddle_node::{Environment, Job, Transport, Worker};
use huddle_types::{GroupId, Instant, PeerId, TimestampMs, Transmit, Verifier};
use parking_lot::Mutex;
use rand::RngExt;

use crate::Rng;
use crate::disk_fault::DiskFault;
use crate::scheduler::{DeviceId, Scheduler, State};

/// The wall clock at the start of each run: 2027-01-01.
pub const START_TIMESTAMP_MS: TimestampMs = 1_798_761_600_000;
/// The time passes even if a device requests deadlines that are already due.
const MIN_TIMER_DELAY: Duration = Duration::from_micros(200);
/// No client's call may block for longer.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct SimulatedEnvironment {
    pub scheduler: Arc<Scheduler>,
    pub device_id: DeviceId,
    pub started_at: Instant,
    pub rng: Arc<Mutex<Rng>>,
    pub verifier: Arc<dyn Verifier>,
    pub commit_latency: Duration,
    pub clock_offset_ms: i64,
}

impl Environment for SimulatedEnvironment {
    fn read_monotonic(&self) -> Instant {
        Instant::default() + (self.scheduler.get_time() - self.started_at)
    }

    fn measure_suspend(&self, _: Instant) -> Duration {
        self.scheduler.update_process(self.device_id, |process, _| process.total_suspend).unwrap_or_default()
    }

    fn read_wall_clock(&self) -> TimestampMs {
        (START_TIMESTAMP_MS + self.scheduler.get_time().0 / 1000).saturating_add_signed(self.clock_offset_ms)
    }

    fn generate_seed(&self) -> [u8; 32] {
        self.rng.lock().random()
    }

    fn get_verifier(&self) -> Arc<dyn Verifier> {
        self.verifier.clone()
    }

    fn schedule_deadline(&self, deadline: Instant) {
        self.scheduler.update_process(self.device_id, |process, now| {
            let deadline = (self.started_at + (deadline - Instant::default())).max(now + MIN_TIMER_DELAY);
            process.deadline = Some(process.deadline.map_or(deadline, |current| current.min(deadline)));
        });
    }

    fn create_worker(&self, _: &'static str) -> Box<dyn Worker> {
        Box::new(self.clone())
    }

    fn block_on(&self, mut future: Pin<&mut dyn Future<Output = ()>>) {
        let limit = self.scheduler.get_time() + CALL_TIMEOUT;
        while future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            assert!(self.scheduler.run_next_input(limit), "a call has not returned after {CALL_TIMEOUT:?}");
        }
    }
}

impl Worker for SimulatedEnvironment {
    fn submit_job(&self, job: Job) -> io::Result<()> {
        let fault = self.scheduler.lock_state().disk_faults.get(&self.device_id).copied();
        let latency = self.commit_latency + fault.map_or(Duration::ZERO, DiskFault::get_sync_delay);
        self.scheduler.update_process(self.device_id, |process, now| process.jobs.push_back((now + latency, job)));
        Ok(())
    }
}

impl Transport for SimulatedEnvironment {
    fn get_properties(&self) -> TransportProperties {
        let state = self.scheduler.lock_state();
        let config = state.radio.get_config();
        TransportProperties { medium: config.medium, max_payload_bytes: config.max_payload_bytes }
    }

    fn send_frame(&self, _: GroupId, transmit: &Transmit) -> io::Result<()> {
        let State { now, radio, processes, .. } = &mut *self.scheduler.lock_state();
        if processes[self.device_id].as_ref().is_some_and(|process| !process.has_crashed) {
            radio.handle_transmit(*now, PeerId(self.device_id as u64), transmit.destination, &transmit.payload);
        }
        Ok(())
    }

    fn send_visit_frame(&self, group_id: GroupId, transmit: &Transmit) -> io::Result<()> {
        if self.scheduler.update_process(self.device_id, |process, _| process.has_crashed) == Some(false) {
            self.scheduler.lock_state().customer_frames.push((self.device_id, group_id, transmit.payload.clone()));
        }
        self.send_frame(group_id, transmit)
    }

    fn start_discovery(&self, discovery: Discovery<'_>) {
        self.scheduler.lock_state().group_keys.insert(discovery.group_id, discovery.group_key);
    }

    fn receive_frames(&self, _: &mut FrameHandler) {
        unreachable!("the scheduler passes frames to `Device::handle_frames`");
    }

    fn close(&self) {}
}
