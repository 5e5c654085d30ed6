//! Two histories of one group, which only dishonest voters can make final.

use std::collections::BTreeMap;

use huddle_types::{Account, AccountId, Certificate, Checkpoint, Fingerprint, GroupId, Verifier};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;

use crate::execution::ensure;
use crate::merkle::{self, Nodes, Subtrees};
use crate::state::State;
use crate::{Ledger, ProofError, SalesIndex, Statement, VerifiedStatement};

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
    /// The longer log's sales index does not extend the shorter one's.
    #[error("the longer one lacks a sale or a refund of the other")]
    Sales,
}

/// What a ledger or a statement shows of its history.
struct History<'a> {
    group: GroupId,
    checkpoint: Option<&'a Checkpoint>,
    state: &'a State,
    sales: &'a SalesIndex,
    accounts: BTreeMap<AccountId, &'a Account>,
    nodes: Nodes,
}

impl<'a> History<'a> {
    fn new(group: GroupId, checkpoint: Option<&'a Checkpoint>, state: &'a State, sales: &'a SalesIndex) -> Self {
        let accounts = state.accounts.iter().map(|(&id, account)| (id, account)).collect();
        Self { group, checkpoint, state, sales, accounts, nodes: state.log.iter_peaks().collect() }
    }

    fn from_statement(statement: &'a VerifiedStatement) -> Self {
        let mut history = Self::new(
            *statement.group(),
            statement.certificate().map(|each| &each.checkpoint),
            &statement.state,
            statement.sales(),
        );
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
        ensure(longer.sales.has_prefix(&shorter.sales.head()), Contradiction::Sales)?;
        for (id, fingerprint) in longer.state.archive.iter_key_fingerprints() {
            let has_key = |earlier: &&Account| Fingerprint::compute(&self.group, &earlier.key.0) == fingerprint;
            ensure(shorter.accounts.get(&id).is_none_or(has_key), Contradiction::Account(id))?;
        }
        shorter.accounts.iter().try_for_each(|(&id, earlier)| {
            let is_kept = (longer.accounts.get(&id))
                .map_or(id.0 < longer.state.account_count, |later| can_account_follow(earlier, later));
            ensure(is_kept, Contradiction::Account(id))
        })
    }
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
        && (earlier.id == AccountId(0) || earlier.get_received_total() <= later.get_received_total())
}

/// Compares each account in `statements` with its previous version among them.
fn find_account_conflict(statements: &[VerifiedStatement]) -> Option<[&VerifiedStatement; 2]> {
    let mut versions = BTreeMap::new();
    statements.iter().find_map(|statement| {
        statement.list_accounts().into_iter().find_map(|account| {
            let (previous, earlier) = versions.insert(account.id, (statement, account))?;
            let is_shorter = previous.log().length() <= statement.log().length();
            (is_shorter && !can_account_follow(earlier, account)).then_some([previous, statement])
        })
    })
}

impl Ledger {
    /// Compares this ledger with `other`, each with its latest certificate. The statements of the two then show a
    /// contradiction too. `None` does not prove that one log extends the other, which takes [`Subtrees`].
    pub fn find_contradiction(&self, other: &Self, certificates: [Option<&Certificate>; 2]) -> Option<Contradiction> {
        let [own_checkpoint, other_checkpoint] = certificates.map(|each| Some(&each?.checkpoint));
        let own = History::new(self.group, own_checkpoint, &self.state, &self.sales);
        own.check_against(&History::new(other.group, other_checkpoint, &other.state, &other.sales)).err()
    }
}

/// Two statements of one group that no single history holds. `S` is [`VerifiedStatement`] after verification.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryConflict<S = Statement> {
    /// Each proves one of the histories.
    pub statements: [S; 2],
    /// They cover the log of each statement, if the statements alone show no contradiction. An empty one adds nothing.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_subtrees")]
    pub subtrees: Option<[Subtrees; 2]>,
}

fn deserialize_subtrees<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<[Subtrees; 2]>, D::Error> {
    let Some(json) = Option::<Box<RawValue>>::deserialize(deserializer)? else { return Ok(None) };
    // A file of release 0.2 covers only the second statement.
    (serde_json::from_str(json.get()).map(|second| Some([Subtrees::default(), second])))
        .or_else(|_| serde_json::from_str(json.get()))
        .map_err(serde::de::Error::custom)
}

impl VerifiedStatement {
    /// Returns the longest of `statements` in each history that they show, longest first. They must belong to one
    /// group, and be sorted by increasing log length.
    pub fn list_history_heads(statements: &[Self]) -> Vec<&Self> {
        let mut heads: Vec<(&Self, History)> = Vec::new();
        for statement in statements.iter().rev() {
            let history = History::from_statement(statement);
            if heads.iter().all(|(_, head)| history.check_against(head).is_err()) {
                heads.push((statement, history));
            }
        }
        heads.into_iter().map(|(statement, _)| statement).collect()
    }
}

impl HistoryConflict {
    /// Returns the proof that one of `others` contradicts `statement`, or that two of them disagree on an account. All
    /// must belong to one group, and `others` should be sorted by increasing log length.
    pub fn find(statement: &VerifiedStatement, others: &[VerifiedStatement]) -> Option<Self> {
        let history = History::from_statement(statement);
        let other = others.iter().find(|other| History::from_statement(other).check_against(&history).is_err());
        let pair = other.map(|other| [other, statement]).or_else(|| find_account_conflict(others))?;
        Some(Self { statements: pair.map(|each| each.source.clone()), subtrees: None })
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
        let pairs = histories.iter_mut().zip(self.subtrees.iter().flatten());
        for (history, subtrees) in pairs.filter(|(_, subtrees)| !subtrees.0.is_empty()) {
            let (log, nodes) = subtrees.compute_nodes()?;
            history.nodes.extend((log == history.state.log).then_some(nodes)?);
        }
        histories[0].check_against(&histories[1]).err()
    }
}
