//! The calls that clients make on a device.

mod attestation;
mod continuation;
mod deletion;
mod failover;
mod migration;
mod purchases;
mod stall;
#[cfg(test)]
mod tests;
mod tickets;

pub use tickets::PurchaseOptions;
pub(crate) use tickets::build_no_ticket_error;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use huddle_engine::{Config, Engine, GroupSettings, Metrics, NewGroup, Phase};
use huddle_store::Store;
use huddle_types::{GroupId, Instant, Invite, PublicKey};
use parking_lot::MutexGuard;

use crate::device::{CLOSED_REASON, Device, OpenError, add_counter};
use crate::directory::{GroupFile, create_private_file};
use crate::error::{Error, PathContext, Result};
use crate::group::Group;
use crate::proof_carrier::request_evidence;
use crate::runtime::{Runtime, SystemEnvironment};
use crate::transport::Transport;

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
    runtime: Option<Arc<Runtime>>,
}

impl Node {
    /// Locks the data directory, loads or generates the key, and restarts every stored group.
    ///
    /// A group whose store cannot be opened does not fail this call: its own calls return the cause.
    pub fn open(config: NodeConfig, transport: Arc<dyn Transport>) -> Result<Self> {
        let environment = Arc::new(SystemEnvironment::new());
        let device = Device::open(config, transport, environment.clone())?;
        let runtime = Runtime::start(device.clone(), environment)?;
        Ok(Self { device, runtime: Some(Arc::new(runtime)) })
    }

    /// Returns a node without threads. The caller drives `device`, and closes it.
    pub fn from_device(device: Arc<Device>) -> Self {
        Self { device, runtime: None }
    }

    /// Returns the key that identifies this device's account in every group.
    pub fn get_public_key(&self) -> PublicKey {
        self.device.context.secret_key.get_public_key()
    }

    /// Founds a group with this node as its only member.
    pub fn create_group(&self, settings: GroupSettings) -> Result<Group> {
        self.found_group(NewGroup::new(&self.device.context.create_engine_config(), settings)?)
    }

    /// Like [`Self::create_group`], for a group that was prepared with this node's key, so that its id is known ahead.
    pub fn found_group(&self, new_group: NewGroup) -> Result<Group> {
        let config = self.device.context.create_engine_config();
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
        let config = self.device.context.create_engine_config();
        let vendor_seed = invite.secret.as_ref().and_then(|secret| secret.vendor_seed);
        let start_engine = |config, store, now| {
            let mut engine =
                Engine::join_with_admission(config, store, invite, name, self.create_admission(invite)?, now)?;
            // A crash must not leave a staff device without the seed.
            vendor_seed.map_or(Ok(()), |seed| engine.save_vendor_seed(now, seed)).map(|()| engine)
        };
        self.supersede_unshared_groups(&invite.genesis)?;
        let group = self.add_group(invite.genesis.compute_group_id(), config, start_engine)?;
        if vendor_seed.is_some() {
            self.device.commit_known_stall(&invite.genesis)?;
            self.record_staff_rejoin(&invite.genesis)?;
        }
        self.replace_invite(&group, invite)?;
        // A rejoin ends a sleep.
        let rejoin_group = |admission| {
            group.update(|engine, now| {
                engine.rejoin(now, name, admission).map(|()| self.device.context.apply_background_mode(engine))
            })
        };
        if invite.secret.is_some() || group.read(|engine, _| Ok(engine.needs_rejoin()))? {
            rejoin_group(self.create_admission(invite)?)?;
        } else if group.read(|engine, _| Ok(engine.may_need_rejoin()))?
            // An account that is still open needs no ticket.
            && let Ok(admission) = self.create_admission(invite)
        {
            rejoin_group(admission)?;
        }
        if let Some(seed) = vendor_seed {
            group.update(|engine, now| engine.save_vendor_seed(now, seed))?;
            self.record_staff_join(&group, &invite.genesis);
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
        carrier.scan_device(&groups, &self.device.context);
        targets.iter().for_each(|group| carrier.submit_proofs(group));
    }

    /// Returns the group or the [visited stall](Self::list_visited_stalls) with `group_id`.
    pub fn get_group(&self, group_id: GroupId) -> Result<Group> {
        self.get_stored_group(group_id).or_else(|error| {
            let is_visited = self.device.context.store.lock_tables().is_visit_listed(group_id);
            is_visited.then(|| Group::from_visit(group_id, self.device.context.clone())).ok_or(error)
        })
    }

    /// Returns the group with `group_id`, if the device has a store of it.
    fn get_stored_group(&self, group_id: GroupId) -> Result<Group> {
        self.device.groups.read().get(&group_id).cloned().ok_or(Error::UnknownGroup(group_id))
    }

    /// Lists every stored group, by id, including those that the node has left.
    pub fn list_groups(&self) -> Vec<Group> {
        self.device.list_groups()
    }

    /// Gives every group notice of sleep, and waits until none counts on this voter, for a few seconds at most. The
    /// node is then silent and the process may be suspended. A group that is founded, joined or restarted before
    /// [`Self::enter_foreground`] starts asleep.
    pub async fn enter_background(&self) {
        self.device.context.is_in_background.store(true, Ordering::SeqCst);
        self.device.context.customer.set_background(&self.device.context, true);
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
        self.device.context.is_in_background.store(false, Ordering::SeqCst);
        self.device.context.customer.set_background(&self.device.context, false);
        self.update_groups(Engine::wake);
    }

    /// Adds `offset_ms` to the system's wall clock for this node's event timestamps. Safety never depends on them.
    pub fn set_clock_offset(&self, offset_ms: i64) {
        self.device.context.set_clock_offset(offset_ms);
    }

    /// Returns the device's traffic counters.
    pub fn get_metrics(&self) -> Metrics {
        self.device.context.counters.get_metrics()
    }

    /// Stops the threads, closes every store and unlocks the data directory, without notice to the groups. Pending
    /// waits and subscriptions fail with [`Error::GroupUnavailable`].
    pub fn close(&self) {
        match &self.runtime {
            Some(runtime) => runtime.close(),
            None => self.device.close(),
        }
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
        group.is_join_rejected()
    }

    fn add_group(
        &self,
        group_id: GroupId,
        config: Config,
        start_engine: impl FnOnce(Config, Store, Instant) -> huddle_engine::Result<Engine>,
    ) -> Result<Group> {
        let _is_open = self.lock_open_node(group_id)?;
        let failed_group = match self.get_stored_group(group_id) {
            Ok(group) if !self.needs_new_store(&group)? => return Ok(group),
            result => result.ok(),
        };
        self.device.check_quota()?;

        let context = &self.device.context;
        let new_path = context.directory.get_path(group_id, GroupFile::NewStore);
        create_private_file(&new_path).with_path(&new_path)?;
        let requests = failed_group.as_ref().map(|group| group.read(|engine, _| Ok(engine.export_open_requests())));
        let import_requests = |mut engine: Engine| match requests {
            Some(Ok(requests)) => {
                engine.import_open_requests(context.environment.read_monotonic(), requests).map(|()| engine)
            }
            _ => Ok(engine),
        };
        // It holds the lock of the counter.
        failed_group.iter().for_each(|group| group.stop("the group was joined again"));
        let engine = Store::open_file(&new_path)
            .map_err(Into::into)
            .and_then(|store| add_counter(context, group_id, store))
            .and_then(|store| start_engine(config, store, context.environment.read_monotonic()))
            .and_then(import_requests)
            .inspect_err(|_| {
                _ = std::fs::remove_file(&new_path);
                failed_group.iter().for_each(|group| _ = self.device.restart_group(group));
            })?;
        context.directory.install_new_store(group_id)?;
        // This follows the installation, so that no crash leaves a known stall without a store.
        if engine.get_own_stall_issuer().is_some()
            && let Err(error) = self.device.commit_known_stall(engine.get_genesis())
        {
            drop(engine);
            match &failed_group {
                Some(group) => _ = self.device.restart_group(group),
                None => context.directory.remove_group_files(group_id)?,
            }
            return Err(error);
        }

        // Under the write lock, so that the timer thread finds the group when its first deadline fires.
        let mut groups = self.device.groups.write();
        let group = Group::new(group_id, context.clone());
        group.start(engine, Vec::new());
        groups.insert(group_id, group.clone());
        drop(groups);
        self.device.record_group(&group);
        Ok(group)
    }
}

impl std::fmt::Debug for Node {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Node").field(&self.get_public_key()).finish()
    }
}
