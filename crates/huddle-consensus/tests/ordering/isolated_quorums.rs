//! Random DAGs in which changing subsets of the roster run in isolation, while dishonest voters switch between chains.

use huddle_types::{EventId, EventRef, Hash, VoterId, get_quorum};
use rand::rngs::Xoshiro256PlusPlus as Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::reference::Coverage;
use crate::script::{EventIndex, Script, has_conflict};
use crate::support::{Membership, Node};

const SEED_COUNT: u64 = 3000;
const PHASE_COUNT: usize = 14;
/// The first phases are short, so that they end within the first election.
const SHORT_PHASE_COUNT: usize = 4;
const BRANCH_COUNT: usize = 3;

struct Adversary {
    rng: Rng,
    script: Script,
    dishonest_voters: Vec<usize>,
    /// The latest event of each voter on each branch. Honest voters have branch 0 only.
    tips: Vec<[Option<EventIndex>; BRANCH_COUNT]>,
    /// The branch of the dishonest voters in this phase.
    branch: usize,
}

impl Adversary {
    fn get_branch(&self, voter: usize) -> usize {
        if self.dishonest_voters.contains(&voter) { self.branch } else { 0 }
    }

    fn list_tips(&self, voters: &[usize]) -> Vec<EventIndex> {
        voters.iter().filter_map(|&voter| self.tips[voter][self.get_branch(voter)]).collect()
    }

    /// Draws the voters of a phase: mostly a bare quorum that includes the dishonest ones.
    fn draw_voters(&mut self) -> Vec<usize> {
        let voter_count = self.tips.len();
        let mut voters = Vec::from_iter(0..voter_count);
        voters.shuffle(&mut self.rng);
        if self.rng.random_bool(0.7) {
            voters.sort_by_key(|voter| !self.dishonest_voters.contains(voter));
        }
        let is_quorum = self.rng.random_bool(0.6);
        voters.truncate(if is_quorum { get_quorum(voter_count) } else { self.rng.random_range(2..=voter_count) });
        voters
    }

    /// Draws the branch of a phase. Some dishonest voters restart it from any of their events.
    fn switch_branch(&mut self) {
        self.branch = self.rng.random_range(0..BRANCH_COUNT);
        for &voter in &self.dishonest_voters {
            if self.rng.random_bool(0.2) {
                let events = (0..self.script.events.len()).filter(|&index| self.script.get_voter(index) == voter);
                self.tips[voter][self.branch] = Vec::from_iter(events).choose(&mut self.rng).copied();
            }
        }
    }

    /// Each of `voters` creates an event, which cites each other one with `citation_probability`.
    fn create_layer(&mut self, voters: &[usize], citation_probability: f64, can_cite_falsely: bool) {
        let (previous_tips, is_sequential) = (self.list_tips(voters), self.rng.random_bool(0.4));
        for &voter in voters {
            let mut others = if is_sequential { self.list_tips(voters) } else { previous_tips.clone() };
            others.retain(|_| self.rng.random_bool(citation_probability));
            if can_cite_falsely && self.dishonest_voters.contains(&voter) && self.rng.random_bool(0.05) {
                let cited_voter = (voter + self.rng.random_range(1..self.tips.len())) % self.tips.len();
                others.retain(|&index| self.script.get_voter(index) != cited_voter);
                let id = EventId { voter: VoterId(cited_voter as u32), sequence: self.rng.random_range(0..3) };
                self.script.false_parent = Some(EventRef { id, hash: Hash::ZERO });
            }
            self.script.coin = self.rng.random();
            let branch = self.get_branch(voter);
            self.tips[voter][branch] = Some(self.script.create_event(voter, self.tips[voter][branch], &others));
        }
    }
}

/// Returns two observers per phase: one of that phase's voters, and one of all events so far. The roster has
/// `excess_count` more dishonest voters than it tolerates.
fn run_seed(seed: u64, excess_count: usize) -> Vec<Node> {
    let mut rng = Rng::seed_from_u64(seed);
    let voter_count = *[4, 4, 4, 5, 5, 6, 7, 7, 8, 9, 10].choose(&mut rng).unwrap();
    let dishonest_count = voter_count - get_quorum(voter_count) + excess_count;
    let dishonest_voters = rand::seq::index::sample(&mut rng, voter_count, dishonest_count).into_vec();
    let mut membership = Membership::new(voter_count as u32);
    membership.passing_voter_count = Some(rng.random_range(1..=voter_count + 1));
    if dishonest_voters.contains(&0) && rng.random_bool(0.3) {
        membership.change_roster = |membership, _| membership.voters.retain(|&voter| voter != 0);
    }
    let tips = vec![[None; BRANCH_COUNT]; voter_count];
    let mut adversary = Adversary { rng, script: Script::default(), dishonest_voters, tips, branch: 0 };
    let mut observers = Vec::new();
    for phase_index in 0..PHASE_COUNT {
        let voters = adversary.draw_voters();
        adversary.switch_branch();
        let citation_probability = *[1.0, 1.0, 0.8, 0.5].choose(&mut adversary.rng).unwrap();
        let is_short = phase_index < SHORT_PHASE_COUNT;
        for _ in 0..adversary.rng.random_range(1..=if is_short { 2 } else { 5 }) {
            adversary.create_layer(&voters, citation_probability, !is_short);
        }
        let views = [adversary.list_tips(&voters), Vec::from_iter(0..adversary.script.events.len())];
        observers.extend(views.map(|tips| adversary.script.create_observer(&membership, &tips)));
    }
    observers
}

#[test]
fn isolated_quorums_agree() {
    let mut coverage = Coverage::default();
    for seed in 0..SEED_COUNT {
        let observers = run_seed(seed, 0);
        assert!(!has_conflict(&observers), "seed {seed}");
        let statistics = observers.last().unwrap().consensus.statistics();
        coverage.record_case("unanimous slot", statistics.unanimous_slot_count > 0);
        coverage.record_case("certified slot", statistics.certified_slot_count > 0);
        coverage.record_case("passed slot", statistics.passed_slot_count > 0);
        coverage.record_case("voted slot", statistics.voted_slot_count > 0);
    }
    coverage.assert_all_occurred();
}

#[test]
fn isolated_quorums_conflict_with_one_more_dishonest_voter() {
    assert!((0..SEED_COUNT).any(|seed| has_conflict(&run_seed(seed, 1))));
}
