//! Identifies the submission behind a final transfer.
//!
//! Only the payer's node knows the submission id, and only while it has its disk. Putting the id into the transfer's
//! reference would change the load.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::Instant;

use crate::backend::{NodeId, TransferId};
use crate::history::{Content, FinalTransfer, Payment};

/// A node's report of a final transfer.
#[derive(Clone, Copy)]
pub(super) struct FinalReport {
    pub time: Instant,
    pub node: NodeId,
    pub transfer: FinalTransfer,
    pub id: Option<TransferId>,
}

impl FinalReport {
    pub fn to_content(self) -> Content {
        let transfer = self.transfer;
        self.id.map_or(Content::Unsolicited(transfer), |id| Content::Final { id, transfer })
    }
}

#[derive(Default)]
pub(super) struct Matcher {
    /// Submissions with no known position.
    unmatched: BTreeSet<(Payment, TransferId)>,
    ids_by_position: BTreeMap<u64, TransferId>,
    /// Reports, by position, that fit several unmatched submissions.
    ambiguous: BTreeMap<u64, Vec<FinalReport>>,
}

impl Matcher {
    pub fn insert_submission(&mut self, id: TransferId, payment: Payment) {
        self.unmatched.insert((payment, id));
    }

    /// Forgets a submission that the payer refused for good, so that no entry matches it.
    pub fn remove_submission(&mut self, id: TransferId, payment: Payment) {
        self.unmatched.remove(&(payment, id));
    }

    /// Lists the submissions of `payer` that have no known position.
    pub fn list_unmatched(&self, payer: NodeId) -> Vec<(Payment, TransferId)> {
        self.unmatched.iter().copied().filter(|(payment, _)| payment.payer == payer).collect()
    }

    /// Returns the reports whose id is now settled, oldest first. An id of `None` means that no submission fits.
    pub fn match_report(&mut self, report: FinalReport) -> Vec<FinalReport> {
        let FinalTransfer { position, payment, .. } = report.transfer;
        let known_id = report.id.or_else(|| self.ids_by_position.get(&position).copied());
        self.ambiguous.entry(position).or_default().push(report);
        if known_id.is_none() && self.list_candidates(payment).nth(1).is_some() {
            return Vec::new();
        }
        self.resolve_position(report.transfer, known_id)
    }

    /// Settles the remaining reports, once no payer can name an id any more. Equal payments are interchangeable then, and
    /// get their positions in the order of their submission, those that are `is_unacknowledged` last.
    pub fn match_remaining(&mut self, is_unacknowledged: impl Fn(NodeId, TransferId) -> bool) -> Vec<FinalReport> {
        let transfers = Vec::from_iter(self.ambiguous.values().map(|reports| reports[0].transfer));
        let resolve_transfer = |transfer: FinalTransfer| {
            let payer = transfer.payment.payer;
            let id = self.list_candidates(transfer.payment).min_by_key(|&id| is_unacknowledged(payer, id));
            self.resolve_position(transfer, id)
        };
        transfers.into_iter().flat_map(resolve_transfer).collect()
    }

    fn list_candidates(&self, payment: Payment) -> impl Iterator<Item = TransferId> {
        self.unmatched.range((payment, TransferId(0))..=(payment, TransferId(u32::MAX))).map(|&(_, id)| id)
    }

    fn resolve_position(&mut self, transfer: FinalTransfer, known_id: Option<TransferId>) -> Vec<FinalReport> {
        let id = known_id.or_else(|| self.list_candidates(transfer.payment).next());
        if let Some(id) = id {
            self.unmatched.remove(&(transfer.payment, id));
            self.ids_by_position.insert(transfer.position, id);
        }
        let reports = self.ambiguous.remove(&transfer.position).unwrap_or_default();
        reports.into_iter().map(|report| FinalReport { id, ..report }).collect()
    }
}

#[cfg(test)]
mod tests {
    use huddle_engine::EntryResult;

    use super::*;

    const PAYMENT: Payment = Payment { payer: NodeId(0), payee: NodeId(1), amount: 5 };

    fn create_matcher(submission_count: u32) -> Matcher {
        let mut matcher = Matcher::default();
        (0..submission_count).for_each(|id| matcher.insert_submission(TransferId(id), PAYMENT));
        matcher
    }

    fn create_report(position: u64, id: Option<u32>) -> FinalReport {
        let transfer = FinalTransfer { position, result: EntryResult::Applied, payment: PAYMENT };
        let node = if id.is_some() { PAYMENT.payer } else { PAYMENT.payee };
        FinalReport { time: Instant(0), node, transfer, id: id.map(TransferId) }
    }

    fn list_ids(reports: Vec<FinalReport>) -> Vec<Option<u32>> {
        reports.iter().map(|report| report.id.map(|id| id.0)).collect()
    }

    #[test]
    fn ambiguous_report_gets_the_id_that_the_payer_names() {
        let mut matcher = create_matcher(2);
        assert_eq!(list_ids(matcher.match_report(create_report(7, None))), []);
        assert_eq!(list_ids(matcher.match_report(create_report(7, Some(1)))), [Some(1), Some(1)]);
        assert_eq!(list_ids(matcher.match_report(create_report(8, None))), [Some(0)]);
    }

    #[test]
    fn remaining_reports_match_acknowledged_submissions_first_and_each_only_once() {
        let mut matcher = create_matcher(3);
        matcher.remove_submission(TransferId(1), PAYMENT);
        (7..10).for_each(|position| assert!(matcher.match_report(create_report(position, None)).is_empty()));
        assert_eq!(list_ids(matcher.match_remaining(|_, id| id == TransferId(0))), [Some(2), Some(0), None]);
    }
}
