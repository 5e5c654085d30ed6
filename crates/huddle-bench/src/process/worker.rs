//! The task that owns one node's process and executes its commands in order.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use huddle_api::{GroupClient, JoinRequest, NewTicket, NodeLaunch, NodeProcess};
use huddle_node::{KEY_FILE_NAME, store_key};
use huddle_types::{GroupId, Instant};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, block_in_place};

use super::resources::{NodeUsage, UsageMeter};
use super::{Harness, calls, disk};
use crate::backend::{Command, NodeSpec, Outcome};

/// Time between samples of the size of a node's data directory.
const DISK_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// Time allowed between a dying process's sockets closing and its exit status appearing.
const EXIT_DELAY: Duration = Duration::from_millis(200);

pub(super) enum Job {
    Execute(Instant, Command),
    StartMeasurement,
}

pub(super) struct Worker {
    harness: Arc<Harness>,
    launch: NodeLaunch,
    spec: NodeSpec,
    process: Option<NodeProcess>,
    group_id: Option<GroupId>,
    customer: Option<calls::CustomerProfile>,
    /// The position from which the next stream resumes.
    cursor: u64,
    /// Holds the task that reads the running process's stream.
    stream: JoinSet<(u64, huddle_api::Error)>,
    calls: JoinSet<Result<()>>,
    clock_offset_ms: i64,
    is_attacking: bool,
    is_paused: bool,
    meter: UsageMeter,
}

impl Worker {
    pub fn new(harness: Arc<Harness>, launch: NodeLaunch, spec: NodeSpec) -> Self {
        Self {
            meter: UsageMeter::new(spec.behavior.is_none()),
            harness,
            launch,
            spec,
            process: None,
            group_id: None,
            customer: None,
            cursor: 0,
            stream: JoinSet::new(),
            calls: JoinSet::new(),
            clock_offset_ms: 0,
            is_attacking: false,
            is_paused: false,
        }
    }

    /// Executes `jobs` until the queue closes, then kills the node and returns its resource usage.
    pub async fn run_jobs(mut self, mut jobs: mpsc::UnboundedReceiver<Job>) -> Result<NodeUsage> {
        let mut disk_samples = tokio::time::interval(DISK_SAMPLE_INTERVAL);
        loop {
            tokio::select! {
                job = jobs.recv() => match job {
                    Some(Job::Execute(time, command)) => {
                        let delay = time - self.harness.read_clock();
                        if !delay.is_zero() {
                            tokio::time::sleep(delay).await;
                        }
                        self.execute_command(command).await.with_context(|| format!("node {}", self.spec.id))?;
                    }
                    Some(Job::StartMeasurement) => self.meter.reset_counters(self.get_pid()),
                    None => break,
                },
                Some(result) = self.calls.join_next() => result??,
                Some(result) = self.stream.join_next() => {
                    let (cursor, error) = result?;
                    self.cursor = cursor;
                    self.report_crash(error.into()).await?;
                }
                _ = disk_samples.tick(), if self.process.is_some() => {
                    self.sample_disk_usage();
                    // A customer without a ledger has no stream whose end would show its exit.
                    let mut processes = self.process.iter_mut().filter(|_| self.customer.is_some());
                    if processes.any(|process| process.poll_exit().is_ok_and(|status| status.is_some())) {
                        self.report_crash(anyhow!("the node has exited")).await?;
                    }
                }
            }
        }
        self.kill_process().await?;
        Ok(self.meter.usage)
    }

    async fn execute_command(&mut self, command: Command) -> Result<()> {
        let data_directory = &self.launch.data_directory;
        match command {
            Command::Create(_) | Command::Join(_) | Command::StartCustomer(_) | Command::Restart => {
                self.start_node(command).await?
            }
            Command::Kill { .. } => self.kill_process().await?,
            Command::Remove => {
                self.kill_process().await?;
                self.harness.emulator.remove_station(self.spec.id.to_peer_id());
                // A stall may have tens of thousands of customers in one run.
                let directories = [&self.launch.data_directory, &self.launch.state_directory];
                block_in_place(|| directories.into_iter().try_for_each(|path| disk::recreate_directory(path)))?;
            }
            Command::Pause => self.set_paused(true)?,
            Command::Resume => self.set_paused(false)?,
            Command::CopyDisk => block_in_place(|| self.copy_disk())?,
            Command::RestoreDisk => block_in_place(|| disk::copy_directory(&self.get_copy_path(), data_directory))?,
            Command::SetClockOffset(offset_ms) => {
                self.clock_offset_ms = offset_ms;
                self.send_clock_offset();
            }
            Command::SetRadioFault(fault) => self.harness.emulator.set_fault(self.spec.id.to_peer_id(), fault),
            Command::StartAttack => {
                self.is_attacking = true;
                self.signal_attack()?;
            }
            call => {
                let (client, customer) = (self.get_client(), self.customer.clone());
                self.calls.spawn(calls::execute_call(client, customer, call, self.create_recorder()));
            }
        }
        Ok(())
    }

    async fn start_node(&mut self, command: Command) -> Result<()> {
        self.kill_process().await?;
        if !matches!(command, Command::Restart) {
            block_in_place(|| {
                disk::recreate_directory(&self.launch.data_directory)?;
                anyhow::Ok(store_key(&self.launch.data_directory.join(KEY_FILE_NAME), &self.spec.secret_key)?)
            })?;
        }
        match self.spawn_process(command).await {
            Ok(()) => Ok(()),
            Err(error) => self.report_crash(error).await,
        }
    }

    async fn spawn_process(&mut self, command: Command) -> Result<()> {
        self.meter.record_start();
        let client = self.process.insert(NodeProcess::spawn(&self.launch).await?).client();
        match command {
            Command::Create(settings) => self.group_id = Some(client.create_group(&settings).await?.group_id),
            Command::Join(invite) => {
                if let Some(bearer) = &self.spec.ticket {
                    client.add_ticket(&NewTicket { ticket: bearer.to_string() }).await?;
                }
                let request = JoinRequest { invite: invite.to_string(), name: self.spec.id.to_string() };
                self.group_id = Some(client.join_group(&request).await?.group_id);
            }
            Command::StartCustomer(code) => {
                self.group_id = Some(code.stall.genesis.compute_group_id());
                self.customer = Some(calls::CustomerProfile { code, name: self.spec.id.to_string() });
            }
            _ => {}
        }
        if let Some(bearer) = self.spec.ticket.as_ref().filter(|_| self.customer.is_some()) {
            if client.list_tickets().await?.is_empty() {
                client.add_ticket(&NewTicket { ticket: bearer.to_string() }).await?;
            }
            self.harness.record_outcome(self.spec.id, Outcome::CustomerStarted);
        } else {
            let group_client = self.get_client().context("the node was restarted before it had a group")?;
            self.stream.spawn(calls::forward_updates(group_client, self.cursor, self.create_recorder()));
        }
        self.send_clock_offset();
        self.signal_attack()
    }

    async fn kill_process(&mut self) -> Result<()> {
        if let Some(pid) = self.get_pid() {
            self.meter.record_stop(pid);
        }
        if let Some(mut process) = self.process.take() {
            process.kill().await?;
            self.sample_disk_usage();
        }
        if let Some(result) = self.stream.join_next().await {
            self.cursor = result?.0;
        }
        self.is_paused = false;
        Ok(())
    }

    async fn report_crash(&mut self, error: anyhow::Error) -> Result<()> {
        tokio::time::sleep(EXIT_DELAY).await;
        let exit_status = self.process.as_mut().map(NodeProcess::poll_exit).transpose()?.flatten();
        let cause = exit_status.map_or_else(|| format!("{error:#}"), |status| status.to_string());
        self.kill_process().await?;
        let reason = format!("{cause}; its log is {}", self.launch.log_path.display());
        self.harness.record_outcome(self.spec.id, Outcome::Crashed(reason));
        Ok(())
    }

    fn set_paused(&mut self, is_paused: bool) -> Result<()> {
        let Some(process) = &self.process else { return Ok(()) };
        self.is_paused = is_paused;
        Ok(if is_paused { process.pause() } else { process.resume() }?)
    }

    /// Copies the data directory while every thread of the node is stopped, so the copy is what a crash would leave.
    fn copy_disk(&mut self) -> Result<()> {
        let was_paused = self.is_paused;
        self.set_paused(true)?;
        if let Some(pid) = self.get_pid() {
            waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
        }
        disk::copy_directory(&self.launch.data_directory, &self.get_copy_path())?;
        self.set_paused(was_paused)
    }

    fn send_clock_offset(&mut self) {
        let Some(client) = self.process.as_ref().map(|process| process.client().clone()) else { return };
        let offset_ms = self.clock_offset_ms;
        self.calls.spawn(async move {
            match client.set_clock_offset(offset_ms).await {
                // A node that is killed meanwhile gets the offset at its next start.
                Ok(_) | Err(huddle_api::Error::Http(_)) => Ok(()),
                Err(error) => Err(error.into()),
            }
        });
    }

    fn signal_attack(&self) -> Result<()> {
        let Some(pid) = self.get_pid().filter(|_| self.is_attacking) else { return Ok(()) };
        Ok(kill_process(pid, Signal::USR1)?)
    }

    fn sample_disk_usage(&mut self) {
        self.meter.record_disk_usage(disk::measure_directory(&self.launch.data_directory));
    }

    fn create_recorder(&self) -> impl Fn(Outcome) + use<> {
        let (harness, id) = (self.harness.clone(), self.spec.id);
        move |outcome| harness.record_outcome(id, outcome)
    }

    fn get_client(&self) -> Option<GroupClient> {
        Some(self.process.as_ref()?.client().select_group(self.group_id?))
    }

    fn get_pid(&self) -> Option<Pid> {
        super::get_pid(self.process.as_ref()?)
    }

    fn get_copy_path(&self) -> PathBuf {
        self.launch.data_directory.with_extension("copy")
    }
}
