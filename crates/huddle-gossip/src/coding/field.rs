//! Vector arithmetic over GF(256).

use std::sync::LazyLock;

use gf256::gf256;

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
