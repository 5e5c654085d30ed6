//! Reduces the collected copies of one group's statement to one.

use huddle_ledger::VerifiedStatement;
use huddle_types::{CertificateConflict, GroupId, Name, codec};
use serde::Serialize;

/// A group that cannot be settled from the collected statements.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct WithheldGroup {
    /// The group's id.
    pub group: GroupId,
    /// The group's name.
    pub name: Name,
    /// The cause.
    pub reason: WithholdingReason,
}

/// Why a group is withheld.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum WithholdingReason {
    /// The group certified two histories.
    #[error("two statements have conflicting certificates")]
    Conflict(Box<CertificateConflict>),
    /// No copy holds the records of this many archived accounts.
    #[error("{0} archived accounts are missing; add a statement from a device that holds the whole log")]
    MissingAccounts(usize),
    /// The copies together show that the certified state breaks a rule about money.
    #[error("{0}")]
    FailedAudit(String),
    /// The group is registered, and no valid statement of it was collected.
    #[error("no valid statement was collected")]
    NoStatement,
}

fn find_conflict(copies: &[VerifiedStatement]) -> Option<CertificateConflict> {
    copies.iter().enumerate().find_map(|(index, first)| {
        let checkpoint = &first.certificate().checkpoint;
        let second =
            copies[index + 1..].iter().find(|other| checkpoint.conflicts_with(&other.certificate().checkpoint))?;
        let certificates = [first, second].map(|copy| copy.certificate().clone());
        Some(CertificateConflict { group: *first.group(), certificates })
    })
}

/// Returns the latest of the nonempty `copies`, completed with archived accounts from the others.
pub(crate) fn select_statement(mut copies: Vec<VerifiedStatement>) -> Result<VerifiedStatement, WithheldGroup> {
    copies.sort_by_cached_key(|copy| {
        let tie_breaker = codec::encode(&(copy.certificate(), copy.uncertified_records()));
        (copy.certificate().checkpoint.height, copy.uncertified_records().len(), tie_breaker)
    });
    let conflict = find_conflict(&copies);
    let latest = copies.pop().expect("every group has a statement");
    let (group, name) = (*latest.group(), latest.genesis().name.clone());
    let reason = match (conflict, copies.iter().try_fold(latest, VerifiedStatement::merge_archive)) {
        (Some(conflict), _) => WithholdingReason::Conflict(Box::new(conflict)),
        (None, Err(error)) => WithholdingReason::FailedAudit(error.to_string()),
        (None, Ok(merged)) if merged.get_missing_account_count() == 0 => return Ok(merged),
        (None, Ok(merged)) => WithholdingReason::MissingAccounts(merged.get_missing_account_count()),
    };
    Err(WithheldGroup { group, name, reason })
}
