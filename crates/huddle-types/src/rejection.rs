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
    strum::EnumString,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Rejection {
    /// the amount exceeds the payer's balance plus the credit limit; add money or pay less
    InsufficientFunds,
    /// the amount is zero or too large; enter another amount
    InvalidAmount,
    /// a balance or a running total would exceed its limit; use a smaller amount
    Overflow,
    /// that member is not in this group; choose one from the list of members
    UnknownAccount,
    /// that member has been inactive for long; try again once they have opened the group
    AccountArchived,
    /// the payer and the payee are the same account; choose another member
    SelfPayment,
    /// the sender has left the group or was expelled; a member that left can join again with an invite
    SenderClosed,
    /// that member has left the group or was expelled; settle with them directly
    RecipientClosed,
    /// the transfer exceeds the spent total that the payer signed
    SpentTotalExceeded,
    /// the deposit is not for this group and account, or not from its issuer; ask the issuer for a new one
    InvalidDeposit,
    /// the deposit was already credited, or is out of sequence; check the history before asking for another
    DepositUsed,
    /// the invite is not from a present host of this group; ask a host for a new one
    InvalidInvite,
    /// the invite was already used; ask a host for a new one
    InviteUsed,
    /// the key already has an open account in this group
    AlreadyMember,
    /// the group is full; try again later, or use another group
    GroupFull,
    /// the resume entry does not name a recent checkpoint
    StaleResume,
    /// only a host can do this; ask one to do it or to appoint you
    NotHost,
    /// the ticket is not valid in this group; use one from the group's issuer, in its currency
    InvalidTicket,
    /// the ticket was used here with another kind of code or by another device; pay that way, or use another ticket
    TicketUsed,
    /// the ticket is blocked; ask its issuer for a replacement
    TicketBlocked,
    /// that part of the ticket's value was already spent; ask its issuer for a replacement
    DrawOverlap,
    /// the payment exceeds what this group lets one payment draw from tickets; split the purchase
    DrawLimitExceeded,
    /// a request needs 1 to 128 shares by increasing account id; a guest counts as 8, and a carried share as 4
    InvalidRequest,
    /// the request is no longer open; check the list of requests
    UnknownRequest,
    /// the limit of hosts, open requests or expenses, top-ups, tickets or refunded payments is reached
    LimitReached,
    /// the group was dissolved first; settle directly, or create a new group
    Dissolved,
    /// only a payment that this account received can be refunded; choose one from the history
    InvalidRefund,
    /// the refund waited too long for its proof to be checked; submit it again
    StaleRefund,
    /// the refunds of the payment would exceed its amount; refund less
    RefundTooLarge,
    /// the account has asked for a new voter id too often; it can still pay
    ResumeRateExceeded,
    /// a vendor's takings, and what tickets paid to any stall, are paid out at settlement and can only be refunded
    TakingsLocked,
    /// the purchase did not reach the stall in time, and nothing was paid
    Lapsed,
    /// this price code was paid earlier, and was not paid again; if the history does not show it, ask for a new code
    PriceCodePaid,
    /// an earlier purchase with this amount and reference was applied meanwhile; submit a new id to pay twice
    AlreadyPaid,
    /// another purchase at this stall was applied meanwhile; check it in the history, then submit this one with a new id
    EarlierPurchaseApplied,
    /// a later purchase replaced this one
    Superseded,
    /// it was waiting or withdrawn when the store was restored or lost
    StoreRestored,
    /// this device's tickets do not cover the amount; add a ticket, or pay less
    TicketExhausted,
    /// this device's tickets are from release 0.1 and may be a backup's; run `huddle confirm-upgrade` if they are not
    TicketUnconfirmed,
    /// this device could not read or write its tickets
    TicketsUnavailable,
    /// the account was not a member of the group; join again with an invite
    NotMember,
    /// the account lacks the role that this request needs
    PermissionDenied,
    /// a split needs distinct participants with positive weights, and a share for someone other than the payee
    InvalidSplit,
    /// the request is not valid in this group
    InvalidArgument,
    /// tickets pay only the stall itself, and the balance does not cover this payment; get a top-up, or pay less
    TicketRestricted,
    /// another member has this name or one like it, or its holder has changed; repeat it with a new id and the @id or key
    AmbiguousAccount,
    /// a member joined or left meanwhile, so nobody was asked to pay; repeat it with a new id, or list the participants
    AmbiguousParticipants,
    /// this price code has expired, and nothing was paid; ask the vendor for a new one
    PriceCodeExpired,
    /// this stall has recorded too many visits with the ticket, which keeps its value elsewhere; pay with another ticket
    TicketVisitLimit,
    /// a purchase with this id, amount and reference already has a result, and was not paid again
    RepeatedId,
    /// another device of this key may have paid this id with another code of this vendor; check there, then use a new id
    AmbiguousId,
    /// this stall takes no more from the ticket, which keeps its value elsewhere; pay less, or add another ticket
    TicketCapExceeded,
}

impl Rejection {
    /// Returns the stable code, such as `insufficient_funds`.
    pub fn get_code(self) -> &'static str {
        self.into()
    }
}
