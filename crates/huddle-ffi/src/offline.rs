//! Functions that need no node.

use huddle_engine::bindings::HuddleError;
use huddle_engine::{Error, ErrorClass, GroupSettings, ScannedCode};
use huddle_ledger::verify_proof_file;
use huddle_types::{Currency, DirectVerifier, GroupId};

use crate::Result;

/// What to show before the user accepts an invite or pays a stall.
#[derive(uniffi::Record)]
pub struct InvitePreview {
    /// The group's id.
    group_id: GroupId,
    /// The group's name, currency and limits.
    settings: GroupSettings,
    /// Whether it is a stall's reusable code, which admits only ticket holders.
    is_stall_code: bool,
}

/// Returns the default settings of a new group.
#[uniffi::export]
pub fn get_default_settings() -> GroupSettings {
    GroupSettings::default()
}

/// Decodes an invite or a stall's code, without joining.
#[uniffi::export]
pub fn preview_invite(invite: &str) -> Result<InvitePreview> {
    let code = ScannedCode::parse(invite)?;
    let (genesis, is_stall_code) = (code.get_genesis(), code.is_stall_code());
    Ok(InvitePreview { group_id: genesis.compute_group_id(), settings: genesis.into(), is_stall_code })
}

/// Converts typed `text`, such as `12.50` or `12,50`, to minor units. The ambiguous `1,250` is refused.
/// `decimal_places` defaults to the number in ISO 4217.
#[uniffi::export(default(decimal_places = None))]
pub fn parse_amount(text: &str, currency: &str, decimal_places: Option<u8>) -> Result<u64> {
    let amount = create_currency(currency, decimal_places)?.parse_amount(text);
    amount.map_err(|error| HuddleError::new("invalid_amount", ErrorClass::InvalidInput, error))
}

/// Formats `minor_units` with the currency code, such as `-12.50 EUR`.
#[uniffi::export(default(decimal_places = None))]
pub fn format_money(minor_units: i64, currency: &str, decimal_places: Option<u8>) -> Result<String> {
    Ok(create_currency(currency, decimal_places)?.format_money(minor_units))
}

/// Returns the short order number of the sale at `position`, which the vendor and the customer both show. Pass the stall's
/// id as `failover_id` if its status has `failover_for`.
#[uniffi::export(default(failover_id = None))]
pub fn format_order_number(position: u64, failover_id: Option<huddle_types::GroupId>) -> String {
    huddle_engine::format_order_number(position, failover_id)
}

/// Checks the text of a receipt, statement, fork proof or double-draw proof, and describes what it proves. With
/// `group_id`, it must concern that group.
#[uniffi::export]
pub fn verify_proof(file: &str, group_id: Option<GroupId>) -> Result<String> {
    match verify_proof_file(file.as_ref(), group_id, &DirectVerifier) {
        Ok(proof) => Ok(proof.to_string()),
        Err(error) => Err(HuddleError::new("invalid_proof", ErrorClass::InvalidInput, error)),
    }
}

fn create_currency(code: &str, decimal_places: Option<u8>) -> Result<Currency> {
    Currency::from_code(code, decimal_places)
        .map_err(|error| Error::InvalidArgument { parameter: "currency", reason: error.to_string() }.into())
}
