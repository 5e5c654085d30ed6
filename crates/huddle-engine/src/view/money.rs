//! Tickets, payment requests and statements.

use huddle_types::PublicKey;
use serde::{Deserialize, Serialize};

use crate::{AccountLabel, HeldTicket};

/// A prepaid ticket that the device holds. Amounts are in minor units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct TicketView {
    /// The ticket's public key, which identifies it.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub key: PublicKey,
    /// The issuer's key.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub issuer: PublicKey,
    /// Currency code, such as `EUR`.
    pub currency: String,
    /// Number of decimal digits in one major unit of the currency.
    pub decimal_places: u8,
    /// The prepaid amount.
    pub value: u64,
    /// The part of `value` that this device has not signed over to any group.
    pub remaining: u64,
}

impl From<HeldTicket> for TicketView {
    fn from(held: HeldTicket) -> Self {
        let (remaining, ticket) = (held.get_remaining_value(), held.bearer.ticket);
        let (currency, decimal_places) = (ticket.currency.code().to_owned(), ticket.currency.minor_digits());
        Self { key: ticket.key, issuer: ticket.issuer, currency, decimal_places, value: ticket.value, remaining }
    }
}

/// A payment request or split expense with an unpaid share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct PaymentRequestView {
    /// The request's position in the log, which identifies it.
    pub position: u64,
    /// The account that asks for payment.
    pub payee: AccountLabel,
    /// What the payment is for; may be empty.
    pub reference: String,
    /// The shares that are neither paid nor declined.
    pub shares: Vec<ShareView>,
}

/// One debtor's part of a payment request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct ShareView {
    /// The account that is asked to pay.
    pub debtor: AccountLabel,
    /// In minor units.
    pub amount: u64,
}

/// The balances at a certified checkpoint, and the file that proves them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct StatementView {
    /// Whether this is the closing statement of a dissolved group.
    pub is_closed: bool,
    /// Number of entries that the checkpoint covers.
    pub log_length: u64,
    /// Number of later final entries. The file lists them, and `balances` does not include them.
    pub uncertified_entry_count: u64,
    /// Number of archived accounts that this node has not fetched. Settlement then needs another member's copy too.
    pub missing_account_count: u64,
    /// By account id.
    pub balances: Vec<AccountBalance>,
    /// The text to save for `huddle verify` and `huddle settle`.
    pub file: String,
}

/// One line of a statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct AccountBalance {
    /// The account.
    pub account: AccountLabel,
    /// Its certified balance in minor units.
    pub balance: i64,
}
