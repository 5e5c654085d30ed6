//! Virtual voting on one voter's candidates.

use std::collections::BTreeMap;

use crate::dag::{ABSENT, Dag, Position, VertexId};
use crate::rounds::{CertifiedWitnesses, Round, Rounds};
use crate::voter_set::{VoterIndex, VoterSet};
use crate::voting::{Rule, Stage, Tally, VotingRules};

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
        self.decide_by_commitments().or_else(|| self.decide_by_votes())
    }

    fn get_rules(&self) -> VotingRules {
        VotingRules { stage: self.stage, voter_count: self.dag.scope().voter_count(), quorum: self.dag.scope().quorum }
    }

    fn decide_by_commitments(&self) -> Option<Decision> {
        let Self { dag, voter, .. } = *self;
        let (committed_count, certified_count) = self.rounds.get_commitment_counts(voter);
        let mut rule = self.get_rules().check_commitments(committed_count, certified_count)?;
        // A certified event's self-parent is certified, so the first one is a candidate.
        let candidate = dag.iter_voter(voter).find(|&id| dag.is_certified(id))?;
        if !dag.forkers().is_empty() {
            rule = self.recount_commitments(candidate)?;
        }
        Some(Decision { famous: vec![candidate], rule })
    }

    /// Checks the commitments to `candidate`, counting each voter once.
    fn recount_commitments(&self, candidate: VertexId) -> Option<Rule> {
        let dag = self.dag;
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
        self.get_rules().check_commitments(committed.len(), certified.len())
    }

    /// Returns whether `id` makes the round-1 witness on its self-chain vote yes on `candidate`.
    fn is_commitment(&self, id: VertexId, candidate: VertexId) -> bool {
        self.find_seen_candidate(id) == Some(candidate) && self.rounds.can_commit(self.dag, id)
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
        let mut round = 0;
        loop {
            round += 1;
            let witnesses = self.rounds.get_certified_quorum(self.dag, round)?;
            if round > 1 {
                yes_voters = self.compute_yes_voters(round, witnesses, yes_voters);
            }
            if let Some(is_famous) = self.get_rules().check_votes(round, Tally::new(witnesses.voters, yes_voters)) {
                return Some((is_famous, round));
            }
        }
    }

    fn compute_yes_voters(&self, round: Round, witnesses: &CertifiedWitnesses, previous: VoterSet) -> VoterSet {
        let votes_yes = |witness: &VertexId| {
            let tally = Tally::new(self.rounds.get_strongly_seen(*witness), previous);
            self.get_rules().compute_vote(round, tally, self.dag.get_vertex(*witness).event.body().coin)
        };
        witnesses.iter().filter(votes_yes).map(|witness| witness.voter).collect()
    }
}
