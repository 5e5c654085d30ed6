//! A stall's sales, price codes and vendor identity.

use huddle_types::{Amount, Checkpoint, Instant, Item, KeySeed, Price, PublicKey, RecordBody, VendorIdentity};
use rand::RngExt;

use super::Engine;
use super::queries::get_direction;
use super::requests::check_amount;
use crate::tables::VENDOR_SEED;
use crate::{EntryPage, Error, PageQuery, Result};

/// A sale comes with a few other entries, such as its customer's join.
const SCANNED_ENTRIES_PER_SALE: usize = 8;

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
        Ok(Price::new(amount, self.rng.random(), self.ledger.log().length()))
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
