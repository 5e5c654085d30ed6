//! Statements and receipts, and the checkpoints that they need.

use std::time::Duration;

use huddle_ledger::{Proof, Receipt, Statement};
use huddle_store::{CertifiedState, Direction};
use huddle_types::{Account, Certificate, Instant, Item, LogRecord, Position, RecordBody};

use super::Engine;
use crate::{AccountBalance, AccountLabel, Error, Result, StatementView};

/// Settlement pays only what a checkpoint covers, and an idle group starts none by itself. So the first voter requests
/// one this long after a payment. A busy group's periodic checkpoint comes earlier.
const CERTIFICATION_TIMEOUT: Duration = Duration::from_secs(20);
/// Each later voter of the roster waits this much longer, in case those before it are absent.
const CERTIFICATION_DELAY_PER_VOTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Certification {
    /// The first record that moved money after the last checkpoint, and the start of its timeout.
    uncovered: Option<(Position, Instant)>,
    /// The log's length when this node last requested a checkpoint.
    requested_length: u64,
}

impl Engine {
    /// Returns the statement at the latest certified checkpoint, with the later final entries. It needs no quorum. If
    /// there are such entries, it also requests a checkpoint, so that a later call covers them.
    pub fn export_statement(&mut self, now: Instant) -> Result<StatementView> {
        self.begin_call(now);
        let head_length = self.report.head.length;
        self.request_checkpoint(head_length.saturating_sub(1));
        let (certified, chain) = self.read_certified_chain()?;
        let checkpoint = &certified.certificate.checkpoint;
        let uncertified_entry_count = head_length.saturating_sub(checkpoint.log_length);
        let later =
            self.store.read_log(checkpoint.log_length, Direction::Ascending, uncertified_entry_count as usize)?;
        let later = later.into_iter().map(|(_, record)| record).collect();
        let (genesis, archived_accounts) = (self.ledger.genesis().clone(), self.store.list_archived_accounts()?);
        let statement = Statement::new(genesis, chain, &certified.state.snapshot, &archived_accounts, later)
            .map_err(|error| Error::Storage(error.to_string()))?;
        let build_balance = |account: &Account| AccountBalance {
            account: AccountLabel { id: account.id.0, key: Some(account.key), name: account.name.to_string() },
            balance: account.balance,
        };
        Ok(StatementView {
            is_closed: checkpoint.is_closing,
            log_length: checkpoint.log_length,
            uncertified_entry_count,
            missing_account_count: statement.get_missing_account_count() as u64,
            balances: statement.list_accounts().into_iter().map(build_balance).collect(),
            file: Proof::Statement(Box::new(statement)).to_json(),
        })
    }

    /// Returns the proof file that shows the entry at `position` to be final. If no certified checkpoint covers the
    /// entry yet, it requests one and fails with [`Error::NotCertified`].
    pub fn export_receipt(&mut self, now: Instant, position: Position) -> Result<String> {
        self.begin_call(now);
        let record = self.get_final_record(position)?;
        self.request_checkpoint(position);
        if self.order.own_account.is_some_and(|own| record.get_involved_accounts().contains(&own)) {
            self.catch_up.request_inclusion_proof(self.now, position);
        }
        let mut archived_accounts = Vec::new();
        for account in record.get_involved_accounts() {
            archived_accounts.extend(self.store.get_archived_account(account)?);
        }
        let (certified, chain) = self.read_certified_chain()?;
        let log_length = Some(certified.certificate.checkpoint.log_length).filter(|&length| position < length);
        let proof = self.store.build_inclusion_proof(position, log_length.ok_or(Error::NotCertified)?)?;
        let (genesis, snapshot) = (self.ledger.genesis().clone(), &certified.state.snapshot);
        let receipt = proof
            .and_then(|proof| Receipt::new(genesis, chain, snapshot, &archived_accounts, (position, record, proof)));
        Ok(Proof::Receipt(Box::new(receipt.ok_or(Error::LogUnavailable { position })?)).to_json())
    }

    pub(super) fn get_final_record(&self, position: Position) -> Result<LogRecord> {
        let length = self.ledger.log().length();
        match self.is_current() {
            true if position >= length => {
                Err(Error::for_parameter("position")(format!("{position} is beyond the log's {length} entries")))
            }
            false if position >= self.report.head.length => Err(Error::NotCaughtUp),
            _ => self.store.get_record(position)?.ok_or(Error::LogUnavailable { position }),
        }
    }

    fn read_certified_chain(&self) -> Result<(&CertifiedState, Vec<Certificate>)> {
        let certified = self.store.get_certified_state().ok_or(Error::NotCertified)?;
        let chain = self.store.read_chain(&self.ledger.genesis().get_initial_roster())?;
        Ok((certified, chain.ok_or(Error::ChainUnavailable)?))
    }

    /// Asks for a checkpoint, unless one that covers `position` has started or was requested.
    pub(super) fn request_checkpoint(&mut self, position: Position) {
        let covered_length = self.ledger.get_checkpointed_length().max(self.certification.requested_length);
        if position >= covered_length && self.creator.voter.is_some() {
            self.certification.requested_length = self.ledger.log().length().max(1);
            self.submit_item(Item::RequestCheckpoint);
        }
    }

    /// Starts [`CERTIFICATION_TIMEOUT`] if `record`, which was just executed, moved money.
    pub(super) fn track_certification(&mut self, position: Position, record: &LogRecord) {
        if record.as_applied_transfer().is_some() || matches!(record.body, RecordBody::Funded { .. }) {
            self.certification.uncovered = self.get_uncovered_record().or(Some((position, self.now)));
        }
    }

    fn get_uncovered_record(&self) -> Option<(Position, Instant)> {
        self.certification.uncovered.filter(|&(position, _)| position >= self.ledger.get_checkpointed_length())
    }

    /// Requests a checkpoint if money has moved since the last one.
    pub(super) fn certify_payments(&mut self) {
        if let Some((position, _)) = self.get_uncovered_record() {
            self.request_checkpoint(position);
        }
    }

    pub(super) fn certify_overdue_payments(&mut self) {
        let Some((_, since)) = self.get_uncovered_record() else { return };
        let Some(index) = self.creator.voter.and_then(|voter| self.ledger.roster().find_index(voter)) else { return };
        if self.check_timer(since + CERTIFICATION_TIMEOUT + CERTIFICATION_DELAY_PER_VOTER * index as u32) {
            self.certify_payments();
        }
    }
}
