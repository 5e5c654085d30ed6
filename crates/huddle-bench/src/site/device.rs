//! Starts and stops one device's process as the plan says, and restarts it if it fails.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use huddle_api::{NodeLaunch, NodeProcess};
use huddle_engine::Phase;
use huddle_node::transport::{HostTransport, TransportProperties};
use huddle_node::{KEY_FILE_NAME, Node, NodeConfig, store_key};
use rustix::process::{Signal, kill_process};
use tokio::task::JoinSet;

use super::customer::Customer;
use super::journal::Record;
use super::plan::GroupKind;
use super::session::Session;
use super::shard::Shard;
use super::usage::{CounterMeter, Counters};
use crate::process::{UsageMeter, get_pid};

const RESTART_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Device {
    pub index: usize,
    pub process: Option<NodeProcess>,
    pub meter: UsageMeter,
    counter_meter: CounterMeter,
    shard: Arc<Shard>,
    launch: NodeLaunch,
    /// The clients of `process`. They outlast [`Self::follow_plan`], so that the audit sees every entry.
    sessions: JoinSet<Result<()>>,
}

impl Device {
    pub fn new(shard: Arc<Shard>, index: usize, launch: NodeLaunch) -> Self {
        Self {
            index,
            process: None,
            meter: UsageMeter::new(shard.plan.devices[index].behavior.is_none()),
            counter_meter: CounterMeter::default(),
            shard,
            launch,
            sessions: JoinSet::new(),
        }
    }

    /// Runs the device until it departs or the run ends. In the second case its process is left running.
    pub async fn follow_plan(mut self) -> Result<Self> {
        let shard = self.shard.clone();
        for uptime in &shard.plan.devices[self.index].uptimes {
            if uptime.interval_s.end <= shard.read_clock_s() {
                continue;
            }
            shard.sleep_until(uptime.interval_s.start).await;
            tokio::select! {
                result = self.supervise_process() => result?,
                () = shard.sleep_until(uptime.interval_s.end) => {}
            }
            if uptime.gives_notice {
                self.give_notice().await;
            }
            if uptime.interval_s.end < shard.plan.scenario.get_end_s() {
                self.kill_process().await?;
            }
        }
        Ok(self)
    }

    /// Returns a client for each of the device's groups, or none if its process is not running.
    pub fn create_sessions(&self) -> Vec<Session> {
        let Some(process) = &self.process else { return Vec::new() };
        let memberships = self.shard.plan.list_memberships(self.index).into_iter();
        memberships.map(|member| Session::new(self.shard.clone(), member, process.client())).collect()
    }

    /// Returns the client for the device's purchases, if it has any and its process is running.
    pub fn create_customer(&self) -> Option<Customer> {
        Customer::new(self.shard.clone(), self.index, self.process.as_ref()?.client())
    }

    /// Returns what the system and the node itself counted under load.
    pub fn collect_counters(&self) -> Counters {
        let totals = self.meter.usage.list_totals().into_iter().chain([("node_count", 1.0)]);
        totals.map(|(name, value)| (name.to_owned(), value)).chain(self.counter_meter.totals.clone()).collect()
    }

    pub async fn kill_process(&mut self) -> Result<()> {
        self.sessions.shutdown().await;
        let Some(mut process) = self.process.take() else { return Ok(()) };
        self.counter_meter.end_interval(process.client()).await;
        get_pid(&process).into_iter().for_each(|pid| self.meter.record_stop(pid));
        Ok(process.kill().await?)
    }

    async fn supervise_process(&mut self) -> Result<()> {
        while let Err(error) = self.run_process().await {
            let (time_s, reason) = (self.shard.read_clock_s(), format!("{error:#}"));
            self.shard.journal.append_record(Record::NodeFailed { device: self.index, time_s, reason });
            self.kill_process().await?;
            tokio::time::sleep(RESTART_DELAY).await;
        }
        Ok(())
    }

    async fn run_process(&mut self) -> Result<()> {
        let (shard, index, launch) = (self.shard.clone(), self.index, self.launch.clone());
        tokio::task::spawn_blocking(move || prepare_directory(&shard, index, &launch)).await??;
        self.meter.record_start();
        let process = self.process.insert(NodeProcess::spawn(&self.launch).await?);
        let (pid, node) = (get_pid(process), process.client().clone());
        self.sessions = self.create_sessions().into_iter().map(Session::follow_plan).collect();
        if let Some(customer) = self.create_customer() {
            self.sessions.spawn(customer.follow_plan());
        }
        let (shard, sessions) = (&self.shard, &mut self.sessions);
        let follow_load = async {
            if shard.read_clock_s() < shard.plan.scenario.get_load_start_s() {
                shard.sleep_until(shard.plan.scenario.get_load_start_s()).await;
                self.meter.reset_counters(pid);
            }
            self.counter_meter.start_interval(&node).await;
            if let Some(pid) = pid.filter(|_| shard.plan.devices[index].behavior.is_some()) {
                shard.sleep_until(shard.plan.groups[shard.plan.list_memberships(index)[0].group].load_s.start).await;
                kill_process(pid, Signal::USR1)?;
            }
            shard.sleep_until(shard.plan.scenario.get_load_end_s()).await;
            self.meter.freeze_counters(pid);
            self.counter_meter.end_interval(&node).await;
            Ok(())
        };
        let follow_sessions = async {
            match sessions.join_next().await {
                Some(result) => result?,
                None => std::future::pending().await,
            }
        };
        tokio::try_join!(follow_load, follow_sessions).map(drop)
    }

    async fn give_notice(&self) {
        let Some(process) = &self.process else { return };
        for member in self.shard.plan.list_memberships(self.index) {
            let client = process.client().select_group(self.shard.groups[&member.group].id);
            // A group that is not joined yet or has ended needs no notice.
            if client.sleep().await.is_ok() {
                let _ = client.wait_for_status(|status| status.phase != Phase::Suspending).await;
            }
        }
    }
}

/// Gives an empty data directory its key and, for a founder, its group. A founder whose shard started after the group
/// opened may have lost its disk, so it joins like any other member.
fn prepare_directory(shard: &Shard, device: usize, launch: &NodeLaunch) -> Result<()> {
    let (plan, key_path) = (&shard.plan, launch.data_directory.join(KEY_FILE_NAME));
    if key_path.exists() {
        return Ok(());
    }
    std::fs::create_dir_all(&launch.data_directory)?;
    let secret_key = plan.derive_device_key(device);
    store_key(&key_path, &secret_key)?;
    for member in plan.list_memberships(device) {
        let group = &plan.groups[member.group];
        if group.members[0].device == device && shard.started_s < group.open_s {
            let radio = &plan.scenario.radio;
            let properties = TransportProperties { medium: radio.medium, max_payload_bytes: radio.max_payload_bytes };
            let state_directory = Some(launch.state_directory.clone());
            let config = NodeConfig { state_directory, ..NodeConfig::new(&launch.data_directory) };
            let node = Node::open(config, Arc::new(HostTransport::new(properties, |_| {})))?;
            let founded = node.found_group(plan.derive_new_group(member.group)?)?;
            if group.kind == GroupKind::Stall {
                founded.update(|engine, now| engine.save_vendor_seed(now, plan.derive_vendor(member.group).seed))?;
            }
        }
    }
    Ok(())
}
