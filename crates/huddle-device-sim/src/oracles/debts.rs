//! Who owes whom sums to zero, counts each expense and payment at most once over all continuations, and is never
//! spendable. It is marked as provisional unless it follows from the final entries, and equals those after healing.

mod completeness;
mod shown_entries;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_engine::{
    CountedVersion, DebtsView, Engine, EntryKind, EntryResult, EntryView, ExpenseView, Phase, Request, Status,
};
use huddle_types::{EntryOrigin, EntryTag, PublicKey};

use self::completeness::{find_missing_group, find_unlisted_request, list_joined_groups, list_neighboring_groups};
pub use self::shown_entries::ShownEntries;
use self::shown_entries::find_vanished_entry;
use super::convergence::{GroupState, get_group_state};
use crate::history::{History, Submission};
use crate::world::{DeviceId, GroupIndex, World};

const ORACLE: &str = "debts";
/// The holders of an absent store's entries have them ordered within this time after the groups have converged.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(30);

/// By key, or `None` for the only guest. Zeros are omitted.
type Nets = BTreeMap<Option<PublicKey>, i64>;

/// A debtor, a creditor and an amount.
type Debt = (Option<PublicKey>, Option<PublicKey>, u64);

fn list_views(world: &World) -> Vec<(DeviceId, GroupIndex, Status, DebtsView)> {
    let mut views = Vec::new();
    for device in world.users.iter().map(|user| user.device) {
        for (group, status) in world.list_statuses(device) {
            let read_view = |node: &huddle_node::Node| node.get_debts(&node.get_group(status.group_id)?);
            let view = world.query_node(device, read_view).and_then(Result::ok);
            views.extend(
                view.filter(|_| world.groups[group].vendor.is_none()).map(|view| (device, group, status, view)),
            );
        }
    }
    views
}

pub fn check_views(world: &mut World) {
    for (device, group, status, view) in list_views(world) {
        if let Some(problem) = find_problem(world, device, group, &status, &view) {
            report_problem(world, device, group, &problem, &view);
        }
    }
}

fn report_problem(world: &mut World, device: DeviceId, group: GroupIndex, problem: &str, view: &DebtsView) {
    let location = format!("{} in {}", world.format_device(device), world.format_group(group));
    world.report_violation(ORACLE, format_args!("{location}: {problem}: {view:?}"));
}

/// Describes a view or a statement of a voter that is final without a group which another voter has met.
fn find_partial_sum(world: &mut World) -> Option<(DeviceId, GroupIndex, String, DebtsView)> {
    for (device, group, status, view) in list_views(world) {
        let groups = list_neighboring_groups(world, group);
        if status.phase != Phase::Voting || groups.len() < 2 {
            continue;
        }
        let export = |node: &huddle_node::Node| node.export_statement(&node.get_group(status.group_id)?, None);
        let statement_view = world.query_node(device, export).and_then(|result| result.ok()?.debts);
        for view in [view].into_iter().chain(statement_view) {
            if let Some(problem) = find_missing_group(world, &view, &groups) {
                return Some((device, group, problem, view));
            }
        }
    }
    None
}

pub fn check_healed_views(world: &mut World) {
    let find_pending_entry = |world: &World| {
        list_views(world).into_iter().find(|(_, group, status, view)| {
            status.phase == Phase::Voting
                && get_group_state(world, *group) == GroupState::Running
                && view.provisional_entries.iter().any(|entry| entry.group_id == status.group_id)
        })
    };
    world.wait_until(SUBMISSION_TIMEOUT, |world| find_pending_entry(world).is_none());
    if let Some((device, _, _, view)) = find_pending_entry(world) {
        world.report_violation(ORACLE, format_args!("device{device} still has {:?}", view.provisional_entries));
    }
    world.wait_until(SUBMISSION_TIMEOUT, |world| find_partial_sum(world).is_none());
    if let Some((device, group, problem, view)) = find_partial_sum(world) {
        report_problem(world, device, group, &problem, &view);
    }
    check_views(world);
}

fn find_problem(
    world: &mut World,
    device: DeviceId,
    group: GroupIndex,
    status: &Status,
    view: &DebtsView,
) -> Option<String> {
    let nets =
        Nets::from_iter(view.positions.iter().map(|each| (each.party.key, each.net)).filter(|&(_, net)| net != 0));
    let mut cleared = Nets::new();
    view.payments.iter().for_each(|each| add_debt(&mut cleared, each.payer.key, each.payee.key, each.amount));
    let references = BTreeSet::from_iter(view.expenses.iter().map(|expense| &expense.reference));
    let balance = world.query_group(device, group, |each| each.read(|engine, _| Ok(engine.get_balance())))?;
    if cleared != nets {
        return Some("the payments do not clear the positions".to_owned());
    } else if references.len() < view.expenses.len() {
        return Some("an expense counts twice".to_owned());
    } else if balance.spendable > status.settings.credit_limit.saturating_add_signed(balance.final_balance) {
        return Some(format!("{balance:?} exceeds the final funds"));
    } else if !view.is_provisional && (!view.provisional_entries.is_empty() || !status.is_current) {
        return Some("it is not marked as provisional".to_owned());
    }
    let joined_groups = list_joined_groups(world, device, group);
    if let Some(problem) = find_missing_group(world, view, &joined_groups)
        .or_else(|| find_unlisted_request(world, device, (group, status), view))
        .or_else(|| find_vanished_entry(world, device, (group, status), view))
    {
        return Some(problem);
    }
    if view.provisional_entries.iter().any(|entry| entry.author.key != Some(status.key))
        && status.needed_voter_count > 0
    {
        world.count("checked.debts.foreign_pending_entry");
    }
    let statuses = world.list_statuses(device);
    let is_summed =
        |(_, each): &&(GroupIndex, Status)| view.groups.iter().any(|summed| summed.group_id == each.group_id);
    let summed = Vec::from_iter(statuses.iter().filter(is_summed));
    let is_shown = |(each, status): &&(GroupIndex, Status)| {
        status.is_current && world.history.measure_shown_prefix(*each) >= status.log_head.length
    };
    let is_undetermined = view.carried_entries.iter().any(|entry| entry.counted == CountedVersion::Undetermined);
    if !view.provisional_entries.is_empty() || is_undetermined || !summed.iter().all(is_shown) {
        return None;
    }
    let lengths = Vec::from_iter(summed.iter().map(|(each, status)| (*each, status.log_head.length)));
    let expected = replay_entries(world, &lengths)?;
    world.count(if view.expenses.is_empty() { "checked.debts.exact" } else { "checked.debts.expenses" });
    for entry in &view.carried_entries {
        world.count(format!("checked.debts.counted_{:?}", entry.counted).to_lowercase());
    }
    (expected != nets).then(|| format!("expected {expected:?}"))
}

fn add_debt(nets: &mut Nets, debtor: Option<PublicKey>, creditor: Option<PublicKey>, amount: u64) {
    *nets.entry(debtor).or_default() -= amount.cast_signed();
    *nets.entry(creditor).or_default() += amount.cast_signed();
    nets.retain(|_, net| *net != 0);
}

/// Lists the debts that `author` made with the submission `id`.
fn list_debts(history: &History, author: Option<PublicKey>, id: &str) -> Option<Vec<Debt>> {
    let (total, participants, guest_count) =
        match &history.submissions.iter().find(|each| each.id.as_str() == id)?.request {
            Request::Transfer { payee, amount, .. } => return Some(vec![(author, Some(*payee), *amount)]),
            Request::Split { total, participants, .. } => (total, participants, 0),
            Request::SplitWithGuests { total, participants, guests, .. } => (total, participants, guests.len()),
            _ => return None,
        };
    let debtors = participants.iter().map(|each| Some(each.account)).chain(vec![None; guest_count]);
    Some(debtors.map(|debtor| (debtor, author, total / (participants.len() + guest_count) as u64)).collect())
}

/// Returns the id that [`ExpenseView`] gives to the expense of `submission`.
fn compute_expense_id(world: &World, submission: &Submission) -> String {
    let [_, tag, ..] = Engine::compute_submission_fingerprints(submission.id.clone(), submission.request.clone());
    let (group, author) = (world.groups[submission.group].id, world.users[submission.user].key);
    ExpenseView::compute_id(&EntryOrigin { group, author, tag: EntryTag(tag) })
}

/// Removes the shares that `sender` pays, declines or withdraws.
fn close_shares(shares: &mut Vec<Debt>, sender: Option<PublicKey>) {
    shares.retain(|&(debtor, creditor, _)| debtor != sender && creditor != sender);
}

/// Computes the positions from the requests that users sent and the shown entries of each group below its length. Returns
/// `None` if a refund or the payment of a share was carried, whose entry does not show its payee.
fn replay_entries(world: &mut World, lengths: &[(GroupIndex, u64)]) -> Option<Nets> {
    let history = &world.history;
    let (mut nets, mut applied_ids, mut cancellations) = (Nets::new(), BTreeSet::new(), Vec::new());
    // Both are by submission id.
    let (mut expenses, mut copies) = (BTreeMap::new(), BTreeMap::new());
    for &(group, length) in lengths {
        let is_applied = |entry: &&EntryView| entry.position < length && entry.result == EntryResult::Applied;
        for entry in history.iter_entries(group).filter(is_applied) {
            let (author, id) = (entry.account.as_ref().and_then(|account| account.key), entry.reference.as_str());
            match entry.kind {
                EntryKind::Transfer => add_debt(&mut nets, author, entry.counterparty.as_ref()?.key, entry.amount?),
                EntryKind::Request => _ = expenses.insert(id, list_debts(history, author, id)?),
                EntryKind::Carried if entry.amount.is_none() => cancellations.push((id, author)),
                EntryKind::Carried => _ = copies.insert(id, list_debts(history, author, id)?),
                _ => {}
            }
            if matches!(entry.kind, EntryKind::Transfer | EntryKind::Request) {
                applied_ids.insert(id);
            }
            let expense = entry.request_position.and_then(|position| history.entries.get(&(group, position)));
            if let Some(shares) = expense.and_then(|expense| expenses.get_mut(expense.reference.as_str()))
                && matches!(entry.kind, EntryKind::Transfer | EntryKind::CancelRequest)
            {
                close_shares(shares, author);
            }
        }
    }
    expenses.extend(copies.into_iter().filter(|(id, _)| !applied_ids.contains(id)));
    for &(expense_id, sender) in &cancellations {
        let submission = history.submissions.iter().find(|each| compute_expense_id(world, each) == expense_id)?;
        expenses.get_mut(submission.id.as_str()).into_iter().for_each(|shares| close_shares(shares, sender));
    }
    expenses
        .into_values()
        .flatten()
        .for_each(|(debtor, creditor, amount)| add_debt(&mut nets, debtor, creditor, amount));
    if !cancellations.is_empty() {
        world.count("checked.debts.carried_cancellation");
    }
    Some(nets)
}
