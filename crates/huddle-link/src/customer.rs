//! Datagrams between a stall and its customers, who do not hold the group key.
//!
//! Their cipher derives from the group id, which the stall's code gives. So it addresses one stall and detects corruption,
//! but anyone with the code can read and forge a frame: callers seal or sign what matters.

use std::num::NonZeroU64;

use huddle_types::{GroupId, GroupKey, Instant, PeerId};

use crate::api::{LinkError, MAX_MESSAGE_BYTES, MIN_PAYLOAD_BYTES, TrafficClass};
use crate::channel::{AirtimeModel, ChannelMonitor};
use crate::fragment::{self, Reassembler};
use crate::packet::{Header, decode_packet};
use crate::peer_table::PeerTable;
use crate::seal::{Cipher, Content, SEAL_OVERHEAD_BYTES};

/// The result of [`CustomerLink::handle_datagram`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CustomerInput {
    /// The datagram is not a customer datagram of this stall.
    Foreign,
    /// It is this stall's, and completes no frame.
    Incomplete,
    /// It completes this frame.
    Frame(Vec<u8>),
}

/// Converts between one stall's customer frames and datagrams. Both ends use it. It has no timer and no queue.
pub struct CustomerLink {
    cipher: Cipher,
    max_frame_bytes: usize,
    reassemblers: PeerTable<Reassembler>,
    next_packet_id: u8,
    monitor: ChannelMonitor,
    model: AirtimeModel,
}

impl CustomerLink {
    /// Creates the link for the stall `group`. `first_packet_id` should differ at every start.
    pub fn new(group: &GroupId, max_payload_bytes: usize, first_packet_id: u8) -> Result<Self, LinkError> {
        if max_payload_bytes < MIN_PAYLOAD_BYTES {
            return Err(LinkError::PayloadLimitTooSmall(max_payload_bytes));
        }
        Ok(Self {
            cipher: Cipher::for_customers(&GroupKey(blake3::derive_key("huddle link v1 customers", &group.0))),
            max_frame_bytes: max_payload_bytes - SEAL_OVERHEAD_BYTES,
            reassemblers: PeerTable::default(),
            next_packet_id: first_packet_id,
            monitor: ChannelMonitor::default(),
            model: AirtimeModel::INITIAL,
        })
    }

    /// Sets the bitrate from which [`Self::get_backoff_factor`] derives the load, in place of 1 Mbit/s.
    pub fn set_bitrate(&mut self, bitrate_bps: NonZeroU64) {
        self.model = AirtimeModel::from_bitrate(bitrate_bps);
    }

    /// Returns the length of the largest frame that takes one datagram.
    pub fn get_max_frame_bytes(&self) -> usize {
        self.max_frame_bytes
    }

    /// Returns the datagrams of `frame`. If it needs several, repair symbols make up for a `delivery_ratio` below 1.
    pub fn seal_frame(&mut self, frame: &[u8], delivery_ratio: f64) -> Result<Vec<Vec<u8>>, LinkError> {
        if frame.len() > MAX_MESSAGE_BYTES {
            return Err(LinkError::TooLarge { length: frame.len(), limit: MAX_MESSAGE_BYTES });
        }
        if frame.len() <= self.max_frame_bytes {
            return Ok(vec![self.cipher.seal_datagram(Content::Gossip, frame)]);
        }
        self.next_packet_id = self.next_packet_id.wrapping_add(1);
        let fragments = fragment::split_packet(
            frame,
            TrafficClass::Message,
            self.next_packet_id,
            self.max_frame_bytes,
            delivery_ratio,
        );
        Ok(fragments.map(|fragment| self.cipher.seal_datagram(Content::Packet, &fragment)).collect())
    }

    /// Returns the factor, from 1 to 16, by which the offered load exceeds the channel's target. Lengthen retry intervals
    /// by it. It rests on the datagrams of about the last second.
    pub fn get_backoff_factor(&mut self, now: Instant) -> f64 {
        self.monitor.update_rates(now);
        self.monitor.compute_backoff_factor(self.model)
    }

    /// Processes any datagram that the device hears.
    pub fn handle_datagram(&mut self, now: Instant, peer: PeerId, datagram: &[u8]) -> CustomerInput {
        self.monitor.record_received(now, peer, datagram);
        self.open_datagram(now, peer, datagram)
    }

    /// Like [`Self::handle_datagram`], for a caller that measures the channel itself.
    pub(crate) fn open_datagram(&mut self, now: Instant, peer: PeerId, datagram: &[u8]) -> CustomerInput {
        match self.cipher.open_datagram(datagram) {
            Ok((Content::Gossip, frame)) => CustomerInput::Frame(frame),
            Ok((Content::Packet, packet)) => {
                let Ok((Header::Fragment(header), symbol)) = decode_packet(&packet) else {
                    return CustomerInput::Incomplete;
                };
                self.reassemblers.remove_expired(now);
                let frame = self.reassemblers.get_or_insert(now, peer).handle_fragment(now, header, symbol);
                frame.ok().flatten().map_or(CustomerInput::Incomplete, CustomerInput::Frame)
            }
            Err(_) => CustomerInput::Foreign,
        }
    }
}
