//! The voting rules, as functions of counts. Lemma numbers refer to `docs/safety.md`.

#[cfg(test)]
mod model_check;

use crate::rounds::Round;
use crate::voter_set::VoterSet;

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
    /// Every voter has committed to the outcome.
    UnanimousCommitments,
    /// A quorum's commitments to the outcome are certified.
    CertifiedCommitments,
    /// Every candidate has a quorum of equal certified votes, in this round or an earlier one.
    Votes(Round),
}

/// The votes of some witnesses of one round on one candidate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tally {
    yes_count: usize,
    no_count: usize,
}

impl Tally {
    /// Counts the votes of `voters`, of which those in `yes_voters` vote yes.
    pub fn new(voters: VoterSet, yes_voters: VoterSet) -> Self {
        let yes_count = (voters & yes_voters).len();
        Self { yes_count, no_count: voters.len() - yes_count }
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct VotingRules {
    pub stage: Stage,
    pub voter_count: usize,
    pub quorum: usize,
}

impl VotingRules {
    /// Returns the vote of a witness of `round` 2 or later, from the `tally` of the witnesses that it strongly sees.
    pub fn compute_vote(self, round: Round, tally: Tally, coin: bool) -> bool {
        if self.stage == Stage::Fallback && round == 2 {
            tally.yes_count > 0
        } else if round.is_multiple_of(COIN_PERIOD) {
            self.find_quorum_vote(tally).unwrap_or(coin)
        } else {
            tally.yes_count >= tally.no_count
        }
    }

    /// Returns whether the candidate is famous, if the `tally` of the certified witnesses of `round` decides it.
    ///
    /// Fewer than half a quorum can vote against a quorum, so a next round that votes by majority is unanimous
    /// (lemma 2).
    pub fn check_votes(self, round: Round, tally: Tally) -> Option<bool> {
        let is_next_round_special =
            (self.stage == Stage::Fallback && round == 1) || (round + 1).is_multiple_of(COIN_PERIOD);
        self.find_quorum_vote(tally).filter(|_| !is_next_round_special)
    }

    /// Returns the rule that decides a slot, given the number of voters that have a commitment to one outcome
    /// and the number that have a certified one.
    ///
    /// Under either rule, fewer than half a quorum can vote otherwise in round 1 (lemma 4).
    pub fn check_commitments(self, committed_count: usize, certified_count: usize) -> Option<Rule> {
        match self.stage {
            Stage::Primary if certified_count >= self.quorum => Some(Rule::CertifiedCommitments),
            Stage::Primary if committed_count >= self.voter_count => Some(Rule::UnanimousCommitments),
            _ => None,
        }
    }

    fn find_quorum_vote(self, tally: Tally) -> Option<bool> {
        (tally.yes_count.max(tally.no_count) >= self.quorum).then_some(tally.yes_count >= self.quorum)
    }
}
