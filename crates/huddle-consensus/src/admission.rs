//! Per-voter limits on the live events that a node holds.
//!
//! The first event for each id within a window above the frontier is free. Any other event is charged to a sponsor:
//! its creator, or a voter with an incomplete event that descends from it. So a forker that exhausts its own quota
//! cannot block the side of the fork that an honest voter cites.

use huddle_types::{EventId, VoterId};

use crate::scope::{IdStatus, Scope};
use crate::voter_set::{VoterIndex, VoterSet};

/// The number of sequences above the frontier in which a voter's events need no other sponsor.
const WINDOW_DEPTH: usize = 128;

/// The number of live events that one voter can sponsor.
const SPONSOR_QUOTA: usize = 32;

#[derive(Debug, Clone)]
pub(crate) struct Admission {
    /// Each sponsored live event, and its sponsor.
    charges: Vec<(EventId, VoterId)>,
    /// For each voter, the number of its `charges`.
    charge_counts: Vec<usize>,
    /// The voters whose quota has caused a refusal at the current `scale`.
    blocked_voters: VoterSet,
    /// Multiplies the window and the quota.
    scale: usize,
}

impl Admission {
    pub fn new(scope: &Scope) -> Self {
        let charge_counts = vec![0; scope.voter_count()];
        Self { charges: Vec::new(), charge_counts, blocked_voters: VoterSet::default(), scale: 1 }
    }

    /// Restores the initial limits, and drops the charges for events that are not live in `scope`.
    pub fn advance_scope(&mut self, scope: &Scope) {
        for (id, sponsor) in std::mem::replace(self, Self::new(scope)).charges {
            if let (IdStatus::Live { .. }, Some(sponsor)) = (scope.classify_id(id), scope.find_voter(sponsor)) {
                self.record_charge(scope, id, sponsor);
            }
        }
    }

    pub fn get_window_depth(&self) -> usize {
        WINDOW_DEPTH * self.scale
    }

    pub fn blocked_voters(&self) -> VoterSet {
        self.blocked_voters
    }

    /// Charges event `id` to the least charged of `sponsors`. Returns false if each has exhausted its quota.
    pub fn charge_sponsor(&mut self, scope: &Scope, id: EventId, sponsors: VoterSet) -> bool {
        let sponsor = (sponsors.iter().min_by_key(|&voter| self.charge_counts[voter]))
            .filter(|&voter| self.charge_counts[voter] < SPONSOR_QUOTA * self.scale);
        match sponsor {
            Some(sponsor) => self.record_charge(scope, id, sponsor),
            None => self.blocked_voters = self.blocked_voters | sponsors,
        }
        sponsor.is_some()
    }

    fn record_charge(&mut self, scope: &Scope, id: EventId, sponsor: VoterIndex) {
        self.charges.push((id, scope.voter_ids[sponsor]));
        self.charge_counts[sponsor] += 1;
    }

    pub fn raise_limits(&mut self) {
        self.scale += 1;
        self.blocked_voters = VoterSet::default();
    }
}
