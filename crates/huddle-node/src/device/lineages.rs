//! Finds the groups of a kitty, and tells each of them of the others and of this account's cancellations there.
//!
//! Members of only one group would otherwise take its sum for the whole. What is missing follows from the ledgers and the device
//! store, so nothing here must survive a crash.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use huddle_engine::{DebtReport, Engine, Phase, Status};
use huddle_types::{EntryOrigin, GroupId, Instant, LineageId, Position};

use super::Device;
use crate::error::Result;
use crate::group::Group;

/// The minimum time between two comparisons, each of which copies the ledgers.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);

/// When to compare the groups of each lineage again.
#[derive(Default)]
pub(super) struct LineageSchedule {
    next_time: Instant,
    is_running: bool,
    /// The [`Engine::get_lineage_revision`] of each group at the last comparison.
    revisions: BTreeMap<GroupId, (u64, u64, bool)>,
}

/// The groups on a device that have one who-owes-whom.
pub(crate) struct Kitty {
    /// The groups whose ledgers the device can read.
    pub groups: Vec<(Group, Status)>,
    /// The generation of every group that the device has founded or asked to join, even if its store is gone.
    pub known_groups: BTreeMap<GroupId, u8>,
    /// The stores that do not open, and whose lineage the device has not recorded.
    pub unidentified_groups: Vec<GroupId>,
}

fn has_ended_join(status: &Status) -> bool {
    status.phase == Phase::JoinWithdrawn || status.fault.as_ref().is_some_and(|fault| fault.code == "join_rejected")
}

impl Kitty {
    /// Returns the report of each of `groups`, as `read_report` builds it from the origins that the continuations have copied.
    /// Each engine resolves its origins and reports its state under one lock, so no entry counts twice or not at all.
    pub fn read_reports(
        &self,
        read_report: impl Fn(&Group, &[(EntryOrigin, Position)]) -> Result<DebtReport>,
    ) -> Result<Vec<DebtReport>> {
        let mut origins = Vec::new();
        for (group, _) in self.groups.iter().filter(|(_, status)| status.continuation.is_some()) {
            origins.extend(read_debt_report(group, &[])?.list_copied_origins());
        }
        self.groups.iter().map(|(group, _)| read_report(group, &origins)).collect()
    }

    /// Returns `known_groups`, and the groups that the links in `reports` name.
    pub fn list_named_groups(&self, reports: &[DebtReport]) -> BTreeMap<GroupId, u8> {
        reports.iter().flat_map(DebtReport::iter_linked_groups).chain(self.known_groups.clone()).collect()
    }

    /// Has each group order the links and the cancellations that it lacks. That needs no quorum: the other members hold the
    /// entries, and pass them on.
    pub fn submit_lineage_operations(&self) -> Result<()> {
        let reports = self.read_reports(read_debt_report)?;
        let named_groups = self.list_named_groups(&reports);
        for ((group, status), report) in self.groups.iter().zip(&reports) {
            let operations = report.list_lineage_operations(&status.key, &named_groups, &reports);
            if !operations.is_empty() {
                group.update(|engine, now| engine.queue_lineage_operations(now, operations))?;
            }
        }
        Ok(())
    }
}

pub(crate) fn read_debt_report(group: &Group, origins: &[(EntryOrigin, Position)]) -> Result<DebtReport> {
    group.read(|engine, _| engine.build_debt_report(origins))
}

impl Device {
    /// Returns the groups with the lineage and the currency of `group`, which is one of them.
    pub(crate) fn find_kitty(&self, group: &Group) -> Result<Kitty> {
        let read_identity =
            |engine: &Engine, _| Ok((engine.get_genesis().get_lineage(), engine.get_genesis().currency.clone()));
        let (lineage, currency) = group.read(read_identity)?;
        let recorded = self.context.store.lock_tables().get_lineages().clone();
        let known_groups = recorded.iter().filter(|(_, (id, _))| *id == lineage.id);
        let known_groups = known_groups.map(|(&group_id, &(_, generation))| (group_id, generation)).collect();
        let mut kitty = Kitty { groups: Vec::new(), known_groups, unidentified_groups: Vec::new() };
        let is_other = |other: &&Group| recorded.get(&other.get_id()).is_some_and(|(id, _)| *id != lineage.id);
        for each in self.list_groups().iter().filter(|each| !is_other(each)) {
            let group_id = each.get_id();
            match each.read(read_identity).and_then(|identity| Ok((identity, each.get_status()?))) {
                Ok(((other, other_currency), status)) if other.id == lineage.id && other_currency == currency => {
                    kitty.known_groups.insert(group_id, other.generation);
                    if group_id == group.get_id() || !has_ended_join(&status) {
                        kitty.groups.push((each.clone(), status));
                    }
                }
                Ok(_) => _ = kitty.known_groups.remove(&group_id),
                Err(error) if group_id == group.get_id() => return Err(error),
                Err(_) => kitty.unidentified_groups.extend((!recorded.contains_key(&group_id)).then_some(group_id)),
            }
        }
        Ok(kitty)
    }

    /// Compares the groups of each continued kitty among `groups`, if one of them has changed.
    pub(super) fn update_lineages(self: &Arc<Self>, groups: &[Group]) {
        let now = self.context.environment.read_monotonic();
        {
            let mut schedule = self.lineage_schedule.lock();
            if schedule.is_running || now < schedule.next_time {
                return;
            }
            schedule.next_time = now + COMPARISON_INTERVAL;
        }
        let recorded = self.context.store.lock_tables().get_lineages().clone();
        let continued =
            BTreeSet::from_iter(recorded.values().filter(|(_, generation)| *generation > 0).map(|(id, _)| *id));
        let (mut revisions, mut kitties) = (BTreeMap::new(), BTreeMap::<LineageId, Group>::new());
        for group in groups {
            if let Some((id, _)) = recorded.get(&group.get_id()).filter(|(id, _)| continued.contains(id))
                && let Ok(revision) = group.read(|engine, _| Ok(engine.get_lineage_revision()))
            {
                revisions.insert(group.get_id(), revision);
                kitties.insert(*id, group.clone());
            }
        }
        if std::mem::replace(&mut self.lineage_schedule.lock().revisions, revisions.clone()) != revisions {
            self.start_comparison(kitties.into_values().collect());
        }
    }

    /// The comparison waits for the engines' commits, so it runs on the maintenance thread.
    fn start_comparison(self: &Arc<Self>, kitties: Vec<Group>) {
        let device = self.clone();
        let run_job = move || {
            let results =
                Vec::from_iter(kitties.iter().map(|group| device.find_kitty(group)?.submit_lineage_operations()));
            device.finish_comparison(results.into_iter().find_map(Result::err).map(|error| error.to_string()));
        };
        self.lineage_schedule.lock().is_running = true;
        if let Err(error) = self.maintenance_worker.submit_job(Box::new(run_job)) {
            self.finish_comparison(Some(error.to_string()));
        }
    }

    fn finish_comparison(&self, error: Option<String>) {
        let mut schedule = self.lineage_schedule.lock();
        schedule.is_running = false;
        if let Some(error) = error {
            tracing::warn!(error, "failed to tell a kitty's groups of each other, so that is repeated");
            schedule.revisions.clear();
        }
    }
}
