//! Lets each price code be paid once.
//!
//! A code holds the log's length at its creation. Invariant: every paid code is either in [`PaidPriceCodes::batches`] or
//! older than [`PaidPriceCodes::min_log_length`], and both kinds are rejected. The creator of a code needs no clock.

use std::collections::VecDeque;

use huddle_types::{AccountId, Amount, Fingerprint, Hash, Operation, Position, Price, Rejection, Transfer};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::execution::ensure;

/// A paid code stays in the state for this long, so no code expires sooner unless the state is full.
const RETENTION_S: u32 = 600;
const BATCH_INTERVAL_S: u32 = 60;
const MAX_BATCH_LENGTH: usize = 64;
/// Each code adds 5 bytes to the snapshot that every new customer fetches, so a full state takes 21 kB.
const MAX_BATCH_COUNT: usize = 64;
const MAX_LEGACY_CODE_COUNT: usize = 256;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PaidPriceCodes {
    /// A code that was created at a shorter log has expired.
    min_log_length: Position,
    /// Oldest first.
    batches: VecDeque<Batch>,
}

/// Codes that were paid within [`BATCH_INTERVAL_S`], and leave the state together.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Batch {
    /// The group's clock at the first payment.
    start_s: u32,
    /// The greatest log length in `codes`.
    max_log_length: Position,
    codes: Vec<Fingerprint>,
}

impl PaidPriceCodes {
    fn check_unpaid(&self, code: Fingerprint, log_length: Position) -> Result<(), Rejection> {
        ensure(self.batches.iter().all(|batch| !batch.codes.contains(&code)), Rejection::PriceCodePaid)?;
        ensure(log_length >= self.min_log_length, Rejection::PriceCodeExpired)
    }

    fn insert_code(&mut self, code: Fingerprint, log_length: Position, clock_s: u32) {
        let get_age_s = |batch: &Batch| clock_s.saturating_sub(batch.start_s);
        match self.batches.back_mut() {
            Some(batch) if get_age_s(batch) < BATCH_INTERVAL_S && batch.codes.len() < MAX_BATCH_LENGTH => {
                batch.codes.push(code);
                batch.max_log_length = batch.max_log_length.max(log_length);
            }
            _ => self.batches.push_back(Batch { start_s: clock_s, max_log_length: log_length, codes: vec![code] }),
        }
        while let Some(batch) = self.batches.front()
            && (self.batches.len() > MAX_BATCH_COUNT || get_age_s(batch) > BATCH_INTERVAL_S + RETENTION_S)
        {
            self.min_log_length = self.min_log_length.max(batch.max_log_length.saturating_add(1));
            self.batches.pop_front();
        }
    }
}

impl Ledger {
    /// Returns whether the codes that must stay in the state at `clock_s` fill over half of it. A full state expires unpaid codes early.
    pub fn are_price_codes_half_full(&self, clock_s: u32) -> bool {
        let batches = &self.state.v5_extension.price_codes.batches;
        let batch = batches.iter().rev().nth(MAX_BATCH_COUNT / 2);
        batch.is_some_and(|batch| clock_s.saturating_sub(batch.start_s) <= BATCH_INTERVAL_S + RETENTION_S)
    }

    fn compute_price_fingerprint(&self, payee: AccountId, amount: Amount, memo: &str) -> Fingerprint {
        Fingerprint::compute(&self.group, &Hash::compute("huddle/price-code", &(payee, amount, memo)).0)
    }

    /// Checks that a payment with these fields pays no price code of a version-5 group that is paid or expired.
    pub(crate) fn check_unpaid_price(&self, payee: AccountId, amount: Amount, memo: &str) -> Result<(), Rejection> {
        let Some(log_length) = Price::parse_log_length(memo) else { return Ok(()) };
        // Such a code would make the codes that are created later expire.
        ensure(log_length <= self.state.log.length(), Rejection::PriceCodeExpired)?;
        self.state
            .v5_extension
            .price_codes
            .check_unpaid(self.compute_price_fingerprint(payee, amount, memo), log_length)
    }

    /// Records the price code of an applied payment with these fields in a version-5 group, if it has one.
    pub(crate) fn record_paid_price(&mut self, payee: AccountId, amount: Amount, memo: &str) {
        if let Some(log_length) = Price::parse_log_length(memo) {
            let (code, clock_s) = (self.compute_price_fingerprint(payee, amount, memo), self.get_block_clock_s());
            self.state.v5_extension.price_codes.insert_code(code, log_length, clock_s);
        }
    }

    /// Returns the transfer of `operation` in a version-5 group, unless it is a refund.
    fn find_v5_payment<'a>(&self, operation: &'a Operation) -> Option<&'a Transfer> {
        operation.as_transfer().filter(|each| self.genesis.is_v5() && each.get_original().is_none())
    }

    /// Returns the fingerprint of the price code that `operation` pays in an older group that tracks them.
    fn find_legacy_price_code(&self, operation: &Operation) -> Option<Fingerprint> {
        let Operation::Purchase(purchase) = operation else { return None };
        let is_tracked = !self.genesis.is_v5() && self.state.paid_price_codes.is_some();
        let (Transfer { payee, amount, .. }, memo) = (&purchase.transfer, purchase.transfer.get_memo());
        (is_tracked && Price::is_legacy_reference(memo)).then(|| self.compute_price_fingerprint(*payee, *amount, memo))
    }

    /// Checks that `payer` can still pay the price code of `operation`, if it has one.
    pub(crate) fn check_price_code(&self, payer: AccountId, operation: &Operation) -> Result<(), Rejection> {
        if let Some(payment) = self.find_v5_payment(operation) {
            return self.check_unpaid_price(payment.payee, payment.amount, payment.get_memo());
        }
        let Some(code) = self.find_legacy_price_code(operation) else { return Ok(()) };
        let mut paid_codes = self.state.paid_price_codes.iter().flatten();
        ensure(paid_codes.all(|&(other, account)| other != code || account == payer), Rejection::PriceCodePaid)
    }

    /// Records that `payer` has paid the price code of the applied `operation`, if it has one.
    pub(crate) fn record_price_payment(&mut self, payer: AccountId, operation: &Operation) {
        if let Some(payment) = self.find_v5_payment(operation) {
            self.record_paid_price(payment.payee, payment.amount, payment.get_memo());
        } else if let Some(code) = self.find_legacy_price_code(operation)
            && let Some(paid_codes) = &mut self.state.paid_price_codes
            && !paid_codes.contains(&(code, payer))
        {
            paid_codes.push_back((code, payer));
            paid_codes.drain(..paid_codes.len().saturating_sub(MAX_LEGACY_CODE_COUNT));
        }
    }
}
