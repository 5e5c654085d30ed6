//! Refunds. A node that resumed from a snapshot may not hold the original payment, so each refund carries it with a
//! Merkle proof, and the state keeps only what was refunded.

use huddle_types::{
    Account, AccountId, Amount, EntryRecord, InclusionProof, LogRecord, Memo, Operation, OriginalPayment, Position,
    Purchase, PurchaseTerms, Purpose, RecordBody, Rejection, Transfer, TransferDetails,
};

use crate::execution::ensure;
use crate::money::check_amount;
use crate::{Ledger, PrepareError, merkle};

/// An account keeps the totals of this many refunded payments. An older payment can no longer be refunded.
const MAX_REFUNDED_PAYMENTS: usize = 32;
/// A refund stays valid for this many checkpoints that extend the log.
const RECENT_LOG_ROOT_COUNT: usize = 8;

/// Returns the record that `original` and `terms` describe, as an applied transfer from `payer` to `payee`.
fn rebuild_record(
    original: &OriginalPayment,
    terms: Option<&PurchaseTerms>,
    payer: AccountId,
    payee: AccountId,
) -> LogRecord {
    let details = TransferDetails {
        memo: original.memo.clone(),
        purpose: original.request.map_or(Purpose::Payment, Purpose::Request),
        draw: original.draw.clone(),
        original: None,
    };
    let transfer = Transfer::new(payee, original.amount, details);
    let operation = match terms.cloned() {
        Some(terms) => Operation::Purchase(Box::new(Purchase { transfer, terms })),
        None => Operation::Transfer(transfer),
    };
    let entry = EntryRecord { account: payer, nonce: original.nonce, tag: original.tag, operation, rejection: None };
    LogRecord { elapsed_s: original.elapsed_s, body: RecordBody::Entry(entry) }
}

/// Returns the sum of the refunds of the payment that `payer` made at `position`, unless the account has forgotten it.
pub fn get_refunded_total(payer: &Account, position: Position) -> Result<Amount, Rejection> {
    let may_be_evicted =
        payer.refunds.len() >= MAX_REFUNDED_PAYMENTS && payer.refunds.keys().all(|&kept| kept > position);
    ensure(!may_be_evicted, Rejection::LimitReached)?;
    Ok(payer.refunds.get(&position).copied().unwrap_or(0))
}

pub(crate) fn record_refund(payer: &mut Account, position: Position, amount: Amount) {
    *payer.refunds.entry(position).or_default() += amount;
    if payer.refunds.len() > MAX_REFUNDED_PAYMENTS {
        payer.refunds.pop_first();
    }
}

impl Ledger {
    /// Makes the present log provable. Runs when a checkpoint starts.
    pub(crate) fn record_log_root(&mut self) {
        self.state.recent_log_roots.insert(self.state.log.length(), self.state.log.compute_root());
        if self.state.recent_log_roots.len() > RECENT_LOG_ROOT_COUNT {
            self.state.recent_log_roots.pop_first();
        }
    }

    /// Returns the log's length at the last checkpoint that started.
    pub fn get_checkpointed_length(&self) -> u64 {
        self.state.recent_log_roots.keys().next_back().copied().unwrap_or(0)
    }

    /// Checks that `transfer` carries an original payment exactly if it is a refund, and stays within that payment.
    /// Returns the account that bears the transfer: the one that received the original, and otherwise `sender`.
    pub(crate) fn check_refund(
        &self,
        sender: AccountId,
        payee: &Account,
        transfer: &Transfer,
        terms: Option<&PurchaseTerms>,
    ) -> Result<AccountId, Rejection> {
        let (position, original) = match (transfer.get_purpose(), transfer.get_original()) {
            (Purpose::Refund(position), Some(original)) => (position, original),
            (Purpose::Refund(_), None) | (_, Some(_)) => return Err(Rejection::InvalidRefund),
            (_, None) => return Ok(sender),
        };
        let root = self.state.recent_log_roots.get(&original.log_length).ok_or(Rejection::StaleRefund)?;
        let is_proven = |&refunder: &AccountId| {
            let leaf = merkle::hash_record(&rebuild_record(original, terms, payee.id, refunder));
            merkle::verify_proof(&original.proof, leaf, position, original.log_length, root)
        };
        let refunder = self.iter_refundable_payees(sender).find(is_proven).ok_or(Rejection::InvalidRefund)?;
        let remaining = original.amount.saturating_sub(get_refunded_total(payee, position)?);
        ensure(transfer.amount <= remaining, Rejection::RefundTooLarge).map(|()| refunder)
    }

    /// Returns `requested`, or else all of the `remaining` amount of a payment.
    pub(crate) fn select_refund_amount(
        &self,
        requested: Option<Amount>,
        remaining: Amount,
    ) -> Result<Amount, PrepareError> {
        let amount = requested.unwrap_or(remaining);
        ensure(
            remaining > 0 && amount <= remaining,
            PrepareError::RefundTooLarge { remaining: self.genesis.currency.format_money(remaining) },
        )?;
        check_amount(amount)?;
        Ok(amount)
    }

    /// Returns the operation with which `refunder` refunds `amount`, or all that remains, of `record` at `position`.
    ///
    /// `pending` holds the operations of `refunder` that have no result yet. `proof` is the record's in the log of
    /// [`Self::get_checkpointed_length`], if there is one.
    pub fn prepare_refund<'a>(
        &self,
        refunder: AccountId,
        (position, record, proof): (Position, &LogRecord, Option<InclusionProof>),
        amount: Option<Amount>,
        memo: Memo,
        pending: impl IntoIterator<Item = &'a Operation>,
    ) -> Result<Operation, PrepareError> {
        let ((payer, payment), entry) = (record.as_applied_transfer().zip(record.as_entry()))
            .filter(|((_, payment), _)| self.iter_refundable_payees(refunder).any(|payee| payee == payment.payee))
            .filter(|((_, payment), _)| payment.get_original().is_none())
            .ok_or(PrepareError::NotRefundable(position))?;
        ensure(!self.is_archived(payment.payee), PrepareError::Archived(payment.payee))?;
        let purpose = Purpose::Refund(position);
        let pending =
            pending.into_iter().filter_map(Operation::as_transfer).filter(|each| each.get_purpose() == purpose);
        let remaining = (pending.map(|refund| refund.amount))
            .chain([get_refunded_total(self.get_account(payer).ok_or(PrepareError::Archived(payer))?, position)?])
            .fold(payment.amount, Amount::saturating_sub);
        let amount = self.select_refund_amount(amount, remaining)?;
        let original = OriginalPayment {
            elapsed_s: record.elapsed_s,
            nonce: entry.nonce,
            tag: entry.tag,
            amount: payment.amount,
            memo: payment.details.as_ref().map(|details| details.memo.clone()).unwrap_or_default(),
            request: if let Purpose::Request(request) = payment.get_purpose() { Some(request) } else { None },
            draw: payment.get_draw().cloned(),
            log_length: self.get_checkpointed_length(),
            proof: proof.ok_or(PrepareError::ProofNeeded(position))?,
        };
        let details = TransferDetails { memo, purpose, draw: None, original: Some(Box::new(original)) };
        let transfer = Transfer::new(payer, amount, details);
        Ok(match &entry.operation {
            Operation::Purchase(purchase) => {
                Operation::PurchaseRefund(Box::new(Purchase { transfer, terms: purchase.terms.clone() }))
            }
            _ => Operation::Transfer(transfer),
        })
    }
}
