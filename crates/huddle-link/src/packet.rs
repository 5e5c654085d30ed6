//! The plaintext of every datagram other than a bare gossip frame: a header, then a body that runs to the end.

use huddle_types::codec;
use serde::{Deserialize, Serialize};

use crate::api::{Priority, TrafficClass};
use crate::channel::{ProbeHeader, Report};
use crate::directory::Identity;
use crate::fragment::FragmentHeader;
use crate::router::MessageHeader;

/// An upper bound on the encoded size of a [`Header`].
pub(crate) const MAX_HEADER_BYTES: usize = 32;

/// The encoded size of [`Header::Gossip`] with a report.
pub(crate) const REPORT_HEADER_BYTES: usize = 11;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Header {
    /// The body is a gossip frame.
    Gossip(TrafficClass, Option<Report>),
    /// The body is a control message.
    Message(MessageHeader),
    /// The body is a symbol of a `Gossip` or `Message` packet that exceeds one datagram.
    Fragment(FragmentHeader),
    /// The body is a symbol of a blob.
    Symbol(Priority),
    /// The body is padding.
    Probe(ProbeHeader),
    /// The body is a gossip frame. Only unicast media use it.
    Identity(Identity),
    /// The body is a control message that announces symbols, and is charged like them.
    SyncMessage(MessageHeader),
}

impl Header {
    pub fn get_class(&self) -> TrafficClass {
        match *self {
            Self::Identity(_) => TrafficClass::Turn,
            Self::Probe(_) => TrafficClass::Excess,
            Self::Gossip(class, _) | Self::Fragment(FragmentHeader { class, .. }) => class,
            Self::Symbol(priority) => priority.into(),
            Self::Message(_) => TrafficClass::Message,
            Self::SyncMessage(_) => TrafficClass::Sync,
        }
    }
}

/// Why an authentic packet is dropped.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rejection {
    Malformed,
}

pub(crate) fn encode_packet(header: Header, body: &[u8]) -> Vec<u8> {
    let mut packet = codec::encode(&header);
    packet.extend_from_slice(body);
    packet
}

pub(crate) fn decode_packet(mut packet: &[u8]) -> Result<(Header, &[u8]), Rejection> {
    let header = codec::decode_prefix(&mut packet).map_err(|_| Rejection::Malformed)?;
    Ok((header, packet))
}
