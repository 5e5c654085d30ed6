//! Which events are live in one block's election.

use huddle_types::{EventId, Frontier, MAX_VOTERS, Roster, Sequence, VoterId};

use crate::voter_set::VoterIndex;

/// The status of an event id in one block's election.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum IdStatus {
    /// The id is `depth` sequences above the frontier of `voter`; `depth` is at least 1.
    Live { voter: VoterIndex, depth: usize },
    /// The id is at or below the frontier, or its voter id is retired.
    Obsolete,
    /// The voter id has not been assigned yet.
    Unassigned,
}

/// The roster and frontier of one block's election.
#[derive(Debug, Clone)]
pub(crate) struct Scope {
    pub roster: Roster,
    /// The ids in `roster`, packed for fast search.
    pub voter_ids: Vec<VoterId>,
    pub frontier: Vec<Sequence>,
    pub quorum: usize,
    next_voter_id: VoterId,
    /// For each low byte of a voter id, the index of one voter that has it. Saves a search per parent reference.
    index_hints: [u8; 256],
}

impl Scope {
    /// Voters that `frontier` does not list start at sequence 0.
    pub fn new(roster: Roster, next_voter_id: VoterId, frontier: &Frontier) -> Self {
        let voter_ids: Vec<VoterId> = roster.voters.iter().map(|voter| voter.id).collect();
        assert!(voter_ids.len() <= MAX_VOTERS, "roster has {} voters; the limit is {MAX_VOTERS}", voter_ids.len());
        let frontier = voter_ids.iter().map(|id| frontier.get(id).copied().unwrap_or(0)).collect();
        let mut index_hints = [0; 256];
        for (index, id) in (0..).zip(&voter_ids) {
            index_hints[usize::from(id.0 as u8)] = index;
        }
        Self { quorum: roster.get_quorum(), roster, voter_ids, frontier, next_voter_id, index_hints }
    }

    pub fn voter_count(&self) -> usize {
        self.voter_ids.len()
    }

    /// Returns the largest count that is below one-third of the voters.
    pub fn get_max_dishonest_count(&self) -> usize {
        self.voter_count() - self.quorum
    }

    pub fn find_voter(&self, id: VoterId) -> Option<VoterIndex> {
        let hint = usize::from(self.index_hints[usize::from(id.0 as u8)]);
        if self.voter_ids.get(hint) == Some(&id) { Some(hint) } else { self.voter_ids.binary_search(&id).ok() }
    }

    pub fn classify_id(&self, id: EventId) -> IdStatus {
        match self.find_voter(id.voter) {
            Some(voter) if id.sequence > self.frontier[voter] => {
                IdStatus::Live { voter, depth: (id.sequence - self.frontier[voter]) as usize }
            }
            None if id.voter >= self.next_voter_id => IdStatus::Unassigned,
            _ => IdStatus::Obsolete,
        }
    }
}
