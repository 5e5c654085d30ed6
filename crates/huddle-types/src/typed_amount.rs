//! Parses amounts as people and spreadsheets write them. Text with two readings is refused.

use icu_properties::CodePointMapData;
use icu_properties::props::GeneralCategory;

use crate::name::is_invisible;
use crate::{Amount, Currency, MAX_AMOUNT};

const DECIMAL_SEPARATORS: [char; 2] = ['.', ','];
const THOUSANDS_SEPARATORS: [char; 4] = ['.', ',', ' ', '\''];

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
    #[error("is not a number; write it like 12, 12.50 or 12,50")]
    Malformed,
    /// The text has a minus sign.
    #[error("is negative; enter it without a minus sign")]
    Negative,
    /// The last separator may group digits or start the fraction.
    #[error("is ambiguous: '{0}' may separate thousands or decimals; write it without a thousands separator")]
    Ambiguous(char),
    /// The text is finer than one minor unit.
    #[error("has too many decimals; round it to {0} decimal places")]
    TooPrecise(u8),
    /// The value exceeds [`MAX_AMOUNT`].
    #[error("is too large; enter a smaller amount")]
    TooLarge,
}

impl Currency {
    /// Parses major units in the digits of any script: `12.50`, `12,50`, `1.250,00`, `EUR 12`, `١٢`.
    /// Zero is accepted. `1,250` is refused, because locales disagree about its value.
    pub fn parse_amount(&self, text: &str) -> Result<Amount, InvalidAmount> {
        let visible_text: String = text.chars().filter(|&character| !is_invisible(character)).collect();
        convert_to_ascii(self.strip_unit(visible_text.trim()))
            .and_then(|number| self.parse_number(&number))
            .map_err(|cause| InvalidAmount { text: text.chars().take(40).collect(), cause })
    }

    /// Removes this currency's code or symbol. Another currency's stays and makes the number malformed.
    fn strip_unit<'a>(&self, text: &'a str) -> &'a str {
        let strip = |unit: String| {
            let prefix = text.split_at_checked(unit.len()).filter(|(start, _)| start.eq_ignore_ascii_case(&unit));
            // In `Rs.50` and `S/.50`, the point may belong to the symbol.
            let after_prefix = prefix.map(|(_, rest)| rest).filter(|rest| !rest.starts_with(DECIMAL_SEPARATORS));
            after_prefix.or_else(|| {
                let (rest, end) = text.split_at_checked(text.len().checked_sub(unit.len())?)?;
                end.eq_ignore_ascii_case(&unit).then_some(rest)
            })
        };
        self.list_units().into_iter().find_map(strip).map_or(text, str::trim)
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
        let padding = usize::from(self.minor_digits()).checked_sub(fraction.len());
        let digits = digits + &"0".repeat(padding.ok_or(AmountError::TooPrecise(self.minor_digits()))?);
        digits.parse().ok().filter(|&amount| amount <= MAX_AMOUNT).ok_or(AmountError::TooLarge)
    }

    /// Splits `text` at its decimal separator, and drops the trailing zeros of the fraction.
    fn split_fraction<'a>(&self, text: &'a str) -> Result<(&'a str, &'a str), AmountError> {
        let Some((integer, fraction)) = text.rsplit_once(DECIMAL_SEPARATORS) else { return Ok((text, "")) };
        let separator = char::from(text.as_bytes()[integer.len()]);
        if integer.contains(separator) {
            return Ok((text, ""));
        }
        // People group only the last digits (`1000,000`), mix separators (`1'000,000`), or group by four (`1,0000`).
        let may_be_grouping = !integer.is_empty()
            && !integer.starts_with('0')
            && (fraction.len() == 3 || fraction.len() > 3 && (separator == ',' || self.minor_digits() == 0));
        // `1.250` is the output of `format_amount` with three minor digits, and `1.250,000` has one reading.
        let is_fraction =
            fraction.len() == usize::from(self.minor_digits()) && (separator == '.' || integer.contains('.'));
        if may_be_grouping && !is_fraction {
            return Err(AmountError::Ambiguous(separator));
        }
        Ok((integer, fraction.trim_end_matches('0')))
    }
}

/// Replaces digits and separators with their ASCII forms. All digits must be of one script, because the Arabic-Indic
/// zero looks like a decimal point between ASCII digits.
fn convert_to_ascii(text: &str) -> Result<String, AmountError> {
    let mut script_zero = None;
    let convert_character = |character: char| match (character, find_digit_value(character)) {
        (_, Some(value)) => {
            let zero = u32::from(character) - u32::from(value);
            (*script_zero.get_or_insert(zero) == zero).then_some(char::from(b'0' + value)).ok_or(AmountError::Malformed)
        }
        ('\u{66b}' | '．', _) => Ok('.'),
        ('\u{60c}' | '，', _) => Ok(','),
        ('\u{66c}' | '\u{2019}', _) => Ok('\''),
        _ => Ok(if character.is_whitespace() && !character.is_control() { ' ' } else { character }),
    };
    text.chars().map(convert_character).collect()
}

/// Unicode encodes every set of decimal digits as a contiguous range from 0 to 9. Some sets are adjacent.
fn find_digit_value(character: char) -> Option<u8> {
    let categories = CodePointMapData::<GeneralCategory>::new();
    let is_digit = |code_point: &u32| categories.get32(*code_point) == GeneralCategory::DecimalNumber;
    let index = (0..=u32::from(character)).rev().take_while(is_digit).count().checked_sub(1)?;
    Some((index % 10) as u8)
}

/// Removes the thousands separators of `integer`, which must be all alike. The last group has three digits, and the
/// inner groups all have three or, as in India, two.
fn remove_grouping(integer: &str) -> Result<String, AmountError> {
    let Some(separator) = integer.chars().find(|character| THOUSANDS_SEPARATORS.contains(character)) else {
        return Ok(integer.to_owned());
    };
    let lengths: Vec<_> = integer.split(separator).map(str::len).collect();
    let is_valid = matches!(&lengths[..], [first, inner @ .., 3] if [2, 3].into_iter().any(|width| {
        (1..=width).contains(first) && inner.iter().all(|&length| length == width)
    }));
    if is_valid && !integer.starts_with('0') { Ok(integer.replace(separator, "")) } else { Err(AmountError::Malformed) }
}
