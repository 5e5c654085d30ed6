//! What the driver knows about one member.

use std::collections::{BTreeSet, VecDeque};

use huddle_engine::{Metrics, Phase, Request, Status, SubmissionId};
use huddle_types::{Instant, Invite, PublicKey};

use crate::backend::TransferId;
use crate::scenario::{Byzantine, FaultKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Presence {
    Present,
    /// It has given notice of a sleep or a departure, and runs until its phase says that it may stop.
    Stopping {
        kind: FaultKind,
        is_permanent: bool,
    },
    Away,
    Gone,
    Crashed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Funding {
    Submitted,
    Acknowledged,
    Final,
}

pub(super) struct Member {
    pub key: PublicKey,
    /// The index of its position on the line.
    pub slot: usize,
    pub attack: Option<Byzantine>,
    /// The invite with which it joins again after it loses its disk.
    pub invite: Option<Box<Invite>>,
    pub presence: Presence,
    /// The faults in force, or reserved, that leave it present.
    pub conditions: BTreeSet<FaultKind>,
    /// Whether its join is final, so that others can pay it.
    pub has_account: bool,
    pub is_host: bool,
    /// Whether it joined a stall with a ticket.
    pub is_customer: bool,
    /// The purchases that had no result at a step of its wall clock. A step in either direction counts against their timeout.
    pub purchases_at_clock_step: BTreeSet<TransferId>,
    /// Whether it is a customer without a ledger, and whether its node has run.
    pub is_light: bool,
    pub has_started: bool,
    /// The purchases of such a customer that have no result.
    pub unanswered: BTreeSet<TransferId>,
    /// Whether it has returned and has not caught up since.
    pub is_returning: bool,
    pub funding: Funding,
    /// Its latest status since it last returned.
    pub status: Option<Box<Status>>,
    pub next_sample_time: Instant,
    pub unacknowledged: BTreeSet<TransferId>,
    pub retry_queue: VecDeque<(SubmissionId, Request)>,
    pub next_retry_time: Instant,
    /// Its metrics at the start of load, unless it has restarted since.
    pub initial_metrics: Option<Metrics>,
    pub final_metrics: Option<Metrics>,
}

impl Member {
    pub fn new(key: PublicKey, slot: usize, attack: Option<Byzantine>) -> Self {
        Self {
            key,
            slot,
            attack,
            invite: None,
            presence: Presence::Present,
            conditions: BTreeSet::new(),
            has_account: false,
            is_host: false,
            is_customer: false,
            purchases_at_clock_step: BTreeSet::new(),
            is_light: false,
            has_started: false,
            unanswered: BTreeSet::new(),
            is_returning: false,
            funding: Funding::Submitted,
            status: None,
            next_sample_time: Instant(0),
            unacknowledged: BTreeSet::new(),
            retry_queue: VecDeque::new(),
            next_retry_time: Instant(0),
            initial_metrics: None,
            final_metrics: None,
        }
    }

    pub fn is_honest(&self) -> bool {
        self.attack.is_none()
    }

    /// Returns whether it is honest, present and awake, which makes it subject to load and faults.
    pub fn is_active(&self) -> bool {
        self.is_honest() && self.presence == Presence::Present
    }

    /// Returns whether it is present, and has a status and a log.
    pub fn is_present_replica(&self) -> bool {
        self.presence == Presence::Present && !self.is_light
    }

    /// Returns whether it is active, votes, and is not cut off by a partition.
    pub fn is_connected_voter(&self) -> bool {
        self.is_active() && self.get_phase() == Some(Phase::Voting) && !self.conditions.contains(&FaultKind::Partition)
    }

    /// Returns whether its phase is the one that it keeps while it is present and current.
    pub fn is_participating(&self) -> bool {
        self.has_started || self.get_phase() == Some(if self.is_customer { Phase::Following } else { Phase::Voting })
    }

    pub fn get_phase(&self) -> Option<Phase> {
        self.status.as_ref().map(|status| status.phase)
    }
}
