//! A stall's sales, price codes and vendor identity.

use huddle_types::extension::vendor::{Price, VendorIdentity};
use huddle_types::{Amount, Instant, Item, KeySeed, Operation, Position};
use rand::RngExt;

use crate::engine::Engine;
use crate::engine::requests::check_amount;
use crate::tables::VENDOR_SEED;
use crate::{EntryPage, Error, PageQuery, Result};

impl Engine {
    /// Returns whether this device leaves the vote to the one voter of a vendor's stall. Two or three voters must all
    /// stay up, so the staff ask for a vote only once there are `min_voters` of them.
    pub(in crate::engine) fn is_nonvoting_staff(&self) -> bool {
        let (genesis, ledger) = (self.ledger.genesis(), &self.ledger);
        let ([voter], Some(_)) = (&ledger.roster().voters[..], &genesis.extension.vendor) else { return false };
        let staff = ledger.iter_accounts().filter(|account| account.is_open() && ledger.is_host(account.id));
        voter.key != self.key && staff.count() < genesis.min_voters.into()
    }

    /// Has the till start the checkpoint that a refund of the sale at `position` needs, if this device has no vote.
    pub(in crate::engine) fn request_checkpoint_from_till(&mut self, position: Position) {
        let is_needed = self.is_nonvoting_staff()
            && position >= self.ledger.get_checkpointed_length()
            && self.ledger.has_effect(&Item::RequestCheckpoint)
            && self.outbox.iter_operations(self.get_final_nonce()).next().is_none();
        if is_needed {
            let salt = self.rng.random();
            self.queue_operation(Operation::Barrier { salt });
        }
    }

    /// Returns a price of `amount` with a new reference.
    pub fn create_price(&mut self, amount: Amount) -> Result<Price> {
        check_amount(amount)?;
        let reference = format!("price:{:08x}", self.rng.random::<u32>());
        Ok(Price { amount, reference: reference.parse().map_err(Error::for_parameter("reference"))? })
    }

    /// Like [`Self::read_log`], but returns only the entries that have an order number.
    pub fn read_sales(&self, query: PageQuery) -> Result<EntryPage> {
        let mut page = EntryPage { entries: Vec::new(), next_cursor: query.cursor };
        loop {
            let limit = query.limit - page.entries.len();
            let log_page = match self.read_log(PageQuery { cursor: page.next_cursor, limit, ..query }) {
                Err(Error::LogUnavailable { .. }) if !page.entries.is_empty() => return Ok(page),
                result => result?,
            };
            let is_at_end = log_page.entries.is_empty();
            page.next_cursor = log_page.next_cursor;
            page.entries.extend(log_page.entries.into_iter().filter(|entry| entry.order_number.is_some()));
            if is_at_end || page.entries.len() == query.limit {
                return Ok(page);
            }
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
        let seed = self.store.get_row(&VENDOR_SEED, &())?;
        Ok(seed.and_then(|seed| VendorIdentity::from_genesis(self.ledger.genesis(), seed)))
    }
}
