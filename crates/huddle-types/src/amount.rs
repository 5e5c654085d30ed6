//! Amounts of money and their typed form.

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
#[error("a currency needs a code of 1 to 12 ASCII letters and 0 to 4 minor digits")]
pub struct InvalidCurrency;

/// Why typed text is not an amount.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("amount {text:?} {cause}")]
pub struct InvalidAmount {
    /// The start of the text.
    pub text: String,
    /// What is wrong with it.
    pub cause: AmountError,
}

/// The cause of an [`InvalidAmount`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    /// The text is not a decimal number.
    #[error("is not a number such as 12, 12.50 or 12,50")]
    Malformed,
    /// The text has a minus sign.
    #[error("is negative")]
    Negative,
    /// The only separator is followed by three digits.
    #[error("is ambiguous: '{0}' may separate thousands or decimals; write it without a thousands separator")]
    Ambiguous(char),
    /// The text is finer than one minor unit.
    #[error("has more than the currency's {0} decimal digits")]
    TooPrecise(u8),
    /// The value exceeds [`MAX_AMOUNT`].
    #[error("exceeds the limit of {MAX_AMOUNT} minor units")]
    TooLarge,
}

const DECIMAL_SEPARATORS: [char; 2] = ['.', ','];
const THOUSANDS_SEPARATORS: [char; 7] = ['.', ',', ' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

impl Currency {
    /// Builds a currency whose major unit is 10 to the power of `minor_digits` minor units.
    pub fn new(code: &str, minor_digits: u8) -> Result<Self, InvalidCurrency> {
        if code.is_empty() || !code.bytes().all(|byte| byte.is_ascii_alphabetic()) || minor_digits > 4 {
            return Err(InvalidCurrency);
        }
        Ok(Self { code: code.to_ascii_uppercase().try_into().map_err(|_| InvalidCurrency)?, minor_digits })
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

    /// Parses major units as a person or a spreadsheet writes them: `12.50`, `12,50`, `1.250,00`, `EUR 12`.
    /// Zero is accepted. `1,250` is refused, because locales disagree about its value.
    pub fn parse_amount(&self, text: &str) -> Result<Amount, InvalidAmount> {
        self.parse_number(self.strip_unit(text.trim()))
            .map_err(|cause| InvalidAmount { text: text.chars().take(40).collect(), cause })
    }

    /// Removes this currency's code or symbol. Another currency's stays and makes the number malformed.
    fn strip_unit<'a>(&self, text: &'a str) -> &'a str {
        let symbol = match self.code() {
            "EUR" => "€",
            "GBP" => "£",
            "JPY" | "CNY" => "¥",
            "USD" | "CAD" | "AUD" | "NZD" => "$",
            code => code,
        };
        [self.code(), symbol]
            .into_iter()
            .find_map(|unit| text.strip_prefix(unit).or_else(|| text.strip_suffix(unit)))
            .map_or(text, str::trim)
    }

    fn parse_number(&self, text: &str) -> Result<Amount, AmountError> {
        if text.starts_with(['-', '\u{2212}']) {
            return Err(AmountError::Negative);
        }
        let (integer, fraction) = self.split_fraction(text)?;
        let digits = remove_grouping(integer)? + fraction;
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(AmountError::Malformed);
        }
        let padding = usize::from(self.minor_digits).checked_sub(fraction.len());
        let digits = digits + &"0".repeat(padding.ok_or(AmountError::TooPrecise(self.minor_digits))?);
        digits.parse().ok().filter(|&amount| amount <= MAX_AMOUNT).ok_or(AmountError::TooLarge)
    }

    /// Splits `text` at its decimal separator, and drops the trailing zeros of the fraction.
    fn split_fraction<'a>(&self, text: &'a str) -> Result<(&'a str, &'a str), AmountError> {
        let Some((integer, fraction)) = text.rsplit_once(DECIMAL_SEPARATORS) else { return Ok((text, "")) };
        let separator = char::from(text.as_bytes()[integer.len()]);
        if integer.contains(separator) {
            return Ok((text, ""));
        }
        let may_be_grouping = fraction.len() == 3 && (1..=3).contains(&integer.len()) && !integer.starts_with('0');
        // With three minor digits, `1.250` is the output of `format_amount`.
        if may_be_grouping && (separator, self.minor_digits) != ('.', 3) {
            return Err(AmountError::Ambiguous(separator));
        }
        Ok((integer, fraction.trim_end_matches('0')))
    }
}

/// Removes the thousands separators of `integer`, which must be all alike and three digits apart.
fn remove_grouping(integer: &str) -> Result<String, AmountError> {
    let Some(separator) = integer.chars().find(|character| THOUSANDS_SEPARATORS.contains(character)) else {
        return Ok(integer.to_owned());
    };
    let mut groups = integer.split(separator);
    let is_valid = groups.next().is_some_and(|first| (1..=3).contains(&first.len()) && !first.starts_with('0'))
        && groups.all(|group| group.len() == 3);
    if is_valid { Ok(integer.replace(separator, "")) } else { Err(AmountError::Malformed) }
}

/// Euros and cents.
impl Default for Currency {
    fn default() -> Self {
        Self::new("EUR", 2).expect("the code and digit count are in range")
    }
}
