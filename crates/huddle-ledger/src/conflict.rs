//! Two histories of one group, which only dishonest voters can make final.

use std::collections::BTreeMap;

use huddle_types::{Account, AccountId, Certificate, Checkpoint, Verifier};
use serde::{Deserialize, Serialize};

use crate::execution::ensure;
use crate::merkle::{self, Nodes, Subtrees};
use crate::state::State;
use crate::{Ledger, ProofError, Statement, VerifiedStatement};

/// What shows that neither of two logs extends the other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Contradiction {
    /// See [`Checkpoint::conflicts_with`].
    #[error("their checkpoints conflict")]
    Checkpoints,
    /// The logs differ within this many records.
    #[error("their first {0} records differ")]
    Log(u64),
    /// The longer log lacks the shorter one's dissolution.
    #[error("one continues after the other's dissolution")]
    Dissolution,
    /// The longer log lacks a record of this account.
    #[error("the longer one lacks an entry of account {}", .0.0)]
    Account(AccountId),
}

/// What a ledger or a statement shows of its history.
struct History<'a> {
    checkpoint: Option<&'a Checkpoint>,
    state: &'a State,
    accounts: BTreeMap<AccountId, &'a Account>,
    nodes: Nodes,
}

impl<'a> History<'a> {
    fn new(checkpoint: Option<&'a Checkpoint>, state: &'a State) -> Self {
        let accounts = state.accounts.iter().map(|(&id, account)| (id, account)).collect();
        Self { checkpoint, state, accounts, nodes: state.log.iter_peaks().collect() }
    }

    fn from_statement(statement: &'a VerifiedStatement) -> Self {
        let mut history = Self::new(statement.certificate().map(|each| &each.checkpoint), &statement.state);
        history.accounts.extend(statement.source.archived.iter().map(|(&id, archived)| (id, &archived.account)));
        let mut log = statement.source.state.as_ref().map(|state| state.log.clone()).unwrap_or_default();
        history.nodes.extend(log.iter_peaks());
        for record in &statement.tail_records {
            log.append_leaf_with(merkle::hash_record(record), |level, index, hash| {
                history.nodes.insert((level, index), *hash);
            });
        }
        history
    }

    fn check_against(&self, other: &Self) -> Result<(), Contradiction> {
        let is_shorter = self.state.log.length() <= other.state.log.length();
        let (shorter, longer) = if is_shorter { (self, other) } else { (other, self) };
        let checkpoints = self.checkpoint.zip(other.checkpoint);
        ensure(checkpoints.is_none_or(|(first, second)| !first.conflicts_with(second)), Contradiction::Checkpoints)?;
        for (&(level, index), hash) in &shorter.nodes {
            let is_equal = longer.nodes.get(&(level, index)).is_none_or(|other_hash| other_hash == hash);
            ensure(is_equal, Contradiction::Log((index + 1) << level))?;
        }
        let head = (shorter.state.log.length(), shorter.state.log.compute_root());
        for (length, root) in shorter.state.recent_log_roots.clone().into_iter().chain([head]) {
            let is_equal = longer.state.recent_log_roots.get(&length).is_none_or(|other_root| *other_root == root);
            ensure(is_equal, Contradiction::Log(length))?;
        }
        ensure(longer.state.is_dissolved || !shorter.state.is_dissolved, Contradiction::Dissolution)?;
        shorter.accounts.iter().try_for_each(|(&id, earlier)| {
            let is_kept = (longer.accounts.get(&id))
                .map_or(id.0 < longer.state.account_count, |later| can_account_follow(earlier, later));
            ensure(is_kept, Contradiction::Account(id))
        })
    }
}

/// Returns the sum of the transfers that `account` received.
pub(crate) fn get_received_total(account: &Account) -> i128 {
    account.get_net_transfers() + i128::from(account.spent_total)
}

/// Returns whether further records can turn `earlier` into `later`. If so, `later` has every payment of `earlier`.
fn can_account_follow(earlier: &Account, later: &Account) -> bool {
    let get_history = |account: &Account| (account.record_count, account.history_digest);
    let get_entries = |account: &Account| (account.next_nonce, account.entry_digest, account.spent_total);
    earlier.key == later.key
        && (earlier.record_count < later.record_count || get_history(earlier) == get_history(later))
        && (earlier.next_nonce < later.next_nonce || get_entries(earlier) == get_entries(later))
        && earlier.spent_total <= later.spent_total
        && earlier.deposits.iter().all(|deposit| deposit.total <= later.get_series_total(deposit.series))
        // The refunds that other hosts sign reduce this total for a stall's takings.
        && (earlier.id == AccountId(0) || get_received_total(earlier) <= get_received_total(later))
}

impl Ledger {
    /// Compares this ledger with `other`, each with its latest certificate. The statements of the two then show a
    /// contradiction too. `None` does not prove that one log extends the other, which takes [`Subtrees`].
    pub fn find_contradiction(&self, other: &Self, certificates: [Option<&Certificate>; 2]) -> Option<Contradiction> {
        let [own_checkpoint, other_checkpoint] = certificates.map(|each| Some(&each?.checkpoint));
        History::new(own_checkpoint, &self.state).check_against(&History::new(other_checkpoint, &other.state)).err()
    }
}

/// Two statements of one group that no single history holds. `S` is [`VerifiedStatement`] after verification.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryConflict<S = Statement> {
    /// Each proves one of the histories.
    pub statements: [S; 2],
    /// They cover the log of each statement, if the statements alone show no contradiction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub subtrees: Option<[Subtrees; 2]>,
}

impl HistoryConflict {
    /// Returns the proof that one of `others` contradicts `statement`. All must belong to one group.
    pub fn find(statement: &VerifiedStatement, others: &[VerifiedStatement]) -> Option<Self> {
        let history = History::from_statement(statement);
        let other = others.iter().find(|other| History::from_statement(other).check_against(&history).is_err())?;
        Some(Self { statements: [other, statement].map(|each| each.source.clone()), subtrees: None })
    }

    /// Checks both statements, and that they contradict each other.
    pub fn verify(self, verifier: &dyn Verifier) -> Result<HistoryConflict<VerifiedStatement>, ProofError> {
        let [first, second] = self.statements;
        let statements = [first.verify(verifier)?, second.verify(verifier)?];
        let conflict = HistoryConflict { statements, subtrees: self.subtrees };
        conflict.find_contradiction().ok_or(ProofError::Invalid("the two statements do not contradict each other"))?;
        Ok(conflict)
    }
}

impl HistoryConflict<VerifiedStatement> {
    pub(crate) fn find_contradiction(&self) -> Option<Contradiction> {
        let [first, second] = &self.statements;
        let mut histories = (first.group() == second.group()).then(|| [first, second].map(History::from_statement))?;
        for (history, subtrees) in histories.iter_mut().zip(self.subtrees.iter().flatten()) {
            let (log, nodes) = subtrees.compute_nodes()?;
            history.nodes.extend((log == history.state.log).then_some(nodes)?);
        }
        histories[0].check_against(&histories[1]).err()
    }
}
