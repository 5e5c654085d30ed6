//! Traffic and drop counters.

use serde::{Deserialize, Serialize};

/// Counters since the node started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GossipStatistics {
    /// Frames sent.
    pub sent_frames: u64,
    /// Plaintext bytes of those frames.
    pub sent_bytes: u64,
    /// Own events published.
    pub sent_events: u64,
    /// Bytes of those events.
    pub sent_event_bytes: u64,
    /// Bytes of coded repair symbols.
    pub sent_repair_bytes: u64,
    /// Pulls sent.
    pub sent_requests: u64,
    /// Events sent again.
    pub retransmitted_events: u64,
    /// Events that coded repair recovered.
    pub decoded_events: u64,
    /// Repair sections ignored because this node is too far from their sender to tell which events they cover.
    pub unreadable_repairs: u64,
    /// Times that coded repair gave a wrong result and was restarted.
    pub decoder_resets: u64,
    /// Frames dropped because they do not parse, or name an epoch that this node does not know.
    pub malformed_frames: u64,
    /// Events dropped because their signature does not verify.
    pub rejected_events: u64,
}
