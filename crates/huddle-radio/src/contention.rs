//! The distributed coordination function of 802.11, in one collision domain with no capture effect.
//!
//! Time is divided into slots. A transmission and the DIFS after it count as one slot, as in EDCA and in Bianchi's
//! model, so each backlogged sender is described by the index of the slot in which it transmits.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use huddle_types::PeerId;
use rand::{Rng, RngExt};

use crate::channel::Frame;

/// The lowest OFDM bitrate. Below it the timing is that of DSSS.
const MIN_OFDM_BITRATE_BPS: u64 = 6_000_000;
/// The retries of an acknowledged frame double its window up to this size.
const MAX_WINDOW_SLOTS: u64 = 1024;
/// An acknowledged frame is dropped after this many attempts (`dot11ShortRetryLimit`).
const MAX_ATTEMPT_COUNT: u32 = 7;
/// Capacity of the access point's queue of released frames: the default length of a Linux interface queue.
const ACCESS_POINT_QUEUE_FRAMES: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sender {
    Station(PeerId),
    AccessPoint,
}

/// One frame on the air.
pub(crate) struct Attempt {
    pub sender: Sender,
    pub frame: Frame,
    pub is_retry: bool,
}

#[derive(Debug, Default)]
struct SenderQueue {
    frames: VecDeque<Frame>,
    /// Failed attempts of the first frame.
    failure_count: u32,
}

#[derive(Debug)]
pub(crate) struct ContentionChannel {
    slot_us: u64,
    difs_us: u64,
    window_slots: u64,
    station_queue_frames: usize,
    /// Whether the stations' frames go to an access point, which acknowledges them.
    has_access_point: bool,
    /// The non-empty queues.
    queues: BTreeMap<Sender, SenderQueue>,
    /// The slot in which each of their senders transmits next.
    start_slots: BinaryHeap<Reverse<(u64, Sender)>>,
    /// The index of the first slot after the latest transmission.
    idle_slot: u64,
    /// The time at which that slot starts.
    idle_at_us: u64,
}

impl ContentionChannel {
    pub fn new(bitrate_bps: u64, station_queue_frames: usize, has_access_point: bool) -> Self {
        let (slot_us, difs_us, window_slots) =
            if bitrate_bps < MIN_OFDM_BITRATE_BPS { (20, 50, 32) } else { (9, 34, 16) };
        Self {
            slot_us,
            difs_us,
            window_slots,
            station_queue_frames,
            has_access_point,
            queues: BTreeMap::new(),
            start_slots: BinaryHeap::new(),
            idle_slot: 0,
            idle_at_us: 0,
        }
    }

    /// Queues `frame`. Returns false, and drops it, if the queue of `sender` is full.
    ///
    /// A sender that senses an idle channel transmits in the next slot, and any other after a random backoff.
    pub fn enqueue_frame(&mut self, now_us: u64, sender: Sender, frame: Frame, rng: &mut impl Rng) -> bool {
        let capacity = match sender {
            Sender::Station(_) => self.station_queue_frames,
            Sender::AccessPoint => ACCESS_POINT_QUEUE_FRAMES,
        };
        let frames = &mut self.queues.entry(sender).or_default().frames;
        if frames.len() >= capacity {
            return false;
        }
        frames.push_back(frame);
        if frames.len() == 1 {
            let backoff_slots = match now_us.checked_sub(self.idle_at_us) {
                Some(idle_us) => idle_us / self.slot_us + 1,
                None => rng.random_range(0..self.window_slots),
            };
            self.start_slots.push(Reverse((self.idle_slot + backoff_slots, sender)));
        }
        true
    }

    /// Returns the time at which the next transmission starts.
    pub fn get_next_start_us(&self) -> Option<u64> {
        let Reverse((slot, _)) = self.start_slots.peek()?;
        Some(self.idle_at_us + (slot - self.idle_slot) * self.slot_us)
    }

    /// Returns the frames that start at [`Self::get_next_start_us`]. More than one is a collision.
    pub fn start_transmission(&mut self, rng: &mut impl Rng) -> Vec<Attempt> {
        let Some((start_us, &Reverse((slot, _)))) = self.get_next_start_us().zip(self.start_slots.peek()) else {
            return Vec::new();
        };
        let mut senders = Vec::new();
        while let Some(&Reverse((_, sender))) = self.start_slots.peek().filter(|Reverse((next, _))| *next == slot) {
            self.start_slots.pop();
            senders.push(sender);
        }
        self.idle_slot = slot + 1;
        let has_collided = senders.len() > 1;
        let attempts = Vec::from_iter(senders.into_iter().map(|sender| self.start_attempt(sender, has_collided, rng)));
        let airtime_us = attempts.iter().map(|attempt| attempt.frame.airtime_us).max().unwrap_or(0);
        self.idle_at_us = start_us + airtime_us + self.difs_us;
        attempts
    }

    fn start_attempt(&mut self, sender: Sender, has_collided: bool, rng: &mut impl Rng) -> Attempt {
        let queue = self.queues.get_mut(&sender).expect("a sender with a start slot has a queue");
        let attempt = Attempt { sender, frame: queue.frames[0].clone(), is_retry: queue.failure_count > 0 };
        let expects_acknowledgement = self.has_access_point && sender != Sender::AccessPoint;
        if has_collided && expects_acknowledgement && queue.failure_count + 1 < MAX_ATTEMPT_COUNT {
            queue.failure_count += 1;
        } else {
            queue.failure_count = 0;
            queue.frames.pop_front();
        }
        if queue.frames.is_empty() {
            self.queues.remove(&sender);
        } else {
            let window_slots = (self.window_slots << queue.failure_count).min(MAX_WINDOW_SLOTS);
            self.start_slots.push(Reverse((self.idle_slot + rng.random_range(0..window_slots), sender)));
        }
        attempt
    }
}
