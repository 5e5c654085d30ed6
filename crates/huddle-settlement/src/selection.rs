//! Reduces the collected copies of one group's statement to one.

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::{HistoryConflict, VerifiedStatement, get_refunded_total};
use huddle_types::{AccountId, Certificate, Fingerprint, GroupId, Name, codec};
use serde::{Serialize, Serializer};

use crate::Terms;
use crate::withholding::{ProvenPayment, ProvenPayments};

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
    /// The copies together show that the certified state of one breaks a rule about money. The others are settled.
    #[error("a statement is left out, because {0}")]
    FailedAudit(String),
    /// This amount is withheld from members who may have received it from a ticket that was drawn twice.
    #[error("{0} that its members received may be value that was drawn twice; add their receipts of those payments")]
    UnprovenPayments(String),
    /// The group is registered, and no valid statement of it was collected.
    #[error("no valid statement was collected")]
    NoStatement,
    /// The stall's statement is expected, and only receipts and customers' files from before its end were collected.
    #[error(
        "only receipts and customers' files were collected; the sales that they show are settled, and any later ones need a statement from its staff"
    )]
    OnlyCustomerFiles,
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
fn omit_proof<S: Serializer>(_: &HistoryConflict, serializer: S) -> Result<S::Ok, S::Error> {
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
    /// Empty if the copies conflict.
    pub proven_payments: ProvenPayments,
}

/// Lists the transfers whose records `latest` and its earlier `copies` show, with the refunds that `latest` lists.
fn list_proven_payments(latest: &VerifiedStatement, copies: &[VerifiedStatement]) -> ProvenPayments {
    let records = BTreeMap::from_iter(copies.iter().chain([latest]).flat_map(VerifiedStatement::iter_proven_records));
    let accounts = BTreeMap::from_iter(latest.list_accounts().into_iter().map(|account| (account.id, account)));
    let payments = records.into_iter().filter_map(|(position, record)| {
        let (payer, transfer) = record.as_member_payment()?;
        let draws = record.as_entry()?.operation.get_draws();
        Some(ProvenPayment {
            payer,
            payee: transfer.payee,
            amount: transfer.amount,
            refunded: accounts.get(&payer).map_or(Some(0), |account| get_refunded_total(account, position).ok()),
            draws: draws.iter().map(|draw| (draw.ticket.key, draw.range.get_amount())).collect(),
        })
    });
    payments.collect()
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
    if !copy.is_closed_without_other_voters() || copy.get_missing_account_count() > 0 {
        return false;
    }
    let mut signers = BTreeSet::new();
    for other in copies.iter().filter(|other| HistoryConflict::find(copy, std::slice::from_ref(other)).is_some()) {
        signers.extend(other.certificate().into_iter().flat_map(Certificate::get_signers).chain(other.get_exporter()));
    }
    copy.list_accounts().iter().all(|account| account.id == AccountId(0) || signers.contains(&account.key))
}

impl Selection {
    /// Merges the nonempty `copies`.
    pub fn new(mut copies: Vec<VerifiedStatement>, terms: &Terms) -> Self {
        copies.sort_by_cached_key(|copy| {
            let ids = Vec::from_iter(copy.list_accounts().iter().map(|account| account.id));
            let tie_breaker =
                codec::encode(&(copy.log(), copy.certificate(), copy.uncertified_records(), copy.get_exporter(), ids));
            (copy.log().length(), copy.get_time_ms(), copy.uncertified_records().len(), tie_breaker)
        });
        let mut reasons = Vec::new();
        let latest = pop_latest(&mut copies, &mut reasons);
        let Some(conflict) = HistoryConflict::find(&latest, &copies).map(Box::new) else {
            let missing_credentials = report_missing_accounts(std::slice::from_ref(&latest), &mut reasons);
            let proven_payments = list_proven_payments(&latest, &copies);
            let statement = latest.add_earlier_accounts(&copies);
            return Self { statement, reasons, missing_credentials, proven_payments };
        };
        copies.push(latest.clone());
        // Debts between members have no signed total that could be shared out.
        let is_stall = terms.issuer == Some(latest.genesis().issuer) && latest.genesis().credit_limit == 0;
        if !is_stall && let Some(mut selection) = Self::merge_without_founder(&copies, terms) {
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
        Self { statement, reasons, missing_credentials, proven_payments: ProvenPayments::new() }
    }

    /// Merges the conflicting `copies` without those for which [`is_disowned`] holds, if one history remains.
    fn merge_without_founder(copies: &[VerifiedStatement], terms: &Terms) -> Option<Self> {
        let others = Vec::from_iter(copies.iter().filter(|copy| !is_disowned(copy, copies)).cloned());
        (1..copies.len()).contains(&others.len()).then(|| Self::new(others, terms)).filter(Self::is_payable)
    }

    /// Withholds the group if it drew from tickets.
    pub fn withhold_unregistered(&mut self) {
        let drawn: i128 = self.statement.list_accounts().iter().map(|account| account.get_drawn_total()).sum();
        if drawn > 0 {
            self.reasons.push(WithholdingReason::Unregistered(self.statement.genesis().currency.format_money(drawn)));
        }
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
