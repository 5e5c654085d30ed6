//! Opens the groups' stores, and maintains them off the threads that drive the engines.

use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use huddle_engine::{Engine, Error as EngineError};
use huddle_store::{Store, StoreError};
use huddle_types::{Genesis, GroupId};

use super::Device;
use crate::context::Context;
use crate::device_store::{Durability, Row, StallRecord};
use crate::directory::GroupFile;
use crate::error::Error;
use crate::group::Group;
use crate::known_stalls::KnownStalls;

/// Minimum time between periodic quota checks. They run after an engine's timer, so they cause no wake-up.
const QUOTA_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// Time between attempts to open a store on a full disk.
const REOPEN_INTERVAL: Duration = Duration::from_secs(2);

/// Why a stored group did not start.
#[derive(Debug, thiserror::Error)]
pub(crate) enum OpenError {
    #[error("{0}; join the group again to recover from its other members")]
    Damaged(StoreError),
    #[error("the disk is full; the group starts once there is space")]
    DiskFull,
    /// The disk or a lock is at fault, and the store may be intact.
    #[error("{0}; the store is kept, so remove the cause and restart the node")]
    Inaccessible(String),
    /// Another release wrote the store, or its version field is damaged. The file does not show which.
    #[error(
        "{0}; the store is kept, so run the release that wrote it. If none did, the store is damaged: delete the group \
         by its whole id, and join it again to recover from its other members"
    )]
    UnknownVersion(StoreError),
    /// This key or this build cannot run the store, but another one may.
    #[error("{0}; the store is kept, so remove the cause and restart the node")]
    Other(String),
}

impl From<StoreError> for OpenError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Corrupt(_) | StoreError::Uninitialized => Self::Damaged(error),
            StoreError::UnknownVersion(_) => Self::UnknownVersion(error),
            _ => EngineError::from(error).into(),
        }
    }
}

impl From<Error> for OpenError {
    fn from(error: Error) -> Self {
        match error {
            Error::File { cause, .. } if cause.kind() == ErrorKind::StorageFull => Self::DiskFull,
            error => Self::Inaccessible(error.to_string()),
        }
    }
}

impl From<EngineError> for OpenError {
    fn from(error: EngineError) -> Self {
        match error {
            EngineError::Storage(message) if message == StoreError::DiskFull.to_string() => Self::DiskFull,
            EngineError::Storage(message) => Self::Inaccessible(message),
            error => Self::Other(error.to_string()),
        }
    }
}

/// Adds the rollback counter of `group_id` to `store`.
pub(crate) fn add_counter(context: &Context, group_id: GroupId, store: Store) -> huddle_engine::Result<Store> {
    let counter_path = context.state_directory.get_counter_path(group_id);
    store.with_counter_file(&counter_path).map_err(|error| {
        EngineError::Storage(match error {
            StoreError::Locked => "another node with this key is running the group; stop one of them".to_owned(),
            StoreError::DiskFull => error.to_string(),
            error => format!("cannot open {}: {error}", counter_path.display()),
        })
    })
}

/// Records the group of `genesis` if it is an archive that another device last ran. It must precede [`add_counter`],
/// which creates the counter whose absence shows that. Release 0.1 had no counters, so its archives count as moved until
/// the user confirms the upgrade.
fn record_moved_archive(context: &Context, genesis: &Genesis) -> Result<(), Error> {
    let group_id = genesis.compute_group_id();
    let is_moved = !genesis.is_v5()
        && !context.store.lock_tables().has_group(group_id)
        && !context.state_directory.get_counter_path(group_id).exists();
    if is_moved { context.store.merge_rows([Row::MovedArchive(group_id)], Durability::Synced) } else { Ok(()) }
}

/// Durably records that this device is of the staff of the stall of `genesis`, if that has a vendor identity. It must precede
/// the device's first frame there, or a restore could make its statements omit a stall with sales.
fn commit_known_stall(context: &Context, genesis: &Genesis) -> Result<(), Error> {
    let Some(record) = StallRecord::from_genesis(genesis, &context.secret_key.get_public_key()) else { return Ok(()) };
    let group_id = genesis.compute_group_id();
    if KnownStalls::read(&context.store, record.vendor).get_record(group_id).is_some() {
        return Ok(());
    }
    let tracking_row = record.is_till.then_some(Row::TrackedStall(group_id));
    context
        .store
        .commit_new_rows([Row::Stall(group_id, Box::new(record))].into_iter().chain(tracking_row), Durability::Synced)
}

fn open_engine(context: &Context, group_id: GroupId) -> Result<Engine, OpenError> {
    let store = Store::open_file(&context.directory.get_path(group_id, GroupFile::Store))?;
    record_moved_archive(context, store.get_identity().ok_or(StoreError::Uninitialized)?.0)?;
    let store = add_counter(context, group_id, store)?;
    let engine = Engine::open(context.create_engine_config(), store, context.environment.read_monotonic())?;
    if engine.get_own_stall_issuer().is_some() && !engine.has_ended() {
        commit_known_stall(context, engine.get_genesis())?;
    }
    // An earlier release or another device may have accepted these submissions.
    let fingerprints = engine.list_submission_fingerprints().map_err(Error::from);
    if let Err(error) =
        fingerprints.and_then(|each| context.store.record_submissions(group_id, each, Durability::Synced))
    {
        tracing::warn!(%error, %group_id, "failed to record the store's submission ids");
    }
    Ok(engine)
}

impl Device {
    /// See [`commit_known_stall`].
    pub(crate) fn commit_known_stall(&self, genesis: &Genesis) -> Result<(), Error> {
        commit_known_stall(&self.context, genesis)
    }

    /// Starts `group`, which is not running, from its store.
    pub(crate) fn restart_group(&self, group: &Group) -> Result<(), OpenError> {
        let result = catch_unwind(AssertUnwindSafe(|| open_engine(&self.context, group.get_id())))
            .unwrap_or_else(|_| Err(OpenError::Other("its engine panicked".to_owned())));
        if matches!(result, Err(OpenError::DiskFull)) {
            self.groups_awaiting_space.lock().insert(group.get_id());
        } else {
            self.groups_awaiting_space.lock().remove(&group.get_id());
        }
        self.schedule_reopening();
        let engine = result.inspect_err(|error| group.stop(&error.to_string()))?;
        let ticket_blocks = self.proof_carrier.lock().list_missing_blocks(&engine);
        group.start(engine, ticket_blocks);
        self.record_group(group);
        Ok(())
    }

    /// Starts `group` if it is not running. Fails if a storage fault prevents that, because the store may be intact.
    pub(crate) fn retry_opening(&self, group: &Group) -> Result<(), Error> {
        self.start_stopped_group(group, |error| !matches!(error, OpenError::DiskFull | OpenError::Inaccessible(_)))
    }

    /// Like [`Self::retry_opening`], but fails for every cause except a damaged store and an unknown format.
    pub(crate) fn retry_opening_for_deletion(&self, group: &Group) -> Result<(), Error> {
        self.start_stopped_group(group, |error| matches!(error, OpenError::Damaged(_) | OpenError::UnknownVersion(_)))
    }

    fn start_stopped_group(&self, group: &Group, is_ignored: fn(&OpenError) -> bool) -> Result<(), Error> {
        if group.get_status().is_err()
            && let Err(error) = self.restart_group(group)
            && !is_ignored(&error)
        {
            return Err(Error::GroupUnavailable { group_id: group.get_id(), reason: error.to_string() });
        }
        Ok(())
    }

    /// Starts the maintenance if it is due and not running.
    pub(crate) fn start_maintenance(self: &Arc<Self>) {
        let now = self.context.environment.read_monotonic();
        if self.next_maintenance.lock().take_if(|deadline| *deadline <= now).is_none() {
            return self.schedule_reopening();
        }
        let device = self.clone();
        if let Err(error) = self.maintenance_worker.submit_job(Box::new(move || device.maintain_stores())) {
            tracing::warn!(%error, "failed to start the maintenance thread, so the maintenance is postponed");
            *self.next_maintenance.lock() = Some(now + QUOTA_CHECK_INTERVAL);
        }
    }

    fn maintain_stores(&self) {
        for group in self.list_groups() {
            let is_open = self.is_open.lock();
            let awaits_space = self.groups_awaiting_space.lock().contains(&group.get_id());
            if *is_open && awaits_space {
                // The group's calls report a failure.
                let _ = self.restart_group(&group);
            }
        }
        if let Err(error) = self.context.store.write_queued_rows() {
            tracing::debug!(%error, "failed to write the device store");
        }
        if let Err(error) = self.enforce_quota() {
            tracing::warn!(%error, "failed to enforce the disk quota");
        }
        *self.next_maintenance.lock() = Some(self.context.environment.read_monotonic() + QUOTA_CHECK_INTERVAL);
        self.schedule_reopening();
    }

    /// Makes the next maintenance due within [`REOPEN_INTERVAL`] if a group awaits disk space.
    fn schedule_reopening(&self) {
        if !self.groups_awaiting_space.lock().is_empty()
            && let Some(deadline) = &mut *self.next_maintenance.lock()
        {
            *deadline = (*deadline).min(self.context.environment.read_monotonic() + REOPEN_INTERVAL);
            self.context.environment.schedule_deadline(*deadline);
        }
    }
}
