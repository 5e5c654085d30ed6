//! The frames that an access point holds until its next beacon.

use std::collections::{BTreeMap, VecDeque};

use crate::channel::Frame;

#[derive(Debug)]
pub(crate) struct AccessPoint {
    interval_us: u64,
    /// 0 is no limit.
    capacity_frames: usize,
    /// By the time of their beacon: the frames, each with the time at which its station started to send it.
    buffers: BTreeMap<u64, VecDeque<(u64, Frame)>>,
}

impl AccessPoint {
    pub fn new(interval_us: u64, capacity_frames: usize) -> Self {
        Self { interval_us, capacity_frames, buffers: BTreeMap::new() }
    }

    /// Holds `frame` until the first beacon after its end. Returns whether that dropped the oldest frame.
    pub fn hold_frame(&mut self, start_us: u64, frame: Frame) -> bool {
        let beacon_us = (start_us + frame.airtime_us).next_multiple_of(self.interval_us);
        let buffer = self.buffers.entry(beacon_us).or_default();
        buffer.push_back((start_us, frame));
        self.capacity_frames > 0 && buffer.len() > self.capacity_frames && buffer.pop_front().is_some()
    }

    /// Returns the time of the next beacon that releases a frame.
    pub fn get_next_release_us(&self) -> Option<u64> {
        self.buffers.keys().next().copied()
    }

    /// Removes and returns the frames of that beacon.
    pub fn release_frames(&mut self) -> VecDeque<(u64, Frame)> {
        self.buffers.pop_first().map(|(_, frames)| frames).unwrap_or_default()
    }
}
