//! Bit fields, Elias gamma codes and truncated sequence numbers.

use bitstream_io::{BigEndian, BitRead, BitReader, BitWrite, BitWriter};
use huddle_types::Sequence;

use super::WireError;

pub(crate) struct Writer(BitWriter<Vec<u8>, BigEndian>);

impl Writer {
    pub fn new() -> Self {
        Self(BitWriter::new(Vec::with_capacity(128)))
    }

    /// Writes the low `bit_count` bits of `value`.
    pub fn write_bits(&mut self, bit_count: u32, value: u32) {
        let low_bits = u64::from(value) & ((1 << bit_count) - 1);
        self.0.write_var(bit_count, low_bits).expect("the value is masked and a Vec accepts every write");
    }

    #[inline]
    pub fn write_flag(&mut self, flag: bool) {
        self.0.write_bit(flag).expect("a Vec accepts every write");
    }

    /// Writes `value` in `2 * floor(log2(value + 1)) + 1` bits.
    pub fn write_gamma(&mut self, value: u32) {
        let bit_count = (u64::from(value) + 1).ilog2();
        if bit_count == 0 {
            return self.write_flag(true);
        }
        self.write_bits(bit_count, 0);
        self.write_flag(true);
        self.write_bits(bit_count, value.wrapping_add(1));
    }

    /// Pads the last byte with zeros.
    pub fn finish(mut self) -> Vec<u8> {
        self.0.byte_align().expect("a Vec accepts every write");
        self.0.into_writer()
    }
}

pub(crate) struct Reader<'a>(BitReader<&'a [u8], BigEndian>);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(BitReader::new(bytes))
    }

    pub fn read_bits(&mut self, bit_count: u32) -> Result<u32, WireError> {
        Ok(self.0.read_var(bit_count)?)
    }

    #[inline]
    pub fn read_flag(&mut self) -> Result<bool, WireError> {
        Ok(self.0.read_bit()?)
    }

    pub fn read_gamma(&mut self) -> Result<u32, WireError> {
        let bit_count = self.0.read_unary::<1>()?;
        let low_bits = self.read_bits(bit_count)?;
        u32::try_from((1_u64 << bit_count) + u64::from(low_bits) - 1).map_err(|_| WireError::Malformed)
    }

    /// Skips the padding and returns the unread bytes.
    pub fn finish(self) -> &'a [u8] {
        self.0.into_reader()
    }
}

/// Returns the sequence nearest to `reference` whose low `bit_count` bits are `low_bits`; the higher one on a tie.
pub(crate) fn expand_sequence(low_bits: u32, bit_count: u32, reference: Sequence) -> Sequence {
    let modulus = 1_u32 << bit_count;
    let lowest = reference.saturating_sub(modulus / 2 - 1).max(1);
    lowest.saturating_add(low_bits.wrapping_sub(lowest) % modulus)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn gamma_codes_round_trip(values in prop::collection::vec(prop_oneof![0..4_u32, any::<u32>(), Just(u32::MAX)], 0..20)) {
            let mut writer = Writer::new();
            values.iter().for_each(|&value| writer.write_gamma(value));
            let bytes = writer.finish();
            let mut reader = Reader::new(&bytes);
            for value in values {
                prop_assert_eq!(reader.read_gamma(), Ok(value));
            }
            prop_assert!(reader.finish().is_empty());
        }

        #[test]
        fn sequences_near_the_reference_expand_exactly(reference in 0..100_000_u32, offset in -7..=8_i32) {
            let sequence = reference.saturating_add_signed(offset).max(1);
            prop_assert_eq!(expand_sequence(sequence % 16, 4, reference), sequence);
        }
    }
}
