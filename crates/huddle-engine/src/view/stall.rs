//! Stalls, and the codes that their customers scan.

use huddle_types::{
    CustomerCode, DirectVerifier, Genesis, GroupId, Invite, PaymentCode, Position, Price, PublicKey, TextFormError,
};
use serde::{Deserialize, Serialize};

use crate::{Error, GroupSettings, Result};

/// Who runs a group whose issuer is not its founder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct StallView {
    /// The founder's key. Its account receives the sales.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub till: PublicKey,
    /// The key to which settlement pays the takings, if the issuer signed a vendor identity with the group's name.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub vendor: Option<PublicKey>,
    /// The stall that this one replaces.
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub previous_group: Option<GroupId>,
    /// The stall whose customers this one serves while that one's till is silent. Both stay open, and both need a statement.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    #[cfg_attr(feature = "uniffi", uniffi(default = None))]
    pub failover_for: Option<GroupId>,
    /// The most that one ticket may pay this stall in all, less its refunds, in minor units.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "uniffi", uniffi(default = None))]
    pub ticket_cap: Option<u64>,
}

impl StallView {
    /// Describes `genesis`, which passed [`Genesis::check_limits`], if it is a stall's.
    pub fn from_genesis(genesis: &Genesis) -> Option<Self> {
        let proof = genesis.extension.vendor.as_ref();
        genesis.get_takings_account().map(|_| Self {
            till: genesis.founder,
            vendor: proof.map(|proof| proof.key),
            previous_group: genesis.get_replaced_stall(),
            failover_for: genesis.get_failover_origin(),
            ticket_cap: genesis.ticket_cap,
        })
    }
}

/// A stall's code with the price of one order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct PriceCodeView {
    /// The text for the customer, `huddle-price:...`.
    pub code: String,
    /// The order is paid once a sale has this `reference` and the price as its `amount`.
    pub reference: String,
}

/// A sale that this staff device is not known to have shown before its deadline. The customer may have left or paid in another
/// way, so do not serve it unless it is accepted. Or a second charge of one order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct LateSaleView {
    /// Whether staff have accepted it on this device.
    pub is_accepted: bool,
    /// Whether this device refunds it five minutes after a client has reported its display, unless staff accept it.
    pub is_refund_automatic: bool,
    /// This device's wall-clock time of that refund, once the display is reported.
    pub refund_at_ms: Option<u64>,
    /// Whether this device has submitted that refund, so that the sale can no longer be accepted.
    pub is_refund_submitted: bool,
    /// Whether the sale arrived in time, but this device stopped as it showed it and restarted after the deadline. Staff may
    /// have seen and served it.
    #[serde(default)]
    pub is_interrupted: bool,
    /// Whether it arrived in time, and is listed only because `other_attempt` is paid too. Refund it if the order was served
    /// once, and otherwise accept it.
    #[serde(default)]
    pub is_duplicate: bool,
    /// The sale at another stall of the vendor that the customer's device has signed as the same order.
    #[serde(default)]
    pub other_attempt: Option<OtherAttempt>,
}

/// Another sale of one order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct OtherAttempt {
    /// Its stall.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub group_id: GroupId,
    /// Its position in the log of that stall.
    pub position: u64,
    /// Whether staff have refunded it, wholly or in part.
    pub is_refunded: bool,
}

/// What to show before the user accepts an invite or pays a stall.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct CodePreview {
    /// The group's id.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub group_id: GroupId,
    /// The group's name, currency and limits.
    pub settings: GroupSettings,
    /// Who runs the group, if it is a stall.
    pub stall: Option<StallView>,
    /// Whether the code is reusable and admits only ticket holders.
    pub is_stall_code: bool,
    /// Whether its holder pays without joining the group.
    #[serde(default)]
    pub is_customer_code: bool,
    /// Whether the issuer of one of this device's tickets signed the group's name. Anyone can be an issuer, so a
    /// signature by another proves nothing.
    pub is_verified: bool,
    /// The amount that a price code asks for, in minor units.
    pub price: Option<u64>,
    /// The `reference` that a payment with this price code has.
    pub price_reference: Option<String>,
    /// The value left on the tickets that the group accepts, plus `spendable_balance`.
    pub spendable: u64,
    /// What a purchase can spend of this device's last known balance in the group, also of an account that it reopens.
    pub spendable_balance: u64,
}

/// The letters of an order number's prefix. They exclude those that look like digits.
const PREFIX_LETTERS: &[u8] = b"ACDEFGHJKLMNPRTUVWXY";

/// Returns the order number of the sale at `position`. `failover_id` is the stall's id if that is a failover stall, whose
/// positions start again under the same printed code. Its numbers begin with two letters that the id determines.
pub fn format_order_number(position: Position, failover_id: Option<GroupId>) -> String {
    let get_letter = |byte: &u8| char::from(PREFIX_LETTERS[usize::from(*byte) % PREFIX_LETTERS.len()]);
    let prefix = String::from_iter(failover_id.iter().flat_map(|id| id.0[..2].iter().map(get_letter)));
    format!("{prefix}{:03}", position % 1000)
}

/// Parses an invite, a stall's code or a price code, and verifies its vendor proof.
pub fn parse_payment_code(text: &str) -> Result<PaymentCode> {
    let code = text.parse::<PaymentCode>().map_err(|error| Error::InvalidInvite(error.to_string()))?;
    check_invite(&code.invite)?;
    Ok(code)
}

/// Refuses an `invite` whose genesis record is invalid or precedes version 5, or commits to another `group_key`.
pub(crate) fn check_invite(invite: &Invite) -> Result<()> {
    if !invite.genesis.is_v5() {
        return Err(Error::GroupArchived);
    }
    invite.genesis.check_limits().map_err(|error| Error::InvalidInvite(error.to_string()))?;
    if !invite.genesis.accepts_group_key(&invite.group_key) {
        let reason = "its group key is not the one that the vendor signed; scan the code on the vendor's device";
        return Err(Error::InvalidInvite(reason.to_owned()));
    }
    Ok(())
}

/// A verified invite, stall's code or price code.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "a call holds one value")]
pub enum ScannedCode {
    /// `huddle-stall:...`. Its holder pays without joining the group.
    Customer(CustomerCode),
    /// `huddle-invite:...` or `huddle-price:...`. Its holder joins the group.
    Member(PaymentCode),
}

impl ScannedCode {
    /// Parses the one code in `text`, and verifies its vendor's signatures.
    pub fn parse(text: &str) -> Result<Self> {
        match text.parse::<CustomerCode>() {
            Ok(code) => check_customer_code(&code).map(|()| Self::Customer(code)),
            Err(TextFormError::Prefix(_)) => parse_payment_code(text).map(Self::Member),
            Err(error) => Err(Error::InvalidInvite(error.to_string())),
        }
    }

    /// Returns the parameters of the group.
    pub fn get_genesis(&self) -> &Genesis {
        match self {
            Self::Customer(code) => &code.stall.genesis,
            Self::Member(code) => &code.invite.genesis,
        }
    }

    /// Returns whether the code is reusable, and only ticket holders can use it.
    pub fn is_stall_code(&self) -> bool {
        !matches!(self, Self::Member(code) if code.invite.secret.is_some())
    }

    /// Returns the order that a price code asks to pay.
    pub fn get_price(&self) -> Option<&Price> {
        let (Self::Customer(CustomerCode { price, .. }) | Self::Member(PaymentCode { price, .. })) = self;
        price.as_ref()
    }

    /// Returns the memo for a payment of `amount`. With a price code, `amount` must be its price and `reference` must be empty.
    pub fn resolve_reference(&self, amount: u64, reference: String) -> Result<String> {
        match self.get_price() {
            None if huddle_types::Price::is_reference(&reference) => {
                Err(Error::for_parameter("reference")("it has the form of a price code's; pay that code instead"))
            }
            None => Ok(reference),
            Some(price) if price.amount != amount => {
                let expected = self.get_genesis().currency.format_money(price.amount);
                Err(Error::for_parameter("amount")(format!("the price code asks for {expected}")))
            }
            Some(_) if !reference.is_empty() => Err(Error::for_parameter("reference")("a price code sets its own")),
            Some(price) => Ok(price.reference.to_string()),
        }
    }
}

impl From<CustomerCode> for ScannedCode {
    fn from(code: CustomerCode) -> Self {
        Self::Customer(code)
    }
}

impl From<Invite> for ScannedCode {
    fn from(invite: Invite) -> Self {
        Self::Member(PaymentCode { invite, price: None })
    }
}

impl std::fmt::Display for ScannedCode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Customer(code) => code.fmt(formatter),
            Self::Member(code) => code.fmt(formatter),
        }
    }
}

/// Refuses a `code` whose stall is invalid or not signed by its vendor.
pub fn check_customer_code(code: &CustomerCode) -> Result<()> {
    if code.stall.verify(&DirectVerifier) {
        return Ok(());
    }
    Err(Error::InvalidInvite("its vendor did not sign it; scan the code on the vendor's device".to_owned()))
}

/// Returns the stall and the memo for a payment of `amount` with the invite or price code `text` of a group that its payers
/// join. See [`ScannedCode::resolve_reference`].
pub fn resolve_payment_code(text: &str, amount: u64, reference: String) -> Result<(Invite, String)> {
    let code = parse_payment_code(text)?;
    Ok((code.invite.clone(), ScannedCode::Member(code).resolve_reference(amount, reference)?))
}
