//! Typed names for ordered key-value tables.

use std::marker::PhantomData;

use huddle_types::{Hash, PublicKey};

/// Names a table with keys `K` and serde values `V`. A table exists once it has a row.
pub struct Table<K, V> {
    pub(crate) name: &'static str,
    types: PhantomData<fn() -> (K, V)>,
}

impl<K, V> Table<K, V> {
    /// `name` must be unique. The names that start with `store.` are reserved.
    pub const fn new(name: &'static str) -> Self {
        Self { name, types: PhantomData }
    }
}

/// A table's key. Rows are ordered by its bytes.
pub trait Key: Sized {
    /// Encodes the key.
    fn to_bytes(&self) -> Vec<u8>;

    /// Decodes the output of [`Self::to_bytes`].
    fn from_bytes(bytes: &[u8]) -> Option<Self>;
}

macro_rules! implement_key {
    ($type:ty, $encode:expr, $decode:expr) => {
        impl Key for $type {
            fn to_bytes(&self) -> Vec<u8> {
                $encode(self).to_vec()
            }

            fn from_bytes(bytes: &[u8]) -> Option<Self> {
                $decode(bytes)
            }
        }
    };
}

implement_key!((), |_| [], |_| Some(()));
implement_key!(u32, |key: &u32| key.to_be_bytes(), |bytes| Key::from_bytes(bytes).map(u32::from_be_bytes));
implement_key!(u64, |key: &u64| key.to_be_bytes(), |bytes| Key::from_bytes(bytes).map(u64::from_be_bytes));
implement_key!(Hash, |key: &Hash| key.0, |bytes| Key::from_bytes(bytes).map(Hash));
implement_key!(PublicKey, |key: &PublicKey| key.0, |bytes| Key::from_bytes(bytes).map(PublicKey));
implement_key!(Vec<u8>, Vec::as_slice, |bytes: &[u8]| Some(bytes.to_vec()));
implement_key!(String, String::as_bytes, |bytes| str::from_utf8(bytes).ok().map(String::from));

impl<const LENGTH: usize> Key for [u8; LENGTH] {
    fn to_bytes(&self) -> Vec<u8> {
        self.to_vec()
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok()
    }
}

/// The order in which a read returns rows or log records.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// Lowest key or position first.
    Ascending,
    /// Highest key or position first.
    Descending,
}

impl Direction {
    pub(crate) fn order_items<I: DoubleEndedIterator>(self, items: I) -> impl Iterator<Item = I::Item> {
        match self {
            Self::Ascending => itertools::Either::Left(items),
            Self::Descending => itertools::Either::Right(items.rev()),
        }
    }
}
