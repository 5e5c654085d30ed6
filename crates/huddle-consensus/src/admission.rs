//! Per-voter limits on the live events that a node holds.
//!
//! The first event for each id within a window above the frontier is free. Any other event is charged to a sponsor:
//! its creator, a voter with an incomplete event that descends from it, or the voter that served it. So a forker that
//! exhausts its own quota cannot block the side of the fork that an honest voter cites or has counted.
//!
//! The limits rise when they stall an election, but those on a voter's own events only up to [`MAX_OWN_SCALE`].

use huddle_types::{EventId, VoterId};

use crate::scope::{IdStatus, Scope};
use crate::voter_set::{VoterIndex, VoterSet};

/// The number of sequences above the frontier in which a voter's events need no other sponsor.
pub const WINDOW_DEPTH: usize = 128;

/// The number of live events that one voter can sponsor.
const SPONSOR_QUOTA: usize = 32;

/// The highest multiple of the window, and of the quota that a voter can spend on its own events.
const MAX_OWN_SCALE: usize = 8;

/// No sponsor admits an event that is further above its voter's frontier. So no honest voter cites one, and the widest
/// window holds whatever an honest voter cites of an unforked chain.
pub const MAX_DEPTH: usize = WINDOW_DEPTH * MAX_OWN_SCALE;

/// A voter has a separate quota in each role.
#[derive(Debug, Clone, Copy)]
enum Role {
    /// It created the event, or a descendant.
    Descendant,
    Server,
}

/// The voters that can be charged for one event.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Sponsors {
    pub creator: VoterIndex,
    /// Holds `creator` if the event can extend what the node has of that voter.
    pub descendants: VoterSet,
    pub server: Option<VoterIndex>,
}

#[derive(Debug, Clone)]
pub(crate) struct Admission {
    /// Each sponsored live event, and its sponsor.
    charges: Vec<(EventId, VoterId, Role)>,
    /// For each voter and [`Role`], the number of its `charges`.
    charge_counts: Vec<[usize; 2]>,
    /// The voters whose quota has caused a refusal at the current `scale`.
    blocked_voters: VoterSet,
    /// Multiplies the window and the quota.
    scale: usize,
}

impl Admission {
    pub fn new(scope: &Scope) -> Self {
        let charge_counts = vec![[0; 2]; scope.voter_count()];
        Self { charges: Vec::new(), charge_counts, blocked_voters: VoterSet::default(), scale: 1 }
    }

    /// Restores the initial limits, and drops the charges for events that are not live in `scope`.
    pub fn advance_scope(&mut self, scope: &Scope) {
        for (id, sponsor, role) in std::mem::replace(self, Self::new(scope)).charges {
            if let (IdStatus::Live { .. }, Some(sponsor)) = (scope.classify_id(id), scope.find_voter(sponsor)) {
                self.record_charge(scope, id, sponsor, role);
            }
        }
    }

    pub fn get_window_depth(&self) -> usize {
        WINDOW_DEPTH * self.scale.min(MAX_OWN_SCALE)
    }

    pub fn blocked_voters(&self) -> VoterSet {
        self.blocked_voters
    }

    /// Charges event `id` to the least charged descendant, or else to the server. Returns false if each has exhausted
    /// its quota.
    pub fn charge_sponsor(&mut self, scope: &Scope, id: EventId, sponsors: Sponsors) -> bool {
        let get_count = |voter: VoterIndex, role: Role| self.charge_counts[voter][role as usize];
        let descendant = (sponsors.descendants.iter())
            .filter(|&voter| {
                let scale = if voter == sponsors.creator { self.scale.min(MAX_OWN_SCALE) } else { self.scale };
                get_count(voter, Role::Descendant) < SPONSOR_QUOTA * scale
            })
            .min_by_key(|&voter| get_count(voter, Role::Descendant));
        // An honest server can hold a quota of uncited events from each dishonest voter.
        let server_quota = SPONSOR_QUOTA * (scope.get_max_dishonest_count() + 1);
        let server =
            sponsors.server.filter(|&voter| voter != sponsors.creator && get_count(voter, Role::Server) < server_quota);
        match (descendant, server) {
            (Some(voter), _) => self.record_charge(scope, id, voter, Role::Descendant),
            (None, Some(voter)) => self.record_charge(scope, id, voter, Role::Server),
            (None, None) => self.blocked_voters = self.blocked_voters | sponsors.descendants,
        }
        descendant.or(server).is_some()
    }

    fn record_charge(&mut self, scope: &Scope, id: EventId, sponsor: VoterIndex, role: Role) {
        self.charges.push((id, scope.voter_ids[sponsor], role));
        self.charge_counts[sponsor][role as usize] += 1;
    }

    /// Returns whether [`Self::raise_limits`] would raise the quota of any of `sponsors`.
    pub fn can_raise_limits(&self, sponsors: Sponsors) -> bool {
        sponsors.descendants.iter().any(|voter| voter != sponsors.creator || self.scale < MAX_OWN_SCALE)
    }

    pub fn raise_limits(&mut self) {
        self.scale += 1;
        self.blocked_voters = VoterSet::default();
    }
}
