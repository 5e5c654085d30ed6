//! Reduces the collected copies of one group's statement to one.

use huddle_ledger::{HistoryConflict, VerifiedStatement};
use huddle_types::{GroupId, Name, codec};
use serde::{Serialize, Serializer};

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
    /// The group's voters made two histories final.
    #[error("its voters made two different histories final")]
    Conflict(#[serde(serialize_with = "omit_proof")] Box<HistoryConflict>),
    /// A stall's voters made two histories final. Each customer is settled by the history that it saw.
    #[error("the stall showed different histories; the payments and refunds of each are settled, at the vendor's risk")]
    ReconciledConflict(#[serde(serialize_with = "omit_proof")] Box<HistoryConflict>),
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

/// The proof holds two whole statements, and is written to a file of its own.
fn omit_proof<S: Serializer>(_: &HistoryConflict, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_unit()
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

/// Returns what to pay from the nonempty `copies`: the latest, completed from the others. Adds to `reasons` whatever
/// the operator must know about the group.
fn merge_copies(
    mut copies: Vec<VerifiedStatement>,
    terms: &Terms,
    reasons: &mut Vec<WithholdingReason>,
) -> Result<VerifiedStatement, WithholdingReason> {
    copies.sort_by_cached_key(|copy| {
        let tie_breaker =
            codec::encode(&(copy.log(), copy.certificate(), copy.uncertified_records(), copy.get_exporter()));
        (copy.log().length(), copy.get_time_ms(), copy.uncertified_records().len(), tie_breaker)
    });
    let latest = copies.pop().expect("every group has a statement");
    let mut merged = (copies.iter().try_fold(latest, VerifiedStatement::merge_archive))
        .map_err(|error| WithholdingReason::FailedAudit(error.to_string()))?;
    if let Some(conflict) = HistoryConflict::find(&merged, &copies).map(Box::new) {
        // Debts between members have no signed total that could be shared out.
        if terms.issuer != Some(merged.genesis().issuer) || merged.genesis().credit_limit > 0 {
            return Err(WithholdingReason::Conflict(conflict));
        }
        reasons.push(WithholdingReason::ReconciledConflict(conflict));
        merged = merged.reconcile_histories(&copies);
    }
    check_registration(&merged, terms)?;
    if let missing_count @ 1.. = merged.get_missing_account_count() {
        reasons.push(WithholdingReason::MissingAccounts(missing_count));
    }
    Ok(merged)
}

/// Returns the statement by which to pay the group of the nonempty `copies`, and why it may not be paid in full.
pub(crate) fn select_statement(
    copies: Vec<VerifiedStatement>,
    terms: &Terms,
) -> (Option<VerifiedStatement>, Vec<WithheldGroup>) {
    let (group, name, mut reasons) = (*copies[0].group(), copies[0].genesis().name.clone(), Vec::new());
    let statement = merge_copies(copies, terms, &mut reasons).map_err(|reason| reasons.push(reason)).ok();
    (statement, reasons.into_iter().map(|reason| WithheldGroup { group, name: name.clone(), reason }).collect())
}
