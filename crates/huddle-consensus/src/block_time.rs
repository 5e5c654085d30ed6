//! The time of a block.

use huddle_types::{GroupVersion, TimestampMs};

/// Returns the time of the block after one at `previous_ms`. `timestamps` is sorted, and has one element for each voter
/// with a famous candidate: more than `max_dishonest_count`.
pub(crate) fn compute_block_time(
    version: GroupVersion,
    timestamps: &[TimestampMs],
    voter_count: usize,
    max_dishonest_count: usize,
    previous_ms: TimestampMs,
) -> TimestampMs {
    if version == GroupVersion::V2 {
        // The median, unless the dishonest voters alone could account for it and all higher timestamps.
        return previous_ms.max(timestamps[(timestamps.len() - max_dishonest_count - 1).min(timestamps.len() / 2)]);
    }
    // The median of the whole roster is in this range whatever the other voters' clocks read. So the time does not
    // oscillate between skewed clocks as the famous voters change, and it takes half of the roster to move it.
    let median_index = voter_count / 2;
    let absent_count = voter_count - timestamps.len();
    let min_ms = median_index.checked_sub(absent_count).map_or(0, |index| timestamps[index]);
    previous_ms.clamp(min_ms, timestamps.get(median_index).copied().unwrap_or(TimestampMs::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: TimestampMs = 1_800_000_000_000;
    const NEXT_YEAR: TimestampMs = NOW + 365 * 86_400_000;

    fn compute_v3_time(timestamps: &[TimestampMs], voter_count: usize, previous_ms: TimestampMs) -> TimestampMs {
        compute_block_time(GroupVersion::V3, timestamps, voter_count, (voter_count - 1) / 3, previous_ms)
    }

    #[test]
    fn time_returns_once_a_majority_is_correct() {
        assert_eq!(compute_v3_time(&[NOW], 1, NEXT_YEAR), NOW);
        assert_eq!(compute_v3_time(&[NOW, NOW, NEXT_YEAR], 3, NEXT_YEAR), NOW);
        assert_eq!(compute_block_time(GroupVersion::V2, &[NOW], 1, 0, NEXT_YEAR), NEXT_YEAR);
    }

    #[test]
    fn a_minority_of_wrong_clocks_moves_the_time_in_neither_direction() {
        for voter_count in 3..=20 {
            let wrong_count = (voter_count - 1) / 2;
            for (famous_count, wrong_ms) in
                (wrong_count + 1..=voter_count).flat_map(|count| [(count, 0), (count, NEXT_YEAR)])
            {
                let mut timestamps = vec![NOW; famous_count];
                timestamps[..wrong_count].fill(wrong_ms);
                timestamps.sort_unstable();
                assert_eq!(compute_v3_time(&timestamps, voter_count, NOW), NOW, "{timestamps:?} of {voter_count}");
            }
        }
    }
}
