//! A simulated customer without a ledger: the product's whole [`Device`] in virtual time, with real files.

mod client;
mod environment;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use huddle_node::{Device, Frame, KEY_FILE_NAME, Node, NodeConfig, store_key};
use huddle_types::{CustomerCode, Hash, Instant, PeerId, Transmit};
use tempfile::TempDir;

use self::client::Client;
use self::environment::DeviceEnvironment;
use super::cpu::SOCKET_CAPACITY;
use super::node::Environment;
use crate::backend::{Command, NodeSpec, Outcome};
use crate::process::disk::{copy_directory, measure_directory, recreate_directory};

/// An arrival time, a source and a payload.
type BufferedDatagram = (Instant, PeerId, Arc<[u8]>);

/// The state that a kill discards.
struct Process {
    device: Arc<Device>,
    node: Node,
    environment: DeviceEnvironment,
    client: Client,
    /// While the process is paused, the datagrams in its socket.
    paused_socket: Option<Vec<BufferedDatagram>>,
}

/// After each `handle_*` call, drain [`Self::poll_outputs`], and call [`Self::handle_timeout`] at [`Self::poll_timeout`].
pub(super) struct Customer {
    spec: NodeSpec,
    simulation: Arc<Environment>,
    code: Arc<CustomerCode>,
    process: Option<Process>,
    /// Dropped after `process`, which has its files open.
    directory: TempDir,
    outcomes: Vec<Outcome>,
    clock_offset_ms: i64,
    start_count: u32,
}

impl Customer {
    /// Creates a stopped customer. Its files are in memory where the system has a tmpfs, because syncs are then free.
    pub fn new(spec: NodeSpec, simulation: Arc<Environment>, code: Arc<CustomerCode>) -> Result<Self> {
        let create_in = |parent: &Path| TempDir::with_prefix_in("huddle-bench-", parent);
        let directory = create_in(Path::new("/dev/shm")).or_else(|_| create_in(&std::env::temp_dir()));
        Ok(Self {
            spec,
            simulation,
            code,
            process: None,
            directory: directory.context("cannot create a temporary directory")?,
            outcomes: Vec::new(),
            clock_offset_ms: 0,
            start_count: 0,
        })
    }

    pub fn handle_datagram(&mut self, now: Instant, source: PeerId, payload: Arc<[u8]>) {
        let Some(process) = self.enter_process(now) else { return };
        match &mut process.paused_socket {
            None => process.device.handle_frames(&[Frame { source, arrival_time: now, payload: &payload }]),
            Some(socket) if socket.len() < SOCKET_CAPACITY => socket.push((now, source, payload)),
            Some(_) => {}
        }
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        let Some(process) = self.enter_process(now) else { return };
        let job = process.environment.lock_state().jobs.pop_front_if(|(time, _)| *time <= now);
        job.into_iter().for_each(|(_, job)| job());
        let deadline = process.environment.lock_state().deadline.take_if(|deadline| *deadline <= now);
        if deadline.is_some() {
            process.device.handle_timeout();
        }
    }

    /// An error means that the node has failed to start, or that its files cannot be copied.
    pub fn handle_command(&mut self, now: Instant, command: Command) -> Result<()> {
        let (data_directory, backup_directory) = (self.get_path("live/data"), self.get_path("backup"));
        let (code, name) = (self.code.clone(), self.spec.id.to_string());
        if let Command::SetClockOffset(offset_ms) = command {
            self.clock_offset_ms = offset_ms;
        }
        match (command, self.enter_process(now)) {
            (Command::StartCustomer(_), _) => {
                recreate_directory(&data_directory)?;
                store_key(&data_directory.join(KEY_FILE_NAME), &self.spec.secret_key)?;
                self.start_process(now)?;
            }
            (Command::Restart, _) => self.start_process(now)?,
            (Command::Kill { .. }, _) => self.kill_process()?,
            (Command::CopyDisk, _) => copy_directory(&data_directory, &backup_directory)?,
            (Command::RestoreDisk, _) => copy_directory(&backup_directory, &data_directory)?,
            (Command::Pause, Some(process)) => _ = process.paused_socket.get_or_insert_default(),
            (Command::Resume, Some(process)) => {
                let socket = process.paused_socket.take().unwrap_or_default();
                let frames = socket.iter().map(|(time, source, payload)| Frame {
                    source: *source,
                    arrival_time: *time,
                    payload,
                });
                process.device.handle_frames(&Vec::from_iter(frames));
            }
            (Command::SetClockOffset(offset_ms), Some(process)) => process.node.set_clock_offset(offset_ms),
            (Command::Pause | Command::Resume | Command::SetClockOffset(_), None) => {}
            (Command::Wake, Some(process @ Process { paused_socket: None, .. })) => process.node.enter_foreground(),
            (
                command @ (Command::Submit(..) | Command::AwaitPurchase(_)),
                Some(process @ Process { paused_socket: None, .. }),
            ) => {
                process.client.start_call(process.node.clone(), code, name, command);
            }
            (command, _) => self.outcomes.push(Outcome::from_failure(command, "unreachable")),
        }
        Ok(())
    }

    /// Returns the frames to send, and what the client has learned.
    pub fn poll_outputs(&mut self) -> (Vec<Transmit>, Vec<Outcome>) {
        let mut transmits = Vec::new();
        if let Some(process) = self.process.as_mut().filter(|process| process.paused_socket.is_none()) {
            self.outcomes.extend(process.client.poll_outcomes());
            transmits = std::mem::take(&mut process.environment.lock_state().transmits);
        }
        (transmits, std::mem::take(&mut self.outcomes))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let state = self.process.as_ref().filter(|process| process.paused_socket.is_none())?.environment.lock_state();
        state.deadline.into_iter().chain(state.jobs.front().map(|&(time, _)| time)).min()
    }

    pub fn measure_disk_usage(&self) -> u64 {
        measure_directory(&self.get_path("live/data"))
    }

    /// Closes the device, and returns the failures of its open calls.
    fn close_process(&mut self) -> Vec<Outcome> {
        let Some(Process { node, environment, client, .. }) = self.process.take() else { return Vec::new() };
        node.close();
        // A job holds the device, which holds the environment.
        let _jobs = std::mem::take(&mut environment.lock_state().jobs);
        client.into_failures().collect()
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn enter_process(&mut self, now: Instant) -> Option<&mut Process> {
        self.process.as_mut().inspect(|process| process.environment.lock_state().now = now)
    }

    fn start_process(&mut self, now: Instant) -> Result<()> {
        self.start_count += 1;
        let seed = Hash::compute("huddle-bench/customer", &(self.simulation.seed, self.spec.id.0, self.start_count));
        let environment = DeviceEnvironment::new(self.simulation.clone(), now, seed.0);
        let config = NodeConfig {
            state_directory: Some(self.get_path("live/state")),
            ..NodeConfig::new(self.get_path("live/data"))
        };
        let device = Device::open(config, Arc::new(environment.clone()), Arc::new(environment.clone()))?;
        let (node, client) = (Node::from_device(device.clone()), Client::default());
        node.set_clock_offset(self.clock_offset_ms);
        if let Some(bearer) = self.spec.ticket.clone().filter(|_| node.list_tickets().is_empty()) {
            node.add_ticket(bearer)?;
        }
        self.process = Some(Process { device, node, environment, client, paused_socket: None });
        self.outcomes.push(Outcome::CustomerStarted);
        Ok(())
    }

    /// Discards whatever closing the device writes.
    fn kill_process(&mut self) -> Result<()> {
        let (live_directory, image_directory) = (self.get_path("live"), self.get_path("crash-image"));
        copy_directory(&live_directory, &image_directory)?;
        let failures = self.close_process();
        self.outcomes.extend(failures);
        copy_directory(&image_directory, &live_directory)
    }
}

impl Drop for Customer {
    fn drop(&mut self) {
        self.close_process();
    }
}
