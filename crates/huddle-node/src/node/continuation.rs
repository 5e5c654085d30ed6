//! Continues a kitty in a new group, and sums who owes whom over a group and its continuations.

use huddle_engine::{
    DebtReport, DebtsView, Engine, Error as EngineError, NewGroup, Request, StatementView, Status, SubmissionId,
    SubmissionState,
};
use huddle_types::{CarriedAction, CarriedEntry, Genesis, Hash, Lineage};

use super::Node;
use crate::device::{Kitty, read_debt_report};
use crate::error::{Error, Result};
use crate::group::Group;

/// The most entries that the message of [`EngineError::EntriesNotEntered`] describes.
const MAX_DESCRIBED_ENTRY_COUNT: usize = 10;

/// Returns an id that is equal whenever `entry` is entered again, so that a repeated call adds nothing. `attempt` counts the
/// earlier submissions that had no effect.
fn build_carry_id(entry: &CarriedEntry, attempt: u32) -> SubmissionId {
    let digest = Hash::compute("huddle/carry-id", &(entry.origin, entry.action == CarriedAction::Cancel));
    let suffix = if attempt == 0 { String::new() } else { format!("-{attempt}") };
    format!("carry-{digest:.24}{suffix}").parse().expect("the id has only letters, digits and hyphens")
}

/// Submits `entry` to `target`, unless an earlier submission of it may still apply. Returns the id.
fn submit_copy(target: &Group, entry: &CarriedEntry) -> Result<SubmissionId> {
    let mut attempt = 0;
    loop {
        let id = build_carry_id(entry, attempt);
        match target.get_submission(&id) {
            Ok(earlier) if earlier.is_in_progress() || earlier.state == SubmissionState::Applied => return Ok(id),
            Ok(_) => attempt += 1,
            Err(_) => {
                return match target.submit(id.clone(), Request::Carry { entry: entry.clone() }) {
                    // A concurrent call or a lost store has submitted it with a lower `min_position`.
                    Ok(_) | Err(Error::Engine(EngineError::SubmissionIdConflict(_))) => Ok(id),
                    Err(error) => Err(error),
                };
            }
        }
    }
}

/// Marks `view` as provisional if it lacks a group that the device knows to be one of `kitty`, or cannot rule out.
fn require_groups(view: &mut DebtsView, kitty: &Kitty) {
    kitty.known_groups.iter().for_each(|(&group_id, &generation)| view.require_group(group_id, Some(generation)));
    kitty.unidentified_groups.iter().for_each(|&group_id| view.require_group(group_id, None));
}

fn get_generation(status: &Status) -> u8 {
    status.continuation.as_ref().map_or(0, |continuation| continuation.generation)
}

impl Node {
    /// Returns who owes whom over `group` and the groups on this device that it continues or that continue it. It
    /// includes every member's pending entries that this device holds, and is then marked as provisional.
    pub fn get_debts(&self, group: &Group) -> Result<DebtsView> {
        let kitty = self.device.find_kitty(group)?;
        let reports = kitty
            .read_reports(|each, origins| each.update(|engine, now| engine.build_durable_debt_report(now, origins)))?;
        let mut view = DebtsView::sum_groups(&reports, Some((self.get_public_key(), group.get_id())));
        require_groups(&mut view, &kitty);
        Ok(view)
    }

    /// Calls [`Engine::export_statement`]. If the kitty has other groups, the statement's debts are provisional, and its file
    /// proves which entries `group` has applied. So does the file of a group that would reject a link. Its debts also list what this device knows to be left out.
    pub(super) fn export_kitty_statement(&self, group: &Group) -> Result<StatementView> {
        let mut statement = group.update(Engine::export_statement)?;
        let Some(debts) = &mut statement.debts else { return Ok(statement) };
        // A statement covers one group, whatever another store holds.
        require_groups(debts, &Kitty { unidentified_groups: Vec::new(), ..self.device.find_kitty(group)? });
        debts.add_omissions(self.get_debts(group)?);
        let (is_book_full, may_lack_link) =
            group.read(|engine, _| Ok((engine.is_expense_book_full(), engine.may_lack_link())))?;
        debts.is_provisional |= may_lack_link;
        if !debts.missing_groups.is_empty() || is_book_full {
            group.read(|engine, _| engine.add_log_suffix(&mut statement))?;
        }
        Ok(statement)
    }

    /// Continues the kitty `group` in a new group, and returns that. It needs no quorum in `group`, which keeps running and
    /// learns of the new group. If this device has already founded or joined a later group, it returns the latest. The other
    /// members need invites to it.
    ///
    /// This account's pending payments, deposits and expenses of the earlier groups are entered again. Each counts once toward
    /// [`Self::get_debts`], even if its first group regains a quorum. The call waits up to 3 s for their results, and those that
    /// are still pending then are expected to apply.
    ///
    /// It fails with `entries_not_entered`, after it has tried every entry, if one is refused or rejected. It fails with
    /// `already_continued` if the latest group has ended, or if a member has named a later group that this device lacks. It
    /// fails with `invalid_argument` if this device has left the kitty, whose members would then not learn of the new group.
    pub fn continue_group(&self, group: &Group) -> Result<Group> {
        self.continue_kitty(group, false)
    }

    /// Like [`Self::continue_group`], but founds a group even if a member has named a later one that this device cannot join.
    /// Only a device or a set of statements with both then has a final sum.
    pub fn continue_group_separately(&self, group: &Group) -> Result<Group> {
        self.continue_kitty(group, true)
    }

    /// Makes the continuation with `genesis`, which this device is about to join for the first time, supersede the later generations
    /// that it has founded alone. A device that shares a later one joins it only to complete the sum.
    pub(super) fn supersede_unshared_groups(&self, genesis: &Genesis) -> Result<()> {
        let Some(Lineage { id, generation }) = genesis.find_continued_lineage() else { return Ok(()) };
        let read_view = |group: Group| Some((group.get_status().ok()?.continuation?, group));
        let groups = self.device.list_groups();
        let mut later_groups = Vec::from_iter(groups.iter().cloned().filter_map(read_view));
        later_groups.retain(|(view, _)| view.first_group_prefix == id.to_string() && view.generation > generation);
        if groups.iter().any(|group| group.get_id() == genesis.compute_group_id())
            || later_groups.iter().any(|(view, _)| !view.is_unshared)
        {
            return Ok(());
        }
        later_groups.retain(|(view, _)| view.superseding_generation.is_none_or(|earlier| earlier > generation));
        later_groups
            .iter()
            .try_for_each(|(_, group)| group.update(|engine, now| engine.supersede_continuation(now, generation)))
    }

    fn continue_kitty(&self, group: &Group, is_separate: bool) -> Result<Group> {
        let target = self.find_or_create_continuation(group, is_separate)?;
        let kitty = self.device.find_kitty(&target)?;
        kitty.submit_lineage_operations()?;
        let problems = self.submit_copies(&kitty, &target)?;
        if problems.is_empty() {
            return Ok(target);
        }
        let mut details = Vec::from_iter(problems.iter().take(MAX_DESCRIBED_ENTRY_COUNT).map(String::as_str));
        details.extend((problems.len() > details.len()).then_some("and more"));
        let (group_id, count) = (target.get_id(), problems.len());
        Err(EngineError::EntriesNotEntered { group_id, count, details: details.join(", ") }.into())
    }

    /// Enters this account's entries of the groups before `target` again, and describes each for which that fails.
    fn submit_copies(&self, kitty: &Kitty, target: &Group) -> Result<Vec<String>> {
        let (target_status, target_report) = (target.get_status()?, read_debt_report(target, &[])?);
        let currency = target.read(|engine, _| Ok(engine.get_genesis().currency.clone()))?;
        let (mut problems, mut submitted) = (Vec::new(), Vec::new());
        for (earlier, _) in kitty.groups.iter().filter(|(_, status)| target_status.continues_group(status)) {
            let report = read_debt_report(earlier, &[])?;
            problems.extend(report.describe_uncounted_requests(&target_status.key, &target_report, &currency));
            for entry in report.list_missing_copies(&target_status.key, &target_report) {
                match submit_copy(target, &entry) {
                    Ok(id) => submitted.push((id, entry)),
                    Err(error) => problems.push(DebtReport::describe_missing_copy(&entry, error.get_code(), &currency)),
                }
            }
        }
        if submitted.is_empty() {
            return Ok(problems);
        }
        // Without a quorum, the provisional view predicts the results.
        let _ = target.block_on(target.wait_for_barrier());
        let predictions = self.get_debts(target)?.provisional_entries;
        for (id, entry) in submitted {
            let prediction = predictions.iter().find(|each| each.submission_id.as_ref() == Some(&id));
            let reason = target.get_submission(&id).ok().and_then(|view| view.reason);
            let reason = reason.or_else(|| prediction?.expected_rejection.clone());
            problems.extend(reason.map(|reason| DebtReport::describe_missing_copy(&entry, &reason, &currency)));
        }
        Ok(problems)
    }

    fn find_or_create_continuation(&self, group: &Group, is_separate: bool) -> Result<Group> {
        let _guard = self.device.stall_opening_lock.lock();
        let (genesis, status) = (group.read(|engine, _| Ok(engine.get_genesis().clone()))?, group.get_status()?);
        if genesis.extension.vendor.is_some() || status.is_customer {
            let reason = "it is a stall; reopen it as its staff".to_owned();
            return Err(EngineError::InvalidArgument { parameter: "group_id", reason }.into());
        }
        let kitty = self.device.find_kitty(group)?;
        if let Some(latest) = find_latest_group(&kitty, &status)? {
            return Ok(latest);
        }
        let view = self.get_debts(group)?;
        // Their closing statements are final, and could not name the new group.
        if view.groups.iter().all(|each| each.is_closed) {
            return Err(EngineError::Dissolved.into());
        }
        let later = view.missing_groups.iter().find(|each| each.generation > Some(get_generation(&status)));
        if let Some(later) = later.filter(|_| !is_separate) {
            let inviter = later.named_by.as_ref().map(|member| &member.name[..]).filter(|name| !name.is_empty());
            let advice = format!(
                "join it with an invite from {}, or continue separately if that is not possible",
                inviter.map_or_else(
                    || "one of its members".to_owned(),
                    |name| format!("{name:?} or another of its members")
                )
            );
            return Err(EngineError::AlreadyContinued { group_id: later.group_id, advice }.into());
        }
        check_link_delivery(&kitty)?;
        let members = group.list_members()?;
        let name = members.iter().find(|member| member.key == status.key).map_or("", |member| &member.name);
        self.found_group(NewGroup::new_continuation(&self.device.context.create_engine_config(), &genesis, name)?)
    }
}

/// Checks that some group of `kitty` can learn of a continuation from this device. Its members' sum would be final without it.
fn check_link_delivery(kitty: &Kitty) -> Result<()> {
    for (group, _) in &kitty.groups {
        if group.read(|engine, now| Ok(engine.can_deliver_link(now)))? {
            return Ok(());
        }
    }
    let reason = "this device has left it or is leaving, so its members would not learn of the new group; join it again, or \
                  let a member continue it";
    Err(EngineError::InvalidArgument { parameter: "group_id", reason: reason.to_owned() }.into())
}

/// Returns the last group of `kitty`, if it continues that of `status`. Commands select the same one.
fn find_latest_group(kitty: &Kitty, status: &Status) -> Result<Option<Group>> {
    let is_latest = |other: &Status| kitty.groups.iter().all(|(_, each)| !each.continues_group(other));
    let mut candidates = Vec::new();
    for (group, _) in kitty.groups.iter().filter(|(_, other)| other.continues_group(status) && is_latest(other)) {
        candidates.push((group.read(|engine, _| Ok((!engine.has_ended(), engine.get_genesis().created_ms)))?, group));
    }
    match candidates.into_iter().max_by_key(|(rank, _)| *rank) {
        Some(((false, _), ended)) => {
            let advice = "this device can submit nothing more there, so select that group to continue it".to_owned();
            Err(EngineError::AlreadyContinued { group_id: ended.get_id(), advice }.into())
        }
        latest => Ok(latest.map(|(_, group)| group.clone())),
    }
}
