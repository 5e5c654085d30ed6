//! A staff device's estimate of the group's clock between blocks, by which it judges late sales.
//!
//! A block's clock is a lower bound at the time when the device executes it, and the monotonic clock continues the greatest
//! such bound. A new process may get only old blocks, so the estimate is stored with the wall clock's reading.

use huddle_ledger::CLOCK_TOLERANCE_S;
use huddle_store::{Result as StoreResult, Store, Table};
use huddle_types::{Instant, TimestampMs};
use serde::{Deserialize, Serialize};

use crate::clock::WallClock;
use crate::node_view::NodeView;

const CLOCK_ESTIMATE: Table<(), StoredEstimate> = Table::new("engine.clock_estimate");

/// A smaller change of [`StoredEstimate::offset_ms`] is not written.
const MIN_STORED_CHANGE_MS: u64 = 250;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct StoredEstimate {
    /// The group's clock minus the wall clock.
    offset_ms: i64,
    voter_excess_s: i64,
}

#[derive(Default)]
pub(crate) struct ClockEstimate {
    /// The group's clock in milliseconds at one moment, by the blocks of this run.
    reference: Option<(i64, Instant)>,
    /// The same by the earlier run and the wall clock, until this run has a recent block.
    loaded_reference: Option<(i64, Instant)>,
    /// The part of the increases of this voter's offset that no block has confirmed. The ledger derives an offset from the
    /// voter's last event in a block, which may precede an idle period.
    voter_excess_s: i64,
    stored: Option<StoredEstimate>,
}

fn extrapolate_ms((clock_ms, time): (i64, Instant), now: Instant) -> i64 {
    clock_ms.saturating_add((now - time).as_millis() as i64)
}

impl ClockEstimate {
    /// Continues the estimate of the earlier run by `wall_clock`, which was read at the start of this one.
    pub fn load(store: &Store, wall_clock: WallClock) -> StoreResult<Self> {
        let stored = store.get_row(&CLOCK_ESTIMATE, &())?;
        let loaded_reference =
            stored.map(|row| (row.offset_ms.saturating_add_unsigned(wall_clock.unix_time_ms), wall_clock.read_at));
        Ok(Self {
            reference: None,
            loaded_reference,
            voter_excess_s: stored.map_or(0, |row| row.voter_excess_s),
            stored,
        })
    }

    /// Writes the estimate if it has changed relative to the wall clock, which reads `now_ms` at `now`.
    pub fn stage_commit(&mut self, store: &mut Store, now: Instant, now_ms: TimestampMs) {
        let Some(clock_ms) = self.get_clock_ms(now) else { return };
        let offset_ms = clock_ms.saturating_sub_unsigned(now_ms);
        let is_stored = |row: StoredEstimate| {
            row.offset_ms.abs_diff(offset_ms) < MIN_STORED_CHANGE_MS && row.voter_excess_s == self.voter_excess_s
        };
        if !self.stored.is_some_and(is_stored) {
            let row = self.stored.insert(StoredEstimate { offset_ms, voter_excess_s: self.voter_excess_s });
            store.put_row(&CLOCK_ESTIMATE, &(), row);
        }
    }

    fn get_clock_ms(&self, now: Instant) -> Option<i64> {
        self.reference.into_iter().chain(self.loaded_reference).map(|each| extrapolate_ms(each, now)).max()
    }

    /// Returns the group's clock at `now`, or `None` before the first block.
    pub fn get_clock_s(&self, now: Instant) -> Option<i64> {
        self.get_clock_ms(now).map(|clock_ms| clock_ms.div_euclid(1000))
    }

    /// Returns by how much this voter's reading by the ledger may lead the group's clock.
    pub fn get_voter_excess_s(&self) -> i64 {
        self.voter_excess_s
    }

    /// Returns the timestamp of an own event at the wall clock's `time_ms`, so that the ledger does not read a purchase as lapsed.
    /// The ledger itself removes an excess above [`CLOCK_TOLERANCE_S`], which bounds the error in the times of records.
    pub fn correct_timestamp_ms(&self, time_ms: TimestampMs) -> TimestampMs {
        let is_tolerated = self.voter_excess_s <= CLOCK_TOLERANCE_S.into();
        time_ms.saturating_add_signed(if is_tolerated { -1000 * self.voter_excess_s } else { 0 })
    }

    /// Returns the group's clock by the wall clock of `node`, if it is a voter.
    pub fn read_voter_clock_s(&self, node: NodeView) -> Option<i64> {
        let reading_s = node.read_voter_clock_s()?;
        let confirmed_s = self.get_clock_s(node.now).map(|estimate_s| estimate_s.min(reading_s));
        confirmed_s.max(Some(reading_s.saturating_sub(self.voter_excess_s)))
    }

    /// Notes that the group's clock read at least `clock_s` at `now`.
    pub fn handle_block(&mut self, now: Instant, clock_s: u32) {
        if self.reference.map(|each| extrapolate_ms(each, now) / 1000) < Some(clock_s.into()) {
            self.reference = Some((i64::from(clock_s) * 1000, now));
        }
    }

    /// Notes that a new block or checkpoint has added `change_s` to this device's reading by the ledger, which now leads its
    /// clock by `lead_s`.
    pub fn handle_offset_change(&mut self, change_s: i64, lead_s: i64) {
        self.voter_excess_s = self.voter_excess_s.saturating_add(change_s).min(lead_s).max(0);
    }

    /// Lowers the estimate, if necessary, because the block with `clock_s` was ordered after `time`.
    pub fn limit_by_block(&mut self, now: Instant, clock_s: u32, time: Instant) {
        let reference = (i64::from(clock_s) * 1000, time);
        let max_clock_s = extrapolate_ms(reference, now) / 1000 + 1;
        for each in [&mut self.reference, &mut self.loaded_reference].into_iter().flatten() {
            if extrapolate_ms(*each, now) / 1000 > max_clock_s {
                *each = reference;
            }
        }
    }

    /// Relies only on the blocks of this run from now on. The wall clock may have been set forward since the earlier one.
    pub fn discard_loaded_reference(&mut self) {
        self.loaded_reference = None;
    }
}
