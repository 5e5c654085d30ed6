//! One device: its groups and the threads that drive them.

mod deletion;
mod migration;
mod stall;
mod stores;
#[cfg(test)]
mod tests;
mod tickets;

pub use tickets::PurchaseOptions;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use huddle_engine::{Config, Engine, GroupSettings, Metrics, NewGroup, Phase};
use huddle_store::Store;
use huddle_types::{GroupId, Instant, Invite, PublicKey};
use parking_lot::{Mutex, MutexGuard, RwLock};

use self::stores::{OpenError, add_counter};
use crate::clock::Clock;
use crate::directory::{
    DataDirectory, GroupFile, KEY_FILE_NAME, StateDirectory, SubmissionFiles, check_existence, create_private_file,
    generate_key, load_key, store_key,
};
use crate::error::{Error, PathContext, Result};
use crate::group::{Group, MIN_PAUSE};
use crate::proof_carrier::{ProofCarrier, request_evidence};
use crate::quota::enforce_quota;
use crate::runtime::Runtime;
use crate::stall_files::StallFiles;
use crate::ticket_file::TicketFile;
use crate::timer::allow_timer_slack;
use crate::transport::{NextRead, Transport};

/// While frames arrive densely, the receive thread polls for them at this interval and at each timer, and runs the
/// timers itself. That delays a final entry by at most this much (`journal/phone-cost.md`).
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Each frame extends the polling by this much, so polling starts where it saves wake-ups.
const POLL_TIME_PER_FRAME: Duration = Duration::from_millis(15);
/// Polling ends at most this long after the last frame.
const MAX_POLL_TIME: Duration = Duration::from_millis(60);
const CLOSED_REASON: &str = "the node is closed";

/// Parameters of [`Node::open`].
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// Holds the key and every group's store. It is created if necessary.
    pub data_directory: PathBuf,
    /// Holds the counters that show whether `data_directory` was restored from a backup, and so must not be backed up or
    /// restored itself. It is created if necessary, and nodes can share it. With `None` it is `$XDG_STATE_HOME/huddle` or
    /// `~/.local/state/huddle`; other platforms than Linux have no default.
    pub state_directory: Option<PathBuf>,
    /// Limit on the size of all groups' files.
    pub quota_bytes: u64,
}

impl NodeConfig {
    /// Default of [`Self::quota_bytes`].
    pub const DEFAULT_QUOTA_BYTES: u64 = 200_000_000;

    /// Returns the default parameters for `data_directory`.
    pub fn new(data_directory: impl Into<PathBuf>) -> Self {
        Self { data_directory: data_directory.into(), state_directory: None, quota_bytes: Self::DEFAULT_QUOTA_BYTES }
    }
}

/// One device, with one key, in any number of groups. Dropping the last clone closes it.
#[derive(Clone)]
pub struct Node {
    device: Arc<Device>,
    workers: Arc<Workers>,
}

/// The state that the handles and the worker threads share.
struct Device {
    runtime: Arc<Runtime>,
    quota_bytes: u64,
    groups: RwLock<BTreeMap<GroupId, Group>>,
    proof_carrier: Mutex<ProofCarrier>,
    /// Locked during a change to the set of running groups.
    is_open: Mutex<bool>,
    /// Held from the choice of a new stall's `previous_group` until it runs, so that no two stalls name the same one.
    stall_opening_lock: Mutex<()>,
    /// The groups whose stores did not open because the disk was full.
    groups_awaiting_space: Mutex<BTreeSet<GroupId>>,
    /// `None` while the maintenance runs.
    next_maintenance: Mutex<Option<Instant>>,
}

struct Workers {
    device: Arc<Device>,
    /// Empty once the node is closed.
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Node {
    /// Locks the data directory, loads or generates the key, and restarts every stored group.
    ///
    /// A group whose store cannot be opened does not fail this call: its own calls return the cause.
    pub fn open(config: NodeConfig, transport: Arc<dyn Transport>) -> Result<Self> {
        let directory = DataDirectory::open(&config.data_directory)?;
        let key_path = config.data_directory.join(KEY_FILE_NAME);
        let has_stored_key = check_existence(&key_path)?;
        let secret_key = if has_stored_key { load_key(&key_path)? } else { generate_key() };
        let (state_directory, is_first_start) =
            StateDirectory::open(config.state_directory, &secret_key.get_public_key())?;
        if !has_stored_key {
            // If the key were stored before its state directory, a failed start would make it look imported.
            store_key(&key_path, &secret_key)?;
        } else if is_first_start {
            TicketFile::record_key_import(&state_directory.get_ticket_counter_path())?;
        }
        let (timer, counters) = Default::default();
        let tickets = Arc::new(TicketFile::open(&config.data_directory, state_directory.get_ticket_counter_path()));
        let runtime = Arc::new(Runtime {
            secret_key,
            directory,
            submission_files: SubmissionFiles::new(&config.data_directory, &state_directory),
            stall_files: StallFiles::open(state_directory.get_replica_directories(&config.data_directory)),
            state_directory,
            tickets,
            stalls: Default::default(),
            transport,
            clock: Clock::new(),
            timer,
            counters,
        });
        runtime.directory.recover_new_stores()?;
        let group_ids = runtime.directory.list_group_ids(GroupFile::Store)?;
        let device = Arc::new(Device {
            groups: RwLock::new(group_ids.into_iter().map(|id| (id, Group::new(id, runtime.clone()))).collect()),
            proof_carrier: Mutex::new(ProofCarrier::load_blocks(&runtime.stall_files)),
            runtime,
            quota_bytes: config.quota_bytes,
            is_open: Mutex::new(true),
            stall_opening_lock: Mutex::default(),
            groups_awaiting_space: Mutex::default(),
            next_maintenance: Mutex::new(Some(Instant::default())),
        });
        for group in device.list_groups() {
            if let Err(error) = device.restart_group(&group) {
                tracing::error!(%error, group_id = %group.get_id(), "failed to open a store");
            }
        }
        let workers = Arc::new(Workers { device: device.clone(), threads: Mutex::default() });
        workers.spawn_thread("huddle-receive", Device::receive_datagrams)?;
        workers.spawn_thread("huddle-timer", Device::run_timers)?;
        Ok(Self { device, workers })
    }

    /// Returns the key that identifies this device's account in every group.
    pub fn get_public_key(&self) -> PublicKey {
        self.device.runtime.secret_key.get_public_key()
    }

    /// Founds a group with this node as its only member.
    pub fn create_group(&self, settings: GroupSettings) -> Result<Group> {
        self.found_group(NewGroup::new(&self.device.runtime.create_engine_config(), settings)?)
    }

    /// Like [`Self::create_group`], for a group that was prepared with this node's key, so that its id is known ahead.
    pub fn found_group(&self, new_group: NewGroup) -> Result<Group> {
        let config = self.device.runtime.create_engine_config();
        let group_id = new_group.get_group_id();
        self.add_group(group_id, config, |config, store, now| Engine::create(config, store, new_group, now))
    }

    /// Starts joining the group of `invite` under the display name `name`, and returns without waiting for the group.
    /// A stall's code needs a ticket from [`Self::add_ticket`]. An account that has left is reopened.
    ///
    /// If the node is already in that group, this returns it. A store that did not open is tried again. Only if it is
    /// damaged, or an earlier join was rejected, is it renamed to `GROUP_ID.failed`, and the node catches up from the
    /// other members. A join that has fetched no ledger continues with the latest `invite`.
    pub fn join_group(&self, invite: &Invite, name: &str) -> Result<Group> {
        let config = self.device.runtime.create_engine_config();
        let start_engine = |config, store, now| {
            Engine::join_with_admission(config, store, invite, name, self.create_admission(invite)?, now)
        };
        let group = self.add_group(invite.genesis.compute_group_id(), config, start_engine)?;
        self.replace_invite(&group, invite)?;
        if invite.secret.is_some() || group.read(|engine, _| Ok(engine.needs_rejoin()))? {
            let admission = self.create_admission(invite)?;
            group.update(|engine, now| engine.rejoin(now, name, admission))?;
        } else if group.read(|engine, _| Ok(engine.may_need_rejoin()))?
            // An account that is still open needs no ticket.
            && let Ok(admission) = self.create_admission(invite)
        {
            group.update(|engine, now| engine.rejoin(now, name, admission))?;
        }
        if let Some(seed) = invite.secret.as_ref().and_then(|secret| secret.vendor_seed) {
            group.update(|engine, now| engine.save_vendor_seed(now, seed))?;
        }
        group.add_addresses(&invite.addresses)?;
        request_evidence(&group);
        self.carry_proofs_to(std::slice::from_ref(&group));
        Ok(group)
    }

    /// Restarts an unanswered join of `group` if `invite` has another group key or pin.
    fn replace_invite(&self, group: &Group, invite: &Invite) -> Result<()> {
        let group_id = group.get_id();
        let _is_open = self.lock_open_node(group_id)?;
        if group.update(|engine, now| engine.replace_invite(now, invite))? {
            group.stop("it is starting");
            let result = self.device.restart_group(group);
            result.map_err(|error| Error::GroupUnavailable { group_id, reason: error.to_string() })?;
        }
        Ok(())
    }

    /// Passes the device's proofs and blocks to `targets` at once, so that they precede a purchase.
    fn carry_proofs_to(&self, targets: &[Group]) {
        let groups = self.device.list_responsive_groups();
        let mut carrier = self.device.proof_carrier.lock();
        carrier.scan_device(&groups, &self.device.runtime);
        targets.iter().for_each(|group| carrier.submit_proofs(group));
    }

    /// Returns the group with `group_id`.
    pub fn get_group(&self, group_id: GroupId) -> Result<Group> {
        self.device.groups.read().get(&group_id).cloned().ok_or(Error::UnknownGroup(group_id))
    }

    /// Lists every stored group, by id, including those that the node has left.
    pub fn list_groups(&self) -> Vec<Group> {
        self.device.list_groups()
    }

    /// Gives every group notice of sleep, and waits until none counts on this voter, for a few seconds at most. The
    /// node is then silent and the process may be suspended.
    pub async fn enter_background(&self) {
        let groups = self.update_groups(Engine::sleep);
        for group in groups {
            // A group that stops running is silent too.
            let _ = group
                .wait_until(
                    |engine| Ok((engine.get_phase() != Phase::Suspending && !engine.is_closing()).then_some(())),
                )
                .await;
        }
    }

    /// Wakes every group, which then catches up and returns to the roster.
    pub fn enter_foreground(&self) {
        self.update_groups(Engine::wake);
    }

    /// Adds `offset_ms` to the system's wall clock for this node's event timestamps. Safety never depends on them.
    pub fn set_clock_offset(&self, offset_ms: i64) {
        self.device.runtime.clock.set_offset(offset_ms);
    }

    /// Returns the device's traffic counters.
    pub fn get_metrics(&self) -> Metrics {
        self.device.runtime.counters.get_metrics()
    }

    /// Stops the threads, closes every store and unlocks the data directory, without notice to the groups. Pending
    /// waits and subscriptions fail with [`Error::GroupUnavailable`].
    pub fn close(&self) {
        self.workers.close();
    }

    /// Applies `command` to every group, and returns those that accepted it. Groups that have ended refuse it.
    fn update_groups(&self, command: fn(&mut Engine, Instant) -> huddle_engine::Result<()>) -> Vec<Group> {
        self.list_groups().into_iter().filter(|group| group.update(command).is_ok()).collect()
    }

    /// Serializes a change to the set of groups, which concerns `group_id`, with other changes and with closing.
    fn lock_open_node(&self, group_id: GroupId) -> Result<MutexGuard<'_, bool>> {
        Some(self.device.is_open.lock())
            .filter(|is_open| **is_open)
            .ok_or_else(|| Error::GroupUnavailable { group_id, reason: CLOSED_REASON.to_owned() })
    }

    /// Returns whether only a new store can make `group` usable, after trying to start it if it is not running. A halt
    /// that keeps evidence does not count.
    fn needs_new_store(&self, group: &Group) -> Result<bool> {
        if group.get_status().is_err() && matches!(self.device.restart_group(group), Err(OpenError::Damaged(_))) {
            return Ok(true);
        }
        Ok(group.get_status()?.fault.is_some_and(|fault| fault.code == "join_rejected"))
    }

    fn add_group(
        &self,
        group_id: GroupId,
        config: Config,
        start_engine: impl FnOnce(Config, Store, Instant) -> huddle_engine::Result<Engine>,
    ) -> Result<Group> {
        let _is_open = self.lock_open_node(group_id)?;
        let failed_group = match self.get_group(group_id) {
            Ok(group) if !self.needs_new_store(&group)? => return Ok(group),
            result => result.ok(),
        };
        self.device.enforce_quota()?;

        let runtime = &self.device.runtime;
        let new_path = runtime.directory.get_path(group_id, GroupFile::NewStore);
        create_private_file(&new_path).with_path(&new_path)?;
        // It holds the lock of the counter.
        failed_group.iter().for_each(|group| group.stop("the group was joined again"));
        let engine = Store::open_file(&new_path)
            .map_err(Into::into)
            .and_then(|store| add_counter(runtime, group_id, store))
            .and_then(|store| start_engine(config, store, runtime.clock.read_monotonic()))
            .inspect_err(|_| {
                _ = std::fs::remove_file(&new_path);
                failed_group.iter().for_each(|group| _ = self.device.restart_group(group));
            })?;
        runtime.directory.install_new_store(group_id)?;

        // Under the write lock, so that the timer thread finds the group when its first deadline fires.
        let mut groups = self.device.groups.write();
        let group = Group::new(group_id, runtime.clone());
        group.start(engine, Vec::new());
        groups.insert(group_id, group.clone());
        Ok(group)
    }
}

impl std::fmt::Debug for Node {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Node").field(&self.get_public_key()).finish()
    }
}

impl Device {
    fn list_groups(&self) -> Vec<Group> {
        self.groups.read().values().cloned().collect()
    }

    /// Lists the groups whose engines the node's threads can drive without waiting for a compaction.
    fn list_responsive_groups(&self) -> Vec<Group> {
        self.groups.read().values().filter(|group| !group.is_reclaiming_space()).cloned().collect()
    }

    fn enforce_quota(&self) -> Result<()> {
        enforce_quota(&self.runtime.directory, self.list_groups(), self.quota_bytes)
    }

    fn receive_datagrams(self: &Arc<Self>) {
        let Runtime { transport, counters, timer, clock, .. } = &*self.runtime;
        let (mut poll_until, mut next_read) = (Instant::default(), NextRead::Blocking);
        let mut is_offline = transport.is_offline();
        transport.receive_frames(&mut |frames| {
            if let Some(oldest) = frames.first() {
                // An engine detects a pause of the process by its overdue timer, and must do so before it reads the
                // frames that the socket buffered meanwhile.
                if oldest.arrival_time.elapsed() > MIN_PAUSE {
                    self.handle_timeout();
                }
                frames.iter().for_each(|frame| counters.record_reception(frame.payload));
                // An engine measures the airtime that other groups use from their frames.
                self.list_responsive_groups().iter().for_each(|group| group.handle_frames(frames));
            } else if is_offline != transport.is_offline() {
                is_offline = !is_offline;
                self.groups.read().values().for_each(Group::notify_watchers);
            }
            if next_read == NextRead::Immediate {
                self.handle_timeout();
            }
            let now = clock.read_monotonic();
            poll_until = (poll_until.max(now) + POLL_TIME_PER_FRAME * frames.len() as u32).min(now + MAX_POLL_TIME);
            next_read = if poll_until > now + POLL_INTERVAL {
                timer.wait_for_poll(clock, now + POLL_INTERVAL);
                NextRead::Immediate
            } else {
                timer.stop_polling();
                NextRead::Blocking
            };
            next_read
        });
    }

    fn run_timers(self: &Arc<Self>) {
        while self.runtime.timer.wait_for_deadline(&self.runtime.clock) {
            self.handle_timeout();
        }
    }

    /// Runs the timers that are due, and schedules the next deadline of each.
    fn handle_timeout(self: &Arc<Self>) {
        let Runtime { timer, clock, .. } = &*self.runtime;
        let groups = self.list_responsive_groups();
        groups.iter().for_each(Group::handle_timeout);
        if let Some(deadline) = self.proof_carrier.lock().carry_proofs(clock.read_monotonic(), &groups, &self.runtime) {
            timer.schedule_deadline(deadline);
        }
        self.start_maintenance();
    }
}

impl Workers {
    fn spawn_thread(&self, name: &str, run: fn(&Arc<Device>)) -> Result<()> {
        let device = self.device.clone();
        let run_with_slack = move || {
            allow_timer_slack();
            run(&device);
        };
        let thread = thread::Builder::new().name(name.into()).spawn(run_with_slack).map_err(Error::Thread)?;
        self.threads.lock().push(thread);
        Ok(())
    }

    fn close(&self) {
        let mut threads = self.threads.lock();
        *self.device.is_open.lock() = false;
        let runtime = &self.device.runtime;
        runtime.transport.close();
        runtime.timer.close();
        for thread in threads.drain(..) {
            if thread.join().is_err() {
                tracing::error!("a node thread panicked");
            }
        }
        self.device.list_groups().iter().for_each(|group| group.stop(CLOSED_REASON));
        runtime.tickets.close();
        if let Err(error) = runtime.directory.release_lock() {
            tracing::warn!(%error, "failed to unlock the data directory");
        }
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.close();
    }
}
