//! Checks that the inputs of a batch lack nothing that the last batch relied on.
//!
//! Each refusal names one group, and ends when the operator adds its files or declares it lost.

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::VerifiedStatement;
use huddle_types::{GroupId, PublicKey, SaleId};

use crate::selection::Selection;
use crate::{PayeeKind, PayoutBatch, PayoutError, Terms, WithholdingReason};

/// What the files of one group hold, whether or not it is paid.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct GroupEvidence {
    founder: PublicKey,
    /// The longest log in any file.
    log_length: u64,
    /// The sales of which a customer's receipt is among the files.
    receipt_sales: BTreeSet<SaleId>,
    /// See [`huddle_ledger::SaleBook::list_applied_ids`].
    applied_sales: Vec<SaleId>,
    /// Whether the files hold the closed log with every signed request.
    is_complete: bool,
    has_sale_conflict: bool,
    /// Whether the operator accepts its draws.
    is_accepted: bool,
    /// Whether a batch may pay anything for it.
    is_paid: bool,
}

impl GroupEvidence {
    /// `copies` must not be empty.
    pub fn from_copies(copies: &[VerifiedStatement]) -> Self {
        Self {
            founder: copies[0].genesis().founder,
            log_length: copies.iter().map(|copy| copy.log().length()).max().unwrap_or(0),
            receipt_sales: copies.iter().filter_map(VerifiedStatement::get_receipt_sale).collect(),
            applied_sales: Vec::new(),
            is_complete: false,
            has_sale_conflict: false,
            is_accepted: false,
            is_paid: false,
        }
    }

    pub fn add_selection(&mut self, selection: &mut Selection, is_accepted: bool, is_funded: bool) {
        self.applied_sales = std::mem::take(&mut selection.applied_sales);
        self.is_complete = selection.statement.is_closed() && selection.unpaid_sales.missing_count == 0;
        self.has_sale_conflict =
            selection.reasons.iter().any(|each| matches!(each, WithholdingReason::SaleConflict(_)));
        (self.is_accepted, self.is_paid) = (is_accepted, is_accepted || is_funded && selection.is_payable());
    }

    /// Returns whether these files settle `sale` as its receipt did. Only the receipt itself contradicts a stall.
    fn covers_receipt(&self, sale: &SaleId, had_sale_conflict: bool) -> bool {
        self.receipt_sales.contains(sale)
            || !had_sale_conflict && (self.is_complete || self.applied_sales.binary_search(sale).is_ok())
    }
}

/// Sets the fields of `batch` that [`check_evidence`] reads.
pub(crate) fn record_evidence(batch: &mut PayoutBatch, evidence: &BTreeMap<GroupId, GroupEvidence>, terms: &Terms) {
    batch.registered_groups = terms.registered_groups.clone();
    for (&group, each) in evidence.iter().filter(|(_, each)| each.is_paid) {
        batch.log_lengths.insert(group, each.log_length);
        let is_relevant = |sale: &&SaleId| each.has_sale_conflict || each.applied_sales.binary_search(sale).is_ok();
        batch.receipt_sales.extend(each.receipt_sales.iter().filter(is_relevant).map(|&sale| (group, sale)));
        batch.contradicted_groups.extend(each.has_sale_conflict.then_some(group));
    }
}

/// Returns whether [`record_evidence`] has found nothing for `batch` that `last` lacks.
pub(crate) fn is_evidence_recorded(batch: &PayoutBatch, last: &PayoutBatch) -> bool {
    let is_registered = |group| last.registered_groups.contains(group) || last.log_lengths.contains_key(group);
    batch.log_lengths.iter().all(|(group, length)| last.log_lengths.get(group) == Some(length))
        && batch.receipt_sales.is_subset(&last.receipt_sales)
        && batch.contradicted_groups.is_subset(&last.contradicted_groups)
        && batch.registered_groups.iter().all(is_registered)
}

/// Fails if `evidence` and `terms` lack a registration, a part of a log or a receipt that `last` had.
pub(crate) fn check_evidence(
    last: &PayoutBatch,
    evidence: &BTreeMap<GroupId, GroupEvidence>,
    terms: &Terms,
) -> Result<(), PayoutError> {
    // Release 0.5 recorded no registration, and paid all stalls of one founder in one line.
    let old_lines = last.lines.iter().filter(|line| line.payee.kind == PayeeKind::Stall && line.payee.group.is_none());
    let mut old_founders = BTreeSet::from_iter(old_lines.map(|line| line.payee.key));
    for founder in terms.registered_groups.iter().filter_map(|group| Some(&evidence.get(group)?.founder)) {
        old_founders.remove(founder);
    }
    // An earlier declaration does not explain why a stall is no longer registered.
    for group in last.iter_groups().filter(|group| !terms.newly_lost_groups.contains(group)) {
        let current = evidence.get(&group);
        let was_registered =
            last.registered_groups.contains(&group) || current.is_some_and(|each| old_founders.contains(&each.founder));
        if was_registered && !current.map_or(terms.registered_groups.contains(&group), |each| each.is_accepted) {
            return Err(PayoutError::UnregisteredStall(group));
        }
        // Release 0.5 also recorded the groups of strangers.
        if current.is_some_and(|each| !each.is_paid) || terms.lost_groups.contains(&group) {
            continue;
        }
        let expected_length = last.log_lengths.get(&group).copied().unwrap_or(0);
        let length = current.map_or(0, |each| each.log_length);
        if length < expected_length {
            return Err(PayoutError::ShorterLog { group, expected_length, length });
        }
    }
    let is_missing = |(group, sale): &&(GroupId, SaleId)| {
        let had_sale_conflict = last.contradicted_groups.contains(group);
        !terms.lost_groups.contains(group)
            && evidence.get(group).is_none_or(|each| each.is_paid && !each.covers_receipt(sale, had_sale_conflict))
    };
    last.receipt_sales.iter().find(is_missing).map_or(Ok(()), |&(group, _)| Err(PayoutError::MissingReceipt(group)))
}
