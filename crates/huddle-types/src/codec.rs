//! The binary encoding of everything that is hashed, signed, stored or sent.
//!
//! Hashes and signatures always cover the output of [`encode`], never received bytes, so each value has one digest.

use serde::{Deserialize, Serialize};

/// Why bytes are not the encoding of a value.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes are truncated or hold an invalid value.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    /// The bytes decode, but have trailing bytes, an overlong integer or an unsorted collection.
    #[error("encoding is not canonical")]
    NotCanonical,
}

/// Returns the canonical encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // The initial capacity saves four reallocations of a typical value.
    let mut output = Vec::with_capacity(128);
    append_encoding(&mut output, value);
    output
}

/// Appends the canonical encoding of `value` to `output`.
pub fn append_encoding<T: Serialize + ?Sized>(output: &mut Vec<u8>, value: &T) {
    postcard::serialize_with_flavor(value, Appender(output)).expect("every sequence has a known length")
}

/// Unlike postcard's own flavors, this borrows its buffer, and copies slices whole.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Returns the length of `encode(value)` without allocating.
pub fn get_encoded_size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every sequence has a known length")
}

/// Decodes `bytes`, which must be exactly the canonical encoding of one value.
pub fn decode<'a, T: Serialize + Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let value = postcard::from_bytes(bytes)?;
    if encode(&value) == bytes { Ok(value) } else { Err(DecodeError::NotCanonical) }
}

/// Decodes one value from the start of `bytes` and advances `bytes` past it. Accepts non-canonical encodings.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, remainder) = postcard::take_from_bytes(bytes)?;
    *bytes = remainder;
    Ok(value)
}
