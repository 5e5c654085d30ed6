//! Packets that exceed one datagram. Repair symbols make such a packet at least as likely to arrive as one datagram.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use huddle_types::Instant;
use serde::{Deserialize, Serialize};

use crate::api::{MAX_GOSSIP_BYTES, TrafficClass};
use crate::fountain::{self, Encoder, Layout, MAX_EXTRA_SYMBOL_COUNT};
use crate::packet::{Header, MAX_HEADER_BYTES, Rejection, encode_packet};

const MAX_PACKET_BYTES: usize = MAX_GOSSIP_BYTES + MAX_HEADER_BYTES;
/// An upper bound on the encoded size of [`Header::Fragment`].
const FRAGMENT_HEADER_BYTES: usize = 8;
/// Below half of the smallest plaintext limit, which is the least that [`split_packet`] produces.
const MIN_SYMBOL_BYTES: u16 = 48;
/// The 93rd percentile of the normal distribution.
const MARGIN_SIGMAS: f64 = 1.5;
const MAX_PARTIAL_COUNT: usize = 16;
const REASSEMBLY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FragmentHeader {
    pub class: TrafficClass,
    packet_id: u8,
    packet_length: u16,
    index: u16,
}

/// Returns the fragments of `packet`, each at most `max_plaintext_bytes` long.
pub(crate) fn split_packet(
    packet: &[u8],
    class: TrafficClass,
    packet_id: u8,
    max_plaintext_bytes: usize,
    delivery_ratio: f64,
) -> impl Iterator<Item = Vec<u8>> + use<> {
    let layout = Layout::from_limit(packet.len(), max_plaintext_bytes - FRAGMENT_HEADER_BYTES);
    let mut encoder = Encoder::new(packet, layout);
    let packet_length = packet.len() as u16;
    (0..fountain::compute_send_count(layout.symbol_count, delivery_ratio, MARGIN_SIGMAS) as u16).map(move |index| {
        encode_packet(
            Header::Fragment(FragmentHeader { class, packet_id, packet_length, index }),
            &encoder.encode_symbol(index),
        )
    })
}

#[derive(Debug)]
struct PartialPacket {
    packet_id: u8,
    length: usize,
    layout: Layout,
    start_time: Instant,
    /// `None` once the packet is delivered, so that its remaining fragments are ignored.
    symbols: Option<BTreeMap<u16, Vec<u8>>>,
}

/// The latest fragmented packets of one peer. Their lengths sum to at most `MAX_PACKET_BYTES`.
#[derive(Debug, Default)]
pub(crate) struct Reassembler {
    partials: VecDeque<PartialPacket>,
}

impl Reassembler {
    /// Returns the packet that `symbol` completes, if any.
    pub fn handle_fragment(
        &mut self,
        now: Instant,
        header: FragmentHeader,
        symbol: &[u8],
    ) -> Result<Option<Vec<u8>>, Rejection> {
        let length = usize::from(header.packet_length);
        let symbol_bytes = u16::try_from(symbol.len()).map_err(|_| Rejection::Malformed)?;
        if length > MAX_PACKET_BYTES || symbol_bytes < MIN_SYMBOL_BYTES || symbol.len() >= length {
            return Err(Rejection::Malformed);
        }
        let layout = Layout::new(length, symbol_bytes);
        let partial = self.get_or_insert(now, header.packet_id, length, layout);
        let Some(symbols) = &mut partial.symbols else { return Ok(None) };
        if symbols.insert(header.index, symbol.to_vec()).is_some() {
            return Ok(None);
        }
        let packet =
            fountain::decode_symbols(length, layout, symbols.iter().map(|(index, bytes)| (*index, &bytes[..])));
        if packet.is_some() || symbols.len() >= layout.symbol_count + MAX_EXTRA_SYMBOL_COUNT {
            partial.symbols = None;
        }
        Ok(packet)
    }

    fn get_or_insert(&mut self, now: Instant, packet_id: u8, length: usize, layout: Layout) -> &mut PartialPacket {
        self.partials.retain(|partial| now - partial.start_time < REASSEMBLY_TIMEOUT);
        let key = (packet_id, length, layout);
        let index = self.partials.iter().position(|partial| (partial.packet_id, partial.length, partial.layout) == key);
        let index = index.unwrap_or_else(|| {
            while self.partials.len() >= MAX_PARTIAL_COUNT
                || self.partials.iter().map(|partial| partial.length).sum::<usize>() + length > MAX_PACKET_BYTES
            {
                self.partials.pop_front();
            }
            let symbols = Some(BTreeMap::new());
            self.partials.push_back(PartialPacket { packet_id, length, layout, start_time: now, symbols });
            self.partials.len() - 1
        });
        &mut self.partials[index]
    }
}
