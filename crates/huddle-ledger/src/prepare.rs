//! Builds the operations whose content depends on the ledger or on the sender's history.

use std::collections::{BTreeMap, BTreeSet};

use huddle_types::{
    Account, AccountId, Amount, BearerTicket, Deposit, DepositTotal, Draw, LogRecord, Memo, Name, Operation,
    PaymentRequest, Position, PublicKey, Purpose, Rejection, SecretKey, Share, Transfer, TransferDetails,
};

use crate::Ledger;
use crate::execution::ensure;
use crate::money::check_amount;

/// Why an operation cannot be built. Nothing has been submitted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum PrepareError {
    /// The ledger would reject it.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The signing key is not the group's issuer.
    #[error("only the group's issuer can sign a deposit")]
    NotIssuer,
    /// The ticket has too little value left.
    #[error("the ticket has only {remaining} minor units left")]
    TicketExhausted {
        /// The value that no draw has covered.
        remaining: Amount,
    },
    /// The record cannot be refunded by this account.
    #[error("position {0} is not an applied payment to this account")]
    NotRefundable(Position),
    /// The refunds would sum to more than the original.
    #[error("the refund exceeds the {remaining} minor units of the original transfer that are not yet refunded")]
    RefundTooLarge {
        /// The original amount less its earlier refunds.
        remaining: Amount,
    },
    /// The participants of a split are unusable.
    #[error("a split needs distinct participants with positive weights, and a share for someone other than the payee")]
    InvalidSplit,
}

impl Ledger {
    /// Returns a `Resume` that names the latest checkpoint.
    pub fn prepare_resume(&self, salt: [u8; 8]) -> Operation {
        Operation::Resume { checkpoint: self.get_latest_fingerprint(), salt }
    }

    /// Signs a deposit of `amount` to `payee` in series 0. `pending` holds the issuer's operations that have no result
    /// yet. `payee` may still be joining.
    pub fn prepare_deposit<'a>(
        &self,
        issuer: &SecretKey,
        payee: PublicKey,
        amount: Amount,
        pending: impl IntoIterator<Item = &'a Operation>,
    ) -> Result<Operation, PrepareError> {
        ensure(issuer.get_public_key() == self.genesis.issuer, PrepareError::NotIssuer)?;
        check_amount(amount)?;
        let pending_totals = pending.into_iter().filter_map(|operation| match operation {
            Operation::Deposit(deposit) if deposit.payee == payee && deposit.signed_total.series == 0 => {
                Some(deposit.signed_total.total)
            }
            _ => None,
        });
        let final_total = self.find_account(&payee).map_or(0, |account| account.get_series_total(0));
        let total = pending_totals.fold(final_total, Amount::max).checked_add(amount).ok_or(Rejection::Overflow)?;
        let signed_total = DepositTotal::sign(&self.group, &payee, 0, total, issuer);
        Ok(Operation::Deposit(Box::new(Deposit { payee, amount, signed_total })))
    }

    /// Signs the next `amount` of `bearer` over to `account_key`, which may still be joining.
    ///
    /// `cursor` is the highest `range.end` that this device has signed on the ticket in any group. The caller must
    /// durably advance it to the result's `range.end` before the draw leaves the device. `pending` holds the account's
    /// operations that have no result yet.
    pub fn prepare_draw<'a>(
        &self,
        bearer: &BearerTicket,
        account_key: &PublicKey,
        cursor: Amount,
        amount: Amount,
        pending: impl IntoIterator<Item = &'a Operation>,
    ) -> Result<Draw, PrepareError> {
        check_amount(amount)?;
        let newcomer = Account::new(AccountId(self.state.account_count), *account_key, Name::default());
        let account = self.find_account_id(account_key).map_or(Ok(&newcomer), |id| self.state.get_account(id))?;
        let pending_draws = pending.into_iter().filter_map(|operation| operation.as_transfer()?.get_draw());
        let last_range = (pending_draws.filter(|draw| draw.ticket == bearer.ticket).map(|draw| draw.range))
            .chain(account.get_drawn_ranges(&bearer.ticket.key).iter().copied())
            .max_by_key(|range| range.end);
        // Extending the last range keeps one signature per visit in the snapshot, instead of one per payment.
        let (start, cursor) =
            last_range.filter(|range| range.end >= cursor).map_or((cursor, cursor), |range| (range.start, range.end));
        let remaining = bearer.ticket.value.saturating_sub(cursor);
        ensure(amount <= remaining, PrepareError::TicketExhausted { remaining })?;
        let draw = bearer.sign_draw(&self.group, account_key, start..cursor + amount);
        self.check_draw(account, &draw)?;
        Ok(draw)
    }

    /// Returns the transfer with which `debtor` pays its share of the request at `position`.
    pub fn prepare_share_payment(&self, position: Position, debtor: AccountId) -> Result<Transfer, PrepareError> {
        let (payee, amount) = self.state.requests.find_share(position, debtor).ok_or(Rejection::UnknownRequest)?;
        Ok(Transfer::new(payee, amount, TransferDetails { purpose: Purpose::Request(position), ..Default::default() }))
    }
}

/// Returns the transfer with which `refunder` refunds `amount`, or all that remains, of the `original` record at
/// `position`. `earlier` must hold every applied and pending operation of `refunder` after `position`.
pub fn prepare_refund<'a>(
    refunder: AccountId,
    (position, original): (Position, &LogRecord),
    amount: Option<Amount>,
    memo: Memo,
    earlier: impl IntoIterator<Item = &'a Operation>,
) -> Result<Transfer, PrepareError> {
    let (payer, transfer) = (original.as_applied_transfer())
        .filter(|(_, transfer)| transfer.payee == refunder && !matches!(transfer.get_purpose(), Purpose::Refund(_)))
        .ok_or(PrepareError::NotRefundable(position))?;
    let purpose = Purpose::Refund(position);
    let remaining = (earlier.into_iter().filter_map(Operation::as_transfer))
        .filter(|refund| refund.get_purpose() == purpose)
        .fold(transfer.amount, |remaining, refund| remaining.saturating_sub(refund.amount));
    let amount = amount.unwrap_or(remaining);
    ensure(remaining > 0 && amount <= remaining, PrepareError::RefundTooLarge { remaining })?;
    check_amount(amount)?;
    Ok(Transfer::new(payer, amount, TransferDetails { memo, purpose, draw: None }))
}

/// Splits `total` in proportion to the `(account, weight)` pairs of `participants`, so that the parts sum to `total`
/// exactly. Leftover minor units go to the largest remainders, and on a tie to the earlier participant. The request
/// omits the part of `payee`, who paid the expense, and parts of zero.
pub fn split_expense(
    payee: AccountId,
    total: Amount,
    participants: &[(AccountId, u32)],
    memo: Memo,
) -> Result<PaymentRequest, PrepareError> {
    check_amount(total)?;
    let mut accounts = BTreeSet::new();
    let is_valid = participants.iter().all(|&(account, weight)| weight > 0 && accounts.insert(account));
    ensure(is_valid, PrepareError::InvalidSplit)?;
    let weight_sum: u128 = participants.iter().map(|&(_, weight)| u128::from(weight)).sum();
    let mut products: Vec<(AccountId, u128)> =
        participants.iter().map(|&(account, weight)| (account, u128::from(total) * u128::from(weight))).collect();
    products.sort_by_key(|(_, product)| std::cmp::Reverse(product % weight_sum));
    let leftover = u128::from(total) - products.iter().map(|(_, product)| product / weight_sum).sum::<u128>();
    let parts: BTreeMap<AccountId, Amount> = (products.into_iter().zip(0..))
        .map(|((account, product), rank)| (account, (product / weight_sum) as Amount + Amount::from(rank < leftover)))
        .filter(|&(account, amount)| account != payee && amount > 0)
        .collect();
    ensure(!parts.is_empty(), PrepareError::InvalidSplit)?;
    Ok(PaymentRequest { memo, shares: parts.into_iter().map(|(debtor, amount)| Share { debtor, amount }).collect() })
}
