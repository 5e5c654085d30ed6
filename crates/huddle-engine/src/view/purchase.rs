//! A customer's purchases and money, across the stalls that it has visited.

use huddle_types::{GroupId, PublicKey};
use serde::{Deserialize, Serialize};

use crate::SubmissionId;

/// How far a purchase has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum PurchaseState {
    /// The device waits for the stall. Nothing is signed, and the purchase lapses at its timeout.
    Waiting,
    /// It is signed and may be paid. Its amount is held until the stall answers.
    Unanswered,
    /// A quorum of the stall has confirmed the payment.
    Paid,
    /// A quorum of the stall has confirmed that nothing is paid.
    NotPaid,
    /// This device never signed it. It is paid only if another device of the key was given the same id.
    Withdrawn,
}

/// One purchase at a stall. Amounts are in minor units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct PurchaseView {
    /// The client's id.
    pub id: SubmissionId,
    /// The stall.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub group_id: GroupId,
    /// The stall's name.
    pub stall_name: String,
    /// The key of the stall's vendor, if it has a vendor identity.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub vendor: Option<PublicKey>,
    /// Currency code, such as `EUR`.
    pub currency: String,
    /// Number of decimal digits in one major unit of the currency.
    pub decimal_places: u8,
    /// The price.
    pub amount: u64,
    /// The memo, or the reference of a price code.
    pub reference: String,
    /// This device's wall-clock time when the purchase ended, or else when it was submitted.
    pub unix_time_ms: u64,
    /// How far it has come.
    pub state: PurchaseState,
    /// The position in the stall's log, by which a receipt or a refund names it.
    pub position: Option<u64>,
    /// The number to show the vendor, once it is paid.
    pub order_number: Option<String>,
    /// The refunds that this device has heard of.
    pub refunded_amount: u64,
    /// Stable code of the reason why it is not paid or withdrawn.
    pub reason: Option<String>,
    /// Once it is signed, the key by which the stall's sales name the customer.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub customer_key: Option<PublicKey>,
    /// Whether the customer has left the stall while it was unanswered. The device then only asks for its result.
    #[serde(default)]
    pub is_left: bool,
    /// The earlier attempt of the same order, if both are paid and neither is refunded. The customer should ask staff for a refund.
    #[serde(default)]
    pub duplicate_of: Option<SubmissionId>,
}

/// Consecutive purchases, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct PurchasePage {
    /// The purchases.
    pub purchases: Vec<PurchaseView>,
    /// The `cursor` that continues the read. An empty page is the last.
    pub next_cursor: u64,
}

/// A customer's money in one currency, in minor units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct CustomerBalance {
    /// Currency code, such as `EUR`.
    pub currency: String,
    /// Number of decimal digits in one major unit of the currency.
    pub decimal_places: u8,
    /// What is left on the tickets.
    pub spendable: u64,
    /// The sum of the unanswered purchases, each of which is paid or returns.
    pub held: u64,
    /// What is left of the top-ups at open stalls. Each pays only at its vendor.
    #[serde(default)]
    pub top_ups: u64,
}

/// The one thing that a customer's screen should ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case")]
pub enum NextAction {
    /// No ticket has value left.
    AddTicket,
    /// The device is ready to pay.
    ScanStall,
    /// A purchase has no result yet. Keep the device in range of its stall, or leave that stall.
    StayNearStall,
    /// The tickets are from release 0.1, and the user must confirm that they are no backup's.
    ConfirmUpgrade,
    /// A ticket came from another device, so the issuer has to replace it.
    ReplaceTicket,
}

/// What a customer's home screen shows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct CustomerSummary {
    /// One for each currency.
    pub balances: Vec<CustomerBalance>,
    /// What the user should do.
    pub next_action: NextAction,
    /// With `stay_near_stall`, the latest purchase without a result.
    pub purchase: Option<PurchaseView>,
}
