//! Builds the operations whose content depends on the ledger or on the sender's history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use huddle_types::{
    Account, AccountId, Amount, Deposit, DepositTotal, Draw, Memo, Name, Operation, PaymentRequest, Position,
    PublicKey, Purpose, Rejection, SecretKey, Ticket, Transfer, TransferDetails,
};

use crate::Ledger;
use crate::execution::ensure;
use crate::money::check_amount;

/// Why an operation cannot be built. Nothing has been submitted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PrepareError {
    /// The ledger would reject it.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The signing key is not the group's issuer.
    #[error("only the group's issuer can add money; ask it for a deposit or a top-up")]
    NotIssuer,
    /// The tickets have too little value left.
    #[error("only {remaining} can be paid from this device's tickets; add a ticket, or pay less")]
    TicketExhausted {
        /// The most that one payment can draw from them, formatted for people.
        remaining: String,
    },
    /// The record cannot be refunded by this account.
    #[error("position {0} is not an applied payment to this account; choose a received payment from the history")]
    NotRefundable(Position),
    /// The refunds would sum to more than the original.
    #[error("the refund exceeds the {remaining} of the original payment that is not yet refunded; refund less")]
    RefundTooLarge {
        /// The original amount less its earlier refunds, formatted for people.
        remaining: String,
    },
    /// The other party must be revived first.
    #[error("account {} is archived", .0.0)]
    Archived(AccountId),
    /// The original of a refund has no inclusion proof yet.
    #[error("no checkpoint covers position {0} yet")]
    ProofNeeded(Position),
    /// The participants of a split are unusable.
    #[error("a split needs distinct participants with positive weights, and a share for someone other than the payee")]
    InvalidSplit,
}

impl PrepareError {
    /// Returns the stable code, such as `ticket_exhausted`.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Rejected(rejection) => rejection.get_code(),
            Self::NotIssuer => "permission_denied",
            Self::TicketExhausted { .. } => "ticket_exhausted",
            Self::NotRefundable(_) => Rejection::InvalidRefund.get_code(),
            Self::RefundTooLarge { .. } => Rejection::RefundTooLarge.get_code(),
            Self::Archived(_) => Rejection::AccountArchived.get_code(),
            Self::ProofNeeded(_) => "not_certified",
            Self::InvalidSplit => "invalid_split",
        }
    }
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

    /// Returns the empty range or the earlier draw that the next draw of `account_key` on `ticket` extends. Extending keeps
    /// one signature per visit in the snapshot, instead of one per payment.
    ///
    /// No offset from `cursor` on may have been signed for another group. `pending` holds the account's operations that
    /// have no result yet. The account may still be joining.
    pub fn find_extensible_range<'a>(
        &self,
        ticket: &Ticket,
        account_key: &PublicKey,
        cursor: Amount,
        pending: impl IntoIterator<Item = &'a Operation>,
    ) -> Range<Amount> {
        let account = self.find_account(account_key);
        let cursor = cursor.max(account.map_or(0, |account| account.get_next_offset(&ticket.key)));
        let pending_draws = pending.into_iter().flat_map(Operation::get_draws).filter(|draw| draw.ticket == *ticket);
        let last_range = (pending_draws.map(|draw| &draw.range))
            .chain(account.into_iter().flat_map(|account| account.get_drawn_ranges(&ticket.key)))
            .max_by_key(|range| range.end);
        last_range.filter(|range| range.end >= cursor).map_or(cursor..cursor, |range| range.start..range.end)
    }

    /// Checks a `draw` of `account_key`, which may still be joining, except against [`Self::check_draw_limit`].
    pub fn check_next_draw(&self, account_key: &PublicKey, draw: &Draw) -> Result<(), Rejection> {
        let newcomer = Account::new(AccountId(self.state.account_count), *account_key, Name::default());
        let account = self.find_account_id(account_key).map_or(Ok(&newcomer), |id| self.state.get_account(id))?;
        self.check_draws(account, std::slice::from_ref(draw)).map(drop)
    }

    /// Returns the balance of `account_key`, which may still be joining, after its `pending` operations that have funds.
    pub fn predict_balance<'a>(
        &self,
        account_key: &PublicKey,
        pending: impl IntoIterator<Item = &'a Operation>,
    ) -> i128 {
        let account = self.find_account(account_key);
        let mut balance = account.map_or(0, |account| i128::from(account.balance));
        let mut range_ends: BTreeMap<_, _> = (account.into_iter().flat_map(|account| &account.draws))
            .flat_map(|drawn| drawn.ranges.iter().map(|range| ((drawn.ticket.key, range.start), range.end)))
            .collect();
        for operation in pending {
            let get_extension = |Draw { ticket, range }: &Draw| {
                let previous_end = range_ends.insert((ticket.key, range.start), range.end);
                range.end.saturating_sub(previous_end.unwrap_or(range.start))
            };
            let credit = match operation {
                Operation::Deposit(deposit) if deposit.payee == *account_key => deposit.amount,
                _ => operation.get_draws().iter().map(get_extension).fold(0, Amount::saturating_add),
            };
            let next_balance = balance + i128::from(credit) - i128::from(operation.get_debit());
            if next_balance >= -i128::from(self.genesis.credit_limit) {
                balance = next_balance;
            }
        }
        balance
    }

    /// Returns the transfer with which `debtor` pays its share of the request at `position`.
    pub fn prepare_share_payment(&self, position: Position, debtor: AccountId) -> Result<Transfer, PrepareError> {
        let (payee, amount) = self.state.requests.find_share(position, debtor).ok_or(Rejection::UnknownRequest)?;
        ensure(!self.is_archived(payee), PrepareError::Archived(payee))?;
        Ok(Transfer::new(payee, amount, TransferDetails { purpose: Purpose::Request(position), ..Default::default() }))
    }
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
    crate::build_expense(payee, total, participants, &[], memo).map(|expense| expense.split.request)
}

/// Returns the part of `total` for each of `participants`, by the rule of [`split_expense`].
pub(crate) fn divide_amount<T: Ord>(total: Amount, participants: &[(T, u32)]) -> Result<Vec<Amount>, PrepareError> {
    check_amount(total)?;
    let mut seen = BTreeSet::new();
    let is_valid = participants.iter().all(|(participant, weight)| *weight > 0 && seen.insert(participant));
    ensure(is_valid, PrepareError::InvalidSplit)?;
    let weight_sum: u128 = participants.iter().map(|&(_, weight)| u128::from(weight)).sum();
    let products = Vec::from_iter(participants.iter().map(|&(_, weight)| u128::from(total) * u128::from(weight)));
    let mut parts = Vec::from_iter(products.iter().map(|product| (product / weight_sum) as Amount));
    let mut indices = Vec::from_iter(0..parts.len());
    indices.sort_by_key(|&index| std::cmp::Reverse(products[index] % weight_sum));
    let leftover = total - parts.iter().sum::<Amount>();
    indices.into_iter().take(leftover as usize).for_each(|index| parts[index] += 1);
    Ok(parts)
}
