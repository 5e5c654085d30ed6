//! Statements and receipts, and the checkpoints that they need.

mod chain_wait;
mod durable_prefix;

use huddle_ledger::{Clearing, GroupDebts, Payment, Proof, Receipt, Statement, Tail, merkle};
use huddle_store::{Direction, Result as StoreResult};
use huddle_types::{AccountId, ArchivedAccount, Instant, Item, LogRecord, Position, RecordBody};

use super::Engine;
use crate::tables::VENDOR_SEED;
use crate::{
    AccountBalance, AccountLabel, DebtReport, DebtsView, Error, PageQuery, PaymentView, Result, StatementView,
};

#[derive(Default)]
pub(super) struct Certification {
    /// The log's length when this node last requested a checkpoint.
    requested_length: u64,
    chain_wait: chain_wait::ChainWait,
    /// Replaces the journal during [`Engine::export_durable_state`].
    durable_tail: Option<Tail>,
}

impl Engine {
    /// Returns the statement of every entry that this node knows to be final. It needs no contact with the group.
    ///
    /// Until a returning node is current, it omits the entries that it has fetched since. Only a stall's `file` has them,
    /// because settlement pays for the sales in it, and the till may never return.
    ///
    /// If the store holds the vendor's key, that signs the `file` and lists the vendor's stalls among [`Self::get_known_stalls`].
    pub fn export_statement(&mut self, now: Instant) -> Result<StatementView> {
        self.begin_call(now);
        self.request_checkpoint(self.ledger.log().length().saturating_sub(1));
        let view = self.export_durable_state(|engine| engine.build_statement_view(true))?;
        if self.is_caught_up() || view.log_length == self.report.head.length {
            return Ok(view);
        }
        match self.report.retained_statement.clone() {
            Some(None) => Err(Error::NotCaughtUp),
            Some(Some(retained)) if retained.log_length < view.log_length => {
                let is_stall = self.ledger.genesis().get_takings_account().is_some();
                Ok(if is_stall {
                    StatementView { file: view.file, missing_sale_count: view.missing_sale_count, ..retained }
                } else {
                    retained
                })
            }
            _ => Ok(view),
        }
    }

    /// Keeps the statement of a returning node, before its first input can extend the ledger.
    pub(super) fn retain_reported_statement(&mut self) {
        if !self.is_caught_up() && self.report.retained_statement.is_none() {
            // A stall's retained `file` is never returned, and its sales would make each wake take linear time.
            let view = self.export_durable_state(|engine| engine.build_statement_view(false));
            self.report.retained_statement = Some(view.ok());
        }
    }

    /// Adds the held sale requests to `statement`. Returns how many requests are not held.
    fn add_sale_requests(&self, statement: &mut Statement) -> StoreResult<u64> {
        let certified_length = self.get_certified_length();
        let positions = self.ledger.sales().iter_applied_sales().map(|sale| sale.position);
        let positions = Vec::from_iter(positions.take_while(|&position| position < certified_length));
        let mut missing_count = positions.len();
        for batch in positions.chunks(PageQuery::MAX_LIMIT) {
            let records =
                self.store.read_held_records(batch[0]..batch[batch.len() - 1] + 1, Direction::Ascending, usize::MAX)?;
            let records = Vec::from_iter(records.into_iter().map(|(_, record)| record));
            missing_count = missing_count.saturating_sub(statement.add_sale_requests(&records));
        }
        Ok(missing_count as u64)
    }

    fn build_statement_view(&mut self, has_sales: bool) -> Result<StatementView> {
        let log_length = self.ledger.log().length();
        let archived_accounts = self.store.list_archived_accounts()?;
        let (mut statement, mut missing_sale_count) = (self.build_unindexed_statement(&archived_accounts)?, 0);
        if has_sales {
            statement = statement.with_sales_index(self.ledger.sales());
            missing_sale_count = self.add_sale_requests(&mut statement)?;
        }
        let has_debts = self.ledger.genesis().get_takings_account().is_none() || self.ledger.has_expenses();
        let mut debts = has_debts.then(|| GroupDebts::from_ledger(&self.ledger, &archived_accounts));
        // Former staff that has returned as a customer signs too.
        if let Some(seed) = self.store.get_row(&VENDOR_SEED, &())? {
            let exported_at_ms = self.wall_clock.get_unix_time_ms(self.now);
            statement = statement.sign_known_stalls(self.get_known_stalls(), exported_at_ms, &seed.to_secret_key());
        }
        let (accounts, missing_account_count) = statement.list_accounts(&self.ledger);
        let clearing = Clearing::from_ledger(&accounts, &self.ledger);
        // Backfill brings them too, but it is slow under load, and stops at a discard.
        if missing_account_count > 0 && !self.is_customer() {
            let ids = (0..(accounts.len() + missing_account_count) as u32).map(AccountId);
            for id in ids.filter(|id| accounts.binary_search_by_key(id, |account| account.id).is_err()) {
                self.catch_up.request_revival_proof(self.now, id);
            }
        }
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
            missing_sale_count,
            balances: balances.collect(),
            // A part of the balances would pair other payers and payees than the other members see.
            payments: if missing_account_count == 0 { payments.collect() } else { Vec::new() },
            unpaid_requests: (self.ledger.iter_open_requests())
                .map(|(position, open)| self.describe_open_request(position, open))
                .collect::<Result<_>>()?,
            carried_entry_count: debts.as_mut().map_or(0, GroupDebts::remove_carried_entries) as u64,
            debts: debts.map(|debts| DebtsView::sum_groups(&[DebtReport::from_final_state(debts, 0)], None)),
            file: Proof::Statement(Box::new(statement)).to_json(),
        })
    }

    /// Returns the proof file that shows the entry at `position` to be final, and that settlement accepts as a
    /// statement. If no checkpoint covers the entry yet, it also requests one, which makes a later receipt shorter.
    pub fn export_receipt(&mut self, now: Instant, position: Position) -> Result<String> {
        self.begin_call(now);
        let record = self.get_final_record(position)?;
        self.request_checkpoint(position);
        self.export_durable_state(|engine| engine.build_receipt(position, record))
    }

    fn build_receipt(&mut self, position: Position, record: LogRecord) -> Result<String> {
        let parties = record.get_involved_accounts();
        let own_party = self.order.own_account.filter(|own| parties.contains(own));
        let (mut archived_accounts, mut has_parties) = (Vec::new(), true);
        for id in parties {
            if self.ledger.is_archived(id) && self.store.find_revival_proof(&self.ledger, id)?.is_none() {
                self.catch_up.request_revival_proof(self.now, id);
                has_parties = false;
            }
            archived_accounts.extend(self.store.get_archived_account(id)?);
        }
        let (certified_length, mut receipt) = (self.get_certified_length(), None);
        if position >= certified_length {
            receipt = Some(Receipt::from_tail(self.build_statement(&archived_accounts)?, position, record.clone()));
        } else if let Some(proof) = self.store.build_inclusion_proof(position, certified_length)? {
            let statement = self
                .read_certified_statement(&archived_accounts)?
                .with_sales_index(self.ledger.sales())
                .sign(&self.secret_key);
            receipt = Receipt::from_checkpoint(statement, (position, record.clone(), proof));
        }
        if let (None, Some(account)) = (&receipt, own_party) {
            self.catch_up.request_inclusion_proof(self.now, position);
            let statement = (self.ledger.log().length(), self.build_statement(&archived_accounts)?);
            receipt = self.build_history_receipt(statement, (position, record.clone()), account)?;
            // A later checkpoint may have skipped own records, or the archiving of a party.
            if (receipt.is_none() || !has_parties)
                && let Some(statement) = self.find_replaced_statement(position + 1)?
            {
                receipt = self.build_history_receipt(statement, (position, record), account)?.or(receipt);
            }
        }
        Ok(Proof::Receipt(Box::new(receipt.ok_or(Error::LogUnavailable { position })?)).to_json())
    }

    /// Proves `record` by the history of the own `account` below `log_length`, unless a part of that is missing.
    fn build_history_receipt(
        &self,
        (log_length, statement): (u64, Statement),
        record: (Position, LogRecord),
        account: AccountId,
    ) -> Result<Option<Receipt>> {
        let (mut leaves, mut cursor) = (Vec::new(), log_length);
        while let page @ [.., (first_position, _)] =
            &self.store.read_history(cursor, Direction::Descending, PageQuery::MAX_LIMIT)?[..]
        {
            cursor = *first_position;
            // An `Archived` record holds the digest, and so is not part of it.
            let digested = page.iter().filter(|(_, record)| !matches!(record.body, RecordBody::Archived(_)));
            leaves.extend(digested.map(|(position, record)| (*position, merkle::hash_record(record))));
        }
        leaves.reverse();
        Ok(Receipt::from_history(statement, record, account, &leaves)
            .filter(|receipt| receipt.clone().verify(&*self.verifier).is_ok()))
    }

    pub(super) fn get_certified_length(&self) -> u64 {
        self.store.get_certified_state().map_or(0, |certified| certified.certificate.checkpoint.log_length)
    }

    /// Returns the statement of the ledger's whole log.
    pub(super) fn build_statement(&mut self, archived_accounts: &[ArchivedAccount]) -> Result<Statement> {
        Ok(self.build_unindexed_statement(archived_accounts)?.with_sales_index(self.ledger.sales()))
    }

    /// Like [`Self::build_statement`] without the sales index, which a stall's statement needs to verify.
    fn build_unindexed_statement(&mut self, archived_accounts: &[ArchivedAccount]) -> Result<Statement> {
        if let Some(tail) = self.certification.durable_tail.clone() {
            let statement = self.read_certified_statement(archived_accounts)?;
            return Ok(statement.with_tail(tail, &self.ledger, archived_accounts).sign(&self.secret_key));
        }
        self.sync_own_event()?;
        let statement = self.read_certified_statement(archived_accounts)?;
        Ok(self.append_journal(statement, archived_accounts)?)
    }

    /// An exported event is a sent one: if a crash lost it, the node would sign its sequence number again.
    fn sync_own_event(&mut self) -> Result<()> {
        if self.commits.get_last_synced_event() == self.local.last_event {
            Ok(())
        } else {
            self.sync_for_client(|_| {})
        }
    }

    /// Extends `statement`, which is that of the certified checkpoint, to the ledger's whole log, and signs it.
    pub(super) fn append_journal(
        &self,
        mut statement: Statement,
        archived_accounts: &[ArchivedAccount],
    ) -> StoreResult<Statement> {
        if self.ledger.log().length() > self.get_certified_length() {
            let events = self.store.read_journal()?.collect::<StoreResult<_>>()?;
            statement = statement.with_tail(events, &self.ledger, archived_accounts);
        }
        Ok(statement.sign(&self.secret_key))
    }

    fn read_certified_statement(&self, archived_accounts: &[ArchivedAccount]) -> Result<Statement> {
        let genesis = self.ledger.genesis().clone();
        let Some(certified) = self.store.get_certified_state() else {
            return self.has_ledger().then(|| Statement::from_genesis(genesis)).ok_or(Error::NotCertified);
        };
        let chain = self.store.read_genesis_chain()?.ok_or(Error::ChainUnavailable)?;
        Statement::new(genesis, chain, &certified.state.snapshot, archived_accounts)
            .map_err(|error| Error::Storage(error.to_string()))
    }

    pub(super) fn get_final_record(&self, position: Position) -> Result<LogRecord> {
        let length = self.ledger.log().length();
        match self.is_current() || self.is_archive() {
            true if position >= length => Err(Error::PositionOutOfRange { position, length }),
            false if position >= self.report.head.length => Err(Error::NotCaughtUp),
            _ => self.store.get_record(position)?.ok_or(Error::LogUnavailable { position }),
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
