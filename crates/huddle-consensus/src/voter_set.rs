//! Sets of voters, as bit masks.

use std::ops::{BitAnd, BitOr};

/// A voter's index in the current roster.
pub(crate) type VoterIndex = usize;

/// A set of [`VoterIndex`] values.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct VoterSet(u128);

const _: () = assert!(huddle_types::MAX_VOTERS <= u128::BITS as usize);

impl VoterSet {
    /// Adds `voter`, and returns whether it was absent.
    pub fn insert(&mut self, voter: VoterIndex) -> bool {
        let was_absent = !self.contains(voter);
        self.0 |= 1 << voter;
        was_absent
    }

    pub fn contains(self, voter: VoterIndex) -> bool {
        self.0 & (1 << voter) != 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates in increasing order.
    pub fn iter(self) -> impl Iterator<Item = VoterIndex> {
        let mut remaining = self.0;
        std::iter::from_fn(move || {
            let voter = remaining.trailing_zeros() as VoterIndex;
            remaining &= remaining.checked_sub(1)?;
            Some(voter)
        })
    }
}

impl FromIterator<VoterIndex> for VoterSet {
    fn from_iter<I: IntoIterator<Item = VoterIndex>>(voters: I) -> Self {
        Self(voters.into_iter().fold(0, |mask, voter| mask | (1 << voter)))
    }
}

impl BitAnd for VoterSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for VoterSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}
