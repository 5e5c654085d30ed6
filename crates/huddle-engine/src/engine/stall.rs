//! A stall's sales, price codes and vendor identity.

use huddle_store::Result as StoreResult;
use huddle_types::{
    Amount, Checkpoint, Instant, Item, KeySeed, Position, Price, PublicKey, RecordBody, VendorIdentity,
};
use rand::RngExt;

use super::Engine;
use super::queries::get_direction;
use super::requests::check_amount;
use crate::late_sales::{LateSales, Role, State};
use crate::tables::VENDOR_SEED;
use crate::{
    EntryPage, EntryView, Error, ErrorClass, LateSaleView, PageQuery, Request, Result, SubmissionId, SubmissionState,
};

/// A sale comes with a few other entries, such as its customer's join.
const SCANNED_ENTRIES_PER_SALE: usize = 8;

/// [`Engine::list_late_sales`] returns at most this many.
const MAX_LISTED_LATE_SALES: usize = 100;

fn build_late_refund_id(position: Position) -> SubmissionId {
    format!("late-sale-{position}").parse().expect("it has only letters, digits and hyphens")
}

impl Engine {
    /// Returns whether this device leaves the vote to the one voter of a vendor's stall. Two or three voters must all
    /// stay up, so the staff ask for a vote only once there are `min_voters` of them.
    pub(super) fn is_nonvoting_staff(&self) -> bool {
        self.ledger.is_nonvoting_staff(&self.key)
    }

    /// Passes this device's sole vote to the till, if the till has asked for it.
    pub(super) fn yield_vote_to_till(&mut self) {
        let has_pending_change = self.ledger.get_pending_checkpoint().is_some_and(Checkpoint::ends_epoch);
        if self.is_sole_voter() && !has_pending_change && self.ledger.has_effect(&Item::YieldVote) {
            self.submit_item(Item::YieldVote);
        }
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

    /// Returns a price of `amount` with a new reference.
    pub fn create_price(&mut self, amount: Amount) -> Result<Price> {
        check_amount(amount)?;
        let price = Price::new(amount, self.rng.random(), self.ledger.log().length());
        LateSales::record_own_price(&mut self.store, &price);
        self.commits.schedule_sync(self.now);
        self.has_input = true;
        Ok(price)
    }

    /// Like [`Self::read_log`], but returns only the entries that have an order number. It scans a bounded part of the
    /// log, so a page may be short or empty: there is no more only once `next_cursor` stops changing.
    pub fn read_sales(&self, query: PageQuery) -> Result<EntryPage> {
        let scan_count =
            query.limit.saturating_mul(SCANNED_ENTRIES_PER_SALE).min(PageQuery::MAX_LIMIT).max(query.limit);
        let mut page = self.scan_sales(PageQuery { limit: scan_count, ..query })?;
        page.entries.retain(|entry| entry.order_number.is_some());
        if let Some(first_omitted) = page.entries.get(query.limit) {
            page.next_cursor = first_omitted.position + u64::from(query.is_descending);
            page.entries.truncate(query.limit);
        }
        Ok(page)
    }

    /// Reads a page that omits no sale or refund. A till keeps those when it discards other accounts' entries.
    fn scan_sales(&self, query: PageQuery) -> Result<EntryPage> {
        let takings = self.ledger.genesis().get_takings_account();
        if !(self.store.are_foreign_records_discarded() && takings.is_some() && takings == self.order.own_account) {
            return self.read_log(query);
        }
        let positions = self.select_positions(query, self.replication.get_history_gaps())?;
        let records = self.store.read_held_records(positions, get_direction(query), query.limit)?;
        // It follows a refund by other staff, which the till may not have fetched before the discard.
        for (position, _) in records.iter().filter(|(_, record)| matches!(record.body, RecordBody::RefundFunded { .. }))
        {
            self.store.get_record(position - 1)?.ok_or_else(|| self.create_gap_error(position - 1))?;
        }
        self.build_page(query, records)
    }

    /// Returns the newest 100 [late sales](LateSaleView) that are neither accepted nor refunded, newest first.
    pub fn list_late_sales(&self) -> Result<Vec<EntryView>> {
        let positions =
            self.late_sales.iter_unaccepted_positions().rev().filter(|&each| each < self.report.head.length);
        let sales = positions.filter_map(|position| self.read_late_sale(position).transpose());
        let is_open = |sale: &EntryView| sale.refunded_amount == Some(0);
        sales.filter(|sale| sale.as_ref().map_or(true, is_open)).take(MAX_LISTED_LATE_SALES).collect()
    }

    /// Returns `None` unless clients see a late sale at `position`.
    fn read_late_sale(&self, position: Position) -> Result<Option<EntryView>> {
        let is_visible = self.late_sales.get_state(position).is_some() && position < self.report.head.length;
        let record = if is_visible { self.store.get_record(position)? } else { None };
        Ok(record.map(|record| self.build_entry_view(position, &record, None)).transpose()?)
    }

    fn get_late_sale(&self, position: Position) -> Result<EntryView> {
        let reason = || format!("this device has no late sale at position {position}");
        self.read_late_sale(position)?.ok_or_else(|| Error::for_parameter("position")(reason()))
    }

    /// Records that staff can see the warning about the late sale at `position`. If this device is its seller, it refunds
    /// the sale five minutes after the first such call.
    pub fn record_late_sale_display(&mut self, now: Instant, position: Position) -> Result<EntryView> {
        self.begin_call(now);
        self.get_late_sale(position)?;
        self.check_not_halted()?;
        let now_ms = self.get_wall_time_ms();
        self.late_sales.record_display(&mut self.store, position, now_ms);
        self.sync_for_client(|_| ())?;
        self.get_late_sale(position)
    }

    /// Durably records that staff serve the late sale at `position`, which cancels its automatic refund. Serve it only
    /// once this has succeeded.
    pub fn accept_late_sale(&mut self, now: Instant, position: Position) -> Result<EntryView> {
        self.begin_call(now);
        let sale = self.get_late_sale(position)?;
        self.check_not_halted()?;
        if sale.refunded_amount == sale.amount || self.is_late_refund_submitted(position) {
            return Err(Error::SaleRefunded { position });
        }
        // The store that this one was copied from cancels its refunds at the entry that has made this one current.
        if self.signer.is_restored && !self.is_current() && !self.has_ended() {
            return Err(Error::NotCaughtUp);
        }
        self.late_sales.set_state(&mut self.store, position, State::Accepted);
        // A backup from before this commit must not pass for the latest store.
        self.signer.record_membership_request();
        // After a failure the sale stays without a refund, because the commit may have succeeded.
        self.sync_for_client(|engine| engine.late_sales.set_state(&mut engine.store, position, State::Manual))?;
        self.get_late_sale(position)
    }

    fn is_late_refund_submitted(&self, position: Position) -> bool {
        let id = build_late_refund_id(position);
        self.outbox.iter_requests().any(|client| client.id == id)
            || (self.get_submission(&id))
                .is_ok_and(|refund| matches!(refund.state, SubmissionState::Pending | SubmissionState::Applied))
    }

    pub(super) fn build_late_sale_view(&self, position: Position) -> Option<LateSaleView> {
        let state = self.late_sales.get_state(position)?;
        Some(LateSaleView {
            is_accepted: state == State::Accepted,
            is_refund_automatic: matches!(state, State::Undisplayed | State::RefundAt(_)),
            refund_at_ms: if let State::RefundAt(time_ms) = state { Some(time_ms) } else { None },
            is_interrupted: state == State::Interrupted,
            is_refund_submitted: state == State::Manual && self.is_late_refund_submitted(position),
        })
    }

    pub(super) fn is_stall_staff(&self) -> bool {
        self.get_own_stall_issuer().is_some()
    }

    /// Returns the group's clock by this device's wall clock, if it is a voter.
    pub(super) fn read_voter_clock_s(&self) -> Option<i64> {
        let voter = self.ledger.roster().find_voter_by_key(&self.key)?;
        Some(self.ledger.get_voter_clock_s(voter.account, self.get_wall_time_ms()))
    }

    pub(super) fn stage_late_sales(&mut self) -> StoreResult<()> {
        if self.signer.is_restored {
            self.late_sales.cancel_refunds(&mut self.store);
        }
        if !self.late_sales.has_changes() {
            return Ok(());
        }
        let role = Role {
            is_sole_till: self.is_sole_voter(),
            is_payee: self.order.own_account == self.ledger.genesis().get_takings_account(),
            is_restored: self.signer.is_restored,
            voter_clock_s: self.read_voter_clock_s(),
            wall_time_ms: self.get_wall_time_ms(),
        };
        self.late_sales.stage_commit(self.now, role, &mut self.store)
    }

    /// Submits an automatic refund that is due, once a barrier shows what the other staff have done. The heartbeat runs it
    /// each second.
    pub(super) fn refund_late_sale(&mut self) {
        if self.ledger.is_dissolved() || self.local.is_leaving {
            return self.late_sales.cancel_refunds(&mut self.store);
        }
        if let Some((position, barrier)) = self.late_sales.get_awaited_refund() {
            let result = self.has_passed_barrier(barrier);
            if !matches!(result, Ok(false)) {
                self.late_sales.set_awaited_refund(None);
            }
            if matches!(result, Ok(true)) {
                self.submit_late_refund(position);
            }
        } else if self.is_current()
            && let Some(position) = self.late_sales.poll_refund(self.now, self.get_wall_time_ms())
        {
            let barrier = self.request_barrier(self.now);
            self.late_sales.set_awaited_refund(Some((position, barrier)));
        }
    }

    /// Refunds the displayed late sales without further delay, because this device is about to dissolve or leave the stall.
    /// It fails if one has no refund yet, which is the case until the device is current.
    pub(super) fn refund_displayed_sales(&mut self) -> Result<()> {
        self.late_sales.list_displayed_positions().into_iter().for_each(|position| self.submit_late_refund(position));
        let mut positions = self.late_sales.list_displayed_positions().into_iter();
        let is_complete = self.signer.is_restored || positions.all(|position| self.has_pending_refund(position));
        if is_complete { Ok(()) } else { Err(Error::NotCaughtUp) }
    }

    fn has_pending_refund(&self, position: Position) -> bool {
        let mut requests = self.outbox.iter_requests().map(|client| &client.request);
        requests.any(|request| matches!(request, Request::Refund { position: each, .. } if *each == position))
    }

    /// Submits the automatic refund of the sale at `position`, unless staff have accepted it or refunded a part.
    fn submit_late_refund(&mut self, position: Position) {
        let is_displayed = matches!(self.late_sales.get_state(position), Some(State::RefundAt(_)));
        if !is_displayed || !self.is_current() || self.signer.is_restored || self.has_unknown_entries() {
            return;
        }
        let result = self.get_late_sale(position).and_then(|sale| {
            if self.has_pending_refund(position) || sale.refunded_amount > Some(0) {
                return Ok(());
            }
            // The ledger rejects the whole amount if another refund precedes this one.
            let request = Request::Refund { position, amount: sale.amount, reference: "Late sale".to_owned() };
            self.queue_submission(self.now, build_late_refund_id(position), request)
        });
        if !result.is_err_and(|error| error.get_class() == ErrorClass::Retryable) {
            self.late_sales.set_state(&mut self.store, position, State::Manual);
            self.commits.request_shared_sync(self.now);
            self.has_input = true;
        }
    }

    /// Durably stores `seed`, which must be that of this stall's vendor, for invites and [`Self::get_vendor_identity`].
    pub fn save_vendor_seed(&mut self, now: Instant, seed: KeySeed) -> Result<()> {
        self.begin_call(now);
        VendorIdentity::from_genesis(self.ledger.genesis(), seed)
            .ok_or_else(|| Error::InvalidInvite("its vendor key is not this stall's".to_owned()))?;
        self.store.put_row(&VENDOR_SEED, &(), &seed);
        self.sync_for_client(|_| ())
    }

    /// Returns the identity with which this stall was opened, if this device is one of its staff.
    pub fn get_vendor_identity(&self) -> Result<Option<VendorIdentity>> {
        let seed = self.store.get_row(&VENDOR_SEED, &())?.filter(|_| !self.is_customer());
        Ok(seed.and_then(|seed| VendorIdentity::from_genesis(self.ledger.genesis(), seed)))
    }
}
