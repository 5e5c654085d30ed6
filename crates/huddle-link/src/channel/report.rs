//! Reports, which ride on a few gossip frames, and what a node learns about a peer from them.

use std::time::Duration;

use huddle_types::Instant;
use serde::{Deserialize, Serialize};

use super::fit::MAX_OVERHEAD_ROOT;
use super::traffic::AirtimeModel;

/// `Report::byte_time` counts steps of this size on a logarithmic scale.
const BYTE_TIME_STEP: f64 = 0.001;
/// The delivery ratio averages over about this many datagrams.
const DELIVERY_WINDOW_FRAMES: f64 = 200.0;
const MIN_DELIVERY_FRAMES: f64 = 8.0;
/// More datagrams than this between two reports mean a restart, an outage or a replay.
const MAX_REPORT_GAP_FRAMES: u16 = 1024;
/// Between reports that are closer together, a burst of loss is from a full queue, and fragments must allow for it.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3);
/// More than jitter and an access point's beacon interval explain.
const MAX_QUEUE_DELAY_MS: i16 = 350;
/// Longer than a receiver takes to drain its socket after a pause.
const MIN_DELAYED_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Report {
    /// How many datagrams the sender has sent to the receiver, modulo 2^16.
    sent_count: [u8; 2],
    /// The sender's clock, modulo 2^16.
    time_ms: [u8; 2],
    /// How many measurements the model rests on. With 0 there is no model.
    sample_count: u8,
    byte_time: [u8; 2],
    overhead_root: u8,
}

impl Report {
    pub(super) fn new(now: Instant, sent_count: u16, model: Option<AirtimeModel>, sample_count: usize) -> Self {
        let AirtimeModel { byte_time_s, overhead_bytes } = model.unwrap_or(AirtimeModel::INITIAL);
        let byte_time = ((byte_time_s / AirtimeModel::MIN_BYTE_TIME_S).ln() / BYTE_TIME_STEP).round() as u16;
        Self {
            sent_count: sent_count.to_le_bytes(),
            time_ms: get_wrapped_ms(now).to_le_bytes(),
            sample_count: if model.is_some() { sample_count.clamp(1, u8::MAX.into()) as u8 } else { 0 },
            byte_time: byte_time.to_le_bytes(),
            overhead_root: overhead_bytes.sqrt().round() as u8,
        }
    }

    fn decode_model(&self) -> Option<AirtimeModel> {
        let exponent = f64::from(u16::from_le_bytes(self.byte_time)) * BYTE_TIME_STEP;
        let model = AirtimeModel {
            byte_time_s: AirtimeModel::MIN_BYTE_TIME_S * exponent.exp(),
            overhead_bytes: f64::from(self.overhead_root).powi(2),
        };
        (self.sample_count > 0 && u32::from(self.overhead_root) <= MAX_OVERHEAD_ROOT).then(|| model.clamp_byte_time())
    }
}

fn get_wrapped_ms(time: Instant) -> u16 {
    (time.0 / 1000) as u16
}

/// The loss, queueing delay and airtime model of one peer.
#[derive(Debug, Default)]
pub(super) struct ReportHistory {
    pub model: Option<AirtimeModel>,
    pub sample_count: u8,
    /// Datagrams heard since the previous report.
    heard_count: u32,
    /// Whether less than half of the usual fraction arrived before that report.
    was_interval_lossy: bool,
    previous_sent_count: Option<u16>,
    sent_sum: f64,
    heard_sum: f64,
    /// The least difference between the two clocks at an arrival: their offset plus the delay of an idle channel.
    base_delay_ms: u16,
    /// When the last report arrived, and how long it had waited in a queue.
    pub queue_delay: Option<(Instant, Duration)>,
    /// The part of that wait which has already counted toward a saturation.
    counted_delay_ms: i16,
    /// The first and last arrival of the current run of delayed reports.
    delayed_interval: Option<(Instant, Instant)>,
}

impl ReportHistory {
    pub fn record_datagram(&mut self) {
        self.heard_count = self.heard_count.saturating_add(1);
    }

    /// Returns whether `report` waited in a long queue.
    pub fn handle_report(&mut self, now: Instant, report: Report) -> bool {
        let sent_count = u16::from_le_bytes(report.sent_count);
        // A duplicate is late without having waited in a queue.
        if self.previous_sent_count == Some(sent_count) {
            return false;
        }
        self.model = report.decode_model();
        self.sample_count = report.sample_count;
        let delay_ms = get_wrapped_ms(now).wrapping_sub(u16::from_le_bytes(report.time_ms));
        let heard_count = std::mem::take(&mut self.heard_count);
        let gap_count = self.previous_sent_count.replace(sent_count).map(|previous| sent_count.wrapping_sub(previous));
        let Some(gap_count) = gap_count.filter(|&count| count <= MAX_REPORT_GAP_FRAMES) else {
            (self.base_delay_ms, self.delayed_interval) = (delay_ms, None);
            return false;
        };
        let expected_count = self.get_delivery_ratio().unwrap_or(0.0) * f64::from(gap_count);
        let is_lossy = 2.0 * f64::from(heard_count) < expected_count;
        // An outage of any length lies within one interval. As loss, it would make a returning node overrate all traffic, and
        // take honest voters for flooders.
        let is_long = self.queue_delay.is_some_and(|(previous_at, _)| now - previous_at >= MIN_OUTAGE_DURATION);
        if std::mem::replace(&mut self.was_interval_lossy, is_lossy) || !(is_lossy && is_long) {
            let decay = DELIVERY_WINDOW_FRAMES / (DELIVERY_WINDOW_FRAMES + f64::from(gap_count));
            self.sent_sum = self.sent_sum * decay + f64::from(gap_count);
            self.heard_sum = self.heard_sum * decay + f64::from(heard_count);
        }

        let queue_delay_ms = delay_ms.wrapping_sub(self.base_delay_ms).cast_signed();
        // The base follows a lower delay at once, and clock drift at 1 ms per report.
        self.base_delay_ms = self.base_delay_ms.wrapping_add_signed(queue_delay_ms.min(1));
        self.queue_delay = Some((now, Duration::from_millis(queue_delay_ms.max(0) as u64)));
        let start_time = self.delayed_interval.map_or(now, |(start_time, _)| start_time);
        self.counted_delay_ms = self.counted_delay_ms.min(queue_delay_ms.max(0));
        let is_queued = queue_delay_ms.max(0) - self.counted_delay_ms > MAX_QUEUE_DELAY_MS;
        self.delayed_interval = is_queued.then_some((start_time, now));
        queue_delay_ms > MAX_QUEUE_DELAY_MS
    }

    pub fn get_delivery_ratio(&self) -> Option<f64> {
        (self.sent_sum >= MIN_DELIVERY_FRAMES).then(|| self.heard_sum / self.sent_sum)
    }

    /// Returns whether the peer has a standing queue, or `None` if it has not reported twice.
    pub fn has_standing_queue(&self) -> Option<bool> {
        (self.sent_sum > 0.0)
            .then(|| self.delayed_interval.is_some_and(|(start, end)| end - start >= MIN_DELAYED_DURATION))
    }

    /// Ends the run of delayed reports, and counts half of its delay as latency until the delay falls. So a lasting rise in
    /// latency stops passing for a queue.
    pub fn clear_delay(&mut self) {
        if let (Some(_), Some((_, delay))) = (self.delayed_interval.take(), self.queue_delay) {
            self.counted_delay_ms = self.counted_delay_ms.midpoint(delay.as_millis() as i16);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delivery ratio after 400 datagrams at intervals of 250 ms, of which `is_heard` selects those that arrive.
    fn measure_delivery_ratio(is_heard: impl Fn(u16) -> bool) -> f64 {
        let mut history = ReportHistory::default();
        for sent_count in (0..400).filter(|&sent_count| is_heard(sent_count)) {
            let now = Instant(u64::from(sent_count) * 250_000);
            history.record_datagram();
            if sent_count % 20 == 0 {
                history.handle_report(now, Report::new(now, sent_count, None, 0));
            }
        }
        history.get_delivery_ratio().unwrap()
    }

    #[test]
    fn outage_does_not_count_as_loss() {
        assert!(measure_delivery_ratio(|count| count < 40 || count % 4 == 0) < 0.35);
        assert_eq!(measure_delivery_ratio(|count| count % 2 == 0 && !(190..370).contains(&count)), 0.5);
    }
}
