//! The virtual clock, randomness, worker and transport of a simulated customer's process.

use std::collections::VecDeque;
use std::io;
use std::num::NonZeroU64;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use huddle_node::transport::{FrameHandler, TransportProperties};
use huddle_node::{Job, Transport, Worker};
use huddle_types::{GroupId, Instant, TimestampMs, Transmit, Verifier};
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::sim::node::{Environment, START_UNIX_TIME_MS};

pub(super) struct State {
    pub now: Instant,
    pub deadline: Option<Instant>,
    /// Each job with the time at which it runs.
    pub jobs: VecDeque<(Instant, Job)>,
    pub transmits: Vec<Transmit>,
    rng: Xoshiro256PlusPlus,
}

#[derive(Clone)]
pub(super) struct DeviceEnvironment {
    simulation: Arc<Environment>,
    state: Arc<Mutex<State>>,
}

impl DeviceEnvironment {
    pub fn new(simulation: Arc<Environment>, now: Instant, seed: [u8; 32]) -> Self {
        let rng = Xoshiro256PlusPlus::from_seed(seed);
        let state = State { now, deadline: None, jobs: VecDeque::new(), transmits: Vec::new(), rng };
        Self { simulation, state: Arc::new(Mutex::new(state)) }
    }

    /// The lock must be released before any call into the device.
    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }
}

impl huddle_node::Environment for DeviceEnvironment {
    fn read_monotonic(&self) -> Instant {
        self.lock_state().now
    }

    fn measure_suspend(&self, _: Instant) -> Duration {
        Duration::ZERO
    }

    fn read_wall_clock(&self) -> TimestampMs {
        START_UNIX_TIME_MS + self.read_monotonic().0 / 1000
    }

    fn generate_seed(&self) -> [u8; 32] {
        self.lock_state().rng.random()
    }

    fn get_verifier(&self) -> Arc<dyn Verifier> {
        self.simulation.verifier.clone()
    }

    fn schedule_deadline(&self, deadline: Instant) {
        let mut state = self.lock_state();
        state.deadline = Some(state.deadline.map_or(deadline, |current| current.min(deadline)));
    }

    fn create_worker(&self, _: &'static str) -> Box<dyn Worker> {
        Box::new(self.clone())
    }

    fn block_on(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        let is_ready = future.poll(&mut Context::from_waker(Waker::noop())).is_ready();
        assert!(is_ready, "a blocking call waits, but virtual time cannot pass within a call");
    }
}

impl Worker for DeviceEnvironment {
    fn submit_job(&self, job: Job) -> io::Result<()> {
        let mut state = self.lock_state();
        let time = state.now + self.simulation.sync_duration;
        state.jobs.push_back((time, job));
        Ok(())
    }
}

impl Transport for DeviceEnvironment {
    fn get_properties(&self) -> TransportProperties {
        TransportProperties { medium: self.simulation.medium, max_payload_bytes: self.simulation.max_payload_bytes }
    }

    fn get_bitrate_bps(&self) -> Option<NonZeroU64> {
        self.simulation.bitrate_bps
    }

    fn send_frame(&self, _: GroupId, transmit: &Transmit) -> io::Result<()> {
        self.lock_state().transmits.push(transmit.clone());
        Ok(())
    }

    fn receive_frames(&self, _: &mut FrameHandler) {
        unreachable!("the simulation passes frames to `Device::handle_frames`");
    }

    fn close(&self) {}
}
