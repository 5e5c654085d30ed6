//! Reduces the collected copies of one group's statement to one.

use huddle_ledger::VerifiedStatement;
use huddle_types::{CertificateConflict, GroupId, Name, codec};
use serde::Serialize;

use crate::Terms;

/// A group that cannot be settled in full from the collected statements.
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
    /// No copy holds the records of this many archived accounts. The funds of the others are paid.
    #[error(
        "{0} archived accounts are missing, so only the funds of the others are paid; add a statement from a device that holds the whole log"
    )]
    MissingAccounts(usize),
    /// The copies together show that the certified state breaks a rule about money.
    #[error("{0}")]
    FailedAudit(String),
    /// The group is registered, and no valid statement of it was collected.
    #[error("no valid statement was collected")]
    NoStatement,
    /// The group drew the operator's tickets, and is not among [`Terms::registered_groups`].
    #[error("it drew {0} from tickets, but is not a registered stall; add it to --stalls only if you know its vendor")]
    Unregistered(String),
}

fn find_conflict(copies: &[VerifiedStatement]) -> Option<CertificateConflict> {
    let certificates: Vec<_> = copies.iter().filter_map(VerifiedStatement::certificate).collect();
    certificates.iter().enumerate().find_map(|(index, &first)| {
        let second =
            *certificates[index + 1..].iter().find(|other| first.checkpoint.conflicts_with(&other.checkpoint))?;
        Some(CertificateConflict { group: *copies[0].group(), certificates: [first.clone(), second.clone()] })
    })
}

fn check_registration(statement: &VerifiedStatement, terms: &Terms) -> Result<(), WithholdingReason> {
    let (genesis, registered) = (statement.genesis(), &terms.registered_groups);
    let drawn: i128 = statement.list_accounts().iter().map(|account| account.get_drawn_total()).sum();
    let is_checked = terms.issuer == Some(genesis.issuer) && !registered.is_empty() && drawn > 0;
    if is_checked && !registered.contains(statement.group()) {
        return Err(WithholdingReason::Unregistered(genesis.currency.format_money(drawn)));
    }
    Ok(())
}

/// Returns what to pay from the nonempty `copies`: the latest, completed with archived accounts from the others. Also
/// returns why the group is not paid in full.
pub(crate) fn select_statement(
    mut copies: Vec<VerifiedStatement>,
    terms: &Terms,
) -> (Option<VerifiedStatement>, Option<WithheldGroup>) {
    copies.sort_by_cached_key(|copy| {
        let tie_breaker = codec::encode(&(copy.log(), copy.certificate(), copy.uncertified_records()));
        (copy.log().length(), copy.get_time_ms(), copy.uncertified_records().len(), tie_breaker)
    });
    let conflict = find_conflict(&copies);
    let latest = copies.pop().expect("every group has a statement");
    let (group, name) = (*latest.group(), latest.genesis().name.clone());
    let merged = match conflict {
        Some(conflict) => Err(WithholdingReason::Conflict(Box::new(conflict))),
        None => (copies.iter().try_fold(latest, VerifiedStatement::merge_archive))
            .map_err(|error| WithholdingReason::FailedAudit(error.to_string())),
    };
    let (statement, reason) = match merged.and_then(|merged| check_registration(&merged, terms).map(|()| merged)) {
        Ok(merged) => {
            let missing_count = merged.get_missing_account_count();
            (Some(merged), (missing_count > 0).then_some(WithholdingReason::MissingAccounts(missing_count)))
        }
        Err(reason) => (None, Some(reason)),
    };
    (statement, reason.map(|reason| WithheldGroup { group, name, reason }))
}
