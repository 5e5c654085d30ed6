//! What an account asks the ledger to do. Each operation consumes one nonce.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Admission, Amount, Deposit, Draw, EntryTag, Fingerprint, InclusionProof, Memo, Name, Nonce, Position,
    Purchase, PurchaseTerms, Rejection, SaleRefund,
};

/// The content of an account entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Pays another account.
    Transfer(Transfer),
    /// Credits an account with the issuer's money.
    Deposit(Box<Deposit>),
    /// Opens an account with nonce 0, or reopens one that left.
    Join(Box<Join>),
    /// Asks for a new voter id, and retires any that the account has.
    Resume {
        /// The fingerprint of a recent checkpoint, which shows that the account has caught up.
        checkpoint: Fingerprint,
        /// Random bytes, by which a node tells its entry from one that it signed before a disk rollback.
        salt: [u8; 8],
    },
    /// Leaves the roster and keeps the account open.
    Suspend,
    /// Leaves the roster and closes the account.
    Leave,
    /// From a host: makes another account a host.
    AppointHost(AccountId),
    /// Asks one or several accounts to pay.
    Request(Box<PaymentRequest>),
    /// Withdraws the request at this position, or declines the sender's share of it.
    CancelRequest(Position),
    /// From a host, ends the order. From another account, it is a `VoteToDissolve`.
    Dissolve,
    /// A member without a vote that sees it ordered knows that its log holds everything that was final before. From a
    /// host, it also requests a checkpoint.
    Barrier {
        /// Random bytes, by which a node tells its entry from one that it signed before a disk rollback.
        salt: [u8; 8],
    },
    /// Pays another account from tickets, before a deadline.
    Purchase(Box<Purchase>),
    /// Returns all or part of a `Purchase`.
    PurchaseRefund(Box<Purchase>),
    /// A `Request` for the others' shares of an expense.
    Split(Box<Split>),
    /// Gives the request with this entry's tag a result without executing it. The ledger always rejects it.
    Void {
        /// The rejection that the entry gets.
        reason: Rejection,
    },
    /// Counts toward a quorum of the roster that ends the order, also if the sender is a host by then.
    VoteToDissolve,
    /// From a host of a stall: returns all or part of a [`crate::SaleRecord`] to its tickets and top-ups.
    SaleRefund(SaleRefund),
    /// A `Split` whose unpaid shares count toward who owes whom. It changes no balance.
    Expense(Box<crate::Expense>),
    /// Repeats or cancels an entry of another group of the same [`crate::Lineage`].
    Carried(Box<crate::CarriedEntry>),
}

impl Operation {
    /// Returns a transfer with no details.
    pub fn new_transfer(payee: AccountId, amount: Amount) -> Self {
        Self::Transfer(Transfer { payee, amount, details: None })
    }

    /// Returns the transfer, if this operation holds one.
    pub fn as_transfer(&self) -> Option<&Transfer> {
        match self {
            Self::Transfer(transfer) => Some(transfer),
            Self::Purchase(purchase) | Self::PurchaseRefund(purchase) => Some(&purchase.transfer),
            _ => None,
        }
    }

    /// Returns the refund of a sale request, if this operation is one.
    pub fn as_sale_refund(&self) -> Option<&SaleRefund> {
        if let Self::SaleRefund(refund) = self { Some(refund) } else { None }
    }

    /// Returns the position of the payment or sale request that this operation refunds.
    pub fn get_refunded_position(&self) -> Option<Position> {
        match self.as_transfer().map(Transfer::get_purpose) {
            Some(Purpose::Refund(position)) => Some(position),
            _ => self.as_sale_refund().map(|refund| refund.position),
        }
    }

    /// Returns the draws that fund this operation.
    pub fn get_draws(&self) -> &[Draw] {
        match self {
            Self::Transfer(Transfer { details: Some(details), .. }) => details.draw.as_slice(),
            Self::Purchase(purchase) => &purchase.terms.draws,
            _ => &[],
        }
    }

    /// Returns the terms of the purchase that this operation refunds.
    pub fn get_refunded_terms(&self) -> Option<&PurchaseTerms> {
        if let Self::PurchaseRefund(refund) = self { Some(&refund.terms) } else { None }
    }

    /// Returns the draws that funded the payment which this operation refunds.
    pub fn get_refunded_draws(&self) -> &[Draw] {
        match (self.get_refunded_terms(), self.as_transfer().and_then(Transfer::get_original)) {
            (Some(terms), _) => &terms.draws,
            (None, original) => original.map_or(&[], |original| original.draw.as_slice()),
        }
    }

    /// Returns the payment request, if this operation holds one.
    pub fn as_request(&self) -> Option<&PaymentRequest> {
        match self {
            Self::Request(request) => Some(request),
            Self::Split(split) => Some(&split.request),
            Self::Expense(expense) => Some(&expense.split.request),
            _ => None,
        }
    }

    /// Returns the expense of a split, or the sum of the shares of any other request.
    pub fn get_request_total(&self) -> Option<Amount> {
        match self {
            Self::Split(split) => Some(split.total),
            Self::Expense(expense) => Some(expense.split.total),
            _ => self.as_request().map(PaymentRequest::sum_shares),
        }
    }

    /// Returns what this operation adds to the account's spent total if it is applied.
    pub fn get_debit(&self) -> Amount {
        self.as_transfer().map_or(0, |transfer| transfer.amount)
    }
}

/// A payment from the entry's account.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// The credited account.
    pub payee: AccountId,
    /// From 1 to [`crate::MAX_AMOUNT`].
    pub amount: Amount,
    /// The optional fields, which together cost one byte when absent.
    pub details: Option<Box<TransferDetails>>,
}

impl Transfer {
    /// Builds a transfer, omitting `details` if they equal the default.
    pub fn new(payee: AccountId, amount: Amount, details: TransferDetails) -> Self {
        Self { payee, amount, details: (details != TransferDetails::default()).then(|| Box::new(details)) }
    }

    /// Returns the memo, which may be empty.
    pub fn get_memo(&self) -> &str {
        self.details.as_ref().map_or("", |details| details.memo.as_str())
    }

    /// Returns the purpose.
    pub fn get_purpose(&self) -> Purpose {
        self.details.as_ref().map_or(Purpose::Payment, |details| details.purpose)
    }

    /// Returns the draw that funds the transfer.
    pub fn get_draw(&self) -> Option<&Draw> {
        self.details.as_ref()?.draw.as_ref()
    }

    /// Returns the payment that the transfer refunds.
    pub fn get_original(&self) -> Option<&OriginalPayment> {
        self.details.as_ref()?.original.as_deref()
    }
}

/// The optional fields of a [`Transfer`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferDetails {
    /// The payer's note.
    pub memo: Memo,
    /// The earlier record that the transfer answers.
    pub purpose: Purpose,
    /// Ticket value to credit to the payer first. The draw and the transfer apply together or not at all.
    pub draw: Option<Draw>,
    /// Present exactly if `purpose` is [`Purpose::Refund`].
    pub original: Option<Box<OriginalPayment>>,
}

/// What a refund adds to its own parties to rebuild and prove the log record that it refunds. Embedding the record
/// itself would let a peer nest refunds without bound.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginalPayment {
    /// The record's time.
    pub elapsed_s: u32,
    /// The payment's nonce.
    pub nonce: Nonce,
    /// Its tag.
    pub tag: EntryTag,
    /// Its amount, which caps the sum of its refunds.
    pub amount: Amount,
    /// Its memo.
    pub memo: Memo,
    /// The position of the request that it paid.
    pub request: Option<Position>,
    /// The draw that funded it.
    pub draw: Option<Draw>,
    /// The log's length at a recent checkpoint.
    pub log_length: u64,
    /// The path from the record to the root of that log.
    pub proof: InclusionProof,
}

/// Why a transfer is made.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// It answers no earlier record.
    #[default]
    Payment,
    /// It returns all or part of the transfer at this position.
    Refund(Position),
    /// It pays the payer's share of the request at this position.
    Request(Position),
}

/// The content of [`Operation::Join`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    /// The member's display name, which need not be unique.
    pub name: Name,
    /// The member's right to join.
    pub admission: Admission,
}

/// A request for payment to the entry's account. With several shares it is a split expense. It debits nobody: each
/// debtor signs a transfer of its own.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentRequest {
    /// What the payment is for.
    pub memo: Memo,
    /// What each debtor owes, by increasing account id.
    pub shares: Vec<Share>,
}

impl PaymentRequest {
    /// Returns the sum of the shares.
    pub fn sum_shares(&self) -> Amount {
        self.shares.iter().map(|share| share.amount).fold(0, Amount::saturating_add)
    }
}

/// The content of [`Operation::Split`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// The shares of the other participants.
    pub request: PaymentRequest,
    /// The expense, which includes the sender's own part.
    pub total: Amount,
}

/// One debtor's part of a [`PaymentRequest`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The account asked to pay.
    pub debtor: AccountId,
    /// The amount asked for.
    pub amount: Amount,
}
