//! The calls that read the group's state or export proofs of it.

use std::collections::{BTreeMap, BTreeSet};

use huddle_ledger::{DrawIndex, SalesIndex};
use huddle_types::{
    AccountId, Amount, DoubleDrawProof, EntryOrigin, Fingerprint, Genesis, GroupId, GroupKey, Instant, Position,
    PublicKey, TicketRevocation, VendorIdentity, Voter,
};

use super::Engine;
use crate::creator::needs_event;
use crate::evidence::conflicts::read_conflict_proof;
use crate::membership::requests;
use crate::monitor::compute_quorum_shortfall;
use crate::node_view::NodeView;
use crate::outbox::ClientRequest;
use crate::reader::diagnostics::{collect_metrics, list_recent_events};
use crate::reader::lost_stores::compute_fingerprints;
use crate::statements::{Journal, StatementBuilder, replay_durable_journal};
use crate::tables::VENDOR_SEED;
use crate::unordered::iter_carried_joins;
use crate::vendor::read_vendor_identity;
use crate::{
    AccountLabel, AccountList, Balance, DebtReport, EntryPage, EntryView, Error, EventView, ForkProofView, LogHead,
    MemberView, Metrics, PageQuery, PaymentRequestView, PendingJoin, Phase, Request, Result, StatementView, Status,
    SubmissionId, SubmissionView,
};

impl Engine {
    /// Returns the group's id.
    pub fn get_group_id(&self) -> GroupId {
        *self.ledger.group()
    }

    /// Returns the secret that the group's members share.
    pub fn get_group_key(&self) -> GroupKey {
        self.local.group_key
    }

    /// Returns what this node is doing. Cheaper than [`get_status`](Self::get_status).
    pub fn get_phase(&self) -> Phase {
        match self.membership.get_phase() {
            Phase::Left if self.is_cancelled_join() => Phase::JoinWithdrawn,
            phase => phase,
        }
    }

    /// Returns a summary of this node and its group.
    pub fn get_status(&self, now: Instant) -> Status {
        let roster = &self.report.roster;
        let missing_voters = if self.is_archive() {
            Vec::new()
        } else {
            self.get_attendance(now)
                .list_unavailable_voters(|voter| needs_event(self.node(), &self.consensus, voter, false))
        };
        let build_label = |voter: &Voter| {
            let name = self.ledger.get_account(voter.account).map(|account| account.name.to_string());
            AccountLabel { id: voter.account.0, key: Some(voter.key), name: name.unwrap_or_default() }
        };
        Status {
            group_id: self.get_group_id(),
            key: self.key,
            settings: self.ledger.genesis().into(),
            stall: crate::StallView::from_genesis(self.ledger.genesis()),
            continuation: crate::ContinuationView::new(self.node()),
            phase: self.get_phase(),
            is_customer: self.is_customer(),
            is_visit: false,
            fault: self.fault.clone(),
            is_current: self.is_current() && !self.membership.is_refresh_unattested(self.node()),
            epoch: roster.epoch.into(),
            voters: roster.voters.iter().map(|voter| voter.key).collect(),
            height: self.report.height,
            log_head: self.report.head,
            missing_entry_count: self.replication.get_log_gaps().iter().map(|gap| gap.end - gap.start).sum(),
            is_restoring_log: self.is_restoring_log(),
            has_unconfirmed_copy: self.has_unconfirmed_copy(),
            holds_only_copy: self.node().holds_only_copy(),
            new_id_prefix: self.node().compute_new_id_prefix().filter(|_| !self.is_archive()),
            voter_count: roster.voters.len() as u32,
            quorum: roster.get_quorum() as u32,
            tolerated_fault_count: roster.voters.len().saturating_sub(1) as u32 / 3,
            needed_voter_count: compute_quorum_shortfall(self.ledger.roster(), &missing_voters) as u32,
            missing_voters: missing_voters.into_iter().map(build_label).collect(),
            store_notice: self
                .build_store_notice()
                .filter(|_| !matches!(self.membership.get_phase(), Phase::Left | Phase::Archived)),
            is_offline: false,
            withdrawn_request: requests::find_withdrawn_request(self.node()),
            join_refusal: requests::find_join_refusal(self.node()),
            pending_count: (self.outbox.get_request_count() + self.reader().iter_unreported_results().count()) as u32,
        }
    }

    /// Returns what a purchase can spend before it draws on tickets. It reopens an account that has left.
    pub fn get_purchase_funds(&self) -> Amount {
        let balance = self.get_balance();
        if self.is_archive() || self.ledger.is_dissolved() || !self.needs_rejoin() {
            return balance.spendable;
        }
        self.ledger.compute_spendable_funds(&self.key, balance.final_balance).saturating_sub(balance.pending_outgoing)
    }

    /// Returns the accounts that are not archived, by id.
    pub fn list_members(&self) -> Vec<MemberView> {
        self.report.members.values().cloned().collect()
    }

    /// Returns the length and Merkle root of the final, synced log.
    pub fn get_log_head(&self) -> LogHead {
        self.report.head
    }

    /// Lists the joins that this node has seen, in its ledger or unverified in an event, and that
    /// [`list_members`](Self::list_members) lacks. Such a join may be final at the newcomer already.
    pub fn list_pending_joins(&self) -> Vec<PendingJoin> {
        let mut names =
            BTreeMap::from_iter(iter_carried_joins(&self.consensus).map(|(key, _, join)| (key, &join.name)));
        names.extend(self.ledger.iter_accounts().map(|account| (account.key, &account.name)));
        for member in self.report.members.values() {
            names.remove(&member.key);
        }
        names.into_iter().map(|(key, name)| PendingJoin { key, name: name.to_string() }).collect()
    }

    /// Returns whether this node has left, and is fetching the entries since. A
    /// [`StatusChanged`](crate::Notification::StatusChanged) follows the end of that.
    pub fn is_refreshing(&self) -> bool {
        self.membership.is_refreshing()
    }

    /// Returns this account's final and spendable balance.
    pub fn get_balance(&self) -> Balance {
        let is_refreshing =
            self.membership.get_phase() == Phase::Left && self.is_radio_on() && !self.may_have_lost_vote();
        self.add_lost_debits(self.reader().get_balance(self.is_cancelled_join(), is_refreshing))
    }

    /// Like [`Self::list_members`], but includes the archived accounts. It starts to fetch those that this node lacks.
    pub fn list_accounts(&mut self, now: Instant) -> Result<AccountList> {
        self.begin_call(now);
        let list = self.reader().list_accounts()?;
        for id in list.missing_ids.iter().map(|&id| AccountId(id)).filter(|&id| self.ledger.is_archived(id)) {
            self.catch_up.request_revival_proof(self.now, id);
        }
        Ok(list)
    }

    /// Returns the head that the log had at `length` entries.
    pub fn get_log_head_at(&self, length: u64) -> Result<LogHead> {
        self.reader().get_log_head_at(length)
    }

    /// Reads a page of the group's log. It stops before an entry that this node lacks, and fails with
    /// [`Error::LogUnavailable`] or [`Error::LogDiscarded`] if it starts at one.
    pub fn read_log(&self, query: PageQuery) -> Result<EntryPage> {
        self.reader().read_log(query)
    }

    /// Like [`Self::read_log`], for the final entries that involve this account. It never skips one.
    pub fn read_history(&self, query: PageQuery) -> Result<EntryPage> {
        self.reader().read_history(query)
    }

    /// Returns the end of the positions from `cursor` on for which this node has every entry that involves this account.
    pub fn find_complete_history_end(&self, cursor: Position) -> Result<Position> {
        self.reader().find_complete_history_end(cursor)
    }

    /// Returns the stall's index of sales without an account, which covers the whole reported log, unless it is yet to be fetched.
    pub fn get_sales_index(&self) -> Option<&SalesIndex> {
        self.ledger.get_missing_sales_head().is_none().then(|| self.ledger.sales())
    }

    /// Returns the first position at which an entry that involves this account may not be fetched yet.
    pub fn find_history_gap(&self) -> Option<Position> {
        self.reader().find_history_gap()
    }

    /// Returns the first position that awaits backfill or was discarded.
    pub fn find_log_gap(&self) -> Option<Position> {
        self.reader().find_log_gap()
    }

    /// Like [`Self::read_history`], for the entries that this account submitted. It skips gaps, because a submission of
    /// this store is pending until its entry is fetched, and fails with [`Error::LogUnavailable`] while an entry of a
    /// lost store may be missing. A page may be short or empty: there is no more once `next_cursor` stops changing.
    pub fn read_submitted_entries(&self, query: PageQuery) -> Result<EntryPage> {
        self.reader().read_submitted_entries(query)
    }

    /// Returns why the entry at `position`, which lies in a gap, cannot be read.
    pub fn create_gap_error(&self, position: Position) -> Error {
        self.reader().create_gap_error(position)
    }

    /// Like [`Self::read_log`], but returns only the entries that have an order number. It scans a bounded part of the
    /// log, so a page may be short or empty: there is no more only once `next_cursor` stops changing.
    pub fn read_sales(&self, query: PageQuery) -> Result<EntryPage> {
        self.reader().read_sales(query)
    }

    /// Returns the newest 100 [late sales](crate::LateSaleView) that are neither accepted nor refunded, newest first.
    pub fn list_late_sales(&self) -> Result<Vec<EntryView>> {
        self.reader().list_late_sales()
    }

    /// Returns this group's part of who owes whom: its ledger, followed by every pending entry that this node holds. The
    /// report also says whether each of this group's `origins`, which has at least the given position, is applied.
    pub fn build_debt_report(&self, origins: &[(EntryOrigin, Position)]) -> Result<DebtReport> {
        self.reader().build_debt_report(origins, &self.consensus, &self.pending_pool)
    }

    /// Returns the payment requests that this account made or has an unpaid share in, oldest first, with their unpaid
    /// shares only. They stay listed once the group is dissolved.
    pub fn list_payment_requests(&self) -> Result<Vec<PaymentRequestView>> {
        self.reader().list_payment_requests()
    }

    /// Returns the payment request at `position` with all its shares, whether or not it is still open.
    pub fn get_payment_request(&self, position: Position) -> Result<PaymentRequestView> {
        self.reader().get_payment_request(position)
    }

    /// Returns the answer to a [`queue_submission`](Self::queue_submission) that succeeded, or `None` until a later
    /// [`Notification::SubmissionsSynced`](crate::Notification::SubmissionsSynced).
    pub fn get_acknowledgement(&self, id: &SubmissionId, request: &Request) -> Result<Option<SubmissionView>> {
        self.reader().get_acknowledgement(id, request)
    }

    /// Fails if the new submission `id` needs an account, entry, role or funds that this node lacks. That is final only
    /// after a [barrier](Self::request_barrier), so [`queue_submission`](Self::queue_submission) keeps such a request.
    pub fn check_references(&self, id: &SubmissionId, request: &Request) -> Result<()> {
        self.reader().check_references(id, request)
    }

    /// Returns the submission with this `id`.
    pub fn get_submission(&self, id: &SubmissionId) -> Result<SubmissionView> {
        self.reader().get_submission(id)
    }

    /// Returns the pending submissions that are not withdrawn, oldest first. They include those whose sync has failed,
    /// which may still execute.
    pub fn list_pending_submissions(&self) -> Vec<SubmissionView> {
        self.reader().list_pending_submissions()
    }

    /// Returns the purchases among [`Self::list_pending_submissions`], unless this engine has halted or is an archive.
    pub fn list_pending_purchases(&self) -> Vec<crate::PurchaseView> {
        self.reader().list_pending_purchases()
    }

    /// Returns the [withdrawn](SubmissionView::is_withdrawn) submissions, oldest first.
    pub fn list_withdrawn_submissions(&self) -> Result<Vec<SubmissionView>> {
        self.reader().list_withdrawn_submissions()
    }

    /// Returns the submissions that were never executed, oldest first. Unlike rejected ones, they are not in the history.
    pub fn list_failed_submissions(&self) -> Result<Vec<SubmissionView>> {
        self.reader().list_failed_submissions()
    }

    /// Returns the values of which [`Self::list_submission_fingerprints`] has one if `request` was submitted under `id`.
    pub fn compute_submission_fingerprints(id: SubmissionId, request: Request) -> [[u8; 6]; 4] {
        compute_fingerprints(ClientRequest { id, request })
    }

    /// Returns whether submission `id` is applied or may turn out to be, in which case no other group may get its id.
    pub fn may_have_applied(&self, id: &SubmissionId) -> Result<bool> {
        self.reader().may_have_applied(id)
    }

    /// Returns whether another store of this key may have submitted an entry that clients cannot read from this one.
    /// `is_key_imported` says that another device has held the key, which a customer's new store cannot tell.
    pub fn may_hide_submitted_entries(&self, is_key_imported: bool) -> bool {
        self.reader().may_hide_submitted_entries(is_key_imported)
    }

    /// Returns whether a submission has this `id`, or a lost store executed `request` under it, with any accounts.
    pub fn has_submission(&self, id: SubmissionId, request: Request) -> Result<bool> {
        self.reader().has_submission(id, request)
    }

    /// Returns whether there is evidence that another store of this key made submissions that this one has yet to fetch.
    /// A restored store is such evidence only if it `is_from_other_device`, because a device records its own ids.
    pub fn may_lack_submissions(&self, is_from_other_device: bool) -> bool {
        self.reader().may_lack_submissions(is_from_other_device)
    }

    /// Returns the hash of each submission's id, and the tag of each entry that a lost store executed.
    pub fn list_submission_fingerprints(&self) -> Result<BTreeSet<[u8; 6]>> {
        self.reader().list_submission_fingerprints()
    }

    /// Returns up to `limit` of the newest events that this node holds, oldest first.
    pub fn list_recent_events(&self, limit: usize) -> Vec<EventView> {
        list_recent_events(&self.ledger, &self.consensus, &self.order.recently_ordered, limit)
    }

    /// Returns the counters and gauges of all layers.
    pub fn get_metrics(&self) -> Metrics {
        let pending_count = self.outbox.get_request_count();
        collect_metrics(&self.counters, &self.link, &self.gossip, &self.consensus, &self.catch_up, pending_count)
    }

    /// Returns the statement of every entry that this node knows to be final. It needs no contact with the group.
    ///
    /// Until a returning node is current, it omits the entries that it has fetched since. Only a stall's `file` has them,
    /// because settlement pays for the sales in it, and the till may never return.
    ///
    /// If the store holds the vendor's key, that signs the `file` and lists the vendor's stalls that the ticket store knows.
    pub fn export_statement(&mut self, now: Instant) -> Result<StatementView> {
        self.begin_call(now);
        self.request_checkpoint(self.ledger.log().length().saturating_sub(1));
        let view = self.export_durable_state(|builder| builder.build_statement_view(true))?;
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

    /// Returns the proof file that shows the entry at `position` to be final, and that settlement accepts as a
    /// statement. If no checkpoint covers the entry yet, it also requests one, which makes a later receipt shorter.
    pub fn export_receipt(&mut self, now: Instant, position: Position) -> Result<String> {
        self.begin_call(now);
        let record = self.node().get_final_record(position).map_err(|error| self.reader().classify_gap_error(error))?;
        self.request_checkpoint(position);
        self.export_durable_state(|builder| builder.build_receipt(position, record))
    }

    /// Returns a number that rises whenever [`Self::request_ticket_evidence`] has fetched something.
    pub fn get_ticket_evidence_revision(&self) -> u64 {
        self.catch_up.count_ticket_answers()
    }

    /// Adds the draws of the accounts that are not archived to `index`.
    pub fn index_active_draws(&self, index: &mut DrawIndex) {
        self.ledger.iter_accounts().for_each(|account| index.add_account(self.ledger.group(), account));
    }

    /// Adds the draws of the archived accounts that this node holds to `index`.
    pub fn index_archived_draws(&self, index: &mut DrawIndex) -> Result<()> {
        let archived_accounts = self.store.list_archived_accounts()?;
        archived_accounts.iter().for_each(|archived| index.add_account(self.ledger.group(), &archived.account));
        Ok(())
    }

    /// Returns the proofs for which the group blocked a ticket, as far as this node holds the log.
    pub fn list_double_draw_proofs(&self) -> Result<Vec<DoubleDrawProof>> {
        Ok(self.store.list_double_draw_proofs()?)
    }

    /// Returns the issuer's orders for which the group blocked a ticket, as far as this node holds the log.
    pub fn list_revocations(&self) -> Result<Vec<TicketRevocation>> {
        Ok(self.store.list_revocations()?)
    }

    /// Returns whether the group refuses the ticket with this `key`.
    pub fn is_ticket_blocked(&self, key: &PublicKey) -> bool {
        self.ledger.is_ticket_blocked(key)
    }

    /// Returns the key of this stall's vendor.
    pub fn get_vendor_key(&self) -> Option<PublicKey> {
        self.node().get_vendor_key()
    }

    /// Returns the group's genesis record.
    pub fn get_genesis(&self) -> &Genesis {
        self.ledger.genesis()
    }

    /// Records that [`TicketStore::list_known_stalls`](crate::TicketStore::list_known_stalls) has a further stall, which
    /// staff then have the ledger list.
    pub fn handle_new_known_stall(&mut self, now: Instant) {
        self.begin_call(now);
        self.stall_listing.handle_change(self.now);
    }

    /// Returns the stalls of this stall's vendor of whose staff the device is or was.
    pub(super) fn list_known_stalls(&self) -> Vec<Genesis> {
        let source = self.ticket_store.as_ref().zip(self.get_vendor_key());
        source.map(|(store, vendor)| store.list_known_stalls(&vendor)).unwrap_or_default()
    }

    /// Returns whether this store is that of a stall's staff, including former staff that have returned as customers.
    pub fn is_or_was_stall_staff(&self) -> bool {
        self.is_stall_staff() || !matches!(self.store.get_row(&VENDOR_SEED, &()), Ok(None))
    }

    /// Returns the fingerprints of the blocked tickets whose revocation or proof is in a gap of this node's log.
    pub fn list_unfetched_blocks(&self) -> Result<BTreeSet<Fingerprint>> {
        if self.replication.get_log_gaps().is_empty() {
            return Ok(BTreeSet::new());
        }
        let mut fingerprints = self.ledger.get_blocked_fingerprints().clone();
        for key in self.store.list_ticket_blocks()?.keys() {
            fingerprints.remove(&self.ledger.compute_fingerprint(key));
        }
        Ok(fingerprints)
    }

    /// Returns the proof file behind the fault `conflicting_certificates`.
    pub fn export_conflict_proof(&self) -> Result<Option<String>> {
        read_conflict_proof(&self.store)
    }

    /// Returns one fork proof for each key that this node knows to have forked.
    pub fn list_fork_proofs(&self) -> Vec<ForkProofView> {
        self.evidence.list_fork_proofs(self.node())
    }

    /// Returns whether this device can submit nothing more. After a dissolution that is so before the phase shows it.
    pub fn has_ended(&self) -> bool {
        self.check_can_submit().is_err()
    }

    /// Returns the issuer of this group, if it is a stall of whose staff this device is or was.
    pub fn get_own_stall_issuer(&self) -> Option<PublicKey> {
        let genesis = self.ledger.genesis();
        (genesis.get_takings_account().is_some() && !self.is_customer()).then_some(genesis.issuer)
    }

    /// Returns the identity with which this stall was opened, if this device is one of its staff.
    pub fn get_vendor_identity(&self) -> Result<Option<VendorIdentity>> {
        read_vendor_identity(self.node())
    }

    /// Like [`Self::get_vendor_identity`], also for former staff that has returned as a customer.
    pub fn get_retained_vendor_identity(&self) -> Result<Option<VendorIdentity>> {
        crate::vendor::read_retained_vendor_identity(self.node())
    }

    /// Keeps the statement of a returning node, before its first input can extend the ledger.
    pub(super) fn retain_reported_statement(&mut self) {
        if !self.is_caught_up() && self.report.retained_statement.is_none() {
            // A stall's retained `file` is never returned, and its sales would make each wake take linear time.
            let view = self.export_durable_state(|builder| builder.build_statement_view(false));
            self.report.retained_statement = Some(view.ok());
        }
    }

    /// An exported event is a sent one: if a crash lost it, the node would sign its sequence number again.
    pub(super) fn sync_own_event(&mut self) -> Result<()> {
        if self.commits.get_last_synced_event() == self.local.last_event {
            Ok(())
        } else {
            self.sync_for_client(|_| {})
        }
    }

    /// Runs `export`. If the last own event cannot be synced, `export` sees the ledger and the journal from before it.
    fn export_durable_state<T>(&mut self, export: impl FnOnce(&mut StatementBuilder) -> Result<T>) -> Result<T> {
        let prefix = self.sync_own_event().err().and_then(|_| {
            let synced_event = self.commits.get_last_synced_event();
            replay_durable_journal(self.node(), synced_event, self.report.height, self.verifier.clone())
        });
        let (ledger, tail) = prefix.unzip();
        let journal =
            tail.map_or_else(|| self.sync_own_event().map(|()| Journal::Whole), |tail| Ok(Journal::Prefix(tail)));
        let node = NodeView { ledger: ledger.as_ref().unwrap_or(&self.ledger), ..self.node() };
        let known_stalls = self.list_known_stalls();
        let mut builder = StatementBuilder::new(node, journal, &known_stalls);
        let result = export(&mut builder);
        let outputs = builder.into_outputs();
        self.apply_outputs(outputs);
        result
    }

    pub(super) fn is_stall_staff(&self) -> bool {
        self.get_own_stall_issuer().is_some()
    }
}
