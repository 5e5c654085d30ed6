//! The `run` backend: one `huddle` process per member, with real UDP, disks and HTTP.

mod calls;
pub(crate) mod disk;
mod launch;
mod resources;
mod worker;

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use huddle_api::NodeLaunch;
use huddle_node::TransportConfig;
use huddle_radio::{CapturedFrame, Emulator, RadioStatistics};
use huddle_types::Instant;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

pub(crate) use self::launch::{describe_launch, get_pid, lower_priority, prepare_launcher};
use self::resources::NodeUsage;
pub(crate) use self::resources::{UsageMeter, compute_cpu_wait_ratio, summarize_usage};
use self::worker::{Job, Worker};
use crate::backend::{Backend, Command, NodeId, NodeSpec, Observation, Outcome, ResourceUsage};
use crate::scenario::Scenario;

/// What the backend and every node's worker share.
struct Harness {
    emulator: Emulator,
    started_at: std::time::Instant,
    observations: Mutex<Vec<Observation>>,
}

impl Harness {
    fn read_clock(&self) -> Instant {
        Instant::default() + self.started_at.elapsed()
    }

    /// Reads the time under the lock, which keeps the observations sorted.
    fn record_outcome(&self, node: NodeId, outcome: Outcome) {
        let mut observations = self.observations.lock();
        observations.push(Observation { time: self.read_clock(), node, outcome });
    }
}

/// Runs each node as a child process, and the radio emulator on threads of this process.
///
/// Dropping it kills the nodes and deletes their data. Their logs stay in the output directory.
pub struct ProcessBackend {
    harness: Arc<Harness>,
    huddle_program: PathBuf,
    log_directory: PathBuf,
    job_queues: Vec<mpsc::UnboundedSender<Job>>,
    workers: JoinSet<Result<NodeUsage>>,
    runtime: Runtime,
    data_root: TempDir,
    has_power_loss: bool,
}

impl ProcessBackend {
    /// Starts the emulator. Nodes run `huddle_program` and keep their data below `output_directory`.
    pub fn start(scenario: &Scenario, output_directory: &Path, huddle_program: &Path) -> Result<Self> {
        ensure!(scenario.scheduler.is_none(), "only `sim` supports the [scheduler] section");
        let huddle_program = prepare_launcher(huddle_program)?;
        let log_directory = output_directory.join("logs");
        disk::recreate_directory(&log_directory)?;
        let emulator = Emulator::start((Ipv4Addr::LOCALHOST, 0).into(), scenario.radio.clone(), scenario.seed)?;
        Ok(Self {
            harness: Arc::new(Harness {
                emulator,
                started_at: std::time::Instant::now(),
                observations: Mutex::default(),
            }),
            huddle_program,
            log_directory,
            job_queues: Vec::new(),
            workers: JoinSet::new(),
            runtime: tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?,
            data_root: TempDir::with_prefix_in("data-", output_directory)?,
            has_power_loss: false,
        })
    }

    fn describe_launch(&self, spec: &NodeSpec) -> Result<NodeLaunch> {
        let address = self.harness.emulator.get_address().to_string();
        let transport = TransportConfig::Radio { address, station: Some(spec.id.to_peer_id()) };
        let data_directory = self.data_root.path().join(spec.id.to_string());
        let launch = describe_launch(&self.huddle_program, &data_directory, &transport, spec.behavior)?;
        Ok(NodeLaunch { log_path: self.log_directory.join(format!("{}.log", spec.id)), ..launch })
    }
}

impl Backend for ProcessBackend {
    fn add_node(&mut self, spec: NodeSpec) -> Result<()> {
        self.harness.emulator.add_station(spec.id.to_peer_id(), spec.placement);
        let worker = Worker::new(self.harness.clone(), self.describe_launch(&spec)?, spec);
        let (job_queue, jobs) = mpsc::unbounded_channel();
        self.job_queues.push(job_queue);
        self.workers.spawn_on(worker.run_jobs(jobs), self.runtime.handle());
        Ok(())
    }

    fn schedule_command(&mut self, time: Instant, node: NodeId, command: Command) {
        self.has_power_loss |= matches!(command, Command::Kill { is_power_loss: true });
        // A queue is closed only if its worker failed, which `advance_to` reports.
        let _ = self.job_queues[node.0 as usize].send(Job::Execute(time, command));
    }

    fn advance_to(&mut self, deadline: Instant) -> Result<Vec<Observation>> {
        std::thread::sleep(deadline - self.harness.read_clock());
        if let Some(result) = self.workers.try_join_next() {
            result??;
        }
        Ok(std::mem::take(&mut self.harness.observations.lock()))
    }

    fn get_radio_statistics(&mut self) -> RadioStatistics {
        self.harness.emulator.get_statistics().radio
    }

    fn capture_frames(&mut self, is_enabled: bool) -> Vec<CapturedFrame> {
        self.harness.emulator.capture_frames(is_enabled)
    }

    fn start_measurement(&mut self) {
        self.job_queues.iter().for_each(|queue| _ = queue.send(Job::StartMeasurement));
    }

    fn measure_resources(&mut self) -> Result<ResourceUsage> {
        self.job_queues.clear();
        let results = self.runtime.block_on(std::mem::take(&mut self.workers).join_all());
        let nodes = results.into_iter().collect::<Result<Vec<_>>>()?;
        let mut usage = summarize_usage(&nodes, Some(&self.harness.emulator.get_statistics()));
        if self.has_power_loss {
            usage.notes.push("power_loss was SIGKILL only, so unsynced writes survived; `sim` drops them".into());
        }
        Ok(usage)
    }
}
