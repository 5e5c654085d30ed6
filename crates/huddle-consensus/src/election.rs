//! Virtual voting on one voter's candidates. Lemma numbers refer to `docs/safety.md`.

use std::collections::BTreeMap;

use crate::dag::{ABSENT, Dag, Position, VertexId};
use crate::rounds::{CertifiedWitnesses, Round, Rounds};
use crate::voter_set::{VoterIndex, VoterSet};

/// Every round that is a multiple of this is a coin round.
pub(crate) const COIN_PERIOD: Round = 5;

/// The two elections of a block, which differ in how round 2 votes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// `d = 1`: a round-2 witness votes with the majority of the round-1 witnesses that it strongly sees.
    Primary,
    /// `d = 2`: a round-2 witness votes yes if any of them does, which makes a quorum of candidates famous.
    Fallback,
}

/// The rule that decided a slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rule {
    /// Every voter has committed to the candidate.
    UnanimousCommitments,
    /// A quorum's commitments to the candidate are certified.
    CertifiedCommitments,
    /// Every candidate has a quorum of equal certified votes, in this round or an earlier one.
    Votes(Round),
}

#[derive(Debug, Clone)]
pub(crate) struct Decision {
    pub famous: Vec<VertexId>,
    pub rule: Rule,
}

/// The election of the candidates of `voter`: its events that have no live self-parent.
pub(crate) struct Election<'a> {
    pub dag: &'a Dag,
    pub rounds: &'a Rounds,
    pub stage: Stage,
    pub voter: VoterIndex,
}

impl Election<'_> {
    /// Returns the famous candidates once all candidates are decided, including those that the DAG does not hold.
    pub fn decide_slot(&self) -> Option<Decision> {
        let early = if self.stage == Stage::Primary { self.decide_by_commitments() } else { None };
        early.or_else(|| self.decide_by_votes())
    }

    /// Under either rule, fewer than half of the round-1 witnesses that a round-2 witness strongly sees can vote
    /// otherwise. So round 2 is unanimous for the candidate and against the voter's other candidates (lemma 4).
    fn decide_by_commitments(&self) -> Option<Decision> {
        let Self { dag, voter, .. } = *self;
        // A certified event's self-parent is certified, so the first one is a candidate.
        let candidate = dag.iter_voter(voter).find(|&id| dag.is_certified(id))?;
        let (mut committed, mut certified) = (VoterSet::default(), VoterSet::default());
        for observer in dag.get_vertex(candidate).observers.iter() {
            for commitment in dag.iter_voter(observer).filter(|&id| self.is_commitment(id, candidate)) {
                committed.insert(observer);
                if dag.is_certified(commitment) {
                    certified.insert(observer);
                }
                if !dag.forkers().contains(observer) {
                    break;
                }
            }
        }
        let rule = if certified.len() >= dag.scope().quorum {
            Rule::CertifiedCommitments
        } else if committed.len() == dag.scope().voter_count() {
            Rule::UnanimousCommitments
        } else {
            return None;
        };
        Some(Decision { famous: vec![candidate], rule })
    }

    /// Returns whether `id` makes the round-1 witness on its self-chain vote yes on `candidate`.
    fn is_commitment(&self, id: VertexId, candidate: VertexId) -> bool {
        self.find_seen_candidate(id) == Some(candidate)
            && self.dag.get_self_parent(id).is_none_or(|self_parent| self.rounds.get_round(self_parent) == 0)
    }

    fn find_seen_candidate(&self, observer: VertexId) -> Option<VertexId> {
        self.rounds.find_witness(self.dag, self.dag.get_latest_seen(observer, self.voter)?, 0)
    }

    /// Finds the only candidate that any self-ancestor of `witness` sees.
    fn find_supported_candidate(&self, witness: VertexId) -> Option<VertexId> {
        std::iter::successors(Some(witness), |&id| self.dag.get_self_parent(id))
            .take_while(|&id| self.dag.get_clock(id)[self.voter] != ABSENT)
            .find_map(|id| self.find_seen_candidate(id))
    }

    fn decide_by_votes(&self) -> Option<Decision> {
        // This stands for every candidate that no certified round-1 witness supports, whether held or not.
        let (_, mut last_round) = self.decide_candidate(VoterSet::default())?;
        let mut supporters: BTreeMap<Position, VoterSet> = BTreeMap::new();
        for witness in self.rounds.get_certified_quorum(self.dag, 1)?.iter() {
            if let Some(candidate) = self.find_supported_candidate(witness) {
                supporters.entry(candidate.position).or_default().insert(witness.voter);
            }
        }
        let mut famous = Vec::new();
        for (position, yes_voters) in supporters {
            let (is_famous, round) = self.decide_candidate(yes_voters)?;
            famous.extend(is_famous.then_some(VertexId { voter: self.voter, position }));
            last_round = last_round.max(round);
        }
        Some(Decision { famous, rule: Rule::Votes(last_round) })
    }

    /// Given the round-1 `yes_voters`, returns whether the candidate is famous and the round whose votes decide it.
    fn decide_candidate(&self, mut yes_voters: VoterSet) -> Option<(bool, Round)> {
        let quorum = self.dag.scope().quorum;
        let first_round = if self.stage == Stage::Primary { 1 } else { 2 };
        let mut round = 0;
        loop {
            round += 1;
            let witnesses = self.rounds.get_certified_quorum(self.dag, round)?;
            if round > 1 {
                yes_voters = self.compute_yes_voters(round, witnesses, yes_voters);
            }
            // Fewer than half a quorum can vote otherwise, so the next round's majorities are unanimous (lemma 2).
            let is_famous = yes_voters.len() >= quorum;
            let is_rejected = witnesses.voters.len() - yes_voters.len() >= quorum;
            if (is_famous || is_rejected) && round >= first_round && !(round + 1).is_multiple_of(COIN_PERIOD) {
                return Some((is_famous, round));
            }
        }
    }

    fn compute_yes_voters(&self, round: Round, witnesses: &CertifiedWitnesses, previous: VoterSet) -> VoterSet {
        let votes_yes = |witness: &VertexId| {
            let strongly_seen = self.rounds.get_strongly_seen(*witness);
            let yes_count = (strongly_seen & previous).len();
            let no_count = strongly_seen.len() - yes_count;
            if self.stage == Stage::Fallback && round == 2 {
                yes_count > 0
            } else if round.is_multiple_of(COIN_PERIOD) && yes_count.max(no_count) < self.dag.scope().quorum {
                self.dag.get_vertex(*witness).event.body().coin
            } else {
                yes_count >= no_count
            }
        };
        witnesses.iter().filter(votes_yes).map(|witness| witness.voter).collect()
    }
}
