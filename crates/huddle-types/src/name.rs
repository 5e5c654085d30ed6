//! Names as people type and see them.
//!
//! The ledger's state holds [`compute_name_fingerprints`] of every account's name, so that function is part of group
//! version 5. The manifest pins the crates with its Unicode tables, and a test compares it on every code point.

use caseless::Caseless;
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use unicode_normalization::UnicodeNormalization;

use crate::{Hash, InvalidText, Name};

define_byte_array!(
    /// A short hash that look-alike names share. A collision can only make a name ambiguous.
    NameFingerprint,
    4
);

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

/// Returns the hashes of the distinct skeletons of `text` (Unicode Technical Standard 39): one or two, or none if it is
/// blank.
pub fn compute_name_fingerprints(text: &str) -> Vec<NameFingerprint> {
    let compute_skeleton = |text: &str| unicode_security::skeleton(text).collect::<String>();
    // Case changes a letter's shape: `I` resembles `l`, and `i` does not.
    let mut skeletons = vec![compute_skeleton(&fold_name(text)), fold_name(&compute_skeleton(text))];
    skeletons.dedup();
    skeletons.retain(|skeleton| !skeleton.is_empty());
    skeletons.iter().map(|skeleton| NameFingerprint(Hash::compute("huddle/name", skeleton).truncate())).collect()
}

/// Returns whether a reader could take one name for the other.
pub fn are_names_confusable(first: &str, second: &str) -> bool {
    let first_fingerprints = compute_name_fingerprints(first);
    compute_name_fingerprints(second).iter().any(|fingerprint| first_fingerprints.contains(fingerprint))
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
