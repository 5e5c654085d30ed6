//! Reduces the collected copies of one group's statement to one.

use std::collections::BTreeSet;

use huddle_ledger::{HistoryConflict, SaleBook, SaleConflict, UnpaidSales, VerifiedStatement};
use huddle_types::{AccountId, Certificate, Fingerprint, GroupId, Name, SaleId, Ticket, TimestampMs, TopUp, codec};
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
    #[error(
        "the stall showed different histories; the sales of each are settled, and a customer's claim that another history contradicts needs that customer's own file"
    )]
    ReconciledConflict(#[serde(serialize_with = "omit_proof")] Box<HistoryConflict>),
    /// The founder closed a second history that no other member follows. The group is settled by that of the other members.
    #[error("its founder alone signed another history, which is left out; the history of the other members is settled")]
    FounderConflict(#[serde(serialize_with = "omit_proof")] Box<HistoryConflict>),
    /// No copy holds the last state of this many archived accounts. Their balances are not paid.
    #[error(
        "{0} archived accounts are missing, so their balances, their payments that no file shows and all debts between members are not settled; add a statement from a device that holds the whole log"
    )]
    MissingAccounts(usize),
    /// No file holds the signed request of this many sales. They are not paid.
    #[error(
        "the signed requests of {0} sales are missing, so they are not settled; add a statement from a device that holds the whole log"
    )]
    MissingSales(usize),
    /// A receipt contradicts another, or a statement.
    #[error(
        "its voters signed contradicting results of a purchase; it is settled by the receipt that its customer handed in, or else by the statement"
    )]
    SaleConflict(#[serde(serialize_with = "omit_proof")] Box<SaleConflict>),
    /// The copies together show that the certified state of one breaks a rule about money. The others are settled.
    #[error("a statement is left out, because {0}")]
    FailedAudit(String),
    /// Members paid each other in a group with this amount of refused draws. Each possible bearer is paid without it.
    #[error(
        "{0} of its draws were drawn twice or given back, and the files do not show who received them; that much is withheld from each account that may have, so decide who bears it, and pass each account's share to `payout --final` as --reserve-limit"
    )]
    UnattributedDraws(String),
    /// An input names the group, and no valid statement of it was collected.
    #[error("no valid statement was collected; add one, or pass --lost-stall with its id if no device has it any more")]
    NoStatement,
    /// The group drew the operator's tickets, and is not among [`Terms::registered_groups`].
    #[error("it drew {0} from tickets, but is not a registered stall; add it to --stalls only if you know its vendor")]
    Unregistered(String),
}

impl WithholdingReason {
    /// Returns the proof that the group has two histories, if that is the reason.
    pub fn get_conflict(&self) -> Option<&HistoryConflict> {
        match self {
            Self::Conflict(proof) | Self::ReconciledConflict(proof) | Self::FounderConflict(proof) => Some(proof),
            _ => None,
        }
    }
}

/// The proof holds two whole statements, and is written to a file of its own.
fn omit_proof<P, S: Serializer>(_: &P, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_unit()
}

/// What the copies of one group's statement show together.
pub(crate) struct Selection {
    /// The latest copy, completed from the others.
    pub statement: VerifiedStatement,
    /// What the operator must know about the group.
    pub reasons: Vec<WithholdingReason>,
    /// The fingerprints of the tickets whose last draws may be in no copy.
    pub missing_credentials: BTreeSet<Fingerprint>,
    /// The earliest time at which a history ends whose last copy is not final.
    pub stale_since_ms: Option<TimestampMs>,
    /// The sale requests that `statement` does not pay.
    pub unpaid_sales: UnpaidSales,
    /// See [`SaleBook::list_applied_ids`].
    pub applied_sales: Vec<SaleId>,
    /// It has no transfers if the group has several histories.
    pub history: crate::StallHistory,
}

/// Removes the last of the nonempty `copies` that passes the audit with the others' archived accounts, and any after it.
fn pop_latest(copies: &mut Vec<VerifiedStatement>, reasons: &mut Vec<WithholdingReason>) -> VerifiedStatement {
    loop {
        match copies.pop().expect("a verified statement passes the audit by itself").merge_archive(copies) {
            Ok(latest) => return latest,
            Err(error) => reasons.push(WithholdingReason::FailedAudit(error.to_string())),
        }
    }
}

/// Returns whether the founder alone closed the history of `copy`, and each other member of it signed one of `copies` that
/// contradicts it. Only the founder, whose key has then signed two histories, can have a claim in it.
fn is_disowned(copy: &VerifiedStatement, copies: &[VerifiedStatement]) -> bool {
    if !copy.is_closed_without_other_voters() || copy.sales().head().length > 0 || copy.get_missing_account_count() > 0
    {
        return false;
    }
    let mut signers = BTreeSet::new();
    for other in copies.iter().filter(|other| HistoryConflict::find(copy, std::slice::from_ref(other)).is_some()) {
        signers.extend(other.certificate().into_iter().flat_map(Certificate::get_signers).chain(other.get_exporter()));
    }
    copy.list_accounts().iter().all(|account| account.id == AccountId(0) || signers.contains(&account.key))
}

/// See [`crate::coverage::Coverage::is_final`].
type FinalityTest<'a> = &'a dyn Fn(&VerifiedStatement) -> bool;

fn find_stale_time(heads: &[VerifiedStatement], is_final: FinalityTest) -> Option<TimestampMs> {
    heads.iter().filter(|head| !is_final(head)).map(VerifiedStatement::get_time_ms).min()
}

impl Selection {
    /// Merges the nonempty `copies`.
    pub fn new(mut copies: Vec<VerifiedStatement>, terms: &Terms, is_final: FinalityTest) -> Self {
        copies.sort_by_cached_key(|copy| {
            let ids = Vec::from_iter(copy.list_accounts().iter().map(|account| account.id));
            let tie_breaker =
                codec::encode(&(copy.log(), copy.certificate(), copy.uncertified_records(), copy.get_exporter(), ids));
            (copy.log().length(), copy.get_time_ms(), copy.uncertified_records().len(), tie_breaker)
        });
        let mut sales = SaleBook::new(&copies);
        let mut selection = Self::merge_accounts(copies, terms, is_final);
        let top_ups = terms.issued_top_ups.iter().map(TopUp::to_source);
        sales.add_missing_grants(
            &selection.statement,
            terms.issued_tickets.iter().map(Ticket::to_source).chain(top_ups),
        );
        selection.unpaid_sales = sales.add_accounts(&mut selection.statement);
        selection.applied_sales = sales.list_applied_ids();
        let missing_count = selection.unpaid_sales.missing_count;
        selection.reasons.extend((missing_count > 0).then_some(WithholdingReason::MissingSales(missing_count)));
        selection.reasons.extend(sales.take_conflict().map(Box::new).map(WithholdingReason::SaleConflict));
        selection
    }

    /// Merges the accounts of the sorted `copies`.
    fn merge_accounts(mut copies: Vec<VerifiedStatement>, terms: &Terms, is_final: FinalityTest) -> Self {
        let (mut reasons, unpaid_sales, applied_sales) = (Vec::new(), UnpaidSales::default(), Vec::new());
        let latest = pop_latest(&mut copies, &mut reasons);
        let Some(conflict) = HistoryConflict::find(&latest, &copies).map(Box::new) else {
            let missing_credentials = report_missing_accounts(std::slice::from_ref(&latest), &mut reasons);
            let stale_since_ms = find_stale_time(std::slice::from_ref(&latest), is_final);
            let same_logs = std::iter::once(&latest).chain(&copies).filter(|copy| copy.log() == latest.log());
            let transfers = same_logs.flat_map(VerifiedStatement::iter_listed_transfers).collect();
            let statement = latest.add_earlier_accounts(&copies);
            return Self {
                history: crate::StallHistory::new(&statement, transfers),
                statement,
                reasons,
                missing_credentials,
                stale_since_ms,
                unpaid_sales,
                applied_sales,
            };
        };
        copies.push(latest.clone());
        // Debts between members have no signed total that could be shared out.
        let is_stall = terms.issuer == Some(latest.genesis().issuer) && latest.genesis().credit_limit == 0;
        if !is_stall && let Some(mut selection) = Self::merge_without_founder(&copies, terms, is_final) {
            selection.reasons.extend(reasons.into_iter().chain([WithholdingReason::FounderConflict(conflict)]));
            return selection;
        }
        let complete_head =
            |head: &VerifiedStatement| head.clone().merge_archive(&copies).unwrap_or_else(|_| head.clone());
        let heads = Vec::from_iter(VerifiedStatement::list_history_heads(&copies).into_iter().map(complete_head));
        let (statement, reason) = if is_stall {
            (latest.reconcile_histories(&copies, &heads), WithholdingReason::ReconciledConflict(conflict))
        } else {
            (latest, WithholdingReason::Conflict(conflict))
        };
        reasons.push(reason);
        let missing_credentials = report_missing_accounts(&heads, &mut reasons);
        Self {
            history: crate::StallHistory::new(&statement, Default::default()),
            statement,
            reasons,
            missing_credentials,
            stale_since_ms: find_stale_time(&heads, is_final),
            unpaid_sales,
            applied_sales,
        }
    }

    /// Merges the conflicting `copies` without those for which [`is_disowned`] holds, if one history remains.
    fn merge_without_founder(copies: &[VerifiedStatement], terms: &Terms, is_final: FinalityTest) -> Option<Self> {
        let others = Vec::from_iter(copies.iter().filter(|copy| !is_disowned(copy, copies)).cloned());
        (1..copies.len())
            .contains(&others.len())
            .then(|| Self::merge_accounts(others, terms, is_final))
            .filter(Self::is_payable)
    }

    /// Withholds the group if it drew from tickets.
    pub fn withhold_unregistered(&mut self) {
        let drawn: i128 = self.statement.list_accounts().iter().map(|account| account.get_drawn_total()).sum();
        if drawn > 0 {
            self.reasons.push(WithholdingReason::Unregistered(self.statement.genesis().currency.format_money(drawn)));
        }
    }

    /// Returns whether the group shows any draw or deposit.
    pub fn is_funded(&self) -> bool {
        self.statement
            .list_accounts()
            .iter()
            .any(|account| account.get_drawn_total() + account.get_deposited_total() > 0)
    }

    /// Returns whether the group is paid by `statement`.
    pub fn is_payable(&self) -> bool {
        !self
            .reasons
            .iter()
            .any(|each| matches!(each, WithholdingReason::Conflict(_) | WithholdingReason::Unregistered(_)))
    }
}

/// Adds to `reasons` how many accounts the last statements of a group's histories lack, and returns their credentials.
fn report_missing_accounts(heads: &[VerifiedStatement], reasons: &mut Vec<WithholdingReason>) -> BTreeSet<Fingerprint> {
    if let Some(missing_count @ 1..) = heads.iter().map(VerifiedStatement::get_missing_account_count).max() {
        reasons.push(WithholdingReason::MissingAccounts(missing_count));
    }
    heads.iter().flat_map(VerifiedStatement::list_missing_credentials).collect()
}
