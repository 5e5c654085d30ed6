//! Infers an access point's beacon from the arrival times of datagrams.
//!
//! An access point holds broadcasts until its next beacon, and then sends them in one burst without acknowledgements. A station
//! that transmits during the burst destroys one of them for every receiver, and its own datagram leaves no sooner.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_types::{BeaconSchedule, Instant};

/// The silence that ends a burst. A shorter beacon interval leaves no window worth keeping to.
const MIN_SILENCE: Duration = Duration::from_millis(25);
/// A few voters' turns are periodic too, and a short burst meets few transmissions.
const MIN_BURST_DATAGRAMS: u32 = 8;
/// This many consecutive bursts must be a whole number of intervals apart, within the tolerance.
const BURST_COUNT: usize = 6;
const TOLERANCE: Duration = Duration::from_millis(5);
/// The window keeps this distance from the bursts, for the delay from the antenna to this process and back.
const GUARD_TIME: Duration = Duration::from_millis(12);
/// A schedule lasts this many intervals without a burst, after which its phase is uncertain.
const MAX_PREDICTED_INTERVALS: u32 = 8;

#[derive(Clone, Copy, Default)]
struct Burst {
    start: Instant,
    end: Instant,
    datagram_count: u32,
}

#[derive(Default)]
pub(crate) struct BeaconDetector {
    current: Burst,
    /// The latest finished bursts, oldest first.
    bursts: VecDeque<Burst>,
    schedule: Option<BeaconSchedule>,
}

impl BeaconDetector {
    pub fn record_arrival(&mut self, now: Instant) {
        if now - self.current.end >= MIN_SILENCE {
            let burst = std::mem::replace(&mut self.current, Burst { start: now, end: now, datagram_count: 0 });
            if burst.datagram_count >= MIN_BURST_DATAGRAMS {
                self.bursts.push_back(burst);
                self.bursts.drain(..self.bursts.len().saturating_sub(BURST_COUNT));
                self.schedule = self.fit_schedule();
            }
        }
        (self.current.end, self.current.datagram_count) = (now, self.current.datagram_count.saturating_add(1));
    }

    pub fn get_schedule(&self, now: Instant) -> Option<BeaconSchedule> {
        self.schedule.filter(|schedule| now - schedule.window_start < MAX_PREDICTED_INTERVALS * schedule.interval)
    }

    fn fit_schedule(&self) -> Option<BeaconSchedule> {
        let (first, last) = self.bursts.front().zip(self.bursts.get(BURST_COUNT - 1))?;
        let gaps = self.bursts.iter().zip(self.bursts.iter().skip(1)).map(|(burst, next)| next.start - burst.start);
        let shortest = gaps.min()?;
        let interval =
            (last.start - first.start).div_f64((last.start - first.start).div_duration_f64(shortest).round());
        let is_on_time = |burst: &Burst| {
            let interval_count = (burst.start - first.start).div_duration_f64(interval);
            interval.mul_f64((interval_count - interval_count.round()).abs()) <= TOLERANCE
        };
        // The second longest, because one probe train must not close the window.
        let mut durations = Vec::from_iter(self.bursts.iter().map(|burst| burst.end - burst.start));
        let duration = *durations.select_nth_unstable(BURST_COUNT - 2).1;
        // The stations need as long as the access point.
        let window = interval.saturating_sub(duration + 2 * GUARD_TIME);
        (window >= duration && self.bursts.iter().all(is_on_time)).then_some(BeaconSchedule {
            interval,
            window_start: last.start + duration + GUARD_TIME,
            window,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the schedule after 60 ms bursts of `datagram_count` datagrams at the times of `starts_ms`.
    fn detect_schedule(starts_ms: &[u64], datagram_count: u64) -> Option<BeaconSchedule> {
        let mut detector = BeaconDetector::default();
        for start_ms in starts_ms {
            let times = (0..datagram_count).map(|index| Instant(1000 * start_ms + 60_000 * index / datagram_count));
            times.for_each(|time| detector.record_arrival(time));
        }
        let schedule = detector.get_schedule(detector.current.end);
        assert_eq!(detector.get_schedule(detector.current.end + Duration::from_secs(2)), None);
        schedule
    }

    #[test]
    fn periodic_bursts_give_a_window_between_them_although_one_is_skipped() {
        let schedule = detect_schedule(&[1000, 1206, 1410, 1821, 2025, 2230, 2435], 60).unwrap();
        assert_eq!(schedule.interval, Duration::from_millis(205));
        let during_burst = Instant(2_450_000);
        assert_eq!(schedule.defer_to_window(during_burst, 0.0), Instant(2_506_000));
        assert_eq!(schedule.defer_to_window(Instant(2_600_000), 0.0), Instant(2_600_000));
    }

    #[test]
    fn irregular_or_sparse_arrivals_give_no_schedule() {
        assert_eq!(detect_schedule(&[1000, 1206, 1450, 1700, 2025, 2230, 2435], 60), None);
        assert_eq!(detect_schedule(&[1000, 1205, 1410, 1615, 1820, 2025, 2230], 4), None);
    }
}
