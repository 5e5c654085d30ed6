//! The datagrams between a station and the emulator.

use std::num::NonZeroU64;
use std::ops::BitOr;
use std::time::{Duration, Instant};

use huddle_types::{DEVICE_FRAME_BYTE, Destination, Medium, PeerId};
use serde::{Deserialize, Serialize};

/// First bytes of every datagram: a magic byte and the version of this format.
const PREFIX: [u8; 2] = [b'R', 2];

/// A station sends [`Message::SetFilter`] or [`Message::Attach`] at this interval, so that the emulator keeps, or after a
/// restart learns, its address.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);

/// A frame that does not wake its receiver is sent at most this long after its arrival time.
pub const MAX_DEFERRAL: Duration = Duration::from_millis(250);
/// The bytes at the start of a frame that are not encrypted.
pub const HEADER_BYTES: usize = 2;

/// A set of *hints*. A frame's hint is its first byte modulo 32.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HintSet(u32);

impl HintSet {
    /// Matches no group's frame.
    pub const EMPTY: Self = Self(0);
    /// Matches every frame.
    pub const ALL: Self = Self(u32::MAX);

    /// Returns the set that holds only `hint` modulo 32.
    pub fn from_hint(hint: u8) -> Self {
        Self(1 << (hint % 32))
    }

    /// Returns the set that holds only the hint of the frame `payload`.
    pub fn from_payload(payload: &[u8]) -> Self {
        Self::from_hint(payload.first().copied().unwrap_or(0))
    }

    /// Returns whether the set holds the hint of the frame `payload`, or that starts with [`DEVICE_FRAME_BYTE`].
    pub fn matches_payload(self, payload: &[u8]) -> bool {
        self.0 & Self::from_payload(payload).0 != 0 || payload.first() == Some(&DEVICE_FRAME_BYTE)
    }
}

impl BitOr for HintSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// What a station needs of the frames that reach it, like the packet filter of a phone's radio.
///
/// Frames outside `wake` are deferred until the station sends a datagram, another frame wakes it, or [`MAX_DEFERRAL`] has
/// passed. They keep their arrival times. Of a frame in neither set the station gets a [`FrameHeader`], with which it
/// measures the channel, or nothing if `wake` is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameFilter {
    /// The frames that are sent whole, ahead of their arrival times.
    pub wake: HintSet,
    /// Further frames that are sent whole.
    pub whole: HintSet,
}

impl FrameFilter {
    /// A station has this filter until it sends another.
    pub const ALL: Self = Self { wake: HintSet::ALL, whole: HintSet::ALL };
}

/// One UDP datagram. Its header costs no airtime.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message<'a> {
    /// From a station: registers the sender's address and requests [`Message::Welcome`].
    Attach {
        /// The sender's id, which it chooses.
        station: PeerId,
    },
    /// From the emulator: all that a node may know about the radio.
    Welcome {
        /// The radio's medium.
        medium: Medium,
        /// The largest payload that the radio carries.
        max_payload_bytes: usize,
        /// The announced bitrate.
        bitrate_bps: Option<NonZeroU64>,
    },
    /// From a station: a frame to transmit. Also registers the sender's address.
    Transmit {
        /// The sender's id.
        station: PeerId,
        /// The frame's receivers.
        destination: Destination,
        /// The opaque frame.
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// From the emulator: frames that will reach the station, which holds each one until it is due.
    Deliver(#[serde(borrow)] Vec<ScheduledFrame<'a>>),
    /// From a station: replaces its filter. Also registers the sender's address.
    SetFilter {
        /// The sender's id.
        station: PeerId,
        /// In case this message is lost, each frame that the station transmits adds its hint to `wake`.
        filter: FrameFilter,
    },
    /// From the emulator: like [`Self::Deliver`], with the headers of further frames.
    DeliverWithHeaders(#[serde(borrow)] Vec<ScheduledFrame<'a>>, Vec<FrameHeader>),
}

/// One frame of a [`Message::Deliver`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduledFrame<'a> {
    /// The station that sent the frame.
    pub source: PeerId,
    /// Microseconds from the sending of the datagram to the frame's arrival. Negative if the emulator is late.
    pub delay_us: i32,
    /// The opaque frame.
    #[serde(with = "serde_bytes")]
    pub payload: &'a [u8],
}

impl ScheduledFrame<'_> {
    /// Returns when the frame arrives, if its datagram was received at `received_at`.
    pub fn compute_arrival_time(&self, received_at: Instant) -> Instant {
        add_delay(received_at, self.delay_us)
    }
}

/// A [`ScheduledFrame`] without its encrypted bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameHeader {
    /// The station that sent the frame.
    pub source: PeerId,
    /// As [`ScheduledFrame::delay_us`].
    pub delay_us: i32,
    /// The start of the frame.
    pub first_bytes: [u8; HEADER_BYTES],
    /// The length of the whole frame.
    pub length: u16,
}

impl FrameHeader {
    /// As [`ScheduledFrame::compute_arrival_time`].
    pub fn compute_arrival_time(&self, received_at: Instant) -> Instant {
        add_delay(received_at, self.delay_us)
    }
}

fn add_delay(time: Instant, delay_us: i32) -> Instant {
    let magnitude = Duration::from_micros(delay_us.unsigned_abs().into());
    if delay_us < 0 { time.checked_sub(magnitude).unwrap_or(time) } else { time + magnitude }
}

impl<'a> Message<'a> {
    /// Returns the datagram for this message.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, PREFIX.to_vec()).expect("every Message is serializable")
    }

    /// Parses `datagram`. Returns `None` if it is malformed or has another version.
    pub fn decode(datagram: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(datagram.strip_prefix(&PREFIX)?).ok()
    }
}
