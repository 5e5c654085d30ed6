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

    /// Settles the remaining reports: equal payments get their positions in the order of their submission.
    pub fn match_remaining(&mut self) -> Vec<FinalReport> {
        let transfers = Vec::from_iter(self.ambiguous.values().map(|reports| reports[0].transfer));
        transfers.into_iter().flat_map(|transfer| self.resolve_position(transfer, None)).collect()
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
