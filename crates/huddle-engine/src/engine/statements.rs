//! Statements and receipts, and the checkpoints that they need.

use huddle_ledger::{Clearing, Payment, Proof, Receipt, Statement};
use huddle_store::Result as StoreResult;
use huddle_types::{AccountId, ArchivedAccount, Instant, Item, LogRecord, Position};

use super::Engine;
use crate::{AccountBalance, AccountLabel, Error, PaymentView, Result, StatementView};

#[derive(Default)]
pub(super) struct Certification {
    /// The log's length when this node last requested a checkpoint.
    requested_length: u64,
    was_awaiting_chain: bool,
}

impl Engine {
    /// Returns the statement of every entry that this node knows to be final. It needs no contact with the group.
    pub fn export_statement(&mut self, now: Instant) -> Result<StatementView> {
        self.begin_call(now);
        let log_length = self.ledger.log().length();
        self.request_checkpoint(log_length.saturating_sub(1));
        let statement = self.build_statement(&self.store.list_archived_accounts()?)?;
        let (accounts, missing_account_count) = statement.list_accounts(&self.ledger);
        let clearing = Clearing::new(&accounts, Some(self.ledger.genesis().issuer));
        let build_label = |id: AccountId| {
            let account = accounts[accounts.partition_point(|account| account.id < id)];
            AccountLabel { id: id.0, key: Some(account.key), name: account.name.to_string() }
        };
        let saturate = |amount: i128| amount.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
        let balances = accounts.iter().zip(clearing.accounts).map(|(account, cleared)| AccountBalance {
            account: build_label(account.id),
            balance: account.balance,
            owed_by_issuer: cleared.owed_by_issuer,
            cash_held: saturate(cleared.cash_held),
            net: saturate(cleared.net),
        });
        let payments = clearing.payments.into_iter().map(|Payment { payer, payee, amount }| PaymentView {
            payer: build_label(payer),
            payee: build_label(payee),
            amount,
        });
        Ok(StatementView {
            is_closed: self.ledger.is_dissolved(),
            log_length,
            uncertified_entry_count: log_length - self.get_certified_length(),
            missing_account_count: missing_account_count as u64,
            balances: balances.collect(),
            payments: payments.collect(),
            unpaid_requests: (self.ledger.iter_open_requests())
                .map(|(position, open)| self.describe_open_request(position, open))
                .collect::<Result<_>>()?,
            file: Proof::Statement(Box::new(statement)).to_json(),
        })
    }

    /// Returns the proof file that shows the entry at `position` to be final, and that settlement accepts as a
    /// statement. If no checkpoint covers the entry yet, it also requests one, which makes a later receipt shorter.
    pub fn export_receipt(&mut self, now: Instant, position: Position) -> Result<String> {
        self.begin_call(now);
        let record = self.get_final_record(position)?;
        self.request_checkpoint(position);
        let mut archived_accounts = Vec::new();
        for account in record.get_involved_accounts() {
            archived_accounts.extend(self.store.get_archived_account(account)?);
        }
        let certified_length = self.get_certified_length();
        let receipt = if position < certified_length {
            if self.order.own_account.is_some_and(|own| record.get_involved_accounts().contains(&own)) {
                self.catch_up.request_inclusion_proof(self.now, position);
            }
            let statement = self.read_certified_statement(&archived_accounts)?.sign(&self.secret_key);
            (self.store.build_inclusion_proof(position, certified_length)?)
                .and_then(|proof| Receipt::from_checkpoint(statement, (position, record, proof)))
                .ok_or(Error::LogUnavailable { position })?
        } else {
            Receipt::from_tail(self.build_statement(&archived_accounts)?, position, record)
        };
        Ok(Proof::Receipt(Box::new(receipt)).to_json())
    }

    fn get_certified_length(&self) -> u64 {
        self.store.get_certified_state().map_or(0, |certified| certified.certificate.checkpoint.log_length)
    }

    /// Returns the statement of the ledger's whole log.
    pub(super) fn build_statement(&mut self, archived_accounts: &[ArchivedAccount]) -> Result<Statement> {
        // An exported event is a sent one: if a crash lost it, the node would sign its sequence number again.
        if self.commits.last_synced_event != self.local.last_event {
            self.sync_for_client(|_| {})?;
        }
        let statement = self.read_certified_statement(archived_accounts)?;
        if self.ledger.log().length() == self.get_certified_length() {
            return Ok(statement.sign(&self.secret_key));
        }
        let events = self.store.read_journal()?.collect::<StoreResult<_>>()?;
        Ok(statement.with_tail(events, &self.ledger, archived_accounts).sign(&self.secret_key))
    }

    fn read_certified_statement(&self, archived_accounts: &[ArchivedAccount]) -> Result<Statement> {
        let genesis = self.ledger.genesis().clone();
        let Some(certified) = self.store.get_certified_state() else {
            return self.has_ledger().then(|| Statement::from_genesis(genesis)).ok_or(Error::NotCertified);
        };
        let chain = self.store.read_chain(&genesis.get_initial_roster())?.ok_or(Error::ChainUnavailable)?;
        Statement::new(genesis, chain, &certified.state.snapshot, archived_accounts)
            .map_err(|error| Error::Storage(error.to_string()))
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

    /// Returns whether this customer cannot export a statement yet. It walks off as soon as it sees a payment as final,
    /// so it reports none until then. An invited member stays, and backfills the chain.
    pub(super) fn awaits_certificate_chain(&self) -> bool {
        !self.store.get_missing_epochs().is_empty()
            && self.is_customer()
            && matches!(self.store.read_chain(&self.ledger.genesis().get_initial_roster()), Ok(None))
    }

    /// Releases the results that waited for the chain.
    pub(super) fn track_certificate_chain(&mut self) {
        let is_awaiting = self.awaits_certificate_chain();
        if std::mem::replace(&mut self.certification.was_awaiting_chain, is_awaiting) && !is_awaiting {
            self.report.request_sync(self.now);
        }
    }

    /// Asks for a checkpoint, unless one that covers `position` has started or was requested.
    pub(super) fn request_checkpoint(&mut self, position: Position) {
        let covered_length = self.ledger.get_checkpointed_length().max(self.certification.requested_length);
        if position >= covered_length && self.creator.voter.is_some() {
            self.certification.requested_length = self.ledger.log().length().max(1);
            self.submit_item(Item::RequestCheckpoint);
        }
    }
}
