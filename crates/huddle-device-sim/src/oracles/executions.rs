//! An id executes at most once, over all stalls of a vendor, and exactly where an answer says so.
//! A withdrawn id does not execute unless its user sends it from another device.

use huddle_engine::{AccountLabel, EntryResult, EntryView, SubmissionState};

use crate::history::{History, Submission};
use crate::world::World;

pub fn check_executions(world: &mut World) {
    let messages =
        Vec::from_iter(world.history.submissions.iter().filter_map(|each| find_violation(&world.history, each)));
    if world.history.submissions.iter().any(|each| each.is_withdrawn && !each.has_other_sender) {
        world.count("checked.withdrawal");
    }
    messages.into_iter().for_each(|message| world.report_violation("executions", message));
}

fn find_violation(history: &History, submission: &Submission) -> Option<String> {
    let id = &submission.id;
    let executions = Vec::from_iter(history.iter_executions(submission).map(|(group, entry)| (group, entry.position)));
    if executions.len() > 1 {
        return Some(format!("{id} was applied at each (group, position) of {executions:?}"));
    }
    if submission.is_withdrawn
        && !submission.has_other_sender
        && executions.iter().any(|(group, _)| *group == submission.group)
    {
        return Some(format!("{id} read withdrawn, and was applied at (group, position) {executions:?}"));
    }
    for &group in submission.answers.keys() {
        let is_sale_result = |entry: &&EntryView| {
            entry.account.as_ref().is_some_and(|account| account.id == AccountLabel::NO_ACCOUNT)
                && entry.reference == id.as_str()
                && entry.reason.as_deref() != Some("repeated_id")
        };
        let positions = Vec::from_iter(history.iter_entries(group).filter(is_sale_result).map(|entry| entry.position));
        if positions.len() > 1 {
            return Some(format!("{id} has results other than repeated_id at {positions:?} of group {group}"));
        }
    }
    for (&group, answer) in &submission.answers {
        let Some(answer) = answer else { continue };
        let executed_position = executions.iter().find(|(each, _)| *each == group).map(|(_, position)| *position);
        let entry = answer.position.and_then(|position| history.entries.get(&(group, position)));
        let is_consistent = match answer.state {
            SubmissionState::Applied => {
                entry.is_none() && executed_position.is_none() || executed_position == answer.position
            }
            _ => executed_position.is_none() && entry.is_none_or(|entry| entry.result == EntryResult::Rejected),
        };
        if !is_consistent {
            return Some(format!(
                "{id} read {answer:?} in group {group}, whose log applies it at {executed_position:?}"
            ));
        }
    }
    None
}
