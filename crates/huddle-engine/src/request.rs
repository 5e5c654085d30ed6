//! What clients submit.

use std::{fmt, str::FromStr};

use huddle_types::{CarriedEntry, PublicKey, TopUp};
use serde::{Deserialize, Serialize};

use crate::Error;

const MAX_SUBMISSION_ID_BYTES: usize = 64;

/// Client-chosen idempotency key: 1 to 64 ASCII letters, digits, `-`, `_` or `:`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(try_from = "String")]
pub struct SubmissionId(String);

impl SubmissionId {
    /// Returns the id as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for SubmissionId {
    type Error = Error;

    fn try_from(text: String) -> Result<Self, Error> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_:".contains(&byte);
        if (1..=MAX_SUBMISSION_ID_BYTES).contains(&text.len()) && text.bytes().all(is_allowed) {
            return Ok(Self(text));
        }
        Err(Error::InvalidArgument {
            parameter: "id",
            reason: format!("expected 1 to {MAX_SUBMISSION_ID_BYTES} ASCII letters, digits, '-', '_' or ':'"),
        })
    }
}

impl FromStr for SubmissionId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for SubmissionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, formatter)
    }
}

impl fmt::Debug for SubmissionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}

/// An operation by this node's account. Amounts are in minor units.
///
/// Stored submissions encode the variant index, so new variants go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Request {
    /// Pays another account.
    Transfer {
        /// Key of the account to credit.
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        payee: PublicKey,
        /// Must be positive.
        amount: u64,
        /// Short text that both sides see; may be empty.
        #[serde(default)]
        reference: String,
    },
    /// Credits an account with new money. Only the group's issuer may submit it.
    Deposit {
        /// Key of the account to credit.
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        account: PublicKey,
        /// Must be positive.
        amount: u64,
    },
    /// Lets another account issue invites. Only a host may submit it.
    AppointHost {
        /// Key of the account to appoint.
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        account: PublicKey,
    },
    /// Redeems a deposit that the issuer signed offline.
    TopUp {
        /// The issuer's signed deposit.
        #[cfg_attr(feature = "openapi", schema(value_type = Object))]
        top_up: TopUp,
    },
    /// Asks another account for a payment. It debits nobody.
    RequestPayment {
        /// Key of the account that is asked to pay.
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        payer: PublicKey,
        /// Must be positive.
        amount: u64,
        /// Short text that every member can read; may be empty.
        #[serde(default)]
        reference: String,
    },
    /// Divides an expense that this account paid into shares that sum to it exactly. The others' shares count
    /// toward who owes whom until they are paid, declined or withdrawn. A customer's split is only a request.
    Split {
        /// The expense. Leftover minor units go to the largest remainders, and on a tie to the earlier participant.
        total: u64,
        /// Up to 128 accounts, which may have left. This account bears a share only if it is listed.
        participants: Vec<Participant>,
        /// Short text that every member can read; may be empty.
        #[serde(default)]
        reference: String,
    },
    /// Pays this account's share of a payment request.
    PayRequest {
        /// The request's position in the log.
        position: u64,
    },
    /// Withdraws this account's payment request, or declines its share of another's.
    CancelRequest {
        /// The request's position in the log.
        position: u64,
    },
    /// Returns all or part of a payment to this account. The refunds of a payment never sum to more than it.
    Refund {
        /// The payment's position in the log.
        position: u64,
        /// Defaults to all that is not refunded yet.
        amount: Option<u64>,
        /// Short text that every member can read; may be empty.
        #[serde(default)]
        reference: String,
    },
    /// From a host, ends the group. From an account that its node does not know to be a host now, it is a vote, which
    /// counts toward a quorum that ends it.
    Dissolve {},
    /// Pays a stall from the balance and then from tickets, or lapses. Of the purchases that are pending together in one
    /// group, at most one is applied.
    Purchase {
        /// Key of the account to credit.
        #[cfg_attr(feature = "openapi", schema(value_type = String))]
        payee: PublicKey,
        /// Must be positive.
        amount: u64,
        /// Short text that both sides see; may be empty.
        #[serde(default)]
        reference: String,
        /// Key of the only ticket to draw on. By default up to 4 tickets are used, oldest first.
        #[serde(default)]
        #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
        ticket: Option<PublicKey>,
        /// After how many seconds the purchase lapses: 5 to 600, and 60 by default.
        #[serde(default)]
        timeout_s: Option<u32>,
    },
    /// A split in equal shares among this account and every open one that is no customer, including archived ones. It is
    /// rejected as `ambiguous_participants` if those accounts differ at execution from the ones that the node knows now.
    SplitAmongAll {
        /// The expense. Leftover minor units go to the accounts that joined first.
        total: u64,
        /// Short text that every member can read; may be empty.
        #[serde(default)]
        reference: String,
    },
    /// A `Split` that includes people without an account.
    SplitWithGuests {
        /// The expense. Leftover minor units go to the largest remainders, and on a tie to accounts before guests.
        total: u64,
        /// This account bears a share only if it is listed.
        participants: Vec<Participant>,
        /// Each counts as 8 toward the limit of 128 accounts.
        guests: Vec<Guest>,
        /// Short text that every member can read; may be empty.
        #[serde(default)]
        reference: String,
    },
    /// Enters a pending entry of an earlier group again, or cancels this account's part of an expense that has no position
    /// in this group. The node builds these requests.
    Carry {
        /// The entry, as the node built it.
        #[cfg_attr(feature = "openapi", schema(value_type = Object))]
        entry: CarriedEntry,
    },
}

impl Request {
    /// After how many seconds a payment from a ticket lapses, unless it says otherwise.
    pub const DEFAULT_PURCHASE_TIMEOUT_S: u32 = 60;
    /// The shortest timeout of a purchase, which leaves time to reach the voters and to order it.
    pub const MIN_PURCHASE_TIMEOUT_S: u32 = 5;

    /// Returns the keys of the accounts that the request names.
    pub(crate) fn list_account_keys(&self) -> Vec<PublicKey> {
        match self {
            Self::Transfer { payee: key, .. }
            | Self::Purchase { payee: key, .. }
            | Self::Deposit { account: key, .. }
            | Self::AppointHost { account: key }
            | Self::RequestPayment { payer: key, .. } => vec![*key],
            Self::Split { participants, .. } | Self::SplitWithGuests { participants, .. } => {
                participants.iter().map(|participant| participant.account).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns a purchase as the transfer that it makes, and any other request unchanged.
    pub fn into_plain_form(self) -> Self {
        match self {
            Self::Purchase { payee, amount, reference, .. } => Self::Transfer { payee, amount, reference },
            request => request,
        }
    }
}

/// One account of a [`Request::Split`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct Participant {
    /// The account's key.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub account: PublicKey,
    /// The relative size of its share. Defaults to 1.
    #[serde(default = "get_default_weight")]
    pub weight: u32,
}

/// One person without an account in a [`Request::SplitWithGuests`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct Guest {
    /// Names that differ only in case or spacing are one guest, in all expenses.
    pub name: String,
    /// The relative size of its share. Defaults to 1.
    #[serde(default = "get_default_weight")]
    pub weight: u32,
}

fn get_default_weight() -> u32 {
    1
}
