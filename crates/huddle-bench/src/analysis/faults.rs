//! Whom the scheduled faults affect, and how long the backlog of each takes to clear.

use std::collections::{BTreeMap, BTreeSet};

use super::members::Members;
use crate::backend::{NodeId, TransferId};
use crate::history::{Content, Payment, Record};
use crate::scenario::FaultKind;

/// How long after the end of a fault its members still count as affected.
const AFFECTED_INTERVAL_US: u64 = 30_000_000;

/// The members that a `[[fault]]` affects, or did recently.
#[derive(Default)]
pub(super) struct AffectedMembers {
    /// (member, fault index) of the faults in force.
    active: BTreeSet<(NodeId, u32)>,
    last_ends_us: BTreeMap<NodeId, u64>,
}

impl AffectedMembers {
    pub fn handle_record(&mut self, record: &Record) {
        match record.content {
            Content::FaultStart { fault_index, .. } => {
                self.active.insert((record.node, fault_index));
            }
            Content::FaultEnd { fault_index, .. } => {
                self.active.remove(&(record.node, fault_index));
                self.last_ends_us.insert(record.node, record.time_us);
            }
            _ => {}
        }
    }

    pub fn is_affected(&self, node: NodeId, now_us: u64) -> bool {
        self.active.range((node, 0)..=(node, u32::MAX)).next().is_some()
            || self.last_ends_us.get(&node).is_some_and(|end_us| now_us < end_us + AFFECTED_INTERVAL_US)
    }
}

/// The reports of finality that are still due: for a transfer and one of its two ends, the transfer's payer.
#[derive(Clone, Default)]
struct DueReports(BTreeMap<(TransferId, NodeId), NodeId>);

impl DueReports {
    fn remove_report(&mut self, record: &Record) {
        match record.content {
            Content::Final { id, .. } => {
                self.0.remove(&(id, record.node));
            }
            Content::Refusal { id, is_permanent: true, .. } => self.0.retain(|&(other, _), _| other != id),
            _ => {}
        }
    }

    /// Removes what needs `absent_node`: its own reports, and the payees' reports of its transfers.
    fn remove_node(&mut self, absent_node: NodeId) {
        self.0.retain(|&(_, reporter), &mut payer| reporter != absent_node && payer != absent_node);
    }
}

/// Measures `backlog_clear_ms`.
#[derive(Default)]
pub(super) struct Backlogs {
    /// The sample of each fault, by index.
    pub clear_times_us: BTreeMap<u32, u64>,
    due_reports: DueReports,
    /// By fault index: when the fault ended, and what remains of the reports that were due then.
    open_samples: BTreeMap<u32, (u64, DueReports)>,
}

impl Backlogs {
    pub fn handle_record(&mut self, record: &Record, members: &Members) {
        match record.content {
            Content::Submit { id, payment: Payment { payer, payee, .. }, .. } => {
                self.due_reports.0.extend([((id, payer), payer), ((id, payee), payer)]);
            }
            // The end of the fault at a later member replaces the sample.
            Content::FaultEnd { fault_index, kind } if !matches!(kind, FaultKind::Degrade | FaultKind::ClockSkew) => {
                let mut due_reports = self.due_reports.clone();
                let absent_members = members.by_node.iter().filter(|(_, member)| !member.is_present);
                absent_members.for_each(|(&node, _)| due_reports.remove_node(node));
                self.open_samples.insert(fault_index, (members.now_us, due_reports));
            }
            Content::Depart { cause, is_permanent } => {
                self.open_samples.values_mut().for_each(|(_, due_reports)| due_reports.remove_node(record.node));
                if is_permanent || cause.is_disk_loss() {
                    self.due_reports.remove_node(record.node);
                }
            }
            _ => {
                self.open_samples.values_mut().for_each(|(_, due_reports)| due_reports.remove_report(record));
                self.due_reports.remove_report(record);
            }
        }
        let is_end = matches!(record.content, Content::End);
        let completed = self.open_samples.extract_if(.., |_, (_, due_reports)| is_end || due_reports.0.is_empty());
        self.clear_times_us.extend(completed.map(|(index, (start_us, _))| (index, members.now_us - start_us)));
    }
}
