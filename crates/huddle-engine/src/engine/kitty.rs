//! Payment requests, split expenses and refunds, and their exchange while the group has no quorum.

use std::collections::BTreeSet;

use huddle_ledger::{PrepareError, build_expense, split_expense};
use huddle_link::Recipient;
use huddle_types::{
    AccountId, Amount, InclusionProof, Item, MAX_VOTERS, Medium, Memo, Name, Operation, Position, PublicKey, Transfer,
    TransferDetails,
};

use super::Engine;
use super::requests::Unprepared;
use crate::carry::is_event_live;
use crate::message::{Message, PendingMessage};
use crate::pending_pool::{QuorumState, compute_byte_interval};
use crate::presence::STALL_TIMEOUT;
use crate::{Error, Participant, Request, Result};

/// On a shared unicast channel, a member hears only the hub, and ordering can take this many periods of seconds each.
/// A shorter stall is no sign of a missing quorum there, and each summary would cost a copy per neighbor.
const SHARED_UNICAST_STALL_PERIODS: u32 = 8;

impl Engine {
    /// Returns this account's id. Before the join is final it returns an id that no account has.
    pub(super) fn get_own_id(&self) -> AccountId {
        self.order.own_account.unwrap_or(AccountId(u32::MAX))
    }

    /// Splits `total` equally among this account and the open ones that are no customers, active or archived.
    pub(super) fn prepare_split_among_all(&self, total: Amount, memo: Memo) -> Result<Operation, Unprepared> {
        let mut members = self.ledger.list_open_members();
        members.insert(self.get_own_id());
        if members.len() > MAX_VOTERS {
            let reason = format!("the group has more than {MAX_VOTERS} members; list those who bear a share");
            return Err(Error::for_parameter("participants")(reason).into());
        }
        self.build_split(total, &Vec::from_iter(members.into_iter().map(|id| (id, 1))), &[], memo)
    }

    pub(super) fn prepare_split(
        &self,
        total: Amount,
        participants: &[Participant],
        guests: &[(Name, u32)],
        memo: Memo,
    ) -> Result<Operation, Unprepared> {
        let resolve_participant = |each: &Participant| Ok((self.find_participant_id(&each.account)?, each.weight));
        let participants = participants.iter().map(resolve_participant).collect::<Result<Vec<_>, Unprepared>>()?;
        self.build_split(total, &participants, guests, memo)
    }

    pub(super) fn prepare_payment_request(
        &self,
        payer: &PublicKey,
        amount: Amount,
        memo: Memo,
    ) -> Result<Operation, Unprepared> {
        let request = split_expense(self.get_own_id(), amount, &[(self.find_participant_id(payer)?, 1)], memo)?;
        self.require_active_parties(Operation::Request(Box::new(request)))
    }

    fn find_participant_id(&self, key: &PublicKey) -> Result<AccountId> {
        if *key == self.key {
            Ok(self.get_own_id())
        } else {
            self.ledger.find_account_id(key).ok_or(Error::UnknownAccount(*key))
        }
    }

    fn build_split(
        &self,
        total: Amount,
        weights: &[(AccountId, u32)],
        guests: &[(Name, u32)],
        memo: Memo,
    ) -> Result<Operation, Unprepared> {
        let expense = build_expense(self.get_own_id(), total, weights, guests, memo)?;
        // Any ticket holder can become a customer, so its word alone makes no debt.
        self.require_active_parties(match self.is_customer() {
            true => Operation::Split(Box::new(expense.split)),
            false => Operation::Expense(Box::new(expense)),
        })
    }

    pub(super) fn prepare_refund(
        &self,
        position: Position,
        amount: Option<Amount>,
        memo: Memo,
    ) -> Result<Operation, Unprepared> {
        let iter_pending = || self.outbox.iter_operations(self.get_final_nonce());
        let has_pending_refund = iter_pending().any(|operation| operation.get_refunded_position() == Some(position));
        let defer_if_pending = |result| match result {
            Err(PrepareError::RefundTooLarge { .. }) if has_pending_refund => Err(Unprepared::EarlierEntry),
            result => Ok(result?),
        };
        if amount.is_none() && has_pending_refund {
            return Err(Unprepared::EarlierEntry);
        }
        if self.ledger.sales().find_sale(position).is_some() {
            let own = self.get_own_id();
            return defer_if_pending(self.ledger.prepare_sale_refund(own, position, amount, memo, iter_pending()));
        }
        let record = match self.get_final_record(position) {
            Err(Error::LogUnavailable { .. }) if self.may_lack_refundable_payment(position) => {
                return Err(Unprepared::Unproven(position));
            }
            Err(Error::LogUnavailable { .. }) => return Err(PrepareError::NotRefundable(position).into()),
            result => result?,
        };
        let proof =
            self.store.build_inclusion_proof(position, self.ledger.get_checkpointed_length()).map_err(Error::from)?;
        let payment = (position, &record, proof);
        defer_if_pending(self.ledger.prepare_refund(self.get_own_id(), payment, amount, memo, iter_pending()))
    }

    /// Returns a plain transfer with the effect on debts of the refund `request`, whose payment is in no checkpoint yet.
    /// Only a quorum certifies one. `earlier` has the refunds that this function has already estimated, and gets this one.
    pub(super) fn estimate_refund(&self, request: &Request, earlier: &mut Vec<Operation>) -> Option<Operation> {
        let Request::Refund { position, amount, reference } = request else { return None };
        let (record, memo) = (self.get_final_record(*position).ok()?, reference.parse::<Memo>().ok()?);
        let payment = (*position, &record, Some(InclusionProof::default()));
        let pending = self.outbox.iter_operations(self.get_final_nonce()).chain(earlier.iter());
        let refund = self.ledger.prepare_refund(self.get_own_id(), payment, *amount, memo.clone(), pending).ok()?;
        let &Operation::Transfer(Transfer { payee, amount, .. }) = &refund else { return None };
        earlier.push(refund);
        Some(Operation::Transfer(Transfer::new(payee, amount, TransferDetails { memo, ..TransferDetails::default() })))
    }

    /// Returns whether the missing record at `position` may be a payment to this account, or a sale of its stall.
    fn may_lack_refundable_payment(&self, position: Position) -> bool {
        let (own, takings) = (self.get_own_id(), self.ledger.genesis().get_takings_account());
        position >= self.store.get_history_length() || self.ledger.is_host(own) && takings.is_some_and(|id| id != own)
    }

    fn can_hold_pending_entries(&self) -> bool {
        self.has_ledger() && self.get_vendor_key().is_none() && !self.is_customer()
    }

    pub(super) fn handle_pending_message(&mut self, message: PendingMessage) {
        if self.can_hold_pending_entries() {
            self.pending_pool.prune_runs(&self.ledger);
            self.pending_pool.handle_message(self.now, &self.ledger, &*self.verifier, &self.key, message);
            self.save_pending_entries();
        }
    }

    fn save_pending_entries(&mut self) {
        if self.pending_pool.save_changes(&mut self.store) {
            self.schedule_sync();
        }
    }

    fn get_quorum_state(&mut self) -> QuorumState {
        let period_count = if self.medium == Medium::SharedUnicast { SHARED_UNICAST_STALL_PERIODS } else { 0 };
        let missing_at = self.progress.get_stall_time().map(|time| time + self.gossip.get_period() * period_count);
        if self.progress.ordered_at.is_some_and(|time| self.now < time + STALL_TIMEOUT) {
            QuorumState::Ordering
        } else if self.progress.is_stalled(self.now)
            && self.check_timer(missing_at)
            && self.compute_quorum_shortfall(&self.list_missing_voters(self.now)) > 0
        {
            QuorumState::Missing
        } else {
            QuorumState::Unknown
        }
    }

    /// Shares the pending entries with the neighbors, or has a quorum order them. No commit may be running.
    pub(super) fn exchange_pending_entries(&mut self) {
        let has_stalled_request = self.progress.is_stalled(self.now) && self.outbox.get_request_count() > 0;
        if self.pending_pool.is_idle() && !has_stalled_request || !self.can_hold_pending_entries() {
            return;
        }
        self.pending_pool.prune_runs(&self.ledger);
        let quorum = self.get_quorum_state();
        if quorum == QuorumState::Missing
            && !self.outbox.has_changes()
            && self.commits.get_error().is_none()
            && let Some(account) = self.ledger.get_account(self.get_own_id())
        {
            self.pending_pool.add_own_entries(&self.ledger, &self.outbox, account, &self.secret_key);
        }
        self.save_pending_entries();
        let (channel, member_count) = (self.link.get_channel_estimate(), self.link.count_members() as u32);
        let byte_interval = compute_byte_interval(&channel, member_count, self.link.is_broadcast());
        if let Some(message) = self.pending_pool.poll_message(self.now, &self.ledger, quorum, byte_interval) {
            self.increment_counter("sent_pending_messages");
            self.send_message(Recipient::Neighbors, &Message::Pending(message));
        }
        self.set_deadline(self.pending_pool.poll_timeout(quorum, byte_interval));
        self.submit_pending_entries();
    }

    /// Puts the runs of absent members into this voter's events. The voters take turns, in another order for each account.
    fn submit_pending_entries(&mut self) {
        let roster = self.ledger.roster();
        let can_order = self.is_current() && !self.progress.is_stalled(self.now);
        let own_index = self.get_signing_voter().and_then(|voter| roster.find_index(voter)).filter(|_| can_order);
        let mut pool = std::mem::take(&mut self.pending_pool);
        let get_delay = own_index.map(|own_index| {
            let engine = &*self;
            let carried = BTreeSet::from_iter(self.iter_unordered_runs().map(|(account, _)| account));
            move |account: AccountId| {
                let rank = (own_index + account.0 as usize) % roster.voters.len();
                (account != engine.get_own_id() && !carried.contains(&account))
                    .then(|| engine.get_carrier_delay() * (2 + rank as u32))
            }
        });
        let (items, deadline) = pool.poll_items(self.now, get_delay);
        self.pending_pool = pool;
        self.set_deadline(deadline);
        for item in items {
            self.increment_counter("submitted_pending_runs");
            self.submit_item(item);
            self.has_input = true;
        }
    }

    /// Iterates over the runs of entries in the unordered events of the roster, each with its account. The signature of a
    /// carried run is not verified.
    pub(super) fn iter_unordered_runs(&self) -> impl Iterator<Item = (AccountId, &Item)> {
        let events = self.consensus.iter_complete_events().filter(|event| is_event_live(&self.ledger, event.id()));
        events.flat_map(move |event| {
            event.body().payload.items.iter().filter_map(move |item| match item {
                Item::Own(_) => Some((self.ledger.roster().find_voter(event.id().voter)?.account, item)),
                Item::Carried(signed) => Some((self.ledger.find_account_id(&signed.key)?, item)),
                _ => None,
            })
        })
    }
}
