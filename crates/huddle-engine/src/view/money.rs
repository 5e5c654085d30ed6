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
    /// The part of `value` that this device can still spend.
    pub remaining: u64,
    /// Whether the ticket was restored from another device's backup. That device may have spent it since, so `remaining`
    /// is 0, and the issuer has to replace the ticket.
    #[serde(default)]
    pub is_unverified: bool,
    /// Whether the ticket is from release 0.1, whose files cannot be told from their backups. `remaining` is what the file
    /// says, and cannot be spent until the user confirms the upgrade.
    #[serde(default)]
    pub is_unconfirmed: bool,
    /// Whether this device has seen the issuer's order to block the ticket, as with its replacement. `remaining` is 0.
    #[serde(default)]
    pub is_blocked: bool,
    /// Value that came back after the ticket reached its limit of reuse. No stall accepts it, and the issuer owes it.
    #[serde(default)]
    pub unspendable: u64,
}

impl From<HeldTicket> for TicketView {
    fn from(held: HeldTicket) -> Self {
        let unspendable = held.get_excess_returns();
        let (remaining, ticket) = (held.get_remaining_value(), held.bearer.ticket);
        let (currency, decimal_places) = (ticket.currency.code().to_owned(), ticket.currency.minor_digits());
        Self {
            key: ticket.key,
            issuer: ticket.issuer,
            currency,
            decimal_places,
            value: ticket.value,
            remaining,
            is_unverified: held.is_unverified,
            is_unconfirmed: held.is_unconfirmed,
            is_blocked: held.is_blocked,
            unspendable,
        }
    }
}

/// A payment request or split expense.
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
    /// The expense, including the payee's own part. Absent until this node has fetched the request's entry.
    pub total: Option<u64>,
    /// The approximate wall-clock time of the request, if this node has its entry.
    pub unix_time_ms: Option<u64>,
    /// In a list of requests, only the unpaid shares.
    pub shares: Vec<ShareView>,
    /// Whether the unpaid shares count toward who owes whom. Those of a plain request do not.
    #[serde(default)]
    pub is_expense: bool,
    /// The expense's id in who owes whom. Absent for a plain request, and until this node has fetched the entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expense_id: Option<String>,
    /// The shares of an expense's guests. Empty until this node has fetched the request's entry.
    #[serde(default)]
    pub guest_shares: Vec<crate::ExpenseShareView>,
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
    /// What became of it.
    pub state: ShareState,
}

/// What became of a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum ShareState {
    /// The debtor has not answered.
    Unpaid,
    /// The debtor paid it.
    Paid,
    /// The debtor declined it.
    Declined,
    /// The payee withdrew the request.
    Withdrawn,
    /// It is another debtor's, is no longer open, and this node has not found the entry that closed it.
    Closed,
    /// The debtor paid it, and the payee has refunded all of that payment.
    Refunded,
}

/// The final balances, who pays whom to clear them, and the file that proves them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct StatementView {
    /// Whether this is the closing statement of a dissolved group.
    pub is_closed: bool,
    /// Number of final entries that the statement covers.
    pub log_length: u64,
    /// Number of those entries that follow the last checkpoint. The file proves them by the events that decided them.
    pub uncertified_entry_count: u64,
    /// Number of archived accounts that this node has not fetched. To pay their funds too, settlement needs another
    /// member's copy.
    pub missing_account_count: u64,
    /// Number of a stall's sales whose signed requests this node has not fetched. To pay those too, settlement needs a
    /// later statement, or another staff device's.
    #[serde(default)]
    pub missing_sale_count: u64,
    /// By account id.
    pub balances: Vec<AccountBalance>,
    /// The payments outside the ledger that clear every `net`, as `huddle settle` lists them. Empty while
    /// `missing_account_count` is above 0.
    pub payments: Vec<PaymentView>,
    /// The requests with unpaid shares, oldest first. `balances` and `payments` do not include them.
    pub unpaid_requests: Vec<PaymentRequestView>,
    /// Who owes whom in this group alone, with the open shares of expenses. Absent in a stall that has no expense.
    #[serde(default)]
    pub debts: Option<crate::DebtsView>,
    /// Number of entries that were carried over from earlier groups. `debts` omits them, because their originals may count.
    #[serde(default)]
    pub carried_entry_count: u64,
    /// The text to save for `huddle verify` and `huddle settle`.
    pub file: String,
}

/// One line of a statement. Amounts are in minor units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct AccountBalance {
    /// The account.
    pub account: AccountLabel,
    /// Its final balance, which is `owed_by_issuer + cash_held + net`.
    pub balance: i64,
    /// What an issuer outside the group, such as the festival's operator, pays to this account.
    pub owed_by_issuer: u64,
    /// The group's deposits, if this account is their issuer and so holds the cash.
    pub cash_held: i64,
    /// What other members owe to this account, or what it owes to them if negative.
    pub net: i64,
}

/// A debt between two members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct PaymentView {
    /// The member who owes.
    pub payer: AccountLabel,
    /// The member who is owed.
    pub payee: AccountLabel,
    /// In minor units.
    pub amount: u64,
}
