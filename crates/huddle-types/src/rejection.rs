//! Why the ledger rejects an entry.

use serde::{Deserialize, Serialize};

/// The reason of a rejected entry. Each variant's documentation is its message, and its snake-case name is its stable
/// code. The order of the variants is part of the log format.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    displaydoc::Display,
    thiserror::Error,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Rejection {
    /// the amount exceeds the payer's balance plus the credit limit
    InsufficientFunds,
    /// the amount is zero or exceeds the largest amount
    InvalidAmount,
    /// a balance or a running total would exceed its limit
    Overflow,
    /// the named account does not exist in this group
    UnknownAccount,
    /// the named account is archived and must be revived first
    AccountArchived,
    /// the payer and the payee are the same account
    SelfPayment,
    /// the sender has left the group or was expelled
    SenderClosed,
    /// the named account has left the group or was expelled
    RecipientClosed,
    /// the transfer exceeds the spent total that the payer signed
    SpentTotalExceeded,
    /// the deposit is not signed by this group's issuer for this group and account
    InvalidDeposit,
    /// the deposit was already credited, or does not follow the previous one of its series
    DepositUsed,
    /// the invite is not signed by a host of this group for this key
    InvalidInvite,
    /// the invite was already used
    InviteUsed,
    /// the key already has an open account in this group
    AlreadyMember,
    /// the group has reached its limit of accounts or of waiting voters
    GroupFull,
    /// the resume entry does not name a recent checkpoint
    StaleResume,
    /// the sender is not a host
    NotHost,
    /// the ticket or draw is not valid for this group's issuer and currency and this account
    InvalidTicket,
    /// another account in this group uses the ticket
    TicketUsed,
    /// the ticket is blocked; ask its issuer for a replacement
    TicketBlocked,
    /// the drawn part of the ticket was already drawn
    DrawOverlap,
    /// the payment exceeds what this group lets one payment draw from tickets
    DrawLimitExceeded,
    /// a request needs 1 to 128 shares, by increasing account id
    InvalidRequest,
    /// no open request matches the position, accounts and amount
    UnknownRequest,
    /// the limit of hosts, open requests, top-ups, tickets, drawn ranges or refunded payments is reached
    LimitReached,
    /// the group was dissolved before the entry was ordered
    Dissolved,
    /// the refund does not name an applied payment from its payee to its sender
    InvalidRefund,
    /// the refund waited too long for its proof to be checked; submit it again
    StaleRefund,
    /// the refunds of the payment would exceed its amount
    RefundTooLarge,
    /// the account has asked for a new voter id too often; it can still pay
    ResumeRateExceeded,
    /// a stall's takings belong to its vendor, and can only be refunded
    TakingsLocked,
    /// the purchase did not reach the stall in time, and nothing was paid
    Lapsed,
}

impl Rejection {
    /// Returns the stable code, such as `insufficient_funds`.
    pub fn get_code(self) -> &'static str {
        self.into()
    }
}
