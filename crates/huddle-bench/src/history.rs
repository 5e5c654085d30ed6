//! `history.jsonl`: what clients saw, and what the scenario did to each member.

use std::collections::BTreeSet;

use huddle_engine::{EntryKind, EntryResult, Phase};
use huddle_types::{ForkProof, Hash, PublicKey};
use serde::{Deserialize, Serialize};

use crate::backend::{NodeId, TransferId};
use crate::scenario::{Behavior, FaultKind};

/// One line of the history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Microseconds since the start of the run, formation included.
    pub time_us: u64,
    /// The index of the group.
    pub group: usize,
    /// The node that the record is about.
    pub node: NodeId,
    /// The `type` key and its fields.
    #[serde(flatten)]
    pub content: Content,
}

/// What a client asks a payer to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Payment {
    /// The debited member.
    pub payer: NodeId,
    /// The credited member.
    pub payee: NodeId,
    /// Minor units.
    pub amount: u64,
}

/// A transfer as a node reports it once it is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalTransfer {
    /// The index in the log.
    pub position: u64,
    /// Whether it took effect.
    pub result: EntryResult,
    /// The content.
    #[serde(flatten)]
    pub payment: Payment,
}

/// An entry of the log that is read at the end of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The index in the log.
    pub position: u64,
    /// What the entry does.
    pub kind: EntryKind,
    /// The payer, or the subject of any other entry.
    pub account: Option<NodeId>,
    /// The payee.
    pub counterparty: Option<NodeId>,
    /// Minor units; 0 if the entry has no amount.
    pub amount: u64,
    /// Whether it took effect.
    pub result: EntryResult,
    /// Whether it was rejected for a reason that makes its node sign the request again. It is not the request's result.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_outdated_attempt: bool,
}

impl LogEntry {
    /// Returns the entry as a transfer, if it is the result of one.
    pub fn to_transfer(&self) -> Option<FinalTransfer> {
        let &Self { position, result, amount, .. } = self;
        let payment = Payment { payer: self.account?, payee: self.counterparty?, amount };
        (self.kind == EntryKind::Transfer && !self.is_outdated_attempt).then_some(FinalTransfer {
            position,
            result,
            payment,
        })
    }
}

/// What a receipt with valid signatures states.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptClaim {
    /// The purchase. Its payer holds the ticket of the first draw, and its payee has founded the stall.
    #[serde(flatten)]
    pub transfer: FinalTransfer,
    /// The roster to which the receipt's certificates lead.
    pub voters: BTreeSet<NodeId>,
    /// The voters whose shares it holds.
    pub signers: BTreeSet<NodeId>,
}

/// The types of [`Record`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's documentation names its fields")]
pub enum Content {
    /// A transfer's scheduled submission. `is_first` marks the one that follows a join, wake or return.
    Submit {
        id: TransferId,
        #[serde(flatten)]
        payment: Payment,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_first: bool,
    },
    /// The payer refused the submission with `code`. The client retries unless `is_permanent`.
    Refusal { id: TransferId, code: String, is_permanent: bool },
    /// The run ended before the payer acknowledged the submission.
    Unacknowledged { id: TransferId },
    /// The payer or the payee reported a submitted transfer as final.
    Final {
        id: TransferId,
        #[serde(flatten)]
        transfer: FinalTransfer,
    },
    /// A customer without a ledger exported the receipt of a final purchase. An `Err` says why it proves nothing.
    Receipt { id: TransferId, claim: Result<ReceiptClaim, String> },
    /// The node reported a final transfer that no client submitted.
    Unsolicited(FinalTransfer),
    /// The node reported, as current, a log of `position` entries.
    Head { position: u64, log_root: Hash, pending_count: u32 },
    /// The node reported the root of its first `position` entries, without claiming that they are all.
    Prefix { position: u64, log_root: Hash },
    /// The node reported a new phase.
    Phase { phase: Phase },
    /// The node reported the roster of an epoch.
    Roster { epoch: u64, voters: Vec<NodeId> },
    /// The node served a page of the whole log.
    Log { entries: Vec<LogEntry> },
    /// The fork proofs that the node held at the end.
    ForkProofs { proofs: Vec<ForkProof> },
    /// The node panicked, exited or halted by itself.
    Crash { reason: String },
    /// The node founds or joins the group.
    Join { key: PublicKey, is_honest: bool },
    /// The node that has just joined is a customer without a ledger, and holds a ticket of this `value`.
    Ticket { value: u64 },
    /// The node gives notice of sleep or departure, and keeps running for now.
    Notice,
    /// The node stops or goes out of range.
    Depart { cause: FaultKind, is_permanent: bool },
    /// The node is back.
    Return { cause: FaultKind },
    /// The node enters the partition `side`, or with `None` rejoins the rest. With `one_way` it still hears the rest.
    Partition { side: Option<u32>, one_way: bool },
    /// The scenario's fault `fault_index`, counted from 1, starts to affect the node. Churn and joins have no such record.
    FaultStart { fault_index: u32, kind: FaultKind },
    /// That fault has ended at the node.
    FaultEnd { fault_index: u32, kind: FaultKind },
    /// The node turns dishonest.
    Attack { behavior: Behavior },
    /// The airtime of the group's requests, replies and urgent bulk data since the previous such record. It is
    /// recorded only while a member catches up.
    ControlTraffic { bytes: u64 },
    /// The group has formed and load starts.
    LoadStart,
    /// A phase of the load or of the churn starts, or the load stops. The group's frames have taken `airtime_bytes` since
    /// the start of the load.
    PhaseBoundary { airtime_bytes: u64 },
    /// The run ends.
    End,
}
