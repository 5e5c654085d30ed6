//! Shortens a list with one field per voter. Voters speak in roster order, so the recent speakers are adjacent.

use super::{Reader, WireError, Writer};

/// A cyclic range of list indices that have no field on the wire, because all of them are empty.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Omission {
    start: usize,
    length: usize,
    list_length: usize,
}

fn count_index_bits(list_length: usize) -> u32 {
    (list_length + 1).next_power_of_two().ilog2()
}

impl Omission {
    /// Finds and writes the longest range in which no field `is_present`, if that saves bits.
    pub fn write(writer: &mut Writer, is_present: &[bool]) -> Self {
        let list_length = is_present.len();
        let index_bits = count_index_bits(list_length);
        let mut omission = Self { start: 0, length: 0, list_length };
        let mut length = 0;
        for (index, &is_present) in is_present.iter().chain(is_present).enumerate() {
            length = if is_present { 0 } else { list_length.min(length + 1) };
            if length > omission.length.max(2 * index_bits as usize) {
                omission = Self { start: index + 1 - length, length, list_length };
            }
        }
        writer.write_flag(omission.length > 0);
        if omission.length > 0 {
            writer.write_bits(index_bits, omission.start as u32);
            writer.write_bits(index_bits, omission.length as u32);
        }
        omission
    }

    pub fn read(reader: &mut Reader, list_length: usize) -> Result<Self, WireError> {
        let index_bits = if reader.read_flag()? { count_index_bits(list_length) } else { 0 };
        let (start, length) = (reader.read_bits(index_bits)? as usize, reader.read_bits(index_bits)? as usize);
        if start.max(length) > list_length {
            return Err(WireError::Malformed);
        }
        Ok(Self { start, length, list_length })
    }

    pub fn contains(self, index: usize) -> bool {
        index.checked_sub(self.start).unwrap_or(index + self.list_length - self.start) < self.length
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn an_omission_round_trips_and_holds_no_present_field(
            is_present in prop::collection::vec(prop::bool::weighted(0.08), 0..=80),
        ) {
            let mut writer = Writer::new();
            let omission = Omission::write(&mut writer, &is_present);
            prop_assert_eq!(Omission::read(&mut Reader::new(&writer.finish()), is_present.len()), Ok(omission));
            prop_assert!(is_present.iter().enumerate().all(|(index, &is_present)| !(is_present && omission.contains(index))));
        }
    }

    #[test]
    fn the_longest_range_may_wrap_around() {
        let is_present = Vec::from_iter((0..80).map(|index| index == 20 || index == 55));
        let omission = Omission::write(&mut Writer::new(), &is_present);
        assert!((0..80).all(|index| omission.contains(index) != (20..=55).contains(&index)));
    }
}
