//! The actions that a group's driver has planned.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_types::{CustomerCode, Instant, Invite};
use rand::{Rng, RngExt};

use super::faults::PlannedFault;
use crate::backend::NodeId;
use crate::scenario::FaultKind;

pub(super) enum Action {
    CreateGroup,
    Join(Box<Invite>),
    StartCustomer(Arc<CustomerCode>),
    SetRate(f64),
    SetChurn {
        hourly_ratio: f64,
    },
    SubmitRandomTransfer,
    SubmitFirstTransfer(NodeId),
    /// One of churn's alternating departures and joins.
    ChangeMembership {
        is_join: bool,
    },
    StartRandomSleep,
    CopyDisk(PlannedFault, Instant),
    StartFault(PlannedFault),
    EndFault {
        node: NodeId,
        kind: FaultKind,
        is_churn: bool,
        fault_index: u32,
    },
    StartAttack(NodeId),
}

/// Actions by time, and among equal times in the order of insertion.
#[derive(Default)]
pub(super) struct Agenda {
    actions: BTreeMap<(Instant, u64), Action>,
    insertion_count: u64,
}

impl Agenda {
    pub fn insert_action(&mut self, time: Instant, action: Action) {
        self.actions.insert((time, self.insertion_count), action);
        self.insertion_count += 1;
    }

    /// Plans `action` as the next arrival after `now` of a Poisson process. A `rate_per_s` of 0 plans nothing.
    pub fn insert_arrival(&mut self, now: Instant, rate_per_s: f64, rng: &mut impl Rng, action: Action) {
        if let Ok(delay) = Duration::try_from_secs_f64(sample_exponential(rng) / rate_per_s) {
            self.insert_action(now + delay, action);
        }
    }

    /// Removes and returns the earliest action before `deadline`.
    pub fn pop_action(&mut self, deadline: Instant) -> Option<(Instant, Action)> {
        let ((time, _), action) = self.actions.first_entry().filter(|entry| entry.key().0 < deadline)?.remove_entry();
        Some((time, action))
    }

    pub fn remove_actions(&mut self, predicate: impl Fn(&Action) -> bool) -> Vec<Action> {
        self.actions.extract_if(.., |_, action| predicate(action)).map(|(_, action)| action).collect()
    }
}

/// Draws from the exponential distribution with mean 1.
pub(super) fn sample_exponential(rng: &mut impl Rng) -> f64 {
    (1.0 - rng.random::<f64>()).ln().abs()
}
