//! Frames that the app carries itself.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use huddle_engine::Error;
use huddle_node::transport::{self, Transport, TransportProperties};
use huddle_types::{Destination, Medium, PeerId};

use crate::Result;

/// How frames reach other devices.
#[uniffi::remote(Enum)]
pub enum Medium {
    /// One shared channel, on which a frame can reach every device in range.
    Broadcast,
    /// One receiver per frame, with a bitrate per device.
    Unicast,
    /// One receiver per frame, with one bitrate shared by all devices.
    SharedUnicast,
}

/// Why the app could not send a frame.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum SendError {
    /// The protocol recovers from this as from any other loss.
    #[error("the frame was dropped")]
    Dropped,
}

/// Without this conversion, any other exception from the app would be a panic that stops the group.
impl From<uniffi::UnexpectedUniFFICallbackError> for SendError {
    fn from(_: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Dropped
    }
}

/// The sending side of the app's links.
#[uniffi::export(callback_interface)]
pub trait FrameSender: Send + Sync {
    /// Sends `frame` to the neighbor `peer`, or to every neighbor if `peer` is absent.
    ///
    /// It runs on any thread while a group is locked, so it must not block or call a node or group. If it throws, the
    /// frame is treated as lost.
    fn send_frame(&self, peer: Option<u64>, frame: Vec<u8>) -> Result<(), SendError>;
}

/// A transport over links that the app manages, such as Bluetooth or Wi-Fi Aware. The links may lose, duplicate and
/// reorder frames, which are already encrypted. The app numbers its neighbors.
#[derive(uniffi::Object)]
pub struct HostTransport {
    transport: Arc<transport::HostTransport>,
    is_claimed: AtomicBool,
}

#[uniffi::export]
impl HostTransport {
    /// Creates a transport whose frames have up to `max_payload_bytes`, which must be at least 128.
    #[uniffi::constructor]
    pub fn new(medium: Medium, max_payload_bytes: u16, sender: Box<dyn FrameSender>) -> Self {
        let properties = TransportProperties { medium, max_payload_bytes: max_payload_bytes.into() };
        let transport = transport::HostTransport::new(properties, move |transmit| {
            let peer = match transmit.destination {
                Destination::Broadcast => None,
                Destination::Peer(PeerId(peer)) => Some(peer),
            };
            let (Ok(()) | Err(SendError::Dropped)) = sender.send_frame(peer, transmit.payload.clone());
        });
        Self { transport: Arc::new(transport), is_claimed: AtomicBool::new(false) }
    }

    /// Sets the radio's bitrate, which groups assume until they have measured the channel, or with 0 none. Call it before
    /// the node opens.
    pub fn set_bitrate(&self, bitrate_bps: u64) {
        self.transport.set_bitrate(NonZeroU64::new(bitrate_bps));
    }

    /// Queues a `frame` from the neighbor `peer`, on any thread and without blocking. Returns false, and drops the
    /// frame, if it exceeds `max_payload_bytes`, the queue is full or the node has stopped.
    pub fn deliver_frame(&self, peer: u64, frame: Vec<u8>) -> bool {
        self.transport.deliver_frame(PeerId(peer), frame)
    }
}

impl HostTransport {
    /// Returns the transport once. A node closes its transport, so a second node would receive nothing.
    pub(crate) fn claim_transport(&self) -> Result<Arc<dyn Transport>> {
        if self.is_claimed.swap(true, Ordering::Relaxed) {
            let reason = "it was already passed to a node; create a new one".to_owned();
            return Err(Error::InvalidArgument { parameter: "transport", reason }.into());
        }
        Ok(self.transport.clone())
    }
}
