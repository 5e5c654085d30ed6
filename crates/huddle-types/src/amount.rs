//! Amounts of money and their currency.

use serde::{Deserialize, Serialize};

use crate::Text;

/// A quantity of money in minor units.
pub type Amount = u64;

/// An account's money in minor units. It is negative while the account uses credit.
pub type Balance = i64;

/// The largest amount and the largest balance. JSON clients that use floating point represent it exactly.
pub const MAX_AMOUNT: Amount = 1_000_000_000_000_000;

/// The unit of a group's money.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "CurrencyFields")]
pub struct Currency {
    code: Text<12>,
    minor_digits: u8,
}

#[derive(Deserialize)]
struct CurrencyFields {
    code: String,
    minor_digits: u8,
}

impl TryFrom<CurrencyFields> for Currency {
    type Error = InvalidCurrency;

    fn try_from(fields: CurrencyFields) -> Result<Self, InvalidCurrency> {
        Self::new(&fields.code, fields.minor_digits)
    }
}

/// The arguments of [`Currency::new`] are out of range.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("enter a currency code of 1 to 12 letters, such as EUR, with 0 to 4 decimal places")]
pub struct InvalidCurrency;

impl Currency {
    /// Builds a currency whose major unit is 10 to the power of `minor_digits` minor units.
    pub fn new(code: &str, minor_digits: u8) -> Result<Self, InvalidCurrency> {
        if code.is_empty() || !code.bytes().all(|byte| byte.is_ascii_alphabetic()) || minor_digits > 4 {
            return Err(InvalidCurrency);
        }
        Ok(Self { code: code.to_ascii_uppercase().try_into().map_err(|_| InvalidCurrency)?, minor_digits })
    }

    /// Like [`Self::new`]. `minor_digits` defaults to the number that ISO 4217 gives for `code`, or to 2 if it gives none.
    pub fn from_code(code: &str, minor_digits: Option<u8>) -> Result<Self, InvalidCurrency> {
        let get_standard_digits = || find_iso_currency(code)?.exponent()?.try_into().ok();
        Self::new(code, minor_digits.or_else(get_standard_digits).unwrap_or(2))
    }

    /// Lists the ways to write this currency beside a number: its code and, for an ISO 4217 currency, its symbol.
    pub fn list_units(&self) -> Vec<String> {
        let symbol = find_iso_currency(self.code()).map(|currency| currency.symbol().symbol);
        [self.code().to_owned()].into_iter().chain(symbol).collect()
    }

    /// The upper-case code, such as `EUR`.
    pub fn code(&self) -> &str {
        self.code.as_str()
    }

    /// The number of decimal digits.
    pub fn minor_digits(&self) -> u8 {
        self.minor_digits
    }

    /// Formats an [`Amount`] or a [`Balance`] in major units with a decimal point, such as `-12.50`.
    pub fn format_amount(&self, minor_units: impl Into<i128>) -> String {
        let minor_units: i128 = minor_units.into();
        let sign = if minor_units < 0 { "-" } else { "" };
        let scale = 10u128.pow(self.minor_digits.into());
        let (major, minor) = (minor_units.unsigned_abs() / scale, minor_units.unsigned_abs() % scale);
        match usize::from(self.minor_digits) {
            0 => format!("{sign}{major}"),
            width => format!("{sign}{major}.{minor:0width$}"),
        }
    }

    /// Like [`Self::format_amount`], followed by the code, such as `12.50 EUR`.
    pub fn format_money(&self, minor_units: impl Into<i128>) -> String {
        format!("{} {}", self.format_amount(minor_units), self.code)
    }
}

fn find_iso_currency(code: &str) -> Option<iso_currency::Currency> {
    iso_currency::Currency::from_code(&code.to_ascii_uppercase())
}

/// Euros and cents.
impl Default for Currency {
    fn default() -> Self {
        Self::new("EUR", 2).expect("the code and digit count are in range")
    }
}
