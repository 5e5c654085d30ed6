//! The outcome and latency of each honest transfer.

use std::collections::{BTreeMap, BTreeSet};

use huddle_engine::EntryResult;
use serde::{Deserialize, Serialize};

use super::faults::AffectedMembers;
use super::members::Members;
use crate::backend::{NodeId, TransferId};
use crate::history::{Content, FinalTransfer, Payment, Record};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    Pending,
    /// The payer left for good or lost its disk. The transfer may still become final.
    Abandoned,
    Refused,
    Final {
        position: u64,
        result: EntryResult,
    },
}

pub(super) struct Transfer {
    pub payment: Payment,
    pub submit_us: u64,
    pub state: State,
}

/// The time from a transfer's submission until it is final at both ends, and the figures for which it counts.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub submit_us: u64,
    pub end_us: u64,
    pub is_latency: bool,
    pub is_unaffected: bool,
    pub is_arrival: bool,
}

/// A transfer whose [`Sample`] has no end yet.
struct OpenSample {
    payment: Payment,
    sample: Sample,
    first_reporter: Option<NodeId>,
}

impl OpenSample {
    fn involves_node(&self, node: NodeId) -> bool {
        self.payment.payer == node || self.payment.payee == node
    }
}

#[derive(Default)]
pub(super) struct Transfers {
    pub by_id: BTreeMap<TransferId, Transfer>,
    /// The pending transfers of each payer that has any.
    pub pending: BTreeMap<NodeId, BTreeSet<TransferId>>,
    pub samples: Vec<Sample>,
    pub interrupted_count: u64,
    pub refusal_count: u64,
    open_samples: BTreeMap<TransferId, OpenSample>,
    affected_members: AffectedMembers,
}

impl Transfers {
    /// Returns whether `record` is the first report that a transfer is final.
    pub fn handle_record(&mut self, record: &Record, members: &Members) -> bool {
        self.affected_members.handle_record(record);
        match record.content {
            Content::Submit { id, payment, is_first } => {
                let submit_us = record.time_us;
                self.by_id.insert(id, Transfer { payment, submit_us, state: State::Pending });
                self.pending.entry(payment.payer).or_default().insert(id);
                // Like a member's first transfer, that of a customer without a ledger counts only as an arrival.
                let is_arriving = members.is_catching_up(payment.payer) || is_first && members.is_light(payment.payer);
                let is_latency = !is_arriving && !members.is_catching_up(payment.payee);
                self.interrupted_count += u64::from(!is_latency);
                let is_affected = |node| self.affected_members.is_affected(node, submit_us);
                let is_unaffected = is_latency && !is_affected(payment.payer) && !is_affected(payment.payee);
                let sample = Sample { submit_us, end_us: submit_us, is_latency, is_unaffected, is_arrival: is_first };
                self.open_samples.insert(id, OpenSample { payment, sample, first_reporter: None });
            }
            Content::Final { id, transfer: FinalTransfer { position, result, .. } } => {
                if let Some(sample) = self.open_samples.get_mut(&id)
                    && *sample.first_reporter.get_or_insert(record.node) != record.node
                {
                    self.complete_sample(id, members.now_us);
                }
                return self.resolve_transfer(id, State::Final { position, result });
            }
            Content::Refusal { id, is_permanent, .. } => {
                self.refusal_count += 1;
                if is_permanent {
                    self.open_samples.remove(&id);
                    self.resolve_transfer(id, State::Refused);
                }
            }
            Content::FaultStart { .. } => {
                let samples = self.open_samples.values_mut().filter(|sample| sample.involves_node(record.node));
                samples.for_each(|open| open.sample.is_unaffected = false);
            }
            Content::Notice => self.interrupt_samples(record.node),
            Content::Depart { cause, is_permanent } => {
                self.interrupt_samples(record.node);
                if is_permanent || cause.is_disk_loss() {
                    for id in self.pending.remove(&record.node).unwrap_or_default() {
                        self.resolve_transfer(id, State::Abandoned);
                    }
                }
            }
            Content::End => {
                while let Some(&id) = self.open_samples.keys().next() {
                    self.complete_sample(id, members.now_us);
                }
            }
            _ => {}
        }
        false
    }

    pub fn is_settled(&self) -> bool {
        self.pending.is_empty() && self.open_samples.is_empty()
    }

    /// Gives transfer `id` its new `state`, and returns true, unless it is unknown or already final.
    fn resolve_transfer(&mut self, id: TransferId, state: State) -> bool {
        let Some(transfer) = self.by_id.get_mut(&id) else { return false };
        if matches!(transfer.state, State::Final { .. }) {
            return false;
        }
        transfer.state = state;
        let payer = transfer.payment.payer;
        if self.pending.get_mut(&payer).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
            self.pending.remove(&payer);
        }
        true
    }

    fn complete_sample(&mut self, id: TransferId, now_us: u64) {
        self.samples.extend(self.open_samples.remove(&id).map(|open| Sample { end_us: now_us, ..open.sample }));
    }

    fn interrupt_samples(&mut self, node: NodeId) {
        let samples = self.open_samples.extract_if(.., |_, sample| sample.involves_node(node));
        self.interrupted_count += samples.filter(|(_, open)| open.sample.is_latency).count() as u64;
    }
}

/// Counts of honest transfers: `submitted` is the sum of the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferCounts {
    /// All transfers that the load scheduled.
    pub submitted: u64,
    /// Final, with effect.
    pub applied: u64,
    /// Final without effect, or refused because the payee had left for good.
    pub rejected: u64,
    /// Not final, and the payer left for good or lost its disk.
    pub abandoned: u64,
    /// Not final at the end of the run.
    pub pending: u64,
}

impl TransferCounts {
    pub(super) fn from_groups<'a>(groups: impl Iterator<Item = &'a Transfers>) -> Self {
        let mut counts = Self::default();
        for transfer in groups.flat_map(|group| group.by_id.values()) {
            counts.submitted += 1;
            *match transfer.state {
                State::Final { result: EntryResult::Applied, .. } => &mut counts.applied,
                State::Final { .. } | State::Refused => &mut counts.rejected,
                State::Abandoned => &mut counts.abandoned,
                State::Pending => &mut counts.pending,
            } += 1;
        }
        counts
    }
}
