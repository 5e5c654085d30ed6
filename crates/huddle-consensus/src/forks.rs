//! Fork proofs, and the headers of recently ordered events from which a late fork is proven.

use std::collections::{BTreeMap, VecDeque};

use huddle_types::{EventId, ForkProof, GroupId, Roster, SignedHeader, Voter, VoterId};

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
    proofs: VecDeque<ForkProof>,
}

impl ForkDetector {
    pub fn new(group: GroupId) -> Self {
        Self { group, histories: BTreeMap::new(), proofs: VecDeque::new() }
    }

    pub fn retain_roster(&mut self, roster: &Roster) {
        self.histories.retain(|&id, _| roster.find_index(id).is_some());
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

    /// Queues a proof if the `headers`, which have one id, differ and `voter` is not exposed yet.
    pub fn compare_headers(&mut self, voter: &Voter, headers: [SignedHeader; 2]) {
        let history = self.histories.entry(voter.id).or_default();
        if headers[0].header != headers[1].header && !history.is_exposed {
            history.is_exposed = true;
            self.proofs.push_back(ForkProof::new(self.group, voter.key, headers));
        }
    }

    pub fn poll_proof(&mut self) -> Option<ForkProof> {
        self.proofs.pop_front()
    }
}
