//! The interface between the scenario driver and whatever runs the nodes.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::Result;
use huddle_engine::{
    EntryPage, EntryView, GroupSettings, LogHead, Metrics, Request, Status, SubmissionId, SubmissionState,
    SubmissionView,
};
use huddle_radio::{CapturedFrame, Placement, RadioFault, RadioStatistics};
use huddle_types::{BearerTicket, CustomerCode, ForkProof, Instant, Invite, PeerId, SecretKey};
use serde::{Deserialize, Serialize};

use crate::scenario::Behavior;

/// Defines an index whose text form is `$prefix` followed by its decimal value.
macro_rules! define_index {
    ($(#[$attribute:meta])* $name:ident, $prefix:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u32);

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}{}", $prefix, self.0)
            }
        }

        impl FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                let index = text.strip_prefix($prefix).and_then(|digits| digits.parse().ok());
                index.map(Self).ok_or_else(|| format!("expected {:?} followed by a number, found {text:?}", $prefix))
            }
        }

        impl Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

define_index!(
    /// A node's index within a run, from 0. Its text form, such as `n7`, is the node's name.
    NodeId,
    "n"
);
define_index!(
    /// A transfer's index within a run, from 0. Its text form, such as `t7`, is the submission id.
    TransferId,
    "t"
);

impl NodeId {
    /// Returns the id of the node's radio station.
    pub fn to_peer_id(self) -> PeerId {
        PeerId(self.0.into())
    }
}

/// A device that is a member of one group.
#[derive(Clone, Debug)]
pub struct NodeSpec {
    /// Nodes are added in the order of their ids. The id's text form is also the account's display name.
    pub id: NodeId,
    /// The identity key, which survives every disk fault.
    pub secret_key: SecretKey,
    /// The position of its radio station.
    pub placement: Placement,
    /// What the node does after [`Command::StartAttack`]; `None` for an honest node.
    pub behavior: Option<Behavior>,
    /// The ticket with which a customer joins and pays. [`Command::Join`] stores it again, with its whole value.
    pub ticket: Option<BearerTicket>,
}

/// An operation on one node. A client call that fails gives [`Outcome::Failed`].
#[derive(Clone, Debug)]
pub enum Command {
    /// Starts the node on an empty disk and founds a group.
    Create(Box<GroupSettings>),
    /// Erases everything but the identity key, starts the node and joins a group.
    Join(Box<Invite>),
    /// Erases everything but the identity key, and starts the node as a customer without a ledger, who holds
    /// [`NodeSpec::ticket`] and pays this code. Of the client calls it takes only `Wake`, `Submit` and `AwaitPurchase`.
    StartCustomer(Arc<CustomerCode>),
    /// Starts a killed node on its disk.
    Restart,
    /// SIGKILL.
    Kill {
        /// Whether writes that were not synced are lost.
        is_power_loss: bool,
    },
    /// Kills the node for good and removes its radio station.
    Remove,
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Keeps a crash-consistent copy of the running node's disk, replacing any earlier copy.
    CopyDisk,
    /// Replaces the killed node's disk with the copy.
    RestoreDisk,
    /// Sets the error of the node's wall clock in milliseconds. It applies in any state and survives restarts.
    SetClockOffset(i64),
    /// Changes the node's radio conditions. It applies in any state and survives restarts.
    SetRadioFault(RadioFault),
    /// Activates [`NodeSpec::behavior`].
    StartAttack,
    /// Client call: gives notice of sleep.
    Sleep,
    /// Client call: ends a sleep.
    Wake,
    /// Client call: gives notice of departure.
    Leave,
    /// Client call: answers the notice `device_unconfirmed`.
    ConfirmDevice,
    /// Client call, answered by [`Outcome::Accepted`]. A customer without a ledger continues as for `AwaitPurchase`.
    Submit(SubmissionId, Request),
    /// Client call that waits for the result of a purchase, answered by [`Outcome::Purchase`] and [`Outcome::Receipt`].
    AwaitPurchase(SubmissionId),
    /// Client call, answered by [`Outcome::CustomerCode`].
    CreateCustomerCode,
    /// Client call, answered by [`Outcome::Invite`].
    CreateInvite,
    /// Client call, answered by [`Outcome::Status`].
    ReadStatus,
    /// Client call for the head of the log's prefix of this length, answered by [`Outcome::Prefix`].
    ReadPrefix(u64),
    /// Client call for the largest ascending page of the whole log from this position, answered by [`Outcome::Log`].
    ReadLog(u64),
    /// Client call, answered by [`Outcome::ForkProofs`].
    ReadForkProofs,
    /// Client call, answered by [`Outcome::Metrics`].
    ReadMetrics,
}

/// What a client learned from a node.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// The node's status: on request, after each start, and after each change of phase, roster or quorum.
    Status(Box<Status>),
    /// A final entry of the node's account, without a request. Each is reported at least once, across restarts too.
    Entry(Box<EntryView>),
    /// The node acknowledged a submission.
    Accepted(SubmissionId),
    /// The node of a customer without a ledger has started or restarted.
    CustomerStarted,
    /// A purchase of such a customer has a position in the stall's log.
    Purchase(Box<SubmissionView>),
    /// The receipt file of that purchase, or the error code of its export.
    Receipt(SubmissionId, Result<String, String>),
    /// A stall's code for customers without a ledger.
    CustomerCode(Arc<CustomerCode>),
    /// A new invite.
    Invite(Box<Invite>),
    /// The head of a prefix of the log.
    Prefix(LogHead),
    /// A page of the whole log.
    Log(EntryPage),
    /// The fork proofs that the node holds.
    ForkProofs(Vec<ForkProof>),
    /// The node's counters and gauges.
    Metrics(Metrics),
    /// A client call was refused or got no answer.
    Failed {
        /// The call.
        command: Box<Command>,
        /// The API's error code, or `unreachable`.
        code: String,
    },
    /// The node panicked, exited or failed to start, for this reason.
    Crashed(String),
}

impl Outcome {
    /// Converts the answer to a [`Command::Submit`]. A submission that has failed or was withdrawn counts as refused for its reason.
    pub fn from_submission(view: SubmissionView) -> Self {
        if view.state != SubmissionState::Failed && !view.is_withdrawn {
            return Self::Accepted(view.id);
        }
        Self::from_failure(Command::Submit(view.id, view.request), &view.reason.unwrap_or_default())
    }

    /// Converts a purchase that is no longer in progress.
    pub fn from_purchase(view: SubmissionView) -> Self {
        if view.position.is_some() {
            return Self::Purchase(Box::new(view));
        }
        Self::from_failure(Command::Submit(view.id, view.request), &view.reason.unwrap_or_default())
    }

    /// Returns the failure of `command` with the error `code`.
    pub fn from_failure(command: Command, code: &str) -> Self {
        Self::Failed { command: Box::new(command), code: code.into() }
    }
}

/// An [`Outcome`] with its origin.
#[derive(Clone, Debug)]
pub struct Observation {
    /// When the client received it.
    pub time: Instant,
    /// The node that it came from.
    pub node: NodeId,
    /// The content.
    pub outcome: Outcome,
}

/// What a backend measured of its nodes. The fields become keys of `report.json`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResourceUsage {
    /// The largest resident set of any honest node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rss_bytes_max: Option<u64>,
    /// The largest disk usage of any honest node.
    pub disk_bytes_max: u64,
    /// CPU time per second of running time, averaged over honest nodes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu_cores_mean: Option<f64>,
    /// Further figures of this backend.
    pub backend: serde_json::Map<String, serde_json::Value>,
    /// Caveats, such as a fault that this backend could only approximate.
    pub notes: Vec<String>,
}

/// Runs nodes and their radio, in real or virtual time.
///
/// The driver works in steps of a few tens of milliseconds: it schedules the step's commands, then calls
/// [`advance_to`](Self::advance_to) with the step's end. The clock starts at 0. An `Err` means that the harness itself
/// failed, and ends the run.
pub trait Backend {
    /// Adds a stopped node with an empty disk, and its radio station.
    fn add_node(&mut self, spec: NodeSpec) -> Result<()>;

    /// Queues `command` for `time` without blocking. `time` never decreases from one call to the next for one node,
    /// and a node's commands start in that order. Client calls wait for a preceding start to finish.
    fn schedule_command(&mut self, time: Instant, node: NodeId, command: Command);

    /// Runs until the clock reaches `deadline`, and returns the new observations in the order of their times.
    fn advance_to(&mut self, deadline: Instant) -> Result<Vec<Observation>>;

    /// Returns the radio's cumulative counters.
    fn get_radio_statistics(&mut self) -> RadioStatistics;

    /// Returns the frames captured since the previous call, and captures until the next call if `is_enabled`.
    fn capture_frames(&mut self, is_enabled: bool) -> Vec<CapturedFrame>;

    /// Marks the start of load, from which CPU time counts.
    fn start_measurement(&mut self) {}

    /// Returns the nodes' resource usage. The driver calls it once, at the end of the run.
    fn measure_resources(&mut self) -> Result<ResourceUsage>;
}
