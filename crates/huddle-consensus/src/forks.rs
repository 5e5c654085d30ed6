//! Fork proofs, and the headers of recently ordered events from which a late fork is proven.

use std::collections::{BTreeMap, VecDeque};

use huddle_types::{Event, EventId, ForkProof, GroupId, SignedHeader, VoterId};

use crate::scope::Scope;
use crate::voter_set::VoterSet;

/// The number of ordered events per voter against which a conflicting event is still detected.
const HISTORY_LENGTH: usize = 128;

#[derive(Debug, Clone, Default)]
struct VoterHistory {
    /// By increasing sequence.
    ordered_headers: VecDeque<SignedHeader>,
    is_exposed: bool,
}

#[derive(Debug, Clone)]
pub(crate) struct ForkDetector {
    group: GroupId,
    histories: BTreeMap<VoterId, VoterHistory>,
    /// The voters whose history has `is_exposed` set.
    exposed_voters: VoterSet,
    proofs: VecDeque<ForkProof>,
}

impl ForkDetector {
    pub fn new(group: GroupId) -> Self {
        Self { group, histories: BTreeMap::new(), exposed_voters: VoterSet::default(), proofs: VecDeque::new() }
    }

    pub fn advance_scope(&mut self, scope: &Scope) {
        self.histories.retain(|&id, _| scope.find_voter(id).is_some());
        let exposed = self.histories.iter().filter(|(_, history)| history.is_exposed);
        self.exposed_voters = exposed.filter_map(|(&id, _)| scope.find_voter(id)).collect();
    }

    pub fn record_ordered(&mut self, signed: &SignedHeader) {
        let headers = &mut self.histories.entry(signed.header.id.voter).or_default().ordered_headers;
        if headers.back().is_none_or(|last| last.header.id < signed.header.id) {
            if headers.len() == HISTORY_LENGTH {
                headers.pop_front();
            }
            headers.push_back(*signed);
        }
    }

    pub fn find_ordered_header(&self, id: EventId) -> Option<SignedHeader> {
        let headers = &self.histories.get(&id.voter)?.ordered_headers;
        headers.binary_search_by_key(&id, |signed| signed.header.id).ok().map(|index| headers[index])
    }

    /// Queues a proof if `event` differs from the held event with the same id, and its voter is not exposed yet.
    pub fn detect_fork(&mut self, scope: &Scope, event: &Event, held_header: Option<SignedHeader>) {
        if let Some(held_header) = held_header
            && held_header.header != event.signed_header().header
            && let Some(voter) = self.expose_voter(scope, event.id().voter)
        {
            let key = scope.roster.voters[voter].key;
            self.proofs.push_back(ForkProof::new(self.group, key, [held_header, *event.signed_header()]));
        }
    }

    /// Returns the roster index of `id`, unless it is retired or was exposed before.
    pub fn expose_voter(&mut self, scope: &Scope, id: VoterId) -> Option<usize> {
        let voter = scope.find_voter(id).filter(|&voter| self.exposed_voters.insert(voter))?;
        self.histories.entry(id).or_default().is_exposed = true;
        Some(voter)
    }

    pub fn exposed_voters(&self) -> VoterSet {
        self.exposed_voters
    }

    pub fn poll_proof(&mut self) -> Option<ForkProof> {
        self.proofs.pop_front()
    }
}
