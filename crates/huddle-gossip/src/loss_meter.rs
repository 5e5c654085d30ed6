//! Measures how many events of the voters in range this node loses, and in how long bursts.
//!
//! Only the gaps in each neighbor's own sequences count. Queueing delay and the backlog of an outage leave none, and more
//! repair data would not help with either.

use std::time::Duration;

use huddle_types::{Instant, Sequence};

const INITIAL_LOSS: f64 = 0.2;
/// The weight of the initial loss, and the number of events over which the loss is averaged.
const INITIAL_EVENT_COUNT: f64 = 64.0;
const AVERAGED_EVENT_COUNT: f64 = 320.0;
/// A longer gap is an outage.
const MAX_FADE: Duration = Duration::from_millis(1500);
/// However long the period is, this many consecutive events of one voter can be lost by chance.
pub(crate) const MAX_RANDOM_GAP: u32 = 7;

pub(crate) struct LossMeter {
    /// Decaying counts of the audible voters' events, and of those that were lost.
    event_count: f64,
    lost_count: f64,
    /// The decaying sum, over the lost events, of the time around each in which no frame arrived.
    silence_sum: Duration,
    /// The mean of that time where nothing was lost. An access point that holds frames until its beacon causes it.
    usual_silence: Duration,
    /// When the host last dropped frames that the radio had delivered.
    overflow_time: Option<Instant>,
}

impl Default for LossMeter {
    fn default() -> Self {
        Self {
            event_count: INITIAL_EVENT_COUNT,
            lost_count: INITIAL_EVENT_COUNT * INITIAL_LOSS,
            silence_sum: Duration::ZERO,
            usual_silence: Duration::ZERO,
            overflow_time: None,
        }
    }
}

/// Returns how long a voter that takes turns counts as in range after one of them.
pub(crate) fn get_range_timeout(period: Duration) -> Duration {
    MAX_FADE.max(period * (MAX_RANDOM_GAP + 1))
}

impl LossMeter {
    pub fn record_overflow(&mut self, time: Instant) {
        self.overflow_time = self.overflow_time.max(Some(time));
    }

    /// Records an event heard from its creator, which has skipped `lost_count` sequences since it was `last_heard_at`.
    /// `measure_silence` returns how long no frame arrived around a time.
    pub fn record_direct_event(
        &mut self,
        now: Instant,
        (last_heard_at, lost_count): (Instant, Sequence),
        (period, round_trip): (Duration, Duration),
        measure_silence: impl Fn(Instant) -> Duration,
    ) {
        if Some(last_heard_at) < self.overflow_time {
            return;
        }
        let interval = (now - last_heard_at) / lost_count.saturating_add(1);
        // After a pause of this process, the socket's old frames directly precede new ones.
        if now - last_heard_at > get_range_timeout(period) || lost_count > 0 && interval < period / 2 {
            return;
        }
        // Fades are few, and each loses many events, so their mean takes longer.
        let averaged_count = AVERAGED_EVENT_COUNT * (1.0 + (4.0 * self.get_fade().div_duration_f64(period)).min(1.5));
        let decay = (-f64::from(lost_count + 1) / averaged_count).exp();
        self.event_count = self.event_count * decay + f64::from(lost_count + 1);
        self.lost_count = self.lost_count * decay + f64::from(lost_count);
        self.silence_sum = self.silence_sum.mul_f64(decay);
        // A voter that has skipped turns does not show when its lost events were sent.
        if interval < period * 5 / 4 {
            let silences =
                (1..=lost_count).map(|index| measure_silence(last_heard_at + interval * index).min(MAX_FADE));
            self.silence_sum += silences.map(|silence| silence.saturating_sub(self.usual_silence)).sum::<Duration>();
        }
        // The turns of one beacon interval arrive together, so each silence counts by its length.
        if lost_count == 0 && interval < period * 5 / 4 + round_trip {
            let averaged_count = (self.event_count - self.lost_count).min(INITIAL_EVENT_COUNT * 4.0);
            let weight = (interval.div_duration_f64(period) / averaged_count).min(1.0);
            let silence = measure_silence(last_heard_at + interval / 2);
            self.usual_silence = self.usual_silence.mul_f64(1.0 - weight) + silence.mul_f64(weight);
        }
    }

    pub fn get_loss(&self) -> f64 {
        self.lost_count / self.event_count
    }

    /// Returns the mean length of the silence that a lost event is part of, beyond the usual one and its error.
    pub fn get_fade(&self) -> Duration {
        self.silence_sum.div_f64(self.lost_count.max(1.0)).saturating_sub(self.usual_silence / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(250);
    const SILENCE: Duration = Duration::from_millis(100);

    fn measure_gaps(gaps: impl Iterator<Item = u32>) -> LossMeter {
        let mut meter = LossMeter::default();
        gaps.for_each(|gap| {
            meter.record_direct_event(Instant(0) + PERIOD * (gap + 1), (Instant(0), gap), (PERIOD, PERIOD), |_| {
                SILENCE * gap
            })
        });
        meter
    }

    #[test]
    fn gaps_give_the_loss_and_the_fade() {
        let meter = measure_gaps((0..20_000).map(|index| u32::from(index % 2 == 0)));
        assert!((meter.get_loss() - 1.0 / 3.0).abs() < 0.01 && meter.get_fade().abs_diff(SILENCE) < SILENCE / 100);
    }

    #[test]
    fn silences_between_beacons_are_no_fade() {
        let mut meter = LossMeter::default();
        for gap in (0..20_000).map(|index| u32::from(index % 8 == 0)) {
            meter
                .record_direct_event(Instant(0) + PERIOD * (gap + 1), (Instant(0), gap), (PERIOD, PERIOD), |_| SILENCE);
        }
        assert!(meter.get_fade() < SILENCE / 100);
    }

    #[test]
    fn gap_across_an_overflow_is_no_loss() {
        let mut meter = LossMeter::default();
        meter.record_overflow(Instant(0) + PERIOD);
        meter.record_direct_event(Instant(0) + PERIOD * 4, (Instant(0), 3), (PERIOD, PERIOD), |_| SILENCE);
        assert_eq!(meter.get_loss(), LossMeter::default().get_loss());
    }

    #[test]
    fn neither_an_outage_nor_a_silence_without_loss_counts() {
        assert_eq!(measure_gaps(std::iter::repeat_n(20, 80)).get_loss(), LossMeter::default().get_loss());
        assert_eq!(measure_gaps(std::iter::repeat_n(0, 80)).get_fade(), Duration::ZERO);
    }
}
