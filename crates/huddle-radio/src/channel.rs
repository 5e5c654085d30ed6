//! One channel: bounded queues per sender, served by start-time fair queuing.
//!
//! Backlogged senders get equal airtime whatever their frame sizes, and a sender below its share waits for little more
//! than the frame in progress.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::Arc;

use huddle_types::{Destination, PeerId};

#[derive(Clone, Debug)]
pub(crate) struct Frame {
    pub source: PeerId,
    pub destination: Destination,
    pub payload: Arc<[u8]>,
    pub airtime_us: u64,
}

#[derive(Debug, Default)]
struct SenderQueue {
    frames: VecDeque<Frame>,
    /// Virtual time at which the sender's latest transmitted frame ended.
    finish_tag: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Channel {
    queues: BTreeMap<PeerId, SenderQueue>,
    /// (start tag, arrival index, sender) of the first frame of each non-empty queue.
    backlog: BinaryHeap<Reverse<(u64, u64, PeerId)>>,
    arrival_count: u64,
    virtual_time: u64,
    max_finish_tag: u64,
    busy_until_us: u64,
}

impl Channel {
    /// Returns whether any frame is waiting.
    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Returns the time at which the latest started frame ends.
    pub fn get_busy_until_us(&self) -> u64 {
        self.busy_until_us
    }

    /// Queues `frame`. Returns false, and drops it, if its sender already has `capacity` frames waiting.
    pub fn enqueue_frame(&mut self, now_us: u64, frame: Frame, capacity: usize) -> bool {
        if !self.has_backlog() && self.busy_until_us <= now_us {
            // An idle channel forgets earlier usage.
            self.virtual_time = self.max_finish_tag;
        }
        let source = frame.source;
        let queue = self.queues.entry(source).or_default();
        if queue.frames.len() >= capacity {
            return false;
        }
        queue.frames.push_back(frame);
        if queue.frames.len() == 1 {
            let start_tag = queue.finish_tag.max(self.virtual_time);
            self.schedule_sender(source, start_tag);
        }
        true
    }

    /// Starts transmitting the next frame at `now_us`, and returns it.
    pub fn start_frame(&mut self, now_us: u64) -> Option<Frame> {
        let Reverse((start_tag, _, source)) = self.backlog.pop()?;
        let queue = self.queues.get_mut(&source)?;
        let frame = queue.frames.pop_front()?;
        let finish_tag = start_tag + frame.airtime_us;
        queue.finish_tag = finish_tag;
        if !queue.frames.is_empty() {
            self.schedule_sender(source, finish_tag);
        }
        self.virtual_time = start_tag;
        self.max_finish_tag = self.max_finish_tag.max(finish_tag);
        self.busy_until_us = now_us + frame.airtime_us;
        Some(frame)
    }

    /// Forgets `source`, unless it still has frames waiting.
    pub fn remove_sender(&mut self, source: PeerId) {
        if self.queues.get(&source).is_some_and(|queue| queue.frames.is_empty()) {
            self.queues.remove(&source);
        }
    }

    fn schedule_sender(&mut self, source: PeerId, start_tag: u64) {
        self.backlog.push(Reverse((start_tag, self.arrival_count, source)));
        self.arrival_count += 1;
    }
}
