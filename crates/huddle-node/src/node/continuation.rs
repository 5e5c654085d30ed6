//! Continues a kitty in a new group, and sums who owes whom over a group and its continuations.

use huddle_engine::{DebtReport, DebtsView, Error as EngineError, NewGroup, Request, SubmissionId};
use huddle_types::{CarriedAction, CarriedEntry, Genesis, Hash};

use super::Node;
use crate::error::{Error, Result};
use crate::group::Group;

/// Returns an id that is equal whenever `entry` is entered again, so that a repeated call adds nothing.
fn build_carry_id(entry: &CarriedEntry) -> SubmissionId {
    let digest = Hash::compute("huddle/carry-id", &(entry.origin, entry.action == CarriedAction::Cancel));
    format!("carry-{digest:.24}").parse().expect("the id has only letters, digits and a hyphen")
}

fn read_genesis(group: &Group) -> Result<Genesis> {
    group.read(|engine, _| Ok(engine.get_genesis().clone()))
}

impl Node {
    /// Returns who owes whom over `group` and the groups on this device that it continues or that continue it. It
    /// includes every member's pending entries that this device holds, and is then marked as provisional.
    pub fn get_debts(&self, group: &Group) -> Result<DebtsView> {
        let groups = self.list_lineage(group)?;
        // Each engine resolves its origins and reports its state under one lock, so no entry counts twice or not at all.
        let mut origins = Vec::new();
        for (each, _) in groups.iter().filter(|(_, genesis)| genesis.get_lineage().generation > 0) {
            origins.extend(each.read(|engine, _| engine.build_debt_report(&[]))?.list_copied_origins());
        }
        let read_report = |(each, _): &(Group, Genesis)| each.read(|engine, _| engine.build_debt_report(&origins));
        let reports = groups.iter().map(read_report).collect::<Result<Vec<DebtReport>>>()?;
        Ok(DebtsView::sum_groups(&reports, Some((self.get_public_key(), group.get_id()))))
    }

    /// Continues the kitty `group` in a new group, and returns that. It needs no quorum in `group`, which keeps running.
    /// If this device has already founded or joined a continuation that has not ended, it returns the latest.
    ///
    /// This account's pending payments and expenses of the earlier groups are entered again. Each counts once toward
    /// [`Self::get_debts`], even if its first group regains a quorum. The other members need invites to the new group.
    pub fn continue_group(&self, group: &Group) -> Result<Group> {
        let target = self.find_or_create_continuation(group)?;
        let target_report = target.read(|engine, _| engine.build_debt_report(&[]))?;
        for (earlier, _) in self.list_lineage(group)? {
            let report = earlier.read(|engine, _| engine.build_debt_report(&[]))?;
            for entry in report.list_missing_copies(&self.get_public_key(), &target_report) {
                match target.submit(build_carry_id(&entry), Request::Carry { entry }) {
                    // An earlier call has submitted it with a lower `min_position`.
                    Ok(_) | Err(Error::Engine(EngineError::SubmissionIdConflict(_))) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(target)
    }

    fn find_or_create_continuation(&self, group: &Group) -> Result<Group> {
        let _guard = self.device.stall_opening_lock.lock();
        let (genesis, status) = (read_genesis(group)?, group.get_status()?);
        if genesis.extension.vendor.is_some() || status.is_customer {
            let reason = "it is a stall; reopen it as its staff".to_owned();
            return Err(EngineError::InvalidArgument { parameter: "group_id", reason }.into());
        }
        let get_rank = |genesis: &Genesis| (genesis.get_lineage().generation, genesis.created_ms);
        let mut later_groups = self.list_lineage(group)?;
        later_groups.retain(|(each, other)| {
            get_rank(other).0 > get_rank(&genesis).0
                && each.read(|engine, _| Ok(!engine.has_ended())).is_ok_and(|is_open| is_open)
        });
        if let Some((latest, _)) = later_groups.into_iter().max_by_key(|(_, other)| get_rank(other)) {
            return Ok(latest);
        }
        let members = group.read(|engine, _| Ok(engine.list_members()))?;
        let name = members.iter().find(|member| member.key == status.key).map_or("", |member| &member.name);
        self.found_group(NewGroup::new_continuation(&self.device.context.create_engine_config(), &genesis, name)?)
    }

    /// Lists the running groups that have the lineage and the currency of `group`, which is one of them.
    fn list_lineage(&self, group: &Group) -> Result<Vec<(Group, Genesis)>> {
        let genesis = read_genesis(group)?;
        let lineage = genesis.get_lineage().id;
        let groups = self.list_groups().into_iter().filter_map(|each| Some((read_genesis(&each).ok()?, each)));
        let related =
            groups.filter(|(other, _)| other.get_lineage().id == lineage && other.currency == genesis.currency);
        Ok(related.map(|(other, each)| (each, other)).collect())
    }
}
