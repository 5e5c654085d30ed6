//! Executes an event's items and appends the results to the log.

pub(crate) mod conditions;

use huddle_types::{
    AbridgedPurchases, Account, AccountId, DebitEvidence, Entries, EntryDigest, EntryRecord, EntryTag, Event, Item,
    LogRecord, Operation, RecordBody, Rejection, SignedEntries, TimestampMs,
};

use crate::{Ledger, merkle};

/// Returns `Err(rejection)` unless `condition` holds.
pub(crate) fn ensure<E>(condition: bool, rejection: E) -> Result<(), E> {
    if condition { Ok(()) } else { Err(rejection) }
}

impl Ledger {
    /// Executes the next ordered event and returns the records that it appended to the log.
    pub fn execute_event(&mut self, event: &Event) -> Vec<LogRecord> {
        let payload = &event.body().payload;
        let Some(&creator) = self.roster.find_voter(event.id().voter) else { return Vec::new() };
        self.record_event_time(creator.account, event);
        self.witness_sales(event);
        if payload.is_empty() || !payload.is_within_limits() {
            return std::mem::take(&mut self.new_records);
        }
        self.set_record_time(event.body().timestamp_ms);
        for item in payload.items.iter() {
            match item {
                Item::CheckpointSignature { height, signature } => self.add_signature(&creator, *height, signature),
                _ if !self.has_effect(item) => {}
                Item::Own(entries) => {
                    self.execute_entries(creator.account, entries, &DebitEvidence::Event(*event.signed_header()));
                }
                Item::Carried(signed) => self.execute_carried(signed),
                Item::CarriedPurchases(run) => {
                    self.expand_purchases(run).iter().for_each(|signed| self.execute_carried(signed));
                }
                Item::Sale(request) => self.admit_sale(event, request),
                Item::RequestCheckpoint => self.schedule.is_requested = true,
                Item::Expel(proof) => self.expel_account(proof),
                Item::BlockTicket(proof) => self.block_ticket(proof),
                Item::RevokeTicket(revocation) => self.revoke_ticket(revocation),
                Item::Revive(archived) => self.revive_account(archived),
                Item::RevivalPart(part) => self.add_revival_part(creator.id, part),
                Item::ReportSilence(voters) => self.record_silence_report(creator.id, voters),
                Item::ListStall(stall) => _ = self.state.v5_extension.listed_stalls.insert(stall.compute_group_id()),
                Item::YieldVote => self.schedule.yielding_voter = Some(creator.id),
                Item::DeferSuspensions => _ = self.schedule.deferring_voters.insert(creator.id),
                Item::TrackPriceCodes => self.state.paid_price_codes = Some(Default::default()),
            }
        }
        std::mem::take(&mut self.new_records)
    }

    /// Returns whether `item` is authentic and would change the state if it executed now. A voter checks this before it
    /// carries another node's item, and drops a queued item once it turns false. For `Own` and `CheckpointSignature`,
    /// whose effect depends on the event's creator, it checks nothing but dissolution.
    pub fn has_effect(&self, item: &Item) -> bool {
        match item {
            Item::CheckpointSignature { .. } => !self.is_closed(),
            _ if self.state.is_dissolved => false,
            Item::Own(_) => true,
            Item::Carried(signed) => self.is_executable(signed),
            Item::CarriedPurchases(run) => self.expand_purchases(run).is_some_and(|signed| self.is_executable(&signed)),
            Item::Sale(request) => self.can_execute_sale(request),
            Item::RequestCheckpoint => !self.schedule.is_requested,
            Item::Expel(proof) => self.can_expel(proof),
            Item::BlockTicket(proof) => self.check_double_draw_proof(proof).is_ok(),
            Item::RevokeTicket(revocation) => self.check_revocation(revocation).is_ok(),
            Item::Revive(archived) => self.can_revive(archived),
            Item::RevivalPart(part) => self.can_add_revival_part(part),
            // Version 2 would not return the draw of a rejected payment to its ticket.
            Item::TrackPriceCodes => {
                self.genesis.is_v3() && !self.genesis.is_v5() && self.state.paid_price_codes.is_none()
            }
            Item::DeferSuspensions => self.genesis.is_v5(),
            Item::ListStall(stall) => self.can_list_stall(stall),
            Item::ReportSilence(voters) => voters.iter().any(|&voter| self.accepts_silence_report(voter)),
            Item::YieldVote => self.schedule.yielding_voter.is_none() && self.is_till_requesting_vote(),
        }
    }

    /// Returns whether `item` has an effect now, or is an authentic run of entries that follows some that are not final.
    pub fn can_carry(&self, item: &Item) -> bool {
        let is_early = |signed: &SignedEntries| {
            let account = self.find_account(&signed.key).filter(|account| account.is_open());
            account.is_some_and(|account| signed.entries.first_nonce > account.next_nonce)
                && !self.state.is_dissolved
                && signed.verify(&self.group, &*self.verifier)
        };
        self.has_effect(item)
            || match item {
                Item::Carried(signed) => is_early(signed),
                Item::CarriedPurchases(run) => self.expand_purchases(run).is_some_and(|signed| is_early(&signed)),
                _ => false,
            }
    }

    /// Returns the archived accounts that the entries in `item` need, including `sender`. It is empty unless `sender` signed
    /// the entries and some of them have no result yet.
    pub fn list_required_revivals(&self, sender: &Account, item: &Item) -> Vec<AccountId> {
        let signed = match item {
            Item::Carried(signed) => Some((**signed).clone()),
            Item::CarriedPurchases(run) => run.expand(sender),
            _ => None,
        };
        let Some(signed) = signed.filter(|signed| signed.key == sender.key && !sender.is_expelled()) else {
            return Vec::new();
        };
        let is_archived = self.is_archived(sender.id);
        let operations: Vec<_> = if !is_archived && signed.entries.first_nonce > sender.next_nonce {
            signed.entries.operations.iter().collect()
        } else {
            signed.entries.iter_executable(sender.next_nonce, sender.entry_digest).map(|(_, each)| each).collect()
        };
        let mut accounts = Vec::from_iter((is_archived && !operations.is_empty()).then_some(sender.id));
        accounts.extend(operations.into_iter().flat_map(|operation| self.list_archived_parties(sender.id, operation)));
        accounts.sort_unstable();
        accounts.dedup();
        if accounts.is_empty() || signed.verify(&self.group, &*self.verifier) { accounts } else { Vec::new() }
    }

    /// Returns the shortest item that carries `signed`.
    pub fn abridge_entries(&self, signed: SignedEntries) -> Item {
        match self.find_account(&signed.key).and_then(|account| AbridgedPurchases::new(&signed, account)) {
            Some(run) => Item::CarriedPurchases(Box::new(run)),
            None => Item::Carried(Box::new(signed)),
        }
    }

    /// Returns the entries that `item` carries: the inverse of [`Self::abridge_entries`].
    pub fn expand_entries(&self, item: &Item) -> Option<SignedEntries> {
        match item {
            Item::Carried(signed) => Some((**signed).clone()),
            Item::CarriedPurchases(run) => self.expand_purchases(run),
            _ => None,
        }
    }

    fn expand_purchases(&self, run: &AbridgedPurchases) -> Option<SignedEntries> {
        run.expand(self.get_account(run.account)?)
    }

    fn is_executable(&self, signed: &SignedEntries) -> bool {
        let is_next =
            match (self.find_account(&signed.key), signed.entries.iter_executable(0, EntryDigest::INITIAL).next()) {
                (Some(account), _) => {
                    !account.is_expelled()
                        && signed.entries.iter_executable(account.next_nonce, account.entry_digest).next().is_some()
                }
                (None, Some((_, Operation::Join(join)))) => self.check_join(&signed.key, &join.admission).is_ok(),
                (None, _) => false,
            };
        is_next && signed.verify(&self.group, &*self.verifier)
    }

    fn execute_carried(&mut self, signed: &SignedEntries) {
        let account = match (self.find_account(&signed.key), signed.entries.operations.first()) {
            (Some(account), _) => account.id,
            (None, Some(Operation::Join(join))) => self.open_account(signed.key, join),
            (None, _) => return,
        };
        self.execute_entries(account, &signed.entries, &signed.to_debit_evidence());
    }

    fn execute_entries(&mut self, sender: AccountId, entries: &Entries, evidence: &DebitEvidence) {
        // An expelled account gets no results, so that it cannot grow the log.
        let Some(account) = self.get_account(sender).filter(|account| !account.is_expelled()) else { return };
        for (tag, operation) in entries.iter_executable(account.next_nonce, account.entry_digest) {
            if self.state.is_dissolved {
                return;
            }
            self.execute_entry(sender, tag, operation, entries, evidence);
        }
    }

    /// Executes `operation`, which is the next entry of `sender` and is one of `entries`.
    pub(crate) fn execute_entry(
        &mut self,
        sender: AccountId,
        tag: EntryTag,
        operation: &Operation,
        entries: &Entries,
        evidence: &DebitEvidence,
    ) {
        let Account { key, next_nonce, spent_total, .. } = &self.state.accounts[&sender];
        let spent_total = spent_total.saturating_add(operation.get_debit());
        let is_authorized = operation.get_debit() == 0 || spent_total <= evidence.get_spent_total();
        let result = match self.check_operation(sender, operation) {
            // `LogRecord::get_involved_accounts` relies on these taking precedence.
            result @ Err(Rejection::UnknownAccount | Rejection::AccountArchived | Rejection::SelfPayment) => result,
            result => (entries.iter_conditions(*next_nonce).try_for_each(|each| self.check_condition(key, each)))
                .and(result)
                .and(ensure(is_authorized, Rejection::SpentTotalExceeded)),
        };
        self.append_entry(sender, tag, operation.clone(), result.err());
        if result.is_ok() {
            self.apply_operation(sender, tag, operation, evidence);
        } else {
            self.void_draws(sender, operation.get_draws());
        }
        self.record_dissolve_request(sender, operation);
    }

    /// Returns the result that `operation` would get as the next entry of `sender`, with no pending entry before it.
    pub fn check_operation(&self, sender: AccountId, operation: &Operation) -> Result<(), Rejection> {
        ensure(!self.state.is_dissolved, Rejection::Dissolved)?;
        let account = self.state.get_account(sender)?;
        let is_open = ensure(account.is_open(), Rejection::SenderClosed);
        match operation {
            Operation::Transfer(transfer) => self.check_transfer(account, transfer, operation),
            Operation::Purchase(purchase) | Operation::PurchaseRefund(purchase) => {
                self.check_transfer(account, &purchase.transfer, operation)
            }
            Operation::Split(split) => is_open.and(self.check_split(sender, split)),
            Operation::Join(join) => self.check_join(&account.key, &join.admission),
            Operation::Deposit(deposit) => is_open.and_then(|()| self.check_deposit(account, deposit)),
            Operation::Resume { checkpoint, .. } => is_open.and(self.check_resume(sender, checkpoint)),
            Operation::Suspend | Operation::Leave | Operation::Barrier { .. } => is_open,
            Operation::AppointHost(host) => is_open.and(self.check_appointment(sender, *host)),
            Operation::Request(request) => is_open.and(self.check_request(sender, request)),
            Operation::CancelRequest(position) => self.check_cancellation(*position, account),
            Operation::Expense(expense) => is_open.and_then(|()| self.check_expense(sender, expense)),
            Operation::Carried(entry) => is_open.and_then(|()| self.check_carried_entry(sender, entry)),
            Operation::Dissolve => {
                is_open.and(ensure(self.is_host(sender) || self.can_vote_to_dissolve(sender), Rejection::NotHost))
            }
            Operation::VoteToDissolve => {
                is_open.and(ensure(self.genesis.is_v5() && self.can_vote_to_dissolve(sender), Rejection::NotHost))
            }
            Operation::SaleRefund(refund) => is_open.and_then(|()| self.check_sale_refund(sender, refund)),
            Operation::Void { reason } if self.genesis.is_v5() => Err(*reason),
            Operation::Void { .. } => Err(Rejection::InvalidArgument),
        }
    }

    /// Applies an `operation` that passed `check_operation` and is the last record of the log.
    fn apply_operation(&mut self, sender: AccountId, tag: EntryTag, operation: &Operation, evidence: &DebitEvidence) {
        if matches!(operation, Operation::Suspend | Operation::Leave) {
            self.record_notice(sender);
        }
        match operation {
            Operation::Transfer(transfer) => self.apply_transfer(sender, transfer, operation, evidence),
            Operation::Purchase(purchase) | Operation::PurchaseRefund(purchase) => {
                self.apply_transfer(sender, &purchase.transfer, operation, evidence)
            }
            Operation::Split(split) => self.state.requests.insert(self.state.log.length() - 1, sender, &split.request),
            Operation::Join(join) => self.reopen_account(sender, join),
            Operation::Deposit(deposit) => self.apply_deposit(deposit),
            Operation::Resume { salt, .. } => self.resume_account(sender, *salt),
            Operation::Suspend => self.suspend_account(sender),
            Operation::Leave => self.close_account(sender),
            Operation::AppointHost(host) => self.appoint_host(*host),
            Operation::Request(request) => self.state.requests.insert(self.state.log.length() - 1, sender, request),
            Operation::CancelRequest(position) => self.cancel_shares(*position, sender),
            Operation::Expense(expense) => self.add_expense(sender, tag, expense),
            Operation::Carried(entry) => self.add_carried_entry(sender, entry),
            Operation::Dissolve if self.is_host(sender) => self.dissolve_group(),
            Operation::Dissolve | Operation::VoteToDissolve => self.count_dissolve_vote(sender),
            Operation::Barrier { .. } => self.schedule.is_requested |= self.genesis.is_v3() && self.is_host(sender),
            Operation::SaleRefund(refund) => self.apply_sale_refund(refund),
            Operation::Void { .. } => {}
        }
    }

    /// Consumes the next nonce of `account` and logs the entry.
    pub(crate) fn append_entry(
        &mut self,
        account: AccountId,
        tag: EntryTag,
        operation: Operation,
        rejection: Option<Rejection>,
    ) {
        let Account { next_nonce, entry_digest, .. } = self.state.get_account_mut(account);
        *entry_digest = entry_digest.append_entry(tag, &operation);
        let nonce = std::mem::replace(next_nonce, next_nonce.saturating_add(1));
        self.append_record(RecordBody::Entry(EntryRecord { account, nonce, tag, operation, rejection }));
    }

    pub(crate) fn append_record(&mut self, body: RecordBody) {
        self.schedule.count_record(&body);
        let record = LogRecord { elapsed_s: self.elapsed_s, body };
        let (position, leaf) = (self.state.log.length(), merkle::hash_record(&record));
        for id in record.get_involved_accounts() {
            if let Some(account) = self.state.accounts.get_mut(&id) {
                account.record_count = account.record_count.saturating_add(1);
                account.history_digest = merkle::extend_history(&account.history_digest, position, &leaf);
                account.last_active_height = self.state.height;
            }
        }
        self.state.log.append_leaf(leaf);
        self.new_records.push(record);
    }

    /// The last block's time alone would date the first payment after an idle period at the start of that period.
    pub(crate) fn set_record_time(&mut self, timestamp_ms: TimestampMs) {
        // A sole voter's last block time is only an older reading of the same clock, which may have been corrected.
        let is_sole_clock = self.genesis.is_v3() && self.roster.voters.len() == 1;
        let time_ms = if is_sole_clock { timestamp_ms } else { timestamp_ms.max(self.state.ordering.block_time_ms) };
        self.elapsed_s = LogRecord::encode_time(&self.genesis, time_ms);
    }
}
