//! The last records of a log, in a form that verifies against the log's Merkle peaks.

use huddle_types::LogRecord;
use serde::{Deserialize, Serialize};

use crate::merkle::{Accumulator, Subtrees, hash_record};
use crate::{ProofError, VerifiedStatement};

/// The records from some position to the end of a log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogSuffix {
    /// They cover the earlier records.
    pub prefix: Subtrees,
    /// By increasing position.
    pub records: Vec<LogRecord>,
}

impl LogSuffix {
    /// Returns the records, if they are the last ones of `log`.
    pub(crate) fn verify(self, log: &Accumulator) -> Result<Vec<LogRecord>, ProofError> {
        let mut subtrees = self.prefix;
        subtrees.0.extend(self.records.iter().map(|record| (0, hash_record(record))));
        match subtrees.compute_nodes() {
            Some((tree, _)) if tree == *log => Ok(self.records),
            _ => Err(ProofError::Invalid("log_suffix does not match the statement's log")),
        }
    }
}

impl VerifiedStatement {
    /// Returns as many of the log's last records as the file proves.
    pub(crate) fn get_last_records(&self) -> &[LogRecord] {
        std::cmp::max_by_key(&self.tail_records, &self.suffix_records, |records| records.len())
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{DirectVerifier, Operation};

    use super::*;
    use crate::testing::{FOUNDER, TestGroup, create_genesis};
    use crate::{Proof, add_log_suffix, verify_proof_file};

    #[test]
    fn only_the_unaltered_end_of_the_log_verifies() {
        let mut group = TestGroup::with_voters(create_genesis(0), 2);
        group.submit_operation(FOUNDER, Operation::Barrier { salt: Default::default() }).unwrap();
        group.certify_checkpoint();
        let (file, log) = (Proof::Statement(Box::new(group.export_statement())).to_json(), &group.log);
        let is_valid = |prefix: &[LogRecord], records: &[LogRecord]| {
            let prefix = Subtrees(prefix.iter().map(|record| (0, hash_record(record))).collect());
            let file = add_log_suffix(&file, LogSuffix { prefix, records: records.to_vec() }).unwrap();
            verify_proof_file(file.as_bytes(), None, &DirectVerifier).is_ok()
        };
        assert!((0..=log.len()).all(|start| is_valid(&log[..start], &log[start..])));
        let reversed = Vec::from_iter(log.iter().rev().cloned());
        assert!(!is_valid(&[], &log[1..]) && !is_valid(&[], &log[..log.len() - 1]) && !is_valid(&[], &reversed));
    }
}
