//! The range of the group's clock.

use huddle_ledger::testing::{TestGroup, create_genesis};
use huddle_types::{Genesis, GroupVersion};

/// Returns the seconds that the clock counts in a minute, after several jumps of 57 years.
fn measure_minute_after_jumps(genesis: Genesis) -> u32 {
    let mut group = TestGroup::new(genesis);
    for interval_ms in [1_800_000_000_000, 60_000].repeat(5) {
        group.block_interval_ms = interval_ms;
        group.run_block();
    }
    let start_s = group.ledger.get_block_clock_s();
    group.run_block();
    group.ledger.get_block_clock_s() - start_s
}

#[test]
fn clock_runs_after_jumps_that_exceed_its_range() {
    assert_eq!(measure_minute_after_jumps(create_genesis(0)), 60);
}

/// A voter's node therefore ignores a reset of its wall clock in such a group.
#[test]
fn version_3_clock_saturates_as_in_its_release() {
    assert_eq!(measure_minute_after_jumps(Genesis { version: GroupVersion::V3, ..create_genesis(0) }), 0);
}
