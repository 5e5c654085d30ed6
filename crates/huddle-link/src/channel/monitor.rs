//! Measures the offered load of a broadcast channel, which includes the datagrams that collided.
//!
//! Every datagram carries its sender's count in the clear. The gaps in the counts of all senders, of any group, give the
//! fraction of the datagrams that arrive. A lost datagram has used airtime whether it faded or collided.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_types::{Instant, PeerId};

use super::load::{MULTI_GROUP_TARGET, SHARED_TARGET};
use super::traffic::{AirtimeModel, RateMeter, Traffic};
use super::{INITIAL_DELIVERY_RATIO, compute_median};
use crate::seal::{get_datagram_count, get_group_hint};

/// The interval between updates of the estimates. Traffic drives them, not a timer.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
const TIME_CONSTANT_S: f64 = 0.4;
/// The delivery ratio rests on at least this many arrivals, however old they are.
const MIN_SAMPLE_COUNT: f64 = 48.0;
/// The most arrivals of one sender that count per update, so that its counts cannot outweigh the other senders'.
const MAX_SAMPLES_PER_SENDER: f64 = 4.0;
/// How long a sender's last count is kept. An older gap says little about the present load.
const SENDER_TIMEOUT: Duration = Duration::from_secs(5);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// Collisions hit all senders alike. One whose last [`SENDER_SAMPLE_COUNT`] gaps exceed the median sender's by this factor is
/// at the edge of range, lies, or overflows its own queue, which takes no airtime.
const MAX_RELATIVE_GAP: f64 = 1.6;
const SENDER_SAMPLE_COUNT: f64 = 8.0;
const MAX_SENDER_COUNT: usize = 2048;
/// A longer gap, as after a restart or an absence, counts as this long. No count therefore scales the load by more.
const MAX_GAP: u8 = 16;
/// Jitter reorders at most this many datagrams of one sender.
const MAX_REORDERING: u8 = 64;
/// A group's share doubles at most once per this many datagrams without a gap, and without any once in this time.
const GAPLESS_DATAGRAMS_PER_DOUBLING: f64 = 8.0;
const SILENT_DOUBLING_TIME: Duration = Duration::from_secs(4);
/// 802.11 delivers about this fraction of this offered load. Beyond it the few arrivals understate the load.
const COLLAPSED_DELIVERY_RATIO: f64 = 0.3;
const COLLAPSED_LOAD: f64 = 2.0;
/// The virtual queue forgets any further backlog, so that it drains within a few seconds after an overload.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(600);

#[derive(Default)]
struct Sender {
    highest_count: u8,
    heard_at: Instant,
    /// The datagrams that it has sent and that have arrived since the last update.
    sent_count: u32,
    heard_count: u32,
    /// The recent mean of the datagrams that are lost before each arrival.
    mean_lost_count: f64,
}

pub(crate) struct ChannelMonitor {
    /// By address and group hint, because each group of a device has a count of its own.
    senders: BTreeMap<(PeerId, u8), Sender>,
    /// The senders with a `heard_count`.
    active_senders: Vec<(PeerId, u8)>,
    /// Decaying sums of the senders' counts.
    sent_sum: f64,
    heard_sum: f64,
    /// The mean gap of the median sender.
    median_gap: f64,
    heard: RateMeter,
    own: RateMeter,
    updated_at: Instant,
    expired_at: Instant,
    /// The arrivals since [`Self::take_max_growth`] whose count followed the previous one.
    gapless_count: u32,
    /// When a link of [`MULTI_GROUP_TARGET`] times the bitrate would have sent all datagrams so far.
    queue_empty_at: Instant,
}

impl Default for ChannelMonitor {
    fn default() -> Self {
        let heard_sum = MIN_SAMPLE_COUNT / 4.0;
        Self {
            senders: BTreeMap::new(),
            active_senders: Vec::new(),
            sent_sum: heard_sum / INITIAL_DELIVERY_RATIO,
            heard_sum,
            median_gap: INITIAL_DELIVERY_RATIO.recip(),
            heard: RateMeter::default(),
            own: RateMeter::default(),
            updated_at: Instant::default(),
            expired_at: Instant::default(),
            gapless_count: 0,
            queue_empty_at: Instant::default(),
        }
    }
}

impl ChannelMonitor {
    /// Accounts for any datagram that the device hears.
    pub fn record_received(&mut self, now: Instant, peer: PeerId, datagram: &[u8]) {
        self.record_airtime(now, datagram.len());
        let (key, Some(count)) = ((peer, get_group_hint(datagram)), get_datagram_count(datagram)) else { return };
        let Some(sender) = self.senders.get_mut(&key) else {
            if self.senders.len() < MAX_SENDER_COUNT {
                self.senders.insert(key, Sender { highest_count: count, heard_at: now, ..Sender::default() });
            }
            return;
        };
        let silence = now - std::mem::replace(&mut sender.heard_at, now);
        let gap = count.wrapping_sub(sender.highest_count);
        if gap.wrapping_neg() > MAX_REORDERING || silence > UPDATE_INTERVAL {
            sender.highest_count = count;
            if gap == 0 || silence > SENDER_TIMEOUT {
                return;
            }
            sender.sent_count += u32::from(gap.min(MAX_GAP));
            self.gapless_count = self.gapless_count.saturating_add((gap == 1).into());
        } else if gap == 0 {
            return;
        }
        sender.heard_count += 1;
        if sender.heard_count == 1 {
            self.active_senders.push(key);
        }
    }

    /// Like [`Self::record_received`], for a datagram whose count is to be ignored.
    pub fn record_airtime(&mut self, now: Instant, datagram_bytes: usize) {
        self.update_rates(now);
        self.heard.record_traffic(Traffic::from_datagram(datagram_bytes));
    }

    pub fn record_sent(&mut self, datagram_bytes: usize) {
        self.own.record_traffic(Traffic::from_datagram(datagram_bytes));
    }

    /// Adds a datagram that has arrived, and the lost ones that it stands for, to the virtual queue.
    pub(super) fn enqueue_arrival(&mut self, now: Instant, airtime_s: f64) {
        let service_time = Duration::from_secs_f64(airtime_s / self.get_delivery_ratio() / MULTI_GROUP_TARGET);
        self.queue_empty_at = (self.queue_empty_at.max(now) + service_time).min(now + MAX_QUEUE_DELAY);
    }

    pub fn get_queue_delay(&self, now: Instant) -> Duration {
        self.queue_empty_at - now
    }

    pub fn update_rates(&mut self, now: Instant) {
        let elapsed = now - self.updated_at;
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        self.updated_at = now;
        for meter in [&mut self.heard, &mut self.own] {
            meter.update_rate(elapsed.as_secs_f64(), TIME_CONSTANT_S);
        }
        let decay = (-elapsed.as_secs_f64() / TIME_CONSTANT_S).exp().max(MIN_SAMPLE_COUNT / self.heard_sum).min(1.0);
        (self.sent_sum, self.heard_sum) = (decay * self.sent_sum, decay * self.heard_sum);
        for key in self.active_senders.drain(..) {
            let Some(sender) = self.senders.get_mut(&key) else { continue };
            let heard_count = f64::from(std::mem::take(&mut sender.heard_count));
            let gap = f64::from(std::mem::take(&mut sender.sent_count)) / heard_count;
            let sample_count = heard_count.min(MAX_SAMPLES_PER_SENDER);
            if 1.0 + sender.mean_lost_count < MAX_RELATIVE_GAP * self.median_gap {
                self.sent_sum += sample_count * gap;
                self.heard_sum += sample_count;
            }
            sender.mean_lost_count += (gap - 1.0 - sender.mean_lost_count) * sample_count / SENDER_SAMPLE_COUNT;
        }
        if now - self.expired_at > EXPIRY_INTERVAL {
            self.expired_at = now;
            self.senders.retain(|_, sender| now - sender.heard_at <= SENDER_TIMEOUT);
            let median = compute_median(self.senders.values().map(|sender| sender.mean_lost_count));
            self.median_gap = (1.0 + median.unwrap_or(0.0)).max(INITIAL_DELIVERY_RATIO.recip());
        }
    }

    /// Returns when a datagram of any group last arrived from `peer`, if that was recently.
    pub(super) fn get_last_heard(&self, peer: PeerId) -> Option<Instant> {
        self.senders.range((peer, 0)..=(peer, u8::MAX)).map(|(_, sender)| sender.heard_at).max()
    }

    /// Returns the fraction of the latest datagrams in range that arrived. It is at least the inverse of [`MAX_GAP`].
    pub fn get_delivery_ratio(&self) -> f64 {
        (self.heard_sum / self.sent_sum).min(1.0)
    }

    /// Returns the most by which a group's share may have grown since the last call, which was `elapsed` ago.
    ///
    /// A channel on which everything collides sounds idle. Only datagrams that follow their predecessor without a gap tell
    /// the two apart.
    pub(super) fn take_max_growth(&mut self, now: Instant, elapsed: Duration) -> f64 {
        self.update_rates(now);
        let gapless_count = f64::from(std::mem::take(&mut self.gapless_count));
        (gapless_count / GAPLESS_DATAGRAMS_PER_DOUBLING + elapsed.div_duration_f64(SILENT_DOUBLING_TIME)).exp2()
    }

    /// Returns whether so few datagrams arrive that they are no sample of the groups that send.
    pub(super) fn is_collapsed(&self) -> bool {
        self.get_delivery_ratio() < COLLAPSED_DELIVERY_RATIO
    }

    /// Returns the airtime per second of all datagrams in range. It exceeds 1 if many collide.
    pub fn compute_offered_load(&self, model: AirtimeModel) -> f64 {
        let rate = self.heard.get_rate() * self.get_delivery_ratio().recip() + self.own.get_rate();
        model.compute_airtime_s(rate).max(if self.is_collapsed() { COLLAPSED_LOAD } else { 0.0 })
    }

    /// Returns the factor by which a sender without a scheduler lengthens its retry intervals, from 1 to [`MAX_GAP`].
    pub fn compute_backoff_factor(&self, model: AirtimeModel) -> f64 {
        (self.compute_offered_load(model) / SHARED_TARGET).clamp(1.0, MAX_GAP.into())
    }
}

#[cfg(test)]
mod tests {
    use huddle_types::GroupKey;
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::seal::{Cipher, Content};

    /// Feeds a monitor for 5 s from 100 senders that offer `load`. Of their datagrams `delivery_ratio` arrive, with up to
    /// 20 ms of jitter, and `edit_count` may change each sender's counts.
    fn run_monitor(load: f64, delivery_ratio: f64, edit_count: impl Fn(u64, u8) -> u8) -> ChannelMonitor {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut ciphers = Vec::from_iter((0..100).map(|index| Cipher::new(&GroupKey([index / 5; 32]))));
        let mut arrivals = Vec::new();
        // Each datagram takes 2 ms, and each sender sends two back to back.
        for time_us in (0..5_000_000).step_by((4000.0 / load) as usize) {
            let peer = rng.random_range(0..100);
            for _ in 0..2 {
                let mut datagram = ciphers[peer as usize].seal_datagram(Content::Gossip, &[0; 140]);
                datagram[1] = edit_count(peer, datagram[1]);
                let time = Instant(time_us + rng.random_range(0..20_000));
                arrivals.extend(rng.random_bool(delivery_ratio).then_some((time, peer, datagram)));
            }
        }
        arrivals.sort();
        let mut monitor = ChannelMonitor::default();
        arrivals.iter().for_each(|(time, peer, datagram)| monitor.record_received(*time, PeerId(*peer), datagram));
        monitor
    }

    #[test]
    fn offered_load_includes_lost_datagrams() {
        for (load, delivery_ratio) in [(0.3, 1.0), (0.7, 0.8), (1.4, 0.4)] {
            let monitor = run_monitor(load, delivery_ratio, |_, count| count);
            let estimate = monitor.compute_offered_load(AirtimeModel::INITIAL);
            assert!((estimate / load - 1.0).abs() < 0.15, "load is {load}, estimate is {estimate}");
        }
    }

    #[test]
    fn false_counts_have_a_bounded_effect() {
        let monitor = run_monitor(0.6, 0.8, |peer, count| if peer < 33 { count.wrapping_mul(5) } else { count });
        assert!(monitor.get_delivery_ratio() > 0.7, "delivery ratio is {}", monitor.get_delivery_ratio());
        let monitor = run_monitor(0.6, 0.8, |_, count| count.wrapping_mul(101));
        assert!(monitor.get_delivery_ratio() >= 1.0 / 16.0);
    }

    #[test]
    fn silence_allows_slow_growth_only() {
        let mut monitor = run_monitor(0.7, 0.8, |_, count| count);
        assert!(monitor.take_max_growth(Instant(0), Duration::ZERO) > 1000.0);
        assert_eq!(monitor.take_max_growth(Instant(0), SILENT_DOUBLING_TIME), 2.0);
    }
}
