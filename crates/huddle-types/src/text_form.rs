//! The text form of values that users paste or scan: `huddle-KIND:` and the base64url of version, value and checksum.

use data_encoding::BASE64URL_NOPAD;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Hash, codec};

const VERSION: u8 = 1;

/// Why a string is not the text form of an invite, a ticket or a top-up.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TextFormError {
    /// The string is another kind of value.
    #[error("expected text that starts with `huddle-{0}:`")]
    Prefix(&'static str),
    /// The string fails its checksum or does not decode.
    #[error("the {0} text is truncated or altered")]
    Corrupt(&'static str),
    /// The string has an unknown format version.
    #[error("text format version {0} is not supported; this build reads version {VERSION}")]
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

pub(crate) fn decode_text<T: Serialize + DeserializeOwned>(kind: &'static str, text: &str) -> Result<T, TextFormError> {
    // Mail clients and terminals wrap long lines.
    let text: String = text.split_whitespace().collect();
    let encoded = text.strip_prefix(&format!("huddle-{kind}:")).ok_or(TextFormError::Prefix(kind))?;
    let bytes = BASE64URL_NOPAD.decode(encoded.as_bytes()).map_err(|_| TextFormError::Corrupt(kind))?;
    match bytes.split_last_chunk().filter(|(content, checksum)| compute_checksum(kind, content) == **checksum) {
        Some(([VERSION, value @ ..], _)) => codec::decode(value).map_err(|_| TextFormError::Corrupt(kind)),
        Some(([version, ..], _)) => Err(TextFormError::Version(*version)),
        _ => Err(TextFormError::Corrupt(kind)),
    }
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
