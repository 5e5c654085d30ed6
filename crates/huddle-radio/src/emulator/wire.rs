//! The datagrams between a station and the emulator.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use huddle_types::{Destination, Medium, PeerId};
use serde::{Deserialize, Serialize};

/// First bytes of every datagram: a magic byte and the version of this format.
const PREFIX: [u8; 2] = [b'R', 2];

/// A station sends [`Message::Attach`] at this interval, so that the emulator keeps, or after a
/// restart learns, its address.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);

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
        let magnitude = Duration::from_micros(self.delay_us.unsigned_abs().into());
        if self.delay_us < 0 {
            received_at.checked_sub(magnitude).unwrap_or(received_at)
        } else {
            received_at + magnitude
        }
    }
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
