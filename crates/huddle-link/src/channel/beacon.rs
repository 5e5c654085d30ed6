//! Infers an access point's beacon from the arrival times of datagrams.
//!
//! An access point holds broadcasts until its next beacon, and then sends them in one burst without acknowledgements. A station
//! that transmits during the burst destroys one of them for every receiver, and its own datagram leaves no sooner.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_types::{BeaconSchedule, Instant};

/// The silence that ends a burst. A shorter beacon interval leaves no window worth keeping to.
const MIN_SILENCE: Duration = Duration::from_millis(25);
/// About 20 beacons of 102.4 ms. Bursts that are further apart come from a sender's timer.
const MAX_INTERVAL: Duration = Duration::from_secs(2);
/// A few voters' turns are periodic too, and a short burst meets few transmissions.
const MIN_BURST_DATAGRAMS: u32 = 8;
/// This many consecutive bursts must be a whole number of intervals apart, within the tolerance.
const BURST_COUNT: usize = 6;
const TOLERANCE: Duration = Duration::from_millis(5);
/// The window keeps this distance from the bursts, for the delay from the antenna to this process and back.
const GUARD_TIME: Duration = Duration::from_millis(12);
/// The least and the most intervals for which a schedule lasts without a burst that is on time. A node does not hear its own
/// datagrams, so while it serves a sync most bursts seem late or split.
const PREDICTED_INTERVAL_COUNTS: (u32, u32) = (8, 64);
/// Each burst that is on time extends the schedule by this many intervals. Bursts that are on time by chance are too rare to
/// sustain it.
const INTERVALS_PER_CONFIRMATION: u32 = 3;

#[derive(Clone, Copy, Default)]
struct Burst {
    start: Instant,
    end: Instant,
    datagram_count: u32,
}

impl Burst {
    fn get_duration(&self) -> Duration {
        self.end - self.start
    }
}

/// The times at which bursts start.
#[derive(Clone, Copy)]
struct Beacon {
    interval: Duration,
    /// The start of the first burst that was on time. The error of `interval` falls with the time since.
    first_start: Instant,
    /// The start of the latest one.
    start: Instant,
    expires_at: Instant,
}

impl Beacon {
    fn is_on_time(&self, burst: &Burst) -> bool {
        let interval_count = (burst.start - self.start).div_duration_f64(self.interval);
        self.interval.mul_f64((interval_count - interval_count.round()).abs()) <= TOLERANCE
    }

    fn is_predictable(&self, time: Instant) -> bool {
        time < self.expires_at
    }

    /// Returns the schedule after a burst that was on time at `start`.
    fn confirm_start(self, start: Instant) -> Self {
        let interval = divide_span(start - self.first_start, self.interval);
        let (min_count, max_count) = PREDICTED_INTERVAL_COUNTS;
        let expires_at = (self.expires_at + INTERVALS_PER_CONFIRMATION * interval)
            .clamp(start + min_count * interval, start + max_count * interval);
        Self { interval, start, expires_at, ..self }
    }
}

/// Returns the divisor of `span` that is nearest to `interval`. `span` must be at least half of `interval`.
fn divide_span(span: Duration, interval: Duration) -> Duration {
    span.div_f64(span.div_duration_f64(interval).round())
}

#[derive(Default)]
pub(crate) struct BeaconDetector {
    current: Burst,
    /// The latest finished bursts, oldest first.
    bursts: VecDeque<Burst>,
    /// The median duration of `bursts`.
    typical_duration: Duration,
    beacon: Option<Beacon>,
}

impl BeaconDetector {
    pub fn record_arrival(&mut self, now: Instant) {
        if now - self.current.end >= MIN_SILENCE {
            let burst = std::mem::replace(&mut self.current, Burst { start: now, end: now, datagram_count: 0 });
            if burst.datagram_count >= MIN_BURST_DATAGRAMS {
                self.record_burst(burst);
            }
        }
        (self.current.end, self.current.datagram_count) = (now, self.current.datagram_count.saturating_add(1));
    }

    /// Returns the windows between the bursts. They start late enough for the latest burst, which may still be arriving.
    pub fn get_schedule(&self, now: Instant) -> Option<BeaconSchedule> {
        let Beacon { interval, start, .. } = self.beacon.filter(|beacon| beacon.is_predictable(now))?;
        // The stations need as long as the access point, and no traffic may close the window.
        let max_duration = (interval / 2).saturating_sub(GUARD_TIME);
        let duration = self.typical_duration.max(self.current.get_duration()).min(max_duration);
        let window = interval - duration - 2 * GUARD_TIME;
        Some(BeaconSchedule { interval, window_start: start + duration + GUARD_TIME, window })
    }

    /// Returns whether the latest datagram came through an access point.
    pub fn is_detected(&self) -> bool {
        self.beacon.is_some_and(|beacon| beacon.is_predictable(self.current.end))
    }

    fn record_burst(&mut self, burst: Burst) {
        self.bursts.push_back(burst);
        self.bursts.drain(..self.bursts.len().saturating_sub(BURST_COUNT));
        let mut durations = Vec::from_iter(self.bursts.iter().map(Burst::get_duration));
        self.typical_duration = *durations.select_nth_unstable(self.bursts.len() / 2).1;
        // Transmissions stretch a burst and split it. Without a schedule they would do that to every later one too.
        let previous = self.beacon.filter(|beacon| beacon.is_predictable(burst.start));
        self.beacon = match (previous, self.fit_beacon()) {
            (Some(previous), Some(fitted)) if previous.interval.abs_diff(fitted.interval) <= TOLERANCE / 2 => {
                Some(previous.confirm_start(burst.start))
            }
            (Some(previous), None) if previous.is_on_time(&burst) => Some(previous.confirm_start(burst.start)),
            (previous, fitted) => fitted.or(previous),
        };
    }

    fn fit_beacon(&self) -> Option<Beacon> {
        let (first, last) = self.bursts.front().zip(self.bursts.get(BURST_COUNT - 1))?;
        let gaps = self.bursts.iter().zip(self.bursts.iter().skip(1)).map(|(burst, next)| next.start - burst.start);
        let interval = divide_span(last.start - first.start, gaps.min()?);
        let beacon = Beacon { interval, first_start: first.start, start: first.start, expires_at: first.start };
        let has_window = 2 * (self.typical_duration + GUARD_TIME) <= beacon.interval;
        (has_window && interval <= MAX_INTERVAL && self.bursts.iter().all(|burst| beacon.is_on_time(burst)))
            .then(|| beacon.confirm_start(last.start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_burst(detector: &mut BeaconDetector, start_ms: u64, duration_ms: u64, datagram_count: u64) {
        for index in 0..datagram_count {
            detector.record_arrival(Instant(1000 * start_ms + 1000 * duration_ms * index / datagram_count));
        }
    }

    /// Returns the schedule after 60 ms bursts of `datagram_count` datagrams at the times of `starts_ms`.
    fn detect_schedule(starts_ms: &[u64], datagram_count: u64) -> Option<BeaconSchedule> {
        let mut detector = BeaconDetector::default();
        starts_ms.iter().for_each(|&start_ms| record_burst(&mut detector, start_ms, 60, datagram_count));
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

    /// Returns a detector that has heard 60 ms bursts every 205 ms, the last at 2,230 ms.
    fn create_locked_detector() -> BeaconDetector {
        let mut detector = BeaconDetector::default();
        (0..7).for_each(|index| record_burst(&mut detector, 1000 + 205 * index, 60, 60));
        detector
    }

    #[test]
    fn window_starts_after_a_burst_that_is_longer_than_predicted() {
        let mut detector = create_locked_detector();
        record_burst(&mut detector, 2435, 80, 80);
        let now = Instant(2_515_000);
        assert_eq!(detector.get_schedule(now).unwrap().defer_to_window(now, 0.0), Instant(2_526_000));
    }

    #[test]
    fn schedule_outlasts_stretched_and_split_bursts_and_keeps_a_window() {
        let mut detector = create_locked_detector();
        for start_ms in (1..20).map(|index| 2230 + 205 * index) {
            record_burst(&mut detector, start_ms, 110, 60);
            record_burst(&mut detector, start_ms + 140, 20, 20);
            let schedule = detector.get_schedule(detector.current.end).unwrap();
            assert_eq!(schedule.interval, Duration::from_millis(205));
            assert!(schedule.window >= schedule.interval / 2 - GUARD_TIME);
        }
    }

    /// Records `burst_count` bursts from 1,000 ms on, of which each is late by `get_delay_ms` of its index.
    fn record_delayed_bursts(burst_count: u64, get_delay_ms: impl Fn(u64) -> u64) -> BeaconDetector {
        let mut detector = BeaconDetector::default();
        (0..burst_count)
            .for_each(|index| record_burst(&mut detector, 1000 + 205 * index + get_delay_ms(index), 60, 60));
        detector
    }

    /// Bug 2505: the datagrams of a sync's server precede those that it hears.
    #[test]
    fn confirmed_schedule_outlasts_ten_seconds_of_late_bursts() {
        let detector =
            record_delayed_bursts(150, |index| if index < 100 { index * 7 % 4 } else { 10 + index * 17 % 50 });
        let during_burst = Instant(1000 * (1000 + 205 * 150 + 30));
        let window_start = detector.get_schedule(during_burst).unwrap().defer_to_window(during_burst, 0.0);
        let delay = window_start - during_burst;
        assert!(delay.abs_diff(Duration::from_millis(42)) <= TOLERANCE, "the window starts after {delay:?}");
    }

    #[test]
    fn bursts_that_are_on_time_by_chance_do_not_sustain_a_schedule() {
        let detector = record_delayed_bursts(300, |index| match index < 100 || index % 12 == 0 {
            true => 0,
            false => 10 + index * 17 % 50,
        });
        assert!(!detector.is_detected());
    }

    /// Bug 3183.
    #[test]
    fn periodic_bursts_that_are_seconds_apart_give_no_schedule() {
        let mut detector = BeaconDetector::default();
        (1..=10).for_each(|index| record_burst(&mut detector, 8000 * index, 60, 60));
        assert!(!detector.is_detected());
    }

    #[test]
    fn irregular_or_sparse_arrivals_give_no_schedule() {
        assert_eq!(detect_schedule(&[1000, 1206, 1450, 1700, 2025, 2230, 2435], 60), None);
        assert_eq!(detect_schedule(&[1000, 1205, 1410, 1615, 1820, 2025, 2230], 4), None);
    }
}
