//! Text that users type and other members display.

use serde::{Deserialize, Serialize};

/// The name of a group or a member.
pub type Name = Text<64>;

/// A note on a transfer or a payment request.
pub type Memo = Text<128>;

/// One line of at most `MAX_BYTES` of UTF-8, with no control characters and no bidirectional overrides.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Text<const MAX_BYTES: usize>(String);

/// Why a string is not a [`Text`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum InvalidText {
    /// The string exceeds the limit.
    #[error("the text is too long; shorten it by {}", describe_character_count(*excess_count))]
    TooLong {
        /// The number of characters beyond the limit.
        excess_count: usize,
    },
    /// The string holds a character that would alter the display of other text.
    #[error("the text contains the line break or control character {0:?}; remove it")]
    ControlCharacter(char),
    /// A name has no visible character.
    #[error("the name is blank; enter at least one visible character")]
    Blank,
}

fn describe_character_count(count: usize) -> String {
    format!("{count} character{}", if count == 1 { "" } else { "s" })
}

impl<const MAX_BYTES: usize> Text<MAX_BYTES> {
    pub(crate) const MAX_LENGTH: usize = MAX_BYTES;

    /// Returns the text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

fn is_control(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

impl<const MAX_BYTES: usize> TryFrom<String> for Text<MAX_BYTES> {
    type Error = InvalidText;

    fn try_from(text: String) -> Result<Self, InvalidText> {
        if text.len() > MAX_BYTES {
            let excess_count = text[text.floor_char_boundary(MAX_BYTES)..].chars().count();
            return Err(InvalidText::TooLong { excess_count });
        }
        match text.chars().find(|&character| is_control(character)) {
            Some(character) => Err(InvalidText::ControlCharacter(character)),
            None => Ok(Self(text)),
        }
    }
}

impl<const MAX_BYTES: usize> std::str::FromStr for Text<MAX_BYTES> {
    type Err = InvalidText;

    fn from_str(text: &str) -> Result<Self, InvalidText> {
        text.to_owned().try_into()
    }
}

impl<const MAX_BYTES: usize> std::fmt::Display for Text<MAX_BYTES> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(&self.0)
    }
}
