//! Builds statements and receipts.

use std::sync::Arc;

use huddle_ledger::{
    Clearing, FounderTransfer, GroupDebts, Ledger, Payment, Proof, Receipt, Statement, Tail, TransferSelector, merkle,
};
use huddle_store::{Direction, Result as StoreResult, Store, StoreError, Table};
use huddle_types::{
    AccountId, ArchivedAccount, EventId, EventRef, Genesis, Height, LogRecord, Position, RecordBody, Verifier,
};

use crate::context::{Effect, Outputs};
use crate::node_view::NodeView;
use crate::reader::payment_requests::describe_open_request;
use crate::tables::VENDOR_SEED;
use crate::{
    AccountBalance, AccountLabel, DebtReport, DebtsView, Error, PageQuery, PaymentView, Result, StatementView,
};

/// The JSON of each statement that an installed checkpoint replaced, by the length of its log. It omits the sales
/// index, which every installed checkpoint extends.
pub(crate) const REPLACED_STATEMENTS: Table<Position, String> = Table::new("engine.replaced_statements");

/// The events that an export may hold. An exported own event is a sent one, so it must be durable.
pub(crate) enum Journal {
    Whole,
    /// The events before an own one that a storage fault keeps from being synced.
    Prefix(Tail),
}

pub(crate) struct StatementBuilder<'a> {
    node: NodeView<'a>,
    /// An error fails only an export that needs the events after the certified checkpoint.
    journal: Result<Journal>,
    known_stalls: &'a [Genesis],
    outputs: Outputs,
}

impl<'a> StatementBuilder<'a> {
    /// `node.ledger` must be the result of `journal`.
    pub fn new(node: NodeView<'a>, journal: Result<Journal>, known_stalls: &'a [Genesis]) -> Self {
        Self { node, journal, known_stalls, outputs: Outputs::default() }
    }

    /// Returns the fetches that would complete a later export.
    pub fn into_outputs(self) -> Outputs {
        self.outputs
    }

    /// Adds the held sale requests to `statement`. Returns how many requests are not held.
    fn add_sale_requests(&self, statement: &mut Statement) -> StoreResult<u64> {
        let certified_length = self.node.get_certified_length();
        let positions = self.node.ledger.sales().iter_applied_sales().map(|sale| sale.position);
        let positions = Vec::from_iter(positions.take_while(|&position| position < certified_length));
        let mut missing_count = positions.len();
        for batch in positions.chunks(PageQuery::MAX_LIMIT) {
            let records = self.node.store.read_held_records(
                batch[0]..batch[batch.len() - 1] + 1,
                Direction::Ascending,
                usize::MAX,
            )?;
            let records = Vec::from_iter(records.into_iter().map(|(_, record)| record));
            missing_count = missing_count.saturating_sub(statement.add_sale_requests(&records));
        }
        Ok(missing_count as u64)
    }

    /// Lists the transfers that settlement needs, as far as the store has them with their proofs.
    fn list_founder_transfers(&self) -> StoreResult<Vec<FounderTransfer>> {
        let (store, log_length) = (self.node.store, self.node.ledger.log().length());
        let (mut selector, mut end) = (TransferSelector::new(self.node.ledger), log_length);
        while !selector.is_complete() {
            let records = store.read_held_records(0..end, Direction::Descending, PageQuery::MAX_LIMIT)?;
            let Some(&(first_position, _)) = records.last() else { break };
            end = first_position;
            records.into_iter().for_each(|(position, record)| selector.add_record(position, record));
        }
        let mut transfers = Vec::new();
        for (position, record) in selector.into_records() {
            let proof = store.build_inclusion_proof(position, log_length)?;
            transfers.extend(proof.map(|proof| FounderTransfer { position, record, proof }));
        }
        Ok(transfers)
    }

    pub fn build_statement_view(&mut self, has_sales: bool) -> Result<StatementView> {
        let log_length = self.node.ledger.log().length();
        let archived_accounts = self.node.store.list_archived_accounts()?;
        let (mut statement, mut missing_sale_count) = (self.build_unindexed_statement(&archived_accounts)?, 0);
        if has_sales {
            statement = statement.with_sales_index(self.node.ledger.sales());
            missing_sale_count = self.add_sale_requests(&mut statement)?;
            statement = statement.with_founder_transfers(self.list_founder_transfers()?);
        }
        let has_debts = self.node.ledger.genesis().get_takings_account().is_none() || self.node.ledger.has_expenses();
        let mut debts = has_debts.then(|| GroupDebts::from_ledger(self.node.ledger, &archived_accounts));
        // Former staff that has returned as a customer signs too.
        if let Some(seed) = self.node.store.get_row(&VENDOR_SEED, &())? {
            let exported_at_ms = self.node.wall_clock.get_unix_time_ms(self.node.now);
            statement = (statement.sign_known_stalls(self.known_stalls, exported_at_ms, &seed.to_secret_key()))
                .countersign_known_stalls(self.node.secret_key);
        }
        let (accounts, missing_account_count) = statement.list_accounts(self.node.ledger);
        let clearing = Clearing::from_ledger(&accounts, self.node.ledger);
        // Backfill brings them too, but it is slow under load, and stops at a discard.
        if missing_account_count > 0 && !self.node.is_customer() {
            let ids = (0..(accounts.len() + missing_account_count) as u32).map(AccountId);
            for id in ids.filter(|id| accounts.binary_search_by_key(id, |account| account.id).is_err()) {
                self.outputs.effects.push(Effect::FetchAccount(id));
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
            is_closed: self.node.ledger.is_dissolved(),
            log_length,
            uncertified_entry_count: log_length - self.node.get_certified_length(),
            missing_account_count: missing_account_count as u64,
            missing_sale_count,
            balances: balances.collect(),
            // A part of the balances would pair other payers and payees than the other members see.
            payments: if missing_account_count == 0 { payments.collect() } else { Vec::new() },
            unpaid_requests: (self.node.ledger.iter_open_requests())
                .map(|(position, open)| describe_open_request(self.node, position, open))
                .collect::<Result<_>>()?,
            carried_entry_count: debts.as_mut().map_or(0, GroupDebts::remove_carried_entries) as u64,
            debts: debts.map(|debts| DebtsView::sum_groups(&[DebtReport::from_final_state(debts)], None)),
            file: Proof::Statement(Box::new(statement)).to_json(),
        })
    }

    pub fn build_receipt(&mut self, position: Position, record: LogRecord) -> Result<String> {
        let parties = record.get_involved_accounts();
        let own_party = self.node.own_account.filter(|own| parties.contains(own));
        let (mut archived_accounts, mut has_parties) = (Vec::new(), true);
        for id in parties {
            if self.node.ledger.is_archived(id) && self.node.store.find_revival_proof(self.node.ledger, id)?.is_none() {
                self.outputs.effects.push(Effect::FetchAccount(id));
                has_parties = false;
            }
            archived_accounts.extend(self.node.store.get_archived_account(id)?);
        }
        let (certified_length, mut receipt) = (self.node.get_certified_length(), None);
        if position >= certified_length {
            receipt = Some(Receipt::from_tail(self.build_statement(&archived_accounts)?, position, record.clone()));
        } else if let Some(proof) = self.node.store.build_inclusion_proof(position, certified_length)? {
            let statement = read_certified_statement(self.node, &archived_accounts)?
                .with_sales_index(self.node.ledger.sales())
                .sign(self.node.secret_key);
            receipt = Receipt::from_checkpoint(statement, (position, record.clone(), proof));
        }
        if let (None, Some(account)) = (&receipt, own_party) {
            self.outputs.effects.push(Effect::FetchRecord(position));
            let statement = (self.node.ledger.log().length(), self.build_statement(&archived_accounts)?);
            receipt = self.build_history_receipt(statement, (position, record.clone()), account)?;
            // A later checkpoint may have skipped own records, or the archiving of a party.
            if (receipt.is_none() || !has_parties)
                && let Some(statement) = find_replaced_statement(self.node, position + 1)?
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
            &self.node.store.read_history(cursor, Direction::Descending, PageQuery::MAX_LIMIT)?[..]
        {
            cursor = *first_position;
            // An `Archived` record holds the digest, and so is not part of it.
            let digested = page.iter().filter(|(_, record)| !matches!(record.body, RecordBody::Archived(_)));
            leaves.extend(digested.map(|(position, record)| (*position, merkle::hash_record(record))));
        }
        leaves.reverse();
        Ok(Receipt::from_history(statement, record, account, &leaves)
            .filter(|receipt| receipt.clone().verify(self.node.verifier).is_ok()))
    }

    /// Returns the statement of the ledger's whole log.
    pub fn build_statement(&self, archived_accounts: &[ArchivedAccount]) -> Result<Statement> {
        Ok(self.build_unindexed_statement(archived_accounts)?.with_sales_index(self.node.ledger.sales()))
    }

    /// Like [`Self::build_statement`] without the sales index, which a stall's statement needs to verify.
    fn build_unindexed_statement(&self, archived_accounts: &[ArchivedAccount]) -> Result<Statement> {
        let journal = self.journal.as_ref().map_err(Error::clone)?;
        let statement = read_certified_statement(self.node, archived_accounts)?;
        let Journal::Prefix(tail) = journal else {
            return Ok(append_journal(self.node, statement, archived_accounts)?);
        };
        Ok(statement.with_tail(tail.clone(), self.node.ledger, archived_accounts).sign(self.node.secret_key))
    }
}

/// Extends `statement`, which is that of the certified checkpoint, to the ledger's whole log, and signs it.
pub(crate) fn append_journal(
    node: NodeView,
    mut statement: Statement,
    archived_accounts: &[ArchivedAccount],
) -> StoreResult<Statement> {
    if node.ledger.log().length() > node.get_certified_length() {
        let events = node.store.read_journal()?.collect::<StoreResult<_>>()?;
        statement = statement.with_tail(events, node.ledger, archived_accounts);
    }
    Ok(statement.sign(node.secret_key))
}

fn read_certified_statement(node: NodeView, archived_accounts: &[ArchivedAccount]) -> Result<Statement> {
    let genesis = node.ledger.genesis().clone();
    let Some(certified) = node.store.get_certified_state() else {
        return node.has_ledger().then(|| Statement::from_genesis(genesis)).ok_or(Error::NotCertified);
    };
    let chain = node.store.read_genesis_chain()?.ok_or(Error::ChainUnavailable)?;
    Statement::new(genesis, chain, &certified.state.snapshot, archived_accounts)
        .map_err(|error| Error::Storage(error.to_string()))
}

/// Returns the first stored statement with a log of at least `min_length` records, and that log's length.
pub(crate) fn find_replaced_statement(node: NodeView, min_length: u64) -> StoreResult<Option<(u64, Statement)>> {
    let row = node.store.read_rows(&REPLACED_STATEMENTS, min_length.., Direction::Ascending, 1)?.pop();
    let complete = |statement: Statement| statement.with_sales_index(node.ledger.sales());
    let parsed = row.map(|(length, json)| serde_json::from_str(&json).map(|each| (length, complete(each))));
    parsed.transpose().map_err(|error| StoreError::Corrupt(error.to_string()))
}

/// Returns the journal up to the unsynced own event, and its ledger. Returns `None` unless that holds every
/// reported entry, or if the certified checkpoint may depend on that event.
pub(crate) fn replay_durable_journal(
    node: NodeView,
    synced_event: Option<EventRef>,
    reported_height: Height,
    verifier: Arc<dyn Verifier>,
) -> Option<(Ledger, Tail)> {
    let own_voter = node.local.last_event?.id.voter;
    let synced = synced_event.map(|event| event.id).filter(|id| id.voter == own_voter);
    let is_exportable = |id: EventId| id.voter != own_voter || synced.is_some_and(|last| id.sequence <= last.sequence);
    let events = node.store.read_journal().ok()?.collect::<StoreResult<Vec<_>>>().ok()?;
    let tail = Tail::from_iter(events.into_iter().take_while(|event| is_exportable(event.id())));
    let mut ledger = load_ledger(node.store, node.ledger.genesis().clone(), verifier).ok()?;
    let is_checkpoint_durable = ledger.height() <= reported_height;
    ledger.execute_tail(&tail, node.verifier).ok()?;
    (is_checkpoint_durable && ledger.log().length() >= node.status.reported_length).then_some((ledger, tail))
}

/// Restores the ledger at the store's certified checkpoint, or at `genesis` if it has none.
pub(crate) fn load_ledger(store: &Store, genesis: Genesis, verifier: Arc<dyn Verifier>) -> StoreResult<Ledger> {
    let result = match store.get_certified_state() {
        Some(stored) => {
            Ledger::from_snapshot(genesis, &stored.certificate.checkpoint, &stored.state.snapshot, verifier)
                .and_then(|mut ledger| ledger.attach_sales_index(store.get_certified_sales().clone()).map(|()| ledger))
        }
        None => Ledger::from_genesis(genesis, verifier).map_err(Into::into),
    };
    result.map_err(|error| StoreError::Corrupt(error.to_string()))
}
