//! A stall's sales, price codes and vendor identity.

use huddle_store::Result as StoreResult;
use huddle_types::{Amount, Checkpoint, Instant, Item, KeySeed, Position, Price, PublicKey, VendorIdentity};
use rand::RngExt;

use super::Engine;
use crate::late_sales::{LateSales, Role, State};
use crate::planner::check_amount;
use crate::reader::sales::build_late_refund_id;
use crate::tables::VENDOR_SEED;
use crate::{EntryView, Error, ErrorClass, Request, Result};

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
