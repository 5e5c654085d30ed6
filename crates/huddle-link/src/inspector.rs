//! Reads captured datagrams.

use huddle_types::GroupKey;

use crate::api::TrafficClass;
use crate::packet::decode_packet;
use crate::seal::{Cipher, Content};

/// Classifies a group's datagrams without taking part in the group, for measurements of its airtime.
pub struct Inspector(Cipher);

impl Inspector {
    /// Creates an inspector for the group with this key.
    pub fn new(group_key: &GroupKey) -> Self {
        Self(Cipher::new(group_key))
    }

    /// Returns whether `datagram` belongs to a control message or an urgent blob of the group.
    pub fn is_control_traffic(&self, datagram: &[u8]) -> bool {
        let Ok((Content::Packet, packet)) = self.0.open_datagram(datagram) else { return false };
        decode_packet(&packet)
            .is_ok_and(|(header, _)| matches!(header.get_class(), TrafficClass::Message | TrafficClass::Sync))
    }
}
