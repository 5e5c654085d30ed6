//! Names as people type and see them. The ledger stores a name's bytes and never compares them.

use caseless::Caseless;
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use unicode_normalization::UnicodeNormalization;

use crate::{InvalidText, Name};

/// Returns whether `character` has no glyph, as a zero-width space, a direction mark or an empty Braille cell.
pub(crate) fn is_invisible(character: char) -> bool {
    character == '\u{2800}' || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
}

/// Removes invisible characters, and reduces whitespace to one space between words.
fn normalize_spacing(text: &str) -> String {
    let visible_text: String = text.chars().filter(|&character| !is_invisible(character)).collect();
    visible_text.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// Returns a key that is equal for spellings of one name: it ignores case, spacing and the Unicode normal form.
pub fn fold_name(text: &str) -> String {
    normalize_spacing(text).nfkd().default_case_fold().nfkd().collect()
}

/// Returns whether a reader could take one name for the other (Unicode Technical Standard 39).
pub fn are_names_confusable(first: &str, second: &str) -> bool {
    let compute_skeleton = |text: &str| unicode_security::skeleton(text).collect::<String>();
    // Case changes a letter's shape: `I` resembles `l`, and `i` does not.
    let compute_keys = |text: &str| [compute_skeleton(&fold_name(text)), fold_name(&compute_skeleton(text))];
    std::iter::zip(compute_keys(first), compute_keys(second)).any(|(first, second)| first == second)
}

impl Name {
    /// Parses a name that a person typed, without its surrounding whitespace. The empty string means no name. Any other
    /// text must have a visible character.
    pub fn parse_typed(text: &str) -> Result<Self, InvalidText> {
        if text.is_empty() { Ok(Self::default()) } else { Self::parse_required(text) }
    }

    /// Like [`Self::parse_typed`], but refuses the empty string.
    pub fn parse_required(text: &str) -> Result<Self, InvalidText> {
        if normalize_spacing(text).is_empty() { Err(InvalidText::Blank) } else { text.trim().parse() }
    }
}
