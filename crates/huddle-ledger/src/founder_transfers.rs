//! The transfers of a founder that can spend its stall's takings. A state has only their sum, and not their payees.

use huddle_types::{AccountId, Amount, Genesis, InclusionProof, LogRecord, Position, Purpose};
use serde::{Deserialize, Serialize};

use crate::execution::ensure;
use crate::merkle::{hash_record, verify_proof};
use crate::{ProofError, Statement, VerifiedStatement};

/// An applied transfer from account 0, with its proof in the statement's log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FounderTransfer {
    /// The position of `record`.
    pub position: Position,
    /// The entry and its result.
    pub record: LogRecord,
    /// Against the statement's last record.
    pub proof: InclusionProof,
}

/// A transfer from account 0 to another account that is no refund.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FounderPayment {
    /// Its position in the log.
    pub position: Position,
    /// Its recipient.
    pub payee: AccountId,
    /// Its amount.
    pub amount: Amount,
}

impl FounderTransfer {
    /// Returns whether the statements of the group of `genesis` list these: it is a stall without a vendor identity.
    pub fn is_needed(genesis: &Genesis) -> bool {
        genesis.get_takings_account().is_some() && genesis.extension.vendor.is_none()
    }

    /// Returns the amount of `record`, if it is an applied transfer from account 0.
    pub fn find_amount(record: &LogRecord) -> Option<Amount> {
        record.as_applied_transfer().filter(|&(payer, _)| payer == AccountId(0)).map(|(_, transfer)| transfer.amount)
    }
}

impl Statement {
    /// Adds `transfers`, by increasing position. Release 0.5.0 ignores them.
    pub fn with_founder_transfers(mut self, transfers: Vec<FounderTransfer>) -> Self {
        self.founder_transfers = transfers;
        self
    }
}

impl VerifiedStatement {
    /// Checks the proof of each of the founder's transfers.
    pub(crate) fn check_founder_transfers(&self) -> Result<(), ProofError> {
        let (transfers, length, root) =
            (&self.source.founder_transfers, self.log().length(), self.log().compute_root());
        let is_proven = |FounderTransfer { position, record, proof }: &FounderTransfer| {
            FounderTransfer::find_amount(record).is_some()
                && verify_proof(proof, hash_record(record), *position, length, &root)
        };
        ensure(
            transfers.is_sorted_by(|left, right| left.position < right.position) && transfers.iter().all(is_proven),
            ProofError::Invalid("founder_transfers do not match the statement's log"),
        )
    }

    /// Lists all that the founder has paid to others, or returns `None` if the file's transfers do not sum to its spent total.
    pub fn list_founder_payments(&self) -> Option<Vec<FounderPayment>> {
        let founder = self.state.accounts.get(&AccountId(0))?;
        let (mut payments, mut total) = (Vec::new(), 0_u128);
        for FounderTransfer { position, record, .. } in &self.source.founder_transfers {
            let (_, transfer) = record.as_applied_transfer()?;
            total += u128::from(transfer.amount);
            if !matches!(transfer.get_purpose(), Purpose::Refund(_)) && transfer.payee != founder.id {
                payments.push(FounderPayment { position: *position, payee: transfer.payee, amount: transfer.amount });
            }
        }
        (total == founder.spent_total.into()).then_some(payments)
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{DirectVerifier, Operation};

    use super::*;
    use crate::testing::{FOUNDER, TestGroup, create_genesis};
    use crate::{Proof, verify_proof_file};

    #[test]
    fn payments_are_listed_only_if_all_are_proven_once() {
        let mut group = TestGroup::with_voters(Genesis { credit_limit: 10, ..create_genesis(0) }, 2);
        for amount in [2, 2, 3] {
            group.submit_operation(FOUNDER, Operation::new_transfer(AccountId(1), amount)).unwrap();
        }
        group.certify_checkpoint();
        let all = group.list_founder_transfers();
        let count_payments = |transfers: &[FounderTransfer]| {
            let statement = group.export_statement().with_founder_transfers(transfers.to_vec());
            match verify_proof_file(Proof::Statement(Box::new(statement)).to_json().as_bytes(), None, &DirectVerifier) {
                Ok(Proof::Statement(statement)) => Some(statement.list_founder_payments().map(|each| each.len())),
                _ => None,
            }
        };
        assert_eq!([count_payments(&all), count_payments(&all[1..])], [Some(Some(3)), Some(None)]);
        assert_eq!(count_payments(&[all[0].clone(), all[0].clone(), all[2].clone()]), None);
        assert_eq!(count_payments(&[FounderTransfer { record: all[2].record.clone(), ..all[0].clone() }]), None);
    }
}
