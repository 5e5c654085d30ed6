//! The state machine that composes the link layer's parts.
#![allow(unused_variables)]

use huddle_types::{ChannelEstimate, Destination, Instant, PeerId, Transmit};

use crate::api::*;

/// One group's link layer.
///
/// After any call that takes `now`, drain [`Self::poll_event`] and [`Self::poll_transmit`], and call
/// [`Self::handle_timeout`] at the time that [`Self::poll_timeout`] returns.
pub struct Link {}

impl Link {
    /// Creates a link that knows no peers.
    pub fn new(config: LinkConfig, now: Instant) -> Result<Self, LinkError> {
        todo!()
    }

    /// Sets the size of the roster, from which the link infers how many members are out of range.
    pub fn set_voter_count(&mut self, voter_count: usize) {
        todo!()
    }

    /// Processes a datagram. Pass every datagram that the device hears to the link of each of its groups: other
    /// groups' traffic is rejected cheaply, and counts toward the channel's load.
    pub fn handle_datagram(&mut self, now: Instant, peer: PeerId, datagram: &[u8]) {
        todo!()
    }

    /// Sends what is due at `now`.
    pub fn handle_timeout(&mut self, now: Instant) {
        todo!()
    }

    /// Queues a gossip frame for immediate transmission. A frame longer than [`Self::get_max_frame_bytes`] takes
    /// several datagrams.
    pub fn send_gossip(&mut self, now: Instant, destination: Destination, frame: &[u8]) -> Result<(), LinkError> {
        todo!()
    }

    /// Sends a control message once. It is lost about as often as one datagram.
    pub fn send_message(&mut self, now: Instant, recipient: Recipient, payload: &[u8]) -> Result<(), LinkError> {
        todo!()
    }

    /// Lets neighbors fetch `bytes` at up to `priority`. Nothing is sent until one does, so pass the id to them in a
    /// message. The blob is dropped after 30 s without a transfer, or when newer blobs need its memory.
    pub fn publish_blob(&mut self, now: Instant, bytes: &[u8], priority: Priority) -> Result<BlobId, LinkError> {
        todo!()
    }

    /// Starts fetching a blob that the neighbor `source` published, or moves a fetch of `id` to `source`. The fetch
    /// ends with one [`LinkEvent::Blob`]. Members that fetch one blob at the same time share its transmission.
    pub fn fetch_blob(
        &mut self,
        now: Instant,
        id: BlobId,
        source: Sender,
        priority: Priority,
    ) -> Result<(), LinkError> {
        todo!()
    }

    /// Ends the fetch of `id`, if there is one, without an event.
    pub fn cancel_fetch(&mut self, id: &BlobId) {
        todo!()
    }

    /// Returns the next output for the layers above.
    pub fn poll_event(&mut self) -> Option<LinkEvent> {
        todo!()
    }

    /// Returns the next datagram to send. On unicast media the transport copies a broadcast to each of its peers.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        todo!()
    }

    /// Returns the time of the next [`Self::handle_timeout`] call. An idle link has none.
    pub fn poll_timeout(&self) -> Option<Instant> {
        todo!()
    }

    /// Returns the length of the largest gossip frame that takes one datagram.
    pub fn get_max_frame_bytes(&self) -> usize {
        todo!()
    }

    /// Returns the current estimate of the channel.
    pub fn get_channel_estimate(&self) -> ChannelEstimate {
        todo!()
    }

    /// Returns the traffic and drop counters.
    pub fn get_statistics(&self) -> LinkStatistics {
        todo!()
    }
}
