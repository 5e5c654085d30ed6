//! A group's final balances, in a form that verifies offline.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use huddle_types::codec::DecodeError;
use huddle_types::{
    Account, AccountId, ArchivedAccount, Certificate, DirectVerifier, Fingerprint, Genesis, GroupId, Hash,
    InvalidGenesis, LogRecord, Name, Position, PublicKey, SaleId, SecretKey, Signature, TimestampMs, Verifier,
};
use serde::{Deserialize, Serialize};

use crate::audit::{Auditor, check_conservation, check_uniqueness};
use crate::chain::verify_chain_from_genesis;
use crate::execution::ensure;
use crate::state::State;
use crate::statement_sales::{StatementSales, VerifiedSales};
use crate::tail::REPLAY_TIMEOUT;
use crate::{
    AuditError, KnownStalls, Ledger, OpenRequest, ProofError, SalesIndex, SnapshotError, Tail, VerifiedSaleReceipt,
};

type ArchivedAccounts = BTreeMap<AccountId, ArchivedAccount>;

/// A certified checkpoint or genesis, and the signed events that decide the records after it. It is a *closing
/// statement* if the group is dissolved after those records.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statement {
    /// Repeats a result of verification at the top of the file, for people who read it.
    pub(crate) is_closed: bool,
    pub(crate) genesis: Genesis,
    /// The state at the last certificate of `chain`, or `None` if `chain` is empty.
    pub(crate) state: Option<State>,
    /// Accounts that are archived after `events`.
    #[serde(with = "serde_with::rust::maps_duplicate_key_is_error")]
    pub(crate) archived: ArchivedAccounts,
    /// What a file of version 1 has instead of `events`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) uncertified_records: Vec<LogRecord>,
    pub(crate) chain: Vec<Certificate>,
    #[serde(default, skip_serializing_if = "Tail::is_empty")]
    events: Tail,
    #[serde(default, skip_serializing_if = "StatementSales::is_empty")]
    sales: StatementSales,
    /// The key of the member whose history this is, and its signature.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    exporter: Option<(PublicKey, Signature)>,
    /// Set for an open statement whose file has the mark of [`crate::mark_ticket_evidence`].
    #[serde(skip)]
    pub(crate) is_ticket_evidence: bool,
    /// A file holds them outside the statement, so that a receipt or a proof of a conflict does not repeat them.
    #[serde(skip)]
    pub(crate) known_stalls: Option<KnownStalls>,
    /// A file holds them outside the statement too.
    #[serde(skip)]
    pub(crate) founder_transfers: Vec<crate::FounderTransfer>,
}

fn select_archived<'a>(state: &State, candidates: impl IntoIterator<Item = &'a ArchivedAccount>) -> ArchivedAccounts {
    state.archive.filter_current(candidates).map(|archived| (archived.account.id, archived.clone())).collect()
}

fn list_accounts<'a>(state: &'a State, archived: &'a ArchivedAccounts) -> Vec<&'a Account> {
    let mut accounts: Vec<_> = state.accounts.values().chain(archived.values().map(|each| &each.account)).collect();
    accounts.sort_by_key(|account| account.id);
    accounts
}

fn count_missing_accounts(state: &State, archived: &ArchivedAccounts) -> usize {
    (state.account_count as usize).saturating_sub(state.accounts.len() + archived.len())
}

impl Statement {
    /// Assembles the statement before the first block.
    pub fn from_genesis(genesis: Genesis) -> Self {
        Self {
            is_closed: false,
            genesis,
            state: None,
            archived: BTreeMap::new(),
            uncertified_records: Vec::new(),
            chain: Vec::new(),
            events: Tail::default(),
            sales: StatementSales::default(),
            exporter: None,
            is_ticket_evidence: false,
            known_stalls: None,
            founder_transfers: Vec::new(),
        }
    }

    /// Assembles the statement at the last certificate of `chain`, which starts from [`Genesis::get_initial_roster`].
    ///
    /// `snapshot_bytes` belong to that certificate. `archived_accounts` should include every one that the node holds;
    /// superseded ones are skipped.
    pub fn new(
        genesis: Genesis,
        chain: Vec<Certificate>,
        snapshot_bytes: &[u8],
        archived_accounts: &[ArchivedAccount],
    ) -> Result<Self, DecodeError> {
        let state = State::decode(snapshot_bytes)?;
        let (is_closed, archived) = (state.is_dissolved, select_archived(&state, archived_accounts));
        Ok(Self { is_closed, state: Some(state), archived, chain, ..Self::from_genesis(genesis) })
    }

    /// Extends the statement by the `events` that lead from its checkpoint to `ledger`.
    pub fn with_tail(self, events: Tail, ledger: &Ledger, archived_accounts: &[ArchivedAccount]) -> Self {
        let archived = select_archived(&ledger.state, archived_accounts);
        Self { is_closed: ledger.is_dissolved(), archived, events, ..self }
    }

    /// Adds the part of a stall's sales `index` that the checkpoint covers. A statement that lacks it does not verify.
    pub fn with_sales_index(mut self, index: &SalesIndex) -> Self {
        self.sales.set_entries(index, self.state.as_ref().map_or(0, |state| state.sales.head.length));
        self
    }

    /// Adds the applied sale requests among `records`, which must precede the checkpoint, and returns their number.
    /// Settlement pays no sale without its request.
    pub fn add_sale_requests(&mut self, records: &[LogRecord]) -> usize {
        self.sales.add_requests(records)
    }

    /// Returns the statement without what [`Self::add_sale_requests`] has added.
    pub(crate) fn remove_sale_requests(mut self) -> Self {
        self.sales.clear_requests();
        self
    }

    /// Marks the statement as the history that the holder of `key` saw. If the voters made another history final too,
    /// settlement follows this one for that member's account.
    pub fn sign(self, key: &SecretKey) -> Self {
        Self { exporter: Some((key.get_public_key(), key.sign(&self.compute_digest()))), ..self }
    }

    /// Marks the finished statement as its vendor's, and lists that vendor's other stalls among `stalls`.
    pub fn sign_known_stalls(self, stalls: &[Genesis], exported_at_ms: TimestampMs, vendor_key: &SecretKey) -> Self {
        let known_stalls =
            KnownStalls::sign((&self.genesis, &self.compute_digest()), stalls, exported_at_ms, vendor_key);
        Self { known_stalls: Some(known_stalls), ..self }
    }

    /// Adds the signature of the exporter, which holds `key`, to the known stalls. All staff share the vendor's key, so only
    /// this shows which device made that list.
    pub fn countersign_known_stalls(mut self, key: &SecretKey) -> Self {
        self.known_stalls.iter_mut().for_each(|known_stalls| known_stalls.countersign(key));
        self
    }

    fn compute_digest(&self) -> Hash {
        let checkpoint = self.chain.last().map(|certificate| &certificate.checkpoint);
        Hash::compute("huddle/statement", &(&self.genesis, checkpoint, self.events.as_bytes()))
    }

    /// Returns the active and the included archived accounts by increasing id, and the number of other accounts.
    /// `ledger` must have the statement's log.
    pub fn list_accounts<'a>(&'a self, ledger: &'a Ledger) -> (Vec<&'a Account>, usize) {
        (list_accounts(&ledger.state, &self.archived), count_missing_accounts(&ledger.state, &self.archived))
    }

    /// Checks the chain, the snapshot, the events, and the signature behind every credit and debit.
    pub fn verify(self, verifier: &dyn Verifier) -> Result<VerifiedStatement, ProofError> {
        self.genesis.check_limits().map_err(SnapshotError::from)?;
        let group = self.genesis.compute_group_id();
        let auditor = Auditor { genesis: &self.genesis, group, verifier };
        let ledger_verifier = Arc::new(DirectVerifier);
        let mut ledger = if self.state.is_none() && self.chain.is_empty() {
            Ledger::from_genesis(self.genesis.clone(), ledger_verifier).map_err(SnapshotError::from)?
        } else {
            let checkpoint = &verify_chain_from_genesis(&self.genesis, &self.chain, verifier)?.checkpoint;
            let state = self.state.clone().ok_or(SnapshotError::HashMismatch)?;
            state.check_consistency(checkpoint)?;
            auditor.audit_active_accounts(&state)?;
            Ledger::from_checkpoint(self.genesis.clone(), checkpoint, state, ledger_verifier)
        };
        ledger.attach_sales_index(self.sales.decode_index(ledger.state.sales.head.length)?)?;
        let tail_records = self.events.replay(&mut ledger, verifier, REPLAY_TIMEOUT)?;
        let tail_voters = ledger.roster().voters.iter().filter(|_| !tail_records.is_empty()).map(|voter| voter.key);
        let is_signed_by_founder_only = (self.chain.iter().flat_map(Certificate::get_signers))
            .chain(tail_voters)
            .chain(self.exporter.map(|(key, _)| key))
            .all(|key| key == self.genesis.founder);
        let (state, sales_index) = (ledger.state, ledger.sales);
        ensure(self.is_closed == state.is_dissolved, ProofError::Invalid("is_closed contradicts the log"))?;
        ensure(
            self.uncertified_records.is_empty() || !self.is_closed && self.events.is_empty(),
            ProofError::Invalid("uncertified_records follow a dissolution or events"),
        )?;
        let are_current = self.archived.iter().all(|(&id, archived)| id == archived.account.id)
            && state.archive.filter_current(self.archived.values()).count() == self.archived.len();
        ensure(are_current, ProofError::Invalid("an archived account does not match the snapshot"))?;
        self.archived.values().try_for_each(|archived| auditor.audit_account(&archived.account))?;
        let is_signed = |(key, signature)| verifier.verify(&key, &self.compute_digest(), &signature);
        ensure(self.exporter.is_none_or(is_signed), ProofError::Invalid("the exporter's signature does not verify"))?;
        if let Some(known_stalls) = &self.known_stalls {
            known_stalls.verify((&self.genesis, &self.compute_digest()), verifier)?;
            known_stalls.verify_countersignature(self.exporter.map(|(key, _)| key), verifier)?;
        }
        let verified_sales =
            self.sales.verify(&auditor, sales_index, &tail_records, &list_accounts(&state, &self.archived))?;
        let verified = VerifiedStatement {
            group,
            source: self,
            state,
            tail_records,
            suffix_records: Vec::new(),
            verified_sales,
            sale_receipt: None,
            is_signed_by_founder_only,
            reconciled_accounts: None,
            unproven_balances: BTreeMap::new(),
            contested_refunds: Vec::new(),
            is_receipt: false,
        };
        verified.check_conservation()?;
        verified.check_founder_transfers()?;
        let is_funded = |account: &&Account| !account.deposits.is_empty() || !account.draws.is_empty();
        let is_forgeable =
            verified.genesis().issuer.has_small_order() && verified.list_accounts().iter().any(is_funded);
        ensure(!is_forgeable, SnapshotError::from(InvalidGenesis::Issuer))?;
        Ok(verified)
    }
}

/// A [`Statement`] that passed [`Statement::verify`], with the state after its events.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedStatement {
    group: GroupId,
    pub(crate) source: Statement,
    pub(crate) state: State,
    /// The last records of the log, which the events decide.
    pub(crate) tail_records: Vec<LogRecord>,
    /// The records of the file's [`crate::LogSuffix`].
    pub(crate) suffix_records: Vec<LogRecord>,
    pub(crate) verified_sales: VerifiedSales,
    /// See [`VerifiedSaleReceipt::into_statement`].
    pub(crate) sale_receipt: Option<Arc<VerifiedSaleReceipt>>,
    /// Whether the statement was part of a receipt.
    pub(crate) is_receipt: bool,
    is_signed_by_founder_only: bool,
    pub(crate) reconciled_accounts: Option<Vec<Account>>,
    /// The part of each balance in `reconciled_accounts` that may belong to another account.
    pub(crate) unproven_balances: BTreeMap<AccountId, i128>,
    pub(crate) contested_refunds: Vec<(PublicKey, i128)>,
}

impl VerifiedStatement {
    /// The group's id.
    pub fn group(&self) -> &GroupId {
        &self.group
    }

    /// The group's parameters.
    pub fn genesis(&self) -> &Genesis {
        &self.source.genesis
    }

    /// The certificate of the checkpoint from which the events start, or `None` if they start from genesis.
    pub fn certificate(&self) -> Option<&Certificate> {
        self.source.chain.last()
    }

    /// Returns the key that signed the statement as its own history.
    pub fn get_exporter(&self) -> Option<PublicKey> {
        self.source.exporter.map(|(key, _)| key)
    }

    /// Returns the vendor's other stalls, if the vendor's key signed the file.
    pub fn get_known_stalls(&self) -> Option<&KnownStalls> {
        self.source.known_stalls.as_ref()
    }

    /// Returns whether the file is a receipt or open ticket evidence, or its exporter is not shown to be staff. Files of
    /// version 1 name no exporter. From group version 5 on, only [`Self::get_known_stalls`] shows a file to be a vendor's.
    pub fn is_customer_file(&self) -> bool {
        let is_staff = |account: &Account| !account.extension.is_customer || self.state.hosts.contains_key(&account.id);
        let is_staff_key = |key| self.list_accounts().iter().any(|account| account.key == key && is_staff(account));
        self.is_receipt || self.source.is_ticket_evidence || !self.get_exporter().is_none_or(is_staff_key)
    }

    /// Lists the key and the name of each current or former staff device of a vendor's stall, except its founder unless that
    /// has left. Each holds the vendor's secret key, and may have opened another stall.
    pub fn list_other_staff(&self) -> Vec<(PublicKey, Name)> {
        let genesis = self.genesis();
        if genesis.extension.vendor.is_none() {
            return Vec::new();
        }
        let accounts = self.list_accounts();
        // All staff are hosts. A host that has left keeps that entry when it rejoins as a customer, or is archived.
        let former_hosts = self.state.v4_extension.former_hosts.iter().map(|(_, key)| *key);
        // A ticket holder who may vote is no customer, so only the host role identifies staff there.
        let members = (accounts.iter())
            .filter(|account| !account.extension.is_customer && !genesis.extension.can_ticket_holders_vote)
            .map(|account| account.key);
        let others = members.chain(self.state.hosts.values().copied()).filter(|&key| key != genesis.founder);
        let mut staff = BTreeMap::from_iter(others.chain(former_hosts).map(|key| (key, Name::default())));
        for account in accounts {
            staff.entry(account.key).and_modify(|name| *name = account.name.clone());
        }
        staff.into_iter().collect()
    }

    /// Returns the sale whose receipt this statement stands for, if it does.
    pub fn get_receipt_sale(&self) -> Option<SaleId> {
        self.sale_receipt.as_ref().map(|receipt| receipt.id)
    }

    /// Returns whether only the founder signed this statement, and dissolved its history before anybody else could vote. Only
    /// the founder's key can then have started a history that contradicts it.
    pub fn is_closed_without_other_voters(&self) -> bool {
        // Before the closing checkpoint, the founder may have signed a roster change that another member can complete.
        let is_first_epoch_closed =
            self.certificate().is_some_and(|each| each.checkpoint.is_closing && each.checkpoint.roster.epoch == 0);
        self.is_signed_by_founder_only && self.is_closed() && (self.state.account_count == 1 || is_first_epoch_closed)
    }

    /// The log that the statement proves to be final.
    pub fn log(&self) -> &crate::merkle::Accumulator {
        &self.state.log
    }

    /// The sales index after [`Self::log`].
    pub fn sales(&self) -> &SalesIndex {
        &self.verified_sales.index
    }

    /// Returns the ids of the applied sales whose signed requests the statement holds.
    pub fn list_proven_sales(&self) -> BTreeSet<SaleId> {
        self.verified_sales.list_proven_ids()
    }

    /// Frees the sales index and the requests, once [`crate::SaleBook::add_accounts`] has restated them as accounts.
    pub fn discard_sales(&mut self) {
        (self.source.sales, self.verified_sales) = Default::default();
    }

    /// Returns the time of the last complete block, or of genesis.
    pub fn get_time_ms(&self) -> TimestampMs {
        self.state.ordering.block_time_ms.max(self.genesis().created_ms)
    }

    /// The records after [`Self::log`] in a file of version 1. Only the exporting device vouches for them.
    pub fn uncertified_records(&self) -> &[LogRecord] {
        &self.source.uncertified_records
    }

    /// Returns whether this is a closing statement.
    pub fn is_closed(&self) -> bool {
        self.state.is_dissolved
    }

    /// Returns the active and the included archived accounts, by increasing id.
    pub fn list_accounts(&self) -> Vec<&Account> {
        let reconciled = self.reconciled_accounts.as_ref().map(|accounts| accounts.iter().collect());
        reconciled.unwrap_or_else(|| list_accounts(&self.state, &self.source.archived))
    }

    /// Returns the fingerprint of each account's key, including those of the missing accounts.
    pub fn list_key_fingerprints(&self) -> BTreeSet<Fingerprint> {
        let active = self.state.accounts.values().map(|account| Fingerprint::compute(&self.group, &account.key.0));
        active.chain(self.state.archive.iter_key_fingerprints().map(|(_, key)| key)).collect()
    }

    /// Returns the fingerprints of the tickets that the group refuses.
    pub fn get_blocked_tickets(&self) -> &BTreeSet<Fingerprint> {
        &self.state.blocked_tickets
    }

    /// Returns whether the group orders no further draw on the ticket with `key`.
    pub fn is_ticket_blocked(&self, key: &PublicKey) -> bool {
        self.state.blocked_tickets.contains(&Fingerprint::compute(&self.group, &key.0))
    }

    /// Returns the requests with unpaid shares, by increasing log position.
    pub fn iter_open_requests(&self) -> impl Iterator<Item = (Position, &OpenRequest)> {
        self.state.requests.iter_requests()
    }

    /// Returns the number of archived accounts whose records the exporting device had not fetched.
    pub fn get_missing_account_count(&self) -> usize {
        count_missing_accounts(&self.state, &self.source.archived)
    }

    /// Returns the fingerprints of the invites and tickets that the missing accounts used.
    pub fn list_missing_credentials(&self) -> BTreeSet<Fingerprint> {
        let included = BTreeSet::from_iter(self.source.archived.values().flat_map(|each| &each.account.credentials));
        self.state.archive.iter_credentials().filter(|credential| !included.contains(credential)).collect()
    }

    pub(crate) fn find_tail_record(&self, position: Position) -> Option<&LogRecord> {
        let start = self.log().length() - self.tail_records.len() as u64;
        self.tail_records.get(usize::try_from(position.checked_sub(start)?).ok()?)
    }

    /// Takes missing archived accounts from `others`, which may be at any checkpoints of the same group.
    pub fn merge_archive(mut self, others: &[Self]) -> Result<Self, AuditError> {
        if self.get_missing_account_count() == 0 {
            return Ok(self);
        }
        let others = others.iter().filter(|other| other.group == self.group);
        let archived = select_archived(&self.state, others.flat_map(|other| other.source.archived.values()));
        self.source.archived.extend(archived);
        self.check_conservation().map(|()| self)
    }

    /// The snapshot only asserts the archive's net transfers. With every account present they can be recomputed.
    fn check_conservation(&self) -> Result<(), AuditError> {
        let accounts = self.list_accounts();
        if self.get_missing_account_count() == 0 {
            check_conservation(accounts, self.sales().get_net_total())
        } else {
            check_uniqueness(accounts)
        }
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::DirectVerifier;

    use crate::testing::{FOUNDER, TestGroup, create_genesis};
    use crate::{AuditError, ProofError};

    #[test]
    fn refund_to_a_ticket_needs_a_draw() {
        let mut group = TestGroup::new(create_genesis(0));
        let returns = &mut group.ledger.state.get_account_mut(FOUNDER).extension.ticket_returns;
        returns.entry(crate::testing::issue_ticket(0, 100).ticket.key).or_default().refunded = 100;
        group.certify_checkpoint();
        let result = group.export_statement().verify(&DirectVerifier);
        assert!(matches!(result, Err(ProofError::Audit(AuditError::Funding(FOUNDER)))));
    }

    #[test]
    fn false_archive_total_cannot_balance_minted_money() {
        let mut group = TestGroup::new(create_genesis(0));
        group.ledger.state.get_account_mut(FOUNDER).balance += 100;
        group.ledger.state.archive.net_transfers -= 100;
        group.certify_checkpoint();
        let result = group.export_statement().verify(&DirectVerifier);
        assert!(matches!(result, Err(ProofError::Audit(AuditError::Conservation))));
    }
}
