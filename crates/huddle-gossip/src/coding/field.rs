//! Vector arithmetic over GF(256).

use std::sync::LazyLock;

use gf256::gf256;

use crate::wire::Repair;

const WORD_BYTES: usize = size_of::<u64>();
const WORD_COUNT: usize = Repair::CHUNK_BYTES.div_ceil(WORD_BYTES);

type Words = [u64; WORD_COUNT];

static PRODUCTS: LazyLock<Vec<[u8; 256]>> = LazyLock::new(|| {
    (0..=u8::MAX).map(|factor| std::array::from_fn(|value| (gf256(factor) * gf256(value as u8)).0)).collect()
});

/// Adds `factor * source` to `target`, which is padded with zeros to the length of `source`. Adding is subtracting.
pub(super) fn add_scaled(target: &mut Vec<u8>, source: &[u8], factor: u8) {
    target.resize(target.len().max(source.len()), 0);
    let products = &PRODUCTS[usize::from(factor)];
    target.iter_mut().zip(source).for_each(|(sum, &value)| *sum ^= products[usize::from(value)]);
}

/// Divides `values` by `divisor`, which is not 0.
pub(super) fn divide(values: &mut [u8], divisor: u8) {
    let products = &PRODUCTS[usize::from(gf256(divisor).recip().0)];
    values.iter_mut().for_each(|value| *value = products[usize::from(*value)]);
}

pub(super) fn is_zero(values: &[u8]) -> bool {
    values.iter().all(|&value| value == 0)
}

fn add_words(target: &mut Words, source: &Words) {
    target.iter_mut().zip(source).for_each(|(sum, word)| *sum ^= word);
}

/// A chunk, padded with zeros to whole machine words.
pub(super) struct PaddedChunk {
    words: Words,
    byte_count: usize,
}

impl PaddedChunk {
    /// Copies `bytes`, whose length is at most [`Repair::CHUNK_BYTES`].
    pub fn new(bytes: &[u8]) -> Self {
        let mut words = [[0; WORD_BYTES]; WORD_COUNT];
        words.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
        Self { words: words.map(u64::from_ne_bytes), byte_count: bytes.len() }
    }
}

/// A linear combination of many chunks. Terms are grouped by the nibbles of their factors, so that a term costs two
/// word-wise additions and only the 8 final sums are multiplied.
#[derive(Default)]
pub(super) struct Combination {
    /// For the low and the high nibble, and for each of its values, the sum of the chunks with such a factor.
    buckets: [[Words; 16]; 2],
    byte_count: usize,
}

impl Combination {
    /// Adds `factor * chunk`.
    pub fn add_term(&mut self, chunk: &PaddedChunk, factor: u8) {
        add_words(&mut self.buckets[0][usize::from(factor & 0xf)], &chunk.words);
        add_words(&mut self.buckets[1][usize::from(factor >> 4)], &chunk.words);
        self.byte_count = self.byte_count.max(chunk.byte_count);
    }

    /// Adds the combination to `target`, which is padded with zeros to the length of the longest chunk.
    pub fn add_sum_to(mut self, target: &mut Vec<u8>) {
        for (nibble_index, buckets) in self.buckets.iter_mut().enumerate() {
            // Sums the buckets whose index has `bit` set, and folds them into those whose index does not.
            for bit in (0..4).rev() {
                let (lower_half, upper_half) = buckets.split_at_mut(1 << bit);
                let mut sum = Words::default();
                for (lower, upper) in lower_half.iter_mut().zip(upper_half) {
                    add_words(&mut sum, upper);
                    add_words(lower, upper);
                }
                let bytes = sum.map(u64::to_ne_bytes);
                add_scaled(target, &bytes.as_flattened()[..self.byte_count], 1 << (4 * nibble_index + bit));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn combination_equals_the_sum_of_scaled_chunks(
            initial in vec(any::<u8>(), 0..2 * Repair::CHUNK_BYTES),
            terms in vec((vec(any::<u8>(), 0..=Repair::CHUNK_BYTES), any::<u8>()), 0..40),
        ) {
            let (mut expected, mut actual) = (initial.clone(), initial);
            let mut combination = Combination::default();
            for (bytes, factor) in terms {
                add_scaled(&mut expected, &bytes, factor);
                combination.add_term(&PaddedChunk::new(&bytes), factor);
            }
            combination.add_sum_to(&mut actual);
            prop_assert_eq!(actual, expected);
        }
    }
}
