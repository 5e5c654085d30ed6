//! The frames that wait for the transport, whose own queue is short and delays all other traffic.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_types::{Destination, Instant};

use crate::pacer::Pacer;

const MAX_TRANSPORT_BACKLOG: Duration = Duration::from_millis(30);
const MAX_PACED_FRAMES: usize = 512;
/// The link layer sends about this many datagrams per fragment of a long frame.
const FRAGMENT_REDUNDANCY: f64 = 1.5;

/// How a frame is queued, and how it counts toward the period.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FrameClass {
    /// A copy of a turn, which is paced and measured.
    Copy,
    /// A part of the answer to a pull, which is paced. The cost model predicts it.
    Answer,
    /// Another frame that the cost model predicts.
    Pull,
    /// Another frame that is measured.
    Extra,
}

#[derive(Default)]
pub(super) struct SendQueue {
    max_frame_bytes: usize,
    /// Frames that leave at once.
    frames: VecDeque<(Destination, FrameClass, Vec<u8>)>,
    /// Frames that are released at the bitrate of the link.
    paced: VecDeque<(Destination, FrameClass, Vec<u8>)>,
    /// When the transport will have sent the released frames.
    transport_idle_at: Instant,
}

impl SendQueue {
    pub fn new(max_frame_bytes: usize) -> Self {
        Self { max_frame_bytes, ..Self::default() }
    }

    /// Returns how long a frame of `byte_count` bytes occupies the link.
    pub fn compute_airtime(&self, byte_count: usize, pacer: &Pacer) -> Duration {
        let fragment_count = byte_count.div_ceil(self.max_frame_bytes).max(1) as f64;
        let datagram_count = if fragment_count > 1.0 { FRAGMENT_REDUNDANCY * fragment_count } else { 1.0 };
        let interval = pacer.channel.get_frame_interval(byte_count as f64 / fragment_count);
        interval.mul_f64(pacer.channel.airtime_share * datagram_count)
    }

    /// Queues a frame. A full queue of paced frames drops its oldest.
    pub fn push_frame(&mut self, destination: Destination, class: FrameClass, bytes: Vec<u8>) {
        if matches!(class, FrameClass::Copy | FrameClass::Answer) {
            self.paced.drain(..(self.paced.len() + 1).saturating_sub(MAX_PACED_FRAMES));
            self.paced.push_back((destination, class, bytes));
        } else {
            self.frames.push_back((destination, class, bytes));
        }
    }

    /// Returns whether a frame would leave at `now` without delaying another.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.has_room(now) && self.frames.is_empty() && self.paced.is_empty()
    }

    fn has_room(&self, now: Instant) -> bool {
        self.transport_idle_at - now <= MAX_TRANSPORT_BACKLOG
    }

    /// Returns when the transport is about to run out of frames.
    pub fn get_release_time(&self) -> Instant {
        self.transport_idle_at.saturating_sub(MAX_TRANSPORT_BACKLOG / 3)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.paced.front().map(|_| self.get_release_time())
    }

    pub fn poll_frame(&mut self, now: Instant, pacer: &mut Pacer) -> Option<(Destination, Vec<u8>)> {
        let (has_room, period) = (self.has_room(now), pacer.get_period());
        let (destination, class, bytes) = self.frames.pop_front().or_else(|| self.paced.pop_front_if(|_| has_room))?;
        self.transport_idle_at = self.transport_idle_at.max(now) + self.compute_airtime(bytes.len(), pacer);
        if let Some(pace) = &mut pacer.unicast
            && matches!(class, FrameClass::Copy | FrameClass::Extra)
        {
            pace.record_frame(now, (bytes.len(), class == FrameClass::Copy), &pacer.channel, period);
        }
        Some((destination, bytes))
    }
}
