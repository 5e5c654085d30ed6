//! Encodes a byte string as ranges of a base and literal bytes.

use serde::{Deserialize, Serialize};

/// The base is indexed in blocks of at least this length. A match that covers no block is missed.
const MIN_BLOCK_BYTES: usize = 32;
/// A long base has longer blocks, which bounds the memory of the index.
const MAX_BLOCK_COUNT: usize = 1 << 17;
/// The radix of the polynomial rolling hash.
const HASH_RADIX: u64 = 0x9e37_79b9_7f4a_7c15;

/// The difference of a byte string from a base.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// Each step appends this many of `literals`, and then the base's range with this offset and length.
    steps: Vec<(usize, usize, usize)>,
    /// Those that no step takes come last.
    literals: Vec<u8>,
}

fn append_to_hash(hash: u64, byte: &u8) -> u64 {
    hash.wrapping_add(u64::from(*byte)).wrapping_mul(HASH_RADIX)
}

fn count_equal_bytes<'a>(left: impl Iterator<Item = &'a u8>, right: impl Iterator<Item = &'a u8>) -> usize {
    left.zip(right).take_while(|(left, right)| left == right).count()
}

impl Delta {
    /// Returns the delta for which [`Self::decode`] of `base` yields `target`.
    pub fn encode(base: &[u8], mut target: &[u8]) -> Self {
        let block_bytes = MIN_BLOCK_BYTES.max(base.len() / MAX_BLOCK_COUNT);
        let compute_hash = |block: &[u8]| block.iter().fold(0, append_to_hash);
        let mut offsets = vec![0; (4 * base.len() / block_bytes).max(1)];
        let slot_count = offsets.len();
        let get_slot = |hash: u64| (hash >> 32) as usize % slot_count;
        for (index, block) in base.chunks_exact(block_bytes).enumerate() {
            offsets[get_slot(compute_hash(block))] = index * block_bytes;
        }
        let first_byte_weight = HASH_RADIX.wrapping_pow(block_bytes as u32);
        let find_block = |target: &[u8]| {
            let mut hash = compute_hash(target.get(..block_bytes - 1)?);
            target.windows(block_bytes).enumerate().find_map(|(index, window)| {
                hash = append_to_hash(hash, &window[block_bytes - 1]);
                let offset = offsets[get_slot(hash)];
                hash = hash.wrapping_sub(u64::from(window[0]).wrapping_mul(first_byte_weight));
                base[offset..].starts_with(window).then_some((index, offset))
            })
        };
        let mut delta = Self::default();
        while let Some((index, offset)) = find_block(target) {
            let preceding_count = count_equal_bytes(target[..index].iter().rev(), base[..offset].iter().rev());
            let (literal_count, offset) = (index - preceding_count, offset - preceding_count);
            let length = count_equal_bytes(target[literal_count..].iter(), base[offset..].iter());
            delta.literals.extend(&target[..literal_count]);
            delta.steps.push((literal_count, offset, length));
            target = &target[literal_count + length..];
        }
        delta.literals.extend(target);
        delta
    }

    /// Returns `None` if the delta does not fit `base`, or its steps yield more than `max_bytes`.
    pub fn decode(&self, base: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
        let (mut target, mut literals) = (Vec::new(), &self.literals[..]);
        for &(literal_count, offset, length) in &self.steps {
            target.extend(literals.split_off(..literal_count)?);
            target.extend(base.get(offset..)?.get(..length)?);
            if target.len() > max_bytes {
                return None;
            }
        }
        target.extend(literals);
        Some(target)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn delta_restores_the_target_and_grows_only_with_the_edits() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        for length in [0, 1, 31, 32, 33, 1000, 300_000] {
            let base = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
            let mut target = base.clone();
            for _ in 0..20 {
                let start = rng.random_range(0..=target.len());
                target.splice(start..target.len().min(start + rng.random_range(0..40)), rng.random::<[u8; 20]>());
            }
            let delta = Delta::encode(&base, &target);
            assert!(delta.literals.len() <= 1400, "{} literals for length {length}", delta.literals.len());
            assert_eq!(delta.decode(&base, target.len()), Some(target));
        }
    }

    #[test]
    fn delta_outside_its_base_or_limit_is_refused() {
        let decode_steps = |steps: &[_]| Delta { steps: steps.to_vec(), literals: vec![1] }.decode(&[0; 4], 8);
        assert_eq!(decode_steps(&[(1, 2, 2)]), Some(vec![1, 0, 0]));
        for steps in [&[(2, 0, 0)][..], &[(0, 5, 0)], &[(0, 1, usize::MAX)], &[(0, 0, 4); 3]] {
            assert_eq!(decode_steps(steps), None, "{steps:?}");
        }
    }
}
