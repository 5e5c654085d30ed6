//! A stall's customers. One that has joined with a ticket follows the order, verifies finality itself and never asks for a
//! vote. The others hold no ledger, and [`crate::till::Till`] answers them.

use std::time::Duration;

use huddle_store::Result as StoreResult;
use huddle_types::{Instant, Item, PeerId, StallCode, codec};

use super::Engine;
use crate::till::Till;
use crate::{Error, Result, till};

/// Gossip has brought an idle customer level by then, unless it is stuck.
const IDLE_BLOCK_TIMEOUT: Duration = Duration::from_secs(10);

impl Engine {
    /// Returns the code with which customers pay this stall without joining it. It has no addresses, and holds no secret.
    pub fn create_customer_code(&mut self, now: Instant) -> Result<StallCode> {
        self.begin_call(now);
        self.check_can_submit()?;
        let genesis = self.ledger.genesis();
        let vendor_key = self.get_vendor_identity()?.map(|identity| identity.seed.to_secret_key());
        if !genesis.accepts_sale_requests() {
            return Err(Error::for_parameter("group")("it is no stall, or its ticket holders vote and must join it"));
        }
        if self.is_customer() || genesis.extension.vendor.is_some() && vendor_key.is_none() {
            return Err(Error::for_parameter("group")(
                "only staff that hold the vendor's identity can create its code",
            ));
        }
        if !self.has_ledger() {
            return Err(Error::NotCaughtUp);
        }
        Ok(self.till.create_code(&self.ledger, &self.store, vendor_key.as_ref())?)
    }

    /// Returns whether this device is the only member of a stall, so that its events have no receiver.
    pub(super) fn holds_only_copy(&self) -> bool {
        self.ledger.genesis().accepts_sale_requests()
            && self.creator.voter.is_some()
            && self.ledger.roster().voters.len() == 1
            && self.ledger.iter_accounts().all(|account| account.key == self.key || !account.is_open())
    }

    /// Calls `call` if this node is a voter and current. Otherwise it must answer no customer.
    fn call_till<T>(&mut self, call: impl FnOnce(&mut Till, &till::Context) -> T) -> Option<T> {
        if self.get_signing_voter().is_none() || !self.is_current() || self.fault.is_some() {
            self.till.discard_answers();
            return None;
        }
        let clock_s = i64::from(self.ledger.get_block_clock_s()) + self.node().get_clock_lead_s().unwrap_or(0).max(0);
        let context = till::Context {
            now: self.now,
            ledger: &self.ledger,
            store: &self.store,
            secret_key: &self.secret_key,
            clock_s: clock_s.try_into().ok().filter(|_| !self.node().has_wall_clock_jumped()),
            is_quorum_present: self.is_quorum_present(),
            is_durable: self.is_log_durable(),
            carrier_delay: self.get_carrier_delay(),
            backoff_factor: self.link.get_backoff_factor(),
        };
        Some(call(&mut self.till, &context))
    }

    fn is_log_durable(&self) -> bool {
        self.report.head.length == self.ledger.log().length()
    }

    pub(super) fn handle_customer_frame(&mut self, peer: PeerId, frame: &[u8]) -> StoreResult<()> {
        if self.node().has_wall_clock_jumped() {
            self.submit_item(Item::RequestCheckpoint);
        }
        let items = self.call_till(|till, context| till.handle_frame(context, peer, frame)).transpose()?;
        for held in items.into_iter().flatten() {
            if let Some(clock_s) = self.read_voter_clock_s() {
                self.late_sales.handle_items([&held.item], clock_s);
            }
            // The till limits its sale requests, and ignores the retries of those that it has passed on.
            match self.items.is_full() && !matches!(held.item, Item::Sale(_)) {
                true => self.increment_counter("refused_carry_requests"),
                false => self.items.hold_item(held),
            }
        }
        Ok(())
    }

    /// Starts the commit that a due share waits for.
    pub(super) fn update_sale_results(&mut self) {
        if self.ledger.genesis().accepts_sale_requests() {
            self.till.update_results(self.now, &self.ledger, self.is_current());
            self.till.remove_dropped_requests(self.now, &self.ledger, self.consensus.has_unordered_payload());
            if self.check_timer(self.till.get_share_time()) && !self.is_log_durable() {
                self.commits.request_shared_sync(self.now);
            }
        }
    }

    pub(super) fn send_customer_frames(&mut self) {
        let is_due = self.till.get_frame_time().is_some_and(|time| time <= self.now);
        let frames = if is_due { self.call_till(Till::take_due_frames) } else { None };
        // A share that is still due waits for its commit.
        self.set_deadline(self.till.get_next_frame_time(self.now));
        for (destination, frame) in frames.into_iter().flatten() {
            if let Err(error) = self.link.send_customer_frame(self.now, destination, &codec::encode(&frame)) {
                tracing::warn!(%error, "dropped a frame for a customer");
            }
        }
    }

    /// Returns whether the group has something to order, and this node should ask for it if it does not come. An idle
    /// customer does so only if it still hears a voter after [`IDLE_BLOCK_TIMEOUT`], so it is silent out of range.
    pub(super) fn should_await_blocks(&mut self) -> bool {
        let (height, is_due) = (
            self.ledger.height(),
            self.order.needs_blocks || self.consensus.has_unordered_payload() || self.submissions.has_prerequisites(),
        );
        self.creator.unordered_since.take_if(|(earlier_height, _)| !is_due || *earlier_height != height);
        if !is_due || !self.is_idle_customer() {
            return is_due;
        }
        let (_, since) = *self.creator.unordered_since.get_or_insert((height, self.now));
        self.get_roster_last_heard() > Some(since + IDLE_BLOCK_TIMEOUT)
    }
}
