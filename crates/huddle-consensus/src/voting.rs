//! The voting rules, as functions of counts. Lemma numbers refer to `docs/safety.md`.

#[cfg(test)]
mod model_check;

use huddle_types::GroupVersion;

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
    /// All voters have committed to the outcome, except at most [`VotingRules::get_max_missing_count`].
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
    pub version: GroupVersion,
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
    /// and the number that have a certified one. The outcome is a candidate if `is_famous`, and otherwise an empty slot.
    ///
    /// Under either rule, too few witnesses can vote otherwise in round 1 to win any vote in round 2 (lemma 4).
    pub fn check_commitments(self, is_famous: bool, committed_count: usize, certified_count: usize) -> Option<Rule> {
        let required_count = self.voter_count - self.get_max_missing_count(is_famous);
        match self.stage {
            Stage::Primary if certified_count >= self.quorum => Some(Rule::CertifiedCommitments),
            Stage::Primary if committed_count >= required_count => Some(Rule::UnanimousCommitments),
            _ => None,
        }
    }

    /// Returns how many voters' commitments the unanimous rule does not need: 0 or 1.
    ///
    /// Those voters and the dishonest ones may all dissent, and must then lose in every quorum, where a tie counts as
    /// yes. The rest must be a quorum, which certifies a famous candidate.
    pub fn get_max_missing_count(self, is_famous: bool) -> usize {
        let max_dishonest_count = self.voter_count - self.quorum;
        let max_dissenter_count = (self.quorum - usize::from(!is_famous)) / 2;
        match self.version {
            GroupVersion::V2 => 0,
            GroupVersion::V3 | GroupVersion::V4 | GroupVersion::V5 => {
                max_dissenter_count.saturating_sub(max_dishonest_count).min(max_dishonest_count)
            }
        }
    }

    fn find_quorum_vote(self, tally: Tally) -> Option<bool> {
        (tally.yes_count.max(tally.no_count) >= self.quorum).then_some(tally.yes_count >= self.quorum)
    }
}
