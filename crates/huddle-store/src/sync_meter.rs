//! Measures the time that this process waits for disk syncs. It is a diagnostic, and affects no decision.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// The completed syncs of all stores and rollback counters of the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SyncStatistics {
    /// Their number.
    pub count: u64,
    /// The time during which at least one of them ran.
    pub duration: Duration,
}

struct Meter {
    statistics: SyncStatistics,
    last_end: Option<Instant>,
}

impl Meter {
    const fn new() -> Self {
        Self { statistics: SyncStatistics { count: 0, duration: Duration::ZERO }, last_end: None }
    }

    /// Counts only the part of the interval after the previous `end`, so that concurrent syncs count once.
    fn record_sync(&mut self, start: Instant, end: Instant) {
        self.statistics.count += 1;
        self.statistics.duration += end - self.last_end.replace(end).map_or(start, |last_end| last_end.max(start));
    }
}

fn lock_meter() -> MutexGuard<'static, Meter> {
    static METER: Mutex<Meter> = Mutex::new(Meter::new());
    METER.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn measure_sync<T>(sync: impl FnOnce() -> T) -> T {
    let (start, result) = (Instant::now(), sync());
    lock_meter().record_sync(start, Instant::now());
    result
}

/// Returns the totals since the process started.
pub fn get_sync_statistics() -> SyncStatistics {
    lock_meter().statistics
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlap_of_two_syncs_counts_once() {
        let (mut meter, origin) = (Meter::new(), Instant::now());
        for interval_ms in [[0, 4], [1, 6], [10, 11]] {
            let [start, end] = interval_ms.map(|time_ms| origin + Duration::from_millis(time_ms));
            meter.record_sync(start, end);
        }
        assert_eq!(meter.statistics, SyncStatistics { count: 3, duration: Duration::from_millis(7) });
    }
}
