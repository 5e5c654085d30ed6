//! Frames that the embedding application carries itself.

use std::io;
use std::num::NonZeroU64;
use std::time::Instant;

use huddle_types::{GroupId, PeerId, Transmit};
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::{FrameHandler, NextRead, ReadProgress, ReceivedFrame, Transport, TransportProperties};

/// Limit on received frames that wait for the node.
const MAX_QUEUED_FRAMES: usize = 1024;
/// Limit on those from one peer.
const MAX_QUEUED_FRAMES_PER_PEER: usize = 256;

/// A transport over links that the application manages, such as Bluetooth or Wi-Fi Aware.
///
/// The node passes outgoing frames to a callback, and the application passes incoming ones to
/// [`Self::deliver_frame`]. The application numbers its neighbors with [`PeerId`]s of its choice.
pub struct HostTransport {
    properties: TransportProperties,
    bitrate_bps: Mutex<Option<NonZeroU64>>,
    send_frame: Box<dyn Fn(&Transmit) + Send + Sync>,
    inbox: Mutex<Inbox>,
    inbox_changed: Condvar,
}

#[derive(Default)]
struct Inbox {
    frames: Vec<(PeerId, Instant, Vec<u8>)>,
    /// While the handler runs, when its frames were taken from `frames`.
    taken_at: Option<Instant>,
    overflow_time: Option<Instant>,
    is_closed: bool,
}

impl HostTransport {
    /// Creates a transport that passes each outgoing frame to `send_frame`.
    ///
    /// `send_frame` runs on any thread while a group is locked, so it must not block or call into the node. It may call
    /// [`Self::deliver_frame`] on any transport. On unicast media it sends a broadcast to every neighbor.
    pub fn new(properties: TransportProperties, send_frame: impl Fn(&Transmit) + Send + Sync + 'static) -> Self {
        Self {
            properties,
            bitrate_bps: Mutex::default(),
            send_frame: Box::new(send_frame),
            inbox: Mutex::default(),
            inbox_changed: Condvar::new(),
        }
    }

    /// Sets [`Transport::get_bitrate_bps`]. Call it before the node opens.
    pub fn set_bitrate(&self, bitrate_bps: Option<NonZeroU64>) {
        *self.bitrate_bps.lock() = bitrate_bps;
    }

    /// Queues a `frame` from the neighbor `source` without blocking. Returns false, and drops the frame, if it exceeds
    /// `max_payload_bytes`, the queue is full or the node is closed.
    pub fn deliver_frame(&self, source: PeerId, frame: Vec<u8>) -> bool {
        let mut inbox = self.inbox.lock();
        if inbox.is_closed || frame.len() > self.properties.max_payload_bytes {
            return false;
        }
        let is_accepted = inbox.frames.len() < MAX_QUEUED_FRAMES
            && inbox.frames.iter().filter(|(peer, ..)| *peer == source).count() < MAX_QUEUED_FRAMES_PER_PEER;
        if is_accepted {
            inbox.frames.push((source, Instant::now(), frame));
            self.inbox_changed.notify_one();
        } else {
            inbox.overflow_time = Some(Instant::now());
        }
        is_accepted
    }
}

impl Transport for HostTransport {
    fn get_properties(&self) -> TransportProperties {
        self.properties
    }

    fn get_bitrate_bps(&self) -> Option<NonZeroU64> {
        *self.bitrate_bps.lock()
    }

    fn send_frame(&self, _: GroupId, transmit: &Transmit) -> io::Result<()> {
        (self.send_frame)(transmit);
        Ok(())
    }

    fn receive_frames(&self, handle_frames: &mut FrameHandler) {
        let (mut inbox, mut next_read) = (self.inbox.lock(), NextRead::Blocking);
        while !inbox.is_closed {
            let queued = std::mem::take(&mut inbox.frames);
            if queued.is_empty() && next_read == NextRead::Blocking {
                self.inbox_changed.wait(&mut inbox);
            } else {
                let frames: Vec<_> = queued
                    .iter()
                    .map(|&(source, arrival_time, ref payload)| ReceivedFrame { source, arrival_time, payload })
                    .collect();
                inbox.taken_at = Some(Instant::now());
                next_read = MutexGuard::unlocked(&mut inbox, || handle_frames(&frames));
                inbox.taken_at = None;
            }
        }
    }

    fn get_read_progress(&self) -> Option<ReadProgress> {
        let inbox = self.inbox.lock();
        let read_until = inbox.frames.first().map(|&(_, arrival_time, _)| arrival_time);
        Some(ReadProgress { read_until: inbox.taken_at.or(read_until)?, overflow_time: inbox.overflow_time })
    }

    fn close(&self) {
        self.inbox.lock().is_closed = true;
        self.inbox_changed.notify_one();
    }
}
