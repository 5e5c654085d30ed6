//! Measures how many events this node misses, and for how long at a time.
//!
//! Only steady turn-taking counts. The backlog of an outage or a partition says nothing about the radio, and counting it
//! would triple the repair data just when the channel is busiest. Congestion must not count either, since more repair
//! data would sustain it.

use std::time::Duration;

use huddle_types::{Instant, Sequence};

const INITIAL_LOSS: f64 = 0.2;
const INITIAL_EVENT_COUNT: f64 = 192.0;
const DECAY_PER_EVENT: f64 = 1.0 - 1.0 / 1024.0;
/// A voter that is not heard for this many periods is out of range.
const RANGE_TIMEOUT_PERIODS: u32 = 12;
const MIN_RANGE_TIMEOUT: Duration = Duration::from_secs(2);
/// A longer silence is an outage.
const MAX_FADE: Duration = Duration::from_millis(1500);
/// How fast a fade is forgotten, in seconds per second.
const FADE_DECAY: f64 = 0.05;
/// The longest fade counts as at most this multiple of the second longest.
const MAX_FADE_RATIO: u32 = 4;
/// A silence is a fade only as far as events prove lost in it, of which this fraction suffices. Otherwise the frames were
/// only delayed, or never sent.
const MIN_LOST_FRACTION: f64 = 0.6;

pub(crate) struct LossMeter {
    /// Decaying counts of the other voters' events, and of those that were not heard from their creator.
    event_count: f64,
    lost_count: f64,
    outage_ended_at: Instant,
    last_frame_at: Instant,
    /// The longest silence of the last periods, and when it ended.
    silence: (Duration, Instant),
    /// How many more events have turned out lost since then than mean loss explains.
    excess_count: f64,
    /// How much of that silence was a fade.
    fade: Duration,
    /// The two longest earlier fades, decayed, in decreasing order.
    earlier_fades: [Duration; 2],
}

impl Default for LossMeter {
    fn default() -> Self {
        Self {
            event_count: INITIAL_EVENT_COUNT,
            lost_count: INITIAL_EVENT_COUNT * INITIAL_LOSS,
            outage_ended_at: Instant::default(),
            last_frame_at: Instant::default(),
            silence: Default::default(),
            excess_count: 0.0,
            fade: Duration::ZERO,
            earlier_fades: Default::default(),
        }
    }
}

fn is_in_range(now: Instant, heard_at: Option<Instant>, period: Duration) -> bool {
    heard_at.is_some_and(|time| now - time < MIN_RANGE_TIMEOUT.max(RANGE_TIMEOUT_PERIODS * period))
}

impl LossMeter {
    pub fn record_frame(&mut self, now: Instant, period: Duration) {
        let silence = now - std::mem::replace(&mut self.last_frame_at, now);
        self.earlier_fades = self.earlier_fades.map(|fade| fade.saturating_sub(silence.mul_f64(FADE_DECAY)));
        if silence > MAX_FADE {
            self.outage_ended_at = now;
        }
        if silence >= self.silence.0 || now - self.silence.1 > 2 * period {
            self.earlier_fades = self.get_longest_fades();
            (self.silence, self.excess_count, self.fade) = ((silence, now), 0.0, Duration::ZERO);
        }
    }

    /// Records an event heard from its creator, which skipped `lost_count` sequences since it was `last_heard_at`.
    pub fn record_direct_event(
        &mut self,
        now: Instant,
        last_heard_at: Instant,
        lost_count: Sequence,
        period: Duration,
        voter_count: u32,
    ) {
        // After a pause of this process, the socket's old frames directly precede new ones.
        let is_plausible = f64::from(lost_count) <= 2.0 * (now - last_heard_at).div_duration_f64(period);
        if is_plausible && last_heard_at >= self.outage_ended_at && is_in_range(now, Some(last_heard_at), period) {
            let lost_count = lost_count.min(RANGE_TIMEOUT_PERIODS);
            self.excess_count += f64::from(lost_count) - self.lost_count / (self.event_count - self.lost_count);
            let lost_time = (period / voter_count).mul_f64(self.excess_count.max(0.0) / MIN_LOST_FRACTION);
            self.fade = self.fade.max(self.silence.0.min(lost_time).min(MAX_FADE));
            self.count_events(lost_count, 1);
        }
    }

    /// Records a verified event, whose creator's last frame came at `creator_heard_at`.
    pub fn record_verified_event(&mut self, now: Instant, creator_heard_at: Option<Instant>, period: Duration) {
        if now - self.outage_ended_at > MIN_RANGE_TIMEOUT && !is_in_range(now, creator_heard_at, period) {
            self.count_events(1, 0);
        }
    }

    pub fn forget_losses(&mut self) {
        *self = Self { last_frame_at: self.last_frame_at, outage_ended_at: self.outage_ended_at, ..Self::default() };
    }

    fn count_events(&mut self, lost_count: u32, heard_count: u32) {
        let decay = DECAY_PER_EVENT.powi((lost_count + heard_count) as i32);
        self.event_count = self.event_count * decay + f64::from(lost_count + heard_count);
        self.lost_count = self.lost_count * decay + f64::from(lost_count);
    }

    /// Returns the longest interval without a frame in the last two periods.
    pub fn get_recent_silence(&self) -> Duration {
        self.silence.0
    }

    pub fn get_loss(&self) -> f64 {
        self.lost_count / self.event_count
    }

    /// Returns the longest recent interval in which this node heard nothing of a busy group. A single one predicts no more.
    pub fn get_fade(&self) -> Duration {
        let [longest, second] = self.get_longest_fades();
        longest.min(MAX_FADE_RATIO * second)
    }

    fn get_longest_fades(&self) -> [Duration; 2] {
        let [longest, second] = self.earlier_fades;
        [longest.max(self.fade), self.fade.clamp(second, longest)]
    }
}
