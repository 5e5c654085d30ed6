//! The transfers that show where the takings went, in a stall whose founder can spend them. A state has only their sums.

use huddle_types::{AccountId, Amount, Genesis, InclusionProof, LogRecord, Position, Purpose};
use serde::{Deserialize, Serialize};

use crate::execution::ensure;
use crate::merkle::{hash_record, verify_proof};
use crate::sales::TAKINGS;
use crate::{Ledger, ProofError, Statement, VerifiedStatement};

/// Bounds what the other accounts' transfers add to a statement. With more, settlement estimates them from the totals.
const MAX_MEMBER_TRANSFERS: usize = 4096;

/// An applied transfer that [`TransferSelector`] has selected, with its proof in the statement's log.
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

/// The content of a [`FounderTransfer`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ListedTransfer {
    /// The account whose spent total includes it.
    pub signer: AccountId,
    /// Its recipient.
    pub payee: AccountId,
    /// Its amount.
    pub amount: Amount,
    /// The position of the payment that it refunds.
    pub refunded_position: Option<Position>,
}

impl ListedTransfer {
    fn from_record(record: &LogRecord) -> Option<Self> {
        let (signer, transfer) = record.as_applied_transfer()?;
        let refunded_position =
            if let Purpose::Refund(position) = transfer.get_purpose() { Some(position) } else { None };
        Some(Self { signer, payee: transfer.payee, amount: transfer.amount, refunded_position })
    }
}

impl FounderTransfer {
    /// Returns whether the statements of the group of `genesis` list these: it is a stall without a vendor identity.
    pub fn is_needed(genesis: &Genesis) -> bool {
        genesis.get_takings_account().is_some() && genesis.extension.vendor.is_none()
    }
}

/// Selects the records for [`Statement::with_founder_transfers`]. Call [`Self::add_record`] from the end of the log backwards,
/// until [`Self::is_complete`] or the log's start.
///
/// It selects the founder's transfers and the refunds to the founder. If the founder has paid anybody, and a batch can pay the
/// takings before the close, it selects all other transfers too, unless there are more than 4,096.
pub struct TransferSelector {
    unlisted_total: Amount,
    has_founder_payment: bool,
    founder_records: Vec<(Position, LogRecord)>,
    /// `None` if they are not needed, or too many.
    member_records: Option<Vec<(Position, LogRecord)>>,
}

impl TransferSelector {
    /// Starts a selection from the log of `ledger`.
    pub fn new(ledger: &Ledger) -> Self {
        let founder = ledger.get_account(TAKINGS).filter(|_| FounderTransfer::is_needed(ledger.genesis()));
        Self {
            unlisted_total: founder.map_or(0, |account| account.spent_total),
            has_founder_payment: false,
            founder_records: Vec::new(),
            member_records: ledger.genesis().restricts_ticket_value().then(Vec::new),
        }
    }

    /// Returns whether no earlier record can be selected.
    pub fn is_complete(&self) -> bool {
        self.unlisted_total == 0 && !(self.has_founder_payment && self.member_records.is_some())
    }

    /// Considers `record`, which is at `position`.
    pub fn add_record(&mut self, position: Position, record: LogRecord) {
        let Some(transfer) = ListedTransfer::from_record(&record) else { return };
        let is_refund = transfer.refunded_position.is_some();
        if transfer.signer == TAKINGS {
            self.unlisted_total = self.unlisted_total.saturating_sub(transfer.amount);
            self.has_founder_payment |= !is_refund;
        }
        if transfer.signer == TAKINGS || transfer.payee == TAKINGS && is_refund {
            self.founder_records.push((position, record));
        } else {
            self.member_records.take_if(|records| records.len() == MAX_MEMBER_TRANSFERS);
            if let Some(records) = &mut self.member_records {
                records.push((position, record));
            }
        }
    }

    /// Returns the selected records by increasing position, or none if a transfer of the founder is missing.
    pub fn into_records(self) -> Vec<(Position, LogRecord)> {
        if self.unlisted_total > 0 {
            return Vec::new();
        }
        let mut records = self.founder_records;
        records.extend(self.member_records.filter(|_| self.has_founder_payment).into_iter().flatten());
        records.sort_by_key(|&(position, _)| position);
        records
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
    /// Checks the proof of each listed transfer.
    pub(crate) fn check_founder_transfers(&self) -> Result<(), ProofError> {
        let (transfers, length, root) =
            (&self.source.founder_transfers, self.log().length(), self.log().compute_root());
        let is_proven = |FounderTransfer { position, record, proof }: &FounderTransfer| {
            record.as_applied_transfer().is_some() && verify_proof(proof, hash_record(record), *position, length, &root)
        };
        ensure(
            transfers.is_sorted_by(|left, right| left.position < right.position) && transfers.iter().all(is_proven),
            ProofError::Invalid("founder_transfers do not match the statement's log"),
        )
    }

    /// Iterates over the listed transfers. Those of an account are complete exactly if they sum to its spent total.
    pub fn iter_listed_transfers(&self) -> impl Iterator<Item = (Position, ListedTransfer)> {
        let transfers = self.source.founder_transfers.iter();
        transfers.filter_map(|each| Some((each.position, ListedTransfer::from_record(&each.record)?)))
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::{DirectVerifier, Operation};

    use super::*;
    use crate::testing::{FOUNDER, TestGroup, create_genesis};
    use crate::{Proof, verify_proof_file};

    #[test]
    fn transfers_are_listed_only_if_each_is_proven_once() {
        let mut group = TestGroup::with_voters(Genesis { credit_limit: 10, ..create_genesis(0) }, 2);
        for amount in [2, 2, 3] {
            group.submit_operation(FOUNDER, Operation::new_transfer(AccountId(1), amount)).unwrap();
        }
        group.certify_checkpoint();
        let records = (0..).zip(group.log.clone()).filter(|(_, record)| record.as_applied_transfer().is_some());
        let all = group.prove_transfers(records);
        let count_payments = |transfers: &[FounderTransfer]| {
            let statement = group.export_statement().with_founder_transfers(transfers.to_vec());
            match verify_proof_file(Proof::Statement(Box::new(statement)).to_json().as_bytes(), None, &DirectVerifier) {
                Ok(Proof::Statement(statement)) => Some(statement.iter_listed_transfers().count()),
                _ => None,
            }
        };
        assert_eq!([count_payments(&all), count_payments(&all[1..])], [Some(3), Some(2)]);
        assert_eq!(count_payments(&[all[0].clone(), all[0].clone(), all[2].clone()]), None);
        assert_eq!(count_payments(&[FounderTransfer { record: all[2].record.clone(), ..all[0].clone() }]), None);
    }
}
