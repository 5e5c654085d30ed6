//! One device's groups, and the inputs that drive them.

mod collection;
mod lineages;
mod repeated_orders;
mod stalls;
mod stores;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use huddle_types::{GroupId, Instant, PeerId, SecretKey};
use parking_lot::{Mutex, RwLock};

pub(crate) use self::lineages::{Kitty, read_debt_report};
pub(crate) use self::stores::{OpenError, add_counter};
use crate::context::Context;
use crate::device_store::DeviceStore;
use crate::directory::{DataDirectory, GroupFile, KEY_FILE_NAME, StateDirectory, check_existence, load_key, store_key};
use crate::environment::{Environment, Worker};
use crate::error::Result;
use crate::failover::Failover;
use crate::group::Group;
use crate::migration::{migrate_block_files, migrate_grow_only_files};
use crate::node::NodeConfig;
use crate::proof_carrier::ProofCarrier;
use crate::quota::enforce_quota;
use crate::ticket_file::TicketFile;
use crate::transport::Transport;

pub(crate) const CLOSED_REASON: &str = "the node is closed";

/// A frame from another device.
#[derive(Clone, Copy, Debug)]
pub struct Frame<'a> {
    /// The neighbor that sent it.
    pub source: PeerId,
    /// When it reached this device, by [`Environment::read_monotonic`].
    pub arrival_time: Instant,
    /// Its bytes.
    pub payload: &'a [u8],
}

/// One device's key, files and groups, without threads, sockets, clocks or ambient randomness.
///
/// [`Node::open`](crate::Node::open) drives one with threads. Any other caller passes each received frame to
/// [`Self::handle_frames`], calls [`Self::handle_timeout`] when its [`Environment`] is asked to, runs the jobs of that
/// environment's workers, and makes clients' calls through [`Node::from_device`](crate::Node::from_device).
pub struct Device {
    pub(crate) context: Arc<Context>,
    quota_bytes: u64,
    pub(crate) groups: RwLock<BTreeMap<GroupId, Group>>,
    pub(crate) proof_carrier: Mutex<ProofCarrier>,
    pub(crate) failover: Failover,
    /// Locked during a change to the set of running groups.
    pub(crate) is_open: Mutex<bool>,
    /// Held while a stall is founded and becomes the current one, so that concurrent calls found only one.
    pub(crate) stall_opening_lock: Mutex<()>,
    /// The groups whose stores did not open because the disk was full.
    groups_awaiting_space: Mutex<BTreeSet<GroupId>>,
    /// `None` while the maintenance runs.
    next_maintenance: Mutex<Option<Instant>>,
    maintenance_worker: Box<dyn Worker>,
    lineage_schedule: Mutex<lineages::LineageSchedule>,
    repeated_orders: Mutex<repeated_orders::RepeatedOrders>,
    /// `None` until a collector is heard.
    collection_server: Mutex<Option<huddle_collector::Server>>,
    /// At most one per stall.
    sent_statements: Mutex<Vec<collection::SentStatement>>,
}

impl Device {
    /// Like [`Node::open`](crate::Node::open), but starts no thread, and neither reads from `transport` nor closes it.
    pub fn open(
        config: NodeConfig,
        transport: Arc<dyn Transport>,
        environment: Arc<dyn Environment>,
    ) -> Result<Arc<Self>> {
        let directory = DataDirectory::open(&config.data_directory)?;
        let key_path = config.data_directory.join(KEY_FILE_NAME);
        let has_stored_key = check_existence(&key_path)?;
        let secret_key =
            if has_stored_key { load_key(&key_path)? } else { SecretKey::from_seed(environment.generate_seed()) };
        let state_directory =
            StateDirectory::open(config.state_directory, &secret_key.get_public_key(), has_stored_key)?;
        if !has_stored_key {
            store_key(&key_path, &secret_key)?;
        }
        let (clock_offset_ms, counters, read_until_us) = Default::default();
        let (state_path, data_path) = (state_directory.get_path(), &config.data_directory);
        let store = Arc::new(DeviceStore::open(state_path, data_path));
        let tickets = Arc::new(TicketFile::open(store.clone(), state_path, data_path));
        let results = [migrate_grow_only_files(&store, state_path, data_path), migrate_block_files(&store, data_path)];
        for error in results.into_iter().filter_map(Result::err) {
            tracing::warn!(%error, "failed to convert the files of an earlier release");
        }
        let context = Arc::new(Context {
            secret_key,
            directory,
            store,
            state_directory,
            tickets,
            stalls: Default::default(),
            customer: Default::default(),
            loopback: Default::default(),
            transport,
            environment,
            clock_offset_ms,
            counters,
            read_until_us,
            is_in_background: Default::default(),
            timer_ticks: Default::default(),
        });
        context.directory.recover_new_stores()?;
        let group_ids = context.directory.list_group_ids(GroupFile::Store)?;
        let device = Arc::new(Self {
            groups: RwLock::new(group_ids.into_iter().map(|id| (id, Group::new(id, context.clone()))).collect()),
            proof_carrier: Mutex::new(ProofCarrier::load_blocks(&context.store)),
            failover: Failover::new(context.environment.create_worker("huddle-failover")),
            maintenance_worker: context.environment.create_worker("huddle-maintain"),
            context,
            quota_bytes: config.quota_bytes,
            is_open: Mutex::new(true),
            lineage_schedule: Mutex::default(),
            repeated_orders: Mutex::default(),
            collection_server: Mutex::default(),
            sent_statements: Mutex::default(),
            stall_opening_lock: Mutex::default(),
            groups_awaiting_space: Mutex::default(),
            next_maintenance: Mutex::new(Some(Instant::default())),
        });
        for group in device.list_groups() {
            if let Err(error) = device.restart_group(&group) {
                tracing::error!(%error, group_id = %group.get_id(), "failed to open a store");
            }
        }
        device.context.customer.resume_purchases(&device.context);
        Ok(device)
    }

    /// Passes `frames`, oldest first, to every group.
    pub fn handle_frames(self: &Arc<Self>, frames: &[Frame]) {
        if frames.is_empty() {
            return;
        }
        frames.iter().for_each(|frame| self.context.counters.record_reception(frame.payload));
        // An engine measures the airtime that other groups use from their frames.
        let groups = self.list_responsive_groups();
        groups.iter().for_each(|group| group.handle_frames(frames));
        self.find_repeated_orders(&groups);
        self.failover.advance_watches(self, frames);
        self.handle_collection_frames(frames);
        self.handle_visit_frames(frames);
    }

    pub(crate) fn handle_visit_frames(&self, frames: &[Frame]) {
        for group_id in self.context.customer.handle_frames(&self.context, frames) {
            // Former staff have a store of a stall that they pay as customers.
            self.groups.read().get(&group_id).into_iter().for_each(Group::notify_watchers);
        }
    }

    /// Runs the timers that are due, and schedules the next deadline of each.
    pub fn handle_timeout(self: &Arc<Self>) {
        let (environment, groups) = (&self.context.environment, self.list_responsive_groups());
        groups.iter().for_each(Group::handle_timeout);
        self.find_repeated_orders(&groups);
        self.context.loopback.deliver_datagrams(self);
        self.context.customer.handle_timeout(&self.context);
        self.failover.advance_watches(self, &[]);
        if let Some(deadline) =
            self.proof_carrier.lock().carry_proofs(environment.read_monotonic(), &groups, &self.context)
        {
            environment.schedule_deadline(deadline);
        }
        self.update_lineages(&groups);
        self.start_maintenance();
        self.context.timer_ticks.send_replace(());
    }

    /// Closes every store and unlocks the data directory, without notice to the groups.
    pub fn close(&self) {
        *self.is_open.lock() = false;
        self.list_groups().iter().for_each(|group| group.stop(CLOSED_REASON));
        self.context.customer.close(&self.context);
        self.context.timer_ticks.send_replace(());
        self.failover.close();
        self.context.tickets.close();
        self.context.store.close();
        if let Err(error) = self.context.directory.release_lock() {
            tracing::warn!(%error, "failed to unlock the data directory");
        }
    }

    pub(crate) fn list_groups(&self) -> Vec<Group> {
        self.groups.read().values().cloned().collect()
    }

    /// Lists the groups whose engines the node's threads can drive without waiting for a compaction.
    pub(crate) fn list_responsive_groups(&self) -> Vec<Group> {
        self.groups.read().values().filter(|group| !group.is_reclaiming_space()).cloned().collect()
    }

    /// Fails unless the quota has room for another group. Only a device beyond its quota waits for the reclamation.
    pub(crate) fn check_quota(&self) -> Result<()> {
        if self.context.directory.measure_used_bytes()? > self.quota_bytes { self.enforce_quota() } else { Ok(()) }
    }

    fn enforce_quota(&self) -> Result<()> {
        enforce_quota(&self.context.directory, self.list_groups(), self.quota_bytes)
    }
}
