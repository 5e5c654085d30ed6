//! Judges promises P1 to P6 from the history.

mod audit;
mod exposure;
mod finality;
mod prefix;
mod receipts;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::audit::Audit;
use self::exposure::Exposure;
use self::finality::Finality;
use self::prefix::Prefixes;
use self::receipts::Receipts;
use super::members::Members;
use super::transfers::Transfers;
use crate::backend::NodeId;
use crate::history::{Content, Record};

/// One defect can break a promise at every later entry, so only the first violations are kept.
const MAX_VIOLATIONS_PER_PROMISE: usize = 20;

/// What Huddle guarantees while fewer than a third of each epoch's voters are dishonest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promise {
    /// A final transfer has one position and one result, and is never reversed.
    P1,
    /// All honest members see the same ordered prefix.
    P2,
    /// Joins and leaves are ordered entries that take effect at a defined point.
    P3,
    /// Without a quorum, nothing is confirmed.
    P4,
    /// A forker is exposed by a proof that anyone can check.
    P5,
    /// Crashes, pauses and disk faults cost time, never a right answer.
    P6,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The time of the record that revealed it.
    pub time_us: u64,
    /// The group of that record.
    pub group: usize,
    /// The node of that record.
    pub node: NodeId,
    /// The contradiction.
    pub message: String,
}

/// The result of checking one record.
type Verdict = Result<(), (Promise, String)>;

/// Returns a violation of `$promise` with the formatted message unless `$condition` holds.
macro_rules! require {
    ($promise:ident, $condition:expr, $($message:tt)+) => {{
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(($crate::analysis::Promise::$promise, format!($($message)+)));
        }
    }};
}
use require;

#[derive(Default)]
pub(super) struct Checker {
    violations: Vec<Violation>,
    finality: Finality,
    prefixes: Prefixes,
    audit: Audit,
    exposure: Exposure,
    receipts: Receipts,
    rosters: BTreeMap<u64, Vec<NodeId>>,
}

impl Checker {
    /// `members` has processed `record`, and `transfers` has not.
    pub fn handle_record(&mut self, record: &Record, members: &Members, transfers: &Transfers) {
        let verdicts = [
            self.check_node(record, members),
            self.finality.check_record(record, members, transfers),
            self.prefixes.check_record(record, members),
            self.audit.check_record(record, members, transfers, &self.finality),
            self.exposure.check_record(record, members),
            self.receipts.check_record(record, &self.rosters, &self.finality),
        ];
        for (promise, message) in verdicts.into_iter().filter_map(Result::err) {
            if self.violations.iter().filter(|known| known.promise == promise).count() < MAX_VIOLATIONS_PER_PROMISE {
                let &Record { time_us, group, node, .. } = record;
                tracing::error!(time_us, %node, "{promise:?} is violated: {message}");
                self.violations.push(Violation { promise, time_us, group, node, message });
            }
        }
    }

    pub fn list_violations(&self) -> &[Violation] {
        &self.violations
    }

    /// Returns, for each forker, whether every honest voter holds a proof against it.
    pub fn list_exposures(&self, members: &Members) -> Vec<bool> {
        members.list_forkers().map(|(_, forker)| self.exposure.is_exposed(&forker.key, members)).collect()
    }

    pub fn count_audited_entries(&self) -> u64 {
        self.audit.entry_count
    }

    pub fn count_receipts(&self) -> u64 {
        self.receipts.count_receipts(self.audit.entry_count)
    }

    fn check_node(&mut self, record: &Record, members: &Members) -> Verdict {
        match &record.content {
            Content::Roster { epoch, voters } => {
                let known = self.rosters.entry(*epoch).or_insert_with(|| voters.clone());
                require!(P3, known == voters, "epoch {epoch} has two rosters: {known:?} and {voters:?}");
            }
            Content::Crash { reason } => require!(P6, !members.is_honest(record.node), "the node stopped: {reason}"),
            _ => {}
        }
        Ok(())
    }
}
