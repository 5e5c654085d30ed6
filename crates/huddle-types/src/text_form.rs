//! The text form of values that users paste or scan: `huddle-KIND:` and the base64url of version, value and checksum.

use data_encoding::BASE64URL_NOPAD;
use serde::{Serialize, de::DeserializeOwned};

use crate::name::is_invisible;
use crate::{Hash, codec};

const VERSION: u8 = 1;
/// Limit on the characters after the prefix that are searched for the end of a value.
const MAX_ENCODED_LENGTH: usize = 4096;
/// Limit on the prefixes in one text that are tried.
const MAX_PREFIX_COUNT: usize = 16;

/// Why a string is not the text form of an invite, a ticket or a top-up.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TextFormError {
    /// The string is another kind of value.
    #[error("no {0} found; paste or scan the text that starts with `huddle-{0}:`")]
    Prefix(&'static str),
    /// The string fails its checksum or does not decode.
    #[error("the {0} is truncated or altered; copy the whole text again")]
    Corrupt(&'static str),
    /// The string holds several different values.
    #[error("the text holds more than one {0}; enter one at a time")]
    Multiple(&'static str),
    /// The string has an unknown format version.
    #[error("text format version {0} is not supported; update Huddle, which now reads version {VERSION}")]
    Version(u8),
}

fn compute_checksum(kind: &str, bytes: &[u8]) -> [u8; 4] {
    let digest = Hash::compute("huddle/text-form", &(kind, bytes));
    std::array::from_fn(|index| digest.0[index])
}

pub(crate) fn encode_text(kind: &str, value: &impl Serialize) -> String {
    let mut bytes = codec::encode(&(VERSION, value));
    bytes.extend(compute_checksum(kind, &bytes));
    format!("huddle-{kind}:{}", BASE64URL_NOPAD.encode(&bytes))
}

/// Finds the one value of `kind` in `text`, which may be a whole message.
pub(crate) fn decode_text<T: Serialize + DeserializeOwned>(kind: &'static str, text: &str) -> Result<T, TextFormError> {
    // Mail clients and terminals wrap and quote long lines, and keyboards capitalize the first letter.
    let is_separator = |character: char| character.is_whitespace() || character == '>' || is_invisible(character);
    let text = text.split(is_separator).filter(|word| !word.is_empty()).collect::<Vec<_>>().join(" ");
    // A line may also wrap after the hyphen.
    let (text, prefix) =
        (text.replace(&format!("huddle- {kind}:"), &format!("huddle-{kind}:")), format!("huddle-{kind}:"));
    let lowercase_text = text.to_ascii_lowercase();
    let starts: Vec<_> = lowercase_text.match_indices(&prefix).map(|(index, _)| index + prefix.len()).collect();
    if starts.len() > MAX_PREFIX_COUNT {
        return Err(TextFormError::Multiple(kind));
    }
    let mut contents: Vec<_> = starts.iter().filter_map(|&start| find_content(kind, &text[start..])).collect();
    contents.dedup();
    match &contents.iter().map(Vec::as_slice).collect::<Vec<_>>()[..] {
        [] if starts.is_empty() => Err(TextFormError::Prefix(kind)),
        [] | [[]] => Err(TextFormError::Corrupt(kind)),
        [[VERSION, value @ ..]] => codec::decode(value).map_err(|_| TextFormError::Corrupt(kind)),
        [[version, ..]] => Err(TextFormError::Version(*version)),
        _ => Err(TextFormError::Multiple(kind)),
    }
}

/// Decodes the first words of `text` that end in a valid checksum, and returns the bytes before the checksum.
fn find_content(kind: &str, text: &str) -> Option<Vec<u8>> {
    let is_part = |character: &char| character.is_ascii_alphanumeric() || matches!(character, '-' | '_' | ' ');
    let words: String = text.chars().take_while(is_part).take(MAX_ENCODED_LENGTH).collect();
    let mut encoded = String::new();
    words.split(' ').find_map(|word| {
        encoded += word;
        let bytes = BASE64URL_NOPAD.decode(encoded.as_bytes()).ok()?;
        let (content, checksum) = bytes.split_last_chunk()?;
        (compute_checksum(kind, content) == *checksum).then(|| content.to_vec())
    })
}

/// Implements `Display` and `FromStr` for `$name` as the text form `huddle-$kind:...`.
macro_rules! define_text_form {
    ($name:ty, $kind:literal) => {
        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&$crate::text_form::encode_text($kind, self))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::TextFormError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::text_form::decode_text($kind, text)
            }
        }
    };
}

pub(crate) use define_text_form;
